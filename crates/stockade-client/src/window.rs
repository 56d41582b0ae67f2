//! The congestion window of one entry replica.
//!
//! Invariant: the window starts with a busy reply, so it never delays a burst that the replica would admit. It is
//! then as large as what the replica holds, and grows slowly with each receipt. It ends [`WINDOW_LIFETIME`] after
//! the last busy reply and the last message for which no member had capacity.
//! Rationale: a replica pays for reading and hashing a message even if it refuses it. A window that ended during an
//! overload would send the excess of the whole group to one replica. Large messages have a lane with limits of its own, so
//! their refusals do not limit small ones.

use std::time::Duration;

use tokio::time::Instant;

const WINDOW_LIFETIME: Duration = Duration::from_secs(3);
const MIN_WINDOW_MESSAGES: f64 = 32.0;
/// The window grows by this share in each commit latency.
const GROWTH_PER_RECEIPT: f64 = 0.125;

#[derive(Clone, Copy, Default)]
pub(crate) struct CongestionWindow {
    outstanding_count: usize,
    /// For large and for small messages: the size in messages of both kinds, and when it expires.
    limits: [Option<(f64, Instant)>; 2],
}

impl CongestionWindow {
    pub fn is_full(&self, now: Instant, is_small: bool) -> bool {
        self.limits[usize::from(is_small)]
            .is_some_and(|(size, expiry)| now < expiry && self.outstanding_count as f64 >= size)
    }

    /// Returns whether the replica was busy within [`WINDOW_LIFETIME`].
    pub fn is_active(&self, now: Instant, is_small: bool) -> bool {
        self.limits[usize::from(is_small)].is_some_and(|(_, expiry)| now < expiry)
    }

    pub fn record_attempt(&mut self) {
        self.outstanding_count += 1;
    }

    /// Records attempts that ended in any way.
    pub fn release_attempts(&mut self, count: usize) {
        self.outstanding_count = self.outstanding_count.saturating_sub(count);
    }

    pub fn record_receipts(&mut self, count: usize) {
        for (size, _) in self.limits.iter_mut().flatten() {
            *size += count as f64 * GROWTH_PER_RECEIPT;
        }
    }

    /// Records that no member had capacity for a message.
    pub fn record_overload(&mut self, now: Instant, is_small: bool) {
        let limits = self.limits[..=usize::from(is_small)].iter_mut().flatten();
        for (_, expiry) in limits.filter(|(_, expiry)| now < *expiry) {
            *expiry = now + WINDOW_LIFETIME;
        }
    }

    /// The refused attempts must have been released. `is_small` means that any of them was small.
    pub fn record_busy(&mut self, now: Instant, is_small: bool) {
        let size = (self.outstanding_count as f64).max(MIN_WINDOW_MESSAGES);
        self.limits[..=usize::from(is_small)].fill(Some((size, now + WINDOW_LIFETIME)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_window(window: &mut CongestionWindow, now: Instant) -> usize {
        (0..1000)
            .take_while(|_| (!window.is_full(now, true)).then(|| window.record_attempt()).is_some())
            .count()
    }

    #[test]
    fn busy_reply_limits_attempts_to_the_receipts_until_the_window_expires() {
        let (mut window, now) = (CongestionWindow::default(), Instant::now());
        assert_eq!(fill_window(&mut window, now), 1000);
        window.release_attempts(600);
        window.record_busy(now, true);
        assert_eq!(fill_window(&mut window, now), 0);
        window.release_attempts(80);
        window.record_receipts(80);
        assert_eq!(fill_window(&mut window, now), 90);
        let now = now + WINDOW_LIFETIME / 2;
        window.record_overload(now, true);
        assert_eq!(fill_window(&mut window, now + WINDOW_LIFETIME / 2), 0);
        assert_eq!(fill_window(&mut window, now + WINDOW_LIFETIME), 1000);
    }
}
