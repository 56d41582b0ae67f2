//! Fetches and verifies replacements for damaged blocks of the stored history.
//!
//! Invariants:
//! - A replacement's summary is proven by a certificate or by the stored successor. The summary proves the header
//!   and the message ids, and the header's cut proves the batches.
//! - No digest covers where a lane's range starts, or which of two copies of a message was delivered. `f + 1`
//!   members must therefore return the same record, which fixes locations, expiries, records and the batch list.
//!
//! Memory: [`MAX_JOBS`] final blocks, and [`MAX_FETCHED_BYTES`] of batches or those of one larger block.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    Batch, Certificate, Digest, Epoch, EpochChain, FinalBlock, HistoryRequest, Instant, LaneTip,
    MAX_BATCH_BODY_BYTES, MemberSet, MerkleTree, ReceiptError, ReplicaId,
};

use super::{
    encoding::{DAMAGED_ENTRY_BODY, MAX_CHUNK_BYTES, split_batch, split_entry_prefix},
    record_parts::{RecordAssembler, compute_record_digest, decode_final_block, decode_part},
};
use crate::tuning::repair::{EXPECTED_RECORD_BYTES, JOB_TIMEOUT, MAX_FETCHED_BYTES, MAX_JOBS};

/// A final height whose record or batches cannot be read, or whose record a single holder has repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedBlock {
    pub height: u64,
    /// `summary.previous` of the stored block at `height + 1`, if that block is readable.
    pub summary_digest: Option<Digest>,
    pub is_record_readable: bool,
    /// Whether the batches are readable too, so that the record only awaits the confirmation of `f + 1` members.
    pub is_readable: bool,
}

/// A verified copy of a damaged block.
#[derive(Clone, Debug)]
pub struct RepairedBlock {
    pub block: Arc<FinalBlock>,
    /// Parallel to `block.batches`. A retained block lacks those that the members have lost.
    pub batches: Vec<Arc<Batch>>,
}

#[derive(Debug, Default)]
pub(super) struct Job {
    progressed_at: Instant,
    summary_digest: Option<Digest>,
    certificate: Option<Arc<Certificate>>,
    /// Certificates of a closed epoch, whose keys may have leaked. Each counts once `f + 1` members return its summary.
    closed_epoch_certificates: BTreeMap<ReplicaId, Arc<Certificate>>,
    /// The digest of each member's record, without its certificate, and of the summary that it came with.
    record_digests: BTreeMap<ReplicaId, (Digest, Digest)>,
    /// Set while the parts of a record whose digest `f + 1` members returned are being fetched.
    assembler: Option<RecordAssembler>,
    /// The record that `f + 1` members returned.
    block: Option<FinalBlock>,
    /// The verified batches, by index in the cut.
    entries: BTreeMap<u16, Vec<Arc<Batch>>>,
    /// The peers that have stated that their copy of an entry is damaged.
    damaged_holders: MemberSet,
}

#[derive(Debug, Default)]
pub struct BlockRepair {
    /// Summary digests by height. Storage bounds the count.
    damaged_blocks: BTreeMap<u64, Option<Digest>>,
    jobs: BTreeMap<u64, Job>,
    /// Jobs start in descending order, because a block proves its parent. The next one is below this height.
    started_height: u64,
    /// Whether a damaged block waits for [`MAX_JOBS`] or [`MAX_FETCHED_BYTES`].
    has_waiting_block: bool,
}

fn get_entry_tips(block: &FinalBlock, entry_index: u16) -> impl Iterator<Item = &LaneTip> {
    let lane = block.header.cut.get(usize::from(entry_index)).map(|tip| tip.lane);
    block.batches.iter().filter(move |tip| Some(tip.lane) == lane)
}

/// Returns an upper bound on the size of an entry's first batch plus the charges of the others.
fn estimate_entry_bytes(block: &FinalBlock, entry_index: u16) -> u64 {
    let mut offsets = get_entry_tips(block, entry_index).map(|tip| tip.offset);
    let first_offset = offsets.next().unwrap_or(0);
    offsets.last().unwrap_or(0).saturating_sub(first_offset) + first_offset.min(MAX_BATCH_BODY_BYTES as u64)
}

