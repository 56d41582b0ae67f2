"""Promise 5: overload gets an explicit busy reply, and an acknowledged message is never dropped."""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Container
from itertools import accumulate, product

from .performance import compute_p99
from .records import Run, Submission
from .verdicts import Verdict

# The replicas' default `submit_timeout_ms`. A message needs an outcome within it, however slow the machine is.
SUBMIT_TIMEOUT_S = 10
# A client does not send to a replica that has just replied busy, so a message can end as busy with no reply of its own.
MAX_BACKOFF_S = 5


def get_end_time(submission: Submission) -> float:
    return math.inf if submission.completed_s is None else submission.completed_s


def overlaps_fault(run: Run, submission: Submission) -> bool:
    """Return whether the message ended or expired during a fault or the recovery from it."""
    end_s = get_end_time(submission)
    last_valid_s = min(end_s, max(submission.scheduled_s, (submission.expires_at_ms - run.start_unix_ms) / 1000))
    return any(
        fault.start_s <= end_s and (fault.end_s is None or last_valid_s < fault.end_s + run.limits.recovery_s)
        for fault in run.faults
    )


def find_busy_replicas(run: Run, submission: Submission) -> list[int]:
    return [reply.replica for reply in submission.replies if reply.code == "busy" and reply.replica not in run.hostile]


def is_only_late(run: Run, submission: Submission, logged_ids: Container[bytes]) -> bool:
    """Return whether the client gave up before `SUBMIT_TIMEOUT_S` on a message that was saved or refused."""
    is_early = get_end_time(submission) - submission.scheduled_s < SUBMIT_TIMEOUT_S
    return (
        is_early
        and submission.outcome == "outcome_unknown"
        and (
            bytes.fromhex(submission.message_id) in logged_ids
            or any(
                reply.code in ("busy", "unavailable") and reply.replica not in run.hostile
                for reply in submission.replies
            )
        )
    )


class BusyIntervals:
    """The lifetimes of the submissions that got a busy reply from an honest replica."""

    def __init__(self, run: Run, submissions: list[Submission]) -> None:
        intervals = sorted(
            (submission.scheduled_s, get_end_time(submission))
            for submission in submissions
            if find_busy_replicas(run, submission)
        )
        self.start_times = [start_s for start_s, _ in intervals]
        self.latest_end_times = list(accumulate((end_s for _, end_s in intervals), max))

    def explains_refusal(self, submission: Submission) -> bool:
        count = bisect_right(self.start_times, get_end_time(submission))
        return count > 0 and submission.scheduled_s <= self.latest_end_times[count - 1] + MAX_BACKOFF_S


def check_overload_latency(verdict: Verdict, run: Run, submissions: list[Submission]) -> None:
    limits_ms = {"busy": run.limits.max_busy_p99_ms, "saved": run.limits.max_overload_p99_ms}
    for phase, (outcome, limit_ms) in product(run.overloads, limits_ms.items()):
        p99_ms = compute_p99(
            [
                submission.get_duration_ms()
                for submission in submissions
                if submission.outcome == outcome
                and phase.start_s <= submission.scheduled_s < phase.end_s
                and submission.entry not in run.scenario_hostile
            ]
        )
        if p99_ms > limit_ms:
            verdict.add_violation(
                f"overload at {phase.start_s:g} s: p99 until {outcome} is {p99_ms:.0f} ms, above {limit_ms:g} ms"
            )


def check_overload(run: Run, submissions: list[Submission], logged_ids: Container[bytes], lost_count: int) -> Verdict:
    verdict = Verdict()
    line_counts = Counter(submission.message_id for submission in submissions)
    busy_intervals = BusyIntervals(run, submissions)
    refused_count = unsent_count = excused_count = timeout_count = 0
    for submission in submissions:
        if submission.outcome == "saved":
            continue
        busy_replicas = find_busy_replicas(run, submission)
        is_unadmitted = (
            submission.outcome == "busy"
            and len(busy_replicas) == len(submission.replies)
            and line_counts[submission.message_id] == 1
        )
        if is_unadmitted and bytes.fromhex(submission.message_id) in logged_ids:
            verdict.add_violation(f"message {submission.message_id} is in a history, but every reply was busy")
        if busy_replicas and (submission.outcome == "busy" or submission.replies[-1].code == "busy"):
            refused_count += 1
        elif submission.outcome == "busy" and busy_intervals.explains_refusal(submission):
            unsent_count += 1
        elif overlaps_fault(run, submission):
            excused_count += 1
        elif not run.limits.check_performance and is_only_late(run, submission, logged_ids):
            timeout_count += 1
        else:
            verdict.add_violation(
                f"message {submission.message_id} at {submission.scheduled_s:.3f} s ended as {submission.outcome}, "
                "outside faults and without a busy reply"
            )
    if run.limits.check_performance:
        check_overload_latency(verdict, run, submissions)
    if lost_count:
        verdict.add_violation(f"{lost_count} acknowledged messages are missing from a history")
    verdict.is_exercised = bool(busy_intervals.start_times)
    verdict.notes.append(
        f"{len(busy_intervals.start_times)} messages got a busy reply; unsaved: {refused_count} refused, "
        f"{unsent_count} not sent during the client's backoff, {excused_count} during faults"
    )
    if timeout_count:
        verdict.notes.append(
            f"{timeout_count} messages timed out within {SUBMIT_TIMEOUT_S} s (not asserted: check_performance is false)"
        )
    return verdict
