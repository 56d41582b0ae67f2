"""Records how the archives in this directory were made. Each has the files of the release in its name; never regenerate one with later binaries.

    python3 create_fixture.py BINARY_DIRECTORY OUTPUT_DIRECTORY pruned|backfilled|pending|recovered|gap BASE_PORT
    tar -czSf RELEASE-SCENARIO.tar.gz --owner=0 --group=0 -C OUTPUT_DIRECTORY .

Debian's libfaketime sets the clock back, so that the blocks are in the past everywhere. The keys are public.
Every scenario ends by killing the running replicas under load, so they hold batches and proposals that are not final.
A release with the command `backup` then backs up replica 1, or replica 3 in the scenarios `backfilled` and `gap`.
The configurations lose `retention_s`, because every block has expired when a test runs.

pruned:     Replica 0 has the whole history, replicas 1 and 2 have pruned, and replica 3 has restored a snapshot and
            rejoined. Epoch 2 changes a parameter.
backfilled: As pruned, but replica 3 has then fetched the pruned blocks from replica 0 into its earlier log. Their
            records are unconfirmed, because they had one holder. It needs storage version 2.
pending:    The log has a quorum's approvals of epoch 1, but its closing block is not final. strace delays each sync.
            Try values of KILL_DELAY_S until the kill falls into that interval, which the tests assert.
recovered:  Replicas 2 and 3 lost their disks, and `recovery` started epoch 1. In storage version 2, replica 2 then
            rejoined in epoch 2.
gap:        Replicas 1 and 2 have pruned, and keep roots and a window's statement. Replica 0 has the history until it
            was stopped. Replica 3 is an archive that has skipped the pruned blocks. A follower at BASE_PORT + 9 has every
            block. It and replica 1 are backed up too. `results.json` has the results and proofs before the last load.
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

SCENARIO, BASE_PORT = sys.argv[3], int(sys.argv[4])
FOLLOWER = 9
CLOCK_OFFSET_S = -1000 * 86_400
os.environ["LD_PRELOAD"] = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
os.environ |= {"FAKETIME": str(CLOCK_OFFSET_S), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
binary_directory, output_directory = (
    Path(argument).resolve() for argument in sys.argv[1:3]
)
processes: dict[int, subprocess.Popen[bytes]] = {}
saved_messages: list[dict[str, Any]] = []
threads: list[threading.Thread] = []
key_numbers = itertools.count()


def run_command(arguments: str) -> Any:
    command = [str(binary_directory / "stockade"), *arguments.split(), "--json"]
    return json.loads(subprocess.check_output(command, cwd=output_directory))


def write_config(replica: int, has_retention: bool) -> Path:
    path = output_directory / f"replica-{replica}/config.toml"
    text = path.read_text().replace("retention_s = 0\n", "")
    path.write_text(
        text.replace("[snapshots]\n", "[snapshots]\nretention_s = 0\n")
        if has_retention
        else text
    )
    return path


def start_replica(replica: int, has_retention: bool) -> None:
    path = write_config(replica, has_retention)
    command = [str(binary_directory / "stockade-key-value"), "--config", str(path)]
    if SCENARIO == "pending":
        tracer = "strace -Df --seccomp-bpf -o /dev/null -e fdatasync -e inject=fdatasync:delay_exit=50000"
        command = tracer.split() + command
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


def start_load() -> None:
    expected_count = len(saved_messages) + 60
    for index in range(8):
        threads.append(threading.Thread(target=submit_until_failure, args=(index % 4,)))
        threads[-1].start()
    wait_until(lambda: len(saved_messages) >= expected_count)


def kill_replicas() -> None:
    for process in processes.values():
        process.kill()
    for process in processes.values():
        process.wait()
    for thread in threads:
        thread.join()


def start_group() -> None:
    for index in range(4):
        start_replica(index, has_retention=False)
    for index in list(range(4)) * 4:
        wait_until(lambda replica=index: save_message(replica, 10, 60_000))


def create_backup(replica: int, name: str) -> None:
    run_command(
        f"backup create --config replica-{replica}/config.toml --output-directory {name}"
    )


def create_pruned_group() -> None:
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
        start_replica(index, has_retention=(SCENARIO, index) != ("backfilled", 3))
        wait_until(lambda replica=index: save_message(replica, 10, 60_000))
    if SCENARIO == "backfilled":
        wait_until(lambda: send_request(3, "/v1/status").get("first_height") == 1)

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

    start_load()


def create_pending_group() -> None:
    start_group()
    proposal = run_command(
        "member propose --config replica-0/config.toml --parameter block_interval_ms=5"
    )
    run_command(f"member approve --config replica-1/config.toml {proposal['id']}")
    start_load()
    arguments = f"member approve --config replica-2/config.toml {proposal['id']}"
    processes[4] = subprocess.Popen(
        [binary_directory / "stockade", *arguments.split()], cwd=output_directory
    )
    time.sleep(float(os.environ["KILL_DELAY_S"]))


def create_recovered_group() -> None:
    start_group()
    start_load()
    kill_replicas()
    for index in (0, 1):
        shutil.rmtree(output_directory / f"replica-{index + 2}/data")
        create_backup(index, f"recovery-{index}")
    options = "--plan recovery.plan --backup"
    backup = run_command(
        f"recovery plan --group group.toml {options} recovery-0 recovery-1"
    )["backup"]
    for step, index in itertools.product(("sign", "sign", "apply"), range(4)):
        run_command(
            f"recovery {step} --config replica-{index}/config.toml {options} {backup}"
        )
    for index in (0, 1):
        shutil.rmtree(output_directory / f"recovery-{index}")
    start_group()
    wait_until(
        lambda: all(send_request(i, "/v1/status").get("is_ready") for i in range(4))
    )
    run_command("group update --group group.toml")
    start_load()


def save_results() -> None:
    results = []
    for message in saved_messages:
        path = f"/v1/results/{message['index']}"
        wait_until(lambda path=path: send_request(FOLLOWER, path))
        results.append({"index": message["index"]} | send_request(FOLLOWER, path))
    (output_directory / "results.json").write_text(json.dumps(results))


def create_group_with_gap() -> None:
    for index in range(4):
        start_replica(index, has_retention=False)
    arguments = f"follow --group group.toml --data-directory follower --listen 127.0.0.1:{BASE_PORT + FOLLOWER}"
    processes[FOLLOWER] = subprocess.Popen(
        [binary_directory / "stockade", *arguments.split()], cwd=output_directory
    )
    for index in list(range(4)) * 4:
        wait_until(lambda replica=index: save_message(replica, 10, 1_000))
    # The archive stores the proofs of its results within 5 s.
    time.sleep(6)
    stop_replica(3)
    while saved_messages[-1]["height"] < 270:
        wait_until(lambda: save_message(1, 10, 1_000))
    for _ in range(12):
        wait_until(lambda: save_message(1, 200_000, 1_000))
    save_results()
    for index in (1, 2):
        stop_replica(index)
        start_replica(index, has_retention=True)
    wait_until(lambda: save_message(2, 10, 1_000) and has_pruned(1) and has_pruned(2))
    # The members prune no block from this message on.
    wait_until(lambda: save_message(0, 10, 60_000))
    save_results()
    time.sleep(6)
    stop_replica(0)
    start_replica(3, has_retention=False)
    for index in (1, 2, 3) * 4:
        wait_until(lambda replica=index: save_message(replica, 10, 60_000))
    assert len(send_request(3, "/v1/status")["held_ranges"]) == 2
    save_results()
    time.sleep(6)
    start_load()


output_directory.mkdir()
run_command(
    f"init --replicas 4 --output-directory . --base-port {BASE_PORT} --parameter block_interval_ms=10"
    " --set snapshots.interval_blocks=16 --set snapshots.segment_bytes=1048576"
)
try:
    {
        "pruned": create_pruned_group,
        "backfilled": create_pruned_group,
        "pending": create_pending_group,
        "recovered": create_recovered_group,
        "gap": create_group_with_gap,
    }[SCENARIO]()
finally:
    kill_replicas()
if "backup" in subprocess.check_output(
    [binary_directory / "stockade", "--help"], text=True
):
    create_backup(3 if SCENARIO in ("backfilled", "gap") else 1, "backup")
if SCENARIO == "gap":
    create_backup(1, "pruned-backup")
    run_command(
        "backup create --group group.toml --data-directory follower --output-directory follower-backup"
    )
for replica_index in range(4):
    write_config(replica_index, has_retention=False)
for path in [*output_directory.rglob("ballast"), *output_directory.rglob("*.sock")]:
    path.unlink()
(output_directory / "receipts.json").write_text(json.dumps(saved_messages))