fn is_header_consistent(FinalBlock { header, summary, certificate, .. }: &FinalBlock, height: u64) -> bool {
    (header.height, summary.height, summary.block) == (height, height, header.compute_digest())
        && (header.next_epoch.is_none() || certificate.is_some())
}

/// Checks everything else in `block` that its summary determines.
pub(super) fn is_consistent(block: &FinalBlock) -> bool {
    let FinalBlock { header, summary, .. } = block;
    let ids = block.messages.iter().map(|message| message.id).collect();
    let last_tips = block.batches.chunk_by(|left, right| left.lane == right.lane).filter_map(<[_]>::last);
    (summary.message_count as usize, summary.root)
        == (block.messages.len(), MerkleTree::from_leaves(ids).get_root())
        && last_tips.eq(&header.cut)
        && header.next_epoch == block.next_epoch.as_ref().map(Epoch::compute_digest)
}

fn create_spec(fallback: MemberSet, expected_bytes: u64) -> FetchSpec {
    FetchSpec { holders: MemberSet::EMPTY, fallback, urgency: Urgency::Background, expected_bytes }
}

impl Job {
    /// Returns the record that `f + 1` members returned.
    pub fn get_record(&self) -> Option<&FinalBlock> {
        self.block.as_ref()
    }

    /// Returns the next request for a record that is not yet complete.
    pub fn get_record_need(&self, height: u64, peers: MemberSet) -> (HistoryRequest, FetchSpec) {
        if let Some(assembler) = &self.assembler {
            let request = HistoryRequest::RecordPart { height, part_index: assembler.get_part_count() };
            return (request, create_spec(peers, MAX_CHUNK_BYTES));
        }
        let unasked = peers - self.record_digests.keys().copied().collect();
        (HistoryRequest::FinalBlock { height }, create_spec(unasked, EXPECTED_RECORD_BYTES))
    }

    pub fn accept_record(
        &mut self,
        epochs: &EpochChain,
        peer: ReplicaId,
        height: u64,
        body: &[u8],
    ) -> Outcome {
        let response = decode_final_block(body).filter(|(block, stated_digest)| {
            is_header_consistent(block, height) && (stated_digest.is_some() || is_consistent(block))
        });
        // Blamable: a correct member serves a record that it computed or verified, and whose checksum it has checked.
        let Some((mut block, stated_digest)) = response else { return Outcome::Invalid };
        let summary_digest = block.summary.compute_digest();
        // Blamable: the expected digest is proven, and a height has one final summary.
        if self.summary_digest.is_some_and(|expected| expected != summary_digest) {
            return Outcome::Invalid;
        }
        let digest = stated_digest.unwrap_or_else(|| compute_record_digest(&block));
        let membership = epochs.get_newest();
        if let Some(certificate) = block.certificate.take().filter(|_| self.certificate.is_none()) {
            // Blamable, like a failed verification in a known epoch: a correct member stores a certificate only with
            // its block, and only after it has verified the signatures.
            if (certificate.summary, certificate.block.digest) != (summary_digest, block.summary.block) {
                return Outcome::Invalid;
            }
            match epochs.verify_certificate(&certificate) {
                Ok(()) if certificate.block.epoch < membership.epoch.number => {
                    self.closed_epoch_certificates.insert(peer, certificate);
                }
                Ok(()) => (self.summary_digest, self.certificate) = (Some(summary_digest), Some(certificate)),
                Err(ReceiptError::UnknownEpoch { .. }) => return Outcome::Missing,
                Err(_) => return Outcome::Invalid,
            }
        }
        self.record_digests.insert(peer, (digest, summary_digest));
        let agreeing = (self.record_digests.iter()).filter(|&(&member, &other)| {
            other == (digest, summary_digest) && membership.members.contains(member)
        });
        if self.block.is_none() && agreeing.count() >= membership.thresholds.one_honest {
            if let Some(certificate) = self
                .closed_epoch_certificates
                .values()
                .find(|certificate| certificate.summary == summary_digest)
            {
                (self.summary_digest, self.certificate) = (Some(summary_digest), Some(certificate.clone()));
            }
            match stated_digest {
                Some(digest) => _ = self.assembler.get_or_insert_with(|| RecordAssembler::new(digest)),
                None => self.block = Some(block),
            }
        }
        Outcome::Delivered
    }

