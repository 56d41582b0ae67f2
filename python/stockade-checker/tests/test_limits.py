"""Promises 2, 3 and 5. Latencies are overwritten with constants, so no test depends on the machine's speed."""

import json
import shutil

import pytest


def write_latencies(records, get_latency_s):
    lines = records.read_lines("messages.jsonl")
    for line in lines:
        line.update(completed_s=line["scheduled_s"] + get_latency_s(line), failover_delay_s=0)
    records.write_lines("messages.jsonl", lines)


@pytest.fixture
def timed_records(records):
    """Records of saved messages with 100 s of latency, which no real-time order can contradict."""
    # A load generator that was delayed schedules messages after the window's end.
    lines = [line for line in records.read_lines("messages.jsonl") if line["receipt"] and line["scheduled_s"] < 12]
    records.write_lines("messages.jsonl", lines)
    write_latencies(records, lambda line: 100)
    limits = records.read_json("run.json")["limits"] | {"check_performance": True}
    records.update_json("run.json", limits=limits, faults=[], windows=[{"name": "all", "start_s": 0, "end_s": 12}])
    return records


def add_attack_run(records, get_latency_s, hostile):
    records.group_directory = shutil.copytree(records.group_directory, records.directory / "records/attack/group-0")
    records.update_json("run.json", run="attack", hostile=hostile, audited=[0, 1, 2])
    write_latencies(records, get_latency_s)


def test_accepts_attack_within_ratio(timed_records, run_checker):
    add_attack_run(timed_records, lambda line: 500 if line["entry"] == 3 else 119, hostile=[3])
    assert run_checker(timed_records)["performance"]["status"] == "held"


def test_rejects_attack_beyond_ratio(timed_records, assert_violation):
    add_attack_run(timed_records, lambda line: 121, hostile=[3])
    assert_violation(timed_records, "performance", "p99 ratio 1.210 exceeds 1.2")


def test_compares_each_entry_replica_with_itself(timed_records, assert_violation):
    write_latencies(timed_records, lambda line: 50 if line["entry"] == 1 else 100)
    add_attack_run(timed_records, lambda line: 100, hostile=[3])
    assert_violation(timed_records, "performance", "entry replica 1 p99 ratio 2.000")


def test_adds_failover_delay_to_latency(timed_records, assert_violation):
    add_attack_run(timed_records, lambda line: 100, hostile=[3])
    lines = [line | {"failover_delay_s": 30} for line in timed_records.read_lines("messages.jsonl")]
    timed_records.write_lines("messages.jsonl", lines)
    assert_violation(timed_records, "performance", "p99 ratio 1.300")


def test_report_omits_entry_replicas_that_are_hostile_in_other_runs(timed_records, run_checker):
    timed_records.update_json("run.json", scenario_hostile=[3])
    count = sum(line["entry"] != 3 for line in timed_records.read_lines("messages.jsonl"))
    window = {"name": "all", "start_s": 0, "end_s": 12, "message_count": count, "unsaved_count": 0, "p99_ms": 100_000}
    report = {"runs": {"baseline": {"invalid_causes": [], "groups": [{"group": 0, "windows": [window]}]}}}
    report_path = timed_records.directory / "report.json"
    report_path.write_text(json.dumps(report))
    assert run_checker(timed_records, "--report", report_path)["report"]["status"] == "held"


def test_counts_unsaved_messages_as_infinite(timed_records, assert_violation):
    add_attack_run(timed_records, lambda line: 100, hostile=[3])
    lines = timed_records.read_lines("messages.jsonl")
    for line in lines[::5]:
        line.update(outcome="outcome_unknown", receipt=None)
    timed_records.write_lines("messages.jsonl", lines)
    assert_violation(timed_records, "performance", "p99 ratio inf")
    assert_violation(timed_records, "performance", "throughput ratio")


def test_rejects_slow_recovery(timed_records, assert_violation):
    windows = [{"name": "before", "start_s": 0, "end_s": 4}, {"name": "after", "start_s": 6, "end_s": 12}]
    timed_records.update_json("run.json", windows=windows, faults=[{"kind": "partition", "start_s": 5, "end_s": 6}])
    write_latencies(timed_records, lambda line: 100 if line["scheduled_s"] < 5 else 150)
    assert_violation(timed_records, "performance", "'after': p99 ratio 1.500")


