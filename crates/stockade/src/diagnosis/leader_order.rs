//! `group suggest-leaders`: ranks the members by the latency that the group would have under each.
//!
//! A link counts with the larger of the round trips that its two ends report, so a member cannot appear nearer to an
//! honest one than it is. It can appear farther, and so move the best leader toward itself. The report therefore names
//! the entry replica that determines each estimate, and only operators apply the result.
//! Time: O(n³ log n).

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use stockade_consensus::Cause;
use stockade_types::{Membership, ReplicaId};

use super::{REQUEST_TIMEOUT, View, Views, collect_views};
use crate::{
    client::ClientOptions,
    options::parse_replica_id,
    output::{OutputFormat, format_replicas, format_table},
};

/// Estimates that round to the same multiple of this keep their current order, so that jitter suggests no change.
const RESOLUTION_MS: f64 = 5.0;

/// Suggest a leader order from the round trips that the members measure
///
/// Estimates the time from an entry replica to its receipt under each leader, and prints the command that applies the
/// order. It changes nothing itself.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group suggest-leaders --group group.toml")]
pub struct SuggestLeadersArguments {
    /// Treat these members as silent, and put them last
    #[arg(long, value_name = "ID,ID,...", value_delimiter = ',', value_parser = parse_replica_id)]
    exclude: Vec<ReplicaId>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

/// Network delay alone. It is infinite, and `null` in JSON, if the leader does not reach a quorum.
#[derive(Debug, Serialize)]
pub(super) struct LeaderEstimate {
    pub replica: ReplicaId,
    /// At the slowest entry replica, which sets the group's p99. The order is by this value first.
    pub worst_ms: f64,
    pub worst_entry: ReplicaId,
    pub median_ms: f64,
}

/// Returns the `rank`-th smallest value, counting from 1.
fn select_by_rank(values: impl Iterator<Item = f64>, rank: usize) -> f64 {
    *values.collect::<Vec<_>>().select_nth_unstable_by(rank - 1, f64::total_cmp).1
}

fn get_one_way_delay_ms(views: &Views, excluded: &[ReplicaId], first: ReplicaId, second: ReplicaId) -> f64 {
    if excluded.contains(&first) || excluded.contains(&second) {
        return f64::INFINITY;
    }
    let get_report = |observer, peer| {
        let peer = views.get(&observer)?.find_peer(peer).filter(|peer| peer.is_voting());
        Some(peer.map_or(f64::INFINITY, |peer| peer.round_trip_ms.max(0.0)))
    };
    let reports = [get_report(first, second), get_report(second, first)];
    if first == second {
        0.0
    } else {
        reports.into_iter().flatten().reduce(f64::max).unwrap_or(f64::INFINITY) / 2.0
    }
}

/// Returns the members, best leader first.
pub(super) fn rank_leaders(
    membership: &Membership,
    views: &Views,
    excluded: &[ReplicaId],
) -> Vec<LeaderEstimate> {
    let (members, quorum): (Vec<_>, _) = (membership.members.iter().collect(), membership.thresholds.quorum);
    let get_delays = |&from: &ReplicaId| {
        members.iter().map(|&to| get_one_way_delay_ms(views, excluded, from, to)).collect()
    };
    let delays: Vec<Vec<f64>> = members.iter().map(get_delays).collect();
    // Each member sends to all at its start time; returns when each has heard from a quorum.
    let get_quorum_times = |start_times: &[f64]| -> Vec<f64> {
        let get_time = |row: &Vec<f64>| {
            select_by_rank(start_times.iter().zip(row).map(|(start, delay)| start + delay), quorum)
        };
        delays.iter().map(get_time).collect()
    };
    // A member without links to a quorum saves nothing under any leader.
    let is_entry = |index: &usize| select_by_rank(delays[*index].iter().copied(), quorum).is_finite();
    let entries: Vec<_> = (0..members.len()).filter(is_entry).collect();
    let estimate_leader = |(&replica, leader_delays): (&ReplicaId, &Vec<f64>)| {
        let commit_times = get_quorum_times(&get_quorum_times(leader_delays));
        let mut totals: Vec<_> = entries
            .iter()
            .map(|&entry| (leader_delays[entry] + commit_times[entry], members[entry]))
            .collect();
        totals.sort_by(|first, second| first.0.total_cmp(&second.0));
        let ((worst_ms, worst_entry), (median_ms, _)) = (*totals.last()?, totals[totals.len() / 2]);
        Some(LeaderEstimate { replica, worst_ms, worst_entry, median_ms })
    };
    let mut estimates: Vec<_> = members.iter().zip(&delays).filter_map(estimate_leader).collect();
    let current_ranks: BTreeMap<_, _> = membership.epoch.leader_order.iter().zip(0..).collect();
    estimates.sort_by_key(|estimate| {
        let rounded =
            [estimate.worst_ms, estimate.median_ms].map(|value| (value / RESOLUTION_MS).round() as u64);
        (rounded, current_ranks.get(&estimate.replica).copied().unwrap_or(usize::MAX))
    });
    estimates
}

/// Returns advice if another leader would lower an estimate by over a tenth, and by more than jitter explains.
pub(super) fn find_leader_advice(
    membership: &Membership,
    views: &Views,
    leader: ReplicaId,
) -> Option<String> {
    let estimates = rank_leaders(membership, views, &[]);
    let (best, current) = (estimates.first()?, estimates.iter().find(|estimate| estimate.replica == leader)?);
    let is_gain = |from_ms: f64, to_ms| {
        from_ms.is_finite() && from_ms - to_ms > (from_ms / 10.0).max(2.0 * RESOLUTION_MS)
    };
    (is_gain(current.worst_ms, best.worst_ms) || is_gain(current.median_ms, best.median_ms)).then(|| {
        format!(
            "leader {} would change the network delay from {:.0} to {:.0} ms at the median entry, and from {:.0} to {:.0} ms \
             at the slowest; `stockade group suggest-leaders` prints the order",
            best.replica, current.median_ms, best.median_ms, current.worst_ms, best.worst_ms
        )
    })
}

/// Returns advice if the last leader was replaced for late batches, and a third of the members or fewer are distant. A
/// correct leader misses its deadline there if it is distant itself, or if nearby members lie and the quorum needs a distant one.
pub(super) fn find_round_trip_advice(membership: &Membership, views: &Views) -> Option<String> {
    let is_late = |view: &&View| {
        matches!(view.status.view_change_code, Some(Cause::LateMembers | Cause::UnproposedBatch))
    };
    (views.values().filter(is_late).count() >= membership.thresholds.one_honest).then_some(())?;
    let list_round_trips_ms = |from: ReplicaId| {
        membership.members.iter().map(move |to| (2.0 * get_one_way_delay_ms(views, &[], from, to), from, to))
    };
    let links = membership.members.iter().flat_map(list_round_trips_ms).filter(|link| link.0.is_finite());
    let (longest_ms, first, second) = links.max_by(|first, second| first.0.total_cmp(&second.0))?;
    let quorum = membership.thresholds.quorum;
    let get_quorum_ms = |member| select_by_rank(list_round_trips_ms(member).map(|link| link.0), quorum);
    let quorum_ms = select_by_rank(membership.members.iter().map(get_quorum_ms), quorum);
    (longest_ms > 1.5 * quorum_ms + 2.0 * RESOLUTION_MS).then(|| {
        format!(
            "the last leader was replaced for late batches. Most members reach a quorum within {quorum_ms:.0} ms, but the \
             round trip between members {second} and {first} is {longest_ms:.0} ms. If that distance is real, set \
             max_round_trip_ms = {:.0} on every member, so that a correct leader stays",
            longest_ms.ceil()
        )
    })
}

pub async fn run_suggest_leaders(arguments: SuggestLeadersArguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client(|config| config.request_timeout = REQUEST_TIMEOUT)?;
    let (views, errors) = collect_views(&client).await;
    let membership = client.get_epochs().get_newest().clone();
    if let Some(replica) = arguments.exclude.iter().find(|&&replica| !membership.members.contains(replica)) {
        anyhow::bail!("--exclude {replica} is not a member of epoch {}", membership.epoch.number);
    }
    let (quorum, error_lines) =
        (membership.thresholds.quorum, errors.values().map(|error| format!("\n{error}")));
    ensure!(
        views.len() >= quorum,
        "{} members answered, but {quorum} are needed{}",
        views.len(),
        error_lines.collect::<String>()
    );
    let estimates = rank_leaders(&membership, &views, &arguments.exclude);
    ensure!(
        estimates.first().is_some_and(|best| best.median_ms.is_finite()),
        "no member has links to a quorum of voters; see `stockade doctor`"
    );

    let order: Vec<_> = estimates.iter().map(|estimate| estimate.replica).collect();
    let current_order = &membership.epoch.leader_order;
    let command = (order != *current_order).then(|| {
        format!("stockade member propose --config config.toml --leader-order {}", format_replicas(&order))
    });
    let rows = estimates.iter().map(|LeaderEstimate { replica, worst_ms, worst_entry, median_ms }| {
        vec![
            replica.to_string(),
            format!("{worst_ms:.0}"),
            worst_entry.to_string(),
            format!("{median_ms:.0}"),
        ]
    });
    let advice = command.as_ref().map_or("The current order is already the suggested one".into(), |command| {
        format!(
            "The current order is {}. To apply the suggested one, run this on a member's host, or put it into the \
             fleet's manifest:\n  {command}",
            format_replicas(current_order)
        )
    });
    let table = format_table(&["LEADER", "WORST_MS", "WORST_ENTRY", "MEDIAN_MS"], rows);
    let result = json!({"leader_order": order, "current_leader_order": current_order, "estimates": estimates, "command": command});
    arguments.format.print_result(&result, format_args!("{table}\n{advice}"))
}
