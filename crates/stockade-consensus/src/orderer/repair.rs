//! Derives which proposals and batches to request, verifies the responses, and answers such requests from memory.
//!
//! Invariant: a body of the current view is requested only when no more honest slices can be on their way. So `f`
//! members that withhold, corrupt or delay their slices or votes cause no request under an honest leader.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{Batch, Digest, LaneId, LaneTip, MAX_LANES, MemberSet, Proposal, encode};

use super::{Orderer, split_byte_strings};
use crate::{
    BatchRange, BlockId, Context,
    body_store::BodyError,
    pipeline::PipelineBlock,
    slice_timeout::get_slice_timeout,
    timing::get_transfer_time,
    tuning::{VOTES_PER_PHASE, *},
};

/// What a request for part of a recent block names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockArtifact {
    /// A proposal and up to `count - 1` ancestors, in descending order: a `Vec<Proposal>`.
    Proposals { height: u64, digest: Digest, count: u8 },
    /// For each of the first ranges, a `Vec<Bytes>` of its batches in descending order, or an empty one.
    Batches { height: u64, digest: Digest, ranges: Vec<BatchRange> },
}

impl BlockArtifact {
    pub fn get_block_digest(&self) -> Digest {
        let (Self::Proposals { digest, .. } | Self::Batches { digest, .. }) = self;
        *digest
    }
}

#[derive(Clone, Debug)]
pub struct Need {
    pub artifact: BlockArtifact,
    /// The members that have shown that they hold it. Any other member may.
    pub holders: MemberSet,
    pub expected_bytes: u64,
}

impl Need {
    /// Divides what `block` lacks into needs of about one response each.
    pub(super) fn for_body(block: &PipelineBlock, holders: MemberSet) -> Vec<Self> {
        let (BlockId { height, digest }, mut needs) = (block.get_id(), Vec::new());
        let Err(BodyError::Missing(missing)) = &block.body else { return needs };
        // The division depends on the header alone, so that one response does not change the other needs.
        let mut unassigned = &block.ranges[..];
        while !unassigned.is_empty() {
            let mut total_bytes = 0;
            let fits = |range: &&BatchRange| {
                total_bytes += range.stated_bytes;
                total_bytes <= MAX_RESPONSE_BYTES
            };
            let part;
            (part, unassigned) = unassigned.split_at(unassigned.iter().take_while(fits).count().max(1));
            let ranges: Vec<_> = part.iter().filter(|range| missing.contains(range)).copied().collect();
            let expected_bytes = ranges.iter().map(|range| range.stated_bytes).sum();
            if !ranges.is_empty() {
                needs.push(Self {
                    artifact: BlockArtifact::Batches { height, digest, ranges },
                    holders,
                    expected_bytes,
                });
            }
        }
        needs
    }
}

impl Orderer {
    /// Returns everything that a vote or a delivery waits for and that will not arrive by itself.
    pub fn collect_needs(&mut self, context: &Context) -> Vec<Need> {
        let mut needs = if self.has_anchor() { Vec::new() } else { self.views.anchor_needs.clone() };
        needs.extend(self.collect_proposal_need(context));
        if self.pipeline.count_held_blocks() == self.pipeline.blocks.len() {
            return needs;
        }
        let (now, leader) = (context.now.instant, self.get_leader(context.membership));
        let relays = context.peers.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        let (slice_timeout, has_anchor) = (get_slice_timeout(context), self.has_anchor());
        let awaits_recoded_slices = self.is_starved() && !self.is_load_heavy(context);
        for block in self.pipeline.blocks.iter_mut().filter(|block| block.body.is_err()) {
            let BlockId { height, digest } = block.get_id();
            let (preparers, committers) =
                (self.votes.get_preparers(height, digest), self.votes.get_committers(height, digest));
            let is_advertised = committers.len() >= context.membership.thresholds.one_honest;
            let margin = ARRIVAL_MARGIN
                + 2 * context.timing.processing_delay
                + 2 * get_transfer_time(block.stated_bytes, context.get_parameters());
            // While no honest member is known to hold the body, late slices are more likely than a successful request.
            let mut due_at = block.added_at + (slice_timeout + margin) * if is_advertised { 1 } else { 2 };
            // An honest member's slice leaves with its prepare vote, or earlier.
            if (relays - preparers).is_empty() && !awaits_recoded_slices {
                due_at = due_at.min(*block.relayed_at.get_or_insert(now) + margin);
            }
            let is_inherited = has_anchor && block.proposal.header.view < self.voter.get_view();
            if block.requested_at.is_some() || is_inherited || context.poll_deadline(due_at) {
                block.requested_at.get_or_insert(now);
                if !is_inherited {
                    self.starvation.count_request(context, height);
                }
                // The leader's link carries every new body, so it is asked last.
                needs.extend(Need::for_body(
                    block,
                    if is_advertised { committers } else { preparers }.without(leader),
                ));
            }
        }
        needs
    }

