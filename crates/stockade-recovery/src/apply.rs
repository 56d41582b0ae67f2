//! Brings a member's data directory to the closing block of a complete plan.
//!
//! The log is extended in place if the backup continues it. Otherwise a new log is built from the backup and the disk.
//! Invariants: the disk keeps each of its proven blocks up to the backup's head, unless its retention period has ended. It
//! gets a new signing state only together with the closing block, and only while it has no block of the new epoch.
//! Memory: that of a [`crate::proven_log::ProvenLog`].

use stockade_storage::{DiskUsage, EMBEDDED_SERVICE_FILE, Storage, delete_id_runs_above};
use stockade_types::{BlockHeader, Digest, SigningState};

use crate::{
    Backup, BackupReport, LocalMember, Recovery, RecoveryError, UnverifiedPolicy,
    import::{ImportOptions, import_backup},
    locked_disk::LockedDisk,
    report::UsableSnapshot,
    results::{ResultReport, ResultTarget, restore_results},
    sign::may_have_voted,
    snapshots::{delete_snapshots_above, verify_snapshots},
};

/// What [`apply_plan`] did to a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApplyOutcome {
    /// The log ends with the plan's closing block, and the disk votes in the new epoch unless its member is proven faulty.
    Recovered,
    /// The log ends with that block, but the member must rejoin: it signed the plan on another disk, or its group file
    /// already has the new epoch, so its key may have voted in that epoch.
    RecoveredWithoutSigningState,
    /// The replica has already run in the new epoch.
    Unchanged,
}

/// Fails if the member's group file has a later recovery that does not continue this one.
fn check_plan_is_not_superseded(recovery: &Recovery, member: &LocalMember) -> Result<(), RecoveryError> {
    let (known, recovered) = (member.known_epochs.get_newest(), recovery.get_epochs().get_newest());
    let is_continued = (member.known_epochs.get_membership(recovered.epoch.number))
        .is_some_and(|membership| membership.signing_id == recovered.signing_id);
    let later =
        known.last_recovery.filter(|_| known.last_recovery > recovered.last_recovery && !is_continued);
    later.map_or(Ok(()), |later| Err(RecoveryError::SupersededPlan { epoch: later.epoch }))
}

/// The inputs of one application of a plan.
struct Application<'a> {
    recovery: &'a Recovery,
    backup: &'a Backup,
    member: &'a LocalMember,
    report: BackupReport,
    /// Those of the plan's blocks.
    digests: Vec<Digest>,
}

