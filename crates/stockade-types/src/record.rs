//! Governance records: what the log carries besides messages.
//!
//! Invariant: a record is signed by its author or justified by the log alone, so it means the same in any lane.
//! Bound: [`MAX_RECORD_BYTES`] and at most two signatures per record.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Class, Complaint, Digest, EpochError, EvidenceError, Member, MemberSet, Membership, Parameters, Proof,
    PublicKey, ReplicaId, SecretKey, Signature, Statement, complaint::check_record_time,
};

/// Upper bound on an encoded record.
pub const MAX_RECORD_BYTES: usize = 8 << 10;
/// Time from the creation of a change proposal to its expiry: seven days.
pub const PROPOSAL_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;
/// Time for which a [`Confirmation`] counts, and for which a new proposal needs none: 15 minutes.
pub const CONFIRMATION_LIFETIME_MS: u64 = 15 * 60_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "records are few and short-lived")]
pub enum Record {
    Proof(Proof),
    Complaint(Complaint),
    /// Counts only under rules version 1.
    Rejoin(Rejoin),
    Approval(Approval),
    /// Lets the removals that are due in `epoch` proceed without waiting for the rate limit of automatic epoch changes.
    /// It is a record and not a rule so that a log without it replays as it was written.
    RemovalRequest {
        epoch: u64,
    },
    /// Counts only from rules version 2 on.
    Join(Join),
    /// Counts only from rules version 2 on.
    Confirmation(Confirmation),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordDecodeError {
    #[error("record of {0} bytes exceeds the limit of {MAX_RECORD_BYTES} bytes")]
    TooLarge(usize),
    #[error("record is malformed: {0}")]
    Malformed(String),
}

impl Record {
    pub fn decode(encoding: &[u8]) -> Result<Self, RecordDecodeError> {
        if encoding.len() > MAX_RECORD_BYTES {
            return Err(RecordDecodeError::TooLarge(encoding.len()));
        }
        borsh::from_slice(encoding).map_err(|error| RecordDecodeError::Malformed(error.to_string()))
    }

    /// Returns whether release 0.1 could not decode the record, and so ignored it, while it counts under rules version 1.
    fn is_extension(&self) -> bool {
        match self {
            Self::Proof(Proof::Batch { first, second }) => first.0.start_id != 0 || second.0.start_id != 0,
            Self::Proof(_) | Self::Rejoin(_) | Self::Join(_) | Self::Confirmation(_) => false,
            Self::Complaint(complaint) => complaint.statement.class == Class::Service,
            Self::Approval(approval) => approval.statement.proposal.list_learners().next().is_some(),
            Self::RemovalRequest { .. } => true,
        }
    }

    /// Returns the entry of [`crate::FinalBlock::records`] for `encoding`, from a batch with `start_id` in `block`.
    ///
    /// A member could have had any bytes ordered under release 0.1, and they must stay without effect. That release
    /// ordered no batch with a start id, and no batch contains its block's digest. So the digest marks the extensions
    /// that count.
    pub fn create_block_entry(encoding: Bytes, start_id: u32, block: Digest) -> Bytes {
        if start_id != 0 && Self::decode(&encoding).is_ok_and(|record| record.is_extension()) {
            [&block.0[..], &encoding].concat().into()
        } else {
            encoding
        }
    }

    /// Returns the record of an entry of `block`, or `None` if the entry has no effect.
    pub fn decode_block_entry(entry: &[u8], block: Digest) -> Option<Self> {
        match entry.strip_prefix(&block.0) {
            Some(encoding) => Self::decode(encoding).ok(),
            None => Self::decode(entry).ok().filter(|record| !record.is_extension()),
        }
    }

    /// Returns whether the record is without effect in a block whose header has `rules_version`.
    pub fn needs_later_rules(&self, rules_version: u16) -> bool {
        matches!(self, Self::Approval(approval) if approval.statement.proposal.has_extended_parameters())
            && rules_version < crate::RULES_VERSION
    }

