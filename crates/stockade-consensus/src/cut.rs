//! Chooses the batches of a block, dividing its budget max-min fairly among lanes.
//!
//! Invariants:
//! - A lane's light bytes, which the [`Budget`] sets, are never delayed by other lanes. The rest get equal bytes over
//!   time (start-time fair queueing).
//! - A body holds at most the budget and one batch, and the excess is taken from the next budgets. A large message
//!   therefore travels with several blocks, and the last of them orders it.
//! - A large message that lacks space accumulates it. The capacity's backlog drains until the message fits, and younger
//!   messages leave the oldest one space to travel.
//!
//! Memory: O(lanes).

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
};

use stockade_types::{Batch, LaneId, LaneTip, MAX_LANES, Membership, ReplicaId};

use crate::{
    budget::{Allowance, BlockTiming, Budget},
    get_hard_backlog_limit,
    tuning::*,
};

/// The batches that a block could order for one lane.
#[derive(Debug)]
pub(crate) struct LaneQueue {
    pub previous: LaneTip,
    /// The chain above `previous`, within one window. It ends at a message boundary.
    pub batches: Vec<Arc<Batch>>,
    /// The batches are scheduled like a single one, and are not larger than one.
    pub is_indivisible: bool,
    /// The counts of batches that a block may order, in ascending order. An owner can split a message into thousands
    /// of fragments, so a turn must not scan them.
    boundaries: Vec<usize>,
}

impl LaneQueue {
    pub fn new(previous: LaneTip, batches: Vec<Arc<Batch>>, is_indivisible: bool) -> Self {
        let is_boundary =
            |&count: &usize| count == 0 || (!is_indivisible && batches[count - 1].is_message_boundary());
        Self {
            previous,
            boundaries: (0..batches.len()).filter(is_boundary).collect(),
            batches,
            is_indivisible,
        }
    }

    /// Returns the charged bytes of the first `count` batches.
    fn get_bytes(&self, count: usize) -> u64 {
        count.checked_sub(1).map_or(0, |index| self.batches[index].header.offset - self.previous.offset)
    }

    /// Returns the least count from `count` on that ends at a message boundary.
    fn round_up(&self, count: usize) -> usize {
        let index = self.boundaries.partition_point(|&boundary| boundary < count);
        self.boundaries.get(index).map_or(self.batches.len(), |&boundary| boundary.min(self.batches.len()))
    }
}

/// What a block does for one [`LaneQueue`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LaneChoice {
    /// The indexes of the batches that travel with the block.
    pub carried: std::ops::Range<usize>,
    /// The block orders this many batches.
    pub ordered_count: usize,
}

#[derive(Debug)]
pub(crate) struct CutScheduler {
    /// The virtual time at which each lane's last scheduled bytes end.
    finish_times: [u64; MAX_LANES],
    virtual_time: u64,
    /// Each lane's newest batch that has travelled.
    carried_tips: [Option<LaneTip>; MAX_LANES],
    excess_bytes: u64,
    /// The tip before a large message that did not fit the capacity's backlog.
    awaiting_backlog_space: Option<LaneTip>,
    /// The tips before the messages that did not fit [`MAX_ADVANCE_BYTES`], oldest first; at most one per lane.
    awaiting_advance_space: VecDeque<LaneTip>,
}

impl Default for CutScheduler {
    fn default() -> Self {
        Self {
            finish_times: [0; MAX_LANES],
            virtual_time: 0,
            carried_tips: [None; MAX_LANES],
            excess_bytes: 0,
            awaiting_backlog_space: None,
            awaiting_advance_space: VecDeque::new(),
        }
    }
}

impl CutScheduler {
    /// Records that the last choices for `owner`'s lanes did not travel.
    pub fn discard_choices(&mut self, owner: ReplicaId) {
        LaneId::both_of(owner).iter().for_each(|lane| self.carried_tips[lane.to_index()] = None);
    }

