//! The latencies of saved messages during one sample.
//!
//! Memory: one histogram of 18 KiB.

use std::time::Duration;

use hdrhistogram::Histogram;

const MAX_LATENCY_US: u64 = 600_000_000;

/// The latencies of the current sample.
pub struct LatencyRecorder(pub Histogram<u32>);

impl Default for LatencyRecorder {
    fn default() -> Self {
        Self(Histogram::new_with_max(MAX_LATENCY_US, 2).expect("the bounds are valid"))
    }
}

impl LatencyRecorder {
    pub fn record_latency(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }
}
