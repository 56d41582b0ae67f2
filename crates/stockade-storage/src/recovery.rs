//! Recovery of a directory at start.
//!
//! Invariant: recovery discards only a torn tail. If damage makes a block unavailable for replay, the replica
//! starts from an earlier height, but the later blocks stay stored and are served to peers. A failed read proves
//! no damage, so it fails the start before anything is deleted or appended. The exception is a bad sector without
//! which the start still has the signing state, every record that its votes promise, and a state to replay from.
//! Cost: a scan of the newest segment and a read of each block to replay, whatever the length of the history.

use std::{
    collections::BTreeSet,
    io,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use stockade_types::{
    Batch, BlockHeader, Checkpoint, FinalBlock, HeightRanges, RecoveredState, SigningState,
};

use crate::{
    ReadError, StorageConfig, StorageError,
    appender::Appender,
    block_store::BlockStore,
    commit::COMMIT_AREA_BYTES,
    earlier_log::EarlierLog,
    eviction,
    findings::AwaitedRepairs,
    gaps::RangeStart,
    height_index::HeightEntry,
    manifest::BatchKey,
    manifest::Manifest,
    record::RecordKind,
    replay_start::{choose_replay_start, has_epoch_proofs, is_certified, read_checkpoint},
    segment_name::Segment,
};

/// Bound on the batches that become unordered again when damage sets the start back. Peers supply the others.
const MAX_REVERTED_BATCH_BYTES: u64 = 32 << 20;
/// A record has over 250 bytes, so a copy that has lost 90% of its segments' bytes still opens.
const MIN_BYTES_PER_BLOCK: u64 = 16;
/// The blocks that a copy may hold beyond those for which its segments have space.
const MAX_LOST_BLOCKS: u64 = 1 << 20;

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
    let mut suspects = HeightRanges::default();
    let (mut manifest, manifest_segment) = scan_newest_segments(blocks, &segments, &mut suspects)?;
    let is_file_copy = manifest_segment.map_or(Ok(false), |segment| {
        manifest.tail.provenance.detect_copy(&blocks.segments.get_path(segment), signing_state.as_ref())
    })?;
    if manifest.lacks_tail {
        convert_partial_replay(blocks, &segments, &mut manifest)?;
    }
    let earlier_log =
        EarlierLog::recover(blocks.clone(), config.get_segment_bytes(), &manifest.tail.gaps, &mut suspects)?;
    let stored_height = manifest.stored_height;
    blocks.update_extent(|extent| {
        extent.gaps = Arc::new(manifest.tail.gaps.compute_intersection(&earlier_log.gaps));
        (extent.stored_height, extent.proofs) = (stored_height, manifest.tail.proofs.clone());
    });

    if blocks.disk.is_read_only {
        check_block_count(blocks)?;
    }

    let (checkpoint, final_height) = choose_replay_start(blocks, &manifest, read_snapshot)?;
    blocks.disk.find_bad_sector()?;
    let unordered_keys = BTreeSet::from_iter(manifest.batches.keys().copied());
    if final_height < stored_height {
        tracing::warn!(final_height, stored_height, "damage in the log sets the start back to final_height");
        restore_reverted_records(blocks, &segments, final_height, &mut manifest)?;
    }
    // The reader of a copy can still continue from a snapshot.
    if final_height + 1 < manifest.get_last_range_height() && !blocks.disk.is_read_only {
        blocks.disk.check_reads()?;
        register_awaited_repairs(blocks, &manifest, &mut suspects);
    }
    blocks.restore_findings(&suspects);
    blocks.disk.find_bad_sector()?;
    publish_final_height(blocks, final_height);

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
    let mut optional_keys = unordered_keys;
    if config.loads_all_batches || blocks.disk.is_read_only {
        optional_keys.clear();
    } else if let Some(state) = &signing_state {
        optional_keys = &optional_keys - &eviction::list_promised_batches(blocks, &manifest, state);
    }
    let batches = read_pending_batches(blocks, config, &mut manifest, &optional_keys);
    if let Some(path) = blocks.disk.find_bad_sector()? {
        if !signing_state.as_ref().is_some_and(|state| has_promised_records(blocks, &manifest, state)) {
            blocks.disk.check_reads()?;
        }
        tracing::error!(path = %path.display(), "a sector is unreadable; its blocks are fetched from peers");
    }
    let mut appender = Appender::new(
        blocks.clone(),
        config.get_segment_bytes(),
        manifest,
        signing_state.clone(),
        earlier_log,
    )?;
    appender.pruned_summary_count = config.get_pruned_summary_count();
    let replay = Replay { blocks: blocks.clone(), heights: replay_from_height..=final_height, error: None };
    let recovered = RecoveredState {
        signing_state,
        is_file_copy,
        checkpoint,
        epoch_proofs,
        batches,
        proposals,
        unreplayed_headers,
        unreplayed_checkpoints,
    };
    Ok((recovered, replay, appender))
}

