//! Damaged, incomplete and forged backups.

use std::{fs, sync::Arc};

use stockade_types::*;

use super::fixture::*;
use crate::*;

#[test]
fn refuses_each_forged_part_of_a_block() {
    let forge_functions: [fn(&mut FinalBlock); 6] = [
        |block| block.header.timestamp_ms += 1,
        |block| block.summary.first_index += 1,
        |block| block.messages[0].id = Digest::ZERO,
        |block| block.messages[0].expires_at_ms += 1,
        |block| block.records.push((ReplicaId::from_index(0), "record".into())),
        |block| Arc::make_mut(block.certificate.as_mut().unwrap()).signatures[0].signature.0[0] ^= 1,
    ];
    for (index, forge_block) in forge_functions.into_iter().enumerate() {
        let fixture = Fixture::new();
        let mut chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
        forge_block(Arc::make_mut(&mut chain[1].block));
        let result = fixture.write_disk(0, list_records(&chain, &[]), None).verify();
        assert!(
            matches!(result, Err(RecoveryError::InvalidBackup { height: 2, .. })),
            "case {index}: {result:?}"
        );
    }
}

#[test]
fn reports_a_damaged_block_and_refuses_a_missing_segment() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "damaged"), (0, "c")]);
    drop(stockade_storage::open(&fixture.get_member(0).storage, drop).unwrap());
    fixture.write_disk(0, list_records(&chain, &[]), None);
    let directory = fixture.get_backup_directory(0);
    let path = damage_pattern(&directory, b"damaged");
    assert_eq!(
        Backup::open(&directory, &fixture.group.epochs).unwrap().verify().unwrap().damaged_heights,
        [2..=2]
    );
    fs::remove_file(path).unwrap();
    let error = Backup::open(&directory, &fixture.group.epochs).err().unwrap();
    assert!(error.to_string().contains("files are missing"), "{error}");
}

#[test]
fn refuses_backups_with_conflicting_certified_blocks() {
    let fixture = Fixture::new();
    let backups = [(0, "a"), (1, "b")].map(|(index, payload)| {
        fixture.write_disk(index, list_records(&fixture.build_message_chain(&[(0, payload)]), &[]), None)
    });
    let result = create_plan(&backups, fixture.create_plan_options(&backups), create_no_changes);
    assert!(matches!(result, Err(RecoveryError::ConflictingLogs { height: 1, .. })));
}

#[test]
fn recovers_from_a_backup_whose_newest_blocks_are_uncertified_or_follow_damage() {
    for is_damaged in [false, true] {
        let fixture = Fixture::new();
        let mut chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c"), (0, "d"), (0, "e")]);
        for block in chain[3..].iter_mut().filter(|_| !is_damaged) {
            Arc::make_mut(&mut block.block).certificate = None;
        }
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain[..2]).into());
        let records = [list_records(&chain[..2], &[]), vec![checkpoint], list_records(&chain[2..], &[])];
        fixture.write_disk(0, records.concat(), None);
        if is_damaged {
            damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[3].block.header));
        }
        fs::remove_dir_all(fixture.get_member(0).storage.directory).unwrap();
        let backups = [Backup::open(&fixture.get_backup_directory(0), &fixture.group.epochs).unwrap()];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&[0, 1, 2, 0, 1, 2], &mut recovery, backup).unwrap();
        assert_eq!(recovery.build_report().end_index, 3);
        fixture.check_recovery(&recovery, backup, &chain[..3]);
    }
}

#[test]
fn reports_a_pruned_log_that_no_snapshot_covers() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    assert!(fixture.write_pruned_disk(0, &chain, 6).verify().unwrap().lacks_snapshot);
    for (height, expected) in [(2, true), (6, false)] {
        fixture.write_snapshot(&fixture.get_backup_directory(0), &chain[..height]);
        assert_eq!(fixture.open_backup(0).verify().unwrap().lacks_snapshot, expected, "height={height}");
    }
}

