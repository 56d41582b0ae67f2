//! Compares the store with a map from blocks to their first results, under crashes, damage, replays and recoveries.

mod group;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_types::{DeliverySummary, Digest, ResultChain};
use tempfile::TempDir;

use crate::{entry::SLOT_BYTES, files::FileKind, segment::FIRST_BODY_OFFSET, *};

const SEGMENT_BYTES: u64 = 12 << 10;

thread_local! {
    /// What a power loss leaves of each file.
    static DURABLE_CONTENTS: RefCell<BTreeMap<PathBuf, Vec<u8>>> = RefCell::default();
    static IS_SYNC_FAILING: Cell<bool> = Cell::default();
}

pub fn record_sync(file: &File, path: &Path) -> io::Result<()> {
    if IS_SYNC_FAILING.get() {
        return Err(io::Error::other("injected failure"));
    }
    let mut content = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut content, 0)?;
    DURABLE_CONTENTS.with_borrow_mut(|contents| contents.insert(path.to_owned(), content));
    Ok(())
}

/// A replica's log and store. The service's results depend on the block and on a `rule`.
struct Replica {
    directory: TempDir,
    /// The block at each height from 1, and its epoch.
    log: Vec<(DeliverySummary, u64)>,
    store: Arc<ResultStore>,
    recorder: ResultRecorder,
}

fn compute_result(block: &DeliverySummary, index: u64, rule: u8) -> Vec<u8> {
    let digest = Digest::of_value("test", &(block, index));
    [&[rule][..], &digest.0.repeat(usize::from(digest.0[0] % 24))].concat()
}

fn list_indexes(block: &DeliverySummary) -> std::ops::Range<u64> {
    block.first_index..block.get_end_index()
}

impl Replica {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(ResultStore::open(directory.path(), SEGMENT_BYTES).unwrap());
        Self { directory, log: Vec::new(), recorder: ResultRecorder::new(store.clone()), store }
    }

    /// Has `block_count` blocks of two messages, with durable results of rule 0.
    fn with_results(block_count: u64) -> Self {
        let mut replica = Self::new();
        for height in 1..=block_count {
            replica.extend_log(0, 2);
            replica.apply_block(height, 0);
        }
        replica.store.sync_results().unwrap();
        replica
    }

    fn reopen_store(&mut self) {
        self.store = Arc::new(ResultStore::open(self.directory.path(), SEGMENT_BYTES).unwrap());
        self.recorder = ResultRecorder::new(self.store.clone());
    }

    fn extend_log(&mut self, epoch: u64, message_count: u32) {
        let parent = self.log.last().map(|(block, _)| block);
        let block = DeliverySummary {
            previous: parent.map_or(Digest::ZERO, DeliverySummary::compute_digest),
            height: self.log.len() as u64 + 1,
            block: Digest::of_value("test", &epoch),
            timestamp_ms: 0,
            first_index: parent.map_or(0, DeliverySummary::get_end_index),
            message_count,
            root: Digest::ZERO,
        };
        self.log.push((block, epoch));
    }

    fn get_block(&self, height: u64) -> DeliverySummary {
        self.log[height as usize - 1].0
    }

    fn create_buffer(&self, block: &DeliverySummary, rule: u8) -> ResultBuffer {
        let message_ids = vec![Digest::ZERO; block.message_count as usize];
        let mut buffer = ResultBuffer::new(self.directory.path(), block.first_index, message_ids);
        list_indexes(block)
            .for_each(|index| buffer.push_result(&compute_result(block, index, rule)).unwrap());
        buffer
    }

    fn record_buffer(&mut self, height: u64, buffer: &ResultBuffer) -> io::Result<Recording> {
        let (block, epoch) = self.log[height as usize - 1];
        let read_summary = |height: u64| self.log.get(height as usize - 1).map(|(block, _)| *block);
        self.recorder.record_block((&block, epoch), buffer, read_summary)
    }

    fn apply_block(&mut self, height: u64, rule: u8) -> Recording {
        self.record_buffer(height, &self.create_buffer(&self.get_block(height), rule)).unwrap()
    }

    fn read_results(&self, height: u64) -> Vec<ResultLookup> {
        let block = self.get_block(height);
        list_indexes(&block).map(|index| self.store.read_result(&block, index).unwrap()).collect()
    }

    fn compute_results(&self, height: u64, rule: u8) -> Vec<ResultLookup> {
        let block = self.get_block(height);
        list_indexes(&block).map(|index| ResultLookup::Found(compute_result(&block, index, rule))).collect()
    }

    fn list_segment_paths(&self) -> Vec<PathBuf> {
        let directory = self.directory.path().join(RESULT_DIRECTORY);
        let first_heights = files::list_heights(&directory, FileKind::Appended).unwrap();
        first_heights
            .into_iter()
            .map(|height| files::get_path(&directory, FileKind::Appended, height))
            .collect()
    }

    /// Each sector keeps its durable content or gets its written one, and the file either length.
    fn lose_power(&mut self, random: &mut fastrand::Rng) {
        for path in self.list_segment_paths() {
            let written = fs::read(&path).unwrap();
            let durable = DURABLE_CONTENTS.with_borrow(|contents| contents.get(&path).cloned());
            let mut content = durable.unwrap_or_default();
            content.resize(if random.u8(..4) == 0 { content.len() } else { written.len() }, 0);
            for (sector, written) in content.chunks_mut(SLOT_BYTES).zip(written.chunks(SLOT_BYTES)) {
                if random.bool() {
                    let length = sector.len().min(written.len());
                    sector[..length].copy_from_slice(&written[..length]);
                }
            }
            fs::write(&path, &content).unwrap();
            DURABLE_CONTENTS.with_borrow_mut(|contents| contents.insert(path, content));
        }
        self.reopen_store();
    }
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    edit(&mut content);
    fs::write(path, content).unwrap();
}

