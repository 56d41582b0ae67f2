//! A token bucket that may go into debt, so that a cost can be charged after it is known.
//!
//! Invariant: if the caller spends only while tokens are positive, any interval `t` admits at most
//! `burst + rate * t` plus one charge.

use std::time::{Duration, Instant};

pub(crate) const BUDGET_BURST: Duration = Duration::from_millis(20);

pub(crate) const MIN_BURST_BYTES: f64 = 64.0 * 1024.0;

/// Rates above this are equivalent to no limit, and keep the arithmetic exact.
const MAX_RATE_PER_S: f64 = 1e12;

#[derive(Debug)]
pub(crate) struct TokenBucket {
    rate_per_s: f64,
    burst: f64,
    tokens: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    /// Returns a full bucket that holds `burst_duration` of its rate, and at least `min_burst`.
    pub fn new(rate_per_s: f64, burst_duration: Duration, min_burst: f64, now: Instant) -> Self {
        let mut bucket = Self { rate_per_s: 0.0, burst: 0.0, tokens: f64::MAX, refilled_at: now };
        bucket.set_rate(rate_per_s, burst_duration, min_burst);
        bucket
    }

    /// Changes the rate and the burst without granting tokens or cancelling debt.
    pub fn set_rate(&mut self, rate_per_s: f64, burst_duration: Duration, min_burst: f64) {
        self.rate_per_s = rate_per_s.min(MAX_RATE_PER_S);
        self.burst = (self.rate_per_s * burst_duration.as_secs_f64()).max(min_burst);
        self.tokens = self.tokens.min(self.burst);
    }

    pub fn get_burst(&self) -> f64 {
        self.burst
    }

    pub fn get_tokens(&mut self, now: Instant) -> f64 {
        if now > self.refilled_at {
            self.refund_tokens((now - self.refilled_at).as_secs_f64() * self.rate_per_s);
            self.refilled_at = now;
        }
        self.tokens
    }

    pub fn charge_tokens(&mut self, cost: f64) {
        self.tokens -= cost;
    }

    pub fn refund_tokens(&mut self, amount: f64) {
        self.tokens = (self.tokens + amount).min(self.burst);
    }

    /// Charges one token if there is one.
    pub fn try_charge_one(&mut self, now: Instant) -> bool {
        let has_token = self.get_tokens(now) >= 1.0;
        if has_token {
            self.charge_tokens(1.0);
        }
        has_token
    }

    /// Returns the time until the bucket holds `tokens`.
    pub fn get_refill_delay(&mut self, tokens: f64, now: Instant) -> Duration {
        Duration::from_secs_f64((tokens - self.get_tokens(now)).max(0.0) / self.rate_per_s)
    }
}

pub(crate) fn create_budget(bytes_per_s: u64, now: Instant) -> TokenBucket {
    TokenBucket::new(bytes_per_s as f64, BUDGET_BURST, MIN_BURST_BYTES, now)
}
