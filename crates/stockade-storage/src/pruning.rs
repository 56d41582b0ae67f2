//! Pruning, and the restore of a snapshot.
//!
//! Invariant: only pruning deletes a block, and only below the requested height. A restore adds a gap. A manifest
//! without the pruned heights is durable, and readers know of it, before a segment or an index entry is deleted.
//! Memory: one manifest.

use std::sync::Arc;

use stockade_types::{Checkpoint, EpochProof, LogRecord, is_bug_planted};

use crate::{StorageError, appender::Appender, deletion::Deletion, gaps::RangeStart, record::RecordKind};

impl Appender {
    /// See [`crate::Writer::prune_below`]. The caller executes the result.
    pub fn prune_below(&mut self, height: u64, is_space_low: bool) -> Result<Deletion, StorageError> {
        self.flush_items()?;
        let extent = self.blocks.get_extent();
        let newest_checkpoint =
            self.manifest.checkpoints.iter().rfind(|stored| stored.height <= extent.final_height);
        let replay_height =
            extent.final_height.min(newest_checkpoint.map_or(1, |stored| stored.replay_from_height));
        // No replay of the head's range needs a block below its gap.
        let height = height.min(replay_height.max(extent.get_head_start().height));

        let earlier_height = self.earlier_log.find_pruning_height(height);
        if let Some(start) = earlier_height.and_then(|height| self.find_pruning_start(height)) {
            self.earlier_log.drop_heights_below(start)?;
        }
        let segment_count = match self.find_pruning_start(height) {
            Some(start) => self.prune_main_log(start, is_space_low)?,
            None => 0,
        };
        self.publish_gaps();
        let deletion = self.earlier_log.remove_unused_segments();
        let (old_lowest, new_extent) = (extent.get_lowest_start(), self.blocks.get_extent());
        self.blocks.findings.retain_heights(&new_extent.get_held_ranges());
        let lowest = new_extent.get_lowest_start();
        if lowest > old_lowest {
            self.blocks.heights.discard_entries_below(lowest.height);
        }
        if lowest > old_lowest || is_space_low {
            let kept_count = if is_space_low { 0 } else { self.pruned_summary_count };
            let pinnable_height =
                self.blocks.pinned.get_pins().get_first_pinnable_height(new_extent.final_height);
            self.blocks
                .summaries
                .discard_summaries_below(lowest.height.saturating_sub(kept_count).min(pinnable_height));
        }
        Ok(Deletion { main_paths: self.blocks.segments.remove_oldest_segments(segment_count), ..deletion })
    }

    /// Returns the lowest start of a block from `height` on, up to the head's range, unless its index entry is lost.
    fn find_pruning_start(&self, height: u64) -> Option<RangeStart> {
        let extent = self.blocks.get_extent();
        let range_start = extent.gaps.find_range_start(height).min(extent.get_head_start());
        if range_start.height >= height {
            return Some(range_start);
        }
        (self.blocks.read_entry(height).ok().map(|entry| RangeStart { height, index: entry.first_index }))
            .or(Some(extent.get_head_start()).filter(|start| start.height == height))
    }

