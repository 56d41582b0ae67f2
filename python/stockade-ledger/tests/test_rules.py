"""The ledger's rules and the transfer command, without a replica."""

import contextlib
import dataclasses
import io
import json
import os
import sqlite3
import sys
from types import SimpleNamespace

import pytest
import stockade_client
from nacl.signing import SigningKey
from stockade_client.services import SupportQuery
from stockade_service import Message, RejectionError
from stockade_service.connection import PROGRESS_TABLE
from stockade_service.state import State

from stockade_ledger import cli
from stockade_ledger.ledger import ACTIVATION_RECIPIENT, Ledger, create_transfer, sign_transfer

GROUP_ID = bytes(32)
ISSUER, SENDER = SigningKey(bytes([1]) * 32), SigningKey(bytes([2]) * 32)
RECIPIENT = bytes([3]) * 32


class LocalGroup:
    """Stands for the client and the log. It applies each message in a block of its own."""

    def __init__(self, directory):
        self.state = State(Ledger(bytes(ISSUER.verify_key)), directory / "ledger.db")
        self.group, self.log, self.results = SimpleNamespace(group_id=GROUP_ID), [], []
        self.has_outdated_member = False

    def is_query_supported(self, query):
        return len(query) == 32 or not self.has_outdated_member

    def create_message(self, payload):
        return stockade_client.Message(payload, os.urandom(16), 1000)

    def submit_message(self, message):
        message = self.create_message(message) if isinstance(message, bytes) else message
        self.log.append(message)
        entry = Message(GROUP_ID, 0, b"", message.payload, 0, 0, message.nonce, message.expires_at_ms)
        outcome = self.state.apply_block(len(self.log), [entry])
        assert not outcome.reported_replicas
        self.results += outcome.results
        return SimpleNamespace(index=len(self.log) - 1)

    def wait_for_result(self, receipt):
        return self.results[receipt.index]

    def query_service(self, account):
        try:
            return SimpleNamespace(result=self.state.answer_query(account))
        except RejectionError as error:
            raise stockade_client.InvalidQueryError(str(error)) from error

    def get_balance(self, account):
        return json.loads(self.query_service(account).result)["balance"]


@pytest.fixture
def group(tmp_path, monkeypatch):
    group = LocalGroup(tmp_path)
    monkeypatch.setattr(cli, "create_client", lambda _: contextlib.nullcontext(group))
    monkeypatch.setattr(cli, "read_key", lambda _: SENDER)
    monkeypatch.setattr(sys, "argv", f"ledger transfer --key-file key --to {RECIPIENT.hex()} --amount 500".split())
    return group


def fund_sender(group):
    group.submit_message(create_transfer(group, ISSUER, bytes(SENDER.verify_key), 1000, 0))


def activate_version_2(group):
    group.submit_message(create_transfer(group, ISSUER, ACTIVATION_RECIPIENT, 0, 0))


def run_transfer():
    with pytest.raises(SystemExit) as exit_info:
        cli.main()
    return exit_info.value.code


@pytest.mark.parametrize("change", [{"nonce": b"x" * 16}, {"expires_at_ms": 1001}])
def test_copy_of_a_rejected_transfer_moves_no_money(group, change):
    activate_version_2(group)
    assert run_transfer() == 1
    fund_sender(group)
    group.submit_message(dataclasses.replace(group.log[1], **change))
    assert group.get_balance(RECIPIENT) == 0


def test_copy_that_is_ordered_first_does_not_take_the_result(group):
    fund_sender(group)
    submit_message = group.submit_message

    def submit_after_copy(message):
        submit_message(getattr(message, "payload", message))
        return submit_message(message)

    group.submit_message = submit_after_copy
    assert (run_transfer(), group.get_balance(RECIPIENT)) == (0, 500)


def test_unknown_outcome_names_the_sequence(group, capsys):
    def fail_wait(_receipt):
        raise stockade_client.StockadeError("no answer")

    fund_sender(group)
    group.wait_for_result = fail_wait
    assert run_transfer() == 2
    assert "repeat it only with --sequence 0" in capsys.readouterr().err


