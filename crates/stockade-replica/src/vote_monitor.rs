//! Finds the members that skip most blocks, although their newest vote is recent.
//!
//! Invariant: a member that votes for every block is never reported, if its delay varies by less than
//! [`WATCH_INTERVAL`]. Its votes of about three intervals are compared with the blocks of the middle one, so a
//! member at a steady rate is reported once it votes for fewer than a third of the blocks.
//! Memory: three counters per replica id.

use stockade_types::{Instant, MAX_MEMBERS, ReplicaId};

use crate::tuning::WATCH_INTERVAL;

#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    started_at: Instant,
    block_count: u64,
}

#[derive(Debug)]
pub(crate) struct VoteMonitor {
    /// The current interval is last, here and in `vote_counts`.
    intervals: [Interval; 4],
    /// The heights for which each member voted in each interval; indexed by replica id.
    vote_counts: Vec<[u64; 4]>,
    final_height: Option<u64>,
}

impl VoteMonitor {
    pub fn new() -> Self {
        Self { intervals: Default::default(), vote_counts: vec![[0; 4]; MAX_MEMBERS], final_height: None }
    }

    /// Call it for a vote whose height exceeds that of every earlier vote of `member`.
    pub fn record_vote(&mut self, member: ReplicaId) {
        self.vote_counts[member.to_index()][3] += 1;
    }

    /// Call it at each tick. A replica that is not live gets blocks without their votes, so those do not count.
    pub fn record_final_height(&mut self, now: Instant, final_height: u64, is_live: bool) {
        let previous_height = std::mem::replace(&mut self.final_height, is_live.then_some(final_height));
        if let Some(previous_height) = previous_height.filter(|_| is_live) {
            self.intervals[3].block_count += final_height.saturating_sub(previous_height);
        }
        if now - self.intervals[3].started_at >= WATCH_INTERVAL {
            self.intervals.rotate_left(1);
            self.intervals[3] = Interval { started_at: now, block_count: 0 };
            for counts in &mut self.vote_counts {
                counts.rotate_left(1);
                counts[3] = 0;
            }
        }
    }

    pub fn is_skipping_votes(&self, member: ReplicaId) -> bool {
        self.vote_counts[member.to_index()].iter().sum::<u64>() < self.intervals[1].block_count
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Returns the share of the last 10 of 20 s in which a member that votes for every `stride`-th block is reported.
    fn measure_reported_share(block_interval_ms: u64, stride: u64, delay_ms: u64, is_live: bool) -> f64 {
        let (mut monitor, member, mut reported_ms) = (VoteMonitor::new(), ReplicaId::from_index(1), 0);
        for time_ms in 0..20_000 {
            if time_ms >= delay_ms && (time_ms - delay_ms).is_multiple_of(block_interval_ms * stride) {
                monitor.record_vote(member);
            }
            let now = Instant::default() + Duration::from_millis(time_ms);
            monitor.record_final_height(now, time_ms / block_interval_ms, is_live);
            reported_ms += u32::from(time_ms >= 10_000 && monitor.is_skipping_votes(member));
        }
        f64::from(reported_ms) / 10_000.0
    }

    #[test]
    fn never_reports_a_member_that_votes_for_every_block() {
        for block_interval_ms in [5, 40, 990, 1_000, 1_010, 2_500] {
            for delay_ms in [0, 330, 999, 4_000] {
                assert_eq!(
                    measure_reported_share(block_interval_ms, 1, delay_ms, true),
                    0.0,
                    "{block_interval_ms} {delay_ms}"
                );
            }
        }
    }

    #[test]
    fn reports_one_vote_per_second_under_load_unless_the_replica_catches_up() {
        assert_eq!(measure_reported_share(40, 25, 0, true), 1.0);
        assert_eq!(measure_reported_share(40, 25, 0, false), 0.0);
    }
}
