//! Decides whether the replica may sign, and how it rejoins the group if its signing state is lost or stale.
//!
//! Invariant: after a start, nothing is signed until `q - 1` other members have shown their newest statements from
//! this key and the signing state covers them all. A replica that may have forgotten a signature signs only a
//! rejoin request, and votes again from the epoch that adopts the request's fresh nonce. The nonce is stored, so that
//! a restart during the rejoin does not cost another rate-limited epoch change.
//! Those members need not hold the newest batches, so a start may sign a sequence again. Its own start id keeps the
//! two batches from being a proof.

use stockade_consensus::Orderer;
use stockade_types::{
    BatchStatement, BlockRef, Digest, Instant, LaneId, LaneTip, Member, MemberSet, Record, ReplicaId,
    SigningState, encode,
};

use crate::{
    Role,
    group::Group,
    tuning::*,
    wire::{Control, NewestStatements},
};

/// What the replica does next about its role.
#[derive(Debug)]
pub(crate) enum RoleStep {
    Keep,
    /// Sends `Control::Query` to these members, as often as their repeat timers allow.
    Confirm(MemberSet, Control),
    Vote {
        incarnation: u64,
        tips: [LaneTip; 2],
    },
    /// Sends the rejoin request, if any, to these members.
    Observe(Option<(MemberSet, Control)>),
    DiscardState,
}

#[derive(Debug)]
pub(crate) struct SigningGuard {
    /// Fresh for each start and each loss of the signing state.
    nonce: Digest,
    /// What the disk is known to have signed: its state at the start, or nothing while it rejoins.
    initial_state: SigningState,
    answered: MemberSet,
    requested_at: Option<Instant>,
    gap_since: Option<Instant>,
}

impl SigningGuard {
    pub fn new(entropy: &[u8; 32], signing_state: Option<SigningState>) -> Self {
        Self {
            nonce: Digest::of_value("stockade/start-nonce", entropy),
            initial_state: signing_state.filter(|state| state.rejoin_nonce.is_none()).unwrap_or_default(),
            answered: MemberSet::EMPTY,
            requested_at: None,
            gap_since: None,
        }
    }

    /// Forgets what the disk has signed, and returns the nonce of the rejoin request.
    pub fn discard_state(&mut self) -> Digest {
        *self = Self::new(&self.nonce.0, None);
        self.nonce
    }

    /// Returns what distinguishes the batches of this start from those that the disk may have forgotten.
    /// It is never 0, which marks the batches of release 0.1.
    pub fn get_start_id(&self) -> u32 {
        u32::from_le_bytes(std::array::from_fn(|index| self.nonce.0[index])).max(1)
    }

    pub fn enter_epoch(&mut self) {
        (self.answered, self.requested_at) = (MemberSet::EMPTY, None);
    }

    pub fn is_expected_answer(&self, group: &Group, nonce: Digest) -> bool {
        group.role == Role::Recovering && nonce == self.nonce
    }

    /// Counts an expected answer. Returns `false` if it shows a statement that the signing state does not cover.
    pub fn check_answer(
        &mut self,
        group: &Group,
        peer: ReplicaId,
        epoch: u64,
        statements: &NewestStatements,
    ) -> bool {
        let is_covered = !self.reveals_forgotten_statement(group, statements);
        if is_covered && epoch <= group.membership.epoch.number {
            self.answered.insert(peer);
        }
        is_covered
    }

    fn reveals_forgotten_statement(&self, group: &Group, statements: &NewestStatements) -> bool {
        let (state, key, group_id) =
            (&self.initial_state, group.key.get_public_key(), group.membership.group_id);
        let incarnation = group.membership.epoch.get_member(group.id).map_or(0, |member| member.incarnation);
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

    /// Call it in the newest epoch only. `has_lane_gap` tells that a signed, unordered own batch is lost although the
    /// group is making progress; that lane can continue only in a new incarnation.
    pub fn choose_step(
        &mut self,
        group: &Group,
        orderer: &Orderer,
        is_lagging: bool,
        has_lane_gap: bool,
    ) -> RoleStep {
        let now = group.now.instant;
        let Some(member) = group.get_own_member() else { return RoleStep::Observe(None) };
        let Some(tips) = get_signed_tips(orderer, member) else {
            return match orderer.get_signing_state().rejoin_nonce {
                Some(nonce) => {
                    RoleStep::Observe((!is_lagging).then(|| self.request_rejoin(group, nonce)).flatten())
                }
                None => RoleStep::DiscardState,
            };
        };
        if group.role == Role::Voter {
            self.gap_since = self.gap_since.or(Some(now)).filter(|_| has_lane_gap);
            let is_lost = self.gap_since.is_some_and(|since| now - since > OWN_LANE_GAP_TIMEOUT);
            return if is_lost { RoleStep::DiscardState } else { RoleStep::Keep };
        }
        if (self.answered & group.membership.members).len() + 1 >= group.membership.thresholds.quorum
            && !is_lagging
        {
            return RoleStep::Vote { incarnation: member.incarnation, tips };
        }
        RoleStep::Confirm(group.peers.members - self.answered, Control::Query { nonce: self.nonce })
    }

    /// The request is sent only once the replica has caught up, so that it can vote as soon as it is adopted.
    fn request_rejoin(&mut self, group: &Group, nonce: Digest) -> Option<(MemberSet, Control)> {
        let now = group.now.instant;
        let voters = group.peers.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        if voters.is_empty()
            || self.requested_at.is_some_and(|requested_at| now - requested_at < REJOIN_REQUEST_INTERVAL)
        {
            return None;
        }
        self.requested_at = Some(now);
        let record = encode(&Record::create_rejoin(&group.key, &group.membership, group.id, nonce));
        // Consecutive requests go to consecutive members, so hostile carriers only delay the request.
        let turn = (now.0 / REJOIN_REQUEST_INTERVAL.as_micros() as u64) as usize;
        let carriers = voters.iter().chain(voters.iter()).skip(3 * turn % voters.len()).take(3);
        Some((carriers.collect(), Control::Record(record.into())))
    }
}

/// Returns the newest signed tips of the own lanes in `member`'s incarnation, or `None` if they are unknown.
fn get_signed_tips(orderer: &Orderer, member: &Member) -> Option<[LaneTip; 2]> {
    let state = orderer.get_signing_state();
    let final_tips = LaneId::both_of(member.replica).map(|lane| orderer.get_final_tip(lane));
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
