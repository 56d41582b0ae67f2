"""The class that a service extends."""

import sqlite3
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

REJECTION_PREFIX = b"rejected: "
INITIAL_VERSION = 1


class RejectionError(Exception):
    """Refuses a message or a query. The client receives the text."""


class InadmissibleError(RejectionError):
    """Refuses a payload that `admit_payload` refuses in every state and at any time, such as a forged one.

    From `apply_message` it also reports the entry replica, which must have bypassed admission. The reports of more than
    a third of the members cut that member's lanes to a minimal share for 5 minutes.
    """


@dataclass(frozen=True, slots=True)
class Message:
    group_id: bytes
    index: int
    message_id: bytes
    payload: bytes
    # The agreed Unix time of the message's block, which never decreases.
    timestamp_ms: int
    # The member whose lane ordered the message.
    entry_replica: int
    # With the payload they identify the message, which the log holds at most once. Anyone can submit the same payload
    # with other values, so a signed payload should cover them.
    nonce: bytes = b""
    expires_at_ms: int = 0
    # The version of the rules under which every member applies the message.
    service_version: int = INITIAL_VERSION
    # The number of the block's epoch, and the public key of each of its members by replica id.
    epoch: int = 0
    members: Mapping[int, bytes] = field(default_factory=dict, hash=False)


class Service(ABC):
    """A deterministic state machine. It keeps all state in the database, and reads no clock, file or random number."""

    schema: str
    """The statements that create an empty database. Tables are `WITHOUT ROWID`, since snapshots omit row ids.

    Its objects are fixed once a database exists. Only messages change them.
    """

    supported_versions: Sequence[int] = (INITIAL_VERSION,)
    """The values of `Message.service_version` that `apply_message` handles. It gets no other message."""

    def prepare_connection(self, database: sqlite3.Connection) -> None:  # noqa: B027
        """Create the SQL functions and collations that tables and indexes use, and run no statement.

        It receives every connection of the library, on any thread. No snapshot completes while one of them is missing.
        """

    def initialize_state(self, database: sqlite3.Connection) -> None:  # noqa: B027
        """Insert the rows that exist before the first block.

        A later start runs it on a temporary database if it creates objects, or to check an edit or an upgrade.
        """

    @abstractmethod
    def apply_message(self, database: sqlite3.Connection, message: Message) -> bytes:
        """Apply one message, and return its result of at most 64 KiB.

        A hostile member can order any payload. `RejectionError` undoes the message's writes and makes its result
        `REJECTION_PREFIX` and the text. Any other exception fails the block, which the replica then retries.
        """

    def record_first_header_version(self, version: int) -> None:  # noqa: B027
        """Receive the header version of block 1 before each admission and query.

        It is 0 if this replica lacks that block, so `apply_message` must not depend on it.
        """

    def record_replica(self, replica: int) -> None:  # noqa: B027
        """Receive the replica's own id when it connects. No state, result or answer may depend on it."""

    def record_service_version(self, version: int) -> None:  # noqa: B027
        """Receive the version of the next block before each admission and query."""

    def admit_payload(self, group_id: bytes, payload: bytes) -> None:  # noqa: B027
        """Raise `RejectionError` to refuse a client's message before it is ordered. It runs beside other methods."""

    def answer_query(self, database: sqlite3.Connection, query: bytes) -> bytes:
        """Return at most 1 MiB, or raise `RejectionError`. Writes are undone. It can run beside other methods."""
        raise NotImplementedError
