//! Recoveries from backups of which none is complete.

use stockade_types::*;

use super::fixture::*;
use crate::*;

/// Recovers four empty disks from the merged `backups`, and checks that they have `chain` with its certificates.
fn check_merged_recovery(fixture: &Fixture, mut backups: Vec<Backup>, chain: &[TestBlock]) {
    (0..backups.len()).for_each(|index| fixture.delete_disk(index));
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, chain);
    let reader = stockade_storage::open(&fixture.get_member(3).storage, drop).unwrap().reader;
    for TestBlock { block, .. } in chain {
        assert_eq!(&reader.read_block(block.header.height).unwrap(), block);
    }
}

#[test]
fn keeps_the_history_of_a_shorter_backup_that_the_longest_has_pruned() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(9);
    let pruned = fixture.write_pruned_disk(0, &chain, 6);
    let complete = fixture.write_disk(1, list_records(&chain[..7], &[]), None);
    check_merged_recovery(&fixture, vec![pruned, complete], &chain);
}

#[test]
fn takes_each_damaged_block_from_the_backup_in_which_it_is_intact() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(9);
    // The damaged record ends the usable log of the first backup at height 5.
    let damage = [(9, encode(&chain[5].block.summary)), (7, b"message-2".to_vec())];
    let write_damaged_backup = |(index, (height, pattern)): (usize, &(usize, Vec<u8>))| {
        fixture.write_disk(index, list_records(&chain[..*height], &[]), None);
        damage_pattern(&fixture.get_backup_directory(index), pattern);
        fixture.open_backup(index)
    };
    check_merged_recovery(&fixture, damage.iter().enumerate().map(write_damaged_backup).collect(), &chain);
}

#[test]
fn keeps_the_summary_copies_of_a_damaged_archive_with_and_without_a_merge() {
    for is_merged in [false, true] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain[..6]).into());
        let records = [list_records(&chain[..6], &[]), vec![checkpoint], list_records(&chain[6..8], &[])];
        fixture.write_disk(0, records.concat(), None);
        for TestBlock { block, .. } in &chain[1..3] {
            damage_pattern(&fixture.get_backup_directory(0), &encode(&block.summary));
        }
        let mut backups = vec![fixture.open_backup(0)];
        if is_merged {
            backups.push(fixture.write_pruned_disk(1, &chain, 6));
            let merged = merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9));
            backups = vec![merged.unwrap().unwrap()];
            fixture.delete_disk(1);
        }
        fixture.delete_disk(0);
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        apply_plan(&recovery, backup, &fixture.get_member(3)).unwrap();
        let reader = stockade_storage::open(&fixture.get_member(3).storage, drop).unwrap().reader;
        assert!((2..=3).all(|height| reader.read_block(height).is_err()), "is_merged={is_merged}");
        let expected: Vec<_> = chain[..4].iter().map(|block| block.block.summary).collect();
        assert_eq!(reader.read_range_proof(1..=4).unwrap().summaries, expected, "is_merged={is_merged}");
    }
}

#[test]
fn merges_only_if_another_backup_adds_a_block_or_a_needed_snapshot() {
    let fixture = Fixture::new();
    let (chain, directory) = (fixture.build_expiring_chain(9), fixture.get_backup_directory(9));
    let backups = [fixture.write_pruned_disk(0, &chain, 6), fixture.write_pruned_disk(1, &chain[..8], 6)];
    assert!(merge_backups(&backups, &fixture.group.epochs, &directory).unwrap().is_none());
    fixture.write_snapshot(&fixture.get_backup_directory(1), &chain[..6]);
    let backups = [0, 1].map(|index| fixture.open_backup(index));
    let report =
        merge_backups(&backups, &fixture.group.epochs, &directory).unwrap().unwrap().verify().unwrap();
    assert_eq!((report.certified_height, report.snapshot_heights), (9, vec![6]));
}

