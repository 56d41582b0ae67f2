"""Results on four replica processes, each with a counter service in a process of its own."""

import base64
import json
import re
import shutil
import subprocess
import sys
import tomllib

import pytest
from stockade_test_support import BINARY, Launcher, run_command, wait_until

REPLICAS = range(4)
FOLLOWER = 8
# Each message adds argv[1] to the count, which is its result. A message "wait" lasts until the file "resume" exists.
SERVICE = """
import sys, time
from pathlib import Path
from stockade_service import Service, run_service

class Counter(Service):
    schema = "CREATE TABLE counts (name INTEGER PRIMARY KEY, count INTEGER) WITHOUT ROWID"

    def apply_message(self, database, message):
        while message.payload == b"wait" and not Path("resume").exists():
            Path("waiting").touch()
            time.sleep(0.01)
        statement = "INSERT INTO counts VALUES (0, 1) ON CONFLICT DO UPDATE SET count = count + ? RETURNING count"
        return b"%d" % database.execute(statement, (int(sys.argv[1]),)).fetchone()

run_service(Counter(), Path("service.sock"), Path("counter.db"))
"""
# Precedes SERVICE, so that it neither repeats a block nor restores a snapshot.
FORWARD_ONLY_PATCH = """
from stockade_service.state import State

State.count_repeatable_blocks = lambda self: 0
del State.restore_snapshot
"""
# Precedes SERVICE, so that it gives no result for the log's first message.
FIRST_RESULT_PATCH = """
from stockade_service.server import Application

def apply_block(self, block, context, apply_block=Application.apply_block):
    response = apply_block(self, block, context)
    if block.first_index == 0:
        response.ClearField("results")
    return response

Application.apply_block = apply_block
"""


class Group(Launcher):
    service_source = SERVICE

    def start_service(self, replica, increment=1):
        self.launch_process("service", replica, sys.executable, "-c", self.service_source, increment)

    def start_members(self, increments=(1, 1, 1, 1)):
        for replica in REPLICAS:
            self.start_replica(replica)
            self.start_service(replica, increments[replica])
        for replica in REPLICAS:
            wait_until("the replica is ready", lambda replica=replica: self.call_api(replica, "/readyz")[0] == 200)

    def start_follower(self):
        self.get_path(FOLLOWER, "").mkdir()
        options = ["--data-directory", "data", "--listen", f"127.0.0.1:{self.base_port + FOLLOWER}"]
        self.launch_process("follower", FOLLOWER, BINARY, "follow", "--group", self.group_file, *options)
        wait_until("the follower is ready", lambda: self.call_api(FOLLOWER, "/readyz")[0] == 200)

    def restart_service(self, replica, increment, deletes_state):
        self.kill_process("service", replica)
        for path in self.get_path(replica, "").glob("counter.db*") if deletes_state else []:
            path.unlink()
        self.start_service(replica, increment)

    def wait_for_service(self, replica, state, error_text=""):
        def find_status():
            status = self.call_api(replica, "/v1/status")[1] or {}
            return status.get("service_state") == state and error_text in (status["service_error"] or "") and status

        return wait_until(f"the service of replica {replica} is {state}: {error_text}", find_status)

    def save_message(self, payload="add"):
        return json.loads(run_command("submit", "--group", self.group_file, "--json", payload))["index"]

    def read_result(self, replica, index):
        """Return the result, or the error code of a refusal that a retry does not cure."""

        def find_answer():
            status, reply = self.call_api(replica, f"/v1/results/{index}")
            return status not in (0, 429, 503) and reply

        reply = wait_until(f"replica {replica} answers for index {index}", find_answer)
        return reply["error"]["code"] if "error" in reply else base64.b64decode(reply["result"]).decode()

    def recover_from_backup(self, backup):
        """Replace every disk and every service's state."""
        self.kill_processes()
        for replica in REPLICAS:
            shutil.rmtree(self.get_path(replica, "data"))
            for path in self.get_path(replica, "").glob("counter.db*"):
                path.unlink()
        options = ["--backup", backup, "--plan", self.directory / "recovery.plan"]
        run_command("recovery", "plan", "--group", self.group_file, *options)
        for step, replicas in [("sign", [0, 1, 2] * 2), ("apply", REPLICAS)]:
            for replica in replicas:
                run_command("recovery", step, "--config", self.get_config_path(replica), *options)
        self.start_members()

    def read_results(self, index):
        return [self.read_result(replica, index) for replica in REPLICAS]


