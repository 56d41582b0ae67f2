"""A streaming call whose responses a thread can await with a timeout.

Memory: two responses per open stream.
"""

import threading
import time
from collections.abc import Iterable, Iterator
from queue import Queue
from typing import Any, Protocol

import grpc

from .channels import Channel
from .failures import ReplicaError, convert_error
from .signed_answers import SignatureRequest

HEARTBEAT_HEADER = ("stockade-heartbeat", "1")
Events = Queue[tuple["Stream", Any]]


class StreamCall(Protocol):
    def __iter__(self) -> Iterator[Any]: ...
    def cancel(self) -> bool: ...
    def initial_metadata(self) -> Iterable[Any] | None: ...


class Stream:
    """Puts a call's responses, and finally a `ReplicaError`, on `events`, so that a thread can wait with a timeout."""

    def __init__(
        self, replica: int, channel: Channel, call: StreamCall, events: Events, signer: SignatureRequest | None = None
    ) -> None:
        self.replica, self.signer = replica, signer
        # When the newest response arrived. The next one replaces it only after `acknowledge_response`.
        self.received_at = 0.0
        # Whether the response headers have arrived, or the call has ended.
        self.is_open = False
        self.started_at = time.monotonic()
        self._has_heartbeats = False
        self._channel, self._call = channel, call
        self._credit = threading.Semaphore(1)
        self._is_cancelled = False
        threading.Thread(target=self._forward_responses, args=(events,), name="stockade-stream", daemon=True).start()

    def _forward_responses(self, events: Events) -> None:
        try:
            headers = [tuple(header) for header in self._call.initial_metadata() or ()]
            if headers:
                self._channel.record_arrival()
            self._has_heartbeats = HEARTBEAT_HEADER in headers
            self.is_open = True
            for response in self._call:
                self._channel.record_arrival()
                self._credit.acquire()
                if self._is_cancelled:
                    return
                self.received_at = time.monotonic()
                events.put((self, response))
            events.put((self, ReplicaError("stream_ended", "the replica ended the stream")))
        except grpc.RpcError as error:
            self._channel.record_error(error)
            events.put((self, convert_error(error)))

    def check_silence(self) -> bool:
        """Return whether the headers or a heartbeat are overdue. The channel is then replaced before its next call."""
        if self.is_open and not self._has_heartbeats:
            return False
        if (start := self._channel.find_silence_start(self.started_at)) is not None:
            self._channel.unanswered_since = start
        return start is not None

    def acknowledge_response(self) -> None:
        self._credit.release()

    def cancel_call(self) -> None:
        self._is_cancelled = True
        self._call.cancel()
        self._credit.release()
