//! The plan: everything besides the longest backup from which each member computes the same recovery blocks.

use std::{cmp::Reverse, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_results::ResultLoss;
use stockade_types::{Change, Digest, EpochChain, HeightRanges, RecoveryId, ReplicaId, Signature};

use crate::{
    Backup, BackupReport, RecoveryError, UnverifiedPart, UnverifiedPolicy,
    block_check::rank_damage,
    describe_losses,
    document::{DocumentFormat, read_document, write_document},
    tail::{Candidates, StoredTail},
};

const PLAN_FORMAT: DocumentFormat = ("Stockade recovery plan", 4);

/// The part of a plan that signing does not change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlanContent {
    pub group_id: Digest,
    /// The height and the summary digest of the newest certified block.
    pub base: (u64, Digest),
    pub tail: StoredTail,
    pub is_tail_complete: bool,
    /// The newest epoch of the planner's group file.
    pub known_epoch: u64,
    /// The newest recovery of that file or of the backup.
    pub known_recovery: Option<RecoveryId>,
    /// The earliest time of the block that orders the approvals.
    pub timestamp_ms: u64,
    /// Applied after every member has got a new incarnation.
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlanSignature {
    pub signer: ReplicaId,
    pub signature: Signature,
    /// Whether the signer had its signing state, and the plan covered its votes. Only the report uses it.
    pub has_intact_disk: bool,
}

/// A recovery plan with the signatures that it has collected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub(crate) content: PlanContent,
    /// In the order of adding, which determines the rounds.
    pub(crate) signatures: Vec<PlanSignature>,
    /// `None` in a plan of format version 2.
    pub(crate) backup: Option<PlannedBackup>,
    /// `None` before format version 4.
    pub(crate) contents: Option<PlannedContents>,
}

/// What the planner has seen of the backup's results and snapshots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlannedContents {
    proven_indexes: HeightRanges,
    missing_files: Vec<String>,
    damaged_snapshot_heights: Vec<u64>,
    pub retired_key_snapshot_heights: Vec<u64>,
}

impl PlannedContents {
    /// Returns one phrase for each part that the planner has seen, and that the backup of `report` lacks.
    fn describe_lacking_parts(&self, report: &BackupReport) -> Vec<String> {
        let (held, mut missing_files) =
            (&report.contents.result_indexes, report.contents.missing_files.clone());
        missing_files.retain(|name| !self.missing_files.contains(name));
        let loss = ResultLoss {
            result_indexes: self.proven_indexes.compute_difference(&held.stored),
            proof_indexes: self
                .proven_indexes
                .compute_intersection(&held.stored)
                .compute_difference(&held.proven),
            ..ResultLoss::default()
        };
        let heights = report
            .damaged_snapshot_heights
            .iter()
            .filter(|height| !self.damaged_snapshot_heights.contains(height));
        let snapshots = heights.map(|height| format!("an intact snapshot at height {height}"));
        describe_losses(&loss, &missing_files).into_iter().chain(snapshots).collect()
    }
}

/// What the planner has seen in the backup. Other backups can have the same head.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlannedBackup {
    held_heights: HeightRanges,
    verified_heights: HeightRanges,
    /// Those that the operator has allowed.
    unverified_parts: Vec<UnverifiedPart>,
    /// The snapshots without signatures that `f + 1` backups have.
    confirmed_parts: Vec<UnverifiedPart>,
}

/// The inputs of [`create_plan`] besides the backups.
#[derive(Clone, Copy)]
pub struct PlanOptions<'a> {
    /// The epochs of the planner's group file.
    pub known_epochs: &'a EpochChain,
    /// Whether `known_epochs` may go beyond the epochs of the selected backup.
    pub discards_later_epochs: bool,
    /// Whether the plan may keep an [`UnverifiedPart`].
    pub unverified_policy: UnverifiedPolicy,
    /// One backup per member, without merged or truncated ones. `f + 1` of them confirm a snapshot without signatures.
    pub member_backups: &'a [Backup],
    /// The planner's time, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
}

