//! Limits the queueing delay of the replica's main lane when the group is overloaded.
//!
//! Invariant: within a default window, nothing is refused until a byte has waited for the target delay while blocks became final. A burst
//! that the group absorbs, and a view change, therefore cause no refusal. From then on the lane may hold what it
//! ordered during the last target delay, which keeps the group busy and the delay near the target.
//! A window that is large enough for seconds of the group's work would be full before that, so beyond
//! its share of [`UNMEASURED_GROUP_BYTES`] a lane always holds only what it has recently ordered.
//! Memory: one sample per [`MIN_SAMPLE_INTERVAL`] of the target delay.
//! `journal/overload.md` has the measurements.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

/// Added to the duration of a normal commit to get the target delay.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(400);
/// Whatever they have ordered, the lanes may together hold this much, and each at least the default window.
const UNMEASURED_GROUP_BYTES: u64 = 96 << 20;
const MIN_UNMEASURED_LANE_BYTES: u64 = 2 << 20;
/// Like [`DELAY_ALLOWANCE`], for a lane that holds more. Its queue is work for every member's CPU.
const HEAVY_DELAY_ALLOWANCE: Duration = Duration::from_millis(250);
/// A longer time between two final blocks is a stall, which is not caused by queueing.
const MAX_GAP_INTERVALS: u32 = 4;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The limit ends this long after the last refusal or late byte.
const LIMIT_LINGER: Duration = Duration::from_secs(1);
/// A lane that is starved or nearly idle may still hold two full batches.
const MIN_LIMIT_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, Debug)]
struct Sample {
    service_time: Duration,
    final_offset: u64,
    admitted_offset: u64,
}

#[derive(Debug, Default)]
pub(crate) struct QueueDelay {
    /// A clock that runs only while blocks become final.
    service_time: Duration,
    finalized_at: Instant,
    /// Only the first one can be older than the target delay.
    samples: VecDeque<Sample>,
    limit_bytes: u64,
    limited_until: Instant,
    /// Applies beyond the lane's share of [`UNMEASURED_GROUP_BYTES`].
    heavy_limit_bytes: u64,
}

impl QueueDelay {
    /// Records the state of the lane after a final block.
    pub fn record_block(
        &mut self,
        now: Instant,
        (final_offset, unordered_bytes): (u64, u64),
        round_trip: Duration,
        block_interval: Duration,
    ) {
        let gap = now - std::mem::replace(&mut self.finalized_at, now);
        self.service_time += gap.min(MAX_GAP_INTERVALS * block_interval);
        let service_time = self.service_time;
        if self.samples.back().is_none_or(|last| service_time - last.service_time >= MIN_SAMPLE_INTERVAL) {
            let admitted_offset = final_offset + unordered_bytes;
            self.samples.push_back(Sample { service_time, final_offset, admitted_offset });
        }
        let commit_time = 3 * round_trip + 2 * block_interval;
        let is_before_heavy_delay =
            |sample: &Sample| service_time - sample.service_time >= commit_time + HEAVY_DELAY_ALLOWANCE;
        let first_recent =
            &self.samples[self.samples.partition_point(is_before_heavy_delay).saturating_sub(1)];
        self.heavy_limit_bytes = final_offset.saturating_sub(first_recent.final_offset);
        let target_delay = commit_time + DELAY_ALLOWANCE;
        let is_old = |sample: &Sample| service_time - sample.service_time >= target_delay;
        while self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
        if let Some(old) = self.samples.front().filter(|sample| is_old(sample)) {
            self.limit_bytes = final_offset.saturating_sub(old.final_offset).max(MIN_LIMIT_BYTES);
            if final_offset < old.admitted_offset {
                self.limited_until = now + LIMIT_LINGER;
            }
        }
    }

