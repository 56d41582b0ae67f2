//! Which blocks a plan keeps, and who may sign it.

use std::collections::BTreeMap;

use stockade_types::*;

use super::fixture::*;
use crate::*;

#[test]
fn keeps_the_highest_prepared_chain_with_batches_from_several_disks() {
    let fixture = Fixture::new();
    let fork = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "x"), (0, "y"), (0, "z")]);
    // The repeated message is skipped only if the deduplication table was rebuilt.
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (1, "a"), (1, "c")]);
    let longer_records = [list_records(&fork[..2], &fork[2..]), chain[3].to_batch_records()].concat();
    let shorter_records =
        [list_records(&chain[..1], &chain[1..3]), vec![chain[3].to_proposal_record()]].concat();
    let backups = [
        fixture.write_disk(1, shorter_records, chain.last()),
        fixture.write_disk(0, longer_records, fork.last()),
    ];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[0], &mut recovery, backup).unwrap();
    assert!(!recovery.build_report().is_lossless, "one disk misses a quorum of the three others");
    fixture.sign_as(&TWO_ROUNDS[1..], &mut recovery, backup).unwrap();
    let report = recovery.build_report();
    assert_eq!(
        (report.certified_height, report.kept_height, report.end_index, report.is_lossless),
        (2, 4, 3, true)
    );
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn reports_a_possible_loss_if_a_prepared_batch_survives_nowhere() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b"), (0, "c")]);
    let records = [list_records(&chain[..1], &chain[1..2]), vec![chain[2].to_proposal_record()]].concat();
    let backups = [0, 1].map(|index| fixture.write_disk(index, records.clone(), chain.last()));
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let report = recovery.build_report();
    assert_eq!((report.end_index, report.uncertain_block_count, report.is_lossless), (1, 1, false));
    fixture.check_recovery(&recovery, backup, &chain[..2]);
}

#[test]
fn refuses_to_sign_or_apply_on_a_disk_that_holds_more_than_the_plan() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b")]);
    let backups = [fixture.write_disk(0, list_records(&chain[..1], &[]), None)];
    fixture.write_disk(1, list_records(&chain[..1], &chain[1..]), chain.last());
    fixture.write_disk(2, list_records(&chain, &[]), None);
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    for index in [1, 2] {
        let error = fixture.sign_as(&[index], &mut recovery, backup).unwrap_err();
        assert!(matches!(error, RecoveryError::UncoveredBlock { height: 2, .. }), "{error}");
    }
    let [data, moved_data] = [2, 9].map(|index| fixture.directory.path().join(format!("data-{index}")));
    std::fs::rename(&data, &moved_data).unwrap();
    std::fs::remove_dir_all(fixture.get_member(1).storage.directory).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(&moved_data, &data)).unwrap();
    let error = apply_plan(&recovery, backup, &fixture.get_member(2)).unwrap_err();
    assert!(matches!(error, RecoveryError::UncoveredBlock { height: 2, .. }), "{error}");
}

#[test]
fn completes_a_pending_epoch_change_first_with_its_prepared_closing_block() {
    for is_closing_prepared in [false, true] {
        let fixture = Fixture::new();
        let (group, replica) = (&fixture.group, ReplicaId::from_index(3));
        let rejoin = Record::create_rejoin(&group.keys[3], &group.membership, replica, Digest([1; 32]));
        let contents =
            [BatchContent::Record(encode(&rejoin).into()), create_content(group.membership.group_id, "a")];
        let chain = fixture
            .build_chain(contents.into_iter().map(Some).chain([None]).map(|content| (0, content)).collect());
        let prepared = &chain[2..2 + usize::from(is_closing_prepared)];
        let backups = [fixture.write_disk(0, list_records(&chain[..2], prepared), prepared.last())];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&[[0, 1, 2]; 3].concat(), &mut recovery, backup).unwrap();
        let proofs = recovery.get_epochs().get_proofs();
        assert_eq!((proofs.len(), Some(&proofs[0].epoch)), (2, chain[2].block.next_epoch.as_ref()));
        if is_closing_prepared {
            fixture.check_recovery(&recovery, backup, &chain);
        }
    }
}

