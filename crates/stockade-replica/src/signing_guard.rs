//! Decides whether the replica may sign, and how it rejoins the group if its signing state is lost or stale.
//!
//! Invariant: after a start, nothing is signed until `q - 1` other members have shown their newest statements from
//! this key and the signing state covers them all. A replica that may have forgotten a signature signs only a
//! rejoin request, and votes again from the epoch that adopts the request's fresh nonce. The nonce is stored, so that
//! a restart during the rejoin does not cost another rate-limited epoch change.
//! Those members need not hold the newest batches, so a start may sign a sequence again. Its own start id keeps the
//! two batches from being a proof.
//! Nor need they hold the newest proposal. So the replica never proposes in a view that it may have led before the
//! start. Other votes repeat an honest leader's digest, and so are no proof either.
//! A reserved height or sequence counts as covered. The voter abstains from those heights, and the main lane is resumed.
//! A new group's first view is granted by `q - 1` members, each to one start of its leader, so two starts never share it.
//! A lost batch of the bulk lane ends only the lanes: the replica votes until the epoch that restarts them.
//! These checks can miss a signature beside `f` hostile members, so a detected file copy rejoins; see [`FileCopy`].

use stockade_consensus::{Orderer, select_largest};
use stockade_types::{
    BatchStatement, BlockRef, Digest, FinalBlock, Instant, LaneId, LaneTip, Member, MemberSet,
    PrepareStatement, ReplicaId, SigningState, is_bug_planted,
};

use crate::{
    Role,
    file_copy::{FileCopy, has_other_quorum},
    group::Group,
    tuning::*,
    wire::{Control, NewestStatements},
};

/// Where a new voter continues its lanes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneStart {
    pub incarnation: u64,
    /// Distinguishes the batches of this start from those that the disk may have forgotten. It is never 0, which marks
    /// the batches of release 0.1.
    pub start_id: u32,
    pub tips: [LaneTip; 2],
    /// The lowest sequence of the main lane that no earlier start has sent. `None` at the start of an incarnation.
    pub resumption_sequence: Option<u64>,
}

/// What the replica does next about its role.
#[derive(Debug)]
pub(crate) enum RoleStep {
    Keep,
    /// Sends `Control::Query` to these members, as often as their repeat timers allow.
    Confirm(MemberSet, Control),
    /// The same as a voter.
    Query(MemberSet, Control),
    Vote(LaneStart),
    Observe,
    DiscardState,
    /// Keeps the role and the signing state, and requests a rejoin with this nonce.
    RequestRejoin(Digest),
}

/// The views in which the key may have proposed before the start. Later ones remain open, so a leader is always found.
/// Each view is stated with its epoch.
#[derive(Clone, Copy, Debug)]
struct UnconfirmedViews {
    /// Above the first view of epoch 0 if nothing shows that the group has run before.
    lowest_view: (u64, u64),
    /// The view in which the replica became a voter.
    own_view: (u64, u64),
    /// The lowest result of [`find_highest_started_view`] so far.
    highest_started_view: (u64, u64),
}

#[derive(Debug)]
pub(crate) struct SigningGuard {
    /// Fresh for each start and each loss of the signing state.
    nonce: Digest,
    /// What the disk is known to have signed: its state at the start, or nothing while it rejoins.
    initial_state: SigningState,
    answered: MemberSet,
    /// `None` until the replica votes, and in an incarnation that this process has requested.
    unconfirmed_views: Option<UnconfirmedViews>,
    /// A batch of this start, until one is final.
    awaited_batch: Option<LaneTip>,
    /// The epoch that ordered it. Every later epoch began after the start.
    start_epoch: Option<u64>,
    gap_since: Option<Instant>,
    /// See [`LaneStart::resumption_sequence`].
    resumption_sequence: Option<u64>,
    /// No earlier process can have granted view 0 of epoch 0 from this disk.
    may_grant_first_view: bool,
    /// The start of that view's leader to which this replica has granted it.
    granted_nonce: Option<Digest>,
    /// The members that have granted it to this start.
    first_view_grantors: MemberSet,
    file_copy: FileCopy,
}

impl SigningGuard {
    pub fn new(entropy: &[u8; 32], signing_state: Option<SigningState>, is_first_start: bool) -> Self {
        Self {
            may_grant_first_view: is_first_start && signing_state == Some(SigningState::default()),
            granted_nonce: None,
            first_view_grantors: MemberSet::EMPTY,
            nonce: Digest::of_value("stockade/start-nonce", entropy),
            initial_state: signing_state
                .filter(|state| state.incarnation.is_some() || state.rejoin_nonce.is_none())
                .unwrap_or_default(),
            answered: MemberSet::EMPTY,
            unconfirmed_views: None,
            awaited_batch: None,
            start_epoch: None,
            gap_since: None,
            resumption_sequence: None,
            file_copy: FileCopy::None,
        }
    }

