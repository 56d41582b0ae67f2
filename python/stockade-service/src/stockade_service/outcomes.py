"""The outcomes of the newest blocks, for a replica that was killed before it had stored them.

Invariant: the stored heights are consecutive, and end at the applied height. They are outside the digest and snapshots.
Disk: `MAX_BLOCK_COUNT` outcomes with `MAX_STORED_BYTES` in total.
"""

from typing import NamedTuple

from .connection import OUTCOME_TABLE, Connection
from .service_pb2 import ApplyBlockResponse

MAX_BLOCK_COUNT = 64
MAX_STORED_BYTES = 64 << 20


class BlockOutcome(NamedTuple):
    results: list[bytes]
    state_digest: bytes
    reported_replicas: set[int]


def store_outcome(database: Connection, height: int, block_hash: bytes, outcome: BlockOutcome) -> None:
    encoded = ApplyBlockResponse(**outcome._asdict()).SerializeToString()
    # The sum of the sizes up to a block.
    query = f"SELECT ifnull((SELECT end_offset FROM {OUTCOME_TABLE} WHERE height = ?), 0)"
    end_offset = database.run_statement(query, height - 1).fetchone()[0] + len(encoded)
    statement = f"DELETE FROM {OUTCOME_TABLE} WHERE height <= ? OR end_offset - length(outcome) < ?"
    database.run_statement(statement, height - MAX_BLOCK_COUNT, end_offset - MAX_STORED_BYTES)
    if len(encoded) <= MAX_STORED_BYTES:
        statement = f"INSERT INTO {OUTCOME_TABLE} VALUES (?, ?, ?, ?)"
        database.run_statement(statement, height, block_hash, end_offset, encoded)


def find_outcome(database: Connection, height: int, block_hash: bytes) -> BlockOutcome | None:
    query = f"SELECT outcome FROM {OUTCOME_TABLE} WHERE height = ? AND block_hash = ?"
    if (row := database.run_statement(query, height, block_hash).fetchone()) is None:
        return None
    response = ApplyBlockResponse.FromString(row[0])
    return BlockOutcome(list(response.results), response.state_digest, set(response.reported_replicas))


def count_outcomes(database: Connection) -> int:
    return int(database.run_statement(f"SELECT count(*) FROM {OUTCOME_TABLE}").fetchone()[0])
