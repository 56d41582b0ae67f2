"""Verifies pages of the log, and repeats a unary request across replicas until its answer is established."""

import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from . import stockade_pb2 as pb
from .connections import REPLICA_ERRORS, RETRY_DELAY_S, Connections, ReplicaError, convert_error, describe_failures
from .errors import ExpiredError, PrunedError, StockadeError, UnavailableError, VerificationError
from .hashing import verify_multiproof
from .messages import MAX_NONCE_BYTES, LogMessage, compute_message_id

T = TypeVar("T")

FINAL_ERRORS: dict[str, type[StockadeError]] = {"expired": ExpiredError, "pruned": PrunedError}


class VerifiedPage(NamedTuple):
    messages: list[LogMessage]
    # The block time up to which the reader now has the log.
    timestamp_ms: int


def verify_page(connections: Connections, replica: int, page: pb.Page, from_index: int) -> VerifiedPage:
    """Each message is proven at the index after its predecessor's, so a page with a gap cannot verify."""
    if not page.sections and not page.block_proof:
        return VerifiedPage([], 0)
    summaries = connections.verify_block_proof(replica, page.block_proof)
    if not page.sections:
        message_count = summaries[-1].first_index + summaries[-1].message_count
        if message_count > from_index:
            raise VerificationError(f"empty page from index {from_index} proves a log of {message_count} messages")
        return VerifiedPage([], summaries[-1].timestamp_ms)
    summaries_by_height = {summary.height: summary for summary in summaries}
    group_id = connections.group.group_id
    messages: list[LogMessage] = []
    for section in page.sections:
        summary = summaries_by_height.get(section.height)
        if summary is None:
            raise VerificationError(f"page has no summary of height {section.height}")
        height, timestamp_ms, first_index = summary.height, summary.timestamp_ms, summary.first_index
        leaves: dict[int, bytes] = {}
        for index, stored in enumerate(section.messages, from_index + len(messages)):
            payload, nonce, expires_at_ms = stored.payload, stored.nonce, stored.expires_at_ms
            if len(nonce) > MAX_NONCE_BYTES:
                raise VerificationError(f"nonce of index {index} has {len(nonce)} bytes")
            leaves[index - first_index] = message_id = compute_message_id(group_id, payload, nonce, expires_at_ms)
            messages.append(LogMessage(index, height, timestamp_ms, message_id, payload, nonce, expires_at_ms))
        verify_multiproof(leaves, summary.message_count, section.siblings, summary.root)
    return VerifiedPage(messages, messages[-1].timestamp_ms)


class FailureTally:
    """The newest failure of each replica during one operation."""

    def __init__(self, connections: Connections, operation: str, final_code: str | None) -> None:
        self._connections, self._operation, self._final_code = connections, operation, final_code
        self.failures: dict[int, ReplicaError] = {}

    def is_established(self, code: str) -> bool:
        claimants = {replica for replica, error in self.failures.items() if error.code == code}
        return self._connections.includes_honest_member(claimants)

    def record_failure(self, replica: int, error: ReplicaError) -> None:
        """Raise if the failures now establish `final_code`, or show that the client is misconfigured."""
        self.failures[replica] = error
        self._connections.record_failure(replica, error)
        if error.code == self._final_code and self.is_established(error.code):
            raise FINAL_ERRORS[error.code](self.describe_outcome(error.code))
        if self._connections.is_misconfigured(self.failures):
            raise UnavailableError(self.describe_outcome("no replica of the group is reachable"))

    def describe_outcome(self, outcome: str) -> str:
        return f"{self._operation}: {outcome}: {describe_failures(self.failures)}"


def query_replicas(
    connections: Connections, operation: str, final_code: str | None, query: Callable[[int, float], T]
) -> T | None:
    """Return the first result of `query(replica, timeout_s)`, or None once it has raised `absent` for f + 1 members."""
    options = connections.options
    deadline = time.monotonic() + options.timeout_s
    tally = FailureTally(connections, operation, final_code)
    request_timeout_s = options.stall_timeout_s
    while True:
        for replica in connections.rank_replicas():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                raise UnavailableError(tally.describe_outcome(f"no answer within timeout_s {options.timeout_s}"))
            try:
                return query(replica, min(request_timeout_s, remaining_s))
            except REPLICA_ERRORS as error:
                tally.record_failure(replica, convert_error(error))
            if tally.is_established("absent"):
                return None
        if tally.is_established("pruned"):
            raise PrunedError(tally.describe_outcome("pruned"))
        if tally.is_established("timeout"):
            # An honest replica timed out as well, so the link is too slow for a page.
            request_timeout_s *= 2
        time.sleep(RETRY_DELAY_S)
