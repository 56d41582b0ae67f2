//! Divides the services' time among the members, max-min fairly by their numbers of messages.
//!
//! Each replica charges the final messages to their entry replicas, in one [`ServiceQueue`] for each of the
//! [`GroupCapacities`]. What follows depends on a member's wait in those, as a multiple of the longest wait:
//!
//! | Wait | Capacity | Effect |
//! |---|---|---|
//! | 1, or up to 1.5 for light clients | guaranteed | The member refuses messages |
//! | [`EXCUSED_WAIT`] | guaranteed | No member suspects a leader that omits its lanes |
//! | [`HELD_WAIT`] | enforced | A correct leader omits its lanes |
//! | [`TOLERATED_WAIT`] | tolerated | No member prepares a block with them, and all suspect a leader that keeps ordering single ones |
//!
//! Invariants:
//! - A member within an equal share of the rate has no wait, whatever the others send. What it leaves goes to them.
//! - The wait of an omitted member falls until the omission is not excused, so a leader cannot lower any member's rate.
//!
//! Memory: four values per replica id.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use stockade_types::{
    Batch, BatchKind, FinalBlock, Instant, MAX_BATCH_BODY_BYTES, MIN_MESSAGE_CHARGE_BYTES, MemberSet,
    ReplicaId,
};

use super::{
    LaneQueue, ServiceCapacity, ServiceEstimate, ServiceStatement,
    service_capacity::{EstimateCorrector, GroupCapacities},
    service_queue::ServiceQueue,
};
use crate::{Context, Peer, pipeline::PipelineBlock, tuning::PROGRESS_TIMEOUT};

/// The gaps between these cover that the members learn of blocks and capacities at different times.
const EXCUSED_WAIT: f64 = 1.25;
const HELD_WAIT: f64 = 1.75;
const TOLERATED_WAIT: f64 = 2.25;
const RATE_DURATION: Duration = Duration::from_millis(500);
/// A correct owner's batch has at most this many messages.
const MAX_BATCH_MESSAGES: usize = MAX_BATCH_BODY_BYTES / MIN_MESSAGE_CHARGE_BYTES as usize;

fn count_messages(batch: &Batch) -> usize {
    batch.messages.len() + usize::from(batch.header.kind == BatchKind::LastFragment)
}

fn add_batches<'a>(queue: &ServiceQueue, batches: impl Iterator<Item = &'a Batch>) -> ServiceQueue {
    let mut queue = queue.clone();
    batches.for_each(|batch| queue.add_messages(batch.header.lane.get_owner(), count_messages(batch)));
    queue
}

/// Returns each ordered lane's owner and number of messages, which is an upper bound while the body is missing.
fn list_lane_counts(block: &PipelineBlock) -> impl Iterator<Item = (ReplicaId, usize)> {
    block.ranges.iter().map(|range| {
        let lane = range.tip.lane;
        let count = match &block.body {
            Ok(batches) => batches
                .iter()
                .filter(|batch| batch.header.lane == lane)
                .map(|batch| count_messages(batch))
                .sum(),
            Err(_) if lane.is_bulk() => (range.tip.sequence - range.previous_sequence) as usize,
            Err(_) => (range.stated_bytes / MIN_MESSAGE_CHARGE_BYTES) as usize,
        };
        (lane.get_owner(), count)
    })
}

/// The replica's own use of the guaranteed capacity.
#[derive(Clone, Copy, Debug)]
pub struct OwnServiceShare {
    pub capacity: ServiceCapacity,
    /// Its final messages that wait for the services, and the number of them that has the longest wait.
    pub waiting_count: f64,
    pub max_count: f64,
    /// The rate at which its messages have recently become final.
    pub messages_per_s: f64,
}

/// A member's wait beyond [`TOLERATED_WAIT`].
#[derive(Clone, Copy, Debug)]
struct Excess {
    since: Instant,
    /// The proposed height when a correct leader had certainly seen it.
    base_height: Option<u64>,
    /// The epoch and view of the newest later block with the member's messages, and their number in that view.
    ordered: ((u64, u64), usize),
}

#[derive(Debug, Default)]
pub struct ServiceShares {
    own_estimate: ServiceEstimate,
    corrector: EstimateCorrector,
    statement: ServiceStatement,
    guaranteed: ServiceQueue,
    enforced: ServiceQueue,
    tolerated: ServiceQueue,
    /// The highest tolerated capacity in the current and the previous reaction time, and the start of the current one.
    recent_tolerated: ([ServiceCapacity; 2], Instant),
    updated_at: Instant,
    max_own_count: f64,
    /// The own final messages, which decay with [`RATE_DURATION`].
    recent_own_count: f64,
    excused_members: MemberSet,
    excesses: BTreeMap<ReplicaId, Excess>,
}

