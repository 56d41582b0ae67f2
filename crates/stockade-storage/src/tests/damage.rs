//! Damage to synced data.

use std::{fs, sync::Arc};

use fastrand::Rng;
use stockade_types::{
    BlockRef, Checkpoint, DeliverySummary, Digest, FinalBlock, HistoryReader, SigningState, encode,
};

use super::{fixture::*, history::History, run_seeds};
use crate::{
    IdLookup, ReadError, StorageConfig,
    block_store::BlockStore,
    commit::{COMMIT_AREA_BYTES, COMPLETION_MARKER},
    disk::{Disk, PAGE_BYTES, SECTOR_BYTES},
    recovery::recover_log,
    scrub::Scrub,
};

#[test]
fn survives_and_repairs_damage_anywhere() {
    run_seeds(60, |seed| {
        let (history, directory, mut rng) =
            (History::generate(seed, 47), create_directory(), Rng::with_seed(seed));
        let config = create_config(directory.path(), &history);
        Fixture::create_filled(&config, &history).check_all_reads(&history);
        // One damaged sector per file leaves a copy of everything that is stored twice.
        for path in list_paths(directory.path()) {
            mutate_file(&path, |content| {
                let length = get_written_length(content);
                let skips_commit_area = length > COMMIT_AREA_BYTES && rng.u8(0..4) > 0;
                let first_offset = if skips_commit_area { COMMIT_AREA_BYTES } else { 0 };
                let Some(offset) = rng.choice(first_offset..length) else { return };
                let sector = content.chunks_mut(SECTOR_BYTES).nth(offset / SECTOR_BYTES).unwrap();
                match rng.u8(0..4) {
                    0 => sector.fill(0),
                    1 => rng.fill(sector),
                    _ => sector[offset % SECTOR_BYTES] ^= 1 << rng.u8(0..8),
                }
            });
        }
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.recovered.signing_state, Some(create_state(history.records.len())));
        fixture.check_replay(&history);
        fixture.count_failed_reads(&history);
        fixture.catch_up(&history);
        wait_until("every block is repaired", || {
            let failure_count = fixture.count_failed_reads(&history);
            fixture.repair_listed_blocks(&history);
            failure_count == 0
        });
        drop(fixture);
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.reader.get_final_height(), 47);
        fixture.check_replay(&history);
        fixture.check_all_reads(&history);
    });
}

/// Returns the view of the recovered signing state after `mutate` has changed the newest segment. The last sync
/// has view 1000 and covers the last 20 records with the same `fdatasync`; the one before it has view 500.
fn recover_view_after(mutate: impl FnOnce(&mut Vec<u8>)) -> Option<u64> {
    let (history, directory) = (History::generate(3, 8), create_directory());
    let config = StorageConfig { segment_bytes: 256 << 10, ..create_config(directory.path(), &history) };
    let fixture = Fixture::open(&config).unwrap();
    let (earlier_records, last_records) = history.records.split_at(history.records.len() - 20);
    let mut previous_length = 0;
    for (records, view) in [(earlier_records, 500), (last_records, 1000)] {
        previous_length = get_written_length(&fs::read(get_newest_segment(&config)).unwrap());
        records.iter().for_each(|record| fixture.writer.append(record.clone()));
        fixture.sync_state(Some(create_state(view))).unwrap();
    }
    drop(fixture);
    rewrite_commit_as_version_1(&config, previous_length - COMPLETION_MARKER.len());
    mutate_file(&get_newest_segment(&config), mutate);
    Fixture::open(&config).unwrap().recovered.signing_state.map(|state| state.view)
}

#[test]
fn keeps_the_last_vote_if_one_copy_is_damaged_and_never_returns_an_older_one() {
    let slot = COMMIT_AREA_BYTES / 2;
    for offset in [0, 9, 12, 40, 4095] {
        assert_eq!(recover_view_after(|content| content[slot + offset] ^= 1), Some(1000));
        assert_eq!(recover_view_after(|content| content[slot + PAGE_BYTES + offset] ^= 1), Some(1000));
        let damage_both_copies = |content: &mut Vec<u8>| {
            content[slot + offset] ^= 1;
            content[slot + PAGE_BYTES + offset] ^= 1;
        };
        assert_eq!(recover_view_after(damage_both_copies), None);
    }
    assert_eq!(recover_view_after(|content| content[slot..][..PAGE_BYTES].fill(0)), Some(1000));
    assert_eq!(recover_view_after(|content| content[slot..][..2 * PAGE_BYTES].fill(0)), None);
    assert_eq!(recover_view_after(|content| content.fill(0)), None);
    assert_eq!(recover_view_after(Vec::clear), None);
}