def test_transfer_is_not_reported_as_rejected_by_outdated_ledgers(group, capsys):
    def refuse_query(query):
        raise stockade_client.InvalidQueryError(f"an account has 32 bytes, but the query has {len(query)}")

    activate_version_2(group)
    group.wait_for_result = lambda _: b"rejected: a transfer has 144 bytes, but the payload has 176"
    assert (run_transfer(), len(group.log)) == (2, 2)
    assert "may have been made" in capsys.readouterr().err
    group.query_service = refuse_query
    assert (run_transfer(), len(group.log)) == (2, 2)
    assert "nothing was submitted" in capsys.readouterr().err


def test_upgraded_ledger_keeps_the_state_of_an_outdated_one_until_the_issuer_activates(group, monkeypatch, capsys):
    def activate_with(key):
        with monkeypatch.context() as context:
            context.setattr(cli, "read_key", lambda _: key)
            context.setattr(sys, "argv", ["ledger", "activate", "--key-file", "key"])
            return run_transfer()

    group.submit_message(sign_transfer(GROUP_ID, ISSUER, bytes(SENDER.verify_key), 1000, 0))
    expected = list(group.state.stream_snapshot())
    for key, sequence in [(SENDER, 0), (ISSUER, 1)]:
        group.submit_message(create_transfer(group, key, RECIPIENT, 1, sequence))
    assert list(group.state.stream_snapshot()) == expected
    assert (run_transfer(), len(group.log)) == (2, 3)
    assert "nothing was submitted" in capsys.readouterr().err
    assert (activate_with(SENDER), list(group.state.stream_snapshot())) == (1, expected)
    assert [activate_with(ISSUER), activate_with(ISSUER), run_transfer()] == [0, 0, 0]
    assert group.get_balance(RECIPIENT) == 500


def create_released_database(path):
    """The database of a ledger of version 1 without a transfer, in database format 1."""
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(f"""
            CREATE TABLE accounts (account BLOB PRIMARY KEY, balance INTEGER, next_sequence INTEGER) WITHOUT ROWID;
            INSERT INTO accounts VALUES (x'{bytes(ISSUER.verify_key).hex()}', 1000000000, 0);
            CREATE TABLE {PROGRESS_TABLE} AS SELECT 0 AS height, x'' AS group_id;
        """)


def test_upgraded_ledger_without_a_transfer_refuses_the_transfer_command(group, tmp_path, capsys):
    create_released_database(path := tmp_path / "released.db")
    expected_digest = group.state.apply_block(1, []).state_digest
    group.state = State(Ledger(bytes(ISSUER.verify_key)), path)
    assert (run_transfer(), group.log) == (2, [])
    assert "nothing was submitted" in capsys.readouterr().err
    group.submit_message(create_transfer(group, SENDER, RECIPIENT, 1, 0))
    assert group.state.apply_block(2, []).state_digest == expected_digest


@pytest.mark.parametrize("has_transfer", [False, True])
def test_upgraded_ledger_admits_version_2_only_after_the_activation(tmp_path, has_transfer):
    create_released_database(path := tmp_path / "ledger.db")
    group, ledger = LocalGroup(tmp_path), Ledger(bytes(ISSUER.verify_key), path)
    ledger.admit_payload(GROUP_ID, first_payload := sign_transfer(GROUP_ID, ISSUER, RECIPIENT, 1, 0))
    if has_transfer:
        group.submit_message(first_payload)
    for recipient in (RECIPIENT, ACTIVATION_RECIPIENT):
        with pytest.raises(RejectionError):
            ledger.admit_payload(GROUP_ID, create_transfer(group, SENDER, recipient, 1, 0).payload)
    activation = create_transfer(group, ISSUER, ACTIVATION_RECIPIENT, 0, 0)
    ledger.admit_payload(GROUP_ID, activation.payload)
    group.submit_message(activation)
    ledger.admit_payload(GROUP_ID, create_transfer(group, SENDER, RECIPIENT, 1, 0).payload)


