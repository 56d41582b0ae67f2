//! What `apply_plan` and `restore_backup` leave in a data directory.

use std::{fs, path::Path, sync::Arc, time::Duration};

use stockade_results::{ResultBuffer, ResultRecorder, ResultStore};
use stockade_storage::IdLookup;
use stockade_types::*;

use super::fixture::*;
use crate::*;

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

/// Returns eight blocks, of which the last two lack a certificate, and their records with a checkpoint at height 5.
fn build_uncertified_log(fixture: &Fixture) -> (Vec<TestBlock>, Vec<LogRecord>) {
    let mut chain = fixture.build_expiring_chain(8);
    chain[6..].iter_mut().for_each(|block| Arc::make_mut(&mut block.block).certificate = None);
    let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain[..5]).into());
    let records = [list_records(&chain[..5], &[]), vec![checkpoint], list_records(&chain[5..], &[])].concat();
    (chain, records)
}

#[test]
fn imports_the_intact_blocks_below_a_damaged_one() {
    let fixture = Fixture::new();
    let (chain, records) = build_uncertified_log(&fixture);
    fixture.write_disk(0, records, None);
    damage_pattern(&fixture.get_backup_directory(0), &encode(&chain[2].block.header));
    fixture.delete_disk(0);
    let backups = [fixture.open_backup(0)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    apply_plan(&recovery, backup, &fixture.get_member(1)).unwrap();
    let storage = stockade_storage::open(&fixture.get_member(1).storage, drop).unwrap();
    assert_eq!(storage.reader.get_final_height(), 8);
    let readable_heights: Vec<_> =
        (1..=6).filter(|&height| storage.reader.read_block(height).is_ok()).collect();
    assert_eq!(readable_heights, [1, 2, 4, 5, 6]);
}

#[test]
fn leaves_no_file_of_a_failed_import_and_completes_a_repeated_one() {
    let fixture = Fixture::new();
    let (chain, records) = build_uncertified_log(&fixture);
    let (backup, storage) = (fixture.write_disk(0, records, None), fixture.get_member(1).storage);
    let paths = [4, 5].map(|height| fixture.write_snapshot(backup.get_directory(), &chain[..height]));
    paths.iter().for_each(|path| fixture.certify_snapshot(path, 2));
    backup.verify().unwrap();
    // Reading a directory fails, after the log and the first snapshot are copied.
    let data_path = paths[1].with_extension("data");
    fs::remove_file(&data_path).and_then(|()| fs::create_dir(&data_path)).unwrap();
    restore_backup(&backup, &storage).unwrap_err();
    assert!(!storage.directory.join("importing").exists());
    assert_eq!(list_names(&storage.directory.join("snapshots")), [""; 0]);
    assert_eq!(stockade_storage::open(&storage, drop).unwrap().reader.get_stored_height(), 0);

    fs::remove_file(&paths[1]).unwrap();
    // A killed import leaves its staging directory.
    fs::create_dir_all(storage.directory.join("importing/log/partial")).unwrap();
    restore_backup(&backup, &storage).unwrap();
    let reader = stockade_storage::open(&storage, drop).unwrap().reader;
    assert_eq!((reader.get_first_height(), reader.get_final_height()), (1, 6));
}

#[test]
fn deletes_the_snapshots_of_the_heights_that_the_recovery_reuses() {
    check_snapshots_of_reused_heights(true);
}

/// Earlier releases stored no signatures with a snapshot.
#[test]
fn deletes_the_unsigned_snapshots_of_the_heights_that_the_recovery_reuses() {
    check_snapshots_of_reused_heights(false);
}

fn check_snapshots_of_reused_heights(is_reused_height_signed: bool) {
    let fixture = Fixture::new();
    let (chain, records) = build_uncertified_log(&fixture);
    fixture.write_disk(0, records, None);
    fixture.delete_disk(0);
    // Member 1 has lost its unsynced blocks, and member 2 its whole log.
    fixture.write_disk(1, list_records(&chain[..6], &[]), None);
    let [first, second] = [1, 2].map(|index| fixture.get_member(index).storage.directory);
    for directory in [fixture.get_backup_directory(0), first, second] {
        fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..5]), 2);
        let manifest_path = fixture.write_snapshot(&directory, &chain[..7]);
        if is_reused_height_signed {
            fixture.certify_snapshot(&manifest_path, 2);
        }
    }
    let backups = [fixture.open_backup(0)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    for member in (0..4).map(|index| fixture.get_member(index)) {
        apply_plan(&recovery, backup, &member).unwrap();
        let names = list_names(&member.storage.directory.join("snapshots"));
        assert!(names.len() == 3 && names.iter().all(|name| name.starts_with("5-")), "{names:?}");
    }
}

