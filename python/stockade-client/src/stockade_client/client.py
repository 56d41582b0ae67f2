"""The public interface. No method returns a replica's claim about the log without verifying it."""

import os
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count
from typing import Self, TypeVar

from .chunks import NONCE_BYTES, Chunk, ChunkWindow, Results
from .connections import RETRY_DELAY_S, Connections, LogPosition
from .epochs import MAX_INDEX, EpochChecker, get_local_time
from .errors import (
    BatchError,
    ConfigurationError,
    HistoryReplacedError,
    InvalidMessageError,
    InvalidQueryError,
    NotFoundError,
    PrunedError,
    StockadeError,
    UnavailableError,
)
from .group import Group, decode_block_proof
from .messages import LogMessage, Message
from .options import ClientOptions, FilePath
from .queries import Query, QueryRun
from .reads import LogEndQuery, LookupQuery, PageQuery, confirm_block
from .receipts import Receipt
from .result_proofs import MAX_RESULT_BYTES, ProvenResult
from .result_verifier import ResultVerifier
from .results import ResultReader
from .services import QueryResult, StateQuery, SupportQuery
from .submission import ChunkSubmission
from .subscription import Subscription
from .workers import start_job

T = TypeVar("T")
Claim = TypeVar("Claim")


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if not (isinstance(value, int) and minimum <= value <= maximum):
        raise ConfigurationError(f"{name} {value!r} is not an integer from {minimum} to {maximum}")


def check_query(query: bytes) -> None:
    if not isinstance(query, bytes):
        raise InvalidQueryError(f"query must be bytes, not {type(query).__name__}")


def get_index(receipt: Receipt | int) -> int:
    index = receipt.index if isinstance(receipt, Receipt) else receipt
    check_range("index", index, 0, 2**63)
    return index


def describe_replaced_index(index: int) -> HistoryReplacedError:
    return HistoryReplacedError(f"a recovery of the group may have given index {index} to another message")


def check_result(receipt: Receipt | int, proven: ProvenResult) -> ProvenResult:
    if isinstance(receipt, Receipt) and receipt._block.summary.digest != proven._tree.proof.summary.digest:
        raise describe_replaced_index(proven.index)
    if len(proven.result) > MAX_RESULT_BYTES:
        raise InvalidQueryError(f"the result of index {proven.index} exceeds the limit of {MAX_RESULT_BYTES} bytes")
    return proven


