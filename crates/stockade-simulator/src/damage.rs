//! Unreadable records and batches, and the scrub that finds them.
//!
//! Invariant: an item stays unreadable until it is stored again or, for a read error, until a restart or a heal. The replica
//! learns of it only through the scrub.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use stockade_types::{BlockProof, DeliverySummary, Digest, FinalBlock, HeightRanges, HistoryReader};

use crate::Disk;

/// Per inspection of the hosts.
const SCRUBBED_BLOCK_COUNT: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    Record,
    Batch(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DamageCause {
    ReadError,
    /// The bytes are wrong, or were never stored.
    Corruption,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Damage {
    /// By height and item.
    items: BTreeMap<(u64, Item), DamageCause>,
    /// The heights at which damage was found, which survive a restart. Some may be repaired.
    found_heights: BTreeSet<u64>,
    /// The last height that the scrub has read in its current pass.
    scrubbed_height: u64,
    /// Whether a pass has ended since the start.
    pub has_finished_scrub: bool,
}

impl Damage {
    pub fn damage_item(&mut self, height: u64, item: Item, cause: DamageCause) {
        let stored_cause = self.items.entry((height, item)).or_insert(cause);
        if cause == DamageCause::Corruption {
            *stored_cause = cause;
        }
    }

    pub fn repair_item(&mut self, height: u64, item: Item) {
        self.items.remove(&(height, item));
    }

    pub fn record_finding(&mut self, height: u64) {
        self.found_heights.insert(height);
    }

    pub fn end_read_errors(&mut self) {
        self.items.retain(|_, cause| *cause == DamageCause::Corruption);
    }

    pub fn restart_scrub(&mut self) {
        (self.scrubbed_height, self.has_finished_scrub) = (0, false);
    }

    /// Reads the next blocks of a log that ends at `last_height`.
    pub fn advance_scrub(&mut self, last_height: u64) {
        let damaged_heights = self.list_heights();
        let heights = self.scrubbed_height + 1..=self.scrubbed_height + SCRUBBED_BLOCK_COUNT;
        self.found_heights.retain(|&height| damaged_heights.contains_height(height));
        self.found_heights.extend(heights.clone().filter(|&height| damaged_heights.contains_height(height)));
        self.has_finished_scrub |= *heights.end() >= last_height;
        self.scrubbed_height = if *heights.end() >= last_height { 0 } else { *heights.end() };
    }

    /// Includes the heights that the scrub has not found yet.
    pub fn list_heights(&self) -> HeightRanges {
        self.items.keys().map(|&(height, _)| height).collect()
    }

    pub fn list_found_heights(&self) -> HeightRanges {
        self.list_heights().compute_intersection(&self.found_heights.iter().copied().collect())
    }

    fn is_readable(&self, height: u64, item: Item) -> bool {
        !self.items.contains_key(&(height, item))
    }
}

/// What a replica and its peers can read. [`Disk`] itself ignores damage, for the checkers and for a start.
pub(crate) struct DamagedDisk<'a>(pub &'a Disk);

impl HistoryReader for DamagedDisk<'_> {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.0.read_final_block(height).filter(|_| self.0.damage.is_readable(height, Item::Record))
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let block = self.read_final_block(height)?;
        let tips = block.batches.get(batch_indexes.clone())?;
        let is_intact = tips.iter().all(|tip| self.0.damage.is_readable(height, Item::Batch(tip.digest)));
        self.0.read_batches(height, batch_indexes).filter(|_| is_intact)
    }

    fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.0.read_unverified_summary(height)
    }

    /// Follows the summaries up to the next readable certificate, or to a stored proof.
    fn read_proof(&self, height: u64) -> Option<BlockProof> {
        self.read_final_block(height)?;
        let mut summaries = Vec::new();
        for height in height.. {
            summaries.push(self.read_unverified_summary(height)?);
            let stored = self.read_final_block(height).and_then(|block| block.certificate.clone());
            if let Some(certificate) = stored.as_deref().or(self.0.detached_certificates.get(&height)) {
                return Some(BlockProof { summaries, certificate: certificate.clone() });
            }
        }
        None
    }

    fn read_snapshot_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        self.0.read_snapshot_part(digest, chunk_index)
    }
}
