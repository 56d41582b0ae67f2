//! The log, signing state and indexes of a replica.
//!
//! [`initialize`] creates a voting disk. [`open`] recovers a directory and returns a [`Writer`], which has its own
//! thread, and a [`Reader`], which any thread may use. The crate's `README.md` specifies the formats and recovery rules.
//!
//! Invariants: a read returns what was appended or an error, whatever is damaged; recovery never returns a signing
//! state older than the last synced one; only pruning deletes a block, so the held heights can have gaps.
//! Memory: the write queue, the locations of unordered batches and a few MiB of caches. Nothing is memory-mapped.
//!
//! ```
//! use stockade_storage::{StorageConfig, StorageEvent};
//! use stockade_types::{Digest, SecretKey, SigningState};
//!
//! let directory = tempfile::tempdir()?;
//! let public_key = SecretKey::from_seed([1; 32]).get_public_key();
//! let config = StorageConfig::new(directory.path(), Digest::ZERO, public_key);
//! stockade_storage::initialize(&config)?;
//! let (sender, events) = std::sync::mpsc::channel();
//! let storage = stockade_storage::open(&config, move |event| drop(sender.send(event)))?;
//! storage.writer.sync(7, Some(SigningState { view: 1, ..SigningState::default() }));
//! assert!(events.iter().any(|event| matches!(event, StorageEvent::Synced { token: 7 })));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod active_segment;
mod appender;
mod block_store;
mod commit;
mod config;
mod copy;
mod deletion;
mod detached_proofs;
mod disk;
mod earlier_log;
mod error;
mod event;
mod eviction;
mod extent;
mod file_identity;
mod findings;
mod gaps;
mod height_index;
mod id_index;
mod id_run;
mod import;
mod item_merge;
mod layout;
mod maintenance;
mod manifest;
mod page_cache;
mod pending_block;
mod pinned_summaries;
mod proof_reader;
mod pruning;
mod queue;
mod reader;
mod record;
mod recovery;
mod reindex;
mod replay_start;
mod rewrites;
mod scrub;
mod segment_name;
mod segments;
mod shared;
mod space;
mod stored_block;
mod stored_epochs;
mod summary_copies;
#[cfg(test)]
mod tests;
mod writer;

use std::{io, ops::RangeInclusive, sync::Arc};

pub use config::StorageConfig;
pub use copy::{CopyReport, LogCopy, UnreadEnds, copy_log, copy_log_with_bad_sectors, open_copy};
pub use disk::{lock_directory, needs_conversion};
pub use error::{ReadError, StorageError};
pub use file_identity::FileId;
pub use id_index::IdLookup;
pub use import::{LogImport, delete_id_runs_above, finish_import, list_replaced_logs};
pub use queue::{BACK_PRESSURE_BYTES, MAX_QUEUED_BYTES};
pub use reader::Reader;
pub use recovery::Replay;
pub use space::DiskUsage;
use stockade_types::{Checkpoint, PublicKey, RecoveredState, SigningState};
pub use stored_epochs::read_epoch_proofs;
pub use writer::Writer;

use crate::{
    appender::Appender, block_store::BlockStore, disk::Disk, earlier_log::EarlierLog, manifest::Manifest,
    space::SpaceMonitor,
};
pub use event::StorageEvent;
pub use layout::STORAGE_FORMAT_VERSION;
use shared::Shared;

/// In a data directory, it shows that the replica last ran with an embedded service, which no configuration names.
pub const EMBEDDED_SERVICE_FILE: &str = "embedded-service";

/// File descriptors to reserve for an open directory: the segments of two logs, 48 runs of the id index, and 16 other
/// files. An operation that gets no descriptor waits for one.
pub const MAX_OPEN_FILES: usize = 2 * segments::MAX_OPEN_SEGMENTS + id_run::MAX_OPEN_RUNS + 1 + 16;

pub struct Storage {
    pub recovered: RecoveredState,
    /// The final blocks from `recovered.checkpoint.replay_from_height`, or else from height 1.
    pub replay: Replay,
    pub writer: Writer,
    pub reader: Reader,
}

