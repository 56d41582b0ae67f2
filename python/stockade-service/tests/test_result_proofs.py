"""Proven results on four replica processes, through the JSON API, `stockade verify` and the Python client."""

import base64
import json
import subprocess

import grpc
import pytest
import stockade_client
from stockade_client import Client, VerificationError, verify_result
from stockade_client.stockade_pb2 import Page, ReadRequest
from stockade_test_support import BINARY, run_command, wait_until
from test_stored_results import REPLICAS, Group


@pytest.fixture
def group():
    with Group("--set", "service.socket_path=service.sock") as group:
        group.start_members()
        yield group


def submit_for_result(group, replica):
    status, reply = group.call_api(replica, "/v1/messages", {"payload": "YWRk", "wait_for_result": True})
    assert status == 200, reply
    return reply


def verify_document(group, document, *options):
    """Return the report of `stockade verify`, or its error message."""
    command = [BINARY, "verify", "--json", "--group", group.group_file, *options, "-"]
    process = subprocess.run(command, input=json.dumps(document), capture_output=True, text=True)
    return json.loads(process.stdout) if process.returncode == 0 else process.stderr


def test_verify_accepts_each_reply_with_a_result_and_no_changed_one(group):
    first, second = submit_for_result(group, 0), submit_for_result(group, 1)
    page = []
    # A page ends before a result whose proof this replica does not have yet.
    while len(page) < 2:
        page += group.call_api(2, f"/v1/messages?results=true&proofs=true&from_index={len(page)}")[1]["messages"]
    submitted = json.loads(run_command("submit", "--group", group.group_file, "--json", "--wait-for-result", "add"))
    streamed = json.loads(run_command("subscribe", "--group", group.group_file, "--json", "--results", "--count", 1))
    documents = [first, second, *page, group.call_api(3, "/v1/results/1")[1], submitted, streamed]
    results = [base64.b64decode(verify_document(group, document)["result"]) for document in documents]
    assert results == [b"1", b"2", b"1", b"2", b"2", b"3", b"1"]
    assert verify_document(group, first, "--payload", "add", "--confirm")["is_confirmed"]

    for change, expected in [
        ({"result": second["result"]}, "does not prove result"),
        ({"result": second["result"], "result_proof": second["result_proof"]}, "but the result_proof proves"),
        ({"result_proof": None}, "no result_proof"),
        ({"result": None}, "but no result"),
        ({"result_proof": first["result_proof"][:-8] + "AAAAAAAA"}, "result_proof"),
    ]:
        assert expected in verify_document(group, first | change), change
    mixed = {"receipt": first["receipt"], "result": second["result"], "result_proof": second["result_proof"]}
    assert "but the receipt proves 0" in verify_document(group, mixed)
    unproven = group.call_api(2, "/v1/messages?results=true&limit=1")[1]["messages"]
    assert [(message["result"], "result_proof" in message) for message in unproven] == [("MQ==", False)]


def test_client_reads_and_streams_proven_results(group):
    with Client(group.group_file) as client, client.subscribe(results=True) as subscription:
        receipts = client.submit_messages([b"add"] * 3000)
        expected = [b"%d" % (receipt.index + 1) for receipt in receipts]
        assert [client.wait_for_result(receipt) for receipt in receipts] == expected
        assert [proven.result for proven in client.wait_for_proven_results(receipts)] == expected
        for messages in ([next(subscription) for _ in receipts], client.read_messages(0, 3000, results=True)):
            assert [message.result for message in messages] == [b"%d" % count for count in range(1, 3001)]
            proven = verify_result(client.group, messages[1500].result, messages[1500].encode_result_proof())
            assert (proven.index, proven.message_id) == (1500, messages[1500].message_id)


def test_false_service_gets_no_proof_and_its_member_still_returns_the_receipt():
    with Group("--set", "service.socket_path=service.sock") as group, Client(group.group_file) as client:
        group.start_members(increments=(1, 1, 1, 7))
        assert submit_for_result(group, 3)["result"] == "MQ=="
        reply = submit_for_result(group, 3)
        assert "result" not in reply and reply["result_error"]["code"] == "unavailable", reply
        assert verify_document(group, reply)["index"] == 1
        assert client.wait_for_result(1) == b"2"


