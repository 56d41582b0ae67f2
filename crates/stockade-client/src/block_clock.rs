//! Estimates the current block time without trusting the local clock's offset. No I/O.
//!
//! Invariant: once calibrated, the clock is not behind block time, so a block never looks newer than it is.
//! Rationale: a hostile replica can replay abandoned blocks with any delay, and one delay matches a slow local clock.
//! Only a quorum's statement, or the receipt of a message that this client has just created, bounds the block time.
//! Memory: `MAX_CREATED_IDS` ids, until the calibration.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{Digest, READ_LEASE_DURATION};
use tokio::time::Instant;

/// The rest of the lease covers the error of the calibration, or of the local clock without one.
pub(crate) const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(3);
const _: () = assert!(MAX_EVIDENCE_AGE.as_millis() < READ_LEASE_DURATION.as_millis());
const MAX_CREATED_IDS: usize = 1024;

/// One reading of both local clocks. The monotonic one can stop during a suspension, and the other can step back.
#[derive(Clone, Copy)]
pub(crate) struct LocalTime {
    pub instant: Instant,
    pub unix_ms: u64,
}

impl LocalTime {
    fn compute_elapsed_ms(self, earlier: Self) -> u64 {
        ((self.instant - earlier.instant).as_millis() as u64)
            .max(self.unix_ms.saturating_sub(earlier.unix_ms))
    }
}

#[derive(Default)]
pub(crate) struct BlockClock {
    /// An upper bound of the block time at that local time.
    calibration: Option<(u64, LocalTime)>,
    /// Whether the local clock applies until the calibration, because no quorum has answered.
    pub is_local_clock_used: bool,
    created_ids: BTreeMap<Digest, LocalTime>,
    /// The timestamp of the highest verified block, and when it was verified.
    newest_block: Option<(u64, Instant)>,
}

impl BlockClock {
    pub fn is_calibrated(&self) -> bool {
        self.calibration.is_some()
    }

    pub fn set_calibration(&mut self, block_time_ms: u64, local_time: LocalTime) {
        self.calibration = Some((block_time_ms, local_time));
        self.created_ids.clear();
    }

    /// The message must have a new random nonce.
    pub fn record_created_message(&mut self, message_id: Digest, now: LocalTime) {
        if self.created_ids.len() == MAX_CREATED_IDS {
            self.created_ids.clear();
        }
        if !self.is_calibrated() {
            self.created_ids.insert(message_id, now);
        }
    }

    /// A block is newer than the creation of its messages. A slow receipt would give too loose a bound.
    pub fn record_receipts(&mut self, message_ids: &[Digest], timestamp_ms: u64, now: LocalTime) {
        let is_recent = |time: &&LocalTime| now.instant - time.instant < MAX_EVIDENCE_AGE / 2;
        if !self.created_ids.is_empty()
            && let Some(&created_at) =
                message_ids.iter().find_map(|id| self.created_ids.get(id).filter(is_recent))
        {
            self.set_calibration(timestamp_ms, created_at);
        }
    }

    pub fn record_newest_block(&mut self, timestamp_ms: u64, now: LocalTime) {
        self.newest_block = Some((timestamp_ms, now.instant));
        if self.get_upper_bound_ms(now).is_some_and(|bound_ms| bound_ms < timestamp_ms) {
            self.set_calibration(timestamp_ms, now);
        }
    }

    fn get_upper_bound_ms(&self, now: LocalTime) -> Option<u64> {
        self.calibration
            .map(|(time_ms, local_time)| time_ms.saturating_add(now.compute_elapsed_ms(local_time)))
    }

    /// Returns the local clock, or the time that has followed from the highest verified block if that is later.
    pub fn estimate_time_ms(&self, now: LocalTime) -> u64 {
        self.newest_block.map_or(now.unix_ms, |(timestamp_ms, verified_at)| {
            now.unix_ms.max(timestamp_ms.saturating_add((now.instant - verified_at).as_millis() as u64))
        })
    }

    /// Returns whether a block with `timestamp_ms` is known to be younger than [`MAX_EVIDENCE_AGE`].
    pub fn is_block_recent(&self, timestamp_ms: u64, now: LocalTime) -> bool {
        let age_ms = match self.get_upper_bound_ms(now) {
            Some(bound_ms) => bound_ms.saturating_sub(timestamp_ms),
            // A block from the future shows that the clocks disagree, and so has no known age.
            None if self.is_local_clock_used => timestamp_ms.abs_diff(now.unix_ms),
            None => return false,
        };
        Duration::from_millis(age_ms) < MAX_EVIDENCE_AGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn advance_time(time: LocalTime, monotonic_s: u64, unix_s: u64) -> LocalTime {
        let instant = time.instant + Duration::from_secs(monotonic_s);
        LocalTime { instant, unix_ms: time.unix_ms + 1000 * unix_s }
    }

    #[test]
    fn block_is_recent_only_by_a_calibration_and_both_local_clocks() {
        let (mut clock, start) =
            (BlockClock::default(), LocalTime { instant: Instant::now(), unix_ms: 5000 });
        assert!(!clock.is_block_recent(start.unix_ms, start));
        clock.record_created_message(Digest::ZERO, start);
        clock.record_receipts(&[Digest([1; 32])], start.unix_ms, start);
        clock.record_receipts(&[Digest::ZERO], 60_000, advance_time(start, 2, 2));
        assert!(!clock.is_calibrated());
        clock.record_receipts(&[Digest::ZERO], 60_000, advance_time(start, 1, 1));
        assert!(!clock.is_block_recent(start.unix_ms, start));
        assert!(clock.is_block_recent(60_000, advance_time(start, 2, 2)));
        assert!(!clock.is_block_recent(60_000, advance_time(start, 3, 0)));
        assert!(!clock.is_block_recent(60_000, advance_time(start, 0, 3)));
    }

    #[test]
    fn estimate_of_a_slow_local_clock_advances_during_a_pause() {
        let (mut clock, start) = (BlockClock::default(), LocalTime { instant: Instant::now(), unix_ms: 0 });
        clock.record_newest_block(600_000, start);
        assert_eq!(clock.estimate_time_ms(advance_time(start, 100, 100)), 700_000);
    }
}
