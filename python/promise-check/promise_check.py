#!/usr/bin/env python3
"""Runs Stockade processes under faults and checks what clients observe. See README.md."""

import os

# gRPC reads these when it is imported.
os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE")
import argparse
import asyncio
import concurrent.futures
import json
import pathlib
import random
import shutil
import sys
import tempfile
import traceback

from stockade_test_support import reserve_base_port

import chaos_scenarios  # noqa: F401
import directed_scenarios  # noqa: F401
import durability_scenarios  # noqa: F401
import library_scenarios  # noqa: F401
import recovery_scenarios  # noqa: F401
import short_scenarios  # noqa: F401
import stall_scenarios  # noqa: F401
import upgrade_scenarios  # noqa: F401
from checker import Checker, read_record
from group import Group
from library_checker import check_library_record
from mutations import MUTATIONS
from scenarios import DEFAULT_SETTINGS, SCENARIOS, Run
from workload import Workload

DEFAULT_SCENARIOS = [
    "self_test",
    "random",
    "rejected_retry",
    "restart_reads_asymmetric",
    "drain",
    "rotation_with_retention",
    "power_loss",
    "archives",
]


def choose_settings(name, seed, overrides):
    settings = {**DEFAULT_SETTINGS, **SCENARIOS[name][1]}
    if name == "random":
        generator = random.Random(seed)
        settings.update(
            member_count=4 + seed % 4,
            retention_s=generator.choice([None, 3, 3, 20]),
            has_service=generator.random() < 0.7,
            delay_s=generator.choice([0, 0.002, 0.02]),
        )
        settings.update(archive_slots=generator.choice([[], [0], [0, 1]]))
    settings.update(
        random.Random(f"service {seed}").choice(
            [
                {"service_store_interval_blocks": interval_blocks, "repeatable_block_count": block_count}
                for interval_blocks in (1, 50)
                for block_count in (0, 64)
            ]
        )
    )
    return {**settings, **overrides, "scenario": name, "seed": seed}


async def execute_scenario(binary, directory, base_port, settings):
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    group = Group(binary, directory, base_port, settings)
    workload = Workload(group, settings["seed"])
    run = Run(group, workload, random.Random(f"faults {settings['seed']}"))
    try:
        for replica in group.list_nodes():
            group.start_replica(replica)
        workload.start_clients()
        if await run.wait_until_ready():
            await workload.read_epochs(group.replicas[0])
            await SCENARIOS[settings["scenario"]][0](run)
            await (run.finish_run() if settings["has_audit"] else workload.read_epochs(group.replicas[0]))
    finally:
        await workload.stop_clients()
        await group.stop_processes()
    if workload.failures:
        raise workload.failures[0]


def run_scenario(options, name, seed):
    settings = choose_settings(name, seed, options.overrides)
    directory = pathlib.Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-", dir=options.output_directory))
    try:
        with reserve_base_port() as base_port:
            asyncio.run(execute_scenario(options.binary, directory, base_port, settings))
    finally:
        for path in (
            []
            if options.keep_data
            else [
                *directory.glob("replica-*/data"),
                *directory.glob("replica-*/backup"),
                *directory.glob("replica-*/undo"),
                *directory.glob("backup-*"),
            ]
        ):
            shutil.rmtree(path)
    return directory


def report_result(directory, checker):
    settings = checker.settings
    recoveries = [event["duration_s"] for event in checker.events["recovery"][1:]]
    print(
        "FAIL" if checker.violations else "PASS",
        settings["scenario"],
        *(f"{key}={settings[key]}" for key in ("seed", "member_count", "retention_s", "has_service")),
        *(f"{key}={checker.counts[key]}" for key in ("receipts", "compared_results")),
        f"epochs={checker.counts['epoch_count']} recovery_s={recoveries} record={directory}",
    )
    for event in checker.events["measurement"]:
        print(f"  measurement {json.dumps({key: value for key, value in event.items() if key != 'kind'})}")
    for label, findings in [("violation", checker.violations), ("note", checker.notes)]:
        for name, items in findings.items():
            print(f"  {label} {name} x{len(items)}: {json.dumps(items[0])[:520]}")
    result = {
        "settings": settings,
        "counts": checker.counts,
        "recovery_s": recoveries,
        "violations": checker.violations,
        "notes": checker.notes,
    }
    (directory / "result.json").write_text(json.dumps(result, indent=1))
    sys.stdout.flush()


