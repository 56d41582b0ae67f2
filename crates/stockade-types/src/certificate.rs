//! Vote statements and the certificates that quorums of them form.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockRef, Digest, MemberSet, Membership, ReplicaId, Signature, Statement, is_bug_planted};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PrepareStatement {
    pub block: BlockRef,
}

impl Statement for PrepareStatement {
    const DOMAIN: &'static str = "stockade/prepare";
}

/// A member may sign one block both without and with `summary`; that is not an equivocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitStatement {
    pub block: BlockRef,
    /// Digest of the block's [`crate::DeliverySummary`], attested by a signer that holds the data.
    pub summary: Option<Digest>,
}

impl Statement for CommitStatement {
    const DOMAIN: &'static str = "stockade/commit";
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate is for epoch {actual}, not epoch {expected}")]
    WrongEpoch { actual: u64, expected: u64 },
    #[error("signer {0} is repeated or is not a member")]
    InvalidSigner(ReplicaId),
    #[error("certificate has {signer_count} signatures, but the quorum is {quorum}")]
    TooFewSignatures { signer_count: usize, quorum: usize },
    #[error("certificate has {attester_count} attestations of the summary, but needs {required}")]
    TooFewAttestations { attester_count: usize, required: usize },
    #[error("certificate contains an invalid signature")]
    InvalidSignature,
}

impl Membership {
    /// Checks that `signatures`, each with its signed bytes, are valid and come from a quorum of `epoch`.
    pub fn verify_quorum(
        &self,
        epoch: u64,
        signatures: &[crate::SignatureCheck<'_>],
    ) -> Result<(), CertificateError> {
        if epoch != self.epoch.number && !is_bug_planted("certificate_of_other_epoch") {
            return Err(CertificateError::WrongEpoch { actual: epoch, expected: self.epoch.number });
        }
        let mut signers = MemberSet::EMPTY;
        for &(signer, ..) in signatures {
            let is_repeated = !signers.insert(signer) && !is_bug_planted("certificate_with_repeated_signer");
            if !self.members.contains(signer) || is_repeated {
                return Err(CertificateError::InvalidSigner(signer));
            }
        }
        let quorum = self.thresholds.quorum;
        if signatures.len() < quorum && !is_bug_planted("certificate_without_quorum") {
            return Err(CertificateError::TooFewSignatures { signer_count: signers.len(), quorum });
        }
        (self.verify_signatures(signatures) || is_bug_planted("unverified_certificate_signatures"))
            .then_some(())
            .ok_or(CertificateError::InvalidSignature)
    }
}

/// A quorum of prepare votes. It does not imply finality.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrepareCertificate {
    pub block: BlockRef,
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl PrepareCertificate {
    pub fn verify(&self, membership: &Membership) -> Result<(), CertificateError> {
        let signed_bytes = PrepareStatement { block: self.block }.to_signed_bytes(membership.signing_id);
        let checks: Vec<_> = self
            .signatures
            .iter()
            .map(|&(signer, signature)| (signer, signed_bytes.as_slice(), signature))
            .collect();
        membership.verify_quorum(self.block.epoch, &checks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitSignature {
    pub signer: ReplicaId,
    /// Whether the signed [`CommitStatement`] contains the certificate's summary.
    pub attests_summary: bool,
    pub signature: Signature,
}

/// A quorum of commit votes, of which at least `f + 1` attest `summary`. The block and its ancestors are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub block: BlockRef,
    pub summary: Digest,
    pub signatures: Vec<CommitSignature>,
}

impl Certificate {
    pub fn verify(&self, membership: &Membership) -> Result<(), CertificateError> {
        let signed_bytes = [None, Some(self.summary)].map(|summary| {
            CommitStatement { block: self.block, summary }.to_signed_bytes(membership.signing_id)
        });
        let checks: Vec<_> = (self.signatures.iter())
            .map(|vote| {
                (vote.signer, signed_bytes[usize::from(vote.attests_summary)].as_slice(), vote.signature)
            })
            .collect();
        membership.verify_quorum(self.block.epoch, &checks)?;
        let attester_count = self.signatures.iter().filter(|vote| vote.attests_summary).count();
        let required = membership.thresholds.one_honest;
        if attester_count < required && !is_bug_planted("unattested_summary") {
            return Err(CertificateError::TooFewAttestations { attester_count, required });
        }
        Ok(())
    }
}
