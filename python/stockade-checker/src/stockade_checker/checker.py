"""Checks a records directory. Each run of each group is independent, and is checked in its own process."""

from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from .accountability import check_accountability
from .durability import DurabilityChecker
from .epochs import parse_group_file
from .json_encoding import MALFORMED_VALUE_ERRORS
from .overload import check_overload
from .performance import Timing, check_performance, check_report, collect_timings
from .records import RecordError, Report, Run, Sample, read_file, read_json, read_json_lines
from .resources import check_resources
from .verdicts import PROMISES, Verdict

RUN_NAMES = ["baseline", "attack", "control"]


class GroupResult(NamedTuple):
    run: Run
    verdicts: dict[str, Verdict]
    timings: list[Timing]


def check_group(directory: Path) -> GroupResult:
    run = read_json(directory / "run.json", Run)
    try:
        chain = parse_group_file(read_file(directory / "group.toml").decode("utf-8-sig"))
    except MALFORMED_VALUE_ERRORS as error:
        raise RecordError(f"{directory / 'group.toml'}: {error!r}") from error
    samples = [item for item in read_json_lines(directory / "samples.jsonl", Sample) if item.replica not in run.hostile]
    durability = DurabilityChecker(directory, run, chain)
    durability.check_records(samples)
    verdicts = {
        "durability": durability.verdict,
        "resources": check_resources(run, samples),
        "accountability": check_accountability(directory, run, chain, samples),
        "overload": check_overload(run, durability.submissions, durability.logged_ids, len(durability.lost_indexes)),
    }
    return GroupResult(run, verdicts, collect_timings(durability.submissions))


def check_directory(records_directory: Path, report_path: Path | None, job_count: int) -> dict[str, Verdict]:
    """Return a verdict per promise, and with `report_path` a further one named `report`."""
    report = read_json(report_path, Report) if report_path else Report(runs={})
    directories = [path for name in RUN_NAMES for path in sorted((records_directory / name).glob("group-*"))]
    if not directories:
        raise RecordError(f"{records_directory} has no directory RUN/group-G, with RUN in {RUN_NAMES}")
    with ProcessPoolExecutor(min(job_count, len(directories))) as executor:
        results: dict[tuple[str, int], GroupResult] = {
            (item.run.run, item.run.group): item for item in executor.map(check_group, directories)
        }
    if len(results) != len(directories):
        raise RecordError(f"{records_directory} has two run.json files with the same run and group")
    invalid_causes = {name: reported_run.invalid_causes for name, reported_run in report.runs.items()}
    totals = {name: Verdict() for name in PROMISES}
    for (run_name, group), result in results.items():
        baseline = results.get(("baseline", group))
        performance = check_performance(result.run, result.timings, baseline.timings if baseline else None)
        causes = invalid_causes.get(run_name) or invalid_causes.get("baseline")
        if causes and performance.is_exercised:
            performance.is_exercised = False
            performance.notes.append(f"the report marks this run or its baseline invalid: {'; '.join(causes)}")
        for name, verdict in (result.verdicts | {"performance": performance}).items():
            totals[name].merge_verdict(f"{run_name}/group-{group}", verdict)
    if report_path:
        totals["report"] = check_reported_runs(report, results)
    return totals


def check_reported_runs(report: Report, results: dict[tuple[str, int], GroupResult]) -> Verdict:
    verdict = Verdict()
    groups = {(name, group.group): group for name, run in report.runs.items() for group in run.groups}
    for key in sorted(groups.keys() | results.keys()):
        label = f"{key[0]}/group-{key[1]}"
        if key in groups and key in results:
            verdict.merge_verdict(label, check_report(results[key].run, results[key].timings, groups[key]))
        else:
            verdict.add_violation(f"{label}: missing from the {'records' if key in groups else 'report'}")
    return verdict
