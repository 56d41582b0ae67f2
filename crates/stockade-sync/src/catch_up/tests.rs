//! The modes of replica 0 of four, whose peers state ranges and offer snapshots of one chunk.

use std::{ops::Range, time::Duration};

use stockade_types::{Digest, HistoryRequest, encode, testing::TestGroup};

use super::*;
use crate::{
    CatchUpBlocker, CatchUpFrame, CatchUpRequest, FollowerNeeds, HistoryPosition, Inventory,
    SNAPSHOT_FORMAT_VERSION, ServiceInput, SnapshotManifest, SnapshotOffer, SnapshotSettings, SnapshotUse,
    StorageInput, StoredHistory, compute_chunk_digest,
};

const STEP_DURATION: Duration = Duration::from_millis(100);
const GROUP_HEIGHT: u64 = 500;

fn to_id(index: usize) -> ReplicaId {
    ReplicaId::from_index(index)
}

fn create_manifest(height: u64) -> SnapshotManifest {
    SnapshotManifest {
        format_version: SNAPSHOT_FORMAT_VERSION,
        height,
        epoch: 0,
        replica_bytes: 5,
        service_bytes: None,
        chunk_digests: vec![compute_chunk_digest(b"state")],
    }
}

fn create_ranges(first_height: u64, damaged_heights: &[u64]) -> HeightRanges {
    HeightRanges::from(first_height..=u64::MAX).compute_difference(&damaged_heights.iter().copied().collect())
}

fn create_history(final_height: u64, expired_height: u64, is_space_low: bool) -> StorageInput {
    StorageInput::History(StoredHistory {
        first_height: 1,
        held_ranges: (1..=final_height).into(),
        final_height,
        stored_height: final_height,
        expired_height,
        is_space_low,
        ..StoredHistory::default()
    })
}

fn create_context(group: &TestGroup, now: Instant, height: u64) -> CatchUpContext<'_> {
    CatchUpContext {
        now,
        key: &group.keys[0],
        position: HistoryPosition { height, digest: Digest::ZERO, lane_tips: &[], epochs: &group.epochs },
        delivered_epochs: &group.epochs,
        signing_epoch: 0,
        peers: (1..4).map(to_id).collect(),
        former_members: MemberSet::EMPTY,
        round_trip: Duration::ZERO,
    }
}

struct Fixture {
    group: TestGroup,
    catch_up: CatchUp,
    now: Instant,
    height: u64,
    /// The peers that the last step asked for the next block.
    replay_peers: MemberSet,
    /// The peers whose next inventories state a retention.
    pruning_peers: MemberSet,
}

impl Fixture {
    /// Peer `k + 1` claims the heights from `first_heights[k]`, and each peer offers `snapshot_heights`.
    fn new(height: u64, first_heights: &[u64], snapshot_heights: &[u64]) -> Self {
        let (group, catch_up) = (TestGroup::new(4), CatchUp::new(to_id(0)));
        let mut fixture = Self {
            group,
            catch_up,
            now: Instant(0),
            height,
            replay_peers: MemberSet::EMPTY,
            pruning_peers: MemberSet::EMPTY,
        };
        fixture.send_input(create_history(height, 0, false));
        for (index, &first_height) in (1..).zip(first_heights) {
            fixture.catch_up.reset_link(fixture.now, to_id(index), true);
            fixture.catch_up.record_claim(to_id(index), GROUP_HEIGHT, 0);
            fixture.send_inventory(index, create_ranges(first_height, &[]), snapshot_heights);
        }
        fixture
    }

    fn send_input(&mut self, input: StorageInput) {
        self.catch_up.handle_storage_input(&create_context(&self.group, self.now, self.height), input);
    }

    fn send_inventory(&mut self, index: usize, held_ranges: HeightRanges, snapshot_heights: &[u64]) {
        let create_offer = |&height: &u64| {
            let id = create_manifest(height).compute_id();
            let signature = self.group.keys[index].sign_statement(self.group.membership.signing_id, &id);
            SnapshotOffer { id, signatures: vec![(to_id(index), signature)] }
        };
        let offers = snapshot_heights.iter().map(create_offer).collect();
        let has_retention = self.pruning_peers.contains(to_id(index));
        let inventory = Inventory { held_ranges, has_retention, offers, ..Inventory::default() };
        self.catch_up.handle_frame(self.now, to_id(index), CatchUpFrame::Inventory(inventory));
    }