#[test]
fn ends_voting_before_it_signs_a_closing_block_and_signs_only_one() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let [(mut first, backup), (mut second, _)] =
        [10_000, 20_000].map(|time_ms| fixture.plan_recovery(&backups, time_ms));
    for recovery in [&mut first, &mut second] {
        fixture.sign_as(&[0, 1, 2], recovery, backup).unwrap();
    }
    assert_eq!(fixture.read_signing_state(0).incarnation, Some(0));
    fixture.sign_as(&[0], &mut first, backup).unwrap();
    let state = fixture.read_signing_state(0);
    assert_eq!(state.incarnation, None);
    assert_eq!(state.rejoin_nonce.unwrap().0[16..], [9; 16]);
    let error = fixture.sign_as(&[0], &mut second, backup).unwrap_err();
    assert!(matches!(error, RecoveryError::OtherPlanSigned(0)), "{error}");
    assert!(sign_plan(&mut second, backup, &fixture.get_member(0), Digest::ZERO, true).unwrap());
    assert!(matches!(first.merge_signatures(second.get_plan()), Err(RecoveryError::DifferentPlans)));
}

#[test]
fn merges_copies_that_members_signed_in_parallel_and_refuses_other_keys() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a")]);
    let backups = [fixture.write_disk(0, list_records(&chain, &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    let impostor = LocalMember { key: SecretKey::from_seed([5; 32]), ..fixture.get_member(1) };
    let error = sign_plan(&mut recovery, backup, &impostor, Digest::ZERO, false).unwrap_err();
    assert!(matches!(error, RecoveryError::NotSigner { .. }), "{error}");
    fixture.sign_as(&[2], &mut recovery, backup).unwrap();
    for indexes in [[0, 1, 3], [3, 2, 1]] {
        let plan = recovery.get_plan().clone();
        for index in indexes {
            let mut copy = Recovery::resume(backup, plan.clone()).unwrap();
            fixture.sign_as(&[index], &mut copy, backup).unwrap();
            recovery.merge_signatures(copy.get_plan()).unwrap();
        }
    }
    let mut forged = recovery.get_plan().clone();
    forged.signatures[4].signer = ReplicaId::from_index(0);
    assert!(matches!(Recovery::resume(backup, forged), Err(RecoveryError::InvalidPlan(_))));
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn does_not_report_a_prepared_block_as_kept_if_the_lost_disks_may_have_replaced_it() {
    let fixture = Fixture::new();
    let chain = fixture.build_message_chain(&[(0, "a"), (0, "b")]);
    let backups = [fixture.write_disk(0, list_records(&chain[..1], &chain[1..]), chain.last())];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let report = recovery.build_report();
    assert_eq!((report.end_index, report.kept_height, report.is_lossless), (1, 1, false));
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn counts_only_the_disks_that_are_intact_when_they_close_the_epoch() {
    let fixture = Fixture::new();
    let records = list_records(&fixture.build_message_chain(&[(0, "a")]), &[]);
    let backups = [0, 1].map(|index| fixture.write_disk(index, records.clone(), None));
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[0, 1, 2], &mut recovery, backup).unwrap();
    fixture.delete_disk(1);
    fixture.sign_as(&[0, 1, 2], &mut recovery, backup).unwrap();
    assert!(!recovery.build_report().is_lossless);
}

#[test]
fn does_not_count_a_disk_whose_incarnation_the_tail_ends() {
    let fixture = Fixture::new();
    let group = &fixture.group;
    let rejoin =
        Record::create_rejoin(&group.keys[1], &group.membership, ReplicaId::from_index(1), Digest([1; 32]));
    let chain = fixture.build_closed_chain(&[rejoin]);
    let backups =
        [0, 1].map(|index| fixture.write_disk(index, list_records(&chain[..2], &chain[2..]), chain.last()));
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[[0, 1, 2]; 3].concat(), &mut recovery, backup).unwrap();
    assert!(!recovery.build_report().is_lossless, "the lost disks of members 1 to 3 are a quorum of epoch 1");
}

#[test]
fn signs_only_one_plan_while_an_epoch_change_is_pending_and_after_a_restore() {
    let fixture = Fixture::new();
    let group = &fixture.group;
    let rejoin =
        Record::create_rejoin(&group.keys[3], &group.membership, ReplicaId::from_index(3), Digest([1; 32]));
    let backups =
        [fixture.write_disk(0, list_records(&fixture.build_closed_chain(&[rejoin])[..2], &[]), None)];
    let [(mut first, backup), (mut second, _)] =
        [10_000, 20_000].map(|time_ms| fixture.plan_recovery(&backups, time_ms));
    fixture.sign_as(&[[0, 1, 2]; 3].concat(), &mut first, backup).unwrap();
    restore_backup(backup, &fixture.get_member(1).storage).unwrap();
    for index in [0, 1] {
        let error = fixture.sign_as(&[index], &mut second, backup).unwrap_err();
        assert!(matches!(error, RecoveryError::OtherPlanSigned(1)), "{error}");
    }
}

#[test]
fn refuses_to_sign_a_plan_whose_timestamp_is_ahead_of_the_clock() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, fixture.get_member(0).clock_ms + 3_600_000);
    let error = fixture.sign_as(&[0], &mut recovery, backup).unwrap_err();
    assert!(matches!(error, RecoveryError::FuturePlan { ahead_ms: 3_600_000 }), "{error}");
}

