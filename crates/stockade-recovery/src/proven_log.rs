//! The union of several logs: each block whose summary an anchor proves, from the source with its most complete copy.
//!
//! An anchor is a summary that retired keys cannot have forged: the head that the caller has verified, a closing block,
//! or a block whose certificate needs no retired key. Each proven summary proves its parent, also across sources.
//! Invariant: a returned record matches a proven summary, and each of its batches and its certificate is verified. A
//! source can therefore withhold its own blocks, but cannot hide or replace those of another source.
//! Memory: the height ranges of each source, and one copy of a block per source.

use std::{collections::BTreeMap, sync::Arc};

use stockade_storage::Reader;
use stockade_types::{
    BlockProof, Certificate, DeliverySummary, Digest, EpochChain, FinalBlock, HeightRanges, is_bug_planted,
};

use crate::{
    Backup, RecoveryError,
    backup::read_intact_batches,
    block_check::{WholeBlock, check_block, rank_damage},
};

/// A log that supplies blocks.
#[derive(Clone, Copy)]
pub(crate) enum LogSource<'a> {
    Backup(&'a Backup),
    /// A member's own data directory, whose end the caller has compared with the log that continues.
    Disk(&'a Reader),
}

impl<'a> LogSource<'a> {
    pub fn get_reader(self) -> &'a Reader {
        match self {
            Self::Backup(backup) => &backup.reader,
            Self::Disk(reader) => reader,
        }
    }

    fn read_record(self, height: u64) -> Option<Arc<FinalBlock>> {
        let result = match self {
            Self::Backup(backup) => backup.read_unproven_block(height),
            Self::Disk(reader) => reader.read_block(height),
        };
        result.ok().filter(|block| block.summary.height == height)
    }

    /// Returns the record at `height` with its intact batches, unless a part of them is false.
    fn read_checked_copy(self, height: u64, epochs: &EpochChain) -> Option<WholeBlock> {
        let (copy, reader) = match self {
            Self::Backup(backup) if backup.has_verified_block(height) => {
                return backup.read_intact_parts(height).ok();
            }
            Self::Backup(backup) => {
                let is_stored = !backup.rebuilt_blocks.contains_key(&height);
                (backup.read_unproven_parts(height).ok()?, is_stored.then_some(&backup.reader))
            }
            Self::Disk(reader) => {
                let block = reader.read_block(height).ok()?;
                ((block.clone(), read_intact_batches(reader, &block)), Some(reader))
            }
        };
        if !is_bug_planted("merge_takes_unchecked_block") {
            check_block(reader, &copy, &BTreeMap::new(), epochs.get_group_id()).ok()?;
        }
        let has_valid_certificate = match &copy.0.certificate {
            Some(certificate) => is_certificate_valid(&copy.0, certificate, epochs),
            None => copy.0.next_epoch.is_none(),
        };
        has_valid_certificate.then_some(copy)
    }

    /// Returns the unverified proof of `block`, which is a record of this source: its own certificate, or a later one if the
    /// source lacks the next record. Otherwise the next record proves it.
    fn read_proof(self, block: &FinalBlock) -> Option<BlockProof> {
        let height = block.summary.height;
        match block.certificate.as_deref().cloned() {
            Some(certificate) => Some(BlockProof { summaries: vec![block.summary], certificate }),
            None if self.read_record(height + 1).is_some() => None,
            None => self
                .get_reader()
                .read_block_proof(height)
                .ok()
                .filter(|proof| proof.summaries[0] == block.summary),
        }
    }

    /// Returns the height of the first closing block of this source that `epochs` have replaced. Its later certificates
    /// can be valid in `epochs`, because a recovery in an epoch of format version 1 kept the signing id.
    fn find_abandoned_height(self, epochs: &EpochChain) -> Option<u64> {
        let Self::Backup(backup) = self else { return None };
        let mut pairs = backup.stored_proofs.iter().zip(epochs.get_proofs());
        let (own, _) = pairs.find(|(own, kept)| {
            own.epoch.number == kept.epoch.number && own.closing_header != kept.closing_header
        })?;
        Some(own.closing_header.height)
    }
}

fn is_certificate_valid(block: &FinalBlock, certificate: &Certificate, epochs: &EpochChain) -> bool {
    BlockProof { summaries: vec![block.summary], certificate: certificate.clone() }.verify(epochs).is_ok()
}

/// The digest that the summary at some height is proven to have.
#[derive(Clone, Copy)]
struct ProvenDigest {
    digest: Digest,
    /// `false` if the proof rests on retired keys.
    is_anchored: bool,
}

