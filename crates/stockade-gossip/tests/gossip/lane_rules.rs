//! Which channel a lane's batches take, when they are sent again, and which of them the leader decodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_gossip::{LaneCollector, LaneSender};
use stockade_types::{
    Batch, BatchContent, Channel, LaneId, LaneTip, Message, Reason, ReplicaId, testing::TestGroup,
};

use crate::fetcher::at_ms;

const OWNER: ReplicaId = ReplicaId::from_index(1);
const BASE: LaneTip = LaneTip::empty(LaneId::main_of(OWNER));
/// The batches of 60,000 B that fit the default window of a main lane.
const WINDOW_BATCH_COUNT: usize = 34;

/// Seals batches of 60,000 times `byte`.
pub fn seal_chain(group: &TestGroup, base: LaneTip, batch_count: usize, byte: u8) -> Vec<Arc<Batch>> {
    let bytes = Bytes::from(vec![byte; 60_000]);
    let seal_child = |parent: &mut LaneTip, _| {
        let content = match base.lane.is_bulk() {
            true => BatchContent::Fragment { bytes: bytes.clone(), is_last: false },
            false => BatchContent::Record(bytes.clone()),
        };
        let batch = Batch::seal(group.membership.group_id, &group.keys[1], 0, *parent, content);
        *parent = batch.to_tip();
        Some(Arc::new(batch))
    };
    (0..batch_count).scan(base, seal_child).collect()
}

fn create_sender(lane: LaneId, batch_count: usize) -> LaneSender {
    let mut sender = LaneSender::default();
    let batches = seal_chain(&TestGroup::new(4), LaneTip::empty(lane), batch_count, 0);
    batches.into_iter().for_each(|batch| sender.push_batch(batch));
    sender
}

/// The timeout is 100 ms.
fn list_channels(sender: &mut LaneSender, time_ms: u64) -> Vec<Channel> {
    let mut channels = Vec::new();
    sender.send_batches(at_ms(time_ms), Duration::from_millis(100), |channel, _| {
        channels.push(channel);
        true
    });
    channels
}

#[test]
fn sender_puts_the_end_of_a_burst_on_a_stream() {
    let channels = list_channels(&mut create_sender(BASE.lane, 10), 0);
    assert_eq!(channels, [&[Channel::Protected; 8][..], &[Channel::Batch; 2]].concat());
}

#[test]
fn sender_uses_a_stream_only_above_5_mb_per_s() {
    for (interval_ms, expected) in [(15, Channel::Protected), (10, Channel::Batch)] {
        let (mut sender, mut channels) = (LaneSender::default(), Vec::new());
        for (index, batch) in (0..).zip(seal_chain(&TestGroup::new(4), BASE, 40, 0)) {
            sender.push_batch(batch);
            channels = list_channels(&mut sender, index * interval_ms);
            sender.record_acknowledgement(at_ms(index * interval_ms), index + 1);
        }
        assert_eq!(channels, [expected], "interval_ms={interval_ms}");
    }
}

#[test]
fn sender_repeats_a_stream_one_second_after_the_last_change_of_the_acknowledgement() {
    let mut sender = create_sender(LaneId::bulk_of(OWNER), 3);
    assert_eq!(list_channels(&mut sender, 0), [Channel::Bulk; 3]);
    sender.record_acknowledgement(at_ms(100), 2);
    sender.record_acknowledgement(at_ms(200), 1);
    assert_eq!(list_channels(&mut sender, 1_299), []);
    assert_eq!(list_channels(&mut sender, 1_300), [Channel::Bulk; 2]);
    sender.record_acknowledgement(at_ms(1_400), u64::MAX);
    assert_eq!(list_channels(&mut sender, 9_000), []);
}

#[test]
fn sender_resumes_at_the_batch_that_lacked_credit() {
    let mut sender = create_sender(BASE.lane, 3);
    sender.send_batches(at_ms(0), Duration::from_millis(100), |_, batch| batch.header.sequence != 2);
    assert_eq!(list_channels(&mut sender, 0).len(), 2);
}

struct Leader {
    group: TestGroup,
    collector: LaneCollector,
    base: LaneTip,
}

impl Leader {
    fn new() -> Self {
        Self { group: TestGroup::new(4), collector: LaneCollector::default(), base: BASE }
    }

    fn collect_batches(&mut self, batches: &[Arc<Batch>]) -> Result<(), Reason> {
        batches.iter().for_each(|batch| _ = self.collector.queue_batch(OWNER, batch.encoding.clone()));
        let violations = self.collector.collect_queued_batches(&self.group.membership, |_| self.base);
        violations.first().map_or(Ok(()), |&(_, reason)| Err(reason))
    }

    fn count_chain(&self, base: LaneTip) -> usize {
        self.collector.get_chain(base).count()
    }
}

