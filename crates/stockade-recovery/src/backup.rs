//! A backup: a copy of a replica's log and snapshots, and a description that is written last.
//!
//! Invariant: a backup holds neither a key nor a signing state, so nothing that starts from it can repeat a vote.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_results::{ResultLoss, copy_results};
use stockade_storage::{
    CopyReport, LogCopy, ReadError, Reader, StorageConfig, UnreadEnds, copy_log_with_bad_sectors, open_copy,
};
use stockade_types::{
    Batch, Digest, EpochChain, EpochProof, FinalBlock, HeightRanges, HistoryReader, PrepareCertificate,
    RecoveredState,
};

use crate::{
    BackupPart, BackupReport, Plan, RecoveryError,
    block_check::{WholeBlock, rank_damage},
    chain_state::ChainState,
    contents::{ContentReport, Contents},
    document::{DocumentFormat, read_document, write_document},
    error::IoContext,
    output_directory::check_output_directory,
    snapshots::{copy_snapshots, delete_snapshots_above},
};

const DESCRIPTION_FILE: &str = "backup";
/// Read if the description is damaged. Earlier releases wrote none.
const DESCRIPTION_COPY_FILE: &str = "backup.copy";
const DESCRIPTION_FORMAT: DocumentFormat = ("Stockade backup description", 4);
/// A follower starts to fetch the results of a block within 4.5 s.
const FOLLOWER_RESULT_DELAY: Duration = Duration::from_secs(6);

#[derive(BorshSerialize, BorshDeserialize)]
struct Description {
    /// They reveal missing segments.
    held_heights: HeightRanges,
    /// From the source's signing state.
    prepared: Option<Arc<PrepareCertificate>>,
    unread_ends: UnreadEnds,
    /// `None` before version 4.
    contents: Option<Contents>,
}

/// A backup that is open for reading. Opening checks its structure; [`Backup::verify`] checks its content.
pub struct Backup {
    pub(crate) directory: PathBuf,
    pub(crate) recovered: RecoveredState,
    pub(crate) reader: Reader,
    pub(crate) prepared: Option<Arc<PrepareCertificate>>,
    pub(crate) unread_ends: UnreadEnds,
    pub(crate) contents: Option<Contents>,
    /// The result of [`Self::inspect_contents`].
    pub(crate) content_report: OnceLock<ContentReport>,
    /// Of a result of [`Self::open_for_plan`]: the snapshots whose signatures the planner's group file has retired.
    pub(crate) planned_retired_heights: Option<Vec<u64>>,
    /// The epochs that the backup proves.
    pub(crate) epochs: EpochChain,
    /// Unverified, and includes the proofs above the certified height.
    pub(crate) stored_proofs: Vec<Arc<EpochProof>>,
    /// The epochs of the group file.
    pub(crate) known_epochs: EpochChain,
    /// Of a result of [`Self::copy_blocks_below`]: the epochs of its source, if they go beyond `known_epochs`.
    pub(crate) source_epochs: Option<EpochChain>,
    pub(crate) certified_height: u64,
    /// The replacements of damaged blocks, by height.
    pub(crate) rebuilt_blocks: BTreeMap<u64, WholeBlock>,
    /// Whether this is a result of [`crate::merge_backups`], which has every proven block of its sources.
    pub(crate) is_merged: bool,
    /// The result of a successful verification.
    pub(crate) report: OnceLock<BackupReport>,
}

/// Copies the data directory of `source`, whose replica may be running, to the new or empty `output_directory`.
/// [`Backup::verify`] reports what damage in the source has kept out of it.
pub fn create_backup(source: &StorageConfig, output_directory: &Path) -> Result<(), RecoveryError> {
    copy_data_directory(source, output_directory, Duration::ZERO)
}

/// Like [`create_backup`], but lets a follower fetch the results of the copied blocks first.
pub fn create_follower_backup(source: &StorageConfig, output_directory: &Path) -> Result<(), RecoveryError> {
    copy_data_directory(source, output_directory, FOLLOWER_RESULT_DELAY)
}