#[test]
fn reports_the_checkpoint_above_unreadable_blocks() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(3), fixture.get_member(0).storage);
    let checkpoint = fixture.create_checkpoint(&chain);
    let record = LogRecord::Checkpoint(checkpoint.clone().into());
    fixture.write_disk(0, [list_records(&chain, &[]), vec![record]].concat(), None);
    for block in &chain[1..] {
        damage_pattern(&storage.directory, &encode(&block.block.summary));
    }
    let recovered = stockade_storage::open(&storage, drop).unwrap().recovered;
    assert_eq!((recovered.unreplayed_headers, recovered.unreplayed_checkpoints), (vec![], vec![checkpoint]));
}

#[test]
fn deletes_the_id_runs_of_the_heights_that_the_recovery_reuses() {
    for keeps_log_prefix in [false, true] {
        let fixture = Fixture::new();
        let (group_id, member) = (fixture.group.membership.group_id, fixture.get_member(0));
        let chain = fixture.build_message_chain(&[(0, "a"), (1, "recovered")]);
        let mut backups = vec![fixture.write_disk(0, list_records(&chain[..1], &[]), None)];
        let log_directory = member.storage.directory.join("log");
        let prefix_names = list_names(&log_directory);

        // This many blocks fill a run.
        let empty_blocks = (0..4_100).map(|_| (0, None));
        let abandoned = fixture.build_uncertified_chain(
            [(0, Some(create_content(group_id, "a")))].into_iter().chain(empty_blocks).collect(),
        );
        let storage = stockade_storage::open(&member.storage, drop).unwrap();
        list_records(&abandoned[1..], &[]).into_iter().for_each(|record| storage.writer.append(record));
        let has_run = |_| {
            std::thread::sleep(Duration::from_millis(20));
            list_names(&member.storage.directory.join("ids")).iter().any(|name| name.ends_with(".run"))
        };
        assert!((0..3_000).any(has_run));
        drop(storage);
        for name in list_names(&log_directory) {
            if !(keeps_log_prefix && prefix_names.contains(&name)) {
                fs::remove_file(log_directory.join(name)).unwrap();
            }
        }

        backups.push(fixture.write_disk(1, list_records(&chain[..1], &chain[1..]), chain.last()));
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        apply_plan(&recovery, backup, &member).unwrap();
        let storage = stockade_storage::open(&member.storage, drop).unwrap();
        let mut lookups = (0..3_000).map(|_| storage.reader.find_message(chain[1].block.messages[0].id));
        let lookup = lookups.find(|lookup| *lookup != IdLookup::Incomplete);
        assert_eq!(lookup, Some(IdLookup::Found { height: 2, index: 1 }));
    }
}

#[test]
fn recovers_the_disk_whose_backup_ends_with_uncertified_blocks() {
    let fixture = Fixture::new();
    let (chain, records) = build_uncertified_log(&fixture);
    let backups = [fixture.write_disk(0, records, None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, &chain[..6]);
    let storage = fixture.get_member(0).storage;
    let replaced = stockade_storage::open_copy(&storage.directory.join("replaced-log-1"), storage.group_id);
    assert_eq!(replaced.unwrap().reader.get_final_height(), 8);
}

#[test]
fn gives_no_signing_state_to_a_second_disk_of_a_member_that_applied_the_plan() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    // Member 1 has signed, and gets its old group file back. Member 3 has not, and keeps the new one.
    for (index, known_epochs) in [(1, &fixture.group.epochs), (3, recovery.get_epochs())] {
        let member = LocalMember { known_epochs: known_epochs.clone(), ..fixture.get_member(index) };
        for member in [&fixture.get_member(index), &member] {
            assert_eq!(apply_plan(&recovery, backup, member).unwrap(), ApplyOutcome::Recovered);
        }
        fixture.delete_disk(index);
        for _ in 0..2 {
            let outcome = apply_plan(&recovery, backup, &member).unwrap();
            assert_eq!(stockade_storage::open(&member.storage, drop).unwrap().recovered.signing_state, None);
            assert_eq!(outcome, ApplyOutcome::RecoveredWithoutSigningState);
        }
    }
}

