//! Backups, plans and restores of logs with gaps.

use stockade_storage::{ReadError, Reader};
use stockade_types::*;

use super::fixture::*;
use crate::*;

pub(super) fn get_archive(fixture: &Fixture, index: usize) -> LocalMember {
    LocalMember { retention_s: None, ..fixture.get_member(index) }
}

pub(super) fn open_reader(member: &LocalMember) -> Reader {
    stockade_storage::open(&member.storage, drop).unwrap().reader
}

fn create_ranges<const COUNT: usize>(pairs: [[u64; 2]; COUNT]) -> HeightRanges {
    HeightRanges::try_from(pairs.to_vec()).unwrap()
}

/// Returns the heights of `chain` whose messages `member` serves with a proof.
fn list_served_heights(member: &LocalMember, chain: &[TestBlock]) -> HeightRanges {
    let reader = open_reader(member);
    let is_served = |&height: &u64| {
        let expected = &chain[height as usize - 1];
        reader.read_messages(height, 0..usize::MAX, usize::MAX).as_ref() == Ok(&expected.batches[0].messages)
            && reader.read_block_proof(height).is_ok_and(|proof| proof.summaries[0] == expected.block.summary)
    };
    (1..=chain.len() as u64).filter(is_served).collect()
}

/// Returns a fixture, a chain of 9 blocks, and a verifiable backup of member 0 with the heights 6 to 9.
pub(super) fn create_pruned_backup() -> (Fixture, Vec<TestBlock>, Backup) {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(9);
    let backup = write_verifiable_disk(&fixture, 0, &chain);
    (fixture, chain, backup)
}

/// Gives the disk at `index` a certified snapshot at height 6, and the blocks from that height on.
fn write_verifiable_disk(fixture: &Fixture, index: usize, chain: &[TestBlock]) -> Backup {
    _ = std::fs::remove_dir_all(fixture.get_backup_directory(index));
    let directory = fixture.write_pruned_disk(index, chain, 6).directory;
    for directory in [directory, fixture.get_member(index).storage.directory] {
        fixture.certify_snapshot(&fixture.write_snapshot(&directory, &chain[..6]), 3);
    }
    fixture.open_backup(index)
}

/// Merges `backups`, signs a plan that allows nothing unverified, and returns it with its backup.
pub(super) fn complete_plan(fixture: &Fixture, mut backups: Vec<Backup>) -> (Recovery, Backup) {
    backups.extend(merge_backups(&backups, &fixture.group.epochs, &fixture.get_backup_directory(9)).unwrap());
    let (mut recovery, backup) = fixture.plan_verified_recovery(&backups).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    (recovery, Backup::open(backup.get_directory(), &fixture.group.epochs).unwrap())
}

#[test]
fn backup_and_restore_keep_the_range_below_a_gap() {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let chain = fixture.build_expiring_chain(9);
    fixture.write_disk(0, list_records(&chain[..3], &[]), None);
    let backup = write_verifiable_disk(&fixture, 0, &chain);
    let (report, expected) = (backup.verify().unwrap(), create_ranges([[1, 3], [6, 9]]));
    assert_eq!(
        (&report.held_ranges, &report.verified_ranges, report.first_height),
        (&expected, &expected, 6)
    );
    assert_eq!(restore_backup(&backup, &fixture.get_member(1).storage).unwrap().held_ranges, expected);
    assert_eq!(list_served_heights(&fixture.get_member(1), &chain), expected);
    let error = open_reader(&fixture.get_member(1)).read_block(4).unwrap_err();
    assert_eq!(error, ReadError::Pruned { first_height: 6, first_index: 5 });
}

#[test]
fn verification_finds_damage_and_forgery_below_a_gap() {
    for is_forged in [false, true] {
        let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
        let (chain, mut stored) = (fixture.build_expiring_chain(9), fixture.build_expiring_chain(3));
        std::sync::Arc::make_mut(&mut stored[1].block).messages[0].expires_at_ms += u64::from(is_forged);
        fixture.write_disk(0, list_records(&stored, &[]), None);
        damage_pattern(write_verifiable_disk(&fixture, 0, &chain).get_directory(), b"message-1");
        match fixture.open_backup(0).verify() {
            Err(RecoveryError::InvalidBackup { height: 2, .. }) => assert!(is_forged),
            result => {
                let report = result.unwrap();
                assert_eq!(
                    (is_forged, report.damaged_heights, report.is_state_verified),
                    (false, vec![1..=1], true)
                );
            }
        }
    }
}

