//! Proofs of what a service has answered.
//!
//! Invariant: a valid proof has `f + 1` signatures of one epoch, so a correct member has stored the result, unless
//! [`ResultCertificate::rests_on_retired_keys`]. It verifies only for a block of the verifier's history.
//! Rationale: a statement lists any blocks, and names no epoch. Members can therefore sign a block as soon as they have
//! applied it, sign many blocks at once for storage, and sign old blocks again with new keys.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    DeliverySummary, Digest, EpochChain, FORMAT_VERSION, Inclusion, MemberSet, MerkleTree, ReceiptError,
    ReplicaId, Signature, Statement, compute_result_leaf, compute_root_from_path, is_bug_planted,
};

/// A longer result is stored and hashed with one byte more, which shows that it exceeded the limit.
pub const MAX_RESULT_BYTES: usize = 64 << 10;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResultProofError {
    #[error("result_proof format_version {0} is not {FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the Merkle path does not prove this result of message_id {message_id} at index {index}")]
    InvalidResultPath { message_id: Digest, index: u64 },
    #[error("the signed statement does not include the results of the block at height {height}")]
    InvalidBlockPath { height: u64 },
    #[error("signer {0} is repeated or is not a member")]
    InvalidSigner(ReplicaId),
    #[error("the result certificate has {signer_count} signatures, but needs {required}")]
    TooFewSignatures { signer_count: usize, required: usize },
    #[error("the result certificate contains an invalid signature")]
    InvalidSignature,
    /// The epoch is unknown, or the block is not on its history.
    #[error(transparent)]
    History(#[from] ReceiptError),
}

/// Commits to all results of one block of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockResults {
    pub height: u64,
    pub summary_digest: Digest,
    /// Merkle root of the leaves of [`compute_result_leaf`], in index order.
    pub root: Digest,
}

impl BlockResults {
    pub fn new(summary: &DeliverySummary, root: Digest) -> Self {
        Self { height: summary.height, summary_digest: summary.compute_digest(), root }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/block-results", self)
    }

    /// Returns the tree whose root a [`ResultStatement`] states.
    pub fn build_tree(blocks: &[Self]) -> MerkleTree {
        MerkleTree::from_leaves(blocks.iter().map(Self::compute_digest).collect())
    }
}

/// The signer's history has these blocks. Its disk has their results, or their kept roots or statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ResultStatement {
    pub block_count: u32,
    /// Merkle root of the digests of their [`BlockResults`].
    pub root: Digest,
}

impl Statement for ResultStatement {
    const DOMAIN: &'static str = "stockade/results";
}

impl ResultStatement {
    pub fn from_blocks(blocks: &[BlockResults]) -> Self {
        Self { block_count: blocks.len() as u32, root: BlockResults::build_tree(blocks).get_root() }
    }
}

/// At least `f + 1` signatures by members of `epoch`, which is that of the blocks or a later one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultCertificate {
    pub epoch: u64,
    pub statement: ResultStatement,
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl ResultCertificate {
    /// Checks the signatures. [`Self::check_history`] must also hold for each block that the caller relies on.
    pub fn verify(&self, epochs: &EpochChain) -> Result<(), ResultProofError> {
        let (epoch, newest_known) = (self.epoch, epochs.get_newest().epoch.number);
        let membership =
            epochs.get_membership(epoch).ok_or(ReceiptError::UnknownEpoch { epoch, newest_known })?;
        let mut signers = MemberSet::EMPTY;
        for &(signer, _) in &self.signatures {
            if !membership.members.contains(signer) || !signers.insert(signer) {
                return Err(ResultProofError::InvalidSigner(signer));
            }
        }
        let required = membership.thresholds.one_honest;
        if signers.len() < required && !is_bug_planted("result_proof_of_f_signers") {
            return Err(ResultProofError::TooFewSignatures { signer_count: signers.len(), required });
        }
        let signed_bytes = self.statement.to_signed_bytes(membership.signing_id);
        let checks =
            self.signatures.iter().map(|&(signer, signature)| (signer, &signed_bytes[..], signature));
        (membership.verify_signatures(&Vec::from_iter(checks)))
            .then_some(())
            .ok_or(ResultProofError::InvalidSignature)
    }

    /// Fails if `block` follows the certificate's epoch, or a recovery has abandoned it.
    pub fn check_history(&self, epochs: &EpochChain, block: &DeliverySummary) -> Result<(), ReceiptError> {
        let block_epoch =
            epochs.get_proofs().partition_point(|proof| proof.closing_header.height < block.height);
        epochs.check_block(self.epoch.min(block_epoch as u64), block.height, block.block)
    }

    /// Returns the signers whose keys the newest epoch still has.
    pub fn list_current_signers(&self, epochs: &EpochChain) -> MemberSet {
        let signers: MemberSet = self.signatures.iter().map(|&(signer, _)| signer).collect();
        signers - epochs.get_retired_members(self.epoch)
    }

    /// Returns whether a quorum of the newest known epoch has signed it. Otherwise `f` hostile members and a key that an
    /// unknown later epoch has retired could have.
    pub fn has_current_quorum(&self, epochs: &EpochChain) -> bool {
        self.list_current_signers(epochs).len() >= epochs.get_newest().thresholds.quorum
    }

    /// Returns whether retired keys and the hostile members of the newest epoch alone could have signed it.
    pub fn rests_on_retired_keys(&self, epochs: &EpochChain) -> bool {
        self.list_current_signers(epochs).len() < epochs.get_newest().thresholds.one_honest
            && !is_bug_planted("result_proof_of_retired_keys")
    }
}

