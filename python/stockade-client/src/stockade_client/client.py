"""The public interface. No method returns a replica's claim about the log without verifying it."""

import os
import time
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from . import stockade_pb2 as pb
from .connections import Connections, ReplicaError
from .errors import BatchError, ConfigurationError, InvalidMessageError, StockadeError
from .group import Group
from .messages import LogMessage, Message
from .options import ClientOptions, FilePath
from .reads import query_replicas, verify_page
from .receipts import Receipt
from .submission import ChunkSubmission
from .subscription import Subscription

NONCE_BYTES = 16
MAX_CHUNK_MESSAGES = 1024
# A chunk ends with the message that reaches this size.
MAX_CHUNK_BYTES = 256 * 1024
MAX_CHUNKS_IN_FLIGHT = 16
MAX_BYTES_IN_FLIGHT = 8 * 1024 * 1024

Results = list[Receipt | StockadeError]


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if not (isinstance(value, int) and minimum <= value <= maximum):
        raise ConfigurationError(f"{name} {value!r} is not an integer from {minimum} to {maximum}")


class Client:
    """A blocking, thread-safe client of one group. It connects on first use."""

    def __init__(self, group: Group | FilePath, options: ClientOptions | None = None) -> None:
        """`group` is a `Group` or the path of a group file."""
        self.group = group if isinstance(group, Group) else Group.read_file(group)
        self._connections = Connections(self.group, options or ClientOptions())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connections.close_channels()

    def _compute_expiry(self) -> int:
        # Half of the group's maximum leaves a margin for the offset between this clock and block time.
        max_lifetime_ms = self.group.get_newest_epoch().parameters["max_lifetime_ms"]
        return int(1000 * time.time() + min(1000 * self._connections.options.lifetime_s, max_lifetime_ms / 2))

    def create_message(self, payload: bytes) -> Message:
        """Choose a random nonce and an expiry. Submitting the result any number of times saves it at most once."""
        return Message(payload, os.urandom(NONCE_BYTES), self._compute_expiry())

    def submit_message(self, message: Message | bytes, *, entry: int | None = None) -> Receipt:
        """Save one message, or a new message with the given payload. `entry` is the replica to try first."""
        if not isinstance(message, Message):
            message = self.create_message(message)
        if entry is not None and entry not in (replicas := self._connections.rank_replicas()):
            raise ConfigurationError(f"entry {entry!r} is not among the members {sorted(replicas)}")
        (result,) = ChunkSubmission(self._connections, [message], 0, entry).collect_results()
        if isinstance(result, StockadeError):
            raise result
        return result

    def submit_messages(self, messages: Iterable[Message | bytes]) -> list[Receipt]:
        """Save many messages concurrently, in any log order, and return their receipts in input order.

        The input is consumed as earlier messages are saved. After a failure no more of it is consumed, and
        `BatchError` has the result of every consumed element.
        """
        results: Results = []
        in_flight: deque[tuple[Future[Results], int]] = deque()
        has_failed = False
        input_errors: Results = []

        def submit_chunk(chunk: list[Message], rotation: int) -> Results:
            return ChunkSubmission(self._connections, chunk, rotation, None).collect_results()

        def collect_oldest_chunk() -> None:
            nonlocal has_failed
            chunk_results = in_flight.popleft()[0].result()
            has_failed = has_failed or any(isinstance(result, StockadeError) for result in chunk_results)
            results.extend(chunk_results)

        with ThreadPoolExecutor(MAX_CHUNKS_IN_FLIGHT, "stockade-submit") as executor:
            for rotation, (chunk, byte_count) in enumerate(self._split_chunks(messages, input_errors)):
                in_flight.append((executor.submit(submit_chunk, chunk, rotation), byte_count))
                while len(in_flight) >= MAX_CHUNKS_IN_FLIGHT or sum(n for _, n in in_flight) >= MAX_BYTES_IN_FLIGHT:
                    collect_oldest_chunk()
                if has_failed:
                    break
            while in_flight:
                collect_oldest_chunk()
        if has_failed or input_errors:
            raise BatchError(results + input_errors)
        return [result for result in results if isinstance(result, Receipt)]

    def _split_chunks(self, items: Iterable[Message | bytes], errors: Results) -> Iterator[tuple[list[Message], int]]:
        """Yield each chunk with its payload bytes. An invalid item ends the iteration, and is appended to `errors`."""
        chunk: list[Message] = []
        byte_count = 0
        for item in items:
            if not chunk:
                nonces, expires_at_ms = os.urandom(NONCE_BYTES * MAX_CHUNK_MESSAGES), self._compute_expiry()
            offset = NONCE_BYTES * len(chunk)
            try:
                message = (
                    item
                    if isinstance(item, Message)
                    else Message(item, nonces[offset : offset + NONCE_BYTES], expires_at_ms)
                )
            except InvalidMessageError as error:
                errors.append(error)
                break
            chunk.append(message)
            byte_count += len(message.payload)
            if len(chunk) == MAX_CHUNK_MESSAGES or byte_count >= MAX_CHUNK_BYTES:
                yield chunk, byte_count
                chunk, byte_count = [], 0
        if chunk:
            yield chunk, byte_count

    def lookup_message(self, message: Message) -> Receipt | None:
        """Return the message's receipt, or None if f + 1 members have not saved it so far.

        Raises `ExpiredError` if it never will be saved, and `PrunedError` if it can be in a deleted block.
        """
        connections = self._connections
        message_id = message.compute_id(self.group.group_id)
        request = pb.LookupRequest(message_id=message_id, expires_at_ms=message.expires_at_ms)

        def query_replica(replica: int, timeout_s: float) -> Receipt:
            response = connections.call_method(replica, "Lookup", request, pb.LookupResponse, timeout_s)
            if response.state != pb.MESSAGE_STATE_SAVED:
                raise ReplicaError("expired" if response.state == pb.MESSAGE_STATE_EXPIRED else "absent", "not saved")
            return connections.verify_receipt(replica, response.receipt, message)

        return query_replicas(connections, f"lookup of {message!r}", "expired", query_replica)

    def read_messages(self, from_index: int = 0, limit: int = 1000) -> list[LogMessage]:
        """Return `limit` consecutive messages, or fewer if f + 1 members state that the log ends earlier."""
        check_range("from_index", from_index, 0, 2**63)
        check_range("limit", limit, 1, 2**32 - 1)
        connections = self._connections
        messages: list[LogMessage] = []

        def query_replica(replica: int, timeout_s: float) -> list[LogMessage]:
            index, remaining_count = from_index + len(messages), limit - len(messages)
            request = pb.ReadRequest(from_index=index, limit=remaining_count)
            response = connections.call_method(replica, "Read", request, pb.Page, timeout_s)
            page = verify_page(connections, replica, response, index)
            if not page.messages:
                code = "behind" if index < connections.proven_message_count else "absent"
                raise ReplicaError(code, f"no message at index {index}")
            return page.messages[:remaining_count]

        while len(messages) < limit:
            page = query_replicas(connections, f"read from index {from_index + len(messages)}", "pruned", query_replica)
            if page is None:
                break
            messages += page
        return messages

    def subscribe(self, from_index: int = 0) -> Subscription:
        check_range("from_index", from_index, 0, 2**63)
        return Subscription(self._connections, from_index)

    def refresh_epochs(self) -> int:
        """Fetch newer epochs from f + 1 members, and return the newest number. Other methods do this as needed."""

        def query_replica(replica: int, timeout_s: float) -> None:
            self._connections.fetch_epochs(replica, timeout_s)
            raise ReplicaError("absent", "no newer epoch")

        query_replicas(self._connections, "epoch refresh", None, query_replica)
        return self.group.get_newest_epoch().number