/// The same backup results whether the lost disks made the block final, or replaced it and answered `expired`.
#[test]
fn saves_a_prepared_block_as_uncertain_and_changes_the_signing_id() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(2);
    let backups = [fixture.write_disk(0, list_records(&chain[..1], &chain[1..]), chain.last())];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let (report, uncertain) = (recovery.build_report(), chain[1].block.summary);
    assert_eq!(recovery.get_blocks()[0].0.summary, uncertain);
    assert_eq!(
        (report.is_lossless, report.uncertain_block_count, report.end_index),
        (false, 1, uncertain.first_index)
    );
    assert_ne!(recovery.get_epochs().get_newest().signing_id, fixture.group.membership.signing_id);
}

#[test]
fn applies_a_plan_of_format_version_2() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(2);
    let backups = [fixture.write_disk(0, list_records(&chain, &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[0, 1], &mut recovery, backup).unwrap();
    let (Plan { content, signatures, .. }, path) =
        (recovery.get_plan(), fixture.directory.path().join("plan"));
    document::write_document(&path, ("Stockade recovery plan", 2), &(content, signatures)).unwrap();
    let mut recovery = Recovery::resume(backup, Plan::read_from(&path).unwrap()).unwrap();
    fixture.sign_as(&TWO_ROUNDS[2..], &mut recovery, backup).unwrap();
    fixture.check_recovery(&recovery, backup, &chain);
}

#[test]
fn keeps_the_messages_of_a_prepared_closing_block() {
    let fixture = Fixture::new();
    let (group, group_id) = (&fixture.group, fixture.group.membership.group_id);
    let rejoin =
        Record::create_rejoin(&group.keys[3], &group.membership, ReplicaId::from_index(3), Digest([1; 32]));
    let mut chain = fixture.build_closed_chain(&[rejoin]);
    let parent = chain[1].batches[0].to_tip();
    let batch = Batch::seal(group_id, &group.keys[0], 0, parent, create_content(group_id, "closing"));
    let closing = std::sync::Arc::make_mut(&mut chain[2].block);
    closing.header.cut = vec![batch.to_tip()];
    closing.summary.block = closing.header.compute_digest();
    let block = BlockRef { epoch: 0, view: 0, height: 3, digest: closing.summary.block };
    closing.certificate = Some(group.create_certificate(block, Digest::ZERO).into());
    chain[2].batches = vec![batch.into()];

    let backups = [fixture.write_disk(0, list_records(&chain[..2], &chain[2..]), chain.last())];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[[0, 1, 2]; 3].concat(), &mut recovery, backup).unwrap();
    apply_plan(&recovery, backup, &fixture.get_member(1)).unwrap();
    let reader = stockade_storage::open(&fixture.get_member(1).storage, drop).unwrap().reader;
    assert_eq!(reader.read_messages(3, 0..9, usize::MAX).unwrap(), chain[2].batches[0].messages);
}

#[test]
fn gives_each_recovery_its_own_signing_id() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let recover_group = |backups: &[Backup], timestamp_ms| {
        (0..4)
            .map(|index| fixture.get_member(index).storage.directory)
            .for_each(|path| drop(std::fs::remove_dir_all(path)));
        let (mut recovery, backup) = fixture.plan_recovery(backups, timestamp_ms);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        apply_plan(&recovery, backup, &fixture.get_member(1)).unwrap();
        recovery.get_epochs().get_newest().clone()
    };
    let [first, second] = [10_000, 15_000].map(|timestamp_ms| recover_group(&backups, timestamp_ms));
    assert_eq!(first.epoch, second.epoch);
    let third = recover_group(&[fixture.write_disk(1, Vec::new(), None)], 20_000);
    let signing_ids = [first.group_id, first.signing_id, second.signing_id, third.signing_id];
    assert_eq!(std::collections::BTreeSet::from(signing_ids).len(), 4);
    assert!(first.last_recovery < second.last_recovery && second.last_recovery < third.last_recovery);
}

