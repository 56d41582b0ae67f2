//! Contention for the machine's processors, from `/proc`.

use std::time::Instant;

use procfs::{CpuPressure, Current, CurrentSI, KernelStats};

use crate::measurements::MachineMeasurements;

#[derive(Clone, Copy)]
pub(super) struct MachineCounters {
    read_at: Instant,
    /// `None` if the kernel does not report pressure.
    pressure_us: Option<u64>,
    steal_ms: u64,
    idle_ms: u64,
    core_count: usize,
}

impl MachineCounters {
    pub fn read_current() -> anyhow::Result<Self> {
        let statistics = KernelStats::current()?;
        Ok(Self {
            read_at: Instant::now(),
            pressure_us: CpuPressure::current().ok().map(|pressure| pressure.some.total),
            steal_ms: statistics.total.steal_ms().unwrap_or(0),
            idle_ms: statistics.total.idle_ms() + statistics.total.iowait_ms().unwrap_or(0),
            core_count: statistics.cpu_time.len(),
        })
    }

    pub fn record_change(&self, earlier: &Self, machine: &mut MachineMeasurements) {
        let elapsed_s = (self.read_at - earlier.read_at).as_secs_f64();
        machine.core_count = self.core_count;
        machine.cpu_pressure_percent = self
            .pressure_us
            .zip(earlier.pressure_us)
            .map(|(now_us, before_us)| now_us.saturating_sub(before_us) as f64 / 1e4 / elapsed_s);
        let to_percent = |now_ms: u64, before_ms: u64| {
            now_ms.saturating_sub(before_ms) as f64 / 10.0 / elapsed_s / self.core_count as f64
        };
        machine.steal_percent = to_percent(self.steal_ms, earlier.steal_ms);
        machine.cpu_busy_percent = 100.0 - to_percent(self.idle_ms, earlier.idle_ms);
    }
}
