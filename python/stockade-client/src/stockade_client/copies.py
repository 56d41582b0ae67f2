"""Decides which messages an avoided entry replica gets as copies, beside the member that is trusted with them.

Invariant: it gets one copy per PROBE_INTERVAL_S, unless its last receipt came first and within its normal latency, and
the hosts have capacity to spare. So no timer delays the use of a member that has recovered, and no copies add to the
load of a slow member, a slow group or full hosts.
Memory: constant per member.
"""

import math
import threading
import time
from collections import deque

from .codec import Summary

PROBE_INTERVAL_S = 1.0
# Added to the normal latency; about one block interval.
LATENCY_MARGIN_S = 0.03
# The normal latency rises by at most this share of the elapsed time, and so follows a lasting change within minutes.
NORMAL_LATENCY_DRIFT = 0.001
# Twice the default interval of blocks. A group is that slow only where CPU is scarce, or if it is idle.
FULL_HOST_INTERVAL_MS = 80
# Blocks that are further apart than this many `block_interval_ms` show an idle group.
MAX_PACE_FACTOR = 5


class BlockPace:
    """The shortest of the recent intervals between verified blocks."""

    def __init__(self) -> None:
        self._intervals_ms: deque[float] = deque(maxlen=8)
        self.are_hosts_full = False

    def record_blocks(self, earlier: Summary, later: Summary, block_interval_ms: int) -> None:
        self._intervals_ms.append((later.timestamp_ms - earlier.timestamp_ms) / (later.height - earlier.height))
        pace_ms = min(self._intervals_ms)
        is_idle = pace_ms > MAX_PACE_FACTOR * block_interval_ms
        self.are_hosts_full = max(block_interval_ms, 0 if is_idle else pace_ms) >= FULL_HOST_INTERVAL_MS


class CopyPacer:
    """The state of one member."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The mean latency and its deviation.
        self._estimate_s: tuple[float, float] | None = None
        # The lowest recent upper bound of the estimate, and when it was updated.
        self._normal_latency_s, self._updated_at = math.inf, 0.0
        self._is_fast, self._next_probe_at = False, -math.inf

    def record_latency(self, latency_s: float) -> None:
        """Record the latency of a small message that the member got alone."""
        with self._lock:
            now, (mean_s, deviation_s) = time.monotonic(), self._estimate_s or (latency_s, latency_s / 4)
            mean_s, deviation_s = (7 * mean_s + latency_s) / 8, (7 * deviation_s + abs(mean_s - latency_s)) / 8
            bound_s = mean_s + max(4 * deviation_s, mean_s / 4) + LATENCY_MARGIN_S
            previous_s = self._normal_latency_s + NORMAL_LATENCY_DRIFT * (now - self._updated_at)
            self._estimate_s, self._updated_at = (mean_s, deviation_s), now
            self._normal_latency_s = min(previous_s, bound_s)

    def record_outcome(self, latency_s: float | None, default_limit_s: float) -> None:
        """Record a small message that the member got at once, alone or as a copy.

        `latency_s` is None unless its receipt came first. `default_limit_s` applies if it has never been measured.
        """
        self._is_fast = latency_s is not None and latency_s <= min(self._normal_latency_s, default_limit_s)

    def take_copy_turn(self, are_hosts_full: bool) -> bool:
        with self._lock:
            now = time.monotonic()
            if is_due := (self._is_fast and not are_hosts_full) or now >= self._next_probe_at:
                self._next_probe_at = now + PROBE_INTERVAL_S
            return is_due