    /// Answers no request, and returns the blocker.
    fn run_steps(&mut self, step_count: usize) -> Option<CatchUpBlocker> {
        for _ in 0..step_count {
            self.now = self.now + STEP_DURATION;
            let context = create_context(&self.group, self.now, self.height);
            self.catch_up.run_tick(&context);
            let next_block =
                CatchUpRequest::History(HistoryRequest::Headers { first_height: self.height + 1 });
            let needs = self.catch_up.collect_needs(&context).into_iter();
            let specs = needs.filter(|(request, _)| *request == next_block).map(|(_, spec)| spec);
            self.replay_peers = specs.flat_map(|spec| (spec.holders | spec.fallback).iter()).collect();
            while self.catch_up.poll_event().is_some() {}
        }
        self.catch_up.status.blocker
    }

    /// Stores the snapshot at `height`, and returns whether the replica restores it.
    fn finish_download(&mut self, height: u64) -> bool {
        let manifest = create_manifest(height);
        let digest = manifest.compute_id().digest;
        let request = HistoryRequest::SnapshotPart { digest, chunk_index: None }.into();
        let context = create_context(&self.group, self.now, self.height);
        self.catch_up.handle_response(&context, to_id(2), request, encode(&manifest).into());
        self.send_input(StorageInput::from_new_snapshot(&manifest));
        self.send_input(StorageInput::DownloadFinished { digest, replica_state: "state".into() });
        let mut events = std::iter::from_fn(|| self.catch_up.poll_event());
        let is_restored = events.any(|event| matches!(event, CatchUpEvent::Restored { .. }));
        self.height = if is_restored { height } else { self.height };
        is_restored
    }

    /// As [`Self::new`] at height 5, below a snapshot at height 5,000. Only `archive_indexes` have no retention.
    fn with_archives(archive_indexes: &[usize], first_heights: &[u64]) -> Self {
        let mut fixture = Self::new(5, first_heights, &[]);
        let has_retention = !archive_indexes.contains(&0);
        fixture.send_input(StorageInput::Settings(SnapshotSettings { has_retention, ..Default::default() }));
        fixture.pruning_peers = (1..4).filter(|index| !archive_indexes.contains(index)).map(to_id).collect();
        for (index, &first_height) in (1..).zip(first_heights) {
            fixture.send_inventory(index, create_ranges(first_height, &[]), &[5_000]);
        }
        fixture
    }

    /// Delivers and finalizes the given block counts per second. Returns the first second that ends with a download.
    fn find_download_second(
        &mut self,
        seconds: Range<u64>,
        replay_rate: u64,
        group_rate: u64,
    ) -> Option<u64> {
        seconds.into_iter().find(|second| {
            self.height += replay_rate;
            for peer in self.catch_up.peers.get_linked_peers().iter() {
                self.catch_up.record_claim(peer, 5_000 + second * group_rate, 0);
            }
            self.run_steps(10) == Some(CatchUpBlocker::Download(5_000))
        })
    }

    fn get_snapshot_use(&self) -> Option<SnapshotUse> {
        self.catch_up.inventory_sender.get_inventory().snapshot_use
    }
}

#[test]
fn downloads_the_newest_snapshot_only_if_f_plus_one_peers_lack_a_block_below_it() {
    for case @ (height, first_heights, snapshot_heights, expected) in [
        (5, [1, 90, 90], &[100, 200][..], Some(CatchUpBlocker::Download(200))),
        (0, [90, 90, 90], &[100, 200], Some(CatchUpBlocker::Download(200))),
        (5, [1, 1, 90], &[100, 200], None),
        (89, [90, 90, 90], &[100, 200], None),
        (5, [1, 90, 90], &[2, 5], Some(CatchUpBlocker::NoSnapshot(5))),
        (5, [1, 90, 90], &[], Some(CatchUpBlocker::NoSnapshot(5))),
    ] {
        let mut fixture = Fixture::new(height, &first_heights, snapshot_heights);
        assert_eq!(fixture.run_steps(11), expected, "case={case:?}");
        assert_eq!(fixture.replay_peers.contains(to_id(1)), first_heights[0] <= height + 1, "case={case:?}");
    }
}

