//! Space limits, pruning and starting from a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use stockade_types::{
    Checkpoint, GapPins, HeightRanges, HistoryItem, LogRecord, MemberSet, PinnedWindow, ReplicaId,
};

use super::{fixture::*, history::History, run_seeds};
use crate::{
    IdLookup, ReadError, StorageConfig, StorageEvent, block_store::BlockStore, disk::Disk,
    recovery::recover_log,
};

fn wait_for_space_signal(fixture: &Fixture) -> bool {
    match fixture.events.recv_timeout(TIMEOUT).unwrap() {
        StorageEvent::SpaceLow(is_low) => is_low,
        StorageEvent::SpaceExhausted(_) => wait_for_space_signal(fixture),
        event => panic!("unexpected event {event:?}"),
    }
}

#[test]
fn reports_low_space_until_pruning_frees_it() {
    let (history, directory) = (History::generate(1, 300), create_directory());
    let defaults = create_config(directory.path(), &history);
    let config = StorageConfig { max_disk_bytes: 1600 << 10, reserve_bytes: 100 << 10, ..defaults };
    let fixture = Fixture::open(&config).unwrap();
    assert!(!fixture.reader.get_disk_usage().is_space_low);
    fixture.catch_up(&history);
    assert!(wait_for_space_signal(&fixture));
    fixture.writer.prune_below(300);
    assert!(!wait_for_space_signal(&fixture));
    assert_eq!(fixture.reader.get_first_height(), 296, "the checkpoint's replay range is kept");
}

#[test]
fn starts_and_syncs_with_less_free_space_than_the_reserve() {
    let (history, directory) = (History::generate(1, 3), create_directory());
    let config = StorageConfig { reserve_bytes: u64::MAX, ..create_config(directory.path(), &history) };
    let fixture = Fixture::open(&config).unwrap();
    assert!(wait_for_space_signal(&fixture));
    assert!(matches!(fixture.events.recv_timeout(TIMEOUT), Ok(StorageEvent::SpaceExhausted(true))));
    fixture.sync_state(Some(create_state(2))).unwrap();
}

#[test]
fn prunes_segments_but_keeps_epoch_proofs_and_unordered_batches() {
    run_seeds(4, |seed| {
        let (history, directory) = (History::generate(seed, 120), create_directory());
        let config = create_config(directory.path(), &history);
        let mut fixture = Fixture::create_filled(&config, &history);
        for first_height in [50 + seed % 20, 110] {
            let oldest_segment = list_paths(&directory.path().join("log")).remove(0);
            fixture.writer.prune_below(first_height);
            fixture.sync_state(None).unwrap();
            assert!(fixture.writer.flush_items());
            assert!(!oldest_segment.exists());
            fixture.check_all_reads(&history);
            drop(fixture);

            fixture = Fixture::open(&config).unwrap();
            let first_index = history.get_block(first_height).block.summary.first_index;
            let pruned = ReadError::Pruned { first_height, first_index };
            assert_eq!(fixture.reader.read_block(first_height - 1), Err(pruned));
            assert_eq!(fixture.reader.find_height(first_index - 1), Err(pruned));
            fixture.check_replay(&history);
            fixture.check_all_reads(&history);
            let pruned_message = history.blocks.iter().find_map(|model| model.messages.first()).unwrap();
            let absent = IdLookup::Absent { first_height, final_height: 120 };
            assert_eq!(fixture.reader.find_message(pruned_message.get_id()), absent);
            for batch in history.get_pending_batches(history.records.len(), 120) {
                assert!(fixture.recovered.batches.contains(&batch));
            }
        }
    });
}

#[test]
fn prunes_below_a_block_whose_batch_was_pending_since_height_1() {
    let (mut history, directory) = (History::generate(1, 120), create_directory());
    // The log gets a second copy when the batch is ordered, and the block refers to that one.
    let batch = history.blocks.iter().rev().find_map(|model| model.batches.last()).unwrap();
    history.records.insert(0, LogRecord::Batch(batch.clone()));
    let fixture = Fixture::create_filled(&create_config(directory.path(), &history), &history);
    // The first segment is that of the initialization.
    let segment_path = list_paths(&directory.path().join("log")).remove(1);
    fixture.writer.prune_below(100);
    fixture.sync_state(None).unwrap();
    assert!(fixture.writer.flush_items());
    assert!(!segment_path.exists(), "a superseded copy of a batch prevents pruning");
    fixture.check_all_reads(&history);
}

