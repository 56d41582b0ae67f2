//! Ratios against the all-honest reference: for the group, its worst entry replica, each window and each recovery.
//!
//! Invariant: the reference is never the control run. It is the same time of the baseline run or, for recoveries
//! and where there is no baseline run, the time before the first fault or strategy.

use std::collections::BTreeSet;

use serde::Serialize;
use stockade_types::ReplicaId;

use super::figures::{Figures, GroupRun};
use crate::{
    measurements::{GroupMeasurements, RunKind},
    scenario::{Expectations, Interval, Scenario},
};

/// An entry replica with fewer messages has no meaningful p99.
const MIN_ENTRY_MESSAGES: u64 = 100;
/// Length of the interval that is compared at the recovery deadline, so that a late recovery is not averaged away.
const RECOVERY_CHECK_S: u64 = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub name: String,
    pub p99_ms: f64,
    pub reference_p99_ms: f64,
    pub p99_ratio: f64,
    /// Of saved per offered messages.
    pub throughput_ratio: f64,
    pub cpu_ratio: f64,
}

impl Comparison {
    /// Returns `None` if either side has no message.
    fn new(name: String, figures: &Figures, reference: &Figures) -> Option<Self> {
        let get_saved_share = |figures: &Figures| figures.saved_per_s / figures.offered_per_s;
        let divide = |value: f64, reference: f64, worst: f64| {
            Some(value / reference).filter(|ratio| !ratio.is_nan()).unwrap_or(worst)
        };
        (figures.message_count > 0 && reference.message_count > 0).then(|| Self {
            name,
            p99_ms: figures.p99_ms,
            reference_p99_ms: reference.p99_ms,
            // A reference that did not save its own load justifies nothing.
            p99_ratio: if reference.p99_ms.is_finite() {
                figures.p99_ms / reference.p99_ms
            } else {
                f64::INFINITY
            },
            throughput_ratio: divide(get_saved_share(figures), get_saved_share(reference), 0.0),
            cpu_ratio: divide(figures.cpu_cores_per_replica, reference.cpu_cores_per_replica, 1.0),
        })
    }

    pub(super) fn is_within_limits(&self, expect: &Expectations) -> bool {
        self.p99_ratio <= expect.max_p99_ratio && self.throughput_ratio >= expect.min_throughput_ratio
    }
}

/// A fault or an overload phase.
#[derive(Clone, Debug, Serialize)]
pub struct Disturbance {
    pub description: String,
    pub start_s: f64,
    /// The start, if it was never undone.
    pub end_s: f64,
    pub replicas: BTreeSet<ReplicaId>,
    pub tolerated: bool,
    /// From its start until the next one starts or the recovery time has passed.
    pub longest_receipt_gap_ms: u64,
    /// Time after its end from which the ratios held; null if they did not before the next one or the end.
    pub recovery_s: Option<u64>,
    /// False if no time was left after the recovery deadline, or none before the first disturbance.
    pub is_recovery_checked: bool,
}

impl Disturbance {
    fn to_interval(&self) -> Interval {
        Interval::from_disturbance(self.start_s, self.end_s)
    }
}

fn list_disturbances(scenario: &Scenario, group: &GroupMeasurements) -> Vec<Disturbance> {
    let create_disturbance = |description, start_s, end_s, replicas, tolerated| Disturbance {
        description,
        start_s,
        end_s,
        replicas,
        tolerated,
        longest_receipt_gap_ms: 0,
        recovery_s: None,
        is_recovery_checked: false,
    };
    let faults = group.faults.iter().filter_map(|(&index, executed)| {
        let (fault, end_s) = (scenario.faults.get(index)?, executed.end_s.unwrap_or(executed.start_s));
        Some(create_disturbance(
            fault.get_description(),
            executed.start_s,
            end_s,
            executed.replicas.clone(),
            fault.tolerated,
        ))
    });
    let overloads = scenario.load.phases.iter().filter(|phase| phase.overload).map(|phase| {
        create_disturbance(
            format!("overload (rate x {})", phase.rate_multiplier),
            phase.start_s,
            phase.end_s,
            BTreeSet::new(),
            false,
        )
    });
    let mut disturbances: Vec<_> = faults.chain(overloads).collect();
    disturbances.sort_by(|first, second| first.start_s.total_cmp(&second.start_s));
    disturbances
}

/// Returns the parts of `interval` in which the ratios must hold: outside disturbances and their recovery times.
pub fn get_stable_intervals(
    scenario: &Scenario,
    group: &GroupMeasurements,
    interval: Interval,
) -> Vec<Interval> {
    let (mut intervals, mut start_s) = (Vec::new(), interval.start_s);
    for disturbance in list_disturbances(scenario, group).iter().filter(|disturbance| !disturbance.tolerated)
    {
        let affected = disturbance.to_interval();
        intervals.push(Interval { start_s, end_s: affected.start_s.min(interval.end_s) });
        start_s = start_s.max(affected.end_s + scenario.expect.recovery_s.round() as u64);
    }
    intervals.push(Interval { start_s, end_s: interval.end_s });
    intervals.retain(|interval| interval.get_length_s() > 0);
    intervals
}

