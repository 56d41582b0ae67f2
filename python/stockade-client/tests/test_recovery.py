"""A client that keeps running across a recovery from an old backup."""

import contextlib
import shutil
import time
from types import SimpleNamespace

import grpc
import pytest
from test_results import create_result_handler, read_keys
from test_retired_keys import refuse_as_pruned

from stockade_client import Client, HistoryReplacedError, HistoryUnverifiableError, UnavailableError
from stockade_client import stockade_pb2 as pb
from stockade_client.epochs import MAX_INDEX
from stockade_client.reads import confirm_block, verify_page


def recover_group(group, backup):
    plan_options = ["--plan", backup.with_name("recovery.plan"), "--backup", backup]
    group.kill_replicas()
    for replica in range(4):
        shutil.rmtree(group.get_config_path(replica).parent / "data")
    group.run_command("recovery", "plan", "--group", group.group_file, *plan_options)
    for step, replicas in [("sign", [0, 1, 2] * 2), ("apply", range(4))]:
        for replica in replicas:
            group.run_command("recovery", step, "--config", group.get_config_path(replica), *plan_options)
    group.start_replicas()


def wait_for_recovery(group, client):
    group.wait_until_ready()
    deadline = time.monotonic() + 60
    while client.group.last_recovery == (0, 0):
        assert time.monotonic() < deadline, "the client did not learn the recovery"
        with contextlib.suppress(UnavailableError):
            client.refresh_epochs()


def test_subscription_fails_if_recovery_abandons_its_messages(create_group, create_mocked_client, tmp_path):
    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"kept", entry=0)
        group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        lost_receipt = client.submit_message(b"lost")
        subscription = client.subscribe()
        assert [next(subscription).payload for _ in range(2)] == [b"kept", b"lost"]
        recover_group(group, backup)
        client.submit_messages([b"new"] * 3)
        with pytest.raises(HistoryReplacedError):
            subscription.receive_messages(timeout_s=60)

    with Client(group.group_file) as client:
        client.refresh_epochs()
        with pytest.raises(HistoryReplacedError):
            client.wait_for_result(lost_receipt)
        signers = client.group.get_signing_id(), read_keys(group, range(4))
        options = {"epoch": client.group.get_newest_epoch().number, "height": 1000}
    handlers = {"GetResults": create_result_handler(*signers, b"of another message", **options)}
    with pytest.raises(HistoryReplacedError):
        create_mocked_client(handlers, range(4), group).wait_for_result(lost_receipt)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_subscription_checks_block_far_below_closing_block(create_group, tmp_path, is_replaced):
    group, backup = create_group(), tmp_path / "backup"
    unused_copy = shutil.copytree(group.directory, tmp_path / "copy")
    group.start_replicas()
    with Client(group.group_file) as client:
        height, subscription = client.submit_message(b"first").height, client.subscribe()
        assert next(subscription).payload == b"first"
        if is_replaced:
            group.kill_replicas()
            shutil.rmtree(group.directory)
            unused_copy.rename(group.directory)
            group.start_replicas()
        with Client(group.group_file) as writer:
            while writer.submit_message(b"later", entry=0).height < height + 4:
                pass
        group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        recover_group(group, backup)
        client.submit_message(b"new")
        if is_replaced:
            with pytest.raises(HistoryReplacedError):
                subscription.receive_messages(timeout_s=60)
        else:
            assert next(subscription).payload == b"later"


def test_client_that_knows_a_lost_epoch_follows_the_recovery(create_group, tmp_path):
    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    with Client(group.group_file) as client:
        group.kill_replica(3)
        shutil.rmtree(group.get_config_path(3).parent / "data")
        group.start_replicas([3])
        deadline = time.monotonic() + 60
        while client.refresh_epochs() == 0:
            assert time.monotonic() < deadline, "replica 3 does not rejoin"
        client.submit_message(b"lost")
        subscription = client.subscribe()
        assert next(subscription).payload == b"lost"
        shutil.copy(group.group_file, lost_file := tmp_path / "lost.toml")
        group.run_command("group", "update", "--group", lost_file)
        recover_group(group, backup)
        assert [client.submit_message(b"new").index for _ in range(2)] == [0, 1]
        with pytest.raises(HistoryReplacedError):
            subscription.receive_messages(timeout_s=60)

    # One member could have obtained that chain from retired keys.
    group.wait_until_ready()
    for replica in range(1, 4):
        group.kill_replica(replica)
    with Client(lost_file) as client:
        with contextlib.suppress(UnavailableError):
            client.refresh_epochs()
        assert client.group.last_recovery == (0, 0)


