"""The ledger's rules. An account is an Ed25519 public key, and numbers its transfers from 0, so each is spent once.

A transfer of version 2 signs the nonce and the expiry of its message, which the log holds at most once. So that
message's result is final. Stored logs also have version 1, which anyone can submit again after a rejection.

A ledger that knows only version 1 rejects version 2, so the two would diverge during an upgrade. A ledger whose first
accepted transfer had version 1 therefore rejects version 2 as well, until the issuer activates it through the log.
The earlier ledger also reports the entry replica, so before the activation only the issuer's version 2 is admitted.
The issuer's first transfer activates it too, and `create_transfer` signs that only if every member knows version 2.
From `service_version` 2 on, which the operators activate, transfers of version 2 need no activation by the issuer.
From `service_version` 3 on, anyone can have an account's balance stated as a result, which has a proof.
"""

import contextlib
import hashlib
import json
import sqlite3
import struct
from pathlib import Path
from typing import NamedTuple

import stockade_client
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey
from stockade_service import InadmissibleError, Message, RejectionError, Service

SIGNATURE_DOMAIN = b"stockade-ledger/transfer/1"
TRANSFER_FORMAT = struct.Struct("<32s32sQQ")
BOUND_SIGNATURE_DOMAIN = b"stockade-ledger/transfer/2"
# The SHA-256 hash of the message's expiry and nonce follows the fields of version 1.
BINDING_BYTES = 32
ACCOUNT_BYTES = 32
# A ledger that knows only version 1 refuses a query with this suffix, and gives a transfer of version 2 this result.
VERSION_2_QUERY_SUFFIX = b"\x02"
VERSION_1_LEDGER_RESULT = b"rejected: a transfer has 144 bytes, but the payload has 176"
# The issuer's transfer of version 2 to this recipient moves no money, and activates that version.
ACTIVATION_RECIPIENT = b"stockade-ledger/activate/2".ljust(ACCOUNT_BYTES)
# Its row records the activation. No transfer or query can name it.
ACTIVATION_ACCOUNT = b""
INACTIVE_VERSION = (
    "transfers of version 2 are not active; once every member runs the new `stockade-ledger serve`, "
    "the issuer runs `stockade-ledger activate`"
)
SIGNATURE_BYTES = 64
SUPPLY = 1_000_000_000
ACCEPTED = b"accepted"
STATEMENT_VERSION = 3
# An account follows. A transfer starts with its sender's public key, and nobody can find the secret of this one.
STATEMENT_PREFIX = b"stockade-ledger/statement/1".ljust(ACCOUNT_BYTES)
STATEMENT_RESULT = b"balance %d"


class Transfer(NamedTuple):
    sender: bytes
    recipient: bytes
    amount: int
    sequence: int


def compute_binding(nonce: bytes, expires_at_ms: int) -> bytes:
    return hashlib.sha256(expires_at_ms.to_bytes(8, "little") + nonce).digest()


def get_signed_bytes(group_id: bytes, body: bytes) -> bytes:
    """The signature covers the group, so another group's ledger rejects the payload."""
    return (SIGNATURE_DOMAIN if len(body) == TRANSFER_FORMAT.size else BOUND_SIGNATURE_DOMAIN) + group_id + body


def sign_transfer(
    group_id: bytes, key: SigningKey, recipient: bytes, amount: int, sequence: int, binding: bytes = b""
) -> bytes:
    """Return a payload of version 1, or with `binding` of version 2. New code calls `create_transfer`."""
    body = TRANSFER_FORMAT.pack(bytes(key.verify_key), recipient, amount, sequence) + binding
    return body + key.sign(get_signed_bytes(group_id, body)).signature


