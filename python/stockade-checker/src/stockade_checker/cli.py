"""The command line."""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path

from .checker import check_directory
from .records import RecordError
from .verdicts import PROMISES, Verdict


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="stockade-checker",
        description="Check the records of a testbed run against the five promises.",
        epilog="Exit status: 0 no violation, 1 violation, 2 unreadable records. "
        "Example: stockade-checker records --report report.json",
    )
    parser.add_argument("records_directory", type=Path, help="output of stockade-testbed run --records")
    parser.add_argument("--report", type=Path, help="the testbed's JSON report, to compare with the records")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    parser.add_argument("--jobs", type=int, default=3, help="runs and groups to check in parallel (default: 3)")
    parser.add_argument(
        "--require",
        action="append",
        default=[],
        choices=PROMISES,
        help="also exit with status 1 if this promise was not exercised; repeatable",
    )
    return parser


def format_text(verdicts: dict[str, Verdict]) -> str:
    lines = []
    for name, verdict in verdicts.items():
        title = f"promise {PROMISES.index(name) + 1}, {name}" if name in PROMISES else name
        lines.append(f"{title}: {verdict.get_status().replace('_', ' ').upper()}")
        lines += [f"    {note}" for note in verdict.notes]
        lines += [f"  ! {violation}" for violation in verdict.violations]
        if omitted_count := verdict.violation_count - len(verdict.violations):
            lines.append(f"  ! and {omitted_count} more violations")
    return "\n".join(lines)


def format_json(verdicts: dict[str, Verdict], has_passed: bool) -> str:
    entries = {
        name: {
            "status": verdict.get_status(),
            "violation_count": verdict.violation_count,
            "violations": verdict.violations,
            "notes": verdict.notes,
        }
        for name, verdict in verdicts.items()
    }
    return json.dumps({"format_version": 1, "has_passed": has_passed, "verdicts": entries}, indent=2)


def main(arguments: Sequence[str] | None = None) -> int:
    parser = build_parser()
    options = parser.parse_args(arguments)
    if options.jobs < 1:
        parser.error(f"--jobs {options.jobs} is below 1")
    try:
        verdicts = check_directory(options.records_directory, options.report, options.jobs)
    except RecordError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    unexercised = [name for name in options.require if not verdicts[name].is_exercised]
    has_passed = not unexercised and not any(verdict.violation_count for verdict in verdicts.values())
    print(format_json(verdicts, has_passed) if options.json else format_text(verdicts))
    if unexercised:
        print(f"error: required promises were not exercised: {', '.join(unexercised)}", file=sys.stderr)
    return 0 if has_passed else 1