def test_reset_ledgers_beside_an_outdated_one_refuse_the_first_transfer(group, monkeypatch, capsys):
    monkeypatch.setattr(cli, "read_key", lambda _: ISSUER)
    group.has_outdated_member = True
    assert (run_transfer(), group.log) == (2, [])
    assert "nothing was submitted" in capsys.readouterr().err
    with pytest.raises(ValueError, match="not active"):
        create_transfer(group, ISSUER, RECIPIENT, 1, 0)
    group.submit_message(create_transfer(group, ISSUER, ACTIVATION_RECIPIENT, 0, 0))
    assert (run_transfer(), group.get_balance(RECIPIENT)) == (0, 500)


def test_failed_support_query_does_not_report_a_possible_transfer(group, monkeypatch, capsys):
    def fail_query(query):
        raise stockade_client.UnavailableError("2 of 4 members answered")

    monkeypatch.setattr(cli, "read_key", lambda _: ISSUER)
    group.is_query_supported = fail_query
    assert run_transfer() != 0 and group.log == []
    error_output = capsys.readouterr().err
    assert "2 of 4 members answered" in error_output and "may have been made" not in error_output


def test_upgraded_ledger_on_a_deleted_database_does_not_admit_version_2(group, tmp_path):
    create_released_database(path := tmp_path / "released.db")
    path.unlink()
    group.state = State(ledger := Ledger(bytes(ISSUER.verify_key), path), path)
    ledger.record_first_header_version(1)
    with pytest.raises(RejectionError):
        ledger.admit_payload(GROUP_ID, create_transfer(group, SENDER, RECIPIENT, 1, 0).payload)


# A replica that has pruned or lost block 1 reports first_header_version=0.
@pytest.mark.parametrize("first_header_version", [0, 1])
def test_reset_ledgers_beside_an_unreachable_outdated_one_refuse_the_first_transfer(
    group, monkeypatch, tmp_path, first_header_version
):
    def ask_three_of_four_members(query):
        support, claims = SupportQuery(query), [True] * 3
        epoch = SimpleNamespace(members=range(4), get_max_faulty=lambda: 1)
        support.prepare_retry(claims, epoch)
        result = support.evaluate_claims(claims, epoch)
        return result is not None and result.value

    monkeypatch.setattr(cli, "read_key", lambda _: ISSUER)
    group.state = State(ledger := Ledger(bytes(ISSUER.verify_key)), tmp_path / "reset.db")
    ledger.record_first_header_version(first_header_version)
    group.is_query_supported = ask_three_of_four_members
    assert (run_transfer(), group.log) == (2, [])


@pytest.mark.parametrize("first_header_version", [0, 2])
def test_new_group_needs_no_activation_before_or_after_pruning(group, tmp_path, first_header_version):
    path = tmp_path / "new.db"
    group.state = State(ledger := Ledger(bytes(ISSUER.verify_key), path), path)
    ledger.record_first_header_version(first_header_version)
    ledger.admit_payload(GROUP_ID, create_transfer(group, ISSUER, RECIPIENT, 1, 0).payload)
    fund_sender(group)
    ledger.admit_payload(GROUP_ID, create_transfer(group, SENDER, RECIPIENT, 1, 0).payload)
    assert (run_transfer(), group.get_balance(RECIPIENT)) == (0, 500)


def test_reset_ledger_on_a_pruned_log_does_not_admit_version_2(group, tmp_path):
    create_released_database(path := tmp_path / "released.db")
    snapshot = b"".join(State(Ledger(bytes(ISSUER.verify_key)), path).stream_snapshot())
    path = tmp_path / "reset.db"
    group.state = State(ledger := Ledger(bytes(ISSUER.verify_key), path), path)
    group.state.restore_snapshot(100, io.BytesIO(snapshot))
    ledger.record_first_header_version(0)
    with pytest.raises(RejectionError):
        ledger.admit_payload(GROUP_ID, create_transfer(group, SENDER, RECIPIENT, 1, 0).payload)
