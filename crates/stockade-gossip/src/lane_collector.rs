//! The leader's buffer of batches that no proposal names yet.
//!
//! Invariant: the batch that extends a lane's chain always fits its window. Signatures are not checked here; the
//! leader verifies the tips that it proposes.
//!
//! The other members' lanes share one limit. Above it, the largest main lane loses its newest batches down to
//! [`MAX_UNPACED_BATCH_BYTES`], and then the bulk lane that has waited least. Their owners send them again. The limit
//! holds more than `f` bulk windows, so the large messages of correct owners complete in the order of their arrival.
//!
//! Memory: [`LaneCollector::get_max_bytes`], at the leader and at a member that may be about to lead. The own batches
//! are shared with their sender. Within a step, up to one more per possible member waits to be hashed.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stockade_types::{
    BATCH_CHARGE_BYTES, BULK_WINDOW_BYTES, Batch, BatchError, BatchHeader, LaneId, LaneTip,
    MAX_BATCH_BODY_BYTES, MAX_MEMBERS, Membership, Message, Reason, ReplicaId, is_bug_planted,
    map_in_parallel,
};

use crate::tuning::{MAX_UNPACED_BATCH_BYTES, STREAM_TIMEOUT};

fn get_memory_bytes(batch: &Batch) -> u64 {
    BATCH_CHARGE_BYTES + (batch.encoding.len() + batch.messages.capacity() * size_of::<Message>()) as u64
}

/// Returns `None` for a batch of another incarnation.
fn check_header(
    owner: ReplicaId,
    encoding: &[u8],
    membership: &Membership,
) -> Result<Option<BatchHeader>, Reason> {
    // A correct member sends only batches that it sealed itself, and those decode in every epoch.
    let header = Batch::decode_header(encoding).map_err(|_| Reason::MalformedFrame)?;
    if header.lane.get_owner() != owner && !is_bug_planted("batch_of_foreign_lane") {
        return Err(Reason::UnrequestedDelivery);
    }
    let is_current =
        membership.epoch.get_member(owner).is_some_and(|member| member.incarnation == header.incarnation);
    Ok(is_current.then_some(header))
}

#[derive(Debug, Default)]
struct LaneBuffer {
    /// By sequence.
    batches: BTreeMap<u64, Arc<Batch>>,
    charged_bytes: u64,
    memory_bytes: u64,
    /// The number of the arrival since which the lane has held batches above one base. `None` for an own lane.
    waiting_since: Option<(u64, LaneTip)>,
    /// The base of the last call, and the end of the gap-free chain above it.
    chain: Option<(LaneTip, LaneTip)>,
    /// The charge of the batches that were decoded and did not extend the chain, less the bytes by which the base has advanced since.
    unchained_bytes: u64,
}

impl LaneBuffer {
    fn get_chain(&self, mut tip: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        let batches = self.batches.range(tip.sequence + 1..).map(|(_, batch)| batch);
        batches.take_while(move |batch| batch.to_parent_tip() == std::mem::replace(&mut tip, batch.to_tip()))
    }

    /// Drops the batches up to `base`, and returns the end of the chain above it.
    fn advance_base(&mut self, base: LaneTip) -> LaneTip {
        while let Some(entry) = self.batches.first_entry().filter(|entry| *entry.key() <= base.sequence) {
            let batch = entry.remove();
            self.release_batch(&batch);
        }
        let advanced_bytes = self.chain.map_or(0, |chain| base.offset.saturating_sub(chain.0.offset));
        self.unchained_bytes = self.unchained_bytes.saturating_sub(advanced_bytes);
        let start = self.chain.filter(|chain| chain.0 == base).map_or(base, |chain| chain.1);
        let head = self.get_chain(start).last().map_or(start, |batch| batch.to_tip());
        self.chain = Some((base, head));
        head
    }

    /// Stores a batch above the chain, in place of any other with its sequence.
    fn insert_batch(&mut self, batch: Arc<Batch>, base: LaneTip) {
        if batch.header.sequence <= self.advance_base(base).sequence {
            return;
        }
        self.charged_bytes += batch.charge_bytes;
        self.memory_bytes += get_memory_bytes(&batch);
        if let Some(replaced) = self.batches.insert(batch.header.sequence, batch) {
            self.release_batch(&replaced);
        }
    }

    fn release_batch(&mut self, batch: &Batch) {
        self.charged_bytes -= batch.charge_bytes;
        self.memory_bytes -= get_memory_bytes(batch);
    }

