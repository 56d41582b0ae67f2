//! Failed syncs, deleted directories, quotas, descriptor limits, failed starts and file modes.

use std::{
    fs, io,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use rustix::io::Errno;

use super::{Operation, add_fault_hook, fixture::*, history::History, remove_fault_hooks};
use crate::{StorageError, StorageEvent};

/// After a failed sync, Linux keeps the pages in its cache as if they were written, and the next sync succeeds.
#[test]
fn ignores_cached_pages_that_a_failed_sync_did_not_write() {
    let (history, directory) = (History::generate(1, 5), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::create_filled(&config, &history);
    let segment_path = get_newest_segment(&config);
    let disk_content = fs::read(&segment_path).unwrap();
    let has_failed = AtomicBool::new(false);
    add_fault_hook(&segment_path, move |operation, path| match operation {
        Operation::Sync if !has_failed.swap(true, Ordering::Relaxed) => Err(Errno::IO.into()),
        Operation::Evict => fs::write(path, &disk_content),
        _ => Ok(()),
    });
    fixture.sync_state(Some(create_state(1000))).unwrap_err();
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    remove_fault_hooks(&segment_path);
    assert_eq!(fixture.recovered.signing_state, Some(create_state(history.records.len())));
    fixture.check_all_reads(&history);
}

#[test]
fn stops_once_the_directory_is_deleted_moved_or_replaced() {
    let detach_functions: [fn(&Path); 3] = [
        |data| fs::remove_dir_all(data.join("log")).unwrap(),
        |data| fs::rename(data, data.with_extension("old")).unwrap(),
        |data| {
            let path = list_paths(&data.join("log")).pop().unwrap();
            fs::copy(&path, data.join("copy")).and_then(|_| fs::rename(data.join("copy"), path)).unwrap();
        },
    ];
    for detach_directory in detach_functions {
        let (history, directory) = (History::generate(1, 3), create_directory());
        let config = create_config(&directory.path().join("data"), &history);
        let fixture = Fixture::create_filled(&config, &history);
        detach_directory(&config.directory);
        let error = fixture.sync_state(Some(create_state(1000))).unwrap_err();
        assert!(error.to_string().contains("was deleted, moved or replaced"), "{error}");
    }
}

#[test]
fn stops_without_a_sync_and_without_reporting_a_full_disk_once_the_directory_is_deleted() {
    let (history, directory) = (History::generate(1, 0), create_directory());
    let config = create_config(&directory.path().join("data"), &history);
    let fixture = Fixture::open(&config).unwrap();
    fs::remove_dir_all(&config.directory).unwrap();
    let event = fixture.events.recv_timeout(TIMEOUT).unwrap();
    assert!(matches!(event, StorageEvent::Failed(StorageError::Detached { .. })), "{event:?}");
}

#[test]
fn reports_exhausted_space_and_continues_after_a_full_file_system_or_quota() {
    for errno in [Errno::NOSPC, Errno::DQUOT] {
        let (history, directory) = (History::generate(1, 5), create_directory());
        let config = create_config(directory.path(), &history);
        let fixture = Fixture::create_filled(&config, &history);
        add_fault_hook(directory.path(), move |operation, _| match operation {
            Operation::Write => Err(io::Error::from(errno)),
            _ => Ok(()),
        });
        let receive_events = |event_count| {
            let events =
                (0..event_count).map(|_| format!("{:?}", fixture.events.recv_timeout(TIMEOUT).unwrap()));
            let mut events: Vec<_> = events.collect();
            events.sort();
            events
        };
        fixture.writer.sync(6, Some(create_state(1000)));
        assert_eq!(receive_events(2), ["SpaceExhausted(true)", "SpaceLow(true)"]);
        remove_fault_hooks(directory.path());
        assert_eq!(receive_events(3), ["SpaceExhausted(false)", "SpaceLow(false)", "Synced { token: 6 }"]);
    }
}

#[test]
fn waits_for_a_descriptor_to_create_the_next_segment() {
    let (history, directory) = (History::generate(1, 40), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::open(&config).unwrap();
    let attempt_count = Arc::new(AtomicUsize::new(0));
    let hook_count = attempt_count.clone();
    add_fault_hook(&directory.path().join("log"), move |operation, _| {
        match (operation == Operation::Open).then(|| hook_count.fetch_add(1, Ordering::Relaxed)) {
            Some(0) => Err(Errno::MFILE.into()),
            Some(1) => Err(Errno::NFILE.into()),
            _ => Ok(()),
        }
    });
    history.records.iter().for_each(|record| fixture.writer.append(record.clone()));
    fixture.sync_state(None).unwrap();
    remove_fault_hooks(&directory.path().join("log"));
    assert!(attempt_count.load(Ordering::Relaxed) > 2);
    fixture.check_all_reads(&history);
}

#[test]
fn segment_keeps_its_identity_if_the_sync_of_its_directory_is_repeated() {
    for errno in [Errno::MFILE, Errno::NOSPC] {
        let (history, directory) = (History::generate(1, 5), create_directory());
        let config = create_config(directory.path(), &history);
        drop(Fixture::create_filled(&config, &history));
        let (fixture, has_failed) = (Fixture::open(&config).unwrap(), Arc::new(AtomicBool::new(false)));
        let hook_has_failed = has_failed.clone();
        add_fault_hook(&directory.path().join("log"), move |operation, _| match operation {
            Operation::SyncDirectory if !hook_has_failed.swap(true, Ordering::Relaxed) => Err(errno.into()),
            _ => Ok(()),
        });
        fixture.writer.sync(6, Some(create_state(1000)));
        while !matches!(fixture.events.recv_timeout(TIMEOUT).unwrap(), StorageEvent::Synced { token: 6 }) {}
        remove_fault_hooks(&directory.path().join("log"));
        drop(fixture);
        assert!(has_failed.load(Ordering::Relaxed));
        assert!(!Fixture::open(&config).unwrap().recovered.is_file_copy, "{errno}");
    }
}

#[test]
fn adds_no_segment_for_a_start_that_writes_nothing() {
    let (history, directory) = (History::generate(1, 5), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let expected_paths = list_paths(&directory.path().join("log"));
    for _ in 0..3 {
        let fixture = Fixture::open(&config).unwrap();
        assert_eq!(fixture.recovered.signing_state, Some(create_state(history.records.len())));
    }
    assert_eq!(list_paths(&directory.path().join("log")), expected_paths);
}

#[test]
fn creates_files_that_only_the_owner_can_access() {
    let (history, directory) = (History::generate(1, 40), create_directory());
    let config = create_config(&directory.path().join("data"), &history);
    drop(Fixture::create_filled(&config, &history));
    for path in list_paths(&config.directory).into_iter().chain([config.directory]) {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[test]
fn fails_on_a_full_file_system_if_retries_are_disabled() {
    let (history, directory) = (History::generate(1, 5), create_directory());
    let fixture = Fixture::create_filled(&create_config(directory.path(), &history), &history);
    add_fault_hook(directory.path(), |operation, _| match operation {
        Operation::Write => Err(Errno::NOSPC.into()),
        _ => Ok(()),
    });
    fixture.writer.disable_retries();
    let error = fixture.sync_state(Some(create_state(1000))).unwrap_err();
    remove_fault_hooks(directory.path());
    assert!(error.is_disk_full(), "{error}");
}
