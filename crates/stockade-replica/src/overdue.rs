//! Batches that their owners say the leader omits.
//!
//! Each member verifies that the batch is the next one of its lane, hands it to the leader, and suspects a leader that
//! still omits it. The leader prefers such a batch to whatever the owner sent it directly.
//!
//! Invariant: an honest leader can always propose a batch that an honest member hands to it, or has already proposed
//! that sequence. So a hostile owner cannot get an honest leader suspected.
//! Memory: one batch of the main lane per member.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stockade_consensus::{Context, Orderer};
use stockade_gossip::CheckPurpose;
use stockade_types::{Batch, Channel, Instant, LaneTip, MAX_BATCH_BODY_BYTES, MAX_MEMBERS, ReplicaId};

use crate::{tuning::OVERDUE_INTERVAL, wire::Gossip};

/// Hashing the batch costs about as much as this many signature checks.
const CHECKS_PER_BATCH: usize = 4;

#[derive(Debug)]
struct OverdueBatch {
    batch: Arc<Batch>,
    relay_at: Instant,
    relayed_at: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct OverdueBatches {
    /// By owner.
    batches: BTreeMap<ReplicaId, OverdueBatch>,
    /// When each owner's next batch is accepted; indexed by replica id.
    next_batch_at: [Instant; MAX_MEMBERS],
}

impl OverdueBatches {
    pub fn new() -> Self {
        Self { batches: BTreeMap::new(), next_batch_at: [Instant::default(); MAX_MEMBERS] }
    }

    /// Handles a batch from its owner or, at the leader, from any member. Nothing is blamable, because the sender may
    /// be in another view or epoch.
    pub fn handle_batch(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        peer: ReplicaId,
        encoding: Bytes,
    ) {
        let Ok(header) = Batch::decode_header(&encoding) else { return };
        let (now, membership, owner) = (context.now.instant, context.membership, header.lane.get_owner());
        let proposed = orderer.get_proposed_tip(header.lane);
        self.drop_proposed_batches(context, orderer);
        let is_expected = !header.lane.is_bulk()
            && (header.sequence, header.parent) == (proposed.sequence + 1, proposed.digest)
            && context.peers.members.contains(owner)
            && membership
                .epoch
                .get_member(owner)
                .is_some_and(|member| member.incarnation == header.incarnation)
            && !self.batches.contains_key(&owner)
            && (orderer.get_leader(membership) == context.id
                || (peer == owner && now >= self.next_batch_at[owner.to_index()]));
        if is_expected
            && gossip.charge_signature_checks(now, peer, CheckPurpose::Evidence, CHECKS_PER_BATCH)
            && let Ok(batch) = Batch::decode(membership.group_id, encoding)
            && batch.to_parent_tip() == proposed
            && batch.verify_signature(membership)
        {
            let rank =
                membership.members.iter().filter(|&member| member < context.id).count() + owner.to_index();
            let member_count = membership.thresholds.member_count;
            let share = (rank % member_count * batch.encoding.len()) as f64
                / (member_count * MAX_BATCH_BODY_BYTES) as f64;
            let relay_at = now + OVERDUE_INTERVAL.mul_f64(share);
            self.next_batch_at[owner.to_index()] = now + OVERDUE_INTERVAL * 3 / 4;
            self.batches.insert(owner, OverdueBatch { batch: Arc::new(batch), relay_at, relayed_at: None });
        }
    }

    fn drop_proposed_batches(&mut self, context: &Context, orderer: &Orderer) {
        self.batches.retain(|&owner, overdue| {
            context.peers.members.contains(owner)
                && overdue.batch.to_parent_tip() == orderer.get_proposed_tip(overdue.batch.header.lane)
        });
    }

    /// Hands the due batches to the leader. Returns when it was handed the oldest one that it still omits.
    pub fn relay_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
    ) -> Option<Instant> {
        self.drop_proposed_batches(context, orderer);
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        for overdue in self
            .batches
            .values_mut()
            .filter(|overdue| overdue.relayed_at.is_none() && now >= overdue.relay_at)
        {
            overdue.relayed_at =
                gossip.send_batch(leader, Channel::Protected, &overdue.batch.encoding, true).then_some(now);
        }
        self.batches.values().filter_map(|overdue| overdue.relayed_at).min()
    }

    /// Returns the batch that extends `tip`.
    pub fn get_batch(&self, tip: LaneTip) -> Option<&Arc<Batch>> {
        self.batches
            .get(&tip.lane.get_owner())
            .map(|overdue| &overdue.batch)
            .filter(|batch| batch.to_parent_tip() == tip)
    }

    /// Call it when the leader, or the link to it, changes.
    pub fn clear_batches(&mut self) {
        self.batches.clear();
    }
}
