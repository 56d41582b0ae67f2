//! The order in which a backfill takes the heights that peers with a retention period hold: upward, as they prune.
//!
//! Invariants:
//! - Each [`Phase`] plans a height at most once per pass. The descent that follows takes whatever the sweep could not prove or obtain.
//! - The heights that `f + 1` such peers claim come first, so false claims cannot delay them.
//! - A window ends at an aligned run, so that its listings certify it, and it needs no block above it.
//!
//! Memory: twice [`MAX_STATED_RANGES`] ranges, and one certificate per window among the last [`MAX_HEADERS_PER_RESPONSE`] heights.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use stockade_types::{Certificate, HeightRanges, HistoryItem, MemberSet, ReplicaId, is_bug_planted};

use super::{
    claim::Claim,
    disk::Inspection,
    job::Job,
    pass::PassContext,
    wire::{BLOCKS_PER_CERTIFICATE, MAX_LISTED_BLOCKS, Purpose},
};
use crate::{MAX_HEADERS_PER_RESPONSE, MAX_STATED_RANGES};

/// In heights above the pruning.
const LEAD_PER_JOB: u64 = 8;

pub(super) struct SweepWindow {
    pub phase: Phase,
    heights: RangeInclusive<u64>,
    /// It waits while the earlier windows have more jobs.
    pub max_job_count: usize,
}

/// A phase interrupts the later ones at once, and they wait for its last job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// The heights that `f + 1` pruning peers claim.
    CommonSweep,
    /// The heights that any pruning peer claims.
    RemainingSweep,
    #[default]
    Descent,
}

#[derive(Debug, Default)]
pub(super) struct Sweep {
    /// Indexed by [`Phase`].
    planned_heights: [HeightRanges; 2],
    /// The peers for whose claims the sweep has found no further window. Alone, they cannot interrupt the descent.
    finished_peers: MemberSet,
    /// Those of the stored proofs that end above their window, by height.
    certificates: BTreeMap<u64, Arc<Certificate>>,
}

/// Yields the peers that will prune claimed heights which this replica keeps.
fn iter_expiring_claims<'a>(context: &PassContext<'a>) -> impl Iterator<Item = (ReplicaId, &'a Claim)> {
    let (peers, expired_height) = (context.available - context.exhausted, context.expired_height);
    let claims = context.claims.iter().map(|(&peer, claim)| (peer, claim));
    claims.filter(move |(peer, claim)| {
        peers.contains(*peer)
            && claim.has_retention
            && claim.first_height > expired_height
            && !claim.stored.is_empty()
            && !is_bug_planted("backfill_only_descends")
    })
}

impl Sweep {
    /// Returns the next window. The blocks of a window are stored in descending order, and all windows share the link, so
    /// its size and that of the earlier ones are a small part of its distance from the pruning.
    pub fn find_window(&mut self, context: &PassContext) -> Option<SweepWindow> {
        let [common_heights, remaining_heights] = &self.planned_heights;
        let unplanned = context.targets.compute_difference(common_heights);
        let find_range = |heights: &HeightRanges, excluded_peers: MemberSet, min_count| {
            let claims = iter_expiring_claims(context).filter(|(peer, _)| !excluded_peers.contains(*peer));
            let claimed = HeightRanges::from_overlaps(
                claims.flat_map(|(_, claim)| claim.stored.iter_ranges()),
                min_count,
            );
            let first_height = claimed.compute_intersection(heights).get_first_height()?;
            Some((first_height, *heights.find_range(first_height)?.end()))
        };
        let common =
            find_range(&unplanned, MemberSet::EMPTY, context.epochs.get_newest().thresholds.one_honest);
        let phase = if common.is_some() { Phase::CommonSweep } else { Phase::RemainingSweep };
        let Some((first_height, max_height)) = common
            .or_else(|| find_range(&unplanned.compute_difference(remaining_heights), self.finished_peers, 1))
        else {
            self.finished_peers =
                self.finished_peers | iter_expiring_claims(context).map(|(peer, _)| peer).collect();
            return None;
        };
        let claims = iter_expiring_claims(context);
        let mut leads =
            Vec::from_iter(claims.filter_map(|(_, claim)| first_height.checked_sub(claim.first_height)));
        leads.sort_unstable();
        // `f` false claims cannot shorten it. If only `f` correct peers hold these blocks, their pins keep them.
        let lead = leads.get(context.epochs.get_newest().thresholds.max_faulty).copied();
        let lead = lead.unwrap_or(LEAD_PER_JOB * MAX_LISTED_BLOCKS);
        let last_height =
            first_height + (lead / LEAD_PER_JOB).min(MAX_LISTED_BLOCKS - BLOCKS_PER_CERTIFICATE);
        let aligned_height = (last_height + 1).next_multiple_of(BLOCKS_PER_CERTIFICATE) - 1;
        let max_job_count = (lead / LEAD_PER_JOB).max(BLOCKS_PER_CERTIFICATE) as usize;
        Some(SweepWindow { phase, heights: first_height..=aligned_height.min(max_height), max_job_count })
    }