#[test]
fn gives_a_signing_state_to_a_disk_that_was_initialized_with_the_recovered_group_file() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let member = LocalMember { known_epochs: recovery.get_epochs().clone(), ..fixture.get_member(3) };
    stockade_storage::initialize(&member.storage).unwrap();
    assert_eq!(apply_plan(&recovery, backup, &member).unwrap(), ApplyOutcome::Recovered);
    assert_eq!(fixture.read_signing_state(3), SigningState { epoch: 1, ..SigningState::default() });
}

#[test]
fn keeps_the_vote_of_a_signer_whose_log_ends_below_a_pruned_backup() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let backups = [
        fixture.write_pruned_disk(0, &chain, 6),
        fixture.write_disk(1, list_records(&chain[..2], &[]), None),
    ];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let member = fixture.get_member(1);
    assert_eq!(apply_plan(&recovery, backup, &member).unwrap(), ApplyOutcome::Recovered);
    assert!(member.storage.directory.join("replaced-log-1/log").exists());
}

#[test]
fn adopting_a_key_gives_a_restored_directory_no_vote() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let (key, replica) = (SecretKey::from_seed([5; 32]), ReplicaId::from_index(3));
    let (public_key, old_member) = (key.get_public_key(), fixture.get_member(3));
    let Member { peer_address, api_address, .. } = fixture.group.membership.epoch.members[3].clone();
    let changes = vec![Change::Replace { replica, public_key, peer_address, api_address }];
    let create_changes = |_: &EpochChain| Ok::<_, RecoveryError>(changes);
    let (plan, backup) =
        create_plan(&backups, fixture.create_plan_options(&backups), create_changes).unwrap();
    let mut recovery = Recovery::resume(backup, plan).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    restore_backup(backup, &old_member.storage).unwrap();
    let storage = stockade_storage::StorageConfig { public_key, ..old_member.storage };
    let member = LocalMember { key, storage, known_epochs: recovery.get_epochs().clone(), ..old_member };
    assert!(adopt_key(&member).unwrap());
    assert_eq!(stockade_storage::open(&member.storage, drop).unwrap().recovered.signing_state, None);
}

