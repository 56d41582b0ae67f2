//! Detects a path that delivers single packets but no segmented sends, such as a device with a faulty checksum offload,
//! or none above the MTU, such as a filter that treats a send as one packet.
//!
//! Invariant: a link gives up segmentation only on evidence from its peer: packets keep being lost and others keep
//! arriving, and all that arrived could have been sent singly. A partition or a long round trip gives no such evidence.
//! A hostile peer can fake it, and then costs one system call per packet of its own link.

use stockade_types::MAX_PACKET_BYTES;

/// This many checks with evidence end segmentation for the life of the link.
const MAX_FAILED_CHECKS: u32 = 4;
/// A lost segmented send is at least this many packets.
const MIN_LOST_PACKETS: u64 = 2;
/// Evidence about large sends expires after this many checks without more. They exceed the longest round trip.
const MAX_EVIDENCE_AGE_CHECKS: u32 = 40;

/// Judges all segmented sends of datagram packets.
#[derive(Default)]
pub(crate) struct SegmentationMonitor {
    /// The peer's totals of datagram packets at the last check.
    delivered_bytes: u64,
    lost_packets: u64,
    /// The fields below start again whenever a segmented send must have arrived.
    confirmed_bytes: u64,
    single_bytes: u64,
    has_segmented_sends: bool,
    failed_check_count: u32,
    /// The next segmented send has its first packet sent singly, so that the peer notices the missing ones.
    needs_probe: bool,
}

impl SegmentationMonitor {
    pub fn is_segmentation_broken(&self) -> bool {
        self.failed_check_count >= MAX_FAILED_CHECKS
    }

    /// Returns whether segmentation was still in use.
    pub fn end_segmentation(&mut self) -> bool {
        std::mem::replace(&mut self.failed_check_count, MAX_FAILED_CHECKS) < MAX_FAILED_CHECKS
    }

    /// Records a send of datagram packets, and returns how many of its leading packets must leave singly.
    pub fn record_send(&mut self, size_bytes: usize, segment_bytes: usize) -> usize {
        if self.is_segmentation_broken() {
            return usize::MAX;
        }
        let single_count = usize::from(size_bytes > segment_bytes && std::mem::take(&mut self.needs_probe));
        let is_segmented = size_bytes > (single_count + 1) * segment_bytes;
        self.has_segmented_sends |= is_segmented;
        self.single_bytes += (if is_segmented { single_count * segment_bytes } else { size_bytes }) as u64;
        single_count
    }

    /// Takes the peer's totals of datagram packets. Returns `true` once, when segmentation ends.
    pub fn check_totals(&mut self, delivered_bytes: u64, lost_packets: u64) -> bool {
        if self.is_segmentation_broken() {
            return false;
        }
        if delivered_bytes - self.confirmed_bytes > self.single_bytes {
            *self = Self { confirmed_bytes: delivered_bytes, ..Self::default() };
        } else if self.has_segmented_sends {
            let has_evidence = delivered_bytes > self.delivered_bytes
                && lost_packets - self.lost_packets >= MIN_LOST_PACKETS;
            self.failed_check_count += u32::from(has_evidence);
            self.needs_probe = true;
        }
        (self.delivered_bytes, self.lost_packets) = (delivered_bytes, lost_packets);
        self.is_segmentation_broken()
    }
}

/// Judges the segmented sends above the MTU, of either datagram or QUIC packets.
///
/// Small sends can outnumber them, so a check has evidence only if its losses amount to most of the large sends.
#[derive(Default)]
pub(crate) struct LargeSendMonitor {
    /// The peer's totals at the last check.
    delivered_bytes: u64,
    lost_packets: u64,
    /// The large sends since the last check.
    large_bytes: u64,
    large_packet_count: u64,
    /// Sent in other sends, and delivered, since the last check at which `failed_check_count` was 0.
    small_bytes: u64,
    confirmed_bytes: u64,
    failed_check_count: u32,
    evidence_age_checks: u32,
    /// The next large send has its first packet sent singly, so that the peer notices the missing ones.
    needs_probe: bool,
}

impl LargeSendMonitor {
    /// Records a send on a path with an MTU of `path_payload_bytes`. Returns how many of its leading packets must leave
    /// singly, which is at least `min_single_count`.
    pub fn record_send(
        &mut self,
        size_bytes: usize,
        segment_bytes: usize,
        min_single_count: usize,
        path_payload_bytes: usize,
    ) -> usize {
        // QUIC lowers its estimate of the MTU on such a path.
        let max_small_bytes = path_payload_bytes.max(MAX_PACKET_BYTES).max(segment_bytes);
        let is_probe = size_bytes > max_small_bytes && std::mem::take(&mut self.needs_probe);
        let single_count = min_single_count.max(is_probe.into());
        let segmented_bytes = size_bytes.saturating_sub(single_count.saturating_mul(segment_bytes));
        let large_bytes = if segmented_bytes > max_small_bytes { segmented_bytes } else { 0 };
        self.large_bytes += large_bytes as u64;
        self.large_packet_count += large_bytes.div_ceil(segment_bytes.max(1)) as u64;
        self.small_bytes += (size_bytes - large_bytes) as u64;
        single_count
    }