fn get_worst_entry(run: &GroupRun<'_>, intervals: &[Interval]) -> Option<(ReplicaId, Figures)> {
    let entries = run.measurements.load.entries.keys().filter(|id| !run.measurements.hostile.contains(id));
    (entries.map(|&id| (id, Figures::of_replica(std::slice::from_ref(run), intervals, id))))
        .filter(|(_, figures)| figures.message_count >= MIN_ENTRY_MESSAGES)
        .max_by(|(_, first), (_, second)| first.p99_ms.total_cmp(&second.p99_ms))
}

/// `baseline` is `None` for the baseline run itself, and where that run was not selected.
pub(super) fn compare_run(
    scenario: &Scenario,
    kind: RunKind,
    run: &GroupRun<'_>,
    baseline: Option<&GroupRun<'_>>,
) -> (Vec<Comparison>, Vec<Disturbance>) {
    let measured = scenario.get_measured_interval();
    let mut disturbances = list_disturbances(scenario, run.measurements);
    let attack_start_s = match (kind, baseline) {
        (RunKind::Attack, None) => {
            scenario.get_strategies().iter().map(|strategy| strategy.start_s).reduce(f64::min)
        }
        (RunKind::Control, None) => Some(0.0),
        _ => None,
    };
    let first_start_s =
        disturbances.iter().map(|disturbance| disturbance.start_s).chain(attack_start_s).reduce(f64::min);
    let undisturbed_end_s =
        first_start_s.map_or(measured.end_s, |start_s| Interval::from_disturbance(start_s, 0.0).start_s);
    let undisturbed = [Interval { start_s: measured.start_s, end_s: undisturbed_end_s }];
    let reference_run = baseline.unwrap_or(run);
    let undisturbed_figures = reference_run.get_honest_figures(&undisturbed);

    let mut comparisons = Vec::new();
    if kind != RunKind::Baseline {
        let start_s =
            if baseline.is_some() { measured.start_s } else { undisturbed_end_s.max(measured.start_s) };
        let whole = ("group".to_string(), Interval { start_s, end_s: measured.end_s });
        let windows = scenario
            .windows
            .iter()
            .map(|window| (format!("window {}", window.name), scenario.get_window_interval(window)));
        for (index, (name, interval)) in [whole].into_iter().chain(windows).enumerate() {
            let intervals = get_stable_intervals(scenario, run.measurements, interval);
            let reference_intervals = if baseline.is_some() { &intervals[..] } else { &undisturbed };
            let reference = reference_run.get_honest_figures(reference_intervals);
            comparisons.extend(Comparison::new(name, &run.get_honest_figures(&intervals), &reference));
            if index == 0
                && let Some((id, figures)) = get_worst_entry(run, &intervals)
                && let Some((_, reference)) = get_worst_entry(reference_run, reference_intervals)
            {
                comparisons.extend(Comparison::new(
                    format!("worst entry replica ({id})"),
                    &figures,
                    &reference,
                ));
            }
        }
    }

    let compare_interval = |name: String, start_s: u64, end_s: u64| {
        Comparison::new(name, &run.get_honest_figures(&[Interval { start_s, end_s }]), &undisturbed_figures)
    };
    let affected: Vec<_> = disturbances.iter().map(Disturbance::to_interval).collect();
    for (index, disturbance) in disturbances.iter_mut().enumerate() {
        let Interval { start_s, end_s } = affected[index];
        let others =
            affected.iter().enumerate().filter(|&(other, interval)| (interval.end_s, other) > (end_s, index));
        let next_start_s = others.map(|(_, interval)| interval.start_s).fold(measured.end_s, u64::min);
        let deadline_s = end_s + scenario.expect.recovery_s.round() as u64;
        disturbance.longest_receipt_gap_ms =
            run.get_longest_gap_ms(Interval { start_s, end_s: deadline_s.min(next_start_s).max(end_s) });
        let bins = run.select_bins(&[Interval { start_s: end_s, end_s: next_start_s }]);
        let is_recovered = |start_s, end_s| {
            compare_interval(String::new(), start_s, end_s)
                .is_some_and(|comparison| comparison.is_within_limits(&scenario.expect))
        };
        let recovered_bin = bins
            .iter()
            .find(|(_, bin)| is_recovered(bin.start_s, bin.end_s) && is_recovered(bin.start_s, next_start_s));
        disturbance.recovery_s = recovered_bin.map(|(_, bin)| bin.start_s - end_s);
        let label = format!("{} at {:.0} s", disturbance.description, disturbance.start_s);
        if disturbance.tolerated {
            comparisons.extend(compare_interval(format!("during {label}"), start_s, end_s));
        }
        let check_end_s =
            run.bin_edges_s.iter().copied().find(|&edge_s| edge_s >= deadline_s + RECOVERY_CHECK_S);
        let check_end_s = check_end_s.unwrap_or(measured.end_s).min(next_start_s);
        let after_deadline = compare_interval(format!("after {label}"), deadline_s, check_end_s);
        disturbance.is_recovery_checked = after_deadline.is_some();
        comparisons.extend(after_deadline);
        if check_end_s + RECOVERY_CHECK_S <= next_start_s {
            comparisons.extend(compare_interval(format!("long after {label}"), check_end_s, next_start_s));
        }
    }
    (comparisons, disturbances)
}
