"""Queries, which have no proof. The shared group has no service, so mocks answer for it."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from test_lying_replicas import abort_call

from stockade_client import NotFoundError, UnavailableError, queries
from stockade_client import stockade_pb2 as pb
from stockade_client.services import QueryResult, StateQuery


def create_service(result=None, applied_height=0, ignores_min_height=False):
    """Without `result`, the service answers with its height."""

    def handle_query(forward, request, context):
        height = applied_height if ignores_min_height else max(applied_height, request.min_height)
        return pb.QueryResponse(height=height, result=result or b"%d" % height)

    return {"Query": handle_query}


def test_believes_answer_only_from_two_members(create_mocked_client):
    services = {0: create_service(b"false"), 2: create_service(b"true"), 3: create_service(b"true")}
    client = create_mocked_client(services, replicas=(0, 2, 3))
    assert client.query_service(b"key").result == b"true"
    with pytest.raises(UnavailableError, match="too few members give the same answer"):
        create_mocked_client(services, replicas=(0, 1, 2), timeout_s=1).query_service(b"key")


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


def test_late_call_of_the_first_round_asks_for_no_exact_height(client):
    query = StateQuery(b"key", 5, is_default_height=False)
    query.prepare_retry(
        [QueryResult(b"%d" % height, height) for height in (10, 11, 12)], client.group.get_newest_epoch()
    )
    requests = []
    connections = SimpleNamespace(call_method=lambda *call: requests.append(call[2]) or pb.QueryResponse(height=99))
    query.ask_replica(connections, 0, 1)
    assert [request.min_height for request in requests] == [5]


def test_at_most_eight_queries_ask_for_an_exact_height_at_a_time(create_mocked_client, monkeypatch):
    def ask_replica(query, connections, replica, timeout_s):
        if query._requested_height > query._min_height:
            exact_queries.add(query)
            time.sleep(0.1)
            counts.append(sum(item not in finished_queries for item in exact_queries.copy()))
        return ask(query, connections, replica, timeout_s)

    def release_permit(query):
        finished_queries.add(query)
        release(query)

    exact_queries, finished_queries, counts = set(), set(), []
    ask, release = StateQuery.ask_replica, StateQuery.release_permit
    monkeypatch.setattr(StateQuery, "ask_replica", ask_replica)
    monkeypatch.setattr(StateQuery, "release_permit", release_permit)
    client = create_mocked_client({item: create_service(applied_height=10 + item) for item in range(4)}, range(4))
    with ThreadPoolExecutor(30) as executor:
        assert len(list(executor.map(client.query_service, [b"height"] * 30))) == 30
    assert len(exact_queries) == 30 and max(counts) <= 8
