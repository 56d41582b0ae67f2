"""Groups the input of `submit_messages` into chunks.

Invariant: a message waits at most MAX_CHUNK_DELAY_S for further input, so a slow input cannot let it expire unsent.
Memory: the window, and one more chunk. A chunk ends with the message that reaches its `limit_bytes`.
"""

import os
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future

from .errors import OutcomeUnknownError, StockadeError
from .messages import Message
from .receipts import Receipt
from .workers import start_job

NONCE_BYTES = 16
MAX_CHUNK_MESSAGES = 1024
MIN_CHUNK_LIMIT_BYTES = 256 * 1024
MAX_CHUNK_DELAY_S = 0.1
MAX_CHUNKS_IN_FLIGHT = 16
# If the uplink falls to 250 kB/s, these bytes and one hedge of each still arrive within the default timeout_s.
MAX_BYTES_IN_FLIGHT = 4 * 1024 * 1024

Results = list[Receipt | StockadeError]


class Chunk:
    """The caller's thread appends messages, and another thread submits them once the chunk is closed."""

    def __init__(self, first_item: Message | bytes, expires_at_ms: int, limit_bytes: int) -> None:
        self.byte_count, self._limit_bytes = 0, limit_bytes
        # From the start of the submission to its last result.
        self.duration_s = 0.0
        self.results: Future[Results] = Future()
        self.closed = threading.Event()
        self._messages: list[Message] = []
        self._nonces, self._expires_at_ms = os.urandom(NONCE_BYTES * MAX_CHUNK_MESSAGES), expires_at_ms
        self._lock = threading.Lock()
        self.append_item(first_item)

    def append_item(self, item: Message | bytes) -> bool:
        """Return False if the chunk is closed. An invalid payload raises `InvalidMessageError`."""
        with self._lock:
            if self.closed.is_set():
                return False
            if not isinstance(item, Message):
                offset = NONCE_BYTES * len(self._messages)
                item = Message(item, self._nonces[offset : offset + NONCE_BYTES], self._expires_at_ms)
            self._messages.append(item)
            self.byte_count += len(item.payload)
            if len(self._messages) == MAX_CHUNK_MESSAGES or self.byte_count >= self._limit_bytes:
                self.closed.set()
            return True

    def start_submission(self, submit_messages: Callable[[list[Message]], Results]) -> None:
        def submit_when_closed() -> None:
            self.closed.wait(MAX_CHUNK_DELAY_S)
            with self._lock:
                self.closed.set()
            try:
                started_at, results = time.monotonic(), submit_messages(self._messages)
                self.duration_s = time.monotonic() - started_at
                self.results.set_result(results)
            except Exception as error:
                self._fail_messages(error)

        try:
            start_job(submit_when_closed)
        except RuntimeError as error:
            self.closed.set()
            self._fail_messages(error)

    def _fail_messages(self, error: Exception) -> None:
        self.results.set_result([OutcomeUnknownError(f"{item!r}: {error!r}", item) for item in self._messages])


class ChunkWindow:
    """Limits the bytes in flight. On a slow uplink every chunk would be hedged, and the copies would slow it more."""

    def __init__(self, hedge_delay_s: float) -> None:
        self._hedge_delay_s = hedge_delay_s
        self._limit_bytes = 2 * MIN_CHUNK_LIMIT_BYTES

    def record_chunk(self, chunk: Chunk) -> None:
        if chunk.duration_s < self._hedge_delay_s:
            self._limit_bytes = min(self._limit_bytes + chunk.byte_count, MAX_BYTES_IN_FLIGHT)
        else:
            self._limit_bytes = max(self._limit_bytes // 2, MIN_CHUNK_LIMIT_BYTES)

    def get_chunk_limit_bytes(self) -> int:
        """A chunk's stream and threads cost as much CPU as 700 kB of payload, so chunks grow with the window.

        Up to 1 MiB, a chunk and a last message of that size fit one request.
        """
        return max(self._limit_bytes // 8, MIN_CHUNK_LIMIT_BYTES)

    def is_full(self, chunks: Iterable[Chunk]) -> bool:
        """A chunk that is still being filled is not in flight."""
        byte_counts = [chunk.byte_count for chunk in chunks if chunk.closed.is_set()]
        return len(byte_counts) >= MAX_CHUNKS_IN_FLIGHT or sum(byte_counts) >= self._limit_bytes