#[test]
fn keeps_the_only_copy_of_a_batch_that_was_pending_since_height_1() {
    let mut history = History::generate(1, 120);
    let batch = history.blocks.iter().rev().find_map(|model| model.batches.last()).unwrap().clone();
    history.records.retain(|record| !matches!(record, LogRecord::Batch(other) if *other == batch));
    history.records.insert(0, LogRecord::Batch(batch));
    for is_restarted in [false, true] {
        let directory = create_directory();
        let config = create_config(directory.path(), &history);
        let mut fixture = Fixture::create_filled(&config, &history);
        if is_restarted {
            drop(fixture);
            fixture = Fixture::open(&config).unwrap();
        }
        let segment_path = list_paths(&directory.path().join("log")).remove(1);
        fixture.writer.prune_below(100);
        fixture.sync_state(None).unwrap();
        assert!(fixture.writer.flush_items());
        assert!(segment_path.exists(), "is_restarted={is_restarted}");
        fixture.check_all_reads(&history);
    }
}

/// Installs a checkpoint at height 40 on a log of 5 blocks, and appends the blocks up to `last_height`.
fn install_checkpoint(config: &StorageConfig, history: &History, replay_from_height: u64, last_height: u64) {
    let fixture = Fixture::open(config).unwrap();
    history.records[..history.count_records_through(5)]
        .iter()
        .for_each(|record| fixture.writer.append(record.clone()));
    let checkpoint =
        Arc::new(Checkpoint { height: 40, replay_from_height, state: Bytes::from_static(b"state") });
    let first_index = history.get_block(replay_from_height).block.summary.first_index;
    fixture.writer.install_checkpoint(checkpoint, history.get_epoch_proofs(40), first_index);
    for model in (replay_from_height..=last_height).map(|height| history.get_block(height)) {
        model.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
        fixture.writer.append(LogRecord::Final(model.block.clone()));
    }
    fixture.sync_state(Some(create_state(2))).unwrap();
    assert_eq!(fixture.reader.get_first_height(), replay_from_height);
    fixture.check_all_reads(history);
}

#[test]
fn starts_from_an_installed_checkpoint_without_earlier_blocks() {
    let history = History::generate(1, 60);
    for (replay_from_height, last_height) in [(41, 40), (41, 46), (36, 40), (36, 46)] {
        let directory = create_directory();
        let config = create_config(directory.path(), &history);
        install_checkpoint(&config, &history, replay_from_height, last_height);
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.recovered.checkpoint.as_ref().unwrap().state, "state");
        assert_eq!(fixture.reader.get_final_height(), last_height);
        assert_eq!(
            fixture.reader.get_message_count(),
            history.get_block(last_height).block.summary.get_end_index()
        );
        fixture.check_replay(&history);
        fixture.catch_up(&history);
        fixture.check_all_reads(&history);
    }
}

