"""Replica 0, which the client tries first, is a mock that forwards to a real replica and alters the answer."""

import time
from itertools import islice
from types import SimpleNamespace

import grpc
import pytest

from stockade_client import (
    BusyError,
    Client,
    ExpiredError,
    ForbiddenError,
    OutcomeUnknownError,
    PrunedError,
    UnavailableError,
    verify_receipt,
)
from stockade_client import stockade_pb2 as pb


def flip_last_bit(content):
    return content[:-1] + bytes([content[-1] ^ 1])


def shift_index(saved):
    saved.leaf_indexes[0] += 1


def swap_tags(saved):
    saved.tags.reverse()


def forge_signature(saved):
    saved.block_proof = flip_last_bit(saved.block_proof)


def invent_tag(saved):
    saved.tags[0] = 10**9


def share_leaf(saved):
    saved.leaf_indexes[0] = saved.leaf_indexes[-1]


@pytest.mark.parametrize("mutate_saved", [shift_index, swap_tags, forge_signature, invent_tag, share_leaf])
def test_rejects_false_receipt(create_mocked_client, client, mutate_saved):
    def handle_submission(forward, requests, context):
        for response in forward(requests):
            for saved in response.saved:
                mutate_saved(saved)
            yield response

    mocked_client = create_mocked_client({"SubmitStream": handle_submission}, replicas=(0, 1, 2))
    messages = [client.create_message(b"%d" % number) for number in range(4)]
    for message, receipt in zip(messages, mocked_client.submit_messages(messages), strict=True):
        assert verify_receipt(client.group, receipt.to_bytes(), message) == client.submit_message(message) == receipt


def test_rejects_receipt_of_other_message(create_mocked_client, client):
    response = pb.SubmitResponse(receipt=client.submit_message(b"other").to_bytes())
    receipt = create_mocked_client({"Submit": lambda *_: response}).submit_message(b"mine")
    assert client.read_messages(receipt.index, 1)[0].payload == b"mine"


def abort_call(context, code, description):
    context.set_trailing_metadata([("stockade-error-code", code)])
    context.abort(grpc.StatusCode.FAILED_PRECONDITION, description)


def create_refusing_handler(code, is_saved=False):
    def handle_submission(forward, requests, context):
        batches = list(requests)
        if is_saved:
            list(forward(iter(batches)))
        tags = [submission.tag for batch in batches for submission in batch.submissions]
        yield pb.ResultBatch(refusals=[pb.Refusal(tags=tags, code=code, retry_after_ms=10)] * 3)

    def handle_unary_submission(forward, request, context):
        if is_saved:
            forward(request)
        abort_call(context, pb.ErrorCode.Name(code).removeprefix("ERROR_CODE_").lower(), "refused")

    return {"SubmitStream": handle_submission, "Submit": handle_unary_submission}


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("code", [pb.ERROR_CODE_EXPIRED, pb.ERROR_CODE_INVALID, pb.ERROR_CODE_BUSY])
def test_ignores_refusal_of_one_member(create_mocked_client, code, is_saved):
    client = create_mocked_client(create_refusing_handler(code, is_saved), retries_busy=False)
    first_index = client.submit_message(b"unary").index
    client.submit_messages([b"stream", b"stream"])
    assert [message.payload for message in client.read_messages(first_index)] == [b"unary", b"stream", b"stream"]


def test_believes_expiry_of_two_members(create_mocked_client):
    client = create_mocked_client(create_refusing_handler(pb.ERROR_CODE_EXPIRED), replicas=(0, 1))
    with pytest.raises(ExpiredError, match=r"replicas \[0, 1\]"):
        client.submit_message(b"refused")


def test_expiry_counts_from_a_block_time_that_is_a_year_ahead_of_the_clock(client, monkeypatch):
    slow_clock = SimpleNamespace(time=lambda: time.time() - 365 * 86_400, monotonic=time.monotonic)
    monkeypatch.setattr("stockade_client.connections.time", slow_clock)
    with pytest.raises(ExpiredError):
        client.submit_message(b"refused")
    assert client.read_messages(client.submit_message(b"next").index, 1)[0].payload == b"next"


