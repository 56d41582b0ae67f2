//! Checks that no recovery which the client does not know has abandoned the blocks that it has verified.
//!
//! Invariant: a receipt, and without `allow_stale` a read, is returned only while the client has verified a block of the
//! last [`MAX_EVIDENCE_AGE`], or a quorum has confirmed its epoch within that time.
//! Rationale: an abandoned block keeps its certificate. A recovery completes one read lease after a quorum has
//! stopped, and that group can then neither certify a block nor confirm an epoch.
//! Bound: one small call to the source and one epoch check. Once the block clock is calibrated, a timely receipt and a
//! reader near the end of the log need neither.

use std::sync::Arc;

use stockade_types::ReplicaId;

use crate::{
    ClientError, FailureKind, ReplicaFailure,
    block_clock::MAX_EVIDENCE_AGE,
    connections::Stub,
    epochs::EPOCH_CHECK_LIFETIME,
    group::{Group, get_local_time, get_unix_ms},
    mutex::lock,
    proto,
};

/// A page from this index has no message, and proves the replica's newest block.
pub(crate) const MAX_INDEX: u64 = 1 << 63;

impl Group {
    pub fn is_history_current(&self) -> bool {
        let is_recent =
            |timestamp_ms| lock(&self.block_clock).is_block_recent(timestamp_ms, get_local_time());
        self.get_newest_summary().is_some_and(|summary| is_recent(summary.timestamp_ms))
            || lock(&self.confirmed_at).is_some_and(|started_at| started_at.elapsed() < MAX_EVIDENCE_AGE)
    }

    /// Like [`Self::confirm_history`], unless the client has `allow_stale`.
    pub async fn confirm_read(self: &Arc<Self>, source: ReplicaId) -> Result<(), ReplicaFailure> {
        if self.config.allow_stale { Ok(()) } else { self.confirm_history(source).await }
    }

    /// Call it after verifying an answer of `source`. If it reveals an epoch, the caller verifies that answer again.
    pub async fn confirm_history(self: &Arc<Self>, source: ReplicaId) -> Result<(), ReplicaFailure> {
        self.calibrate_block_clock(source).await;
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

    /// Waits for one epoch check. If that reaches no quorum, the local clock applies, and later checks run in the background.
    async fn calibrate_block_clock(self: &Arc<Self>, source: ReplicaId) {
        let (is_calibrated, is_local_clock_used) = {
            let clock = lock(&self.block_clock);
            (clock.is_calibrated(), clock.is_local_clock_used)
        };
        if is_calibrated {
            return;
        } else if is_local_clock_used {
            return self.start_epoch_refresh();
        }
        let group = self.clone();
        // The task outlasts a cancelled caller.
        let check = tokio::spawn(async move {
            group.confirm_epoch(MAX_EVIDENCE_AGE).await.ok();
            lock(&group.block_clock).is_local_clock_used = true;
        });
        if source.to_follower_index().is_none() {
            check.await.ok();
        } else if tokio::time::timeout(EPOCH_CHECK_LIFETIME, check).await.is_err() {
            // A firewall may drop the packets of a follower's client to the members.
            lock(&self.block_clock).is_local_clock_used = true;
        }
    }

    /// Adds to the members' failures in an `unavailable` error why a follower's verified answer was discarded.
    pub fn add_history_failure(&self, mut error: ClientError) -> ClientError {
        if let ClientError::Unavailable(failures) = &mut error
            && !self.config.allow_stale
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
