"""Borsh codecs of the values that a client verifies. Any input gives a value or a `VerificationError`."""

import struct
from dataclasses import dataclass
from hashlib import sha256
from typing import Any, NamedTuple

from .errors import VerificationError
from .hashing import BLOCK_DOMAIN, EPOCH_DOMAIN, SUMMARY_DOMAIN

FORMAT_VERSION = 1
# The version of the epochs from a recovery on, and the lowest view of a header that a recovery creates.
RECOVERED_EPOCH_VERSION = 2
# The version of the epochs that encode EXTENDED_PARAMETER_RANGES.
EXTENDED_EPOCH_VERSION = 3
MAX_KEPT_BLOCKS = 256
RECOVERY_VIEW = 1 << 52
LANE_TIP_BYTES = 49
SUMMARY_LAYOUT = "<32sQ32sQQI32s"
SUMMARY_BYTES = struct.calcsize(SUMMARY_LAYOUT)


class ParameterRange(NamedTuple):
    minimum: int
    maximum: int
    default: int


BASE_PARAMETER_RANGES = {
    "block_interval_ms": ParameterRange(5, 1000, 40),
    "capacity_bytes_per_s": ParameterRange(10**5, 10**10, 32_000_000),
    "lane_window_bytes": ParameterRange(2**19, 2**26, 2**21),
    "max_lifetime_ms": ParameterRange(10_000, 3_600_000, 180_000),
    "max_live_messages": ParameterRange(1000, 10**9, 2_000_000),
}
EXTENDED_PARAMETER_RANGES = {
    "provisioned_bytes_per_s": ParameterRange(10**5, 10**10, 4_500_000),
    "service_version": ParameterRange(1, 2**32 - 1, 1),
}
PARAMETER_RANGES = BASE_PARAMETER_RANGES | EXTENDED_PARAMETER_RANGES


@dataclass(frozen=True)
class Member:
    replica: int
    public_key: bytes
    api_address: str


@dataclass(frozen=True)
class Epoch:
    digest: bytes
    name: str
    number: int
    previous: bytes
    leader_order: bytes
    parameters: dict[str, int]
    members: list[Member]
    format_version: int
    # Height and digest of the blocks that a recovery has appended without a certificate.
    kept_blocks: list[tuple[int, bytes]]

    def get_max_faulty(self) -> int:
        return (len(self.members) - 1) // 3

    def get_quorum(self) -> int:
        return 2 * len(self.members) // 3 + 1


class Certificate(NamedTuple):
    epoch: int
    view: int
    height: int
    block: bytes
    summary: bytes
    # (signer, attests_summary, signature)
    votes: list[tuple[int, int, bytes]]


class Summary(NamedTuple):
    previous: bytes
    height: int
    block: bytes
    timestamp_ms: int
    first_index: int
    message_count: int
    root: bytes
    digest: bytes


class ClosingHeader(NamedTuple):
    digest: bytes
    height: int
    parent: bytes
    next_epoch: bytes | None
    view: int
    timestamp_ms: int