class Client:
    """A blocking, thread-safe client of one group. It connects on first use."""

    def __init__(self, group: Group | FilePath, options: ClientOptions | None = None) -> None:
        """`group` is a `Group` or the path of a group file."""
        self.group = group if isinstance(group, Group) else Group.read_file(group)
        self._connections = Connections(self.group, options or ClientOptions())
        self._checker = EpochChecker(self._connections)
        self._verifier = ResultVerifier(self._connections, self._checker)
        self._results = ResultReader(self._connections, self._checker, self._verifier)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connections.close_channels()

    def _compute_expiry(self) -> int:
        # Half of the group's maximum leaves a margin for the offset between this clock and block time.
        max_lifetime_ms = self.group.get_newest_epoch().parameters["max_lifetime_ms"]
        lifetime_ms = int(min(1000 * self._connections.options.lifetime_s, max_lifetime_ms / 2))
        return self._connections.estimate_block_time_ms() + lifetime_ms

    def create_message(self, payload: bytes) -> Message:
        """Choose a random nonce and an expiry. Submitting the result any number of times saves it at most once.

        Until a member has answered, it asks for the current `max_lifetime_ms`, for at most `hedge_delay_s`.
        """
        self._checker.load_parameters()
        return self._create_message(payload)

    def _create_message(self, payload: bytes) -> Message:
        nonce = os.urandom(NONCE_BYTES)
        self._checker.block_clock.record_created_nonce(nonce, get_local_time())
        return Message(payload, nonce, self._compute_expiry())

    def submit_message(self, message: Message | bytes, *, entry: int | None = None) -> Receipt:
        """Save one message, or a new message with the given payload. `entry` is the replica to try first.

        While the client avoids `entry`, another member gets the message, and `entry` a copy if it answers normally.
        """
        if not isinstance(message, Message):
            message = self.create_message(message)
        if entry is not None and entry not in (replicas := self._connections.rank_replicas()):
            raise ConfigurationError(f"entry {entry!r} is not among the members {sorted(replicas)}")
        (result,) = ChunkSubmission(self._connections, self._checker, [message], 0, entry).collect_results()
        if isinstance(result, StockadeError):
            raise result
        return result

    def submit_messages(self, messages: Iterable[Message | bytes]) -> list[Receipt]:
        """Save many messages concurrently, in any log order, and return their receipts in input order.

        The input is consumed as earlier messages are saved. After a failure no more of it is consumed, and
        `BatchError` has the result of every consumed element. An exception of the input becomes its `__cause__`.
        """
        self._checker.load_parameters()
        results: Results = []
        in_flight: deque[Chunk] = deque()
        window = ChunkWindow(self._connections.options.hedge_delay_s)
        has_failed = False
        iteration_error: Exception | None = None
        invalid_item_errors: Results = []

        def read_input() -> Iterator[Message | bytes]:
            nonlocal iteration_error
            iterator = iter(messages)
            try:
                # Unlike `yield from`, this does not close the caller's generator after a failure.
                for item in iterator:  # noqa: UP028
                    yield item
            except Exception as error:
                iteration_error = error

        def submit_chunk(rotation: int, chunk_messages: list[Message]) -> Results:
            return ChunkSubmission(self._connections, self._checker, chunk_messages, rotation, None).collect_results()

        def collect_oldest_chunk() -> None:
            nonlocal has_failed
            chunk = in_flight.popleft()
            chunk_results = chunk.results.result()
            window.record_chunk(chunk)
            has_failed = has_failed or any(isinstance(result, StockadeError) for result in chunk_results)
            results.extend(chunk_results)

        rotations = count()
        for item in read_input():
            try:
                if not (in_flight and in_flight[-1].append_item(item)):
                    first = item if isinstance(item, Message) else self._create_message(item)
                    in_flight.append(Chunk(first, self._compute_expiry(), window.get_chunk_limit_bytes()))
                    in_flight[-1].start_submission(partial(submit_chunk, next(rotations)))
                elif not in_flight[-1].closed.is_set():
                    continue
            except InvalidMessageError as error:
                invalid_item_errors.append(error)
                break
            while in_flight and (in_flight[0].results.done() or window.is_full(in_flight)):
                collect_oldest_chunk()
            if has_failed:
                break
        if in_flight:
            in_flight[-1].closed.set()
        while in_flight:
            collect_oldest_chunk()
        if has_failed or invalid_item_errors or iteration_error is not None:
            raise BatchError(results + invalid_item_errors, iteration_error) from iteration_error
        return [result for result in results if isinstance(result, Receipt)]

    def _run_query(self, query: Query[T, Claim], rotation: int = 0, deadline: float | None = None) -> T:
        return QueryRun(self._connections, self._checker, query, rotation, deadline).collect_result()

    def lookup_message(self, message: Message) -> Receipt | None:
        """Return the message's receipt, or None if a quorum of members has not saved it so far.

        Raises `ExpiredError` if it never will be saved, and `PrunedError` if it can be in a deleted block.
        """
        return self._run_query(LookupQuery(self.group.group_id, message))

    def read_messages(self, from_index: int = 0, limit: int = 1000, *, results: bool = False) -> list[LogMessage]:
        """Return `limit` consecutive messages, or fewer if a quorum states that the log ends earlier.

        With `results`, it waits for the service, and each message has its proven `result`.
        """
        check_range("from_index", from_index, 0, 2**63)
        check_range("limit", limit, 1, 2**32 - 1)
        verifier, deadline = self._verifier if results else None, time.monotonic() + self._connections.options.timeout_s
        while (messages := self._read_pages(from_index, limit, verifier, deadline)) is None:
            pass
        return messages

    def _read_pages(
        self, from_index: int, limit: int, verifier: ResultVerifier | None, deadline: float
    ) -> list[LogMessage] | None:
        """Return None if a recovery follows the first page, since the pages could be of two histories."""
        messages: list[LogMessage] = []
        end_index, recovery = MAX_INDEX, self.group.last_recovery

        def find_end_index() -> None:
            nonlocal end_index
            with suppress(StockadeError):
                end_index = self._run_query(LogEndQuery())

        # Each page is from another replica, so one that sends short pages slowly cannot hold the whole read.
        for rotation in count():
            if rotation == 2:
                # A log that grows during each read barrier never yields an empty page.
                start_job(find_end_index)
            query = PageQuery(from_index + len(messages), limit - len(messages), verifier)
            page = self._run_query(query, rotation, deadline)
            if self.group.last_recovery != recovery:
                return None
            messages += page
            if not page or len(messages) == limit or from_index + len(messages) >= end_index:
                break
        return messages

    def subscribe(self, from_index: int = 0, *, results: bool = False) -> Subscription:
        """Follow the log. With `results`, a message is returned once it has its proven `result`."""
        check_range("from_index", from_index, 0, 2**63)
        return Subscription(self._connections, self._checker, from_index, self._verifier if results else None)

    def wait_for_result(self, receipt: Receipt | int) -> bytes:
        """Return what the service answered to the message with this receipt or index, once any member proves it."""
        return self.wait_for_proven_result(receipt).result

    def wait_for_proven_result(self, receipt: Receipt | int, *, needs_quorum: bool = False) -> ProvenResult:
        """Like `wait_for_result`, with the proof. With `needs_quorum`, it waits for one that a quorum has signed."""
        summary_digest = receipt._block.summary.digest if isinstance(receipt, Receipt) else None
        with self._explain_lacking_result([receipt]):
            proven = self._results.wait_for_result(get_index(receipt), summary_digest, needs_quorum)
            return check_result(receipt, proven)

    def wait_for_proven_results(self, receipts: Iterable[Receipt | int]) -> list[ProvenResult]:
        """Return the results of many messages in input order, with one call per few thousand."""
        receipts = list(receipts)
        indexes = [get_index(receipt) for receipt in receipts]
        verified_blocks = {receipt._block.summary.digest for receipt in receipts if isinstance(receipt, Receipt)}
        with self._explain_lacking_result(receipts):
            results = self._results.wait_for_results(sorted(set(indexes)), verified_blocks)
        results_by_index = {result.index: result for result in results}
        return [
            check_result(receipt, results_by_index[index]) for receipt, index in zip(receipts, indexes, strict=True)
        ]

    @contextmanager
    def _explain_lacking_result(self, receipts: list[Receipt | int]) -> Iterator[None]:
        """Replace the error if a recovery has abandoned the newest of `receipts`, whose index may be unused since."""
        try:
            yield
        except (NotFoundError, PrunedError, UnavailableError) as error:
            if newest := max((item for item in receipts if isinstance(item, Receipt)), key=get_index, default=None):
                certificate = decode_block_proof(newest._block.block_proof)[1]
                position = LogPosition(certificate.epoch, newest._block.summary)
                if self.group.may_be_abandoned(certificate) and not confirm_block(
                    self._connections, self._checker, position
                ):
                    raise describe_replaced_index(newest.index) from error
            raise

    def query_service(self, query: bytes, min_height: int | None = None) -> QueryResult:
        """Read the service's state at `min_height` or later, once f + 1 members agree.

        The default is the highest block that this client has verified, so the answer reflects its own messages.
        """
        check_query(query)
        is_default_height = min_height is None
        if min_height is None:
            summary = self._connections.newest_summary
            min_height = summary.height if summary else 0
        check_range("min_height", min_height, 0, 2**63)
        state_query = StateQuery(query, min_height, is_default_height)
        try:
            return self._run_query(state_query)
        finally:
            state_query.release_permit()

    def is_query_supported(self, query: bytes) -> bool:
        """Return whether every member's service accepts `query`, which one of an earlier release would reject.

        One silent or hostile member makes it false. It fails without the answers of all but f.
        """
        check_query(query)
        return self._run_query(SupportQuery(query))

    def refresh_epochs(self) -> int:
        """Fetch the epochs that the reachable members know, and return the newest number."""
        epoch = self.group.get_newest_epoch()
        self._checker.confirm_epoch(0, time.monotonic() + self._connections.options.timeout_s + RETRY_DELAY_S)
        # `unavailable` states that the replica knows no later epoch.
        failure_count = sum(error.code != "unavailable" for error in self._checker.failures.values())
        if self.group.get_newest_epoch() is epoch and failure_count == len(epoch.members):
            raise self._connections.describe_misconfiguration("epoch refresh", self._checker.failures)
        return self.group.get_newest_epoch().number
