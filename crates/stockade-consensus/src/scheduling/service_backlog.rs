//! Measures the replica's own service, and derives the capacity that the replica states for it.
//!
//! Invariants:
//! - A service that keeps up states its measured rate. Until it has applied a message, it states [`INITIAL_MESSAGE_TIME`].
//! - A service that falls behind states less, down to [`MIN_RATE_FRACTION`] of that. This corrects for the time that it
//!   spends on empty blocks, queries and snapshots, and drains what was ordered at a rate that proved too high.
//! - Refusals cannot preserve the estimate that causes them: the first cheap messages after a pause outweigh it, and a
//!   service that applies no blocks marks it as provisional, and withdraws it during an outage.
//!
//! Memory: constant.

use std::time::Duration;

use stockade_types::DeliverySummary;

use super::{ServiceCapacity, ServiceEstimate};

/// With the default wait, the members admit 160 messages before the first of them is measured.
const INITIAL_MESSAGE_TIME: Duration = Duration::from_millis(25);
/// A call is overdue once it has taken [`MIN_WAIT`] plus this multiple of the measured time of its messages.
const OVERDUE_TIME_FACTOR: f64 = 4.0;
/// The time per message is the mean over about this much of the service's work. No block counts for more, so cheap
/// messages soon outweigh one slow block.
const AVERAGED_DURATION: Duration = Duration::from_secs(1);
/// The time constant, in block time, with which the work of a service that is mostly idle is forgotten.
const FORGETTING_DURATION: Duration = Duration::from_secs(10);
/// The longest pause that lowers the weight of earlier work, to 5%. One imprecise block thus cannot lift the limit.
const MAX_FORGETTING_PAUSE: Duration = Duration::from_secs(30);
/// A service in an outage states its estimate for this much block time, so that a restart does not lift the limit.
const OUTAGE_ESTIMATE_LIFETIME: Duration = Duration::from_secs(5);
/// A message may wait for this fraction of the longest lag, since a leader orders more than correct members admit.
const LAG_PER_WAIT: u32 = 4;
/// A shorter wait would not cover the time in which the members learn of a block.
const MIN_WAIT: Duration = Duration::from_millis(500);
/// With a longer one, the shares would forget more messages than a lower stated rate makes up for.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// Between these fractions of the longest lag, the stated rate falls linearly. A steeper fall would oscillate.
const SLOWING_LAG_FRACTIONS: [f64; 2] = [0.125, 0.5];
/// Queries take up to half of a service's time. `f` liars can make the group follow one service that is catching up, so
/// the fraction is no lower than those need.
const MIN_RATE_FRACTION: f64 = 0.4;

/// Decaying sums over the recent blocks.
#[derive(Clone, Copy, Debug, Default)]
struct WorkSums {
    duration_s: f64,
    message_count: f64,
}

impl WorkSums {
    fn has_messages(self) -> bool {
        self.message_count > 0.0
    }

    /// Returns at least 1 ns, since 0 states no limit.
    fn get_message_time_s(self) -> f64 {
        match self.has_messages() {
            true => (self.duration_s / self.message_count).max(1e-9),
            false => INITIAL_MESSAGE_TIME.as_secs_f64(),
        }
    }
}

#[derive(Debug, Default)]
pub struct ServiceBacklog {
    /// The newest delivered block.
    delivered: Option<DeliverySummary>,
    /// The height of the newest applied block and the index after it, if the service has applied it in this process.
    applied: Option<(u64, u64)>,
    /// The block time from which the service has had unapplied blocks, or that of the newest applied one if it is later.
    waiting_since_ms: Option<u64>,
    /// The timestamp of the first block delivered since the service last applied one. A new position does not reset it.
    stalled_since_ms: Option<u64>,
    /// The mean time that the service takes for a block without messages. Larger blocks do not add to it.
    empty_block_duration: Option<Duration>,
    /// The time that it has spent on messages beyond that, and the same with each block weighted by its messages. The
    /// latter is precise after one large block, whereas small ones mostly measure jitter and the cost of a commit.
    work: [WorkSums; 2],
    /// The timestamp of the newest block in those sums.
    worked_timestamp_ms: u64,
    /// The block that the service was last given.
    started: Option<DeliverySummary>,
}

impl ServiceBacklog {
    pub fn record_delivery(&mut self, summary: &DeliverySummary) {
        self.delivered = Some(*summary);
        self.stalled_since_ms.get_or_insert(summary.timestamp_ms);
        // The time before this block is no lag if the service had nothing to apply in it.
        if self.waiting_since_ms.is_none()
            || self.applied.is_some_and(|(height, _)| height + 1 == summary.height)
        {
            self.waiting_since_ms = Some(summary.timestamp_ms);
        }
    }

