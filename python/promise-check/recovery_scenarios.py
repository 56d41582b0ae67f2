"""Offline recoveries and learners, following docs/recovery.md and docs/operations.md."""

import asyncio
import json
import re
import shutil

from directed_scenarios import record_measurement, wait_until_pruned
from group import Replica
from power_loss import clear_undo_log
from scenarios import register_scenario


async def run_required_command(run, *arguments):
    status, output = await run.group.run_command(*arguments, timeout_s=100)
    if status != 0:
        run.record_failure(f"command_failed:{arguments[0]} {arguments[1]}", output)
    return output


async def recover_group(run, name):
    """Kills every member under load, keeps n - q + 1 disks, and recovers from their backups. No receipt may be lost."""
    group, replicas = run.group, run.list_members()
    run.generator.shuffle(replicas)
    replicas.sort(key=lambda replica: replica.slot not in group.settings["archive_slots"][:1])
    quorum = 2 * len(replicas) // 3 + 1
    kept_count = len(replicas) - quorum + 1
    if group.settings["has_power_loss"]:
        await group.cut_power(replicas, run.generator)
    await asyncio.gather(*map(group.stop_replica, replicas))
    group.record_fault("recovery", kept=[replica.slot for replica in replicas[:kept_count]])
    backup_paths, plan_path = (
        [group.directory / f"backup-{name}-{replica.slot}" for replica in replicas[:kept_count]],
        group.directory / f"plan-{name}",
    )
    for replica, path in zip(replicas, backup_paths, strict=False):
        await run_required_command(run, "backup", "create", "--config", replica.config_path, "--output-directory", path)
    for replica in replicas[kept_count:]:
        group.delete_data(replica)
        group.kill_service(replica, deletes_state=True)
    group.binary = group.tested_binary
    output = await run_required_command(
        run, "recovery", "plan", "--group", group.group_path, "--backup", *backup_paths, "--plan", plan_path
    )
    backup_path = re.search(r"needs the plan and backup (\S+)", output)[1]
    for replica in 3 * replicas[:quorum]:
        output = await run_required_command(
            run, "recovery", "sign", "--config", replica.config_path, "--backup", backup_path, "--plan", plan_path
        )
    record_measurement(run, report=re.findall("(?:Lost|May be lost|Uncertain|Omitted|Unverified)[^\n]{0,60}", output))
    for replica in replicas:
        # Each member has its own group file, because `apply` takes an updated one as a sign of an earlier vote.
        await run_required_command(
            run, "recovery", "apply", "--config", replica.config_path, "--backup", backup_path, "--plan", plan_path
        )
    for replica in replicas:
        clear_undo_log(replica.data_directory, replica.undo_directory)
        group.start_replica(replica)
    for path in [*backup_paths, *group.directory.glob(f"plan-{name}.backup")]:
        shutil.rmtree(path)


@register_scenario(
    load_scale=0.3, large_scale=0.3, has_service=True, round_count=2, delay_s=0.02, recovery_timeout_s=60
)
async def run_recovery(run):
    """Lossless recoveries, each followed by a crash. With `previous_binary`, that release writes the first backups."""
    group = run.group
    for replica in run.list_members():
        shutil.copy(group.group_path, replica.directory / "group.toml")
        replica.config_path.write_text(replica.config_path.read_text().replace("../group.toml", "group.toml"))
    for step in range(group.settings["round_count"]):
        await asyncio.sleep(run.generator.uniform(3, 8))
        await wait_until_pruned(run)
        await recover_group(run, step)
        await asyncio.sleep(run.generator.choice([0.3, 1.2, 3]))
        await run.restart_replicas(
            run.generator.sample(run.list_members(), run.generator.choice([1, len(group.members)]))
        )
        if not await run.wait_until_ready():
            return


@register_scenario(
    load_scale=0.3,
    large_scale=0.3,
    has_service=True,
    round_count=2,
    retention_s=15,
    archive_slots=[0],
    recovery_timeout_s=90,
)
async def run_learners(run):
    """Learners without retention_s replace the only archive in turn, while they and the others are killed."""
    group, archive = run.group, run.group.replicas[0]
    await wait_until_pruned(run)
    for _ in range(group.settings["round_count"]):
        learner = Replica(group, max(group.replicas) + 1)
        learner.directory.mkdir()
        key_path = learner.directory / "replica.key"
        public_key = re.search("[0-9a-f]{64}", (await group.run_command("keygen", "--output-file", key_path))[1])[0]
        group.record_fault("add", learner.slot)
        group.record_fault("remove", archive.slot)
        signers = [replica for replica in run.list_members() if replica is not archive]
        proposal_id = json.loads(
            await run_required_command(
                run,
                "member",
                "propose",
                "--config",
                signers[0].config_path,
                "--remove",
                str(archive.slot),
                "--json",
                "--add-learner",
                f"{learner.slot},{public_key},{group.get_peer_address(learner.slot)},{learner.address}",
            )
        )["id"]
        for signer in signers[1 : 2 * len(group.members) // 3 + 1]:
            await run_required_command(run, "member", "approve", "--config", signer.config_path, proposal_id)
        await run_required_command(
            run,
            "replica",
            "init",
            "--learner",
            "--group",
            group.group_path,
            "--key-file",
            key_path,
            "--output-directory",
            learner.directory,
            *group.config_options,
        )
        group.replicas[learner.slot] = learner
        group.set_listen_addresses(learner)
        group.remove_retention(learner)
        group.update_rules()
        run.workload.start_task(run.workload.monitor_replica(learner))
        group.start_replica(learner)
        for _ in range(4):
            await asyncio.sleep(run.generator.uniform(0.3, 2.5))
            await run.restart_replicas(
                run.generator.choice([[learner], [learner], [archive], signers[:1], [learner, archive, *signers]])
            )
        if not await run.wait_until(lambda slot=learner.slot: slot in group.members, 90):
            return run.record_failure(
                "stall",
                f"learner {learner.slot} is not promoted after 90 s: {learner.status and learner.status['problem']}",
            )
        await group.run_command("group", "update", "--group", group.group_path)
        await group.stop_replica(archive)
        group.kill_service(archive)
        await run.wait_until_ready()
        if learner.status["first_index"] != 0:
            run.record_failure("promoted_archive_lacks_history", f"first_index {learner.status['first_index']}")
        archive = learner
