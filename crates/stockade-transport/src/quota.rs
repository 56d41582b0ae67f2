//! Read and send quotas of one member. They belong to the member, so a reconnect does not reset them.
//!
//! Invariant: a sender within its [`SendQuota`] stays within the [`ReadQuota`] of a receiver that has the same
//! limits: it uses lower rates and shorter bursts. A read burst also covers the backlog of a paused receiver.
//! The exception is `peer_datagrams_per_s`, which the caller must keep, since only it knows which frames to omit.
//!
//! Packets cost CPU regardless of size, so each is charged [`PACKET_COST`] units of work, and each byte that
//! reaches the application refunds one, except in small plain datagrams. Useful traffic is then limited by bytes,
//! while padding, retransmissions, tiny frames and incomplete shards are limited to `peer_packets_per_s`.
//! A sender cannot know that the network duplicates its packets, so [`MAX_DUPLICATES_PER_PACKET`] cost only bytes.
//! So do further ones within `extra_duplicates_per_s`, which all members share. A member gets a token only while it has
//! recently taken fewer than remain. That divides the rate about equally, and leaves part of the burst to the others.

use std::time::{Duration, Instant};

use stockade_types::{Channel, MAX_COPY_COUNT, MIN_LARGE_DATAGRAM_BYTES};

use crate::{
    Limits, config::MIN_UDP_PAYLOAD_BYTES, packing::RecordKind, shard::SHARD_HEADER_BYTES,
    token_bucket::TokenBucket,
};

const PACKET_COST: f64 = 512.0;
const FRAME_COST: f64 = 64.0;
/// The debt that one read of coalesced packets can cause.
const MAX_READ_COST: f64 = 128.0 * PACKET_COST;
const MAX_DUPLICATES_PER_PACKET: usize = 3;
/// Covers the duplicates of the packets that are in flight at once.
const MAX_DUPLICATE_CREDIT: usize = 8192;
/// Time constant of a member's recent extra duplicates. Below [`READ_BURST`], a single member can use the whole rate.
const EXTRA_DUPLICATE_DECAY: Duration = Duration::from_secs(1);
/// A flood is then read in batches, which costs less per packet.
const MIN_READ_PAUSE: Duration = Duration::from_millis(25);
const READ_BURST: Duration = Duration::from_secs(2);
const READ_BYTES_BURST: Duration = Duration::from_millis(200);
const SEND_BURST: Duration = Duration::from_millis(50);
const MIN_BURST_BYTES: f64 = 128.0 * 1024.0;
const FULL_PACKET_BYTES: f64 = MIN_UDP_PAYLOAD_BYTES as f64;

/// Returns a bucket that is full at whatever rate it is given next.
fn create_full_bucket(now: Instant) -> TokenBucket {
    TokenBucket::new(1.0, Duration::ZERO, f64::MAX, now)
}

/// Returns the refund that one record of a delivered frame earns at least.
fn get_refunded_bytes(kind: RecordKind, size_bytes: usize) -> usize {
    match kind {
        RecordKind::Plain if size_bytes >= MIN_LARGE_DATAGRAM_BYTES => size_bytes,
        RecordKind::Plain | RecordKind::Feedback => 0,
        RecordKind::Duplicated => size_bytes,
        RecordKind::Shard => size_bytes - SHARD_HEADER_BYTES,
    }
}

#[derive(Debug)]
pub(crate) struct ReadQuota {
    bytes: TokenBucket,
    work: TokenBucket,
    datagrams: TokenBucket,
    /// How many duplicates are refunded.
    duplicate_credit: usize,
    /// The size of the packet that is being handled, if it is a duplicate beyond that credit.
    extra_duplicate_bytes: Option<usize>,
    /// The tokens taken from the shared quota, decayed exponentially up to `decayed_at`.
    recent_extra_duplicates: f64,
    decayed_at: Instant,
    is_throttled: bool,
    /// Whether this quota has stopped the reading since the socket was last empty, which explains a backlog.
    pub has_delayed_reads: bool,
    /// Until then, the socket may hold the backlog of a time in which this replica did not read.
    own_backlog_until: Instant,
}

impl ReadQuota {
    pub fn new(limits: &Limits, is_throttled: bool, now: Instant) -> Self {
        let mut quota = Self {
            bytes: create_full_bucket(now),
            work: create_full_bucket(now),
            datagrams: create_full_bucket(now),
            duplicate_credit: 0,
            extra_duplicate_bytes: None,
            recent_extra_duplicates: 0.0,
            decayed_at: now,
            is_throttled,
            has_delayed_reads: false,
            own_backlog_until: now,
        };
        quota.apply_limits(limits);
        quota
    }