def test_reports_busy_only_if_no_member_has_capacity(create_mocked_client):
    handlers = create_refusing_handler(pb.ERROR_CODE_BUSY)
    create_mocked_client(handlers, replicas=(0, 1, 2), retries_busy=False).submit_message(b"saved")
    with pytest.raises(BusyError, match=r"replicas \[0, 1, 2, 3\] are busy"):
        create_mocked_client(handlers, replicas=range(4), retries_busy=False).submit_message(b"refused")


@pytest.mark.parametrize("code", [pb.ERROR_CODE_INVALID, pb.ERROR_CODE_BUSY])
def test_never_refuses_message_whose_receipt_was_lost(create_mocked_client, client, code):
    refusals = [create_refusing_handler(code)["SubmitStream"]] * 8

    def handle_submission(forward, requests, context):
        return refusals.pop()(forward, requests, context) if refusals else forward(requests)

    handlers = create_refusing_handler(pb.ERROR_CODE_OUTCOME_UNKNOWN, is_saved=True)
    mocked_client = create_mocked_client(handlers | {"SubmitStream": handle_submission}, range(4), retries_busy=False)
    assert client.read_messages(mocked_client.submit_message(b"lost").index, 1)[0].payload == b"lost"


def test_ignores_claims_of_replaced_member(create_mocked_client, create_group):
    group = create_group()
    group.start_replicas()
    group.start_next_epoch()
    with Client(group.group_file) as client:
        message = client.create_message(b"saved")
        receipt = client.submit_message(message)
        assert client.refresh_epochs() == 1
    hostile = create_refusing_handler(pb.ERROR_CODE_EXPIRED) | {
        "GetEpochs": lambda *_: pb.EpochsResponse(),
        "Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_EXPIRED),
    }

    def create_replaced_handler(handle_call):
        """A client that knows epoch 1 reaches the correct successor of the hostile member."""
        return lambda forward, request, context: (
            forward(request) if stale_client.group.get_newest_epoch().number else handle_call(forward, request, context)
        )

    handlers = {0: hostile, 1: {name: create_replaced_handler(handler) for name, handler in hostile.items()}}
    for call in (Client.submit_message, Client.lookup_message):
        stale_client = create_mocked_client(handlers, replicas=(0, 1), group=group)
        assert call(stale_client, message) == receipt


