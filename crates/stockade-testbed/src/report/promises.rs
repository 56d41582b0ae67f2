//! Checks one group's run against the five promises and the scenario's expectations.

use std::collections::BTreeMap;

use super::{
    GroupReport,
    comparison::{CONTROL_ALLOWANCE, Comparison, RunSet},
    figures::GroupRun,
    sanctions::{check_leaders, check_sanctions},
    windows::{get_stable_intervals, get_undisturbed_interval},
};
use crate::{
    measurements::{GroupMeasurements, MemberState, Promise, RunKind},
    scenario::{Interval, Scenario},
};

pub(super) fn find_violations(
    scenario: &Scenario,
    run_set: RunSet<'_>,
    report: &GroupReport,
) -> Vec<(Promise, String)> {
    let (kind, run) = (run_set.kind, &run_set.runs[0]);
    let findings = [
        (Promise::Durability, check_histories(run.measurements)),
        (Promise::Performance, check_ratios(scenario, kind, report)),
        (Promise::Resources, check_resources(scenario, run)),
        (Promise::Accountability, check_sanctions(scenario, kind, run.measurements)),
        (Promise::Overload, check_replies(scenario, run)),
        (Promise::Overload, check_overload_latency(scenario, run)),
        (Promise::Expectation, check_leaders(scenario, kind, run.measurements)),
        (Promise::Expectation, check_expectations(scenario, run_set, report)),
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
        if let Some(length) = replica.audited_message_count.filter(|&length| length < end_index) {
            messages.push(format!(
                "replica {id} has {length} messages, but a receipt has index {}",
                end_index - 1
            ));
        }
        let prefixes = (replica.history_digests.iter())
            .map(|(length, digest)| (format!("in their first {length} messages"), digest));
        let ranges = (replica.range_digests.iter())
            .map(|(index, digest)| (format!("in the messages from index {index}"), digest));
        let conflict = prefixes.chain(ranges).find_map(|(part, digest)| {
            let &mut (other_id, other_digest) = first_digests.entry(part.clone()).or_insert((id, digest));
            (digest != other_digest).then(|| format!("replicas {other_id} and {id} differ {part}"))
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
        report.comparisons.iter().filter(|comparison| is_asserted && !comparison.is_within_limits(scenario));
    failures
        .map(|comparison| {
            let control = comparison.control_p99_ms.zip(comparison.control_ratio).map(|(p99_ms, ratio)| {
                let allowance = format!(", which also misses, and the attack is within {CONTROL_ALLOWANCE} times that");
                let allowance = if comparison.is_within_control_allowance() { &allowance } else { "" };
                format!("; the control has {p99_ms:.0} ms (ratio {ratio:.2}){allowance}")
            });
            format!(
                "{}: p99 is {:.0} ms against {:.0} ms (ratio {:.2}, limit {}); the throughput ratio is {:.3} (limit {}){}",
                comparison.name,
                comparison.p99_ms,
                comparison.reference_p99_ms,
                comparison.p99_ratio,
                comparison.max_p99_ratio.unwrap_or(expect.max_p99_ratio),
                comparison.throughput_ratio,
                expect.min_throughput_ratio,
                control.unwrap_or_default()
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

const SUBMIT_TIMEOUT_S: f64 = 10.0;

/// Outside faults, a message gets a receipt or an explicit refusal, also during an overload. A client that gives up before the
/// API's default timeout may only have met a slow machine.
fn check_replies(scenario: &Scenario, run: &GroupRun<'_>) -> Vec<String> {
    let mut without_overloads = scenario.clone();
    without_overloads.load.phases.clear();
    let intervals =
        get_stable_intervals(&without_overloads, run.measurements, scenario.get_measured_interval());
    let count = run.get_honest_figures(&intervals).unanswered_count;
    let is_asserted = scenario.expect.check_performance || scenario.load.timeout_s >= SUBMIT_TIMEOUT_S;
    let is_violated = is_asserted && count > 0;
    is_violated.then(|| format!("{count} messages got neither a receipt nor a refusal")).into_iter().collect()
}

fn check_overload_latency(scenario: &Scenario, run: &GroupRun<'_>) -> Vec<String> {
    let (expect, mut messages) = (&scenario.expect, Vec::new());
    for phase in scenario.load.phases.iter().filter(|phase| phase.overload && expect.check_performance) {
        let figures = run.get_honest_figures(&[Interval::from_disturbance(phase.start_s, phase.end_s)]);
        for (name, value, limit) in [
            ("max_busy_p99_ms", figures.busy_p99_ms, expect.max_busy_p99_ms),
            ("max_overload_p99_ms", figures.saved_p99_ms, expect.max_overload_p99_ms),
        ] {
            if value > limit {
                messages.push(format!(
                    "overload at {} s: {value:.0} exceeds expect.{name} {limit}",
                    phase.start_s
                ));
            }
        }
    }
    messages
}

fn check_expectations(scenario: &Scenario, run_set: RunSet<'_>, report: &GroupReport) -> Vec<String> {
    let (kind, run) = (run_set.kind, &run_set.runs[0]);
    let (expect, group, mut messages) = (&scenario.expect, run.measurements, Vec::new());
    let stable =
        run.get_honest_figures(&get_stable_intervals(scenario, group, scenario.get_measured_interval()));
    if expect.check_performance && kind != RunKind::Control {
        let all_honest = match (kind, run_set.baseline) {
            (RunKind::Baseline, _) => Some(stable.clone()),
            (_, None) => Some(run.get_honest_figures(&[get_undisturbed_interval(scenario, group, true)])),
            (_, Some(_)) => None,
        };
        let (p99_ms, cpu_cores) =
            all_honest.map_or((0.0, 0.0), |figures| (figures.p99_ms, figures.cpu_cores_per_replica));
        let find_worst = |get_ratio: fn(&Comparison) -> Option<f64>| {
            let comparisons = report.comparisons.iter().filter(|comparison| comparison.has_attack_limits);
            comparisons.filter_map(get_ratio).fold(0.0, f64::max)
        };
        for (name, value, limit) in [
            ("max_artifact_p99_ms", report.artifact_p99_ms, expect.max_artifact_p99_ms),
            ("max_result_p99_ms", report.result_p99_ms, expect.max_result_p99_ms),
            ("max_p99_ms", p99_ms, expect.max_p99_ms),
            ("max_cpu_cores_per_replica", cpu_cores, expect.max_cpu_cores_per_replica),
            (
                "max_cpu_ratio",
                find_worst(|worst| worst.entry.is_none().then_some(worst.cpu_ratio)),
                Some(expect.max_cpu_ratio),
            ),
            (
                "max_sent_bytes_ratio",
                find_worst(|worst| worst.entry.is_none().then_some(worst.sent_bytes_ratio)),
                expect.max_sent_bytes_ratio,
            ),
            ("max_control_ratio", find_worst(|worst| worst.control_ratio), expect.max_control_ratio),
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
