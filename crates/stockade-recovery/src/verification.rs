//! Verifies a backup against the group's signatures.
//!
//! Invariant: a block counts as verified only if a certificate covers its summary, the summary covers its header and
//! message ids, and the header covers its batches. Unreadable data is reported as damage; false data is an error.
//! Memory: one block with its batches, and the height of each unconfirmed or unproven record.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::Serialize;
use stockade_sync::{MAX_HEADERS_PER_RESPONSE, SnapshotId};
use stockade_types::{Batch, BlockProof, DeliverySummary, FinalBlock, LaneId};

use crate::{
    Backup, RecoveryError,
    backup::WholeBlock,
    snapshots::{IntactSnapshot, copy_snapshots, verify_snapshots},
    state_check::{ExecutedBlocks, StateCheck},
};

/// An intact snapshot that is certified, or that an earlier release took. Those stored no signatures.
#[derive(Clone, Debug)]
pub(crate) struct UsableSnapshot {
    pub id: SnapshotId,
    pub manifest_path: PathBuf,
    pub is_certified: bool,
    /// Whether it is certified, and its holder has seen it at a quorum.
    pub allows_pruning: bool,
    pub has_service_state: bool,
}

/// What a backup holds.
#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    /// The lowest height that is not pruned.
    pub first_height: u64,
    /// The height of the newest block that has a certificate.
    pub certified_height: u64,
    /// The index of the first message that is not pruned.
    pub first_index: u64,
    /// The index after the last certified message.
    pub end_index: u64,
    /// The time of the newest certified block.
    pub timestamp_ms: u64,
    /// The newest epoch that the backup proves.
    pub epoch: u64,
    /// The blocks that are unreadable, or whose certificate is.
    pub damaged_heights: Vec<RangeInclusive<u64>>,
    /// The number of blocks that are too far below the next certificate for a replica to sync them.
    pub unsyncable_block_count: u64,
    /// Whether the source had an unreadable sector that may hold blocks below `first_height`.
    pub is_start_unread: bool,
    /// Whether the source's signing state or last records were unreadable, so that it may have later blocks or votes.
    pub is_end_unread: bool,
    /// The heights of the intact snapshots.
    pub snapshot_heights: Vec<u64>,
    /// The heights of the snapshots that do not match their manifests, or whose stored signatures are damaged.
    pub damaged_snapshot_heights: Vec<u64>,
    /// The blocks whose damaged records were rebuilt from their proposals and batches.
    pub rebuilt_heights: Vec<u64>,
    /// Whether blocks are pruned that no usable snapshot covers, so that no service can restore its state.
    pub lacks_snapshot: bool,
    /// Whether a replay from the genesis or a certified snapshot yields the checkpoint's sanctions, proposals and live messages.
    pub is_state_verified: bool,
    /// Like `is_state_verified`, but also for a snapshot without signatures, which the backup's member could have edited.
    #[serde(skip)]
    pub is_state_replayed: bool,
    /// Those of `damaged_heights` whose records are readable, but are separated from the next certificate by damage.
    #[serde(skip)]
    pub(crate) unproven_heights: Arc<BTreeSet<u64>>,
    #[serde(skip)]
    pub(crate) usable_snapshots: Vec<UsableSnapshot>,
    /// The certified snapshot that replaces the checkpoint in an import, because no verified replay starts below the checkpoint.
    #[serde(skip)]
    pub(crate) replacement_snapshot: Option<IntactSnapshot>,
    #[serde(skip)]
    pub(crate) executed_blocks: ExecutedBlocks,
    /// The intact blocks whose records are unconfirmed, and have no replacement in `executed_blocks`.
    #[serde(skip)]
    pub(crate) unconfirmed_heights: Arc<BTreeSet<u64>>,
}

impl BackupReport {
    fn has_block(&self, height: u64) -> bool {
        (self.first_height..=self.certified_height).contains(&height)
            && !self.damaged_heights.iter().any(|heights| heights.contains(&height))
    }

    /// Returns whether `other` has a confirmed record of a block that is unconfirmed in this backup.
    pub(crate) fn lacks_confirmed_record(&self, other: &Self) -> bool {
        self.unconfirmed_heights.difference(&other.unconfirmed_heights).any(|&height| other.has_block(height))
    }

