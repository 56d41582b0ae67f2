"""Decides which messages an avoided entry replica gets as copies, beside the member that is trusted with them.

Invariant: it gets one copy per PROBE_INTERVAL_S, unless its last receipt came first and within its normal latency. So
no timer delays the use of a member that has recovered, and no copies add to the load of a slow member or a slow group.
Memory: constant per member.
"""

import math
import threading
import time

PROBE_INTERVAL_S = 1.0
# Added to the normal latency; about one block interval.
LATENCY_MARGIN_S = 0.03
# The normal latency rises by at most this share of the elapsed time, and so follows a lasting change within minutes.
NORMAL_LATENCY_DRIFT = 0.001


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

    def take_copy_turn(self) -> bool:
        with self._lock:
            now = time.monotonic()
            if is_due := self._is_fast or now >= self._next_probe_at:
                self._next_probe_at = now + PROBE_INTERVAL_S
            return is_due
