//! Decides whether the replica may sign, and rejoins the group if its signing state is lost or stale.
//!
//! Invariant: after a start, nothing is signed until `q - 1` other members have shown their newest statements from
//! this key and the signing state covers them all. A replica that may have forgotten a signature signs only a
//! rejoin request, and votes again from the epoch that adopts the request's fresh nonce. The nonce is stored, so that
//! a restart during the rejoin does not cost another rate-limited epoch change.

use std::time::Duration;

use stockade_consensus::{LaneWriter, Phase, Vote};
use stockade_types::{
    Batch, BatchStatement, BlockRef, Certificate, CommitStatement, Digest, Instant, LaneId, LaneTip, Member,
    MemberSet, PrepareStatement, Record, ReplicaId, SigningState, encode,
};

use super::{Replica, durability::Effect};
use crate::{
    Role,
    wire::{Control, NewestStatements},
};

const REJOIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A replica that has lost one of its own unordered batches for this long starts a new incarnation.
const OWN_LANE_GAP_TIMEOUT: Duration = Duration::from_secs(10);
/// The replica accepts messages while it has heard from a quorum within this time.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// The replica accepts messages while it is at most this far behind.
const MAX_READY_LAG_BLOCKS: u64 = 64;
const STARTUP_GRACE: Duration = Duration::from_secs(1);
/// Covers a redial, the watch interval that spans the end of an outage, and the 1.5 s for which a lane stays late.
const RECOVERY_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct RejoinState {
    /// Fresh for each start and each loss of the signing state.
    nonce: Digest,
    /// What the disk is known to have signed: its state at the start, or nothing while it rejoins.
    initial_state: SigningState,
    answered: MemberSet,
    requested_at: Option<Instant>,
    gap_since: Option<Instant>,
    /// The group's height when everything else allowed readiness. Below it, the replica would deny earlier receipts.
    ready_height: Option<u64>,
    /// When the replica was last not ready, or had fewer than a quorum of responsive members.
    outage_at: Instant,
}

impl RejoinState {
    pub fn new(nonce: Digest, signing_state: Option<SigningState>) -> Self {
        let initial_state = signing_state.filter(|state| state.rejoin_nonce.is_none()).unwrap_or_default();
        Self {
            nonce,
            initial_state,
            answered: MemberSet::EMPTY,
            requested_at: None,
            gap_since: None,
            ready_height: None,
            outage_at: Instant::default(),
        }
    }

    pub fn enter_epoch(&mut self) {
        (self.answered, self.requested_at) = (MemberSet::EMPTY, None);
    }
}

fn keep_newer<T, K: Ord>(slot: &mut Option<T>, value: T, get_rank: impl Fn(&T) -> K) {
    if slot.as_ref().is_none_or(|stored| get_rank(stored) < get_rank(&value)) {
        *slot = Some(value);
    }
}

impl Replica {
    pub(super) fn record_vote_statement(&mut self, signer: ReplicaId, epoch: u64, view: u64, vote: Vote) {
        let (block, statements) =
            (vote.to_block_ref(epoch, view), &mut self.peers[signer.to_index()].statements);
        match vote.phase {
            Phase::Prepare => {
                keep_newer(&mut statements.prepare, (PrepareStatement { block }, vote.signature), |signed| {
                    signed.0.block
                })
            }
            Phase::Commit => {
                keep_newer(
                    &mut statements.commit,
                    (CommitStatement { block, summary: vote.summary }, vote.signature),
                    |signed| signed.0.block,
                );
            }
        }
    }

    pub(super) fn record_certificate_statements(&mut self, certificate: &Certificate) {
        let BlockRef { epoch, view, height, digest } = certificate.block;
        for vote in &certificate.signatures {
            let summary = vote.attests_summary.then_some(certificate.summary);
            self.record_vote_statement(
                vote.signer,
                epoch,
                view,
                Vote { phase: Phase::Commit, height, digest, summary, signature: vote.signature },
            );
        }
    }

    /// The stored prepare certificate has the only votes above the final height that survive a restart.
    pub(super) fn record_prepared_statements(&mut self) {
        let Some(certificate) = self.voter.get_state().prepared.clone() else { return };
        let BlockRef { epoch, view, height, digest } = certificate.block;
        for &(signer, signature) in &certificate.signatures {
            let vote = Vote { phase: Phase::Prepare, height, digest, summary: None, signature };
            self.record_vote_statement(signer, epoch, view, vote);
        }
    }

