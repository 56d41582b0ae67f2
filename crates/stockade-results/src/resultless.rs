//! The blocks with messages for which the own service gave no results.
//!
//! Invariant: a window's slot counts only in the history of its highest block, whose summary commits to all lower ones.
//! Rationale: nothing is synced. A slot that is lost or damaged only makes the replica ask its peers.
//! Memory: one slot. The file has [`SLOT_BYTES`] per window.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf};

use stockade_types::{DeliverySummary, HeightRanges};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ResultProver,
    certificates::{WINDOW_BLOCKS, get_window},
};

/// Below the data directory, since a service without results has no directory of results.
const FILE_NAME: &str = "resultless.slots";
const BITMAP_BYTES: usize = WINDOW_BLOCKS as usize / 8;
const SLOT_BYTES: usize = BITMAP_BYTES + 8;

type Slot = [u8; SLOT_BYTES];

fn get_slot_offset(height: u64) -> u64 {
    height.saturating_sub(1) / WINDOW_BLOCKS * SLOT_BYTES as u64
}

/// `heights` lie in one window, and `last_block` is the highest of them.
fn encode_slot(heights: &HeightRanges, last_block: &DeliverySummary) -> Slot {
    let (mut slot, first_height) = ([0; SLOT_BYTES], *get_window(last_block.height).start());
    for position in heights.iter_ranges().flatten().map(|height| (height - first_height) as usize) {
        slot[position / 8] |= 1 << (position % 8);
    }
    let checksum = xxh3_64(&[&slot[..BITMAP_BYTES], &last_block.compute_digest().0].concat());
    slot[BITMAP_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    slot
}

impl ResultProver {
    fn get_resultless_path(&self) -> PathBuf {
        self.store.get_data_directory().join(FILE_NAME)
    }

    /// Returns the resultless heights in the window of `height`, and the highest of those blocks.
    fn read_resultless_slot(&self, height: u64) -> io::Result<Option<(HeightRanges, DeliverySummary)>> {
        let (mut slot, first_height) = ([0; SLOT_BYTES], *get_window(height).start());
        let exclusion = self.store.resultless_lock.lock();
        let read_slot = |file: File| file.read_exact_at(&mut slot, get_slot_offset(height));
        match File::open(self.get_resultless_path()).and_then(read_slot) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                return Ok(None);
            }
            outcome => outcome?,
        }
        drop(exclusion);
        let positions =
            (0..8 * BITMAP_BYTES).filter(|position| slot[position / 8] & (1 << (position % 8)) != 0);
        let heights = HeightRanges::from_iter(positions.map(|position| first_height + position as u64));
        let last_block = heights.get_last_height().map(|height| self.log.read_summary(height)).transpose()?;
        let last_block = last_block.flatten().filter(|block| encode_slot(&heights, block) == slot);
        Ok(last_block.map(|block| (heights, block)))
    }

    /// Returns those in the window of `height`.
    pub fn list_resultless_heights(&self, height: u64) -> io::Result<HeightRanges> {
        Ok(self.read_resultless_slot(height)?.map(|(heights, _)| heights).unwrap_or_default())
    }

    /// One thread calls it, for blocks of the log in any order.
    pub fn record_resultless_block(&self, block: &DeliverySummary) -> io::Result<()> {
        let (mut heights, last_block) =
            self.read_resultless_slot(block.height)?.unwrap_or((HeightRanges::default(), *block));
        heights.insert_range(block.height..=block.height);
        let slot = encode_slot(&heights, if last_block.height > block.height { &last_block } else { block });
        let file =
            File::options().write(true).create(true).truncate(false).open(self.get_resultless_path())?;
        let _exclusion = self.store.resultless_lock.lock();
        file.write_all_at(&slot, get_slot_offset(block.height))
    }
}
