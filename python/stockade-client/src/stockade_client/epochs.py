"""Keeps the client's epoch chain current.

Invariant: an answer that rests on counting members is returned only after a quorum of those members has confirmed, with
a read barrier, that there is no later epoch, or has signed that answer.
The bound of f hostile members holds for the current epoch only; in an older one, replaced members add to it.
Invariant: a receipt, and without `allow_stale` a read, is returned only while the client has verified a block of the
last MAX_EVIDENCE_AGE_S, or a quorum has confirmed its epoch within that time. An abandoned block keeps its certificate,
but a recovery completes 5 s after a quorum has stopped, and that group can't certify a block or confirm an epoch.
Bound: a client runs one check at a time, with one call per member. Concurrent callers share its result.
"""

import math
import statistics
import threading
import time
from contextlib import suppress

from . import stockade_pb2 as pb
from .block_clock import MAX_EVIDENCE_AGE_S, BlockClock, LocalTime
from .calls import CallSet, call_until
from .codec import Epoch
from .connections import FIRST_FOLLOWER_ID, Connections, OtherHistoryError
from .failures import REPLICA_ERRORS, Failures, ReplicaError

# The interval between the searches for a later epoch while members fail. No answer rests on a check that old.
EPOCH_CHECK_LIFETIME_S = 2.0
# A page from this index has no message, and proves the replica's newest block.
MAX_INDEX = 2**63
# A confirmation takes one commit.
MIN_CHECK_TIMEOUT_S = 5.0
# A check leaves its calls to silent members open, and each occupies a thread until its timeout.
MAX_OPEN_CALLS_PER_MEMBER = 16


def get_local_time() -> LocalTime:
    return LocalTime(time.monotonic(), time.time())


