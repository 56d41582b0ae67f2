"""Negative answers rest on evidence that is newer than the request."""

import grpc
import pytest

from stockade_client import Client
from stockade_client import stockade_pb2 as pb


def test_replica_that_has_just_lost_its_quorum_gives_no_negative_answer(create_group):
    group = create_group()
    group.start_replicas()
    requests = {
        "Read": pb.ReadRequest(from_index=1),
        "Lookup": pb.LookupRequest(message_id=bytes(32)),
        "GetBlock": pb.BlockRequest(height=2**40),
        "GetEpochs": pb.EpochsRequest(from_epoch=1, is_confirmation_required=True),
    }
    with Client(group.group_file) as client, grpc.insecure_channel(f"127.0.0.1:{group.base_port}") as channel:
        client.submit_message(b"saved", entry=0)
        for replica in (1, 2, 3):
            group.kill_replica(replica)
        calls = {
            name: channel.unary_unary(f"/stockade.v1.Stockade/{name}").future(request.SerializeToString())
            for name, request in requests.items()
        }
        codes = {name: call.code() for name, call in calls.items()}
    assert codes == dict.fromkeys(requests, grpc.StatusCode.UNAVAILABLE)


def test_clock_that_is_behind_does_not_skip_epoch_check(create_mocked_client):
    requests = []

    def handle_request(forward, request, context):
        requests.append(request)
        return forward(request)

    client = create_mocked_client({"GetEpochs": handle_request}, range(4))
    client.read_messages(0, 1)
    # gRPC's deadlines depend on `time.time`, so the block's timestamp is advanced instead.
    position = client._connections._newest_position
    client._connections._newest_position = position._replace(summary=position.summary._replace(timestamp_ms=2**50))
    assert client.read_messages(2**40) == []
    assert len(requests) >= 3 and all(request.is_confirmation_required for request in requests)


@pytest.mark.parametrize("submitter", ["command", "library"])
def test_submits_with_group_file_from_before_lowered_lifetime(create_group, submitter):
    group = create_group()
    group.start_replicas()
    group.start_next_epoch("max_lifetime_ms=20000")
    if submitter == "command":
        assert "index 0" in group.run_command("submit", "--group", group.group_file, "payload")
    else:
        with Client(group.group_file) as client:
            assert client.submit_message(b"payload").index == 0
