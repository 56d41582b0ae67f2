//! Confirms blocks whose certificates retired keys could have forged.
//!
//! Invariant: the client accepts a summary only if a correct member has attested it: in the certificate, with a key
//! that is still current, or as one of `f + 1` current members that return it. A commit vote alone does not make a
//! block final, so a certificate whose quorum needs a retired key gets the same confirmation, unless a quorum has either
//! returned or pruned the block. That exception keeps the history readable that only an archive still holds.
//! Bound: one call per member for each such certificate.

use stockade_types::{BlockProof, DeliverySummary, ReplicaId};
use tokio::task::JoinSet;

use crate::{
    FailureKind, ReplicaFailure,
    group::Group,
    proto::{self, ErrorCode},
};

impl Group {
    /// Succeeds unless `proof`, which `replica` sent, rests on retired keys and too few members have its last summary.
    pub async fn check_retired_keys(
        &self,
        replica: ReplicaId,
        proof: &BlockProof,
    ) -> Result<(), ReplicaFailure> {
        let epochs = self.get_epochs();
        let is_attested = !epochs.rests_on_retired_keys(&proof.certificate);
        let Some(&summary) =
            proof.summaries.last().filter(|_| !is_attested || epochs.needs_retired_keys(&proof.certificate))
        else {
            return Ok(());
        };
        if self.get_cached_proof(summary.height).is_some_and(|known| known.summaries[0] == summary) {
            return Ok(());
        }
        proof.verify(&epochs).map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
        if self.confirm_summary(summary, is_attested).await {
            return Ok(());
        }
        let detail = format!(
            "the certificate of height {} rests on retired keys of epoch {}, and fewer than {} current members confirm its block",
            summary.height,
            proof.certificate.block.epoch,
            epochs.get_newest().thresholds.one_honest
        );
        Err(ReplicaFailure::new(replica, FailureKind::Unproven, detail))
    }

    /// Members that have pruned the block count towards a quorum if a correct member has attested `summary`.
    async fn confirm_summary(&self, summary: DeliverySummary, is_attested: bool) -> bool {
        let (membership, timeout) = (self.get_membership(), self.config.request_timeout);
        let mut calls = JoinSet::new();
        for member in membership.members.iter() {
            let Ok(mut stub) = self.get_stub(member) else { continue };
            calls.spawn(async move {
                let call = stub.get_block(proto::BlockRequest { height: summary.height });
                let result = tokio::time::timeout(timeout, call).await.ok()?;
                Some(result.map_err(|status| ReplicaFailure::from_status(member, &status).kind))
            });
        }
        let (mut confirmation_count, mut pruned_count) = (0, 0);
        while let Some(result) = calls.join_next().await {
            match result.ok().flatten() {
                Some(Ok(response)) => {
                    let proof = borsh::from_slice::<BlockProof>(&response.get_ref().block_proof);
                    confirmation_count +=
                        usize::from(proof.is_ok_and(|proof| proof.summaries.first() == Some(&summary)));
                }
                Some(Err(FailureKind::Refused(ErrorCode::Pruned))) if is_attested => pruned_count += 1,
                _ => {}
            }
            if confirmation_count == membership.thresholds.one_honest
                || confirmation_count + pruned_count == membership.thresholds.quorum
            {
                return true;
            }
        }
        false
    }
}
