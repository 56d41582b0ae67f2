"""Fixed schedules for single promises. Those with load_scale = 0 are minimal reproductions."""

import asyncio
import collections
import json
import os
import shutil
import signal

from group import DAMAGE_METHODS
from scenarios import register_scenario
from workload import get_unix_ms


async def save_message(run, replica, **options):
    message = run.workload.create_message(**{"size_bytes": 10, "lifetime_ms": 7000, "is_once": False, **options})
    for _ in range(100):
        if (await run.workload.submit_message(replica, message))["result"] == "saved":
            break
        await asyncio.sleep(0.1)
    return message


async def wait_until_pruned(run):
    def is_pruned():
        return all(
            replica.status and replica.status["first_index"]
            for replica in run.list_members()
            if replica.process and replica.slot not in run.group.settings["archive_slots"]
        )

    if run.group.settings["retention_s"] and not await run.wait_until(is_pruned, 90):
        raise RuntimeError("a replica has pruned nothing after 90 s, so the scenario's precondition does not hold")


def record_measurement(run, **fields):
    run.group.record_event("measurement", **fields)


@register_scenario(has_service=True, load_scale=0, max_lifetime_ms=180000)
async def run_rejected_retry(run):
    """A replica that is behind its service gets a retry of a saved message, which the service now rejects."""
    group, replica = run.group, run.group.replicas[3]
    message = await save_message(run, group.replicas[0], is_once=True, lifetime_ms=100000)
    await asyncio.sleep(0.5)
    pairs = group.add_partition([3], [0, 1, 2])
    await group.stop_replica(replica)
    group.delete_data(replica)
    group.start_replica(replica)
    await asyncio.sleep(3)
    submission, lookup = (
        await run.workload.submit_message(replica, message),
        await run.workload.lookup_message(replica, message),
    )
    record_measurement(
        run,
        saved_index=message.index,
        retry=submission["result"],
        text=submission.get("text"),
        lookup=lookup["result"],
        is_ready=replica.is_ready(),
    )
    group.remove_partition(pairs)


@register_scenario(load_scale=0, max_lifetime_ms=180000)
async def run_paused_reads(run):
    """Requests wait in the socket of a paused replica while the group saves a message."""
    group, workload, replica = run.group, run.workload, run.group.replicas[3]
    for _ in range(3):
        await save_message(run, group.replicas[0])
        group.set_paused(replica, True)
        message = await save_message(run, group.replicas[0])
        await asyncio.sleep(7)
        replies = asyncio.gather(
            workload.lookup_message(replica, message),
            workload.read_page(replica, message.index, 1, True),
            workload.read_status(replica),
        )
        await asyncio.sleep(0.2)
        group.set_paused(replica, False)
        lookup, page, status = await replies
        record_measurement(
            run,
            lookup=lookup["result"],
            page=page["result"],
            page_count=page.get("count"),
            is_ready=status.get("is_ready"),
        )
        await run.wait_until_ready()


@register_scenario(load_scale=0.3, delay_s=0.02, duration_s=40)
async def run_kill_on_receipt(run):
    """Kills every replica on a receipt. In the first two rounds, the entry replica and f - 1 others return empty."""
    group, deadline, round_count = run.group, run.group.get_time() + run.group.settings["duration_s"], 0
    while group.get_time() < deadline:
        replicas = run.list_members()
        run.generator.shuffle(replicas)
        if round_count == 0:
            replicas.sort(key=lambda replica: replica is not run.get_leader())
        await save_message(run, replicas[0], size_bytes=run.generator.choice([10, 10, 2097152]))
        await run.restart_replicas(
            replicas, "empty" if round_count < 2 else "intact", affected=replicas[: run.get_max_faulty()]
        )
        round_count += 1
        if not await run.wait_until_ready():
            return


