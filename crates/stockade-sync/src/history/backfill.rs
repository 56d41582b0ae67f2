//! Fetches the retained blocks below the first stored one, newest first, after a snapshot has replaced the log.
//!
//! Invariant: a block's record has the digest that `f + 1` members returned, and its batches are those that the record
//! lists. No certificate covers where a lane's range starts, or which of two copies of a message was delivered.
//! A batch is omitted only if its copy is damaged at `q - 1` members.
//! While that makes no progress, [`SingleHolderBackfill`] fetches unconfirmed records, which such blocks later replace.
//! Rationale: without this, replacing the members one at a time would delete the history from all of them.
//! Memory: [`MAX_BUFFERED_BYTES`] plus [`MAX_CHUNKS`] responses and one block; one [`RecordDigests`] per member.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    Batch, BlockHeader, Certificate, DeliverySummary, Digest, EpochChain, FinalBlock, Instant, MemberSet,
    ReplicaId,
};

use super::encoding::{
    BLOCKS_PER_CERTIFICATE, DAMAGED_ENTRY_BODY, MAX_CHUNK_BYTES, MAX_RECORD_DIGESTS,
    RETAINED_BLOCKS_PER_CHUNK, RecordDigests, RetainedItem, get_chunk_heights,
};
use super::{
    record_parts::{RecordAssembler, decode_part},
    repair::is_consistent,
    single_holder::SingleHolderBackfill,
};
use crate::tuning::backfill::{
    DIGEST_TIMEOUT, EXPECTED_DIGEST_BYTES, MAX_BUFFERED_BYTES, MAX_CHUNKS, MAX_UNSTORED_BYTES,
    MIN_BLOCK_CHARGE_BYTES, PROGRESS_TIMEOUT,
};
use crate::{RepairedBlock, StoredHistory, SyncContext, SyncRequest};

/// The linked peers that claim to store a block's confirmed record, and those that claim not to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Availability {
    pub holders: MemberSet,
    pub non_holders: MemberSet,
    /// Those of `non_holders` that have no unconfirmed record either.
    pub pruners: MemberSet,
}

impl Availability {
    pub fn get_all_holders(self) -> MemberSet {
        (self.holders | self.non_holders) - self.pruners
    }
}

#[derive(Debug)]
pub(super) struct PendingBlock {
    pub height: u64,
    assembler: RecordAssembler,
    pub certificate: Option<Arc<Certificate>>,
    pub record: Option<FinalBlock>,
    /// `None` for a lost batch.
    pub batches: Vec<Option<Arc<Batch>>>,
    /// The peers that have stated that their copy of the next batch is damaged.
    pub damaged_holders: MemberSet,
    pub size_bytes: u64,
}

impl PendingBlock {
    fn count_items(&self) -> u32 {
        self.assembler.get_part_count() + self.batches.len() as u32
    }

    pub fn read_header(&self) -> Option<(BlockHeader, DeliverySummary)> {
        let complete = self.record.as_ref().map(|record| (record.header.clone(), record.summary));
        complete.or_else(|| self.assembler.read_header())
    }

    pub fn is_complete(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.batches.len() == self.batches.len())
    }

    pub fn omit_batch(&mut self) {
        self.batches.push(None);
        self.damaged_holders = MemberSet::EMPTY;
    }

    /// Returns `None` unless `encoding` is the block's next item.
    fn append_item(&mut self, encoding: Bytes) -> Option<()> {
        let size_bytes = encoding.len() as u64;
        match &self.record {
            None => self.record = self.assembler.append_part(&encoding).ok()?,
            Some(record) => {
                let batch = Batch::decode(record.header.group_id, encoding).ok()?;
                let expected_tip = record.batches.get(self.batches.len())?;
                self.batches.push(Some((batch.to_tip() == *expected_tip).then(|| Arc::new(batch))?));
                self.damaged_holders = MemberSet::EMPTY;
            }
        }
        self.size_bytes += size_bytes;
        Some(())
    }
}

