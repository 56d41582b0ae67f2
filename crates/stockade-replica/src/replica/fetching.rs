//! Derives what the replica lacks from its current state, and verifies the responses.
//!
//! Invariant: needs come from proposals, certificates and `f + 1` adverts. A height that a peer merely claims
//! starts a request for a certificate and nothing else.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_consensus::{BlockId, RangeError};
use stockade_gossip::{FetchSpec, Outcome, ResponseError, Urgency};
use stockade_types::{
    Batch, Digest, Instant, LaneId, MAX_BATCH_BODY_BYTES, MemberSet, Proposal, Reason, ReplicaId,
};

use super::{Replica, ingress::Verdict, serving::MAX_RESPONSE_BYTES};
use crate::wire::{Artifact, Control};

const MAX_PROPOSALS_PER_REQUEST: u64 = 32;

pub(super) type Need = (Artifact, FetchSpec);

#[derive(Default)]
pub(super) struct FetchState {
    /// The highest proposal that the pipeline lacks.
    pub missing_block: Option<BlockId>,
    missing_block_since: Option<Instant>,
    /// The large needs for batches that were last stated.
    pub large_batch_needs: Vec<Need>,
    /// Members that are demoted, vote late or have violated the protocol.
    pub unreliable_holders: MemberSet,
}

impl Replica {
    /// Returns a height that an honest member has reached.
    pub(super) fn get_group_height(&self) -> u64 {
        self.catch_up.get_group_height()
    }

    /// Returns whether this replica's own catch-up may still be the reason that batches reach it indirectly.
    pub(super) fn has_just_caught_up(&self) -> bool {
        self.now.instant < self.catch_up.get_history_deadline() + Duration::from_secs(1)
    }

    /// A frame that is still in flight on another path arrives within this time.
    pub(super) fn get_reorder_grace(&self) -> Duration {
        Duration::from_millis(4)
            + self.timing.round_trip / 25
            + self.timing.noise.min(Duration::from_millis(100)) / 2
    }

    pub(super) fn request_artifacts(&mut self) {
        let mut needs = self.collect_sync_needs();
        let is_lagging = self.catch_up.is_catching_up();
        if !is_lagging {
            needs.extend(self.collect_proposal_need());
        }
        needs.extend(self.update_batch_needs(is_lagging));
        self.fetcher.set_demoted(self.fetching.unreliable_holders | self.select_skipping_owners(&needs));
        self.fetcher.set_needs(self.now.instant, needs);
        while let Some((peer, request_id, artifact)) = self.fetcher.poll_request(self.now.instant) {
            tracing::debug!(%peer, ?artifact, "requested an artifact");
            if let Artifact::Batches { lane, last, .. } = artifact {
                self.record_batch_request(lane);
                self.record_early_holders(lane, last);
            }
            if !self.send_control(peer, Control::Request { request_id, artifact }) {
                self.fetcher.record_outcome(self.now.instant, peer, request_id, Outcome::Missing);
            }
        }
        if let Some(deadline) = self.fetcher.get_deadline() {
            self.is_due(deadline);
        }
    }

    fn collect_proposal_need(&mut self) -> Option<Need> {
        let (leader, one_honest) = (self.get_leader(), self.membership.thresholds.one_honest);
        let unknown_block = self.votes.get_prepared_blocks(self.ledger.get_head().height).find_map(
            |(height, digest, preparers)| {
                let is_known = self
                    .blocks
                    .get_proposal(BlockId { height, digest })
                    .is_some_and(|stored| stored.view == self.voter.get_view());
                (!is_known && (preparers.contains(leader) || preparers.len() >= one_honest))
                    .then_some(BlockId { height, digest })
            },
        );
        let Some(block) = self.fetching.missing_block.or(unknown_block) else {
            self.fetching.missing_block_since = None;
            return None;
        };
        let since = *self.fetching.missing_block_since.get_or_insert(self.now.instant);
        self.is_due(since + self.get_reorder_grace()).then(|| {
            let holders = self.votes.get_preparers(block.height, block.digest).with(leader).without(self.id);
            self.request_proposal_relays(holders, true);
            // A count that changes with each block would restart the request.
            let count = block
                .height
                .saturating_sub(self.pipeline.end.height)
                .clamp(4, MAX_PROPOSALS_PER_REQUEST)
                .next_power_of_two();
            let artifact =
                Artifact::Proposals { height: block.height, digest: block.digest, count: count as u8 };
            (artifact, self.create_spec(holders, Urgency::Blocking, count * 2_000))
        })
    }

    pub(super) fn create_spec(&self, holders: MemberSet, urgency: Urgency, expected_bytes: u64) -> FetchSpec {
        let members = self.get_other_members();
        let expected_bytes = expected_bytes.min(MAX_RESPONSE_BYTES as u64);
        FetchSpec { holders: holders & members, fallback: members - holders, urgency, expected_bytes }
    }

