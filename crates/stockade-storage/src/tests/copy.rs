//! Copies of a directory that is in use.

use std::{fs, sync::Arc};

use stockade_types::{LogRecord, PublicKey};

use super::{fixture::*, history::History};
use crate::{StorageConfig, StorageError, copy_log, open_copy};

#[test]
fn copies_every_synced_block_while_the_writer_appends_and_prunes() {
    let (history, directory) = (History::generate(2, 400), create_directory());
    let config = create_config(&directory.path().join("source"), &history);
    let fixture = Fixture::open(&config).unwrap();
    let mut copies = Vec::new();
    for records in history.records.chunks(history.records.len() / 12) {
        fixture.sync_state(None).unwrap();
        let synced_height = fixture.reader.get_final_height();
        let target_directory = directory.path().join(copies.len().to_string());
        let target =
            StorageConfig { directory: target_directory, public_key: PublicKey([7; 32]), ..config.clone() };
        std::thread::scope(|scope| {
            scope.spawn(|| copy_log(&config.directory, &target).unwrap());
            for record in records {
                fixture.writer.append(record.clone());
                if let LogRecord::Final(block) = record {
                    fixture.writer.prune_below(block.header.height.saturating_sub(40));
                    fixture.sync_state(Some(create_state(2))).unwrap();
                }
            }
        });
        copies.push((target, synced_height));
    }
    assert!(fixture.reader.get_first_height() > 200);
    for (target, synced_height) in copies {
        let copy = Fixture::open(&target).unwrap();
        assert!(copy.reader.get_final_height() >= synced_height);
        assert_eq!(copy.recovered.signing_state, None);
        copy.check_replay(&history);
        copy.check_all_reads(&history);
    }
}

#[test]
fn reads_a_copy_with_its_repairs_and_without_writing_to_it() {
    let (history, directory) = (History::generate(2, 60), create_directory());
    let [source, target] =
        ["source", "target"].map(|name| create_config(&directory.path().join(name), &history));
    let fixture = Fixture::create_filled(&source, &history);
    let model = history.blocks.iter().find(|model| !model.batches.is_empty()).unwrap();
    damage_pattern(&source.directory, &model.batches[0].signature.0);
    fixture.store_block(model.block.clone(), model.batches.clone());
    fixture.sync_state(Some(create_state(2))).unwrap();
    assert_eq!(copy_log(&source.directory, &target).unwrap(), Some(create_state(2)));

    let read_files =
        || Vec::from_iter(list_paths(&target.directory).into_iter().map(|path| fs::read(path).unwrap()));
    let expected_files = read_files();
    let copy = open_copy(&target.directory, target.group_id).unwrap();
    assert_eq!(copy.recovered.batches, history.get_pending_batches(history.records.len(), 60));
    assert_eq!(copy.replay.last(), Some(Arc::clone(&history.get_block(60).block)));
    assert_eq!(
        copy.reader.read_messages(model.block.header.height, 0..99, usize::MAX).unwrap(),
        model.messages
    );
    assert!(read_files() == expected_files);
    let error = copy_log(&source.directory, &target).unwrap_err();
    assert!(matches!(error, StorageError::NotEmpty { stored_height: 60, .. }), "{error}");
}

#[test]
fn copies_the_blocks_of_a_writer_that_requests_no_sync() {
    let (history, directory) = (History::generate(2, 5), create_directory());
    let config = create_config(&directory.path().join("source"), &history);
    let fixture = Fixture::open(&config).unwrap();
    history.records.iter().for_each(|record| fixture.writer.append(record.clone()));
    let copy_height = |attempt: u32| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let target = create_config(&directory.path().join(attempt.to_string()), &history);
        copy_log(&config.directory, &target).unwrap();
        open_copy(&target.directory, target.group_id).unwrap().reader.get_final_height()
    };
    assert!((0..100).map(copy_height).any(|height| height == 5), "no copy has the appended blocks");
}
