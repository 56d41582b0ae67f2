//! Four to seven [`crate::CatchUp`] instances on real storage, with a virtual clock and seeded faults.
//!
//! The model replaces consensus: while a quorum is at the head, those members receive the next block directly. Everything else
//! is fetched. `STOCKADE_MODEL_SEEDS=first..end` selects other seeds.
//!
//! Invariants:
//! - A correct archive loses no item except by an injected fault, stores no false one, and can prove each stored block.
//! - No correct member is blamed, and no promotion removes the last copy of an item.
//! - Once the faults other than slow uplinks end, the head advances, every member reaches it and is ready, and each correct member has every item
//!   that it requires and that another correct member can read. With snapshot faults, every pruning member also prunes again.

mod checks;
mod follower;
mod hostile;
mod member;
mod network;
mod process;
mod pruning_race;

use std::{collections::BTreeSet, time::Duration};

use stockade_types::{Instant, MemberSet, ReplicaId};

use self::{
    follower::Follower,
    hostile::Strategy,
    member::{Member, SnapshotBehavior},
    network::Network,
};
use super::fixture::History;

const STEP_DURATION: Duration = Duration::from_millis(50);
const STEPS_PER_BLOCK: u64 = 2;
const FAULT_COUNT: usize = 14;
/// It exceeds the longest timeout for a silent holder, at each of two hostile members.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(400);
/// The next million seeds have inherited intervals, slow snapshots and false pins.
const FIRST_SNAPSHOT_FAULT_SEED: u64 = 1_000_000;
/// The next million run a [`pruning_race`] instead of random faults.
const FIRST_RACE_SEED: u64 = 2_000_000;
/// The seeds from this one on have a [`follower`], which is an archive in every second one.
const FIRST_FOLLOWER_SEED: u64 = 3_000_000;
/// Over two snapshot intervals.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(5);

struct Model {
    seed: u64,
    random: fastrand::Rng,
    now: Instant,
    history: History,
    /// Indexed by replica id. The last one is no member, and runs only as a learner.
    members: Vec<Member>,
    follower: Option<Follower>,
    network: Network,
    /// The archive that the learner replaces.
    departing_index: Option<usize>,
    damaged_height: Option<u64>,
    payload_factor: usize,
    /// The states that the run has reached.
    coverage: BTreeSet<Coverage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Coverage {
    Damage,
    Gap,
    Promotion,
    UnconfirmedRecord,
}

impl Model {
    /// Member 0 is an archive, and so is one in three of the others. Up to `f` of the last ones are hostile.
    fn new(seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let member_count = [4, 4, 5, 7][random.usize(..4)];
        let first_hostile_index = member_count - random.usize(..=(member_count - 1) / 3);
        let create_member = |index| {
            let is_archive = index == 0 || index == member_count || random.usize(..3) == 0;
            let strategy =
                (first_hostile_index..member_count).contains(&index).then(|| Strategy::draw(&mut random));
            Member::new(ReplicaId::from_index(index), (!is_archive).then_some(60), strategy)
        };
        let members = (0..=member_count).map(create_member).collect();
        Self::with_members(seed, random, members)
    }

    fn with_members(seed: u64, random: fastrand::Rng, members: Vec<Member>) -> Self {
        let member_count = members.len() - 1;
        let history = History::new(member_count);
        let (now, network, departing_index, damaged_height, coverage) = Default::default();
        let mut model = Self {
            seed,
            random,
            now,
            history,
            members,
            follower: None,
            network,
            departing_index,
            damaged_height,
            payload_factor: 1,
            coverage,
        };
        if model.has_snapshot_faults() {
            model.add_snapshot_faults();
        }
        (0..member_count).for_each(|index| model.start_member(index));
        if seed >= FIRST_FOLLOWER_SEED {
            model.add_follower(seed.is_multiple_of(2).then_some(60));
        }
        model
    }

    fn has_snapshot_faults(&self) -> bool {
        (FIRST_SNAPSHOT_FAULT_SEED..FIRST_RACE_SEED).contains(&self.seed)
    }

