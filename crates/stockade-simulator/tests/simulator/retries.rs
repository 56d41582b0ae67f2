//! Clients that retry large messages at other replicas after an outage. Each sealed copy uses capacity.

use std::time::Duration;

use crate::script::*;

const PAYLOAD_BYTES: usize = 100_000;

/// Checks 30 s after a partition that new messages are saved within 1 s. The capacity is 20 messages per second,
/// and 10 per second take about 300 ms without the partition.
fn check_recovery(messages_per_s: f64, has_retry_backoff: bool) -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 2_000_000;
    (config.load.payload_bytes, config.load.has_retry_backoff) = (PAYLOAD_BYTES, has_retry_backoff);
    let mut simulation = start_steady_group(config)?;
    simulation.set_message_rate(messages_per_s);
    simulation.set_frame_filter(|_| false);
    simulation.run_for(Duration::from_secs(10))?;
    simulation.set_frame_filter(|_| true);
    simulation.run_for(Duration::from_secs(30))?;
    for entry in 0..4 {
        let request_index = submit_payload(&mut simulation, entry, PAYLOAD_BYTES);
        simulation.run_for(Duration::from_secs(1))?;
        assert!(simulation.get_completion(request_index).is_some(), "the group is still saturated");
    }
    Ok(())
}

#[test]
fn recovers_at_a_quarter_of_the_capacity_if_clients_retry_every_second() -> TestResult {
    check_recovery(5.0, false)
}

#[test]
fn recovers_at_half_of_the_capacity_if_clients_retry_every_second() {
    check_recovery(10.0, false).unwrap();
}

#[test]
fn recovers_at_half_of_the_capacity_if_clients_back_off() {
    check_recovery(10.0, true).unwrap();
}
