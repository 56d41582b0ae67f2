//! Fetches one block whose summary is proven.
//!
//! Invariants:
//! - The offered records are tried one after another, each with all holders that offer it, until a copy is complete or
//!   every holder has stated that it lacks the rest. Batches of all attempts and of the disk are merged.
//! - A response is blamable only if it contradicts a confirmed record. A correct holder may pass on a false unconfirmed one.
//!
//! Memory: two copies. An unconfirmed one has at most [`compute_max_bytes`] and one response.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use stockade_types::{
    Batch, BlockHeader, BlockProof, Certificate, DeliverySummary, Digest, EpochChain, FinalBlock,
    HistoryItem, MAX_LANES, MemberSet, ReplicaId, is_bug_planted,
};

use super::{
    block_copy::{BlockCopy, LaneStarts},
    disk::count_encoded_bytes,
    holders::Holders,
    wire::BlockItems,
};
use crate::history::{encoding::MAX_CHUNK_BYTES, record_parts::RecordAssembler};

/// The records that the listings offer for one height.
pub(super) struct Offers {
    /// The digest that `f + 1` members have stated as confirmed.
    pub confirmed_digest: Option<Digest>,
    /// Of the available holders.
    pub digests: Vec<(ReplicaId, Digest)>,
    /// Whether a certificate is near enough, so that storing an unconfirmed record keeps its proof short.
    pub is_certified: bool,
}

/// The next item to request, and the holders that have not answered for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ItemNeed {
    pub index: u32,
    pub holders: MemberSet,
}

/// An item contradicts a confirmed record.
pub(super) struct InvalidItem;

#[derive(Debug)]
enum Record {
    Parts(RecordAssembler),
    Complete(BlockCopy),
    /// It contradicts the summary, or exceeds its size.
    False,
}

/// The transfer of one offered record and its batches.
#[derive(Debug)]
struct Attempt {
    digest: Digest,
    is_confirmed: bool,
    record: Record,
    /// The available peers that offer the record.
    holders: MemberSet,
    /// Unverified, by holder.
    parent_headers: BTreeMap<ReplicaId, BlockHeader>,
    /// By holder: the index below which it has sent each item, or stated that it lacks it.
    answered_indexes: BTreeMap<ReplicaId, u32>,
    received_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Job {
    pub height: u64,
    /// `Some` once it is proven.
    pub summary: Option<DeliverySummary>,
    pub certificate: Option<Arc<Certificate>>,
    /// Set if the block has no certificate, and the summary above it is unknown.
    pub proof: Option<Arc<BlockProof>>,
    /// The copy on the disk.
    stored: Option<BlockCopy>,
    /// The intact batches on the disk, if the record there is damaged. Storage links them to the next record, so they are
    /// part of each copy, and can refute it.
    salvaged_batches: Vec<Bytes>,
    best: Option<BlockCopy>,
    attempt: Option<Attempt>,
    /// The holders of the finished attempts.
    tried_holders: MemberSet,
    /// Those of them whose record was not accepted.
    pub refused_holders: MemberSet,
    /// Whether a holder of the record has stated that it cannot read an item.
    is_damaged_at_holder: bool,
}

/// The backlog includes the block's charges, which exceed both its batches and its record's lists. A forked lane can
/// understate its charges by one window.
fn compute_max_bytes(header: &BlockHeader, epochs: &EpochChain) -> u64 {
    let parameters = &epochs.get_membership(header.epoch).unwrap_or(epochs.get_newest()).epoch.parameters;
    let window_bytes = header.cut.iter().map(|tip| parameters.get_window_bytes(tip.lane)).max().unwrap_or(0);
    2 * (header.backlog_bytes + window_bytes) + MAX_CHUNK_BYTES
}

impl Attempt {
    /// Returns the first absent item for which `holder` has not answered.
    fn find_next_index(&self, holder: ReplicaId) -> Option<u32> {
        let answered_index = self.answered_indexes.get(&holder).copied().unwrap_or(0);
        match &self.record {
            Record::Parts(parts) => Some(parts.get_part_count()).filter(|&index| index >= answered_index),
            Record::Complete(copy) => (copy.part_count..)
                .zip(&copy.batches)
                .find_map(|(index, batch)| (index >= answered_index && batch.is_none()).then_some(index)),
            Record::False => None,
        }
    }