def test_query_does_not_wait_for_abandoned_height(create_group, create_mocked_client, tmp_path):
    def handle_query(forward, request, context):
        while request.min_height >= lost_height and context.is_active():
            time.sleep(0.02)
        return pb.QueryResponse(height=request.min_height, result=b"value")

    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    client = create_mocked_client({"Query": handle_query}, range(4), group, stall_timeout_s=1)
    lost_height = client.submit_message(b"lost").height
    recover_group(group, backup)
    assert client.query_service(b"key").result == b"value"


def test_subscription_in_a_lost_epoch_fails_before_the_recovered_log_reaches_its_height(create_group, tmp_path):
    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    # The recovery and the rejoin of the member that signs no plan reuse the numbers 1 and 2.
    for block_interval_ms in (20, 10):
        group.start_next_epoch(f"block_interval_ms={block_interval_ms}")
    with Client(group.group_file) as client:
        while (lost := client.submit_message(b"lost")).height < 400 or client.group.get_newest_epoch().number < 2:
            pass
        subscription = client.subscribe(lost.index)
        assert next(subscription).payload == b"lost"
        recover_group(group, backup)
        with pytest.raises(HistoryReplacedError):
            subscription.receive_messages(timeout_s=60)
        assert client.submit_message(b"new").height < lost.height


def test_certificate_of_a_recovery_reveals_it_and_an_archive_proves_a_kept_block(
    create_group, create_mocked_client, tmp_path
):
    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    with Client(group.group_file) as writer:
        height = writer.submit_message(b"kept", entry=0).height
        while writer.submit_message(b"later", entry=0).height < height + 4:
            pass
        page = writer._connections.call_method(0, "Read", pb.ReadRequest(limit=1), pb.Page, 60)
        position = verify_page(writer._connections, 0, page, 0).position
        group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        recover_group(group, backup)
        group.wait_until_ready()
        writer.submit_message(b"new", entry=0)
        request = pb.BlockRequest(height=writer.group.find_closing_summary(0)[0])
        with Client(group.group_file) as reader:
            closing_proof = reader._connections.call_method(0, "GetBlock", request, pb.BlockResponse, 60).block_proof
            reader._connections.verify_block_proof(0, closing_proof)
            assert reader.group.last_recovery == writer.group.last_recovery != (0, 0)

    reader = create_mocked_client({"GetBlock": refuse_as_pruned, "GetBlockRange": refuse_as_pruned}, range(1, 4), group)
    reader.refresh_epochs()
    assert confirm_block(reader._connections, reader._checker, position)
    replaced = position._replace(summary=position.summary._replace(digest=bytes(32)))
    assert not confirm_block(reader._connections, reader._checker, replaced)

    handlers = dict.fromkeys(["GetBlock", "GetBlockRange"], refuse_as_pruned)
    reader = create_mocked_client(handlers, range(4), group)
    reader.refresh_epochs()
    with pytest.raises(HistoryUnverifiableError):
        confirm_block(reader._connections, reader._checker, position)


