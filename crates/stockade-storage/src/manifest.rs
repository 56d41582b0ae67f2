//! The manifest: what a start needs to know about everything before a position in the log.
//!
//! Invariant: each segment starts with the manifest of all earlier segments, and the writer and recovery advance it
//! with the same methods, so a start scans only the newest segment.
//! Memory: [`MAX_PENDING_BATCHES`] batch locations, [`MAX_PROPOSALS`], [`MAX_CHECKPOINTS`] and one proof per epoch.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Batch, Checkpoint, Digest, EpochProof, FinalBlock, LaneId, LaneTip, Proposal};

use crate::{
    block_store::StoredBlock,
    record::{Location, RecordKind},
};

/// Beyond it, the lane with the most pending batches forgets its oldest half. A block that orders a forgotten
/// batch is stored as damaged and then repaired.
const MAX_PENDING_BATCHES: usize = 1 << 18;
/// Beyond it, the oldest proposal is forgotten.
const MAX_PROPOSALS: usize = 1 << 14;
/// Beyond it, every second checkpoint of the older half is forgotten.
const MAX_CHECKPOINTS: usize = 64;

/// Lane, sequence and digest.
pub type BatchKey = (LaneId, u64, Digest);

pub fn get_batch_key(tip: &LaneTip) -> BatchKey {
    (tip.lane, tip.sequence, tip.digest)
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckpointLocation {
    pub height: u64,
    pub replay_from_height: u64,
    pub location: Location,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The lowest height that is not pruned, and the index of its first message.
    pub first_height: u64,
    pub first_index: u64,
    /// The greatest height that was appended.
    pub stored_height: u64,
    /// The batches above their lane's final tip.
    pub batches: BTreeMap<BatchKey, Location>,
    /// The proposals above the final height, with their heights, in the order of appending.
    pub proposals: Vec<(u64, Location)>,
    /// In ascending order of height.
    pub checkpoints: Vec<CheckpointLocation>,
    /// By epoch number.
    pub epoch_proofs: BTreeMap<u64, Arc<EpochProof>>,
}

impl Default for Manifest {
    fn default() -> Self {
        Self {
            first_height: 1,
            first_index: 0,
            stored_height: 0,
            batches: BTreeMap::new(),
            proposals: Vec::new(),
            checkpoints: Vec::new(),
            epoch_proofs: BTreeMap::new(),
        }
    }
}

impl Manifest {
    pub fn add_batch(&mut self, key: BatchKey, location: Location) {
        if self.batches.len() >= MAX_PENDING_BATCHES {
            self.evict_batches();
        }
        self.batches.insert(key, location);
    }

    fn evict_batches(&mut self) {
        let mut entries: Vec<_> =
            self.batches.iter().map(|(key, location)| (key.0, *location, *key)).collect();
        entries.sort_unstable();
        let lanes = entries.chunk_by(|left, right| left.0 == right.0);
        let largest_lane = lanes.max_by_key(|lane| lane.len()).unwrap_or_default();
        for (.., key) in &largest_lane[..largest_lane.len() / 2] {
            self.batches.remove(key);
        }
    }

    pub fn add_proposal(&mut self, height: u64, location: Location) {
        if self.proposals.len() >= MAX_PROPOSALS {
            self.proposals.remove(0);
        }
        self.proposals.push((height, location));
    }

    pub fn add_final_block(&mut self, block: &FinalBlock) {
        self.stored_height = self.stored_height.max(block.header.height);
        self.proposals.retain(|&(height, _)| height > block.header.height);
        for tip in &block.header.cut {
            let final_keys = (tip.lane, 0, Digest::ZERO)..=(tip.lane, tip.sequence, Digest([0xFF; 32]));
            self.batches.extract_if(final_keys, |_, _| true).for_each(drop);
        }
        if let Some(proof) = block.next_epoch.as_ref().and_then(|_| block.to_epoch_proof()) {
            self.add_epoch_proof(Arc::new(proof));
        }
    }

    pub fn add_epoch_proof(&mut self, proof: Arc<EpochProof>) {
        self.epoch_proofs.insert(proof.epoch.number, proof);
    }

    pub fn add_checkpoint(&mut self, checkpoint: &Checkpoint, location: Location) {
        let Checkpoint { height, replay_from_height, .. } = *checkpoint;
        if self.checkpoints.len() >= MAX_CHECKPOINTS {
            let mut indexes = 0..;
            self.checkpoints.retain(|_| {
                indexes.next().is_some_and(|index| index % 2 == 0 || index >= MAX_CHECKPOINTS / 2)
            });
        }
        self.checkpoints.retain(|other| other.height != height);
        self.checkpoints.push(CheckpointLocation { height, replay_from_height, location });
        self.checkpoints.sort_unstable_by_key(|checkpoint| checkpoint.height);
    }

    /// Applies a scanned record, except for a final block above `max_height`. Returns an applied final block.
    pub fn apply_record(
        &mut self,
        location: Location,
        kind: RecordKind,
        body: &[u8],
        max_height: u64,
    ) -> Option<StoredBlock> {
        match kind {
            RecordKind::Manifest => *self = borsh::from_slice(body).ok()?,
            RecordKind::Batch => {
                let (digest, encoding) = body.split_first_chunk()?;
                let header = Batch::decode_header(encoding).ok()?;
                self.add_batch((header.lane, header.sequence, Digest(*digest)), location);
            }
            RecordKind::Proposal => {
                self.add_proposal(borsh::from_slice::<Proposal>(body).ok()?.header.height, location);
            }
            RecordKind::Checkpoint => self.add_checkpoint(&borsh::from_slice(body).ok()?, location),
            RecordKind::EpochProof => self.add_epoch_proof(borsh::from_slice(body).ok()?),
            RecordKind::Final => {
                let stored = borsh::from_slice::<StoredBlock>(body).ok()?;
                let stored = Some(stored).filter(|stored| stored.block.header.height <= max_height)?;
                self.add_final_block(&stored.block);
                return Some(stored);
            }
        }
        None
    }
}
