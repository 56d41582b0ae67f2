//! What a replica stores: log records and the signing state. Storage and the simulator share these types.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Batch, BatchKind, BlockHeader, BlockProof, BlockRef, Certificate, DeliverySummary, Digest, Epoch,
    EpochProof, LaneId, LaneTip, MerkleTree, PrepareCertificate, Proposal, Record, ReplicaId,
};

/// Covers every statement that the replica has sent. It names the statement, or reserves its height or sequence, and is
/// synced before the statement is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningState {
    /// The incarnation in which this disk votes. `None` until the first signature; the default value is what
    /// explicit initialization writes.
    pub incarnation: Option<u64>,
    /// Set while the state is lost or stale: the disk votes only in an incarnation that was started with this nonce.
    pub rejoin_nonce: Option<Digest>,
    pub epoch: u64,
    pub view: u64,
    /// The highest prepare vote or proposal of `epoch`.
    pub last_prepare: Option<BlockRef>,
    /// The highest prepare certificate of `epoch`. No commit vote ranks above it.
    pub prepared: Option<Arc<PrepareCertificate>>,
    /// The highest view of `epoch` for which a leave vote was signed.
    pub leave_view: Option<u64>,
    /// The newest signed batch of each own lane that has one. A third entry, from storage version 2, is the highest batch
    /// of an abandoned fork of the bulk lane, until the lane has a higher one.
    pub lane_tips: Vec<LaneTip>,
    /// Prepares in the view of `last_prepare` may have been sent up to this height. It is 0 before storage version 3.
    pub reserved_height: u64,
    /// Batches of the main lane may have been sent up to this sequence. It is 0 before storage version 3.
    pub reserved_sequence: u64,
}

impl SigningState {
    /// Returns whether a start from this state assumes that it may have sent a prepare for `block`, which it has forgotten.
    pub fn reserves_prepare(&self, block: BlockRef) -> bool {
        self.last_prepare.is_some_and(|last| (last.epoch, last.view) == (block.epoch, block.view))
            && block.height <= self.reserved_height
    }

    /// Returns the highest sequence of the own `lane` that may have been sent in `incarnation`.
    pub fn get_covered_sequence(&self, lane: LaneId) -> u64 {
        let signed = self.lane_tips.iter().filter(|tip| tip.lane == lane).map(|tip| tip.sequence);
        signed.fold(if lane.is_bulk() { 0 } else { self.reserved_sequence }, u64::max)
    }

    /// Returns a digest that changes when the disk signs a batch or gives up its incarnation, and not while it only
    /// follows the log or asks to rejoin.
    pub fn compute_progress_digest(&self) -> Digest {
        let nonce = self.rejoin_nonce.filter(|_| self.incarnation.is_none());
        Digest::of_value("stockade/signing-progress", &(self.incarnation, nonce, &self.lane_tips))
    }
}

/// Locates a delivered message in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliveredMessage {
    pub id: Digest,
    pub expires_at_ms: u64,
    /// Index in [`FinalBlock::batches`]. For a large message, the index of its first fragment.
    pub batch_index: u32,
    /// Index among the batch's messages. For a large message, the number of its fragments.
    pub entry_index: u32,
}

/// A final block with the result of its delivery.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    pub header: BlockHeader,
    pub summary: DeliverySummary,
    /// `None` if only a descendant has a certificate. A closing block always has one.
    pub certificate: Option<Arc<Certificate>>,
    /// Every batch that the block orders: by lane, then by sequence. Each was appended to the log earlier.
    pub batches: Vec<LaneTip>,
    /// In index order, from `summary.first_index`.
    pub messages: Vec<DeliveredMessage>,
    /// The governance records that the block orders, each with the owner of its lane. See also
    /// [`Self::is_unconfirmed`].
    pub records: Vec<(ReplicaId, Bytes)>,
    /// The epoch that `header.next_epoch` names.
    pub next_epoch: Option<Epoch>,
}

impl FinalBlock {
    /// Returns whether the record came from a single holder. Its header and messages are proven. Where a lane's batches
    /// start, and which copy of a message was delivered, are not: derive no state from it, and attest it to no peer.
    ///
    /// The mark is a last entry in `records` that equals the block's digest, which no batch of the block can contain.
    /// Every copy of the record therefore keeps it.
    pub fn is_unconfirmed(&self) -> bool {
        self.records.last().is_some_and(|(_, entry)| entry[..] == self.summary.block.0)
    }

