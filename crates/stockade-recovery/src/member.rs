//! The steps of a recovery that use a member's key or data directory. Each locks the directory.
//!
//! Invariants: a member signs only a plan that covers every block and vote on its own disk. It gives up its signing
//! state before it signs a closing block, so that a complete plan leaves no quorum in the old epoch. A disk gets a new
//! signing state only together with the closing block, and only while it has no block of the new epoch.

use std::path::PathBuf;

use stockade_storage::{EMBEDDED_SERVICE_FILE, Storage, StorageConfig, delete_id_runs_above};
use stockade_types::{
    BlockRef, Digest, EpochChain, EpochProof, Member, RECOVERY_VIEW, ReplicaId, SecretKey, SigningState,
};

use crate::{
    Backup, Recovery, RecoveryError,
    import::{find_first_retained_summary, has_records_above, import_backup},
    locked_disk::LockedDisk,
    plan::PlanSignature,
    snapshots::{delete_snapshots_above, verify_snapshots},
    verification::UsableSnapshot,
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
    /// The member's `snapshots.retention_s`, which permits the removal of old blocks from its log.
    pub retention_s: Option<u64>,
    /// Whether the member runs a service. `None` if unknown, since no configuration shows an embedded one.
    pub has_service: Option<bool>,
    /// The epochs of the member's group file.
    pub known_epochs: EpochChain,
    /// The time of the member's host, in milliseconds since the Unix epoch.
    pub clock_ms: u64,
}

impl LocalMember {
    /// Returns the directories to which [`apply_plan`] has moved a log of this member, oldest first.
    pub fn list_replaced_logs(&self) -> Vec<PathBuf> {
        stockade_storage::list_replaced_logs(&self.storage.directory)
    }

    /// Returns the first height of the member's log.
    pub fn read_first_height(&self) -> Result<u64, RecoveryError> {
        Ok(LockedDisk::open(&self.storage)?.storage.reader.get_first_height())
    }

    /// Returns the member's entry in the newest of `epochs`, which must have its key.
    fn require_entry<'a>(&self, epochs: &'a EpochChain) -> Result<&'a Member, RecoveryError> {
        let (epoch, replica) = (&epochs.get_newest().epoch, self.replica);
        let entry = epoch.get_member(replica).filter(|entry| entry.public_key == self.key.get_public_key());
        entry.ok_or(RecoveryError::NotMember { replica, epoch: epoch.number })
    }

    /// Binds the data directory to the member's key if `epochs` list its current key for the same member. Returns
    /// whether the key changed.
    fn rebind_directory(&self, epochs: &EpochChain) -> Result<bool, RecoveryError> {
        stockade_storage::finish_import(&self.storage.directory)?;
        let epochs =
            epochs.get_proofs().iter().map(|proof| &proof.epoch).chain([&epochs.get_genesis().epoch]);
        let former_keys: Vec<_> =
            epochs.filter_map(|epoch| Some(epoch.get_member(self.replica)?.public_key)).collect();
        Ok(stockade_storage::rebind_key(&self.storage, &former_keys)?)
    }
}

/// The length of the prefix that a signer's rejoin nonce shares with the digest of its closing block. Unlike its vote,
/// the nonce survives a start that reaches the new epoch.
const NONCE_PREFIX_BYTES: usize = 16;

/// The half of `closing_digest` records `has_intact_disk`, because the signer gives up the incarnation that showed it.
fn get_nonce_prefix(closing_digest: &Digest, has_intact_disk: bool) -> &[u8] {
    let (first_half, second_half) = closing_digest.0.split_at(NONCE_PREFIX_BYTES);
    if has_intact_disk { first_half } else { second_half }
}

/// Returns whether the member's key may have voted in the recovered epoch on another disk than the one with `state`.
fn may_have_voted(member: &LocalMember, epochs: &EpochChain, state: Option<&SigningState>) -> bool {
    let EpochProof { certificate, epoch, .. } = &**epochs.get_proofs().last().expect("the plan is complete");
    let signing_member = epochs
        .get_membership(certificate.block.epoch)
        .and_then(|closed| closed.epoch.get_member(member.replica));
    let is_signer = certificate.signatures.iter().any(|signature| signature.signer == member.replica)
        && signing_member.is_some_and(|entry| entry.public_key == member.key.get_public_key());
    let own_prefixes = [false, true].map(|is_intact| get_nonce_prefix(&certificate.block.digest, is_intact));
    let is_known_disk = state.is_some_and(|state| match state.rejoin_nonce {
        Some(nonce) if own_prefixes.contains(&&nonce.0[..NONCE_PREFIX_BYTES]) => true,
        // This plan was applied to the disk.
        None if state.epoch == epoch.number && state.incarnation.is_none() => true,
        // The disk comes from `replica init`, or has voted before the plan.
        nonce => !is_signer && (nonce.is_none() || state.incarnation.is_some()),
    });
    let was_applied =
        member.known_epochs.get_proofs().iter().any(|proof| proof.certificate.block == certificate.block);
    !is_known_disk && (is_signer || was_applied)
}

