"""The conformance check passes a conforming service, and names the rule that each defective one breaks."""

import json
import sys
import tempfile
import threading
import time
from pathlib import Path

import pytest

from stockade_service import Service
from stockade_service import service_pb2 as proto
from stockade_service.conformance import cli
from stockade_service.conformance.checks import check_service
from stockade_service.server import Application, start_server


class Counter(Service):
    schema = "CREATE TABLE counts (name BLOB PRIMARY KEY, count INTEGER) WITHOUT ROWID"

    def apply_message(self, database, message):
        statement = "INSERT INTO counts VALUES (?, 1) ON CONFLICT DO UPDATE SET count = count + 1 RETURNING count"
        return b"%d" % database.execute(statement, (message.payload,)).fetchone()

    def answer_query(self, database, query):
        return b"%d" % database.execute("SELECT count(*) FROM counts").fetchone()


class MessageCounter:
    """A gRPC service without the library, which breaks the rule that `defect` names."""

    has_queries = True

    def __init__(self, defect):
        self.defect, self.lock, self.height, self.count, self.group_id = defect, threading.Lock(), 0, 0, b""

    def get_applied_height(self, request, _context):
        self.group_id = request.group_id if self.defect == "replaces_group" else self.group_id or request.group_id
        repeatable_count = int(self.defect == "claims_repeatable_block")
        return proto.AppliedHeightResponse(
            height=self.height, group_id=self.group_id, repeatable_block_count=repeatable_count
        )

    def apply_block(self, block, _context):
        if self.defect == "ignores_duplicate" and block.height <= self.height:
            return proto.ApplyBlockResponse()
        if self.defect == "decodes_payload":
            [message.payload.decode() for message in block.messages]
        with threading.Lock() if self.defect == "has_no_lock" else self.lock:
            is_tolerated = self.defect == ("accepts_gap" if block.height > self.height else "accepts_duplicate")
            if block.height != self.height + 1 and not is_tolerated:
                raise ValueError(f"height {block.height} does not follow {self.height}")
            time.sleep(0.05 if self.defect == "has_no_lock" else 0)
            self.height, self.count = block.height, self.count + len(block.messages)
        result = b"%d" % (id(self) if self.defect == "is_nondeterministic" else self.count)
        return proto.ApplyBlockResponse(results=[result] * (len(block.messages) + (self.defect == "adds_result")))

    def admit_messages(self, request, _context):
        self.count += self.defect == "writes_in_admission"
        return proto.AdmitMessagesResponse()

    def query_state(self, request, _context):
        return proto.QueryStateResponse(result=b"%d" % int(request.query if self.defect == "parses_query" else 0))

    def create_snapshot(self, _request, _context):
        count, padding = self.count, b" " * (time.monotonic_ns() % 999_983 if self.defect == "pads_snapshot" else 0)
        yield proto.SnapshotChunk(data=padding)
        time.sleep(0.2 if self.defect == "captures_late" else 0)
        yield proto.SnapshotChunk(data=b"%d" % (self.count if self.defect == "captures_late" else count))

    def restore_snapshot(self, requests, _context):
        (request,) = requests
        if len(request.data) != request.size_bytes and self.defect != "accepts_truncated_snapshot":
            raise ValueError("the snapshot is truncated")
        if request.height < self.height and self.defect == "refuses_earlier_height":
            raise ValueError(f"height {request.height} is below {self.height}")
        self.height, self.count = request.height, int(request.data)
        return proto.RestoreSnapshotResponse()


class RepeatingCounter(MessageCounter):
    """Never goes back, and states that it repeats `stated_count` blocks, of which it keeps `kept_count`."""

    def __init__(self, stated_count, kept_count):
        super().__init__("refuses_earlier_height")
        self.stated_count, self.kept_count, self.responses, self.lock = stated_count, kept_count, {}, threading.RLock()

    def get_applied_height(self, request, context):
        response = super().get_applied_height(request, context)
        response.repeatable_block_count = min(self.height, self.stated_count)
        return response

    def apply_block(self, block, context):
        with self.lock:
            if not self.height - self.kept_count < block.height <= self.height:
                self.responses[block.height] = super().apply_block(block, context)
            return self.responses[block.height]


