//! Copies and checks the snapshot files of a data directory, which a service needs once the log is pruned.

use std::{
    fs::{self, File},
    io::{self, Read, Seek},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_sync::{SNAPSHOT_CHUNK_BYTES, SnapshotCertification, SnapshotManifest};
use stockade_types::{Checkpoint, EpochChain, MAX_MEMBERS, MemberSet, Membership, is_bug_planted};

use crate::{RecoveryError, document::replace_file, error::IoContext};

pub const SNAPSHOT_DIRECTORY: &str = "snapshots";

/// Returns the height and the path of each file named `HEIGHT-DIGEST.*`, in ascending order of height.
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
    files.sort_unstable();
    Ok(files)
}

fn is_manifest(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "manifest")
}

/// Under storage format version 2, a kill can leave an empty manifest. That snapshot has no signatures.
fn is_unfinished(manifest_path: &Path) -> bool {
    fs::metadata(manifest_path).is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
        && !manifest_path.with_extension("standing").exists()
}

/// Copies the files that the target lacks of each complete snapshot whose manifest path `is_selected` accepts. All files
/// are opened before the first is copied, so a replica that deletes a snapshot meanwhile does not affect its copy.
/// With `allows_read_errors`, the copy of an unreadable file is empty, which verification treats like any other damage.
pub fn copy_snapshots(
    source_directory: &Path,
    target_directory: &Path,
    allows_read_errors: bool,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<(), RecoveryError> {
    let directory = target_directory.join(SNAPSHOT_DIRECTORY);
    (fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory))
        .and_then(|()| File::open(target_directory)?.sync_all())
        .add_context("create", &directory)?;
    let mut copies = Vec::new();
    for (_, path) in list_files(source_directory)? {
        let (manifest_path, target_path) =
            (path.with_extension("manifest"), directory.join(path.file_name().unwrap_or_default()));
        if is_selected(&manifest_path)
            && manifest_path.try_exists().add_context("inspect", &path)?
            && !is_unfinished(&manifest_path)
            && !target_path.exists()
        {
            match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => copies.push((target_path, result.add_context("open", &path)?, path)),
            }
        }
    }
    // A manifest is written after its data, and marks the snapshot as complete.
    copies.sort_by_key(|(path, ..)| is_manifest(path));
    for (path, mut file, source_path) in copies {
        if (!is_manifest(&path) || path.with_extension("data").exists())
            && let Err(copy_error) = replace_file(&path, &mut file)
        {
            // `copy_error` does not distinguish a failed read from a failed write.
            match file.rewind().and_then(|()| io::copy(&mut file, &mut io::sink())) {
                Ok(_) => return Err(copy_error),
                Err(_) if allows_read_errors => replace_file(&path, &mut io::empty())?,
                Err(error) => return Err(error).add_context("read", &source_path),
            }
        }
    }
    Ok(())
}

/// Durably deletes the snapshots above `max_height`, whose blocks a recovery may replace.
pub fn delete_snapshots_above(data_directory: &Path, max_height: u64) -> Result<(), RecoveryError> {
    let directory = data_directory.join(SNAPSHOT_DIRECTORY);
    let mut files = list_files(data_directory)?.into_iter().filter(|(height, _)| *height > max_height);
    files.try_for_each(|(_, path)| {
        fs::remove_file(&path).and_then(|()| File::open(&directory)?.sync_all()).add_context("delete", &path)
    })
}

/// A snapshot whose chunks match its manifest.
#[derive(Clone, Debug)]
pub struct IntactSnapshot {
    pub manifest: SnapshotManifest,
    pub manifest_path: PathBuf,
}

impl IntactSnapshot {
    pub fn read_certification(&self) -> Option<SnapshotCertification> {
        SnapshotCertification::decode(&fs::read(self.manifest_path.with_extension("standing")).ok()?)
    }

