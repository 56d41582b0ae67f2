//! What a sync does not wait for, and what waits for a sync.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use stockade_types::LogRecord;

use super::{Operation, add_fault_hook, fixture::*, history::History, remove_fault_hooks};
use crate::StorageEvent;

#[test]
fn syncs_while_the_deletion_of_a_pruned_segment_blocks() {
    let (history, directory) = (History::generate(1, 300), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::create_filled(&config, &history);
    let ((start_sender, starts), (release, releases)) = (mpsc::channel(), mpsc::channel::<()>());
    let releases = Arc::new(Mutex::new(releases));
    add_fault_hook(directory.path(), move |operation, path| {
        if operation == Operation::Delete {
            _ = start_sender.send(path.to_owned());
            _ = releases.lock().recv_timeout(2 * TIMEOUT);
        }
        Ok(())
    });
    fixture.writer.prune_below(250);
    let path = starts.recv_timeout(TIMEOUT).unwrap();
    fixture.sync_state(Some(create_state(1000))).unwrap();
    assert_eq!((fixture.reader.get_first_height(), path.exists()), (250, true));
    drop(release);
    assert!(fixture.writer.flush_items() && !path.exists());
    remove_fault_hooks(directory.path());
}

#[test]
fn stops_if_a_pruned_segment_cannot_be_deleted_and_deletes_it_after_the_next_start() {
    let (history, directory) = (History::generate(1, 300), create_directory());
    let config = create_config(directory.path(), &history);
    let fixture = Fixture::create_filled(&config, &history);
    let first_path = list_paths(&directory.path().join("log")).remove(0);
    add_fault_hook(directory.path(), |operation, _| match operation {
        Operation::Delete => Err(rustix::io::Errno::IO.into()),
        _ => Ok(()),
    });
    fixture.writer.prune_below(150);
    assert!(matches!(fixture.events.recv_timeout(TIMEOUT), Ok(StorageEvent::Failed(_))));
    remove_fault_hooks(directory.path());
    drop(fixture);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!((fixture.reader.get_first_height(), first_path.exists()), (150, true));
    fixture.writer.prune_below(250);
    assert!(fixture.writer.flush_items() && !first_path.exists());
}

/// Each final record directly follows a sync, so it would wait for the next one.
#[test]
fn final_block_becomes_readable_without_another_sync() {
    let (history, directory) = (History::generate(1, 6), create_directory());
    let fixture = Fixture::open(&create_config(directory.path(), &history)).unwrap();
    for record in &history.records {
        fixture.sync_state(None).unwrap();
        fixture.writer.append(record.clone());
        let LogRecord::Final(block) = record else { continue };
        match block.header.height {
            height @ 1..=3 => assert!(fixture.reader.wait_for_height(height, TIMEOUT)),
            height => wait_until("the block is readable", || fixture.reader.get_final_height() == height),
        }
    }
}
