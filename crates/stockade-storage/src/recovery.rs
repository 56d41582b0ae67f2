//! Recovery of a directory at start.
//!
//! Invariant: recovery discards only a torn tail. If damage makes a block unavailable for replay, the replica
//! starts from an earlier height, but the later blocks stay stored and are served to peers. A failed read proves
//! no damage, so it fails the start before anything is deleted or appended. The exception is a bad sector without
//! which the start still has the signing state, every record that its votes promise, and a state to replay from.
//! Cost: a scan of the newest segment and a read of each block to replay, whatever the length of the history.

use std::{
    io,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use stockade_types::{Batch, BlockHeader, Checkpoint, FinalBlock, RecoveredState, SigningState};

use crate::{
    ReadError, StorageConfig, StorageError,
    appender::Appender,
    block_store::{BlockStore, Extent, MAX_DAMAGED_HEIGHTS},
    commit::COMMIT_AREA_BYTES,
    earlier_log::EarlierLog,
    error::IoContext,
    eviction,
    height_index::HeightEntry,
    manifest::{CheckpointLocation, CheckpointPrefix, Manifest},
    record::RecordKind,
    segments::Segment,
};

/// Bound on the batches that become unordered again when damage sets the start back. Peers supply the others.
const MAX_REVERTED_BATCH_BYTES: u64 = 32 << 20;

/// The final blocks that a starting replica replays, read one at a time. The iteration ends at a block that cannot
/// be read, so the caller must call [`Self::check_reads`] after it.
pub struct Replay {
    blocks: Arc<BlockStore>,
    heights: RangeInclusive<u64>,
    error: Option<ReadError>,
}

impl Replay {
    /// Fails if the iteration has ended below the final height.
    pub fn check_reads(self) -> Result<(), StorageError> {
        let Some(cause) = self.error else { return Ok(()) };
        self.blocks.disk.check_reads()?;
        Err(StorageError::ReplayFailed { directory: self.blocks.disk.directory.clone(), cause })
    }
}

impl Iterator for Replay {
    type Item = Arc<FinalBlock>;

    fn next(&mut self) -> Option<Self::Item> {
        let height = self.heights.next().filter(|_| self.error.is_none())?;
        let stored = self.blocks.read_uncached_block(height).inspect_err(|&error| self.error = Some(error));
        Some(stored.ok()?.block)
    }
}

/// Fails after any failed read, also that of a bad sector.
pub fn recover_log(
    blocks: &Arc<BlockStore>,
    config: &StorageConfig,
) -> Result<(RecoveredState, Replay, Appender), StorageError> {
    let recovered = recover_log_with_snapshots(blocks, config, |_| Ok(None))?;
    blocks.disk.check_reads().map(|()| recovered)
}

/// See [`crate::open_with_snapshots`] for `read_snapshot`.
pub fn recover_log_with_snapshots(
    blocks: &Arc<BlockStore>,
    config: &StorageConfig,
    read_snapshot: impl FnOnce(RangeInclusive<u64>) -> io::Result<Option<Checkpoint>>,
) -> Result<(RecoveredState, Replay, Appender), StorageError> {
    let segments = blocks.segments.list_segments();
    let (end_position, signing_state) = match segments.last() {
        Some(&newest) => recover_synced_state(blocks, newest)?,
        None => (0, None),
    };
    blocks.segments.set_end_position(end_position);
    let mut manifest = scan_newest_segments(blocks, &segments)?;
    let Manifest { first_height, first_index, stored_height, .. } = manifest;
    blocks.update_extent(|extent| {
        *extent = Extent { first_height, first_index, stored_height, ..Extent::default() };
    });

    let (mut checkpoint, mut final_height) = choose_replay_range(blocks, &manifest);
    if let Some(checkpoint) = &checkpoint
        && let Some(former) = find_manifest_before_partial_replay(blocks, &segments, &manifest)?
        && checkpoint.replay_from_height >= former.first_height
    {
        let start = (former.first_height, former.first_index);
        (manifest.first_height, manifest.first_index) = start;
        manifest.checkpoints.retain(|stored| stored.replay_from_height >= former.first_height);
        blocks.update_extent(|extent| (extent.first_height, extent.first_index) = start);
    }
    if checkpoint.is_none()
        && (first_height > 1 || is_unconfirmed(blocks, final_height + 1))
        && let Some(snapshot) = read_snapshot(first_height - 1..=stored_height)
            .add_context("read the snapshots in", &config.directory)?
        && !lacks_epoch_proof(blocks, &manifest, snapshot.height)
    {
        tracing::warn!(
            height = snapshot.height,
            "no checkpoint is usable, so the replay starts from a snapshot"
        );
        let mut heights = snapshot.height + 1..=stored_height;
        let unusable_height = heights.find(|&height| !is_replayable(blocks, &manifest, height));
        final_height = unusable_height.map_or(stored_height, |height| height - 1);
        checkpoint = Some(Arc::new(snapshot));
    }
    blocks.disk.find_bad_sector()?;
    if final_height < stored_height {
        tracing::warn!(final_height, stored_height, "damage in the log sets the start back to final_height");
        restore_reverted_records(blocks, &segments, final_height, &mut manifest)?;
    }
    // The reader of a copy can still continue from a snapshot.
    if final_height + 1 < first_height && !blocks.disk.is_read_only {
        blocks.disk.check_reads()?;
        let replay_height =
            manifest.checkpoints.last().map_or(first_height, |stored| stored.replay_from_height);
        (replay_height.max(first_height)..=stored_height)
            .filter(|&height| blocks.read_uncached_block(height).is_err() || is_unconfirmed(blocks, height))
            .take(MAX_DAMAGED_HEIGHTS)
            .for_each(|height| blocks.list_damage(height));
        blocks.disk.find_bad_sector()?;
        tracing::warn!(
            first_height,
            "the pruned log has no usable checkpoint or snapshot; unless peers supply a snapshot, restart the replica \
             once damaged_block_count is 0"
        );
        // The manifest keeps its first height until block 1 is appended, so that a later start can continue the log.
        blocks.update_extent(|extent| (extent.first_height, extent.first_index) = (1, 0));
    }
    let earlier_log = EarlierLog::recover(blocks.clone(), config.get_segment_bytes())?;
    publish_extent(blocks, final_height);

    let replay_from_height = checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height.max(1));
    let epoch_proofs = (manifest.epoch_proofs.values().zip(1..))
        .take_while(|(proof, number)| {
            proof.epoch.number == *number && proof.closing_header.height <= final_height
        })
        .map(|(proof, _)| proof.clone())
        .collect();
    let proposals = (manifest.proposals.iter().filter(|&&(height, _)| height > final_height))
        .filter_map(|&(_, location)| blocks.segments.read_record(location, RecordKind::Proposal))
        .filter_map(|body| borsh::from_slice(&body).ok())
        .collect();
    let unreplayed_headers = read_unreplayed_headers(blocks, &manifest, final_height);
    let unreplayed_checkpoints = (manifest.checkpoints.iter().rev())
        .take_while(|stored| stored.height > final_height)
        .filter_map(|stored| read_checkpoint(blocks, stored))
        .take(1)
        .collect();
    let batches = read_pending_batches(blocks, config, &mut manifest);
    if let Some(path) = blocks.disk.find_bad_sector()? {
        if !signing_state.as_ref().is_some_and(|state| has_promised_records(blocks, &manifest, state)) {
            blocks.disk.check_reads()?;
        }
        tracing::error!(path = %path.display(), "a sector is unreadable; its blocks are fetched from peers");
    }
    let appender = Appender::new(
        blocks.clone(),
        config.get_segment_bytes(),
        manifest,
        signing_state.clone(),
        earlier_log,
    )?;
    let replay = Replay { blocks: blocks.clone(), heights: replay_from_height..=final_height, error: None };
    let recovered = RecoveredState {
        signing_state,
        checkpoint,
        epoch_proofs,
        batches,
        proposals,
        unreplayed_headers,
        unreplayed_checkpoints,
    };
    Ok((recovered, replay, appender))
}

