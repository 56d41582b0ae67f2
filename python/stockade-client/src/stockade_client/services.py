"""Queries of the group's service. Their answers have no proof, so f + 1 members must agree."""

import random
import threading
from collections import defaultdict
from dataclasses import dataclass

from . import stockade_pb2 as pb
from .codec import Epoch
from .connections import Connections
from .errors import InvalidQueryError, NotFoundError, PrunedError, StockadeError
from .failures import REPLICA_ERRORS, Failures, ReplicaError, convert_error, list_claimants
from .queries import Established, Query

# How far ahead of the members a repeated query asks. It then asks for twice the blocks that the last round took,
# until every member passes its read barrier before that height.
MIN_HEIGHT_MARGIN = 4
MAX_HEIGHT_MARGIN = 2048
# How much later a query asks after members had no time for it at the exact height. The range spreads the callers.
BUSY_HEIGHT_DELAYS = (25, 75)
SERVICE_REFUSAL_ERRORS: dict[str, type[StockadeError]] = {
    "pruned": PrunedError,
    "not_found": NotFoundError,
    "invalid": InvalidQueryError,
    "too_large": InvalidQueryError,
}


@dataclass(frozen=True, slots=True)
class QueryResult:
    """What a correct member's service answered, at `height` or later."""

    result: bytes
    height: int


class StateQuery(Query[QueryResult, QueryResult]):
    HAS_PROOFS = False
    REFUSAL_ERRORS = SERVICE_REFUSAL_ERRORS

    def __init__(self, query: bytes, min_height: int, is_default_height: bool) -> None:
        self.description = f"service query at min_height {min_height}"
        self._query, self._min_height, self._is_default_height = query, min_height, is_default_height
        self._requested_height, self._height_margin = min_height, MIN_HEIGHT_MARGIN
        # A call of the previous round can start late, so `_requested_height` gets this value only with a permit.
        self._next_height = min_height
        self._busy_count = 0
        self._permit: threading.Semaphore | None = None

    def wait_for_turn(self, connections: Connections, timeout_s: float) -> None:
        """A service answers few queries at one height, so more rounds at once would all fail."""
        if not self._permit and self._next_height != self._min_height:
            permits = connections.exact_query_permits
            if not (is_acquired := permits.acquire(blocking=False)):
                # The height is outdated after the wait.
                is_acquired, self._next_height = permits.acquire(timeout=timeout_s), self._min_height
            self._permit = permits if is_acquired else None
        self._requested_height = self._next_height

    def release_permit(self) -> None:
        if self._permit:
            self._permit.release()

    def record_failures(self, failures: Failures) -> None:
        self._busy_count = len(list_claimants(failures, "busy"))

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> QueryResult:
        request = pb.QueryRequest(query=self._query, min_height=self._requested_height)
        response = connections.call_method(replica, "Query", request, pb.QueryResponse, timeout_s)
        if response.height < request.min_height:
            raise ReplicaError("behind", f"the answer's height {response.height} is below {request.min_height}")
        return QueryResult(response.result, response.height)

    def evaluate_claims(self, claims: list[QueryResult], epoch: Epoch) -> Established[QueryResult] | None:
        heights_by_result: defaultdict[bytes, list[int]] = defaultdict(list)
        for claim in claims:
            heights_by_result[claim.result].append(claim.height)
        for result, heights in heights_by_result.items():
            if len(heights) > epoch.get_max_faulty():
                return Established(QueryResult(result, min(heights)))
        return None

    def get_claim_target(self, claim_count: int, epoch: Epoch) -> int:
        """A member that is asked late can pass a common height, so silent members must not delay that call."""
        if self._requested_height == self._min_height and claim_count <= epoch.get_max_faulty():
            return epoch.get_max_faulty() + 1
        return epoch.get_quorum()

    def prepare_round(self, connections: Connections) -> None:
        """A recovery discards the verified blocks, and the log may now end below their height."""
        verified_height = summary.height if (summary := connections.newest_summary) else 0
        if self._is_default_height and verified_height < self._min_height:
            self._min_height = self._requested_height = self._next_height = verified_height

    def prepare_retry(self, claims: list[QueryResult], epoch: Epoch) -> float:
        """A value that changes often differs between heights. Services below min_height answer at exactly it."""
        heights = sorted(claim.height for claim in claims)
        is_exact = self._requested_height > self._min_height
        if is_exact and len(heights) < epoch.get_quorum() <= len(heights) + self._busy_count:
            self._next_height += random.randint(*BUSY_HEIGHT_DELAYS)
            return 0
        if len(heights) < epoch.get_quorum():
            self._next_height = self._min_height
            return super().prepare_retry(claims, epoch)
        reached_height = heights[-1 - epoch.get_max_faulty()]
        if is_exact:
            round_block_count = self._height_margin + reached_height - self._requested_height
            self._height_margin = min(2 * round_block_count, MAX_HEIGHT_MARGIN)
        self._next_height = reached_height + self._height_margin
        return 0


class SupportQuery(Query[bool, bool]):
    """Whether every member's service accepts a query. It fails if more than f give no answer."""

    HAS_PROOFS = False
    REFUSAL_ERRORS = SERVICE_REFUSAL_ERRORS

    def __init__(self, query: bytes) -> None:
        self.description, self._request = "service query of every member", pb.QueryRequest(query=query)
        self._has_enough_answers = False

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> bool:
        try:
            connections.call_method(replica, "Query", self._request, pb.QueryResponse, timeout_s)
        except REPLICA_ERRORS as error:
            if convert_error(error).code != "invalid":
                raise
            return False
        return True

    def evaluate_claims(self, claims: list[bool], epoch: Epoch) -> Established[bool] | None:
        required_count = len(epoch.members) - (epoch.get_max_faulty() if self._has_enough_answers else 0)
        is_supported = all(claims) and len(claims) == len(epoch.members)
        return Established(is_supported) if len(claims) >= required_count or not all(claims) else None

    def get_claim_target(self, claim_count: int, epoch: Epoch) -> int:
        return len(epoch.members)

    def get_max_claim_count(self, epoch: Epoch) -> int:
        return len(epoch.members)

    def prepare_retry(self, claims: list[bool], epoch: Epoch) -> float:
        """The round has waited for every member."""
        self._has_enough_answers = len(claims) >= len(epoch.members) - epoch.get_max_faulty()
        return super().prepare_retry(claims, epoch)
