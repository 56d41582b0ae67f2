//! One descent through a set of heights, in which every linked peer is asked for each item that the disk lacks. In a
//! backfill, a [`Sweep`] precedes it, or restarts it.
//!
//! Invariants:
//! - The blocks of a window leave in descending order, and so after their proof.
//! - A missing block leaves incomplete, and is then listed as damaged, only if a holder states that it is damaged, or if an
//!   archive has offered it. Otherwise it stays missing, since its holders may prune the rest.
//! - Any other block leaves with all items that were verified for it, also after a timeout.
//!
//! Memory: [`MAX_WINDOWS`] windows with [`MAX_JOBS`] jobs and one more window; [`MAX_BUFFERED_BYTES`], the responses to
//! [`MAX_CHUNKS`] requests, one inspection and one block.

use std::collections::{BTreeMap, VecDeque};

use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{EpochChain, HeightRanges, Instant, MemberSet, ReplicaId, is_bug_planted};

use super::{
    Links,
    claim::Claim,
    disk::{Inspection, LocalBlocks},
    holders::{Holders, Wait},
    job::InvalidItem,
    outbox::Outbox,
    sweep::{Phase, Sweep, SweepWindow},
    window::{JobState, Window},
    wire::{BLOCKS_PER_CHUNK, BlockContent, BlockItems, BlockRequest, Listing, MAX_LISTED_BLOCKS, Purpose},
};
use crate::{
    MAX_STATED_RANGES,
    history::encoding::MAX_CHUNK_BYTES,
    tuning::reconciler::{
        EXPECTED_LISTING_BYTES_PER_BLOCK, LISTING_CREDIT_BYTES, MAX_BUFFERED_BYTES, MAX_CHUNKS, MAX_JOBS,
        MAX_WINDOWS, MIN_BLOCK_CHARGE_BYTES,
    },
};

/// What a pass reads in one step.
pub(super) struct PassContext<'a> {
    pub now: Instant,
    pub epochs: &'a EpochChain,
    pub targets: &'a HeightRanges,
    /// The replica requires no block below it.
    pub expired_height: u64,
    /// Of each linked peer.
    pub claims: &'a BTreeMap<ReplicaId, Claim>,
    /// The linked peers that are not suspended.
    pub available: MemberSet,
    /// The peers from which an earlier pass has obtained everything, and that have claimed nothing more since.
    pub exhausted: MemberSet,
}

#[derive(Debug)]
pub(super) struct Pass {
    purpose: Purpose,
    /// In the order of planning. The last one stays after its jobs, since it determines the next of a descent.
    windows: VecDeque<Window>,
    sweep: Sweep,
    /// Of `windows`.
    phase: Phase,
    is_inspecting: bool,
    /// The peers that have been available since the start, and have not claimed more since.
    pub witnesses: MemberSet,
    /// The peers that have stated a retention period during the pass.
    pruning_peers: MemberSet,
    pub has_obtained_items: bool,
    /// By peer: the heights that it offered and that could not be verified.
    pub unverifiable: BTreeMap<ReplicaId, HeightRanges>,
}

impl Pass {
    pub fn new(purpose: Purpose, witnesses: MemberSet) -> Self {
        let (windows, is_inspecting, pruning_peers, has_obtained_items, unverifiable) = Default::default();
        let (sweep, phase) = Default::default();
        Self {
            purpose,
            windows,
            sweep,
            phase,
            is_inspecting,
            witnesses,
            pruning_peers,
            has_obtained_items,
            unverifiable,
        }
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.witnesses.remove(peer);
        self.pruning_peers.remove(peer);
        self.windows.iter_mut().for_each(|window| window.remove_listing(peer));
    }

    pub fn handle_inspection(&mut self, blocks: LocalBlocks, links: Links, epochs: &EpochChain) {
        self.is_inspecting = false;
        self.windows.push_back(Window::new(blocks, links, epochs));
    }

    /// Passes finished blocks to `outbox`. Returns the requests that should be in flight, or `None` at the end of the pass.
    pub fn advance(
        &mut self,
        context: &PassContext,
        holders: &mut Holders,
        outbox: &mut Outbox,
    ) -> Option<Vec<(BlockRequest, FetchSpec)>> {
        if !is_bug_planted("silent_holder_is_exhausted") {
            self.witnesses = self.witnesses & context.available;
        }
        let pruning_claims = context.claims.iter().filter(|(_, claim)| claim.has_retention);
        self.pruning_peers = self.pruning_peers | pruning_claims.map(|(&peer, _)| peer).collect();
        self.store_finished_blocks(context, holders, outbox);
        let sweep_window = self.update_phase(context);
        let jobs = self.windows.iter().flat_map(|window| &window.jobs);
        let (job_count, buffered_bytes) =
            jobs.fold((0, 0), |(count, bytes), job| (count + 1, bytes + job.count_buffered_bytes()));
        let is_full = buffered_bytes >= MAX_BUFFERED_BYTES;
        if !self.is_inspecting && !is_full && job_count < MAX_JOBS && self.windows.len() < MAX_WINDOWS {
            let inspection = match self.phase {
                Phase::Descent => self.plan_inspection(context),
                _ => sweep_window
                    .filter(|window| job_count <= window.max_job_count)
                    .map(|window| self.sweep.plan_inspection(window)),
            };
            match inspection {
                Some(inspection) => {
                    self.is_inspecting = true;
                    outbox.push_inspection(inspection);
                }
                None if job_count == 0 => return None,
                None => {}
            }
        }
        Some(self.collect_needs(context, holders, if is_full { 1 } else { job_count }))
    }