def check_implicit_activation(client: stockade_client.Client, sender: bytes) -> None:
    """The issuer's first transfer activates version 2, so it needs the answer of every member's ledger."""
    query = sender + VERSION_2_QUERY_SUFFIX
    is_first_transfer = json.loads(client.query_service(sender).result) == {"balance": SUPPLY, "next_sequence": 0}
    if not is_first_transfer:
        return
    with contextlib.suppress(stockade_client.InvalidQueryError):
        # After `activate`, no hostile member can refuse the transfer.
        if json.loads(client.query_service(query).result)["is_activated"] or client.is_query_supported(query):
            return
    raise ValueError(f"nothing was submitted: {INACTIVE_VERSION}")


def create_transfer(
    client: stockade_client.Client, key: SigningKey, recipient: bytes, amount: int, sequence: int
) -> stockade_client.Message:
    """Raises `ValueError` for the issuer's first transfer while a member's ledger may know only version 1."""
    if sequence == 0 and recipient != ACTIVATION_RECIPIENT:
        check_implicit_activation(client, bytes(key.verify_key))
    empty = client.create_message(b"")
    binding = compute_binding(empty.nonce, empty.expires_at_ms)
    payload = sign_transfer(client.group.group_id, key, recipient, amount, sequence, binding)
    return stockade_client.Message(payload, empty.nonce, empty.expires_at_ms)


def verify_transfer(group_id: bytes, payload: bytes) -> Transfer:
    expected_bytes = TRANSFER_FORMAT.size + BINDING_BYTES + SIGNATURE_BYTES
    if len(payload) not in (expected_bytes, expected_bytes - BINDING_BYTES):
        raise InadmissibleError(f"a transfer has {expected_bytes} bytes, but the payload has {len(payload)}")
    body, signature = payload[:-SIGNATURE_BYTES], payload[-SIGNATURE_BYTES:]
    transfer = Transfer(*TRANSFER_FORMAT.unpack_from(body))
    try:
        VerifyKey(transfer.sender).verify(get_signed_bytes(group_id, body), signature)
    except BadSignatureError:
        raise InadmissibleError("the signature is not the sender's") from None
    return transfer


def read_account(database: sqlite3.Connection, account: bytes) -> tuple[int, int]:
    """Return the balance and the sequence of the account's next transfer."""
    row = database.execute("SELECT balance, next_sequence FROM accounts WHERE account = ?", (account,)).fetchone()
    return row or (0, 0)


def credit_account(database: sqlite3.Connection, account: bytes, amount: int) -> None:
    database.execute(
        "INSERT INTO accounts VALUES (?, ?, 0) ON CONFLICT DO UPDATE SET balance = balance + excluded.balance",
        (account, amount),
    )