/// Adds the member's signature to the current round, and returns `false` if none is missing.
///
/// `nonce` is random. With `is_forced`, the member signs although it has signed another plan's closing block.
pub fn sign_plan(
    recovery: &mut Recovery,
    backup: &Backup,
    member: &LocalMember,
    mut nonce: Digest,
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
    recovery.get_plan().check_known_recovery(&member.known_epochs)?;
    let content = &recovery.get_plan().content;
    let proven_recovery =
        member.known_epochs.get_newest().last_recovery.max(recovery.get_base_membership().last_recovery);
    let unproven_recovery = content.known_recovery.filter(|&known| Some(known) > proven_recovery);
    let timestamp_ms = content.timestamp_ms.max(unproven_recovery.map_or(0, |known| known.timestamp_ms));
    let ahead_ms = timestamp_ms.saturating_sub(member.clock_ms);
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
        signature.has_intact_disk |= state.incarnation.is_none()
            && state.last_prepare == Some(block)
            && (state.rejoin_nonce)
                .is_some_and(|stored| stored.0.starts_with(get_nonce_prefix(&block.digest, true)));
        nonce.0[..NONCE_PREFIX_BYTES]
            .copy_from_slice(get_nonce_prefix(&block.digest, signature.has_intact_disk));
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
    /// The log ends with that block, but the member must rejoin: it signed the plan on another disk, or its group file
    /// already has the new epoch, so its key may have voted in that epoch.
    RecoveredWithoutSigningState,
    /// The replica has already run in the new epoch.
    Unchanged,
}

