//! Finds proofs of equivocation and the members that deserve a statistical complaint.
//!
//! Invariants:
//! - Only two verified signatures that no correct member produces together make a proof.
//! - Observations of timing or silence yield only statistical complaints, which never expel.
//!
//! Memory: a few counters per replica id, and [`CONFLICTING_VOTE_DELAY_BLOCKS`] block ids.

use std::collections::VecDeque;

use stockade_consensus::{BlockId, Orderer, Phase, Vote};
use stockade_gossip::CheckPurpose;
use stockade_types::{
    BatchStatement, Channel, FinalBlock, Instant, MAX_MEMBERS, MemberSet, Proof, Reason, ReplicaId, Signature,
};

use crate::{
    group::Group,
    lag::select_lagging_members,
    tuning::*,
    wire::{Control, Gossip},
};

#[derive(Clone, Copy, Debug, Default)]
struct Observations {
    /// The height of its newest vote at the last watch, and the blocks that have since become final without another.
    vote_height: u64,
    unvoted_block_count: u64,
    /// Its stall excess at the last report.
    stall_baseline: u64,
    /// The symbols that it claims to have forwarded here, and that value and the received ones at the last watch.
    forwarded_count: u16,
    watched_counts: (u16, u64),
    skipped_interval_count: u32,
    rejected_frame_count: u64,
    throttled_at: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct MisbehaviorDetector {
    /// Indexed by replica id.
    members: [Observations; MAX_MEMBERS],
    /// Members whose conflicting vote was published in this watch interval.
    published_signers: MemberSet,
    /// Members that were sent the leader's prepare vote in this watch interval.
    answered_peers: MemberSet,
    recent_blocks: VecDeque<BlockId>,
    /// The time and the final height of the last watch.
    watched: (Instant, u64),
}

/// Returns whether `source`'s quota allows the two checks of a proof against `signer`, and one is still needed.
fn charge_proof(group: &Group, gossip: &mut Gossip, source: ReplicaId, signer: ReplicaId) -> bool {
    !group.proven_faulty.contains(signer)
        && gossip.charge_signature_checks(group.now.instant, source, CheckPurpose::Evidence, 2)
}

/// Returns a proof if `signer` signed both votes of the current view. `source` pays for the signature checks.
pub(crate) fn compare_votes(
    group: &Group,
    orderer: &Orderer,
    gossip: &mut Gossip,
    (source, signer): (ReplicaId, ReplicaId),
    votes: [Vote; 2],
) -> Option<Proof> {
    (votes[0].digest != votes[1].digest && charge_proof(group, gossip, source, signer))
        .then(|| orderer.get_votes().create_proof(signer, votes, &group.membership))?
}

impl MisbehaviorDetector {
    pub fn new() -> Self {
        Self {
            members: [Observations::default(); MAX_MEMBERS],
            published_signers: MemberSet::EMPTY,
            answered_peers: MemberSet::EMPTY,
            recent_blocks: VecDeque::new(),
            watched: (Instant::default(), 0),
        }
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.members[member.to_index()] = Observations::default();
    }

    /// A new link may be that of a new process, whose count of forwarded symbols starts at zero and so seems to have wrapped.
    pub fn reset_link(&mut self, member: ReplicaId) {
        self.members[member.to_index()].skipped_interval_count = 0;
    }

    /// Counts a violation, and returns whether the transport is due to be told again.
    pub fn record_violation(&mut self, now: Instant, member: ReplicaId) -> bool {
        let observations = &mut self.members[member.to_index()];
        observations.rejected_frame_count += 1;
        let is_due =
            observations.throttled_at.is_none_or(|throttled_at| now - throttled_at >= WATCH_INTERVAL);
        observations.throttled_at = is_due.then_some(now).or(observations.throttled_at);
        is_due
    }

    pub fn get_rejected_frame_count(&self, member: ReplicaId) -> u64 {
        self.members[member.to_index()].rejected_frame_count
    }

    pub fn record_forwarded_count(&mut self, member: ReplicaId, forwarded_count: u16) {
        self.members[member.to_index()].forwarded_count = forwarded_count;
    }

    /// Compares the tips of a final block with what their owners have stated to this replica.
    ///
    /// A correct member signs a sequence once per start, and batches of different starts are no proof.
    pub fn compare_tips(
        &self,
        group: &Group,
        orderer: &Orderer,
        gossip: &mut Gossip,
        block: &FinalBlock,
    ) -> Vec<Proof> {
        let (mut proofs, id) =
            (Vec::new(), BlockId { height: block.header.height, digest: block.summary.block });
        for tip in &block.header.cut {
            let owner = tip.lane.get_owner();
            let mut stated = group.peers[owner].recent_batches.iter().rev();
            let Some(&first) =
                stated.find(|(batch, _)| (batch.lane, batch.sequence) == (tip.lane, tip.sequence))
            else {
                continue;
            };
            if first.0.digest != tip.digest
                && let Some(signed) = orderer.get_tip_signature(id, tip)
                && signed.start_id == first.0.start_id
            {
                proofs.extend(verify_batch_conflict(
                    group,
                    gossip,
                    first,
                    (BatchStatement { digest: tip.digest, ..first.0 }, signed.signature),
                ));
            }
        }
        proofs
    }

