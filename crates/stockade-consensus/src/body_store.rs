//! The batches that blocks order, by block.
//!
//! Invariants:
//! - Whether a body is valid depends on the header chain alone: digests, lane, incarnation, offsets, message
//!   boundaries and charges. Signatures inside a body decide nothing.
//! - A complete body that is in use, and every batch from before the start, stays until a final block passes it.
//!
//! Memory: the caller's limit for bodies that are not final, [`RETAINED_FINAL_BYTES`] of final bodies, twice
//! [`MAX_ADVANCE_BYTES`] of fragments, and what storage recovered.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Batch, Digest, LaneId, LaneTip, MAX_LANES, Membership, TipSignature, TipSignatures, is_bug_planted,
};

use crate::{BlockId, RETAINED_FINAL_BLOCKS, tuning::*};

/// The batches that one tip of a cut orders: those above `previous_sequence` on the hash chain of `tip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchRange {
    pub tip: LaneTip,
    pub previous_sequence: u64,
    /// The difference of the offsets that the headers state.
    pub stated_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum BodyError {
    Missing(Vec<BatchRange>),
    /// No correct leader proposes this block.
    Invalid,
}

type BatchKey = (LaneId, u64, Digest);

#[derive(Debug, Default)]
struct BatchMap {
    batches: BTreeMap<BatchKey, Arc<Batch>>,
    charged_bytes: u64,
}

fn to_key(batch: &Batch) -> BatchKey {
    (batch.header.lane, batch.header.sequence, batch.digest)
}

impl BatchMap {
    fn insert_batch(&mut self, batch: Arc<Batch>) {
        self.charged_bytes += batch.charge_bytes;
        self.charged_bytes -=
            self.batches.insert(to_key(&batch), batch).map_or(0, |batch| batch.charge_bytes);
    }

    fn remove_batch(&mut self, key: &BatchKey) {
        self.charged_bytes -= self.batches.remove(key).map_or(0, |batch| batch.charge_bytes);
    }
}

#[derive(Debug, Default)]
struct Body {
    batches: BatchMap,
    /// From the proposal. Not verified.
    tip_signatures: Option<TipSignatures>,
    /// Set by the first decoded copy, so that further copies cannot grow the body.
    has_decoded_copy: bool,
    /// `batches` is exactly what the block orders.
    is_complete: bool,
}

#[derive(Debug, Default)]
pub(crate) struct BodyStore {
    bodies: BTreeMap<BlockId, Body>,
    /// Fragments of large messages that a later block will order, and their order of arrival.
    advance: BatchMap,
    advance_order: VecDeque<BatchKey>,
    /// The log does not say which block a batch belongs to, and an earlier release stored batches without a block.
    recovered: BatchMap,
}

impl BodyStore {
    pub fn restore_batch(&mut self, batch: Arc<Batch>) {
        self.recovered.insert_batch(batch);
    }

    pub fn set_tip_signatures(&mut self, block: BlockId, tip_signatures: TipSignatures) {
        self.bodies.entry(block).or_default().tip_signatures = Some(tip_signatures);
    }

    pub fn get_tip_signatures(&self, block: BlockId) -> Option<&TipSignatures> {
        self.bodies.get(&block)?.tip_signatures.as_ref()
    }

    /// Returns the signature that the body of `block` has for `tip`.
    pub fn get_tip_signature(&self, block: BlockId, tip: &LaneTip) -> Option<TipSignature> {
        Some(self.get_batch(block, &(tip.lane, tip.sequence, tip.digest))?.to_tip_signature())
    }

    pub fn has_advance_fragments(&self) -> bool {
        !self.advance.batches.is_empty()
    }

    pub fn has_decoded_copy(&self, block: BlockId) -> bool {
        self.bodies.get(&block).is_some_and(|body| body.has_decoded_copy)
    }

