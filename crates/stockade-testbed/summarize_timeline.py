#!/usr/bin/env python3
"""Prints where the time goes in a run of `stockade-testbed run --timeline`, as Markdown tables for each window.

The limit of a step is its time on hosts that need no time: the propagation delays of the scenario's [network].
"""

import argparse
import gzip
import json
import math
import statistics
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

TICKS_PER_MS = 10
BLOCK_STEPS = [
    "Proposal received",
    "Prepare sent",
    "Body decoded",
    "Commit signed",
    "Commit sent",
    "Final",
]
MESSAGE_STAGES = [
    "Load generator",
    "API, and wait for the seal",
    "To the leader, wait for the block, and back",
    "Prepares and slices",
    "Sync",
    "Commits",
    "Receipt",
    "Total",
]
HOST_SHARES = ["user", "system", "io_wait", "steal"]
# A host that lost more of its time to the hypervisor counts as slow, and one that was busier as full.
SLOW_STEAL_PERCENT = 10
FULL_BUSY_PERCENT = 85

Json = dict[str, Any]


class Window(NamedTuple):
    name: str
    start_s: float
    end_s: float
    do_hostile_members_vote: bool


class Block(NamedTuple):
    leader: int
    times_ms: list[float | None]
    """Of each of BLOCK_STEPS, on the host's clock."""


@dataclass(eq=False)
class Replica:
    host: Json
    index: int
    blocks: dict[int, Block]
    messages: list[list[Any]]


@dataclass(eq=False)
class Group:
    delays_ms: list[list[float]]
    hostile: set[int]
    replicas: dict[int, Replica]


class Limits(NamedTuple):
    """For each member, the earliest time of a step after the leader has created the proposal."""

    proposal_ms: list[float]
    commit_ms: list[float]
    final_ms: list[float]


def list_windows(scenario: Json) -> Iterator[Window]:
    end_s = scenario.get("duration_s", 60)
    windows = scenario.get("windows") or [
        {"name": "all", "start_s": scenario.get("warmup_s", 2)}
    ]
    for window in windows:
        middle_s = (window["start_s"] + window.get("end_s", end_s)) / 2
        is_vote_withheld = any(
            strategy.get("start_s", 0) <= middle_s < strategy.get("end_s", end_s)
            and (strategy["name"] == "silent" or not strategy.get("votes", True))
            for strategy in scenario.get("hostile", {}).get("strategies", [])
        )
        yield Window(
            window["name"],
            window["start_s"],
            window.get("end_s", end_s),
            not is_vote_withheld,
        )


def compute_delays_ms(network: Json, regions: list[str]) -> list[list[float]]:
    indexes = [network.get("regions", ["main"]).index(region) for region in regions]
    matrix = network.get("rtt_matrix_ms")
    return [
        [
            0
            if source == target
            else (matrix[row][column] if matrix else network.get("rtt_ms", 0)) / 2
            for target, column in enumerate(indexes)
        ]
        for source, row in enumerate(indexes)
    ]


def parse_block(leader: int, proposed_at: int, offsets: list[int | None]) -> Block:
    return Block(
        leader,
        [
            None if ticks is None else (proposed_at + ticks) / TICKS_PER_MS
            for ticks in [0, *offsets]
        ],
    )


def read_groups(hosts: list[Json], network: Json) -> list[Group]:
    groups: dict[str, Group] = {}
    for host in hosts:
        for number, measured in host["groups"].items():
            for index, replica in measured["replicas"].items():
                if replica and (samples := replica["samples"]):
                    if number not in groups:
                        delays_ms = compute_delays_ms(network, samples["regions"])
                        groups[number] = Group(delays_ms, set(measured["hostile"]), {})
                    blocks = {
                        height: parse_block(*rest)
                        for height, *rest in samples["blocks"]
                    }
                    groups[number].replicas[int(index)] = Replica(
                        host, int(index), blocks, samples["messages"]
                    )
    return list(groups.values())


@cache
def compute_limits(group: Group, leader: int, do_hostile_members_vote: bool) -> Limits:
    members = range(len(group.delays_ms))
    voters = [
        member
        for member in members
        if do_hostile_members_vote or member not in group.hostile
    ]

    def compute_quorum_times(sent_ms: list[float]) -> list[float]:
        quorum = 2 * len(members) // 3 + 1
        return [
            sorted(sent_ms[v] + group.delays_ms[v][member] for v in voters)[quorum - 1]
            for member in members
        ]

    commit_ms = compute_quorum_times(group.delays_ms[leader])
    return Limits(group.delays_ms[leader], commit_ms, compute_quorum_times(commit_ms))


@cache
def estimate_clock_offset_ms(group: Group, replica: Replica, leader: Replica) -> float:
    """Assumes that the fastest proposal of the run took only its propagation delay."""
    if replica.host is leader.host:
        return 0
    transits_ms = [
        block.times_ms[0] - leader.blocks[height].times_ms[0]
        for height, block in replica.blocks.items()
        if block.leader == leader.index and height in leader.blocks
    ]
    return min(transits_ms) - group.delays_ms[leader.index][replica.index]


