import pytest


def test_accepts_removal_by_operators(membership_records, run_checker):
    assert membership_records.read_json("replica-0/epochs.json")["newest_epoch"] >= 1
    assert run_checker(membership_records)["accountability"]["status"] == "held"


def test_rejects_epoch_that_drops_honest_member(membership_records, assert_violation):
    membership_records.update_json("run.json", removed_by_operators=[])
    assert_violation(membership_records, "accountability", "honest replica 4 is removed according to epoch 1")


def test_rejects_epoch_that_drops_hostile_member_without_evidence(membership_records, assert_violation):
    membership_records.update_json("run.json", removed_by_operators=[], hostile=[4])
    assert_violation(membership_records, "accountability", "according to epoch 1, without evidence")


def test_rejects_transient_disconnection(records, assert_violation):
    samples = records.read_lines("samples.jsonl")
    samples[5]["sanctioned"] = [{"replica": 2, "state": "disconnected"}]
    records.write_lines("samples.jsonl", samples)
    assert_violation(records, "accountability", "honest replica 2 is disconnected")


@pytest.fixture
def disconnect_member(records, vectors):
    """Replace the group by that of the test vectors, in which a named document is the basis of a disconnection."""

    def disconnect_member(case_name, replica, hostile):
        document = next(case["document"] for case in vectors["evidence"] if case["name"] == case_name)
        (records.group_directory / "group.toml").write_text(vectors["group"]["genesis_file"])
        records.write_lines("messages.jsonl", [])
        records.write_lines("proofs.jsonl", [])
        records.update_json("run.json", hostile=hostile, audited=[])
        for observer in range(4):
            records.update_json(f"replica-{observer}/epochs.json", group_id=vectors["group"]["group_id"], proofs=[])
        sanction = {"replica": replica, "state": "disconnected", "document": document}
        records.update_json("replica-0/evidence.json", sanctions=[sanction], ended_demotions=[])
        for observer in range(1, 4):
            records.update_json(f"replica-{observer}/evidence.json", sanctions=[], ended_demotions=[])
        return records

    return disconnect_member


@pytest.mark.parametrize(("case_name", "replica"), [("conflicting prepares", 3), ("blamable complaints", 6)])
def test_accepts_expulsion_with_evidence(disconnect_member, run_checker, case_name, replica):
    assert run_checker(disconnect_member(case_name, replica, [replica]))["accountability"]["status"] == "held"


@pytest.mark.parametrize(
    ("case_name", "replica", "hostile", "expected_text"),
    [
        ("two of three complaints", 6, [6], "without evidence"),
        ("statistical complaints of an earlier epoch", 6, [6], "without evidence"),
        ("conflicting prepares", 6, [3, 6], "it concerns replica 3"),
        ("blamable complaints", 6, [3], "proves a fault of honest replica 6"),
    ],
)
def test_rejects_unjustified_expulsion(disconnect_member, assert_violation, case_name, replica, hostile, expected_text):
    assert_violation(disconnect_member(case_name, replica, hostile), "accountability", expected_text)