    pub fn set_throttled(&mut self, limits: &Limits, is_throttled: bool) {
        self.is_throttled = is_throttled;
        self.apply_limits(limits);
    }

    pub fn apply_limits(&mut self, limits: &Limits) {
        let is_throttled = self.is_throttled;
        let (bytes_per_s, packets_per_s, datagrams_per_s) = if is_throttled {
            (limits.throttled_bytes_per_s, limits.throttled_packets_per_s, limits.throttled_packets_per_s)
        } else {
            (limits.peer_bytes_per_s, limits.peer_packets_per_s, limits.peer_datagrams_per_s)
        };
        // Behind a lost packet, a whole window is charged before its refund.
        let window_cost = limits.window_bytes as f64 / FULL_PACKET_BYTES * PACKET_COST;
        let min_work_burst = if is_throttled { 0.0 } else { 2.0 * window_cost };
        self.bytes.set_rate(bytes_per_s as f64, READ_BYTES_BURST, MIN_BURST_BYTES);
        self.work.set_rate(packets_per_s as f64 * PACKET_COST, READ_BURST, min_work_burst);
        self.datagrams.set_rate(datagrams_per_s as f64, READ_BURST, 1.0);
    }

    pub fn is_available(&mut self, now: Instant) -> bool {
        self.bytes.get_tokens(now) > 0.0 && self.work.get_tokens(now) > 0.0
    }

    /// A backlog that outlasts a burst can exceed the quota, although the member has kept its rate. At up to half of
    /// the quota's rate, it is read within the time in which it arrived.
    pub fn record_read_delay(&mut self, arrived_at: Instant, now: Instant) {
        let delay = now.saturating_duration_since(arrived_at);
        if delay > READ_BYTES_BURST && !self.has_delayed_reads {
            self.own_backlog_until = self.own_backlog_until.max(now + delay);
        }
    }

    /// Returns whether an excess counts in the member's statistics. The quota applies either way.
    pub fn is_excess_attributable(&self, now: Instant) -> bool {
        now >= self.own_backlog_until
    }

    /// Returns whether stream data that has arrived may be split into frames. Only tiny frames make it false.
    pub fn admits_frames(&mut self, now: Instant) -> bool {
        self.work.get_tokens(now) > -MAX_READ_COST
    }

    /// Returns when an exhausted quota admits several packets again.
    pub fn get_resume_time(&mut self, now: Instant) -> Instant {
        now + MIN_READ_PAUSE + self.bytes.get_refill_delay(0.0, now).max(self.work.get_refill_delay(0.0, now))
    }

    pub fn charge_packets(&mut self, packet_count: usize, size_bytes: usize) {
        self.bytes.charge_tokens(size_bytes as f64);
        self.work.charge_tokens(packet_count as f64 * PACKET_COST);
    }

    pub fn record_new_packet(&mut self) {
        self.duplicate_credit = (self.duplicate_credit + MAX_DUPLICATES_PER_PACKET).min(MAX_DUPLICATE_CREDIT);
    }

    /// Refunds the work of a packet that was dropped before its decryption. It then costs [`PACKET_COST`] bytes or
    /// more, so that duplicates cannot exceed the packet rate of large datagrams.
    pub fn refund_duplicate(&mut self, size_bytes: usize) {
        if self.is_throttled {
            return;
        }
        if self.duplicate_credit > 0 {
            self.duplicate_credit -= 1;
            self.convert_work_to_bytes(size_bytes);
        } else {
            self.extra_duplicate_bytes = Some(size_bytes);
        }
    }

    /// Refunds a duplicate beyond the member's credit, within its share of `shared_quota`. Call it after each packet.
    pub fn refund_extra_duplicate(&mut self, shared_quota: &mut TokenBucket, now: Instant) {
        let Some(size_bytes) = self.extra_duplicate_bytes.take() else { return };
        if now > self.decayed_at {
            self.recent_extra_duplicates /=
                (now - self.decayed_at).div_duration_f64(EXTRA_DUPLICATE_DECAY).exp();
            self.decayed_at = now;
        }
        if self.recent_extra_duplicates < shared_quota.get_tokens(now) && shared_quota.try_charge_one(now) {
            self.recent_extra_duplicates += 1.0;
            self.convert_work_to_bytes(size_bytes);
        }
    }

