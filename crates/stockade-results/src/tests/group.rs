//! Seven members whose reconcilers exchange requests on a virtual clock, beside members that lie.

mod contradictions;
mod holdings;
mod hostile_holders;
mod roots;
mod stated_digests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stockade_types::{testing::TestGroup, *};

use super::{Replica, compute_result, edit_file, list_indexes};
use crate::{
    certificates::CertifiedBlocks,
    segment::FIRST_BODY_OFFSET,
    serving::{BlockChunk, FULL_RESPONSE_BYTES, SignedBlocks},
    *,
};

const MEMBER_COUNT: usize = 7;
const BLOCK_COUNT: u64 = 40;
const STEP_DURATION: Duration = Duration::from_millis(100);
const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct SharedLog(Mutex<Vec<DeliverySummary>>);

impl ResultLog for SharedLog {
    fn read_summary(&self, height: u64) -> std::io::Result<Option<DeliverySummary>> {
        Ok(self.0.lock().get(height as usize - 1).copied())
    }

    fn read_message_ids(&self, height: u64) -> std::io::Result<Option<Vec<Digest>>> {
        Ok(self.read_summary(height)?.map(|block| vec![Digest::ZERO; block.message_count as usize]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behavior {
    Honest,
    Silent,
    /// It answers from results of rule 1, which it signs.
    FalseService,
    /// It signs the right results, and sends those of rule 1.
    FalseBodies,
    /// It also has these keys of epoch 0, and sends certificates of its results with them.
    LeakedKeys([usize; 3]),
    RandomBytes,
    /// It fills each response with false results of the requested block, and sends a continuation only once in this many steps.
    PartialBodies(u64),
    /// It is correct, but cannot read its disk.
    FailedReads,
    /// It signs and reports the roots of its results, also without a proof.
    FalseRoots,
}

struct Member {
    replica: Replica,
    prover: Arc<ResultProver>,
    reconciler: ResultReconciler,
    behavior: Behavior,
    /// The heights that its readiness waits for.
    awaited_heights: HeightRanges,
    /// The heights among those of the group that its log lacks.
    pruned_heights: HeightRanges,
    /// Its service has yet to apply the later blocks.
    applied_height: u64,
}

struct Group {
    held_heights: HeightRanges,
    keys: TestGroup,
    log: Arc<SharedLog>,
    members: Vec<Member>,
    now: Instant,
    /// The timestamp of the members' newest final block. The log does not store these empty blocks.
    final_block_at: Instant,
    /// Whether the members' newest epoch has closed without their knowledge, so that it has no further block.
    has_missed_epoch: bool,
    random: fastrand::Rng,
    request_count: usize,
    /// Of [`Behavior::PartialBodies`].
    false_response_count: usize,
    /// The members that no other has a link with.
    unlinked: MemberSet,
    /// The members that have stated a retention.
    pruning: MemberSet,
    /// The members that the learner replaces. It is the last element of `members`, if there is one.
    departing: MemberSet,
    /// What the members have ordered in their lanes, oldest first. The log does not store those blocks.
    digest_entries: Vec<OrderedEntry>,
    /// What each member pins from its next start on.
    pinned_heights: HeightRanges,
    /// How many runs of results a claim lists.
    max_run_count: usize,
    /// The probability that a response takes another step, in percent, by holder.
    delay_percents: [u8; MEMBER_COUNT],
}

impl Group {
    /// `get_rule` returns the rule by which a member has applied a height, or `None` if it lacks those results.
    fn new(get_rule: impl Fn(usize, u64) -> Option<u8>) -> Self {
        let (keys, log) = (TestGroup::new(MEMBER_COUNT), Arc::<SharedLog>::default());
        let mut group = Self {
            held_heights: (1..=BLOCK_COUNT).into(),
            keys,
            log,
            members: Vec::new(),
            now: Instant(0),
            final_block_at: Instant(0),
            has_missed_epoch: false,
            random: fastrand::Rng::with_seed(1),
            request_count: 0,
            false_response_count: 0,
            unlinked: MemberSet::EMPTY,
            pruning: MemberSet::EMPTY,
            departing: MemberSet::EMPTY,
            digest_entries: Vec::new(),
            pinned_heights: HeightRanges::default(),
            max_run_count: 100,
            delay_percents: [0; MEMBER_COUNT],
        };
        for index in 0..MEMBER_COUNT {
            let member = group.create_member(index, |height| get_rule(index, height));
            group.members.push(member);
        }
        group
    }

    /// Every fifth block is empty, and every seventh needs several responses.
    fn create_member(&self, index: usize, get_rule: impl Fn(u64) -> Option<u8>) -> Member {
        let mut replica = Replica::new();
        for height in 1..=BLOCK_COUNT {
            replica.extend_log(
                0,
                if height % 5 == 0 {
                    0
                } else if height % 7 == 0 {
                    12
                } else {
                    2
                },
            );
            get_rule(height).map(|rule| replica.apply_block(height, rule));
        }
        replica.store.sync_results().unwrap();
        *self.log.0.lock() = replica.log.iter().map(|(block, _)| *block).collect();
        self.start_member(index, replica)
    }

    fn start_member(&self, index: usize, mut replica: Replica) -> Member {
        replica.reopen_store();
        replica.store.set_pinned_heights(self.pinned_heights.clone());
        let key = self.keys.keys.get(index).cloned().unwrap_or_else(|| SecretKey::from_seed([u8::MAX; 32]));
        let (signer, epochs) = ((ReplicaId::from_index(index), key), &self.keys.epochs);
        let prover =
            Arc::new(ResultProver::new(replica.store.clone(), self.log.clone(), signer, epochs.clone()));
        prover.set_epochs(epochs, epochs.get_newest().signing_id);
        Member {
            replica,
            reconciler: ResultReconciler::new(prover.clone()),
            prover,
            behavior: Behavior::Honest,
            awaited_heights: (1..=BLOCK_COUNT).into(),
            pruned_heights: HeightRanges::default(),
            applied_height: BLOCK_COUNT,
        }
    }

    fn restart_members(&mut self) {
        for (index, member) in std::mem::take(&mut self.members).into_iter().enumerate() {
            let Member { behavior, pruned_heights, replica, .. } = member;
            self.members.push(Member { behavior, pruned_heights, ..self.start_member(index, replica) });
        }
    }

    /// Closes the epoch above the log, with new keys for `indexes`. A `view` of a recovery changes the signing id.
    fn start_epoch(&mut self, indexes: &[usize], view: u64) {
        self.start_epoch_at(BLOCK_COUNT + 10, indexes, view);
    }

    fn start_epoch_at(&mut self, height: u64, indexes: &[usize], view: u64) {
        self.append_epoch(height, indexes, view);
        self.restart_members();
    }

    /// The running members do not learn of it.
    fn append_epoch(&mut self, height: u64, indexes: &[usize], view: u64) {
        let previous = self.keys.epochs.get_newest().clone();
        let mut epoch = Epoch { number: 1, previous: previous.epoch_digest, ..previous.epoch.clone() };
        epoch.format_version = if view == RECOVERY_VIEW { RECOVERED_EPOCH_VERSION } else { FORMAT_VERSION };
        let mut keys = self.keys.keys.clone();
        for &index in indexes {
            keys[index] = SecretKey::from_seed([index as u8; 32]);
            epoch.members[index].public_key = keys[index].get_public_key();
        }
        let (group_id, next_epoch) = (previous.group_id, Some(epoch.compute_digest()));
        let closing_header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch: 0,
            view,
            height,
            parent: Digest::ZERO,
            timestamp_ms: 0,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch,
        };
        let block = BlockRef { epoch: 0, view, height, digest: closing_header.compute_digest() };
        let certificate = self.keys.create_certificate(block, Digest::ZERO);
        self.keys.epochs.append_proof(EpochProof { closing_header, certificate, epoch }.into()).unwrap();
        (self.keys.keys, self.has_missed_epoch) = (keys, false);
    }

    fn list_linked_members(&self, requester: usize) -> MemberSet {
        let requester = ReplicaId::from_index(requester);
        let members = self.keys.epochs.get_newest().members.without(requester) - self.unlinked;
        if self.unlinked.contains(requester) { MemberSet::EMPTY } else { members }
    }

    fn list_held_heights(&self, index: usize) -> HeightRanges {
        self.held_heights.compute_difference(&self.members[index].pruned_heights)
    }

    fn serve_request(&self, holder: usize, request: ResultRequest) -> Vec<u8> {
        let (member, held_heights) = (&self.members[holder], &self.list_held_heights(holder));
        let position = LogPosition { held_heights, applied_height: member.applied_height };
        member.prover.serve_request(request, position).unwrap()
    }

    fn list_claims(&self, requester: usize) -> ResultClaims {
        let linked = self.list_linked_members(requester);
        let claims = linked.iter().map(|peer| (peer.to_index(), &self.members[peer.to_index()])).map(
            |(index, member)| {
                let mut indexes = match member.behavior {
                    Behavior::Honest => member
                        .replica
                        .store
                        .describe_stored_indexes(self.max_run_count)
                        .unwrap()
                        .compute_superset(),
                    _ => (0..=u64::MAX).into(),
                };
                indexes.extend(member.replica.store.has_roots().then_some(u64::MAX..=u64::MAX));
                (ReplicaId::from_index(index), indexes)
            },
        );
        claims.filter(|(_, indexes)| !indexes.is_empty()).collect()
    }

    fn answer_request(&mut self, holder: usize, request: ResultRequest) -> Option<Vec<u8>> {
        let member = &self.members[holder];
        let body = self.serve_request(holder, request);
        Some(match (member.behavior, request) {
            (Behavior::Silent, _) => return None,
            (
                Behavior::PartialBodies(step_count),
                ResultRequest::Results { first_height, first_position, .. },
            ) => {
                let step = (self.now - Instant(0)).as_millis() / STEP_DURATION.as_millis();
                (first_position == 0 || (step as u64).is_multiple_of(step_count)).then_some(())?;
                self.false_response_count += 1;
                encode(&vec![BlockChunk {
                    height: first_height,
                    results: vec![vec![1; FULL_RESPONSE_BYTES]],
                }])
            }
            (Behavior::FailedReads, _) => FAILED_RESPONSE.into(),
            (Behavior::RandomBytes, _) => {
                let mut body = body;
                let offset = self.random.usize(..body.len());
                body[offset] ^= self.random.u8(1..);
                body
            }
            (Behavior::FalseBodies, ResultRequest::Results { .. }) => {
                let mut chunks: Vec<BlockChunk> = borsh::from_slice(&body).unwrap();
                chunks.iter_mut().flat_map(|chunk| &mut chunk.results).for_each(|result| result[0] = 1);
                encode(&chunks)
            }
            (
                Behavior::LeakedKeys(signers),
                ResultRequest::Certificates { first_height, last_height, .. },
            ) => {
                let SignedBlocks { blocks, .. } =
                    member.prover.sign_blocks(first_height..=last_height, Digest::ZERO).unwrap()?;
                let (statement, genesis) =
                    (ResultStatement::from_blocks(&blocks), TestGroup::new(MEMBER_COUNT));
                let sign = |index: usize| {
                    (
                        ReplicaId::from_index(index),
                        genesis.keys[index].sign_statement(genesis.membership.signing_id, &statement),
                    )
                };
                let certificate =
                    ResultCertificate { epoch: 0, statement, signatures: signers.map(sign).into() };
                encode(&vec![CertifiedBlocks { blocks, certificate }])
            }
            (Behavior::FalseRoots, ResultRequest::Roots { .. }) => self.forge_report(holder, request),
            _ => body,
        })
    }

    fn run_for(&mut self, duration_s: u64) {
        (0..duration_s * 10).for_each(|_| self.run_step());
    }

    fn use_context<T>(
        &mut self,
        index: usize,
        use_context: impl FnOnce(&mut Self, &ReconcilerContext) -> T,
    ) -> T {
        let (epoch, age) = (self.keys.epochs.get_newest().epoch.number, self.now - self.final_block_at);
        let (claims, held_heights) = (&self.list_claims(index), self.list_held_heights(index));
        let awaited_heights = self.members[index].awaited_heights.compute_intersection(&held_heights);
        let linked = self.list_linked_members(index);
        let departing = if index < MEMBER_COUNT { MemberSet::EMPTY } else { self.departing };
        let context = ReconcilerContext {
            awaited_heights: &awaited_heights,
            has_quorum_claims: linked.len() + usize::from(index < MEMBER_COUNT)
                >= self.keys.epochs.get_newest().thresholds.quorum,
            now: self.now,
            held_heights: &held_heights,
            applied_height: self.members[index].applied_height,
            skipped_height: BLOCK_COUNT,
            claims,
            peers: ResultPeers { linked, pruning: self.pruning, upstreams: MemberSet::EMPTY, departing },
            is_space_low: false,
            final_head: Some(FinalHead { epoch, age }),
        };
        use_context(self, &context)
    }

    fn run_step(&mut self) {
        self.now = self.now + STEP_DURATION;
        if !self.has_missed_epoch && self.now >= self.final_block_at + IDLE_BLOCK_INTERVAL {
            self.final_block_at = self.now;
        }
        for index in 0..self.members.len() {
            if self.members[index].behavior == Behavior::Honest {
                self.use_context(index, |group, context| group.run_member(index, context));
            }
        }
    }

    /// Each need goes to one holder per step, a hostile one in three of four cases if there is one.
    fn run_member(&mut self, index: usize, context: &ReconcilerContext) {
        self.members[index].reconciler.advance_jobs(context).unwrap();
        for (request, holders) in self.members[index].reconciler.list_needs(context.claims) {
            let mut holders = Vec::from_iter((holders & context.peers.linked).iter());
            self.random.shuffle(&mut holders);
            if self.random.u8(..4) > 0 {
                holders.sort_by_key(|holder| self.members[holder.to_index()].behavior == Behavior::Honest);
            }
            let Some(&holder) = holders.first() else { continue };
            self.request_count += 1;
            let delay_percent = self.delay_percents[holder.to_index()];
            if (delay_percent == 0 || self.random.u8(..100) >= delay_percent)
                && let Some(body) = self.answer_request(holder.to_index(), request)
            {
                self.members[index].reconciler.handle_response(context, holder, request, &body).unwrap();
            }
        }
        let member = &mut self.members[index];
        let (epoch, owner) = (self.keys.epochs.get_newest().epoch.number, ReplicaId::from_index(index));
        let entry = member.reconciler.take_digest_entry(context).unwrap();
        self.digest_entries.extend(entry.map(|content| OrderedEntry {
            epoch,
            height: BLOCK_COUNT + 1,
            owner,
            content,
        }));
        member.awaited_heights =
            member.awaited_heights.compute_difference(&member.reconciler.take_settled_heights());
    }

    /// Returns the heights whose results `index` proves with current keys. Each must be of rule 0.
    fn list_proven_heights(&self, index: usize) -> Vec<u64> {
        let (Member { replica, prover, .. }, summaries) = (&self.members[index], self.log.0.lock().clone());
        let is_proven = |block: &&DeliverySummary| {
            let ResultLookup::Found(proven) = prover.prove_block(block, SignerGoal::OneHonest).unwrap()
            else {
                return false;
            };
            for result_index in list_indexes(block) {
                let result = compute_result(block, result_index, 0);
                assert_eq!(
                    replica.store.read_result(block, result_index).unwrap(),
                    ResultLookup::Found(result.clone())
                );
                let proof = proven
                    .as_ref()
                    .filter(|_| result_index == block.first_index)
                    .map(|proven| proven.build_proof(result_index));
                proof.into_iter().for_each(|proof| proof.verify(&self.keys.epochs, &result).unwrap());
            }
            proven.is_some_and(|proven| !proven.rests_on_retired_keys)
        };
        summaries.iter().filter(is_proven).map(|block| block.height).collect()
    }

    /// Returns those of [`Self::list_proven_heights`] whose proofs have a quorum of current keys.
    fn list_quorum_heights(&self, index: usize) -> Vec<u64> {
        let has_quorum = |&height: &u64| {
            let block = self.log.read_summary(height).unwrap().unwrap();
            matches!(
                self.members[index].prover.prove_block(&block, SignerGoal::OneHonest).unwrap(),
                ResultLookup::Found(Some(proven)) if proven.proof.certificate.has_current_quorum(&self.keys.epochs)
            )
        };
        self.list_proven_heights(index).into_iter().filter(has_quorum).collect()
    }
}

fn list_result_heights() -> Vec<u64> {
    (1..=BLOCK_COUNT).filter(|height| height % 5 != 0).collect()
}

#[test]
fn member_fetches_the_right_results_whatever_f_members_answer() {
    for behavior in [Behavior::Silent, Behavior::FalseService, Behavior::FalseBodies, Behavior::RandomBytes] {
        let mut group = Group::new(|index, _| {
            (index > 0).then_some(u8::from(index > 4 && behavior == Behavior::FalseService))
        });
        group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
        group.run_for(30);
        (0..5).for_each(|index| {
            assert_eq!(group.list_proven_heights(index), list_result_heights(), "{behavior:?}")
        });
    }
}

#[test]
fn readiness_waits_for_the_results_of_f_plus_one_holders_that_are_slow() {
    let mut group = Group::new(|index, _| (1..4).contains(&index).then_some(0));
    group.run_for(5);
    group.members[0] = group.create_member(0, |_| None);
    group.members[1..].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
    group.run_for(300);
    assert_eq!(group.members[0].awaited_heights, group.held_heights);
    group.members[1..5].iter_mut().for_each(|member| member.behavior = Behavior::Honest);
    while !group.members[0].awaited_heights.is_empty() {
        assert!(group.now < Instant(0) + Duration::from_secs(500), "the member is never ready");
        group.run_for(1);
    }
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}

#[test]
fn false_claims_and_results_without_a_proof_do_not_keep_a_member_unready() {
    for (has_honest_holder, duration_s) in [(false, 6), (true, 90)] {
        let mut group = Group::new(|index, _| (index == 1 && has_honest_holder).then_some(0));
        group.members[5..].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
        group.run_for(duration_s);
        assert!(group.members[0].awaited_heights.is_empty(), "has_honest_holder={has_honest_holder}");
    }
}

#[test]
fn member_fetches_the_results_of_blocks_that_its_log_fetches_later() {
    let mut group = Group::new(|index, _| (index > 0).then_some(0));
    group.held_heights = (31..=BLOCK_COUNT).into();
    group.run_for(10);
    group.held_heights = (1..=BLOCK_COUNT).into();
    group.run_for(10);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}

#[test]
fn unconfirmed_results_start_at_the_first_one_that_no_quorum_has_signed() {
    let mut group = Group::new(|index, height| Some(u8::from(index < 3 && height > 32)));
    group.run_for(5);
    let find_height = |height| group.members[0].prover.find_first_unconfirmed_height(height).unwrap();
    assert_eq!([32, BLOCK_COUNT].map(find_height), [None, Some(33)]);
}

#[test]
fn one_holder_supplies_the_others_beside_f_false_services() {
    let mut group = Group::new(|index, _| Some(u8::from(index > 4)));
    group.members[5..].iter_mut().for_each(|member| member.behavior = Behavior::FalseService);
    group.run_for(5);
    for index in 1..5 {
        group.members[index] = group.create_member(index, |_| None);
    }
    group.run_for(30);
    (0..5).for_each(|index| assert_eq!(group.list_proven_heights(index), list_result_heights()));
}

#[test]
fn members_with_different_gaps_prove_each_block_that_f_plus_one_have() {
    let has_block =
        |index: usize, height: u64| (index as u64 + height) % 7 < if height == 11 { 2 } else { 3 };
    let mut group = Group::new(|index, height| has_block(index, height).then_some(0));
    group.run_for(30);
    let expected = Vec::from_iter(list_result_heights().into_iter().filter(|&height| height != 11));
    (0..MEMBER_COUNT).for_each(|index| assert_eq!(group.list_proven_heights(index), expected));
}

#[test]
fn retired_key_does_not_complete_the_signatures_of_f_members() {
    let mut group = Group::new(|index, _| (index > 4).then_some(1));
    group.members[5..].iter_mut().for_each(|member| member.behavior = Behavior::LeakedKeys([4, 5, 6]));
    group.start_epoch(&[4], 0);
    group.run_for(10);
    assert!(
        group.request_count > 0 && group.members[..5].iter().all(|member| member.replica.store.is_empty())
    );
}

#[test]
fn members_sign_again_after_all_keys_have_changed() {
    let mut group = Group::new(|_, _| Some(0));
    group.run_for(5);
    group.start_epoch(&[0, 1, 2, 3], 0);
    assert_eq!(group.list_proven_heights(0), list_result_heights(), "the spare signatures are not stored");
    group.keys = TestGroup::new(MEMBER_COUNT);
    group.start_epoch(&[0, 1, 2, 3, 4, 5, 6], 0);
    assert_eq!(group.list_proven_heights(0), [0; 0]);
    group.run_for(5);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}

#[test]
fn results_of_an_abandoned_block_are_not_signed_under_the_new_signing_id() {
    let mut group = Group::new(|_, _| Some(0));
    group.log.0.lock()[38].timestamp_ms += 1;
    group.start_epoch(&[], RECOVERY_VIEW);
    let signed = group.members[0].prover.sign_blocks(37..=40, Digest::ZERO).unwrap().unwrap();
    assert_eq!(Vec::from_iter(signed.blocks.iter().map(|block| block.height)), [37, 38]);
    assert_eq!(
        group.members[0].prover.sign_block(&group.log.read_summary(39).unwrap().unwrap()).unwrap(),
        None
    );
}

#[test]
fn member_keeps_its_own_results_although_the_others_prove_different_ones() {
    let mut group = Group::new(|index, _| Some(u8::from(index == 0)));
    let path = group.members[0].replica.list_segment_paths().remove(0);
    edit_file(&path, |content| content[FIRST_BODY_OFFSET as usize] ^= 2);
    group.run_for(10);
    let (own, other) = (&group.members[0].replica, &group.members[1].replica);
    copy_results(other.directory.path(), own.directory.path(), u64::MAX).unwrap();
    let stored = other.store.find_entry(&other.get_block(2)).unwrap().unwrap();
    let insertion = (stored.entry, |_: &std::fs::File, _| Ok(()));
    assert_eq!(own.store.insert_blocks(vec![insertion]).unwrap(), 0);
    group.restart_members();
    let own = &group.members[0].replica;
    assert_eq!(own.read_results(1)[0], ResultLookup::Damaged);
    assert_eq!(own.read_results(2), own.compute_results(2, 1));
}

#[test]
fn scrub_repairs_damaged_results_and_certificates_and_then_sends_nothing() {
    let mut group = Group::new(|_, _| Some(0));
    group.run_for(5);
    let (replica, request_count) = (&group.members[0].replica, group.request_count);
    edit_file(&replica.list_segment_paths()[0], |content| content[FIRST_BODY_OFFSET as usize] ^= 2);
    let certificates =
        replica.directory.path().join(RESULT_DIRECTORY).join(format!("{:020}.certificates", 1));
    edit_file(&certificates, |content| content[100] ^= 1);
    group.restart_members();
    group.run_for(5);
    assert_eq!(group.list_proven_heights(0), list_result_heights()[1..]);
    group.now = group.now + Duration::from_secs(600);
    group.run_for(10);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
    assert!(group.request_count > request_count);
    let request_count = group.request_count;
    group.run_for(10);
    assert_eq!(group.request_count, request_count);
}

#[test]
fn fetched_results_are_compared_with_a_replay_copied_and_pruned() {
    let mut group = Group::new(|index, _| (index > 0).then_some(0));
    group.run_for(10);
    group.restart_members();
    let (fetching, mut copy) = (&mut group.members[0].replica, Replica::new());
    assert_eq!([1, 0].map(|rule| fetching.apply_block(9, rule)), [Recording::Mismatch, Recording::Accepted]);
    let report = copy_results(fetching.directory.path(), copy.directory.path(), u64::MAX).unwrap();
    assert_eq!(report, ResultCopyReport { copied_block_count: 32, ..ResultCopyReport::default() });
    copy.log.clone_from(&fetching.log);
    group.members[0] = group.start_member(0, copy);
    assert_eq!(group.list_proven_heights(0), list_result_heights());

    let (store, first_index) =
        (group.members[0].replica.store.clone(), group.log.read_summary(31).unwrap().unwrap().first_index);
    let used_bytes = store.get_used_bytes();
    store.prune_below(31).unwrap();
    assert!(
        store.get_used_bytes() < used_bytes / 2,
        "{} of {used_bytes} bytes remain",
        store.get_used_bytes()
    );
    assert_eq!(store.list_stored_indexes(1).unwrap().get_first_height(), Some(first_index));
}

#[test]
fn untrusted_copy_has_only_the_results_that_a_certificate_proves() {
    let mut group = Group::new(|index, _| Some(u8::from(index == 6)));
    group.run_for(5);
    let get_directory =
        |group: &Group, index: usize| group.members[index].replica.directory.path().to_owned();
    let (honest, forged) = (get_directory(&group, 1), get_directory(&group, 6));
    // The forged source has results of rule 1 under the certified entries, with matching checksums.
    let certificates = format!("{RESULT_DIRECTORY}/{:020}.certificates", 1);
    std::fs::copy(honest.join(&certificates), forged.join(&certificates)).unwrap();
    let (forger, block) = (&group.members[6].replica, group.log.read_summary(1).unwrap().unwrap());
    let stored = forger.store.find_entry(&block).unwrap().unwrap();
    let root = forger.create_buffer(&block, 0).compute_root().unwrap();
    stored.segment.write_entry(0, &crate::entry::Entry { root, ..stored.entry }).unwrap();
    forger.create_buffer(&block, 1).write_body(root, &stored.segment.file, stored.entry.body_offset).unwrap();

    group.members[0] = group.create_member(0, |_| None);
    let target = get_directory(&group, 0);
    let copy_from = |source| {
        copy_proven_results(source, &target, group.get_target_log(&(1..=u64::MAX).into()))
            .unwrap()
            .copied_block_count
    };
    assert_eq!([&forged, &honest, &honest].map(|source| copy_from(source)), [0, 32, 0]);
    group.restart_members();
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}

#[test]
fn recent_signatures_prove_a_block_beside_forged_ones() {
    let group = Group::new(|index, _| Some(u8::from(index == 1)));
    let (prover, block) = (&group.members[0].prover, group.log.read_summary(39).unwrap().unwrap());
    let mut signatures = BTreeMap::from_iter(
        (0..MEMBER_COUNT)
            .map(|index| (index, group.members[index].prover.sign_block(&block).unwrap().unwrap())),
    );
    signatures.insert(2, Signature([7; 64]));
    let add_signature = |index: usize| {
        prover.add_signature(BLOCK_COUNT, ReplicaId::from_index(index), 39, signatures[&index])
    };
    let count_signers = |goal| match prover.prove_block(&block, goal).unwrap() {
        ResultLookup::Found(Some(proven)) => proven
            .proof
            .verify(&group.keys.epochs)
            .map(|()| proven.proof.certificate.signatures.len())
            .unwrap(),
        _ => 0,
    };
    assert_eq!([1, 2, 0, 3, 3].map(add_signature), [false; 5]);
    assert_eq!(count_signers(SignerGoal::OneHonest), 0);
    assert_eq!([1, 4].map(add_signature), [false, true]);
    assert_eq!(count_signers(SignerGoal::Quorum), 0);
    assert_eq!([5, 6].map(add_signature), [false, true]);
    assert_eq!(count_signers(SignerGoal::Quorum), 5);
}

#[test]
fn cached_proof_of_f_plus_one_signers_is_replaced_by_a_stored_quorum() {
    let mut group = Group::new(|_, _| Some(0));
    let (prover, block) = (group.members[0].prover.clone(), group.log.read_summary(39).unwrap().unwrap());
    for member in &group.members[..3] {
        let signature = member.prover.sign_block(&block).unwrap().unwrap();
        prover.add_signature(BLOCK_COUNT, member.prover.get_signer().unwrap(), block.height, signature);
    }
    let count_signers = || match prover.prove_block(&block, SignerGoal::OneHonest).unwrap() {
        ResultLookup::Found(Some(proven)) => proven.proof.certificate.signatures.len(),
        lookup => panic!("the block at height 39 has no proof: {lookup:?}"),
    };
    assert_eq!(count_signers(), 3);
    group.run_for(5);
    assert_eq!(count_signers(), 5);
}

#[test]
fn quorum_signs_the_results_that_it_has_fetched_from_f_plus_one_holders() {
    let mut group = Group::new(|index, _| (index < 3).then_some(0));
    group.run_for(120);
    (0..MEMBER_COUNT).for_each(|index| assert_eq!(group.list_quorum_heights(index), list_result_heights()));
    let request_count = group.request_count;
    group.run_for(120);
    assert_eq!(group.request_count, request_count);
}

#[test]
fn quorum_signs_fetched_results_whatever_f_members_answer() {
    for behavior in [Behavior::Silent, Behavior::FalseService, Behavior::FalseBodies, Behavior::RandomBytes] {
        let mut group = Group::new(|index, _| {
            (!(3..5).contains(&index)).then_some(u8::from(index > 4 && behavior == Behavior::FalseService))
        });
        group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
        group.run_for(120);
        (0..5).for_each(|index| {
            assert_eq!(group.list_quorum_heights(index), list_result_heights(), "{behavior:?}")
        });
    }
}

#[test]
fn members_sign_again_once_a_certificate_has_less_than_a_quorum_of_current_keys() {
    let mut group = Group::new(|_, _| Some(0));
    group.run_for(5);
    group.start_epoch(&[0, 1, 2], 0);
    assert_eq!(group.list_quorum_heights(0), [0; 0]);
    group.run_for(5);
    assert_eq!(group.list_quorum_heights(0), list_result_heights());
}

#[test]
fn forged_signature_reaches_only_callers_that_verify_and_only_until_it_is_found() {
    let group = Group::new(|_, _| Some(0));
    let prover = &group.members[0].prover;
    let is_proof_valid = |height, goal| {
        let block = group.log.read_summary(height).unwrap().unwrap();
        prover.add_signature(BLOCK_COUNT, ReplicaId::from_index(6), height, Signature([7; 64]));
        for member in &group.members {
            let signature = member.prover.sign_block(&block).unwrap().unwrap();
            prover.add_signature(BLOCK_COUNT, member.prover.get_signer().unwrap(), height, signature);
        }
        let ResultLookup::Found(Some(proven)) = prover.prove_block(&block, goal).unwrap() else {
            panic!("the block at height {height} has no proof");
        };
        proven.proof.verify(&group.keys.epochs).is_ok()
    };
    assert!(!is_proof_valid(38, SignerGoal::UnverifiedQuorum));
    assert!(is_proof_valid(38, SignerGoal::Quorum));
    assert!([38, 39].into_iter().all(|height| is_proof_valid(height, SignerGoal::UnverifiedQuorum)));
}

impl Group {
    /// Gives member `index` a new disk with what a recovery takes from the backup of member 0.
    fn recover_disk(&mut self, index: usize) -> ResultCopyReport {
        self.members[index] = self.create_member(index, |_| None);
        let [source, target] = [0, index].map(|index| self.members[index].replica.directory.path());
        let log = self.get_target_log(&self.held_heights);
        adopt_stated_roots(source, target, log, self.digest_entries.iter().rev().cloned()).unwrap();
        copy_proven_results(source, target, log).unwrap()
    }
}

#[test]
fn result_is_proven_after_its_keys_are_retired_and_all_other_disks_are_lost_at_once() {
    let mut group = Group::new(|_, _| Some(0));
    group.run_for(5);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
    group.start_epoch(&[1, 2, 3, 4, 5, 6], 0);
    (1..MEMBER_COUNT)
        .for_each(|index| assert_eq!(group.recover_disk(index).omissions, ResultOmissions::default()));
    group.restart_members();
    group.run_for(30);
    (0..MEMBER_COUNT).for_each(|index| assert_eq!(group.list_quorum_heights(index), list_result_heights()));
}