/// The state of fetching, which is derived and can be dropped at any time.
#[derive(Debug)]
pub(super) struct Transfer {
    /// Whether the digests of one member suffice.
    allows_unconfirmed: bool,
    started_at: Instant,
    /// The heights and sizes of the blocks that the driver has not reported as stored, in descending order.
    unstored_blocks: VecDeque<(u64, u64)>,
    /// In descending order, down to `digest_height + 1`.
    pub blocks: VecDeque<PendingBlock>,
    /// The newest height without an agreed digest.
    digest_height: u64,
    digests: BTreeMap<ReplicaId, RecordDigests>,
    digests_received_at: Instant,
}

impl Transfer {
    pub fn new(now: Instant, digest_height: u64, allows_unconfirmed: bool) -> Self {
        let (unstored_blocks, blocks, digests) = Default::default();
        Self {
            allows_unconfirmed,
            started_at: now,
            unstored_blocks,
            blocks,
            digest_height,
            digests,
            digests_received_at: now,
        }
    }

    /// Returns the longest prefix that `f + 1` current members returned.
    fn find_agreed_digests(&self, context: &SyncContext) -> Vec<Digest> {
        let one_honest = context.position.epochs.get_newest().thresholds.one_honest;
        let threshold = if self.allows_unconfirmed { 1 } else { one_honest };
        let find_agreed_digest = |index| {
            let mut counts = BTreeMap::new();
            let responses = self.digests.iter().filter(|(peer, _)| context.peers.contains(**peer));
            let mut digests = responses.filter_map(|(_, response)| response.digests.get(index).copied());
            digests.find(|digest| {
                *counts.entry(*digest).and_modify(|count| *count += 1).or_insert(1) >= threshold
            })
        };
        (0..MAX_RECORD_DIGESTS as usize).map_while(find_agreed_digest).collect()
    }

    fn plan_blocks(&mut self, context: &SyncContext, is_overdue: bool) {
        let digests = self.find_agreed_digests(context);
        let is_complete = digests.len() as u64 == MAX_RECORD_DIGESTS.min(self.digest_height);
        if digests.is_empty() || !(is_complete || is_overdue) {
            self.digests_received_at = if is_overdue { context.now } else { self.digests_received_at };
            return;
        }
        let mut certificates = self.take_certificates(context.position.epochs);
        for (record_digest, height) in digests.into_iter().zip((1..=self.digest_height).rev()) {
            let slot = height / BLOCKS_PER_CERTIFICATE;
            let is_for_block = certificates.get(&slot).is_some_and(|stored| stored.block.height == height);
            let certificate = is_for_block.then(|| certificates.remove(&slot)).flatten();
            let (record, batches, size_bytes) = Default::default();
            self.blocks.push_back(PendingBlock {
                height,
                assembler: RecordAssembler::new(record_digest),
                certificate,
                record,
                batches,
                damaged_holders: MemberSet::EMPTY,
                size_bytes,
            });
            self.digest_height = height - 1;
        }
    }

    /// Returns a verified certificate for each run of [`BLOCKS_PER_CERTIFICATE`] heights in which a response has one.
    /// A correct member has responded, so hostile ones cannot lengthen the blocks' proofs.
    fn take_certificates(&mut self, epochs: &EpochChain) -> BTreeMap<u64, Arc<Certificate>> {
        let mut certificates = BTreeMap::new();
        let heights = self.digest_height.saturating_sub(MAX_RECORD_DIGESTS - 1)..=self.digest_height;
        for response in std::mem::take(&mut self.digests).into_values() {
            for certificate in response.certificates {
                let slot = certificate.block.height / BLOCKS_PER_CERTIFICATE;
                if heights.contains(&certificate.block.height) && !certificates.contains_key(&slot) {
                    let Ok(()) = epochs.verify_certificate(&certificate) else { break };
                    certificates.insert(slot, certificate);
                }
            }
        }
        certificates
    }

    fn get_chunk_needs(&self, get_holders: impl Fn(u64) -> MemberSet) -> Vec<(SyncRequest, FetchSpec)> {
        let is_full = self.blocks.iter().map(|block| block.size_bytes).sum::<u64>() >= MAX_BUFFERED_BYTES;
        let (mut needs, mut requested_height) = (Vec::new(), u64::MAX);
        for block in self.blocks.iter().filter(|block| !block.is_complete()) {
            if needs.len() >= if is_full { 1 } else { MAX_CHUNKS } {
                break;
            }
            if block.height < requested_height {
                requested_height = *get_chunk_heights(block.height).start();
                let request = SyncRequest::RetainedBlocks {
                    height: block.height,
                    first_item: block.count_items(),
                    allows_unconfirmed: self.allows_unconfirmed,
                };
                needs.push((request, create_spec(get_holders(block.height), MAX_CHUNK_BYTES)));
            }
        }
        needs
    }

