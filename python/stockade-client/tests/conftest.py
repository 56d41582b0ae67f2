"""Real replica processes, and mock replicas that forward to them and alter the answers. All listen on loopback."""

import json
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import grpc
import pytest
from stockade_test_support import reserve_base_port

from stockade_client import Client, ClientOptions
from stockade_client import stockade_pb2 as pb

REPOSITORY = Path(__file__).parents[3]
BINARY = REPOSITORY / "target/debug/stockade"
SERVICE = "stockade.v1.Stockade"
# Name: (gRPC call type, request type, response type).
METHODS = {
    "Submit": ("unary_unary", pb.Submission, pb.SubmitResponse),
    "SubmitStream": ("stream_stream", pb.SubmissionBatch, pb.ResultBatch),
    "Subscribe": ("unary_stream", pb.ReadRequest, pb.Page),
    "Read": ("unary_unary", pb.ReadRequest, pb.Page),
    "Lookup": ("unary_unary", pb.LookupRequest, pb.LookupResponse),
    "GetBlock": ("unary_unary", pb.BlockRequest, pb.BlockResponse),
    "GetBlockRange": ("unary_unary", pb.BlockRangeRequest, pb.BlockResponse),
    "GetResult": ("unary_unary", pb.ResultRequest, pb.ResultResponse),
    "Query": ("unary_unary", pb.QueryRequest, pb.QueryResponse),
    "GetEpochs": ("unary_unary", pb.EpochsRequest, pb.EpochsResponse),
}


def run_command(*arguments):
    process = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120)
    assert process.returncode == 0, process.stderr
    return process.stdout


class LocalGroup:
    def __init__(self, directory, base_port, *init_options, replica_count=4):
        self.directory = directory / "group"
        self.group_file = self.directory / "group.toml"
        self.base_port = base_port
        self.processes = {}
        self.run_command = run_command
        options = ["--replicas", replica_count, "--output-directory", self.directory, "--base-port", self.base_port]
        run_command("init", *options, *init_options)

    def get_config_path(self, replica):
        return self.directory / f"replica-{replica}/config.toml"

    def start_replicas(self, replicas=range(4)):
        for replica in replicas:
            command = [BINARY, "run", "--config", self.get_config_path(replica)]
            self.processes[replica] = subprocess.Popen(command)
        deadline = time.monotonic() + 60
        while not all(self.is_listening(replica) for replica in replicas):
            assert time.monotonic() < deadline, f"replicas {replicas} do not listen"
            time.sleep(0.05)

    def wait_until_ready(self):
        deadline = time.monotonic() + 60
        while subprocess.run([BINARY, "status", "--group", self.group_file], capture_output=True).returncode:
            assert time.monotonic() < deadline, "no quorum is ready"
            time.sleep(0.05)

    def start_next_epoch(self, parameter="block_interval_ms=20"):
        self.wait_until_ready()
        options = ["--json", "--config", self.get_config_path(0), "--parameter", parameter]
        proposal_id = json.loads(run_command("member", "propose", *options))["id"]
        for replica in (1, 2):
            run_command("member", "approve", "--config", self.get_config_path(replica), proposal_id)

    def is_listening(self, replica):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.base_port + replica)) == 0

    def kill_replica(self, replica):
        process = self.processes.pop(replica)
        process.kill()
        process.wait()

    def kill_replicas(self):
        for replica in list(self.processes):
            self.kill_replica(replica)


@pytest.fixture(scope="session")
def vectors():
    return json.loads((REPOSITORY / "docs/test-vectors.json").read_text())


@pytest.fixture(autouse=True)
def rank_replicas_by_id(monkeypatch):
    monkeypatch.setattr("stockade_client.connections.random.sample", lambda population, _: list(population))


@pytest.fixture
def create_group(tmp_path):
    with ExitStack() as stack:

        def create_group(*init_options, replica_count=4):
            group = LocalGroup(
                tmp_path, stack.enter_context(reserve_base_port()), *init_options, replica_count=replica_count
            )
            stack.callback(group.kill_replicas)
            return group

        yield create_group


@pytest.fixture(scope="session")
def shared_group(tmp_path_factory):
    """A running group whose log has at least 50 messages."""
    with reserve_base_port() as base_port:
        group = LocalGroup(tmp_path_factory.mktemp("shared"), base_port)
        try:
            group.start_replicas()
            with Client(group.group_file) as client:
                client.submit_messages(b"initial %d" % number for number in range(50))
            yield group
        finally:
            group.kill_replicas()


@pytest.fixture
def client(shared_group):
    with Client(shared_group.group_file) as client:
        yield client


@pytest.fixture
def create_mocked_client(shared_group):
    """Return a client whose `replicas` are mocks. `handlers` is by method, or by replica and then by method.

    Each handler gets (forward, request, context).
    """
    calls = []

    def create_handler(channel, name, handle_call, is_streamed):
        call_type, request_type, response_type = METHODS[name]
        forward = getattr(channel, call_type)(
            f"/{SERVICE}/{name}", request_type.SerializeToString, response_type.FromString
        )

        def handle_request(request, context):
            if handle_call is None:
                return forward(request)
            calls.append(name)
            return handle_call(forward, request, context)

        create_method_handler = getattr(grpc, f"{'unary_stream' if is_streamed else call_type}_rpc_method_handler")
        return create_method_handler(handle_request, request_type.FromString, response_type.SerializeToString)

    with ExitStack() as stack:

        def create_mocked_client(handlers, replicas=(0,), group=shared_group, streamed_methods=(), **options):
            addresses = {}
            for replica in replicas:
                channel = stack.enter_context(grpc.insecure_channel(f"127.0.0.1:{group.base_port + replica}"))
                replica_handlers = handlers.get(replica, handlers)
                methods = {
                    name: create_handler(channel, name, replica_handlers.get(name), name in streamed_methods)
                    for name in METHODS
                }
                server = grpc.server(ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler(SERVICE, methods)])
                addresses[replica] = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
                server.start()
                stack.callback(server.stop, None)
            client = Client(group.group_file, ClientOptions(api_addresses=addresses, **options))
            return stack.enter_context(client)

        yield create_mocked_client
    assert calls, "the client never called a mocked method"
