//! The measurements that datagram packets carry in place of acknowledgements.
//!
//! ```text
//! send_time_us u32 | echo_us u32 | received_bytes u32 | lost_packets u32     (little endian, wrapping)
//! ```
//!
//! `echo_us` is the peer's newest `send_time_us` plus the time since its arrival. Arrivals have the kernel's
//! timestamps. Invariant: a round-trip sample therefore covers only the network, however long either side waited
//! for its next send or for a processor. A peer can falsify only the measurements of its own link.

use std::time::{Duration, Instant};

use stockade_types::{MAX_COPY_COUNT, MAX_PACKET_BYTES};

pub(crate) const FEEDBACK_BYTES: usize = 16;

pub(crate) struct Feedback {
    /// Time 0 of `send_time_us`.
    origin: Instant,
    /// The peer's newest `send_time_us`, less the local time of its arrival.
    echo_offset_us: Option<u32>,
    received_bytes: u64,
    missing_packets: u64,
    /// Those two totals in the last record that this side sent.
    reported_totals: (u64, u64),
    sent_bytes: u64,
    pub sent_packets: u64,
    /// The peer's totals of the packets that it got from this side, and of those that it missed.
    pub delivered_bytes: u64,
    pub lost_packets: u64,
}

impl Feedback {
    pub fn new(origin: Instant) -> Self {
        Self {
            origin,
            echo_offset_us: None,
            received_bytes: 0,
            missing_packets: 0,
            reported_totals: (0, 0),
            sent_bytes: 0,
            sent_packets: 0,
            delivered_bytes: 0,
            lost_packets: 0,
        }
    }

    fn to_microseconds(&self, time: Instant) -> u32 {
        time.saturating_duration_since(self.origin).as_micros() as u32
    }

    pub fn record_send(&mut self, size_bytes: usize, packet_count: usize) {
        self.sent_bytes += size_bytes as u64;
        self.sent_packets += packet_count as u64;
    }

    pub fn record_packet(&mut self, size_bytes: usize, missing_packets: u64) {
        self.received_bytes += size_bytes as u64;
        self.missing_packets = missing_packets;
    }

    /// Returns whether a packet was missed since the last record, or more arrived than the copies of a status.
    pub fn has_news(&self) -> bool {
        self.received_bytes - self.reported_totals.0 > (MAX_COPY_COUNT * MAX_PACKET_BYTES) as u64
            || self.missing_packets != self.reported_totals.1
    }

    /// An `echo_us` of 0 stands for none.
    pub fn encode_record(&mut self, now: Instant) -> [u8; FEEDBACK_BYTES] {
        self.reported_totals = (self.received_bytes, self.missing_packets);
        let now_us = self.to_microseconds(now);
        let echo_us = self.echo_offset_us.map_or(0, |offset_us| now_us.wrapping_add(offset_us));
        let fields = [now_us, echo_us, self.received_bytes as u32, self.missing_packets as u32];
        let mut record = [0; FEEDBACK_BYTES];
        record.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        record
    }

    /// Takes the peer's newest record. Returns a round-trip sample if the peer got more packets.
    pub fn handle_record(&mut self, record: &[u8], arrived_at: Instant) -> Option<Duration> {
        let fields: [[u8; 4]; 4] = record.as_chunks().0.try_into().ok()?;
        let [send_time_us, echo_us, received_bytes, lost_packets] = fields.map(u32::from_le_bytes);
        let arrival_us = self.to_microseconds(arrived_at);
        self.echo_offset_us = Some(send_time_us.wrapping_sub(arrival_us));
        extend_total(&mut self.lost_packets, lost_packets, self.sent_packets);
        let has_progress = extend_total(&mut self.delivered_bytes, received_bytes, self.sent_bytes);
        let rtt_us = u64::try_from(arrival_us.wrapping_sub(echo_us).cast_signed()).ok()?;
        (has_progress && echo_us != 0).then(|| Duration::from_micros(rtt_us))
    }
}

/// Advances `total` to the next value whose low bits are `low_bits`, at most `max_total`. Returns whether it grew.
fn extend_total(total: &mut u64, low_bits: u32, max_total: u64) -> bool {
    let increase = u64::from(low_bits.wrapping_sub(*total as u32)).min(max_total - *total);
    *total += increase;
    increase > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_excludes_the_peers_wait_also_when_the_clocks_wrap() {
        let origin = Instant::now();
        for start_ms in [1000, (1 << 32) / 1000 - 50] {
            let get_time = |offset_ms: u64| origin + Duration::from_millis(start_ms + offset_ms);
            let mut local = Feedback::new(origin);
            let mut remote = Feedback::new(origin + Duration::from_millis(3));
            local.record_send(300, 3);
            remote.record_packet(100, 2);
            assert_eq!(remote.handle_record(&local.encode_record(get_time(0)), get_time(10)), None);
            let reply = remote.encode_record(get_time(900));
            assert_eq!(local.handle_record(&reply, get_time(915)), Some(Duration::from_millis(25)));
            assert_eq!((local.delivered_bytes, local.lost_packets), (100, 2));
            assert_eq!(local.handle_record(&remote.encode_record(get_time(950)), get_time(965)), None);
        }
    }
}
