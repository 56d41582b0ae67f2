//! Checks the range of a scenario's value.

use anyhow::ensure;

pub(crate) fn check_range(name: &str, value: f64, minimum: f64, maximum: f64) -> anyhow::Result<()> {
    ensure!(
        (minimum..=maximum).contains(&value),
        "{name} {value} is outside the range {minimum} to {maximum}"
    );
    Ok(())
}
