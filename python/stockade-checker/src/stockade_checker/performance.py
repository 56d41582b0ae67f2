"""Promise 2: p99 and throughput stay within 20% under attack and after recovery.

Every figure is an exact quantile of the client records. The testbed's report is only compared with them.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from typing import NamedTuple

from .records import ReportedGroup, Run, Submission, Window
from .verdicts import Verdict

PROMISED_P99_RATIO = 1.2
PROMISED_THROUGHPUT_RATIO = 0.8
# With fewer messages, the p99 is the maximum.
MIN_MESSAGE_COUNT = 100
# The report's quantiles come from a histogram, and are at most 0.8% too high.
REPORT_TOLERANCE = 0.01


class Timing(NamedTuple):
    scheduled_s: float
    entry: int
    latency_ms: float


class Figures(NamedTuple):
    message_count: int
    saved_count: int
    p99_ms: float
    # Of each entry replica with MIN_MESSAGE_COUNT messages.
    entry_p99s_ms: dict[int, float]


def collect_timings(submissions: list[Submission]) -> list[Timing]:
    """Return the timings in order of scheduled time. An unsaved message has infinite latency."""
    timings = []
    for submission in submissions:
        latency_ms = submission.get_duration_ms() if submission.outcome == "saved" else math.inf
        timings.append(Timing(submission.scheduled_s, submission.entry, latency_ms))
    return sorted(timings)


def compute_p99(latencies_ms: list[float]) -> float:
    return sorted(latencies_ms)[(99 * len(latencies_ms) - 1) // 100] if latencies_ms else math.nan


def compute_figures(timings: list[Timing], start_s: float, end_s: float, hostile: set[int]) -> Figures:
    latencies_by_entry = defaultdict(list)
    for timing in timings[bisect_left(timings, (start_s,)) : bisect_left(timings, (end_s,))]:
        if timing.entry not in hostile:
            latencies_by_entry[timing.entry].append(timing.latency_ms)
    latencies = [latency for values in latencies_by_entry.values() for latency in values]
    entry_p99s_ms = {
        entry: compute_p99(values) for entry, values in latencies_by_entry.items() if len(values) >= MIN_MESSAGE_COUNT
    }
    saved_count = len(latencies) - latencies.count(math.inf)
    return Figures(len(latencies), saved_count, compute_p99(latencies), entry_p99s_ms)


def compare_figures(verdict: Verdict, run: Run, label: str, actual: Figures, reference: Figures) -> None:
    if reference.message_count < MIN_MESSAGE_COUNT or actual.message_count < MIN_MESSAGE_COUNT:
        verdict.notes.append(f"{label}: fewer than {MIN_MESSAGE_COUNT} messages, not compared")
        return
    if not 0 < reference.p99_ms < math.inf:
        verdict.notes.append(f"{label}: the reference p99 is {reference.p99_ms} ms, not compared")
        return
    ratios = {"p99": actual.p99_ms / reference.p99_ms}
    entry_ratios = [
        (p99_ms / reference_p99_ms if 0 < reference_p99_ms < math.inf else math.inf, entry)
        for entry, p99_ms in actual.entry_p99s_ms.items()
        if (reference_p99_ms := reference.entry_p99s_ms.get(entry)) is not None
    ]
    if entry_ratios:
        worst_ratio, worst_entry = max(entry_ratios)
        ratios[f"entry replica {worst_entry} p99"] = worst_ratio
    throughput_ratio = (actual.saved_count / actual.message_count) / (reference.saved_count / reference.message_count)
    verdict.notes.append(
        f"{label}: p99 {actual.p99_ms:.1f} ms against {reference.p99_ms:.1f} ms; ratios: "
        + "".join(f"{name} {ratio:.3f}, " for name, ratio in ratios.items())
        + f"throughput {throughput_ratio:.3f}"
        + ("" if run.limits.check_performance else " (not asserted: check_performance is false)")
    )
    if not run.limits.check_performance:
        return
    verdict.is_exercised = True
    # A scenario can tighten the promise, but not relax it.
    max_ratio = min(run.limits.max_p99_ratio, PROMISED_P99_RATIO)
    min_ratio = max(run.limits.min_throughput_ratio, PROMISED_THROUGHPUT_RATIO)
    for name, ratio in ratios.items():
        if ratio > max_ratio:
            verdict.add_violation(f"{label}: {name} ratio {ratio:.3f} exceeds {max_ratio}")
    if throughput_ratio < min_ratio:
        verdict.add_violation(f"{label}: throughput ratio {throughput_ratio:.3f} is below {min_ratio}")


def check_performance(run: Run, timings: list[Timing], baseline_timings: list[Timing] | None) -> Verdict:
    """Compare an attack with the same windows of the baseline, and a baseline with its time before the first fault."""
    verdict = Verdict()

    def measure_window(source: list[Timing], window: Window) -> Figures:
        return compute_figures(source, window.start_s, window.end_s, run.hostile)

    if run.run == "attack" and baseline_timings is not None:
        for window in run.windows:
            reference = measure_window(baseline_timings, window)
            compare_figures(verdict, run, repr(window.name), measure_window(timings, window), reference)
    elif run.run == "baseline" and run.windows:
        # Consecutive windows are separated by a fault or an overload phase, and its recovery time.
        first, *later_windows = sorted(run.windows, key=lambda window: window.start_s)
        reference_end_s = min([first.end_s, *(fault.start_s for fault in run.faults)])
        reference = compute_figures(timings, first.start_s, reference_end_s, run.hostile)
        if run.replaced_leader is not None and run.replaced_leader in reference.entry_p99s_ms:
            # While it led, its messages skipped the hop to the leader, so its reference is at least the group's.
            own_p99_ms = reference.entry_p99s_ms[run.replaced_leader]
            reference.entry_p99s_ms[run.replaced_leader] = max(own_p99_ms, reference.p99_ms)
        if reference_end_s < first.end_s:
            later_windows.insert(0, Window(first.name, max(first.start_s, reference_end_s), first.end_s))
        for window in later_windows:
            compare_figures(verdict, run, repr(window.name), measure_window(timings, window), reference)
    if not verdict.notes and run.run != "control":
        verdict.notes.append(
            "no baseline records, or no window" if run.run == "attack" else "no windows before and after a fault"
        )
    return verdict


def check_report(run: Run, timings: list[Timing], reported_group: ReportedGroup) -> Verdict:
    """Check the report's figures of each window against the client records."""
    verdict = Verdict(is_exercised=bool(reported_group.windows))
    for window in reported_group.windows:
        figures = compute_figures(timings, window.start_s, window.end_s, run.scenario_hostile)
        counts = figures.message_count, figures.message_count - figures.saved_count
        reported_p99_ms = math.inf if window.p99_ms is None else window.p99_ms
        if counts != (window.message_count, window.unsaved_count):
            verdict.add_violation(
                f"{window.name!r}: message_count and unsaved_count are {window.message_count} and "
                f"{window.unsaved_count}, but the records have {counts[0]} and {counts[1]}"
            )
        elif counts[0] and not math.isclose(reported_p99_ms, figures.p99_ms, rel_tol=REPORT_TOLERANCE, abs_tol=0.01):
            verdict.add_violation(
                f"{window.name!r}: p99_ms is {reported_p99_ms}, the records give {figures.p99_ms:.3f}"
            )
    verdict.notes.append(f"counts and p99 of {len(reported_group.windows)} windows recomputed")
    return verdict