/// Returns the last manifest from before a pruned log was replayed from height 0, unless that replay has appended every
/// pruned block. Such a replay does not raise `stored_height`, which bounds the search.
fn find_manifest_before_partial_replay(
    blocks: &BlockStore,
    segments: &[Segment],
    manifest: &Manifest,
) -> Result<Option<Manifest>, StorageError> {
    let pairs = segments.array_windows().rev();
    for &[segment, successor] in
        pairs.take_while(|[_, successor]| successor.previous_height == manifest.stored_height)
    {
        if let Some(former) = blocks.segments.read_manifest(segment)?
            && former.first_height > manifest.first_height
        {
            let replayed_positions = successor.base..blocks.segments.get_end_position();
            let is_complete = (blocks.heights.read_entry(former.first_height - 1))
                .is_some_and(|entry| replayed_positions.contains(&entry.location.position));
            return Ok((!is_complete).then_some(former));
        }
    }
    Ok(None)
}

/// Returns whether the log reaches the epoch of `state`, and has every block for which `state` covers a commit vote.
fn has_promised_records(blocks: &BlockStore, manifest: &Manifest, state: &SigningState) -> bool {
    let closing_height =
        manifest.epoch_proofs.get(&state.epoch).map_or(0, |proof| proof.closing_header.height);
    has_epoch_proofs(manifest, state.epoch)
        && closing_height <= manifest.stored_height
        && (state.prepared.as_ref())
            .is_none_or(|prepared| eviction::is_chain_readable(blocks, manifest, prepared.block))
}

