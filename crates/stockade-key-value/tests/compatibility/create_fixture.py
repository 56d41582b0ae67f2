"""Records how `format-1.tar.gz` was made with the binaries of release 171778e. Never regenerate it with later ones.

    python3 create_fixture.py BINARY_DIRECTORY OUTPUT_DIRECTORY
    tar -czSf format-1.tar.gz --owner=0 --group=0 -C OUTPUT_DIRECTORY .

Debian's libfaketime sets the clock back, so that the blocks are in the past everywhere. The keys are public.
Replica 0 has the whole history, replicas 1 and 2 have pruned, and replica 3 has restored a snapshot and rejoined.
Epoch 2 changes a parameter. All four are killed under load, so they hold batches and proposals that are not final.
"""

import base64
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

BASE_PORT = 8900
CLOCK_OFFSET_S = -1000 * 86_400
os.environ["LD_PRELOAD"] = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
os.environ |= {"FAKETIME": str(CLOCK_OFFSET_S), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
binary_directory, output_directory = (
    Path(argument).resolve() for argument in sys.argv[1:]
)
processes: dict[int, subprocess.Popen[bytes]] = {}
saved_messages: list[dict[str, Any]] = []
key_numbers = itertools.count()


def run_command(arguments: str) -> Any:
    command = [str(binary_directory / "stockade"), *arguments.split(), "--json"]
    return json.loads(subprocess.check_output(command, cwd=output_directory))


def start_replica(replica: int, has_retention: bool) -> None:
    path = output_directory / f"replica-{replica}/config.toml"
    text = path.read_text().replace("retention_s = 0\n", "")
    path.write_text(
        text.replace("[snapshots]\n", "[snapshots]\nretention_s = 0\n")
        if has_retention
        else text
    )
    command = [str(binary_directory / "stockade-key-value"), "--config", str(path)]
    processes[replica] = subprocess.Popen(command, stdin=subprocess.PIPE)


def stop_replica(replica: int) -> None:
    processes[replica].send_signal(signal.SIGINT)
    processes.pop(replica).wait()


def send_request(replica: int, path: str, body: Any = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    try:
        with urllib.request.urlopen(
            f"http://127.0.0.1:{BASE_PORT + replica}{path}", data, 5
        ) as response:
            return json.load(response)
    except OSError:
        return {}


def wait_until(is_met: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not is_met():
        assert time.monotonic() < deadline, "timeout after 60 s"
        time.sleep(0.02)


def save_message(replica: int, value_bytes: int, lifetime_ms: int) -> bool:
    payload = base64.b64encode(
        f"set key-{next(key_numbers)} {'v' * value_bytes}".encode()
    ).decode()
    expires_at_ms = int((time.time() + CLOCK_OFFSET_S) * 1000) + lifetime_ms
    request = {"payload": payload, "nonce": "", "expires_at_ms": expires_at_ms}
    reply = send_request(replica, "/v1/messages", request)
    if reply:
        saved_messages.append(request | reply)
    return bool(reply)


def has_pruned(replica: int) -> bool:
    return bool(send_request(replica, "/v1/status").get("first_index"))


def submit_until_failure(replica: int) -> None:
    while save_message(replica, 10, 60_000):
        time.sleep(0.007 * replica)


output_directory.mkdir()
run_command(
    f"init --replicas 4 --output-directory . --base-port {BASE_PORT} --parameter block_interval_ms=10"
    " --set snapshots.interval_blocks=16 --set snapshots.segment_bytes=1048576"
)
try:
    for index in range(4):
        start_replica(index, has_retention=index > 0)
    for _ in range(12):
        wait_until(lambda: save_message(1, 200_000, 500))
    time.sleep(2)
    wait_until(lambda: save_message(2, 10, 500) and has_pruned(1) and has_pruned(2))

    stop_replica(0)
    stop_replica(3)
    shutil.rmtree(output_directory / "replica-3/data")
    start_replica(3, has_retention=True)
    wait_until(lambda: has_pruned(3))
    start_replica(0, has_retention=False)
    wait_until(lambda: save_message(3, 10, 60_000))
    for index in (1, 2, 3):
        stop_replica(index)
        start_replica(index, has_retention=False)
        wait_until(lambda replica=index: save_message(replica, 10, 60_000))

    proposal = run_command(
        "member propose --config replica-0/config.toml --parameter block_interval_ms=5"
    )
    for index in (1, 2):
        run_command(
            f"member approve --config replica-{index}/config.toml {proposal['id']}"
        )
    wait_until(lambda: send_request(0, "/v1/status").get("epoch") == 2)
    run_command("group update --group group.toml")
    wait_until(lambda: save_message(0, 100_000, 60_000))

    threads = [
        threading.Thread(target=submit_until_failure, args=(index % 4,))
        for index in range(8)
    ]
    expected_count = len(saved_messages) + 60
    for thread in threads:
        thread.start()
    wait_until(lambda: len(saved_messages) >= expected_count)
finally:
    for process in processes.values():
        process.kill()
for thread in threads:
    thread.join()
for path in [*output_directory.rglob("ballast"), *output_directory.rglob("*.sock")]:
    path.unlink()
(output_directory / "receipts.json").write_text(json.dumps(saved_messages))