def iterate_blocks(
    group: Group, window: Window
) -> Iterator[tuple[Limits, dict[Replica, list[float | None]]]]:
    """Yields each block of an honest leader, with each honest member's times since the leader created it."""
    for leader in group.replicas.values():
        for height, created in leader.blocks.items():
            if (
                created.leader != leader.index
                or not window.start_s <= created.times_ms[0] / 1000 < window.end_s
            ):
                continue
            times = {}
            for replica in group.replicas.values():
                if (
                    (block := replica.blocks.get(height))
                    and block.leader == leader.index
                    and replica is not leader
                ):
                    origin_ms = created.times_ms[0] + estimate_clock_offset_ms(
                        group, replica, leader
                    )
                    times[replica] = [
                        None if time_ms is None else time_ms - origin_ms
                        for time_ms in block.times_ms
                    ]
            yield (
                compute_limits(group, leader.index, window.do_hostile_members_vote),
                times,
            )


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


def compute_mean(values: Sequence[float]) -> float:
    return statistics.fmean(values) if values else math.nan


def print_table(header: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(
            "| "
            + " | ".join(
                cell if isinstance(cell, str) else f"{cell:.0f}" for cell in row
            )
            + " |"
        )
    print()


def split_message(
    group: Group, replica: Replica, sample: list[Any], window: Window
) -> list[list[float]] | None:
    """Returns the duration and the limit of each of MESSAGE_STAGES, or None if the message took another path."""
    height, scheduled_at, submitted, sealed, completed = sample
    block = replica.blocks.get(height)
    if sealed is None or block is None or None in block.times_ms[3:]:
        return None
    proposal_ms, _, _, signed_ms, sent_ms, final_ms = block.times_ms
    # A certificate can overtake this member's own vote.
    ends_ms = [proposal_ms, min(signed_ms, final_ms), min(sent_ms, final_ms), final_ms]
    ends_ms = [time_ms - scheduled_at / TICKS_PER_MS for time_ms in ends_ms]
    ends_ms = [
        submitted / TICKS_PER_MS,
        sealed / TICKS_PER_MS,
        *ends_ms,
        completed / TICKS_PER_MS,
    ]
    limits = [
        times[replica.index]
        for times in compute_limits(group, block.leader, window.do_hostile_members_vote)
    ]
    limit_ends_ms = [0, 0, *(limits[0] + limits[step] for step in [0, 1, 1, 2, 2])]
    return [
        [*(end - start for start, end in zip([0, *ends], ends, strict=False)), ends[-1]]
        for ends in [ends_ms, limit_ends_ms]
    ]


def print_messages(groups: list[Group], window: Window) -> None:
    samples = [
        (sample[4] / TICKS_PER_MS, split_message(group, replica, sample, window))
        for group in groups
        for replica in group.replicas.values()
        for sample in replica.messages
        if window.start_s <= sample[1] / TICKS_PER_MS / 1000 < window.end_s
    ]
    samples.sort(key=lambda sample: sample[0])
    bands = [
        samples[len(samples) * 45 // 100 : len(samples) * 55 // 100],
        samples[len(samples) * 99 // 100 :],
    ]
    rows = [
        [name]
        + [
            compute_mean([split[part][stage] for _, split in band if split])
            for band in bands
            for part in range(2)
        ]
        for stage, name in enumerate(MESSAGE_STAGES)
    ]
    p50_ms, p99_ms = (
        get_quantile((total_ms for total_ms, _ in samples), share)
        for share in [0.5, 0.99]
    )
    limit_ms = get_quantile((split[1][-1] for _, split in samples if split), 0.99)
    unsplit_percent = 100 * compute_mean([split is None for _, split in bands[1]])
    print(
        f"{len(samples)} saved messages: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, limit of p99 {limit_ms:.0f} ms."
    )
    print(
        f"{unsplit_percent:.0f}% of the slowest 1% were saved through another member or fetched, and are omitted.\n"
    )
    print_table(
        ["Stage of a message, mean ms", "Typical", "Limit", "Slowest 1%", "Limit"], rows
    )


def print_blocks(groups: list[Group], window: Window) -> None:
    quantiles_ms = defaultdict(list)
    for group in groups:
        for limits, times in iterate_blocks(group, window):
            step_limits = (
                [limits.proposal_ms] * 2 + [limits.commit_ms] * 3 + [limits.final_ms]
            )
            for step, limits_ms in enumerate(step_limits):
                times_ms = [
                    steps[step] for steps in times.values() if steps[step] is not None
                ]
                if times_ms:
                    quantiles = [
                        get_quantile(times_ms, share) for share in [0.5, 0.9, 1]
                    ]
                    quantiles_ms[step].append(
                        [*quantiles, max(limits_ms[replica.index] for replica in times)]
                    )
    rows = [
        [BLOCK_STEPS[step]]
        + [get_quantile(column, 0.5) for column in zip(*blocks, strict=True)]
        + [get_quantile(column, 0.99) for column in list(zip(*blocks, strict=True))[:3]]
        for step, blocks in sorted(quantiles_ms.items())
    ]
    header = [
        "Median block: half of the members",
        "90%",
        "Last",
        "Limit of the last",
        "p99: half",
        "90%",
        "Last",
    ]
    print_table(["Step of a block, ms after the proposal", *header], rows)


def compute_host_shares(host: Json, window: Window) -> dict[str, float]:
    edges_s = host["bin_edges_s"]
    bins = [
        values
        for values, start_s in zip(host["machine"]["bins"], edges_s, strict=False)
        if window.start_s <= start_s < window.end_s
    ]
    second_count = max(sum(values["second_count"] for values in bins), 1)
    shares = {
        name: sum(values[f"{name}_permille_sum"] for values in bins) / 10 / second_count
        for name in [*HOST_SHARES, "busy", "pressure"]
    }
    for name in ["runner", "hostile"]:
        cpu_ms = sum(values[f"{name}_cpu_ms"] for values in bins)
        shares[name] = cpu_ms / 10 / second_count / host["machine"]["core_count"]
    return shares


def print_hosts(shares: list[dict[str, float]]) -> None:
    ordered = sorted(shares, key=lambda host: host["busy"])
    boundary = math.ceil(0.9 * len(ordered))
    names = [*HOST_SHARES, "busy", "pressure", "runner", "hostile"]
    bands = {
        "The less busy 90%": ordered[:boundary],
        "The busiest 10%": ordered[boundary:],
        "The busiest": ordered[-1:],
    }
    header = [
        "User",
        "Kernel",
        "Disk wait",
        "Steal",
        "Not idle",
        "CPU pressure",
        "Of which clients",
        "Adversaries",
    ]
    rows = [
        [label, *(compute_mean([host[name] for host in band]) for name in names)]
        for label, band in bands.items()
        if band
    ]
    print_table(["Hosts, % of the time", *header], rows)


def print_last_voters(
    groups: list[Group], window: Window, shares: dict[str, dict[str, float]]
) -> None:
    """For the slowest 1% of the blocks, classifies the member whose commit vote was latest against its limit."""
    blocks = []
    for group in groups:
        for limits, times in iterate_blocks(group, window):
            finals_ms = [
                steps[5] - limits.final_ms[replica.index]
                for replica, steps in times.items()
                if steps[5]
            ]
            voters = {
                replica: steps
                for replica, steps in times.items()
                if None not in (steps[3], steps[4])
            }
            if finals_ms and voters:
                last = max(
                    voters,
                    key=lambda replica: (
                        voters[replica][4] - limits.commit_ms[replica.index]
                    ),
                )
                blocks.append(
                    (statistics.median(finals_ms), last, voters[last], limits)
                )
    blocks.sort(key=lambda block: block[0])
    counts: list[Counter[str]] = [Counter(), Counter()]
    for counter, band in zip(
        counts, [blocks, blocks[len(blocks) * 99 // 100 :]], strict=True
    ):
        for _, replica, (
            proposal_ms,
            _,
            body_ms,
            signed_ms,
            sent_ms,
            _,
        ), limits in band:
            late_ms = proposal_ms - limits.proposal_ms[replica.index]
            wait_ms = signed_ms - max(limits.commit_ms[replica.index], proposal_ms)
            excess_ms = {
                "Step: received the proposal late": late_ms,
                "Step: waited for prepares"
                if body_ms and body_ms < signed_ms - 2
                else "Step: waited for the body": (wait_ms),
                "Step: synced slowly": sent_ms - signed_ms,
            }
            host = shares[replica.host["host"]]
            state = "full" if host["busy"] > FULL_BUSY_PERCENT else "neither"
            state = (
                "slowed by its hypervisor"
                if host["steal"] > SLOW_STEAL_PERCENT
                else state
            )
            counter.update(
                {
                    max(excess_ms, key=excess_ms.__getitem__): 100 / len(band),
                    f"Host: {state}": 100 / len(band),
                }
            )
    rows = [[cause, counts[0][cause], counts[1][cause]] for cause in sorted(counts[0])]
    print_table(["The last commit vote, % of the blocks", "All", "Slowest 1%"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenario", type=Path, help="the scenario file, for its windows and its network"
    )
    parser.add_argument(
        "directory", type=Path, help="holds the hosts' output directories, at any depth"
    )
    parser.add_argument(
        "--run", choices=["baseline", "attack", "control"], default="attack"
    )
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text(encoding="utf-8-sig"))
    paths = sorted(arguments.directory.rglob(f"*-{arguments.run}.measurements.json.gz"))
    hosts = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    groups = read_groups(hosts, scenario.get("network", {}))
    if not groups:
        parser.error(
            f"{arguments.directory} has no measurements of a {arguments.run} run with --timeline"
        )
    for window in list_windows(scenario):
        if arguments.run != "attack":
            window = window._replace(
                do_hostile_members_vote=arguments.run == "baseline"
            )
        print(f"## {window.name}\n")
        shares = {host["host"]: compute_host_shares(host, window) for host in hosts}
        print_messages(groups, window)
        print_blocks(groups, window)
        print_hosts(list(shares.values()))
        print_last_voters(groups, window, shares)


if __name__ == "__main__":
    main()
