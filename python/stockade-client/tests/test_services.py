"""Results and queries, which have no proof. The shared group has no service, so mocks answer for it."""

import itertools
import json
import threading
import time

import pytest
from test_lying_replicas import abort_call

from stockade_client import Client, NotFoundError, UnavailableError, queries
from stockade_client import stockade_pb2 as pb


def create_service(result=None, applied_height=0, ignores_min_height=False):
    """Without `result`, the service answers with its height."""

    def handle_query(forward, request, context):
        height = applied_height if ignores_min_height else max(applied_height, request.min_height)
        return pb.QueryResponse(height=height, result=result or b"%d" % height)

    return {"Query": handle_query, "GetResult": lambda *_: pb.ResultResponse(height=1, result=result)}


def test_believes_answer_only_from_two_members(create_mocked_client):
    services = {0: create_service(b"false"), 2: create_service(b"true"), 3: create_service(b"true")}
    client = create_mocked_client(services, replicas=(0, 2, 3))
    assert client.wait_for_result(0) == client.query_service(b"key").result == b"true"
    with pytest.raises(UnavailableError, match="too few members give the same answer"):
        create_mocked_client(services, replicas=(0, 1, 2), timeout_s=1).wait_for_result(0)


def test_query_reflects_own_message(create_mocked_client):
    stale = create_service(b"stale", ignores_min_height=True)
    services = {0: stale, 1: stale, 2: create_service(b"current"), 3: create_service(b"current")}
    client = create_mocked_client(services, replicas=range(4))
    receipt = client.submit_message(b"write")
    answer = client.query_service(b"key")
    assert answer.result == b"current" and answer.height >= receipt.height


def test_reads_changing_value_at_common_height(create_mocked_client):
    services = {replica: create_service(applied_height=replica) for replica in range(4)}
    answer = create_mocked_client(services, replicas=range(4)).query_service(b"key")
    assert answer.result == b"%d" % answer.height


def test_does_not_wait_for_silent_member_after_refusal(create_mocked_client):
    def stall_call(forward, request, context):
        while context.is_active():
            time.sleep(0.02)

    with pytest.raises(NotFoundError):
        create_mocked_client({"Query": stall_call}, stall_timeout_s=600).query_service(b"key")


def test_names_missing_service(client):
    with pytest.raises(NotFoundError):
        client.wait_for_result(client.submit_message(b"no service"))
    with pytest.raises(NotFoundError):
        client.query_service(b"key")


def test_finds_common_height_if_many_blocks_pass_during_call(create_mocked_client):
    heights = itertools.count(0, 100)

    def handle_query(forward, request, context):
        height = max(next(heights), request.min_height)
        return pb.QueryResponse(height=height, result=b"%d" % height)

    answer = create_mocked_client({"Query": handle_query}, replicas=range(4), timeout_s=10).query_service(b"key")
    assert answer.result == b"%d" % answer.height


def test_member_that_was_just_removed_does_not_confirm_a_result(create_group, create_mocked_client):
    def create_result_handler(replica):
        return {"GetResult": lambda *_: pb.ResultResponse(height=1, result=results[replica])}

    group, results = create_group(replica_count=5), [b"true"] * 5
    group.start_replicas(range(5))
    group.wait_until_ready()
    options = ["--json", "--config", group.get_config_path(1), "--remove", 0]
    proposal_id = json.loads(group.run_command("member", "propose", *options))["id"]
    for replica in (2, 3):
        group.run_command("member", "approve", "--config", group.get_config_path(replica), proposal_id)
    client = create_mocked_client({replica: create_result_handler(replica) for replica in range(5)}, range(5), group)
    assert client.wait_for_result(0) == b"true"
    group.run_command("member", "approve", "--config", group.get_config_path(4), proposal_id)
    with Client(group.group_file) as observer:
        while observer.refresh_epochs() == 0:
            observer.submit_message(b"closes the epoch")
    results[:2] = [b"false"] * 2
    assert client.wait_for_result(0) == b"true"