/// See [`RecoveredState::unreplayed_headers`].
fn read_unreplayed_headers(blocks: &BlockStore, manifest: &Manifest, final_height: u64) -> Vec<BlockHeader> {
    let heights = (final_height + 1).max(manifest.first_height)..=manifest.stored_height;
    let newest = heights.rev().find_map(|height| blocks.read_uncached_block(height).ok());
    (manifest.epoch_proofs.values().map(|proof| &proof.closing_header))
        .filter(|header| header.height > final_height)
        .chain(newest.as_ref().map(|stored| &stored.block.header))
        .cloned()
        .collect()
}

/// Returns the end position of the log and the signing state.
fn recover_synced_state(
    blocks: &BlockStore,
    segment: Segment,
) -> Result<(u64, Option<SigningState>), StorageError> {
    let (path, (file_length, commit)) =
        (blocks.segments.get_path(segment), blocks.segments.recover_commit(segment)?);
    let Some(commit) = commit else {
        tracing::error!(path = %path.display(), "both copies of the signing state are damaged");
        return Ok((segment.base + file_length.max(COMMIT_AREA_BYTES as u64), None));
    };
    let is_successor_missing = [commit.previous_length, commit.synced_length].contains(&file_length);
    if is_successor_missing {
        tracing::error!(path = %path.display(), "the segment after this one is missing, with the signing state");
    }
    Ok((segment.base + commit.synced_length, commit.signing_state.filter(|_| !is_successor_missing)))
}