#[test]
fn downloads_a_snapshot_above_a_block_that_is_damaged_at_f_plus_one_peers() {
    for case @ (damaged_heights, expected) in
        [([150, 150], Some(CatchUpBlocker::Download(200))), ([150, 151], None), ([202, 202], None)]
    {
        let mut fixture = Fixture::new(5, &[1; 3], &[100, 200]);
        for (index, damaged_height) in (1..).zip(damaged_heights) {
            fixture.send_inventory(index, create_ranges(1, &[damaged_height]), &[100, 200]);
        }
        assert_eq!(fixture.run_steps(11), expected, "case={case:?}");
    }
}

/// Peer 3 is down, so the quorum needs this replica.
#[test]
fn empty_archive_restores_a_snapshot_below_reported_damage_while_the_intact_holder_is_down() {
    let mut fixture = Fixture::new(0, &[90, 90], &[]);
    (1..3).for_each(|index| fixture.send_inventory(index, create_ranges(90, &[202]), &[100, 200]));
    assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(200)));
    assert!(fixture.finish_download(200));
    fixture.height = 201;
    assert_eq!(fixture.run_steps(11), Some(CatchUpBlocker::NoSnapshot(201)));
    (1..3).for_each(|index| fixture.send_inventory(index, create_ranges(90, &[202]), &[200, 300]));
    assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(300)));
    assert!(fixture.finish_download(300));
}

#[test]
fn replay_from_a_single_holder_continues_beside_the_download_and_the_first_to_finish_is_used() {
    for (replayed_height, expected) in [(88, true), (89, false), (200, false)] {
        let mut fixture = Fixture::new(5, &[1, 90, 90], &[100, 200]);
        assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(200)));
        assert_eq!(fixture.replay_peers, MemberSet::EMPTY.with(to_id(1)));
        fixture.height = replayed_height;
        fixture.run_steps(1);
        assert_eq!(fixture.finish_download(200), expected, "replayed_height={replayed_height}");
    }
}

#[test]
fn repeats_a_failed_download_if_the_only_holder_serves_just_above_the_block_rate() {
    let mut fixture = Fixture::new(0, &[1, 290, 290], &[300, 400]);
    for _ in 0..3 {
        assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(400)));
        fixture.send_input(StorageInput::DownloadFailed { needs_older_space: false });
        for _ in 0..9 {
            fixture.height += 1;
            assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::DownloadFailed(400)));
            assert!(fixture.replay_peers.contains(to_id(1)));
        }
    }
    assert_eq!(fixture.run_steps(600), Some(CatchUpBlocker::Download(400)), "a timeout ends the download");
    assert_eq!(fixture.replay_peers.len(), 3, "a stalled download restricts the replay");
    assert!(fixture.finish_download(400));
}

/// With two first heights, the replica has links to a quorum only.
#[test]
fn slow_replay_starts_a_download_whatever_the_peers_claim() {
    for first_heights in [&[1, 1, 1][..], &[1, 1, 4_000], &[1, 4_000]] {
        for case @ (replay_rate, group_rate, expected) in [
            (0, 0, Some(10)),
            (1, 0, Some(10)),
            (2, 0, None),
            (20, 40, Some(10)),
            (46, 40, Some(10)),
            (47, 40, None),
        ] {
            let second = Fixture::with_archives(&[], first_heights).find_download_second(
                0..60,
                replay_rate,
                group_rate,
            );
            assert_eq!(second, expected, "first_heights={first_heights:?}, case={case:?}");
        }
    }
}

#[test]
fn download_of_a_slow_replay_ends_only_at_the_height_of_its_snapshot() {
    let mut fixture = Fixture::with_archives(&[], &[1, 1, 4_000]);
    assert_eq!(fixture.find_download_second(0..60, 0, 40), Some(10));
    for second in 11..60 {
        assert_eq!(fixture.find_download_second(second..second + 1, 100, 40), Some(second));
    }
    assert_eq!(fixture.find_download_second(60..61, 100, 40), None);
}

/// Peer 3 is hostile, and peer 1 has the blocks.
#[test]
fn false_statement_makes_an_only_archive_skip_no_block_that_its_replay_obtains() {
    for case @ (archive_indexes, first_heights, replay_rate, expected) in [
        (&[0][..], [1, 1, 4_000], 0, None),
        (&[0, 3], [1, 1, 1], 0, None),
        (&[0], [1, 4_000, 4_000], 47, None),
        (&[0, 3], [1, 4_000, 1], 47, None),
        // A correct peer has pruned the next block, and the replay is slower than the log.
        (&[0], [1, 4_000, 4_000], 20, Some(10)),
    ] {
        let mut fixture = Fixture::with_archives(archive_indexes, &first_heights);
        assert_eq!(fixture.find_download_second(0..60, replay_rate, 40), expected, "case={case:?}");
    }
}