/// Signers that have lost their disks and their updated group files have the inputs of a first recovery, so they sign again.
#[test]
fn reports_a_second_plan_as_lossy_whichever_disks_remain() {
    for lost_mask in 0..16 {
        let fixture = Fixture::new();
        let records = list_records(&fixture.build_message_chain(&[(0, "a")]), &[]);
        let backups = [0, 1, 2, 3].map(|index| fixture.write_disk(index, records.clone(), None));
        let [(mut first, backup), (mut second, _)] =
            [10_000, 20_000].map(|time_ms| fixture.plan_recovery(&backups, time_ms));
        fixture.sign_as(&TWO_ROUNDS, &mut first, backup).unwrap();
        assert!(first.build_report().is_lossless);
        (0..4).filter(|index| lost_mask >> index & 1 == 1).for_each(|index| fixture.delete_disk(index));
        // Member 3 has not signed the first plan, and the others that keep their disks are forced.
        for index in [3, 0, 1, 3, 0, 1] {
            assert!(sign_plan(&mut second, backup, &fixture.get_member(index), Digest::ZERO, true).unwrap());
            assert!(!second.build_report().is_lossless, "lost_mask={lost_mask}");
        }
        assert!(second.get_round().is_none());
        let [first_id, second_id] =
            [&first, &second].map(|recovery| recovery.get_epochs().get_newest().signing_id);
        assert_ne!(first_id, second_id);
    }
}

fn plan_with_later_epochs<'a>(
    fixture: &Fixture,
    backups: &'a [Backup],
    known_epochs: &EpochChain,
    timestamp_ms: u64,
) -> (Plan, &'a Backup) {
    let options = fixture.create_plan_options(backups);
    let options = PlanOptions { known_epochs, discards_later_epochs: true, timestamp_ms, ..options };
    create_plan(backups, options, create_no_changes).unwrap()
}

#[test]
fn signs_no_second_plan_with_a_group_file_whose_recovery_reused_a_discarded_epoch_number() {
    let fixture = Fixture::new();
    let group = &fixture.group;
    let rejoin =
        Record::create_rejoin(&group.keys[3], &group.membership, ReplicaId::from_index(3), Digest([1; 32]));
    let mut lost_epochs = group.epochs.clone();
    let closing_block = fixture.build_closed_chain(&[rejoin]).pop().unwrap().block;
    lost_epochs.append_proof(closing_block.to_epoch_proof().unwrap().into()).unwrap();
    let backups = [fixture.write_disk(3, Vec::new(), None)];
    let [mut first, mut second] = [10_000, 20_000].map(|time_ms| {
        let (plan, backup) = plan_with_later_epochs(&fixture, &backups, &lost_epochs, time_ms);
        Recovery::resume(backup, plan).unwrap()
    });
    fixture.sign_as(&TWO_ROUNDS, &mut first, &backups[0]).unwrap();
    fixture.delete_disk(0);
    let member = LocalMember { known_epochs: first.get_epochs().clone(), ..fixture.get_member(0) };
    let result = sign_plan(&mut second, &backups[0], &member, Digest::ZERO, false);
    assert!(matches!(result, Err(RecoveryError::AlreadyRecovered { epoch: 1 })), "{result:?}");
}

/// Returns the signing ids in a checkpoint of epoch 1 of `epochs`, which a recovery started.
fn list_signing_ids(epochs: &EpochChain) -> BTreeMap<u64, Digest> {
    [(1, epochs.get_newest().signing_id)].into()
}

#[test]
fn refuses_only_the_checkpoints_of_abandoned_blocks() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(5);
    let backups = [fixture.write_disk(0, list_records(&chain[..1], &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let is_accepted = |block: &FinalBlock| {
        let next_epoch = block.header.epoch + u64::from(block.next_epoch.is_some());
        let head = CheckpointHead {
            next_epoch,
            height: block.header.height,
            digest: block.summary.block,
            timestamp_ms: block.header.timestamp_ms,
            signing_ids: if next_epoch == 0 {
                BTreeMap::new()
            } else {
                list_signing_ids(recovery.get_epochs())
            },
        };
        recovery.get_epochs().check_checkpoint_head(&head).is_ok()
    };
    let results: Vec<_> = chain.iter().map(|block| is_accepted(&block.block)).collect();
    assert_eq!(results, [true, false, false, false, false]);
    assert!(recovery.get_blocks().iter().all(|(block, _)| is_accepted(block)));
}

#[test]
fn refuses_a_checkpoint_of_an_abandoned_epoch_whose_number_the_recovery_reuses() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(1);
    let backups = [fixture.write_disk(0, list_records(&chain, &[]), None)];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 20_000);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let epochs = recovery.get_epochs();
    let closing_ms = epochs.get_proofs()[0].closing_header.timestamp_ms;
    for next_epoch in [1, 2] {
        let results = [19_999, closing_ms].map(|timestamp_ms| {
            let head = CheckpointHead {
                next_epoch,
                height: 600,
                digest: Digest::ZERO,
                timestamp_ms,
                signing_ids: list_signing_ids(epochs),
            };
            epochs.check_checkpoint_head(&head).is_ok()
        });
        assert_eq!(results, [false, true], "next_epoch {next_epoch}");
    }
}