#[test]
fn refuses_a_checkpoint_that_omits_live_messages() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    let checkpoint = Checkpoint { replay_from_height: 3, ..fixture.create_checkpoint(&chain) };
    let records = [list_records(&chain, &[]), vec![LogRecord::Checkpoint(checkpoint.into())]].concat();
    let result = fixture.write_disk(0, records, None).verify();
    assert!(matches!(result, Err(RecoveryError::InvalidBackup { .. })), "{result:?}");
}

#[test]
fn rebuilds_a_damaged_block_record_and_keeps_the_blocks_after_it() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c"), (0, "d")]);
    let records = [list_records(&chain[..1], &chain[1..2]), list_records(&chain[1..], &[])].concat();
    fixture.write_disk(0, records, None);
    damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[1].block.summary));
    fixture.delete_disk(0);
    let backups = [fixture.open_backup(0)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn rebuilds_an_unconfirmed_record_in_the_replay_range_instead_of_replaying_it() {
    for has_proposal in [true, false] {
        let fixture = Fixture::new();
        let create_chain = || fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c"), (0, "d")]);
        let (chain, mut stored) = (create_chain(), create_chain());
        stored[1].block = stored[1].block.to_unconfirmed().into();
        let proposed = if has_proposal { &chain[1..2] } else { &[] };
        let records = [list_records(&stored[..1], proposed), list_records(&stored[1..], &[])].concat();
        let backups = [fixture.write_disk(0, records, None)];
        assert_eq!(backups[0].get_certified_height(), 4);
        fixture.delete_disk(0);
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        fixture.check_recovery(&recovery, backup, &chain);
        let reader = stockade_storage::open(&fixture.get_member(3).storage, drop).unwrap().reader;
        assert!(!reader.read_block(2).unwrap().is_unconfirmed());
    }
}

#[test]
fn rebuilds_a_damaged_closing_block_from_its_epoch_proof() {
    let fixture = Fixture::new();
    let mut backups = [fixture.write_disk(0, list_records(&fixture.build_expiring_chain(1), &[]), None)];
    let mut closing_summaries = Vec::new();
    for index in 1..=2 {
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 10_000 * index as u64);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        for member in (0..4).map(|index| fixture.get_member(index)) {
            apply_plan(&recovery, backup, &member).unwrap();
        }
        closing_summaries.push(recovery.get_blocks().last().unwrap().0.summary);
        create_backup(&fixture.get_member(0).storage, &fixture.get_backup_directory(index)).unwrap();
        backups = [fixture.open_backup(index)];
    }
    damage_pattern(&fixture.get_backup_directory(2), &encode(&closing_summaries[0]));
    let report = fixture.open_backup(2).verify().unwrap();
    assert_eq!((report.epoch, report.certified_height), (2, closing_summaries[1].height));
    assert_eq!((report.rebuilt_heights, report.damaged_heights), (vec![closing_summaries[0].height], vec![]));
}

#[test]
fn counts_the_intact_blocks_that_follow_damage() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(9);
    fixture.write_disk(0, list_records(&chain, &[]), None);
    damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[4].block.summary));
    let backup = fixture.open_backup(0);
    assert_eq!(backup.get_certified_height(), 4);
    let count_omitted_blocks = |height| backup.list_omitted_heights(&backup, height).unwrap().count_heights();
    assert_eq!([4, 7, 9].map(count_omitted_blocks), [4, 2, 0]);
}