#[test]
fn distinguishes_a_torn_last_sync_from_a_damaged_one() {
    // Returns the offset of a sector in the last sync's records.
    let remove_marker = |content: &mut Vec<u8>| {
        let marker_offset = get_written_length(content) - COMPLETION_MARKER.len();
        content[marker_offset..].fill(0);
        marker_offset - SECTOR_BYTES
    };
    let flip_bit = |content: &mut Vec<u8>| {
        let offset = remove_marker(content);
        content[offset] ^= 1;
    };
    let lose_sector = |content: &mut Vec<u8>| {
        let offset = remove_marker(content);
        content[offset..].fill(0);
    };
    let erase_synced_sector = |content: &mut Vec<u8>| {
        let marker_offset = get_written_length(content) - COMPLETION_MARKER.len();
        content[marker_offset - SECTOR_BYTES..marker_offset].fill(0);
    };
    assert_eq!(recover_view_after(flip_bit), Some(1000));
    assert_eq!(recover_view_after(lose_sector), Some(500));
    assert_eq!(recover_view_after(erase_synced_sector), Some(1000));
    assert_eq!(
        recover_view_after(|content| content.truncate(get_written_length(content) - 2000)),
        Some(1000)
    );
}

/// Syncs `old_state`, and then records with `new_state`. A power loss then drops the completion marker, and erases one
/// synced sector. Returns the recovered signing state.
fn recover_after_erased_sector(old_state: SigningState, new_state: SigningState) -> SigningState {
    let (history, directory) = (History::generate(3, 8), create_directory());
    let config = StorageConfig { segment_bytes: 256 << 10, ..create_config(directory.path(), &history) };
    let fixture = Fixture::open(&config).unwrap();
    fixture.sync_state(Some(old_state)).unwrap();
    history.records.iter().for_each(|record| fixture.writer.append(record.clone()));
    fixture.sync_state(Some(new_state)).unwrap();
    drop(fixture);
    mutate_file(&get_newest_segment(&config), |content| {
        let marker_offset = get_written_length(content) - COMPLETION_MARKER.len();
        content[marker_offset - SECTOR_BYTES..].fill(0);
    });
    Fixture::open(&config).unwrap().recovered.signing_state.unwrap()
}

/// Returns a block of view 1000, and the state that is recovered after the sync of a prepare and a commit vote for it.
fn recover_votes_after_erased_sector() -> (BlockRef, SigningState) {
    let block = create_state(1000).prepared.unwrap().block;
    let new_state = SigningState { last_prepare: Some(block), ..create_state(1000) };
    (block, recover_after_erased_sector(create_state(500), new_state))
}

/// Only the reservations change, so the records and the slot share one `fdatasync`, and recovery passes over that commit.
#[test]
fn keeps_the_reservations_if_a_power_loss_erases_a_synced_sector() {
    let old_state = SigningState {
        last_prepare: create_state(500).prepared.map(|prepared| prepared.block),
        ..create_state(500)
    };
    let new_state = SigningState { reserved_height: 2000, reserved_sequence: 3000, ..old_state.clone() };
    assert_eq!(recover_after_erased_sector(old_state, new_state.clone()), new_state);
}

#[test]
fn keeps_the_last_prepare_if_a_power_loss_erases_a_synced_sector() {
    let (block, state) = recover_votes_after_erased_sector();
    assert_eq!((state.view, state.last_prepare), (block.view, Some(block)));
}

#[test]
fn keeps_the_last_certificate_if_a_power_loss_erases_a_synced_sector() {
    let (block, state) = recover_votes_after_erased_sector();
    let prepared_block = state.prepared.map(|certificate| certificate.block);
    assert_eq!(prepared_block, Some(block), "the certificate of a reported commit vote is lost");
}

#[test]
fn returns_no_signing_state_if_the_newest_segment_is_deleted() {
    let (history, directory) = (History::generate(1, 40), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    fs::remove_file(get_newest_segment(&config)).unwrap();
    for _ in 0..2 {
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.recovered.signing_state, None);
        fixture.check_replay(&history);
        fixture.catch_up(&history);
        fixture.check_all_reads(&history);
    }
}

