"""The gRPC handlers and the process lock, without a replica."""

import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import pytest
from test_state import StatementRunner, apply_statements

from stockade_service import RejectionError, run_service
from stockade_service import service_pb2 as proto
from stockade_service.server import Application
from stockade_service.state import State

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


class SpinningService(StatementRunner):
    """A query spins. A message counts statements that regain the GIL from it within the default interval of 5 ms."""

    def __init__(self):
        self.iteration_count, self.is_finished = 0, threading.Event()

    def answer_query(self, database, query):
        while not self.is_finished.is_set():
            self.iteration_count += 1
        return b""

    def apply_message(self, database, message):
        deadline, short_wait_count = time.monotonic() + TIMEOUT_S, 0
        while short_wait_count < 20 and (started_at := time.monotonic()) < deadline:
            iteration_count = self.iteration_count
            database.execute("SELECT length(hex(zeroblob(100000)))")
            short_wait_count += self.iteration_count > iteration_count and time.monotonic() - started_at < 0.005
        return b"%d" % short_wait_count


def test_block_regains_the_gil_from_a_cpu_bound_query(tmp_path):
    service, interval_s = SpinningService(), sys.getswitchinterval()
    with ThreadPoolExecutor() as executor:
        try:
            with patch("grpc.server"):
                run_service(service, tmp_path / "socket", tmp_path / "database")
            state = State(service, tmp_path / "state")
            executor.submit(state.answer_query, b"")
            assert apply_statements(state, 1, "").results == [b"20"]
        finally:
            service.is_finished.set()
            sys.setswitchinterval(interval_s)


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
