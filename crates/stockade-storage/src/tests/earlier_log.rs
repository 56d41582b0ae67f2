//! Blocks that are stored below a restored snapshot.

use std::{fs, sync::Arc};

use bytes::Bytes;
use fastrand::Rng;
use stockade_types::{Checkpoint, Digest, LogRecord};

use super::{crash::PowerLoss, fixture::*, history::History, remove_fault_hooks, run_seeds};
use crate::{IdLookup, ReadError, StorageConfig, StorageError};

const SNAPSHOT_HEIGHT: u64 = 80;

pub fn restore_snapshot(config: &StorageConfig, history: &History, height: u64) -> Fixture {
    let fixture = Fixture::open(config).unwrap();
    let checkpoint = Arc::new(Checkpoint { height, replay_from_height: height + 1, state: Bytes::new() });
    let first_index = history.get_block(height).block.summary.get_end_index();
    fixture.writer.install_checkpoint(checkpoint, history.get_epoch_proofs(height), first_index);
    fixture.sync_state(Some(create_state(2))).unwrap();
    fixture
}

/// Prepends the blocks from the first height down to `lowest_height`, and waits until they are readable.
pub fn prepend_blocks(fixture: &Fixture, history: &History, lowest_height: u64) -> Result<(), StorageError> {
    for model in
        (lowest_height..fixture.reader.get_first_height()).rev().map(|height| history.get_block(height))
    {
        fixture.store_block(model.block.clone(), model.batches.clone());
    }
    // The writer publishes after the commands that it took together, so the second sync follows that.
    fixture.sync_state(None).and_then(|()| fixture.sync_state(None))?;
    assert_eq!(fixture.reader.get_first_height(), lowest_height);
    assert_eq!(fixture.reader.get_first_index(), history.get_block(lowest_height).block.summary.first_index);
    Ok(())
}

#[test]
fn serves_prepended_blocks_beside_appends_and_after_restarts() {
    let (history, directory) = (History::generate(3, 120), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = restore_snapshot(&config, &history, SNAPSHOT_HEIGHT);
    for model in [SNAPSHOT_HEIGHT - 1, SNAPSHOT_HEIGHT + 1].map(|height| history.get_block(height)) {
        fixture.store_block(model.block.clone(), model.batches.clone());
    }
    prepend_blocks(&fixture, &history, 70).unwrap();
    fixture.check_all_reads(&history);
    drop(fixture);

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), fixture.reader.get_final_height()), (70, SNAPSHOT_HEIGHT));
    fixture.check_replay(&history);
    for (earlier, later) in history.blocks[..69].iter().rev().zip(&history.blocks[SNAPSHOT_HEIGHT as usize..])
    {
        later.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
        fixture.store_block(earlier.block.clone(), earlier.batches.clone());
        fixture.writer.append(LogRecord::Final(later.block.clone()));
    }
    prepend_blocks(&fixture, &history, 1).unwrap();
    fixture.check_all_reads(&history);
    drop(fixture);

    fs::remove_file(directory.path().join("heights")).unwrap();
    fs::remove_dir_all(directory.path().join("ids")).unwrap();
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), fixture.reader.get_final_height()), (1, 120));
    assert_eq!(fixture.recovered.signing_state, Some(create_state(2)));
    assert!(fixture.recovered.batches.is_empty());
    fixture.check_replay(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn prunes_prepended_blocks_without_the_main_log() {
    let (history, directory) = (History::generate(3, 200), create_directory());
    let config = StorageConfig { segment_bytes: 32 << 10, ..create_config(directory.path(), &history) };
    let fixture = restore_snapshot(&config, &history, SNAPSHOT_HEIGHT);
    prepend_blocks(&fixture, &history, 1).unwrap();
    let count_segments = || list_paths(&directory.path().join("earlier-log")).len();
    let segment_count = count_segments();
    fixture.writer.prune_below(60);
    fixture.sync_state(None).unwrap();
    assert!(fixture.writer.flush_items());
    let first_height = fixture.reader.get_first_height();
    assert!(
        (30..=60).contains(&first_height) && count_segments() < segment_count,
        "first_height {first_height}"
    );
    assert!(matches!(fixture.reader.read_block(first_height - 1), Err(ReadError::Pruned { .. })));
    fixture.check_all_reads(&history);
    drop(fixture);

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.get_first_height(), first_height);
    prepend_blocks(&fixture, &history, 20).unwrap();
    fixture.check_all_reads(&history);
    drop(fixture);

    let fixture = restore_snapshot(&config, &history, 100);
    assert_eq!(
        (fixture.reader.get_first_height(), fixture.reader.get_held_ranges()),
        (101, (20..=80).into())
    );
    fixture.writer.prune_below(101);
    fixture.sync_state(None).unwrap();
    assert!(fixture.writer.flush_items());
    assert_eq!((fixture.reader.get_lowest_height(), count_segments()), (101, 0));
    prepend_blocks(&fixture, &history, 90).unwrap();
    fixture.catch_up(&history);
    fixture.writer.prune_below(180);
    fixture.sync_state(None).unwrap();
    assert!(fixture.writer.flush_items());
    assert_eq!((fixture.reader.get_first_height(), count_segments()), (180, 0));
    fixture.check_all_reads(&history);
}