    /// Returns the heights up to the certified one whose blocks are pruned or damaged.
    pub(crate) fn list_missing_heights(&self) -> impl Iterator<Item = u64> {
        let damaged_heights = self.damaged_heights.iter().cloned().flatten();
        (1..self.first_height).chain(damaged_heights.filter(|&height| height <= self.certified_height))
    }

    /// Returns the height of the newest usable snapshot of a certified block that has a service's state.
    pub(crate) fn find_service_snapshot_height(&self) -> Option<u64> {
        let snapshots = self.usable_snapshots.iter().filter(|snapshot| snapshot.has_service_state);
        snapshots.map(|snapshot| snapshot.id.height).filter(|&height| height <= self.certified_height).max()
    }

    /// Returns the height below which a replica with these snapshots may prune. That takes two of them.
    pub(crate) fn find_prunable_height(&self) -> u64 {
        let snapshots = self.usable_snapshots.iter().filter(|snapshot| snapshot.allows_pruning);
        let mut heights =
            snapshots.map(|snapshot| snapshot.id.height).filter(|&height| height <= self.certified_height);
        heights.nth_back(1).unwrap_or(0) + 1
    }

    /// Returns whether a recovery keeps `snapshot`. It keeps one without signatures only in place of a missing block that
    /// no certified snapshot covers.
    pub(crate) fn keeps_snapshot(&self, snapshot: &UsableSnapshot) -> bool {
        let certified_heights = (self.usable_snapshots.iter())
            .filter(|other| other.is_certified && other.id.height <= self.certified_height)
            .map(|other| other.id.height);
        let heights = certified_heights.max().unwrap_or(0) + 1..=snapshot.id.height;
        snapshot.is_certified
            || (self.list_missing_heights().chain(self.unconfirmed_heights.iter().copied()))
                .any(|height| heights.contains(&height))
    }

    /// Returns the number of blocks that are pruned or damaged in this backup, and intact in `other`.
    pub fn count_omitted_blocks(&self, other: &Self) -> usize {
        self.list_missing_heights().filter(|&height| other.has_block(height)).count()
    }
}

/// Returns whether `block` lists one range per tip of its cut, in which each of `intact_batches` follows its parent. A range
/// must start after its lane's entry in `previous_sequences`, if there is one.
fn has_valid_ranges(
    block: &FinalBlock,
    intact_batches: &[Arc<Batch>],
    previous_sequences: &BTreeMap<LaneId, u64>,
) -> bool {
    let mut ranges = block.batches.chunk_by(|left, right| left.lane == right.lane);
    let mut tips = block.batches.iter().enumerate();
    let is_listed = |batch: &Arc<Batch>| {
        tips.find(|(_, tip)| **tip == batch.to_tip()).is_some_and(|(index, tip)| {
            (block.batches[..index].last())
                .is_none_or(|parent| parent.lane != tip.lane || parent.digest == batch.header.parent)
        })
    };
    ranges.clone().filter_map(<[_]>::last).eq(&block.header.cut)
        && intact_batches.iter().all(is_listed)
        && ranges.all(|range| {
            previous_sequences
                .get(&range[0].lane)
                .is_none_or(|&sequence| range[0].sequence.checked_sub(1) == Some(sequence))
        })
}

impl Backup {
    /// Checks the lane ranges of the block at `height`, and advances `sequences`, which are those of the newest known tips.
    /// The replay checks only the blocks above its start.
    fn verify_ranges(
        &self,
        height: u64,
        (block, batches): &WholeBlock,
        sequences: &mut BTreeMap<LaneId, u64>,
    ) -> Result<(), RecoveryError> {
        if !block.is_unconfirmed() && !has_valid_ranges(block, batches, sequences) {
            return Err(self.report_invalid(height, "the lane ranges differ from those of the headers"));
        }
        sequences.extend(block.header.cut.iter().map(|tip| (tip.lane, tip.sequence)));
        Ok(())
    }

