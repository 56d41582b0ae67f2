//! One round in which the peers state what they have of the results that a job has not obtained.
//!
//! Invariant: a member or upstream that has not answered counts as [`ResultHolding::Unknown`].
//! Memory: one window of answers per peer.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use stockade_types::{HeightRanges, MemberSet, Membership, ReplicaId, ResultRequest, is_bug_planted};

use super::{ReconcilerContext, targets::Targets};
use crate::{Denial, ResultHolding, ResultProver, decide_denial};

pub(super) struct Inquiry {
    /// The heights whose results or proof are lacking.
    lacking_heights: HeightRanges,
    pub awaited: MemberSet,
    /// From the first to the last of `lacking_heights`.
    heights: RangeInclusive<u64>,
    membership: Arc<Membership>,
    /// The other members and the upstreams.
    required: MemberSet,
    own_id: Option<ReplicaId>,
    own_holdings: Vec<ResultHolding>,
    answers: BTreeMap<ReplicaId, Vec<ResultHolding>>,
}

impl Inquiry {
    /// Returns `None` if `lacking_heights` is empty.
    pub fn start(
        prover: &ResultProver,
        context: &ReconcilerContext,
        lacking_heights: HeightRanges,
        awaited: MemberSet,
    ) -> io::Result<Option<Self>> {
        let Some((first, last)) = lacking_heights.get_first_height().zip(lacking_heights.get_last_height())
        else {
            return Ok(None);
        };
        let (membership, own_id) = (prover.get_epochs().get_newest().clone(), prover.get_signer());
        let mut required = (membership.members | context.peers.upstreams) - own_id.into_iter().collect();
        if is_bug_planted("unlinked_holder_is_ignored") {
            required = required & context.peers.linked;
        }
        Ok(Some(Self {
            own_holdings: prover.list_holdings(first..=last, context.get_position())?,
            heights: first..=last,
            awaited: awaited & required,
            answers: BTreeMap::new(),
            lacking_heights,
            membership,
            required,
            own_id,
        }))
    }

    pub fn get_request(&self, holder: ReplicaId) -> ResultRequest {
        let (first_height, last_height) = self.heights.clone().into_inner();
        ResultRequest::Holdings { first_height, last_height, holder }
    }

    pub fn handle_response(&mut self, peer: ReplicaId, body: &[u8]) {
        self.awaited.remove(peer);
        self.answers.insert(peer, ResultHolding::decode_response(body, &self.heights));
    }

    fn get_position(&self, height: u64) -> usize {
        (height - self.heights.start()) as usize
    }

    fn get_answer(&self, peer: ReplicaId, height: u64) -> ResultHolding {
        self.answers.get(&peer).map_or(ResultHolding::Unknown, |holdings| holdings[self.get_position(height)])
    }

    /// `height` is one of `lacking_heights`.
    fn find_denial(&self, targets: &Targets, height: u64) -> Option<Denial> {
        let own = self.own_holdings[self.get_position(height)];
        let peer_answers = self.required.iter().map(|peer| (Some(peer), self.get_answer(peer, height)));
        let answers = Vec::from_iter(peer_answers.chain([(self.own_id, own)]));
        // The stored certificate proves the results of any holder.
        let is_certified = targets.blocks.get(&height).is_some_and(|target| target.has_certificate);
        let is_provable = is_certified && answers.iter().any(|(_, holding)| holding.has_results());
        decide_denial(&self.membership, own, &answers).filter(|_| !is_provable)
    }

    pub fn iter_denials(&self, targets: &Targets) -> impl Iterator<Item = (u64, Denial)> {
        self.lacking_heights
            .iter_ranges()
            .flatten()
            .filter_map(|height| Some((height, self.find_denial(targets, height)?)))
    }

    /// Returns whether the result at `height` is denied, or no further answer can deny it.
    pub fn is_decided(&self, targets: &Targets, height: u64) -> bool {
        self.answers.keys().any(|&peer| self.get_answer(peer, height) == ResultHolding::Proven)
            || self.find_denial(targets, height).is_some()
    }

    /// Returns the lacking heights for which the services gave no results, and of which no peer may still get any.
    pub fn list_resultless_heights(&self, targets: &Targets) -> HeightRanges {
        let is_final = |answer| matches!(answer, ResultHolding::Resultless | ResultHolding::Absent);
        let is_resultless = |&height: &u64| {
            self.find_denial(targets, height) == Some(Denial::Resultless)
                && self.required.iter().all(|peer| is_final(self.get_answer(peer, height)))
        };
        self.lacking_heights.iter_ranges().flatten().filter(is_resultless).collect()
    }

    /// Returns the lacking heights of which `departing` members have nothing that the group would lose.
    pub fn list_released_heights(&self, targets: &Targets, departing: MemberSet) -> HeightRanges {
        let is_released = |&height: &u64| {
            let is_readable = targets.blocks.get(&height).is_some_and(|target| target.is_readable);
            let has_nothing_more = |member| match self.get_answer(member, height) {
                ResultHolding::Proven => false,
                ResultHolding::Unknown => is_bug_planted("silent_holder_is_released"),
                ResultHolding::Unproven => is_readable,
                ResultHolding::Root
                | ResultHolding::Resultless
                | ResultHolding::Absent
                | ResultHolding::Pending => true,
            };
            departing.iter().all(has_nothing_more) || self.find_denial(targets, height).is_some()
        };
        self.lacking_heights.iter_ranges().flatten().filter(is_released).collect()
    }
}