#[test]
fn keeps_the_certified_blocks_of_a_backup_that_ends_below_a_pruned_one() {
    let (fixture, chain, pruned) = create_pruned_backup();
    let backups = vec![pruned, fixture.write_disk(1, list_records(&chain[..3], &[]), None)];
    fixture.delete_disk(1);
    let (recovery, backup) = complete_plan(&fixture, backups);
    // Member 0 has kept its disk, and the others have empty ones.
    for member in (0..4).map(|index| get_archive(&fixture, index)) {
        assert_eq!(apply_plan(&recovery, &backup, &member).unwrap(), ApplyOutcome::Recovered);
        assert_eq!(list_served_heights(&member, &chain), create_ranges([[1, 3], [6, 9]]));
    }
}

#[test]
fn gives_a_pruning_member_only_the_unexpired_blocks_below_a_gap() {
    // The blocks are a second apart.
    for (retention_s, expected) in [(0, create_ranges([[6, 9]])), (7, create_ranges([[2, 3], [6, 9]]))] {
        let (fixture, chain, pruned) = create_pruned_backup();
        let backups = vec![pruned, fixture.write_disk(1, list_records(&chain[..3], &[]), None)];
        let (recovery, backup) = complete_plan(&fixture, backups);
        for index in [0, 2] {
            let member = LocalMember { retention_s: Some(retention_s), ..fixture.get_member(index) };
            apply_plan(&recovery, &backup, &member).unwrap();
            assert_eq!(list_served_heights(&member, &chain), expected, "index={index}");
        }
    }
}

#[test]
fn keeps_the_blocks_of_a_disk_that_the_backup_lacks() {
    for (stored_height, expected) in [(2, create_ranges([[1, 2], [6, 9]])), (5, create_ranges([[1, 9]]))] {
        let (fixture, chain, pruned) = create_pruned_backup();
        fixture.write_disk(1, list_records(&chain[..stored_height], &[]), None);
        let (recovery, backup) = complete_plan(&fixture, vec![pruned]);
        for _repetition in 0..2 {
            assert_eq!(
                apply_plan(&recovery, &backup, &get_archive(&fixture, 1)).unwrap(),
                ApplyOutcome::Recovered
            );
            assert_eq!(list_served_heights(&get_archive(&fixture, 1), &chain), expected);
        }
    }
}

#[test]
fn refuses_to_apply_a_plan_with_the_longest_backup_in_place_of_the_merged_one() {
    let (fixture, chain, pruned) = create_pruned_backup();
    let backups = vec![pruned, fixture.write_disk(1, list_records(&chain[..3], &[]), None)];
    let (recovery, _) = complete_plan(&fixture, backups);
    let error = apply_plan(&recovery, &fixture.open_backup(0), &get_archive(&fixture, 2)).unwrap_err();
    assert!(error.to_string().contains("lacks the blocks at heights 1 to 3"), "{error}");
}

#[test]
fn refuses_to_apply_a_plan_with_an_unverified_backup_that_the_planner_has_not_seen() {
    let (fixture, chain, pruned) = create_pruned_backup();
    let (recovery, _) = complete_plan(&fixture, vec![pruned]);
    let unverified = fixture.write_pruned_disk(3, &chain, 6);
    let error = apply_plan(&recovery, &unverified, &fixture.get_member(2)).unwrap_err();
    assert!(error.to_string().contains("nothing verifies the checkpoint"), "{error}");
}

#[test]
fn recovers_the_blocks_below_the_snapshot_that_the_only_disk_has_just_restored() {
    let fixture = Fixture::new();
    let (chain, member) = (fixture.build_expiring_chain(9), get_archive(&fixture, 0));
    fixture.write_disk(0, list_records(&chain[..3], &[]), None);
    let checkpoint = Checkpoint { replay_from_height: 10, ..fixture.create_checkpoint(&chain) };
    stockade_storage::open(&member.storage, drop).unwrap().writer.install_checkpoint(
        checkpoint.into(),
        Vec::new(),
        9,
    );
    let (epochs, directory) = (&fixture.group.epochs, fixture.get_backup_directory(1));
    create_backup(&member.storage, &directory).unwrap();
    let Ok(OpenedBackup::Stateless(backup)) = OpenedBackup::open(&directory, epochs) else {
        panic!("a backup without a certified block above its checkpoint is usable");
    };
    let merged = merge_with_stateless_backups(&[], &[backup], epochs, &fixture.get_backup_directory(9));
    let report = merged.unwrap().unwrap().verify().unwrap();
    assert_eq!((report.verified_ranges, report.is_state_verified), (create_ranges([[1, 3]]), true));
}

