//! A token bucket with exact integer arithmetic.
//!
//! Invariant: over any interval, `try_consume` grants at most `burst + rate_per_s * interval` tokens and the added
//! ones, however often it is called. A `now` that is earlier than a previous one adds no tokens.

use stockade_types::Instant;

const MICROTOKENS_PER_TOKEN: i128 = 1_000_000;

#[derive(Clone, Debug)]
pub struct TokenBucket {
    rate_per_s: u64,
    burst: u64,
    /// Negative while the bucket is in debt.
    microtokens: i128,
    refilled_at: Instant,
}

fn to_microtokens(amount: u64) -> i128 {
    i128::from(amount) * MICROTOKENS_PER_TOKEN
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(rate_per_s: u64, burst: u64) -> Self {
        Self { rate_per_s, burst, microtokens: to_microtokens(burst), refilled_at: Instant::default() }
    }

    /// The new rate also applies to the time since the last refill.
    pub fn set_rate(&mut self, rate_per_s: u64) {
        self.rate_per_s = rate_per_s;
    }

    /// Applies from `now` on. A larger `burst` adds no tokens.
    pub fn set_limit(&mut self, now: Instant, rate_per_s: u64, burst: u64) {
        self.refill_tokens(now);
        (self.rate_per_s, self.burst) = (rate_per_s, burst);
    }

    /// Adds `amount`, up to the burst.
    pub fn add_tokens(&mut self, amount: u64) {
        self.microtokens =
            self.microtokens.saturating_add(to_microtokens(amount)).min(to_microtokens(self.burst));
    }

    /// Consumes `amount` if all of it is available, and returns whether it was.
    pub fn try_consume(&mut self, now: Instant, amount: u64) -> bool {
        let is_available = self.get_available(now) >= amount;
        if is_available {
            self.microtokens -= to_microtokens(amount);
        }
        is_available
    }

    /// Returns the whole tokens in the bucket: 0 while it is in debt.
    pub fn get_available(&mut self, now: Instant) -> u64 {
        self.refill_tokens(now);
        (self.microtokens.max(0) / MICROTOKENS_PER_TOKEN) as u64
    }

    pub fn is_full(&mut self, now: Instant) -> bool {
        self.get_available(now) == self.burst
    }

    /// Consumes `amount` even if it is not available. Later refills repay the debt first.
    pub fn consume_with_debt(&mut self, now: Instant, amount: u64) {
        self.refill_tokens(now);
        self.microtokens = self.microtokens.saturating_sub(to_microtokens(amount));
    }

    fn refill_tokens(&mut self, now: Instant) {
        let elapsed_us = i128::from(now.0.saturating_sub(self.refilled_at.0));
        let added = elapsed_us.saturating_mul(self.rate_per_s.into());
        self.microtokens = self.microtokens.saturating_add(added).min(to_microtokens(self.burst));
        self.refilled_at = self.refilled_at.max(now);
    }
}