    /// Returns the block at `height`, or `None` if part of it is unreadable.
    fn read_checked_block(
        &self,
        height: u64,
        sequences: &mut BTreeMap<LaneId, u64>,
    ) -> Result<Option<Arc<FinalBlock>>, RecoveryError> {
        let Ok(parts) = self.read_intact_parts(height) else {
            sequences.clear();
            return Ok(None);
        };
        self.verify_ranges(height, &parts, sequences)?;
        let (block, batches) = parts;
        if batches.len() != block.batches.len() {
            return Ok(None);
        }
        block
            .verify_content(&batches, self.epochs.get_group_id())
            .map_err(|cause| self.report_invalid(height, cause))?;
        if self.rebuilt_blocks.contains_key(&height) {
            return Ok(Some(block));
        }
        let Ok(messages) = self.reader.read_messages(height, 0..usize::MAX, usize::MAX) else {
            return Ok(None);
        };
        if !messages
            .iter()
            .map(|message| message.get_expiry_ms())
            .eq(block.messages.iter().map(|entry| entry.expires_at_ms))
        {
            return Err(self.report_invalid(height, "an expiry differs from its message"));
        }
        Ok(Some(block))
    }

    /// Verifies the readable records among `damaged_heights`, and returns the heights of those that no certificate covers.
    /// The certified block after each range must be verified.
    fn verify_damaged_blocks(
        &self,
        damaged_heights: &[RangeInclusive<u64>],
    ) -> Result<BTreeSet<u64>, RecoveryError> {
        let mut unproven_heights = BTreeSet::new();
        for heights in damaged_heights {
            let heights = *heights.start()..=self.certified_height.min(*heights.end());
            let next_block =
                self.read_block(heights.end() + 1).ok().filter(|_| *heights.end() < self.certified_height);
            let mut proven_child = next_block.map(|block| block.summary);
            for height in heights.rev() {
                let Ok(block) = self.read_block(height) else {
                    proven_child =
                        proven_child.and_then(|child| self.reader.read_parent_summary(&child).ok());
                    continue;
                };
                if proven_child.is_none() && block.certificate.is_none() {
                    unproven_heights.insert(height);
                    continue;
                }
                self.verify_record(height, &block, proven_child)
                    .map_err(|cause| self.report_invalid(height, cause))?;
                proven_child = Some(block.summary);
            }
        }
        Ok(unproven_heights)
    }

    /// Checks `block` without its batches, against its own certificate and the summary of its `child`.
    fn verify_record(
        &self,
        height: u64,
        block: &FinalBlock,
        child: Option<DeliverySummary>,
    ) -> Result<(), String> {
        block.verify_summary(self.epochs.get_group_id())?;
        if let Some(certificate) = block.certificate.as_deref().cloned() {
            let proof = BlockProof { summaries: vec![block.summary], certificate };
            proof.verify(&self.epochs).map_err(|error| error.to_string())?;
        }
        if block.summary.height != height
            || child.is_some_and(|child| child.previous != block.summary.compute_digest())
        {
            return Err("the summary differs from its height or from the next block's summary".into());
        }
        Ok(())
    }

    /// Reads the whole backup, and verifies each block, certificate, epoch and snapshot.
    pub fn verify(&self) -> Result<BackupReport, RecoveryError> {
        let report = self.report.get().cloned().map_or_else(|| self.build_report(), Ok)?;
        Ok(self.report.get_or_init(|| report).clone())
    }

    /// Returns the number of intact blocks above `height`, up to the last that has a certificate. Above the certified height,
    /// they follow damage, so they are not verified and no plan keeps them.
    pub fn count_intact_blocks_above(&self, height: u64) -> usize {
        let blocks = (height + 1..=self.reader.get_stored_height())
            .rev()
            .filter_map(|height| self.read_block(height).ok());
        blocks.skip_while(|block| block.certificate.is_none()).count()
    }

    /// Copies the usable snapshots up to `max_height` that `is_selected` accepts. A replica signs every snapshot that it
    /// holds, so `f` hostile members could complete the certificate of a forged one.
    pub(crate) fn copy_usable_snapshots(
        &self,
        directory: &Path,
        max_height: u64,
        is_selected: impl Fn(&UsableSnapshot) -> bool,
    ) -> Result<(), RecoveryError> {
        let mut snapshots = self.verify()?.usable_snapshots;
        snapshots.retain(|snapshot| snapshot.id.height <= max_height && is_selected(snapshot));
        copy_snapshots(&self.directory, directory, false, |path| {
            snapshots.iter().any(|snapshot| snapshot.manifest_path == path)
        })
    }

