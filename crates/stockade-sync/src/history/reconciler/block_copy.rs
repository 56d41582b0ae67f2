//! A block's record with the batches that are at hand, and the checks of a record that `f + 1` members have not confirmed.
//!
//! Invariant: each batch of a copy is the one that its record lists.
//! Rationale: a summary proves the header and the message ids. It does not prove where a lane's range starts, or which of
//! two copies of a message was delivered, so those are checked only for consistency.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{
    BATCH_CHARGE_BYTES, Batch, BlockHeader, DeliveredMessage, Digest, Epoch, EpochChain, FinalBlock, LaneTip,
    MerkleTree, assemble_message, is_bug_planted,
};

use crate::history::record_parts::{compute_part_digest, split_record};
use crate::tuning::reconciler::MIN_BLOCK_CHARGE_BYTES;

#[derive(Clone, Debug)]
pub(super) struct BlockCopy {
    /// Without the unconfirmed mark.
    pub record: Arc<FinalBlock>,
    pub digest: Digest,
    pub part_count: u32,
    pub record_bytes: u64,
    pub is_confirmed: bool,
    /// Parallel to `record.batches`. Empty for a stored block that is known to be intact.
    pub batches: Vec<Option<Arc<Batch>>>,
}

/// Whether a record lists the batches that the group ordered in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LaneStarts {
    /// Or the preceding header is unknown, and the proven messages leave no space for repeated batches.
    Proven,
    /// The preceding header is unknown, or the sizes disagree with it. Those of a forked lane can, in a true record too.
    Unproven,
    Contradicted,
}

/// Checks the lists of `block` against its header and its summary.
fn is_consistent(block: &FinalBlock) -> bool {
    let FinalBlock { header, summary, .. } = block;
    let ids = block.messages.iter().map(|message| message.id).collect();
    let last_tips = block.batches.chunk_by(|left, right| left.lane == right.lane).filter_map(<[_]>::last);
    (summary.message_count as usize, summary.root)
        == (block.messages.len(), MerkleTree::from_leaves(ids).get_root())
        && last_tips.eq(&header.cut)
        && header.next_epoch == block.next_epoch.as_ref().map(Epoch::compute_digest)
}

impl BlockCopy {
    /// Returns a copy without any batch.
    pub fn new(record: &FinalBlock, is_confirmed: bool) -> Self {
        let parts = split_record(record);
        Self {
            record: Arc::new(record.to_unmarked()),
            digest: compute_part_digest(&parts[0]),
            part_count: parts.len() as u32,
            record_bytes: parts.iter().map(|part| part.len() as u64).sum(),
            is_confirmed,
            batches: vec![None; record.batches.len()],
        }
    }

    pub fn is_complete(&self) -> bool {
        self.batches.iter().all(Option::is_some)
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.iter().flatten()
    }

    pub fn count_bytes(&self) -> u64 {
        self.record_bytes + self.iter_batches().map(|batch| batch.encoding.len() as u64).sum::<u64>()
    }

