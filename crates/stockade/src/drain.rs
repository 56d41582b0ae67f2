//! `drain`: prepares a local replica for a stop, through its administrative socket.
//!
//! Invariant: of two replicas that drain at once, at most one counts the other. A member counts only if it reports,
//! while not draining, a height above the one at which this replica began to drain. Its own drain then begins at a
//! greater height than this replica's, which cannot hold in both directions, whatever the delays and clocks. Its vote
//! for such a height must have arrived too.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use nix::sys::{
    signal::{SigSet, Signal, raise},
    signalfd::{SfdFlags, SignalFd},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use stockade_client::Client;
use stockade_node::{AdminRequest, DrainReport, NodeConfig, call_admin_socket, read_key_file};
use stockade_types::{GroupFile, PublicKey, ReplicaId};

use crate::{
    client::{TlsOptions, block_on, parse_seconds},
    diagnosis::format_ids,
    group_update::read_stored_epochs,
    output::{OutputFormat, format_error, print_progress},
    status::query_current_members,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const API_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Hand over leadership, stop admitting messages, and report whether stopping this replica is safe
///
/// The replica keeps voting until it is stopped. The command waits until the replica has drained and the other
/// members form a quorum without it, and exits with status 1 if that does not happen within --timeout-s. A
/// command that fails ends the drain that it began. Otherwise the replica drains until it restarts or until `drain --undo`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade drain --config /var/lib/stockade/payments/config.toml \
                        && systemctl restart stockade@payments")]
pub struct DrainArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Let a draining replica admit messages and lead again
    #[arg(long)]
    undo: bool,
    /// Votes beyond the quorum that must remain without this replica
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "undo")]
    min_spare_votes: u8,
    /// How long to wait
    #[arg(long, value_name = "S", default_value = "30", value_parser = parse_seconds)]
    timeout_s: Duration,
    #[command(flatten)]
    format: OutputFormat,
    // A removed replica has no links, so the command asks the members' APIs.
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Serialize)]
struct DrainResult {
    #[serde(flatten)]
    report: DrainReport,
    is_safe_to_stop: bool,
}

fn has_counted_archive(report: &DrainReport) -> bool {
    report.archive_members.iter().any(|&member| report.get_counted_members().contains(member))
}

/// If the group's newest epoch does not list `public_key`, fills in `report` from the members' APIs, and returns
/// [`list_dependent_archives`].
/// The replica may not know that epoch. It may have the only copy of the blocks before it, so only a member that is ready
/// in it counts.
async fn check_removed_replica(
    report: &mut DrainReport,
    config: &NodeConfig,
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
    report.is_only_archive |= config.snapshots.retention_s.is_none();
    // Its lanes have ended, so what it admitted is never ordered.
    report.unordered_bytes = 0;
    report.spare_vote_count = ready.len() as i64 - newest.thresholds.quorum as i64;
    report.uncounted_members = others.iter().map(|member| member.replica).collect();
    for status in ready.iter().map(|member| &member.status) {
        report.leader = ReplicaId::deserialize(&status["leader"]).unwrap_or(report.leader);
        report.is_only_archive &= !(status["retention_s"].is_null()
            && status["first_height"] == 1
            && status["damaged_block_count"] == 0);
    }
    let ready: Vec<_> = ready.into_iter().map(|member| member.status).collect();
    let others: Vec<_> = others.into_iter().map(|member| (member.replica, member.status)).collect();
    Some(if report.is_only_archive {
        list_dependent_archives(report.height, &ready, &others)
    } else {
        Vec::new()
    })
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

/// Returns why stopping is not safe; it is safe if the list is empty. `dependent_archives` is `None` for a member.
fn list_obstacles(
    report: &DrainReport,
    min_spare_votes: u8,
    dependent_archives: Option<&[ReplicaId]>,
) -> Vec<String> {
    let DrainReport { replica, leader, unordered_bytes, spare_vote_count, .. } = *report;
    let partly_linked = report.missing_voters.select_partly_linked(report.get_counted_members());
    let unusable_members = partly_linked | report.uncounted_members.iter().copied().collect();
    let obstacles = [
        (!report.is_draining).then(|| "it is not draining".into()),
        // The successor of a replaced host has the same id, and may lead.
        (leader == replica && dependent_archives.is_none()).then(|| "it still leads".into()),
        dependent_archives.filter(|archives| !archives.is_empty()).map(|archives| {
            format!(
                "it is the only complete archive, and other archives still need blocks that the ready members have \
                 pruned (replicas {})",
                format_ids(archives)
            )
        }),
        (unordered_bytes > 0).then(|| format!("{unordered_bytes} admitted bytes are not ordered")),
        (spare_vote_count < min_spare_votes.into()).then(|| {
            format!(
                "spare votes without it would be {spare_vote_count}, below --min-spare-votes {min_spare_votes} (members \
                 that are not voting, catching up, draining or hostile, or that lack links or their service: {})",
                format_ids(&unusable_members.iter().collect::<Vec<_>>())
            )
        }),
    ];
    obstacles.into_iter().flatten().collect()
}

/// Returns SIGINT, SIGTERM and SIGHUP, except those that the process ignores, as under `nohup`.
fn read_termination_signals() -> SigSet {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let parse_mask = |line: &str| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok();
    let ignored_mask = status.lines().find_map(parse_mask).unwrap_or(0);
    let signals = [Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP].into_iter();
    signals.filter(|&signal| ignored_mask & (1 << (signal as u32 - 1)) == 0).collect()
}

/// Defers a termination signal until the drain is undone. The signal then terminates the process, since a shell
/// continues its script after a command that exits with a status.
pub fn run_drain(arguments: DrainArguments) -> anyhow::Result<()> {
    let signals = read_termination_signals();
    signals.thread_block()?;
    let pending_signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK)?;
    let mut received_signal = None;
    let result = drain_replica(arguments, || {
        received_signal = pending_signals.read_signal().ok().flatten();
        received_signal.is_some()
    });
    if let Some(signal) = received_signal {
        if let Err(error) = &result {
            print_progress(format_error(error));
        }
        raise(Signal::try_from(signal.ssi_signo as i32)?)?;
    }
    signals.thread_unblock()?;
    result
}

