//! Exactly-once delivery, checked against a naive model that never forgets a message id.

use std::collections::{BTreeMap, HashMap};

use stockade_types::{
    BatchKind, DeliveredBlock, Digest, FinalBlock, HistoryReader, LaneId, LaneTip, Membership, Message,
    ReplicaId, assemble_message,
};

use super::require;
use crate::{Disk, HostId, Violation};

#[derive(Default)]
pub(crate) struct DeliveryChecker {
    indexes: HashMap<Digest, u64>,
    message_counts: BTreeMap<ReplicaId, u64>,
    has_version_2_rules: bool,
    lane_tips: BTreeMap<LaneId, LaneTip>,
}

impl DeliveryChecker {
    pub fn get_index(&self, message_id: Digest) -> Option<u64> {
        self.indexes.get(&message_id).copied()
    }

    /// Checks the next block of the chain. `disk` holds its batches.
    pub fn record_block(
        &mut self,
        membership: &Membership,
        disk: &Disk,
        block: &FinalBlock,
    ) -> Result<(), Violation> {
        let (height, summary) = (block.header.height, &block.summary);
        let first_index = self.indexes.len() as u64;
        let lifetimes =
            summary.timestamp_ms..=summary.timestamp_ms + membership.epoch.parameters.max_lifetime_ms;
        let mut expected_ids = Vec::new();
        let actual_ids: Vec<_> = block.messages.iter().map(|message| message.id).collect();
        self.has_version_2_rules |= block.header.states_version_2_rules();
        for (owner, message) in self.collect_messages(membership.group_id, disk, block)? {
            let is_beyond_share = self.may_exceed_share(membership, owner)
                && actual_ids.get(expected_ids.len()) != Some(&message.get_id());
            if lifetimes.contains(&message.get_expiry_ms())
                && !self.indexes.contains_key(&message.get_id())
                && !is_beyond_share
            {
                self.indexes.insert(message.get_id(), self.indexes.len() as u64);
                *self.message_counts.entry(owner).or_default() += 1;
                expected_ids.push(message.get_id());
            }
        }
        require!(
            actual_ids == expected_ids,
            ExactlyOnce,
            "height {height} delivers {actual_ids:?}, expected {expected_ids:?}"
        );
        require!(
            (summary.first_index, summary.message_count as usize) == (first_index, expected_ids.len()),
            ExactlyOnce,
            "{summary:?} does not cover {} messages from index {first_index}",
            expected_ids.len()
        );
        Ok(())
    }

    /// Returns whether the deduplication table can lack space for `owner`. The counts include expired messages, so they
    /// are upper bounds.
    fn may_exceed_share(&self, membership: &Membership, owner: ReplicaId) -> bool {
        let (max_count, total_count) =
            (membership.epoch.parameters.max_live_messages, self.indexes.len() as u64);
        let own_count = self.message_counts.get(&owner).copied().unwrap_or(0);
        if !self.has_version_2_rules {
            return own_count + total_count >= max_count;
        }
        let member_count = membership.members.len() as u64;
        let reserved_count = max_count / (2 * member_count);
        let free_pool_count =
            (max_count - member_count * reserved_count + reserved_count).saturating_sub(total_count);
        total_count >= max_count || own_count >= reserved_count + 2 * free_pool_count
    }

    /// Returns every message that `block` orders with its lane's owner, after checking that its batches connect the cuts.
    fn collect_messages(
        &mut self,
        group_id: Digest,
        disk: &Disk,
        block: &FinalBlock,
    ) -> Result<Vec<(ReplicaId, Message)>, Violation> {
        let height = block.header.height;
        let (mut messages, mut fragments, mut new_tips) = (Vec::new(), Vec::new(), BTreeMap::new());
        for tip in &block.batches {
            let batch = disk.get_batch(tip.digest).expect("the durability checker found the batch");
            let previous_tip = self.lane_tips.insert(tip.lane, *tip).unwrap_or(LaneTip::empty(tip.lane));
            // A lane may fork between two blocks, but not within one.
            let is_first = new_tips.insert(tip.lane, *tip).is_none();
            let is_linked = is_first || batch.header.parent == previous_tip.digest;
            require!(
                is_linked && tip.sequence == previous_tip.sequence + 1 && batch.to_tip() == *tip,
                ExactlyOnce,
                "height {height} orders {tip:?}, which does not extend {previous_tip:?}"
            );
            let add_owner = |message| (tip.lane.get_owner(), message);
            match batch.header.kind {
                BatchKind::Messages => messages.extend(batch.messages.iter().cloned().map(add_owner)),
                BatchKind::Record => {}
                BatchKind::Fragment => fragments.push(batch.clone()),
                BatchKind::LastFragment => {
                    fragments.push(batch.clone());
                    messages
                        .extend(assemble_message(group_id, &std::mem::take(&mut fragments)).map(add_owner));
                }
            }
        }
        require!(
            new_tips.values().eq(&block.header.cut),
            ExactlyOnce,
            "the batches of height {height} end at {new_tips:?}, not at the cut {:?}",
            block.header.cut
        );
        Ok(messages)
    }
}

/// Checks that `delivered` is a block of the host's log.
pub(crate) fn check_delivered_block(
    host: HostId,
    disk: &Disk,
    delivered: &DeliveredBlock,
) -> Result<(), Violation> {
    let height = delivered.block.header.height;
    require!(
        disk.read_final_block(height).is_some_and(|stored| stored.summary == delivered.block.summary),
        Contract,
        "host {host} delivered height {height} without appending it"
    );
    Ok(())
}