    pub fn record_stored_blocks(&mut self, first_height: u64) {
        self.unstored_blocks.retain(|&(height, _)| height < first_height);
    }

    pub fn has_driver_room(&self) -> bool {
        self.unstored_blocks.iter().map(|block| block.1).sum::<u64>() < MAX_UNSTORED_BYTES
    }

    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: &[u8],
    ) -> Outcome {
        match request {
            SyncRequest::RecordDigests { last_height, .. } => {
                self.handle_digests(context, peer, last_height, body)
            }
            SyncRequest::RetainedBlocks { height, first_item, .. } => {
                self.handle_blocks(context, peer, (height, first_item), body)
            }
            _ => Outcome::Missing,
        }
    }

    pub fn collect_needs(
        &mut self,
        context: &SyncContext,
        get_holders: impl Fn(u64) -> MemberSet,
    ) -> Vec<(SyncRequest, FetchSpec)> {
        if !self.digests.is_empty() && context.now - self.digests_received_at >= DIGEST_TIMEOUT {
            self.plan_blocks(context, true);
        }
        let mut needs = self.get_chunk_needs(&get_holders);
        let last_height = self.digest_height;
        if last_height > 0 && self.blocks.len() <= MAX_CHUNKS * RETAINED_BLOCKS_PER_CHUNK as usize {
            let unasked = get_holders(last_height) - self.digests.keys().copied().collect();
            needs.extend(unasked.iter().map(|holder| {
                let spec = create_spec(MemberSet::EMPTY.with(holder), EXPECTED_DIGEST_BYTES);
                (
                    SyncRequest::RecordDigests {
                        last_height,
                        holder,
                        allows_unconfirmed: self.allows_unconfirmed,
                    },
                    spec,
                )
            }));
        }
        needs
    }

    /// No response is blamable, since the digests cannot be verified and the certificates may be of an unknown epoch.
    fn handle_digests(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        last_height: u64,
        body: &[u8],
    ) -> Outcome {
        if self.digest_height != last_height {
            return Outcome::Missing;
        }
        let Some(response) = RecordDigests::decode(body) else { return Outcome::Missing };
        if self.digests.is_empty() {
            self.digests_received_at = context.now;
        }
        self.digests.insert(peer, response);
        self.plan_blocks(context, false);
        Outcome::Delivered
    }

    fn record_damage(&mut self, context: &SyncContext, peer: ReplicaId, height: u64, item_index: u32) {
        let mut blocks = self.blocks.iter_mut();
        let block = blocks.find(|block| (block.height, block.count_items()) == (height, item_index));
        let Some(block) = block.filter(|block| block.record.is_some() && !block.is_complete()) else {
            return;
        };
        let membership = context.position.epochs.get_newest();
        block.damaged_holders.insert(peer);
        if (block.damaged_holders & membership.members).len() + 1 >= membership.thresholds.quorum {
            block.omit_batch();
        }
    }

    /// Items that the replica has, or no longer needs, are skipped.
    fn handle_blocks(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        (height, first_item): (u64, u32),
        body: &[u8],
    ) -> Outcome {
        if body == DAMAGED_ENTRY_BODY {
            self.record_damage(context, peer, height, first_item);
            return Outcome::Missing;
        }
        // Blamable: `append_retained_blocks` writes this encoding or no body.
        let Ok(items) = borsh::from_slice::<Vec<RetainedItem>>(body) else { return Outcome::Invalid };
        let (heights, mut stored_bytes) = (get_chunk_heights(height), 0);
        let mut blocks: BTreeMap<_, _> = (self.blocks.iter_mut())
            .filter(|block| heights.contains(&block.height))
            .map(|block| (block.height, block))
            .collect();
        let mut agreed_height = None;
        for RetainedItem { height, index, encoding } in items {
            if let Some(block) = blocks.get_mut(&height).filter(|block| block.count_items() == index) {
                stored_bytes += encoding.len() as u64;
                if block.append_item(encoding.clone()).is_none() {
                    // A correct member can have restored another record from a backup, since no certificate covers all
                    // of it. Blamable: an item of a record whose digest or first part came from the same sender,
                    // and a record that no verification of a backup accepts.
                    let is_blamable = self.allows_unconfirmed
                        || agreed_height == Some(height)
                        || (index == 0 && !is_valid_first_part(&encoding));
                    return if is_blamable { Outcome::Invalid } else { Outcome::Missing };
                }
                if index == 0 {
                    agreed_height = Some(height);
                }
            }
        }
        let is_useful =
            stored_bytes >= MAX_CHUNK_BYTES / 4 || blocks.values().all(|block| block.is_complete());
        if is_useful { Outcome::Delivered } else { Outcome::Missing }
    }

    /// Returns the block below the previous one, if it is complete and the driver has room for it.
    pub fn poll_block(&mut self, epochs: &EpochChain) -> Option<RepairedBlock> {
        let has_room = self.has_driver_room();
        let block = self.blocks.pop_front_if(|block| has_room && block.is_complete())?;
        self.unstored_blocks.push_back((block.height, block.size_bytes.max(MIN_BLOCK_CHARGE_BYTES)));
        let record = block.record?;
        let closing_proof =
            record.header.next_epoch.and(epochs.get_proofs().get(record.header.epoch as usize));
        let certificate =
            block.certificate.or(closing_proof.map(|proof| Arc::new(proof.certificate.clone())));
        let batches = block.batches.into_iter().flatten().collect();
        Some(RepairedBlock { block: Arc::new(FinalBlock { certificate, ..record }), batches })
    }
}

