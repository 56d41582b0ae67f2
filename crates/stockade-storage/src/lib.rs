//! The log, signing state and indexes of a replica. Interface only: [`open`] and [`initialize`] return an error.
#![allow(unused)]

mod config;
mod error;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
pub use config::StorageConfig;
use error::IoContext;
pub use error::{ReadError, StorageError};
use stockade_types::*;

pub const STORAGE_FORMAT_VERSION: u16 = 1;
/// The driver stops taking in data while [`Writer::get_queued_bytes`] exceeds this value.
pub const BACK_PRESSURE_BYTES: usize = 16 << 20;

/// Passed to the callback of [`open`], on a storage thread.
#[derive(Debug)]
pub enum StorageEvent {
    Synced {
        token: u64,
    },
    /// Reported on each change; the initial value is `false`.
    SpaceLow(bool),
    /// Nothing is written or reported as synced afterwards. The process must stop.
    Failed(StorageError),
}

pub struct Storage {
    pub recovered: RecoveredState,
    pub replay: Replay,
    pub writer: Writer,
    pub reader: Reader,
}

/// Creates a voting disk.
pub fn initialize(config: &StorageConfig) -> Result<(), StorageError> {
    Err(std::io::ErrorKind::Unsupported).add_context("initialize", &config.directory)
}

pub fn open(
    config: &StorageConfig,
    on_event: impl Fn(StorageEvent) + Send + Sync + 'static,
) -> Result<Storage, StorageError> {
    Err(std::io::ErrorKind::Unsupported).add_context("open", &config.directory)
}

enum Never {}

pub struct Replay(Never);
impl Iterator for Replay {
    type Item = Arc<FinalBlock>;
    fn next(&mut self) -> Option<Self::Item> {
        match self.0 {}
    }
}

/// Dropping it syncs the queued records, stops the threads and unlocks the directory.
pub struct Writer(Never);
impl Writer {
    pub fn append(&self, record: LogRecord) {
        match self.0 {}
    }
    pub fn sync(&self, token: u64, signing_state: Option<SigningState>) {
        match self.0 {}
    }
    pub fn get_queued_bytes(&self) -> usize {
        match self.0 {}
    }
    /// Replaces a damaged block with a verified copy and all of its batches.
    pub fn repair_block(&self, block: Arc<FinalBlock>, batches: Vec<Arc<Batch>>) {
        match self.0 {}
    }
    pub fn prune_below(&self, height: u64) {
        match self.0 {}
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdLookup {
    Found {
        height: u64,
        index: u64,
    },
    /// No block in `first_height..=final_height` delivers the message.
    Absent {
        first_height: u64,
        final_height: u64,
    },
    /// Part of the history is damaged or not yet indexed. Retry later.
    Incomplete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub is_space_low: bool,
}

/// Methods named `read_*`, `find_*` and `wait_*` block; those named `get_*` do not.
#[derive(Clone)]
pub struct Reader(Arc<Never>);
impl Reader {
    pub fn get_final_height(&self) -> u64 {
        match *self.0 {}
    }
    pub fn get_certified_height(&self) -> u64 {
        match *self.0 {}
    }
    pub fn get_message_count(&self) -> u64 {
        match *self.0 {}
    }
    pub fn get_first_height(&self) -> u64 {
        match *self.0 {}
    }
    pub fn get_first_index(&self) -> u64 {
        match *self.0 {}
    }
    pub fn get_damaged_heights(&self) -> Vec<u64> {
        match *self.0 {}
    }
    pub fn get_disk_usage(&self) -> DiskUsage {
        match *self.0 {}
    }
    /// Returns whether the block at `height` became readable within `timeout`.
    pub fn wait_for_height(&self, height: u64, timeout: Duration) -> bool {
        match *self.0 {}
    }
    pub fn read_block(&self, height: u64) -> Result<Arc<FinalBlock>, ReadError> {
        match *self.0 {}
    }
    /// Returns the messages at `offsets` (clamped) in the block; stops after the one that reaches `max_bytes`.
    pub fn read_messages(
        &self,
        height: u64,
        offsets: Range<usize>,
        max_bytes: usize,
    ) -> Result<Vec<Message>, ReadError> {
        match *self.0 {}
    }
    pub fn read_block_proof(&self, height: u64) -> Result<BlockProof, ReadError> {
        match *self.0 {}
    }
    /// Returns the height of the block that delivers the message at `index`.
    pub fn find_height(&self, index: u64) -> Result<u64, ReadError> {
        match *self.0 {}
    }
    pub fn find_message(&self, message_id: Digest) -> IdLookup {
        match *self.0 {}
    }
}
impl HistoryReader for Reader {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        match *self.0 {}
    }
    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        match *self.0 {}
    }
}
