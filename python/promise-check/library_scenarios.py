"""`chaos` with the Python library as a further client, and optionally steps of the members' clocks."""

import asyncio
import sys

from chaos_scenarios import run_chaos
from group import SOURCE_DIRECTORY, start_process
from scenarios import TWO_FOLLOWERS, register_scenario


async def step_clocks(run):
    """Steps the clock of one member or follower at a time, and corrects it."""
    while True:
        await asyncio.sleep(run.generator.uniform(1, 6))
        node, offset_s = (
            run.generator.choice(run.group.list_nodes()),
            run.generator.choice(run.group.settings["clock_steps_s"]),
        )
        try:
            run.group.set_clock_offset(node, offset_s)
            await asyncio.sleep(run.generator.uniform(2, 10))
        finally:
            run.group.set_clock_offset(node, 0)


@register_scenario(
    duration_s=40,
    round_count=2,
    max_lifetime_ms=40000,
    has_service=True,
    followers=TWO_FOLLOWERS,
    load_scale=0.1,
    large_scale=0.1,
    fault_gap_s=4,
    has_library_client=True,
    faults=["restart", "pause", "partition", "members", "all", "empty", "follower", "service"],
)
async def run_library(run):
    group = run.group
    with (group.directory / "library.jsonl").open("w") as output:
        arguments = [
            group.group_path,
            group.settings["seed"],
            *(follower.address for follower in group.followers.values()),
        ]
        process = start_process([sys.executable, SOURCE_DIRECTORY / "library_client.py", *arguments], stdout=output)
    task = group.settings["clock_steps_s"] and asyncio.create_task(step_clocks(run))
    try:
        await run_chaos(run)
        if task:
            task.cancel()
        await asyncio.sleep(22)
    finally:
        process.kill()
        process.wait()