    /// Returns the next window if the pass is in a phase of the sweep.
    fn update_phase(&mut self, context: &PassContext) -> Option<SweepWindow> {
        if self.purpose != Purpose::Backfill || self.is_inspecting {
            return None;
        }
        let window = self.sweep.find_window(context);
        let phase = window.as_ref().map_or(Phase::Descent, |window| window.phase);
        if phase < self.phase
            || (phase > self.phase && self.windows.iter().all(|window| window.jobs.is_empty()))
        {
            self.phase = phase;
            self.windows.clear();
        }
        window.filter(|_| phase == self.phase)
    }

    fn store_finished_blocks(&mut self, context: &PassContext, holders: &mut Holders, outbox: &mut Outbox) {
        while outbox.has_capacity() {
            let is_last = self.windows.len() == 1;
            let Some(window) = self.windows.front_mut() else { return };
            // The remaining heights have expired or were pruned. Storing them could leave blocks below a pruned certificate.
            if window.jobs.front().is_some_and(|job| {
                context.targets.get_first_height().is_none_or(|height| job.height < height)
            }) {
                window.discard_jobs();
            }
            if window.jobs.is_empty() {
                if is_last {
                    return;
                }
                self.windows.pop_front();
                continue;
            }
            match window.advance_job(0, context.now, context.available, holders, context.epochs) {
                JobState::AwaitsListings => {
                    return holders.set_wait(Wait::ForAll(context.available - window.get_listed_peers()));
                }
                JobState::AwaitsItem(need) => return holders.set_wait(Wait::ForAny(need.holders)),
                JobState::Finished => {}
            }
            let Some(mut job) = window.pop_job() else { return };
            if self.purpose == Purpose::Backfill
                && (window.get_offering_peers(job.height) - self.pruning_peers).is_empty()
            {
                job.discard_interrupted_copy();
            }
            let is_sweeping = self.phase != Phase::Descent;
            if is_sweeping {
                outbox.push_items(self.purpose, self.sweep.link_job(&mut job), 0);
            }
            // The descent may have an anchor that the sweep lacks.
            let is_settled = is_sweeping || job.get_copy().is_some_and(|copy| copy.is_complete());
            for peer in job.refused_holders.iter().filter(|_| !is_settled) {
                let heights = self.unverifiable.entry(peer).or_default();
                heights.insert_range(job.height..=job.height);
                heights.merge_smallest_gaps(MAX_STATED_RANGES);
            }
            let (items, new_bytes) = job.into_items(self.purpose == Purpose::Repair);
            self.has_obtained_items |= new_bytes > 0;
            outbox.push_items(self.purpose, items, new_bytes);
        }
    }

    /// Returns the next heights: the highest of each range of targets, those below a proven summary, and those that a peer
    /// claims. A former member sends no inventory, so the first two need no claim.
    /// The summaries of a long gap are traversed only while a peer is not exhausted.
    fn plan_inspection(&self, context: &PassContext) -> Option<Inspection> {
        let previous = self.windows.back();
        let end_height = previous.map_or(u64::MAX, |window| *window.heights.start());
        let mut ranges = context.targets.iter_ranges().rev().filter(|range| *range.start() < end_height);
        let range = ranges.next()?;
        let (mut first_height, mut last_height, mut anchor) = (*range.start(), *range.end(), None);
        if let Some(window) = previous.filter(|_| last_height >= end_height) {
            let lower_anchor = window.get_lower_anchor();
            let is_repetition = !window.has_offers() && (context.available - context.exhausted).is_empty();
            if (lower_anchor.summary_digest.is_some() && !is_repetition) || self.purpose != Purpose::Backfill
            {
                (last_height, anchor) = (end_height - 1, Some(lower_anchor));
            } else {
                let remaining = HeightRanges::from(first_height..=end_height - 1);
                let claims = context.claims.iter().filter(|(peer, _)| context.available.contains(**peer));
                let claimed_height = claims
                    .filter_map(|(_, claim)| claim.stored.compute_intersection(&remaining).get_last_height())
                    .max();
                (first_height, last_height) = match claimed_height {
                    Some(height) => (first_height, height),
                    None => ranges.next()?.into_inner(),
                };
            }
            // A listing may still prove the lowest summary, or offer a record.
            if anchor.is_none_or(|anchor| anchor.summary_digest.is_none()) && !window.jobs.is_empty() {
                return None;
            }
        }
        let heights = first_height.max(last_height.saturating_sub(MAX_LISTED_BLOCKS - 1))..=last_height;
        Some(Inspection { purpose: self.purpose, heights, anchor })
    }

