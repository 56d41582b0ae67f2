//! Reports the damaged blocks of the log to the event loop, which must not read the disk itself.
//!
//! Memory: one list of at most 2,048 heights per [`POLL_INTERVAL`].

use std::{collections::BTreeSet, io, sync::mpsc, time::Duration};

use stockade_replica::DamagedBlock;
use stockade_storage::Reader;

use crate::driver::{Notification, Notifier};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Starts the thread, which ends when the returned sender is dropped.
pub(crate) fn start_damage_monitor(reader: Reader, notifier: Notifier) -> io::Result<mpsc::Sender<()>> {
    let (stop_sender, stop_receiver) = mpsc::channel();
    std::thread::Builder::new().name("damage-monitor".into()).spawn(move || {
        let mut had_damage = false;
        while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            let damaged_heights = reader.get_damaged_heights();
            let heights: BTreeSet<_> =
                damaged_heights.iter().copied().chain(reader.get_unconfirmed_repairs()).collect();
            let describe_damage = |height| DamagedBlock {
                height,
                summary_digest: reader.read_block(height + 1).ok().map(|child| child.summary.previous),
                is_record_readable: reader.read_block(height).is_ok(),
                is_readable: damaged_heights.binary_search(&height).is_err(),
            };
            let blocks: Vec<_> = heights.into_iter().map(describe_damage).collect();
            if std::mem::replace(&mut had_damage, !blocks.is_empty()) || had_damage {
                notifier.send_notification(Notification::Damage(blocks));
            }
        }
    })?;
    Ok(stop_sender)
}
