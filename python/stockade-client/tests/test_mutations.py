"""One member alters a random field of each reply, and signs it. Every call still returns the true answer."""

import os
import random

import pytest
from conftest import METHODS
from test_results import create_result_handler, read_keys

from stockade_client import Client

SEED_COUNT = int(os.environ.get("STOCKADE_MUTATION_SEEDS", 20))


def mutate_value(value, rng):
    if isinstance(value, bytes):
        start, fill = rng.randrange(len(value) + 1), rng.choice([b"\xff", b"\x00", rng.randbytes(1)])
        end = min(start + rng.choice([1, 4, 8]), len(value))
        filled = value[:start] + fill * (end - start) + value[end:]
        return rng.choice([value[:start], value * 2, filled, filled, filled])
    if isinstance(value, bool | str):
        return type(value)()
    return rng.choice([0, value + 1, max(value - 1, 0), 2**31 - 1])


def mutate_message(message, rng):
    if not (fields := message.ListFields()):
        return message
    field, value = rng.choice(fields)
    if field.is_repeated and rng.random() < 0.3:
        value.extend(list(value) * rng.choice([1, 100]))
    elif field.is_repeated and rng.random() < 0.3:
        del value[rng.randrange(len(value))]
    elif field.message_type:
        mutate_message(rng.choice(value) if field.is_repeated else value, rng)
    elif field.is_repeated:
        value[index] = mutate_value(value[index := rng.randrange(len(value))], rng)
    else:
        setattr(message, field.name, mutate_value(value, rng))
    return message


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_mutated_replies_of_one_member_change_no_answer(shared_group, client, create_mocked_client):
    def create_handler(name):
        def handle_call(forward, request, context):
            response = handle_results(forward, request, context) if name == "GetResults" else forward(request)
            rng = random.Random(f"{seed} {name}")
            if METHODS[name][0] == "unary_unary":
                return mutate_message(response, rng)
            context.add_callback(response.cancel)
            return (mutate_message(item, rng) for item in response)

        return handle_call

    handle_results = create_result_handler(client.group.group_id, read_keys(shared_group, (1, 2, 3)), b"true")
    handlers = {0: {name: create_handler(name) for name in METHODS}, 1: {"GetResults": handle_results}}
    options = create_mocked_client(handlers, (0, 1))._connections.options
    log, saved = client.read_messages(0, 20), client.create_message(b"saved")
    receipt = client.submit_message(saved)

    def read_subscription(reader):
        with reader.subscribe() as subscription:
            return [next(subscription) for _ in log]

    for seed in range(SEED_COUNT):
        for name, make_call, expected in [
            ("submit", lambda reader: reader.submit_message(saved), receipt),
            ("lookup", lambda reader: reader.lookup_message(saved), receipt),
            ("read", lambda reader: reader.read_messages(0, 20), log),
            ("subscribe", read_subscription, log),
            ("results", lambda reader: [item.result for item in reader.wait_for_proven_results([3, 5])], [b"true"] * 2),
        ]:
            # A new client asks the first member first.
            with Client(shared_group.group_file, options) as reader:
                assert make_call(reader) == expected, f"{name}, seed={seed}"
        with Client(shared_group.group_file, options) as writer:
            receipts = writer.submit_messages([b"first", b"second"])
        assert [client.read_messages(item.index, 1)[0].message_id for item in receipts] == [
            item.message_id for item in receipts
        ], f"stream, seed={seed}"
