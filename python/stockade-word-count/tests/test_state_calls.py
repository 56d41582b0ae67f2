"""The replica's calls of a service that trusts it to send one block at a time."""

import collections
import threading
import time

import pytest
from stockade_client import Client
from stockade_service import service_pb2 as proto
from stockade_service.conformance.checks import check_service
from stockade_test_support import TIMEOUT_S, wait_until
from test_group import group  # noqa: F401

from stockade_word_count.application import Application, start_server
from stockade_word_count.state import WordCounts


class Counter(Application):
    def __init__(self):
        self.height, self.message_count, self.block_duration_s, self.has_started = 0, 0, 0, threading.Event()
        self.may_finish, self.height_request_count = threading.Event(), 0
        self.may_finish.set()
        self.has_large_block = False

    def get_applied_height(self, _request, _context):
        self.height_request_count += 1
        return proto.AppliedHeightResponse(height=self.height)

    def create_snapshot(self, _request, _context):
        yield proto.SnapshotChunk()

    def apply_block(self, block, _context):
        if block.messages:
            self.has_started.set()
            self.may_finish.wait(2 * TIMEOUT_S)
            time.sleep(self.block_duration_s)
        self.height, self.message_count = block.height, self.message_count + len(block.messages)
        results = [bytes(17 << 20 if message.payload == b"large" else 3) for message in block.messages]
        if len(results) > 256 and not self.has_large_block:
            results, self.has_large_block = [bytes(64 << 10)] * len(results), True
        return proto.ApplyBlockResponse(results=results)


def start_group(group, counter_type=Counter):  # noqa: F811
    counters = [counter_type() for _ in range(4)]
    servers = [start_server(counters[replica], group.get_path(replica, "service.sock")) for replica in range(4)]
    for replica in range(4):
        config_path = group.get_path(replica, "config.toml")
        config_path.write_text(config_path.read_text().replace("retention_s = 0", ""))
        group.start_process("replica", replica)
    for replica in range(4):
        wait_until("it is ready", lambda replica=replica: group.send_request(replica, "/v1/status").get("is_ready"))
    return counters, servers


def test_stopping_replica_waits_for_the_block_call(group):  # noqa: F811
    (counter, *_), _servers = start_group(group)
    counter.block_duration_s = 3
    group.submit_text(1, "message")
    assert counter.has_started.wait(TIMEOUT_S)
    process = group.processes["replica", 0]
    process.terminate()
    process.wait(TIMEOUT_S)
    assert counter.height == group.send_request(1, "/v1/messages?from_index=0")["messages"][0]["height"]


def test_restarted_replica_waits_for_the_block_call_of_the_killed_one(group):  # noqa: F811
    (counter, *_), _servers = start_group(group)
    counter.may_finish.clear()
    group.submit_text(1, "message")
    assert counter.has_started.wait(TIMEOUT_S)
    counter.has_started.clear()
    process = group.processes["replica", 0]
    process.kill()
    process.wait(TIMEOUT_S)
    # The call ends once the new process has asked for the height twice, or has repeated the block.
    request_count = counter.height_request_count
    group.start_process("replica", 0)
    wait_until("it waits", lambda: counter.height_request_count > request_count + 1 or counter.has_started.is_set())
    counter.may_finish.set()
    wait_until("it is ready", lambda: group.send_request(0, "/v1/status").get("is_ready"))
    assert counter.message_count == 1


class CheckingCounter(Counter):
    """Follows the contract: it checks the height in the step that changes the state."""

    def __init__(self):
        super().__init__()
        self.lock, self.call_counts = threading.Lock(), collections.Counter()

    def apply_block(self, block, context):
        self.call_counts[block.height] += bool(block.messages)
        with self.lock:
            if block.height != self.height + 1:
                raise ValueError(f"height {block.height} does not follow {self.height}")
            return super().apply_block(block, context)


def test_service_that_checks_the_height_applies_the_repeated_block_of_a_killed_replica_once(group):  # noqa: F811
    (counter, *_), _servers = start_group(group, CheckingCounter)
    counter.may_finish.clear()
    height = group.submit_text(1, "message")["height"]
    assert counter.has_started.wait(TIMEOUT_S)
    process = group.processes["replica", 0]
    process.kill()
    process.wait(TIMEOUT_S)
    group.start_process("replica", 0)
    # The new process cannot tell a running call from a cancelled one, and waits for only 5 s.
    wait_until("it repeats the block", lambda: counter.call_counts[height] > 1)
    counter.may_finish.set()
    later_height = group.submit_text(1, "later")["height"]
    wait_until("it continues", lambda: counter.height >= later_height)
    assert counter.message_count == 2


