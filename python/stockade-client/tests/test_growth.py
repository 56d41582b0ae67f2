"""A group of four grows to ten, whose f hostile members can be a quorum of its first epoch."""

import json

import pytest
from stockade_test_support import reserve_base_port, wait_until
from test_retired_keys import forge_receipt, read_key

from stockade_client import Client, Group, VerificationError, verify_receipt
from stockade_client import stockade_pb2 as pb

# The launcher's ids of members 4 to 9, which are above the first members' peer ports.
LEARNER_IDS = range(8, 14)


def grow_to_ten_members(group, peer_base_port):
    changes = []
    for replica, launcher_id in enumerate(LEARNER_IDS, 4):
        public_key = group.run_command("keygen", "--output-file", group.directory / f"{launcher_id}.key").strip()
        addresses = f"127.0.0.1:{peer_base_port + launcher_id},127.0.0.1:{group.base_port + launcher_id}"
        changes.append(f"--add-learner={replica},{public_key},{addresses}")
    proposal = group.run_command("member", "propose", "--json", "--config", group.get_config_path(0), *changes)
    for approver in (1, 2):
        group.run_command("member", "approve", "--config", group.get_config_path(approver), json.loads(proposal)["id"])
    for launcher_id in LEARNER_IDS:
        options = ["--group", group.group_file, "--key-file", group.directory / f"{launcher_id}.key"]
        group.run_command(
            "replica", "init", "--learner", *options, "--output-directory", group.get_path(launcher_id, "")
        )
        group.start_replica(launcher_id)

    def is_ready_member(launcher_id):
        code, status = group.call_api(launcher_id, "/v1/status")
        return code == 200 and status["epoch"] >= 1 and status["is_ready"]

    wait_until("the learners are ready members", lambda: all(map(is_ready_member, LEARNER_IDS)))
    group.run_command("group", "update", "--group", group.group_file)


def test_certificate_of_a_smaller_epoch_needs_confirmation_by_current_members(create_mocked_client, create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        saved, unsaved = client.create_message(b"genuine"), client.create_message(b"forged")
        receipt = client.submit_message(saved)
        # The closing header names the digests of the last two blocks.
        later_receipts = [client.submit_message(b"%d" % number) for number in range(3)]
    assert not verify_receipt(Group.read_file(group.group_file), later_receipts[0].to_bytes()).needs_confirmation
    wait_until("the members are ready", lambda: all(group.call_api(item, "/readyz")[0] == 200 for item in range(4)))
    with reserve_base_port() as peer_base_port:
        grow_to_ten_members(group, peer_base_port)
        epochs = Group.read_file(group.group_file)
        keys = {replica: read_key(group, replica) for replica in range(3)}
        forged = forge_receipt(epochs.group_id, keys, unsaved.compute_id(epochs.group_id))

        handlers = {"Lookup": lambda *_: pb.LookupResponse(state=pb.MESSAGE_STATE_SAVED, receipt=forged)}
        client = create_mocked_client(handlers, range(3), group)
        assert client.lookup_message(unsaved) is None
        with pytest.raises(VerificationError, match="could be forged"):
            verify_receipt(epochs, forged, unsaved)
        assert verify_receipt(epochs, forged, unsaved, allow_unconfirmed=True).needs_confirmation
        assert client.lookup_message(saved) == receipt
        assert client.read_messages(0, 1)[0].payload == b"genuine"
        group.kill_replicas()