    fn drop_highest_batch(&mut self) {
        if let Some((_, batch)) = self.batches.pop_last() {
            self.release_batch(&batch);
            self.chain.take_if(|chain| batch.header.sequence <= chain.1.sequence);
        }
    }
}

/// Each method takes the lane's *base*: its newest proposed tip, or its final tip until the view has started.
#[derive(Debug, Default)]
pub struct LaneCollector {
    lanes: BTreeMap<LaneId, LaneBuffer>,
    arrival_count: u64,
    /// The encodings that arrived in this step, with their senders.
    queue: Vec<(ReplicaId, Bytes)>,
}

impl LaneCollector {
    /// Returns the limit on the memory of the other members' batches. Ordering that much takes as long as an evicted
    /// batch needs to arrive again, so an eviction leaves no capacity unused.
    pub fn get_max_bytes(membership: &Membership) -> u64 {
        let (thresholds, parameters) = (membership.thresholds, &membership.epoch.parameters);
        let bulk_bytes = thresholds.one_honest as u64 * BULK_WINDOW_BYTES;
        (bulk_bytes + thresholds.member_count as u64 * MAX_UNPACED_BATCH_BYTES)
            .max(STREAM_TIMEOUT.as_secs() * parameters.capacity_bytes_per_s)
    }

    /// Keeps a batch from its owner's link for [`Self::collect_queued_batches`]. Returns whether that call is due at once.
    pub fn queue_batch(&mut self, owner: ReplicaId, encoding: Bytes) -> bool {
        self.queue.push((owner, encoding));
        self.queue.len() >= MAX_MEMBERS
    }

    /// Like [`Self::collect_batch`] for each queued batch, but hashes those that extend a chain in parallel. Returns the violations.
    pub fn collect_queued_batches(
        &mut self,
        membership: &Membership,
        get_base: impl Fn(LaneId) -> LaneTip,
    ) -> Vec<(ReplicaId, Reason)> {
        let (queue, mut last_sequences) = (std::mem::take(&mut self.queue), BTreeMap::new());
        let mut is_extension = |owner, encoding: &Bytes| {
            let Ok(Some(header)) = check_header(owner, encoding, membership) else { return false };
            let (base, window_bytes) =
                (get_base(header.lane), membership.epoch.parameters.get_window_bytes(header.lane));
            let buffer = self.lanes.entry(header.lane).or_default();
            let head = buffer.advance_base(base);
            let last_sequence = last_sequences.entry(header.lane).or_insert(head.sequence);
            let is_extension = header.sequence == *last_sequence + 1
                && (*last_sequence > head.sequence || header.parent == head.digest)
                && header.offset <= base.offset + window_bytes
                && buffer.unchained_bytes + encoding.len() as u64 <= window_bytes;
            *last_sequence += u64::from(is_extension);
            is_extension
        };
        let extensions: Vec<_> = queue
            .iter()
            .map(|(owner, encoding)| is_extension(*owner, encoding).then_some(encoding))
            .collect();
        let total_bytes = extensions.iter().flatten().map(|encoding| encoding.len()).sum();
        let batches = map_in_parallel(extensions, total_bytes, |encoding| {
            encoding.map(|encoding| Batch::decode(membership.group_id, encoding.clone()))
        });
        let store_batch = |((owner, encoding), batch)| {
            Some((owner, self.store_batch(owner, encoding, batch, membership, &get_base).err()?))
        };
        queue.into_iter().zip(batches).filter_map(store_batch).collect()
    }

    /// Stores a batch from its owner's link. A batch that is useless or has no space is dropped before it is hashed.
    pub fn collect_batch(
        &mut self,
        owner: ReplicaId,
        encoding: Bytes,
        membership: &Membership,
        get_base: impl Fn(LaneId) -> LaneTip,
    ) -> Result<(), Reason> {
        self.store_batch(owner, encoding, None, membership, get_base)
    }

