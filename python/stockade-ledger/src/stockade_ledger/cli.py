"""A replicated ledger with signed transfers on a Stockade group."""

import argparse
import json
import os
import sqlite3
import sys
import tomllib
from pathlib import Path

from nacl.signing import SigningKey
from stockade_client import (
    Client,
    ClientOptions,
    Group,
    InvalidQueryError,
    Message,
    Profile,
    PrunedError,
    StockadeError,
)
from stockade_service import REJECTION_PREFIX, run_service

from .bridge import (
    EPOCH_PREFIX,
    INVALID_PROOF,
    SOURCE_EPOCH_QUERY,
    BridgedLedger,
    compute_export_account,
    encode_balance_import,
    encode_import,
)
from .ledger import (
    ACCEPTED,
    ACCOUNT_BYTES,
    ACTIVATION_RECIPIENT,
    INACTIVE_VERSION,
    STATEMENT_PREFIX,
    SUPPLY,
    VERSION_1_LEDGER_RESULT,
    VERSION_2_QUERY_SUFFIX,
    Ledger,
    create_transfer,
)

KEY_PREFIX = "stockade-ledger-key:"
OUTDATED_LEDGERS = "some ledgers of the group run an earlier release; upgrade all of them before this command"


def parse_account(text: str) -> bytes:
    if len(text) != 2 * ACCOUNT_BYTES or text.lower().strip("0123456789abcdef"):
        raise argparse.ArgumentTypeError(f"an account is {2 * ACCOUNT_BYTES} hexadecimal digits, as keygen prints")
    return bytes.fromhex(text)


def parse_count(text: str) -> int:
    if not (text.isdecimal() and int(text) < 2**64):
        raise argparse.ArgumentTypeError(f"{text!r} is not an integer from 0 to 2^64 - 1")
    return int(text)


def read_key(path: Path) -> SigningKey:
    text = path.read_text("utf-8-sig").strip()
    if not text.startswith(KEY_PREFIX):
        raise ValueError(f"--key-file {path} was not written by keygen")
    return SigningKey(bytes.fromhex(text.removeprefix(KEY_PREFIX)))


def create_client(arguments: argparse.Namespace, group: Path | None = None) -> Client:
    profile = Profile.load_from(
        arguments.profile,
        group=group or arguments.group,
        tls_ca_file=arguments.tls_ca_file,
        tls_certificate_file=arguments.tls_certificate_file,
        tls_key_file=arguments.tls_key_file,
    )
    if profile.group is None:
        raise ValueError("--group is not set, and neither STOCKADE_GROUP nor the profile names a group file")
    return Client(profile.group, ClientOptions(tls=profile.tls))


