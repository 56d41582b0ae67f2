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
# gRPC's texts for a host that is down. Any other failure to connect, such as a refused certificate, needs an operator.
HOST_DOWN_TEXTS = (
    "connection refused",
    "timed out",
    "timeout",
    "no route to host",
    "network is unreachable",
    "dns resolution failed",
    "errors resolving",
    # A proxy's error page, by its status or by its body.
    *(f"http2 header with status: {status}" for status in (502, 503, 504)),
    "data frame with end_stream flag",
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
    is_connection_error = error.code in ("unreachable", "connection_lost")
    return is_connection_error and any(text in str(error).lower() for text in HOST_DOWN_TEXTS)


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
