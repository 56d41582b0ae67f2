//! Limits the replica's messages to what its share of the deduplication table sustains.
//!
//! Memory: that of [`TableAllowance`].

use std::time::Duration;

use stockade_consensus::{Context, Ledger, TableAllowance};
use stockade_types::{Epoch, Instant, ReplicaId};

use crate::Precedence;

/// The allowance is derived again after each final block, and after this time, since it rises as entries age.
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// A table without room still admits messages whenever entries expire, so it is reported only after this time without one.
const REPORT_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct TableLimit {
    allowance: TableAllowance,
    update_at: Instant,
    admitted_at: Instant,
}

impl TableLimit {
    /// Charges a message of `lifetime` if it fits beside `unordered_count` others, in either epoch that may order it.
    /// Returns whether it does.
    pub(super) fn check_message(
        &mut self,
        context: &Context,
        ledger: &Ledger,
        (lifetime, precedence): (Duration, Precedence),
        unordered_count: u64,
    ) -> bool {
        // An idle leader's blocks are a second apart.
        let (now, start_ms) = (context.now.instant, context.now.unix_ms.max(ledger.get_head().timestamp_ms));
        if now >= self.update_at {
            let epochs = context.pending_epoch.into_iter().chain([&context.membership.epoch]);
            self.allowance.update_tokens((now, start_ms), ledger, (context.id, unordered_count), epochs);
            self.update_at = now + UPDATE_INTERVAL;
        }
        let expires_at_ms = start_ms.saturating_add(lifetime.as_millis() as u64);
        let is_admitted =
            self.allowance.try_admit_message(expires_at_ms, precedence.to_fraction(), unordered_count);
        if is_admitted {
            self.admitted_at = now;
        }
        is_admitted
    }

    pub(super) fn record_final_block(&mut self) {
        self.update_at = Instant::default();
    }

    /// Returns whether no client's message fits the table, and none was admitted within [`REPORT_DELAY`].
    pub fn is_exhausted(&self, now: Instant, ledger: &Ledger, id: ReplicaId, epoch: &Epoch) -> bool {
        now - self.admitted_at >= REPORT_DELAY && !ledger.has_admission_capacity(id, epoch)
    }
}