impl ServiceShares {
    pub fn set_own_estimate(&mut self, estimate: ServiceEstimate) {
        self.own_estimate = estimate;
    }

    /// Returns `None` in a group without services.
    pub fn get_statement(&self) -> Option<ServiceStatement> {
        self.statement.is_limited().then_some(self.statement)
    }

    /// Returns the members whose lanes a correct leader may omit.
    pub fn get_excused_members(&self) -> MemberSet {
        self.excused_members
    }

    /// Returns whether the leader of `view` in `epoch` has kept ordering a member's messages beyond its share. It may
    /// complete one large message.
    pub(crate) fn is_exceeded_in_view(&self, epoch: u64, view: u64) -> bool {
        self.excesses.values().any(|excess| excess.ordered.0 == (epoch, view) && excess.ordered.1 > 1)
    }

    /// Returns `None` without a limit.
    pub fn get_own_share(&self, id: ReplicaId) -> Option<OwnServiceShare> {
        self.guaranteed.capacity.is_limited().then(|| OwnServiceShare {
            capacity: self.guaranteed.capacity,
            waiting_count: self.guaranteed.get_count(id),
            max_count: self.max_own_count,
            messages_per_s: self.recent_own_count / RATE_DURATION.as_secs_f64(),
        })
    }

    fn has_limit(&self) -> bool {
        [&self.guaranteed, &self.enforced, &self.tolerated].iter().any(|queue| queue.capacity.is_limited())
    }

    /// Call it for each block that has just become final in the group.
    pub fn record_final_block(&mut self, id: ReplicaId, block: &FinalBlock) {
        if !self.has_limit() {
            return;
        }
        let view = (block.header.epoch, block.header.view);
        for messages in block.messages.chunk_by(|first, second| first.batch_index == second.batch_index) {
            let Some(owner) = block.get_message_lane(&messages[0]).map(|lane| lane.get_owner()) else {
                continue;
            };
            for queue in [&mut self.guaranteed, &mut self.enforced, &mut self.tolerated] {
                queue.add_messages(owner, messages.len());
            }
            self.recent_own_count += if owner == id { messages.len() as f64 } else { 0.0 };
            if let Some(Excess { base_height: Some(base_height), ordered, .. }) =
                self.excesses.get_mut(&owner)
                && block.header.height > *base_height
            {
                *ordered = (view, messages.len() + if ordered.0 == view { ordered.1 } else { 0 });
            }
        }
    }

