//! The certified chain of a group's epochs.
//!
//! Invariant: the chain only grows, so a holder rejects every branch below the newest epoch that it knows.
//! Memory: one [`Membership`] per epoch; the group rate-limits epoch changes.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockHeader, BlockRef, Certificate, Digest, Epoch, EpochError, MemberSet, Membership, PublicKey,
    ReceiptError, ReplicaId, Thresholds, is_bug_planted,
};

/// The lowest view of a recovery's votes. No group reaches it, so they conflict with no earlier vote.
pub const RECOVERY_VIEW: u64 = 1 << 52;

impl BlockHeader {
    /// Returns whether a recovery created the header. A voter refuses a header whose view exceeds its own.
    pub fn is_of_recovery(&self) -> bool {
        self.view >= RECOVERY_VIEW
    }
}

/// The block after which a checkpoint was taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointHead {
    /// The epoch of the next block.
    pub next_epoch: u64,
    pub height: u64,
    pub digest: Digest,
    pub timestamp_ms: u64,
    /// The signing id of each epoch up to `next_epoch` that changed it.
    pub signing_ids: BTreeMap<u64, Digest>,
}

/// Proves that the previous epoch's members adopted `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EpochProof {
    /// The block that closed the previous epoch.
    pub closing_header: BlockHeader,
    pub certificate: Certificate,
    pub epoch: Epoch,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochChainError {
    #[error("epoch {0} conflicts with the known epoch of that number")]
    Branch(u64),
    #[error("epoch {epoch} does not follow the newest known epoch {newest_known}")]
    NotNext { epoch: u64, newest_known: u64 },
    #[error("the certified header does not name epoch {0}")]
    NotNamed(u64),
    #[error(transparent)]
    Certificate(#[from] ReceiptError),
    #[error(transparent)]
    Epoch(#[from] EpochError),
}

#[derive(Clone, Debug)]
pub struct EpochChain {
    /// Indexed by epoch number; never empty.
    memberships: Vec<Arc<Membership>>,
    /// `proofs[k]` proves epoch `k + 1`.
    proofs: Vec<Arc<EpochProof>>,
    /// The [`Epoch::kept_blocks`] of `proofs`, by height.
    kept_blocks: BTreeMap<u64, Digest>,
}

impl EpochChain {
    pub fn from_genesis(genesis: Epoch) -> Result<Self, EpochError> {
        let memberships = vec![Arc::new(Membership::from_genesis(genesis)?)];
        Ok(Self { memberships, proofs: Vec::new(), kept_blocks: BTreeMap::new() })
    }

    pub fn get_group_id(&self) -> Digest {
        self.memberships[0].group_id
    }

    pub fn get_genesis(&self) -> &Arc<Membership> {
        &self.memberships[0]
    }

    pub fn get_newest(&self) -> &Arc<Membership> {
        &self.memberships[self.proofs.len()]
    }

    pub fn get_membership(&self, epoch: u64) -> Option<&Arc<Membership>> {
        self.memberships.get(usize::try_from(epoch).ok()?)
    }

    /// Returns the proofs of epochs 1 and later, in order.
    pub fn get_proofs(&self) -> &[Arc<EpochProof>] {
        &self.proofs
    }

    /// Returns, by signing id, the last height of that history that no later recovery can have replaced.
    pub fn list_last_kept_heights(&self) -> BTreeMap<Digest, u64> {
        let get_last_height = |(closed, proof): (&Arc<Membership>, &Arc<EpochProof>)| {
            // These are the heights at which `check_block` compares a block's digest.
            let kept_heights = proof.epoch.kept_blocks.iter().map(|block| block.height);
            let first_height = kept_heights.fold(proof.closing_header.height.saturating_sub(1), u64::min);
            (closed.signing_id, first_height.saturating_sub(1))
        };
        let mut last_heights = BTreeMap::new();
        last_heights.extend(self.memberships.iter().zip(&self.proofs).map(get_last_height));
        last_heights.insert(self.get_newest().signing_id, u64::MAX);
        last_heights
    }

    /// Returns whether any epoch lists `public_key` for `replica`.
    pub fn has_member_key(&self, replica: ReplicaId, public_key: PublicKey) -> bool {
        let mut members =
            self.memberships.iter().rev().filter_map(|membership| membership.epoch.get_member(replica));
        members.any(|member| member.public_key == public_key)
    }

    /// Appends the next epoch. A proof of an epoch that is already known is a no-op.
    pub fn append_proof(&mut self, proof: Arc<EpochProof>) -> Result<(), EpochChainError> {
        let EpochProof { closing_header, certificate, epoch } = proof.as_ref();
        let epoch_digest = epoch.compute_digest();
        if let Some(known) = self.get_membership(epoch.number) {
            // A recovery can adopt a pending epoch in another block than the history that it abandons.
            let known_proof = epoch.number.checked_sub(1).map(|index| &self.proofs[index as usize]);
            return (known.epoch_digest == epoch_digest
                && known_proof.is_none_or(|known| known.closing_header == *closing_header))
            .then_some(())
            .ok_or(EpochChainError::Branch(epoch.number));
        }
        let newest = self.get_newest();
        let newest_known = newest.epoch.number;
        if (epoch.number, epoch.previous, certificate.block.epoch)
            != (newest_known + 1, newest.epoch_digest, newest_known)
        {
            return Err(EpochChainError::NotNext { epoch: epoch.number, newest_known });
        }
        let block = (closing_header.height, closing_header.compute_digest());
        if (closing_header.next_epoch != Some(epoch_digest)
            && !is_bug_planted("epoch_not_named_by_closing_block"))
            || (certificate.block.height, certificate.block.digest) != block
        {
            return Err(EpochChainError::NotNamed(epoch.number));
        }
        if !is_bug_planted("uncertified_epoch") {
            self.verify_certificate(certificate)?;
        }
        self.memberships.push(Arc::new(newest.create_successor(closing_header, epoch.clone())?));
        self.kept_blocks.extend(epoch.kept_blocks.iter().map(|block| (block.height, block.digest)));
        self.proofs.push(proof);
        Ok(())
    }

    /// Checks the signatures of `certificate`, and that its block agrees with the known closing blocks.
    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), ReceiptError> {
        let BlockRef { epoch, height, digest, .. } = certificate.block;
        let newest_known = self.get_newest().epoch.number;
        let membership =
            self.get_membership(epoch).ok_or(ReceiptError::UnknownEpoch { epoch, newest_known })?;
        self.check_block(epoch, height, digest)?;
        Ok(certificate.verify(membership)?)
    }

    /// Returns the members of `epoch` whose key the newest epoch does not have. Such a key may have leaked since.
    pub fn get_retired_members(&self, epoch: u64) -> MemberSet {
        let newest = &self.get_newest().epoch.members;
        let members = self.get_membership(epoch).into_iter().flat_map(|membership| &membership.epoch.members);
        members
            .filter(|member| newest.iter().all(|current| current.public_key != member.public_key))
            .map(|member| member.replica)
            .collect()
    }

    /// Returns the thresholds of the closed `epoch`, and how many of `signers` are certainly correct. Retired keys may have
    /// leaked, and all hostile members of the newest epoch may have been members of `epoch`, even if it tolerated fewer.
    fn count_correct_signers(&self, epoch: u64, signers: MemberSet) -> Option<(Thresholds, usize)> {
        let newest = self.get_newest();
        let thresholds = self.get_membership(epoch).filter(|_| epoch < newest.epoch.number)?.thresholds;
        let hostile_count = thresholds.max_faulty.max(newest.thresholds.max_faulty);
        let current_count = (signers - self.get_retired_members(epoch)).len();
        Some((thresholds, current_count.saturating_sub(hostile_count)))
    }

    /// Returns whether `epoch` is closed, and retired keys and the hostile members alone could be all of `signers`.
    pub fn may_lack_correct_signer(&self, epoch: u64, signers: MemberSet) -> bool {
        self.count_correct_signers(epoch, signers).is_some_and(|(_, correct_count)| correct_count == 0)
    }

    /// Returns whether retired keys and the hostile members alone could have attested the summary of `certificate`.
    /// After the group has grown, that can hold without any retired key.
    pub fn rests_on_retired_keys(&self, certificate: &Certificate) -> bool {
        let attesters = certificate.signatures.iter().filter(|vote| vote.attests_summary);
        self.may_lack_correct_signer(certificate.block.epoch, attesters.map(|vote| vote.signer).collect())
    }

    /// Returns whether retired keys, or the further hostile members that a grown group tolerates, could have completed the
    /// commit votes for a block that a view change dropped. A block is final once `q - f` correct members have voted.
    pub fn needs_retired_keys(&self, certificate: &Certificate) -> bool {
        let (epoch, signers) =
            (certificate.block.epoch, certificate.signatures.iter().map(|vote| vote.signer));
        self.count_correct_signers(epoch, signers.collect()).is_some_and(|(thresholds, correct_count)| {
            correct_count < thresholds.quorum - thresholds.max_faulty
        })
    }

    /// Fails if a known closing block contradicts the newest block of a log that has reached `delivered_epochs`.
    pub fn check_log_end(
        &self,
        delivered_epochs: &Self,
        height: u64,
        digest: Digest,
    ) -> Result<(), ReceiptError> {
        match delivered_epochs.proofs.last() {
            Some(proof) if proof.closing_header.height == height => self.check_header(&proof.closing_header),
            _ if height == 0 => Ok(()),
            _ => self.check_block(delivered_epochs.get_newest().epoch.number, height, digest),
        }
    }

    /// Fails if a known epoch proof shows that `head` is not on this chain's history.
    pub fn check_checkpoint_head(&self, head: &CheckpointHead) -> Result<(), ReceiptError> {
        // A recovery reuses the numbers of abandoned epochs, so the newest epoch that both sides know is compared.
        let common = self.get_membership(head.next_epoch).unwrap_or(self.get_newest());
        let last_change = head.signing_ids.range(..=common.epoch.number).next_back();
        let signing_id = last_change.map_or(common.group_id, |(_, &signing_id)| signing_id);
        // A recovery of an earlier release kept the signing id. It closed at its plan's time, and block time never decreases.
        let last_proof = self.proofs.iter().rfind(|proof| proof.epoch.number <= head.next_epoch);
        if signing_id != common.signing_id
            || last_proof.is_some_and(|proof| head.timestamp_ms < proof.closing_header.timestamp_ms)
        {
            return Err(ReceiptError::AbandonedBlock { height: head.height, epoch: head.next_epoch });
        }
        let proof = head.next_epoch.checked_sub(1).and_then(|index| self.proofs.get(index as usize));
        let is_closing = proof.is_some_and(|proof| proof.closing_header.height == head.height);
        self.check_block(head.next_epoch - u64::from(is_closing), head.height, head.digest)
    }

    /// Fails if a known closing block shows that `header` is not on this chain's history.
    pub fn check_header(&self, header: &BlockHeader) -> Result<(), ReceiptError> {
        self.check_block(header.epoch, header.height, header.compute_digest())
    }

    /// Fails if a known epoch proof shows that the block with `digest` is not on this chain's history.
    pub fn check_block(&self, epoch: u64, height: u64, digest: Digest) -> Result<(), ReceiptError> {
        let get_closing_header =
            |epoch: u64| self.proofs.get(epoch as usize).map(|proof| &proof.closing_header);
        let previous_closing_height =
            epoch.checked_sub(1).and_then(get_closing_header).map_or(0, |header| header.height);
        let closing_header = get_closing_header(epoch);
        if height <= previous_closing_height || closing_header.is_some_and(|closing| height > closing.height)
        {
            return Err(ReceiptError::HeightOutsideEpoch { height, epoch });
        }
        let is_abandoned = closing_header.is_some_and(|closing| match closing.height - height {
            0 => digest != closing.compute_digest(),
            1 => digest != closing.parent,
            _ => self.kept_blocks.get(&height).is_some_and(|&kept| kept != digest),
        });
        (!is_abandoned || is_bug_planted("abandoned_block_accepted"))
            .then_some(())
            .ok_or(ReceiptError::AbandonedBlock { height, epoch })
    }
}
