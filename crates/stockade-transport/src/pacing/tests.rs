//! Runs a pacer against a simulated first-in, first-out bottleneck, in steps of one millisecond.

use std::collections::VecDeque;

use super::*;
use crate::link::MIN_LINK_BYTES_PER_S;

const DURATION_MS: u64 = 60_000;
/// The first burst at the configured rate is not measured.
const WARM_UP_MS: u64 = 3_000;
const FEEDBACK_INTERVAL_MS: u64 = 12;

#[derive(Clone, Copy, Debug, Default)]
struct Scenario {
    bytes_per_ms: usize,
    rtt_ms: u64,
    /// Datagrams that the sender adds in each millisecond.
    steady_bytes: usize,
    /// Bursts come three times per second on average, as datagrams of this sender or from other senders.
    own_burst_bytes: usize,
    foreign_burst_bytes: usize,
}

#[derive(Debug)]
struct Measurement {
    /// Background throughput as a fraction of the capacity that the other traffic leaves.
    utilization: f64,
    p95_queue_delay_ms: usize,
}

fn simulate_path(scenario: Scenario) -> Measurement {
    let Scenario { bytes_per_ms, rtt_ms, steady_bytes, own_burst_bytes, foreign_burst_bytes } = scenario;
    let (limits, start) = (Limits::default(), Instant::now());
    let mut pacer = Pacer::new(MIN_LINK_BYTES_PER_S, limits.peer_bytes_per_s, &limits, start);
    let mut monitor = PathMonitor::new(Duration::from_millis(rtt_ms), start);
    // The arrival time, the round trip and the delivered total of each feedback record in flight.
    let mut records = VecDeque::new();
    let (mut queued_bytes, mut sent_bytes, mut background_bytes, mut other_bytes) = (0, 0, 0, 0);
    let (mut next_burst_ms, mut burst_count, mut queue_delays_ms) = (0, 0, Vec::new());
    for time_ms in 0..DURATION_MS {
        let now = start + Duration::from_millis(time_ms);
        let is_burst = usize::from(time_ms == next_burst_ms);
        burst_count += is_burst as u64;
        next_burst_ms += is_burst as u64 * (100 + burst_count * 7919 % 467);
        let urgent_bytes = steady_bytes + is_burst * own_burst_bytes;
        let stream_bytes = pacer.get_available_bytes(false, now) as usize;
        pacer.record_unpaced_bytes(urgent_bytes);
        pacer.charge_bytes(stream_bytes, false, now);
        queued_bytes += is_burst * foreign_burst_bytes;
        // Each full packet of a step may carry feedback, so a burst is reported while it passes the bottleneck.
        for offset_bytes in (0..urgent_bytes + stream_bytes).step_by(1400) {
            let delay_ms = rtt_ms + ((queued_bytes + offset_bytes) / bytes_per_ms) as u64;
            records.push_back((time_ms + delay_ms, delay_ms, (sent_bytes + offset_bytes) as u64));
        }
        sent_bytes += urgent_bytes + stream_bytes;
        queued_bytes = (queued_bytes + urgent_bytes + stream_bytes).saturating_sub(bytes_per_ms);
        if time_ms >= WARM_UP_MS {
            background_bytes += stream_bytes;
            other_bytes += urgent_bytes + is_burst * foreign_burst_bytes;
            queue_delays_ms.push(queued_bytes / bytes_per_ms);
        }
        if time_ms.is_multiple_of(FEEDBACK_INTERVAL_MS)
            && let Some((_, delay_ms, acknowledged_bytes)) =
                std::iter::from_fn(|| records.pop_front_if(|record| record.0 <= time_ms)).last()
            && monitor.record_rtt(Duration::from_millis(delay_ms), now)
        {
            pacer.handle_round(
                monitor.finish_round(PathTotals { acknowledged_bytes, lost_packets: 0 }, now),
                now,
            );
        }
    }
    queue_delays_ms.sort_unstable();
    Measurement {
        utilization: background_bytes as f64 / (queue_delays_ms.len() * bytes_per_ms - other_bytes) as f64,
        p95_queue_delay_ms: queue_delays_ms[queue_delays_ms.len() * 95 / 100],
    }
}

#[test]
fn bursts_of_slices_leave_the_spare_capacity_to_the_background_streams() {
    for rtt_ms in [10, 60, 100] {
        for (own_burst_bytes, foreign_burst_bytes) in [(3_000_000, 0), (0, 3_000_000), (1_000_000, 2_000_000)]
        {
            let scenario = Scenario {
                bytes_per_ms: 37_500,
                rtt_ms,
                steady_bytes: 1000,
                own_burst_bytes,
                foreign_burst_bytes,
            };
            let measurement = simulate_path(scenario);
            assert!(measurement.utilization > 0.8, "{scenario:?}: {measurement:?}");
            // A burst alone causes a delay of 80 ms. The pacer learns latest of others' bursts on the longest path.
            let limit_ms = if (rtt_ms, own_burst_bytes) == (100, 0) { 135 } else { 120 };
            assert!(measurement.p95_queue_delay_ms < limit_ms, "{scenario:?}: {measurement:?}");
        }
    }
}

#[test]
fn background_streams_fill_a_slower_link_with_a_short_queue() {
    for rtt_ms in [1, 10, 60, 100] {
        for (bytes_per_ms, steady_bytes) in [(37_500, 0), (2500, 0), (12_500, 8000)] {
            let scenario = Scenario { bytes_per_ms, rtt_ms, steady_bytes, ..Scenario::default() };
            let measurement = simulate_path(scenario);
            assert!(measurement.utilization > 0.9, "{scenario:?}: {measurement:?}");
            assert!(measurement.p95_queue_delay_ms < 25, "{scenario:?}: {measurement:?}");
        }
    }
}

/// The minimum rate of a link exceeds a path of 4 Mbit/s, or a downlink of 8 Mbit/s that two senders share.
#[test]
#[should_panic(expected = "p95_queue_delay_ms exceeds 100")]
fn background_streams_keep_a_short_queue_on_a_link_of_500_kb_per_s() {
    let measurement = simulate_path(Scenario { bytes_per_ms: 500, rtt_ms: 60, ..Scenario::default() });
    assert!(measurement.p95_queue_delay_ms <= 100, "p95_queue_delay_ms exceeds 100: {measurement:?}");
}
