//! Restores and applications of a plan whose backup or disk is forged, abandoned or outdated.

use std::{path::Path, process::Command, sync::Arc};

use stockade_results::{ResultBuffer, ResultLookup, ResultRecorder, ResultStore};
use stockade_types::*;

use super::{
    fixture::*,
    gaps::{complete_plan, create_pruned_backup, get_archive, open_reader, retire_first_keys},
};
use crate::{
    proven_log::{LogSource, ProvenLog},
    *,
};

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

#[test]
fn applies_no_plan_to_a_file_copy_whose_key_may_have_voted_in_the_new_epoch() {
    // Member 0 signs the plan. Member 3 does not, and its group file has the new epoch.
    for (index, stored_height) in [(0, 9), (3, 9), (3, 2)] {
        let (fixture, chain, pruned) = create_pruned_backup();
        fixture.write_disk(3, list_records(&chain[..stored_height], &[]), None);
        // The first segment of a new directory states no file id.
        let state = fixture.read_signing_state(3);
        locked_disk::LockedDisk::open(&fixture.get_member(3).storage)
            .unwrap()
            .sync_state(Some(state))
            .unwrap();
        let (recovery, backup) = complete_plan(&fixture, vec![pruned]);
        let (member, copy_path) = (fixture.get_member(index), fixture.directory.path().join("copy"));
        copy_directory(&member.storage.directory, &copy_path);
        assert_eq!(apply_plan(&recovery, &backup, &member).unwrap(), ApplyOutcome::Recovered);
        fixture.delete_disk(index);
        std::fs::rename(copy_path, &member.storage.directory).unwrap();
        let known_epochs = if index == 0 { &fixture.group.epochs } else { recovery.get_epochs() }.clone();
        let (member, state) = (LocalMember { known_epochs, ..member }, fixture.read_signing_state(index));
        for _repetition in 0..2 {
            let error = apply_plan(&recovery, &backup, &member).unwrap_err();
            assert!(error.to_string().contains("adopt-directory"), "{error}");
            assert_eq!(fixture.read_signing_state(index), state);
        }
        assert!(stockade_storage::adopt_directory(&member.storage).unwrap());
        assert_eq!(apply_plan(&recovery, &backup, &member).unwrap(), ApplyOutcome::Recovered);
    }
}

/// Restores, into an empty directory, a fork of epoch 0 whose certificates have `retired_count` retired keys of three.
fn check_refusal_of_fork(retired_count: u8) {
    let (fixture, _, pruned) = create_pruned_backup();
    let known_epochs = retire_first_keys(&fixture, pruned, retired_count).known_epochs;
    let fork = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    let directory = fixture.write_disk(3, list_records(&fork, &[]), None).directory;
    let (backup, member) = (Backup::open(&directory, &known_epochs).unwrap(), fixture.get_member(3));
    fixture.delete_disk(3);
    let parts = list_refused_parts(restore_backup(&backup, &member.storage));
    assert_eq!(parts, [UnverifiedPart::Blocks { heights: (1..=3).into() }], "the fork is restored");
    assert_eq!(open_reader(&member).get_stored_height(), 0);
    assert_eq!(restore_trusted_backup(&backup, &member.storage).unwrap().held_ranges, (1..=3).into());
}

#[test]
fn restores_no_backup_whose_head_retired_keys_could_have_forged() {
    check_refusal_of_fork(2);
}

#[test]
fn restores_no_backup_whose_head_has_a_quorum_only_with_a_retired_key() {
    check_refusal_of_fork(1);
}

#[test]
fn restores_the_final_prefix_of_a_backup_whose_head_needs_a_retired_key() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(310);
    let newest = fixture.write_disk(0, list_records(&chain, &[]), None);
    let known_epochs = retire_first_keys(&fixture, newest, 1).known_epochs;
    let directory = fixture.write_disk(3, list_records(&chain[..300], &[]), None).directory;
    let (backup, member) = (Backup::open(&directory, &known_epochs).unwrap(), fixture.get_member(3));
    fixture.delete_disk(3);
    let report = restore_backup(&backup, &member.storage).unwrap();
    assert_eq!((report.held_ranges, report.omitted_ranges), ((1..=44).into(), (45..=300).into()));
    fixture.delete_disk(3);
    assert_eq!(restore_trusted_backup(&backup, &member.storage).unwrap().held_ranges, (1..=300).into());
}

