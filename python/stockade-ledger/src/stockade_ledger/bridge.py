"""A ledger that credits the transfers which another group's ledger has proven to it, each exactly once.

The sender pays an export account, for which nobody has a key. Anyone then submits that message with the proof of its
result here. The source's epochs are part of the state, so every replica verifies the proof against the same keys.
"""

import hashlib
import sqlite3
import struct
from functools import lru_cache
from pathlib import Path

import stockade_client
from stockade_client import Group, StockadeError, verify_result
from stockade_service import Message, RejectionError

from .ledger import ACCEPTED, ACTIVATION_ACCOUNT, TRANSFER_FORMAT, Ledger, Transfer, credit_account

EXPORT_DOMAIN = b"stockade-ledger/export/1"
# A transfer starts with its sender's public key, and nobody can find the secret of a key with such a prefix.
IMPORT_PREFIX = b"stockade-ledger/import/1".ljust(32)
EPOCH_PREFIX = b"stockade-ledger/source-epoch/1".ljust(32)
SOURCE_EPOCH_QUERY = b"source-epoch"
IMPORTED = b"imported"
# The recipient, and the source message's expiry, nonce and payload. The result's proof follows.
IMPORT_FORMAT = struct.Struct("<32sQ33p256p")


def compute_export_account(target_group_id: bytes, recipient: bytes) -> bytes:
    """Return the source's account whose income only `recipient` in that one group can get."""
    return hashlib.sha256(EXPORT_DOMAIN + target_group_id + recipient).digest()


def encode_import(recipient: bytes, export: stockade_client.Message, result_proof: bytes) -> bytes:
    return (
        IMPORT_PREFIX + IMPORT_FORMAT.pack(recipient, export.expires_at_ms, export.nonce, export.payload) + result_proof
    )


@lru_cache(maxsize=1)
def build_group(genesis: Group, epoch_proofs: tuple[bytes, ...]) -> Group:
    group = genesis.copy_genesis()
    for proof in epoch_proofs:
        group.append_epoch(proof)
    return group


def read_epoch_proofs(database: sqlite3.Connection) -> tuple[bytes, ...]:
    return tuple(proof for (proof,) in database.execute("SELECT proof FROM source_epochs ORDER BY number"))


class BridgedLedger(Ledger):
    schema = (
        Ledger.schema
        + """
        CREATE TABLE imports (sender BLOB, sequence INTEGER, PRIMARY KEY (sender, sequence)) WITHOUT ROWID;
        CREATE TABLE source_epochs (number INTEGER PRIMARY KEY, proof BLOB) WITHOUT ROWID;
        """
    )

    def __init__(self, issuer: bytes, source: Group, database_path: Path | None = None) -> None:
        """Only the genesis of `source` is used, since the replicas' copies of its group file can differ."""
        super().__init__(issuer, database_path)
        self._source_genesis = source.copy_genesis()

    def initialize_state(self, database: sqlite3.Connection) -> None:
        super().initialize_state(database)
        # No earlier release has this schema, so transfers of version 2 are active at once.
        database.execute("INSERT INTO accounts VALUES (?, 0, 1)", (ACTIVATION_ACCOUNT,))

    def admit_payload(self, group_id: bytes, payload: bytes) -> None:
        if not payload.startswith((IMPORT_PREFIX, EPOCH_PREFIX)):
            super().admit_payload(group_id, payload)

    def apply_message(self, database: sqlite3.Connection, message: Message) -> bytes:
        try:
            if message.payload.startswith(IMPORT_PREFIX):
                return self._import_transfer(database, message.group_id, message.payload.removeprefix(IMPORT_PREFIX))
            if message.payload.startswith(EPOCH_PREFIX):
                return self._append_source_epoch(database, message.payload.removeprefix(EPOCH_PREFIX))
        except StockadeError as error:
            # The library's text can change with its release, and a result must not.
            raise RejectionError("the proof is not valid for the source group's known epochs") from error
        return super().apply_message(database, message)

    def _append_source_epoch(self, database: sqlite3.Connection, proof: bytes) -> bytes:
        proofs = read_epoch_proofs(database)
        number = build_group(self._source_genesis, (*proofs, proof)).get_newest_epoch().number
        database.execute("INSERT OR IGNORE INTO source_epochs SELECT ?, ? WHERE ? > 0", (number, proof, number))
        return b"source epoch %d" % number

    def _import_transfer(self, database: sqlite3.Connection, group_id: bytes, body: bytes) -> bytes:
        if len(body) < IMPORT_FORMAT.size:
            raise RejectionError(f"an import has at least {IMPORT_FORMAT.size} bytes after its prefix, not {len(body)}")
        recipient, expires_at_ms, nonce, payload = IMPORT_FORMAT.unpack_from(body)
        source = build_group(self._source_genesis, read_epoch_proofs(database))
        export = stockade_client.Message(payload, nonce, expires_at_ms)
        # The source may have retired keys in an epoch that nobody has submitted yet.
        verify_result(source, ACCEPTED, body[IMPORT_FORMAT.size :], export, needs_quorum=True)
        if len(payload) < TRANSFER_FORMAT.size:
            raise RejectionError(f"the proven message has {len(payload)} bytes, so it is not a transfer")
        transfer = Transfer(*TRANSFER_FORMAT.unpack_from(payload))
        if transfer.recipient != compute_export_account(group_id, recipient):
            raise RejectionError("the transfer is not an export to this recipient in this group")
        if not database.execute(
            "INSERT OR IGNORE INTO imports VALUES (?, ?)", (transfer.sender, transfer.sequence)
        ).rowcount:
            raise RejectionError(f"sequence {transfer.sequence} of this sender is already imported")
        credit_account(database, recipient, transfer.amount)
        return IMPORTED

    def answer_query(self, database: sqlite3.Connection, query: bytes) -> bytes:
        if query == SOURCE_EPOCH_QUERY:
            return b"%d" % len(read_epoch_proofs(database))
        return super().answer_query(database, query)