def create_result_mocks(client, results, check_times, signing_id=None):
    """Each replica states the epoch of `client`. An entry of None in `results` is silent."""

    def create_handlers(replica):
        def handle_result(forward, request, context):
            while results[replica] is None and context.is_active():
                time.sleep(0.02)
            return pb.ResultResponse(result=results[replica], signing_id=signing_id or client.group.get_signing_id())

        def handle_epochs(forward, request, context):
            if replica == 1:
                check_times.append(time.monotonic())
            time.sleep(0.4)
            return forward(request)

        return {"GetResult": handle_result, "GetEpochs": handle_epochs}

    return {replica: create_handlers(replica) for replica in range(4)}


@pytest.mark.parametrize("first_result", [b"true", b"false", None])
def test_consecutive_results_need_no_epoch_check_each(client, create_mocked_client, first_result):
    mocks = create_result_mocks(client, [first_result, *[b"true"] * 3], check_times := [])
    reader = create_mocked_client(mocks, range(4))
    assert [reader.wait_for_result(index) for index in range(30)] == [b"true"] * 30
    assert len(check_times) < 15


@pytest.mark.parametrize(("results", "signing_id"), [([b"a", b"a", b"b", b"c"], None), ([b"a"] * 4, bytes(32))])
def test_result_without_a_quorum_of_the_known_epoch_needs_a_check(client, create_mocked_client, results, signing_id):
    reader = create_mocked_client(create_result_mocks(client, results, check_times := [], signing_id), range(4))
    assert [reader.wait_for_result(index) for index in range(3)] == [b"a"] * 3
    assert len(check_times) >= 3


def test_asks_quorum_for_common_height_without_waiting_for_epoch_check(create_mocked_client, monkeypatch):
    monkeypatch.setattr(queries, "HEDGE_DELAY_S", 600)
    heights, request_barrier, has_quorum = itertools.count(1), threading.Barrier(3), threading.Event()
    wait_results = []

    def handle_query(forward, request, context):
        if request.min_height:
            request_barrier.wait(30)
            has_quorum.set()
        height = request.min_height or next(heights)
        return pb.QueryResponse(height=height, result=b"%d" % height)

    def handle_epochs(forward, request, context):
        wait_results.append(has_quorum.wait(30))
        return forward(request)

    client = create_mocked_client({"Query": handle_query, "GetEpochs": handle_epochs}, range(4), stall_timeout_s=60)
    answer = client.query_service(b"key")
    assert answer.result == b"%d" % answer.height and all(wait_results)


@pytest.mark.parametrize(("code", "expected"), [("invalid", False), ("unavailable", False), (None, True)])
def test_query_is_supported_only_if_the_slowest_member_accepts_it(create_mocked_client, code, expected):
    def refuse_query(forward, request, context):
        time.sleep(0.5)
        return abort_call(context, code, "refused") if code else pb.QueryResponse()

    services = {replica: create_service() for replica in range(3)} | {3: {"Query": refuse_query}}
    assert create_mocked_client(services, range(4), stall_timeout_s=30).is_query_supported(b"key") is expected


def test_support_of_a_query_needs_the_answers_of_all_but_f_members(create_mocked_client):
    with pytest.raises(UnavailableError):
        create_mocked_client(create_service(), range(2), timeout_s=3).is_query_supported(b"key")


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_busy_exact_round_is_not_followed_by_a_round_at_any_height(create_mocked_client):
    def handle_query(forward, request, context):
        requested_heights.append(request.min_height)
        if request.min_height and sum(height > 0 for height in requested_heights) == 1:
            abort_call(context, "busy", "the height has passed")
        return create_service(applied_height=11)["Query"](forward, request, context)

    requested_heights = []
    handlers = {0: {"Query": handle_query}, 1: create_service(applied_height=12), 2: create_service(b"other", 13)}
    handlers[3] = {"Query": lambda _forward, _request, context: abort_call(context, "unavailable", "stopped")}
    create_mocked_client(handlers, range(4)).query_service(b"height")
    assert requested_heights.count(0) == 1, requested_heights