class Ledger(Service):
    # Nothing reads the view. It stays because databases have it, and the objects of `schema` are fixed.
    schema = """
        CREATE TABLE accounts (account BLOB PRIMARY KEY, balance INTEGER, next_sequence INTEGER) WITHOUT ROWID;
        CREATE VIEW created_by_version_2 AS SELECT 1;
    """
    supported_versions = (1, 2, 3)
    version_3_prefixes: tuple[bytes, ...] = (STATEMENT_PREFIX,)

    def __init__(self, issuer: bytes, database_path: Path | None = None) -> None:
        """Admission reads the activation from `database_path`, and without it admits version 2 at any time."""
        self._issuer, self._database_path = issuer, database_path
        self._is_activated = False
        self._service_version = 1

    def record_service_version(self, version: int) -> None:
        self._service_version = version

    def initialize_state(self, database: sqlite3.Connection) -> None:
        database.execute("INSERT INTO accounts VALUES (?, ?, 0)", (self._issuer, SUPPLY))

    def _check_version_2(self, database: sqlite3.Connection) -> bool:
        """Return whether version 2 is activated. If not, refuse it after the first accepted transfer, the issuer's."""
        is_activated = read_account(database, ACTIVATION_ACCOUNT)[1] > 0
        if not is_activated and read_account(database, self._issuer)[1] > 0:
            raise RejectionError(INACTIVE_VERSION)
        return is_activated

    def admit_payload(self, group_id: bytes, payload: bytes) -> None:
        if payload.startswith(self.version_3_prefixes):
            if self._service_version < STATEMENT_VERSION:
                raise RejectionError(
                    f"this message needs service_version {STATEMENT_VERSION}, but the group has {self._service_version}"
                )
            return
        # Balances are not checked here, because only the order of the log decides between two transfers.
        transfer = verify_transfer(group_id, payload)
        is_version_1 = len(payload) == TRANSFER_FORMAT.size + SIGNATURE_BYTES
        is_activation = (transfer.sender, transfer.recipient) == (self._issuer, ACTIVATION_RECIPIENT)
        if (
            self._database_path
            and self._service_version < 2
            and not (self._is_activated or is_version_1 or is_activation)
        ):
            uri = f"{self._database_path.resolve().as_uri()}?mode=ro"
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
                database.execute("BEGIN")
                self._is_activated = self._check_version_2(database)
            if not self._is_activated and transfer.sender != self._issuer:
                raise RejectionError(INACTIVE_VERSION)

    def apply_message(self, database: sqlite3.Connection, message: Message) -> bytes:
        if message.payload.startswith(STATEMENT_PREFIX) and message.service_version >= STATEMENT_VERSION:
            account = message.payload.removeprefix(STATEMENT_PREFIX)
            if len(account) != ACCOUNT_BYTES:
                raise RejectionError(f"an account has {ACCOUNT_BYTES} bytes, but the statement has {len(account)}")
            return STATEMENT_RESULT % read_account(database, account)[0]
        try:
            return self._apply_transfer(database, message)
        except InadmissibleError as error:
            # A correct member may have admitted it just before the group went back to an earlier version.
            if message.payload.startswith(self.version_3_prefixes):
                raise RejectionError(str(error)) from None
            raise

    def _apply_transfer(self, database: sqlite3.Connection, message: Message) -> bytes:
        # A hostile member bypasses admission, and is then reported. A double spend is not its entry replica's fault.
        sender, recipient, amount, sequence = verify_transfer(message.group_id, message.payload)
        binding = message.payload[TRANSFER_FORMAT.size : -SIGNATURE_BYTES]
        if binding and binding != compute_binding(message.nonce, message.expires_at_ms):
            raise RejectionError("the transfer was signed for another message")
        if binding:
            is_activation = recipient == ACTIVATION_RECIPIENT
            if is_activation and sender != self._issuer:
                raise RejectionError("only the issuer can activate version 2")
            if not is_activation and message.service_version < 2:
                self._check_version_2(database)
            # A rejection undoes this too.
            database.execute("INSERT OR IGNORE INTO accounts VALUES (?, 0, 1)", (ACTIVATION_ACCOUNT,))
            if is_activation:
                return b"activated"
        balance, next_sequence = read_account(database, sender)
        if sequence < next_sequence:
            raise RejectionError(f"sequence {sequence} is already spent")
        if sequence > next_sequence:
            raise RejectionError(f"sequence {sequence} is above the account's next sequence {next_sequence}")
        if not 1 <= amount <= balance:
            raise RejectionError(f"amount {amount} is not from 1 to the balance {balance}")
        database.execute("REPLACE INTO accounts VALUES (?, ?, ?)", (sender, balance - amount, sequence + 1))
        credit_account(database, recipient, amount)
        return ACCEPTED

    def answer_query(self, database: sqlite3.Connection, query: bytes) -> bytes:
        version_2_fields = {}
        if query[ACCOUNT_BYTES:] == VERSION_2_QUERY_SUFFIX:
            version_2_fields["is_activated"] = self._service_version >= 2 or self._check_version_2(database)
            query = query[:ACCOUNT_BYTES]
        if len(query) != ACCOUNT_BYTES:
            raise RejectionError(f"an account has {ACCOUNT_BYTES} bytes, but the query has {len(query)}")
        balance, next_sequence = read_account(database, query)
        return json.dumps({"balance": balance, "next_sequence": next_sequence, **version_2_fields}).encode()