/// With `starts_replica`, the replica opens the directory before the command is repeated.
fn check_interrupted_import(starts_replica: bool) {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a")]);
    let backups = [fixture.write_disk(0, list_records(&chain, &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let member = fixture.get_member(1);
    restore_backup(backup, &member.storage).unwrap();
    let directory = &member.storage.directory;
    fs::create_dir_all(directory.join("importing/discarded")).unwrap();
    for name in ["identity", "log"] {
        fs::rename(directory.join(name), directory.join("importing").join(name)).unwrap();
    }
    if starts_replica {
        drop(stockade_storage::open(&member.storage, drop).unwrap());
    }
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn keeps_the_vote_of_a_signer_whose_import_was_killed_between_two_renames() {
    check_interrupted_import(false);
}

#[test]
fn keeps_the_vote_of_a_signer_whose_replica_starts_after_an_interrupted_import() {
    check_interrupted_import(true);
}

/// The source may have signed them without syncing the state that covers them.
#[test]
fn restores_no_unordered_batch_and_no_unfinalized_proposal() {
    for has_batch in [false, true] {
        let fixture = Fixture::new();
        let (chain, target) = (fixture.build_expiring_chain(4), fixture.get_member(1).storage);
        let unfinalized_records =
            if has_batch { chain[3].to_batch_records() } else { vec![chain[3].to_proposal_record()] };
        let backup =
            fixture.write_disk(0, [list_records(&chain[..3], &[]), unfinalized_records].concat(), None);
        restore_backup(&backup, &target).unwrap();
        let stockade_storage::Storage { recovered, reader, .. } =
            stockade_storage::open(&target, drop).unwrap();
        assert_eq!((recovered.batches.len(), recovered.proposals.len()), (0, 0), "has_batch={has_batch}");
        assert_eq!(reader.read_messages(3, 0..9, usize::MAX).unwrap(), chain[2].batches[0].messages);
    }
}

#[test]
fn restores_no_checkpoint_other_than_the_verified_one() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    let edited = Checkpoint { replay_from_height: 3, ..fixture.create_checkpoint(&chain[..2]) };
    let checkpoints = [edited, fixture.create_checkpoint(&chain)].map(Arc::new).map(LogRecord::Checkpoint);
    let backup = fixture.write_disk(0, [list_records(&chain, &[]), checkpoints.into()].concat(), None);
    let storage = fixture.get_member(1).storage;
    restore_backup(&backup, &storage).unwrap();
    // The damage is in the replay range of the verified checkpoint, so a start looks for an older one.
    damage_pattern(&storage.directory, &encode(&chain[2].block.summary));
    assert_eq!(stockade_storage::open(&storage, drop).unwrap().recovered.checkpoint, None);
}

#[test]
fn refuses_a_first_index_that_differs_from_the_first_block() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(8);
    let writer = stockade_storage::open(&fixture.get_member(0).storage, drop).unwrap().writer;
    writer.install_checkpoint(fixture.create_checkpoint(&chain[..6]).into(), Vec::new(), 7);
    list_records(&chain[5..], &[]).into_iter().for_each(|record| writer.append(record));
    drop(writer);
    let result = fixture.write_disk(0, Vec::new(), None).verify();
    assert!(matches!(result, Err(RecoveryError::InvalidBackup { height: 6, .. })), "{result:?}");
}

/// Returns a backup with a verifiable state, in which block 2 is uncertified, and the record at `damaged_height` is damaged.
fn write_damaged_backup(fixture: &Fixture, is_forged: bool, damaged_height: usize) -> Backup {
    let (chain, mut stored) = (fixture.build_expiring_chain(8), fixture.build_expiring_chain(8));
    if is_forged {
        stored[1] = fixture.build_message_chain(&[(0, "a"), (0, "forged")]).remove(1);
        Arc::make_mut(&mut stored[1].block).summary.previous = chain[1].block.summary.previous;
    }
    Arc::make_mut(&mut stored[1].block).certificate = None;
    let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
    let directory =
        fixture.write_disk(0, [list_records(&stored, &[]), vec![checkpoint]].concat(), None).directory;
    fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..6]), 2);
    damage_pattern(&directory, &encode(&chain[damaged_height - 1].block.summary));
    fixture.open_backup(0)
}

#[test]
fn restores_an_uncertified_block_below_a_damaged_record_only_if_the_summaries_prove_it() {
    for is_forged in [false, true] {
        let fixture = Fixture::new();
        let backup = write_damaged_backup(&fixture, is_forged, 3);
        let storage = fixture.get_member(1).storage;
        if is_forged {
            let result = backup.verify();
            assert!(matches!(result, Err(RecoveryError::InvalidBackup { height: 2, .. })), "{result:?}");
            fs::remove_file(backup.directory.join("summaries")).unwrap();
        }
        restore_backup(&fixture.open_backup(0), &storage).unwrap();
        let reader = stockade_storage::open(&storage, drop).unwrap().reader;
        assert_eq!(reader.read_messages(2, 0..1, usize::MAX).is_err(), is_forged);
        assert_eq!(reader.get_final_height(), 8);
    }
}

#[test]
fn refuses_a_forged_record_whose_batch_is_damaged() {
    let fixture = Fixture::new();
    damage_pattern(&write_damaged_backup(&fixture, true, 1).directory, b"forged");
    let result = fixture.open_backup(0).verify();
    assert!(matches!(result, Err(RecoveryError::InvalidBackup { height: 2, .. })), "{result:?}");
}

#[test]
fn replaces_a_checkpoint_below_every_snapshot_of_a_pruned_backup() {
    for (checkpoint_height, expected_height) in [(3, 5), (5, 5), (6, 6)] {
        let fixture = Fixture::new();
        let (chain, storage) = (fixture.build_expiring_chain(8), fixture.get_member(1).storage);
        let directory = fixture.write_pruned_disk(0, &chain, checkpoint_height).directory;
        for height in [5, 7] {
            fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..height]), 2);
        }
        restore_backup(&fixture.open_backup(0), &storage).unwrap();
        create_backup(&storage, &fixture.get_backup_directory(1)).unwrap();
        let restored = fixture.open_backup(1);
        let report = restored.verify().unwrap();
        assert_eq!(restored.recovered.checkpoint.unwrap().height, expected_height);
        assert_eq!((report.first_height, report.certified_height), (checkpoint_height as u64, 8));
        assert!(report.is_state_verified, "{report:?}");
    }
}

