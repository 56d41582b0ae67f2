//! Whether the group keeps a quorum through a change.
//!
//! Invariant: a member is counted only if it votes now, holds the retained history, is not draining, and keeps its
//! incarnation and peer address. A group without a quorum cannot adopt the change that would undo the mistake.

use std::time::Instant;

use anyhow::{Context, ensure};
use stockade_client::Client;
use stockade_node::DrainReport;
use stockade_replica::{ReplicaStatus, Role};
use stockade_types::{Epoch, Member, MemberSet, Membership, ReplicaId};

use super::{POLL_INTERVAL, PROPAGATION_TIMEOUT};
use crate::output::format_ids;

/// The status document of one replica, normally the signer's own.
#[derive(serde::Deserialize)]
struct Observation {
    #[serde(flatten)]
    status: ReplicaStatus,
    is_caught_up: bool,
}

/// Repeats [`check_next_quorum`] with the status of `replica`, for up to [`PROPAGATION_TIMEOUT`].
pub async fn wait_for_next_quorum(
    client: &Client,
    replica: ReplicaId,
    current: &Epoch,
    next: &Membership,
    learners: MemberSet,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + PROPAGATION_TIMEOUT;
    let mut first_height = None;
    loop {
        let observation: Observation = serde_json::from_value(client.get_status(replica).await?)
            .with_context(|| format!("replica {} sent a malformed status", replica))?;
        let min_height = *first_height.get_or_insert(observation.status.height);
        match check_next_quorum(current, next, learners, &observation, min_height) {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// A peer must have voted for and reached `min_height`, the observer's height when the check began. `learners` count, since the
/// adoption waits for them.
fn check_next_quorum(
    current: &Epoch,
    next: &Membership,
    learners: MemberSet,
    observation: &Observation,
    min_height: u64,
) -> anyhow::Result<()> {
    let Observation { status, is_caught_up } = observation;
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
        true => status.role == Role::Voter && !status.is_draining && *is_caught_up,
        false => status.peers.iter().any(|peer| {
            peer.replica == member.replica
                && DrainReport::get_evidence_height(status, peer) >= min_height
                && DrainReport::is_counted(peer)
        }),
    };
    let (unchanged, changed): (Vec<_>, Vec<_>) = next.epoch.members.iter().partition(is_unchanged);
    let (available, unavailable): (Vec<_>, Vec<_>) = unchanged.into_iter().partition(is_available);
    let format_members =
        |members: &[&Member]| format_ids(&members.iter().map(|member| member.replica).collect::<Vec<_>>());
    let (graph, voters) =
        (status.build_vote_graph(), available.iter().map(|member| member.replica).collect::<MemberSet>());
    ensure!(
        graph.count_spare_votes(voters | learners, next.thresholds.quorum) >= 0,
        "the new epoch needs a quorum of {}, but only replicas {} are available for it (new or changed: {}; not \
         voting, catching up or draining, as replica {} sees them: {}; not receiving the votes of all available ones: {}). The group would stop, and could not undo \
         the change. Start the missing members, change fewer at once, or let new members catch up first with --add-learner",
        next.thresholds.quorum,
        format_members(&available),
        format_members(&changed),
        status.replica,
        format_members(&unavailable),
        format_ids(&graph.select_partly_linked(voters).iter().collect::<Vec<_>>()),
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use stockade_types::testing::TestGroup;

    use super::*;
    use crate::diagnosis::tests::create_status;

    #[test]
    fn counts_only_voters_with_the_history_that_are_not_draining() {
        let current = TestGroup::new(7).membership.epoch.clone();
        let mut next = current.clone();
        next.members[5..].iter_mut().for_each(|member| member.incarnation = 1);
        let next = Membership::new(current.compute_digest(), next).unwrap();
        let is_accepted = |pointer: &str, value: Value| {
            let mut status = create_status(0, 10);
            *status.pointer_mut(pointer).unwrap() = value;
            check_next_quorum(&current, &next, MemberSet::EMPTY, &serde_json::from_value(status).unwrap(), 10)
                .is_ok()
        };
        assert!(is_accepted("/peers/6/is_connected", json!(false)));
        for (pointer, value) in [
            ("/peers/4/is_connected", json!(false)),
            ("/peers/4/height", json!(9)),
            ("/peers/4/vote_lag_blocks", json!(1)),
            ("/peers/4/is_draining", json!(true)),
            ("/peers/4/has_retained_history", json!(false)),
            ("/is_draining", json!(true)),
            ("/is_caught_up", json!(false)),
        ] {
            assert!(!is_accepted(pointer, value), "{pointer}");
        }
    }
}
