"""A service's SQLite database, with the applied height, the group and a digest of all rows.

Invariant: the rows, the height and the digest change in one transaction. The digest is the sum of the rows' hashes,
which triggers maintain, so a block costs time only for the rows that it writes.
"""

import contextlib
import hashlib
import json
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO, NamedTuple

from .service import REJECTION_PREFIX, InadmissibleError, Message, RejectionError, Service

SNAPSHOT_HEADER = b"stockade-service snapshot 1\n"
DIGEST_BYTES = 32
PROGRESS_TABLE = "stockade_progress"

Value = int | float | str | bytes | None


class BlockOutcome(NamedTuple):
    results: list[bytes]
    state_digest: bytes
    reported_replicas: set[int]


def encode_row(table: str, *values: Value) -> bytes:
    return json.dumps(
        [table, *({"hex": value.hex()} if isinstance(value, bytes) else value for value in values)]
    ).encode()


def add_row_hash(digest: bytes, sign: int, table: str, *values: Value) -> bytes:
    row_hash = int.from_bytes(hashlib.sha256(encode_row(table, *values)).digest())
    return ((int.from_bytes(digest) + sign * row_hash) % (1 << 8 * DIGEST_BYTES)).to_bytes(DIGEST_BYTES)


def quote_name(name: str, quote: str = '"') -> str:
    return quote + name.replace(quote, 2 * quote) + quote


class State:
    def __init__(self, service: Service, path: Path) -> None:
        self._service = service
        self._lock = threading.Lock()
        self._database = database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        # A power loss may undo the newest transactions; the replica then replays their blocks. Without recursive
        # triggers, a row that REPLACE deletes would stay in the digest.
        database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA recursive_triggers = ON")
        is_new = not database.execute("SELECT 1 FROM sqlite_schema WHERE name = ?", (PROGRESS_TABLE,)).fetchone()
        if is_new:
            database.executescript(f"BEGIN; {service.schema}\n;")
            database.execute(f"CREATE TABLE {PROGRESS_TABLE} AS SELECT 0 AS height, x'' AS group_id")
            service.initialize_state(database)
        self._columns = self._read_columns()
        database.commit()
        self._install_digest()

    def _read_columns(self) -> dict[str, list[str]]:
        """Return the quoted column names of each of the service's tables, in order of table name."""
        query = "SELECT name, wr FROM pragma_table_list WHERE schema = 'main' AND type != 'view' ORDER BY name"
        columns = {}
        for table, is_without_rowid in self._database.execute(query).fetchall():
            if table == PROGRESS_TABLE or table.startswith("sqlite_"):
                continue
            if not is_without_rowid:
                raise ValueError(f"table {table!r} must be WITHOUT ROWID, because snapshots do not keep row ids")
            names = self._database.execute("SELECT name FROM pragma_table_info(?)", (table,))
            columns[table] = [quote_name(name) for (name,) in names]
        return columns

    def _list_rows(self) -> Iterator[tuple[str, tuple[Value, ...]]]:
        for table, columns in self._columns.items():
            names = ", ".join(columns)
            for row in self._database.execute(f"SELECT {names} FROM {quote_name(table)} ORDER BY {names}"):
                yield table, row

    def _install_digest(self) -> None:
        database, digest = self._database, bytes(DIGEST_BYTES)
        for table, row in self._list_rows():
            digest = add_row_hash(digest, 1, table, *row)
        database.create_function("stockade_add_row", -1, add_row_hash, deterministic=True)
        database.execute("CREATE TEMP TABLE stockade_digest (digest BLOB)")
        database.execute("INSERT INTO stockade_digest VALUES (?)", (digest,))
        for table, columns in self._columns.items():
            for event, sign, row_name in [
                ("INSERT", 1, "NEW"),
                ("UPDATE", 1, "NEW"),
                ("UPDATE", -1, "OLD"),
                ("DELETE", -1, "OLD"),
            ]:
                arguments = ", ".join([quote_name(table, "'"), *(f"{row_name}.{column}" for column in columns)])
                database.execute(
                    f"CREATE TEMP TRIGGER {quote_name(f'stockade {table} {event} {row_name}')} "
                    f"AFTER {event} ON main.{quote_name(table)} "
                    f"BEGIN UPDATE stockade_digest SET digest = stockade_add_row(digest, {sign}, {arguments}); END"
                )

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._database:
            self._database.execute("BEGIN")
            yield self._database

    def bind_group(self, group_id: bytes) -> tuple[int, bytes]:
        """Store `group_id` unless the state has a group, and return the applied height and the state's group."""
        with self._open_transaction() as database:
            database.execute(f"UPDATE {PROGRESS_TABLE} SET group_id = ? WHERE group_id = x''", (group_id,))
            height, stored_group_id = database.execute(f"SELECT height, group_id FROM {PROGRESS_TABLE}").fetchone()
            return height, stored_group_id

    def apply_block(self, height: int, messages: Sequence[Message]) -> BlockOutcome:
        with self._open_transaction() as database:
            # A call from a replica that has since restarted may still be running.
            statement = f"UPDATE {PROGRESS_TABLE} SET height = ? WHERE height = ?"
            if not database.execute(statement, (height, height - 1)).rowcount:
                raise ValueError(f"height {height} does not follow the applied height")
            reported_replicas: set[int] = set()
            results = [self._apply_message(message, reported_replicas) for message in messages]
            (state_digest,) = database.execute("SELECT digest FROM stockade_digest").fetchone()
            return BlockOutcome(results, state_digest, reported_replicas)

    def _apply_message(self, message: Message, reported_replicas: set[int]) -> bytes:
        self._database.execute("SAVEPOINT message")
        try:
            result = self._service.apply_message(self._database, message)
        except RejectionError as error:
            self._database.execute("ROLLBACK TO message")
            result = REJECTION_PREFIX + str(error).encode(errors="replace")
            if isinstance(error, InadmissibleError):
                reported_replicas.add(message.entry_replica)
        if not isinstance(result, bytes):
            raise TypeError(f"apply_message returned {type(result).__name__} instead of bytes")
        self._database.execute("RELEASE message")
        return result

    def answer_query(self, query: bytes) -> bytes:
        with self._open_transaction() as database:
            answer = self._service.answer_query(database, query)
            database.rollback()
            return answer

    def write_snapshot(self, output: IO[bytes]) -> None:
        """Write one sorted line per row, since the database file itself differs between replicas."""
        with self._lock:
            output.write(SNAPSHOT_HEADER)
            output.writelines(encode_row(table, *row) + b"\n" for table, row in self._list_rows())

    def restore_snapshot(self, height: int, snapshot: IO[bytes]) -> None:
        if (header := snapshot.readline(len(SNAPSHOT_HEADER))) != SNAPSHOT_HEADER:
            raise ValueError(f"the snapshot starts with {header!r} instead of {SNAPSHOT_HEADER!r}")
        with self._open_transaction() as database:
            # The snapshot already has the rows that the service's own triggers wrote.
            triggers = database.execute(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'trigger' ORDER BY rowid"
            ).fetchall()
            for name, _ in triggers:
                database.execute(f"DROP TRIGGER {quote_name(name)}")
            for table in self._columns:
                database.execute(f"DELETE FROM {quote_name(table)}")
            for line in snapshot:
                table, *values = json.loads(line, object_hook=lambda value: bytes.fromhex(value["hex"]))
                database.execute(f"INSERT INTO {quote_name(table)} VALUES ({', '.join('?' * len(values))})", values)
            for _, statement in triggers:
                database.execute(statement)
            database.execute(f"UPDATE {PROGRESS_TABLE} SET height = ?", (height,))
