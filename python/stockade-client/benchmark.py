"""Times the client's calls against a running group with at least 10,000 messages: `python benchmark.py GROUP_FILE`.

With `--results`, it times the reads of proven results instead. Their service must have applied those messages.
With `--submissions`, it times submissions, and needs no history.
"""

import random
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from itertools import islice

from stockade_client import Client

DURATION_S = 0.7
HISTORY_LENGTH = 10_000


def time_calls(name: str, message_count: int, call: Callable[[], object]) -> None:
    """Repeat `call`, which handles `message_count` messages, and print its median latency and its CPU time."""
    latencies_s: list[float] = []
    started_cpu_s = time.process_time()
    while sum(latencies_s) < DURATION_S:
        called_at = time.perf_counter()
        call()
        latencies_s.append(time.perf_counter() - called_at)
    total_count = message_count * len(latencies_s)
    rate, cpu_us = total_count / sum(latencies_s), 1e6 * (time.process_time() - started_cpu_s) / total_count
    p50_ms = 1000 * statistics.median(latencies_s)
    print(f"{name:<32} {rate:>9.0f} messages/s  p50 {p50_ms:>8.2f} ms  CPU {cpu_us:>8.1f} us/message")


def replay_history(client: Client, results: bool = False) -> None:
    with client.subscribe(0, results=results) as subscription:
        list(islice(subscription, HISTORY_LENGTH))


def run_benchmark(client: Client) -> None:
    saved_message = client.create_message(random.randbytes(512))
    client.submit_message(saved_message)
    time_calls("lookup", 1, lambda: client.lookup_message(saved_message))
    time_calls("read of 1", 1, lambda: client.read_messages(random.randrange(HISTORY_LENGTH), 1))
    time_calls("read of 1000", 1000, lambda: client.read_messages(random.randrange(HISTORY_LENGTH - 1000), 1000))
    time_calls("replay", HISTORY_LENGTH, lambda: replay_history(client))


def run_submission_benchmark(client: Client) -> None:
    for payload_bytes, message_count in [(1, 50_000), (3_000, 10_000), (40_000, 500), (300_000, 60), (2 << 20, 10)]:
        payload = random.randbytes(payload_bytes)
        time_calls(f"submit of {payload_bytes} B", 1, partial(client.submit_message, payload))
        submit_all = partial(client.submit_messages, [payload] * message_count)
        time_calls(f"submit of {message_count} x {payload_bytes} B", message_count, submit_all)


def run_result_benchmark(client: Client) -> None:
    indexes = range(HISTORY_LENGTH)
    time_calls("result of 1", 1, lambda: client.wait_for_result(random.choice(indexes)))
    time_calls("results in order", HISTORY_LENGTH, lambda: [client.wait_for_result(index) for index in indexes])
    time_calls("results in one call", HISTORY_LENGTH, lambda: client.wait_for_proven_results(indexes))
    time_calls("replay with results", HISTORY_LENGTH, lambda: replay_history(client, results=True))


if __name__ == "__main__":
    with Client(sys.argv[1]) as benchmark_client:
        benchmarks = {"--results": run_result_benchmark, "--submissions": run_submission_benchmark}
        benchmarks.get(sys.argv[-1], run_benchmark)(benchmark_client)
