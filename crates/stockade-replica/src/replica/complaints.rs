//! Turns local observations into proofs and complaints.
//!
//! Invariant: an observation alone never disconnects a member. It lowers the member's quota and rank here, and the
//! sanction follows from the log. Observations of timing or silence file only statistical complaints.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::{BlockId, Phase, Vote};
use stockade_types::{FinalBlock, Instant, LaneId, MAX_MEMBERS, MemberSet, Proof, Reason, Record, ReplicaId};

use super::Replica;
use crate::{Output, wire::Control};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A responsive voter whose commit votes are absent for this many blocks is reported.
const MAX_VOTE_LAG_BLOCKS: u64 = 400;
/// A responsive member is reported once its stalled requests exceed its delivered ones by this number.
const MAX_STALL_EXCESS: u64 = 8;
/// A hostile lane can give large batches to one honest member only, whose uplink then delays every response. Stalls of
/// timely voters are therefore not counted for this long after a request for batches of at least this size.
const HEAVY_FETCH_DURATION: Duration = Duration::from_secs(5);
const MIN_HEAVY_BATCH_BYTES: u64 = 8_000;
/// A watch interval counts as skipped if a lane grew by this many batches, of which its owner sent fewer than half.
const MIN_SKIPPED_BATCHES: u64 = 3;
/// Each skipped interval adds the first value to a lane's score, and each other one takes 1 off. From the second value
/// on the owner is reported, so that random loss and a single outage cause no complaint.
const SKIP_SCORE: (u32, u32) = (4, 10);
/// Votes are compared with a final block this many blocks later, when late votes have arrived too.
const DISSENT_DELAY_BLOCKS: usize = 8;

/// How a member's main lane reaches this replica.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LaneSupply {
    /// Batches that the owner sent in this watch interval.
    pub direct_count: u64,
    head_sequence: u64,
    skip_score: u32,
}

impl LaneSupply {
    /// Ends a watch interval, and returns whether the owner skipped this replica in it.
    fn end_interval(&mut self, head_sequence: u64, is_excused: bool) -> bool {
        let added_count = head_sequence.saturating_sub(self.head_sequence);
        let is_skipped =
            !is_excused && added_count >= MIN_SKIPPED_BATCHES && 2 * self.direct_count < added_count;
        let skip_score = match is_skipped {
            true => (self.skip_score + SKIP_SCORE.0).min(2 * SKIP_SCORE.1),
            false => self.skip_score.saturating_sub(1),
        };
        *self = Self { direct_count: 0, head_sequence, skip_score };
        is_skipped
    }
}

#[derive(Debug)]
pub(super) struct ComplaintState {
    /// Members against which this replica has filed a proof.
    pub convicted: MemberSet,
    /// Members whose dissenting vote was published in this watch interval.
    published_dissenters: MemberSet,
    /// Members that were sent the leader's prepare vote in this watch interval.
    answered_dissenters: MemberSet,
    recent_blocks: VecDeque<BlockId>,
    watched_at: Instant,
    heavy_fetch_until: Instant,
    pub supplies: [LaneSupply; MAX_MEMBERS],
    /// Per member: the final height at which it was last unable to vote, and its stall excess at the last report.
    baselines: [(u64, u64); MAX_MEMBERS],
}

impl Default for ComplaintState {
    fn default() -> Self {
        Self {
            convicted: MemberSet::EMPTY,
            published_dissenters: MemberSet::EMPTY,
            answered_dissenters: MemberSet::EMPTY,
            recent_blocks: VecDeque::new(),
            watched_at: Instant::default(),
            heavy_fetch_until: Instant::default(),
            supplies: [LaneSupply::default(); MAX_MEMBERS],
            baselines: [(0, 0); MAX_MEMBERS],
        }
    }
}

impl Replica {
    pub(super) fn blame_member(&mut self, member: ReplicaId, reason: Reason) {
        if !std::mem::replace(&mut self.peers[member.to_index()].is_hostile, true) {
            tracing::warn!(%member, ?reason, "a member violated the protocol");
            self.outputs.push_back(Output::Throttle { peer: member });
        }
        self.reporter.report_misbehavior(self.now, member, reason);
    }

    /// Files a statistical complaint.
    pub(super) fn report_member(&mut self, member: ReplicaId, reason: Reason) {
        tracing::debug!(%member, ?reason, "reported a member");
        self.reporter.report_misbehavior(self.now, member, reason);
    }

    pub(super) fn file_proof(&mut self, culprit: ReplicaId, proof: Proof) {
        if self.complaints.convicted.insert(culprit) {
            self.reporter.queue_record(self.id, Record::Proof(proof));
            self.suspicion.review_at = Some(self.now.instant);
        }
    }

    /// Files a proof if `signer` signed both votes. `source` pays for the signature checks.
    pub(super) fn compare_votes(&mut self, source: ReplicaId, signer: ReplicaId, votes: [Vote; 2]) {
        if votes[0].digest != votes[1].digest
            && !self.complaints.convicted.contains(signer)
            && self.charge_signature_checks(source, 2)
            && let Some(proof) = self.votes.create_proof(signer, votes, &self.membership)
        {
            self.file_proof(signer, proof);
        }
    }

