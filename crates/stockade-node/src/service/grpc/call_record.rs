//! The height of the newest `ApplyBlock`, in a file that outlives a killed replica.
//!
//! Invariant: a block whose call the previous process may have left running is not sent again for [`APPLY_TIMEOUT`],
//! which is the time for which a stopping replica waits for that call.
//! Rationale: a cancelled call looks like a running one, so an unlimited wait would halt a service that drops the call
//! with its connection. The file is not synced, since no call survives a crash of the host.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, time::Instant};

use crate::service::{ServiceError, progress::APPLY_TIMEOUT};

const FILE_NAME: &str = "service-call-height";

pub(super) struct CallRecord {
    /// A full disk must not stop the service, so the record is lost if the file cannot be written.
    file: io::Result<File>,
    /// Of the previous process's last call; 0 without one.
    previous_height: u64,
    opened_at: Instant,
}

impl CallRecord {
    pub fn open_in(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let read_height = |file: &File| {
            let mut encoding = [0; 8];
            file.read_exact_at(&mut encoding, 0).ok().map(|()| u64::from_le_bytes(encoding))
        };
        let previous_height = file.as_ref().ok().and_then(read_height).unwrap_or(0);
        Self { file, previous_height, opened_at: Instant::now() }
    }

    pub fn record_call(&self, height: u64) {
        if let Ok(file) = &self.file {
            file.write_all_at(&height.to_le_bytes(), 0).ok();
        }
    }

    /// Fails while the service, which reports `applied_height`, may be running the previous process's call.
    pub fn check_previous_call(&self, applied_height: u64) -> Result<(), ServiceError> {
        let height = self.previous_height;
        if height.checked_sub(1) == Some(applied_height) && self.opened_at.elapsed() < APPLY_TIMEOUT {
            return Err(format!(
                "ApplyBlock of height {height} from before the restart may still be running"
            )
            .into());
        }
        Ok(())
    }
}