/// Peer 1 has the blocks and prunes, and peer 3 falsely states that it is an archive.
#[test]
fn archive_does_not_rely_on_an_archive_that_is_below_the_snapshot() {
    let mut fixture = Fixture::with_archives(&[0, 2, 3], &[1, 1, 1]);
    assert_eq!(fixture.run_steps(200), None);
    (2..4).for_each(|index| fixture.catch_up.record_claim(to_id(index), 4_997 + index as u64, 0));
    assert_eq!(fixture.run_steps(1), None);
    fixture.catch_up.record_claim(to_id(2), 5_000, 0);
    assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(5_000)));
}

/// Peer 3 is hostile, and claims the blocks.
#[test]
fn false_claim_delays_the_download_of_an_archive_by_one_window() {
    for case @ (archive_indexes, first_heights) in
        [(&[0][..], [4_000, 4_000, 1]), (&[0, 1], [1, 4_000, 1]), (&[0, 1, 2], [1, 1, 1])]
    {
        let mut fixture = Fixture::with_archives(archive_indexes, &first_heights);
        assert_eq!(fixture.find_download_second(0..60, 20, 40), Some(10), "case={case:?}");
    }
}

/// Peer 1 is hostile, peer 2 has pruned the blocks, and peer 3 has no link.
#[test]
fn archive_with_links_to_only_a_quorum_restores_despite_a_false_claim() {
    for replay_rate in [0, 20] {
        let second = Fixture::with_archives(&[0], &[1, 4_000]).find_download_second(0..60, replay_rate, 40);
        assert_eq!(second, Some(10), "replay_rate={replay_rate}");
    }
}

/// Peer 1 has the blocks, peer 2 is hostile, and peer 3 has no link.
#[test]
fn archive_with_links_to_only_a_quorum_skips_no_block_while_its_replay_gains() {
    assert_eq!(Fixture::with_archives(&[0], &[1, 4_000]).find_download_second(0..60, 47, 40), None);
}

/// No request is answered. The group makes its last block in second 33.
#[test]
fn archive_pauses_its_replay_for_a_slow_gap_that_a_correct_peer_will_prune() {
    for (archive_indexes, expected) in [(&[0][..], vec![10..20, 30..35]), (&[0, 2, 3], vec![]), (&[], vec![])]
    {
        let mut fixture = Fixture::with_archives(archive_indexes, &[1, 1, 1]);
        fixture.height = 6_000;
        fixture.send_input(StorageInput::History(StoredHistory {
            first_height: 5_001,
            held_ranges: [1..=5, 5_001..=6_000].into_iter().collect(),
            final_height: 6_000,
            stored_height: 6_000,
            ..StoredHistory::default()
        }));
        let is_paused = |second: &u64| {
            (1..4).for_each(|index| {
                fixture.catch_up.record_claim(to_id(index), 7_000 + 25 * second.min(&33), 0)
            });
            fixture.run_steps(10);
            fixture.replay_peers.is_empty()
        };
        let paused_seconds = Vec::from_iter((0..50).filter(is_paused));
        assert_eq!(
            paused_seconds,
            Vec::from_iter(expected.iter().cloned().flatten()),
            "archive_indexes={archive_indexes:?}"
        );
    }
}

#[test]
fn archive_with_an_expiring_gap_restores_a_snapshot_above_its_head_once_the_group_stalls() {
    let mut fixture = Fixture::with_archives(&[0], &[1, 1, 1]);
    fixture.height = 4_000;
    fixture.send_input(StorageInput::History(StoredHistory {
        first_height: 3_001,
        held_ranges: [1..=5, 3_001..=4_000].into_iter().collect(),
        final_height: 4_000,
        stored_height: 4_000,
        ..StoredHistory::default()
    }));
    assert_eq!(fixture.find_download_second(0..30, 0, 25), None);
    assert_eq!(fixture.run_steps(15), Some(CatchUpBlocker::Download(5_000)));
}

