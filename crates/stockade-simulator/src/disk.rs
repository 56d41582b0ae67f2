//! An in-memory disk with the guarantees of the log and no more.
//!
//! Invariant: a power loss keeps everything up to the last completed sync and an arbitrary prefix of the rest. A
//! signing state becomes durable only after the records that were appended before it.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use stockade_types::{
    Batch, Digest, FinalBlock, HistoryReader, LogRecord, MAX_LANES, RecoveredState, SigningState,
};

#[derive(Clone, Debug)]
struct PendingSync {
    token: u64,
    record_count: usize,
    signing_state: Option<SigningState>,
}

/// The default value is an empty disk that was never initialized.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    records: Vec<LogRecord>,
    synced_record_count: usize,
    /// The durable signing state.
    pub signing_state: Option<SigningState>,
    /// Heights that were reported to the replica as damaged and are not repaired yet. They stay readable.
    pub damaged_heights: BTreeSet<u64>,
    pending_sync: Option<PendingSync>,
    final_blocks: Vec<Arc<FinalBlock>>,
    /// Each batch with the index of its first record. Never iterated.
    batches: HashMap<Digest, (usize, Arc<Batch>)>,
}

impl Disk {
    /// Returns a disk after explicit initialization, which may vote.
    pub fn create_initialized() -> Self {
        Self { signing_state: Some(SigningState::default()), ..Self::default() }
    }

    pub fn get_records(&self) -> &[LogRecord] {
        &self.records
    }

    pub fn get_height(&self) -> u64 {
        self.final_blocks.len() as u64
    }

    pub fn get_batch(&self, digest: Digest) -> Option<&Arc<Batch>> {
        self.batches.get(&digest).map(|(_, batch)| batch)
    }

    pub fn is_batch_synced(&self, digest: Digest) -> bool {
        self.batches.get(&digest).is_some_and(|&(record_index, _)| record_index < self.synced_record_count)
    }

    pub(crate) fn append_record(&mut self, record: LogRecord) {
        match &record {
            LogRecord::Batch(batch) => {
                self.batches.entry(batch.digest).or_insert((self.records.len(), batch.clone()));
            }
            LogRecord::Final(block) => self.final_blocks.push(block.clone()),
            LogRecord::Proposal(_) | LogRecord::Checkpoint(_) => {}
        }
        self.records.push(record);
    }

    /// Returns `false` if another sync is outstanding.
    pub(crate) fn start_sync(&mut self, token: u64, signing_state: Option<SigningState>) -> bool {
        let sync = PendingSync { token, record_count: self.records.len(), signing_state };
        self.pending_sync.replace(sync).is_none()
    }

    /// Makes the outstanding sync durable and returns its token.
    pub(crate) fn complete_sync(&mut self) -> Option<u64> {
        let sync = self.pending_sync.take()?;
        self.synced_record_count = sync.record_count;
        self.signing_state = sync.signing_state.or(self.signing_state.take());
        Some(sync.token)
    }

    /// Forgets the outstanding sync and returns its token.
    pub(crate) fn discard_sync(&mut self) -> Option<u64> {
        self.pending_sync.take().map(|sync| sync.token)
    }

    /// Keeps nothing unsynced, everything, or a random prefix, with equal probability.
    pub(crate) fn lose_power(&mut self, rng: &mut fastrand::Rng) {
        let (minimum, maximum) = (self.synced_record_count, self.records.len());
        let record_count = [minimum, maximum, rng.usize(minimum..=maximum)][rng.usize(..3)];
        if self.pending_sync.as_ref().is_some_and(|sync| sync.record_count <= record_count) && rng.bool() {
            self.complete_sync();
        }
        let mut survivor = Self { signing_state: self.signing_state.take(), ..Self::default() };
        self.records.drain(..record_count).for_each(|record| survivor.append_record(record));
        *self = Self { synced_record_count: record_count, ..survivor };
    }

    /// Returns the least that storage may hand to a starting replica, and the final blocks to replay.
    pub fn recover_state(&self) -> (RecoveredState, Vec<Arc<FinalBlock>>) {
        let mut final_sequences = [0; MAX_LANES];
        for tip in self.final_blocks.iter().flat_map(|block| &block.header.cut) {
            final_sequences[tip.lane.to_index()] = tip.sequence;
        }
        let mut state = RecoveredState { signing_state: self.signing_state.clone(), ..Default::default() };
        for record in &self.records {
            match record {
                LogRecord::Batch(batch) => {
                    if batch.header.sequence > final_sequences[batch.header.lane.to_index()] {
                        state.batches.push(batch.clone());
                    }
                }
                LogRecord::Proposal(proposal) => {
                    if proposal.header.height > self.get_height() {
                        state.proposals.push(proposal.clone());
                    }
                }
                LogRecord::Final(block) => state.epoch_proofs.extend(block.to_epoch_proof().map(Arc::new)),
                LogRecord::Checkpoint(checkpoint) => state.checkpoint = Some(checkpoint.clone()),
            }
        }
        let first_height = state.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height);
        let replay =
            self.final_blocks.iter().skip(first_height.saturating_sub(1) as usize).cloned().collect();
        (state, replay)
    }
}

impl HistoryReader for Disk {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.final_blocks.get(usize::try_from(height.checked_sub(1)?).ok()?).cloned()
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let block = self.read_final_block(height)?;
        let tips = block.batches.get(batch_indexes)?;
        tips.iter().map(|tip| Some(self.get_batch(tip.digest)?.encoding.clone())).collect()
    }
}
