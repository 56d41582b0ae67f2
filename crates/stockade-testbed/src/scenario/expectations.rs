//! What a scenario asserts, and when its measurements count.

use serde::{Deserialize, Serialize};

/// The `[expect]` table. The defaults are the promises; a limit that is `None` is not asserted.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// If false, no limit on latency, throughput or CPU applies, and a busy machine does not invalidate the run.
    pub check_performance: bool,
    pub max_p99_ratio: f64,
    /// With `load.charges_failover = false`, the target's limit on the ratio for clients that are located at their entry replica.
    pub max_located_p99_ratio: f64,
    pub min_throughput_ratio: f64,
    pub max_cpu_ratio: f64,
    /// Limit on the attack's p99 divided by the control's, for the group and each honest entry replica.
    pub max_control_ratio: Option<f64>,
    /// Limit on the bytes that an honest replica sends, divided by those of the reference.
    pub max_sent_bytes_ratio: Option<f64>,
    /// Limit on the p99 of the time until a message ends as busy, in each overload phase.
    pub max_busy_p99_ms: f64,
    /// Limit on the p99 of the messages that are saved in each overload phase.
    pub max_overload_p99_ms: f64,
    /// Time after a fault ends from which the ratios apply again.
    pub recovery_s: f64,
    pub max_rss_bytes: u64,
    /// Limit on the peak memory of the run's last quarter divided by that of its second quarter.
    pub max_rss_growth_ratio: Option<f64>,
    /// Defaults to the replicas' configured `peer_bytes_per_s`, plus a tenth for its burst allowance.
    pub max_peer_bytes_per_s: Option<u64>,
    /// Standard output and error of one replica.
    pub max_log_bytes_per_s: u64,
    pub max_disk_bytes: Option<u64>,
    /// Of the all-honest reference, outside faults, like `max_cpu_cores_per_replica`.
    pub max_p99_ms: Option<f64>,
    pub min_saved_per_s: Option<f64>,
    pub max_cpu_cores_per_replica: Option<f64>,
    pub max_receipt_gap_ms: Option<u64>,
    /// Of the artifacts between honest members. One that never arrives counts as infinite.
    pub max_artifact_p99_ms: Option<f64>,
    /// From a receipt to its proven result. One that never arrives counts as infinite.
    pub max_result_p99_ms: Option<f64>,
    /// Whether busy replies must occur (true) or must not (false).
    pub busy_replies: Option<bool>,
    /// A state that every hostile member must have reached in the attack run; a harsher one also counts.
    pub hostile_state: Option<crate::measurements::MemberState>,
    /// Demotion of an honest member is a violation unless this is set or a fault affected that member.
    pub allow_honest_demotion: bool,
}

impl Default for Expectations {
    fn default() -> Self {
        Self {
            check_performance: true,
            max_p99_ratio: 1.2,
            max_located_p99_ratio: 1.6,
            min_throughput_ratio: 0.95,
            max_cpu_ratio: 2.0,
            max_control_ratio: None,
            max_sent_bytes_ratio: None,
            max_busy_p99_ms: 1000.0,
            max_overload_p99_ms: 2000.0,
            recovery_s: 30.0,
            max_rss_bytes: 256 << 20,
            max_rss_growth_ratio: None,
            max_peer_bytes_per_s: None,
            max_log_bytes_per_s: 20_000,
            max_disk_bytes: None,
            max_p99_ms: None,
            min_saved_per_s: None,
            max_cpu_cores_per_replica: None,
            max_receipt_gap_ms: None,
            max_artifact_p99_ms: None,
            max_result_p99_ms: None,
            busy_replies: None,
            hostile_state: None,
            allow_honest_demotion: false,
        }
    }
}

/// The `[validity]` table. Beyond these limits a run measures the testbed or the machine, not the group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Validity {
    pub max_generator_lag_p99_ms: f64,
    pub max_emulator_lateness_p99_ms: f64,
    pub max_emulator_drop_percent: f64,
    /// Share of the time in which some task waited for a processor.
    pub max_cpu_pressure_percent: f64,
    pub max_steal_percent: f64,
}

impl Default for Validity {
    fn default() -> Self {
        Self {
            max_generator_lag_p99_ms: 10.0,
            max_emulator_lateness_p99_ms: 2.0,
            max_emulator_drop_percent: 0.01,
            max_cpu_pressure_percent: 25.0,
            max_steal_percent: 5.0,
        }
    }
}
