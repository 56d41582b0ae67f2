//! `GET /metrics`, in the Prometheus text format.
//!
//! Invariant: label values come from fixed sets, the member list or the group's name, so no client or peer can add
//! a series. The exception is the five heaviest writers and readers. Each series has the labels `group` and `replica`.
//! A follower's series lack `replica` and start with `stockade_follower_`, so no rule takes one for a member's.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, prometheus_text},
    metrics::MetricType::{self, Counter, Gauge},
    registry::Registry,
};
use stockade_accountability::MemberState;
use stockade_proto::ErrorCode;
use stockade_replica::{PeerStatus, Role};
use stockade_transport::PeerStats;

use super::{
    sampling::Sampler,
    status::{StatusDocument, StatusSource},
};
use crate::{
    Cause, api::limits::HeaviestClients, follower::FollowerStatus, latency::StageLatencies, mutex::lock,
};

const REFUSAL_CODES: [ErrorCode; 7] = [
    ErrorCode::Busy,
    ErrorCode::Unavailable,
    ErrorCode::Invalid,
    ErrorCode::TooLarge,
    ErrorCode::Expired,
    ErrorCode::Pruned,
    ErrorCode::OutcomeUnknown,
];
const MEMBER_STATES: [(MemberState, &str); 4] = [
    (MemberState::Active, "active"),
    (MemberState::Demoted, "demoted"),
    (MemberState::Disconnected, "disconnected"),
    (MemberState::Removed, "removed"),
];