def test_hostile_and_lagging_member_cannot_hide_message(create_mocked_client, client):
    message = client.create_message(b"hidden")
    receipt = client.submit_message(message)
    for entry in (2, 3):
        client.submit_message(message, entry=entry)
    handlers = {"Read": lambda *_: pb.Page(), "Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_UNKNOWN)}
    assert create_mocked_client(handlers, replicas=(0, 1)).lookup_message(message) == receipt
    assert create_mocked_client(handlers, replicas=(0, 1)).read_messages(receipt.index, 1)[0].payload == b"hidden"


def test_reads_only_part_of_pages_from_one_replica(create_mocked_client):
    requests = []

    def handle_read(forward, request, context):
        requests.append(request)
        return forward(pb.ReadRequest(from_index=request.from_index, limit=1))

    assert len(create_mocked_client({"Read": handle_read}).read_messages(0, 40)) == 40
    assert len(requests) < 20


def test_names_forbidden_call(create_mocked_client):
    client = create_mocked_client(create_refusing_handler(pb.ERROR_CODE_FORBIDDEN), replicas=range(4))
    client.read_messages(0, 1)
    with pytest.raises(ForbiddenError):
        client.submit_message(b"forbidden")


def create_late_busy_handlers():
    def delay_handler(handle_call):
        def handle_late(*arguments):
            # Like a replica, it opens a stream at once.
            arguments[2].send_initial_metadata([])
            time.sleep(4)
            return handle_call(*arguments)

        return handle_late

    return {name: delay_handler(call) for name, call in create_refusing_handler(pb.ERROR_CODE_BUSY).items()}


def test_saves_at_the_one_member_that_does_not_reply_busy_after_a_deferral(create_mocked_client):
    create_mocked_client(create_late_busy_handlers(), replicas=(0, 1, 2), retries_busy=False).submit_message(b"saved")


def test_reports_busy_if_every_member_replies_busy_after_a_deferral(create_mocked_client):
    client = create_mocked_client(create_late_busy_handlers(), replicas=range(4), retries_busy=False, timeout_s=12)
    with pytest.raises(BusyError):
        client.submit_message(b"refused")


def test_retries_busy_replicas(create_mocked_client):
    busy_handlers = create_refusing_handler(pb.ERROR_CODE_BUSY)
    handlers = [busy_handlers["SubmitStream"]] * 12

    def handle_submission(forward, requests, context):
        return handlers.pop()(forward, requests, context) if handlers else forward(requests)

    client = create_mocked_client(busy_handlers | {"SubmitStream": handle_submission}, replicas=range(4))
    client.submit_message(b"retried")
    assert handlers == []


def test_returns_message_if_outcome_is_unknown(create_mocked_client, client):
    handlers = create_refusing_handler(pb.ERROR_CODE_OUTCOME_UNKNOWN, is_saved=True)
    with pytest.raises(OutcomeUnknownError, match="timeout_s 1") as error:
        create_mocked_client(handlers, replicas=range(4), timeout_s=1).submit_message(b"reply lost")
    receipt = client.submit_message(error.value.message)
    assert [message.payload for message in client.read_messages(receipt.index)] == [b"reply lost"]


def stall_stream(forward, request, context):
    while context.is_active():
        time.sleep(0.02)
    yield from ()


@pytest.mark.parametrize("payload", [b"unary", bytes(100_000)], ids=["unary", "stream"])
def test_hedges_stalled_submission(create_mocked_client, payload):
    handlers = {"SubmitStream": stall_stream, "Submit": lambda *arguments: next(stall_stream(*arguments), None)}
    client = create_mocked_client(handlers, hedge_delay_s=0.1, timeout_s=10)
    assert client.read_messages(client.submit_message(payload).index)[0].payload == payload


def test_rejects_receipt_of_other_message_in_lookup(create_mocked_client, client):
    other, message = client.submit_message(b"other"), client.create_message(b"never submitted")
    response = pb.LookupResponse(state=pb.MESSAGE_STATE_SAVED, receipt=other.to_bytes())
    assert create_mocked_client({"Lookup": lambda *_: response}).lookup_message(message) is None


def omit_first(page):
    del page.sections[0].messages[0]


def omit_middle(page):
    del page.sections[0].messages[1]


def swap_messages(page):
    page.sections[0].messages.reverse()


def edit_payload(page):
    page.sections[0].messages[0].payload = b"edited"


def omit_sections(page):
    del page.sections[:]


def omit_everything(page):
    page.Clear()


PAGE_MUTATIONS = [omit_first, omit_middle, swap_messages, edit_payload, omit_sections, omit_everything]


@pytest.mark.parametrize("mutate_page", PAGE_MUTATIONS)
def test_rejects_false_page(create_mocked_client, client, mutate_page):
    def handle_read(forward, request, context):
        page = forward(request)
        mutate_page(page)
        return page

    def handle_subscription(forward, request, context):
        yield handle_read(lambda request: next(forward(request)), request, context)
        yield from stall_stream(forward, request, context)

    expected = client.read_messages(0, 40)
    assert create_mocked_client({"Read": handle_read}).read_messages(0, 40) == expected
    subscriber = create_mocked_client({"Subscribe": handle_subscription}, stall_timeout_s=0.3)
    assert list(islice(subscriber.subscribe(), 40)) == expected


def test_rejects_valid_page_of_later_index(create_mocked_client):
    def handle_read(forward, request, context):
        page = forward(pb.ReadRequest(from_index=request.from_index + 1, limit=request.limit))
        page.first_index = request.from_index
        return page

    with pytest.raises(UnavailableError, match="no answer within timeout_s"):
        create_mocked_client({"Read": handle_read}, replicas=range(4), timeout_s=0.5).read_messages(0, 10)


def test_leaves_replica_that_repeats_old_proof(create_mocked_client, client):
    receipt = client.submit_message(b"old")
    next_index = receipt.index + 1
    idle_page = pb.Page(first_index=next_index, block_proof=receipt._block.block_proof)

    def handle_subscription(forward, request, context):
        while context.is_active():
            yield idle_page
            time.sleep(0.02)

    subscriber = create_mocked_client({"Subscribe": handle_subscription}, stall_timeout_s=0.5)
    client.submit_message(b"withheld")
    assert [item.payload for item in subscriber.subscribe(next_index).receive_messages(timeout_s=60)] == [b"withheld"]


def report_pruned(forward, request, context):
    abort_call(context, "pruned", "first_index is 20")


def test_believes_pruning_only_if_no_member_has_the_history(create_mocked_client, client):
    handlers = {"Read": report_pruned, "Subscribe": report_pruned, "Lookup": report_pruned}
    assert len(create_mocked_client(handlers, replicas=(0, 1, 2)).read_messages(0, 5)) == 5
    assert next(create_mocked_client(handlers, replicas=(0, 1, 2)).subscribe()).index == 0
    assert create_mocked_client(handlers).lookup_message(client.create_message(b"unknown")) is None
    pruned_client = create_mocked_client(handlers, replicas=range(4))
    with pytest.raises(PrunedError, match="first_index is 20"):
        pruned_client.read_messages()
    with pytest.raises(PrunedError):
        next(pruned_client.subscribe())
    with pytest.raises(PrunedError):
        pruned_client.lookup_message(client.create_message(b"pruned"))


def test_reads_the_union_of_logs_with_gaps(create_mocked_client):
    def create_handlers(replica):
        def read_page(forward, request, context):
            if request.from_index // 3 % 4 != replica:
                abort_call(context, "pruned", "the index is in a gap")
            return forward(pb.ReadRequest(from_index=request.from_index, limit=3 - request.from_index % 3))

        def stream_pages(forward, request, context):
            yield next(read_page(forward, request, context))
            abort_call(context, "pruned", "the index is in a gap")

        return {"Read": read_page, "Subscribe": stream_pages}

    client = create_mocked_client({replica: create_handlers(replica) for replica in range(4)}, replicas=range(4))
    assert [client.read_messages(index, 1)[0].index for index in range(12)] == list(range(12))
    with client.subscribe() as subscription:
        assert [next(subscription).index for _ in range(30)] == list(range(30))


def test_subscription_exposes_outage(create_mocked_client):
    def handle_subscription(forward, request, context):
        if is_down:
            abort_call(context, "unavailable", "catching up")
        return forward(request)

    is_down, deadline = True, time.monotonic() + 60
    subscription = create_mocked_client({"Subscribe": handle_subscription}, replicas=range(4)).subscribe()
    while subscription.outage is None:
        assert subscription.receive_messages(timeout_s=0.05) == [] and time.monotonic() < deadline
    assert "catching up" in str(subscription.outage)
    is_down = False
    assert next(subscription).index == 0 and subscription.outage is None


def test_resubmission_gets_the_receipt_of_the_only_archive(create_mocked_client, client):
    expected = client.submit_message(message := client.create_message(b"archived"))
    handlers = create_refusing_handler(pb.ERROR_CODE_PRUNED)
    assert create_mocked_client(handlers, replicas=range(3)).submit_message(message) == expected
    for last_code, error_type in [(pb.ERROR_CODE_PRUNED, PrunedError), (pb.ERROR_CODE_EXPIRED, OutcomeUnknownError)]:
        with pytest.raises(error_type, match="replied pruned"):
            create_mocked_client({**handlers, 3: create_refusing_handler(last_code)}, range(4)).submit_message(message)


def test_negative_lookup_of_the_only_archive_does_not_count_as_pruned(create_mocked_client):
    client = create_mocked_client({"Lookup": report_pruned}, range(3))
    with pytest.raises(UnavailableError, match="possible archive"):
        client.lookup_message(client.create_message(b"unsaved"))


def withhold_response(forward, request, context):
    while context.is_active():
        time.sleep(0.05)
    context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "withheld")