    pub(super) fn record_batch_statement(&mut self, batch: &Batch) {
        let lane = batch.header.lane;
        let slot =
            &mut self.peers[lane.get_owner().to_index()].statements.batches[usize::from(lane.is_bulk())];
        keep_newer(slot, (batch.to_statement(), batch.signature), |signed| {
            (signed.0.incarnation, signed.0.sequence)
        });
    }

    pub(super) fn answer_query(&mut self, peer: ReplicaId, nonce: Digest) {
        let statements = Box::new(self.get_peer(peer).statements.clone());
        self.send_control(peer, Control::Answer { nonce, epoch: self.membership.epoch.number, statements });
    }

    pub(super) fn handle_answer(
        &mut self,
        peer: ReplicaId,
        nonce: Digest,
        epoch: u64,
        statements: &NewestStatements,
    ) {
        if self.role != Role::Recovering
            || nonce != self.rejoin.nonce
            || !self.charge_consensus_checks(peer, 4)
        {
            return;
        }
        if self.reveals_forgotten_statement(statements) {
            self.discard_signing_state();
        } else if epoch <= self.membership.epoch.number {
            self.rejoin.answered.insert(peer);
        }
    }

    fn reveals_forgotten_statement(&self, statements: &NewestStatements) -> bool {
        let (state, key, group_id) =
            (&self.rejoin.initial_state, self.config.key.get_public_key(), self.membership.group_id);
        let incarnation = self.membership.epoch.get_member(self.id).map_or(0, |member| member.incarnation);
        let is_uncovered = |block: BlockRef, covered: Option<BlockRef>| {
            block.epoch >= state.epoch.max(incarnation) && Some(block) > covered
        };
        let is_batch_uncovered = |batch: &BatchStatement| {
            let covered_sequence =
                state.lane_tips.iter().find(|tip| tip.lane == batch.lane).map_or(0, |tip| tip.sequence);
            batch.incarnation >= incarnation
                && (Some(batch.incarnation), batch.sequence) > (state.incarnation, covered_sequence)
        };
        let prepared = state.prepared.as_ref().map(|certificate| certificate.block);
        statements.prepare.is_some_and(|(vote, signature)| {
            is_uncovered(vote.block, state.last_prepare) && key.verify_statement(group_id, &vote, &signature)
        }) || statements.commit.is_some_and(|(vote, signature)| {
            is_uncovered(vote.block, prepared) && key.verify_statement(group_id, &vote, &signature)
        }) || statements.batches.iter().flatten().any(|(batch, signature)| {
            is_batch_uncovered(batch) && key.verify_statement(group_id, batch, signature)
        })
    }

    pub(super) fn discard_signing_state(&mut self) {
        tracing::warn!("the signing state is lost or stale; the replica stops signing until it has rejoined");
        self.rejoin = RejoinState::new(Digest::of_value("stockade/start-nonce", &self.rejoin.nonce), None);
        self.voter.record_rejoin(self.rejoin.nonce);
        self.run_after_sync(Effect::SigningState);
        self.become_observer();
    }

    fn become_observer(&mut self) {
        (self.role, self.is_ready, self.own_lanes.writer, self.rejoin.gap_since) =
            (Role::Observer, false, None, None);
        self.own_lanes.published_sequences = [0; 2];
        self.outbox.clear_votes();
    }

    /// Returns the newest signed tips of the own lanes in `member`'s incarnation, or `None` if they are unknown.
    fn get_signed_tips(&self, member: &Member) -> Option<[LaneTip; 2]> {
        let state = self.voter.get_state();
        let final_tips = LaneId::both_of(self.id).map(|lane| self.get_lane(lane).get_final_tip());

        if state.incarnation == Some(member.incarnation) {
            let tips: [LaneTip; 2] = state.lane_tips.clone().try_into().ok()?;
            // A final batch that the state does not cover was signed by another copy of this disk.
            tips.iter()
                .zip(&final_tips)
                .all(|(tip, final_tip)| tip.sequence > final_tip.sequence || tip == final_tip)
                .then_some(tips)
        } else {
            // A disk that was just initialized has no nonce, like a member that an operator added.
            (state.incarnation.is_none() && state.rejoin_nonce == member.rejoin_nonce).then_some(final_tips)
        }
    }

