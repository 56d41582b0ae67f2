"""One ledger credits the proven transfers of another group's ledger."""

import json

import pytest
from stockade_client import Client, ClientOptions, Message
from stockade_test_support import TIMEOUT_S
from test_ledger import LEDGER, Group

from stockade_ledger.bridge import EPOCH_PREFIX, IMPORT_PREFIX, compute_export_account, encode_import
from stockade_ledger.cli import read_key
from stockade_ledger.ledger import SUPPLY, create_transfer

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
