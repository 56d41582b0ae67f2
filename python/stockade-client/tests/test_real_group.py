import base64
import json
import socket
import threading
import time
from itertools import islice

import pytest
import trustme

from stockade_client import (
    BatchError,
    Client,
    ClientOptions,
    ClosedError,
    ExpiredError,
    Group,
    InvalidMessageError,
    Message,
    OutcomeUnknownError,
    TlsOptions,
    UnavailableError,
    UnknownEpochError,
    verify_receipt,
)


def test_saves_and_reads_payloads_of_all_sizes(client):
    payloads = [b"", b"small", bytes(200_000), b"\x01" * 2**21, b"last"]
    for payload, receipt in zip(payloads, client.submit_messages(payloads), strict=True):
        (stored,) = client.read_messages(receipt.index, limit=1)
        assert (stored.payload, stored.message_id, stored.height) == (payload, receipt.message_id, receipt.height)
        assert verify_receipt(client.group, receipt.to_bytes()) == receipt


def test_gives_repeated_message_one_index(client):
    message = client.create_message(b"once")
    assert client.lookup_message(message) is None
    receipts = client.submit_messages([message, message])
    receipts += [client.submit_message(message, entry=entry) for entry in range(4)]
    assert {receipt.index for receipt in receipts} == {client.lookup_message(message).index}
    assert client.read_messages(receipts[0].index + 1) == []


def test_command_line_verifies_receipt(client, shared_group, tmp_path):
    receipt = client.submit_messages([b"a", b"b", b"c"])[1]
    document = {"message_id": receipt.message_id.hex(), "index": receipt.index, "height": receipt.height}
    (tmp_path / "receipt.json").write_text(
        json.dumps(document | {"receipt": base64.b64encode(receipt.to_bytes()).decode()})
    )
    output = shared_group.run_command("verify", "--group", shared_group.group_file, tmp_path / "receipt.json")
    assert str(receipt.index) in output


def test_reports_expired_and_invalid_messages(client):
    now_ms = int(1000 * time.time())
    expired, postdated = Message(b"late", b"1", now_ms - 60_000), Message(b"early", b"2", now_ms + 10**9)
    with pytest.raises(BatchError) as error:
        client.submit_messages([expired, b"valid", postdated, "text", b"not consumed"])
    expired_error, receipt, postdated_error, type_error = error.value.results
    assert isinstance(expired_error, ExpiredError) and expired_error.message is expired
    assert isinstance(postdated_error, InvalidMessageError) and "expires_at_ms" in str(postdated_error)
    assert isinstance(type_error, InvalidMessageError)
    assert client.read_messages(receipt.index, 1)[0].payload == b"valid"
    with pytest.raises(ExpiredError):
        client.lookup_message(expired)


def test_closing_ends_subscription_and_client(client):
    subscription = client.subscribe(10**9)
    assert subscription.receive_messages(timeout_s=0.1) == []
    threading.Timer(0.1, subscription.close).start()
    assert list(subscription) == []
    client.close()
    with pytest.raises(ClosedError):
        client.submit_message(b"closed")


def test_names_cause_if_no_replica_is_reachable(create_group, shared_group):
    group = create_group()
    with Client(group.group_file) as client, pytest.raises(UnavailableError, match="Connection refused"):
        client.submit_message(b"nobody listens")
    addresses = {replica: f"127.0.0.1:{shared_group.base_port + replica}" for replica in range(4)}
    with (
        Client(group.group_file, ClientOptions(api_addresses=addresses)) as client,
        pytest.raises(UnavailableError, match="group_mismatch"),
    ):
        client.read_messages()


def test_saves_exactly_once_while_entry_replica_is_killed(create_group):
    group = create_group()
    group.start_replicas()
    message_count = 6000

    def generate_payloads():
        for number in range(message_count):
            # The first chunk is in flight at replica 0, which is also the leader and serves the subscription.
            if number == 2000:
                group.kill_replica(0)
            yield b"%d" % number

    with Client(group.group_file) as client, client.subscribe() as subscription:
        client.submit_message(b"first", entry=0)
        assert next(subscription).payload == b"first"
        receipts = client.submit_messages(generate_payloads())
        assert sorted(receipt.index for receipt in receipts) == list(range(1, message_count + 1))
        log = list(islice(subscription, message_count))
        assert [log[receipt.index - 1].payload for receipt in receipts] == [b"%d" % n for n in range(message_count)]
        assert client.read_messages(1, 2 * message_count) == log

    group.kill_replica(1)
    with (
        Client(group.group_file, ClientOptions(timeout_s=1)) as client,
        pytest.raises((OutcomeUnknownError, UnavailableError)) as error,
    ):
        client.submit_message(b"without a quorum")
    group.start_replicas([1])
    with Client(group.group_file) as client:
        assert client.submit_message(error.value.message).index == message_count + 1
        assert client.read_messages(message_count + 2) == []


