//! Opens directories, and compares their content with the model.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use stockade_types::*;
use tempfile::TempDir;

use super::history::History;
use crate::*;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Uses memory, because the tests model durability themselves and sync thousands of times.
pub fn create_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

pub fn create_config(directory: &Path, history: &History) -> StorageConfig {
    let (group_id, public_key) = (history.group.membership.group_id, history.group.keys[0].get_public_key());
    let defaults = StorageConfig::new(directory, group_id, public_key);
    StorageConfig { segment_bytes: 96 << 10, reserve_bytes: 0, scrub_bytes_per_s: Some(0), ..defaults }
}

/// Returns a state that identifies `record_count`. One in four is as large as that of 128 members.
pub fn create_state(record_count: usize) -> SigningState {
    let block = BlockRef { epoch: 0, view: record_count as u64, height: 1, digest: Digest::ZERO };
    let signature = (ReplicaId::from_index(0), Signature([record_count as u8; 64]));
    let signatures = vec![signature; if record_count % 4 == 1 { MAX_MEMBERS } else { 3 }];
    let prepared = Some(Arc::new(PrepareCertificate { block, signatures }));
    SigningState { view: record_count as u64, prepared, ..SigningState::default() }
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Returns the sorted paths of the files below `directory`.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_paths(&path) } else { vec![path] }).collect();
    paths.sort();
    paths
}

pub fn get_newest_segment(config: &StorageConfig) -> PathBuf {
    list_paths(&config.directory.join("log")).pop().unwrap()
}

pub fn get_written_length(content: &[u8]) -> usize {
    content.iter().rposition(|&byte| byte != 0).map_or(0, |offset| offset + 1)
}

pub fn mutate_file(path: &Path, mutate: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    mutate(&mut content);
    fs::write(path, content).unwrap();
}

/// Rewrites the newest commit as storage version 1 wrote it: with one `fdatasync` for all records from `previous_length`.
pub fn rewrite_commit_as_version_1(config: &StorageConfig, previous_length: usize) {
    let (disk, path) = (Disk::open(config).unwrap(), get_newest_segment(config));
    let base = crate::segment_name::parse_segment_names([path.file_name().unwrap().to_str().unwrap().into()])
        [0]
    .base;
    let file = disk::AttachedFile::new(fs::File::open(&path).unwrap(), path.clone()).unwrap();
    let mut commit = commit::recover_commit(&disk, &file, base).unwrap();
    mutate_file(&path, |content| {
        let read_sequence = |slot_index| {
            let sector = &content[commit::get_slot_offset(slot_index) as usize..];
            u32::from_le_bytes(sector[8..12].try_into().unwrap())
        };
        let sequence = read_sequence(0).max(read_sequence(1));
        commit.previous_length = previous_length as u64;
        commit.blank_sector_count =
            commit::count_blank_sectors(&content[previous_length..commit.synced_length as usize]);
        let slot = commit::encode_slot(&disk, base, sequence, &commit, 1).unwrap();
        content[commit::get_slot_offset(sequence) as usize..][..slot.len()].copy_from_slice(&slot);
    });
}

/// Returns the end of the records in a segment whose last sync has completed.
pub fn get_synced_length(content: &[u8]) -> usize {
    get_written_length(content) - commit::COMPLETION_MARKER.len()
}

/// Flips a bit in the last copy of `pattern` in the segments below `directory`.
pub fn damage_pattern(directory: &Path, pattern: &[u8]) {
    let (path, offset) = (list_paths(directory).into_iter().rev())
        .filter(|path| path.extension().is_some_and(|extension| extension == "segment"))
        .find_map(|path| {
            let offset =
                fs::read(&path).unwrap().windows(pattern.len()).rposition(|window| window == pattern);
            Some((path, offset?))
        })
        .expect("the pattern is stored");
    mutate_file(&path, |content| content[offset] ^= 1);
}

pub struct Fixture {
    pub recovered: RecoveredState,
    pub replayed: Vec<Arc<FinalBlock>>,
    pub writer: Writer,
    pub reader: Reader,
    pub events: mpsc::Receiver<StorageEvent>,
}

impl Fixture {
    pub fn open(config: &StorageConfig) -> Result<Self, StorageError> {
        let (sender, events) = mpsc::channel();
        let Storage { recovered, mut replay, writer, reader } =
            open(config, move |event| drop(sender.send(event)))?;
        let replayed = replay.by_ref().collect();
        replay.check_reads()?;
        Ok(Self { recovered, replayed, writer, reader, events })
    }

    /// Initializes a directory and stores the whole history, with a sync after every seventh record.
    pub fn create_filled(config: &StorageConfig, history: &History) -> Self {
        initialize(config).unwrap();
        let fixture = Self::open(config).unwrap();
        for (record_count, record) in (1..).zip(&history.records) {
            fixture.writer.append(record.clone());
            if record_count % 7 == 0 || record_count == history.records.len() {
                fixture.sync_state(Some(create_state(record_count))).unwrap();
            }
        }
        fixture
    }

