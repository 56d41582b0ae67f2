"""Without TLS, the network answers in place of every member, or relays altered calls to it."""

import grpc
import pytest
from conftest import METHODS, SERVICE
from test_lying_replicas import abort_call, create_refusing_handler

from stockade_client import OutcomeUnknownError, UnavailableError
from stockade_client import stockade_pb2 as pb


@pytest.fixture
def create_attacked_client(shared_group, create_mocked_client):
    """Epoch checks pass unchanged, so each test shows the check of its own answer."""

    def create_handlers(replica, handlers, alter_request):
        def create_relay(name):
            def relay_call(forward, request, context):
                headers = [item for item in context.invocation_metadata() if item[0].startswith("stockade-")]
                with grpc.insecure_channel(f"127.0.0.1:{shared_group.base_port + replica}") as channel:
                    stub = channel.unary_unary(f"/{SERVICE}/{name}", None, METHODS[name][2].FromString)
                    response, call = stub.with_call(alter_request(request).SerializeToString(), metadata=headers)
                context.send_initial_metadata([item for item in call.initial_metadata() if "stockade" in item[0]])
                return response

            return relay_call

        return {name: create_relay(name) for name in ("GetEpochs", "Lookup", "Read")} | handlers

    def create_attacked_client(handlers, alter_request=lambda request: request, timeout_s=2):
        mocks = {replica: create_handlers(replica, handlers, alter_request) for replica in range(4)}
        return create_mocked_client(mocks, range(4), has_keys=False, timeout_s=timeout_s)

    return create_attacked_client


def test_relayed_answers_are_believed(client, create_attacked_client):
    reader = create_attacked_client({}, timeout_s=60)
    assert reader.lookup_message(client.create_message(b"unsaved")) is None
    assert reader.read_messages(10**9) == []


def test_network_cannot_forge_the_answer_of_a_query_without_tls(create_attacked_client):
    handlers = {"Query": lambda _, request, __: pb.QueryResponse(height=request.min_height, result=b"forged")}
    with pytest.raises(UnavailableError):
        create_attacked_client(handlers).query_service(b"key")


def test_network_cannot_deny_a_saved_message(client, create_attacked_client):
    def ask_for_other_message(request):
        if isinstance(request, pb.LookupRequest):
            request.message_id = bytes(32)
        elif isinstance(request, pb.ReadRequest):
            request.from_index = 10**9
        return request

    client.submit_message(message := client.create_message(b"saved"))
    forged = {"Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_EXPIRED), "Read": lambda *_: pb.Page()}
    pruned = dict.fromkeys(forged, lambda *call: abort_call(call[2], "pruned", ""))
    for arguments in [(forged,), (pruned,), ({}, ask_for_other_message)]:
        with pytest.raises(UnavailableError):
            create_attacked_client(*arguments).lookup_message(message)
    for handlers in (forged, pruned):
        with pytest.raises(UnavailableError):
            create_attacked_client(handlers).read_messages(0, 1)
    with pytest.raises(OutcomeUnknownError):
        create_attacked_client(create_refusing_handler(pb.ERROR_CODE_EXPIRED)).submit_message(message)
