//! Decides whether the head leaves the link to the backfill, within one round of it.
//!
//! Invariant: the head pauses only while the backfill copies blocks that members are pruning, and outruns their pruning
//! only with the whole link. The head's own blocks expire later.

use std::time::Duration;

use tokio::time::Instant;

const SHARED_PERIOD: Duration = Duration::from_secs(3);
/// It outlasts the head's bytes in flight.
const EXCLUSIVE_PERIOD: Duration = Duration::from_secs(10);
/// In block time per time. Half of it still exceeds the speed of pruning, which is 1.
const SHAREABLE_SPEED: f64 = 2.5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum LinkUse {
    Shared,
    Exclusive,
    /// Shared, since the whole link was too slow as well.
    Insufficient,
}

pub struct PruningRace {
    link_use: LinkUse,
    period_start: Instant,
    /// What the blocks of the current period span.
    block_time: Duration,
    /// The height and the timestamp of the last block.
    last_block: (u64, u64),
}

impl PruningRace {
    pub fn new(now: Instant) -> Self {
        Self {
            link_use: LinkUse::Shared,
            period_start: now,
            block_time: Duration::ZERO,
            last_block: (u64::MAX, 0),
        }
    }

    pub fn is_head_paused(&self) -> bool {
        self.link_use == LinkUse::Exclusive
    }

    pub fn record_block(&mut self, height: u64, timestamp_ms: u64) {
        let (last_height, last_ms) = std::mem::replace(&mut self.last_block, (height, timestamp_ms));
        if last_height == height - 1 {
            self.block_time += Duration::from_millis(timestamp_ms.saturating_sub(last_ms));
        }
    }

    /// Call it only while the fastest source is in use.
    pub fn update_link_use(&mut self, now: Instant) {
        let period = if self.is_head_paused() { EXCLUSIVE_PERIOD } else { SHARED_PERIOD };
        let elapsed = now - self.period_start;
        let speed = self.block_time.div_duration_f64(elapsed.max(period));
        self.link_use = match self.link_use {
            LinkUse::Exclusive if speed >= SHAREABLE_SPEED => LinkUse::Shared,
            _ if elapsed < period => return,
            LinkUse::Shared if speed < 1.0 => LinkUse::Exclusive,
            LinkUse::Exclusive if speed < 1.0 => LinkUse::Insufficient,
            link_use => link_use,
        };
        (self.period_start, self.block_time) = (now, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many of 100 s the head pauses, if the backfill copies the first block time per second beside it,
    /// and the second one alone.
    fn count_paused_seconds(block_times_ms: [u64; 2]) -> usize {
        let (start, mut timestamp_ms) = (Instant::now(), 0);
        let mut race = PruningRace::new(start);
        race.record_block(1, timestamp_ms);
        let run_second = |&second: &u64| {
            let is_paused = race.is_head_paused();
            timestamp_ms += block_times_ms[usize::from(is_paused)];
            race.record_block(second + 1, timestamp_ms);
            race.update_link_use(start + Duration::from_secs(second));
            is_paused
        };
        (1..=100).filter(run_second).count()
    }

    #[test]
    fn head_pauses_only_if_that_lets_the_backfill_outrun_the_pruning() {
        assert_eq!(count_paused_seconds([900, 1_900]), 97);
        assert_eq!(count_paused_seconds([1_100, 2_100]), 0);
        assert_eq!(count_paused_seconds([500, 500]), 10);
    }
}