    pub(super) fn get_lane_holders(&self, lane: LaneId, sequence: u64) -> MemberSet {
        let final_tip = self.get_lane(lane).get_final_tip();
        self.select_members(|peer| peer.get_advertised_sequence(&final_tip) >= sequence)
    }

    pub(super) fn handle_response(
        &mut self,
        peer: ReplicaId,
        request_id: u64,
        body: Option<Bytes>,
    ) -> Verdict {
        let artifact = match self.fetcher.match_response(peer, request_id) {
            Ok(artifact) => artifact,
            Err(ResponseError::Late) => return Ok(()),
            Err(ResponseError::Unrequested) => return Err(Reason::UnrequestedDelivery),
        };
        let outcome = match (artifact, body) {
            (_, None) => Outcome::Missing,
            (Artifact::Service(request), Some(body)) => self.handle_sync_response(peer, request, body),
            (Artifact::Proposals { height, digest, count }, Some(body)) => {
                self.accept_proposals(BlockId { height, digest }, count, &body)
            }
            (Artifact::Batches { lane, first, last, digest }, Some(body)) => {
                match self.decode_batches(lane, (first, last), digest, &body) {
                    Some(batches) => self.accept_batches(peer, batches, digest.is_some()),
                    None => Outcome::Invalid,
                }
            }
            (Artifact::History(request), Some(body)) => self.handle_sync_response(peer, request.into(), body),
        };
        self.fetcher.record_outcome(self.now.instant, peer, request_id, outcome);
        if outcome == Outcome::Invalid { Err(Reason::WrongDigest) } else { Ok(()) }
    }

    fn accept_proposals(&mut self, mut expected: BlockId, count: u8, body: &[u8]) -> Outcome {
        let proposals = borsh::from_slice::<Vec<Arc<Proposal>>>(body).unwrap_or_default();
        if !(1..=count.into()).contains(&proposals.len()) {
            return Outcome::Invalid;
        }
        for proposal in proposals {
            let parent =
                BlockId { height: expected.height.saturating_sub(1), digest: proposal.header.parent };
            if BlockId::from(proposal.to_block_ref()) != expected || self.accept_proposal(proposal).is_err() {
                return Outcome::Invalid;
            }
            expected = parent;
        }
        Outcome::Delivered
    }

    /// Decodes a descending chain of batches that starts at the requested one.
    fn decode_batches(
        &self,
        lane: LaneId,
        (first, last): (u64, u64),
        mut digest: Option<Digest>,
        body: &[u8],
    ) -> Option<Vec<Arc<Batch>>> {
        let is_bounded = body.len() <= MAX_RESPONSE_BYTES + 2 * MAX_BATCH_BODY_BYTES;
        let encodings = is_bounded.then(|| borsh::from_slice::<Vec<Bytes>>(body).ok())??;
        if !(1..=last - first + 1).contains(&(encodings.len() as u64)) {
            return None;
        }
        let decode_next = |(encoding, sequence)| {
            let batch = Batch::decode(self.membership.group_id, encoding).ok()?;
            let is_expected = (batch.header.lane, batch.header.sequence) == (lane, sequence)
                && digest.replace(batch.header.parent).is_none_or(|digest| digest == batch.digest);
            is_expected.then(|| Arc::new(batch))
        };
        encodings.into_iter().zip((first..=last).rev()).map(decode_next).collect()
    }

    fn accept_batches(&mut self, peer: ReplicaId, batches: Vec<Arc<Batch>>, is_named: bool) -> Outcome {
        let Some(newest) = batches.first().cloned() else { return Outcome::Missing };
        let lane = newest.header.lane;
        let is_authentic = if lane.get_owner() == self.id {
            // The replica pushes these again, and their receivers blame it for an altered signature.
            batches.iter().all(|batch| batch.verify_signature(&self.membership))
        } else {
            // The rate of the replica's own requests bounds the checks of named batches.
            self.is_batch_authenticated(peer, &newest)
                || ((is_named || self.charge_signature_checks(peer, 1))
                    && newest.verify_signature(&self.membership))
        };
        if !is_authentic {
            // An honest holder may have stored the batch without checking its signature.
            return Outcome::Missing;
        }
        let mut entries = self.pipeline.blocks.iter().flat_map(|block| &block.entries);
        let missing = RangeError::Missing { sequence: newest.header.sequence, digest: newest.digest };
        let is_in_pipeline = entries.any(|entry| entry.batches.as_ref().err() == Some(&missing));
        let window_bytes = self.membership.epoch.parameters.get_window_bytes(lane);
        let mut is_any_new = false;
        for batch in batches.into_iter().rev() {
            is_any_new |= if is_in_pipeline {
                self.check_equivocation(&batch);
                self.store_batch(batch)
            } else {
                self.accept_batch(batch, window_bytes)
            };
        }
        if is_any_new {
            self.lane_watch.record_fetched_batch(newest.header);
        }
        self.handle_fetched_lane(lane, is_any_new);
        Outcome::Delivered
    }
}
