//! Chooses the state from which a start replays the log.
//!
//! Invariant: the start uses the checkpoint or the snapshot from which intact, confirmed blocks lead to the greatest
//! height. It is never below a gap while a state above that gap is usable.
//! Cost: one read of each block in the candidates' replay ranges.

use std::{io, ops::RangeInclusive, sync::Arc};

use stockade_types::Checkpoint;

use crate::{
    StorageError,
    block_store::BlockStore,
    error::IoContext,
    findings::AwaitedRepairs,
    manifest::{CheckpointLocation, CheckpointPrefix, Manifest},
    record::RecordKind,
};

/// Returns the state to replay from, which is `None` for height 0, and the height that the replay reaches. See
/// [`crate::open_with_snapshots`] for `read_snapshot`.
pub fn choose_replay_start(
    blocks: &BlockStore,
    manifest: &Manifest,
    read_snapshot: impl FnOnce(RangeInclusive<u64>) -> io::Result<Option<Checkpoint>>,
) -> Result<(Option<Arc<Checkpoint>>, u64), StorageError> {
    let (checkpoint, final_height) = choose_checkpoint(blocks, manifest);
    let stored_height = manifest.stored_height;
    // Peers can have pruned the blocks that such a start would have to fetch.
    let needs_snapshot = final_height + 1 < manifest.get_last_range_height()
        || (checkpoint.is_none()
            && (manifest.get_last_range_height() > 1 || is_unconfirmed(blocks, final_height + 1)));
    if final_height == stored_height && !needs_snapshot {
        return Ok((checkpoint, final_height));
    }
    let lowest_height = blocks.get_extent().gaps.find_range_start(1).height;
    let min_height =
        if checkpoint.is_none() && needs_snapshot { lowest_height - 1 } else { final_height + 1 };
    let snapshot = match read_snapshot(min_height..=stored_height) {
        Err(error) if !needs_snapshot => {
            tracing::warn!(%error, final_height, "cannot read a snapshot above final_height");
            None
        }
        result => result.add_context("read the snapshots in", &blocks.disk.directory)?,
    };
    // Without an adjacent block, the snapshot gains nothing over fetching the lost blocks, and only it knows of them.
    let has_adjacent_block =
        |height: u64| (height..=height + 1).any(|height| is_replayable(blocks, manifest, height));
    let is_usable = |snapshot: &Checkpoint| {
        is_usable_state(blocks, manifest, snapshot.height)
            && (needs_snapshot || has_adjacent_block(snapshot.height))
    };
    let Some(snapshot) = snapshot.filter(is_usable) else {
        return Ok((checkpoint, final_height));
    };
    let unusable_height =
        (snapshot.height + 1..=stored_height).find(|&height| !is_replayable(blocks, manifest, height));
    let reached_height = unusable_height.map_or(stored_height, |height| height - 1);
    if reached_height < final_height {
        return Ok((checkpoint, final_height));
    }
    tracing::warn!(
        height = snapshot.height,
        "no later checkpoint is usable, so the replay starts from a snapshot"
    );
    Ok((Some(Arc::new(snapshot)), reached_height))
}

/// Returns whether the state at `height` borders on a held range, and the proof of its epoch is stored.
fn is_usable_state(blocks: &BlockStore, manifest: &Manifest, height: u64) -> bool {
    blocks.get_extent().gaps.find_gap_end(height).is_none_or(|next| next.height == height + 1)
        && !lacks_epoch_proof(blocks, manifest, height)
}

pub fn has_epoch_proofs(manifest: &Manifest, epoch: u64) -> bool {
    manifest.epoch_proofs.range(..=epoch).count() as u64 == epoch
}

pub fn is_certified(blocks: &BlockStore, height: u64) -> bool {
    blocks.read_uncached_block(height).is_ok_and(|stored| blocks.get_extent().is_certified(&stored.block))
}

pub(crate) fn is_unconfirmed(blocks: &BlockStore, height: u64) -> bool {
    blocks.read_uncached_block(height).is_ok_and(|stored| stored.block.is_unconfirmed())
}

/// Returns whether the block at `height` is intact and confirmed, and the proofs up to its epoch are stored.
pub(crate) fn is_replayable(blocks: &BlockStore, manifest: &Manifest, height: u64) -> bool {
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

pub fn read_checkpoint(blocks: &BlockStore, stored: &CheckpointLocation) -> Option<Checkpoint> {
    let body = blocks.segments.read_record(stored.location, RecordKind::Checkpoint)?;
    let (CheckpointPrefix { height, replay_from_height, .. }, state) = CheckpointPrefix::split_body(&body)?;
    Some(Checkpoint { height, replay_from_height, state: body.slice_ref(state) })
}

/// Returns the newest checkpoint whose replay range is intact, and the height up to which its successors are.
fn choose_checkpoint(blocks: &BlockStore, manifest: &Manifest) -> (Option<Arc<Checkpoint>>, u64) {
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
        let range_height = manifest.tail.gaps.find_range_start(stored.height).height;
        let is_oldest_above_gap = range_height > 1
            && manifest.checkpoints[..index]
                .last()
                .is_none_or(|older| older.replay_from_height < range_height);
        let is_proven = |final_height: u64| {
            let held_heights = blocks.get_extent().gaps.to_held_ranges(final_height);
            let mut later_heights =
                held_heights.iter_ranges().flat_map(|range| stored.height.max(*range.start())..=*range.end());
            !blocks.disk.is_read_only
                || is_oldest_above_gap
                || later_heights.any(|height| is_certified(blocks, height))
        };
        if stored.height <= final_height
            && is_proven(final_height)
            && let Some(checkpoint) = read_checkpoint(blocks, stored).map(Arc::new)
        {
            verify_from(stored.replay_from_height, &mut final_height);
            // Damage may have lowered `final_height` below the certificate.
            if stored.height <= final_height
                && is_proven(final_height)
                && is_usable_state(blocks, manifest, stored.height)
            {
                return (Some(checkpoint), final_height);
            }
        }
    }
    verify_from(1, &mut final_height);
    (None, final_height)
}

impl AwaitedRepairs {
    pub fn from_manifest(blocks: &BlockStore, manifest: &Manifest) -> Self {
        let checkpoint = (manifest.checkpoints.iter().rev())
            .filter(|stored| {
                (manifest.get_last_range_height()..=manifest.stored_height).contains(&stored.height)
            })
            .find(|stored| read_checkpoint(blocks, stored).is_some());
        let replay_heights =
            checkpoint.into_iter().flat_map(|stored| stored.replay_from_height.max(1)..=stored.height);
        Self {
            checkpoint_height: checkpoint.map_or(0, |stored| stored.height),
            heights: replay_heights.filter(|&height| !is_replayable(blocks, manifest, height)).collect(),
        }
    }

    /// Returns whether a new start would use the checkpoint, and the replica has not reached it in another way.
    pub fn is_checkpoint_usable(&mut self, blocks: &BlockStore) -> bool {
        while let Some(height) = self.heights.get_first_height()
            && blocks.read_uncached_block(height).is_ok_and(|stored| !stored.block.is_unconfirmed())
        {
            self.heights.remove_range(height..=height);
        }
        self.heights.is_empty() && blocks.get_extent().final_height < self.checkpoint_height
    }
}
