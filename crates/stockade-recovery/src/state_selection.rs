//! Selects the backups that supply the checkpoint and the snapshots of a merged backup.
//!
//! Invariant: a verified checkpoint is preferred to any other, and a snapshot that a correct member has taken to one that
//! only its own backup attests. An edited checkpoint agrees with a snapshot that was edited to match, so both come
//! from one backup.
//! Memory: one report per backup.

use std::{ops::RangeInclusive, path::Path};

use crate::{
    Backup, BackupReport, RecoveryError,
    proven_log::{ProvenLog, find_last_height},
    report::UsableSnapshot,
};

/// The verified backups whose head ranges reach the merged one. The longest is first.
struct Candidates<'a> {
    backups: Vec<&'a Backup>,
    reports: Vec<BackupReport>,
    /// The reports of all verified backups.
    witnesses: Vec<BackupReport>,
    /// The heights of the snapshots from which the merged head range can be replayed.
    start_heights: RangeInclusive<u64>,
}

impl Candidates<'_> {
    fn is_confirmed(&self, snapshot: &UsableSnapshot) -> bool {
        self.backups[0].is_snapshot_confirmed(snapshot, &self.witnesses)
    }

    fn has_confirmed_state(&self, report: &BackupReport) -> bool {
        let is_start =
            |snapshot: &&UsableSnapshot| report.get_replay_start_heights().contains(&snapshot.id.height);
        report.is_state_replayed
            && report.usable_snapshots.iter().filter(is_start).any(|snapshot| self.is_confirmed(snapshot))
    }

    /// Returns the first backup that `has_state` accepts, and from whose head `log` reaches the merged one.
    fn find_state_index(&self, log: &ProvenLog, has_state: impl Fn(&BackupReport) -> bool) -> Option<usize> {
        self.reports.iter().position(|report| {
            has_state(report) && find_last_height(log, report.certified_height) == *self.start_heights.end()
        })
    }

    fn find_covering_index(&self) -> Option<usize> {
        self.reports.iter().position(|report| {
            report.usable_snapshots.iter().any(|snapshot| self.start_heights.contains(&snapshot.id.height))
        })
    }

    /// A service needs a snapshot at or above each block that the longest backup lacks.
    fn find_service_index(&self, needs_confirmation: bool) -> Option<usize> {
        let service_height = self.reports[0].find_service_snapshot_height().unwrap_or(0);
        let missing_height =
            self.reports[0].list_unappliable_heights().find_next_height(service_height + 1)?;
        let is_needed = |snapshot: &&UsableSnapshot| {
            snapshot.has_service_state
                && snapshot.id.height >= missing_height
                && self.start_heights.contains(&snapshot.id.height)
                && (!needs_confirmation || self.is_confirmed(snapshot))
        };
        let ranks = self.reports.iter().enumerate().flat_map(|(index, report)| {
            let snapshots = report.usable_snapshots.iter().filter(is_needed);
            snapshots.map(move |snapshot| (self.is_confirmed(snapshot), snapshot.id.height, index))
        });
        ranks.max().map(|(_, _, index)| index)
    }

    /// Returns the backup whose confirmed snapshots are newer than those of the longest. A follower or an archive may have
    /// none. Without them, no member could prune the recovered log, and each service would replay all of it.
    fn find_pruning_index(&self) -> Option<usize> {
        let rank_snapshots = |report: &BackupReport| {
            let confirmed = report.usable_snapshots.iter().filter(|snapshot| snapshot.allows_pruning);
            let heights = confirmed
                .map(|snapshot| snapshot.id.height)
                .filter(|&height| height <= report.certified_height);
            (report.find_prunable_height(), heights.max())
        };
        let ranks = self.reports.iter().map(rank_snapshots).enumerate().rev();
        ranks.max_by_key(|&(_, rank)| rank).map(|(index, _)| index).filter(|&index| index > 0)
    }
}

pub(crate) struct StateSelection<'a> {
    pub checkpoint_source: &'a Backup,
    /// Whether the selection has a verified state or a snapshot that the longest backup lacks.
    pub improves_longest: bool,
    /// Each with the backup that has it.
    snapshots: Vec<(&'a Backup, UsableSnapshot)>,
}