def abort_without_error_code(forward, request, context):
    context.abort(grpc.StatusCode.UNAVAILABLE, "Socket closed")


def report_unavailable(forward, request, context):
    abort_call(context, "unavailable", "catching up")


def report_busy(forward, request, context):
    abort_call(context, "busy", "max_unsent_bytes is reached")


def test_read_retries_a_busy_archive(create_mocked_client):
    def refuse_first_calls(forward, request, context):
        requests.append(request)
        return forward(request) if len(requests) > 2 else report_busy(forward, request, context)

    requests = []
    client = create_mocked_client({"Read": report_pruned, 3: {"Read": refuse_first_calls}}, range(4))
    assert len(client.read_messages(0, 5)) == 5


@pytest.mark.parametrize("fail_call", [abort_without_error_code, report_unavailable, report_busy])
def test_history_is_not_pruned_while_the_archive_fails(create_mocked_client, fail_call):
    def handle_archive_call(forward, request, context):
        return fail_call(forward, request, context) if is_failing else forward(request)

    is_failing, handlers = True, dict.fromkeys(["Read", "Lookup", "Subscribe"], report_pruned)
    client = create_mocked_client(handlers | {3: dict.fromkeys(handlers, handle_archive_call)}, range(4), timeout_s=10)
    with pytest.raises(UnavailableError):
        client.read_messages()
    with pytest.raises(UnavailableError):
        client.lookup_message(client.create_message(b"archived"))
    subscription = client.subscribe()
    assert subscription.receive_messages(timeout_s=2) == []
    is_failing = False
    assert next(subscription).index == 0


