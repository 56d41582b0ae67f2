"""Upgrades from `previous_binary` to the binary under test, following docs/upgrading.md."""

import asyncio
import collections
import json

from directed_scenarios import record_measurement, wait_until_pruned
from scenarios import register_scenario

MAX_VERIFY_COMMAND_COUNT = 25


def list_recorded_receipts(group):
    """Returns the successful unary submissions that the previous release answered."""
    group.output.flush()
    events = map(json.loads, (group.directory / "record.jsonl").read_text().splitlines())
    return [
        event
        for event in events
        if event["kind"] == "submit" and event["result"] == "saved" and event["is_previous_release"]
    ]


async def write_previous_history(run):
    """Creates epochs, a rejoin, a crash and a backup with the previous release. Returns the backup's path."""
    group = run.group
    await asyncio.sleep(4)
    await run.change_membership("parameter")
    await run.restart_replicas([run.generator.choice(run.list_members())], "empty")
    await run.wait_until_ready()
    await run.change_membership("rekey")
    await run.wait_until_ready()
    await run.restart_replicas([run.get_leader()])
    await run.wait_until_ready()
    await wait_until_pruned(run)
    backup_path = group.directory / "backup-previous"
    status, output = await group.run_command(
        "backup", "create", "--config", group.replicas[1].config_path, "--output-directory", backup_path
    )
    if status != 0:
        run.record_failure("previous_backup_failed", output, is_note=True)
    await asyncio.sleep(run.generator.uniform(1, 3))
    return backup_path


async def upgrade_replicas(run):
    """Kills the replicas under load, and restarts them on the new binary in `upgrade_order`."""
    group, replicas = run.group, run.list_members()
    run.generator.shuffle(replicas)
    group.record_fault("upgrade", order=group.settings["upgrade_order"])
    for batch in (
        [replicas] if group.settings["upgrade_order"] == "simultaneous" else [[replica] for replica in replicas]
    ):
        for replica in batch:
            replica.binary = group.tested_binary
        await run.restart_replicas(batch)
        await asyncio.sleep(run.generator.choice([0.2, 2, 5]))
    group.binary = group.tested_binary
    # The followers run the previous release beside upgraded members for 8 s.
    await asyncio.sleep(8)
    for follower in group.followers.values():
        await group.stop_replica(follower)
        group.start_replica(follower)


async def check_previous_receipts(run, messages):
    """Requires the same index for each of `messages`, and that `stockade verify` accepts a sample of the receipts."""
    group, workload, results, replicas = run.group, run.workload, collections.Counter(), run.list_members()

    async def look_up_messages(replica, share):
        for message in share:
            for _ in range(50):
                reply = await workload.lookup_message(replica, message, True)
                if reply["result"] != "unavailable":
                    break
                await asyncio.sleep(0.2)
            results[reply["result"]] += 1
            is_pruned = reply["result"] == "pruned" and message.index < reply["first_index"]
            if not is_pruned and (reply["result"], reply.get("index")) != ("saved", message.index):
                run.record_failure(
                    "previous_receipt_not_confirmed",
                    f"member {replica.slot}, index {message.index}: {reply['result']} {reply.get('text')}",
                )

    # The newest come first, since each `pruned` waits for a barrier while retention continues.
    messages = sorted(messages, key=lambda message: -message.index)
    await asyncio.gather(
        *(look_up_messages(replica, messages[rank :: len(replicas)]) for rank, replica in enumerate(replicas))
    )
    await group.run_command("group", "update", "--group", group.group_path)
    receipts, document_path = list_recorded_receipts(group), group.directory / "receipt.json"
    for event in receipts[:: len(receipts) // MAX_VERIFY_COMMAND_COUNT + 1] + receipts[-3:]:
        document_path.write_text(
            json.dumps({"message_id": event["id"], **{key: event[key] for key in ("index", "height", "receipt")}})
        )
        status, output = await group.run_command("verify", "--group", group.group_path, document_path)
        results[f"verify_status_{status}"] += 1
        if status != 0:
            run.record_failure("previous_receipt_refused", output)
    record_measurement(run, previous_message_count=len(messages), results=results)


@register_scenario(load_scale=0.4, large_scale=0.3, has_service=True, recovery_timeout_s=60)
async def run_upgrade(run):
    """Upgrades a group with history, then restores the previous release's backup and empties a disk."""
    group = run.group
    backup_path = await write_previous_history(run)
    await upgrade_replicas(run)
    messages = [message for message in run.workload.messages if message.index is not None]
    if not await run.wait_until_ready():
        return
    await check_previous_receipts(run, messages)
    status, output = await group.run_command("backup", "verify", "--group", group.group_path, "--backup", backup_path)
    record_measurement(run, backup_verify_status=status, output=output[-300:])
    if status != 0:
        run.record_failure("previous_backup_refused", output)
    replica = run.list_members()[2]
    await group.stop_replica(replica)
    group.delete_data(replica)
    group.kill_service(replica, deletes_state=True)
    status, output = await group.run_command(
        "backup", "restore", "--config", replica.config_path, "--backup", backup_path
    )
    if status != 0:
        run.record_failure("previous_backup_not_restored", output)
    replica.disk = "restored"
    group.start_replica(replica)
    if not await run.wait_until_ready():
        return
    await run.restart_replicas([run.list_members()[0]], "empty")
    if not await run.wait_until_ready():
        return
    status, output = await group.run_command(
        "backup",
        "create",
        "--config",
        group.replicas[3].config_path,
        "--output-directory",
        group.directory / "backup-new",
    )
    if status != 0:
        run.record_failure("backup_of_upgraded_log_failed", output)


@register_scenario(load_scale=0.3, large_scale=0.3, delay_s=0.02, recovery_timeout_s=60)
async def run_upgrade_during_change(run):
    """Upgrades while an approval or a rejoin is in flight, and while one member lags. Then f members stay down."""
    group, generator = run.group, run.generator
    await asyncio.sleep(3)
    replicas = run.list_members()
    options = ["--parameter", "capacity_bytes_per_s=33000000"]
    output = (await group.run_command("member", "propose", *options, "--config", replicas[0].config_path, "--json"))[1]
    proposal_id, quorum = json.loads(output)["id"], 2 * len(replicas) // 3 + 1

    def approve_proposal(replica):
        return group.run_command("member", "approve", proposal_id, "--config", replica.config_path, "--timeout-s", "3")

    await asyncio.gather(*map(approve_proposal, replicas[1 : quorum - 1]))
    is_rejoin = group.settings["seed"] % 2
    if is_rejoin:
        await run.restart_replicas(replicas[-1:], "empty")
        await asyncio.sleep(generator.uniform(0.5, 2))
    else:
        group.set_paused(replicas[-1], True)
        await asyncio.sleep(2)
        run.workload.start_task(approve_proposal(replicas[quorum - 1]))
        await asyncio.sleep(generator.uniform(0.1, 0.3))
    await upgrade_replicas(run)
    messages = [message for message in run.workload.messages if message.index is not None]
    if not await run.wait_until_ready():
        return
    if not await run.is_change_adopted(options):
        await asyncio.gather(*map(approve_proposal, replicas[quorum - 1 :]))
        await asyncio.sleep(2)
    if not await run.is_change_adopted(options):
        run.record_failure("previous_proposal_not_adopted", proposal_id)
    await check_previous_receipts(run, messages)
    await run.restart_replicas(replicas[:1], "empty")
