//! The load of the honest members' simulated hosts, by second.

use std::fmt;

use serde::Serialize;
use stockade_simulator::{CpuUsage, Simulation};

use super::setup::Group;

/// Each figure is that of the honest host for which it is highest, unless it names the slowest host: the one with the
/// most busy time in the second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct HostSecond {
    /// Whether the second is after the warm-up and the attack's onset.
    pub is_measured: bool,
    pub block_count: f64,
    pub busy_percent: f64,
    pub slowest_send_count: f64,
    pub slowest_receive_count: f64,
    pub max_send_count: f64,
    /// At the end of the second.
    pub queue_delay_ms: f64,
}

impl HostSecond {
    pub(super) fn compute_mean<'a>(seconds: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let count = seconds.clone().count().max(1) as f64;
        let average = |get_value: fn(&Self) -> f64| seconds.clone().map(get_value).sum::<f64>() / count;
        Self {
            is_measured: true,
            block_count: average(|second| second.block_count),
            busy_percent: average(|second| second.busy_percent),
            slowest_send_count: average(|second| second.slowest_send_count),
            slowest_receive_count: average(|second| second.slowest_receive_count),
            max_send_count: average(|second| second.max_send_count),
            queue_delay_ms: average(|second| second.queue_delay_ms),
        }
    }
}

impl fmt::Display for HostSecond {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.1} blocks; slowest host {:.0}% busy, {:.0} sends, {:.0} receives; at most {:.0} sends, {:.0} ms queued",
            self.block_count,
            self.busy_percent,
            self.slowest_send_count,
            self.slowest_receive_count,
            self.max_send_count,
            self.queue_delay_ms
        )
    }
}

#[derive(Default)]
pub(super) struct HostMeter {
    pub seconds: Vec<HostSecond>,
    /// The block count and the honest hosts' usage at the start of the current second.
    previous: Option<(usize, Vec<CpuUsage>)>,
}

impl HostMeter {
    /// Completes the previous second, if this is the first call in `second` of the load.
    pub fn record_second(&mut self, second: u64, group: &Group<'_>, simulation: &Simulation) {
        let (scenario, index) = (group.scenario, self.seconds.len() as f64);
        if scenario.simulated_hosts.is_empty()
            || index >= scenario.duration_s
            || (self.previous.is_some() && second as f64 == index)
        {
            return;
        }
        let hosts = group.get_hosts(group.layout.get_honest()).into_iter();
        let usages: Vec<_> = hosts.map(|host| simulation.get_cpu_usage(host)).collect();
        let block_count = simulation.get_blocks().len();
        let Some((previous_count, previous)) = self.previous.replace((block_count, usages.clone())) else {
            return;
        };
        let changes = usages.iter().zip(previous).map(|(usage, previous)| CpuUsage {
            send_count: usage.send_count - previous.send_count,
            receive_count: usage.receive_count - previous.receive_count,
            busy_time: usage.busy_time - previous.busy_time,
            queue_delay: usage.queue_delay,
        });
        let changes: Vec<_> = changes.collect();
        let slowest = changes.iter().max_by_key(|change| change.busy_time).copied().unwrap_or_default();
        let queue_delay = changes.iter().map(|change| change.queue_delay).max().unwrap_or_default();
        let onset_s = scenario.get_stage_starts_s().first().copied().unwrap_or(0.0);
        self.seconds.push(HostSecond {
            is_measured: index >= scenario.warmup_s.max(onset_s),
            block_count: (block_count - previous_count) as f64,
            busy_percent: 100.0 * slowest.busy_time.as_secs_f64(),
            slowest_send_count: slowest.send_count as f64,
            slowest_receive_count: slowest.receive_count as f64,
            max_send_count: changes.iter().map(|change| change.send_count).max().unwrap_or(0) as f64,
            queue_delay_ms: 1e3 * queue_delay.as_secs_f64(),
        });
    }
}
