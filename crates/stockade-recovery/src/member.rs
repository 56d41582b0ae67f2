//! The steps of a recovery that use a member's key or data directory. Each locks the directory.
//!
//! Invariants: a member signs only a plan that covers every block and vote on its own disk. It gives up its signing
//! state before it signs a closing block, so that a complete plan leaves no quorum in the old epoch. A disk gets a new
//! signing state only together with the closing block, and only while it has no block of the new epoch.

use std::sync::mpsc;

use stockade_storage::{Storage, StorageConfig, StorageEvent};
use stockade_types::{Digest, EpochChain, LogRecord, Member, ReplicaId, SecretKey, SigningState};

use crate::{
    Backup, Recovery, RecoveryError, backup::WholeBlock, plan::PlanSignature, recovery::RECOVERY_VIEW,
    restore_backup, snapshots::copy_snapshots,
};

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

struct LockedDisk {
    storage: Storage,
    events: mpsc::Receiver<StorageEvent>,
    directory: std::path::PathBuf,
}

impl LockedDisk {
    fn open(config: &StorageConfig) -> Result<Self, RecoveryError> {
        let (sender, events) = mpsc::channel();
        let storage = stockade_storage::open(config, move |event| drop(sender.send(event)))?;
        Ok(Self { storage, events, directory: config.directory.clone() })
    }

    fn sync_state(&self, signing_state: Option<SigningState>) -> Result<(), RecoveryError> {
        self.storage.writer.sync(0, signing_state);
        loop {
            match self.events.recv().expect("the open storage holds the sender") {
                StorageEvent::Synced { .. } => return Ok(()),
                StorageEvent::Failed(error) => return Err(error.into()),
                _ => {}
            }
        }
    }

    fn append_block(&self, (block, batches): WholeBlock) {
        batches.into_iter().for_each(|batch| self.storage.writer.append(LogRecord::Batch(batch)));
        self.storage.writer.append(LogRecord::Final(block));
    }

    /// Fills an empty log block by block, for a backup that also holds blocks which the recovery replaces: those
    /// without a certificate, or above a damaged one. Earlier history is imported down to the next damaged block.
    fn import_certified_blocks(&self, backup: &Backup) -> Result<(), RecoveryError> {
        let (writer, base_height) = (&self.storage.writer, backup.get_certified_height());
        copy_snapshots(&backup.directory, &self.directory)?;
        let mut first_height = 1;
        if let Some(checkpoint) = &backup.recovered.checkpoint {
            first_height = checkpoint.replay_from_height.max(1);
            let first_index = match first_height > base_height {
                true => backup.reader.read_block(base_height)?.summary.get_end_index(),
                false => backup.reader.read_block(first_height)?.summary.first_index,
            };
            writer.install_checkpoint(checkpoint.clone(), backup.epochs.get_proofs().to_vec(), first_index);
        }
        for height in first_height..=base_height {
            self.append_block(backup.read_whole_block(height)?);
        }
        for (block, batches) in
            (1..first_height).rev().map_while(|height| backup.read_whole_block(height).ok())
        {
            writer.prepend_block(block, batches);
        }
        self.sync_state(None)
    }