#[test]
fn replaces_an_edited_checkpoint_that_the_longest_backup_cannot_refute() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "damaged"), (0, "b"), (0, "c"), (0, "d")]);
    let checkpoint = Checkpoint { replay_from_height: 4, ..fixture.create_checkpoint(&chain) };
    fixture.write_disk(
        0,
        [list_records(&chain, &[]), vec![LogRecord::Checkpoint(checkpoint.into())]].concat(),
        None,
    );
    damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[0].block.summary));
    let backups = vec![fixture.open_backup(0), fixture.write_disk(1, list_records(&chain[..3], &[]), None)];
    assert!(!backups[0].verify().unwrap().is_state_verified);
    check_merged_recovery(&fixture, backups, &chain);
}

#[test]
fn replaces_an_unsigned_snapshot_by_one_that_f_plus_one_backups_have() {
    // The edited backup is the longest, or as long as the others. It may also have their snapshot.
    for (shared_height, edited_height, has_both) in
        [(8, 6, false), (9, 6, false), (8, 7, false), (8, 7, true)]
    {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let write_snapshot = |index, height: usize, service_state: &[u8]| {
            let path = fixture.write_snapshot(&fixture.get_backup_directory(index), &chain[..height]);
            append_service_state(&path, service_state)
        };
        for (index, height) in [(0, 9), (1, shared_height), (2, shared_height)] {
            fixture.write_pruned_disk(index, &chain[..height], 6);
            fixture.delete_disk(index);
        }
        let edited_path = write_snapshot(0, edited_height, b"edited");
        let intact_paths: Vec<_> =
            (usize::from(!has_both)..3).map(|index| write_snapshot(index, 6, b"intact")).collect();
        let mut backups: Vec<_> = (0..3).map(|index| fixture.open_backup(index)).collect();
        let merged = merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9));
        backups.extend(merged.unwrap());
        let results = fixture.find_recovered_snapshots(&backups, &[&edited_path, &intact_paths[0]]);
        assert_eq!(results, [false, true], "shared_height={shared_height}, edited_height={edited_height}");
        assert_eq!(fixture.plan_recovery(&backups, 0).1.get_certified_height(), 9);
    }
}

#[test]
fn ends_the_log_below_a_lost_batch_that_no_snapshot_covers() {
    // The checkpoint is above the damaged block, so the copy starts from the snapshot or the genesis.
    for snapshot_height in [None, Some(3), Some(6)] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
        fixture.write_disk(0, [list_records(&chain, &[]), vec![checkpoint]].concat(), None);
        fixture.delete_disk(0);
        let directory = fixture.get_backup_directory(0);
        if let Some(height) = snapshot_height {
            append_service_state(&fixture.write_snapshot(&directory, &chain[..height]), b"state");
        }
        damage_pattern(&directory, b"message-6");
        let backup = fixture.open_backup(0);
        let expected = Some(6).filter(|_| snapshot_height != Some(6));
        assert_eq!(
            backup.find_unappliable_height().unwrap(),
            expected,
            "snapshot_height={snapshot_height:?}"
        );
        let is_refused =
            matches!(backup.check_service_replay(), Err(RecoveryError::UnappliableBlock { height: 6, .. }));
        assert_eq!(is_refused, snapshot_height == Some(3));

        let copies = [backup.copy_blocks_below(6, &fixture.get_backup_directory(9)).unwrap()];
        let (mut recovery, copy) = fixture.plan_recovery(&copies, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, copy).unwrap();
        assert_eq!((recovery.build_report().end_index, recovery.build_report().is_lossless), (5, false));
        fixture.check_recovery(&recovery, copy, &chain[..5]);
    }
}

