//! Once a second: samples every process, polls every honest replica's status, reads the emulator's counts and
//! prints progress.

use std::sync::Arc;

use stockade_types::ReplicaId;
use tokio::task::JoinSet;

use super::{
    Run, Timeline,
    group::{Group, Status},
    lock,
    machine::MachineCounters,
    resume,
    retention::LogStart,
};
use crate::{
    emulator::EmulatorSecond,
    measurements::{
        LoadBin, MachineBin, MachineMeasurements, ObservedLeader, Promise, ResourceBin, find_bin,
    },
    scenario::Interval,
};

const PROGRESS_INTERVAL_S: u64 = 5;
/// The emulator has reported a second this long after its end.
const EMULATOR_DELAY_S: f64 = 0.4;

pub(super) struct Monitor {
    run: Arc<Run>,
    groups: Vec<Arc<Group>>,
    timeline: Timeline,
    machine: MachineMeasurements,
    /// Read at the start of the measured interval.
    first_counters: Option<MachineCounters>,
    /// Read a second ago.
    previous_counters: Option<MachineCounters>,
    status_requests: JoinSet<()>,
}

async fn sample_status(group: Arc<Group>, id: ReplicaId, second: u64) {
    let Ok(Status { is_ready, epoch, view, leader, first_index, members, .. }) = group.fetch_status(id).await
    else {
        return;
    };
    let log_start = is_ready.then(|| LogStart::new(first_index));
    log_start.into_iter().for_each(|start| group.check_retention(id, start));
    {
        let mut measurements = lock(&group.measurements);
        members.iter().for_each(|member| measurements.record_sanction_second(member.replica, second));
        if (second as f64) < group.run.scenario.duration_s {
            measurements.record_leader(ObservedLeader { epoch, view, second, leader });
        }
    }
    let mut samples = lock(&group.samples);
    let sample = samples.entry((second, id)).or_default();
    (sample.sanctioned, sample.log_start) = (Some(members), log_start);
}

impl Monitor {
    pub fn new(run: Arc<Run>, groups: Vec<Arc<Group>>, timeline: Timeline) -> Self {
        let bins = vec![MachineBin::default(); run.bin_edges_s.len() - 1];
        Self {
            run,
            groups,
            timeline,
            machine: MachineMeasurements { bins, ..MachineMeasurements::default() },
            first_counters: None,
            previous_counters: None,
            status_requests: JoinSet::new(),
        }
    }

    /// Returns only with an error. It is safe to cancel.
    pub async fn sample_forever(&mut self) -> anyhow::Result<()> {
        loop {
            let time_s = (self.timeline.get_time_s().floor() + 1.0).max(0.0);
            self.timeline.sleep_until(time_s).await;
            self.take_samples(time_s as u64)?;
        }
    }

    pub async fn finish(mut self) -> anyhow::Result<MachineMeasurements> {
        self.timeline.sleep_until(self.run.scenario.duration_s + EMULATOR_DELAY_S).await;
        self.sample_processes(None)?;
        self.read_emulator()?;
        Ok(self.machine)
    }

    fn take_samples(&mut self, time_s: u64) -> anyhow::Result<()> {
        let measured = self.run.scenario.get_measured_interval();
        if (measured.start_s..=measured.end_s).contains(&time_s) {
            let counters = MachineCounters::read_current()?;
            if let Some(previous) = self.previous_counters.replace(counters)
                && let Some(index) = find_bin(&self.run.bin_edges_s, time_s.saturating_sub(1))
            {
                counters.record_second(&previous, &mut self.machine.bins[index]);
            }
            match &self.first_counters {
                Some(first) => counters.record_change(first, &mut self.machine),
                None => self.first_counters = Some(counters),
            }
        }
        self.sample_processes(time_s.checked_sub(1))?;
        self.read_emulator()?;
        self.groups.iter().try_for_each(|group| resume::save_state(group))?;
        if time_s > 0 && time_s.is_multiple_of(PROGRESS_INTERVAL_S) {
            self.print_progress(time_s);
        }
        Ok(())
    }

