//! Repeats passes over the heights of one [`Purpose`] while any is left, and keeps the result of the last one.
//!
//! Invariant: a peer is exhausted only if it answered every request of a whole pass that obtained nothing, and neither the
//! targets nor its claims have grown since that pass began.
//! Memory: one [`Pass`], and one [`Claim`] per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{EpochChain, HeightRanges, Instant, MemberSet, ReplicaId};

use super::{
    Links,
    claim::Claim,
    disk::LocalBlocks,
    holders::Holders,
    outbox::Outbox,
    pass::{Pass, PassContext},
    wire::{BlockRequest, Purpose},
};
use crate::{
    Inventory,
    tuning::reconciler::{MAX_RETRY_DELAY, MIN_RETRY_DELAY},
};

#[derive(Debug)]
pub(super) struct Task {
    purpose: Purpose,
    links: Links,
    targets: HeightRanges,
    /// Of each linked peer.
    claims: BTreeMap<ReplicaId, Claim>,
    holders: Holders,
    pass: Option<Pass>,
    finished_at: Option<Instant>,
    /// From `finished_at` to the next pass. It doubles at each start, and anything new resets it.
    retry_delay: Duration,
    exhausted_peers: MemberSet,
    /// See [`Pass::unverifiable`].
    unverifiable: BTreeMap<ReplicaId, HeightRanges>,
}

impl Task {
    pub fn new(purpose: Purpose, links: Links) -> Self {
        let (targets, claims, holders, pass, finished_at, exhausted_peers, unverifiable) = Default::default();
        let retry_delay = MIN_RETRY_DELAY;
        Self {
            purpose,
            links,
            targets,
            claims,
            holders,
            pass,
            finished_at,
            retry_delay,
            exhausted_peers,
            unverifiable,
        }
    }

    pub fn get_targets(&self) -> &HeightRanges {
        &self.targets
    }

    pub fn is_idle(&self) -> bool {
        self.targets.is_empty() && self.pass.is_none()
    }

    /// New heights also reset the timeouts, so that they do not wait for a peer that was silent about the others.
    pub fn set_targets(&mut self, targets: HeightRanges) {
        if !targets.compute_difference(&self.targets).is_empty() {
            self.holders.reset_timeouts();
            self.retract_answers(self.claims.keys().copied().collect());
        }
        self.targets = targets;
    }

    fn retract_answers(&mut self, peers: MemberSet) {
        self.exhausted_peers = self.exhausted_peers - peers;
        self.pass.iter_mut().for_each(|pass| pass.witnesses = pass.witnesses - peers);
        self.retry_delay = MIN_RETRY_DELAY;
    }

    /// `inventories` has an entry for each linked peer.
    pub fn set_claims<'a>(&mut self, inventories: impl Iterator<Item = (ReplicaId, Option<&'a Inventory>)>) {
        let claims: BTreeMap<_, _> = inventories
            .map(|(peer, inventory)| (peer, Claim::from_inventory(inventory, &self.targets)))
            .collect();
        let has_grown = |(peer, claim): &(&ReplicaId, &Claim)| self.has_claim_grown(**peer, claim);
        let peers: MemberSet = claims.iter().filter(has_grown).map(|(&peer, _)| peer).collect();
        if !peers.is_empty() {
            self.retract_answers(peers);
        }
        self.exhausted_peers = self.exhausted_peers & claims.keys().copied().collect();
        self.claims = claims;
    }

    fn has_claim_grown(&self, peer: ReplicaId, claim: &Claim) -> bool {
        self.claims.get(&peer).is_none_or(|previous| claim.exceeds_claim(previous))
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.retract_answers(MemberSet::EMPTY.with(peer));
        self.holders.reset_member(peer);
        self.pass.iter_mut().for_each(|pass| pass.reset_member(peer));
    }

    /// `inventory` is the newest of `peer`, which may have arrived after the last [`Self::set_claims`].
    pub fn has_exhausted(&self, peer: ReplicaId, inventory: Option<&Inventory>) -> bool {
        self.targets.is_empty()
            || (self.exhausted_peers.contains(peer)
                && !self.has_claim_grown(peer, &Claim::from_inventory(inventory, &self.targets)))
    }

    pub fn get_unverifiable_ranges(&self, peer: ReplicaId) -> HeightRanges {
        self.unverifiable
            .get(&peer)
            .map(|heights| heights.compute_intersection(&self.targets))
            .unwrap_or_default()
    }

    /// Returns the requests that should be in flight. While `is_paused`, there are none, and no peer is awaited.
    pub fn advance(
        &mut self,
        (now, epochs, expired_height): (Instant, &EpochChain, u64),
        is_paused: bool,
        outbox: &mut Outbox,
    ) -> Vec<(BlockRequest, FetchSpec)> {
        let (suspended, linked) =
            (self.holders.charge_wait(now), self.claims.keys().copied().collect::<MemberSet>());
        let is_due =
            !self.targets.is_empty() && self.finished_at.is_none_or(|at| now - at >= self.retry_delay);
        let (pass, available) = match &mut self.pass {
            _ if is_paused => return Vec::new(),
            Some(pass) => (pass, linked - suspended),
            None if is_due => {
                self.holders.start_pass();
                self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
                (self.pass.insert(Pass::new(self.purpose, linked)), linked)
            }
            None => return Vec::new(),
        };
        let context = PassContext {
            now,
            epochs,
            targets: &self.targets,
            expired_height,
            claims: &self.claims,
            available,
            exhausted: self.exhausted_peers,
        };
        if let Some(needs) = pass.advance(&context, &mut self.holders, outbox) {
            return needs;
        }
        if pass.has_obtained_items {
            (self.exhausted_peers, self.retry_delay) = (MemberSet::EMPTY, MIN_RETRY_DELAY);
            self.holders.reset_timeouts();
        } else {
            self.exhausted_peers = pass.witnesses - pass.unverifiable.keys().copied().collect();
        }
        tracing::debug!(
            purpose = ?self.purpose,
            targets = %self.targets,
            has_obtained_items = pass.has_obtained_items,
            exhausted_peers = ?self.exhausted_peers,
            ?suspended,
            unverifiable = ?pass.unverifiable,
            "finished a pass"
        );
        self.unverifiable = std::mem::take(&mut pass.unverifiable);
        (self.pass, self.finished_at) = (None, Some(now));
        Vec::new()
    }

    pub fn handle_inspection(&mut self, blocks: LocalBlocks, epochs: &EpochChain) {
        if let Some(pass) = &mut self.pass {
            pass.handle_inspection(blocks, self.links, epochs);
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        epochs: &EpochChain,
        peer: ReplicaId,
        request: BlockRequest,
        body: &[u8],
    ) -> Outcome {
        let Some(pass) = &mut self.pass else { return Outcome::Missing };
        pass.handle_response((now, epochs), &mut self.holders, peer, request, body)
    }
}
