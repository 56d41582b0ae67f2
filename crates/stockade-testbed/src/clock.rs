//! Wall-clock time. Processes and hosts share it, and the kernel stamps packets with it.

use std::time::{SystemTime, UNIX_EPOCH};

pub const NS_PER_S: u64 = 1_000_000_000;

pub fn get_unix_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

pub fn get_unix_ms() -> u64 {
    get_unix_ns() / 1_000_000
}
