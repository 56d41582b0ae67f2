//! Detects a verified block that a recovery from backups has abandoned.
//!
//! Rationale: a closing header names only itself and its parent. An older block may have been replaced too, and its
//! certificate still verifies, so only the members of the recovered group can tell.

use std::sync::Arc;

use stockade_types::{BlockProof, DeliverySummary, Digest, EpochChain, ReplicaId, Thresholds};
use tokio::task::JoinSet;

use crate::{
    ClientError, ErrorCode, Failures, ReplicaFailure,
    connections::Stub,
    group::Group,
    proto,
    query::{Answer, Query, run_query},
};

/// A block that a certificate of `epoch` has proved.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    pub epoch: u64,
    pub summary: DeliverySummary,
}

/// What the members of a recovered group show about a block.
pub(crate) enum BlockStatus {
    Kept,
    /// The recovery has abandoned it.
    Replaced,
    /// Every member has pruned it, so none can show whether the recovery kept it.
    Pruned,
    /// Members have pruned it, and each of these failed members may be an archive.
    Undecided(Failures),
}

impl BlockStatus {
    fn from_evidence(is_kept: bool) -> Self {
        if is_kept { Self::Kept } else { Self::Replaced }
    }
}

/// Asks whether the members have this summary. `None` stands for a pruned block.
#[derive(Clone)]
struct SummaryQuery(DeliverySummary);

impl Query for SummaryQuery {
    type Output = Option<bool>;
    type Claim = Option<bool>;

    const HAS_PROOFS: bool = false;

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<Option<bool>, Option<bool>>, ReplicaFailure> {
        let request = proto::BlockRequest { height: self.0.height, allow_stale: group.config.allow_stale };
        let call = |mut stub: Stub| async move { stub.get_block(request).await };
        let (response, signature) = match group.call_for_claim(replica, call).await {
            Err(failure) if matches!(failure.get_code(), ErrorCode::NotFound | ErrorCode::Pruned) => {
                return Ok(Answer::Claimed((failure.get_code() == ErrorCode::NotFound).then_some(false)));
            }
            result => result?,
        };
        signature.check_answer()?;
        let proof = borsh::from_slice::<BlockProof>(&response.block_proof).ok();
        (proof.and_then(|proof| {
            proof.summaries.first().map(|summary| Answer::Claimed(Some(*summary == self.0)))
        }))
        .ok_or_else(|| ReplicaFailure::from_invalid_answer(replica, "block_proof is malformed"))
    }

    /// `f + 1` members that have the summary could all be hostile or have missed the recovery.
    fn evaluate_claims(claims: &[Option<bool>], thresholds: &Thresholds) -> Option<Option<bool>> {
        let count_claims = |expected| claims.iter().filter(|&&claim| claim == Some(expected)).count();
        if claims.len() - count_claims(true) >= thresholds.one_honest {
            return Some((count_claims(false) >= thresholds.one_honest).then_some(false));
        }
        (count_claims(true) >= thresholds.quorum).then_some(Some(true))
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

    /// The block is kept if a quorum has it, or else members have pruned it and an archive proves it.
    pub async fn confirm_block(self, group: Arc<Group>) -> Result<BlockStatus, ClientError> {
        Ok(match run_query(&group, SummaryQuery(self.summary), group.config.request_timeout).await? {
            Some(is_kept) => BlockStatus::from_evidence(is_kept),
            None => self.check_archives(group).await,
        })
    }

    /// Asks every member to prove whether the block leads to the closing block of its epoch.
    async fn check_archives(self, group: Arc<Group>) -> BlockStatus {
        let Some(proof) = group.get_epochs().get_proofs().get(self.epoch as usize).cloned() else {
            return BlockStatus::Replaced;
        };
        let start_check = |replica| {
            let (group, proof) = (group.clone(), proof.clone());
            async move { group.check_closing_ancestor(&mut [replica], &proof.certificate, self.summary).await }
        };
        let mut checks: JoinSet<_> = group.get_membership().members.iter().map(start_check).collect();
        let mut failures = Failures::default();
        while let Some(result) = checks.join_next().await {
            let Ok(result) = result else { return BlockStatus::Undecided(failures) };
            match result {
                Ok(is_ancestor) => return BlockStatus::from_evidence(is_ancestor),
                Err(failure) if failure.get_code() == ErrorCode::Pruned => {}
                Err(failure) => failures.record_failure(failure),
            }
        }
        if failures.iter().len() == 0 { BlockStatus::Pruned } else { BlockStatus::Undecided(failures) }
    }
}