#[test]
fn restore_adds_and_repairs_blocks_below_the_head_of_a_disk() {
    let (fixture, chain, _) = create_pruned_backup();
    let member = fixture.get_member(0);
    let state = fixture.read_signing_state(0);
    damage_pattern(&member.storage.directory, b"message-7");
    let [short, long] = [(1, 3), (2, 8)]
        .map(|(index, height)| fixture.write_disk(index, list_records(&chain[..height], &[]), None));
    for (backup, expected_added, expected_served) in [
        (&short, create_ranges([[1, 3]]), create_ranges([[1, 3], [6, 6], [8, 9]])),
        (&short, create_ranges([]), create_ranges([[1, 3], [6, 6], [8, 9]])),
        (&long, create_ranges([[4, 5], [7, 7]]), create_ranges([[1, 9]])),
    ] {
        assert_eq!(restore_backup(backup, &member.storage).unwrap().added_ranges, expected_added);
        assert_eq!(list_served_heights(&member, &chain), expected_served);
        assert_eq!(fixture.read_signing_state(0), state);
    }
}

#[test]
fn reports_blocks_without_a_certificate_and_keeps_them_beside_their_successor() {
    let (fixture, chain, pruned) = create_pruned_backup();
    let mut uncertified = fixture.build_expiring_chain(5);
    uncertified.iter_mut().for_each(|entry| std::sync::Arc::make_mut(&mut entry.block).certificate = None);
    let backup = fixture.write_disk(1, list_records(&uncertified, &[]), None);
    fixture.delete_disk(1);
    let report = backup.verify().unwrap();
    assert_eq!((report.uncertified_ranges, report.uncertified_message_count), (create_ranges([[1, 5]]), 5));

    restore_backup(&backup, &fixture.get_member(0).storage).unwrap();
    assert_eq!(list_served_heights(&fixture.get_member(0), &chain), create_ranges([[1, 9]]));
    let (recovery, merged) = complete_plan(&fixture, vec![pruned, backup]);
    apply_plan(&recovery, &merged, &get_archive(&fixture, 3)).unwrap();
    assert_eq!(list_served_heights(&get_archive(&fixture, 3), &chain), create_ranges([[1, 9]]));
}

/// Recovers member 2 from `pruned`, with new keys for the first `key_count` members, which have signed every certificate.
pub(super) fn retire_first_keys(fixture: &Fixture, pruned: Backup, key_count: u8) -> LocalMember {
    let replace_key = |(member, seed): (&Member, u8)| {
        let Member { replica, peer_address, api_address, .. } = member.clone();
        let public_key = SecretKey::from_seed([seed; 32]).get_public_key();
        Change::Replace { replica, public_key, peer_address, api_address }
    };
    let changes =
        fixture.group.membership.epoch.members.iter().zip(100..100 + key_count).map(replace_key).collect();
    let backups = [pruned];
    let options = fixture.create_plan_options(&backups);
    let (plan, backup) = create_plan(&backups, options, |_| Ok::<_, RecoveryError>(changes)).unwrap();
    let mut recovery = Recovery::resume(backup, plan).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    apply_plan(&recovery, backup, &get_archive(fixture, 2)).unwrap();
    LocalMember { known_epochs: recovery.get_epochs().clone(), ..get_archive(fixture, 2) }
}

#[test]
fn keeps_a_range_that_rests_on_retired_keys_only_with_an_anchor_or_on_request() {
    // Block 6 anchors block 5.
    for (stored_height, is_anchored) in [(3, false), (5, true)] {
        let (fixture, chain, pruned) = create_pruned_backup();
        let member = retire_first_keys(&fixture, pruned, 1);
        fixture.write_disk(3, list_records(&chain[..stored_height], &[]), None);
        create_backup(&member.storage, &fixture.get_backup_directory(2)).unwrap();
        let open_backup =
            |index| Backup::open(&fixture.get_backup_directory(index), &member.known_epochs).unwrap();
        let mut backups = vec![open_backup(2), open_backup(3)];
        backups
            .extend(merge_backups(&backups, &member.known_epochs, &fixture.get_backup_directory(9)).unwrap());
        let plan_recovery = |unverified_policy| {
            let options = fixture.create_plan_options(&backups[..2]);
            let options = PlanOptions { known_epochs: &member.known_epochs, unverified_policy, ..options };
            create_plan(&backups, options, create_no_changes).map(|(plan, _)| plan)
        };
        let expected =
            Vec::from_iter((!is_anchored).then(|| UnverifiedPart::Blocks { heights: (1..=3).into() }));
        assert_eq!(list_refused_parts(plan_recovery(UnverifiedPolicy::Refuse)), expected);
        assert_eq!(plan_recovery(UnverifiedPolicy::Allow).unwrap().get_unverified_parts(), expected);

        assert_eq!(list_refused_parts(restore_backup(&backups[1], &member.storage)), expected);
        assert_eq!(list_served_heights(&member, &chain).contains_height(1), is_anchored);
        restore_trusted_backup(&backups[1], &member.storage).unwrap();
        assert!(list_served_heights(&member, &chain).contains_range(1..=stored_height as u64));
    }
}

