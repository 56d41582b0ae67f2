//! What the replica has found to be wrong with its service's state, kept across a restart of the replica.
//!
//! Rationale: finding it again takes a comparison with the peers, and until then the service would answer. A state
//! that was above the log cannot be found again at all once the log has passed it.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use serde::{Deserialize, Serialize};
use stockade_results::Contradiction;
pub(super) use stockade_results::FINDINGS_FILE;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Findings {
    pub diverged_height: Option<u64>,
    pub refuted_height: Option<u64>,
    pub mismatch_height: Option<u64>,
    pub unconfirmed_height: Option<u64>,
    pub foreign_height: Option<u64>,
    pub contradiction: Option<Contradiction>,
}

impl Findings {
    /// Returns whether the members contradict the service's state or results, so that its snapshots may be wrong.
    pub fn is_contradicted(&self) -> bool {
        self.diverged_height.is_some() || self.contradiction.is_some()
    }

    pub fn read_from(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => Ok(serde_json::from_slice(&result?)?),
        }
    }

    pub fn write_to(&self, path: &Path) -> io::Result<()> {
        if *self == Self::default() {
            return fs::remove_file(path);
        }
        write_json(path, self)
    }
}

/// Replaces the file at `path` durably and atomically.
pub(super) fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = fs::File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
