//! Ratios against the all-honest reference, in each window and each recovery: for the group, and for each honest
//! entry replica against itself.
//!
//! Invariant: the reference is never the control. It is the same time of the baseline run or, for recoveries and
//! where there is no baseline run, the time before the first fault or strategy.

use std::collections::BTreeSet;

use serde::Serialize;
use stockade_types::ReplicaId;

use super::{
    figures::{Figures, GroupRun},
    windows::{
        ComparedWindow, Disturbance, get_undisturbed_interval, list_compared_windows, list_disturbances,
    },
};
use crate::{
    measurements::RunKind,
    scenario::{Interval, Scenario},
};

/// An entry replica with fewer messages has no meaningful p99.
pub const MIN_ENTRY_MESSAGES: u64 = 100;
/// Where silence alone exceeds the limit on the p99 ratio, an attack is expected to stay within this multiple of it.
pub const CONTROL_ALLOWANCE: f64 = 1.1;
/// The p99 ratio of the second promise.
const PROMISED_P99_RATIO: f64 = 1.2;
/// Length of the interval that is compared at the recovery deadline, so that a late recovery is not averaged away.
const RECOVERY_CHECK_S: u64 = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub name: String,
    /// `None` for all honest entry replicas together.
    pub entry: Option<ReplicaId>,
    pub p99_ms: f64,
    pub reference_p99_ms: f64,
    pub p99_ratio: f64,
    /// `None` if the ratios are not asserted.
    pub max_p99_ratio: Option<f64>,
    pub control_p99_ms: Option<f64>,
    /// `p99_ms` divided by `control_p99_ms`.
    pub control_ratio: Option<f64>,
    /// The target's limit on `p99_ms`, which allows for the control. Infinite if the ratios are not asserted.
    pub target_p99_ms: f64,
    /// The time in which the messages above `target_p99_ms` were scheduled, at the window's mean rate.
    pub late_s: f64,
    /// Of the share of the scheduled messages that were saved.
    pub throughput_ratio: f64,
    pub cpu_ratio: f64,
    pub sent_bytes_ratio: f64,
    /// Whether the limits on the control ratio, CPU and bytes apply.
    #[serde(skip)]
    pub(super) has_attack_limits: bool,
}

/// The messages of one or more groups that were scheduled in an interval.
#[derive(Clone, Copy)]
struct Sample<'a> {
    runs: &'a [GroupRun<'a>],
    interval: Interval,
}

impl Sample<'_> {
    /// Returns `None` if there are too few messages.
    fn get_figures(self, entry: Option<ReplicaId>) -> Option<Figures> {
        let (figures, min_count) = match entry {
            None => (Figures::of_honest_entries(self.runs, &[self.interval]), 1),
            Some(entry) => (Figures::of_replica(self.runs, &[self.interval], entry), MIN_ENTRY_MESSAGES),
        };
        (figures.message_count >= min_count).then_some(figures)
    }
}

/// One window, with what it is compared to.
struct Comparer<'a> {
    name: String,
    actual: Sample<'a>,
    reference: Sample<'a>,
    control: Option<Sample<'a>>,
    max_p99_ratio: Option<f64>,
    max_control_ratio: Option<f64>,
    has_attack_limits: bool,
    /// It led during the reference, so its messages skipped the hop to the leader. Its reference p99 is at least the group's.
    replaced_leader: Option<ReplicaId>,
}

/// A reference that did not save its own load justifies nothing.
pub fn compute_p99_ratio(p99_ms: f64, reference_p99_ms: f64) -> f64 {
    if reference_p99_ms.is_finite() { p99_ms / reference_p99_ms } else { f64::INFINITY }
}

