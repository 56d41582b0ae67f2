//! Confirms blocks whose certificates retired keys could have forged.
//!
//! Invariant: the client accepts a summary only if a correct member has attested it: in the certificate, with a key
//! that is still current, or as one of `f + 1` current members that return it.
//! Bound: one call per member for each such certificate.

use stockade_types::{BlockProof, DeliverySummary, ReplicaId};
use tokio::task::JoinSet;

use crate::{ReplicaFailure, group::Group, proto};

impl Group {
    /// Succeeds unless `proof`, which `replica` sent, rests on retired keys and too few members have its last summary.
    pub async fn check_retired_keys(
        &self,
        replica: ReplicaId,
        proof: &BlockProof,
    ) -> Result<(), ReplicaFailure> {
        let epochs = self.get_epochs();
        let Some(&summary) =
            proof.summaries.last().filter(|_| epochs.rests_on_retired_keys(&proof.certificate))
        else {
            return Ok(());
        };
        if self.get_cached_proof(summary.height).is_some_and(|known| known.summaries[0] == summary) {
            return Ok(());
        }
        proof.verify(&epochs).map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
        if self.confirm_summary(summary).await {
            return Ok(());
        }
        let detail = format!(
            "the certificate of height {} rests on retired keys of epoch {}, and fewer than {} current members confirm its block",
            summary.height,
            proof.certificate.block.epoch,
            epochs.get_newest().thresholds.one_honest
        );
        Err(ReplicaFailure::from_invalid_answer(replica, detail))
    }

    async fn confirm_summary(&self, summary: DeliverySummary) -> bool {
        let (membership, timeout) = (self.get_membership(), self.config.request_timeout);
        let mut calls = JoinSet::new();
        for mut stub in membership.members.iter().filter_map(|member| self.get_stub(member).ok()) {
            calls.spawn(async move {
                let call = stub.get_block(proto::BlockRequest { height: summary.height });
                let response = tokio::time::timeout(timeout, call).await.ok()?.ok()?.into_inner();
                borsh::from_slice::<BlockProof>(&response.block_proof).ok()?.summaries.first().copied()
            });
        }
        let mut confirmation_count = 0;
        while let Some(result) = calls.join_next().await {
            confirmation_count += usize::from(result.is_ok_and(|stated| stated == Some(summary)));
            if confirmation_count == membership.thresholds.one_honest {
                return true;
            }
        }
        false
    }
}
