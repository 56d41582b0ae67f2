"""Four replica processes whose services fail their snapshots."""

from stockade_test_support import wait_until
from test_archived_results import SETTINGS, PruningGroup
from test_stored_results import SERVICE

# Precedes SERVICE.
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
