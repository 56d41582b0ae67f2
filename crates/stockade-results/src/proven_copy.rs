//! Copies results and their roots from a source that is not trusted.
//!
//! Invariant: the target gets only what `f + 1` current keys have signed for a block of its log, and results whose roots it
//! already keeps, as after [`crate::adopt_stated_roots`].
//! Memory: the entries and the certificates of one segment, and the ranges of the report.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
};

use stockade_types::{BlockResults, HeightRanges, ResultChain, ResultStatement, is_bug_planted};

use crate::{
    RESULT_DIRECTORY, ResultCopyReport, ResultOmissions, ResultStore, TargetLog,
    certificates::{CertificateStore, CertifiedBlocks, get_window},
    copy::{SEGMENT_BYTES, create_body_writer},
    entry::Entry,
    inspection::visit_segments,
    prover::covers_height,
    records::IntactRecords,
    roots::RootStore,
    segment::StoredBlock,
    valid_roots::ValidRoots,
    withdrawal::Withdrawals,
};

/// What the certificates of a source state about a block.
enum ProofLookup {
    /// It is `None` if no certificate has current keys, and the target keeps the block's root.
    Verified(Option<Arc<CertifiedBlocks>>),
    RetiredKeys,
    /// Also if damage may hide a certificate.
    Invalid,
    /// Also if the certificates are of epochs that are unknown or abandoned.
    Absent,
}

struct ProvenCopy<'a> {
    target: ResultStore,
    certificates: CertificateStore,
    log: TargetLog<'a>,
    /// Of the current segment.
    verified_certificates: BTreeMap<ResultStatement, Arc<CertifiedBlocks>>,
    /// The statements of those that the target has.
    stored_statements: BTreeSet<ResultStatement>,
    /// The proven roots of the current window.
    roots: Vec<BlockResults>,
    report: ResultCopyReport,
}

/// Like [`crate::copy_results`], for a source that is not trusted: it adds only the results and the roots of blocks in `log` that a
/// certificate with current keys or a kept root proves. A proof that is lost without a trace counts as an omission; see
/// [`crate::inspect_results`].
pub fn copy_proven_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    log: TargetLog,
) -> io::Result<ResultCopyReport> {
    let source = source_data_directory.join(RESULT_DIRECTORY);
    let withdrawals = Withdrawals::read_from(&source)?;
    let mut copy = ProvenCopy {
        target: ResultStore::open(target_data_directory, SEGMENT_BYTES)?,
        certificates: CertificateStore::open(&source)?,
        log,
        verified_certificates: BTreeMap::new(),
        stored_statements: BTreeSet::new(),
        roots: Vec::new(),
        report: ResultCopyReport::default(),
    };
    // Another entry, such as one that a recovery has abandoned, can have the same indexes.
    let mut held_indexes = HeightRanges::default();
    let entry_loss = visit_segments(&source, |blocks| {
        let mut insertions = Vec::new();
        copy.verified_certificates.clear();
        copy.stored_statements.clear();
        for stored in blocks {
            let height = stored.entry.get_height();
            let is_suspended = withdrawals.suspended.contains_height(height);
            if withdrawals.contains_height(height) && !(is_suspended && copy.has_quorum_proof(&stored)?) {
                copy.report
                    .omissions
                    .unproven_indexes
                    .extend(is_suspended.then(|| stored.entry.get_indexes()));
                continue;
            }
            let Some((entry, is_lacking)) = copy.check_block(&stored)? else { continue };
            held_indexes.insert_range(entry.get_indexes());
            let is_ascending =
                insertions.last().is_none_or(|(last, _): &(Entry, _)| last.get_height() < entry.get_height());
            insertions.extend((is_lacking && is_ascending).then(|| (entry, create_body_writer(stored))));
        }
        let proven = Vec::from_iter(insertions.iter().map(|(entry, _)| entry.to_block_results()));
        copy.report.copied_block_count += copy.target.insert_blocks(insertions)? as u64;
        // The replica may prune these results before its reconciler has inspected them.
        proven.into_iter().try_for_each(|block| copy.add_root(block))
    })?;
    copy.store_roots()?;
    copy.report.omissions.root_heights = copy.list_omitted_windows(&RootStore::open(&source)?)?;
    let ResultCopyReport { loss, omissions, .. } = &mut copy.report;
    loss.result_indexes.extend(entry_loss.indexes.iter_ranges());
    let ResultOmissions { unproven_indexes, retired_key_indexes, unheld_indexes, .. } = omissions;
    for indexes in [&mut loss.result_indexes, unproven_indexes, retired_key_indexes, unheld_indexes] {
        *indexes = indexes.compute_difference(&held_indexes);
    }
    Ok(copy.report)
}