    /// Call it when the service has another height without having applied a block.
    pub fn reset_position(&mut self) {
        (self.applied, self.waiting_since_ms, self.started) = (None, None, None);
    }

    pub fn record_started_block(&mut self, summary: &DeliverySummary) {
        self.started = Some(*summary);
    }

    /// Records that the service took `duration` for a block.
    pub fn record_applied_block(&mut self, summary: &DeliverySummary, duration: Duration) {
        self.applied = Some((summary.height, summary.get_end_index()));
        (self.waiting_since_ms, self.started) = (Some(summary.timestamp_ms), None);
        self.stalled_since_ms = None;
        if summary.message_count == 0 {
            let mean_duration = self.empty_block_duration.unwrap_or(duration);
            self.empty_block_duration = Some((3 * mean_duration + duration) / 4);
        } else {
            (self.work, self.worked_timestamp_ms) = (self.add_work(summary, duration), summary.timestamp_ms);
        }
    }

    /// Returns [`Self::work`] after a block that took `duration`.
    fn add_work(&self, summary: &DeliverySummary, duration: Duration) -> [WorkSums; 2] {
        let messages_duration = duration.saturating_sub(self.empty_block_duration.unwrap_or_default());
        let weight = AVERAGED_DURATION.div_duration_f64(messages_duration.max(AVERAGED_DURATION));
        let gap = Duration::from_millis(summary.timestamp_ms.saturating_sub(self.worked_timestamp_ms));
        let work_age = messages_duration.min(AVERAGED_DURATION).div_duration_f64(AVERAGED_DURATION);
        let count = f64::from(summary.message_count);
        let add_block = |sums: WorkSums, weight: f64, max_gap: Duration| {
            let decay = (-work_age - gap.min(max_gap).div_duration_f64(FORGETTING_DURATION)).exp();
            WorkSums {
                duration_s: sums.duration_s * decay + weight * messages_duration.as_secs_f64(),
                message_count: sums.message_count * decay + weight * count,
            }
        };
        // The weighted sums outlast a pause, so that the jitter of the next small block does not lower the rate.
        [
            add_block(self.work[0], weight, MAX_FORGETTING_PAUSE),
            add_block(self.work[1], weight * count, AVERAGED_DURATION),
        ]
    }

    /// Returns the block time by which the log is ahead of the service, whatever the service is doing.
    pub fn get_lag(&self) -> Duration {
        self.get_block_time_since(self.waiting_since_ms)
    }

    fn get_block_time_since(&self, since_ms: Option<u64>) -> Duration {
        let timestamps_ms = self.delivered.map(|summary| summary.timestamp_ms).zip(since_ms);
        Duration::from_millis(
            timestamps_ms.map_or(0, |(newest_ms, since_ms)| newest_ms.saturating_sub(since_ms)),
        )
    }

    fn get_measured_capacity(&self, max_lag: Duration) -> ServiceCapacity {
        let [mean_time_s, weighted_time_s] = self.work.map(WorkSums::get_message_time_s);
        create_capacity(mean_time_s.min(weighted_time_s), max_lag)
    }

    /// Returns the capacity of a service that applies no blocks, and so neither drains a backlog nor corrects its
    /// estimate. After [`OUTAGE_ESTIMATE_LIFETIME`] it states no limit, which leaves the rate to the running services.
    pub fn get_outage_estimate(&self, max_lag: Duration) -> ServiceEstimate {
        let capacity = match self.get_block_time_since(self.stalled_since_ms) > OUTAGE_ESTIMATE_LIFETIME {
            true => create_capacity(0.0, max_lag),
            false => self.get_measured_capacity(max_lag),
        };
        self.create_estimate(capacity, true)
    }

    /// Returns the estimate of a service that has been applying the started block, if any, for `applying_duration`.
    pub fn get_estimate(
        &self,
        applying_duration: Duration,
        max_lag: Duration,
        max_lag_blocks: u64,
    ) -> ServiceEstimate {
        let started_count = self.started.map_or(0, |summary| summary.message_count);
        let expected_s = f64::from(started_count) * self.work[0].get_message_time_s();
        let is_overdue =
            applying_duration.saturating_sub(MIN_WAIT).as_secs_f64() > OVERDUE_TIME_FACTOR * expected_s;
        let capacity = self.get_capacity(applying_duration, max_lag, max_lag_blocks);
        self.create_estimate(capacity, is_overdue || !self.work[0].has_messages())
    }

    fn create_estimate(&self, capacity: ServiceCapacity, is_provisional: bool) -> ServiceEstimate {
        let measured_time_ns = match self.work[0].has_messages() {
            true => self.get_measured_capacity(Duration::ZERO).message_time_ns,
            false => 0,
        };
        ServiceEstimate { capacity, is_provisional, measured_time_ns }
    }

