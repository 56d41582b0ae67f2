//! Computes a recovery's blocks from a backup and a plan, round by round. No I/O after the backup's replay.
//!
//! The blocks are the plan's tail, a block that orders a quorum's approvals, and the closing block. An epoch change that
//! was already pending is completed first, which takes one more round.
//! Invariant: the blocks are a function of the backup and the plan, and each signature is verified before it counts.
//! Rationale: the approved change gives each member a new incarnation, and the closing block yields a new signing id,
//! so no statement on a lost disk is evidence or valid in the new epoch. The approvals are in batches without a valid
//! signature, which only the certified header authenticates, because a signature could conflict with a lost batch.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use serde::Serialize;
use stockade_accountability::{ChangeError, PROPOSAL_INTERVAL_MS, apply_changes};
use stockade_consensus::LedgerState;
use stockade_types::{
    Approval, ApprovalStatement, Batch, BatchContent, BlockHeader, BlockRef, Certificate, Change,
    ChangeProposal, CommitSignature, CommitStatement, Epoch, EpochChain, FORMAT_VERSION, HeightRanges,
    KeptBlock, LaneId, MAX_KEPT_BLOCKS, MAX_RECORD_BYTES, Member, MemberSet, Membership, RECOVERY_VIEW,
    RULES_VERSION, RULES_VERSION_2, Record, ReplicaId, SecretKey, Signature, encode,
};

use crate::{
    Backup, Plan, RecoveryError, UnverifiedPart,
    block_check::WholeBlock,
    chain_state::ChainState,
    plan::PlanSignature,
    tail::{BlockContent, Candidates, Tail},
};

/// What a round's members sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundKind {
    /// The operator change. It commits the signer to nothing.
    Approval,
    /// A closing block. The signer stops voting in the old epoch for good.
    Commit,
}

/// The round that collects signatures now.
#[derive(Debug, Serialize)]
pub struct Round {
    /// What is signed.
    pub kind: RoundKind,
    /// The epoch whose members sign.
    pub epoch: u64,
    /// The members that have signed.
    pub signers: Vec<ReplicaId>,
    /// The number of signatures that completes the round.
    pub quorum: usize,
}

/// What a recovery keeps, and what it may lose.
#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    /// The newest block that has a certificate in the backup.
    pub certified_height: u64,
    /// The newest block that is known to be the one that the group made final. A service that has applied a later one must be reset.
    pub kept_height: u64,
    /// The time of that block.
    pub kept_timestamp_ms: u64,
    /// Every message below this index is kept, except in `missing_ranges`, and any other that had a receipt may be lost.
    pub end_index: u64,
    /// The certified blocks that are absent or damaged in the backup. Only a member's own disk can still have them.
    pub missing_ranges: HeightRanges,
    /// The prepared blocks that the plan appends above `kept_height`. The group may have replaced them on the lost disks.
    pub uncertain_block_count: usize,
    /// The signers so far whose disks were intact and hold no vote beyond the kept blocks.
    pub intact_members: Vec<ReplicaId>,
    /// With this many intact members, each quorum contains one.
    pub required_intact_count: usize,
    /// Whether no receipt has an index of `end_index` or more, provided that the intact members are honest.
    pub is_lossless: bool,
    /// Whether the group can still run in the old epoch, so that `intact_members` and its consequences are a forecast.
    pub is_provisional: bool,
    /// The newest epoch of the planner's group file, if the backup does not reach it.
    pub discarded_epoch: Option<u64>,
    /// The changes besides the new incarnations.
    pub changes: Vec<Change>,
    /// The unverified data that the planner has allowed.
    pub unverified_parts: Vec<UnverifiedPart>,
    /// `None` once the plan is complete.
    pub round: Option<Round>,
}

enum Step {
    /// With the proposed epoch. The first signer is the proposer.
    Approval(Box<Epoch>),
    /// The ledger has executed the closing block.
    Commit(CommitStatement),
    Complete,
}

/// A plan that is verified against its backup.
pub struct Recovery {
    plan: Plan,
    state: ChainState,
    /// The state that the backup ends with.
    base: (Box<LedgerState>, Arc<Membership>),
    /// The tail's blocks, for comparison with a signer's disk.
    tail: Vec<BlockContent>,
    unexecuted_blocks: VecDeque<BlockContent>,
    blocks: Vec<WholeBlock>,
    step: Step,
    /// What the closing block of a commit round orders. Only a prepared one orders anything.
    closing_batches: Vec<Arc<Batch>>,
    /// The index in the plan of the current round's first signature.
    round_start: usize,
    is_change_ordered: bool,
    /// The indexes in the plan of the signatures that completed the first commit round.
    first_commit_round: Option<Range<usize>>,
}