    /// Returns one choice per queue. `backlog_bytes` is the level of the capacity's leaky bucket before the block.
    pub fn choose_batches(
        &mut self,
        queues: &[LaneQueue],
        budget: &mut Budget,
        timing: BlockTiming,
        backlog_bytes: u64,
        membership: &Membership,
    ) -> Vec<LaneChoice> {
        let parameters = &membership.epoch.parameters;
        let mut choices: Vec<_> = queues.iter().map(|queue| self.create_empty_choice(queue)).collect();
        let get_demand = |(queue, choice): (&LaneQueue, &LaneChoice)| {
            (queue.previous.lane, queue.get_bytes(queue.batches.len()) - queue.get_bytes(choice.carried.end))
        };
        let demands: Vec<_> = queues.iter().zip(&choices).map(get_demand).collect();
        let find_queue = |tip: LaneTip| queues.iter().position(|queue| queue.previous == tip);
        self.awaiting_backlog_space.take_if(|tip| find_queue(*tip).is_none());
        self.awaiting_advance_space
            .retain(|&tip| find_queue(tip).is_some_and(|index| choices[index].carried.end == 0));
        let oldest_index = self.awaiting_advance_space.front().and_then(|&tip| find_queue(tip));
        budget.drains_backlog = self.awaiting_backlog_space.is_some();
        let Allowance { total_bytes: budget_bytes, light_bytes } =
            budget.plan_block(&demands, timing, membership);
        let mut advance_bytes: u64 = queues
            .iter()
            .zip(&choices)
            .map(|(queue, choice)| queue.get_bytes(queue.round_up(choice.carried.end)))
            .sum();
        let mut free_backlog_bytes = get_hard_backlog_limit(parameters).saturating_sub(backlog_bytes);
        // Heavy lanes leave space for the light lanes of this block and the next.
        let reserved_bytes = 2 * parameters.capacity_bytes_per_s * parameters.block_interval_ms / 1_000;
        let mut used_bytes = self.excess_bytes;

        // Turns are taken in ascending order: a lane's light bytes first, then by virtual start time.
        let create_turn = |index: usize, choice: &LaneChoice, start_time: u64| {
            let (queue, next_count) = (&queues[index], queues[index].round_up(choice.carried.end + 1));
            let is_heavy =
                queue.get_bytes(next_count) - queue.get_bytes(choice.carried.start) > light_bytes[index];
            Reverse((is_heavy, start_time, index))
        };
        let get_start_time =
            |queue: &LaneQueue| self.finish_times[queue.previous.lane.to_index()].max(self.virtual_time);
        let mut turns: BinaryHeap<_> = (0..queues.len())
            .map(|index| create_turn(index, &choices[index], get_start_time(&queues[index])))
            .collect();
        while let Some(Reverse((is_heavy, start_time, index))) = turns.pop() {
            let oldest_bytes = oldest_index
                .filter(|&oldest| oldest != index && choices[oldest].carried.end == 0)
                .map_or(0, |oldest| queues[oldest].get_bytes(queues[oldest].round_up(1)));
            let (queue, choice) = (&queues[index], &mut choices[index]);
            let (first, message_end) = (choice.carried.end, queue.round_up(choice.ordered_count + 1));
            let message_bytes = queue.get_bytes(message_end) - queue.get_bytes(choice.ordered_count);
            let uncarried_bytes = queue.get_bytes(message_end).saturating_sub(queue.get_bytes(first));
            let is_spent = is_heavy && used_bytes >= budget_bytes;
            if choice.ordered_count == queue.batches.len() || (is_spent && uncarried_bytes > 0) {
                continue;
            }
            let is_single_batch = queue.is_indivisible || message_end <= first + 1;
            if !is_heavy || is_single_batch || used_bytes + uncarried_bytes <= budget_bytes {
                if message_bytes + if is_heavy || first > choice.ordered_count { reserved_bytes } else { 0 }
                    > free_backlog_bytes
                {
                    if queue.previous.lane.is_bulk() && choice.ordered_count == 0 {
                        self.awaiting_backlog_space.get_or_insert(queue.previous);
                    }
                    continue;
                }
                free_backlog_bytes -= message_bytes;
                (choice.carried.end, choice.ordered_count) = (first.max(message_end), message_end);
            } else if first > choice.ordered_count {
                choice.carried.end += 1;
            } else if advance_bytes + oldest_bytes + message_bytes <= MAX_ADVANCE_BYTES {
                advance_bytes += message_bytes;
                choice.carried.end += 1;
            } else {
                if first == 0 && !self.awaiting_advance_space.contains(&queue.previous) {
                    self.awaiting_advance_space.push_back(queue.previous);
                }
                continue;
            }
            let added_bytes = queue.get_bytes(choice.carried.end) - queue.get_bytes(first);
            used_bytes += added_bytes;
            // A light lane is served out of turn, so its bytes must not count against it once it becomes heavy.
            if is_heavy {
                self.virtual_time = start_time;
                self.finish_times[queue.previous.lane.to_index()] = start_time + added_bytes;
            }
            turns.push(create_turn(index, choice, start_time + if is_heavy { added_bytes } else { 0 }));
        }
        self.excess_bytes = used_bytes.saturating_sub(budget_bytes);
        self.record_choices(queues, &choices, budget, timing);
        choices
    }

    /// Returns a choice that carries nothing, and starts after the batches of `queue` that have travelled.
    fn create_empty_choice(&self, queue: &LaneQueue) -> LaneChoice {
        let tip = self.carried_tips[queue.previous.lane.to_index()];
        let count =
            queue.batches.iter().position(|batch| Some(batch.to_tip()) == tip).map_or(0, |index| index + 1);
        LaneChoice { carried: count..count, ordered_count: 0 }
    }

    /// Records which batches travel, and which lanes are left waiting.
    fn record_choices(
        &mut self,
        queues: &[LaneQueue],
        choices: &[LaneChoice],
        budget: &mut Budget,
        timing: BlockTiming,
    ) {
        for (queue, choice) in queues.iter().zip(choices) {
            if choice.ordered_count < queue.batches.len() {
                budget.record_waiting(timing.now, Some(queue.previous.lane));
            }
            self.carried_tips[queue.previous.lane.to_index()] =
                choice.carried.end.checked_sub(1).map(|index| queue.batches[index].to_tip());
        }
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
        let (mut scheduler, mut budget) = (CutScheduler::default(), Budget::default());
        let is_ordered = (0..500).any(|height| {
            let now = Instant(0) + INTERVAL * height;
            let timing = BlockTiming {
                now,
                interval: INTERVAL,
                base_interval: INTERVAL,
                pipeline_age: Duration::ZERO,
            };
            let waiting = &queues[..if height < 10 { 39 } else { 40 }];
            let choices = scheduler.choose_batches(waiting, &mut budget, timing, 0, membership);
            for (index, _) in choices.iter().enumerate().filter(|(_, choice)| choice.ordered_count > 0) {
                scheduler.discard_choices(ReplicaId::from_index(index));
            }
            choices.get(39).is_some_and(|choice| choice.ordered_count > 0)
        });
        assert!(is_ordered, "the largest message was not ordered within 500 blocks");
    }
}