/// Records the heights whose repair makes the newest checkpoint usable, and adds them to `suspects`.
fn register_awaited_repairs(blocks: &BlockStore, manifest: &Manifest, suspects: &mut HeightRanges) {
    let awaited_repairs = AwaitedRepairs::from_manifest(blocks, manifest);
    suspects.extend(awaited_repairs.heights.iter_ranges());
    tracing::warn!(
        first_height = manifest.get_last_range_height(),
        awaited_heights = %awaited_repairs.heights,
        "the blocks from first_height on have no usable checkpoint or snapshot; the replica restores a peer's \
         snapshot, or continues them once awaited_heights are repaired"
    );
    *blocks.awaited_repairs.lock() = Some(awaited_repairs).filter(|repairs| !repairs.heights.is_empty());
}

/// Bounds the cost of reading a copy, whose manifest is untrusted, by the size of its files.
fn check_block_count(blocks: &BlockStore) -> Result<(), StorageError> {
    let block_count = blocks.get_extent().get_held_ranges().count_heights();
    let paths = [&blocks.segments, &blocks.earlier_segments]
        .into_iter()
        .flat_map(|segments| segments.list_segments().into_iter().map(|segment| segments.get_path(segment)));
    let size_bytes = paths.filter_map(|path| Some(path.metadata().ok()?.len())).fold(0, u64::saturating_add);
    if block_count > MAX_LOST_BLOCKS + size_bytes / MIN_BYTES_PER_BLOCK {
        let directory = blocks.disk.directory.clone();
        return Err(StorageError::ImplausibleHeight { directory, block_count, size_bytes });
    }
    Ok(())
}

/// In format version 2, a pruned log that is replayed from height 0 has a manifest that begins at height 1. Adds the gap
/// that such a replay has not yet closed. The replay does not raise `stored_height`, which bounds the search.
fn convert_partial_replay(
    blocks: &BlockStore,
    segments: &[Segment],
    manifest: &mut Manifest,
) -> Result<(), StorageError> {
    let pairs = segments.array_windows().rev();
    for &[segment, successor] in
        pairs.take_while(|[_, successor]| successor.previous_height == manifest.stored_height)
    {
        if let Some(former) = blocks.segments.read_manifest(segment)?
            && former.first_height > manifest.first_height
        {
            let replayed_positions = successor.base..blocks.segments.get_end_position();
            let is_replayed = |&height: &u64| {
                (blocks.heights.read_entry(height))
                    .is_some_and(|entry| replayed_positions.contains(&entry.location.position))
            };
            let gap_height = (1..former.first_height).rfind(is_replayed).map_or(1, |height| height + 1);
            let next = RangeStart { height: former.first_height, index: former.first_index };
            manifest.tail.gaps.insert_gap(gap_height, next);
            break;
        }
    }
    Ok(())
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
    let held_ranges = blocks.get_extent().get_held_ranges();
    let heights = held_ranges.iter_ranges().flatten().rev().take_while(|&height| height > final_height);
    let newest = heights.filter_map(|height| blocks.read_uncached_block(height).ok()).next();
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
/// Adds to `suspects` the heights for [`BlockStore::restore_findings`]. Also returns that segment.
fn scan_newest_segments(
    blocks: &BlockStore,
    segments: &[Segment],
    suspects: &mut HeightRanges,
) -> Result<(Manifest, Option<Segment>), StorageError> {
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
                suspects.extend(blocks.select_suspect(&stored));
                manifest
                    .tail
                    .record_references(&stored, blocks.segments.find_base(stored.block.header.height));
                if stored.block.header.height <= segment.previous_height {
                    manifest.tail.rewrites.add_record(segment.base, stored.block.header.height);
                }
                let entry = HeightEntry::new(&stored.block, location);
                let is_different = |stored: HeightEntry| stored.location != location;
                write_result = blocks.heights.restore_entry(stored.block.header.height, entry, is_different);
            }
            if write_result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        write_result?;
        blocks.disk.find_bad_sector()?;
    }
    *blocks.segments.rewrites.lock() = manifest.tail.rewrites.clone();
    Ok((manifest, segments.get(first_index).copied()))
}