    fn convert_work_to_bytes(&mut self, size_bytes: usize) {
        self.work.refund_tokens(PACKET_COST);
        self.bytes.charge_tokens((PACKET_COST - size_bytes as f64).max(0.0));
    }

    pub fn charge_frame(&mut self) {
        self.work.charge_tokens(FRAME_COST);
    }

    /// Returns whether a plain or duplicated frame is delivered, and if so refunds it.
    pub fn try_admit_datagram(&mut self, kind: RecordKind, size_bytes: usize, now: Instant) -> bool {
        let is_admitted = size_bytes >= MIN_LARGE_DATAGRAM_BYTES || self.datagrams.try_charge_one(now);
        if is_admitted {
            let copy_count = if kind == RecordKind::Duplicated { MAX_COPY_COUNT } else { 1 };
            self.refund_payload(copy_count * get_refunded_bytes(kind, size_bytes));
        }
        is_admitted
    }

    pub fn refund_payload(&mut self, size_bytes: usize) {
        self.work.refund_tokens(size_bytes as f64);
    }

    /// Pays for the acknowledgements that `sent_bytes` elicit.
    pub fn refund_acknowledgements(&mut self, sent_bytes: usize) {
        self.work.refund_tokens(sent_bytes as f64 / 8.0);
    }
}

#[derive(Debug)]
pub(crate) struct SendQuota {
    bytes: TokenBucket,
    /// One token per QUIC send, or per [`PACKET_COST`] of datagram work. When they run out, frames wait and share packets.
    sends: TokenBucket,
}

impl SendQuota {
    pub fn new(limits: &Limits, now: Instant) -> Self {
        let mut quota = Self { bytes: create_full_bucket(now), sends: create_full_bucket(now) };
        quota.apply_limits(limits);
        quota
    }

    pub fn apply_limits(&mut self, limits: &Limits) {
        self.bytes.set_rate(0.95 * limits.peer_bytes_per_s as f64, SEND_BURST, MIN_BURST_BYTES);
        self.sends.set_rate(0.75 * limits.peer_packets_per_s as f64, READ_BURST / 4, 1.0);
    }

    pub fn is_available(&mut self, now: Instant) -> bool {
        self.bytes.get_tokens(now) > 0.0 && self.sends.get_tokens(now) > 0.0
    }

    /// Returns the bytes available to a stream, after a reserve for the channels of higher priority.
    pub fn get_stream_bytes(&mut self, channel: Channel, now: Instant) -> f64 {
        let reserved_fraction = match channel {
            Channel::Control => 0.0,
            Channel::Batch => 0.25,
            _ => 0.5,
        };
        self.bytes.get_tokens(now) - reserved_fraction * self.bytes.get_burst()
    }

    pub fn charge_bytes(&mut self, size_bytes: usize) {
        self.bytes.charge_tokens(size_bytes as f64);
    }

    pub fn charge_quic_send(&mut self) {
        self.sends.charge_tokens(1.0);
    }

    /// Returns what a record costs its receiver, net of the refund.
    pub fn get_record_work(kind: RecordKind, size_bytes: usize) -> f64 {
        FRAME_COST - get_refunded_bytes(kind, size_bytes) as f64
    }

    /// `record_work` is the sum of [`Self::get_record_work`] over the packets' records.
    pub fn charge_datagram_work(&mut self, packet_count: usize, record_work: f64) {
        self.sends.refund_tokens(-(packet_count as f64 + record_work / PACKET_COST));
    }

    /// Mirrors [`ReadQuota::refund_payload`] at the receiver.
    pub fn refund_payload(&mut self, size_bytes: usize) {
        self.sends.refund_tokens(size_bytes as f64 / FULL_PACKET_BYTES);
    }

    /// Mirrors [`ReadQuota::refund_acknowledgements`] at the receiver.
    pub fn refund_acknowledgements(&mut self, received_bytes: usize) {
        self.sends.refund_tokens(received_bytes as f64 / 16.0 / PACKET_COST);
    }
}

pub(crate) fn create_handshake_quota(handshakes_per_s: u64, now: Instant) -> TokenBucket {
    TokenBucket::new(handshakes_per_s as f64, READ_BURST, 1.0, now)
}

