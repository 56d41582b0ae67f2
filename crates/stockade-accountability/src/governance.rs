//! The replicated governance state and its transition function.
//!
//! Invariant: the state depends only on the final blocks; the only clock is the block timestamp.
//! Memory: three complaints per ordered pair of members, and O(1) proposals, requests and sanctions per replica id.
//! Each recovery adds one signing id.

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stockade_types::{
    BlockHeader, Digest, Epoch, EpochChain, FORMAT_VERSION, KeptBlock, Member, MemberSet, Membership,
    PublicKey, RULES_VERSION_2, Record, ReplicaId, Thresholds, is_bug_planted,
};

use crate::{
    join_requests::JOIN_LIFETIME_MS,
    rate_limit::RateLimit,
    sanctions::Sanctions,
    schedule::{OpenProposal, Schedule},
};

/// Signature checks that one lane's records may cause: 10 per second of block time. The excess is ignored.
type CheckBudget = RateLimit<100, 64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Governance {
    /// [`RULES_VERSION_2`] once an applied header has included it. Version 3 has no state of its own.
    pub(crate) rules_version: u16,
    pub(crate) epoch: u64,
    pub(crate) members: MemberSet,
    /// Former members whose id has not been given out again.
    pub(crate) removed: MemberSet,
    pub(crate) sanctions: Sanctions,
    pub(crate) schedule: Schedule,
    /// By the owner of the lane.
    pub(crate) check_budgets: BTreeMap<ReplicaId, CheckBudget>,
    /// Before this block time, only a record or a closing block changes the state.
    pub(crate) deadline_ms: u64,
    /// For a member that has rejoined under the current rules, the first epoch for whose proofs it is still liable.
    pub(crate) liable_epochs: BTreeMap<ReplicaId, u64>,
    /// The signing id of each epoch that changed it. A checkpoint thereby names its history, although a recovery reuses
    /// epoch numbers.
    pub(crate) signing_ids: BTreeMap<u64, Digest>,
    /// Derived from the tallies, so it is not part of the stored format.
    pub(crate) limited: MemberSet,
}

impl Governance {
    pub fn new(genesis: &Membership) -> Self {
        Self {
            rules_version: FORMAT_VERSION,
            epoch: genesis.epoch.number,
            members: genesis.members,
            removed: MemberSet::EMPTY,
            sanctions: Sanctions::default(),
            schedule: Schedule::new(genesis),
            check_budgets: BTreeMap::new(),
            deadline_ms: u64::MAX,
            liable_epochs: BTreeMap::new(),
            signing_ids: BTreeMap::new(),
            limited: MemberSet::EMPTY,
        }
    }

    /// Returns whether records are applied under the rules of [`RULES_VERSION_2`], as they are from its first header on.
    pub fn has_version_2_rules(&self) -> bool {
        self.rules_version == RULES_VERSION_2
    }

    pub(crate) fn update_limited_members(&mut self) {
        self.limited =
            self.sanctions.select_limited_members(Thresholds::from_member_count(self.members.len()));
    }

    /// Applies the next final block. `this` keeps its allocation unless the state changes.
    ///
    /// # Panics
    /// If `epochs` lacks the block's epoch, or the epoch that a closing block names.
    pub fn apply_block(
        this: &mut Arc<Self>,
        epochs: &EpochChain,
        header: &BlockHeader,
        records: &[(ReplicaId, Bytes)],
    ) {
        let get_membership = |epoch| epochs.get_membership(epoch).expect("epochs holds the applied epochs");
        let time_ms = header.timestamp_ms;
        if header.states_version_2_rules() && !this.has_version_2_rules() {
            let state = Arc::make_mut(this);
            (state.rules_version, state.deadline_ms) = (RULES_VERSION_2, time_ms);
            state.schedule.convert_version_1_backoffs(time_ms);
        }
        let mut is_evaluation_due = time_ms >= this.deadline_ms;
        if is_evaluation_due {
            let state = Arc::make_mut(this);
            state.sanctions.erase_expired(time_ms);
            state.schedule.erase_expired(time_ms);
        }
        let digest = LazyCell::new(|| header.compute_digest());
        for (lane_owner, entry) in records {
            if let Some(record) = Record::decode_block_entry(entry, *digest)
                && (!record.needs_later_rules(header.format_version)
                    || is_bug_planted("extended_parameters_in_earlier_block"))
                && (header.is_of_recovery()
                    || !this.needs_recovery_block(get_membership(this.epoch), &record))
            {
                is_evaluation_due |= Self::apply_record(this, epochs, time_ms, *lane_owner, record);
            }
        }
        let mut leader_view = header.view;
        if header.next_epoch.is_some() {
            let (previous, next) = (get_membership(this.epoch), get_membership(this.epoch + 1));
            Arc::make_mut(this).enter_epoch(previous, next, time_ms);
            (is_evaluation_due, leader_view) = (true, 0);
        }
        if is_evaluation_due {
            let state = Arc::make_mut(this);
            let membership = get_membership(state.epoch);
            state.sanctions.evaluate_thresholds(membership, time_ms);
            state.update_limited_members();
            let has_version_2_rules = state.has_version_2_rules();
            if has_version_2_rules {
                state.schedule.erase_outdated_consent(epochs, membership, &state.sanctions, time_ms);
            }
            let freeze_at_ms = state.schedule.plan_epoch(
                epochs,
                membership,
                &state.sanctions,
                leader_view,
                time_ms,
                has_version_2_rules,
            );
            if header.is_of_recovery() && header.states_version_2_rules() {
                let kept_blocks = records.iter().find_map(|(_, entry)| KeptBlock::decode_entry(entry));
                state.schedule.mark_recovered_epoch(kept_blocks.unwrap_or_default());
            }
            state.deadline_ms = freeze_at_ms
                .min(state.sanctions.get_next_expiry_ms())
                .min(state.schedule.get_next_expiry_ms());
        }
    }