    /// Stores the batches that travelled with the block whose tips are `cut`.
    pub fn insert_decoded_copy(&mut self, block: BlockId, cut: &[LaneTip], batches: Vec<Arc<Batch>>) {
        let body = self.bodies.entry(block).or_default();
        body.has_decoded_copy = true;
        for batch in batches {
            let lane = batch.header.lane;
            let tip = cut.binary_search_by_key(&lane, |tip| tip.lane).ok().map(|index| cut[index]);
            if tip.is_some_and(|tip| batch.header.sequence <= tip.sequence) {
                if !body.is_complete {
                    body.batches.insert_batch(batch);
                }
            } else if lane.is_bulk() && !self.advance.batches.contains_key(&to_key(&batch)) {
                self.advance_order.push_back(to_key(&batch));
                self.advance.insert_batch(batch);
            }
        }
        while let Some(&oldest) = self.advance_order.front()
            && (self.advance.charged_bytes > 2 * MAX_ADVANCE_BYTES
                || !self.advance.batches.contains_key(&oldest))
        {
            self.advance.remove_batch(&oldest);
            self.advance_order.pop_front();
        }
    }

    /// Stores batches that are verified to be on the chains of the block's tips.
    pub fn insert_batches(&mut self, block: BlockId, batches: Vec<Arc<Batch>>) {
        let body = self.bodies.entry(block).or_default();
        if !body.is_complete {
            batches.into_iter().for_each(|batch| body.batches.insert_batch(batch));
        }
    }

    pub fn is_complete(&self, block: BlockId) -> bool {
        self.bodies.get(&block).is_some_and(|body| body.is_complete)
    }

    fn get_batch(&self, block: BlockId, key: &BatchKey) -> Option<&Arc<Batch>> {
        let maps = self.bodies.get(&block).map(|body| &body.batches).into_iter();
        maps.chain([&self.advance, &self.recovered]).find_map(|map| map.batches.get(key))
    }

    /// Returns the range in descending order, or its part that first exceeds `window_bytes`. If a batch is absent,
    /// `Err` has those above it.
    pub fn collect_range(
        &self,
        block: BlockId,
        range: &BatchRange,
        window_bytes: u64,
    ) -> Result<Vec<Arc<Batch>>, Vec<Arc<Batch>>> {
        let (mut batches, mut charged_bytes) = (Vec::new(), 0);
        let (mut sequence, mut digest) = (range.tip.sequence, range.tip.digest);
        while sequence > range.previous_sequence && charged_bytes <= window_bytes {
            let Some(batch) = self.get_batch(block, &(range.tip.lane, sequence, digest)) else {
                return Err(batches);
            };
            (sequence, digest) = (sequence - 1, batch.header.parent);
            charged_bytes += batch.charge_bytes;
            batches.push(batch.clone());
        }
        Ok(batches)
    }

    /// Returns the block's batches by lane and sequence.
    ///
    /// An earlier release let a block through whose batches exceed their stated offsets, so that condition is waived
    /// once an honest member has accepted the block.
    pub fn resolve_body(
        &mut self,
        block: BlockId,
        ranges: &[BatchRange],
        membership: &Membership,
        is_charge_waived: bool,
    ) -> Result<Vec<Arc<Batch>>, BodyError> {
        let (mut batches, mut missing) = (Vec::new(), Vec::new());
        for range in ranges {
            let (lane, window_bytes) =
                (range.tip.lane, membership.epoch.parameters.get_window_bytes(range.tip.lane));
            let Ok(collected) = self.collect_range(block, range, window_bytes) else {
                missing.push(*range);
                continue;
            };
            let incarnation = membership.epoch.get_member(lane.get_owner()).map(|member| member.incarnation);
            let charged_bytes: u64 = collected.iter().map(|batch| batch.charge_bytes).sum();
            let is_valid =
                collected.first().is_some_and(|tip| tip.to_tip() == range.tip && tip.is_message_boundary())
                    && collected.iter().all(|batch| Some(batch.header.incarnation) == incarnation)
                    && charged_bytes
                        <= if is_charge_waived || is_bug_planted("unchecked_charges") {
                            window_bytes
                        } else {
                            range.stated_bytes
                        };
            if !is_valid {
                return Err(BodyError::Invalid);
            }
            batches.extend(collected.into_iter().rev());
        }
        if !missing.is_empty() {
            return Err(BodyError::Missing(missing));
        }
        let body = self.bodies.entry(block).or_default();
        if !std::mem::replace(&mut body.is_complete, true) {
            body.batches = BatchMap::default();
            for batch in &batches {
                self.advance.remove_batch(&to_key(batch));
                body.batches.insert_batch(batch.clone());
            }
        }
        Ok(batches)
    }

