"""Runs the commands of docs/getting-started.md, apart from the installation and Prometheus itself."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from stockade_test_support import BINARY, reserve_base_port

TIMEOUT_S = 300


@pytest.fixture
def base_port():
    with reserve_base_port() as base_port:
        yield base_port


def test_three_groups_come_up_and_reject_a_double_spend(tmp_path, base_port):
    page = (Path(__file__).parents[3] / "docs/getting-started.md").read_text()
    _installation, *blocks = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    script = "".join(blocks).replace("base_port = 7000", f"base_port = {base_port}")
    script = script.replace("7009", str(base_port + 9))
    shutil.copy(Path(__file__).parents[3] / "deploy/prometheus.yml", tmp_path)
    script = re.sub(r"^prometheus .*$", "", script, flags=re.MULTILINE)
    search_path = os.pathsep.join([str(BINARY.parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    output_path = tmp_path / "output"
    with output_path.open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-e", "-c", script],
            cwd=tmp_path,
            env={**os.environ, "PATH": search_path},
            stdout=output,
            start_new_session=True,
        )
    try:
        assert shell.wait(TIMEOUT_S) == 0, output_path.read_text()
    finally:
        # The replicas and the services are background jobs in the shell's process group.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    for expected in ["already spent", '"balance": 30', "euros: DEGRADED, no_answer at 0", "block_interval_ms = 20"]:
        assert expected in output_path.read_text()
    assert (tmp_path / "prometheus.yml").read_text().count("\n    scheme: https\n") == 2
