//! The budget of the `Repair` and `Sync` channels, which shrinks while this host is short of CPU.
//!
//! Invariant: the rate never exceeds the configured one, and never falls below a tenth of it or [`MIN_BYTES_PER_S`].
//! History in place of omitted slices bypasses that rate, and both together stay within `sync_bytes_per_s`.
//! History that a member has not saved up also stays within the base rate, which all members share.
//! With fewer than ten peers the fraction is larger, so that the holders together still offer the configured rate.
//! Rationale: any member may request data without end, and nothing shows whether it needs the data. Responses
//! therefore get a small fixed rate, and only the CPU that the votes leave. The link pacers cannot see this shortage, because they follow
//! the lowest round trip and a quorum waits for the highest. Measurements: `journal/floods.md`.

use std::time::{Duration, Instant};

use crate::{
    Limits,
    live_share::LiveShare,
    token_bucket::{BUDGET_BURST, MIN_BURST_BYTES, TokenBucket, create_budget},
};

/// At this rate, `f` members fetch two minutes of the reference load within 30 s. With half of it, they missed that time.
const MIN_BYTES_PER_S: f64 = 6_000_000.0;
const MAX_RATE_DIVISOR: usize = 10;
/// The time in which the rate would grow from zero to the configured one.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
/// The base rate accrues for this long. A member that is cut off saves nothing of the slices that are lost until it counts as
/// lagging. With 20 ms, `f` such members were ready after 8 to 17 s instead of 3 s.
const BASE_BURST: Duration = Duration::from_secs(5);
/// The part of `sync_bytes_per_s` that history in place of slices may take first. The rest keeps repairs possible.
const LIVE_SHARE_FRACTION: f64 = 0.75;

pub(crate) struct CatchUpBudget {
    bucket: TokenBucket,
    base: TokenBucket,
    live_share: TokenBucket,
    /// Charged for both. Its debt is at most the burst of `live_share`.
    total: TokenBucket,
    bytes_per_s: f64,
    max_bytes_per_s: f64,
    max_loop_delay: Duration,
    adjusted_at: Instant,
    /// Bytes sent since `adjusted_at`.
    sent_bytes: usize,
}

impl CatchUpBudget {
    pub fn new(limits: &Limits, now: Instant) -> Self {
        let budget_bytes_per_s = limits.catch_up_budget_bytes_per_s.min(limits.sync_bytes_per_s);
        let bytes_per_s = budget_bytes_per_s as f64;
        let live_bytes_per_s = LIVE_SHARE_FRACTION * limits.sync_bytes_per_s as f64;
        Self {
            bucket: create_budget(budget_bytes_per_s, now),
            base: TokenBucket::new(limits.base_history_bytes_per_s as f64, BASE_BURST, MIN_BURST_BYTES, now),
            live_share: TokenBucket::new(live_bytes_per_s, BUDGET_BURST, MIN_BURST_BYTES / 2.0, now),
            total: create_budget(limits.sync_bytes_per_s, now),
            bytes_per_s,
            max_bytes_per_s: bytes_per_s,
            max_loop_delay: limits.max_queue_delay * 2 / 5,
            adjusted_at: now,
            sent_bytes: 0,
        }
    }

    pub fn get_available_bytes(&mut self, now: Instant) -> f64 {
        self.bucket.get_tokens(now).min(self.total.get_tokens(now))
    }

    /// Returns the history that the member with `share` may be sent within [`Self::get_available_bytes`].
    pub fn get_history_bytes(&mut self, share: &LiveShare, now: Instant) -> f64 {
        share.saved_bytes as f64 + self.base.get_tokens(now).max(0.0)
    }

    /// Returns the time until [`Self::get_history_bytes`] reaches `size_bytes`.
    pub fn get_history_delay(&mut self, share: &LiveShare, size_bytes: usize, now: Instant) -> Duration {
        self.base.get_refill_delay(size_bytes as f64 - share.saved_bytes as f64, now)
    }

    pub fn charge_history(&mut self, share: &mut LiveShare, size_bytes: usize) {
        let saved_bytes = share.saved_bytes.min(size_bytes);
        share.saved_bytes -= saved_bytes;
        self.base.charge_tokens((size_bytes - saved_bytes) as f64);
    }

