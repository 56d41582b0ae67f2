//! Member 0 is the only archive. The others prune, and keep only roots or statements.

use std::{fs, ops::Range};

use super::*;
use crate::{
    certificates::{get_window, iter_windows},
    root_report::{RootQuery, RootReport},
};

const ALL_MEMBERS: [usize; MEMBER_COUNT] = [0, 1, 2, 3, 4, 5, 6];

/// What a member has left of the blocks that it has pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Remainder {
    Roots,
    Statements,
}

impl Group {
    /// Every member has applied every block, and has stored its proof.
    pub(super) fn with_proven_results() -> Self {
        let mut group = Self::new(|_, _| Some(0));
        group.run_for(5);
        assert_eq!(group.list_proven_heights(0), list_result_heights());
        group
    }

    pub(super) fn delete_files(&self, index: usize, extensions: &[&str]) {
        let files = self.members[index].replica.directory.path().join(RESULT_DIRECTORY).read_dir().unwrap();
        let paths = files.map(|file| file.unwrap().path());
        let deleted =
            paths.filter(|path| extensions.iter().any(|deleted| path.extension().unwrap() == *deleted));
        deleted.for_each(|path| fs::remove_file(path).unwrap());
    }

    /// Unlike `prune_below`, it also deletes the newest segment.
    fn prune_members(&mut self, indexes: Range<usize>, remainder: Remainder) {
        for index in indexes {
            if remainder == Remainder::Statements {
                self.members[index].prover.prune_roots_below(u64::MAX).unwrap();
            }
            self.delete_files(index, &["results", "inserted", "certificates"]);
            self.members[index].pruned_heights = (1..=BLOCK_COUNT).into();
        }
        self.restart_members();
    }

    /// Runs only until the new disk is ready.
    fn replace_pruned_disk(&mut self, index: usize) {
        let pruned_heights = (1..=BLOCK_COUNT).into();
        self.members[index] = Member { pruned_heights, ..self.create_member(index, |_| None) };
        let deadline = self.now + Duration::from_secs(10);
        while self.members[index].reconciler.get_compared_height() < BLOCK_COUNT {
            assert!(self.now < deadline, "member {index} is not ready");
            self.run_for(1);
        }
    }

    pub(super) fn forge_report(&self, index: usize, request: ResultRequest) -> Vec<u8> {
        let ResultRequest::Roots { first_height, last_height, first_listed_height, .. } = request else {
            panic!("{request:?} asks for no roots");
        };
        let (query, prover) =
            (RootQuery::new(first_height, last_height, first_listed_height), &self.members[index].prover);
        let list_blocks = |heights| prover.list_known_blocks(heights, None).unwrap();
        let windows =
            iter_windows(query.heights.clone()).filter(|window| window.end() <= query.heights.end());
        let statements =
            windows.map(|window| (*window.start(), ResultStatement::from_blocks(&list_blocks(window))));
        let report =
            RootReport { statements: statements.collect(), blocks: list_blocks(query.listed_heights) };
        let signature = prover.sign_under_id(self.keys.epochs.get_newest().signing_id, &report).unwrap();
        encode(&Some((report, signature)))
    }

    /// Returns the heights whose results of `rule` the member signs, for a requester that has them or one that has none.
    pub(super) fn list_signed_heights(&self, index: usize, rule: u8) -> Vec<u64> {
        let source = self.create_member(0, |_| Some(rule));
        let (prover, membership) = (&self.members[index].prover, self.keys.epochs.get_newest());
        let mut heights = Vec::new();
        for window in iter_windows(1..=BLOCK_COUNT) {
            let blocks = source.prover.list_known_blocks(window.clone(), None).unwrap();
            let known_root = ResultStatement::from_blocks(&blocks).root;
            let Some(signed) = prover.sign_blocks(window, known_root).unwrap() else { continue };
            let signed_blocks = if signed.blocks.is_empty() { &blocks } else { &signed.blocks };
            let statement = ResultStatement::from_blocks(signed_blocks);
            assert!(membership.verify_statement(ReplicaId::from_index(index), &statement, &signed.signature));
            heights.extend(
                signed_blocks.iter().filter(|block| blocks.contains(block)).map(|block| block.height),
            );
        }
        heights
    }
}

