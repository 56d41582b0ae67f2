//! `peers`: one row of counters per member.

use anyhow::ensure;
use serde::Serialize;
use stockade_accountability::MemberState;
use stockade_replica::PeerStatus;
use stockade_types::ReplicaId;

use super::{LinkCounters, REQUEST_TIMEOUT, Views, collect_views, select_agreed, select_attested};
use crate::{
    client::{ClientOptions, check_member},
    options::parse_replica_id,
    output::{OutputFormat, format_table},
    status::format_value,
};

/// Show each member's quota drops, stalls, hedges, missing votes and lag
///
/// Each value is the largest that f + 1 other members report, so f members cannot inflate it. Counts are totals since
/// the observers started.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade peers --group group.toml")]
pub struct PeersArguments {
    /// Show only what this member observes
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

/// A value is `None` if too few members report it.
#[derive(Serialize)]
pub(super) struct PeerRow {
    replica: ReplicaId,
    state: Option<MemberState>,
    is_voting: Option<bool>,
    round_trip_ms: Option<u64>,
    /// Blocks that the member has delivered fewer than the most advanced one.
    lag_blocks: Option<u64>,
    /// Blocks since the member's last commit vote.
    vote_lag_blocks: Option<u64>,
    pub quota_drop_count: Option<u64>,
    read_pause_count: Option<u64>,
    rejected_frame_count: Option<u64>,
    request_count: Option<u64>,
    pub stalled_request_count: Option<u64>,
    hedged_request_count: Option<u64>,
    /// Charged bytes that the log has ordered from the member's lanes.
    ordered_bytes: Option<u64>,
    /// From the member to its observer, and back.
    received_bytes: Option<u64>,
    sent_bytes: Option<u64>,
}

pub(super) fn build_row(views: &Views, replica: ReplicaId, witness_count: usize) -> PeerRow {
    let observations = || {
        let others = views.iter().filter(|entry| *entry.0 != replica);
        others.filter_map(|(_, view)| Some((view, view.find_peer(replica)?)))
    };
    let select_peer = |read: fn(&PeerStatus) -> u64| {
        select_attested(observations().map(|entry| read(entry.1)), witness_count)
    };
    let select_link = |read: fn(LinkCounters) -> u64| {
        select_attested(observations().map(|entry| read(entry.0.get_link(replica))), witness_count)
    };
    let lags = observations().map(|(view, peer)| {
        // Peers' heights are older than the observer's own, so they are compared with each other.
        let highest = view.status.peers.iter().map(|other| other.height).max().unwrap_or(0);
        highest.min(view.status.height).saturating_sub(peer.height)
    });
    PeerRow {
        replica,
        state: select_agreed(views.values().filter_map(|view| view.find_state(replica)), witness_count),
        is_voting: select_attested(observations().map(|entry| entry.1.is_voting()), witness_count),
        round_trip_ms: select_peer(|peer| peer.round_trip_ms.round() as u64),
        lag_blocks: select_attested(lags, witness_count),
        vote_lag_blocks: select_peer(|peer| peer.vote_lag_blocks),
        quota_drop_count: select_link(|link| link.quota_drop_count),
        read_pause_count: select_link(|link| link.read_pause_count),
        rejected_frame_count: select_peer(|peer| peer.rejected_frame_count),
        request_count: select_peer(|peer| peer.request_count),
        stalled_request_count: select_peer(|peer| peer.stalled_request_count),
        hedged_request_count: select_peer(|peer| peer.hedged_request_count),
        ordered_bytes: select_peer(|peer| peer.ordered_bytes),
        received_bytes: select_link(|link| link.received_bytes),
        sent_bytes: select_link(|link| link.sent_bytes),
    }
}

/// The heading and the field of each column.
const COLUMNS: [(&str, &str); 14] = [
    ("REPLICA", "replica"),
    ("STATE", "state"),
    ("VOTING", "is_voting"),
    ("RTT_MS", "round_trip_ms"),
    ("LAG", "lag_blocks"),
    ("MISSING_VOTES", "vote_lag_blocks"),
    ("QUOTA_DROPS", "quota_drop_count"),
    ("PAUSES", "read_pause_count"),
    ("REJECTED", "rejected_frame_count"),
    ("REQUESTS", "request_count"),
    ("STALLS", "stalled_request_count"),
    ("HEDGES", "hedged_request_count"),
    ("ORDERED_BYTES", "ordered_bytes"),
    ("BYTES_IN", "received_bytes"),
];

pub async fn run_peers(arguments: PeersArguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client(|config| config.request_timeout = REQUEST_TIMEOUT)?;
    let (mut views, mut errors) = collect_views(&client).await;
    check_member(&client, arguments.replica)?;
    let membership = client.get_epochs().get_newest().clone();
    let is_observer = |replica: &ReplicaId| arguments.replica.is_none_or(|observer| observer == *replica);
    views.retain(|replica, _| is_observer(replica));
    errors.retain(|replica, _| is_observer(replica));
    let witness_count = if arguments.replica.is_some() { 1 } else { membership.thresholds.one_honest };
    let error_lines: String = errors.values().map(|error| format!("\n{error}")).collect();
    ensure!(
        views.len() >= witness_count,
        "{} members answered, but {witness_count} are needed{}{error_lines}",
        views.len(),
        if arguments.replica.is_some() { "" } else { "; --replica shows the view of one" },
    );
    let members = membership.members.iter().filter(|&member| Some(member) != arguments.replica);
    let rows: Vec<_> =
        members.map(|member| serde_json::json!(build_row(&views, member, witness_count))).collect();
    let table = format_table(
        &COLUMNS.map(|column| column.0),
        rows.iter().map(|row| COLUMNS.iter().map(|column| format_value(&row[column.1])).collect()),
    );
    let observers: Vec<_> = views.keys().collect();
    let document = serde_json::json!({"observers": observers, "witness_count": witness_count, "peers": rows, "errors": errors});
    arguments.format.print_result(&document, table + &error_lines)
}
