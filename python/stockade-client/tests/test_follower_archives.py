"""History that every member has pruned, and that a configured follower may retain."""

import pytest
from test_lying_replicas import abort_without_error_code, report_busy, report_pruned, report_unavailable

from stockade_client import PrunedError, UnavailableError

READ_METHODS = ("Read", "Lookup", "GetResults", "Subscribe")


@pytest.fixture
def create_reader(client, create_mocked_client):
    """Return a function that creates a client of members that have pruned everything, with one follower per handler."""
    client.submit_message(b"archived")

    def start_follower(handle_call):
        return create_mocked_client(dict.fromkeys(READ_METHODS, handle_call))._connections.options.api_addresses[0]

    def create_reader(*follower_handlers, **options):
        followers = [start_follower(handle_call) for handle_call in follower_handlers]
        return create_mocked_client(
            dict.fromkeys(READ_METHODS, report_pruned), range(4), followers=followers, **options
        )

    return create_reader


def list_read_calls(reader):
    message = reader.create_message(b"unsaved")
    return [reader.read_messages, lambda: reader.lookup_message(message), lambda: reader.wait_for_result(0)]


@pytest.mark.parametrize("fail_call", [abort_without_error_code, report_unavailable])
def test_history_is_unavailable_until_the_follower_returns_even_during_its_backoff(create_reader, fail_call):
    def handle_call(forward, request, context):
        return fail_call(forward, request, context) if is_failing else forward(request)

    is_failing, reader = True, create_reader(handle_call)
    connections = reader._connections
    for call in list_read_calls(reader):
        with pytest.raises(UnavailableError, match=f"follower {connections.options.followers[0]}"):
            call()
    subscription = reader.subscribe()
    while not subscription.outage or "follower" not in str(subscription.outage):
        assert subscription.receive_messages(timeout_s=0.5) == []
    is_failing = False
    # Every follower stays in its backoff.
    connections.list_usable_followers = list
    assert reader.read_messages(0, 1)[0].index == 0
    assert next(subscription).index == 0
    assert next(reader.subscribe()).index == 0


def test_read_retries_a_busy_follower(create_reader):
    handlers = iter([report_busy] * 3)

    def handle_call(forward, request, context):
        return next(handlers, lambda *_: forward(request))(forward, request, context)

    assert create_reader(handle_call).read_messages(0, 1)[0].index == 0


@pytest.mark.parametrize(
    ("handle_call", "expected_error"), [(report_pruned, PrunedError), (report_unavailable, UnavailableError)]
)
def test_history_is_pruned_only_if_every_follower_has_pruned_it(create_reader, handle_call, expected_error):
    for call in list_read_calls(create_reader(report_pruned, handle_call)):
        with pytest.raises(expected_error):
            call()
    with pytest.raises(expected_error):
        next(create_reader(report_pruned, handle_call, stall_timeout_s=0.5).subscribe())


def test_lookup_is_pruned_if_the_follower_does_not_know_the_message(create_reader):
    reader = create_reader(None)
    with pytest.raises(PrunedError):
        reader.lookup_message(reader.create_message(b"unsaved"))
