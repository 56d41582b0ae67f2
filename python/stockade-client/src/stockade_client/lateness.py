"""The members whose replies say that the leader delays their messages.

Invariant: a member can state only its own lateness, and f + 1 members never count as late, so a correct one is always
among the preferred.
Memory: three times per member.
"""

import threading
import time

from .codec import Epoch
from .copies import BlockPace

# A leader can delay about 0.5 s of messages at each return, which is below 1% of this time.
LATENESS_LIFETIME_S = 120.0
# The same on full hosts, where the member gets no copies meanwhile.
LATENESS_LIFETIME_WITHOUT_COPIES_S = 30.0
# Replaces both for messages without a copy, unless the member was also late within LATENESS_LIFETIME_S of its last
# return. One pause of a host looks like a leader's first attack, which thus gains one return.
FIRST_LATENESS_LIFETIME_S = 8.0
# After that lifetime the member gets one attempt as a probe, and no other for this long unless it replies timely.
PROBE_TIMEOUT_S = 2.0


class LateMembers:
    def __init__(self, pace: BlockPace) -> None:
        self._pace, self._lock = pace, threading.Lock()
        # In the order of the claims. An entry stays after its end, until the member has replied timely.
        self._end_times: dict[int, float] = {}
        # When the member's first lateness began, and when it last stated one.
        self._claim_times: dict[int, tuple[float, float]] = {}
        self._newest_view = (0, 0)

    def _has_returned_early(self, replica: int, now: float) -> bool:
        first_at, last_at = self._claim_times[replica]
        return last_at < first_at + FIRST_LATENESS_LIFETIME_S and now >= last_at + FIRST_LATENESS_LIFETIME_S

    def list_late_replicas(self, epoch: Epoch, *, is_large: bool = False) -> set[int]:
        if not self._end_times:
            return set()
        now, end_times = time.monotonic(), self._end_times.copy()
        members = {member.replica for member in epoch.members}
        late = [replica for replica in reversed(end_times) if replica in members and end_times[replica] > now]
        if is_large or self._pace.are_hosts_full:
            late = [replica for replica in late if not self._has_returned_early(replica, now)]
        return set(late[: len(epoch.members) - epoch.get_max_faulty() - 1])

    def record_attempt(self, replica: int) -> None:
        with self._lock:
            if replica in self._end_times:
                self._end_times[replica] = max(self._end_times[replica], time.monotonic() + PROBE_TIMEOUT_S)

    def record_view(self, epoch: int, view: int) -> None:
        """Record a verified certificate. A member is late only under one leader, so a new view ends all lateness."""
        with self._lock:
            if (epoch, view) > self._newest_view:
                self._newest_view, self._end_times = (epoch, view), {}

    def record_reply(self, replica: int, is_late: bool) -> None:
        with self._lock:
            if is_late:
                lifetime_s = LATENESS_LIFETIME_WITHOUT_COPIES_S if self._pace.are_hosts_full else LATENESS_LIFETIME_S
                now = time.monotonic()
                first_at, last_at = self._claim_times.get(replica, (now, now))
                self._claim_times[replica] = first_at if now < last_at + lifetime_s + LATENESS_LIFETIME_S else now, now
                others = {other: end_time for other, end_time in self._end_times.items() if other != replica}
                self._end_times = others | {replica: now + lifetime_s}
            elif self._end_times.get(replica, 0.0) <= time.monotonic() + PROBE_TIMEOUT_S:
                self._end_times.pop(replica, None)