#[test]
fn result_of_the_only_holder_is_proven_after_the_keys_of_its_certificate_are_retired() {
    for remainder in [Remainder::Roots, Remainder::Statements] {
        let mut group = Group::with_proven_results();
        group.prune_members(1..MEMBER_COUNT, remainder);
        group.start_epoch(&ALL_MEMBERS, 0);
        assert_eq!(group.list_proven_heights(0), [0; 0]);
        group.run_for(5);
        assert_eq!(group.list_quorum_heights(0), list_result_heights(), "{remainder:?}");
    }
}

#[test]
fn only_holder_proves_its_results_after_every_other_disk_and_then_every_key_was_replaced_without_it() {
    let mut group = Group::with_proven_results();
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    group.members[0].behavior = Behavior::Silent;
    (1..MEMBER_COUNT).for_each(|index| group.replace_pruned_disk(index));
    group.start_epoch(&ALL_MEMBERS, 0);
    group.members[0].behavior = Behavior::Honest;
    group.run_for(5);
    assert_eq!(group.list_quorum_heights(0), list_result_heights());

    group.members[1] = group.create_member(1, |_| None);
    group.run_for(10);
    assert_eq!(group.list_quorum_heights(1), list_result_heights(), "a new archive lacks results");
}

#[test]
fn only_holder_proves_results_that_it_has_computed_after_the_others_pruned_them() {
    for remainder in [Remainder::Roots, Remainder::Statements] {
        let mut group = Group::with_proven_results();
        group.prune_members(1..MEMBER_COUNT, remainder);
        group.members[0] = group.create_member(0, |_| Some(0));
        group.run_for(5);
        assert_eq!(group.list_quorum_heights(0), list_result_heights(), "{remainder:?}");
    }
}

#[test]
fn only_holder_proves_results_that_the_others_pruned_before_any_certificate() {
    for remainder in [Remainder::Roots, Remainder::Statements] {
        let mut group = Group::new(|_, _| Some(0));
        group.start_epoch(&[], RECOVERY_VIEW);
        for member in &group.members[1..] {
            [1..=13, 10..=BLOCK_COUNT]
                .into_iter()
                .for_each(|heights| member.prover.keep_pruned_roots(heights).unwrap());
        }
        group.prune_members(1..MEMBER_COUNT, remainder);
        group.run_for(5);
        assert_eq!(group.list_quorum_heights(0), list_result_heights(), "{remainder:?}");
    }
}

/// Member 0 stops at height 12. The others pin that window, prune all other roots, and lose their disks in turn.
#[test]
fn archive_proves_part_of_a_window_with_the_roots_that_the_members_have_pinned() {
    let mut group = Group::with_proven_results();
    group.pinned_heights = get_window(12).into();
    group.restart_members();
    group.members[0].behavior = Behavior::Silent;
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    for index in 1..MEMBER_COUNT {
        group.replace_pruned_disk(index);
        group.run_for(1);
        group.prune_members(index..index + 1, Remainder::Statements);
        let valid = group.members[index].prover.get_valid_roots().unwrap();
        let list_heights = |window| valid.list_blocks(&window).unwrap().into_iter().map(|block| block.height);
        assert_eq!(
            Vec::from_iter(iter_windows(1..=BLOCK_COUNT).flat_map(list_heights)),
            [9, 11, 12, 13, 14, 16]
        );
    }
    group.members[0] = group.create_member(0, |height| (height <= 12).then_some(0));
    group.members[0].pruned_heights = (13..=BLOCK_COUNT).into();
    group.start_epoch(&ALL_MEMBERS, 0);
    group.run_for(60);
    assert_eq!(group.list_quorum_heights(0), list_result_heights()[..10]);

    group.members[1].replica.store.set_pinned_heights(HeightRanges::default());
    group.members[1].prover.prune_roots_below(u64::MAX).unwrap();
    assert!(group.members[1].replica.store.roots.roots.is_empty());
}

