//! What a simulated run measured.
//!
//! Memory: 8 bytes per message, and two histograms per entry replica and second.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use stockade_types::Instant;

use super::{
    client::Delivery,
    hosts::HostSecond,
    setup::{Group, STARTUP},
};
use crate::{
    measurements::{ExecutedFault, GroupMeasurements, LoadBin, MemberState, RunKind},
    report::{ComparedRuns, ComparedWindow, TargetSummary, list_compared_windows},
    runner::compute_failover_delay_s,
    scenario::Scenario,
};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub epoch: u64,
    pub view: u64,
}

/// Latencies cover the messages for honest entry replicas, from the attack's onset, outside faults and their
/// recovery times.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub saved_share: f64,
    /// The median and the maximum of the messages above 32 KiB, which the other figures leave out.
    pub large_message_ms: Option<[f64; 2]>,
    /// Of the honest member that sent the most.
    pub max_sent_bytes_per_s: f64,
    /// Of all honest members together.
    pub sent_frame_count: u64,
    /// Their requests for proposals and batches of recent blocks.
    pub repair_request_count: u64,
    pub block_count: u64,
    pub view: u64,
    /// The number of hostile members in each state at the end.
    pub hostile_states: BTreeMap<MemberState, usize>,
    /// The indexes of the strategies that no member carried out.
    pub missing_strategies: Vec<usize>,
    /// Summed over the hostile members.
    pub counters: BTreeMap<String, f64>,
    pub seconds: Vec<Second>,
    /// Empty without `simulated_hosts`.
    pub host_seconds: Vec<HostSecond>,
    #[serde(skip)]
    pub run: MeasuredRun,
}

/// The measurements in the form of a real run's, with one time bin per second.
#[derive(Clone, Default)]
pub struct MeasuredRun {
    scenario: Scenario,
    pub(super) group: GroupMeasurements,
}

impl fmt::Debug for MeasuredRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MeasuredRun").field("leaders", &self.group.leaders).finish_non_exhaustive()
    }
}

impl Outcome {
    /// Compares the run, which is of `kind`, with the targets.
    pub fn summarize_targets(
        &self,
        kind: RunKind,
        baseline: Option<&Self>,
        control: Option<&Self>,
    ) -> TargetSummary {
        self.summarize_targets_after(self.run.scenario.warmup_s, kind, baseline, control)
    }

    /// Like [`Self::summarize_targets`], for the messages from `warmup_s` on.
    pub fn summarize_targets_after(
        &self,
        warmup_s: f64,
        kind: RunKind,
        baseline: Option<&Self>,
        control: Option<&Self>,
    ) -> TargetSummary {
        let bin_edges_s: Vec<_> = (0..=self.seconds.len() as u64).collect();
        let [baseline, control] = [baseline, control].map(|outcome| Some(&outcome?.run.group));
        let runs = ComparedRuns { kind, bin_edges_s: &bin_edges_s, run: &self.run.group, baseline, control };
        TargetSummary::create(&Scenario { warmup_s, ..self.run.scenario.clone() }, runs)
    }

    /// Returns the worst p99 ratio in any window: of the group, and of an entry replica against itself.
    pub fn compute_p99_ratios(&self, reference: &Self) -> (f64, f64) {
        let ratios = self.summarize_targets(RunKind::Attack, Some(reference), None).get_scenario_ratios();
        ratios.map_or((f64::NAN, f64::NAN), |ratios| (ratios.group, ratios.worst_entry))
    }
}

fn get_quantile(samples: &mut [f64], quantile: f64) -> f64 {
    samples.sort_unstable_by(f64::total_cmp);
    samples.get(((samples.len() as f64 * quantile).ceil() as usize).saturating_sub(1)).copied().unwrap_or(0.0)
}

pub(super) struct Recorder<'a> {
    group: &'a Group<'a>,
    /// Those of the attack, in every run.
    windows: Vec<ComparedWindow>,
    pub measurements: GroupMeasurements,
    /// The latencies of the small messages, by second.
    small_ms: Vec<Vec<f64>>,
    large_ms: Vec<f64>,
}

