//! A request that waits for its response.

use stockade_types::Instant;

use super::Urgency;
use crate::tuning::REQUEST_TIMEOUT;

#[derive(Debug)]
pub(super) struct Request<K> {
    pub id: u64,
    pub key: K,
    pub urgency: Urgency,
    pub expected_bytes: u64,
    /// The expected bytes of this response and of those that the holder had to send first.
    pub queued_bytes: u64,
    /// Whether the response is subject to the queueing delay of large transfers.
    pub is_bulk: bool,
    pub is_paced: bool,
    pub was_advertised: bool,
    pub sent_at: Instant,
    pub overdue_at: Instant,
    /// A later response counts as a stall.
    pub stalled_at: Instant,
    pub is_overdue: bool,
    pub is_answered: bool,
}

impl<K> Request<K> {
    pub fn get_deadline(&self) -> Instant {
        if self.is_overdue { self.get_expiry() } else { self.overdue_at }
    }

    pub fn get_expiry(&self) -> Instant {
        (self.sent_at + REQUEST_TIMEOUT).max(self.stalled_at)
    }
}
