//! Checks one group's run against the five promises and the scenario's expectations.

use std::collections::BTreeMap;

use super::{GroupReport, figures::GroupRun, get_stable_intervals};
use crate::{
    measurements::{GroupMeasurements, MemberState, Promise, RunKind},
    scenario::{Interval, Scenario},
};

pub(super) fn find_violations(
    scenario: &Scenario,
    kind: RunKind,
    run: &GroupRun<'_>,
    report: &GroupReport,
) -> Vec<(Promise, String)> {
    let findings = [
        (Promise::Durability, check_histories(run.measurements)),
        (Promise::Performance, check_ratios(scenario, kind, report)),
        (Promise::Resources, check_resources(scenario, run)),
        (Promise::Accountability, check_sanctions(scenario, kind, run.measurements)),
        (Promise::Overload, check_replies(scenario, run)),
        (Promise::Expectation, check_expectations(scenario, kind, run, report)),
    ];
    let findings = findings
        .into_iter()
        .flat_map(|(promise, messages)| messages.into_iter().map(move |message| (promise, message)));
    run.measurements.violations.iter().cloned().chain(findings).collect()
}

/// Each host has checked its receipts against its own replicas' logs, so agreement extends that to all logs.
fn check_histories(group: &GroupMeasurements) -> Vec<String> {
    let (mut messages, mut first_digests) = (Vec::new(), BTreeMap::new());
    for (id, replica) in group.iter_measured_replicas() {
        let end_index = group.load.end_index;
        if let Some(length) = replica.history_digests.keys().next_back().filter(|&&length| length < end_index)
        {
            messages.push(format!(
                "replica {id} has {length} messages, but a receipt has index {}",
                end_index - 1
            ));
        }
        let conflict = replica.history_digests.iter().find_map(|(&length, &digest)| {
            let &mut (other_id, other_digest) = first_digests.entry(length).or_insert((id, digest));
            (digest != other_digest)
                .then(|| format!("replicas {other_id} and {id} differ in their first {length} messages"))
        });
        messages.extend(conflict);
    }
    messages
}

/// The control run only shows what silence alone costs, so its ratios are reported and not asserted.
fn check_ratios(scenario: &Scenario, kind: RunKind, report: &GroupReport) -> Vec<String> {
    let expect = &scenario.expect;
    let is_asserted = expect.check_performance && kind != RunKind::Control;
    let failures =
        report.comparisons.iter().filter(|comparison| is_asserted && !comparison.is_within_limits(expect));
    failures
        .map(|comparison| {
            format!(
                "{}: p99 is {:.0} ms against {:.0} ms (ratio {:.2}, limit {}); the throughput ratio is {:.3} (limit {})",
                comparison.name,
                comparison.p99_ms,
                comparison.reference_p99_ms,
                comparison.p99_ratio,
                expect.max_p99_ratio,
                comparison.throughput_ratio,
                expect.min_throughput_ratio
            )
        })
        .collect()
}

/// Reports the worst replica for each limit.
fn check_resources(scenario: &Scenario, run: &GroupRun<'_>) -> Vec<String> {
    let (expect, duration_s) = (&scenario.expect, scenario.duration_s as u64);
    let mut worst = BTreeMap::new();
    for (id, replica) in run.measurements.iter_measured_replicas() {
        let get_quarter_rss_bytes = |quarter: u64| {
            let interval =
                Interval { start_s: duration_s * quarter / 4, end_s: duration_s * (quarter + 1) / 4 };
            run.select_bins(&[interval])
                .iter()
                .filter_map(|&(index, _)| Some(replica.bins.get(index)?.rss_bytes))
                .max()
        };
        let grown_limit = expect
            .max_rss_growth_ratio
            .zip(get_quarter_rss_bytes(1))
            .map(|(ratio, bytes)| (ratio * bytes as f64) as u64);
        let peer_bytes_per_s = replica.bins.iter().map(|bin| bin.peer_bytes_per_s).max().unwrap_or(0);
        for (name, value, limit) in [
            ("peak_rss_bytes", replica.peak_rss_bytes, Some(expect.max_rss_bytes)),
            ("rss_bytes in the last quarter", get_quarter_rss_bytes(3).unwrap_or(0), grown_limit),
            ("peak_peer_bytes_per_s", peer_bytes_per_s, Some(replica.peer_bytes_per_s_limit)),
            ("log_bytes_per_s", replica.log_bytes / duration_s, Some(expect.max_log_bytes_per_s)),
            ("disk_bytes", replica.disk_bytes, expect.max_disk_bytes),
        ] {
            if let Some(limit) = limit.filter(|&limit| value > limit) {
                let excess = worst.entry(name).or_insert((value, limit, id));
                *excess = (value, limit, id).max(*excess);
            }
        }
    }
    let describe =
        |(name, (value, limit, id))| format!("replica {id}: {name} {value} exceeds the limit {limit}");
    worst.into_iter().map(describe).collect()
}

