//! The cut entries of the verified headers, grouped into chunks, and the batches fetched for them.
//!
//! Invariant: an entry's batches are the digest chain that ends in its tip and has one batch for each sequence
//! above the lane's previous one. The lowest batch need not link to the previous tip, since a lane may fork.
//!
//! Sizes are planned from the tips' offsets, which a forked lane can understate. An entry's charge is therefore
//! corrected when it arrives, and entries beyond [`MAX_BUFFERED_BYTES`] are dropped and fetched again later.
//! The next block is exempt from both limits, because it is delivered as a whole.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    BATCH_CHARGE_BYTES, Batch, BlockHeader, Digest, HistoryRequest, LaneTip, MemberSet, ReplicaId,
};

use super::{
    HistoryPosition,
    claims::HeightClaims,
    encoding::{
        DAMAGED_ENTRY_BODY, EntryId, MAX_BLOCKS_PER_CHUNK, MAX_CHUNK_BYTES, split_batch, split_entry_prefix,
    },
    headers::HeaderWindow,
};
use crate::tuning::chunks::{
    BLOCKING_BYTES, MAX_BUFFERED_BYTES, MIN_PREFIX_BYTES, SHORT_LAG_BYTES, WINDOW_BYTES,
};

type EntryBatches = Vec<Arc<Batch>>;

#[derive(Debug)]
struct Entry {
    id: EntryId,
    tip_digest: Digest,
    batch_count: u64,
    /// Estimated until the batches arrive. At least [`BATCH_CHARGE_BYTES`], which bounds the number of entries.
    charge_bytes: u64,
    is_chunk_start: bool,
    /// Empty if the entry is lost.
    batches: Option<EntryBatches>,
    /// The peers that have stated that their copy is damaged.
    damaged_holders: MemberSet,
}

/// Consecutive missing entries of one chunk.
struct MissingRun {
    first_id: EntryId,
    last_height: u64,
    entry_count: u16,
    charge_bytes: u64,
    received_bytes_before: u64,
}

#[derive(Debug, Default)]
pub(super) struct ChunkWindow {
    /// Every entry of the blocks above the delivered height up to `planned_height`, in order.
    entries: VecDeque<Entry>,
    /// Sum of the entries' charges.
    planned_bytes: u64,
    planned_height: u64,
    /// The lane tips after `planned_height`.
    planned_tips: Vec<LaneTip>,
    /// First height and size of the last chunk, while it has not been requested and may still grow.
    open_chunk: Option<(u64, u64)>,
}

/// Returns whether every entry of `header` fits a frame before the epoch after `current_epoch` has raised the limit.
fn fits_frame_limit(
    position: &HistoryPosition,
    current_epoch: u64,
    header: &BlockHeader,
    previous_tips: &[LaneTip],
) -> bool {
    let fits_window = |tip: &LaneTip| {
        let stated_bytes = tip.offset.saturating_sub(previous_tips[tip.lane.to_index()].offset);
        let membership = position.epochs.get_membership(current_epoch);
        membership
            .is_some_and(|membership| stated_bytes <= membership.epoch.parameters.get_window_bytes(tip.lane))
    };
    header.epoch == current_epoch || header.cut.iter().all(fits_window)
}

