//! Items that are stored for missing and damaged heights, proofs beside gaps, and starts on a log with gaps.

use std::{fs, process::Command, sync::Arc};

use stockade_types::{
    BlockProof, Checkpoint, FinalBlock, HeightRanges, HistoryItem, LaneId, LaneTip, LogRecord, SigningState,
    encode,
};

use super::{earlier_log::restore_snapshot, fixture::*, history::History};
use crate::{
    IdLookup, LogImport, ReadError, StorageConfig, StorageError, StorageEvent, gaps::MAX_GAPS,
    id_run::MAX_OPEN_RUNS,
};

fn store_blocks(fixture: &Fixture, history: &History, heights: impl IntoIterator<Item = u64>) {
    for model in heights.into_iter().map(|height| history.get_block(height)) {
        fixture.writer.store_items(HistoryItem::list_block_items(model.block.clone(), model.batches.clone()));
    }
    assert!(fixture.writer.flush_items());
}

/// Appends the records through the block at `height`, which must have no certificate.
fn append_uncertified_tail(config: &StorageConfig, history: &History, height: u64) -> Fixture {
    assert!(history.get_block(height).block.certificate.is_none());
    let fixture = Fixture::open(config).unwrap();
    history.records[..history.count_records_through(height)]
        .iter()
        .for_each(|record| fixture.writer.append(record.clone()));
    assert!(fixture.writer.flush_items());
    fixture
}

fn create_proof(history: &History, first_height: u64, certified_height: u64) -> BlockProof {
    let summaries =
        (first_height..=certified_height).map(|height| history.get_block(height).block.summary).collect();
    let certificate = history.get_block(certified_height).block.certificate.as_deref().unwrap().clone();
    BlockProof { summaries, certificate }
}

