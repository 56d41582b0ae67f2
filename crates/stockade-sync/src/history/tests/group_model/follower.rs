//! A follower beside the group, which runs [`FollowerHistory`] on real storage and polls the members' inventories.
//!
//! The model replaces its stream: it gets the next blocks, or else a snapshot, directly from a correct member.
//! Invariant: the oracle of the members holds for it, and its disk use is bounded.

use std::{sync::Arc, time::Duration};

use stockade_gossip::{Fetcher, Outcome};
use stockade_types::{FinalBlock, HeightRanges, HistoryReader, Instant, MemberSet, ReplicaId};

use super::{
    FIRST_FOLLOWER_SEED, Model, STEP_DURATION,
    member::Member,
    network::{Packet, Payload},
    process::create_checkpoint,
};
use crate::{
    CatchUpEvent, CatchUpRequest, FollowerHistory, FollowerNeeds, Inventory, StorageInput,
    tuning::reconciler::UNPROVEN_BLOCK_BURST,
};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Eight times the rate of the log.
const BLOCKS_PER_STEP: usize = 4;
/// Storage prunes whole segments, and only below a checkpoint.
const MAX_EXPIRED_BLOCKS: u64 = 200;

pub struct Follower {
    /// Its process supplies only the storage.
    pub member: Member,
    history: FollowerHistory,
    fetcher: Fetcher<CatchUpRequest>,
    linked: MemberSet,
    first_needed_height: Option<u64>,
    poll_at: Instant,
}

impl Follower {
    fn new(member: Member) -> Self {
        let (history, linked, first_needed_height, poll_at) = Default::default();
        Self { member, history, fetcher: Fetcher::new(0), linked, first_needed_height, poll_at }
    }
}

impl Model {
    /// Its index follows the learner's.
    pub(super) fn add_follower(&mut self, retained_block_count: Option<u64>) {
        let member = Member::new(ReplicaId::from_index(self.members.len()), retained_block_count, None);
        self.follower = Some(Follower::new(member));
        self.start_follower();
    }

    pub(super) fn start_follower(&mut self) {
        let Some(follower) = self.follower.take_if(|follower| follower.member.process.is_none()) else {
            return;
        };
        let follower = self.follower.insert(Follower::new(follower.member));
        follower.member.start_process(self.now, &self.history, MemberSet::EMPTY);
    }

    pub(super) fn stop_follower(&mut self) {
        self.check_member(self.members.len());
        let member = &mut self.follower.as_mut().unwrap().member;
        self.network.drop_packets(member.replica);
        member.stop_process();
    }

    pub(super) fn inject_follower_fault(&mut self) {
        let fault = self.random.usize(..6);
        if fault >= 3 {
            return self.start_follower();
        }
        self.stop_follower();
        let disk = &mut self.follower.as_mut().unwrap().member.disk;
        match fault {
            0 => return,
            1 => *disk = Default::default(),
            _ => {
                _ = disk.flip_bit(
                    &self.history,
                    self.damaged_height.filter(|_| self.random.bool()),
                    &mut self.random,
                )
            }
        }
        self.start_follower();
    }

    /// Returns whether the sender is blamed.
    pub(super) fn handle_follower_packet(&mut self, packet: Packet) -> bool {
        let (Follower { history, fetcher, .. }, sender) = (self.follower.as_mut().unwrap(), packet.sender);
        let Payload::Response(request_id, body) = packet.payload else { return false };
        let Ok(CatchUpRequest::Blocks(request)) = fetcher.match_response(sender, request_id) else {
            return false;
        };
        let outcome = body.map_or(Outcome::Missing, |body| {
            history.handle_response((self.now, &self.history.group.epochs), sender, request, &body)
        });
        fetcher.record_outcome(self.now, sender, request_id, outcome);
        outcome == Outcome::Invalid
    }

    fn poll_inventories(&mut self) {
        let (follower, learner_index) = (self.follower.as_mut().unwrap(), self.members.len() - 1);
        let mut needs = FollowerNeeds::default();
        needs.add_statement(1, follower.first_needed_height, None);
        for member in &mut self.members[..learner_index] {
            let inventory = member.process.as_mut().map(|process| {
                process.report_input(self.now, &self.history, StorageInput::FollowerNeeds(needs.clone()));
                let (stored, has_retention) =
                    (process.describe_history(), member.retained_block_count.is_some());
                match member.strategy {
                    Some(_) => {
                        Inventory { held_ranges: (1..=u64::MAX).into(), has_retention, ..Default::default() }
                    }
                    None => Inventory {
                        held_ranges: stored.held_ranges.compute_difference(&stored.damaged_ranges),
                        damaged_ranges: stored.damaged_ranges,
                        unconfirmed_ranges: stored.unconfirmed_ranges,
                        has_retention,
                        ..Default::default()
                    },
                }
            });
            if !follower.linked.contains(member.replica) {
                follower.linked.insert(member.replica);
                follower.fetcher.handle_connected(member.replica);
            }
            follower.history.set_inventory(member.replica, inventory);
        }
        follower.poll_at = self.now + POLL_INTERVAL;
    }

