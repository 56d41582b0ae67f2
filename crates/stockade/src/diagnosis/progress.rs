//! Whether a group makes progress, how many votes it can lose, and what blocks it.
//!
//! Invariant: a negative conclusion needs `f + 1` members that measured it, like a positive one. A member that gave no
//! answer is evidence of nothing.

use serde::Serialize;
use stockade_node::Cause;
use stockade_replica::{PeerStatus, Role};
use stockade_types::{Membership, ReplicaId, Thresholds};

use super::{Views, select_agreed, select_attested};

use crate::output::{escape_text, format_ids};

/// A field is `None` if fewer than `f + 1` members answer or agree.
#[derive(Debug, Serialize)]
pub(super) struct Progress {
    pub height: Option<u64>,
    pub leader: Option<ReplicaId>,
    pub is_progressing: Option<bool>,
    pub voters: Vec<ReplicaId>,
    pub spare_vote_count: Option<i64>,
    /// Whether the members count less than a quorum of votes, although blocks became final. Either slow members take turns
    /// in completing the quorum, or the group has lost it since those blocks.
    #[serde(skip)]
    pub is_margin_refuted: bool,
    /// Empty if the group makes progress and has a quorum.
    pub blockers: Vec<String>,
}

fn is_voting(replica: ReplicaId, views: &Views, witness_count: usize) -> bool {
    let supporters = views.iter().filter(|&(&id, view)| match id == replica {
        true => view.status.role == Role::Voter,
        false => view.find_peer(replica).is_some_and(PeerStatus::is_voting),
    });
    // The others notice missing votes after seconds, but the member knows at once that it cannot sign.
    let problem = views.get(&replica).and_then(|view| view.problem.as_ref());
    supporters.count() >= witness_count && problem.is_none_or(|problem| problem.cause != Cause::SyncStalled)
}

/// Returns `true` if `witness_count` of `observations` are true, and else `false` if as many are false.
fn select_observed(observations: impl Iterator<Item = bool>, witness_count: usize) -> Option<bool> {
    let observations: Vec<_> = observations.collect();
    let count_witnesses = |value: bool| observations.iter().filter(|&&other| other == value).count();
    [true, false].into_iter().find(|&value| count_witnesses(value) >= witness_count)
}

/// Returns whether the height has risen at the members that are in both `before` and `after`.
pub(super) fn measure_progress(before: &Views, after: &Views, witness_count: usize) -> Option<bool> {
    let observations =
        after.iter().filter_map(|(id, view)| Some(view.status.height > before.get(id)?.status.height));
    select_observed(observations, witness_count)
}

impl Progress {
    pub fn from_views(membership: &Membership, before: &Views, after: &Views) -> Self {
        let Thresholds { quorum, one_honest: witness_count, .. } = membership.thresholds;
        let voters: Vec<_> =
            membership.members.iter().filter(|&replica| is_voting(replica, after, witness_count)).collect();
        // Each member's own margin relies only on the votes that it receives, so a correct one never overstates.
        let margins = || after.values().map(|view| view.status.count_spare_votes(quorum));
        let has_quorum = select_observed(margins().map(|margin| margin >= 0), witness_count);
        let margin = select_attested(margins(), witness_count).filter(|_| has_quorum.is_some());
        let margin = margin.map(|margin| margin.min(voters.len() as i64 - quorum as i64));
        let is_progressing = measure_progress(before, after, witness_count);
        let is_margin_refuted = is_progressing == Some(true) && margin.is_some_and(|margin| margin < 0);
        let mut progress = Self {
            height: select_attested(after.values().map(|view| view.status.height), witness_count),
            leader: select_agreed(after.values().map(|view| view.status.leader), witness_count),
            is_progressing,
            spare_vote_count: if is_margin_refuted { Some(0) } else { margin },
            is_margin_refuted,
            voters,
            blockers: Vec::new(),
        };
        progress.blockers.extend(progress.find_blocker(membership, after));
        // Empty blocks continue while disks are full, so the height does not show this.
        let low_on_space: Vec<_> =
            after.iter().filter(|entry| entry.1.is_space_low).map(|entry| *entry.0).collect();
        if low_on_space.len() >= witness_count {
            let members = format_ids(&low_on_space);
            progress.blockers.push(format!("members {members} are low on disk space and refuse messages"));
        }
        progress
    }

    fn find_blocker(&self, membership: &Membership, views: &Views) -> Option<String> {
        let Thresholds { member_count, quorum, one_honest: witness_count, .. } = membership.thresholds;
        let observers: Vec<_> =
            views.iter().filter(|(_, view)| view.status.role == Role::Observer).map(|(&id, _)| id).collect();
        let lacks_quorum = self.spare_vote_count.is_some_and(|count| count < 0);
        let is_stalled = self.is_progressing == Some(false);
        Some(if self.height.is_none() {
            format!("{} members answer, but a diagnosis needs {witness_count}", views.len())
        } else if observers.len() > member_count - quorum && is_stalled {
            format!(
                "members {} have no usable signing state or key, and the others are too few to let them rejoin; restore \
                 their original data directories, or run `stockade recovery plan`",
                format_ids(&observers)
            )
        } else if lacks_quorum && self.voters.len() < quorum {
            let absent: Vec<_> =
                membership.members.iter().filter(|member| !self.voters.contains(member)).collect();
            let (voter_count, absent) = (self.voters.len(), format_ids(&absent));
            format!("{voter_count} members vote, but a quorum is {quorum}; votes are missing from {absent}")
        } else if lacks_quorum && is_stalled {
            format!("no {quorum} members receive each other's votes; see the members' notes and links")
        } else if is_stalled {
            let suspicions =
                views.values().filter_map(|view| Some((view.status.leader, view.status.suspicion.as_ref()?)));
            match select_agreed(suspicions, witness_count) {
                Some((leader, reason)) => format!("members suspect leader {leader}: {}", escape_text(reason)),
                None => "a quorum is connected, but no block became final; see the members' notes and links"
                    .into(),
            }
        } else {
            return None;
        })
    }
}