    fn get_capacity(
        &self,
        applying_duration: Duration,
        max_lag: Duration,
        max_lag_blocks: u64,
    ) -> ServiceCapacity {
        let started = self.started.filter(|summary| summary.message_count > 0);
        let started_work = started.map_or(self.work, |summary| self.add_work(&summary, applying_duration));
        let [mean_time_s, weighted_time_s] = [0, 1]
            .map(|index| self.work[index].get_message_time_s().max(started_work[index].get_message_time_s()));
        // The weights only remove the overhead of small blocks. Where those are cheaper, a large block is outdated, and
        // the small blocks that its estimate admits would never outweigh it.
        let weighted_time_s = weighted_time_s.min(mean_time_s);
        let (block_count, message_count) =
            self.delivered.zip(self.applied).map_or((0, 0), |(newest, applied)| {
                (newest.height.saturating_sub(applied.0), newest.get_end_index().saturating_sub(applied.1))
            });
        let backlog_s = (message_count as f64 * weighted_time_s).max(self.get_lag().as_secs_f64());
        let lag_fraction =
            (backlog_s / max_lag.as_secs_f64()).max(block_count as f64 / max_lag_blocks as f64);
        let [start, end] = SLOWING_LAG_FRACTIONS;
        // Small blocks can also hold the costly messages, which a backlog then shows.
        let mean_fraction = (lag_fraction / start).min(1.0);
        let message_time_s = weighted_time_s + mean_fraction * (mean_time_s - weighted_time_s);
        let slowing = ((lag_fraction - start) / (end - start)).clamp(0.0, 1.0);
        create_capacity(message_time_s / (1.0 - slowing * (1.0 - MIN_RATE_FRACTION)), max_lag)
    }
}

fn create_capacity(message_time_s: f64, max_lag: Duration) -> ServiceCapacity {
    let max_wait_ds = ((max_lag / LAG_PER_WAIT).clamp(MIN_WAIT, MAX_WAIT).as_millis() / 100) as u8;
    ServiceCapacity { message_time_ns: (message_time_s * 1e9).round() as u32, max_wait_ds }
}

#[cfg(test)]
mod tests {
    use stockade_types::Digest;

    use super::*;

    const MAX_LAG: Duration = Duration::from_secs(8);

    /// A log with a block every 40 ms, unless a test advances the timestamp.
    #[derive(Default)]
    struct Log {
        backlog: ServiceBacklog,
        newest: Option<DeliverySummary>,
        timestamp_ms: u64,
    }

    impl Log {
        fn deliver_block(&mut self, message_count: u32) -> DeliverySummary {
            self.timestamp_ms += 40;
            let summary = DeliverySummary {
                previous: Digest::ZERO,
                height: self.newest.map_or(1, |summary| summary.height + 1),
                block: Digest::ZERO,
                timestamp_ms: self.timestamp_ms,
                first_index: self.newest.map_or(0, |summary| summary.get_end_index()),
                message_count,
                root: Digest::ZERO,
            };
            self.backlog.record_delivery(&summary);
            *self.newest.insert(summary)
        }

        fn apply_block(&mut self, message_count: u32, duration: Duration) {
            let summary = self.deliver_block(message_count);
            self.backlog.record_applied_block(&summary, duration);
        }

        fn get_rate(&self, applying_duration: Duration) -> u64 {
            let capacity = self.backlog.get_capacity(applying_duration, MAX_LAG, 200);
            capacity.count_messages(Duration::from_secs(1)).round() as u64
        }
    }

    /// Each block takes 10 ms for its commit, and each message 10 µs.
    #[test]
    fn time_per_block_does_not_count_as_time_per_message() {
        let mut log = Log::default();
        for message_count in [0, 1, 1, 0, 1] {
            log.apply_block(
                message_count,
                Duration::from_millis(10) + Duration::from_micros(10) * message_count,
            );
        }
        assert!((99_900..100_100).contains(&log.get_rate(Duration::ZERO)));
    }

    /// Each round admits what the stated capacity allows.
    #[test]
    fn cheap_messages_outweigh_a_block_of_100_seconds_within_six_rounds() {
        let mut log = Log::default();
        log.apply_block(1, Duration::from_secs(100));
        for _ in 0..6 {
            let capacity = log.backlog.get_capacity(Duration::ZERO, MAX_LAG, 200);
            let count = capacity.count_messages(capacity.get_max_wait()).ceil() as u32;
            log.apply_block(count, Duration::from_micros(100) * count);
        }
        assert!(log.get_rate(Duration::ZERO) >= 200, "the rate is {}", log.get_rate(Duration::ZERO));
    }

