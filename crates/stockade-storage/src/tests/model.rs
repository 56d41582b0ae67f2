//! Compares a data directory with a map from heights to items, under seeded operations and faults.
//!
//! Invariant under test: an item that was readable stays readable, unless pruning below a requested height or injected
//! damage removes it. No read returns wrong data, and no negative answer crosses a gap.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::Arc,
};

use bytes::Bytes;
use fastrand::Rng;
use stockade_types::{Checkpoint, FinalBlock, HeightRanges, HistoryItem, HistoryReader, LogRecord};
use tempfile::TempDir;

use super::{crash::PowerLoss, fixture::*, history::History, remove_fault_hooks, run_seeds};
use crate::{IdLookup, ReadError, Reader, StorageConfig, record::Location};

const BLOCK_COUNT: u64 = 150;

/// What must be readable of one height.
#[derive(Clone, Debug, Default)]
struct Items {
    is_confirmed: bool,
    has_certificate: bool,
    batch_indexes: BTreeSet<usize>,
}

#[derive(Debug)]
enum Operation {
    Append { last_height: u64 },
    Restore { height: u64 },
    Store(Vec<(u64, Items)>),
    Prune { height: u64 },
}

struct Model<'a> {
    history: &'a History,
    rng: Rng,
    directory: TempDir,
    expected: BTreeMap<u64, Items>,
    /// A superset of the held heights.
    written_heights: HeightRanges,
}