impl ProvenCopy<'_> {
    /// Stores the certificate of `stored`. Returns the entry for the target and whether it lacks that, or else reports the cause.
    fn check_block(&mut self, stored: &StoredBlock) -> io::Result<Option<(Entry, bool)>> {
        let block = stored.entry.to_block_results();
        let summary = self.log.blocks.read_summary(block.height).ok().flatten();
        let summary = summary.filter(|summary| summary.compute_digest() == block.summary_digest);
        let Some(summary) = summary.filter(|_| self.log.heights.contains_height(block.height)) else {
            // The member must remain able to sign the result for an archive or a follower.
            if summary.is_some() && matches!(self.find_proof(block)?, ProofLookup::Verified(_)) {
                self.add_root(block)?;
            }
            self.report.omissions.unheld_indexes.insert_range(stored.entry.get_indexes());
            return Ok(None);
        };
        // The other fields of the source's entry are not proven.
        let chain = ResultChain {
            height: block.height,
            end_index: summary.get_end_index(),
            ..ResultChain::default()
        };
        let entry = Entry::new(chain, 0, block, summary.message_count, stored.entry.content_bytes);
        let proof = self.find_proof(block)?;
        if let ProofLookup::Verified(Some(certified)) = &proof
            && self.stored_statements.insert(certified.certificate.statement)
        {
            self.target.add_certificates(std::slice::from_ref(certified))?;
        }
        if !self.target.lacks_entry(&entry)? {
            return Ok(Some((entry, false)));
        }
        let ResultCopyReport { loss, omissions, .. } = &mut self.report;
        let omitted_indexes = match proof {
            _ if !stored.has_intact_body() => &mut loss.result_indexes,
            ProofLookup::Absent => &mut omissions.unproven_indexes,
            ProofLookup::RetiredKeys => &mut omissions.retired_key_indexes,
            ProofLookup::Invalid => &mut loss.proof_indexes,
            ProofLookup::Verified(_) => match self.log.blocks.read_message_ids(block.height) {
                Ok(Some(message_ids)) => {
                    let tree = stored.build_tree(summary.first_index, &message_ids);
                    if tree.is_some_and(|tree| tree.get_root() == block.root)
                        || is_bug_planted("restored_results_are_not_verified")
                    {
                        return Ok(Some((entry, true)));
                    }
                    &mut loss.result_indexes
                }
                _ => &mut omissions.unheld_indexes,
            },
        };
        omitted_indexes.insert_range(entry.get_indexes());
        Ok(None)
    }

    fn has_quorum_proof(&mut self, stored: &StoredBlock) -> io::Result<bool> {
        let proof = self.find_proof(stored.entry.to_block_results())?;
        Ok(
            matches!(proof, ProofLookup::Verified(Some(certified)) if certified.certificate.has_current_quorum(self.log.epochs)),
        )
    }

    fn find_proof(&mut self, block: BlockResults) -> io::Result<ProofLookup> {
        let IntactRecords { records, is_damaged } =
            self.certificates.read_records(&(block.height..=block.height))?;
        let (mut lookup, epochs) =
            (if is_damaged { ProofLookup::Invalid } else { ProofLookup::Absent }, self.log.epochs);
        for certified in records {
            let certificate = &certified.certificate;
            if certified.blocks.binary_search(&block).is_err()
                || !covers_height(certificate, epochs, block.height)
            {
                continue;
            } else if certificate.rests_on_retired_keys(epochs) {
                lookup = ProofLookup::RetiredKeys;
            } else if self.verified_certificates.get(&certificate.statement) == Some(&certified)
                || (certified.is_well_formed() && certificate.verify(epochs).is_ok())
            {
                self.verified_certificates.insert(certificate.statement, certified.clone());
                return Ok(ProofLookup::Verified(Some(certified)));
            } else if matches!(lookup, ProofLookup::Absent) {
                lookup = ProofLookup::Invalid;
            }
        }
        let kept = ValidRoots::new(&self.target, epochs).list_blocks(&(block.height..=block.height))?;
        Ok(if kept == [block] { ProofLookup::Verified(None) } else { lookup })
    }

    fn add_root(&mut self, block: BlockResults) -> io::Result<()> {
        let continues_window = |last: &BlockResults| {
            last.height < block.height && get_window(last.height).contains(&block.height)
        };
        if !self.roots.last().is_none_or(continues_window) {
            self.store_roots()?;
        }
        self.roots.push(block);
        Ok(())
    }

    fn store_roots(&mut self) -> io::Result<()> {
        let (blocks, valid) =
            (std::mem::take(&mut self.roots), ValidRoots::new(&self.target, self.log.epochs));
        match blocks.first().map(|first| get_window(first.height)) {
            Some(window) if *window.end() < self.log.first_root_height => {
                valid.add_statements(&[(*window.start(), ResultStatement::from_blocks(&blocks))])
            }
            _ => valid.add_blocks(blocks),
        }
    }

    /// Returns the windows up to the target's last height whose statements in `source` have more blocks than the target can sign.
    fn list_omitted_windows(&self, source: &RootStore) -> io::Result<HeightRanges> {
        let (valid, mut heights) = (ValidRoots::new(&self.target, self.log.epochs), HeightRanges::default());
        let last_height = self.log.heights.get_last_height().unwrap_or(0);
        for page in source.statements.list_spans() {
            let own_statements = valid.list_statements(&page)?;
            for kept in source.statements.list_records(&page)? {
                let window = get_window(kept.first_height);
                let is_covered = |own: &ResultStatement| own.block_count >= kept.statement.block_count;
                if *window.end() <= last_height
                    && !own_statements.get(window.start()).is_some_and(is_covered)
                    && !valid.compute_statement(&window)?.as_ref().is_some_and(is_covered)
                {
                    heights.insert_range(window);
                }
            }
        }
        Ok(heights)
    }
}
