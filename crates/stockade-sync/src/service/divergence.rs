//! Compares digests of the services' states and results, to detect a service that has left the group.
//!
//! Invariants:
//! - `f` members cannot mark a service as diverged, and cannot clear the mark.
//! - A service's results are refuted only while a quorum of other members agrees on other ones, so at most `f` members
//!   are refuted by one comparison.
//!
//! Memory: [`MAX_OWN_SAMPLES`] samples, and [`MAX_SENT_SAMPLES`] per member.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Digest, MemberSet, RESULT_WINDOW_BLOCKS, ReplicaId, ResultHeads, Thresholds, get_window_start,
};

use super::group_runtime::{GroupRuntime, RuntimeMonitor, RuntimeStatement};
use crate::tuning::divergence::{MAX_OWN_SAMPLES, MAX_SENT_SAMPLES};

/// What a service had after the block at `height`. A digest that only one of two samples has is not compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSample {
    pub height: u64,
    pub state_digest: Option<Digest>,
    pub runtime_digest: Option<Digest>,
    pub result_heads: ResultHeads,
}

impl StateSample {
    fn contradicts(&self, other: &Self) -> bool {
        let list_digests = |sample: &Self| [sample.state_digest].into_iter().chain(sample.result_heads);
        (list_digests(self).zip(list_digests(other)))
            .any(|(own, other)| own.zip(other).is_some_and(|(own, other)| own != other))
    }

    /// Equal results do not show that a state which had another digest is right again.
    fn confirms(&self, other: &Self) -> bool {
        self.state_digest == other.state_digest && !self.contradicts(other)
    }
}

#[derive(Debug, Default)]
pub(crate) struct DivergenceMonitor {
    /// Oldest first. Heights repeat after a service has restarted from an earlier state.
    own_samples: VecDeque<StateSample>,
    peer_samples: BTreeMap<ReplicaId, Vec<StateSample>>,
    /// The peers that lack the newest own sample.
    pub uninformed: MemberSet,
    has_work: bool,
    runtimes: RuntimeMonitor,
    diverged_height: Option<u64>,
    refuted_height: Option<u64>,
    /// For each result chain, the greatest height at which `f + 1` peers had this service's head. Stored results do not
    /// change, so it outlasts a reset.
    agreed_heights: [u64; RESULT_WINDOW_BLOCKS.len()],
}

impl DivergenceMonitor {
    /// Returns the lowest compared height at which `f + 1` members had another state or other results, unless a quorum
    /// has agreed with this service since and its results are not refuted; or the height since which the group
    /// endorses another runtime.
    pub fn get_diverged_height(&self) -> Option<u64> {
        self.diverged_height.or(self.refuted_height).or(self.runtimes.diverged_height)
    }

    /// Returns the lowest height from which this service's results may be those that a quorum has refuted.
    pub fn get_refuted_height(&self) -> Option<u64> {
        self.refuted_height
    }

    /// The service has lost or replaced its state, so the samples no longer describe it. The `peers` get the empty list,
    /// or they would still count those samples against their own services.
    pub fn reset_service(&mut self, peers: MemberSet) {
        (self.own_samples, self.diverged_height, self.refuted_height) = Default::default();
        (self.runtimes.diverged_height, self.uninformed) = (None, peers);
    }

    /// An earlier process has compared the results up to `height`. If it missed a difference, too few results are
    /// refuted, which keeps the service diverged; refuting all of them would withdraw the right ones.
    pub fn restore_agreement(&mut self, height: u64) {
        self.agreed_heights.fill(height);
    }

    pub fn restore_divergence(&mut self, height: u64, refuted_height: Option<u64>) {
        (self.diverged_height, self.refuted_height) = (Some(height), refuted_height);
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.peer_samples.remove(&peer);
        self.runtimes.statements.remove(&peer);
    }

    pub fn add_sample(&mut self, sample: StateSample, peers: MemberSet) {
        if self.own_samples.len() >= MAX_OWN_SAMPLES {
            self.own_samples.pop_front();
        }
        self.own_samples.push_back(sample);
        (self.uninformed, self.has_work) = (peers, true);
    }

    pub fn list_newest_samples(&self) -> Vec<StateSample> {
        self.own_samples.iter().rev().take(MAX_SENT_SAMPLES).copied().collect()
    }

    pub fn get_group_runtime(&self) -> Option<GroupRuntime> {
        self.runtimes.group_runtime
    }

    /// `samples` are newest first.
    pub fn handle_samples(
        &mut self,
        peer: ReplicaId,
        samples: &[StateSample],
        group_runtime: Option<GroupRuntime>,
    ) {
        let own_digest = samples.first().and_then(|sample| sample.runtime_digest);
        self.runtimes.statements.insert(peer, RuntimeStatement { own_digest, group_runtime });
        self.peer_samples.insert(peer, samples.iter().take(MAX_SENT_SAMPLES).copied().collect());
        self.has_work = true;
    }

