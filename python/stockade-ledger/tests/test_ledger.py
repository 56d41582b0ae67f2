"""Four replica processes, each with the ledger in a process of its own."""

import base64
import contextlib
import json
import re
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from stockade_client import Client, ClientOptions, InvalidMessageError, InvalidQueryError
from stockade_test_support import BINARY, REPOSITORY, TIMEOUT_S, Launcher, wait_until

from stockade_ledger.cli import read_key
from stockade_ledger.ledger import SUPPLY, create_transfer, sign_transfer

LEDGER = [sys.executable, "-m", "stockade_ledger.cli"]
RELEASED_GROUP = REPOSITORY / "crates/stockade-key-value/tests/compatibility/66b9789-recovered.tar.gz"
# Its epochs fix eight ports from this one. A listener on the next port reserves them.
RELEASED_BASE_PORT = 8940


class Group(Launcher):
    def run_ledger(self, arguments):
        return subprocess.run([*LEDGER, *arguments.split()], cwd=self.directory, stdout=subprocess.PIPE, text=True)

    def start_service(self, replica, issuer, database="ledger.db"):
        command = [*LEDGER, "serve", "--socket", "service.sock", "--database", database, "--issuer", issuer]
        self.launch_process("service", replica, *command)

    def run_stockade(self, arguments):
        command = [BINARY, *arguments.split(), "--group", "group.toml"]
        return subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE, text=True).stdout

    def read_api(self, replica, path):
        status, reply = self.call_api(replica, path)
        assert status == 200, reply
        return reply

    def wait_for_status(self, replica, **expected):
        wait_until(
            f"replica {replica} has {expected}",
            lambda: expected.items() <= (self.call_api(replica, "/v1/status")[1] or {}).items(),
        )


@pytest.fixture
def group():
    with Group("--set", "service.socket_path=service.sock") as group:
        yield group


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

    assert group.read_api(0, "/v1/evidence")["complaints"] == [], "a double spend reports nobody"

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

    status, reply = group.call_api(3, "/v1/messages", {"payload": "A" * 20_000})
    assert status == 429 and "services have reported" in reply["error"]["message"]
    assert "DEGRADED, limited lanes 3" in group.run_stockade("status")
    assert "replica 3 is limited to a minimal share" in group.run_stockade("doctor --interval-s 0.1")
    assert re.search(r'stockade_member_lane_limited\{.*member="3".*\} 1', group.read_api(0, "/metrics"))
    (sanction,) = group.read_api(0, "/v1/evidence")["sanctions"]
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
    def reserve_ports():
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", RELEASED_BASE_PORT + 8))

    with wait_until(f"the ports from {RELEASED_BASE_PORT} are free", reserve_ports):
        shutil.unpack_archive(RELEASED_GROUP, group.directory)
        group.base_port = RELEASED_BASE_PORT
        for path in group.directory.glob("replica-*/config.toml"):
            path.write_text(path.read_text() + '\n[service]\nsocket_path = "service.sock"\n')
        yield group
        group.kill_processes()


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
    status, reply = group.call_api(0, "/v1/messages", {"payload": base64.b64encode(message.payload).decode()})
    assert status == 400 and "version 2 are not active" in reply["error"]["message"]
    assert group.run_ledger("activate --group group.toml --key-file alice.key").stdout == "activated\n"
    assert group.run_ledger(transfer).stdout.endswith(": accepted\n")