    pub(super) fn update_role(&mut self) {
        let now = self.now.instant;
        let membership = self.membership.clone();
        let member = membership
            .epoch
            .get_member(self.id)
            .filter(|member| member.public_key == self.config.key.get_public_key());
        if self.is_in_newest_epoch() {
            match (member, member.and_then(|member| self.get_signed_tips(member)), self.role) {
                (Some(member), Some(tips), Role::Recovering | Role::Observer) => {
                    self.confirm_signing_state(member, tips)
                }
                (Some(_), Some(tips), Role::Voter) => self.watch_own_lanes(tips),
                (Some(_), None, _) => match self.voter.get_state().rejoin_nonce {
                    Some(nonce) => self.request_rejoin(nonce),
                    None => self.discard_signing_state(),
                },
                (None, ..) => self.become_observer(),
            }
        }
        let voter_count = self
            .select_members(|peer| peer.position.is_voter && peer.is_heard_within(now, QUORUM_TIMEOUT))
            .len()
            + 1;
        let (height, group_height) = (self.ledger.get_head().height, self.get_group_height());
        let is_eligible = self.role == Role::Voter
            && !self.is_draining
            && self.catch_up.has_retained_history()
            && voter_count >= membership.thresholds.quorum
            && group_height <= height + MAX_READY_LAG_BLOCKS;
        let ready_height = self.rejoin.ready_height.unwrap_or(group_height).min(group_height);
        self.rejoin.ready_height = is_eligible.then_some(ready_height);
        self.is_ready = is_eligible && height >= ready_height;
        let responsive_count = self.select_members(|peer| peer.is_responsive(now)).len() + 1;
        if !self.is_ready || responsive_count < membership.thresholds.quorum {
            self.rejoin.outage_at = now;
        }
    }

    /// Returns whether this replica's own outage may still be the reason that batches reach it late or indirectly.
    pub(super) fn is_recovering_from_outage(&self) -> bool {
        self.now.instant - self.rejoin.outage_at < RECOVERY_DURATION
    }

    fn confirm_signing_state(&mut self, member: &Member, tips: [LaneTip; 2]) {
        self.role = Role::Recovering;
        let answered_count = (self.rejoin.answered & self.membership.members).len();
        if answered_count + 1 >= self.membership.thresholds.quorum && !self.is_lagging() {
            return self.become_voter(member, tips);
        }
        for peer in (self.get_other_members() - self.rejoin.answered).iter() {
            if self.take_repeat_turn(peer) {
                self.send_control(peer, Control::Query { nonce: self.rejoin.nonce });
            }
        }
    }

    fn become_voter(&mut self, member: &Member, tips: [LaneTip; 2]) {
        tracing::debug!(incarnation = member.incarnation, "became a voter");
        self.role = Role::Voter;
        self.own_lanes.writer = Some(LaneWriter::new(
            self.membership.group_id,
            self.config.key.clone(),
            member.incarnation,
            tips,
        ));
        self.own_lanes.published_sequences = tips.map(|tip| tip.sequence);
        self.voter.record_lanes(member.incarnation, tips);
        self.suspicion.grace_until = self.now.instant + STARTUP_GRACE;
        self.announce_view();
    }

    /// Damage can destroy a batch that was signed but never sent. Its lane can then continue only in a new incarnation.
    fn watch_own_lanes(&mut self, tips: [LaneTip; 2]) {
        let has_gap = self.is_ready
            && tips.iter().any(|tip| self.get_lane(tip.lane).get_head().sequence < tip.sequence);
        self.rejoin.gap_since = self.rejoin.gap_since.or(Some(self.now.instant)).filter(|_| has_gap);
        if self.rejoin.gap_since.is_some_and(|since| self.now.instant - since > OWN_LANE_GAP_TIMEOUT) {
            self.discard_signing_state();
        }
    }

    /// The request is sent only once the replica has caught up, so that it can vote as soon as it is adopted.
    fn request_rejoin(&mut self, nonce: Digest) {
        self.role = Role::Observer;
        let now = self.now.instant;
        let carriers = self.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        if self.is_lagging()
            || carriers.is_empty()
            || self.rejoin.requested_at.is_some_and(|at| now - at < REJOIN_REQUEST_INTERVAL)
        {
            return;
        }
        self.rejoin.requested_at = Some(now);
        let record = encode(&Record::create_rejoin(&self.config.key, &self.membership, self.id, nonce));
        // Consecutive requests go to consecutive members, so hostile carriers only delay the request.
        let turn = (now.0 / REJOIN_REQUEST_INTERVAL.as_micros() as u64) as usize;
        for carrier in
            carriers.iter().chain(carriers.iter()).skip(3 * turn % carriers.len()).take(3.min(carriers.len()))
        {
            self.send_control(carrier, Control::Record(record.clone().into()));
        }
    }
}