#[test]
fn starts_below_the_gap_if_the_replay_range_of_an_installed_checkpoint_is_incomplete() {
    let (history, directory) = (History::generate(1, 60), create_directory());
    let config = create_config(directory.path(), &history);
    install_checkpoint(&config, &history, 36, 38);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_final_height(), fixture.reader.get_first_height()), (5, 1));
    assert_eq!(fixture.reader.get_held_ranges(), HeightRanges::from_iter([1..=5, 36..=38]));
    assert_eq!(fixture.recovered.signing_state, Some(create_state(2)));
    fixture.check_replay(&history);
    fixture.catch_up(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn frees_space_although_segment_bytes_exceeds_the_available_space() {
    let history = History::generate(1, 300);
    for (max_disk_bytes, reserve_bytes) in [(1600 << 10, 100 << 10), (u64::MAX, u64::MAX)] {
        let directory = create_directory();
        let defaults = create_config(directory.path(), &history);
        let config = StorageConfig { segment_bytes: 64 << 20, max_disk_bytes, reserve_bytes, ..defaults };
        let fixture = Fixture::open(&config).unwrap();
        for record in &history.records {
            fixture.writer.append(record.clone());
            if let LogRecord::Final(block) = record
                && block.header.height % 50 == 0
            {
                fixture.writer.prune_below(block.header.height - 20);
            }
        }
        wait_until("the oldest blocks are pruned", || fixture.reader.get_first_height() == 280);
    }
}

#[test]
fn holds_one_copy_of_a_checkpoint_to_store_or_recover_it() {
    let (history, directory) = (History::generate(1, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let checkpoint =
        Arc::new(Checkpoint { height: 0, replay_from_height: 1, state: vec![1; 8 << 20].into() });
    crate::initialize(&config).unwrap();
    let recover_log = || {
        let blocks = BlockStore::open(Disk::open(&config).unwrap()).unwrap();
        recover_log(&Arc::new(blocks), &config).unwrap()
    };
    let allocations = allocation_counter::measure(|| {
        let (_, _, mut appender) = recover_log();
        appender.append_record(LogRecord::Checkpoint(checkpoint.clone())).unwrap();
        appender.sync_records(None).unwrap();
        assert!(recover_log().0.checkpoint == Some(checkpoint.clone()));
    });
    assert!(allocations.bytes_max < 12 << 20, "{allocations:?}");
}

/// Without a checkpoint, nothing states the lanes and the live messages from which a replay could start.
#[test]
fn asks_for_a_new_start_once_the_replay_range_of_the_checkpoint_is_repaired_and_confirmed() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let config = create_config(directory.path(), &history);
    let (fixture, model) = (start_without_a_checkpoint(&config, &history), history.get_block(118));
    fixture.writer.store_items(vec![HistoryItem::Record(model.block.to_unconfirmed().into())]);
    assert!(fixture.writer.flush_items());
    let blocks = fixture.reader.get_blocks();
    assert!(!blocks.awaited_repairs.lock().as_mut().unwrap().is_checkpoint_usable(blocks));
    fixture.writer.store_items(vec![HistoryItem::Record(model.block.clone())]);
    assert!(matches!(fixture.events.recv_timeout(TIMEOUT), Ok(StorageEvent::CheckpointRepaired)));
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    assert!(
        fixture.reader.get_final_height() == 123
            && fixture.reader.get_blocks().awaited_repairs.lock().is_none()
    );
    fixture.check_all_reads(&history);
}

/// Returns a log that was pruned below height 112, and has run from height 0.
fn start_without_a_checkpoint(config: &StorageConfig, history: &History) -> Fixture {
    Fixture::create_filled(config, history).writer.prune_below(112);
    damage_pattern(&config.directory, &stockade_types::encode(&history.get_block(118).block.summary));
    let fixture = Fixture::open(config).unwrap();
    fixture.sync_state(Some(create_state(2))).unwrap();
    fixture
}

#[test]
fn restores_the_first_height_unless_a_replay_from_height_zero_has_reached_it() {
    for (replayed_height, first_heights) in [(1, [112, 62, 12]), (110, [112, 1, 1]), (111, [1, 1, 1])] {
        let (history, directory) = (History::generate(2, 123), create_directory());
        let config = create_config(directory.path(), &history);
        let (fixture, repaired) = (start_without_a_checkpoint(&config, &history), history.get_block(118));
        fixture.store_block(repaired.block.clone(), repaired.batches.clone());
        for model in (1..=replayed_height).map(|height| history.get_block(height)) {
            model.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
            fixture.writer.append(LogRecord::Final(model.block.clone()));
        }
        drop(fixture);
        // Each start prepends 50 blocks.
        for first_height in first_heights {
            let fixture = Fixture::open(&config).unwrap();
            assert_eq!(
                (fixture.reader.get_first_height(), fixture.reader.get_final_height()),
                (first_height, 123)
            );
            fixture.check_all_reads(&history);
            fixture.sync_state(Some(create_state(3))).unwrap();
            for model in (1..first_height).rev().take(50).map(|height| history.get_block(height)) {
                fixture.store_block(model.block.clone(), model.batches.clone());
            }
        }
    }
}

#[test]
fn reports_no_pruned_block_as_damaged_after_a_restart_during_a_replay_from_height_zero() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = start_without_a_checkpoint(&config, &history);
    let [first, repaired] = [1, 118].map(|height| history.get_block(height));
    fixture.store_block(repaired.block.clone(), repaired.batches.clone());
    first.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
    fixture.writer.append(LogRecord::Final(first.block.clone()));
    fixture.sync_state(None).unwrap();
    drop(fixture);
    let result = crate::open(&config, drop).unwrap().reader.read_block(2);
    assert!(!matches!(result, Err(ReadError::Damaged { .. })), "a pruned block reads as damaged");
}

#[test]
fn copy_of_a_log_that_started_from_height_zero_keeps_the_first_height() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let [config, copy_config] =
        ["source", "copy"].map(|name| create_config(&directory.path().join(name), &history));
    drop(start_without_a_checkpoint(&config, &history));
    crate::copy_log(&config.directory, &copy_config).unwrap();
    assert_eq!(
        crate::open_copy(&copy_config.directory, config.group_id).unwrap().reader.get_first_height(),
        112
    );
}

