"""One ledger credits the proven transfers of another group's ledger."""

import json
import shutil
import tomllib

import pytest
from stockade_client import Client, ClientOptions, Message
from stockade_test_support import TIMEOUT_S, run_command
from test_ledger import LEDGER, Group

from stockade_ledger.bridge import (
    BALANCE_IMPORT_PREFIX,
    EPOCH_PREFIX,
    IMPORT_PREFIX,
    compute_export_account,
    encode_balance_import,
    encode_import,
)
from stockade_ledger.cli import read_key
from stockade_ledger.ledger import STATEMENT_PREFIX, SUPPLY, create_transfer

INVALID_PROOF = b"rejected: the proof is not valid for the source group's known epochs"


@pytest.fixture
def groups():
    """Yield the source and the target, with Alice as the issuer of both, and the accounts of Alice and Bob."""
    options = ("--set", "service.socket_path=service.sock")
    with Group(*options) as source, Group(*options) as target:
        alice, bob = (source.run_ledger(f"keygen --key-file {name}.key").stdout.strip() for name in ("alice", "bob"))
        serve = [*LEDGER, "serve", "--socket", "service.sock", "--database", "ledger.db", "--issuer", alice]
        for replica in range(4):
            source.start_replica(replica)
            source.start_service(replica, alice)
            target.start_replica(replica)
            target.launch_process("service", replica, *serve, "--source-group", source.group_file)
        for group in (source, target):
            for replica in range(4):
                group.wait_for_status(replica, is_ready=True)
        yield source, target, alice, bob


def read_balance(group, account):
    return json.loads(group.run_ledger(f"balance --group group.toml --account {account}").stdout)["balance"]


def test_export_is_credited_once_also_after_a_key_rotation(groups):
    source, target, alice, bob = groups
    account = source.run_ledger(f"export-account --target-group {target.group_file} --to {bob}").stdout.strip()
    transfer = f"transfer --group group.toml --key-file alice.key --to {account} --amount 30"
    import_command = f"import --group group.toml --source-group {source.group_file} --to {bob} --index"
    assert source.run_ledger(transfer).stdout == "sequence 0 at index 0: accepted\n"
    assert target.run_ledger(f"{import_command} 0").stdout == "imported\n"
    assert source.run_ledger(transfer).stdout == "sequence 1 at index 1: accepted\n"

    source.rotate_key(0)
    repeated = target.run_ledger(f"{import_command} 0")
    assert (repeated.returncode, repeated.stdout) == (1, "rejected: sequence 0 of this sender is already imported\n")
    assert target.run_ledger(f"{import_command} 1").stdout == "imported\n"
    assert (read_balance(source, alice), read_balance(target, bob)) == (SUPPLY - 60, 60)
    spending = f"transfer --group group.toml --key-file {source.directory}/bob.key --to {alice} --amount 60"
    assert target.run_ledger(spending).stdout.endswith(": accepted\n")


def test_import_without_a_proven_export_to_its_recipient_is_rejected(groups):
    source, target, alice, bob = groups
    options, recipient = ClientOptions(timeout_s=TIMEOUT_S), bytes.fromhex(bob)
    with Client(source.group_file, options) as source_client, Client(target.group_file, options) as client:
        key, account = (
            read_key(source.directory / "alice.key"),
            compute_export_account(client.group.group_id, recipient),
        )

        def export_amount(export_account, sequence):
            message = create_transfer(source_client, key, export_account, 30, sequence)
            receipt = source_client.submit_message(message)
            return message, source_client.wait_for_proven_result(receipt, needs_quorum=True).encode_proof()

        def apply_payload(payload):
            return client.wait_for_result(client.submit_message(payload))

        export, proof = export_amount(account, 0)
        double_spend = export_amount(account, 0)
        other_target = export_amount(compute_export_account(bytes(32), recipient), 1)
        larger = create_transfer(source_client, key, account, 1000, 2)
        for payload in (
            encode_import(recipient, *double_spend),
            encode_import(recipient, larger, proof),
            encode_import(recipient, Message(b"", b"", 0), b""),
            encode_import(recipient, export, proof[:-1] + bytes([proof[-1] ^ 1])),
            *(encode_import(recipient, export, proof[:length]) for length in range(0, len(proof), 53)),
            EPOCH_PREFIX + proof,
        ):
            assert apply_payload(payload) == INVALID_PROOF
        for payload in (encode_import(bytes.fromhex(alice), export, proof), encode_import(recipient, *other_target)):
            assert apply_payload(payload) == b"rejected: the transfer is not an export to this recipient in this group"
        assert apply_payload(IMPORT_PREFIX).startswith(b"rejected: an import has at least")
        assert read_balance(target, bob) == 0
        assert apply_payload(encode_import(recipient, export, proof)) == b"imported"


