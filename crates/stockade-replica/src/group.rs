//! What the replica knows about its group and itself. Components read it; only the replica writes it.

use std::{cell::Cell, sync::Arc};

use stockade_accountability::Governance;
use stockade_consensus::{Allocation, Context, GroupClock, Orderer, Peers, Timing};
use stockade_sync::{CatchUpContext, HistoryPosition};
use stockade_types::{
    EpochChain, Instant, Member, MemberSet, Membership, Now, PublicKey, ReplicaId, SecretKey,
};

use crate::{KeyState, Role, space_limit::SpaceLimit};

pub(crate) struct Group {
    pub id: ReplicaId,
    pub key: SecretKey,
    pub role: Role,
    pub is_draining: bool,
    pub now: Now,
    /// When the rules next run if no input arrives.
    pub deadline: Cell<Instant>,

    /// Epochs beyond the delivered log only supply peers and reject forged branches.
    pub known_epochs: EpochChain,
    pub delivered_epochs: EpochChain,
    /// The newest delivered epoch.
    pub membership: Arc<Membership>,
    pub governance: Arc<Governance>,

    /// The members to keep links with: those of the newest known epoch, the learners and the former members.
    pub linked_members: MemberSet,
    /// They only fetch history. Nothing that they claim counts.
    pub learners: Vec<Member>,
    /// See [`stockade_sync::CatchUp::find_stated_learners`].
    pub stated_learners: Option<Vec<Member>>,
    /// The members that the newest known epoch has dropped, until the log reaches it. They may be the only holders of the
    /// last blocks before it. They only supply history, which is verified, and nothing that they claim counts.
    pub former_members: MemberSet,
    pub linked_keys: Vec<(ReplicaId, PublicKey)>,
    /// The members that did something that no correct member does, and those against which a proof is held.
    pub violators: MemberSet,
    pub proven_faulty: MemberSet,
    pub space_limit: SpaceLimit,
    pub allocation: Allocation,
    pub peers: Peers,
    pub timing: Timing,
    pub clock: GroupClock,
}

impl Group {
    /// Returns the state at a start: not voting, and without links.
    pub fn new(
        id: ReplicaId,
        key: SecretKey,
        now: Now,
        known_epochs: EpochChain,
        delivered_epochs: EpochChain,
        governance: Arc<Governance>,
        clock: GroupClock,
    ) -> Self {
        Self {
            id,
            key,
            role: Role::Recovering,
            is_draining: false,
            now,
            deadline: Cell::new(now.instant),
            known_epochs,
            allocation: Allocation::new(delivered_epochs.get_newest()),
            membership: delivered_epochs.get_newest().clone(),
            delivered_epochs,
            governance,
            linked_members: MemberSet::EMPTY,
            learners: Vec::new(),
            stated_learners: None,
            former_members: MemberSet::EMPTY,
            linked_keys: Vec::new(),
            violators: MemberSet::EMPTY,
            proven_faulty: MemberSet::EMPTY,
            space_limit: Default::default(),
            peers: Default::default(),
            timing: Default::default(),
            clock,
        }
    }