    /// Call it on each tick, with the batches of the blocks up to `proposed_height` that are not final.
    pub(crate) fn update_shares<'a>(
        &mut self,
        context: &Context,
        proposed_height: u64,
        unfinalized_batches: impl Iterator<Item = &'a Batch>,
    ) {
        let (now, thresholds) = (context.now.instant, context.membership.thresholds);
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let statements: Vec<_> =
            context.peers.iter().filter_map(|peer| peer.get_service_statement(now)).collect();
        if statements.is_empty()
            && self.excused_members.is_empty()
            && !self.own_estimate.capacity.is_limited()
            && !self.statement.is_limited()
            && !self.has_limit()
        {
            return;
        }
        let estimate = self.corrector.correct_estimate(self.own_estimate, &statements, thresholds);
        self.statement = ServiceStatement::derive(estimate, &statements, thresholds);
        let is_present = |peer: &&Peer| {
            (peer.is_responsive(now) && peer.position.is_voter)
                || peer.get_service_statement(now).is_some_and(|statement| statement.group.is_limited())
        };
        let absent_count =
            thresholds.member_count.saturating_sub(1 + context.peers.iter().filter(is_present).count());
        let GroupCapacities { guaranteed, enforced, tolerated } =
            GroupCapacities::derive(self.statement, &statements, absent_count, thresholds);
        for (queue, capacity) in [
            (&mut self.guaranteed, guaranteed),
            (&mut self.enforced, enforced),
            (&mut self.tolerated, tolerated),
        ] {
            queue.capacity = capacity;
            queue.apply_messages(elapsed);
        }
        self.recent_own_count *= (-elapsed.div_duration_f64(RATE_DURATION)).exp();
        let proposed = add_batches(&self.guaranteed, unfinalized_batches);
        self.max_own_count = proposed.find_max_count(context.id);
        let select_members = |queue: &ServiceQueue, min_wait: f64| -> MemberSet {
            let members = context.membership.members.iter().filter(|&member| queue.get_count(member) > 0.0);
            members.filter(|&member| queue.get_relative_wait(member, 0) > min_wait).collect()
        };
        self.statement.excused_members = select_members(&proposed, EXCUSED_WAIT);
        // A replica that has restarted or lagged has counted too few messages.
        let is_excused_by_peers = |&member: &ReplicaId| {
            statements.iter().filter(|statement| statement.excused_members.contains(member)).count()
                >= thresholds.one_honest
        };
        self.excused_members = self.statement.excused_members
            | context.membership.members.iter().filter(is_excused_by_peers).collect();
        let exceeding_members = select_members(&self.tolerated, TOLERATED_WAIT);
        let reaction_time = PROGRESS_TIMEOUT + 2 * context.timing.round_trip;
        self.record_excesses(now, exceeding_members, reaction_time, proposed_height);
        let ([current, previous], started_at) = self.recent_tolerated;
        self.recent_tolerated = match now - started_at < reaction_time {
            true => ([current.max(tolerated), previous], started_at),
            false => ([tolerated, current], now),
        };
    }

    /// Returns how many of the unfinalized `blocks` precede the first one, from `first_index` on, that a correct leader
    /// cannot have proposed at any capacity that it may still assume. Each wait falls, so every block passes in the end.
    pub(crate) fn count_tolerated_blocks(
        &self,
        blocks: &VecDeque<PipelineBlock>,
        first_index: usize,
    ) -> usize {
        let [current, previous] = self.recent_tolerated.0;
        let capacity = current.max(previous);
        if !capacity.is_limited() || first_index >= blocks.len() {
            return blocks.len();
        }
        let mut queue = self.tolerated.clone();
        queue.capacity = capacity;
        for (index, block) in blocks.iter().enumerate() {
            // A correct leader completes a large message, and a lane's last batch can exceed the share.
            let is_excessive = |(owner, count): (ReplicaId, usize)| {
                count > 1
                    && queue.get_relative_wait(owner, count.saturating_sub(MAX_BATCH_MESSAGES))
                        > TOLERATED_WAIT
            };
            if index >= first_index && list_lane_counts(block).any(is_excessive) {
                return index;
            }
            list_lane_counts(block).for_each(|(owner, count)| queue.add_messages(owner, count));
        }
        blocks.len()
    }

    /// A falling capacity raises a wait without any fault of the leader, which has `reaction_time` to learn of it.
    fn record_excesses(
        &mut self,
        now: Instant,
        members: MemberSet,
        reaction_time: Duration,
        proposed_height: u64,
    ) {
        self.excesses.retain(|&member, _| members.contains(member));
        for member in members.iter() {
            let excess = self.excesses.entry(member).or_insert(Excess {
                since: now,
                base_height: None,
                ordered: ((0, 0), 0),
            });
            if now - excess.since >= reaction_time {
                excess.base_height.get_or_insert(proposed_height);
            }
        }
    }

    /// Removes the batches beyond their owners' shares from `queues`, and the queues that become empty. A lane's first
    /// messages do not wait for what the same block may order from other lanes, nor once they have begun to travel.
    pub(crate) fn truncate_queues<'a>(
        &self,
        queues: &mut Vec<LaneQueue>,
        unfinalized_batches: impl Iterator<Item = &'a Batch>,
        is_travelling: impl Fn(&LaneQueue) -> bool,
    ) {
        if !self.enforced.capacity.is_limited() {
            return;
        }
        let proposed = add_batches(&self.enforced, unfinalized_batches);
        let mut planned = proposed.clone();
        queues.retain_mut(|queue| {
            let (owner, mut kept_count, mut is_first) = (queue.previous.lane.get_owner(), 0, true);
            while kept_count < queue.batches.len() {
                let end = queue.round_up(kept_count + 1);
                let count = queue.batches[kept_count..end].iter().map(|batch| count_messages(batch)).sum();
                // A correct owner's batch is ordered even if it exceeds the share by itself.
                let wait = (if is_first { &proposed } else { &planned })
                    .get_relative_wait(owner, if count > MAX_BATCH_MESSAGES { count } else { 0 });
                if count > 0 && wait > HELD_WAIT && !(kept_count == 0 && is_travelling(queue)) {
                    break;
                }
                planned.add_messages(owner, count);
                (kept_count, is_first) = (end, is_first && count == 0);
            }
            queue.batches.truncate(kept_count);
            kept_count > 0
        });
    }
}
