"""Stalls of one lane or of the group, during which members defer admitted messages and refuse them later."""

import asyncio
import collections
import itertools

from directed_scenarios import record_measurement
from scenarios import register_scenario

# A member refuses a message that it has not signed within this time.
MAX_DEFERRAL_S = 4


def list_stall_faults(run, victim):
    """Returns the impaired links and their impairment, by the name of the fault."""
    slots, leader = sorted(run.group.members), run.get_leader().slot
    all_pairs, output_pairs = list(itertools.permutations(slots, 2)), [(victim, slot) for slot in slots]
    return {
        "halves": ([pair for pair in all_pairs if sum(pair) % 2], {"blocked": 1}),
        "mtu": (all_pairs, {"max_bytes": 700}),
        "rate": (all_pairs, {"rate": 30e3}),
        "victim_output": (output_pairs, {"blocked": 1}),
        "victim_input": ([pair[::-1] for pair in output_pairs], {"blocked": 1}),
        "victim_mtu": (output_pairs, {"max_bytes": 700}),
        "victim_rate": (output_pairs, {"rate": 30e3}),
        "leader_link": ([(victim, leader), (leader, victim)], {"blocked": 1}),
    }


async def submit_after_delay(workload, replica, message, delay_s):
    await asyncio.sleep(delay_s)
    reply = await workload.submit_message(replica, message)
    is_late = workload.group.get_time() - reply["sent_at"] >= MAX_DEFERRAL_S
    return f"{reply['result']}:{reply.get('cause')}:{'late' if is_late else 'prompt'}"


@register_scenario(load_scale=0.1, large_scale=0, max_lifetime_ms=60000, delay_s=0.02, round_count=5)
async def run_stalls(run):
    """Each message goes to one member only, some twice, so the checker can tell whether a late refusal was true."""
    group, workload, generator = run.group, run.workload, run.generator
    for _ in range(group.settings["round_count"]):
        victim = generator.choice([replica for replica in run.list_members() if replica is not run.get_leader()])
        faults = list_stall_faults(run, victim.slot)
        name, duration_s = generator.choice(group.settings["faults"] or list(faults)), generator.choice([4.5, 5.5, 14])
        pairs, changes = faults[name]
        impairment, deadline, tasks = group.add_impairment(pairs, **changes), group.get_time() + duration_s, []
        while group.get_time() < deadline:
            replica = generator.choice([victim, *run.list_members()])
            size_bytes, lifetime_ms = generator.choice([10] * 8 + [20000, 40000]), generator.choice([3000, 4500, 45000])
            message = workload.create_message(size_bytes, lifetime_ms, is_once=False, allows_retry=False)
            for delay_s in generator.choice([[0], [0], [0, 2], [0, MAX_DEFERRAL_S + generator.uniform(-0.1, 0.2)]]):
                tasks.append(workload.start_task(submit_after_delay(workload, replica, message, delay_s)))
            await asyncio.sleep(0.03)
        group.remove_impairment(impairment)
        replies = collections.Counter(await asyncio.gather(*tasks))
        record_measurement(run, fault=name, duration_s=duration_s, replies=replies)
        if not await run.wait_until_ready():
            return