struct Model {
    replica: Replica,
    random: fastrand::Rng,
    epoch: u64,
    applied_height: u64,
    /// The rule of each block whose results a client has seen.
    seen_rules: BTreeMap<u64, u8>,
    /// The blocks that the service has applied and the store must have after a sync.
    expected_heights: BTreeSet<u64>,
    pruned_height: u64,
}

impl Model {
    fn apply_next_block(&mut self) {
        let height = self.applied_height + 1;
        if height > self.replica.log.len() as u64 {
            self.replica.extend_log(self.epoch, self.random.u32(..5).saturating_sub(1));
        }
        let rule = u8::from(self.random.u8(..10) == 0);
        let was_stored =
            self.replica.read_results(height).first().is_some_and(|first| *first != ResultLookup::Missing);
        let has_later_results = (height + 1..=self.replica.log.len() as u64).any(|later| {
            self.replica.read_results(later).first().is_some_and(|first| *first != ResultLookup::Missing)
        });
        // The results of an abandoned history are recognized only from the recovery's epoch on.
        let is_appendable = !has_later_results && self.replica.log[height as usize - 1].1 == self.epoch;
        let recording = self.replica.apply_block(height, rule);
        if let Some(&seen_rule) = self.seen_rules.get(&height).filter(|_| height >= self.pruned_height) {
            assert_eq!(recording == Recording::Mismatch, seen_rule != rule, "height={height}");
        }
        assert!(was_stored || recording == Recording::Accepted, "height={height}");
        if recording == Recording::Accepted && (was_stored || is_appendable) {
            self.expected_heights.insert(height);
        }
        self.applied_height = height;
    }

    fn read_all_results(&mut self) {
        for height in 1..=self.replica.log.len() as u64 {
            let results = self.replica.read_results(height);
            let block = self.replica.get_block(height);
            for (index, lookup) in list_indexes(&block).zip(&results) {
                let is_retained = height >= self.pruned_height;
                match lookup {
                    ResultLookup::Found(result) => {
                        assert_eq!(*result, compute_result(&block, index, result[0]), "index={index}");
                        if results.iter().all(|lookup| matches!(lookup, ResultLookup::Found(_))) {
                            assert_eq!(*self.seen_rules.entry(height).or_insert(result[0]), result[0]);
                        }
                    }
                    ResultLookup::Unsynced => assert!(!self.seen_rules.contains_key(&height)),
                    _ => assert!(
                        !is_retained
                            || !(self.seen_rules.contains_key(&height)
                                || self.expected_heights.contains(&height)),
                        "the result at height {height} is {lookup:?}"
                    ),
                }
            }
        }
    }

