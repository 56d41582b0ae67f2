"""Huge, slow and malformed replies. Every call ends within its timeout, with a true answer or an error."""

import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import grpc
import pytest
from conftest import LONG_TIMEOUTS
from test_results import stall_call

from stockade_client import (
    Client,
    ClientOptions,
    UnavailableError,
    VerificationError,
    reads,
)
from stockade_client import stockade_pb2 as pb
from stockade_client.failures import REPLICA_ERRORS, ReplicaError, is_host_down
from stockade_client.submission import ChunkSubmission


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


def test_slow_follower_does_not_hold_a_read(shared_group, create_mocked_client):
    def handle_read(forward, request, context):
        stall_times.append(time.monotonic())
        time.sleep(2)
        return forward(pb.ReadRequest(from_index=request.from_index, limit=1))

    stall_times = []
    follower = create_mocked_client({"Read": handle_read})._connections.get_address(0)
    with Client(shared_group.group_file, ClientOptions(followers=[follower])) as reader:
        assert len(reader.read_messages(0, 50)) == 50
    assert len(stall_times) < 10


def test_read_has_one_timeout_for_all_pages(create_mocked_client):
    def handle_read(forward, request, context):
        time.sleep(0.2)
        return forward(pb.ReadRequest(from_index=request.from_index, limit=1))

    with pytest.raises(UnavailableError, match="timeout_s 2"):
        create_mocked_client({"Read": handle_read}, range(4), timeout_s=2).read_messages(0, 50)


def test_poll_of_a_subscription_ends_while_a_member_delays_the_verification(create_mocked_client):
    client = create_mocked_client({"GetEpochs": stall_call}, range(4), **LONG_TIMEOUTS)
    with client.subscribe() as subscription:
        while not client._checker._lock.locked():
            assert subscription.receive_messages(timeout_s=0.1) == []
        assert subscription.next_index == 0


def test_compressed_reply_is_not_decompressed(client, create_mocked_client):
    def handle_read(forward, request, context):
        context.set_compression(grpc.Compression.Gzip)
        return pb.Page(block_proof=bytes(1_000_000))

    with pytest.raises(REPLICA_ERRORS):
        create_mocked_client({"Read": handle_read})._connections.call_method(0, "Read", pb.ReadRequest(), pb.Page, 60)


def test_client_leaves_a_member_that_stays_below_the_hedge_delay(create_mocked_client):
    def delay_receipt(forward, request, context):
        delayed.append(request)
        time.sleep(1.5)
        return forward(request)

    delayed = []
    client = create_mocked_client({"Submit": delay_receipt}, **LONG_TIMEOUTS)
    for _ in range(20):
        client.submit_message(b"small")
    assert len(delayed) < 20


def test_claims_of_upload_progress_extend_only_one_attempt_of_a_message(client):
    submission = ChunkSubmission(client._connections, client._checker, [client.create_message(bytes(2**21))], 0, None)
    submission._upload_bytes, now = 2**21, time.monotonic()
    for started_at in (now - 24, now):
        submission._record_upload_progress(
            SimpleNamespace(started_at=started_at), pb.ResultBatch(partial_batch_bytes=1)
        )
    assert submission._hedge_time < now


def test_chunks_leave_a_member_that_stays_below_the_hedge_delay(create_mocked_client):
    def delay_receipts(forward, requests, context):
        delayed.append(requests)
        time.sleep(3)
        return forward(requests)

    delayed = []
    client = create_mocked_client({"SubmitStream": delay_receipts}, **LONG_TIMEOUTS)
    # Each payload is one chunk, and the first chunk of a call goes to the first member.
    client.submit_messages([bytes(300_000)] * 4)
    for _ in range(5):
        client.submit_messages([b"first", b"second"])
    assert len(delayed) < 6


def test_gateway_error_of_a_proxy_counts_as_a_host_that_is_down():
    errors = [ReplicaError("connection_lost", f"Received http2 header with status: {code}") for code in (502, 404)]
    assert [is_host_down(error) for error in errors] == [True, False]
