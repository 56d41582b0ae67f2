"""Real replica processes, and mock replicas that forward to them and alter the answers. All listen on loopback."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import grpc
import pytest
from nacl.signing import SigningKey
from stockade_test_support import BINARY, REPOSITORY, Launcher, run_command, wait_until

from stockade_client import Client, ClientOptions, Group, Message
from stockade_client import stockade_pb2 as pb
from stockade_client.signed_answers import SIGNED_METHODS, encode_statement, hash_body, hash_expired_ids

READY_TIMEOUT_S = 60
# The client waits for the member that it asks first, also on a loaded machine.
LONG_TIMEOUTS = {"hedge_delay_s": 60, "stall_timeout_s": 60, "timeout_s": 120}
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
    "GetPinnedDigests": ("unary_unary", pb.BlockRequest, pb.PinnedDigests),
    "GetResults": ("unary_unary", pb.ResultsRequest, pb.ResultsResponse),
    "Query": ("unary_unary", pb.QueryRequest, pb.QueryResponse),
    "GetEpochs": ("unary_unary", pb.EpochsRequest, pb.EpochsResponse),
}


class LocalGroup(Launcher):
    run_command = staticmethod(run_command)

    def start_replicas(self, replicas=range(4)):
        for replica in replicas:
            self.start_replica(replica)
        wait_until(f"replicas {replicas} listen", lambda: all(map(self.is_listening, replicas)), READY_TIMEOUT_S)

    def wait_until_ready(self):
        command = [BINARY, "status", "--group", self.group_file]
        wait_until(
            "a quorum is ready", lambda: subprocess.run(command, capture_output=True).returncode == 0, READY_TIMEOUT_S
        )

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
        self.kill_process("replica", replica)

    def kill_replicas(self):
        self.kill_processes()


def is_ready(client, replica):
    return client._connections.call_method(replica, "GetStatus", pb.StatusRequest(), pb.StatusResponse, 60).is_ready


@pytest.fixture(scope="session")
def vectors():
    return json.loads((REPOSITORY / "docs/test-vectors.json").read_text())


@pytest.fixture(autouse=True)
def rank_replicas_by_id(monkeypatch):
    monkeypatch.setattr("stockade_client.connections.random.sample", lambda population, _: list(population))


@pytest.fixture
def create_group():
    with ExitStack() as stack:
        yield lambda *init_options, **options: stack.enter_context(LocalGroup(*init_options, **options))


@pytest.fixture(scope="session")
def shared_group():
    """A running group whose log has at least 50 messages."""
    with LocalGroup() as group:
        group.start_replicas()
        with Client(group.group_file) as client:
            wait_until(
                "every replica is ready", lambda: all(is_ready(client, item) for item in range(4)), READY_TIMEOUT_S
            )
            client.submit_messages(b"initial %d" % number for number in range(50))
        yield group


@pytest.fixture
def client(shared_group):
    with Client(shared_group.group_file) as client:
        yield client


def add_signatures(handle_request, name, group, replica):
    """Return a handler that signs like the member. A unary one gets the request's bytes."""
    group_id = Group.read_file(group.group_file).group_id

    def sign_statement(context, digests, error_code):
        text = (group.directory / f"replica-{replica}/replica.key").read_text()
        nonce = bytes.fromhex(dict(context.invocation_metadata()).get("stockade-nonce", ""))
        statement = encode_statement(group_id, nonce, name, digests, error_code)
        return SigningKey(bytes.fromhex(text.strip()[-64:])).sign(statement).signature

    def handle_unary_call(encoding, context):
        try:
            response = handle_request(METHODS[name][1].FromString(encoding), context)
        except Exception:
            trailers = dict(context.trailing_metadata() or ())
            if code := trailers.get("stockade-error-code"):
                signature = sign_statement(context, hash_body(encoding) + hash_body(None), code)
                context.set_trailing_metadata([*trailers.items(), ("stockade-signature", signature.hex())])
            raise
        if isinstance(response, METHODS[name][2]):
            signature = sign_statement(context, hash_body(encoding) + hash_body(response.SerializeToString()), "")
            context.send_initial_metadata([("stockade-signature", signature.hex())])
        return response

    def handle_stream(requests, context):
        def record_batch(batch):
            submissions.update((item.tag, item) for item in batch.submissions)
            return batch

        submissions = {}
        for batch in handle_request(map(record_batch, requests), context):
            for refusal in (item for item in batch.refusals if item.code == pb.ERROR_CODE_EXPIRED):
                expired = [submissions[tag] for tag in refusal.tags]
                ids = [Message(item.payload, item.nonce, item.expires_at_ms).compute_id(group_id) for item in expired]
                refusal.signature = sign_statement(context, hash_expired_ids(ids), "expired")
            yield batch

    return handle_stream if name == "SubmitStream" else handle_unary_call


@pytest.fixture
def create_mocked_client(shared_group):
    """Return a client whose `replicas` are mocks. `handlers` is by method, or by replica and then by method.

    Each handler gets (forward, request, context). Without `has_keys`, the mocks are the network, and sign nothing.
    """
    calls = []

    def create_handler(channel, name, handle_call, is_streamed, signer):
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
        decode_request = request_type.FromString
        if signer and (name in SIGNED_METHODS or name == "SubmitStream"):
            handle_request = add_signatures(handle_request, name, *signer)
            decode_request = decode_request if name == "SubmitStream" else None
        return create_method_handler(handle_request, decode_request, response_type.SerializeToString)

    with ExitStack() as stack:

        def create_mocked_client(
            handlers, replicas=(0,), group=shared_group, streamed_methods=(), has_keys=True, **options
        ):
            addresses = {}
            for replica in replicas:
                channel = stack.enter_context(grpc.insecure_channel(f"127.0.0.1:{group.base_port + replica}"))
                replica_handlers = handlers.get(replica, handlers)
                methods = {
                    name: create_handler(
                        channel,
                        name,
                        replica_handlers.get(name),
                        name in streamed_methods,
                        has_keys and (group, replica),
                    )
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
