"""Rounds of overlapping faults of processes, disks, links and epochs. After each, every member must save messages."""

import asyncio
import itertools
import subprocess

from group import start_process
from scenarios import TWO_FOLLOWERS, register_scenario

PARAMETER_VALUES = {
    "block_interval_ms": [5, 10, 40, 140, 500],
    "capacity_bytes_per_s": [1_000_000, 4_500_000, 32_000_000, 46_000_000],
    "lane_window_bytes": [524288, 1 << 20, 4 << 20, 16 << 20, 64 << 20],
    "max_live_messages": [100000, 2000000],
    "max_lifetime_ms": [40000, 180000, 3600000],
    "provisioned_bytes_per_s": [1_000_000, 4_500_000, 20_000_000],
}


def choose_pairs(run):
    slots, generator = sorted(run.group.members), run.generator
    leader = run.get_leader()
    slot = leader.slot if leader and generator.random() < 0.5 else generator.choice(slots)
    all_pairs = [(source, destination) for source in slots for destination in slots if source != destination]
    return generator.choice(
        [
            all_pairs,
            [pair for pair in all_pairs if pair[0] == slot],
            [pair for pair in all_pairs if pair[1] == slot],
            [pair for pair in all_pairs if slot in pair],
            generator.sample(all_pairs, len(all_pairs) // 4),
            generator.sample([pair for pair in all_pairs if slot in pair], 2),
        ]
    )


async def inject_network(run):
    generator = run.generator
    changes = generator.choice(
        [
            dict(blocked=1),
            dict(loss=generator.choice([0.05, 0.3, 0.6, 0.9])),
            dict(jitter_s=generator.choice([0.01, 0.1, 1, 4])),
            dict(delay_s=generator.choice([0.1, 0.4, 1.5, 6])),
            dict(duplication=generator.choice([0.3, 1]), duplicate_delay_s=generator.choice([0.01, 1, 12])),
            dict(max_bytes=generator.choice([300, 1000, 1250])),
            dict(rate=generator.choice([50e3, 500e3])),
            dict(loss=0.1, jitter_s=0.15, duplication=0.3, duplicate_delay_s=3),
        ]
    )
    item = run.group.add_impairment(choose_pairs(run), **changes)
    await asyncio.sleep(generator.choice([0.3, 1, 3, 6, 12]))
    run.group.remove_impairment(item)


async def inject_flapping(run):
    pairs, generator = choose_pairs(run), run.generator
    for _ in range(generator.randrange(3, 10)):
        item = run.group.add_impairment(pairs, blocked=1)
        await asyncio.sleep(generator.uniform(0.05, 0.6))
        run.group.remove_impairment(item)
        await asyncio.sleep(generator.uniform(0.02, 0.4))


async def inject_quick_restarts(run):
    generator = run.generator
    count = generator.choice([1, 1, 1, 2, 99])
    for _ in range(generator.randrange(2, 8)):
        replicas = run.reserve_replicas(count, True)
        await run.restart_replicas(replicas)
        run.release_replicas(replicas)
        await asyncio.sleep(generator.choice([0.02, 0.1, 0.3, 0.8, 1.5]) * generator.uniform(0.5, 1.5))


async def inject_stutter(run):
    generator = run.generator
    for _ in range(generator.randrange(3, 12)):
        replicas = run.reserve_replicas(1, True)
        for replica in replicas:
            run.group.set_paused(replica, True)
            await asyncio.sleep(generator.uniform(0.1, 0.7))
            run.group.set_paused(replica, False)
        run.release_replicas(replicas)
        await asyncio.sleep(generator.uniform(0, 0.3))


async def create_backup(run):
    replica = run.generator.choice(run.list_members())
    path = run.group.directory / f"backup-{run.group.get_time()}"
    if (
        replica.is_ready()
        and len(list(run.group.directory.glob("backup-*"))) < 3
        and (
            await run.group.run_command("backup", "create", "--config", replica.config_path, "--output-directory", path)
        )[0]
        == 0
    ):
        run.backup_path = path


async def change_parameter(run):
    if run.is_changing_members:
        return
    run.is_changing_members = True
    key = run.generator.choice(list(PARAMETER_VALUES) + list(PARAMETER_VALUES)[:3])
    assignment = f"{key}={run.generator.choice(PARAMETER_VALUES[key])}"
    run.group.record_fault("parameter", assignment=assignment)
    await run.approve_change(["--parameter", assignment])
    run.is_changing_members = False


async def check_all_lanes(run):
    async def check_replica(replica):
        for size_bytes in (10, 200000):
            deadline = run.group.get_time() + 45
            while (reply := await run.workload.submit_message(replica, run.workload.create_message(size_bytes, 8000)))[
                "result"
            ] != "saved":
                if run.group.get_time() > deadline:
                    run.record_failure(
                        "lane_stall",
                        f"member {replica.slot} saves no {size_bytes} B in 45 s: {reply['result']} {reply['text']}",
                    )
                    return False
                await asyncio.sleep(0.3)
        return True

    started_at = run.group.get_time()
    results = await asyncio.gather(*map(check_replica, run.list_members()))
    if run.group.get_time() - started_at > 8:
        run.group.record_event("measurement", lane_check_s=run.group.get_time() - started_at)
    return all(results)


@register_scenario(duration_s=30, max_lifetime_ms=40000, recovery_timeout_s=100)
async def run_chaos(run):
    """Rounds of the faults that the setting `faults` selects."""
    generator, group, settings = run.generator, run.group, run.group.settings
    faults = {
        "restart": (3, run.inject_restart),
        "pause": (2, run.inject_pause),
        "partition": (2, run.inject_partition),
        "network": (6, lambda: inject_network(run)),
        "flap": (2, lambda: inject_flapping(run)),
        "quick": (3, lambda: inject_quick_restarts(run)),
        "stutter": (2, lambda: inject_stutter(run)),
        "backup": (0.5, lambda: create_backup(run)),
        "members": (1.5, run.change_membership),
        "parameter": (3, lambda: change_parameter(run)),
        "all": (1, lambda: run.inject_restart("intact", True)),
        "empty": (1, lambda: run.inject_restart("empty", generator.random() < 0.3)),
        "restored": (1, lambda: run.inject_restart("restored", generator.random() < 0.3)),
        "power_loss": (3 * settings["has_power_loss"], run.inject_power_loss),
        "follower": (3 * bool(group.followers), run.inject_follower_fault),
        "service": (2 * settings["has_service"], run.inject_service_restart),
    }
    faults = [value for key, value in faults.items() if not settings["faults"] or key in settings["faults"]]
    load = settings["background_rate"] and start_process(
        [
            group.binary,
            "load",
            "--group",
            group.group_path,
            "--rate",
            settings["background_rate"],
            "--payload-bytes",
            settings["background_bytes"],
            "--duration-s",
            300,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        await asyncio.sleep(2)
        while not hasattr(run, "backup_path") and group.get_time() < 60:
            await create_backup(run)
            await asyncio.sleep(0.1)
        for _ in range(settings["round_count"]):
            tasks, deadline = [], group.get_time() + settings["duration_s"]
            while group.get_time() < deadline:
                await asyncio.sleep(generator.expovariate(1 / settings["fault_gap_s"]))
                if sum(not task.done() for task in tasks) < 4:
                    tasks.append(
                        asyncio.create_task(
                            generator.choices([fault[1] for fault in faults], [fault[0] for fault in faults])[0]()
                        )
                    )
            await asyncio.gather(*tasks)
            if not (await run.wait_until_ready() and await check_all_lanes(run)):
                settings["recovery_timeout_s"] = 2
                break
    finally:
        if load:
            load.kill()
            load.wait()


@register_scenario(
    duration_s=5, max_lifetime_ms=40000, recovery_timeout_s=45, round_count=14, fault_gap_s=0.3, load_scale=0.3
)
async def run_exact(run):
    """Short overlapping faults; then f members stay dead, and the remaining quorum must resume."""
    generator, group, settings = run.generator, run.group, run.group.settings
    run.choose_duration = lambda: generator.choice([0, 0.2, 1, 2]) * generator.uniform(0.7, 1.3)

    async def inject_link_faults():
        slots = sorted(group.members)
        for _ in range(generator.randrange(2, 8)):
            share = generator.choice([0.15, 0.3, 0.6])
            item = group.add_impairment(
                [(source, destination) for source in slots for destination in slots if generator.random() < share]
                or [(0, 0)],
                **generator.choice([dict(blocked=1), dict(blocked=1), dict(max_bytes=700), dict(delay_s=0.5)]),
            )
            await asyncio.sleep(generator.uniform(0.05, 1.2))
            group.remove_impairment(item)

    faults = [
        (2, run.inject_restart),
        (1, run.inject_pause),
        (6, inject_link_faults),
        (1, lambda: inject_quick_restarts(run)),
        (1, lambda: inject_stutter(run)),
        (1, lambda: run.inject_restart("intact", True)),
    ]
    for _ in range(settings["round_count"]):
        change = asyncio.create_task(change_parameter(run)) if generator.random() < 0.6 else None
        tasks, deadline = [], group.get_time() + settings["duration_s"] * generator.random()
        while group.get_time() < deadline:
            if sum(not task.done() for task in tasks) < 3:
                tasks.append(
                    asyncio.create_task(
                        generator.choices([fault[1] for fault in faults], [fault[0] for fault in faults])[0]()
                    )
                )
            await asyncio.sleep(generator.expovariate(1 / settings["fault_gap_s"]))
        dead = run.reserve_replicas(run.get_max_faulty(), generator.random() < 0.6)
        await asyncio.gather(*map(group.stop_replica, dead), *tasks)
        if generator.random() < 0.4:
            await run.inject_restart("intact", True)
        run.dead_slots = {replica.slot for replica in dead}
        is_live = await run.wait_until_ready() and await check_all_lanes(run)
        run.dead_slots = set()
        for replica in dead:
            group.start_replica(replica)
        run.release_replicas(dead)
        if change:
            await change
        if not is_live:
            break


@register_scenario(max_lifetime_ms=40000, round_count=9, load_scale=0.3, delay_s=0.02)
async def run_steady(run):
    """A lasting impairment of the links of at most f members. The others must save both kinds of message."""
    generator, group = run.generator, run.group
    for _ in range(group.settings["round_count"]):
        slots = sorted(group.members)
        impaired = run.reserve_replicas(generator.choice([1, run.get_max_faulty()]), generator.random() < 0.8)
        impaired_slots, leader = [replica.slot for replica in impaired], run.get_leader().slot
        direction, peers = (
            generator.choice(["in", "out", "both"]),
            generator.choice([slots, slots, generator.sample(slots, len(slots) // 2)]),
        )
        pairs = [(source, destination) for source in impaired_slots for destination in peers if direction != "in"] + [
            (destination, source) for source in impaired_slots for destination in peers if direction != "out"
        ]
        changes = generator.choice(
            [
                dict(blocked=1),
                dict(loss=0.1),
                dict(loss=0.3),
                dict(loss=0.6),
                dict(jitter_s=0.1),
                dict(jitter_s=1),
                dict(delay_s=0.3),
                dict(delay_s=1.5),
                dict(duplication=1, duplicate_delay_s=0.5),
                dict(max_bytes=1000),
                dict(max_bytes=1250),
                dict(max_bytes=1472),
                dict(rate=100e3),
                dict(rate=1e6),
            ]
        )
        item = group.add_impairment(pairs, **changes)
        await asyncio.sleep(10)
        view = max(replica.status["view"] for replica in run.list_members() if replica.status)

        async def measure_latencies(replica, size):
            results, deadline = [], group.get_time() + 4
            while group.get_time() < deadline:
                started = group.get_time()
                reply = await run.workload.submit_message(replica, run.workload.create_message(size, 20000))
                results.append((round(group.get_time() - started, 2), reply["result"], replica.slot))
                await asyncio.sleep(0.2 if size < 100 else 1)
            return results

        unimpaired = [replica for replica in run.list_members() if replica not in impaired]
        results = await asyncio.gather(
            *(measure_latencies(replica, size) for size in (10, 100000) for replica in unimpaired)
        )
        samples = {
            "small": sorted(itertools.chain(*results[: len(unimpaired)])),
            "large": sorted(itertools.chain(*results[len(unimpaired) :])),
        }
        group.record_event(
            "measurement",
            impaired_slots=impaired_slots,
            direction=direction,
            peers=peers,
            changes=changes,
            leaders=[leader, run.get_leader().slot],
            view_change_count=max(replica.status["view"] for replica in unimpaired) - view,
            median_and_max_s={kind: [items[len(items) // 2][0], items[-1][0]] for kind, items in samples.items()},
            unsaved={
                kind: sorted({item[1:] for item in items if item[1] != "saved"}) for kind, items in samples.items()
            },
        )
        group.remove_impairment(item)
        run.release_replicas(impaired)
        await run.wait_until_ready()
        await run.inject_restart("intact", True)
        await run.wait_until_ready()


@register_scenario(max_lifetime_ms=40000, round_count=4, load_scale=0.2, delay_s=0.05, recovery_timeout_s=150)
async def run_brownout(run):
    """A long fault of the whole network or of all processes, during an epoch change. Then f members may stay dead."""
    generator, group = run.generator, run.group
    for _ in range(group.settings["round_count"]):
        slots = sorted(group.members)
        kind = generator.choice(
            group.settings["faults"] or ["links", "mtu", "loss", "jitter", "pause", "down", "halves", "rate", "star"]
        )
        change = asyncio.create_task(change_parameter(run)) if generator.random() < 0.5 else None
        await asyncio.sleep(generator.uniform(0.5, 2.5))
        duration_s, all_pairs = (
            generator.choice([18, 35, 50]),
            [(source, destination) for source in slots for destination in slots],
        )
        view = max(replica.status["view"] for replica in run.list_members() if replica.status)
        if kind == "links":
            deadline = group.get_time() + duration_s
            while group.get_time() < deadline:
                item = group.add_impairment(
                    [pair for pair in all_pairs if generator.random() < 0.3] or [(0, 0)], blocked=1
                )
                await asyncio.sleep(generator.uniform(0.5, 4))
                group.remove_impairment(item)
        elif kind == "pause":
            for replica in run.list_members():
                group.set_paused(replica, True)
                await asyncio.sleep(generator.uniform(0, 0.3))
            await asyncio.sleep(18)
            for replica in run.list_members():
                group.set_paused(replica, False)
                await asyncio.sleep(generator.uniform(0, 0.3))
        elif kind == "down":
            await run.restart_replicas(run.list_members(), down_s=18)
        else:
            center, half = generator.choice(slots), set(generator.sample(slots, len(slots) // 2))
            pairs = {
                "halves": [
                    (source, destination)
                    for source, destination in all_pairs
                    if (source in half) != (destination in half)
                ],
                "star": [pair for pair in all_pairs if center not in pair],
            }.get(kind, all_pairs)
            item = group.add_impairment(
                pairs,
                **{
                    "mtu": dict(max_bytes=generator.choice([700, 1000])),
                    "loss": dict(loss=generator.choice([0.4, 0.6, 0.75])),
                    "jitter": dict(jitter_s=generator.choice([0.5, 1.5])),
                    "rate": dict(rate=generator.choice([20e3, 60e3])),
                }.get(kind, dict(blocked=1)),
            )
            await asyncio.sleep(duration_s)
            group.remove_impairment(item)
        views = max([replica.status["view"] for replica in run.list_members() if replica.status] or [0]) - view
        dead = run.reserve_replicas(generator.choice([0, run.get_max_faulty()]), True)
        await asyncio.gather(*map(group.stop_replica, dead))
        run.dead_slots, started_at = {replica.slot for replica in dead}, group.get_time()
        is_live = await run.wait_until_ready() and await check_all_lanes(run)
        group.record_event(
            "measurement",
            fault=kind,
            duration_s=duration_s,
            views=views,
            dead=len(dead),
            resume_s=round(group.get_time() - started_at, 1),
        )
        run.dead_slots = set()
        for replica in dead:
            group.start_replica(replica)
        run.release_replicas(dead)
        if change:
            await change
        if not is_live:
            break
        await run.wait_until_ready()


@register_scenario(has_power_loss=True, followers=TWO_FOLLOWERS)
async def run_random(run):
    """Overlapping faults of every kind. At most f members have a lost, stale or damaged disk at a time."""
    generator, tasks = run.generator, []
    faults = [
        (4, run.inject_restart),
        (3, run.inject_pause),
        (4, run.inject_partition),
        (1, run.inject_packet_loss),
        (2, run.create_backups),
        (3, run.change_membership),
        (2 * run.group.settings["has_service"], run.inject_service_restart),
        (1, lambda: run.inject_restart("intact", True)),
        (1, lambda: run.inject_restart(generator.choice(["empty", "stale", "damaged"]), True)),
        (2, lambda: run.inject_restart("empty")),
        (2, lambda: run.inject_restart("stale")),
        (4, lambda: run.inject_restart("damaged")),
        (4 * run.group.settings["has_power_loss"], run.inject_power_loss),
        (5 * bool(run.group.followers), run.inject_follower_fault),
    ]
    await asyncio.sleep(3)
    await run.create_backups()
    deadline = run.group.get_time() + run.group.settings["duration_s"]
    while run.group.get_time() < deadline:
        await asyncio.sleep(generator.expovariate(1 / run.group.settings["fault_gap_s"]))
        if sum(not task.done() for task in tasks) < 3:
            tasks.append(
                asyncio.create_task(
                    generator.choices([fault[1] for fault in faults], [fault[0] for fault in faults])[0]()
                )
            )
    await asyncio.gather(*tasks)
