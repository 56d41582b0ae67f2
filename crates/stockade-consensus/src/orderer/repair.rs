//! Derives which proposals and batches to request, verifies the responses, and answers such requests from memory.
//!
//! Invariant: a body of the current view is requested only when no more honest slices can be on their way. So `f`
//! members that withhold, corrupt or delay their slices or votes cause no request under an honest leader.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{Batch, Digest, LaneTip, MAX_LANES, MemberSet, Proposal, encode};

use super::{BlockBody, Orderer, VOTES_PER_PHASE, split_byte_strings};
use crate::{
    BatchRange, BlockId, Context,
    body_store::BodyError,
    pipeline::PipelineBlock,
    timing::{get_slice_timeout, get_transfer_time},
    tuning::*,
};

/// What a request for part of a recent block names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockArtifact {
    /// A proposal and up to `count - 1` ancestors, in descending order: a `Vec<Proposal>`.
    Proposals { height: u64, digest: Digest, count: u8 },
    /// For each of the first ranges, a `Vec<Bytes>` of its batches in descending order, or an empty one.
    Batches { height: u64, digest: Digest, ranges: Vec<BatchRange> },
    /// A [`BlockBody`] with the batches that the block orders, or with none if they are not held or are too large.
    Body { height: u64, digest: Digest },
}

