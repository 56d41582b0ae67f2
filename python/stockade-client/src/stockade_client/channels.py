"""One gRPC channel per replica, which is replaced when its connection is silent.

Invariant: a replacement leaves the calls of the old channel RETIRED_LIFETIME_S to end, so a wrong verdict costs only a
handshake. All connections of a client share its NAT or load balancer, so all are replaced if none receives anything.
Memory: one channel per member, and those that were replaced within RETIRED_LIFETIME_S.
"""

import ipaddress
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc

from .errors import ClosedError, ConfigurationError
from .failures import ERROR_CODE_NAMES, convert_error
from .options import FilePath, TlsOptions

MAX_RESPONSE_BYTES = 4 * 1024 * 1024
KEEPALIVE_INTERVAL_MS = 10_000
# The answer to a ping waits behind a page, for which a subscription allows up to 24 s.
KEEPALIVE_TIMEOUT_MS = 25_000
# Three of a replica's heartbeats.
SILENCE_TIMEOUT_S = 3.0
RETIRED_LIFETIME_S = 60.0


def read_pem_file(name: str, path: FilePath | None) -> bytes | None:
    if path is None:
        return None
    try:
        content = Path(path).read_bytes()
    except OSError as error:
        raise ConfigurationError(f"cannot read {name} {path}: {error.strerror}") from error
    if b"-----BEGIN " not in content:
        raise ConfigurationError(f"{name} {path} is not a PEM file")
    return content.replace(b"\xef\xbb\xbf", b"")


def create_credentials(tls: TlsOptions) -> grpc.ChannelCredentials:
    return grpc.ssl_channel_credentials(
        read_pem_file("ca_file", tls.ca_file),
        read_pem_file("key_file", tls.key_file),
        read_pem_file("certificate_file", tls.certificate_file),
    )


def is_loopback_address(address: str) -> bool:
    host = address.rpartition(":")[0].strip("[]").lower().removesuffix(".")
    try:
        ip_address = ipaddress.ip_address(host)
    except ValueError:
        return host == "localhost" or host.endswith(".localhost")
    return (getattr(ip_address, "ipv4_mapped", None) or ip_address).is_loopback


class Channel:
    def __init__(self, address: str, grpc_channel: grpc.Channel) -> None:
        self.address, self.grpc_channel = address, grpc_channel
        # None until the first response. gRPC's own timeouts cover the name lookup and the handshake.
        self.received_at: float | None = None
        # The start of the oldest call after which nothing has arrived.
        self.unanswered_since: float | None = None

    def record_arrival(self) -> None:
        self.received_at, self.unanswered_since = time.monotonic(), None

    def record_error(self, error: grpc.RpcError) -> None:
        if convert_error(error).code in ERROR_CODE_NAMES.values():
            self.record_arrival()

    def find_silence_start(self, since: float | None) -> float | None:
        """Return when the silence began, if a request `since` then has had nothing for SILENCE_TIMEOUT_S."""
        if since is None or self.received_at is None:
            return None
        start = max(since, self.received_at)
        return start if time.monotonic() - start >= SILENCE_TIMEOUT_S else None


class Channels:
    def __init__(self, tls: TlsOptions | None) -> None:
        self._tls, self._credentials = tls, create_credentials(tls) if tls else None
        self._lock = threading.RLock()
        self._is_closed = False
        self._by_replica: dict[int, Channel] = {}
        # Each with the time of its replacement, oldest first.
        self._retired: deque[tuple[float, Channel]] = deque()

    def close_all(self) -> None:
        with self._lock:
            self._is_closed = True
            for channel in [*self._by_replica.values(), *(channel for _, channel in self._retired)]:
                channel.grpc_channel.close()
            self._by_replica.clear()
            self._retired.clear()

    @contextmanager
    def start_call(self, replica: int, address: str) -> Iterator[Channel]:
        """Yield the channel for a new call. It is not closed within the context."""
        with self._lock:
            if self._is_closed:
                raise ClosedError("the client is closed")
            if replica in self._by_replica and self._by_replica[replica].address != address:
                self._by_replica.pop(replica).grpc_channel.close()
            self._retire_silent_channels()
            if replica not in self._by_replica:
                self._by_replica[replica] = Channel(address, self._create_channel(address))
            channel = self._by_replica[replica]
            channel.unanswered_since = channel.unanswered_since or time.monotonic()
            yield channel

    def _retire_silent_channels(self) -> None:
        now, channels = time.monotonic(), self._by_replica
        while self._retired and now - self._retired[0][0] >= RETIRED_LIFETIME_S:
            self._retired.popleft()[1].grpc_channel.close()
        starts = {replica: item.find_silence_start(item.unanswered_since) for replica, item in channels.items()}
        if not (silence_starts := {replica: start for replica, start in starts.items() if start is not None}):
            return
        arrivals = {replica: item.received_at for replica, item in channels.items() if item.received_at is not None}
        is_total = max(arrivals.values()) <= max(silence_starts.values())
        self._retired.extend((now, channels.pop(replica)) for replica in (arrivals if is_total else silence_starts))

    def _create_channel(self, address: str) -> grpc.Channel:
        options: list[tuple[str, Any]] = [
            ("grpc.max_receive_message_length", MAX_RESPONSE_BYTES),
            # The API compresses nothing. Some releases of grpcio apply that limit only after decompressing a reply.
            ("grpc.per_message_decompression", 0),
            ("grpc.initial_reconnect_backoff_ms", 200),
            ("grpc.max_reconnect_backoff_ms", 2000),
            # A connection whose packets are dropped would otherwise be kept until TCP gives up, after 15 minutes.
            ("grpc.keepalive_time_ms", KEEPALIVE_INTERVAL_MS),
            ("grpc.keepalive_timeout_ms", KEEPALIVE_TIMEOUT_MS),
            ("grpc.http2.ping_timeout_ms", KEEPALIVE_TIMEOUT_MS),
            ("grpc.keepalive_permit_without_calls", 1),
            ("grpc.http2.max_pings_without_data", 0),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.enable_retries", 0),
            ("grpc.enable_http_proxy", int(not is_loopback_address(address))),
        ]
        # The explicit scheme prevents an address from selecting another resolver, such as unix:.
        target = f"dns:///{address}"
        if self._credentials is None:
            return grpc.insecure_channel(target, options)
        if self._tls and self._tls.server_name:
            options.append(("grpc.ssl_target_name_override", self._tls.server_name))
        return grpc.secure_channel(target, self._credentials, options)
