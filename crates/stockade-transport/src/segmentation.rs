//! Detects a path that delivers single packets but no segmented sends, such as a device with a faulty checksum offload.
//!
//! Invariant: a link gives up segmentation only on evidence from its peer: packets keep being lost and others keep
//! arriving, and all that arrived could have been sent singly. A partition or a long round trip gives no such evidence.
//! A hostile peer can fake it, and then costs one system call per packet of its own link.

/// This many checks with evidence end segmentation for the life of the link.
const MAX_FAILED_CHECKS: u32 = 4;
/// A lost segmented send is at least this many packets.
const MIN_LOST_PACKETS: u64 = 2;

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
}
