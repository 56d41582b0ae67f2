"""Fixtures that run real replica processes once per session. `cargo build --workspace` builds the binaries."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from stockade_checker.cli import main

REPOSITORY = Path(__file__).parents[3]


class Records:
    """A records directory with its report, and helpers to mutate the baseline run's files."""

    def __init__(self, directory):
        self.directory = directory
        self.group_directory = directory / "records/baseline/group-0"

    def read_json(self, name):
        return json.loads((self.group_directory / name).read_text())

    def update_json(self, name, **fields):
        (self.group_directory / name).write_text(json.dumps(self.read_json(name) | fields))

    def read_lines(self, name):
        return [json.loads(line) for line in (self.group_directory / name).read_text().splitlines()]

    def write_lines(self, name, lines):
        (self.group_directory / name).write_text("".join(json.dumps(line) + "\n" for line in lines))

    def mutate_histories(self, mutate_ids, pattern="replica-*"):
        for path in self.group_directory.glob(f"{pattern}/history.bin"):
            history = path.read_bytes()
            message_ids = [history[offset : offset + 32] for offset in range(0, len(history), 32)]
            path.write_bytes(b"".join(mutate_ids(message_ids)))


def run_scenario(scenario_path, directory):
    command = [REPOSITORY / "target/debug/stockade-testbed", "run", scenario_path]
    command += ["--records", directory / "records", "--report", directory / "report.json"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stdout + process.stderr
    return directory


@pytest.fixture(scope="session")
def fault_run_directory(tmp_path_factory):
    return run_scenario(REPOSITORY / "scenarios/ci.toml", tmp_path_factory.mktemp("faults"))


@pytest.fixture(scope="session")
def membership_run_directory(tmp_path_factory):
    return run_scenario(Path(__file__).with_name("membership.toml"), tmp_path_factory.mktemp("membership"))


@pytest.fixture
def records(fault_run_directory, tmp_path):
    yield Records(shutil.copytree(fault_run_directory, tmp_path / "copy"))
    shutil.rmtree(tmp_path / "copy")


@pytest.fixture
def membership_records(membership_run_directory, tmp_path):
    return Records(shutil.copytree(membership_run_directory, tmp_path / "copy"))


@pytest.fixture
def create_retention_records(tmp_path):
    """Each call returns a new copy of one run's records."""
    directory = run_scenario(Path(__file__).with_name("retention.toml"), Path(tempfile.mkdtemp(dir=tmp_path)))
    return lambda: Records(shutil.copytree(directory, Path(tempfile.mkdtemp(dir=tmp_path)), dirs_exist_ok=True))


@pytest.fixture(scope="session")
def vectors():
    return json.loads((REPOSITORY / "docs/test-vectors.json").read_text())


@pytest.fixture
def run_checker(capsys):
    def run_checker(records, *options, expected_status=0):
        status = main([str(records.directory / "records"), "--json", *map(str, options)])
        output = capsys.readouterr().out
        assert status == expected_status, output
        return json.loads(output)["verdicts"]

    return run_checker


@pytest.fixture
def assert_violation(run_checker):
    def assert_violation(records, promise, expected_text, *options):
        verdicts = run_checker(records, *options, expected_status=1)
        assert verdicts[promise]["status"] == "violated"
        assert any(expected_text in violation for violation in verdicts[promise]["violations"]), verdicts[promise]

    return assert_violation
