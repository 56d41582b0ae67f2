//! An in-memory disk with the guarantees of the log and no more.
//!
//! Invariant: a power loss keeps everything up to the last completed sync and an arbitrary prefix of the rest. A
//! signing state becomes durable only after the records that were appended before it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use stockade_replica::StoredHistory;
use stockade_types::{
    Batch, Certificate, Checkpoint, DeliverySummary, Digest, EpochProof, FinalBlock, HeightRanges,
    HistoryItem, HistoryReader, LogRecord, MAX_LANES, RecoveredState, SigningState,
};

use crate::{
    damage::{Damage, DamageCause, Item},
    snapshots::SnapshotStore,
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
    pub(crate) damage: Damage,
    /// `None` is unlimited.
    pub(crate) max_block_count: Option<u64>,
    /// The summaries and certificates that were stored without a record, by height.
    detached_summaries: BTreeMap<u64, DeliverySummary>,
    pub(crate) detached_certificates: BTreeMap<u64, Certificate>,
    pending_sync: Option<PendingSync>,
    /// A process has run on this disk. It is durable at once.
    pub(crate) has_started: bool,
    /// The progress digest of the signing state with which the disk's files were copied.
    pub(crate) copied_progress: Option<Digest>,
    pub(crate) snapshots: SnapshotStore,
    /// The heights that are pruned, or that an installed checkpoint has skipped.
    missing_heights: HeightRanges,
    /// The heights whose stored record is unconfirmed.
    unconfirmed_heights: BTreeSet<u64>,
    /// The proofs that came with the newest installed checkpoint.
    installed_epoch_proofs: Vec<Arc<EpochProof>>,
    /// By height. Pruned blocks stay here, but are not readable.
    final_blocks: BTreeMap<u64, Arc<FinalBlock>>,
    /// Each batch with the index of its first record. Never iterated in order.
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
        self.final_blocks.keys().next_back().map_or(0, |&height| height).max(self.get_first_height() - 1)
    }

    /// Returns the start of the held range that contains the head.
    pub fn get_first_height(&self) -> u64 {
        self.missing_heights.get_last_height().unwrap_or(0) + 1
    }

    pub fn get_held_ranges(&self) -> HeightRanges {
        HeightRanges::from(1..=self.get_height()).compute_difference(&self.missing_heights)
    }

    /// Returns the held heights with an unreadable item, whether or not the scrub has found it.
    pub fn get_damaged_ranges(&self) -> HeightRanges {
        self.get_held_ranges().compute_intersection(&self.damage.list_heights())
    }

    pub fn get_readable_ranges(&self) -> HeightRanges {
        self.get_held_ranges().compute_difference(&self.damage.list_heights())
    }

    pub(crate) fn describe_history(&self) -> StoredHistory {
        let held_ranges = self.get_held_ranges();
        StoredHistory {
            first_height: self.get_first_height(),
            final_height: self.get_height(),
            stored_height: self.get_height(),
            damaged_ranges: held_ranges.compute_intersection(&self.damage.list_found_heights()),
            unconfirmed_ranges: held_ranges
                .compute_intersection(&self.unconfirmed_heights.iter().copied().collect()),
            held_ranges,
            ..StoredHistory::default()
        }
    }

    pub fn get_batch(&self, digest: Digest) -> Option<&Arc<Batch>> {
        self.batches.get(&digest).map(|(_, batch)| batch)
    }

    pub fn is_batch_synced(&self, digest: Digest) -> bool {
        self.batches.get(&digest).is_some_and(|&(record_index, _)| record_index < self.synced_record_count)
    }

    /// Returns the index of the first record whose block closes the epoch before `epoch`.
    pub(crate) fn find_closing_record(&self, epoch: u64) -> Option<usize> {
        let is_closing = |record: &LogRecord| matches!(record, LogRecord::Final(block) if block.next_epoch.as_ref().is_some_and(|next| next.number == epoch));
        self.records.iter().position(is_closing)
    }

    /// Returns whether a start would find the proof of `epoch`, even after a power loss.
    pub(crate) fn is_epoch_synced(&self, epoch: u64) -> bool {
        self.find_closing_record(epoch).is_some_and(|record_index| record_index < self.synced_record_count)
            || self.installed_epoch_proofs.iter().any(|proof| proof.epoch.number == epoch)
    }

    /// Makes the first `record_count` records durable. Does nothing while a requested sync is outstanding, because
    /// the log's writer executes syncs in order.
    pub(crate) fn sync_records(&mut self, record_count: usize) {
        if self.pending_sync.is_none() {
            self.synced_record_count = self.synced_record_count.max(record_count);
        }
    }

    pub(crate) fn append_record(&mut self, record: LogRecord) {
        match &record {
            LogRecord::Batch(batch) => {
                self.batches.entry(batch.digest).or_insert((self.records.len(), batch.clone()));
            }
            LogRecord::Final(block) => {
                let height = block.header.height;
                self.unconfirmed_heights.remove(&height);
                self.unconfirmed_heights.extend(block.is_unconfirmed().then_some(height));
                self.final_blocks.insert(height, block.clone());
            }
            LogRecord::Proposal(_) | LogRecord::Checkpoint(_) => {}
        }
        self.records.push(record);
    }

    /// Returns the newest checkpoint at or below the final height.
    fn find_checkpoint(&self) -> Option<&Arc<Checkpoint>> {
        self.records.iter().rev().find_map(|record| match record {
            LogRecord::Checkpoint(checkpoint) if checkpoint.height <= self.get_height() => Some(checkpoint),
            _ => None,
        })
    }

    /// Returns the first height that a start replays.
    pub(crate) fn get_replay_height(&self) -> u64 {
        self.find_checkpoint().map_or(1, |checkpoint| checkpoint.replay_from_height)
    }

    /// Syncs, and makes the blocks below `height` unreadable, except those that a start replays. As in storage, their
    /// summaries stay unless `is_space_low`.
    pub(crate) fn prune_below(&mut self, height: u64, is_space_low: bool) {
        let first_height = height.min(self.get_height()).min(self.get_replay_height());
        if self.get_held_ranges().get_first_height().is_some_and(|lowest_height| lowest_height < first_height)
        {
            let pruned = self.get_held_ranges().compute_intersection(&(1..=first_height - 1).into());
            let blocks = pruned.iter_ranges().flatten().filter_map(|height| self.final_blocks.get(&height));
            self.detached_summaries.extend(blocks.map(|block| (block.header.height, block.summary)));
            self.detached_summaries.retain(|&height, _| height >= first_height || !is_space_low);
            self.missing_heights.insert_range(1..=first_height - 1);
            self.synced_record_count = self.records.len();
        }
    }

    /// Frees the memory of the synced blocks up to `height`. The disk still claims them, and can no longer start a replica.
    pub(crate) fn discard_blocks_through(&mut self, height: u64) {
        let kept_blocks = self.final_blocks.split_off(&(height + 1));
        let blocks = std::mem::replace(&mut self.final_blocks, kept_blocks);
        for tip in blocks.values().flat_map(|block| &block.batches) {
            self.batches.remove(&tip.digest);
        }
        // The number of kept records before each old index.
        let mut kept_counts = vec![0];
        self.records.retain(|record| {
            let is_kept = match record {
                LogRecord::Batch(batch) => self.batches.contains_key(&batch.digest),
                LogRecord::Proposal(proposal) => proposal.header.height > height,
                LogRecord::Final(block) => block.header.height > height,
                LogRecord::Checkpoint(_) => true,
            };
            kept_counts.push(kept_counts[kept_counts.len() - 1] + usize::from(is_kept));
            is_kept
        });
        let indexes = self.batches.values_mut().map(|(record_index, _)| record_index);
        let pending_count = self.pending_sync.iter_mut().map(|sync| &mut sync.record_count);
        for index in indexes.chain(pending_count).chain([&mut self.synced_record_count]) {
            *index = kept_counts[*index];
        }
    }

    /// Syncs, and continues the log from a snapshot. The heights between the stored blocks and its replay range are a gap.
    pub(crate) fn install_checkpoint(
        &mut self,
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
    ) {
        self.missing_heights
            .insert_range(self.get_height() + 1..=checkpoint.replay_from_height.saturating_sub(1));
        self.append_record(LogRecord::Checkpoint(checkpoint));
        (self.installed_epoch_proofs, self.synced_record_count) = (epoch_proofs, self.records.len());
    }

    /// Merges `items` with the intact ones, and syncs if there is a record or a batch among them.
    pub(crate) fn store_items(&mut self, items: Vec<HistoryItem>) {
        for item in items {
            let record_count = self.records.len();
            match item {
                HistoryItem::Record(block) => self.store_record(block),
                HistoryItem::Batch { height, batch } => {
                    self.damage.repair_item(height, Item::Batch(batch.digest));
                    self.append_record(LogRecord::Batch(batch));
                }
                HistoryItem::Summary(summary) => _ = self.detached_summaries.insert(summary.height, summary),
                HistoryItem::Proof(proof) => {
                    self.detached_summaries
                        .extend(proof.summaries.iter().map(|&summary| (summary.height, summary)));
                    self.detached_certificates
                        .insert(proof.certificate.block.height, proof.certificate.clone());
                }
            }
            if self.records.len() > record_count {
                self.synced_record_count = self.records.len();
            }
        }
    }

    /// A block that was not held is damaged until its batches are stored.
    fn store_record(&mut self, block: Arc<FinalBlock>) {
        let height = block.header.height;
        let stored = self.read_final_block(height);
        for tip in block.batches.iter().filter(|_| stored.is_none()) {
            self.damage.damage_item(height, Item::Batch(tip.digest), DamageCause::Corruption);
            self.damage.record_finding(height);
        }
        self.damage.repair_item(height, Item::Record);
        self.missing_heights.remove_range(height..=height);
        let certificate = block.certificate.clone().or_else(|| stored.as_ref()?.certificate.clone());
        let record = stored.filter(|stored| !stored.is_unconfirmed()).unwrap_or(block);
        self.append_record(LogRecord::Final(FinalBlock { certificate, ..FinalBlock::clone(&record) }.into()));
    }

    /// Returns `false` if another sync is outstanding.
    pub(crate) fn start_sync(&mut self, token: u64, signing_state: Option<SigningState>) -> bool {
        let sync = PendingSync { token, record_count: self.records.len(), signing_state };
        self.pending_sync.replace(sync).is_none()
    }

    /// Makes the outstanding sync durable and returns its token.
    pub(crate) fn complete_sync(&mut self) -> Option<u64> {
        let sync = self.pending_sync.take()?;
        self.synced_record_count = self.synced_record_count.max(sync.record_count);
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
        let records = std::mem::take(&mut self.records);
        (self.final_blocks, self.batches, self.pending_sync) = Default::default();
        self.damage.end_read_errors();
        self.damage.restart_scrub();
        records.into_iter().take(record_count).for_each(|record| self.append_record(record));
        self.synced_record_count = record_count;
    }

    /// Returns the least that storage may hand to a starting replica, and the final blocks to replay.
    pub fn recover_state(&self) -> (RecoveredState, Vec<Arc<FinalBlock>>) {
        let mut final_sequences = [0; MAX_LANES];
        for tip in self.final_blocks.values().flat_map(|block| &block.header.cut) {
            final_sequences[tip.lane.to_index()] = tip.sequence;
        }
        let mut state = RecoveredState {
            signing_state: self.signing_state.clone(),
            is_file_copy: (self.signing_state.as_ref())
                .is_some_and(|state| self.copied_progress == Some(state.compute_progress_digest())),
            checkpoint: self.find_checkpoint().cloned(),
            epoch_proofs: self.installed_epoch_proofs.clone(),
            ..Default::default()
        };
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
                LogRecord::Final(block) => {
                    if block.header.epoch == state.epoch_proofs.len() as u64 {
                        state.epoch_proofs.extend(block.to_epoch_proof().map(Arc::new));
                    }
                }
                LogRecord::Checkpoint(_) => {}
            }
        }
        let first_height = state.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height);
        let replay = (first_height.max(1)..).map_while(|height| self.read_final_block(height)).collect();
        (state, replay)
    }
}

impl HistoryReader for Disk {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.final_blocks.get(&height).filter(|_| !self.missing_heights.contains_height(height)).cloned()
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let block = self.read_final_block(height)?;
        let tips = block.batches.get(batch_indexes)?;
        tips.iter().map(|tip| Some(self.get_batch(tip.digest)?.encoding.clone())).collect()
    }

    fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.read_final_block(height)
            .map(|block| block.summary)
            .or(self.detached_summaries.get(&height).copied())
    }

    fn read_snapshot_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        self.snapshots.read_part(digest, chunk_index)
    }
}
