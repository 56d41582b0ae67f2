//! Limits the replica's unordered messages to what its share of the deduplication table sustains.
//!
//! Memory: constant.

use std::time::Duration;

use stockade_consensus::{Context, Ledger};
use stockade_types::Instant;

use crate::Precedence;

/// The limit is derived again after each final block, and after this time, since it rises as entries age.
const LIMIT_LIFETIME: Duration = Duration::from_millis(10);
/// A full table still admits most of the sustainable rate, so a refusal is reported for this long.
const REPORT_DURATION: Duration = Duration::from_secs(5);
/// The typical lifetime is that of about this many recent messages.
const AVERAGED_MESSAGES: f64 = 256.0;

#[derive(Debug, Default)]
pub(crate) struct TableLimit {
    /// The decaying sums of the offered lifetimes in milliseconds, and of their squares. The quotient is the mean
    /// lifetime of the entries that such messages keep in the table.
    lifetime_sums: (f64, f64),
    /// The limit, and until when it is valid.
    max_count: (u64, Instant),
    reported_until: Instant,
}

impl TableLimit {
    /// Returns whether a message of `lifetime` fits beside `unordered_count` others, in either epoch that may order it.
    pub(super) fn check_message(
        &mut self,
        context: &Context,
        ledger: &Ledger,
        (lifetime, precedence): (Duration, Precedence),
        unordered_count: u64,
    ) -> bool {
        let (now, lifetime_ms) = (context.now.instant, lifetime.as_millis().max(1) as f64);
        let (sum, square_sum) = &mut self.lifetime_sums;
        *sum += lifetime_ms - *sum / AVERAGED_MESSAGES;
        *square_sum += lifetime_ms * lifetime_ms - *square_sum / AVERAGED_MESSAGES;
        if now >= self.max_count.1 {
            // An idle leader's blocks are a second apart.
            let start_ms = context.now.unix_ms.max(ledger.get_head().timestamp_ms);
            let period_ms = start_ms..start_ms.saturating_add((*square_sum / *sum) as u64);
            let epochs = context.pending_epoch.into_iter().chain([&context.membership.epoch]);
            let counts = epochs.map(|epoch| ledger.count_admissible_messages(context.id, epoch, &period_ms));
            self.max_count = (counts.min().unwrap_or(0), now + LIMIT_LIFETIME);
        }
        let is_within_limit = unordered_count < precedence.scale_hard_limit(self.max_count.0);
        if !is_within_limit {
            self.reported_until = now + REPORT_DURATION;
        }
        is_within_limit
    }

    pub(super) fn record_final_block(&mut self) {
        self.max_count = Default::default();
    }

    /// Returns whether a message was refused within [`REPORT_DURATION`].
    pub fn is_reached(&self, now: Instant) -> bool {
        now < self.reported_until
    }
}
