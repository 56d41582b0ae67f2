//! The driver's part of snapshots and retention: creates, stores, downloads and deletes snapshots, and prunes.
//!
//! Invariant: blocks are pruned only below a height that the replica has allowed, and only if they are older than
//! the retention in block time. Snapshot files are durable at once.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    sync::Arc,
};

use bytes::Bytes;
use stockade_replica::{
    Input, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_FORMAT_VERSION, ServiceOutput, SnapshotId, SnapshotManifest,
    SnapshotPolicy, SnapshotSettings, SnapshotSource, SnapshotStanding, StorageInput, StoredHistory,
    compute_chunk_digest, write_replica_state,
};
use stockade_types::{Digest, HistoryReader, encode};

use crate::{HostId, Invariant, Simulation, Violation, checkers::require};

#[derive(Clone, Debug)]
struct Snapshot {
    manifest: Arc<SnapshotManifest>,
    chunks: BTreeMap<u32, Bytes>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SnapshotStore {
    complete: BTreeMap<SnapshotId, Snapshot>,
    standings: BTreeMap<SnapshotId, SnapshotStanding>,
    download: Option<Snapshot>,
    /// A download needs room for one more snapshot within this count.
    max_count: Option<usize>,
}

impl SnapshotStore {
    pub fn read_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        let (_, snapshot) = self.complete.iter().find(|(id, _)| id.digest == digest)?;
        match chunk_index {
            Some(index) => snapshot.chunks.get(&index).map(|chunk| chunk.to_vec()),
            None => Some(encode(&snapshot.manifest)),
        }
    }

    /// Keeps the chunks of an earlier download of the same snapshot, and returns the indexes of the others.
    fn open_download(&mut self, manifest: Arc<SnapshotManifest>) -> Vec<u32> {
        self.download.take_if(|download| download.manifest != manifest);
        let chunk_count = manifest.chunk_digests.len() as u32;
        let download = self.download.get_or_insert(Snapshot { manifest, chunks: BTreeMap::new() });
        (0..chunk_count).filter(|index| !download.chunks.contains_key(index)).collect()
    }

    /// Returns the snapshot's id and the replica's state, or `None` if a chunk is missing or wrong.
    fn finish_download(&mut self) -> Option<(SnapshotId, Bytes)> {
        let snapshot = self.download.take()?;
        let mut state = Vec::new();
        for index in 0..snapshot.manifest.chunk_digests.len() as u32 {
            state.extend(
                snapshot.chunks.get(&index).filter(|chunk| snapshot.manifest.verify_chunk(index, chunk))?,
            );
        }
        state.truncate(snapshot.manifest.replica_bytes as usize);
        let id = snapshot.manifest.compute_id();
        self.complete.insert(id, snapshot);
        Some((id, state.into()))
    }
}

impl Simulation {
    pub(crate) fn push_storage_input(&mut self, host: HostId, input: StorageInput) {
        self.push_input(host, Input::Storage(input));
    }

    /// Tells a starting replica about its configuration and its stored snapshots.
    pub(crate) fn configure_snapshots(&mut self, host: HostId) {
        let Some(retention) = self.config.retention else { return };
        let interval_blocks =
            retention.snapshot_interval_blocks.try_into().expect("the interval is positive");
        let policy = SnapshotPolicy::Configured { interval_blocks, has_service: false };
        let settings = SnapshotSettings { policy, has_retention: true, ..SnapshotSettings::default() };
        self.push_storage_input(host, StorageInput::Settings(settings));
        self.prune_history(host);
        for id in self.hosts[host].disk.snapshots.complete.keys().copied().collect::<Vec<_>>() {
            self.report_snapshot(host, id);
        }
    }

    fn report_snapshot(&mut self, host: HostId, id: SnapshotId) {
        let snapshots = &self.hosts[host].disk.snapshots;
        let (size_bytes, standing) =
            (snapshots.complete[&id].manifest.get_total_bytes(), snapshots.standings.get(&id).cloned());
        self.push_storage_input(host, StorageInput::SnapshotStored { id, size_bytes, standing });
    }

    pub(crate) fn execute_service_output(
        &mut self,
        host: HostId,
        output: ServiceOutput,
    ) -> Result<(), Violation> {
        let snapshots = &mut self.hosts[host].disk.snapshots;
        match output {
            ServiceOutput::CreateSnapshot(source) => self.create_snapshot(host, &source)?,
            ServiceOutput::DeleteSnapshot(id) => {
                snapshots.complete.remove(&id);
                snapshots.standings.remove(&id);
            }
            ServiceOutput::StoreStanding(standing) => {
                _ = snapshots.standings.insert(standing.offer.id, standing)
            }
            ServiceOutput::AllowPruning { height } => {
                self.hosts[host].process.as_mut().expect("the host has a process").prunable_height = height;
            }
            ServiceOutput::OpenDownload(_)
                if snapshots.max_count.is_some_and(|max_count| snapshots.complete.len() >= max_count) =>
            {
                self.push_storage_input(host, StorageInput::DownloadFailed { needs_older_space: true });
            }
            ServiceOutput::OpenDownload(manifest) => {
                let (digest, missing_chunks) =
                    (manifest.compute_id().digest, snapshots.open_download(manifest));
                self.push_storage_input(host, StorageInput::DownloadOpened { digest, missing_chunks });
            }
            ServiceOutput::StoreChunk { index, chunk } => {
                if let Some(download) = &mut snapshots.download {
                    download.chunks.insert(index, chunk);
                }
                self.push_storage_input(host, StorageInput::ChunkStored);
            }
            ServiceOutput::FinishDownload => {
                let message = format!("host {host} finished a download that lacks a valid chunk");
                let (id, replica_state) =
                    snapshots.finish_download().ok_or(Violation::new(Invariant::Contract, message))?;
                self.check_snapshot(host, id)?;
                self.report_snapshot(host, id);
                self.push_storage_input(
                    host,
                    StorageInput::DownloadFinished { digest: id.digest, replica_state },
                );
            }
            ServiceOutput::InstallCheckpoint { checkpoint, epoch_proofs, .. } => {
                self.hosts[host].disk.install_checkpoint(checkpoint, epoch_proofs);
                self.hosts[host].counters.restored_snapshot_count += 1;
                self.clients.discard_uncertified_blocks(host);
            }
            _ => {}
        }
        Ok(())
    }

