"""Groups the input of `submit_messages` into chunks.

Invariant: a message waits at most MAX_CHUNK_DELAY_S for further input, so a slow input cannot let it expire unsent.
Memory: one chunk, which ends with the message that reaches MAX_CHUNK_MESSAGES or MAX_CHUNK_BYTES.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future

from .errors import OutcomeUnknownError, StockadeError
from .messages import Message
from .receipts import Receipt
from .workers import start_job

NONCE_BYTES = 16
MAX_CHUNK_MESSAGES = 1024
MAX_CHUNK_BYTES = 256 * 1024
MAX_CHUNK_DELAY_S = 0.1

Results = list[Receipt | StockadeError]


class Chunk:
    """The caller's thread appends messages, and another thread submits them once the chunk is closed."""

    def __init__(self, first_item: Message | bytes, expires_at_ms: int) -> None:
        self.byte_count = 0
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
            if len(self._messages) == MAX_CHUNK_MESSAGES or self.byte_count >= MAX_CHUNK_BYTES:
                self.closed.set()
            return True

    def start_submission(self, submit_messages: Callable[[list[Message]], Results]) -> None:
        def submit_when_closed() -> None:
            self.closed.wait(MAX_CHUNK_DELAY_S)
            with self._lock:
                self.closed.set()
            try:
                self.results.set_result(submit_messages(self._messages))
            except Exception as error:
                self._fail_messages(error)

        try:
            start_job(submit_when_closed)
        except RuntimeError as error:
            self.closed.set()
            self._fail_messages(error)

    def _fail_messages(self, error: Exception) -> None:
        self.results.set_result([OutcomeUnknownError(f"{item!r}: {error!r}", item) for item in self._messages])
