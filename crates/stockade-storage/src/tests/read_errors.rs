//! Reads that fail although no stored byte is damaged.

use std::{cell::RefCell, fs, io, ops::Range, path::Path, sync::Arc};

use rustix::io::Errno;
use stockade_types::{BlockRef, LogRecord, PrepareCertificate, SigningState};

use super::{
    earlier_log::{prepend_blocks, restore_snapshot},
    fixture::*,
    history::History,
};
use crate::{
    StorageConfig, UnreadEnds,
    block_store::BlockStore,
    disk::{Disk, PAGE_BYTES},
    recovery::recover_log,
};

type ReadHook = Box<dyn FnMut(&Path, Range<u64>) -> bool>;

thread_local! {
    /// Returns whether a read fails. Background threads have none, so the order of the hooked reads is deterministic.
    static READ_HOOK: RefCell<Option<ReadHook>> = const { RefCell::new(None) };
}

pub fn run_read_hook(path: &Path, offsets: Range<u64>) -> io::Result<()> {
    let is_failing = READ_HOOK.with_borrow_mut(|hook| hook.as_mut().is_some_and(|hook| hook(path, offsets)));
    if is_failing { Err(Errno::IO.into()) } else { Ok(()) }
}

fn run_with_failing_reads<T>(
    is_failing: impl FnMut(&Path, Range<u64>) -> bool + 'static,
    operation: impl FnOnce() -> T,
) -> T {
    READ_HOOK.set(Some(Box::new(is_failing)));
    let result = operation();
    READ_HOOK.set(None);
    result
}

/// Starts an outage at each read of a start in turn. Every such start must fail, and the first one without a failed
/// read is returned.
fn open_after_outages(config: &StorageConfig) -> Fixture {
    for successful_count in 0.. {
        let (sender, failures) = std::sync::mpsc::channel();
        let mut read_count = 0;
        let is_failing = move |_: &Path, _| {
            read_count += 1;
            read_count > successful_count && sender.send(()).is_ok()
        };
        let result = run_with_failing_reads(is_failing, || Fixture::open(config));
        if failures.try_recv().is_err() {
            return result.unwrap();
        }
        let error = result.err().unwrap_or_else(|| panic!("the start ignored read {successful_count}"));
        assert!(error.to_string().contains("Input/output error"), "{error}");
    }
    unreachable!("a start has finitely many reads")
}