impl<'a> StateSelection<'a> {
    /// `sources` start with the longest backup, and `verified_backups` are those among them that are not stateless.
    /// Returns `None` if none of those reaches `head_heights`.
    pub fn select(
        sources: &[&'a Backup],
        verified_backups: &[Backup],
        log: &ProvenLog,
        head_heights: RangeInclusive<u64>,
    ) -> Result<Option<Self>, RecoveryError> {
        let start_heights = head_heights.start() - 1..=*head_heights.end();
        let reaches_head = |source: &&Backup| {
            source.report.get().is_some_and(|report| start_heights.contains(&report.certified_height))
        };
        let backups: Vec<_> = sources.iter().copied().filter(reaches_head).collect();
        let Some(&longest) = backups.first() else { return Ok(None) };
        let candidates = Candidates {
            reports: backups.iter().map(|backup| backup.verify()).collect::<Result<_, _>>()?,
            witnesses: verified_backups.iter().map(Backup::verify).collect::<Result<_, _>>()?,
            backups,
            start_heights,
        };
        let lacks_snapshot = candidates.reports[0].lacks_snapshot;
        let needs_snapshot =
            lacks_snapshot || !longest.list_unconfirmed_snapshots(verified_backups)?.is_empty();
        let confirmed_index = needs_snapshot
            .then(|| candidates.find_state_index(log, |report| candidates.has_confirmed_state(report)))
            .flatten();
        let state_index = (confirmed_index)
            .or_else(|| candidates.find_state_index(log, |report| report.is_state_replayed))
            .unwrap_or(0);
        let preferred_index = candidates.find_service_index(confirmed_index.is_some()).or(confirmed_index);
        let (covering_index, pruning_index) =
            (candidates.find_covering_index(), candidates.find_pruning_index());

        let list_snapshots = |index: usize| {
            let (backup, snapshots) =
                (candidates.backups[index], &candidates.reports[index].usable_snapshots);
            snapshots.iter().map(move |snapshot| (backup, snapshot.clone()))
        };
        let snapshots = list_snapshots(preferred_index.or(covering_index).unwrap_or(0))
            .filter(|(_, snapshot)| confirmed_index.is_none() || candidates.is_confirmed(snapshot))
            .chain(
                pruning_index
                    .into_iter()
                    .flat_map(list_snapshots)
                    .filter(|(_, snapshot)| snapshot.allows_pruning),
            )
            .filter(|(_, snapshot)| snapshot.id.height <= *head_heights.end());
        let mut snapshots = Vec::from_iter(snapshots);
        // The checkpoint may be verifiable only from a snapshot of its own backup.
        let certified_heights = snapshots.iter().filter(|(_, snapshot)| snapshot.is_certified);
        let min_height = certified_heights.map(|(_, snapshot)| snapshot.id.height + 1).max().unwrap_or(0);
        let own_snapshots = list_snapshots(state_index).filter(|(_, snapshot)| {
            snapshot.is_certified && (min_height..=*head_heights.end()).contains(&snapshot.id.height)
        });
        snapshots.extend(own_snapshots.last());
        Ok(Some(Self {
            checkpoint_source: candidates.backups[state_index],
            improves_longest: state_index != 0
                || preferred_index.or(pruning_index).is_some()
                || (lacks_snapshot && covering_index.is_some()),
            snapshots,
        }))
    }

    pub fn copy_snapshots(&self, directory: &Path) -> Result<(), RecoveryError> {
        self.snapshots.iter().try_for_each(|(backup, selected)| {
            backup.copy_usable_snapshots(directory, u64::MAX, |snapshot| snapshot.id == selected.id)
        })
    }

    /// Returns the backups whose selected checkpoint or snapshot could be false.
    pub fn list_unverified_sources(&self) -> Vec<&'a Backup> {
        let unsigned = self.snapshots.iter().filter(|(_, snapshot)| !snapshot.is_certified);
        let mut sources: Vec<_> = unsigned.map(|&(backup, _)| backup).collect();
        if sources.is_empty()
            || self.checkpoint_source.report.get().is_none_or(|report| !report.is_state_verified)
        {
            sources.push(self.checkpoint_source);
        }
        sources.dedup_by_key(|source| source.directory.clone());
        sources
    }
}