#[test]
fn replaces_a_download_only_once_it_stalls_or_at_most_f_peers_hold_its_snapshot() {
    let mut fixture = Fixture::new(5, &[90; 3], &[100]);
    assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(100)));
    (1..4).for_each(|index| fixture.send_inventory(index, create_ranges(90, &[]), &[100, 200]));
    assert_eq!(fixture.run_steps(49), Some(CatchUpBlocker::Download(100)));
    assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(200)));
    fixture.send_inventory(3, create_ranges(90, &[]), &[200, 300]);
    for (index, expected_height) in [(1, 200), (2, 300)] {
        fixture.send_inventory(index, create_ranges(90, &[]), &[300]);
        assert_eq!(fixture.run_steps(1), Some(CatchUpBlocker::Download(expected_height)));
    }
}

#[test]
fn full_log_is_continued_by_a_snapshot_only_below_two_of_them_and_with_expired_blocks() {
    for case @ (is_space_low, expired_height, height, expected) in
        [(true, 50, 99, true), (false, 50, 99, false), (true, 0, 99, false), (true, 50, 100, false)]
    {
        let mut fixture = Fixture::new(height, &[1, 51, 90], &[100, 200]);
        fixture.send_input(create_history(height, expired_height, is_space_low));
        assert_eq!(fixture.run_steps(1), expected.then_some(CatchUpBlocker::Download(200)), "case={case:?}");
        assert_eq!(fixture.replay_peers.is_empty(), expected, "case={case:?}");
    }
}

#[test]
fn states_the_snapshot_from_its_download_until_the_replica_is_live() {
    let mut fixture = Fixture::new(5, &[90; 3], &[100, 200]);
    fixture.send_input(StorageInput::SnapshotInProgress(Some(4)));
    fixture.run_steps(1);
    assert_eq!(fixture.get_snapshot_use(), Some(SnapshotUse::Restore { height: 200 }));
    assert!(fixture.finish_download(200));
    for (height, expected) in [
        (GROUP_HEIGHT - 3, SnapshotUse::Restore { height: 200 }),
        (GROUP_HEIGHT - 2, SnapshotUse::Write { height: 4 }),
    ] {
        fixture.height = height;
        fixture.run_steps(1);
        assert_eq!(fixture.get_snapshot_use(), Some(expected));
    }
}

impl Fixture {
    /// Stores a snapshot at each of `heights`, which the three peers offer too.
    fn store_snapshots(&mut self, heights: &[u64]) {
        heights
            .iter()
            .for_each(|&height| self.send_input(StorageInput::from_new_snapshot(&create_manifest(height))));
        (1..4).for_each(|index| self.send_inventory(index, create_ranges(1, &[]), heights));
        self.run_steps(1);
    }

    /// Returns whether the snapshot at height 100 is still held after `second_count`, in which followers state `needs`.
    fn keeps_first_snapshot(&mut self, needs: &FollowerNeeds, second_count: usize) -> bool {
        for _ in 0..second_count {
            self.send_input(StorageInput::FollowerNeeds(needs.clone()));
            self.run_steps(10);
        }
        self.catch_up.certifier.has_snapshot_at(100)
    }

    fn with_pin_of_follower(needs: &FollowerNeeds) -> Self {
        let mut fixture = Self::new(GROUP_HEIGHT, &[1; 3], &[]);
        fixture.store_snapshots(&[100, 200]);
        fixture.keeps_first_snapshot(needs, 1);
        fixture.store_snapshots(&[300, 400]);
        fixture
    }
}

fn create_follower_needs(first_needed_height: Option<u64>, snapshot_heights: &[u64]) -> FollowerNeeds {
    FollowerNeeds {
        other_needed_height: first_needed_height,
        snapshot_heights: snapshot_heights.iter().copied().collect(),
        ..Default::default()
    }
}

#[test]
fn follower_pins_a_snapshot_while_it_states_it_and_for_a_bounded_time() {
    let needs = create_follower_needs(None, &[100]);
    for (later_heights, kept_s, deleted_s) in [(&[100][..], 55, 10), (&[100, 400], 55, 10), (&[], 10, 10)] {
        let (mut fixture, later_needs) =
            (Fixture::with_pin_of_follower(&needs), create_follower_needs(None, later_heights));
        assert!(fixture.keeps_first_snapshot(&later_needs, kept_s), "later_heights={later_heights:?}");
        assert_eq!(fixture.catch_up.prunable_height, 101);
        assert!(!fixture.keeps_first_snapshot(&later_needs, deleted_s), "later_heights={later_heights:?}");
    }
}