    /// The hostile members pin falsely. In half of the seeds members 1 and 2 are slow, so that every quorum of four or five
    /// members has one of them. The first `f + 1` members have a configured interval.
    fn add_snapshot_faults(&mut self) {
        let (is_slow, one_honest) = (self.random.bool(), self.history.group.membership.thresholds.one_honest);
        for (index, member) in self.members.iter_mut().enumerate() {
            member.snapshot_behavior = SnapshotBehavior {
                inherits_interval: member.retained_block_count.is_none() && index >= one_honest,
                write_duration: if is_slow && (1..=2).contains(&index) {
                    SLOW_WRITE_DURATION
                } else {
                    Duration::ZERO
                },
                pins_falsely: true,
            };
        }
    }

    /// The index after the learner's is the follower's.
    fn get_member(&self, index: usize) -> &Member {
        self.members.get(index).unwrap_or_else(|| &self.follower.as_ref().unwrap().member)
    }

    fn get_learner_index(&self) -> usize {
        self.members.len() - 1
    }

    fn start_member(&mut self, index: usize) {
        if self.members[index].process.is_none() {
            let departing = self.departing_index.filter(|_| index == self.get_learner_index());
            let departing: MemberSet = departing.map(ReplicaId::from_index).into_iter().collect();
            self.members[index].start_process(self.now, &self.history, departing);
            self.reset_links(index, true);
        }
    }

    fn stop_member(&mut self, index: usize) {
        self.check_member(index);
        self.reset_links(index, false);
        self.members[index].stop_process();
    }

