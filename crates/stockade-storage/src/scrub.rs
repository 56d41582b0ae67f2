//! The scrub: reads every held block and batch in passes, so that damage is listed before a client or a peer needs the
//! data.
//!
//! Invariant: a pass continues where the previous process left it, so every held block is read however often the replica
//! restarts. The position is written after each step, without a sync; losing it only repeats reads.
//! Memory: one block, one batch, and two sets of ranges that the gaps and the findings bound.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use stockade_types::{HeightRanges, encode};

use crate::{block_store::BlockStore, disk};

const FILE_NAME: &str = "scrub";
/// Keys the file's checksum. No record has this position.
const ADDRESS: u64 = u64::MAX - 1;
/// A checksum, the next height and the end of the pass.
const FILE_BYTES: usize = 24;
/// Time between the end of a pass and the start of the next.
pub const SCRUB_PAUSE: Duration = Duration::from_secs(600);
/// Charged to the budget for each block, since a small read still costs a disk operation.
const BLOCK_CHARGE_BYTES: u64 = 4096;
/// What a start reads of the blocks that are listed as damaged. The scrub reads the others.
pub const START_BUDGET_BYTES: u64 = 16 << 20;
/// The automatic rate of an empty, idle log.
const BASE_BYTES_PER_S: u64 = 4 << 20;
/// At the automatic rate, a pass takes less than this time, whatever the size of the log.
const MAX_PASS_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// The default rate. It exceeds the rate at which the log grows, so the scrub reads a block before pruning deletes it.
pub struct AutomaticRate {
    /// The charge for everything that was appended before the previous step.
    appended_bytes: u64,
}

impl AutomaticRate {
    pub fn new(blocks: &BlockStore) -> Self {
        Self { appended_bytes: Self::measure_appended_bytes(blocks) }
    }

    fn measure_appended_bytes(blocks: &BlockStore) -> u64 {
        blocks.segments.get_end_position() + BLOCK_CHARGE_BYTES * blocks.count_appended_blocks()
    }

    /// Returns the budget of a step that is `interval` after the previous one.
    pub fn compute_budget_bytes(&mut self, blocks: &BlockStore, interval: Duration) -> u64 {
        let previous_bytes =
            std::mem::replace(&mut self.appended_bytes, Self::measure_appended_bytes(blocks));
        let block_count = blocks.get_extent().get_held_ranges().count_heights();
        let pass_bytes = blocks.get_used_bytes() + BLOCK_CHARGE_BYTES * block_count;
        let bytes_per_s = BASE_BYTES_PER_S + pass_bytes / MAX_PASS_DURATION.as_secs();
        (bytes_per_s as f64 * interval.as_secs_f64()) as u64
            + self.appended_bytes.saturating_sub(previous_bytes)
    }
}

pub struct Scrub {
    /// The rest of the current pass.
    heights: Range<u64>,
    /// `None` if the file cannot be opened.
    file: Option<File>,
    /// The final heights that were held at the start, and that this process has not read.
    unread_heights: HeightRanges,
    /// The heights that were listed as damaged at the start, and that this process has not read. They may be repaired,
    /// or their reads may only have failed.
    suspect_heights: HeightRanges,
    pub last_read_time: Instant,
    /// Bytes read beyond the budget of earlier steps.
    debt_bytes: u64,
    /// While set, missing summary copies are not written.
    pub is_space_low: bool,
}

impl Scrub {
    pub fn new(blocks: &BlockStore) -> Self {
        let file = disk::open_or_create(&blocks.disk.directory.join(FILE_NAME))
            .inspect_err(|error| tracing::warn!(%error, "the position of the scrub is not stored"))
            .ok();
        let mut content = [0; FILE_BYTES];
        let stored_heights = (file.as_ref().and_then(|file| file.read_exact_at(&mut content, 0).ok()))
            .and_then(|()| borsh::from_slice(blocks.disk.verify_unit(ADDRESS, &content)?).ok());
        let extent = blocks.get_extent();
        Self {
            heights: stored_heights.map_or(1..extent.final_height + 1, |(next, end)| next..end),
            file,
            unread_heights: extent.get_final_ranges(),
            suspect_heights: blocks.findings.get_damaged_ranges(),
            last_read_time: Instant::now(),
            debt_bytes: 0,
            is_space_low: false,
        }
    }

