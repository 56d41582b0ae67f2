//! Carries the signatures of results, and the driver's requests for results, between the driver and the peers.
//!
//! Invariant: nothing is verified here. That needs the disk and many signature checks, so the driver does it outside the
//! event loop. A replica whose service has no results sends nothing.
//! Memory: [`MAX_SENT_SIGNATURES`] signatures, the driver's needs, and one claim per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::{FetchSpec, Urgency};
use stockade_types::{
    Digest, EpochChain, HeightRanges, Instant, MemberSet, ReplicaId, ResultPeers, ResultRequest, Signature,
};

use crate::{CatchUpContext, CatchUpRequest, PeerInventory};

/// As many as fit a datagram. A member that applies more blocks at once signs the older ones on request.
pub(crate) const MAX_SENT_SIGNATURES: usize = 12;
/// The usual size of a response with results, and of any other.
const RESULT_RESPONSE_BYTES: u64 = 512 << 10;
const SIGNATURE_RESPONSE_BYTES: u64 = 1 << 10;

/// What the driver must know about the group in order to sign, prove and fetch results.
#[derive(Clone, Debug)]
pub struct ResultGroup {
    pub known_epochs: EpochChain,
    /// Of the newest epoch of the delivered log.
    pub signing_id: Digest,
    /// The indexes whose results each linked member claims. Empty while the links are needed for newer blocks.
    pub claims: BTreeMap<ReplicaId, HeightRanges>,
    pub peers: ResultPeers,
    /// Whether `claims` rests on the inventories of a quorum of members, which states no later epoch.
    pub has_quorum_claims: bool,
}

/// Returns the fetcher's need for an element of [`crate::ServiceInput::ResultNeeds`].
pub fn create_result_need((request, holders): (ResultRequest, MemberSet)) -> (CatchUpRequest, FetchSpec) {
    let has_results = matches!(request, ResultRequest::Results { .. });
    let expected_bytes = if has_results { RESULT_RESPONSE_BYTES } else { SIGNATURE_RESPONSE_BYTES };
    let spec =
        FetchSpec { holders, fallback: MemberSet::EMPTY, urgency: Urgency::Background, expected_bytes };
    (CatchUpRequest::Results(request), spec)
}

#[derive(Debug, Default)]
pub(crate) struct ResultExchange {
    pub own_indexes: HeightRanges,
    pub needs: Vec<(ResultRequest, MemberSet)>,
    /// Oldest first.
    unsent_signatures: Vec<(u64, Signature)>,
    /// When the oldest of them was queued.
    queued_at: Instant,
    /// The last one that the driver got.
    group: Option<ResultGroup>,
}

impl ResultExchange {
    pub fn queue_signature(&mut self, now: Instant, height: u64, signature: Signature) {
        match self.unsent_signatures.len() {
            0 => self.queued_at = now,
            MAX_SENT_SIGNATURES => _ = self.unsent_signatures.remove(0),
            _ => {}
        }
        self.unsent_signatures.push((height, signature));
    }

    /// Returns when the unsent signatures have waited for `max_delay`, if there are any.
    pub fn get_signature_deadline(&self, max_delay: Duration) -> Option<Instant> {
        (!self.unsent_signatures.is_empty()).then(|| self.queued_at + max_delay)
    }

    pub fn take_signatures(&mut self) -> Vec<(u64, Signature)> {
        std::mem::take(&mut self.unsent_signatures)
    }

    pub fn collect_needs(&self) -> impl Iterator<Item = (CatchUpRequest, FetchSpec)> {
        self.needs.iter().copied().map(create_result_need)
    }

    /// Ends the need for `request`, and returns whether `peer` could satisfy one. The driver thus gets one response for
    /// each need that it states.
    pub fn complete_need(&mut self, peer: ReplicaId, request: ResultRequest) -> bool {
        self.needs.extract_if(.., |need| need.0 == request && need.1.contains(peer)).count() > 0
    }

    /// Returns the group's state if it has changed.
    pub fn update_group(
        &mut self,
        context: &CatchUpContext,
        peers: &PeerInventory,
        departing: MemberSet,
        is_paused: bool,
    ) -> Option<ResultGroup> {
        let (known_epochs, signing_id) =
            (context.position.epochs, context.delivered_epochs.get_newest().signing_id);
        let claims = || {
            (peers.iter_inventories().map(|(peer, inventory)| (peer, &inventory.result_indexes)))
                .filter(|(peer, indexes)| !is_paused && context.peers.contains(*peer) && !indexes.is_empty())
        };
        // A later epoch may have retired the keys of other peers, which would then count beside the hostile members.
        let is_in_known_epoch =
            |&peer: &ReplicaId| peers.get_head(peer).epoch <= known_epochs.get_newest().epoch.number;
        let stating_count =
            (peers.get_stating_peers() & context.peers).iter().filter(is_in_known_epoch).count();
        // `context.peers` has all members at a learner.
        let own_count = usize::from(context.peers != known_epochs.get_newest().members);
        let has_quorum_claims =
            !is_paused && stating_count + own_count >= known_epochs.get_newest().thresholds.quorum;
        let result_peers = ResultPeers {
            linked: if is_paused { MemberSet::EMPTY } else { peers.get_linked_peers() & context.peers },
            pruning: peers.select_peers(|inventory| inventory.has_retention),
            upstreams: MemberSet::EMPTY,
            departing,
        };
        let is_unchanged = self.group.as_ref().is_some_and(|group| {
            group.known_epochs.get_proofs().len() == known_epochs.get_proofs().len()
                && group.signing_id == signing_id
                && group.peers == result_peers
                && group.has_quorum_claims == has_quorum_claims
                && group.claims.len() == claims().count()
                && claims().all(|(peer, indexes)| group.claims.get(&peer) == Some(indexes))
        });
        (!is_unchanged).then(|| {
            let claims = claims().map(|(peer, indexes)| (peer, indexes.clone())).collect();
            self.group
                .insert(ResultGroup {
                    known_epochs: known_epochs.clone(),
                    signing_id,
                    claims,
                    peers: result_peers,
                    has_quorum_claims,
                })
                .clone()
        })
    }
}