    /// Returns the rate after 500 messages of 100 ms, a pause, and `block_count` blocks of two messages of 100 µs.
    fn measure_rate_after_costly_block(pause_ms: u64, block_count: usize) -> u64 {
        let mut log = Log::default();
        log.apply_block(500, Duration::from_secs(50));
        log.timestamp_ms += pause_ms;
        assert_eq!(log.get_rate(Duration::ZERO), 10);
        (0..block_count).for_each(|_| log.apply_block(2, Duration::from_micros(200)));
        log.get_rate(Duration::ZERO)
    }

    #[test]
    fn small_cheap_blocks_outweigh_a_large_costly_one() {
        let rate = measure_rate_after_costly_block(0, 100);
        assert!(rate >= 200, "the rate is {rate}");
    }

    #[test]
    fn pause_lowers_the_weight_of_a_costly_block_without_lifting_the_limit() {
        let rate = measure_rate_after_costly_block(3_600_000, 5);
        assert!((200..250).contains(&rate), "the rate is {rate}");
    }

    #[test]
    fn jitter_of_a_small_block_after_a_pause_does_not_lower_the_rate() {
        let mut log = Log::default();
        log.apply_block(200, Duration::from_millis(20));
        log.timestamp_ms += 3_600_000;
        log.apply_block(1, Duration::from_millis(5));
        assert!(log.get_rate(Duration::ZERO) > 9_500, "the rate is {}", log.get_rate(Duration::ZERO));
    }

    /// A failing service reports its position again before each attempt.
    #[test]
    fn service_in_an_outage_withdraws_its_estimate_until_it_applies_a_block() {
        let mut log = Log::default();
        log.apply_block(1, Duration::from_millis(500));
        let first_unapplied = log.deliver_block(1);
        for expected_time_ns in [500_000_000, 500_000_000, 0, 0] {
            log.backlog.reset_position();
            log.timestamp_ms += 2_000;
            log.deliver_block(1);
            assert_eq!(log.backlog.get_outage_estimate(MAX_LAG).capacity.message_time_ns, expected_time_ns);
        }
        log.backlog.record_applied_block(&first_unapplied, Duration::from_millis(500));
        log.deliver_block(1);
        assert!(log.backlog.get_outage_estimate(MAX_LAG).capacity.is_limited());
    }

    #[test]
    fn large_block_outweighs_small_ones_until_the_service_is_behind() {
        let mut log = Log::default();
        (0..20).for_each(|_| log.apply_block(1, Duration::from_millis(5)));
        log.apply_block(200, Duration::from_millis(20));
        assert!(log.get_rate(Duration::ZERO) > 9_500, "the rate is {}", log.get_rate(Duration::ZERO));
        (0..25).for_each(|_| _ = log.deliver_block(0));
        assert!(log.get_rate(Duration::ZERO) < 2_000, "the rate is {}", log.get_rate(Duration::ZERO));
    }

    #[test]
    fn first_block_limits_the_rate_before_it_is_applied() {
        let mut log = Log::default();
        let summary = log.deliver_block(100);
        log.backlog.record_started_block(&summary);
        assert_eq!(log.get_rate(Duration::from_millis(500)), 40);
        assert_eq!(log.get_rate(Duration::from_secs(5)), 20);
    }

    #[test]
    fn estimate_is_provisional_before_the_first_message_and_during_an_overdue_call() {
        let mut log = Log::default();
        let is_provisional = |log: &Log, applying_s| {
            log.backlog.get_estimate(Duration::from_secs(applying_s), MAX_LAG, 200).is_provisional
        };
        assert!(is_provisional(&log, 0));
        log.apply_block(10, Duration::from_millis(10));
        let summary = log.deliver_block(1_000);
        log.backlog.record_started_block(&summary);
        assert_eq!([0, 4, 5].map(|applying_s| is_provisional(&log, applying_s)), [false, false, true]);
    }

    #[test]
    fn lag_rises_while_the_service_applies_no_block_but_not_during_a_stall_of_the_group() {
        let mut log = Log::default();
        log.apply_block(10, Duration::from_millis(10));
        log.timestamp_ms += 60_000;
        log.deliver_block(0);
        assert_eq!((log.backlog.get_lag(), log.get_rate(Duration::ZERO)), (Duration::ZERO, 1_000));
        log.timestamp_ms += 8_960;
        log.deliver_block(0);
        assert_eq!((log.backlog.get_lag(), log.get_rate(Duration::ZERO)), (Duration::from_secs(9), 400));
        assert_eq!(log.backlog.get_measured_capacity(MAX_LAG).message_time_ns, 1_000_000);
    }
}