    /// Attributes the use since the previous call to `second`.
    fn sample_processes(&mut self, second: Option<u64>) -> anyhow::Result<()> {
        while self.status_requests.try_join_next().is_some() {}
        let bin_index = second.and_then(|second| find_bin(&self.run.bin_edges_s, second));
        for (group, replica) in
            self.groups.iter().flat_map(|group| group.replicas.values().map(move |replica| (group, replica)))
        {
            let (id, exit) = (replica.id, replica.poll_unexpected_exit()?);
            if group.hostile.contains(id) {
                lock(&group.measurements)
                    .invalid_causes
                    .extend(exit.map(|description| format!("hostile {description}")));
                if let Some((sample, index)) = replica.take_sample().zip(bin_index) {
                    self.machine.bins[index].hostile_cpu_ms += sample.cpu_ms;
                }
                continue;
            }
            exit.into_iter()
                .for_each(|description| group.record_violation(Promise::Expectation, description));
            let Some(sample) = replica.take_sample() else { continue };
            let (cpu_ms, running_ms, rss_bytes) = (sample.cpu_ms, sample.running_ms, sample.rss_bytes);
            group.update_replica(id, |measured| {
                measured.peak_rss_bytes = measured.peak_rss_bytes.max(sample.peak_rss_bytes);
                if let Some(index) = bin_index {
                    measured.bins[index].add_bin(&ResourceBin {
                        cpu_ms,
                        running_ms,
                        rss_bytes,
                        ..ResourceBin::default()
                    });
                }
            });
            let Some(second) = second else { continue };
            let mut samples = lock(&group.samples);
            let recorded = samples.entry((second, id)).or_default();
            (recorded.rss_bytes, recorded.cpu_cores) =
                (sample.peak_rss_bytes, cpu_ms as f64 / running_ms.max(1000) as f64);
            if replica.is_active() {
                self.status_requests.spawn(sample_status(group.clone(), id, second));
            }
        }
        Ok(())
    }

    fn read_emulator(&mut self) -> anyhow::Result<()> {
        let Some(network) = &self.run.network else { return Ok(()) };
        let first_second = (self.timeline.start_unix_ms - network.origin_unix_ms) / 1000;
        for statistics in network.take_seconds()? {
            if let Some(second) = statistics.second.checked_sub(first_second) {
                self.record_traffic(second, &statistics);
            }
        }
        Ok(())
    }

    fn record_traffic(&mut self, second: u64, statistics: &EmulatorSecond) {
        let totals = self.machine.emulator.get_or_insert_default();
        if self.run.scenario.get_measured_interval().contains(Interval { start_s: second, end_s: second + 1 })
        {
            totals.lateness.add_histogram(&statistics.lateness);
            totals.packet_count += statistics.pairs.iter().map(|pair| pair.packet_count).sum::<u64>();
            totals.queue_drop_count += statistics.queue_drop_count;
            totals.oversized_count += statistics.oversized_count;
            totals.kernel_drop_count += statistics.kernel_drop_count;
        }
        let bin_index = find_bin(&self.run.bin_edges_s, second);
        for pair in &statistics.pairs {
            let group = &self.groups
                [self.groups.partition_point(|group| group.placement.first_endpoint <= pair.source) - 1];
            let id = ReplicaId::from_index(pair.source - group.placement.first_endpoint);
            let (sent_bytes, sent_packet_count) = (pair.payload_bytes, pair.packet_count);
            if let Some(index) = bin_index {
                let traffic = ResourceBin {
                    peer_bytes_per_s: sent_bytes,
                    sent_bytes,
                    sent_packet_count,
                    ..ResourceBin::default()
                };
                group.update_replica(id, |measured| measured.bins[index].add_bin(&traffic));
            }
            if let Some(sample) = lock(&group.samples).get_mut(&(second, id)) {
                sample.peer_bytes_per_s = sample.peer_bytes_per_s.max(Some(sent_bytes));
            }
        }
    }

    fn print_progress(&self, time_s: u64) {
        let (kind, duration_s, mut outcomes) =
            (self.run.kind, self.run.scenario.duration_s, LoadBin::default());
        self.groups
            .iter()
            .for_each(|group| outcomes.add_bin(&std::mem::take(&mut lock(&group.load).progress)));
        if time_s as f64 > duration_s {
            eprintln!("{kind}: {time_s} s: waiting for the last replies, then auditing the logs");
            return;
        }
        let latency = outcomes.get_latency(self.run.scenario.load.charges_failover);
        eprintln!(
            "{kind}: {time_s} of {duration_s} s: {} saved/s, p50 {:.0} ms, p99 {:.0} ms, {} busy, {} unanswered",
            latency.get_finite_count() / PROGRESS_INTERVAL_S,
            latency.get_quantile_ms(0.5),
            latency.get_quantile_ms(0.99),
            outcomes.busy_count,
            outcomes.unanswered_count
        );
    }
}