    /// Requests the missing listings, and the next item of the highest unfinished block of each chunk. It considers the
    /// first `max_job_count` jobs.
    fn collect_needs(
        &mut self,
        context: &PassContext,
        holders: &mut Holders,
        mut max_job_count: usize,
    ) -> Vec<(BlockRequest, FetchSpec)> {
        let (mut needs, mut chunk_count, purpose) = (Vec::new(), 0, self.purpose);
        for window in &mut self.windows {
            let (first_height, last_height) = window.heights.clone().into_inner();
            let (mut requested_height, mut is_finished) = (u64::MAX, true);
            for index in 0..window.jobs.len() {
                if max_job_count == 0
                    || (chunk_count >= MAX_CHUNKS && window.jobs[index].height < requested_height)
                {
                    is_finished = false;
                    break;
                }
                max_job_count -= 1;
                let state =
                    window.advance_job(index, context.now, context.available, holders, context.epochs);
                let height = window.jobs[index].height;
                is_finished &= matches!(state, JobState::Finished);
                if let JobState::AwaitsItem(need) = state
                    && height < requested_height
                {
                    requested_height = first_height.max(height - height % BLOCKS_PER_CHUNK);
                    chunk_count += 1;
                    let content = BlockContent::Items { first_item: need.index };
                    let request = BlockRequest {
                        purpose,
                        first_height: requested_height,
                        last_height: height,
                        content,
                    };
                    needs.push((request, create_spec(need.holders, MemberSet::EMPTY, MAX_CHUNK_BYTES)));
                }
            }
            // No peer has advertised a listing, so each is a fallback.
            let expected_bytes = (last_height + 1 - first_height) * EXPECTED_LISTING_BYTES_PER_BLOCK;
            for holder in (context.available - window.get_listed_peers()).iter().filter(|_| !is_finished) {
                let request = BlockRequest {
                    purpose,
                    first_height,
                    last_height,
                    content: BlockContent::Listing { holder },
                };
                needs.push((
                    request,
                    create_spec(MemberSet::EMPTY, MemberSet::EMPTY.with(holder), expected_bytes),
                ));
            }
        }
        needs
    }

    /// A malformed body is blamable: [`BlockRequest::read_response`] writes the expected encoding.
    pub fn handle_response(
        &mut self,
        (now, epochs): (Instant, &EpochChain),
        holders: &mut Holders,
        peer: ReplicaId,
        request: BlockRequest,
        body: &[u8],
    ) -> Outcome {
        let mut windows = self.windows.iter_mut();
        let Some(window) = windows.find(|window| window.heights.contains(&request.last_height)) else {
            return Outcome::Missing;
        };
        let heights = request.first_height..=request.last_height;
        let BlockContent::Items { mut first_item } = request.content else {
            let Some(listing) = Listing::decode(body) else { return Outcome::Invalid };
            if heights != window.heights || window.get_listed_peers().contains(peer) {
                return Outcome::Missing;
            }
            window.insert_listing(now, peer, listing, epochs);
            holders.credit_bytes(peer, LISTING_CREDIT_BYTES);
            return Outcome::Delivered;
        };
        let Ok(blocks) = borsh::from_slice::<Vec<BlockItems>>(body) else { return Outcome::Invalid };
        let (mut useful_bytes, is_whole) = (0, blocks.len() >= heights.clone().count());
        for (height, block) in heights.rev().zip(blocks) {
            let first_index = std::mem::take(&mut first_item);
            let Some(job) = window.jobs.iter_mut().find(|job| job.height == height) else { continue };
            useful_bytes += match job.accept_items(peer, first_index, block, epochs) {
                Ok(0) => 0,
                Ok(size_bytes) => size_bytes.max(MIN_BLOCK_CHARGE_BYTES),
                Err(InvalidItem) => return Outcome::Invalid,
            };
        }
        holders.credit_bytes(peer, useful_bytes);
        let is_useful = useful_bytes >= MAX_CHUNK_BYTES / 4 || (is_whole && useful_bytes > 0);
        if is_useful { Outcome::Delivered } else { Outcome::Missing }
    }
}

fn create_spec(holders: MemberSet, fallback: MemberSet, expected_bytes: u64) -> FetchSpec {
    FetchSpec { holders, fallback, urgency: Urgency::Background, expected_bytes }
}
