//! Readiness, promotion and snapshots of the whole component.

use bytes::Bytes;
use stockade_types::*;

use super::{
    fixture::{History, create_short_history},
    memory_disk::MemoryDisk,
    replica::Fixture,
};
use crate::*;

fn create_pruning_settings() -> StorageInput {
    let policy = SnapshotPolicy::Configured { interval_blocks: 4.try_into().unwrap(), has_service: false };
    StorageInput::Settings(SnapshotSettings { policy, has_retention: true, ..SnapshotSettings::default() })
}

#[test]
fn is_ready_without_a_retained_block_only_if_at_most_f_peers_claim_it() {
    let is_ready_after = |first_heights: &[u64], step_count| {
        let mut history = History::new(7);
        history.append_blocks(1, 0, 0, 1);
        let mut fixture = Fixture::from_snapshot(history, first_heights);
        fixture.run_steps(step_count, |_, _, _| None);
        fixture.catch_up.has_retained_history()
    };
    assert!(!is_ready_after(&[], 100));
    assert!(!is_ready_after(&[2, 1, 1, 1, 1, 1], 100));
    assert!(!is_ready_after(&[2, 2, 1, 1, 1, 1], 10));
    assert!(!is_ready_after(&[2, 2, 1, 1, 1, 1], 100), "f claims and a timeout prove nothing");
    assert!(!is_ready_after(&[2, 2, 2, 1], 10));
    assert!(is_ready_after(&[2, 2, 2, 1], 100), "f members that are down cannot keep the replica unready");
    assert!(!is_ready_after(&[2, 2, 2, 1, 1, 1], 100), "one of f + 1 holders is correct");
    assert!(
        is_ready_after(&[2, 2, 2, 2, 1, 1], 51),
        "false holders cannot keep the replica from being ready"
    );
    assert!(is_ready_after(&[2, 2, 2, 2], 1));
}

/// Two of seven members are down, two have pruned the block, and two serve it.
#[test]
fn becomes_ready_while_f_members_are_down_and_f_hold_the_next_retained_block() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 1, 1]);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.catch_up.has_retained_history(), "the replica is not ready although a quorum runs");
}

/// Replica 6 departs, and has no link.
#[test]
fn learner_replaces_an_unlinked_member_if_it_has_block_1_or_retention_or_the_member_is_lost() {
    for case @ (peer_first_height, has_retention, lost_index, expected) in
        [(2, false, 5, false), (1, false, 5, true), (2, true, 5, true), (2, false, 6, true)]
    {
        let mut history = History::new(7);
        history.append_blocks(1, 2, 100, 1);
        let mut fixture = Fixture::from_snapshot(history, &[2, 2, 2, 2, peer_first_height]);
        let departing = ReplicaId::from_index(6);
        fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
        let lost_members = MemberSet::EMPTY.with(ReplicaId::from_index(lost_index));
        let settings = SnapshotSettings { has_retention, lost_members, ..SnapshotSettings::default() };
        fixture.inputs.push(StorageInput::Settings(settings));
        fixture.run_steps(200, |_, _, body| body);
        assert_eq!(fixture.catch_up.has_retained_history(), expected, "{case:?}");
        assert_eq!(
            fixture.blocker,
            (!expected).then_some(CatchUpBlocker::UnlinkedDepartingMember(departing))
        );
    }
}

#[test]
fn archive_learner_waits_for_a_departing_archive_that_has_no_link_yet() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[2; 5]);
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(6)));
    fixture.run_steps(20, |_, _, body| body);
    assert!(!fixture.catch_up.has_retained_history(), "the learner may join without block 1");
}

impl Fixture {
    fn claim_results(&mut self, index: usize, result_indexes: HeightRanges) {
        let inventory = Inventory { result_indexes, ..Inventory::default() };
        self.catch_up.handle_frame(
            self.now,
            ReplicaId::from_index(index),
            CatchUpFrame::Inventory(inventory),
        );
    }

    fn find_blocker_after(&mut self, input: impl Into<Option<ServiceInput>>) -> Option<CatchUpBlocker> {
        self.service_inputs.extend(input.into());
        self.run_steps(100, |_, _, body| body);
        self.blocker
    }
}