#[test]
fn starts_before_a_damaged_block_and_keeps_serving_later_ones() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    damage_pattern(directory.path(), &encode(&history.get_block(38).block.summary));

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_final_height(), fixture.reader.get_stored_height()), (37, 43));
    assert_eq!(fixture.recovered.checkpoint.as_ref().unwrap().height, 30);
    assert_eq!(fixture.recovered.signing_state, Some(create_state(history.records.len())));
    assert_eq!(fixture.recovered.batches, history.get_pending_batches(history.records.len(), 37));
    assert!(fixture.recovered.proposals.iter().map(|proposal| proposal.header.height).eq(38..=43));
    fixture.check_replay(&history);
    assert_eq!(fixture.reader.read_final_block(38), None);
    assert_eq!(fixture.reader.read_final_block(43), Some(history.get_block(43).block.clone()));
    fixture.catch_up(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn refuses_a_block_that_differs_from_the_stored_one_above_the_final_height() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    damage_pattern(directory.path(), &encode(&history.get_block(38).block.summary));

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.recovered.unreplayed_headers.last(), Some(&history.get_block(43).block.header));
    let mut conflicting = (*history.get_block(39).block).clone();
    conflicting.header.timestamp_ms += 1;
    conflicting.summary.block = conflicting.header.compute_digest();
    for block in [history.get_block(38).block.clone(), conflicting.into()] {
        fixture.writer.append(stockade_types::LogRecord::Final(block));
    }
    assert!(matches!(
        fixture.sync_state(None),
        Err(crate::StorageError::ConflictingBlock { height: 39, .. })
    ));
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.read_final_block(39), Some(history.get_block(39).block.clone()));
}

#[test]
fn keeps_the_intact_later_blocks_if_it_is_killed_while_it_catches_up() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = StorageConfig { segment_bytes: 8 << 20, ..create_config(directory.path(), &history) };
    drop(Fixture::create_filled(&config, &history));
    damage_pattern(directory.path(), &encode(&history.get_block(38).block.summary));
    let fixture = Fixture::open(&config).unwrap();
    fixture.catch_up(&history);

    // A kill leaves the files as they are before the writer's last sync.
    let killed_directory = create_directory();
    for name in ["identity", "heights", "log"] {
        let path = directory.path().join(name);
        for path in if path.is_dir() { list_paths(&path) } else { vec![path] } {
            let target = killed_directory.path().join(path.strip_prefix(directory.path()).unwrap());
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::copy(path, target).unwrap();
        }
    }
    let fixture = Fixture::open(&create_config(killed_directory.path(), &history)).unwrap();
    for height in 39..=43 {
        let block = fixture.reader.read_final_block(height);
        assert!(block == Some(history.get_block(height).block.clone()), "block {height} is unreadable");
    }
}