#[test]
fn snapshot_pin_outlasts_the_lack_of_space_that_a_history_pin_has_caused() {
    for (first_needed_height, shortage_s, is_kept) in
        [(Some(1), 2, true), (Some(1), 6, false), (None, 1, false)]
    {
        let needs = create_follower_needs(first_needed_height, &[100]);
        let mut fixture = Fixture::with_pin_of_follower(&needs);
        fixture.send_input(StorageInput::SpareSpace(false));
        fixture.keeps_first_snapshot(&needs, shortage_s);
        assert!(fixture.catch_up.prunable_height >= 101, "the history pin lasts");
        fixture.send_input(StorageInput::SpareSpace(true));
        assert_eq!(fixture.keeps_first_snapshot(&needs, 1), is_kept, "shortage_s={shortage_s}");
    }
}

#[test]
fn start_keeps_a_replaced_snapshot_until_its_user_can_have_stated_it() {
    for (stated_heights, is_kept) in [(&[100][..], true), (&[], false)] {
        let mut fixture =
            Fixture { catch_up: CatchUp::new(to_id(0)), ..Fixture::new(GROUP_HEIGHT, &[], &[]) };
        for height in [100, 200, 300] {
            fixture.send_input(StorageInput::from_new_snapshot(&create_manifest(height)));
        }
        fixture.send_input(create_history(GROUP_HEIGHT, 0, false));
        (1..4).for_each(|index| fixture.catch_up.reset_link(fixture.now, to_id(index), true));
        fixture.store_snapshots(&[100, 200, 300]);
        assert!(fixture.keeps_first_snapshot(&FollowerNeeds::default(), 10));
        assert_eq!(fixture.keeps_first_snapshot(&create_follower_needs(None, stated_heights), 10), is_kept);
    }
}

/// The archive, peer 1, pauses, and the snapshot has no service state.
#[test]
fn restore_allows_pruning_below_the_gap_except_for_the_blocks_that_the_service_needs() {
    for (has_service, expected_heights) in [(false, [201, 201]), (true, [1, 6])] {
        let mut fixture = Fixture::new(5, &[1, 90, 90], &[100, 200]);
        let policy = SnapshotPolicy::Configured { interval_blocks: 100.try_into().unwrap(), has_service };
        let settings = SnapshotSettings { policy, has_retention: true, ..SnapshotSettings::default() };
        fixture.send_input(StorageInput::Settings(settings));
        fixture.run_steps(1);
        assert!(fixture.catch_up.prunable_height <= 1);
        assert!(fixture.finish_download(200));
        fixture.run_steps(1);
        assert_eq!(fixture.catch_up.prunable_height, expected_heights[0]);
        if has_service {
            let context = create_context(&fixture.group, fixture.now, fixture.height);
            fixture.catch_up.handle_input(&context, ServiceInput::FirstNeededHeight(6));
        }
        fixture.run_steps(1);
        assert_eq!(fixture.catch_up.prunable_height, expected_heights[1]);
    }
}

#[test]
fn unavailable_heights_equal_a_count_of_the_non_holders() {
    for seed in 0..200 {
        let (mut rng, mut peers) = (fastrand::Rng::with_seed(seed), PeerInventory::default());
        for index in 1..rng.usize(1..7) {
            let damaged_heights: Vec<_> = (0..rng.usize(..6)).map(|_| rng.u64(1..20)).collect();
            let held_ranges = create_ranges(rng.u64(1..10), &damaged_heights);
            peers.set_inventory(to_id(index), Inventory { held_ranges, ..Inventory::default() });
        }
        let (min_height, peer_count) = (rng.u64(1..20), rng.usize(1..5));
        let is_unavailable = |&height: &u64| peers.get_block_non_holders(height).len() >= peer_count;
        let expected: HeightRanges = (min_height..20).filter(is_unavailable).collect();
        assert_eq!(peers.find_unavailable_heights(min_height, peer_count), expected, "seed={seed}");
    }
}

#[test]
fn peers_of_a_later_epoch_do_not_count_toward_the_quorum_of_result_claims() {
    let mut fixture = Fixture::new(GROUP_HEIGHT, &[1, 1, 1], &[]);
    let has_quorum_claims = [1, 2].map(|index| {
        fixture.catch_up.record_claim(to_id(index), GROUP_HEIGHT, 1);
        let context = create_context(&fixture.group, fixture.now, GROUP_HEIGHT);
        let group =
            fixture.catch_up.results.update_group(&context, &fixture.catch_up.peers, MemberSet::EMPTY, false);
        group.expect("the group's state has not changed").has_quorum_claims
    });
    assert_eq!(has_quorum_claims, [true, false]);
}
