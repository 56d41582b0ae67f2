//! The evidence behind a sanction, and the document in which it is verified offline.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Class, ComplaintCertificate, Digest, EpochChain, EpochProof, FORMAT_VERSION, Member, Membership, Proof,
    PublicKey, Reason, ReplicaId, Signature, Statement, evidence_error::EvidenceError,
};

impl EpochChain {
    pub fn require_membership(&self, epoch: u64) -> Result<&Arc<Membership>, EvidenceError> {
        let newest_known = self.get_newest().epoch.number;
        self.get_membership(epoch).ok_or(EvidenceError::UnknownEpoch { epoch, newest_known })
    }
}

impl Membership {
    pub fn require_member(&self, replica: ReplicaId) -> Result<&Member, EvidenceError> {
        self.epoch.get_member(replica).ok_or(EvidenceError::NotMember { replica, epoch: self.epoch.number })
    }

    /// Checks that the current incarnation of `replica` was already a member in `epoch`.
    pub fn check_incarnation(&self, replica: ReplicaId, epoch: u64) -> Result<(), EvidenceError> {
        let incarnation = self.require_member(replica)?.incarnation;
        if epoch > self.epoch.number {
            Err(EvidenceError::UnknownEpoch { epoch, newest_known: self.epoch.number })
        } else if epoch < incarnation {
            Err(EvidenceError::EarlierIncarnation { replica, epoch, incarnation })
        } else {
            Ok(())
        }
    }

    /// Like [`Self::verify_statement`], with an error that names `signer`.
    pub fn check_signature(
        &self,
        signer: ReplicaId,
        statement: &impl Statement,
        signature: &Signature,
    ) -> Result<(), EvidenceError> {
        let is_valid = self.verify_statement(signer, statement, signature);
        is_valid.then_some(()).ok_or(EvidenceError::InvalidSignature(signer))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Proof(Box<Proof>),
    ComplaintCertificate(ComplaintCertificate),
}

impl Evidence {
    pub fn get_accused(&self) -> ReplicaId {
        match self {
            Self::Proof(proof) => proof.get_culprit(),
            Self::ComplaintCertificate(certificate) => certificate.accused,
        }
    }

    /// Returns the epoch whose keys verify the evidence.
    pub fn get_epoch(&self) -> u64 {
        match self {
            Self::Proof(proof) => proof.get_epoch(),
            Self::ComplaintCertificate(certificate) => certificate.epoch,
        }
    }

    pub fn get_class(&self) -> Class {
        match self {
            Self::Proof(_) => Class::Provable,
            Self::ComplaintCertificate(certificate) => certificate.class,
        }
    }

    pub fn get_reason_name(&self) -> &'static str {
        match self {
            Self::Proof(proof) => proof.get_reason_name(),
            Self::ComplaintCertificate(certificate) => {
                certificate.get_reason().map_or("none", Reason::get_name)
            }
        }
    }

    pub fn verify(&self, epochs: &EpochChain) -> Result<Verdict, EvidenceError> {
        match self {
            Self::Proof(proof) => proof.check_view().and_then(|()| proof.verify(epochs))?,
            Self::ComplaintCertificate(certificate) => certificate.verify(epochs)?,
        }
        let (replica, epoch) = (self.get_accused(), self.get_epoch());
        let &Member { public_key, incarnation, .. } =
            epochs.require_membership(epoch)?.require_member(replica)?;
        let (class, reason) = (self.get_class(), self.get_reason_name());
        Ok(Verdict { replica, public_key, incarnation, epoch, class, reason })
    }
}

/// What valid evidence establishes. It applies only to this key and incarnation of `replica`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub replica: ReplicaId,
    pub public_key: PublicKey,
    pub incarnation: u64,
    pub epoch: u64,
    pub class: Class,
    pub reason: &'static str,
}

/// Evidence with the epoch proofs that link it to the group file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceDocument {
    pub format_version: u16,
    pub group_id: Digest,
    pub evidence: Evidence,
    /// The proofs of epochs 1 to [`Evidence::get_epoch`].
    #[serde(default)]
    pub epochs: Vec<EpochProof>,
}

impl EvidenceDocument {
    pub fn new(evidence: Evidence, epochs: &EpochChain) -> Self {
        let proofs =
            epochs.get_proofs().iter().take_while(|proof| proof.epoch.number <= evidence.get_epoch());
        Self {
            format_version: FORMAT_VERSION,
            group_id: epochs.get_group_id(),
            epochs: proofs.map(|proof| EpochProof::clone(proof)).collect(),
            evidence,
        }
    }

    /// Verifies the evidence against `trusted`, extended by the document's epoch proofs.
    pub fn verify(&self, trusted: &EpochChain) -> Result<Verdict, EvidenceError> {
        if self.format_version != FORMAT_VERSION {
            return Err(EvidenceError::UnsupportedVersion(self.format_version));
        }
        if self.group_id != trusted.get_group_id() {
            return Err(EvidenceError::WrongGroup {
                actual: self.group_id,
                expected: trusted.get_group_id(),
            });
        }
        let mut epochs = trusted.clone();
        self.epochs.iter().try_for_each(|proof| epochs.append_proof(Arc::new(proof.clone())))?;
        self.evidence.verify(&epochs)
    }
}
