//! Whether the group keeps a quorum and its history through a change.
//!
//! Invariant: a member is counted only if it votes now, holds the retained history, is not draining, and keeps its
//! incarnation and peer address. A group without a quorum cannot adopt the change that would undo the mistake.

use std::{cmp::Reverse, time::Instant};

use anyhow::{Context, ensure};
use stockade_client::Client;
use stockade_node::DrainReport;
use stockade_replica::{ReplicaStatus, Role};
use stockade_types::{Change, Epoch, Member, MemberSet, Membership, ReplicaId};
use tokio::task::JoinSet;

use super::{POLL_INTERVAL, PROPAGATION_TIMEOUT, format_replicas};
use crate::diagnosis::format_ids;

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

/// The blocks that a member states that it will never prune.
struct KeptBlocks {
    replica: ReplicaId,
    /// `u64::MAX` if the member has `retention_s`.
    first_height: u64,
    height: u64,
    is_ready: bool,
    is_intact: bool,
    is_draining: bool,
}

impl KeptBlocks {
    fn from_status(replica: ReplicaId, status: &serde_json::Value) -> Option<Self> {
        let first_height = status["first_height"].as_u64()?.max(1);
        Some(Self {
            replica,
            first_height: if status["retention_s"].is_null() { first_height } else { u64::MAX },
            height: status["height"].as_u64()?,
            is_ready: status["is_ready"] == true,
            is_intact: status["damaged_block_count"] == 0,
            is_draining: status["is_draining"] == true,
        })
    }

    /// A ready member is at the group's height, whatever `other.height` claims.
    fn includes_blocks(&self, other: &Self) -> bool {
        self.is_intact
            && !self.is_draining
            && self.first_height <= other.first_height
            && (self.is_ready || self.height >= other.height)
    }
}

/// Returns whether one of `fetches` yields a ready and intact archive from height 1.
async fn has_complete_archive(mut fetches: JoinSet<Option<KeptBlocks>>) -> anyhow::Result<bool> {
    while let Some(answer) = fetches.join_next().await {
        if answer?.is_some_and(|kept| kept.first_height == 1 && kept.is_intact && kept.is_ready) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if `changes` remove or replace an archive whose oldest block no other member that answers keeps permanently.
/// A remaining member that is catching up, is draining or has a damaged block does not count.
/// With `has_learner`, it returns a warning instead, unless the only copy is damaged: a learner can be an archive, but it starts only after the approvals.
/// A departing member that does not answer counts as an archive from height 1, unless `allow_unreachable` is set.
pub async fn check_archives(
    client: &Client,
    members: MemberSet,
    changes: &[Change],
    has_learner: bool,
    allow_unreachable: bool,
) -> anyhow::Result<Option<String>> {
    let departing: MemberSet = (changes.iter())
        .filter_map(|change| match change {
            Change::Remove { replica } | Change::Replace { replica, .. } => Some(*replica),
            _ => None,
        })
        .collect();
    let start_fetch = |replica| {
        let client = client.clone();
        async move { KeptBlocks::from_status(replica, &client.get_status(replica).await.ok()?) }
    };
    let answers = (departing & members).iter().map(start_fetch).collect::<JoinSet<_>>().join_all().await;
    let silent = (departing & members) - answers.iter().flatten().map(|kept| kept.replica).collect();
    let longest = answers
        .into_iter()
        .flatten()
        .min_by_key(|kept| (kept.first_height, Reverse(kept.height), kept.replica));
    let fetch_remaining = || (members - departing).iter().map(start_fetch).collect::<JoinSet<_>>();
    let ids = format_replicas(&silent.iter().collect::<Vec<_>>());
    let unreachable_warning = if silent.is_empty() {
        None
    } else if has_learner {
        Some(format!(
            "replicas {ids} do not answer. A learner without snapshots.retention_s waits for them unless another member has \
             block 1. If their disks are lost, pass --set 'snapshots.lost_members=[{ids}]' to `replica init`"
        ))
    } else if has_complete_archive(fetch_remaining()).await? {
        None
    } else {
        let warning = format!(
            "replicas {ids} do not answer, and no remaining member states that it is a ready and intact archive from height 1. \
             If one of them has no snapshots.retention_s, it may have the only copy of the old blocks: start it and let an \
             archive sync first with --add-learner"
        );
        ensure!(
            allow_unreachable,
            "{warning}. If each has snapshots.retention_s, is backed up or has lost its disk, pass --allow-unreachable"
        );
        Some(warning)
    };
    let Some(departing_blocks) = longest.filter(|kept| kept.first_height < u64::MAX) else {
        return Ok(unreachable_warning);
    };
    let KeptBlocks { replica: archive, first_height, is_intact, .. } = departing_blocks;
    let mut fetches = fetch_remaining();
    let (mut has_answer, mut has_damaged_copy) = (false, false);
    while let Some(answer) = fetches.join_next().await {
        match answer? {
            Some(kept) if kept.includes_blocks(&departing_blocks) => return Ok(unreachable_warning),
            Some(kept) => {
                has_answer = true;
                has_damaged_copy |= KeptBlocks { is_intact: true, ..kept }.includes_blocks(&departing_blocks);
            }
            None => {}
        }
    }
    if !has_answer {
        let warning = format!(
            "replica {archive} may be the only archive of the blocks from height {first_height}, since no remaining member's API answers"
        );
        ensure!(
            has_learner || allow_unreachable,
            "{warning}. If another archive remains or it is backed up, pass --allow-unreachable"
        );
        return Ok(Some(
            unreachable_warning.into_iter().chain([warning]).collect::<Vec<_>>().join(". Also, "),
        ));
    }
    ensure!(
        is_intact || has_damaged_copy,
        "replica {archive} states that it is the only archive of the blocks from height {first_height} and that it has damaged \
         blocks, and a learner cannot fetch the blocks below a damaged one. Wait until its damaged_block_count is 0, or back up \
         replica {archive} and restore that backup on another archive"
    );
    let warning = format!(
        "replica {archive} states that it is the only archive of the blocks from height {first_height}, apart from any that are \
         catching up, are draining or have damaged blocks, and no member can fetch them from it after the change. Wait until another \
         archive is ready, let a replica without snapshots.retention_s sync first with --add-learner, or back up replica {archive}"
    );
    ensure!(has_learner, warning);
    Ok(Some(warning))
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
         the change. Start the missing members, change fewer at once, or let new members sync first with --add-learner",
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
    fn archive_that_is_catching_up_replaces_no_complete_archive() {
        let create_archive = |height: u64, is_ready: bool| {
            let status =
                json!({"first_height": 1, "height": height, "is_ready": is_ready, "damaged_block_count": 0});
            KeptBlocks::from_status(ReplicaId::from_index(0), &status).unwrap()
        };
        let departing = create_archive(2_000, true);
        for (height, is_ready, expected) in
            [(0, false, false), (399, false, false), (1_999, true, true), (2_000, false, true)]
        {
            assert_eq!(
                create_archive(height, is_ready).includes_blocks(&departing),
                expected,
                "height={height}"
            );
        }
    }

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
