//! Limits how long the batches of one of the replica's lanes wait for a proposal.
//!
//! Invariant: the limit depends only on what the leader has proposed, so a refusal causes no further refusals. Until a
//! byte has waited for the target delay while the leader proposed other lanes, the lane has no limit. A burst that the
//! group absorbs, slow commits and a view change therefore cause no refusal. From then on the lane may hold what was
//! proposed during the last target delay, which keeps its share in use and the delay near the target.
//! A lane that gets less than its guarantee, or has a new leader, has not caused its backlog. It may hold [`MAX_STALL`] of
//! that rate, until a correct leader has had the time to order it.
//! Memory: one sample per [`MIN_SAMPLE_INTERVAL`] of the target delay.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use crate::Precedence;

/// Added to the normal wait for a proposal to get the target delay.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(120);
/// A longer time between two blocks is a stall, which is not caused by queueing.
const MAX_GAP_INTERVALS: u32 = 4;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The limit ends this long after the last byte that the leader held back.
const LIMIT_LINGER: Duration = Duration::from_secs(1);
/// A steady lane uses half of its guarantee, so this outlasts the replacement of two leaders that hold its batches.
const MAX_STALL: Duration = Duration::from_millis(1_500);
/// A lane that is starved or nearly idle may still hold one full batch, which is what an overdue chain carries.
const MIN_LIMIT_BYTES: u64 = stockade_types::MAX_BATCH_BODY_BYTES as u64;

#[derive(Clone, Copy, Debug)]
struct Sample {
    service_time: Duration,
    proposed_offset: u64,
    admitted_offset: u64,
}

#[derive(Debug, Default)]
pub(super) struct QueueDelay {
    /// A clock that runs only while blocks are proposed.
    service_time: Duration,
    proposed_at: Instant,
    /// Only the first one can be older than the target delay.
    samples: VecDeque<Sample>,
    /// What was proposed during the last target delay, and what the guarantee allows to wait.
    limit_bytes: u64,
    guaranteed_bytes: u64,
    /// What may wait because the leader has stalled the lane.
    stall_bytes: u64,
    /// What waits because an earlier limit was higher. It drains while the heaviest client is refused.
    inherited_bytes: u64,
    limited_until: Instant,
}

impl QueueDelay {
    /// Records the state of the lane after a new block. `normal_wait` is the time from admission to proposal, and
    /// `guaranteed_rate` the bytes per second that a correct leader currently orders from the lane.
    pub fn record_block(
        &mut self,
        now: Instant,
        (proposed_offset, waiting_bytes): (u64, u64),
        normal_wait: Duration,
        block_interval: Duration,
        guaranteed_rate: u64,
    ) {
        let gap = now - std::mem::replace(&mut self.proposed_at, now);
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
        let proposed_bytes = proposed_offset.saturating_sub(oldest.proposed_offset);
        let earlier_bytes =
            self.inherited_bytes.max(self.limit_bytes).max(self.guaranteed_bytes).max(self.stall_bytes);
        self.limit_bytes = proposed_bytes.max(MIN_LIMIT_BYTES);
        self.inherited_bytes = earlier_bytes.min(waiting_bytes);
        let allowance = if now < self.limited_until { DELAY_ALLOWANCE / 3 } else { DELAY_ALLOWANCE };
        let mut overdue = self
            .samples
            .iter()
            .take_while(|sample| service_time - sample.service_time >= normal_wait + allowance);
        if overdue.any(|sample| proposed_offset < sample.admitted_offset) {
            if now >= self.limited_until {
                self.inherited_bytes = waiting_bytes;
            }
            self.limited_until = now + LIMIT_LINGER;
        }
        let get_bytes = |duration: Duration| (guaranteed_rate as f64 * duration.as_secs_f64()) as u64;
        let target_bytes = get_bytes(normal_wait + DELAY_ALLOWANCE);
        let is_stalled =
            self.samples.len() == 1 || (now < self.limited_until && proposed_bytes < target_bytes / 2);
        // The backlog of a steady lane drains at half of its guarantee, and the allowance at half of that.
        self.stall_bytes = (self.stall_bytes.saturating_sub(get_bytes(gap / 4))).max(if is_stalled {
            get_bytes(MAX_STALL)
        } else {
            0
        });
        self.guaranteed_bytes = target_bytes;
    }

    /// Call it while the group orders its capacity, which explains any delay.
    pub fn end_stall_allowance(&mut self) {
        self.stall_bytes = 0;
    }

