//! Batches that their owners say the leader omits.
//!
//! Each member verifies that the batches are the next ones of their lane, hands them to the leader, and suspects a
//! leader that still omits any of them. The leader prefers them to whatever the owner sent it directly. They travel as
//! one chain of about a batch's size, so that a leader which orders nothing else still orders that much per interval.
//!
//! A member first offers its chain by the last sequence. It sends the batches if the leader requests them, or keeps
//! proposing without an answer. Chains within a small quota are sent in place of the offer, which saves a round trip.
//!
//! Invariants:
//! - A member's timer starts only when it has sent the batches, or the leader has stated that it holds them.
//! - An honest leader can always propose a chain that an honest member sends it, or has proposed or holds a chain that
//!   reaches its sequence. So a hostile owner cannot get an honest leader suspected. Only the last signature of a chain
//!   is verified, so the leader orders it whole.
//!
//! An owner whose batches do not reach the leader also sends those after the chain, and the fragments of its large
//! messages, each to one member. That member only forwards it, and suspects nobody.
//! Memory: one chain of the main lane per member.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_consensus::{Context, Orderer};
use stockade_gossip::{CheckPurpose, LaneCollector, TokenBucket};
use stockade_types::{
    BATCH_CHARGE_BYTES, Batch, Channel, Instant, LaneId, LaneTip, MAX_BATCH_BODY_BYTES, MAX_MEMBERS,
    ReplicaId, encode, is_bug_planted,
};

use crate::{
    overdue_offers::{LaneHoldings, OverdueOffers},
    tuning::*,
    wire::{Control, Gossip, OverdueAnswer},
};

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

fn count_encoded_bytes(batches: &[Arc<Batch>]) -> usize {
    batches.iter().map(|batch| batch.encoding.len()).sum()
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

/// Returns the time within which a running leader answers an offer, or gets the chain that it has requested.
fn get_answer_timeout(context: &Context, leader: ReplicaId) -> Duration {
    let round_trip = context.timing.round_trip.max(context.get_round_trip(leader));
    // The round trip of statuses includes the leader's queue. The leader controls both of its round trips.
    let limit = context.timing.round_trip + OVERDUE_INTERVAL / 2;
    round_trip.max(context.peers[leader].status_round_trip).min(limit) + 2 * OFFER_ANSWER_INTERVAL
}

/// What a member does next with a chain, once that is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RelayStep {
    Offer,
    /// The next proposal shows that the leader has had the offer. Time alone does not, because the leader may be slow.
    AwaitOfferReceipt,
    /// The next proposal shows that the leader has had the time to get the chain from another member.
    AwaitAnswer,
    Send,
    /// This replica may be the only one that holds the chain, so an unacknowledged one is repeated on a stream.
    Repeat,
    Done,
}

#[derive(Debug)]
struct OverdueChain {
    batches: Vec<Arc<Batch>>,
    step: RelayStep,
    due_at: Instant,
    lacks_credit: bool,
    /// Since when the leader has had the chain, or has refused the credit for it. A new link does not restart it.
    relayed_at: Option<Instant>,
}

impl OverdueChain {
    fn get_last_sequence(&self) -> u64 {
        self.batches.last().map_or(0, |batch| batch.header.sequence)
    }

    fn start_timer(&mut self, now: Instant) {
        self.relayed_at = Some(self.relayed_at.map_or(now, |relayed_at| relayed_at.min(now)));
    }

    /// Takes the step [`RelayStep::Send`] or [`RelayStep::Repeat`], if the credit and the quota allow it.
    fn send_batches(&mut self, context: &Context, gossip: &mut Gossip, leader: ReplicaId) {
        let (now, encoding) = (context.now.instant, encode_chain(&self.batches));
        let (channel, next_step) = match self.step {
            RelayStep::Repeat => (Channel::Batch, RelayStep::Done),
            _ => (Channel::Protected, RelayStep::Repeat),
        };
        self.lacks_credit = !gossip.has_batch_credit(leader, &encoding);
        // The leader drops a chain beyond this replica's quota, so relays take at most half of an equal quota.
        if self.lacks_credit {
            // A correct leader grants more credit with its next status.
            self.relayed_at.get_or_insert(now + context.timing.round_trip + OVERDUE_INTERVAL);
        } else if gossip.charge_signature_checks(now, context.id, CheckPurpose::Relay, 2 * CHECKS_PER_CHAIN)
            && gossip.send_batch(leader, channel, &encoding, true)
        {
            self.start_timer(now);
            (self.step, self.due_at) = (next_step, now + OVERDUE_INTERVAL);
        }
    }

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
    /// When each owner's next chain is accepted, or taken from the leader's collector; indexed by replica id.
    next_chain_at: [Instant; MAX_MEMBERS],
    /// The same for the next forwarded batch of its main lane, and of its bulk lane.
    next_forward_at: [[Instant; MAX_MEMBERS]; 2],
    /// The bytes of the chains that are sent without an offer.
    unoffered_bytes: TokenBucket,
    offers: OverdueOffers,
}