def test_conformance_check_passes_the_word_count_and_finds_the_unchecked_height(group):  # noqa: F811
    paths = [group.get_path(replica, "service.sock") for replica in range(3)]
    applications = [Application(WordCounts(path.with_suffix(".db")), None) for path in paths[:2]]
    _servers = list(map(start_server, [*applications, Counter()], paths))
    assert {report.status for report in check_service(paths[0], paths[1], [b"two words"])} <= {"passed", "skipped"}
    assert ("repeated_block", "failed") in {report[:2] for report in check_service(paths[2], None, [b"text"])}


def test_oversized_response_drops_only_its_results(group):  # noqa: F811
    counters, _servers = start_group(group)
    large, small = (group.submit_text(0, text)["index"] for text in ("large", "small"))
    assert group.send_request(0, f"/v1/results/{small}")["result"] == "AAAA"
    assert group.send_request(0, f"/v1/results/{large}")["error"]["code"] == "too_large"
    assert counters[0].message_count == 2


def test_block_with_over_16_mib_of_results_keeps_all(group):  # noqa: F811
    _counters, _servers = start_group(group)
    with Client(group.get_path(0, "../group.toml")) as client:
        receipts = client.submit_messages([b"text"] * 5000)
        message_counts = collections.Counter(receipt.height for receipt in receipts)
        height = min(height for height, count in message_counts.items() if count > 256)
        indexes = [receipt.index for receipt in receipts if receipt.height == height]
        assert all(client.wait_for_result(index) == bytes(64 << 10) for index in indexes)


class ReplayTimeoutError(Exception):
    pass


@pytest.mark.parametrize("is_repair", [False, True])
def test_added_service_replays_the_log_that_its_replica_fetched_from_the_only_archive(group, is_repair):  # noqa: F811
    config_texts = [group.get_path(replica, "config.toml").read_text() for replica in range(4)]
    service_key, retention_key, pruners = "socket_path", "retention_s", [1, 2] if is_repair else [0, 1, 2]

    def restart_replica(replica, omitted_keys):
        if process := group.processes.get(("replica", replica)):
            process.terminate()
            process.wait(TIMEOUT_S)
        lines = [line for line in config_texts[replica].splitlines() if not any(key in line for key in omitted_keys)]
        group.get_path(replica, "config.toml").write_text("\n".join(lines))
        group.start_process("replica", replica)

    def fetch_status_field(replica, name):
        return group.send_request(replica, "/v1/status").get(name, 0)

    def has_pruned():
        height = group.submit_text(0, "filler" * 2000)["height"]
        # An archive that falls behind the pruned blocks cannot catch up.
        wait_until(
            "each replica has the block",
            lambda: min(fetch_status_field(replica, "height") for replica in range(4)) >= height,
        )
        return all(fetch_status_field(replica, "first_index") > 0 for replica in pruners)

    for replica in range(4):
        restart_replica(replica, [service_key] if replica in pruners else [service_key, retention_key])
    wait_until("the members with retention have pruned", has_pruned)
    first_message_path = "/v1/messages?from_index=0&limit=1"
    if is_repair:
        message_id = bytes.fromhex(group.send_request(3, first_message_path)["messages"][0]["message_id"])
        paths = [path for path in group.get_path(0, "data/log").glob("*.segment") if message_id in path.read_bytes()]
        with min(paths).open("r+b") as segment:
            segment.seek(segment.read().index(message_id))
            segment.write(bytes(len(message_id)))
    restart_replica(0, [service_key, retention_key])
    wait_until("replica 0 serves the first message", lambda: group.send_request(0, first_message_path).get("messages"))
    wait_until("replica 0 has fetched the log", lambda: fetch_status_field(0, "first_height") == 1)
    _server = start_server(counter := Counter(), group.get_path(0, "service.sock"))
    restart_replica(0, [retention_key])
    wait_until("replica 0 attaches the service", lambda: counter.height_request_count > 0)
    if not counter.has_started.wait(15):
        raise ReplayTimeoutError(f"the service is at height {counter.height} after 15 s")