    /// Takes the peer's totals, and returns whether the path loses every large send.
    pub fn check_totals(&mut self, delivered_bytes: u64, lost_packets: u64) -> bool {
        let new_bytes = delivered_bytes - self.delivered_bytes;
        let has_evidence = (1..self.large_bytes).contains(&new_bytes)
            && lost_packets - self.lost_packets >= MIN_LOST_PACKETS.max(self.large_packet_count / 2);
        self.confirmed_bytes += new_bytes;
        self.evidence_age_checks = if has_evidence { 0 } else { self.evidence_age_checks + 1 };
        let has_large_arrival = self.confirmed_bytes > self.small_bytes;
        let needs_probe = !has_large_arrival && (self.needs_probe || self.large_bytes > 0);
        self.failed_check_count += u32::from(has_evidence);
        if has_large_arrival
            || self.failed_check_count == 0
            || self.evidence_age_checks > MAX_EVIDENCE_AGE_CHECKS
        {
            *self = Self::default();
        }
        (self.delivered_bytes, self.lost_packets, self.needs_probe) =
            (delivered_bytes, lost_packets, needs_probe);
        (self.large_bytes, self.large_packet_count) = (0, 0);
        self.failed_check_count >= MAX_FAILED_CHECKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes `send_count` sends of three packets before each of 400 checks. `is_delivered` gets the index of the check
    /// and whether the packet left singly. Returns whether segmentation ended.
    fn run_path(send_count: usize, mut is_delivered: impl FnMut(usize, bool) -> bool) -> bool {
        let mut monitor = SegmentationMonitor::default();
        let (mut delivered_bytes, mut lost_packets, mut gap_count) = (0, 0, 0);
        (0..400).any(|check_index| {
            for _ in 0..send_count {
                let single_count = monitor.record_send(450, 150);
                for packet_index in 0..3 {
                    if is_delivered(check_index, packet_index < single_count) {
                        delivered_bytes += 150;
                        lost_packets += std::mem::take(&mut gap_count);
                    } else {
                        gap_count += 1;
                    }
                }
            }
            monitor.check_totals(delivered_bytes, lost_packets)
        })
    }

    #[test]
    fn ends_segmentation_once_only_single_packets_arrive() {
        for send_count in [1, 6, 100] {
            assert!(run_path(send_count, |check_index, is_single| is_single || check_index < 390));
        }
    }

    #[test]
    fn keeps_segmentation_across_partitions_and_periodic_loss() {
        for send_count in [1, 6, 100] {
            let mut packet_count = 0;
            let is_delivered = |check_index, _| {
                packet_count += 1;
                check_index % 50 >= 19 && packet_count % 5 != 0
            };
            assert!(!run_path(send_count, is_delivered), "send_count {send_count}");
        }
    }

    /// Makes 20 small sends and `send_count` large ones of 10 packets before each of 4,000 checks. The peer's totals
    /// lag by `lag_checks`. `is_delivered` gets the index of the check and whether the packet left in a large send.
    /// Returns whether segmentation ended.
    fn run_large_sends(
        send_count: usize,
        lag_checks: usize,
        mut is_delivered: impl FnMut(usize, bool) -> bool,
    ) -> bool {
        let mut monitor = LargeSendMonitor::default();
        let mut totals = vec![(0, 0); lag_checks + 1];
        (0..4_000).any(|check_index| {
            let (mut delivered_bytes, mut lost_packets) = totals[check_index + lag_checks];
            for (packet_count, segment_bytes) in [vec![(10, 1_400); send_count], vec![(3, 150); 20]].concat()
            {
                let single_count = monitor.record_send(packet_count * segment_bytes, segment_bytes, 0, 1_472);
                for packet_index in 0..packet_count {
                    match is_delivered(check_index, packet_count == 10 && packet_index >= single_count) {
                        true => delivered_bytes += segment_bytes as u64,
                        false => lost_packets += 1,
                    }
                }
            }
            totals.push((delivered_bytes, lost_packets));
            monitor.check_totals(totals[check_index + 1].0, totals[check_index + 1].1)
        })
    }

    #[test]
    fn ends_segmentation_once_only_small_sends_arrive() {
        for (send_count, lag_checks) in [(1, 0), (6, 0), (100, 0), (1, 4), (100, 4)] {
            let is_delivered = |check_index, is_large: bool| !is_large || check_index < 3_984;
            assert!(run_large_sends(send_count, lag_checks, is_delivered), "send_count {send_count}");
        }
    }

    #[test]
    fn keeps_large_sends_across_partitions_and_random_loss() {
        for (send_count, lag_checks) in [(0, 0), (1, 0), (6, 0), (100, 0), (1, 4), (100, 4)] {
            let mut random_state = 1_u64;
            let is_delivered = |check_index, _| {
                random_state = random_state.wrapping_mul(6364136223846793005).wrapping_add(1);
                check_index % 50 >= 19 && !(random_state >> 32).is_multiple_of(5)
            };
            assert!(!run_large_sends(send_count, lag_checks, is_delivered), "send_count {send_count}");
        }
    }
}
