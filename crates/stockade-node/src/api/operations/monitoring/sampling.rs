//! Takes the samples behind the charts of the status page.

use std::{sync::Mutex, time::Duration};

use stockade_proto::ErrorCode;

use super::{
    samples::{Counters, SampleLog},
    status::StatusSource,
};
use crate::api::{limits::lock, operations::submissions::Submissions};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Sampler {
    pub(super) samples: Mutex<SampleLog>,
}

impl Sampler {
    pub async fn record_samples(
        &self,
        source: &StatusSource,
        submissions: &Submissions,
    ) -> std::convert::Infallible {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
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
            };
            lock(&self.samples).add_sample(counters, &latencies);
        }
    }

    /// Returns the reply to `GET /v1/samples`.
    pub fn encode_samples(&self) -> String {
        serde_json::json!({"samples": lock(&self.samples).list_samples()}).to_string()
    }
}