/// The holder is a follower or a backup, whose last height no member knows.
#[test]
#[should_panic(expected = "the holder lacks the other roots of the window")]
fn holder_of_part_of_a_window_proves_it_although_no_member_has_the_other_roots() {
    let mut group = Group::with_proven_results();
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    group.members[0] = group.create_member(0, |height| (height <= 12).then_some(0));
    group.members[0].pruned_heights = (13..=BLOCK_COUNT).into();
    group.run_for(60);
    let heights = group.list_quorum_heights(0);
    assert!(heights.contains(&8), "the whole window has no proof");
    assert!(heights.contains(&12), "the holder lacks the other roots of the window");
}

#[test]
fn holder_of_part_of_a_window_gets_the_other_roots_while_the_members_have_them() {
    let is_held = |height: &u64| (4..=12).contains(height) || *height > 18;
    let mut group = Group::with_proven_results();
    group.prune_members(1..MEMBER_COUNT, Remainder::Roots);
    group.members[0] = group.create_member(0, |height| is_held(&height).then_some(0));
    group.members[0].pruned_heights = HeightRanges::from_iter([1..=3, 13..=18]);
    group.run_for(15);
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    group.start_epoch(&ALL_MEMBERS, 0);
    group.run_for(5);
    assert_eq!(
        group.list_quorum_heights(0),
        Vec::from_iter(list_result_heights().into_iter().filter(is_held))
    );
}

#[test]
fn members_that_each_lack_another_block_agree_on_the_statement_of_its_window() {
    let mut group = Group::new(|index, height| (index == 0 || height != 8 + index as u64).then_some(0));
    for index in 1..MEMBER_COUNT {
        group.members[index].pruned_heights = (8 + index as u64..=8 + index as u64).into();
    }
    group.members[0].behavior = Behavior::Silent;
    group.run_for(60);
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    (1..MEMBER_COUNT)
        .for_each(|index| assert_eq!(group.list_signed_heights(index, 0), list_result_heights()));
}

#[test]
fn new_disks_adopt_the_right_roots_whatever_f_members_report() {
    for behavior in [Behavior::FalseRoots, Behavior::Silent, Behavior::RandomBytes] {
        let mut group = Group::new(|index, _| Some(u8::from(index > 4 && behavior == Behavior::FalseRoots)));
        group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
        group.run_for(10);
        group.prune_members(1..5, Remainder::Statements);
        (1..5).for_each(|index| group.replace_pruned_disk(index));
        for index in 1..5 {
            assert_eq!(group.list_signed_heights(index, 0), list_result_heights(), "{behavior:?}");
            assert_eq!(group.list_signed_heights(index, 1), [0; 0], "{behavior:?}");
        }
    }
}

#[test]
fn f_members_with_retired_keys_get_no_signature_of_false_results() {
    for has_true_roots in [false, true] {
        let mut group = Group::new(|index, _| if index > 4 { Some(1) } else { has_true_roots.then_some(0) });
        group.members[5..].iter_mut().for_each(|member| member.behavior = Behavior::FalseRoots);
        group.run_for(10);
        group.start_epoch(&[0, 1, 2, 3, 4], 0);
        group.members[5].behavior = Behavior::LeakedKeys([2, 3, 4]);
        if has_true_roots {
            group.prune_members(0..5, Remainder::Roots);
        }
        group.members[0] = group.create_member(0, |_| None);
        group.run_for(30);
        (0..5).for_each(|index| assert_eq!(group.list_signed_heights(index, 1), [0; 0]));
        assert!(group.members[0].replica.store.list_stored_indexes(1).unwrap().is_empty());
    }
}

#[test]
fn report_counts_once_per_item_and_only_with_the_signature_of_its_sender() {
    let group = Group::with_proven_results();
    let (query, membership) = (RootQuery::new(17, 32, 0), group.keys.epochs.get_newest());
    let is_accepted = |sender: usize, edit_report: fn(&mut RootReport)| {
        let (mut report, _) = group.members[1].prover.report_roots(&query).unwrap().unwrap();
        edit_report(&mut report);
        let signature = group.keys.keys[1].sign_statement(membership.signing_id, &report);
        let body = encode(&Some((report, signature)));
        RootReport::decode_response(&body, &query, ReplicaId::from_index(sender), membership).is_some()
    };
    assert!(is_accepted(1, |report| assert_eq!((report.statements.len(), report.blocks.len()), (2, 13))));
    assert!(!is_accepted(2, |_| {}));
    assert!(!is_accepted(1, |report| report.statements[1] = report.statements[0]));
    assert!(!is_accepted(1, |report| report.statements[1].0 = 26));
    assert!(!is_accepted(1, |report| report.statements[1].0 = 33));
    assert!(!is_accepted(1, |report| report.blocks[1] = report.blocks[0]));
    assert!(!is_accepted(1, |report| report.blocks[12].height = 33));
}

