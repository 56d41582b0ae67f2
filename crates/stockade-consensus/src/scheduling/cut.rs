//! Chooses the batches of a block: the guaranteed ones, then the other main lanes' in equal shares, then the bulk lanes'.
//!
//! Invariants:
//! - Beyond their guarantees, the waiting main lanes get equal bytes over time (start-time fair queueing).
//! - A body holds at most its budget and one batch of each kind, and the excess is taken from the next budgets. A large
//!   message therefore travels with several blocks, and the last of them orders it.
//!
//! Memory: O(lanes).

use std::{cmp::Reverse, collections::BinaryHeap};

use stockade_types::{LaneId, LaneTip, MAX_LANES, MAX_MEMBERS, MemberSet, Parameters, ReplicaId};

use super::{
    Allocation,
    budget::{BlockConditions, BlockPlanner},
    bulk::{BulkBudget, BulkScheduler},
    lane_queue::LaneQueue,
};
use crate::get_hard_backlog_limit;

/// What a block does for one [`LaneQueue`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LaneChoice {
    /// The indexes of the batches that travel with the block.
    pub carried: std::ops::Range<usize>,
    /// The block orders this many batches.
    pub ordered_count: usize,
}

/// The parts of a block for the main lanes beyond their guarantees; see [`super::budget::BlockBudget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Share {
    Relief,
    Spare,
}

/// The fair queue of one [`Share`].
#[derive(Clone, Copy, Debug)]
struct FairQueue {
    virtual_time: u64,
    /// The virtual time at which each member's last scheduled bytes end.
    finish_times: [u64; MAX_MEMBERS],
}

#[derive(Debug)]
pub(crate) struct CutScheduler {
    planner: BlockPlanner,
    /// Indexed by [`Share`].
    fair_queues: [FairQueue; 2],
    /// What the main lanes have carried beyond their budgets.
    excess_bytes: u64,
    bulk_scheduler: BulkScheduler,
    /// Each lane's newest batch that has travelled.
    carried_tips: [Option<LaneTip>; MAX_LANES],
}

impl Default for CutScheduler {
    fn default() -> Self {
        Self {
            planner: BlockPlanner::default(),
            fair_queues: [FairQueue { virtual_time: 0, finish_times: [0; _] }; _],
            excess_bytes: 0,
            bulk_scheduler: BulkScheduler::default(),
            carried_tips: [None; MAX_LANES],
        }
    }
}

/// The choices for one block, and the space that they leave.
pub(super) struct Cut<'a> {
    pub queues: &'a [LaneQueue],
    pub choices: Vec<LaneChoice>,
    free_backlog_bytes: u64,
    /// The part of that which is left to the guarantees of the next blocks.
    pub reserved_bytes: u64,
}

impl Cut<'_> {
    /// Orders the first `count` batches of the queue at `index`, if the capacity's backlog has `reserved_bytes` to spare.
    pub fn try_order(&mut self, index: usize, count: usize, reserved_bytes: u64) -> bool {
        let (queue, choice) = (&self.queues[index], &mut self.choices[index]);
        let added_bytes = queue.get_bytes(count) - queue.get_bytes(choice.ordered_count);
        let is_within_backlog = added_bytes + reserved_bytes <= self.free_backlog_bytes;
        if is_within_backlog {
            self.free_backlog_bytes -= added_bytes;
            (choice.carried.end, choice.ordered_count) = (choice.carried.end.max(count), count);
        }
        is_within_backlog
    }

    fn get_carried_bytes(&self) -> u64 {
        let get_bytes = |(queue, choice): (&LaneQueue, &LaneChoice)| {
            queue.get_bytes(choice.carried.end) - queue.get_bytes(choice.carried.start)
        };
        self.queues.iter().zip(&self.choices).map(get_bytes).sum()
    }
}

impl CutScheduler {
    /// See [`BlockPlanner::get_limit`].
    pub fn get_limit(&self, allocation: &Allocation, parameters: &Parameters) -> u64 {
        self.planner.get_limit(allocation, parameters)
    }

