//! Selects the checkpoints of a service whose snapshots take longer than their interval. No I/O.
//!
//! Rationale: pruning needs a snapshot that a quorum holds, and replicas that take the next checkpoint after each of their own
//! snapshots can alternate forever. They instead take the first one in each window of block time. A window's length
//! is a power of two, so replicas of different speeds share the windows of the slowest.
//! Invariant: a checkpoint is omitted only if both of the last two snapshots took longer than its distance from the
//! previous checkpoint, and only within four times that duration after the last one.

use std::time::{Duration, Instant};

#[derive(Default)]
pub(in crate::service) struct SnapshotSchedule {
    /// Of the last two snapshots. A single long one can be due to a pause of the process.
    durations: [Duration; 2],
    finished_at: Option<Instant>,
    /// The block time of the previous checkpoint.
    timestamp_ms: u64,
}

impl SnapshotSchedule {
    pub fn record_snapshot(&mut self, started_at: Instant, finished_at: Instant) {
        self.durations = [self.durations[1], finished_at - started_at];
        self.finished_at = Some(finished_at);
    }

    /// Returns whether the checkpoint at block time `timestamp_ms` should get a snapshot. Call it for every checkpoint.
    pub fn select_checkpoint(&mut self, now: Instant, timestamp_ms: u64) -> bool {
        let previous_ms = std::mem::replace(&mut self.timestamp_ms, timestamp_ms);
        let interval_ms = timestamp_ms.saturating_sub(previous_ms);
        let duration_ms = self.durations[0].min(self.durations[1]).as_millis() as u64;
        let window_ms = (duration_ms + interval_ms.min(duration_ms)).next_power_of_two();
        duration_ms <= interval_ms
            || timestamp_ms / window_ms > previous_ms / window_ms
            // Block time barely advances while it is ahead of the members' clocks.
            || self.finished_at.is_none_or(|at| now >= at + Duration::from_millis(window_ms))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const INTERVAL_MS: u64 = 5_120;
    const CHECKPOINT_COUNT: u64 = 400;

    /// Returns the checkpoints that get a snapshot. `get_duration_ms` receives the checkpoint's index.
    fn list_snapshots(
        first_index: u64,
        block_step_ms: u64,
        get_duration_ms: impl Fn(u64) -> u64,
    ) -> BTreeSet<u64> {
        let (mut schedule, start, mut indexes) =
            (SnapshotSchedule::default(), Instant::now(), BTreeSet::new());
        let mut running: Option<(Instant, Instant)> = None;
        for index in first_index..CHECKPOINT_COUNT {
            let now = start + Duration::from_millis(index * INTERVAL_MS);
            if let Some((started_at, finished_at)) = running.take_if(|(_, finished_at)| *finished_at <= now) {
                schedule.record_snapshot(started_at, finished_at);
            }
            if schedule.select_checkpoint(now, index * block_step_ms) && running.is_none() {
                running = Some((now, now + Duration::from_millis(get_duration_ms(index))));
                indexes.insert(index);
            }
        }
        indexes
    }

    #[test]
    fn replicas_share_snapshots_that_take_longer_than_the_interval() {
        for durations_ms in [[6_500; 4], [12_000; 4], [4_000, 6_500, 12_000, 27_000], [5_000; 4]] {
            let snapshots = [0, 1, 2, 3].map(|replica| {
                let get_jitter_ms = |index| (index * 97 + replica * 131) % 400;
                list_snapshots(replica, INTERVAL_MS, |index| {
                    durations_ms[replica as usize] + get_jitter_ms(index)
                })
            });
            let is_shared = |index| snapshots.iter().all(|indexes| indexes.contains(&index));
            for first_index in 0..CHECKPOINT_COUNT - 30 {
                assert!(
                    (first_index..first_index + 30).any(is_shared),
                    "{durations_ms:?} from index {first_index}"
                );
            }
        }
    }

    #[test]
    fn single_long_snapshot_omits_no_later_checkpoint() {
        let indexes =
            list_snapshots(0, INTERVAL_MS, |index| if index == 5 { 100 * INTERVAL_MS } else { 5_000 });
        assert_eq!(indexes, (0..=5).chain(105..CHECKPOINT_COUNT).collect());
    }

    #[test]
    fn snapshots_continue_while_block_time_is_constant() {
        assert_eq!(list_snapshots(0, 0, |_| 1_000).len() as u64, CHECKPOINT_COUNT);
        assert!(list_snapshots(0, 0, |_| 6_500).len() as u64 >= CHECKPOINT_COUNT / 3);
    }
}
