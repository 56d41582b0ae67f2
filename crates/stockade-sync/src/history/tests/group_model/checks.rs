//! The model's oracle, which compares what each disk can read with the group's history and with the other disks.

use std::collections::BTreeSet;

use stockade_storage::Reader;
use stockade_types::{Digest, FinalBlock, HeightRanges, HistoryReader};

use super::{Model, member::Member};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub height: u64,
    /// `None` for the record.
    pub batch_digest: Option<Digest>,
}

/// Reads every held block, so that storage lists its damage.
pub fn read_items(reader: &Reader) -> BTreeSet<Item> {
    let mut items = BTreeSet::new();
    for height in reader.get_held_ranges().iter_ranges().flatten() {
        let Some(record) = reader.read_final_block(height) else { continue };
        let batches = record
            .batches
            .iter()
            .enumerate()
            .filter(|&(index, _)| reader.read_batches(height, index..index + 1).is_some());
        let digests = batches.map(|(_, tip)| Some(tip.digest)).chain([None]);
        items.extend(digests.map(|batch_digest| Item { height, batch_digest }));
    }
    items
}

fn list_heights<'a>(items: impl Iterator<Item = &'a Item>) -> HeightRanges {
    items.map(|item| item.height).collect()
}

impl Model {
    /// Omits the batches that a false unconfirmed record repeats. A stopped member has the items of its last check.
    fn list_items(&self, member: &Member) -> BTreeSet<Item> {
        let Some(process) = &member.process else { return member.disk.checked_items.clone() };
        let mut items = read_items(&process.reader);
        items.retain(|item| {
            let tips = &self.history.blocks[item.height as usize - 1].0.batches;
            item.batch_digest.is_none_or(|digest| tips.iter().any(|tip| tip.digest == digest))
        });
        items
    }

    pub(super) fn check_member(&mut self, index: usize) {
        let (member, context) = (self.get_member(index), format!("index={index}, seed={}", self.seed));
        let Some(process) = &member.process else { return };
        let items = self.list_items(member);
        let lost_heights = list_heights(
            member
                .disk
                .checked_items
                .difference(&items)
                .filter(|item| item.height >= process.get_expired_height()),
        );
        assert!(lost_heights.is_empty(), "items at heights {lost_heights} are lost, {context}");
        for &Item { height, .. } in items.iter().filter(|item| item.batch_digest.is_none()) {
            let (record, expected) =
                (process.reader.read_block(height).unwrap(), &self.history.blocks[height as usize - 1].0);
            let context = format!("height={height}, {context}");
            assert_eq!((&record.header, record.summary), (&expected.header, expected.summary), "{context}");
            let certificate = record.certificate.clone();
            assert!(
                record.is_unconfirmed()
                    || *record == FinalBlock { certificate, ..FinalBlock::clone(expected) },
                "{context}"
            );
            let is_damaged = process.reader.get_damaged_ranges().contains_height(height);
            assert!(
                is_damaged || process.reader.read_messages(height, 0..usize::MAX, usize::MAX).is_ok(),
                "{context}"
            );
            let list_expiries = |record: &FinalBlock| {
                Vec::from_iter(record.messages.iter().map(|message| message.expires_at_ms))
            };
            assert!(is_damaged || list_expiries(&record) == list_expiries(expected), "{context}");
            // Only a flipped bit destroys a certificate.
            let proof =
                process.reader.read_block_proof(height).map(|proof| proof.verify_summary_chain().is_ok());
            assert!(
                matches!(proof, Ok(true)) || member.disk.has_flipped_record,
                "the block has no proof: {proof:?}, {context}"
            );
        }
        let follower = self.follower.iter_mut().map(|follower| &mut follower.member);
        self.members.iter_mut().chain(follower).nth(index).unwrap().disk.checked_items = items;
    }

    pub(super) fn check_promotion(&self, departing_index: usize) {
        let mut sole_items = self.list_items(&self.members[departing_index]);
        for (_, member) in self.members.iter().enumerate().filter(|&(index, _)| index != departing_index) {
            sole_items = &sole_items - &self.list_items(member);
        }
        let heights = list_heights(sole_items.iter());
        assert!(
            heights.is_empty(),
            "the promotion loses items at heights {heights}, seed={}\n{}",
            self.seed,
            self.describe_members()
        );
    }

    /// Returns the first difference from the state that the group must reach, with a head above `last_height`.
    pub(super) fn check_convergence(&self, last_height: u64) -> Result<(), String> {
        if self.history.get_height() <= last_height || self.departing_index.is_some() {
            return Err("the group is halted, or its learner is not promoted".into());
        }
        let correct_members: Vec<_> = self
            .members
            .iter()
            .filter(|member| member.strategy.is_none() && member.process.is_some())
            .collect();
        let items: Vec<_> = correct_members.iter().map(|member| self.list_items(member)).collect();
        // A member rightly refuses a record with forged batches if its own disk refutes it. The true batches still count.
        let is_true = |member: &Member, item: &Item| {
            let record =
                member.process.as_ref().and_then(|process| process.reader.read_final_block(item.height));
            let tips = &self.history.blocks[item.height as usize - 1].0.batches;
            item.batch_digest.is_some()
                || record.is_some_and(|record| tips.iter().all(|tip| record.batches.contains(tip)))
        };
        let union: BTreeSet<_> = (correct_members.iter().zip(&items))
            .flat_map(|(member, items)| {
                items.iter().filter(move |item| item.height <= last_height && is_true(member, item))
            })
            .copied()
            .collect();
        // No member fetches from the follower.
        let follower =
            self.follower.iter().map(|follower| (&follower.member, self.list_items(&follower.member)));
        for (member, items) in correct_members.into_iter().zip(items).chain(follower) {
            let expired_height = member.process.as_ref().map_or(0, |process| process.get_expired_height());
            let missing_heights =
                list_heights(union.difference(&items).filter(|item| item.height >= expired_height));
            let prunable_height = member.process.as_ref().map_or(0, |process| process.prunable_height);
            if self.has_snapshot_faults()
                && member.retained_block_count.is_some()
                && prunable_height <= last_height
            {
                return Err(format!("member {} prunes only below height {prunable_height}", member.replica));
            }
            if !member.is_ready(&self.history) || !missing_heights.is_empty() {
                return Err(format!(
                    "member {} is not ready, or lacks items at heights {missing_heights}",
                    member.replica
                ));
            }
        }
        Ok(())
    }

    pub(super) fn describe_members(&self) -> String {
        let describe_member = |member: &Member| {
            let process = member.process.as_ref().map(|process| {
                let (reader, is_ready) = (&process.reader, process.catch_up.has_retained_history());
                let (held, damaged) = (reader.get_held_ranges(), reader.get_damaged_ranges());
                format!("height={}, held={held:?}, damaged={damaged:?}, is_ready={is_ready}", process.height)
            });
            format!(
                "{}: {:?}, {:?}, {process:?}\n",
                member.replica, member.retained_block_count, member.strategy
            )
        };
        self.members
            .iter()
            .chain(self.follower.iter().map(|follower| &follower.member))
            .map(describe_member)
            .collect()
    }
}
