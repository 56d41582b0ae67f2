"""Four replica processes whose services fail their snapshots."""

from stockade_test_support import run_command, wait_until
from test_archived_results import SETTINGS, PruningGroup
from test_stored_results import REPLICAS, SERVICE

# Each precedes SERVICE.
REFUSAL_PATCH = """
from pathlib import Path
from stockade_service.state import State

def stream_snapshot(self, stream_snapshot=State.stream_snapshot):
    if Path("fail-first").exists():
        raise OSError("no first chunk")
    yield from stream_snapshot(self)
    if Path("fail-last").exists():
        raise OSError("no last chunk")

State.stream_snapshot = stream_snapshot
"""
HOOK_PATCH = """
from stockade_service import Service

Service.prepare_connection = lambda _, database: database.create_function("magnitude", 1, abs, deterministic=True)
"""
# Its first message creates an index on the service's own function.
INDEXING_SERVICE = SERVICE.replace(
    "        while message",
    """        database.create_function("magnitude", 1, abs, deterministic=True)
        database.execute("CREATE INDEX IF NOT EXISTS by_count ON counts (magnitude(count))")
        while message""",
)


class FailingGroup(PruningGroup):
    def __init__(self, service_source):
        super().__init__(*(option for setting in SETTINGS for option in ("--set", setting)))
        self.service_source = service_source

    def wait_for_warning(self, replica, text):
        def is_degraded():
            verdict = self.get_status(replica).get("verdict", {})
            return verdict.get("state") == "degraded" and text in verdict["message"]

        wait_until(f"replica {replica} is degraded: {text}", is_degraded)

    def wait_for_snapshot(self, replica):
        def has_snapshot():
            status = self.get_status(replica)
            has_warning = any("snapshot" in warning for warning in status.get("warnings", []))
            return max(status.get("snapshot_heights", []), default=0) > height and not has_warning

        height = self.get_status(replica).get("height", 0)
        wait_until(f"replica {replica} has a new snapshot, and no warning", has_snapshot)

    def add_hook(self):
        self.service_source = HOOK_PATCH + INDEXING_SERVICE
        for replica in REPLICAS:
            self.restart_service(replica, increment=1, deletes_state=False)


def test_replica_is_degraded_while_its_service_fails_snapshots():
    with FailingGroup(REFUSAL_PATCH + SERVICE) as group:
        group.start_members()
        for replica, chunk in enumerate(["first", "last"]):
            group.get_path(replica, f"fail-{chunk}").touch()
        for replica, chunk in enumerate(["first", "last"]):
            group.wait_for_warning(replica, f"no {chunk} chunk")
            group.get_path(replica, f"fail-{chunk}").unlink()
        for replica in (0, 1):
            group.wait_for_snapshot(replica)


def test_log_is_pruned_only_behind_a_snapshot_that_a_reset_service_restores():
    with FailingGroup(INDEXING_SERVICE) as group:
        group.start_members()
        first = group.save_result()
        for replica in REPLICAS:
            group.wait_for_warning(replica, "no such function: magnitude")
        # They fill two segments, and expire before two more snapshots are due.
        for _ in range(300):
            last = wait_until("a message is saved", group.save_filler)
        wait_until(
            "later snapshots were due",
            lambda: group.save_filler() and group.get_status(0)["height"] > last["height"] + 128,
        )
        for status in map(group.get_status, REPLICAS):
            assert status["first_index"] == 0
            assert max(status["snapshot_heights"], default=0) < first["height"]

        group.add_hook()
        group.write_until_pruned(REPLICAS, first["index"])
        group.restart_service(3, increment=1, deletes_state=True)
        index = group.save_result()["index"]
        assert group.read_results(index) == [str(index + 1)] * 4
        group.wait_for_snapshot(3)


def test_recovery_completes_although_its_required_snapshots_fail_the_check():
    with FailingGroup(INDEXING_SERVICE) as group:
        group.start_members()
        assert group.read_results(group.save_message()) == ["1"] * 4
        group.kill_processes()
        backup = group.directory / "backup"
        run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        group.recover_from_backup(backup)
        for replica in REPLICAS:
            group.wait_for_warning(replica, "no such function: magnitude")
        assert group.read_results(group.save_message()) == ["2"] * 4
        group.add_hook()
        for replica in REPLICAS:
            group.wait_for_snapshot(replica)
