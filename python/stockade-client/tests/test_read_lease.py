"""Reads from members that have no quorum."""

import time

import pytest

from stockade_client import Client, ClientOptions, UnavailableError

READ_LEASE_DURATION_S = 5


def test_reads_without_a_quorum_need_allow_stale(create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        message = client.create_message(b"saved")
        receipt = client.submit_message(message, entry=0)
    for replica in (1, 2, 3):
        group.kill_replica(replica)
    time.sleep(READ_LEASE_DURATION_S)
    client = Client(group.group_file, ClientOptions(timeout_s=3))
    with client, pytest.raises(UnavailableError, match="allow_stale"):
        client.read_messages(0)
    with Client(group.group_file, ClientOptions(allow_stale=True)) as client:
        assert [entry.payload for entry in client.read_messages(0)] == [b"saved"]
        assert client.read_messages(1) == []
        assert client.lookup_message(message).index == receipt.index
        with client.subscribe(from_index=0) as subscription:
            assert next(iter(subscription)).payload == b"saved"
