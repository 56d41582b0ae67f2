//! The stored [`GapPins`], and a sparse file with the summaries of their windows, which no pruning deletes.
//!
//! Invariant: a window has `has_summaries` only while this process has verified them against its digest, and they are
//! durable. A digest is stored only with a checksum.
//! Memory: the pins, and the summaries of one window per call.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
};

use parking_lot::Mutex;
use stockade_types::{
    DeliverySummary, Digest, GapPins, HeightRanges, encode, get_pinned_window, verify_window_summaries,
};

use crate::{
    Reader, StorageError,
    disk::{self, Disk},
    error::IoContext,
    layout::SUMMARY_ENTRY_BYTES,
    summary_copies::{read_summary_entry, write_summary_entry},
};

const PIN_FILE: &str = "pins";
const SUMMARY_FILE: &str = "pinned-summaries";
/// The checksum address of [`PIN_FILE`], which no record has.
const ADDRESS: u64 = u64::MAX - 2;

pub struct PinnedSummaries {
    disk: Arc<Disk>,
    pins: Mutex<Arc<GapPins>>,
}

impl PinnedSummaries {
    /// A missing or damaged [`PIN_FILE`] has no pins, and the member adopts those of its peers.
    pub fn open(disk: Arc<Disk>) -> Self {
        let content = fs::read(disk.directory.join(PIN_FILE)).unwrap_or_default();
        let pins = disk.verify_unit(ADDRESS, &content).and_then(|content| borsh::from_slice(content).ok());
        let mut pins: GapPins = pins.unwrap_or_default();
        let store = Self { disk, pins: Mutex::default() };
        for (&last_height, window) in pins.windows.iter_mut().filter(|_| !store.disk.is_read_only) {
            window.has_summaries =
                window.digest.is_some_and(|digest| store.read_window(last_height, digest).is_some());
        }
        *store.pins.lock() = pins.into();
        store
    }

    pub fn get_pins(&self) -> Arc<GapPins> {
        self.pins.lock().clone()
    }

    fn get_summary_path(&self) -> PathBuf {
        self.disk.directory.join(SUMMARY_FILE)
    }

    /// Returns the allocated size of the summaries.
    pub fn get_used_bytes(&self) -> u64 {
        match self.get_pins().windows.is_empty() {
            true => 0,
            false => fs::metadata(self.get_summary_path()).map_or(0, |metadata| metadata.blocks() * 512),
        }
    }

    pub fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.get_pins().find_window(height)?;
        read_summary_entry(&File::open(self.get_summary_path()).ok()?, height)
    }

    /// Returns the summaries of the window that ends at `last_height`, if they lead to `digest`.
    fn read_window(&self, last_height: u64, digest: Digest) -> Option<Vec<DeliverySummary>> {
        let file = File::open(self.get_summary_path()).ok()?;
        let summaries = get_pinned_window(last_height).map(|height| read_summary_entry(&file, height));
        (summaries.collect::<Option<Vec<_>>>())
            .filter(|summaries| verify_window_summaries(summaries, last_height, digest))
    }

    /// Returns the summary at `height` if the digest of its window proves it.
    pub fn read_verified_summary(&self, height: u64) -> Option<DeliverySummary> {
        let (heights, digest) = (get_pinned_window(height), self.get_pins().find_window(height)?.digest?);
        self.read_window(*heights.end(), digest)?.into_iter().find(|summary| summary.height == height)
    }

    /// Adds the summary of a new block if its window is pinned. [`Reader::store_pins`] repeats a failed write.
    pub fn write_summary(&self, summary: &DeliverySummary) {
        if self.get_pins().find_window(summary.height).is_some_and(|window| !window.has_summaries)
            && let Ok(file) = disk::open_or_create(&self.get_summary_path())
        {
            write_summary_entry(&file, summary).ok();
        }
    }
}

impl Reader {
    /// Returns the result of the last [`Self::store_pins`], in this process or an earlier one.
    pub fn get_pins(&self) -> Arc<GapPins> {
        self.get_blocks().pinned.get_pins()
    }

    /// Returns the lowest height whose summary and root the next pin can need.
    pub fn get_first_pinnable_height(&self) -> u64 {
        self.get_pins().get_first_pinnable_height(self.get_final_height())
    }

