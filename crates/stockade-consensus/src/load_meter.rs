//! Measures the bytes of recent blocks.

use std::time::Duration;

use stockade_types::Instant;

use crate::{Context, peak::Peak, tuning::*};

/// The queue that the recent blocks would build on a slow link.
#[derive(Debug, Default)]
pub(crate) struct LoadMeter {
    drained_at: Instant,
    delay: Peak,
}

impl LoadMeter {
    pub fn record_bytes(&mut self, context: &Context, size_bytes: u64) {
        let (now, interval) = (context.now.instant, context.get_block_interval());
        let bytes_per_s = SLOW_LINK_BYTES_PER_S.min(context.get_parameters().capacity_bytes_per_s);
        let backlog =
            (self.drained_at - now) + Duration::from_secs_f64(size_bytes as f64 / bytes_per_s as f64);
        let backlog = backlog.min(interval + PROGRESS_TIMEOUT);
        self.drained_at = now + backlog;
        self.delay.record_value(now, backlog.saturating_sub(interval));
    }

    pub fn get_delay(&self) -> Duration {
        self.delay.value
    }
}