impl Comparer<'_> {
    fn compute_target_p99_ms(&self, reference_p99_ms: f64, control_p99_ms: Option<f64>) -> f64 {
        let Some(max_p99_ratio) = self.max_p99_ratio else { return f64::INFINITY };
        let limit_ms = max_p99_ratio * reference_p99_ms;
        let target_ms = match (control_p99_ms.filter(|p99_ms| p99_ms.is_finite()), self.max_control_ratio) {
            (Some(control_ms), Some(ratio)) => limit_ms.min(ratio * control_ms),
            (Some(control_ms), None) if control_ms > PROMISED_P99_RATIO * reference_p99_ms => {
                limit_ms.max(CONTROL_ALLOWANCE * control_ms)
            }
            _ => limit_ms,
        };
        // A reference that did not save its own load justifies nothing.
        if target_ms.is_finite() { target_ms } else { 0.0 }
    }

    fn compare_entry(&self, entry: Option<ReplicaId>) -> Option<Comparison> {
        let (figures, reference) = (self.actual.get_figures(entry)?, self.reference.get_figures(entry)?);
        let group_reference = self
            .replaced_leader
            .filter(|&id| Some(id) == entry)
            .and_then(|_| self.reference.get_figures(None));
        let reference_p99_ms = group_reference.map_or(0.0, |group| group.p99_ms).max(reference.p99_ms);
        let control_p99_ms = self.control.and_then(|control| Some(control.get_figures(entry)?.p99_ms));
        let get_ratio = |get_value: fn(&Figures) -> f64, undefined: f64| {
            Some(get_value(&figures) / get_value(&reference))
                .filter(|ratio| !ratio.is_nan())
                .unwrap_or(undefined)
        };
        let target_p99_ms = self.compute_target_p99_ms(reference_p99_ms, control_p99_ms);
        Some(Comparison {
            target_p99_ms,
            late_s: figures.latency.count_above_ms(target_p99_ms) as f64 / figures.offered_per_s,
            name: entry.map_or(self.name.clone(), |entry| format!("{}, entry replica {entry}", self.name)),
            entry,
            p99_ms: figures.p99_ms,
            reference_p99_ms,
            p99_ratio: compute_p99_ratio(figures.p99_ms, reference_p99_ms),
            max_p99_ratio: self.max_p99_ratio,
            control_p99_ms,
            control_ratio: control_p99_ms
                .map(|control_p99_ms| compute_p99_ratio(figures.p99_ms, control_p99_ms)),
            throughput_ratio: get_ratio(
                |figures| 1.0 - figures.unsaved_count as f64 / figures.message_count as f64,
                0.0,
            ),
            cpu_ratio: get_ratio(|figures| figures.cpu_cores_per_replica, 1.0),
            sent_bytes_ratio: get_ratio(|figures| figures.sent_bytes_per_s_per_replica, 1.0),
            has_attack_limits: self.has_attack_limits,
        })
    }

    /// Returns the comparison of all honest entry replicas together and, for a single group, those of the entry
    /// replicas that are the worst by some limit.
    fn compare_all(&self) -> Vec<Comparison> {
        let mut comparisons = Vec::from_iter(self.compare_entry(None));
        let [GroupRun { measurements, .. }] = self.actual.runs else { return comparisons };
        let ids = measurements.load.entries.keys().filter(|&&id| !measurements.hostile.contains(&id));
        let entries: Vec<_> = ids.filter_map(|&id| self.compare_entry(Some(id))).collect();
        let criteria: [fn(&Comparison) -> Option<f64>; 6] = [
            |entry| Some(entry.p99_ratio),
            |entry| entry.control_ratio,
            |entry| (entry.p99_ms > entry.target_p99_ms).then_some(entry.p99_ms / entry.target_p99_ms),
            |entry| (entry.late_s > 0.0).then_some(entry.late_s),
            |entry| (!entry.is_within_control_allowance()).then_some(entry.p99_ratio),
            |entry| (entry.throughput_ratio < 1.0).then_some(-entry.throughput_ratio),
        ];
        let find_worst = |get_severity: fn(&Comparison) -> Option<f64>| {
            let severities =
                entries.iter().enumerate().filter_map(|(index, entry)| Some((index, get_severity(entry)?)));
            severities.max_by(|first, second| first.1.total_cmp(&second.1)).map(|(index, _)| index)
        };
        let worst_indexes: BTreeSet<_> = criteria.into_iter().filter_map(find_worst).collect();
        comparisons.extend(worst_indexes.into_iter().map(|index| entries[index].clone()));
        comparisons
    }
}

impl Comparison {
    pub(super) fn is_within_limits(&self, scenario: &Scenario) -> bool {
        self.max_p99_ratio.is_none_or(|limit| {
            self.p99_ratio <= limit && self.throughput_ratio >= scenario.expect.min_throughput_ratio
        })
    }

    /// Returns whether the control itself exceeds `max_p99_ratio`, and the attack adds little to it.
    pub(super) fn is_within_control_allowance(&self) -> bool {
        let control = self.control_p99_ms.zip(self.max_p99_ratio);
        control.is_some_and(|(control_p99_ms, limit)| control_p99_ms > limit * self.reference_p99_ms)
            && self.control_ratio.is_some_and(|ratio| ratio <= CONTROL_ALLOWANCE)
    }
}

/// The same groups in the runs of one scenario.
#[derive(Clone, Copy)]
pub(super) struct RunSet<'a> {
    pub kind: RunKind,
    pub runs: &'a [GroupRun<'a>],
    /// `None` for the baseline run itself, and where that run was not selected.
    pub baseline: Option<&'a [GroupRun<'a>]>,
    /// `None` unless `kind` is the attack and the control run was selected.
    pub control: Option<&'a [GroupRun<'a>]>,
}

