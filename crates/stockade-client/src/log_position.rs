//! Detects a verified block that a recovery from backups has abandoned.
//!
//! Rationale: a closing header names only itself and its parent. An older block may have been replaced too, and its
//! certificate still verifies, so only the members of the recovered group can tell.

use std::sync::Arc;

use stockade_types::{BlockProof, DeliverySummary, Digest, EpochChain, ReplicaId, Thresholds};

use crate::{
    ClientError, ReplicaFailure,
    group::{Group, Stub},
    proto,
    query::{Answer, Query, Verdict, run_query},
};

/// A block that a certificate of `epoch` has proved.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    pub epoch: u64,
    pub summary: DeliverySummary,
}

#[derive(Clone)]
struct SummaryQuery {
    height: u64,
}

impl Query for SummaryQuery {
    type Output = DeliverySummary;
    type Claim = DeliverySummary;

    const HAS_PROOFS: bool = false;

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<DeliverySummary, DeliverySummary>, ReplicaFailure> {
        let request = proto::BlockRequest { height: self.height };
        let response = group
            .call_replica(replica, |mut stub: Stub| async move { stub.get_block(request).await })
            .await?;
        let proof = borsh::from_slice::<BlockProof>(&response.block_proof).ok();
        (proof.and_then(|proof| proof.summaries.first().copied()).map(Answer::Claimed))
            .ok_or_else(|| ReplicaFailure::from_invalid_answer(replica, "block_proof is malformed"))
    }

    /// `f + 1` members could all be hostile or have missed the recovery.
    fn evaluate_claims(
        claims: &[DeliverySummary],
        thresholds: &Thresholds,
    ) -> Option<Verdict<DeliverySummary>> {
        let newest = claims.last()?;
        let agreeing_count = claims.iter().filter(|&claim| claim == newest).count();
        (agreeing_count >= thresholds.quorum).then_some(Verdict::Final(*newest))
    }

    fn get_max_claim_count(thresholds: &Thresholds) -> usize {
        thresholds.member_count
    }
}

impl LogPosition {
    /// Returns whether the closing header of the block's epoch excludes it.
    pub fn is_abandoned(&self, epochs: &EpochChain) -> bool {
        let Some(proof) = epochs.get_proofs().get(self.epoch as usize) else { return false };
        let differs_from = |digest: Digest| self.summary.block != digest;
        match proof.closing_header.height.checked_sub(self.summary.height) {
            None => true,
            Some(0) => differs_from(proof.certificate.block.digest),
            Some(1) => differs_from(proof.closing_header.parent),
            Some(_) => false,
        }
    }

    /// Returns whether a quorum has this block. A pruned block cannot be compared, and counts as lost.
    pub async fn confirm_block(self, group: Arc<Group>) -> Result<bool, ClientError> {
        match run_query(&group, SummaryQuery { height: self.summary.height }, group.config.request_timeout)
            .await
        {
            Err(ClientError::Pruned(_)) => Ok(false),
            result => result.map(|summary| summary == self.summary),
        }
    }
}