#[test]
fn request_with_any_heights_gets_a_bounded_response() {
    let (group, holder) = (Group::with_proven_results(), ReplicaId::from_index(0));
    let heights = [0, 1, 8, 9, 17, BLOCK_COUNT, u64::MAX - 8, u64::MAX];
    for (first_height, last_height) in heights.into_iter().flat_map(|first| heights.map(|last| (first, last)))
    {
        let known_root = Digest::ZERO;
        let requests = heights.map(|first_listed_height| ResultRequest::Roots {
            first_height,
            last_height,
            first_listed_height,
            holder,
        });
        for request in requests.into_iter().chain([ResultRequest::Signature {
            first_height,
            last_height,
            known_root,
            holder,
        }]) {
            let size_bytes = group.serve_request(0, request).len();
            assert!(size_bytes <= 2 * 44 + 16 * 72 + 73, "{request:?} gets {size_bytes} bytes");
        }
    }
}

#[test]
fn diverged_member_keeps_no_root_of_its_own_results_beyond_their_pruning() {
    let mut group = Group::new(|index, _| Some(u8::from(index == 1)));
    group.run_for(10);
    assert_eq!(group.list_signed_heights(1, 1), list_result_heights());
    group.prune_members(1..2, Remainder::Roots);
    assert_eq!(group.list_signed_heights(1, 1), [0; 0]);
}

#[test]
fn withdrawn_results_are_not_signed_from_roots_or_statements() {
    for remainder in [Remainder::Roots, Remainder::Statements] {
        let mut group = Group::with_proven_results();
        group.members[1].replica.store.withdraw_results(20).unwrap();
        group.restart_members();
        group.run_for(15);
        group.prune_members(1..2, remainder);
        let last_height = if remainder == Remainder::Roots { 19 } else { 16 };
        let expected =
            Vec::from_iter(list_result_heights().into_iter().filter(|&height| height <= last_height));
        assert_eq!(group.list_signed_heights(1, 0), expected, "{remainder:?}");

        let copy = Replica::new();
        copy_results(group.members[1].replica.directory.path(), copy.directory.path(), 0).unwrap();
        group.members[2] = group.start_member(2, copy);
        assert_eq!(group.list_signed_heights(2, 0), expected, "{remainder:?} in a backup");
    }
}

#[test]
fn suspended_results_are_confirmed_by_the_statements_of_members_that_have_pruned_their_roots() {
    let mut group = Group::with_proven_results();
    group.prune_members(1..MEMBER_COUNT, Remainder::Statements);
    group.members[0] = group.create_member(0, |height| Some(u8::from(height == 34)));
    group.members[0].prover.suspend_unconfirmed_results(12).unwrap();
    group.run_for(60);
    // Nothing shows which block of the last window is wrong.
    assert_eq!(group.members[0].replica.store.list_suspended_heights(), (33..=39).into());
    assert_eq!(group.list_quorum_heights(0), list_result_heights()[..26]);
}

#[test]
fn roots_that_a_recovery_may_have_abandoned_are_not_signed_under_the_new_signing_id() {
    for (remainder, last_height) in [(Remainder::Roots, 21), (Remainder::Statements, *get_window(9).end())] {
        let mut group = Group::with_proven_results();
        group.prune_members(0..MEMBER_COUNT, remainder);
        group.start_epoch_at(23, &[], RECOVERY_VIEW);
        group.run_for(15);
        let expected =
            Vec::from_iter(list_result_heights().into_iter().filter(|&height| height <= last_height));
        assert_eq!(group.list_signed_heights(1, 0), expected, "{remainder:?}");
    }
}

