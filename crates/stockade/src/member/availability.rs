//! Whether the group keeps a quorum and its history through a change.
//!
//! Invariant: a member is counted only if it votes now, holds the retained history, is not draining, and keeps its
//! incarnation and peer address. A group without a quorum cannot adopt the change that would undo the mistake.

use anyhow::ensure;
use stockade_node::DrainReport;
use stockade_replica::{ReplicaStatus, Role};
use stockade_types::{Epoch, Member, Membership};

use crate::diagnosis::format_ids;

/// `status` is the view of one replica, normally the signer's own.
pub fn check_next_quorum(current: &Epoch, next: &Membership, status: &ReplicaStatus) -> anyhow::Result<()> {
    if current.members == next.epoch.members {
        return Ok(());
    }
    let is_unchanged = |member: &&Member| {
        let old = current.get_member(member.replica);
        old.is_some_and(|old| {
            (old.incarnation, &old.peer_address) == (member.incarnation, &member.peer_address)
        })
    };
    let is_available = |member: &&Member| match member.replica == status.replica {
        true => status.role == Role::Voter && !status.is_draining,
        false => {
            status.peers.iter().any(|peer| peer.replica == member.replica && DrainReport::is_counted(peer))
        }
    };
    let (unchanged, changed): (Vec<_>, Vec<_>) = next.epoch.members.iter().partition(is_unchanged);
    let (available, unavailable): (Vec<_>, Vec<_>) = unchanged.into_iter().partition(is_available);
    let format_members =
        |members: &[&Member]| format_ids(&members.iter().map(|member| member.replica).collect::<Vec<_>>());
    ensure!(
        available.len() >= next.thresholds.quorum,
        "the new epoch needs a quorum of {}, but only replicas {} are available for it (new or changed: {}; not \
         voting, catching up or draining, as replica {} sees them: {}). The group would stop, and could not undo \
         the change. Start the missing members, or change fewer at once",
        next.thresholds.quorum,
        format_members(&available),
        format_members(&changed),
        status.replica,
        format_members(&unavailable),
    );
    Ok(())
}
