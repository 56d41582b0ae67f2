//! What the store lacks in one window, and which certificates supply it.
//!
//! Invariant: a certificate is stored only if it is valid and improves a block of the own log, so peers cannot fill the
//! disk with others.
//! Memory: one window of summaries.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use stockade_types::{BlockResults, DeliverySummary, EpochChain, HeightRanges, MemberSet};

use super::{ReconcilerContext, ResultClaims};
use crate::{ResultProver, certificates::CertifiedBlocks, prover::covers_height, segment::StoredBlock};

/// A block with messages whose results are missing, damaged or not certified by a quorum of current keys.
pub(super) struct Target {
    pub summary: DeliverySummary,
    /// The stored entry. No other results may replace it.
    stored: Option<BlockResults>,
    pub is_readable: bool,
    /// What `f + 1` current keys have signed.
    pub certified: Option<BlockResults>,
    /// Whether a stored certificate proves it, possibly with retired keys.
    pub has_certificate: bool,
    /// Whether a stored certificate has a quorum of current keys.
    has_quorum: bool,
    /// Whether it was readable and certified at the inspection, so that the job only adds signatures.
    pub seeks_quorum: bool,
}

impl Target {
    fn needs_signatures(&self) -> bool {
        self.certified.is_none() || (self.seeks_quorum && !self.has_quorum)
    }

    /// Returns whether `block` can be the results of this block at this replica.
    pub fn accepts_block(&self, block: &BlockResults) -> bool {
        self.stored
            .map_or_else(|| block.summary_digest == self.summary.compute_digest(), |stored| stored == *block)
    }
}

#[derive(Default)]
pub(super) struct Targets {
    /// The inspected heights.
    pub heights: HeightRanges,
    /// See [`ReconcilerContext::has_quorum_claims`], at the inspection.
    pub had_quorum_claims: bool,
    /// The newest known one at the inspection. No certificate counts with keys that it has retired.
    pub epoch: u64,
    /// By height.
    pub blocks: BTreeMap<u64, Target>,
    /// These heights lack the signatures of a quorum, which too few linked members could give.
    deferred_heights: HeightRanges,
    /// These lack results that no peer claims, or that cannot be fetched now. They may include empty blocks.
    unfetched_heights: HeightRanges,
    damaged_heights: Vec<u64>,
    pub read_bytes: u64,
    pub has_progress: bool,
    /// The lowest height at which `f + 1` members have signed other results than the stored ones.
    pub contradicted_height: Option<u64>,
}

/// Returns the peers that claim a result from the first message of `first` to the last one of `last`.
pub(super) fn find_holders(
    claims: &ResultClaims,
    first: &DeliverySummary,
    last: &DeliverySummary,
) -> MemberSet {
    let overlaps = |indexes: &HeightRanges| {
        indexes.find_next_height(first.first_index).is_some_and(|index| index < last.get_end_index())
    };
    claims.iter().filter(|(_, indexes)| overlaps(indexes)).map(|(&peer, _)| peer).collect()
}

fn is_current(certified: &CertifiedBlocks, epochs: &EpochChain, height: u64) -> bool {
    covers_height(&certified.certificate, epochs, height)
        && !certified.certificate.rests_on_retired_keys(epochs)
}

