//! Refuses a follower's service whose state may come from blocks that a recovery has abandoned.
//!
//! Invariant: a service gets only blocks of its follower's synced log, and a follower whose log is abandoned exits. So only a
//! state that is older than the data directory can be of an abandoned history.
//! Rationale: a service reports only a height. Members compare their state digests, and followers have no such check.

use std::{
    fs,
    path::{Path, PathBuf},
};

use stockade_types::EpochChain;

use super::super::{ServiceSetupError, ServiceState, findings::write_json, state::Outage};

/// It exists from the creation of a follower's log until its service has reported a height that is known to be of this history.
const MARKER_FILE: &str = "unchecked-service.json";

pub struct StateOrigin {
    marker_path: PathBuf,
}

/// Call it for a follower's `data_directory` whose log is new or restored. Its service must then report a height that no
/// recovery can have abandoned.
pub fn mark_service_unchecked(data_directory: &Path) -> Result<(), ServiceSetupError> {
    let path = data_directory.join(MARKER_FILE);
    write_json(&path, &()).map_err(|cause| ServiceSetupError::Marker { path, cause })
}

impl StateOrigin {
    pub fn new(data_directory: &Path) -> Self {
        Self { marker_path: data_directory.join(MARKER_FILE) }
    }

    /// `epochs` must include those that began up to the service's `height`.
    pub(super) fn check_height(&self, height: u64, epochs: &EpochChain) -> Result<(), Outage> {
        let path = &self.marker_path;
        if !path.try_exists().unwrap_or(true) {
            return Ok(());
        }
        let kept_height = epochs.list_last_kept_heights().into_values().min().unwrap_or(u64::MAX);
        if height > kept_height {
            let message = format!(
                "the service's state at height {height} is older than the data directory, and may include blocks that a recovery \
                 abandoned after height {kept_height}; reset its state. If it has never applied such a block, delete {}",
                path.display()
            );
            return Err(Outage::new(ServiceState::Foreign, message));
        }
        fs::remove_file(path).and_then(|()| fs::File::open(path.with_file_name("."))?.sync_all()).map_err(
            |error| Outage::new(ServiceState::Down, format!("cannot delete {}: {error}", path.display())),
        )
    }
}
