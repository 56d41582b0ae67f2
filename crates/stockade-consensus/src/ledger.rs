//! Delivery: turns blocks into a dense, duplicate-free sequence of messages.
//!
//! Invariant: the result depends only on the chain of blocks. Blocks are executed before they are final, so that
//! commit votes can attest their summaries; an execution is undone without a trace if its block is abandoned.
//! Memory: the deduplication table, and one execution per block in the pipeline.

use std::{
    collections::VecDeque,
    io::{self, BufRead, BufWriter, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Batch, BatchKind, BlockHeader, Certificate, DeliveredBlock, DeliveredMessage, DeliverySummary, Digest,
    Epoch, FinalBlock, LaneId, LaneTip, MAX_LANES, Membership, MerkleTree, Message, Record, ReplicaId,
    assemble_message, is_bug_planted,
};

use crate::{
    dedup::{BUCKET_MS, DedupEntry, DedupTable, TableShares, to_key},
    id_map::Key,
};

/// Stands for the height of the entries that came from a snapshot.
const RESTORED_HEIGHT: u64 = 0;

/// The key, the expiry, the lane's owner and the low 32 bits of the index.
type SnapshotEntry = (Key, u64, ReplicaId, u32);

/// The encoded size of a [`SnapshotEntry`].
const SNAPSHOT_ENTRY_BYTES: u64 = 29;

/// The peak memory per live message. A restore holds the old table, the new one and the encoded entries. Storing those,
/// or reading them at a start, holds at most three such tables or encodings too.
pub const PEAK_DEDUPLICATION_ENTRY_BYTES: u64 = 2 * crate::DEDUPLICATION_ENTRY_BYTES + SNAPSHOT_ENTRY_BYTES;

/// The state after a block, on which its child builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerHead {
    pub height: u64,
    pub digest: Digest,
    pub timestamp_ms: u64,
    pub backlog_bytes: u64,
    pub summary: Digest,
    pub message_count: u64,
}

impl LedgerHead {
    fn from_block(block: &FinalBlock) -> Self {
        Self {
            height: block.header.height,
            digest: block.summary.block,
            timestamp_ms: block.header.timestamp_ms,
            backlog_bytes: block.header.backlog_bytes,
            summary: block.summary.compute_digest(),
            message_count: block.summary.get_end_index(),
        }
    }
}

/// The final state, except the deduplication table, which is rebuilt from recent blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerState {
    pub head: LedgerHead,
    /// Indexed by lane id.
    pub lane_tips: [LaneTip; MAX_LANES],
}

impl LedgerState {
    pub fn from_group_id(group_id: Digest) -> Self {
        let (digest, summary) = (group_id, group_id);
        Self {
            head: LedgerHead {
                height: 0,
                digest,
                timestamp_ms: 0,
                backlog_bytes: 0,
                summary,
                message_count: 0,
            },
            lane_tips: std::array::from_fn(|index| LaneTip::empty(LaneId(index as u8))),
        }
    }

    pub fn advance(&mut self, block: &FinalBlock) {
        self.head = LedgerHead::from_block(block);
        block.header.cut.iter().for_each(|tip| self.lane_tips[tip.lane.to_index()] = *tip);
    }
}

#[derive(Debug)]
struct Execution {
    head: LedgerHead,
    block: FinalBlock,
    tree: MerkleTree,
}

#[derive(Debug)]
pub struct Ledger {
    state: LedgerState,
    dedup: DedupTable,
    /// Whether a final header states the current rules. A checkpoint has this in its governance state.
    has_version_2_rules: bool,
    /// Executed blocks above the final one, in order.
    executions: VecDeque<Execution>,
}

fn get_dedup_entries(block: &FinalBlock) -> impl Iterator<Item = DedupEntry> {
    block.messages.iter().filter_map(|message| {
        let owner = block.get_message_lane(message)?.get_owner();
        Some(DedupEntry { id: message.id, expires_at_ms: message.expires_at_ms, owner })
    })
}

