//! Estimates how long a correct holder needs for a request, and sizes the window of background requests.
//!
//! Bulk responses queue behind each other on the downlink, and a hedge against that delay would lengthen it. Their
//! timers therefore follow measured response times, and back off while nothing arrives at all.
//! Invariant: the estimates are quantiles, so a third of the peers cannot raise them beyond a correct peer's.

use std::time::Duration;

use stockade_types::{Instant, Thresholds};

use super::{FetchSpec, Urgency, request::Request};
use crate::tuning::*;

/// One holder's slots can replace the samples, so that the median follows a change within one round of requests.
const BULK_SAMPLE_COUNT: usize = SLOTS_PER_HOLDER - 1;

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
}

impl LatencyModel {
    pub fn new() -> Self {
        // The first bulk requests may wait for the target queue before they are hedged.
        let initial_time = TARGET_QUEUE_DELAY / 2;
        Self {
            round_trip_cap: Duration::ZERO,
            bulk_samples: [(initial_time, MIN_WINDOW_BYTES); BULK_SAMPLE_COUNT],
            next_sample_index: 0,
            bulk_median: initial_time,
            median_queued_bytes: MIN_WINDOW_BYTES,
            idle_backoff: Duration::ZERO,
            idle_since: Instant::default(),
            background_window_bytes: MIN_WINDOW_BYTES,
        }
    }

    pub fn set_round_trips(&mut self, mut round_trips: Vec<Duration>) {
        if let Some(last_index) = round_trips.len().checked_sub(1) {
            let cap_index = last_index - Thresholds::from_member_count(round_trips.len() + 1).max_faulty;
            self.round_trip_cap = *round_trips.select_nth_unstable(cap_index).1;
        }
    }

    /// Returns the time before which no bulk request sent with `request` or later is overdue, since its response
    /// may have been queued behind this one.
    pub fn record_bulk_delivery<K>(&mut self, now: Instant, request: &Request<K>) -> Instant {
        let Request { sent_at, expected_bytes: size_bytes, queued_bytes, .. } = *request;
        self.idle_backoff = self.idle_backoff.min(now - sent_at).saturating_sub(RESPONSE_MARGIN);
        self.idle_since = now;
        self.bulk_samples[self.next_sample_index] = ((now - sent_at).min(MAX_BACKOFF), queued_bytes);
        self.next_sample_index = (self.next_sample_index + 1) % BULK_SAMPLE_COUNT;
        self.bulk_median = compute_median(self.bulk_samples.map(|(response_time, _)| response_time));
        self.median_queued_bytes = compute_median(self.bulk_samples.map(|(_, queued_bytes)| queued_bytes));
        // One round of responses scales the window by the ratio of the target to their time, and at most doubles it.
        // A queue on the downlink delays even the fastest one, whereas slow holders call for more requests at once.
        let least_time = self.bulk_samples.iter().map(|sample| sample.0).fold(MAX_BACKOFF, Duration::min);
        let ratio = (self.round_trip_cap + TARGET_QUEUE_DELAY)
            .div_duration_f64(least_time.max(self.idle_backoff))
            .min(2.0);
        let change_bytes = (ratio - 1.0) * size_bytes as f64;
        self.set_window(self.background_window_bytes.saturating_add_signed(change_bytes as i64));
        now + self.get_bulk_time() / 2
    }

    fn get_bulk_time(&self) -> Duration {
        self.bulk_median.max(self.idle_backoff)
    }

    /// Backs off if nothing has arrived since the overdue background request was sent.
    pub fn record_background_overdue(&mut self, now: Instant, sent_at: Instant) {
        if self.idle_since <= sent_at {
            self.idle_since = now;
            self.idle_backoff = (now - sent_at).min(MAX_BACKOFF);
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

    /// Returns the time after which a response counts as a stall. It allows for a retransmission and a queue.
    pub fn get_stall_delay(&self, round_trip: Duration, spec: &FetchSpec, queued_bytes: u64) -> Duration {
        let stall_delay =
            self.estimate_response_time(round_trip, spec, queued_bytes) * 2 + TARGET_QUEUE_DELAY;
        // The first samples are of small responses, and a backoff would idle a correct holder.
        let is_chunk = spec.urgency == Urgency::Background && spec.expected_bytes >= MIN_BULK_BYTES;
        let stall_delay = if is_chunk {
            stall_delay.max(CHUNK_STALL_FACTOR * (self.round_trip_cap + TARGET_QUEUE_DELAY))
        } else {
            stall_delay
        };
        stall_delay.min(self.get_hedge_delay(round_trip, spec, queued_bytes).max(REQUEST_TIMEOUT))
    }

    fn estimate_response_time(&self, round_trip: Duration, spec: &FetchSpec, queued_bytes: u64) -> Duration {
        let transfer_time = Duration::from_micros(spec.expected_bytes * 1_000_000 / MIN_TRANSFER_BYTES_PER_S);
        let unloaded_time = round_trip + RESPONSE_MARGIN + transfer_time;
        let loaded_time = if is_bulk(spec) { self.get_bulk_time() * 2 } else { Duration::ZERO };
        // A paced holder sends its responses in order, so their times are proportional to the queued bytes.
        let factor = if spec.urgency == Urgency::Background {
            (queued_bytes as f64 / self.median_queued_bytes.max(MIN_BULK_BYTES) as f64).max(1.0)
        } else {
            1.0
        };
        unloaded_time.min(REQUEST_TIMEOUT).max(loaded_time.mul_f64(factor).min(MAX_BACKOFF))
    }

    /// Retransmissions lengthen responses by whole round trips, which no smaller window would save. So the least window
    /// covers the round trip and one retransmission.
    fn set_window(&mut self, window_bytes: u64) {
        self.background_window_bytes = window_bytes
            .max(MIN_WINDOW_BYTES + get_transferred_bytes(2 * self.round_trip_cap))
            .min(MAX_WINDOW_BYTES);
    }
}
