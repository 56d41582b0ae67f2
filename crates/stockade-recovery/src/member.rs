//! The steps of a recovery that use a member's key or data directory. Each locks the directory.
//!
//! Invariants: a member signs only a plan that covers every block and vote on its own disk. It gives up its signing
//! state before it signs a closing block, so that a complete plan leaves no quorum in the old epoch. A disk gets a new
//! signing state only together with the closing block, and only while it has no block of the new epoch.

use std::sync::Arc;

use stockade_storage::{Storage, StorageConfig, delete_id_runs_above};
use stockade_types::{
    BlockRef, Digest, EpochChain, EpochProof, Member, RECOVERY_VIEW, ReplicaId, SecretKey, SigningState,
};

use crate::{
    Backup, Recovery, RecoveryError, import::import_backup, locked_disk::LockedDisk, plan::PlanSignature,
    snapshots::delete_snapshots_above,
};

/// By how much a plan's timestamp may exceed a signer's clock. The recovered group pauses for at most this time.
const MAX_CLOCK_LEAD_MS: u64 = 5_000;

/// A member whose replica is stopped.
pub struct LocalMember {
    /// The member's id.
    pub replica: ReplicaId,
    /// The member's key.
    pub key: SecretKey,
    /// The member's data directory, which may be missing.
    pub storage: StorageConfig,
    /// The epochs of the member's group file.
    pub known_epochs: EpochChain,
    /// The time of the member's host, in milliseconds since the Unix epoch.
    pub clock_ms: u64,
}

impl LocalMember {
    /// Returns the member's entry in the newest of `epochs`, which must have its key.
    fn require_entry<'a>(&self, epochs: &'a EpochChain) -> Result<&'a Member, RecoveryError> {
        let (epoch, replica) = (&epochs.get_newest().epoch, self.replica);
        let entry = epoch.get_member(replica).filter(|entry| entry.public_key == self.key.get_public_key());
        entry.ok_or(RecoveryError::NotMember { replica, epoch: epoch.number })
    }

    /// Binds the data directory to the member's key if `epochs` list its current key for the same member. Returns
    /// whether the key changed.
    fn rebind_directory(&self, epochs: &EpochChain) -> Result<bool, RecoveryError> {
        let epochs =
            epochs.get_proofs().iter().map(|proof| &proof.epoch).chain([&epochs.get_genesis().epoch]);
        let former_keys: Vec<_> =
            epochs.filter_map(|epoch| Some(epoch.get_member(self.replica)?.public_key)).collect();
        Ok(stockade_storage::rebind_key(&self.storage, &former_keys)?)
    }
}

/// Adds the member's signature to the current round, and returns `false` if none is missing.
///
/// `nonce` is random. With `is_forced`, the member signs although it has signed another plan's closing block.
pub fn sign_plan(
    recovery: &mut Recovery,
    backup: &Backup,
    member: &LocalMember,
    nonce: Digest,
    is_forced: bool,
) -> Result<bool, RecoveryError> {
    let signer = member.replica;
    let round = recovery.get_round().filter(|round| !round.signers.contains(&signer));
    let Some((round, signature)) = round.zip(recovery.create_signature(signer, &member.key)) else {
        return Ok(false);
    };
    let mut signature = PlanSignature { signer, signature, has_intact_disk: false };
    if !recovery.accepts_signature(&signature) {
        return Err(RecoveryError::NotSigner { replica: signer, epoch: round.epoch });
    }
    let epoch = member.known_epochs.get_newest().epoch.number;
    let plan_epoch = recovery.get_plan().content.known_epoch.max(round.epoch);
    if epoch > plan_epoch {
        return Err(RecoveryError::NewerGroupFile { epoch, plan_epoch });
    }
    let ahead_ms = recovery.get_plan().content.timestamp_ms.saturating_sub(member.clock_ms);
    if ahead_ms > MAX_CLOCK_LEAD_MS {
        return Err(RecoveryError::FuturePlan { ahead_ms });
    }

    let disk = LockedDisk::open(&member.storage)?;
    let recovered = &disk.storage.recovered;
    let state = recovered.signing_state.clone().unwrap_or_default();
    let kept_digests: Vec<_> =
        recovery.get_tail().iter().map(|(header, _)| header.compute_digest()).collect();
    let has_unusable_blocks = disk.check_coverage(backup, &kept_digests)?;
    let own_tail =
        recovery.reselect_tail(|candidates| candidates.add_disk(recovered, state.prepared.clone()));
    let mut own_headers = own_tail.blocks.iter().map(|(header, _)| header);
    if let Some(header) = own_headers.find(|header| !kept_digests.contains(&header.compute_digest())) {
        return Err(RecoveryError::UncoveredBlock { directory: disk.directory, height: header.height });
    }
    let base_epoch = &recovery.get_base_membership().epoch;
    signature.has_intact_disk = own_tail.is_complete
        && !has_unusable_blocks
        && state.epoch <= base_epoch.number
        && base_epoch.get_member(signer).is_some_and(|member| state.incarnation == Some(member.incarnation));

    if let Some(block) = recovery.get_closing_block() {
        let proofs = recovery.get_epochs().get_proofs();
        let is_of_other_plan = |signed: &BlockRef| {
            signed.view >= RECOVERY_VIEW
                && signed.digest != block.digest
                && proofs.iter().all(|proof| proof.certificate.block.digest != signed.digest)
        };
        if let Some(signed) = state.last_prepare.filter(is_of_other_plan).filter(|_| !is_forced) {
            return Err(RecoveryError::OtherPlanSigned(signed.epoch));
        }
        let (rejoin_nonce, last_prepare) = (Some(nonce), Some(block));
        disk.sync_state(Some(SigningState {
            incarnation: None,
            lane_tips: Vec::new(),
            rejoin_nonce,
            last_prepare,
            ..state
        }))?;
    }
    recovery.add_signature(signature)
}

