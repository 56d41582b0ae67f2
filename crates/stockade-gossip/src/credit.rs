//! Credit for the control frames of one link, such as adverts and requests.
//!
//! Invariant: a correct sender never exceeds its credit, under any delay, loss, reordering or pause, because an
//! overrun is judged by the serial numbers that the receiver granted and never by the rate of arrival.
//! Memory: O(1).

use std::time::Duration;

use stockade_types::Instant;

/// The highest rate at which a receiver grants frames. A correct sender needs about half of it at most.
pub const FRAMES_PER_S: u64 = 400;
/// Frames that may be in flight beyond the highest serial number seen, and the credit of a new link.
pub const FRAME_BURST: u64 = 1_000;
const MIN_FRAMES_PER_S: u64 = 125;

#[derive(Debug, PartialEq, Eq)]
pub struct CreditOverrun;

/// The credit fields of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct CreditHeader {
    /// The number of frames that the sender has sent on this link.
    pub serial: u64,
    /// The highest serial number that the receiver may use.
    pub granted: u64,
}

#[derive(Debug)]
pub struct FrameCredit {
    sent_serial: u64,
    send_limit: u64,
    granted: u64,
    granted_at: Instant,
    frame_interval: Duration,
    highest_serial: u64,
    received_count: u64,
}

impl FrameCredit {
    pub fn new(now: Instant) -> Self {
        Self {
            sent_serial: 0,
            send_limit: FRAME_BURST,
            granted: FRAME_BURST,
            granted_at: now,
            frame_interval: Duration::from_micros(1_000_000 / FRAMES_PER_S),
            highest_serial: 0,
            received_count: 0,
        }
    }

    /// Sets the rate of further grants, within the supported range. Credit that was granted stays valid.
    pub fn set_rate(&mut self, frames_per_s: u64) {
        self.frame_interval =
            Duration::from_micros(1_000_000 / frames_per_s.clamp(MIN_FRAMES_PER_S, FRAMES_PER_S));
    }

    /// Spends credit on one frame. `None` if there is none; the caller then sends only [`Self::get_header`].
    pub fn spend_credit(&mut self, now: Instant) -> Option<CreditHeader> {
        (self.sent_serial < self.send_limit).then(|| {
            self.sent_serial += 1;
            self.get_header(now)
        })
    }

    /// Grants the credit that has accrued, and returns a header that spends none.
    pub fn get_header(&mut self, now: Instant) -> CreditHeader {
        let accrued = ((now - self.granted_at).as_micros() / self.frame_interval.as_micros())
            .min(FRAME_BURST.into()) as u32;
        self.granted_at = if u64::from(accrued) == FRAME_BURST {
            now
        } else {
            self.granted_at + self.frame_interval * accrued
        };
        self.granted = (self.granted + u64::from(accrued)).min(self.highest_serial + FRAME_BURST);
        CreditHeader { serial: self.sent_serial, granted: self.granted }
    }

    /// Accounts for a received header, whose frame `spends_credit` or not.
    pub fn receive_header(&mut self, header: CreditHeader, spends_credit: bool) -> Result<(), CreditOverrun> {
        let received_count = self.received_count + u64::from(spends_credit);
        if header.serial.max(received_count) > self.granted {
            return Err(CreditOverrun);
        }
        self.received_count = received_count;
        self.highest_serial = self.highest_serial.max(header.serial).max(received_count);
        self.send_limit = self.send_limit.max(header.granted);
        Ok(())
    }

    /// Returns how many of the peer's frames are lost or still in flight behind a later one.
    pub fn get_missing_count(&self) -> u64 {
        self.highest_serial - self.received_count
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..ProptestConfig::default() })]

        #[test]
        fn a_greedy_correct_sender_never_overruns(steps in prop::collection::vec((0..4u8, 0..3_000usize), 1..60)) {
            let mut now = Instant(0);
            let (mut sender, mut receiver, mut in_flight) = (FrameCredit::new(now), FrameCredit::new(now), Vec::new());
            for (operation, amount) in steps {
                match operation {
                    0 => in_flight.extend((0..amount).map_while(|_| sender.spend_credit(now))),
                    1 => in_flight.truncate(amount),
                    2 => for header in in_flight.drain(..).rev() {
                        prop_assert_eq!(receiver.receive_header(header, true), Ok(()));
                    },
                    _ => {
                        now = now + Duration::from_millis(amount as u64);
                        prop_assert_eq!(sender.receive_header(receiver.get_header(now), false), Ok(()));
                    }
                }
            }
            // Credit returns even if every frame in flight is lost.
            prop_assert_eq!(receiver.receive_header(sender.get_header(now), false), Ok(()));
            now = now + Duration::from_secs(1);
            prop_assert_eq!(sender.receive_header(receiver.get_header(now), false), Ok(()));
            prop_assert!(sender.spend_credit(now).is_some());
        }
    }

    #[test]
    fn detects_a_flood_that_repeats_one_serial_number() {
        let mut receiver = FrameCredit::new(Instant(0));
        let header = CreditHeader { serial: 1, granted: 0 };
        let accepted_count = (0..5_000).filter(|_| receiver.receive_header(header, true).is_ok()).count();
        assert_eq!(accepted_count as u64, FRAME_BURST);
    }
}
