"""A result is denied, and its holder released, only on the members' explicit answers."""

import json
import re
import shutil
import subprocess

from stockade_test_support import BINARY, run_command, wait_until
from test_archived_results import ARCHIVE, SETTINGS, PruningGroup
from test_stored_results import FOLLOWER, FORWARD_ONLY_PATCH, REPLICAS, SERVICE

LEARNER = 4
# Precedes SERVICE, so that it gives results only for the log's first message and at even heights.
SPARSE_PATCH = """
from stockade_service.server import Application

def apply_block(self, block, context, apply_block=Application.apply_block):
    response = apply_block(self, block, context)
    if block.first_index == 1 or (block.first_index > 1 and block.height % 2):
        response.ClearField("results")
    return response

Application.apply_block = apply_block
"""


def create_pruning_group():
    options = [option for setting in SETTINGS for option in ("--set", setting)]
    return PruningGroup("--parameter", "block_interval_ms=5", *options)


def remove_retention(group, replica):
    """Return the previous configuration."""
    path = group.get_config_path(replica)
    config = path.read_text()
    path.write_text(re.sub(r"(?m)^retention_s = .*$", "", config))
    return config


def drain_disk(group, replica):
    options = ["--config", group.get_config_path(replica), "--timeout-s", "60", "--json"]
    process = subprocess.run([BINARY, "drain", "--discard-disk", *options], capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def approve_learner(group):
    """Make LEARNER replace ARCHIVE once it has caught up."""
    # The API of learner 4 has the port after those of the members, which is the UDP port of replica 0.
    key_path, addresses = group.directory / "learner.key", f"{group.get_address(0)},{group.get_address(LEARNER)}"
    public_key = json.loads(run_command("keygen", "--json", "--output-file", key_path))["public_key"]
    changes = ["--add-learner", f"{LEARNER},{public_key},{addresses}", "--remove", ARCHIVE]
    proposal = run_command("member", "propose", "--json", "--config", group.get_config_path(0), *changes)
    for replica in (1, 2):
        run_command("member", "approve", "--config", group.get_config_path(replica), json.loads(proposal)["id"])
    options = ["--key-file", key_path, "--output-directory", group.get_path(LEARNER, "")]
    options += ["--group", group.group_file, "--settings-from", group.get_config_path(ARCHIVE)]
    run_command("replica", "init", "--learner", *options)


def test_results_below_many_gaps_are_copied_and_the_gaps_outlast_a_restart():
    with PruningGroup("--parameter", "block_interval_ms=5", "--set", "service.socket_path=service.sock") as group:
        group.service_source = SPARSE_PATCH + SERVICE
        group.start_members()
        assert [group.save_message(), group.save_message()] == [0, 1]
        assert group.read_results(0) == ["1"] * 4

        def has_unlisted_results():
            run_command("load", "--group", group.group_file, "--rate", 200, "--duration-s", 2, "--payload-bytes", 32)
            return all(group.get_status(replica)["held_results"]["index_ranges"][0][0] > 0 for replica in REPLICAS)

        for _ in range(100):
            if has_unlisted_results():
                break
        else:
            raise AssertionError("the members still list the first result")
        for replica in REPLICAS:
            group.kill_process("replica", replica)
            group.start_replica(replica)
            wait_until("the replica is ready", lambda replica=replica: group.get_status(replica).get("is_ready"))
        group.start_follower()
        assert group.read_result(FOLLOWER, 0) == "1"
        assert [*group.read_results(1), group.read_result(FOLLOWER, 1)] == ["not_found"] * 5
        assert drain_disk(group, 0)["needed_results"] == []
        wait_until("the follower is healthy", lambda: group.get_status(FOLLOWER)["verdict"]["state"] == "healthy")


def test_learner_neither_denies_nor_drops_a_result_of_a_departing_archive_that_is_down():
    with create_pruning_group() as group:
        remove_retention(group, ARCHIVE)
        group.start_members()
        index = group.save_result()["index"]
        group.write_until_pruned(range(ARCHIVE), index)

        approve_learner(group)
        # This file keeps the learner from fetching the result before the archive stops.
        blocking_path = group.get_path(LEARNER, "data/results")
        # Beside the archive, its replay could end before its download. Its service would then compute the result.
        group.kill_process("replica", ARCHIVE)
        group.start_replica(LEARNER)

        def has_restored_snapshot():
            status = group.get_status(LEARNER)
            return status.get("height", 0) > 0 and status["certified_snapshot_height"]

        wait_until("the learner runs", lambda: group.get_status(LEARNER))
        blocking_path.write_text("a file instead of the directory")
        wait_until("the learner has restored a snapshot", has_restored_snapshot)
        group.start_replica(ARCHIVE)
        wait_until("the learner has every block", lambda: group.get_status(LEARNER).get("first_height") == 1)
        group.kill_process("replica", ARCHIVE)
        blocking_path.unlink()
        group.start_service(LEARNER)
        group.wait_for_service(LEARNER, "current")
        for restarts in (False, True):
            if restarts:
                group.kill_process("replica", LEARNER)
                group.start_replica(LEARNER)
            wait_until(
                "the learner waits for the archive",
                lambda: f"no link with replica {ARCHIVE}" in (group.get_status(LEARNER).get("sync_error") or ""),
            )
            assert group.call_api(LEARNER, f"/v1/results/{index}?allow_stale=true")[0] == 503
            assert group.get_status(0)["epoch"] == 0

        group.start_replica(ARCHIVE)
        wait_until("the learner is promoted", lambda: group.get_status(0)["epoch"] == 1)
        group.kill_process("replica", ARCHIVE)
        assert group.read_result(LEARNER, index) == "1"


def test_follower_stays_degraded_after_the_members_have_pruned_a_result_that_it_lacks():
    with create_pruning_group() as group:
        pruning_configs = [remove_retention(group, replica) for replica in REPLICAS]
        group.start_members()
        group.start_follower()
        blocking_path = group.get_path(FOLLOWER, "data/results")
        blocking_path.write_text("a file instead of the directory")
        index = group.save_result()["index"]

        def is_reported():
            status = group.get_status(FOLLOWER)
            ranges = (status.get("follower") or {}).get("missing_result_ranges")
            return ranges and ranges[0][0] == index and status["verdict"]["state"] == "degraded"

        wait_until("the follower reports the result", is_reported)
        for replica, config in enumerate(pruning_configs):
            group.kill_process("replica", replica)
            group.get_config_path(replica).write_text(config)
            group.start_replica(replica)
            wait_until("the replica is ready", lambda replica=replica: group.get_status(replica).get("is_ready"))
        group.write_until_pruned(REPLICAS, index)
        group.stop_follower()

        def is_claimed(replica):
            return any(first <= index for first, _ in group.get_status(replica)["held_results"]["index_ranges"])

        wait_until("no member claims the result", lambda: not any(map(is_claimed, REPLICAS)))
        blocking_path.unlink()
        group.start_follower()
        assert group.read_result(FOLLOWER, index) == "pruned"
        wait_until("the follower reports the result again", is_reported)


def test_result_that_only_one_member_can_sign_is_pruned_and_does_not_keep_its_disk():
    with PruningGroup("--set", "service.socket_path=service.sock") as group:
        group.service_source = FORWARD_ONLY_PATCH + SERVICE
        group.start_members()
        assert group.read_results(group.save_message()) == ["1"] * 4
        for replica in REPLICAS:
            group.kill_process("replica", replica)
        for path in group.directory.glob("replica-*/data/results/*"):
            if path.suffix != ".results" or path.parents[2] != group.get_path(0, ""):
                path.unlink()
        for path in group.directory.glob("replica-*/data/initial-state"):
            shutil.rmtree(path)
        for replica in REPLICAS:
            group.start_replica(replica)
        wait_until(
            "the replicas are ready", lambda: all(group.get_status(replica).get("is_ready") for replica in REPLICAS)
        )
        assert group.read_results(group.save_message()) == ["2"] * 4
        group.start_follower()
        assert [*group.read_results(0), group.read_result(FOLLOWER, 0)] == ["pruned"] * 5
        assert drain_disk(group, 0)["unprovable_results"] == [[0, 0]]


def test_one_of_two_archives_is_discarded_only_while_the_other_supplies_its_results():
    with create_pruning_group() as group:
        for replica in (2, ARCHIVE):
            remove_retention(group, replica)
        group.start_members()
        index = group.save_result()["index"]
        assert group.read_results(index) == ["1"] * 4
        group.write_until_pruned(range(2), index)
        assert drain_disk(group, ARCHIVE)["needed_results"] == []
        run_command("drain", "--undo", "--config", group.get_config_path(ARCHIVE))

        # The other archive still lists the result. Its first body follows 8,192 slots of 512 bytes.
        path = min(group.get_path(2, "data/results").glob("*.results"))
        with path.open("r+b") as file:
            file.seek(4 << 20)
            file.write(b"7")
        options = ["--config", group.get_config_path(ARCHIVE), "--timeout-s", "1", "--json"]
        process = subprocess.run([BINARY, "drain", "--discard-disk", *options], capture_output=True, text=True)
        is_repaired = any(path.parent.glob("*.inserted"))
        assert is_repaired or json.loads(process.stdout)["needed_results"][0][0] == index, process.stderr


def test_only_archive_is_discarded_after_its_learner_has_replaced_it():
    with create_pruning_group() as group:
        remove_retention(group, ARCHIVE)
        group.start_members()
        group.write_until_pruned(range(ARCHIVE), group.save_result()["index"])
        approve_learner(group)
        group.start_replica(LEARNER)
        group.start_service(LEARNER)
        wait_until("the learner is promoted", lambda: group.get_status(0)["epoch"] == 1)
        assert drain_disk(group, ARCHIVE)["needed_results"] == []
