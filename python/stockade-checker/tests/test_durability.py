"""The real-process fault scenario passes, and each mutation of its records is rejected."""

import base64
import json
import struct

import pytest

from stockade_checker.cli import main

SUMMARY_BYTES = 124
SIGNATURE_BYTES = 66


def test_fault_scenario_keeps_promises(records, run_checker):
    verdicts = run_checker(records, "--report", records.directory / "report.json")
    for name in ("durability", "resources", "accountability", "report"):
        assert verdicts[name]["status"] == "held"
    assert verdicts["performance"]["status"] == "not_exercised"
    assert len(records.read_json("run.json")["faults"]) == 3


def test_fails_if_required_promise_is_not_exercised(records, run_checker):
    run_checker(records, "--require", "performance", expected_status=1)


def find_receipt_indexes(records):
    return sorted({line["receipt"]["index"] for line in records.read_lines("messages.jsonl") if line["receipt"]})


@pytest.mark.parametrize("pattern", ["replica-2", "replica-*"])
@pytest.mark.parametrize(
    ("mutate_ids", "expected_text"),
    [
        (lambda ids, first, last: ids[:last], "lost"),
        (lambda ids, first, last: [*ids[:first], bytes(32), *ids[first + 1 :]], "lost"),
        (lambda ids, first, last: [*ids[:first], ids[first + 1], ids[first], *ids[first + 2 :]], "reordered"),
        (lambda ids, first, last: [*ids, ids[first]], "duplicated"),
    ],
    ids=["truncated", "replaced", "swapped", "repeated"],
)
def test_rejects_mutated_history(records, assert_violation, pattern, mutate_ids, expected_text):
    indexes = find_receipt_indexes(records)
    records.mutate_histories(lambda ids: mutate_ids(ids, indexes[0], indexes[-1]), pattern)
    assert_violation(records, "durability", expected_text)


def test_rejects_fork_after_last_receipt(records, assert_violation):
    records.mutate_histories(lambda ids: [*ids, b"a" * 32], "replica-0")
    records.mutate_histories(lambda ids: [*ids, b"b" * 32], "replica-1")
    assert_violation(records, "durability", "differ at index")


def test_rejects_history_that_contradicts_certified_root(records, assert_violation):
    index = find_receipt_indexes(records)[0]
    lines = records.read_lines("messages.jsonl")
    records.write_lines("messages.jsonl", [line for line in lines if (line["receipt"] or {}).get("index") != index])
    records.mutate_histories(lambda ids: [*ids[:index], bytes(32), *ids[index + 1 :]])
    assert_violation(records, "durability", "certified root")


def test_rejects_missing_history(records, assert_violation):
    (records.group_directory / "replica-3").rename(records.group_directory / "other")
    assert_violation(records, "durability", "audited replica 3 has no history")


@pytest.mark.parametrize(
    ("mutate_votes", "expected_text"),
    [
        (lambda votes: votes[:2], "2 signers, quorum is 3"),
        (lambda votes: [votes[0], votes[1], votes[1]], "2 signers, quorum is 3"),
        (lambda votes: [votes[0], votes[1], votes[2][:2] + votes[1][2:]], "signature of replica"),
    ],
    ids=["too few", "repeated signer", "forged"],
)
def test_rejects_under_signed_message(records, assert_violation, mutate_votes, expected_text):
    lines = records.read_lines("proofs.jsonl")
    proof = base64.b64decode(lines[-1]["bytes"])
    count_offset = 4 + struct.unpack_from("<I", proof)[0] * SUMMARY_BYTES + 56 + 32
    offsets = range(count_offset + 4, len(proof), SIGNATURE_BYTES)
    votes = mutate_votes([proof[offset : offset + SIGNATURE_BYTES] for offset in offsets])
    mutated = proof[:count_offset] + struct.pack("<I", len(votes)) + b"".join(votes)
    lines[-1]["bytes"] = base64.b64encode(mutated).decode()
    records.write_lines("proofs.jsonl", lines)
    assert_violation(records, "durability", expected_text)


@pytest.mark.parametrize(
    ("mutate_line", "expected_text"),
    [
        (lambda line: line.update(payload="b3RoZXI="), "hash to"),
        (lambda line: line["receipt"].update(index=line["receipt"]["index"] + 1), "index"),
        (lambda line: line["receipt"].update(proof=10**9), "not in proofs.jsonl"),
        (lambda line: line.update(receipt=None), "contradicts"),
        (lambda line: line.update(receipt=None, outcome="expired"), "declared expired"),
        (lambda line: line.update(scheduled_s=1000, completed_s=1001), "reordered"),
    ],
)
def test_rejects_mutated_client_record(records, assert_violation, mutate_line, expected_text):
    lines = records.read_lines("messages.jsonl")
    mutate_line(next(line for line in lines if line["receipt"]))
    records.write_lines("messages.jsonl", lines)
    assert_violation(records, "durability", expected_text)


def test_rejects_edited_epoch(membership_records, assert_violation):
    proofs = membership_records.read_json("replica-1/epochs.json")["proofs"]
    proofs[0]["epoch"]["members"][0]["api_address"] = "127.0.0.1:1"
    membership_records.update_json("replica-1/epochs.json", proofs=proofs)
    assert_violation(membership_records, "durability", "epoch chain of replica 1")


def test_rejects_understated_p99_in_report(records, assert_violation):
    report_path = records.directory / "report.json"
    report = json.loads(report_path.read_text())
    report["runs"]["baseline"]["groups"][0]["windows"][0]["p99_ms"] = 1
    report_path.write_text(json.dumps(report))
    assert_violation(records, "report", "p99_ms is 1", "--report", report_path)


def test_names_malformed_line(records, capsys):
    (records.group_directory / "samples.jsonl").write_text('{"time_s": "x"}\n')
    assert main([str(records.directory / "records")]) == 2
    assert "samples.jsonl:1: " in capsys.readouterr().err


def test_refuses_empty_directory(tmp_path, capsys):
    assert main([str(tmp_path)]) == 2
    assert "no directory RUN/group-G" in capsys.readouterr().err