#[test]
fn leader_ignores_other_incarnations_and_forks() {
    let mut leader = Leader::new();
    let (group_id, key) = (leader.group.membership.group_id, &leader.group.keys[1]);
    let foreign = Arc::new(Batch::seal(group_id, key, 1, BASE, BatchContent::Messages(Vec::new())));
    let (chain, fork) = (seal_chain(&leader.group, BASE, 3, 0), seal_chain(&leader.group, BASE, 3, 1));
    let batches = [&foreign, &chain[2], &fork[2], &chain[0], &fork[1], &chain[1]].map(Arc::clone);
    assert_eq!(leader.collect_batches(&batches), Ok(()));
    assert_eq!(leader.collector.get_chain(BASE).cloned().collect::<Vec<_>>(), chain);
}

#[test]
fn leader_blames_a_misstated_offset_and_an_oversized_charge() {
    let mut leader = Leader::new();
    let group_id = leader.group.membership.group_id;
    let content = BatchContent::Messages(vec![Message::new(group_id, b"", 0, b"").unwrap(); 241]);
    let oversized = Arc::new(Batch::seal(group_id, &leader.group.keys[1], 0, BASE, content));
    assert_eq!(leader.collect_batches(&[oversized]), Err(Reason::MalformedFrame));
    let misstated = seal_chain(&leader.group, LaneTip { offset: 1, ..BASE }, 1, 0);
    assert_eq!(leader.collect_batches(&misstated), Err(Reason::MalformedFrame));
}

/// A body that does not decode is blamed, so the absence of blame shows that it was not decoded.
#[test]
fn leader_decodes_no_batch_beyond_the_window() {
    for first_index in [0, 1] {
        let mut leader = Leader::new();
        let chain = seal_chain(&leader.group, BASE, first_index + WINDOW_BATCH_COUNT, 0);
        leader.collect_batches(&chain[first_index..]).unwrap();
        let (group_id, key) = (leader.group.membership.group_id, &leader.group.keys[1]);
        let content = BatchContent::Messages(vec![Message::new(group_id, b"", 0, &[0; 30_000]).unwrap(); 2]);
        let mut batch = Batch::seal(group_id, key, 0, chain.last().unwrap().to_tip(), content);
        batch.encoding.truncate(batch.encoding.len() - 1);
        let undecodable = [Arc::new(batch)];
        assert_eq!(leader.collect_batches(&undecodable), Ok(()), "first_index={first_index}");
        leader.base = chain[1].to_tip();
        assert_eq!(
            leader.collect_batches(&undecodable),
            Err(Reason::MalformedFrame),
            "first_index={first_index}"
        );
    }
}

#[test]
fn batch_that_fills_a_gap_evicts_the_highest_of_a_full_window() {
    let mut leader = Leader::new();
    let chain = seal_chain(&leader.group, BASE, WINDOW_BATCH_COUNT + 1, 0);
    leader.collect_batches(&chain[1..]).unwrap();
    assert_eq!(leader.count_chain(chain[0].to_tip()), WINDOW_BATCH_COUNT);
    leader.collect_batches(&chain[..1]).unwrap();
    assert_eq!(leader.count_chain(BASE), WINDOW_BATCH_COUNT);
}

#[test]
fn ordered_bytes_renew_the_allowance_for_batches_after_a_gap() {
    let mut leader = Leader::new();
    let chain = seal_chain(&leader.group, BASE, WINDOW_BATCH_COUNT + 3, 0);
    leader.collect_batches(&chain[1..=WINDOW_BATCH_COUNT]).unwrap();
    leader.base = chain[WINDOW_BATCH_COUNT].to_tip();
    leader.collect_batches(&chain[WINDOW_BATCH_COUNT + 2..]).unwrap();
    assert_eq!(leader.count_chain(chain[WINDOW_BATCH_COUNT + 1].to_tip()), 1);
}

/// Only its hash shows that the parent of a queued batch is not its predecessor in the queue.
#[test]
fn queued_batch_of_a_fork_spends_the_allowance_for_batches_after_a_gap() {
    let mut leader = Leader::new();
    let [chain, fork] = [0, 1].map(|seed| seal_chain(&leader.group, BASE, WINDOW_BATCH_COUNT + 2, seed));
    leader.collect_batches(&[chain[0].clone(), fork[1].clone()]).unwrap();
    leader.collect_batches(&chain[2..=WINDOW_BATCH_COUNT]).unwrap();
    let last = &chain[WINDOW_BATCH_COUNT + 1].encoding;
    leader.collector.queue_batch(OWNER, last.slice(..last.len() - 1));
    assert_eq!(leader.collect_batches(&[]), Ok(()), "the truncated batch was decoded");
}
