//! The manifest: what a start needs to know about everything before a position in the log.
//!
//! Invariant: each segment starts with the manifest of all earlier segments, and the writer and recovery advance it
//! with the same methods, so a start scans only the newest segment.
//! Memory: the locations that [`crate::eviction`] keeps, [`MAX_CHECKPOINTS`], one proof per epoch, and the tail.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Batch, Digest, EpochProof, FinalBlock, LaneId, LaneTip, Proposal, encode};

use crate::{
    detached_proofs::DetachedProofs,
    file_identity::Provenance,
    gaps::{Gaps, RangeStart},
    record::{Location, RecordKind},
    rewrites::Rewrites,
    stored_block::StoredBlock,
};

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

/// The encoding of a [`stockade_types::Checkpoint`] up to its state, which can be too large to copy.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckpointPrefix {
    pub height: u64,
    pub replay_from_height: u64,
    pub state_bytes: u32,
}

impl CheckpointPrefix {
    /// Returns the prefix and the state.
    pub fn split_body(mut body: &[u8]) -> Option<(Self, &[u8])> {
        let prefix = Self::deserialize(&mut body).ok()?;
        (prefix.state_bytes as usize == body.len()).then_some((prefix, body))
    }
}

/// The fields that format version 3 appends to the encoding of a manifest.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ManifestTail {
    /// The heights up to `stored_height` without a record in the main log.
    pub gaps: Gaps,
    pub proofs: Arc<DetachedProofs>,
    pub rewrites: Rewrites,
    pub provenance: Provenance,
    /// No final record that was written in this format refers to a batch that is further than this below the segment in
    /// which its height begins. A batch is appended again with its block, so this stays near the rewrite distance.
    pub max_reference_bytes: u64,
}

impl ManifestTail {
    /// Call it for each final record of the main log. `segment_base` is that of the segment in which its height begins.
    pub fn record_references(&mut self, stored: &StoredBlock, segment_base: u64) {
        let locations = stored.batch_locations.iter().filter(|location| **location != Location::default());
        let distances = locations.map(|location| segment_base.saturating_sub(location.position));
        self.max_reference_bytes = distances.fold(self.max_reference_bytes, u64::max);
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The height below which the log was last pruned, and the index of its first message.
    pub first_height: u64,
    pub first_index: u64,
    /// The greatest height that was appended or restored.
    pub stored_height: u64,
    /// The batches above their lane's final tip.
    pub batches: BTreeMap<BatchKey, Location>,
    /// The proposals above the final height, with their heights, in the order of appending.
    pub proposals: Vec<(u64, Location)>,
    /// In ascending order of height.
    pub checkpoints: Vec<CheckpointLocation>,
    /// By epoch number.
    pub epoch_proofs: BTreeMap<u64, Arc<EpochProof>>,
    #[borsh(skip)]
    pub tail: ManifestTail,
    /// Whether the manifest was read in format version 1 or 2.
    #[borsh(skip)]
    pub lacks_tail: bool,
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
            tail: ManifestTail::default(),
            lacks_tail: false,
        }
    }
}