    fn run_step(&mut self) {
        let log_height = self.replica.log.len() as u64;
        match self.random.u8(..100) {
            0..70 => self.apply_next_block(),
            70..78 => self.replica.store.sync_results().unwrap(),
            78..84 => self.read_all_results(),
            84..86 => self.replica.reopen_store(),
            86..90 => {
                let durable_height = self.replica.store.get_durable_height();
                self.expected_heights.retain(|&height| height <= durable_height);
                self.replica.lose_power(&mut self.random);
            }
            // The service restarts from an earlier state, or restores a snapshot.
            90..96 => {
                self.applied_height = log_height - self.random.u64(..=log_height.min(12));
                self.replica.recorder.reset_chain();
            }
            96..98 => {
                self.pruned_height = self.pruned_height.max(self.random.u64(..=log_height / 2));
                self.replica.store.prune_below(self.pruned_height).unwrap();
            }
            // A recovery abandons the newest blocks.
            _ => {
                let height = (log_height - self.random.u64(..=log_height.min(10))).max(self.pruned_height);
                self.replica.log.truncate(height as usize);
                self.seen_rules.retain(|&seen_height, _| seen_height <= height);
                self.expected_heights.retain(|&expected_height| expected_height <= height);
                self.epoch += 1;
                (0..2).for_each(|_| self.replica.extend_log(self.epoch, 0));
                self.applied_height = height + self.random.u64(..=2);
                self.replica.reopen_store();
            }
        }
    }
}

#[test]
fn seen_result_never_changes_and_is_never_lost() {
    let seed_count = std::env::var("STOCKADE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed={seed}");
        let (epoch, applied_height, seen_rules, expected_heights, pruned_height) = Default::default();
        let (replica, random) = (Replica::new(), fastrand::Rng::with_seed(seed));
        let mut model =
            Model { replica, random, epoch, applied_height, seen_rules, expected_heights, pruned_height };
        (0..300).for_each(|_| model.run_step());
        model.replica.store.sync_results().unwrap();
        model.read_all_results();
        assert!(!model.seen_rules.is_empty());
    }
}

