//! Decides whether a record changes the governance state.
//!
//! Invariant: the checks that need no signature run first, so a replayed or redundant record costs only decoding.

use stockade_types::{
    ApprovalStatement, Change, ComplaintStatement, EpochChain, EvidenceError, JoinStatement, MemberSet,
    Membership, PublicKey, Record, ReplicaId,
};

use crate::{
    ChangeError, Governance, apply_changes, record_error::RecordError, schedule::check_proposal_is_current,
};

impl Governance {
    /// Checks that `record` is valid and not redundant. Its lifetime is checked when a block orders it.
    pub fn check_record(&self, epochs: &EpochChain, record: &Record) -> Result<(), RecordError> {
        self.check_relevance(epochs, record, None)?;
        // Old logs may contain weak keys, so only new records are held to this.
        if let Record::Approval(approval) = record {
            approval.statement.proposal.check_new_keys().map_err(ChangeError::from)?;
        }
        if self.needs_recovery_block(epochs.require_membership(self.epoch)?, record) {
            return Err(RecordError::RecoveryProposal);
        }
        self.verify_record(epochs, record)
    }

    /// Returns whether `record` is an approval like those of a recovery plan, which anyone who has the plan can replay.
    pub(crate) fn needs_recovery_block(&self, membership: &Membership, record: &Record) -> bool {
        let Record::Approval(approval) = record else { return false };
        let get_reinstated =
            |change: &Change| if let Change::Reinstate { replica } = change { Some(*replica) } else { None };
        let reinstated: MemberSet =
            approval.statement.proposal.changes.iter().filter_map(get_reinstated).collect();
        self.has_version_2_rules() && (reinstated & membership.members).len() >= membership.thresholds.quorum
    }

    /// Runs every check that takes constant time, including the lifetime check if `time_ms` is given.
    pub(crate) fn check_relevance(
        &self,
        epochs: &EpochChain,
        record: &Record,
        time_ms: Option<u64>,
    ) -> Result<(), RecordError> {
        let membership = epochs.require_membership(self.epoch)?;
        match record {
            Record::Proof(proof) => {
                if self.has_version_2_rules() {
                    proof.check_view()?;
                }
                if !self.is_liable_after_rejoin(proof.get_culprit(), proof.get_epoch()) {
                    membership.check_incarnation(proof.get_culprit(), proof.get_epoch())?;
                }
                (!self.sanctions.has_proof(proof.get_culprit())).then_some(()).ok_or(RecordError::Redundant)
            }
            Record::Complaint(complaint) => self.check_complaint(membership, &complaint.statement, time_ms),
            Record::Join(join) => self.check_join(epochs, &join.statement),
            Record::Rejoin(_) if self.has_version_2_rules() => {
                Err(RecordError::RulesVersion(self.rules_version))
            }
            Record::Rejoin(rejoin) => {
                self.check_author(membership, rejoin.statement.replica)?;
                self.schedule.check_rejoin(membership, &rejoin.statement)
            }
            Record::Approval(approval) => {
                if self.find_learner_key(&approval.statement).is_none() {
                    self.check_author(membership, approval.statement.approver)?;
                }
                time_ms.map_or(Ok(()), |time_ms| approval.statement.proposal.check_time(time_ms))?;
                self.schedule.check_approval(membership, &approval.statement)?;
                if self.has_version_2_rules() {
                    let newest = self.schedule.newest_learner_proposal;
                    check_proposal_is_current(&approval.statement.proposal, (epochs, membership), newest)?;
                }
                Ok(())
            }
            Record::Confirmation(_) if !self.has_version_2_rules() => {
                Err(RecordError::RulesVersion(self.rules_version))
            }
            Record::Confirmation(confirmation) => {
                time_ms.map_or(Ok(()), |time_ms| confirmation.statement.check_time(time_ms))?;
                self.schedule
                    .check_confirmation(&confirmation.statement, membership.thresholds.quorum)
                    .map(drop)
            }
            &Record::RemovalRequest { epoch } => (epoch == self.epoch
                && self.schedule.is_removal_delayed(membership, &self.sanctions))
            .then_some(())
            .ok_or(RecordError::Redundant),
        }
    }

    /// Returns whether `member` has rejoined by itself, and still answers for what it did in `epoch`.
    pub fn is_liable_after_rejoin(&self, member: ReplicaId, epoch: u64) -> bool {
        self.liable_epochs.get(&member).is_some_and(|&first| (first..=self.epoch).contains(&epoch))
    }

