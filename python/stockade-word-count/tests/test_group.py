"""Four replica processes, each with the service in a process of its own."""

import base64
import collections
import contextlib
import shutil
import sqlite3
import sys
import time

import pytest
from stockade_test_support import Launcher, wait_until

from stockade_word_count.digests import DigestExchange

SETTINGS = """
[service]
socket_path = "service.sock"
artifact_socket_path = "artifacts.sock"

[snapshots]
interval_blocks = 32
retention_s = 0
segment_bytes = 1048576
"""


class Group(Launcher):
    def __init__(self):
        super().__init__("--parameter", "block_interval_ms=5")
        self.expected_counts = collections.Counter()
        for replica in range(4):
            with open(self.get_path(replica, "config.toml"), "a") as config:
                config.write(SETTINGS)

    def start_process(self, role, replica):
        if role == "replica":
            self.start_replica(replica)
        else:
            options = "--socket service.sock --artifact-socket artifacts.sock --database counts.db"
            self.launch_process(role, replica, sys.executable, "-m", "stockade_word_count.cli", *options.split())

    def send_request(self, replica, path, body=None):
        return self.call_api(replica, path, body)[1] or {"error": {"code": "unavailable"}}

    def submit_text(self, replica, text, retried_codes=("busy", "unavailable", "expired", "pruned")):
        replies = []

        def is_answered():
            # The lifetime is short, since blocks are not pruned while their messages are live.
            body = {
                "payload": base64.b64encode(text.encode()).decode(),
                "expires_at_ms": int(time.time() * 1000) + 1500,
            }
            replies.append(self.send_request(replica, "/v1/messages", body))
            code = replies[-1].get("error", {}).get("code")
            if code in ("expired", "pruned"):
                status = self.send_request(replica, "/v1/status")
                assert status["block_timestamp_ms"] > body["expires_at_ms"], f"a live message got {replies[-1]}"
            return code not in retried_codes

        wait_until("the replica answers", is_answered)
        if "index" in replies[-1]:
            self.expected_counts.update(text.split())
        return replies[-1]

    def wait_for_counts(self, replica):
        def has_expected_counts():
            database = sqlite3.connect(self.get_path(replica, "counts.db"))
            with contextlib.closing(database), contextlib.suppress(sqlite3.OperationalError):
                return dict(database.execute("SELECT * FROM counts")) == self.expected_counts

        wait_until(f"service {replica} has the expected counts", has_expected_counts)


@pytest.fixture
def group():
    with Group() as group:
        yield group


def test_service_replays_after_crashes_and_state_syncs(group):
    for replica in range(4):
        group.start_process("replica", replica)
        group.start_process("service", replica)
    assert "index" in group.submit_text(0, "to be or not to be")
    assert "payload has no word" in group.submit_text(1, " ")["error"]["message"]
    # The snapshot spans several chunks of both the replica and the service.
    assert "index" in group.submit_text(0, " ".join(f"{number:0200}" for number in range(8000)))

    group.kill_process("service", 1)
    assert group.submit_text(1, "refused", retried_codes=["unavailable"])["error"]["code"] == "busy"
    group.submit_text(0, "while the service is down")
    group.start_process("service", 1)
    group.kill_process("replica", 2)
    group.submit_text(1, "while the replica is down")
    group.start_process("replica", 2)
    for replica in range(4):
        group.wait_for_counts(replica)

    for role in ("replica", "service"):
        group.kill_process(role, 3)
    shutil.rmtree(group.get_path(3, "data"))
    for path in group.get_path(3, "").glob("counts.db*"):
        path.unlink()

    def is_pruned():
        group.submit_text(0, "filler" * 2000)
        return all(group.send_request(replica, "/v1/status")["first_index"] > 3 for replica in range(3))

    wait_until("the other replicas have pruned the first messages", is_pruned)
    for role in ("replica", "service"):
        group.start_process(role, 3)
    assert "index" in group.submit_text(3, "after the state sync")

    def get_first_page_error():
        return group.send_request(3, "/v1/messages?from_index=0")["error"]["code"]

    wait_until("replica 3 has fetched the retained blocks", lambda: get_first_page_error() != "unavailable")
    assert get_first_page_error() == "pruned"
    for replica in range(4):
        group.wait_for_counts(replica)

    artifacts = DigestExchange(group.get_path(3, "artifacts.sock")).subscribe_artifacts()
    assert any(artifact.origin == 0 and DigestExchange.is_well_formed(artifact.body) for artifact in artifacts)
