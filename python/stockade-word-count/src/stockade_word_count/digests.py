"""An artifact kind: each replica gossips the digest of its newest snapshot, so that a divergent state is noticed."""

import hashlib
import logging
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import grpc
from stockade_service import service_pb2 as proto

BODY = struct.Struct("<Q32s")
KIND = proto.ArtifactKind(id=1, max_bytes=BODY.size, slot_count=1, bytes_per_s=16_384)
RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


class DigestExchange:
    def __init__(self, socket_path: Path) -> None:
        # gRPC would otherwise send the path as the HTTP/2 authority, which is not valid.
        options = [("grpc.default_authority", "localhost"), ("grpc.max_reconnect_backoff_ms", 1000)]
        self._channel = grpc.insecure_channel(f"unix:{socket_path}", options)
        self._own_body: bytes | None = None

    @staticmethod
    def is_well_formed(body: bytes) -> bool:
        return len(body) == BODY.size

    def _call_replica(self, name: str, request: proto.RegisterKindsRequest | proto.PublishRequest) -> None:
        call: grpc.UnaryUnaryMultiCallable[bytes, proto.ArtifactsResponse] = self._channel.unary_unary(
            f"/stockade.v1.Artifacts/{name}", None, proto.ArtifactsResponse.FromString
        )
        call(request.SerializeToString(), timeout=5)

    def publish_digest(self, height: int, snapshot: bytes) -> None:
        self._own_body = BODY.pack(height, hashlib.sha256(snapshot).digest())
        try:
            self._call_replica("Publish", proto.PublishRequest(kind=KIND.id, slot=0, body=self._own_body))
        except grpc.RpcError as error:
            logger.warning("cannot publish the digest of height %d: %s", height, error.details())

    def subscribe_artifacts(self) -> Iterator[proto.Artifact]:
        self._call_replica("RegisterKinds", proto.RegisterKindsRequest(kinds=[KIND]))
        subscribe = self._channel.unary_stream(
            "/stockade.v1.Artifacts/SubscribeArtifacts",
            proto.SubscribeArtifactsRequest.SerializeToString,
            proto.Artifact.FromString,
        )
        yield from subscribe(proto.SubscribeArtifactsRequest(kind=KIND.id))

    def compare_digests(self) -> NoReturn:
        """Registers the kind again whenever the replica restarts."""
        while True:
            try:
                for artifact in self.subscribe_artifacts():
                    if artifact.body and self._own_body and artifact.body != self._own_body:
                        height = BODY.unpack(artifact.body)[0]
                        if height == BODY.unpack(self._own_body)[0]:
                            logger.error("replica %d reports another state at height %d", artifact.origin, height)
            except grpc.RpcError:
                time.sleep(RETRY_DELAY_S)