#[test]
fn starts_from_no_checkpoint_whose_edit_has_expired_at_the_end_of_the_backup() {
    let fixture = Fixture::new();
    let (chain, storage) = (fixture.build_expiring_chain(4), fixture.get_member(1).storage);
    let edited = Arc::new(Checkpoint { replay_from_height: 3, ..fixture.create_checkpoint(&chain[..2]) });
    let records = [list_records(&chain, &[]), vec![LogRecord::Checkpoint(edited.clone())]].concat();
    if restore_backup(&fixture.write_disk(0, records, None), &storage).is_ok() {
        damage_pattern(&storage.directory, &encode(&chain[2].block.summary));
        let checkpoint = stockade_storage::open(&storage, drop).unwrap().recovered.checkpoint;
        assert!(checkpoint != Some(edited), "the start uses the edited checkpoint");
    }
}

#[test]
fn refuses_false_lane_ranges_below_the_snapshot_of_a_pruned_backup() {
    for case in ["extended range", "forged batch beside a missing one"] {
        let fixture = Fixture::new();
        let mut chain = fixture.build_expiring_chain(8);
        let (earlier_batch, own_batch) = (chain[2].batches[0].clone(), chain[3].batches[0].clone());
        let mut tips = vec![earlier_batch.to_tip(), own_batch.to_tip()];
        if case == "extended range" {
            chain[3].batches.insert(0, earlier_batch);
        } else {
            chain[3].batches = fixture.build_message_chain(&[(0, "forged"); 4]).remove(3).batches;
            tips = vec![chain[3].batches[0].to_tip(), LaneTip { lane: LaneId(2), ..tips[1] }];
        }
        Arc::make_mut(&mut chain[3].block).messages[0].batch_index = 1;
        Arc::make_mut(&mut chain[3].block).batches = tips;
        let result = fixture.write_pruned_disk(0, &chain, 2).verify();
        assert!(matches!(result, Err(RecoveryError::InvalidBackup { height: 4, .. })), "{case}: {result:?}");
    }
}

#[test]
fn reports_removed_certificates_and_takes_them_from_another_backup() {
    let fixture = Fixture::new();
    let mut chain = fixture.build_uncertified_chain((0..1_026).map(|_| (0, None)).collect());
    let mut write_backup = |index, height: usize| {
        let uncertified = chain[height - 1].block.clone();
        let (summary, block) = (uncertified.summary, Arc::make_mut(&mut chain[height - 1].block));
        let reference = BlockRef { epoch: 0, view: 0, height: summary.height, digest: summary.block };
        block.certificate =
            Some(fixture.group.create_certificate(reference, summary.compute_digest()).into());
        let backup = fixture.write_disk(index, list_records(&chain[..height], &[]), None);
        chain[height - 1].block = uncertified;
        backup
    };
    let mut backups = vec![write_backup(0, 1_026), write_backup(1, 1_024)];
    let count_blocks = |backup: &Backup| backup.verify().unwrap().unsyncable_block_count;
    assert_eq!(Vec::from_iter(backups.iter().map(count_blocks)), [2, 0]);
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    let backup = fixture.plan_recovery(&backups, 0).1;
    assert_eq!((backup.get_certified_height(), count_blocks(backup)), (1_026, 0));
}

#[test]
fn completes_no_damaged_block_with_a_batch_of_an_earlier_record() {
    let fixture = Fixture::new();
    let mut chain = fixture.build_expiring_chain(8);
    let later_batch = chain[3].batches[0].clone();
    let mut record = chain[2].block.to_unconfirmed();
    record.batches.extend([later_batch.to_tip(), LaneTip { lane: LaneId(2), ..later_batch.to_tip() }]);
    chain[2].block = record.into();
    chain[2].batches.push(later_batch);
    let checkpoint =
        LogRecord::Checkpoint(fixture.create_checkpoint(&fixture.build_expiring_chain(8)).into());
    let backup = fixture.write_disk(0, [list_records(&chain, &[]), vec![checkpoint]].concat(), None);
    let storage = fixture.get_member(1).storage;
    restore_trusted_backup(&backup, &storage).unwrap();
    let reader = stockade_storage::open(&storage, drop).unwrap().reader;
    assert!(backup.reader.read_batches(3, 1..2).is_some());
    assert!(reader.read_batches(3, 1..2).is_none_or(|batches| batches.is_empty()));
}