    /// Takes those of `batches` that the record lists and that are absent.
    pub fn merge_batches<'a>(&mut self, batches: impl Iterator<Item = &'a Arc<Batch>>) {
        let batches: BTreeMap<_, _> = batches.map(|batch| (batch.to_tip(), batch)).collect();
        for (batch, tip) in
            self.batches.iter_mut().zip(&self.record.batches).filter(|(batch, _)| batch.is_none())
        {
            *batch = batches.get(tip).copied().cloned();
        }
    }

    /// Returns the size of each message that can be read as storage reads it. `None` if the header or a batch contradicts
    /// the record.
    fn measure_messages(&self) -> Option<Vec<Option<u64>>> {
        let (record, group_id) = (&self.record, self.record.header.group_id);
        let is_complete = self.is_complete();
        // A lane without an absent batch is then the digest chain of its tip, so no peer blames this replica for serving it.
        // The sizes of the other batches are bounded by the listed offsets, which `check_lane_starts` bounds.
        let is_linked = |([parent, tip], batch): (&[LaneTip; 2], &Option<Arc<Batch>>)| {
            let follows_parent = |batch: &Arc<Batch>| {
                batch.header.parent == parent.digest
                    && (is_complete || batch.charge_bytes <= tip.offset - parent.offset)
            };
            tip.lane != parent.lane
                || ((is_complete || parent.offset < tip.offset) && batch.as_ref().is_none_or(follows_parent))
        };
        let is_valid = is_consistent(record)
            && record.batches.array_windows().zip(self.batches.iter().skip(1)).all(is_linked)
            && (!is_complete
                || record.verify_content(&Vec::from_iter(self.iter_batches().cloned()), group_id).is_ok());
        is_valid.then_some(())?;
        let check_message = |entry: &DeliveredMessage| {
            let (batch_index, entry_index) = (entry.batch_index as usize, entry.entry_index as usize);
            let is_fragmented = record.get_message_lane(entry)?.is_bulk();
            let batches =
                self.batches.get(batch_index..)?.get(..if is_fragmented { entry_index } else { 1 })?;
            let Some(batches) = batches.iter().cloned().collect::<Option<Vec<_>>>() else {
                return Some(None);
            };
            let message = match is_fragmented {
                true => assemble_message(group_id, &batches)?,
                false => batches[0].messages.get(entry_index)?.clone(),
            };
            ((message.get_id(), message.get_expiry_ms()) == (entry.id, entry.expires_at_ms))
                .then_some(Some(message.get_encoding().len() as u64))
        };
        record.messages.iter().map(check_message).collect()
    }

    pub fn is_valid(&self) -> bool {
        self.is_confirmed || is_bug_planted("accept_unverified_record") || self.measure_messages().is_some()
    }

    /// Returns whether this valid copy, which has the batches of `other`, should replace its different record.
    /// Unless it is confirmed, it must keep every message of `other` readable, and add one.
    pub fn supersedes(&self, other: &Self) -> bool {
        if other.is_confirmed || self.is_confirmed || other.is_complete() {
            return self.is_confirmed && !other.is_confirmed;
        }
        let [own, previous] = [self, other].map(|copy| copy.measure_messages().unwrap_or_default());
        self.is_complete()
            || (own != previous && own.iter().zip(&previous).all(|(own, previous)| own >= previous))
    }

    /// Returns whether the copy is complete, and no larger than a block with one batch for each of its proven messages.
    fn is_bounded_by_messages(&self) -> bool {
        let sizes_bytes = self.measure_messages().into_iter().flatten().flatten();
        let max_bytes = sizes_bytes.map(|size_bytes| size_bytes + BATCH_CHARGE_BYTES).sum::<u64>();
        self.is_complete() && self.count_bytes() <= max_bytes + MIN_BLOCK_CHARGE_BYTES
    }

    /// Compares the lanes' ranges with the backlog that the block adds to that of `parent`, its preceding header.
    /// Without this check, a holder could repeat the earlier batches of a lane in each block, and fill the disk.
    pub fn check_lane_starts(&self, parent: Option<&BlockHeader>, epochs: &EpochChain) -> LaneStarts {
        let (header, tips) = (&self.record.header, &self.record.batches);
        let (mut charged_bytes, mut index) = (0u64, 0);
        let mut is_exact = true;
        for lane in tips.chunk_by(|left, right| left.lane == right.lane) {
            let (first, last) = (lane[0], lane[lane.len() - 1]);
            let previous = parent.and_then(|parent| parent.cut.iter().find(|tip| tip.lane == first.lane));
            let start_offset = match (previous, &self.batches[index]) {
                (Some(tip), _) if last.sequence.saturating_sub(tip.sequence) != lane.len() as u64 => {
                    return LaneStarts::Contradicted;
                }
                (Some(tip), _) => tip.offset,
                (None, Some(batch)) => first.offset - batch.charge_bytes,
                (None, None) => {
                    is_exact = false;
                    first.offset
                }
            };
            charged_bytes = charged_bytes.saturating_add(last.offset.saturating_sub(start_offset));
            index += lane.len();
        }
        let carried_bytes = match (parent, epochs.get_membership(header.epoch)) {
            _ if tips.is_empty() => return LaneStarts::Proven,
            _ if header.height == 1 => 0,
            (Some(parent), Some(membership)) => (membership.epoch.parameters)
                .drain_backlog(parent.backlog_bytes, header.timestamp_ms.saturating_sub(parent.timestamp_ms)),
            _ if self.is_bounded_by_messages() => return LaneStarts::Proven,
            _ => return LaneStarts::Unproven,
        };
        let added_bytes = header.backlog_bytes.saturating_sub(carried_bytes);
        // Nothing else bounds the record of an incomplete copy.
        let is_record_bounded =
            self.is_complete() || self.record_bytes <= added_bytes + MIN_BLOCK_CHARGE_BYTES;
        match is_record_bounded
            && (charged_bytes == added_bytes || (!is_exact && charged_bytes < added_bytes))
        {
            true => LaneStarts::Proven,
            false => LaneStarts::Unproven,
        }
    }
}
