//! Estimates how long the service needs for the messages that it has not applied, so that admission can bound that time.
//!
//! Invariant: load that the service keeps up with is never refused, since its recent admissions count for at most
//! [`ORDERING_TIME`]. Until the service has applied a message, nothing is refused.
//! Memory: constant.

use std::time::{Duration, Instant};

use stockade_types::DeliverySummary;

/// Admitted messages count until they are normally delivered, with this time constant.
const ORDERING_TIME: Duration = Duration::from_millis(400);
/// The time per message is the mean over about this much of the service's work.
const AVERAGED_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// The index after the newest delivered message, and after the newest applied one if that is known.
    delivered_index: u64,
    applied_index: Option<u64>,
    delivered_timestamp_ms: u64,
    /// The block time by which the log was ahead of the newest applied block, once that was applied.
    lag: Duration,
    /// The mean time that the service takes for a block without messages. Larger blocks do not add to it.
    empty_block_duration: Option<Duration>,
    /// The decaying sums of the seconds that the service has spent on messages beyond that, and of their number.
    work: (f64, f64),
    /// The decaying number of admitted messages, and its time.
    admitted: Option<(f64, Instant)>,
}

impl Backlog {
    pub fn record_delivery(&mut self, summary: &DeliverySummary) {
        self.delivered_index = summary.get_end_index();
        self.delivered_timestamp_ms = summary.timestamp_ms;
    }

    /// Call it when the service has another height without having applied a block.
    pub fn reset_position(&mut self) {
        (self.applied_index, self.lag) = (None, Duration::ZERO);
    }

    /// Records that the service took `duration` for a block.
    pub fn record_applied_block(&mut self, summary: &DeliverySummary, duration: Duration) {
        self.applied_index = Some(summary.get_end_index());
        self.lag = Duration::from_millis(self.delivered_timestamp_ms.saturating_sub(summary.timestamp_ms));
        if summary.message_count == 0 {
            let mean_duration = self.empty_block_duration.unwrap_or(duration);
            self.empty_block_duration = Some((3 * mean_duration + duration) / 4);
            return;
        }
        let (decay, (duration_s, message_count)) =
            ((-duration.div_duration_f64(AVERAGED_DURATION)).exp(), self.work);
        let messages_duration = duration.saturating_sub(self.empty_block_duration.unwrap_or_default());
        self.work = (
            duration_s * decay + messages_duration.as_secs_f64(),
            message_count * decay + f64::from(summary.message_count),
        );
    }

    pub fn get_lag(&self) -> Duration {
        self.lag
    }