#[test]
fn restores_no_block_into_a_log_that_the_recovery_of_the_backup_has_abandoned() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(14);
    let (recovery, backup) =
        complete_plan(&fixture, vec![fixture.write_disk(0, list_records(&chain[..3], &[]), None)]);
    apply_plan(&recovery, &backup, &get_archive(&fixture, 1)).unwrap();
    create_backup(&fixture.get_member(1).storage, &fixture.get_backup_directory(1)).unwrap();
    // The recovery's blocks are in the gap of this disk.
    fixture.write_pruned_disk(3, &chain, 12);
    let member = fixture.get_member(3);
    for known_epochs in [&fixture.group.epochs, recovery.get_epochs()] {
        let recovered = Backup::open(&fixture.get_backup_directory(1), known_epochs).unwrap();
        let error = restore_backup(&recovered, &member.storage).unwrap_err();
        assert!(error.to_string().contains("a recovery has abandoned the log in"), "{error}");
        assert_eq!(open_reader(&member).get_held_ranges(), (12..=14).into());
    }
}

#[test]
fn adds_a_batch_below_a_lost_batch_to_a_log_only_on_request() {
    let fixture = Fixture::new();
    let mut chain = fixture.build_chain_with_batches(&[&["a"], &["b", "a"], &["d"]]);
    let (group, parent) = (&fixture.group, chain[0].batches[0].to_tip());
    let messages = [&chain[1], &chain[0]].map(|block| block.batches[0].messages[0].clone());
    let content = BatchContent::Messages(messages.into());
    let forged = Arc::new(Batch::seal(group.membership.group_id, &group.keys[0], 0, parent, content));
    Arc::make_mut(&mut chain[1].block).batches[0] = forged.to_tip();
    chain[1].batches[0] = forged;
    // The first backup has only the record that lists the forged batch, and the second has that batch too.
    let [record_backup, batch_backup] = [(0, 0), (2, 1)].map(|(index, first_lost_index)| {
        let directory = fixture.write_disk(index, list_records(&chain, &[]), None).directory;
        fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain), 2);
        for batch in &chain[1].batches[first_lost_index..] {
            damage_pattern(&directory, &batch.encoding);
        }
        fixture.open_backup(index)
    });
    let member = fixture.get_member(1);
    restore_backup(&record_backup, &member.storage).unwrap();
    let parts = list_refused_parts(restore_backup(&batch_backup, &member.storage));
    assert_eq!(parts, [UnverifiedPart::Batches { heights: (2..=2).into() }]);
    assert!(open_reader(&member).read_messages(2, 0..1, usize::MAX).is_err());
    assert_eq!(restore_trusted_backup(&batch_backup, &member.storage).unwrap().added_ranges, (2..=2).into());
}

#[test]
fn takes_only_the_blocks_of_a_backup_with_a_checkpoint_at_an_enormous_height() {
    for height in [1 << 60, u64::MAX - 1] {
        let (fixture, chain, pruned) = create_pruned_backup();
        let storage = fixture.get_member(1).storage;
        fixture.write_disk(1, list_records(&chain[..3], &[]), None);
        let checkpoint =
            Checkpoint { height, replay_from_height: height + 1, ..fixture.create_checkpoint(&chain) };
        stockade_storage::open(&storage, drop).unwrap().writer.install_checkpoint(
            checkpoint.into(),
            Vec::new(),
            9,
        );
        let (directory, epochs) = (fixture.get_backup_directory(2), &fixture.group.epochs);
        create_backup(&storage, &directory).unwrap();
        let Ok(OpenedBackup::Stateless(stateless)) = OpenedBackup::open(&directory, epochs) else {
            panic!("a backup without a certified block at height {height} is usable");
        };
        let merged =
            merge_with_stateless_backups(&[pruned], &[stateless], epochs, &fixture.get_backup_directory(9));
        let expected = HeightRanges::from_iter([1..=3, 6..=9]);
        assert_eq!(merged.unwrap().unwrap().verify().unwrap().held_ranges, expected);
    }
}

#[test]
fn restores_the_results_between_those_of_the_disk() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(3);
    let open_store =
        |index| ResultStore::open(&fixture.get_member(index).storage.directory, 1 << 20).unwrap();
    let [backup, _] = [(0, &[1, 2, 3][..]), (1, &[1, 3])].map(|(index, heights)| {
        stockade_storage::initialize(&fixture.get_member(index).storage).unwrap();
        let store = Arc::new(open_store(index));
        for block in heights.iter().map(|height: &usize| &chain[height - 1].block) {
            let (ids, first_index) = (vec![block.messages[0].id], block.summary.first_index);
            let mut results = ResultBuffer::new(fixture.directory.path(), first_index, ids);
            results.push_result(b"result").unwrap();
            ResultRecorder::new(store.clone()).record_block((&block.summary, 0), &results, |_| None).unwrap();
        }
        store.sync_results().unwrap();
        fixture.write_disk(index, list_records(&chain, &[]), None)
    });
    restore_trusted_backup(&backup, &fixture.get_member(1).storage).unwrap();
    let [expected, actual] =
        [0, 1].map(|index| open_store(index).read_result(&chain[1].block.summary, 1).unwrap());
    assert_eq!(expected, ResultLookup::Found(b"result".into()));
    assert_eq!(actual, expected, "the result of the backup is omitted");
}

