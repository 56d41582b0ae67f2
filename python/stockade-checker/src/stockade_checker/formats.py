"""Borsh decoders of the formats in docs/protocol.md. Each digest is computed from the bytes that were decoded."""

import struct
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from .crypto import VerificationError, compute_hash

T = TypeVar("T")

FORMAT_VERSION = 1
RECOVERED_EPOCH_VERSION = 2
EXTENDED_EPOCH_VERSION = 3
RECOVERY_VIEW = 1 << 52
MAX_KEPT_BLOCKS = 256
MAX_NONCE_BYTES = 32
MAX_PAYLOAD_BYTES = 2_097_152
COMMIT_SIGNATURE_BYTES = 66
# Name: (minimum, maximum, default), in encoding order.
PARAMETERS = {
    "block_interval_ms": (5, 1000, 40),
    "capacity_bytes_per_s": (100_000, 10_000_000_000, 32_000_000),
    "lane_window_bytes": (524_288, 67_108_864, 2_097_152),
    "max_lifetime_ms": (10_000, 3_600_000, 180_000),
    "max_live_messages": (1000, 1_000_000_000, 2_000_000),
}
EXTENDED_PARAMETERS = {
    "provisioned_bytes_per_s": (100_000, 10_000_000_000, 4_500_000),
    "service_version": (1, 4_294_967_295, 1),
}


class Member(NamedTuple):
    replica: int
    public_key: bytes
    incarnation: int


class Epoch(NamedTuple):
    digest: bytes
    format_version: int
    number: int
    previous: bytes
    leader_order: list[int]
    parameters: dict[str, int]
    members: list[Member]
    # Height and digest of the blocks that a recovery has appended without a certificate.
    kept_blocks: list[tuple[int, bytes]]


class BlockRef(NamedTuple):
    epoch: int
    view: int
    height: int
    digest: bytes


class Certificate(NamedTuple):
    block: BlockRef
    summary: bytes
    # Encoded CommitSignature values: signer, attests_summary, signature.
    signatures: list[bytes]


class Summary(NamedTuple):
    digest: bytes
    previous: bytes
    height: int
    block: bytes
    timestamp_ms: int
    first_index: int
    message_count: int
    root: bytes


class BlockProof(NamedTuple):
    summaries: list[Summary]
    certificate: Certificate


class BlockHeader(NamedTuple):
    digest: bytes
    view: int
    height: int
    parent: bytes
    next_epoch: bytes | None


class EpochProof(NamedTuple):
    closing_header: BlockHeader
    certificate: Certificate
    epoch: Epoch


class Reader:
    """A cursor over one encoded value."""

    def __init__(self, encoding: bytes) -> None:
        self.encoding = encoding
        self.offset = 0

    def read_bytes(self, byte_count: int) -> bytes:
        start, self.offset = self.offset, self.offset + byte_count
        if self.offset > len(self.encoding):
            raise VerificationError(f"encoding of {len(self.encoding)} bytes ends before offset {self.offset}")
        return self.encoding[start : self.offset]

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        return struct.unpack(layout, self.read_bytes(struct.calcsize(layout)))

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_chunks(self, chunk_bytes: int) -> list[bytes]:
        return split_chunks(self.read_bytes(self.read_integer(4) * chunk_bytes), chunk_bytes)

    def read_optional_digest(self) -> bytes | None:
        tag = self.read_integer(1)
        if tag > 1:
            raise VerificationError(f"option tag {tag} is not 0 or 1")
        return self.read_bytes(32) if tag else None

    def skip_string(self) -> None:
        byte_count = self.read_integer(4)
        if byte_count > 255:
            raise VerificationError(f"name or address of {byte_count} bytes exceeds 255")
        self.read_bytes(byte_count).decode()

    def check_version(self, max_version: int = FORMAT_VERSION) -> int:
        if not FORMAT_VERSION <= (version := self.read_integer(2)) <= max_version:
            raise VerificationError(f"format_version {version} is not in 1 to {max_version}")
        return version

    def hash_since(self, domain: str, start: int) -> bytes:
        return compute_hash(domain, self.encoding[start : self.offset])


