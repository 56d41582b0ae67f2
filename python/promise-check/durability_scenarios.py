"""Schedules for power loss, results, archives, followers and overload."""

import asyncio
import signal

from directed_scenarios import record_measurement, wait_until_pruned
from scenarios import TWO_FOLLOWERS, register_scenario


async def save_with_result(run, replica, size_bytes=10):
    """Returns once `replica` has answered a message with its receipt, and with its result if there is a service."""
    message = run.workload.create_message(size_bytes, 9000, is_once=False)
    for _ in range(50):
        reply = await run.workload.submit_message(
            replica, message, waits_for_result=run.workload.has_service and run.generator.random() < 0.6
        )
        if reply["result"] in ("saved", "expired"):
            return
        await asyncio.sleep(0.1)


@register_scenario(
    has_service=True,
    has_power_loss=True,
    followers=TWO_FOLLOWERS,
    load_scale=0.3,
    large_scale=0.3,
    duration_s=50,
    delay_s=0.01,
    max_sync_delay_us=30000,
)
async def run_power_loss(run):
    """Cuts the power of all nodes on a receipt or a result. In some rounds, f members return empty or stay down."""
    group, generator, deadline = run.group, run.generator, run.group.get_time() + run.group.settings["duration_s"]
    empty_round_count = 0
    while group.get_time() < deadline:
        replicas = run.list_members()
        generator.shuffle(replicas)
        await asyncio.sleep(generator.uniform(0, 2))
        await save_with_result(run, replicas[0], generator.choice([10, 10, 10, 500000]))
        nodes = replicas + list(group.followers.values())[: generator.choice([0, 2])]
        await group.cut_power(nodes, generator)
        variant, affected = (
            generator.choice(["intact", "intact", "empty", "late", "repeated"]),
            replicas[: run.get_max_faulty()],
        )
        if variant == "empty" and empty_round_count < 2:
            empty_round_count += 1
            for replica in affected:
                group.delete_data(replica)
                group.kill_service(replica, deletes_state=True)
        for node in nodes:
            if variant != "late" or node not in affected:
                group.start_replica(node)
        if variant == "late":
            await asyncio.sleep(4)
            for replica in affected:
                group.start_replica(replica)
        if variant == "repeated":
            await asyncio.sleep(generator.uniform(0.1, 3))
            await run.inject_power_loss(len(replicas))
        if not await run.wait_until_ready():
            return


@register_scenario(has_service=True, has_power_loss=True, load_scale=0, max_sync_delay_us=100000)
async def run_first_results(run):
    """All members lose power on the receipt of the group's first message, and their services return in turn."""
    group, replicas = run.group, run.list_members()
    await run.workload.submit_message(replicas[0], run.workload.create_message(10, 9000, is_once=False))
    await asyncio.sleep(run.generator.uniform(0, 0.02))
    await group.cut_power(replicas, run.generator)
    for replica in replicas:
        group.start_replica(replica)
    for replica in replicas[1:]:
        group.kill_service(replica)
    for replica in replicas[1:]:
        await asyncio.sleep(3)
        group.start_service(replica)


@register_scenario(
    has_service=True,
    has_power_loss=True,
    retention_s=8,
    archive_slots=[0, 1],
    followers=TWO_FOLLOWERS,
    load_scale=0.3,
    large_scale=0.3,
    interval_blocks=64,
    round_count=4,
)
async def run_archives(run):
    """Archives, their services and followers are down beyond retention_s or lose their disks, beside key rotations."""
    group, generator = run.group, run.generator
    await wait_until_pruned(run)
    for _ in range(group.settings["round_count"]):
        archive, follower = (
            group.replicas[generator.choice(group.settings["archive_slots"])],
            generator.choice(list(group.followers.values())),
        )
        fault = generator.choice(
            [
                "outage",
                "service_outage",
                "follower_outage",
                "rotate",
                "rotate",
                *["empty", "rekey"] * (len(group.settings["archive_slots"]) > 1),
            ]
        )
        if fault == "outage":
            await group.cut_power([archive], generator)
            await asyncio.sleep(22)
            group.start_replica(archive)
        elif fault == "service_outage":
            group.kill_service(archive, deletes_state=generator.random() < 0.5)
            await asyncio.sleep(22)
            group.start_service(archive)
        elif fault == "empty":
            await run.restart_replicas([archive], "empty")
        else:
            if fault == "follower_outage":
                await group.cut_power([follower], generator)
            for replica in generator.sample(run.list_members(), 3):
                await run.change_membership("rekey" if fault == "rekey" else "rotate", replica.slot)
                await run.wait_until_ready()
                await run.wait_until_gaps_filled()
            if fault == "follower_outage":
                await asyncio.sleep(12)
                group.start_replica(follower)
        await asyncio.sleep(generator.uniform(0.3, 3))
        await generator.choice([run.inject_power_loss, run.inject_follower_fault, run.inject_pause])()
        if not await run.wait_until_ready():
            return
        await run.wait_until_gaps_filled()


