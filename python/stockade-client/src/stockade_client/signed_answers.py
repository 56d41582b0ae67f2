"""Authenticates a member's answers that have no proof, if the client has no TLS.

Invariant: without TLS, an answer counts toward f + 1 members or a quorum only with that member's signature of a nonce,
the method, the request's and the response's bytes, and the error code. No receipt needs one.
"""

import os
import struct
from collections.abc import Iterable
from hashlib import sha256
from typing import Any

from google.protobuf.message import Message as ProtobufMessage

from . import stockade_pb2 as pb
from .codec import FORMAT_VERSION
from .failures import ReplicaError
from .hashing import DIGEST_BYTES, build_domain
from .signatures import is_valid_signature

ANSWER_DOMAIN = build_domain("answer")
SIGNED_METHODS = (
    "Lookup",
    "Query",
    "GetBlock",
    "GetEpochs",
    "GetPinnedDigests",
    "Read",
    "GetBlockRange",
    "GetResult",
    "GetResults",
)
# The errors of those methods that say something about the log or the service.
SIGNED_CODES = ("pruned", "not_found", "invalid")
SIGNATURE_BYTES = 64


def hash_body(message: bytes | None) -> bytes:
    """Return the SHA-256 of an HTTP body with this gRPC message, or with none."""
    return sha256(b"" if message is None else struct.pack(">BI", 0, len(message)) + message).digest()


def encode_statement(group_id: bytes, nonce: bytes, method: str, digests: bytes, error_code: str) -> bytes:
    method_bytes, code_bytes = (struct.pack("<I", len(text)) + text.encode() for text in (method, error_code))
    return ANSWER_DOMAIN + struct.pack("<H", FORMAT_VERSION) + group_id + nonce + method_bytes + digests + code_bytes


def hash_expired_ids(message_ids: Iterable[bytes]) -> bytes:
    return sha256(b"".join(message_ids)).digest() + bytes(DIGEST_BYTES)


def is_claim(response: ProtobufMessage) -> bool:
    """Return whether the client would count `response`. `fetch_epochs` decides that for its own."""
    if isinstance(response, pb.Page):
        return not response.sections
    if isinstance(response, pb.LookupResponse):
        return response.state != pb.MESSAGE_STATE_SAVED
    return not isinstance(response, pb.ResultsResponse | pb.EpochsResponse)


class SignatureRequest:
    """Asks one member to sign its answer to one call."""

    def __init__(self, group_id: bytes, public_key: bytes, method: str) -> None:
        self._group_id, self._public_key, self._method = group_id, public_key, method
        self._nonce = os.urandom(DIGEST_BYTES)
        self.headers = (("stockade-nonce", self._nonce.hex()), ("stockade-signer", public_key.hex()))

    def _check_statement(self, digests: bytes, error_code: str, signature: bytes) -> None:
        signed_bytes = encode_statement(self._group_id, self._nonce, self._method, digests, error_code)
        if len(signature) != SIGNATURE_BYTES or not is_valid_signature(self._public_key, signed_bytes, signature):
            raise ReplicaError(
                "unconfirmed",
                "without TLS, the answer needs a signature of the member's key; the address may be wrong, or the "
                "replica of an earlier release",
            )

    def check_answer(self, request: bytes, response: bytes | None, error_code: str, metadata: Iterable[Any]) -> None:
        """`error_code` is empty if the call has succeeded."""
        try:
            signature = bytes.fromhex(dict(metadata).get("stockade-signature", ""))
        except ValueError:
            signature = b""
        self._check_statement(hash_body(request) + hash_body(response), error_code, signature)

    def check_expiry(self, message_ids: Iterable[bytes], signature: bytes) -> None:
        """Check a refusal on this submission stream."""
        self._check_statement(hash_expired_ids(message_ids), "expired", signature)
