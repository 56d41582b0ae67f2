"""Services that lack the version of earlier blocks, on four replica processes."""

import json
import shutil
import sys

import pytest
from stockade_client import Client
from stockade_test_support import run_command, wait_until
from test_stored_results import REPLICAS, Group

# It supports the versions in argv. A result is the count of messages and the version.
SERVICE = """
import sys
from pathlib import Path
from stockade_service import Service, run_service

class Counter(Service):
    schema = "CREATE TABLE counts (name INTEGER PRIMARY KEY, count INTEGER) WITHOUT ROWID"
    supported_versions = tuple(map(int, sys.argv[1:]))

    def apply_message(self, database, message):
        statement = "INSERT INTO counts VALUES (0, 1) ON CONFLICT DO UPDATE SET count = count + 1 RETURNING count"
        return b"%d v%d" % (*database.execute(statement).fetchone(), message.service_version)

run_service(Counter(), Path("service.sock"), Path("counter.db"))
"""


class VersionedGroup(Group):
    versions = (1, 2)

    def start_service(self, replica, increment=1):
        self.launch_process("service", replica, sys.executable, "-c", SERVICE, *self.versions)

    def activate_version(self, version):
        epoch = self.call_api(0, "/v1/status")[1]["epoch"]
        options = ["--json", "--config", self.get_config_path(0), "--parameter", f"service_version={version}"]
        proposal_id = json.loads(run_command("member", "propose", *options))["id"]
        for approver in (1, 2):
            run_command("member", "approve", "--config", self.get_config_path(approver), proposal_id)
        wait_until("the epoch has started", lambda: self.call_api(0, "/v1/status")[1]["epoch"] > epoch)


@pytest.mark.parametrize("activations", [(2,), (2, 1)])
def test_member_with_a_new_disk_passes_the_blocks_of_a_dropped_version(activations):
    with VersionedGroup("--set", "service.socket_path=service.sock", "--set", "snapshots.interval_blocks=32") as group:
        group.start_members()
        group.save_message()
        for version in activations:
            group.activate_version(version)
            group.save_message()
        height = group.call_api(0, "/v1/status")[1]["height"]
        for replica in REPLICAS:
            wait_until(
                "a later snapshot is certified",
                lambda replica=replica: (
                    (group.call_api(replica, "/v1/status")[1]["certified_snapshot_height"] or 0) > height
                ),
            )

        for role in ("replica", "service"):
            group.kill_process(role, 3)
        shutil.rmtree(group.get_path(3, "data"))
        for path in group.get_path(3, "").glob("counter.db*"):
            path.unlink()
        group.versions = activations[-1:]
        group.start_replica(3)
        group.start_service(3)
        wait_until("the replica is ready", lambda: group.call_api(3, "/readyz")[0] == 200)

        with Client(group.group_file) as client:
            last_index = client.submit_message(b"add", entry=3).index
        expected = [f"{count} v{version}" for count, version in enumerate((1, *activations, activations[-1]), 1)]
        assert [group.read_result(3, index) for index in range(last_index + 1)] == expected


@pytest.mark.parametrize("activations", [(), (2,), (2, 1)])
def test_recovery_advises_a_reset_only_if_the_log_has_one_version(activations):
    with VersionedGroup("--set", "service.socket_path=service.sock") as group:
        group.start_members()
        for version in activations:
            group.activate_version(version)
        assert group.read_result(0, group.save_message()) != "pruned"
        group.kill_processes()
        for path in group.get_path(0, "data").glob("results/*.certificates"):
            path.unlink()
        backup = group.directory / "backup"
        run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        for replica in REPLICAS:
            shutil.rmtree(group.get_path(replica, "data"))
        options = ["--backup", backup, "--plan", group.directory / "recovery.plan"]
        run_command("recovery", "plan", "--group", group.group_file, *options)
        for replica in [0, 1, 2] * 2:
            run_command("recovery", "sign", "--config", group.get_config_path(replica), *options)
        report = json.loads(run_command("recovery", "apply", "--json", "--config", group.get_config_path(0), *options))
        assert report["omitted_results"]["unproven_indexes"] == [[0, 0]]
        assert report["must_reset_service"] == (not activations)