    pub fn get_live_share_bytes(&mut self, now: Instant) -> f64 {
        // A refill after the charge would repay it from time in which the bucket was already full.
        self.total.get_tokens(now);
        self.live_share.get_tokens(now)
    }

    pub fn charge_live_share(&mut self, size_bytes: usize) {
        self.live_share.charge_tokens(size_bytes as f64);
        self.total.charge_tokens(size_bytes as f64);
    }

    pub fn charge_bytes(&mut self, size_bytes: usize) {
        self.bucket.charge_tokens(size_bytes as f64);
        self.total.charge_tokens(size_bytes as f64);
        self.sent_bytes += size_bytes;
    }

    /// Halves the rate after a slow iteration of the event loop that sent responses, and raises it otherwise.
    ///
    /// `loop_delay` is the time from when the iteration was due until it ended.
    pub fn record_iteration(&mut self, loop_delay: Duration, peer_count: usize, now: Instant) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.adjusted_at, now));
        let divisor = peer_count.clamp(1, MAX_RATE_DIVISOR) as f64;
        let min_bytes_per_s = MIN_BYTES_PER_S.max(self.max_bytes_per_s / divisor);
        let bytes_per_s = if std::mem::take(&mut self.sent_bytes) > 0 && loop_delay > self.max_loop_delay {
            self.bytes_per_s / 2.0
        } else {
            self.bytes_per_s + self.max_bytes_per_s * elapsed.div_duration_f64(RECOVERY_DURATION)
        };
        self.bytes_per_s = bytes_per_s.max(min_bytes_per_s).min(self.max_bytes_per_s);
        self.bucket.set_rate(self.bytes_per_s, BUDGET_BURST, MIN_BURST_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends all that the budget allows for one second of iterations, and returns the megabytes.
    fn send_for_one_second(budget: &mut CatchUpBudget, now: &mut Instant, loop_delay_ms: u64) -> usize {
        let sizes_bytes = (0..200).map(|_| {
            *now += Duration::from_millis(5);
            let size_bytes = budget.get_available_bytes(*now) as usize;
            budget.charge_bytes(size_bytes);
            budget.record_iteration(Duration::from_millis(loop_delay_ms), 12, *now);
            size_bytes
        });
        sizes_bytes.sum::<usize>() / 1_000_000
    }

    #[test]
    fn slow_iterations_lower_the_rate_to_its_minimum_until_they_end() {
        let mut now = Instant::now();
        let mut budget = CatchUpBudget::new(&Limits::default(), now);
        let megabytes = [1, 5, 1, 1, 1].map(|delay_ms| send_for_one_second(&mut budget, &mut now, delay_ms));
        assert_eq!(megabytes, [30, 6, 13, 27, 30]);
    }

    #[test]
    fn unused_base_rate_accrues_for_five_seconds_and_stays_within_the_budget() {
        let (now, mut share) = (Instant::now(), LiveShare::default());
        let mut budget =
            CatchUpBudget::new(&Limits { base_history_bytes_per_s: 1_000_000, ..Limits::default() }, now);
        budget.charge_history(&mut share, 5_000_000);
        let history_bytes =
            [0, 2, 60].map(|time_s| budget.get_history_bytes(&share, now + Duration::from_secs(time_s)));
        assert_eq!(history_bytes, [0.0, 2e6, 5e6]);
        assert!(budget.get_available_bytes(now + Duration::from_secs(60)) < 1e6);
    }

    #[test]
    fn three_holders_together_keep_the_configured_rate() {
        let now = Instant::now();
        let mut budget = CatchUpBudget::new(&Limits::default(), now);
        for _ in 0..10 {
            budget.charge_bytes(1);
            budget.record_iteration(Duration::from_millis(50), 3, now);
        }
        assert_eq!(budget.bytes_per_s, 10_000_000.0);
    }

    #[test]
    fn slow_iterations_that_sent_no_response_keep_the_rate() {
        let mut now = Instant::now();
        let mut budget = CatchUpBudget::new(&Limits::default(), now);
        (0..10).for_each(|_| budget.record_iteration(Duration::from_millis(50), 12, now));
        assert_eq!(send_for_one_second(&mut budget, &mut now, 1), 30);
    }
}