#[test]
fn entry_of_a_pruned_block_is_no_damage_in_a_new_earlier_log() {
    let (history, directory) = (History::generate(3, 100), create_directory());
    let config = StorageConfig { segment_bytes: 16 << 20, ..create_config(directory.path(), &history) };
    prepend_blocks(&restore_snapshot(&config, &history, SNAPSHOT_HEIGHT), &history, 70).unwrap();
    let (fixture, index_path) = (restore_snapshot(&config, &history, 100), directory.path().join("heights"));
    let entries = fs::read(&index_path).unwrap();
    fixture.writer.prune_below(101);
    fixture.sync_state(None).unwrap();
    assert!(fixture.writer.flush_items());
    drop(fixture);
    // Pruning does not sync the hole in the index, so a power loss restores the entries.
    fs::write(&index_path, entries).unwrap();
    prepend_blocks(&Fixture::open(&config).unwrap(), &history, SNAPSHOT_HEIGHT + 1).unwrap();
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(
        (fixture.list_damaged_heights(), fixture.reader.get_held_ranges()),
        (Vec::new(), (81..=100).into())
    );
}

#[test]
fn repairs_a_damaged_prepended_block() {
    let (history, directory) = (History::generate(3, SNAPSHOT_HEIGHT), create_directory());
    let config = create_config(directory.path(), &history);
    prepend_blocks(&restore_snapshot(&config, &history, SNAPSHOT_HEIGHT), &history, 60).unwrap();
    let model = history.blocks[59..].iter().find(|model| !model.batches.is_empty()).unwrap();
    damage_pattern(&directory.path().join("earlier-log"), &model.batches[0].signature.0);
    let fixture = Fixture::open(&config).unwrap();
    assert!(fixture.count_failed_reads(&history) > 0);
    assert_eq!(fixture.list_damaged_heights(), [model.block.header.height]);
    fixture.repair_listed_blocks(&history);
    fixture.check_all_reads(&history);
    drop(fixture);
    Fixture::open(&config).unwrap().check_all_reads(&history);
}

#[test]
fn keeps_every_readable_prepended_block_across_power_losses() {
    run_seeds(8, |seed| {
        let (history, mut rng) = (History::generate(seed, SNAPSHOT_HEIGHT), Rng::with_seed(seed));
        let mut directory = create_directory();
        drop(restore_snapshot(&create_config(directory.path(), &history), &history, SNAPSHOT_HEIGHT));
        let mut readable_height = SNAPSHOT_HEIGHT + 1;
        while readable_height > 1 {
            let image_directory = create_directory();
            let power_loss = PowerLoss::schedule(directory.path(), image_directory.path(), &mut rng);
            let result = Fixture::open(&create_config(directory.path(), &history)).and_then(|fixture| {
                assert!(fixture.reader.get_first_height() <= readable_height);
                readable_height = fixture.reader.get_first_height();
                fixture.count_failed_reads(&history);
                assert_eq!(fixture.list_damaged_heights(), [0u64; 0]);
                while readable_height > 1 {
                    let lowest_height = readable_height.saturating_sub(rng.u64(1..8)).max(1);
                    prepend_blocks(&fixture, &history, lowest_height)?;
                    readable_height = lowest_height;
                }
                Ok(())
            });
            remove_fault_hooks(directory.path());
            if power_loss.lock().has_occurred() { directory = image_directory } else { result.unwrap() }
        }
        let fixture = Fixture::open(&create_config(directory.path(), &history)).unwrap();
        assert_eq!(fixture.reader.get_first_height(), 1);
        fixture.check_all_reads(&history);
    });
}

#[test]
fn keeps_records_unconfirmed_across_restarts_and_repairs_until_they_are_replaced() {
    let (history, directory) = (History::generate(3, 120), create_directory());
    let config = create_config(directory.path(), &history);
    let mut fixture = restore_snapshot(&config, &history, SNAPSHOT_HEIGHT);
    prepend_blocks(&fixture, &history, 70).unwrap();
    for (heights, is_unconfirmed, first_height, unconfirmed_count) in
        [(20..70, true, 20, 50), (45..70, false, 20, 25), (10..45, false, 10, 0)]
    {
        for model in heights.rev().map(|height| history.get_block(height)) {
            let block =
                if is_unconfirmed { model.block.to_unconfirmed().into() } else { model.block.clone() };
            fixture.store_block(block, model.batches.clone());
        }
        let first = history.get_block(first_height);
        assert!(fixture.writer.flush_items());
        let get_state =
            |fixture: &Fixture| (fixture.reader.get_first_height(), fixture.reader.get_unconfirmed_ranges());
        let expected = (first_height, (first_height..first_height + unconfirmed_count).collect());
        assert_eq!(get_state(&fixture), expected);
        fixture.store_block(first.block.to_unconfirmed().into(), first.batches.clone());
        drop(fixture);
        fixture = Fixture::open(&config).unwrap();
        assert_eq!(get_state(&fixture), expected);
    }
    fixture.check_all_reads(&history);
}

