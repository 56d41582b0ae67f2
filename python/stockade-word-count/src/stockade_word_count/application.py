"""The gRPC service `stockade.v1.Application`, which the replica calls."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
from google.protobuf.message import Message
from stockade_service import service_pb2 as proto

from .digests import DigestExchange
from .state import WordCounts

CHUNK_BYTES = 1 << 20


class Application:
    def __init__(self, counts: WordCounts, digests: DigestExchange | None) -> None:
        self._counts = counts
        self._digests = digests

    def get_applied_height(self, request: proto.AppliedHeightRequest, _context: object) -> proto.AppliedHeightResponse:
        group_id = self._counts.bind_group(request.group_id)
        return proto.AppliedHeightResponse(height=self._counts.get_height(), group_id=group_id)

    def admit_messages(self, request: proto.AdmitMessagesRequest, _context: object) -> proto.AdmitMessagesResponse:
        empty_indexes = [index for index, message in enumerate(request.messages) if not message.payload.split()]
        return proto.AdmitMessagesResponse(rejections=dict.fromkeys(empty_indexes, "payload has no word"))

    def apply_block(self, block: proto.ServiceBlock, _context: object) -> proto.ApplyBlockResponse:
        # A hostile member can order any payload, so decoding must not fail.
        words = (word.decode(errors="replace") for message in block.messages for word in message.payload.split())
        self._counts.add_words(block.height, words)
        return proto.ApplyBlockResponse()

    def create_snapshot(self, request: proto.CreateSnapshotRequest, _context: object) -> Iterator[proto.SnapshotChunk]:
        snapshot = self._counts.encode_snapshot()
        if self._digests:
            self._digests.publish_digest(request.height, snapshot)
        for start in range(0, len(snapshot), CHUNK_BYTES):
            yield proto.SnapshotChunk(data=snapshot[start : start + CHUNK_BYTES])

    def restore_snapshot(
        self, requests: Iterator[proto.RestoreSnapshotRequest], _context: object
    ) -> proto.RestoreSnapshotResponse:
        first = next(requests)
        snapshot = b"".join([first.data, *(request.data for request in requests)])
        if len(snapshot) != first.size_bytes:
            raise ValueError(f"received {len(snapshot)} bytes instead of size_bytes {first.size_bytes}")
        self._counts.restore_snapshot(first.height, snapshot)
        return proto.RestoreSnapshotResponse()

    def validate_artifact(self, artifact: proto.Artifact, _context: object) -> proto.ValidateArtifactResponse:
        is_valid = DigestExchange.is_well_formed(artifact.body)
        return proto.ValidateArtifactResponse(verdict="VERDICT_ACCEPT" if is_valid else "VERDICT_REJECT")


def encode_message(message: Message) -> bytes:
    return message.SerializeToString()


def start_server(application: Application, socket_path: Path) -> grpc.Server:
    unary = grpc.unary_unary_rpc_method_handler
    handlers: dict[str, grpc.RpcMethodHandler[Any, Any]] = {
        "GetAppliedHeight": unary(
            application.get_applied_height, proto.AppliedHeightRequest.FromString, encode_message
        ),
        "AdmitMessages": unary(application.admit_messages, proto.AdmitMessagesRequest.FromString, encode_message),
        "ApplyBlock": unary(application.apply_block, proto.ServiceBlock.FromString, encode_message),
        "ValidateArtifact": unary(application.validate_artifact, proto.Artifact.FromString, encode_message),
        "CreateSnapshot": grpc.unary_stream_rpc_method_handler(
            application.create_snapshot, proto.CreateSnapshotRequest.FromString, encode_message
        ),
        "RestoreSnapshot": grpc.stream_unary_rpc_method_handler(
            application.restore_snapshot, proto.RestoreSnapshotRequest.FromString, encode_message
        ),
    }
    # A block is one request, and can exceed the default limit of 4 MiB.
    server = grpc.server(ThreadPoolExecutor(4), options=[("grpc.max_receive_message_length", -1)])
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("stockade.v1.Application", handlers)])
    server.add_insecure_port(f"unix:{socket_path}")
    server.start()
    return server
