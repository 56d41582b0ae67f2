"""Expected failures for rows of docs/known-issues.md. Only `pytest.fail` and `pytest.raises` can cause one."""

import shutil
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from conftest import LocalGroup
from test_recovery import recover_group
from test_results import create_result_handler, read_keys, stall_call

from stockade_client import (
    Client,
    ExpiredError,
    HistoryReplacedError,
    StockadeError,
    UnavailableError,
    VerificationError,
    reads,
)
from stockade_client import stockade_pb2 as pb

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
# The client waits for the member that it asks first, also on a loaded machine.
LONG_TIMEOUTS = {"hedge_delay_s": 60, "stall_timeout_s": 60, "timeout_s": 120}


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
        old_group = SimpleNamespace(base_port=group.base_port, group_file=shutil.copy(group.group_file, directory))
        recover_group(group, directory / "backup")
        with Client(group.group_file) as client:
            assert [client.submit_message(payload).index for payload in (b"new", b"newest")] == [1, 2]
        assert receipt
        yield SimpleNamespace(
            old_group=old_group, message=message, receipt=receipt, page=page, timestamp_ms=timestamp_ms
        )


def test_submission_refuses_the_receipt_of_an_abandoned_block(recovery, create_mocked_client):
    handlers = {"Submit": lambda *_: pb.SubmitResponse(receipt=recovery.receipt)}
    client = create_mocked_client(handlers, group=recovery.old_group, **LONG_TIMEOUTS)
    with suppress(ExpiredError):
        if client.submit_message(recovery.message, entry=0).index == 1:
            pytest.fail("the abandoned receipt counts as saved")


def test_client_whose_clock_is_behind_reads_no_abandoned_message(recovery, create_mocked_client, monkeypatch):
    clock = SimpleNamespace(time=lambda: recovery.timestamp_ms / 1000, monotonic=time.monotonic)
    monkeypatch.setattr("stockade_client.epochs.time", clock)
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


def test_clients_do_not_accept_the_results_of_both_sides_of_a_split(shared_group, client, create_mocked_client):
    results = set()
    for signers, result in [((0, 1), b"wrong rules"), ((2, 3), b"right rules")]:
        handler = create_result_handler(client.group.group_id, read_keys(shared_group, signers), result)
        with suppress(UnavailableError):
            results.add(create_mocked_client({"GetResults": handler}, signers, **LONG_TIMEOUTS).wait_for_result(0))
    if len(results) > 1:
        pytest.fail(f"index 0 has the results {results}")


def test_network_cannot_forge_the_answer_of_a_query_without_tls(create_mocked_client):
    """The mocks have no member's key, and the group has no service."""
    handlers = {"Query": lambda _, request, __: pb.QueryResponse(height=request.min_height, result=b"forged")}
    with pytest.raises(StockadeError):
        create_mocked_client(handlers, range(4), **LONG_TIMEOUTS).query_service(b"key")


def test_submission_stops_at_the_first_refusal_without_a_tag(create_mocked_client, monkeypatch):
    batch = pb.ResultBatch(refusals=[{}] * 1000)
    client = create_mocked_client({"SubmitStream": lambda *_: iter([batch])}, **LONG_TIMEOUTS)
    monkeypatch.setattr("stockade_client.submission.ATTEMPT_TIMEOUT_S", 60)
    monkeypatch.setattr("stockade_client.channels.SILENCE_TIMEOUT_S", 60)
    client._connections.record_failure = record_failure = Mock(wraps=client._connections.record_failure)
    # A payload of this size is streamed.
    client.submit_message(bytes(40_000), entry=0)
    if record_failure.call_count >= len(batch.refusals):
        pytest.fail("the client handles every refusal of the hostile member")


def test_page_with_more_messages_than_its_block_is_refused_before_hashing(client, monkeypatch):
    page = client._connections.call_method(0, "Read", pb.ReadRequest(limit=1), pb.Page, 60)
    for _ in range(10_000):
        page.sections[0].messages.add()
    monkeypatch.setattr(reads, "compute_message_id", compute_message_id := Mock(wraps=reads.compute_message_id))
    with suppress(VerificationError):
        reads.verify_page(client._connections, 0, page, 0)
    if compute_message_id.call_count >= 10_000:
        pytest.fail("the client hashes every claimed message")


def test_lookup_without_a_quorum_ends_at_its_timeout(client, create_mocked_client):
    message = client.create_message(b"unsaved")
    reader = create_mocked_client(dict.fromkeys(["Lookup", "GetEpochs"], stall_call), range(4), timeout_s=2)
    started_at = time.monotonic()
    with suppress(UnavailableError):
        reader.lookup_message(message)
    if (duration_s := time.monotonic() - started_at) > 3:
        pytest.fail(f"the lookup took {duration_s:.1f} s with timeout_s 2")


def test_client_whose_clock_is_behind_chooses_a_valid_expiry_after_a_pause(client, monkeypatch):
    client.submit_message(b"reveals the block time")
    timestamp_ms, pause_s = client._connections.newest_summary.timestamp_ms, 100
    clock = SimpleNamespace(time=lambda: time.time() - 600, monotonic=lambda: time.monotonic() + pause_s)
    monkeypatch.setattr("stockade_client.connections.time", clock)
    if client.create_message(b"after the pause").expires_at_ms < timestamp_ms + 1000 * pause_s:
        pytest.fail("the new message has already expired")
