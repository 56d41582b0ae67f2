"""Calls the Python library from several threads, and prints each call and its outcome as a line of JSON.

Usage: library_client.py GROUP_PATH SEED [FOLLOWER_ADDRESS...]
"""

import hashlib
import json
import os
import random
import struct
import sys
import threading
import time
import traceback

from stockade_client import BatchError, Client, ClientOptions, Message, StockadeError

group_path, seed, *followers = sys.argv[1:]
lock, saved, created = threading.Lock(), [], []
clients = [
    Client(group_path, ClientOptions(followers=followers, timeout_s=20, lifetime_s=10)),
    Client(group_path, ClientOptions(retries_busy=False, timeout_s=20, lifetime_s=10)),
]


def hash_result(result):
    return None if result is None else hashlib.sha256(result).hexdigest()[:12]


def record_call(kind, function, **fields):
    fields.update(kind=kind, started_at=time.monotonic())
    try:
        fields.update(function())
    except StockadeError as error:
        fields.update(error=type(error).__name__, text=str(error)[:900])
    except Exception:
        fields.update(error="UNDOCUMENTED", text=traceback.format_exc()[-900:])
    with lock:
        print(json.dumps({**fields, "ended_at": time.monotonic()}), flush=True)
    return fields


def describe_messages(messages):
    return {"messages": [[item.index, item.message_id.hex(), hash_result(item.result)] for item in messages]}


def run_call(client, generator):
    def get_id(message):
        return message.compute_id(client.group.group_id).hex()

    operation = generator.choice(
        [
            "submit",
            "submit",
            "batch",
            "retry",
            "lookup",
            "lookup",
            "read",
            "result",
            "result",
            "results",
            "quorum_result",
            "query",
        ]
    )
    if operation == "submit" or not saved:
        message = client.create_message(os.urandom(generator.choice([0, 100, 100, 100, 40000])))
        if generator.random() < 0.3:
            message = Message(message.payload, message.nonce, int(1000 * time.time()) + generator.randrange(-50, 300))

        def submit_message():
            saved.append((message, receipt := client.submit_message(message)))
            return {"index": receipt.index}

        record_call("submit", submit_message, id=get_id(message))
        created.append(message)
        return
    message, receipt = generator.choice(saved[-generator.choice([1, 20, len(saved)]) :])
    if operation == "batch":
        messages = [client.create_message(os.urandom(20)) for _ in range(generator.randrange(1, 20))]

        def submit_batch():
            try:
                results = client.submit_messages(messages + messages[:1])
            except BatchError as error:
                results = error.results
            return {
                "outcomes": [
                    [get_id(item), type(result).__name__ if isinstance(result, Exception) else result.index]
                    for item, result in zip(messages + messages[:1], results, strict=True)
                ]
            }

        record_call("batch", submit_batch)
    elif operation == "retry":
        record_call("retry", lambda: {"index": client.submit_message(message).index}, id=get_id(message))
    elif operation == "lookup":
        message = generator.choice([message, generator.choice(created or [message])])
        record_call(
            "lookup", lambda: {"index": (found := client.lookup_message(message)) and found.index}, id=get_id(message)
        )
    elif operation == "read":
        limit, has_results = generator.choice([1, 30, 300]), generator.random() < 0.5
        record_call(
            "read",
            lambda: describe_messages(client.read_messages(receipt.index, limit, results=has_results)),
            from_index=receipt.index,
            limit=limit,
            has_results=has_results,
        )
    elif operation in ("result", "quorum_result"):

        def read_result():
            needs_quorum = operation == "quorum_result"
            proven = client.wait_for_proven_result(
                generator.choice([receipt, receipt.index]), needs_quorum=needs_quorum
            )
            return describe_messages([proven])

        record_call(operation, read_result, from_index=receipt.index, has_results=True)
    elif operation == "results":
        receipts = [item[1] for item in generator.choices(saved, k=8)]
        record_call("results", lambda: describe_messages(client.wait_for_proven_results(receipts)), has_results=True)
    else:

        def query_state():
            answer = client.query_service(b"state")
            return {"count": struct.unpack("<QQ", answer.result[:16])[1], "chain": answer.result[16:].hex()}

        record_call("query", query_state)


def run_worker(number):
    generator = random.Random(f"{seed} {number}")
    while True:
        run_call(clients[number % 2], generator)
        time.sleep(generator.expovariate(4))


def run_subscriber(number):
    index = 0
    while True:
        with clients[number].subscribe(index, results=not number) as subscription:
            while "error" not in (
                fields := record_call(
                    "subscription",
                    lambda: describe_messages(subscription.receive_messages()),
                    from_index=index,
                    has_results=not number,
                    subscriber=number,
                )
            ):
                index += len(fields["messages"])
                time.sleep(0.1)
        time.sleep(1)
        if fields["error"] == "PrunedError" and saved:
            index = saved[-1][1].index


for target, count in [(run_worker, 8), (run_subscriber, 2)]:
    for number in range(count):
        threading.Thread(target=target, args=(number,)).start()
