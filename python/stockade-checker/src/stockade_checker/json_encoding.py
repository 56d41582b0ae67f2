"""Converts the JSON and TOML forms of docs/protocol.md to Borsh, so that one decoder and verifier serves all forms."""

import struct
from collections.abc import Callable
from typing import Any

from .crypto import VerificationError
from .formats import EXTENDED_EPOCH_VERSION, EXTENDED_PARAMETERS, PARAMETERS, RECOVERED_EPOCH_VERSION

Json = dict[str, Any]
# What a missing field, or a value of the wrong type or range, raises. It includes VerificationError.
MALFORMED_VALUE_ERRORS = (ValueError, LookupError, TypeError, AttributeError, struct.error)


def decode_hex(text: str, byte_count: int = 32) -> bytes:
    content = bytes.fromhex(text)
    if len(content) != byte_count:
        raise VerificationError(f"hex value {text!r} does not have {byte_count} bytes")
    return content


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def encode_optional_digest(text: str | None) -> bytes:
    return b"\x00" if text is None else b"\x01" + decode_hex(text)


def encode_vector(encode_element: Callable[[Any], bytes], elements: list[Any]) -> bytes:
    return struct.pack("<I", len(elements)) + b"".join(map(encode_element, elements))


def encode_member(member: Json) -> bytes:
    return (
        bytes([member["replica"]])
        + decode_hex(member["public_key"])
        + encode_string(member["peer_address"])
        + encode_string(member["api_address"])
        + struct.pack("<Q", member.get("incarnation", 0))
        + encode_optional_digest(member.get("rejoin_nonce"))
    )


def encode_kept_block(block: Json) -> bytes:
    return struct.pack("<Q32s", block["height"], decode_hex(block["digest"]))


def encode_parameters(values: Json, ranges: dict[str, tuple[int, int, int]]) -> bytes:
    return b"".join(struct.pack("<Q", values.get(name, default)) for name, (_, _, default) in ranges.items())


def encode_epoch(epoch: Json) -> bytes:
    parameters, kept_blocks = epoch.get("parameters", {}), epoch.get("kept_blocks", [])
    has_kept_blocks = epoch["format_version"] >= RECOVERED_EPOCH_VERSION
    if kept_blocks and not has_kept_blocks:
        raise VerificationError(f"an epoch of format_version {epoch['format_version']} has no kept_blocks")
    is_extended = epoch["format_version"] == EXTENDED_EPOCH_VERSION
    if not is_extended and encode_parameters(parameters, EXTENDED_PARAMETERS) != encode_parameters(
        {}, EXTENDED_PARAMETERS
    ):
        raise VerificationError(f"an epoch of format_version {epoch['format_version']} has no extended parameters")
    return (
        struct.pack("<H", epoch["format_version"])
        + encode_string(epoch["name"])
        + struct.pack("<Q32s", epoch["number"], decode_hex(epoch["previous"]))
        + encode_vector(lambda replica: bytes([replica]), epoch["leader_order"])
        + encode_parameters(parameters, PARAMETERS)
        + encode_vector(encode_member, epoch["members"])
        + (encode_vector(encode_kept_block, kept_blocks) if has_kept_blocks else b"")
        + (encode_parameters(parameters, EXTENDED_PARAMETERS) if is_extended else b"")
    )


def encode_block_ref(block: Json) -> bytes:
    return struct.pack("<QQQ32s", block["epoch"], block["view"], block["height"], decode_hex(block["digest"]))


def encode_commit_signature(vote: Json) -> bytes:
    return bytes([vote["signer"], vote["attests_summary"]]) + decode_hex(vote["signature"], 64)


def encode_lane_tip(tip: Json) -> bytes:
    return struct.pack("<BQQ32s", tip["lane"], tip["sequence"], tip["offset"], decode_hex(tip["digest"]))


def encode_epoch_proof(proof: Json) -> bytes:
    header, certificate = proof["closing_header"], proof["certificate"]
    return (
        struct.pack("<H32s", header["format_version"], decode_hex(header["group_id"]))
        + struct.pack("<QQQ32s", header["epoch"], header["view"], header["height"], decode_hex(header["parent"]))
        + struct.pack("<QQ", header["timestamp_ms"], header["backlog_bytes"])
        + encode_vector(encode_lane_tip, header["cut"])
        + encode_optional_digest(header.get("next_epoch"))
        + encode_block_ref(certificate["block"])
        + decode_hex(certificate["summary"])
        + encode_vector(encode_commit_signature, certificate["signatures"])
        + encode_epoch(proof["epoch"])
    )
