"""Members, networks and inputs that must not decide or hold a call."""

import subprocess
import sys
import threading
import time

import grpc
import pytest

from stockade_client import BatchError, ClientOptions, OutcomeUnknownError, StockadeError
from stockade_client import stockade_pb2 as pb
from stockade_client.chunks import Chunk, ChunkWindow
from stockade_client.codec import SUMMARY_BYTES
from stockade_client.submission import FIRST_TRANSFER_S_PER_BYTE


def create_aborting_handler(code):
    def abort_call(forward, request, context):
        context.set_trailing_metadata([("stockade-error-code", code)])
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "refused")

    return abort_call


@pytest.mark.parametrize("payload", [b"unary", bytes(100_000)], ids=["unary", "stream"])
def test_refused_epoch_request_is_not_a_refusal_of_the_message(create_mocked_client, create_group, payload):
    group = create_group()
    group.start_replicas()
    group.start_next_epoch()
    handlers = {"GetEpochs": create_aborting_handler("busy")}
    client = create_mocked_client(handlers, range(4), group, retries_busy=False, timeout_s=5, hedge_delay_s=5)
    with pytest.raises(OutcomeUnknownError):
        client.submit_message(payload)


def test_call_without_response_causes_failover(create_mocked_client):
    # A streaming handler can end a unary call with the status OK and no message.
    client = create_mocked_client({"Read": lambda *_: iter(())}, streamed_methods=["Read"])
    assert len(client.read_messages(0, 5)) == 5


def test_status_of_stream_does_not_make_message_invalid(create_mocked_client):
    client = create_mocked_client({"SubmitStream": create_aborting_handler("invalid")}, range(4), timeout_s=3)
    with pytest.raises(OutcomeUnknownError):
        client.submit_message(bytes(100_000))


def test_rejects_known_certificate_with_unproven_epoch(create_mocked_client):
    def handle_subscription(forward, request, context):
        for page in forward(pb.ReadRequest(from_index=request.from_index, limit=1)):
            proof = bytearray(page.block_proof)
            # The certificate starts with its epoch number.
            proof[4 + SUMMARY_BYTES * int.from_bytes(proof[:4], "little")] += 1
            page.block_proof = bytes(proof)
            yield page

    client = create_mocked_client({"Subscribe": handle_subscription})
    client.read_messages(0, 50)
    assert len(client.subscribe().receive_messages()) > 1


def test_short_pages_do_not_hold_subscriber_that_never_waits(create_mocked_client):
    def handle_subscription(forward, request, context):
        return forward(pb.ReadRequest(from_index=request.from_index, limit=1))

    subscription = create_mocked_client({"Subscribe": handle_subscription}, stall_timeout_s=1).subscribe()
    while len(subscription.receive_messages()) == 1:
        assert subscription.next_index < 40, "the subscription stays with the first replica"
        time.sleep(0.1)


def create_shared_link(transfer_s):
    """Return a function that occupies the link for `transfer_s`, in turns with concurrent calls."""
    lock, free_at = threading.Lock(), 0.0

    def transfer_bytes(context):
        nonlocal free_at
        for _ in range(10):
            if context.is_active():
                with lock:
                    end_time = free_at = max(free_at, time.monotonic()) + transfer_s / 10
                time.sleep(max(end_time - time.monotonic(), 0))

    return transfer_bytes


def test_reads_page_alone_if_hedged_calls_time_out(create_mocked_client):
    transfer_bytes, contexts = create_shared_link(2.5), []

    def handle_read(forward, request, context):
        contexts.append(context)
        transfer_bytes(context)
        return forward(request)

    assert len(create_mocked_client({"Read": handle_read}, range(4)).read_messages(0, 5)) == 5
    assert len(contexts) == 3


def test_hedge_waits_for_upload_of_large_message(create_mocked_client):
    start_times = []

    def handle_submission(forward, requests, context):
        start_times.append(time.monotonic())
        context.send_initial_metadata(())
        while context.is_active():
            time.sleep(0.02)
        yield from ()

    client = create_mocked_client({"SubmitStream": handle_submission}, range(4), hedge_delay_s=0.1, timeout_s=4)
    with pytest.raises(StockadeError):
        client.submit_message(client.create_message(bytes(2 << 20)))
    assert len(start_times) == 1


def test_keeps_results_if_input_raises(client):
    def read_payloads():
        yield from [b"first", b"second"]
        raise OSError("unreadable")

    with pytest.raises(BatchError, match="unreadable") as error:
        client.submit_messages(read_payloads())
    assert isinstance(error.value.__cause__, OSError)
    assert [client.read_messages(item.index, 1)[0].payload for item in error.value.results] == [b"first", b"second"]


def test_submits_after_main_thread_has_returned(shared_group):
    program = """
import sys, threading, stockade_client
def submit_payloads():
    threading.main_thread().join()
    print(len(stockade_client.Client(sys.argv[1]).submit_messages([b"late", b"late"])))
threading.Thread(target=submit_payloads).start()
"""
    command = [sys.executable, "-c", program, shared_group.group_file]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert process.stdout == "2\n", process.stderr