fn drain_replica(arguments: DrainArguments, mut is_interrupted: impl FnMut() -> bool) -> anyhow::Result<()> {
    let DrainArguments { undo, min_spare_votes, format, .. } = arguments;
    let config = NodeConfig::read_from(&arguments.config)?;
    let path = config.admin_socket.clone();
    let call_replica = |request| {
        call_admin_socket(&path, request).with_context(|| {
            format!("cannot call admin_socket {}; is the replica running as this user?", path.display())
        })
    };
    let deadline = Instant::now() + arguments.timeout_s;
    let is_own_drain = !undo && !call_replica(AdminRequest::GetDrainReport)?.is_draining;
    // A paused replica executes the request when it resumes, although the call times out.
    let undo_own_drain = |error: anyhow::Error| {
        if is_own_drain && call_replica(AdminRequest::UndoDrain).is_err() {
            return error
                .context("the replica may still be draining; `stockade drain --undo` ends the drain");
        }
        error
    };
    call_replica(if undo { AdminRequest::UndoDrain } else { AdminRequest::Drain }).map_err(undo_own_drain)?;
    let (mut drain_height, mut is_yielding) = (None, false);
    let mut is_unlinked = false;
    let (mut report, obstacles, is_unlinked_nonmember) = loop {
        std::thread::sleep(if is_unlinked { API_POLL_INTERVAL } else { POLL_INTERVAL });
        let mut report = call_replica(AdminRequest::GetDrainReport).map_err(undo_own_drain)?;
        is_unlinked = !undo && report.counted_heights.is_empty() && report.draining_members.is_empty();
        // Of simultaneous drains that leave too few votes, the one with the lowest id goes first.
        let must_yield = is_own_drain
            && (is_yielding || report.spare_vote_count < min_spare_votes.into())
            && report.draining_members.iter().any(|&member| member < report.replica);
        // A new drain begins only after the previous one was seen to end, or it could take that one's height.
        if must_yield != is_yielding && must_yield == report.is_draining {
            is_yielding = must_yield;
            call_replica(if must_yield { AdminRequest::UndoDrain } else { AdminRequest::Drain })
                .map_err(undo_own_drain)?;
        }
        report.is_draining &= !is_yielding;
        drain_height = report.is_draining.then(|| drain_height.unwrap_or(report.height));
        let has_archive_candidate = has_counted_archive(&report);
        if let Some(drain_height) = drain_height {
            report.discount_stale_members(drain_height);
            report.is_only_archive |= !report.archive_members.is_empty() && !has_counted_archive(&report);
        }
        // The other archive's status may arrive after those of a quorum.
        let is_archive_status_pending = has_archive_candidate && report.is_only_archive;
        let mut dependent_archives = None;
        if is_unlinked {
            block_on(async {
                let epochs = GroupFile::read_from(&config.group_file)?.epochs;
                // The members supply the epochs that an unreadable data directory does not.
                let epochs = read_stored_epochs(&epochs, &config).unwrap_or(epochs);
                let client_config = arguments.tls.to_client_config()?;
                let public_key = read_key_file(&config.key_file)?.get_public_key();
                dependent_archives = check_removed_replica(
                    &mut report,
                    &config,
                    public_key,
                    &Client::new(epochs, client_config),
                )
                .await;
                Ok(())
            })
            .map_err(undo_own_drain)?;
        }
        let obstacles = list_obstacles(&report, min_spare_votes, dependent_archives.as_deref());
        if (if undo { !report.is_draining } else { obstacles.is_empty() && !is_archive_status_pending })
            || Instant::now() >= deadline
            || is_interrupted()
        {
            break (report, obstacles, dependent_archives.is_some());
        }
    };
    let mut advice = "It keeps voting; `stockade drain --undo` ends the drain";
    if is_own_drain && !obstacles.is_empty() {
        call_replica(AdminRequest::UndoDrain)?;
        (report.is_draining, advice) = (false, "The drain was undone");
    }
    let DrainReport { replica, leader, spare_vote_count, is_draining, .. } = report;
    let archive_warning = if report.is_only_archive {
        "\nDo not discard its disk without a backup of it: no linked member stores its oldest blocks without damage, \
         apart from any that are draining or unavailable"
    } else {
        ""
    };
    let result = DrainResult { report, is_safe_to_stop: obstacles.is_empty() };
    let outcome = match (undo, is_draining) {
        (true, false) => Ok(format!("replica {replica} is no longer draining")),
        (true, true) => Err(format!("replica {replica} is still draining")),
        (false, _) if obstacles.is_empty() => Ok(format!(
            "replica {replica} is drained and safe to stop: replica {leader} leads; spare votes without it: {spare_vote_count}{archive_warning}"
        )),
        (false, _) if is_unlinked_nonmember => Err(format!(
            "replica {replica} is not a member, and is not safe to stop according to the members' APIs: {}. `stockade status` \
             names the causes; pass any --tls-* options that it needs to this command too. {advice}",
            obstacles.join("; ")
        )),
        (false, _) => {
            Err(format!("replica {replica} is not safe to stop: {}. {advice}", obstacles.join("; ")))
        }
    };
    match outcome {
        Ok(text) => format.print_result(&result, text),
        Err(message) if format.json => format.print_result(&result, "").and_then(|()| bail!(message)),
        Err(message) => bail!(message),
    }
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
