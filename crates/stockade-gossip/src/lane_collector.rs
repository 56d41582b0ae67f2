//! The leader's buffer of batches that no proposal names yet.
//!
//! Invariant: whatever an owner sends affects only its own lanes, and the batch that extends a lane's chain always
//! fits. Signatures are not checked here; the leader verifies the tips that it proposes.
//! Memory: one window per lane, at the leader and at a member that may be about to lead.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stockade_types::{Batch, LaneId, LaneTip, Membership, Reason, ReplicaId};

#[derive(Debug, Default)]
struct LaneBuffer {
    /// By sequence.
    batches: BTreeMap<u64, Arc<Batch>>,
    charged_bytes: u64,
    /// The base of the last call, and the end of the gap-free chain above it.
    chain: Option<(LaneTip, LaneTip)>,
}

impl LaneBuffer {
    fn get_chain(&self, mut tip: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        let batches = self.batches.range(tip.sequence + 1..).map(|(_, batch)| batch);
        batches.take_while(move |batch| batch.to_parent_tip() == std::mem::replace(&mut tip, batch.to_tip()))
    }

    /// Drops the batches up to `base`, and returns the end of the chain above it.
    fn advance_base(&mut self, base: LaneTip) -> LaneTip {
        while let Some(entry) = self.batches.first_entry().filter(|entry| *entry.key() <= base.sequence) {
            self.charged_bytes -= entry.remove().charge_bytes;
        }
        let start = self.chain.filter(|chain| chain.0 == base).map_or(base, |chain| chain.1);
        let head = self.get_chain(start).last().map_or(start, |batch| batch.to_tip());
        self.chain = Some((base, head));
        head
    }
}

/// Each method takes the lane's *base*: its newest proposed tip, or its final tip until the view has started.
#[derive(Debug, Default)]
pub struct LaneCollector {
    lanes: BTreeMap<LaneId, LaneBuffer>,
}

impl LaneCollector {
    /// Stores a batch from its owner's link. A batch that is useless or has no room is dropped before it is hashed.
    pub fn collect_batch(
        &mut self,
        owner: ReplicaId,
        encoding: Bytes,
        membership: &Membership,
        get_base: impl Fn(LaneId) -> LaneTip,
    ) -> Result<(), Reason> {
        // A correct member sends only batches that it sealed itself, and those decode in every epoch.
        let header = Batch::decode_header(&encoding).map_err(|_| Reason::MalformedFrame)?;
        if header.lane.get_owner() != owner {
            return Err(Reason::UnrequestedDelivery);
        }
        if membership.epoch.get_member(owner).is_none_or(|member| member.incarnation != header.incarnation) {
            return Ok(());
        }
        let (base, window_bytes) =
            (get_base(header.lane), membership.epoch.parameters.get_window_bytes(header.lane));
        let buffer = self.lanes.entry(header.lane).or_default();
        let head = buffer.advance_base(base);
        let is_useful = if header.sequence == head.sequence + 1 {
            header.parent == head.digest && header.offset <= base.offset + window_bytes
        } else {
            header.sequence > head.sequence
                && !buffer.batches.contains_key(&header.sequence)
                && buffer.charged_bytes + encoding.len() as u64 <= window_bytes
        };
        if is_useful {
            let batch = Batch::decode(membership.group_id, encoding).map_err(|_| Reason::MalformedFrame)?;
            self.insert_batch(Arc::new(batch), base, window_bytes);
        }
        Ok(())
    }

    /// Stores a batch above the lane's chain, in place of any other with its sequence.
    pub fn insert_batch(&mut self, batch: Arc<Batch>, base: LaneTip, window_bytes: u64) {
        let buffer = self.lanes.entry(batch.header.lane).or_default();
        if batch.header.sequence <= buffer.advance_base(base).sequence {
            return;
        }
        buffer.charged_bytes += batch.charge_bytes;
        let replaced = buffer.batches.insert(batch.header.sequence, batch);
        buffer.charged_bytes -= replaced.map_or(0, |batch| batch.charge_bytes);
        while buffer.charged_bytes > window_bytes
            && let Some((_, highest)) = buffer.batches.pop_last()
        {
            buffer.charged_bytes -= highest.charge_bytes;
            buffer.chain = None;
        }
    }

    /// Returns the sequence up to which the lane has no gap, which acknowledges those batches to their owner.
    pub fn acknowledge_batches(&mut self, base: LaneTip) -> u64 {
        self.lanes.get_mut(&base.lane).map_or(base, |buffer| buffer.advance_base(base)).sequence
    }

    /// Returns the gap-free chain above `base`, in ascending order.
    pub fn get_chain(&self, base: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.get(&base.lane).into_iter().flat_map(move |buffer| buffer.get_chain(base))
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.lanes.retain(|lane, _| lane.get_owner() != member);
    }

    pub fn clear_lanes(&mut self) {
        self.lanes.clear();
    }
}
