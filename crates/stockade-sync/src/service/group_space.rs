//! Derives the group's state of disk space from the members' claims, which a hostile member can vary by receiver.
//!
//! Invariant: if one correct member is in a state, every correct member reaches the state before it within a one-way
//! delay. So a correct leader limits the lanes wherever a voter enforces that, and every voter expects the limit
//! wherever a correct leader applies it. If `f + 1` correct members are low, all reach the last state.
//! Rationale: each claim is derived only from claims of the round before, so no state sustains itself.

use stockade_types::{Membership, ReplicaId, Thresholds};

use crate::{PeerInventory, inventory::SpaceReport};

/// Each state includes the effects of the ones before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupSpace {
    #[default]
    Sufficient,
    /// A correct member's space is low. The replica replies busy, and expects the leader to limit every lane.
    Low,
    /// As the leader, it limits every lane.
    Limited,
    /// It suspects a leader that exceeds the limit.
    Enforced,
}

/// Returns the replica's next report and its state. It counts `own_claim` too if it is a member, so that all members get
/// the same result.
pub(crate) fn evaluate_group_space(
    peers: &PeerInventory,
    own_claim: (ReplicaId, (bool, SpaceReport)),
    membership: &Membership,
) -> (SpaceReport, GroupSpace) {
    let peer_claims = peers
        .iter_inventories()
        .map(|(peer, inventory)| (peer, (inventory.is_space_low, inventory.space_report)));
    let claims: Vec<_> = (peer_claims.chain([own_claim]))
        .filter_map(|(member, claim)| membership.members.contains(member).then_some(claim))
        .collect();
    evaluate_claims(&claims, membership.thresholds)
}

/// `claims` has each member's `is_space_low` and report.
fn evaluate_claims(claims: &[(bool, SpaceReport)], thresholds: Thresholds) -> (SpaceReport, GroupSpace) {
    let count_reports =
        |predicate: fn(&SpaceReport) -> bool| claims.iter().filter(|(_, report)| predicate(report)).count();
    let report = SpaceReport {
        is_group_low: claims.iter().filter(|(is_space_low, _)| *is_space_low).count()
            >= thresholds.one_honest,
        is_confirmed: count_reports(|report| report.is_group_low) >= thresholds.quorum,
    };
    let confirmed_count = count_reports(|report| report.is_confirmed);
    let state = if confirmed_count >= thresholds.quorum {
        GroupSpace::Enforced
    } else if confirmed_count >= thresholds.one_honest {
        GroupSpace::Limited
    } else if report.is_group_low
        || count_reports(|report| report.is_group_low || report.is_confirmed) >= thresholds.one_honest
    {
        GroupSpace::Low
    } else {
        GroupSpace::Sufficient
    };
    (report, state)
}
