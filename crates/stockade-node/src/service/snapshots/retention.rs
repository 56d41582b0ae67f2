//! The thread that finds the blocks that are older than `retention_s` in block time, and has them pruned.
//!
//! Invariant: blocks are pruned only below a height that the replica has allowed. The newest block that is older than
//! `retention_s` is kept, because it proves that no retained block is missing.
//! While no block arrives, block time advances with the monotonic clock, so a replica that a full disk has paused prunes.

use std::{
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use stockade_storage::Reader;
use stockade_types::HeightRanges;

use crate::{
    notifier::{Notification, Notifier},
    service::{ServiceNotification, results::Results, spawn_thread},
};

const PRUNE_INTERVAL: Duration = Duration::from_secs(1);
/// While older blocks are being fetched, so that few more are fetched than necessary.
const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it ends the thread.
pub struct Retention {
    prunable_heights: mpsc::Sender<u64>,
    /// The greatest height that is known to be older than `retention_s`, or 0.
    expired_height: Arc<AtomicU64>,
    /// The same for twice `retention_s`.
    min_pinned_height: Arc<AtomicU64>,
    /// They keep the roots of the blocks first.
    results: Arc<OnceLock<Weak<Results>>>,
}

impl Retention {
    pub fn start(reader: Reader, retention_s: u64, notifier: Notifier) -> io::Result<Self> {
        let (prunable_heights, receiver) = mpsc::channel();
        let expired_height =
            Arc::new(AtomicU64::new(find_expired_height(&reader, retention_s, Duration::ZERO)));
        let min_pinned_height = Arc::<AtomicU64>::default();
        let results = Arc::<OnceLock<Weak<Results>>>::default();
        let retention = Self {
            prunable_heights,
            expired_height: expired_height.clone(),
            min_pinned_height: min_pinned_height.clone(),
            results: results.clone(),
        };
        spawn_thread("retention", move || {
            let mut prunable_height = 0;
            let (mut newest_height, mut newest_since) = (None, Instant::now());
            loop {
                let heights = list_final_heights(&reader);
                if heights.get_last_height() != newest_height {
                    (newest_height, newest_since) = (heights.get_last_height(), Instant::now());
                }
                let first_height = reader.get_first_height();
                let height =
                    find_expired_height(&reader, retention_s.saturating_mul(2), newest_since.elapsed());
                min_pinned_height.fetch_max(height, Ordering::Relaxed);
                expired_height.fetch_max(
                    find_expired_height(&reader, retention_s, newest_since.elapsed()),
                    Ordering::Relaxed,
                );
                let expired_height = expired_height.load(Ordering::Relaxed);
                let height = expired_height.min(prunable_height);
                if let Some(lowest_height) =
                    heights.get_first_height().filter(|&lowest_height| height > lowest_height)
                    && (results.get().and_then(Weak::upgrade))
                        .is_none_or(|results| results.prepare_pruning(lowest_height..height))
                {
                    notifier.send_notification(Notification::Service(ServiceNotification::Prune { height }));
                }
                let may_backfill = first_height > expired_height.max(1);
                match receiver.recv_timeout(if may_backfill {
                    BACKFILL_POLL_INTERVAL
                } else {
                    PRUNE_INTERVAL
                }) {
                    Ok(height) => prunable_height = height,
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(retention)
    }

    /// Call it before [`Self::allow_pruning`].
    pub(in crate::service) fn attach_results(&self, results: &Arc<Results>) {
        self.results.get_or_init(|| Arc::downgrade(results));
    }

    pub fn allow_pruning(&self, height: u64) {
        self.prunable_heights.send(height).ok();
    }

    pub fn get_min_pinned_height(&self) -> u64 {
        self.min_pinned_height.load(Ordering::Relaxed)
    }

    pub fn get_expired_height(&self) -> u64 {
        self.expired_height.load(Ordering::Relaxed)
    }
}

/// Returns the held heights up to the final one, which is not held itself after a restore.
fn list_final_heights(reader: &Reader) -> HeightRanges {
    reader.get_held_ranges().compute_intersection(&(0..=reader.get_final_height()).into())
}

/// Returns the greatest held height that is older than `retention_s`, or 0. The newest block is at least `newest_age` old.
fn find_expired_height(reader: &Reader, retention_s: u64, newest_age: Duration) -> u64 {
    let heights = list_final_heights(reader).compute_difference(&reader.get_damaged_ranges());
    let read_timestamp = |height| reader.read_block(height).ok().map(|block| block.header.timestamp_ms);
    let newest_ms = heights.get_last_height().and_then(read_timestamp).unwrap_or(0);
    let now_ms = newest_ms.saturating_add(newest_age.as_millis() as u64);
    let oldest_ms = now_ms.saturating_sub(retention_s.saturating_mul(1000));
    find_last_match(&heights, |height| {
        read_timestamp(height).is_some_and(|timestamp_ms| timestamp_ms < oldest_ms)
    })
}

/// Bisects `heights` without its last element, and returns 0 if `is_match`, which must hold for a prefix, holds for none.
fn find_last_match(heights: &HeightRanges, is_match: impl Fn(u64) -> bool) -> u64 {
    let (mut lowest, mut highest) =
        (heights.get_first_height().unwrap_or(0), heights.get_last_height().unwrap_or(0));
    let mut last_match = 0;
    while lowest < highest {
        let middle = lowest.midpoint(highest);
        match heights.find_next_height(middle).filter(|&height| height < highest && is_match(height)) {
            Some(height) => (last_match, lowest) = (height, height + 1),
            None => highest = middle,
        }
    }
    last_match
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bisects_only_held_heights() {
        for mask in 0..1u32 << 10 {
            let held_heights: Vec<u64> = (1..=10).filter(|height| mask >> (height - 1) & 1 == 1).collect();
            let heights: HeightRanges = held_heights.iter().copied().collect();
            for max_height in 0..=10 {
                let expected = held_heights.iter().rev().skip(1).find(|&&height| height <= max_height);
                let actual = find_last_match(&heights, |height| {
                    held_heights.contains(&height) && height <= max_height
                });
                assert_eq!(
                    actual,
                    expected.copied().unwrap_or(0),
                    "heights={heights:?}, max_height={max_height}"
                );
            }
        }
    }
}
