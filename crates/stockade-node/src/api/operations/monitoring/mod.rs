//! What operators read: Prometheus metrics, the status page and the samples behind its charts.
//!
//! Invariant: a message costs one histogram increment, under a lock that its receipt already holds. Everything else
//! is read from existing counters when it is requested.

mod event_log;
mod latency_rise;
mod metrics;
mod observation;
mod page;
mod samples;
mod sampling;
mod status;

pub use metrics::encode_metrics;
pub use page::{PAGE_POLICY, STATUS_PAGE, STATUS_SCRIPT};
pub use sampling::Sampler;
pub use status::{Settings, StatusSource};