impl Plan {
    /// Reads a plan. [`crate::Recovery::resume`] verifies it.
    pub fn read_from(path: &Path) -> Result<Self, RecoveryError> {
        read_document(path, PLAN_FORMAT).or_else(|error| {
            let read_version_2 = |_| {
                read_document(path, (PLAN_FORMAT.0, 2))
                    .map(|(content, signatures)| (content, signatures, None))
            };
            let (content, signatures, backup) =
                read_document(path, (PLAN_FORMAT.0, 3)).or_else(read_version_2).or(Err(error))?;
            Ok(Self { content, signatures, backup, contents: None })
        })
    }

    /// Returns the unverified data that the planner has allowed.
    pub fn get_unverified_parts(&self) -> &[UnverifiedPart] {
        self.backup.as_ref().map_or(&[], |backup| &backup.unverified_parts)
    }

    /// Returns the certified heights that the planner has not found intact. A plan of format version 2 states none.
    pub(crate) fn list_missing_heights(&self) -> HeightRanges {
        let certified_heights = HeightRanges::from(1..=self.content.base.0);
        (self.backup.as_ref())
            .map(|backup| certified_heights.compute_difference(&backup.verified_heights))
            .unwrap_or_default()
    }

    /// Fails if `backup` lacks a block, a result or a file of the planned backup, or has unverified data that the planner has not allowed.
    pub(crate) fn check_backup(&self, backup: &Backup) -> Result<(), RecoveryError> {
        let Some(planned) = &self.backup else { return Ok(()) };
        let report = backup.verify()?;
        let lacking_parts =
            self.contents.as_ref().map(|planned| planned.describe_lacking_parts(&report)).unwrap_or_default();
        let missing_heights = planned.verified_heights.compute_difference(&report.verified_ranges);
        let is_allowed = |part: &UnverifiedPart| match part {
            // A group file that already has the plan's epoch can retire more keys than the planner's did.
            UnverifiedPart::Blocks { heights } => {
                heights.compute_difference(&planned.held_heights).is_empty()
            }
            _ => planned.unverified_parts.contains(part) || planned.confirmed_parts.contains(part),
        };
        let cause = if !missing_heights.is_empty() {
            format!("it lacks the blocks at heights {missing_heights}")
        } else if !lacking_parts.is_empty() {
            format!("it lacks {}", lacking_parts.join(", "))
        } else if let Some(part) =
            backup.list_unverified_plan_parts(&[])?.iter().find(|part| !is_allowed(part))
        {
            format!("nothing verifies {part}")
        } else {
            return Ok(());
        };
        Err(RecoveryError::UnplannedBackup { directory: backup.directory.clone(), cause })
    }

    /// Fails if `epochs` have a later recovery than the planner knew. Epoch numbers do not show that, since a recovery
    /// reuses those of the epochs that it discards.
    pub fn check_known_recovery(&self, epochs: &EpochChain) -> Result<(), RecoveryError> {
        let recovery = epochs.get_newest().last_recovery;
        (recovery.filter(|_| recovery > self.content.known_recovery))
            .map_or(Ok(()), |recovery| Err(RecoveryError::AlreadyRecovered { epoch: recovery.epoch }))
    }

    /// Creates or replaces the file at `path` atomically.
    pub fn write_to(&self, path: &Path) -> Result<(), RecoveryError> {
        write_document(path, PLAN_FORMAT, self)
    }
}