    /// Drops bodies above `final_height` down to `limit_bytes`: first those that are not in use, then the highest
    /// incomplete ones.
    pub fn evict_bodies(&mut self, final_height: u64, limit_bytes: u64, is_in_use: impl Fn(BlockId) -> bool) {
        // Even without batches, an entry costs the memory of a cut and of its signatures.
        let get_bytes =
            |body: &Body| body.batches.charged_bytes + (2 * MAX_LANES * size_of::<TipSignature>()) as u64;
        let unfinalized = || self.bodies.iter().rev().take_while(|(block, _)| block.height > final_height);
        let mut total_bytes: u64 = unfinalized().map(|(_, body)| get_bytes(body)).sum();
        if total_bytes <= limit_bytes {
            return;
        }
        let (used, unused): (Vec<_>, Vec<_>) = unfinalized().partition(|(block, _)| is_in_use(**block));
        let mut evicted = Vec::new();
        for (&block, body) in unused.into_iter().chain(used.into_iter().filter(|(_, body)| !body.is_complete))
        {
            if total_bytes > limit_bytes {
                total_bytes -= get_bytes(body);
                evicted.push(block);
            }
        }
        evicted.iter().for_each(|block| _ = self.bodies.remove(block));
    }

    /// Drops what `block`, which is now final, supersedes. `lane_tips` are the final tips by lane id.
    pub fn finalize_block(&mut self, block: BlockId, lane_tips: &[LaneTip]) {
        let mut retained_bytes = 0;
        let final_bodies = self.bodies.iter().rev().skip_while(|(stored, _)| stored.height > block.height);
        let superseded = final_bodies.filter(|&(stored, body)| {
            retained_bytes += body.batches.charged_bytes;
            (stored.height == block.height && *stored != block)
                || retained_bytes > RETAINED_FINAL_BYTES
                || stored.height + RETAINED_FINAL_BLOCKS < block.height
        });
        for stored in superseded.map(|(stored, _)| *stored).collect::<Vec<_>>() {
            self.bodies.remove(&stored);
        }
        for map in [&mut self.recovered, &mut self.advance] {
            let ordered = map.batches.keys().filter(|key| key.1 <= lane_tips[key.0.to_index()].sequence);
            ordered.copied().collect::<Vec<_>>().iter().for_each(|key| map.remove_batch(key));
        }
        // A fragment that no block orders stays at the front, and would keep every later key in the queue.
        self.advance_order.retain(|key| self.advance.batches.contains_key(key));
    }

    /// Keeps only the final bodies, for peers that have not closed the epoch yet.
    pub fn enter_epoch(&mut self, final_height: u64) {
        let mut bodies = std::mem::take(&mut self.bodies);
        bodies.retain(|block, _| block.height <= final_height);
        *self = Self { bodies, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{BatchContent, MAX_LANES, ReplicaId, testing::TestGroup};

    use super::*;

    #[test]
    fn forgets_ordered_fragments_behind_one_that_no_block_orders() {
        let (group, mut store) = (TestGroup::new(4), BodyStore::default());
        let mut lane_tips: [_; MAX_LANES] = std::array::from_fn(|index| LaneTip::empty(LaneId(index as u8)));
        for height in 1..=20 {
            let owner = usize::from(height > 1);
            let tip = &mut lane_tips[LaneId::bulk_of(ReplicaId::from_index(owner)).to_index()];
            let content = BatchContent::Fragment { bytes: vec![0].into(), is_last: false };
            let fragment = Batch::seal(group.membership.group_id, &group.keys[owner], 0, *tip, content);
            if owner == 1 {
                *tip = fragment.to_tip();
            }
            let block = BlockId { height, digest: Digest::ZERO };
            store.insert_decoded_copy(block, &[], vec![Arc::new(fragment)]);
            store.finalize_block(block, &lane_tips);
        }
        assert_eq!((store.advance.batches.len(), store.advance_order.len()), (1, 1));
    }
}
