"""Results that only one archive or one follower keeps, on replica processes that prune everything else."""

import base64
import re
import shutil
import time
from collections.abc import Iterable, Iterator

import pytest
import stockade_client
from stockade_client import Client, ClientOptions, VerificationError, verify_result
from stockade_test_support import BINARY, wait_until
from test_result_proofs import verify_document
from test_stored_results import REPLICAS, Group

ARCHIVE, FOLLOWER = 3, 8
WINDOW_BLOCKS = 256
SETTINGS = [
    "service.socket_path=service.sock",
    "snapshots.interval_blocks=32",
    "snapshots.retention_s=0",
    "snapshots.segment_bytes=1048576",
]
# Hosts that are short of CPU lengthen the block interval as far as one block can carry the provisioned rate. That is
# 100 ms at the default capacity, and 20 ms at a capacity that equals that rate. The tests need up to 1,024 blocks.
PARAMETERS = ["block_interval_ms=5", "capacity_bytes_per_s=4500000"]


class PruningGroup(Group):
    def get_status(self, replica: int) -> dict:
        return self.call_api(replica, "/v1/status")[1] or {}

    def save_filler(self) -> dict | None:
        """Its lifetime is short, since a block is not pruned while its messages are live."""
        body = {"payload": base64.b64encode(bytes(8_000)).decode(), "expires_at_ms": int(time.time() * 1000) + 2_000}
        status, reply = self.call_api(0, "/v1/messages", body)
        return reply if status == 200 else None

    def save_result(self) -> dict:
        """Return a reply with a proven result."""
        index = wait_until("a message is saved", self.save_filler)["index"]
        self.read_result(0, index)
        return {"index": index} | self.call_api(0, f"/v1/results/{index}")[1]

    def write_until_pruned(self, replicas: Iterable[int], index: int, min_height: int = 0) -> None:
        def is_pruned() -> bool:
            for _ in range(20):
                self.save_filler()
            statuses = [self.get_status(replica) for replica in replicas]
            return all(status["first_index"] > index and status["height"] > min_height for status in statuses)

        wait_until(f"the members have pruned index {index}", is_pruned)

    def replace_disk(self, replica: int) -> None:
        for role in ("replica", "service"):
            self.kill_process(role, replica)
        shutil.rmtree(self.get_path(replica, "data"))
        for path in self.get_path(replica, "").glob("counter.db*"):
            path.unlink()
        self.start_replica(replica)
        self.start_service(replica)
        wait_until("the new disk is ready", lambda: self.call_api(replica, "/readyz")[0] == 200)

    def start_follower(self) -> None:
        self.get_path(FOLLOWER, "").mkdir(exist_ok=True)
        options = ["--group", self.group_file, "--data-directory", "data", "--listen", self.get_address(FOLLOWER)]
        self.launch_process("follower", FOLLOWER, BINARY, "follow", *options)
        wait_until("the follower is ready", lambda: self.call_api(FOLLOWER, "/readyz")[0] == 200)

    def stop_follower(self) -> None:
        """A kill would lose the blocks that it has not yet written."""
        process = self.processes.pop(("follower", FOLLOWER))
        process.terminate()
        assert process.wait() == 0

    def get_address(self, replica: int) -> str:
        return f"127.0.0.1:{self.base_port + replica}"

    def check_quorum_proof(self, holder: int, old_reply: dict) -> None:
        """Wait until `holder` has a new proof of the result of `old_reply`, whose own proof has only retired keys."""
        epochs, index = stockade_client.Group.read_file(self.group_file), old_reply["index"]
        expected = base64.b64decode(old_reply["result"])
        with pytest.raises(VerificationError, match="not retired"):
            verify_result(epochs, expected, base64.b64decode(old_reply["result_proof"]))

        def read_verified_reply() -> dict | None:
            status, reply = self.call_api(holder, f"/v1/results/{index}")
            try:
                proof = base64.b64decode(reply["result_proof"] if status == 200 else "")
                return verify_result(epochs, expected, proof, needs_quorum=True) and reply
            except VerificationError:
                return None

        reply = wait_until(f"a quorum has signed the result at index {index}", read_verified_reply)
        assert verify_document(self, reply)["retired_signers"] == []
        options = ClientOptions(followers=[self.get_address(holder)] if holder == FOLLOWER else [])
        with Client(self.group_file, options) as client:
            assert client.wait_for_result(index) == expected


@pytest.fixture
def group() -> Iterator[PruningGroup]:
    options = [part for setting in SETTINGS for part in ("--set", setting)]
    options += [part for parameter in PARAMETERS for part in ("--parameter", parameter)]
    with PruningGroup(*options) as group:
        yield group


def test_only_archive_proves_a_result_after_the_other_disks_and_all_keys_are_replaced(group: PruningGroup) -> None:
    config_path = group.get_config_path(ARCHIVE)
    config_path.write_text(re.sub(r"(?m)^(snapshots\.)?retention_s = 0\n", "", config_path.read_text()))
    group.start_members()
    old_reply = group.save_result()
    # A new disk gets the roots of the last two windows, and only the statement of an older one.
    group.write_until_pruned(range(ARCHIVE), old_reply["index"], 4 * WINDOW_BLOCKS)
    new_reply = group.save_result()
    group.write_until_pruned(range(ARCHIVE), new_reply["index"])
    assert group.get_status(ARCHIVE)["first_index"] == 0
    for replica in range(ARCHIVE):
        group.replace_disk(replica)
    for replica in REPLICAS:
        group.rotate_key(replica)
    for reply in (old_reply, new_reply):
        group.check_quorum_proof(ARCHIVE, reply)


def test_follower_proves_results_around_its_gap_after_all_keys_are_replaced_without_it(group: PruningGroup) -> None:
    group.start_members()
    replies = []
    for _ in range(2):
        group.start_follower()
        replies.append(group.save_result())
        assert group.read_result(FOLLOWER, replies[-1]["index"]) == str(replies[-1]["index"] + 1)
        group.stop_follower()
        missed_index = wait_until("a message is saved", group.save_filler)["index"]
        group.write_until_pruned(REPLICAS, missed_index, group.get_status(0)["height"] + WINDOW_BLOCKS)
    for replica in REPLICAS:
        group.rotate_key(replica)
    group.start_follower()
    for reply in replies:
        group.check_quorum_proof(FOLLOWER, reply)
