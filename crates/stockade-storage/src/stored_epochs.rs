//! Reads the epoch proofs of a data directory that may be in use, or that must not be converted.
//!
//! Invariant: the directory is neither locked nor written.
//! Cost: a scan from the newest segment that has an intact manifest. Memory: one manifest.

use std::{collections::BTreeMap, fs::File, ops::ControlFlow, path::Path, sync::Arc};

use stockade_types::{Digest, EpochProof};

use crate::{
    StorageError, commit,
    copy::list_segments,
    disk::{AttachedFile, Disk, LOG_DIRECTORY},
    error::IoContext,
    manifest::Manifest,
    record::{RecordKind, scan_records},
};

/// Returns the readable epoch proofs in `directory`, in ascending order. Their signatures are not verified.
pub fn read_epoch_proofs(directory: &Path, group_id: Digest) -> Result<Vec<Arc<EpochProof>>, StorageError> {
    let (disk, log_directory) = (Disk::open_read_only(directory, group_id)?, directory.join(LOG_DIRECTORY));
    let mut proofs = BTreeMap::new();
    for segment in list_segments(&log_directory)?.into_iter().rev() {
        let path = log_directory.join(segment.get_file_name());
        let input = AttachedFile::new(File::open(&path).add_context("open", &path)?, path)?;
        let file_length = input.file.metadata().add_context("inspect", &input.path)?.len();
        let length = commit::recover_commit(&disk, &input, segment.base)
            .map_or(file_length, |commit| commit.synced_length);
        let (mut manifest, mut has_manifest) = (Manifest::default(), false);
        scan_records(&disk, &input, segment.base, length, |location, kind, body| {
            has_manifest |= kind == RecordKind::Manifest;
            manifest.apply_record(location, kind, body, u64::MAX);
            ControlFlow::Continue(())
        });
        proofs.append(&mut manifest.epoch_proofs);
        if has_manifest {
            break;
        }
    }
    Ok(proofs.into_values().collect())
}
