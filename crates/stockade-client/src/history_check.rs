//! Checks that no recovery which the client does not know has abandoned the blocks that it has verified.
//!
//! Invariant: without `allow_stale`, a read returns proven data only while the client has verified a block of the last
//! [`MAX_EVIDENCE_AGE`], or a quorum has confirmed its epoch within that time.
//! Rationale: an abandoned block keeps its certificate. A recovery completes [`READ_LEASE_DURATION`] after a quorum has
//! stopped, and that group can then neither certify a block nor confirm an epoch.
//! Bound: one small call to the source and one epoch check. A reader near the end of the log needs neither.

use std::{sync::Arc, time::Duration};

use stockade_types::{READ_LEASE_DURATION, ReplicaId};

use crate::{
    ClientError, FailureKind, ReplicaFailure,
    connections::Stub,
    group::{Group, get_unix_ms},
    mutex::lock,
    proto,
};

/// A page from this index has no message, and proves the replica's newest block.
pub(crate) const MAX_INDEX: u64 = 1 << 63;
/// The rest of the lease covers a local clock that is behind block time.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(3);
const _: () = assert!(MAX_EVIDENCE_AGE.as_millis() < READ_LEASE_DURATION.as_millis());

impl Group {
    pub fn is_history_current(&self) -> bool {
        // A block from the future shows that the clocks disagree, and so has no known age.
        let is_recent = |timestamp_ms: u64| {
            Duration::from_millis(timestamp_ms.abs_diff(get_unix_ms())) < MAX_EVIDENCE_AGE
        };
        self.config.allow_stale
            || self.get_newest_summary().is_some_and(|summary| is_recent(summary.timestamp_ms))
            || lock(&self.confirmed_at).is_some_and(|started_at| started_at.elapsed() < MAX_EVIDENCE_AGE)
    }

    /// Call it after verifying an answer of `source`. If it reveals a recovery, the caller discards that answer.
    pub async fn confirm_history(self: &Arc<Self>, source: ReplicaId) -> Result<(), ReplicaFailure> {
        let timestamp_ms =
            if self.is_history_current() { None } else { self.fetch_newest_timestamp_ms(source).await };
        if !self.is_history_current() {
            let failure = self.describe_history_failure(source, timestamp_ms);
            // A subscription can cancel this call while the epoch check waits for silent members.
            if source.to_follower_index().is_some() {
                *lock(&self.history_failure) = Some(failure.clone());
            }
            self.confirm_epoch(MAX_EVIDENCE_AGE).await.map_err(|_| failure)?;
        }
        *lock(&self.history_failure) = None;
        Ok(())
    }

    /// Adds to the members' failures in an `unavailable` error why a follower's verified answer was discarded.
    pub fn add_history_failure(&self, mut error: ClientError) -> ClientError {
        if let ClientError::Unavailable(failures) = &mut error
            && !self.is_history_current()
            && let Some(failure) = lock(&self.history_failure).clone()
        {
            failures.record_failure(failure);
        }
        error
    }

    /// Verifies the newest block of `source`, and returns its timestamp.
    async fn fetch_newest_timestamp_ms(&self, source: ReplicaId) -> Option<u64> {
        // The block's timestamp is the evidence, so the source needs no read barrier.
        let request = proto::ReadRequest { from_index: MAX_INDEX, allow_stale: true, ..Default::default() };
        let page = self.call_replica(source, async |mut stub: Stub| stub.read(request).await).await.ok()?;
        let proof = self.verify_encoded_proof(source, &page.block_proof).await.ok()?;
        proof.summaries.last().map(|summary| summary.timestamp_ms)
    }

    fn describe_history_failure(&self, source: ReplicaId, timestamp_ms: Option<u64>) -> ReplicaFailure {
        let (membership, now_ms) = (self.get_membership(), get_unix_ms());
        let address = self.get_address(&membership, source).map_or("a former member", String::as_str);
        let evidence = match timestamp_ms {
            Some(timestamp_ms) => format!(
                "the newest verified block from {address} is {} ms {} the local clock (limit {} ms)",
                timestamp_ms.abs_diff(now_ms),
                if timestamp_ms > now_ms { "ahead of" } else { "behind" },
                MAX_EVIDENCE_AGE.as_millis(),
            ),
            None => format!("{address} has not proved its newest block"),
        };
        let detail = format!(
            "no recent block: {evidence}, and no quorum confirms the epoch; \
             synchronize the clock, reach a quorum of members, or use allow_stale"
        );
        ReplicaFailure::new(source, FailureKind::Unconfirmed, detail)
    }
}