/// A member that a fault slowed may be demoted, since demotion is based on timing and expires.
fn check_sanctions(scenario: &Scenario, kind: RunKind, group: &GroupMeasurements) -> Vec<String> {
    let may_demote = scenario.expect.allow_honest_demotion || !scenario.faults.is_empty();
    let removed_by_operators = group.get_removed_by_operators();
    (group.states.iter())
        .filter(|&(id, _)| {
            (kind == RunKind::Baseline || !group.hostile.contains(id)) && !removed_by_operators.contains(id)
        })
        .filter(|&(_, &state)| state > if may_demote { MemberState::Demoted } else { MemberState::Active })
        .map(|(id, state)| format!("honest replica {id} was {state}"))
        .collect()
}

/// Outside faults, a message gets a receipt or an explicit refusal, also during an overload.
fn check_replies(scenario: &Scenario, run: &GroupRun<'_>) -> Vec<String> {
    let mut without_overloads = scenario.clone();
    without_overloads.load.phases.clear();
    let intervals =
        get_stable_intervals(&without_overloads, run.measurements, scenario.get_measured_interval());
    let count = run.get_honest_figures(&intervals).unanswered_count;
    let is_violated = scenario.expect.check_performance && count > 0;
    is_violated.then(|| format!("{count} messages got neither a receipt nor a refusal")).into_iter().collect()
}

fn check_expectations(
    scenario: &Scenario,
    kind: RunKind,
    run: &GroupRun<'_>,
    report: &GroupReport,
) -> Vec<String> {
    let (expect, group, mut messages) = (&scenario.expect, run.measurements, Vec::new());
    let stable =
        run.get_honest_figures(&get_stable_intervals(scenario, group, scenario.get_measured_interval()));
    if expect.check_performance && kind != RunKind::Control {
        let is_baseline = kind == RunKind::Baseline;
        let cpu_ratio =
            report.comparisons.iter().filter(|_| !is_baseline).map(|comparison| comparison.cpu_ratio).next();
        for (name, value, limit) in [
            ("max_p99_ms", stable.p99_ms, expect.max_p99_ms.filter(|_| is_baseline)),
            (
                "max_cpu_cores_per_replica",
                stable.cpu_cores_per_replica,
                expect.max_cpu_cores_per_replica.filter(|_| is_baseline),
            ),
            ("max_cpu_ratio", cpu_ratio.unwrap_or(0.0), Some(expect.max_cpu_ratio)),
            (
                "max_receipt_gap_ms",
                report.longest_receipt_gap_ms as f64,
                expect.max_receipt_gap_ms.map(|limit| limit as f64),
            ),
        ] {
            messages.extend(
                limit
                    .filter(|&limit| value > limit)
                    .map(|limit| format!("{value:.2} exceeds expect.{name} {limit}")),
            );
        }
        let saved_per_s = report.figures.saved_per_s;
        if let Some(limit) = expect.min_saved_per_s.filter(|&limit| saved_per_s < limit) {
            messages.push(format!("{saved_per_s:.0} is below expect.min_saved_per_s {limit}"));
        }
        if stable.unsaved_count > stable.unanswered_count && expect.busy_replies != Some(true) {
            let count = stable.unsaved_count - stable.unanswered_count;
            messages.push(format!("{count} messages were refused outside faults and overloads"));
        }
    }
    let busy_count = report.figures.busy_count;
    if let Some(expected) = expect.busy_replies.filter(|&expected| expected != (busy_count > 0)) {
        messages.push(format!("busy_count is {busy_count}, but expect.busy_replies is {expected}"));
    }
    if let Some(expected) = expect.hostile_state.filter(|_| kind == RunKind::Attack) {
        let is_milder = |id| group.states.get(id).copied().unwrap_or(MemberState::Active) < expected;
        let ids: Vec<_> = group.hostile.iter().filter(|&id| is_milder(id)).map(|id| id.to_index()).collect();
        messages.extend((!ids.is_empty()).then(|| format!("hostile replicas {ids:?} were not {expected}")));
    }
    messages
}
