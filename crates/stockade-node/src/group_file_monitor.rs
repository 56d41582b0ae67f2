//! Passes the group file's epochs to the event loop whenever the file changes.
//!
//! Rationale: a replica gets epoch proofs over its links, and has none if it missed the key rotation or address change
//! of every other member. Memory: one group file per change.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc,
    time::Duration,
};

use stockade_types::{GroupFile, GroupFileError};

use crate::notifier::{Notification, Notifier};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a value that changes with every write or replacement of the file.
fn read_file_version(path: &Path) -> Option<(u64, u64, i64, i64)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec()))
}

/// Starts the thread, which ends when the returned sender is dropped.
pub(crate) fn start_group_file_monitor(path: PathBuf, notifier: Notifier) -> io::Result<mpsc::Sender<()>> {
    let (stop_sender, stop_receiver) = mpsc::channel();
    std::thread::Builder::new().name("group-file".into()).spawn(move || {
        // The first poll reads the file, since it may have changed while the replica started.
        let (mut read_version, mut logged_version) = (None, None);
        while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            let version = read_file_version(&path);
            if version.is_none() || version == read_version {
                continue;
            }
            match GroupFile::read_from(&path) {
                Ok(file) => {
                    read_version = version;
                    notifier.send_notification(Notification::GroupFile(file.epochs));
                }
                Err(error) => {
                    // A read can fail for a while without a change of the file.
                    if !matches!(error, GroupFileError::Read { .. }) {
                        read_version = version;
                    }
                    if std::mem::replace(&mut logged_version, version) != version {
                        tracing::warn!(%error, "ignoring the changed group file");
                    }
                }
            }
        }
    })?;
    Ok(stop_sender)
}
