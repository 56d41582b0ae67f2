//! Recently ordered batches, kept so that a peer that lags by a few blocks is served without a disk read.
//!
//! Memory: at most [`CAPACITY_BYTES`] of charged bytes; the oldest batch is dropped first.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use stockade_types::{Batch, LaneId};

const CAPACITY_BYTES: u64 = 6 << 20;

#[derive(Debug, Default)]
pub(crate) struct RecentBatches {
    batches: BTreeMap<(LaneId, u64), Arc<Batch>>,
    insertion_order: VecDeque<(LaneId, u64)>,
    stored_bytes: u64,
}

impl RecentBatches {
    pub fn get_batch(&self, lane: LaneId, sequence: u64) -> Option<&Arc<Batch>> {
        self.batches.get(&(lane, sequence))
    }

    /// Each lane and sequence is ordered once, so it is inserted once.
    pub fn insert_batch(&mut self, batch: Arc<Batch>) {
        let key = (batch.header.lane, batch.header.sequence);
        self.stored_bytes += batch.charge_bytes;
        self.insertion_order.push_back(key);
        self.batches.insert(key, batch);
        while let Some(oldest) = self.insertion_order.pop_front_if(|_| self.stored_bytes > CAPACITY_BYTES) {
            self.stored_bytes -= self.batches.remove(&oldest).map_or(0, |batch| batch.charge_bytes);
        }
    }
}
