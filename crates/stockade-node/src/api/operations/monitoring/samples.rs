//! One sample of throughput, latency and disk headroom per second. No I/O.
//!
//! Memory: [`MAX_SAMPLES`] samples of about 100 bytes.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use serde::Serialize;

use crate::{api::operations::latency_recorder::LatencyRecorder, node_status::get_unix_ms};

const MAX_SAMPLES: usize = 600;
/// Twice the interval between samples.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(2);
/// Steps of about 20% around wide-area latencies, so that a quantile shows a change of that size.
const BUCKET_BOUNDS_MS: [u64; 26] = [
    5, 10, 15, 20, 30, 40, 50, 65, 80, 100, 125, 150, 175, 200, 230, 260, 300, 350, 400, 500, 650, 800,
    1_000, 2_000, 5_000, 10_000,
];

#[derive(Clone, Copy)]
pub struct Counters {
    pub time: Instant,
    pub message_count: u64,
    pub busy_count: u64,
    pub is_ready: bool,
    pub is_caught_up: bool,
    pub disk_headroom_bytes: u64,
    pub stall_duration: Option<Duration>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    unix_ms: u64,
    /// Whether the replica was running, and ready at both ends of the interval since the previous sample.
    is_ready: bool,
    /// Messages of the whole group that the replica delivered. `None` if some may have been saved earlier, as after a
    /// pause or during a catch-up.
    saved_per_s: Option<u64>,
    busy_per_s: u64,
    /// Of the messages that entered at this replica; `None` without any.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    /// The time since the newest block, while the replica delivers none. Clients wait at least this long.
    stall_ms: Option<u64>,
}

#[derive(Default)]
pub struct SampleLog {
    /// The first entry after a start has no sample.
    entries: VecDeque<(Counters, Option<Sample>)>,
    /// Since the start, and not cumulative over buckets. The last bucket has no bound.
    bucket_counts: [u64; BUCKET_BOUNDS_MS.len() + 1],
    latency_sum_s: f64,
}

impl SampleLog {
    pub fn add_sample(&mut self, counters: Counters, latencies: &LatencyRecorder) {
        for value in latencies.0.iter_recorded() {
            let (latency_us, count) =
                (latencies.0.median_equivalent(value.value_iterated_to()), value.count_at_value());
            self.bucket_counts[BUCKET_BOUNDS_MS.partition_point(|bound| bound * 1000 < latency_us)] +=
                u64::from(count);
            self.latency_sum_s += latency_us as f64 / 1e6 * f64::from(count);
        }
        let sample = self.entries.back().map(|(previous, _)| {
            let elapsed_s = (counters.time - previous.time).as_secs_f64().max(1e-3);
            let get_rate = |new: u64, old| (new.saturating_sub(old) as f64 / elapsed_s).round() as u64;
            let was_running = counters.time - previous.time <= MAX_SAMPLE_GAP;
            let is_current = was_running && previous.is_caught_up && counters.is_caught_up;
            Sample {
                is_ready: was_running && previous.is_ready && counters.is_ready,
                unix_ms: get_unix_ms(),
                saved_per_s: is_current.then(|| get_rate(counters.message_count, previous.message_count)),
                busy_per_s: get_rate(counters.busy_count, previous.busy_count),
                p50_ms: latencies.get_quantile_ms(0.5),
                p99_ms: latencies.get_quantile_ms(0.99),
                stall_ms: counters.stall_duration.map(|duration| duration.as_millis() as u64),
            }
        });
        if self.entries.len() == MAX_SAMPLES {
            self.entries.pop_front();
        }
        self.entries.push_back((counters, sample));
    }

    pub fn list_samples(&self) -> Vec<Sample> {
        self.entries.iter().filter_map(|entry| entry.1).collect()
    }

    /// Returns the sum in seconds, and each bucket's bound and count. The last bound is infinite.
    pub fn get_latency_histogram(&self) -> (f64, Vec<(f64, u64)>) {
        let bounds = BUCKET_BOUNDS_MS.iter().map(|&bound| bound as f64 / 1e3).chain([f64::INFINITY]);
        (self.latency_sum_s, bounds.zip(self.bucket_counts).collect())
    }

    /// Extrapolates the decline of the headroom over all samples. Infinite if it has not declined.
    pub fn estimate_time_until_full_s(&self) -> f64 {
        let (Some((oldest, _)), Some((newest, _))) = (self.entries.front(), self.entries.back()) else {
            return f64::INFINITY;
        };
        match (
            newest.disk_headroom_bytes,
            oldest.disk_headroom_bytes.saturating_sub(newest.disk_headroom_bytes),
        ) {
            (0, _) => 0.0,
            (_, 0) => f64::INFINITY,
            (headroom_bytes, decline_bytes) => {
                headroom_bytes as f64 / decline_bytes as f64 * (newest.time - oldest.time).as_secs_f64()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_counters(start: Instant, second: u64, disk_headroom_bytes: u64) -> Counters {
        let time = start + Duration::from_secs(second);
        Counters {
            time,
            message_count: 100 * second,
            busy_count: 0,
            is_ready: true,
            is_caught_up: true,
            disk_headroom_bytes,
            stall_duration: None,
        }
    }

    #[test]
    fn extrapolates_the_recent_decline_of_disk_headroom() {
        let (mut log, start) = (SampleLog::default(), Instant::now());
        for second in 0..1000 {
            // The faster decline of the first 100 s is outside the window.
            let headroom_bytes = 10_000_000 - 1000 * second - 50_000 * second.min(100);
            log.add_sample(create_counters(start, second, headroom_bytes), &LatencyRecorder::default());
        }
        assert_eq!(log.estimate_time_until_full_s().round(), 4001.0);
        assert_eq!(log.list_samples().len(), MAX_SAMPLES);
        for (second, headroom_bytes, expected) in [(1000, 20_000_000, f64::INFINITY), (1001, 0, 0.0)] {
            log.add_sample(create_counters(start, second, headroom_bytes), &LatencyRecorder::default());
            assert_eq!(log.estimate_time_until_full_s(), expected);
        }
    }

    #[test]
    fn reports_no_throughput_for_a_pause_or_a_catch_up() {
        let (mut log, start) = (SampleLog::default(), Instant::now());
        for (second, is_ready) in [(0, true), (1, true), (9, true), (10, false), (11, true), (12, true)] {
            let counters = Counters { is_ready, is_caught_up: is_ready, ..create_counters(start, second, 1) };
            log.add_sample(counters, &LatencyRecorder::default());
        }
        let samples: Vec<_> =
            log.list_samples().iter().map(|sample| (sample.is_ready, sample.saved_per_s)).collect();
        assert_eq!(
            samples,
            [(true, Some(100)), (false, None), (false, None), (false, None), (true, Some(100))]
        );
    }

    #[test]
    fn counts_each_latency_in_its_bucket() {
        let (mut log, mut latencies) = (SampleLog::default(), LatencyRecorder::default());
        for latency_ms in [1, 240, 250, 60_000] {
            latencies.record_latency(Duration::from_millis(latency_ms));
        }
        log.add_sample(create_counters(Instant::now(), 0, 1), &latencies);
        let (sum_s, mut buckets) = log.get_latency_histogram();
        buckets.retain(|bucket| bucket.1 > 0);
        assert_eq!(buckets, [(0.005, 1), (0.26, 2), (f64::INFINITY, 1)]);
        assert!((sum_s / 60.491 - 1.0).abs() < 0.01, "{sum_s}");
    }
}