    pub fn with_file_copy(mut self, is_file_copy: bool) -> Self {
        if is_file_copy && !is_bug_planted("file_copy_votes") {
            tracing::warn!(
                "the data directory is a file copy; the replica signs only after a rejoin, unless f + 1 other members are on copies too"
            );
            self.file_copy = FileCopy::Unaccepted { copied_peers: MemberSet::EMPTY };
        }
        self
    }

    pub fn get_file_copy(&self) -> FileCopy {
        self.file_copy
    }

    pub fn record_copied_peer(&mut self, peer: ReplicaId) {
        self.file_copy.record_copied_peer(peer);
    }

    /// Forgets what the disk has signed, and returns the nonce of the rejoin request.
    pub fn discard_state(&mut self) -> Digest {
        self.file_copy.accept_copy();
        *self = Self { file_copy: self.file_copy, ..Self::new(&self.nonce.0, None, false) };
        self.nonce
    }

    pub fn enter_epoch(&mut self) {
        self.answered = MemberSet::EMPTY;
    }

    pub fn record_sealed_batch(&mut self, orderer: &Orderer, tip: LaneTip) {
        // A state sync or a new incarnation can pass over the awaited batch.
        let is_unordered = |awaited: &LaneTip| {
            (orderer.get_final_tip(tip.lane).sequence + 1..tip.sequence).contains(&awaited.sequence)
        };
        if self.start_epoch.is_none() && !tip.lane.is_bulk() {
            self.awaited_batch = self.awaited_batch.filter(is_unordered).or(Some(tip));
        }
    }

    pub fn record_final_block(&mut self, block: &FinalBlock) {
        if self.awaited_batch.take_if(|awaited| block.batches.contains(awaited)).is_some() {
            (self.start_epoch, self.file_copy) = (Some(block.header.epoch), FileCopy::None);
        }
    }

    /// Returns whether the answer to `peer`'s query with `nonce` grants view 0 of epoch 0.
    pub fn grant_first_view(&mut self, group: &Group, peer: ReplicaId, nonce: Digest) -> bool {
        self.may_grant_first_view
            && is_first_leader(group, peer)
            && *self.granted_nonce.get_or_insert(nonce) == nonce
    }

    pub fn record_first_view_grant(&mut self, peer: ReplicaId) {
        self.first_view_grantors.insert(peer);
    }

    fn lacks_first_view_grants(&self, group: &Group) -> bool {
        let grant_count = (self.first_view_grantors & group.membership.members).len();
        is_first_leader(group, group.id) && grant_count + 1 < group.membership.thresholds.quorum
    }

    fn is_view_unconfirmed(&self, group: &Group, epoch: u64, view: u64) -> bool {
        // An epoch's first view needs no leave votes, so the members that answered need not have entered it.
        let may_precede_start = view == 0 && self.start_epoch.is_none_or(|start_epoch| epoch <= start_epoch);
        self.unconfirmed_views.is_some_and(|views| {
            (views.lowest_view..=views.own_view.max(views.highest_started_view)).contains(&(epoch, view))
                || (may_precede_start && epoch > views.own_view.0)
                || ((epoch, view) == (0, 0) && self.lacks_first_view_grants(group))
        })
    }

    pub fn may_propose(&self, group: &Group, orderer: &Orderer) -> bool {
        !self.is_view_unconfirmed(group, group.membership.epoch.number, orderer.get_view())
    }

    pub fn is_expected_answer(&self, group: &Group, nonce: Digest) -> bool {
        let is_query_open =
            self.unconfirmed_views.is_some() && !(group.peers.members - self.answered).is_empty();
        (group.role == Role::Recovering || is_query_open) && nonce == self.nonce
    }

    /// Counts an expected answer. Returns `false` if it shows a statement that the signing state does not cover.
    pub fn check_answer(
        &mut self,
        group: &Group,
        peer: ReplicaId,
        epoch: u64,
        statements: &NewestStatements,
    ) -> bool {
        let is_covered =
            !self.reveals_forgotten_statement(group, statements) || is_bug_planted("stale_disk_votes");
        if is_covered && epoch <= group.membership.epoch.number {
            self.answered.insert(peer);
        }
        is_covered
    }

