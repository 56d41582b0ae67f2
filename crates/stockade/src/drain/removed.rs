//! The drain of a replica that is no longer a member. It has no links, so the members' APIs supply the state.

use serde::Deserialize;
use serde_json::Value;
use stockade_client::Client;
use stockade_node::{DrainReport, HeldHistory};
use stockade_replica::ReplicaStatus;
use stockade_types::{PublicKey, ReplicaId};

use crate::{
    sole_ranges::{list_needed_results, list_sole_ranges},
    status::{MemberStatus, query_current_members},
};

/// If the group's newest epoch does not list `public_key`, fills in `report` from the members' APIs, and returns
/// [`list_dependent_archives`].
/// The replica may not know that epoch. It may have the only copy of the blocks before it, so only a member that is ready
/// in it counts.
pub async fn check_removed_replica(
    report: &mut DrainReport,
    history: &HeldHistory,
    public_key: PublicKey,
    client: &Client,
) -> Option<Vec<ReplicaId>> {
    let members = query_current_members(client).await;
    let newest = client.get_epochs().get_newest().clone();
    if newest.epoch.get_member(report.replica).is_some_and(|member| member.public_key == public_key) {
        return None;
    }
    let (ready, others): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| {
        member.status["is_ready"] == true && member.status["epoch"] == newest.epoch.number
    });
    // A link to a member that is still in an earlier epoch is no evidence of another copy.
    let copies: Vec<_> =
        ready.iter().filter_map(|member| HeldHistory::deserialize(&member.status).ok()).collect();
    let has_sole_blocks = history.retention_s.is_none() && !list_sole_ranges(history, &copies).is_empty();
    let has_sole_results =
        history.retention_s.is_none() && !list_needed_results(history, &copies, 1).is_empty();
    report.is_only_archive = has_sole_blocks || has_sole_results;
    // Its lanes have ended, so what it admitted is never ordered.
    report.unordered_bytes = 0;
    let get_claim = |member: &MemberStatus| {
        let status = ReplicaStatus::deserialize(&member.status).ok()?;
        Some((member.replica, (newest.members - status.list_voters().collect()).iter().collect()))
    };
    let claims: Vec<(_, Vec<_>)> = ready.iter().filter_map(get_claim).collect();
    let voters = claims.iter().map(|claim| claim.0).collect();
    report.missing_voters = claims.into_iter().collect();
    report.spare_vote_count = report.missing_voters.count_spare_votes(voters, newest.thresholds.quorum);
    report.uncounted_members = others.iter().map(|member| member.replica).collect();
    for status in ready.iter().map(|member| &member.status) {
        report.leader = ReplicaId::deserialize(&status["leader"]).unwrap_or(report.leader);
    }
    let ready: Vec<_> = ready.into_iter().map(|member| member.status).collect();
    let others: Vec<_> = others.into_iter().map(|member| (member.replica, member.status)).collect();
    Some(if has_sole_blocks { list_dependent_archives(report.height, &ready, &others) } else { Vec::new() })
}

/// Returns the archives among `others` whose next block is at most `own_height`, and is stored by no `ready` member.
fn list_dependent_archives(
    own_height: u64,
    ready: &[Value],
    others: &[(ReplicaId, Value)],
) -> Vec<ReplicaId> {
    let first_height = ready.iter().filter_map(|status| status["first_height"].as_u64()).min();
    let required_height = first_height.map_or(0, |height| height.saturating_sub(1)).min(own_height);
    let is_dependent = |status: &Value| {
        status["retention_s"].is_null()
            && status["height"].as_u64().is_some_and(|height| height < required_height)
    };
    others.iter().filter(|(_, status)| is_dependent(status)).map(|&(replica, _)| replica).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn archive_depends_on_a_removed_archive_until_it_has_the_pruned_blocks() {
        let ready = [json!({"first_height": 1_500}), json!({"first_height": 1_400})];
        for (own_height, status, expected_count) in [
            (2_000, json!({"height": 0}), 1),
            (2_000, json!({"height": 1_398}), 1),
            (2_000, json!({"height": 1_399}), 0),
            (1_000, json!({"height": 1_000}), 0),
            (2_000, json!({"height": 0, "retention_s": 60}), 0),
            (2_000, Value::Null, 0),
        ] {
            let others = [(ReplicaId::from_index(4), status)];
            assert_eq!(
                list_dependent_archives(own_height, &ready, &others).len(),
                expected_count,
                "{others:?}"
            );
        }
    }
}
