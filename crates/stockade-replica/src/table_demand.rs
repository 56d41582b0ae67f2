//! Measures whether the replica's share of the deduplication table can sustain the load that is offered to it.
//!
//! Rationale: admission withholds capacity from a burst so that the steady load has some afterwards, so that load may use it.
//! This is a leaky bucket: a share of `share_count` entries sustains one message per `lifetime / share_count`.

use std::time::Duration;

use stockade_types::Instant;

/// A load is steady while it is at most this far ahead of the sustainable rate. The bucket holds twice as much.
const MAX_STEADY_LEAD: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct TableDemand {
    drained_at: Instant,
}

impl TableDemand {
    /// Records an offered message, whether or not it is admitted. Returns whether the load is steady.
    pub fn record_offer(&mut self, now: Instant, lifetime: Duration, share_count: u64) -> bool {
        let lead = (self.drained_at - now) + lifetime.div_f64(share_count.max(1) as f64);
        self.drained_at = now + lead.min(2 * MAX_STEADY_LEAD);
        lead <= MAX_STEADY_LEAD
    }
}
