//! One run against the targets under attack, for real and simulated runs alike.
//!
//! Invariant: every figure is the worst of any window, and of the group and each honest entry replica against itself.
//! Only the replacement of a hostile leader excuses a ratio above its limit, and the ratio is still reported.

use std::fmt;

use serde::Serialize;

use super::{
    comparison::{Comparison, RunSet},
    figures::GroupRun,
    windows::get_stable_intervals,
};
use crate::{
    measurements::{GroupMeasurements, RunKind},
    scenario::Scenario,
};

/// The time in which messages may be late, per hostile leader that is replaced.
pub const MAX_LATE_S_PER_LEADER: f64 = 1.3;
/// Beside hostile members, one honest leader may be replaced in this time.
const HONEST_REPLACEMENT_INTERVAL_S: f64 = 120.0;

/// One group's measurements in a run and in its references, which share the time bins.
#[derive(Clone, Copy)]
pub struct ComparedRuns<'a> {
    pub kind: RunKind,
    pub bin_edges_s: &'a [u64],
    pub run: &'a GroupMeasurements,
    pub baseline: Option<&'a GroupMeasurements>,
    pub control: Option<&'a GroupMeasurements>,
}

/// The p99 ratios for one location of the clients.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ratios {
    /// To the baseline, like `worst_entry`.
    pub group: f64,
    pub worst_entry: f64,
    pub of_control: Option<f64>,
    /// To the target's limit, so that a value above 1 misses it.
    pub of_target: f64,
    /// The time in which messages exceeded the target's limit.
    pub late_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Miss {
    Ratio,
    LateTime,
    Throughput,
    HonestLeaders,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// A control run has no target.
    NoTarget,
    Met,
    /// A ratio exceeds its limit, but each replaced hostile leader made messages late for less than the time allowed.
    MetAfterOnset,
    Missed(Vec<Miss>),
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoTarget => formatter.write_str("-"),
            Self::Met => formatter.write_str("met"),
            Self::MetAfterOnset => formatter.write_str("onset"),
            Self::Missed(misses) => {
                let names: Vec<_> = misses.iter().map(|miss| format!("{miss:?}")).collect();
                write!(formatter, "MISS:{}", names.join(","))
            }
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct TargetSummary {
    pub verdict: Verdict,
    /// Of the honest entry replicas, with the scenario's `load.charges_failover`.
    pub p99_ms: f64,
    /// For clients that are near every replica. `None` if nothing was compared.
    pub near: Option<Ratios>,
    /// For clients that are located at their entry replica.
    pub located: Option<Ratios>,
    pub throughput_ratio: Option<f64>,
    /// Of the messages for honest entry replicas, outside faults, overloads and their recovery times.
    pub unsaved_count: u64,
    pub message_count: u64,
    pub replaced_hostile_leader_count: usize,
    pub replaced_honest_leader_count: usize,
    #[serde(skip)]
    charges_failover: bool,
}

impl Ratios {
    fn from_comparisons(comparisons: &[Comparison]) -> Option<Self> {
        let find_worst = |get_value: &dyn Fn(&Comparison) -> Option<f64>| {
            comparisons.iter().filter_map(get_value).reduce(f64::max)
        };
        let group = find_worst(&|worst| worst.entry.is_none().then_some(worst.p99_ratio))?;
        Some(Self {
            group,
            worst_entry: find_worst(&|worst| worst.entry.map(|_| worst.p99_ratio)).unwrap_or(group),
            of_control: find_worst(&|worst| worst.control_ratio),
            of_target: find_worst(&|worst| Some(worst.p99_ms / worst.target_p99_ms))?,
            late_s: find_worst(&|worst| Some(worst.late_s))?,
        })
    }
}

impl ComparedRuns<'_> {
    fn compare_windows(self, scenario: &Scenario, charges_failover: bool) -> Vec<Comparison> {
        let mut scenario = scenario.clone();
        if charges_failover && !scenario.load.charges_failover {
            let expect = &mut scenario.expect;
            let growth = (expect.max_located_p99_ratio / expect.max_p99_ratio).max(1.0);
            expect.max_p99_ratio *= growth;
        }
        let create_run = |group| {
            [GroupRun::new(&scenario, self.bin_edges_s, group).with_failover_charge(charges_failover)]
        };
        let (runs, baseline, control) =
            (create_run(self.run), self.baseline.map(create_run), self.control.map(create_run));
        let run_set = RunSet {
            kind: self.kind,
            runs: &runs,
            baseline: baseline.as_ref().map(|runs| &runs[..]),
            control: control.as_ref().map(|runs| &runs[..]),
        };
        run_set.compare_windows(&scenario)
    }

    /// Returns how many hostile and how many honest leaders were replaced.
    fn count_replaced_leaders(self) -> (usize, usize) {
        let changes = self.run.leaders.windows(2).filter(|pair| pair[0].leader != pair[1].leader);
        let (hostile, honest): (Vec<_>, Vec<_>) = changes
            .partition(|pair| self.kind != RunKind::Baseline && self.run.hostile.contains(&pair[0].leader));
        (hostile.len(), honest.len())
    }
}