#[test]
fn merges_a_gap_and_no_damage_in_place_of_the_abandoned_blocks_of_a_backup() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(14);
    let (recovery, backup) =
        complete_plan(&fixture, vec![fixture.write_disk(0, list_records(&chain[..3], &[]), None)]);
    let abandoned = fixture.write_disk(3, list_records(&chain, &[]), None).directory;
    apply_plan(&recovery, &backup, &fixture.get_member(1)).unwrap();
    // The recovered log is pruned below its closing block, at height 5.
    let source = open_reader(&fixture.get_member(1));
    let (closing_block, epochs) = (source.read_block(5).unwrap(), recovery.get_epochs());
    let (directory, group_id) = (fixture.get_backup_directory(1), epochs.get_group_id());
    let config = stockade_storage::StorageConfig::new(&directory, group_id, PublicKey([0; 32]));
    let import = stockade_storage::LogImport::start(&config).unwrap();
    let records = [(5, Some(vec![LogRecord::Final(closing_block)]))];
    import.write_log((5, 3), epochs.get_proofs(), records.into_iter()).unwrap();
    import.install_log().unwrap();
    let pruned = stockade_storage::open_copy(&directory, group_id).unwrap().reader;
    let (abandoned, _) = Backup::open_with_state_error(&abandoned, epochs).unwrap();
    let sources = [LogSource::Disk(&pruned), LogSource::Backup(&abandoned)];
    let log = ProvenLog::new(sources, epochs, None).unwrap();
    assert_eq!(log.list_held_heights(), HeightRanges::from_iter([1..=3, 5..=5]));
}

/// Returns a fixture and a backup from after a recovery that has retired the key of member 0. The backup lacks
/// the first blocks, and has a snapshot in their place, with the signatures of the first `signer_count` members of epoch 0.
fn create_backup_after_key_change(signer_count: usize) -> (Fixture, Backup) {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(9);
    let pruned = fixture.write_pruned_disk(0, &chain, 6);
    fixture.certify_snapshot(&fixture.write_snapshot(&pruned.directory, &chain[..6]), signer_count);
    let member = retire_first_keys(&fixture, fixture.open_backup(0), 1);
    create_backup(&member.storage, &fixture.get_backup_directory(1)).unwrap();
    let backup = Backup::open(&fixture.get_backup_directory(1), &member.known_epochs).unwrap();
    (fixture, backup)
}

#[test]
fn snapshot_is_verified_only_by_f_plus_one_keys_that_are_not_retired() {
    for (signer_count, is_verified) in [(2, false), (3, true)] {
        let (fixture, backup) = create_backup_after_key_change(signer_count);
        let expected_heights = if is_verified { vec![] } else { vec![6] };
        assert_eq!(backup.verify().unwrap().retired_key_snapshot_heights, expected_heights);
        let parts = backup.list_unverified_plan_parts(&[]).unwrap();
        assert_eq!(
            parts.iter().any(|part| matches!(part, UnverifiedPart::Snapshot { height: 6, .. })),
            !is_verified
        );
        let parts = list_refused_parts(restore_backup(&backup, &fixture.get_member(3).storage));
        assert_eq!(parts.contains(&UnverifiedPart::Checkpoint), !is_verified, "{parts:?}");
    }
}

#[test]
fn keys_that_a_plan_retires_still_certify_the_snapshots_of_its_backup() {
    let (fixture, recovered) = create_backup_after_key_change(2);
    let backups = [fixture.open_backup(0)];
    let plan = fixture.plan_verified_recovery(&backups).unwrap().0.get_plan().clone();
    let backup = Backup::open_for_plan(&backups[0].directory, &recovered.known_epochs, &plan).unwrap();
    assert!(backup.verify().unwrap().is_state_verified);
}

#[test]
fn backup_needs_retired_keys_once_no_quorum_of_its_epoch_has_current_ones() {
    for (key_count, expected) in [(1, false), (2, true)] {
        let (fixture, _, pruned) = create_pruned_backup();
        let known_epochs = retire_first_keys(&fixture, pruned, key_count).known_epochs;
        let backup = Backup::open(&fixture.get_backup_directory(0), &known_epochs).unwrap();
        assert_eq!(backup.verify().unwrap().needs_retired_keys, expected);
    }
}