    /// Records that the last choices for `owner`'s lanes did not travel.
    pub fn discard_choices(&mut self, owner: ReplicaId) {
        LaneId::both_of(owner).iter().for_each(|lane| self.carried_tips[lane.to_index()] = None);
    }

    /// Returns whether a block has carried a part of the first message of `queue`.
    pub fn is_travelling(&self, queue: &LaneQueue) -> bool {
        let carried_tip = self.carried_tips[queue.previous.lane.to_index()];
        queue.batches.iter().any(|batch| Some(batch.to_tip()) == carried_tip)
    }

    /// Returns one choice per queue.
    pub fn choose_batches(&mut self, queues: &[LaneQueue], conditions: &BlockConditions) -> Vec<LaneChoice> {
        self.planner.saved_bytes -= self.bulk_scheduler.repay_loan(self.planner.saved_bytes);
        let kept_bulk_rate = self.bulk_scheduler.get_kept_rate(conditions.allocation);
        let budget = self.planner.plan_block(queues, kept_bulk_rate, conditions);
        let mut cut = self.start_cut(queues, conditions);
        for (index, &count) in budget.guaranteed_counts.iter().enumerate() {
            cut.try_order(index, count, 0);
        }
        let guaranteed_bytes = cut.get_carried_bytes();
        let members = conditions.membership.members;
        let unused_bytes =
            self.share_bytes(&mut cut, Share::Relief, budget.relieved_members, budget.spare_bytes);
        let unused_bytes = self.share_bytes(&mut cut, Share::Spare, members, unused_bytes);
        let main_bytes = cut.get_carried_bytes();
        let advance_bytes = if unused_bytes > 0 { budget.advance_bytes } else { 0 };
        let bulk_budget = BulkBudget {
            base_bytes: budget.bulk_bytes,
            total_bytes: budget.bulk_bytes + unused_bytes + advance_bytes,
            is_main_lane_waiting: unused_bytes == 0,
            has_honest_backlog: unused_bytes == 0 && !budget.relieved_members.is_empty(),
            max_bytes: budget.max_loan_bytes,
            window_bytes: budget.window_bytes,
        };
        let spent_bytes = self.bulk_scheduler.choose_fragments(&mut cut, bulk_budget, conditions);
        // A loan has a window of its own, so that it delays no main lane.
        let bulk_bytes = (cut.get_carried_bytes() - main_bytes).min(bulk_budget.total_bytes);
        self.planner
            .record_carried_bytes(main_bytes - guaranteed_bytes + bulk_bytes, main_bytes + spent_bytes);
        for (queue, choice) in queues.iter().zip(&cut.choices) {
            self.planner.record_ordered_bytes(queue.previous.lane, queue.get_bytes(choice.ordered_count));
            self.carried_tips[queue.previous.lane.to_index()] =
                choice.carried.end.checked_sub(1).map(|index| queue.batches[index].to_tip());
        }
        cut.choices
    }