#[test]
fn learner_with_every_block_waits_until_the_departing_member_has_released_the_results() {
    let (mut fixture, departing) =
        (Fixture::from_archive(create_short_history(3), &[1; 6]), ReplicaId::from_index(6));
    let create_release = |index, heights: std::ops::RangeInclusive<u64>| ServiceInput::ReleasedResults {
        departing_members: MemberSet::EMPTY.with(ReplicaId::from_index(index)),
        heights: heights.into(),
    };
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
    assert_eq!(
        fixture.find_blocker_after(ServiceInput::AwaitedResultHeight(None)),
        Some(CatchUpBlocker::Results(3))
    );
    assert_eq!(fixture.find_blocker_after(create_release(5, 1..=3)), Some(CatchUpBlocker::Results(3)));
    assert_eq!(fixture.find_blocker_after(create_release(6, 2..=3)), Some(CatchUpBlocker::Results(1)));
    fixture.catch_up.reset_link(fixture.now, departing, false);
    assert_eq!(fixture.find_blocker_after(None), Some(CatchUpBlocker::UnlinkedDepartingMember(departing)));
    assert_eq!(fixture.find_blocker_after(create_release(6, 1..=3)), None);
}

#[test]
fn learner_without_a_service_replaces_no_member_that_may_have_results() {
    let (mut fixture, departing) =
        (Fixture::from_archive(create_short_history(3), &[1; 6]), ReplicaId::from_index(6));
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
    (1..3).for_each(|index| fixture.claim_results(index, (0..=9).into()));
    assert_eq!(fixture.find_blocker_after(None), None);
    fixture.claim_results(6, (0..=9).into());
    assert_eq!(fixture.find_blocker_after(None), Some(CatchUpBlocker::NoService(departing)));
    fixture.catch_up.reset_link(fixture.now, departing, false);
    assert_eq!(fixture.find_blocker_after(None), None, "f false claims block the promotion");
    fixture.claim_results(3, (0..=9).into());
    assert_eq!(fixture.find_blocker_after(None), Some(CatchUpBlocker::NoService(departing)));
}

#[test]
fn archive_is_the_only_one_until_another_has_its_results() {
    let mut fixture = Fixture::from_archive(create_short_history(3), &[1; 6]);
    fixture.service_inputs.push(ServiceInput::ResultIndexes((0..=u64::MAX).into()));
    for (first_index, expected) in [(5, true), (0, false)] {
        fixture.claim_results(1, (first_index..=u64::MAX).into());
        fixture.run_steps(1, |_, _, body| body);
        assert_eq!(fixture.is_only_archive, expected, "first_index={first_index}");
    }
}

#[test]
fn lagging_replica_takes_a_scheduled_snapshot_that_a_peer_offers_without_a_certificate() {
    for (height, offered_height, expected) in [(4, 4, true), (4, 8, false), (3, 3, false)] {
        let mut history = History::new(7);
        history.append_blocks(height, 0, 0, 1);
        let block = history.blocks.last().unwrap().0.clone();
        let mut fixture = Fixture::from_snapshot(history, &[1; 6]);
        (1..7).for_each(|index| fixture.catch_up.record_claim(ReplicaId::from_index(index), 100, 0));
        let id = SnapshotId { height: offered_height, digest: Digest::ZERO };
        let inventory =
            Inventory { offers: vec![SnapshotOffer { id, signatures: Vec::new() }], ..Inventory::default() };
        fixture.catch_up.handle_frame(
            fixture.now,
            ReplicaId::from_index(1),
            CatchUpFrame::Inventory(inventory),
        );
        fixture.inputs.push(create_pruning_settings());
        fixture.run_steps(1, |_, _, _| None);
        let is_due = fixture.catch_up.is_snapshot_due(&block, block.header.timestamp_ms);
        assert_eq!(is_due, expected, "height={height}, offered_height={offered_height}");
    }
}

#[test]
fn group_space_is_low_only_while_f_plus_one_peers_state_it() {
    let mut fixture = Fixture::from_snapshot(History::new(7), &[]);
    for (peer, is_space_low, expected) in
        [(1, true, false), (2, true, false), (3, true, true), (1, false, false)]
    {
        let frame = CatchUpFrame::Inventory(Inventory { is_space_low, ..Inventory::default() });
        fixture.catch_up.handle_frame(fixture.now, ReplicaId::from_index(peer), frame);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.catch_up.is_group_space_low(), expected, "peer={peer}");
    }
}

#[test]
fn learns_newer_epochs_from_a_single_peer_that_has_pruned_its_history() {
    let mut source = History::new(7);
    (0..3).for_each(|_| source.close_epoch());
    let (mut fixture, peer) = (Fixture::from_snapshot(History::new(7), &[]), ReplicaId::from_index(1));
    fixture.catch_up.reset_link(fixture.now, peer, true);
    fixture.catch_up.record_claim(peer, 1_000, 3);
    fixture.run_steps(20, |_, request, _| match request {
        CatchUpRequest::EpochProof { epoch } => {
            Some(encode(&source.group.epochs.get_proofs()[epoch as usize - 1]).into())
        }
        _ => None,
    });
    assert_eq!(fixture.epochs.get_newest().epoch.number, 3);
}

