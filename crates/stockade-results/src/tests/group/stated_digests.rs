//! What a recovery takes from the backup of member 0, after all keys are retired.

use std::fs;

use super::*;
use crate::stated_digests::StatedDigests;

const ALL_MEMBERS: [usize; MEMBER_COUNT] = [0, 1, 2, 3, 4, 5, 6];

impl Group {
    fn create_entry(&self, index: usize, epoch: u64, last_height: u64) -> OrderedEntry {
        let stated =
            StatedDigests::compute(&self.members[index].prover.get_valid_roots().unwrap(), last_height);
        let (owner, content) = (ReplicaId::from_index(index), stated.unwrap().encode_entry());
        OrderedEntry { epoch, height: BLOCK_COUNT + 1, owner, content }
    }

    /// Returns the heights whose results of `rule` a recovered disk signs.
    fn list_recovered_heights(&mut self, rule: u8) -> Vec<u64> {
        self.recover_disk(6);
        self.restart_members();
        self.list_signed_heights(6, rule)
    }
}

/// Members 0 to 2 have the results of rule 1, and keep their roots.
fn create_group_with_false_roots() -> Group {
    let group = Group::new(|index, _| Some(u8::from(index < 3)));
    group.members.iter().for_each(|member| member.prover.keep_pruned_roots(1..=BLOCK_COUNT).unwrap());
    group
}

#[test]
fn recovered_disk_gets_what_f_plus_one_lanes_cover_at_different_heights() {
    for (last_heights, expected_height) in
        [([40, 40, 40], 40), ([40, 29, 35], 29), ([13, 39, 27], 13), ([40, 24, 3], 3)]
    {
        let mut group = Group::with_proven_results();
        group.start_epoch(&ALL_MEMBERS, 0);
        group.digest_entries =
            (1..).zip(last_heights).map(|(index, height)| group.create_entry(index, 0, height)).collect();
        let expected = list_result_heights().into_iter().filter(|&height| height <= expected_height);
        assert_eq!(
            group.list_recovered_heights(0),
            Vec::from_iter(expected),
            "last_heights={last_heights:?}"
        );
    }
}

#[test]
fn f_lanes_of_each_epoch_prove_no_false_root() {
    let mut group = create_group_with_false_roots();
    group.start_epoch(&ALL_MEMBERS, 0);
    let entries = [(0, 0), (1, 0), (1, 0), (3, 0), (4, 0), (2, 1), (0, 1)];
    group.digest_entries = [39, 40]
        .into_iter()
        .flat_map(|height| entries.map(|(index, epoch)| group.create_entry(index, epoch, height)))
        .collect();
    group.digest_entries.sort_by_key(|entry| entry.epoch);
    assert_eq!(group.list_recovered_heights(1), [0; 0]);
    group.digest_entries.push(group.create_entry(1, 1, BLOCK_COUNT));
    assert_eq!(group.list_recovered_heights(1), list_result_heights());
}

#[test]
fn true_statements_prove_no_false_roots_beside_them() {
    let mut group = create_group_with_false_roots();
    group.delete_files(0, &["statements"]);
    let [target, source] =
        [0, 3].map(|index| group.members[index].replica.directory.path().join(RESULT_DIRECTORY));
    for name in [1, 17, 33].map(|height| format!("{height:020}.statements")) {
        fs::copy(source.join(&name), target.join(&name)).unwrap();
    }
    group.start_epoch(&ALL_MEMBERS, 0);
    let entries = [(0, 39), (1, 39), (3, 40), (4, 40), (5, 40)];
    group.digest_entries = entries.map(|(index, height)| group.create_entry(index, 0, height)).into();
    assert_eq!(group.list_recovered_heights(1), [0; 0]);
    assert_eq!(group.list_signed_heights(6, 0), list_result_heights());
}

#[test]
fn damaged_statements_cost_only_their_part_of_the_log() {
    let mut group = Group::with_proven_results();
    let path =
        group.members[0].replica.directory.path().join(format!("{RESULT_DIRECTORY}/{:020}.statements", 17));
    edit_file(&path, |content| content.fill(1));
    group.start_epoch(&ALL_MEMBERS, 0);
    assert_eq!(group.list_recovered_heights(0), [33, 34, 36, 37, 38, 39]);
}

#[test]
fn malformed_entries_are_ignored() {
    let mut group = Group::with_proven_results();
    group.start_epoch(&ALL_MEMBERS, 0);
    let entry = group.create_entry(1, 0, BLOCK_COUNT);
    for offset in 0..entry.content.len() {
        let mut changed = entry.clone();
        changed.content[offset] ^= u8::MAX;
        let truncated = OrderedEntry { content: entry.content[..offset].into(), ..entry.clone() };
        group.digest_entries.extend([changed, truncated]);
    }
    assert_eq!(group.list_recovered_heights(0), list_result_heights());
}

#[test]
fn member_orders_an_entry_only_for_new_results_an_epoch_or_a_snapshot() {
    let mut group = Group::with_proven_results();
    let count_new_entries = |group: &mut Group| {
        group.run_for(30);
        std::mem::take(&mut group.digest_entries).len()
    };
    assert_eq!([(); 2].map(|()| count_new_entries(&mut group)), [MEMBER_COUNT, 0]);
    group.members[3].reconciler.repeat_digest_entry();
    assert_eq!(count_new_entries(&mut group), 1);
    group.append_epoch(BLOCK_COUNT + 10, &[], 0);
    let epochs = &group.keys.epochs;
    group.members.iter().for_each(|member| member.prover.set_epochs(epochs, epochs.get_newest().signing_id));
    assert_eq!(count_new_entries(&mut group), MEMBER_COUNT);
}
