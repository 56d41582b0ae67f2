//! Denials and promotions under lost links, restarts, failed reads, slow holders and resultless blocks.
//!
//! Oracle: no denial and no release may hide or lose a provable result, and once the faults end, every read ends in a
//! result or a denial, and the learner is released.

use super::*;

const LEARNER: usize = MEMBER_COUNT;
const ARCHIVE: usize = 0;

/// What became of the results of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    /// Only the archive has them, with their certificate.
    Archived,
    /// `f + 1` members have them, the archive among them, and none has a certificate.
    Uncertified,
    /// The archive has them. `f` members compute them once their services continue.
    Delayed,
    /// Only the archive has them, and no other member can sign them.
    Unprovable,
    Resultless,
    Lost,
}

impl Outcome {
    fn get_denial(self) -> Option<Denial> {
        match self {
            Self::Archived | Self::Uncertified | Self::Delayed => None,
            Self::Unprovable | Self::Lost => Some(Denial::Lost),
            Self::Resultless => Some(Denial::Resultless),
        }
    }
}

/// The services of members 5 and 6 stop after this height.
const STOPPED_HEIGHT: u64 = 32;

struct Model {
    group: Group,
    outcomes: BTreeMap<u64, Outcome>,
    seed: u64,
}

impl Group {
    /// Returns the denial of one attempt of `index` to obtain the results at `height`. `run_step` advances the clock.
    fn run_demand(
        &mut self,
        index: usize,
        height: u64,
        mut run_step: impl FnMut(&mut Self),
    ) -> Option<Denial> {
        while !self.use_context(index, |group, context| {
            group.members[index].reconciler.start_demand(context, height).unwrap()
        }) {
            run_step(self);
        }
        while self.members[index].reconciler.is_demand_active(height) {
            run_step(self);
        }
        self.members[index].reconciler.take_denials().remove(&height)
    }

    fn restart_member(&mut self, index: usize) {
        let Member { replica, applied_height, behavior, .. } = self.members.remove(index);
        let member = Member { applied_height, behavior, ..self.start_member(index, replica) };
        self.members.insert(index, member);
    }
}

impl Model {
    fn new(seed: u64) -> Self {
        use Outcome::*;
        let mut random = fastrand::Rng::with_seed(seed);
        let mut choose_outcome = |height| {
            let choices = [Archived, Archived, Archived, Uncertified, Unprovable, Resultless, Lost, Delayed];
            choices[random.usize(..choices.len() - usize::from(height <= STOPPED_HEIGHT))]
        };
        let outcomes = BTreeMap::from_iter(
            list_result_heights().into_iter().map(|height| (height, choose_outcome(height))),
        );
        let is_outcome = |height, expected: &[Outcome]| {
            outcomes.get(&height).is_some_and(|outcome| expected.contains(outcome))
        };
        let mut signers = Group::new(|_, height| is_outcome(height, &[Archived]).then_some(0));
        signers.run_for(5);
        let mut group = Group::new(|index, height| {
            let has_results = (index == ARCHIVE && is_outcome(height, &[Archived, Delayed, Unprovable]))
                || (index < 3 && is_outcome(height, &[Uncertified]));
            has_results.then_some(0)
        });
        for window in crate::certificates::iter_windows(1..=BLOCK_COUNT) {
            let certificates = signers.members[ARCHIVE].replica.store.list_certificates(&window).unwrap();
            group.members[ARCHIVE].replica.store.add_certificates(&certificates).unwrap();
        }
        group.members.push(group.create_member(LEARNER, |_| None));
        for height in (1..=BLOCK_COUNT).filter(|&height| is_outcome(height, &[Resultless])) {
            for member in &group.members[..5] {
                member.prover.record_resultless_block(&member.replica.get_block(height)).unwrap();
            }
        }
        group.members[5..MEMBER_COUNT].iter_mut().for_each(|member| member.applied_height = STOPPED_HEIGHT);
        group.departing = MemberSet::EMPTY.with(ReplicaId::from_index(ARCHIVE));
        // The other members do not fetch the archive's results before the faults begin.
        (group.unlinked, group.max_run_count, group.random) = (group.departing, 2, random);
        Self { group, outcomes, seed }
    }

    fn continue_services(&mut self) {
        for member in &mut self.group.members[5..MEMBER_COUNT] {
            for (&height, _) in self.outcomes.iter().filter(|(_, outcome)| **outcome == Outcome::Delayed) {
                member.replica.apply_block(height, 0);
            }
            member.replica.store.sync_results().unwrap();
            member.applied_height = BLOCK_COUNT;
        }
    }

    fn inject_fault(&mut self) {
        let group = &mut self.group;
        let index = if group.random.bool() { ARCHIVE } else { group.random.usize(..MEMBER_COUNT) };
        let id = ReplicaId::from_index(index);
        match group.random.u8(..8) {
            0 => group.unlinked = group.unlinked.with(id),
            1 | 2 => group.unlinked = MemberSet::EMPTY,
            3 => group.delay_percents[index] = [0, 90, 100][group.random.usize(..3)],
            4 => group.delay_percents = [0; MEMBER_COUNT],
            5 => group.restart_member([index, LEARNER][self.seed as usize % 2]),
            6 => group.members[ARCHIVE].behavior = Behavior::FailedReads,
            _ => group.members[ARCHIVE].behavior = Behavior::Honest,
        }
    }

