//! Checks one copy of a block against its own summary, which the caller proves.
//!
//! Invariant: the summary covers the header and the message ids, and the header covers the batches. Unreadable data is
//! reported as incomplete; false data is an error.
//! Memory: one block with its messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use stockade_storage::Reader;
use stockade_types::{Batch, Digest, FinalBlock, LaneId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Completeness {
    Whole,
    MissingBatches,
}

/// Returns whether `block` lists one range per tip of its cut, in which each of `intact_batches` follows its parent. A range
/// must start after its lane's entry in `previous_sequences`, if there is one.
fn has_valid_ranges(
    block: &FinalBlock,
    intact_batches: &[Arc<Batch>],
    previous_sequences: &BTreeMap<LaneId, u64>,
) -> bool {
    let mut ranges = block.batches.chunk_by(|left, right| left.lane == right.lane);
    let mut tips = block.batches.iter().enumerate();
    let is_listed = |batch: &Arc<Batch>| {
        tips.find(|(_, tip)| **tip == batch.to_tip()).is_some_and(|(index, tip)| {
            (block.batches[..index].last())
                .is_none_or(|parent| parent.lane != tip.lane || parent.digest == batch.header.parent)
        })
    };
    ranges.clone().filter_map(<[_]>::last).eq(&block.header.cut)
        && intact_batches.iter().all(is_listed)
        && ranges.all(|range| {
            previous_sequences
                .get(&range[0].lane)
                .is_none_or(|&sequence| range[0].sequence.checked_sub(1) == Some(sequence))
        })
}

/// Checks a record and its intact batches. `reader` is the log that stores exactly this copy, and adds a check of the
/// messages. A failed read looks like a false record, so the caller checks the reads of `reader`.
/// `previous_sequences` are those of the newest known lane tips below the block.
pub(crate) fn check_block(
    reader: Option<&Reader>,
    (block, batches): &WholeBlock,
    previous_sequences: &BTreeMap<LaneId, u64>,
    group_id: Digest,
) -> Result<Completeness, &'static str> {
    if !block.is_unconfirmed() && !has_valid_ranges(block, batches, previous_sequences) {
        return Err("the lane ranges differ from those of the headers");
    }
    if batches.len() != block.batches.len() {
        return block.verify_summary(group_id).map(|()| Completeness::MissingBatches);
    }
    block.verify_content(batches, group_id)?;
    let Some(reader) = reader else { return Ok(Completeness::Whole) };
    let messages = (reader.read_messages(block.summary.height, 0..usize::MAX, usize::MAX))
        .map_err(|_| "a message is not at the location that the record states")?;
    let expiries = messages.iter().map(|message| message.get_expiry_ms());
    if !expiries.eq(block.messages.iter().map(|entry| entry.expires_at_ms)) {
        return Err("an expiry differs from its message");
    }
    Ok(Completeness::Whole)
}

/// Returns whether a confirmed record has an intact batch below a lost one of its lane. Only the lost batch states the
/// digest that links it to the header, so the lane's owner could have replaced it.
pub(crate) fn has_unlinked_batch((block, batches): &WholeBlock) -> bool {
    let intact_tips: BTreeSet<_> = batches.iter().map(|batch| batch.to_tip()).collect();
    !block.is_unconfirmed()
        && block.batches.array_windows().any(|[parent, child]| {
            parent.lane == child.lane && intact_tips.contains(parent) && !intact_tips.contains(child)
        })
}

/// A final block with the batches that it orders.
pub(crate) type WholeBlock = (Arc<FinalBlock>, Vec<Arc<Batch>>);

/// Returns 0 for a whole block, 1 if it lacks a batch, and 2 if it lacks its record too.
pub(crate) fn rank_damage(copy: Option<&WholeBlock>) -> u64 {
    copy.map_or(2, |(block, batches)| u64::from(batches.len() != block.batches.len()))
}