    fn create_snapshot(&mut self, host: HostId, source: &SnapshotSource) -> Result<(), Violation> {
        let (height, mut state) = (source.height, Vec::new());
        let disk = &self.hosts[host].disk;
        let earlier_snapshots = disk.snapshots.complete.iter().rev().filter(|(id, _)| id.height < height);
        // The server skips the snapshot too.
        if source.replay_from_height.is_none() && earlier_snapshots.clone().next().is_none() {
            return Ok(());
        }
        let earlier_states = earlier_snapshots.map(|(_, Snapshot { manifest, chunks })| {
            io::Cursor::new(Vec::from_iter(chunks.values().cloned()).concat()).take(manifest.replica_bytes)
        });
        let epoch = write_replica_state(source, disk, earlier_states, &mut state).map_err(|error| {
            Violation::new(
                Invariant::Contract,
                format!("host {host} has no snapshot at height {height}: {error}"),
            )
        })?;
        let service_bytes = self.config.retention.map_or(0, |retention| retention.service_bytes);
        let replica_bytes = state.len();
        state.resize(replica_bytes + service_bytes, height as u8);
        let manifest = Arc::new(SnapshotManifest {
            format_version: SNAPSHOT_FORMAT_VERSION,
            height,
            epoch,
            replica_bytes: replica_bytes as u64,
            service_bytes: Some(service_bytes as u64),
            chunk_digests: state.chunks(SNAPSHOT_CHUNK_BYTES).map(compute_chunk_digest).collect(),
        });
        let id = manifest.compute_id();
        self.check_snapshot(host, id)?;
        let chunks = (0..).zip(state.chunks(SNAPSHOT_CHUNK_BYTES).map(Bytes::copy_from_slice)).collect();
        self.hosts[host].disk.snapshots.complete.insert(id, Snapshot { manifest, chunks });
        self.report_snapshot(host, id);
        Ok(())
    }

    /// Checks that all honest hosts create or download the same snapshot for one height.
    fn check_snapshot(&mut self, host: HostId, id: SnapshotId) -> Result<(), Violation> {
        if self.hosts[host].is_honest {
            let expected = *self.checkers.snapshot_digests.entry(id.height).or_insert(id.digest);
            require!(
                id.digest == expected,
                Agreement,
                "host {host} has {id:?}, but another host has {expected:?}"
            );
        }
        Ok(())
    }

    /// Also reports the stored blocks to the replica.
    pub(crate) fn prune_history(&mut self, host_id: HostId) {
        let host = &mut self.hosts[host_id];
        let Some(process) = &host.process else { return };
        let read_timestamp =
            |height| host.disk.read_final_block(height).map(|block| block.header.timestamp_ms);
        let newest_ms = read_timestamp(host.disk.get_height()).unwrap_or(0);
        let oldest_ms = self
            .config
            .retention
            .map_or(0, |retention| newest_ms.saturating_sub(retention.duration.as_millis() as u64));
        // The newest block that is older than the retention stays, as in the server.
        let is_expired = |&height: &u64| read_timestamp(height).is_some_and(|time_ms| time_ms < oldest_ms);
        let expired_height =
            host.disk.get_held_ranges().iter_ranges().flatten().take_while(is_expired).last().unwrap_or(0);
        host.disk.prune_below(expired_height.min(process.prunable_height));
        let stored = StoredHistory { expired_height, ..host.disk.describe_history() };
        self.push_storage_input(host_id, StorageInput::History(stored));
    }

    /// Returns the lowest height that is within the retention period, if retention is configured.
    pub fn get_first_retained_height(&self) -> Option<u64> {
        let retention_ms = self.config.retention?.duration.as_millis() as u64;
        let oldest_ms = self.get_blocks().last()?.header.timestamp_ms.saturating_sub(retention_ms);
        Some(self.get_blocks().partition_point(|block| block.header.timestamp_ms < oldest_ms) as u64 + 1)
    }

    /// Makes a download at `host` fail for lack of space while it holds `max_count` snapshots.
    pub fn limit_snapshot_count(&mut self, host: HostId, max_count: usize) {
        self.hosts[host].disk.snapshots.max_count = Some(max_count);
    }

    /// Returns the heights of the complete snapshots of `host`.
    pub fn list_snapshot_heights(&self, host: HostId) -> Vec<u64> {
        self.hosts[host].disk.snapshots.complete.keys().map(|id| id.height).collect()
    }

    /// Returns how often any host has replaced its state with a snapshot.
    pub fn get_restored_snapshot_count(&self) -> u64 {
        self.hosts.iter().map(|host| host.counters.restored_snapshot_count).sum()
    }
}
