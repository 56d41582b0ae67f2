"""An attached service whose state is a hash chain of message ids. It runs in the replica's directory.

Usage: service.py PADDING_BYTES STORE_INTERVAL_BLOCKS REPEATABLE_BLOCK_COUNT

It rejects a payload with the prefix `once:` that it has already applied, like a sequence number check. It stores its
state every STORE_INTERVAL_BLOCKS, so a restart makes the replica replay. Each result and each answer to a query
contains the chain, so one wrong input changes all later ones. It prints each call for the checker.
"""

import concurrent.futures
import hashlib
import json
import os
import pathlib
import pickle
import struct
import sys
import threading
import time

import grpc

from protobuf import Fields, encode_fields
from service_model import advance_chain, compute_result

state, recent_responses = {"height": 0, "count": 0, "chain": "00" * 32, "once": []}, {}
if os.path.exists("service.state"):
    state, recent_responses = pickle.loads(pathlib.Path("service.state").read_bytes())
state_lock = threading.Lock()
padding_bytes, store_interval_blocks, repeatable_block_count = map(int, sys.argv[1:])
# A killed process may have left a partial line.
os.write(sys.stdout.fileno(), b"\n")


def record_call(**fields):
    os.write(sys.stdout.fileno(), json.dumps({"time": time.monotonic(), **fields}).encode() + b"\n")


def encode_snapshot(value):
    encoding = json.dumps(value, sort_keys=True).encode() + b"\n"
    return encoding + hashlib.shake_128(encoding).digest(padding_bytes)


def get_applied_height(_request, _context):
    with state_lock:
        return encode_fields((1, state["height"]), (3, len(recent_responses)), (5, 1), (5, 2))


def store_state():
    with open("service.state.new", "wb") as file:
        pickle.dump((state, recent_responses), file)
    os.rename("service.state.new", "service.state")


def query_state(request, _context):
    if Fields(request).get_bytes(1) != b"state":
        return encode_fields((2, b"unknown query"))
    with state_lock:
        return encode_fields((1, struct.pack("<QQ", state["height"], state["count"]) + bytes.fromhex(state["chain"])))


def apply_block(request, context):
    with state_lock:
        return apply_next_block(request, context)


def apply_next_block(request, context):
    global state
    block, results = Fields(request), []
    if block.get_integer(1) in recent_responses:
        record_call(call="repeat", height=block.get_integer(1), previous_height=state["height"])
        return recent_responses[block.get_integer(1)]
    if block.get_integer(1) != state["height"] + 1:
        record_call(call="refuse", height=block.get_integer(1), previous_height=state["height"])
        context.abort(
            grpc.StatusCode.FAILED_PRECONDITION, f"height {block.get_integer(1)} does not follow {state['height']}"
        )
    messages, chain, once = [Fields(item) for item in block.get(4, [])], bytes.fromhex(state["chain"]), state["once"]
    for message in messages:
        chain = advance_chain(chain, message.get_bytes(1))
        results.append(compute_result(state["count"] + len(results), message.get_bytes(1), chain))
        if message.get_bytes(2).startswith(b"once:"):
            once = [*once[-999:], message.get_bytes(2).decode()]
    record_call(
        call="apply",
        height=block.get_integer(1),
        first_index=block.get_integer(3),
        chain=chain.hex(),
        previous_height=state["height"],
        previous_count=state["count"],
        timestamp_ms=block.get_integer(2),
        ids=[message.get_bytes(1).hex() for message in messages],
        service_version=block.get_integer(5),
        epoch=block.get_integer(6),
        entry_replicas=[message.get_integer(5) for message in messages],
        members_digest=hashlib.sha256(
            b"".join(bytes([member.get_integer(1)]) + member.get_bytes(2) for member in map(Fields, block.get(7, [])))
        ).hexdigest()[:16],
    )
    state = {
        "height": block.get_integer(1),
        "count": state["count"] + len(messages),
        "chain": chain.hex(),
        "once": once,
    }
    response = recent_responses[state["height"]] = encode_fields(*((1, result) for result in results), (2, chain))
    recent_responses.pop(state["height"] - repeatable_block_count, None)
    if state["height"] % store_interval_blocks == 0:
        store_state()
    return response


def create_snapshot(request, _context):
    record_call(call="snapshot", height=Fields(request).get_integer(1), previous_height=state["height"])
    encoding = encode_snapshot(state)
    for offset in range(0, len(encoding), 1 << 20):
        yield encode_fields((1, encoding[offset : offset + (1 << 20)]))


def restore_snapshot(requests, context):
    global state
    parts = [Fields(request) for request in requests]
    encoding = b"".join(part.get_bytes(3) for part in parts)
    if not parts or len(encoding) != parts[0].get_integer(2):
        context.abort(grpc.StatusCode.DATA_LOSS, "the stream is shorter than size_bytes")
    try:
        restored = json.loads(encoding.split(b"\n")[0])
        is_intact = encode_snapshot(restored) == encoding and restored["height"] == parts[0].get_integer(1)
    except ValueError:
        restored, is_intact = state, False
    record_call(
        call="restore",
        height=restored["height"],
        chain=restored["chain"],
        is_intact=is_intact,
        previous_height=state["height"],
    )
    with state_lock:
        state = restored
        recent_responses.clear()
        store_state()
    return b""


def admit_messages(request, _context):
    payloads = [Fields(item).get_bytes(2) for item in Fields(request).get(1, [])]
    rejected = [
        index
        for index, payload in enumerate(payloads)
        if payload.startswith(b"once:") and payload.decode() in state["once"]
    ]
    return encode_fields(*((1, encode_fields((1, index), (2, b"already applied"))) for index in rejected))


server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), options=[("grpc.max_receive_message_length", -1)])
server.add_generic_rpc_handlers(
    [
        grpc.method_handlers_generic_handler(
            "stockade.v1.Application",
            {
                "GetAppliedHeight": grpc.unary_unary_rpc_method_handler(get_applied_height),
                "ApplyBlock": grpc.unary_unary_rpc_method_handler(apply_block),
                "QueryState": grpc.unary_unary_rpc_method_handler(query_state),
                "CreateSnapshot": grpc.unary_stream_rpc_method_handler(create_snapshot),
                "RestoreSnapshot": grpc.stream_unary_rpc_method_handler(restore_snapshot),
                "AdmitMessages": grpc.unary_unary_rpc_method_handler(admit_messages),
            },
        )
    ]
)
server.add_insecure_port("unix:service.sock")
server.start()
server.wait_for_termination()