    pub fn to_context(&self) -> Context<'_> {
        let faulty_members = self.governance.get_disconnected()
            | self.violators
            | self.proven_faulty
            | self.space_limit.exceeding_members;
        Context {
            now: self.now,
            id: self.id,
            is_voter: self.role == Role::Voter,
            is_draining: self.is_draining,
            membership: &self.membership,
            pending_epoch: self.governance.get_pending_epoch(),
            ineligible_members: self.governance.get_demoted() | faulty_members,
            demoted_members: self.governance.get_demoted() - faulty_members,
            limited_members: self.governance.get_limited() | self.space_limit.limited_members,
            allocation: &self.allocation,
            peers: &self.peers,
            timing: &self.timing,
            clock: &self.clock,
            deadline: &self.deadline,
        }
    }

    pub fn to_catch_up_context<'a>(&'a self, orderer: &'a Orderer) -> CatchUpContext<'a> {
        let state = orderer.get_ledger().get_state();
        CatchUpContext {
            now: self.now.instant,
            key: &self.key,
            position: HistoryPosition {
                height: state.head.height,
                digest: state.head.digest,
                lane_tips: &state.lane_tips,
                epochs: &self.known_epochs,
            },
            delivered_epochs: &self.delivered_epochs,
            signing_epoch: orderer.get_signing_state().epoch,
            peers: self.linked_members & self.known_epochs.get_newest().members,
            former_members: self.former_members,
            round_trip: self.timing.round_trip + self.timing.processing_delay / 2,
        }
    }

    /// Schedules a wake-up.
    pub fn request_wake_up(&self, due_at: Option<Instant>) {
        self.deadline.set(due_at.map_or(self.deadline.get(), |due_at| due_at.min(self.deadline.get())));
    }

    /// Returns whether the delivered log has reached the newest epoch that the replica knows or has voted in, and the
    /// replica's id is a member of it. Otherwise the replica only fetches history.
    pub fn is_in_newest_epoch(&self, orderer: &Orderer) -> bool {
        let epoch = self.membership.epoch.number;
        epoch == orderer.get_signing_state().epoch
            && epoch == self.known_epochs.get_newest().epoch.number
            && self.membership.members.contains(self.id)
    }

    /// Returns whether `peer` takes part in `epoch` as this replica sees it.
    pub fn is_current_member(&self, orderer: &Orderer, peer: ReplicaId, epoch: u64) -> bool {
        epoch == self.membership.epoch.number
            && self.is_in_newest_epoch(orderer)
            && self.membership.members.contains(peer)
    }

    /// Returns the entry of this replica's id if that has its key.
    pub fn get_own_member(&self) -> Option<&Member> {
        self.membership
            .epoch
            .get_member(self.id)
            .filter(|member| member.public_key == self.key.get_public_key())
    }

    pub fn get_key_state(&self) -> KeyState {
        let public_key = self.key.get_public_key();
        match self.known_epochs.get_newest().epoch.get_member(self.id) {
            Some(member) if member.public_key == public_key => KeyState::Listed,
            _ if self.known_epochs.has_member_key(self.id, public_key) => KeyState::Removed,
            _ => KeyState::Unlisted,
        }
    }

    pub fn is_learner(&self, peer: ReplicaId) -> bool {
        self.learners.iter().any(|learner| learner.replica == peer)
    }

    /// Returns whether an approved proposal names this replica's id and key as a learner.
    pub fn is_own_learner(&self) -> bool {
        let mut learners = self.governance.list_learners().into_iter();
        learners.any(|learner| learner.replica == self.id && learner.public_key == self.key.get_public_key())
    }

    fn list_former_members(&self) -> Vec<Member> {
        let (delivered, newest) = (self.membership.epoch.number, &self.known_epochs.get_newest().epoch);
        if delivered == newest.number {
            return Vec::new();
        }
        let is_previous = delivered + 1 == newest.number;
        let excluded =
            if is_previous { self.governance.get_disconnected() } else { MemberSet::EMPTY }.with(self.id);
        // The transport tells peers apart by these three.
        let is_distinct = |former: &Member, member: &Member| {
            former.replica != member.replica
                && former.public_key != member.public_key
                && former.peer_address != member.peer_address
        };
        let previous = self.known_epochs.get_membership(newest.number - 1);
        (previous.iter().flat_map(|previous| &previous.epoch.members))
            .filter(|former| !excluded.contains(former.replica))
            .filter(|former| newest.members.iter().all(|member| is_distinct(former, member)))
            .cloned()
            .collect()
    }

    /// Returns the learners to keep links with. A proposal in an old epoch says nothing about a newer one.
    pub fn list_learners(&self) -> Vec<Member> {
        let is_current = self.known_epochs.get_newest().epoch.number == self.membership.epoch.number;
        let is_serving = is_current && self.membership.members.contains(self.id);
        if is_serving {
            self.stated_learners.clone().unwrap_or_else(|| self.governance.list_learners())
        } else {
            Vec::new()
        }
    }

    /// Derives the members to keep links with from the epochs and the sanctions, and returns them.
    pub fn update_linked_members(&mut self) -> Vec<Member> {
        let newest = &self.known_epochs.get_newest().epoch;
        // A sanction in an old epoch says nothing about the members of a newer one.
        let is_current = newest.number == self.membership.epoch.number;
        let excluded =
            if is_current { self.governance.get_disconnected() } else { MemberSet::EMPTY }.with(self.id);
        self.learners = self.list_learners();
        let members = newest.members.iter().filter(|member| !excluded.contains(member.replica));
        let former_members = self.list_former_members();
        self.former_members = former_members.iter().map(|member| member.replica).collect();
        let linked: Vec<_> = members.chain(&self.learners).cloned().chain(former_members).collect();
        self.linked_members = linked.iter().map(|member| member.replica).collect();
        self.peers.members = (self.linked_members - self.former_members) & self.membership.members;
        linked
    }
}