/// Two plans from one backup give two histories of epoch 1. The abandoned one has the later block time.
#[test]
fn refuses_a_checkpoint_of_an_abandoned_epoch_that_is_later_than_the_plan() {
    let [abandoned, kept] = [20_000, 15_000].map(|timestamp_ms| {
        let fixture = Fixture::new();
        let backups = [fixture.write_disk(0, list_records(&fixture.build_expiring_chain(1), &[]), None)];
        let (mut recovery, backup) = fixture.plan_recovery(&backups, timestamp_ms);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        recovery.get_epochs().clone()
    });
    let closing = &abandoned.get_proofs()[0].closing_header;
    let (height, timestamp_ms) = (closing.height + 100, closing.timestamp_ms + 1_000);
    let head = CheckpointHead {
        next_epoch: 1,
        height,
        digest: Digest::ZERO,
        timestamp_ms,
        signing_ids: list_signing_ids(&abandoned),
    };
    assert!(kept.check_checkpoint_head(&head).is_err(), "the checkpoint of the abandoned epoch is accepted");
    assert_eq!(abandoned.check_checkpoint_head(&head), Ok(()));

    // `kept` ends with epoch 1, so a recovery in epoch 3 is valid only on top of its own.
    let (kept_recovery, later_recovery) = ((1, kept.get_newest().signing_id), (3, Digest([3; 32])));
    for (next_epoch, signing_ids, is_accepted) in [
        (1, vec![], false),
        (3, vec![], false),
        (3, vec![later_recovery], false),
        (3, vec![kept_recovery], true),
        (3, vec![kept_recovery, later_recovery], true),
    ] {
        let head = CheckpointHead { next_epoch, signing_ids: BTreeMap::from_iter(signing_ids), ..head };
        assert_eq!(kept.check_checkpoint_head(&head).is_ok(), is_accepted, "{head:?}");
    }
}

/// Completes a plan at 20 s, and then one from the same backup whose planner knows it and has the time `timestamp_ms`.
fn recover_twice(fixture: &Fixture, backups: &[Backup], timestamp_ms: u64) -> [Recovery; 2] {
    let (mut first, backup) = fixture.plan_recovery(backups, 20_000);
    fixture.sign_as(&TWO_ROUNDS, &mut first, backup).unwrap();
    (0..3).for_each(|index| fixture.delete_disk(index));
    let (plan, _) = plan_with_later_epochs(fixture, backups, first.get_epochs(), timestamp_ms);
    let mut second = Recovery::resume(backup, plan).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut second, backup).unwrap();
    [first, second]
}

#[test]
fn orders_a_recovery_after_the_previous_one_although_the_planners_clock_is_behind() {
    let fixture = Fixture::new();
    let recoveries = recover_twice(&fixture, &[fixture.write_disk(3, Vec::new(), None)], 10_000);
    let [first, second] = recoveries.map(|recovery| recovery.get_epochs().get_newest().last_recovery);
    assert!(first < second, "first={first:?}, second={second:?}");
}

#[test]
fn refuses_to_sign_a_plan_that_states_an_unknown_recovery_ahead_of_the_clock() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(3, Vec::new(), None)];
    let mut plan = fixture.plan_recovery(&backups, 0).0.get_plan().clone();
    plan.content.known_recovery = Some(RecoveryId { timestamp_ms: 3_620_000, epoch: 1 });
    let error =
        fixture.sign_as(&[0], &mut Recovery::resume(&backups[0], plan).unwrap(), &backups[0]).unwrap_err();
    assert!(matches!(error, RecoveryError::FuturePlan { ahead_ms: 3_600_000 }), "{error}");
}