    /// Checks that the log needs a record of `statement`. Its age is checked when a block orders it.
    pub fn check_join(&self, epochs: &EpochChain, statement: &JoinStatement) -> Result<(), RecordError> {
        let membership = epochs.require_membership(self.epoch)?;
        if !self.has_version_2_rules() {
            return Err(RecordError::RulesVersion(self.rules_version));
        }
        if !self.find_learner_proposal().is_some_and(|open| open.get_learners().contains(statement.replica)) {
            self.check_author(membership, statement.replica)?;
        }
        self.schedule.check_join(membership, statement)
    }

    pub(crate) fn check_complaint(
        &self,
        membership: &Membership,
        statement: &ComplaintStatement,
        time_ms: Option<u64>,
    ) -> Result<(), RecordError> {
        statement.validate(membership)?;
        time_ms.map_or(Ok(()), |time_ms| statement.check_time(time_ms))?;
        self.check_author(membership, statement.accuser)?;
        (!self.sanctions.is_redundant(statement)).then_some(()).ok_or(RecordError::Redundant)
    }

    /// Returns the approver's key if it is a learner, and the proposal that names it waits for this approval, as it does
    /// under rules version 1.
    fn find_learner_key(
        &self,
        ApprovalStatement { approver, proposal }: &ApprovalStatement,
    ) -> Option<PublicKey> {
        let open = self.find_learner_proposal().filter(|_| !self.has_version_2_rules())?;
        let learner = proposal.list_learners().find(|learner| learner.replica == *approver)?;
        (*open.proposal == *proposal && !open.approvers.contains(*approver)).then_some(learner.public_key)
    }

    fn check_author(&self, membership: &Membership, author: ReplicaId) -> Result<(), RecordError> {
        membership.require_member(author)?;
        (!self.sanctions.proven_faults.contains_key(&author))
            .then_some(())
            .ok_or(RecordError::ProvenFaulty(author))
    }

    /// Runs the expensive checks: signatures, and the validity of a new proposal's result.
    pub(crate) fn verify_record(&self, epochs: &EpochChain, record: &Record) -> Result<(), RecordError> {
        let membership = epochs.require_membership(self.epoch)?;
        match record {
            Record::Proof(proof) => proof.verify(epochs)?,
            Record::RemovalRequest { .. } => {}
            Record::Complaint(signed) => {
                membership.check_signature(signed.statement.accuser, &signed.statement, &signed.signature)?;
            }
            Record::Rejoin(signed) => {
                membership.check_signature(signed.statement.replica, &signed.statement, &signed.signature)?;
            }
            Record::Join(signed) => {
                let replica = signed.statement.replica;
                (self.find_joining_key(epochs, replica))
                    .filter(|key| {
                        key.verify_statement(membership.signing_id, &signed.statement, &signed.signature)
                    })
                    .ok_or(EvidenceError::InvalidSignature(replica))?;
            }
            Record::Confirmation(signed) => {
                let statement = &signed.statement;
                let proposal = self.schedule.check_confirmation(statement, membership.thresholds.quorum)?;
                if proposal.compute_digest() != statement.proposal_id {
                    return Err(RecordError::UnknownProposal(statement.proposer));
                }
                (apply_changes(epochs, membership, &proposal.changes)?.get_member(statement.replica))
                    .filter(|member| {
                        member.public_key.verify_statement(
                            membership.signing_id,
                            statement,
                            &signed.signature,
                        )
                    })
                    .ok_or(EvidenceError::InvalidSignature(statement.replica))?;
            }
            Record::Approval(signed) => {
                let (approver, proposal) = (signed.statement.approver, &signed.statement.proposal);
                match self.find_learner_key(&signed.statement) {
                    Some(key)
                        if key.verify_statement(
                            membership.signing_id,
                            &signed.statement,
                            &signed.signature,
                        ) => {}
                    Some(_) => return Err(RecordError::LearnerSignature(approver)),
                    None => membership.check_signature(approver, &signed.statement, &signed.signature)?,
                }
                if proposal.changes.is_empty() && !self.has_version_2_rules() {
                    return Err(ChangeError::NoEffect.into());
                }
                if approver == proposal.proposer {
                    apply_changes(epochs, membership, &proposal.changes)?;
                }
            }
        }
        Ok(())
    }
}