@register_scenario(
    has_service=True, followers=TWO_FOLLOWERS, load_scale=0.3, large_scale=0.3, delay_s=0.01, duration_s=12
)
async def run_availability(run):
    """Holds one fault of f members, including a follower's upstream. After 8 s, the others must answer all requests."""
    group, follower = run.group, next(iter(run.group.followers.values()))
    for fault in group.settings["faults"] or ["pause", "partition", "kill", "kill_service", "pause_service"]:
        await run.wait_until_followers_ready()
        replicas = run.generator.sample(run.list_members(), len(group.members))
        replicas.sort(key=lambda replica: f"member {replica.slot}" != follower.status["follower"]["upstream"])
        replicas, others = replicas[: run.get_max_faulty()], replicas[run.get_max_faulty() :]
        faulty_slots = [replica.slot for replica in replicas]
        pairs = fault == "partition" and group.add_partition(faulty_slots, [replica.slot for replica in others])
        for replica in replicas:
            if fault == "pause":
                group.set_paused(replica, True)
            elif fault == "kill":
                await group.stop_replica(replica)
            elif fault == "kill_service":
                group.kill_service(replica)
            elif fault == "pause_service":
                replica.service_process.send_signal(signal.SIGSTOP)
                group.record_fault(fault, replica.slot)
        await asyncio.sleep(8 * run.get_max_faulty())
        started_at = group.get_time()
        await asyncio.sleep(group.settings["duration_s"])
        group.record_event("availability", fault=fault, faulty_slots=faulty_slots, started_at=started_at)
        await asyncio.sleep(1)
        if pairs:
            group.remove_partition(pairs)
        for replica in replicas:
            if fault == "pause":
                group.set_paused(replica, False)
            elif fault == "kill":
                group.start_replica(replica)
            group.start_service(replica)
            replica.service_process.send_signal(signal.SIGCONT)
        if not await run.wait_until_ready():
            return


def create_large_result_message(run):
    """Draws nonces until service.py gives the message a result of 64 KiB."""
    while not (message := run.workload.create_message(10, 9000, is_once=False)).id.startswith(("010", "011")):
        run.workload.messages.pop()
    return message


@register_scenario(
    has_service=True,
    has_power_loss=True,
    followers=TWO_FOLLOWERS,
    load_scale=0.2,
    large_scale=0,
    round_count=4,
    interval_blocks=64,
)
async def run_large_results(run):
    """Blocks with up to 5 MB of results, each followed by a power loss, an empty disk or a fault of a follower."""
    for _ in range(run.group.settings["round_count"]):
        messages = []
        for _ in range(run.generator.choice([20, 80])):
            messages.append(create_large_result_message(run))
            await asyncio.sleep(0)
        await run.workload.submit_stream(run.generator.choice(run.list_members()), messages)
        await asyncio.sleep(run.generator.choice([0, 0.05, 1, 5]))
        await run.generator.choice(
            [
                run.inject_power_loss,
                run.inject_power_loss,
                run.inject_follower_fault,
                lambda: run.inject_restart("empty"),
            ]
        )()
        if not await run.wait_until_ready():
            return