/// Adds to `manifest` the batches and proposals that blocks above `final_height` had made obsolete.
fn restore_reverted_records(
    blocks: &BlockStore,
    segments: &[Segment],
    final_height: u64,
    manifest: &mut Manifest,
) -> Result<(), StorageError> {
    let first_base = blocks.segments.find_base(final_height + 1);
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

fn publish_final_height(blocks: &BlockStore, final_height: u64) {
    let gaps = blocks.get_extent().gaps;
    let message_count = (blocks.read_entry(final_height).map(|entry| entry.get_end_index()).ok())
        .or_else(|| gaps.find_gap_end(final_height).map(|next| next.index))
        .or_else(|| blocks.read_entry(final_height + 1).map(|entry| entry.first_index).ok())
        .unwrap_or_else(|| {
            // A lower bound, until the final block is repaired or the next one is appended.
            let start = gaps.find_range_start(final_height);
            let entry = (start.height..final_height).rev().find_map(|height| blocks.read_entry(height).ok());
            entry.map_or(start.index, |entry| entry.get_end_index())
        });
    let held_ranges = gaps.to_held_ranges(final_height);
    let certified_height =
        held_ranges.iter_ranges().flatten().rfind(|&height| is_certified(blocks, height)).unwrap_or(0);
    blocks.update_extent(|extent| {
        (extent.final_height, extent.message_count) = (final_height, message_count);
        extent.certified_height = certified_height;
    });
}

/// Returns intact pending batches in the order of appending, and removes the damaged ones from `manifest`. Of those in
/// `optional_keys`, it returns only the newest. The replica fetches any other if a block orders it.
fn read_pending_batches(
    blocks: &BlockStore,
    config: &StorageConfig,
    manifest: &mut Manifest,
    optional_keys: &BTreeSet<BatchKey>,
) -> Vec<Arc<Batch>> {
    let mut pending: Vec<_> = manifest.batches.iter().map(|(&key, &location)| (location, key)).collect();
    pending.sort_unstable();
    let (mut batches, mut unpromised_bytes) = (Vec::new(), 0);
    for (location, key) in pending.into_iter().rev() {
        let batch = (blocks.read_batch_at(location))
            .and_then(|(_, encoding)| Batch::decode(config.group_id, encoding).ok())
            .filter(|batch| batch.digest == key.2);
        let Some(batch) = batch else {
            manifest.batches.remove(&key);
            continue;
        };
        let is_required = !optional_keys.contains(&key);
        unpromised_bytes += if is_required { 0 } else { batch.charge_bytes };
        if is_required || unpromised_bytes <= eviction::MAX_EVICTABLE_BYTES {
            batches.push(Arc::new(batch));
        }
    }
    batches.reverse();
    batches
}
