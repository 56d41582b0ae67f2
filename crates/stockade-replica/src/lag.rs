//! How far this replica and its peers are behind the group.
//!
//! Invariant: a member within [`MAX_READY_LAG`], or within [`HISTORY_LAG_ROUND_TRIPS`] of its link, gets slices again
//! once history stops reducing its lag.
//! Rationale: slices take twice the payload of a downlink, and are of no use until the blocks below them have arrived.
//! With one threshold for both directions, a member of a saturated group stayed at that threshold.
//! Memory: one entry per replica id, and two per tick of [`MAX_READY_LAG`].

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::HISTORY_LAG_ROUND_TRIPS;
use stockade_types::{Instant, MAX_MEMBERS, MemberSet};

use crate::{group::Group, tuning::*};

pub(crate) const MAX_READY_LAG: Duration = Duration::from_millis(MAX_READY_LAG_MS);
/// A member within this lag has caught up.
pub(crate) const MAX_LIVE_LAG: Duration = Duration::from_millis(MAX_READY_LAG_MS / 4);

/// Returns the number of blocks by which a ready replica may lag.
pub(crate) fn get_max_ready_lag(group: &Group) -> u64 {
    MAX_READY_LAG_MS / group.membership.epoch.parameters.block_interval_ms
}

/// Returns the members whose stated height is too far below `final_height` for them to be ready.
pub(crate) fn select_lagging_members(group: &Group, final_height: u64) -> MemberSet {
    let min_height = final_height.saturating_sub(get_max_ready_lag(group));
    group.peers.select_members(|peer| peer.position.height < min_height)
}

/// When the recent blocks became final here.
#[derive(Debug, Default)]
struct FinalTimes {
    /// Each rise of the final height, oldest first. Only the first is more than [`MAX_READY_LAG`] older than the last.
    rises: VecDeque<(u64, Instant)>,
}

impl FinalTimes {
    fn record_height(&mut self, now: Instant, final_height: u64) {
        if self.rises.back().is_none_or(|&(height, _)| final_height > height) {
            self.rises.push_back((final_height, now));
            while self.rises.get(1).is_some_and(|&(_, final_at)| now - final_at > MAX_READY_LAG) {
                self.rises.pop_front();
            }
        }
    }

    /// Returns the time that the final blocks above `height` span. Beyond [`MAX_READY_LAG`] it is a lower bound.
    fn get_span(&self, height: u64) -> Duration {
        let first = self.rises.get(self.rises.partition_point(|rise| rise.0 <= height));
        first.zip(self.rises.back()).map_or(Duration::ZERO, |(first, last)| last.1 - first.1)
    }
}

/// The members that get no slices.
#[derive(Debug)]
pub(crate) struct SkippedMembers {
    final_times: FinalTimes,
    /// Indexed by replica id: the least lag in blocks since the member was last too far behind, and when it was reached.
    least_lags: [Option<(u64, Instant)>; MAX_MEMBERS],
}

impl SkippedMembers {
    pub fn new() -> Self {
        Self { final_times: FinalTimes::default(), least_lags: [None; MAX_MEMBERS] }
    }

    pub fn update_members(&mut self, group: &Group, final_height: u64) -> MemberSet {
        let (now, interval_ms) = (group.now.instant, group.membership.epoch.parameters.block_interval_ms);
        self.final_times.record_height(now, final_height);
        let mut skipped = MemberSet::EMPTY;
        for member in group.peers.members.iter() {
            let peer = &group.peers[member];
            let lag_blocks = final_height.saturating_sub(peer.position.height);
            // Slow hosts lengthen the interval up to 15 times, so the count of blocks alone would understate the lag.
            let lag = (self.final_times.get_span(peer.position.height))
                .max(Duration::from_millis(lag_blocks.saturating_mul(interval_ms)));
            // A member gains nothing by inflating its round trip, since it could state the current height instead.
            let max_lag = MAX_READY_LAG.max(peer.measured_round_trip.saturating_mul(HISTORY_LAG_ROUND_TRIPS));
            let least_lag = &mut self.least_lags[member.to_index()];
            if lag > max_lag || least_lag.is_some_and(|(least_blocks, _)| lag_blocks < least_blocks) {
                *least_lag = Some((lag_blocks, now));
            }
            least_lag.take_if(|&mut (_, reached_at)| lag <= MAX_LIVE_LAG || now - reached_at > max_lag);
            if least_lag.is_some() {
                skipped.insert(member);
            }
        }
        skipped
    }
}

/// Measures the lag in time, because a count of blocks understates it while the leader stretches its interval.
#[derive(Debug, Default)]
pub(crate) struct OwnLag {
    /// The heights that the replica lacks, each with when the group had reached it. Of those that are older than
    /// [`MAX_READY_LAG`], only the highest is kept.
    missing_heights: VecDeque<(u64, Instant)>,
}

impl OwnLag {
    pub fn update_heights(&mut self, now: Instant, final_height: u64, group_height: u64) {
        let heights = &mut self.missing_heights;
        if heights.back().is_none_or(|&(height, _)| group_height > height) {
            heights.push_back((group_height, now));
        }
        while heights.front().is_some_and(|&(height, _)| height <= final_height)
            || heights.get(1).is_some_and(|&(_, reached_at)| now - reached_at > MAX_READY_LAG)
        {
            heights.pop_front();
        }
    }

    /// Returns for how long the group has had a block that the replica lacks. Beyond [`MAX_READY_LAG`] it is a lower bound.
    pub fn get_duration(&self, now: Instant) -> Duration {
        self.missing_heights.front().map_or(Duration::ZERO, |&(_, reached_at)| now - reached_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn span_counts_long_intervals_but_not_the_stall_before_a_burst_of_blocks() {
        let mut times = FinalTimes::default();
        (1..=20).for_each(|height| times.record_height(Instant(height * 600_000), height));
        assert_eq!(
            [20, 19, 17, 14, 0].map(|height| times.get_span(height).as_millis()),
            [0, 0, 1200, 3000, 3000]
        );
        times.record_height(Instant(30_000_000), 50);
        assert_eq!([20, 19].map(|height| times.get_span(height).as_secs()), [0, 18]);
    }
}
