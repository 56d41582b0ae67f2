//! Runs many seeds on several threads.

use std::{
    ops::Range,
    panic,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use crate::{Invariant, Outcome, Scenario, Violation, checkers::require};

/// Every seed that is a multiple of this runs twice, to check determinism.
const DETERMINISM_INTERVAL: u64 = 32;

/// Totals over the seeds of a sweep.
#[derive(Debug, Default)]
pub struct SweepReport {
    pub passed_count: u64,
    pub failed_seeds: Vec<(u64, Invariant)>,
    pub simulated_time: Duration,
    pub block_count: u64,
    pub receipt_count: u64,
    pub seeds_with_view_change: u64,
    pub seeds_with_epoch_change: u64,
    pub seeds_with_restored_snapshot: u64,
    pub seeds_with_whole_body: u64,
    /// The longest recovery after a heal, with its seed.
    pub slowest_recovery: (Duration, u64),
}

/// Runs the scenario of `seed`, and reports a panic as a violation if panics unwind.
pub fn check_seed(seed: u64) -> Result<Outcome, Violation> {
    let run_scenario = || {
        panic::catch_unwind(|| Scenario::generate(seed).run_to_recovery())
            .unwrap_or_else(|_| Err(Violation::new(Invariant::Contract, format!("seed {seed} panicked\n"))))
    };
    let outcome = run_scenario()?;
    if seed.is_multiple_of(DETERMINISM_INTERVAL) {
        let digests = [outcome.trace_digest, run_scenario()?.trace_digest];
        require!(digests[0] == digests[1], Determinism, "seed {seed} gave the trace digests {digests:x?}\n");
    }
    Ok(outcome)
}

/// Checks `seeds`, passes each violation to `report_failure`, and stops early after `max_failure_count` of them.
pub fn sweep_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
    report_failure: impl Fn(u64, &Violation) + Sync,
) -> SweepReport {
    let next_seed = AtomicU64::new(seeds.start);
    let report = Mutex::new(SweepReport::default());
    let run_worker = || {
        loop {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            // The thread's name puts the seed into a panic message, also when panics abort.
            let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(move || check_seed(seed));
            let result = thread.expect("a thread can be spawned").join().expect("check_seed catches panics");
            let mut report = report.lock().expect("no worker panics");
            match result {
                Ok(outcome) => report.record_outcome(seed, &outcome),
                Err(violation) => {
                    report_failure(seed, &violation);
                    report.failed_seeds.push((seed, violation.invariant));
                }
            }
            if report.failed_seeds.len() >= max_failure_count {
                return;
            }
        }
    };
    thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
    report.into_inner().expect("no worker panics")
}

impl SweepReport {
    fn record_outcome(&mut self, seed: u64, outcome: &Outcome) {
        self.passed_count += 1;
        self.simulated_time += outcome.simulated_time;
        self.block_count += outcome.block_count;
        self.receipt_count += outcome.receipt_count;
        self.seeds_with_view_change += u64::from(outcome.max_view > 0);
        self.seeds_with_epoch_change += u64::from(outcome.epoch > 0);
        self.seeds_with_restored_snapshot += u64::from(outcome.restored_snapshot_count > 0);
        self.seeds_with_whole_body += u64::from(outcome.whole_symbol_count > 0);
        self.slowest_recovery = self.slowest_recovery.max((outcome.recovery_time, seed));
    }
}
