//! Estimates how long a correct holder needs for a request, and sizes the window of background requests.
//!
//! Invariant: both estimates are quantiles, so a third of the peers cannot raise them beyond a correct peer's.

use std::time::Duration;

use super::{REQUEST_TIMEOUT, Urgency};

/// Covers the ticks of both replicas.
const PROCESSING_DELAY: Duration = Duration::from_millis(10);
/// Assumed transfer rate of one response: 200 Mbit/s.
const TRANSFER_BYTES_PER_US: u64 = 25;
const BULK_SAMPLE_COUNT: usize = 15;
const MIN_WINDOW_BYTES: u64 = 1 << 20;
const INITIAL_WINDOW_BYTES: u64 = 4 << 20;
/// The window shrinks while bulk responses take this much longer than a round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);

#[derive(Debug)]
pub(super) struct LatencyModel {
    /// The highest round trip after the slowest third of the connected peers is excluded.
    round_trip_cap: Duration,
    /// Ring buffer of the response times of bulk requests, which queue behind each other on the downlink.
    bulk_samples: [Duration; BULK_SAMPLE_COUNT],
    next_sample_index: usize,
    bulk_median: Duration,
    pub background_window_bytes: u64,
}

impl LatencyModel {
    pub fn new() -> Self {
        Self {
            round_trip_cap: Duration::ZERO,
            bulk_samples: [TARGET_QUEUE_DELAY; BULK_SAMPLE_COUNT],
            next_sample_index: 0,
            bulk_median: TARGET_QUEUE_DELAY,
            background_window_bytes: INITIAL_WINDOW_BYTES,
        }
    }

    pub fn set_round_trips(&mut self, mut round_trips: Vec<Duration>) {
        if let Some(last_index) = round_trips.len().checked_sub(1) {
            let cap_index = last_index - round_trips.len() / 3;
            self.round_trip_cap = *round_trips.select_nth_unstable(cap_index).1;
        }
    }

    pub fn record_bulk_delivery(&mut self, response_time: Duration, size_bytes: u64) {
        self.bulk_samples[self.next_sample_index] = response_time;
        self.next_sample_index = (self.next_sample_index + 1) % BULK_SAMPLE_COUNT;
        let mut samples = self.bulk_samples;
        self.bulk_median = *samples.select_nth_unstable(BULK_SAMPLE_COUNT / 2).1;
        let window_bytes = if self.bulk_median <= self.round_trip_cap + TARGET_QUEUE_DELAY {
            self.background_window_bytes + size_bytes
        } else {
            self.background_window_bytes.saturating_sub(size_bytes / 2)
        };
        self.background_window_bytes =
            window_bytes.clamp(MIN_WINDOW_BYTES, Urgency::Background.get_limits().total_bytes);
    }

    /// Returns the time after which another holder is asked. An inflated `round_trip` does not extend it.
    pub fn get_hedge_delay(&self, round_trip: Duration, size_bytes: u64, is_bulk: bool) -> Duration {
        self.estimate_response_time(round_trip.min(self.round_trip_cap), size_bytes, is_bulk)
    }

    /// Returns the time after which a response counts as a stall. It allows for one retransmission.
    pub fn get_stall_delay(&self, round_trip: Duration, size_bytes: u64, is_bulk: bool) -> Duration {
        let response_time = self.estimate_response_time(round_trip, size_bytes, is_bulk);
        (response_time * 2 + PROCESSING_DELAY * 5).min(REQUEST_TIMEOUT)
    }

    fn estimate_response_time(&self, round_trip: Duration, size_bytes: u64, is_bulk: bool) -> Duration {
        let transfer_time = Duration::from_micros(size_bytes / TRANSFER_BYTES_PER_US);
        let unloaded_time = round_trip + round_trip / 8 + PROCESSING_DELAY + transfer_time;
        let loaded_time = if is_bulk { self.bulk_median * 2 } else { Duration::ZERO };
        unloaded_time.max(loaded_time).min(REQUEST_TIMEOUT)
    }
}