/// Returns the heights of the snapshots that a member with free space requests at its start after a recovery at height 10.
fn list_recovery_snapshots(stored_snapshot_heights: &[u64]) -> Vec<u64> {
    let group = History::new(7).group;
    let context = &CatchUpContext {
        now: Instant(0),
        key: &group.keys[0],
        position: HistoryPosition { height: 10, digest: Digest::ZERO, lane_tips: &[], epochs: &group.epochs },
        delivered_epochs: &group.epochs,
        former_members: MemberSet::EMPTY,
        signing_epoch: 0,
        peers: (1..7).map(ReplicaId::from_index).collect(),
        round_trip: Default::default(),
    };
    let sources = [9, 10].map(|height| SnapshotSource {
        height,
        state: Bytes::new(),
        replay_from_height: None,
        is_required: true,
    });
    let mut catch_up = CatchUp::new(ReplicaId::from_index(0)).with_recovery_snapshots(sources.into());
    catch_up.handle_storage_input(context, create_pruning_settings());
    for &height in stored_snapshot_heights {
        catch_up.handle_storage_input(
            context,
            StorageInput::SnapshotStored {
                id: SnapshotId { height, digest: Digest::ZERO },
                size_bytes: 1,
                certification: None,
            },
        );
    }
    catch_up.run_tick(context);
    std::iter::from_fn(|| catch_up.poll_event())
        .filter_map(|event| match event {
            CatchUpEvent::Service(ServiceOutput::CreateSnapshot(source)) => Some(source.height),
            _ => None,
        })
        .collect()
}

#[test]
fn takes_the_recovery_snapshots_beside_two_earlier_ones_that_no_peer_has() {
    assert_eq!(list_recovery_snapshots(&[4]), [9, 10]);
    assert_eq!(
        list_recovery_snapshots(&[4, 8]),
        [9, 10],
        "the service can pass both recovery heights without a snapshot"
    );
}

#[test]
fn archive_waits_for_a_snapshot_whether_or_not_it_stores_a_block() {
    for first_height in [6, 5] {
        let mut fixture = Fixture::from_snapshot(create_short_history(5), &[1; 6]);
        fixture.disk = MemoryDisk::new(&fixture.history, first_height..=5);
        for peer in (1..7).map(ReplicaId::from_index) {
            let inventory = Inventory { held_ranges: (100..=u64::MAX).into(), ..Inventory::default() };
            fixture.catch_up.handle_frame(fixture.now, peer, CatchUpFrame::Inventory(inventory));
        }
        fixture.run_steps(20, |_, _, _| None);
        assert_eq!(fixture.blocker, Some(CatchUpBlocker::NoSnapshot(5)));
    }
}

#[test]
fn is_the_only_archive_until_the_other_one_has_fetched_the_pruned_blocks() {
    let mut fixture = Fixture::from_archive(create_short_history(9), &[1, 7, 7, 7, 7, 7]);
    for (height, expected) in [(0, true), (5, true), (6, false)] {
        fixture.catch_up.record_claim(ReplicaId::from_index(1), height, 0);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.is_only_archive, expected, "height={height}");
    }
    // After a removal, only the archive that is still in the previous epoch keeps its link.
    (2..7).for_each(|peer| fixture.catch_up.reset_link(fixture.now, ReplicaId::from_index(peer), false));
    for (height, expected) in [(5, true), (8, true), (9, false)] {
        fixture.catch_up.record_claim(ReplicaId::from_index(1), height, 0);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.is_only_archive, expected, "height={height} with one link");
    }
}

/// Five of the six peers have pruned the block. The archive that claims it does not answer, as a hostile member would not.
/// Readiness cannot wait for it, so `drain --discard-disk` checks the ranges instead.
#[test]
fn archive_is_ready_without_the_blocks_of_one_silent_claimant_and_fetches_them_later() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[2, 2, 2, 2, 2, 1]);
    fixture.run_steps(100, |peer, _, body| body.filter(|_| peer < 6));
    assert!(fixture.disk.records.is_empty() && fixture.catch_up.has_retained_history());
    fixture.run_steps(20, |_, _, body| body);
    fixture.assert_block_is_stored(1, false);
}

