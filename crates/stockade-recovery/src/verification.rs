//! Verifies a backup against the group's signatures.
//!
//! Invariant: a block counts as verified only if a certificate covers its summary, and the block matches that summary.
//! Unreadable data is reported as damage; false data is an error.
//! Memory: one block with its batches, the summaries between two certificates, and a [`BackupReport`].

use std::{collections::BTreeMap, ops::RangeInclusive, path::Path, sync::Arc};

use stockade_sync::MAX_HEADERS_PER_RESPONSE;
use stockade_types::{BlockProof, DeliverySummary, FinalBlock, HeightRanges, LaneId, Membership};

use crate::{
    Backup, BackupReport, RecoveryError,
    block_check::{Completeness, check_block},
    proven_log::{LogSource, ProvenLog},
    report::{ExecutedBlocks, UsableSnapshot},
    snapshots::{IntactSnapshot, copy_snapshots, verify_snapshots},
    state_check::StateCheck,
};

/// What the blocks of a backup hold. [`BackupReport`] documents the fields.
#[derive(Default)]
struct BlockFindings {
    verified_heights: HeightRanges,
    damaged_heights: HeightRanges,
    unproven_heights: HeightRanges,
    unconfirmed_heights: HeightRanges,
    uncertified_heights: HeightRanges,
    uncertified_message_count: u64,
    unsyncable_block_count: u64,
}

impl Backup {
    /// Reads the whole backup, and verifies each block, certificate, epoch and snapshot.
    pub fn verify(&self) -> Result<BackupReport, RecoveryError> {
        let report = self.report.get().cloned().map_or_else(|| self.build_report(), Ok)?;
        Ok(self.report.get_or_init(|| report).clone())
    }

    /// Returns the block at `height`, or `None` if part of it is unreadable. Advances `sequences`, which are those of the
    /// newest known lane tips. The replay checks the lane ranges only above its start.
    fn read_checked_block(
        &self,
        height: u64,
        sequences: &mut BTreeMap<LaneId, u64>,
    ) -> Result<Option<Arc<FinalBlock>>, RecoveryError> {
        let Ok(copy) = self.read_intact_parts(height) else {
            sequences.clear();
            return Ok(None);
        };
        let reader = (!self.rebuilt_blocks.contains_key(&height)).then_some(&self.reader);
        let completeness =
            check_block(reader, &copy, sequences, self.epochs.get_group_id()).or_else(|cause| {
                self.reader.check_reads()?;
                Err(self.report_invalid(height, cause))
            })?;
        sequences.extend(copy.0.header.cut.iter().map(|tip| (tip.lane, tip.sequence)));
        Ok((completeness == Completeness::Whole).then_some(copy.0))
    }

    /// Returns the unverified proof that starts with `block`. Without a certificate of its own, that takes later summaries.
    fn read_own_proof(&self, block: &FinalBlock) -> Result<BlockProof, RecoveryError> {
        Ok(match block.certificate.as_deref().cloned() {
            Some(certificate) => BlockProof { summaries: vec![block.summary], certificate },
            None => self.reader.read_block_proof(block.summary.height)?,
        })
    }

    /// Verifies `heights`, which are consecutive and end with a block that has a proof.
    fn verify_range(
        &self,
        heights: RangeInclusive<u64>,
        findings: &mut BlockFindings,
    ) -> Result<(), RecoveryError> {
        let (mut summaries, mut sequences) = (Vec::new(), BTreeMap::new());
        let mut damaged_heights = HeightRanges::default();
        for height in heights.clone() {
            let Some(block) = self.read_checked_block(height, &mut sequences)? else {
                damaged_heights.insert_range(height - std::mem::take(&mut summaries).len() as u64..=height);
                continue;
            };
            if block.summary.height != height {
                return Err(self.report_invalid(height, "the summary differs from its height"));
            }
            if block.is_unconfirmed() {
                findings.unconfirmed_heights.insert_range(height..=height);
            }
            summaries.push(block.summary);
            findings.unsyncable_block_count += u64::from(summaries.len() as u64 > MAX_HEADERS_PER_RESPONSE);
            if block.certificate.is_some() || height == *heights.end() {
                let first_height = height + 1 - summaries.len() as u64;
                let mut proof = self.read_own_proof(&block)?;
                proof.summaries.splice(..1, summaries.drain(..));
                proof.verify(&self.epochs).map_err(|error| self.report_invalid(height, error))?;
                findings.verified_heights.insert_range(first_height..=height);
            }
        }
        let unproven_heights = self.verify_damaged_blocks(&damaged_heights, *heights.end())?;
        findings.unproven_heights.extend(unproven_heights.iter_ranges());
        findings.damaged_heights.extend(damaged_heights.iter_ranges());
        Ok(())
    }