#[test]
fn refuses_to_apply_a_plan_that_a_later_recovery_has_abandoned() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(3, Vec::new(), None)];
    let [first, second] = recover_twice(&fixture, &backups, 22_000);
    fixture.delete_disk(0);
    let member = LocalMember { known_epochs: second.get_epochs().clone(), ..fixture.get_member(0) };
    let result = apply_plan(&first, &backups[0], &member);
    assert!(matches!(result, Err(RecoveryError::SupersededPlan { epoch: 1 })), "{result:?}");
    let member = LocalMember { known_epochs: first.get_epochs().clone(), ..fixture.get_member(1) };
    assert_eq!(apply_plan(&second, &backups[0], &member).unwrap(), ApplyOutcome::Recovered);
}

#[test]
fn refuses_a_lost_certificate_at_the_height_of_an_uncertain_block() {
    let fixture = Fixture::new();
    let [kept, lost] = [(0, "b"), (1, "c")].map(|(view, payload)| {
        fixture.build_message_chain(&[(0, "a"), (view, payload), (view, "d"), (view, "e")])
    });
    let backups = [fixture.write_disk(0, list_records(&kept[..1], &kept[1..]), kept.last())];
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let verify_block = |block: &TestBlock| {
        recovery.get_epochs().verify_certificate(block.block.certificate.as_ref().unwrap())
    };
    kept.iter().for_each(|block| verify_block(block).unwrap());
    for (height, block) in (2..).zip(&lost[1..]) {
        assert_eq!(verify_block(block), Err(ReceiptError::AbandonedBlock { height, epoch: 0 }));
    }
    fixture.check_recovery(&recovery, backup, &kept);
}

#[test]
fn counts_the_same_intact_disks_if_the_second_round_is_signed_again() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(2);
    let backups = [0, 1].map(|index| fixture.write_disk(index, list_records(&chain, &[]), chain.last()));
    let (mut approved, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&[0, 1, 2], &mut approved, backup).unwrap();
    for repetition in 0..3 {
        let mut recovery = Recovery::resume(backup, approved.get_plan().clone()).unwrap();
        fixture.sign_as(&[0, 1, 2], &mut recovery, backup).unwrap();
        let report = recovery.build_report();
        assert_eq!(report.intact_members, [0, 1].map(ReplicaId::from_index), "repetition={repetition}");
        assert!(report.is_lossless);
    }
}

#[test]
fn refuses_changes_that_exceed_a_record_before_the_first_signature() {
    let fixture = Fixture::new();
    let backups = [fixture.write_disk(0, list_records(&fixture.build_message_chain(&[(0, "a")]), &[]), None)];
    let create_change = |index: u8| Change::Add {
        replica: ReplicaId::from_index(index.into()),
        public_key: SecretKey::from_seed([100 + index; 32]).get_public_key(),
        peer_address: format!("{0}.{0}.host-{index}:7000", "a".repeat(50)),
        api_address: format!("{0}.{0}.host-{index}:7001", "a".repeat(50)),
    };
    let create_changes = |_: &EpochChain| Ok::<_, RecoveryError>((4..40).map(create_change).collect());
    let result = create_plan(&backups, fixture.create_plan_options(&backups), create_changes)
        .and_then(|(plan, backup)| Recovery::resume(backup, plan).map(drop));
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains("limit of 8192")), "{result:?}");
}

/// The copy may be older than the member's last vote.
#[test]
fn counts_a_file_copy_as_intact_only_after_its_adoption() {
    for is_adopted in [false, true] {
        let fixture = Fixture::new();
        let chain = fixture.build_expiring_chain(2);
        let backups = [0, 1].map(|index| fixture.write_disk(index, list_records(&chain, &[]), None));
        let storage = fixture.get_member(1).storage;
        // The first segment of a new directory states no file id.
        let state = fixture.read_signing_state(1);
        locked_disk::LockedDisk::open(&storage).unwrap().sync_state(Some(state)).unwrap();
        for entry in std::fs::read_dir(storage.directory.join("log")).unwrap() {
            let (path, copy_path) = (entry.unwrap().path(), storage.directory.join("copy"));
            std::fs::copy(&path, &copy_path).and_then(|_| std::fs::rename(copy_path, path)).unwrap();
        }
        if is_adopted {
            assert!(stockade_storage::adopt_directory(&storage).unwrap());
        }
        let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
        fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        assert_eq!(recovery.build_report().is_lossless, is_adopted);
        fixture.check_recovery(&recovery, backup, &chain);
        assert!(!stockade_storage::open(&storage, drop).unwrap().recovered.is_file_copy);
    }
}
