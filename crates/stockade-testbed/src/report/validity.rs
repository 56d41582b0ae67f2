//! Decides whether a run measured the group, or the limits of the testbed and its machine.

use serde::Serialize;

use crate::{
    adversary::find_missing_strategies,
    histogram::DurationHistogram,
    measurements::{GroupMeasurements, HostMeasurements, RunKind},
    scenario::Scenario,
};

#[derive(Debug, Serialize)]
pub struct MachineReport {
    pub host_count: usize,
    pub core_count: usize,
    /// The mean over the hosts, like `steal_percent`.
    pub cpu_pressure_percent: Option<f64>,
    pub steal_percent: f64,
    pub cpu_busy_percent: f64,
    /// Of the worst host. A quorum that has no spare member waits for that host.
    pub max_steal_percent: f64,
    pub max_cpu_busy_percent: f64,
    pub generator_lag_p99_ms: f64,
    pub emulator: Option<EmulatorReport>,
}

#[derive(Debug, Serialize)]
pub struct EmulatorReport {
    pub packets_per_s: f64,
    pub lateness_p50_ms: f64,
    pub lateness_p99_ms: f64,
    pub kernel_drop_percent: f64,
    pub queue_drop_count: u64,
    pub oversized_count: u64,
}

impl MachineReport {
    pub(super) fn new(scenario: &Scenario, hosts: &[HostMeasurements]) -> Self {
        let machines = || hosts.iter().map(|host| &host.machine);
        let mut generator_lag = DurationHistogram::default();
        machines().for_each(|machine| generator_lag.add_histogram(&machine.generator_lag));
        let host_count = hosts.len() as f64;
        Self {
            host_count: hosts.len(),
            core_count: machines().map(|machine| machine.core_count).sum(),
            cpu_pressure_percent: machines()
                .map(|machine| Some(machine.cpu_pressure_percent? / host_count))
                .sum(),
            steal_percent: machines().map(|machine| machine.steal_percent / host_count).sum(),
            cpu_busy_percent: machines().map(|machine| machine.cpu_busy_percent / host_count).sum(),
            max_steal_percent: machines().map(|machine| machine.steal_percent).fold(0.0, f64::max),
            max_cpu_busy_percent: machines().map(|machine| machine.cpu_busy_percent).fold(0.0, f64::max),
            generator_lag_p99_ms: generator_lag.get_quantile_ms(0.99),
            emulator: machines().find_map(|machine| machine.emulator.as_ref()).map(|emulator| {
                EmulatorReport {
                    packets_per_s: emulator.packet_count as f64
                        / scenario.get_measured_interval().get_length_s() as f64,
                    lateness_p50_ms: emulator.lateness.get_quantile_ms(0.5),
                    lateness_p99_ms: emulator.lateness.get_quantile_ms(0.99),
                    kernel_drop_percent: 100.0 * emulator.kernel_drop_count as f64
                        / emulator.packet_count.max(1) as f64,
                    queue_drop_count: emulator.queue_drop_count,
                    oversized_count: emulator.oversized_count,
                }
            }),
        }
    }
}

pub(super) fn find_invalid_causes(
    scenario: &Scenario,
    kind: RunKind,
    machine: &MachineReport,
    groups: &[GroupMeasurements],
) -> Vec<String> {
    let (limits, emulator, mut causes) = (&scenario.validity, machine.emulator.as_ref(), Vec::new());
    // The load of an inventory's hosts is part of what the run measures.
    let is_local = machine.host_count == 1;
    for (name, value, limit) in [
        ("generator_lag_p99_ms", Some(machine.generator_lag_p99_ms), limits.max_generator_lag_p99_ms),
        (
            "emulator_lateness_p99_ms",
            emulator.map(|emulator| emulator.lateness_p99_ms),
            limits.max_emulator_lateness_p99_ms,
        ),
        (
            "emulator_drop_percent",
            emulator.map(|emulator| emulator.kernel_drop_percent),
            limits.max_emulator_drop_percent,
        ),
        (
            "cpu_pressure_percent",
            machine.cpu_pressure_percent.filter(|_| is_local),
            limits.max_cpu_pressure_percent,
        ),
        ("steal_percent", is_local.then_some(machine.steal_percent), limits.max_steal_percent),
    ] {
        if let Some(value) = value.filter(|&value| scenario.expect.check_performance && value > limit) {
            causes.push(format!("{name} {value:.2} exceeds validity.max_{name} {limit}"));
        }
    }
    for (index, group) in groups.iter().enumerate() {
        causes.extend(group.invalid_causes.iter().map(|cause| format!("group {index}: {cause}")));
        let missing_count = scenario.get_member_count(index).saturating_sub(group.replicas.len());
        if missing_count > 0 {
            causes.push(format!("group {index}: the measurements of {missing_count} members are missing"));
        }
        if kind == RunKind::Attack {
            causes.extend(find_missing_strategies(scenario, &group.adversaries).into_iter().map(
                |strategy| {
                    let name = &scenario.get_strategies()[strategy].name;
                    format!(
                        "group {index}: the hostile members did not carry out hostile.strategies.{strategy} ({name})"
                    )
                },
            ));
        }
    }
    causes
}
