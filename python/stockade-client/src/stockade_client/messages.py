"""Messages and their ids."""

import struct
from dataclasses import dataclass, field
from hashlib import sha256

from .errors import ConfigurationError, InvalidMessageError
from .hashing import MESSAGE_DOMAIN
from .result_proofs import ResultTree

MAX_PAYLOAD_BYTES = 2 * 1024 * 1024
MAX_NONCE_BYTES = 32
pack_expiry_and_length = struct.Struct("<QI").pack


def compute_message_id(group_id: bytes, payload: bytes, nonce: bytes, expires_at_ms: int) -> bytes:
    suffix = pack_expiry_and_length(expires_at_ms, len(payload))
    return sha256(b"%b%b%c%b%b%b" % (MESSAGE_DOMAIN, group_id, len(nonce), nonce, suffix, payload)).digest()


@dataclass(frozen=True, slots=True, repr=False)
class Message:
    """The inputs that determine a message's id. Store all three to retry exactly once after a crash."""

    payload: bytes
    nonce: bytes
    expires_at_ms: int

    def __post_init__(self) -> None:
        if not (isinstance(self.payload, bytes) and isinstance(self.nonce, bytes)):
            names = type(self.payload).__name__, type(self.nonce).__name__
            raise InvalidMessageError(f"payload and nonce must be bytes, not {names[0]} and {names[1]}")
        if len(self.payload) > MAX_PAYLOAD_BYTES:
            raise InvalidMessageError(f"payload of {len(self.payload)} bytes exceeds the limit {MAX_PAYLOAD_BYTES}")
        if len(self.nonce) > MAX_NONCE_BYTES:
            raise InvalidMessageError(f"nonce of {len(self.nonce)} bytes exceeds the limit {MAX_NONCE_BYTES}")
        if not (isinstance(self.expires_at_ms, int) and 0 <= self.expires_at_ms < 2**64):
            raise InvalidMessageError(f"expires_at_ms {self.expires_at_ms!r} is not an unsigned 64-bit integer")

    def __repr__(self) -> str:
        return f"Message({len(self.payload)} bytes, nonce={self.nonce.hex()}, expires_at_ms={self.expires_at_ms})"

    def compute_id(self, group_id: bytes) -> bytes:
        return compute_message_id(group_id, self.payload, self.nonce, self.expires_at_ms)


@dataclass(slots=True)
class LogMessage:
    """A message whose content and index a certificate proves."""

    index: int
    height: int
    # The time of its block.
    timestamp_ms: int
    message_id: bytes
    payload: bytes
    nonce: bytes
    expires_at_ms: int
    # What the service answered, if results were requested. It is also None if that exceeded the limit of 64 KiB.
    result: bytes | None = None
    _result_tree: ResultTree | None = field(default=None, repr=False, compare=False)

    def encode_result_proof(self) -> bytes:
        """Return the standalone proof of `result`, which `verify_result` accepts."""
        if self._result_tree is None:
            raise ConfigurationError(f"the message at index {self.index} was not read with results=True")
        return self._result_tree.encode_proof(self.message_id, self.index)
