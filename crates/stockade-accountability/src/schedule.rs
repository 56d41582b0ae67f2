//! Decides what the next epoch contains and when it is frozen.
//!
//! Invariant: a frozen epoch is valid and does not change until a closing block adopts it. Automatic removals stay
//! within the `f` of the last membership that operators approved, and leave at least [`MIN_MEMBERS`].
//! Rationale: each epoch change pauses ordering for about three one-way delays, so changes that members can cause
//! without a quorum are coalesced and rate-limited.
//! Under the current rules, an epoch rests only on approvals that were given for the current member set, and on confirmed
//! requests of the processes that it gives an incarnation ([`crate::join_requests`]).
//! An incoming member is a fault until its operator starts it, and a hostile member can choose the time of the last approval.
//! A proposal older than [`CONFIRMATION_LIFETIME_MS`] therefore also needs a recent confirmation of each incoming member.
//! Memory: one proposal, one rejoin request and one backoff per member, and one timestamp per incoming member of a proposal.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    ApprovalStatement, CONFIRMATION_LIFETIME_MS, Change, ChangeProposal, ConfirmationStatement, Digest,
    Epoch, EpochChain, EvidenceError, JoinStatement, KeptBlock, MIN_MEMBERS, MemberSet, Membership,
    PublicKey, RejoinStatement, ReplicaId, is_bug_planted,
};

use crate::{
    RecordError,
    changes::{apply_changes, create_successor, remove_member},
    join_requests::JoinRequests,
    rate_limit::RateLimit,
    rejoin_quota::RejoinQuota,
    sanctions::Sanctions,
};

/// Time for which a rejoin request waits for others, under rules version 1.
const REJOIN_COALESCING_MS: u64 = 500;
/// Time for which a removal waits for others. The member is disconnected meanwhile.
const REMOVAL_COALESCING_MS: u64 = 2_000;
/// Minimum time from a member's rejoin to its next one. It doubles with each repeat.
const BASE_REJOIN_BACKOFF_MS: u64 = 5_000;
/// The longest backoff is 23 hours.
const MAX_REJOIN_DOUBLINGS: u32 = 14;
/// A rejoin that follows the member's last by more than this time counts as a first one.
const REJOIN_MEMORY_MS: u64 = 7 * 24 * 3_600_000;
const VERSION_1_MAX_REJOIN_DOUBLINGS: u32 = 7;
const VERSION_1_REJOIN_MEMORY_MS: u64 = 3_600_000;
/// Minimum difference in `created_at_ms` between a proposal and the one that it replaces.
pub const PROPOSAL_INTERVAL_MS: u64 = 1_000;

/// Epoch changes without an operator change: one per 30 s. The second token is reserved for rejoins.
const AUTOMATIC_EPOCH_BURST: u64 = 2;
type AutomaticEpochLimit = RateLimit<30_000, AUTOMATIC_EPOCH_BURST>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenProposal {
    pub proposal: Arc<ChangeProposal>,
    /// Members, and the proposal's learners that have caught up.
    pub approvers: MemberSet,
    /// By incoming member, the `created_at_ms` of its unexpired confirmation, or of the proposal while that needs none.
    /// Empty under rules version 1; [`crate::encoding`] stores it.
    #[borsh(skip)]
    pub confirmations: BTreeMap<ReplicaId, u64>,
}

impl OpenProposal {
    pub fn get_learners(&self) -> MemberSet {
        self.proposal.list_learners().map(|learner| learner.replica).collect()
    }

    fn get_unconfirmed_members(&self) -> MemberSet {
        self.proposal.get_incoming_members() - self.confirmations.keys().copied().collect()
    }

    fn update_confirmations(&mut self, time_ms: u64) {
        for replica in self.get_unconfirmed_members().iter() {
            self.confirmations.insert(replica, self.proposal.created_at_ms);
        }
        self.confirmations
            .retain(|_, created_at_ms| time_ms < created_at_ms.saturating_add(CONFIRMATION_LIFETIME_MS));
    }

