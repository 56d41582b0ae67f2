"""The calls that a replica makes, to one scratch instance of a service."""

from collections.abc import Iterator
from operator import methodcaller
from pathlib import Path
from typing import Any

import grpc

from .. import service_pb2 as proto

CALL_TIMEOUT_S = 30
RESTORE_CHUNK_BYTES = 1 << 20
# No real group has it, since a group id is a hash.
GROUP_ID = b"stockade-service-check".ljust(32)
SERVICE_PATH = "/stockade.v1.Application"
encode_request = methodcaller("SerializeToString")


class Instance:
    def __init__(self, socket_path: Path) -> None:
        self.socket_path = socket_path
        options = [("grpc.max_receive_message_length", -1), ("grpc.default_authority", "localhost")]
        self._channel = grpc.insecure_channel(f"unix:{socket_path}", options)

    def close(self) -> None:
        self._channel.close()

    def start_call(self, method: str, request: object) -> "grpc.Future[Any]":
        response_type = getattr(proto, f"{method.removeprefix('Get')}Response")
        call = self._channel.unary_unary(f"{SERVICE_PATH}/{method}", encode_request, response_type.FromString)
        return call.future(request, timeout=CALL_TIMEOUT_S)

    def get_applied_height(self, group_id: bytes = GROUP_ID) -> proto.AppliedHeightResponse:
        request = proto.AppliedHeightRequest(group_id=group_id, replica=0)
        response: proto.AppliedHeightResponse = self.start_call("GetAppliedHeight", request).result()
        return response

    def apply_block(self, block: proto.ServiceBlock) -> proto.ApplyBlockResponse:
        response: proto.ApplyBlockResponse = self.start_call("ApplyBlock", block).result()
        return response

    def stream_snapshot(self, height: int) -> Iterator[bytes]:
        call = self._channel.unary_stream(
            f"{SERVICE_PATH}/CreateSnapshot", encode_request, proto.SnapshotChunk.FromString
        )
        return (chunk.data for chunk in call(proto.CreateSnapshotRequest(height=height), timeout=CALL_TIMEOUT_S))

    def read_state(self) -> tuple[int, bytes]:
        """Return the applied height and its snapshot."""
        height = self.get_applied_height().height
        return height, b"".join(self.stream_snapshot(height))

    def restore_snapshot(self, height: int, data: bytes, size_bytes: int) -> None:
        requests = (
            proto.RestoreSnapshotRequest(
                height=height, size_bytes=size_bytes, data=data[start : start + RESTORE_CHUNK_BYTES]
            )
            for start in range(0, max(len(data), 1), RESTORE_CHUNK_BYTES)
        )
        self._channel.stream_unary(f"{SERVICE_PATH}/RestoreSnapshot", encode_request)(requests, timeout=CALL_TIMEOUT_S)