impl Model<'_> {
    fn create_config(&self) -> StorageConfig {
        StorageConfig { segment_bytes: 32 << 10, ..create_config(self.directory.path(), self.history) }
    }

    fn choose_operation(&mut self, reader: &Reader) -> Operation {
        let (final_height, stored_height) = (reader.get_final_height(), reader.get_stored_height());
        match self.rng.u8(0..10) {
            0..3 => Operation::Append { last_height: BLOCK_COUNT.min(final_height + self.rng.u64(1..15)) },
            3 if final_height < BLOCK_COUNT => {
                Operation::Restore { height: BLOCK_COUNT.min(final_height + self.rng.u64(1..40)) }
            }
            4 => Operation::Prune { height: self.rng.u64(1..=final_height + 1) },
            _ if stored_height == 0 => Operation::Append { last_height: 3 },
            _ => {
                let last_height = self.rng.u64(1..=stored_height);
                let mut heights: Vec<_> = (1..=last_height).rev().take(self.rng.usize(1..20)).collect();
                if self.rng.bool() {
                    self.rng.shuffle(&mut heights);
                }
                Operation::Store(
                    heights.into_iter().map(|height| (height, self.choose_items(height))).collect(),
                )
            }
        }
    }

    fn choose_items(&mut self, height: u64) -> Items {
        let block = &self.history.get_block(height).block;
        Items {
            is_confirmed: self.rng.u8(0..4) > 0,
            has_certificate: block.certificate.is_some()
                && (block.next_epoch.is_some() || self.rng.u8(0..4) > 0),
            batch_indexes: (0..block.batches.len()).filter(|_| self.rng.u8(0..4) > 0).collect(),
        }
    }

    /// Queues the writes of `operation`, and returns the items that they store.
    fn start_operation(&self, fixture: &Fixture, operation: &Operation) -> Vec<(u64, Items)> {
        let (history, writer) = (self.history, &fixture.writer);
        match *operation {
            Operation::Append { last_height } => (fixture.reader.get_final_height() + 1..=last_height)
                .map(|height| (height, append_block(fixture, history, height)))
                .collect(),
            Operation::Restore { height } => {
                let first_index = history.get_block(height).block.summary.get_end_index();
                writer.install_checkpoint(
                    create_checkpoint(height),
                    history.get_epoch_proofs(height),
                    first_index,
                );
                Vec::new()
            }
            Operation::Store(ref blocks) => {
                let lists: Vec<_> =
                    blocks.iter().map(|(height, items)| list_items(history, *height, items)).collect();
                // The blocks arrive in parts, and interleaved.
                for index in 0..lists.iter().map(Vec::len).max().unwrap_or(0) {
                    writer.store_items(lists.iter().filter_map(|items| items.get(index).cloned()).collect());
                }
                blocks.clone()
            }
            Operation::Prune { height } => {
                writer.prune_below(height);
                Vec::new()
            }
        }
    }

    /// Runs a random operation, and returns the directory as it is afterwards, or after a power loss during it.
    fn run_operation(&mut self, fixture: Fixture) -> Fixture {
        let (operation, image) = (self.choose_operation(&fixture.reader), create_directory());
        let power_loss = (self.rng.u8(0..4) == 0)
            .then(|| PowerLoss::schedule(self.directory.path(), image.path(), &mut self.rng));
        println!("{operation:?}");
        let stored_items = self.start_operation(&fixture, &operation);
        self.written_heights.extend(stored_items.iter().map(|&(height, _)| height..=height));
        let is_stored = fixture.writer.flush_items();
        remove_fault_hooks(self.directory.path());
        let fixture = if power_loss.is_some_and(|power_loss| power_loss.lock().has_occurred()) {
            println!("power loss");
            drop(fixture);
            self.directory = image;
            Fixture::open(&self.create_config()).unwrap()
        } else {
            assert!(is_stored, "{operation:?} failed: {:?}", fixture.events.try_recv());
            for (height, items) in stored_items {
                let expected = self.expected.entry(height).or_default();
                expected.is_confirmed |= items.is_confirmed;
                expected.has_certificate |= items.has_certificate;
                expected.batch_indexes.extend(items.batch_indexes);
            }
            fixture
        };
        if let Operation::Prune { height } = operation {
            let held_ranges = fixture.reader.get_held_ranges();
            self.expected.retain(|&other, _| other >= height || held_ranges.contains_height(other));
        }
        fixture
    }

    /// Flips a bit in the record or a batch of a random height, and closes the directory.
    fn flip_bit(&mut self, fixture: Fixture) {
        let Some(&height) = self.rng.choice(self.expected.keys()) else { return };
        let blocks = fixture.reader.get_blocks();
        let batch_index =
            self.rng.choice(&self.expected[&height].batch_indexes).copied().filter(|_| self.rng.bool());
        let Location { position, length } = match batch_index {
            Some(index) => blocks.read_block(height).unwrap().batch_locations[index],
            None => blocks.read_entry(height).unwrap().location,
        };
        let segments = blocks.select_segments(position);
        let segment = segments.list_segments().into_iter().rfind(|segment| segment.base <= position).unwrap();
        let path = segments.get_path(segment);
        drop(fixture);
        println!("damage at height {height}, batch {batch_index:?}");
        let offset = (position - segment.base) as usize + self.rng.usize(0..length as usize);
        mutate_file(&path, |content| content[offset] ^= 1 << self.rng.u8(0..8));
        match batch_index {
            Some(index) => _ = self.expected.get_mut(&height).unwrap().batch_indexes.remove(&index),
            None => _ = self.expected.remove(&height),
        }
        // A merge verifies only the batches of a block that is known to be damaged.
        _ = Fixture::open(&self.create_config()).unwrap().reader.find_missing_batches(height);
    }

    /// Checks a backup, and continues on it in one of two cases.
    fn back_up(&mut self, fixture: Fixture) {
        let target = create_directory();
        let config = StorageConfig { directory: target.path().into(), ..self.create_config() };
        crate::copy_log(self.directory.path(), &config).unwrap();
        self.check_items(&crate::open_copy(target.path(), config.group_id).unwrap().reader);
        drop(fixture);
        if self.rng.bool() {
            self.directory = target;
        }
    }

    fn check_items(&self, reader: &Reader) {
        let (held_ranges, unconfirmed_ranges) = (reader.get_held_ranges(), reader.get_unconfirmed_ranges());
        assert!(held_ranges.compute_difference(&self.written_heights).is_empty(), "{held_ranges} are held");
        for (&height, items) in &self.expected {
            let model = self.history.get_block(height);
            let block =
                reader.read_block(height).unwrap_or_else(|error| panic!("block {height} is lost: {error}"));
            let comparable =
                FinalBlock { certificate: model.block.certificate.clone(), ..block.to_unconfirmed() };
            assert_eq!(comparable, model.block.to_unconfirmed());
            assert!(!items.is_confirmed || !block.is_unconfirmed(), "the confirmed record {height} is lost");
            assert!(
                !block.is_unconfirmed() || unconfirmed_ranges.contains_height(height),
                "{height} is not listed"
            );
            assert!(
                !items.has_certificate || block.certificate == model.block.certificate,
                "certificate {height} is lost"
            );
            for &index in &items.batch_indexes {
                let encodings = reader.read_batches(height, index..index + 1);
                assert!(
                    encodings == Some(vec![model.batches[index].encoding.clone()]),
                    "batch {index} of {height} is lost"
                );
            }
        }
    }

    /// Checks the answers about the final heights, held or not.
    fn check_answers(&self, reader: &Reader) {
        let (held_ranges, final_height) = (reader.get_held_ranges(), reader.get_final_height());
        let get_first_index = |height: u64| match height {
            1 => 0,
            _ => self.history.get_block(height - 1).block.summary.get_end_index(),
        };
        let first_height =
            held_ranges.find_range(final_height).map_or(final_height + 1, |range| *range.start());
        assert_eq!(
            (reader.get_first_height(), reader.get_first_index()),
            (first_height, get_first_index(first_height))
        );
        for height in 1..=final_height {
            let block = &self.history.get_block(height).block;
            let (index, message) = (block.summary.first_index, block.messages.first());
            if !held_ranges.contains_height(height) {
                let next_height = held_ranges.find_next_height(height).unwrap_or(u64::MAX).min(first_height);
                let error = ReadError::Pruned {
                    first_height: next_height,
                    first_index: get_first_index(next_height),
                };
                assert_eq!(reader.read_block(height), Err(error));
                let found = message.map(|_| reader.find_height(index));
                assert!(
                    found.is_none_or(
                        |found| found == Err(error) || matches!(found, Err(ReadError::Damaged { .. }))
                    ),
                    "{found:?}"
                );
            } else if let Some(items) = self.expected.get(&height) {
                let is_listed = reader.get_damaged_ranges().contains_height(height);
                assert_eq!(
                    is_listed,
                    !reader.find_missing_batches(height).unwrap().is_empty(),
                    "{height}: {items:?}"
                );
                if let Ok(proof) = reader.read_block_proof(height) {
                    assert_eq!(proof.verify_summary_chain(), Ok(&block.summary));
                }
                let Some(message) = message else { continue };
                assert_eq!(reader.find_height(index), Ok(height));
                wait_until("the message is indexed", || match reader.find_message(message.id) {
                    IdLookup::Incomplete => false,
                    lookup => {
                        assert_eq!(lookup, IdLookup::Found { height, index });
                        true
                    }
                });
            }
        }
    }
}