#[test]
fn fails_the_start_and_keeps_the_log_whichever_read_fails() {
    let (history, directory) = (History::generate(1, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let fixture = open_after_outages(&config);
    assert_eq!(fixture.reader.get_final_height(), 43);
    assert_eq!(fixture.recovered.signing_state, Some(create_state(history.records.len())));
    assert_eq!(fixture.recovered.batches, history.get_pending_batches(history.records.len(), 43));
    fixture.check_replay(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn keeps_the_earlier_log_whichever_read_fails() {
    let (history, directory) = (History::generate(3, 40), create_directory());
    let config = create_config(directory.path(), &history);
    prepend_blocks(&restore_snapshot(&config, &history, 40), &history, 1).unwrap();
    let fixture = open_after_outages(&config);
    assert_eq!(fixture.reader.get_first_height(), 1);
    fixture.check_all_reads(&history);
}

#[test]
fn starts_if_one_copy_of_the_identity_is_unreadable() {
    let (history, directory) = (History::generate(1, 5), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    for bad_offset in [0, PAGE_BYTES as u64] {
        let is_failing = move |path: &Path, offsets: Range<u64>| {
            path.ends_with("identity") && offsets.contains(&bad_offset)
        };
        let fixture = run_with_failing_reads(is_failing, || Fixture::open(&config)).unwrap();
        assert_eq!(fixture.reader.get_final_height(), 5);
    }
}

#[test]
fn moves_a_damaged_identity_and_the_earlier_log_with_the_log() {
    let (history, directory) = (History::generate(3, 40), create_directory());
    let config = create_config(directory.path(), &history);
    prepend_blocks(&restore_snapshot(&config, &history, 40), &history, 1).unwrap();
    let identity_path = directory.path().join("identity");
    mutate_file(&identity_path, |content| content.chunks_mut(PAGE_BYTES).for_each(|page| page[0] ^= 1));
    let expected_identity = fs::read(&identity_path).unwrap();
    let expected_count = list_paths(&directory.path().join("earlier-log")).len();
    assert_eq!(Fixture::open(&config).unwrap().reader.get_final_height(), 0);
    let moved_directory = directory.path().join("unreadable-log-1");
    assert!(fs::read(moved_directory.join("identity")).unwrap() == expected_identity);
    assert_eq!(list_paths(&moved_directory.join("earlier-log")).len(), expected_count);
}

#[test]
fn postpones_pruning_while_the_read_of_an_unordered_batch_fails() {
    let (history, directory) = (History::generate(1, 120), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    // The first segment is that of the initialization. The second has the batch that no block orders.
    let segment_path = list_paths(&directory.path().join("log")).remove(1);
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    let (_, _, mut appender) = recover_log(&blocks, &config).unwrap();
    run_with_failing_reads(
        move |path, _| path == segment_path,
        || appender.prune_below(110, false)?.delete_files(&blocks),
    )
    .unwrap();
    assert_eq!(blocks.get_extent().get_head_start().height, 1);
    appender.prune_below(110, false).unwrap().delete_files(&blocks).unwrap();
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.get_first_height(), 110);
    for batch in history.get_pending_batches(history.records.len(), 120) {
        assert!(fixture.recovered.batches.contains(&batch));
    }
}

#[test]
fn starts_with_a_permanently_unreadable_sector_in_the_log() {
    let (history, directory) = (History::generate(1, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let newest_segment = list_paths(&directory.path().join("log")).pop().unwrap();
    let has_started = (0..3).any(|_| {
        let bad_path = newest_segment.clone();
        let is_failing = move |path: &Path, offsets: Range<u64>| {
            path == bad_path && offsets.contains(&(crate::commit::COMMIT_AREA_BYTES as u64))
        };
        run_with_failing_reads(is_failing, || Fixture::open(&config)).is_ok()
    });
    assert!(has_started, "one unreadable sector fails every start");
}

fn open_with_bad_range(
    config: &StorageConfig,
    bad_offsets: Range<u64>,
) -> Result<Fixture, crate::StorageError> {
    let bad_path = get_newest_segment(config);
    let is_failing = move |path: &Path, offsets: Range<u64>| {
        path == bad_path && offsets.start < bad_offsets.end && bad_offsets.start < offsets.end
    };
    run_with_failing_reads(is_failing, || Fixture::open(config))
}

/// Replaces `target` by a copy of `source` while `bad_offsets` of `bad_path` are unreadable, which must fail `copy_log`.
fn copy_with_bad_range(
    source: &StorageConfig,
    target: &StorageConfig,
    bad_path: &Path,
    bad_offsets: Range<u64>,
) -> crate::CopyReport {
    let (path_text, bad_path) = (bad_path.to_str().unwrap(), bad_path.to_owned());
    let is_failing = move |path: &Path, offsets: Range<u64>| {
        path == bad_path && offsets.start < bad_offsets.end && bad_offsets.start < offsets.end
    };
    run_with_failing_reads(is_failing, || {
        fs::remove_dir_all(&target.directory).ok();
        let error = crate::copy_log(&source.directory, target).unwrap_err();
        assert!(error.to_string().contains(path_text), "{error}");
        fs::remove_dir_all(&target.directory).unwrap();
        crate::copy_log_with_bad_sectors(&source.directory, target).unwrap()
    })
}

/// A copy never returns an older signing state, and reports the loss of the newest one or of the last final block.
#[test]
fn copies_the_newest_signing_state_and_block_or_reports_an_unread_end() {
    let (history, directory) = (History::generate(1, 9), create_directory());
    let [config, target] = ["source", "target"].map(|name| StorageConfig {
        segment_bytes: 1 << 20,
        ..create_config(&directory.path().join(name), &history)
    });
    let state = store_with_prepared_block(&config, &history);
    let path = get_newest_segment(&config);
    let length = get_written_length(&fs::read(&path).unwrap()) as u64;
    let (mut lost_state_count, mut lost_block_count) = (0, 0);
    for (offset, page_count) in (0..length).step_by(PAGE_BYTES).flat_map(|offset| [(offset, 1), (offset, 2)])
    {
        let bad_offsets = offset..offset + page_count * PAGE_BYTES as u64;
        let report = copy_with_bad_range(&config, &target, &path, bad_offsets.clone());
        let stored_height =
            crate::open_copy(&target.directory, target.group_id).unwrap().reader.get_stored_height();
        let (lacks_state, lacks_block) = (report.signing_state.is_none(), stored_height < 8);
        assert!(lacks_state || report.signing_state.as_ref() == Some(&state), "{bad_offsets:?}");
        assert!(report.unread_ends.is_end_unread || !(lacks_state || lacks_block), "{bad_offsets:?}");
        if bad_offsets.end <= crate::commit::COMMIT_AREA_BYTES as u64 {
            assert!(
                !lacks_block && (page_count == 2 || !report.unread_ends.is_end_unread),
                "{bad_offsets:?}"
            );
        }
        lost_state_count += usize::from(lacks_state);
        lost_block_count += usize::from(lacks_block);
    }
    assert!(lost_state_count > 0 && lost_block_count > 0, "{lost_state_count}, {lost_block_count}");
}

/// A copy either reports an unread end, or has the heights of its source, so that reading them finds each lost block.
#[test]
fn copies_a_bad_sector_as_damage_and_reports_if_it_could_hide_the_first_or_last_block() {
    let (history, directory) = (History::generate(1, 43), create_directory());
    let config = create_config(&directory.path().join("source"), &history);
    let fixture = restore_snapshot(&config, &history, 20);
    prepend_blocks(&fixture, &history, 1).unwrap();
    fixture.catch_up(&history);
    drop(fixture);
    let target = create_config(&directory.path().join("target"), &history);
    for log_name in ["log", "earlier-log"] {
        let (mut damaged_count, mut reported_count) = (0, 0);
        let path = list_paths(&config.directory.join(log_name)).pop().unwrap();
        let length = get_synced_length(&fs::read(&path).unwrap());
        for offset in (crate::commit::COMMIT_AREA_BYTES as u64..length as u64).step_by(PAGE_BYTES) {
            let bad_offsets = offset..offset + PAGE_BYTES as u64;
            let ends = copy_with_bad_range(&config, &target, &path, bad_offsets).unread_ends;
            if ends != UnreadEnds::default() {
                assert_eq!(
                    ends,
                    UnreadEnds { is_start_unread: log_name != "log", is_end_unread: log_name == "log" }
                );
                reported_count += 1;
                continue;
            }
            let reader = crate::open_copy(&target.directory, target.group_id).unwrap().reader;
            let heights = (reader.get_first_height(), reader.get_stored_height());
            assert_eq!(heights, (1, 43), "log_name={log_name} offset={offset}");
            let is_damaged = |height| reader.read_messages(height, 0..usize::MAX, usize::MAX).is_err();
            damaged_count += usize::from((1..=43).any(is_damaged));
        }
        assert!(damaged_count > 0 && reported_count > 0, "{log_name}: {damaged_count}, {reported_count}");
    }
}

/// Stores `history` in one segment, without the final record of its last block, for which the signing state has a
/// commit vote. Returns that state.
fn store_with_prepared_block(config: &StorageConfig, history: &History) -> SigningState {
    let last = &history.blocks.last().unwrap().block;
    let block = BlockRef {
        epoch: last.header.epoch,
        view: 0,
        height: last.header.height,
        digest: last.summary.block,
    };
    let prepared = Some(Arc::new(PrepareCertificate { block, signatures: Vec::new() }));
    let state = SigningState { epoch: block.epoch, prepared, ..SigningState::default() };
    let fixture = Fixture::open(config).unwrap();
    let records = &history.records[..history.count_records_through(block.height) - 1];
    records.iter().for_each(|record| fixture.writer.append(record.clone()));
    fixture.sync_state(Some(state.clone())).unwrap();
    state
}

/// The page becomes readable again after a start that has written a new manifest without it.
#[test]
fn loses_no_block_with_a_commit_vote_whichever_page_is_unreadable() {
    let history = History::generate(1, 19);
    let last = history.get_block(19);
    assert!(!last.batches.is_empty());
    let (mut started_count, mut refused_count) = (0, 0);
    for offset in (0..).step_by(PAGE_BYTES) {
        let directory = create_directory();
        let config = StorageConfig { segment_bytes: 1 << 20, ..create_config(directory.path(), &history) };
        let state = store_with_prepared_block(&config, &history);
        let length = get_written_length(&fs::read(get_newest_segment(&config)).unwrap()) as u64;
        if offset > length {
            break;
        }
        match open_with_bad_range(&config, offset..offset + PAGE_BYTES as u64) {
            Ok(fixture) => {
                started_count += 1;
                assert_eq!(fixture.recovered.signing_state.as_ref(), Some(&state), "offset {offset}");
                fixture.check_replay(&history);
                fixture.sync_state(Some(state.clone())).unwrap();
            }
            Err(error) => {
                refused_count += 1;
                assert!(offset > length * 3 / 4, "offset {offset} of {length} holds only final blocks");
                assert!(error.to_string().contains("Input/output error"), "{error}");
            }
        }
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.recovered.signing_state, Some(state), "offset {offset}");
        for model in &history.blocks[fixture.reader.get_final_height() as usize..] {
            let has_proposal =
                fixture.recovered.proposals.iter().any(|proposal| proposal.header == model.block.header);
            let has_batches = model.batches.iter().all(|batch| fixture.recovered.batches.contains(batch));
            assert!(has_proposal && has_batches, "offset {offset}, height {}", model.block.header.height);
            fixture.writer.append(LogRecord::Final(model.block.clone()));
        }
        assert!(fixture.reader.wait_for_height(19, TIMEOUT));
        fixture.check_all_reads(&history);
    }
    assert!(
        started_count > 5 * refused_count && refused_count > 0,
        "{started_count} started, {refused_count} refused"
    );
}

#[test]
fn fails_the_start_if_the_signing_state_or_the_end_of_its_epoch_is_unreadable() {
    let (history, directory) = (History::generate(1, 15), create_directory());
    let config = StorageConfig { segment_bytes: 1 << 20, ..create_config(directory.path(), &history) };
    let fixture = Fixture::create_filled(&config, &history);
    fixture.sync_state(Some(SigningState { epoch: 1, ..SigningState::default() })).unwrap();
    drop(fixture);
    let length = get_synced_length(&fs::read(get_newest_segment(&config)).unwrap()) as u64;
    for bad_offsets in [0..crate::commit::COMMIT_AREA_BYTES as u64, length - PAGE_BYTES as u64..length] {
        assert!(open_with_bad_range(&config, bad_offsets.clone()).is_err(), "bad_offsets {bad_offsets:?}");
    }
    assert_eq!(Fixture::open(&config).unwrap().reader.get_final_height(), 15);
}

#[test]
fn fails_the_start_if_an_unreadable_sector_leaves_a_pruned_log_without_a_checkpoint() {
    let (history, directory) = (History::generate(2, 123), create_directory());
    let config = create_config(directory.path(), &history);
    Fixture::create_filled(&config, &history).writer.prune_below(112);
    let blocks = Arc::new(BlockStore::open(Disk::open(&config).unwrap()).unwrap());
    let segment = blocks.segments.find_segment(118).unwrap();
    let bad_path = blocks.segments.get_path(segment);
    let bad_offset = blocks.heights.read_entry(118).unwrap().location.position - segment.base;
    let is_failing =
        move |path: &Path, offsets: Range<u64>| path == bad_path && offsets.contains(&bad_offset);
    assert!(run_with_failing_reads(is_failing, || Fixture::open(&config)).is_err());
    assert_eq!(Fixture::open(&config).unwrap().reader.get_final_height(), 123);
}

#[test]
fn fails_the_start_if_a_sector_is_unreadable_only_temporarily() {
    let (history, directory) = (History::generate(1, 43), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let (bad_path, mut has_failed) = (get_newest_segment(&config), false);
    let is_failing = move |path: &Path, offsets: Range<u64>| {
        let is_hit =
            !has_failed && path == bad_path && offsets.contains(&(crate::commit::COMMIT_AREA_BYTES as u64));
        has_failed |= is_hit && offsets.end - offsets.start == crate::disk::SECTOR_BYTES as u64;
        is_hit
    };
    assert!(run_with_failing_reads(is_failing, || Fixture::open(&config)).is_err());
}

/// Copies a log whose newest segment is unreadable in the page that `select_offset` returns for its synced length.
fn copy_log_with_unreadable_page(select_offset: fn(u64) -> u64) {
    let (history, directory) = (History::generate(1, 43), create_directory());
    let config = create_config(&directory.path().join("source"), &history);
    store_with_prepared_block(&config, &history);
    let bad_path = list_paths(&config.directory.join("log")).pop().unwrap();
    let synced_length = get_synced_length(&fs::read(&bad_path).unwrap()) as u64;
    let offset = select_offset(synced_length) / PAGE_BYTES as u64 * PAGE_BYTES as u64;
    let is_failing = move |path: &Path, offsets: Range<u64>| {
        path == bad_path && offsets.start < offset + PAGE_BYTES as u64 && offset < offsets.end
    };
    let target = create_config(&directory.path().join("target"), &history);
    let result =
        run_with_failing_reads(is_failing, || crate::copy_log_with_bad_sectors(&config.directory, &target));
    assert!(result.is_ok(), "the readable blocks are not copied: offset={offset} result={result:?}");
}

#[test]
fn copies_a_log_with_a_bad_sector_in_its_signing_state() {
    copy_log_with_unreadable_page(|_| 0);
}

#[test]
fn copies_a_log_with_a_bad_sector_after_its_last_block() {
    copy_log_with_unreadable_page(|synced_length| synced_length - 1);
}