    /// If that frees a segment of the main log, durably drops the heights below `start` from both logs. Returns the
    /// number of segments to delete.
    fn prune_main_log(&mut self, start: RangeStart, is_space_low: bool) -> Result<usize, StorageError> {
        let first_height = self.manifest.tail.gaps.find_gap_end(start.height).unwrap_or(start).height;
        let Some(first_segment) = self.blocks.segments.find_segment(first_height) else { return Ok(0) };
        // Only a finished segment can be deleted, and the last one might not fill up before space is exhausted.
        if is_space_low
            && first_height > first_segment.previous_height + 1
            && self.blocks.segments.list_segments().last() == Some(&first_segment)
        {
            self.switch_segment(0)?;
        }
        // Retained blocks refer to an earlier segment only for batches that were pending at `first_segment`.
        let earlier_manifest = (self.blocks.segments.read_manifest(first_segment)).inspect_err(
            |error| tracing::warn!(%error, first_height, "cannot read a manifest, so pruning waits"),
        );
        let Ok(Some(earlier_manifest)) = earlier_manifest else { return Ok(0) };
        let ordered_batches =
            earlier_manifest.batches.iter().filter(|(key, _)| !self.manifest.batches.contains_key(key));
        // The block that ordered an older one refers to a later copy.
        let min_batch_position = match earlier_manifest.lacks_tail {
            true => 0,
            false => first_segment.base.saturating_sub(self.manifest.tail.max_reference_bytes),
        };
        let batch_positions = ordered_batches.map(|(_, location)| location.position.max(min_batch_position));
        let mut checkpoints = self.manifest.checkpoints.clone();
        checkpoints.retain(|stored| stored.replay_from_height >= start.height);
        let first_position = batch_positions
            .chain(checkpoints.iter().map(|stored| stored.location.position))
            .chain(self.manifest.proposals.iter().map(|(_, location)| location.position))
            .fold(first_segment.base, u64::min);
        let segment_count = self.blocks.segments.count_segments_below(first_position);
        if segment_count == 0
            || start.height <= self.manifest.first_height
            || self.copy_pending_batches(first_position)? < first_position
        {
            return Ok(0);
        }
        self.earlier_log.drop_heights_below(start)?;
        self.manifest.checkpoints = checkpoints;
        (self.manifest.first_height, self.manifest.first_index) = (start.height, start.index);
        self.manifest.tail.gaps.insert_gap(1, start);
        Arc::make_mut(&mut self.manifest.tail.proofs).remove_proofs_below(start.height);
        self.blocks.segments.rewrites.lock().remove_heights_below(start.height);
        self.switch_segment(0)?;
        Ok(segment_count)
    }

    /// Appends a new copy of each pending batch below `position`, so that no such batch pins an old segment.
    /// Returns `position`, or the lower position of a batch whose read failed, and whose segment must be kept.
    fn copy_pending_batches(&mut self, position: u64) -> Result<u64, StorageError> {
        let mut old_batches: Vec<_> = (self.manifest.batches.iter())
            .filter(|(_, location)| location.position < position)
            .map(|(&key, &location)| (location, key))
            .collect();
        old_batches.sort_unstable();
        for (location, key) in old_batches {
            match self.blocks.segments.try_read_record(location, RecordKind::Batch) {
                Ok(Some(body)) => {
                    let new_location = self.append_body(RecordKind::Batch, &[&body])?;
                    self.manifest.batches.insert(key, new_location)
                }
                Ok(None) => self.manifest.batches.remove(&key),
                Err(error) => {
                    tracing::warn!(%error, "cannot copy an unordered batch, so its segment is not deleted yet");
                    return Ok(location.position);
                }
            };
        }
        Ok(position)
    }

    /// See [`crate::Writer::install_checkpoint`].
    pub fn install_checkpoint(
        &mut self,
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    ) -> Result<(), StorageError> {
        self.flush_items()?;
        let start = RangeStart { height: checkpoint.replay_from_height.max(1), index: first_index };
        let skips_heights = start.height > self.blocks.get_extent().final_height + 1;
        if skips_heights {
            // Nothing that the restored state needs shares a segment with the blocks below it, so pruning can free them.
            let position = self.get_written_position();
            self.switch_segment(0)?;
            self.copy_pending_batches(position)?;
        }
        self.append_record(LogRecord::Checkpoint(checkpoint))?;
        epoch_proofs.into_iter().for_each(|proof| self.manifest.add_epoch_proof(proof));
        if !skips_heights {
            return self.switch_segment(0);
        }
        self.manifest.proposals.retain(|&(height, _)| height >= start.height);
        self.manifest.skip_heights_below(start);
        self.switch_segment(0)?;
        let gaps = self.compute_gaps();
        self.blocks.update_extent(|extent| {
            (extent.final_height, extent.message_count) = (start.height - 1, start.index);
            (extent.stored_height, extent.gaps) = (self.manifest.stored_height, gaps);
        });
        if is_bug_planted("restore_deletes_blocks") {
            self.prune_below(start.height, false)?.delete_files(&self.blocks)?;
        }
        Ok(())
    }
}
