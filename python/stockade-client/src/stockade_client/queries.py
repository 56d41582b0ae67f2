"""Asks members until an answer is established.

Invariant: a proven answer is taken from any one replica, once `confirm_read` has passed.
Claims are counted among the members of one epoch, and only once a check that started after them has confirmed that
epoch as current. History is `pruned` only if every member and every configured follower states that it lacks it,
because any of them can be an archive.
Bound: one call per member and round. Silent members cost one HEDGE_DELAY_S for each doubling of their number.
"""

import math
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import ClassVar, Generic, TypeVar

from .calls import CallSet, call_until
from .codec import Epoch
from .connections import RETRY_DELAY_S, Connections
from .epochs import EPOCH_CHECK_LIFETIME_S, EpochChecker
from .errors import PrunedError, StockadeError, UnavailableError
from .failures import REPLICA_ERRORS, Failures, ReplicaError, convert_error, describe_failures, list_claimants
from .follower_answers import FollowerAnswers

T = TypeVar("T")
Claim = TypeVar("Claim")

# Time without an answer after which the number of open calls doubles.
HEDGE_DELAY_S = 0.4
# After this share of a call's timeout, the members are asked first, since a hostile follower can send tiny answers.
FOLLOWER_TIME_SHARE = 0.25
FOLLOWERS, MEMBERS = range(2)


@dataclass
class Proven(Generic[T]):
    value: T


@dataclass
class Established(Generic[T]):
    """What enough claims show."""

    value: T | StockadeError


class Query(ABC, Generic[T, Claim]):
    """A call that any member can answer."""

    REFUSAL_ERRORS: ClassVar[dict[str, type[StockadeError]]] = {"pruned": PrunedError}
    # Whether one member can answer. If not, the members outside a refusing quorum are too few to wait for.
    HAS_PROOFS = True
    # Whether concurrent answers can saturate the client's link, so that all of them time out.
    HAS_LARGE_ANSWERS = False
    description: str

    @abstractmethod
    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> Proven[T] | Claim: ...

    @abstractmethod
    def evaluate_claims(self, claims: list[Claim], epoch: Epoch) -> Established[T] | None:
        """Each claim is from another member."""

    def evaluate_stale_claims(self, claims: list[Claim]) -> Established[T] | None:
        """With `allow_stale`, return the answer of fewer members than a quorum, if there is one without a proof."""
        return None

    def get_claim_target(self, claim_count: int, epoch: Epoch) -> int:
        """Return the number of claims to request. Each takes one commit, so they are requested together."""
        return epoch.get_quorum() if claim_count > 0 else 0

    def get_max_claim_count(self, epoch: Epoch) -> int:
        """Return the number of claims that ends a round without a result."""
        return epoch.get_quorum()

    def prepare_round(self, connections: Connections) -> None:
        """Adjust the query, before each round, to what the client has learned about the log."""

    def wait_for_turn(self, connections: Connections, timeout_s: float) -> None:
        """Wait until the next round may start."""

    def record_failures(self, failures: Failures) -> None:
        """Receive the failures of a round without a result."""

    def prepare_retry(self, claims: list[Claim], epoch: Epoch) -> float:
        """Adjust the query after a round without a result, and return the pause before the next one."""
        return RETRY_DELAY_S


def is_refusal_established(failures: Failures, code: str, claim_count: int, epoch: Epoch) -> bool:
    """Return whether a quorum cannot answer, and a correct member gives `code`."""
    refusal_count = len(list_claimants(failures, code))
    return refusal_count > epoch.get_max_faulty() and refusal_count + claim_count >= epoch.get_quorum()