    /// An equivocator shows each member only one of its votes, so votes for a losing block are passed on.
    pub fn publish_conflicting_votes(
        &mut self,
        group: &Group,
        orderer: &Orderer,
        gossip: &mut Gossip,
        block: &FinalBlock,
    ) {
        self.recent_blocks.push_back(BlockId { height: block.header.height, digest: block.summary.block });
        let is_settled = self.recent_blocks.len() > CONFLICTING_VOTE_DELAY_BLOCKS;
        let Some(block) = self.recent_blocks.pop_front_if(|_| is_settled) else { return };
        let (epoch, view) = (group.membership.epoch.number, orderer.get_view());
        for (signer, vote) in orderer.get_votes().get_conflicting_votes(block.height, block.digest) {
            if self.published_signers.insert(signer) {
                let conflicting_vote = Control::ConflictingVote { epoch, view, signer, vote };
                group.peers.members.iter().for_each(|peer| {
                    _ = gossip.send_control(group.now.instant, peer, Channel::Control, &conflicting_vote)
                });
            }
        }
    }

    /// An honest member prepares another block than the leader did only if the leader signed both. It gets the
    /// missing half of the proof at once, because a split group finalizes nothing.
    pub fn answer_conflicting_prepare(
        &mut self,
        group: &Group,
        orderer: &Orderer,
        gossip: &mut Gossip,
        peer: ReplicaId,
        vote: Vote,
    ) {
        let (epoch, view, signer) =
            (group.membership.epoch.number, orderer.get_view(), orderer.get_leader(&group.membership));
        if vote.phase == Phase::Prepare
            && let Some(proposed) = orderer.get_votes().get_vote(signer, Phase::Prepare, vote.height)
            && proposed.digest != vote.digest
            && self.answered_peers.insert(peer)
        {
            gossip.send_control(
                group.now.instant,
                peer,
                Channel::Control,
                &Control::ConflictingVote { epoch, view, signer, vote: proposed },
            );
        }
    }

    /// Once per watch interval, returns the members to report. Without `can_observe`, all of them are excused.
    pub fn watch_members(
        &mut self,
        group: &Group,
        orderer: &Orderer,
        gossip: &Gossip,
        can_observe: bool,
    ) -> Vec<(ReplicaId, Reason)> {
        let (now, height) = (group.now.instant, orderer.get_final_height());
        let (watched_at, watched_height) = self.watched;
        if now - watched_at < WATCH_INTERVAL {
            return Vec::new();
        }
        self.watched = (now, height);
        (self.published_signers, self.answered_peers) = Default::default();
        // A correct member signs its votes for the epoch and view that its status names.
        let mut reports: Vec<_> = (orderer.get_votes().get_distrusted().iter())
            .map(|forger| (forger, Reason::InvalidSignature))
            .collect();
        // A correct member's responses and symbols are late or lost when the load fills its link.
        let is_loaded = orderer.is_load_heavy(&group.to_context());
        let lagging = select_lagging_members(group, height);
        for member in group.peers.members.iter() {
            let (peer, counters, observations) = (
                &group.peers[member],
                gossip.get_holder_counters(member),
                &mut self.members[member.to_index()],
            );
            let is_excused = !can_observe || !peer.is_responsive(now) || !peer.position.is_voter;
            let counts = (observations.forwarded_count, gossip.get_symbol_count(member));
            let previous = std::mem::replace(&mut observations.watched_counts, counts);
            // The leader gets no slices, and a member that got none from the leader claims none.
            let is_skipped = !is_excused
                && !is_loaded
                && orderer.get_leader(&group.membership) != group.id
                && 4 * counts.1.saturating_sub(previous.1) < counts.0.wrapping_sub(previous.0).into();
            observations.skipped_interval_count =
                if is_skipped { observations.skipped_interval_count + 1 } else { 0 };
            // A member that is late for a block still prepares a certified one, unless it is catching up with earlier views.
            let vote_height = peer.get_voted_height();
            let has_voted = std::mem::replace(&mut observations.vote_height, vote_height) < vote_height;
            observations.unvoted_block_count = if has_voted || is_excused || lagging.contains(member) {
                0
            } else {
                observations.unvoted_block_count + height.saturating_sub(watched_height)
            };
            let stall_excess = counters.stalled_request_count.saturating_sub(counters.delivered_count / 4);
            if is_excused || is_loaded {
                observations.stall_baseline = stall_excess;
            }
            if stall_excess > observations.stall_baseline + MAX_STALL_EXCESS {
                observations.stall_baseline = stall_excess;
                reports.push((member, Reason::Withholding));
            } else if observations.unvoted_block_count > MAX_VOTE_LAG_BLOCKS {
                reports.push((member, Reason::MissingVotes));
            } else if observations.skipped_interval_count >= MAX_SKIPPED_INTERVALS {
                reports.push((member, Reason::PartialAdverts));
            }
        }
        reports
    }
}

/// Returns a proof if the lane's owner signed both statements in its current incarnation. It pays for the checks.
pub(crate) fn verify_batch_conflict(
    group: &Group,
    gossip: &mut Gossip,
    first: (BatchStatement, Signature),
    second: (BatchStatement, Signature),
) -> Option<Proof> {
    let owner = first.0.lane.get_owner();
    let is_current = group
        .membership
        .epoch
        .get_member(owner)
        .is_some_and(|member| member.incarnation == first.0.incarnation);
    let proof = Proof::Batch { first, second };
    (is_current && charge_proof(group, gossip, owner, owner) && proof.verify(&group.delivered_epochs).is_ok())
        .then_some(proof)
}