fn is_entry_live(expires_at_ms: u64, timestamp_ms: u64) -> bool {
    expires_at_ms / BUCKET_MS >= timestamp_ms / BUCKET_MS
}

impl Ledger {
    pub fn new(state: LedgerState) -> Self {
        Self { state, dedup: DedupTable::new(), has_version_2_rules: false, executions: VecDeque::new() }
    }

    /// Starts from a snapshot. `entries` concatenates results of [`Self::encode_live_entries`].
    pub fn restore(state: LedgerState, has_version_2_rules: bool, mut entries: &[u8]) -> Option<Self> {
        let mut ledger = Self { has_version_2_rules, ..Self::new(state) };
        if !entries.is_empty() {
            ledger.dedup.set_time(ledger.state.head.timestamp_ms);
        }
        while !entries.is_empty() {
            let (key, expires_at_ms, owner, index): SnapshotEntry =
                BorshDeserialize::deserialize(&mut entries).ok()?;
            let id = Digest(std::array::from_fn(|position| key.get(position).copied().unwrap_or(0)));
            ledger.dedup.insert_entry(DedupEntry { id, expires_at_ms, owner }, index.into(), RESTORED_HEIGHT);
        }
        Some(ledger)
    }

    /// Encodes the entries of `block` that the deduplication table still has at the block time `timestamp_ms`.
    pub fn encode_live_entries(block: &FinalBlock, timestamp_ms: u64) -> Vec<u8> {
        let mut encoding = Vec::new();
        for (entry, index) in get_dedup_entries(block).zip(block.summary.first_index..) {
            if is_entry_live(entry.expires_at_ms, timestamp_ms) {
                let entry: SnapshotEntry = (to_key(entry.id), entry.expires_at_ms, entry.owner, index as u32);
                entry.serialize(&mut encoding).expect("writing to a Vec does not fail");
            }
        }
        encoding
    }

    /// Writes those of the encoded `entries` that the deduplication table still has at the block time `timestamp_ms`.
    pub fn write_live_entries(
        mut entries: impl BufRead,
        timestamp_ms: u64,
        output: &mut dyn Write,
    ) -> io::Result<()> {
        let mut output = BufWriter::new(output);
        while !entries.fill_buf()?.is_empty() {
            let entry @ (_, expires_at_ms, ..) = SnapshotEntry::deserialize_reader(&mut entries)?;
            if is_entry_live(expires_at_ms, timestamp_ms) {
                entry.serialize(&mut output)?;
            }
        }
        output.into_inner()?;
        Ok(())
    }

    /// Appends the deduplication table for [`Self::restore`] to `output`. Its entries then count as restored, so the
    /// blocks that list them may be deleted. No executed block may await finality. Replicas can write different bytes.
    pub fn export_entries(&mut self, output: &mut Vec<u8>) {
        output.reserve_exact((self.dedup.get_live_count() * SNAPSHOT_ENTRY_BYTES) as usize);
        for entry in self.dedup.iter_entries() {
            SnapshotEntry::serialize(&entry, output).expect("writing to a Vec does not fail");
        }
        self.dedup.set_first_height(RESTORED_HEIGHT);
    }

    /// Returns whether every message in the deduplication table has expired at the block time `timestamp_ms`.
    pub fn is_table_expired_at(&self, timestamp_ms: u64) -> bool {
        self.dedup.is_expired_at(timestamp_ms)
    }

    /// Returns whether the deduplication table still has entries from a snapshot, which no stored block lists.
    pub fn has_restored_entries(&self) -> bool {
        self.dedup.get_first_height() == Some(RESTORED_HEIGHT)
    }

    /// Restores a stored block. Blocks up to the initial state only refill the deduplication table.
    pub fn replay_block(&mut self, block: &FinalBlock) {
        self.dedup.set_time(block.header.timestamp_ms);
        self.dedup.drop_expired(block.header.timestamp_ms);
        self.insert_entries(block);
        if block.header.height > self.state.head.height {
            self.state.advance(block);
            self.has_version_2_rules |= block.header.states_version_2_rules();
        }
    }