#[test]
fn refuses_a_backup_and_receipts_that_a_recovery_abandoned() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(4);
    let backups = [fixture.write_disk(0, list_records(&chain[..1], &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    for height in 1..=4 {
        let certificate = chain[height - 1].block.certificate.as_ref().unwrap();
        assert_eq!(
            recovery.get_epochs().verify_certificate(certificate).is_ok(),
            height == 1,
            "height={height}"
        );
        fixture.write_disk(3, list_records(&chain[..height], &[]), None);
        let result = Backup::open(&fixture.get_backup_directory(3), recovery.get_epochs());
        assert_eq!(
            matches!(result, Err(RecoveryError::AbandonedBackup { .. })),
            height > 1,
            "height={height}"
        );
        fixture.delete_disk(3);
        fs::remove_dir_all(fixture.get_backup_directory(3)).unwrap();
    }
}

#[test]
fn recovers_from_a_disk_whose_newest_checkpoint_is_above_its_newest_certificate() {
    let fixture = Fixture::new();
    let mut chain = fixture.build_expiring_chain(4);
    chain[2..].iter_mut().for_each(|block| Arc::make_mut(&mut block.block).certificate = None);
    let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
    let backups = [fixture.write_disk(0, [list_records(&chain, &[]), vec![checkpoint]].concat(), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, &chain[..2]);
}

#[test]
fn uses_only_a_snapshot_that_a_correct_member_has_signed() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(8);
    let path = fixture.write_snapshot(fixture.write_pruned_disk(0, &chain, 6).get_directory(), &chain[..6]);
    for (signer_count, expected) in [(1, false), (2, true)] {
        fixture.certify_snapshot(&path, signer_count);
        let (backup, storage) = (fixture.open_backup(0), fixture.get_member(signer_count).storage);
        let result = restore_backup(&backup, &storage);
        if expected {
            result.unwrap();
        } else {
            assert_eq!(list_refused_parts(result), [UnverifiedPart::Checkpoint]);
            restore_trusted_backup(&backup, &storage).unwrap();
        }
        assert_eq!(storage.directory.join("snapshots").join(path.file_name().unwrap()).exists(), expected);
        let report = backup.verify().unwrap();
        assert_eq!((report.lacks_snapshot, report.is_state_verified), (!expected, expected));
    }
}

#[test]
fn refuses_an_unsigned_snapshot_of_a_log_that_an_earlier_release_wrote() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(8), fixture.get_member(1).storage);
    let path = fixture.write_snapshot(fixture.write_pruned_disk(0, &chain, 6).get_directory(), &chain[..6]);
    restore_trusted_backup(&fixture.open_backup(0), &storage).unwrap();
    let is_restored = storage.directory.join("snapshots").join(path.file_name().unwrap()).exists();
    assert!(!is_restored, "a snapshot that nobody has signed is restored");
}

#[test]
fn gives_a_restored_disk_the_unsigned_snapshot_that_a_recovery_needs() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let path = fixture.write_snapshot(fixture.write_pruned_disk(0, &chain, 6).get_directory(), &chain[..6]);
    let backups = [fixture.open_backup(0)];
    restore_trusted_backup(&backups[0], &fixture.get_member(1).storage).unwrap();
    assert_eq!(fixture.find_recovered_snapshots(&backups, &[&path]), [true]);
}

#[test]
fn recovers_no_unsigned_snapshot_of_a_log_that_has_every_block() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let backup = fixture.write_disk(0, list_records(&chain, &[]), None);
    let path = fixture.write_snapshot(backup.get_directory(), &chain[..6]);
    assert_eq!(fixture.find_recovered_snapshots(&[fixture.open_backup(0)], &[&path]), [false]);
}

#[test]
fn refuses_an_edited_snapshot_in_the_only_backup_of_an_earlier_release() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let write_backup = |(index, service_state): (usize, &str)| {
        let path =
            fixture.write_snapshot(fixture.write_pruned_disk(index, &chain, 6).get_directory(), &chain[..6]);
        append_service_state(&path, service_state.as_bytes());
        fixture.open_backup(index)
    };
    let backups = [(0, "edited"), (1, "intact"), (2, "intact")].map(write_backup);
    for backup_count in [1, 2] {
        let parts = list_refused_parts(fixture.plan_verified_recovery(&backups[..backup_count]));
        assert!(matches!(parts[..], [UnverifiedPart::Snapshot { height: 6, .. }]), "{parts:?}");
    }
    let (mut recovery, backup) = fixture.plan_verified_recovery(&backups).unwrap();
    assert_eq!(backup.get_directory(), backups[1].get_directory());
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    assert_eq!(apply_plan(&recovery, backup, &fixture.get_member(3)).unwrap(), ApplyOutcome::Recovered);
}

