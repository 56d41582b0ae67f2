//! Chooses the tips of a block, dividing the group's capacity max-min fairly among lanes.
//!
//! Invariant: while the group is saturated, backlogged lanes get equal bytes over time (start-time fair
//! queueing), and a lane below its equal share is never delayed by the others.

use std::{cmp::Reverse, collections::BinaryHeap};

use stockade_types::{LaneTip, MAX_LANES, Membership};

use crate::{get_hard_backlog_limit, get_soft_backlog_limit};

/// The tips that a block could name for one lane.
#[derive(Debug)]
pub struct LaneCandidates {
    pub previous: LaneTip,
    /// In ascending order, each at a message boundary and within one window of `previous`.
    pub tips: Vec<LaneTip>,
}

#[derive(Debug)]
pub struct CutScheduler {
    /// The virtual time at which each lane's last scheduled bytes end.
    finish_times: [u64; MAX_LANES],
    virtual_time: u64,
}

impl Default for CutScheduler {
    fn default() -> Self {
        Self { finish_times: [0; MAX_LANES], virtual_time: 0 }
    }
}

/// Returns the max-min fair share of `total_bytes`: what the smaller lanes do not need goes to the others.
pub fn compute_fair_share(mut demands: Vec<u64>, mut total_bytes: u64) -> u64 {
    demands.sort_unstable();
    for (index, &demand) in demands.iter().enumerate() {
        let share = total_bytes / (demands.len() - index) as u64;
        if demand > share {
            return share;
        }
        total_bytes -= demand;
    }
    demands.last().copied().unwrap_or(0)
}

impl CutScheduler {
    /// Returns the cut and the backlog after it. `lanes` must be in ascending order of lane.
    pub fn choose_cut(
        &mut self,
        lanes: &[LaneCandidates],
        mut backlog_bytes: u64,
        membership: &Membership,
    ) -> (Vec<LaneTip>, u64) {
        let parameters = &membership.epoch.parameters;
        let (soft_limit, hard_limit) =
            (get_soft_backlog_limit(parameters), get_hard_backlog_limit(parameters));
        // Half of the capacity, so that the backlog drains even if every lane uses its guaranteed share.
        let total_bytes = parameters.capacity_bytes_per_s * parameters.block_interval_ms / 2_000;
        let get_demand = |lane: &LaneCandidates| {
            let sizes = lane.tips.iter().map(|tip| tip.offset - lane.previous.offset);
            sizes.take_while(|&size_bytes| size_bytes <= total_bytes).last().unwrap_or(0)
        };
        let guaranteed_bytes = compute_fair_share(lanes.iter().map(get_demand).collect(), total_bytes);
        let mut chosen: Vec<LaneTip> = lanes.iter().map(|lane| lane.previous).collect();
        let mut queue: BinaryHeap<_> = (lanes.iter().enumerate())
            .map(|(index, lane)| {
                Reverse((self.finish_times[lane.previous.lane.to_index()].max(self.virtual_time), index, 0))
            })
            .collect();
        while let Some(Reverse((start_time, index, tip_index))) = queue.pop() {
            let Some(&tip) = lanes[index].tips.get(tip_index) else { continue };
            let added_bytes = tip.offset - chosen[index].offset;
            let is_guaranteed = tip.offset - lanes[index].previous.offset <= guaranteed_bytes;
            if backlog_bytes + added_bytes > hard_limit || (backlog_bytes >= soft_limit && !is_guaranteed) {
                continue;
            }
            if backlog_bytes < soft_limit {
                self.virtual_time = start_time;
            }
            backlog_bytes += added_bytes;
            chosen[index] = tip;
            self.finish_times[tip.lane.to_index()] = start_time + added_bytes;
            queue.push(Reverse((start_time + added_bytes, index, tip_index + 1)));
        }
        let advanced = chosen.into_iter().zip(lanes).filter(|(tip, lane)| *tip != lane.previous);
        (advanced.map(|(tip, _)| tip).collect(), backlog_bytes)
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{LaneId, ReplicaId, testing::TestGroup};

    use super::*;

    #[test]
    fn lane_above_an_equal_split_gets_what_small_lanes_leave_while_the_group_is_saturated() {
        let membership = TestGroup::new(40).membership;
        let parameters = &membership.epoch.parameters;
        let total_bytes = parameters.capacity_bytes_per_s * parameters.block_interval_ms / 2_000;
        let create_lane = |index: usize| {
            let previous = LaneTip::empty(LaneId::main_of(ReplicaId::from_index(index)));
            let (batch_bytes, batch_count) = match index {
                0 => (total_bytes / 20, 1),
                1..27 => (total_bytes / 400, 1),
                _ => (total_bytes / 20, 30),
            };
            let tips = (1..=batch_count).map(|sequence| LaneTip {
                sequence,
                offset: sequence * batch_bytes,
                ..previous
            });
            LaneCandidates { previous, tips: tips.collect() }
        };
        let (lanes, backlog_bytes) =
            ((0..40).map(create_lane).collect::<Vec<_>>(), get_soft_backlog_limit(parameters));
        let (cut, new_backlog_bytes) = CutScheduler::default().choose_cut(&lanes, backlog_bytes, &membership);
        assert_eq!(cut.first(), lanes[0].tips.first());
        assert!(new_backlog_bytes - backlog_bytes <= total_bytes);
    }
}