    /// Returns whether `header`, the child of the newest executed block, is executed under the rules of
    /// [`stockade_types::RULES_VERSION`].
    pub fn has_version_2_rules(&self, header: &BlockHeader) -> bool {
        let executed = self.executions.iter().map(|execution| &execution.block.header);
        self.has_version_2_rules || executed.chain([header]).any(BlockHeader::states_version_2_rules)
    }

    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    /// Returns the state after the final block.
    pub fn get_head(&self) -> LedgerHead {
        self.state.head
    }

    /// Returns the state after the newest executed block.
    pub fn get_executed_head(&self) -> LedgerHead {
        self.executions.back().map_or(self.state.head, |execution| execution.head)
    }

    /// Returns the digest of the summary of the executed, not yet final block at `height`.
    pub fn get_executed_summary(&self, height: u64) -> Option<Digest> {
        let index = height.checked_sub(self.state.head.height + 1)?;
        Some(self.executions.get(index as usize)?.head.summary)
    }

    pub fn get_live_message_count(&self) -> u64 {
        self.dedup.get_live_count()
    }

    /// Returns whether both deduplication tables have the same live entries.
    pub fn has_same_live_messages(&self, other: &Self) -> bool {
        self.dedup.has_same_live_entries(&other.dedup)
    }

    /// Returns the lowest height that a replay needs to rebuild the deduplication table.
    pub fn get_replay_height(&self) -> u64 {
        self.dedup.get_first_height().unwrap_or(u64::MAX).min(self.state.head.height + 1)
    }

    pub(crate) fn get_table(&self) -> &DedupTable {
        &self.dedup
    }

    /// Returns whether the deduplication table has room for another message that `owner` admits in `epoch`.
    pub fn has_admission_capacity(&self, owner: ReplicaId, epoch: &Epoch) -> bool {
        self.dedup.count_room(owner, &TableShares::from_epoch(epoch)) > 0
    }

    /// Returns whether delivery would accept another message of `owner` in `epoch`, under the current rules.
    pub fn has_delivery_capacity(&self, owner: ReplicaId, epoch: &Epoch) -> bool {
        self.dedup.has_capacity_for(owner, &TableShares::from_epoch(epoch))
    }

    /// Returns how much of its share of the deduplication table `owner` has used.
    pub fn get_used_percent(&self, owner: ReplicaId, epoch: &Epoch) -> u64 {
        self.dedup.get_used_percent(owner, &TableShares::from_epoch(epoch))
    }

    /// Returns the index of a message if a final block delivered it and it has not expired.
    pub fn find_final_index(&self, id: Digest, expires_at_ms: u64) -> Option<u64> {
        let index = self.dedup.find_index(id, expires_at_ms, self.get_executed_head().message_count)?;
        (index < self.state.head.message_count).then_some(index)
    }