class VersionedCounter(MessageCounter):
    """Supports only version 2, and refuses a call with another one."""

    def get_applied_height(self, request, context):
        response = super().get_applied_height(request, context)
        response.supported_versions.append(2)
        return response

    def admit_messages(self, request, context):
        assert request.service_version == 2
        return super().admit_messages(request, context)

    def query_state(self, request, context):
        assert request.service_version == 2
        return super().query_state(request, context)


@pytest.fixture
def start_instance():
    servers = []

    def start_application(create_application):
        path = Path(directory) / f"{len(servers)}.sock"
        servers.append(start_server(create_application(path.with_suffix(".db")), path))
        return path

    # The path of a Unix socket has at most 107 bytes, so pytest's directory can be too long.
    with tempfile.TemporaryDirectory() as directory:
        yield start_application
        for server in servers:
            server.stop(grace=None).wait()


@pytest.mark.parametrize("create_application", [lambda path: Application(Counter(), path), MessageCounter])
def test_conforming_service_passes_every_check(start_instance, create_application):
    reports = check_service(start_instance(create_application), start_instance(create_application), [b"a", b"b"])
    assert [report for report in reports if report.status != "passed"] == []


@pytest.mark.parametrize(
    ("defect", "expected_check"),
    [
        ("replaces_group", "stored_group"),
        ("adds_result", "block"),
        ("pads_snapshot", "stable_snapshot"),
        ("accepts_duplicate", "repeated_block"),
        ("ignores_duplicate", "repeated_block"),
        ("claims_repeatable_block", "repeated_block"),
        ("has_no_lock", "concurrent_block"),
        ("accepts_gap", "skipped_height"),
        ("decodes_payload", "hostile_payloads"),
        ("captures_late", "captured_snapshot"),
        ("writes_in_admission", "admission"),
        ("parses_query", "query"),
        ("accepts_truncated_snapshot", "truncated_snapshot"),
        ("is_nondeterministic", "second_instance"),
        ("refuses_earlier_height", "missed_results"),
    ],
)
def test_defect_fails_its_check(start_instance, defect, expected_check):
    paths = [start_instance(lambda _: MessageCounter(defect)) for _ in range(2)]
    assert [report.name for report in check_service(*paths, [b"a"]) if report.status == "failed"] == [expected_check]


@pytest.mark.parametrize(
    ("stated_count", "kept_count", "expected_checks"),
    [(64, 64, []), (63, 63, ["missed_results"]), (64, 63, ["repeated_block"])],
)
def test_service_that_never_goes_back_must_repeat_64_blocks(start_instance, stated_count, kept_count, expected_checks):
    reports = check_service(start_instance(lambda _: RepeatingCounter(stated_count, kept_count)), None, [b"a"])
    assert [report.name for report in reports if report.status == "failed"] == expected_checks


def test_admissions_and_queries_have_a_supported_version(start_instance):
    reports = check_service(start_instance(VersionedCounter), start_instance(VersionedCounter), [b"a"])
    assert [report for report in reports if report.status != "passed"] == []


@pytest.fixture
def run_command(monkeypatch, capsys):
    def run_check(*arguments):
        monkeypatch.setattr(sys, "argv", ["stockade-service-check", *map(str, arguments)])
        with pytest.raises(SystemExit) as exit_info:
            cli.main()
        return exit_info.value.code, *capsys.readouterr()

    return run_check


@pytest.mark.parametrize(("defect", "expected_code"), [(None, 0), ("accepts_duplicate", 1)])
def test_command_reports_the_verdict(start_instance, run_command, defect, expected_code):
    code, output, _ = run_command("--socket", start_instance(lambda _: MessageCounter(defect)), "--json")
    assert (code, json.loads(output)["is_conforming"]) == (expected_code, defect is None)


@pytest.mark.parametrize("state", [{"height": 7}, {"group_id": bytes([1]) * 32}])
def test_command_sends_no_block_to_a_service_that_is_in_use(start_instance, run_command, state):
    vars(application := MessageCounter(None)).update(state)
    code, _, error_output = run_command("--socket", start_instance(lambda _: application))
    assert (code, application.count, "start a scratch instance" in error_output) == (2, 0, True)


def test_command_names_a_socket_without_a_service(run_command):
    code, _, error_output = run_command("--socket", "absent.sock")
    assert (code, "GetAppliedHeight at absent.sock failed" in error_output) == (2, True)