#[test]
fn refuses_a_pruned_log_of_a_service_unless_an_intact_snapshot_covers_it() {
    for (has_service, height, is_damaged, expected) in
        [(true, 6, true, true), (true, 2, false, true), (true, 6, false, false), (false, 6, true, false)]
    {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(8);
        let backup = fixture.write_pruned_disk(0, &chain, 6);
        let path = fixture.write_snapshot(backup.get_directory(), &chain[..height]);
        let path = if has_service { append_service_state(&path, b"state") } else { path };
        if is_damaged {
            std::fs::write(path.with_extension("data"), b"damaged").unwrap();
        }
        let backups = [fixture.open_backup(0)];
        let result = backups[0].check_service_snapshot(&backups);
        assert_eq!(
            matches!(result, Err(RecoveryError::MissingServiceSnapshot { .. })),
            expected,
            "has_service={has_service} height={height} is_damaged={is_damaged}: {result:?}"
        );
    }
}

#[test]
fn lets_a_disk_with_blocks_above_a_damaged_one_sign_the_plan_of_a_merged_backup() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(9);
    fixture.write_disk(0, list_records(&chain, &[]), None);
    for directory in [fixture.get_backup_directory(0), fixture.get_member(0).storage.directory] {
        damage_pattern(&directory, &encode(&chain[5].block.summary));
        damage_pattern(&directory, b"message-2");
    }
    let mut backups =
        vec![fixture.open_backup(0), fixture.write_disk(1, list_records(&chain[..3], &[]), None)];
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    assert_eq!(backup.verify().unwrap().damaged_heights, [6..=9]);
    fixture.check_recovery(&recovery, backup, &chain[..5]);
    assert_eq!(fixture.get_member(0).list_replaced_logs().len(), 1);
}

#[test]
fn lets_a_disk_with_blocks_above_a_gap_sign_the_plan_of_a_backup_that_ends_in_the_gap() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(9);
    fixture.write_disk(0, list_records(&chain, &[]), None);
    for directory in [fixture.get_backup_directory(0), fixture.get_member(0).storage.directory] {
        for damaged in &chain[3..6] {
            damage_pattern(&directory, &encode(&damaged.block.summary));
        }
    }
    let mut backups =
        vec![fixture.open_backup(0), fixture.write_disk(1, list_records(&chain[..5], &[]), None)];
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).expect("the disk with a gap cannot sign");
    fixture.check_recovery(&recovery, backup, &chain[..5]);
    assert_eq!(fixture.get_member(0).list_replaced_logs().len(), 1);
}

#[test]
fn takes_the_service_snapshot_above_a_damaged_block_from_a_shorter_backup() {
    for own_height in [None, Some(1)] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let write_snapshot = |index, height: usize| {
            let path = fixture.write_snapshot(&fixture.get_backup_directory(index), &chain[..height]);
            append_service_state(&path, b"state")
        };
        fixture.write_disk(0, list_records(&chain, &[]), None);
        fixture.write_pruned_disk(1, &chain[..8], 6);
        (0..2).for_each(|index| fixture.delete_disk(index));
        damage_pattern(&fixture.get_backup_directory(0), b"message-2");
        own_height.map(|height| write_snapshot(0, height));
        let path = write_snapshot(1, 6);
        let mut backups: Vec<_> = (0..2).map(|index| fixture.open_backup(index)).collect();
        let merged = merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9));
        backups.extend(merged.unwrap());
        let backup = select_backup(&backups).unwrap();
        assert_eq!((backup.get_certified_height(), backup.find_unappliable_height().unwrap()), (9, None));
        assert_eq!(fixture.find_recovered_snapshots(&backups, &[&path]), [true]);
    }
}

#[test]
fn gives_a_disk_with_a_prefix_of_the_log_the_snapshot_above_a_damaged_block() {
    // The second disk has that block intact, and needs no snapshot.
    for (stored_height, expected) in [(2, true), (5, false)] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let directory = fixture.write_disk(0, list_records(&chain, &[]), None).directory;
        fixture.write_disk(1, list_records(&chain[..stored_height], &[]), None);
        damage_pattern(&directory, b"message-4");
        let path = fixture.write_snapshot(&directory, &chain[..6]);
        assert_eq!(fixture.find_recovered_snapshots(&[fixture.open_backup(0)], &[&path]), [expected]);
    }
}

