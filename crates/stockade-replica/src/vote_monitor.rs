//! Finds the members whose votes are missing or late for most blocks, although their newest vote is recent.
//!
//! A vote is *timely* if it arrives before its block has been final here for a round trip and [`MAX_VOTE_DELAY`]. The
//! votes that make a block final are therefore timely, however slow the group is.
//!
//! Invariant: a member with a timely vote for every block is never reported, if its delay varies by less than
//! [`WATCH_INTERVAL`]. Its votes of about three intervals are compared with the blocks of the middle one, so a
//! member at a steady rate is reported once it has timely votes for fewer than a third of the blocks.
//! Memory: four counters per replica id, and [`MAX_FINAL_TIMES`] heights.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::MAX_VOTE_DELAY;
use stockade_types::{Instant, MAX_MEMBERS, ReplicaId};

use crate::tuning::WATCH_INTERVAL;

/// At one per tick, they span at least 4 s.
const MAX_FINAL_TIMES: usize = 256;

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
    /// The final height at each tick at which it had risen, oldest first.
    final_times: VecDeque<(u64, Instant)>,
}

impl VoteMonitor {
    pub fn new() -> Self {
        Self {
            intervals: Default::default(),
            vote_counts: vec![[0; 4]; MAX_MEMBERS],
            final_height: None,
            final_times: VecDeque::new(),
        }
    }

    /// Call it for a vote whose height exceeds that of every earlier vote of `member`.
    pub fn record_vote(&mut self, now: Instant, member: ReplicaId, height: u64, round_trip: Duration) {
        let index = self.final_times.partition_point(|&(final_height, _)| final_height < height);
        let is_timely = self
            .final_times
            .get(index)
            .is_none_or(|&(_, final_at)| now - final_at <= round_trip + MAX_VOTE_DELAY);
        self.vote_counts[member.to_index()][3] += u64::from(is_timely);
    }

    /// Call it at each tick. A replica that is not live gets blocks without their votes, so those do not count.
    pub fn record_final_height(&mut self, now: Instant, final_height: u64, is_live: bool) {
        if self.final_times.back().is_none_or(|&(height, _)| height < final_height) {
            self.final_times.drain(..(self.final_times.len() + 1).saturating_sub(MAX_FINAL_TIMES));
            self.final_times.push_back((final_height, now));
        }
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
    fn measure_reported_share(
        block_interval_ms: u64,
        stride: u64,
        [delay_ms, round_trip_ms]: [u64; 2],
        is_live: bool,
    ) -> f64 {
        let (mut monitor, member, mut reported_ms) = (VoteMonitor::new(), ReplicaId::from_index(1), 0);
        for time_ms in 0..20_000 {
            let now = Instant::default() + Duration::from_millis(time_ms);
            if time_ms >= delay_ms && (time_ms - delay_ms).is_multiple_of(block_interval_ms * stride) {
                let height = (time_ms - delay_ms) / block_interval_ms;
                monitor.record_vote(now, member, height, Duration::from_millis(round_trip_ms));
            }
            if time_ms.is_multiple_of(16) {
                monitor.record_final_height(now, time_ms / block_interval_ms, is_live);
            }
            reported_ms += u32::from(time_ms >= 10_000 && monitor.is_skipping_votes(member));
        }
        f64::from(reported_ms) / 10_000.0
    }

    #[test]
    fn never_reports_a_member_that_votes_for_every_block() {
        for block_interval_ms in [5, 40, 990, 1_000, 1_010, 2_500] {
            for delay_ms in [0, 330, 999, 4_000] {
                assert_eq!(
                    measure_reported_share(block_interval_ms, 1, [delay_ms; 2], true),
                    0.0,
                    "{block_interval_ms} {delay_ms}"
                );
            }
        }
    }

    #[test]
    fn reports_one_vote_per_second_under_load_unless_the_replica_catches_up() {
        assert_eq!(measure_reported_share(40, 25, [0; 2], true), 1.0);
        assert_eq!(measure_reported_share(40, 25, [0; 2], false), 0.0);
    }

    #[test]
    fn reports_votes_that_are_later_than_the_round_trip_explains() {
        for (delay_ms, expected) in [(390, 0.0), (430, 1.0), (9_000, 1.0)] {
            assert_eq!(measure_reported_share(40, 1, [delay_ms, 100], true), expected, "delay_ms={delay_ms}");
        }
    }
}