#[test]
fn uses_a_backup_whose_height_index_or_description_is_damaged() {
    for name in ["heights", "backup"] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(8);
        let path =
            fixture.write_disk(0, list_records(&chain[..7], &chain[7..]), chain.last()).directory.join(name);
        let mut content = fs::read(&path).unwrap();
        let offset = content.len() / 2;
        content[offset] ^= 4;
        fs::write(&path, &content).unwrap();
        let backups = [fixture.open_backup(0)];
        assert_eq!(backups[0].verify().unwrap().damaged_heights, [], "name={name}");
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        fixture.check_recovery(&recovery, backup, &chain);
        assert!(fs::read(&path).unwrap() == content, "the backup was written");
    }
}

#[test]
fn does_not_report_the_backup_of_a_just_restored_snapshot_as_invalid() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(8), fixture.get_member(0).storage);
    let checkpoint = Checkpoint { replay_from_height: 9, ..fixture.create_checkpoint(&chain) };
    let writer = stockade_storage::open(&storage, drop).unwrap().writer;
    writer.install_checkpoint(checkpoint.into(), Vec::new(), 8);
    writer.sync(0, None);
    drop(writer);
    create_backup(&storage, &fixture.get_backup_directory(0)).unwrap();
    let result = Backup::open(&fixture.get_backup_directory(0), &fixture.group.epochs)
        .and_then(|backup| backup.verify());
    assert!(matches!(result, Err(RecoveryError::NoCertifiedBlock { height: 8, .. })), "{result:?}");
}

#[test]
fn continues_from_a_snapshot_after_a_damaged_block_that_cannot_be_rebuilt() {
    for is_pruned in [false, true] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(9);
        match is_pruned {
            true => fixture.write_pruned_disk(0, &chain, 5),
            false => fixture.write_disk(0, list_records(&chain, &[]), None),
        };
        // Member 1 is behind the damaged block.
        fixture.write_disk(1, list_records(&chain[..4], &[]), None);
        for directory in [fixture.get_backup_directory(0), fixture.get_member(0).storage.directory] {
            fixture.write_snapshot(&directory, &chain[..7]);
            damage_pattern(&directory, &encode(&chain[4].block.summary));
        }
        let backups = [fixture.open_backup(0)];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        assert_eq!(recovery.build_report().end_index, 9, "is_pruned={is_pruned}");
        for member in (0..4).map(|index| fixture.get_member(index)) {
            apply_plan(&recovery, backup, &member).unwrap();
            let disk = crate::locked_disk::LockedDisk::open(&member.storage).unwrap();
            assert_eq!(disk.storage.reader.get_final_height(), 11);
            assert_eq!(disk.storage.reader.read_block(6).unwrap(), chain[5].block);
        }
    }
}

#[test]
fn copies_an_unreadable_snapshot_file_as_damage() {
    for extension in ["manifest", "standing", "data"] {
        let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
        let chain = fixture.build_expiring_chain(8);
        fixture.write_pruned_disk(0, &chain, 6);
        let storage = fixture.get_member(0).storage;
        let [older_path, newer_path] = [6, 7].map(|height| {
            let path = fixture.write_snapshot(&storage.directory, &chain[..height]);
            fixture.certify_snapshot(&path, 2);
            path.with_extension(extension)
        });
        // With both snapshots unreadable, none covers the pruned blocks.
        for (index, path, expected_lacks_snapshot) in [(1, older_path, false), (2, newer_path, true)] {
            fs::remove_file(&path).unwrap();
            // A directory can be opened, but each read fails.
            fs::create_dir(&path).unwrap();
            create_backup(&storage, &fixture.get_backup_directory(index)).unwrap();
            let report = fixture.open_backup(index).verify().unwrap();
            assert_eq!(report.lacks_snapshot, expected_lacks_snapshot, "extension={extension}");
        }
        let target_directory = fixture.get_backup_directory(3);
        let error =
            snapshots::copy_snapshots(&storage.directory, &target_directory, false, |_| true).unwrap_err();
        assert!(error.to_string().contains(&format!("read {}", storage.directory.display())), "{error}");
    }
}