    fn reveals_forgotten_statement(&self, group: &Group, statements: &NewestStatements) -> bool {
        let (state, key, signing_id) =
            (&self.initial_state, group.key.get_public_key(), group.membership.signing_id);
        let incarnation = group.membership.epoch.get_member(group.id).map_or(0, |member| member.incarnation);
        let is_uncovered = |block: BlockRef, covered: Option<BlockRef>| {
            block.epoch >= state.epoch.max(incarnation) && Some(block) > covered
        };
        let is_batch_uncovered = |batch: &BatchStatement| {
            let covered_sequence = state.get_covered_sequence(batch.lane);
            batch.incarnation >= incarnation
                && (Some(batch.incarnation), batch.sequence) > (state.incarnation, covered_sequence)
        };
        let prepared = state.prepared.as_ref().map(|certificate| certificate.block);
        let uncovered_prepare = statements.prepare.filter(|(vote, signature)| {
            is_uncovered(vote.block, state.last_prepare)
                && !state.reserves_prepare(vote.block)
                && key.verify_statement(signing_id, vote, signature)
        });
        if group.role == Role::Voter {
            // Since the start, the replica has signed anything but a proposal in these views.
            return uncovered_prepare.is_some_and(|(PrepareStatement { block }, _)| {
                self.is_view_unconfirmed(group, block.epoch, block.view)
                    && (group.delivered_epochs.get_membership(block.epoch))
                        .is_none_or(|membership| membership.get_leader(block.view) == group.id)
            });
        }
        uncovered_prepare.is_some()
            || statements.commit.is_some_and(|(vote, signature)| {
                is_uncovered(vote.block, prepared) && key.verify_statement(signing_id, &vote, &signature)
            })
            || statements.batches.iter().flatten().any(|(batch, signature)| {
                is_batch_uncovered(batch) && key.verify_statement(signing_id, batch, signature)
            })
    }

    /// Call it in the newest epoch only. `has_lane_gap` tells that a signed, unordered own batch is lost although the
    /// group is making progress; that lane can continue only in a new incarnation.
    pub fn choose_step(
        &mut self,
        group: &Group,
        orderer: &Orderer,
        is_lagging: bool,
        has_lane_gap: bool,
    ) -> RoleStep {
        let now = group.now.instant;
        let Some(member) = group.get_own_member() else { return RoleStep::Observe };
        let state = orderer.get_signing_state();
        let covered_sequence = state.get_covered_sequence(LaneId::main_of(group.id));
        let max_forked_sequence =
            if group.role == Role::Voter { self.resumption_sequence } else { Some(covered_sequence) };
        let Some(tips) = get_signed_tips(orderer, member, max_forked_sequence) else {
            let is_rejoining = state.rejoin_nonce.is_some() && state.incarnation != Some(member.incarnation);
            // The original of a copy can use the stored nonce too.
            let is_nonce_shared = self.file_copy.is_unaccepted() && state.rejoin_nonce != Some(self.nonce);
            return if is_rejoining && !is_nonce_shared { RoleStep::Observe } else { RoleStep::DiscardState };
        };
        if member.rejoin_nonce == Some(self.nonce) || self.file_copy.is_rejoin_impossible(group) {
            self.file_copy.accept_copy();
        }
        if self.file_copy.is_unaccepted() {
            return self.choose_copy_step(group, state);
        }
        let (unanswered, query) = (group.peers.members - self.answered, Control::Query { nonce: self.nonce });
        let is_resumed = state.incarnation == Some(member.incarnation);
        if group.role == Role::Voter {
            if let Some(views) = &mut self.unconfirmed_views {
                views.highest_started_view = views.highest_started_view.min(find_highest_started_view(group));
            }
            self.gap_since =
                self.gap_since.or(Some(now)).filter(|_| has_lane_gap && state.rejoin_nonce.is_none());
            return if !is_resumed {
                // The lanes of the previous incarnation end.
                RoleStep::Observe
            } else if self.gap_since.is_some_and(|since| now - since > OWN_LANE_GAP_TIMEOUT) {
                tracing::warn!(
                    "an unordered own batch is lost; the replica votes, and rejoins to restart its lanes"
                );
                RoleStep::RequestRejoin(Digest::of_value(
                    "stockade/lane-nonce",
                    &(self.nonce, member.incarnation),
                ))
            } else if !self.may_propose(group, orderer) && orderer.get_leader(&group.membership) == group.id {
                RoleStep::Query(unanswered, query)
            } else {
                RoleStep::Keep
            };
        }
        if (self.answered & group.membership.members).len() + 1 >= group.membership.thresholds.quorum
            && !is_lagging
        {
            // No earlier process has voted in the incarnation that this nonce starts.
            if member.rejoin_nonce != Some(self.nonce) {
                self.unconfirmed_views
                    .get_or_insert_with(|| find_unconfirmed_views(group, orderer, is_resumed));
            }
            self.resumption_sequence = is_resumed.then_some(covered_sequence + 1);
            return RoleStep::Vote(LaneStart {
                incarnation: member.incarnation,
                start_id: u32::from_le_bytes(std::array::from_fn(|index| self.nonce.0[index])).max(1),
                tips,
                resumption_sequence: self.resumption_sequence,
            });
        }
        RoleStep::Confirm(unanswered, query)
    }

