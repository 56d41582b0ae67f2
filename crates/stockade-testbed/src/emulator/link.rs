//! The network model: delays between regions, timed rules, and queues of limited bandwidth.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// IPv4 and UDP headers, which count toward the bandwidth.
const HEADER_BYTES: usize = 28;

/// The `[network]` table of a scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// If false, replicas address each other directly: no delay, loss, MTU, partitions or byte counts.
    pub emulated: bool,
    /// Replica K is in region K modulo the number of regions.
    pub regions: Vec<String>,
    /// Round-trip time between any two replicas, unless `rtt_matrix_ms` is given.
    pub rtt_ms: f64,
    pub rtt_matrix_ms: Vec<Vec<f64>>,
    /// Each packet is delayed by a uniform random time up to this, but not so that it overtakes another.
    pub jitter_ms: f64,
    /// Each packet is delayed by a further uniform random time up to this, and may then overtake others.
    pub reordering_ms: f64,
    pub loss_percent: f64,
    /// Extra copies of each packet that is not lost. They use the downlink, and are reordered independently.
    pub duplicate_count: u8,
    /// Of each replica's uplink, and of its downlink.
    pub bandwidth_mbit_per_s: f64,
    /// A packet that would wait longer than this for an uplink or a downlink is dropped.
    pub queue_ms: f64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            emulated: true,
            regions: vec!["main".into()],
            rtt_ms: 0.0,
            rtt_matrix_ms: Vec::new(),
            jitter_ms: 0.0,
            reordering_ms: 0.0,
            loss_percent: 0.0,
            duplicate_count: 0,
            bandwidth_mbit_per_s: 1000.0,
            queue_ms: 50.0,
        }
    }
}

impl Network {
    pub fn validate(&self) -> anyhow::Result<()> {
        let region_count = self.regions.len();
        ensure!(region_count > 0, "network.regions is empty");
        let matrix = &self.rtt_matrix_ms;
        ensure!(
            matrix.is_empty()
                || (matrix.len() == region_count && matrix.iter().all(|row| row.len() == region_count)),
            "network.rtt_matrix_ms needs {region_count} rows of {region_count} values, one per region"
        );
        ensure!(
            matrix.is_empty() || self.rtt_ms == 0.0,
            "network.rtt_ms {} conflicts with network.rtt_matrix_ms",
            self.rtt_ms
        );
        let ranges = [
            ("rtt_ms", self.rtt_ms, 0.0, 60_000.0),
            ("jitter_ms", self.jitter_ms, 0.0, 60_000.0),
            ("reordering_ms", self.reordering_ms, 0.0, 60_000.0),
            ("duplicate_count", self.duplicate_count.into(), 0.0, 10.0),
            ("loss_percent", self.loss_percent, 0.0, 100.0),
            ("bandwidth_mbit_per_s", self.bandwidth_mbit_per_s, 0.1, 1e6),
            ("queue_ms", self.queue_ms, 1.0, 10_000.0),
        ];
        let matrix_ranges = matrix.iter().flatten().map(|&value| ("rtt_matrix_ms", value, 0.0, 60_000.0));
        for (name, value, minimum, maximum) in ranges.into_iter().chain(matrix_ranges) {
            ensure!(
                (minimum..=maximum).contains(&value),
                "network.{name} {value} is outside the range {minimum} to {maximum}"
            );
        }
        ensure!(
            self.emulated || (matrix.is_empty() && self.rtt_ms + self.jitter_ms + self.loss_percent == 0.0),
            "network.emulated is false, but the network has delay, jitter or loss"
        );
        ensure!(
            self.emulated || (self.reordering_ms == 0.0 && self.duplicate_count == 0),
            "network.emulated is false, but the network has reordering_ms or duplicate_count"
        );
        Ok(())
    }

    pub(crate) fn get_delay_ms(&self, source_region: usize, destination_region: usize) -> f64 {
        self.rtt_matrix_ms.get(source_region).map_or(self.rtt_ms, |row| row[destination_region]) / 2.0
    }

    /// Returns when a packet that reaches a queue at `arrival_ns` has left it, or `None` if the queue is full.
    /// The queue is empty at `idle_at_ns`.
    pub(super) fn get_departure_ns(
        &self,
        idle_at_ns: u64,
        arrival_ns: u64,
        payload_bytes: usize,
    ) -> Option<u64> {
        let transmission_ns = (payload_bytes + HEADER_BYTES) as f64 * 8000.0 / self.bandwidth_mbit_per_s;
        (idle_at_ns <= arrival_ns + convert_ms_to_ns(self.queue_ms))
            .then(|| idle_at_ns.max(arrival_ns) + transmission_ns as u64)
    }
}

pub(super) fn convert_ms_to_ns(milliseconds: f64) -> u64 {
    (milliseconds * 1e6) as u64
}

/// Applies to the packets from any of `sources` to any of `destinations`, which are endpoint indexes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkRule {
    pub sources: Vec<usize>,
    pub destinations: Vec<usize>,
    pub is_blocked: bool,
    pub added_delay_ms: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_serializes_at_the_bandwidth_and_drops_beyond_its_limit() {
        let network = Network { bandwidth_mbit_per_s: 12.0, queue_ms: 10.0, ..Network::default() };
        let departures_ns: Vec<_> =
            std::iter::successors(Some(0), |&idle_at_ns| network.get_departure_ns(idle_at_ns, 0, 1472))
                .collect();
        assert_eq!(departures_ns, (0..=11).map(|index| index * 1_000_000).collect::<Vec<_>>());
    }
}
