//! The driver's part of snapshots and retention: creates, stores, downloads and deletes snapshots, and prunes.
//!
//! Invariant: blocks are pruned only below a height that the replica has allowed, and only if they are older than
//! the retention in block time. Snapshot files are durable at once.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    num::NonZeroU64,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::{
    Input, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_FORMAT_VERSION, ServiceOutput, SnapshotCertification, SnapshotId,
    SnapshotManifest, SnapshotPolicy, SnapshotSettings, SnapshotSource, StorageInput, StoredHistory,
    compute_chunk_digest, write_replica_state,
};
use stockade_types::{Digest, HistoryReader, encode};

use crate::{
    HostId, Invariant, RetentionConfig, Simulation, Violation, checkers::require, disk_faults::Space,
};

#[derive(Clone, Debug)]
struct Snapshot {
    manifest: Arc<SnapshotManifest>,
    chunks: BTreeMap<u32, Bytes>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SnapshotStore {
    complete: BTreeMap<SnapshotId, Snapshot>,
    certifications: BTreeMap<SnapshotId, SnapshotCertification>,
    download: Option<Snapshot>,
    inherited_interval: Option<NonZeroU64>,
    /// A download needs space for one more snapshot within this count.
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

    /// Returns `None` for an archive.
    pub(crate) fn get_retention(&self, host: HostId) -> Option<RetentionConfig> {
        self.config.retention.filter(|_| !self.config.archives.contains(&host))
    }

    /// Tells a starting replica about its configuration and its stored snapshots.
    pub(crate) fn configure_snapshots(&mut self, host: HostId) {
        let retention = self.get_retention(host);
        let policy = match retention.and_then(|retention| NonZeroU64::new(retention.snapshot_interval_blocks))
        {
            Some(interval_blocks) => SnapshotPolicy::Configured { interval_blocks, has_service: false },
            None => {
                SnapshotPolicy::from_inherited_interval(self.hosts[host].disk.snapshots.inherited_interval)
            }
        };
        let settings =
            SnapshotSettings { policy, has_retention: retention.is_some(), ..SnapshotSettings::default() };
        self.push_storage_input(host, StorageInput::Settings(settings));
        self.report_history(host);
        for id in self.hosts[host].disk.snapshots.complete.keys().copied().collect::<Vec<_>>() {
            self.report_snapshot(host, id);
        }
    }

    fn report_snapshot(&mut self, host: HostId, id: SnapshotId) {
        let snapshots = &self.hosts[host].disk.snapshots;
        let (size_bytes, certification) =
            (snapshots.complete[&id].manifest.get_total_bytes(), snapshots.certifications.get(&id).cloned());
        self.push_storage_input(host, StorageInput::SnapshotStored { id, size_bytes, certification });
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
                snapshots.certifications.remove(&id);
            }
            ServiceOutput::StoreCertification(certification) => {
                _ = snapshots.certifications.insert(certification.offer.id, certification)
            }
            ServiceOutput::StoreInheritedInterval(interval_blocks) => {
                snapshots.inherited_interval = interval_blocks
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
                self.check_retention(host)?;
                self.hosts[host].disk.install_checkpoint(checkpoint, epoch_proofs);
                if self.config.disk.deletes_blocks_at_restore {
                    self.hosts[host].disk.prune_below(u64::MAX, true);
                }
                self.check_retention(host)?;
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

    /// Returns the greatest readable height of `host_id` that is older than `period_count` retention periods, or 0.
    fn find_expired_height(&mut self, host_id: HostId, period_count: u64) -> u64 {
        let (retention, now, host) = (self.get_retention(host_id), self.events.now, &mut self.hosts[host_id]);
        let (Some(retention), Some(process)) = (retention, &mut host.process) else { return 0 };
        let newest_height = host.disk.get_held_ranges().get_last_height().unwrap_or(0);
        if process.newest_block.0 != newest_height {
            process.newest_block = (newest_height, now);
        }
        // The server always adds this time. Only a full disk depends on it.
        let idle_duration =
            if process.space >= Space::Low { now - process.newest_block.1 } else { Duration::ZERO };
        let read_timestamp =
            |height| host.disk.read_final_block(height).map(|block| block.header.timestamp_ms);
        let now_ms = read_timestamp(newest_height).unwrap_or(0) + idle_duration.as_millis() as u64;
        let oldest_ms = now_ms.saturating_sub(period_count * retention.duration.as_millis() as u64);
        let is_expired = |&height: &u64| {
            height < newest_height && read_timestamp(height).is_some_and(|time_ms| time_ms < oldest_ms)
        };
        host.disk.get_readable_ranges().iter_ranges().flatten().take_while(is_expired).last().unwrap_or(0)
    }

    /// Prunes a running host, and reports its blocks. The newest expired block stays, as in the server.
    pub(crate) fn prune_history(&mut self, host: HostId) -> Result<(), Violation> {
        self.check_retention(host)?;
        let prunable_height = self.hosts[host].process.as_ref().map_or(0, |process| process.prunable_height);
        let height = self.find_expired_height(host, 1).min(prunable_height);
        let is_space_low = self.hosts[host].is_space_low();
        self.hosts[host].disk.prune_below(height, is_space_low);
        self.report_history(host);
        self.check_retention(host)
    }

    pub(crate) fn report_history(&mut self, host_id: HostId) {
        let [expired_height, min_pinned_height] =
            [1, 2].map(|count| self.find_expired_height(host_id, count));
        let host = &self.hosts[host_id];
        let is_space_low = host.is_space_low();
        let stored =
            StoredHistory { expired_height, min_pinned_height, is_space_low, ..host.disk.describe_history() };
        let is_pending = !host.disk.damage.has_finished_scrub;
        self.push_storage_input(host_id, StorageInput::History(stored));
        self.push_storage_input(host_id, StorageInput::Scrub { is_pending });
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
