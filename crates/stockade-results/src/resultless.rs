//! The blocks with messages for which the own service gave no results.
//!
//! Invariant: a window's slot counts only in the history of its highest block, whose summary commits to all lower ones.
//! Once that block is pruned, a signing id names the history instead.
//! Rationale: nothing is synced. A slot that is lost or damaged only makes the replica ask its peers.
//! Memory: one slot. The file has [`SLOT_BYTES`] per window.

use std::{fs::File, io, ops::RangeInclusive, os::unix::fs::FileExt, path::PathBuf};

use stockade_types::{DeliverySummary, Digest, HeightRanges};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ResultProver,
    certificates::{WINDOW_BLOCKS, get_window, iter_windows},
};

/// Below the data directory, since a service without results has no directory of results.
const FILE_NAME: &str = "resultless.slots";
const BITMAP_BYTES: usize = WINDOW_BLOCKS as usize / 8;
const SLOT_BYTES: usize = BITMAP_BYTES + 8;

type Slot = [u8; SLOT_BYTES];

fn get_slot_offset(height: u64) -> u64 {
    height.saturating_sub(1) / WINDOW_BLOCKS * SLOT_BYTES as u64
}

/// `heights` lie in one window. `history_id` is the summary digest of the highest, or a signing id.
fn encode_slot(heights: &HeightRanges, history_id: Digest) -> Slot {
    let mut slot = [0; SLOT_BYTES];
    for position in heights.iter_ranges().flatten().map(|height| ((height - 1) % WINDOW_BLOCKS) as usize) {
        slot[position / 8] |= 1 << (position % 8);
    }
    let checksum = xxh3_64(&[&slot[..BITMAP_BYTES], &history_id.0].concat());
    slot[BITMAP_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    slot
}

impl ResultProver {
    fn get_resultless_path(&self) -> PathBuf {
        self.store.get_data_directory().join(FILE_NAME)
    }

    /// Returns the resultless heights in the window of `height`, and the `history_id` of their slot.
    fn read_resultless_slot(&self, height: u64) -> io::Result<Option<(HeightRanges, Digest)>> {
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
        let Some(last_height) = heights.get_last_height() else { return Ok(None) };
        let summary_digest = self.log.read_summary(last_height)?.map(|block| block.compute_digest());
        let matches_slot = |&history_id: &Digest| encode_slot(&heights, history_id) == slot;
        let history_id = summary_digest.filter(matches_slot).or_else(|| {
            let histories = self.get_epochs().list_last_kept_heights().into_iter();
            histories
                .filter_map(|(id, kept_height)| (last_height <= kept_height).then_some(id))
                .find(matches_slot)
        });
        Ok(history_id.map(|history_id| (heights, history_id)))
    }

    /// Returns those in the window of `height`.
    pub fn list_resultless_heights(&self, height: u64) -> io::Result<HeightRanges> {
        Ok(self.read_resultless_slot(height)?.map(|(heights, _)| heights).unwrap_or_default())
    }

    /// Takes blocks of the log in any order.
    pub fn record_resultless_block(&self, block: &DeliverySummary) -> io::Result<()> {
        let _update = self.store.resultless_update_lock.lock();
        let (mut heights, history_id) =
            self.read_resultless_slot(block.height)?.unwrap_or((HeightRanges::default(), Digest::ZERO));
        heights.insert_range(block.height..=block.height);
        let is_highest = heights.get_last_height() == Some(block.height);
        self.write_resultless_slot(&heights, if is_highest { block.compute_digest() } else { history_id })
    }

    /// Makes the slots at `heights` outlast the pruning of those blocks, so that the member still answers for them.
    pub(crate) fn keep_resultless_slots(
        &self,
        heights: RangeInclusive<u64>,
        signing_id: Digest,
    ) -> io::Result<()> {
        for window in iter_windows(heights) {
            let _update = self.store.resultless_update_lock.lock();
            if let Some((heights, _)) = self.read_resultless_slot(*window.start())? {
                self.write_resultless_slot(&heights, signing_id)?;
            }
        }
        Ok(())
    }

    fn write_resultless_slot(&self, heights: &HeightRanges, history_id: Digest) -> io::Result<()> {
        let offset = get_slot_offset(heights.get_first_height().unwrap_or(0));
        let file =
            File::options().write(true).create(true).truncate(false).open(self.get_resultless_path())?;
        let _exclusion = self.store.resultless_lock.lock();
        file.write_all_at(&encode_slot(heights, history_id), offset)
    }
}
