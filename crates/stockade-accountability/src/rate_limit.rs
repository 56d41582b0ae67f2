//! A token bucket whose state is one integer, so that it can be part of replicated state.

use borsh::{BorshDeserialize, BorshSerialize};

/// Holds up to `BURST` tokens and gains one every `INTERVAL_MS`. The default value is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RateLimit<const INTERVAL_MS: u64, const BURST: u64> {
    full_at_ms: u64,
}

impl<const INTERVAL_MS: u64, const BURST: u64> RateLimit<INTERVAL_MS, BURST> {
    /// Returns the time from which the bucket holds `token_count` tokens, which must not exceed `BURST`.
    pub fn get_available_at_ms(&self, token_count: u64) -> u64 {
        self.full_at_ms.saturating_sub((BURST - token_count) * INTERVAL_MS)
    }

    pub fn consume_tokens(&mut self, time_ms: u64, token_count: u64) {
        self.full_at_ms = self.full_at_ms.max(time_ms).saturating_add(token_count * INTERVAL_MS);
    }
}
