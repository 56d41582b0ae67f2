//! Opening rules, reads and limits on an undamaged directory.

use std::{fs, sync::mpsc, time::Duration};

use parking_lot::Mutex;
use stockade_types::*;

use super::{add_fault_hook, fixture::*, history::History, remove_fault_hooks};
use crate::{disk::encode_identity, *};

fn get_open_error(config: &StorageConfig) -> String {
    Fixture::open(config).err().expect("open fails").to_string()
}

#[test]
fn only_initialization_creates_a_voting_disk() {
    let (history, directory) = (History::generate(0, 0), create_directory());
    let [opened, initialized] =
        ["a/data", "b/data"].map(|name| create_config(&directory.path().join(name), &history));
    initialize(&initialized).unwrap();
    for _ in 0..2 {
        assert_eq!(Fixture::open(&opened).unwrap().recovered.signing_state, None);
        assert_eq!(
            Fixture::open(&initialized).unwrap().recovered.signing_state,
            Some(SigningState::default())
        );
    }
    for config in [opened, initialized] {
        assert!(matches!(initialize(&config), Err(StorageError::AlreadyInitialized { .. })));
    }
}

#[test]
fn refuses_a_locked_foreign_or_newer_directory() {
    let (history, directory) = (History::generate(0, 3), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::create_filled(&config, &history);
    assert!(get_open_error(&config).contains("already in use"));
    drop(fixture);
    let other_group = StorageConfig { group_id: Digest([7; 32]), ..config.clone() };
    assert!(get_open_error(&other_group).contains(&format!("belongs to group {}", config.group_id)));
    let other_key = StorageConfig { public_key: PublicKey([7; 32]), ..config.clone() };
    assert!(get_open_error(&other_key).contains(&format!("belongs to public_key {}", config.public_key)));

    let identity_path = directory.path().join("identity");
    let identity = fs::read(&identity_path).unwrap();
    fs::write(&identity_path, encode_identity(4, &config, 0)).unwrap();
    assert!(get_open_error(&config).contains("has format version 4"));
    fs::remove_file(&identity_path).unwrap();
    assert!(initialize(&config).unwrap_err().to_string().contains("identity is missing"));
    assert_eq!(Fixture::open(&config).unwrap().recovered.signing_state, None);
    fs::remove_dir_all(directory.path().join("log")).unwrap();
    fs::rename(directory.path().join("unreadable-log-1"), directory.path().join("log")).unwrap();
    fs::write(&identity_path, identity).unwrap();
    Fixture::open(&config).unwrap().check_all_reads(&history);
}

#[test]
fn merges_no_runs_whose_copy_would_take_the_reserve() {
    let (history, directory) = (History::generate(9, 800), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let id_directory = directory.path().join("ids");
    fs::remove_dir_all(&id_directory).unwrap();

    // The maintenance threads of a directory without space leave the runs to this test.
    let fixture = Fixture::open(&StorageConfig { max_disk_bytes: 1, ..config }).unwrap();
    fixture.check_all_reads(&history);
    let run_count = list_paths(&id_directory).len();
    assert!(run_count >= 25, "run_count {run_count}");
    let run_bytes =
        list_paths(&id_directory).iter().map(|path| path.metadata().unwrap().len()).min().unwrap();
    for (headroom_bytes, is_merged) in [(8 * run_bytes, false), (u64::MAX, true)] {
        let usage = crate::DiskUsage { headroom_bytes, ..Default::default() };
        fixture.reader.shared.ids.maintain_runs(&|| false, &|| usage).unwrap();
        assert_eq!(list_paths(&id_directory).len() < run_count, is_merged, "headroom_bytes {headroom_bytes}");
    }
}

#[test]
fn reads_a_long_history_before_and_after_a_restart() {
    let (history, directory) = (History::generate(9, 800), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::create_filled(&config, &history);
    fixture.check_all_reads(&history);
    wait_until("runs are merged", || list_paths(&directory.path().join("ids")).len() < 25);
    drop(fixture);

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.recovered.checkpoint.as_ref().unwrap().height, 800);
    assert_eq!(fixture.recovered.batches, history.get_pending_batches(history.records.len(), 800));
    fixture.check_replay(&history);
    assert_eq!(fixture.count_failed_reads(&history), 0);
    let (reader, message_count) = (&fixture.reader, history.get_block(800).block.summary.get_end_index());
    assert_eq!((reader.get_message_count(), reader.get_certified_height()), (message_count, 800));
    assert_eq!(reader.find_height(message_count), Err(ReadError::NotFinal { final_height: 800 }));
    for height in [0, 801, u64::MAX] {
        assert_eq!(reader.read_block(height), Err(ReadError::NotFinal { final_height: 800 }));
    }
    assert_eq!(reader.read_batches(800, 0..usize::MAX), None);
    assert!(reader.get_damaged_ranges().is_empty());
}

#[test]
fn reads_message_ranges_and_proofs_without_a_sync() {
    let (history, directory) = (History::generate(5, 14), create_directory());
    let fixture = Fixture::open(&create_config(directory.path(), &history)).unwrap();
    let reader = &fixture.reader;
    history.records[..history.count_records_through(13)]
        .iter()
        .for_each(|record| fixture.writer.append(record.clone()));
    assert!(reader.wait_for_height(13, TIMEOUT));
    assert!(!reader.wait_for_height(14, Duration::from_millis(1)));
    assert_eq!(reader.get_certified_height(), 12);
    assert_eq!(reader.read_block_proof(13), Err(ReadError::NotFinal { final_height: 13 }));
    let proof = reader.read_block_proof(10).unwrap();
    assert_eq!((proof.summaries.len(), proof.verify(&history.group.epochs).unwrap().height), (2, 10));
    for height in 1..=13 {
        let messages = &history.get_block(height).messages;
        for start in 0..=messages.len() {
            let expected_messages = &messages[start..messages.len().min(start + 4)];
            assert_eq!(
                reader.read_messages(height, start..start + 4, usize::MAX).unwrap(),
                expected_messages
            );
            let first_message = &expected_messages[..expected_messages.len().min(1)];
            assert_eq!(reader.read_messages(height, start..usize::MAX, 0).unwrap(), first_message);
        }
    }
}

#[test]
fn fails_on_a_height_gap_and_lists_a_block_whose_batch_was_not_appended() {
    let (history, directory) = (History::generate(5, 14), create_directory());
    let fixture = Fixture::open(&create_config(directory.path(), &history)).unwrap();
    history.blocks[..12]
        .iter()
        .for_each(|model| fixture.writer.append(LogRecord::Final(model.block.clone())));
    fixture.sync_state(None).unwrap();
    let expected_heights: Vec<_> =
        (1..=12).filter(|&height| !history.get_block(height).batches.is_empty()).collect();
    assert_eq!(fixture.list_damaged_heights(), expected_heights);
    fixture.writer.append(LogRecord::Final(history.get_block(14).block.clone()));
    assert!(matches!(
        fixture.sync_state(None),
        Err(StorageError::HeightGap { height: 14, stored_height: 12 })
    ));
}

#[test]
fn queues_appends_without_blocking_while_the_disk_is_stalled() {
    let (history, directory) = (History::generate(5, 40), create_directory());
    let fixture = Fixture::open(&create_config(directory.path(), &history)).unwrap();
    let (stall_sender, stall_receiver) = mpsc::channel::<()>();
    let stall_receiver = Mutex::new(stall_receiver);
    add_fault_hook(directory.path(), move |_, _| {
        assert!(stall_receiver.lock().recv().is_err());
        Ok(())
    });
    history.records.iter().for_each(|record| fixture.writer.append(record.clone()));
    let batches = history.blocks[1..].iter().flat_map(|model| &model.batches);
    assert!(fixture.writer.get_queued_bytes() > batches.map(|batch| batch.encoding.len()).sum());
    drop(stall_sender);
    remove_fault_hooks(directory.path());
    fixture.sync_state(None).unwrap();
    wait_until("the queue is empty", || fixture.writer.get_queued_bytes() == 0);
    fixture.check_all_reads(&history);
}

#[test]
fn opens_a_directory_of_version_1_and_raises_its_version() {
    let (history, directory) = (History::generate(0, 12), create_directory());
    let (config, identity_path) =
        (create_config(directory.path(), &history), directory.path().join("identity"));
    fs::write(&identity_path, encode_identity(1, &config, 7)).unwrap();
    assert!(needs_conversion(&config));
    drop(Fixture::create_filled(&config, &history));
    fs::write(&identity_path, encode_identity(1, &config, 7)).unwrap();
    assert!(needs_conversion(&config));
    Fixture::open(&config).unwrap().check_all_reads(&history);
    assert!(fs::read(&identity_path).unwrap() == encode_identity(3, &config, 7));
    assert!(!needs_conversion(&config));
}
