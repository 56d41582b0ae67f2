//! Estimates how long a correct holder needs for a request, and sizes the window of background requests.
//!
//! Bulk responses queue behind each other on the downlink, and a hedge against that delay would lengthen it. Their
//! timers therefore follow measured response times, and back off while nothing arrives at all.
//! Invariant: the estimates are quantiles, so a third of the peers cannot raise them beyond a correct peer's.

use std::time::Duration;

use stockade_types::Instant;

use super::{FetchSpec, REQUEST_TIMEOUT, Urgency, holder::Request};

/// Covers the ticks of both replicas.
const PROCESSING_DELAY: Duration = Duration::from_millis(10);
/// Assumed transfer rate of one response: 200 Mbit/s.
const TRANSFER_BYTES_PER_US: u64 = 25;
/// A response of at least this size queues behind other large responses.
const MIN_BULK_BYTES: u64 = 128 << 10;
const BULK_SAMPLE_COUNT: usize = 15;
/// Assumed for the samples before the first deliveries: the size of a chunk of history.
const INITIAL_QUEUED_BYTES: u64 = 512 << 10;
/// Bound on the factor by which a holder's queue extends a background request's timers. A chunk with the largest
/// message has four times the usual size.
const MAX_QUEUE_FACTOR: f64 = 4.0;
/// Bound on every timer of a bulk request. It exceeds [`REQUEST_TIMEOUT`] only on a congested downlink.
const MAX_BULK_DELAY: Duration = Duration::from_secs(16);
/// Responses are also slow while their senders pace them at the minimum rate. This many bytes in flight then still
/// exceed the reference load, and are 84 ms of queue at 300 Mbit/s.
const MIN_WINDOW_BYTES: u64 = 3 << 20;
const INITIAL_WINDOW_BYTES: u64 = 4 << 20;
/// The window shrinks while bulk responses take this much longer than a round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// Bulk probes are duplicates, so they may use only the inverse of this as a share of the delivered bytes.
const DELIVERED_BYTES_PER_PROBE_BYTE: u64 = 32;
const MAX_PROBE_CREDIT_BYTES: u64 = 4 << 20;

pub(super) fn is_bulk(spec: &FetchSpec) -> bool {
    spec.urgency == Urgency::Background || spec.expected_bytes >= MIN_BULK_BYTES
}

fn compute_median<T: Ord + Copy>(mut samples: [T; BULK_SAMPLE_COUNT]) -> T {
    *samples.select_nth_unstable(BULK_SAMPLE_COUNT / 2).1
}

#[derive(Debug)]
pub(super) struct LatencyModel {
    /// The highest round trip after the slowest third of the connected peers is excluded.
    round_trip_cap: Duration,
    /// Ring buffer of the response times of bulk requests, with their [`Request::queued_bytes`].
    bulk_samples: [(Duration, u64); BULK_SAMPLE_COUNT],
    next_sample_index: usize,
    bulk_median: Duration,
    median_queued_bytes: u64,
    /// Replaces `bulk_median` if it is greater. It doubles with each round in which nothing arrives.
    idle_backoff: Duration,
    /// The last bulk delivery, or the last increase of `idle_backoff`.
    idle_since: Instant,
    pub background_window_bytes: u64,
    pub probe_credit_bytes: u64,
}

impl LatencyModel {
    pub fn new() -> Self {
        Self {
            round_trip_cap: Duration::ZERO,
            bulk_samples: [(Duration::from_millis(100), INITIAL_QUEUED_BYTES); BULK_SAMPLE_COUNT],
            next_sample_index: 0,
            bulk_median: Duration::from_millis(100),
            median_queued_bytes: INITIAL_QUEUED_BYTES,
            idle_backoff: Duration::ZERO,
            idle_since: Instant::default(),
            background_window_bytes: INITIAL_WINDOW_BYTES,
            probe_credit_bytes: 0,
        }
    }

    pub fn set_round_trips(&mut self, mut round_trips: Vec<Duration>) {
        if let Some(last_index) = round_trips.len().checked_sub(1) {
            let cap_index = last_index - round_trips.len() / 3;
            self.round_trip_cap = *round_trips.select_nth_unstable(cap_index).1;
        }
    }