    fn choose_copy_step(&self, group: &Group, state: &SigningState) -> RoleStep {
        if state.rejoin_nonce == Some(self.nonce) || !has_other_quorum(group) {
            // A member that has answered may be restarted on a copy later, so all are asked again.
            RoleStep::Confirm(group.peers.members, Control::Query { nonce: self.nonce })
        } else if state.incarnation.is_some() {
            RoleStep::RequestRejoin(self.nonce)
        } else {
            RoleStep::DiscardState
        }
    }
}

/// Returns whether the group is in epoch 0, and `member` leads its view 0.
fn is_first_leader(group: &Group, member: ReplicaId) -> bool {
    group.membership.epoch.number == 0 && group.membership.get_leader(0) == member
}

/// Returns an upper bound on the views that this key has started. Each needed the reports of `q - 1` other members.
///
/// A member that was not heard may be in any view. The `n - q` highest views are ignored, so that faulty members cannot
/// keep the replica from ever leading. The bound therefore fails if `f` of those reporters conceal their view.
fn find_highest_started_view(group: &Group) -> (u64, u64) {
    let others = group.membership.members.without(group.id).iter().map(|member| &group.peers[member]);
    let views = others.map(|peer| match peer.status_received_at {
        Some(_) => (peer.position.epoch, peer.position.view),
        None => (u64::MAX, u64::MAX),
    });
    let thresholds = group.membership.thresholds;
    select_largest(views, thresholds.member_count - thresholds.quorum + 1).unwrap_or_default()
}

fn find_unconfirmed_views(group: &Group, orderer: &Orderer, is_resumed: bool) -> UnconfirmedViews {
    // A replica that is only a few blocks behind votes before it has them.
    let advanced_members = group.peers.select_members(|peer| peer.position.height > 0);
    let is_first_start = !is_resumed
        && orderer.get_final_height() == 0
        && advanced_members.len() < group.membership.thresholds.one_honest;
    UnconfirmedViews {
        lowest_view: (0, u64::from(is_first_start)),
        own_view: (group.membership.epoch.number, orderer.get_view()),
        highest_started_view: find_highest_started_view(group),
    }
}

/// Returns the newest signed tips of the own lanes in `member`'s incarnation, or `None` if they are unknown.
/// Up to `max_forked_sequence`, the main lane's final tip may be on any fork.
fn get_signed_tips(
    orderer: &Orderer,
    member: &Member,
    max_forked_sequence: Option<u64>,
) -> Option<[LaneTip; 2]> {
    let state = orderer.get_signing_state();
    let final_tips = LaneId::both_of(member.replica).map(|lane| orderer.get_final_tip(lane));
    if state.incarnation == Some(member.incarnation) {
        let (&tips, abandoned_tips) = state.lane_tips.split_first_chunk()?;
        let is_abandoned = |final_tip: &LaneTip| {
            (!final_tip.lane.is_bulk() && Some(final_tip.sequence) <= max_forked_sequence)
                || abandoned_tips
                    .iter()
                    .any(|tip| tip.lane == final_tip.lane && tip.sequence >= final_tip.sequence)
        };
        // A final batch that the state does not cover was signed by another copy of this disk.
        tips.iter()
            .zip(&final_tips)
            .all(|(tip, final_tip)| {
                tip.sequence > final_tip.sequence || tip == final_tip || is_abandoned(final_tip)
            })
            .then_some(tips)
    } else {
        // A disk that was just initialized has no nonce, like a member that an operator added.
        let is_waiting = state.incarnation.is_none() || state.rejoin_nonce.is_some();
        (is_waiting && state.rejoin_nonce == member.rejoin_nonce).then_some(final_tips)
    }
}
