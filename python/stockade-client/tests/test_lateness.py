"""A member that replies `is_late` is avoided, and cannot use that to move the load of others."""

import time
from types import SimpleNamespace

import pytest

from stockade_client import lateness


def create_handlers(calls, late_replicas):
    def create_replica_handlers(replica):
        def handle_submit(forward, request, _context):
            calls.append(replica)
            response = forward(request)
            response.is_late = replica in late_replicas
            return response

        def handle_stream(forward, requests, _context):
            calls.append(replica)
            for response in forward(requests):
                response.is_late = replica in late_replicas
                yield response

        return {"Submit": handle_submit, "SubmitStream": handle_stream}

    return {replica: create_replica_handlers(replica) for replica in range(4)}


# A small message with `entry` is also copied to it; see test_copies.py.
@pytest.mark.parametrize(
    ("entry", "payload"), [(None, b"unary"), (None, bytes(40_000)), (0, bytes(40_000))], ids=["unary", "large", "entry"]
)
def test_late_member_gets_no_further_message(create_mocked_client, monkeypatch, entry, payload):
    monkeypatch.setattr(lateness, "FIRST_LATENESS_LIFETIME_S", 120)
    calls = []
    client = create_mocked_client(create_handlers(calls, {0}), range(4), hedge_delay_s=20)
    for _ in range(4):
        client.submit_message(payload, entry=entry)
    assert calls == [0, 1, 1, 1]


def test_member_is_used_again_after_a_timely_probe(create_mocked_client, monkeypatch):
    monkeypatch.setattr(lateness, "LATENESS_LIFETIME_S", 0.1)
    monkeypatch.setattr(lateness, "LATENESS_LIFETIME_WITHOUT_COPIES_S", 0.1)
    calls, late_replicas = [], {0}
    client = create_mocked_client(create_handlers(calls, late_replicas), range(4), hedge_delay_s=20)
    client.submit_message(b"late")
    late_replicas.clear()
    time.sleep(0.2)
    for _ in range(3):
        client.submit_message(b"timely")
    assert calls == [0, 0, 0, 0]


def test_outdated_lateness_of_all_correct_members_does_not_leave_only_the_hostile_one(create_mocked_client):
    calls = []
    client = create_mocked_client(create_handlers(calls, {0, 1, 2}), range(4), hedge_delay_s=20)
    for _ in range(4):
        client.submit_message(b"payload")
    assert calls == [0, 1, 2, 0]


def test_new_view_ends_the_lateness(create_mocked_client):
    calls, late_replicas = [], {0}
    client = create_mocked_client(create_handlers(calls, late_replicas), range(4), hedge_delay_s=20)
    client.submit_message(b"late")
    late_replicas.clear()
    client.submit_message(b"same view")
    # The next receipt has a higher view than the client has seen.
    client._connections.lateness._newest_view = (0, -1)
    for payload in (b"new view", b"timely"):
        client.submit_message(payload)
    assert calls == [0, 1, 1, 0]


@pytest.mark.parametrize("is_large", [False, True])
def test_messages_without_a_copy_return_soon_to_a_member_that_was_late_only_once(client, monkeypatch, is_large):
    now_s = 0
    monkeypatch.setattr(lateness, "time", SimpleNamespace(monotonic=lambda: now_s))
    members, epoch = lateness.LateMembers(SimpleNamespace(are_hosts_full=not is_large)), client.group.get_newest_epoch()
    for delay_s, is_first in [(0, True), (0, False), (120, False), (240, True)]:
        now_s += delay_s
        members.record_reply(0, is_late=True)
        assert members.list_late_replicas(epoch, is_large=is_large) == {0}
        now_s += lateness.FIRST_LATENESS_LIFETIME_S
        assert members.list_late_replicas(epoch, is_large=is_large) == (set() if is_first else {0})
