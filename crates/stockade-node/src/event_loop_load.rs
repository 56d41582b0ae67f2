//! Measures whether the host is large enough, from the kernel's scheduler statistics of the event loop's thread.
//!
//! Rationale: the time that this thread waits on a run queue is what other processes, other threads and a CPU quota add
//! to the protocol's delays. A hypervisor also withholds the core while the thread runs or wakes, which only the host's
//! steal time shows. The host's utilization and pressure also count work that does not delay it.
//! Memory: one reading per [`READ_INTERVAL`] of [`WINDOW`].

use std::{collections::VecDeque, fmt, time::Duration};

use procfs::{CpuTime, CurrentSI, FromRead, KernelStats, process::Schedstat};
use serde::{Deserialize, Serialize};
use stockade_consensus::Pace;
use stockade_types::Instant;

const READ_INTERVAL: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_secs(10);
/// A shorter period is dominated by the start.
const MIN_PERIOD: Duration = Duration::from_secs(3);
/// A queue whose server is busy for this share of the time holds four inputs on average, and a burst does not drain.
const MAX_BUSY_SHARE: f64 = 0.8;

/// The field `event_loop` of `GET /v1/status`: shares of the last 10 s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventLoopLoad {
    /// The event loop was on a core.
    pub running_share: f64,
    /// It had work and waited for a core or for its CPU quota, or the hypervisor withheld the cores.
    pub waiting_share: f64,
}

impl EventLoopLoad {
    /// Returns whether the event loop is idle too rarely to keep its delays short.
    pub fn is_saturated(&self) -> bool {
        self.running_share + self.waiting_share >= MAX_BUSY_SHARE
    }

    /// Returns whether the host asks for a shorter block interval than `interval_ms`.
    pub fn sustains_shorter_interval(&self, interval_ms: u64) -> bool {
        Pace::sustains_shorter_interval(Duration::from_millis(interval_ms), self.waiting_share)
    }
}

impl fmt::Display for EventLoopLoad {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [running_percent, waiting_percent] =
            [self.running_share, self.waiting_share].map(|share| 100.0 * share);
        write!(
            formatter,
            "the event loop runs {running_percent:.0}% of the time and waits {waiting_percent:.0}% for a core"
        )
    }
}

/// The kernel's cumulative counters at one time.
#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    read_at: Instant,
    running_ns: u64,
    queued_ns: u64,
    /// The clock ticks of all cores, and those of them that the hypervisor withheld.
    total_ticks: u64,
    steal_ticks: u64,
}

impl Reading {
    /// Without access to `/proc/stat`, there is no steal time.
    fn from_kernel(read_at: Instant) -> Option<Self> {
        let thread = Schedstat::from_file("/proc/thread-self/schedstat").ok()?;
        let (total_ticks, steal_ticks) = KernelStats::current().map_or((0, 0), |stats| {
            let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = stats.total;
            let other_ticks: u64 = [iowait, irq, softirq, steal].into_iter().flatten().sum();
            (user + nice + system + idle + other_ticks, steal.unwrap_or(0))
        });
        Some(Self {
            read_at,
            running_ns: thread.sum_exec_runtime,
            queued_ns: thread.run_delay,
            total_ticks,
            steal_ticks,
        })
    }

    /// The time on a run queue includes the steal time within it, so the two are combined as independent shares.
    fn compute_load_since(&self, first: &Self) -> EventLoopLoad {
        let to_share =
            |duration_ns| Duration::from_nanos(duration_ns).div_duration_f64(self.read_at - first.read_at);
        let queued_share = to_share(self.queued_ns.saturating_sub(first.queued_ns));
        let total_ticks = self.total_ticks.saturating_sub(first.total_ticks);
        let steal_share = self.steal_ticks.saturating_sub(first.steal_ticks).min(total_ticks) as f64
            / total_ticks.max(1) as f64;
        EventLoopLoad {
            running_share: to_share(self.running_ns.saturating_sub(first.running_ns)),
            waiting_share: queued_share + steal_share * (1.0 - queued_share),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct LoadMeter {
    readings: VecDeque<Reading>,
}

impl LoadMeter {
    /// Returns the load of the calling thread, which must be the same in every call.
    pub fn measure_load(&mut self, now: Instant) -> Option<EventLoopLoad> {
        if self.readings.back().is_none_or(|last| now - last.read_at >= READ_INTERVAL) {
            self.add_reading(Reading::from_kernel(now)?);
        }
        self.compute_load()
    }

    fn add_reading(&mut self, reading: Reading) {
        self.readings.push_back(reading);
        while self.readings.get(1).is_some_and(|second| reading.read_at - second.read_at >= WINDOW) {
            self.readings.pop_front();
        }
    }

    /// Returns the waiting share between the last two readings, if the last one was made at `now`.
    pub fn get_new_waiting_share(&self, now: Instant) -> Option<f64> {
        let mut newest_first = self.readings.iter().rev();
        let last = newest_first.next().filter(|last| last.read_at == now)?;
        Some(last.compute_load_since(newest_first.next()?).waiting_share)
    }

    fn compute_load(&self) -> Option<EventLoopLoad> {
        let (first, last) = (self.readings.front()?, self.readings.back()?);
        (last.read_at - first.read_at >= MIN_PERIOD).then(|| last.compute_load_since(first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_the_shares_of_the_last_window() {
        let (mut meter, mut reading) = (LoadMeter::default(), Reading::default());
        for second in 0..=30 {
            let (running_ms, waiting_ms) = if second <= 20 { (100, 0) } else { (250, 625) };
            reading.running_ns += running_ms * 1_000_000;
            reading.queued_ns += waiting_ms * 1_000_000;
            meter.add_reading(Reading { read_at: Instant(0) + Duration::from_secs(second), ..reading });
            let expected = (second >= 3).then_some(second >= 30);
            assert_eq!(meter.compute_load().map(|load| load.is_saturated()), expected, "second={second}");
        }
        assert_eq!(meter.compute_load(), Some(EventLoopLoad { running_share: 0.25, waiting_share: 0.625 }));
    }

    #[test]
    fn steal_time_counts_as_waiting_once() {
        for (queued_ms, total_ticks, steal_ticks, expected) in [
            (0, 100, 50, 0.5),
            (500, 100, 50, 0.75),
            (250, 400, 0, 0.25),
            (250, 0, 0, 0.25),
            (250, 100, 900, 1.0),
        ] {
            let (mut meter, read_at) = (LoadMeter::default(), Instant(0) + READ_INTERVAL);
            meter.add_reading(Reading::default());
            meter.add_reading(Reading {
                read_at,
                running_ns: 0,
                queued_ns: queued_ms * 1_000_000,
                total_ticks,
                steal_ticks,
            });
            assert_eq!(
                meter.get_new_waiting_share(read_at),
                Some(expected),
                "queued_ms={queued_ms}, steal_ticks={steal_ticks}"
            );
        }
    }
}
