//! Takes the samples behind the charts of the status page, and the observations behind its events.

use std::{sync::Mutex, time::Duration};

use stockade_proto::ErrorCode;
use stockade_replica::Role;

use super::{
    event_log::OBSERVATION_INTERVAL_MS,
    latency_rise::{HostDelays, LatencyRise, RiseDetector},
    observation::Observation,
    samples::{Counters, SampleLog},
    status::StatusSource,
};
use crate::{
    Cause, NodeStatus, api::operations::submissions::Submissions, latency::StageLatencies, mutex::lock,
    node_status::get_unix_ms,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(OBSERVATION_INTERVAL_MS);

fn build_observation(
    source: &StatusSource,
    node_status: &NodeStatus,
    pause: Option<Duration>,
    latency_rise: Option<LatencyRise>,
) -> Observation {
    let (status, problem) = (&node_status.status, node_status.get_health().problem.clone());
    // A replica without a quorum, or behind one, knows nothing current about the others.
    let is_current = node_status.get_complete_height().is_some();
    let late_peers = status.peers.iter().filter(|peer| is_current && peer.is_late && !peer.is_silent());
    let late_peers = late_peers.map(|peer| peer.replica);
    // During a stall it still knows whose votes are missing, unless it is cut off or behind itself.
    let is_stalled =
        problem.as_ref().is_none_or(|problem| matches!(problem.cause, Cause::NoQuorum | Cause::NoProgress));
    let can_observe_votes = is_current || (is_stalled && status.peers.iter().any(|peer| peer.is_voting()));
    let missing_voters = status.peers.iter().filter(|peer| can_observe_votes && !peer.is_voting());
    let is_follower = status.role == Role::Follower;
    Observation {
        unix_ms: get_unix_ms(),
        is_follower,
        is_current,
        pause_ms: pause.map(|duration| duration.as_millis() as u64),
        stall_ms: node_status.get_stall_duration().map(|duration| duration.as_millis() as u64),
        term: (is_current && !is_follower).then_some((status.epoch, status.view, status.leader)),
        view_change_cause: status.view_change_cause.clone(),
        members: node_status.governance.get_member_states(),
        sanctions: node_status.governance.list_sanctions(),
        late_members: late_peers.chain(status.timeliness.is_late().then_some(status.replica)).collect(),
        missing_voters: missing_voters.map(|peer| peer.replica).collect(),
        quota_counts: (node_status.links.iter())
            .map(|(peer, stats)| (*peer, stats.quota_drops.saturating_add(stats.read_pauses)))
            .collect(),
        heaviest_writer: lock(&source.quotas.usage).heaviest.heaviest_writers.first().cloned(),
        problem,
        latency_rise,
    }
}

fn compute_median_round_trip_ms(node_status: &NodeStatus) -> f64 {
    let links = node_status.links.iter().filter(|(_, link)| link.is_connected);
    let mut round_trips: Vec<_> = links.map(|(_, link)| link.loaded_rtt).collect();
    round_trips.sort_unstable();
    round_trips.get(round_trips.len().saturating_sub(1) / 2).map_or(0.0, |rtt| rtt.as_secs_f64() * 1e3)
}

#[derive(Default)]
pub struct Sampler {
    pub(super) samples: Mutex<SampleLog>,
}

impl Sampler {
    pub async fn record_samples(
        &self,
        source: &StatusSource,
        submissions: &Submissions,
        stage_latencies: &StageLatencies,
    ) -> std::convert::Infallible {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut detector = RiseDetector::default();
        // When the newest pause ended, and its length.
        let mut newest_pause = None;
        loop {
            let pause = Some(ticks.tick().await.elapsed()).filter(|delay| *delay > SAMPLE_INTERVAL);
            newest_pause = pause.map(|duration| (std::time::Instant::now(), duration)).or(newest_pause);
            let (latencies, summary) =
                (submissions.take_latencies(), source.progress.get_delivered_summary());
            let node_status = source.progress.get_node_status();
            let counters = Counters {
                is_ready: node_status.get_health().problem.is_none(),
                is_caught_up: node_status.get_complete_height().is_some(),
                time: std::time::Instant::now(),
                message_count: summary
                    .map_or(node_status.status.message_count, |newest| newest.get_end_index()),
                busy_count: source.quotas.refusals.get_count(ErrorCode::Busy),
                disk_headroom_bytes: source.reader.get_disk_usage().headroom_bytes,
                stall_duration: node_status.get_stall_duration(),
            };
            lock(&self.samples).add_sample(counters, &latencies);
            // The early stages of a second without deliveries belong to the messages of a later one.
            let rise = latencies.get_quantile_ms(0.99).and_then(|p99_ms| {
                // The slowest messages of the sample arrived up to this long ago, or within the next interval.
                let max_age = Duration::from_secs_f64(p99_ms / 1e3) + 2 * SAMPLE_INTERVAL;
                let pause = newest_pause.filter(|(ended_at, _)| ended_at.elapsed() < max_age);
                let host = HostDelays {
                    pause_ms: pause.map_or(0.0, |(_, duration)| duration.as_secs_f64() * 1e3),
                    round_trip_ms: compute_median_round_trip_ms(&node_status),
                };
                detector.add_sample(p99_ms, stage_latencies.take_maxima(), host)
            });
            let observation = build_observation(source, &node_status, pause, rise);
            lock(&source.events).add_observation(observation);
        }
    }

    /// Returns the reply to `GET /v1/samples`.
    pub fn encode_samples(&self) -> String {
        serde_json::json!({"samples": lock(&self.samples).list_samples()}).to_string()
    }
}
