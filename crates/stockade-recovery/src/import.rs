//! Makes a backup's certified log the log of a data directory.
//!
//! Invariant: the directory gets every intact block and snapshot up to the certified height, and nothing above it.

use stockade_storage::{LogImport, StorageConfig, StorageError, copy_log};
use stockade_types::{LogRecord, RECOVERY_VIEW};

use crate::{
    Backup, RecoveryError,
    locked_disk::{LockedDisk, list_block_records},
    snapshots::copy_snapshots,
};

/// Fills the data directory of `target`, which must hold no block, from any member's backup. Its replica then rejoins.
pub fn restore_backup(backup: &Backup, target: &StorageConfig) -> Result<(), RecoveryError> {
    import_backup(backup, target, false)
}

/// With `replaces_blocks`, a log that has blocks is moved to a subdirectory of the data directory.
pub(crate) fn import_backup(
    backup: &Backup,
    target: &StorageConfig,
    replaces_blocks: bool,
) -> Result<(), RecoveryError> {
    // The vote is what keeps the member from signing a second plan. Its state has no incarnation, so it cannot vote.
    let recovery_vote = (LockedDisk::open(target)?.storage.recovered.signing_state)
        .filter(|state| state.last_prepare.is_some_and(|block| block.view >= RECOVERY_VIEW));
    let import = LogImport::start(target)?;
    if import.stored_height > 0 && !replaces_blocks {
        let (directory, stored_height) = (target.directory.clone(), import.stored_height);
        return Err(StorageError::NotEmpty { directory, stored_height }.into());
    }
    let (reader, first_height) = (&backup.reader, backup.reader.get_first_height());
    let last_height = backup.get_certified_height().max(first_height - 1);
    if [reader.get_final_height(), reader.get_stored_height()] == [last_height; 2] {
        copy_log(&backup.directory, &import.staging)?;
    } else {
        let read_block = |height| Some(list_block_records(backup.read_intact_parts(height).ok()?).collect());
        let read_records = |height| {
            let block = (height >= first_height).then(|| read_block(height));
            let checkpoint =
                backup.recovered.checkpoint.clone().filter(|checkpoint| checkpoint.height == height);
            let checkpoint = checkpoint.map(|checkpoint| Some(vec![LogRecord::Checkpoint(checkpoint)]));
            block.into_iter().chain(checkpoint).map(move |records| (height, records))
        };
        let records = (first_height - 1..=last_height).flat_map(read_records);
        import.write_log((first_height, reader.get_first_index()), backup.epochs.get_proofs(), records)?;
        // A failed read would otherwise pass for damage.
        reader.check_reads()?;
    }
    copy_snapshots(&backup.directory, &import.staging.directory, last_height)?;
    if recovery_vote.is_some() {
        LockedDisk::open(&import.staging)?.sync_state(recovery_vote)?;
    }
    import.install_log()?;
    Ok(())
}