def activate_version_3(group):
    options = ["--json", "--config", group.get_config_path(0), "--parameter", "service_version=3"]
    proposal_id = json.loads(run_command("member", "propose", *options))["id"]
    for replica in (1, 2):
        run_command("member", "approve", "--config", group.get_config_path(replica), proposal_id)
    for replica in range(4):
        group.wait_for_status(replica, epoch=1, is_ready=True)
    run_command("group", "update", "--group", group.group_file)


def export_amount(source, target, recipient, amount):
    """Return the transfer's index."""
    account = source.run_ledger(f"export-account --target-group {target.group_file} --to {recipient}").stdout.strip()
    output = source.run_ledger(f"transfer --group group.toml --key-file alice.key --to {account} --amount {amount}")
    return int(output.stdout.removesuffix(": accepted\n").split()[-1])


def run_import(source, target, recipient, index=None):
    option = "" if index is None else f"--index {index}"
    command = f"import --group group.toml --source-group {source.group_file} --to {recipient} {option}"
    return target.run_ledger(command).stdout.strip()


def recover_from_backup(group, backup, issuer):
    """Every disk and database is lost. The replicas 0 to 2 sign."""
    options = ["--plan", group.directory / "recovery.plan", "--backup", backup]
    for replica in range(4):
        shutil.rmtree(group.get_path(replica, "data"))
    changes = ["--discard-later-epochs", "--allow-unverified-state", "--parameter", "service_version=3"]
    run_command("recovery", "plan", "--group", group.group_file, *options, *changes)
    for step, replicas in [("sign", [0, 1, 2] * 2), ("apply", range(4))]:
        for replica in replicas:
            run_command("recovery", step, "--config", group.get_config_path(replica), *options)
    for replica in range(4):
        group.start_replica(replica)
        group.start_service(replica, issuer, "recovered.db")


def read_epoch_proofs(path):
    return [bytes.fromhex(entry["proof"]) for entry in tomllib.loads(path.read_text())["epochs"]]


def test_export_is_imported_without_its_transfer_and_never_twice(groups):
    source, target, alice, bob = groups
    carol = "03" * 32
    assert run_import(source, target, bob, export_amount(source, target, bob, 30)) == "imported"
    early_index = export_amount(source, target, carol, 5)
    assert run_import(source, target, carol) == ""
    for group in (source, target):
        activate_version_3(group)

    payment = f"transfer --group group.toml --key-file {source.directory}/alice.key --to {carol} --amount 100"
    assert target.run_ledger(payment).returncode == 0
    assert run_import(source, target, carol, export_amount(source, target, carol, 7)) == "imported"
    assert run_import(source, target, carol) == "imported 5"
    assert run_import(source, target, carol).endswith("already imported")
    assert run_import(source, target, carol, early_index).endswith("already imported")
    assert "an unknown amount" in run_import(source, target, bob)
    assert run_import(source, target, bob, export_amount(source, target, bob, 1)) == "imported"

    options, recipient = ClientOptions(timeout_s=TIMEOUT_S), bytes.fromhex(carol)
    with Client(source.group_file, options) as source_client, Client(target.group_file, options) as client:
        export_amount(source, target, carol, 20)
        account = compute_export_account(client.group.group_id, recipient)
        statement = source_client.create_message(STATEMENT_PREFIX + account)
        receipt = source_client.submit_message(statement)
        proof = source_client.wait_for_proven_result(receipt, needs_quorum=True).encode_proof()
        assert run_import(source, target, carol, export_amount(source, target, carol, 3)) == "imported"
        for payload, expected in [
            (encode_balance_import(recipient, 33, statement, proof), INVALID_PROOF),
            (encode_balance_import(bytes.fromhex(alice), 32, statement, proof), INVALID_PROOF),
            (BALANCE_IMPORT_PREFIX, b"rejected: an import of a balance has at least"),
            (encode_balance_import(recipient, 32, statement, proof), b"imported 17"),
        ]:
            assert client.wait_for_result(client.submit_message(payload)).startswith(expected)
    assert run_import(source, target, carol) == "imported 3"
    assert (read_balance(target, bob), read_balance(target, carol)) == (31, 135)


