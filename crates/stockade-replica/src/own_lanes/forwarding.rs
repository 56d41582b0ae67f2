//! Sends the batches of the replica's own lanes to the leader, directly or through other members.
//!
//! Invariant: a published batch is kept until it is final.
//! Memory: the bounds of the lane senders.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use stockade_consensus::{Context, LaneWait, Orderer};
use stockade_gossip::LaneSender;
use stockade_types::{Batch, Channel, Instant, LaneId, LaneTip};

use super::{get_normal_wait, has_leader_link};
use crate::{
    cadence::get_tolerance,
    outbox::Synced,
    overdue::{encode_chain, encode_forwarded_batch, get_chain_interval, select_chain},
    tuning::*,
    wire::Gossip,
};

/// The progress of one lane's batches through relays.
#[derive(Debug, Default)]
struct RelayCursor {
    /// The last batch that was sent.
    sequence: u64,
    /// The number of passes over the unproposed batches.
    pass_count: u64,
    /// When the relays accept the next batches.
    due_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct LaneForwarder {
    /// Of the main lane and of the bulk lane.
    senders: [LaneSender; 2],
    /// The main lane's proposed sequence, and when it last changed.
    advanced: (u64, Instant),
    /// When a correct leader could last have made its next batch wait.
    excused_at: Instant,
    /// Each synced batch of the main lane that is not proposed, with the time at which this leader was first sent it.
    unproposed: VecDeque<(u64, Instant)>,
    /// The members accept no further overdue batches before this time.
    next_overdue_at: Instant,
    /// The main lane's sequences from the end of an overdue chain to the last one sent to a member since. While the
    /// proposed sequence is among them, the leader orders only what the members hand to it.
    indirect_sequences: Range<u64>,
    /// Of the main lane and of the bulk lane.
    relay_cursors: [RelayCursor; 2],
}

impl LaneForwarder {
    /// Takes a batch that an earlier start has signed and synced. Call [`Self::start_view`] after the last one.
    pub(super) fn restore_batch(&mut self, batch: Arc<Batch>) {
        self.senders[usize::from(batch.header.lane.is_bulk())].push_batch(batch);
    }

    pub(super) fn publish_batch(&mut self, now: Instant, batch: &Synced<&Arc<Batch>>) {
        self.restore_batch(Arc::clone(batch));
        self.unproposed.extend((!batch.header.lane.is_bulk()).then_some((batch.header.sequence, now)));
    }

    pub(super) fn discard_batches(&mut self, lane: LaneId) {
        self.senders[usize::from(lane.is_bulk())] = LaneSender::default();
        if !lane.is_bulk() {
            self.unproposed.clear();
        }
    }

    pub(super) fn finalize_batches(&mut self, final_tips: [LaneTip; 2]) {
        self.senders
            .iter_mut()
            .zip(final_tips)
            .for_each(|(sender, tip)| sender.finalize_batches(tip.sequence));
        self.unproposed.retain(|&(sequence, _)| sequence > final_tips[0].sequence);
    }

    /// Returns the synced batches of `lane` above `tip`.
    pub fn get_batches_after(&self, tip: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        self.senders[usize::from(tip.lane.is_bulk())].get_batches_after(tip.sequence)
    }

    /// Sends the due batches to the leader, and returns when more are due.
    pub fn send_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
    ) -> Option<Instant> {
        let leader = Some(orderer.get_leader(context.membership)).filter(|&leader| leader != context.id)?;
        let interval = orderer.get_paced_interval(context);
        // The acknowledgement leaves with the leader's next status.
        let margin = 2 * get_tolerance(interval) + 2 * context.timing.processing_delay;
        let status_timeout = interval.max(context.get_leader_heartbeat()) + margin;
        // Only a status shows that a batch is lost. Without statuses the leader is slow, and a copy would add to its queue.
        let has_leader_status = context.peers[leader].has_status_within(context.now.instant, status_timeout);
        let timeout = context.get_round_trip(leader).max(context.peers[leader].status_round_trip)
            + interval
            + margin
            + if has_leader_status { Duration::ZERO } else { OVERDUE_INTERVAL };
        let send_batches = |sender: &mut LaneSender| {
            sender.send_batches(context.now.instant, timeout, |channel, batch| {
                gossip.send_batch(leader, channel, &batch.encoding, false)
            })
        };
        self.senders.iter_mut().filter_map(send_batches).min()
    }

    /// Returns a synced batch of the own `lane` that is not final.
    pub fn get_batch(&self, lane: LaneId, sequence: u64) -> Option<&Arc<Batch>> {
        self.senders[usize::from(lane.is_bulk())].get_batch(sequence)
    }

    pub fn record_acknowledgement(&mut self, now: Instant, sequences: [u64; 2]) {
        self.senders
            .iter_mut()
            .zip(sequences)
            .for_each(|(sender, sequence)| sender.record_acknowledgement(now, sequence));
    }

    /// Call it when the link to the leader changes. The leader can cause that, so it restarts no timer.
    pub fn resend_batches(&mut self) {
        self.senders.iter_mut().for_each(LaneSender::restart_sending);
    }

    /// Call it when the leader changes.
    pub(super) fn start_view(&mut self, now: Instant) {
        self.resend_batches();
        self.indirect_sequences = 0..0;
        self.unproposed =
            self.senders[0].get_batches_after(0).map(|batch| (batch.header.sequence, now)).collect();
    }