    /// Executes the child of the newest executed block. `batches` are those that it orders, by lane and sequence.
    pub fn execute_block(
        &mut self,
        header: &BlockHeader,
        digest: Digest,
        batches: &[Arc<Batch>],
        membership: &Membership,
    ) {
        let (parent, parameters) = (self.get_executed_head(), &membership.epoch.parameters);
        let shares = TableShares::from_epoch(&membership.epoch);
        let has_capacity_for = if self.has_version_2_rules(header) {
            DedupTable::has_capacity_for
        } else {
            DedupTable::has_unreserved_capacity_for
        };
        let lifetime = header.timestamp_ms..=header.timestamp_ms.saturating_add(parameters.max_lifetime_ms);
        self.dedup.set_time(header.timestamp_ms);
        let message_count = batches.iter().map(|batch| batch.messages.len()).sum();
        let (mut locations, mut records) = (Vec::with_capacity(message_count), Vec::new());
        let mut deliver_message = |message: &Message,
                                   owner: ReplicaId,
                                   batch_index: usize,
                                   entry_index: usize| {
            let (id, expires_at_ms) = (message.get_id(), message.get_expiry_ms());
            let index = parent.message_count + locations.len() as u64;
            if (lifetime.contains(&expires_at_ms) || is_bug_planted("delivery_outside_lifetime"))
                && has_capacity_for(&self.dedup, owner, &shares)
                && (self.dedup.insert_entry(DedupEntry { id, expires_at_ms, owner }, index, header.height)
                    || is_bug_planted("no_deduplication"))
            {
                let (batch_index, entry_index) = (batch_index as u32, entry_index as u32);
                locations.push(DeliveredMessage { id, expires_at_ms, batch_index, entry_index });
            }
        };
        for (batch_index, batch) in batches.iter().enumerate() {
            let owner = batch.header.lane.get_owner();
            match batch.header.kind {
                BatchKind::Messages => {
                    (batch.messages.iter().enumerate()).for_each(|(entry_index, message)| {
                        deliver_message(message, owner, batch_index, entry_index)
                    })
                }
                BatchKind::Record => records.push((
                    owner,
                    Record::create_block_entry(batch.get_body(), batch.header.start_id, digest),
                )),
                BatchKind::Fragment => {}
                BatchKind::LastFragment => {
                    let is_same_message = |earlier: &&Arc<Batch>| {
                        earlier.header.lane == batch.header.lane && !earlier.is_message_boundary()
                    };
                    let first_index =
                        batch_index - batches[..batch_index].iter().rev().take_while(is_same_message).count();
                    let fragments = &batches[first_index..=batch_index];
                    if let Some(message) = assemble_message(header.group_id, fragments) {
                        deliver_message(&message, owner, first_index, fragments.len());
                    }
                }
            }
        }
        let tree = MerkleTree::from_leaves_in_parallel(locations.iter().map(|message| message.id).collect());
        let summary = DeliverySummary {
            previous: parent.summary,
            height: header.height,
            block: digest,
            timestamp_ms: header.timestamp_ms,
            first_index: parent.message_count,
            message_count: locations.len() as u32,
            root: tree.get_root(),
        };
        let block = FinalBlock {
            header: header.clone(),
            summary,
            certificate: None,
            batches: batches.iter().map(|batch| batch.to_tip()).collect(),
            messages: locations,
            records,
            next_epoch: None,
        };
        self.executions.push_back(Execution { head: LedgerHead::from_block(&block), block, tree });
    }

    /// Like [`Self::execute_block`], with the verified result of a block whose batches are lost.
    pub fn execute_record(&mut self, block: FinalBlock) {
        self.dedup.set_time(block.header.timestamp_ms);
        self.insert_entries(&block);
        let tree = MerkleTree::from_leaves(block.messages.iter().map(|message| message.id).collect());
        self.executions.push_back(Execution { head: LedgerHead::from_block(&block), block, tree });
    }

    fn insert_entries(&mut self, block: &FinalBlock) {
        for (entry, index) in get_dedup_entries(block).zip(block.summary.first_index..) {
            self.dedup.insert_entry(entry, index, block.header.height);
        }
    }

    /// Undoes the executions above `height`.
    pub fn undo_above(&mut self, height: u64) {
        while let Some(execution) = self.executions.pop_back_if(|execution| execution.head.height > height) {
            get_dedup_entries(&execution.block).for_each(|entry| self.dedup.remove_entry(entry));
            self.dedup.set_time(self.get_executed_head().timestamp_ms);
        }
    }

    /// Makes the oldest executed block final. Returns `None` if no block is executed.
    pub fn finalize_block(
        &mut self,
        certificate: Option<Arc<Certificate>>,
        next_epoch: Option<Epoch>,
    ) -> Option<DeliveredBlock> {
        let Execution { block, tree, .. } = self.executions.pop_front()?;
        self.state.advance(&block);
        self.has_version_2_rules |= block.header.states_version_2_rules();
        self.dedup.drop_expired(block.header.timestamp_ms);
        Some(DeliveredBlock { block: Arc::new(FinalBlock { certificate, next_epoch, ..block }), tree })
    }
}

#[cfg(test)]
mod tests;