class QueryRun(Generic[T, Claim]):
    def __init__(
        self,
        connections: Connections,
        checker: EpochChecker,
        query: Query[T, Claim],
        rotation: int,
        deadline: float | None = None,
    ) -> None:
        """`deadline` is that of a call with several queries."""
        self._connections, self._checker, self._query, self._rotation = connections, checker, query, rotation
        self._deadline = deadline or time.monotonic() + connections.options.timeout_s
        self._request_timeout_s = connections.options.stall_timeout_s
        self._is_link_slow = False
        self._claims: list[Claim] = []
        # The newest result of each member that has not proved an answer.
        self._failures: Failures = {}
        self._follower_answers = FollowerAnswers(connections.follower_addresses if query.HAS_PROOFS else {})

    def collect_result(self) -> T:
        """Repeat the query until the deadline while each attempt extends the summaries that an unproven block needs."""
        while True:
            range_count = self._connections.new_range_count
            try:
                return self._attempt_query()
            except UnavailableError:
                is_advancing = self._connections.is_proof_advancing(
                    self._failures | self._follower_answers.failures, range_count
                )
                if not is_advancing or time.monotonic() >= self._deadline:
                    raise
            self._follower_answers.failures.clear()

    def _attempt_query(self) -> T:
        followers = self._connections.list_usable_followers() if self._query.HAS_PROOFS else []
        try:
            return self._ask_followers_and_members(followers) if followers else self._ask_members()
        except PrunedError:
            if proven := self._ask_possible_archives():
                return proven.value
            if not self._follower_answers.possible_archives:
                raise
        outcome = self._describe_outcome("the members have pruned it")
        raise UnavailableError(outcome + self._follower_answers.describe_possible_archives())

    def _ask_followers_and_members(self, followers: list[int]) -> T:
        """Ask one side, and the other once that has failed or HEDGE_DELAY_S has passed."""

        def ask_side(side: int) -> Proven[T] | StockadeError | None:
            try:
                return self._ask_followers(followers) if side == FOLLOWERS else Proven(self._ask_members())
            except StockadeError as error:
                return error

        late_time = self._deadline - (1 - FOLLOWER_TIME_SHARE) * self._connections.options.timeout_s
        unasked = [MEMBERS, FOLLOWERS] if time.monotonic() < late_time else [FOLLOWERS, MEMBERS]
        calls, error = CallSet(ask_side), None
        while (unasked or calls.open_count) and (remaining_s := self._deadline - time.monotonic()) > 0:
            if unasked:
                calls.start_call(unasked.pop())
            if received := calls.receive_result(min(HEDGE_DELAY_S, remaining_s) if unasked else remaining_s):
                if isinstance(result := received[1], Proven):
                    # This ends the other side's retries.
                    self._deadline = -math.inf
                    return result.value
                error = result or error
        raise error or self._describe_timeout()

    def _describe_timeout(self) -> UnavailableError:
        outcome = self._describe_outcome(f"no answer within timeout_s {self._connections.options.timeout_s}")
        return UnavailableError(outcome + self._checker.describe_history_failure())

    def _ask_possible_archives(self) -> Proven[T] | None:
        """Ask the followers that were skipped, as during their backoff, and retry the busy ones until the deadline."""
        answers = self._follower_answers
        followers = [follower for follower in answers.possible_archives if follower not in answers.failures]
        while not (proven := self._ask_followers_until_deadline(followers)):
            followers = sorted(list_claimants(answers.failures, "busy"))
            if not followers or time.monotonic() >= self._deadline:
                break
            time.sleep(RETRY_DELAY_S)
        return proven

    def _ask_members(self) -> T:
        connections = self._connections
        while time.monotonic() < self._deadline:
            self._query.wait_for_turn(connections, max(self._deadline - time.monotonic(), 0))
            epoch = connections.group.get_newest_epoch()
            self._query.prepare_round(connections)
            result = self._run_round(epoch)
            if isinstance(result, Proven):
                return result.value
            if connections.is_misconfigured(self._failures):
                raise connections.describe_misconfiguration(self._query.description, self._failures)
            if is_disputed := not (result or self._query.HAS_PROOFS) and len(self._claims) >= epoch.get_quorum():
                # The heights of the claims determine the next request, and would be outdated after a check.
                self._checker.refresh_epoch()
            # Replaced members refuse calls, but can prove the epoch that names their successors.
            is_confirmed = bool(result and connections.options.allow_stale) or (
                not is_disputed and self._checker.confirm_epoch(0 if result else EPOCH_CHECK_LIFETIME_S, self._deadline)
            )
            if connections.group.get_newest_epoch() is not epoch:
                self._failures = {}
            elif result and is_confirmed:
                if isinstance(result.value, StockadeError):
                    raise result.value
                return result.value
            else:
                if len(list_claimants(self._failures, "timeout")) > epoch.get_max_faulty():
                    # A correct replica timed out as well, so the link is too slow for a page.
                    self._request_timeout_s *= 2
                    self._is_link_slow = self._query.HAS_LARGE_ANSWERS
                self._query.record_failures(self._failures)
                time.sleep(self._query.prepare_retry(self._claims, epoch))
        raise self._describe_timeout()

    def _fetch_confirmed_answer(self, replica: int, timeout_s: float) -> Proven[T] | Claim:
        while True:
            epoch = self._connections.group.get_newest_epoch()
            answer = self._query.ask_replica(self._connections, replica, timeout_s)
            if not isinstance(answer, Proven):
                return answer
            self._checker.confirm_read(replica, timeout_s)
            if self._connections.group.get_newest_epoch() is epoch:
                return answer

    def _ask_followers_until_deadline(self, followers: list[int]) -> Proven[T] | None:
        try:
            return call_until(self._deadline, "the followers' answer", lambda: self._ask_followers(followers))
        except ReplicaError:
            return None

    def _ask_followers(self, followers: list[int]) -> Proven[T] | None:
        for follower in followers:
            if (timeout_s := min(self._request_timeout_s, self._deadline - time.monotonic())) <= 0:
                break
            try:
                if isinstance(answer := self._fetch_confirmed_answer(follower, timeout_s), Proven):
                    return answer
                self._follower_answers.record_claim(follower)
            except REPLICA_ERRORS as error:
                failure = convert_error(error)
                self._follower_answers.record_failure(follower, failure)
                if failure.code not in self._query.REFUSAL_ERRORS:
                    self._connections.avoid_replica(follower)
        return None

    def _describe_outcome(self, outcome: str) -> str:
        return f"{self._query.description}: {outcome}: {describe_failures(self._failures.copy())}"

    def _run_round(self, epoch: Epoch) -> Proven[T] | Established[T] | None:
        connections, query, timeout_s = self._connections, self._query, self._request_timeout_s
        unasked = connections.rank_replicas(self._rotation)[::-1]
        calls = CallSet(lambda replica: self._fetch_confirmed_answer(replica, timeout_s))
        unanswered: set[int] = set()
        overdue: set[int] = set()
        self._claims = []
        failures: Failures = {}
        hedge_delay_s = timeout_s if self._is_link_slow else HEDGE_DELAY_S
        hedge_time = time.monotonic() + hedge_delay_s
        while (unasked or calls.open_count) and len(self._claims) < query.get_max_claim_count(epoch):
            if (now := time.monotonic()) >= self._deadline:
                return None
            claim_count = len(self._claims)
            missing_count = max(query.get_claim_target(claim_count, epoch) - claim_count, 0)
            call_target = max(missing_count, len(failures), 1)
            if now >= hedge_time:
                call_target, hedge_time = max(call_target, 2 * calls.open_count), now + hedge_delay_s
                overdue |= unanswered
            if query.HAS_LARGE_ANSWERS and not self._is_link_slow:
                # One of f + 1 unanswered calls is to a correct member, so more would only share the link.
                max_call_count = max(epoch.get_max_faulty() + 1 - len(list_claimants(failures, "timeout")), 0)
                call_target = min(call_target, max_call_count + missing_count)
                if call_target == calls.open_count == 0:
                    return None
            while unasked and calls.open_count < call_target:
                unanswered.add(unasked[-1])
                calls.start_call(unasked.pop())
            if (received := calls.receive_result(min(hedge_time, self._deadline) - now)) is None:
                continue
            replica, result = received
            if isinstance(result, Proven):
                for slow_replica in overdue - {replica}:
                    connections.avoid_replica(slow_replica)
                return result
            unanswered.remove(replica)
            if isinstance(result, ReplicaError):
                failures[replica] = self._failures[replica] = result
                connections.record_failure(replica, result)
                # Any member can be an archive, but none has what a quorum refuses for another reason.
                is_final = not query.HAS_PROOFS or (result.code != "pruned" and result.code in query.REFUSAL_ERRORS)
                if is_final and len(list_claimants(failures, result.code)) >= epoch.get_quorum():
                    break
                continue
            self._claims.append(result)
            self._failures[replica] = ReplicaError("unconfirmed", "too few members give the same answer")
            if established := query.evaluate_claims(self._claims, epoch):
                return established
        may_be_proven = any(error.code in ("behind", "busy", "pruned") for error in failures.values())
        is_stale_answer_allowed = connections.options.allow_stale and self._claims and not may_be_proven
        if is_stale_answer_allowed and (established := query.evaluate_stale_claims(self._claims)):
            return established
        # Without proofs a claim is an answer, and only a refusing quorum excludes f + 1 equal ones.
        negative_count = len(self._claims) if query.HAS_PROOFS else 0
        for code, error_type in query.REFUSAL_ERRORS.items():
            if is_refusal_established(failures, code, negative_count, epoch):
                if code == "pruned" and list_claimants(failures, "unproven"):
                    return Established(UnavailableError(self._describe_outcome("served without sufficient proof")))
                if code == "pruned" and query.HAS_PROOFS and len(list_claimants(failures, code)) < len(epoch.members):
                    error = UnavailableError(self._describe_outcome("a possible archive has failed or has no proof"))
                    return None if list_claimants(failures, "busy") else Established(error)
                return Established(error_type(self._describe_outcome(code)))
        return None