impl Recovery {
    /// Replays `backup`, and verifies the plan's blocks and signatures.
    pub fn resume(backup: &Backup, plan: Plan) -> Result<Self, RecoveryError> {
        let Plan { content, signatures, backup: planned_backup, contents } = plan;
        let (actual, expected) = (content.group_id, backup.epochs.get_group_id());
        if actual != expected {
            return Err(RecoveryError::OtherGroup { actual, expected });
        }
        let state = backup.replay_certified_blocks()?;
        let (head, membership) = (state.ledger.get_head(), state.epochs.get_newest().clone());
        if (head.height, head.summary) != content.base {
            let (directory, plan_height) = (backup.directory.clone(), content.base.0);
            return Err(RecoveryError::WrongBackup { directory, height: head.height, plan_height });
        }
        let tail = Candidates::from_stored(expected, &content.tail)
            .select_tail(state.ledger.get_state(), &membership);
        if tail.stored != content.tail {
            return Err(RecoveryError::InvalidPlan("its unfinalized blocks are not a prepared chain"));
        }
        let mut recovery = Self {
            plan: Plan { content, signatures: Vec::new(), backup: planned_backup, contents },
            base: (Box::new(state.ledger.get_state().clone()), membership),
            state,
            unexecuted_blocks: tail.blocks.iter().cloned().collect(),
            tail: tail.blocks,
            blocks: Vec::new(),
            step: Step::Complete,
            closing_batches: Vec::new(),
            round_start: 0,
            is_change_ordered: false,
            first_commit_round: None,
        };
        recovery.start_next_round()?;
        for signature in signatures {
            if !recovery.add_signature(signature)? {
                return Err(RecoveryError::InvalidPlan("a signature does not verify"));
            }
        }
        Ok(recovery)
    }

    /// Returns the plan with every signature that was added.
    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    /// Returns the epochs so far; once the plan is complete, they end with the recovered one.
    pub fn get_epochs(&self) -> &EpochChain {
        &self.state.epochs
    }

    /// Adds the signatures of another copy of the plan that this one still needs.
    pub fn merge_signatures(&mut self, other: &Plan) -> Result<(), RecoveryError> {
        if other.content != self.plan.content {
            return Err(RecoveryError::DifferentPlans);
        }
        other.signatures.iter().try_for_each(|&signature| self.add_signature(signature).map(drop))
    }

    pub(crate) fn get_blocks(&self) -> &[WholeBlock] {
        &self.blocks
    }

    /// Returns the epoch in which the backup ends.
    pub fn get_base_membership(&self) -> &Membership {
        &self.base.1
    }

    pub(crate) fn get_tail(&self) -> &[BlockContent] {
        &self.tail
    }

    /// Returns the tail that the plan would have with the additional candidates of `add_candidates`.
    pub(crate) fn reselect_tail(&self, add_candidates: impl FnOnce(&mut Candidates)) -> Tail {
        let mut candidates = Candidates::from_stored(self.plan.content.group_id, &self.plan.content.tail);
        add_candidates(&mut candidates);
        candidates.select_tail(&self.base.0, &self.base.1)
    }

    /// Returns the epoch that the current round approves, as the successor of the newest of [`Self::get_epochs`].
    pub fn get_proposed_epoch(&self) -> Option<&Epoch> {
        if let Step::Approval(epoch) = &self.step { Some(epoch) } else { None }
    }

    /// Returns the block that the current round commits.
    pub(crate) fn get_closing_block(&self) -> Option<BlockRef> {
        if let Step::Commit(statement) = &self.step { Some(statement.block) } else { None }
    }

    fn get_round_signatures(&self) -> &[PlanSignature] {
        &self.plan.signatures[self.round_start..]
    }

    /// Returns the current round, or `None` if the plan is complete.
    pub fn get_round(&self) -> Option<Round> {
        let kind = match self.step {
            Step::Approval(_) => RoundKind::Approval,
            Step::Commit(_) => RoundKind::Commit,
            Step::Complete => return None,
        };
        let membership = self.state.epochs.get_newest();
        let signers = self.get_round_signatures().iter().map(|signature| signature.signer).collect();
        Some(Round { kind, epoch: membership.epoch.number, signers, quorum: membership.thresholds.quorum })
    }

    /// Returns the members whose records count.
    fn get_members_without_proven_fault(&self) -> MemberSet {
        let sanctions = self.state.governance.list_sanctions().into_iter();
        let proven_faults = sanctions.filter(|sanction| sanction.class.is_convicting());
        self.state.epochs.get_newest().members - proven_faults.map(|sanction| sanction.replica).collect()
    }