#[test]
fn keeps_the_intact_batches_of_a_damaged_record() {
    let (history, directory) = (History::generate(2, 60), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let model = history.blocks[..30].iter().find(|model| model.batches.len() > 2).unwrap();
    let height = model.block.header.height;
    damage_pattern(directory.path(), &encode(&model.block.summary));
    damage_pattern(directory.path(), &model.batches[1].signature.0);
    let fixture = Fixture::open(&config).unwrap();
    fixture.writer.store_items(vec![HistoryItem::Record(model.block.clone())]);
    wait_until("the writer stores the incomplete block", || {
        fixture.reader.find_missing_batches(height) == Ok(vec![1])
    });
    assert_eq!(fixture.list_damaged_heights(), [height]);
    fixture.writer.store_items(vec![HistoryItem::Batch { height, batch: model.batches[1].clone() }]);
    assert!(fixture.writer.flush_items());
    fixture.check_all_reads(&history);
}

#[test]
fn ignores_items_above_the_stored_height_or_of_another_block_and_refuses_another_history() {
    let (history, other_history) = (History::generate(2, 20), History::generate(3, 20));
    let directory = create_directory();
    let fixture = append_uncertified_tail(&create_config(directory.path(), &history), &history, 10);
    let batch = other_history.blocks.iter().find_map(|model| model.batches.first()).unwrap().clone();
    fixture.writer.store_items(vec![HistoryItem::Batch { height: 10, batch }]);
    store_blocks(&fixture, &history, [11, 14]);
    assert_eq!(
        (fixture.reader.get_held_ranges(), fixture.reader.get_certified_height()),
        ((1..=10).into(), 9)
    );
    fixture.check_all_reads(&history);

    fixture.writer.store_items(vec![HistoryItem::Record(other_history.get_block(9).block.clone())]);
    assert!(!fixture.writer.flush_items());
    let event = fixture.events.recv_timeout(TIMEOUT).unwrap();
    assert!(
        matches!(event, StorageEvent::Failed(StorageError::ConflictingBlock { height: 9, .. })),
        "{event:?}"
    );
}

#[test]
fn proves_the_last_blocks_by_a_detached_proof_after_a_restart_a_restore_and_in_a_copy() {
    let (history, directory) = (History::generate(2, 60), create_directory());
    let [config, target] =
        ["source", "target"].map(|name| create_config(&directory.path().join(name), &history));
    let fixture = append_uncertified_tail(&config, &history, 22);
    assert!(matches!(fixture.reader.read_block_proof(22), Err(ReadError::NotFinal { .. })));
    let false_proof = create_proof(&History::generate(3, 30), 20, 24);
    for (proof, certified_height) in [(false_proof, 21), (create_proof(&history, 22, 26), 22)] {
        assert!(fixture.reader.read_block_proof(22).is_err());
        fixture.writer.store_items(vec![HistoryItem::Proof(proof.into())]);
        assert!(fixture.writer.flush_items());
        assert_eq!(fixture.reader.get_certified_height(), certified_height);
    }
    drop(fixture);
    let fixture = restore_snapshot(&config, &history, 50);
    crate::copy_log(&config.directory, &target).unwrap();
    for reader in
        [fixture.reader.clone(), crate::open_copy(&target.directory, target.group_id).unwrap().reader]
    {
        assert_eq!(reader.get_certified_height(), 22);
        assert_eq!(reader.read_range_proof(20..=22), Ok(create_proof(&history, 20, 26)));
    }
    store_blocks(&fixture, &history, 23..=26);
    assert_eq!(fixture.reader.get_blocks().get_extent().proofs.iter_proofs(25).count(), 0);
}

#[test]
fn proves_a_block_below_a_missing_record_only_with_its_true_summary() {
    let (history, directory) = (History::generate(2, 60), create_directory());
    let config = create_config(directory.path(), &history);
    drop(append_uncertified_tail(&config, &history, 22));
    let fixture = restore_snapshot(&config, &history, 50);
    store_blocks(&fixture, &history, 24..=50);
    let pruned =
        ReadError::Pruned { first_height: 24, first_index: history.get_block(24).block.summary.first_index };
    let summary = history.get_block(23).block.summary;
    for summary in [stockade_types::DeliverySummary { timestamp_ms: 0, ..summary }, summary] {
        assert_eq!(fixture.reader.read_block_proof(22), Err(pruned));
        fixture.writer.store_items(vec![HistoryItem::Summary(summary)]);
        assert!(fixture.writer.flush_items());
    }
    assert_eq!(fixture.reader.read_block_proof(22), Ok(create_proof(&history, 22, 24)));
    assert_eq!(fixture.reader.read_block(23), Err(pruned));
}

#[test]
fn only_extends_held_ranges_at_the_limit_of_gaps() {
    let (history, directory) = (History::generate(2, 1), create_directory());
    let config = StorageConfig { segment_bytes: 1 << 20, ..create_config(directory.path(), &history) };
    let fixture = Fixture::open(&config).unwrap();
    let checkpoint = Checkpoint { height: 9_000, replay_from_height: 9_001, state: Default::default() };
    fixture.writer.install_checkpoint(checkpoint.into(), Vec::new(), 0);
    let store_records = |heights: &mut dyn Iterator<Item = u64>| {
        let create_record = |height| {
            let mut block =
                FinalBlock { batches: Vec::new(), ..FinalBlock::clone(&history.get_block(1).block) };
            block.header.height = height;
            HistoryItem::Record(block.into())
        };
        fixture.writer.store_items(heights.map(create_record).collect());
        assert!(fixture.writer.flush_items());
        fixture.reader.get_held_ranges()
    };
    let held_ranges = store_records(&mut (1..9_000).rev().step_by(4));
    assert!(
        (MAX_GAPS - 2..=MAX_GAPS).contains(&held_ranges.count_ranges()),
        "{}",
        held_ranges.count_ranges()
    );
    let lowest_height = held_ranges.get_first_height().unwrap();
    assert_eq!(store_records(&mut (1..lowest_height).rev()).find_range(1), Some(1..=lowest_height));
}

#[test]
fn starts_from_a_snapshot_above_a_gap_rather_than_from_a_checkpoint_below_it() {
    let (history, directory) = (History::generate(2, 58), create_directory());
    let config = create_config(directory.path(), &history);
    drop(append_uncertified_tail(&config, &history, 22));
    let (fixture, state) = (Fixture::open(&config).unwrap(), b"the restored state");
    let create_checkpoint = || Checkpoint { height: 50, replay_from_height: 51, state: state[..].into() };
    let first_index = history.get_block(51).block.summary.first_index;
    fixture.writer.install_checkpoint(create_checkpoint().into(), history.get_epoch_proofs(50), first_index);
    for model in &history.blocks[50..] {
        model.batches.iter().for_each(|batch| fixture.writer.append(LogRecord::Batch(batch.clone())));
        fixture.writer.append(LogRecord::Final(model.block.clone()));
    }
    drop(fixture);
    damage_pattern(directory.path(), state);
    for (snapshot, expected) in [(None, (1, 22)), (Some(create_checkpoint()), (51, 58))] {
        let reader = crate::open_with_snapshots(&config, |_| Ok(snapshot), drop).unwrap().reader;
        assert_eq!((reader.get_first_height(), reader.get_final_height()), expected);
        assert_eq!(reader.get_held_ranges(), HeightRanges::from_iter([1..=22, 51..=58]));
    }
}

#[test]
fn frees_the_blocks_below_a_restored_snapshot_before_any_block_is_appended() {
    let (history, directory) = (History::generate(2, 150), create_directory());
    let config = create_config(directory.path(), &history);
    let used_bytes = append_uncertified_tail(&config, &history, 100).reader.get_used_bytes();
    let fixture = restore_snapshot(&config, &history, 140);
    fixture.writer.prune_below(u64::MAX);
    assert!(fixture.writer.flush_items());
    assert!(fixture.reader.get_used_bytes() < used_bytes / 3 && fixture.reader.get_held_ranges().is_empty());
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), fixture.reader.get_final_height()), (141, 140));
    fixture.catch_up(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn imports_a_log_with_a_gap_and_a_damaged_block() {
    let (history, directory) = (History::generate(2, 44), create_directory());
    let config = create_config(directory.path(), &history);
    let checkpoint = Arc::new(Checkpoint { height: 34, replay_from_height: 35, state: Default::default() });
    let list_records = |height| {
        let model = history.get_block(height);
        let checkpoint = (height == 35).then(|| LogRecord::Checkpoint(checkpoint.clone()));
        let batches = model.batches.iter().cloned().map(LogRecord::Batch);
        let records = checkpoint.into_iter().chain(batches).chain([LogRecord::Final(model.block.clone())]);
        (height, (height != 8).then(|| records.collect()))
    };
    let (import, start) =
        (LogImport::start(&config).unwrap(), (5, history.get_block(5).block.summary.first_index));
    import
        .write_log(start, &history.get_epoch_proofs(44), (5..=12).chain(35..=44).map(list_records))
        .unwrap();
    import.install_log().unwrap();
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.get_held_ranges(), HeightRanges::from_iter([5..=12, 35..=44]));
    assert_eq!((fixture.reader.get_final_height(), fixture.list_damaged_heights()), (44, vec![8]));
    store_blocks(&fixture, &history, (1..35).rev());
    fixture.check_all_reads(&history);
}

