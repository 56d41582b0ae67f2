//! Contention for the machine's processors, from `/proc`.

use std::time::Instant;

use procfs::{CpuPressure, Current, CurrentSI, KernelStats, process::Process};

use crate::measurements::{MachineBin, MachineMeasurements};

#[derive(Clone, Copy)]
pub(super) struct MachineCounters {
    read_at: Instant,
    /// `None` if the kernel does not report pressure.
    pressure_us: Option<u64>,
    steal_ms: u64,
    idle_ms: u64,
    user_ms: u64,
    system_ms: u64,
    io_wait_ms: u64,
    core_count: usize,
    runner_cpu_ms: u64,
}

impl MachineCounters {
    pub fn read_current() -> anyhow::Result<Self> {
        let (statistics, runner) = (KernelStats::current()?, Process::myself()?.stat()?);
        let total = &statistics.total;
        Ok(Self {
            read_at: Instant::now(),
            pressure_us: CpuPressure::current().ok().map(|pressure| pressure.some.total),
            steal_ms: total.steal_ms().unwrap_or(0),
            idle_ms: total.idle_ms() + total.iowait_ms().unwrap_or(0),
            user_ms: total.user_ms() + total.nice_ms(),
            system_ms: total.system_ms() + total.irq_ms().unwrap_or(0) + total.softirq_ms().unwrap_or(0),
            io_wait_ms: total.iowait_ms().unwrap_or(0),
            core_count: statistics.cpu_time.len(),
            runner_cpu_ms: (runner.utime + runner.stime) * 1000 / procfs::ticks_per_second(),
        })
    }

    /// `earlier` was read a second before `self`.
    pub fn record_second(&self, earlier: &Self, bin: &mut MachineBin) {
        let mut change = MachineMeasurements::default();
        self.record_change(earlier, &mut change);
        let to_permille = |percent: f64| (percent * 10.0).round() as u64;
        bin.second_count += 1;
        bin.busy_permille_sum += to_permille(change.cpu_busy_percent);
        bin.pressure_permille_sum += change.cpu_pressure_percent.map_or(0, to_permille);
        bin.steal_permille_sum += to_permille(change.steal_percent);
        bin.user_permille_sum += to_permille(self.get_percent(earlier, |counters| counters.user_ms));
        bin.system_permille_sum += to_permille(self.get_percent(earlier, |counters| counters.system_ms));
        bin.io_wait_permille_sum += to_permille(self.get_percent(earlier, |counters| counters.io_wait_ms));
        bin.runner_cpu_ms += self.runner_cpu_ms.saturating_sub(earlier.runner_cpu_ms);
    }

    pub fn record_change(&self, earlier: &Self, machine: &mut MachineMeasurements) {
        let elapsed_s = (self.read_at - earlier.read_at).as_secs_f64();
        machine.core_count = self.core_count;
        machine.cpu_pressure_percent = self
            .pressure_us
            .zip(earlier.pressure_us)
            .map(|(now_us, before_us)| now_us.saturating_sub(before_us) as f64 / 1e4 / elapsed_s);
        machine.steal_percent = self.get_percent(earlier, |counters| counters.steal_ms);
        machine.cpu_busy_percent = 100.0 - self.get_percent(earlier, |counters| counters.idle_ms);
    }

    /// Returns the share of all cores' time since `earlier` that a counter has gained.
    fn get_percent(&self, earlier: &Self, get_ms: fn(&Self) -> u64) -> f64 {
        let elapsed_s = (self.read_at - earlier.read_at).as_secs_f64();
        get_ms(self).saturating_sub(get_ms(earlier)) as f64 / 10.0 / elapsed_s / self.core_count as f64
    }
}
