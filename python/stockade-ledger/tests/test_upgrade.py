"""A change of the ledger's rules in a running group."""

import itertools
import json
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from stockade_client import Client, ClientOptions, InvalidMessageError
from stockade_test_support import BINARY, TIMEOUT_S, wait_until
from test_ledger import Group

from stockade_ledger.cli import read_key
from stockade_ledger.ledger import SUPPLY, create_transfer, sign_transfer

# It would apply a block of version 2 under the rules of version 1.
EARLIER_LEDGER = """
import dataclasses, sys
from pathlib import Path
from stockade_ledger.ledger import Ledger
from stockade_service import run_service

class EarlierLedger(Ledger):
    supported_versions = (1,)

    def apply_message(self, database, message):
        return super().apply_message(database, dataclasses.replace(message, service_version=1))

run_service(EarlierLedger(bytes.fromhex(sys.argv[1]), Path("ledger.db")), Path("service.sock"), Path("ledger.db"))
"""


def run_member_command(group, replica, *arguments):
    command = [BINARY, "member", *arguments, "--json", "--config", group.get_config_path(replica)]
    return subprocess.run(command, capture_output=True, text=True)


def upgrade_service(group, replica, issuer):
    group.kill_process("service", replica)
    group.start_service(replica, issuer)
    group.wait_for_status(replica, service_state="current", supported_service_versions=[1, 2, 3])


def test_rolling_upgrade_under_load_refuses_no_message():
    with Group("--set", "service.socket_path=service.sock") as group, ThreadPoolExecutor() as executor:
        issuer = group.run_ledger("keygen --key-file issuer.key").stdout.strip()
        group.run_ledger("keygen --key-file other.key")
        key, other_key = (read_key(group.directory / f"{name}.key") for name in ("issuer", "other"))
        for replica in range(4):
            group.start_replica(replica)
            group.launch_process("service", replica, sys.executable, "-c", EARLIER_LEDGER, issuer)
        for replica in range(4):
            group.wait_for_status(replica, is_ready=True)

        results, is_stopped = [], threading.Event()
        with Client(group.directory / "group.toml", ClientOptions(timeout_s=TIMEOUT_S)) as client:

            def send_transfers():
                for sequence in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
                    payload = sign_transfer(client.group.group_id, key, bytes(other_key.verify_key), 1, sequence)
                    results.append(client.wait_for_result(client.submit_message(payload)))

            def wait_for_transfers():
                expected_count = len(results) + 3
                wait_until("the load continues", lambda: load.done() or len(results) >= expected_count)

            load = executor.submit(send_transfers)
            try:
                for replica in range(2):
                    wait_for_transfers()
                    upgrade_service(group, replica, issuer)
                refusal = run_member_command(group, 0, "propose", "--parameter", "service_version=2")
                assert refusal.returncode != 0 and "leaves 2 members, but the quorum is 3" in refusal.stderr
                upgrade_service(group, 2, issuer)
                with pytest.raises(InvalidMessageError, match="not active"):
                    client.submit_message(create_transfer(client, other_key, bytes(32), 1, 0))

                proposal = run_member_command(group, 0, "propose", "--parameter", "service_version=2")
                assert "replicas 3 do not answer, or have no service" in proposal.stdout
                for replica in (1, 2):
                    approval = run_member_command(group, replica, "approve", json.loads(proposal.stdout)["id"])
                    assert approval.returncode == 0, approval.stderr
                group.wait_for_status(3, service_state="unsupported_version")
                wait_for_transfers()
                receipt = client.submit_message(create_transfer(client, other_key, bytes(32), 1, 0))
                assert client.wait_for_result(receipt) == b"accepted"
                assert group.read_api(3, "/v1/status")["service_applied_height"] < receipt.height
                upgrade_service(group, 3, issuer)
                wait_for_transfers()
            finally:
                is_stopped.set()
            load.result()
            assert set(results) == {b"accepted"}

            # Replica 3 is one of the two members whose answers are left.
            for replica in (0, 1):
                group.kill_process("service", replica)
            account = json.loads(client.query_service(bytes(key.verify_key)).result)
            assert account == {"balance": SUPPLY - len(results), "next_sequence": len(results)}