fn copy_data_directory(
    source: &StorageConfig,
    output_directory: &Path,
    result_delay: Duration,
) -> Result<(), RecoveryError> {
    check_output_directory(output_directory)?;
    // The snapshot that covers the pruned blocks of the copied log exists before the copy or after it.
    copy_snapshots(&source.directory, output_directory, true, |_| true)?;
    let target = StorageConfig { directory: output_directory.to_owned(), ..source.clone() };
    let CopyReport { signing_state, unread_ends } = copy_log_with_bad_sectors(&source.directory, &target)?;
    let (prepared, copied_at) = (signing_state.and_then(|state| state.prepared), Instant::now());
    copy_snapshots(&source.directory, output_directory, true, |_| true)?;
    let reader = open_copy(output_directory, source.group_id)?.reader;
    let is_certified =
        |&height: &u64| reader.read_block(height).is_ok_and(|block| block.certificate.is_some());
    let certified_height = (reader.get_first_height()..=reader.get_stored_height()).rfind(is_certified);
    let certified_height =
        certified_height.unwrap_or(reader.get_first_height() - 1).max(reader.get_certified_height());
    delete_snapshots_above(output_directory, certified_height)?;
    std::thread::sleep(result_delay.saturating_sub(copied_at.elapsed()));
    // A recovery can add the prepared blocks, so the results above the copied log are kept too.
    let results = copy_results(&source.directory, output_directory, u64::MAX)
        .add_context("copy the results in", &source.directory)?;
    write_description(output_directory, source.group_id, prepared, unread_ends, results.loss)
}

/// Completes the backup in `directory`. `source_loss` may include results that it has from another source.
pub(crate) fn write_description(
    directory: &Path,
    group_id: Digest,
    prepared: Option<Arc<PrepareCertificate>>,
    unread_ends: UnreadEnds,
    source_loss: ResultLoss,
) -> Result<(), RecoveryError> {
    let reader = open_copy(directory, group_id)?.reader;
    let contents = Some(Contents::list_directory(directory, source_loss, reader.get_message_count())?);
    let description = Description { held_heights: reader.get_held_ranges(), prepared, unread_ends, contents };
    ([DESCRIPTION_COPY_FILE, DESCRIPTION_FILE].into_iter())
        .try_for_each(|name| write_document(&directory.join(name), DESCRIPTION_FORMAT, &description))
}

/// Version 3 lacks `contents`, version 2 states one range of heights, and version 1 also lacks `unread_ends`.
fn read_earlier_description(path: &Path) -> Option<Description> {
    if let Ok((held_heights, prepared, unread_ends)) = read_document(path, (DESCRIPTION_FORMAT.0, 3)) {
        return Some(Description { held_heights, prepared, unread_ends, contents: None });
    }
    let read_version_1 = |_| {
        let (heights, prepared) = read_document(path, (DESCRIPTION_FORMAT.0, 1))?;
        Ok::<_, RecoveryError>((heights, prepared, UnreadEnds::default()))
    };
    let ((first_height, last_height), prepared, unread_ends): ((u64, u64), _, _) =
        read_document(path, (DESCRIPTION_FORMAT.0, 2)).or_else(read_version_1).ok()?;
    Some(Description {
        held_heights: (first_height..=last_height).into(),
        prepared,
        unread_ends,
        contents: None,
    })
}

fn read_description(directory: &Path) -> Result<Description, RecoveryError> {
    let read_file = |name| {
        let path = directory.join(name);
        read_document(&path, DESCRIPTION_FORMAT).or_else(|error| read_earlier_description(&path).ok_or(error))
    };
    match read_file(DESCRIPTION_FILE) {
        Err(error @ RecoveryError::MalformedDocument { .. }) => {
            read_file(DESCRIPTION_COPY_FILE).or(Err(error))
        }
        result => result,
    }
}

/// Omits a batch above the block's cut. A log would keep it as pending, and complete a later, unverified block with it.
pub(crate) fn read_intact_batches(reader: &Reader, block: &FinalBlock) -> Vec<Arc<Batch>> {
    let read_batch = |index| {
        let encoding = reader.read_batches(block.header.height, index..index + 1)?.pop()?;
        Batch::decode(block.header.group_id, encoding).ok().map(Arc::new)
    };
    let is_in_cut = |batch: &Arc<Batch>| {
        (block.header.cut.iter())
            .any(|tip| tip.lane == batch.header.lane && batch.header.sequence <= tip.sequence)
    };
    (0..block.batches.len()).filter_map(read_batch).filter(is_in_cut).collect()
}

