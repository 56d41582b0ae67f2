"""A client that keeps running across a recovery from an old backup."""

import shutil

import pytest

from stockade_client import Client, HistoryReplacedError


def test_subscription_fails_if_recovery_abandons_its_messages(create_group, tmp_path):
    group, backup = create_group(), tmp_path / "backup"
    plan_options = ["--plan", tmp_path / "recovery.plan", "--backup", backup]
    group.start_replicas()
    with Client(group.group_file) as client:
        client.submit_message(b"kept", entry=0)
        group.run_command("backup", "create", "--config", group.get_config_path(0), "--output-directory", backup)
        client.submit_message(b"lost")
        subscription = client.subscribe()
        assert [next(subscription).payload for _ in range(2)] == [b"kept", b"lost"]

        group.kill_replicas()
        for replica in range(4):
            shutil.rmtree(group.get_config_path(replica).parent / "data")
        group.run_command("recovery", "plan", "--group", group.group_file, *plan_options)
        for step, replicas in [("sign", [0, 1, 2] * 2), ("apply", range(4))]:
            for replica in replicas:
                group.run_command("recovery", step, "--config", group.get_config_path(replica), *plan_options)
        group.start_replicas()

        client.submit_messages([b"new"] * 3)
        with pytest.raises(HistoryReplacedError):
            subscription.receive_messages(timeout_s=60)