impl BlockArtifact {
    pub fn get_block_digest(&self) -> Digest {
        let (Self::Proposals { digest, .. } | Self::Batches { digest, .. } | Self::Body { digest, .. }) =
            self;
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
        let body_needs = if self.is_starved() { self.collect_body_needs(context) } else { Vec::new() };
        needs.extend(
            self.collect_proposal_need(context)
                .filter(|_| body_needs.is_empty() || !self.is_next_block_prepared(context)),
        );
        needs.extend(body_needs);
        if self.pipeline.count_held_blocks() == self.pipeline.blocks.len() {
            return needs;
        }
        let (now, leader) = (context.now.instant, self.get_leader(context.membership));
        let relays = context.peers.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        let (slice_timeout, is_starved, has_anchor) =
            (get_slice_timeout(context), self.is_starved(), self.has_anchor());
        let decoders = self.select_decoders(context);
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
            if (relays - preparers).is_empty() {
                due_at = due_at.min(*block.relayed_at.get_or_insert(now) + margin);
            }
            // A request that leaves just after the prepare vote reaches the holders just after their slices, and its
            // response arrives with their commit votes.
            if is_starved {
                due_at = block.added_at + ARRIVAL_MARGIN;
            }
            let is_inherited = has_anchor && block.proposal.header.view < self.voter.get_view();
            if block.requested_at.is_some() || is_inherited || context.poll_deadline(due_at) {
                block.requested_at.get_or_insert(now);
                // The leader's link carries every new body, so it is asked last.
                needs.extend(Need::for_body(
                    block,
                    if is_advertised {
                        committers
                    } else if is_starved {
                        decoders
                    } else {
                        preparers
                    }
                    .without(leader),
                ));
            }
        }
        needs
    }

    /// Returns whether blocks become final that this replica does not decode, as a leader and its colluders can arrange.
    pub fn is_starved(&self) -> bool {
        self.starvation > STARVATION_PER_BLOCK
    }

    /// Returns the members that committed the newest certified block in time. The other starved members did not.
    fn select_decoders(&self, context: &Context) -> MemberSet {
        context.peers.select_members(|peer| peer.commit_height >= self.get_certified_height())
    }

    fn is_next_block_prepared(&self, context: &Context) -> bool {
        let mut prepared = self.votes.get_prepared_blocks(self.pipeline.end.height);
        prepared.any(|(height, _, preparers)| {
            height == self.pipeline.end.height + 1
                && preparers.len() >= context.membership.thresholds.one_honest
        })
    }

    /// A starved replica that gets no proposals either requests each with its body, in one round trip.
    fn collect_body_needs(&self, context: &Context) -> Vec<Need> {
        let (leader, decoders) = (self.get_leader(context.membership), self.select_decoders(context));
        let unknown = self.votes.get_prepared_blocks(self.pipeline.end.height).filter(
            |&(height, digest, preparers)| {
                preparers.len() >= context.membership.thresholds.one_honest
                    && self.blocks.get_proposal(BlockId { height, digest }).is_none()
            },
        );
        let to_need = |(height, digest, preparers): (_, _, MemberSet)| Need {
            artifact: BlockArtifact::Body { height, digest },
            holders: (preparers & decoders).without(leader),
            expected_bytes: MAX_RESPONSE_BYTES / 4,
        };
        unknown.take(MAX_PIPELINE_DEPTH).map(to_need).collect()
    }

    fn collect_proposal_need(&mut self, context: &Context) -> Option<Need> {
        let (leader, one_honest) =
            (self.get_leader(context.membership), context.membership.thresholds.one_honest);
        let unknown_block = self.votes.get_prepared_blocks(self.get_final_height()).find_map(
            |(height, digest, preparers)| {
                let block = BlockId { height, digest };
                let is_known =
                    self.blocks.get_proposal(block).is_some_and(|stored| stored.view == self.get_view());
                (!is_known && (preparers.contains(leader) || preparers.len() >= one_honest)).then_some(block)
            },
        );
        let Some(block) = self.missing_block.or(unknown_block) else {
            self.missing_block_since = None;
            return None;
        };
        let since = *self.missing_block_since.get_or_insert(context.now.instant);
        // A block of the current view also arrives inside its body.
        let timeout = if block.height <= self.views.base_height || self.is_starved() {
            Duration::ZERO
        } else {
            get_slice_timeout(context) / 2 + ARRIVAL_MARGIN + 2 * context.timing.processing_delay
        };
        context.poll_deadline(since + timeout).then(|| {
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
            BlockArtifact::Body { height, digest } => {
                self.accept_body(context, BlockId { height, digest }, body)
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
                        .any(|range| self.bodies.collect_range(block, range, window_bytes(range)).is_some()),
                )
            }
        }
    }

    /// A correct holder sends the named proposal, which it verified, and no batch or exactly those that the block
    /// orders, in ascending order. So each is a tip, or the parent of the next one.
    fn accept_body(&mut self, context: &Context, block: BlockId, encoding: Bytes) -> Option<bool> {
        let BlockBody { proposal, batches } = BlockBody::decode(encoding)
            .filter(|body| BlockId::from(body.proposal.to_block_ref()) == block)?;
        let (mut verified, mut parent) = (Vec::new(), None);
        for encoding in batches.iter().rev() {
            let batch = Batch::decode(context.membership.group_id, Bytes::copy_from_slice(encoding)).ok()?;
            (parent == Some(batch.digest) || proposal.header.cut.contains(&batch.to_tip())).then_some(())?;
            parent = Some(batch.header.parent);
            verified.push(Arc::new(batch));
        }
        if !self.accept_proposal(context, proposal).ok()? {
            return Some(true);
        }
        self.bodies.insert_batches(block, verified);
        self.has_new_data = true;
        self.update_pipeline(context);
        Some(self.pipeline.find_index(block).is_none_or(|index| self.pipeline.blocks[index].body.is_ok()))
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

    /// Returns the response to a request, or `None` if nothing of it is held.
    pub fn read_artifact(&self, context: &Context, artifact: &BlockArtifact) -> Option<Bytes> {
        match *artifact {
            BlockArtifact::Proposals { height, digest, count } => {
                let chain =
                    std::iter::successors(self.blocks.get_proposal(BlockId { height, digest }), |child| {
                        self.blocks.get_proposal(BlockId {
                            height: child.header.height.checked_sub(1)?,
                            digest: child.header.parent,
                        })
                    });
                let proposals: Vec<_> = chain.take(usize::from(count).min(MAX_PIPELINE_DEPTH)).collect();
                (!proposals.is_empty()).then(|| encode(&proposals).into())
            }
            BlockArtifact::Body { height, digest } => {
                let block = BlockId { height, digest };
                let batches = self
                    .bodies
                    .list_ordered_batches(block, 2 * MAX_RESPONSE_BYTES)
                    .map(|batch| batch.encoding.clone());
                Some(
                    encode(&BlockBody {
                        proposal: self.blocks.get_proposal(block)?.clone(),
                        batches: batches.collect(),
                    })
                    .into(),
                )
            }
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
                    let batches = self
                        .bodies
                        .collect_range(BlockId { height, digest }, range, window_bytes)
                        .unwrap_or_default();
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
