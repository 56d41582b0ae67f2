"""`stockade load`, both libraries and a JSON client work through nginx.conf while the replicas restart."""

import base64
import json
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection
from itertools import count, takewhile
from pathlib import Path

import pytest
from stockade_client import Client
from stockade_test_support import (
    BINARY,
    Launcher,
    run_command,
    send_request,
    wait_until,
)

# The replicas listen this far above their api_address, and the JSON address follows them.
REPLICA_PORT_OFFSET = 8
JSON_REPLICA = 4
LOAD_DURATION_S = 30


def get_port(group, replica):
    return group.base_port + REPLICA_PORT_OFFSET + replica


@contextmanager
def run_nginx(group):
    def replace_port(match):
        is_replica, replica = match[1] == "1", int(match[2])
        return f"127.0.0.1:{get_port(group, replica) if is_replica else group.base_port + replica}"

    text = re.sub(
        r"127\.0\.0\.1:7([01])0(\d)",
        replace_port,
        Path(__file__).with_name("nginx.conf").read_text(),
    )
    temporary_paths = "".join(
        f"{name}_temp_path {name};"
        for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    text = text.replace("worker_processes auto", "worker_processes 2").replace(
        "http {", "http {" + temporary_paths
    )
    (group.directory / "nginx.conf").write_text(text)
    options = [
        "-p",
        group.directory,
        "-c",
        "nginx.conf",
        "-e",
        "nginx.log",
        "-g",
        "daemon off; pid nginx.pid;",
    ]
    with subprocess.Popen(["nginx", *options]) as process:
        try:
            wait_until(
                "nginx forwards",
                lambda: (
                    send_request(get_port(group, JSON_REPLICA), "/readyz")[0] == 200
                ),
            )
            yield process
        finally:
            process.terminate()


def wait_until_ready(group):
    wait_until(
        "all are ready",
        lambda: all(
            send_request(get_port(group, item), "/readyz")[0] == 200
            for item in range(4)
        ),
    )


@pytest.fixture
def group():
    with Launcher("--set", 'api.trusted_proxies=["127.0.0.1"]') as group:
        for replica in range(4):
            path, address = (
                group.get_config_path(replica),
                f"127.0.0.1:{get_port(group, replica)}",
            )
            path.write_text(
                re.sub(
                    r"(?m)^api_listen_address.*$",
                    f'api_listen_address = "{address}"',
                    path.read_text(),
                )
            )
            group.start_replica(replica)
        wait_until_ready(group)
        yield group


def submit_with_python(group, stop):
    """Return the receipts, each with its payload."""
    receipts = []
    with Client(group.group_file) as client:
        for number in takewhile(lambda _: not stop.wait(0.05), count()):
            payloads = [b"python %d %d" % (number, index) for index in range(20)]
            receipts += zip(client.submit_messages(payloads), payloads, strict=True)
            payload = b"python %d " % number + bytes(
                2_000_000 if number % 40 == 0 else 0
            )
            receipts.append((client.submit_message(payload), payload))
    return [(receipt.index, payload) for receipt, payload in receipts]


def submit_with_json(group, stop):
    """Retry as docs/proxies.md says. Return the indexes, each with its payload."""
    receipts = []
    for number in takewhile(lambda _: not stop.wait(0.02), count()):
        payload, expires_at_ms = b"json %d" % number, int(1000 * time.time()) + 60_000
        body = {
            "payload": base64.b64encode(payload).decode(),
            "nonce": "",
            "expires_at_ms": expires_at_ms,
        }
        while (
            reply := send_request(get_port(group, JSON_REPLICA), "/v1/messages", body)
        )[0] != 200:
            assert reply[0] in (429, 502, 503, 504), reply
            time.sleep(0.05)
        receipts.append((reply[1]["index"], payload))
    return receipts


def subscribe_with_python(group, end_index):
    """Return the payloads of the log, up to the value that `end_index` gets."""
    payloads = []
    with Client(group.group_file) as client, client.subscribe() as subscription:
        while not end_index or len(payloads) < end_index[0]:
            for message in subscription.receive_messages(0.2):
                assert message.index == len(payloads)
                payloads.append(message.payload)
    return payloads


def restart_replicas(group, nginx):
    for replica, signal_number in zip(
        range(4), [signal.SIGTERM, signal.SIGKILL] * 2, strict=True
    ):
        time.sleep(2)
        group.processes["replica", replica].send_signal(signal_number)
        group.processes["replica", replica].wait()
        time.sleep(1)
        group.start_replica(replica)
        wait_until_ready(group)
    nginx.send_signal(signal.SIGHUP)


def test_every_message_is_saved_once_while_replicas_restart_and_nginx_reloads(group):
    stop, end_index = threading.Event(), []
    load_options = [
        "--group",
        group.group_file,
        "--json",
        "--rate",
        300,
        "--duration-s",
        LOAD_DURATION_S,
    ]
    with run_nginx(group) as nginx, ThreadPoolExecutor(4) as executor:
        try:
            load = executor.submit(run_command, "load", *load_options)
            writers = [
                executor.submit(submit, group, stop)
                for submit in (submit_with_python, submit_with_json)
            ]
            subscriber = executor.submit(subscribe_with_python, group, end_index)
            restart_replicas(group, nginx)
            report = json.loads(load.result())
            stop.set()
            receipts = [receipt for writer in writers for receipt in writer.result()]
            end_index.append(report["saved_count"] + len(receipts))
        finally:
            stop.set()
            end_index.append(0)
        payloads = subscriber.result()
        print(f"load: {report}; other receipts: {len(receipts)}")
        assert report["saved_count"] == report["offered_count"], report
        assert all(payloads[index] == payload for index, payload in receipts)
        assert (
            json.loads(
                run_command("submit", "--group", group.group_file, "--json", "last")
            )["index"]
            == end_index[0]
        )
        assert run_command("status", "--group", group.group_file).startswith("HEALTHY")
        command = [
            BINARY,
            "subscribe",
            "--group",
            group.group_file,
            "--json",
            "--from-index",
            "0",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            indexes = [json.loads(process.stdout.readline())["index"] for _ in payloads]
            process.kill()
        assert indexes == list(range(len(payloads)))


def test_replica_tells_the_clients_behind_nginx_apart(group):
    def list_writers():
        statuses = [
            send_request(get_port(group, replica), "/v1/status")[1]
            for replica in range(4)
        ]
        return {
            writer["client"]
            for status in statuses
            for writer in status["heaviest_writers"]
        }

    with run_nginx(group):
        connection = HTTPConnection(
            "127.0.0.1", get_port(group, JSON_REPLICA), source_address=("127.0.0.9", 0)
        )
        body = json.dumps({"payload": base64.b64encode(bytes(2 << 20)).decode()})
        connection.request(
            "POST", "/v1/messages", body, {"X-Forwarded-For": "192.0.2.1"}
        )
        assert connection.getresponse().status == 200
        wait_until("a writer is listed", list_writers)
        assert list_writers() == {"127.0.0.9"}


def test_reads_that_end_as_unavailable_disable_no_replica(group):
    """Every replica answers /readyz with 503 while it has no quorum, and /v1/status with 200."""
    with run_nginx(group):
        for replica in (2, 3):
            group.processes["replica", replica].kill()
        wait_until(
            "the quorum is lost",
            lambda: all(
                send_request(get_port(group, replica), "/readyz")[0] == 503
                for replica in (0, 1)
            ),
        )
        for _ in range(20):
            assert send_request(get_port(group, JSON_REPLICA), "/readyz")[0] != 200
            assert send_request(get_port(group, JSON_REPLICA), "/v1/status")[0] == 200


def test_read_that_one_replica_cannot_answer_is_repeated_at_another(group):
    with run_nginx(group):
        run_command("drain", "--config", group.get_config_path(3))
        assert send_request(get_port(group, 3), "/readyz")[0] == 503
        for _ in range(20):
            wait_until(
                "the others are ready",
                lambda: send_request(get_port(group, 0), "/readyz")[0] == 200,
            )
            assert send_request(get_port(group, JSON_REPLICA), "/readyz")[0] == 200


def test_status_names_the_proxy_error_of_a_dead_replica(group):
    with run_nginx(group):
        group.kill_process("replica", 3)
        wait_until(
            "status names the HTTP status",
            lambda: (
                "HTTP status 502 Bad Gateway instead of gRPC"
                in subprocess.run(
                    [BINARY, "status", "--group", group.group_file],
                    capture_output=True,
                    text=True,
                    check=False,
                ).stdout
            ),
        )