#[test]
fn refuses_a_first_index_above_that_of_the_block_after_a_damaged_first_record() {
    for (first_index, is_valid) in [(2, true), (7, false)] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(8);
        let writer = stockade_storage::open(&fixture.get_member(0).storage, drop).unwrap().writer;
        writer.install_checkpoint(fixture.create_checkpoint(&chain[..3]).into(), Vec::new(), first_index);
        list_records(&chain[2..], &[]).into_iter().for_each(|record| writer.append(record));
        drop(writer);
        let checkpoint = LogRecord::Checkpoint(fixture.create_checkpoint(&chain).into());
        damage_pattern(
            &fixture.write_disk(0, vec![checkpoint], None).directory,
            &encode(&chain[2].block.summary),
        );
        match fixture.open_backup(0).verify() {
            Err(RecoveryError::InvalidBackup { height: 4, .. }) => assert!(!is_valid),
            result => assert!(is_valid && result.is_ok(), "{result:?}"),
        }
    }
}

/// Returns a backup in which block 2 lacks its batch at `lost_index`, below a certified snapshot of `chain`.
fn write_backup_with_lost_batch(fixture: &Fixture, chain: &[TestBlock], lost_index: usize) -> Backup {
    let directory = fixture.write_disk(0, list_records(chain, &[]), None).directory;
    fixture.certify_snapshot(&fixture.write_snapshot(&directory, chain), 2);
    damage_pattern(&directory, &chain[1].batches[lost_index].encoding);
    fixture.open_backup(0)
}

/// Checks a backup in which the first batch of block 2 is forged, and its child with `lost_payload` is damaged.
fn check_refusal_of_forged_batch(lost_payload: &str) {
    let fixture = Fixture::new();
    let mut chain = fixture.build_chain_with_batches(&[&["a"], &["b", lost_payload], &["d"]]);
    let messages = [&chain[1], &chain[0]].map(|block| block.batches[0].messages[0].clone());
    let (group, parent) = (&fixture.group, chain[0].batches[0].to_tip());
    let content = BatchContent::Messages(messages.into());
    let forged = Arc::new(Batch::seal(group.membership.group_id, &group.keys[0], 0, parent, content));
    Arc::make_mut(&mut chain[1].block).batches[0] = forged.to_tip();
    chain[1].batches[0] = forged;
    let (backups, storage) =
        ([write_backup_with_lost_batch(&fixture, &chain, 1)], fixture.get_member(1).storage);
    let expected = [UnverifiedPart::Batches { heights: (2..=2).into() }];
    assert_eq!(list_refused_parts(restore_backup(&backups[0], &storage)), expected);
    assert_eq!(stockade_storage::open(&storage, drop).unwrap().reader.get_stored_height(), 0);
    assert_eq!(list_refused_parts(fixture.plan_verified_recovery(&backups)), expected);
}

#[test]
fn refuses_a_forged_batch_in_an_incomplete_block_that_a_service_could_apply() {
    // The lost batch has only a duplicate, so every message of the block is readable.
    check_refusal_of_forged_batch("a");
}

#[test]
fn restores_an_incomplete_block_whose_header_covers_the_batch_of_each_message() {
    let fixture = Fixture::new();
    let chain = fixture.build_chain_with_batches(&[&["a"], &["a", "b"], &["d"]]);
    let (backup, storage) =
        (write_backup_with_lost_batch(&fixture, &chain, 0), fixture.get_member(1).storage);
    restore_backup(&backup, &storage).unwrap();
    let reader = stockade_storage::open(&storage, drop).unwrap().reader;
    assert_eq!(reader.read_messages(2, 0..1, usize::MAX).unwrap(), chain[1].batches[1].messages);
}

