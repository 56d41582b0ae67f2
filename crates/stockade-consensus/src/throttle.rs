//! Lowers the rate that the leader orders to what a full host that the quorum needs can finalize.
//!
//! Rationale: such a host handles its frames in their order, so whatever the leader adds only lengthens its queue. A backlog
//! that stays with its owners costs that host nothing, and their admission control refuses the excess.
//! Invariants:
//! - The rate falls only while the hosts set the pace and a quorum's commits have been late for seconds. `f` members cause neither.
//! - A member's target is below the leader's, so the share that it checks is at most the one that a correct leader orders.
//!   A leader can lower that share only by making most blocks late.
//!
//! Memory: [`MAX_PIPELINE_DEPTH`] earlier shares.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use crate::tuning::*;

/// The leader's target for the commit time, as a multiple of the normal one. The interval has its full stretch by then, so
/// the group has saved the work per block before it orders fewer bytes.
pub(crate) const TARGET_COMMIT_RATIO: f64 = 2.0;
/// The same for the other members, which see a block later than the leader and so measure a shorter time.
pub(crate) const OWED_COMMIT_RATIO: f64 = TARGET_COMMIT_RATIO * 2.0 / 3.0;
/// One block per step of a commit keeps a full host busy, and further late ones would only queue there.
pub(crate) const MAX_LATE_BLOCKS: usize = 3;

/// Returns the bound on the stretch of `interval` while the hosts set the pace. Beyond it, heartbeats dominate their work,
/// and a body of the normal load waits for the links' pacers.
pub(crate) fn get_max_host_interval(interval: Duration) -> Duration {
    interval.max(MAX_PACE) * 3 / 2
}

/// A share of the limit and of the guaranteed rates.
#[derive(Debug, Default)]
struct Share {
    /// Each value and when it was set, oldest first. Empty while the share has been 1.
    values: VecDeque<(Instant, f64)>,
}

impl Share {
    fn get_value(&self) -> f64 {
        self.values.back().map_or(1.0, |entry| entry.1)
    }

    /// Moves halfway to the share at which the block would have met `target`. That derives from the share at its
    /// proposal, since the blocks in flight would otherwise each correct the same excess.
    fn record_final_block(&mut self, now: Instant, proposed_at: Instant, target: Duration, min_value: f64) {
        let block_share =
            self.values.iter().rfind(|entry| entry.0 <= proposed_at).map_or(1.0, |entry| entry.1);
        let needed_share = block_share * target.div_duration_f64(now - proposed_at).min(2.0);
        let value = (self.get_value() * needed_share).sqrt().clamp(min_value, 1.0);
        if self.values.len() == MAX_PIPELINE_DEPTH {
            self.values.pop_front();
        }
        self.values.push_back((now, value));
    }
}

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    scheduled: Share,
    owed: Share,
    /// When the first of the consecutive blocks that have missed the leader's target became final.
    late_since: Option<Instant>,
}

impl Throttle {
    /// Call it for each block that becomes final while the hosts set the pace.
    pub fn record_final_block(&mut self, now: Instant, proposed_at: Instant, normal_commit_time: Duration) {
        let [target, owed_target] =
            [TARGET_COMMIT_RATIO, OWED_COMMIT_RATIO].map(|ratio| normal_commit_time.mul_f64(ratio));
        self.late_since = (now - proposed_at > target).then(|| self.late_since.unwrap_or(now));
        // A pause and the catch-up after it delay blocks of any size, and a lower rate would only prolong the backlog.
        let is_lasting = self.late_since.is_some_and(|since| now - since >= 2 * MAX_HOST_ALLOWANCE);
        if is_lasting || self.scheduled.get_value() < 1.0 {
            // Smaller blocks save a host little. The leader then waits for it, and earns nothing in that time.
            self.scheduled.record_final_block(now, proposed_at, target, 0.5);
        }
        self.owed.record_final_block(now, proposed_at, owed_target, MAX_INTERVAL_STRETCH.powi(-2));
    }

    /// Returns the share that this replica orders as the leader, or expects the leader to order.
    pub fn get_scheduled_share(&self) -> f64 {
        self.scheduled.get_value()
    }

    /// Returns the share that any correct leader orders at least.
    pub fn get_owed_share(&self) -> f64 {
        self.owed.get_value()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL_TIME: Duration = Duration::from_millis(500);
    const INTERVAL: Duration = Duration::from_millis(360);

    /// Finalizes `block_count` blocks, whose commit time is a function of the share at their proposal. Returns the shares.
    fn run_blocks(throttle: &mut Throttle, block_count: u32, get_ratio: impl Fn(f64) -> f64) -> Vec<f64> {
        let started_at = throttle.scheduled.values.back().map_or(Instant(0), |entry| entry.0);
        let (mut in_flight, mut shares) = (VecDeque::new(), Vec::new());
        for index in 1..=block_count {
            let now = started_at + INTERVAL * index;
            while let Some((proposed_at, final_at)) =
                in_flight.pop_front_if(|&mut (_, final_at)| final_at <= now)
            {
                throttle.record_final_block(final_at, proposed_at, NORMAL_TIME);
            }
            assert!(throttle.get_owed_share() <= throttle.get_scheduled_share(), "{throttle:?}");
            shares.push(throttle.get_scheduled_share());
            in_flight.push_back((now, now + NORMAL_TIME.mul_f64(get_ratio(throttle.get_scheduled_share()))));
        }
        shares
    }

    #[test]
    fn share_settles_at_the_target_without_oscillating_and_returns() {
        let mut throttle = Throttle::default();
        let shares = run_blocks(&mut throttle, 40, |share| TARGET_COMMIT_RATIO * share / 0.7);
        assert!(shares[26..].iter().all(|share| (share - 0.7).abs() < 0.02), "{shares:?}");
        assert_eq!(run_blocks(&mut throttle, 30, |_| 0.5)[4], 1.0);
        assert_eq!(throttle.get_owed_share(), 1.0);
    }

    #[test]
    fn delay_that_smaller_blocks_do_not_shorten_leaves_the_share_for_seconds_and_then_half_of_it() {
        let shares = run_blocks(&mut Throttle::default(), 60, |_| 3.0 * TARGET_COMMIT_RATIO);
        assert_eq!((shares[18], shares[59]), (1.0, 0.5), "{shares:?}");
    }

    #[test]
    fn commits_in_the_normal_time_lower_no_share() {
        let mut throttle = Throttle::default();
        run_blocks(&mut throttle, 40, |_| 1.0);
        assert_eq!((throttle.get_scheduled_share(), throttle.get_owed_share()), (1.0, 1.0));
    }
}