/// Creates a voting disk, whose signing state is the default value. Fails if the directory already has a log.
pub fn initialize(config: &StorageConfig) -> Result<(), StorageError> {
    let _lock = import::lock_and_finish_import(&config.directory)?;
    let blocks = Arc::new(BlockStore::open(Disk::open(config)?)?);
    if !blocks.segments.list_segments().is_empty() {
        return Err(StorageError::AlreadyInitialized { directory: config.directory.clone() });
    }
    let signing_state = Some(SigningState::default());
    let segment_bytes = config.get_segment_bytes();
    let earlier_log = EarlierLog::new(blocks.clone(), segment_bytes);
    Appender::new(blocks, segment_bytes, Manifest::default(), signing_state, earlier_log).map(drop)
}

/// Binds a directory that belongs to one of `former_keys` to `config.public_key`, and returns whether it did. The log
/// and the signing state are unchanged.
pub fn rebind_key(config: &StorageConfig, former_keys: &[PublicKey]) -> Result<bool, StorageError> {
    let _lock = disk::lock_directory(&config.directory)?;
    match Disk::open_or_replace(config) {
        Err(StorageError::WrongKey { actual, .. }) if former_keys.contains(&actual) => {
            Disk::open(&StorageConfig { public_key: actual, ..config.clone() })?
                .write_identity(config)
                .map(|()| true)
        }
        Err(error) => Err(error),
        // An earlier call may have been killed between the rename of the identity file and its sync.
        Ok(_) => disk::sync_parent_directory(&config.directory.join(disk::IDENTITY_FILE)).map(|()| false),
    }
}

/// Makes a directory that [`RecoveredState::is_file_copy`] count as the original, and returns whether it was a copy.
pub fn adopt_directory(config: &StorageConfig) -> Result<bool, StorageError> {
    // A directory that is missing, or of another group, is refused before anything is created.
    Disk::open_read_only(&config.directory, config.group_id)?;
    let _lock = import::lock_and_finish_import(&config.directory)?;
    let blocks = Arc::new(BlockStore::open(Disk::open(config)?)?);
    let (recovered, _, mut appender) = recovery::recover_log(&blocks, config)?;
    if recovered.is_file_copy {
        appender.start_recording_file_ids();
        appender.manifest.tail.provenance.copied_progress = None;
        appender.switch_segment(0)?;
    }
    Ok(recovered.is_file_copy)
}

/// Locks and recovers a directory. A missing or empty directory is created, without a signing state.
pub fn open(
    config: &StorageConfig,
    on_event: impl Fn(StorageEvent) + Send + Sync + 'static,
) -> Result<Storage, StorageError> {
    open_with_snapshots(config, |_| Ok(None), on_event)
}

/// Like [`open`]. If no checkpoint leads to the end of the log, the replay starts from the result of
/// `read_snapshot`: the replica's state in its newest intact snapshot whose height is in the given range.
pub fn open_with_snapshots(
    config: &StorageConfig,
    read_snapshot: impl FnOnce(RangeInclusive<u64>) -> io::Result<Option<Checkpoint>>,
    on_event: impl Fn(StorageEvent) + Send + Sync + 'static,
) -> Result<Storage, StorageError> {
    let lock = import::lock_and_finish_import(&config.directory)?;
    SpaceMonitor::new(config).prepare_ballast();
    let blocks = Arc::new(BlockStore::open(Disk::open_or_replace(config)?)?);
    let (recovered, replay, mut appender) =
        recovery::recover_log_with_snapshots(&blocks, config, read_snapshot)?;
    appender.start_recording_file_ids();
    if !blocks.findings.has_file() {
        blocks.find_unconfirmed_prefix();
    }
    blocks.disk.find_bad_sector()?;
    scrub::verify_listed_blocks(
        &blocks,
        &mut blocks.findings.get_damaged_ranges(),
        scrub::START_BUDGET_BYTES,
        &|| false,
    );
    let shared = Arc::new(Shared::new(config.clone(), blocks, Box::new(on_event))?);
    shared.update_space();
    let writer = Writer::start(shared.clone(), appender, lock)?;
    Ok(Storage { recovered, replay, writer, reader: Reader::new(shared) })
}
