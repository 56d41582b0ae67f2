"""A client that reaches only a follower, and whose clock differs from block time."""

import dataclasses
import re
import time
from types import SimpleNamespace

import pytest
from stockade_test_support import wait_until
from test_followers import FOLLOWER, start_follower

from stockade_client import Client, ClientOptions, UnavailableError, epochs


@pytest.mark.parametrize(("offset_s", "direction"), [(600, "behind"), (-600, "ahead of")])
def test_error_names_the_clock_offset(create_group, monkeypatch, offset_s, direction):
    group = create_group()
    group.start_replicas()
    address = start_follower(group)
    with Client(group.group_file) as writer:
        writer.submit_message(b"saved")
    wait_until("the follower has the message", lambda: group.call_api(FOLLOWER, "/v1/status")[1]["message_count"] == 1)
    clock = SimpleNamespace(time=lambda: time.time() + offset_s, monotonic=time.monotonic)
    monkeypatch.setattr(epochs, "time", clock)
    # Nothing listens on this port.
    unreachable = dict.fromkeys(range(4), f"127.0.0.1:{group.base_port + FOLLOWER + 1}")
    options = ClientOptions(followers=[address], api_addresses=unreachable, timeout_s=3)
    errors = []
    with Client(group.group_file, options) as client:
        # The second read can skip the follower, which has failed.
        for _ in range(2):
            with pytest.raises(UnavailableError) as raised:
                client.read_messages(0, 1)
            errors.append(raised.value)
    with Client(group.group_file, options) as client, client.subscribe(0) as subscription:
        wait_until("the subscription has an outage", lambda: subscription.receive_messages(0.1) or subscription.outage)
        errors.append(subscription.outage)
    pattern = rf"the newest verified block from {re.escape(address)} is (\d+) ms {direction} the local clock"
    for text in map(str, errors):
        assert (match := re.search(pattern, text)), text
        assert int(match[1]) == pytest.approx(600_000, abs=30_000)
        assert "synchronize the clock, reach a quorum of members, or use allow_stale" in text
        assert "unreachable" in text
    with Client(group.group_file, dataclasses.replace(options, allow_stale=True)) as client:
        assert client.read_messages(0, 1)[0].payload == b"saved"


def test_client_whose_clock_is_behind_chooses_a_valid_expiry_after_a_pause(client, monkeypatch):
    client.submit_message(b"reveals the block time")
    timestamp_ms, pause_s = client._connections.newest_summary.timestamp_ms, 100
    clock = SimpleNamespace(time=lambda: time.time() - 600, monotonic=lambda: time.monotonic() + pause_s)
    monkeypatch.setattr("stockade_client.connections.time", clock)
    if client.create_message(b"after the pause").expires_at_ms < timestamp_ms + 1000 * pause_s:
        pytest.fail("the new message has already expired")
