//! Batches that their owners say the leader omits.
//!
//! Each member verifies that the batches are the next ones of their lane, hands them to the leader, and suspects a
//! leader that still omits any of them. The leader prefers them to whatever the owner sent it directly. They travel as
//! one chain of about a batch's size, so that a leader which orders nothing else still orders that much per interval.
//!
//! Invariant: an honest leader can always propose a chain that an honest member hands to it, or has proposed or holds a
//! chain that reaches its sequence. So a hostile owner cannot get an honest leader suspected. Only the last signature
//! of a chain is verified, so the leader orders it whole.
//!
//! An owner whose batches do not reach the leader also sends those after the chain, and the fragments of its large
//! messages, each to one member. That member only forwards it, and suspects nobody.
//! Memory: one chain of the main lane per member.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_consensus::{Context, Orderer};
use stockade_gossip::CheckPurpose;
use stockade_types::{
    BATCH_CHARGE_BYTES, Batch, Channel, Instant, LaneId, LaneTip, MAX_BATCH_BODY_BYTES, MAX_MEMBERS,
    ReplicaId, encode, is_bug_planted,
};

use crate::{tuning::*, wire::Gossip};

/// The charge of a correct owner's largest batch, which fits every lane window.
const MAX_CHAIN_BYTES: u64 = MAX_BATCH_BODY_BYTES as u64 + BATCH_CHARGE_BYTES;

/// Returns the first of `batches` that fit one chain.
pub(crate) fn select_chain<'a>(
    batches: impl IntoIterator<Item = &'a Arc<Batch>>,
) -> impl Iterator<Item = &'a Arc<Batch>> {
    let mut charged_bytes = 0;
    batches.into_iter().take_while(move |batch| {
        charged_bytes += batch.charge_bytes;
        charged_bytes <= MAX_CHAIN_BYTES
    })
}

/// Returns the content of an overdue frame: a `Vec<Bytes>` of the first of `batches` that fit, in ascending order.
pub(crate) fn encode_chain<'a>(batches: impl IntoIterator<Item = &'a Arc<Batch>>) -> Bytes {
    encode(&select_chain(batches).map(|batch| &batch.encoding).collect::<Vec<_>>()).into()
}

/// Returns the content of an overdue frame that is only forwarded. An empty element replaces the batch's ancestors.
pub(crate) fn encode_forwarded_batch(encoding: &Bytes) -> Bytes {
    encode(&vec![&Bytes::new(), encoding]).into()
}

/// Returns the time after a chain of `size_bytes` in which its owner shows no other. It bounds bytes and signatures.
pub(crate) fn get_chain_interval(size_bytes: usize) -> Duration {
    (OVERDUE_INTERVAL.mul_f64(size_bytes as f64 / MAX_CHAIN_BYTES as f64))
        .max(OVERDUE_INTERVAL / MAX_CHAINS_PER_INTERVAL)
}

#[derive(Debug)]
struct OverdueChain {
    batches: Vec<Arc<Batch>>,
    /// When the chain is next sent to the leader. `None` after the second time.
    relay_at: Option<Instant>,
    is_sent_on_link: bool,
    lacks_credit: bool,
    /// Since when the leader has had the chain, or has refused the credit for it. A new link does not restart it.
    relayed_at: Option<Instant>,
}

impl OverdueChain {
    /// Returns the batches above `tip`; none if `tip` is not on the chain.
    fn get_batches_after(&self, tip: LaneTip) -> &[Arc<Batch>] {
        let index = self.batches.iter().position(|batch| batch.to_parent_tip() == tip);
        &self.batches[index.unwrap_or(self.batches.len())..]
    }
}

#[derive(Debug)]
pub(crate) struct OverdueBatches {
    /// By owner.
    chains: BTreeMap<ReplicaId, OverdueChain>,
    /// When each owner's next chain is accepted; indexed by replica id.
    next_chain_at: [Instant; MAX_MEMBERS],
    /// The same for the next forwarded batch of its main lane, and of its bulk lane.
    next_forward_at: [[Instant; MAX_MEMBERS]; 2],
}