    fn reset_links(&mut self, index: usize, is_connected: bool) {
        self.network.drop_packets(ReplicaId::from_index(index));
        for other in (0..self.members.len()).filter(|&other| other != index) {
            if let Ok([Member { process: Some(left), .. }, Member { process: Some(right), .. }]) =
                self.members.get_disjoint_mut([index, other])
            {
                left.reset_link(self.now, ReplicaId::from_index(other), is_connected);
                right.reset_link(self.now, ReplicaId::from_index(index), is_connected);
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(STEP_DURATION) as u64 {
            self.now = self.now + STEP_DURATION;
            if (self.now.0 / STEP_DURATION.as_micros() as u64).is_multiple_of(STEPS_PER_BLOCK) {
                self.finalize_block();
            }
            for packet in self.network.take_due_packets(self.now) {
                let is_sender_correct = self.get_member(packet.sender.to_index()).strategy.is_none();
                let is_blamed = match self.members.get_mut(packet.recipient.to_index()) {
                    Some(recipient) => {
                        recipient.handle_packet(self.now, &self.history, &mut self.network, packet)
                    }
                    None => self.handle_follower_packet(packet),
                };
                assert!(!(is_blamed && is_sender_correct), "a correct member is blamed, seed={}", self.seed);
            }
            self.members
                .iter_mut()
                .for_each(|member| member.run_step(self.now, &self.history, &mut self.network));
            self.run_follower_step();
            self.promote_learner();
            self.record_coverage();
        }
    }

    fn record_coverage(&mut self) {
        for reader in self.members.iter().filter_map(|member| Some(&member.process.as_ref()?.reader)) {
            self.coverage.extend((!reader.get_damaged_ranges().is_empty()).then_some(Coverage::Damage));
            self.coverage.extend((reader.get_held_ranges().count_ranges() > 1).then_some(Coverage::Gap));
            self.coverage
                .extend((!reader.get_unconfirmed_ranges().is_empty()).then_some(Coverage::UnconfirmedRecord));
        }
    }

    fn finalize_block(&mut self) {
        let (height, learner_index) = (self.history.get_height(), self.get_learner_index());
        let voters: Vec<_> =
            (0..learner_index).filter(|&index| self.members[index].get_height() == Some(height)).collect();
        if voters.len() >= self.history.group.membership.thresholds.quorum {
            // Some blocks are final only through the next one, so they come in pairs.
            let block_count = 1 + u64::from(self.random.usize(..4) == 0);
            self.history.append_blocks(
                block_count,
                self.random.usize(..3),
                self.payload_factor * self.random.usize(1..2_000),
                2,
            );
            for index in voters {
                (0..block_count)
                    .for_each(|_| self.members[index].deliver_live_block(self.now, &self.history));
            }
        }
    }

    /// The learner's disk takes the place of the departing member's, so the keys and the epoch stay the same.
    fn promote_learner(&mut self) {
        let (Some(departing_index), learner_index) = (self.departing_index, self.get_learner_index()) else {
            return;
        };
        if self.members[learner_index].is_ready(&self.history) {
            self.check_promotion(departing_index);
            self.coverage.insert(Coverage::Promotion);
            [departing_index, learner_index].into_iter().for_each(|index| self.stop_member(index));
            let [departing, learner] =
                self.members.get_disjoint_mut([departing_index, learner_index]).unwrap();
            departing.disk = std::mem::take(&mut learner.disk);
            self.departing_index = None;
            self.start_member(departing_index);
        }
    }

    fn inject_fault(&mut self) {
        let learner_index = self.get_learner_index();
        // Member 0 may be the only archive, so it gets more faults.
        let index = if self.random.usize(..3) == 0 { 0 } else { self.random.usize(..learner_index) };
        let voter_count =
            self.members[..learner_index].iter().filter(|member| member.is_ready(&self.history)).count();
        let fault = self.random.usize(..10);
        tracing::info!(now = ?self.now, height = self.history.get_height(), index, fault, "injecting a fault");
        match fault {
            0 | 1 => self.stop_member(index),
            2 | 3 => (0..learner_index).for_each(|index| self.start_member(index)),
            // The group survives an empty disk only while the others are a quorum.
            4 if voter_count == learner_index => {
                self.stop_member(index);
                self.members[index].disk = Default::default();
                self.start_member(index);
            }
            4..=6 => {
                self.stop_member(index);
                let height = self.damaged_height.filter(|_| self.random.bool());
                self.damaged_height =
                    self.members[index].disk.flip_bit(&self.history, height, &mut self.random);
                self.start_member(index);
            }
            7 => self
                .network
                .set_uplink(ReplicaId::from_index(index), [30_000, 300_000][self.random.usize(..2)]),
            _ if self.departing_index.is_none() && self.members[index].is_correct_archive() => {
                self.departing_index = Some(index);
                self.start_member(learner_index);
            }
            _ => {}
        }
    }

    fn run_to_end(&mut self) {
        for _ in 0..FAULT_COUNT {
            let duration = Duration::from_millis([300, 2_000, 12_000][self.random.usize(..3)]);
            self.run_for(duration);
            self.inject_fault();
            if self.follower.is_some() {
                self.inject_follower_fault();
            }
        }
        self.run_to_convergence();
    }

    fn run_to_convergence(&mut self) {
        (0..self.get_learner_index()).for_each(|index| self.start_member(index));
        self.start_follower();
        let (deadline, last_height) = (self.now + SETTLING_TIMEOUT, self.history.get_height());
        while let Err(difference) = self.check_convergence(last_height) {
            assert!(self.now < deadline, "{difference}, seed={}\n{}", self.seed, self.describe_members());
            self.run_for(Duration::from_secs(5));
        }
        (0..self.members.len() + self.follower.iter().len()).for_each(|index| self.check_member(index));
        self.check_follower_disk_use();
    }
}

/// Runs every fourth seed from `offset` on.
fn run_seeds(offset: usize) {
    let (selection, mut coverage) = (std::env::var("STOCKADE_MODEL_SEEDS").ok(), BTreeSet::new());
    let (first, end) =
        selection.as_deref().unwrap_or("0..24").split_once("..").expect("STOCKADE_MODEL_SEEDS is first..end");
    for seed in (first.parse::<u64>().unwrap()..end.parse().unwrap()).skip(offset).step_by(4) {
        if (FIRST_RACE_SEED..FIRST_FOLLOWER_SEED).contains(&seed) {
            Model::with_one_archive(seed).run_pruning_race();
            continue;
        }
        let mut model = Model::new(seed);
        model.run_to_end();
        coverage.append(&mut model.coverage);
    }
    assert!(selection.is_some() || coverage.len() == 4, "the seeds reach only {coverage:?}");
}

#[test]
fn group_converges_on_first_quarter_of_seeds() {
    run_seeds(0);
}

#[test]
fn group_converges_on_second_quarter_of_seeds() {
    run_seeds(1);
}

#[test]
fn group_converges_on_third_quarter_of_seeds() {
    run_seeds(2);
}

#[test]
fn group_converges_on_fourth_quarter_of_seeds() {
    run_seeds(3);
}

/// Member 0 is an archive whose uplink is below the rate of the log, member 1 has pruned the blocks, and member 3 claims them.
#[test]
fn member_reaches_the_head_if_the_only_correct_holder_is_slow_and_a_hostile_member_claims_its_blocks() {
    for retained_block_count in [Some(60), None] {
        let roles = [
            (None, None),
            (Some(60), None),
            (retained_block_count, None),
            (Some(60), Some(Strategy::Withholding)),
            (None, None),
        ];
        let members = roles.into_iter().enumerate().map(|(index, (retained_block_count, strategy))| {
            Member::new(ReplicaId::from_index(index), retained_block_count, strategy)
        });
        let mut model = Model::with_members(0, fastrand::Rng::with_seed(0), members.collect());
        model.run_for(Duration::from_secs(2));
        model.stop_member(2);
        model.run_for(Duration::from_secs(20));
        model.network.set_uplink(ReplicaId::from_index(0), 15_000);
        model.run_to_convergence();
    }
}

#[test]
fn group_converges_with_snapshot_faults() {
    (FIRST_SNAPSHOT_FAULT_SEED..FIRST_SNAPSHOT_FAULT_SEED + 6).for_each(|seed| Model::new(seed).run_to_end());
}

#[test]
fn archive_outruns_the_pruning_of_its_gap() {
    Model::with_one_archive(FIRST_RACE_SEED).run_pruning_race();
}

#[test]
fn members_keep_the_gap_of_an_archive_whose_link_only_has_the_rate_of_the_log() {
    Model::with_one_archive(FIRST_RACE_SEED).run_pinned_race();
}

#[test]
fn members_keep_the_gap_of_an_archive_through_their_restarts() {
    Model::with_one_archive(FIRST_RACE_SEED).run_race_with_restarts();
}

/// A hostile holder's false records use the link that the archive needs.
#[test]
fn archive_outruns_the_pruning_of_its_gap_beside_a_hostile_holder() {
    Model::with_one_archive(2_000_028).run_pruning_race();
}

/// Both correct peers of member 0 have uplinks of 30 kB/s, which repeated requests fill. The third peer flips bytes.
#[test]
#[should_panic(expected = "member 0 restores snapshots repeatedly")]
fn member_reaches_the_head_if_every_correct_uplink_is_about_the_rate_of_the_log() {
    let mut model = Model::new(1_000_182);
    if let Err(failure) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| model.run_to_end())) {
        let process = model.members[0].process.as_ref().unwrap();
        let is_behind = process.height + 100 < model.history.get_height();
        let range_count = process.reader.get_held_ranges().iter_ranges().count();
        assert!(!is_behind || range_count < 4, "member 0 restores snapshots repeatedly");
        std::panic::resume_unwind(failure);
    }
}

/// The only archive loses the record of block 4, and a hostile member offers one that lists a false lost batch. The intact
/// second batch on the archive's disk refutes that record, so its learner would refuse it.
#[test]
fn learner_replaces_an_archive_that_is_offered_a_refuted_record() {
    Model::new(50_392).run_to_end();
}