def poll_messages(subscription, interval_s, max_poll_count):
    for _ in range(max_poll_count):
        if messages := subscription.receive_messages(timeout_s=0):
            return messages
        time.sleep(interval_s)
    pytest.fail(f"no message in {max_poll_count} polls")


def test_polling_subscriber_leaves_silent_replica(create_mocked_client):
    def handle_subscription(forward, request, context):
        while context.is_active():
            time.sleep(0.02)
        yield from ()

    client = create_mocked_client({"Subscribe": handle_subscription}, stall_timeout_s=1)
    assert poll_messages(client.subscribe(), 0.05, 400)[0].index == 0


def test_queued_empty_pages_do_not_hold_polling_subscriber(create_mocked_client):
    def handle_subscription(forward, request, context):
        while context.is_active():
            yield pb.Page()

    client = create_mocked_client({"Subscribe": handle_subscription}, stall_timeout_s=1)
    assert poll_messages(client.subscribe(), 0.05, 400)[0].index == 0


def test_slow_input_is_sent_before_it_expires(client):
    first = client.create_message(b"first of a slow input")

    def read_messages():
        yield first
        deadline = time.monotonic() + 20
        while client.lookup_message(first) is None:
            assert time.monotonic() < deadline, "the first message waits for more input"
        yield b"second of a slow input"

    assert len(client.submit_messages(read_messages())) == 2


def test_saved_message_whose_connections_fail_has_unknown_outcome(create_mocked_client):
    def handle_submission(forward, request, context):
        forward(request)
        context.abort(grpc.StatusCode.UNAVAILABLE, "the connection is lost")

    handlers = {"Submit": handle_submission} | dict.fromkeys(
        ["SubmitStream", "GetEpochs"], lambda forward, request, context: context.abort(grpc.StatusCode.UNAVAILABLE, "")
    )
    client = create_mocked_client(handlers, range(4), hedge_delay_s=20)
    with pytest.raises(OutcomeUnknownError):
        client.submit_message(client.create_message(b"saved without a reply"))


def test_read_does_not_follow_growing_log(create_mocked_client, client):
    def handle_read(forward, request, context):
        # This stands for a message that is saved while the replica waits for its read barrier.
        client.submit_message(b"concurrent")
        return forward(request)

    from_index = client.submit_message(b"first").index
    assert len(create_mocked_client({"Read": handle_read}, range(4)).read_messages(from_index, 100)) < 100


def test_batch_keeps_few_chunks_on_slow_uplink(create_mocked_client):
    transfer_bytes, lock, open_counts = create_shared_link(0.5), threading.Lock(), [0]

    def handle_submission(forward, requests, context):
        with lock:
            open_counts.append(open_counts[-1] + 1)
        transfer_bytes(context)
        with lock:
            open_counts.append(open_counts[-1] - 1)
        yield from forward(requests)

    client = create_mocked_client({"SubmitStream": handle_submission}, range(4), hedge_delay_s=0.4)
    client.submit_messages(bytes(256 << 10) for _ in range(8))
    assert max(open_counts) <= 8


def test_grown_window_and_its_hedges_pass_a_slow_uplink_within_the_timeout():
    options, in_flight = ClientOptions(), []
    window = ChunkWindow(options.hedge_delay_s)

    def create_full_chunk():
        chunk = Chunk(bytes(3000), 0, window.get_chunk_limit_bytes())
        while chunk.append_item(bytes(3000)):
            pass
        return chunk

    for _ in range(100):
        window.record_chunk(create_full_chunk())
    while not window.is_full(in_flight):
        in_flight.append(create_full_chunk())
    upload_bytes = 2 * sum(chunk.byte_count for chunk in in_flight)
    assert upload_bytes * FIRST_TRANSFER_S_PER_BYTE < options.timeout_s


def test_subscription_looks_for_a_later_epoch_before_every_member_has_timed_out(create_mocked_client):
    methods = []

    def stall_stream(_forward, _request, context):
        methods.append("Subscribe")
        while context.is_active():
            time.sleep(0.02)
        return iter([])

    def record_epoch_call(forward, request, _context):
        methods.append("GetEpochs")
        return forward(request)

    client = create_mocked_client({"Subscribe": stall_stream, "GetEpochs": record_epoch_call}, range(4))
    with client.subscribe() as subscription:
        while "GetEpochs" not in methods:
            assert methods.count("Subscribe") < 4
            subscription.receive_messages(timeout_s=0.05)


def test_refusal_of_a_large_message_diverts_only_large_ones(create_mocked_client, monkeypatch):
    calls = []

    def refuse_stream(_forward, requests, _context):
        calls.append("large")
        tags = [submission.tag for submission in next(requests).submissions]
        yield pb.ResultBatch(refusals=[pb.Refusal(tags=tags, code=pb.ERROR_CODE_BUSY)])

    def forward_message(forward, request, _context):
        calls.append("small")
        return forward(request)

    client = create_mocked_client({"SubmitStream": refuse_stream, "Submit": forward_message}, hedge_delay_s=20)
    monkeypatch.setattr("stockade_client.connections.CONGESTION_LIFETIME_S", 3600)
    for payload in (bytes(40_000), bytes(40_000), b"small"):
        client.submit_message(payload)
    assert calls == ["large", "small"]
