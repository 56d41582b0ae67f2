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
    FailureKind, ReplicaFailure,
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
        if !self.is_history_current() {
            // The block's timestamp is the evidence, so the source needs no read barrier.
            let request =
                proto::ReadRequest { from_index: MAX_INDEX, allow_stale: true, ..Default::default() };
            if let Ok(page) = self.call_replica(source, async |mut stub: Stub| stub.read(request).await).await
            {
                self.verify_encoded_proof(source, &page.block_proof).await.ok();
            }
        }
        if self.is_history_current() || self.confirm_epoch(MAX_EVIDENCE_AGE).await.is_ok() {
            return Ok(());
        }
        let detail =
            "it proves no recent block, and no quorum confirms that no recovery has abandoned its history";
        Err(ReplicaFailure::new(source, FailureKind::Unconfirmed, detail))
    }
}