    /// Returns a cut that carries nothing, and whose choices start after the batches that have travelled.
    fn start_cut<'a>(&self, queues: &'a [LaneQueue], conditions: &BlockConditions) -> Cut<'a> {
        let create_choice = |queue: &LaneQueue| {
            let tip = self.carried_tips[queue.previous.lane.to_index()];
            let count = queue
                .batches
                .iter()
                .position(|batch| Some(batch.to_tip()) == tip)
                .map_or(0, |index| index + 1);
            LaneChoice { carried: count..count, ordered_count: 0 }
        };
        let choices: Vec<_> = queues.iter().map(create_choice).collect();
        let parameters = &conditions.membership.epoch.parameters;
        Cut {
            free_backlog_bytes: get_hard_backlog_limit(parameters).saturating_sub(conditions.backlog_bytes),
            reserved_bytes: 2 * parameters.capacity_bytes_per_s * parameters.block_interval_ms / 1_000,
            queues,
            choices,
        }
    }

    /// Divides `budget_bytes` among the main lanes of `members`, and returns the bytes that they do not need.
    fn share_bytes(&mut self, cut: &mut Cut, share: Share, members: MemberSet, budget_bytes: u64) -> u64 {
        let FairQueue { mut virtual_time, mut finish_times } = self.fair_queues[share as usize];
        let mut used_bytes = self.excess_bytes;
        let lanes = cut.queues.iter().map(|queue| queue.previous.lane).enumerate();
        let mut turns: BinaryHeap<_> = lanes
            .filter(|(_, lane)| !lane.is_bulk() && members.contains(lane.get_owner()))
            .map(|(index, lane)| {
                Reverse((finish_times[lane.get_owner().to_index()].max(virtual_time), index))
            })
            .collect();
        while let Some(Reverse((start_time, index))) = turns.pop().filter(|_| used_bytes < budget_bytes) {
            let (queue, count) = (&cut.queues[index], cut.choices[index].ordered_count);
            let next_count = queue.round_up(count + 1);
            if next_count == count || !cut.try_order(index, next_count, cut.reserved_bytes) {
                continue;
            }
            let added_bytes = queue.get_bytes(next_count) - queue.get_bytes(count);
            used_bytes += added_bytes;
            virtual_time = start_time;
            finish_times[queue.previous.lane.get_owner().to_index()] = start_time + added_bytes;
            turns.push(Reverse((start_time + added_bytes, index)));
        }
        self.fair_queues[share as usize] = FairQueue { virtual_time, finish_times };
        self.excess_bytes = used_bytes.saturating_sub(budget_bytes);
        budget_bytes.saturating_sub(used_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stockade_types::{Instant, MAX_PAYLOAD_BYTES, Message, Parameters, testing::TestGroup};

    use super::*;
    use crate::LaneWriter;

    /// Every other lane always has its next message. The largest one arrives after 10 blocks.
    #[test]
    fn smaller_messages_do_not_overtake_the_largest_one_for_ever() {
        const INTERVAL: Duration = Duration::from_millis(40);
        let group = TestGroup::with_parameters(
            40,
            Parameters { capacity_bytes_per_s: 4_500_000, ..Default::default() },
        );
        let (membership, group_id) = (&group.membership, group.membership.group_id);
        let create_queue = |index: usize| {
            let tips = LaneId::both_of(ReplicaId::from_index(index)).map(LaneTip::empty);
            let payload =
                vec![0; if index == 39 { MAX_PAYLOAD_BYTES } else { 150_000 + 61_000 * (index % 7) }];
            let mut writer = LaneWriter::new(group_id, group.keys[index].clone(), 0, 0, tips);
            writer.queue_message(Message::new(group_id, b"", 0, &payload).unwrap());
            LaneQueue::new(tips[1], writer.seal_fragments(tips[1]).unwrap(), false)
        };
        let queues: Vec<_> = (0..40).map(create_queue).collect();
        let (mut scheduler, allocation) = (CutScheduler::default(), &Allocation::new(membership));
        let is_ordered = (0..500).any(|height| {
            let conditions = BlockConditions {
                host_share: None,
                now: Instant(0) + INTERVAL * height,
                interval: INTERVAL,
                base_interval: INTERVAL,
                window: 2 * INTERVAL,
                unfinalized_count: 0,
                backlog_bytes: 0,
                allocation,
                membership,
            };
            let choices = scheduler.choose_batches(&queues[..if height < 10 { 39 } else { 40 }], &conditions);
            for (index, _) in choices.iter().enumerate().filter(|(_, choice)| choice.ordered_count > 0) {
                scheduler.discard_choices(ReplicaId::from_index(index));
            }
            choices.get(39).is_some_and(|choice| choice.ordered_count > 0)
        });
        assert!(is_ordered, "the largest message was not ordered within 500 blocks");
    }
}