def test_client_gets_the_proof_of_a_quorum_although_some_members_have_fewer_signatures(group):
    for replica in (2, 3):
        group.kill_process("service", replica)
    with Client(group.group_file) as client:
        receipt = client.submit_message(b"add")
        with pytest.raises(VerificationError, match="2 signers"):
            verify_result(client.group, b"1", client.wait_for_proven_result(receipt).encode_proof(), needs_quorum=True)
    for replica in (0, 1):
        wait_until(
            "a stored certificate", lambda i=replica: list(group.get_path(i, "data/results").glob("*.certificates"))
        )
    for replica in (2, 3):
        group.start_service(replica)
    for _ in range(8):
        with Client(group.group_file) as client:
            proof = client.wait_for_proven_result(receipt, needs_quorum=True).encode_proof()
            assert verify_result(client.group, b"1", proof, needs_quorum=True).index == receipt.index


def test_results_are_proven_with_current_keys_after_three_rotations(group):
    old_reply = submit_for_result(group, 0)
    for replica in (0, 1, 2):
        group.rotate_key(replica)
    epochs = stockade_client.Group.read_file(group.group_file)
    with pytest.raises(VerificationError, match="not retired"):
        verify_result(epochs, b"1", base64.b64decode(old_reply["result_proof"]))
    assert "rests on retired keys" in verify_document(group, old_reply)
    report = verify_document(group, old_reply, "--confirm")
    assert report["is_confirmed"] and report["retired_signers"]
    for replica in REPLICAS:
        reply = group.call_api(replica, "/v1/results/0")[1]
        assert verify_result(epochs, b"1", base64.b64decode(reply["result_proof"])).index == 0


def test_proof_of_an_abandoned_block_does_not_verify_after_a_recovery(group):
    kept = submit_for_result(group, 0)
    backup = group.directory / "backup"
    wait_until("a certificate is stored", lambda: list(group.get_path(0, "data/results").glob("*.certificates")))
    run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    abandoned = [submit_for_result(group, 0) for _ in range(6)]
    group.recover_from_backup(backup)
    assert all(list(group.get_path(replica, "data/results").glob("*.inserted")) for replica in REPLICAS)
    run_command("group", "update", "--group", group.group_file)
    assert verify_document(group, {name: kept[name] for name in ("result", "result_proof")})["valid"]
    for reply in abandoned:
        error = verify_document(group, {name: reply[name] for name in ("result", "result_proof")})
        assert "outside epoch" in error or "not an ancestor" in error, error
    assert verify_document(group, submit_for_result(group, 1))["result"] == "Mg=="


def test_page_that_ends_before_a_lacking_result_equals_the_page_of_its_messages(group):
    """A subscription reads a page again by its message count once a slow reader has lost its buffer."""
    submit_for_result(group, 0)
    group.save_message("wait")
    wait_until("the log has both messages", lambda: group.call_api(0, "/v1/status")[1]["message_count"] == 2)
    with grpc.insecure_channel(f"127.0.0.1:{group.base_port}", [("grpc.enable_http_proxy", 0)]) as channel:
        read_page = channel.unary_unary("/stockade.v1.Stockade/Read", ReadRequest.SerializeToString, Page.FromString)
        shortened, limited = (read_page(ReadRequest(limit=limit, results=True)) for limit in (0, 1))
    assert [section.results.results for section in shortened.sections] == [[b"1"]]
    assert shortened == limited


def test_backup_with_a_damaged_result_does_not_verify(group):
    submit_for_result(group, 0)
    backup = group.directory / "backup"
    run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    command = [BINARY, "backup", "verify", "--group", group.group_file, "--backup", backup]
    run_command(*command[1:])
    with next(backup.glob("results/*.results")).open("r+b") as segment:
        # The first body follows 8,192 slots of 512 bytes.
        segment.seek(4 << 20)
        segment.write(b"7")
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 1 and "damage to the results of 1 blocks" in process.stderr, process


def test_approval_through_a_leader_that_it_rekeys_is_confirmed(group):
    """Replica 3 is not ready, so its approval enters at replica 0. The adoption also rotates the leader order."""
    submit_for_result(group, 0)
    # The reply needs only `f + 1` services, and a replica answers for no block that its service has yet to apply.
    assert group.read_result(3, 0) == "1"
    group.kill_process("service", 3)
    submit_for_result(group, 0)
    group.wait_for_service(3, "down")
    group.rotate_key(0)
    assert group.read_results(0) == ["1"] * 4
