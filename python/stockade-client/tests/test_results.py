"""Results and their proofs. The groups have no service, so mocks sign results with the members' keys."""

import json
import struct
import time
from hashlib import sha256

import pytest
from stockade_test_support import wait_until
from test_lying_replicas import abort_call
from test_retired_keys import read_key

from stockade_client import Client, NotFoundError, PrunedError, UnavailableError, verify_result
from stockade_client import stockade_pb2 as pb
from stockade_client.codec import SUMMARY_LAYOUT
from stockade_client.hashing import SUMMARY_DOMAIN
from stockade_client.result_proofs import BLOCK_RESULTS_DOMAIN, RESULT_DOMAIN, RESULT_STATEMENT_DOMAIN

MESSAGE_ID = bytes(32)


def prove_result(signing_id, keys, index, result, epoch=0, height=1):
    """Return the results of a block that has only `index`. `keys` is by signer."""
    summary = struct.pack(SUMMARY_LAYOUT, bytes(32), height, bytes(32), 0, index, 1, MESSAGE_ID)
    root = sha256(RESULT_DOMAIN + struct.pack("<Q", index) + MESSAGE_ID + result).digest()
    block = struct.pack("<Q", height) + sha256(SUMMARY_DOMAIN + summary).digest() + root
    statement = struct.pack("<I", 1) + sha256(BLOCK_RESULTS_DOMAIN + block).digest()
    signed_bytes = RESULT_STATEMENT_DOMAIN + struct.pack("<H", 1) + signing_id + statement
    signatures = b"".join(bytes([signer]) + key.sign(signed_bytes).signature for signer, key in keys.items())
    proof = summary + root + struct.pack("<IIQ", 0, 0, epoch) + statement + struct.pack("<I", len(keys)) + signatures
    return pb.BlockResults(results=[result], block_result_proof=proof, leaf_indexes=[0], message_ids=MESSAGE_ID)


def create_result_handler(signing_id, keys, result, index_offset=0, **options):
    def handle_results(forward, request, context):
        blocks = [prove_result(signing_id, keys, index + index_offset, result, **options) for index in request.indexes]
        return pb.ResultsResponse(blocks=blocks)

    return handle_results


def read_keys(group, signers):
    return {signer: read_key(group, signer) for signer in signers}


def stall_call(forward, request, context):
    while context.is_active():
        time.sleep(0.02)


def test_believes_a_result_only_with_its_proof(shared_group, client, create_mocked_client):
    group_id, key = client.group.group_id, read_key(shared_group, 0)
    honest = {"GetResults": create_result_handler(group_id, read_keys(shared_group, (1, 2, 3)), b"true")}

    def alter_result(forward, request, context):
        response = honest["GetResults"](forward, request, context)
        response.blocks[0].results[0] = b"false"
        return response

    for handle_results in [
        create_result_handler(group_id, {0: key}, b"false"),
        create_result_handler(group_id, {0: key, 1: key}, b"false"),
        create_result_handler(bytes(32), read_keys(shared_group, (0, 1, 2)), b"of another group"),
        create_result_handler(group_id, read_keys(shared_group, (1, 2, 3)), b"of another index", index_offset=1),
        alter_result,
        lambda *_: pb.ResultsResponse(),
    ]:
        reader = create_mocked_client({0: {"GetResults": handle_results}, 1: honest}, (0, 1))
        proven = reader.wait_for_proven_result(7)
        assert (proven.index, proven.result) == (7, b"true")
        assert verify_result(client.group, b"true", proven.encode_proof(), needs_quorum=True) == proven
        with pytest.raises(UnavailableError, match="invalid_proof"):
            create_mocked_client({"GetResults": handle_results}, range(4), timeout_s=0.5).wait_for_result(7)


def test_result_is_pruned_only_if_every_member_lacks_it(shared_group, client, create_mocked_client):
    def create_client(*handlers):
        mocks = {replica: {"GetResults": handler} for replica, handler in enumerate(handlers)}
        return create_mocked_client(mocks, range(4), timeout_s=3)

    pruned, unavailable = (lambda *call, code=code: abort_call(call[2], code, "") for code in ("pruned", "unavailable"))
    honest = create_result_handler(client.group.group_id, read_keys(shared_group, (1, 2)), b"true")
    assert create_client(pruned, pruned, pruned, honest).wait_for_result(0) == b"true"
    with pytest.raises(UnavailableError):
        create_client(pruned, pruned, unavailable, pruned).wait_for_result(0)
    with pytest.raises(PrunedError):
        create_client(pruned, pruned, pruned, pruned).wait_for_result(0)


def test_names_missing_service(shared_group, client, create_mocked_client):
    wait_until("every replica is ready", lambda: all(shared_group.call_api(i, "/readyz")[0] == 200 for i in range(4)))
    with pytest.raises(NotFoundError):
        create_mocked_client({"GetResults": stall_call}, stall_timeout_s=600).wait_for_result(0)
    with pytest.raises(NotFoundError):
        client.read_messages(0, 1, results=True)
    with pytest.raises(NotFoundError):
        next(client.subscribe(results=True))


