//! Holds the lanes of the members that `c` services have reported to a minimal share.
//!
//! Invariant: over any period, one leader orders from a limited lane at most [`LIMITED_BYTES_PER_S`], one second of
//! burst and one message or batch. The share carries the owner's probes and records, so it stays ready and can approve.
//! Memory: one entry per limited lane.

use std::collections::BTreeMap;

use stockade_types::{Instant, LaneId, MemberSet};

use super::lane_queue::LaneQueue;

/// Charged bytes per second of each lane of a limited member. Its probes use a quarter.
pub const LIMITED_BYTES_PER_S: u64 = 8 << 10;

#[derive(Debug, Default)]
pub(crate) struct LaneLimits {
    /// The offset up to which a batch of each lane may start, and when that was computed.
    allowed_offsets: BTreeMap<LaneId, (u64, Instant)>,
}

impl LaneLimits {
    /// Removes the batches beyond the share from the queues of `limited_members`, and the queues that become empty.
    pub fn truncate_queues(&mut self, now: Instant, limited_members: MemberSet, queues: &mut Vec<LaneQueue>) {
        self.allowed_offsets.retain(|lane, _| limited_members.contains(lane.get_owner()));
        queues.retain_mut(|LaneQueue { previous, batches, is_indivisible, .. }| {
            if !limited_members.contains(previous.lane.get_owner()) {
                return true;
            }
            let (offset, updated_at) =
                self.allowed_offsets.entry(previous.lane).or_insert((previous.offset, now));
            let earned_bytes = ((now - *updated_at).as_secs_f64() * LIMITED_BYTES_PER_S as f64) as u64;
            *offset = (*offset + earned_bytes).min(previous.offset + LIMITED_BYTES_PER_S);
            *updated_at = now;
            let last_index =
                batches.iter().position(|batch| batch.is_message_boundary() && batch.header.offset > *offset);
            // Only the last signature of an indivisible queue is verified.
            batches.truncate(last_index.filter(|_| !*is_indivisible).map_or(usize::MAX, |index| index + 1));
            previous.offset <= *offset
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stockade_types::{MAX_BATCH_BODY_BYTES, Message, ReplicaId, testing::TestGroup};

    use super::*;
    use crate::{LaneWriter, LedgerState};

    /// Returns the bytes that a leader orders in 30 s from a lane that always has messages of `payload_bytes`.
    fn measure_ordered_bytes(payload_bytes: usize, limited_members: MemberSet) -> u64 {
        let (group, lanes) = (TestGroup::new(4), LaneId::both_of(ReplicaId::from_index(1)));
        let group_id = group.membership.group_id;
        let tips = lanes.map(|lane| LedgerState::from_group_id(group_id).lane_tips[lane.to_index()]);
        let (mut writer, mut limits) =
            (LaneWriter::new(group_id, group.keys[1].clone(), 0, 0, tips), LaneLimits::default());
        let (mut previous, mut batches) = (tips[0], Vec::new());
        for step in 0..300 {
            while batches.len() < 4 {
                writer.queue_message(Message::new(group_id, b"", step, &vec![0; payload_bytes]).unwrap());
                batches.push(writer.seal_messages());
            }
            let mut queues = vec![LaneQueue::new(previous, batches.clone(), false)];
            limits.truncate_queues(
                Instant(0) + Duration::from_millis(100 * step),
                limited_members,
                &mut queues,
            );
            let mut ordered = batches.drain(..queues.first().map_or(0, |queue| queue.batches.len()));
            previous = ordered.next_back().map_or(previous, |batch| batch.to_tip());
        }
        previous.offset
    }

    /// Only the last signature of an overdue chain is verified, so the leader would blame the owner for another one.
    #[test]
    fn an_overdue_chain_is_not_truncated() {
        let (group, owner) = (TestGroup::new(4), ReplicaId::from_index(1));
        let (group_id, tips) =
            (group.membership.group_id, LaneId::both_of(owner).map(stockade_types::LaneTip::empty));
        let mut writer = LaneWriter::new(group_id, group.keys[1].clone(), 0, 0, tips);
        let batches = (0..3).map(|_| writer.seal_record(Default::default())).collect();
        let mut queues = vec![LaneQueue::new(tips[0], batches, true)];
        LaneLimits::default().truncate_queues(Instant(0), MemberSet::EMPTY.with(owner), &mut queues);
        assert_eq!(queues[0].batches.len(), 3);
    }

    #[test]
    fn a_limited_lane_gets_its_share_and_no_more() {
        for payload_bytes in [100, 30_000] {
            let ordered_bytes =
                measure_ordered_bytes(payload_bytes, MemberSet::EMPTY.with(ReplicaId::from_index(1)));
            let expected = 29 * LIMITED_BYTES_PER_S..31 * LIMITED_BYTES_PER_S + MAX_BATCH_BODY_BYTES as u64;
            assert!(
                expected.contains(&ordered_bytes),
                "payload_bytes={payload_bytes}, ordered_bytes={ordered_bytes}"
            );
        }
        assert!(
            measure_ordered_bytes(100, MemberSet::EMPTY.with(ReplicaId::from_index(2)))
                > 100 * LIMITED_BYTES_PER_S
        );
    }
}