/// Recovers from the backups of an archive without snapshots and of a member that has pruned below `snapshot_heights`.
/// Returns the first height of a member with `retention_s` that has lost its disk.
fn recover_from_archive(snapshot_heights: &[usize], retention_s: Option<u64>) -> u64 {
    recover_prefix_from_archive(snapshot_heights, retention_s, 0, 0)
}

/// Like [`recover_from_archive`], but the archive has joined by a state sync to `snapshot_height` unless that is 0, and the
/// member's disk has the blocks up to `stored_height`.
fn recover_prefix_from_archive(
    snapshot_heights: &[usize],
    retention_s: Option<u64>,
    snapshot_height: usize,
    stored_height: usize,
) -> u64 {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(12);
    let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain[..10]).into());
    let records = [list_records(&chain[..10], &[]), vec![checkpoint], list_records(&chain[10..], &[])];
    if snapshot_height == 0 {
        fixture.write_disk(0, records.concat(), None);
    } else {
        std::fs::remove_dir_all(fixture.write_pruned_disk(0, &chain[..10], snapshot_height).directory)
            .unwrap();
        let directory = fixture.write_disk(0, records[1..].concat(), None).directory;
        fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..snapshot_height]), 2);
    }
    if stored_height > 0 {
        fixture.write_disk(2, list_records(&chain[..stored_height], &[]), None);
    }
    let mut backups = vec![fixture.open_backup(0)];
    if !snapshot_heights.is_empty() {
        let directory = fixture.write_pruned_disk(1, &chain, 5).directory;
        for &height in snapshot_heights {
            fixture.confirm_snapshot(&fixture.write_snapshot(&directory, &chain[..height]));
        }
        backups.push(fixture.open_backup(1));
    }
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(5)).unwrap());
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let member = LocalMember { retention_s, ..fixture.get_member(2) };
    for _repetition in 0..2 {
        assert_eq!(apply_plan(&recovery, backup, &member).unwrap(), ApplyOutcome::Recovered);
    }
    create_backup(&member.storage, &fixture.get_backup_directory(6)).unwrap();
    let report = fixture.open_backup(6).verify().unwrap();
    assert!(
        report.is_state_verified && !report.lacks_snapshot && report.damaged_heights.is_empty(),
        "{report:?}"
    );
    assert_eq!((report.first_index, report.end_index), (report.first_height - 1, 12));
    report.first_height
}

#[test]
fn gives_a_pruning_member_only_the_retained_blocks_of_an_archive() {
    // The blocks are a second apart, and the checkpoint needs those from height 10.
    for (snapshot_heights, retention_s, expected_height) in [
        (&[6, 8][..], Some(0), 7),
        (&[6, 8], Some(7), 4),
        (&[10, 11], Some(0), 10),
        (&[6, 8], None, 1),
        (&[8], Some(0), 1),
    ] {
        let first_height = recover_from_archive(snapshot_heights, retention_s);
        assert_eq!(first_height, expected_height, "{snapshot_heights:?}, {retention_s:?}");
    }
}

