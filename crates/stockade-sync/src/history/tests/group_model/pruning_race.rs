//! The only archive returns just after the others have pruned its next block, and can fetch its gap at 2.5 times the log's rate.
//!
//! Invariant: it gets every block that the correct members still held [`MAX_LOST_BLOCKS`] above their pruning when it
//! reached the head.

use std::{ops::RangeInclusive, time::Duration};

use stockade_types::{HeightRanges, ReplicaId};

use super::{Model, SETTLING_TIMEOUT, STEP_DURATION, hostile::Strategy, member::Member};

const RETAINED_BLOCKS: u64 = 600;
/// About 10 s of the log. A descent loses 170 even if it starts at once and wastes no byte.
const MAX_LOST_BLOCKS: u64 = 125;
/// It lifts the downlink above the rate at which the reconciler suspends its holders.
const PAYLOAD_FACTOR: usize = 8;

impl Model {
    pub(super) fn with_one_archive(seed: u64) -> Self {
        Self::with_archives(seed, 1)
    }

    /// Up to `f` of the last members are hostile, and state a retention period.
    pub(super) fn with_archives(seed: u64, archive_count: usize) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let member_count = [4, 4, 5, 7][random.usize(..4)];
        let first_hostile_index = member_count - random.usize(..=(member_count - 1) / 3);
        let create_member = |index| {
            let strategy =
                (first_hostile_index..member_count).contains(&index).then(|| Strategy::draw(&mut random));
            Member::new(
                ReplicaId::from_index(index),
                (index >= archive_count).then_some(RETAINED_BLOCKS),
                strategy,
            )
        };
        let members = (0..=member_count).map(create_member).collect();
        Self { payload_factor: PAYLOAD_FACTOR, ..Self::with_members(seed, random, members) }
    }

    pub(super) fn find_pruning_height(&self) -> u64 {
        let processes = self
            .members
            .iter()
            .filter(|member| member.retained_block_count.is_some())
            .filter_map(|member| member.process.as_ref());
        processes.map(|process| process.reader.get_lowest_height()).max().unwrap()
    }

    /// Starts the archive after the outage, with a downlink of `rate_percent` of the log's rate. Returns the log's height.
    fn return_after_outage(&mut self, rate_percent: u64) -> u64 {
        self.run_for(Duration::from_secs(1));
        self.stop_member(0);
        let last_height = self.wait_for_pruning(0, rate_percent);
        self.start_member(0);
        last_height
    }

    /// Runs the outage of the archive with `index`, and sets its downlink. Returns the log's height.
    pub(super) fn wait_for_pruning(&mut self, index: usize, rate_percent: u64) -> u64 {
        let (started_at, archive_height) = (self.now, self.history.get_height());
        while self.find_pruning_height() <= archive_height + 20 {
            self.run_for(Duration::from_secs(1));
        }
        let batches = self.history.blocks[archive_height as usize..].iter().flat_map(|(_, batches)| batches);
        let bytes_per_s =
            batches.map(|batch| batch.len() as u64).sum::<u64>() / (self.now - started_at).as_secs();
        self.network.set_downlink(ReplicaId::from_index(index), bytes_per_s * rate_percent / 100);
        self.history.get_height()
    }

    /// The archive gets every block that the others held a second after its start, although they prune faster than it copies.
    pub(super) fn run_pinned_race(&mut self) {
        let last_height = self.return_after_outage(100);
        self.run_for(Duration::from_secs(1));
        self.check_held_heights(0, self.find_pruning_height()..=last_height);
    }

    /// The holders restart while they keep expired blocks, and prune before the archive's inventory arrives.
    pub(super) fn run_race_with_restarts(&mut self) {
        let last_height = self.return_after_outage(100);
        self.run_for(Duration::from_secs(1));
        let first_height = self.find_pruning_height();
        self.run_for(Duration::from_secs(40));
        self.stop_member(0);
        for index in 1..self.get_learner_index() {
            self.stop_member(index);
            self.start_member(index);
        }
        self.run_for(Duration::from_secs(2));
        self.check_held_heights(0, first_height..=last_height);
    }

    pub(super) fn run_pruning_race(&mut self) {
        let (started_at, last_height) = (self.now + Duration::from_secs(1), self.return_after_outage(250));
        while self.members[0].get_height() < Some(self.history.get_height() - 4) {
            assert!(self.now - started_at < SETTLING_TIMEOUT, "the archive stays behind, seed={}", self.seed);
            self.run_for(STEP_DURATION);
        }
        let expected_heights = self.find_pruning_height() + MAX_LOST_BLOCKS..=last_height;

        // The stop checks that an interrupted sweep leaves a proof of each block.
        let duration = Duration::from_millis(self.random.u64(10_000..20_000));
        self.run_for(duration);
        self.stop_member(0);
        self.start_member(0);
        self.check_held_heights(0, expected_heights);
    }

    pub(super) fn check_held_heights(&mut self, index: usize, expected_heights: RangeInclusive<u64>) {
        self.run_to_convergence();
        let held_heights = self.get_member(index).process.as_ref().unwrap().reader.get_held_ranges();
        let lost_heights = HeightRanges::from(expected_heights).compute_difference(&held_heights);
        assert!(
            lost_heights.is_empty(),
            "heights {lost_heights} are lost, seed={}\n{}",
            self.seed,
            self.describe_members()
        );
    }
}
