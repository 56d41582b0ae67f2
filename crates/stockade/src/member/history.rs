//! Whether the group keeps its history through a change.

use anyhow::ensure;
use stockade_client::Client;
use stockade_node::HeldHistory;
use stockade_types::{Change, MemberSet, ReplicaId};
use tokio::task::JoinSet;

use crate::{
    output::format_replicas,
    sole_ranges::{
        Copies, CopyCheck, create_complete_archive, fetch_copies, fetch_history, get_min_result_copies,
        list_needed_results, list_sole_ranges,
    },
};

/// Fails if `changes` remove or replace a member that has the only copy of a block, and returns warnings otherwise.
///
/// With `has_learner` it only warns: the learner fetches those blocks, but it starts only after the approvals. A departing
/// member that does not answer counts as a complete archive. `allow_unreachable` turns the failures that rest on a missing
/// answer into warnings.
pub async fn check_history(
    client: &Client,
    members: MemberSet,
    changes: &[Change],
    has_learner: bool,
    allow_unreachable: bool,
) -> anyhow::Result<Vec<String>> {
    let get_departing = |change: &Change| match change {
        Change::Remove { replica } | Change::Replace { replica, .. } => Some(*replica),
        _ => None,
    };
    let departing = changes.iter().filter_map(get_departing).collect::<MemberSet>() & members;
    let start_fetch = |replica| {
        let fetch = fetch_history(client.clone(), replica);
        async move { (replica, fetch.await) }
    };
    let mut answers = departing.iter().map(start_fetch).collect::<JoinSet<_>>().join_all().await;
    answers.sort_by_key(|&(replica, _)| replica);
    let assume_history =
        |answer: &Option<HeldHistory>| answer.clone().unwrap_or_else(create_complete_archive);
    let histories: Vec<_> = answers.iter().map(|(_, answer)| assume_history(answer)).collect();
    let Copies { histories: copies, failures, .. } = fetch_copies(
        client,
        members - departing,
        &histories,
        &mut CopyCheck { has_learner, ..CopyCheck::default() },
    )
    .await;

    let (mut warnings, mut unreachable) = (Vec::new(), Vec::new());
    for ((replica, answer), history) in answers.iter().zip(&histories) {
        let indexes = list_needed_results(history, copies.values(), get_min_result_copies(client));
        if !indexes.is_empty() {
            warnings.push(format!(
                "replica {replica} states that it has the results at the indexes {indexes}, which fewer than f + 1 remaining \
                 members list and keep for as long. Wait until they have fetched them, or back it up, and restore that on a member \
                 that lacks them"
            ));
        }
        let ranges = list_sole_ranges(history, copies.values());
        let role = if history.retention_s.is_none() { "archive" } else { "holder" };
        if ranges.is_empty() {
            continue;
        } else if answer.is_none() {
            unreachable.push(*replica);
        } else if copies.is_empty() {
            let warning = format!(
                "replica {replica} may be the only {role} of the blocks {ranges}, since no remaining member's API answers"
            );
            ensure!(
                has_learner || allow_unreachable,
                "{warning}. If another copy remains or it is backed up, pass --allow-unreachable"
            );
            warnings.push(warning);
        } else {
            let warning = format!(
                "replica {replica} states that it is the only {role} of the blocks {ranges}, apart from any that are draining \
                 or have them damaged, and no member can fetch them from it after the change. Wait until another archive has \
                 them, let a replica without snapshots.retention_s fetch them first with --add-learner, or back up replica {replica}{failures}"
            );
            ensure!(has_learner, warning);
            warnings.push(warning);
        }
    }
    if !unreachable.is_empty() {
        warnings.push(check_unreachable_members(&unreachable, &failures, has_learner, allow_unreachable)?);
    }
    Ok(warnings)
}

/// Returns the warning about departing `replicas` that do not answer, in a group without another complete archive.
/// `failures` is [`Copies::failures`].
fn check_unreachable_members(
    replicas: &[ReplicaId],
    failures: &str,
    has_learner: bool,
    allow_unreachable: bool,
) -> anyhow::Result<String> {
    let ids = format_replicas(replicas);
    if has_learner {
        return Ok(format!(
            "replicas {ids} do not answer. A learner without snapshots.retention_s waits for them while it lacks a block. If \
             their disks are lost, pass --set 'snapshots.lost_members=[{ids}]' to `replica init`{failures}"
        ));
    }
    let verb = if failures.is_empty() { "states" } else { "has shown" };
    let warning = format!(
        "replicas {ids} do not answer, and no remaining member {verb} that it is a ready and intact archive from height 1. If \
         one of them has no snapshots.retention_s, it may have the only copy of the old blocks: start it and let an archive \
         fetch them first with --add-learner{failures}"
    );
    ensure!(
        allow_unreachable,
        "{warning}. If each has snapshots.retention_s, is backed up or has lost its disk, pass --allow-unreachable"
    );
    Ok(warning)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_about_an_unreachable_member_names_the_failed_sample() {
        let failures = ". Replica 3 states a copy, but has not supplied block 1: busy";
        let error = check_unreachable_members(&[ReplicaId::from_index(2)], failures, false, false)
            .unwrap_err()
            .to_string();
        assert!(error.contains(failures) && !error.contains("no remaining member states"), "{error}");
    }
}
