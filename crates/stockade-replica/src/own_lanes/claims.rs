//! Keeps the members from sealing further copies of a large message that waits in one member's lane.
//!
//! A member *claims* its sealed large messages while one of them is late. Another member then holds its own copy unsealed,
//! and answers from the claimant's copy once that is final.
//!
//! Invariant: claims delay a message by at most [`MAX_CLAIMED_WAIT`], and only while the blocks carry large messages. Nobody
//! can verify a claim, so the message is then sealed like any other.
//! Rationale: a sealed copy uses capacity even if another lane saves it first, and clients retry when capacity is short.
//! Memory: [`MAX_CLAIMED_IDS`] ids per member.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use stockade_consensus::{Context, Orderer};
use stockade_types::{BULK_WINDOW_BYTES, Digest, Instant, LaneId, MAX_INLINE_MESSAGE_BYTES, ReplicaId};

use crate::tuning::*;

/// The large messages that fit a bulk window.
const MAX_CLAIMED_IDS: usize = BULK_WINDOW_BYTES as usize / MAX_INLINE_MESSAGE_BYTES;
/// A claim is repeated twice within this time, so those of a member that fails or loses the leader end soon.
const CLAIM_LIFETIME: Duration = LEADER_LINK_TIMEOUT;
/// Leaves a message time to be sealed behind the lane's earlier ones before it is withdrawn.
const MAX_CLAIMED_WAIT: Duration = MAX_DEFERRAL.saturating_sub(CLAIM_LIFETIME);

#[derive(Debug, Default)]
pub(crate) struct Claims {
    /// Each member's newest claim, and when it ends.
    by_member: BTreeMap<ReplicaId, (BTreeSet<Digest>, Instant)>,
    /// Whether claims counted at the last tick.
    is_active: bool,
    next_claim_at: Instant,
}

/// Returns whether a further copy would compete with other large messages. A leader stores no travelling fragments.
fn is_bulk_rate_used(context: &Context, orderer: &Orderer) -> bool {
    let get_rate = |member| context.allocation.get_ordered_rate(LaneId::bulk_of(member));
    orderer.has_travelling_fragments()
        || orderer.get_leader(context.membership) == context.id
        || context.membership.members.iter().map(get_rate).sum::<u64>()
            > context.allocation.get_bulk_rate() / 2
}

impl Claims {
    /// A correct member claims no more than [`MAX_CLAIMED_IDS`], so further ids are ignored.
    pub fn record_claim(&mut self, now: Instant, member: ReplicaId, ids: &[Digest]) {
        self.by_member
            .insert(member, (ids.iter().take(MAX_CLAIMED_IDS).copied().collect(), now + CLAIM_LIFETIME));
    }

    /// Call it on each tick.
    pub(super) fn update_claims(&mut self, context: &Context, orderer: &Orderer) {
        self.by_member.retain(|_, (_, ends_at)| context.now.instant < *ends_at);
        self.is_active = !self.by_member.is_empty() && is_bulk_rate_used(context, orderer);
    }

    /// Returns whether the unsealed message `id`, which is withdrawn at `deadline`, waits for another member's copy.
    pub(super) fn is_message_held(&self, now: Instant, id: Digest, deadline: Instant) -> bool {
        self.is_active
            && deadline - now > MAX_DEFERRAL - MAX_CLAIMED_WAIT
            && self.by_member.values().any(|(ids, _)| ids.contains(&id))
    }

    /// Returns whether the replica's next claim is due, and counts it as sent.
    pub(super) fn take_claim_turn(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_claim_at;
        if is_due {
            self.next_claim_at = now + CLAIM_LIFETIME / 2;
        }
        is_due
    }
}