    fn check_release(&self) {
        let (_, released_heights) = self.group.members[LEARNER].reconciler.get_released_heights();
        let proven_heights = self.group.list_proven_heights(LEARNER);
        let learner = &self.group.members[LEARNER].replica;
        for (&height, outcome) in
            self.outcomes.iter().filter(|(height, _)| released_heights.contains_height(**height))
        {
            assert!(
                outcome.get_denial().is_some() || proven_heights.contains(&height),
                "seed {}: height {height} is released, but is {outcome:?}: {:?}",
                self.seed,
                learner.read_results(height)[0]
            );
        }
    }

    /// Returns whether the read has ended in a proven result or a denial.
    fn check_read(&mut self, index: usize, height: u64) -> bool {
        let (denial, outcome) =
            (self.group.run_demand(index, height, Group::run_step), self.outcomes[&height]);
        assert!(
            denial.is_none() || denial == outcome.get_denial(),
            "seed {}: member {index} answers {denial:?} at height {height}, which is {outcome:?}",
            self.seed
        );
        denial.is_some() || self.group.list_proven_heights(index).contains(&height)
    }
}

#[test]
fn provable_results_are_neither_denied_nor_released_and_every_read_ends() {
    let seed_count = std::env::var("STOCKADE_SEED_COUNT").map_or(6, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (mut model, heights) = (Model::new(seed), list_result_heights());
        for _ in 0..12 {
            let random = &mut model.group.random;
            let (index, duration_s) = (random.usize(1..5), [1, 1, 6, 25][random.usize(..4)]);
            let read_heights = [(); 3].map(|()| heights[random.usize(..heights.len())]);
            read_heights.into_iter().for_each(|height| _ = model.check_read(index, height));
            model.group.run_for(duration_s);
            model.check_release();
            model.inject_fault();
        }
        (model.group.unlinked, model.group.delay_percents) = Default::default();
        model.group.members[ARCHIVE].behavior = Behavior::Honest;
        heights.iter().for_each(|&height| _ = model.check_read(3, height));
        model.continue_services();
        model.group.run_for(90);
        model.check_release();
        assert_eq!(
            model.group.members[LEARNER].reconciler.get_released_heights().1,
            &(1..=BLOCK_COUNT).into(),
            "seed {seed}"
        );
        for (index, &height) in heights.iter().enumerate() {
            assert!(
                model.check_read(index % MEMBER_COUNT, height),
                "seed {seed}: the read at height {height} is undecided"
            );
        }
    }
}

#[test]
fn denial_needs_answers_that_exclude_a_proof() {
    use ResultHolding::*;
    let membership = TestGroup::new(4).membership;
    // The first answer is the own one, and the last that of an upstream.
    for (holdings, expected) in [
        ([Absent, Absent, Absent, Absent, Absent], Some(Denial::Lost)),
        ([Absent, Absent, Absent, Unknown, Absent], None),
        ([Absent, Absent, Absent, Absent, Unknown], None),
        ([Absent, Absent, Absent, Pending, Absent], None),
        ([Absent, Absent, Absent, Absent, Proven], None),
        ([Root, Root, Root, Root, Absent], Some(Denial::Lost)),
        ([Absent, Absent, Absent, Unproven, Unproven], Some(Denial::Lost)),
        ([Absent, Absent, Root, Unproven, Absent], None),
        ([Absent, Absent, Root, Root, Unproven], None),
        ([Absent, Resultless, Resultless, Resultless, Unknown], Some(Denial::Resultless)),
        ([Absent, Resultless, Resultless, Resultless, Proven], None),
        ([Absent, Resultless, Resultless, Unknown, Resultless], None),
        ([Absent, Absent, Resultless, Resultless, Absent], Some(Denial::Resultless)),
        ([Resultless, Absent, Absent, Unknown, Absent], Some(Denial::Resultless)),
        ([Resultless, Root, Root, Unknown, Absent], None),
    ] {
        let answers = Vec::from_iter((0..).map(|index| Some(ReplicaId::from_index(index))).zip(holdings));
        assert_eq!(decide_denial(&membership, holdings[0], &answers), expected, "{holdings:?}");
    }
}

