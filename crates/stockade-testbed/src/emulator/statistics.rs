//! What the emulator measured in one second: traffic per directed pair, drops, and its own lateness.

use std::{
    collections::{BTreeMap, HashSet},
    io::Write,
    sync::mpsc,
};

use serde::{Deserialize, Serialize};

use super::EmulatorConfig;
use crate::histogram::DurationHistogram;

/// What `source` sent to `destination`, before any emulated drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairTraffic {
    pub source: usize,
    pub destination: usize,
    pub payload_bytes: u64,
    pub packet_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EmulatorSecond {
    /// Seconds since `origin_unix_ms`.
    pub second: u64,
    pub pairs: Vec<PairTraffic>,
    /// Time from when each packet was due until the system call that sent it returned.
    pub lateness: DurationHistogram,
    /// Packets dropped by a full emulated uplink or downlink queue.
    pub queue_drop_count: u64,
    /// Datagrams that exceeded the MTU.
    pub oversized_count: u64,
    /// Packets lost by mistake: the emulator's receive buffer was full, or its send failed.
    pub kernel_drop_count: u64,
}

/// Merges the workers' parts of each second, adds the kernel's drop counters and prints the result.
pub(super) fn print_seconds(
    config: &EmulatorConfig,
    parts: &mpsc::Receiver<EmulatorSecond>,
) -> anyhow::Result<()> {
    let ports: HashSet<_> = config.endpoints.iter().map(|endpoint| endpoint.advertised_port).collect();
    let mut incomplete_seconds = BTreeMap::<u64, (usize, EmulatorSecond)>::new();
    let mut reported_drop_count = 0;
    for part in parts {
        let (part_count, total) = incomplete_seconds.entry(part.second).or_default();
        *part_count += 1;
        total.second = part.second;
        total.pairs.extend(part.pairs);
        total.lateness.add_histogram(&part.lateness);
        total.queue_drop_count += part.queue_drop_count;
        total.oversized_count += part.oversized_count;
        total.kernel_drop_count += part.kernel_drop_count;
        if *part_count == config.thread_count {
            let drop_count = count_receive_drops(&ports)?.max(reported_drop_count);
            total.kernel_drop_count += drop_count - std::mem::replace(&mut reported_drop_count, drop_count);
            writeln!(std::io::stdout(), "{}", serde_json::to_string(total)?)?;
            incomplete_seconds.remove(&part.second);
        }
    }
    Ok(())
}

/// Sums the last column of `/proc/net/udp` over the sockets that are bound to `ports`.
fn count_receive_drops(ports: &HashSet<u16>) -> std::io::Result<u64> {
    let parse_row = |row: &str| {
        let mut columns = row.split_whitespace();
        let port = u16::from_str_radix(columns.nth(1)?.split_once(':')?.1, 16).ok()?;
        Some((ports.get(&port)?, columns.next_back()?.parse::<u64>().ok()?))
    };
    // The table can repeat a row when sockets open during the read.
    let drops_by_port: BTreeMap<_, _> =
        std::fs::read_to_string("/proc/net/udp")?.lines().filter_map(parse_row).collect();
    Ok(drops_by_port.values().sum())
}