@pytest.fixture
def group():
    with Group("--set", "service.socket_path=service.sock") as group:
        group.start_members()
        yield group


def test_changed_rule_and_reset_do_not_change_a_result(group):
    assert [group.save_message() for _ in range(10)] == list(range(10))
    assert group.read_results(9) == ["10"] * 4
    for replica in (0, 1):
        group.restart_service(replica, increment=2, deletes_state=False)
    receipt = json.loads(run_command("submit", "--group", group.group_file, "--json", "add"))
    height = receipt["height"]
    assert receipt["index"] == 10
    for replica in REPLICAS:
        group.wait_for_service(replica, "diverged")

    for replica in REPLICAS:
        group.restart_service(replica, increment=2, deletes_state=True)
    wait_until("the services have replayed", lambda: group.call_api(3, "/v1/results/9")[0] == 200)
    assert group.read_results(9) == ["10"] * 4
    for replica in REPLICAS:
        group.wait_for_service(replica, "diverged", "differ from the stored ones")
    doctor = subprocess.run([BINARY, "doctor", "--group", group.group_file], capture_output=True, text=True)
    assert doctor.returncode != 0 and "go back to the rules that wrote them" in doctor.stdout, doctor.stdout
    assert "`stockade replica withdraw-results --help`" in doctor.stdout, doctor.stdout

    # Replicas 0 and 1 have stored a result of the changed rule.
    for replica in REPLICAS:
        group.restart_service(replica, increment=1, deletes_state=True)
    for replica in (0, 1):
        group.wait_for_service(replica, "diverged", f"block at height {height} differ")
        command = ["replica", "withdraw-results", "--config", group.get_config_path(replica), "--from-height", height]
        refusal = subprocess.run([BINARY, *map(str, command)], capture_output=True, text=True)
        assert refusal.returncode != 0 and re.search("in use|running", refusal.stderr), refusal.stderr
        group.kill_process("replica", replica)
        assert json.loads(run_command(*command, "--json")) == {"first_height": height, "last_height": height}
        group.start_replica(replica)
    for replica in REPLICAS:
        group.wait_for_service(replica, "current")
    assert group.read_results(9) == ["10"] * 4
    assert group.read_results(10) == ["pruned", "pruned", "11", "11"]
    assert group.read_results(group.save_message()) == ["12"] * 4


def test_results_survive_a_rolling_restart_and_a_kill_of_every_process(group):
    assert [group.save_message() for _ in range(2)] == [0, 1]
    for replica in REPLICAS:
        assert group.read_result(replica, 1) == "2"
        process = group.processes["replica", replica]
        process.terminate()
        assert process.wait() == 0
        group.start_replica(replica)
        wait_until("the replica is ready", lambda replica=replica: group.call_api(replica, "/readyz")[0] == 200)
    assert [group.read_results(index) for index in (0, 1)] == [["1"] * 4, ["2"] * 4]

    group.kill_processes()
    for replica in REPLICAS:
        group.start_replica(replica)
    assert [group.read_results(index) for index in (0, 1)] == [["1"] * 4, ["2"] * 4], "no service runs"


def kill_replicas_during_block(group):
    """Return the index of a message that each service applies while its replica is down."""
    index = group.save_message("wait")
    wait_until("each service applies the block", lambda: all(group.get_path(i, "waiting").exists() for i in REPLICAS))
    for replica in REPLICAS:
        group.kill_process("replica", replica)
        group.get_path(replica, "resume").touch()
    for replica in REPLICAS:
        group.start_replica(replica)
    return index


