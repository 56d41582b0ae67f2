//! A validated epoch with parsed keys: thresholds, leaders and signature checks.
//!
//! Invariant: single and batch verification accept exactly the same signatures (ZIP-215), so honest replicas
//! never disagree on a signature's validity.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::VerificationKey;

use crate::{
    BlockHeader, Digest, Epoch, EpochError, MAX_MEMBERS, Member, MemberSet, RECOVERED_EPOCH_VERSION,
    ReplicaId, Signature, Statement, Thresholds,
    batch_verification::{DecompressedKey, verify_batch},
};

#[derive(Debug)]
pub struct Membership {
    pub group_id: Digest,
    /// What every signature in this epoch covers in order to name its history: the group id until the first recovery.
    pub signing_id: Digest,
    /// The newest recovery before this epoch.
    pub last_recovery: Option<RecoveryId>,
    pub epoch: Epoch,
    pub epoch_digest: Digest,
    pub members: MemberSet,
    pub thresholds: Thresholds,
    /// Indexed by replica id.
    keys: Arc<[Option<(VerificationKey, DecompressedKey)>]>,
}

/// One signature of a batch verification, with the result of [`Statement::to_signed_bytes`].
pub type SignatureCheck<'a> = (ReplicaId, &'a [u8], Signature);

impl Membership {
    /// Validates the first epoch of a group, whose digest is the group id.
    pub fn from_genesis(epoch: Epoch) -> Result<Self, EpochError> {
        if epoch.number != 0 {
            return Err(EpochError::OutOfRange {
                name: "number",
                value: epoch.number,
                minimum: 0,
                maximum: 0,
            });
        }
        let membership = Self::new(epoch.compute_digest(), epoch)?;
        // With more such keys, the holders of real keys never formed a quorum, so the group has no genuine data.
        membership.epoch.check_key_orders(membership.thresholds.max_faulty)?;
        Ok(membership)
    }

    /// Validates an epoch of the group `group_id`. The caller establishes that the group adopted it.
    pub fn new(group_id: Digest, epoch: Epoch) -> Result<Self, EpochError> {
        epoch.validate()?;
        let mut keys = vec![None; MAX_MEMBERS];
        for member in &epoch.members {
            let key = VerificationKey::try_from(member.public_key.0)
                .ok()
                .zip(DecompressedKey::decompress_key(member.public_key));
            keys[member.replica.to_index()] = Some(key.ok_or(EpochError::InvalidKey(member.replica))?);
        }
        Ok(Self {
            group_id,
            signing_id: group_id,
            last_recovery: None,
            epoch_digest: epoch.compute_digest(),
            members: epoch.get_member_set(),
            thresholds: Thresholds::from_member_count(epoch.members.len()),
            keys: keys.into(),
            epoch,
        })
    }

    /// Like [`Self::new`]. It shares the parsed keys, of 50 kB, if they are unchanged, since a chain keeps every epoch.
    pub(crate) fn create_successor(
        &self,
        closing_header: &BlockHeader,
        epoch: Epoch,
    ) -> Result<Self, EpochError> {
        let Self { mut signing_id, mut last_recovery, .. } = *self;
        if closing_header.is_of_recovery() {
            last_recovery =
                Some(RecoveryId { timestamp_ms: closing_header.timestamp_ms, epoch: epoch.number });
            if epoch.format_version >= RECOVERED_EPOCH_VERSION {
                signing_id =
                    Digest::of_value("stockade/signing-id", &(signing_id, closing_header.compute_digest()));
            }
        }
        let get_key = |member: &Member| (member.replica, member.public_key);
        let successor = if self.epoch.members.iter().map(get_key).eq(epoch.members.iter().map(get_key)) {
            epoch.validate()?;
            Self { epoch_digest: epoch.compute_digest(), epoch, keys: self.keys.clone(), ..*self }
        } else {
            Self::new(self.group_id, epoch)?
        };
        Ok(Self { signing_id, last_recovery, ..successor })
    }

    pub fn get_leader(&self, view: u64) -> ReplicaId {
        self.epoch.leader_order[(view % self.epoch.leader_order.len() as u64) as usize]
    }

    /// Returns whether `signer` is a member and `signature` is its signature of `statement`.
    pub fn verify_statement(
        &self,
        signer: ReplicaId,
        statement: &impl Statement,
        signature: &Signature,
    ) -> bool {
        self.verify_signature(&(signer, &statement.to_signed_bytes(self.signing_id), *signature))
    }

    pub fn verify_signature(&self, (signer, signed_bytes, signature): &SignatureCheck<'_>) -> bool {
        self.keys[signer.to_index()]
            .as_ref()
            .is_some_and(|(key, _)| key.verify(&signature.0.into(), signed_bytes).is_ok())
    }

    pub(crate) fn get_decompressed_key(&self, member: ReplicaId) -> Option<&DecompressedKey> {
        Some(&self.keys[member.to_index()].as_ref()?.1)
    }

    /// Returns whether every check passes, at under half the cost of separate checks.
    pub fn verify_signatures(&self, checks: &[SignatureCheck<'_>]) -> bool {
        let checks = checks.iter().map(|(signer, signed_bytes, signature)| {
            Some((self.get_decompressed_key(*signer)?, *signed_bytes, *signature))
        });
        checks.collect::<Option<Vec<_>>>().is_some_and(|checks| verify_batch(&checks))
    }
}

/// Names a recovery, and orders it among the recoveries of all histories of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecoveryId {
    /// The time of its closing block.
    pub timestamp_ms: u64,
    /// The epoch that it starts.
    pub epoch: u64,
}