#[test]
fn takes_snapshots_while_a_learner_is_below_a_lost_record() {
    let mut history = History::new(7);
    history.append_blocks(256, 0, 0, 50);
    let (block, mut fixture) = (history.blocks[255].0.clone(), Fixture::from_archive(history, &[1; 6]));
    for index in 1..7 {
        fixture.edit_holder(index, |disk| disk.damage_record(5));
        fixture.catch_up.record_claim(ReplicaId::from_index(index), 256, 0);
    }
    fixture.disk.damage_record(5);
    for is_learner_linked in [false, true, false] {
        fixture.catch_up.reset_link(fixture.now, ReplicaId::from_index(7), is_learner_linked);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.catch_up.is_snapshot_due(&block, 255), is_learner_linked);
    }
}

/// The learner replaces replica 6, the only archive of blocks 1 to 3.
fn create_learner(has_blocks: bool) -> Fixture {
    let create_fixture = if has_blocks { Fixture::from_archive } else { Fixture::from_snapshot };
    let mut fixture = create_fixture(create_short_history(3), &[4, 4, 4, 4, 4, 1]);
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(6)));
    fixture
}

#[test]
fn learner_waits_for_a_silent_archive_only_if_it_departs() {
    for (departing_index, expected) in [(6, Some(CatchUpBlocker::Repair(1))), (5, None)] {
        let mut fixture = create_learner(false);
        fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(departing_index)));
        fixture.run_steps(1_000, |peer, _, body| body.filter(|_| peer < 6));
        assert_eq!(fixture.blocker, expected);
    }
}

#[test]
fn learner_is_promoted_only_with_the_blocks_below_the_damage_of_the_departing_member() {
    let edits: [fn(&mut MemoryDisk); 3] =
        [|_| {}, |disk| disk.damage_record(2), |disk| disk.damage_batch(2, 2)];
    for edit in edits {
        let mut fixture = create_learner(false);
        fixture.edit_holder(6, edit);
        for step in 0..30 {
            fixture.run_steps(1, |_, _, body| body);
            let has_all_batches = fixture.disk.batches == fixture.holders[5].batches;
            assert!(has_all_batches || !fixture.catch_up.has_retained_history(), "step={step}");
        }
        assert!(fixture.catch_up.has_retained_history());
    }
}

#[test]
fn silent_remaining_member_delays_a_promotion_by_one_initial_timeout_per_pass() {
    let mut fixture = create_learner(false);
    fixture.edit_holder(6, |disk| disk.damage_record(2));
    fixture.run_steps(115, |peer, _, body| body.filter(|_| peer > 1));
    assert_eq!((fixture.blocker, fixture.disk.records.len()), (None, 2));
}

#[test]
fn learner_waits_for_its_scrub() {
    let mut fixture = create_learner(true);
    for (is_pending, expected) in [(true, Some(CatchUpBlocker::Scrub)), (false, None)] {
        fixture.inputs.push(StorageInput::Scrub { is_pending });
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.blocker, expected);
    }
}

#[test]
fn learner_waits_for_a_repair_until_the_departing_member_answers() {
    for holder_damaged_height in [1, 2, 3] {
        let mut fixture = create_learner(true);
        fixture.disk.damage_batch(2, 0);
        fixture.edit_holder(6, |disk| disk.damage_batch(holder_damaged_height, 0));
        fixture.run_steps(1_000, |peer, _, body| body.filter(|_| peer < 6));
        assert_eq!(fixture.blocker, Some(CatchUpBlocker::Repair(2)));
        fixture.run_steps(350, |_, _, body| body);
        assert_eq!(
            (fixture.blocker, fixture.disk.list_readable_batches(2)[0]),
            (None, holder_damaged_height != 2)
        );
    }
}

#[test]
fn learner_does_not_wait_for_blocks_while_they_are_damaged_at_the_departing_member() {
    let mut fixture = create_learner(true);
    let damage_blocks = |disk: &mut MemoryDisk| (1..=3).for_each(|height| disk.damage_batch(height, 0));
    damage_blocks(&mut fixture.disk);
    fixture.edit_holder(6, damage_blocks);
    fixture.run_steps(10, |_, _, body| body);
    assert_eq!(fixture.blocker, None);

    let repaired_disk = MemoryDisk::new(&fixture.history, 1..=3);
    fixture.edit_holder(6, |disk| *disk = repaired_disk);
    fixture.run_steps(2, |_, _, _| None);
    assert_eq!(fixture.blocker, Some(CatchUpBlocker::Repair(1)));
}