#[test]
fn recovers_without_the_checkpoint_and_the_snapshot_of_a_lost_last_block() {
    for case in [(false, false, true), (true, false, true), (true, true, true), (true, true, false)] {
        let ((keeps_disk, has_later_segment, has_checkpoint), fixture) = (case, Fixture::new());
        let (chain, storage) = (fixture.build_expiring_chain(4), fixture.get_member(0).storage);
        let later_records = Vec::from_iter(
            has_checkpoint.then(|| LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into())),
        );
        fixture.write_disk(0, [list_records(&chain, &[]), later_records].concat(), None);
        let snapshot_path = fixture.write_snapshot(&storage.directory, &chain);
        if has_later_segment {
            let state = fixture.read_signing_state(0);
            locked_disk::LockedDisk::open(&storage).unwrap().sync_state(Some(state)).unwrap();
        }
        let (last, kept_blocks) = chain.split_last().unwrap();
        damage_pattern(&storage.directory, &encode(&last.block.summary));
        create_backup(&storage, &fixture.get_backup_directory(1)).unwrap();
        if !keeps_disk {
            fixture.delete_disk(0);
        }
        let backups = [fixture.open_backup(1)];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        while recovery.get_round().is_some() {
            fixture.sign_as(&[0, 1, 2], &mut recovery, backup).unwrap();
        }
        fixture.check_recovery(&recovery, backup, kept_blocks);
        assert!(!snapshot_path.exists(), "case={case:?}");
    }
}

#[test]
fn reports_a_backup_without_the_signing_state_and_recovers_its_blocks() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(4), fixture.get_member(0).storage);
    let backup = fixture.write_disk(0, list_records(&chain[..3], &chain[3..]), chain.last());
    assert!(!backup.verify().unwrap().is_end_unread);
    for _copy in 0..2 {
        damage_pattern(&storage.directory, &encode(&backup.prepared.as_ref().unwrap().signatures[0]));
    }
    create_backup(&storage, &fixture.get_backup_directory(1)).unwrap();
    let backups = [fixture.open_backup(1)];
    assert!(backups[0].verify().unwrap().is_end_unread);
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    assert!(!recovery.build_report().is_lossless);
    fixture.check_recovery(&recovery, backup, &chain[..3]);
}

#[test]
fn reports_a_snapshot_whose_certification_is_damaged() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(8);
    let backup = fixture.write_pruned_disk(0, &chain, 6);
    let paths = [6, 7, 8].map(|height| fixture.write_snapshot(backup.get_directory(), &chain[..height]));
    fs::write(paths[0].with_extension("standing"), []).unwrap();
    fixture.certify_snapshot(&paths[1], 2);
    let report = fixture.open_backup(0).verify().unwrap();
    assert_eq!((report.damaged_snapshot_heights, report.snapshot_heights), (vec![6], vec![7, 8]));
}

#[test]
fn refuses_a_pruned_log_without_a_snapshot_if_every_manifest_is_damaged() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let directory = fixture.write_pruned_disk(0, &chain, 6).directory;
    fs::write(fixture.write_snapshot(&directory, &chain[..6]), []).unwrap();
    let backups = [fixture.open_backup(0)];
    let result = backups[0].check_service_snapshot(&backups);
    assert!(matches!(result, Err(RecoveryError::MissingServiceSnapshot { .. })), "{result:?}");
    // This snapshot does not cover the pruned blocks, but shows that the group has no service.
    fixture.write_snapshot(&directory, &chain[..2]);
    backups[0].check_service_snapshot(&backups).unwrap();
}

