//! Long simulations discard the blocks that every honest host has.

use std::time::Duration;

use stockade_simulator::{Config, Violation};

use crate::script::*;

/// Returns the trace digest and the number of records on one disk after 60 s.
fn run_group(discards_blocks: bool) -> Result<(u64, usize), Violation> {
    let mut simulation = start_group(Config::new(4, 0))?;
    for _ in 0..600 {
        simulation.run_for(Duration::from_millis(100))?;
        if discards_blocks {
            simulation.discard_old_blocks();
        }
    }
    Ok((simulation.get_trace_digest(), simulation.get_disk(1).get_records().len()))
}

#[test]
fn discarding_old_blocks_frees_records_and_keeps_the_execution() -> TestResult {
    let (complete, bounded) = (run_group(false)?, run_group(true)?);
    assert!(
        bounded.0 == complete.0 && 4 * bounded.1 < complete.1,
        "complete={complete:?}, bounded={bounded:?}"
    );
    Ok(())
}
