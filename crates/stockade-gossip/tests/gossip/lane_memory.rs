//! The limit that the lanes share at the leader.

use bytes::Bytes;
use stockade_gossip::LaneCollector;
use stockade_types::{
    Batch, BatchContent, LaneId, LaneTip, MAX_BATCH_BODY_BYTES, Parameters, ReplicaId, testing::TestGroup,
};

/// 2 MiB of batches, and a full main window.
const MESSAGE_BATCH_COUNT: u64 = 35;
const WINDOW_BATCH_COUNT: u64 = 67;

/// The limit holds nine bulk windows beside the assured bytes of the main lanes.
fn create_group() -> TestGroup {
    TestGroup::with_parameters(
        13,
        Parameters { capacity_bytes_per_s: 28_000_000, ..Parameters::for_new_group() },
    )
}

fn get_lane(owner_index: usize, is_bulk: bool) -> LaneId {
    LaneId::both_of(ReplicaId::from_index(owner_index))[usize::from(is_bulk)]
}

fn seal_child(group: &TestGroup, parent: LaneTip) -> Batch {
    let bytes = Bytes::from(vec![0; MAX_BATCH_BODY_BYTES]);
    let content = match parent.lane.is_bulk() {
        true => BatchContent::Fragment { bytes, is_last: false },
        false => BatchContent::Record(bytes),
    };
    Batch::seal(
        group.membership.group_id,
        &group.keys[parent.lane.get_owner().to_index()],
        0,
        parent,
        content,
    )
}

/// Sends the next batch of each lane in turn, `batch_count` times.
fn send_batches(collector: &mut LaneCollector, group: &TestGroup, lanes: &[LaneId], batch_count: u64) {
    let mut tips: Vec<_> = lanes.iter().copied().map(LaneTip::empty).collect();
    for _ in 0..batch_count {
        for tip in &mut tips {
            let batch = seal_child(group, *tip);
            *tip = batch.to_tip();
            collector
                .collect_batch(tip.lane.get_owner(), batch.encoding, &group.membership, LaneTip::empty)
                .unwrap();
            assert!(collector.get_collected_bytes() <= LaneCollector::get_max_bytes(&group.membership));
        }
    }
}

fn get_batch_count(collector: &mut LaneCollector, lane: LaneId) -> u64 {
    collector.acknowledge_batches(LaneTip::empty(lane))
}

#[test]
fn full_windows_of_f_members_leave_space_for_large_messages_and_an_equal_share() {
    let (group, mut collector) = (create_group(), LaneCollector::default());
    let hostile_lanes: Vec<_> =
        (9..13).flat_map(|index| [get_lane(index, false), get_lane(index, true)]).collect();
    send_batches(&mut collector, &group, &hostile_lanes, WINDOW_BATCH_COUNT);
    let correct_lanes = [get_lane(1, true), get_lane(2, true), get_lane(3, true), get_lane(1, false)];
    send_batches(&mut collector, &group, &correct_lanes, MESSAGE_BATCH_COUNT);
    for lane in correct_lanes {
        assert_eq!(get_batch_count(&mut collector, lane), MESSAGE_BATCH_COUNT, "{lane:?}");
    }
    assert!(get_batch_count(&mut collector, hostile_lanes[0]) < WINDOW_BATCH_COUNT);
}

#[test]
fn oldest_large_messages_complete_and_own_batches_stay_when_all_lanes_are_full() {
    let (group, mut collector) = (create_group(), LaneCollector::default());
    let own_base = LaneTip::empty(get_lane(0, false));
    (0..WINDOW_BATCH_COUNT).fold(own_base, |parent, _| {
        let batch = seal_child(&group, parent);
        let tip = batch.to_tip();
        collector.insert_batch(batch.into(), own_base);
        tip
    });
    let lanes: Vec<_> = (1..13).flat_map(|index| [get_lane(index, false), get_lane(index, true)]).collect();
    send_batches(&mut collector, &group, &lanes, MESSAGE_BATCH_COUNT);
    let mut count_batches = |is_bulk| -> Vec<_> {
        (1..13).map(|index| get_batch_count(&mut collector, get_lane(index, is_bulk))).collect()
    };
    assert_eq!(count_batches(true)[..9], [MESSAGE_BATCH_COUNT; 9]);
    assert_eq!(count_batches(false), [8; 12]);
    assert_eq!(get_batch_count(&mut collector, own_base.lane), WINDOW_BATCH_COUNT);
}
