//! Copies results, their certificates and the kept roots between data directories, for backups.
//!
//! Invariants:
//! - The target's results do not change, and the source is only read, so its replica may run.
//! - Results that the source's group contradicts are suspended in the target, since the source may withdraw them later.
//! - The report names each result of the selected heights that the source has and the target does not get.
//!
//! Memory: the entries of one segment, or the certificates of one file, and the ranges of the report.

use std::{fs::File, io, path::Path};

use serde::Serialize;
use stockade_types::{EpochChain, HeightRanges, is_bug_planted};

use crate::{
    RESULT_DIRECTORY, ResultLog, ResultLoss, ResultStore,
    buffer::copy_range,
    certificates::CertificateStore,
    inspection::{BodyDamage, ProofCheck, inspect_results, visit_segments},
    records::IntactRecords,
    roots::RootStore,
    segment::StoredBlock,
    withdrawal::Withdrawals,
};

pub(crate) const SEGMENT_BYTES: u64 = 64 << 20;

/// The messages whose intact results a copy has omitted, by cause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResultOmissions {
    /// The source has no certificate of them.
    pub unproven_indexes: HeightRanges,
    /// Their certificates rest on retired keys.
    pub retired_key_indexes: HeightRanges,
    /// The target's log lacks their blocks, cannot read them, or has others at their heights.
    pub unheld_indexes: HeightRanges,
    /// Heights, not indexes: the windows of pruned results whose kept statements neither a signature nor the log covers.
    pub root_heights: HeightRanges,
}

/// The log of the data directory that a restore fills.
#[derive(Clone, Copy)]
pub struct TargetLog<'a> {
    /// It may also have blocks that the directory omits.
    pub blocks: &'a dyn ResultLog,
    /// The heights whose results the directory keeps.
    pub heights: &'a HeightRanges,
    /// Of the other results, it keeps the roots from this height on, and below that the statements of their windows.
    pub first_root_height: u64,
    pub epochs: &'a EpochChain,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResultCopyReport {
    pub copied_block_count: u64,
    /// What is damaged or false in the source. The target may have it from elsewhere.
    pub loss: ResultLoss,
    pub omissions: ResultOmissions,
}

pub(crate) fn create_body_writer(block: StoredBlock) -> impl FnOnce(&File, u64) -> io::Result<()> {
    move |file, offset| {
        copy_range(&block.segment.file, block.entry.body_offset, block.entry.get_body_bytes(), file, offset)
    }
}

struct ResultCopy<'a> {
    target: ResultStore,
    max_height: u64,
    log: Option<TargetLog<'a>>,
    /// By the source.
    withdrawn_heights: HeightRanges,
    damage: BodyDamage,
    proofs: ProofCheck,
    report: ResultCopyReport,
}

/// Durably adds the source's results up to `max_height` that the target lacks or has damaged. The target's replica must
/// not run. A source without results changes nothing, and an interrupted call can be repeated.
pub fn copy_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    max_height: u64,
) -> io::Result<ResultCopyReport> {
    copy_all_results(source_data_directory, target_data_directory, max_height, None)
}

/// Like [`copy_results`], for a source that is trusted but may be of an abandoned history: it omits the results of blocks
/// that `log` contradicts, and the certificates that its epochs do not verify.
pub fn copy_trusted_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    log: TargetLog,
) -> io::Result<ResultCopyReport> {
    let max_height = log.heights.get_last_height().unwrap_or(0);
    copy_all_results(source_data_directory, target_data_directory, max_height, Some(log))
}

fn copy_all_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    max_height: u64,
    log: Option<TargetLog>,
) -> io::Result<ResultCopyReport> {
    let source = source_data_directory.join(RESULT_DIRECTORY);
    let mut withdrawals = Withdrawals::read_from(&source)?;
    withdrawals.suspend_contradicted_heights(source_data_directory)?;
    let mut copy = ResultCopy {
        target: ResultStore::open(target_data_directory, SEGMENT_BYTES)?,
        max_height,
        log,
        withdrawn_heights: withdrawals.compute_union(),
        damage: BodyDamage::default(),
        proofs: ProofCheck::open(&source)?,
        report: ResultCopyReport::default(),
    };
    // Elsewhere, the target can have right results, or get them from its peers.
    let appended_heights =
        HeightRanges::from(copy.target.find_highest_height()?.saturating_add(1)..=max_height);
    copy.target.withdraw_heights(&withdrawals.permanent.compute_intersection(&appended_heights))?;
    copy.target.suspend_heights(&withdrawals.suspended.compute_intersection(&appended_heights))?;
    let entry_loss = visit_segments(&source, |blocks| copy.copy_blocks(blocks))?;
    copy.target.sync_results()?;
    let (certificates, mut loss) = (CertificateStore::open(&source)?, ResultLoss::default());
    let mut has_damaged_certificates = false;
    for heights in certificates.list_spans().into_iter().filter(|heights| *heights.start() <= max_height) {
        let IntactRecords { mut records, is_damaged } = certificates.read_records(&heights)?;
        has_damaged_certificates |= is_damaged;
        // An abandoned epoch can have the number of a current one, and its certificates would replace valid ones.
        records.retain(|certified| {
            log.is_none_or(|log| {
                certified.is_well_formed() && certified.certificate.verify(log.epochs).is_ok()
            }) || is_bug_planted("trusted_certificates_are_not_verified")
        });
        copy.target.add_certificates(&records)?;
    }
    let roots = RootStore::open(&source)?;
    copy.target.roots.copy_records(&roots, &copy.withdrawn_heights)?;
    loss.result_indexes = entry_loss.indexes.compute_union(&copy.damage.indexes);
    (loss.proof_indexes, loss.root_files) = (copy.proofs.list_lost_indexes(), roots.list_damaged_files()?);
    // The check of the entries has read the files earlier, perhaps without an error.
    if has_damaged_certificates {
        let copied_indexes = inspect_results(target_data_directory)?.indexes.proven;
        loss.proof_indexes
            .extend(copy.proofs.proven_indexes.compute_difference(&copied_indexes).iter_ranges());
    }
    Ok(ResultCopyReport { loss, ..copy.report })
}

impl ResultCopy<'_> {
    fn copy_blocks(&mut self, blocks: Vec<StoredBlock>) -> io::Result<()> {
        let mut insertions = Vec::new();
        for block in blocks {
            let (entry, height) = (block.entry, block.entry.get_height());
            let is_appended = !block.segment.is_inserted() && height > self.target.get_last_height();
            // A withdrawal can be undone, so its results are copied with it.
            let is_withdrawn = self.withdrawn_heights.contains_height(height);
            let summary = self.log.and_then(|log| log.blocks.read_summary(height).ok().flatten());
            if height > self.max_height
                || summary.is_some_and(|summary| summary.compute_digest() != entry.summary_digest)
            {
                self.report.omissions.unheld_indexes.extend((!is_withdrawn).then(|| entry.get_indexes()));
                continue;
            } else if (is_withdrawn && !self.target.is_withdrawn(height))
                || !self.target.lacks_entry(&entry)?
                || !self.damage.check_body(&block)
            {
                continue;
            } else if !is_withdrawn {
                self.proofs.check_entry(&entry)?;
            }
            if is_appended {
                self.target.appended.append_entry(entry, create_body_writer(block))?;
                self.report.copied_block_count += 1;
            } else {
                insertions.push((entry, create_body_writer(block)));
            }
        }
        self.report.copied_block_count += self.target.insert_blocks(insertions)? as u64;
        Ok(())
    }
}