impl TargetSummary {
    pub fn create(scenario: &Scenario, runs: ComparedRuns<'_>) -> Self {
        let [near, located] = [false, true].map(|is_charged| runs.compare_windows(scenario, is_charged));
        let intervals = get_stable_intervals(scenario, runs.run, scenario.get_measured_interval());
        let figures = GroupRun::new(scenario, runs.bin_edges_s, runs.run).get_honest_figures(&intervals);
        let (replaced_hostile_leader_count, replaced_honest_leader_count) = runs.count_replaced_leaders();
        let mut summary = Self {
            verdict: Verdict::NoTarget,
            p99_ms: figures.p99_ms,
            near: Ratios::from_comparisons(&near),
            located: Ratios::from_comparisons(&located),
            throughput_ratio: near.iter().map(|comparison| comparison.throughput_ratio).reduce(f64::min),
            unsaved_count: figures.unsaved_count,
            message_count: figures.message_count,
            replaced_hostile_leader_count,
            replaced_honest_leader_count,
            charges_failover: scenario.load.charges_failover,
        };
        if runs.kind != RunKind::Control {
            summary.verdict = summary.judge_run(scenario, runs.kind);
        }
        summary
    }

    /// Returns the ratios for the scenario's `load.charges_failover`.
    pub fn get_scenario_ratios(&self) -> Option<Ratios> {
        if self.charges_failover { self.located } else { self.near }
    }

    /// Returns the time in which messages were late, per replaced hostile leader if there is one.
    pub fn get_late_s(&self) -> Option<f64> {
        Some(self.get_scenario_ratios()?.late_s / self.replaced_hostile_leader_count.max(1) as f64)
    }

    /// Returns the worst p99 divided by its limit. A limit that refers to the control applies to one location of the clients.
    pub fn get_target_ratio(&self, scenario: &Scenario) -> f64 {
        let located = self.located.filter(|_| scenario.expect.max_control_ratio.is_none());
        self.get_scenario_ratios().iter().chain(&located).map(|ratios| ratios.of_target).fold(0.0, f64::max)
    }

    fn judge_run(&self, scenario: &Scenario, kind: RunKind) -> Verdict {
        let exceeds_ratio = self.get_target_ratio(scenario) > 1.0;
        let has_replaced_leader = self.replaced_hostile_leader_count > 0;
        let max_honest_count = match kind {
            _ if !scenario.faults.is_empty() => usize::MAX,
            RunKind::Attack => (scenario.duration_s / HONEST_REPLACEMENT_INTERVAL_S).ceil() as usize,
            RunKind::Baseline | RunKind::Control => 0,
        };
        let checks = [
            (Miss::Ratio, exceeds_ratio && !has_replaced_leader),
            (Miss::LateTime, has_replaced_leader && self.get_late_s() > Some(MAX_LATE_S_PER_LEADER)),
            (
                Miss::Throughput,
                self.throughput_ratio.is_some_and(|ratio| ratio < scenario.expect.min_throughput_ratio),
            ),
            (Miss::HonestLeaders, self.replaced_honest_leader_count > max_honest_count),
        ];
        let misses: Vec<_> = checks.into_iter().filter(|check| check.1).map(|check| check.0).collect();
        match (misses.is_empty(), exceeds_ratio) {
            (false, _) => Verdict::Missed(misses),
            (true, true) => Verdict::MetAfterOnset,
            (true, false) => Verdict::Met,
        }
    }
}
