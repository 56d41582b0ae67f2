//! The standing requests of one link: cumulative credit for control frames, batches and symbols.
//!
//! Invariant: a correct sender never exceeds its credit, under any delay, loss, reordering or pause, because an
//! overrun is judged by the amounts that the receiver granted and never by the rate of arrival. Credit is never
//! revoked, is independent of views and epochs, and advances over lost frames.
//! Memory: O(1).

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::Instant;

use crate::TokenBucket;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CreditOverrun;

/// One kind of credit in both directions, as its sender states it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// What the sender has spent on this link.
    pub spent: u64,
    /// What the receiver may spend on this link.
    pub granted: u64,
}

/// The credit fields of a control frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditHeader {
    /// `frames.spent` is also the frame's serial number.
    pub frames: Grant,
    pub batch_bytes: Grant,
    pub symbol_bytes: Grant,
}

/// How fast credit is granted, and how much of it may be unspent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CreditLimit {
    pub rate_per_s: u64,
    pub window: u64,
}

#[derive(Debug)]
pub(crate) struct Credit {
    spent: u64,
    spending_limit: u64,
    granted: u64,
    grants: TokenBucket,
    window: u64,
    /// The most that the peer has shown to have spent, lost frames included.
    peer_spent: u64,
    received: u64,
}

impl Credit {
    pub fn new(initial: u64, limit: CreditLimit) -> Self {
        Self {
            spent: 0,
            spending_limit: initial,
            granted: initial,
            grants: TokenBucket::new(limit.rate_per_s, limit.window),
            window: limit.window,
            peer_spent: 0,
            received: 0,
        }
    }

    /// Applies to further grants. Credit that was granted stays valid.
    pub fn set_limit(&mut self, limit: CreditLimit) {
        self.grants = TokenBucket::new(limit.rate_per_s, limit.window);
        self.window = limit.window;
    }

    pub fn can_spend(&self, amount: u64) -> bool {
        amount <= self.spending_limit - self.spent
    }

    /// Spends `amount` if all of it is available, and returns whether it was.
    pub fn try_spend(&mut self, amount: u64) -> bool {
        let is_available = self.can_spend(amount);
        if is_available {
            self.spent += amount;
        }
        is_available
    }

    /// Grants the credit that has accrued.
    pub fn issue_grant(&mut self, now: Instant) -> Grant {
        let added =
            (self.peer_spent + self.window).saturating_sub(self.granted).min(self.grants.get_available(now));
        self.grants.consume_with_debt(now, added);
        self.granted += added;
        Grant { spent: self.spent, granted: self.granted }
    }

    /// Accounts for a received frame that spent `amount`.
    pub fn receive_amount(&mut self, amount: u64) -> Result<(), CreditOverrun> {
        if self.received + amount > self.granted {
            return Err(CreditOverrun);
        }
        self.received += amount;
        self.peer_spent = self.peer_spent.max(self.received);
        Ok(())
    }

    pub fn receive_grant(&mut self, grant: Grant) -> Result<(), CreditOverrun> {
        if grant.spent > self.granted {
            return Err(CreditOverrun);
        }
        self.peer_spent = self.peer_spent.max(grant.spent);
        self.spending_limit = self.spending_limit.max(grant.granted);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    const LIMIT: CreditLimit = CreditLimit { rate_per_s: 400, window: 1_000 };

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..ProptestConfig::default() })]

        #[test]
        fn a_greedy_correct_sender_never_overruns(steps in prop::collection::vec((0..5u8, 0..3_000usize), 1..60)) {
            let mut now = Instant(0);
            let (mut sender, mut receiver, mut in_flight) = (Credit::new(500, LIMIT), Credit::new(500, LIMIT), Vec::new());
            for (operation, amount) in steps {
                match operation {
                    0 => in_flight.extend((0..amount).map_while(|_| sender.try_spend(3).then(|| sender.issue_grant(now)))),
                    1 => in_flight.truncate(amount),
                    2 => for grant in in_flight.drain(..).rev() {
                        prop_assert_eq!(receiver.receive_amount(3).and(receiver.receive_grant(grant)), Ok(()));
                    },
                    3 => receiver.set_limit(CreditLimit { window: 3 + amount as u64, ..LIMIT }),
                    _ => {
                        now = now + Duration::from_millis(amount as u64);
                        prop_assert_eq!(sender.receive_grant(receiver.issue_grant(now)), Ok(()));
                    }
                }
            }
            // Credit returns even if every frame in flight is lost.
            prop_assert_eq!(receiver.receive_grant(sender.issue_grant(now)), Ok(()));
            now = now + Duration::from_secs(1);
            prop_assert_eq!(sender.receive_grant(receiver.issue_grant(now)), Ok(()));
            prop_assert!(sender.try_spend(3));
        }
    }

    #[test]
    fn detects_a_flood_that_understates_what_it_spent() {
        let mut receiver = Credit::new(500, LIMIT);
        assert_eq!((0..5_000).filter(|_| receiver.receive_amount(1).is_ok()).count(), 500);
        assert_eq!(receiver.receive_grant(Grant { spent: 501, granted: 0 }), Err(CreditOverrun));
    }
}