fn is_valid_first_part(part: &[u8]) -> bool {
    decode_part(part).is_ok_and(|(next_digest, content)| {
        next_digest.is_some() || borsh::from_slice(&content).is_ok_and(|block| is_consistent(&block))
    })
}

fn create_spec(holders: MemberSet, expected_bytes: u64) -> FetchSpec {
    FetchSpec { holders, fallback: MemberSet::EMPTY, urgency: Urgency::Background, expected_bytes }
}

#[derive(Debug, Default)]
pub(crate) struct Backfill {
    /// `None` for a driver that keeps every block.
    stored: Option<StoredHistory>,
    /// Reports from before the driver installed the snapshot of this height are obsolete.
    restored_height: u64,
    /// When the first confirmed height last changed, or fetching was last impossible for a reason of this replica's own.
    progressed_at: Option<Instant>,
    /// Whether a correct member is known to have pruned the block below the first height.
    is_exhausted: bool,
    transfer: Option<Transfer>,
    single_holder: SingleHolderBackfill,
}

impl Backfill {
    pub fn get_stored_history(&self) -> Option<StoredHistory> {
        self.stored
    }

    pub fn get_first_height(&self) -> u64 {
        self.stored.map_or(1, |stored| stored.first_height)
    }

    pub fn get_first_confirmed_height(&self) -> u64 {
        self.stored.map_or(1, |stored| stored.get_first_confirmed_height())
    }

    fn is_active(&self) -> bool {
        self.stored.is_some_and(|stored| stored.first_height > 1 && !stored.covers_retention())
    }

    /// Returns whether the replica stores every block that it should and that the group still has.
    #[allow(dead_code)]
    pub fn is_complete(&self) -> bool {
        !self.is_active() || self.is_exhausted
    }

    pub fn record_restore(&mut self, height: u64) {
        let stored = StoredHistory {
            first_height: height + 1,
            unconfirmed_count: 0,
            parent_summary: None,
            final_height: height,
            stored_height: height,
            expired_height: 0,
            is_space_low: false,
        };
        *self = Self { stored: Some(stored), restored_height: height, ..Self::default() };
    }

