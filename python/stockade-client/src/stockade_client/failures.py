"""Why single replicas gave no usable answer. A failure's code and text can be a hostile replica's choice."""

from collections import defaultdict
from typing import Any

import grpc

from . import stockade_pb2 as pb
from .errors import VerificationError

MAX_DETAIL_LENGTH = 300
MAX_DISPLAYED_CAUSES = 4
ERROR_CODE_NAMES = {value: name.removeprefix("ERROR_CODE_").lower() for name, value in pb.ErrorCode.items()}
# A replica that gives these codes has not answered as a member of this group would answer a permitted client.
CONNECTION_CODES = ("unreachable", "connection_lost", "group_mismatch", "forbidden")
# gRPC's texts for a call that never had a connection.
UNREACHABLE_PREFIXES = ("failed to connect to all addresses", "DNS resolution failed", "errors resolving")
# How grpcio describes the reply of a proxy whose replica is down: by its status, or by its HTML body.
GATEWAY_FAILURE_TEXTS = (
    *(f"http2 header with status: {status}" for status in (502, 503, 504)),
    "data frame with end_stream flag",
)
# gRPC's texts for a connection that the peer has accepted, and whose handshake has failed.
HANDSHAKE_FAILURE_TEXTS = (
    "handshake failed",
    "socket closed",
    "reset by peer",
    "failed parsing http/2",
    "peer name",
    "hostname verification",
)


class ReplicaError(Exception):
    """One replica's unproven claim or failure. `code` is an API error code or one of the client's own."""

    def __init__(self, code: str, detail: str, *, is_late: bool = False) -> None:
        super().__init__(f"{code} ({detail[:MAX_DETAIL_LENGTH]!r})")
        self.code, self.is_late = code, is_late


REPLICA_ERRORS = (ReplicaError, grpc.RpcError, VerificationError)
Failures = dict[int, ReplicaError]


def convert_error(error: Exception) -> ReplicaError:
    if isinstance(error, ReplicaError):
        return error
    if not isinstance(error, grpc.RpcError):
        return ReplicaError("invalid_proof", str(error))
    trailers: dict[str, Any] = dict(error.trailing_metadata() or ())  # type: ignore[arg-type]
    detail = error.details() or ""
    if (code := trailers.get("stockade-error-code")) is not None:
        is_late = trailers.get("stockade-is-late") == "true"
        return ReplicaError(code if code in ERROR_CODE_NAMES.values() else "unspecified", detail, is_late=is_late)
    if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        return ReplicaError("timeout", detail)
    return ReplicaError("unreachable" if detail.startswith(UNREACHABLE_PREFIXES) else "connection_lost", detail)


def is_host_down(error: ReplicaError) -> bool:
    description = str(error).lower()
    if any(text in description for text in GATEWAY_FAILURE_TEXTS):
        return True
    return error.code == "unreachable" and not any(text in description for text in HANDSHAKE_FAILURE_TEXTS)


def list_claimants(failures: Failures, code: str) -> set[int]:
    return {replica for replica, error in failures.items() if error.code == code}


def describe_failures(failures: Failures) -> str:
    """Return the most frequent causes with their replicas."""
    replicas_by_text: defaultdict[str, list[int]] = defaultdict(list)
    for replica, error in sorted(failures.items()):
        replicas_by_text[str(error)].append(replica)
    causes = sorted(replicas_by_text.items(), key=lambda cause: -len(cause[1]))
    parts = [f"replicas {replicas}: {text}" for text, replicas in causes[:MAX_DISPLAYED_CAUSES]]
    if len(causes) > MAX_DISPLAYED_CAUSES:
        parts.append(f"{len(causes) - MAX_DISPLAYED_CAUSES} further causes")
    return "; ".join(parts) or "no reply"