def generate_key(arguments: argparse.Namespace) -> None:
    key = SigningKey.generate()
    with open(os.open(arguments.key_file, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        print(KEY_PREFIX + bytes(key).hex(), file=file)
    print(bytes(key.verify_key).hex())


def serve_ledger(arguments: argparse.Namespace) -> None:
    ledger = Ledger(arguments.issuer, arguments.database)
    if arguments.source_group:
        ledger = BridgedLedger(arguments.issuer, Group.read_file(arguments.source_group), arguments.database)
    run_service(ledger, arguments.socket, arguments.database)


def print_export_account(arguments: argparse.Namespace) -> None:
    print(compute_export_account(Group.read_file(arguments.target_group).group_id, arguments.to).hex())


def create_transfer_import(source: Client, recipient: bytes, index: int) -> bytes:
    try:
        exports = source.read_messages(index, 1, results=True)
    except PrunedError as error:
        raise ValueError(f"{error}; omit --index to import the export account's balance") from error
    if not exports or exports[0].result != ACCEPTED:
        raise ValueError(f"--index {index} is not an accepted transfer of --source-group")
    proof = source.wait_for_proven_result(index, needs_quorum=True).encode_proof()
    return encode_import(recipient, Message(exports[0].payload, exports[0].nonce, exports[0].expires_at_ms), proof)


def create_balance_import(source: Client, target_group_id: bytes, recipient: bytes) -> bytes:
    statement = source.create_message(STATEMENT_PREFIX + compute_export_account(target_group_id, recipient))
    proven = source.wait_for_proven_result(source.submit_message(statement), needs_quorum=True)
    if proven.result.startswith(REJECTION_PREFIX):
        raise ValueError(f"--source-group states no balance: {proven.result.decode()}")
    return encode_balance_import(recipient, int(proven.result.split()[-1]), statement, proven.encode_proof())


def import_transfer(arguments: argparse.Namespace) -> None:
    with create_client(arguments, arguments.source_group) as source, create_client(arguments) as client:
        if arguments.index is None:
            payload = create_balance_import(source, client.group.group_id, arguments.to)
        else:
            payload = create_transfer_import(source, arguments.to, arguments.index)
        epoch_proofs = tomllib.loads(arguments.source_group.read_text("utf-8-sig")).get("epochs", [])
        if len(epoch_proofs) < source.group.get_newest_epoch().number:
            raise ValueError(
                f"--source-group is outdated; run `stockade group update --group {arguments.source_group}`"
            )

        def submit_import(known_epoch_count: int) -> bytes:
            for entry in epoch_proofs[known_epoch_count:]:
                client.submit_message(EPOCH_PREFIX + bytes.fromhex(entry["proof"]))
            return client.wait_for_result(client.submit_message(payload))

        result = submit_import(int(client.query_service(SOURCE_EPOCH_QUERY).result))
        # A recovery may have abandoned any of the epochs that the ledger knows.
        if result == REJECTION_PREFIX + INVALID_PROOF.encode() and source.group.last_recovery != (0, 0):
            result = submit_import(0)
    print(result.decode())
    sys.exit(result.startswith(REJECTION_PREFIX))


def print_balance(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        print(client.query_service(arguments.account).result.decode())


def submit_transfer(arguments: argparse.Namespace) -> None:
    key, sequence = read_key(arguments.key_file), arguments.sequence
    with create_client(arguments) as client:
        try:
            account = json.loads(client.query_service(bytes(key.verify_key) + VERSION_2_QUERY_SUFFIX).result)
        except InvalidQueryError:
            raise ValueError(f"nothing was submitted: {INACTIVE_VERSION}") from None
        # Before the activation, only the issuer has money and is admitted.
        if not account["is_activated"] and account["balance"] == 0:
            raise ValueError(f"nothing was submitted: the balance is 0, and {INACTIVE_VERSION}")
        if sequence is None:
            sequence = account["next_sequence"]
        message = create_transfer(client, key, arguments.to, arguments.amount, sequence)
        try:
            receipt = client.submit_message(message)
            # Upgraded ledgers execute such a transfer when they replay the log.
            if (result := client.wait_for_result(receipt)) == VERSION_1_LEDGER_RESULT:
                raise StockadeError(OUTDATED_LEDGERS)
        except (StockadeError, KeyboardInterrupt):
            print(f"the transfer may have been made; repeat it only with --sequence {sequence}", file=sys.stderr)
            raise
    print(f"sequence {sequence} at index {receipt.index}: {result.decode()}")
    sys.exit(result.startswith(REJECTION_PREFIX))


def activate_version_2(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        message = create_transfer(client, read_key(arguments.key_file), ACTIVATION_RECIPIENT, 0, 0)
        result = client.wait_for_result(client.submit_message(message))
    print(result.decode())
    sys.exit(result.startswith(REJECTION_PREFIX))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    client = argparse.ArgumentParser(add_help=False)
    client.add_argument("--group", type=Path, help="the group file")
    client.add_argument("--profile", type=Path, help="defaults for --group and the TLS options (STOCKADE_PROFILE)")
    for name in ("ca", "certificate", "key"):
        client.add_argument(f"--tls-{name}-file", type=Path, help="as for the stockade command")

    keygen = commands.add_parser("keygen", help="write a new key and print its account")
    keygen.add_argument("--key-file", type=Path, required=True)
    keygen.set_defaults(run=generate_key)

    serve = commands.add_parser("serve", help="run the service beside one replica")
    serve.add_argument("--socket", type=Path, required=True, help="the replica's service.socket_path")
    serve.add_argument("--database", type=Path, required=True, help="created if it does not exist")
    serve.add_argument(
        "--issuer", type=parse_account, required=True, help=f"starts with {SUPPLY}; the same on every replica"
    )
    serve.add_argument("--source-group", type=Path, help="accept imports from this group; the same on every replica")
    serve.set_defaults(run=serve_ledger)

    balance = commands.add_parser("balance", parents=[client], help="print an account's balance and next sequence")
    balance.add_argument("--account", type=parse_account, required=True)
    balance.set_defaults(run=print_balance)

    transfer = commands.add_parser("transfer", parents=[client], help="transfer an amount; exits with 1 if rejected")
    transfer.add_argument("--key-file", type=Path, required=True, help="the sender's")
    transfer.add_argument("--to", type=parse_account, required=True)
    transfer.add_argument("--amount", type=parse_count, required=True)
    transfer.add_argument("--sequence", type=parse_count, help="default: the sender's next one")
    transfer.set_defaults(run=submit_transfer)

    export_account = commands.add_parser("export-account", help="print the account that pays --to in another group")
    export_account.add_argument("--target-group", type=Path, required=True, help="that group's file")
    export_account.add_argument("--to", type=parse_account, required=True)
    export_account.set_defaults(run=print_export_account)

    imports = commands.add_parser(
        "import",
        parents=[client],
        help="credit another group's transfer to an export account; exits with 1 if rejected",
    )
    imports.add_argument("--source-group", type=Path, required=True, help="that group's file")
    imports.add_argument(
        "--index",
        type=parse_count,
        help="of the transfer in that group; default: all exports to --to, if both groups have service_version 3",
    )
    imports.add_argument("--to", type=parse_account, required=True, help="as for export-account")
    imports.set_defaults(run=import_transfer)

    activate = commands.add_parser(
        "activate", parents=[client], help="enable `transfer` in an upgraded group; earlier ledgers then diverge"
    )
    activate.add_argument("--key-file", type=Path, required=True, help="the issuer's")
    activate.set_defaults(run=activate_version_2)
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    try:
        arguments.run(arguments)
    except (OSError, ValueError, StockadeError, sqlite3.Error) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)


if __name__ == "__main__":
    main()
