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
        let guaranteed_bytes = parameters.capacity_bytes_per_s * parameters.block_interval_ms
            / 2_000
            / lanes.len().max(1) as u64;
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