#[test]
fn gives_a_lagging_pruning_member_only_the_retained_blocks_of_an_archive() {
    // A log that reaches the retained blocks is extended, as is that of a member without `retention_s`.
    for (stored_height, retention_s, expected_height) in
        [(2, Some(0), 7), (5, Some(0), 7), (6, Some(0), 1), (2, None, 1), (2, Some(3_600), 1)]
    {
        let first_height = recover_prefix_from_archive(&[6, 8], retention_s, 0, stored_height);
        assert_eq!(first_height, expected_height, "{stored_height}, {retention_s:?}");
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Service {
    Socket,
    Embedded,
    /// Embedded in an earlier release, which did not create `EMBEDDED_SERVICE_FILE`.
    EmbeddedWithoutMarker,
}

/// Returns what a member at `stored_height` stores after a recovery from an archive of 10 blocks.
fn recover_lagging_service(service: Service, stored_height: usize, has_service_state: bool) -> BackupReport {
    recover_configured_member(service, stored_height, has_service_state, |_| {}).unwrap()
}

fn recover_configured_member(
    service: Service,
    stored_height: usize,
    has_service_state: bool,
    configure_member: impl FnOnce(&mut LocalMember),
) -> Result<BackupReport, RecoveryError> {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(10);
    let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
    let directory =
        fixture.write_disk(0, [list_records(&chain, &[]), vec![checkpoint]].concat(), None).directory;
    for height in [6, 8] {
        let path = fixture.write_snapshot(&directory, &chain[..height]);
        let path = if has_service_state { append_service_state(&path, b"state") } else { path };
        fixture.confirm_snapshot(&path);
    }
    let has_service = (service == Service::Socket).then_some(true);
    let mut member = LocalMember { retention_s: Some(0), has_service, ..fixture.get_member(2) };
    configure_member(&mut member);
    if stored_height > 0 {
        fixture.write_disk(2, list_records(&chain[..stored_height], &[]), None);
        if service == Service::Embedded {
            std::fs::write(member.storage.directory.join(stockade_storage::EMBEDDED_SERVICE_FILE), [])
                .unwrap();
        }
    }
    let backups = [fixture.open_backup(0)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    assert_eq!(apply_plan(&recovery, backup, &member)?, ApplyOutcome::Recovered);
    create_backup(&member.storage, &fixture.get_backup_directory(6)).unwrap();
    fixture.open_backup(6).verify()
}

#[test]
fn refuses_to_omit_blocks_for_lack_of_space_unless_the_service_is_known() {
    for stored_height in [0, 2] {
        let recover_member = |has_service, has_service_state| {
            let result = recover_configured_member(
                Service::EmbeddedWithoutMarker,
                stored_height,
                has_service_state,
                |member| {
                    (member.has_service, member.storage.max_disk_bytes) = (has_service, 4_000);
                },
            );
            result.map(|report| report.first_height)
        };
        let result = recover_member(None, false);
        assert!(
            matches!(result, Err(RecoveryError::UnknownService { prunable_height: 7, .. })),
            "{result:?}"
        );
        assert_eq!(recover_member(Some(true), false).unwrap(), 1);
        assert_eq!(recover_member(Some(false), false).unwrap(), 7);
        assert_eq!(recover_member(None, true).unwrap(), 7);
    }
}

#[test]
fn merges_backups_with_different_damage_between_two_certificates() {
    for case @ (has_damaged_records, has_common_damage) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let fixture = Fixture::new();
        let mut chain = fixture.build_expiring_chain(9);
        chain[..6].iter_mut().for_each(|entry| std::sync::Arc::make_mut(&mut entry.block).certificate = None);
        let write_backup = |(index, height): (usize, usize)| {
            let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
            let directory = fixture
                .write_disk(index, [list_records(&chain, &[]), vec![checkpoint]].concat(), None)
                .directory;
            fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..8]), 2);
            // Earlier releases wrote no summary copies.
            std::fs::remove_file(directory.join("summaries")).unwrap();
            match has_damaged_records {
                true => damage_pattern(&directory, &stockade_types::encode(&chain[height - 1].block.summary)),
                false => damage_pattern(&directory, format!("message-{height}").as_bytes()),
            };
            if has_common_damage {
                damage_pattern(&directory, b"message-6");
            }
            fixture.open_backup(index)
        };
        let mut backups = Vec::from([(0, 5), (1, 3)].map(write_backup));
        backups.extend(
            merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap(),
        );
        let backup = select_backup(&backups).unwrap();
        let lost_heights: Vec<_> =
            (1..=9).filter(|&height| backup.read_whole_block(height).is_err()).collect();
        assert_eq!(lost_heights, Vec::from_iter(has_common_damage.then_some(6)), "{case:?}");
    }
}

#[test]
fn keeps_the_log_of_a_lagging_service_unless_a_snapshot_has_service_state() {
    assert_eq!(recover_lagging_service(Service::Socket, 2, true).first_height, 7);
    assert_eq!(recover_lagging_service(Service::Socket, 2, false).first_height, 1);
}