def test_subscription_at_a_block_that_every_member_has_pruned_is_unverifiable_even_if_a_later_block_is_kept(
    create_group, create_mocked_client, tmp_path
):
    def handle_block_call(forward, request, context):
        return forward(request) if request.height > receipt.height else refuse_as_pruned(forward, request, context)

    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    handlers = dict.fromkeys(["GetBlock", "GetBlockRange"], handle_block_call)
    handlers["GetResult"] = lambda *_: pb.ResultResponse(result=b"result")
    reader = create_mocked_client(handlers, range(4), group)
    subscription, paused_subscription = reader.subscribe(), reader.subscribe()
    with Client(group.group_file) as writer:
        receipt, deadline = writer.submit_message(b"kept", entry=0), time.monotonic() + 60
        message = next(subscription)
        assert next(paused_subscription) == message
        while subscription._timestamp_ms <= message.timestamp_ms:
            assert subscription.receive_messages(timeout_s=0.1) == [] and time.monotonic() < deadline
        writer.submit_message(b"later", entry=0)
    group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    recover_group(group, backup)
    wait_for_recovery(group, reader)
    with pytest.raises(HistoryUnverifiableError):
        subscription.receive_messages(timeout_s=60)
    with pytest.raises(HistoryUnverifiableError):
        paused_subscription.receive_messages(timeout_s=60)
    with pytest.raises(HistoryUnverifiableError):
        reader.wait_for_result(receipt)


def test_subscription_at_a_pruned_block_waits_for_the_archive_after_a_recovery(
    create_group, create_mocked_client, tmp_path
):
    def handle_archive_call(forward, request, context):
        if is_archive_down:
            context.abort(grpc.StatusCode.UNAVAILABLE, "Socket closed")
        return forward(request)

    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    group.wait_until_ready()
    handlers = dict.fromkeys(["GetBlock", "GetBlockRange"], refuse_as_pruned)
    handlers[0], is_archive_down = dict.fromkeys(handlers, handle_archive_call), True
    reader = create_mocked_client(handlers, range(4), group, stall_timeout_s=1)
    subscription = reader.subscribe()
    with Client(group.group_file) as writer:
        height = writer.submit_message(b"kept", entry=0).height
        assert next(subscription).payload == b"kept"
        while writer.submit_message(b"later", entry=0).height < height + 4:
            pass
    group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
    recover_group(group, backup)
    wait_for_recovery(group, reader)
    assert subscription.receive_messages(timeout_s=2) == [] and subscription.outage
    with pytest.raises(UnavailableError, match=r"replicas \[0\]"):
        next(subscription)
    is_archive_down = False
    messages, deadline = [], time.monotonic() + 60
    while not messages:
        assert time.monotonic() < deadline, "the archive did not prove the block"
        with contextlib.suppress(UnavailableError):
            messages = subscription.receive_messages()
    assert messages[0].index == 1


def test_member_with_the_abandoned_history_cannot_serve_it_to_a_new_client(
    create_group, create_mocked_client, tmp_path
):
    group, backup = create_group(), tmp_path / "backup"
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"kept", entry=0)
        group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        client.submit_message(b"lost", entry=0)
        pages = {
            index: client._connections.call_method(0, "Read", pb.ReadRequest(from_index=index), pb.Page, 30)
            for index in (1, MAX_INDEX)
        }
    old_group = SimpleNamespace(
        base_port=group.base_port,
        directory=group.directory,
        group_file=shutil.copy(group.group_file, tmp_path / "old.toml"),
    )
    recover_group(group, backup)
    with Client(group.group_file) as client:
        assert client.submit_message(b"new").index == 1

    def create_deceived_client():
        """The member that it asks first is the hostile one."""
        asked_replicas = []

        def create_handlers(replica):
            def handle_read(forward, request, context):
                asked_replicas.append(replica)
                return pages[request.from_index] if replica == asked_replicas[0] else forward(request)

            def handle_subscribe(forward, request, context):
                response = handle_read(forward, request, context)
                return iter([response]) if isinstance(response, pb.Page) else response

            return {"Read": handle_read, "Subscribe": handle_subscribe}

        return create_mocked_client({replica: create_handlers(replica) for replica in range(4)}, range(4), old_group)

    assert [message.payload for message in create_deceived_client().read_messages(1, 1)] == [b"new"]
    with create_deceived_client().subscribe(1) as subscription:
        assert next(subscription).payload == b"new"
