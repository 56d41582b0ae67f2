//! The CPU load of the hosts in a window, and the testbed's own share of it.

use serde::Serialize;

use crate::measurements::{HostMeasurements, MachineBin};

/// Means over the seconds of a window in which the host's runner was running.
#[derive(Debug, Serialize)]
pub struct HostLoad {
    pub host: String,
    pub cpu_busy_percent: f64,
    /// 0 if the kernel does not report pressure.
    pub cpu_pressure_percent: f64,
    pub steal_percent: f64,
    /// Of the runner's process: the clients and the measurements.
    pub runner_cores: f64,
    /// Of all hostile members on the host together.
    pub hostile_cores: f64,
}

/// Omits the hosts that have no sample in `bin_indexes`.
pub(super) fn list_host_loads(hosts: &[HostMeasurements], bin_indexes: &[usize]) -> Vec<HostLoad> {
    let create_load = |host: &HostMeasurements| {
        let bins = || bin_indexes.iter().filter_map(|&index| host.machine.bins.get(index));
        let sum_values = |get_value: fn(&MachineBin) -> u64| bins().map(get_value).sum::<u64>() as f64;
        let second_count = sum_values(|bin| bin.second_count);
        (second_count > 0.0).then(|| HostLoad {
            host: host.host.clone(),
            cpu_busy_percent: sum_values(|bin| bin.busy_permille_sum) / 10.0 / second_count,
            cpu_pressure_percent: sum_values(|bin| bin.pressure_permille_sum) / 10.0 / second_count,
            steal_percent: sum_values(|bin| bin.steal_permille_sum) / 10.0 / second_count,
            runner_cores: sum_values(|bin| bin.runner_cpu_ms) / 1000.0 / second_count,
            hostile_cores: sum_values(|bin| bin.hostile_cpu_ms) / 1000.0 / second_count,
        })
    };
    hosts.iter().filter_map(create_load).collect()
}
