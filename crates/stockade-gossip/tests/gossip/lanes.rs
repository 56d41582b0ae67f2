//! The delivery of batches from their owner to the leader.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_gossip::{LaneCollector, LaneSender};
use stockade_types::{
    Batch, BatchContent, Channel, Instant, LaneId, LaneTip, Reason, ReplicaId, testing::TestGroup,
};

const OWNER: ReplicaId = ReplicaId::from_index(1);
const BASE: LaneTip = LaneTip::empty(LaneId::main_of(OWNER));
const TIMEOUT: Duration = Duration::from_millis(150);

fn seal_chain(group: &TestGroup, batch_count: usize, record_bytes: usize) -> Vec<Arc<Batch>> {
    let seal_child = |parent: &mut LaneTip, _| {
        let content = BatchContent::Record(Bytes::from(vec![0; record_bytes]));
        let batch = Batch::seal(group.membership.group_id, &group.keys[1], 0, *parent, content);
        *parent = batch.to_tip();
        Some(Arc::new(batch))
    };
    (0..batch_count).scan(BASE, seal_child).collect()
}

#[test]
fn unreachable_batches_do_not_keep_the_next_batch_of_a_lane_out() {
    let (group, mut collector) = (TestGroup::new(4), LaneCollector::default());
    let (chain, fork) = (seal_chain(&group, 1, 50_000), seal_chain(&group, 60, 60_000));
    for batch in fork[2..].iter().chain(&chain) {
        collector.collect_batch(OWNER, batch.encoding.clone(), &group.membership, |_| BASE).unwrap();
    }
    assert_eq!(collector.acknowledge_batches(BASE), 1);
    let stored_bytes: u64 = collector.get_chain(fork[1].to_tip()).map(|batch| batch.charge_bytes).sum();
    assert!(
        (1..=group.membership.epoch.parameters.lane_window_bytes).contains(&stored_bytes),
        "stored_bytes={stored_bytes}"
    );
    let foreign = collector.collect_batch(
        ReplicaId::from_index(2),
        chain[0].encoding.clone(),
        &group.membership,
        |_| BASE,
    );
    assert_eq!(foreign, Err(Reason::UnrequestedDelivery));
}

#[test]
fn sender_repeats_unacknowledged_batches_then_streams_them_and_restarts_for_a_new_leader() {
    let mut sender = LaneSender::default();
    seal_chain(&TestGroup::new(4), 3, 10).into_iter().for_each(|batch| sender.push_batch(batch));
    let list_sends = |sender: &mut LaneSender, timeout_count: u32| {
        let mut sends = Vec::new();
        sender.send_batches(Instant(0) + TIMEOUT * timeout_count, TIMEOUT, |channel, batch| {
            sends.push((channel, batch.header.sequence));
            true
        });
        sends
    };
    assert_eq!(list_sends(&mut sender, 0), [1, 2, 3].map(|sequence| (Channel::Protected, sequence)));
    assert_eq!(list_sends(&mut sender, 0), []);
    sender.record_acknowledgement(Instant(0), 1);
    assert_eq!(list_sends(&mut sender, 1), [(Channel::Protected, 2), (Channel::Protected, 3)]);
    assert_eq!(list_sends(&mut sender, 2), [(Channel::Batch, 2), (Channel::Batch, 3)]);
    sender.record_acknowledgement(Instant(0), 3);
    assert_eq!(list_sends(&mut sender, 100), []);
    sender.finalize_batches(1);
    sender.restart_sending();
    assert_eq!(list_sends(&mut sender, 100), [(Channel::Protected, 2), (Channel::Protected, 3)]);
}
