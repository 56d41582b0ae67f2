//! Decides when admitted messages stay unsealed, or *deferred*, because their lane is not being ordered.
//!
//! Invariants:
//! - Small messages are deferred only while the replica itself sees no progress, or delivery would skip them. Claims of peers only make that earlier.
//! - The bulk lane holds one sealed message beyond what its rate has in transit, and none beyond a late one.
//!
//! Rationale: any member can save a signed message at any later time, so only an unsealed one can be refused.
//! Memory: one entry per own batch that is not final.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::{Context, Orderer};
use stockade_types::{Instant, LaneTip};

use super::get_normal_wait;
use crate::{BusyCause, DropCause, tuning::*};

/// What the replica knows about the group at a tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupCondition {
    /// Whether a quorum of voters is responsive and not far behind.
    pub has_voting_quorum: bool,
    /// Whether the leader is about to limit all lanes, because disk space is low.
    pub is_space_low: bool,
}

/// The signed sequences of one lane that are not ordered, each with the first tick that saw it.
#[derive(Debug, Default)]
struct WaitingSequences {
    sequences: VecDeque<(u64, Instant)>,
    /// When one was last ordered.
    advanced_at: Instant,
}

impl WaitingSequences {
    /// Returns when the oldest waiting sequence was signed.
    fn update_sequences(
        &mut self,
        now: Instant,
        ordered_sequence: u64,
        signed_sequence: u64,
    ) -> Option<Instant> {
        while self.sequences.pop_front_if(|&mut (sequence, _)| sequence <= ordered_sequence).is_some() {
            self.advanced_at = now;
        }
        // A resumption can rewind the lane.
        while self.sequences.pop_back_if(|&mut (sequence, _)| sequence > signed_sequence).is_some() {}
        if signed_sequence > self.sequences.back().map_or(ordered_sequence, |&(sequence, _)| sequence) {
            self.sequences.push_back((signed_sequence, now));
        }
        self.sequences.front().map(|&(_, signed_at)| signed_at)
    }
}

#[derive(Debug, Default)]
pub(super) struct Deferral {
    /// What is not final in the main lane, and what is not proposed in the bulk lane.
    main_sequences: WaitingSequences,
    bulk_sequences: WaitingSequences,
    /// When a block last became final.
    finalized_at: Instant,
    /// Why no message is sealed.
    stall_cause: Option<DropCause>,
    is_space_low: bool,
    /// Whether a sealed large message has waited longer than normal for its proposal.
    has_waiting_large_message: bool,
    /// A large message is sealed only if at most this many bytes of its lane wait for a proposal.
    max_unproposed_bulk_bytes: u64,
}

impl Deferral {
    /// Call it after each final block.
    pub fn record_final_block(&mut self, now: Instant) {
        self.finalized_at = now;
    }

    /// Call it on each tick, with the signed tips of both lanes.
    pub fn update_state(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        [main_tip, bulk_tip]: [LaneTip; 2],
        condition: GroupCondition,
        max_unproposed_bulk_bytes: u64,
    ) {
        let (now, normal_wait) = (context.now.instant, get_normal_wait(context, orderer));
        let max_wait = 2 * normal_wait + LEADER_LINK_TIMEOUT;
        let final_sequence = orderer.get_final_tip(main_tip.lane).sequence;
        // A lane that is slow but advances keeps sealing, since stopping it would add a second delay to its messages.
        let signed_at = self.main_sequences.update_sequences(now, final_sequence, main_tip.sequence);
        let is_lane_stalled = signed_at.is_some_and(|signed_at| {
            now - signed_at.max(self.main_sequences.advanced_at) > max_wait
                || now - signed_at > 2 * normal_wait + MAX_DEFERRAL
        });
        self.stall_cause = if !condition.has_voting_quorum && now - self.finalized_at > normal_wait {
            Some(DropCause::WithdrawnWithoutQuorum)
        } else if is_lane_stalled {
            Some(DropCause::Withdrawn(BusyCause::LaneStalled))
        } else {
            // Other lanes can fill the pool while a message is deferred, and delivery would then skip it.
            let is_table_full =
                !orderer.get_ledger().has_delivery_capacity(context.id, &context.membership.epoch);
            is_table_full.then_some(DropCause::Withdrawn(BusyCause::DeduplicationTable))
        };
        let proposed_sequence = orderer.get_proposed_tip(bulk_tip.lane).sequence;
        let bulk_wait = (self.bulk_sequences.update_sequences(now, proposed_sequence, bulk_tip.sequence))
            .map_or(Duration::ZERO, |signed_at| now - signed_at);
        self.has_waiting_large_message = bulk_wait > normal_wait;
        self.max_unproposed_bulk_bytes = if bulk_wait > max_wait { 0 } else { max_unproposed_bulk_bytes };
        self.is_space_low = condition.is_space_low;
    }

    /// Returns whether the bulk lane waits for its turn, instead of being idle, on time or stalled.
    pub fn is_bulk_lane_waiting(&self) -> bool {
        self.has_waiting_large_message && self.stall_cause.is_none()
    }

    /// Returns the answer to an overdue small message, if such messages are deferred.
    pub fn get_stall_cause(&self) -> Option<DropCause> {
        self.stall_cause
    }

    /// Returns the answer to an overdue large message.
    pub fn get_bulk_cause(&self) -> DropCause {
        let cause = if self.is_space_low { BusyCause::GroupDiskSpace } else { BusyCause::BulkRate };
        self.stall_cause.unwrap_or(DropCause::Withdrawn(cause))
    }

    /// Returns whether a large message may follow `unproposed_bytes` of sealed ones.
    pub fn may_seal_large_message(&self, unproposed_bytes: u64) -> bool {
        self.stall_cause.is_none() && !self.is_space_low && unproposed_bytes <= self.max_unproposed_bulk_bytes
    }
}