#[test]
fn repairs_a_log_that_started_from_height_zero_so_that_the_next_start_continues_it() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let config = create_config(directory.path(), &history);
    let (fixture, model) = (start_without_a_checkpoint(&config, &history), history.get_block(118));
    assert_eq!(fixture.list_damaged_heights(), [118]);
    fixture.store_block(model.block.clone(), model.batches.clone());
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), fixture.reader.get_final_height()), (112, 123));
    fixture.check_replay(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn keeps_the_blocks_that_a_pruned_log_has_fetched_from_height_one() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let config = create_config(directory.path(), &history);
    start_without_a_checkpoint(&config, &history).catch_up(&history);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), fixture.reader.get_final_height()), (1, 123));
    fixture.check_all_reads(&history);
}

#[test]
fn keeps_the_newest_pruned_summaries_until_space_is_low() {
    let (history, directory) = (History::generate(1, 300), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    let (_, _, mut appender) = recover_log(&blocks, &config).unwrap();
    appender.pruned_summary_count = 100;
    appender.prune_below(250, false).unwrap().delete_files(&blocks).unwrap();
    let first_height = blocks.get_extent().get_lowest_start().height;
    let list_heights = || -> HeightRanges {
        (1..=300).filter(|&height| blocks.summaries.read_unverified_summary(height).is_some()).collect()
    };
    assert_eq!((first_height, list_heights()), (250, (150..=300).into()));
    appender.prune_below(250, true).unwrap().delete_files(&blocks).unwrap();
    assert_eq!(list_heights(), (250..=300).into());
}

#[test]
fn pinned_summaries_outlast_low_space_and_a_restart_until_they_are_released() {
    let (history, directory) = (History::generate(1, 600), create_directory());
    let config = create_config(directory.path(), &history);
    let create_pins = |last_heights: &[u64]| {
        let window =
            PinnedWindow { owners: MemberSet::EMPTY.with(ReplicaId::from_index(3)), ..Default::default() };
        GapPins {
            windows: last_heights.iter().map(|&height| (height, window)).collect(),
            ..GapPins::default()
        }
    };
    let fixture = Fixture::create_filled(&config, &history);
    let summaries = fixture.reader.read_summaries(1..=256).unwrap();
    fixture.reader.store_pins(create_pins(&[256, 768]), &[]).unwrap();
    drop(fixture);
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    recover_log(&blocks, &config).unwrap().2.prune_below(550, true).unwrap().delete_files(&blocks).unwrap();
    drop(blocks);

    let reader = Fixture::open(&config).unwrap().reader;
    let list_states = |reader: &crate::Reader| {
        Vec::from_iter(reader.get_pins().windows.values().map(|window| (window.digest, window.has_summaries)))
    };
    let digest = Some(summaries[255].compute_digest());
    assert_eq!(list_states(&reader), [(digest, true), (None, false)]);
    assert_eq!(reader.read_summaries(1..=256).as_ref(), Some(&summaries));
    assert_eq!([256, 257].map(|height| reader.read_pinned_summary(height)), [Some(summaries[255]), None]);
    assert_eq!([257, 513].map(|height| reader.read_unverified_summary(height).is_some()), [false, true]);

    let file = std::fs::File::options().write(true).open(directory.path().join("pinned-summaries")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[1; 8], 124 * 100).unwrap();
    let reader = Fixture::open(&config).unwrap().reader;
    assert_eq!((list_states(&reader)[0], reader.read_pinned_summary(7)), ((digest, false), None));
    reader.store_pins(create_pins(&[256]), &summaries).unwrap();
    assert_eq!(
        (list_states(&reader), reader.read_pinned_summary(7)),
        (vec![(digest, true)], Some(summaries[6]))
    );
    assert_eq!(reader.read_unverified_summary(513), None);
}

#[test]
fn low_space_keeps_the_newest_summaries_while_an_archive_may_need_a_pin() {
    let (history, directory) = (History::generate(1, 300), create_directory());
    let config = create_config(directory.path(), &history);
    let pins =
        GapPins { current_archives: MemberSet::EMPTY.with(ReplicaId::from_index(3)), ..GapPins::default() };
    Fixture::create_filled(&config, &history).reader.store_pins(pins, &[]).unwrap();
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    recover_log(&blocks, &config).unwrap().2.prune_below(250, true).unwrap().delete_files(&blocks).unwrap();
    assert_eq!(blocks.get_extent().get_lowest_start().height, 250);
    assert!(blocks.summaries.read_unverified_summary(1).is_some());
}