    /// Returns whether the record was accepted.
    fn apply_record(
        this: &mut Arc<Self>,
        epochs: &EpochChain,
        time_ms: u64,
        lane_owner: ReplicaId,
        record: Record,
    ) -> bool {
        let mut budget = this.check_budgets.get(&lane_owner).copied().unwrap_or_default();
        if time_ms < budget.get_available_at_ms(2) {
            return false;
        }
        if this.check_relevance(epochs, &record, Some(time_ms)).is_err() {
            return false;
        }
        // Only block time is compared with block time, so no carrier's clock can delay a join.
        if let Record::Join(join) = &record
            && !(1..JOIN_LIFETIME_MS).contains(&time_ms.saturating_sub(join.statement.block_time_ms))
        {
            return false;
        }
        let is_single_check = matches!(record, Record::Complaint(_) | Record::Rejoin(_) | Record::Join(_));
        budget.consume_tokens(time_ms, if is_single_check { 1 } else { 2 });
        let state = Arc::make_mut(this);
        state.check_budgets.insert(lane_owner, budget);
        if state.verify_record(epochs, &record).is_err() && !is_bug_planted("unverified_governance_record") {
            return false;
        }
        match record {
            Record::Proof(proof) => state.sanctions.insert_proof(proof, time_ms),
            Record::Complaint(complaint) => state.sanctions.insert_complaint(complaint),
            Record::Rejoin(rejoin) => state.schedule.insert_rejoin(rejoin.statement, time_ms),
            Record::Join(join) => {
                if let Some(public_key) = state.find_joining_key(epochs, join.statement.replica) {
                    state.schedule.insert_join(join.statement, public_key, time_ms);
                }
            }
            Record::Approval(approval) => state.schedule.insert_approval(approval.statement),
            Record::Confirmation(confirmation) => state.schedule.insert_confirmation(confirmation.statement),
            Record::RemovalRequest { .. } => state.schedule.lift_rate_limit(),
        }
        true
    }

    /// Erases what the departed members and incarnations left, before any threshold of `next` is evaluated.
    fn enter_epoch(&mut self, previous: &Membership, next: &Membership, time_ms: u64) {
        let departed = self.members - next.members;
        let new_incarnations =
            next.epoch.members.iter().filter(|member| member.incarnation == next.epoch.number);
        for member in new_incarnations {
            self.sanctions.erase_complaints(member.replica);
            // A member's own rejoin request lifts no sanction and ends no liability; only operators do.
            match previous.epoch.get_member(member.replica).filter(|_| member.rejoin_nonce.is_some()) {
                Some(rejoined) if self.has_version_2_rules() => {
                    self.liable_epochs.entry(member.replica).or_insert(rejoined.incarnation);
                }
                Some(_) => {}
                None => {
                    self.sanctions.lift_sanctions(member.replica);
                    self.liable_epochs.remove(&member.replica);
                }
            }
        }
        self.liable_epochs.retain(|&replica, _| next.members.contains(replica));
        departed.iter().for_each(|replica| self.sanctions.erase_complaints(replica));
        self.schedule.enter_epoch(next, departed, time_ms, self.has_version_2_rules());
        self.removed = (self.removed | departed) - next.members;
        (self.epoch, self.members) = (next.epoch.number, next.members);
        if next.signing_id != previous.signing_id {
            self.signing_ids.insert(next.epoch.number, next.signing_id);
        }
    }

    /// Returns the signing id of each applied epoch that changed it.
    pub fn get_signing_ids(&self) -> &BTreeMap<u64, Digest> {
        &self.signing_ids
    }

    /// Returns the epoch that the next closing block must name. It does not change until that block is applied.
    pub fn get_pending_epoch(&self) -> Option<&Epoch> {
        self.schedule.get_pending_epoch()
    }

    pub(crate) fn find_learner_proposal(&self) -> Option<&OpenProposal> {
        self.schedule.find_learner_proposal(Thresholds::from_member_count(self.members.len()).quorum)
    }

    /// Returns the replicas that a quorum lets fetch the log before they become members.
    pub fn list_learners(&self) -> Vec<Member> {
        self.find_learner_proposal().into_iter().flat_map(|open| open.proposal.list_learners()).collect()
    }

    /// Returns the members that the promotion of the learners removes.
    pub fn get_departing_members(&self) -> MemberSet {
        (self.find_learner_proposal().into_iter().flat_map(|open| &open.proposal.changes))
            .filter_map(|change| match *change {
                stockade_types::Change::Remove { replica } => Some(replica),
                _ => None,
            })
            .collect()
    }

    /// Returns the key of `replica` as a member, or else as a learner.
    pub(crate) fn find_joining_key(&self, epochs: &EpochChain, replica: ReplicaId) -> Option<PublicKey> {
        let member = epochs.get_membership(self.epoch)?.epoch.get_member(replica).cloned();
        let find_learner = || self.list_learners().into_iter().find(|learner| learner.replica == replica);
        member.or_else(find_learner).map(|member| member.public_key)
    }

    /// Returns the members with which no connection is kept: at most `f`.
    pub fn get_disconnected(&self) -> MemberSet {
        self.sanctions.disconnected
    }

    /// Returns the members that do not lead and are the last choice as holders. Together with the disconnected
    /// members, from which they are distinct, they are at most `f`.
    pub fn get_demoted(&self) -> MemberSet {
        self.sanctions.demoted
    }

    /// Returns the members whose lanes get a minimal share, because `c` services have reported them: at most `f`.
    pub fn get_limited(&self) -> MemberSet {
        self.limited
    }
}
