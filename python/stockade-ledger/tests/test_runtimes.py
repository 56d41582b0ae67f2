"""Services with equal rows, but different SQLite versions or initial objects, stop answering."""

import sys

from stockade_test_support import wait_until
from test_ledger import group  # noqa: F401

OTHER_VERSION_PROGRAM = "import sqlite3; from stockade_ledger import cli; sqlite3.sqlite_version = '9.0.0'; cli.main()"


def test_service_with_another_sqlite_version_is_diverged_until_a_quorum_has_it(group):  # noqa: F811
    alice = group.run_ledger("keygen --key-file alice.key").stdout.strip()
    transfer = f"transfer --group group.toml --key-file alice.key --to {'0' * 64} --amount 1"

    def upgrade_sqlite(replica):
        group.kill_process("service", replica)
        options = f"serve --socket service.sock --database ledger.db --issuer {alice}".split()
        group.launch_process("service", replica, sys.executable, "-c", OTHER_VERSION_PROGRAM, *options)

    for replica in range(4):
        group.start_replica(replica)
        group.start_service(replica, issuer=alice)
    for replica in range(4):
        group.wait_for_status(replica, is_ready=True)
    assert group.run_ledger(transfer).returncode == 0
    upgrade_sqlite(0)
    group.wait_for_status(0, service_state="diverged")
    error = group.read_api(0, "/v1/status")["service_error"]
    assert "SQLite 9.0.0" in error and "give all the same one and reset nothing" in error
    assert group.run_ledger(transfer).returncode == 0
    # The other three compare their samples meanwhile.
    end_timestamp_ms = group.read_api(3, "/v1/status")["block_timestamp_ms"] + 3_000
    wait_until("3 s pass", lambda: group.read_api(3, "/v1/status")["block_timestamp_ms"] > end_timestamp_ms)
    for upgraded, diverged in [(1, {0, 1}), (2, {3}), (3, set())]:
        upgrade_sqlite(upgraded)
        for replica in sorted(range(4), key=lambda replica: replica not in diverged):
            group.wait_for_status(replica, service_state="diverged" if replica in diverged else "current")
        sequence = upgraded + 1
        assert group.run_ledger(transfer).stdout.startswith(f"sequence {sequence} at index {sequence}: accepted")


def test_new_member_with_an_edited_schema_is_diverged(group):  # noqa: F811
    program = "from stockade_ledger import cli; cli.Ledger.schema += 'CREATE INDEX i ON accounts (balance)'; cli.main()"
    options = f"serve --socket service.sock --database ledger.db --issuer {'0' * 64}".split()
    group.launch_process("service", 3, sys.executable, "-c", program, *options)
    for replica in range(4):
        group.start_replica(replica)
    for replica in range(3):
        group.start_service(replica, issuer="0" * 64)
    group.wait_for_status(3, service_state="diverged")
    for replica in range(3):
        group.wait_for_status(replica, is_ready=True, service_state="current")