@register_scenario(load_scale=0, max_lifetime_ms=180000, delay_s=0.05, duration_s=25)
async def run_restart_reads(run):
    """Kills every replica on a receipt, restarts them with intact disks, and looks the message up at each."""
    group, results = run.group, collections.Counter()
    deadline = group.get_time() + group.settings["duration_s"]

    async def poll_lookup(replica, message):
        while (result := (await run.workload.lookup_message(replica, message))["result"]) in (
            "transport",
            "unavailable",
        ):
            await asyncio.sleep(0.01)
        results[result] += 1

    while group.get_time() < deadline:
        message = await save_message(run, run.generator.choice(run.list_members()), lifetime_ms=100000)
        await run.restart_replicas(run.list_members())
        await asyncio.wait_for(asyncio.gather(*(poll_lookup(replica, message) for replica in run.list_members())), 60)
        await run.wait_until_ready()
    record_measurement(run, first_lookup_results=results)


@register_scenario(load_scale=0, max_lifetime_ms=180000, delay_s=0.1)
async def run_restart_reads_asymmetric(run):
    """Replica 3 gets commit votes 100 ms before its peers. All are killed on its receipt, and 3 restarts last."""
    group, entry, results = run.group, run.group.replicas[3], collections.Counter()
    group.update_rules(undelayed=[3])

    async def poll_lookup(replica, message):
        while (result := (await run.workload.lookup_message(replica, message))["result"]) in (
            "transport",
            "unavailable",
        ):
            await asyncio.sleep(0.01)
        results[result] += 1

    for _ in range(5):
        message = await save_message(run, entry, lifetime_ms=100000)
        others = [replica for replica in run.list_members() if replica is not entry]
        await asyncio.gather(run.restart_replicas(others), group.stop_replica(entry))
        await asyncio.wait_for(asyncio.gather(*(poll_lookup(replica, message) for replica in others)), 60)
        group.start_replica(entry)
        await run.wait_until_ready()
    record_measurement(run, first_lookup_results=results)


@register_scenario(retention_s=3, has_service=True, load_scale=0.5, recovery_timeout_s=60)
async def run_damage_behind_service(run):
    """The service of replica 3 is down while peers prune. One unapplied block is then damaged at replica 3."""
    group, replica = run.group, run.group.replicas[3]
    await asyncio.sleep(12)
    group.kill_service(replica)
    await asyncio.sleep(4)
    message = await save_message(run, group.replicas[0], size_bytes=1000)
    await run.wait_until(
        lambda: all(group.replicas[slot].status["first_index"] > message.index + 500 for slot in range(3)), 90
    )
    await group.stop_replica(replica)
    for path in replica.data_directory.glob("log/*"):
        if (offset := path.read_bytes().find(message.create_payload())) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([message.create_payload()[0] ^ 1]), offset)
            group.record_fault("damage", 3, method="one payload bit", files=[path.name])
    replica.disk = "damaged(one payload bit)"
    group.start_replica(replica)
    if not await run.wait_until_ready():
        await run.restart_replicas([replica], "empty")


@register_scenario(load_scale=0.1, configuration={"max_disk_bytes": 512 << 20})
async def run_full_disk(run):
    """Fills max_disk_bytes on every replica, then raises it in a rolling restart."""
    group, results = run.group, collections.deque(maxlen=40)

    async def fill_disk(replica):
        while group.get_time() < 150 and not (len(results) == 40 and "saved" not in results):
            reply = await run.workload.submit_message(
                replica, run.workload.create_message(2 << 20, 9000, allows_retry=False), False
            )
            results.append(reply["result"])
            await asyncio.sleep(0 if reply["result"] == "saved" else 0.3)

    await asyncio.gather(*map(fill_disk, run.list_members()))
    record_measurement(
        run,
        last_results=collections.Counter(results),
        is_space_low=[item.status["is_space_low"] for item in run.list_members()],
    )
    for replica in run.list_members():
        replica.config_path.write_text(replica.config_path.read_text().replace(str(512 << 20), str(2 << 30)))
        await run.restart_replicas([replica], signal_number=signal.SIGTERM)
        await asyncio.sleep(3)


@register_scenario(member_count=7, retention_s=3, has_service=True, load_scale=0.6)
async def run_stale_disks(run):
    """f replicas, including the leader, return to backups; the second time all others restart too."""
    for restarts_all, age_s in [(False, 0.3), (True, 0.3), (True, 8)]:
        await asyncio.sleep(2)
        stale = run.reserve_replicas(run.get_max_faulty(), prefers_leader=True)
        await asyncio.gather(*map(run.group.create_backup, stale))
        await asyncio.sleep(age_s)
        await run.restart_replicas(run.list_members() if restarts_all else stale, "stale", affected=stale)
        run.release_replicas(stale)
        if not await run.wait_until_ready():
            return