@register_scenario(
    has_service=True, followers=TWO_FOLLOWERS, load_scale=0.3, large_scale=0.3, interval_blocks=64, round_count=4
)
async def run_result_damage(run):
    """Damages the result files of every node but one member, which keeps running. That disk must restore all others."""
    group, generator = run.group, run.generator
    for _step in range(group.settings["round_count"]):
        await asyncio.sleep(4)
        if generator.random() < 0.4:
            await run.change_membership("rotate")
            await run.wait_until_ready()
        nodes = generator.sample(run.list_members(), len(group.members) - 1) + list(group.followers.values())
        # Proofs are stored within 5 s.
        run.workload.is_submitting = False
        await asyncio.sleep(7)
        run.workload.is_submitting = True
        for node in nodes:
            await group.stop_replica(node)
            group.damage_data(
                node,
                generator,
                generator.choice(["flip:results/*", "zero:results/*", "truncate:results/*", "delete:results/*"]),
            )
            group.start_replica(node)
        if not await run.wait_until_ready():
            return
        await run.wait_until_followers_ready()
        await asyncio.gather(*map(run.audit_replica, group.list_nodes()))


async def offer_load(run, replicas, size_bytes, bytes_per_s, duration_s, interval_s=0.1):
    """Offers `bytes_per_s` in total at `replicas`, in one burst per `interval_s`, without retries."""
    workload, deadline, budget_bytes = run.workload, run.group.get_time() + duration_s, 0
    while run.group.get_time() < deadline:
        message_count, budget_bytes = divmod(budget_bytes + int(bytes_per_s * interval_s), size_bytes)
        messages = [
            workload.create_message(size_bytes, 30000, is_once=False, allows_retry=False) for _ in range(message_count)
        ]
        replicas = replicas[message_count % len(replicas) :] + replicas[: message_count % len(replicas)]
        batch_length = max(1, 1_000_000 // size_bytes)
        for rank, replica in enumerate(replicas):
            share = messages[rank :: len(replicas)]
            for offset in range(0, len(share), batch_length):
                workload.start_task(workload.submit_stream(replica, share[offset : offset + batch_length]))
        await asyncio.sleep(interval_s)


@register_scenario(
    member_count=7,
    load_scale=0.1,
    large_scale=0,
    max_lifetime_ms=40000,
    requires_busy=True,
    duration_s=10,
    delay_s=0.02,
)
async def run_large_overload(run):
    """Without faults, offers 12 MB/s of 200 kB messages beside 8 MB/s of 16 kB ones at half of the members."""
    replicas, duration_s = run.list_members()[: len(run.group.members) // 2], run.group.settings["duration_s"]
    await asyncio.gather(
        offer_load(run, replicas, 200_000, 12e6, duration_s), offer_load(run, replicas, 16_000, 8e6, duration_s)
    )
    await asyncio.sleep(12)


@register_scenario(load_scale=0.2, large_scale=0, max_lifetime_ms=40000, requires_busy=True, delay_s=0.02)
async def run_large_bursts(run):
    """Without faults, sends bursts of 8 MB per member to one, two or all members of a lightly loaded group."""
    for size_bytes in run.generator.sample([70_000, 300_000, 1_000_000, 2_097_152], run.group.settings["round_count"]):
        replicas = run.generator.sample(
            run.list_members(), run.generator.choice([1, 2, len(run.group.members), len(run.group.members)])
        )
        await offer_load(run, replicas, size_bytes, 8.4e7 * len(replicas), 0.05)
        record_measurement(run, size_bytes=size_bytes, entry_count=len(replicas))
        await asyncio.sleep(12)


@register_scenario(
    load_scale=0.1,
    large_scale=0,
    max_lifetime_ms=40000,
    requires_busy=True,
    duration_s=10,
    parameters={"capacity_bytes_per_s": 1_000_000},
)
async def run_small_overload(run):
    """Without faults, offers four times capacity_bytes_per_s in messages of 2 kB at all members."""
    await offer_load(run, run.list_members(), 2000, 4e6, run.group.settings["duration_s"])
    await asyncio.sleep(12)