    /// Returns each epoch from that of the snapshot's height on, with its members that have signed the snapshot.
    fn iter_signers<'a>(
        &self,
        epochs: &'a EpochChain,
    ) -> impl Iterator<Item = (&'a Arc<Membership>, MemberSet)> {
        let signatures =
            self.read_certification().map(|certification| certification.offer.signatures).unwrap_or_default();
        let id = self.manifest.compute_id();
        // Whoever forges a manifest chooses its `epoch`.
        let closed_count =
            epochs.get_proofs().partition_point(|proof| proof.closing_header.height < id.height);
        let numbers = self.manifest.epoch.max(closed_count as u64)..=u64::MAX;
        numbers.map_while(|number| epochs.get_membership(number)).map(move |membership| {
            let valid = (signatures.iter().take(MAX_MEMBERS))
                .filter(|(signer, signature)| membership.verify_statement(*signer, &id, signature));
            (membership, valid.map(|&(signer, _)| signer).collect())
        })
    }

    /// Returns whether `f + 1` members of the snapshot's epoch or a later one have signed it, possibly with retired keys.
    pub fn is_signed(&self, epochs: &EpochChain) -> bool {
        self.iter_signers(epochs)
            .any(|(membership, signers)| signers.len() >= membership.thresholds.one_honest)
    }

    /// Returns whether retired keys and the hostile members of the newest epoch cannot have made its signatures.
    pub fn is_certified(&self, epochs: &EpochChain) -> bool {
        self.iter_signers(epochs).any(|(membership, signers)| {
            let current_signers = signers - epochs.get_retired_members(membership.epoch.number);
            signers.len() >= membership.thresholds.one_honest
                && (current_signers.len() >= epochs.get_newest().thresholds.one_honest
                    || is_bug_planted("snapshot_of_retired_keys"))
        })
    }

    /// Returns whether the file with the snapshot's signatures exists but is unusable.
    pub fn has_damaged_certification(&self) -> bool {
        match fs::read(self.manifest_path.with_extension("standing")) {
            Ok(content) => SnapshotCertification::decode(&content).is_none(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// Returns the replica's part of the snapshot.
    pub fn read_checkpoint(&self) -> Result<Checkpoint, RecoveryError> {
        let (path, mut state) = (self.manifest_path.with_extension("data"), Vec::new());
        (File::open(&path).and_then(|file| file.take(self.manifest.replica_bytes).read_to_end(&mut state)))
            .add_context("read", &path)?;
        let height = self.manifest.height;
        Ok(Checkpoint { height, replay_from_height: height + 1, state: state.into() })
    }
}

/// Returns each manifest, whether or not its snapshot is intact or certified. A damaged manifest is `None`.
pub fn read_manifests(data_directory: &Path) -> Result<Vec<Option<SnapshotManifest>>, RecoveryError> {
    let paths =
        list_files(data_directory)?.into_iter().map(|(_, path)| path).filter(|path| is_manifest(path));
    Ok(paths.map(|path| SnapshotManifest::decode(&fs::read(path).ok()?)).collect())
}

/// Returns the height of each snapshot, and the snapshot if it is intact.
pub fn verify_snapshots(data_directory: &Path) -> Result<Vec<(u64, Option<IntactSnapshot>)>, RecoveryError> {
    let verify_snapshot = |height: u64, path: PathBuf| {
        let manifest = SnapshotManifest::decode(&fs::read(&path).ok()?)?;
        let data = File::open(path.with_extension("data")).ok()?;
        (0..manifest.chunk_digests.len() as u32).try_for_each(|index| {
            let mut chunk = Vec::new();
            (&data).take(SNAPSHOT_CHUNK_BYTES as u64).read_to_end(&mut chunk).ok()?;
            manifest.verify_chunk(index, &chunk).then_some(())
        })?;
        (manifest.height == height).then_some(IntactSnapshot { manifest, manifest_path: path })
    };
    let manifests = list_files(data_directory)?.into_iter().filter(|(_, path)| is_manifest(path));
    Ok(manifests.map(|(height, path)| (height, verify_snapshot(height, path))).collect())
}