    /// Returns whether a correct member has taken `snapshot`: it is certified, or `f + 1` of `reports` have it. Each
    /// report must be of another member's backup.
    pub(crate) fn is_snapshot_confirmed(&self, snapshot: &UsableSnapshot, reports: &[BackupReport]) -> bool {
        let has_snapshot =
            |report: &&BackupReport| report.usable_snapshots.iter().any(|other| other.id == snapshot.id);
        snapshot.is_certified
            || reports.iter().filter(has_snapshot).count() >= self.epochs.get_newest().thresholds.one_honest
    }

    /// Returns whether a recovery from this backup keeps a snapshot that neither signatures nor `backups` confirm.
    pub fn keeps_unconfirmed_snapshot(&self, backups: &[Self]) -> Result<bool, RecoveryError> {
        let (report, reports) =
            (self.verify()?, backups.iter().map(Self::verify).collect::<Result<Vec<_>, _>>()?);
        Ok((report.usable_snapshots.iter()).any(|snapshot| {
            report.keeps_snapshot(snapshot) && !self.is_snapshot_confirmed(snapshot, &reports)
        }))
    }

    pub(crate) fn is_snapshot_certified(&self, snapshot: &IntactSnapshot) -> bool {
        [&self.epochs, &self.known_epochs].into_iter().any(|epochs| snapshot.is_certified(epochs))
    }

    /// Earlier releases stored no signatures of snapshots. The certified headers show which release wrote a height.
    /// Headers below `min_height` are ignored.
    pub(crate) fn is_snapshot_usable(&self, snapshot: &IntactSnapshot, min_height: u64) -> bool {
        let height = snapshot.manifest.height.min(self.certified_height);
        let nearest_heights =
            (self.reader.get_first_height()..=height).rev().chain(height + 1..=self.certified_height);
        // A closing header has the same version in every release.
        let mut blocks = nearest_heights
            .filter(|&height| height >= min_height)
            .filter_map(|height| self.read_block(height).ok());
        blocks
            .find(|block| block.header.next_epoch.is_none())
            .is_some_and(|block| !block.header.states_current_rules())
            || self.is_snapshot_certified(snapshot)
    }

