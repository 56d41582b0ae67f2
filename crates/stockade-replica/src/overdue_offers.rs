//! The leader's answers to the members that offer it overdue chains.
//!
//! Invariant: the leader requests no chain that it holds, and one copy of any other per round trip, unless an earlier
//! request has failed. It sends no request while it does not run, so a slow leader gets no more copies than a fast one.
//! Memory: one sequence per pair of members.

use std::collections::BTreeMap;

use stockade_consensus::Context;
use stockade_types::{Instant, ReplicaId};

use crate::{tuning::OFFER_ANSWER_INTERVAL, wire::OverdueAnswer};

/// The sequences up to which the leader has one owner's main lane.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneHoldings {
    pub proposed_sequence: u64,
    /// With the verified overdue chain.
    pub held_sequence: u64,
    /// With the unverified batches from the owner.
    pub collected_sequence: u64,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    last_sequence: u64,
    /// Whether a proposal has followed the offer. The collected batches then were no substitute for the chain.
    has_missed_proposal: bool,
}

/// The offers of one owner's chains.
#[derive(Debug, Default)]
struct LaneOffers {
    /// By sender.
    unanswered: BTreeMap<ReplicaId, Offer>,
    request: Option<ChainRequest>,
}

#[derive(Clone, Copy, Debug)]
struct ChainRequest {
    member: ReplicaId,
    last_sequence: u64,
    expires_at: Instant,
}

/// The number of expired requests of each member in this view.
type FailureCounts = BTreeMap<ReplicaId, u64>;

impl LaneOffers {
    /// Removes the offer whose chain is requested next, and returns its sender. The member with the fewest failures
    /// goes first, and does not wait for one with more, so that offers which are not honored delay few chains.
    fn take_request(
        &mut self,
        context: &Context,
        holdings: LaneHoldings,
        failure_counts: &mut FailureCounts,
    ) -> Option<ReplicaId> {
        let now = context.now.instant;
        self.request.take_if(|request| request.last_sequence <= holdings.held_sequence);
        if let Some(expired) = self.request.take_if(|request| request.expires_at <= now) {
            *failure_counts.entry(expired.member).or_default() += 1;
        }
        let get_failure_count = |member| failure_counts.get(&member).copied().unwrap_or(0);
        let (&member, &Offer { last_sequence, .. }) = (self.unanswered.iter())
            .filter(|(_, offer)| {
                offer.has_missed_proposal || offer.last_sequence > holdings.collected_sequence
            })
            .min_by_key(|(member, _)| get_failure_count(**member))?;
        if self.request.is_some_and(|request| get_failure_count(request.member) <= get_failure_count(member))
        {
            return None;
        }
        self.unanswered.remove(&member);
        let expires_at = now + context.timing.round_trip + OFFER_ANSWER_INTERVAL;
        self.request = Some(ChainRequest { member, last_sequence, expires_at });
        Some(member)
    }
}

#[derive(Debug, Default)]
pub(crate) struct OverdueOffers {
    /// By owner.
    lanes: BTreeMap<ReplicaId, LaneOffers>,
    failure_counts: FailureCounts,
    next_answer_at: Instant,
}

impl OverdueOffers {
    pub fn record_offer(&mut self, member: ReplicaId, owner: ReplicaId, last_sequence: u64) {
        let offer = Offer { last_sequence, has_missed_proposal: false };
        self.lanes.entry(owner).or_default().unanswered.insert(member, offer);
    }

    /// Call it for each own proposal. Returns each owner whose chain is offered, with the highest offered sequence.
    pub fn record_proposal(&mut self) -> Vec<(ReplicaId, u64)> {
        let find_highest_offer = |(&owner, offers): (&ReplicaId, &mut LaneOffers)| {
            offers.unanswered.values_mut().for_each(|offer| offer.has_missed_proposal = true);
            Some((owner, offers.unanswered.values().map(|offer| offer.last_sequence).max()?))
        };
        self.lanes.iter_mut().filter_map(find_highest_offer).collect()
    }

    /// Returns the due answers by receiver, and forgets their offers. An offer of proposed batches needs no answer.
    pub fn take_answers(
        &mut self,
        context: &Context,
        mut get_holdings: impl FnMut(ReplicaId) -> LaneHoldings,
    ) -> BTreeMap<ReplicaId, OverdueAnswer> {
        let mut answers = BTreeMap::<ReplicaId, OverdueAnswer>::new();
        if context.now.instant < self.next_answer_at {
            return answers;
        }
        for (&owner, offers) in self.lanes.iter_mut().filter(|(_, offers)| !offers.unanswered.is_empty()) {
            let holdings = get_holdings(owner);
            offers.unanswered.retain(|&member, offer| {
                if (holdings.proposed_sequence + 1..=holdings.held_sequence).contains(&offer.last_sequence) {
                    answers.entry(member).or_default().held.push((owner, holdings.held_sequence));
                }
                offer.last_sequence > holdings.held_sequence
            });
            if let Some(member) = offers.take_request(context, holdings, &mut self.failure_counts) {
                answers.entry(member).or_default().requested.insert(owner);
            }
        }
        if !answers.is_empty() {
            self.next_answer_at = context.now.instant + OFFER_ANSWER_INTERVAL;
        }
        answers
    }
}
