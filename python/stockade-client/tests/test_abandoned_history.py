"""A hostile member serves the history that a recovery has abandoned to a client with the earlier group file."""

import shutil
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock, patch

import pytest
from conftest import LONG_TIMEOUTS, LocalGroup
from test_recovery import recover_group

from stockade_client import (
    Client,
    ClientOptions,
    ExpiredError,
    HistoryReplacedError,
)
from stockade_client import stockade_pb2 as pb


@pytest.fixture(scope="module")
def recovery(tmp_path_factory):
    """A recovery has replaced `message` at index 1. `old_group` has the earlier group file."""
    directory = tmp_path_factory.mktemp("recovery")
    with LocalGroup() as group:
        group.start_replicas()
        with Client(group.group_file) as client:
            client.submit_message(b"kept", entry=0)
            options = ["--config", group.get_config_path(0), "--output-directory", directory / "backup"]
            group.run_command("backup", "create", *options)
            client.submit_message(message := client.create_message(b"lost"), entry=0)
            request = pb.LookupRequest(message_id=message.compute_id(client.group.group_id))
            receipt = client._connections.call_method(0, "Lookup", request, pb.LookupResponse, 60).receipt
            page = client._connections.call_method(0, "Read", pb.ReadRequest(from_index=1), pb.Page, 60)
            timestamp_ms = client.read_messages(1, 1)[0].timestamp_ms
        old_group = SimpleNamespace(
            base_port=group.base_port, directory=group.directory, group_file=shutil.copy(group.group_file, directory)
        )
        recover_group(group, directory / "backup")
        with Client(group.group_file) as client:
            assert [client.submit_message(payload).index for payload in (b"new", b"newest")] == [1, 2]
        assert receipt
        yield SimpleNamespace(
            old_group=old_group, message=message, receipt=receipt, page=page, timestamp_ms=timestamp_ms
        )


def set_clock_to_abandoned_block(recovery, monkeypatch):
    clock = SimpleNamespace(time=lambda: recovery.timestamp_ms / 1000, monotonic=time.monotonic)
    monkeypatch.setattr("stockade_client.epochs.time", clock)


@pytest.mark.parametrize("is_clock_behind", [False, True])
@pytest.mark.parametrize("is_streamed", [False, True])
def test_submission_refuses_the_receipt_of_an_abandoned_block(
    recovery, create_mocked_client, monkeypatch, is_clock_behind, is_streamed
):
    if is_clock_behind:
        set_clock_to_abandoned_block(recovery, monkeypatch)
    if is_streamed:
        monkeypatch.setattr("stockade_client.submission.MAX_UNARY_PAYLOAD_BYTES", 0)
    batch = pb.ResultBatch(saved=[{"block_proof": recovery.page.block_proof, "tags": [0], "leaf_indexes": [0]}])
    handlers = {
        "Submit": lambda *_: pb.SubmitResponse(receipt=recovery.receipt),
        "SubmitStream": lambda *_: iter([batch]),
    }
    client = create_mocked_client(handlers, group=recovery.old_group, **LONG_TIMEOUTS)
    with suppress(ExpiredError):
        if client.submit_message(recovery.message, entry=0).index == 1:
            pytest.fail("the abandoned receipt counts as saved")


def test_client_whose_clock_is_behind_reads_no_abandoned_message(recovery, create_mocked_client, monkeypatch):
    set_clock_to_abandoned_block(recovery, monkeypatch)
    monkeypatch.setattr("stockade_client.queries.HEDGE_DELAY_S", 60)
    client = create_mocked_client({"Read": lambda *_: recovery.page}, group=recovery.old_group, **LONG_TIMEOUTS)
    if client.read_messages(1, 1)[0].payload == b"lost":
        pytest.fail("the client reads the abandoned message")


def test_subscription_that_returned_no_abandoned_message_continues(recovery, create_mocked_client, monkeypatch):
    monkeypatch.setattr("stockade_client.channels.SILENCE_TIMEOUT_S", 60)
    handlers = {"Subscribe": lambda *_: iter([pb.Page(block_proof=recovery.page.block_proof)])}
    client = create_mocked_client(handlers, group=recovery.old_group, **LONG_TIMEOUTS)
    try:
        with client.subscribe(2) as subscription:
            assert next(subscription).payload == b"newest"
    except HistoryReplacedError:
        pytest.fail("the subscription reports a replaced history")


def test_receipts_of_new_messages_need_no_epoch_check(shared_group):
    for submit in (Client.submit_message, lambda client, payload: client.submit_messages([payload])):
        with Client(shared_group.group_file) as client, patch("stockade_client.block_clock.MAX_EVIDENCE_AGE_S", 600):
            client._checker.confirm_epoch = confirm_epoch = Mock()
            submit(client, b"ordinary")
            confirm_epoch.assert_not_called()


def test_read_that_spans_a_recovery_returns_one_history(recovery, create_mocked_client, monkeypatch):
    """The first page arrives while its block is still recent."""
    monkeypatch.setattr("stockade_client.queries.HEDGE_DELAY_S", 60)
    pages = [recovery.page]
    handlers = {"Read": lambda forward, request, _: pages.pop() if pages else forward(request)}
    client = create_mocked_client(handlers, group=recovery.old_group, **LONG_TIMEOUTS)
    client._checker.confirm_read = Mock()
    assert [message.payload for message in client.read_messages(1, 2)] == [b"new", b"newest"]


def test_results_that_span_a_recovery_are_of_one_history(client):
    def fetch_result(indexes, *_, **__):
        history = histories.pop(0)
        client._results._connections.group.last_recovery = history
        return [(indexes[0], history)], SimpleNamespace(proofs=[])

    histories = ["old", "new", "new", "new"]
    client._results._connections = SimpleNamespace(options=ClientOptions(), group=SimpleNamespace(last_recovery="old"))
    client._results._fetch_results, client._results._confirm_answer = fetch_result, Mock()
    assert client._results.wait_for_results([1, 2], set()) == [(1, "new"), (2, "new")]
