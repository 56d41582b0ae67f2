"""Concurrent blocking calls to replicas. An abandoned call ends at its own timeout."""

import time
from collections.abc import Callable
from queue import Empty, Queue
from typing import Generic, TypeVar

from .failures import REPLICA_ERRORS, ReplicaError, convert_error
from .workers import start_job

T = TypeVar("T")


class CallSet(Generic[T]):
    def __init__(self, call: Callable[[int], T]) -> None:
        self._call = call
        # `SimpleQueue.get` of CPython 3.11 can block forever if its timeout is short.
        self._results: Queue[tuple[int, T | Exception]] = Queue()
        self.open_count = 0

    def start_call(self, replica: int) -> None:
        self.open_count += 1
        start_job(lambda: self._run_call(replica))

    def _run_call(self, replica: int) -> None:
        try:
            self._results.put((replica, self._call(replica)))
        except REPLICA_ERRORS as error:
            self._results.put((replica, convert_error(error)))
        except Exception as error:
            self._results.put((replica, error))

    def receive_result(self, timeout_s: float) -> tuple[int, T | ReplicaError] | None:
        """Return the next replica with its result, or None after `timeout_s`. The client's own errors are raised."""
        try:
            replica, result = self._results.get(timeout=max(timeout_s, 0))
        except Empty:
            return None
        self.open_count -= 1
        if isinstance(result, Exception) and not isinstance(result, ReplicaError):
            raise result
        return replica, result


def call_until(deadline: float, description: str, function: Callable[[], T]) -> T:
    """Return the result of `function`, or raise `ReplicaError` at `deadline` while it continues in the background."""
    calls = CallSet(lambda _: function())
    calls.start_call(0)
    if (received := calls.receive_result(deadline - time.monotonic())) is None:
        raise ReplicaError("timeout", f"{description} has not ended in time")
    if isinstance(result := received[1], ReplicaError):
        raise result
    return result
