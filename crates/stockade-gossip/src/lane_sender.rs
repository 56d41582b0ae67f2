//! Sends the batches of one own lane to the leader, until the leader acknowledges them.
//!
//! Invariant: a batch is kept until it is final, since a proposed batch can be lost with its leader. Each new leader,
//! and each new link to the leader, gets every such batch.
//! Memory: the lane's window.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_types::{Batch, Channel, Instant};

use crate::tuning::{MAX_UNPACED_BATCH_BYTES, STREAM_TIMEOUT, UNPACED_WINDOW};

#[derive(Debug, Default)]
pub struct LaneSender {
    /// The synced batches that are not final, by sequence, each with the time of its last send to this leader.
    batches: BTreeMap<u64, (Arc<Batch>, Instant)>,
    sent_sequence: u64,
    /// The batches up to this one were last sent on a stream.
    streamed_sequence: u64,
    acknowledged_sequence: u64,
    acknowledged_at: Instant,
    /// The batches up to this one were sent a second time.
    repeated_sequence: u64,
    /// The bytes that were sent in about the last [`UNPACED_WINDOW`], and the time of that sum.
    recent_bytes: (u64, Instant),
}

impl LaneSender {
    pub fn push_batch(&mut self, batch: Arc<Batch>) {
        self.batches.insert(batch.header.sequence, (batch, Instant::default()));
    }

    pub fn get_batch(&self, sequence: u64) -> Option<&Arc<Batch>> {
        self.batches.get(&sequence).map(|(batch, _)| batch)
    }

    pub fn get_batches_after(&self, sequence: u64) -> impl DoubleEndedIterator<Item = &Arc<Batch>> {
        self.batches.range(sequence + 1..).map(|(_, (batch, _))| batch)
    }

    pub fn finalize_batches(&mut self, sequence: u64) {
        self.batches = self.batches.split_off(&(sequence + 1));
    }

    /// Starts again from the oldest batch, for a new leader or link.
    pub fn restart_sending(&mut self) {
        *self = Self { batches: std::mem::take(&mut self.batches), ..Self::default() };
    }

    /// Records the leader's newest acknowledgement. A lower one than before means that it has dropped batches.
    pub fn record_acknowledgement(&mut self, now: Instant, sequence: u64) {
        if sequence != self.acknowledged_sequence {
            (self.acknowledged_sequence, self.acknowledged_at) = (sequence.min(i64::MAX as u64), now);
        }
    }

    pub fn get_acknowledged_sequence(&self) -> u64 {
        self.acknowledged_sequence
    }

    /// Passes the due batches to `send_batch`, which returns `false` without credit. Returns when to call again.
    ///
    /// `timeout` is the time within which the leader normally acknowledges a batch. After it, the unacknowledged
    /// batches are repeated, and after another one, they are sent on a stream.
    pub fn send_batches(
        &mut self,
        now: Instant,
        timeout: Duration,
        mut send_batch: impl FnMut(Channel, &Batch) -> bool,
    ) -> Option<Instant> {
        let mut is_streaming = false;
        if self.get_resend_deadline(timeout).is_some_and(|deadline| deadline <= now) {
            is_streaming = self.acknowledged_sequence < self.streamed_sequence.max(self.repeated_sequence);
            (self.repeated_sequence, self.sent_sequence) = (self.sent_sequence, self.acknowledged_sequence);
        }
        let (recent_bytes, summed_at) = &mut self.recent_bytes;
        let kept_share = 1.0 - (now - std::mem::replace(summed_at, now)).div_duration_f64(UNPACED_WINDOW);
        *recent_bytes = (*recent_bytes as f64 * kept_share) as u64;
        for (&sequence, (batch, sent_at)) in
            self.batches.range_mut(self.sent_sequence.max(self.acknowledged_sequence) + 1..)
        {
            let unpaced_bytes = *recent_bytes + batch.encoding.len() as u64;
            let channel = if batch.header.lane.is_bulk() {
                Channel::Bulk
            } else if is_streaming || unpaced_bytes > MAX_UNPACED_BATCH_BYTES {
                Channel::Batch
            } else {
                Channel::Protected
            };
            if !send_batch(channel, batch) {
                break;
            }
            (self.sent_sequence, *sent_at, *recent_bytes) = (sequence, now, unpaced_bytes);
            if channel != Channel::Protected {
                self.streamed_sequence = sequence;
            }
        }
        self.get_resend_deadline(timeout)
    }

    fn get_resend_deadline(&self, timeout: Duration) -> Option<Instant> {
        let oldest = self.batches.range(self.acknowledged_sequence + 1..).next();
        let (&sequence, &(_, sent_at)) = oldest.filter(|(sequence, _)| **sequence <= self.sent_sequence)?;
        Some(if sequence <= self.streamed_sequence {
            sent_at.max(self.acknowledged_at) + timeout + STREAM_TIMEOUT
        } else {
            sent_at + timeout
        })
    }
}
