"""Chooses entry replicas by measured latency.

Invariant: for small messages, f + 1 members are measured, so one of them is correct, and none that is clearly slower
gets more than its probes. Those are below 0.5% of the messages. Chunks rotate over all members but the f slowest.
Memory: constant per member.
"""

import statistics
import threading
import time

from .copies import LATENCY_MARGIN_S

# Until f + 1 members are measured, every message with this period is a probe.
FIRST_PROBE_PERIOD = 6
# Afterwards, each of them gets a message at least with this period times their number.
PROBE_PERIOD = 200
# A slow chunk delays the later ones. Its member is skipped for this multiple of its duration, times f + 1.
CHUNK_AVOIDANCE_FACTOR = 20


class LatencyRanking:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latencies_s: dict[int, float] = {}
        self._message_count = 0
        # The value of `_message_count` at each member's last message.
        self._used_at: dict[int, int] = {}

    def record_latency(self, replica: int, latency_s: float) -> None:
        with self._lock:
            self._latencies_s[replica] = (self._latencies_s.get(replica, latency_s) + latency_s) / 2

    def choose_replica(self, candidates: list[int]) -> int:
        """`candidates` are up to f + 1 members in the client's order of preference."""
        with self._lock:
            self._message_count += 1
            latencies_s = {item: self._latencies_s[item] for item in candidates if item in self._latencies_s}
            limit_s = 1.25 * min(latencies_s.values(), default=0) + LATENCY_MARGIN_S
            choices = [item for item in candidates[:1] if item not in latencies_s]
            choices += [item for item, latency_s in latencies_s.items() if latency_s <= limit_s]
            if self._message_count % FIRST_PROBE_PERIOD == 0:
                oldest_count = self._message_count - PROBE_PERIOD * len(candidates)
                choices[:0] = [item for item in candidates if self._used_at.get(item, oldest_count) <= oldest_count]
            self._used_at[choices[0]] = self._message_count
            return choices[0]


class ChunkDurations:
    """Finds the members whose last chunk took over twice as long as the median member's, relative to its size."""

    def __init__(self) -> None:
        # By replica: the duration as a share of the chunk's hedge delay, the duration, and the time of the receipt.
        self._samples: dict[int, tuple[float, float, float]] = {}

    def record_chunk(self, replica: int, duration_s: float, hedge_delay_s: float) -> None:
        self._samples[replica] = duration_s / hedge_delay_s, duration_s, time.monotonic()

    def list_slow_replicas(self, max_faulty: int) -> set[int]:
        if not (samples := self._samples.copy()):
            return set()
        now, median_share = time.monotonic(), statistics.median_low(share for share, _, _ in samples.values())
        slow = [
            (share, replica)
            for replica, (share, duration_s, received_at) in samples.items()
            if share * (duration_s - LATENCY_MARGIN_S) > 2 * median_share * duration_s
            and now - received_at < CHUNK_AVOIDANCE_FACTOR * (max_faulty + 1) * duration_s
        ]
        return {replica for _, replica in sorted(slow, reverse=True)[:max_faulty]}
