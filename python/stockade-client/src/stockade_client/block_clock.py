"""Bounds the current block time without trusting the local clock's offset.

Invariant: once calibrated, the clock is not behind block time, so a block never looks newer than it is.
A hostile replica can replay abandoned blocks with any delay, and one delay matches a slow local clock. Only a quorum's
statement, or the receipt of a message that this client has just created, bounds the block time.
Memory: MAX_CREATED_NONCES nonces, until the calibration.
"""

from collections.abc import Iterable
from typing import NamedTuple

from .messages import Message

# The rest of the read lease of 5 s covers the error of the calibration, or of the local clock without one.
MAX_EVIDENCE_AGE_S = 3.0
MAX_CREATED_NONCES = 1024


class LocalTime(NamedTuple):
    """One reading of both local clocks. The monotonic one can stop during a suspension, and the other can step back."""

    monotonic_s: float
    unix_s: float


class BlockClock:
    def __init__(self) -> None:
        # An upper bound of the block time in seconds at that local time.
        self.calibration: tuple[float, LocalTime] | None = None
        # Whether the local clock applies until the calibration, because no quorum has answered.
        self.is_local_clock_used = False
        self._creation_times: dict[bytes, LocalTime] = {}

    def record_created_nonce(self, nonce: bytes, now: LocalTime) -> None:
        """`nonce` must be new and random."""
        if len(self._creation_times) >= MAX_CREATED_NONCES:
            self._creation_times = {}
        if self.calibration is None:
            self._creation_times[nonce] = now

    def record_receipts(self, messages: Iterable[Message], timestamp_ms: int, now: LocalTime) -> None:
        """A block is newer than the creation of its messages. A slow receipt would give too loose a bound."""
        for message in messages if self.calibration is None else ():
            created_at = self._creation_times.get(message.nonce)
            if created_at and now.monotonic_s - created_at.monotonic_s < MAX_EVIDENCE_AGE_S / 2:
                self.calibration, self._creation_times = (timestamp_ms / 1000, created_at), {}
                return

    def is_block_recent(self, timestamp_ms: int, now: LocalTime) -> bool:
        """Return whether a verified block is known to be younger than MAX_EVIDENCE_AGE_S. It can advance the clock."""
        if (calibration := self.calibration) is None:
            # A block from the future shows that the clocks disagree, and so has no known age.
            return self.is_local_clock_used and abs(now.unix_s - timestamp_ms / 1000) < MAX_EVIDENCE_AGE_S
        time_s, start = calibration
        age_s = time_s + max(now.monotonic_s - start.monotonic_s, now.unix_s - start.unix_s) - timestamp_ms / 1000
        if age_s < 0:
            self.calibration = timestamp_ms / 1000, now
        return age_s < MAX_EVIDENCE_AGE_S