    pub fn accept_part(&mut self, part_index: u32, body: &[u8]) -> Outcome {
        let is_next = |assembler: &&mut RecordAssembler| {
            self.block.is_none() && assembler.get_part_count() == part_index
        };
        let Some(assembler) = self.assembler.as_mut().filter(is_next) else { return Outcome::Missing };
        let Ok(block) = assembler.append_part(body) else {
            // A correct member can have restored another record from a backup. Only a malformed part is blamable.
            return if decode_part(body).is_ok() { Outcome::Missing } else { Outcome::Invalid };
        };
        self.block = block;
        Outcome::Delivered
    }

    fn accept_entry(&mut self, entry_index: u16, mut body: Bytes) -> Option<()> {
        let block = self.block.as_ref()?;
        let expected_prefix =
            ((block.header.height, entry_index), get_entry_tips(block, entry_index).count() as u32);
        split_entry_prefix(&mut body).filter(|&prefix| prefix == expected_prefix)?;
        let decode_next = |tip: &LaneTip| {
            let batch = Batch::decode(block.header.group_id, split_batch(&mut body)?).ok()?;
            (batch.to_tip() == *tip).then(|| Arc::new(batch))
        };
        let batches = get_entry_tips(block, entry_index).map(decode_next).collect::<Option<_>>()?;
        body.is_empty().then(|| _ = self.entries.insert(entry_index, batches))
    }

    /// A job that lacks batches gets one more [`JOB_TIMEOUT`] per missing [`MAX_CHUNK_BYTES`], and ends only if
    /// `has_waiting_block`. Its responses may be in transit, and cannot be verified without its record.
    fn has_timed_out(&self, now: Instant, has_waiting_block: bool) -> bool {
        let timeout_count = (now - self.progressed_at).div_duration_f64(JOB_TIMEOUT) as u64;
        let Some(block) = self.block.as_ref().filter(|block| self.entries.len() < block.header.cut.len())
        else {
            return timeout_count > 0;
        };
        let missing_sizes = (0..block.header.cut.len() as u16)
            .filter(|entry_index| !self.entries.contains_key(entry_index))
            .map(|entry_index| estimate_entry_bytes(block, entry_index));
        has_waiting_block && timeout_count > missing_sizes.sum::<u64>() / MAX_CHUNK_BYTES
    }

    fn is_complete(&self) -> bool {
        self.block.as_ref().is_some_and(|block| {
            self.entries.len() == block.header.cut.len()
                && self.summary_digest == Some(block.summary.compute_digest())
        })
    }
}

impl BlockRepair {
    /// Replaces the list of damaged blocks.
    pub fn set_damaged_blocks(&mut self, blocks: &[DamagedBlock]) {
        self.damaged_blocks = blocks.iter().map(|block| (block.height, block.summary_digest)).collect();
        self.jobs.retain(|height, job| {
            let summary_digest = self.damaged_blocks.get(height);
            job.summary_digest = job.summary_digest.or(summary_digest.copied().flatten());
            summary_digest.is_some()
        });
    }

