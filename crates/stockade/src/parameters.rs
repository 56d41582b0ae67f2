//! Limits on the group parameters that operators choose.
//!
//! These limits are narrower than those of the format, so that every existing group file still opens.

use anyhow::ensure;
use stockade_types::{MAX_PAYLOAD_BYTES, Parameters};

use crate::assignments::apply_assignments;

/// Half of the interval at which an idle leader must propose to avoid suspicion.
const MAX_BLOCK_INTERVAL_MS: u64 = 500;
/// One lane may get only a third of the capacity, and must order the largest message within a submission's 10 s.
const MIN_CAPACITY_BYTES_PER_S: u64 = 1_000_000;
const _: () = assert!(MIN_CAPACITY_BYTES_PER_S / 3 * 10 > MAX_PAYLOAD_BYTES as u64);

/// Applies the values of `--parameter`.
pub fn override_parameters(current: &Parameters, assignments: &[String]) -> anyhow::Result<Parameters> {
    let parameters = apply_assignments(current.clone(), "--parameter", assignments)?;
    check_changed_parameters(current, &parameters)?;
    Ok(parameters)
}

/// An unchanged value passes, so that it does not block the change of another parameter.
pub fn check_changed_parameters(current: &Parameters, next: &Parameters) -> anyhow::Result<()> {
    let Parameters { block_interval_ms, capacity_bytes_per_s, .. } = *next;
    ensure!(
        block_interval_ms <= MAX_BLOCK_INTERVAL_MS || block_interval_ms == current.block_interval_ms,
        "block_interval_ms {block_interval_ms} exceeds {MAX_BLOCK_INTERVAL_MS}; members would replace working leaders"
    );
    ensure!(
        capacity_bytes_per_s >= MIN_CAPACITY_BYTES_PER_S
            || capacity_bytes_per_s == current.capacity_bytes_per_s,
        "capacity_bytes_per_s {capacity_bytes_per_s} is below {MIN_CAPACITY_BYTES_PER_S}; a message of \
         {MAX_PAYLOAD_BYTES} bytes would time out"
    );
    Ok(())
}
