"""The `stockade` command with members whose answers are outdated."""

import functools
import json
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest


class StaleProposalsProxy(grpc.GenericRpcHandler):
    """Forwards unary calls to a replica, but repeats its first list of proposals."""

    def __init__(self, channel):
        self.channel = channel
        self.call_once = functools.cache(lambda method, request: channel.unary_unary(method)(request))

    def service(self, details):
        def handle_call(request, context):
            if details.method.endswith("/GetProposals"):
                return self.call_once(details.method, request)
            headers = [item for item in details.invocation_metadata if item[0].startswith("stockade-")]
            response, call = self.channel.unary_unary(details.method).with_call(request, metadata=headers)
            context.send_initial_metadata([item for item in call.initial_metadata() if item[0].startswith("stockade-")])
            return response

        return grpc.unary_unary_rpc_method_handler(handle_call)


def test_approval_succeeds_if_removed_signer_never_sees_adoption(create_group):
    group = create_group()
    group.start_replicas()
    group.wait_until_ready()
    new_key = json.loads(group.run_command("keygen", "--json", "--output-file", group.directory / "new.key"))
    options = ["--json", "--force", "--config", group.get_config_path(0), "--rekey", f"3,{new_key['public_key']}"]
    proposal_id = json.loads(group.run_command("member", "propose", *options))["id"]
    group.run_command("member", "approve", "--force", "--config", group.get_config_path(1), proposal_id)
    # This waits until replica 3 has the proposal.
    group.run_command("member", "approve", "--force", "--dry-run", "--config", group.get_config_path(3), proposal_id)

    address, config_path = f"127.0.0.1:{group.base_port + 3}", group.get_config_path(3).with_name("proxied.toml")
    with grpc.insecure_channel(address) as channel:
        server = grpc.server(ThreadPoolExecutor(4), [StaleProposalsProxy(channel)])
        proxy_address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        config_path.write_text(group.get_config_path(3).read_text().replace(address, proxy_address))
        server.start()
        try:
            options = ["--json", "--force", "--replica", 3, "--config", config_path, proposal_id]
            assert json.loads(group.run_command("member", "approve", *options))["state"] == "adopted"
        finally:
            server.stop(None)


def test_group_update_does_not_trust_member_that_missed_an_epoch(create_group):
    group = create_group()
    group.start_replicas()
    group.wait_until_ready()
    group.kill_replica(3)
    group.start_next_epoch()
    group.kill_replicas()
    group.start_replicas([3])
    with pytest.raises(AssertionError, match="no quorum of epoch 0 confirms"):
        group.run_command("group", "update", "--group", group.group_file)
