"""A ledger that credits the transfers which another group's ledger has proven to it, each exactly once.

The sender pays an export account, for which nobody has a key. Anyone then submits that message with the proof of its
result here. The source's epochs are part of the state, so every replica verifies the proof against the same keys.

From `service_version` 3 on:
- The source's statement of an export account's balance is imported too. That balance is the sum of its exports, so no
  export depends on the source's log. A recipient never gets more than the sum, in any order of the two kinds of import.
- A recovery of the source replaces the epochs that it has abandoned. It reuses indexes, so after it has abandoned a
  recipient's imported statement, only another statement shows what is unpaid.
"""

import hashlib
import sqlite3
import struct
from functools import lru_cache
from pathlib import Path

import stockade_client
from stockade_client import Group, ProvenResult, StockadeError, verify_result
from stockade_client.codec import Decoder
from stockade_service import Message, RejectionError

from .ledger import (
    ACCEPTED,
    ACTIVATION_ACCOUNT,
    STATEMENT_PREFIX,
    STATEMENT_RESULT,
    STATEMENT_VERSION,
    TRANSFER_FORMAT,
    Ledger,
    Transfer,
    credit_account,
)

EXPORT_DOMAIN = b"stockade-ledger/export/1"
# A transfer starts with its sender's public key, and nobody can find the secret of a key with such a prefix.
IMPORT_PREFIX = b"stockade-ledger/import/1".ljust(32)
EPOCH_PREFIX = b"stockade-ledger/source-epoch/1".ljust(32)
BALANCE_IMPORT_PREFIX = b"stockade-ledger/import-balance/1".ljust(32)
SOURCE_EPOCH_QUERY = b"source-epoch"
IMPORTED = b"imported"
# The recipient, and the source message's expiry, nonce and payload. The result's proof follows.
IMPORT_FORMAT = struct.Struct("<32sQ33p256p")
# The recipient, the stated balance, and the statement's expiry and nonce. The result's proof follows.
BALANCE_IMPORT_FORMAT = struct.Struct("<32sQQ33p")
INVALID_PROOF = "the proof is not valid for the source group's known epochs"
# Its row in `import_totals` records that the ledger has imports from before that table, whose amounts are unknown.
EARLIER_IMPORTS = b""


def compute_export_account(target_group_id: bytes, recipient: bytes) -> bytes:
    """Return the source's account whose income only `recipient` in that one group can get."""
    return hashlib.sha256(EXPORT_DOMAIN + target_group_id + recipient).digest()


def encode_import(recipient: bytes, export: stockade_client.Message, result_proof: bytes) -> bytes:
    return (
        IMPORT_PREFIX + IMPORT_FORMAT.pack(recipient, export.expires_at_ms, export.nonce, export.payload) + result_proof
    )


def encode_balance_import(
    recipient: bytes, balance: int, statement: stockade_client.Message, result_proof: bytes
) -> bytes:
    fields = BALANCE_IMPORT_FORMAT.pack(recipient, balance, statement.expires_at_ms, statement.nonce)
    return BALANCE_IMPORT_PREFIX + fields + result_proof


@lru_cache(maxsize=1)
def build_group(genesis: Group, epoch_proofs: tuple[bytes, ...]) -> Group:
    group = genesis.copy_genesis()
    for proof in epoch_proofs:
        group.append_epoch(proof)
    return group


def read_epoch_proofs(database: sqlite3.Connection) -> tuple[bytes, ...]:
    return tuple(proof for (proof,) in database.execute("SELECT proof FROM source_epochs ORDER BY number"))


def create_import_totals(database: sqlite3.Connection, service_version: int) -> bool:
    """Return whether the table exists. It stays current if the group goes back to an earlier `service_version`."""
    if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'import_totals'").fetchone():
        return True
    if service_version < STATEMENT_VERSION:
        return False
    # `total` is what the recipient has got by imports. It includes every export below the source's index `end_index`.
    # That is the index of the imported statement, whose block is at `end_height`, or NULL once it is abandoned.
    database.execute(
        "CREATE TABLE import_totals (recipient BLOB PRIMARY KEY, total INTEGER, end_index INTEGER, end_height INTEGER) "
        "WITHOUT ROWID"
    )
    database.execute("INSERT INTO import_totals SELECT ?, 0, 0, 0 FROM imports LIMIT 1", (EARLIER_IMPORTS,))
    return True


