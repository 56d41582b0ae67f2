"""A real group that prunes passes both audits, and neither accepts early pruning or an incomplete archive."""

import json
import subprocess
from pathlib import Path

import pytest

SCENARIO_PATH = Path(__file__).with_name("retention.toml")
BINARY_DIRECTORY = Path(__file__).parents[3] / "target/debug"


def read_first_index(records, replica):
    return records.read_json(f"replica-{replica}/log_start.json")["first_index"]


def prune_history(records, replica, first_index):
    pruned_count = first_index - read_first_index(records, replica)
    records.mutate_histories(lambda ids: ids[pruned_count:], f"replica-{replica}")
    records.update_json(f"replica-{replica}/log_start.json", first_index=first_index)


def test_only_a_correctly_pruned_history_is_accepted(create_retention_records, run_checker, assert_violation):
    records = create_retention_records()
    assert run_checker(records)["durability"]["status"] == "held"
    assert [read_first_index(records, replica) > 0 for replica in range(4)] == [False, True, True, True]
    last_index = max(line["receipt"]["index"] for line in records.read_lines("messages.jsonl") if line["receipt"])

    prune_history(records, 1, last_index + 1)
    records.update_json("replica-1/log_start.json", unix_ms=records.read_json("run.json")["start_unix_ms"] + 12_000)
    assert_violation(records, "durability", "pruned early: replica 1")

    prune_history(records := create_retention_records(), 0, 1)
    assert_violation(records, "durability", "lost: replica 0 keeps every block")

    (records := create_retention_records()).update_json("run.json", retention=None)
    assert_violation(records, "durability", "lost: replica 1 keeps every block")

    (records := create_retention_records()).mutate_histories(lambda ids: [ids[1], ids[0], *ids[2:]], "replica-2")
    assert_violation(records, "durability", f"differ at index {read_first_index(records, 2)}")

    pruned_id = (records.group_directory / "replica-0/history.bin").read_bytes()[:32]
    (records := create_retention_records()).mutate_histories(lambda ids: [*ids, pruned_id], "replica-3")
    assert_violation(records, "durability", "duplicated: replica 3")

    # The replica pruned early during the run, and those blocks have expired by its end.
    samples = (records := create_retention_records()).read_lines("samples.jsonl")
    next(line for line in samples if line["replica"] == 2 and line["log_start"])["log_start"]["first_index"] = 50
    records.write_lines("samples.jsonl", samples)
    assert_violation(records, "durability", "pruned early: replica 2")


@pytest.mark.parametrize(
    ("config_edit", "expected_text"),
    [
        ("s/^retention_s = .*/retention_s = 4/", "ms old; expected at least 600000 ms"),
        ("s/^\\[snapshots\\]/&\\nretention_s = 4/; /^retention_s = 600/d", "cannot read the log of replica 0"),
    ],
)
def test_testbed_reports_replicas_that_prune_too_much(tmp_path, config_edit, expected_text):
    """The replicas run with another `retention_s` than the scenario states."""
    script = f"#!/bin/sh\nsed -i '{config_edit}' \"$3\"\nexec '{BINARY_DIRECTORY / 'stockade'}' \"$@\"\n"
    (tmp_path / "stockade").write_text(script)
    (tmp_path / "stockade").chmod(0o755)
    command = [BINARY_DIRECTORY / "stockade-testbed", "run", SCENARIO_PATH, "--json", "--set=settle_s=5"]
    command += ["--set=config.snapshots.retention_s=600", "--stockade-binary", tmp_path / "stockade"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    violations = [item for item in json.loads(process.stdout)["violations"] if item["promise"] == "durability"]
    assert process.returncode == 1 and expected_text in str(violations), process.stderr