#[test]
fn learner_fetches_the_intact_batches_of_a_block_that_is_also_damaged_at_the_departing_member() {
    let mut fixture = create_learner(true);
    [0, 3].into_iter().for_each(|index| fixture.disk.damage_batch(2, index));
    fixture.edit_holder(6, |disk| [1, 3].into_iter().for_each(|index| disk.damage_batch(2, index)));
    for step in 0..30 {
        fixture.run_steps(1, |_, _, body| body);
        assert!(fixture.blocker.is_some() || fixture.disk.list_readable_batches(2)[0], "step={step}");
    }
    assert_eq!(
        (fixture.blocker, fixture.disk.list_readable_batches(2)),
        (None, vec![true, true, true, false])
    );
}

#[test]
fn learner_does_not_wait_for_records_that_are_damaged_at_the_departing_member() {
    let mut fixture = create_learner(true);
    let damage_records = |disk: &mut MemoryDisk| (1..=2).for_each(|height| disk.damage_record(height));
    damage_records(&mut fixture.disk);
    fixture.edit_holder(6, damage_records);
    fixture.run_steps(10, |_, _, body| body);
    assert_eq!(fixture.blocker, None);
}

/// The learner replaces replica 6, which has only blocks 1 to 3 of 300. Its link is new, and has no inventory yet.
fn create_learner_above_gap() -> Fixture {
    let mut history = History::new(7);
    history.append_blocks(300, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[301; 6]);
    let departing = ReplicaId::from_index(6);
    fixture.holders[5] = MemoryDisk::new(&fixture.history, 1..=3);
    fixture.catch_up.reset_link(fixture.now, departing, true);
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
    fixture
}

#[track_caller]
fn assert_promotion_follows_transfer(fixture: &mut Fixture) {
    for step in 0..400 {
        fixture.run_steps(1, |_, _, body| body);
        let has_all_blocks = fixture.disk.records.len() == fixture.holders[5].records.len();
        assert!(has_all_blocks || !fixture.catch_up.has_retained_history(), "step={step}");
    }
    assert!(fixture.catch_up.has_retained_history());
}

#[test]
fn learner_is_not_promoted_by_a_pass_that_precedes_the_inventory_of_the_departing_member() {
    let mut fixture = create_learner_above_gap();
    fixture.run_steps(100, |_, _, body| body);
    fixture.edit_holder(6, |_| {});
    assert_promotion_follows_transfer(&mut fixture);
}

#[test]
fn learner_fetches_the_damaged_blocks_of_the_departing_member_below_a_gap() {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    history.append_blocks(297, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[301; 6]);
    fixture.holders[5] = MemoryDisk::new(&fixture.history, 1..=3);
    fixture.edit_holder(6, |disk| (1..=3).for_each(|height| disk.damage_batch(height, 0)));
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(6)));
    assert_promotion_follows_transfer(&mut fixture);
}

#[test]
fn learner_waits_for_blocks_that_the_departing_member_claims_and_fails_to_read() {
    let mut fixture = create_learner(false);
    fixture.catch_up.record_claim(ReplicaId::from_index(6), 3, 0);
    let disk = std::mem::take(&mut fixture.holders[5]);
    fixture.run_steps(100, |_, _, body| body);
    assert_eq!(fixture.blocker, Some(CatchUpBlocker::Repair(1)));
    fixture.holders[5] = disk;
    assert_promotion_follows_transfer(&mut fixture);
}

#[test]
fn learner_fetches_more_ranges_than_an_inventory_can_state() {
    let mut fixture = create_learner_above_gap();
    fixture.holders[5] = MemoryDisk::new(&fixture.history, 1..=300);
    let disk = &mut fixture.holders[5];
    (3..=300).step_by(3).for_each(|height| disk.damage_record(height));
    let mut held_ranges: HeightRanges = (1..=300).filter(|height| height % 3 != 0).collect();
    held_ranges.merge_smallest_gaps(MAX_STATED_RANGES);
    let (departing, inventory) =
        (ReplicaId::from_index(6), Inventory { held_ranges, ..Inventory::default() });
    fixture.catch_up.record_claim(departing, 300, 0);
    fixture.catch_up.handle_frame(fixture.now, departing, CatchUpFrame::Inventory(inventory));
    for step in 0..400 {
        fixture.run_steps(1, |_, _, body| body);
        assert!(fixture.disk.records.len() == 200 || !fixture.catch_up.has_retained_history(), "step={step}");
    }
    assert!(fixture.catch_up.has_retained_history(), "blocker={:?}", fixture.blocker);
}