    pub fn plan_inspection(&mut self, SweepWindow { phase, heights, .. }: SweepWindow) -> Inspection {
        let planned_heights = &mut self.planned_heights[phase as usize];
        planned_heights.insert_range(heights.clone());
        planned_heights.merge_smallest_gaps(MAX_STATED_RANGES);
        Inspection { purpose: Purpose::Backfill, heights, anchor: None }
    }

    /// Gives the finished `job` the certificate of an earlier window's proof, which frees that proof in storage. Returns
    /// the summaries of the job's own proof, which lead to its certificate while the next window is incomplete.
    pub fn link_job(&mut self, job: &mut Job) -> Vec<HistoryItem> {
        self.certificates.retain(|height, _| height.abs_diff(job.height) <= MAX_HEADERS_PER_RESPONSE);
        let is_own = |certificate: &Arc<Certificate>| {
            job.get_copy().map(|copy| copy.record.summary).is_some_and(|summary| {
                (certificate.block.digest, certificate.summary) == (summary.block, summary.compute_digest())
            })
        };
        let certificate = self.certificates.remove(&job.height).filter(is_own);
        job.certificate = job.certificate.take().or(certificate);
        let Some(proof) = job.proof.as_ref().filter(|_| job.certificate.is_none()) else { return Vec::new() };
        self.certificates.insert(proof.certificate.block.height, Arc::new(proof.certificate.clone()));
        proof.summaries.iter().copied().map(HistoryItem::Summary).collect()
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{Instant, testing::TestGroup};

    use super::*;
    use crate::Inventory;

    #[test]
    fn only_f_plus_one_claims_of_pruning_shorten_a_window() {
        let (group, targets) = (TestGroup::new(7), HeightRanges::from(1_024..=9_000));
        let inventory =
            Inventory { held_ranges: targets.clone(), has_retention: true, ..Inventory::default() };
        for (claim_count, expected) in
            [(1, MAX_LISTED_BLOCKS), (2, MAX_LISTED_BLOCKS), (3, BLOCKS_PER_CERTIFICATE)]
        {
            let peers = (1..=claim_count).map(ReplicaId::from_index);
            let context = PassContext {
                now: Instant(0),
                epochs: &group.epochs,
                targets: &targets,
                expired_height: 0,
                claims: &peers
                    .clone()
                    .map(|peer| (peer, Claim::from_inventory(Some(&inventory), &targets)))
                    .collect(),
                available: peers.collect(),
                exhausted: MemberSet::EMPTY,
            };
            let window = Sweep::default().find_window(&context).unwrap();
            assert_eq!(window.heights.count() as u64, expected, "claim_count={claim_count}");
        }
    }
}