impl OverdueBatches {
    pub fn new() -> Self {
        let times = [Instant::default(); MAX_MEMBERS];
        Self { chains: BTreeMap::new(), next_chain_at: times, next_forward_at: [times; 2] }
    }

    /// Handles a chain from its owner or, at the leader, from any member. Nothing is blamable, because the sender may
    /// be in another view or epoch. Returns a forwarded batch that its owner has signed, for the leader to collect.
    pub fn handle_batch(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        peer: ReplicaId,
        encoding: Bytes,
    ) -> Option<Batch> {
        // Until the view has started, the leader may know other tips than this replica.
        let is_usable = orderer.has_anchor() && encoding.len() as u64 <= MAX_CHAIN_BYTES;
        let mut encodings = is_usable.then(|| borsh::from_slice::<Vec<Bytes>>(&encoding))?.ok()?;
        let last = Batch::decode_header(encodings.last()?).ok()?;
        let (now, membership, owner) = (context.now.instant, context.membership, last.lane.get_owner());
        if last.lane.is_bulk() || encodings[0].is_empty() {
            return self.forward_batch(context, orderer, gossip, (peer, last.lane), encodings.pop()?);
        }
        self.drop_proposed_batches(context, orderer);
        let proposed = orderer.get_proposed_tip(last.lane);
        let held = self.chains.get(&owner).and_then(|chain| chain.batches.last());
        let is_leader = orderer.get_leader(membership) == context.id;
        let is_expected = last.sequence > held.map_or(proposed.sequence, |batch| batch.header.sequence)
            && (context.peers.members - context.limited_members).contains(owner)
            && membership
                .epoch
                .get_member(owner)
                .is_some_and(|member| member.incarnation == last.incarnation)
            && (is_leader
                || (peer == owner && held.is_none() && now >= self.next_chain_at[owner.to_index()]));
        let purpose = if is_leader { CheckPurpose::Relay } else { CheckPurpose::Evidence };
        if !is_expected || !gossip.charge_signature_checks(now, peer, purpose, CHECKS_PER_CHAIN) {
            return None;
        }
        let (mut tip, mut batches) = (proposed, Vec::new());
        for encoding in encodings {
            let batch = Batch::decode(membership.group_id, encoding).ok()?;
            if batch.to_parent_tip() == tip && batch.header.incarnation == last.incarnation {
                tip = batch.to_tip();
                batches.push(Arc::new(batch));
            }
        }
        let charged_bytes = tip.offset - proposed.offset;
        if charged_bytes <= MAX_CHAIN_BYTES
            && batches.last().is_some_and(|batch| batch.header == last && batch.verify_signature(membership))
        {
            let rank =
                membership.members.iter().filter(|&member| member < context.id).count() + owner.to_index();
            let member_count = membership.thresholds.member_count;
            let share =
                (rank % member_count * encoding.len()) as f64 / (member_count * MAX_BATCH_BODY_BYTES) as f64;
            let relay_at = Some(now + OVERDUE_INTERVAL.mul_f64(share));
            self.next_chain_at[owner.to_index()] =
                now + get_chain_interval(encoding.len()).mul_f64(ENFORCED_CHAIN_INTERVAL_SHARE);
            self.chains.insert(
                owner,
                OverdueChain {
                    batches,
                    relay_at,
                    is_sent_on_link: false,
                    lacks_credit: false,
                    relayed_at: None,
                },
            );
        }
        None
    }