impl Targets {
    /// Reads the bodies at `suspect_heights`, and the log's summaries only if something is lacking. Unless `seeks_quorum`,
    /// blocks that lack only the signatures of a quorum are deferred. Unless `is_retry`, so are those for which the own
    /// service gave no results, since a merged claim includes them.
    pub fn inspect_window(
        prover: &ResultProver,
        context: &ReconcilerContext,
        heights: RangeInclusive<u64>,
        suspect_heights: &HeightRanges,
        seeks_quorum: bool,
        is_retry: bool,
    ) -> io::Result<Self> {
        let (mut targets, epochs) = (Self::default(), prover.get_epochs());
        targets.epoch = epochs.get_newest().epoch.number;
        (targets.heights, targets.had_quorum_claims) = (heights.clone().into(), context.has_quorum_claims);
        let own_blocks = prover.list_own_blocks(heights.clone())?;
        for block in
            own_blocks.iter().filter(|block| suspect_heights.contains_height(block.entry.get_height()))
        {
            targets.read_bytes += block.entry.get_body_bytes();
            targets.damaged_heights.extend((!block.has_intact_body()).then(|| block.entry.get_height()));
        }
        let certificates = prover.store.list_certificates(&heights)?;
        let complete_blocks = targets.list_complete_blocks(&own_blocks, &certificates, &epochs, seeks_quorum);
        let [first, last] = [heights.start(), heights.end()].map(|&height| prover.log.read_summary(height));
        if let (Ok(Some(first)), Ok(Some(last))) = (first, last) {
            let result_count: u64 =
                complete_blocks.iter().map(|block| u64::from(block.entry.result_count)).sum();
            if first.first_index + result_count == last.get_end_index() {
                return Ok(targets);
            } else if complete_blocks.len() == own_blocks.len()
                && find_holders(context.claims, &first, &last).is_empty()
                && context.peers.departing.is_empty()
            {
                return Ok(Self { unfetched_heights: heights.into(), ..targets });
            }
        }
        let resultless_heights = match is_retry {
            true => HeightRanges::default(),
            false => prover.list_resultless_heights(*heights.start())?,
        };
        let find_block = |height| own_blocks.iter().find(|block| block.entry.get_height() == height);
        let complete_heights =
            HeightRanges::from_iter(complete_blocks.iter().map(|block| block.entry.get_height()));
        for height in heights
            .filter(|&height| !complete_heights.contains_height(height) && !prover.store.is_withdrawn(height))
        {
            let stored = find_block(height).map(|block| block.entry.to_block_results());
            let is_readable = stored.is_some() && !targets.damaged_heights.contains(&height);
            if stored.is_none() && resultless_heights.contains_height(height) {
                targets.unfetched_heights.insert_range(height..=height);
                continue;
            }
            match prover.log.read_summary(height) {
                Ok(Some(summary)) if summary.message_count == 0 => {}
                Ok(Some(summary))
                    if is_readable
                        || !(context.is_space_low
                            || find_holders(context.claims, &summary, &summary).is_empty()) =>
                {
                    let target = Target {
                        summary,
                        stored,
                        is_readable,
                        certified: None,
                        has_certificate: false,
                        has_quorum: false,
                        seeks_quorum: false,
                    };
                    targets.blocks.insert(height, target);
                }
                _ => targets.unfetched_heights.insert_range(height..=height),
            }
        }
        certificates.iter().for_each(|certified| targets.apply_certificate(certified, &epochs));
        for target in targets.blocks.values_mut() {
            target.seeks_quorum = seeks_quorum && target.is_readable && target.certified.is_some();
        }
        Ok(targets)
    }