impl<'a> Recorder<'a> {
    pub fn new(group: &'a Group<'a>) -> Self {
        let Group { scenario, layout } = group;
        let faults = scenario.faults.iter().map(|fault| ExecutedFault {
            kind: String::new(),
            start_s: fault.start_s,
            end_s: Some(fault.get_end_s()),
            replicas: Default::default(),
        });
        let measurements = GroupMeasurements {
            member_count: layout.members.len(),
            hostile: layout.hostile.iter().collect(),
            faults: faults.enumerate().collect(),
            ..Default::default()
        };
        Self {
            group,
            windows: list_compared_windows(scenario, RunKind::Attack, &measurements),
            measurements,
            small_ms: vec![Vec::new(); scenario.duration_s as usize],
            large_ms: Vec::new(),
        }
    }

    fn is_measured(&self, second: usize) -> bool {
        let mut intervals = self.windows.iter().map(|window| window.interval);
        intervals.any(|interval| (interval.start_s..interval.end_s).contains(&(second as u64)))
    }

    pub fn record_delivery(&mut self, delivery: Delivery) {
        let Group { scenario, layout } = self.group;
        let second = (delivery.submitted_at - (Instant(0) + STARTUP)).as_secs() as usize;
        let (entry, second_count) = (layout.leader_order[delivery.entry], self.small_ms.len());
        let receipt = delivery.receipt.map(|(host, received_at)| {
            let delay_s = compute_failover_delay_s(&scenario.network, entry, [layout.leader_order[host]]);
            let (latency_us, delay_us) =
                ((received_at - delivery.submitted_at).as_micros() as u64, (delay_s * 1e6) as u64);
            // With `charges_failover`, the model has applied the round trip.
            (latency_us.saturating_sub(if scenario.load.charges_failover { delay_us } else { 0 }), delay_us)
        });
        let latency_ms = receipt.map_or(f64::INFINITY, |(latency_us, delay_us)| {
            (latency_us + if scenario.load.charges_failover { delay_us } else { 0 }) as f64 / 1e3
        });
        if !delivery.is_small {
            return self.large_ms.extend(self.is_measured(second).then_some(latency_ms));
        }
        self.small_ms[second].push(latency_ms);
        let bins = self.measurements.load.entries.entry(entry);
        let bin = &mut bins.or_insert_with(|| vec![LoadBin::default(); second_count])[second];
        match receipt {
            Some((latency_us, delay_us)) => bin.record_saved_message(latency_us, delay_us),
            None => bin.record_unsaved_message(),
        }
    }

    /// Returns an outcome with the latencies and the views.
    pub fn into_outcome(mut self) -> Outcome {
        let measured = self.small_ms.iter().enumerate().filter(|&(second, _)| self.is_measured(second));
        let mut all_ms: Vec<_> = measured.flat_map(|(_, latencies_ms)| latencies_ms).copied().collect();
        let leaders = &self.measurements.leaders;
        let seconds: Vec<_> = (self.small_ms.iter_mut().zip(0..))
            .map(|(latencies_ms, second)| {
                let observed = leaders.iter().rfind(|observed| observed.second <= second);
                let (epoch, view) = observed.map_or((0, 0), |observed| (observed.epoch, observed.view));
                let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| get_quantile(latencies_ms, quantile));
                Second { p50_ms, p99_ms, epoch, view }
            })
            .collect();
        let saved_count = all_ms.iter().filter(|latency_ms| latency_ms.is_finite()).count();
        Outcome {
            p50_ms: get_quantile(&mut all_ms, 0.5),
            p99_ms: get_quantile(&mut all_ms, 0.99),
            saved_share: saved_count as f64 / all_ms.len() as f64,
            large_message_ms: (!self.large_ms.is_empty())
                .then(|| [0.5, 1.0].map(|quantile| get_quantile(&mut self.large_ms, quantile))),
            view: seconds.last().map_or(0, |second| second.view),
            seconds,
            run: MeasuredRun { scenario: self.group.scenario.clone(), group: self.measurements },
            ..Outcome::default()
        }
    }
}
