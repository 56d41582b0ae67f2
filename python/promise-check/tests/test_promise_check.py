import subprocess
import sys
from pathlib import Path

import pytest
from stockade_test_support import BINARY

PROGRAM = Path(__file__).parents[1] / "promise_check.py"


@pytest.mark.parametrize("scenario", ["self_test", "short_faults"])
def test_scenario_passes(scenario):
    process = subprocess.run([sys.executable, PROGRAM, BINARY, "--scenario", scenario], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    assert f"PASS {scenario}" in process.stdout