    pub fn sync_state(&self, signing_state: Option<SigningState>) -> Result<(), StorageError> {
        self.writer.sync(5, signing_state);
        match self.events.recv_timeout(TIMEOUT).unwrap() {
            StorageEvent::Synced { token: 5 } => Ok(()),
            StorageEvent::Failed(error) => Err(error),
            event => panic!("unexpected event {event:?}"),
        }
    }

    /// Checks what a starting replica gets.
    pub fn check_replay(&self, history: &History) {
        let final_height = self.reader.get_final_height();
        let checkpoint = self.recovered.checkpoint.as_deref();
        assert!(checkpoint.is_none_or(|checkpoint| checkpoint.height <= final_height));
        let heights = checkpoint.map_or(1, |checkpoint| checkpoint.replay_from_height)..=final_height;
        let expected_blocks: Vec<_> = heights.map(|height| history.get_block(height).block.clone()).collect();
        assert_eq!(self.replayed, expected_blocks);
        assert_eq!(self.recovered.epoch_proofs, history.get_epoch_proofs(final_height));
    }

    /// Appends what a replica would fetch from its peers: the rest of the history, except for recovered batches.
    pub fn catch_up(&self, history: &History) {
        let final_height = self.reader.get_final_height();
        let record_count = history.count_records_through(final_height);
        let pending_batches = history.get_pending_batches(record_count, final_height);
        let records =
            pending_batches.into_iter().map(LogRecord::Batch).chain(history.records[record_count..].to_vec());
        for record in records {
            if !matches!(&record, LogRecord::Batch(batch) if self.recovered.batches.contains(batch)) {
                self.writer.append(record);
            }
        }
        assert!(self.reader.wait_for_height(history.blocks.len() as u64, TIMEOUT));
    }

    /// Reads everything. Every answer must be right; returns the number of reads that gave none.
    pub fn count_failed_reads(&self, history: &History) -> usize {
        let reader = &self.reader;
        let mut failure_count = 0;
        let mut check_result = |is_right: Option<bool>, description: &str, height: u64| {
            assert_ne!(is_right, Some(false), "wrong {description} at height {height}");
            failure_count += usize::from(is_right.is_none());
        };
        for height in reader.get_first_height()..=reader.get_final_height() {
            let model = history.get_block(height);
            check_result(reader.read_final_block(height).map(|block| block == model.block), "block", height);
            let encodings = reader.read_batches(height, 0..model.batches.len());
            let expected_encodings = model.batches.iter().map(|batch| &batch.encoding);
            check_result(
                encodings.map(|encodings| encodings.iter().eq(expected_encodings)),
                "batches",
                height,
            );
            let messages = reader.read_messages(height, 0..usize::MAX, usize::MAX).ok();
            check_result(messages.map(|messages| messages == model.messages), "messages", height);
            if height <= reader.get_certified_height() {
                let summary =
                    reader.read_block_proof(height).map(|proof| proof.verify_summary_chain().copied());
                check_result(summary.ok().map(|summary| summary == Ok(model.block.summary)), "proof", height);
            }
            for (message, index) in model.messages.iter().zip(model.block.summary.first_index..).step_by(3) {
                check_result(reader.find_height(index).ok().map(|found| found == height), "height", height);
                let lookup = Some(reader.find_message(message.get_id()))
                    .filter(|lookup| *lookup != IdLookup::Incomplete);
                check_result(
                    lookup.map(|lookup| lookup == IdLookup::Found { height, index }),
                    "lookup",
                    height,
                );
            }
        }
        failure_count
    }

    /// Waits for rebuilds of derived data, which must then answer everything.
    pub fn check_all_reads(&self, history: &History) {
        let (first_height, final_height) = (self.reader.get_first_height(), self.reader.get_final_height());
        wait_until("every read succeeds", || {
            let failure_count = self.count_failed_reads(history);
            assert_eq!(self.list_damaged_heights(), [0u64; 0]);
            failure_count == 0
                && self.reader.find_message(Digest::ZERO) == IdLookup::Absent { first_height, final_height }
        });
    }

    pub fn store_block(&self, block: Arc<FinalBlock>, batches: Vec<Arc<Batch>>) {
        self.writer.store_items(HistoryItem::list_block_items(block, batches));
    }

    pub fn list_damaged_heights(&self) -> Vec<u64> {
        self.reader.get_damaged_ranges().iter_ranges().flatten().collect()
    }

    pub fn repair_listed_blocks(&self, history: &History) {
        for height in self.list_damaged_heights() {
            let model = history.get_block(height);
            self.store_block(model.block.clone(), model.batches.clone());
        }
        assert!(self.writer.flush_items());
    }
}
