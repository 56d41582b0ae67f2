//! Bounds the wait of a large message that a leader can excuse by stating that lanes compete for its budget.
//!
//! Invariant: a correct leader stays within the bound whatever the other lanes send. While a lane waits, each of its
//! blocks has the least spare bytes to divide. The lanes get equal bytes, and large messages get space in the order of
//! their arrival. So a wait is excused only by ordered bytes, and by a finite number from each lane.
//! Memory: one offset per lane.

use stockade_types::{BULK_WINDOW_BYTES, LaneId, LaneTip, Parameters};

use crate::{budget::get_min_spare_rate, tuning::*};

/// The wait of the next message of one bulk lane, under one leader.
#[derive(Debug)]
pub struct BulkWait {
    /// Each lane's proposed tip at the start.
    start_tips: Vec<LaneTip>,
    /// The least spare bytes of the blocks since then.
    spare_bytes: u64,
}

impl BulkWait {
    pub fn new(start_tips: Vec<LaneTip>) -> Self {
        Self { start_tips, spare_bytes: 0 }
    }

    /// Records a proposed block, and returns whether a correct leader may still have had no turn for the message.
    /// `get_offset` returns a lane's proposed offset.
    pub fn record_block(&mut self, parameters: &Parameters, get_offset: impl Fn(LaneId) -> u64) -> bool {
        self.spare_bytes += get_min_spare_rate(parameters) * parameters.block_interval_ms / 1_000;
        let sum_ordered_bytes = |get_limit: &dyn Fn(LaneId) -> u64| -> u64 {
            let get_bytes =
                |tip: &LaneTip| get_offset(tip.lane).saturating_sub(tip.offset).min(get_limit(tip.lane));
            self.start_tips.iter().map(get_bytes).sum()
        };
        // A lane's previous turn can have been a whole message, which delays its next one by as many bytes.
        let turn_bytes = 2 * BULK_WINDOW_BYTES;
        let queue_bytes = sum_ordered_bytes(&|lane| if lane.is_bulk() { turn_bytes } else { 0 });
        let max_lane_bytes = MAX_ADVANCE_BYTES + queue_bytes + turn_bytes;
        // While blocks order less than the least spare bytes, the rest of the capacity makes space in its backlog.
        let drain_bytes = BULK_WINDOW_BYTES / (2 * BUDGET_FACTOR - 1);
        // No header shows the fragments that have travelled ahead.
        self.spare_bytes <= MAX_ADVANCE_BYTES + drain_bytes + sum_ordered_bytes(&|_| max_lane_bytes)
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::ReplicaId;

    use super::*;

    /// Returns the excused seconds at 13 members, if each lane for which `is_loaded` holds gets 1 MB per second.
    fn measure_excused_s(is_loaded: impl Fn(LaneId) -> bool) -> u64 {
        let lanes = (0..13).map(ReplicaId::from_index).flat_map(LaneId::both_of);
        let (mut wait, parameters) =
            (BulkWait::new(lanes.map(LaneTip::empty).collect()), Parameters::default());
        let is_excused = |elapsed_ms: &u64| {
            wait.record_block(&parameters, |lane| if is_loaded(lane) { 1_000 * elapsed_ms } else { 0 })
        };
        let block_times_ms = (0..10_000_000).step_by(parameters.block_interval_ms as usize);
        block_times_ms.take_while(is_excused).last().unwrap() / 1_000
    }

    #[test]
    fn each_lane_excuses_a_finite_wait() {
        let is_hostile = |lane: LaneId| lane.get_owner().to_index() < 4;
        assert_eq!(measure_excused_s(|_| false), 9);
        assert_eq!(measure_excused_s(|lane| !lane.is_bulk()), 239);
        assert_eq!(measure_excused_s(|lane| !lane.is_bulk() || is_hostile(lane)), 912);
    }
}
