"""The rules of the contract that calls can show. A passed check is a test, and no proof.

Invariant: it sends a block only to an instance that started at height 0, and has no other group.
Memory: the blocks that it sends, about 6 MiB besides the sample payloads, and a few snapshots.
"""

import contextlib
import functools
import hashlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import grpc

from .. import service_pb2 as proto
from .instance import GROUP_ID, Instance

MAX_RESULT_BYTES = 64 << 10
MAX_CHUNK_BYTES = 4_000_000
MAX_PAYLOAD_BYTES = 1 << 20
MAX_REPEATED_BLOCK_COUNT = 64
CONCURRENT_ROUND_COUNT, CONCURRENT_CALL_COUNT = 20, 4
MEMBER_COUNT = 4
START_TIMESTAMP_MS = 1_700_000_000_000
HOSTILE_PAYLOADS = [b"", b"\0", b"\xff\xfe\xed\xa0\xbd", b"'\"; --", b"[" * 100_000, b"9" * 5000, bytes(range(256))]
# These show that a call has no answer, and not that the service has refused it.
TRANSPORT_CODES = (grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.CANCELLED)
MEMBERS = [proto.ServiceMember(replica=replica, public_key=bytes([replica]) * 32) for replica in range(MEMBER_COUNT)]


class Report(NamedTuple):
    name: str
    status: Literal["passed", "failed", "skipped"]
    # The rule, or the cause of another status than "passed".
    detail: str


class ViolationError(Exception):
    pass


class NotApplicableError(Exception):
    pass


def require_condition(is_met: bool, violation: str) -> None:
    if not is_met:
        raise ViolationError(violation)


def get_response(call: "grpc.Future[Any]") -> Any:
    """Return None if the service has refused the call."""
    try:
        return call.result()
    except grpc.RpcError as error:
        if error.code() in TRANSPORT_CODES:
            raise
        return None


