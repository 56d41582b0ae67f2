//! Measures whether the host is large enough, from the kernel's scheduler statistics of the event loop's thread.
//!
//! Rationale: the time that this thread waits on a run queue is what other processes, other threads and a CPU quota add
//! to the protocol's delays. The host's utilization and pressure also count work that does not delay it.
//! Memory: one reading per [`READ_INTERVAL`] of [`WINDOW`].

use std::{
    collections::VecDeque,
    fmt, fs,
    path::PathBuf,
    time::{self, Duration},
};

use procfs::{FromRead, process::Schedstat};
use serde::{Deserialize, Serialize};
use stockade_consensus::Pace;
use stockade_types::Instant;

/// Every second status of the node has a new reading, so the pace follows a change of the load within a second.
const READ_INTERVAL: Duration = Duration::from_millis(400);
const WINDOW: Duration = Duration::from_secs(10);
/// A shorter period is dominated by the start.
const MIN_PERIOD: Duration = Duration::from_secs(3);
/// A queue whose server is busy for this share of the time holds four inputs on average, and a burst does not drain.
const MAX_BUSY_SHARE: f64 = 0.8;

/// The field `event_loop` of `GET /v1/status`: shares of the last 10 s, or of the time for which it is unresponsive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventLoopLoad {
    /// The event loop was on a core.
    pub running_share: f64,
    /// It had work, and waited for a core or for its CPU quota.
    pub waiting_share: f64,
}

impl EventLoopLoad {
    fn from_readings(first: &Schedstat, last: &Schedstat, period: Duration) -> Option<Self> {
        let to_share = |duration_ns| Duration::from_nanos(duration_ns).div_duration_f64(period);
        (period >= MIN_PERIOD).then(|| Self {
            running_share: to_share(last.sum_exec_runtime.saturating_sub(first.sum_exec_runtime)),
            waiting_share: to_share(last.run_delay.saturating_sub(first.run_delay)),
        })
    }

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

/// A thread's scheduler statistics, from which another thread can measure its load. One that gets almost no time on a
/// core cannot do that itself.
#[derive(Clone, Debug)]
pub(crate) struct LoadReading {
    path: PathBuf,
    read_at: time::Instant,
    statistics: Schedstat,
}

impl LoadReading {
    pub fn read_current_thread() -> Option<Self> {
        let path = fs::canonicalize("/proc/thread-self/schedstat").ok()?;
        Some(Self { statistics: Schedstat::from_file(&path).ok()?, read_at: time::Instant::now(), path })
    }

    /// Returns the thread's load since this reading, or `None` within [`MIN_PERIOD`].
    pub fn measure_later_load(&self) -> Option<EventLoopLoad> {
        let last = Schedstat::from_file(&self.path).ok()?;
        EventLoopLoad::from_readings(&self.statistics, &last, self.read_at.elapsed())
    }
}

#[derive(Debug, Default)]
pub(crate) struct LoadMeter {
    readings: VecDeque<(Instant, Schedstat)>,
    pub newest_reading: Option<LoadReading>,
}

impl LoadMeter {
    /// Returns the load of the calling thread, which must be the same in every call.
    pub fn measure_load(&mut self, now: Instant) -> Option<EventLoopLoad> {
        if self.readings.back().is_none_or(|(read_at, _)| now - *read_at >= READ_INTERVAL) {
            let reading = LoadReading::read_current_thread()?;
            self.add_reading(now, reading.statistics.clone());
            self.newest_reading = Some(reading);
        }
        self.compute_load()
    }

    fn add_reading(&mut self, now: Instant, reading: Schedstat) {
        self.readings.push_back((now, reading));
        while self.readings.get(1).is_some_and(|(read_at, _)| now - *read_at >= WINDOW) {
            self.readings.pop_front();
        }
    }

    /// Returns the waiting share between the last two readings, if the last one was made at `now`.
    pub fn get_new_waiting_share(&self, now: Instant) -> Option<f64> {
        let mut newest_first = self.readings.iter().rev();
        let (_, last) = newest_first.next().filter(|(read_at, _)| *read_at == now)?;
        let (started_at, first) = newest_first.next()?;
        Some(
            Duration::from_nanos(last.run_delay.saturating_sub(first.run_delay))
                .div_duration_f64(now - *started_at),
        )
    }

    fn compute_load(&self) -> Option<EventLoopLoad> {
        let ((started_at, first), (ended_at, last)) = (self.readings.front()?, self.readings.back()?);
        EventLoopLoad::from_readings(first, last, *ended_at - *started_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_thread_measures_the_thread_that_made_the_reading() {
        let mut reading = LoadReading::read_current_thread().unwrap();
        let own_task = fs::read_link("/proc/thread-self").unwrap();
        assert!(reading.path.ends_with(own_task.join("schedstat")), "{reading:?}");
        reading.read_at -= MIN_PERIOD;
        let load = std::thread::spawn(move || reading.measure_later_load()).join().unwrap();
        assert!(load.is_some_and(|load| load.running_share < 1.0), "{load:?}");
    }

    #[test]
    fn reports_the_shares_of_the_last_window() {
        let (mut meter, mut reading) =
            (LoadMeter::default(), Schedstat { sum_exec_runtime: 0, run_delay: 0, pcount: 0 });
        for second in 0..=30 {
            let (running_ms, waiting_ms) = if second <= 20 { (100, 0) } else { (250, 625) };
            reading.sum_exec_runtime += running_ms * 1_000_000;
            reading.run_delay += waiting_ms * 1_000_000;
            meter.add_reading(Instant(0) + Duration::from_secs(second), reading.clone());
            let expected = (second >= 3).then_some(second >= 30);
            assert_eq!(meter.compute_load().map(|load| load.is_saturated()), expected, "second={second}");
        }
        assert_eq!(meter.compute_load(), Some(EventLoopLoad { running_share: 0.25, waiting_share: 0.625 }));
    }
}
