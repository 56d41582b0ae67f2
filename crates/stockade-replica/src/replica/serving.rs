//! Answers requests for proposals and batches from memory, and passes requests for history to the driver.
//!
//! Invariant: a peer's requests cost at most its repair quota; beyond it the answer is an immediate refusal.
//! Each member is assured of its rate and of one response. Larger bursts also spend a budget that all members share,
//! because the bursts of `f` members together would stall the event loop.

use std::sync::Arc;

use bytes::Bytes;
use stockade_consensus::BlockId;
use stockade_gossip::TokenBucket;
use stockade_types::{Batch, Channel, Digest, LaneId, ReplicaId};

use super::Replica;
use crate::{
    peer::get_assured_response_rate,
    wire::{Artifact, Frame},
};

/// A response ends with the element that reaches this size.
pub(super) const MAX_RESPONSE_BYTES: usize = 240 << 10;
/// Charged for each request in addition to its response.
const REQUEST_CHARGE_BYTES: u64 = 2_000;
const SHARED_BYTES_PER_S: u64 = 8_000_000;
const SHARED_BURST_BYTES: u64 = 2_500_000;

pub(super) fn create_shared_budget() -> TokenBucket {
    TokenBucket::new(SHARED_BYTES_PER_S, SHARED_BURST_BYTES)
}

/// Encodes a prefix of `elements` as a Borsh sequence. `None` if there is no element.
fn encode_prefix<T: borsh::BorshSerialize>(elements: impl Iterator<Item = T>) -> Option<Bytes> {
    let mut size_bytes = size_of::<u32>();
    let fits = |element: &T| {
        let has_room = size_bytes < MAX_RESPONSE_BYTES;
        size_bytes += if has_room { borsh::object_length(element).unwrap_or(0) } else { 0 };
        has_room
    };
    let prefix: Vec<_> = elements.take_while(fits).collect();
    let mut body = Vec::with_capacity(size_bytes);
    borsh::to_writer(&mut body, &prefix).expect("writing to a Vec does not fail");
    (!prefix.is_empty()).then(|| body.into())
}

impl Replica {
    pub(super) fn serve_request(&mut self, peer: ReplicaId, request_id: u64, artifact: Artifact) {
        let now = self.now.instant;
        // No vote waits for a lane on the certified path, which is proposed only once a quorum holds it.
        if let Artifact::Batches { lane, last, digest, .. } = artifact
            && !self.lane_watch.is_certified_lane(now, lane)
        {
            // Loss does not explain a proposed batch that most members lack.
            let is_scarce = digest.is_some()
                && self.get_leader() == self.id
                && self.get_lane_holders(lane, last).len() + 1 < self.membership.thresholds.majority;
            if is_scarce || !self.occasional_requests.try_consume(now, 1) {
                self.make_adverts_prompt();
            }
        }
        let may_burst =
            self.get_favored_members().contains(peer) && self.shared_response_budget.get_available(now) > 0;
        let quotas = &mut self.peers[peer.to_index()];
        quotas.assured_response_budget.set_rate(get_assured_response_rate(self.membership.thresholds));
        let is_assured = quotas.assured_response_budget.get_available(now) > 0;
        let has_quota =
            quotas.repair_budget.try_consume(now, REQUEST_CHARGE_BYTES) && (is_assured || may_burst);
        let (channel, body) = match artifact {
            Artifact::History(request) => return self.serve_sync_request(peer, request_id, request.into()),
            Artifact::Service(request) => return self.serve_sync_request(peer, request_id, request),
            _ if !has_quota => (Channel::Control, None),
            Artifact::Proposals { height, digest, count } => {
                (Channel::Repair, self.encode_proposals(BlockId { height, digest }, count))
            }
            Artifact::Batches { lane, first, last, digest } => {
                (Channel::Repair, self.encode_batches(lane, first, last, digest))
            }
        };
        let size_bytes = body.as_ref().map_or(0, |body| body.len() as u64);
        let quotas = &mut self.peers[peer.to_index()];
        quotas.repair_budget.consume_with_debt(now, size_bytes);
        if is_assured { &mut quotas.assured_response_budget } else { &mut self.shared_response_budget }
            .consume_with_debt(now, size_bytes);
        self.send_frame(peer, channel, Frame::Response { request_id, body }.encode());
    }

    fn encode_proposals(&self, newest: BlockId, count: u8) -> Option<Bytes> {
        let proposals = std::iter::successors(self.blocks.get_proposal(newest), |child| {
            self.blocks.get_proposal(BlockId {
                height: child.header.height.checked_sub(1)?,
                digest: child.header.parent,
            })
        });
        encode_prefix(
            proposals
                .take(count.into())
                .take_while(|proposal| !self.durability.is_unsynced_proposal(proposal)),
        )
    }

    fn encode_batches(&self, lane: LaneId, first: u64, last: u64, digest: Option<Digest>) -> Option<Bytes> {
        let is_unsynced = lane.get_owner() == self.id
            && last > self.own_lanes.published_sequences[usize::from(lane.is_bulk())];
        let newest = self.find_batch(lane, last, digest).filter(|_| !is_unsynced);
        let batches = std::iter::successors(newest, |child| {
            self.find_batch(lane, child.header.sequence - 1, Some(child.header.parent))
        });
        encode_prefix(batches.take_while(|batch| batch.header.sequence >= first).map(|batch| &batch.encoding))
    }

    fn find_batch(&self, lane: LaneId, sequence: u64, digest: Option<Digest>) -> Option<&Arc<Batch>> {
        let unordered = match digest {
            Some(digest) => self.get_lane(lane).get_batch(sequence, digest),
            None => self.get_lane(lane).get_chain_batch(sequence),
        };
        unordered.or(self
            .recent_batches
            .get_batch(lane, sequence)
            .filter(|batch| digest.is_none_or(|digest| digest == batch.digest)))
    }
}