@pytest.mark.parametrize("retired_key_count", [0, 2])
def test_recovery_of_the_source_replaces_its_abandoned_epochs_unless_retired_keys_sign_it(groups, retired_key_count):
    source, target, alice, bob = groups
    index, backup = export_amount(source, target, bob, 30), source.directory / "backup"
    for replica in range(4):
        source.wait_for_status(replica, message_count=1)
    run_command("backup", "create", "--config", source.get_config_path(0), "--output-directory", backup)
    keys = [source.get_path(replica, "replica.key").read_bytes() for replica in range(4)]
    for group in (source, target):
        activate_version_3(group)
    for replica in range(retired_key_count):
        source.rotate_key(replica)
    assert run_import(source, target, bob, index) == "imported"
    abandoned_proof = read_epoch_proofs(source.group_file)[0]

    source.kill_processes()
    for replica, key in enumerate(keys):
        source.get_path(replica, "replica.key").write_bytes(key)
    recover_from_backup(source, backup, alice)
    with Client(target.group_file, ClientOptions(timeout_s=TIMEOUT_S)) as client:

        def submit_epoch(proof):
            return client.wait_for_result(client.submit_message(EPOCH_PREFIX + proof))

        if retired_key_count:
            assert b"at most f signers" in submit_epoch(read_epoch_proofs(source.group_file)[0])
            return
        for replica in range(4):
            source.wait_for_status(replica, is_ready=True)
        run_command("group", "update", "--group", source.group_file)
        export_amount(source, target, bob, 12)
        assert run_import(source, target, bob) == "imported 12"
        assert submit_epoch(abandoned_proof).endswith(b"does not start a later recovery")


@pytest.mark.parametrize("later_index", [2, 5], ids=["below_the_statement", "above_the_statement"])
def test_import_by_index_does_not_rely_on_a_statement_that_a_recovery_has_abandoned(groups, later_index):
    source, target, alice, bob = groups
    carol, backup = "03" * 32, source.directory / "backup"
    for group in (source, target):
        activate_version_3(group)
    kept_index = export_amount(source, target, carol, 7)
    assert run_import(source, target, carol) == "imported 7"
    # The statement's block is final before the backup.
    for replica in range(4):
        source.wait_for_status(replica, message_count=2)
    run_command("backup", "create", "--config", source.get_config_path(0), "--output-directory", backup)
    export_amount(source, target, bob, 5)
    assert run_import(source, target, bob) == "imported 5"

    source.kill_processes()
    recover_from_backup(source, backup, alice)
    for replica in range(4):
        source.wait_for_status(replica, is_ready=True)
    run_command("group", "update", "--group", source.group_file)
    for _ in range(later_index - 2):
        assert run_import(source, target, carol, export_amount(source, target, carol, 1)) == "imported"
    assert export_amount(source, target, bob, 12) == later_index
    assert run_import(source, target, bob, later_index).endswith("without --index")
    assert run_import(source, target, bob) == "imported 7"
    assert run_import(source, target, bob, later_index).endswith("already imported")
    assert run_import(source, target, bob, export_amount(source, target, bob, 4)) == "imported"
    assert run_import(source, target, carol, kept_index).endswith("already imported")
    assert read_balance(target, bob) == 16
