#!/usr/bin/env python3
"""Checks that docs/known-issues.md names exactly the expected failures, and only scenarios that exist."""

import re
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
# An attribute between the two, such as `ignore`, prevents a match.
RUST_EXPECTED_FAILURE = re.compile(r"test[^\n]*\]\s*#\[should_panic\(\s*expected = [^\]]*\]\s*(?:async )?fn (\w+)")


class ExpectedFailureCollector:
    """A pytest plugin that records the names of the tests with a strict `xfail` mark."""

    def __init__(self) -> None:
        self.names: set[str] = set()

    def pytest_itemcollected(self, item: pytest.Item) -> None:
        if any(mark.kwargs.get("strict") and mark.kwargs.get("raises") for mark in item.iter_markers("xfail")):
            self.names.add(item.name.partition("[")[0])


def list_expected_failures() -> set[str]:
    collector = ExpectedFailureCollector()
    arguments = ["--collect-only", "-p", "no:terminal", str(ROOT / "python"), str(ROOT / "deploy")]
    if (status := pytest.main(arguments, plugins=[collector])) != pytest.ExitCode.OK:
        sys.exit(f"pytest could not collect the tests, and ended with {status!r}")
    sources = (path.read_text() for path in ROOT.glob("crates/*/**/*.rs"))
    return collector.names | {name for source in sources for name in RUST_EXPECTED_FAILURE.findall(source)}


def list_errors() -> list[str]:
    rows = [line for line in (ROOT / "docs/known-issues.md").read_text().splitlines() if line.startswith("| ")]
    tests: set[str] = set()
    scenarios: set[str] = set()
    for row in rows:
        cell = row.split(" | ")[-1]
        (scenarios if cell.startswith("The scenario") else tests).update(re.findall(r"`(\w+)`", cell))
    expected_failures = list_expected_failures()
    return [
        *(f"{name} is named, but is no expected failure" for name in sorted(tests - expected_failures)),
        *(f"{name} is an expected failure without a row" for name in sorted(expected_failures - tests)),
        *(
            f"the scenario {name} does not exist"
            for name in scenarios
            if not (ROOT / f"scenarios/{name}.toml").exists()
        ),
    ]


if __name__ == "__main__":
    sys.exit("\n".join(list_errors()) or None)