    /// Creates a request that is valid only in the epoch of `membership`.
    pub fn create_rejoin(
        key: &SecretKey,
        membership: &Membership,
        replica: ReplicaId,
        nonce: Digest,
    ) -> Self {
        let statement = RejoinStatement { epoch: membership.epoch.number, replica, nonce };
        Self::Rejoin(Rejoin { signature: key.sign_statement(membership.signing_id, &statement), statement })
    }

    pub fn create_join(key: &SecretKey, signing_id: Digest, statement: JoinStatement) -> Self {
        Self::Join(Join { signature: key.sign_statement(signing_id, &statement), statement })
    }

    pub fn create_confirmation(
        key: &SecretKey,
        signing_id: Digest,
        statement: ConfirmationStatement,
    ) -> Self {
        Self::Confirmation(Confirmation { signature: key.sign_statement(signing_id, &statement), statement })
    }

    /// Creates an approval. The proposer's own approval opens the proposal.
    pub fn create_approval(
        key: &SecretKey,
        signing_id: Digest,
        approver: ReplicaId,
        proposal: ChangeProposal,
    ) -> Self {
        let statement = ApprovalStatement { approver, proposal };
        Self::Approval(Approval { signature: key.sign_statement(signing_id, &statement), statement })
    }
}

/// Asks for a new incarnation, because the member's signing state is lost or stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RejoinStatement {
    pub epoch: u64,
    pub replica: ReplicaId,
    pub nonce: Digest,
}

impl Statement for RejoinStatement {
    const DOMAIN: &'static str = "stockade/rejoin";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Rejoin {
    pub statement: RejoinStatement,
    pub signature: Signature,
}

/// Asks for an incarnation in the next epoch: for a member that rejoins, or for a learner that has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct JoinStatement {
    pub epoch: u64,
    pub replica: ReplicaId,
    /// Becomes [`Member::rejoin_nonce`]. Only a learner on a newly initialized disk has none.
    pub nonce: Option<Digest>,
    /// The timestamp of the signer's newest final block.
    pub block_time_ms: u64,
}

impl Statement for JoinStatement {
    const DOMAIN: &'static str = "stockade/join";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Join {
    pub statement: JoinStatement,
    pub signature: Signature,
}

/// One step of an operator change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    Add {
        replica: ReplicaId,
        public_key: PublicKey,
        peer_address: String,
        api_address: String,
    },
    Remove {
        replica: ReplicaId,
    },
    /// Gives the id of a member to a new host with a new key.
    Replace {
        replica: ReplicaId,
        public_key: PublicKey,
        peer_address: String,
        api_address: String,
    },
    /// Lifts the sanctions of a member, or adds a removed member again with its last key and addresses.
    Reinstate {
        replica: ReplicaId,
    },
    Rekey {
        replica: ReplicaId,
        public_key: PublicKey,
    },
    SetAddresses {
        replica: ReplicaId,
        peer_address: String,
        api_address: String,
    },
    SetParameters {
        parameters: Parameters,
    },
    SetLeaderOrder {
        leader_order: Vec<ReplicaId>,
    },
    /// Like `Add`, but a quorum's approvals only let the replica fetch the log. The proposal is adopted once the replica
    /// has caught up and asks to join.
    AddLearner {
        replica: ReplicaId,
        public_key: PublicKey,
        peer_address: String,
        api_address: String,
    },
}

/// Changes that take effect together once a quorum has approved them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ChangeProposal {
    /// The epoch that the proposer saw. An operator change or a removal in any later epoch cancels the proposal.
    pub base_epoch: u64,
    pub proposer: ReplicaId,
    /// A member's newer proposal replaces its older one.
    pub created_at_ms: u64,
    pub changes: Vec<Change>,
}