impl Backup {
    /// Opens a backup of the group of `known_epochs`. It fails if they show that a recovery abandoned its log.
    pub fn open(directory: &Path, known_epochs: &EpochChain) -> Result<Self, RecoveryError> {
        let (backup, state_error) = Self::open_with_state_error(directory, known_epochs)?;
        state_error.map_or(Ok(backup), Err)
    }

    /// Like [`Self::open`], for the backup of `plan`. The planner's group file decides which snapshots are certified, so each
    /// member gets the same ones, whether its own file is older or already has the keys of the new epoch.
    pub fn open_for_plan(
        directory: &Path,
        known_epochs: &EpochChain,
        plan: &Plan,
    ) -> Result<Self, RecoveryError> {
        let heights = plan.contents.as_ref().map(|contents| contents.retired_key_snapshot_heights.clone());
        Ok(Self {
            planned_retired_heights: Some(heights.unwrap_or_default()),
            ..Self::open(directory, known_epochs)?
        })
    }

    /// Reads all results, and compares them and the files of the snapshots with the description.
    pub(crate) fn inspect_contents(&self) -> Result<&ContentReport, RecoveryError> {
        if let Some(report) = self.content_report.get() {
            return Ok(report);
        }
        let (described, end_index) = (self.contents.as_ref(), self.reader.get_message_count());
        let report = ContentReport::compare_directory(&self.directory, described, end_index)?;
        Ok(self.content_report.get_or_init(|| report))
    }