impl OverdueBatches {
    pub fn new() -> Self {
        let times = [Instant::default(); MAX_MEMBERS];
        Self {
            chains: BTreeMap::new(),
            next_chain_at: times,
            next_forward_at: [times; 2],
            unoffered_bytes: TokenBucket::new(UNOFFERED_BYTES_PER_S, UNOFFERED_BYTES_PER_S),
            offers: OverdueOffers::default(),
        }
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
        if peer != owner {
            // The answer cancels the repetition.
            self.handle_offer(context, orderer, peer, (owner, last.sequence));
        }
        let proposed = orderer.get_proposed_tip(last.lane);
        let is_leader = orderer.get_leader(membership) == context.id;
        let is_expected = last.sequence > self.get_held_sequence(orderer, owner)
            && (context.peers.members - context.limited_members).contains(owner)
            && membership
                .epoch
                .get_member(owner)
                .is_some_and(|member| member.incarnation == last.incarnation)
            && (is_leader
                || (peer == owner
                    && !self.chains.contains_key(&owner)
                    && now >= self.next_chain_at[owner.to_index()]));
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
            self.insert_chain(now, owner, batches, OVERDUE_INTERVAL.mul_f64(share));
        }
        None
    }

    /// Stores a verified chain, which a member that does not lead offers after `delay`.
    fn insert_chain(&mut self, now: Instant, owner: ReplicaId, batches: Vec<Arc<Batch>>, delay: Duration) {
        self.next_chain_at[owner.to_index()] =
            now + get_chain_interval(count_encoded_bytes(&batches)).mul_f64(ENFORCED_CHAIN_INTERVAL_SHARE);
        let (step, due_at) = (RelayStep::Offer, now + delay);
        self.chains
            .insert(owner, OverdueChain { batches, step, due_at, lacks_credit: false, relayed_at: None });
    }

    /// At the leader, records that `peer` holds a chain of `owner` up to `sequence`. The claim is not verified.
    pub fn handle_offer(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        peer: ReplicaId,
        (owner, sequence): (ReplicaId, u64),
    ) {
        if orderer.get_leader(context.membership) == context.id
            && context.peers.members.contains(peer)
            && (context.peers.members - context.limited_members).contains(owner)
        {
            self.offers.record_offer(peer, owner, sequence);
        }
    }

    /// Handles an answer from the leader of the current view.
    pub fn handle_answer(&mut self, now: Instant, answer: &OverdueAnswer) {
        for (owner, chain) in &mut self.chains {
            if answer.held.iter().any(|held| held.0 == *owner && held.1 >= chain.get_last_sequence()) {
                chain.start_timer(now);
                (chain.step, chain.lacks_credit) = (RelayStep::Done, false);
            } else if answer.requested.contains(*owner)
                && matches!(chain.step, RelayStep::AwaitOfferReceipt | RelayStep::AwaitAnswer)
            {
                (chain.step, chain.due_at) = (RelayStep::Send, now);
            }
        }
    }

    /// Call it for each new block.
    pub fn record_proposal(&mut self, context: &Context, orderer: &Orderer, collector: &LaneCollector) {
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        if leader == context.id {
            return self.adopt_collected_chains(context, orderer, collector);
        }
        for chain in self.chains.values_mut().filter(|chain| chain.due_at <= now) {
            if chain.step == RelayStep::AwaitOfferReceipt {
                (chain.step, chain.due_at) =
                    (RelayStep::AwaitAnswer, now + get_answer_timeout(context, leader));
            } else if chain.step == RelayStep::AwaitAnswer {
                chain.step = RelayStep::Send;
            }
        }
    }

    /// Takes the offered chains from the batches that the leader's last block has left waiting.
    ///
    /// The next block orders nothing else of such a lane, and an offer can be false. So the chain is the longest one,
    /// and follows the previous one no sooner than an owner's would.
    fn adopt_collected_chains(&mut self, context: &Context, orderer: &Orderer, collector: &LaneCollector) {
        let now = context.now.instant;
        self.drop_proposed_batches(context, orderer);
        for (owner, offered_sequence) in self.offers.record_proposal() {
            let held_sequence = self.get_held_sequence(orderer, owner);
            if offered_sequence <= held_sequence || now < self.next_chain_at[owner.to_index()] {
                continue;
            }
            let proposed = orderer.get_proposed_tip(LaneId::main_of(owner));
            let batches: Vec<_> = select_chain(collector.get_chain(proposed)).cloned().collect();
            if batches.last().is_some_and(|batch| {
                batch.header.sequence > held_sequence && batch.verify_signature(context.membership)
            }) {
                self.insert_chain(now, owner, batches, Duration::ZERO);
            }
        }
    }

    /// Returns the end of `owner`'s chain, or its proposed sequence. Call [`Self::drop_proposed_batches`] first.
    fn get_held_sequence(&self, orderer: &Orderer, owner: ReplicaId) -> u64 {
        let proposed_sequence = orderer.get_proposed_tip(LaneId::main_of(owner)).sequence;
        self.chains.get(&owner).map_or(proposed_sequence, OverdueChain::get_last_sequence)
    }

    /// At the leader, sends the due answers to offers. After a lost answer, the member sends its chain.
    pub fn answer_offers(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        collector: &mut LaneCollector,
    ) {
        self.drop_proposed_batches(context, orderer);
        let mut offers = std::mem::take(&mut self.offers);
        let answers = offers.take_answers(context, |owner| {
            let proposed = orderer.get_proposed_tip(LaneId::main_of(owner));
            LaneHoldings {
                proposed_sequence: proposed.sequence,
                held_sequence: self.get_held_sequence(orderer, owner),
                collected_sequence: collector.acknowledge_batches(proposed),
            }
        });
        self.offers = offers;
        let (epoch, view) = (context.membership.epoch.number, orderer.get_view());
        for (peer, answer) in answers {
            let body = Control::OverdueAnswer { epoch, view, answer };
            gossip.send_control(context.now.instant, peer, Channel::Control, &body);
        }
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
        // Another member may not excuse the same owners, so the leader keeps their chains.
        let excused_members = orderer.service_shares.get_excused_members();
        let is_leader = orderer.get_leader(context.membership) == context.id;
        self.chains.retain(|&owner, chain| {
            let proposed = orderer.get_proposed_tip(LaneId::main_of(owner));
            // A correct leader makes limited lanes wait.
            (context.peers.members - context.limited_members).contains(owner)
                && (is_leader || !excused_members.contains(owner))
                && !chain.get_batches_after(proposed).is_empty()
        });
    }

    /// Offers or sends the due chains to the leader. Returns when it was handed the oldest one that it still omits.
    pub fn relay_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
    ) -> Option<Instant> {
        self.drop_proposed_batches(context, orderer);
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        let is_due = |chain: &OverdueChain| {
            chain.due_at <= now
                && matches!(chain.step, RelayStep::Offer | RelayStep::Send | RelayStep::Repeat)
        };
        let mut due_chains: Vec<_> =
            self.chains.iter_mut().filter(|(_, chain)| leader != context.id && is_due(chain)).collect();
        due_chains.sort_by_key(|(_, chain)| chain.due_at);
        let mut offers = Vec::new();
        for (&owner, chain) in due_chains {
            if chain.step == RelayStep::Offer {
                if !self.unoffered_bytes.try_consume(now, count_encoded_bytes(&chain.batches) as u64) {
                    offers.push((owner, chain.get_last_sequence()));
                    (chain.step, chain.due_at) =
                        (RelayStep::AwaitOfferReceipt, now + get_answer_timeout(context, leader));
                    continue;
                }
                chain.step = RelayStep::Send;
            }
            chain.send_batches(context, gossip, leader);
        }
        if !offers.is_empty() {
            // An offer for which the leader has granted no credit remains unanswered.
            gossip.send_control(now, leader, Channel::Control, &Control::OverdueOffer(offers));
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

    /// Call it when the link to the leader changes, which may have lost a relay, or restarted without its chains.
    pub fn repeat_relays(&mut self, now: Instant) {
        let is_relayed =
            |chain: &&mut OverdueChain| matches!(chain.step, RelayStep::Repeat | RelayStep::Done);
        for chain in self.chains.values_mut().filter(is_relayed) {
            (chain.step, chain.due_at) = (RelayStep::Send, now);
        }
    }

    /// Call it when the leader changes.
    pub fn clear_batches(&mut self) {
        self.chains.clear();
        self.offers = OverdueOffers::default();
    }
}
