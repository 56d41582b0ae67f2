//! Decides whether the upload of a large message gets more time before it is hedged. No I/O.
//!
//! Invariant: the replicas' claims of progress postpone the hedges of one message only up to the time of an upload at 100 kB/s, and not at
//! all while the client knows that its uplink is faster.
//! Rationale: on a slow uplink a second copy would make both too slow.
//! Memory: O(`MAX_MEMBERS`).

use std::time::Duration;

use stockade_types::{MAX_MEMBERS, ReplicaId};
use tokio::time::Instant;

use crate::proto::HEARTBEAT_INTERVAL;

/// The time of an upload at 250 kB/s, which an attempt that is alone always gets.
pub(crate) const SLOW_UPLOAD_US_PER_BYTE: u64 = 4;
/// The time at 100 kB/s. A replica ends a slower upload.
const SLOWEST_UPLOAD_US_PER_BYTE: u64 = 10;
/// Covers a late heartbeat, and the dissemination after the last one.
const PROGRESS_LIFETIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
const FAST_UPLINK_LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct UploadProgress {
    /// Indexed by replica id.
    progress_times: Vec<Option<Instant>>,
    fast_upload_at: Option<Instant>,
}

impl UploadProgress {
    pub fn new() -> Self {
        Self { progress_times: vec![None; MAX_MEMBERS], fast_upload_at: None }
    }

    pub fn record_progress(&mut self, now: Instant, replica: ReplicaId) {
        self.progress_times[replica.to_index()] = Some(now);
    }

    /// Records the receipt of a large message whose only attempt began at `sent_at`.
    pub fn record_receipt(&mut self, now: Instant, sent_at: Instant, size_bytes: usize) {
        if now - sent_at < Duration::from_micros(size_bytes as u64 * SLOW_UPLOAD_US_PER_BYTE) {
            self.fast_upload_at = Some(now);
        }
    }

    pub fn is_progressing(
        &self,
        now: Instant,
        (replica, sent_at): (ReplicaId, Instant),
        size_bytes: usize,
    ) -> bool {
        let max_duration =
            Duration::from_micros(size_bytes as u64 * SLOWEST_UPLOAD_US_PER_BYTE) + PROGRESS_LIFETIME;
        now - sent_at < max_duration
            && self.progress_times[replica.to_index()].is_some_and(|at| now - at < PROGRESS_LIFETIME)
            && self.fast_upload_at.is_none_or(|at| now - at >= FAST_UPLINK_LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE_BYTES: usize = 2_000_000;

    /// Returns for how many seconds a replica that claims progress every second postpones the hedge.
    fn count_postponed_s(uploads: &mut UploadProgress, sent_at: Instant) -> usize {
        let replica = ReplicaId::from_index(0);
        let is_progressing = |elapsed_s: &u64| {
            let now = sent_at + Duration::from_secs(*elapsed_s);
            uploads.record_progress(now, replica);
            uploads.is_progressing(now, (replica, sent_at), SIZE_BYTES)
        };
        (0..100).take_while(is_progressing).count()
    }

    #[test]
    fn false_claims_of_progress_postpone_a_hedge_only_while_the_uplink_may_be_slow() {
        let (mut uploads, start) = (UploadProgress::new(), Instant::now());
        assert_eq!(count_postponed_s(&mut uploads, start), 23);
        let now = start + Duration::from_secs(30);
        uploads.record_receipt(now, now - Duration::from_secs(1), SIZE_BYTES);
        assert_eq!(count_postponed_s(&mut uploads, now), 0);
    }
}