struct ProvenSource<'a> {
    log: LogSource<'a>,
    /// See [`LogSource::find_abandoned_height`].
    abandoned_height: Option<u64>,
    /// The heights at which the source has a record with the proven summary.
    proven_heights: HeightRanges,
}

pub(crate) struct ProvenLog<'a> {
    sources: Vec<ProvenSource<'a>>,
    epochs: &'a EpochChain,
    /// The heights that only a certificate with retired keys proves.
    unanchored_heights: HeightRanges,
}

impl<'a> ProvenLog<'a> {
    /// Reads every record of `logs`. `head` is the height and the summary digest of a block that the caller has verified.
    /// Of two equally complete copies of a block, that of the earlier log is used.
    pub fn new(
        logs: impl IntoIterator<Item = LogSource<'a>>,
        epochs: &'a EpochChain,
        head: Option<(u64, Digest)>,
    ) -> Result<Self, RecoveryError> {
        let create_source = |log: LogSource<'a>| ProvenSource {
            log,
            abandoned_height: log.find_abandoned_height(epochs),
            proven_heights: HeightRanges::default(),
        };
        let sources = logs.into_iter().map(create_source).collect();
        let mut log = Self { sources, epochs, unanchored_heights: HeightRanges::default() };
        let mut held_heights = log.list_sources().fold(HeightRanges::default(), |heights, source| {
            heights.compute_union(&source.get_reader().get_held_ranges())
        });
        let (mut next_height, mut parent) = (held_heights.get_last_height(), None);
        while let Some(height) = next_height {
            let head_digest =
                head.filter(|&(head_height, _)| head_height == height).map(|(_, digest)| digest);
            parent = log.prove_height(height, head_digest, parent)?;
            // Summary copies can lead across a gap.
            next_height = if parent.is_some() {
                held_heights.get_first_height().filter(|&first| first < height).map(|_| height - 1)
            } else {
                held_heights.remove_range(height..=u64::MAX);
                held_heights.get_last_height()
            };
        }
        Ok(log)
    }

    /// Records which sources have the proven summary at `height`, and returns the digest of its parent.
    /// `inherited` comes from the summary at the next height.
    fn prove_height(
        &mut self,
        height: u64,
        head_digest: Option<Digest>,
        inherited: Option<ProvenDigest>,
    ) -> Result<Option<ProvenDigest>, RecoveryError> {
        let records = Vec::from_iter(self.sources.iter().map(|source| source.log.read_record(height)));
        let proofs = self.epochs.get_proofs();
        let closing_index = proofs.binary_search_by_key(&height, |proof| proof.closing_header.height);
        let anchor = head_digest.or(closing_index.ok().map(|index| proofs[index].certificate.summary));
        let mut proven = anchor.map(|digest| ProvenDigest { digest, is_anchored: true }).or(inherited);
        for (source, record) in self.sources.iter().zip(&records) {
            if let Some(block) = record
                && source.abandoned_height.is_none_or(|abandoned_height| height < abandoned_height)
            {
                proven = self.apply_certificate(source.log, block, proven)?;
            }
        }
        let Some(ProvenDigest { digest, is_anchored }) = proven else { return Ok(None) };
        if inherited.is_some_and(|inherited| !inherited.is_anchored && inherited.digest != digest) {
            self.discard_forged_range(height + 1);
        }
        let mut previous = None;
        for (source, record) in self.sources.iter_mut().zip(&records) {
            if let Some(block) = record.as_ref().filter(|block| block.summary.compute_digest() == digest) {
                source.proven_heights.insert_range(height..=height);
                previous = Some(block.summary.previous);
            }
        }
        if !is_anchored {
            self.unanchored_heights.insert_range(height..=height);
        }
        let previous = previous.or_else(|| Some(self.read_summary_copy(height, digest)?.previous));
        Ok(previous.map(|digest| ProvenDigest { digest, is_anchored }))
    }

    /// Returns the stronger of `proven` and what the proof of `block` shows. Fails if both are anchored and differ, which
    /// takes more than `f` faulty members.
    fn apply_certificate(
        &self,
        source: LogSource,
        block: &FinalBlock,
        proven: Option<ProvenDigest>,
    ) -> Result<Option<ProvenDigest>, RecoveryError> {
        let digest = block.summary.compute_digest();
        if proven.is_some_and(|proven| proven.is_anchored && proven.digest == digest) {
            return Ok(proven);
        }
        let Some(proof) = source.read_proof(block) else { return Ok(proven) };
        let is_anchored = is_bug_planted("retired_keys_anchor_backup")
            || !(self.epochs.rests_on_retired_keys(&proof.certificate)
                || self.epochs.needs_retired_keys(&proof.certificate));
        if (proven.is_some() && !is_anchored) || proof.verify(self.epochs).is_err() {
            return Ok(proven);
        }
        match source {
            _ if proven.is_none_or(|proven| !proven.is_anchored) => {
                Ok(Some(ProvenDigest { digest, is_anchored }))
            }
            LogSource::Backup(backup) => Err(RecoveryError::ConflictingBlock {
                directory: backup.directory.clone(),
                height: block.summary.height,
            }),
            LogSource::Disk(_) => Ok(proven),
        }
    }

    fn read_summary_copy(&self, height: u64, digest: Digest) -> Option<DeliverySummary> {
        let mut copies =
            self.list_sources().filter_map(|source| source.get_reader().read_unverified_summary(height));
        copies.find(|summary| summary.compute_digest() == digest)
    }

    /// Returns the summaries of the gaps of `heights` that lead to a proven record above them, from the highest down.
    pub fn iter_gap_summaries(&self, heights: &HeightRanges) -> impl Iterator<Item = DeliverySummary> {
        let ranges = Vec::from_iter(heights.iter_ranges().rev());
        (1..ranges.len()).flat_map(move |index| {
            let (upper_range, gap_start) = (ranges[index - 1].clone(), ranges[index].end() + 1);
            let gap = gap_start..*upper_range.start();
            let record = upper_range.into_iter().find_map(|height| self.read_block(height));
            let read_parent = move |child: &DeliverySummary| {
                self.read_summary_copy((child.height > gap_start).then(|| child.height - 1)?, child.previous)
            };
            std::iter::successors(record.map(|(block, _)| block.summary), read_parent)
                .filter(move |summary| gap.contains(&summary.height))
        })
    }

    /// Returns the height after the newest block below `end_height` that is older than `retention_s` at `now_ms`, or else 1.
    pub fn find_first_unexpired_height(&self, end_height: u64, now_ms: u64, retention_s: u64) -> u64 {
        let (expiry_ms, mut heights) =
            (now_ms.saturating_sub(retention_s.saturating_mul(1_000)), self.list_proven_heights());
        heights.remove_range(end_height..=u64::MAX);
        let is_expired = |&height: &u64| {
            self.read_block(height).is_some_and(|(block, _)| block.summary.timestamp_ms < expiry_ms)
        };
        heights.iter_ranges().flatten().rfind(is_expired).unwrap_or(0) + 1
    }

    /// Forgets the unanchored range that contains `height`, since it does not descend from the anchor below it.
    fn discard_forged_range(&mut self, height: u64) {
        let Some(heights) = self.unanchored_heights.find_range(height) else { return };
        self.sources.iter_mut().for_each(|source| source.proven_heights.remove_range(heights.clone()));
        self.unanchored_heights.remove_range(heights);
    }

    pub fn list_sources(&self) -> impl Iterator<Item = LogSource<'a>> {
        self.sources.iter().map(|source| source.log)
    }

    /// Returns the heights at which the source at `index` has a record with the proven summary.
    pub fn get_source_heights(&self, index: usize) -> &HeightRanges {
        &self.sources[index].proven_heights
    }

    /// Returns the heights at which any source has such a record.
    pub fn list_proven_heights(&self) -> HeightRanges {
        self.sources.iter().flat_map(|source| source.proven_heights.iter_ranges()).collect()
    }

    /// Returns the heights of the records that only a certificate with retired keys proves.
    pub fn list_unanchored_heights(&self) -> HeightRanges {
        self.unanchored_heights.compute_intersection(&self.list_proven_heights())
    }

    /// Returns the heights that a source with a proven record holds, intact or damaged, without its abandoned end.
    pub fn list_held_heights(&self) -> HeightRanges {
        let list_source_heights = |source: &ProvenSource| {
            let mut heights = source.log.get_reader().get_held_ranges();
            let proven_height = source.proven_heights.get_last_height()?;
            let newest =
                (heights.iter_ranges().flatten().rev()).find_map(|height| source.log.read_record(height))?;
            if source.abandoned_height.is_some() || self.epochs.check_header(&newest.header).is_err() {
                heights.remove_range(proven_height.saturating_add(1)..=u64::MAX);
            }
            Some(heights)
        };
        (self.sources.iter().filter_map(list_source_heights))
            .fold(HeightRanges::default(), |union, heights| union.compute_union(&heights))
    }

    /// Returns the first whole and confirmed copy, or else the most complete record with the intact batches of every copy.
    /// It has a certificate if any source has one.
    pub fn read_block(&self, height: u64) -> Option<WholeBlock> {
        self.read_block_with_source(height).map(|(_, copy)| copy)
    }

    /// Like [`Self::read_block`], and also returns the source of the record.
    pub fn read_block_with_source(&self, height: u64) -> Option<(LogSource<'a>, WholeBlock)> {
        let holders = self.sources.iter().filter(|source| source.proven_heights.contains_height(height));
        let mut copies = Vec::new();
        for source in holders.clone() {
            let Some(copy) = source.log.read_checked_copy(height, self.epochs) else { continue };
            let is_best = rank_damage(Some(&copy)) == 0 && !copy.0.is_unconfirmed();
            copies.push((source.log, copy));
            if is_best {
                break;
            }
        }
        let batches = copies.iter().flat_map(|(_, (_, batches))| batches);
        let batches_by_tip: BTreeMap<_, _> = batches.map(|batch| (batch.to_tip(), batch)).collect();
        let complete_copy = |(source, own): &(LogSource<'a>, WholeBlock)| {
            let batches = own.0.batches.iter().filter_map(|tip| batches_by_tip.get(tip).copied().cloned());
            let copy = (own.0.clone(), Vec::from_iter(batches));
            let is_improved = copy.1.len() > own.1.len()
                && check_block(None, &copy, &BTreeMap::new(), self.epochs.get_group_id()).is_ok();
            (*source, if is_improved { copy } else { own.clone() })
        };
        let (source, (mut block, batches)) = (copies.iter().map(complete_copy))
            .min_by_key(|(_, copy)| (rank_damage(Some(copy)), copy.0.is_unconfirmed()))?;
        if block.certificate.is_none() {
            let mut certificates =
                holders.filter_map(|source| source.log.read_record(height)?.certificate.clone());
            if let Some(certificate) =
                certificates.find(|certificate| is_certificate_valid(&block, certificate, self.epochs))
            {
                Arc::make_mut(&mut block).certificate = Some(certificate);
            }
        }
        Some((source, (block, batches)))
    }

    /// Returns a proof of the block at `height` if that has no certificate, and no source has the next record. It is how a
    /// replica proves the end of an unfinished replay.
    pub fn read_end_proof(&self, height: u64) -> Option<BlockProof> {
        let is_holder = |source: &ProvenSource, height| source.proven_heights.contains_height(height);
        if self.sources.iter().any(|source| is_holder(source, height + 1))
            || self.read_block(height)?.0.certificate.is_some()
        {
            return None;
        }
        let holders = self.sources.iter().filter(|source| is_holder(source, height));
        let mut proofs =
            holders.filter_map(|source| source.log.read_proof(&*source.log.read_record(height)?));
        proofs.find(|proof| proof.verify(self.epochs).is_ok())
    }

    /// Returns the results of [`Self::read_end_proof`] for `heights`.
    pub fn list_end_proofs(&self, heights: &HeightRanges) -> Vec<BlockProof> {
        let ranges = self.list_proven_heights().compute_intersection(heights);
        ranges.iter_ranges().filter_map(|heights| self.read_end_proof(*heights.end())).collect()
    }

    /// Returns whether the block at `height` has a certificate or an end proof.
    pub fn is_certified(&self, height: u64) -> bool {
        self.read_block(height).is_some_and(|(block, _)| block.certificate.is_some())
            || self.read_end_proof(height).is_some()
    }

    /// Fails if a read of a source has failed, which would otherwise pass for damage.
    /// A disk's bad sector is damage, and [`crate::locked_disk::LockedDisk`] has reported it.
    pub fn check_reads(&self) -> Result<(), RecoveryError> {
        self.list_sources().try_for_each(|source| match source {
            LogSource::Backup(backup) => Ok(backup.reader.check_reads()?),
            LogSource::Disk(_) => Ok(()),
        })
    }
}

/// Returns the height of the newest certified block that `log` reaches from `start_height` without a missing record.
pub(crate) fn find_last_height(log: &ProvenLog, start_height: u64) -> u64 {
    let end_height =
        (start_height + 1..).find(|&height| log.read_block(height).is_none()).unwrap_or(u64::MAX);
    (start_height + 1..end_height).rfind(|&height| log.is_certified(height)).unwrap_or(start_height)
}
