"""The directory, the ports and the processes of one local group.

Invariant: replica `k` serves its API at `base_port + k`. The processes end before the directory is deleted and the
ports are released.
"""

import json
import os
import subprocess
import tempfile
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

from .ports import reserve_base_port
from .wait import TIMEOUT_S, wait_until

REPOSITORY = Path(__file__).parents[4]
# `cargo test --workspace --no-run` builds the default. Another build can confirm that a regression test fails on it.
BINARY = Path(os.environ.get("STOCKADE_TEST_BINARY", REPOSITORY / "target/debug/stockade"))
COMMAND_TIMEOUT_S = 120
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_command(*arguments: object) -> str:
    """Return the standard output of a `stockade` command that must succeed."""
    process = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 0, process.stderr
    return process.stdout


def send_request(port: int, path: str, body: object = None, timeout_s: float = TIMEOUT_S) -> tuple[int, Any]:
    """Send a POST with `body` as JSON, or a GET without one, to `port` on loopback.

    Return the HTTP status and the reply, decoded if it is JSON and otherwise as text, or (0, None) without a reply.
    """
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}")
    if body is not None:
        request.data, request.headers = json.dumps(body).encode(), {"Content-type": "application/json"}
    try:
        try:
            response = OPENER.open(request, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            text = response.read().decode()
    except OSError:
        return 0, None
    return response.status, json.loads(text) if response.headers.get_content_type() == "application/json" else text


class Launcher:
    """Creates a group with `stockade init`. Leaving the context kills its processes and deletes its files."""

    def __init__(self, *init_options: object, replica_count: int = 4) -> None:
        # By role, such as "replica" or "service", and replica.
        self.processes: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        with ExitStack() as stack:
            self.base_port = stack.enter_context(reserve_base_port())
            # The path of a Unix socket has at most 107 bytes, so pytest's directory can be too long.
            self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            self.group_file = self.directory / "group.toml"
            stack.callback(self.kill_processes)
            options = ["--replicas", replica_count, "--output-directory", self.directory, "--base-port", self.base_port]
            run_command("init", *options, *init_options)
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def get_path(self, replica: int, name: str) -> Path:
        return self.directory / f"replica-{replica}" / name

    def get_config_path(self, replica: int) -> Path:
        return self.get_path(replica, "config.toml")

    def launch_process(self, role: str, replica: int, *command: object) -> None:
        """Run `command` in the directory of `replica`."""
        previous = self.processes.get((role, replica))
        assert previous is None or previous.poll() is not None, f"{role} {replica} is already running"
        self.processes[role, replica] = subprocess.Popen([*map(str, command)], cwd=self.get_path(replica, ""))

    def start_replica(self, replica: int) -> None:
        self.launch_process("replica", replica, BINARY, "run", "--config", "config.toml")

    def kill_process(self, role: str, replica: int) -> None:
        process = self.processes.pop((role, replica))
        process.kill()
        process.wait()

    def kill_processes(self) -> None:
        for role, replica in list(self.processes):
            self.kill_process(role, replica)

    def call_api(self, replica: int, path: str, body: object = None) -> tuple[int, Any]:
        """Like `send_request`, at the API of `replica`."""
        return send_request(self.base_port + replica, path, body)

    def rotate_key(self, replica: int) -> None:
        """Give `replica` a new key in a group of four, restart it with that key, and update the group file."""
        key_path = self.get_path(replica, "new.key")
        public_key = json.loads(run_command("keygen", "--json", "--output-file", key_path))["public_key"]
        proposer, *approvers = (other for other in range(4) if other != replica)
        epoch = self.call_api(proposer, "/v1/status")[1]["epoch"]
        options = ["--json", "--config", self.get_config_path(proposer), "--rekey", f"{replica},{public_key}"]
        proposal_id = json.loads(run_command("member", "propose", *options))["id"]
        for approver in approvers:
            run_command("member", "approve", "--config", self.get_config_path(approver), proposal_id)
        wait_until("the epoch has started", lambda: self.call_api(proposer, "/v1/status")[1]["epoch"] > epoch)
        self.kill_process("replica", replica)
        run_command("group", "update", "--group", self.group_file)
        key_path.replace(self.get_path(replica, "replica.key"))
        run_command("replica", "adopt-key", "--config", self.get_config_path(replica))
        self.start_replica(replica)
        wait_until("the replica is ready", lambda: self.call_api(replica, "/readyz")[0] == 200)