def test_result_survives_a_kill_of_every_replica_during_its_block(group):
    assert group.read_results(kill_replicas_during_block(group)) == ["1"] * 4


def test_result_that_a_forward_only_service_cannot_repeat_is_recomputed_on_new_disks():
    with Group("--set", "service.socket_path=service.sock") as group:
        group.service_source = FORWARD_ONLY_PATCH + SERVICE
        group.start_members()
        index = kill_replicas_during_block(group)
        assert group.read_results(index) == ["pruned"] * 4
        assert group.read_results(group.save_message()) == ["2"] * 4
        group.start_follower()
        assert group.read_result(FOLLOWER, index) == "pruned"
        for replica in (0, 1):
            run_command("drain", "--discard-disk", "--config", group.get_config_path(replica))
            group.kill_process("replica", replica)
            shutil.rmtree(group.get_path(replica, "data"))
            group.restart_service(replica, increment=1, deletes_state=True)
            group.start_replica(replica)
            wait_until("the replica is ready", lambda replica=replica: group.call_api(replica, "/readyz")[0] == 200)
        wait_until("every member has the result", lambda: group.read_results(index) == ["1"] * 4)


def test_recovery_keeps_the_results_of_a_backup_and_serves_none_of_an_abandoned_block(group):
    assert group.read_results(group.save_message()) == ["1"] * 4
    backup, plan = group.directory / "backup", group.directory / "recovery.plan"
    run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    assert group.read_results(group.save_message()) == ["2"] * 4
    group.kill_processes()
    # Replica 0 keeps the results of the blocks that the recovery abandons.
    for replica in REPLICAS:
        for path in group.get_path(replica, "data").iterdir():
            if replica != 0 or path.name != "results":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_command("recovery", "plan", "--group", group.group_file, "--backup", backup, "--plan", plan)
    for step in ("sign", "sign", "apply"):
        for replica in REPLICAS if step == "apply" else REPLICAS[:3]:
            options = ["--config", group.get_config_path(replica), "--backup", backup]
            run_command("recovery", step, *options, "--plan", plan)
            if step == "apply" and replica in (1, 2):
                run_command("backup", "restore", *options, "--allow-unverified-state")
    for replica in REPLICAS:
        group.start_replica(replica)
    assert [group.read_result(replica, 0) for replica in (0, 1, 2)] == ["1"] * 3, "no service runs"

    # The other increment distinguishes the new message at index 1 from the abandoned one.
    for replica in REPLICAS:
        for path in group.get_path(replica, "").glob("counter.db*"):
            path.unlink()
        group.start_service(replica, increment=5)
    for replica in REPLICAS:
        wait_until("the replica is ready", lambda replica=replica: group.call_api(replica, "/readyz")[0] == 200)
    assert group.save_message() == 1
    assert [group.read_results(index) for index in (0, 1)] == [["1"] * 4, ["6"] * 4]