#[test]
fn restored_results_keep_their_roots_although_they_are_pruned_at_once() {
    let mut group = Group::with_proven_results();
    group.members[1] = group.create_member(1, |_| None);
    let [source, target] = [0, 1].map(|index| group.members[index].replica.directory.path());
    copy_proven_results(source, target, group.get_target_log(&(1..=u64::MAX).into())).unwrap();
    group.restart_members();
    group.prune_members(1..2, Remainder::Statements);
    assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
}

#[test]
fn scrub_repairs_a_damaged_file_of_old_statements() {
    let mut group = Group::with_proven_results();
    group.run_for(10);
    group.prune_members(0..MEMBER_COUNT, Remainder::Statements);
    let name = format!("{RESULT_DIRECTORY}/{:020}.statements", 17);
    edit_file(&group.members[1].replica.directory.path().join(name), |content| content.fill(1));
    group.restart_members();
    group.run_for(15);
    assert!(!group.list_signed_heights(1, 0).contains(&17), "the damaged statement is recent");
    for _ in 0..2 {
        group.now = group.now + Duration::from_secs(600);
        group.run_for(1);
    }
    assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
}

#[test]
fn file_of_statements_survives_a_transient_read_error() {
    let mut group = Group::with_proven_results();
    group.prune_members(1..2, Remainder::Statements);
    let directory = group.members[1].replica.directory.path().join(RESULT_DIRECTORY);
    let (path, moved_path) = (directory.join(format!("{:020}.statements", 1)), directory.join("moved"));
    let valid = group.members[1].prover.get_valid_roots().unwrap();
    // The link makes `open` fail, as a lack of file descriptors would.
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(valid.list_statements(&(1..=16)).is_err());
    assert!(valid.add_statements(&[(9, ResultStatement::from_blocks(&[]))]).is_err());
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
}

#[test]
fn new_disk_repeats_a_comparison_that_late_reports_could_have_decided() {
    let mut group = Group::new(|index, _| Some(u8::from(index > 4)));
    group.members[5..].iter_mut().for_each(|member| member.behavior = Behavior::FalseRoots);
    group.run_for(10);
    group.prune_members(0..5, Remainder::Statements);
    group.members[3..5].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
    group.replace_pruned_disk(1);
    assert_eq!(group.list_signed_heights(1, 0), [0; 0]);
    group.members[3..5].iter_mut().for_each(|member| member.behavior = Behavior::Honest);
    group.run_for(15);
    assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
}

/// Members 0 and 1 have missed the epoch that retires the key of member 4, so they and the three liars are a quorum that
/// states no later epoch. Member 0 has a new disk, and its log lacks `pruned_heights`.
fn check_member_that_has_missed_an_epoch(liar_behavior: Behavior, pruned_heights: &HeightRanges) {
    for (duration_s, restarts_members) in [(5, false), (5, true), (60, false), (60, true)] {
        let case = format!("duration_s={duration_s}, restarts_members={restarts_members}");
        let mut group = Group::with_proven_results();
        group.members[0] =
            Member { pruned_heights: pruned_heights.clone(), ..group.create_member(0, |_| None) };
        for index in 4..MEMBER_COUNT {
            group.members[index] =
                Member { behavior: liar_behavior, ..group.create_member(index, |_| Some(1)) };
        }
        group.members[2..4].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
        group.has_missed_epoch = true;
        group.run_for(duration_s);
        // The signature would name no epoch, and the next one keeps the key.
        assert_eq!(
            group.list_signed_heights(0, 1),
            [0; 0],
            "member 0 signs false results in epoch 0: {case}"
        );

        group.append_epoch(BLOCK_COUNT + 10, &[4], 0);
        group.members[4] = group.create_member(4, |_| Some(0));
        group.members[2..4].iter_mut().for_each(|member| member.behavior = Behavior::Honest);
        let epochs = &group.keys.epochs;
        group
            .members
            .iter()
            .for_each(|member| member.prover.set_epochs(epochs, epochs.get_newest().signing_id));
        if restarts_members {
            group.restart_members();
        }
        group.run_for(60);
        assert_eq!(
            group.list_signed_heights(0, 1),
            [0; 0],
            "member 0 signs false results in epoch 1: {case}"
        );
        assert_eq!(group.list_signed_heights(0, 0), list_result_heights(), "{case}");
    }
}

