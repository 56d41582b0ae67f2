//! The recent maximum of a duration.

use std::time::Duration;

use stockade_types::Instant;

use crate::tuning::*;

/// The highest recent value, which halves when none reaches it for [`PEAK_LIFETIME`].
#[derive(Debug, Default)]
pub(crate) struct Peak {
    pub value: Duration,
    set_at: Instant,
}

impl Peak {
    pub fn record_value(&mut self, now: Instant, value: Duration) {
        if now - self.set_at >= PEAK_LIFETIME {
            (self.value, self.set_at) = (self.value / 2, now);
        }
        if value >= self.value {
            (self.value, self.set_at) = (value, now);
        }
    }
}