#[test]
fn replays_no_unconfirmed_record() {
    let (history, directory) = (History::generate(3, 6), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::open(&config).unwrap();
    for model in &history.blocks {
        let is_unconfirmed = model.block.header.height <= 4;
        let block = if is_unconfirmed { model.block.to_unconfirmed().into() } else { model.block.clone() };
        fixture.writer.append(LogRecord::Final(block));
    }
    drop(fixture);
    let snapshot = Checkpoint { height: 4, replay_from_height: 5, state: Bytes::new() };
    for (snapshot, expected) in [(None, vec![]), (Some(snapshot), vec![5, 6])] {
        let storage = crate::open_with_snapshots(&config, |_| Ok(snapshot), drop).unwrap();
        assert_eq!(storage.replay.map(|block| block.header.height).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn calls_a_recent_message_absent_although_an_earlier_block_is_not_indexed() {
    let (history, directory) = (History::generate(3, 120), create_directory());
    let config = create_config(directory.path(), &history);
    prepend_blocks(&restore_snapshot(&config, &history, SNAPSHOT_HEIGHT), &history, 1).unwrap();
    damage_pattern(directory.path(), &stockade_types::encode(&history.get_block(60).block.summary));
    fs::remove_dir_all(directory.path().join("ids")).unwrap();
    let fixture = Fixture::open(&config).unwrap();
    let find_message = |min_height| {
        fixture.reader.find_recent_message(Digest::ZERO, &|height| height <= min_height, &|_| false)
    };
    let absent = IdLookup::Absent { first_height: 1, final_height: SNAPSHOT_HEIGHT };
    wait_until("the later blocks are indexed", || find_message(61) == absent);
    assert_eq!(find_message(60), IdLookup::Incomplete);
    let find_expired_message = |expired_height| {
        fixture.reader.find_recent_message(Digest::ZERO, &|_| false, &|height| height >= expired_height)
    };
    wait_until("the earlier blocks are indexed", || find_expired_message(59) == absent);
    assert_eq!(find_expired_message(60), IdLookup::Incomplete);
}

#[test]
fn unconfirmed_repair_replaces_only_a_damaged_record_and_stays_listed_until_it_is_confirmed() {
    let (history, directory) = (History::generate(3, 120), create_directory());
    let config =
        StorageConfig { scrub_bytes_per_s: Some(64 << 20), ..create_config(directory.path(), &history) };
    prepend_blocks(&restore_snapshot(&config, &history, SNAPSHOT_HEIGHT), &history, 1).unwrap();
    let (intact, damaged) = (history.get_block(50), history.get_block(60));
    damage_pattern(directory.path(), &stockade_types::encode(&damaged.block.summary));
    let mut fixture = Fixture::open(&config).unwrap();
    for model in [intact, damaged] {
        fixture.store_block(model.block.to_unconfirmed().into(), model.batches.clone());
    }
    for is_restarted in [false, true] {
        if is_restarted {
            drop(fixture);
            fixture = Fixture::open(&config).unwrap();
        }
        wait_until("the repair is listed", || fixture.reader.get_unconfirmed_ranges() == (60..=60).into());
        assert_eq!(fixture.reader.read_block(50).unwrap(), intact.block);
    }
    fixture.store_block(damaged.block.clone(), damaged.batches.clone());
    wait_until("the repair is confirmed", || fixture.reader.get_unconfirmed_ranges().is_empty());
    fixture.check_all_reads(&history);
}

#[test]
fn prefers_a_prepended_block_to_its_pruned_record_in_the_main_log() {
    let history = History::generate(3, 120);
    for first_height in [50, 70, 90] {
        let directory = create_directory();
        let [source, target] = ["source", "target"].map(|name| StorageConfig {
            segment_bytes: 32 << 10,
            ..create_config(&directory.path().join(name), &history)
        });
        let (fixture, index_path) =
            (Fixture::create_filled(&source, &history), source.directory.join("heights"));
        fixture.writer.prune_below(first_height);
        fixture.sync_state(None).unwrap();
        assert!(fixture.reader.get_first_height() > 1);
        prepend_blocks(&fixture, &history, 1).unwrap();
        drop(fixture);

        crate::copy_log(&source.directory, &target).unwrap();
        Fixture::open(&target).unwrap().check_all_reads(&history);

        fs::remove_file(&index_path).unwrap();
        let fixture = Fixture::open(&source).unwrap();
        // Descending reads index the main log first.
        (1..=120).rev().for_each(|height| drop(fixture.reader.read_block(height).unwrap()));
        fixture.check_all_reads(&history);
    }
}
