use stockade_types::{PinnedWindow, encode, testing::TestGroup};

use super::*;
use crate::{CatchUpFrame, Inventory, inventory::PeerHead};

const ARCHIVE: ReplicaId = ReplicaId::from_index(6);
const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Member 0 of seven, which prunes.
struct Member {
    pinner: GapPinner,
    peers: PeerInventory,
    epochs: EpochChain,
    now: Instant,
    height: u64,
    /// `None` while the newest block is always new.
    head_time: Option<Instant>,
    stored: GapPins,
    stored_summaries: Vec<DeliverySummary>,
}

impl Member {
    fn start(stored: GapPins, height: u64) -> Self {
        let (mut pinner, peers, now, head_time, stored_summaries): (GapPinner, _, _, _, _) =
            Default::default();
        pinner.handle_stored_pins(&stored, height);
        Self {
            pinner,
            peers,
            epochs: TestGroup::new(7).epochs,
            now,
            height,
            head_time,
            stored,
            stored_summaries,
        }
    }

    fn state_inventory(&mut self, peer: ReplicaId, height: u64, inventory: Inventory) {
        self.peers.reset_link(peer, true);
        self.peers.set_head(peer, PeerHead { height, epoch: 0 });
        self.peers.set_inventory(peer, inventory);
    }

    fn state_windows(&mut self, indexes: std::ops::Range<usize>, pinned_windows: &[(u64, PinnedWindow)]) {
        for peer in indexes.map(ReplicaId::from_index) {
            self.pinner.statements.handle_windows(
                peer,
                Some(self.epochs.get_newest().signing_id),
                pinned_windows.to_vec(),
            );
        }
    }

    /// Returns the last heights of the stored windows.
    fn run_for(&mut self, duration_s: u32) -> Vec<u64> {
        for _ in 0..2 * duration_s {
            self.now = self.now + TICK_INTERVAL;
            let context = PinContext {
                now: self.now,
                replica: ReplicaId::from_index(0),
                peers: &self.peers,
                members: (1..7).map(ReplicaId::from_index).collect(),
                epochs: &self.epochs,
                epoch_digest: Some(Digest::ZERO),
                height: self.height,
                group_height: self.height,
                head_age: self.now - self.head_time.unwrap_or(self.now),
                has_retention: true,
            };
            if let Some(ServiceOutput::StorePins { pins, summaries }) =
                self.pinner.run_tick(context, HeightRanges::default)
            {
                self.stored = pins;
                self.stored_summaries.extend(summaries);
            }
        }
        self.stored.windows.keys().copied().collect()
    }
}

fn create_member_with_current_archive(height: u64) -> Member {
    let mut member = Member::start(GapPins::default(), height);
    member.state_inventory(ARCHIVE, height, Inventory::default());
    assert_eq!(member.run_for(1), [0; 0]);
    member
}

fn create_summaries() -> Vec<DeliverySummary> {
    let first = DeliverySummary { height: 1, ..borsh::from_slice(&[0; 124]).unwrap() };
    let create_child = |parent: &DeliverySummary| {
        Some(DeliverySummary { previous: parent.compute_digest(), height: parent.height + 1, ..*parent })
    };
    std::iter::successors(Some(first), create_child).take(256).collect()
}

fn create_window(digest: Digest) -> PinnedWindow {
    PinnedWindow { owners: MemberSet::EMPTY.with(ARCHIVE), digest: Some(digest), has_summaries: true }
}

#[test]
fn pins_the_windows_around_an_archive_that_is_unlinked_or_behind_or_absent_after_a_restart() {
    let edits: [fn(&mut Member); 3] = [
        |member| member.peers.reset_link(ARCHIVE, false),
        |member| member.height += 257,
        |member| *member = Member::start(member.stored.clone(), member.height),
    ];
    for edit_member in edits {
        let mut member = create_member_with_current_archive(1_000);
        edit_member(&mut member);
        assert_eq!(member.run_for(1), [768, 1_024, 1_280]);
        let mut member = Member::start(member.stored, 100_000);
        assert_eq!(member.run_for(60), [768, 1_024, 1_280]);
        assert_eq!(member.pinner.statements.own.len(), 3);
    }
}

#[test]
fn pins_the_end_of_a_backfill_that_the_archive_has_not_finished() {
    let mut member = create_member_with_current_archive(9_000);
    let held_ranges = HeightRanges::from_iter([1..=1_000, 5_000..=u64::MAX]);
    member.state_inventory(ARCHIVE, 9_000, Inventory { held_ranges, ..Inventory::default() });
    assert_eq!(member.run_for(1), [0; 0]);
    member.peers.reset_link(ARCHIVE, false);
    assert_eq!(member.run_for(1), [768, 1_024, 1_280, 8_960, 9_216, 9_472]);
}