    /// Checks that the stored blocks up to `last_height` are a prefix of the backup and `later_digests`.
    fn check_prefix(
        &self,
        backup: &Backup,
        later_digests: &[Digest],
        last_height: u64,
    ) -> Result<(), RecoveryError> {
        let (reader, base_height) = (&self.storage.reader, backup.get_certified_height());
        // Each block covers its ancestors, so the newest one that both logs can read decides.
        for height in (reader.get_first_height().max(backup.reader.get_first_height())..=last_height).rev() {
            let Ok(block) = reader.read_block(height) else { continue };
            let expected_digest = match height.checked_sub(base_height + 1) {
                Some(index) => later_digests.get(index as usize).copied(),
                None => match backup.reader.read_block(height) {
                    Ok(expected) => Some(expected.summary.block),
                    Err(_) => continue,
                },
            };
            let error = RecoveryError::UncoveredBlock { directory: self.directory.clone(), height };
            return (expected_digest == Some(block.summary.block)).then_some(()).ok_or(error);
        }
        // A log that holds only a restored snapshot has no block to compare.
        let error = RecoveryError::UncoveredBlock { directory: self.directory.clone(), height: last_height };
        (last_height <= base_height).then_some(()).ok_or(error)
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

    let disk = LockedDisk::open(&member.storage)?;
    let Storage { recovered, reader, .. } = &disk.storage;
    let state = recovered.signing_state.clone().unwrap_or_default();
    let kept_digests: Vec<_> =
        recovery.get_tail().iter().map(|(header, _)| header.compute_digest()).collect();
    disk.check_prefix(backup, &kept_digests, reader.get_stored_height())?;
    let own_tail =
        recovery.reselect_tail(|candidates| candidates.add_disk(recovered, state.prepared.clone()));
    let mut own_headers = own_tail.blocks.iter().map(|(header, _)| header);
    if let Some(header) = own_headers.find(|header| !kept_digests.contains(&header.compute_digest())) {
        return Err(RecoveryError::UncoveredBlock { directory: disk.directory, height: header.height });
    }
    let base_epoch = &recovery.get_base_membership().epoch;
    signature.has_intact_disk = own_tail.is_complete
        && state.epoch <= base_epoch.number
        && base_epoch.get_member(signer).is_some_and(|member| state.incarnation == Some(member.incarnation));

    if let Some(block) = recovery.get_closing_block() {
        let signed_block =
            state.last_prepare.filter(|signed| (signed.epoch, signed.view) == (block.epoch, RECOVERY_VIEW));
        if signed_block.is_some_and(|signed| signed != block) && !is_forced {
            return Err(RecoveryError::OtherPlanSigned(block.epoch));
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

/// Brings the member's log to the closing block of a complete plan, from `backup` as far as needed, and lets the disk
/// vote in the new epoch. Returns `false`, and changes nothing, if the replica has already run in that epoch.
pub fn apply_plan(recovery: &Recovery, backup: &Backup, member: &LocalMember) -> Result<bool, RecoveryError> {
    if let Some(round) = recovery.get_round() {
        return Err(RecoveryError::Incomplete { signer_count: round.signers.len(), quorum: round.quorum });
    }
    let (epoch, entry) =
        (&recovery.get_epochs().get_newest().epoch, member.require_entry(recovery.get_epochs())?);
    member.rebind_directory(recovery.get_epochs())?;
    let mut disk = LockedDisk::open(&member.storage)?;
    if disk.storage.reader.get_stored_height() == 0 && backup.reader.get_stored_height() > 0 {
        if backup.reader.get_stored_height() == backup.get_certified_height() {
            drop(disk);
            restore_backup(backup, &member.storage)?;
        } else {
            disk.import_certified_blocks(backup)?;
            drop(disk);
        }
        disk = LockedDisk::open(&member.storage)?;
    }
    let Storage { recovered, reader, .. } = &disk.storage;
    let (base_height, height) = (backup.get_certified_height(), reader.get_final_height());
    let closing_height = base_height + recovery.get_blocks().len() as u64;
    let digests: Vec<_> = recovery.get_blocks().iter().map(|(block, _)| block.summary.block).collect();
    let is_recovered = recovered
        .epoch_proofs
        .iter()
        .any(|proof| Some(&proof.closing_header.compute_digest()) == digests.last());
    let incarnation = recovered.signing_state.as_ref().and_then(|state| state.incarnation);
    if is_recovered && (reader.get_stored_height() > closing_height || incarnation >= Some(epoch.number)) {
        return Ok(false);
    }
    disk.check_prefix(backup, &digests, reader.get_stored_height())?;
    let first_height = backup.reader.get_first_height();
    if height + 1 < first_height {
        return Err(RecoveryError::LogGap { directory: disk.directory, height, first_height });
    }

    let later_blocks = recovery.get_blocks().iter().filter(|(block, _)| block.header.height > height);
    let backup_blocks = (height + 1..=base_height).map(|height| backup.read_whole_block(height));
    for result in backup_blocks.chain(later_blocks.cloned().map(Ok)) {
        disk.append_block(result?);
    }
    // A convicted member keeps its incarnation, so only a rejoin can give it a new signing state.
    let is_new_incarnation = entry.incarnation == epoch.number;
    disk.sync_state(
        is_new_incarnation.then(|| SigningState { epoch: epoch.number, ..SigningState::default() }),
    )?;
    Ok(true)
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