    pub fn to_unconfirmed(&self) -> Self {
        let mark = (ReplicaId::from_index(0), Bytes::copy_from_slice(&self.summary.block.0));
        Self { records: [self.get_ordered_records(), &[mark]].concat(), ..self.clone() }
    }

    /// Returns the record without the mark of [`Self::to_unconfirmed`].
    pub fn to_unmarked(&self) -> Self {
        Self { records: self.get_ordered_records().to_vec(), ..self.clone() }
    }

    fn get_ordered_records(&self) -> &[(ReplicaId, Bytes)] {
        &self.records[..self.records.len() - usize::from(self.is_unconfirmed())]
    }

    /// Checks the header and the message ids against the block's summary.
    pub fn verify_summary(&self, group_id: Digest) -> Result<(), &'static str> {
        let FinalBlock { header, summary, messages, .. } = self;
        let root = MerkleTree::from_leaves(messages.iter().map(|message| message.id).collect()).get_root();
        if (header.group_id, header.compute_digest(), messages.len(), root)
            != (group_id, summary.block, summary.message_count as usize, summary.root)
            || header.next_epoch != self.next_epoch.as_ref().map(Epoch::compute_digest)
        {
            return Err("the header or the message ids differ from the summary");
        }
        Ok(())
    }

    /// Checks everything that the block's summary implies.
    pub fn verify_content(&self, batches: &[Arc<Batch>], group_id: Digest) -> Result<(), &'static str> {
        self.verify_summary(group_id)?;
        let FinalBlock { header, summary, .. } = self;
        let mut expected_digests: BTreeMap<_, _> =
            header.cut.iter().map(|tip| (tip.lane, tip.digest)).collect();
        let is_linked = |batch: &Arc<Batch>| {
            expected_digests.insert(batch.header.lane, batch.header.parent) == Some(batch.digest)
        };
        let records = batches.iter().filter(|batch| batch.header.kind == BatchKind::Record);
        if !batches.iter().rev().all(is_linked)
            || !batches.iter().map(|batch| batch.to_tip()).eq(self.batches.iter().copied())
            || !header.cut.iter().all(|tip| self.batches.contains(tip))
            || !records
                .map(|batch| {
                    let entry =
                        Record::create_block_entry(batch.get_body(), batch.header.start_id, summary.block);
                    (batch.header.lane.get_owner(), entry)
                })
                .eq(self.get_ordered_records().iter().cloned())
        {
            return Err("the batches or the records differ from the header");
        }
        Ok(())
    }

    pub fn get_message_lane(&self, message: &DeliveredMessage) -> Option<LaneId> {
        self.batches.get(message.batch_index as usize).map(|batch| batch.lane)
    }

    pub fn to_epoch_proof(&self) -> Option<EpochProof> {
        let (certificate, epoch) = (self.certificate.as_deref()?.clone(), self.next_epoch.clone()?);
        Some(EpochProof { closing_header: self.header.clone(), certificate, epoch })
    }
}

/// A final block with its Merkle tree, for receipts. Payloads are read from the log.
#[derive(Debug)]
pub struct DeliveredBlock {
    pub block: Arc<FinalBlock>,
    pub tree: MerkleTree,
}

/// The replica's derived state after the final block at `height`, so that a restart replays only later blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub height: u64,
    /// The deduplication table is rebuilt from the final blocks at this height and later. At most `height + 1`.
    pub replay_from_height: u64,
    pub state: Bytes,
}

#[derive(Clone, Debug)]
pub enum LogRecord {
    /// A batch that no final block has ordered yet. The same batch may be appended more than once.
    Batch(Arc<Batch>),
    /// A proposal above the final height, appended before the replica votes for it or for a descendant.
    Proposal(Arc<Proposal>),
    /// Appended for every height, in order.
    Final(Arc<FinalBlock>),
    /// Appended directly after the final block of its height.
    Checkpoint(Arc<Checkpoint>),
}