class Checker:
    """The methods `check_*` run in the order of their definition. Each has its rule as its docstring."""

    def __init__(self, instance: Instance, second_instance: Instance | None, payloads: Sequence[bytes]) -> None:
        self._instance, self._second_instance, self._payloads = instance, second_instance, payloads
        # The applied blocks, from height 1.
        self._history: list[tuple[proto.ServiceBlock, proto.ApplyBlockResponse]] = []
        # An early state, from which the history is replayed.
        self._first_state = 0, b""

    @functools.cached_property
    def _newest_version(self) -> int:
        return max(self._instance.get_applied_height().supported_versions, default=1)

    def _create_block(self, payloads: Sequence[bytes]) -> proto.ServiceBlock:
        height, first_index = len(self._history) + 1, sum(len(block.messages) for block, _ in self._history)
        timestamp_ms = START_TIMESTAMP_MS + 1000 * height
        messages = [
            proto.ServiceMessage(
                message_id=hashlib.sha256(b"%d" % index).digest(),
                payload=payload,
                nonce=index.to_bytes(16),
                expires_at_ms=timestamp_ms + 60_000,
                entry_replica=index % MEMBER_COUNT,
            )
            for index, payload in enumerate(payloads, first_index)
        ]
        return proto.ServiceBlock(
            height=height,
            timestamp_ms=timestamp_ms,
            first_index=first_index,
            messages=messages,
            service_version=self._newest_version,
            members=MEMBERS,
        )

    def _apply_payloads(self, payloads: Sequence[bytes]) -> None:
        block = self._create_block(payloads)
        self._record_block(block, self._instance.apply_block(block))

    def _record_block(self, block: proto.ServiceBlock, response: proto.ApplyBlockResponse) -> None:
        self._history.append((block, response))
        height, result_count = self._instance.get_applied_height().height, len(response.results)
        require_condition(height == block.height, f"the applied height is {height} after block {block.height}")
        message_count = len(block.messages)
        require_condition(result_count in (0, message_count), f"{message_count} messages have {result_count} results")
        size_bytes = max(map(len, response.results), default=0)
        require_condition(size_bytes <= MAX_RESULT_BYTES, f"a result has {size_bytes} bytes, over {MAX_RESULT_BYTES}")

    def _require_state(self, expected: tuple[int, bytes], cause: str) -> None:
        require_condition(self._instance.read_state() == expected, f"{cause} changed the height or the snapshot")

    def check_stored_group(self) -> None:
        """The service reports its first group, or none."""
        expected = self._instance.get_applied_height().group_id
        actual = self._instance.get_applied_height(group_id=bytes(32)).group_id
        require_condition(actual == expected, "GetAppliedHeight of another group replaced the stored group_id")

    def check_block(self) -> None:
        """A block advances the height, and has no result or one of at most 64 KiB per message."""
        self._apply_payloads([])
        self._apply_payloads(self._payloads)
        self._first_state = self._instance.read_state()

    def check_stable_snapshot(self) -> None:
        """A state has one snapshot, in chunks of at most 4,000,000 bytes."""
        height, snapshot = self._instance.read_state()
        chunks = list(self._instance.stream_snapshot(height))
        require_condition(b"".join(chunks) == snapshot, f"two snapshots at height {height} differ")
        size_bytes = max(map(len, chunks), default=0)
        require_condition(size_bytes <= MAX_CHUNK_BYTES, f"a chunk has {size_bytes} bytes, over {MAX_CHUNK_BYTES}")

    def check_repeated_block(self) -> None:
        """A block that is sent twice changes nothing. It is refused, or repeatable and has the same response."""
        # A shorter history would not show how many blocks the service can repeat.
        while len(self._history) <= MAX_REPEATED_BLOCK_COUNT:
            self._apply_payloads(self._payloads)
        expected_state = self._instance.read_state()
        repeatable_count = self._instance.get_applied_height().repeatable_block_count
        for age, (block, expected) in enumerate(reversed(self._history[-MAX_REPEATED_BLOCK_COUNT:])):
            response = get_response(self._instance.start_call("ApplyBlock", block))
            self._require_state(expected_state, f"the second ApplyBlock of height {block.height}")
            if age < repeatable_count:
                require_condition(response == expected, f"repeatable block {block.height} got another response")
            else:
                require_condition(response is None, f"the second ApplyBlock of height {block.height} was not refused")

    def check_concurrent_block(self) -> None:
        """Of concurrent calls with one block, only one applies it."""
        for _ in range(CONCURRENT_ROUND_COUNT):
            block = self._create_block(self._payloads)
            calls = [self._instance.start_call("ApplyBlock", block) for _ in range(CONCURRENT_CALL_COUNT)]
            responses = [response for call in calls if (response := get_response(call)) is not None]
            require_condition(bool(responses), f"all {len(calls)} calls of height {block.height} were refused")
            self._record_block(block, responses[0])
            is_repeatable = self._instance.get_applied_height().repeatable_block_count > 0
            require_condition(
                len(responses) == 1 or (is_repeatable and all(response == responses[0] for response in responses)),
                f"{len(responses)} of {len(calls)} concurrent calls applied block {block.height}",
            )

    def check_skipped_height(self) -> None:
        """A block above the next height is refused."""
        expected_state, block = self._instance.read_state(), self._create_block(self._payloads)
        block.height += 1
        response = get_response(self._instance.start_call("ApplyBlock", block))
        require_condition(response is None, f"block {block.height} was applied at height {expected_state[0]}")
        self._require_state(expected_state, "a refused block")

    def check_hostile_payloads(self) -> None:
        """No payload fails its block."""
        self._apply_payloads([*HOSTILE_PAYLOADS, *(payload[: len(payload) // 2] for payload in self._payloads)])

    def check_large_block(self) -> None:
        """A block can exceed gRPC's default limit of 4 MiB."""
        self._apply_payloads([b"x" * MAX_PAYLOAD_BYTES] * 5)

    def check_captured_snapshot(self) -> None:
        """A snapshot has the state at its first chunk, although blocks follow."""
        height, expected = self._instance.read_state()
        chunks = self._instance.stream_snapshot(height)
        first_chunk = next(chunks, b"")
        self._apply_payloads(self._payloads)
        require_condition(first_chunk + b"".join(chunks) == expected, f"block {height + 1} changed a running snapshot")

    def _call_optional_method(self, method: str, requests: Sequence[object]) -> None:
        expected_state = self._instance.read_state()
        try:
            for request in requests:
                self._instance.start_call(method, request).result()
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNIMPLEMENTED:
                raise
            raise NotApplicableError(f"the service has no {method}") from None
        self._require_state(expected_state, method)

    def check_admission(self) -> None:
        """No payload fails an admission, and an admission changes nothing."""
        messages = self._create_block([*self._payloads, *HOSTILE_PAYLOADS]).messages
        request = proto.AdmitMessagesRequest(messages=messages, service_version=self._newest_version)
        self._call_optional_method("AdmitMessages", [request])

    def check_query(self) -> None:
        """A malformed query gets an answer or a rejection, and a query changes nothing."""
        queries = [payload[: 64 << 10] for payload in [*self._payloads, *HOSTILE_PAYLOADS]]
        requests = [proto.QueryStateRequest(query=query, service_version=self._newest_version) for query in queries]
        self._call_optional_method("QueryState", requests)

    def check_truncated_snapshot(self) -> None:
        """A restore that receives less than size_bytes keeps the state."""
        height, snapshot = expected_state = self._instance.read_state()
        with contextlib.suppress(grpc.RpcError):
            self._instance.restore_snapshot(height + 1, snapshot, len(snapshot) + 1)
        self._require_state(expected_state, "a truncated RestoreSnapshot")

    def check_second_instance(self) -> None:
        """An instance that restores an early snapshot and applies the later blocks gives the same answers."""
        if (second_instance := self._second_instance) is None:
            raise NotApplicableError("it needs --second-socket")
        self._replay_history(second_instance)

    def check_missed_results(self) -> None:
        """A service with results repeats its newest 64 blocks, or restores a snapshot below its height."""
        if not any(response.results for _, response in self._history):
            raise NotApplicableError("the service has no results")
        repeatable_count = self._instance.get_applied_height().repeatable_block_count
        if repeatable_count < MAX_REPEATED_BLOCK_COUNT:
            self._replay_history(self._instance)

    def _replay_history(self, instance: Instance) -> None:
        (height, snapshot), expected_state = self._first_state, self._instance.read_state()
        instance.restore_snapshot(height, snapshot, len(snapshot))
        require_condition(instance.read_state() == self._first_state, "the restored state has other bytes")
        for block, expected in self._history[height:]:
            response = instance.apply_block(block)
            require_condition(response == expected, f"block {block.height} has other results or another digest")
        require_condition(instance.read_state() == expected_state, "the last snapshots differ")

    def run_checks(self) -> list[Report]:
        """A violation can leave the instance at an unexpected height, so it ends the checks."""
        reports: list[Report] = []
        for name in (name for name in vars(Checker) if name.startswith("check_")):
            if any(report.status == "failed" for report in reports):
                reports.append(Report(name.removeprefix("check_"), "skipped", "an earlier check failed"))
            else:
                reports.append(run_check(name.removeprefix("check_"), getattr(self, name)))
        return reports


def run_check(name: str, check: Callable[[], None]) -> Report:
    rule = check.__doc__ or ""
    try:
        check()
    except NotApplicableError as error:
        return Report(name, "skipped", str(error))
    except ViolationError as error:
        return Report(name, "failed", f"{error}. {rule}")
    except grpc.RpcError as error:
        return Report(name, "failed", f"a call failed with {error.code().name}: {error.details()}. {rule}")
    return Report(name, "passed", rule)


def connect_instance(socket_path: Path, instances: contextlib.ExitStack) -> Instance:
    instance = instances.enter_context(contextlib.closing(Instance(socket_path)))
    try:
        response = instance.get_applied_height()
    except grpc.RpcError as error:
        raise ValueError(f"GetAppliedHeight at {socket_path} failed: {error.details()}") from None
    if response.height != 0 or response.group_id not in (b"", GROUP_ID):
        raise ValueError(
            f"the service at {socket_path} has height {response.height} or belongs to a group. "
            "The check changes its state, so start a scratch instance with an empty state"
        )
    return instance


def check_service(socket_path: Path, second_socket_path: Path | None, payloads: Sequence[bytes]) -> list[Report]:
    """`payloads` are valid messages. Raises `ValueError` unless each socket has a service with an empty state."""
    if second_socket_path and second_socket_path.resolve() == socket_path.resolve():
        raise ValueError(f"--second-socket {second_socket_path} must be another instance than --socket")
    with contextlib.ExitStack() as instances:
        instance = connect_instance(socket_path, instances)
        second_instance = connect_instance(second_socket_path, instances) if second_socket_path else None
        return Checker(instance, second_instance, payloads).run_checks()
