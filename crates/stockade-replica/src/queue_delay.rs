//! Limits how long the batches of one of the replica's lanes wait for a proposal.
//!
//! Invariant: within the unmeasured limit, nothing is refused until a byte has waited for the target delay while the
//! leader proposed other lanes. A burst that the group absorbs, slow commits and a view change therefore cause no
//! refusal. From then on the lane may hold what was proposed during the last target delay, which keeps its share in use
//! and the delay near the target.
//! Load that has not risen did not cause the delay, so it may queue for [`MAX_STEADY_QUEUE`] while other lanes do.
//! A refusal ends that exemption, until the load has been measured again without a limit.
//! Memory: one sample per [`MIN_SAMPLE_INTERVAL`] of the target delay.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

/// Added to the normal wait for a proposal to get the target delay.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(120);
/// A longer time between two blocks is a stall, which is not caused by queueing.
const MAX_GAP_INTERVALS: u32 = 4;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The limit ends this long after the last byte that the leader held back. A refusal does not extend it, because its
/// client then pauses, which lowers the limit and causes the next refusal.
const LIMIT_LINGER: Duration = Duration::from_secs(1);
/// A lane that is starved or nearly idle may still hold one full batch, which is what an overdue chain carries.
const MIN_LIMIT_BYTES: u64 = stockade_types::MAX_BATCH_BODY_BYTES as u64;

/// The load is steady while its mean over the first duration is within the ratio of its mean over the second one.
const RATE_DURATIONS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];
const MAX_STEADY_RATIO: f64 = 1.25;
const MAX_STEADY_QUEUE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Sample {
    service_time: Duration,
    proposed_offset: u64,
    admitted_offset: u64,
}

#[derive(Debug, Default)]
pub(crate) struct QueueDelay {
    /// A clock that runs only while blocks are proposed.
    service_time: Duration,
    proposed_at: Instant,
    /// Only the first one can be older than the target delay.
    samples: VecDeque<Sample>,
    limit_bytes: u64,
    limited_until: Instant,
    /// The bytes of admitted and refused messages since the last block.
    offered_bytes: u64,
    /// Offered bytes per second, recently and before the limit applied.
    offered_rate: f64,
    steady_rate: f64,
}

impl QueueDelay {
    /// Records the state of the lane after a new block. `normal_wait` is the time from admission to proposal.
    pub fn record_block(
        &mut self,
        now: Instant,
        (proposed_offset, waiting_bytes): (u64, u64),
        normal_wait: Duration,
        block_interval: Duration,
    ) {
        let gap = now - std::mem::replace(&mut self.proposed_at, now);
        self.update_rates(now, gap);
        self.service_time += gap.min(MAX_GAP_INTERVALS * block_interval);
        let service_time = self.service_time;
        if self.samples.back().is_none_or(|last| service_time - last.service_time >= MIN_SAMPLE_INTERVAL) {
            self.samples.push_back(Sample {
                service_time,
                proposed_offset,
                admitted_offset: proposed_offset + waiting_bytes,
            });
        }
        let is_old = |sample: &Sample| service_time - sample.service_time >= normal_wait + DELAY_ALLOWANCE;
        while self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
        let Some(oldest) = self.samples.front() else { return };
        self.limit_bytes = proposed_offset.saturating_sub(oldest.proposed_offset).max(MIN_LIMIT_BYTES);
        let allowance = if now < self.limited_until { DELAY_ALLOWANCE / 3 } else { DELAY_ALLOWANCE };
        let mut overdue = self
            .samples
            .iter()
            .take_while(|sample| service_time - sample.service_time >= normal_wait + allowance);
        if overdue.any(|sample| proposed_offset < sample.admitted_offset) {
            self.limited_until = now + LIMIT_LINGER;
        }
    }

    /// Returns the bytes that are proposed within `duration`, at the rate of the last target delay.
    pub fn estimate_proposed_bytes(&self, duration: Duration) -> u64 {
        let sampled_time =
            self.samples.front().map_or(Duration::ZERO, |oldest| self.service_time - oldest.service_time);
        (self.limit_bytes as f64 * duration.div_duration_f64(sampled_time.max(duration))) as u64
    }

    fn update_rates(&mut self, now: Instant, elapsed: Duration) {
        let offered_bytes = std::mem::take(&mut self.offered_bytes) as f64;
        let update_mean = |rate: f64, duration: Duration| {
            // The bytes count as spread over `elapsed`, so a stall does not look like a burst.
            let age = elapsed.div_duration_f64(duration).max(f64::EPSILON);
            rate * (-age).exp() - (-age).exp_m1() / age * offered_bytes / duration.as_secs_f64()
        };
        self.offered_rate = update_mean(self.offered_rate, RATE_DURATIONS[0]);
        if now >= self.limited_until {
            self.steady_rate = update_mean(self.steady_rate, RATE_DURATIONS[1]);
        }
    }