impl ChangeProposal {
    /// Refuses a new key of small order. It applies before a proposal is approved or queued, and not to an ordered
    /// record, whose effect format version 1 fixes.
    pub fn check_new_keys(&self) -> Result<(), EpochError> {
        self.changes.iter().try_for_each(|change| match *change {
            Change::Add { replica, public_key, .. }
            | Change::AddLearner { replica, public_key, .. }
            | Change::Replace { replica, public_key, .. }
            | Change::Rekey { replica, public_key }
                if public_key.has_small_order() =>
            {
                Err(EpochError::SmallOrderKey { replica, public_key })
            }
            _ => Ok(()),
        })
    }

    /// Returns the replicas that catch up before the proposal is adopted. Their `incarnation` is 0.
    pub fn list_learners(&self) -> impl Iterator<Item = Member> {
        self.changes.iter().filter_map(|change| match change {
            Change::AddLearner { replica, public_key, peer_address, api_address } => Some(Member {
                replica: *replica,
                public_key: *public_key,
                peer_address: peer_address.clone(),
                api_address: api_address.clone(),
                incarnation: 0,
                rejoin_nonce: None,
            }),
            _ => None,
        })
    }

    /// Returns the replicas other than learners that get a new incarnation. They count toward the next epoch's quorum before
    /// they can vote in it.
    pub fn get_incoming_members(&self) -> MemberSet {
        self.changes.iter().fold(MemberSet::EMPTY, |incoming, change| match *change {
            Change::Add { replica, .. }
            | Change::Replace { replica, .. }
            | Change::Reinstate { replica }
            | Change::Rekey { replica, .. } => incoming.with(replica),
            Change::Remove { replica } => incoming - MemberSet::EMPTY.with(replica),
            Change::SetAddresses { .. }
            | Change::SetParameters { .. }
            | Change::SetLeaderOrder { .. }
            | Change::AddLearner { .. } => incoming,
        })
    }

    /// Returns whether only a block of rules version 3 can carry an approval of the proposal. Earlier releases could not
    /// decode one, so it has no effect in their blocks.
    pub fn has_extended_parameters(&self) -> bool {
        (self.changes.iter())
            .any(|change| matches!(change, Change::SetParameters { parameters } if parameters.is_extended()))
    }

    /// Returns the id by which operators refer to the proposal.
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/proposal", self)
    }

    pub fn get_expiry_ms(&self) -> u64 {
        self.created_at_ms.saturating_add(PROPOSAL_LIFETIME_MS)
    }

    /// Checks that the proposal can be approved at block time `time_ms`.
    pub fn check_time(&self, time_ms: u64) -> Result<(), EvidenceError> {
        check_record_time(self.created_at_ms, self.get_expiry_ms(), time_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ApprovalStatement {
    pub approver: ReplicaId,
    pub proposal: ChangeProposal,
}

impl Statement for ApprovalStatement {
    const DOMAIN: &'static str = "stockade/approval";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approval {
    pub statement: ApprovalStatement,
    pub signature: Signature,
}

/// States that the operator of an [incoming member](ChangeProposal::get_incoming_members) is about to start it. The signer is
/// the key that the proposal gives `replica`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConfirmationStatement {
    pub replica: ReplicaId,
    pub proposer: ReplicaId,
    pub proposal_id: Digest,
    pub created_at_ms: u64,
}

impl ConfirmationStatement {
    /// Checks that the confirmation counts at block time `time_ms`.
    pub fn check_time(&self, time_ms: u64) -> Result<(), EvidenceError> {
        let expires_at_ms = self.created_at_ms.saturating_add(CONFIRMATION_LIFETIME_MS);
        check_record_time(self.created_at_ms, expires_at_ms, time_ms)
    }
}

impl Statement for ConfirmationStatement {
    const DOMAIN: &'static str = "stockade/confirmation";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Confirmation {
    pub statement: ConfirmationStatement,
    pub signature: Signature,
}