#[test]
fn restores_only_the_kept_blocks_of_a_backup_whose_end_a_recovery_has_abandoned() {
    let (fixture, _, pruned) = create_pruned_backup();
    let (recovery, backup) = complete_plan(&fixture, vec![pruned]);
    let (member, longer_chain) = (get_archive(&fixture, 2), fixture.build_expiring_chain(14));
    apply_plan(&recovery, &backup, &member).unwrap();
    let directory = fixture.write_disk(3, list_records(&longer_chain, &[]), None).directory;
    let Ok(OpenedBackup::Stateless(abandoned)) = OpenedBackup::open(&directory, recovery.get_epochs()) else {
        panic!("an abandoned backup is usable");
    };
    let report =
        restore_stateless_backup(abandoned, &member.storage, member.retention_s, UnverifiedPolicy::Refuse)
            .unwrap();
    assert_eq!(
        (report.added_ranges, report.omitted_ranges),
        (create_ranges([[1, 5]]), create_ranges([[12, 14]]))
    );
    assert_eq!(list_served_heights(&member, &longer_chain), create_ranges([[1, 9]]));
}

#[test]
fn keeps_the_blocks_of_an_unfinished_replay_that_a_later_certificate_proves() {
    for case @ (has_later_range, is_recovery) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
        let (chain, mut stored) = (fixture.build_expiring_chain(9), fixture.build_expiring_chain(3));
        stored.iter_mut().for_each(|entry| std::sync::Arc::make_mut(&mut entry.block).certificate = None);
        let writer = stockade_storage::open(&fixture.get_member(0).storage, drop).unwrap().writer;
        list_records(&stored, &[]).into_iter().for_each(|record| writer.append(record));
        let summaries = chain[2..5].iter().map(|entry| entry.block.summary).collect();
        let certificate = (**chain[4].block.certificate.as_ref().unwrap()).clone();
        writer.store_items(vec![HistoryItem::Proof(BlockProof { summaries, certificate }.into())]);
        assert!(writer.flush_items());
        drop(writer);
        let (backup, expected) = match has_later_range {
            true => (write_verifiable_disk(&fixture, 0, &chain), create_ranges([[1, 3], [6, 9]])),
            false => (fixture.write_disk(0, Vec::new(), None), create_ranges([[1, 3]])),
        };
        let (report, member) = (backup.verify().unwrap(), get_archive(&fixture, 3));
        assert_eq!((&report.verified_ranges, report.uncertified_message_count), (&expected, 0), "{case:?}");
        if is_recovery {
            let (recovery, backup) = complete_plan(&fixture, vec![backup]);
            apply_plan(&recovery, &backup, &member).unwrap();
        } else {
            restore_backup(&backup, &member.storage).unwrap();
        }
        assert_eq!(list_served_heights(&member, &chain), expected, "{case:?}");
    }
}

#[test]
fn restores_no_expired_block_into_the_log_of_a_pruning_member() {
    // The block at height `h` has the time of `h` seconds.
    for (retention_s, first_height) in [(None, 1), (Some(6), 3), (Some(1), 6)] {
        let (fixture, chain, _) = create_pruned_backup();
        let archive_backup = fixture.write_disk(1, list_records(&chain[..5], &[]), None);
        let member = LocalMember { retention_s, ..fixture.get_member(0) };
        let report = restore_with_policy(
            &archive_backup,
            &member.storage,
            member.retention_s,
            UnverifiedPolicy::Refuse,
        )
        .unwrap();
        assert_eq!(report.held_ranges, (first_height..=9).into(), "retention_s={retention_s:?}");
        assert_eq!(report.omitted_ranges.count_heights(), first_height - 1);
    }
}

#[test]
fn backup_and_restore_keep_the_summaries_of_a_gap() {
    let (fixture, chain, pruned) = create_pruned_backup();
    let summaries = Vec::from_iter(chain.iter().map(|block| block.block.summary));
    restore_backup(&pruned, &fixture.get_member(1).storage).unwrap();
    fixture.write_disk(2, list_records(&chain[..2], &[]), None);
    write_verifiable_disk(&fixture, 2, &chain);
    let storage = stockade_storage::open(&fixture.get_member(2).storage, drop).unwrap();
    storage.writer.store_items(summaries[2..5].iter().copied().map(HistoryItem::Summary).collect());
    assert!(storage.writer.flush_items());
    drop(storage);
    create_backup(&fixture.get_member(2).storage, &fixture.get_backup_directory(8)).unwrap();
    let backup = Backup::open(&fixture.get_backup_directory(8), &fixture.group.epochs).unwrap();
    // Member 1 has a log, and member 3 has none.
    for member in [1, 3].map(|index| get_archive(&fixture, index)) {
        let report = restore_backup(&backup, &member.storage).unwrap();
        assert_eq!(report.held_ranges, create_ranges([[1, 2], [6, 9]]));
        assert_eq!(open_reader(&member).read_summaries(1..=8).as_deref(), Some(&summaries[..8]));
    }
}