def test_disk_is_not_discarded_while_fewer_than_f_plus_1_other_members_have_its_results():
    with Group("--set", "service.socket_path=service.sock", "--set", "snapshots.interval_blocks=16") as group:

        def get_status(replica):
            return group.call_api(replica, "/v1/status")[1] or {}

        def drain_disk(replica, timeout_s):
            options = ["--config", group.get_config_path(replica), "--timeout-s", str(timeout_s), "--json"]
            return subprocess.run([BINARY, "drain", "--discard-disk", *options], capture_output=True, text=True)

        group.start_members()
        assert group.read_results(group.save_message()) == ["1"] * 4
        height = get_status(0)["height"]
        wait_until(
            "each snapshot includes the message",
            lambda: all(min(get_status(i)["snapshot_heights"], default=0) > height for i in REPLICAS),
        )
        for replica in (0, 1):
            process = drain_disk(replica, timeout_s=30)
            assert process.returncode == 0, process.stderr
            # Like a member on a new disk, it has the block, and a snapshot instead of its result.
            group.kill_process("replica", replica)
            shutil.rmtree(group.get_path(replica, "data/results"))
            group.restart_service(replica, increment=1, deletes_state=True)
            group.start_replica(replica)
            wait_until("the replica is ready", lambda replica=replica: get_status(replica).get("is_ready"))
        assert group.read_results(0) == ["1"] * 4
        # Unlike a missing result, a withdrawn one is not fetched.
        for replica in (0, 1):
            group.kill_process("replica", replica)
            options = ["--config", group.get_config_path(replica), "--from-height", 1, "--include-confirmed"]
            run_command("replica", "withdraw-results", *options)
            group.start_replica(replica)
            wait_until("the replica is ready", lambda replica=replica: get_status(replica).get("is_ready"))
        assert group.read_results(group.save_message()) == ["2"] * 4
        assert group.read_results(0) == ["pruned", "pruned", "1", "1"]
        process = drain_disk(2, timeout_s=3)
        assert process.returncode == 1 and "would lose the results at the indexes 0" in process.stderr, process.stderr
        assert json.loads(process.stdout)["needed_results"] == [[0, 0]]
        wait_until("the drain is undone", lambda: get_status(2)["is_ready"])
        key = json.loads(run_command("keygen", "--output-file", group.directory / "new.key", "--json"))["public_key"]
        member = tomllib.loads(group.get_config_path(2).read_text())
        addresses = f"{member['peer_listen_address']},{member['api_listen_address']}"
        options = ["--config", group.get_config_path(3), "--replace", f"2,{key},{addresses}", "--dry-run"]
        process = subprocess.run([BINARY, "member", "propose", *options], capture_output=True, text=True)
        assert "has the results at the indexes 0" in process.stdout + process.stderr, process

        group.kill_process("replica", 0)
        next(group.get_path(0, "data/results").glob("*.withdrawn")).unlink()
        group.start_replica(0)
        process = drain_disk(2, timeout_s=30)
        assert process.returncode == 0, process.stderr
        assert group.read_results(0) == ["1", "pruned", "1", "1"]


def test_recovery_from_one_disk_proves_the_result_that_preceded_the_disaster(group):
    for index in range(2):
        assert group.read_result(1, group.save_message()) == str(index + 1)
    group.kill_processes()
    backup = group.directory / "backup"
    run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    group.recover_from_backup(backup)
    assert group.read_results(1) == ["2"] * 4


def test_recovery_from_one_disk_proves_a_new_result_below_its_snapshot():
    """The processes end before the periodic certification, which is due 4 s after the first one."""
    with Group("--set", "service.socket_path=service.sock", "--set", "snapshots.interval_blocks=16") as group:

        def save_message():
            return wait_until("a receipt", lambda: (group.call_api(0, "/v1/messages", body)[1] or {}).get("height"))

        def has_snapshot():
            save_message()
            return min(group.call_api(0, "/v1/status")[1]["snapshot_heights"], default=0) > height

        group.start_members()
        body = {"payload": "YWRk"}
        assert group.read_result(1, group.save_message()) == "1"
        wait_until("a certificate is stored", lambda: list(group.get_path(0, "data/results").glob("*.certificates")))
        height = save_message()
        assert group.read_result(1, 1) == "2"
        wait_until("each snapshot of replica 0 includes the message", has_snapshot)
        group.kill_processes()
        backup = group.directory / "backup"
        run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        group.recover_from_backup(backup)
        assert group.read_results(1) == ["2"] * 4