#[test]
fn counts_a_directory_as_a_file_copy_until_it_signs_a_batch_or_is_adopted() {
    let (history, directory) = (History::generate(2, 5), create_directory());
    let config = create_config(&directory.path().join("data"), &history);
    let replace_by_copy = || {
        let copy = directory.path().join("copy");
        assert!(Command::new("cp").arg("-a").args([&config.directory, &copy]).status().unwrap().success());
        fs::remove_dir_all(&config.directory).unwrap();
        fs::rename(copy, &config.directory).unwrap();
    };
    // Returns whether the start has found a copy.
    let sync_state = |view, sequence| {
        let lane_tips = vec![LaneTip { sequence, ..LaneTip::empty(LaneId(0)) }];
        let (fixture, state) =
            (Fixture::open(&config).unwrap(), SigningState { view, lane_tips, ..Default::default() });
        fixture.sync_state(Some(SigningState { incarnation: Some(0), ..state })).unwrap();
        fixture.recovered.is_file_copy
    };
    crate::initialize(&config).unwrap();
    replace_by_copy();
    assert_eq!([sync_state(0, 1), sync_state(0, 1)], [false, false]);
    replace_by_copy();
    assert_eq!([sync_state(1, 1), sync_state(2, 2), sync_state(2, 2)], [true, true, false]);
    replace_by_copy();
    assert_eq!([(); 2].map(|()| crate::adopt_directory(&config).unwrap()), [true, false]);
    assert!(!sync_state(2, 2));
    assert!(crate::adopt_directory(&create_config(&directory.path().join("absent"), &history)).is_err());
    assert!(!directory.path().join("absent").exists());
}

