//! The unordered batches of one lane.
//!
//! Invariant: a stored batch is kept until a final block passes its sequence, so an advert or a vote that relied
//! on it stays true even if the owner forks the lane.
//! Memory: the caller admits one window of batches, a second window for forks that proposals name, and a third after
//! it has suspended a fork.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use stockade_types::{Batch, Digest, LaneTip};

/// Why a lane cannot supply the batches that a tip orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeError {
    /// The highest absent batch of the range.
    Missing { sequence: u64, digest: Digest },
    /// No honest replica holds this tip: it misstates its offset, splits a message or exceeds the window.
    Invalid,
}

#[derive(Debug)]
pub struct Lane {
    final_tip: LaneTip,
    /// The tip of `chain`. Every advert is compared with it, and reading it from the batch costs two cache misses.
    head: LaneTip,
    batches: BTreeMap<(u64, Digest), Arc<Batch>>,
    /// Batches that only blocks can still use. They count toward `stored_bytes`.
    suspended: BTreeMap<(u64, Digest), Arc<Batch>>,
    stored_bytes: u64,
    /// The gap-free chain above `final_tip` that this replica advertises, relays and proposes.
    chain: VecDeque<Arc<Batch>>,
}

impl Lane {
    pub fn new(final_tip: LaneTip) -> Self {
        Self {
            final_tip,
            head: final_tip,
            batches: BTreeMap::new(),
            suspended: BTreeMap::new(),
            stored_bytes: 0,
            chain: VecDeque::new(),
        }
    }

    pub fn get_final_tip(&self) -> LaneTip {
        self.final_tip
    }

    /// Returns the tip of the chain.
    pub fn get_head(&self) -> LaneTip {
        self.head
    }

    /// Returns the charged bytes of the chain above the final tip.
    pub fn get_chain_bytes(&self) -> u64 {
        self.head.offset.saturating_sub(self.final_tip.offset)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// Returns whether a stored batch does not extend the chain.
    pub fn has_gap(&self) -> bool {
        self.get_stored_bytes() > self.get_chain_bytes()
    }

    pub fn get_batch(&self, sequence: u64, digest: Digest) -> Option<&Arc<Batch>> {
        self.batches.get(&(sequence, digest)).or_else(|| self.suspended.get(&(sequence, digest)))
    }

    /// Returns the stored batches with `sequence`; more than one only if the lane is forked.
    pub fn get_batches_at(&self, sequence: u64) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches
            .range((sequence, Digest::ZERO)..=(sequence, Digest([u8::MAX; 32])))
            .map(|(_, batch)| batch)
    }

    pub fn get_chain_batch(&self, sequence: u64) -> Option<&Arc<Batch>> {
        self.chain.get(sequence.checked_sub(self.final_tip.sequence + 1)? as usize)
    }

    /// Returns the chain's batches above `sequence`, in ascending order.
    pub fn get_chain_after(&self, sequence: u64) -> impl DoubleEndedIterator<Item = &Arc<Batch>> {
        let skipped_count = sequence.saturating_sub(self.final_tip.sequence).min(self.chain.len() as u64);
        self.chain.range(skipped_count as usize..)
    }

    /// Returns whether the batch was new and is above the final tip.
    pub fn insert_batch(&mut self, batch: Arc<Batch>) -> bool {
        let key = (batch.header.sequence, batch.digest);
        if key.0 <= self.final_tip.sequence || self.batches.contains_key(&key) {
            return false;
        }
        if self.suspended.remove(&key).is_none() {
            self.stored_bytes += batch.charge_bytes;
        }
        self.batches.insert(key, batch);
        self.extend_chain();
        true
    }

    /// Empties the chain, so that another fork can replace it, unless the lane holds more than `limit_bytes`.
    pub fn suspend_batches(&mut self, limit_bytes: u64) {
        if self.stored_bytes <= limit_bytes {
            self.suspended.append(&mut self.batches);
            self.chain.clear();
            self.head = self.final_tip;
        }
    }

    fn extend_chain(&mut self) {
        loop {
            let head = self.get_head();
            let child = self.get_batches_at(head.sequence + 1).find(|batch| batch.to_parent_tip() == head);
            let Some(child) = child.cloned() else { return };
            self.head = child.to_tip();
            self.chain.push_back(child);
        }
    }

    /// Returns `tip`'s batch and its ancestors above `previous_sequence`, in ascending order.
    pub fn collect_range(
        &self,
        previous_sequence: u64,
        tip: LaneTip,
        window_bytes: u64,
    ) -> Result<Vec<Arc<Batch>>, RangeError> {
        let (mut range, mut range_bytes, mut digest) = (Vec::new(), 0, tip.digest);
        for sequence in (previous_sequence + 1..=tip.sequence).rev() {
            let batch = self.get_batch(sequence, digest).ok_or(RangeError::Missing { sequence, digest })?;
            range_bytes += batch.charge_bytes;
            let is_valid_tip = batch.to_tip() == tip && batch.is_message_boundary();
            if range_bytes > window_bytes || (range.is_empty() && !is_valid_tip) {
                return Err(RangeError::Invalid);
            }
            digest = batch.header.parent;
            range.push(batch.clone());
        }
        range.reverse();
        Ok(range)
    }

    /// Drops every batch up to `tip`, which a final block has ordered.
    pub fn finalize_tip(&mut self, tip: LaneTip) {
        if self.get_chain_batch(tip.sequence).is_some_and(|batch| batch.digest == tip.digest) {
            self.chain.drain(..(tip.sequence - self.final_tip.sequence) as usize);
        } else {
            self.chain.clear();
            self.head = tip;
        }
        self.final_tip = tip;
        for batches in [&mut self.batches, &mut self.suspended] {
            while let Some(entry) = batches.first_entry().filter(|entry| entry.key().0 <= tip.sequence) {
                self.stored_bytes -= entry.remove().charge_bytes;
            }
        }
        self.extend_chain();
    }
}
