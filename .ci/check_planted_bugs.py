#!/usr/bin/env python3
"""Plants each bug in turn, and fails unless a test fails with the bug and passes without it.

A planted bug is a call of `is_bug_planted("NAME")` in the Rust source. .config/planted-bugs.toml lists the bugs, each
with the test that is tried first. If that test is gone or misses the bug, the other tests are searched.

To add a bug, write the call and run:

    .ci/check_planted_bugs.py --update NAME
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
LIST_PATH = REPOSITORY / ".config/planted-bugs.toml"
LIST_HEADER = (
    "# Each planted bug, and a test that detects it. `.ci/check_planted_bugs.py --update` writes the entries.\n"
)
CALL_PATTERN = re.compile(r'is_bug_planted\(\s*"(\w+)"')
TEST_TIMEOUT_S = 600


@dataclass(frozen=True)
class RustTest:
    package: str
    binary_id: str
    binary_path: str
    directory: str
    name: str

    def get_id(self) -> str:
        return f"{self.binary_id} {self.name}"


def find_bugs() -> dict[str, str]:
    """Return the package of each planted bug, by name."""
    return {
        name: path.relative_to(REPOSITORY).parts[1]
        for path in REPOSITORY.glob("crates/*/src/**/*.rs")
        for name in CALL_PATTERN.findall(path.read_text())
    }


def list_tests(filterset: str) -> list[RustTest]:
    """Build the tests, and return those that match `filterset` and are not ignored."""
    command = "cargo nextest list --workspace --cargo-quiet --message-format json --filterset"
    listing = json.loads(subprocess.check_output([*command.split(), filterset], cwd=REPOSITORY))
    return [
        RustTest(suite["package-name"], binary_id, suite["binary-path"], suite["cwd"], name)
        for binary_id, suite in listing["rust-suites"].items()
        for name, case in suite["testcases"].items()
        if case["filter-match"]["status"] == "matches"
    ]


def run_test(test: RustTest, bug: str) -> str | None:
    """Return "ok" or "FAILED", or None after a timeout, a crash or the failure of a `should_panic` test."""
    environment = {**os.environ, "STOCKADE_PLANTED_BUG": bug, "PROPTEST_DISABLE_FAILURE_PERSISTENCE": "1"}
    command = [test.binary_path, "--exact", test.name]
    try:
        run = subprocess.run(command, cwd=test.directory, env=environment, capture_output=True, timeout=TEST_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return None
    if run.returncode == 0:
        return "ok"
    return "FAILED" if f"test {test.name} ... FAILED".encode() in run.stdout else None


def detects_bug(test: RustTest, bug: str) -> bool:
    """The test must fail twice, so that a chance failure among the many tests of a search does not count."""
    return run_test(test, bug) == "FAILED" and run_test(test, "") == "ok" and run_test(test, bug) == "FAILED"


def search_tests(tests: list[RustTest], bug: str, package: str, job_count: int) -> RustTest | None:
    """Return a test that detects `bug`. Those of its `package` start first, then the simulator's."""
    ordered_tests = sorted(tests, key=lambda test: (test.package != package, test.package != "stockade-simulator"))
    with ThreadPoolExecutor(job_count) as executor:
        runs = {executor.submit(detects_bug, test, bug): test for test in ordered_tests}
        detecting_test = next((runs[run] for run in as_completed(runs) if run.result()), None)
        executor.shutdown(cancel_futures=True)
    return detecting_test


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the bugs to plant (default: all)")
    parser.add_argument("--update", action="store_true", help="write the detecting tests to the list")
    parser.add_argument("--filterset", default="all()", help="use only these tests: 'package(stockade-simulator)'")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="concurrent tests")
    return parser.parse_args()


def main() -> int:
    arguments, packages = parse_arguments(), find_bugs()
    listed_tests: dict[str, str] = tomllib.loads(LIST_PATH.read_text())
    bugs = arguments.names or sorted(packages | listed_tests)
    # A rewrite must not drop a bug silently, so only an edit of the list removes one.
    errors = [f"{bug}: no source file plants it" for bug in bugs if bug not in packages]
    bugs = [bug for bug in bugs if bug in packages]
    if not arguments.update:
        errors += [f"{bug}: not in {LIST_PATH.name}; run with --update" for bug in bugs if bug not in listed_tests]
    tests = list_tests(arguments.filterset)
    tests_by_id = {test.get_id(): test for test in tests}

    def try_listed_test(bug: str) -> RustTest | None:
        test = tests_by_id.get(listed_tests.get(bug, ""))
        return test if test and detects_bug(test, bug) else None

    with ThreadPoolExecutor(arguments.jobs) as executor:
        listed_results = list(executor.map(try_listed_test, bugs))
    detected_count = 0
    for bug, listed_test in zip(bugs, listed_results, strict=True):
        if test := listed_test or search_tests(tests, bug, packages[bug], arguments.jobs):
            print(f"{bug}: {test.get_id()}{'' if listed_test else ' (found by a search)'}", flush=True)
            listed_tests[bug] = test.get_id()
            detected_count += 1
        else:
            errors.append(f"{bug}: none of {len(tests)} tests detects it")
    if arguments.update:
        entries = [f'{bug} = "{test_id}"\n' for bug, test_id in sorted(listed_tests.items())]
        LIST_PATH.write_text(LIST_HEADER + "".join(entries))
    print(*errors, f"{detected_count} of {len(bugs)} planted bugs detected, {len(errors)} errors", sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