class EpochChecker:
    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        self._lock = threading.Lock()
        self.block_clock = BlockClock()
        self._started_at = -math.inf
        self._is_confirmed = False
        # When the newest successful check started.
        self._confirmed_at = -math.inf
        # Why the last answer of a follower has not passed `confirm_history`. Later reads may skip that follower.
        self._history_failure: str | None = None
        self._has_loaded_parameters = False
        self._call_permits: dict[int, threading.Semaphore] = {}
        # Of the newest check.
        self.failures: Failures = {}

    def confirm_epoch(self, max_age_s: float, deadline: float | None = None) -> bool:
        """Return whether the newest known epoch, which this call can change, was current within `max_age_s`.

        At `deadline` it returns False, and the check continues in the background.
        """
        called_at = time.monotonic()
        if called_at - self._confirmed_at < max_age_s and self._is_confirmed:
            return True
        if deadline is None:
            return self._run_check(called_at, max_age_s)
        try:
            return call_until(deadline, "the epoch check", lambda: self._run_check(called_at, max_age_s))
        except ReplicaError:
            return False

    def _run_check(self, called_at: float, max_age_s: float) -> bool:
        with self._lock:
            if called_at - self._started_at > (max_age_s if self._is_confirmed else 0):
                start = get_local_time()
                while (block_times_ms := self._check_epoch()) is None:
                    pass
                self._started_at, self._is_confirmed = start.monotonic_s, bool(block_times_ms)
                if block_times_ms:
                    # The median lies between the times of two correct members. An earlier release states 0.
                    self.block_clock.calibration = statistics.median_high(block_times_ms) / 1000 or start.unix_s, start
                    self._confirmed_at = start.monotonic_s
            return self._is_confirmed

    def is_history_current(self) -> bool:
        summary, now = self._connections.newest_summary, get_local_time()
        is_recent = summary is not None and self.block_clock.is_block_recent(summary.timestamp_ms, now)
        return is_recent or now.monotonic_s - self._confirmed_at < MAX_EVIDENCE_AGE_S

    def _calibrate_block_clock(self, source: int) -> None:
        """Wait for one epoch check. Without a quorum, the local clock applies and later checks do not block."""
        if self.block_clock.calibration:
            return
        if self.block_clock.is_local_clock_used:
            return self.refresh_epoch()
        # A firewall may drop the packets of a follower's client to the members.
        deadline = time.monotonic() + EPOCH_CHECK_LIFETIME_S if source >= FIRST_FOLLOWER_ID else None
        self.confirm_epoch(MAX_EVIDENCE_AGE_S, deadline)
        self.block_clock.is_local_clock_used = True

    def confirm_read(self, source: int, timeout_s: float) -> None:
        """Like `confirm_history`, unless the client has `allow_stale`."""
        if not self._connections.options.allow_stale:
            self.confirm_history(source, timeout_s)

    def confirm_history(self, source: int, timeout_s: float) -> None:
        """Call it after verifying an answer of `source`. If it reveals an epoch, the caller verifies it again."""
        self._calibrate_block_clock(source)
        timestamp_ms = None if self.is_history_current() else self._fetch_newest_timestamp_ms(source, timeout_s)
        if not self.is_history_current():
            # The offset is computed first, because the epoch check can take seconds.
            detail = self._describe_missing_evidence(source, timestamp_ms)
            if not self.confirm_epoch(MAX_EVIDENCE_AGE_S):
                if source >= FIRST_FOLLOWER_ID:
                    self._history_failure = detail
                raise ReplicaError("unconfirmed", detail)
        self._history_failure = None

    def describe_history_failure(self) -> str:
        """Return a suffix for an error message that states why a follower's verified answer was discarded, or ""."""
        detail = self._history_failure
        return f"; {detail}" if detail and not self.is_history_current() else ""

    def _fetch_newest_timestamp_ms(self, source: int, timeout_s: float) -> int | None:
        """Verify the newest block of `source`, and return its timestamp."""
        # The block's timestamp is the evidence, so the source needs no read barrier.
        request = pb.ReadRequest(from_index=MAX_INDEX, allow_stale=True)
        try:
            page = self._connections.call_method(source, "Read", request, pb.Page, timeout_s)
            summaries, _, _ = self._connections.verify_block_proof(source, page.block_proof)
        except REPLICA_ERRORS:
            return None
        return summaries[-1].timestamp_ms

    def _describe_missing_evidence(self, source: int, timestamp_ms: int | None) -> str:
        address = self._connections.get_address(source)
        if timestamp_ms is None:
            evidence = f"{address} has not proved its newest block"
        else:
            lead_ms = timestamp_ms - int(1000 * time.time())
            evidence = (
                f"the newest verified block from {address} is {abs(lead_ms)} ms "
                f"{'ahead of' if lead_ms > 0 else 'behind'} the local clock (limit {1000 * MAX_EVIDENCE_AGE_S:.0f} ms)"
            )
        return (
            f"no recent block: {evidence}, and no quorum confirms the epoch; "
            "synchronize the clock, reach a quorum of members, or use allow_stale"
        )

    def load_parameters(self) -> None:
        """Look for a later epoch, until a member has answered once. The group file's parameters may be outdated."""
        if self._has_loaded_parameters:
            return
        connections, epoch = self._connections, self._connections.group.get_newest_epoch()
        timeout_s = min(connections.options.hedge_delay_s, connections.options.timeout_s)
        calls = CallSet(lambda replica: connections.fetch_epochs(replica, timeout_s))
        for replica in connections.rank_replicas()[: 2 * epoch.get_max_faulty() + 1]:
            calls.start_call(replica)
        deadline, answer_count = time.monotonic() + timeout_s, 0
        while calls.open_count and answer_count <= epoch.get_max_faulty():
            if (received := calls.receive_result(deadline - time.monotonic())) is None:
                break
            answer_count += not isinstance(received[1], ReplicaError)
        self._has_loaded_parameters = answer_count > 0

    def refresh_epoch(self) -> None:
        """Look for a later epoch in the background, unless a check is running or recent."""
        if not self._lock.locked() and time.monotonic() - self._started_at > EPOCH_CHECK_LIFETIME_S:
            CallSet(lambda _: self.confirm_epoch(EPOCH_CHECK_LIFETIME_S)).start_call(0)

    def _follow_recovery(self, failures: Failures, signing_id: bytes, epoch: Epoch, timeout_s: float) -> None:
        """Fetch the chain of `signing_id` once f + 1 members of `epoch` have stated that id."""
        claimants = [
            replica
            for replica, error in failures.items()
            if isinstance(error, OtherHistoryError) and error.signing_id == signing_id
        ]
        for replica in claimants if len(claimants) == epoch.get_max_faulty() + 1 else []:
            if self._connections.group.get_newest_epoch() is epoch:
                with suppress(*REPLICA_ERRORS):
                    self._connections.adopt_recovered_chain(replica, signing_id, timeout_s)

    def _request_confirmation(self, replica: int, timeout_s: float) -> int:
        permits = self._call_permits.setdefault(replica, threading.Semaphore(MAX_OPEN_CALLS_PER_MEMBER))
        if not permits.acquire(blocking=False):
            raise ReplicaError("timeout", f"no answer to {MAX_OPEN_CALLS_PER_MEMBER} earlier calls of GetEpochs")
        try:
            return self._connections.fetch_epochs(replica, timeout_s, is_confirmation_required=True)
        finally:
            permits.release()

    def _check_epoch(self) -> list[int] | None:
        """Return the block times of a quorum, none without a quorum, or None if a member has proved a later epoch."""
        group, options = self._connections.group, self._connections.options
        timeout_s = min(max(options.stall_timeout_s, MIN_CHECK_TIMEOUT_S), options.timeout_s)
        epoch, deadline = group.get_newest_epoch(), time.monotonic() + timeout_s
        calls = CallSet(lambda replica: self._request_confirmation(replica, timeout_s))
        failures = {member.replica: ReplicaError("timeout", "no answer to GetEpochs") for member in epoch.members}
        block_times_ms: list[int] = []
        for member in epoch.members:
            calls.start_call(member.replica)
        while calls.open_count and group.get_newest_epoch() is epoch:
            if (received := calls.receive_result(deadline - time.monotonic())) is None:
                break
            replica, result = received
            if isinstance(result, ReplicaError):
                failures[replica] = result
                if isinstance(result, OtherHistoryError):
                    self._follow_recovery(failures, result.signing_id, epoch, timeout_s)
                continue
            del failures[replica]
            block_times_ms.append(result)
            if len(block_times_ms) == epoch.get_quorum():
                break
        self.failures = failures
        if group.get_newest_epoch() is not epoch:
            return None
        return block_times_ms if len(block_times_ms) == epoch.get_quorum() else []
