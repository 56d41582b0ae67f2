//! Read-only views of the governance state for the API and the command line.

use std::{cell::Cell, collections::BTreeSet};

use serde::{Deserialize, Serialize};
use stockade_types::{
    ChangeProposal, Class, Complaint, ComplaintStatement, Digest, EpochChain, Evidence, EvidenceDocument,
    Reason, ReplicaId, Signature, Thresholds, encode,
};

use crate::{Governance, RecordError};

/// Every document would otherwise repeat a chain that grows with the age of the group.
const MAX_REPORTED_PROOF_BYTES: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Active,
    Demoted,
    Disconnected,
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub replica: ReplicaId,
    pub state: MemberState,
    /// Whether its lanes get a minimal share, because `c` services have reported its messages.
    pub is_lane_limited: bool,
}

/// The open complaints of one class about one member, without their signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComplaintTally {
    pub accused: ReplicaId,
    pub class: Class,
    pub accusers: Vec<ReplicaId>,
    pub reasons: BTreeSet<Reason>,
}

/// A proven fault, a current demotion or a lane limit, without its evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SanctionSummary {
    pub replica: ReplicaId,
    pub class: Class,
    pub reason: String,
}

/// The reply to `GET /v1/evidence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceReport {
    pub epoch: u64,
    pub complaint_threshold: usize,
    /// Automatic removals that remain until operators approve another membership.
    pub removal_budget: u64,
    /// One per signer.
    pub proofs: Vec<ProofReport>,
    /// The complaints that currently count toward a threshold.
    pub complaints: Vec<ComplaintReport>,
    /// The sanctions in force.
    pub sanctions: Vec<SanctionReport>,
    /// The newest demotion of each member, if it has ended.
    pub ended_demotions: Vec<SanctionReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofReport {
    pub replica: ReplicaId,
    pub class: Class,
    pub reason: String,
    pub document: EvidenceDocument,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComplaintReport {
    #[serde(flatten)]
    pub statement: ComplaintStatement,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SanctionReport {
    pub replica: ReplicaId,
    /// The member's current state. A proven-faulty member stays `active` while `f` others are disconnected.
    pub state: MemberState,
    pub class: Class,
    pub reason: String,
    pub since_ms: u64,
    /// Present for demotions and lane limits.
    pub expires_at_ms: Option<u64>,
    /// The input of `stockade verify`.
    pub document: EvidenceDocument,
}

/// The reply to `GET /v1/proposals`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalReport {
    pub epoch: u64,
    pub quorum: usize,
    pub proposals: Vec<PendingProposal>,
    /// Members whose rejoin request is in the log and waits for an epoch change.
    pub rejoining: Vec<ReplicaId>,
    pub last_adopted: Option<AdoptedProposal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingProposal {
    pub id: Digest,
    pub proposal: ChangeProposal,
    pub approvers: Vec<ReplicaId>,
    /// The learners that must catch up before the adoption.
    pub awaited_learners: Vec<ReplicaId>,
    /// The incoming members that must confirm the proposal. Empty until a quorum has approved it.
    pub awaited_confirmations: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptedProposal {
    pub id: Digest,
    pub epoch: u64,
}

impl Governance {
    pub fn get_member_state(&self, replica: ReplicaId) -> MemberState {
        if !self.members.contains(replica) {
            MemberState::Removed
        } else if self.get_disconnected().contains(replica) {
            MemberState::Disconnected
        } else if self.get_demoted().contains(replica) {
            MemberState::Demoted
        } else {
            MemberState::Active
        }
    }

    /// Returns the states of the current and the removed members, in ascending order of id.
    pub fn get_member_states(&self) -> Vec<MemberStatus> {
        let replicas = (self.members | self.removed).iter();
        let get_status = |replica| MemberStatus {
            replica,
            state: self.get_member_state(replica),
            is_lane_limited: self.get_limited().contains(replica),
        };
        replicas.map(get_status).collect()
    }

    /// Returns the error of a rejoin request for each of the at most `f` members that have exhausted their quota.
    pub fn list_rejoin_refusals(&self) -> Vec<RecordError> {
        self.members
            .iter()
            .filter_map(|replica| self.schedule.rejoin_quota.check_member(replica).err())
            .collect()
    }

    pub fn list_complaint_tallies(&self) -> Vec<ComplaintTally> {
        let tallies = self.sanctions.tallies.iter().map(|(&(accused, class), tally)| ComplaintTally {
            accused,
            class,
            accusers: tally.keys().copied().collect(),
            reasons: tally.values().map(|complaint| complaint.statement.reason).collect(),
        });
        tallies.collect()
    }

    pub fn list_sanctions(&self) -> Vec<SanctionSummary> {
        let proven_faults = self.sanctions.proven_faults.values().map(|proven_fault| &proven_fault.evidence);
        let demotions = self.sanctions.demotions.iter().filter(|entry| self.get_demoted().contains(*entry.0));
        let summaries =
            proven_faults.chain(demotions.map(|entry| &entry.1.evidence)).map(|evidence| SanctionSummary {
                replica: evidence.get_accused(),
                class: evidence.get_class(),
                reason: evidence.get_reason_name().into(),
            });
        let reason = Reason::InadmissibleMessages;
        let limits = self.get_limited().iter().map(|replica| SanctionSummary {
            replica,
            class: reason.get_class(),
            reason: reason.get_name().into(),
        });
        summaries.chain(limits).collect()
    }

    /// Builds the report. Each document contains the epoch proofs that it needs, taken from `epochs`, until they reach
    /// [`MAX_REPORTED_PROOF_BYTES`].
    pub fn build_evidence_report(&self, epochs: &EpochChain) -> EvidenceReport {
        let remaining_bytes = Cell::new(MAX_REPORTED_PROOF_BYTES);
        let create_document = |evidence: &Evidence| {
            let mut document = EvidenceDocument::new(evidence.clone(), epochs);
            match remaining_bytes.get().checked_sub(encode(&document.epochs).len()) {
                Some(byte_count) => remaining_bytes.set(byte_count),
                None => document.epochs = Vec::new(),
            }
            document
        };
        let describe_sanction = |evidence: &Evidence, since_ms, expires_at_ms| SanctionReport {
            replica: evidence.get_accused(),
            state: self.get_member_state(evidence.get_accused()),
            class: evidence.get_class(),
            reason: evidence.get_reason_name().into(),
            since_ms,
            expires_at_ms,
            document: create_document(evidence),
        };
        let proven_faults = (self.sanctions.proven_faults.values())
            .map(|proven_fault| describe_sanction(&proven_fault.evidence, proven_fault.since_ms, None));
        let (demotions, ended_demotions): (Vec<_>, _) = (self.sanctions.demotions.values())
            .map(|demotion| {
                describe_sanction(&demotion.evidence, demotion.since_ms, Some(demotion.expires_at_ms))
            })
            .partition(|report| report.state == MemberState::Demoted);
        let limits = self.get_limited().iter().filter_map(|replica| {
            let membership = epochs.get_membership(self.epoch)?;
            let mut certificate = self.sanctions.build_certificate(membership, replica, Class::Service, 0)?;
            let statements = || certificate.complaints.iter().map(|complaint| complaint.statement);
            let since_ms = statements().map(|statement| statement.timestamp_ms).max()?;
            let expires_at_ms = statements().map(|statement| statement.expires_at_ms).min()?;
            // All of the complaints count at the current block time, and so until the first one expires.
            certificate.timestamp_ms = expires_at_ms - 1;
            Some(describe_sanction(
                &Evidence::ComplaintCertificate(certificate),
                since_ms,
                Some(expires_at_ms),
            ))
        });
        let sanctions: Vec<_> = proven_faults.chain(demotions).chain(limits).collect();
        let proofs = (sanctions.iter().filter(|sanction| sanction.class == Class::Provable).cloned()).map(
            |SanctionReport { replica, class, reason, document, .. }| ProofReport {
                replica,
                class,
                reason,
                document,
            },
        );
        let complaints = (self.sanctions.tallies.values().flat_map(|tally| tally.values()))
            .map(|&Complaint { statement, signature }| ComplaintReport { statement, signature });
        EvidenceReport {
            epoch: self.epoch,
            complaint_threshold: Thresholds::from_member_count(self.members.len()).complaint,
            removal_budget: self.schedule.removal_budget,
            proofs: proofs.collect(),
            complaints: complaints.collect(),
            sanctions,
            ended_demotions,
        }
    }

    pub fn build_proposal_report(&self) -> ProposalReport {
        let quorum = Thresholds::from_member_count(self.members.len()).quorum;
        let proposals = self.schedule.proposals.values().map(|open| PendingProposal {
            id: open.proposal.compute_digest(),
            proposal: ChangeProposal::clone(&open.proposal),
            approvers: (open.approvers - open.get_learners()).iter().collect(),
            awaited_learners: (open.get_learners() - open.approvers).iter().collect(),
            awaited_confirmations: match self.has_version_2_rules() {
                true => self.schedule.get_awaited_confirmations(open, quorum).iter().collect(),
                false => Vec::new(),
            },
        });
        ProposalReport {
            epoch: self.epoch,
            quorum,
            proposals: proposals.collect(),
            rejoining: (self.schedule.rejoin_requests.keys().copied())
                .chain((self.schedule.joins.get_requesters() & self.members).iter())
                .collect(),
            last_adopted: self.schedule.last_adoption.map(|(epoch, id)| AdoptedProposal { id, epoch }),
        }
    }
}