class Decoder:
    def __init__(self, encoding: bytes) -> None:
        self._encoding = encoding
        self._offset = 0

    def read_bytes(self, byte_count: int) -> bytes:
        end = self._offset + byte_count
        if end > len(self._encoding):
            raise VerificationError(f"encoding is truncated: it has {len(self._encoding)} bytes, expected {end}")
        content, self._offset = self._encoding[self._offset : end], end
        return content

    def read_remainder(self) -> bytes:
        return self.read_bytes(len(self._encoding) - self._offset)

    def check_end(self) -> None:
        if remainder := self.read_remainder():
            raise VerificationError(f"encoding has {len(remainder)} trailing bytes")

    def read_struct(self, layout: str) -> tuple[Any, ...]:
        return struct.unpack(layout, self.read_bytes(struct.calcsize(layout)))

    def read_count(self) -> int:
        return int.from_bytes(self.read_bytes(4), "little")

    def read_string(self) -> str:
        content = self.read_bytes(self.read_count())
        if len(content) > 255:
            raise VerificationError(f"name or address of {len(content)} bytes exceeds the limit 255")
        try:
            return content.decode()
        except UnicodeDecodeError as error:
            raise VerificationError(f"string {content!r} is not UTF-8") from error

    def read_optional_digest(self) -> bytes | None:
        (tag,) = self.read_bytes(1)
        if tag > 1:
            raise VerificationError(f"option tag {tag} is not 0 or 1")
        return self.read_bytes(32) if tag else None

    def check_version(self, max_version: int = FORMAT_VERSION) -> int:
        version: int = self.read_struct("<H")[0]
        if not FORMAT_VERSION <= version <= max_version:
            raise VerificationError(f"format_version {version} is not supported, expected 1 to {max_version}")
        return version

    def _compute_digest(self, domain: bytes, start: int) -> bytes:
        return sha256(domain + self._encoding[start : self._offset]).digest()

    def read_member(self) -> Member:
        replica, public_key = self.read_struct("<B32s")
        _peer_address, api_address = self.read_string(), self.read_string()
        _incarnation, _rejoin_nonce = self.read_bytes(8), self.read_optional_digest()
        return Member(replica, public_key, api_address)

    def read_epoch(self) -> Epoch:
        start = self._offset
        version = self.check_version(EXTENDED_EPOCH_VERSION)
        name = self.read_string()
        number, previous = self.read_struct("<Q32s")
        leader_order = self.read_bytes(self.read_count())
        parameters = {name: self.read_struct("<Q")[0] for name in BASE_PARAMETER_RANGES}
        members = [self.read_member() for _ in range(self.read_count())]
        kept_block_count = self.read_count() if version >= RECOVERED_EPOCH_VERSION else 0
        if kept_block_count > MAX_KEPT_BLOCKS:
            raise VerificationError(f"epoch {number} has {kept_block_count} kept_blocks, limit is {MAX_KEPT_BLOCKS}")
        kept_blocks = [self.read_struct("<Q32s") for _ in range(kept_block_count)]
        for key, limits in EXTENDED_PARAMETER_RANGES.items():
            parameters[key] = self.read_struct("<Q")[0] if version == EXTENDED_EPOCH_VERSION else limits.default
        digest = self._compute_digest(EPOCH_DOMAIN, start)
        return Epoch(digest, name, number, previous, leader_order, parameters, members, version, kept_blocks)

    def read_certificate(self) -> Certificate:
        epoch, view, height, block, summary = self.read_struct("<3Q32s32s")
        votes = list(struct.iter_unpack("<BB64s", self.read_bytes(66 * self.read_count())))
        return Certificate(epoch, view, height, block, summary, votes)

    def read_summary(self) -> Summary:
        start = self._offset
        fields = self.read_struct(SUMMARY_LAYOUT)
        return Summary._make((*fields, self._compute_digest(SUMMARY_DOMAIN, start)))

    def read_closing_header(self) -> ClosingHeader:
        start = self._offset
        self.check_version()
        view, height, parent, timestamp_ms = self.read_struct("<32s3Q32s2Q")[2:6]
        self.read_bytes(LANE_TIP_BYTES * self.read_count())
        next_epoch = self.read_optional_digest()
        return ClosingHeader(self._compute_digest(BLOCK_DOMAIN, start), height, parent, next_epoch, view, timestamp_ms)


def prefix_length(content: bytes) -> bytes:
    return struct.pack("<I", len(content)) + content


def parse_digest(table: dict[str, Any], name: str) -> bytes:
    digest = bytes.fromhex(table[name])
    if len(digest) != 32:
        # The text could be a secret in the wrong field.
        raise ValueError(f"{name} has {2 * len(digest)} hex digits, expected 64")
    return digest


def encode_genesis(table: dict[str, Any]) -> bytes:
    """Encode the [genesis] table of a group file."""
    parameters = {name: limits.default for name, limits in PARAMETER_RANGES.items()} | table.get("parameters", {})
    parts = [struct.pack("<H", table["format_version"]), prefix_length(table["name"].encode())]
    parts += [struct.pack("<Q", table["number"]), parse_digest(table, "previous")]
    parts += [prefix_length(bytes(list(table["leader_order"])))]
    parts += [struct.pack("<Q", parameters[name]) for name in BASE_PARAMETER_RANGES]
    parts += [struct.pack("<I", len(table["members"]))]
    for member in table["members"]:
        parts += [struct.pack("<B", member["replica"]), parse_digest(member, "public_key")]
        parts += [prefix_length(member[key].encode()) for key in ("peer_address", "api_address")]
        parts += [struct.pack("<Q", member.get("incarnation", 0))]
        parts += [b"\x01" + parse_digest(member, "rejoin_nonce") if "rejoin_nonce" in member else b"\x00"]
    if table["format_version"] >= RECOVERED_EPOCH_VERSION:
        blocks = table.get("kept_blocks", [])
        parts += [struct.pack("<I", len(blocks))]
        parts += [struct.pack("<Q", block["height"]) + parse_digest(block, "digest") for block in blocks]
    if table["format_version"] == EXTENDED_EPOCH_VERSION:
        parts += [struct.pack("<Q", parameters[name]) for name in EXTENDED_PARAMETER_RANGES]
    return b"".join(parts)
