"""A subscription to the log that resumes at another replica without a gap or a repeat.

A page with a gap fails verification. A replica that withholds the end of the log cannot prove recent blocks, which an
idle group still produces every second. It is replaced after `stall_timeout_s` without such a proof.
The configured followers are tried before the members, and again after FOLLOWER_RETRY_FACTOR such timeouts. One is also
kept while it replays at twice the speed of block time. Its failures establish nothing, but it may be an archive.
A recovery that abandons a block below `next_index` ends the subscription.
Memory: three pages.
"""

import math
import threading
import time
from collections import deque
from queue import Empty, Queue
from typing import Any, Self

from . import stockade_pb2 as pb
from .calls import CallSet
from .connections import FIRST_FOLLOWER_ID, RETRY_DELAY_S, Connections, LogPosition
from .epochs import EPOCH_CHECK_LIFETIME_S, EpochChecker
from .errors import ClosedError, HistoryReplacedError, NotFoundError, PrunedError, UnavailableError
from .failures import (
    REPLICA_ERRORS,
    Failures,
    ReplicaError,
    convert_error,
    describe_failures,
    is_host_down,
    list_claimants,
)
from .follower_answers import FollowerAnswers
from .messages import LogMessage
from .queries import is_refusal_established
from .reads import ArchiveUnavailableError, confirm_block, get_end_index, verify_page
from .result_verifier import ResultVerifier
from .streams import Stream

# The limit of the timeout while members do not open the stream, as during an outage.
MAX_STALL_TIMEOUT_FACTOR = 8
# The limit while they open it, but no page arrives. By default it suffices for the largest message at 11 kB/s.
MAX_TRANSFER_TIMEOUT_FACTOR = 8 * MAX_STALL_TIMEOUT_FACTOR
# A member or follower that fails is retried for this multiple of `stall_timeout_s` for history that others have pruned.
ARCHIVE_TIMEOUT_FACTOR = 3 * MAX_STALL_TIMEOUT_FACTOR
# The messages per page after each round of timeouts of at least MAX_STALL_TIMEOUT_FACTOR. 0 selects full pages.
PAGE_LIMITS = (0, 256, 64, 16, 4, 1)
# A stream that delivers this many pages per timeout returns to the previous limit.
GROWTH_PAGE_COUNT = 16
# After every follower has failed, the members serve the subscription for this multiple of `stall_timeout_s`.
FOLLOWER_RETRY_FACTOR = 10