#[test]
fn gives_a_service_on_an_empty_disk_the_whole_log_and_no_snapshot_that_lacks_its_state() {
    let report = recover_lagging_service(Service::Socket, 0, false);
    assert_eq!((report.first_height, report.snapshot_heights), (1, vec![]));
    let report = recover_lagging_service(Service::Socket, 0, true);
    assert_eq!((report.first_height, report.snapshot_heights), (7, vec![6, 8]));
}

/// Neither the configuration nor an empty disk shows an embedded service.
#[test]
fn gives_an_embedded_service_on_an_empty_disk_the_whole_log_if_no_snapshot_has_its_state() {
    let first_height = recover_lagging_service(Service::Embedded, 0, false).first_height;
    assert_eq!(first_height, 1, "the service cannot replay height 1");
}

#[test]
fn keeps_the_log_of_a_lagging_embedded_service_of_an_earlier_release() {
    let first_height = recover_lagging_service(Service::EmbeddedWithoutMarker, 2, false).first_height;
    assert!(first_height <= 3, "the service cannot replay height 3, since first_height is {first_height}");
}

#[test]
fn keeps_the_log_of_a_lagging_embedded_service_without_a_snapshot() {
    let first_height = recover_lagging_service(Service::Embedded, 2, false).first_height;
    assert!(first_height <= 3, "the service cannot replay height 3, since first_height is {first_height}");
}

#[test]
fn gives_a_pruning_member_only_the_retained_blocks_of_an_archive_that_restored_a_snapshot() {
    assert_eq!(recover_prefix_from_archive(&[6, 8], Some(0), 3, 0), 7);
    assert_eq!(recover_prefix_from_archive(&[6, 8], None, 3, 0), 3);
}

/// Only the whole log verifies the state, and can supply a service or an empty member.
#[test]
fn gives_a_pruning_member_the_whole_log_if_no_backup_has_a_snapshot() {
    assert_eq!(recover_from_archive(&[], Some(0)), 1);
}

#[test]
#[should_panic(expected = "the member gets the whole archive")]
fn gives_a_pruning_member_only_the_retained_blocks_if_no_backup_has_a_snapshot() {
    assert!(recover_from_archive(&[], Some(0)) > 1, "the member gets the whole archive");
}

/// Block 6 has no certificate, so a log that ends below block 7 lacks the snapshot at height 6.
fn build_chain_with_uncertified_block(fixture: &Fixture) -> Vec<TestBlock> {
    let mut chain = fixture.build_expiring_chain(9);
    std::sync::Arc::make_mut(&mut chain[5].block).certificate = None;
    chain
}

#[test]
fn refuses_to_discard_the_only_snapshot_of_a_pruned_log() {
    let fixture = Fixture::new();
    let (chain, directory) = (build_chain_with_uncertified_block(&fixture), fixture.get_backup_directory(0));
    fixture.write_pruned_disk(0, &chain, 4);
    append_service_state(&fixture.write_snapshot(&directory, &chain[..6]), b"state");
    damage_pattern(&directory, b"message-7");
    let result = fixture.open_backup(0).copy_blocks_below(7, &fixture.get_backup_directory(9));
    assert!(result.is_err_and(|error| error.to_string().contains("would end at height 5")));
}

#[test]
fn discards_a_damaged_block_that_only_a_discarded_snapshot_covers() {
    let fixture = Fixture::new();
    let (chain, directory) = (build_chain_with_uncertified_block(&fixture), fixture.get_backup_directory(0));
    fixture.write_disk(0, list_records(&chain, &[]), None);
    for height in [2, 6] {
        append_service_state(&fixture.write_snapshot(&directory, &chain[..height]), b"state");
    }
    damage_pattern(&directory, b"message-4");
    damage_pattern(&directory, b"message-7");
    let copy = fixture.open_backup(0).copy_blocks_below(7, &fixture.get_backup_directory(9)).unwrap();
    assert_eq!((copy.get_certified_height(), copy.find_unappliable_height().unwrap()), (3, None));
}

