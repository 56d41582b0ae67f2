//! Decides when a replica whose data directory is a file copy may use the copied signing state.
//!
//! Invariant: it signs in its old incarnation only if `f + 1` other members state that they have started on copies too,
//! as after a move of the whole group, or if the group has no quorum without it. `f` hostile members cannot cause that.
//! Otherwise it rejoins, which is safe however old the copy is.
//! Rationale: the copied state is kept until the rejoin is adopted, so that an operator can still accept it.
//! Memory: one set of members.

use stockade_types::{MemberSet, ReplicaId};

use crate::group::Group;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum FileCopy {
    /// The directory is the original, or a batch that this process has signed is final.
    #[default]
    None,
    /// The replica must not sign. `copied_peers` have stated a copy since the start.
    Unaccepted { copied_peers: MemberSet },
    /// The replica may sign. It still states the copy, because members that started with it may need that statement.
    Accepted,
}

impl FileCopy {
    pub fn is_unaccepted(self) -> bool {
        matches!(self, Self::Unaccepted { .. })
    }

    pub fn record_copied_peer(&mut self, peer: ReplicaId) {
        if let Self::Unaccepted { copied_peers } = self {
            copied_peers.insert(peer);
        }
    }

    pub fn accept_copy(&mut self) {
        if self.is_unaccepted() {
            *self = Self::Accepted;
        }
    }

    /// Returns whether the other members cannot adopt a rejoin, because too many of them are on copies or there are too
    /// few.
    pub fn is_rejoin_impossible(self, group: &Group) -> bool {
        let Self::Unaccepted { copied_peers } = self else { return false };
        let (others, thresholds) = (group.membership.members.without(group.id), group.membership.thresholds);
        (copied_peers & others).len() >= thresholds.one_honest || others.len() < thresholds.quorum
    }
}

/// Returns whether a quorum of other members claims to vote.
pub(crate) fn has_other_quorum(group: &Group) -> bool {
    let voters =
        group.peers.select_members(|peer| peer.is_responsive(group.now.instant) && peer.position.is_voter);
    (voters & group.membership.members.without(group.id)).len() >= group.membership.thresholds.quorum
}