    /// Returns the time before which no bulk request sent with `request` or later is overdue, since its response
    /// may have been queued behind this one.
    pub fn record_bulk_delivery<K>(&mut self, now: Instant, request: &Request<K>) -> Instant {
        let Request { sent_at, expected_bytes: size_bytes, queued_bytes, .. } = *request;
        self.idle_backoff = self.idle_backoff.min(now - sent_at) * 7 / 8;
        self.idle_since = now;
        self.probe_credit_bytes = (self.probe_credit_bytes + size_bytes / DELIVERED_BYTES_PER_PROBE_BYTE)
            .min(MAX_PROBE_CREDIT_BYTES);
        self.bulk_samples[self.next_sample_index] = ((now - sent_at).min(MAX_BULK_DELAY), queued_bytes);
        self.next_sample_index = (self.next_sample_index + 1) % BULK_SAMPLE_COUNT;
        self.bulk_median = compute_median(self.bulk_samples.map(|(response_time, _)| response_time));
        self.median_queued_bytes = compute_median(self.bulk_samples.map(|(_, queued_bytes)| queued_bytes));
        if self.bulk_median.max(self.idle_backoff) <= self.round_trip_cap + TARGET_QUEUE_DELAY {
            self.set_window(self.background_window_bytes + size_bytes);
        } else {
            self.set_window(self.background_window_bytes.saturating_sub(size_bytes / 4));
        }
        now + self.bulk_median.max(self.idle_backoff) / 2
    }

    /// Backs off if nothing has arrived since the overdue background request was sent.
    pub fn record_background_overdue(&mut self, now: Instant, sent_at: Instant) {
        if self.idle_since <= sent_at {
            self.idle_since = now;
            self.idle_backoff = (now - sent_at).min(MAX_BULK_DELAY);
            self.set_window(self.background_window_bytes / 2);
        }
    }

    /// Returns the time after which another holder is asked. An inflated `round_trip` does not extend it.
    pub fn get_hedge_delay(&self, round_trip: Duration, spec: &FetchSpec, queued_bytes: u64) -> Duration {
        self.estimate_response_time(self.cap_round_trip(round_trip), spec, queued_bytes)
    }

    pub fn cap_round_trip(&self, round_trip: Duration) -> Duration {
        round_trip.min(self.round_trip_cap)
    }

    /// Returns the time after which a response counts as a stall. It allows for one retransmission.
    pub fn get_stall_delay(&self, round_trip: Duration, spec: &FetchSpec, queued_bytes: u64) -> Duration {
        let stall_delay =
            self.estimate_response_time(round_trip, spec, queued_bytes) * 2 + PROCESSING_DELAY * 5;
        stall_delay.min(self.get_hedge_delay(round_trip, spec, queued_bytes).max(REQUEST_TIMEOUT))
    }

    fn estimate_response_time(&self, round_trip: Duration, spec: &FetchSpec, queued_bytes: u64) -> Duration {
        let transfer_time = Duration::from_micros(spec.expected_bytes / TRANSFER_BYTES_PER_US);
        let unloaded_time = round_trip + round_trip / 8 + PROCESSING_DELAY + transfer_time;
        let loaded_time =
            if is_bulk(spec) { self.bulk_median.max(self.idle_backoff) * 2 } else { Duration::ZERO };
        // A paced holder sends its responses in order, so their times are proportional to the queued bytes.
        let max_factor = if spec.urgency == Urgency::Background { MAX_QUEUE_FACTOR } else { 1.0 };
        let factor = (queued_bytes as f64 / self.median_queued_bytes.max(1) as f64).clamp(1.0, max_factor);
        unloaded_time.min(REQUEST_TIMEOUT).max(loaded_time.mul_f64(factor).min(MAX_BULK_DELAY))
    }

    fn set_window(&mut self, window_bytes: u64) {
        self.background_window_bytes =
            window_bytes.clamp(MIN_WINDOW_BYTES, Urgency::Background.get_limits().total_bytes);
    }
}
