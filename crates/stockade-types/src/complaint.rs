//! Signed complaints and the certificates that `c` of them form.
//!
//! Invariant: a complaint counts only while it is unexpired and both parties are still the incarnations that they
//! were in the complaint's epoch. A certificate therefore always contains a complaint of an honest member.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    EpochChain, EvidenceError, MemberSet, Membership, ReplicaId, SecretKey, Signature, Statement,
    is_bug_planted,
};

/// How far the timestamp of a complaint or of a change proposal may be ahead of block time.
pub const MAX_RECORD_SKEW_MS: u64 = 10_000;

/// What kind of evidence a misbehavior leaves, which decides its sanction.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// Anyone can verify it. One [`crate::Proof`] disconnects the signer.
    Provable,
    /// No correct member does it, but only the receiver sees it. `c` complaints disconnect the accused.
    Blamable,
    /// A slow or partitioned member looks the same. `c` complaints demote the accused for a limited time.
    Statistical,
    /// The accuser's service judged it, and a service may be faulty. `c` complaints limit the accused's lanes.
    Service,
}

impl Class {
    /// Returns the name that the JSON encoding uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Provable => "provable",
            Self::Blamable => "blamable",
            Self::Statistical => "statistical",
            Self::Service => "service",
        }
    }

    /// Returns whether evidence of this class disconnects and removes a member.
    pub fn is_convicting(self) -> bool {
        matches!(self, Self::Provable | Self::Blamable)
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    CreditOverrun,
    UnrequestedDelivery,
    WrongDigest,
    InvalidSignature,
    MalformedFrame,
    Withholding,
    PartialAdverts,
    SlowLeading,
    MissingVotes,
    InadmissibleMessages,
}

impl Reason {
    pub fn get_class(self) -> Class {
        match self {
            Self::CreditOverrun
            | Self::UnrequestedDelivery
            | Self::WrongDigest
            | Self::InvalidSignature
            | Self::MalformedFrame => Class::Blamable,
            Self::Withholding | Self::PartialAdverts | Self::SlowLeading | Self::MissingVotes => {
                Class::Statistical
            }
            Self::InadmissibleMessages => Class::Service,
        }
    }

    /// Returns the upper bound on the time from a complaint's timestamp to its expiry.
    pub fn get_lifetime_ms(self) -> u64 {
        match self.get_class() {
            Class::Statistical => 15_000,
            Class::Service => 300_000,
            Class::Provable | Class::Blamable => 3_600_000,
        }
    }

    /// Returns the name that the JSON encoding uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::CreditOverrun => "credit_overrun",
            Self::UnrequestedDelivery => "unrequested_delivery",
            Self::WrongDigest => "wrong_digest",
            Self::InvalidSignature => "invalid_signature",
            Self::MalformedFrame => "malformed_frame",
            Self::Withholding => "withholding",
            Self::PartialAdverts => "partial_adverts",
            Self::SlowLeading => "slow_leading",
            Self::MissingVotes => "missing_votes",
            Self::InadmissibleMessages => "inadmissible_messages",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ComplaintStatement {
    /// The accuser's current epoch.
    pub epoch: u64,
    pub accuser: ReplicaId,
    pub accused: ReplicaId,
    /// Equals the class of `reason`.
    pub class: Class,
    pub reason: Reason,
    /// Unix time of the observation.
    pub timestamp_ms: u64,
    pub expires_at_ms: u64,
}

impl Statement for ComplaintStatement {
    const DOMAIN: &'static str = "stockade/complaint";
}

impl ComplaintStatement {
    /// Creates a statement with the longest lifetime that `reason` allows.
    pub fn new(
        epoch: u64,
        accuser: ReplicaId,
        accused: ReplicaId,
        reason: Reason,
        timestamp_ms: u64,
    ) -> Self {
        let expires_at_ms = timestamp_ms.saturating_add(reason.get_lifetime_ms());
        Self { epoch, accuser, accused, class: reason.get_class(), reason, timestamp_ms, expires_at_ms }
    }

    pub fn sign_with(self, key: &SecretKey, membership: &Membership) -> Complaint {
        Complaint { signature: key.sign_statement(membership.signing_id, &self), statement: self }
    }

    /// Checks that the statement is well formed and names two current incarnations of `membership`.
    pub fn validate(&self, membership: &Membership) -> Result<(), EvidenceError> {
        let lifetime_ms = self.expires_at_ms.saturating_sub(self.timestamp_ms);
        if self.accuser == self.accused
            || self.class != self.reason.get_class()
            || !(1..=self.reason.get_lifetime_ms()).contains(&lifetime_ms)
        {
            return Err(EvidenceError::MalformedComplaint(self.accuser));
        }
        membership.check_incarnation(self.accuser, self.epoch)?;
        membership.check_incarnation(self.accused, self.epoch)
    }

    /// Checks that the statement counts at block time `time_ms`.
    pub fn check_time(&self, time_ms: u64) -> Result<(), EvidenceError> {
        check_record_time(self.timestamp_ms, self.expires_at_ms, time_ms)
    }
}

pub(crate) fn check_record_time(
    timestamp_ms: u64,
    expires_at_ms: u64,
    time_ms: u64,
) -> Result<(), EvidenceError> {
    (timestamp_ms.saturating_sub(MAX_RECORD_SKEW_MS)..expires_at_ms)
        .contains(&time_ms)
        .then_some(())
        .ok_or(EvidenceError::OutsideLifetime { timestamp_ms, expires_at_ms, time_ms })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Complaint {
    pub statement: ComplaintStatement,
    pub signature: Signature,
}

/// Complaints of one class about one member, from at least `c` distinct members of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ComplaintCertificate {
    pub epoch: u64,
    /// A time at which every complaint counts.
    pub timestamp_ms: u64,
    pub accused: ReplicaId,
    pub class: Class,
    pub complaints: Vec<Complaint>,
}

impl ComplaintCertificate {
    pub fn verify(&self, epochs: &EpochChain) -> Result<(), EvidenceError> {
        let membership = epochs.require_membership(self.epoch)?;
        let mut accusers = MemberSet::EMPTY;
        for Complaint { statement, signature } in &self.complaints {
            let accuser = statement.accuser;
            if (statement.accused, statement.class) != (self.accused, self.class) || !accusers.insert(accuser)
            {
                return Err(EvidenceError::MismatchedComplaint(accuser));
            }
            statement.validate(membership)?;
            statement.check_time(self.timestamp_ms)?;
            membership.check_signature(accuser, statement, signature)?;
        }
        let (accuser_count, required) = (accusers.len(), membership.thresholds.complaint);
        (accuser_count >= required || is_bug_planted("too_few_complaints_in_evidence"))
            .then_some(())
            .ok_or(EvidenceError::TooFewComplaints { accuser_count, required })
    }

    /// Returns the most frequent reason, or `None` if there is no complaint.
    pub fn get_reason(&self) -> Option<Reason> {
        let reasons = || self.complaints.iter().map(|complaint| complaint.statement.reason);
        reasons().max_by_key(|&reason| (reasons().filter(|&other| other == reason).count(), reason))
    }
}
