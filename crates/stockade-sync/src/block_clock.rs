//! Bounds the age of a block from below, also if the wall clock is behind block time.
//!
//! Invariant: block time is taken to advance with the monotonic clock from each block that was seen in the last one or two
//! [`PERIOD`]s. A replica that is cut off therefore finds no withheld block recent.
//! Rationale: older blocks are forgotten, since a timestamp in the future must not delay results for ever.
//! Memory: constant.

use std::time::Duration;

use stockade_types::{Instant, is_bug_planted};

/// It exceeds the clock error of a member plus the timeout of a job.
const PERIOD: Duration = Duration::from_secs(60);

/// Measures the age of the newest final block.
#[derive(Debug, Default)]
pub struct BlockClock {
    /// The greatest block time at `Instant(0)` that a block of the previous and of the current period implies.
    origins_ms: [u64; 2],
    period_started_at: Instant,
}

impl BlockClock {
    /// Returns the age of the newest block, which has `timestamp_ms`.
    pub fn measure_age(&mut self, (now, unix_ms): (Instant, u64), timestamp_ms: u64) -> Duration {
        if now - self.period_started_at >= PERIOD {
            (self.origins_ms, self.period_started_at) = ([self.origins_ms[1], 0], now);
        }
        let elapsed_ms = (now - Instant::default()).as_millis() as u64;
        self.origins_ms[1] = self.origins_ms[1].max(timestamp_ms.saturating_sub(elapsed_ms));
        let block_time_ms = self.origins_ms[0].max(self.origins_ms[1]).saturating_add(elapsed_ms);
        let now_ms =
            if is_bug_planted("block_age_by_wall_clock") { unix_ms } else { unix_ms.max(block_time_ms) };
        Duration::from_millis(now_ms.saturating_sub(timestamp_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withheld_block_is_old_although_the_wall_clock_is_behind() {
        let mut clock = BlockClock::default();
        // The monotonic time, the wall clock, the block's timestamp, and its expected age.
        for (now_s, unix_s, timestamp_s, age_s) in [
            (0, 985, 1_000, 0),
            (59, 1_044, 1_059, 0),
            (64, 1_049, 1_059, 5),
            (65, 1_050, 1_060, 5),
            (130, 1_115, 1_115, 10),
            (190, 1_175, 1_175, 0),
            (191, 1_200, 1_176, 24),
        ] {
            let age = clock.measure_age((Instant(now_s * 1_000_000), unix_s * 1_000), timestamp_s * 1_000);
            assert_eq!(age, Duration::from_secs(age_s), "now_s={now_s}");
        }
    }
}