@pytest.mark.parametrize("handle_archive_call", [withhold_response, abort_without_error_code, report_unavailable])
def test_resubmission_waits_for_the_archive_without_repeating_refused_uploads(
    create_mocked_client, handle_archive_call
):
    handlers, uploads = create_refusing_handler(pb.ERROR_CODE_PRUNED), []

    def record_upload(forward, requests, context):
        uploads.append(requests)
        return handlers["SubmitStream"](forward, requests, context)

    overrides = {"SubmitStream": record_upload, 3: dict.fromkeys(handlers, handle_archive_call)}
    with pytest.raises(OutcomeUnknownError):
        create_mocked_client(handlers | overrides, range(4), timeout_s=5).submit_message(b"pruned")
    assert len(uploads) <= 3


def test_refused_large_message_is_uploaded_again_only_after_a_pause(create_mocked_client):
    handlers, uploads = create_refusing_handler(pb.ERROR_CODE_INVALID), []

    def record_upload(forward, requests, context):
        uploads.append(requests)
        return handlers["SubmitStream"](forward, requests, context)

    overrides = {"SubmitStream": record_upload, 0: dict.fromkeys(handlers, withhold_response)}
    with pytest.raises(OutcomeUnknownError):
        create_mocked_client(handlers | overrides, range(4), timeout_s=8).submit_message(bytes(500_000), entry=0)
    assert len(uploads) <= 3 * 4


def test_large_message_is_uploaded_once_per_second_during_an_outage(create_mocked_client):
    handlers, uploads = create_refusing_handler(pb.ERROR_CODE_UNAVAILABLE), []

    def record_upload(forward, requests, context):
        uploads.append(requests)
        return handlers["SubmitStream"](forward, requests, context)

    with pytest.raises(OutcomeUnknownError):
        create_mocked_client({"SubmitStream": record_upload}, range(4), timeout_s=4).submit_message(bytes(300_000))
    assert len(uploads) <= 6


def test_subscription_retries_an_archive_that_timed_out(create_mocked_client):
    def serve_limited_pages(forward, request, context):
        return forward(request) if request.limit else withhold_response(forward, request, context)

    handlers = {"Subscribe": report_pruned, 3: {"Subscribe": serve_limited_pages}}
    assert next(create_mocked_client(handlers, range(4)).subscribe()).index == 0


def test_history_is_unavailable_while_the_archive_times_out(create_mocked_client):
    handlers = dict.fromkeys(["Read", "Subscribe"], report_pruned)
    handlers[3] = dict.fromkeys(handlers, withhold_response)
    client = create_mocked_client(handlers, range(4), stall_timeout_s=1)
    with pytest.raises(UnavailableError):
        client.read_messages()
    with pytest.raises(UnavailableError):
        next(client.subscribe())