fn create_checkpoint(height: u64) -> Arc<Checkpoint> {
    Arc::new(Checkpoint { height, replay_from_height: height + 1, state: Bytes::new() })
}

fn append_block(fixture: &Fixture, history: &History, height: u64) -> Items {
    let model = history.get_block(height);
    model.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
    fixture.writer.append(LogRecord::Final(model.block.clone()));
    if height.is_multiple_of(10) {
        fixture.writer.append(LogRecord::Checkpoint(create_checkpoint(height)));
    }
    let batch_indexes = (0..model.batches.len()).collect();
    Items { is_confirmed: true, has_certificate: model.block.certificate.is_some(), batch_indexes }
}

fn list_items(history: &History, height: u64, items: &Items) -> Vec<HistoryItem> {
    let model = history.get_block(height);
    let mut record =
        if items.is_confirmed { FinalBlock::clone(&model.block) } else { model.block.to_unconfirmed() };
    record.certificate.take_if(|_| !items.has_certificate);
    let batches = items.batch_indexes.iter().rev().map(|&index| model.batches[index].clone());
    HistoryItem::list_block_items(record.into(), batches)
}

#[test]
fn keeps_every_item_until_it_is_pruned_or_damaged() {
    run_seeds(12, |seed| {
        let (history, rng) = (History::generate(seed, BLOCK_COUNT), Rng::with_seed(seed));
        let (expected, written_heights) = Default::default();
        let mut model =
            Model { history: &history, rng, directory: create_directory(), expected, written_heights };
        let mut fixture = Fixture::open(&model.create_config()).unwrap();
        for _ in 0..50 {
            fixture = model.run_operation(fixture);
            model.check_items(&fixture.reader);
            model.check_answers(&fixture.reader);
            let fault = model.rng.u8(0..12);
            println!(
                "held {}, final {}, next fault {fault}",
                fixture.reader.get_held_ranges(),
                fixture.reader.get_final_height()
            );
            match fault {
                0 => model.flip_bit(fixture),
                1 => model.back_up(fixture),
                2 => drop(fixture),
                3 => {
                    drop(fixture);
                    fs::remove_file(model.directory.path().join("heights")).unwrap();
                    fs::remove_dir_all(model.directory.path().join("ids")).unwrap();
                }
                _ => continue,
            }
            fixture = Fixture::open(&model.create_config()).unwrap();
            model.check_items(&fixture.reader);
        }
    });
}