    /// Returns whether every block that was final at the start has been read since.
    pub fn has_read_initial_blocks(&self) -> bool {
        self.unread_heights.is_empty()
    }

    /// Reads up to `budget_bytes` of the pass, and as much again of the blocks that were listed at the start.
    pub fn verify_next_blocks(
        &mut self,
        blocks: &BlockStore,
        budget_bytes: u64,
        should_stop: &dyn Fn() -> bool,
    ) {
        verify_listed_blocks(blocks, &mut self.suspect_heights, budget_bytes, should_stop);
        let (extent, initial_heights) = (blocks.get_extent(), self.heights.clone());
        let held_ranges = extent.get_final_ranges();
        self.unread_heights = self.unread_heights.compute_intersection(&held_ranges);
        let find_next_height = |heights: &Range<u64>| {
            held_ranges.find_next_height(heights.start).filter(|height| heights.contains(height))
        };
        if find_next_height(&self.heights).is_none()
            && (!self.unread_heights.is_empty() || self.last_read_time.elapsed() > SCRUB_PAUSE)
        {
            self.heights = 1..extent.final_height + 1;
        }
        let mut read_positions = None;
        while let Some(height) = find_next_height(&self.heights)
            && self.debt_bytes < budget_bytes
            && !should_stop()
        {
            (self.heights.start, self.last_read_time) = (height + 1, Instant::now());
            self.unread_heights.remove_range(height..=height);
            self.debt_bytes += verify_block(blocks, height, !self.is_space_low);
            if let Some(entry) = blocks.heights.read_entry(height) {
                let position = entry.location.position;
                read_positions.get_or_insert(position..position).end = position;
            }
        }
        // A repaired block and the earlier log are out of sequence. Their ranges are empty or too long, and are skipped.
        if let Some(positions) = read_positions.filter(|range| range.end <= range.start + 2 * self.debt_bytes)
        {
            blocks.drop_cached_pages(positions);
        }
        self.debt_bytes = self.debt_bytes.saturating_sub(budget_bytes);
        // The findings are durable before the position passes them.
        blocks.findings.save_changes();
        if self.heights != initial_heights {
            self.save_position(blocks);
        }
    }

    fn save_position(&self, blocks: &BlockStore) {
        let mut content = encode(&(0u64, self.heights.start, self.heights.end));
        blocks.disk.seal_unit(ADDRESS, &mut content);
        if let Some(Err(error)) = self.file.as_ref().map(|file| file.write_all_at(&content, 0)) {
            tracing::debug!(%error, "cannot store the position of the scrub");
        }
    }
}

/// Reads up to `budget_bytes` of `heights`, highest first, and removes those that it has read.
pub fn verify_listed_blocks(
    blocks: &BlockStore,
    heights: &mut HeightRanges,
    budget_bytes: u64,
    should_stop: &dyn Fn() -> bool,
) {
    let mut read_bytes = 0;
    while let Some(height) = heights.get_last_height()
        && read_bytes < budget_bytes
        && !should_stop()
    {
        heights.remove_range(height..=height);
        read_bytes += verify_block(blocks, height, false);
    }
}

/// Updates the findings of `height`, and returns the charge for the reads.
fn verify_block(blocks: &BlockStore, height: u64, restores_summary: bool) -> u64 {
    let Ok(stored) = blocks.read_uncached_block(height) else { return BLOCK_CHARGE_BYTES };
    blocks.verify_batches(&stored);
    if restores_summary {
        blocks.summaries.restore_summary(&stored.block.summary);
    }
    BLOCK_CHARGE_BYTES + stored.batch_locations.iter().map(|location| u64::from(location.length)).sum::<u64>()
}