#[test]
fn names_the_remedy_if_the_disk_of_a_signer_is_unreadable() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_expiring_chain(2), &[]), None)];
    let path = damage_pattern(&fixture.get_member(0).storage.directory, b"message-2");
    fs::remove_file(&path).unwrap();
    // A directory can be opened, but each read fails.
    fs::create_dir(&path).unwrap();
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    let error = fixture.sign_as(&[0], &mut recovery, backup).unwrap_err();
    assert!(error.to_string().contains("`stockade backup create`"), "{error}");
    fixture.delete_disk(0);
    fixture.sign_as(&[0], &mut recovery, backup).unwrap();
}

#[test]
fn derives_the_true_records_of_a_single_holder_up_to_a_block_without_its_batches() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (1, "b"), (0, "c")]);
    let mut stored = fixture.build_message_chain(&[(0, "a"), (1, "b"), (0, "c")]);
    stored.iter_mut().for_each(|model| model.block = model.block.to_unconfirmed().into());
    Arc::make_mut(&mut stored[1].block).messages[0].batch_index += 1;
    Arc::make_mut(&mut stored[2].block).batches.clear();
    let checkpoint = Checkpoint { replay_from_height: 4, ..fixture.create_checkpoint(&chain) };
    let records = [list_records(&stored, &[]), vec![LogRecord::Checkpoint(checkpoint.into())]].concat();
    let backup = fixture.write_disk(0, records, None);
    let mut executor = LogExecutor::new(fixture.group.epochs.get_genesis().clone());
    assert_eq!(executor.derive_record(&backup.reader, 1, || false), None);
    for height in [2, 2, 1, 3, 2] {
        let expected = (height < 3).then(|| chain[height as usize - 1].block.clone());
        assert_eq!(executor.derive_record(&backup.reader, height, || true), expected, "height={height}");
    }
}

#[test]
fn checks_the_checkpoint_by_executing_unconfirmed_blocks() {
    for replay_from_height in [2, 4] {
        let fixture = Fixture::new();
        let group_id = fixture.group.membership.group_id;
        let expiring = BatchContent::Messages(vec![Message::new(group_id, &[], 1_500, b"a").unwrap()]);
        let contents = [expiring, create_content(group_id, "b"), create_content(group_id, "c")];
        let mut chain = fixture.build_chain(contents.map(|content| (0, Some(content))).into());
        let checkpoint = Checkpoint { replay_from_height, ..fixture.create_checkpoint(&chain) };
        chain[0].block = chain[0].block.to_unconfirmed().into();
        let records = [list_records(&chain, &[]), vec![LogRecord::Checkpoint(checkpoint.into())]].concat();
        let result = fixture.write_disk(0, records, None).verify();
        if replay_from_height == 2 {
            assert!(result.unwrap().is_state_verified);
        } else {
            assert!(matches!(result, Err(RecoveryError::InvalidBackup { .. })), "{result:?}");
        }
    }
}

#[test]
fn does_not_restore_an_edited_state_that_damage_makes_unverifiable() {
    for case in ["damaged record", "damaged batch", "pruned log"] {
        let fixture = Fixture::new();
        let mut chain = fixture.build_message_chain(&[(0, "damaged"), (0, "b"), (0, "c")]);
        Arc::make_mut(&mut chain[0].block).messages[0].expires_at_ms = 1_000;
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
        if case == "pruned log" {
            fixture.write_pruned_disk(0, &chain, 2);
        } else {
            fixture.write_disk(0, [list_records(&chain, &[]), vec![checkpoint]].concat(), None);
            let pattern =
                if case == "damaged record" { encode(&chain[0].block.summary) } else { b"damaged".to_vec() };
            damage_pattern(&fixture.get_backup_directory(0), &pattern);
        }
        let (backup, storage) = (fixture.open_backup(0), fixture.get_member(1).storage);
        let error = restore_backup(&backup, &storage).expect_err(case);
        assert!(error.to_string().contains("--allow-unverified-state"), "{case}: {error}");
        restore_trusted_backup(&backup, &storage).unwrap();
        assert_eq!(stockade_storage::open(&storage, drop).unwrap().reader.get_final_height(), 3, "{case}");
        assert_eq!(
            list_refused_parts(fixture.plan_verified_recovery(&[backup])),
            [UnverifiedPart::Checkpoint],
            "{case}"
        );
    }
}

