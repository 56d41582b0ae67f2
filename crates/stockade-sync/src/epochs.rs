//! Learns the epochs after the known ones, and detects a recovery that has abandoned the replica's history.
//!
//! Invariant: an epoch is accepted only with a proof that extends the known chain, and that contradicts no stored block.
//! Memory: the headers that the start did not replay, and a claim and a quota per member.

use std::sync::Arc;

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, TokenBucket, Urgency};
use stockade_types::{
    BlockHeader, CheckpointHead, EpochChain, EpochChainError, EpochProof, Instant, MAX_MEMBERS, MemberSet,
    ReplicaId, encode,
};

use crate::tuning::epochs::{EPOCH_PROOF_DELAY, EPOCH_PROOFS_PER_S, EXPECTED_PROOF_BYTES};
use crate::{
    CatchUpContext, CatchUpRequest, PeerInventory, recovery_claims::RecoveryClaims,
    recovery_notices::RecoveryNotices,
};

#[derive(Debug)]
pub(crate) struct EpochFetcher {
    pub recoveries: RecoveryClaims,
    pub notices: RecoveryNotices,
    /// See [`stockade_types::RecoveredState::unreplayed_headers`].
    pub unreplayed_headers: Vec<BlockHeader>,
    /// Of [`stockade_types::RecoveredState::unreplayed_checkpoints`].
    pub unreplayed_heads: Vec<CheckpointHead>,
    /// Indexed by replica id.
    serving_quotas: Vec<TokenBucket>,
}

fn create_quota() -> TokenBucket {
    TokenBucket::new(EPOCH_PROOFS_PER_S, EPOCH_PROOFS_PER_S)
}

impl EpochFetcher {
    pub fn new() -> Self {
        Self {
            recoveries: RecoveryClaims::new(),
            notices: RecoveryNotices::default(),
            unreplayed_headers: Vec::new(),
            unreplayed_heads: Vec::new(),
            serving_quotas: (0..MAX_MEMBERS).map(|_| create_quota()).collect(),
        }
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.serving_quotas[peer.to_index()] = create_quota();
    }

    /// See [`RecoveryClaims::is_history_abandoned`] for `is_log_contradicted`.
    pub fn is_history_abandoned(&self, context: &CatchUpContext, is_log_contradicted: bool) -> bool {
        self.recoveries.is_history_abandoned(context, is_log_contradicted)
            || self.notices.is_history_abandoned(context)
    }

    /// Fails if `proof` does not extend `epochs`, or shows that a recovery abandoned the replica's log.
    fn append_proof(
        &self,
        epochs: &mut EpochChain,
        proof: Arc<EpochProof>,
        context: &CatchUpContext,
    ) -> Result<(), EpochChainError> {
        epochs.append_proof(proof)?;
        self.unreplayed_headers.iter().try_for_each(|header| epochs.check_header(header))?;
        self.unreplayed_heads.iter().try_for_each(|head| epochs.check_checkpoint_head(head))?;
        Ok(epochs.check_log_end(
            context.delivered_epochs,
            context.position.height,
            context.position.digest,
        )?)
    }

    /// Returns the proofs of `other` that follow the known ones, up to the first that contradicts them or the log.
    pub fn list_new_proofs(&self, context: &CatchUpContext, other: &EpochChain) -> Vec<Arc<EpochProof>> {
        let mut epochs = context.position.epochs.clone();
        let proofs = other.get_proofs().iter().skip(epochs.get_proofs().len()).cloned();
        let is_accepted = |proof: &Arc<EpochProof>| {
            (self.append_proof(&mut epochs, proof.clone(), context))
                .inspect_err(
                    |error| tracing::warn!(%error, "the group file contradicts this replica's epochs or log"),
                )
                .is_ok()
        };
        proofs.take_while(is_accepted).collect()
    }

    /// Returns `None` if the epoch is unknown or `peer`'s quota is spent.
    pub fn serve_proof(&mut self, context: &CatchUpContext, peer: ReplicaId, epoch: u64) -> Option<Bytes> {
        let proof = context.position.epochs.get_proofs().get(usize::try_from(epoch.checked_sub(1)?).ok()?)?;
        self.serving_quotas[peer.to_index()].try_consume(context.now, 1).then(|| encode(proof).into())
    }

    /// Also returns the proof if it is new.
    pub fn handle_response(
        &mut self,
        context: &CatchUpContext,
        peer: ReplicaId,
        epoch: u64,
        body: &[u8],
    ) -> (Outcome, Option<Arc<EpochProof>>) {
        let mut epochs = context.position.epochs.clone();
        let is_new = epoch > epochs.get_newest().epoch.number;
        let proof =
            borsh::from_slice::<Arc<EpochProof>>(body).ok().filter(|proof| proof.epoch.number == epoch);
        // A correct peer may send an epoch of a newer format version, so a failure is not blamable.
        let Some(proof) = proof else { return (Outcome::Missing, None) };
        if let Err(error) = self.append_proof(&mut epochs, proof.clone(), context) {
            if !matches!(error, EpochChainError::Epoch(_)) {
                self.recoveries.record_contradiction(peer);
            }
            return (Outcome::Missing, None);
        }
        (Outcome::Delivered, is_new.then_some(proof))
    }

    /// A proof verifies by itself, so one peer suffices: the others may have keys that only the proof names.
    /// See [`crate::replay::Replay::get_behind_since`] for `behind_since`.
    pub fn collect_need(
        &self,
        context: &CatchUpContext,
        peers: &PeerInventory,
        behind_since: Option<Instant>,
    ) -> Option<(CatchUpRequest, FetchSpec)> {
        let is_behind = behind_since.is_some_and(|since| context.now - since >= EPOCH_PROOF_DELAY);
        let epoch = context.position.epochs.get_newest().epoch.number + 1;
        let is_holder = |&peer: &ReplicaId| is_behind && peers.get_head(peer).epoch >= epoch;
        let holders =
            self.recoveries.select_proof_holders(context) | context.peers.iter().filter(is_holder).collect();
        let spec = FetchSpec {
            holders,
            fallback: MemberSet::EMPTY,
            urgency: Urgency::Blocking,
            expected_bytes: EXPECTED_PROOF_BYTES,
        };
        (!holders.is_empty()).then_some((CatchUpRequest::EpochProof { epoch }, spec))
    }
}
