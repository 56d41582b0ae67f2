//! Counts and latency quantiles of a load.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use super::MessageOutcome;
use crate::{ClientError, ErrorCode};

/// Quantiles cover the messages that have an outcome. One that falls on an unsaved message is infinite, which
/// is `null` in JSON; without any outcome it is 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct LoadReport {
    /// The time that the report covers.
    pub duration_s: f64,
    /// Messages that were submitted.
    pub offered_count: u64,
    /// Messages with a verified receipt.
    pub saved_count: u64,
    /// Messages that ended as busy.
    pub busy_count: u64,
    /// Messages that ended with any other error.
    pub failed_count: u64,
    /// Messages without an outcome yet.
    pub pending_count: u64,
    /// Busy replies, also for messages that another replica then saved.
    pub busy_reply_count: u64,
    /// Hedges and retries, without scheduled duplicates.
    pub retry_count: u64,
    /// `saved_count` divided by `duration_s`.
    pub saved_per_s: f64,
    /// The median time from the scheduled time to the receipt.
    pub p50_ms: f64,
    /// Its 99th percentile.
    pub p99_ms: f64,
    /// Its maximum.
    pub max_ms: f64,
    /// The median latency of the saved messages alone.
    pub saved_p50_ms: f64,
    /// Its 99th percentile.
    pub saved_p99_ms: f64,
    /// The 99th percentile of the time from the scheduled time to a busy outcome.
    pub busy_p99_ms: f64,
    /// How late the generator created messages. A high value means that it could not offer the schedule.
    pub lateness_p99_ms: f64,
    /// Its maximum.
    pub lateness_max_ms: f64,
    /// The first error other than busy.
    pub first_error: Option<String>,
}

/// Aligned so that the tallies of different threads share no cache line.
#[derive(Clone)]
#[repr(align(128))]
pub(super) struct Tally {
    /// Of saved messages.
    latencies_us: Histogram<u64>,
    /// Of offered messages.
    latenesses_us: Histogram<u64>,
    busy_latencies_us: Histogram<u64>,
    failed_count: u64,
    busy_reply_count: u64,
    retry_count: u64,
    first_error: Option<String>,
}

fn get_quantile_ms(histogram: &Histogram<u64>, quantile: f64) -> f64 {
    histogram.value_at_quantile(quantile) as f64 / 1000.0
}

impl Tally {
    pub fn new() -> Self {
        let histogram = Histogram::new_with_max(86_400_000_000, 3).expect("the bounds are valid");
        Self {
            latencies_us: histogram.clone(),
            latenesses_us: histogram.clone(),
            busy_latencies_us: histogram,
            failed_count: 0,
            busy_reply_count: 0,
            retry_count: 0,
            first_error: None,
        }
    }

    pub fn record_offers(&mut self, latenesses: &[Duration]) {
        latenesses
            .iter()
            .for_each(|lateness| self.latenesses_us.saturating_record(lateness.as_micros() as u64));
    }

    pub fn record_outcome(&mut self, MessageOutcome { scheduled, latency, outcome, .. }: &MessageOutcome) {
        match &outcome.result {
            Ok(_) => self.latencies_us.saturating_record(latency.as_micros() as u64),
            Err(ClientError::Busy { .. }) => {
                self.busy_latencies_us.saturating_record(latency.as_micros() as u64)
            }
            Err(error) => {
                self.failed_count += 1;
                self.first_error.get_or_insert_with(|| error.to_string());
            }
        }
        self.busy_reply_count +=
            outcome.refusals.iter().filter(|(_, code)| *code == ErrorCode::Busy).count() as u64;
        self.retry_count +=
            u64::from(outcome.attempt_count.saturating_sub(1 + u32::from(scheduled.duplicate_count)));
    }

    pub fn add_tally(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.latenesses_us += &other.latenesses_us;
        self.busy_latencies_us += &other.busy_latencies_us;
        self.failed_count += other.failed_count;
        self.busy_reply_count += other.busy_reply_count;
        self.retry_count += other.retry_count;
        self.first_error = self.first_error.take().or_else(|| other.first_error.clone());
    }

    fn get_outcome_count(&self) -> u64 {
        self.latencies_us.len() + self.busy_latencies_us.len() + self.failed_count
    }

    pub fn get_pending_count(&self) -> u64 {
        self.latenesses_us.len().saturating_sub(self.get_outcome_count())
    }

    fn get_latency_ms(&self, quantile: f64) -> f64 {
        let (rank, saved_count) =
            (quantile * self.get_outcome_count() as f64, self.latencies_us.len() as f64);
        if rank > saved_count {
            f64::INFINITY
        } else {
            get_quantile_ms(&self.latencies_us, rank / saved_count.max(1.0))
        }
    }

    pub fn to_report(&self, duration: Duration) -> LoadReport {
        LoadReport {
            duration_s: duration.as_secs_f64(),
            offered_count: self.latenesses_us.len(),
            saved_count: self.latencies_us.len(),
            busy_count: self.busy_latencies_us.len(),
            failed_count: self.failed_count,
            pending_count: self.get_pending_count(),
            busy_reply_count: self.busy_reply_count,
            retry_count: self.retry_count,
            saved_per_s: self.latencies_us.len() as f64 / duration.as_secs_f64().max(1e-3),
            p50_ms: self.get_latency_ms(0.5),
            p99_ms: self.get_latency_ms(0.99),
            max_ms: self.get_latency_ms(1.0),
            saved_p50_ms: get_quantile_ms(&self.latencies_us, 0.5),
            saved_p99_ms: get_quantile_ms(&self.latencies_us, 0.99),
            busy_p99_ms: get_quantile_ms(&self.busy_latencies_us, 0.99),
            lateness_p99_ms: get_quantile_ms(&self.latenesses_us, 0.99),
            lateness_max_ms: get_quantile_ms(&self.latenesses_us, 1.0),
            first_error: self.first_error.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsaved_messages_count_as_infinite() {
        let mut tally = Tally::new();
        (1..=98).for_each(|latency_us| tally.latencies_us.saturating_record(latency_us));
        tally.busy_latencies_us.saturating_record(500);
        tally.failed_count = 1;
        let report = tally.to_report(Duration::from_secs(2));
        assert_eq!((report.p50_ms, report.p99_ms, report.saved_p99_ms), (0.05, f64::INFINITY, 0.098));
        assert_eq!((report.saved_per_s, report.busy_p99_ms), (49.0, 0.5));
    }
}
