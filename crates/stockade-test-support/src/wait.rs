//! Polling with a timeout.

use std::{
    thread,
    time::{Duration, Instant},
};

/// Ends a test that would otherwise hang. No passing test should come near it.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls until `get_value` returns a value. Panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_for_value<T>(description: &str, get_value: impl FnMut() -> Option<T>) -> T {
    wait_for_value_within(TIMEOUT, description, get_value)
}

/// Polls until `get_value` returns a value. Panics after `timeout`.
#[track_caller]
pub fn wait_for_value_within<T>(
    timeout: Duration,
    description: &str,
    mut get_value: impl FnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        thread::sleep(POLL_INTERVAL);
    }
}

/// Polls until `is_met` returns true. Panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    wait_for_value(description, || is_met().then_some(()));
}