def split_chunks(content: bytes, chunk_bytes: int) -> list[bytes]:
    return [content[offset : offset + chunk_bytes] for offset in range(0, len(content), chunk_bytes)]


def decode_value(read_value: Callable[[Reader], T], encoding: bytes) -> T:
    reader = Reader(encoding)
    value = read_value(reader)
    if reader.offset != len(encoding):
        raise VerificationError(f"encoding has {len(encoding) - reader.offset} trailing bytes")
    return value


def read_member(reader: Reader) -> Member:
    replica, public_key = reader.read_fields("<B32s")
    reader.skip_string()
    reader.skip_string()
    incarnation = reader.read_integer(8)
    reader.read_optional_digest()
    return Member(replica, public_key, incarnation)


def read_epoch(reader: Reader) -> Epoch:
    start = reader.offset
    version = reader.check_version(EXTENDED_EPOCH_VERSION)
    reader.skip_string()
    number, previous = reader.read_fields("<Q32s")
    leader_order = list(reader.read_bytes(reader.read_integer(4)))
    parameters = {name: reader.read_integer(8) for name in PARAMETERS}
    members = [read_member(reader) for _ in range(reader.read_integer(4))]
    kept_block_count = reader.read_integer(4) if version >= RECOVERED_EPOCH_VERSION else 0
    if kept_block_count > MAX_KEPT_BLOCKS:
        raise VerificationError(f"epoch {number} has {kept_block_count} kept_blocks, limit is {MAX_KEPT_BLOCKS}")
    kept_blocks = [reader.read_fields("<Q32s") for _ in range(kept_block_count)]
    for name, (_, _, default) in EXTENDED_PARAMETERS.items():
        parameters[name] = reader.read_integer(8) if version == EXTENDED_EPOCH_VERSION else default
    digest = reader.hash_since("stockade/epoch", start)
    return Epoch(digest, version, number, previous, leader_order, parameters, members, kept_blocks)


def read_certificate(reader: Reader) -> Certificate:
    block = BlockRef(*reader.read_fields("<QQQ32s"))
    return Certificate(block, reader.read_bytes(32), reader.read_chunks(COMMIT_SIGNATURE_BYTES))


def read_summary(reader: Reader) -> Summary:
    start = reader.offset
    fields = reader.read_fields("<32sQ32sQQI32s")
    return Summary(reader.hash_since("stockade/summary", start), *fields)


def read_block_proof(reader: Reader) -> BlockProof:
    return BlockProof([read_summary(reader) for _ in range(reader.read_integer(4))], read_certificate(reader))


def read_block_header(reader: Reader) -> BlockHeader:
    start = reader.offset
    reader.check_version()
    _group_id, _epoch, view, height, parent, *_ = reader.read_fields("<32sQQQ32sQQ")
    reader.read_chunks(struct.calcsize("<BQQ32s"))
    next_epoch = reader.read_optional_digest()
    return BlockHeader(reader.hash_since("stockade/block", start), view, height, parent, next_epoch)


def read_epoch_proof(reader: Reader) -> EpochProof:
    return EpochProof(read_block_header(reader), read_certificate(reader), read_epoch(reader))


def compute_message_id(group_id: bytes, nonce: bytes, expires_at_ms: int, payload: bytes) -> bytes:
    if len(nonce) > MAX_NONCE_BYTES or len(payload) > MAX_PAYLOAD_BYTES:
        raise VerificationError(f"nonce of {len(nonce)} bytes or payload of {len(payload)} bytes exceeds its limit")
    header = bytes([len(nonce)]) + nonce + struct.pack("<QI", expires_at_ms, len(payload))
    return compute_hash("stockade/message", group_id + header + payload)