#[test]
fn refuses_a_backup_whose_replay_needs_an_unconfirmed_record() {
    let fixture = Fixture::new();
    let (mut chain, directory) = (fixture.build_expiring_chain(9), fixture.get_backup_directory(0));
    let checkpoint = fixture.create_checkpoint(&chain);
    chain[0].block = chain[0].block.to_unconfirmed().into();
    let records =
        [list_records(&chain, &[]), vec![LogRecord::Checkpoint(checkpoint.clone().into())]].concat();
    let backup = fixture.write_disk(0, records, None);
    assert_eq!(backup.verify().unwrap().certified_height, 9);
    // The copy gets the result of the block's execution, so it needs no checkpoint.
    let copy = backup.copy_blocks_below(7, &fixture.get_backup_directory(9)).unwrap();
    assert_eq!((copy.get_certified_height(), copy.read_block(1).unwrap().is_unconfirmed()), (6, false));
    damage_pattern(&directory, &checkpoint.state);
    assert!(Backup::open(&directory, &fixture.group.epochs).is_err());
}

#[test]
fn takes_the_intact_summary_copy_of_a_block_that_every_backup_has_lost() {
    for damaged_index in 0..2 {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        let summary = chain[2].block.summary;
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
        for index in 0..2 {
            fixture.write_disk(index, [list_records(&chain, &[]), vec![checkpoint.clone()]].concat(), None);
            damage_pattern(&fixture.get_backup_directory(index), &encode(&summary));
            damage_pattern(&fixture.get_backup_directory(index), format!("message-{}", 5 + index).as_bytes());
        }
        let path = fixture.get_backup_directory(damaged_index).join("summaries");
        let mut content = std::fs::read(&path).unwrap();
        content[3 * encode(&summary).len()] ^= 2;
        std::fs::write(path, content).unwrap();
        let backups = [0, 1].map(|index| fixture.open_backup(index));
        let merged = merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9));
        assert_eq!(merged.unwrap().unwrap().reader.read_parent_summary(&chain[3].block.summary), Ok(summary));
    }
}

#[test]
fn recovers_a_confirmed_record_from_an_execution_or_another_backup() {
    for unconfirmed_heights in [&[3][..], &[3, 5], &[1, 5]] {
        let fixture = Fixture::new();
        let write_disk = |(index, &height): (usize, &usize)| {
            let mut chain = fixture.build_expiring_chain(9);
            let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
            chain[height - 1].block = chain[height - 1].block.to_unconfirmed().into();
            fixture.write_disk(index, [list_records(&chain, &[]), vec![checkpoint]].concat(), None)
        };
        let mut backups = Vec::from_iter(unconfirmed_heights.iter().enumerate().map(write_disk));
        assert_eq!(backups[0].find_unappliable_height().unwrap(), None);
        backups.extend(
            merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap(),
        );
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        let chain = fixture.build_expiring_chain(9);
        fixture.check_recovery(&recovery, backup, &chain);
        for index in 0..4 {
            let reader = stockade_storage::open(&fixture.get_member(index).storage, drop).unwrap().reader;
            for TestBlock { block, .. } in &chain {
                let height = block.header.height;
                assert!(reader.read_block(height).unwrap() == *block, "index={index}, height={height}");
            }
        }
    }
}

#[test]
fn discards_an_epoch_above_a_damaged_block_only_on_request_although_the_group_file_lacks_it() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_expiring_chain(4), &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    apply_plan(&recovery, backup, &fixture.get_member(0)).unwrap();
    create_backup(&fixture.get_member(0).storage, &fixture.get_backup_directory(1)).unwrap();
    let backups = [fixture.open_backup(1).copy_blocks_below(3, &fixture.get_backup_directory(9)).unwrap()];
    let plan_recovery = |discards_later_epochs| {
        create_plan(
            &backups,
            PlanOptions { discards_later_epochs, ..fixture.create_plan_options(&[]) },
            create_no_changes,
        )
    };
    assert!(matches!(plan_recovery(false), Err(RecoveryError::LaterEpochs { known_epoch: 1, .. })));
    let (plan, backup) = plan_recovery(true).unwrap();
    let mut recovery = Recovery::resume(backup, plan).unwrap();
    assert_eq!(recovery.build_report().discarded_epoch, Some(1));
    (0..3).for_each(|index| fixture.delete_disk(index));
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, &fixture.build_expiring_chain(2));
}

