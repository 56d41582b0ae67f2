//! The snapshot files: `HEIGHT-DIGEST.data`, and `HEIGHT-DIGEST.manifest` once the data is complete and synced.
//! `HEIGHT-DIGEST.standing` holds a [`SnapshotCertification`] and its digest; without it the snapshot is uncertified.
//! `inherited-interval` holds the interval of [`stockade_replica::SnapshotPolicy::Inherited`] in decimal.
//!
//! Invariant: every chunk is checked against the manifest when it is read, so damage is never served or restored.
//! A download needs no record of its progress: the chunks that pass this check are the ones that it has.

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::{self, File},
    io::{self, Read, Write},
    num::NonZeroU64,
    ops::RangeInclusive,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use stockade_replica::{
    MAX_REPLICA_STATE_BYTES, MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_FORMAT_VERSION,
    SnapshotCertification, SnapshotId, SnapshotManifest, SnapshotOffer, StorageInput, compute_chunk_digest,
};
use stockade_types::{Checkpoint, Digest, create_private_directory, encode};

use crate::service::lock;

/// Below the data directory.
pub const SNAPSHOT_DIRECTORY: &str = "snapshots";
const CREATION_FILE_NAME: &str = "new.data";
/// Renamed to a manifest, a certification or the interval.
const TEMPORARY_FILE_NAME: &str = "new.standing";
const INTERVAL_FILE_NAME: &str = "inherited-interval";
/// In the order of deletion.
const EXTENSIONS: [&str; 3] = ["manifest", "data", "standing"];

#[derive(Debug)]
pub struct SnapshotStore {
    directory: PathBuf,
    manifests: Mutex<BTreeMap<SnapshotId, Arc<SnapshotManifest>>>,
    /// Its files may be intact, so they are kept until a later snapshot is deleted.
    unreadable: Mutex<Option<UnreadableSnapshot>>,
    creation_error: Mutex<Option<String>>,
}

/// A snapshot whose manifest or certification could not be read at the start.
#[derive(Debug)]
struct UnreadableSnapshot {
    height: u64,
    manifest_path: PathBuf,
    cause: String,
}

/// Returns `None` if the file does not exist. An error names the file.
fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))),
        Ok(content) => Ok(Some(content)),
    }
}

/// A data file whose chunks may be missing or damaged.
pub struct PartialSnapshot {
    pub id: SnapshotId,
    pub manifest: Arc<SnapshotManifest>,
    file: File,
}

fn get_chunk_offset(index: u32) -> u64 {
    u64::from(index) * SNAPSHOT_CHUNK_BYTES as u64
}

impl PartialSnapshot {
    /// An error of the kind `InvalidData` means that the chunk is missing or damaged.
    fn read_chunk(&self, index: u32) -> io::Result<Vec<u8>> {
        let remaining_bytes = self.manifest.get_total_bytes().saturating_sub(get_chunk_offset(index));
        let mut chunk = vec![0; remaining_bytes.min(SNAPSHOT_CHUNK_BYTES as u64) as usize];
        match self.file.read_exact_at(&mut chunk, get_chunk_offset(index)) {
            Ok(()) if self.manifest.verify_chunk(index, &chunk) => Ok(chunk),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Err(create_damage_error(self.id, index)),
        }
    }

    fn read_replica_state(&self) -> io::Result<Bytes> {
        let replica_bytes = self.manifest.replica_bytes as usize;
        let stored_bytes = replica_bytes.min(self.file.metadata()?.len() as usize);
        let mut state = Vec::with_capacity(stored_bytes + SNAPSHOT_CHUNK_BYTES);
        for index in 0..replica_bytes.div_ceil(SNAPSHOT_CHUNK_BYTES) as u32 {
            state.extend(self.read_chunk(index)?);
        }
        state.truncate(replica_bytes);
        Ok(state.into())
    }

    pub fn write_chunk(&self, index: u32, chunk: &[u8]) -> io::Result<()> {
        self.file.write_all_at(chunk, get_chunk_offset(index))
    }

    pub fn list_missing_chunks(&self) -> Vec<u32> {
        (0..self.manifest.chunk_digests.len() as u32)
            .filter(|&index| self.read_chunk(index).is_err())
            .collect()
    }
}