    pub fn set_stored_history(&mut self, stored: StoredHistory) {
        if stored.final_height < self.restored_height {
            return;
        }
        let (previous_first_height, previous_height) =
            (self.get_first_height(), self.get_first_confirmed_height());
        let height = stored.get_first_confirmed_height();
        self.stored = Some(stored);
        // A single holder may be hostile, so its blocks do not make a ready replica wait for more.
        if height != previous_height {
            self.progressed_at = None;
            self.is_exhausted &= stored.first_height == previous_first_height;
        }
        self.transfer.take_if(|_| height > previous_height);
        self.transfer.iter_mut().for_each(|transfer| transfer.record_stored_blocks(height));
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.transfer.as_mut().map(|transfer| transfer.digests.remove(&peer));
    }

    /// See [`SingleHolderBackfill::omit_lost_batch`].
    pub fn omit_lost_batch(&mut self, is_block_lost: impl Fn(u64, ReplicaId) -> bool) {
        self.single_holder.omit_lost_batch(is_block_lost);
    }

    /// While `is_paused`, the replica needs its links for newer blocks.
    pub fn collect_needs(
        &mut self,
        context: &SyncContext,
        is_paused: bool,
        get_availability: impl Fn(u64) -> Availability,
    ) -> Vec<(SyncRequest, FetchSpec)> {
        let mut needs = self.collect_confirmed_needs(context, is_paused, &get_availability);
        let is_stalled = self.progressed_at.is_some_and(|at| context.now - at >= PROGRESS_TIMEOUT);
        match self
            .stored
            .filter(|stored| self.is_active() && is_stalled && !is_paused && !stored.is_space_low)
        {
            Some(stored) => {
                let get_holders = |height| get_availability(height).get_all_holders();
                needs.extend(
                    self.single_holder
                        .collect_needs(context, (stored.first_height, stored.parent_summary), get_holders)
                        .unwrap_or_default(),
                );
            }
            None => self.single_holder.stop_transfer(),
        }
        needs
    }

    fn collect_confirmed_needs(
        &mut self,
        context: &SyncContext,
        is_paused: bool,
        get_availability: impl Fn(u64) -> Availability,
    ) -> Vec<(SyncRequest, FetchSpec)> {
        let height = self.get_first_confirmed_height().saturating_sub(1);
        let Some(stored) = self.stored.filter(|stored| height >= stored.expired_height.max(1)) else {
            (self.transfer, self.progressed_at) = (None, None);
            return Vec::new();
        };
        let (now, thresholds) = (context.now, context.position.epochs.get_newest().thresholds);
        let pruners = get_availability(stored.first_height - 1).pruners;
        let can_fetch = get_availability(height).holders.len() >= thresholds.one_honest;
        if can_fetch && (is_paused || stored.is_space_low) {
            self.progressed_at = None;
            return Vec::new();
        }
        let progressed_at = *self.progressed_at.get_or_insert(now);
        // If a quorum lacks the block, it has too few holders. Otherwise `f + 1` claims show that a correct member
        // has pruned it, so it is past its retention, and silent holders get only the timeout.
        self.is_exhausted |= (!can_fetch && pruners.len() + 1 >= thresholds.quorum)
            || (now - progressed_at >= PROGRESS_TIMEOUT && pruners.len() >= thresholds.one_honest);
        if !can_fetch {
            self.transfer = None;
            return Vec::new();
        }
        // The driver may have ignored blocks, and a digest response may be older than its sender's repair.
        self.transfer.take_if(|transfer| {
            now - progressed_at.max(transfer.started_at) >= PROGRESS_TIMEOUT
                && (transfer.blocks.is_empty() || !transfer.unstored_blocks.is_empty())
        });
        let transfer = self.transfer.get_or_insert_with(|| Transfer::new(now, height, false));
        transfer.collect_needs(context, |height| get_availability(height).holders)
    }

    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: &[u8],
    ) -> Outcome {
        let outcome = if request.allows_unconfirmed() {
            self.single_holder.handle_response(context, peer, request, body)
        } else {
            self.transfer.as_mut().map(|transfer| transfer.handle_response(context, peer, request, body))
        };
        outcome.unwrap_or(Outcome::Missing)
    }

    pub fn poll_block(&mut self, epochs: &EpochChain) -> Option<RepairedBlock> {
        let confirmed = self.transfer.as_mut().and_then(|transfer| transfer.poll_block(epochs));
        confirmed.or_else(|| self.single_holder.poll_block(epochs))
    }
}