def read_import_total(database: sqlite3.Connection, recipient: bytes) -> tuple[int, int | None] | None:
    """Return `total` and `end_index`, or `None` if an import from before the table may have paid `recipient`."""
    query = "SELECT total, end_index FROM import_totals WHERE recipient = ?"
    if row := database.execute(query, (recipient,)).fetchone():
        return row[0], row[1]
    has_account = database.execute("SELECT 1 FROM accounts WHERE account = ?", (recipient,)).fetchone()
    return None if has_account and database.execute(query, (EARLIER_IMPORTS,)).fetchone() else (0, 0)


class BridgedLedger(Ledger):
    version_3_prefixes = (*Ledger.version_3_prefixes, BALANCE_IMPORT_PREFIX)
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
        payload, is_version_3 = message.payload, message.service_version >= STATEMENT_VERSION
        has_totals = create_import_totals(database, message.service_version)
        try:
            if payload.startswith(IMPORT_PREFIX):
                body = payload.removeprefix(IMPORT_PREFIX)
                return self._import_transfer(database, message.group_id, body, has_totals)
            if payload.startswith(BALANCE_IMPORT_PREFIX) and is_version_3:
                return self._import_balance(database, message.group_id, payload.removeprefix(BALANCE_IMPORT_PREFIX))
            if payload.startswith(EPOCH_PREFIX):
                return self._append_source_epoch(database, payload.removeprefix(EPOCH_PREFIX), is_version_3, has_totals)
        except StockadeError as error:
            # The library's text can change with its release, and a result must not.
            raise RejectionError(INVALID_PROOF) from error
        if has_totals and len(payload) >= TRANSFER_FORMAT.size and not payload.startswith(STATEMENT_PREFIX):
            # An account that this transfer creates must not pass for one that an earlier import has paid.
            database.execute(
                "INSERT OR IGNORE INTO import_totals SELECT ?1, 0, 0, 0 FROM import_totals WHERE recipient = ?2 "
                "AND NOT EXISTS (SELECT 1 FROM accounts WHERE account = ?1)",
                (Transfer(*TRANSFER_FORMAT.unpack_from(payload)).recipient, EARLIER_IMPORTS),
            )
        return super().apply_message(database, message)

    def _append_source_epoch(
        self, database: sqlite3.Connection, proof: bytes, may_replace: bool, has_totals: bool
    ) -> bytes:
        proofs = read_epoch_proofs(database)
        known_recovery = build_group(self._source_genesis, proofs).last_recovery
        try:
            number = build_group(self._source_genesis, (*proofs, proof)).get_newest_epoch().number
        except StockadeError:
            if not may_replace:
                raise
            number = self._verify_recovery(proofs, proof)
            database.execute("DELETE FROM source_epochs WHERE number >= ?", (number,))
        database.execute("INSERT OR IGNORE INTO source_epochs SELECT ?, ? WHERE ? > 0", (number, proof, number))
        if has_totals and build_group(self._source_genesis, read_epoch_proofs(database)).last_recovery > known_recovery:
            # The histories diverge at the recovery's block, or at the block that closed the first replaced epoch.
            height = min(Decoder(entry).read_closing_header().height for entry in (proof, *proofs[number - 1 : number]))
            database.execute("UPDATE import_totals SET end_index = NULL WHERE end_height >= ?", (height,))
        return b"source epoch %d" % number

    def _verify_recovery(self, known_proofs: tuple[bytes, ...], proof: bytes) -> int:
        """Return the number of the epoch of `proof`, which may replace the known epochs from that number on."""
        decoder = Decoder(proof)
        decoder.read_closing_header()
        certificate = decoder.read_certificate()
        known = build_group(self._source_genesis, known_proofs)
        recovered = build_group(self._source_genesis, (*known_proofs[: certificate.epoch], proof))
        if recovered.last_recovery <= known.last_recovery:
            raise RejectionError("the epoch contradicts a known one, and does not start a later recovery")
        # Otherwise whoever has collected the source's retired keys could create any amount.
        if known.rests_on_retired_keys(certificate):
            raise RejectionError("at most f signers of the recovery have keys of the newest known epoch")
        return recovered.get_newest_epoch().number

    def _verify_source_result(
        self, database: sqlite3.Connection, message: stockade_client.Message, result: bytes, proof: bytes
    ) -> ProvenResult:
        source = build_group(self._source_genesis, read_epoch_proofs(database))
        # The source may have retired keys in an epoch that nobody has submitted yet.
        return verify_result(source, result, proof, message, needs_quorum=True)

    def _import_balance(self, database: sqlite3.Connection, group_id: bytes, body: bytes) -> bytes:
        if len(body) < (size := BALANCE_IMPORT_FORMAT.size):
            raise RejectionError(f"an import of a balance has at least {size} bytes after its prefix, not {len(body)}")
        recipient, balance, expires_at_ms, nonce = BALANCE_IMPORT_FORMAT.unpack_from(body)
        payload = STATEMENT_PREFIX + compute_export_account(group_id, recipient)
        statement = stockade_client.Message(payload, nonce, expires_at_ms)
        proven = self._verify_source_result(database, statement, STATEMENT_RESULT % balance, body[size:])
        if (imported := read_import_total(database, recipient)) is None:
            raise RejectionError(
                "an import from before service_version 3 may have paid this recipient an unknown amount; "
                "import its exports by index, and export to a new account"
            )
        total, _ = imported
        if balance <= total:
            raise RejectionError(f"the balance {balance} of the export account is already imported")
        database.execute(
            "REPLACE INTO import_totals VALUES (?, ?, ?, ?)", (recipient, balance, proven.index, proven.height)
        )
        credit_account(database, recipient, balance - total)
        return b"%s %d" % (IMPORTED, balance - total)

    def _import_transfer(self, database: sqlite3.Connection, group_id: bytes, body: bytes, has_totals: bool) -> bytes:
        if len(body) < IMPORT_FORMAT.size:
            raise RejectionError(f"an import has at least {IMPORT_FORMAT.size} bytes after its prefix, not {len(body)}")
        recipient, expires_at_ms, nonce, payload = IMPORT_FORMAT.unpack_from(body)
        export = stockade_client.Message(payload, nonce, expires_at_ms)
        index = self._verify_source_result(database, export, ACCEPTED, body[IMPORT_FORMAT.size :]).index
        if len(payload) < TRANSFER_FORMAT.size:
            raise RejectionError(f"the proven message has {len(payload)} bytes, so it is not a transfer")
        transfer = Transfer(*TRANSFER_FORMAT.unpack_from(payload))
        if transfer.recipient != compute_export_account(group_id, recipient):
            raise RejectionError("the transfer is not an export to this recipient in this group")
        if not database.execute(
            "INSERT OR IGNORE INTO imports VALUES (?, ?)", (transfer.sender, transfer.sequence)
        ).rowcount:
            raise RejectionError(f"sequence {transfer.sequence} of this sender is already imported")
        if has_totals and (imported := read_import_total(database, recipient)):
            _, end_index = imported
            if end_index is None:
                raise RejectionError(
                    "a recovery of the source has abandoned this recipient's last imported balance, so an index does "
                    "not show whether an export is paid; import the export account's balance, without --index"
                )
            if index < end_index:
                raise RejectionError(f"the export account's balance at index {end_index} is already imported")
            database.execute(
                "INSERT INTO import_totals VALUES (?1, ?2, 0, 0) ON CONFLICT (recipient) "
                "DO UPDATE SET total = total + ?2",
                (recipient, transfer.amount),
            )
        credit_account(database, recipient, transfer.amount)
        return IMPORTED

    def answer_query(self, database: sqlite3.Connection, query: bytes) -> bytes:
        if query == SOURCE_EPOCH_QUERY:
            return b"%d" % len(read_epoch_proofs(database))
        return super().answer_query(database, query)