pub(crate) fn create_duplicate_quota(limits: &Limits, now: Instant) -> TokenBucket {
    TokenBucket::new(limits.extra_duplicates_per_s as f64, READ_BURST, 1.0, now)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many duplicates `member_count` members can send together at one instant.
    fn count_admitted_duplicates(limits: &Limits, member_count: usize, is_throttled: bool) -> u64 {
        let now = Instant::now();
        let (mut shared_quota, mut duplicate_count) = (create_duplicate_quota(limits, now), 0);
        for _ in 0..member_count {
            let mut quota = ReadQuota::new(limits, is_throttled, now);
            while quota.is_available(now) {
                quota.charge_packets(1, 100);
                quota.refund_duplicate(100);
                quota.refund_extra_duplicate(&mut shared_quota, now);
                duplicate_count += 1;
            }
        }
        duplicate_count
    }

    #[test]
    fn members_share_the_extra_duplicates_and_throttled_ones_get_none() {
        for (is_throttled, expected) in [(false, 1_000 * READ_BURST.as_secs()), (true, 0)] {
            let [lower_count, higher_count] = [1, 1_001].map(|extra_duplicates_per_s| {
                count_admitted_duplicates(
                    &Limits { extra_duplicates_per_s, ..Limits::default() },
                    13,
                    is_throttled,
                )
            });
            assert_eq!(higher_count - lower_count, expected, "is_throttled={is_throttled}");
        }
    }

    #[test]
    fn default_shared_quota_at_most_doubles_the_packets_of_13_members() {
        let [lower_count, default_count] =
            [1, Limits::default().extra_duplicates_per_s].map(|extra_duplicates_per_s| {
                count_admitted_duplicates(
                    &Limits { extra_duplicates_per_s, peer_bytes_per_s: 1 << 32, ..Limits::default() },
                    13,
                    false,
                )
            });
        let own_count = (1 + MAX_DUPLICATES_PER_PACKET as u64) * lower_count;
        assert!(
            default_count - lower_count <= own_count,
            "lower_count={lower_count}, default_count={default_count}"
        );
    }

    /// Returns the duplicates per second that the last of `member_count` flooding members gets admitted.
    fn count_last_members_duplicates(limits: &Limits, member_count: usize) -> u64 {
        let start = Instant::now();
        let mut shared_quota = create_duplicate_quota(limits, start);
        let mut quotas: Vec<_> = (0..member_count).map(|_| ReadQuota::new(limits, false, start)).collect();
        let mut last_second_count = 0;
        for elapsed_ms in (0..15_000).step_by(25) {
            let now = start + Duration::from_millis(elapsed_ms);
            for (index, quota) in quotas.iter_mut().enumerate() {
                while quota.is_available(now) {
                    quota.charge_packets(1, 100);
                    quota.refund_duplicate(100);
                    quota.refund_extra_duplicate(&mut shared_quota, now);
                    last_second_count += u64::from(index + 1 == member_count && elapsed_ms >= 14_000);
                }
            }
        }
        last_second_count
    }

    /// A path duplicates 400 packets/s 50 times. The receiver cannot distinguish it from the 13 hostile members.
    #[test]
    #[should_panic(expected = "hostile members throttle the duplicating path")]
    fn duplicating_path_is_not_throttled_beside_f_members_that_send_duplicates() {
        let (limits, required_count) = (Limits::default(), 400 * 50);
        assert!(count_last_members_duplicates(&limits, 1) >= required_count);
        let admitted_count = count_last_members_duplicates(&limits, 14);
        assert!(
            admitted_count >= required_count,
            "hostile members throttle the duplicating path to {admitted_count} duplicates/s"
        );
    }

    #[test]
    fn last_member_of_each_read_pass_gets_four_fifths_of_an_equal_share_of_the_extra_duplicates() {
        let limits = Limits::default();
        for member_count in [1, 2, 14] {
            let last_second_count = count_last_members_duplicates(&limits, member_count);
            let expected =
                limits.extra_duplicates_per_s / member_count as u64 * 4 / 5 + limits.peer_packets_per_s;
            assert!(
                last_second_count >= expected,
                "member_count={member_count}, last_second_count={last_second_count}, expected={expected}"
            );
        }
    }

    /// The first member is hostile, and the second is behind a duplicating path.
    #[test]
    fn member_keeps_a_share_of_the_extra_duplicates_beside_a_hostile_one() {
        let [lower_count, higher_count] = [1, 1_001].map(|extra_duplicates_per_s| {
            let limits = Limits { extra_duplicates_per_s, ..Limits::default() };
            count_admitted_duplicates(&limits, 2, false) - count_admitted_duplicates(&limits, 1, false)
        });
        assert!(higher_count > lower_count, "one member used the whole shared quota");
    }
}