    /// Returns whether a lane that holds `unordered_bytes` admits another message.
    pub fn try_admit(&mut self, now: Instant, unordered_bytes: u64, member_count: usize) -> bool {
        let is_refused = now < self.limited_until && unordered_bytes >= self.limit_bytes;
        if is_refused {
            self.limited_until = now + LIMIT_LINGER;
        }
        let unmeasured_bytes = (UNMEASURED_GROUP_BYTES / member_count as u64).max(MIN_UNMEASURED_LANE_BYTES);
        !is_refused && unordered_bytes < self.heavy_limit_bytes.max(unmeasured_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    const COMMIT_INTERVALS: usize = 7;
    const MESSAGE_BYTES: u64 = 500;

    /// A lane whose messages can become final `COMMIT_INTERVALS` after their admission.
    #[derive(Default)]
    struct Model {
        queue: QueueDelay,
        now: Instant,
        final_offset: u64,
        admitted_offsets: Vec<u64>,
    }

    impl Model {
        fn get_admitted_offset(&self) -> u64 {
            self.admitted_offsets.last().copied().unwrap_or(0)
        }

        /// Rates are messages per interval, and a capacity of 0 is a view change. Returns refused and final counts.
        fn run_intervals(&mut self, count: usize, rate: u64, capacity: u64) -> (u64, u64) {
            let (mut refused_count, first_offset) = (0, self.final_offset);
            for _ in 0..count {
                self.now = self.now + INTERVAL;
                let mut offset = self.get_admitted_offset();
                for _ in 0..rate {
                    match self.queue.try_admit(self.now, offset - self.final_offset, 13) {
                        true => offset += MESSAGE_BYTES,
                        false => refused_count += 1,
                    }
                }
                self.admitted_offsets.push(offset);
                if capacity > 0 {
                    let ready_offset = self.admitted_offsets.iter().nth_back(COMMIT_INTERVALS).unwrap_or(&0);
                    self.final_offset = (self.final_offset + capacity * MESSAGE_BYTES).min(*ready_offset);
                    let lane = (self.final_offset, offset - self.final_offset);
                    self.queue.record_block(self.now, lane, ROUND_TRIP, INTERVAL);
                }
            }
            (refused_count, (self.final_offset - first_offset) / MESSAGE_BYTES)
        }
    }

    #[test]
    fn burst_within_the_capacity_and_view_change_cause_no_refusal() {
        let mut model = Model::default();
        for (count, rate, capacity) in
            [(50, 50, 700), (100, 500, 700), (50, 50, 700), (100, 50, 0), (50, 50, 700)]
        {
            assert_eq!(model.run_intervals(count, rate, capacity).0, 0, "rate={rate}, capacity={capacity}");
        }
    }

    #[test]
    fn heavy_overload_has_a_short_queue_from_its_start() {
        // The model has no window, and 5,000 messages per interval are 62 MB/s.
        let mut model = Model::default();
        model.run_intervals(COMMIT_INTERVALS, 15_000, 5_000);
        assert!(model.get_admitted_offset() < UNMEASURED_GROUP_BYTES / 13 + MESSAGE_BYTES);
        model.run_intervals(100, 15_000, 5_000);
        assert_eq!(model.run_intervals(20, 15_000, 5_000).1, 20 * 5_000);
        let queued_intervals = (model.get_admitted_offset() - model.final_offset) / MESSAGE_BYTES / 5_000;
        assert!(queued_intervals <= 17, "queued_intervals={queued_intervals}");
    }

    #[test]
    fn overload_keeps_the_throughput_and_a_short_queue() {
        let mut model = Model::default();
        model.run_intervals(50, 50, 100);
        model.run_intervals(150, 300, 100);
        assert_eq!(model.run_intervals(100, 300, 100).1, 100 * 100);
        let queued_intervals = (model.get_admitted_offset() - model.final_offset) / MESSAGE_BYTES / 100;
        assert!(queued_intervals <= 21, "queued_intervals={queued_intervals}");
        assert_eq!(model.run_intervals(100, 50, 100).0, 0);
    }
}