    /// A member's successor does not vouch for the records that the member returned.
    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.jobs.values_mut().for_each(|job| _ = job.record_digests.remove(&peer));
    }

    /// Returns the requests that should be in flight. No peer has advertised an old block, so all are fallbacks.
    pub fn get_needs(&mut self, now: Instant, peers: MemberSet) -> Vec<(HistoryRequest, FetchSpec)> {
        self.jobs.retain(|_, job| !job.has_timed_out(now, self.has_waiting_block));
        self.has_waiting_block = self.damaged_blocks.len() > MAX_JOBS;
        let (lower, upper) = (
            self.damaged_blocks.range(..self.started_height),
            self.damaged_blocks.range(self.started_height..),
        );
        for (&height, &summary_digest) in lower.rev().chain(upper.rev()) {
            if self.jobs.len() >= MAX_JOBS {
                break;
            }
            self.jobs.entry(height).or_insert_with(|| {
                self.started_height = height;
                Job { progressed_at: now, summary_digest, ..Job::default() }
            });
        }
        let (mut needs, mut fetched_bytes) = (Vec::new(), 0);
        // Jobs that already hold batches come first, so that all held batches count toward the bound. Of the others,
        // those with the most damaged holders come last, so that lost blocks do not use up the bound.
        let mut jobs: Vec<_> = self.jobs.iter().rev().collect();
        jobs.sort_by_key(|(_, job)| job.entries.is_empty().then_some(job.damaged_holders.len()));
        for (&height, job) in jobs {
            let Some(block) = &job.block else {
                needs.push(job.get_record_need(height, peers));
                continue;
            };
            if fetched_bytes >= MAX_FETCHED_BYTES {
                self.has_waiting_block = true;
                continue;
            }
            // One request per entry, so that holders with different damage complement each other.
            for first_entry in 0..block.header.cut.len() as u16 {
                let entry_bytes = estimate_entry_bytes(block, first_entry);
                fetched_bytes += entry_bytes;
                if !job.entries.contains_key(&first_entry) {
                    let request = HistoryRequest::Batches { height, first_entry, entry_count: 1 };
                    needs.push((request, create_spec(peers, entry_bytes)));
                }
            }
        }
        needs
    }

    /// Verifies the body of a response. Returns `None` if `request` belongs to no repair.
    pub fn handle_response(
        &mut self,
        now: Instant,
        epochs: &EpochChain,
        peer: ReplicaId,
        request: HistoryRequest,
        body: &Bytes,
    ) -> Option<Outcome> {
        let (job, outcome) = match request {
            HistoryRequest::FinalBlock { height } => {
                let job = self.jobs.get_mut(&height)?;
                let outcome = job.accept_record(epochs, peer, height, body);
                (job, outcome)
            }
            HistoryRequest::RecordPart { height, part_index } => {
                let job = self.jobs.get_mut(&height)?;
                let outcome = job.accept_part(part_index, body);
                (job, outcome)
            }
            HistoryRequest::Batches { height, first_entry, entry_count: 1 } => {
                let job = self.jobs.get_mut(&height).filter(|job| job.block.is_some())?;
                // The sender's record may be unconfirmed, and start the lane's range elsewhere.
                let expected_count = get_entry_tips(job.block.as_ref()?, first_entry).count() as u32;
                if body == DAMAGED_ENTRY_BODY {
                    job.damaged_holders.insert(peer);
                    return Some(Outcome::Missing);
                }
                if split_entry_prefix(&mut body.clone()).is_some_and(|(_, count)| count != expected_count) {
                    return Some(Outcome::Missing);
                }
                let outcome = job.accept_entry(first_entry, body.clone());
                // Blamable: every correct member stores the agreed record's batches, and serves whole entries only.
                (job, outcome.map_or(Outcome::Invalid, |()| Outcome::Delivered))
            }
            _ => return None,
        };
        if outcome == Outcome::Delivered {
            job.progressed_at = now;
        }
        Some(outcome)
    }

    /// Returns a completely verified block, and forgets its damage.
    pub fn poll_block(&mut self) -> Option<RepairedBlock> {
        let (height, job) = self.jobs.extract_if(.., |_, job| job.is_complete()).next()?;
        let block = FinalBlock { certificate: job.certificate, ..job.block? };
        self.damaged_blocks.remove(&height);
        if let Some(parent) = self.jobs.get_mut(&height.saturating_sub(1)) {
            parent.summary_digest = Some(block.summary.previous);
        }
        Some(RepairedBlock { block: Arc::new(block), batches: job.entries.into_values().flatten().collect() })
    }
}