impl Application<'_> {
    fn has_closing_proof(&self, disk: &LockedDisk) -> bool {
        let mut proofs = disk.storage.recovered.epoch_proofs.iter();
        proofs.any(|proof| Some(&proof.certificate.block.digest) == self.digests.last())
    }

    /// Returns the newest readable height of `disk` above the backup's head, or else that head. A later block is
    /// unreadable, and may be of the abandoned history.
    fn find_shared_height(&self, disk: &LockedDisk) -> u64 {
        let (reader, base_height) = (&disk.storage.reader, self.report.certified_height);
        let mut heights = base_height + 1..=reader.get_stored_height();
        heights.rfind(|&height| reader.read_block(height).is_ok()).unwrap_or(base_height)
    }

    /// Returns whether the recovered log can be appended to that of `disk`. Fails if the disk has a block that another
    /// plan could keep.
    fn is_log_extensible(&self, disk: &LockedDisk) -> Result<bool, RecoveryError> {
        let Storage { recovered, reader, .. } = &disk.storage;
        let stored_height = reader.get_stored_height();
        let is_closing_header = |header: &BlockHeader| Some(&header.compute_digest()) == self.digests.last();
        // A replica that started before this command may have restored a snapshot of one of the plan's own blocks.
        let has_only_recovered_snapshot = reader.get_first_height() > stored_height
            && (self.has_closing_proof(disk) || recovered.unreplayed_headers.iter().any(is_closing_header));
        let has_unusable_log = disk.check_prefix(self.backup, &self.digests, stored_height).is_err()
            && (has_only_recovered_snapshot
                || disk.check_coverage(self.backup, &self.digests[..self.recovery.get_tail().len()])?);
        // A checkpoint or an epoch proof outlasts a damaged block, and a start would apply it to the plan's block of its height.
        let shared_height = self.find_shared_height(disk);
        let has_later_records =
            recovered.unreplayed_checkpoints.iter().any(|checkpoint| checkpoint.height > shared_height)
                || recovered.unreplayed_headers.iter().any(|header| header.height > shared_height);
        let mut missing_heights = reader.get_final_height() + 1..=self.report.certified_height;
        let final_height = reader.get_final_height();
        let is_linked = final_height == 0
            || final_height >= self.report.certified_height
            || (reader.read_block(final_height).ok().zip(self.backup.read_block(final_height + 1).ok()))
                .is_some_and(|(last, next)| next.summary.previous == last.summary.compute_digest());
        Ok(is_linked
            && !(has_unusable_log || disk.has_bad_sector || has_later_records)
            && missing_heights.all(|height| self.backup.read_block(height).is_ok()))
    }

    /// Replaces the log of `disk` if it cannot be extended, and gives it the snapshots that it needs.
    fn prepare_log(&self, disk: LockedDisk) -> Result<(), RecoveryError> {
        let (Self { backup, member, report, .. }, reader) = (self, disk.storage.reader.clone());
        let stored_height = reader.get_stored_height();
        let is_extensible = self.is_log_extensible(&disk)?;
        // Without a snapshot of its state, a service must replay every block above its height.
        let has_service =
            disk.directory.join(EMBEDDED_SERVICE_FILE).exists().then_some(true).or(member.has_service);
        // An unknown service needs no consideration if the backup lacks the next block anyway.
        let may_need_replay = has_service.unwrap_or(report.first_height <= stored_height + 1)
            && report.find_service_snapshot_height().is_none();
        let log_bytes = backup.reader.get_used_bytes() + report.contents.result_bytes;
        let DiskUsage { headroom_bytes, free_bytes, .. } = reader.get_disk_usage();
        let needs_replay = may_need_replay && has_service.unwrap_or(log_bytes <= headroom_bytes);
        let retention_s = member.retention_s.filter(|_| !needs_replay);
        // Without a service, the verified checkpoint is the whole state, and the replicas sign snapshots of it at their start.
        let omits_uncovered_blocks = report.find_prunable_height() <= report.first_height
            && report.find_service_snapshot_height().is_none()
            && has_service
                .map_or(log_bytes > free_bytes, |has_service| !has_service && log_bytes > headroom_bytes);
        let prunable_height = if omits_uncovered_blocks { u64::MAX } else { report.find_prunable_height() };
        // Extending a log that ends below the retained blocks could exceed `max_disk_bytes` by the size of an archive.
        let pruning_height =
            retention_s.map_or(Ok(None), |seconds| backup.find_pruning_height(seconds, prunable_height))?;
        let is_imported = !is_extensible
            || pruning_height.is_some_and(|height| height > stored_height + 1)
            || (stored_height == 0 && report.certified_height > 0);
        // The replica would prune at its start even the blocks that an import retains.
        let prunable_height =
            if omits_uncovered_blocks { pruning_height.unwrap_or(0) } else { prunable_height };
        if may_need_replay && is_imported && retention_s.is_some() && prunable_height > report.first_height {
            return Err(RecoveryError::UnknownService { prunable_height, log_bytes, headroom_bytes });
        }
        // With the snapshots, the replica would prune at its start the blocks that its service has yet to replay.
        let omits_snapshots =
            needs_replay && member.retention_s.is_some() && report.list_missing_heights().is_empty();
        let is_snapshot_selected = &|snapshot: &UsableSnapshot| {
            let precedes_log = omits_uncovered_blocks && snapshot.id.height + 1 < prunable_height;
            !omits_snapshots && !precedes_log && report.keeps_snapshot(snapshot)
        };
        if !is_imported {
            return self.complete_log(disk, is_snapshot_selected);
        }
        let signing_state = disk.storage.recovered.signing_state.clone();
        drop(disk);
        let options = ImportOptions {
            replaced_log: Some(&reader),
            signing_state,
            retention_s,
            pruning_height,
            prefix: None,
            is_snapshot_selected,
        };
        import_backup(backup, &member.storage, options)
    }

    /// Adds to an extensible log the blocks and the snapshots that only the backup may have.
    fn complete_log(
        &self,
        disk: LockedDisk,
        is_snapshot_selected: &dyn Fn(&UsableSnapshot) -> bool,
    ) -> Result<(), RecoveryError> {
        let (Self { backup, member, report, .. }, reader) = (self, &disk.storage.reader);
        let log = backup.combine_with_disk(Some(reader))?;
        let first_height =
            backup.find_first_unexpired_height(&log, reader.get_first_height(), member.retention_s)?;
        let mut heights = reader.get_held_ranges();
        heights.insert_range(first_height..=reader.get_stored_height());
        heights.remove_range(report.certified_height + 1..=u64::MAX);
        let heights = heights.compute_intersection(log.get_source_heights(1));
        disk.store_blocks(&log, &heights)?;

        // A log that lost its unsynced blocks can still have files that were derived from them.
        let shared_height = self.find_shared_height(&disk);
        delete_snapshots_above(&disk.directory, shared_height)?;
        // No running member can supply a snapshot in place of a block that this disk will lack.
        let own_snapshots =
            verify_snapshots(&disk.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot);
        let own_height = own_snapshots.map(|snapshot| snapshot.manifest.height).max().unwrap_or(0);
        let is_lacking =
            |height| height > own_height && reader.read_messages(height, 0..usize::MAX, usize::MAX).is_err();
        if reader.get_first_height() > own_height + 1
            || report.damaged_heights.iter().cloned().flatten().any(is_lacking)
        {
            let is_selected =
                |snapshot: &UsableSnapshot| snapshot.id.height > own_height && is_snapshot_selected(snapshot);
            backup.copy_usable_snapshots(&disk.directory, report.certified_height, is_selected)?;
        }
        drop(disk);
        Ok(delete_id_runs_above(&member.storage.directory, shared_height)?)
    }

    /// Appends the blocks of the backup and of the plan that follow the final height of `disk`.
    fn append_blocks(&self, disk: &LockedDisk) -> Result<(), RecoveryError> {
        let height = disk.storage.reader.get_final_height();
        let later_blocks =
            self.recovery.get_blocks().iter().filter(|(block, _)| block.header.height > height);
        let backup_blocks =
            (height + 1..=self.report.certified_height).map(|height| self.backup.read_intact_parts(height));
        for result in backup_blocks.chain(later_blocks.cloned().map(Ok)) {
            let block = result?;
            // A failed read would otherwise pass for a damaged batch.
            self.backup.reader.check_reads()?;
            disk.append_block(block);
        }
        Ok(())
    }
}