/// Verifies `backups`, and returns the most complete of those with the longest certified log.
pub fn select_backup(backups: &[Backup]) -> Result<&Backup, RecoveryError> {
    let mut ranked_backups = Vec::new();
    for backup in backups {
        let report = backup.verify()?;
        let missing_heights = report.list_missing_heights();
        let damaged_heights = missing_heights.compute_intersection(&report.held_ranges);
        let damage_rank: u64 = (damaged_heights.iter_ranges().flatten())
            .map(|height| rank_damage(backup.read_intact_parts(height).ok().as_ref()))
            .sum();
        let absent_count = missing_heights.count_heights() - damaged_heights.count_heights();
        ranked_backups.push((
            (
                Reverse(report.certified_height),
                !report.is_state_replayed,
                report.lacks_snapshot,
                !backup.is_merged,
                (missing_heights.count_heights(), damage_rank + absent_count * rank_damage(None)),
                report.unsyncable_block_count,
                backup.find_unappliable_height()?.is_some(),
                !backup.list_unconfirmed_snapshots(backups)?.is_empty(),
                Reverse(report.find_service_snapshot_height()),
                Reverse(report.find_prunable_height()),
                report.unconfirmed_heights.count_heights(),
            ),
            backup,
        ));
    }
    let (_, selected) =
        ranked_backups.into_iter().min_by_key(|&(rank, _)| rank).ok_or(RecoveryError::NoBackup)?;
    backups.iter().try_for_each(|backup| selected.compare_logs(backup))?;
    Ok(selected)
}

/// Returns an unsigned plan, and the backup that it continues. `backups` includes the result of
/// [`crate::merge_backups`].
///
/// `create_changes` gets that backup's epochs.
pub fn create_plan<'a, E: From<RecoveryError>>(
    backups: &'a [Backup],
    options: PlanOptions,
    create_changes: impl FnOnce(&EpochChain) -> Result<Vec<Change>, E>,
) -> Result<(Plan, &'a Backup), E> {
    let PlanOptions { known_epochs, discards_later_epochs, unverified_policy, member_backups, timestamp_ms } =
        options;
    let selected = select_backup(backups)?;
    let known_epochs = selected.source_epochs.as_ref().unwrap_or(known_epochs);
    let state = selected.replay_certified_blocks()?;
    let (head, membership) = (state.ledger.get_head(), state.epochs.get_newest());
    let (known_epoch, backup_epoch) = (known_epochs.get_newest().epoch.number, membership.epoch.number);
    let is_known = |epoch| {
        state.epochs.get_membership(epoch).map(|stored| stored.epoch_digest)
            == known_epochs.get_membership(epoch).map(|known| known.epoch_digest)
    };
    if !is_known(known_epoch) && !discards_later_epochs {
        return Err(RecoveryError::LaterEpochs { known_epoch, backup_epoch }.into());
    }
    let unverified_parts = selected.list_unverified_plan_parts(member_backups)?;
    unverified_policy.check_parts(selected, &unverified_parts)?;
    let mut confirmed_parts = selected.list_unverified_plan_parts(&[])?;
    confirmed_parts.retain(|part| !unverified_parts.contains(part));
    let report = selected.verify()?;
    let (held_heights, verified_heights) = (report.held_ranges, report.verified_ranges);
    let contents = PlannedContents {
        proven_indexes: report.contents.result_indexes.proven,
        missing_files: report.contents.missing_files,
        damaged_snapshot_heights: report.damaged_snapshot_heights,
        retired_key_snapshot_heights: report.retired_key_snapshot_heights,
    };
    let backup = PlannedBackup { held_heights, verified_heights, unverified_parts, confirmed_parts };
    let mut candidates = Candidates::default();
    backups.iter().for_each(|backup| candidates.add_disk(&backup.recovered, backup.prepared.clone()));
    let tail = candidates.select_tail(state.ledger.get_state(), membership);
    let content = PlanContent {
        group_id: membership.group_id,
        base: (head.height, head.summary),
        tail: tail.stored,
        is_tail_complete: tail.is_complete,
        known_epoch,
        known_recovery: known_epochs.get_newest().last_recovery.max(membership.last_recovery),
        timestamp_ms,
        changes: create_changes(&state.epochs)?,
    };
    Ok((Plan { content, signatures: Vec::new(), backup: Some(backup), contents: Some(contents) }, selected))
}
