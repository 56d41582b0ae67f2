//! Converts between the seconds of a run and the host's clocks.

use std::time::Duration;

use tokio::time::Instant;

/// Times of a run, counted from the start of its load.
#[derive(Clone, Copy)]
pub(super) struct Timeline {
    pub start_unix_ms: u64,
    /// A monotonic time, with the run's time at that moment.
    reference: (Instant, f64),
}

impl Timeline {
    pub fn new(start_unix_ms: u64) -> Self {
        let time_s = crate::clock::get_unix_ns() as f64 / 1e9 - start_unix_ms as f64 / 1e3;
        Self { start_unix_ms, reference: (Instant::now(), time_s) }
    }

    pub fn get_time_s(&self) -> f64 {
        self.reference.1 + self.reference.0.elapsed().as_secs_f64()
    }

    pub async fn sleep_until(&self, time_s: f64) {
        tokio::time::sleep(Duration::from_secs_f64((time_s - self.get_time_s()).max(0.0))).await;
    }
}