impl Manifest {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(self, &self.tail))
    }

    pub fn from_bytes(mut body: &[u8]) -> Option<Self> {
        let manifest = Self::deserialize(&mut body).ok()?;
        let tail = if body.is_empty() {
            let start = RangeStart { height: manifest.first_height, index: manifest.first_index };
            ManifestTail { gaps: Gaps::from_start(start), ..ManifestTail::default() }
        } else {
            borsh::from_slice(body).ok()?
        };
        Some(Self { tail, lacks_tail: body.is_empty(), ..manifest })
    }

    /// Returns the first height of the main log's last range.
    pub fn get_last_range_height(&self) -> u64 {
        self.tail.gaps.find_range_start(self.stored_height).height
    }

    /// Continues the log at `start`. The heights between the stored ones and `start` become a gap.
    pub fn skip_heights_below(&mut self, start: RangeStart) {
        self.tail.gaps.insert_gap(self.stored_height + 1, start);
        self.stored_height = self.stored_height.max(start.height - 1);
    }

    pub fn add_batch(&mut self, key: BatchKey, location: Location) {
        self.batches.insert(key, location);
    }

    pub fn add_proposal(&mut self, height: u64, location: Location) {
        self.proposals.push((height, location));
    }

    pub fn add_final_block(&mut self, block: &FinalBlock) {
        if let Some(epoch) = block.next_epoch.as_ref().filter(|_| block.header.height > self.stored_height) {
            // No block can order the batches of an incarnation that ends here.
            self.batches.retain(|(lane, ..), _| {
                epoch.get_member(lane.get_owner()).is_some_and(|member| member.incarnation < epoch.number)
            });
        }
        self.stored_height = self.stored_height.max(block.header.height);
        self.tail
            .gaps
            .remove_height(RangeStart { height: block.header.height, index: block.summary.first_index });
        self.tail.proofs.remove_obsolete_proofs(block);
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

    pub fn add_checkpoint(&mut self, checkpoint: CheckpointLocation) {
        if self.checkpoints.len() >= MAX_CHECKPOINTS {
            let mut indexes = 0..;
            self.checkpoints.retain(|_| {
                indexes.next().is_some_and(|index| index % 2 == 0 || index >= MAX_CHECKPOINTS / 2)
            });
        }
        self.checkpoints.retain(|other| other.height != checkpoint.height);
        self.checkpoints.push(checkpoint);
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
            RecordKind::Manifest => *self = Self::from_bytes(body)?,
            RecordKind::Batch => {
                let (digest, encoding) = body.split_first_chunk()?;
                let header = Batch::decode_header(encoding).ok()?;
                self.add_batch((header.lane, header.sequence, Digest(*digest)), location);
            }
            RecordKind::Proposal => {
                self.add_proposal(borsh::from_slice::<Proposal>(body).ok()?.header.height, location);
            }
            RecordKind::Checkpoint => {
                let (CheckpointPrefix { height, replay_from_height, .. }, _) =
                    CheckpointPrefix::split_body(body)?;
                self.add_checkpoint(CheckpointLocation { height, replay_from_height, location });
            }
            RecordKind::EpochProof => self.add_epoch_proof(borsh::from_slice(body).ok()?),
            RecordKind::Proof => {
                Arc::make_mut(&mut self.tail.proofs).insert_proof(borsh::from_slice(body).ok()?)
            }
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

#[cfg(test)]
mod tests {
    use stockade_types::{BlockHeader, DeliverySummary, ReplicaId, testing::TestGroup};

    use super::*;

    /// A member could otherwise leave a window of batches behind with each rejoin, all of which a start reads.
    #[test]
    fn forgets_the_pending_batches_of_an_ended_incarnation_once() {
        let mut epoch = TestGroup::new(4).membership.epoch.clone();
        (epoch.number, epoch.members[1].incarnation) = (1, 1);
        epoch.members.pop();
        let digest = Digest::ZERO;
        let closing = FinalBlock {
            header: BlockHeader {
                format_version: 1,
                group_id: digest,
                epoch: 0,
                view: 0,
                height: 1,
                parent: digest,
                timestamp_ms: 0,
                backlog_bytes: 0,
                cut: Vec::new(),
                next_epoch: Some(epoch.compute_digest()),
            },
            summary: DeliverySummary {
                previous: digest,
                height: 1,
                block: digest,
                timestamp_ms: 0,
                first_index: 0,
                message_count: 0,
                root: digest,
            },
            certificate: None,
            batches: Vec::new(),
            messages: Vec::new(),
            records: Vec::new(),
            next_epoch: Some(epoch),
        };
        let mut manifest = Manifest::default();
        // The second append is a repair, by which time the pending batches belong to later incarnations.
        for expected_owners in [&[0, 2][..], &[0, 1, 2, 3]] {
            for owner in (0..4).map(ReplicaId::from_index) {
                manifest.add_batch((LaneId::main_of(owner), 1_000, digest), Location::default());
            }
            manifest.add_final_block(&closing);
            let owners: Vec<_> = manifest.batches.keys().map(|key| key.0.get_owner().to_index()).collect();
            assert_eq!(owners, expected_owners);
        }
    }
}