/// Returns the certified height after a merge of two backups of 9 blocks, with certificates at heights 3, 6 and 9.
fn merge_backups_with_damaged_records(damaged_heights: [usize; 2]) -> u64 {
    let fixture = Fixture::new();
    let mut chain = fixture.build_expiring_chain(9);
    for entry in chain.iter_mut().filter(|entry| entry.block.summary.height % 3 != 0) {
        std::sync::Arc::make_mut(&mut entry.block).certificate = None;
    }
    let mut backups = Vec::from([0, 1].map(|index| {
        let directory = fixture.write_disk(index, list_records(&chain, &[]), None).directory;
        std::fs::remove_file(directory.join("summaries")).unwrap();
        damage_pattern(&directory, &stockade_types::encode(&chain[damaged_heights[index] - 1].block.summary));
        fixture.open_backup(index)
    }));
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    select_backup(&backups).unwrap().get_certified_height()
}

#[test]
fn merges_a_backup_whose_damage_is_above_its_first_certificate() {
    assert_eq!(merge_backups_with_damaged_records([5, 8]), 9);
}

#[test]
fn merges_a_backup_whose_damage_is_below_its_first_certificate() {
    assert_eq!(merge_backups_with_damaged_records([2, 8]), 9, "the merge omits intact blocks");
}

#[test]
fn completes_a_block_of_which_each_backup_lacks_another_batch() {
    let fixture = Fixture::new();
    let chain = fixture.build_chain_with_batches(&[&["first batch", "second batch"], &["later"]]);
    let write_backup = |(index, payload): (usize, &str)| {
        let directory = fixture.write_disk(index, list_records(&chain, &[]), None).directory;
        damage_pattern(&directory, payload.as_bytes());
        fixture.open_backup(index)
    };
    check_merged_recovery(
        &fixture,
        [(0, "first batch"), (1, "second batch")].map(write_backup).into(),
        &chain,
    );
}

#[test]
fn continues_from_a_snapshot_above_a_closing_block_that_every_backup_has_lost() {
    let fixture = Fixture::new();
    // Each recovery appends two blocks, of which the second closes the epoch.
    let mut backups = [fixture.write_disk(0, list_records(&fixture.build_expiring_chain(2), &[]), None)];
    for index in 4..6 {
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        (0..3).for_each(|index| _ = std::fs::remove_dir_all(fixture.get_member(index).storage.directory));
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        apply_plan(&recovery, backup, &fixture.get_member(0)).unwrap();
        create_backup(&fixture.get_member(0).storage, &fixture.get_backup_directory(index)).unwrap();
        backups = [fixture.open_backup(index)];
    }
    let blocks = (1..=6).map(|height| backups[0].read_whole_block(height).unwrap());
    let chain: Vec<_> = blocks.map(|(block, batches)| TestBlock { block, batches }).collect();
    let backups = [(1, [1, 4, 5]), (2, [1, 3, 4])].map(|(index, damaged_heights)| {
        let directory = fixture.get_backup_directory(index);
        create_backup(&fixture.get_member(0).storage, &directory).unwrap();
        for height in damaged_heights {
            damage_pattern(&directory, &encode(&chain[height - 1].block.summary));
        }
        if index == 1 {
            fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..4]), 2);
        }
        fixture.open_backup(index)
    });
    let merged = merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9));
    let report = merged.unwrap().unwrap().verify().unwrap();
    assert_eq!((report.certified_height, report.epoch), (6, 2));
}