    fn find_need(&self) -> Option<ItemNeed> {
        let index = self.holders.iter().filter_map(|holder| self.find_next_index(holder)).min()?;
        let holders =
            self.holders.iter().filter(|&holder| self.find_next_index(holder) == Some(index)).collect();
        Some(ItemNeed { index, holders })
    }

    /// Ignores an item that the attempt has, or cannot use yet. Returns `None` if `encoding` is not the item at `index`.
    fn insert_item(
        &mut self,
        index: u32,
        encoding: Bytes,
        summary: &DeliverySummary,
        (best, salvaged_batches): (Option<&BlockCopy>, &[Bytes]),
    ) -> Option<()> {
        let size_bytes = encoding.len() as u64;
        match &mut self.record {
            Record::Parts(parts) if index == parts.get_part_count() => {
                let record = parts.append_part(&encoding).ok()?;
                let head = record.as_ref().map(|record| (record.header.clone(), record.summary));
                let is_proven = (head.or_else(|| parts.read_header())).is_some_and(|(header, stated)| {
                    stated == *summary && header.compute_digest() == summary.block
                });
                match record {
                    _ if !is_proven => self.record = Record::False,
                    Some(record) => {
                        let mut copy = BlockCopy::new(&record, self.is_confirmed);
                        let salvaged_batches: Vec<_> = (salvaged_batches.iter())
                            .filter(|_| !is_bug_planted("record_ignores_salvaged_batches"))
                            .filter_map(|encoding| {
                                Batch::decode(record.header.group_id, encoding.clone()).ok()
                            })
                            .map(Arc::new)
                            .collect();
                        copy.merge_batches(
                            best.into_iter().flat_map(BlockCopy::iter_batches).chain(&salvaged_batches),
                        );
                        // Another encoding would have other item indexes.
                        self.record =
                            if copy.digest == self.digest { Record::Complete(copy) } else { Record::False };
                    }
                    None => {}
                }
            }
            Record::Complete(copy) if index >= copy.part_count => {
                let index = (index - copy.part_count) as usize;
                let slot @ None = copy.batches.get_mut(index)? else { return Some(()) };
                let batch = Batch::decode(copy.record.header.group_id, encoding).ok()?;
                *slot = Some((batch.to_tip() == copy.record.batches[index]).then(|| Arc::new(batch))?);
            }
            _ => return Some(()),
        }
        self.received_bytes += size_bytes;
        Some(())
    }

    fn exceeds_max_bytes(&self, epochs: &EpochChain) -> bool {
        let max_bytes = match &self.record {
            Record::Parts(parts) => parts.read_header().map(|(header, _)| compute_max_bytes(&header, epochs)),
            Record::Complete(copy) => Some(compute_max_bytes(&copy.record.header, epochs)),
            Record::False => None,
        };
        !self.is_confirmed && max_bytes.is_some_and(|max_bytes| self.received_bytes > max_bytes)
    }
}

impl Job {
    pub fn new(height: u64, stored: Option<BlockCopy>, salvaged_batches: Vec<Bytes>) -> Self {
        Self {
            height,
            summary: stored.as_ref().map(|copy| copy.record.summary),
            certificate: stored.as_ref().and_then(|copy| copy.record.certificate.clone()),
            proof: None,
            best: stored.clone(),
            stored,
            salvaged_batches,
            attempt: None,
            tried_holders: MemberSet::EMPTY,
            refused_holders: MemberSet::EMPTY,
            is_damaged_at_holder: false,
        }
    }

    pub fn get_copy(&self) -> Option<&BlockCopy> {
        self.best.as_ref()
    }

    pub fn count_buffered_bytes(&self) -> u64 {
        self.best.as_ref().map_or(0, BlockCopy::count_bytes)
            + count_encoded_bytes(&self.salvaged_batches)
            + self.attempt.as_ref().map_or(0, |attempt| attempt.received_bytes)
    }

