"""A subscription to the log that resumes at another replica without a gap or a repeat.

A page with a gap fails verification. A replica that withholds the end of the log cannot prove recent blocks, which an
idle group still produces every second. It is replaced after `stall_timeout_s` of waiting without such a proof.
Memory: three pages.
"""

import math
import time
from collections import deque
from queue import Empty, SimpleQueue
from typing import Any, Self

from .connections import REPLICA_ERRORS, RETRY_DELAY_S, Connections, ReplicaError, Stream, convert_error
from .errors import ClosedError
from .messages import LogMessage
from .reads import FailureTally, verify_page

MAX_STALL_TIMEOUT_FACTOR = 8


class Subscription:
    """An endless iterator of verified messages. One thread reads it; any thread may close it."""

    def __init__(self, connections: Connections, from_index: int) -> None:
        self._connections = connections
        self._stream_index = from_index
        self._buffer: deque[LogMessage] = deque()
        self._events: SimpleQueue[tuple[Stream, Any]] = SimpleQueue()
        self._stream: Stream | None = None
        self._is_closed = False
        self._tally = FailureTally(connections, "subscription", "pruned")
        self._tried_replicas: set[int] = set()
        self._timestamp_ms = 0
        # Counts only time spent waiting for the replica, so a slow consumer causes no failover.
        self._waited_s = 0.0
        self._timeout_factor = 1

    @property
    def next_index(self) -> int:
        """The index of the next message to be returned. Pass it to `subscribe` to resume later."""
        return self._stream_index - len(self._buffer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __del__(self) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> LogMessage:
        if not self._buffer:
            try:
                self._buffer.extend(self.receive_messages())
            except ClosedError:
                if self._is_closed:
                    raise StopIteration from None
                raise
        return self._buffer.popleft()

    def close(self) -> None:
        self._is_closed = True
        if stream := self._stream:
            stream.cancel_call()

    def receive_messages(self, timeout_s: float | None = None) -> list[LogMessage]:
        """Wait for the next messages. The result is empty only if `timeout_s` has passed."""
        messages = list(self._buffer)
        self._buffer.clear()
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while not messages:
            if self._is_closed:
                self.close()
                raise ClosedError("the subscription is closed")
            replica = self._stream.replica if self._stream else self._select_replica()
            try:
                messages = self._receive_page(replica, deadline)
            except REPLICA_ERRORS as error:
                if self._stream:
                    self._stream.cancel_call()
                self._stream = None
                if not self._is_closed:
                    self._tally.record_failure(replica, convert_error(error))
            if time.monotonic() >= deadline:
                break
        return messages

    def _select_replica(self) -> int:
        replicas = self._connections.rank_replicas()
        if self._tried_replicas.issuperset(replicas):
            self._tried_replicas.clear()
            if self._tally.is_established("stalled"):
                # An honest replica timed out as well, so the link may be too slow for a page.
                self._timeout_factor = min(2 * self._timeout_factor, MAX_STALL_TIMEOUT_FACTOR)
            time.sleep(RETRY_DELAY_S)
        replica = next(replica for replica in replicas if replica not in self._tried_replicas)
        self._tried_replicas.add(replica)
        return replica

    def _receive_page(self, replica: int, deadline: float) -> list[LogMessage]:
        if self._stream is None:
            # A new queue drops what the previous replica had sent.
            self._events, self._waited_s = SimpleQueue(), 0.0
            call = self._connections.start_subscription(replica, self._stream_index)
            self._stream = Stream(replica, call, self._events)
        stall_timeout_s = self._connections.options.stall_timeout_s
        remaining_s = stall_timeout_s * self._timeout_factor - self._waited_s
        if remaining_s <= 0:
            raise ReplicaError("stalled", f"no recent block within stall_timeout_s {stall_timeout_s}")
        start_time = time.monotonic()
        try:
            _, response = self._events.get(timeout=max(min(remaining_s, deadline - start_time), 0))
        except Empty:
            self._waited_s += time.monotonic() - start_time
            return []
        receive_time = time.monotonic()
        if isinstance(response, ReplicaError):
            raise response
        self._stream.acknowledge_response()
        messages, timestamp_ms = verify_page(self._connections, replica, response, self._stream_index)
        # Verifying an empty page counts as waiting, since a replica could send them without pause.
        self._waited_s += (receive_time if messages else time.monotonic()) - start_time
        if timestamp_ms > max(self._timestamp_ms, 1000 * (time.time() - stall_timeout_s)):
            self._waited_s, self._timeout_factor = 0.0, 1
        if messages or timestamp_ms > self._timestamp_ms:
            self._tally.failures.clear()
        self._timestamp_ms = max(self._timestamp_ms, timestamp_ms)
        self._stream_index += len(messages)
        return messages