#[test]
fn keeps_or_reports_the_blocks_from_an_unconfirmed_repair() {
    for case @ (height, has_batches) in [(2, true), (4, true), (2, false), (4, false)] {
        let fixture = Fixture::new();
        let mut chain = fixture.build_expiring_chain(4);
        let mut block = chain[height - 1].block.to_unconfirmed();
        block.batches.retain(|_| has_batches);
        chain[height - 1].batches.retain(|_| has_batches);
        chain[height - 1].block = block.into();
        let report = fixture.write_disk(0, list_records(&chain, &[]), None).verify().unwrap();
        let expected = if has_batches { (4, None) } else { (height as u64 - 1, Some(height as u64..=4)) };
        assert_eq!(
            (report.certified_height, report.damaged_heights.first().cloned()),
            expected,
            "case={case:?}"
        );
    }
}

#[test]
fn refuses_a_checkpoint_that_replaces_a_live_message() {
    let fixture = Fixture::new();
    let [chain, other_chain] = ["a", "b"].map(|payload| fixture.build_message_chain(&[(0, payload)]));
    for (index, source) in [&chain, &other_chain].into_iter().enumerate() {
        let entries = stockade_consensus::Ledger::encode_live_entries(&source[0].block, 1_000);
        let state = [&fixture.create_checkpoint(&chain).state[..], &entries].concat().into();
        let checkpoint = Checkpoint { height: 1, replay_from_height: 2, state };
        let records = [list_records(&chain, &[]), vec![LogRecord::Checkpoint(checkpoint.into())]].concat();
        let result = fixture.write_disk(index, records, None).verify();
        assert_eq!(result.is_ok(), index == 0, "{result:?}");
    }
}

#[test]
fn refuses_a_confirmed_record_that_locates_a_message_at_its_duplicate() {
    let fixture = Fixture::new();
    let message = Message::new(fixture.group.membership.group_id, &[], 100_000, b"a").unwrap();
    let mut chain = fixture.build_chain(vec![(0, Some(BatchContent::Messages(vec![message; 2])))]);
    Arc::make_mut(&mut chain[0].block).messages[0].entry_index = 1;
    let result = fixture.write_disk(0, list_records(&chain, &[]), None).verify();
    assert!(matches!(result, Err(RecoveryError::InvalidBackup { height: 1, .. })), "{result:?}");
}

#[test]
fn refuses_a_checkpoint_that_was_edited_together_with_an_unsigned_snapshot() {
    let fixture = Fixture::new();
    let mut chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    Arc::make_mut(&mut chain[0].block).messages[0].expires_at_ms = 1_000;
    fixture.write_snapshot(fixture.write_pruned_disk(0, &chain, 2).get_directory(), &chain[..2]);
    let result = restore_backup(&fixture.open_backup(0), &fixture.get_member(1).storage);
    assert_eq!(list_refused_parts(result), [UnverifiedPart::Checkpoint]);
}

#[test]
fn omits_a_snapshot_whose_manifest_was_never_written() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(2), fixture.get_member(0).storage);
    fs::write(fixture.write_snapshot(&storage.directory, &chain), []).unwrap();
    let report = fixture.write_disk(0, list_records(&chain, &[]), None).verify().unwrap();
    assert_eq!((report.damaged_snapshot_heights, report.snapshot_heights), (vec![], vec![]));
}