    /// Returns the bytes that are proposed within `duration`, at the rate of the last target delay.
    pub fn estimate_proposed_bytes(&self, duration: Duration) -> u64 {
        let sampled_time =
            self.samples.front().map_or(Duration::ZERO, |oldest| self.service_time - oldest.service_time);
        (self.limit_bytes as f64 * duration.div_duration_f64(sampled_time.max(duration))) as u64
    }

    /// Returns the bytes that may wait for a proposal, which are at least `unmeasured_bytes` while the lane has no delay.
    pub fn get_limit(&self, now: Instant, unmeasured_bytes: u64, precedence: Precedence) -> u64 {
        let min_bytes = if now >= self.limited_until { unmeasured_bytes } else { 0 };
        let limit_bytes = self.limit_bytes.max(self.guaranteed_bytes).max(self.stall_bytes).max(min_bytes);
        let excess_bytes = self.inherited_bytes.saturating_sub(limit_bytes);
        precedence.scale_soft_limit(limit_bytes + precedence.scale_soft_limit(excess_bytes) - excess_bytes)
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
        guaranteed_rate: u64,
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
                    match offset - self.proposed_offset
                        < self.queue.get_limit(self.now, UNMEASURED_BYTES, Precedence::default())
                    {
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
                    self.queue.record_block(self.now, lane, NORMAL_WAIT, INTERVAL, self.guaranteed_rate);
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

    /// The lane is guaranteed twice its rate, and the leader serves a fifth of its rate.
    #[test]
    fn refusals_end_with_the_backlog_that_caused_them() {
        for (interval_count, is_refusal_expected) in [(75, false), (125, true)] {
            let mut model = Model { guaranteed_rate: 2_500 * MESSAGE_BYTES, ..Model::default() };
            model.run_intervals(150, 50, 700);
            let (refused_count, _) = model.run_intervals(interval_count, 50, 10);
            assert_eq!(refused_count > 0, is_refusal_expected, "interval_count={interval_count}");
            model.run_intervals(1, 0, 100);
            assert_eq!(model.run_intervals(150, 50, 100).0, 0, "interval_count={interval_count}");
        }
    }

    #[test]
    fn light_client_is_admitted_while_the_queue_of_an_onset_drains() {
        let mut model = Model::default();
        for _ in 0..300 {
            model.run_intervals(1, 5_000, 100);
            let waiting_bytes = model.get_admitted_offset() - model.proposed_offset;
            let limit_bytes = model.queue.get_limit(model.now, UNMEASURED_BYTES, Precedence::MAX);
            assert!(waiting_bytes < limit_bytes, "waiting_bytes={waiting_bytes}, limit_bytes={limit_bytes}");
        }
    }

    #[test]
    fn light_client_is_admitted_after_the_limit_has_fallen_below_its_queue() {
        let (mut queue, interval) = (QueueDelay::default(), Duration::from_millis(40));
        let (mut now, mut proposed_offset, mut waiting_bytes) = (Instant::default(), 0, 100_000);
        // The lane first gets a tenth of its guarantee, and then all of it.
        for block_bytes in [4_000; 50].into_iter().chain([40_000; 50]) {
            now = now + interval;
            proposed_offset += block_bytes;
            waiting_bytes -= block_bytes;
            queue.record_block(now, (proposed_offset, waiting_bytes), interval, interval, 1_000_000);
            waiting_bytes = waiting_bytes.max(queue.get_limit(now, 100_000, Precedence::default()));
            assert!(
                waiting_bytes < queue.get_limit(now, 100_000, Precedence::from_percent(80)),
                "at {now:?}"
            );
        }
    }

    /// A new leader's first block starts the allowance, and its second one finds the group at its capacity.
    #[test]
    fn light_client_is_admitted_if_the_stall_allowance_ends_before_the_lane_is_limited() {
        let (mut queue, mut now) = (QueueDelay::default(), Instant::default() + INTERVAL);
        queue.record_block(now, (0, 0), NORMAL_WAIT, INTERVAL, 1_000_000);
        let mut waiting_bytes = queue.get_limit(now, 100_000, Precedence::default());
        for index in 1..=30 {
            now = now + INTERVAL;
            waiting_bytes -= 40_000;
            queue.record_block(now, (index * 40_000, waiting_bytes), NORMAL_WAIT, INTERVAL, 1_000_000);
            queue.end_stall_allowance();
            assert!(queue.get_limit(now, 100_000, Precedence::default()) <= 400_000, "index={index}");
            let limit_bytes = queue.get_limit(now, 100_000, Precedence::from_percent(80));
            assert!(waiting_bytes < limit_bytes, "index={index}, {waiting_bytes} bytes exceed {limit_bytes}");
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
