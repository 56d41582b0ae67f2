//! Histograms of the stages that a message passes at this replica.
//!
//! Rationale: a stage is timed once per submission, sync or block, so its cost does not grow with the message rate.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use prometheus_client::{
    metrics::{
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    /// From a submission's arrival to the replica's verdict, including the service's.
    Admission,
    /// From that verdict to the arrival of the leader's proposal, for the first message of each batch.
    ToLeader,
    /// From that verdict to the delivery of the block.
    Ordering,
    /// One sync of the log and the signing state.
    Sync,
    /// One call of `apply_block`.
    Service,
}

const STAGE_NAMES: [&str; 5] = ["admission", "to_leader", "ordering", "sync", "service"];

type StageLabels = [(&'static str, &'static str); 1];

/// The longest duration of each stage of a message within one interval.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StageMaxima {
    pub admission_ms: f64,
    pub to_leader_ms: f64,
    pub ordering_ms: f64,
    pub sync_ms: f64,
}

/// Clones share their histograms.
#[derive(Clone, Debug)]
pub(crate) struct StageLatencies {
    family: Family<StageLabels, Histogram, fn() -> Histogram>,
    histograms: [Histogram; STAGE_NAMES.len()],
    maxima_us: Arc<[AtomicU64; STAGE_NAMES.len()]>,
}

impl Default for StageLatencies {
    fn default() -> Self {
        // 0.25 ms to 16 s.
        let create_histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 17));
        let family = Family::new_with_constructor(create_histogram);
        let histograms = STAGE_NAMES.map(|name| family.get_or_create(&[("stage", name)]).clone());
        Self { family, histograms, maxima_us: Arc::default() }
    }
}

impl StageLatencies {
    pub fn record_latency(&self, stage: Stage, latency: Duration) {
        self.histograms[stage as usize].observe(latency.as_secs_f64());
        self.maxima_us[stage as usize].fetch_max(latency.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns the maxima since the previous call.
    pub fn take_maxima(&self) -> StageMaxima {
        let [admission_ms, to_leader_ms, ordering_ms, sync_ms, _] =
            self.maxima_us.each_ref().map(|maximum_us| maximum_us.swap(0, Ordering::Relaxed) as f64 / 1e3);
        StageMaxima { admission_ms, to_leader_ms, ordering_ms, sync_ms }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register("stockade_stage_latency_seconds", "Duration of each stage", self.family.clone());
    }
}
