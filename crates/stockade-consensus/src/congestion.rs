//! Finds out how much new load the hosts and links can spare, from the time that blocks take to become final.
//!
//! Invariant: load that makes lanes wait settles where it adds [`get_margin`] to the commit time, or at the least
//! fraction. The base is learned only without such load, so geography, slow disks and silent members are no congestion.
//! Rationale: every replica runs this on its own final blocks, so a new leader continues where the last one ended.

use std::time::Duration;

use crate::tuning::*;

const MIN_FRACTION: f64 = 1.0 / MIN_SPARE_DIVISOR as f64;

/// Returns the commit time that new load may add to `base`.
fn get_margin(base: Duration) -> Duration {
    (base / COMMIT_TIME_PER_MARGIN).max(ARRIVAL_MARGIN)
}

#[derive(Debug)]
pub(crate) struct CongestionController {
    /// The mean commit time of this view without new load. `None` until the view has a final block.
    base: Option<Duration>,
    spare_fraction: f64,
}

impl Default for CongestionController {
    fn default() -> Self {
        Self { base: None, spare_fraction: 1.0 }
    }
}

impl CongestionController {
    /// Commit times depend on the leader. If lanes are waiting, the new base is measured with the least of their load.
    pub fn start_view(&mut self, is_limiting: bool) {
        self.base = None;
        if is_limiting {
            self.spare_fraction = MIN_FRACTION;
        }
    }

    /// Records a block that became final `commit_time` after its proposal and `elapsed` after its parent.
    /// `unlimited_time` has passed since a block last left batches waiting.
    pub fn record_commit(&mut self, commit_time: Duration, elapsed: Duration, unlimited_time: Duration) {
        let (is_limiting, is_used) = (unlimited_time < PEAK_LIFETIME, unlimited_time <= 2 * elapsed);
        let base = self.base.unwrap_or(commit_time);
        let margin = get_margin(base);
        let headroom = (1.0 - commit_time.saturating_sub(base).div_duration_f64(margin)).max(-1.0);
        // Unused capacity returns slowly, so that filler gains little by pausing, and hosts with uneven delays keep little.
        let gain = if headroom > 0.0 && !is_used { 2.0 * SPARE_GAIN * MIN_FRACTION } else { SPARE_GAIN };
        // A change shows one commit later, so that is the unit of time.
        let step = gain * headroom * elapsed.div_duration_f64(base + margin).min(1.0);
        let may_rise = !is_limiting || self.spare_fraction <= MIN_FRACTION;
        let sample = commit_time.min(if may_rise { base + margin } else { base });
        let weight = elapsed.div_duration_f64(RATE_DURATION).min(1.0);
        self.base = Some(base.mul_f64(1.0 - weight) + sample.mul_f64(weight));
        // The least fraction lasts until the base has nearly followed, or no margin would be left for new load.
        if self.spare_fraction > MIN_FRACTION || commit_time < base + margin / 2 {
            self.spare_fraction = (self.spare_fraction * step.exp()).clamp(MIN_FRACTION, 1.0);
        }
    }

    /// Returns the fraction of the budget that is open to new load while the oldest block that is not final has `age`.
    /// A late block closes it at once, so an onset adds at most one commit time of the full budget.
    pub fn get_spare_fraction(&self, age: Duration) -> f64 {
        let is_late = self.base.is_some_and(|base| age > base + LATE_MARGINS * get_margin(base));
        if is_late { MIN_FRACTION } else { self.spare_fraction }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);

    /// Runs `count` blocks whose commits take `base_ms`, and `cost_ms` more with the whole budget in use. Returns the
    /// last fraction.
    fn run_blocks(controller: &mut CongestionController, count: usize, base_ms: f64, cost_ms: f64) -> f64 {
        let mut fractions = std::collections::VecDeque::from([controller.spare_fraction; 4]);
        for _ in 0..count {
            let commit_ms = base_ms + cost_ms * fractions.pop_front().unwrap();
            controller.record_commit(
                Duration::from_secs_f64(commit_ms / 1e3),
                INTERVAL,
                if cost_ms > 0.0 { Duration::ZERO } else { Duration::MAX },
            );
            fractions.push_back(controller.spare_fraction);
        }
        controller.spare_fraction
    }

    #[test]
    fn waiting_load_settles_at_the_margin_and_stays_there() {
        let mut controller = CongestionController::default();
        assert_eq!(run_blocks(&mut controller, 100, 144.0, 0.0), 1.0);
        // The margin is 12 ms.
        for count in [200, 20_000] {
            assert!((0.11..0.13).contains(&run_blocks(&mut controller, count, 144.0, 100.0)));
        }
        assert_eq!(run_blocks(&mut controller, 100, 144.0, 5.0), 1.0);
    }

    #[test]
    fn delay_that_outlasts_the_least_fraction_becomes_the_base() {
        let mut controller = CongestionController::default();
        run_blocks(&mut controller, 100, 144.0, 0.0);
        assert_eq!(run_blocks(&mut controller, 50, 250.0, 1.0), MIN_FRACTION);
        assert_eq!(run_blocks(&mut controller, 1_500, 250.0, 1.0), 1.0);
    }

    #[test]
    fn late_block_and_view_change_under_waiting_load_close_the_budget() {
        let mut controller = CongestionController::default();
        run_blocks(&mut controller, 100, 144.0, 0.0);
        let get_fraction = |age_ms| controller.get_spare_fraction(Duration::from_millis(age_ms));
        assert_eq!([175, 185].map(get_fraction), [1.0, MIN_FRACTION]);
        for (is_limiting, expected) in [(false, 1.0), (true, MIN_FRACTION)] {
            controller.start_view(is_limiting);
            assert_eq!(controller.get_spare_fraction(Duration::from_secs(1)), expected);
        }
    }
}