#[test]
fn restores_the_messages_and_the_confirmed_record_beside_a_lost_batch() {
    let fixture = Fixture::new();
    let chain = fixture.build_chain_with_batches(&[&["a"], &["b", "c"], &["d"]]);
    let (backup, storage) =
        (write_backup_with_lost_batch(&fixture, &chain, 1), fixture.get_member(1).storage);
    restore_trusted_backup(&backup, &storage).unwrap();
    let reader = stockade_storage::open(&storage, drop).unwrap().reader;
    assert_eq!(reader.read_messages(2, 0..1, usize::MAX), Ok(chain[1].batches[0].messages.clone()));
    assert_eq!((reader.get_final_height(), reader.read_block(2).unwrap().is_unconfirmed()), (3, false));
}

#[test]
fn restores_no_forged_batch_below_a_lost_batch_with_a_message() {
    check_refusal_of_forged_batch("c");
}

#[test]
fn keeps_the_vote_of_a_signer_that_has_restored_only_a_snapshot_of_the_plan() {
    // The snapshot is that of the approvals' block, or of the closing block.
    for snapshot_height in [2, 3] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(1);
        let backups = [fixture.write_disk(0, list_records(&chain, &[]), None)];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        let checkpoint = Arc::new(Checkpoint {
            height: snapshot_height,
            replay_from_height: snapshot_height + 1,
            ..fixture.create_checkpoint(&chain)
        });
        for (index, proofs) in [(1, recovery.get_epochs().get_proofs().to_vec()), (3, Vec::new())] {
            let writer = stockade_storage::open(&fixture.get_member(index).storage, drop).unwrap().writer;
            writer.install_checkpoint(checkpoint.clone(), proofs, 1);
        }
        // Without the plan's epoch proof, the snapshot may be of the abandoned history.
        let error = apply_plan(&recovery, backup, &fixture.get_member(3)).unwrap_err();
        assert!(matches!(error, RecoveryError::UncoveredBlock { .. }), "{error}");
        fixture.delete_disk(3);
        fixture.check_recovery(&recovery, backup, &chain);
    }
}

#[test]
fn restore_changes_no_block_and_no_signing_state_of_a_directory_with_a_log() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(4);
    let backup = fixture.write_disk(0, list_records(&chain[..3], &[]), None);
    let longer = fixture.write_disk(2, list_records(&chain, &[]), None);
    let fork = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    let forked = fixture.write_disk(3, list_records(&fork, &[]), None);
    assert!(restore_backup(&backup, &fixture.get_member(1).storage).unwrap().was_empty);
    for storage in [0, 1].map(|index| fixture.get_member(index).storage) {
        let read_content = || {
            let stockade_storage::Storage { reader, recovered, .. } =
                stockade_storage::open(&storage, drop).unwrap();
            (Vec::from_iter((1..=4).map(|height| reader.read_block(height))), recovered.signing_state)
        };
        let expected = read_content();
        for (backup, omitted_count) in [(&backup, 0), (&longer, 1)] {
            let report = restore_backup(backup, &storage).unwrap();
            assert!(!report.was_empty && report.added_ranges.is_empty(), "{report:?}");
            assert_eq!(report.omitted_ranges.count_heights(), omitted_count);
        }
        let result = restore_trusted_backup(&forked, &storage);
        assert!(matches!(result, Err(RecoveryError::ConflictingBlock { height: 3, .. })), "{result:?}");
        assert!(read_content() == expected);
    }
}

#[test]
fn backs_up_the_results_and_restores_them_only_from_a_trusted_backup() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(1);
    let (block, [source, target]) = (&chain[0].block, [0, 1].map(|index| fixture.get_member(index).storage));
    let open_store = |directory: &Path| ResultStore::open(directory, 1 << 20).unwrap();
    stockade_storage::initialize(&source).unwrap();
    let (store, mut results) = (
        Arc::new(open_store(&source.directory)),
        ResultBuffer::new(&source.directory, 0, vec![block.messages[0].id]),
    );
    results.push_result(b"result").unwrap();
    ResultRecorder::new(store.clone()).record_block((&block.summary, 0), &results, |_| None).unwrap();
    store.sync_results().unwrap();
    let read_result = |directory: &Path| open_store(directory).read_result(&block.summary, 0).unwrap();
    let (backup, expected) =
        (fixture.write_disk(0, list_records(&chain, &[]), None), read_result(&source.directory));
    restore_backup(&backup, &target).unwrap();
    assert_ne!(read_result(&target.directory), expected);
    assert_eq!(restore_trusted_backup(&backup, &target).unwrap().results.result_block_count, 1);
    assert_eq!(read_result(&target.directory), expected);
}