    fn build_report(&self) -> Result<BackupReport, RecoveryError> {
        let (first_height, certified_height) = (self.reader.get_first_height(), self.get_certified_height());
        let mut damaged_heights: Vec<RangeInclusive<u64>> = Vec::new();
        let mut add_damage = |heights: RangeInclusive<u64>| {
            let adjacent = damaged_heights.pop_if(|last| last.end() + 1 == *heights.start());
            damaged_heights.push(*adjacent.as_ref().unwrap_or(&heights).start()..=*heights.end());
        };
        let (mut summaries, mut damaged_height) = (Vec::new(), 0);
        let (mut unconfirmed_heights, mut first_confirmed_height) = (BTreeSet::new(), u64::MAX);
        let (mut sequences, mut unsyncable_block_count) = (BTreeMap::new(), 0);
        for height in first_height..=certified_height {
            let Some(block) = self.read_checked_block(height, &mut sequences)? else {
                add_damage(height - std::mem::take(&mut summaries).len() as u64..=height);
                damaged_height = height;
                continue;
            };
            if block.is_unconfirmed() {
                unconfirmed_heights.insert(height);
            } else {
                first_confirmed_height = first_confirmed_height.min(height);
            }
            summaries.push(block.summary);
            unsyncable_block_count += u64::from(summaries.len() as u64 > MAX_HEADERS_PER_RESPONSE);
            if let Some(certificate) = block.certificate.as_deref().cloned() {
                let proof = BlockProof { summaries: std::mem::take(&mut summaries), certificate };
                proof.verify(&self.epochs).map_err(|error| self.report_invalid(height, error))?;
            }
        }
        let first_index = self.reader.get_first_index();
        let first_block = self.read_block(first_height).ok();
        let expected_index =
            (first_height == 1).then_some(0).or(first_block.map(|block| block.summary.first_index));
        if let Some(expected) = expected_index.filter(|&expected| expected != first_index) {
            let cause = format!("the log has first_index {first_index}, but its first block has {expected}");
            return Err(self.report_invalid(first_height, cause));
        }
        if (certified_height + 1..=self.reader.get_stored_height())
            .any(|height| self.read_block(height).ok().is_none_or(|block| block.is_unconfirmed()))
        {
            add_damage(certified_height + 1..=self.reader.get_stored_height());
        }
        let unproven_heights = self.verify_damaged_blocks(&damaged_heights)?;
        let proven_heights =
            (first_height..=certified_height).filter(|height| !unproven_heights.contains(height));
        let next_block = proven_heights.filter_map(|height| self.read_block(height).ok()).next();
        if let Some(next) =
            next_block.map(|block| block.summary).filter(|next| next.first_index < first_index)
        {
            let cause =
                format!("the log has first_index {first_index}, but this block has {}", next.first_index);
            return Err(self.report_invalid(next.height, cause));
        }
        let stored_snapshots = verify_snapshots(&self.directory)?;
        let (mut snapshot_heights, mut damaged_snapshot_heights) = (Vec::new(), Vec::new());
        for (height, snapshot) in &stored_snapshots {
            match snapshot.as_ref().is_none_or(IntactSnapshot::has_damaged_standing) {
                true => damaged_snapshot_heights.push(*height),
                false => snapshot_heights.push(*height),
            }
        }
        let usable_snapshots = stored_snapshots.into_iter().filter_map(|(_, snapshot)| snapshot);
        let mut snapshots: Vec<_> =
            usable_snapshots.filter(|snapshot| self.is_snapshot_usable(snapshot, 0)).collect();
        let usable_snapshots = snapshots
            .iter()
            .map(|snapshot| UsableSnapshot {
                id: snapshot.manifest.compute_id(),
                manifest_path: snapshot.manifest_path.clone(),
                is_certified: self.is_snapshot_certified(snapshot),
                allows_pruning: self.is_snapshot_certified(snapshot)
                    && snapshot.read_standing().is_some_and(|standing| standing.is_confirmed()),
                has_service_state: snapshot.manifest.service_bytes.is_some(),
            })
            .collect();
        snapshots
            .retain(|snapshot| (first_height - 1..=certified_height).contains(&snapshot.manifest.height));
        let state = self.replay_certified_blocks()?;
        let mut executed_blocks = ExecutedBlocks::new();
        let (state_check, start_snapshot) =
            self.check_derived_state(&state, &snapshots, damaged_height, &mut executed_blocks)?;
        let checkpoint_height =
            self.recovered.checkpoint.as_ref().map_or(u64::MAX, |checkpoint| checkpoint.height);
        let replacement_snapshot =
            start_snapshot.filter(|snapshot| snapshot.manifest.height > checkpoint_height);
        // The log's prefix of unconfirmed records must have no gap.
        executed_blocks.retain(|&height, _| height > first_confirmed_height);
        unconfirmed_heights.retain(|height| !executed_blocks.contains_key(height));
        let head = state.ledger.get_head();
        Ok(BackupReport {
            first_height,
            certified_height,
            first_index,
            end_index: head.message_count,
            timestamp_ms: head.timestamp_ms,
            epoch: self.epochs.get_newest().epoch.number,
            damaged_heights,
            unsyncable_block_count,
            is_start_unread: self.unread_ends.is_start_unread,
            is_end_unread: self.unread_ends.is_end_unread,
            snapshot_heights,
            rebuilt_heights: self.rebuilt_blocks.keys().copied().collect(),
            lacks_snapshot: first_height > 1 && snapshots.is_empty(),
            is_state_verified: state_check == StateCheck::Verified,
            is_state_replayed: state_check != StateCheck::Unverified,
            unproven_heights: unproven_heights.into(),
            usable_snapshots,
            replacement_snapshot: replacement_snapshot.cloned(),
            executed_blocks,
            unconfirmed_heights: unconfirmed_heights.into(),
            damaged_snapshot_heights,
        })
    }
}
