//! A final block with the locations of its batches.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::FinalBlock;

use crate::{gaps::RangeStart, record::Location};

/// A batch record's body starts with the batch's digest.
pub(crate) const BATCH_DIGEST_BYTES: usize = 32;

/// The body of a final record.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub block: Arc<FinalBlock>,
    /// Parallel to `block.batches`.
    pub batch_locations: Vec<Location>,
}

impl StoredBlock {
    pub fn without_batches(block: Arc<FinalBlock>) -> Self {
        Self { batch_locations: vec![Location::default(); block.batches.len()], block }
    }

    /// Returns `block` with the locations of the batches that it shares with this record.
    pub fn with_record(&self, block: Arc<FinalBlock>) -> Self {
        let digests = self.block.batches.iter().map(|tip| tip.digest);
        let locations: BTreeMap<_, _> = digests.zip(self.batch_locations.iter().copied()).collect();
        let batch_locations =
            block.batches.iter().map(|tip| locations.get(&tip.digest).copied().unwrap_or_default()).collect();
        Self { block, batch_locations }
    }

    pub fn has_all_locations(&self) -> bool {
        !self.batch_locations.contains(&Location::default())
    }

    pub fn get_start(&self) -> RangeStart {
        RangeStart { height: self.block.header.height, index: self.block.summary.first_index }
    }
}

/// A final record that is written but not yet visible to readers.
pub struct UnpublishedBlock {
    pub stored: StoredBlock,
    pub location: Location,
    /// Whether every batch has an intact copy.
    pub is_complete: bool,
    /// Whether the replica has appended the block, which makes its height final.
    pub is_appended: bool,
}