    /// Returns the summary at `height` if it is in a pinned window whose digest proves it, also if the block is pruned.
    pub fn read_pinned_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.get_blocks().pinned.read_verified_summary(height)
    }

    /// Durably replaces the pins, and completes their windows from the log and from `fetched_summaries`, which the caller
    /// has verified. One thread at a time calls it.
    pub fn store_pins(
        &self,
        mut pins: GapPins,
        fetched_summaries: &[DeliverySummary],
    ) -> Result<(), StorageError> {
        let store = &self.get_blocks().pinned;
        let (previous, path) = (store.get_pins(), store.get_summary_path());
        // After a recovery, the caller's pins say which digests still count.
        for (last_height, window) in
            pins.windows.iter_mut().filter(|_| previous.signing_id == pins.signing_id)
        {
            let stored = previous.windows.get(last_height).copied().unwrap_or_default();
            (window.digest, window.has_summaries) = (stored.digest.or(window.digest), stored.has_summaries);
        }
        let is_incomplete = pins.windows.values().any(|window| !window.has_summaries);
        if is_incomplete {
            let file = disk::open_or_create(&path)?;
            self.complete_windows(&file, &mut pins, fetched_summaries).add_context("write", &path)?;
            disk::sync_file(&file, &path)?;
        }
        if pins == *previous {
            return Ok(());
        }
        let mut content = encode(&(0u64, &pins));
        store.disk.seal_unit(ADDRESS, &mut content);
        disk::create_durably(&store.disk.directory.join(PIN_FILE), |file| file.write_all_at(&content, 0))?;
        let released_heights = previous.list_heights().compute_difference(&pins.list_heights());
        *store.pins.lock() = pins.clone().into();
        if is_incomplete {
            // The blocks that were published meanwhile have missed `write_summary`.
            self.complete_windows(&disk::open_or_create(&path)?, &mut pins, &[])
                .add_context("write", &path)?;
        }
        discard_summaries(&path, &released_heights)
    }

    fn complete_windows(
        &self,
        file: &File,
        pins: &mut GapPins,
        fetched_summaries: &[DeliverySummary],
    ) -> io::Result<()> {
        let (blocks, final_height) = (self.get_blocks(), self.get_final_height());
        fetched_summaries.iter().try_for_each(|summary| write_summary_entry(file, summary))?;
        for (&last_height, window) in pins.windows.iter_mut().filter(|(_, window)| !window.has_summaries) {
            let heights = get_pinned_window(last_height);
            // The lowest record from the window's end on, or the newest one, proves the copies below it.
            let held_height = self.get_held_ranges().find_next_height(last_height.min(final_height));
            let top = (held_height.filter(|&height| height <= final_height))
                .filter(|&height| height.saturating_sub(last_height) <= MAX_ANCESTOR_COUNT)
                .and_then(|height| self.read_block(height).ok())
                .map(|block| block.summary);
            let ancestors = std::iter::successors(top, |child| {
                let find_summary =
                    || blocks.find_parent_summary(child).or(self.read_parent_summary(child).ok());
                (child.height > *heights.start()).then(find_summary)?
            });
            for summary in ancestors.filter(|summary| heights.contains(&summary.height)) {
                write_summary_entry(file, &summary)?;
                if summary.height == last_height {
                    window.digest = Some(summary.compute_digest());
                }
            }
            window.has_summaries =
                window.digest.is_some_and(|digest| blocks.pinned.read_window(last_height, digest).is_some());
        }
        Ok(())
    }
}

/// A window that is further below the lowest block comes from the peers.
const MAX_ANCESTOR_COUNT: u64 = 8 * stockade_types::PINNED_WINDOW_BLOCKS;

fn discard_summaries(path: &std::path::Path, heights: &HeightRanges) -> Result<(), StorageError> {
    for heights in heights.iter_ranges() {
        let offsets = heights.start() * SUMMARY_ENTRY_BYTES..(heights.end() + 1) * SUMMARY_ENTRY_BYTES;
        disk::discard_range(&disk::open_or_create(path)?, offsets);
    }
    Ok(())
}