#[test]
fn member_that_has_missed_an_epoch_keeps_no_roots_of_f_members_and_a_retired_key() {
    check_member_that_has_missed_an_epoch(Behavior::FalseRoots, &(1..=BLOCK_COUNT).into());
}

#[test]
fn member_that_has_missed_an_epoch_fetches_no_results_of_f_members_and_a_retired_key() {
    check_member_that_has_missed_an_epoch(Behavior::FalseService, &HeightRanges::default());
}

#[test]
fn results_and_roots_of_a_quorum_are_accepted_without_a_new_block() {
    let mut group = Group::with_proven_results();
    group.has_missed_epoch = true;
    group.members[0] = group.create_member(0, |_| None);
    group.replace_pruned_disk(1);
    group.run_for(5);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
    assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
}

impl Group {
    pub(super) fn get_target_log<'a>(&'a self, heights: &'a HeightRanges) -> TargetLog<'a> {
        TargetLog { blocks: &*self.log, heights, first_root_height: 0, epochs: &self.keys.epochs }
    }
}

#[test]
fn proven_copy_keeps_the_roots_or_statements_of_the_results_that_it_omits() {
    for first_root_height in [0, 25] {
        let mut group = Group::with_proven_results();
        group.members[1] = group.create_member(1, |_| None);
        let [source, target] = [0, 1].map(|index| group.members[index].replica.directory.path());
        let heights = (33..=BLOCK_COUNT).into();
        let report = copy_proven_results(
            source,
            target,
            TargetLog { first_root_height, ..group.get_target_log(&heights) },
        );
        assert!(report.unwrap().omissions.root_heights.is_empty());
        group.restart_members();
        assert!(group.list_proven_heights(1).iter().all(|&height| height >= 33));
        assert_eq!(group.list_signed_heights(1, 0), list_result_heights());
    }
}

/// Returns the heights that a new disk signs after it got the backup of a member that has pruned all results.
fn copy_pruned_member(has_digest_entries: bool) -> (Vec<u64>, ResultCopyReport) {
    let mut group = Group::with_proven_results();
    group.prune_members(0..1, Remainder::Statements);
    group.digest_entries.retain(|_| has_digest_entries);
    let report = group.recover_disk(1);
    group.restart_members();
    (group.list_signed_heights(1, 0), report)
}

#[test]
fn proven_copy_names_the_statements_that_nothing_proves() {
    assert_eq!(copy_pruned_member(false).1.omissions.root_heights, (1..=BLOCK_COUNT).into());
}

#[test]
fn recovery_from_one_pruned_member_keeps_its_statements() {
    assert_eq!(
        copy_pruned_member(true).0,
        list_result_heights(),
        "the statements of pruned results are lost"
    );
}

#[test]
fn trusted_copy_omits_the_certificates_and_results_of_an_abandoned_history() {
    let (group, mut abandoned) = (Group::with_proven_results(), Replica::new());
    // Its certificates have the same blocks, a later epoch, and the signatures of another history.
    let store = &group.members[0].replica.store;
    for window in iter_windows(1..=BLOCK_COUNT) {
        for certified in store.list_certificates(&window).unwrap() {
            let mut forged = (*certified).clone();
            let signers = (0..MEMBER_COUNT).map(ReplicaId::from_index);
            forged.certificate.signatures =
                signers.map(|signer| (signer, stockade_types::Signature([1; 64]))).collect();
            forged.certificate.epoch += 1;
            abandoned.store.add_certificates(&[forged.into()]).unwrap();
        }
    }
    abandoned.extend_log(7, 2);
    abandoned.apply_block(1, 0);
    let (heights, target) = ((1..=BLOCK_COUNT).into(), group.members[0].replica.directory.path());
    let report =
        copy_trusted_results(abandoned.directory.path(), target, group.get_target_log(&heights)).unwrap();
    assert_eq!((report.copied_block_count, report.omissions.unheld_indexes), (0, (0..=1).into()));
    let mut group = group;
    group.restart_members();
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}