    /// Finishes and starts attempts until one needs an item. Returns `None` if `offers` has nothing more to supply.
    pub fn find_need(
        &mut self,
        offers: &Offers,
        holders: &mut Holders,
        epochs: &EpochChain,
    ) -> Option<ItemNeed> {
        loop {
            if let Some(mut attempt) = self.attempt.take() {
                let offering = offers.digests.iter().filter(|(_, digest)| *digest == attempt.digest);
                attempt.holders =
                    offering.map(|&(holder, _)| holder).collect::<MemberSet>() - self.tried_holders;
                if let Some(need) = attempt.find_need() {
                    self.attempt = Some(attempt);
                    return Some(need);
                }
                self.tried_holders = self.tried_holders | attempt.holders;
                let suppliers = attempt.answered_indexes.keys().copied().collect();
                if self.finish_attempt(attempt, offers, holders, epochs).is_none() {
                    self.refused_holders = self.refused_holders | suppliers;
                }
            }
            self.attempt = Some(self.start_attempt(offers, holders)?);
        }
    }

    fn start_attempt(&mut self, offers: &Offers, holders: &Holders) -> Option<Attempt> {
        let confirmed_digest = match &mut self.best {
            Some(best) if best.is_confirmed || Some(best.digest) == offers.confirmed_digest => {
                best.is_confirmed = true;
                Some(best.digest)
            }
            _ => offers.confirmed_digest,
        };
        let is_useful = |digest| match &self.best {
            Some(best) if best.is_complete() => Some(digest) == confirmed_digest && !best.is_confirmed,
            _ => true,
        };
        let &(_, digest) = (offers.digests.iter())
            .filter(|&&(holder, digest)| !self.tried_holders.contains(holder) && is_useful(digest))
            .min_by_key(|&&(holder, digest)| {
                (Some(digest) != confirmed_digest, holders.get_total_wait(holder))
            })?;
        let record = match self.best.clone().filter(|best| best.digest == digest) {
            Some(copy) => Record::Complete(copy),
            None => Record::Parts(RecordAssembler::new(digest)),
        };
        Some(Attempt {
            digest,
            is_confirmed: Some(digest) == confirmed_digest,
            record,
            holders: MemberSet::EMPTY,
            parent_headers: BTreeMap::new(),
            answered_indexes: BTreeMap::new(),
            received_bytes: 0,
        })
    }

    /// Keeps the better record, with the batches of both. Returns `None` if the attempt's record is not acceptable.
    fn finish_attempt(
        &mut self,
        attempt: Attempt,
        offers: &Offers,
        holders: &mut Holders,
        epochs: &EpochChain,
    ) -> Option<()> {
        let mut copy = match attempt.record {
            Record::Parts(_) => return Some(()),
            Record::Complete(copy) => copy,
            Record::False => return None,
        };
        copy.is_confirmed |= Some(copy.digest) == offers.confirmed_digest;
        let is_valid = copy.is_valid();
        if is_valid
            && self.best.as_ref().is_none_or(|best| best.digest != copy.digest && copy.supersedes(best))
        {
            if !copy.is_confirmed {
                let parent = attempt
                    .parent_headers
                    .into_values()
                    .find(|parent| parent.compute_digest() == copy.record.header.parent);
                let mut suppliers = attempt.answered_indexes.into_keys();
                (offers.is_certified
                    && match copy.check_lane_starts(parent.as_ref(), epochs) {
                        LaneStarts::Proven => true,
                        LaneStarts::Unproven => suppliers.any(|holder| holders.charge_unproven_block(holder)),
                        LaneStarts::Contradicted => false,
                    })
                .then_some(())?;
            }
            self.best = Some(copy);
        } else if let Some(mut merged) = self.best.clone() {
            merged.merge_batches(copy.iter_batches());
            self.best = Some(merged).filter(BlockCopy::is_valid).or(self.best.take());
        }
        is_valid.then_some(())
    }