#[test]
fn detects_the_copy_of_a_directory_that_started_empty() {
    let (history, directory) = (History::generate(2, 5), create_directory());
    let config = create_config(&directory.path().join("data"), &history);
    Fixture::open(&config).unwrap().sync_state(Some(create_state(1))).unwrap();
    let copy_config = create_config(&directory.path().join("copy"), &history);
    let directories = [&config.directory, &copy_config.directory];
    assert!(Command::new("cp").arg("-a").args(directories).status().unwrap().success());
    let is_file_copy = |config| Fixture::open(config).unwrap().recovered.is_file_copy;
    assert_eq!([&config, &copy_config].map(is_file_copy), [false, true]);
}

#[test]
fn counts_the_messages_below_a_final_block_whose_record_and_index_entry_are_lost() {
    let (history, directory) = (History::generate(2, 60), create_directory());
    let config = create_config(directory.path(), &history);
    let summary = history
        .blocks
        .iter()
        .map(|model| model.block.summary)
        .rfind(|summary| summary.message_count > 0)
        .unwrap();
    let height = summary.height;
    let fixture = Fixture::open(&config).unwrap();
    let checkpoint = Checkpoint { height, replay_from_height: height + 1, state: Default::default() };
    for record in &history.records[..history.count_records_through(height)] {
        fixture.writer.append(record.clone());
    }
    fixture.writer.install_checkpoint(checkpoint.into(), Vec::new(), summary.get_end_index());
    drop(fixture);
    damage_pattern(directory.path(), &encode(&summary));
    fs::remove_file(directory.path().join("heights")).unwrap();

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(
        (fixture.reader.get_final_height(), fixture.reader.get_message_count()),
        (height, summary.first_index)
    );
    store_blocks(&fixture, &history, [height]);
    assert_eq!(fixture.reader.get_message_count(), summary.get_end_index());
    fixture.check_all_reads(&history);
}

#[test]
fn finds_the_messages_of_many_ranges_with_a_bounded_number_of_descriptors() {
    let (history, directory) = (History::generate(2, 300), create_directory());
    let config = create_config(directory.path(), &history);
    let mut fixture = restore_snapshot(&config, &history, 300);
    store_blocks(&fixture, &history, (1..=300).rev().step_by(2));
    let id_directory = directory.path().join("ids");
    for _ in 0..2 {
        for model in history.blocks.iter().skip(1).step_by(2) {
            let Some(message) = model.messages.first() else { continue };
            let expected =
                IdLookup::Found { height: model.block.header.height, index: model.block.summary.first_index };
            wait_until("the message is indexed", || {
                fixture.reader.find_message(message.get_id()) == expected
            });
        }
        wait_until("the index is complete", || {
            matches!(fixture.reader.find_message(stockade_types::Digest::ZERO), IdLookup::Absent { .. })
        });
        let targets =
            fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        let open_count = targets.filter(|target| target.starts_with(&id_directory)).count();
        assert!(
            list_paths(&id_directory).len() >= 149 && open_count <= MAX_OPEN_RUNS + 2,
            "open_count={open_count}"
        );
        drop(fixture);
        fixture = Fixture::open(&config).unwrap();
    }
}
