//! The thread that finds the blocks that are older than `retention_s` in block time, and has them pruned.
//!
//! Invariant: blocks are pruned only below a height that the replica has allowed. The newest block that is older than
//! `retention_s` is kept, because it proves that no retained block is missing.
//! While no block arrives, block time advances with the monotonic clock, so a replica that a full disk has paused prunes.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use stockade_storage::Reader;

use crate::{
    driver::{Notification, Notifier},
    service::{ServiceNotification, spawn_thread},
};

const PRUNE_INTERVAL: Duration = Duration::from_secs(1);
/// While older blocks are being fetched, so that few more are fetched than necessary.
const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it ends the thread.
pub struct Retention {
    pub retention_s: u64,
    prunable_heights: mpsc::Sender<u64>,
    /// The greatest height that is known to be older than `retention_s`, or 0.
    expired_height: Arc<AtomicU64>,
}

impl Retention {
    pub fn start(reader: Reader, retention_s: u64, notifier: Notifier) -> io::Result<Self> {
        let (prunable_heights, receiver) = mpsc::channel();
        let expired_height = Arc::new(AtomicU64::new(find_expired_height(
            &reader,
            retention_s,
            reader.get_final_height(),
            Duration::ZERO,
        )));
        let retention = Self { retention_s, prunable_heights, expired_height: expired_height.clone() };
        spawn_thread("retention", move || {
            let mut prunable_height = 0;
            let (mut final_height, mut final_since) = (reader.get_final_height(), Instant::now());
            loop {
                if reader.get_final_height() != final_height {
                    (final_height, final_since) = (reader.get_final_height(), Instant::now());
                }
                let first_height = reader.get_first_height();
                expired_height.fetch_max(
                    find_expired_height(&reader, retention_s, final_height, final_since.elapsed()),
                    Ordering::Relaxed,
                );
                let expired_height = expired_height.load(Ordering::Relaxed);
                let height = expired_height.min(prunable_height);
                if height > first_height {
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

    pub fn allow_pruning(&self, height: u64) {
        self.prunable_heights.send(height).ok();
    }

    pub fn get_expired_height(&self) -> u64 {
        self.expired_height.load(Ordering::Relaxed)
    }
}

/// Returns the greatest stored height that is older than `retention_s`, or 0. An unreadable block counts as newer.
/// The block at `final_height` is at least `final_age` old.
fn find_expired_height(reader: &Reader, retention_s: u64, final_height: u64, final_age: Duration) -> u64 {
    let read_timestamp = |height| reader.read_block(height).ok().map(|block| block.header.timestamp_ms);
    let (mut lowest, mut highest) = (reader.get_first_height(), final_height);
    let now_ms = read_timestamp(highest)
        .map_or(0, |timestamp_ms| timestamp_ms.saturating_add(final_age.as_millis() as u64));
    let oldest_ms = now_ms.saturating_sub(retention_s.saturating_mul(1000));
    let mut expired_height = 0;
    while lowest < highest {
        let middle = lowest.midpoint(highest);
        if read_timestamp(middle).is_some_and(|timestamp_ms| timestamp_ms < oldest_ms) {
            (expired_height, lowest) = (middle, middle + 1);
        } else {
            highest = middle;
        }
    }
    expired_height
}