/// What [`apply_plan`] did to a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApplyOutcome {
    /// The log ends with the plan's closing block, and the disk votes in the new epoch unless its member is convicted.
    Recovered,
    /// The log ends with that block, but the member must rejoin: its group file already has the new epoch, so its key
    /// may have voted in that epoch on another disk.
    RecoveredWithoutSigningState,
    /// The replica has already run in the new epoch.
    Unchanged,
}

/// Brings the member's log to the closing block of a complete plan, from `backup` as far as needed.
pub fn apply_plan(
    recovery: &Recovery,
    backup: &Backup,
    member: &LocalMember,
) -> Result<ApplyOutcome, RecoveryError> {
    if let Some(round) = recovery.get_round() {
        return Err(RecoveryError::Incomplete { signer_count: round.signers.len(), quorum: round.quorum });
    }
    let (epoch, entry) =
        (&recovery.get_epochs().get_newest().epoch, member.require_entry(recovery.get_epochs())?);
    member.rebind_directory(recovery.get_epochs())?;
    let disk = LockedDisk::open(&member.storage)?;
    let Storage { recovered, reader, .. } = &disk.storage;
    let (base_height, stored_height) = (backup.get_certified_height(), reader.get_stored_height());
    let digests: Vec<_> = recovery.get_blocks().iter().map(|(block, _)| block.summary.block).collect();
    let is_closing_block = |block: BlockRef| Some(&block.digest) == digests.last();
    let has_closing_proof =
        |proofs: &[Arc<EpochProof>]| proofs.iter().any(|proof| is_closing_block(proof.certificate.block));
    let is_recovered = has_closing_proof(&recovered.epoch_proofs);
    let state = recovered.signing_state.clone();
    // Such a state stems from `replica init`, from votes or from this plan, so the key has not moved to another disk.
    let is_known_disk = state.as_ref().is_some_and(|state| {
        state.rejoin_nonce.is_none()
            || state.incarnation.is_some()
            || state.last_prepare.is_some_and(is_closing_block)
    });
    let may_have_voted = has_closing_proof(member.known_epochs.get_proofs()) && !is_known_disk;
    let has_run = stored_height > base_height + digests.len() as u64
        || state.as_ref().is_some_and(|state| state.incarnation >= Some(epoch.number));
    if is_recovered && has_run {
        return Ok(ApplyOutcome::Unchanged);
    }
    let has_unusable_blocks = disk.check_prefix(backup, &digests, stored_height).is_err()
        && disk.check_coverage(backup, &digests[..recovery.get_tail().len()])?;
    // The log cannot be extended past a block whose record is damaged in the backup.
    let final_height = reader.get_final_height();
    let is_damaged = |height| {
        backup.read_block(height).is_err()
            && (height >= backup.reader.get_first_height() || height <= stored_height)
    };
    let replaces_blocks = has_unusable_blocks || (final_height + 1..=base_height).any(is_damaged);
    if replaces_blocks || (stored_height == 0 && base_height > 0) {
        drop(disk);
        import_backup(backup, &member.storage, state, replaces_blocks)?;
    } else {
        // A log that lost its unsynced blocks can still have files that were derived from them.
        let shared_height = base_height.max(stored_height);
        delete_snapshots_above(&disk.directory, shared_height)?;
        drop(disk);
        delete_id_runs_above(&member.storage.directory, shared_height)?;
    }
    let disk = LockedDisk::open(&member.storage)?;
    let height = disk.storage.reader.get_final_height();
    let first_height = backup.reader.get_first_height();
    if height + 1 < first_height {
        return Err(RecoveryError::LogGap { directory: disk.directory, height, first_height });
    }

    let later_blocks = recovery.get_blocks().iter().filter(|(block, _)| block.header.height > height);
    let backup_blocks = (height + 1..=base_height).map(|height| backup.read_intact_parts(height));
    for result in backup_blocks.chain(later_blocks.cloned().map(Ok)) {
        let block = result?;
        // A failed read would otherwise pass for a damaged batch.
        backup.reader.check_reads()?;
        disk.append_block(block);
    }
    // A convicted member keeps its incarnation, so only a rejoin can give it a new signing state.
    let is_new_incarnation = entry.incarnation == epoch.number;
    let new_state = SigningState { epoch: epoch.number, ..SigningState::default() };
    disk.sync_state((is_new_incarnation && !may_have_voted).then_some(new_state))?;
    Ok(if may_have_voted { ApplyOutcome::RecoveredWithoutSigningState } else { ApplyOutcome::Recovered })
}

/// Lets the data directory of the member's former key vote with the key of the newest known epoch. Returns `false` if
/// the directory already belongs to that key.
pub fn adopt_key(member: &LocalMember) -> Result<bool, RecoveryError> {
    let entry = member.require_entry(&member.known_epochs)?;
    // After a crash between the two steps, the replica finds the state of an ended incarnation, and rejoins.
    if !member.rebind_directory(&member.known_epochs)? {
        return Ok(false);
    }
    let disk = LockedDisk::open(&member.storage)?;
    // A group file that ends before the directory's incarnation may list a key that has voted since.
    let incarnation = disk.storage.recovered.signing_state.as_ref().and_then(|state| state.incarnation);
    if incarnation < Some(entry.incarnation) {
        disk.sync_state(Some(SigningState::default()))?;
    }
    Ok(true)
}
