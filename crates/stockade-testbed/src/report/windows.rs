//! The times in which the ratios must hold.
//!
//! Invariant: a window is contiguous, and the attack's window starts with its onset. So neither the time before the
//! attack nor the time on the other side of a fault dilutes a ratio.

use std::collections::BTreeSet;

use serde::Serialize;
use stockade_types::ReplicaId;

use crate::{
    measurements::{GroupMeasurements, RunKind},
    scenario::{Interval, Scenario},
};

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
    pub(super) fn to_interval(&self) -> Interval {
        Interval::from_disturbance(self.start_s, self.end_s)
    }
}

pub(super) fn list_disturbances(scenario: &Scenario, group: &GroupMeasurements) -> Vec<Disturbance> {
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
pub(super) fn get_stable_intervals(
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

#[derive(Clone, Debug)]
pub struct ComparedWindow {
    pub name: String,
    pub interval: Interval,
    /// The window's own limit, if it has one.
    pub max_p99_ratio: Option<f64>,
    pub is_control: bool,
}

/// Returns the stable parts of the attack, of the time after it, and of each named window. A scenario with a control
/// window consists of separate phases, so only its named windows are compared.
pub fn list_compared_windows(
    scenario: &Scenario,
    kind: RunKind,
    group: &GroupMeasurements,
) -> Vec<ComparedWindow> {
    let measured = scenario.get_measured_interval();
    let default_windows = match scenario.get_attack_interval().filter(|_| kind != RunKind::Baseline) {
        None => vec![("load", measured)],
        Some(_) if scenario.windows.iter().any(|window| window.is_control) => Vec::new(),
        Some(attack) => {
            vec![("attack", attack), ("after the attack", Interval { start_s: attack.end_s, ..measured })]
        }
    };
    let default_windows = (default_windows.into_iter()).map(|(name, interval)| ComparedWindow {
        name: name.into(),
        interval,
        max_p99_ratio: None,
        is_control: false,
    });
    let named_windows = scenario.windows.iter().map(|window| ComparedWindow {
        name: format!("window {}", window.name),
        interval: scenario.get_window_interval(window),
        max_p99_ratio: window.max_p99_ratio,
        is_control: window.is_control,
    });
    let split_window = |window: ComparedWindow| {
        get_stable_intervals(scenario, group, window.interval).into_iter().map(move |interval| {
            let name = match interval == window.interval {
                true => window.name.clone(),
                false => format!("{}, {} to {} s", window.name, interval.start_s, interval.end_s),
            };
            ComparedWindow { name, interval, ..window }
        })
    };
    default_windows.chain(named_windows).flat_map(split_window).collect()
}

/// Returns the measured time before the first fault or overload phase and, if `has_attack`, before the attack.
pub(super) fn get_undisturbed_interval(
    scenario: &Scenario,
    group: &GroupMeasurements,
    has_attack: bool,
) -> Interval {
    let (measured, disturbances) = (scenario.get_measured_interval(), list_disturbances(scenario, group));
    let attack = scenario.get_attack_interval().filter(|_| has_attack);
    let intervals = disturbances.iter().map(Disturbance::to_interval).chain(attack);
    Interval { end_s: intervals.map(|interval| interval.start_s).fold(measured.end_s, u64::min), ..measured }
}