class Subscription:
    """An endless iterator of verified messages. One thread reads it; any thread may close it."""

    def __init__(
        self, connections: Connections, checker: EpochChecker, from_index: int, verifier: ResultVerifier | None
    ) -> None:
        """With `verifier`, each message has its proven result."""
        self._connections, self._checker, self._verifier = connections, checker, verifier
        # The epoch of this round, in which each member is tried once.
        self._epoch = connections.group.get_newest_epoch()
        self._stream_index = self._next_index = from_index
        # Runs the steps of a call with a timeout, which a replica can delay. The next call collects a late result.
        self._steps: CallSet[list[LogMessage]] | None = None
        # The value of `_stream_index` when this round began.
        self._round_index = from_index
        # The value of `new_range_count` when this round began.
        self._round_range_count = connections.new_range_count
        # The value of `_stream_index` for which a possible archive is retried, and when those retries end.
        self._retried_index: int | None = None
        self._archive_deadline = 0.0
        self._buffer: deque[LogMessage] = deque()
        self._events: Queue[tuple[Stream, Any]] = Queue()
        self._stream: Stream | None = None
        self._is_closed = False
        # Since the last progress.
        self._failures: Failures = {}
        self._failing_since: float | None = None
        self._outage: UnavailableError | None = None
        self._tried_replicas: set[int] = set()
        # For `_stream_index`.
        self._follower_answers = FollowerAnswers(connections.follower_addresses)
        # When a follower was last the source.
        self._follower_left_at = time.monotonic()
        # The block time at which a follower's replay earns it another timeout.
        self._sufficient_timestamp_ms = 0.0
        self._timestamp_ms = 0
        # Counts only time spent waiting for the replica, so a slow consumer causes no failover.
        self._waited_s = 0.0
        # When the consumer first asked for the next page. The wait continues between its polls.
        self._waiting_since: float | None = None
        self._timeout_factor = 1
        # In `PAGE_LIMITS`, for the next stream and the open one.
        self._limit_index = self._stream_limit_index = 0
        # Since `_current_at`.
        self._message_count = 0
        self._has_received_page = False
        # The replicas in a row that have timed out without a page.
        self._silent_replicas: set[int] = set()
        # The replicas in a row that have opened the stream, and have timed out without a page.
        self._slow_replicas: set[int] = set()
        # When the stream was opened, or last proved a recent block.
        self._current_at = 0.0
        # A block that holds the message before `_stream_index`, or follows it.
        self._position: LogPosition | None = None
        # The recoveries up to this one are known to have kept `_position`.
        self._checked_recovery = connections.group.last_recovery

    @property
    def next_index(self) -> int:
        """The index of the next message to be returned. Pass it to `subscribe` to resume later."""
        return self._next_index - len(self._buffer)

    @property
    def outage(self) -> UnavailableError | None:
        """The replicas' failures while none delivers a message or a new block. Any thread may read it."""
        return self._outage

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __del__(self) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> LogMessage:
        if not self._buffer:
            try:
                self._buffer.extend(self.receive_messages())
            except ClosedError:
                if self._is_closed:
                    raise StopIteration from None
                raise
        return self._buffer.popleft()

    def close(self) -> None:
        self._is_closed = True
        if stream := self._stream:
            stream.cancel_call()

    def receive_messages(self, timeout_s: float | None = None) -> list[LogMessage]:
        """Wait for the next messages. The result is empty only if `timeout_s` has passed."""
        messages = list(self._buffer)
        self._buffer.clear()
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while not messages:
            if timeout_s is None and self._steps is None:
                messages = self._run_steps(deadline)
            else:
                messages = self._wait_for_steps(deadline)
            self._next_index += len(messages)
            if time.monotonic() >= deadline:
                break
        return messages

    def _wait_for_steps(self, deadline: float) -> list[LogMessage]:
        if (steps := self._steps) is None:
            steps = self._steps = CallSet(lambda _: self._run_steps(deadline))
            steps.start_call(0)
        try:
            received = steps.receive_result(min(deadline - time.monotonic() + RETRY_DELAY_S, threading.TIMEOUT_MAX))
        finally:
            self._steps = steps if steps.open_count else None
        return received[1] if received and isinstance(received[1], list) else []

    def _run_steps(self, deadline: float) -> list[LogMessage]:
        messages: list[LogMessage] = []
        while not messages:
            if self._is_closed:
                self.close()
                raise ClosedError("the subscription is closed")
            if self._has_unchecked_recovery():
                self._check_position()
            else:
                messages = self._receive_page_or_fail_over(deadline)
            if time.monotonic() >= deadline:
                break
        return messages

    def _receive_page_or_fail_over(self, deadline: float) -> list[LogMessage]:
        self._return_to_followers()
        replica = self._stream.replica if self._stream else self._select_replica()
        try:
            return self._receive_page(replica, deadline)
        except REPLICA_ERRORS as error:
            is_open = self._stream is not None and self._stream.is_open
            if self._stream:
                self._stream.cancel_call()
            self._stream = None
            if not self._is_closed:
                self._record_failure(replica, convert_error(error), is_open)
            return []
        finally:
            if replica >= FIRST_FOLLOWER_ID:
                self._follower_left_at = time.monotonic()

    def _return_to_followers(self) -> None:
        """Leave a member only between two pages, which may be slow to arrive."""
        options, stream, now = self._connections.options, self._stream, time.monotonic()
        is_due = options.followers and now - self._follower_left_at >= FOLLOWER_RETRY_FACTOR * options.stall_timeout_s
        if is_due and stream and stream.replica < FIRST_FOLLOWER_ID and self._waiting_since is None:
            stream.cancel_call()
            self._tried_replicas = {replica for replica in self._tried_replicas if replica < FIRST_FOLLOWER_ID}
            self._tried_replicas.discard(stream.replica)
            self._stream, self._follower_left_at = None, now

    def _has_unchecked_recovery(self) -> bool:
        return self._connections.group.last_recovery != self._checked_recovery

    def _check_position(self) -> None:
        """Ask whether the recovered log holds the position."""
        connections, position = self._connections, self._position
        if self._stream:
            # Its pages may be from the abandoned history.
            self._stream.cancel_call()
            self._stream = None
        recovery = connections.group.last_recovery
        try:
            if position and not confirm_block(connections, self._checker, position):
                raise HistoryReplacedError(
                    f"a recovery of the group may have abandoned the block at height {position.summary.height}; "
                    f"the indexes below {self._stream_index} may now hold other messages"
                )
        except ArchiveUnavailableError as error:
            time.sleep(RETRY_DELAY_S)
            self._check_archive_deadline(UnavailableError(str(error)))
            return
        except UnavailableError as error:
            self._outage = error
            return
        self._checked_recovery, self._retried_index = recovery, None

    def _check_archive_deadline(self, error: UnavailableError) -> None:
        """Raise `error` once the retries of possible archives end, so that a hostile member cannot hold the caller."""
        if self._retried_index != self._stream_index:
            timeout_s = ARCHIVE_TIMEOUT_FACTOR * self._connections.options.stall_timeout_s
            self._retried_index, self._archive_deadline = self._stream_index, time.monotonic() + timeout_s
        self._outage = error
        if time.monotonic() >= self._archive_deadline:
            raise error

    def _record_failure(self, replica: int, error: ReplicaError, is_open: bool) -> None:
        connections, now = self._connections, time.monotonic()
        if error.code == "stalled" and is_open and not self._has_received_page:
            self._slow_replicas.add(replica)
        if replica >= FIRST_FOLLOWER_ID:
            self._follower_answers.record_failure(replica, error)
            return
        connections.record_failure(replica, error)
        self._failures[replica] = error
        if error.code == "stalled" and not self._has_received_page:
            self._silent_replicas.add(replica)
            # The member may have moved or been replaced.
            self._checker.refresh_epoch()
        if connections.includes_honest_member(self._silent_replicas):
            # An honest replica timed out as well, so the link may be too slow for a page.
            if self._timeout_factor >= MAX_STALL_TIMEOUT_FACTOR:
                self._limit_index = min(self._limit_index + 1, len(PAGE_LIMITS) - 1)
            self._double_timeout(MAX_STALL_TIMEOUT_FACTOR)
            self._silent_replicas.clear()
        if connections.includes_honest_member(self._slow_replicas):
            # During an outage, a correct replica ends an open stream.
            self._double_timeout(MAX_TRANSFER_TIMEOUT_FACTOR)
            if self._timeout_factor > MAX_STALL_TIMEOUT_FACTOR:
                self._limit_index = max(self._limit_index, 1)
            self._slow_replicas.clear()
        if connections.is_misconfigured(self._failures) and not self._is_group_down():
            raise connections.describe_misconfiguration("subscription", self._failures)
        if self._failing_since is None:
            self._failing_since = now
        if now - self._failing_since >= connections.options.stall_timeout_s or self._has_every_member_failed():
            causes = describe_failures(self._failures) + self._checker.describe_history_failure()
            self._outage = UnavailableError(f"no replica serves the subscription: {causes}")

    def _is_group_down(self) -> bool:
        """Return whether at most f members accept connections. More show a wrong configuration, as of TLS."""
        accepting = {replica for replica, error in self._failures.items() if not is_host_down(error)}
        return not self._connections.includes_honest_member(accepting)

    def _double_timeout(self, max_factor: int) -> None:
        self._timeout_factor = max(min(2 * self._timeout_factor, max_factor), self._timeout_factor)

    def _has_every_member_failed(self) -> bool:
        return all(member.replica in self._failures for member in self._epoch.members)

    def _end_round(self) -> None:
        self._tried_replicas.clear()
        followers = self._follower_answers
        source_failures = self._failures | followers.failures
        has_slow_archive = bool(self._slow_replicas & list_claimants(source_failures, "stalled"))
        is_proof_advancing = self._connections.is_proof_advancing(source_failures, self._round_range_count)
        self._round_range_count = self._connections.new_range_count
        # Every member has been asked for this index. One that sends only empty pages has no failure.
        is_index_unserved, self._round_index = self._round_index == self._stream_index, self._stream_index
        if is_proof_advancing:
            return
        if is_index_unserved and is_refusal_established(self._failures, "pruned", 0, self._epoch):
            may_be_retained = len(list_claimants(self._failures, "pruned")) < len(self._epoch.members)
            may_be_retained |= bool(followers.possible_archives)
            max_age_s = EPOCH_CHECK_LIFETIME_S if may_be_retained else 0
            if self._checker.confirm_epoch(max_age_s) and self._connections.group.get_newest_epoch() is self._epoch:
                description = f"subscription from index {self._stream_index}: {describe_failures(self._failures)}"
                description += followers.describe_possible_archives()
                if not may_be_retained:
                    raise PrunedError(description)
                if list_claimants(source_failures, "unproven"):
                    raise UnavailableError(description)
                # An archive may be behind a slow link.
                if has_slow_archive and MAX_STALL_TIMEOUT_FACTOR <= self._timeout_factor < MAX_TRANSFER_TIMEOUT_FACTOR:
                    self._double_timeout(MAX_TRANSFER_TIMEOUT_FACTOR)
                else:
                    self._check_archive_deadline(UnavailableError(description))
                self._timeout_factor = max(self._timeout_factor, MAX_STALL_TIMEOUT_FACTOR)
                self._limit_index = len(PAGE_LIMITS) - 1
        elif is_index_unserved and is_refusal_established(self._failures, "not_found", 0, self._epoch):
            if self._checker.confirm_epoch(0) and self._connections.group.get_newest_epoch() is self._epoch:
                raise NotFoundError(f"results from index {self._stream_index}: {describe_failures(self._failures)}")
        else:
            self._checker.refresh_epoch()
        time.sleep(RETRY_DELAY_S)

    def _select_replica(self) -> int:
        while True:
            if (epoch := self._connections.group.get_newest_epoch()) is not self._epoch:
                self._epoch, self._failures, self._tried_replicas = epoch, {}, set()
            replicas = self._connections.list_usable_followers() + self._connections.rank_replicas()
            if is_refusal_established(self._failures, "pruned", 0, self._epoch):
                # A follower may be the only source, so its backoff does not apply.
                replicas += self._follower_answers.possible_archives
            for replica in replicas:
                if replica not in self._tried_replicas:
                    self._tried_replicas.add(replica)
                    return replica
            self._end_round()

    def _open_stream(self, replica: int) -> Stream:
        # A new queue drops what the previous stream had sent.
        self._events, self._waiting_since, self._stream_limit_index = Queue(), None, self._limit_index
        limit, has_results = PAGE_LIMITS[self._limit_index], self._verifier is not None
        request = pb.ReadRequest(from_index=self._stream_index, limit=limit, results=has_results, proofs=has_results)
        return self._connections.start_subscription(replica, request, self._events)

    def _raise_page_limit(self, is_current: bool) -> None:
        """An outage causes the same timeouts as a slow link. The replica's timeout continues on the new stream."""
        timeout_s = self._connections.options.stall_timeout_s * self._timeout_factor
        growth_rate = GROWTH_PAGE_COUNT * PAGE_LIMITS[self._limit_index] / timeout_s
        if is_current or self._message_count > growth_rate * (time.monotonic() - self._current_at):
            self._limit_index = 0 if is_current else self._limit_index - 1

    def _receive_page(self, replica: int, deadline: float) -> list[LogMessage]:
        if self._stream is None:
            self._waited_s, self._message_count = 0.0, 0
            self._current_at, self._has_received_page = time.monotonic(), False
            self._stream = self._open_stream(replica)
        elif self._stream_limit_index != self._limit_index:
            self._stream.cancel_call()
            self._stream = self._open_stream(replica)
        stall_timeout_s = self._connections.options.stall_timeout_s
        remaining_s = stall_timeout_s * self._timeout_factor - self._waited_s
        stall_error = ReplicaError("stalled", f"no recent block within stall_timeout_s {stall_timeout_s}")
        if remaining_s <= 0:
            raise stall_error
        if self._waiting_since is None:
            self._waiting_since = time.monotonic()
        stall_time = self._waiting_since + remaining_s
        try:
            _, response = self._events.get(timeout=max(min(stall_time, deadline) - time.monotonic(), 0))
        except Empty:
            if time.monotonic() >= stall_time:
                raise stall_error from None
            return []
        receive_time = time.monotonic()
        if isinstance(response, ReplicaError):
            raise response
        self._waited_s += max(self._stream.received_at - self._waiting_since, 0)
        self._waiting_since = None
        self._stream.acknowledge_response()
        epoch = self._connections.group.get_newest_epoch()
        messages, position = verify_page(self._connections, replica, response, self._stream_index, self._verifier)
        # An empty page also sets the position, if it proves more of the log.
        has_new_position = bool(messages) or get_end_index(position) > get_end_index(self._position)
        if has_new_position:
            self._checker.confirm_read(replica, stall_timeout_s)
            if self._connections.group.get_newest_epoch() is not epoch and not self._has_unchecked_recovery():
                self._connections.verify_block_proof(replica, response.block_proof)
        self._has_received_page = True
        self._silent_replicas.clear()
        self._slow_replicas.clear()
        # Verifying the page may have revealed a recovery.
        if self._has_unchecked_recovery():
            return []
        if has_new_position:
            self._position = position
        timestamp_ms = position.summary.timestamp_ms if position else 0
        # Verifying an empty page counts as waiting, since a replica could send them without pause.
        self._waited_s += 0 if messages else time.monotonic() - receive_time
        # Verified blocks correct a local clock that is behind.
        summary = self._connections.newest_summary
        now_ms = max(1000 * time.time(), summary.timestamp_ms if summary else 0)
        if is_current := timestamp_ms > max(self._timestamp_ms, now_ms - 1000 * stall_timeout_s):
            self._waited_s, self._timeout_factor = 0.0, 1
            self._current_at = receive_time
        elif replica >= FIRST_FOLLOWER_ID and timestamp_ms >= self._sufficient_timestamp_ms:
            self._waited_s, self._current_at = 0.0, receive_time
            self._sufficient_timestamp_ms = timestamp_ms + 2000 * stall_timeout_s * self._timeout_factor
        elif self._waited_s < stall_timeout_s * self._timeout_factor <= receive_time - self._current_at:
            # Queued pages delay a consumer that never waits. A slow consumer looks the same, so this is no failure.
            self._stream.cancel_call()
            self._stream = None
        if messages or timestamp_ms > self._timestamp_ms:
            self._failing_since = self._outage = None
            # An empty block does not show that the next message is still available.
            kept_codes = () if messages else ("pruned", "unproven")
            self._failures = {replica: error for replica, error in self._failures.items() if error.code in kept_codes}
        self._timestamp_ms = max(self._timestamp_ms, timestamp_ms)
        if messages:
            self._follower_answers = FollowerAnswers(self._connections.follower_addresses)
        self._stream_index += len(messages)
        self._message_count += len(messages)
        if self._limit_index > 0:
            self._raise_page_limit(is_current)
        return messages