    fn copy_head(&mut self) {
        let Member { process: Some(process), disk, .. } = &mut self.follower.as_mut().unwrap().member else {
            return;
        };
        let members =
            self.members[..self.members.len() - 1].iter().filter(|member| member.strategy.is_none());
        let sources =
            Vec::from_iter(members.filter_map(|member| Some((member.process.as_ref()?, &member.disk))));
        for _ in 0..BLOCKS_PER_STEP {
            let height = process.height + 1;
            // A stream's blocks follow their proof, so this one takes them up to a certified block.
            let later_blocks = self.history.blocks.iter().skip(process.height as usize);
            let Some(count) = later_blocks.take(2).position(|(block, _)| block.certificate.is_some()) else {
                return;
            };
            let heights = height..=height + count as u64;
            if sources
                .iter()
                .any(|(source, _)| source.reader.get_held_ranges().contains_range(heights.clone()))
            {
                for height in heights {
                    let certificate = self.history.blocks[height as usize - 1].0.certificate.clone();
                    process.deliver_block(self.now, &self.history, certificate, disk);
                }
            } else if let Some(id) =
                sources.iter().filter_map(|(_, disk)| disk.snapshots.keys().next_back()).max()
                && id.height > height
            {
                disk.snapshots.entry(*id).or_default();
                process.install_checkpoint(&self.history, create_checkpoint(id.height), disk);
            }
        }
    }

    pub(super) fn run_follower_step(&mut self) {
        let Some(follower) = self.follower.as_ref().filter(|follower| follower.member.process.is_some())
        else {
            return;
        };
        if follower.poll_at <= self.now {
            self.poll_inventories();
        }
        self.copy_head();
        let Follower { member, history, fetcher, first_needed_height, poll_at, .. } =
            self.follower.as_mut().unwrap();
        let (process, epochs) = (member.process.as_mut().unwrap(), &self.history.group.epochs);
        process.prunable_height = member.disk.checkpoint_height;
        process.prune_log(self.now);
        history.set_stored_history(process.describe_history());
        let height = history.find_first_needed_height(self.history.get_height(), None);
        let height = height.filter(|_| member.retained_block_count.is_none());
        if std::mem::replace(first_needed_height, height).is_none() && height.is_some() {
            *poll_at = self.now;
        }
        fetcher.set_needs(self.now, history.collect_needs(self.now, epochs));
        while let Some(event) = history.poll_event() {
            match event {
                CatchUpEvent::StoreItems(items) => process.writer.store_items(items),
                CatchUpEvent::QueryDisk(query) => {
                    assert!(process.writer.flush_items());
                    history.handle_report(epochs, query.read_report(&process.reader));
                }
                event => panic!("unexpected event {event:?}"),
            }
        }
        while let Some((holder, request_id, request)) = fetcher.poll_request(self.now) {
            self.network.send_packet(self.now, member.replica, holder, Payload::Request(request_id, request));
        }
    }

    /// Each hostile member can pad its quota of blocks in each process of the follower.
    pub(super) fn check_follower_disk_use(&self) {
        let Some(process) = self.follower.as_ref().and_then(|follower| follower.member.process.as_ref())
        else {
            return;
        };
        let (held_heights, context) = (process.reader.get_held_ranges(), format!("seed={}", self.seed));
        let expired_heights =
            held_heights.compute_intersection(&HeightRanges::from(0..=process.get_expired_height()));
        assert!(
            expired_heights.count_heights() <= MAX_EXPIRED_BLOCKS,
            "the follower keeps heights {expired_heights}, {context}"
        );
        let is_padded = |record: &Arc<FinalBlock>| {
            record.batches.len() > self.history.blocks[record.header.height as usize - 1].1.len()
        };
        let records =
            held_heights.iter_ranges().flatten().filter_map(|height| process.reader.read_final_block(height));
        let padded_count = records.filter(is_padded).count() as u64;
        assert!(padded_count <= UNPROVEN_BLOCK_BURST, "padded_count={padded_count}, {context}");
    }

    /// The follower is the only archive, and its link for the gap has `rate_percent` of the log's rate. It gets every block
    /// that the members held a second after its start.
    fn run_follower_race(&mut self, rate_percent: u64) {
        self.add_follower(None);
        self.run_for(Duration::from_secs(1));
        self.stop_follower();
        let last_height = self.wait_for_pruning(self.members.len(), rate_percent);
        self.start_follower();
        self.run_for(Duration::from_secs(1) + STEP_DURATION);
        self.check_held_heights(self.members.len(), self.find_pruning_height()..=last_height);
    }
}

#[test]
fn follower_converges_with_the_group() {
    (FIRST_FOLLOWER_SEED..FIRST_FOLLOWER_SEED + 6).for_each(|seed| Model::new(seed).run_to_end());
}

#[test]
fn members_keep_the_gap_of_a_follower_whose_link_only_has_the_rate_of_the_log() {
    Model::with_archives(super::FIRST_RACE_SEED, 0).run_follower_race(100);
}