#[test]
fn lists_damage_in_old_history_by_scrubbing_and_never_reports_its_messages_absent() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config =
        StorageConfig { scrub_bytes_per_s: Some(8 << 20), ..create_config(directory.path(), &history) };
    drop(Fixture::create_filled(&config, &history));
    let mut heights = (5..).filter(|&height| !history.get_block(height).messages.is_empty());
    let (block_height, batch_height) = (heights.next().unwrap(), heights.nth(3).unwrap());
    damage_pattern(directory.path(), &encode(&history.get_block(block_height).block.summary));
    damage_pattern(directory.path(), &history.get_block(batch_height).batches[0].encoding);
    fs::remove_dir_all(directory.path().join("ids")).unwrap();
    fs::remove_file(directory.path().join("heights")).unwrap();

    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.get_final_height(), 43);
    wait_until("the scrub lists both", || fixture.list_damaged_heights() == [block_height, batch_height]);
    assert_eq!(fixture.reader.read_block(block_height), Err(ReadError::Damaged { height: block_height }));
    assert_eq!(fixture.reader.read_batches(batch_height, 0..1), None);
    for message_id in [history.get_block(block_height).messages[0].get_id(), Digest::ZERO] {
        assert_eq!(fixture.reader.find_message(message_id), IdLookup::Incomplete);
    }
    fixture.repair_listed_blocks(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn keeps_running_if_the_segment_of_the_first_retained_block_is_deleted() {
    let (history, directory) = (History::generate(1, 120), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    let (_, _, mut appender) = recover_log(&blocks, &config).unwrap();
    fs::remove_file(blocks.segments.get_path(blocks.segments.find_segment(50).unwrap())).unwrap();
    appender.prune_below(50, false).unwrap().delete_files(&blocks).unwrap();
    appender.prune_below(110, false).unwrap().delete_files(&blocks).unwrap();
    assert_eq!(blocks.get_extent().get_head_start().height, 110);
}

#[test]
fn recovers_from_an_earlier_segment_if_both_manifests_are_damaged() {
    let (history, directory) = (History::generate(4, 40), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    Fixture::open(&config).unwrap().sync_state(Some(create_state(2))).unwrap();
    mutate_file(&get_newest_segment(&config), |content| content[COMMIT_AREA_BYTES..].fill(0xAA));
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.get_final_height(), 40);
    assert_eq!(fixture.recovered.batches, history.get_pending_batches(history.records.len(), 40));
    fixture.check_replay(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn never_reports_a_message_absent_if_a_number_in_the_name_of_its_run_changes() {
    let (history, directory) = (History::generate(9, 100), create_directory());
    let config = create_config(directory.path(), &history);
    Fixture::create_filled(&config, &history).check_all_reads(&history);
    for path in list_paths(&directory.path().join("ids")) {
        let (prefix, entry_count) = path.to_str().unwrap().rsplit_once('-').unwrap();
        fs::rename(&path, format!("{prefix}-{}", &entry_count[1..])).unwrap();
    }
    Fixture::open(&config).unwrap().check_all_reads(&history);
}

/// Stores 28 blocks in one segment, zeroes the range that `select_range` returns for the offsets of the closing
/// header in the epoch proof and in its block, and returns the final height of the next start.
fn start_with_damaged_epoch_proof(select_range: impl Fn(usize, usize) -> std::ops::Range<usize>) -> u64 {
    let (history, directory) = (History::generate(2, 28), create_directory());
    let config = StorageConfig { segment_bytes: 1 << 20, ..create_config(directory.path(), &history) };
    drop(Fixture::create_filled(&config, &history));
    let header = encode(&history.get_block(15).block.header);
    mutate_file(&get_newest_segment(&config), |content| {
        let mut offsets = (0..content.len()).rev().filter(|&offset| content[offset..].starts_with(&header));
        let (block_offset, proof_offset) = (offsets.next().unwrap(), offsets.next().unwrap());
        content[select_range(proof_offset, block_offset)].fill(0);
    });
    let fixture = Fixture::open(&config).unwrap();
    let final_height = fixture.reader.get_final_height();
    fixture.check_replay(&history);
    final_height
}

#[test]
fn keeps_an_epoch_proof_if_the_page_before_its_closing_block_is_lost() {
    let select_page = |_, block_offset| block_offset + 1 - PAGE_BYTES..block_offset + 1;
    assert_eq!(start_with_damaged_epoch_proof(select_page), 28);
}

#[test]
fn starts_below_the_closing_block_if_both_copies_of_an_epoch_proof_are_lost() {
    assert_eq!(
        start_with_damaged_epoch_proof(|proof_offset, block_offset| proof_offset..block_offset + 1),
        14
    );
}

#[test]
fn starts_a_pruned_log_from_a_snapshot_if_no_checkpoint_is_usable() {
    // The only checkpoint is at height 120, and its replay range starts at height 116.
    for (snapshot_height, expected_height) in [(119, 123), (116, 117)] {
        let (history, directory) = (History::generate(2, 123), create_directory());
        let config = create_config(directory.path(), &history);
        Fixture::create_filled(&config, &history).writer.prune_below(112);
        damage_pattern(directory.path(), &encode(&history.get_block(118).block.summary));
        let read_snapshot = |heights| {
            assert_eq!(heights, 111..=123);
            let replay_from_height = snapshot_height + 1;
            Ok(Some(Checkpoint { height: snapshot_height, replay_from_height, state: "state".into() }))
        };
        let storage = crate::open_with_snapshots(&config, read_snapshot, drop).unwrap();
        assert_eq!(
            (storage.reader.get_first_height(), storage.reader.get_final_height()),
            (112, expected_height)
        );
        assert!(storage.replay.map(|block| block.header.height).eq(snapshot_height + 1..=expected_height));
        assert_eq!(storage.recovered.epoch_proofs, history.get_epoch_proofs(expected_height));
    }
}

/// Returns whether a block's summary is readable after one bit of `get_pattern` was flipped in its record.
fn reads_summary_of_damaged_block(get_pattern: fn(&FinalBlock) -> Vec<u8>) -> bool {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let height = (5..).find(|&height| history.get_block(height).messages.len() > 1).unwrap();
    let block = &history.get_block(height).block;
    damage_pattern(directory.path(), &get_pattern(block));

    let reader = Fixture::open(&config).unwrap().reader;
    assert_eq!(reader.read_block(height), Err(ReadError::Damaged { height }));
    let child =
        DeliverySummary { previous: block.summary.compute_digest(), height: height + 1, ..block.summary };
    assert!(reader.read_parent_summary(&DeliverySummary { previous: Digest::ZERO, ..child }).is_err());
    reader.read_parent_summary(&child) == Ok(block.summary)
}

#[test]
fn reads_the_intact_summary_of_a_damaged_block() {
    assert!(reads_summary_of_damaged_block(|block| encode(&block.messages[0].id)));
}

/// The clients need it to prove an archive's earlier blocks.
#[test]
fn reads_the_summary_of_a_block_whose_damage_covers_it() {
    assert!(
        reads_summary_of_damaged_block(|block| encode(&block.summary)),
        "the chain of summaries is broken"
    );
}

#[test]
fn proves_every_range_across_adjacent_damaged_summaries_also_in_a_copy() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = create_config(&directory.path().join("source"), &history);
    drop(Fixture::create_filled(&config, &history));
    let get_summary = |height| history.get_block(height).block.summary;
    (5..10).for_each(|height| damage_pattern(&config.directory, &encode(&get_summary(height))));
    let copy_config = create_config(&directory.path().join("copy"), &history);
    crate::copy_log(&config.directory, &copy_config).unwrap();

    for config in [config, copy_config] {
        let reader = Fixture::open(&config).unwrap().reader;
        for heights in [1..=12, 1..=7, 7..=12, 6..=8] {
            let proof = reader.read_range_proof(heights.clone()).unwrap();
            assert_eq!(proof.verify_summary_chain(), Ok(&get_summary(*heights.start())));
            assert!(proof.certificate.block.height >= *heights.end(), "heights={heights:?}");
        }
        assert_eq!(reader.read_block_proof(7), Err(ReadError::Damaged { height: 7 }));
    }
}

#[test]
fn refuses_a_damaged_summary_copy_until_the_scrub_has_rewritten_it() {
    for is_scrubbed in [false, true] {
        let (history, directory) = (History::generate(2, 43), create_directory());
        let config = create_config(directory.path(), &history);
        drop(Fixture::create_filled(&config, &history));
        let [summary, child] = [5, 6].map(|height| history.get_block(height).block.summary);
        mutate_file(&directory.path().join("summaries"), |content| content[5 * encode(&summary).len()] ^= 2);
        if is_scrubbed {
            let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
            recover_log(&blocks, &config).unwrap();
            Scrub::new(&blocks).verify_next_blocks(&blocks, u64::MAX, &|| false);
        }
        damage_pattern(directory.path(), &encode(&summary));
        let expected = if is_scrubbed { Ok(summary) } else { Err(ReadError::Damaged { height: 5 }) };
        assert_eq!(Fixture::open(&config).unwrap().reader.read_parent_summary(&child), expected);
    }
}

#[test]
fn reads_the_summary_from_a_damaged_record_of_a_directory_without_summary_copies() {
    let (history, directory) = (History::generate(2, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    fs::remove_file(directory.path().join("summaries")).unwrap();
    let [block, child] = [5, 6].map(|height| &history.get_block(height).block);
    damage_pattern(directory.path(), &encode(&(&block.header, block.summary)));
    let reader = Fixture::open(&config).unwrap().reader;
    assert_eq!(reader.read_block(5), Err(ReadError::Damaged { height: 5 }));
    assert_eq!(reader.read_parent_summary(&child.summary), Ok(block.summary));
}

#[test]
fn reads_appends_and_copies_every_block_whatever_the_summaries_file_holds() {
    let edits: [fn(&std::path::Path); 4] = [
        |path| mutate_file(path, |content| Rng::with_seed(1).fill(content)),
        |path| mutate_file(path, |content| content.iter_mut().step_by(124).for_each(|byte| *byte ^= 1)),
        |path| mutate_file(path, |content| content.truncate(200)),
        |path| fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap(),
    ];
    for edit in edits {
        let (history, directory) = (History::generate(2, 43), create_directory());
        let [config, copy_config] =
            ["source", "copy"].map(|name| create_config(&directory.path().join(name), &history));
        let fixture = Fixture::open(&config).unwrap();
        history.records[..history.count_records_through(30)]
            .iter()
            .for_each(|record| fixture.writer.append(record.clone()));
        drop(fixture);
        edit(&config.directory.join("summaries"));
        crate::copy_log(&config.directory, &copy_config).unwrap();
        for config in [config, copy_config] {
            let fixture = Fixture::open(&config).unwrap();
            fixture.catch_up(&history);
            fixture.check_all_reads(&history);
        }
    }
}