    /// Also returns an error beside the backup if no state of it reaches a certified block, or a recovery has abandoned its end.
    pub(crate) fn open_with_state_error(
        directory: &Path,
        known_epochs: &EpochChain,
    ) -> Result<(Self, Option<RecoveryError>), RecoveryError> {
        let Description { held_heights, prepared, unread_ends, contents } = read_description(directory)?;
        let LogCopy { recovered, reader, epoch_proofs, .. } =
            open_copy(directory, known_epochs.get_group_id())?;
        let epochs = EpochChain::from_genesis(known_epochs.get_genesis().epoch.clone())
            .map_err(stockade_types::EpochChainError::from)?;
        let mut backup = Self {
            directory: directory.to_owned(),
            certified_height: reader.get_certified_height(),
            rebuilt_blocks: BTreeMap::new(),
            is_merged: false,
            planned_retired_heights: None,
            content_report: OnceLock::new(),
            contents,
            source_epochs: None,
            stored_proofs: epoch_proofs.clone(),
            report: OnceLock::new(),
            known_epochs: known_epochs.clone(),
            recovered,
            reader,
            prepared,
            unread_ends,
            epochs,
        };
        let (first_height, next_height) =
            (backup.reader.get_first_height(), backup.reader.get_final_height() + 1);
        let is_set_back = next_height < first_height
            || backup.reader.read_block(next_height).is_ok_and(|block| block.is_unconfirmed());
        backup.check_held_heights(held_heights, is_set_back)?;
        for proof in backup.recovered.epoch_proofs.clone() {
            let height = proof.closing_header.height;
            backup.epochs.append_proof(proof).map_err(|error| backup.report_invalid(height, error))?;
        }
        if backup.reader.get_final_height() < backup.reader.get_stored_height() {
            backup.extend_past_damage(&epoch_proofs)?;
        }
        if is_set_back && backup.certified_height == 0 {
            let cause = "its log is pruned, and damage prevents a replay from each checkpoint and snapshot";
            let error = backup.report_invalid_state(first_height, cause);
            return Ok((backup, Some(error)));
        }
        match backup.check_history() {
            // The group file has the later recovery, so it decides which blocks of this backup remain valid.
            Err(error)
                if known_epochs.get_newest().last_recovery > backup.epochs.get_newest().last_recovery =>
            {
                return Ok((backup, Some(error)));
            }
            result => result?,
        }
        let height = backup.recovered.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.height);
        let error = (height > backup.certified_height)
            .then(|| RecoveryError::NoCertifiedBlock { directory: directory.to_owned(), height });
        Ok((backup, error))
    }

    /// Fails unless the log has the `described_heights`.
    fn check_held_heights(
        &mut self,
        mut described_heights: HeightRanges,
        is_set_back: bool,
    ) -> Result<(), RecoveryError> {
        let (actual_heights, stored_height) =
            (self.reader.get_held_ranges(), self.reader.get_stored_height());
        // No later record states the height of damaged last records, so the log ends below them.
        if let Some(last_height) =
            described_heights.get_last_height().filter(|&height| height > stored_height)
            && self.reader.find_record_bytes(last_height)?
        {
            self.unread_ends.is_end_unread = true;
            described_heights.remove_range(stored_height + 1..=last_height);
        }
        // Versions 1 and 2 described a pruned log without a usable checkpoint as starting at height 1.
        if actual_heights == described_heights
            || (is_set_back && described_heights == (1..=stored_height).into())
        {
            return Ok(());
        }
        let cause = format!(
            "it was created with heights {described_heights}, but has {actual_heights}; files are missing"
        );
        Err(self.report_invalid(stored_height, cause))
    }

    /// Returns the backup's epochs, followed by those of the group file that continue them.
    pub(crate) fn merge_known_epochs(&self) -> EpochChain {
        let mut epochs = self.epochs.clone();
        _ = self.known_epochs.get_proofs().iter().try_for_each(|proof| epochs.append_proof(proof.clone()));
        epochs
    }

    /// Returns the certified height and the digest of its summary, unless that height is 0.
    pub(crate) fn read_head(&self) -> Option<(u64, Digest)> {
        let summary = self.read_block(self.certified_height).ok()?.summary;
        Some((self.certified_height, summary.compute_digest()))
    }

    fn check_history(&self) -> Result<(), RecoveryError> {
        let newest_block = self.read_block(self.certified_height).ok();
        let closing_headers = self.epochs.get_proofs().iter().map(|proof| &proof.closing_header);
        closing_headers.chain(newest_block.as_ref().map(|block| &block.header)).try_for_each(|header| {
            (self.known_epochs.check_header(header))
                .map_err(|cause| RecoveryError::AbandonedBackup { directory: self.directory.clone(), cause })
        })
    }

    /// Compares the newest certified block of `shorter` that both backups can read.
    pub(crate) fn compare_logs(&self, shorter: &Self) -> Result<(), RecoveryError> {
        let first_height = self.reader.get_first_height().max(shorter.reader.get_first_height());
        let read_summaries =
            |height| Some((self.read_block(height).ok()?.summary, shorter.read_block(height).ok()?.summary));
        match (first_height..=shorter.certified_height).rev().find_map(read_summaries) {
            Some((own, other)) if own != other => {
                let (first, second) = (self.directory.clone(), shorter.directory.clone());
                Err(RecoveryError::ConflictingLogs { first, second, height: own.height })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn report_invalid(&self, height: u64, cause: impl ToString) -> RecoveryError {
        let (directory, cause) = (self.directory.clone(), cause.to_string());
        RecoveryError::InvalidBackup { directory, part: BackupPart::Block, height, cause }
    }

    pub(crate) fn report_invalid_state(&self, height: u64, cause: impl ToString) -> RecoveryError {
        let (directory, cause) = (self.directory.clone(), cause.to_string());
        RecoveryError::InvalidBackup { directory, part: BackupPart::State, height, cause }
    }

    /// Returns the path that was opened.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the epochs that the backup proves.
    pub fn get_epochs(&self) -> &EpochChain {
        &self.epochs
    }

    /// Returns the height of the newest block that has a certificate; 0 if none.
    pub fn get_certified_height(&self) -> u64 {
        self.certified_height
    }

    /// Returns whether a verification has found the block at `height` whole and proven.
    pub(crate) fn has_verified_block(&self, height: u64) -> bool {
        self.report.get().is_some_and(|report| report.verified_ranges.contains_height(height))
    }

    /// Returns the record at `height`, whether or not a certificate covers it. The result of its execution replaces a
    /// damaged record, and after a verification also an unconfirmed one.
    pub(crate) fn read_unproven_block(&self, height: u64) -> Result<Arc<FinalBlock>, ReadError> {
        let executed = || self.report.get()?.executed_blocks.get(&height);
        let replacement = self.rebuilt_blocks.get(&height).map(|(block, _)| block).or_else(executed);
        replacement.map_or_else(|| self.reader.read_block(height), |block| Ok(block.clone()))
    }

    /// Returns the result of [`Self::read_unproven_block`] with those of its batches that are intact.
    pub(crate) fn read_unproven_parts(&self, height: u64) -> Result<WholeBlock, ReadError> {
        if let Some(rebuilt) = self.rebuilt_blocks.get(&height) {
            return Ok(rebuilt.clone());
        }
        let (block, stored) = (self.read_unproven_block(height)?, self.reader.read_block(height)?);
        let mut batches = read_intact_batches(&self.reader, &stored);
        if block.batches != stored.batches {
            batches.retain(|batch| block.batches.contains(&batch.to_tip()));
        }
        Ok((block, batches))
    }

    /// After a verification, a record that no certificate covers counts as damaged.
    fn check_proof(&self, height: u64) -> Result<(), ReadError> {
        let is_unproven =
            self.report.get().is_some_and(|report| report.unproven_heights.contains_height(height));
        (!is_unproven).then_some(()).ok_or(ReadError::Damaged { height })
    }

    pub(crate) fn read_block(&self, height: u64) -> Result<Arc<FinalBlock>, ReadError> {
        self.check_proof(height).and_then(|()| self.read_unproven_block(height))
    }

    pub(crate) fn read_intact_parts(&self, height: u64) -> Result<WholeBlock, ReadError> {
        self.check_proof(height).and_then(|()| self.read_unproven_parts(height))
    }

    pub(crate) fn read_whole_block(&self, height: u64) -> Result<WholeBlock, ReadError> {
        let (block, batches) = self.read_intact_parts(height)?;
        (batches.len() == block.batches.len())
            .then_some((block, batches))
            .ok_or(ReadError::Damaged { height })
    }

    /// Returns the heights whose blocks are intact here, and that a recovery from `kept` lacks. Those above `kept_height` follow a
    /// block that no backup has. Those below it have no proof.
    pub fn list_omitted_heights(&self, kept: &Self, kept_height: u64) -> Result<HeightRanges, RecoveryError> {
        let mut heights = self.reader.get_held_ranges().compute_difference(&kept.verify()?.verified_ranges);
        heights.remove_range(kept.certified_height + 1..=kept_height);
        let is_intact = |&height: &u64| {
            rank_damage(self.read_unproven_parts(height).ok().as_ref()) == 0
                && (height > kept_height || kept.read_whole_block(height).is_err())
        };
        Ok(heights.iter_ranges().flatten().filter(is_intact).collect())
    }

    /// Returns the state that the checkpoint and the readable blocks up to `height` yield.
    pub(crate) fn replay_from_checkpoint(&self, height: u64) -> Result<ChainState, RecoveryError> {
        let first_height =
            self.recovered.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height.max(1));
        let blocks = (first_height..=height).map_while(|height| self.read_block(height).ok());
        ChainState::replay(self.epochs.get_genesis(), &self.recovered, blocks)
            .map_err(|cause| self.report_invalid_state(height, cause))
    }

    /// Returns the state after the newest certified block.
    pub(crate) fn replay_certified_blocks(&self) -> Result<ChainState, RecoveryError> {
        let (genesis, height) = (self.epochs.get_genesis(), self.get_certified_height());
        let state = self.replay_from_checkpoint(height)?;
        let expected_summary: Digest = match height {
            0 => genesis.group_id,
            _ => self
                .reader
                .read_block_proof(height)?
                .verify(&self.epochs)
                .map_err(|error| self.report_invalid(height, error))?
                .compute_digest(),
        };
        if state.ledger.get_head().summary != expected_summary {
            return Err(
                self.report_invalid_state(height, "its checkpoint is not a state of its certified log")
            );
        }
        Ok(state)
    }
}
