//! Measures latency and traffic in a fixed setting. Processing takes no simulated time, so the result is the
//! protocol's share of the latency.

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::{Config, Fault, HostId, Simulation, Violation, driver::Counters, network::CHANNELS};

/// Time allowed for the requests of the measured interval to complete.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct Percentiles {
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
}

impl Percentiles {
    fn from_samples(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        let get_percentile = |percent: usize| {
            samples
                .get((samples.len() * percent).div_ceil(100).saturating_sub(1))
                .copied()
                .unwrap_or_default()
        };
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

#[derive(Debug)]
pub struct LatencyReport {
    pub group: Percentiles,
    /// The entry replica with the highest p99.
    pub worst_entry: (HostId, Percentiles),
    pub completed_count: usize,
    pub incomplete_count: usize,
    /// Submissions answered with anything but admission, retries included.
    pub refusal_count: u64,
    pub blocks_per_s: f64,
    /// The view of the last block.
    pub view: u64,
    duration: Duration,
    /// Of each honest, running host, over the measured interval.
    counters: Vec<Counters>,
}

/// Destroys `silent_hosts` at the start, runs for `warmup`, and measures the requests of the next `duration`.
pub fn measure_latency(
    config: Config,
    silent_hosts: &[HostId],
    warmup: Duration,
    duration: Duration,
) -> Result<LatencyReport, Violation> {
    let mut simulation = Simulation::start(config)?;
    silent_hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Destroy(host)))?;
    simulation.run_for(warmup)?;
    simulation.hosts.iter_mut().for_each(|host| host.counters = Counters::default());
    simulation.clients.refusal_count = 0;
    let (start, start_height) = (simulation.events.now, simulation.get_blocks().len());
    simulation.run_for(duration)?;
    let interval = start..simulation.events.now;
    let block_count = simulation.get_blocks().len() - start_height;
    let counters =
        simulation.get_honest_members().iter().map(|&host| simulation.hosts[host].counters).collect();
    let refusal_count = simulation.clients.refusal_count;
    let count_incomplete = |simulation: &Simulation| {
        simulation.clients.pending.values().filter(|request| interval.contains(&request.submitted_at)).count()
    };
    simulation.run_until(DRAIN_TIMEOUT, |simulation| {
        count_incomplete(simulation) == 0 || simulation.events.now >= interval.end + DRAIN_TIMEOUT
    })?;
    let mut samples = BTreeMap::<HostId, Vec<Duration>>::new();
    for completion in simulation.clients.completions.values() {
        if interval.contains(&completion.submitted_at) {
            samples.entry(completion.entry).or_default().push(completion.latency);
        }
    }
    let all_samples: Vec<_> = samples.values().flatten().copied().collect();
    let entries = samples.into_iter().map(|(host, samples)| (host, Percentiles::from_samples(samples)));
    Ok(LatencyReport {
        completed_count: all_samples.len(),
        incomplete_count: count_incomplete(&simulation),
        group: Percentiles::from_samples(all_samples),
        worst_entry: entries.max_by_key(|(_, percentiles)| percentiles.p99).unwrap_or_default(),
        refusal_count,
        blocks_per_s: block_count as f64 / duration.as_secs_f64(),
        view: simulation.get_blocks().last().map_or(0, |block| block.header.view),
        duration,
        counters,
    })
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max].map(|latency| latency.as_secs_f64() * 1e3);
        write!(formatter, "p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")
    }
}

impl LatencyReport {
    /// Formats the mean and the maximum over the replicas of a counter's rate.
    fn format_rate(&self, get_count: impl Fn(&Counters) -> u64) -> String {
        let rates =
            || self.counters.iter().map(|counters| get_count(counters) as f64 / self.duration.as_secs_f64());
        format!(
            "{:>12.0} {:>12.0}",
            rates().sum::<f64>() / self.counters.len() as f64,
            rates().fold(0.0, f64::max)
        )
    }
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { completed_count, incomplete_count, refusal_count, blocks_per_s, view, .. } = self;
        writeln!(formatter, "group:       {}", self.group)?;
        writeln!(formatter, "worst entry: {} (replica {})", self.worst_entry.1, self.worst_entry.0)?;
        writeln!(
            formatter,
            "{completed_count} completed, {incomplete_count} incomplete, {refusal_count} refusals, \
             {blocks_per_s:.1} blocks/s, view {view}"
        )?;
        writeln!(formatter, "per replica/s  mean count    max count   mean bytes    max bytes")?;
        for (index, channel) in CHANNELS.iter().enumerate() {
            let frames = self.format_rate(|counters| counters.sent_frames[index]);
            let bytes = self.format_rate(|counters| counters.sent_bytes[index]);
            writeln!(formatter, "{:<12} {frames} {bytes}", format!("{channel:?}"))?;
        }
        let frames = self.format_rate(|counters| counters.sent_frames.iter().sum());
        writeln!(
            formatter,
            "all frames   {frames} {}",
            self.format_rate(|counters| counters.sent_bytes.iter().sum())
        )?;
        writeln!(formatter, "syncs        {}", self.format_rate(|counters| counters.sync_count))?;
        write!(formatter, "wake-ups     {}", self.format_rate(|counters| counters.wake_count))
    }
}
