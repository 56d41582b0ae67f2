//! Detects that two sets of `f + 1` members prove different results, before a client believes either.
//!
//! Invariant: a proof with fewer signatures than a quorum is accepted only after all but `f` members have answered
//! without a proof of other results. The `f + 1` signers of those include one of them.
//! Rationale: requiring a quorum's signatures would make results unreadable while only `f + 1` services run or have them.
//! A member that is down or refuses counts as having answered, and one that is silent or busy does not.
//! Bound: one `request_timeout`, with one open call per member.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{BlockResultProof, DeliverySummary, Digest, ReplicaId};
use tokio::task::JoinSet;

use crate::{ErrorCode, FailureKind, Failures, ReplicaFailure, connections::Stub, group::Group, proto};

/// The summary and the root of the results of each block, by its first index.
type ExpectedRoots = BTreeMap<u64, (DeliverySummary, Digest)>;

impl Group {
    /// `proofs` are verified, and have fewer signatures than a quorum.
    pub async fn exclude_split(self: &Arc<Self>, proofs: &[&BlockResultProof]) -> Result<(), Failures> {
        let expected: ExpectedRoots =
            proofs.iter().map(|proof| (proof.summary.first_index, (proof.summary, proof.root))).collect();
        let (membership, timeout) = (self.get_membership(), self.config.request_timeout);
        let start_comparison = |replica| {
            let (group, expected) = (self.clone(), expected.clone());
            async move {
                let result = tokio::time::timeout(timeout, group.compare_results(replica, expected)).await;
                result.unwrap_or_else(|_| Err(ReplicaFailure::from_timeout(replica, timeout)))
            }
        };
        let mut comparisons: JoinSet<_> = membership.members.iter().map(start_comparison).collect();
        let (mut open_count, mut failures) = (membership.members.len(), Failures::default());
        while open_count > membership.thresholds.max_faulty {
            let Some(Ok(result)) = comparisons.join_next().await else { return Err(failures) };
            match result {
                Err(failure) if failure.kind == FailureKind::Unconfirmed => {
                    return Err(Failures::from_iter([failure]));
                }
                Err(failure)
                    if matches!(
                        failure.kind,
                        FailureKind::Timeout | FailureKind::Refused(ErrorCode::Busy)
                    ) =>
                {
                    failures.record_failure(failure)
                }
                _ => open_count -= 1,
            }
        }
        Ok(())
    }

    /// Fails as [`FailureKind::Unconfirmed`] if `replica` proves other results for one of the blocks.
    async fn compare_results(
        &self,
        replica: ReplicaId,
        mut expected: ExpectedRoots,
    ) -> Result<(), ReplicaFailure> {
        while !expected.is_empty() {
            let request =
                proto::ResultsRequest { indexes: expected.keys().copied().collect(), ..Default::default() };
            let call = |mut stub: Stub| async move { stub.get_results(request).await };
            let blocks = self.call_replica(replica, call).await?.blocks;
            let describe_failure =
                || ReplicaFailure::from_invalid_answer(replica, "the answer lacks the requested results");
            if blocks.is_empty() {
                return Err(describe_failure());
            }
            for block in blocks {
                let proof = borsh::from_slice::<BlockResultProof>(&block.block_result_proof)
                    .map_err(|_| describe_failure())?;
                let (summary, root) =
                    expected.remove(&proof.summary.first_index).ok_or_else(describe_failure)?;
                if proof.summary == summary && proof.root != root {
                    self.verify_result_proof(replica, &proof).await?;
                    let detail = format!(
                        "the members prove different results at height {}, so more than f services run wrong rules",
                        summary.height
                    );
                    return Err(ReplicaFailure::new(replica, FailureKind::Unconfirmed, detail));
                }
            }
        }
        Ok(())
    }
}