    /// Returns how many of `offered_count` messages the service can begin within `max_wait`, and counts them as admitted.
    pub fn admit_messages(&mut self, now: Instant, offered_count: usize, max_wait: Duration) -> usize {
        let decay_count = |(count, counted_at): (f64, Instant)| {
            count * (-(now - counted_at).div_duration_f64(ORDERING_TIME)).exp()
        };
        let unordered_count = self.admitted.map_or(0.0, decay_count);
        let unapplied_count =
            self.applied_index.map_or(0, |index| self.delivered_index.saturating_sub(index));
        let admitted_count = match self.work {
            (duration_s, message_count) if duration_s > 0.0 => {
                let max_count = max_wait.as_secs_f64() * message_count / duration_s;
                offered_count.min((max_count - unapplied_count as f64 - unordered_count).ceil() as usize)
            }
            _ => offered_count,
        };
        self.admitted = Some((unordered_count + admitted_count as f64, now));
        admitted_count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use stockade_types::Digest;

    use super::*;

    const STEP: Duration = Duration::from_millis(40);
    const MAX_WAIT: Duration = Duration::from_secs(2);
    const ORDERING_STEPS: usize = 7;
    /// The service applies 1,000 messages per second.
    const COUNT_PER_STEP: usize = 40;

    fn create_summary(first_index: usize, message_count: usize) -> DeliverySummary {
        DeliverySummary {
            previous: Digest::ZERO,
            height: 0,
            block: Digest::ZERO,
            timestamp_ms: 0,
            first_index: first_index as u64,
            message_count: message_count as u32,
            root: Digest::ZERO,
        }
    }

    /// Offers `offered_counts[i]` messages in step `i`. Returns the refused and the applied messages, and the largest
    /// number that waited for the service.
    fn run_steps(offered_counts: &[usize]) -> (usize, usize, usize) {
        let (mut backlog, started_at) = (Backlog::default(), Instant::now());
        let mut unordered_counts = VecDeque::from([0; ORDERING_STEPS]);
        let (mut refused_count, mut delivered_count, mut applied_count, mut max_waiting_count) = (0, 0, 0, 0);
        for (step, &offered_count) in (0..).zip(offered_counts) {
            let admitted_count = backlog.admit_messages(started_at + STEP * step, offered_count, MAX_WAIT);
            refused_count += offered_count - admitted_count;
            unordered_counts.push_back(admitted_count);
            delivered_count += unordered_counts.pop_front().unwrap();
            backlog.record_delivery(&create_summary(delivered_count, 0));
            max_waiting_count = max_waiting_count.max(delivered_count - applied_count);
            let count = COUNT_PER_STEP.min(delivered_count - applied_count);
            backlog.record_applied_block(
                &create_summary(applied_count, count),
                Duration::from_millis(count as u64),
            );
            applied_count += count;
        }
        (refused_count, applied_count, max_waiting_count)
    }

    #[test]
    fn load_that_the_service_sustains_is_never_refused() {
        assert_eq!(run_steps(&[COUNT_PER_STEP; 1_000]).0, 0);
    }

    /// Each block takes 10 ms for its commit, and each message 10 µs.
    #[test]
    fn time_per_block_does_not_count_as_time_per_message() {
        let (mut backlog, mut first_index) = (Backlog::default(), 0);
        for message_count in [0, 1, 1, 0, 1] {
            let duration = Duration::from_millis(10) + Duration::from_micros(10 * message_count as u64);
            backlog.record_applied_block(&create_summary(first_index, message_count), duration);
            first_index += message_count;
        }
        assert_eq!(backlog.admit_messages(Instant::now(), 10_000, MAX_WAIT), 10_000);
    }

    #[test]
    fn hundredfold_burst_keeps_the_service_busy_with_a_wait_of_a_few_seconds() {
        let (refused_count, applied_count, max_waiting_count) =
            run_steps(&[vec![1; 50], vec![100 * COUNT_PER_STEP; 500]].concat());
        assert!(refused_count > 0 && max_waiting_count <= 3_200, "max_waiting_count={max_waiting_count}");
        assert!(applied_count >= (500 - ORDERING_STEPS) * COUNT_PER_STEP, "applied_count={applied_count}");
    }

    #[test]
    #[should_panic(expected = "the service cannot begin the burst within max_wait")]
    fn burst_before_the_first_applied_message_waits_at_most_max_wait() {
        let (_, _, max_waiting_count) = run_steps(&[vec![250 * COUNT_PER_STEP], vec![0; 50]].concat());
        assert!(
            max_waiting_count <= 3_200,
            "the service cannot begin the burst within max_wait: {max_waiting_count}"
        );
    }

    #[test]
    #[should_panic(expected = "the service cannot begin the burst within max_wait")]
    fn simultaneous_bursts_at_four_replicas_wait_at_most_max_wait() {
        let admit_burst = |_| {
            let mut backlog = Backlog::default();
            backlog.record_applied_block(&create_summary(0, COUNT_PER_STEP), STEP);
            backlog.admit_messages(Instant::now(), 10_000, MAX_WAIT)
        };
        let admitted_count: usize = (0..4).map(admit_burst).sum();
        assert!(
            admitted_count <= 3_200,
            "the service cannot begin the burst within max_wait: {admitted_count}"
        );
    }
}