/// Proves the root of one block's results. All results of the block share it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockResultProof {
    pub summary: DeliverySummary,
    pub root: Digest,
    /// Of the block among those of the certificate's statement.
    pub position: u32,
    pub path: Vec<Digest>,
    pub certificate: ResultCertificate,
}

impl BlockResultProof {
    pub fn verify(&self, epochs: &EpochChain) -> Result<(), ResultProofError> {
        self.verify_without_signatures(epochs)?;
        self.certificate.verify(epochs)
    }

    /// Like [`Self::verify`], for a caller that has already verified an identical certificate.
    pub fn verify_without_signatures(&self, epochs: &EpochChain) -> Result<(), ResultProofError> {
        let ResultStatement { block_count, root } = self.certificate.statement;
        let leaf = BlockResults::new(&self.summary, self.root).compute_digest();
        if compute_root_from_path(leaf, self.position.into(), block_count.into(), &self.path) != Some(root) {
            return Err(ResultProofError::InvalidBlockPath { height: self.summary.height });
        }
        Ok(self.certificate.check_history(epochs, &self.summary)?)
    }
}

/// Proves the result of one message. Its Borsh encoding is what the API returns as `result_proof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultProof {
    pub format_version: u16,
    /// Its path leads from the result's leaf to `proof.root`.
    pub inclusion: Inclusion,
    pub proof: Arc<BlockResultProof>,
}

impl ResultProof {
    /// The caller compares `inclusion.index` or `inclusion.message_id` with that of its message, and decides what to do
    /// if the certificate [rests on retired keys](ResultCertificate::rests_on_retired_keys).
    pub fn verify(&self, epochs: &EpochChain, result: &[u8]) -> Result<(), ResultProofError> {
        self.verify_inclusion(result)?;
        self.proof.verify(epochs)
    }

    /// Like [`Self::verify`], for a caller that verifies `proof` itself.
    pub fn verify_inclusion(&self, result: &[u8]) -> Result<(), ResultProofError> {
        if self.format_version != FORMAT_VERSION {
            return Err(ResultProofError::UnsupportedVersion(self.format_version));
        }
        let (&Inclusion { message_id, index, ref path }, summary) = (&self.inclusion, &self.proof.summary);
        let root = index.checked_sub(summary.first_index).and_then(|leaf_index| {
            let leaf = compute_result_leaf(index, message_id, result);
            compute_root_from_path(leaf, leaf_index, summary.message_count.into(), path)
        });
        (root == Some(self.proof.root))
            .then_some(())
            .ok_or(ResultProofError::InvalidResultPath { message_id, index })
    }
}

/// Asks a member for something about its results at the heights from `first_height` to `last_height`, up to the end of the
/// first one's window. The holder ignores `holder`, by which the requester tells its requests apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ResultRequest {
    /// Its signature of all blocks whose results or roots it has, and those blocks unless their statement has `known_root`.
    Signature { first_height: u64, last_height: u64, known_root: Digest, holder: ReplicaId },
    /// Its stored certificates.
    Certificates { first_height: u64, last_height: u64, holder: ReplicaId },
    /// The results themselves, those of the first block from `first_position` on.
    Results { first_height: u64, last_height: u64, first_position: u32 },
    /// Its kept statements of the whole windows up to the end of the first one's page, and its kept roots from
    /// `first_listed_height` on, in at most the last two windows.
    Roots { first_height: u64, last_height: u64, first_listed_height: u64, holder: ReplicaId },
    /// The unsigned roots of its blocks, unless their statement has `known_root`, and the heights at which it has none.
    StoredRoots { first_height: u64, last_height: u64, known_root: Digest, holder: ReplicaId },
    /// What it has of the results of each block.
    Holdings { first_height: u64, last_height: u64, holder: ReplicaId },
}

/// The replicas that a member, learner or follower can ask for results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultPeers {
    /// Those that can answer now, also if they claim no results.
    pub linked: MemberSet,
    /// Those that delete old results.
    pub pruning: MemberSet,
    /// The ids that a follower has given to its configured upstreams.
    pub upstreams: MemberSet,
    /// The members that the promotion of this learner removes, and for whose results it waits.
    pub departing: MemberSet,
}