def test_follows_new_epoch(create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"epoch 0")
        group.start_next_epoch()
        receipt = client.submit_message(b"epoch 1")
        assert client.group.get_newest_epoch().number == 1
    with pytest.raises(UnknownEpochError):
        verify_receipt(Group.read_file(group.group_file), receipt.to_bytes())
    with Client(group.group_file) as client:
        assert [message.payload for message in client.read_messages()] == [b"epoch 0", b"epoch 1"]
    with Client(group.group_file) as client:
        assert client.refresh_epochs() == 1


def test_connects_with_mutual_tls(create_group, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    for name in ("server", "client"):
        certificate = authority.issue_cert(f"{name}.test")
        certificate.cert_chain_pems[0].write_to_path(tmp_path / f"{name}.pem")
        certificate.private_key_pem.write_to_path(tmp_path / f"{name}.key")
        (tmp_path / f"{name}.key").chmod(0o600)
    files = {"certificate_file": "server.pem", "key_file": "server.key", "client_ca_file": "authority.pem"}
    group = create_group(*(f"--set=api.tls.{key}={tmp_path / name}" for key, name in files.items()))
    group.start_replicas()
    trust = {"ca_file": tmp_path / "authority.pem", "server_name": "server.test"}
    identity = {"certificate_file": tmp_path / "client.pem", "key_file": tmp_path / "client.key"}
    with Client(group.group_file, ClientOptions(tls=TlsOptions(**trust, **identity))) as client:
        assert client.submit_message(b"encrypted").index == 0
    for tls in (None, TlsOptions(**trust), TlsOptions(**trust | {"server_name": "other.test"}, **identity)):
        with Client(group.group_file, ClientOptions(tls=tls)) as client, pytest.raises(UnavailableError):
            client.submit_message(b"refused")
        with Client(group.group_file, ClientOptions(tls=tls)) as client, pytest.raises(UnavailableError):
            client.subscribe().receive_messages(timeout_s=60)
    with Client(group.group_file) as client, pytest.raises(UnavailableError, match="if they use TLS"):
        client.read_messages()


def test_names_tls_option_that_replicas_do_not_use(shared_group):
    with (
        Client(shared_group.group_file, ClientOptions(tls=TlsOptions())) as client,
        pytest.raises(UnavailableError, match="do not use TLS"),
    ):
        client.read_messages()


def test_bypasses_proxy_for_loopback(shared_group, monkeypatch):
    # A bound socket that does not listen refuses connections.
    with socket.socket() as proxy:
        proxy.bind(("127.0.0.1", 0))
        for name in ("no_proxy", "no_grpc_proxy"):
            monkeypatch.delenv(name, raising=False)
        for name in ("grpc_proxy", "https_proxy", "http_proxy"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with Client(shared_group.group_file) as client:
            assert client.read_messages(0, 1)[0].index == 0


def test_idle_client_saves_its_first_message_after_the_lifetime_was_lowered(create_group):
    group = create_group()
    group.start_replicas()
    with Client(group.group_file, ClientOptions(lifetime_s=20, timeout_s=60)) as client:
        client.submit_message(b"earlier")
        group.start_next_epoch("max_lifetime_ms=10000")
        with Client(group.group_file) as observer:
            while observer.refresh_epochs() == 0:
                pass
        assert client.submit_message(b"first").index == 1


def test_new_subscription_waits_while_no_member_accepts_connections(create_group):
    group = create_group()
    with Client(group.group_file) as client, client.subscribe() as subscription:
        while not subscription.outage:
            assert subscription.receive_messages(timeout_s=0.1) == []
        group.start_replicas()
        with Client(group.group_file) as writer:
            writer.submit_message(b"first")
        assert next(subscription).payload == b"first"