#[test]
fn flipped_bit_costs_at_most_two_results_until_a_replay_repairs_them() {
    let mut replica = Replica::with_results(3);
    let path = replica.list_segment_paths().remove(0);
    let size_bytes = fs::metadata(&path).unwrap().len() as usize;
    for offset in (0..3 * SLOT_BYTES).chain(FIRST_BODY_OFFSET as usize..size_bytes).step_by(7) {
        let original = fs::read(&path).unwrap();
        edit_file(&path, |content| content[offset] ^= 1 << (offset % 8));
        replica.reopen_store();
        let pairs = (1..=3).flat_map(|height| {
            replica.read_results(height).into_iter().zip(replica.compute_results(height, 0))
        });
        let wrong: Vec<_> = pairs.filter(|(lookup, expected)| lookup != expected).collect();
        assert!(
            wrong.len() <= 2 && wrong.iter().all(|(lookup, _)| *lookup == ResultLookup::Damaged),
            "offset={offset}"
        );
        assert_eq!(wrong.is_empty(), offset < FIRST_BODY_OFFSET as usize, "offset={offset}");
        for height in 1..=3 {
            assert_eq!(replica.apply_block(height, 1), Recording::Mismatch, "offset={offset}");
            assert_eq!(replica.apply_block(height, 0), Recording::Accepted, "offset={offset}");
            assert_eq!(replica.read_results(height), replica.compute_results(height, 0), "offset={offset}");
        }
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn zeroed_slot_costs_only_its_block() {
    let mut replica = Replica::with_results(5);
    replica.extend_log(0, 2);
    replica.apply_block(6, 0);
    edit_file(&replica.list_segment_paths()[0], |content| content[2 * SLOT_BYTES..3 * SLOT_BYTES].fill(0));
    replica.reopen_store();
    assert_eq!(replica.apply_block(3, 1), Recording::Accepted);
    assert_eq!(replica.read_results(3), [ResultLookup::Missing, ResultLookup::Missing]);
    for height in [1, 2, 4, 5, 6] {
        assert_eq!(replica.read_results(height), replica.compute_results(height, 0), "height={height}");
    }
}

#[test]
fn withdrawn_results_are_neither_served_nor_compared_nor_replaced() {
    let mut replica = Replica::with_results(4);
    assert_eq!(replica.store.withdraw_results(3).unwrap(), 3..=4);
    replica.reopen_store();
    replica.extend_log(0, 2);
    let recordings = [2, 3, 4, 5].map(|height| replica.apply_block(height, 1));
    assert_eq!(
        recordings,
        [Recording::Mismatch, Recording::Accepted, Recording::Accepted, Recording::Accepted]
    );
    replica.store.sync_results().unwrap();
    assert_eq!(replica.read_results(4), [ResultLookup::Withdrawn, ResultLookup::Withdrawn]);
    assert_eq!(replica.read_results(2), replica.compute_results(2, 0));
    assert_eq!(replica.read_results(5), replica.compute_results(5, 1));
}

#[test]
fn chain_continues_after_a_restart_and_not_from_an_abandoned_block() {
    let mut replica = Replica::with_results(3);
    (0..3).for_each(|_| replica.extend_log(0, 0));
    let mut expected = ResultChain::default();
    for (block, _) in &replica.log {
        expected = expected.append_block(block, replica.create_buffer(block, 0).compute_root());
    }
    replica.reopen_store();
    replica.apply_block(6, 0);
    assert!(replica.recorder.get_heads() == expected.heads && expected.heads[2].is_some());

    replica.log.truncate(2);
    (0..2).for_each(|_| replica.extend_log(1, 2));
    replica.reopen_store();
    replica.apply_block(4, 0);
    assert_eq!(replica.recorder.get_heads(), [None; 3]);
}

#[test]
fn results_of_an_abandoned_epoch_with_a_reused_number_are_replaced() {
    let mut replica = Replica::with_results(2);
    for height in 3..=4 {
        replica.extend_log(1, 1);
        replica.apply_block(height, 0);
    }
    replica.log.truncate(2);
    (0..2).for_each(|_| replica.extend_log(1, 2));
    assert_eq!(replica.read_results(3), [ResultLookup::Missing, ResultLookup::Missing]);
    assert_eq!(replica.apply_block(3, 1), Recording::Accepted);
    replica.store.sync_results().unwrap();
    assert_eq!(replica.read_results(3), replica.compute_results(3, 1));
    assert_eq!(replica.read_results(2), replica.compute_results(2, 0));
}

#[test]
fn service_without_results_creates_no_file_and_cannot_omit_stored_ones() {
    let mut replica = Replica::new();
    replica.extend_log(0, 2);
    let mut buffer = ResultBuffer::new(replica.directory.path(), 0, vec![Digest::ZERO; 2]);
    for result_count in [0, 1, 3] {
        (buffer.get_result_count()..result_count).for_each(|_| buffer.push_result(b"result").unwrap());
        assert_eq!(replica.record_buffer(1, &buffer).unwrap(), Recording::NoResults);
    }
    assert_eq!(fs::read_dir(replica.directory.path()).unwrap().count(), 0);
    replica.apply_block(1, 0);
    assert_eq!(replica.record_buffer(1, &buffer).unwrap(), Recording::Mismatch);
}

#[test]
fn result_is_durable_before_the_service_is_max_unsynced_blocks_ahead() {
    let mut replica = Replica::new();
    for height in 1..=MAX_UNSYNCED_BLOCKS {
        assert_eq!(replica.store.get_durable_height(), 0);
        replica.extend_log(0, u32::from(height == 1));
        replica.apply_block(height, 0);
    }
    assert_eq!(replica.store.get_durable_height(), 1);
}

#[test]
fn nothing_becomes_readable_after_a_failed_sync() {
    let mut replica = Replica::with_results(1);
    replica.extend_log(0, 1);
    replica.apply_block(2, 0);
    for is_failing in [true, false] {
        IS_SYNC_FAILING.set(is_failing);
        assert!(replica.store.sync_results().is_err());
    }
    assert_eq!(replica.read_results(2), [ResultLookup::Unsynced]);
    assert_eq!(replica.read_results(1), replica.compute_results(1, 0));
}

#[test]
fn stored_indexes_exclude_gaps_withdrawn_blocks_and_pruned_segments() {
    let mut replica = Replica::with_results(40);
    for height in 41..=80 {
        replica.extend_log(0, if height == 50 { 0 } else { 2 });
        if height != 41 && height != 60 {
            replica.apply_block(height, 0);
        }
        if height == 70 {
            replica.store.withdraw_results(68).unwrap();
        }
        if height % 3 == 0 {
            replica.reopen_store();
        }
    }
    for pruned_height in [0, 30, 65, 80] {
        replica.store.prune_below(pruned_height).unwrap();
        replica.store.sync_results().unwrap();
        let is_found =
            |height: &u64| matches!(replica.read_results(*height).first(), Some(ResultLookup::Found(_)));
        let expected = (1..=80).filter(is_found).flat_map(|height| list_indexes(&replica.get_block(height)));
        assert_eq!(replica.store.list_stored_indexes(3).unwrap(), expected.collect(), "{pruned_height}");
    }
}

#[test]
fn unlisted_indexes_include_the_results_below_the_run_limit_and_below_a_damaged_entry() {
    let mut replica = Replica::new();
    for height in 1..=40 {
        replica.extend_log(0, 2);
        if height % 2 == 0 {
            replica.apply_block(height, 0);
        }
    }
    replica.store.sync_results().unwrap();
    let describe_indexes = |replica: &Replica, max_run_count| {
        let StoredIndexes { listed, unlisted } =
            replica.store.describe_stored_indexes(max_run_count).unwrap();
        [listed, unlisted].map(|indexes| Vec::from_iter(indexes.iter_ranges()))
    };
    assert_eq!(describe_indexes(&replica, 2), [vec![74..=75, 78..=79], vec![2..=71]]);
    assert_eq!(describe_indexes(&replica, 20)[1], []);

    let list_claimed_indexes = |replica: &Replica, max_run_count| {
        replica.store.describe_stored_indexes(max_run_count).unwrap().compute_superset()
    };
    assert_eq!(list_claimed_indexes(&replica, 2).to_string(), "2 to 71, 74 to 75, 78 to 79");

    // The search skips any other damaged entry.
    let paths = replica.list_segment_paths();
    assert!(paths.len() > 1, "the results have one segment");
    edit_file(&paths[1], |content| content[..SLOT_BYTES].fill(1));
    replica.reopen_store();
    assert!(!replica.store.list_stored_indexes(20).unwrap().contains_height(2));
    assert!(list_claimed_indexes(&replica, 20).contains_height(2));
}

#[test]
fn pruning_frees_the_counted_space() {
    let replica = Replica::with_results(100);
    let used_bytes = replica.store.get_used_bytes();
    replica.store.prune_below(90).unwrap();
    assert!(replica.store.get_used_bytes() <= 3 * SEGMENT_BYTES && used_bytes > 8 * SEGMENT_BYTES);
    assert!(replica.list_segment_paths().len() <= 3);
    assert_eq!(replica.read_results(90), replica.compute_results(90, 0));
}

#[test]
fn copy_adds_the_intact_results_below_and_above_those_of_the_target() {
    let (source, mut target) = (Replica::with_results(40), Replica::new());
    target.log = source.log.clone();
    target.apply_block(20, 1);
    source.store.withdraw_results(37).unwrap();
    let path = &source.list_segment_paths()[1];
    edit_file(path, |content| content[FIRST_BODY_OFFSET as usize] ^= 1);
    let report = copy_results(source.directory.path(), target.directory.path(), 38).unwrap();
    assert_eq!((report.copied_block_count, report.loss.result_indexes.count_heights()), (36, 2));
    let repeated = copy_results(source.directory.path(), target.directory.path(), 38).unwrap();
    assert_eq!(repeated.copied_block_count, 0);
    target.reopen_store();
    assert_eq!(target.read_results(20), target.compute_results(20, 1));
    let is_copied = |height: &u64| target.read_results(*height) == target.compute_results(*height, 0);
    assert_eq!((1..=40).filter(is_copied).count(), 34);
    assert_eq!(target.read_results(37)[0], ResultLookup::Withdrawn);
}