/// Replaces each unconfirmed repair in `storage` for which `backup` has a confirmed record. No service applies such a repair.
fn confirm_repairs(Storage { reader, writer, .. }: &Storage, backup: &Backup) {
    let (first_height, unconfirmed_count, _) = reader.get_log_start();
    for height in
        first_height + unconfirmed_count..=reader.get_final_height().min(backup.get_certified_height())
    {
        if reader.read_block(height).is_ok_and(|block| block.is_unconfirmed())
            && let Ok((block, batches)) = backup.read_whole_block(height)
            && !block.is_unconfirmed()
        {
            writer.repair_block(block, batches);
        }
    }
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
    let (known, recovered) = (member.known_epochs.get_newest(), recovery.get_epochs().get_newest());
    let is_continued = (member.known_epochs.get_membership(epoch.number))
        .is_some_and(|membership| membership.signing_id == recovered.signing_id);
    if let Some(later) =
        known.last_recovery.filter(|_| known.last_recovery > recovered.last_recovery && !is_continued)
    {
        return Err(RecoveryError::SupersededPlan { epoch: later.epoch });
    }
    member.rebind_directory(recovery.get_epochs())?;
    let disk = LockedDisk::open(&member.storage)?;
    let Storage { recovered, reader, .. } = &disk.storage;
    let (base_height, stored_height) = (backup.get_certified_height(), reader.get_stored_height());
    let digests: Vec<_> = recovery.get_blocks().iter().map(|(block, _)| block.summary.block).collect();
    let is_recovered =
        recovered.epoch_proofs.iter().any(|proof| Some(&proof.certificate.block.digest) == digests.last());
    let state = recovered.signing_state.clone();
    let may_have_voted = may_have_voted(member, recovery.get_epochs(), state.as_ref());
    let has_run = stored_height > base_height + digests.len() as u64
        || state.as_ref().is_some_and(|state| state.incarnation >= Some(epoch.number));
    if is_recovered && has_run {
        return Ok(ApplyOutcome::Unchanged);
    }
    // A replica that started before this command may have restored a snapshot of one of the plan's own blocks.
    let has_only_recovered_snapshot = reader.get_first_height() > stored_height
        && (is_recovered
            || recovered
                .unreplayed_headers
                .iter()
                .any(|header| Some(&header.compute_digest()) == digests.last()));
    let has_unusable_log = disk.check_prefix(backup, &digests, stored_height).is_err()
        && (has_only_recovered_snapshot
            || disk.check_coverage(backup, &digests[..recovery.get_tail().len()])?);
    // A later block is unreadable, and may be of the abandoned history.
    let shared_height = (base_height + 1..=stored_height)
        .rfind(|&height| reader.read_block(height).is_ok())
        .unwrap_or(base_height);
    // The log cannot be extended past a block that is pruned in the backup, or whose record is damaged there.
    let mut missing_heights = reader.get_final_height() + 1..=base_height;
    let report = backup.verify()?;
    // Without a snapshot of its state, a service must replay every block above its height.
    let has_service =
        disk.directory.join(EMBEDDED_SERVICE_FILE).exists().then_some(true).or(member.has_service);
    let (first_height, backup_first_height) = (reader.get_first_height(), backup.reader.get_first_height());
    // An unknown service needs no consideration if the backup lacks the next block anyway.
    let may_need_replay = has_service.unwrap_or(backup_first_height <= stored_height + 1)
        && report.find_service_snapshot_height().is_none();
    let (log_bytes, headroom_bytes) =
        (backup.reader.get_used_bytes(), reader.get_disk_usage().headroom_bytes);
    let needs_replay = may_need_replay && has_service.unwrap_or(log_bytes <= headroom_bytes);
    let retention_s = member.retention_s.filter(|_| !needs_replay);
    // Extending a log that ends below the retained blocks could exceed `max_disk_bytes` by the size of an archive.
    let first_retained_summary =
        retention_s.map_or(Ok(None), |seconds| find_first_retained_summary(backup, seconds))?;
    let replaces_blocks = has_unusable_log
        || disk.has_bad_sector
        || first_retained_summary.is_some_and(|summary| summary.height > stored_height + 1)
        || has_records_above(recovered, shared_height)
        || missing_heights.any(|height| backup.read_block(height).is_err());
    let is_imported = replaces_blocks || (stored_height == 0 && base_height > 0);
    // The replica would prune at its start even the blocks that an import retains.
    let prunable_height = report.find_prunable_height();
    if may_need_replay && is_imported && retention_s.is_some() && prunable_height > backup_first_height {
        return Err(RecoveryError::UnknownService { prunable_height, log_bytes, headroom_bytes });
    }
    let omitted_heights = first_height..=stored_height.min(backup_first_height - 1);
    if replaces_blocks && member.retention_s.is_none() && !omitted_heights.is_empty() {
        return Err(RecoveryError::OmittedHistory { directory: disk.directory, heights: omitted_heights });
    }
    // With the snapshots, the replica would prune at its start the blocks that its service has yet to replay.
    let omits_snapshots =
        needs_replay && member.retention_s.is_some() && report.list_missing_heights().next().is_none();
    let is_snapshot_kept = |snapshot: &_| !omits_snapshots && report.keeps_snapshot(snapshot);
    if is_imported {
        drop(disk);
        import_backup(backup, &member.storage, state, replaces_blocks, retention_s, is_snapshot_kept)?;
    } else {
        // A log that lost its unsynced blocks can still have files that were derived from them.
        delete_snapshots_above(&disk.directory, shared_height)?;
        // No running member can supply a snapshot in place of a block that this disk will lack.
        let own_snapshots =
            verify_snapshots(&disk.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot);
        let own_height = own_snapshots.map(|snapshot| snapshot.manifest.height).max().unwrap_or(0);
        let is_lacking =
            |height| height > own_height && reader.read_messages(height, 0..usize::MAX, usize::MAX).is_err();
        if first_height > own_height + 1 || report.damaged_heights.iter().cloned().flatten().any(is_lacking) {
            let is_selected =
                |snapshot: &UsableSnapshot| snapshot.id.height > own_height && is_snapshot_kept(snapshot);
            backup.copy_usable_snapshots(&disk.directory, base_height, is_selected)?;
        }
        drop(disk);
        delete_id_runs_above(&member.storage.directory, shared_height)?;
    }
    let disk = LockedDisk::open(&member.storage)?;
    let height = disk.storage.reader.get_final_height();
    confirm_repairs(&disk.storage, backup);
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
    // A directory without an incarnation, such as a restored one, may have replaced a disk on which that key has voted.
    if incarnation.is_some_and(|incarnation| incarnation < entry.incarnation) {
        disk.sync_state(Some(SigningState::default()))?;
    }
    Ok(true)
}