impl ChunkWindow {
    pub fn discard_through(&mut self, height: u64) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.id.0 <= height) {
            self.planned_bytes -= entry.charge_bytes;
        }
    }

    /// Adds the entries of consecutive headers. It plans one chunk beyond the window, so chunks are full.
    ///
    /// It stops at an entry that needs the frame limit of a later epoch, which applies only once that epoch has begun.
    pub fn plan_entries(&mut self, position: &HistoryPosition, headers: &HeaderWindow) {
        if self.planned_height <= position.height {
            self.planned_height = position.height;
            self.planned_tips.clear();
            self.open_chunk = None;
        }
        while self.planned_bytes < WINDOW_BYTES + 2 * MAX_CHUNK_BYTES
            && let Some(header) = headers.get_header(self.planned_height + 1)
        {
            if self.planned_tips.is_empty() {
                self.planned_tips.extend_from_slice(position.lane_tips);
            }
            let current_epoch =
                headers.get_header(position.height + 1).map_or(header.epoch, |next| next.epoch);
            if !fits_frame_limit(position, current_epoch, header, &self.planned_tips) {
                break;
            }
            self.planned_height = header.height;
            for (entry_index, &tip) in header.cut.iter().enumerate() {
                let previous_tip = std::mem::replace(&mut self.planned_tips[tip.lane.to_index()], tip);
                self.append_entry((header.height, entry_index as u16), previous_tip, tip);
            }
        }
    }

    fn append_entry(&mut self, id: EntryId, previous_tip: LaneTip, tip: LaneTip) {
        let batch_count = tip.sequence.saturating_sub(previous_tip.sequence);
        let charge_bytes = (tip.offset.saturating_sub(previous_tip.offset))
            .max(batch_count.saturating_mul(BATCH_CHARGE_BYTES))
            .clamp(BATCH_CHARGE_BYTES, WINDOW_BYTES);
        let joined_chunk = self.open_chunk.filter(|&(first_height, chunk_bytes)| {
            id.0 - first_height < MAX_BLOCKS_PER_CHUNK && chunk_bytes + charge_bytes <= MAX_CHUNK_BYTES
        });
        let (first_height, chunk_bytes) = joined_chunk.unwrap_or((id.0, 0));
        self.open_chunk = Some((first_height, chunk_bytes + charge_bytes));
        self.planned_bytes += charge_bytes;
        self.entries.push_back(Entry {
            id,
            tip_digest: tip.digest,
            batch_count,
            charge_bytes,
            is_chunk_start: joined_chunk.is_none(),
            batches: None,
            damaged_holders: MemberSet::EMPTY,
        });
    }

    /// Completes the entries of the block at `height` whose digest chains are in `batches`, which has one per lane.
    pub fn supply_batches(&mut self, height: u64, batches: &[Arc<Batch>]) {
        let first_index = self.entries.partition_point(|entry| entry.id.0 < height);
        let entries = self.entries.range_mut(first_index..).take_while(|entry| entry.id.0 == height);
        for entry in entries.filter(|entry| entry.batches.is_none()) {
            let mut chains = batches.chunk_by(|first, second| first.header.lane == second.header.lane);
            let is_entry = |chain: &&[Arc<Batch>]| {
                chain.len() as u64 == entry.batch_count
                    && chain.last().is_some_and(|tip| tip.digest == entry.tip_digest)
            };
            entry.batches = chains.find(is_entry).map(<[_]>::to_vec);
        }
    }

    pub fn get_needs(
        &mut self,
        position: &HistoryPosition,
        claims: &HeightClaims,
    ) -> Vec<(HistoryRequest, FetchSpec)> {
        let mut runs: Vec<MissingRun> = Vec::new();
        let (mut received_bytes, mut missing_bytes) = (0, 0);
        let (mut is_in_run, mut is_window_full) = (false, false);
        for entry in &self.entries {
            is_window_full = entry.is_chunk_start
                && received_bytes + missing_bytes >= WINDOW_BYTES
                && entry.id.0 > position.height + 1;
            if is_window_full {
                break;
            }
            if entry.batches.is_some() {
                received_bytes += entry.charge_bytes;
                is_in_run = false;
                continue;
            }
            missing_bytes += entry.charge_bytes;
            match runs.last_mut().filter(|_| is_in_run && !entry.is_chunk_start) {
                Some(run) => {
                    run.last_height = entry.id.0;
                    run.entry_count += 1;
                    run.charge_bytes += entry.charge_bytes;
                }
                None => runs.push(MissingRun {
                    first_id: entry.id,
                    last_height: entry.id.0,
                    entry_count: 1,
                    charge_bytes: entry.charge_bytes,
                    received_bytes_before: received_bytes,
                }),
            }
            is_in_run = true;
        }
        if !is_window_full {
            self.open_chunk = None;
        }
        let is_short_lag = missing_bytes <= SHORT_LAG_BYTES && received_bytes < BLOCKING_BYTES;
        let create_need = |run: MissingRun| {
            let is_blocking = is_short_lag || received_bytes - run.received_bytes_before >= BLOCKING_BYTES;
            let urgency = if is_blocking { Urgency::Blocking } else { Urgency::Background };
            let (height, first_entry) = run.first_id;
            let request = HistoryRequest::Batches { height, first_entry, entry_count: run.entry_count };
            (request, claims.create_spec(run.last_height, urgency, run.charge_bytes))
        };
        runs.into_iter().map(create_need).collect()
    }

    /// The entry is lost once its copy is damaged at `q - 1` members, which are all that the replica can rely on.
    pub fn record_damage(&mut self, position: &HistoryPosition, peer: ReplicaId, id: EntryId) {
        let Ok(index) = self.entries.binary_search_by_key(&id, |entry| entry.id) else { return };
        let (entry, membership) = (&mut self.entries[index], position.epochs.get_newest());
        entry.damaged_holders.insert(peer);
        if (entry.damaged_holders & membership.members).len() + 1 >= membership.thresholds.quorum {
            entry.batches.get_or_insert_default();
        }
    }

    /// Returns whether an entry of the first block, which is at `height`, is lost.
    pub fn has_lost_entry(&self, height: u64) -> bool {
        let mut entries = self.entries.iter().take_while(|entry| entry.id.0 == height);
        entries.any(|entry| entry.batch_count > 0 && entry.batches.as_ref().is_some_and(Vec::is_empty))
    }

    pub fn handle_response(
        &mut self,
        position: &HistoryPosition,
        first_id: EntryId,
        entry_count: u16,
        body: Bytes,
    ) -> Outcome {
        if body == DAMAGED_ENTRY_BODY {
            return Outcome::Missing;
        }
        let body_bytes = body.len() as u64;
        let first_index = self.entries.partition_point(|entry| entry.id < first_id);
        let (verified_entries, is_complete) =
            match self.verify_entries(position, first_id, first_index, entry_count, body) {
                Ok(result) => result,
                Err(outcome) => return outcome,
            };
        let (mut verified_bytes, mut stored_bytes, mut last_stored) = (0, 0, None);
        for (entry, batches) in self.entries.range_mut(first_index..).zip(verified_entries) {
            let charge_bytes =
                batches.iter().map(|batch| batch.charge_bytes).sum::<u64>().max(BATCH_CHARGE_BYTES);
            verified_bytes += charge_bytes;
            if entry.batches.is_none() {
                self.planned_bytes = self.planned_bytes - entry.charge_bytes + charge_bytes;
                (entry.charge_bytes, entry.batches) = (charge_bytes, Some(batches));
                stored_bytes += charge_bytes;
                last_stored = Some(entry);
            }
        }
        // The stored batches are slices of the body, so they keep all of it in memory.
        if let Some(entry) = last_stored {
            let unused_bytes = body_bytes.saturating_sub(stored_bytes);
            entry.charge_bytes += unused_bytes;
            self.planned_bytes += unused_bytes;
        }
        self.evict_excess(position);
        let is_useful = verified_bytes >= MIN_PREFIX_BYTES || (is_complete && verified_bytes > 0);
        if is_useful { Outcome::Delivered } else { Outcome::Missing }
    }

    /// Returns the batches of the entries from `first_index` on, and whether the body has all requested entries.
    /// Entries of blocks that were delivered since the request are skipped.
    ///
    /// Each [`Outcome::Invalid`] is blamable. `append_entries` writes one to `entry_count` whole, consecutive entries
    /// from `first_id` and nothing else. The window has every entry of certified headers above the delivered height
    /// up to its end, so ids and tips are those of any correct member's log, and that member decoded
    /// the same batches before it stored them. An entry beyond the window's end is not judged.
    fn verify_entries(
        &self,
        position: &HistoryPosition,
        first_id: EntryId,
        first_index: usize,
        entry_count: u16,
        mut body: Bytes,
    ) -> Result<(Vec<EntryBatches>, bool), Outcome> {
        let mut verified_entries = Vec::new();
        for received_count in 0..entry_count {
            if body.is_empty() && received_count > 0 {
                return Ok((verified_entries, false));
            }
            let (id, batch_count) = split_entry_prefix(&mut body).ok_or(Outcome::Invalid)?;
            if received_count == 0 && id != first_id {
                return Err(Outcome::Invalid);
            }
            if id.0 <= position.height && first_id.0 <= position.height && verified_entries.is_empty() {
                (0..batch_count)
                    .try_for_each(|_| split_batch(&mut body).map(drop))
                    .ok_or(Outcome::Invalid)?;
                continue;
            }
            let entry = self.entries.get(first_index + verified_entries.len()).ok_or(Outcome::Missing)?;
            if id != entry.id {
                return Err(Outcome::Invalid);
            }
            // The sender's record may be unconfirmed, and start the lane's range elsewhere.
            if u64::from(batch_count) != entry.batch_count {
                return Ok((verified_entries, false));
            }
            let batches = split_chain(position.epochs.get_group_id(), entry, &mut body);
            verified_entries.push(batches.ok_or(Outcome::Invalid)?);
        }
        if body.is_empty() { Ok((verified_entries, true)) } else { Err(Outcome::Invalid) }
    }

    fn evict_excess(&mut self, position: &HistoryPosition) {
        let mut remaining_bytes = self.planned_bytes;
        for entry in self.entries.iter_mut().rev() {
            if remaining_bytes <= MAX_BUFFERED_BYTES || entry.id.0 == position.height + 1 {
                break;
            }
            remaining_bytes -= entry.charge_bytes;
            entry.batches = None;
        }
    }

    /// Returns the batches of the first block, which is at `height`, if all of them have arrived.
    pub fn get_batches(&self, height: u64) -> Option<Vec<Arc<Batch>>> {
        let entries = self.entries.iter().take_while(|entry| entry.id.0 == height);
        (self.planned_height >= height && entries.clone().all(|entry| entry.batches.is_some()))
            .then(|| entries.flat_map(|entry| entry.batches.iter().flatten().cloned()).collect())
    }

    #[cfg(test)]
    pub fn get_buffered_bytes(&self) -> u64 {
        let batches = self.entries.iter().flat_map(|entry| entry.batches.iter().flatten());
        batches.map(|batch| batch.encoding.len() as u64).sum()
    }
}

/// Splits the batches of `entry` from `body`. Returns `None` unless they are the digest chain of its tip.
fn split_chain(group_id: Digest, entry: &Entry, body: &mut Bytes) -> Option<EntryBatches> {
    let mut batches: Vec<Arc<Batch>> = Vec::new();
    for _ in 0..entry.batch_count {
        let batch = Batch::decode(group_id, split_batch(body)?).ok()?;
        if batches.last().is_some_and(|parent| parent.digest != batch.header.parent) {
            return None;
        }
        batches.push(Arc::new(batch));
    }
    batches.last().is_none_or(|tip| tip.digest == entry.tip_digest).then_some(batches)
}
