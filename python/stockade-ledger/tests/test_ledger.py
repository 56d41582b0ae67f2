"""Four replica processes, each with the ledger in a process of its own."""

import base64
import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from stockade_client import Client, ClientOptions, InvalidMessageError, InvalidQueryError
from stockade_test_support import reserve_base_port

from stockade_ledger.cli import read_key
from stockade_ledger.ledger import SUPPLY, create_transfer, sign_transfer

STOCKADE = os.environ.get("STOCKADE_BINARY", Path(__file__).parents[3] / "target/debug/stockade")
LEDGER = [sys.executable, "-m", "stockade_ledger.cli"]
TIMEOUT_S = 90
RELEASED_GROUP = Path(__file__).parents[3] / "crates/stockade-key-value/tests/compatibility/66b9789-recovered.tar.gz"
# Its epochs fix eight ports from this one. A listener on the next port reserves them.
RELEASED_BASE_PORT = 8940


class Group:
    def __init__(self, directory, base_port):
        self.directory, self.base_port, self.processes = directory, base_port, {}
        options = (
            f"--replicas 4 --output-directory . --base-port {self.base_port} --set service.socket_path=service.sock"
        )
        subprocess.run([STOCKADE, "init", *options.split()], cwd=directory, check=True)

    def run_ledger(self, arguments):
        return subprocess.run([*LEDGER, *arguments.split()], cwd=self.directory, stdout=subprocess.PIPE, text=True)

    def start_replica(self, replica):
        command = [STOCKADE, "run", "--config", "config.toml"]
        self.processes["replica", replica] = subprocess.Popen(command, cwd=self.directory / f"replica-{replica}")

    def start_service(self, replica, issuer, database="ledger.db"):
        command = [*LEDGER, "serve", "--socket", "service.sock", "--database", database, "--issuer", issuer]
        self.processes["service", replica] = subprocess.Popen(command, cwd=self.directory / f"replica-{replica}")

    def kill_process(self, role, replica):
        process = self.processes.pop((role, replica))
        process.kill()
        process.wait()

    def run_stockade(self, arguments):
        command = [STOCKADE, *arguments.split(), "--group", "group.toml"]
        return subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE, text=True).stdout

    def read_api(self, replica, path, body=None):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.base_port + replica}{path}", body) as reply:
            return reply.read().decode()

    def wait_for_status(self, replica, **expected):
        status, deadline = {}, time.monotonic() + TIMEOUT_S
        while not expected.items() <= status.items():
            assert time.monotonic() < deadline, f"replica {replica} has {status} instead of {expected}"
            time.sleep(0.05)
            with contextlib.suppress(OSError):
                status = json.loads(self.read_api(replica, "/v1/status"))


@pytest.fixture
def group():
    # The path of a Unix socket has at most 107 bytes, so pytest's directory can be too long.
    with tempfile.TemporaryDirectory() as directory, reserve_base_port() as base_port:
        group = Group(Path(directory), base_port)
        yield group
        for role, replica in list(group.processes):
            group.kill_process(role, replica)


def test_double_spend_is_rejected_while_one_service_has_diverged(group):
    alice, bob = (group.run_ledger(f"keygen --key-file {name}.key").stdout.strip() for name in ("alice", "bob"))
    for replica in range(4):
        group.start_replica(replica)
        group.start_service(replica, issuer=bob if replica == 3 else alice)
    group.wait_for_status(3, service_state="diverged")
    for replica in range(3):
        group.wait_for_status(replica, is_ready=True)

    transfer = f"transfer --group group.toml --key-file alice.key --to {bob} --amount 30"
    # The diverged ledger does not answer, so it could be one that knows only version 1.
    assert group.run_ledger(transfer).returncode == 2
    assert group.run_ledger("activate --group group.toml --key-file alice.key").stdout == "activated\n"
    accepted, repeated = group.run_ledger(transfer), group.run_ledger(f"{transfer} --sequence 0")
    assert (accepted.returncode, accepted.stdout) == (0, "sequence 0 at index 1: accepted\n")
    assert (repeated.returncode, repeated.stdout) == (
        1,
        "sequence 0 at index 2: rejected: sequence 0 is already spent\n",
    )

    with Client(group.directory / "group.toml", ClientOptions(timeout_s=TIMEOUT_S)) as client:
        group_id, key = client.group.group_id, read_key(group.directory / "bob.key")

        def spend_balance(entry):
            payload = sign_transfer(group_id, key, bytes([entry]) * 32, 30, 0)
            return client.wait_for_result(client.submit_message(payload, entry=entry))

        with ThreadPoolExecutor() as executor:
            results = list(executor.map(spend_balance, range(3)))
        assert sorted(results) == [b"accepted", *2 * [b"rejected: sequence 0 is already spent"]]
        overdraft = client.submit_message(sign_transfer(group_id, key, bytes(32), 2**64 - 1, 1))
        assert client.wait_for_result(overdraft).endswith(b"is not from 1 to the balance 0")
        with pytest.raises(InvalidMessageError, match="signature"):
            client.submit_message(sign_transfer(bytes(32), key, bytes(32), 1, 1))
        with pytest.raises(InvalidQueryError, match="an account has 32 bytes"):
            client.query_service(b"alice")

    assert json.loads(group.read_api(0, "/v1/evidence"))["complaints"] == [], "a double spend reports nobody"

    # Once it is reset, replica 3 is one of the two members whose answers are left.
    for replica in (1, 2, 3):
        group.kill_process("service", replica)
    group.start_service(3, issuer=alice, database="new.db")
    group.wait_for_status(3, service_state="current")
    (group.directory / "profile.toml").write_text('group = "group.toml"')
    balance = group.run_ledger(f"balance --profile profile.toml --account {alice}")
    assert json.loads(balance.stdout) == {"balance": SUPPLY - 30, "next_sequence": 1}