/// Brings the member's log to the closing block of a complete plan, from `backup` as far as needed.
pub fn apply_plan(
    recovery: &Recovery,
    backup: &Backup,
    member: &LocalMember,
) -> Result<ApplyOutcome, RecoveryError> {
    apply_plan_with_report(recovery, backup, member).map(|(outcome, _)| outcome)
}

/// Like [`apply_plan`], and also returns what the member has got of the backup's results.
pub fn apply_plan_with_report(
    recovery: &Recovery,
    backup: &Backup,
    member: &LocalMember,
) -> Result<(ApplyOutcome, ResultReport), RecoveryError> {
    if let Some(round) = recovery.get_round() {
        return Err(RecoveryError::Incomplete { signer_count: round.signers.len(), quorum: round.quorum });
    }
    let (epoch, entry) =
        (recovery.get_epochs().get_newest().epoch.number, member.require_entry(recovery.get_epochs())?);
    check_plan_is_not_superseded(recovery, member)?;
    recovery.get_plan().check_backup(backup)?;
    let digests = recovery.get_blocks().iter().map(|(block, _)| block.summary.block).collect();
    let application = Application { recovery, backup, member, report: backup.verify()?, digests };
    member.rebind_directory(recovery.get_epochs())?;

    let disk = LockedDisk::open(&member.storage)?;
    let state = disk.storage.recovered.signing_state.as_ref();
    let must_rejoin = may_have_voted(member, recovery.get_epochs(), state);
    let closing_height = backup.get_certified_height() + recovery.get_blocks().len() as u64;
    let has_run = disk.storage.reader.get_stored_height() > closing_height
        || state.is_some_and(|state| state.incarnation >= Some(epoch));
    if has_run && application.has_closing_proof(&disk) {
        return Ok((ApplyOutcome::Unchanged, ResultReport::default()));
    }
    // The original may have had the same plan applied. An import would make the copy look like that original.
    if disk.storage.recovered.is_file_copy && may_have_voted(member, recovery.get_epochs(), None) {
        return Err(RecoveryError::FileCopy { directory: disk.directory, epoch });
    }
    application.prepare_log(disk)?;

    let disk = LockedDisk::open(&member.storage)?;
    let mut heights = disk.storage.reader.get_held_ranges();
    heights.insert_range(disk.storage.reader.get_final_height() + 1..=closing_height);
    let target =
        ResultTarget { storage: &member.storage, reader: &backup.reader, heights, epoch_proofs: &[] };
    // An interrupted copy is repeated, since the closing block is not stored yet.
    let results = restore_results(backup, &target, UnverifiedPolicy::Refuse)?;
    application.append_blocks(&disk)?;
    // A proven-faulty member keeps its incarnation, so only a rejoin can give it a new signing state.
    let is_new_incarnation = entry.incarnation == epoch;
    let new_state = SigningState { epoch, ..SigningState::default() };
    disk.sync_state((is_new_incarnation && !must_rejoin).then_some(new_state))?;
    Ok((
        if must_rejoin { ApplyOutcome::RecoveredWithoutSigningState } else { ApplyOutcome::Recovered },
        results,
    ))
}
