//! How many copies and parity shards one link needs, from the losses that its peer reports.
//!
//! Invariant: losses raise the redundancy at once, and it falls only after a whole window with few of them. A peer that
//! overstates its losses raises the redundancy of its own link only. Memory: O(1).

use stockade_types::Channel;

use crate::{cipher::MAX_COPY_COUNT, erasure};

/// A cumulative frame has one copy while none of this many packets is lost. Whatever the loss rate, about one of this
/// many single copies is therefore lost at most.
pub(crate) const LOSSLESS_WINDOW_PACKETS: u64 = 4096;
/// A duplicated frame has two copies while at most [`MAX_RARE_LOSSES`] of this many packets are lost. They then fail
/// about as rarely as three copies at 1.6% loss.
pub(crate) const LOSS_WINDOW_PACKETS: u64 = 2048;
pub(crate) const MAX_RARE_LOSSES: u64 = 4;
/// A protected frame has more parity while over [`MAX_NORMAL_LOSSES`] of this many packets are lost.
pub(crate) const PARITY_WINDOW_PACKETS: u64 = 512;
const MAX_NORMAL_LOSSES: u64 = 12;

/// Whether over `MAX_LOSSES` packets were lost in the last window. A window has `LENGTH` packets, or ends at that loss.
#[derive(Default)]
struct LossWindow<const LENGTH: u64, const MAX_LOSSES: u64> {
    /// The totals of sent and of lost packets at the start of the current window.
    start: (u64, u64),
    is_exceeded: bool,
}

impl<const LENGTH: u64, const MAX_LOSSES: u64> LossWindow<LENGTH, MAX_LOSSES> {
    fn record_totals(&mut self, sent_packets: u64, lost_packets: u64) {
        let is_exceeded = lost_packets - self.start.1 > MAX_LOSSES;
        if is_exceeded || sent_packets - self.start.0 >= LENGTH {
            *self = Self { start: (sent_packets, lost_packets), is_exceeded };
        }
    }
}

pub(crate) struct Redundancy {
    any_loss: LossWindow<LOSSLESS_WINDOW_PACKETS, 0>,
    normal_loss: LossWindow<LOSS_WINDOW_PACKETS, MAX_RARE_LOSSES>,
    heavy_loss: LossWindow<PARITY_WINDOW_PACKETS, MAX_NORMAL_LOSSES>,
}

impl Redundancy {
    pub fn new() -> Self {
        Self {
            any_loss: LossWindow::default(),
            normal_loss: LossWindow { is_exceeded: true, ..LossWindow::default() },
            heavy_loss: LossWindow::default(),
        }
    }

    pub fn record_totals(&mut self, sent_packets: u64, lost_packets: u64) {
        self.any_loss.record_totals(sent_packets, lost_packets);
        self.normal_loss.record_totals(sent_packets, lost_packets);
        self.heavy_loss.record_totals(sent_packets, lost_packets);
    }

    /// Returns the number of packets that carry a frame of [`Channel::Duplicated`] or [`Channel::Cumulative`].
    pub fn get_copy_count(&self, channel: Channel) -> usize {
        match channel {
            Channel::Cumulative if !self.any_loss.is_exceeded => 1,
            _ => MAX_COPY_COUNT - usize::from(!self.normal_loss.is_exceeded),
        }
    }

    /// Returns the function from a protected frame's data shard count to its parity shard count.
    pub fn get_parity_rule(&self) -> fn(usize) -> usize {
        if self.heavy_loss.is_exceeded { erasure::get_max_parity_count } else { erasure::get_parity_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of 200,000 packets that are lost while cumulative frames have one copy, and the last copy count.
    fn measure_single_copy_losses(packets_per_loss: u64) -> (f64, usize) {
        let (mut redundancy, mut loss_count) = (Redundancy::new(), 0);
        for sent_packets in 1..=200_000 {
            let is_single = redundancy.get_copy_count(Channel::Cumulative) == 1;
            loss_count += u32::from(is_single && sent_packets % packets_per_loss == 0);
            redundancy.record_totals(sent_packets, sent_packets / packets_per_loss);
        }
        (f64::from(loss_count) / 200_000.0, redundancy.get_copy_count(Channel::Cumulative))
    }

    #[test]
    fn single_copies_are_rarely_lost_at_any_loss_rate() {
        for (packets_per_loss, expected_copy_count) in
            [(20, 3), (100, 3), (1_000, 2), (4_100, 2), (10_000, 2), (150_000, 1), (u64::MAX, 1)]
        {
            let (loss_share, copy_count) = measure_single_copy_losses(packets_per_loss);
            assert!(
                loss_share <= 1.0 / 4096.0,
                "packets_per_loss={packets_per_loss}, loss_share={loss_share}"
            );
            assert_eq!(copy_count, expected_copy_count, "packets_per_loss={packets_per_loss}");
        }
    }
}