@register_scenario(load_scale=0, max_lifetime_ms=180000)
async def run_stale_disk_in_partition(run):
    """Only replica 2 holds the newest batch of replica 3, which returns to a backup while 2 is unreachable."""
    group, replica = run.group, run.group.replicas[3]
    await save_message(run, replica)
    await asyncio.sleep(0.3)
    pairs = group.add_partition([0, 1], [2, 3])
    await asyncio.sleep(0.1)
    await group.create_backup(replica)
    run.workload.start_task(run.workload.submit_message(replica, run.workload.create_message(10, 100000)))
    await asyncio.sleep(0.5)
    await group.stop_replica(replica)
    await group.restore_backup(replica)
    isolation = group.add_partition([2], [0, 1, 3])
    group.remove_partition(pairs)
    group.start_replica(replica)
    await run.wait_until(replica.is_ready, 10)
    await run.workload.submit_message(replica, run.workload.create_message(10, 100000))
    group.remove_partition(isolation)
    await asyncio.sleep(8)
    record_measurement(
        run, members=group.replicas[0].status["members"], sanctions=group.replicas[0].status["sanctions"]
    )


@register_scenario(member_count=5, has_service=True, load_scale=0.6)
async def run_twin(run):
    """A copy of the leader starts from a backup while the original runs. Each peer reaches one of the two."""
    group, replica = run.group, run.get_leader()
    await asyncio.sleep(2)
    await group.create_backup(replica)
    twin = await group.create_twin(replica)
    group.start_replica(twin)
    run.workload.start_task(run.workload.monitor_replica(twin))
    peers = sorted(group.members - {replica.slot})
    for twin_peer_count in [len(peers) - 1, len(peers), 0, 1, len(peers) // 2, len(peers), 0]:
        group.update_rules(twin=replica.slot, twin_peers=run.generator.sample(peers, twin_peer_count))
        await asyncio.sleep(run.generator.uniform(4, 7))
    await group.stop_replica(twin)
    group.update_rules(twin=None, twin_peers=[])


@register_scenario(retention_s=3, has_service=True, snapshot_padding_bytes=8 << 20, load_scale=0.6, interval_blocks=256)
async def run_state_sync(run):
    """Kills a replica during and after its state sync, while retries of live messages continue."""
    _group, generator = run.group, run.generator
    await wait_until_pruned(run)
    for replica in generator.sample(run.list_members(), 2):
        await run.restart_replicas([replica], "empty")
        for delay_s in (1.2, 1.4, 1.6, 1.9, 2.5, 3):
            await asyncio.sleep(delay_s * generator.uniform(0.9, 1.1))
            others = [item for item in run.list_members() if item is not replica]
            await run.restart_replicas(
                generator.choice([[replica], [replica], [generator.choice(others)], run.list_members()])
            )
        if not await run.wait_until_ready():
            return


@register_scenario(load_scale=0.5, recovery_timeout_s=60)
async def run_damage(run):
    """Applies six damage methods, each to one replica, and audits that replica."""
    settings = run.group.settings
    methods = settings["damage_methods"] or [
        DAMAGE_METHODS[(settings["seed"] + 7 * step) % len(DAMAGE_METHODS)] for step in range(6)
    ]
    await asyncio.sleep(20 if settings["retention_s"] else 3)
    await run.restart_replicas(run.list_members())
    await asyncio.sleep(3)
    for step, method in enumerate(methods):
        replica = run.list_members()[step % len(run.list_members())]
        if "ids/" in method and "block_interval_ms" in settings["parameters"]:
            # The first run of the id index appears after 4,096 blocks.
            await run.wait_until(lambda replica=replica: any(replica.data_directory.glob("ids/*.run")), 90)
        await run.restart_replicas([replica], method)
        if not await run.wait_until_ready():
            return
        await run.audit_replica(replica)


@register_scenario(retention_s=3, load_scale=0.4, recovery_timeout_s=45)
async def run_old_group_file(run):
    """Two peers rotate their keys. Replica 3 is then restored as operations.md says, with a backed-up group file."""
    group, replica = run.group, run.group.replicas[3]
    shutil.copy(group.group_path, replica.directory / "group.toml")
    replica.config_path.write_text(replica.config_path.read_text().replace("../group.toml", "group.toml"))
    for slot in (1, 2):
        await run.change_membership("rekey", slot)
        await run.wait_until_ready()
    await wait_until_pruned(run)
    await run.restart_replicas([replica], "empty")
    if not await run.wait_until_ready():
        await group.run_command("group", "update", "--group", replica.directory / "group.toml")
        await run.restart_replicas([replica])


@register_scenario(member_count=7, retention_s=3, load_scale=0.4, recovery_timeout_s=45)
async def run_offline_during_rotation(run):
    """Replica 6 is down, with an intact disk, while four of its six peers rotate their keys in turn."""
    group, replica = run.group, run.group.replicas[6]
    shutil.copy(group.group_path, replica.directory / "group.toml")
    replica.config_path.write_text(replica.config_path.read_text().replace("../group.toml", "group.toml"))
    await group.stop_replica(replica)
    for slot in range(4):
        await run.change_membership("rekey", slot)
        await run.wait_until(group.replicas[slot].is_ready, 30)
    await wait_until_pruned(run)
    group.start_replica(replica)
    if not await run.wait_until_ready():
        await group.run_command("group", "update", "--group", replica.directory / "group.toml")
        await run.restart_replicas([replica])


@register_scenario(retention_s=3, has_service=True, load_scale=0.5, forces_additions=True)
async def run_add_without_spare_vote(run):
    """With one of four members down, adds a fifth, which the new quorum needs; then removes the dead one."""
    await wait_until_pruned(run)
    leader = run.get_leader()
    await run.group.stop_replica(leader)
    await asyncio.sleep(1)
    await run.change_membership("add")
    await run.change_membership("remove", leader.slot)


@register_scenario(member_count=5, load_scale=0.5, delay_s=0.02)
async def run_epoch_change_faults(run):
    """Kills replicas 100 to 350 ms after the approval that completes the quorum is sent."""
    group, generator = run.group, run.generator
    for step in range(8):
        replicas, options = run.list_members(), ["--parameter", f"capacity_bytes_per_s={33_000_000 + step}"]
        output = (
            await group.run_command("member", "propose", *options, "--config", replicas[0].config_path, "--json")
        )[1]
        proposal_id, quorum = json.loads(output)["id"], 2 * len(replicas) // 3 + 1

        def approve_proposal(replica, proposal_id=proposal_id):
            return group.run_command(
                "member", "approve", proposal_id, "--config", replica.config_path, "--timeout-s", "15"
            )

        await asyncio.gather(*map(approve_proposal, replicas[1 : quorum - 1]))
        approval = asyncio.create_task(approve_proposal(replicas[quorum - 1]))
        await asyncio.sleep(generator.uniform(0.1, 0.35))
        leader = run.get_leader()
        await run.restart_replicas(
            generator.choice([replicas, replicas, [leader]]), "empty" if step % 3 == 1 else "intact", affected=[leader]
        )
        await approval
        if not await run.wait_until_ready():
            return


@register_scenario(load_scale=0.5, delay_s=0.05)
async def run_drain(run):
    """A rolling restart, and then two simultaneous drains, of which at most one may succeed in a group of four."""
    group = run.group

    def drain_replica(replica, *options):
        return group.run_command("drain", "--config", replica.config_path, *options)

    for replica in run.list_members():
        status, _ = await drain_replica(replica)
        if status != 0:
            run.record_failure("drain_failed", f"the drain of member {replica.slot} exited with status {status}")
        await run.restart_replicas([replica], signal_number=signal.SIGTERM)
    await run.wait_until_ready()
    run.workload.is_submitting = False
    await asyncio.sleep(3)
    for _ in range(3):
        replicas = [replica for replica in run.list_members() if replica is not run.get_leader()][:2]
        results = await asyncio.gather(*(drain_replica(replica, "--timeout-s", "2") for replica in replicas))
        if all(status == 0 for status, _ in results):
            run.record_failure("two_drains_safe_to_stop", " ".join(output.strip() for _, output in results))
        await asyncio.gather(*(drain_replica(replica, "--undo") for replica in replicas))
        await run.wait_until_ready()


@register_scenario(load_scale=0.2, parameters={"capacity_bytes_per_s": 1_000_000})
async def run_overload(run):
    """Offers several times capacity_bytes_per_s without retries, and restarts the leader meanwhile."""
    workload = run.workload
    for step in range(100):
        messages = [workload.create_message(2000, 8000, allows_retry=False) for _ in range(300)]
        workload.start_task(workload.submit_stream(workload.choose_replica(is_skewed=True), messages))
        await asyncio.sleep(0.1)
        if step == 50:
            await run.restart_replicas([run.get_leader()])
    await asyncio.sleep(12)


@register_scenario(retention_s=40, max_lifetime_ms=30000, load_scale=0.4)
async def run_rotation_with_retention(run):
    """Rotates every key as operations.md says: one member at a time, each ready before the next."""
    group, workload = run.group, run.workload
    await wait_until_pruned(run)
    message = await save_message(run, group.replicas[0], lifetime_ms=24000)
    saved_at, height = group.get_time(), workload.height
    await run.wait_until(lambda: all(max(item.status["snapshot_heights"]) > height for item in run.list_members()), 30)
    await asyncio.sleep(0.5)
    before = [(await workload.read_page(replica, message.index, 1))["result"] for replica in run.list_members()]
    for replica in run.list_members():
        await run.change_membership("rekey", replica.slot)
        await run.wait_until_ready()
    record_measurement(
        run,
        age_s=round(group.get_time() - saved_at, 1),
        is_expired=get_unix_ms() > message.expires_at_ms,
        reads_before=before,
        reads=[(await workload.read_page(replica, message.index, 1))["result"] for replica in run.list_members()],
        lookups=[(await workload.lookup_message(replica, message, True))["result"] for replica in run.list_members()],
        retries=[(await workload.submit_message(replica, message))["result"] for replica in run.list_members()],
    )


@register_scenario(load_scale=0)
async def run_raised_lifetime_retry(run):
    """After max_lifetime_ms is raised, a replica with an empty disk gets a retry of a saved message."""
    group, replica = run.group, run.group.replicas[3]
    await run.approve_change(["--parameter", "max_lifetime_ms=180000"])
    await asyncio.sleep(1)
    message = await save_message(run, group.replicas[0], lifetime_ms=100000)
    pairs = group.add_partition([3], [0, 1, 2])
    await run.restart_replicas([replica], "empty")
    await asyncio.sleep(2)
    reply = await run.workload.submit_message(replica, message)
    record_measurement(
        run, saved_index=message.index, retry=reply["result"], text=reply.get("text"), is_ready=replica.is_ready()
    )
    group.remove_partition(pairs)


@register_scenario(member_count=5, retention_s=3, has_service=True, load_scale=0.4)
async def run_reinstate(run):
    """Removes a running member, and reinstates it after its peers have pruned its next block."""
    group, replica = run.group, run.group.replicas[1]
    await asyncio.sleep(2)
    group.record_fault("remove", 1)
    await run.approve_change(["--remove", "1"])
    await run.wait_until(lambda: 1 not in group.members, 10)
    index = run.workload.message_count
    await run.wait_until(lambda: all(item.status["first_index"] > index + 300 for item in run.list_members()), 60)
    if group.settings["seed"] % 2 == 0:
        await run.restart_replicas([replica])
    await run.approve_change(["--reinstate", "1"])
    await run.wait_until(lambda: 1 in group.members, 10)


@register_scenario(retention_s=3, has_service=True, approval_timeout_s=90)
async def run_parameter_changes(run):
    """Moves each group parameter to a limit and back under load, and restarts one replica after each change."""
    for step, assignment in enumerate(
        [
            "lane_window_bytes=524288",
            "capacity_bytes_per_s=1000000",
            "block_interval_ms=500",
            "max_live_messages=1000",
            "max_lifetime_ms=10000",
            "block_interval_ms=5",
            "capacity_bytes_per_s=32000000",
            "lane_window_bytes=16777216",
            "max_live_messages=2000000",
            "max_lifetime_ms=12000",
            "block_interval_ms=40",
        ]
    ):
        await run.approve_change(["--parameter", assignment])
        await asyncio.sleep(2)
        await run.restart_replicas([run.generator.choice(run.list_members())], "empty" if step % 3 == 2 else "intact")
        await run.wait_until(lambda: all(replica.is_ready() for replica in run.list_members()), 60)


@register_scenario(load_scale=0.2, delay_s=0.02)
async def run_tolerated_faults(run):
    """Holds one fault within f for 10 s at a time. Each ready replica must issue receipts in the last 6 s."""
    group, workload = run.group, run.workload

    async def measure_latencies(replica):
        latencies_ms, deadline = [], group.get_time() + 6
        while (started_at := group.get_time()) < deadline:
            reply = await workload.submit_message(replica, message := workload.create_message(100, 9000))
            if reply.get("cause") == "late":
                # A `refusing` member replies `busy` to the first offer, and must admit its retry.
                reply = await workload.submit_message(replica, message)
                if reply.get("cause") == "late":
                    run.record_failure("late_member_refuses_retry", f"{name}: member {replica.slot}: {reply['text']}")
            result = reply["result"]
            latencies_ms.append(round(1000 * (group.get_time() - started_at)) if result == "saved" else result)
            await asyncio.sleep(0.05)
        saved_ms = sorted(item for item in latencies_ms if isinstance(item, int))
        if not saved_ms and (await workload.read_status(replica)).get("is_ready"):
            run.record_failure(
                "ready_replica_saves_nothing", f"{name}: member {replica.slot} replied {set(latencies_ms)}"
            )
        return f"{saved_ms[len(saved_ms) // 2]}/{saved_ms[-1]}" if saved_ms else "+".join(sorted(set(latencies_ms)))

    for name in [
        "none",
        "leader_output",
        "leader_input",
        "leader_link",
        "to_leader",
        "from_leader",
        "follower_link",
        "none",
    ]:
        leader = run.get_leader().slot
        others = sorted(group.members - {leader})
        cut = others[-run.get_max_faulty() :]
        pairs = group.add_partition(
            *{
                "none": ([], []),
                "leader_output": ([leader], others, True),
                "leader_input": (others, [leader], True),
                "leader_link": ([leader], cut),
                "to_leader": (cut, [leader], True),
                "from_leader": ([leader], cut, True),
                "follower_link": (others[:1], cut),
            }[name]
        )
        await asyncio.sleep(4)
        results = await asyncio.gather(*map(measure_latencies, run.list_members()))
        record_measurement(
            run, fault=name, leader=leader, cut=cut, new_leader=run.get_leader().slot, median_and_max_ms=results
        )
        group.remove_partition(pairs)
        await run.wait_until_ready()


@register_scenario(retention_s=3, has_service=True, load_scale=0.5)
async def run_replace_dead_member(run):
    await wait_until_pruned(run)
    leader = run.get_leader()
    await run.group.stop_replica(leader)
    run.group.kill_service(leader, deletes_state=True)
    await asyncio.sleep(1)
    await run.change_membership("replace", leader.slot)


@register_scenario(
    member_count=7, retention_s=3, has_service=True, load_scale=0.5, interval_blocks=256, snapshot_padding_bytes=4 << 20
)
async def run_damaged_holder(run):
    """Flips bits in the files of a running replica, while one other at a time syncs. Nobody may blame the holder."""
    group, holder = run.group, run.group.replicas[0]
    await wait_until_pruned(run)
    for replica in run.list_members()[1:5]:
        await group.stop_replica(replica)
        group.set_paused(holder, True)
        await asyncio.sleep(0.02)
        for method in ["flip:snapshots/**/*"] * 8 + ["flip:log/*"]:
            group.damage_data(holder, run.generator, method)
        group.set_paused(holder, False)
        await run.change_membership("rekey", replica.slot)
        await run.wait_until_ready()
        await asyncio.sleep(3)
    await asyncio.sleep(25)
