"""A firewall drops the packets of existing connections, and permits new ones."""

import select
import socket
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import grpc
import pytest

from stockade_client import Client, ClientOptions
from stockade_client.subscription import GROWTH_PAGE_COUNT


def forward_connection(inbound, port, live_connections):
    with suppress(OSError), inbound, socket.create_connection(("127.0.0.1", port)) as outbound:
        while content := (source := select.select([inbound, outbound], [], [])[0][0]).recv(65536):
            if inbound in live_connections:
                (outbound if source is inbound else inbound).sendall(content)
        # The end of the replica's side is dropped too.
        while inbound not in live_connections and inbound.recv(65536):
            pass


def accept_connections(listener, port, live_connections):
    with suppress(OSError):
        while True:
            live_connections.add(inbound := listener.accept()[0])
            threading.Thread(target=forward_connection, args=(inbound, port, live_connections), daemon=True).start()


def test_replaces_connection_whose_packets_are_dropped(shared_group, monkeypatch):
    for name in ("KEEPALIVE_INTERVAL_MS", "KEEPALIVE_TIMEOUT_MS"):
        monkeypatch.setattr(f"stockade_client.channels.{name}", 2000)
    live_connections, addresses = set(), {}
    with ExitStack() as stack:
        for replica in range(4):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            addresses[replica] = f"127.0.0.1:{listener.getsockname()[1]}"
            arguments = listener, shared_group.base_port + replica, live_connections
            threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
        options = ClientOptions(api_addresses=addresses, timeout_s=90)
        client = stack.enter_context(Client(shared_group.group_file, options))
        for replica in range(4):
            receipt = client.submit_message(b"before", entry=replica)
        live_connections.clear()
        assert client.read_messages(receipt.index, 1)[0].payload == b"before"


def test_connection_survives_a_ping_that_waits_behind_a_slow_page(shared_group, monkeypatch):
    class SlowLink(set):
        """Holds the next bytes of a connection for `delay_s`."""

        delay_s = 0

        def __contains__(self, connection):
            delay_s, self.delay_s = self.delay_s, 0
            time.sleep(delay_s)
            return True

    monkeypatch.setattr("stockade_client.channels.KEEPALIVE_INTERVAL_MS", 1000)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = listener, shared_group.base_port, (connections := SlowLink())
        threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
        options = ClientOptions(api_addresses={0: f"127.0.0.1:{listener.getsockname()[1]}"}, stall_timeout_s=60)
        with Client(shared_group.group_file, options) as client, client.subscribe() as subscription:
            next(subscription)
            connections.delay_s = 14
            with Client(shared_group.group_file) as writer:
                index = writer.submit_message(b"delayed").index
            while next(subscription).index < index:
                pass
            assert subscription._stream.replica == 0


def test_subscription_doubles_its_timeout_once_two_members_are_silent(create_mocked_client):
    def stall_stream(forward, request, context):
        factors.append(subscription._timeout_factor)
        while context.is_active():
            time.sleep(0.02)
        yield from ()

    factors = []
    subscription = create_mocked_client({"Subscribe": stall_stream}, range(3), stall_timeout_s=2).subscribe()
    next(subscription)
    assert factors == [1, 1, 2]


def test_subscription_delivers_small_messages_if_a_full_page_exceeds_the_longest_timeout(client, create_mocked_client):
    def delay_page(page):
        time.sleep(page.ByteSize() / 50_000)
        return page

    index = min(receipt.index for receipt in client.submit_messages([bytes(1000)] * 200))
    handlers = {
        "Subscribe": lambda forward, request, _: map(delay_page, forward(request)),
        "Read": lambda forward, request, _: delay_page(forward(request)),
    }
    with create_mocked_client(handlers, range(4), stall_timeout_s=0.1).subscribe(index) as subscription:
        deadline = time.monotonic() + 120
        while subscription.next_index < index + 200 and time.monotonic() < deadline:
            subscription.receive_messages(1)
        assert subscription.next_index >= index + 200


def test_subscription_receives_a_message_whose_transfer_takes_ten_stall_timeouts(create_mocked_client):
    def delay_first_page(forward, request, context):
        context.send_initial_metadata(())
        end_time = time.monotonic() + 10 * stall_timeout_s
        while context.is_active() and time.monotonic() < end_time:
            time.sleep(0.02)
        yield from forward(request)

    stall_timeout_s = 0.5
    client = create_mocked_client({"Subscribe": delay_first_page}, range(4), stall_timeout_s=stall_timeout_s)
    with client.subscribe() as subscription:
        assert subscription.receive_messages(60)


