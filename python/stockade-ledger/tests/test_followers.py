"""Followers of a ledger, while one member's service gives false results."""

import base64
import json

from stockade_client import Client, ClientOptions
from stockade_test_support import BINARY, wait_until
from test_ledger import Group, group  # noqa: F401

from stockade_ledger.ledger import SUPPLY

ARCHIVE, EDGE = 8, 9


def start_follower(group: Group, follower: int, *options: str) -> str:  # noqa: F811
    address = f"127.0.0.1:{group.base_port + follower}"
    group.get_path(follower, "").mkdir(exist_ok=True)
    command = [BINARY, "follow", "--group", group.group_file, "--data-directory", "data", "--listen", address]
    group.launch_process("follower", follower, *command, *options)
    group.wait_for_status(follower, is_ready=True)
    return address


def read_result(group: Group, follower: int, index: int) -> bytes:  # noqa: F811
    """Return the follower's result once `stockade verify` accepts it, which needs a proof with current keys."""

    def read_verified_result() -> bytes | None:
        status, reply = group.call_api(follower, f"/v1/results/{index}")
        if status != 200:
            return None
        (group.directory / "result.json").write_text(json.dumps(reply))
        assert group.run_stockade("verify result.json"), reply
        return base64.b64decode(reply["result"])

    return wait_until(f"follower {follower} has result {index}", read_verified_result)


def test_followers_serve_the_proven_results_also_after_key_rotations(group):  # noqa: F811
    alice, bob = (group.run_ledger(f"keygen --key-file {name}.key").stdout.strip() for name in ("alice", "bob"))
    for replica in range(4):
        group.start_replica(replica)
        group.start_service(replica, bob if replica == 3 else alice)
    archive_address = start_follower(group, ARCHIVE)
    group.get_path(EDGE, "").mkdir()
    group.get_path(EDGE, "config.toml").write_text('service.socket_path = "service.sock"')
    group.start_service(EDGE, alice)
    edge_address = start_follower(group, EDGE, "--config", "config.toml", "--upstream", archive_address)

    transfer = f"transfer --group group.toml --key-file alice.key --to {bob} --amount {SUPPLY - 1}"
    assert group.run_ledger("activate --group group.toml --key-file alice.key").stdout == "activated\n"
    assert group.run_ledger(transfer).stdout == "sequence 0 at index 1: accepted\n"
    assert [read_result(group, follower, 1) for follower in (ARCHIVE, EDGE)] == [b"accepted"] * 2
    options = ClientOptions(followers=[archive_address, edge_address])
    with Client(group.group_file, options) as client, client.subscribe(1, results=True) as subscription:
        assert next(subscription).result == b"accepted"
        assert subscription._stream.replica >= 128

    group.kill_process("service", 3)
    group.start_service(3, alice, database="reset.db")
    for replica in range(3):
        group.rotate_key(replica)
    epoch = group.read_api(0, "/v1/status")["epoch"]
    for follower in (ARCHIVE, EDGE):
        group.wait_for_status(follower, epoch=epoch, is_ready=True)
        assert read_result(group, follower, 1) == b"accepted"