    /// Completes the chain that a new leader lacks from the batches that their owners have sent again, since a single
    /// member may hold that chain. `get_batch` returns a lane's batch by sequence; only its digest is trusted.
    pub fn supply_anchor_batches<'a>(&mut self, get_batch: impl Fn(LaneId, u64) -> Option<&'a Arc<Batch>>) {
        for need in &self.views.anchor_needs {
            let BlockArtifact::Batches { height, digest, ref ranges } = need.artifact else { continue };
            if self.has_anchor() || height <= self.get_final_height() {
                continue;
            }
            for range in ranges {
                let mut expected_digest = range.tip.digest;
                let batches = (range.previous_sequence..range.tip.sequence).rev().map(|previous_sequence| {
                    let batch = get_batch(range.tip.lane, previous_sequence + 1)?;
                    (batch.digest == std::mem::replace(&mut expected_digest, batch.header.parent))
                        .then(|| batch.clone())
                });
                if let Some(batches) = batches.collect() {
                    self.bodies.insert_batches(BlockId { height, digest }, batches);
                    self.has_new_data = true;
                }
            }
        }
    }

    fn collect_proposal_need(&mut self, context: &Context) -> Option<Need> {
        let (leader, one_honest) =
            (self.get_leader(context.membership), context.membership.thresholds.one_honest);
        let unknown_blocks: Vec<_> = (self.votes.get_prepared_blocks(self.get_final_height()))
            .filter_map(|(height, digest, preparers)| {
                let block = BlockId { height, digest };
                let is_known =
                    self.blocks.get_proposal(block).is_some_and(|stored| stored.view == self.get_view());
                (!is_known && (preparers.contains(leader) || preparers.len() >= one_honest))
                    .then_some((block, preparers))
            })
            .collect();
        let Some(block) = self.missing_block.or(unknown_blocks.first().map(|unknown| unknown.0)) else {
            self.missing_block_since = None;
            return None;
        };
        let since = *self.missing_block_since.get_or_insert(context.now.instant);
        // A block of the current view also arrives inside its body.
        let timeout = if block.height <= self.views.base_height {
            Duration::ZERO
        } else {
            get_slice_timeout(context) / 2 + ARRIVAL_MARGIN + 2 * context.timing.processing_delay
        };
        context.poll_deadline(since + timeout).then(|| {
            // The leader alone could name any height.
            let endorsed = unknown_blocks.iter().filter(|(_, preparers)| preparers.len() >= one_honest);
            endorsed.for_each(|(block, _)| self.starvation.count_request(context, block.height));
            self.create_proposal_need(
                context,
                block,
                self.votes.get_preparers(block.height, block.digest).with(leader),
            )
        })
    }

    pub(super) fn create_proposal_need(&self, context: &Context, block: BlockId, holders: MemberSet) -> Need {
        // A count that changes with each block would restart the request.
        let count = block
            .height
            .saturating_sub(self.pipeline.end.height)
            .clamp(VOTES_PER_PHASE as u64, MAX_PIPELINE_DEPTH as u64)
            .next_power_of_two();
        let artifact =
            BlockArtifact::Proposals { height: block.height, digest: block.digest, count: count as u8 };
        let proposal_bytes =
            size_of::<Proposal>() + context.membership.thresholds.member_count * size_of::<LaneTip>();
        Need { artifact, holders, expected_bytes: count * proposal_bytes as u64 }
    }

    /// Verifies a response. Returns whether it had anything, or `None` if no correct member sends it.
    pub fn handle_response(
        &mut self,
        context: &Context,
        artifact: BlockArtifact,
        body: Bytes,
    ) -> Option<bool> {
        match artifact {
            BlockArtifact::Proposals { height, digest, count } => {
                self.accept_proposals(context, BlockId { height, digest }, count, &body)
            }
            BlockArtifact::Batches { height, digest, ranges } => {
                let (block, batches) = (BlockId { height, digest }, decode_ranges(context, &ranges, body)?);
                if height <= self.get_final_height() {
                    return Some(true);
                }
                self.bodies.insert_batches(block, batches);
                self.has_new_data = true;
                // A prefix of a range is no progress.
                let window_bytes =
                    |range: &BatchRange| context.get_parameters().get_window_bytes(range.tip.lane);
                Some(
                    ranges
                        .iter()
                        .any(|range| self.bodies.collect_range(block, range, window_bytes(range)).is_ok()),
                )
            }
        }
    }

    /// A correct holder sends at least the named proposal, and each further one is the parent of the previous one.
    fn accept_proposals(
        &mut self,
        context: &Context,
        mut expected: BlockId,
        count: u8,
        body: &[u8],
    ) -> Option<bool> {
        let proposals = borsh::from_slice::<Vec<Arc<Proposal>>>(body)
            .ok()
            .filter(|proposals| (1..=count.into()).contains(&proposals.len()))?;
        let mut is_any_stored = false;
        for proposal in proposals {
            let parent =
                BlockId { height: expected.height.saturating_sub(1), digest: proposal.header.parent };
            if BlockId::from(proposal.to_block_ref()) != std::mem::replace(&mut expected, parent) {
                return None;
            }
            is_any_stored |= self.accept_proposal(context, proposal).ok()?;
        }
        Some(is_any_stored)
    }

    /// Returns the response to a request, or `None` if nothing of it is held. It has no unsynced own signature.
    pub fn read_artifact(&self, context: &Context, artifact: &BlockArtifact) -> Option<Bytes> {
        let is_synced = |digest| !self.unsynced_proposals.contains(&digest);
        match *artifact {
            BlockArtifact::Proposals { height, digest, count } => {
                let chain =
                    std::iter::successors(self.blocks.get_proposal(BlockId { height, digest }), |child| {
                        self.blocks.get_proposal(BlockId {
                            height: child.header.height.checked_sub(1)?,
                            digest: child.header.parent,
                        })
                    });
                // The leader of an earlier view can sign a child of a block that it has only predicted.
                let synced = chain.take_while(|proposal| is_synced(proposal.digest));
                let proposals: Vec<_> = synced.take(usize::from(count).min(MAX_PIPELINE_DEPTH)).collect();
                (!proposals.is_empty()).then(|| encode(&proposals).into())
            }
            // The body may have own batches that wait for the same sync.
            BlockArtifact::Batches { digest, .. } if !is_synced(digest) => None,
            // A final block has other honest holders.
            BlockArtifact::Batches { height, .. }
                if height <= self.get_final_height() && self.get_leader(context.membership) == context.id =>
            {
                None
            }
            BlockArtifact::Batches { height, digest, ref ranges } => {
                let is_ascending = ranges.len() <= MAX_LANES
                    && ranges.is_sorted_by(|first, second| first.tip.lane < second.tip.lane);
                let (mut response, mut has_batches) = (Vec::new(), false);
                for range in ranges.iter().filter(|_| is_ascending) {
                    let window_bytes = context.get_parameters().get_window_bytes(range.tip.lane);
                    // An incomplete range is sent too, so that the requester's quota pays for the search.
                    let batches = self
                        .bodies
                        .collect_range(BlockId { height, digest }, range, window_bytes)
                        .unwrap_or_else(|prefix| prefix);
                    let encodings: Vec<_> = batches.iter().map(|batch| &batch.encoding).collect();
                    has_batches |= !encodings.is_empty();
                    encodings.serialize(&mut response).ok()?;
                    if response.len() as u64 >= MAX_RESPONSE_BYTES {
                        break;
                    }
                }
                has_batches.then(|| response.into())
            }
        }
    }
}

/// A correct holder sends batches that it decoded itself, each named by the tip or by the previous one, and none
/// below the range.
fn decode_ranges(context: &Context, ranges: &[BatchRange], mut body: Bytes) -> Option<Vec<Arc<Batch>>> {
    let mut batches = Vec::new();
    for range in ranges {
        if body.is_empty() {
            break;
        }
        let (mut sequence, mut digest) = (range.tip.sequence, range.tip.digest);
        for encoding in split_byte_strings(&mut body)? {
            let batch = Batch::decode(context.membership.group_id, Bytes::copy_from_slice(&encoding)).ok()?;
            if sequence <= range.previous_sequence
                || (batch.header.lane, batch.header.sequence, batch.digest)
                    != (range.tip.lane, sequence, digest)
            {
                return None;
            }
            (sequence, digest) = (sequence - 1, batch.header.parent);
            batches.push(Arc::new(batch));
        }
    }
    body.is_empty().then_some(batches)
}