@pytest.mark.parametrize(
    ("growth_page_count", "clock_offset_s", "is_idle"),
    [(GROWTH_PAGE_COUNT, 0, True), (10**9, 0, False), (0.01, 3600, False)],
    ids=["idle_log", "recent_block", "delivery_rate"],
)
def test_subscription_returns_to_full_pages_after_an_outage(
    client, create_mocked_client, monkeypatch, growth_page_count, clock_offset_s, is_idle
):
    def stall_first_streams(forward, request, context):
        limits.append(request.limit)
        while 1 not in limits and context.is_active():
            time.sleep(0.02)
        if context.is_active():
            yield from forward(request)

    clock = SimpleNamespace(**vars(time) | {"time": lambda: time.time() + clock_offset_s})
    monkeypatch.setattr("stockade_client.subscription.time", clock)
    monkeypatch.setattr("stockade_client.subscription.GROWTH_PAGE_COUNT", growth_page_count)
    limits, indexes, end_index = [], [], client.submit_message(b"last").index + 1
    with create_mocked_client(
        {"Subscribe": stall_first_streams}, range(4), stall_timeout_s=0.2
    ).subscribe() as subscription:
        deadline = time.monotonic() + 120
        while len(indexes) < end_index or limits[-1] != 0:
            assert time.monotonic() < deadline, limits
            if not (messages := subscription.receive_messages(1)) and not is_idle:
                client.submit_message(b"next")
            indexes += [message.index for message in messages]
    assert 1 in limits and indexes == list(range(len(indexes)))


def start_proxies(stack, group, forward):
    """Return the addresses of one proxy per replica. `forward` gets each connection and the replica's port."""

    def accept_forwarded(listener, port):
        with suppress(OSError):
            while True:
                threading.Thread(target=forward, args=(listener.accept()[0], port), daemon=True).start()

    listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
    for replica, listener in enumerate(listeners):
        threading.Thread(target=accept_forwarded, args=(listener, group.base_port + replica), daemon=True).start()
    return {replica: f"127.0.0.1:{listener.getsockname()[1]}" for replica, listener in enumerate(listeners)}


@pytest.mark.parametrize(
    "run_operation",
    [
        lambda client: client.submit_message(b"after"),
        lambda client: client.submit_message(bytes(2 << 20)),
        lambda client: client.read_messages(0, 1),
    ],
    ids=["small_message", "large_message", "read"],
)
def test_silent_connections_are_replaced_before_the_keepalive_timeout(shared_group, run_operation):
    def forward(inbound, port):
        live_connections.add(inbound)
        forward_connection(inbound, port, live_connections)

    live_connections = set()
    with ExitStack() as stack:
        options = ClientOptions(api_addresses=start_proxies(stack, shared_group, forward), timeout_s=20)
        client = stack.enter_context(Client(shared_group.group_file, options))
        for replica in range(4):
            client.submit_message(b"before", entry=replica)
        live_connections.clear()
        assert run_operation(client)


def test_upload_at_150_kb_per_s_is_not_hedged(shared_group):
    def forward_slowly(inbound, port):
        due_time = time.monotonic()
        with suppress(OSError), inbound, socket.create_connection(("127.0.0.1", port)) as outbound:
            while content := (source := select.select([outbound, inbound], [], [])[0][0]).recv(15_000):
                (outbound if source is inbound else inbound).sendall(content)
                if source is inbound:
                    uploaded_bytes[port] += len(content)
                    # A schedule, so that a busy machine does not lower the rate.
                    due_time = max(due_time, time.monotonic() - 1) + len(content) / 150_000
                    time.sleep(max(due_time - time.monotonic(), 0))

    uploaded_bytes = Counter()
    with ExitStack() as stack:
        options = ClientOptions(api_addresses=start_proxies(stack, shared_group, forward_slowly))
        stack.enter_context(Client(shared_group.group_file, options)).submit_message(bytes(1_500_000))
    assert sum(byte_count > 100_000 for byte_count in uploaded_bytes.values()) == 1, uploaded_bytes


def test_subscription_receives_a_slow_message_of_the_only_archive(create_mocked_client):
    def report_pruned(_forward, _request, context):
        context.set_trailing_metadata([("stockade-error-code", "pruned")])
        context.abort(grpc.StatusCode.OUT_OF_RANGE, "pruned")

    def delay_first_page(forward, request, context):
        context.send_initial_metadata(())
        end_time = time.monotonic() + 20 * stall_timeout_s
        while context.is_active() and time.monotonic() < end_time:
            time.sleep(0.02)
        yield from forward(request)

    stall_timeout_s, handlers = 0.25, {"Subscribe": report_pruned, 3: {"Subscribe": delay_first_page}}
    with create_mocked_client(handlers, range(4), stall_timeout_s=stall_timeout_s).subscribe() as subscription:
        assert next(subscription).index == 0