    /// An equivocator shows each member only one of its votes, so votes for a losing block are passed on.
    pub(super) fn publish_dissenting_votes(&mut self, block: &FinalBlock) {
        let recent_blocks = &mut self.complaints.recent_blocks;
        recent_blocks.push_back(BlockId { height: block.header.height, digest: block.summary.block });
        let Some(block) =
            (recent_blocks.len() > DISSENT_DELAY_BLOCKS).then(|| recent_blocks.pop_front()).flatten()
        else {
            return;
        };
        let (epoch, view) = (self.membership.epoch.number, self.voter.get_view());
        for (signer, vote) in self.votes.get_dissenting_votes(block.height, block.digest).collect::<Vec<_>>()
        {
            if self.complaints.published_dissenters.insert(signer) {
                self.get_other_members().iter().for_each(|peer| {
                    _ = self.send_control(peer, Control::Dissent { epoch, view, signer, vote })
                });
            }
        }
    }

    /// An honest member prepares another block than the leader did only if the leader signed both. It gets the
    /// missing half of the proof at once, because a split group finalizes nothing.
    pub(super) fn answer_conflicting_prepare(&mut self, peer: ReplicaId, vote: Vote) {
        let (epoch, view, signer) = (self.membership.epoch.number, self.voter.get_view(), self.get_leader());
        if vote.phase == Phase::Prepare
            && let Some(proposed) = self.votes.get_vote(signer, Phase::Prepare, vote.height)
            && proposed.digest != vote.digest
            && self.complaints.answered_dissenters.insert(peer)
        {
            self.send_control(peer, Control::Dissent { epoch, view, signer, vote: proposed });
        }
    }

    pub(super) fn handle_dissent(
        &mut self,
        peer: ReplicaId,
        (epoch, view): (u64, u64),
        signer: ReplicaId,
        vote: Vote,
    ) {
        if self.is_current_member(peer, epoch)
            && view == self.voter.get_view()
            && let Some(stored) = self.votes.get_vote(signer, vote.phase, vote.height)
        {
            self.compare_votes(peer, signer, [stored, vote]);
        }
    }

    /// Returns the number of final blocks since the last one for which `member`'s commit vote arrived.
    pub(super) fn get_vote_lag(&self, member: ReplicaId) -> u64 {
        let voted_height = self.get_peer(member).statements.commit.map_or(0, |(vote, _)| vote.block.height);
        self.ledger.get_head().height.saturating_sub(voted_height)
    }

    /// Returns the responsive members whose commit votes arrive in time to matter.
    pub(super) fn get_timely_voters(&self) -> MemberSet {
        let delay = 2 * self.timing.round_trip + 4 * self.timing.noise + Duration::from_millis(100);
        let max_lag = delay.div_duration_f64(self.get_block_interval()) as u64 + 1;
        let responsive = self.select_members(|peer| peer.is_responsive(self.now.instant));
        responsive.iter().filter(|&member| self.get_vote_lag(member) <= max_lag).collect()
    }

    pub(super) fn record_batch_request(&mut self, lane: LaneId) {
        if self.lane_watch.estimate_batch_bytes(lane) >= MIN_HEAVY_BATCH_BYTES {
            self.complaints.heavy_fetch_until = self.now.instant + HEAVY_FETCH_DURATION;
        }
    }

    pub(super) fn watch_members(&mut self) {
        let (now, height) = (self.now.instant, self.ledger.get_head().height);
        if now - self.complaints.watched_at < WATCH_INTERVAL {
            return;
        }
        (self.complaints.watched_at, self.complaints.published_dissenters) = (now, MemberSet::EMPTY);
        self.complaints.answered_dissenters = MemberSet::EMPTY;
        self.votes
            .get_distrusted()
            .iter()
            .for_each(|forger| self.blame_member(forger, Reason::InvalidSignature));
        let mut lossy_count = 0;
        for member in self.get_other_members().iter() {
            let (vote_lag, counters) = (self.get_vote_lag(member), self.fetcher.get_counters(member));
            let head_sequence = self.get_lane(LaneId::main_of(member)).get_head().sequence;
            let is_excused = !self.is_ready
                || self.own_lanes.is_space_low
                || !self.get_peer(member).is_responsive(now)
                || self.is_dispersed_lane(LaneId::main_of(member));
            if self.complaints.supplies[member.to_index()].end_interval(head_sequence, is_excused) {
                self.lane_watch.record_skipped_lane(now, member);
                if self.complaints.supplies[member.to_index()].skip_score >= SKIP_SCORE.1 {
                    self.report_member(member, Reason::PartialAdverts);
                }
            }
            let peer = &mut self.peers[member.to_index()];
            lossy_count += usize::from(peer.detect_loss(now));
            let (excused_height, stall_baseline) = &mut self.complaints.baselines[member.to_index()];
            let stall_excess = counters.stalled_request_count.saturating_sub(counters.delivered_count / 4);
            if !self.is_ready || !peer.is_responsive(now) || !peer.position.is_voter {
                (*excused_height, *stall_baseline) = (height, stall_excess);
            } else if now < self.complaints.heavy_fetch_until && !peer.is_late_voter {
                *stall_baseline = stall_excess;
            } else if stall_excess > *stall_baseline + MAX_STALL_EXCESS {
                *stall_baseline = stall_excess;
                self.report_member(member, Reason::Withholding);
            } else if vote_lag.min(height - *excused_height) > MAX_VOTE_LAG_BLOCKS {
                self.report_member(member, Reason::MissingVotes);
            }
        }
        // Loss on that many links within one interval is likely to affect the others too.
        if lossy_count >= 2 && 8 * lossy_count >= self.membership.thresholds.member_count {
            self.peers
                .iter_mut()
                .for_each(|peer| peer.lossy_until = peer.lossy_until.max(now + 3 * WATCH_INTERVAL));
        }
        if lossy_count > 0 && self.spare_votes.is_lacking(now) {
            self.make_adverts_prompt();
        }
    }
}
