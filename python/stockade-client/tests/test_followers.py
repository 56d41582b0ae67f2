"""A client that prefers a follower."""

import os
import signal

import pytest
from stockade_test_support import BINARY, wait_until

from stockade_client import Client, ClientOptions, ConfigurationError, UnavailableError

FOLLOWER = 8


def start_follower(group):
    address = f"127.0.0.1:{group.base_port + FOLLOWER}"
    options = ["--group", group.group_file, "--data-directory", "copy", "--listen", address]
    group.launch_process("follower", 0, BINARY, "follow", *options)
    wait_until("the follower is ready", lambda: group.call_api(FOLLOWER, "/readyz")[0] == 200)
    return address


def test_follower_serves_proven_answers_and_no_negative_one(create_group):
    group = create_group()
    group.start_replicas()
    address = start_follower(group)
    with Client(group.group_file) as writer:
        message, unsaved = writer.create_message(b"saved"), writer.create_message(b"unsaved")
        receipt = writer.submit_message(message)
    wait_until("the follower has the message", lambda: group.call_api(FOLLOWER, "/v1/status")[1]["message_count"] == 1)
    # The client reaches no member. Nothing listens on this port.
    unreachable = dict.fromkeys(range(4), f"127.0.0.1:{group.base_port + FOLLOWER + 1}")
    options = ClientOptions(followers=[address], api_addresses=unreachable, timeout_s=5)
    with Client(group.group_file, options) as client:
        assert [entry.payload for entry in client.read_messages(0, 1)] == [b"saved"]
        assert client.lookup_message(message).index == receipt.index
        with client.subscribe(0) as subscription:
            assert next(subscription).payload == b"saved"
        with pytest.raises(UnavailableError):
            client.lookup_message(unsaved)


def test_members_replace_a_paused_follower_until_it_returns(create_group):
    group = create_group()
    group.start_replicas()
    options = ClientOptions(followers=[start_follower(group)], stall_timeout_s=1.5)
    with Client(group.group_file, options) as client, client.subscribe(0) as subscription:

        def receive_new_message():
            index = client.submit_message(b"next").index
            assert next(subscription).index == index
            return subscription._stream.replica if subscription._stream else -1

        wait_until("the follower is the source", lambda: receive_new_message() >= 128)
        group.processes["follower", 0].send_signal(signal.SIGSTOP)
        # The other threads run until the one that handles the signal gets a core.
        os.waitid(os.P_PID, group.processes["follower", 0].pid, os.WSTOPPED | os.WNOWAIT)
        assert receive_new_message() < 128
        assert client.read_messages(0, 1)[0].payload == b"next"
        group.processes["follower", 0].send_signal(signal.SIGCONT)
        wait_until("the follower is the source again", lambda: receive_new_message() >= 128)


@pytest.mark.parametrize("followers", ["127.0.0.1:7200", ["http://127.0.0.1:7200"], ["localhost"], [7200]])
def test_malformed_followers_are_refused(followers):
    with pytest.raises(ConfigurationError, match="followers"):
        ClientOptions(followers=followers)
