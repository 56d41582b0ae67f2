"""The gRPC handlers and the process lock, without a replica."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
from test_state import StatementRunner

from stockade_service import RejectionError
from stockade_service import service_pb2 as proto
from stockade_service.server import Application

TIMEOUT_S = 60


class QuotingService(StatementRunner):
    def admit_payload(self, group_id, payload):
        if payload == b"surrogate":
            raise RejectionError("unknown command \ud83d")
        if payload == b"error":
            raise RecursionError

    def answer_query(self, database, query):
        raise RejectionError("unknown command \ud83d")


def test_one_payload_does_not_fail_the_call(tmp_path):
    application = Application(QuotingService(), tmp_path / "state")
    messages = [proto.ServiceMessage(payload=payload) for payload in (b"surrogate", b"valid", b"error")]
    rejections = application.admit_messages(proto.AdmitMessagesRequest(messages=messages), None).rejections
    assert dict(rejections) == {0: "unknown command ?", 2: "the service's admit_payload raised RecursionError"}
    context = type("Context", (), {"is_active": lambda _: True})()
    assert application.query_state(proto.QueryStateRequest(), context).rejection == "unknown command ?"


def create_command(socket_path, database_path):
    code = "import sys, pathlib, test_state, stockade_service as s\n"
    code += "s.run_service(test_state.StatementRunner(), *map(pathlib.Path, sys.argv[1:]))"
    return [sys.executable, "-c", code, socket_path, database_path]


@pytest.mark.parametrize(("socket_name", "database_name"), [("socket", "other"), ("other", "database")])
def test_second_process_is_refused(socket_name, database_name):
    # The path of a Unix socket has at most 107 bytes, so pytest's directory can be too long.
    with tempfile.TemporaryDirectory() as name:
        directory, test_directory, deadline = Path(name), Path(__file__).parent, time.monotonic() + TIMEOUT_S
        first = subprocess.Popen(create_command(directory / "socket", directory / "database"), cwd=test_directory)
        try:
            while not (directory / "socket").exists():
                assert time.monotonic() < deadline
                time.sleep(0.05)
            command = create_command(directory / socket_name, directory / database_name)
            second = subprocess.run(command, cwd=test_directory, capture_output=True, text=True, timeout=TIMEOUT_S)
            assert "another service process uses" in second.stderr
        finally:
            first.kill()
            first.wait()