type Labels = Vec<(&'static str, String)>;
/// The type, the name (without `_total`), the help text and the function that reads the value.
type Definition<T> = (MetricType, &'static str, &'static str, fn(&T) -> f64);

#[rustfmt::skip]
const STATUS_METRICS: &[Definition<StatusDocument>] = &[
    (Gauge, "stockade_ready", "1 if the replica can save a message now.", |d| d.status.is_ready.into()),
    (Gauge, "stockade_caught_up", "1 if the replica has fresh evidence that its log is complete.", |d| d.is_caught_up.into()),
    (Gauge, "stockade_voter", "1 if the replica votes.", |d| (d.status.role == Role::Voter).into()),
    (Gauge, "stockade_draining", "1 if the replica is draining.", |d| d.status.is_draining.into()),
    (Gauge, "stockade_late", "1 if the replica's own batches become final late.", |d| d.status.timeliness.is_late().into()),
    (Gauge, "stockade_epoch", "Current epoch.", |d| d.status.epoch as f64),
    (Gauge, "stockade_view", "Current view; it restarts with each epoch.", |d| d.status.view as f64),
    (Gauge, "stockade_leader", "Replica id of the leader.", |d| d.status.leader.to_index() as f64),
    (Gauge, "stockade_leader_suspected", "1 if the replica suspects the leader.", |d| d.status.suspicion.is_some().into()),
    (Gauge, "stockade_height", "Height of the newest delivered block.", |d| d.status.height as f64),
    (Gauge, "stockade_lag_blocks", "Certified blocks that are not delivered yet.", |d| d.status.certified_height.saturating_sub(d.status.height) as f64),
    (Gauge, "stockade_block_timestamp_seconds", "Unix time of the newest delivered block.", |d| d.status.block_timestamp_ms as f64 / 1e3),
    (Gauge, "stockade_clock_offset_seconds", "By how much the replica's clock is ahead of the group's.", |d| d.status.clock_offset_ms as f64 / 1e3),
    (Gauge, "stockade_members", "Members of the current epoch.", |d| d.thresholds.member_count as f64),
    (Gauge, "stockade_complaint_threshold", "Accusers that a sanction needs.", |d| d.thresholds.complaint as f64),
    (Gauge, "stockade_spare_votes", "Members that can stop while a quorum still receives each other's votes.", |d| d.status.count_spare_votes(d.thresholds.quorum) as f64),
    (Counter, "stockade_saved_messages", "Messages in the group's log.", |d| d.status.message_count as f64),
    (Gauge, "stockade_unordered_bytes", "Admitted bytes that are not ordered yet.", |d| d.status.unordered_bytes as f64),
    (Gauge, "stockade_disk_used_bytes", "Size of the log and its indexes.", |d| d.disk_used_bytes as f64),
    (Gauge, "stockade_disk_free_bytes", "Available space of the file system.", |d| d.disk_free_bytes as f64),
    (Gauge, "stockade_disk_space_low", "1 if the replica replies busy for lack of disk space.", |d| d.is_space_low.into()),
    (Gauge, "stockade_first_index", "Index of the oldest message that is not pruned.", |d| d.lowest_index as f64),
    (Gauge, "stockade_missing_retained_blocks", "Retained blocks that the log lacks, whether or not a peer has them.", |d| d.service.missing_retained_block_count as f64),
    (Gauge, "stockade_live_messages", "Entries of the deduplication table.", |d| d.status.live_message_count as f64),
    (Gauge, "stockade_snapshots", "Complete snapshots on the disk.", |d| d.service.snapshot_heights.len() as f64),
    (Gauge, "stockade_damaged_blocks", "Stored blocks that failed their checksum.", |d| d.damaged_block_count as f64),
];

/// A gauge that is absent if the feature is not in use.
type OptionalGauge = (&'static str, &'static str, fn(&StatusDocument) -> Option<f64>);

#[rustfmt::skip]
const OPTIONAL_GAUGES: &[OptionalGauge] = &[
    ("stockade_service_lag_blocks", "Delivered blocks that the service has not applied.", |d| Some(d.status.height.saturating_sub(d.service.service_applied_height?) as f64)),
    ("stockade_event_loop_running_ratio", "Share of the last 10 s for which the event loop was on a core.", |d| Some(d.health.event_loop?.running_share)),
    ("stockade_event_loop_waiting_ratio", "Share of the last 10 s for which the event loop waited for a core.", |d| Some(d.health.event_loop?.waiting_share)),
    ("stockade_snapshot_height", "Height of the newest snapshot on the disk.", |d| Some(*d.service.snapshot_heights.iter().max()? as f64)),
    ("stockade_certified_snapshot_height", "Height of the newest snapshot that f + 1 members have signed.", |d| Some(d.service.certified_snapshot_height? as f64)),
    ("stockade_disputed_snapshot_height", "Height at which f + 1 members have another snapshot.", |d| Some(d.service.disputed_snapshot_height? as f64)),
    ("stockade_retention_seconds", "The configured retention_s.", |d| Some(d.settings.retention_s? as f64)),
    ("stockade_certificate_expiry_timestamp_seconds", "Unix time at which the API's certificate chain expires.", |d| Some(d.certificate_expires_at_ms? as f64 / 1e3)),
];

#[rustfmt::skip]
const PEER_METRICS: &[Definition<PeerStatus>] = &[
    (Gauge, "stockade_peer_voting", "1 if the peer's votes arrive.", |peer| peer.is_voting().into()),
    (Gauge, "stockade_peer_violated_protocol", "1 if the peer did something that no correct member does.", |peer| peer.has_violated_protocol.into()),
    (Gauge, "stockade_peer_round_trip_seconds", "Round-trip time of the link.", |peer| peer.round_trip_ms / 1e3),
    (Gauge, "stockade_peer_vote_lag_blocks", "Blocks since the peer's last commit vote.", |peer| peer.vote_lag_blocks as f64),
    (Counter, "stockade_peer_rejected_frames", "Frames that were beyond credit, unrequested or malformed.", |peer| peer.rejected_frame_count as f64),
    (Counter, "stockade_peer_requests", "Fetch requests to the peer.", |peer| peer.request_count as f64),
    (Counter, "stockade_peer_stalled_requests", "Requests that the peer did not answer in time.", |peer| peer.stalled_request_count as f64),
    (Counter, "stockade_peer_hedged_requests", "Requests for which another holder was asked too.", |peer| peer.hedged_request_count as f64),
];

#[rustfmt::skip]
const LINK_METRICS: &[Definition<PeerStats>] = &[
    (Counter, "stockade_peer_sent_bytes", "UDP payload sent to the peer.", |link| link.sent_bytes as f64),
    (Counter, "stockade_peer_sends", "System calls that sent packets to the peer.", |link| link.send_count as f64),
    (Counter, "stockade_peer_received_bytes", "UDP payload read from the peer.", |link| link.received_bytes as f64),
    (Counter, "stockade_peer_quota_drops", "Packets and frames of the peer that a quota dropped.", |link| link.quota_drops as f64),
    (Counter, "stockade_peer_read_pauses", "Times that the peer exhausted its byte or packet quota.", |link| link.read_pauses as f64),
];

/// The families of a member that a follower has too.
const FOLLOWER_FAMILIES: &[&str] = &[
    "stockade_build_info",
    "stockade_ready",
    "stockade_unready",
    "stockade_epoch",
    "stockade_height",
    "stockade_lag_blocks",
    "stockade_block_timestamp_seconds",
    "stockade_saved_messages",
    "stockade_first_index",
    "stockade_missing_retained_blocks",
    "stockade_damaged_blocks",
    "stockade_disk_used_bytes",
    "stockade_disk_free_bytes",
    "stockade_disk_space_low",
    "stockade_disk_time_until_full_seconds",
    "stockade_service_state",
    "stockade_service_lag_blocks",
    "stockade_certificate_expiry_timestamp_seconds",
    "stockade_api_connections",
    "stockade_heaviest_reader_bytes_per_second",
    "process_cpu_seconds",
    "process_resident_memory_bytes",
];

#[derive(Debug)]
struct Family {
    kind: MetricType,
    name: &'static str,
    help: &'static str,
    series: Vec<(Labels, f64)>,
}

/// The values of one scrape.
#[derive(Debug, Default)]
struct Scrape {
    families: Vec<Family>,
    latency_histogram: (f64, Vec<(f64, u64)>),
    is_follower: bool,
}

impl Scrape {
    fn add_family(
        &mut self,
        (kind, name, help): (MetricType, &'static str, &'static str),
        series: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        self.families.push(Family { kind, name, help, series: series.into_iter().collect() });
    }

    fn add_definitions<T>(&mut self, definitions: &[Definition<T>], sources: &[(Labels, &T)]) {
        for &(kind, name, help, read_value) in definitions {
            let series = sources.iter().map(|(labels, source)| (labels.clone(), read_value(source)));
            self.add_family((kind, name, help), series);
        }
    }

    fn add_accountability(&mut self, document: &StatusDocument) {
        let states = document.members.iter().flat_map(|member| {
            let names = MEMBER_STATES.iter().filter(|entry| entry.0 == member.state);
            names.map(|entry| (vec![("member", member.replica.to_string()), ("state", entry.1.into())], 1.0))
        });
        self.add_family((Gauge, "stockade_member_state", "1 for the current state of each member."), states);
        let limits = (document.members.iter())
            .map(|member| (vec![("member", member.replica.to_string())], member.is_lane_limited.into()));
        let help = "1 if services have reported the member's messages, and its lanes get a minimal share.";
        self.add_family((Gauge, "stockade_member_lane_limited", help), limits);
        let peers = document.status.peers.iter().map(|peer| (peer.replica, peer.ordered_bytes));
        let ordered_bytes = (peers.chain([(document.status.replica, document.status.ordered_bytes)]))
            .map(|(member, size_bytes)| (vec![("member", member.to_string())], size_bytes as f64));
        let help = "Charged bytes that the log has ordered from the member's lanes.";
        self.add_family((Counter, "stockade_member_ordered_bytes", help), ordered_bytes);
        let tallies = document.complaints.iter().map(|tally| {
            let class = tally.class.get_name();
            (
                vec![("member", tally.accused.to_string()), ("class", class.into())],
                tally.accusers.len() as f64,
            )
        });
        self.add_family(
            (Gauge, "stockade_member_complaints", "Members with an open complaint about it."),
            tallies,
        );
    }

    fn add_clients(&mut self, document: &StatusDocument) {
        let HeaviestClients { heaviest_writers, heaviest_readers, .. } = &document.clients;
        for (name, help, clients) in [
            (
                "stockade_heaviest_writer_bytes_per_second",
                "Saved bytes of the five heaviest writers.",
                heaviest_writers,
            ),
            (
                "stockade_heaviest_reader_bytes_per_second",
                "Response bytes of the five heaviest readers.",
                heaviest_readers,
            ),
        ] {
            let series = (1..).zip(clients).map(|(rank, load)| {
                (vec![("rank", format!("{rank}")), ("client", load.client.clone())], load.bytes_per_s as f64)
            });
            self.add_family((Gauge, name, help), series);
        }
        let causes =
            document.busy_counts.iter().map(|(cause, &count)| (vec![("cause", cause.clone())], count as f64));
        self.add_family(
            (Counter, "stockade_busy_messages", "Submissions that got busy, by the limit."),
            causes,
        );
    }

    fn convert_for_follower(&mut self, status: &FollowerStatus) {
        self.is_follower = true;
        self.families.retain(|family| FOLLOWER_FAMILIES.contains(&family.name));
        let help = "Streams of blocks that were invalid, stalled, refused or lost.";
        self.add_family(
            (Counter, "stockade_upstream_failures", help),
            [(vec![], status.upstream_failure_count as f64)],
        );
    }

    fn add_process(&mut self) {
        let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) else { return };
        let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        let rss_bytes = (stat.rss * procfs::page_size()) as f64;
        self.add_family((Counter, "process_cpu_seconds", "User and system CPU time."), [(vec![], cpu_s)]);
        self.add_family(
            (Gauge, "process_resident_memory_bytes", "Resident set size."),
            [(vec![], rss_bytes)],
        );
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let prefix = if self.is_follower { "stockade_follower_" } else { "stockade_" };
        for family in &self.families {
            let name = family.name.replacen("stockade_", prefix, 1);
            let mut family_encoder = encoder.encode_descriptor(&name, family.help, None, family.kind)?;
            for (labels, value) in &family.series {
                let mut series_encoder = family_encoder.encode_family(labels)?;
                match family.kind {
                    Counter => series_encoder.encode_counter::<NoLabelSet, _, u64>(value, None)?,
                    _ => series_encoder.encode_gauge(value)?,
                }
            }
        }
        if self.is_follower {
            return Ok(());
        }
        let (sum_s, buckets) = &self.latency_histogram;
        let help = "Time from the arrival of a message at this replica to its delivery.";
        encoder
            .encode_descriptor("stockade_save_latency_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(*sum_s, buckets.iter().map(|bucket| bucket.1).sum(), buckets, None)
    }
}

pub fn encode_metrics(source: &StatusSource, sampler: &Sampler, latencies: &StageLatencies) -> String {
    let (document, node_status) = (source.build_status(), source.progress.get_node_status());
    let (latency_histogram, time_until_full_s) = {
        let samples = lock(&sampler.samples);
        (samples.get_latency_histogram(), samples.estimate_time_until_full_s())
    };
    let mut scrape = Scrape { latency_histogram, ..Scrape::default() };
    let identity = vec![("version", document.version.into()), ("group_id", document.group_id.to_string())];
    scrape.add_family((Gauge, "stockade_build_info", "Always 1."), [(identity, 1.0)]);
    scrape.add_definitions(STATUS_METRICS, &[(vec![], &document)]);
    for &(name, help, read_value) in OPTIONAL_GAUGES {
        scrape.add_family((Gauge, name, help), read_value(&document).map(|value| (vec![], value)));
    }
    let service_state =
        document.service.service_state.map(|state| (vec![("state", state.get_name().into())], 1.0));
    scrape.add_family(
        (Gauge, "stockade_service_state", "1 for the current state of the service."),
        service_state,
    );
    let causes = Cause::ALL.map(|cause| {
        (vec![("cause", cause.get_name().into())], f64::from(document.health.get_cause() == Some(cause)))
    });
    scrape.add_family(
        (Gauge, "stockade_unready", "1 for the cause for which the replica is not ready."),
        causes,
    );
    let peers = document.status.peers.iter().map(|peer| (vec![("peer", peer.replica.to_string())], peer));
    scrape.add_definitions(PEER_METRICS, &peers.collect::<Vec<_>>());
    let links = node_status.links.iter().map(|(peer, link)| (vec![("peer", peer.to_string())], link));
    scrape.add_definitions(LINK_METRICS, &links.collect::<Vec<_>>());
    scrape.add_accountability(&document);
    scrape.add_clients(&document);
    scrape.add_process();
    let refusals = REFUSAL_CODES
        .map(|code| (vec![("code", code.get_name().into())], source.quotas.refusals.get_count(code) as f64));
    scrape.add_family((Counter, "stockade_refused_messages", "Submissions that got an error."), refusals);
    scrape.add_family(
        (Gauge, "stockade_api_connections", "Open client connections."),
        [(vec![], source.quotas.connections.get_used() as f64)],
    );
    scrape.add_family(
        (Gauge, "stockade_disk_time_until_full_seconds", "Time until disk space is low, at the recent rate."),
        [(vec![], time_until_full_s)],
    );

    let mut labels = vec![("group", document.group_name)];
    match &document.health.follower {
        Some(status) => scrape.convert_for_follower(status),
        None => labels.push(("replica", document.status.replica.to_string())),
    }
    let mut registry =
        Registry::with_labels(labels.into_iter().map(|(name, value)| (name.into(), value.into())));
    registry.register_collector(Box::new(scrape));
    if document.health.follower.is_none() {
        latencies.register_metrics(&mut registry);
    }
    let mut output = String::new();
    prometheus_text::encode(&mut output, &registry).expect("writing to a string cannot fail");
    output
}