/// Reads a snapshot from `offset` to its end, and verifies each chunk.
struct ChunkReader {
    snapshot: PartialSnapshot,
    offset: u64,
    /// The rest of the current chunk, from `offset`.
    unread: Bytes,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() && self.offset < self.snapshot.manifest.get_total_bytes() {
            let index = (self.offset / SNAPSHOT_CHUNK_BYTES as u64) as u32;
            let chunk = Bytes::from(self.snapshot.read_chunk(index)?);
            self.unread = chunk.slice((self.offset - get_chunk_offset(index)) as usize..);
        }
        let length = buffer.len().min(self.unread.len());
        buffer[..length].copy_from_slice(&self.unread.split_to(length));
        self.offset += length as u64;
        Ok(length)
    }
}

/// Divides what is written into chunks, and hashes each.
struct ChunkWriter {
    file: File,
    chunk: Vec<u8>,
    chunk_digests: Vec<Digest>,
    size_bytes: u64,
}

impl ChunkWriter {
    fn write_chunk(&mut self) -> io::Result<()> {
        if !self.chunk.is_empty() {
            self.chunk_digests.push(compute_chunk_digest(&self.chunk));
            self.file.write_all(&self.chunk)?;
            self.chunk.clear();
        }
        Ok(())
    }

    fn check_size(&self, name: &str, limit_bytes: u64) -> io::Result<()> {
        let create_error = || io::Error::other(format!("{name} exceeds the limit of {limit_bytes} bytes"));
        (self.size_bytes <= limit_bytes).then_some(()).ok_or_else(create_error)
    }
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(SNAPSHOT_CHUNK_BYTES - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..length]);
        self.size_bytes += length as u64;
        self.check_size("the snapshot", MAX_SNAPSHOT_BYTES)?;
        if self.chunk.len() == SNAPSHOT_CHUNK_BYTES {
            self.write_chunk()?;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SnapshotStore {
    /// Ignores damaged manifests, whose files are deleted with the next snapshot. A failed read is an error, except
    /// that of one snapshot beside another that has a certification.
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        create_private_directory(&directory)?;
        let store = Self {
            directory,
            creation_error: Mutex::default(),
            manifests: Mutex::default(),
            unreadable: Mutex::default(),
        };
        let (mut failures, mut has_certification) = (Vec::new(), false);
        for entry in store.directory.read_dir()? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "manifest") {
                match store.load_manifest(&path) {
                    Ok(is_certification_intact) => has_certification |= is_certification_intact,
                    Err(error) => failures.push((path, error)),
                }
            }
        }
        if let Some((manifest_path, error)) = failures.pop() {
            let height =
                manifest_path.file_name().and_then(|name| name.to_str()?.split_once('-')?.0.parse().ok());
            let Some(height) = height.filter(|_| has_certification && failures.is_empty()) else {
                return Err(error);
            };
            tracing::warn!(height, %error, "a snapshot is unreadable, so it is not used");
            *lock(&store.unreadable) =
                Some(UnreadableSnapshot { height, manifest_path, cause: error.to_string() });
        }
        Ok(store)
    }

    /// Lists the snapshot unless its manifest is damaged, and returns whether it has an intact certification.
    fn load_manifest(&self, path: &Path) -> io::Result<bool> {
        let manifest = read_optional_file(path)?.and_then(|content| SnapshotManifest::decode(&content));
        let Some(manifest) =
            manifest.filter(|manifest| path == self.get_path(manifest.compute_id(), "manifest"))
        else {
            return Ok(false);
        };
        let certification = self.read_certification(manifest.compute_id())?;
        lock(&self.manifests).insert(manifest.compute_id(), Arc::new(manifest));
        Ok(certification.is_some())
    }

    fn read_certification(&self, id: SnapshotId) -> io::Result<Option<SnapshotCertification>> {
        let content = read_optional_file(&self.get_path(id, "standing"))?;
        Ok(content
            .and_then(|content| SnapshotCertification::decode(&content))
            .filter(|certification| certification.offer.id == id))
    }

    fn get_path(&self, id: SnapshotId, extension: &str) -> PathBuf {
        self.directory.join(format!("{}-{}.{extension}", id.height, id.digest))
    }

    pub fn get_manifest(&self, id: SnapshotId) -> Option<Arc<SnapshotManifest>> {
        lock(&self.manifests).get(&id).cloned()
    }

    pub fn list_ids(&self) -> Vec<SnapshotId> {
        lock(&self.manifests).keys().copied().collect()
    }

    /// Returns the stored signatures of each snapshot that has readable ones.
    pub fn read_offers(&self) -> Vec<SnapshotOffer> {
        self.list_ids().into_iter().filter_map(|id| Some(self.read_certification(id).ok()??.offer)).collect()
    }

    /// Deletes every file that belongs neither to a complete snapshot nor to `kept`.
    fn delete_other_files(&self, kept: Option<SnapshotId>) -> io::Result<()> {
        let ids = self.list_ids().into_iter().chain(kept);
        let mut kept_paths: Vec<_> =
            ids.flat_map(|id| EXTENSIONS.map(|name| self.get_path(id, name))).collect();
        if let Some(unreadable) = &*lock(&self.unreadable) {
            kept_paths.extend(EXTENSIONS.map(|name| unreadable.manifest_path.with_extension(name)));
        }
        for entry in self.directory.read_dir()? {
            let path = entry?.path();
            if path.extension().is_some_and(|name| EXTENSIONS.iter().any(|extension| name == *extension))
                && !kept_paths.contains(&path)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Gives the store in `directory` hard links to a snapshot, which outlast its deletion here. The caller syncs that directory.
    pub fn link_snapshot(&self, id: SnapshotId, directory: &Path) -> io::Result<()> {
        ["data", "manifest"]
            .into_iter()
            .map(|extension| self.get_path(id, extension))
            .try_for_each(|path| fs::hard_link(&path, directory.join(path.file_name().unwrap_or_default())))
    }

    pub fn delete_snapshot(&self, id: SnapshotId) {
        lock(&self.manifests).remove(&id);
        lock(&self.unreadable).take_if(|unreadable| unreadable.height < id.height);
        if let Err(error) =
            EXTENSIONS.into_iter().try_for_each(|name| fs::remove_file(self.get_path(id, name)))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(height = id.height, %error, "cannot delete a snapshot");
        }
    }

    /// Replaces the file at `path` durably and atomically.
    fn replace_file(&self, path: PathBuf, content: &[u8]) -> io::Result<()> {
        let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
        let mut file = File::create(&temporary_path)?;
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(&self.directory)?.sync_all()
    }

    pub fn write_certification(&self, certification: &SnapshotCertification) -> io::Result<()> {
        self.replace_file(self.get_path(certification.offer.id, "standing"), &certification.encode())
    }

    pub fn write_inherited_interval(&self, interval_blocks: Option<NonZeroU64>) -> io::Result<()> {
        let content = interval_blocks.map_or(0, u64::from).to_string();
        self.replace_file(self.directory.join(INTERVAL_FILE_NAME), content.as_bytes())
    }

    /// Returns `None` for an unreadable file too, since the peers state the interval again.
    pub fn read_inherited_interval(&self) -> Option<NonZeroU64> {
        fs::read_to_string(self.directory.join(INTERVAL_FILE_NAME)).ok()?.parse().ok()
    }

    /// Returns the inputs that tell a starting replica about its snapshots.
    pub fn describe_snapshots(&self) -> io::Result<Vec<StorageInput>> {
        let manifests = lock(&self.manifests).clone();
        let describe_snapshot = |(id, manifest): (_, Arc<SnapshotManifest>)| {
            let (size_bytes, certification) = (manifest.get_total_bytes(), self.read_certification(id)?);
            Ok(StorageInput::SnapshotStored { id, size_bytes, certification })
        };
        manifests.into_iter().map(describe_snapshot).collect()
    }

    /// Makes a snapshot whose data file is written durable and visible.
    fn commit_snapshot(
        &self,
        id: SnapshotId,
        manifest: Arc<SnapshotManifest>,
        data: &File,
    ) -> io::Result<()> {
        data.sync_all()?;
        self.replace_file(self.get_path(id, "manifest"), &encode(&manifest))?;
        lock(&self.manifests).insert(id, manifest);
        Ok(())
    }

    /// `write_replica_state` returns the snapshot's epoch.
    pub fn create_snapshot(
        &self,
        height: u64,
        write_replica_state: impl FnOnce(&mut dyn Write) -> io::Result<u64>,
        service_state: Option<Box<dyn Read + Send>>,
    ) -> io::Result<Arc<SnapshotManifest>> {
        self.delete_other_files(None)?;
        let path = self.directory.join(CREATION_FILE_NAME);
        let write_snapshot = || {
            let file = File::create(&path)?;
            let mut output =
                ChunkWriter { file, chunk: Vec::new(), chunk_digests: Vec::new(), size_bytes: 0 };
            let epoch = write_replica_state(&mut output)?;
            output.check_size("the replica's state", MAX_REPLICA_STATE_BYTES)?;
            let replica_bytes = output.size_bytes;
            let service_bytes =
                service_state.map(|mut state| io::copy(&mut state, &mut output)).transpose()?;
            output.write_chunk()?;
            let manifest = Arc::new(SnapshotManifest {
                format_version: SNAPSHOT_FORMAT_VERSION,
                height,
                epoch,
                replica_bytes,
                service_bytes,
                chunk_digests: output.chunk_digests,
            });
            let id = manifest.compute_id();
            fs::rename(&path, self.get_path(id, "data"))?;
            self.commit_snapshot(id, manifest.clone(), &output.file).map(|()| manifest)
        };
        // A partial file must not keep a full disk full.
        let manifest = write_snapshot().inspect_err(|_| drop(self.delete_other_files(None)))?;
        *lock(&self.creation_error) = None;
        Ok(manifest)
    }

    pub fn read_replica_state(&self, manifest: &Arc<SnapshotManifest>) -> io::Result<Bytes> {
        let id = manifest.compute_id();
        let file = File::open(self.get_path(id, "data"))?;
        PartialSnapshot { id, manifest: manifest.clone(), file }.read_replica_state()
    }

    pub fn record_creation_error(&self, height: u64, error: &impl Display) {
        let message = format!("the snapshot at height {height} has failed, which can stop pruning: {error}");
        *lock(&self.creation_error) = Some(message);
    }

    /// Returns why the newest attempt to create a snapshot has failed.
    pub fn get_creation_error(&self) -> Option<String> {
        lock(&self.creation_error).clone()
    }

    /// Returns how many bytes the file system lacks for the rest of a download.
    fn compute_missing_bytes(&self, manifest: &SnapshotManifest) -> u64 {
        let free_bytes = nix::sys::statvfs::statvfs(&self.directory)
            .map_or(u64::MAX, |status| status.blocks_available().saturating_mul(status.fragment_size()));
        let stored_bytes =
            fs::metadata(self.get_path(manifest.compute_id(), "data")).map_or(0, |file| file.blocks() * 512);
        manifest.get_total_bytes().saturating_sub(stored_bytes).saturating_sub(free_bytes)
    }

    /// Deletes a download that lacked space, which would keep the disk full. Returns whether it would fit in place of
    /// every snapshot but the newest.
    pub fn discard_download(&self, manifest: &SnapshotManifest) -> bool {
        drop(self.delete_other_files(None));
        let older_bytes =
            lock(&self.manifests).values().rev().skip(1).map(|older| older.get_total_bytes()).sum();
        self.compute_missing_bytes(manifest) <= older_bytes
    }

    /// Keeps the chunks of an earlier download of the same snapshot.
    pub fn open_download(&self, manifest: Arc<SnapshotManifest>) -> io::Result<PartialSnapshot> {
        let id = manifest.compute_id();
        self.delete_other_files(Some(id))?;
        let missing_bytes = self.compute_missing_bytes(&manifest);
        if missing_bytes > 0 {
            let message = format!(
                "the file system lacks {missing_bytes} bytes for the snapshot at height {}",
                id.height
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.get_path(id, "data"))?;
        Ok(PartialSnapshot { id, manifest, file })
    }

    /// Returns the replica's state.
    pub fn finish_download(&self, download: &PartialSnapshot) -> io::Result<Bytes> {
        self.commit_snapshot(download.id, download.manifest.clone(), &download.file)?;
        download.read_replica_state()
    }

    /// Returns the replica's state from the newest snapshot in `heights` in which that state is intact.
    pub fn read_checkpoint(&self, heights: RangeInclusive<u64>) -> io::Result<Option<Checkpoint>> {
        let manifests = lock(&self.manifests).clone();
        for (id, manifest) in manifests.into_iter().rev().filter(|(id, _)| heights.contains(&id.height)) {
            match self.open_snapshot(id, manifest).and_then(|snapshot| snapshot.read_replica_state()) {
                Ok(state) => {
                    return Ok(Some(Checkpoint {
                        height: id.height,
                        replay_from_height: id.height + 1,
                        state,
                    }));
                }
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
        match &*lock(&self.unreadable) {
            Some(unreadable) if heights.contains(&unreadable.height) => {
                Err(io::Error::other(unreadable.cause.clone()))
            }
            _ => Ok(None),
        }
    }

    fn open_snapshot(&self, id: SnapshotId, manifest: Arc<SnapshotManifest>) -> io::Result<PartialSnapshot> {
        Ok(PartialSnapshot { id, manifest, file: File::open(self.get_path(id, "data"))? })
    }

    /// Yields a reader of the replica's state of each snapshot below `end_height` in which it is intact, newest first.
    pub fn open_replica_states(&self, end_height: u64) -> impl Iterator<Item = impl Read> {
        self.list_ids().into_iter().rev().filter(move |id| id.height < end_height).filter_map(|id| {
            let snapshot = self.open_snapshot(id, self.get_manifest(id)?).ok()?;
            let replica_bytes = snapshot.manifest.replica_bytes;
            let chunk_count = replica_bytes.div_ceil(SNAPSHOT_CHUNK_BYTES as u64) as u32;
            let is_intact = (0..chunk_count).all(|index| snapshot.read_chunk(index).is_ok());
            is_intact.then(|| ChunkReader { snapshot, offset: 0, unread: Bytes::new() }.take(replica_bytes))
        })
    }

    /// Checks every chunk, and returns a reader of the service's state.
    pub fn open_service_state(&self, manifest: &Arc<SnapshotManifest>) -> io::Result<impl Read + use<>> {
        let snapshot = self.open_snapshot(manifest.compute_id(), manifest.clone())?;
        if let Some(&index) = snapshot.list_missing_chunks().first() {
            return Err(create_damage_error(snapshot.id, index));
        }
        Ok(ChunkReader { snapshot, offset: manifest.replica_bytes, unread: Bytes::new() })
    }

    /// Returns a verified chunk, or the manifest if `chunk_index` is `None`.
    pub fn read_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        let manifests = lock(&self.manifests).clone();
        let (id, manifest) = manifests.into_iter().find(|(id, _)| id.digest == digest)?;
        match chunk_index {
            Some(index) => self.open_snapshot(id, manifest).ok()?.read_chunk(index).ok(),
            None => Some(encode(&manifest)),
        }
    }
}

fn create_damage_error(id: SnapshotId, index: u32) -> io::Error {
    let message = format!("chunk {index} of the snapshot at height {} is damaged", id.height);
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_store(service_state: &[u8]) -> (tempfile::TempDir, SnapshotStore, Arc<SnapshotManifest>) {
        let directory = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(directory.path().into()).unwrap();
        let service_state = Box::new(io::Cursor::new(service_state.to_vec()));
        let manifest =
            store.create_snapshot(64, |output| output.write_all(b"replica").map(|()| 0), Some(service_state));
        (directory, store, manifest.unwrap())
    }

    fn create_service_state() -> Vec<u8> {
        (0..3 * SNAPSHOT_CHUNK_BYTES).map(|position| (position % 251) as u8).collect()
    }

    #[test]
    fn resumes_a_download_after_a_restart_and_a_torn_write() {
        let expected = create_service_state();
        let (_source_directory, source, manifest) = create_store(&expected);
        let read_chunk = |index| source.read_part(manifest.compute_id().digest, Some(index)).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let open_store = || SnapshotStore::open(directory.path().into()).unwrap();
        let download = open_store().open_download(manifest.clone()).unwrap();
        download.write_chunk(2, &read_chunk(2)).unwrap();
        download.write_chunk(0, &read_chunk(0)[..1000]).unwrap();

        let store = open_store();
        assert!(store.list_ids().is_empty());
        let download = store.open_download(manifest.clone()).unwrap();
        assert_eq!(download.list_missing_chunks(), [0, 1, 3]);
        [0, 1, 3].into_iter().for_each(|index| download.write_chunk(index, &read_chunk(index)).unwrap());
        assert_eq!(store.finish_download(&download).unwrap(), "replica");
        let mut actual = Vec::new();
        open_store().open_service_state(&manifest).unwrap().read_to_end(&mut actual).unwrap();
        assert!(actual == expected);
        assert_eq!(open_store().list_ids(), [download.id]);
    }

    #[test]
    fn refuses_a_download_that_exceeds_the_free_space_and_deletes_its_chunks() {
        let (directory, store, held) = create_store(b"state");
        let manifest = Arc::new(SnapshotManifest { service_bytes: Some(1 << 60), ..(*held).clone() });
        let partial_path = store.get_path(manifest.compute_id(), "data");
        fs::write(&partial_path, "chunk").unwrap();
        assert_eq!(store.open_download(manifest.clone()).err().unwrap().kind(), io::ErrorKind::StorageFull);
        assert!(!store.discard_download(&manifest) && !partial_path.exists());
        assert_eq!(SnapshotStore::open(directory.path().into()).unwrap().list_ids(), [held.compute_id()]);
    }

    #[test]
    fn neither_serves_nor_restores_a_damaged_chunk() {
        let (_directory, store, manifest) = create_store(&create_service_state());
        let id = manifest.compute_id();
        let file = File::options().write(true).open(store.get_path(id, "data")).unwrap();
        file.write_all_at(&[255], get_chunk_offset(1) + 5).unwrap();
        let served = [0, 1, 3, 4, u32::MAX].map(|index| store.read_part(id.digest, Some(index)).is_some());
        assert_eq!(served, [true, false, true, false, false]);
        assert!(store.open_service_state(&manifest).is_err());
    }

    #[test]
    fn fails_to_restore_a_chunk_that_is_damaged_after_the_first_check() {
        let (_directory, store, manifest) = create_store(&create_service_state());
        let mut state = store.open_service_state(&manifest).unwrap();
        let file = File::options().write(true).open(store.get_path(manifest.compute_id(), "data")).unwrap();
        file.write_all_at(&[255], get_chunk_offset(1) + 5).unwrap();
        assert_eq!(state.read_to_end(&mut Vec::new()).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn fails_to_open_if_the_read_of_a_manifest_fails() {
        let (directory, store, manifest) = create_store(b"state");
        let path = store.get_path(manifest.compute_id(), "manifest");
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        assert!(SnapshotStore::open(directory.path().into()).is_err());
    }

    #[test]
    fn opens_beside_one_unreadable_snapshot_and_keeps_its_files_until_a_later_one_is_deleted() {
        for extension in ["manifest", "standing"] {
            let (directory, store, manifest) = create_store(b"state");
            let create_snapshot = |store: &SnapshotStore, height| {
                let manifest =
                    store.create_snapshot(height, |output| output.write_all(b"newer").map(|()| 0), None);
                manifest.unwrap().compute_id()
            };
            let (id, other_id) = (manifest.compute_id(), create_snapshot(&store, 128));
            // The read of a link to a directory fails.
            let path = store.get_path(id, extension);
            drop(fs::remove_file(&path));
            std::os::unix::fs::symlink(".", &path).unwrap();
            let error = SnapshotStore::open(directory.path().into()).err().unwrap();
            assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");

            let (signature_count, certified_tag) = (0u32, 1u8);
            store
                .write_certification(
                    &borsh::from_slice(&encode(&(other_id, signature_count, certified_tag))).unwrap(),
                )
                .unwrap();
            let store = SnapshotStore::open(directory.path().into()).unwrap();
            assert_eq!((store.list_ids(), store.describe_snapshots().unwrap().len()), (vec![other_id], 1));
            assert!(store.read_checkpoint(0..=127).is_err());
            create_snapshot(&store, 192);
            assert!(store.get_path(id, "data").exists() && path.is_symlink());
            store.delete_snapshot(other_id);
            create_snapshot(&store, 256);
            assert!(!store.get_path(id, "data").exists() && !path.is_symlink());
        }
    }

    #[test]
    fn opens_the_intact_replica_states_below_a_height_newest_first() {
        let (_directory, store, _) = create_store(b"state");
        let newer =
            store.create_snapshot(128, |output| output.write_all(b"newer").map(|()| 0), None).unwrap();
        let read_states = |end_height| -> Vec<_> {
            store.open_replica_states(end_height).map(|state| io::read_to_string(state).unwrap()).collect()
        };
        assert_eq!(read_states(129), ["newer", "replica"]);
        assert_eq!(read_states(128), ["replica"]);
        fs::write(store.get_path(newer.compute_id(), "data"), "wrong").unwrap();
        assert_eq!(read_states(129), ["replica"]);
    }

    #[test]
    fn reads_a_checkpoint_from_the_newest_intact_snapshot_in_the_range() {
        let (_directory, store, _) = create_store(b"state");
        let newer =
            store.create_snapshot(128, |output| output.write_all(b"newer").map(|()| 0), None).unwrap();
        let read_state = |heights| {
            store
                .read_checkpoint(heights)
                .unwrap()
                .map(|checkpoint| (checkpoint.replay_from_height, checkpoint.state))
        };
        assert_eq!(read_state(0..=128), Some((129, "newer".into())));
        assert_eq!(read_state(65..=127), None);
        fs::write(store.get_path(newer.compute_id(), "data"), "wrong").unwrap();
        assert_eq!(read_state(0..=128), Some((65, "replica".into())));
    }
}