#[test]
fn releases_only_the_windows_that_the_archive_holds_in_two_samples() {
    let mut member = create_member_with_current_archive(1_000);
    member.peers.reset_link(ARCHIVE, false);
    member.height = 9_000;
    member.run_for(3);
    // It has restored a snapshot, and its inventory is late.
    member.state_inventory(ARCHIVE, 9_000, Inventory::default());
    assert_eq!(member.run_for(9), [768, 1_024, 1_280]);
    let mut state_ranges = |held_ranges| {
        member.state_inventory(ARCHIVE, 9_000, Inventory { held_ranges, ..Inventory::default() });
        member.run_for(30)
    };
    assert_eq!(state_ranges(HeightRanges::from_iter([1..=1_000, 8_000..=u64::MAX])), [1_024, 1_280]);
    assert_eq!(state_ranges((8_000..=u64::MAX).into()), [1_024, 1_280], "a backup can have the lower range");
    assert_eq!(state_ranges((1..=u64::MAX).into()), [0; 0]);
}

#[test]
fn hostile_archive_evicts_only_its_own_windows() {
    let mut member = create_member_with_current_archive(1_000);
    member.peers.reset_link(ARCHIVE, false);
    member.height = 1_000_000;
    let hostile = ReplicaId::from_index(5);
    for height in (1_000..500_000).step_by(1_000).chain([u64::MAX, 0]) {
        let held_ranges = HeightRanges::from_iter([1..=height / 2, height.max(9)..=height.max(9)]);
        member.state_inventory(hostile, height, Inventory { held_ranges, ..Inventory::default() });
        member.run_for(1);
        member.peers.reset_link(hostile, false);
        let heights = member.run_for(1);
        assert!(heights.len() <= MAX_WINDOWS_PER_ARCHIVE + 3 && heights[heights.len() - 1] < 1_001_000);
    }
    assert_eq!(member.run_for(1)[..3], [768, 1_024, 1_280]);
}

#[test]
fn new_disk_adopts_what_f_plus_one_members_state_and_fetches_the_summaries() {
    let (mut member, summaries) = (Member::start(GapPins::default(), 9_000), create_summaries());
    let (window, false_window) =
        (create_window(summaries[255].compute_digest()), create_window(Digest::ZERO));
    member.state_windows(4..6, &[(256, false_window), (512, false_window)]);
    // Member 6 has missed a recovery.
    member.pinner.statements.handle_windows(ARCHIVE, Some(Digest::ZERO), vec![(256, false_window)]);
    assert_eq!(member.run_for(5), [0; 0]);
    member.state_windows(1..3, &[(256, window)]);
    assert_eq!((member.run_for(5), member.stored.windows[&256].digest), (vec![256], None));
    member.state_windows(3..4, &[(256, window)]);
    member.run_for(2);
    assert_eq!(member.pinner.statements.own, [(256, PinnedWindow { has_summaries: false, ..window })]);

    let mut false_summaries = summaries.clone();
    false_summaries[0].first_index = 1;
    for false_summaries in [&false_summaries[..], &summaries[1..]] {
        assert!(matches!(member.pinner.handle_response(256, &encode(&false_summaries)), Outcome::Missing));
    }
    assert_eq!(member.pinner.collect_needs().count(), 1);
    assert!(matches!(member.pinner.handle_response(256, &encode(&summaries)), Outcome::Delivered));
    member.run_for(1);
    assert_eq!(member.stored_summaries, summaries);
}

#[test]
fn member_that_has_missed_the_end_of_its_epoch_adopts_no_digest() {
    let mut member = Member::start(GapPins::default(), 9_000);
    member.head_time = Some(member.now);
    member.state_windows(3..6, &[(256, create_window(Digest::ZERO))]);
    assert_eq!(member.run_for(60), [0; 0]);
    member.head_time = None;
    assert_eq!(member.run_for(1), [256]);
}

#[test]
fn digest_of_an_abandoned_history_is_discarded() {
    let windows = [(256, create_window(Digest::ZERO))].into();
    let stored = GapPins { signing_id: Some(Digest::ZERO), windows, ..GapPins::default() };
    let mut member = Member::start(stored.clone(), 9_000);
    member.run_for(1);
    member.pinner.handle_stored_pins(&stored, 9_000);
    member.run_for(10);
    assert_eq!((member.stored.windows[&256].digest, member.pinner.statements.own[0].1.digest), (None, None));
}

#[test]
fn hostile_pins_do_not_raise_the_bytes_that_a_member_states() {
    for window_count in [3, 800] {
        let windows = (1..=window_count).map(|number| (256 * number, create_window(Digest::ZERO))).collect();
        let mut member = Member::start(GapPins { windows, ..GapPins::default() }, 1_000_000);
        let mut sent_count = 0;
        for _ in 0..600 {
            member.run_for(1);
            member.pinner.statements.send_windows(MemberSet::EMPTY.with(ARCHIVE), |_, frame| {
                let CatchUpFrame::PinnedWindows { windows, .. } = frame else {
                    panic!("{frame:?} has no windows")
                };
                sent_count += windows.len();
                true
            });
        }
        assert!((180..=61 * MAX_WINDOWS_PER_ARCHIVE + 800).contains(&sent_count), "sent_count={sent_count}");
    }
}
