"""The gRPC service `stockade.v1.Application`, which the replica calls."""

import contextlib
import fcntl
import itertools
import logging
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from operator import methodcaller
from pathlib import Path
from typing import Any

import grpc

from . import service_pb2 as proto
from .service import INITIAL_VERSION, Message, RejectionError, Service
from .state import MAX_QUERY_COUNT, MAX_RESULT_BYTES, State

CHUNK_BYTES = 1 << 20
# One each for the state, admission and a snapshot that is being read, and one for a replica that has restarted.
THREAD_COUNT = 4 + MAX_QUERY_COUNT
# Each SQLite call of a block releases the GIL, and then waits this long for a thread that runs Python code.
GIL_SWITCH_INTERVAL_S = 1e-4


def format_rejection(error: Exception) -> str:
    """The text may quote a payload, so it may be long or hold a surrogate, which a protobuf string refuses."""
    return str(error).encode(errors="replace")[:MAX_RESULT_BYTES].decode(errors="ignore")


@contextlib.contextmanager
def lock_path(path: Path) -> Iterator[None]:
    with open(f"{path.resolve()}.lock", "w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OSError(f"another service process uses {path}; stop it first") from None
        yield


class Application:
    def __init__(self, service: Service, database_path: Path) -> None:
        self._service = service
        self.has_queries = type(service).answer_query is not Service.answer_query
        self._state = State(service, database_path)
        # A restored snapshot is staged beside the database, because the default temporary directory may be in memory.
        self._directory = database_path.parent
        # Each connection starts with GetAppliedHeight, which sets it.
        self._group_id = b""

    def get_applied_height(self, request: proto.AppliedHeightRequest, _context: object) -> proto.AppliedHeightResponse:
        height, self._group_id = self._state.bind_group(request.group_id)
        if request.HasField("replica"):
            self._service.record_replica(request.replica)
        return proto.AppliedHeightResponse(
            height=height,
            group_id=self._group_id,
            repeatable_block_count=self._state.count_repeatable_blocks(),
            runtime_version=self._state.describe_runtime(),
            supported_versions=self._service.supported_versions,
        )

    def _record_versions(self, request: proto.AdmitMessagesRequest | proto.QueryStateRequest) -> None:
        self._service.record_first_header_version(request.first_header_version)
        self._service.record_service_version(request.service_version or INITIAL_VERSION)

    def admit_messages(self, request: proto.AdmitMessagesRequest, _context: object) -> proto.AdmitMessagesResponse:
        self._record_versions(request)
        rejections = {}
        for index, message in enumerate(request.messages):
            try:
                self._service.admit_payload(self._group_id, message.payload)
            except RejectionError as error:
                rejections[index] = format_rejection(error)
            except Exception as error:
                # A failed call would refuse the other clients' messages too.
                logging.getLogger(__name__).exception("admit_payload failed")
                rejections[index] = f"the service's admit_payload raised {type(error).__name__}"
        return proto.AdmitMessagesResponse(rejections=rejections)

    def apply_block(self, block: proto.ServiceBlock, _context: object) -> proto.ApplyBlockResponse:
        members = {member.replica: member.public_key for member in block.members} if block.messages else {}
        messages = [
            Message(
                self._group_id,
                index,
                entry.message_id,
                entry.payload,
                block.timestamp_ms,
                entry.entry_replica,
                entry.nonce,
                entry.expires_at_ms,
                block.service_version or INITIAL_VERSION,
                block.epoch,
                members,
            )
            for index, entry in enumerate(block.messages, block.first_index)
        ]
        return proto.ApplyBlockResponse(**self._state.apply_block(block.height, messages)._asdict())

    def query_state(self, request: proto.QueryStateRequest, context: grpc.ServicerContext) -> proto.QueryStateResponse:
        self._record_versions(request)
        try:
            return proto.QueryStateResponse(result=self._state.answer_query(request.query, context.is_active))
        except RejectionError as error:
            return proto.QueryStateResponse(rejection=format_rejection(error))

    def create_snapshot(self, _request: proto.CreateSnapshotRequest, _context: object) -> Iterator[proto.SnapshotChunk]:
        lines = self._state.stream_snapshot()
        # The replica applies no block until the first chunk.
        yield proto.SnapshotChunk(data=next(lines))
        pending = bytearray()
        for line in lines:
            pending += line
            while len(pending) >= CHUNK_BYTES:
                yield proto.SnapshotChunk(data=bytes(pending[:CHUNK_BYTES]))
                del pending[:CHUNK_BYTES]
        yield proto.SnapshotChunk(data=bytes(pending))

    def restore_snapshot(
        self, requests: Iterator[proto.RestoreSnapshotRequest], _context: object
    ) -> proto.RestoreSnapshotResponse:
        first = next(requests)
        with tempfile.TemporaryFile(dir=self._directory) as snapshot:
            snapshot.writelines(request.data for request in itertools.chain([first], requests))
            if snapshot.tell() != first.size_bytes:
                raise ValueError(f"received {snapshot.tell()} bytes instead of size_bytes {first.size_bytes}")
            snapshot.seek(0)
            self._state.restore_snapshot(first.height, snapshot)
        return proto.RestoreSnapshotResponse()


def run_service(service: Service, socket_path: Path, database_path: Path) -> None:
    """Serve the replica whose `service.socket_path` is `socket_path`, until the process is interrupted or ended.

    The database is created if it does not exist. Deleting it resets the service, which the replica then refills.
    It lowers `sys.getswitchinterval()`, so that a CPU-bound query does not starve the blocks.
    Raises `OSError` if another service process uses either path, and `SchemaMismatchError` if `schema` was edited.
    """
    with lock_path(socket_path), lock_path(database_path):
        serve_replica(service, socket_path, database_path)


def serve_replica(service: Service, socket_path: Path, database_path: Path) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    server = start_server(Application(service, database_path), socket_path)
    with contextlib.suppress(KeyboardInterrupt):
        server.wait_for_termination()
    server.stop(grace=None)


def start_server(application: Application, socket_path: Path) -> grpc.Server:
    encode, unary = methodcaller("SerializeToString"), grpc.unary_unary_rpc_method_handler
    handlers: dict[str, grpc.RpcMethodHandler[Any, Any]] = {
        "GetAppliedHeight": unary(application.get_applied_height, proto.AppliedHeightRequest.FromString, encode),
        "AdmitMessages": unary(application.admit_messages, proto.AdmitMessagesRequest.FromString, encode),
        "ApplyBlock": unary(application.apply_block, proto.ServiceBlock.FromString, encode),
        "CreateSnapshot": grpc.unary_stream_rpc_method_handler(
            application.create_snapshot, proto.CreateSnapshotRequest.FromString, encode
        ),
        "RestoreSnapshot": grpc.stream_unary_rpc_method_handler(
            application.restore_snapshot, proto.RestoreSnapshotRequest.FromString, encode
        ),
    }
    if application.has_queries:
        handlers["QueryState"] = unary(application.query_state, proto.QueryStateRequest.FromString, encode)
    # A block is one request, and can exceed the default limit of 4 MiB.
    server = grpc.server(ThreadPoolExecutor(THREAD_COUNT), options=[("grpc.max_receive_message_length", -1)])
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("stockade.v1.Application", handlers)])
    server.add_insecure_port(f"unix:{socket_path}")
    server.start()
    return server
