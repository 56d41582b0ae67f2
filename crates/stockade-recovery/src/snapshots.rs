//! Copies and checks the snapshot files of a data directory, which a service needs once the log is pruned.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use stockade_sync::{SNAPSHOT_CHUNK_BYTES, SnapshotManifest};

use crate::{RecoveryError, document::replace_file, error::IoContext};

const SNAPSHOT_DIRECTORY: &str = "snapshots";

/// Returns the height and the path of each file named `HEIGHT-DIGEST.*`, with the manifests last.
fn list_files(data_directory: &Path) -> Result<Vec<(u64, PathBuf)>, RecoveryError> {
    let directory = data_directory.join(SNAPSHOT_DIRECTORY);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result
            .and_then(|entries| entries.collect::<io::Result<Vec<_>>>())
            .add_context("list", &directory)?,
    };
    let parse_entry = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.split_once('-')?.0.parse().ok()?, entry.path()))
    };
    let mut files: Vec<_> = entries.into_iter().filter_map(parse_entry).collect();
    files.sort_by_key(|(_, path)| is_manifest(path));
    Ok(files)
}

fn is_manifest(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "manifest")
}

/// Copies the complete snapshots that the target lacks. One that is deleted meanwhile is skipped.
pub fn copy_snapshots(source_directory: &Path, target_directory: &Path) -> Result<(), RecoveryError> {
    let directory = target_directory.join(SNAPSHOT_DIRECTORY);
    for (_, path) in list_files(source_directory)? {
        let target_path = directory.join(path.file_name().unwrap_or_default());
        // A manifest is written after its data, and marks the snapshot as complete.
        if !path.with_extension("manifest").exists()
            || target_path.with_extension("manifest").exists()
            || (is_manifest(&path) && !target_path.with_extension("data").exists())
        {
            continue;
        }
        fs::create_dir_all(&directory).add_context("create", &directory)?;
        match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => replace_file(&target_path, &mut result.add_context("open", &path)?)?,
        }
    }
    Ok(())
}

/// Deletes the snapshots above `max_height`, whose blocks a recovery may replace.
pub fn delete_snapshots_above(data_directory: &Path, max_height: u64) -> Result<(), RecoveryError> {
    let mut files = list_files(data_directory)?.into_iter().filter(|(height, _)| *height > max_height);
    files.try_for_each(|(_, path)| fs::remove_file(&path).add_context("delete", &path))
}

/// Returns the height of each snapshot, and whether all of its chunks match its manifest.
pub fn verify_snapshots(data_directory: &Path) -> Result<Vec<(u64, bool)>, RecoveryError> {
    let verify_snapshot = |path: &Path| {
        let manifest = SnapshotManifest::decode(&fs::read(path).ok()?)?;
        let data = File::open(path.with_extension("data")).ok()?;
        (0..manifest.chunk_digests.len() as u32).try_for_each(|index| {
            let mut chunk = Vec::new();
            (&data).take(SNAPSHOT_CHUNK_BYTES as u64).read_to_end(&mut chunk).ok()?;
            manifest.verify_chunk(index, &chunk).then_some(())
        })
    };
    let manifests = list_files(data_directory)?.into_iter().filter(|(_, path)| is_manifest(path));
    let mut snapshots: Vec<_> =
        manifests.map(|(height, path)| (height, verify_snapshot(&path).is_some())).collect();
    snapshots.sort_unstable();
    Ok(snapshots)
}