    /// Takes the items from `first_index` on. Returns the size of those that the job lacked.
    pub fn accept_items(
        &mut self,
        holder: ReplicaId,
        first_index: u32,
        block: BlockItems,
        epochs: &EpochChain,
    ) -> Result<u64, InvalidItem> {
        let (Some(summary), Some(attempt)) = (&self.summary, &mut self.attempt) else { return Ok(0) };
        // The response may be for an earlier attempt.
        if !attempt.holders.contains(holder)
            || attempt.find_next_index(holder).is_none_or(|index| index < first_index)
        {
            return Ok(0);
        }
        let answered_index = attempt.answered_indexes.insert(holder, u32::MAX).unwrap_or(0);
        if block.record_digest != Some(attempt.digest) || block.items.is_empty() {
            return Ok(0);
        }
        let (previous_bytes, end_index) =
            (attempt.received_bytes, first_index.saturating_add(block.items.len() as u32));
        for (index, item) in (first_index..end_index).zip(block.items) {
            self.is_damaged_at_holder |= item.is_none();
            let Some(encoding) = item else { continue };
            if attempt
                .insert_item(index, encoding, summary, (self.best.as_ref(), &self.salvaged_batches))
                .is_none()
            {
                return if attempt.is_confirmed { Err(InvalidItem) } else { Ok(0) };
            }
        }
        attempt.parent_headers.extend(
            block.parent_header.filter(|header| header.cut.len() <= MAX_LANES).map(|header| (holder, header)),
        );
        attempt.answered_indexes.insert(holder, answered_index.max(end_index));
        if attempt.exceeds_max_bytes(epochs) {
            attempt.record = Record::False;
        }
        Ok(attempt.received_bytes - previous_bytes)
    }

    /// Discards a copy that is incomplete only because its transfer has ended.
    pub fn discard_interrupted_copy(&mut self) {
        if self.stored.is_none() && !self.is_damaged_at_holder {
            self.best
                .take_if(|copy| !copy.is_complete() && !is_bug_planted("pruned_block_is_stored_in_part"));
        }
    }

    /// Returns the items to store, and the size of those that the disk lacks. A stored block that is intact is written again,
    /// which ends its listing as damaged.
    pub fn into_items(self, is_listed_as_damaged: bool) -> (Vec<HistoryItem>, u64) {
        let Self { summary, certificate, proof, stored, best, .. } = self;
        let proof = proof.filter(|_| certificate.is_none());
        let Some(copy) = best else {
            // The certificate of a block that is not stored still proves those below it.
            let create_proof = |(summary, certificate)| {
                Arc::new(BlockProof {
                    summaries: vec![summary],
                    certificate: Arc::unwrap_or_clone(certificate),
                })
            };
            let proof = proof.or(summary.zip(certificate).map(create_proof));
            return (
                proof.map(HistoryItem::Proof).into_iter().chain(summary.map(HistoryItem::Summary)).collect(),
                0,
            );
        };
        let stored_batches: BTreeSet<_> =
            stored.iter().flat_map(BlockCopy::iter_batches).map(|batch| batch.digest).collect();
        let batches: Vec<_> =
            copy.iter_batches().filter(|batch| !stored_batches.contains(&batch.digest)).cloned().collect();
        let is_record_new = stored
            .is_none_or(|stored| (stored.digest, stored.is_confirmed) != (copy.digest, copy.is_confirmed));
        let new_bytes = u64::from(is_record_new) * copy.record_bytes
            + batches.iter().map(|batch| batch.encoding.len() as u64).sum::<u64>();
        if new_bytes == 0 && !(is_listed_as_damaged && copy.is_complete()) {
            return (Vec::new(), 0);
        }
        let record = FinalBlock { certificate, ..Arc::unwrap_or_clone(copy.record) };
        let record = Arc::new(if copy.is_confirmed { record } else { record.to_unconfirmed() });
        (
            proof
                .map(HistoryItem::Proof)
                .into_iter()
                .chain(HistoryItem::list_block_items(record, batches))
                .collect(),
            new_bytes,
        )
    }
}