    fn get_approval_timestamp_ms(&self) -> u64 {
        // The step also refills the lanes' budgets for signature checks.
        let earliest_ms = self.state.ledger.get_head().timestamp_ms.saturating_add(PROPOSAL_INTERVAL_MS);
        // Recoveries are ordered by their times, and the planner's clock may be behind the previous one.
        let previous_ms = self.plan.content.known_recovery.map_or(0, |recovery| recovery.timestamp_ms);
        self.plan.content.timestamp_ms.max(earliest_ms).max(previous_ms)
    }

    fn create_proposal(&self, proposer: ReplicaId) -> ChangeProposal {
        let epoch = &self.state.epochs.get_newest().epoch;
        // Reinstating also lifts a proven fault, which only an explicit change may do.
        let reinstatements =
            self.get_members_without_proven_fault().iter().map(|replica| Change::Reinstate { replica });
        // Without it, the order would be rotated to the leader of `RECOVERY_VIEW`.
        let leader_order = Change::SetLeaderOrder { leader_order: epoch.leader_order.clone() };
        let changes = reinstatements.chain([leader_order]).chain(self.plan.content.changes.clone()).collect();
        ChangeProposal {
            base_epoch: epoch.number,
            proposer,
            created_at_ms: self.get_approval_timestamp_ms(),
            changes,
        }
    }

    fn create_approval_statement(&self, approver: ReplicaId) -> ApprovalStatement {
        let proposer = self.get_round_signatures().first().map_or(approver, |first| first.signer);
        ApprovalStatement { approver, proposal: self.create_proposal(proposer) }
    }

    /// Fails if governance would ignore an approval because it exceeds [`MAX_RECORD_BYTES`].
    fn check_approval_size(&self, approver: ReplicaId) -> Result<(), RecoveryError> {
        let (statement, signature) = (self.create_approval_statement(approver), Signature([0; 64]));
        let record_bytes = encode(&Record::Approval(Approval { statement, signature })).len();
        (record_bytes <= MAX_RECORD_BYTES).then_some(()).ok_or(RecoveryError::OversizedChanges(record_bytes))
    }

    /// Returns the signature of `key` for the current round, if there is one.
    pub(crate) fn create_signature(&self, signer: ReplicaId, key: &SecretKey) -> Option<Signature> {
        let signing_id = self.state.epochs.get_newest().signing_id;
        match &self.step {
            Step::Approval(_) => {
                Some(key.sign_statement(signing_id, &self.create_approval_statement(signer)))
            }
            Step::Commit(statement) => Some(key.sign_statement(signing_id, statement)),
            Step::Complete => None,
        }
    }

    /// Returns whether the current round lacks `signature` and accepts it.
    pub(crate) fn accepts_signature(&self, &PlanSignature { signer, signature, .. }: &PlanSignature) -> bool {
        let membership = self.state.epochs.get_newest();
        self.get_round_signatures().iter().all(|other| other.signer != signer)
            && match &self.step {
                Step::Approval(_) => {
                    self.get_members_without_proven_fault().contains(signer)
                        && membership.verify_statement(
                            signer,
                            &self.create_approval_statement(signer),
                            &signature,
                        )
                }
                Step::Commit(statement) => membership.verify_statement(signer, statement, &signature),
                Step::Complete => false,
            }
    }

    /// Returns whether the signature was accepted. The one that completes a quorum starts the next round.
    pub(crate) fn add_signature(&mut self, signature: PlanSignature) -> Result<bool, RecoveryError> {
        if !self.accepts_signature(&signature) {
            return Ok(false);
        }
        self.plan.signatures.push(signature);
        if self.get_round_signatures().len() == self.state.epochs.get_newest().thresholds.quorum {
            match self.step {
                Step::Commit(statement) => self.commit_closing_block(statement)?,
                _ => self.order_approvals()?,
            }
            self.round_start = self.plan.signatures.len();
            self.start_next_round()?;
        }
        Ok(true)
    }

