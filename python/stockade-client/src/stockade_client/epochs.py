"""Keeps the client's epoch chain current.

Invariant: an answer that rests on counting members is returned only after a quorum of those members has confirmed, with
a read barrier, that there is no later epoch, or has signed that answer.
The bound of f hostile members holds for the current epoch only; in an older one, replaced members add to it.
Bound: a client runs one check at a time, with one call per member. Concurrent callers share its result.
"""

import math
import threading
import time
from contextlib import suppress

from .calls import CallSet
from .codec import Epoch
from .connections import Connections, OtherHistoryError
from .failures import REPLICA_ERRORS, Failures, ReplicaError

# The interval between the searches for a later epoch while members fail. No answer rests on a check that old.
EPOCH_CHECK_LIFETIME_S = 2.0
# A confirmation takes one commit.
MIN_CHECK_TIMEOUT_S = 5.0
# A check leaves its calls to silent members open, and each occupies a thread until its timeout.
MAX_OPEN_CALLS_PER_MEMBER = 16


class EpochChecker:
    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        self._lock = threading.Lock()
        self._started_at = -math.inf
        self._is_confirmed = False
        self._has_loaded_parameters = False
        self._call_permits: dict[int, threading.Semaphore] = {}
        # Of the newest check.
        self.failures: Failures = {}

    def confirm_epoch(self, max_age_s: float) -> bool:
        """Return whether the newest known epoch, which this call can change, was current within `max_age_s`."""
        called_at = time.monotonic()
        with self._lock:
            if called_at - self._started_at > (max_age_s if self._is_confirmed else 0):
                started_at = time.monotonic()
                while (is_confirmed := self._check_epoch()) is None:
                    pass
                self._started_at, self._is_confirmed = started_at, is_confirmed
            return self._is_confirmed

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

    def _request_confirmation(self, replica: int, timeout_s: float) -> None:
        permits = self._call_permits.setdefault(replica, threading.Semaphore(MAX_OPEN_CALLS_PER_MEMBER))
        if not permits.acquire(blocking=False):
            raise ReplicaError("timeout", f"no answer to {MAX_OPEN_CALLS_PER_MEMBER} earlier calls of GetEpochs")
        try:
            self._connections.fetch_epochs(replica, timeout_s, is_confirmation_required=True)
        finally:
            permits.release()

    def _check_epoch(self) -> bool | None:
        """Return whether a quorum has answered, or None if one has proved a later epoch."""
        group, options = self._connections.group, self._connections.options
        timeout_s = min(max(options.stall_timeout_s, MIN_CHECK_TIMEOUT_S), options.timeout_s)
        epoch, deadline = group.get_newest_epoch(), time.monotonic() + timeout_s
        calls = CallSet(lambda replica: self._request_confirmation(replica, timeout_s))
        failures = {member.replica: ReplicaError("timeout", "no answer to GetEpochs") for member in epoch.members}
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
            if len(epoch.members) - len(failures) == epoch.get_quorum():
                break
        self.failures = failures
        return len(epoch.members) - len(failures) >= epoch.get_quorum() if group.get_newest_epoch() is epoch else None