def test_member_that_was_just_removed_does_not_confirm_a_result(create_group, create_mocked_client):
    group = create_group(replica_count=5)
    group.start_replicas(range(5))
    group.wait_until_ready()
    options = ["--json", "--config", group.get_config_path(1), "--remove", 0]
    proposal_id = json.loads(group.run_command("member", "propose", *options))["id"]
    for replica in (2, 3):
        group.run_command("member", "approve", "--config", group.get_config_path(replica), proposal_id)

    def create_handlers(replica):
        def handle_results(forward, request, context):
            signers, result = ((0, 1), b"false") if replica in hostile_replicas else ((1, 2, 3, 4), b"true")
            handler = create_result_handler(client.group.group_id, read_keys(group, signers), result)
            return handler(forward, request, context)

        return {"GetResults": handle_results}

    hostile_replicas = set()
    client = create_mocked_client({replica: create_handlers(replica) for replica in range(5)}, range(5), group)
    assert client.wait_for_result(0) == b"true"
    group.run_command("member", "approve", "--config", group.get_config_path(4), proposal_id)
    with Client(group.group_file) as observer:
        while observer.refresh_epochs() == 0:
            observer.submit_message(b"closes the epoch")
    hostile_replicas.update((0, 1))
    assert client.wait_for_result(0) == b"true"


def create_counting_mocks(handlers, check_times):
    def create_handlers(replica):
        def handle_epochs(forward, request, context):
            if replica == 1:
                check_times.append(time.monotonic())
            time.sleep(0.4)
            return forward(request)

        return {"GetResults": handlers[replica], "GetEpochs": handle_epochs}

    return {replica: create_handlers(replica) for replica in range(4)}


@pytest.mark.parametrize("first_member", ["honest", "false", "silent"])
def test_consecutive_results_need_no_epoch_check_each(shared_group, client, create_mocked_client, first_member):
    honest = create_result_handler(client.group.group_id, read_keys(shared_group, (1, 2, 3)), b"true")
    false = create_result_handler(client.group.group_id, read_keys(shared_group, (0,)), b"false")
    handlers = [{"honest": honest, "false": false, "silent": stall_call}[first_member], *[honest] * 3]
    reader = create_mocked_client(create_counting_mocks(handlers, check_times := []), range(4))
    assert [reader.wait_for_result(100 * index) for index in range(30)] == [b"true"] * 30
    assert len(check_times) < 15


def test_result_without_a_quorum_of_signatures_needs_a_check(shared_group, client, create_mocked_client):
    handlers = [create_result_handler(client.group.group_id, read_keys(shared_group, (0, 1)), b"a")] * 4
    reader = create_mocked_client(create_counting_mocks(handlers, check_times := []), range(4))
    assert [reader.wait_for_result(100 * index) for index in range(3)] == [b"a"] * 3
    assert len(check_times) >= 3


def test_consecutive_results_are_read_ahead(shared_group, client, create_mocked_client):
    def handle_results(forward, request, context):
        requests.append(list(request.indexes))
        blocks = [prove_result(client.group.group_id, keys, index, b"%d" % index) for index in request.indexes]
        return pb.ResultsResponse(blocks=blocks)

    requests, keys = [], read_keys(shared_group, (0, 1, 2))
    # Every member is mocked, since the others would answer a hedged call with `not_found`.
    reader = create_mocked_client({"GetResults": handle_results}, range(4))
    assert [reader.wait_for_result(index) for index in range(300)] == [b"%d" % index for index in range(300)]
    assert requests[0] == [0] and len(requests) < 30
    assert [proven.result for proven in reader.wait_for_proven_results([9, 2, 9])] == [b"9", b"2", b"9"]
    assert requests[-1] == [2, 9]


def test_true_proof_of_a_height_does_not_confirm_another_one_with_a_retired_key(create_group, create_mocked_client):
    group = create_group(replica_count=5)
    group.start_replicas(range(5))
    group.wait_until_ready()

    def create_handlers(replica):
        def handle_results(forward, request, context):
            group_id, (first_index, *later_indexes) = reader.group.group_id, request.indexes
            true_keys = read_keys(group, (1, 2, 3, 4))
            first_keys, first_result = (read_keys(group, (0, 1)), b"false") if is_hostile else (true_keys, b"true")
            blocks = [prove_result(group_id, first_keys, first_index, first_result)]
            blocks += [prove_result(group_id, true_keys, index, b"true") for index in later_indexes]
            return pb.ResultsResponse(blocks=blocks)

        return {"GetResults": handle_results}

    is_hostile = False
    reader = create_mocked_client(
        {replica: create_handlers(replica) for replica in range(5)}, range(5), group, timeout_s=3
    )
    options = ["--json", "--config", group.get_config_path(1), "--remove", 0]
    proposal_id = json.loads(group.run_command("member", "propose", *options))["id"]
    for replica in (2, 3, 4):
        group.run_command("member", "approve", "--config", group.get_config_path(replica), proposal_id)
    with Client(group.group_file) as observer:
        while observer.refresh_epochs() == 0:
            observer.submit_message(b"closes the epoch")
    is_hostile = True
    with pytest.raises(UnavailableError, match="retired keys"):
        reader.wait_for_proven_results([0, 1])


def test_neither_side_of_a_split_is_believed(shared_group, client, create_mocked_client):
    handlers = {}
    for signers, result in [((0, 1), b"wrong rules"), ((2, 3), b"right rules")]:
        handler = create_result_handler(client.group.group_id, read_keys(shared_group, signers), result)
        handlers |= {signer: {"GetResults": handler} for signer in signers}
    with pytest.raises(UnavailableError):
        create_mocked_client(handlers, range(4), timeout_s=3).wait_for_result(0)
    with pytest.raises(UnavailableError):
        create_mocked_client(handlers, range(4), timeout_s=3).wait_for_proven_results([0, 1])
    assert create_mocked_client(handlers, (2, 3)).wait_for_result(0) == b"right rules"