def test_member_that_bypasses_admission_is_limited_and_not_expelled(group):
    alice = group.run_ledger("keygen --key-file alice.key").stdout.strip()
    config_path = group.directory / "replica-3/config.toml"
    config_path.write_text(config_path.read_text().replace('socket_path = "service.sock"', ""))
    for replica in range(4):
        group.start_replica(replica)
    for replica in range(3):
        group.start_service(replica, issuer=alice)
    for replica in range(4):
        group.wait_for_status(replica, is_ready=True)

    with Client(group.directory / "group.toml", ClientOptions(timeout_s=TIMEOUT_S)) as client:
        group_id, key = client.group.group_id, read_key(group.directory / "alice.key")
        forged = client.submit_message(sign_transfer(bytes(32), key, bytes(32), 1, 0), entry=3)
        assert client.wait_for_result(forged) == b"rejected: the signature is not the sender's"
        members = [{"replica": member, "state": "active", "is_lane_limited": member == 3} for member in range(4)]
        for replica in range(4):
            group.wait_for_status(replica, members=members)
        valid = client.submit_message(sign_transfer(group_id, key, bytes(32), 1, 0), entry=3)
        assert client.wait_for_result(valid) == b"accepted"

    request = json.dumps({"payload": "A" * 20_000}).encode()
    with pytest.raises(urllib.error.HTTPError) as refusal:
        group.read_api(3, "/v1/messages", request)
    assert (refusal.value.code, b"services have reported" in refusal.value.read()) == (429, True)
    assert "DEGRADED, limited lanes 3" in group.run_stockade("status")
    assert "replica 3 is limited to a minimal share" in group.run_stockade("doctor --interval-s 0.1")
    assert re.search(r'stockade_member_lane_limited\{.*member="3".*\} 1', group.read_api(0, "/metrics"))
    (sanction,) = json.loads(group.read_api(0, "/v1/evidence"))["sanctions"]
    (group.directory / "sanction.json").write_text(json.dumps(sanction))
    verdict = json.loads(group.run_stockade("verify --json sanction.json"))
    assert (verdict["replica"], verdict["class"], verdict["reason"]) == (3, "service", "inadmissible_messages")


def test_answer_above_the_decoding_limit_is_too_large(group, monkeypatch):
    program = "from stockade_ledger import cli; cli.Ledger.answer_query = lambda *_: bytes(17 << 20); cli.main()"
    monkeypatch.setitem(globals(), "LEDGER", [sys.executable, "-c", program])
    for replica in range(4):
        group.start_replica(replica)
        group.start_service(replica, issuer="0" * 64)
    client = Client(group.directory / "group.toml", ClientOptions(timeout_s=TIMEOUT_S))
    for replica in range(4):
        group.wait_for_status(replica, is_ready=True)
    with client, pytest.raises(InvalidQueryError, match="too_large"):
        client.query_service(b"")


@pytest.fixture
def released_group(group):
    reservation, deadline = None, time.monotonic() + TIMEOUT_S
    while reservation is None:
        assert time.monotonic() < deadline, f"the ports from {RELEASED_BASE_PORT} are reserved"
        time.sleep(0.05)
        with contextlib.suppress(OSError):
            reservation = socket.create_server(("127.0.0.1", RELEASED_BASE_PORT + 8))
    with reservation:
        shutil.unpack_archive(RELEASED_GROUP, group.directory)
        group.base_port = RELEASED_BASE_PORT
        for path in group.directory.glob("replica-*/config.toml"):
            path.write_text(path.read_text() + '\n[service]\nsocket_path = "service.sock"\n')
        yield group
        for role, replica in list(group.processes):
            group.kill_process(role, replica)


def test_reset_ledgers_of_an_upgraded_group_refuse_version_2_until_the_activation(released_group):
    group = released_group
    alice, bob = (group.run_ledger(f"keygen --key-file {name}.key").stdout.strip() for name in ("alice", "bob"))
    for replica in range(4):
        group.start_replica(replica)
    for replica in range(3):
        group.start_service(replica, issuer=alice)
    for replica in range(3):
        group.wait_for_status(replica, is_ready=True, service_state="current")

    transfer = f"transfer --group group.toml --key-file alice.key --to {bob} --amount 30"
    assert group.run_ledger(transfer).returncode == 2
    with Client(group.directory / "group.toml", ClientOptions(timeout_s=TIMEOUT_S)) as client:
        message = create_transfer(client, read_key(group.directory / "bob.key"), bytes(32), 1, 0)
    with pytest.raises(urllib.error.HTTPError) as refusal:
        group.read_api(0, "/v1/messages", json.dumps({"payload": base64.b64encode(message.payload).decode()}).encode())
    assert b"version 2 are not active" in refusal.value.read()
    assert group.run_ledger("activate --group group.toml --key-file alice.key").stdout == "activated\n"
    assert group.run_ledger(transfer).stdout.endswith(": accepted\n")