@pytest.mark.parametrize("name", ["rss_bytes", "peer_bytes_per_s"])
def test_rejects_sample_above_cap(records, assert_violation, name):
    samples = records.read_lines("samples.jsonl")
    samples[7][name] = records.read_json("run.json")["limits"][f"max_{name}"] + 1
    records.write_lines("samples.jsonl", samples)
    assert_violation(records, "resources", name)


def refuse_last_message(records, outcome, reply_codes, is_logged=False):
    lines = records.read_lines("messages.jsonl")
    line = max(lines, key=lambda line: line["receipt"]["index"])
    if not is_logged:
        index = line["receipt"]["index"]
        records.mutate_histories(lambda ids: ids[:index])
    for other in lines:
        other["replies"] = [reply for reply in other["replies"] if reply["code"] != "busy"]
    replies = [{"replica": line["entry"], "code": code} for code in reply_codes]
    line.update(outcome=outcome, receipt=None, replies=replies)
    records.write_lines("messages.jsonl", lines)


def test_accepts_busy_reply(timed_records, run_checker):
    refuse_last_message(timed_records, "busy", ["busy"])
    assert run_checker(timed_records)["overload"]["status"] == "held"


@pytest.mark.parametrize("outcome", ["busy", "saved"])
def test_rejects_late_outcome_in_overload(timed_records, assert_violation, outcome):
    refuse_last_message(timed_records, "busy", ["busy"])
    timed_records.update_json("run.json", overloads=[{"start_s": 0, "end_s": 12}])
    assert_violation(timed_records, "overload", f"p99 until {outcome} is 100000 ms")


def set_check_performance(records, check_performance):
    limits = records.read_json("run.json")["limits"] | {"check_performance": check_performance}
    records.update_json("run.json", limits=limits)


@pytest.mark.parametrize("check_performance", [False, True])
@pytest.mark.parametrize("outcome", ["outcome_unknown", "busy"])
def test_rejects_message_without_reply(timed_records, assert_violation, outcome, check_performance):
    set_check_performance(timed_records, check_performance)
    refuse_last_message(timed_records, outcome, [])
    assert_violation(timed_records, "overload", "without a busy reply")


@pytest.mark.parametrize(("reply_codes", "is_logged"), [([], True), (["unavailable"], False)])
def test_accepts_only_a_short_timeout_and_only_without_check_performance(
    timed_records, run_checker, assert_violation, reply_codes, is_logged
):
    refuse_last_message(timed_records, "outcome_unknown", reply_codes, is_logged)
    for check_performance, timeout_s in [(True, 4), (False, 10.1)]:
        set_check_performance(timed_records, check_performance)
        write_latencies(timed_records, lambda line, timeout_s=timeout_s: 100 if line["receipt"] else timeout_s)
        assert_violation(timed_records, "overload", "without a busy reply")
    write_latencies(timed_records, lambda line: 100 if line["receipt"] else 4)
    assert any("1 messages timed out" in note for note in run_checker(timed_records)["overload"]["notes"])


def test_short_faults_of_the_ci_scenario_excuse_no_timeout(records, assert_violation):
    refuse_last_message(records, "outcome_unknown", ["unavailable"], is_logged=True)
    lines = records.read_lines("messages.jsonl")
    for line in lines:
        if line["outcome"] == "outcome_unknown":
            line["completed_s"] = line["scheduled_s"] + 20
    records.write_lines("messages.jsonl", lines)
    assert_violation(records, "overload", "without a busy reply")


def test_rejects_saved_message_that_was_refused(timed_records, assert_violation):
    refuse_last_message(timed_records, "busy", ["busy"], is_logged=True)
    assert_violation(timed_records, "overload", "every reply was busy")


def test_rejects_drop_after_acknowledgement(records, assert_violation):
    records.mutate_histories(lambda ids: ids[:10])
    assert_violation(records, "overload", "acknowledged messages are missing")
