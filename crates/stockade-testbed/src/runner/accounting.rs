//! The rules that turn a client's outcome into latency and progress.
//!
//! Invariant: neither a failover nor a late receipt of an old block makes the group look faster than it is.

use std::time::Duration;

use stockade_types::ReplicaId;

use crate::emulator::Network;

/// After a longer time without progress, only the receipt of a message that is at most this old shows progress.
const MAX_RECEIPT_AGE_S: f64 = 2.0;

/// Returns the one-way delay between the locations of two replicas. Clients reach every replica over loopback, so the
/// emulator does not add it.
pub(crate) fn compute_link_delay(network: &Network, sender: ReplicaId, receiver: ReplicaId) -> Duration {
    let [first, second] = [sender, receiver].map(|replica| replica.to_index() % network.regions.len());
    Duration::from_secs_f64(if sender == receiver { 0.0 } else { network.get_delay_ms(first, second) / 1e3 })
}

/// Returns the round trip from a client at `entry` to the farthest of `responders`.
pub(crate) fn compute_failover_delay_s(
    network: &Network,
    entry: ReplicaId,
    responders: impl IntoIterator<Item = ReplicaId>,
) -> f64 {
    let get_round_trip = |responder| {
        compute_link_delay(network, entry, responder) + compute_link_delay(network, responder, entry)
    };
    responders.into_iter().map(get_round_trip).max().unwrap_or_default().as_secs_f64()
}

/// Selects the receipts that show that the group is finalizing blocks now.
#[derive(Default)]
pub(super) struct ProgressFilter {
    highest_height: u64,
    last_progress_s: f64,
}

impl ProgressFilter {
    /// Returns whether the receipt of a message in the block at `height` shows progress at `completed_s`.
    pub fn accept_receipt(&mut self, height: u64, scheduled_s: f64, completed_s: f64) -> bool {
        let is_progress = height > self.highest_height
            && completed_s - scheduled_s.max(self.last_progress_s) <= MAX_RECEIPT_AGE_S;
        if is_progress {
            (self.highest_height, self.last_progress_s) = (height, completed_s);
        }
        is_progress
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn failover_costs_the_round_trip_to_the_farthest_responder() {
        let text = "network = { regions = ['a', 'b'], rtt_matrix_ms = [[2, 180], [180, 2]] }";
        let network = Scenario::from_toml(text, &[]).unwrap().network;
        for (responders, expected_s) in [(&[0][..], 0.0), (&[2], 0.002), (&[0, 3, 2], 0.18)] {
            let responders = responders.iter().map(|&index| ReplicaId::from_index(index));
            assert_eq!(compute_failover_delay_s(&network, ReplicaId::from_index(0), responders), expected_s);
        }
    }

    #[test]
    fn receipts_of_old_blocks_do_not_end_an_outage() {
        let mut filter = ProgressFilter::default();
        for (height, scheduled_s, completed_s, expected) in [
            (10, 0.8, 1.0, true),
            (9, 0.7, 1.5, false),
            // This block was final before the outage, and a restarted replica proves it 11 s later.
            (11, 0.9, 12.0, false),
            (12, 31.8, 32.0, true),
            // Under a backlog, old messages in consecutive new blocks are progress.
            (13, 5.0, 32.1, true),
        ] {
            assert_eq!(filter.accept_receipt(height, scheduled_s, completed_s), expected, "height={height}");
        }
    }
}
