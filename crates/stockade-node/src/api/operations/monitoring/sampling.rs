//! Takes the samples behind the charts of the status page, and the observations behind its events.

use std::{sync::Mutex, time::Duration};

use stockade_proto::ErrorCode;
use stockade_replica::Role;

use super::{
    event_log::OBSERVATION_INTERVAL_MS,
    latency_rise::{LatencyRise, RiseDetector},
    observation::Observation,
    samples::{Counters, SampleLog},
    status::StatusSource,
};
use crate::{
    NodeStatus, api::operations::submissions::Submissions, latency::StageLatencies, mutex::lock,
    node_status::get_unix_ms,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(OBSERVATION_INTERVAL_MS);

fn build_observation(
    source: &StatusSource,
    node_status: &NodeStatus,
    latency_rise: Option<LatencyRise>,
) -> Observation {
    let (status, problem) = (&node_status.status, node_status.get_health().problem.clone());
    // A replica without a quorum, or behind one, knows nothing current about the others.
    let is_current = node_status.get_complete_height().is_some();
    let list_peers = || status.peers.iter().filter(|_| is_current);
    let late_peers = list_peers().filter(|peer| peer.is_late).map(|peer| peer.replica);
    Observation {
        unix_ms: get_unix_ms(),
        term: (is_current && status.role != Role::Follower).then_some((
            status.epoch,
            status.view,
            status.leader,
        )),
        view_change_cause: status.view_change_cause.clone(),
        members: node_status.governance.get_member_states(),
        sanctions: node_status.governance.list_sanctions(),
        late_members: late_peers.chain(status.timeliness.is_late().then_some(status.replica)).collect(),
        missing_voters: list_peers().filter(|peer| !peer.is_voting()).map(|peer| peer.replica).collect(),
        quota_counts: (node_status.links.iter())
            .map(|(peer, stats)| (*peer, stats.quota_drops.saturating_add(stats.read_pauses)))
            .collect(),
        heaviest_writer: lock(&source.quotas.usage).heaviest.heaviest_writers.first().cloned(),
        problem,
        latency_rise,
    }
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
        loop {
            ticks.tick().await;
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
            let maxima = stage_latencies.take_maxima();
            let rise = latencies.get_quantile_ms(0.99).and_then(|p99_ms| detector.add_sample(p99_ms, maxima));
            let observation = build_observation(source, &node_status, rise);
            lock(&source.events).add_observation(observation);
        }
    }

    /// Returns the reply to `GET /v1/samples`.
    pub fn encode_samples(&self) -> String {
        serde_json::json!({"samples": lock(&self.samples).list_samples()}).to_string()
    }
}