/// Scans from the newest segment that has an intact manifest, and rewrites the index entries of the scanned blocks.
fn scan_newest_segments(blocks: &BlockStore, segments: &[Segment]) -> Result<Manifest, StorageError> {
    let mut first_index = segments.len().saturating_sub(1);
    while first_index > 0 && blocks.segments.read_manifest(segments[first_index])?.is_none() {
        blocks.disk.check_reads()?;
        first_index -= 1;
    }
    let mut manifest = Manifest::default();
    for &segment in &segments[first_index..] {
        let mut write_result = Ok(());
        blocks.segments.scan_segment(segment, |location, kind, body| {
            if let Some(stored) = manifest.apply_record(location, kind, body, u64::MAX) {
                blocks.summaries.restore_summary(&stored.block.summary);
                let entry = HeightEntry::new(&stored.block, location);
                let is_different = |stored: HeightEntry| stored.location != location;
                write_result = blocks.heights.restore_entry(stored.block.header.height, entry, is_different);
            }
            if write_result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        write_result?;
        blocks.disk.find_bad_sector()?;
    }
    Ok(manifest)
}

fn has_epoch_proofs(manifest: &Manifest, epoch: u64) -> bool {
    manifest.epoch_proofs.range(..=epoch).count() as u64 == epoch
}

fn is_certified(blocks: &BlockStore, height: u64) -> bool {
    blocks.read_uncached_block(height).is_ok_and(|stored| stored.block.certificate.is_some())
}

fn is_unconfirmed(blocks: &BlockStore, height: u64) -> bool {
    blocks.read_uncached_block(height).is_ok_and(|stored| stored.block.is_unconfirmed())
}

/// Returns whether the block at `height` is intact and confirmed, and the proofs up to its epoch are stored.
fn is_replayable(blocks: &BlockStore, manifest: &Manifest, height: u64) -> bool {
    blocks.read_uncached_block(height).is_ok_and(|stored| {
        !stored.block.is_unconfirmed() && has_epoch_proofs(manifest, stored.block.header.epoch)
    })
}

/// Returns whether a start from the state at `height` would be in an epoch whose proof is lost.
fn lacks_epoch_proof(blocks: &BlockStore, manifest: &Manifest, height: u64) -> bool {
    let mut adjacent_blocks =
        (height..=height + 1).filter_map(|height| blocks.read_uncached_block(height).ok());
    adjacent_blocks.any(|stored| !has_epoch_proofs(manifest, stored.block.header.epoch))
}

fn read_checkpoint(blocks: &BlockStore, stored: &CheckpointLocation) -> Option<Checkpoint> {
    let body = blocks.segments.read_record(stored.location, RecordKind::Checkpoint)?;
    let (CheckpointPrefix { height, replay_from_height, .. }, state) = CheckpointPrefix::split_body(&body)?;
    Some(Checkpoint { height, replay_from_height, state: body.slice_ref(state) })
}

/// Returns the newest checkpoint whose replay range is intact, and the height up to which its successors are.
fn choose_replay_range(blocks: &BlockStore, manifest: &Manifest) -> (Option<Arc<Checkpoint>>, u64) {
    let mut final_height = manifest.stored_height;
    // The blocks from this height up to `final_height` are intact.
    let mut verified_height = final_height + 1;
    let mut verify_from = |height: u64, final_height: &mut u64| {
        let mut unverified_heights = height.max(1)..verified_height.min(*final_height + 1);
        if let Some(damaged) = unverified_heights.find(|&height| !is_replayable(blocks, manifest, height)) {
            *final_height = damaged - 1;
        }
        verified_height = verified_height.min(height);
    };
    for (index, stored) in manifest.checkpoints.iter().enumerate().rev() {
        // The usable log of a copy ends at a certified block, so its replay must not start above that block.
        let is_proven = |final_height: u64| {
            !blocks.disk.is_read_only
                || (index == 0 && manifest.first_height > 1)
                || (stored.height..=final_height).any(|height| is_certified(blocks, height))
        };
        if stored.height <= final_height
            && is_proven(final_height)
            && let Some(checkpoint) = read_checkpoint(blocks, stored).map(Arc::new)
        {
            verify_from(stored.replay_from_height, &mut final_height);
            // Damage may have lowered `final_height` below the certificate.
            if stored.height <= final_height
                && is_proven(final_height)
                && !lacks_epoch_proof(blocks, manifest, stored.height)
            {
                return (Some(checkpoint), final_height);
            }
        }
    }
    verify_from(1, &mut final_height);
    (None, final_height)
}

/// Adds to `manifest` the batches and proposals that blocks above `final_height` had made obsolete.
fn restore_reverted_records(
    blocks: &BlockStore,
    segments: &[Segment],
    final_height: u64,
    manifest: &mut Manifest,
) -> Result<(), StorageError> {
    let first_base = blocks.segments.find_segment(final_height + 1).map_or(0, |segment| segment.base);
    let mut reverted = Manifest::default();
    let (mut has_manifest, mut reverted_bytes) = (false, 0);
    for &segment in segments.iter().filter(|segment| segment.base >= first_base) {
        blocks.segments.scan_segment(segment, |location, kind, body| {
            if kind == RecordKind::Batch && reverted.stored_height >= final_height {
                reverted_bytes += u64::from(location.length);
            }
            if kind != RecordKind::Manifest || !has_manifest {
                reverted.apply_record(location, kind, body, final_height);
            }
            has_manifest = true;
            if reverted_bytes < MAX_REVERTED_BATCH_BYTES {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        if reverted_bytes >= MAX_REVERTED_BATCH_BYTES {
            break;
        }
    }
    reverted.batches.append(&mut manifest.batches);
    manifest.batches = reverted.batches;
    manifest.proposals.append(&mut reverted.proposals);
    manifest.proposals.sort_unstable_by_key(|&(_, location)| location);
    manifest.proposals.dedup();
    Ok(())
}

fn publish_extent(blocks: &BlockStore, final_height: u64) {
    let Extent { first_height, first_index, stored_height, .. } = blocks.get_extent();
    let message_count = blocks.read_entry(final_height).map_or(first_index, |entry| entry.get_end_index());
    let certified_height =
        (first_height..=final_height).rfind(|&height| is_certified(blocks, height)).unwrap_or(0);
    blocks.update_extent(|extent| {
        *extent = Extent {
            first_height,
            first_index,
            final_height,
            message_count,
            certified_height,
            stored_height,
            ..Extent::default()
        };
    });
}

/// Returns the intact pending batches in the order of appending, and removes the others from `manifest`.
fn read_pending_batches(
    blocks: &BlockStore,
    config: &StorageConfig,
    manifest: &mut Manifest,
) -> Vec<Arc<Batch>> {
    let mut batches = Vec::new();
    manifest.batches.retain(|&(.., digest), &mut location| {
        let batch = (blocks.read_batch_at(location))
            .and_then(|(_, encoding)| Batch::decode(config.group_id, encoding).ok())
            .filter(|batch| batch.digest == digest);
        batch.map(|batch| batches.push((location, Arc::new(batch)))).is_some()
    });
    batches.sort_unstable_by_key(|&(location, _)| location);
    batches.into_iter().map(|(_, batch)| batch).collect()
}
