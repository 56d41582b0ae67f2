"""A hostile member that has obtained the keys which two others rotated away."""

import json
import struct
import time
from contextlib import suppress
from hashlib import sha256

import grpc
import pytest
from conftest import LONG_TIMEOUTS, METHODS
from nacl.signing import SigningKey

from stockade_client import Client, ExpiredError, Group, UnavailableError, VerificationError, verify_receipt
from stockade_client import stockade_pb2 as pb
from stockade_client.codec import SUMMARY_LAYOUT
from stockade_client.hashing import COMMIT_DOMAIN, SUMMARY_DOMAIN


def read_key(group, replica):
    text = (group.directory / f"replica-{replica}/replica.key").read_text()
    return SigningKey(bytes.fromhex(text.strip()[-64:]))


def rotate_key(group, replica):
    # The status can lag behind a group's first receipt, and `member propose` needs a ready member.
    group.wait_until_ready()
    key_path, config_path = group.directory / "new.key", group.get_config_path(replica)
    public_key = group.run_command("keygen", "--output-file", key_path).strip()
    proposer, *approvers = (group.get_config_path(other) for other in range(4) if other != replica)
    options = ["--json", "--force", "--config", proposer, "--rekey", f"{replica},{public_key}"]
    proposal_id = json.loads(group.run_command("member", "propose", *options))["id"]
    for approver in approvers:
        group.run_command("member", "approve", "--force", "--config", approver, proposal_id)
    group.kill_replica(replica)
    group.run_command("group", "update", "--group", group.group_file)
    key_path.replace(config_path.parent / "replica.key")
    group.run_command("replica", "adopt-key", "--config", config_path)
    group.start_replicas([replica])
    group.wait_until_ready()


def forge_receipt(group_id, keys, message_id):
    """Prove `message_id` as the only message of a block at height 1."""
    block = bytes(32)
    summary = struct.pack(SUMMARY_LAYOUT, group_id, 1, block, 0, 0, 1, message_id)
    summary_digest = sha256(SUMMARY_DOMAIN + summary).digest()
    statement = COMMIT_DOMAIN + struct.pack("<H32s3Q32sB32s", 1, group_id, 0, 0, 1, block, 1, summary_digest)
    votes = b"".join(bytes([signer, 1]) + key.sign(statement).signature for signer, key in keys.items())
    certificate = struct.pack("<3Q32s32sI", 0, 0, 1, block, summary_digest, len(keys)) + votes
    return struct.pack("<H32sQII", 1, message_id, 0, 0, 1) + summary + certificate


def sign_receipt(group_id, keys, receipt):
    """Replace the signatures of a `receipt` of epoch 0 by those of `keys`."""
    vote_count = next(count for count in (3, 4) if receipt[: -66 * count].endswith(struct.pack("<I", count)))
    prefix = receipt[: -66 * vote_count - 4] + struct.pack("<I", len(keys))
    block, summary_digest = prefix[-92:-36], prefix[-36:-4]
    statement = COMMIT_DOMAIN + struct.pack("<H32s", 1, group_id) + block + b"\x01" + summary_digest
    return prefix + b"".join(bytes([signer, 1]) + key.sign(statement).signature for signer, key in keys.items())