#[test]
fn results_that_the_holders_prune_first_are_fetched_right_after_the_newest() {
    let mut group = Group::new(|index, _| (index > 0).then_some(0));
    group.pruning = group.list_linked_members(0);
    for member in &group.members[1..] {
        member.replica.store.prune_below(12).unwrap();
    }
    let first_index = group.list_claims(0).values().next().unwrap().get_first_height().unwrap();
    let first_height = (1..)
        .find(|&height| group.members[0].replica.get_block(height).get_end_index() > first_index)
        .unwrap();
    assert!((2..=12).contains(&first_height), "first_height {first_height}");
    // No job ends, so the needs show the order in which the jobs have started.
    group.delay_percents = [100; MEMBER_COUNT];
    group.run_for(2);
    let mut windows =
        Vec::from_iter(group.members[0].reconciler.list_needs(&group.list_claims(0)).into_iter().filter_map(
            |(request, _)| match request {
                ResultRequest::Signature { first_height, .. } => Some(*get_window(first_height).start()),
                _ => None,
            },
        ));
    windows.dedup();
    let lowest_height = *get_window(first_height).start();
    assert_eq!(windows, [33, lowest_height, lowest_height + 8, lowest_height + 16]);
}

#[test]
fn resultless_blocks_are_remembered_only_in_their_history() {
    let mut group = Group::new(|_, _| None);
    for height in [11, 14, 9, 17] {
        group.members[0].prover.record_resultless_block(&group.members[0].replica.get_block(height)).unwrap();
    }
    group.restart_members();
    let list_heights = |height| group.members[0].prover.list_resultless_heights(height).unwrap();
    assert_eq!([1, 16, 17, 40].map(|height| list_heights(height).count_heights()), [0, 3, 1, 0]);
    assert_eq!(list_heights(9), HeightRanges::from_iter([9, 11, 14]));
    group.log.0.lock()[13].timestamp_ms += 1;
    assert!(list_heights(9).is_empty());
}

#[test]
fn merged_claims_cause_no_lasting_requests_for_resultless_blocks() {
    let mut group = Group::new(|_, height| (height % 2 == 0).then_some(0));
    group.max_run_count = 2;
    for (member, height) in group
        .members
        .iter()
        .flat_map(|member| (1..BLOCK_COUNT).step_by(2).map(move |height| (member, height)))
    {
        member.prover.record_resultless_block(&member.replica.get_block(height)).unwrap();
    }
    group.run_for(60);
    let request_count = group.request_count;
    group.run_for(120);
    assert_eq!(group.request_count, request_count);
}

#[test]
#[should_panic(expected = "a block without results counts as lost")]
fn learner_takes_over_the_resultless_blocks_that_only_the_archive_remembers() {
    let (mut group, height) = (Group::new(|_, _| None), list_result_heights()[0]);
    let archive = &group.members[ARCHIVE];
    archive.prover.record_resultless_block(&archive.replica.get_block(height)).unwrap();
    group.members.push(group.create_member(LEARNER, |_| None));
    group.departing = MemberSet::EMPTY.with(ReplicaId::from_index(ARCHIVE));
    group.run_for(10);
    assert_eq!(group.run_demand(ARCHIVE, height, Group::run_step), Some(Denial::Resultless));
    let denial = group.run_demand(LEARNER, height, Group::run_step);
    assert!(denial.is_some());
    assert_eq!(denial, Some(Denial::Resultless), "a block without results counts as lost");
}

#[test]
fn learner_takes_over_the_resultless_blocks_that_the_members_have_pruned() {
    let (mut group, height) = (Group::new(|_, _| None), list_result_heights()[0]);
    for (index, member) in group.members.iter_mut().enumerate() {
        member.prover.record_resultless_block(&member.replica.get_block(height)).unwrap();
        if index != ARCHIVE {
            member.prover.keep_pruned_roots(1..=BLOCK_COUNT).unwrap();
            let (signer, epochs) =
                ((ReplicaId::from_index(index), group.keys.keys[index].clone()), &group.keys.epochs);
            let pruned_log = Arc::<SharedLog>::default();
            member.prover =
                ResultProver::new(member.replica.store.clone(), pruned_log, signer, epochs.clone()).into();
            member.prover.set_epochs(epochs, epochs.get_newest().signing_id);
            member.pruned_heights = (1..=BLOCK_COUNT).into();
        }
    }
    group.members.push(group.create_member(LEARNER, |_| None));
    group.departing = MemberSet::EMPTY.with(ReplicaId::from_index(ARCHIVE));
    group.run_for(10);
    assert_eq!(group.run_demand(LEARNER, height, Group::run_step), Some(Denial::Resultless));
    assert!(group.members[LEARNER].prover.list_resultless_heights(height).unwrap().contains_height(height));
}

#[test]
fn pruned_resultless_blocks_are_forgotten_where_a_recovery_may_have_replaced_them() {
    let mut group = Group::new(|_, _| None);
    let member = &group.members[0];
    [11, 24]
        .into_iter()
        .for_each(|height| member.prover.record_resultless_block(&member.replica.get_block(height)).unwrap());
    member.prover.keep_pruned_roots(1..=BLOCK_COUNT).unwrap();
    group.start_epoch_at(23, &[], RECOVERY_VIEW);
    let count_heights =
        |height| group.members[0].prover.list_resultless_heights(height).unwrap().count_heights();
    assert_eq!([11, 24].map(count_heights), [1, 0]);
}