/// A verified part of the history, which storage merges with the intact parts that it has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryItem {
    /// Makes the blocks below it provable while its own record is missing or damaged.
    Summary(DeliverySummary),
    /// A confirmed record replaces an unconfirmed one, and never the reverse. The certificate of either is kept.
    Record(Arc<FinalBlock>),
    /// Ignored unless the stored record at `height` lists the batch.
    Batch { height: u64, batch: Arc<Batch> },
    /// Proves stored blocks by a certified block that need not be stored, and may be above the head.
    Proof(Arc<BlockProof>),
}

impl HistoryItem {
    /// Returns the record of `block`, followed by `batches`.
    pub fn list_block_items(
        block: Arc<FinalBlock>,
        batches: impl IntoIterator<Item = Arc<Batch>>,
    ) -> Vec<Self> {
        let height = block.header.height;
        let batches = batches.into_iter().map(|batch| Self::Batch { height, batch });
        std::iter::once(Self::Record(block)).chain(batches).collect()
    }
}

/// What storage hands to a starting replica, besides the final blocks to replay.
#[derive(Debug, Default)]
pub struct RecoveredState {
    /// `None` if the disk was never initialized or both copies are damaged; the replica then rejoins.
    pub signing_state: Option<SigningState>,
    /// The files were copied since the disk last signed a batch, so the original may have signed more than `signing_state`.
    pub is_file_copy: bool,
    /// The newest checkpoint whose replay range is intact.
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// The proofs of every epoch change in the intact log, in order.
    pub epoch_proofs: Vec<Arc<EpochProof>>,
    /// At least every stored batch of a current incarnation above its lane's final tip, in the order of appending.
    pub batches: Vec<Arc<Batch>>,
    /// At least every stored proposal above the final height, in the order of appending.
    pub proposals: Vec<Arc<Proposal>>,
    /// If damage has set the start back, the headers of the closing blocks and of the newest readable block that stay
    /// stored above the final height. A later start can replay those blocks, so they count as a part of the log.
    pub unreplayed_headers: Vec<BlockHeader>,
    /// The newest readable checkpoint and snapshot above the final height. They are used once the log reaches them, even
    /// if the blocks that they were derived from are lost.
    pub unreplayed_checkpoints: Vec<Checkpoint>,
}

/// A request for stored history. Storage answers it; the requester verifies the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// Consecutive headers from `first_height` up to a block that has a certificate, with their proof.
    Headers { first_height: u64 },
    /// The batches of `entry_count` consecutive cut entries, starting at entry `first_entry` of the block at
    /// `height` and continuing into later blocks.
    Batches { height: u64, first_entry: u16, entry_count: u16 },
    /// A part of the stored [`FinalBlock`] at `height`, for a replay that lacks one of its entries.
    RecordPart { height: u64, part_index: u32 },
    /// A chunk of the snapshot with this manifest digest; without `chunk_index`, the manifest.
    SnapshotPart { digest: Digest, chunk_index: Option<u32> },
}

/// Read access to final blocks. Each method returns `None` for data that is absent, pruned or damaged.
pub trait HistoryReader {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>>;

    /// Returns the encodings of the batches at `batch_indexes` in [`FinalBlock::batches`] of the block at `height`.
    fn read_batches(&self, height: u64, batch_indexes: std::ops::Range<usize>) -> Option<Vec<Bytes>>;

    /// Returns the summary at `height`, of which a copy can outlast the record. The copy may be damaged.
    fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.read_final_block(height).map(|block| block.summary)
    }

    /// Returns the summary at `height` if the digest of a pinned window proves it. See [`crate::GapPins`].
    fn read_pinned_summary(&self, _height: u64) -> Option<DeliverySummary> {
        None
    }

    /// Returns the encodings of the intact batches of the block at `height`, whose record is damaged.
    fn read_salvaged_batches(&self, _height: u64) -> Vec<Bytes> {
        Vec::new()
    }

    /// Returns a proof of the block at `height`, if the reader keeps proofs beside its records' certificates.
    fn read_proof(&self, _height: u64) -> Option<BlockProof> {
        None
    }

    /// Answers [`HistoryRequest::SnapshotPart`] with verified data.
    fn read_snapshot_part(&self, _digest: Digest, _chunk_index: Option<u32>) -> Option<Vec<u8>> {
        None
    }

    /// Returns the body of the response, if the replica has a service.
    fn read_result_response(&self, _request: crate::ResultRequest) -> Option<Vec<u8>> {
        None
    }
}