    /// Classifies `heights`, which end a held range above its last usable certificate.
    fn inspect_range_end(&self, heights: RangeInclusive<u64>, findings: &mut BlockFindings) {
        let count_messages = |height| {
            let block = self.read_block(height).ok().filter(|block| block.certificate.is_none())?;
            Some(block.messages.len() as u64)
        };
        match heights.clone().map(count_messages).sum::<Option<u64>>() {
            Some(message_count) => {
                findings.uncertified_heights.insert_range(heights);
                findings.uncertified_message_count += message_count;
            }
            None => findings.damaged_heights.insert_range(heights),
        }
    }

    fn verify_blocks(&self) -> Result<BlockFindings, RecoveryError> {
        let mut findings = BlockFindings::default();
        for heights in self.reader.get_held_ranges().iter_ranges() {
            let (first_height, last_height) = heights.clone().into_inner();
            let certified_height = match first_height < self.reader.get_first_height() {
                true => {
                    heights.rev().find(|&height| self.reader.read_block_proof(height).is_ok()).unwrap_or(0)
                }
                false => self.certified_height,
            };
            self.verify_range(first_height..=certified_height, &mut findings)?;
            self.inspect_range_end(first_height.max(certified_height + 1)..=last_height, &mut findings);
        }
        Ok(findings)
    }