    fn has_quorum(&self, quorum: usize) -> bool {
        (self.approvers - self.get_learners()).len() + usize::from(is_bug_planted("change_without_quorum"))
            >= quorum
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RejoinRequest {
    nonce: Digest,
    /// The end of the member's backoff, or the block time of the request if that is later.
    pub eligible_at_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LastRejoin {
    time_ms: u64,
    repeat_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PendingEpoch {
    epoch: Arc<Epoch>,
    /// The operator change that it contains.
    proposal: Option<Arc<ChangeProposal>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Schedule {
    pending: Option<PendingEpoch>,
    /// By proposer.
    pub proposals: BTreeMap<ReplicaId, OpenProposal>,
    pub rejoin_requests: BTreeMap<ReplicaId, RejoinRequest>,
    last_rejoins: BTreeMap<ReplicaId, LastRejoin>,
    /// The newest epoch that contains an operator change, and the id of that proposal.
    pub last_adoption: Option<(u64, Digest)>,
    /// Automatic removals that remain until operators approve another membership.
    pub removal_budget: u64,
    automatic_epochs: AutomaticEpochLimit,
    /// Under the current rules these replace `rejoin_requests` and the learners' approvals. [`crate::encoding`] stores this
    /// field and the following ones.
    #[borsh(skip)]
    pub joins: JoinRequests,
    /// Of the proposals with learners that a quorum has approved since the last operator change.
    #[borsh(skip)]
    pub newest_learner_proposal: Option<ProposalRank>,
    /// Counts only under the current rules.
    #[borsh(skip)]
    pub rejoin_quota: RejoinQuota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProposalRank {
    created_at_ms: u64,
    changes_digest: Digest,
}

impl ProposalRank {
    fn from_proposal(proposal: &ChangeProposal) -> Self {
        let changes_digest = Digest::of_value("stockade/changes", &proposal.changes);
        Self { created_at_ms: proposal.created_at_ms, changes_digest }
    }
}

/// Checks, under the current rules, that no removal and no newer proposal with learners has cancelled `proposal`. Erasing
/// it would not suffice, since anyone can replay its approvals from the log.
pub(crate) fn check_proposal_is_current(
    proposal: &ChangeProposal,
    (epochs, membership): (&EpochChain, &Membership),
    newest_learner_proposal: Option<ProposalRank>,
) -> Result<(), RecordError> {
    let base_epoch = proposal.base_epoch;
    if epochs.require_membership(base_epoch)?.members != membership.members {
        return Err(RecordError::ChangedMembers { base_epoch });
    }
    match newest_learner_proposal.filter(|_| proposal.list_learners().next().is_some()) {
        Some(newest)
            if let rank = ProposalRank::from_proposal(proposal)
                && rank < newest
                && rank.changes_digest != newest.changes_digest =>
        {
            Err(RecordError::SupersededLearners { newer_created_at_ms: newest.created_at_ms })
        }
        _ => Ok(()),
    }
}

fn is_membership_change(change: &Change) -> bool {
    matches!(
        change,
        Change::Add { .. }
            | Change::AddLearner { .. }
            | Change::Remove { .. }
            | Change::Replace { .. }
            | Change::Reinstate { .. }
    )
}

impl Schedule {
    pub fn new(genesis: &Membership) -> Self {
        Self {
            pending: None,
            proposals: BTreeMap::new(),
            rejoin_requests: BTreeMap::new(),
            last_rejoins: BTreeMap::new(),
            last_adoption: None,
            removal_budget: genesis.thresholds.max_faulty as u64,
            automatic_epochs: AutomaticEpochLimit::default(),
            joins: JoinRequests::default(),
            newest_learner_proposal: None,
            rejoin_quota: RejoinQuota::default(),
        }
    }

    /// Gives the epoch that a recovery's block has frozen the version in which the signing id changes.
    pub fn mark_recovered_epoch(&mut self, kept_blocks: Vec<KeptBlock>) {
        if let Some(pending) = &mut self.pending {
            Arc::make_mut(&mut pending.epoch).mark_recovered(kept_blocks);
        }
    }

    pub fn get_pending_epoch(&self) -> Option<&Epoch> {
        self.pending.as_ref().map(|pending| pending.epoch.as_ref())
    }

    /// Returns the proposal whose learners may catch up. There is one at a time, since two may name the same id.
    pub fn find_learner_proposal(&self, quorum: usize) -> Option<&OpenProposal> {
        self.proposals.values().find(|open| !open.get_learners().is_empty() && open.has_quorum(quorum))
    }

    pub fn check_rejoin(
        &self,
        membership: &Membership,
        statement: &RejoinStatement,
    ) -> Result<(), RecordError> {
        let &RejoinStatement { epoch, replica, nonce } = statement;
        let current_epoch = membership.epoch.number;
        membership.check_incarnation(replica, epoch)?;
        if epoch != current_epoch {
            return Err(RecordError::OutdatedRejoin { epoch, current_epoch });
        }
        // The first request stays, so that a replayed request cannot displace a newer one again and again.
        let is_redundant = self.rejoin_requests.contains_key(&replica)
            || membership.require_member(replica)?.rejoin_nonce == Some(nonce);
        (!is_redundant).then_some(()).ok_or(RecordError::Redundant)
    }

    /// Keeps of each member's rejoins only what had an effect under rules version 1, which counted them without a cap.
    pub fn convert_version_1_backoffs(&mut self, time_ms: u64) {
        self.last_rejoins.retain(|_, last| {
            last.repeat_count = last.repeat_count.min(VERSION_1_MAX_REJOIN_DOUBLINGS);
            time_ms.saturating_sub(last.time_ms) <= VERSION_1_REJOIN_MEMORY_MS
        });
    }

    fn get_backoff_end_ms(&self, replica: ReplicaId, max_doublings: u32) -> u64 {
        self.last_rejoins.get(&replica).map_or(0, |last| {
            last.time_ms.saturating_add(BASE_REJOIN_BACKOFF_MS << last.repeat_count.min(max_doublings))
        })
    }

    pub fn insert_rejoin(&mut self, RejoinStatement { replica, nonce, .. }: RejoinStatement, time_ms: u64) {
        let eligible_at_ms = self.get_backoff_end_ms(replica, VERSION_1_MAX_REJOIN_DOUBLINGS).max(time_ms);
        self.rejoin_requests.insert(replica, RejoinRequest { nonce, eligible_at_ms });
    }

    /// Returns the block time that a request of `replica` must state to be confirmed, besides its own eligibility. A member
    /// waits for the rate limit, and a learner for the last of the other learners.
    fn get_earliest_confirmation_ms(&self, membership: &Membership, replica: ReplicaId) -> u64 {
        if membership.members.contains(replica) {
            self.automatic_epochs.get_available_at_ms(1)
        } else {
            self.joins.get_last_eligibility_ms(self.joins.get_requesters() - membership.members)
        }
    }

    /// The caller has checked that the author is a member or a learner.
    pub fn check_join(&self, membership: &Membership, statement: &JoinStatement) -> Result<(), RecordError> {
        let (&JoinStatement { epoch, replica, nonce, .. }, current_epoch) =
            (statement, membership.epoch.number);
        if epoch != current_epoch {
            return Err(RecordError::OutdatedRejoin { epoch, current_epoch });
        }
        let member = membership.epoch.get_member(replica);
        let is_useful = self.pending.is_none()
            && member.is_none_or(|member| nonce.is_some() && nonce != member.rejoin_nonce)
            && self.joins.is_useful(statement, self.get_earliest_confirmation_ms(membership, replica));
        is_useful.then_some(()).ok_or(RecordError::Redundant)?;
        self.rejoin_quota.check_member(replica)
    }

    pub fn insert_join(&mut self, statement: JoinStatement, public_key: PublicKey, time_ms: u64) {
        let eligible_at_ms = self.get_backoff_end_ms(statement.replica, MAX_REJOIN_DOUBLINGS).max(time_ms);
        self.joins.insert_statement(statement, public_key, eligible_at_ms);
    }

    /// Applies the current rules to the open proposals and requests, including those from before their activation.
    pub fn erase_outdated_consent(
        &mut self,
        epochs: &EpochChain,
        membership: &Membership,
        sanctions: &Sanctions,
        time_ms: u64,
    ) {
        self.rejoin_requests.clear();
        self.last_rejoins.retain(|&replica, _| membership.members.contains(replica));
        let quorum = membership.thresholds.quorum;
        let is_current = |open: &OpenProposal, newest| {
            check_proposal_is_current(&open.proposal, (epochs, membership), newest).is_ok()
        };
        let approved = (self.proposals.values()).filter(|open| {
            !open.get_learners().is_empty() && open.has_quorum(quorum) && is_current(open, None)
        });
        let newest = (approved.map(|open| ProposalRank::from_proposal(&open.proposal)).max())
            .max(self.newest_learner_proposal);
        self.newest_learner_proposal = newest;
        self.proposals.retain(|_, open| is_current(open, newest));

        let served = self.find_learner_proposal(quorum).map(|open| open.proposal.clone());
        let candidates: Vec<_> = (served.iter().flat_map(|proposal| proposal.list_learners()))
            .map(|learner| (learner.replica, learner.public_key))
            .chain(
                (membership.epoch.members.iter())
                    .filter(|member| !sanctions.proven_faults.contains_key(&member.replica))
                    .map(|member| (member.replica, member.public_key)),
            )
            .collect();
        self.joins
            .erase_outdated(time_ms, |replica| Some(candidates.iter().find(|entry| entry.0 == replica)?.1));
        for open in self.proposals.values_mut() {
            open.update_confirmations(time_ms);
            let is_served = served.as_ref().is_some_and(|served| served.changes == open.proposal.changes);
            let present = if is_served { self.joins.get_requesters() } else { MemberSet::EMPTY };
            open.approvers = (open.approvers - open.get_learners()) | (present & open.get_learners());
        }
    }

    pub fn check_approval(
        &self,
        membership: &Membership,
        statement: &ApprovalStatement,
    ) -> Result<(), RecordError> {
        let ApprovalStatement { approver, proposal } = statement;
        let &ChangeProposal { base_epoch, proposer, created_at_ms, .. } = proposal;
        let operator_epoch = self.last_adoption.map_or(0, |(epoch, _)| epoch);
        if base_epoch < operator_epoch {
            return Err(RecordError::OutdatedProposal { base_epoch, operator_epoch });
        }
        if base_epoch > membership.epoch.number {
            return Err(EvidenceError::UnknownEpoch {
                epoch: base_epoch,
                newest_known: membership.epoch.number,
            }
            .into());
        }
        match self.proposals.get(&proposer) {
            Some(open) if *open.proposal == *proposal => {
                (!open.approvers.contains(*approver)).then_some(()).ok_or(RecordError::Redundant)
            }
            _ if *approver != proposer => Err(RecordError::UnknownProposal(proposer)),
            Some(open) => {
                let minimum = open.proposal.created_at_ms.saturating_add(PROPOSAL_INTERVAL_MS);
                (created_at_ms >= minimum)
                    .then_some(())
                    .ok_or(RecordError::EarlyProposal { created_at_ms, minimum })
            }
            None => Ok(()),
        }
    }

    pub fn insert_approval(&mut self, ApprovalStatement { approver, proposal }: ApprovalStatement) {
        if approver == proposal.proposer {
            let open = OpenProposal {
                proposal: Arc::new(proposal),
                approvers: MemberSet::EMPTY.with(approver),
                confirmations: BTreeMap::new(),
            };
            self.proposals.insert(approver, open);
        } else if let Some(open) = self.proposals.get_mut(&proposal.proposer) {
            open.approvers.insert(approver);
        }
    }

    /// Returns the incoming members for whose confirmations the adoption of `open` waits under the current rules. It waits
    /// only after a quorum has approved, so `f` members cannot create valid confirmations.
    pub fn get_awaited_confirmations(&self, open: &OpenProposal, quorum: usize) -> MemberSet {
        if self.pending.is_none() && open.has_quorum(quorum) {
            open.get_unconfirmed_members()
        } else {
            MemberSet::EMPTY
        }
    }

    /// Returns the open proposal of the statement's proposer, if `statement` would add or renew one of its confirmations.
    pub fn check_confirmation(
        &self,
        statement: &ConfirmationStatement,
        quorum: usize,
    ) -> Result<&ChangeProposal, RecordError> {
        let &ConfirmationStatement { replica, proposer, created_at_ms, .. } = statement;
        let open = self.proposals.get(&proposer).ok_or(RecordError::UnknownProposal(proposer))?;
        if !open.has_quorum(quorum) || !open.proposal.get_incoming_members().contains(replica) {
            return Err(RecordError::UnexpectedConfirmation { replica, proposer });
        }
        let is_newer = (open.confirmations.get(&replica))
            .is_none_or(|last_ms| created_at_ms >= last_ms.saturating_add(PROPOSAL_INTERVAL_MS));
        is_newer.then_some(open.proposal.as_ref()).ok_or(RecordError::Redundant)
    }

    pub fn insert_confirmation(&mut self, statement: ConfirmationStatement) {
        if let Some(open) = self.proposals.get_mut(&statement.proposer) {
            open.confirmations.insert(statement.replica, statement.created_at_ms);
        }
    }

    pub fn erase_expired(&mut self, time_ms: u64) {
        self.proposals.retain(|_, open| open.proposal.get_expiry_ms() > time_ms);
    }

    pub fn get_next_expiry_ms(&self) -> u64 {
        let expiries = self.proposals.values().map(|open| open.proposal.get_expiry_ms());
        let confirmation_expiries = (self.proposals.values().flat_map(|open| open.confirmations.values()))
            .map(|created_at_ms| created_at_ms.saturating_add(CONFIRMATION_LIFETIME_MS));
        expiries.chain(confirmation_expiries).fold(self.joins.get_next_expiry_ms(), u64::min)
    }

    pub fn enter_epoch(
        &mut self,
        next: &Membership,
        departed: MemberSet,
        time_ms: u64,
        has_version_2_rules: bool,
    ) {
        self.joins = JoinRequests::default();
        match self.pending.take().and_then(|pending| pending.proposal) {
            Some(proposal) => {
                self.last_adoption = Some((next.epoch.number, proposal.compute_digest()));
                self.proposals.clear();
                self.newest_learner_proposal = None;
                // A reinstated member rejoins next, and operators should not wait for that.
                self.lift_rate_limit();
                if proposal.changes.iter().any(is_membership_change) {
                    self.removal_budget = next.thresholds.max_faulty as u64;
                }
            }
            None => {
                self.removal_budget = self.removal_budget.saturating_sub(departed.len() as u64);
                self.automatic_epochs.consume_tokens(time_ms, 1);
            }
        }
        self.rejoin_requests.retain(|&replica, _| !departed.contains(replica));
        if has_version_2_rules {
            self.rejoin_quota.enter_epoch(next);
        }
        let memory_ms = if has_version_2_rules { REJOIN_MEMORY_MS } else { VERSION_1_REJOIN_MEMORY_MS };
        for member in next.epoch.members.iter().filter(|member| member.incarnation == next.epoch.number) {
            self.rejoin_requests.remove(&member.replica);
            let last_rejoin = self.last_rejoins.remove(&member.replica);
            if member.rejoin_nonce.is_some() {
                let repeat_count = last_rejoin
                    .filter(|last| time_ms.saturating_sub(last.time_ms) <= memory_ms)
                    .map_or(0, |last| last.repeat_count.saturating_add(1));
                self.last_rejoins.insert(member.replica, LastRejoin { time_ms, repeat_count });
            }
        }
    }

    /// Freezes the next epoch if a change is due. Otherwise returns the block time at which one will be.
    pub fn plan_epoch(
        &mut self,
        epochs: &EpochChain,
        membership: &Membership,
        sanctions: &Sanctions,
        view: u64,
        time_ms: u64,
        has_version_2_rules: bool,
    ) -> u64 {
        let eligible_members = membership.members - sanctions.proven_faults.keys().copied().collect();
        self.rejoin_requests.retain(|&replica, _| eligible_members.contains(replica));
        self.proposals
            .values_mut()
            .for_each(|open| open.approvers = open.approvers & (eligible_members | open.get_learners()));
        if self.pending.is_some() {
            return u64::MAX;
        }
        let learners = self.joins.get_requesters() - membership.members;
        let confirmed_learners =
            self.joins.list_confirmed(learners, self.joins.get_last_eligibility_ms(learners));
        let mut approved = self.proposals.values().filter(|open| {
            let mut learners = open.get_learners().iter();
            open.has_quorum(membership.thresholds.quorum)
                && (open.get_learners() - open.approvers).is_empty()
                && (!has_version_2_rules || open.get_unconfirmed_members().is_empty())
                && (!has_version_2_rules || learners.all(|learner| confirmed_learners.contains_key(&learner)))
        });
        let operator_change = approved.find_map(|open| {
            Some((
                apply_changes(epochs, membership, &open.proposal.changes).ok()?,
                Some(open.proposal.clone()),
            ))
        });
        let (mut epoch, proposal) = match operator_change {
            Some(operator_change) => operator_change,
            None => {
                let removals = self.select_removals(membership, sanctions);
                let due_at_ms = self.get_due_time_ms(membership.members, &removals);
                if time_ms < due_at_ms {
                    return due_at_ms;
                }
                let mut epoch = create_successor(membership);
                removals.iter().for_each(|&(_, replica)| remove_member(&mut epoch, replica));
                (epoch, None)
            }
        };
        let mut rejoins =
            self.joins.list_confirmed(membership.members, self.automatic_epochs.get_available_at_ms(1));
        let eligible = self.rejoin_requests.iter().filter(|(_, request)| request.eligible_at_ms <= time_ms);
        rejoins.extend(eligible.map(|(&replica, request)| (replica, Some(request.nonce))));
        for member in epoch.members.iter_mut().filter(|member| member.incarnation != epoch.number) {
            if let Some(&nonce) = rejoins.get(&member.replica) {
                (member.incarnation, member.rejoin_nonce) = (epoch.number, nonce);
            }
        }
        for learner in proposal.iter().flat_map(|proposal| proposal.list_learners()) {
            if let Some(member) = epoch.members.iter_mut().find(|member| member.replica == learner.replica) {
                member.rejoin_nonce = confirmed_learners.get(&learner.replica).copied().flatten();
            }
        }
        let mut changes = proposal.iter().flat_map(|proposal| &proposal.changes);
        if !changes.any(|change| matches!(change, Change::SetLeaderOrder { .. })) {
            rotate_leader_order(&mut epoch, membership, view, eligible_members - sanctions.demoted);
        }
        self.pending = Some(PendingEpoch { epoch: Arc::new(epoch), proposal });
        u64::MAX
    }

    /// Returns whether a removal waits for the rate limit. The removal budget bounds how often that can be lifted.
    pub fn is_removal_delayed(&self, membership: &Membership, sanctions: &Sanctions) -> bool {
        let available_at_ms = self.automatic_epochs.get_available_at_ms(AUTOMATIC_EPOCH_BURST);
        self.pending.is_none()
            && (self.select_removals(membership, sanctions).first())
                .is_some_and(|(since_ms, _)| since_ms.saturating_add(REMOVAL_COALESCING_MS) < available_at_ms)
    }

    pub fn lift_rate_limit(&mut self) {
        self.automatic_epochs = AutomaticEpochLimit::default();
    }

    /// Returns the disconnected members that may be removed, each with the time of its proven fault, earliest first.
    fn select_removals(&self, membership: &Membership, sanctions: &Sanctions) -> Vec<(u64, ReplicaId)> {
        let disconnected = sanctions.disconnected.iter();
        let mut removals: Vec<_> =
            disconnected.map(|replica| (sanctions.proven_faults[&replica].since_ms, replica)).collect();
        removals.sort_unstable();
        removals.truncate((self.removal_budget as usize).min(membership.members.len() - MIN_MEMBERS));
        removals
    }

    fn get_due_time_ms(&self, members: MemberSet, removals: &[(u64, ReplicaId)]) -> u64 {
        let limit = &self.automatic_epochs;
        let rejoin_times = (self.rejoin_requests.values()).map(|request| {
            request.eligible_at_ms.saturating_add(REJOIN_COALESCING_MS).max(limit.get_available_at_ms(1))
        });
        let removal_times = removals.iter().map(|(since_ms, _)| {
            since_ms
                .saturating_add(REMOVAL_COALESCING_MS)
                .max(limit.get_available_at_ms(AUTOMATIC_EPOCH_BURST))
        });
        let join_time = self.joins.get_adoption_time_ms(members, limit.get_available_at_ms(1));
        rejoin_times.chain(join_time).chain(removal_times).min().unwrap_or(u64::MAX)
    }
}

/// Makes the leader of `view` the leader of view 0 of `next`, so that an epoch change needs no view change. A
/// leader that leaves, starts a new incarnation or is not in `eligible` is passed over for its successor.
fn rotate_leader_order(next: &mut Epoch, membership: &Membership, view: u64, eligible: MemberSet) {
    let offsets = 0..membership.epoch.leader_order.len() as u64;
    let first_index = offsets
        .map(|offset| membership.get_leader(view.wrapping_add(offset)))
        .filter(|&leader| eligible.contains(leader))
        .filter(|&leader| next.get_member(leader).is_some_and(|member| member.incarnation != next.number))
        .find_map(|leader| next.leader_order.iter().position(|&candidate| candidate == leader));
    next.leader_order.rotate_left(first_index.unwrap_or(0));
}