    pub fn compare_samples(&mut self, peers: MemberSet, thresholds: Thresholds) {
        if !std::mem::take(&mut self.has_work) {
            return;
        }
        let previous_runtime = self.get_group_runtime();
        for own in &self.own_samples {
            let others: Vec<_> = (self.peer_samples.iter().filter(|(peer, _)| peers.contains(**peer)))
                .filter_map(|(_, samples)| samples.iter().find(|sample| sample.height == own.height))
                .collect();
            if others.iter().filter(|other| other.confirms(own)).count() + 1 >= thresholds.quorum {
                self.diverged_height.take_if(|height| *height <= own.height);
            } else if others.iter().filter(|other| other.contradicts(own)).count() >= thresholds.one_honest {
                self.diverged_height.get_or_insert(own.height);
            }
            if let Some(digest) = own.runtime_digest
                && others
                    .iter()
                    .filter(|other| other.runtime_digest.is_none_or(|other| other == digest))
                    .count()
                    + 1
                    >= thresholds.quorum
            {
                self.runtimes.record_group_runtime(GroupRuntime { height: own.height, digest });
            }
            for (chain_index, agreed_height) in self.agreed_heights.iter_mut().enumerate() {
                let Some(own_head) = own.result_heads[chain_index] else { continue };
                let heads = || others.iter().filter_map(|other| other.result_heads[chain_index]);
                let count_heads = |head| heads().filter(|other| *other == head).count();
                if count_heads(own_head) >= thresholds.one_honest {
                    *agreed_height = own.height.max(*agreed_height);
                } else if heads().any(|head| count_heads(head) >= thresholds.quorum) {
                    let start_height = get_window_start(RESULT_WINDOW_BLOCKS[chain_index], own.height);
                    let height = start_height.max(own.height.min(*agreed_height + 1));
                    self.refuted_height = Some(self.refuted_height.unwrap_or(height).min(height));
                }
            }
        }
        if let Some(own) = self.own_samples.back() {
            self.runtimes.compare_runtimes((own.height, own.runtime_digest), peers, thresholds.one_honest);
        }
        if self.get_group_runtime().map(|runtime| runtime.digest)
            != previous_runtime.map(|runtime| runtime.digest)
        {
            self.uninformed = peers;
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

    use super::*;

    /// Compares this service's heads, which are all 0, with those of six peers. 9 stands for an unknown head.
    fn compare_heads(
        monitor: &mut DivergenceMonitor,
        height: u64,
        peer_heads: &[[u8; 3]],
    ) -> [Option<u64>; 2] {
        let peers = (1..7).map(ReplicaId::from_index).collect();
        let create_sample = |heads: [u8; 3]| {
            let result_heads = heads.map(|head| (head != 9).then_some(Digest([head; 32])));
            StateSample { height, result_heads, ..StateSample::default() }
        };
        monitor.add_sample(create_sample([0; 3]), peers);
        for (index, &heads) in (1..).zip(peer_heads) {
            monitor.handle_samples(ReplicaId::from_index(index), &[create_sample(heads)], None);
        }
        monitor.compare_samples(peers, TestGroup::new(7).membership.thresholds);
        [monitor.get_diverged_height(), monitor.get_refuted_height()]
    }

    #[test]
    fn only_an_agreeing_quorum_of_others_refutes_results_and_only_a_reset_ends_that() {
        let monitor = &mut DivergenceMonitor::default();
        assert_eq!(
            compare_heads(monitor, 100, &[[0, 9, 9], [0; 3], [0; 3], [0; 3], [1; 3], [1; 3]]),
            [None; 2]
        );
        assert_eq!(compare_heads(monitor, 200, &[[9; 3]; 6]), [None; 2]);
        assert_eq!(compare_heads(monitor, 300, &[[1; 3], [1; 3], [1; 3], [1; 3], [2; 3]]), [Some(300), None]);
        assert_eq!(compare_heads(monitor, 400, &[[0, 1, 1]; 5]), [Some(300), Some(101)]);
        assert_eq!(compare_heads(monitor, 500, &[[0, 9, 9]; 6]), [Some(101), Some(101)]);
        monitor.reset_service(MemberSet::EMPTY);
        assert_eq!(compare_heads(monitor, 600, &[[1, 9, 9]; 5]), [Some(600), Some(577)]);
    }

    #[test]
    fn restart_and_reset_do_not_extend_a_refutation_to_earlier_results() {
        let monitor = &mut DivergenceMonitor::default();
        monitor.restore_agreement(20_000);
        for height in [20_100, 20_200] {
            assert_eq!(compare_heads(monitor, height, &[[1; 3]; 5]), [Some(height), Some(20_001)]);
            monitor.reset_service(MemberSet::EMPTY);
        }
    }

    #[test]
    fn reset_retracts_the_samples_at_every_peer() {
        let (monitor, peers) =
            (&mut DivergenceMonitor::default(), (1..7).map(ReplicaId::from_index).collect());
        compare_heads(monitor, 100, &[]);
        monitor.uninformed = MemberSet::EMPTY;
        monitor.reset_service(peers);
        assert_eq!((monitor.uninformed, monitor.list_newest_samples()), (peers, Vec::new()));
    }

    /// Seven members with equal states, of which 5 and 6 are hostile.
    #[derive(Default)]
    struct RuntimeGroup {
        monitors: [DivergenceMonitor; 5],
        height: u64,
    }

    impl RuntimeGroup {
        /// Applies a block with the correct members' `runtimes`, and returns whose services are diverged. The hostile
        /// members tell each one its entry of `claims`, also as the group's runtime at the greatest height.
        fn apply_block(&mut self, runtimes: [Option<u8>; 5], claims: [Option<u8>; 5]) -> [bool; 5] {
            self.height += 1;
            let (height, thresholds) = (self.height, TestGroup::new(7).membership.thresholds);
            let create_sample = |runtime: Option<u8>| StateSample {
                height,
                state_digest: Some(Digest::ZERO),
                runtime_digest: runtime.map(|byte| Digest([byte; 32])),
                ..StateSample::default()
            };
            let list_peers = |index| (0..7).filter(move |peer| *peer != index).map(ReplicaId::from_index);
            for (index, monitor) in self.monitors.iter_mut().enumerate() {
                monitor.add_sample(create_sample(runtimes[index]), list_peers(index).collect());
                for peer in (5..7).map(ReplicaId::from_index) {
                    let claim = claims[index]
                        .map(|byte| GroupRuntime { height: u64::MAX, digest: Digest([byte; 32]) });
                    monitor.handle_samples(
                        peer,
                        claim.map(|_| create_sample(claims[index])).as_slice(),
                        claim,
                    );
                }
            }
            while let Some(sender) = self.monitors.iter().position(|monitor| !monitor.uninformed.is_empty()) {
                let monitor = &mut self.monitors[sender];
                monitor.uninformed = MemberSet::EMPTY;
                let (samples, group_runtime) = (monitor.list_newest_samples(), monitor.get_group_runtime());
                for (index, monitor) in
                    self.monitors.iter_mut().enumerate().filter(|(index, _)| *index != sender)
                {
                    monitor.handle_samples(ReplicaId::from_index(sender), &samples, group_runtime);
                    monitor.compare_samples(list_peers(index).collect(), thresholds);
                }
            }
            self.monitors.each_ref().map(|monitor| monitor.get_diverged_height().is_some())
        }
    }

    fn upgrade_members(upgraded_count: usize) -> [Option<u8>; 5] {
        std::array::from_fn(|index| Some(if index < upgraded_count { 2 } else { 1 }))
    }

    #[test]
    fn runtimes_are_compared_only_if_both_are_stated() {
        let runtimes = [Some(2), None, Some(1), Some(1), Some(1)];
        let verdicts = RuntimeGroup::default().apply_block(runtimes, [None; 5]);
        assert_eq!(verdicts, [true, false, false, false, false]);
        assert_eq!(
            RuntimeGroup::default().apply_block([Some(2), None, None, None, None], [None; 5]),
            [false; 5]
        );
    }

    #[test]
    fn echoes_of_one_members_runtime_do_not_stop_the_service() {
        for restarted_index in [None, Some(0), Some(4)] {
            let mut group = RuntimeGroup::default();
            group.apply_block(upgrade_members(0), [Some(2); 5]);
            group.apply_block(upgrade_members(1), [Some(2); 5]);
            restarted_index.into_iter().for_each(|index| group.monitors[index] = Default::default());
            let verdicts = group.apply_block(upgrade_members(1), [Some(2); 5]);
            assert_eq!(verdicts, [true, false, false, false, false], "restarted_index={restarted_index:?}");
        }
    }

    #[test]
    fn echoes_of_the_last_members_old_runtime_do_not_stop_the_service() {
        let mut group = RuntimeGroup::default();
        group.apply_block(upgrade_members(0), [Some(1); 5]);
        group.apply_block(upgrade_members(4), [Some(2); 5]);
        assert_eq!(group.apply_block(upgrade_members(4), [Some(1); 5]), [false, false, false, false, true]);
    }

    #[test]
    fn only_one_runtime_runs_and_all_services_continue_after_the_last_upgrade() {
        for (upgraded_count, claim_code, restart_mask) in (1..5).flat_map(|count| {
            (0..243).flat_map(move |code| [0, 1, 3, 16, 31].map(|mask| (count, code, mask)))
        }) {
            let mut group = RuntimeGroup::default();
            group.apply_block(upgrade_members(0), [None; 5]);
            (0..5)
                .filter(|index| restart_mask >> index & 1 == 1)
                .for_each(|index| group.monitors[index] = Default::default());
            let claims = [1, 3, 9, 27, 81].map(|divisor| [None, Some(1), Some(2)][claim_code / divisor % 3]);
            let case =
                format!("upgraded_count={upgraded_count} claims={claims:?} restart_mask={restart_mask}");
            for _ in 0..2 {
                let verdicts = group.apply_block(upgrade_members(upgraded_count), claims);
                let (upgraded, others) = verdicts.split_at(upgraded_count);
                assert!(!upgraded.contains(&false) || !others.contains(&false), "both runtimes run: {case}");
            }
            assert_eq!(group.apply_block(upgrade_members(5), claims), [false; 5], "{case}");
        }
    }
}
