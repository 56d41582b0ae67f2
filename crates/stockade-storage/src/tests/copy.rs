//! Copies of a directory that is in use.

use std::{fs, sync::Arc};

use stockade_types::{LogRecord, PublicKey};

use super::{fixture::*, history::History};
use crate::{
    StorageConfig, StorageError, appender::Appender, block_store::BlockStore, copy_log, disk::Disk,
    earlier_log::EarlierLog, id_index::IdIndex, manifest::Manifest, open_copy,
};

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

/// Returns the result of opening an imported log whose manifest claims `stored_height`, and that has no block.
fn open_copy_with_claimed_height(stored_height: u64) -> Result<u64, StorageError> {
    let (history, directory) = (History::generate(2, 1), create_directory());
    let config = create_config(directory.path(), &history);
    let blocks = Arc::new(BlockStore::open(Disk::open(&config)?)?);
    blocks.segments.set_end_position(0);
    let manifest = Manifest { stored_height, ..Manifest::default() };
    let earlier_log = EarlierLog::new(blocks.clone(), config.segment_bytes);
    let mut appender = Appender::new(blocks.clone(), config.segment_bytes, manifest, None, earlier_log)?;
    appender.switch_segment(0)?;
    appender.sync_records(None)?;
    IdIndex::open(blocks)?;
    Ok(open_copy(directory.path(), config.group_id)?.reader.get_stored_height())
}

#[test]
fn refuses_a_copy_that_claims_more_blocks_than_its_files_can_hold() {
    assert_eq!(open_copy_with_claimed_height(60_000).unwrap(), 60_000);
    for stored_height in [1 << 40, u64::MAX] {
        let error = open_copy_with_claimed_height(stored_height).unwrap_err();
        assert!(error.to_string().contains(&format!("claims {stored_height} blocks")), "{error}");
    }
}