    /// Returns the next header, with a cut that orders `batches`, of which each lane has at most one.
    fn create_header(&self, timestamp_ms: u64, batches: &[Arc<Batch>]) -> BlockHeader {
        let (head, membership) = (self.state.ledger.get_head(), self.state.epochs.get_newest());
        let elapsed_ms = timestamp_ms - head.timestamp_ms;
        let drained_bytes =
            membership.epoch.parameters.capacity_bytes_per_s.saturating_mul(elapsed_ms) / 1_000;
        let added_bytes: u64 = batches.iter().map(|batch| batch.charge_bytes).sum();
        BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: membership.group_id,
            epoch: membership.epoch.number,
            view: RECOVERY_VIEW,
            height: head.height + 1,
            parent: head.digest,
            timestamp_ms,
            backlog_bytes: head.backlog_bytes.saturating_sub(drained_bytes) + added_bytes,
            cut: batches.iter().map(|batch| batch.to_tip()).collect(),
            next_epoch: None,
        }
    }

    fn execute_block(&mut self, header: &BlockHeader, batches: &[Arc<Batch>]) {
        self.state.ledger.execute_block(
            header,
            header.compute_digest(),
            batches,
            self.state.epochs.get_newest(),
        );
    }

    /// Makes the executed block final. Only a closing block has a certificate.
    fn finalize_block(
        &mut self,
        certificate: Option<Certificate>,
        batches: Vec<Arc<Batch>>,
    ) -> Result<(), RecoveryError> {
        let next_epoch = self.state.governance.get_pending_epoch().filter(|_| certificate.is_some()).cloned();
        let delivered = self.state.ledger.finalize_block(certificate.map(Arc::new), next_epoch);
        let block = delivered.expect("the caller has executed a block").block;
        self.state.apply_governance(&block)?;
        self.blocks.push((block, batches));
        Ok(())
    }

    /// Finalizes blocks until one needs signatures.
    fn start_next_round(&mut self) -> Result<(), RecoveryError> {
        while let Some((header, batches)) =
            self.unexecuted_blocks.pop_front_if(|(header, _)| header.next_epoch.is_none())
        {
            self.execute_block(&header, &batches);
            self.finalize_block(None, batches)?;
        }
        let membership = self.state.epochs.get_newest().clone();
        let has_closed = self.blocks.last().is_some_and(|(block, _)| block.next_epoch.is_some());
        let pending_digest = self.state.governance.get_pending_epoch().map(|epoch| epoch.compute_digest());
        let prepared_block = self.unexecuted_blocks.pop_front();
        if prepared_block.as_ref().is_some_and(|(header, _)| header.next_epoch != pending_digest) {
            return Err(RecoveryError::InvalidPlan("its closing block does not name the pending epoch"));
        }
        if !self.is_change_ordered {
            self.check_approval_size(membership.get_leader(0))?;
        }
        self.step = if self.is_change_ordered && has_closed {
            Step::Complete
        } else if pending_digest.is_some() {
            let interval_ms = membership.epoch.parameters.block_interval_ms;
            let timestamp_ms = self.state.ledger.get_head().timestamp_ms.saturating_add(interval_ms);
            let (header, batches) = prepared_block.unwrap_or_else(|| {
                (
                    BlockHeader { next_epoch: pending_digest, ..self.create_header(timestamp_ms, &[]) },
                    Vec::new(),
                )
            });
            self.execute_block(&header, &batches);
            self.closing_batches = batches;
            let head = self.state.ledger.get_executed_head();
            let block = BlockRef {
                epoch: header.epoch,
                view: RECOVERY_VIEW,
                height: head.height,
                digest: head.digest,
            };
            Step::Commit(CommitStatement { block, summary: Some(head.summary) })
        } else {
            let proposal = self.create_proposal(membership.get_leader(0));
            proposal.check_new_keys().map_err(ChangeError::from)?;
            Step::Approval(Box::new(apply_changes(&self.state.epochs, &membership, &proposal.changes)?))
        };
        Ok(())
    }

    /// Orders one approval per lane, and the tail's digests in the next lane. The proposer's approval is in the first
    /// lane, since it opens the proposal.
    fn order_approvals(&mut self) -> Result<(), RecoveryError> {
        let (membership, placeholder_key) =
            (self.state.epochs.get_newest().clone(), SecretKey::from_seed([0; 32]));
        let kept_blocks: Vec<_> = (self.tail[self.tail.len().saturating_sub(MAX_KEPT_BLOCKS)..].iter())
            .map(|(header, _)| KeptBlock { height: header.height, digest: header.compute_digest() })
            .collect();
        let approvals =
            self.get_round_signatures().iter().map(|&PlanSignature { signer, signature, .. }| {
                encode(&Record::Approval(Approval {
                    statement: self.create_approval_statement(signer),
                    signature,
                }))
            });
        let entries =
            approvals.chain((!kept_blocks.is_empty()).then(|| KeptBlock::encode_entry(&kept_blocks)));
        let seal_batch = |(entry, owner): (Vec<u8>, &Member)| {
            let parent = self.state.ledger.get_state().lane_tips[LaneId::main_of(owner.replica).to_index()];
            let content = BatchContent::Record(entry.into());
            Arc::new(Batch::seal(membership.signing_id, &placeholder_key, owner.incarnation, parent, content))
        };
        let batches: Vec<_> = entries.zip(&membership.epoch.members).map(seal_batch).collect();
        let proposal = self.create_proposal(membership.get_leader(0));
        let mut expected_epoch = apply_changes(&self.state.epochs, &membership, &proposal.changes)?;
        expected_epoch.mark_recovered(kept_blocks);
        // The signatures of an earlier release's plan cover a header of version 2.
        let format_version = if proposal.has_extended_parameters() { RULES_VERSION } else { RULES_VERSION_2 };
        let header = self.create_header(self.get_approval_timestamp_ms(), &batches);
        self.execute_block(&BlockHeader { format_version, ..header }, &batches);
        self.finalize_block(None, batches)?;
        self.is_change_ordered = true;
        (self.state.governance.get_pending_epoch() == Some(&expected_epoch))
            .then_some(())
            .ok_or(RecoveryError::NotAdopted)
    }

    fn commit_closing_block(&mut self, statement: CommitStatement) -> Result<(), RecoveryError> {
        let mut signatures: Vec<_> = (self.get_round_signatures().iter())
            .map(|&PlanSignature { signer, signature, .. }| CommitSignature {
                signer,
                attests_summary: true,
                signature,
            })
            .collect();
        signatures.sort_by_key(|signature| signature.signer);
        self.first_commit_round.get_or_insert(self.round_start..self.plan.signatures.len());
        let summary = self.state.ledger.get_executed_head().summary;
        let batches = std::mem::take(&mut self.closing_batches);
        self.finalize_block(Some(Certificate { block: statement.block, summary, signatures }), batches)
    }

    /// Returns what the plan keeps, and what its signers so far show about the rest.
    pub fn build_report(&self) -> RecoveryReport {
        let (content, (base, membership)) = (&self.plan.content, &self.base);
        // Only the first commit round ends a signer's voting, so a disk may have changed after any earlier signature.
        let signatures =
            &self.plan.signatures[self.first_commit_round.clone().unwrap_or(0..self.plan.signatures.len())];
        let newest_flags: BTreeMap<_, _> =
            signatures.iter().map(|signature| (signature.signer, signature.has_intact_disk)).collect();
        let intact_members: MemberSet =
            newest_flags.into_iter().filter_map(|(signer, is_intact)| is_intact.then_some(signer)).collect();
        let get_identity = |membership: &Membership, replica| {
            membership.epoch.get_member(replica).map(|member| (member.public_key, member.incarnation))
        };
        let count_required =
            |membership: &Membership| membership.members.len() - membership.thresholds.quorum + 1;
        // If the tail closes its epoch, lost disks may have continued in the next one.
        let last_epoch = self
            .tail
            .last()
            .filter(|(header, _)| header.next_epoch.is_some())
            .map(|(header, _)| header.epoch + 1);
        let meets_every_quorum = [membership.epoch.number].into_iter().chain(last_epoch).all(|epoch| {
            self.state.epochs.get_membership(epoch).is_some_and(|voters| {
                let is_voter =
                    |&replica: &ReplicaId| get_identity(voters, replica) == get_identity(membership, replica);
                intact_members.iter().filter(is_voter).count() >= count_required(voters)
            })
        });
        let discarded_epoch = Some(content.known_epoch).filter(|&epoch| epoch > membership.epoch.number);
        let is_lossless = meets_every_quorum && content.is_tail_complete && discarded_epoch.is_none();
        let last_header = self.tail.last().map(|(header, _)| header).filter(|_| is_lossless);
        RecoveryReport {
            certified_height: base.head.height,
            kept_height: last_header.map_or(base.head.height, |header| header.height),
            kept_timestamp_ms: last_header.map_or(base.head.timestamp_ms, |header| header.timestamp_ms),
            end_index: if is_lossless { self.state.ledger.get_executed_head() } else { base.head }
                .message_count,
            missing_ranges: self.plan.list_missing_heights(),
            uncertain_block_count: if is_lossless { 0 } else { self.tail.len() },
            intact_members: intact_members.iter().collect(),
            required_intact_count: count_required(membership),
            is_lossless,
            is_provisional: self.first_commit_round.is_none(),
            discarded_epoch,
            changes: content.changes.clone(),
            unverified_parts: self.plan.get_unverified_parts().to_vec(),
            round: self.get_round(),
        }
    }
}