impl<'a> RunSet<'a> {
    pub fn select_group(self, group: usize) -> Self {
        let select = |runs: &'a [GroupRun<'a>]| &runs[group..=group];
        Self {
            runs: select(self.runs),
            baseline: self.baseline.map(select),
            control: self.control.map(select),
            ..self
        }
    }

    fn get_undisturbed_sample(self, scenario: &Scenario) -> Sample<'a> {
        let has_attack = self.kind != RunKind::Baseline && self.baseline.is_none();
        let interval = get_undisturbed_interval(scenario, self.runs[0].measurements, has_attack);
        Sample { runs: self.baseline.unwrap_or(self.runs), interval }
    }

    pub fn compare_windows(self, scenario: &Scenario) -> Vec<Comparison> {
        if self.kind == RunKind::Baseline {
            return Vec::new();
        }
        let (windows, undisturbed) = (
            list_compared_windows(scenario, self.kind, self.runs[0].measurements),
            self.get_undisturbed_sample(scenario),
        );
        let control_window = windows.iter().find(|window| window.is_control && self.kind == RunKind::Attack);
        let compare_window = |window: &ComparedWindow| {
            let select = |runs| Sample { runs, interval: window.interval };
            let control =
                control_window.map(|control| Sample { runs: self.runs, interval: control.interval });
            let is_asserted = self.kind == RunKind::Attack && !window.is_control;
            let comparer = Comparer {
                name: window.name.clone(),
                actual: select(self.runs),
                reference: self.baseline.map_or(undisturbed, select),
                control: self.control.map(select).or(control).filter(|_| is_asserted),
                max_p99_ratio: is_asserted
                    .then(|| window.max_p99_ratio.unwrap_or(scenario.expect.max_p99_ratio)),
                max_control_ratio: scenario
                    .expect
                    .max_control_ratio
                    .filter(|_| window.max_p99_ratio.is_none()),
                has_attack_limits: is_asserted && window.max_p99_ratio.is_none(),
                replaced_leader: None,
            };
            comparer.compare_all()
        };
        let is_reference = |window: &&ComparedWindow| {
            self.baseline.is_none() && undisturbed.interval.contains(window.interval)
        };
        windows.iter().filter(|window| !is_reference(window)).flat_map(compare_window).collect()
    }

    /// Compares the time after each disturbance of the first group, and during the tolerated ones.
    pub fn compare_recoveries(self, scenario: &Scenario) -> (Vec<Comparison>, Vec<Disturbance>) {
        let (run, measured, reference) =
            (&self.runs[0], scenario.get_measured_interval(), self.get_undisturbed_sample(scenario));
        let (mut comparisons, mut disturbances) = (Vec::new(), list_disturbances(scenario, run.measurements));
        let create_comparer = |name: String, start_s: u64, end_s: u64| Comparer {
            name,
            actual: Sample { runs: self.runs, interval: Interval { start_s, end_s } },
            reference,
            control: None,
            max_p99_ratio: Some(scenario.expect.max_p99_ratio),
            max_control_ratio: None,
            has_attack_limits: false,
            replaced_leader: run.measurements.get_replaced_leader(),
        };
        let compare_interval = |name, start_s, end_s| create_comparer(name, start_s, end_s).compare_all();
        let affected: Vec<_> = disturbances.iter().map(Disturbance::to_interval).collect();
        for (index, disturbance) in disturbances.iter_mut().enumerate() {
            let Interval { start_s, end_s } = affected[index];
            let others = affected
                .iter()
                .enumerate()
                .filter(|&(other, interval)| (interval.end_s, other) > (end_s, index));
            let next_start_s = others.map(|(_, interval)| interval.start_s).fold(measured.end_s, u64::min);
            let deadline_s = end_s + scenario.expect.recovery_s.round() as u64;
            disturbance.longest_receipt_gap_ms =
                run.get_longest_gap_ms(Interval { start_s, end_s: deadline_s.min(next_start_s).max(end_s) });
            let bins = run.select_bins(&[Interval { start_s: end_s, end_s: next_start_s }]);
            let is_recovered = |start_s, end_s| {
                create_comparer(String::new(), start_s, end_s)
                    .compare_entry(None)
                    .is_some_and(|comparison| comparison.is_within_limits(scenario))
            };
            let recovered_bin = bins.iter().find(|(_, bin)| {
                is_recovered(bin.start_s, bin.end_s) && is_recovered(bin.start_s, next_start_s)
            });
            disturbance.recovery_s = recovered_bin.map(|(_, bin)| bin.start_s - end_s);
            let label = format!("{} at {:.0} s", disturbance.description, disturbance.start_s);
            if disturbance.tolerated {
                comparisons.extend(compare_interval(format!("during {label}"), start_s, end_s));
            }
            let check_end_s =
                run.bin_edges_s.iter().copied().find(|&edge_s| edge_s >= deadline_s + RECOVERY_CHECK_S);
            let check_end_s = check_end_s.unwrap_or(measured.end_s).min(next_start_s);
            let after_deadline = compare_interval(format!("after {label}"), deadline_s, check_end_s);
            disturbance.is_recovery_checked = !after_deadline.is_empty();
            comparisons.extend(after_deadline);
            // A phase with its own limit would otherwise be held to the general one.
            let has_phases = scenario.windows.iter().any(|window| window.is_control)
                && scenario.windows.iter().any(|window| window.max_p99_ratio.is_some());
            if check_end_s + RECOVERY_CHECK_S <= next_start_s && !has_phases {
                comparisons.extend(compare_interval(
                    format!("long after {label}"),
                    check_end_s,
                    next_start_s,
                ));
            }
        }
        (comparisons, disturbances)
    }
}