def run_self_test(options):
    """Returns whether the checker accepts a run without faults, and rejects each planted fault."""
    directory = run_scenario(options, "baseline", options.seed)
    baseline = Checker(read_record(directory)).check_record()
    report_result(directory, baseline)

    def count_violations(name, mutate_record):
        events = read_record(directory)
        events[0]["checks_timing"] = True
        mutate_record(events)
        violations = Checker(events).check_record().violations
        return sum(len(items) for key, items in violations.items() if key.partition(":")[0] == name.partition(":")[0])

    detections = {}
    for name, mutate_record in MUTATIONS.items():
        # The unedited record can have timing violations of its own.
        unedited_count = sum(len(items) for key, items in baseline.notes.items() if key == name)
        detections[name] = count_violations(name, mutate_record) > unedited_count
    for name in ("planted_rollback", "planted_ignored_sync"):
        checker = Checker(read_record(run_scenario(options, name, options.seed))).check_record()
        detections[name] = "two_messages_at_one_index" in checker.violations
    missed = [name for name, is_detected in detections.items() if not is_detected]
    print(f"{'FAIL' if missed else 'PASS'} self_test: of {len(detections)} planted faults, the checker missed {missed}")
    return not missed and not baseline.violations


def run_command_line():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "binary", type=lambda text: pathlib.Path(text).resolve(), help="path of the stockade executable"
    )
    parser.add_argument("--scenario", action="append", choices=["self_test", *SCENARIOS], help="repeatable")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1, help="runs consecutive seeds from --seed")
    parser.add_argument(
        "--output-directory", type=pathlib.Path, help="keeps records and logs; default: a temporary directory"
    )
    parser.add_argument("--keep-data", action="store_true", help="also keeps the data directories")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=JSON", help=f"one of {list(DEFAULT_SETTINGS)}"
    )
    parser.add_argument("--check-record", type=pathlib.Path, metavar="DIRECTORY", help="checks an existing record only")
    options = parser.parse_args()
    options.overrides = {key: json.loads(value) for key, value in (item.split("=", 1) for item in options.set)}
    if unknown_keys := options.overrides.keys() - DEFAULT_SETTINGS.keys():
        parser.error(f"--set has unknown keys {sorted(unknown_keys)}")
    if options.check_record:
        checker = Checker(read_record(options.check_record)).check_record()
        report_result(options.check_record, checker)
        return int(bool(checker.violations))
    is_temporary, status = options.output_directory is None, 0
    options.output_directory = (options.output_directory or pathlib.Path(tempfile.mkdtemp(prefix="promise-"))).resolve()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    for seed in range(options.seed, options.seed + options.seed_count):
        for name in options.scenario or DEFAULT_SCENARIOS:
            try:
                if name == "self_test":
                    status = max(status, 0 if run_self_test(options) else 2)
                    continue
                directory = run_scenario(options, name, seed)
                checker = Checker(read_record(directory)).check_record()
                report_result(directory, checker)
                status = max(status, int(bool(checker.violations)))
                if checker.settings["has_library_client"]:
                    status = max(status, int(not check_library_record(directory)))
            except Exception:
                print(f"ERROR {name} seed={seed}: the driver failed\n{traceback.format_exc()}", flush=True)
                status = 2
    if is_temporary and status == 0:
        shutil.rmtree(options.output_directory)
    return status


if __name__ == "__main__":
    sys.exit(run_command_line())