    /// Verifies the readable records among `damaged_heights`, and returns the heights of those that no certificate covers.
    /// The blocks after each range, up to `last_height`, must be verified.
    fn verify_damaged_blocks(
        &self,
        damaged_heights: &HeightRanges,
        last_height: u64,
    ) -> Result<HeightRanges, RecoveryError> {
        let mut unproven_heights = HeightRanges::default();
        for heights in damaged_heights.iter_ranges() {
            let next_block = self.read_block(heights.end() + 1).ok().filter(|_| *heights.end() < last_height);
            let mut proven_child = next_block.map(|block| block.summary);
            for height in heights.rev() {
                let Ok(block) = self.read_block(height) else {
                    proven_child =
                        proven_child.and_then(|child| self.reader.read_parent_summary(&child).ok());
                    continue;
                };
                if proven_child.is_none() && block.certificate.is_none() && height < last_height {
                    unproven_heights.insert_range(height..=height);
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
        if block.certificate.is_some() || child.is_none() {
            let proof = self.read_own_proof(block).map_err(|error| error.to_string())?;
            proof.verify(&self.epochs).map_err(|error| error.to_string())?;
        }
        if block.summary.height != height
            || child.is_some_and(|child| child.previous != block.summary.compute_digest())
        {
            return Err("the summary differs from its height or from the next block's summary".into());
        }
        Ok(())
    }

    /// Checks the first message index of the head range, which no signature covers, against its first proven block.
    fn verify_first_index(&self, unproven_heights: &HeightRanges) -> Result<(), RecoveryError> {
        let (first_height, first_index) = (self.reader.get_first_height(), self.reader.get_first_index());
        let first_block = self.read_block(first_height).ok();
        let expected_index =
            (first_height == 1).then_some(0).or(first_block.map(|block| block.summary.first_index));
        if let Some(expected) = expected_index.filter(|&expected| expected != first_index) {
            let cause = format!("the log has first_index {first_index}, but its first block has {expected}");
            return Err(self.report_invalid(first_height, cause));
        }
        let proven_heights = (first_height..=self.certified_height)
            .filter(|&height| !unproven_heights.contains_height(height));
        let next_block = proven_heights.filter_map(|height| self.read_block(height).ok()).next();
        if let Some(next) =
            next_block.map(|block| block.summary).filter(|next| next.first_index < first_index)
        {
            let cause =
                format!("the log has first_index {first_index}, but this block has {}", next.first_index);
            return Err(self.report_invalid(next.height, cause));
        }
        Ok(())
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

    pub(crate) fn is_snapshot_certified(&self, snapshot: &IntactSnapshot) -> bool {
        match &self.planned_retired_heights {
            Some(heights) => {
                snapshot.is_certified(&self.epochs) && !heights.contains(&snapshot.manifest.height)
            }
            None => snapshot.is_certified(&self.merge_known_epochs()),
        }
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
            .is_some_and(|block| !block.header.states_version_2_rules())
            || snapshot.is_signed(&self.merge_known_epochs())
    }

    fn describe_snapshot(&self, snapshot: &IntactSnapshot) -> UsableSnapshot {
        let is_certified = self.is_snapshot_certified(snapshot);
        UsableSnapshot {
            id: snapshot.manifest.compute_id(),
            manifest_path: snapshot.manifest_path.clone(),
            is_certified,
            allows_pruning: is_certified
                && snapshot.read_certification().is_some_and(|certification| certification.is_confirmed()),
            has_service_state: snapshot.manifest.service_bytes.is_some(),
        }
    }

    fn build_report(&self) -> Result<BackupReport, RecoveryError> {
        let (first_height, certified_height) = (self.reader.get_first_height(), self.certified_height);
        let mut findings = self.verify_blocks()?;
        self.verify_first_index(&findings.unproven_heights)?;

        let stored_snapshots = verify_snapshots(&self.directory)?;
        let (mut snapshot_heights, mut damaged_snapshot_heights) = (Vec::new(), Vec::new());
        for (height, snapshot) in &stored_snapshots {
            match snapshot.as_ref().is_none_or(IntactSnapshot::has_damaged_certification) {
                true => damaged_snapshot_heights.push(*height),
                false => snapshot_heights.push(*height),
            }
        }
        let intact_snapshots = stored_snapshots.into_iter().filter_map(|(_, snapshot)| snapshot);
        let mut snapshots: Vec<_> =
            intact_snapshots.filter(|snapshot| self.is_snapshot_usable(snapshot, 0)).collect();
        let usable_snapshots = snapshots.iter().map(|snapshot| self.describe_snapshot(snapshot)).collect();
        let has_retired_keys = |snapshot: &&IntactSnapshot| {
            snapshot.is_signed(&self.merge_known_epochs()) && !self.is_snapshot_certified(snapshot)
        };
        let retired_key_snapshot_heights =
            snapshots.iter().filter(has_retired_keys).map(|snapshot| snapshot.manifest.height).collect();
        snapshots
            .retain(|snapshot| (first_height - 1..=certified_height).contains(&snapshot.manifest.height));

        let state = self.replay_certified_blocks()?;
        let head_damage =
            findings.damaged_heights.compute_intersection(&(first_height..=certified_height).into());
        let damaged_height = head_damage.get_last_height().unwrap_or(0);
        let mut executed_blocks = ExecutedBlocks::new();
        let (state_check, start_snapshot) =
            self.check_derived_state(&state, &snapshots, damaged_height, &mut executed_blocks)?;
        let checkpoint_height =
            self.recovered.checkpoint.as_ref().map_or(u64::MAX, |checkpoint| checkpoint.height);
        let replacement_snapshot =
            start_snapshot.filter(|snapshot| snapshot.manifest.height > checkpoint_height);
        executed_blocks.keys().for_each(|&height| findings.unconfirmed_heights.remove_range(height..=height));

        let (head, epochs) = (state.ledger.get_head(), self.merge_known_epochs());
        // One retired key is in most certificates of its epoch, and cannot forge a block. It is accepted in the head's.
        let is_head_forgeable = (self.reader.read_block_proof(head.height))
            .is_ok_and(|proof| epochs.rests_on_retired_keys(&proof.certificate));
        let anchor = (!is_head_forgeable).then_some((head.height, head.summary));
        let log = ProvenLog::new([LogSource::Backup(self)], &epochs, anchor)?;
        let Membership { epoch, members, thresholds, .. } = &**self.epochs.get_newest();
        Ok(BackupReport {
            needs_retired_keys: (*members - epochs.get_retired_members(epoch.number)).len()
                < thresholds.quorum,
            held_ranges: self.reader.get_held_ranges(),
            verified_ranges: findings.verified_heights,
            uncertified_ranges: findings.uncertified_heights,
            uncertified_message_count: findings.uncertified_message_count,
            unanchored_ranges: log.list_unanchored_heights().compute_intersection(&(1..=head.height).into()),
            first_height,
            certified_height,
            first_index: self.reader.get_first_index(),
            end_index: head.message_count,
            timestamp_ms: head.timestamp_ms,
            epoch: epoch.number,
            damaged_heights: findings.damaged_heights.iter_ranges().collect(),
            unsyncable_block_count: findings.unsyncable_block_count,
            is_start_unread: self.unread_ends.is_start_unread,
            is_end_unread: self.unread_ends.is_end_unread,
            snapshot_heights,
            damaged_snapshot_heights,
            retired_key_snapshot_heights,
            contents: self.inspect_contents()?.clone(),
            rebuilt_heights: self.rebuilt_blocks.keys().copied().collect(),
            lacks_snapshot: first_height > 1 && snapshots.is_empty(),
            is_state_verified: state_check == StateCheck::Verified,
            is_state_replayed: state_check != StateCheck::Unverified,
            unproven_heights: findings.unproven_heights,
            usable_snapshots,
            replacement_snapshot: replacement_snapshot.cloned(),
            executed_blocks,
            unconfirmed_heights: findings.unconfirmed_heights,
        })
    }
}