    /// Returns whether a lane in which `waiting_bytes` wait for a proposal admits a message of `size_bytes`. Before any
    /// delay is measured, and beyond what was recently proposed, it holds at most `unmeasured_bytes`.
    pub fn try_admit(
        &mut self,
        now: Instant,
        size_bytes: u64,
        waiting_bytes: u64,
        unmeasured_bytes: u64,
    ) -> bool {
        self.offered_bytes += size_bytes;
        let is_steady = self.offered_rate <= MAX_STEADY_RATIO * self.steady_rate
            && (waiting_bytes as f64) < self.steady_rate * MAX_STEADY_QUEUE.as_secs_f64();
        let is_refused = now < self.limited_until && waiting_bytes >= self.limit_bytes && !is_steady;
        let is_admitted = !is_refused && waiting_bytes < self.limit_bytes.max(unmeasured_bytes);
        if !is_admitted {
            // A refused client pauses, so `offered_rate` understates the load from now on.
            self.steady_rate = 0.0;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const NORMAL_WAIT: Duration = Duration::from_millis(180);
    const UNMEASURED_BYTES: u64 = 8 << 20;
    const WAIT_INTERVALS: usize = 3;
    const MESSAGE_BYTES: u64 = 500;

    /// A lane whose messages can be proposed `WAIT_INTERVALS` after their admission.
    #[derive(Default)]
    struct Model {
        queue: QueueDelay,
        now: Instant,
        proposed_offset: u64,
        admitted_offsets: Vec<u64>,
    }

    impl Model {
        fn get_admitted_offset(&self) -> u64 {
            self.admitted_offsets.last().copied().unwrap_or(0)
        }

        /// Rates are messages per interval, and a capacity of 0 is a view change. Returns refused and proposed counts.
        fn run_intervals(&mut self, count: usize, rate: u64, capacity: u64) -> (u64, u64) {
            let (mut refused_count, first_offset) = (0, self.proposed_offset);
            for _ in 0..count {
                self.now = self.now + INTERVAL;
                let mut offset = self.get_admitted_offset();
                for _ in 0..rate {
                    match self.queue.try_admit(
                        self.now,
                        MESSAGE_BYTES,
                        offset - self.proposed_offset,
                        UNMEASURED_BYTES,
                    ) {
                        true => offset += MESSAGE_BYTES,
                        false => refused_count += 1,
                    }
                }
                self.admitted_offsets.push(offset);
                if capacity > 0 {
                    let ready_offset = self.admitted_offsets.iter().nth_back(WAIT_INTERVALS).unwrap_or(&0);
                    self.proposed_offset =
                        (self.proposed_offset + capacity * MESSAGE_BYTES).min(*ready_offset);
                    let lane = (self.proposed_offset, offset - self.proposed_offset);
                    self.queue.record_block(self.now, lane, NORMAL_WAIT, INTERVAL);
                }
            }
            (refused_count, (self.proposed_offset - first_offset) / MESSAGE_BYTES)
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

    /// Other lanes take four fifths of this lane's throughput, as at an onset of filler.
    #[test]
    fn steady_load_is_refused_only_if_others_delay_it_for_over_a_second() {
        for (interval_count, is_refusal_expected) in [(20, false), (50, true)] {
            let mut model = Model::default();
            model.run_intervals(150, 50, 700);
            let refused_count =
                model.run_intervals(interval_count, 50, 10).0 + model.run_intervals(50, 50, 700).0;
            assert_eq!(refused_count > 0, is_refusal_expected, "interval_count={interval_count}");
        }
    }

    #[test]
    fn heavy_overload_has_a_short_queue_from_its_start() {
        // The model has no window, and 5,000 messages per interval are 62 MB/s.
        let mut model = Model::default();
        model.run_intervals(WAIT_INTERVALS, 15_000, 5_000);
        assert!(model.get_admitted_offset() < UNMEASURED_BYTES + MESSAGE_BYTES);
        model.run_intervals(100, 15_000, 5_000);
        assert_eq!(model.run_intervals(20, 15_000, 5_000).1, 20 * 5_000);
        let queued_intervals = (model.get_admitted_offset() - model.proposed_offset) / MESSAGE_BYTES / 5_000;
        assert!(queued_intervals <= 9, "queued_intervals={queued_intervals}");
    }

    #[test]
    fn overload_keeps_the_throughput_and_a_short_queue() {
        let mut model = Model::default();
        model.run_intervals(50, 50, 100);
        model.run_intervals(150, 300, 100);
        assert_eq!(model.run_intervals(100, 300, 100).1, 100 * 100);
        let queued_intervals = (model.get_admitted_offset() - model.proposed_offset) / MESSAGE_BYTES / 100;
        assert!(queued_intervals <= 9, "queued_intervals={queued_intervals}");
        assert_eq!(model.run_intervals(100, 50, 100).0, 0);
    }
}