    /// Call it for each new block. If the leader keeps omitting the main lane, shows its next batches to all members.
    pub(super) fn record_proposed_block(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        lane_wait: LaneWait,
    ) {
        if !has_leader_link(context, orderer) && context.now.instant >= self.relay_cursors[1].due_at {
            self.send_batches_to_relays(context, orderer, gossip, LaneId::bulk_of(context.id));
        }
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        let tip = orderer.get_proposed_tip(LaneId::main_of(context.id));
        let (sequence, interval) = (tip.sequence, orderer.get_paced_interval(context));
        let normal_wait = get_normal_wait(context, orderer);
        self.unproposed.retain(|&(published_sequence, _)| published_sequence > sequence);
        if sequence != self.advanced.0 {
            self.advanced = (sequence, now);
        }
        if lane_wait == LaneWait::Excused {
            self.excused_at = now;
        }
        // A lane that advances is being served, unless it falls far behind while blocks have capacity. While they have none,
        // showing batches to all members would add to the load.
        let is_overdue = |&(_, published_at): &(u64, Instant)| {
            let (age, idle_time) = (now - published_at, now - self.advanced.1);
            age >= normal_wait
                && match lane_wait {
                    LaneWait::None => idle_time >= 2 * interval || age >= normal_wait + OVERDUE_INTERVAL,
                    LaneWait::Owed | LaneWait::Excused => {
                        age.min(now - self.excused_at) >= 2 * OVERDUE_INTERVAL
                    }
                }
        };
        if leader != context.id
            && now >= self.next_overdue_at
            && self.unproposed.front().is_some_and(is_overdue)
        {
            self.show_overdue_chain(context, gossip, sequence);
        }
        if lane_wait != LaneWait::None && has_leader_link(context, orderer) {
            // A correct leader can hold the further batches, and make them wait.
            self.indirect_sequences = 0..0;
        }
    }

    /// Sends the main lane's batches after the proposed `sequence` to all members.
    fn show_overdue_chain(&mut self, context: &Context, gossip: &mut Gossip, sequence: u64) {
        let now = context.now.instant;
        // The members relay one batch sooner than a chain, which is needed only if the leader yields and then omits again.
        let is_repeated =
            now < self.next_overdue_at + 2 * OVERDUE_INTERVAL && self.next_overdue_at > Instant::default();
        let max_count = if is_repeated { usize::MAX } else { 1 };
        let batches: Vec<_> =
            select_chain(self.senders[0].get_batches_after(sequence)).take(max_count).collect();
        let last_sequence = batches.last().map_or(sequence, |batch| batch.header.sequence);
        let (chain, cursor) = (encode_chain(batches), &mut self.relay_cursors[0]);
        if sequence >= self.indirect_sequences.end {
            self.indirect_sequences.start = last_sequence;
            *cursor = RelayCursor { due_at: now + OVERDUE_INTERVAL, ..RelayCursor::default() };
        }
        self.indirect_sequences.end = self.indirect_sequences.end.max(last_sequence + 1);
        cursor.sequence = cursor.sequence.max(last_sequence);
        self.next_overdue_at = now + get_chain_interval(chain.len());
        context
            .peers
            .members
            .iter()
            .for_each(|peer| _ = gossip.send_batch(peer, Channel::Batch, &chain, true));
    }

    /// Sends the main lane's backlog through the members, while the leader orders only what they hand to it. Such a
    /// leader can be idle, so this does not wait for its blocks.
    pub fn relay_backlog(&mut self, context: &Context, orderer: &Orderer, gossip: &mut Gossip) {
        let (now, tip) = (context.now.instant, orderer.get_proposed_tip(LaneId::main_of(context.id)));
        let is_old = |&(_, published_at): &(u64, Instant)| {
            now - published_at >= get_normal_wait(context, orderer) + OVERDUE_INTERVAL
        };
        if !(self.indirect_sequences.contains(&tip.sequence) && self.unproposed.front().is_some_and(is_old)) {
            return;
        }
        if now >= self.next_overdue_at {
            self.show_overdue_chain(context, gossip, tip.sequence);
        }
        // A leader that holds the lane's next batch needs no copies of the further ones. Without a link it may have
        // evicted what it acknowledged.
        let is_next_batch_held =
            self.senders[0].get_acknowledged_sequence() > tip.sequence && has_leader_link(context, orderer);
        if now >= self.relay_cursors[0].due_at && !is_next_batch_held {
            self.send_batches_to_relays(context, orderer, gossip, tip.lane);
            self.indirect_sequences.end = self.indirect_sequences.end.max(self.relay_cursors[0].sequence + 1);
        }
    }

    /// Sends each other member one unproposed batch of `lane` for the leader. No acknowledgement arrives, so the
    /// batches are repeated, in each pass through other relays.
    fn send_batches_to_relays(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        lane: LaneId,
    ) {
        let proposed_sequence = orderer.get_proposed_tip(lane).sequence;
        let index = usize::from(lane.is_bulk());
        let (sender, cursor) = (&self.senders[index], &mut self.relay_cursors[index]);
        let mut first_sequence = cursor.sequence.max(proposed_sequence) + 1;
        if sender.get_batch(first_sequence).is_none() {
            (first_sequence, cursor.pass_count) = (proposed_sequence + 1, cursor.pass_count + 1);
        }
        let relays: Vec<_> = context
            .select_responsive_members()
            .without(orderer.get_leader(context.membership))
            .iter()
            .collect();
        for batch in sender.get_batches_after(first_sequence - 1).take(relays.len()) {
            cursor.sequence = batch.header.sequence;
            cursor.due_at = context.now.instant + OVERDUE_INTERVAL;
            let relay = relays[(cursor.sequence + cursor.pass_count) as usize % relays.len()];
            gossip.send_batch(relay, Channel::Bulk, &encode_forwarded_batch(&batch.encoding), true);
        }
    }
}