def test_learner_has_the_results_before_it_replaces_a_member():
    with Group("--set", "service.socket_path=service.sock", "--set", "snapshots.interval_blocks=16") as group:
        group.start_members()

        def get_status(replica):
            return group.call_api(replica, "/v1/status")[1] or {}

        assert group.read_results(group.save_message()) == ["1"] * 4
        height = get_status(0)["height"]
        wait_until("a snapshot has the message", lambda: (get_status(0)["certified_snapshot_height"] or 0) > height)
        # The API of learner 4 has the port after those of the members, which is the UDP port of replica 0.
        key_path, port = group.directory / "learner.key", group.base_port + 4
        public_key = json.loads(run_command("keygen", "--json", "--output-file", key_path))["public_key"]
        changes = ["--add-learner", f"4,{public_key},127.0.0.1:{group.base_port},127.0.0.1:{port}", "--remove", 3]
        proposal = run_command("member", "propose", "--json", "--config", group.get_config_path(0), *changes)
        for replica in (1, 2):
            run_command("member", "approve", "--config", group.get_config_path(replica), json.loads(proposal)["id"])
        options = ["--key-file", key_path, "--output-directory", group.get_path(4, ""), "--group", group.group_file]
        run_command("replica", "init", "--learner", *options, "--settings-from", group.get_config_path(0))

        group.start_replica(4)
        wait_until("the learner waits for results", lambda: "the results" in (get_status(4).get("sync_error") or ""))
        assert get_status(0)["epoch"] == 0
        group.start_service(4)
        wait_until("the learner is promoted", lambda: get_status(0)["epoch"] == 1)
        for replica in REPLICAS:
            group.kill_process("replica", replica)
        status, reply = group.call_api(4, "/v1/results/0?allow_stale=true")
        assert (status, reply.get("result")) == (200, "MQ=="), reply


def test_follower_is_degraded_while_it_lacks_results_that_the_members_have(group):
    def find_status(is_degraded):
        status = group.call_api(FOLLOWER, "/v1/status")[1]
        return (status["verdict"]["state"] == "degraded") == is_degraded and status

    group.start_follower()
    path = group.get_path(FOLLOWER, "data/results")
    path.write_text("a file instead of the directory")
    assert group.read_results(group.save_message()) == ["1"] * 4
    status = wait_until("the follower is degraded", lambda: find_status(is_degraded=True))
    assert status["follower"]["missing_result_ranges"] == [[0, 0]], status
    assert "the results at indexes 0" in json.dumps(status["verdict"]), status
    path.unlink()
    wait_until("the follower has copied the result", lambda: find_status(is_degraded=False))
    assert group.read_result(FOLLOWER, 0) == "1"


def test_follower_denies_only_the_results_that_the_services_omit():
    with Group("--set", "service.socket_path=service.sock") as group:
        group.service_source = FIRST_RESULT_PATCH + SERVICE
        group.start_members()
        group.start_follower()
        assert group.read_results(group.save_message()) == ["not_found"] * 4
        assert group.read_result(FOLLOWER, 0) == "not_found"
        assert group.read_result(FOLLOWER, group.save_message()) == "2"
        assert group.read_result(FOLLOWER, 0) == "not_found"


def test_follower_does_not_deny_an_old_result_that_it_has_yet_to_copy(group):
    group.start_follower()
    path = group.get_path(FOLLOWER, "data/results")
    path.write_text("a file instead of the directory")
    assert group.read_results(group.save_message()) == ["1"] * 4

    def has_later_blocks():
        group.call_api(0, "/v1/messages", {"payload": "YWRk"})
        return group.call_api(FOLLOWER, "/v1/status")[1]["message_count"] > 100

    wait_until("the follower has 100 later blocks", has_later_blocks)
    for replica in REPLICAS:
        group.kill_process("replica", replica)
    path.unlink()
    status, reply = group.call_api(FOLLOWER, "/v1/results/0")
    assert (status, reply["error"]["code"]) == (503, "unavailable"), reply
    for replica in REPLICAS:
        group.start_replica(replica)
    assert group.read_result(FOLLOWER, 0) == "1"