    /// Returns those of `own_blocks` that need no job now, and defers the ones among them that lack a quorum.
    fn list_complete_blocks<'a>(
        &mut self,
        own_blocks: &'a [StoredBlock],
        certificates: &[Arc<CertifiedBlocks>],
        epochs: &EpochChain,
        seeks_quorum: bool,
    ) -> Vec<&'a StoredBlock> {
        let signer_counts = Vec::from_iter(
            certificates.iter().map(|certified| certified.certificate.list_current_signers(epochs).len()),
        );
        let thresholds = &epochs.get_newest().thresholds;
        let is_complete = |stored: &&StoredBlock| {
            let block = stored.entry.to_block_results();
            let covering = certificates.iter().zip(&signer_counts).filter(|(certified, _)| {
                certified.blocks.binary_search(&block).is_ok()
                    && covers_height(&certified.certificate, epochs, block.height)
            });
            let signer_count = covering.map(|(_, &signer_count)| signer_count).max().unwrap_or(0);
            let is_deferred =
                !seeks_quorum && (thresholds.one_honest..thresholds.quorum).contains(&signer_count);
            self.deferred_heights.extend(is_deferred.then_some(block.height..=block.height));
            !self.damaged_heights.contains(&block.height)
                && (is_deferred || signer_count >= thresholds.quorum)
        };
        own_blocks.iter().filter(is_complete).collect()
    }

    fn apply_certificate(&mut self, certified: &CertifiedBlocks, epochs: &EpochChain) {
        let has_quorum = certified.certificate.has_current_quorum(epochs);
        for block in certified
            .blocks
            .iter()
            .filter(|block| covers_height(&certified.certificate, epochs, block.height))
        {
            if let Some(target) =
                self.blocks.get_mut(&block.height).filter(|target| target.accepts_block(block))
            {
                target.has_certificate = true;
                target.has_quorum |= has_quorum;
                if has_quorum || (target.certified.is_none() && is_current(certified, epochs, block.height)) {
                    target.certified = Some(*block);
                }
            }
        }
    }

    /// Returns whether `certified`, if it is valid, proves more than the stored certificates. One with retired keys can
    /// only prove results that this member already has.
    pub fn is_improved_by(&self, certified: &CertifiedBlocks, epochs: &EpochChain) -> bool {
        let has_quorum = certified.certificate.has_current_quorum(epochs);
        certified.blocks.iter().any(|block| {
            self.blocks.get(&block.height).is_some_and(|target| {
                let is_first = target.stored.is_some() && !target.has_certificate;
                (target.certified.is_none() || (has_quorum && !target.has_quorum))
                    && target.accepts_block(block)
                    && covers_height(&certified.certificate, epochs, block.height)
                    && (is_first || is_current(certified, epochs, block.height))
            })
        })
    }

    /// The caller has verified that `f + 1` current keys have signed `certified`.
    pub fn record_contradictions(&mut self, certified: &CertifiedBlocks) {
        let contradicted = certified.blocks.iter().find(|block| {
            let stored = self.blocks.get(&block.height).and_then(|target| target.stored);
            stored.is_some_and(|stored| stored.summary_digest == block.summary_digest && stored != **block)
        });
        let heights = self.contradicted_height.into_iter().chain(contradicted.map(|block| block.height));
        self.contradicted_height = heights.min();
    }

    /// The caller has verified `certified`.
    pub fn store_certificate(&mut self, prover: &ResultProver, certified: CertifiedBlocks) -> io::Result<()> {
        let certified = Arc::new(certified);
        prover.store.add_certificates(std::slice::from_ref(&certified))?;
        self.apply_certificate(&certified, &prover.get_epochs());
        self.has_progress = true;
        Ok(())
    }

    pub fn iter_unreadable(&self) -> impl Iterator<Item = &Target> {
        self.blocks.values().filter(|target| !target.is_readable)
    }

    /// Returns whether a transfer would store results whose root only fewer than a quorum have stated.
    pub fn has_root_without_quorum(&self) -> bool {
        self.blocks
            .values()
            .any(|target| target.stored.is_none() && target.certified.is_some() && !target.has_quorum)
    }

    /// Yields the targets at `heights` that lack a certificate with current keys, or the quorum that they seek.
    pub fn iter_uncertified(&self, heights: RangeInclusive<u64>) -> impl DoubleEndedIterator<Item = &Target> {
        self.blocks.range(heights).map(|(_, target)| target).filter(|target| target.needs_signatures())
    }

    /// Returns the summaries of the first and the last of those.
    pub fn find_uncertified(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Option<(DeliverySummary, DeliverySummary)> {
        let mut summaries = self.iter_uncertified(heights).map(|target| target.summary);
        let first = summaries.next()?;
        Some((first, summaries.next_back().unwrap_or(first)))
    }

    fn select_heights(&self, is_selected: impl Fn(&Target) -> bool) -> HeightRanges {
        self.blocks.iter().filter(|(_, target)| is_selected(target)).map(|(&height, _)| height).collect()
    }

    /// Returns the heights that lack their results, or any certificate of them.
    pub fn list_lacking_heights(&self) -> HeightRanges {
        self.select_heights(|target| !target.is_readable || !target.has_certificate)
            .compute_union(&self.unfetched_heights)
    }

    /// Returns the heights that still lack something.
    pub fn list_incomplete_heights(&self) -> HeightRanges {
        (self.select_heights(|target| !target.is_readable || !target.has_quorum))
            .compute_union(&self.deferred_heights)
            .compute_union(&self.unfetched_heights)
    }

    /// Yields the heights whose bodies are still damaged.
    pub fn list_damaged_heights(&self) -> impl Iterator<Item = u64> {
        let is_repaired = |height: &u64| self.blocks.get(height).is_some_and(|target| target.is_readable);
        self.damaged_heights.iter().copied().filter(move |height| !is_repaired(height))
    }
}
