//! How many copies and parity shards one link needs, from the losses that its peer reports.
//!
//! Invariant: losses raise the redundancy at once, and it falls only after a whole window with few of them. A peer that
//! overstates its losses raises the redundancy of its own link only. Memory: O(1).

use stockade_types::{Channel, MAX_COPY_COUNT};

use crate::erasure;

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
/// The loss rate decays by `1 / e` in this many packets. At 1% loss, its standard deviation is then 0.2%.
const LOSS_DECAY_PACKETS: f64 = 1024.0;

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
    totals: (u64, u64),
    /// The decayed counts of sent and of lost packets.
    recent: (f64, f64),
}

impl Redundancy {
    pub fn new() -> Self {
        Self {
            any_loss: LossWindow::default(),
            normal_loss: LossWindow { is_exceeded: true, ..LossWindow::default() },
            heavy_loss: LossWindow::default(),
            totals: (0, 0),
            recent: (0.0, 0.0),
        }
    }

    pub fn record_totals(&mut self, sent_packets: u64, lost_packets: u64) {
        self.any_loss.record_totals(sent_packets, lost_packets);
        self.normal_loss.record_totals(sent_packets, lost_packets);
        self.heavy_loss.record_totals(sent_packets, lost_packets);
        let previous = std::mem::replace(&mut self.totals, (sent_packets, lost_packets));
        let (sent_count, lost_count) =
            ((sent_packets - previous.0) as f64, (lost_packets - previous.1) as f64);
        let decay = 1.0 / (1.0 + sent_count / LOSS_DECAY_PACKETS);
        self.recent = (decay * self.recent.0 + sent_count, decay * self.recent.1 + lost_count);
    }

    /// Rounds up from a quarter of a percent, since too few spare symbols cost more than too many.
    pub fn get_loss_percent(&self) -> u8 {
        (100.0 * self.recent.1 / self.recent.0.max(1.0) + 0.75) as u8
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
    fn loss_percent_follows_a_rise_and_a_fall() {
        let (mut redundancy, mut sent_packets, mut lost_packets) = (Redundancy::new(), 0, 0);
        let percents = [0, 1, 5, 3, 0].map(|loss_percent| {
            for _ in 0..40 {
                (sent_packets, lost_packets) = (sent_packets + 100, lost_packets + loss_percent);
                redundancy.record_totals(sent_packets, lost_packets);
            }
            redundancy.get_loss_percent()
        });
        assert_eq!(percents, [0, 1, 5, 3, 0]);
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