    /// Forwards a batch from its owner to the leader. The leader verifies it, since it blames the owner for a forgery.
    fn forward_batch(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        (peer, lane): (ReplicaId, LaneId),
        encoding: Bytes,
    ) -> Option<Batch> {
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        let owner = lane.get_owner();
        (context.peers.members - context.limited_members).contains(owner).then_some(())?;
        if leader == context.id {
            gossip.charge_signature_checks(now, peer, CheckPurpose::Relay, CHECKS_PER_CHAIN).then_some(())?;
            let batch = Batch::decode(context.membership.group_id, encoding).ok()?;
            return batch.verify_signature(context.membership).then_some(batch);
        }
        let next_forward_at = &mut self.next_forward_at[usize::from(lane.is_bulk())];
        if peer == owner && now >= next_forward_at[owner.to_index()] {
            // The owners share one rate, so `f` of them cannot load the leader through every member.
            let owner_count = 1 + next_forward_at.iter().filter(|&&due_at| due_at > now).count();
            next_forward_at[owner.to_index()] =
                now + OVERDUE_INTERVAL.mul_f64(ENFORCED_CHAIN_INTERVAL_SHARE * owner_count as f64);
            if gossip.charge_signature_checks(now, context.id, CheckPurpose::Relay, 2 * CHECKS_PER_CHAIN) {
                gossip.send_batch(leader, Channel::Batch, &encode_forwarded_batch(&encoding), true);
            }
        }
        None
    }

    fn drop_proposed_batches(&mut self, context: &Context, orderer: &Orderer) {
        self.chains.retain(|&owner, chain| {
            let proposed = orderer.get_proposed_tip(LaneId::main_of(owner));
            // A correct leader makes limited lanes wait.
            (context.peers.members - context.limited_members).contains(owner)
                && !chain.get_batches_after(proposed).is_empty()
        });
    }

    /// Hands the due chains to the leader. Returns when it was handed the oldest one that it still omits.
    pub fn relay_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
    ) -> Option<Instant> {
        self.drop_proposed_batches(context, orderer);
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        let mut due_chains: Vec<_> = self
            .chains
            .values_mut()
            .filter(|chain| leader != context.id && chain.relay_at.is_some_and(|due_at| due_at <= now))
            .collect();
        due_chains.sort_by_key(|chain| chain.relay_at);
        for chain in due_chains {
            // This replica may be the only one that holds the chain, so a lost relay is repeated on a stream.
            let is_repeated = chain.is_sent_on_link;
            let channel = if is_repeated { Channel::Batch } else { Channel::Protected };
            let encoding = encode_chain(&chain.batches);
            chain.lacks_credit = !gossip.has_batch_credit(leader, &encoding);
            // The leader drops a chain beyond this replica's quota, so relays take at most half of an equal quota.
            if chain.lacks_credit {
                // A correct leader grants more credit with its next status.
                chain.relayed_at.get_or_insert(now + context.timing.round_trip + OVERDUE_INTERVAL);
            } else if gossip.charge_signature_checks(
                now,
                context.id,
                CheckPurpose::Relay,
                2 * CHECKS_PER_CHAIN,
            ) && gossip.send_batch(leader, channel, &encoding, true)
            {
                chain.relayed_at = Some(chain.relayed_at.map_or(now, |relayed_at| relayed_at.min(now)));
                chain.is_sent_on_link = true;
                chain.relay_at = (!is_repeated).then_some(now + OVERDUE_INTERVAL);
            }
        }
        self.chains
            .values()
            .filter_map(|chain| chain.relayed_at)
            .min()
            .filter(|_| !is_bug_planted("omission_not_suspected"))
    }

    /// Returns the batches that extend `tip`.
    pub fn get_chain(&self, tip: LaneTip) -> &[Arc<Batch>] {
        self.chains.get(&tip.lane.get_owner()).map_or(&[], |chain| chain.get_batches_after(tip))
    }

    /// Returns whether a relay waits for credit. The own batches must then leave it, or the leader would be suspected.
    pub fn is_waiting_for_credit(&self) -> bool {
        self.chains.values().any(|chain| chain.lacks_credit)
    }

    /// Call it when the link to the leader changes, which may have lost a relay.
    pub fn repeat_relays(&mut self, now: Instant) {
        for chain in self.chains.values_mut().filter(|chain| chain.is_sent_on_link) {
            chain.is_sent_on_link = false;
            chain.relay_at = Some(now);
        }
    }

    /// Call it when the leader changes.
    pub fn clear_batches(&mut self) {
        self.chains.clear();
    }
}