    fn store_batch(
        &mut self,
        owner: ReplicaId,
        encoding: Bytes,
        decoded: Option<Result<Batch, BatchError>>,
        membership: &Membership,
        get_base: impl Fn(LaneId) -> LaneTip,
    ) -> Result<(), Reason> {
        let Some(header) = check_header(owner, &encoding, membership)? else { return Ok(()) };
        let (base, window_bytes) =
            (get_base(header.lane), membership.epoch.parameters.get_window_bytes(header.lane));
        let buffer = self.lanes.entry(header.lane).or_default();
        let head = buffer.advance_base(base);
        let is_next = header.sequence == head.sequence + 1;
        let is_useful = if is_next {
            (header.parent == head.digest || is_bug_planted("batch_outside_lane_chain"))
                && header.offset <= base.offset + window_bytes
        } else {
            header.sequence > head.sequence
                && !buffer.batches.contains_key(&header.sequence)
                && buffer.unchained_bytes + encoding.len() as u64 <= window_bytes
        };
        if is_useful {
            let batch = decoded
                .unwrap_or_else(|| Batch::decode(membership.group_id, encoding))
                .map_err(|_| Reason::MalformedFrame)?;
            // A correct owner of any release seals no larger charge. The budget and the voters allow a body one such
            // batch beyond their limits.
            if batch.charge_bytes > MAX_BATCH_BODY_BYTES as u64 + BATCH_CHARGE_BYTES {
                return Err(Reason::MalformedFrame);
            }
            if !is_next {
                buffer.unchained_bytes += batch.charge_bytes;
            } else if batch.to_parent_tip() != head {
                // The parent's digest covers its offset, to which a correct owner adds this batch's charge.
                return Err(Reason::MalformedFrame);
            }
            self.arrival_count += 1;
            if buffer.batches.is_empty() || buffer.waiting_since.is_none_or(|(_, tip)| tip != base) {
                buffer.waiting_since = Some((self.arrival_count, base));
            }
            buffer.insert_batch(Arc::new(batch), base);
            while buffer.charged_bytes > window_bytes {
                buffer.drop_highest_batch();
            }
            self.evict_batches(Self::get_max_bytes(membership), get_base);
        } else if decoded.is_some() {
            buffer.unchained_bytes += encoding.len() as u64;
        }
        Ok(())
    }

    /// Returns the memory of the other members' batches.
    pub fn get_collected_bytes(&self) -> u64 {
        let collected = self.lanes.values().filter(|buffer| buffer.waiting_since.is_some());
        collected.map(|buffer| buffer.memory_bytes).sum()
    }

    fn evict_batches(&mut self, max_bytes: u64, get_base: impl Fn(LaneId) -> LaneTip) {
        if self.get_collected_bytes() > max_bytes {
            self.lanes.iter_mut().for_each(|(lane, buffer)| _ = buffer.advance_base(get_base(*lane)));
        }
        while self.get_collected_bytes() > max_bytes {
            let candidates = self.lanes.iter_mut().filter_map(|(lane, buffer)| {
                let (arrival, _) = buffer.waiting_since.filter(|_| !buffer.batches.is_empty())?;
                let rank = if lane.is_bulk() { (false, arrival) } else { (true, buffer.memory_bytes) };
                (lane.is_bulk() || buffer.memory_bytes > MAX_UNPACED_BATCH_BYTES).then_some((rank, buffer))
            });
            let Some((_, buffer)) = candidates.max_by_key(|(rank, _)| *rank) else { return };
            buffer.drop_highest_batch();
        }
    }

    /// Stores an own batch. Nobody would send it again, so it is kept even beyond a window that was lowered.
    pub fn insert_batch(&mut self, batch: Arc<Batch>, base: LaneTip) {
        self.lanes.entry(batch.header.lane).or_default().insert_batch(batch, base);
    }

    /// Returns the sequence up to which the lane has no gap, which acknowledges those batches to their owner.
    pub fn acknowledge_batches(&mut self, base: LaneTip) -> u64 {
        self.lanes.get_mut(&base.lane).map_or(base, |buffer| buffer.advance_base(base)).sequence
    }

    /// Returns the charged bytes of the gap-free chain above `base`.
    pub fn count_waiting_bytes(&mut self, base: LaneTip) -> u64 {
        self.lanes.get_mut(&base.lane).map_or(base, |buffer| buffer.advance_base(base)).offset - base.offset
    }

    /// Returns the gap-free chain above `base`, in ascending order.
    pub fn get_chain(&self, base: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.get(&base.lane).into_iter().flat_map(move |buffer| buffer.get_chain(base))
    }

    pub fn get_batch(&self, lane: LaneId, sequence: u64) -> Option<&Arc<Batch>> {
        self.lanes.get(&lane)?.batches.get(&sequence)
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.lanes.retain(|lane, _| lane.get_owner() != member);
        self.queue.retain(|(owner, _)| *owner != member);
    }

    pub fn clear_lanes(&mut self) {
        self.lanes.clear();
        self.queue.clear();
    }
}
