//! Sums time bins into the figures of a set of replicas over a set of intervals.

use serde::Serialize;
use stockade_types::ReplicaId;

use crate::{
    histogram::DurationHistogram,
    measurements::{GroupMeasurements, LoadBin, ResourceBin},
    scenario::{Interval, Scenario},
};

/// One group in one run.
#[derive(Clone, Copy)]
pub(super) struct GroupRun<'a> {
    pub bin_edges_s: &'a [u64],
    pub measurements: &'a GroupMeasurements,
    pub charges_failover: bool,
    measured: Interval,
}

impl<'a> GroupRun<'a> {
    pub fn new(scenario: &Scenario, bin_edges_s: &'a [u64], measurements: &'a GroupMeasurements) -> Self {
        Self {
            bin_edges_s,
            measurements,
            charges_failover: scenario.load.charges_failover,
            measured: scenario.get_measured_interval(),
        }
    }

    pub fn with_failover_charge(mut self, charges_failover: bool) -> Self {
        self.charges_failover = charges_failover;
        self
    }

    /// Returns the index and the interval of each bin that lies within one of `intervals`.
    pub fn select_bins(&self, intervals: &[Interval]) -> Vec<(usize, Interval)> {
        let bins =
            self.bin_edges_s.windows(2).map(|edges_s| Interval { start_s: edges_s[0], end_s: edges_s[1] });
        bins.enumerate().filter(|&(_, bin)| intervals.iter().any(|interval| interval.contains(bin))).collect()
    }

    pub fn get_longest_gap_ms(&self, interval: Interval) -> u64 {
        let (start_s, end_s) =
            (interval.start_s.max(self.measured.start_s), interval.end_s.min(self.measured.end_s));
        self.measurements.load.receipt_times.get_longest_gap_ms(start_s * 1000, end_s * 1000)
    }

    pub fn get_honest_figures(&self, intervals: &[Interval]) -> Figures {
        Figures::of_honest_entries(std::slice::from_ref(self), intervals)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Messages scheduled per second.
    pub offered_per_s: f64,
    /// Receipts verified per second.
    pub saved_per_s: f64,
    /// From a message's scheduled time to its verified receipt. A message without one counts as infinite.
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// Of the saved messages only.
    pub saved_p99_ms: f64,
    /// Time until the outcome, of the messages that ended as busy.
    pub busy_p99_ms: f64,
    pub message_count: u64,
    pub unsaved_count: u64,
    /// Messages that got neither a receipt nor an explicit refusal.
    pub unanswered_count: u64,
    pub busy_count: u64,
    /// Messages whose first receipt came from a replica other than their entry replica.
    pub redirected_count: u64,
    /// The mean over the running honest replicas.
    pub cpu_cores_per_replica: f64,
    pub peak_rss_bytes: u64,
    /// 0 without an emulator, like the two figures below.
    pub peak_peer_bytes_per_s: u64,
    pub sent_bytes_per_s_per_replica: f64,
    pub sent_packets_per_s_per_replica: f64,
    #[serde(skip)]
    pub(super) latency: DurationHistogram,
}

impl Figures {
    pub(super) fn of_all_entries(runs: &[GroupRun<'_>], intervals: &[Interval]) -> Self {
        Self::sum_bins(runs, intervals, |_, _| true)
    }

    /// Leaves out the scenario's hostile members also in the baseline run, so that all runs cover the same load.
    pub(super) fn of_honest_entries(runs: &[GroupRun<'_>], intervals: &[Interval]) -> Self {
        Self::sum_bins(runs, intervals, |group, id| !group.hostile.contains(&id))
    }

    pub(super) fn of_replica(runs: &[GroupRun<'_>], intervals: &[Interval], replica: ReplicaId) -> Self {
        Self::sum_bins(runs, intervals, |_, id| id == replica)
    }

    fn sum_bins(
        runs: &[GroupRun<'_>],
        intervals: &[Interval],
        is_included: impl Fn(&GroupMeasurements, ReplicaId) -> bool,
    ) -> Self {
        let bins = runs[0].select_bins(intervals);
        let covers_run = intervals == [runs[0].measured];
        let (mut load, mut resources) = (LoadBin::default(), ResourceBin::default());
        for group in runs.iter().map(|run| run.measurements) {
            for (_, entry) in group.load.entries.iter().filter(|&(&id, _)| is_included(group, id)) {
                bins.iter().filter_map(|&(index, _)| entry.get(index)).for_each(|bin| load.add_bin(bin));
            }
            for (_, replica) in group.iter_measured_replicas().filter(|&(id, _)| is_included(group, id)) {
                bins.iter()
                    .filter_map(|&(index, _)| replica.bins.get(index))
                    .for_each(|bin| resources.add_bin(bin));
                resources.rss_bytes =
                    resources.rss_bytes.max(if covers_run { replica.peak_rss_bytes } else { 0 });
            }
        }
        let length_s = bins.iter().map(|(_, bin)| bin.get_length_s()).sum::<u64>().max(1) as f64;
        let running_s = resources.running_ms.max(1) as f64 / 1000.0;
        let latency = load.get_latency(runs[0].charges_failover);
        Self {
            offered_per_s: latency.get_count() as f64 / length_s,
            saved_per_s: load.saved_count as f64 / length_s,
            p50_ms: latency.get_quantile_ms(0.5),
            p99_ms: latency.get_quantile_ms(0.99),
            max_ms: latency.get_quantile_ms(1.0),
            saved_p99_ms: latency.get_finite_quantile_ms(0.99),
            busy_p99_ms: load.busy_latency.get_quantile_ms(0.99),
            message_count: latency.get_count(),
            unsaved_count: latency.get_count() - latency.get_finite_count(),
            unanswered_count: load.unanswered_count,
            busy_count: load.busy_count,
            redirected_count: load.redirected_count,
            cpu_cores_per_replica: resources.cpu_ms as f64 / 1000.0 / running_s,
            peak_rss_bytes: resources.rss_bytes,
            peak_peer_bytes_per_s: resources.peer_bytes_per_s,
            sent_bytes_per_s_per_replica: resources.sent_bytes as f64 / running_s,
            sent_packets_per_s_per_replica: resources.sent_packet_count as f64 / running_s,
            latency: latency.clone(),
        }
    }
}