def test_certificate_of_retired_keys_needs_confirmation_by_current_members(create_mocked_client, create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        saved, unsaved = client.create_message(b"genuine"), client.create_message(b"forged")
        client.submit_message(saved)
    keys = {replica: read_key(group, replica) for replica in (0, 2, 3)}
    for replica in (3, 2):
        rotate_key(group, replica)
    epochs = Group.read_file(group.group_file)
    forged = forge_receipt(epochs.group_id, keys, unsaved.compute_id(epochs.group_id))
    assert verify_receipt(epochs, forged, unsaved, allow_unconfirmed=True).index == 0
    with pytest.raises(VerificationError, match="could be forged"):
        verify_receipt(epochs, forged, unsaved)

    handlers = {"Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_SAVED, receipt=forged)}
    client = create_mocked_client(handlers, group=group)
    assert client.lookup_message(unsaved) is None
    assert [message.payload for message in client.read_messages(0)] == [b"genuine"]


def test_block_is_verified_again_if_its_confirmation_reveals_retired_keys(create_mocked_client, create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        unsaved = client.create_message(b"forged")
        client.submit_messages([b"genuine"])
    keys = {replica: read_key(group, replica) for replica in (0, 2, 3)}
    forged = forge_receipt(client.group.group_id, keys, unsaved.compute_id(client.group.group_id))
    handlers = {"Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_SAVED, receipt=forged)}
    outdated_client = create_mocked_client(handlers, group=group)
    for replica in (3, 2):
        rotate_key(group, replica)
    with suppress(ExpiredError):
        assert outdated_client.lookup_message(unsaved) is None


def refuse_as_pruned(forward, request, context):
    context.set_trailing_metadata([("stockade-error-code", "pruned")])
    context.abort(grpc.StatusCode.OUT_OF_RANGE, "pruned")


def test_history_that_one_member_serves_without_sufficient_proof_is_not_pruned(create_mocked_client, create_group):
    def refuse_call(forward, request, context):
        context.abort(grpc.StatusCode.UNAVAILABLE, "refused")

    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"archived")
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    handlers = dict.fromkeys(METHODS.keys() - {"GetEpochs"}, refuse_as_pruned)
    handlers[0] = dict.fromkeys(METHODS.keys() - {"GetEpochs", "Read", "Subscribe"}, refuse_call)
    client = create_mocked_client(handlers, range(4), group)
    with pytest.raises(UnavailableError, match="retired keys"):
        client.read_messages(0)
    with pytest.raises(UnavailableError, match="retired keys"):
        client.subscribe().receive_messages(timeout_s=60)


def test_descendants_prove_the_history_that_only_one_member_has(create_mocked_client, create_group, monkeypatch):
    monkeypatch.setattr("stockade_client.connections.MAX_DESCENDANT_COUNT", 3)
    group, payloads = create_group(), [b"%d" % number for number in range(20)]
    group.start_replicas()
    with Client(group.group_file) as client:
        for payload in payloads:
            client.submit_message(payload)
    handlers = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    for replica in (3, 2, 1):
        rotate_key(group, replica)
        client = create_mocked_client(handlers, (1, 2, 3), group)
        assert [client.read_messages(index, 1)[0].payload for index in range(20)] == payloads


def subscribe_to_first_message(forward, request, context):
    request.limit = 1
    return forward(request)


def test_read_and_subscription_continue_while_summaries_are_verified(create_mocked_client, create_group, monkeypatch):
    def time_out_twice(forward, request, context):
        heights.append(request.height)
        # An attempt first asks for a distant certificate, so each of the first two verifies one range.
        if len(heights) in (3, 6):
            context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "timeout")
        return forward(request)

    monkeypatch.setattr("stockade_client.connections.MAX_DESCENDANT_COUNT", 1)
    # A concurrent call would shift the numbers above, so that an attempt can fail before it verifies any range.
    monkeypatch.setattr("stockade_client.connections.MAX_PREFETCHED_RANGES", 0)
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        for number in range(8):
            client.submit_message(b"%d" % number)
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    refusals = dict.fromkeys(("Read", "Subscribe", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    handlers = {**refusals, 0: {"GetBlockRange": time_out_twice, "Subscribe": subscribe_to_first_message}}
    for read_page in (lambda client: client.read_messages(0, 1), lambda client: client.subscribe().receive_messages()):
        heights = []
        assert read_page(create_mocked_client(handlers, range(4), group, stall_timeout_s=20))[0].payload == b"0"
        assert len(heights) > 6


def test_summaries_are_fetched_concurrently(create_mocked_client, create_group, monkeypatch):
    def record_open_calls(forward, request, context):
        open_heights.add(request.height)
        time.sleep(0.2)
        open_counts.append(len(open_heights))
        open_heights.discard(request.height)
        return forward(request)

    monkeypatch.setattr("stockade_client.connections.MAX_DESCENDANT_COUNT", 1)
    group, open_heights, open_counts = create_group(), set(), []
    group.start_replicas()
    with Client(group.group_file) as client:
        for number in range(16):
            client.submit_message(b"%d" % number)
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    handlers = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    client = create_mocked_client(
        {**handlers, 0: {"GetBlockRange": record_open_calls}}, range(4), group, **LONG_TIMEOUTS
    )
    assert client.read_messages(0, 1)[0].payload == b"0"
    assert max(open_counts) > 1


def test_summaries_come_from_another_member_than_the_block(create_mocked_client, create_group, monkeypatch):
    monkeypatch.setattr("stockade_client.connections.MAX_DESCENDANT_COUNT", 1)
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"archived")
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    handlers = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    handlers[0] = {"GetBlockRange": refuse_as_pruned}
    handlers[1] = dict.fromkeys(("Read", "GetBlock"), refuse_as_pruned)
    handlers[2] = {**handlers[1], "GetBlockRange": lambda *_: pb.BlockResponse(summaries=b"malformed")}
    client = create_mocked_client(handlers, range(4), group)
    assert client.read_messages(0, 1)[0].payload == b"archived"


@pytest.mark.parametrize("is_linked", [True, False])
def test_summaries_of_a_gap_prove_a_block_only_if_they_are_linked(create_mocked_client, create_group, is_linked):
    def omit_certificate(forward, request, context):
        assert request.allow_uncertified
        proof = forward(request).block_proof
        summaries = bytearray(proof[: 4 + struct.calcsize(SUMMARY_LAYOUT) * struct.unpack_from("<I", proof)[0]])
        if not is_linked:
            # The last byte of the second summary is part of its root.
            summaries[3 + 2 * struct.calcsize(SUMMARY_LAYOUT)] ^= 1
        return pb.BlockResponse(summaries=bytes(summaries))

    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        for payload in (b"archived", b"second", b"third"):
            client.submit_message(payload)
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    handlers = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    handlers[0] = {"GetBlockRange": omit_certificate}
    client = create_mocked_client(handlers, range(4), group)
    if is_linked:
        assert client.read_messages(0, 1)[0].payload == b"archived"
    else:
        with pytest.raises(UnavailableError, match="retired keys"):
            client.read_messages(0, 1)


@pytest.mark.parametrize("pinning_count", [1, 2])
def test_digest_that_f_plus_one_members_have_pinned_proves_a_block(create_mocked_client, create_group, pinning_count):
    def serve_below_gap(forward, request, context):
        if request.height + request.descendant_count > last.height:
            refuse_as_pruned(forward, request, context)
        return forward(request)

    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        receipts = [client.submit_message(b"%d" % number) for number in range(8)]
        last = receipts[-2]._block.summary
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    refusals = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    pinned = {**refusals, "GetPinnedDigests": lambda *_: pb.PinnedDigests(summary_digests={last.height: last.digest})}
    handlers = {**refusals, 0: {"GetBlockRange": serve_below_gap}, **dict.fromkeys((1, 2)[:pinning_count], pinned)}
    client = create_mocked_client(handlers, range(4), group)
    if pinning_count == 2:
        assert client.read_messages(0, 1)[0].payload == b"0"
    else:
        with pytest.raises(UnavailableError, match="retired keys"):
            client.read_messages(0, 1)


def damage_summary(group, replica, summary):
    """Overwrite the summary in the log of `replica`."""
    encoding, copy_count = struct.pack(SUMMARY_LAYOUT, *summary[:-1]), 0
    for path in group.get_config_path(replica).parent.glob("**/log/*.segment"):
        with path.open("r+b") as file:
            if (offset := file.read().find(encoding)) >= 0:
                file.seek(offset)
                file.write(bytes(byte ^ 0xFF for byte in encoding))
                copy_count += 1
    assert copy_count == 1


def test_descendants_prove_an_archive_across_a_damaged_summary(create_mocked_client, create_group, monkeypatch):
    monkeypatch.setattr("stockade_client.connections.MAX_DESCENDANT_COUNT", 1)
    group, payloads = create_group(), [b"%d" % number for number in range(4)]
    group.start_replicas()
    with Client(group.group_file) as client:
        receipts = [client.submit_message(payload) for payload in payloads]
    for replica in (3, 2, 1):
        rotate_key(group, replica)
    # Without an intact copy, no repair is possible, as if the others had pruned the block.
    for replica in range(4):
        damage_summary(group, replica, receipts[-1]._block.summary)
    handlers = dict.fromkeys(("Read", "GetBlock", "GetBlockRange"), refuse_as_pruned)
    client = create_mocked_client(handlers, (1, 2, 3), group)
    assert [client.read_messages(index, 1)[0].payload for index in range(3)] == payloads[:3]


@pytest.fixture
def look_up_after_one_rotation(create_group, create_mocked_client):
    """Return a function that looks a message up while `pruned_replicas` serve a receipt that needs a retired key.

    The forged receipt has hostile member 0, a commit vote of member 2 for a dropped block, and the retired key.
    """
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        saved, unsaved = client.create_message(b"genuine"), client.create_message(b"dropped")
        genuine = client.submit_message(saved).to_bytes()
    keys = {replica: read_key(group, replica) for replica in (0, 2, 3)}
    rotate_key(group, 3)
    epochs = Group.read_file(group.group_file)
    cases = {
        True: (saved, sign_receipt(epochs.group_id, keys, genuine)),
        False: (unsaved, forge_receipt(epochs.group_id, keys, unsaved.compute_id(epochs.group_id))),
    }

    def look_up(is_genuine, pruned_replicas):
        message, receipt = cases[is_genuine]
        verify_receipt(epochs, receipt, message, allow_unconfirmed=True)
        response = pb.LookupResponse(state=pb.MESSAGE_STATE_SAVED, receipt=receipt)
        handlers = {"Lookup": lambda *_: response, "GetBlock": refuse_as_pruned}
        return create_mocked_client(handlers, pruned_replicas, group).lookup_message(message)

    return look_up


def test_certificate_that_one_retired_key_completes_needs_confirmation_unless_pruned(look_up_after_one_rotation):
    assert look_up_after_one_rotation(is_genuine=False, pruned_replicas=[0]) is None
    assert look_up_after_one_rotation(is_genuine=True, pruned_replicas=range(4)).index == 0


def test_refuses_dropped_block_that_a_retired_key_completes_after_pruning(look_up_after_one_rotation):
    with suppress(UnavailableError):
        assert look_up_after_one_rotation(is_genuine=False, pruned_replicas=range(4)) is None
