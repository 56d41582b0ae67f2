"""An avoided `entry` gets copies while they are of use, and no message depends on it."""

import threading
import time
from types import SimpleNamespace

import pytest

from stockade_client import copies


def stall_stream(_forward, _requests, context):
    has_ended = threading.Event()
    context.add_callback(has_ended.set)
    has_ended.wait(60)
    yield from ()


def reply_late(forward, request, _context):
    response = forward(request)
    response.is_late = True
    return response


@pytest.fixture
def create_client(create_mocked_client, monkeypatch):
    """Return a client to which replica 0 has replied `is_late`, and the replicas of its later attempts."""
    monkeypatch.setattr(copies, "PROBE_INTERVAL_S", 3600)
    monkeypatch.setattr(copies, "FULL_HOST_INTERVAL_MS", 3_600_000)

    def create_client(stream_handlers, hedge_delay_s=20):
        handlers = {replica: {"SubmitStream": stream_handlers.get(replica)} for replica in range(4)}
        handlers[0]["Submit"] = reply_late
        client, attempts = create_mocked_client(handlers, range(4), hedge_delay_s=hedge_delay_s), []
        while not client._connections.list_late_replicas():
            client._connections._avoidances.clear()
            client.submit_message(b"late", entry=0)

        def record_attempts(name):
            call = getattr(client._connections, name)

            def record_attempt(replica, request, *arguments):
                attempts.extend([replica] if name == "start_submission" or request == "Submit" else [])
                return call(replica, request, *arguments)

            monkeypatch.setattr(client._connections, name, record_attempt)

        record_attempts("start_submission")
        record_attempts("call_method")
        return client, attempts

    return create_client


def test_recovered_entry_supplies_every_receipt_while_it_is_avoided(create_client, monkeypatch):
    monkeypatch.setattr(copies, "LATENCY_MARGIN_S", 20)
    client, attempts = create_client({1: stall_stream})
    indexes = {client.submit_message(b"payload", entry=0).index for _ in range(3)}
    assert (attempts, len(indexes)) == ([0, 1] * 3, 3)


def test_full_hosts_get_only_probes(create_client, monkeypatch):
    monkeypatch.setattr(copies, "LATENCY_MARGIN_S", 20)
    monkeypatch.setattr(copies, "FULL_HOST_INTERVAL_MS", 1)
    client, attempts = create_client({1: stall_stream})
    for _ in range(3):
        client.submit_message(b"payload", entry=0)
    assert attempts == [0, 1, 1, 1]


@pytest.mark.parametrize(("interval_ms", "expected"), [(45, False), (120, True), (1000, False)])
def test_pace_shows_full_hosts_unless_the_group_is_idle(interval_ms, expected):
    pace = copies.BlockPace()
    earlier, later = (SimpleNamespace(height=height, timestamp_ms=height * interval_ms) for height in (7, 10))
    pace.record_blocks(earlier, later, 40)
    assert pace.are_hosts_full == expected


def test_entry_whose_receipt_does_not_come_first_gets_only_probes(create_client):
    client, attempts = create_client({0: stall_stream})
    for _ in range(3):
        client.submit_message(b"payload", entry=0)
    assert attempts == [0, 1, 1, 1]
    assert not client._connections.list_avoided_replicas()
    client._connections.copy_pacers[0]._next_probe_at = time.monotonic()
    client.submit_message(b"payload", entry=0)
    assert attempts[4:] == [0, 1]


def test_slow_group_gets_only_probes(create_client):
    def reply_slowly(forward, requests, _context):
        time.sleep(client._connections.copy_pacers[0]._normal_latency_s + 0.1)
        yield from forward(requests)

    client, attempts = create_client({0: reply_slowly, 1: stall_stream})
    for _ in range(3):
        client.submit_message(b"payload", entry=0)
    assert attempts == [0, 1, 1, 1]


def test_copy_does_not_count_against_the_hedges(create_client):
    """With it, f + 1 members hold the message, and the only correct one among them is late."""
    client, attempts = create_client({0: stall_stream, 1: stall_stream}, hedge_delay_s=1)
    client.submit_message(b"payload", entry=0)
    assert attempts[:3] == [0, 1, 2]


def test_no_message_waits_for_an_entry_that_has_stalled(create_client):
    client, attempts = create_client({2: stall_stream})
    client._connections._avoidances[2] = time.monotonic() + 3600, 1
    for payload in (b"probe", b"small", bytes(40_000)):
        client.submit_message(payload, entry=2)
    assert attempts == [2, 1, 1, 1]
