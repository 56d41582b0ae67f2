//! The cumulative credit of one link, for control frames, requests, batches, symbols and fragments.
//!
//! Invariant: a correct sender never exceeds its credit, under any delay, loss, reordering or pause, because an
//! overrun is judged by the amounts that the receiver granted and never by the rate of arrival. Credit is never
//! revoked, is independent of views and epochs, and advances over lost frames.
//! Memory: O(1).

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Instant, read_varint, write_varint};

use crate::TokenBucket;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CreditOverrun;

/// One kind of credit in both directions, as its sender states it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// What the sender has spent on this link.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub spent: u64,
    /// What the receiver may spend on this link.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub granted: u64,
}

/// The credit fields of a control frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditHeader {
    /// `frames.spent` is also the frame's serial number.
    pub frames: Grant,
    pub requests: Grant,
    pub batch_bytes: Grant,
    pub symbol_bytes: Grant,
    pub fragment_bytes: Grant,
}

impl CreditHeader {
    /// Returns the grants in the order of [`CreditKind`].
    pub fn to_grants(self) -> [Grant; CREDIT_KIND_COUNT] {
        [self.frames, self.requests, self.batch_bytes, self.symbol_bytes, self.fragment_bytes]
    }

    pub fn from_grants(grants: [Grant; CREDIT_KIND_COUNT]) -> Self {
        let [frames, requests, batch_bytes, symbol_bytes, fragment_bytes] = grants;
        Self { frames, requests, batch_bytes, symbol_bytes, fragment_bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CreditKind {
    Frames,
    Requests,
    BatchBytes,
    SymbolBytes,
    /// The batches of the bulk lane, from their owner to the leader.
    FragmentBytes,
}

pub const CREDIT_KIND_COUNT: usize = CreditKind::FragmentBytes as usize + 1;

/// One kind of credit on one link, in both directions.
#[derive(Debug)]
pub(crate) struct Credit {
    spent: u64,
    spending_limit: u64,
    granted: u64,
    /// The most that the peer has shown to have spent, lost frames included.
    peer_spent: u64,
    received: u64,
}

impl Credit {
    pub fn new(initial: u64) -> Self {
        Self { spent: 0, spending_limit: initial, granted: initial, peer_spent: 0, received: 0 }
    }

    /// Returns what this member may still spend.
    pub fn get_available(&self) -> u64 {
        self.spending_limit - self.spent
    }

    pub fn get_peer_spent(&self) -> u64 {
        self.peer_spent
    }

    /// Returns what the peer may still spend.
    pub fn get_outstanding(&self) -> u64 {
        self.granted - self.peer_spent
    }

    /// Spends `amount` if `reserved` remains afterwards, and returns whether it did.
    pub fn try_spend(&mut self, amount: u64, reserved: u64) -> bool {
        let is_available = amount + reserved <= self.get_available();
        if is_available {
            self.spent += amount;
        }
        is_available
    }

    /// Grants from `tokens` until `window` is outstanding. A smaller window than before revokes nothing.
    pub fn issue_grant(&mut self, now: Instant, window: u64, tokens: &mut TokenBucket) -> Grant {
        let added = window.saturating_sub(self.get_outstanding()).min(tokens.get_available(now));
        tokens.consume_with_debt(now, added);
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

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..ProptestConfig::default() })]

        #[test]
        fn a_greedy_correct_sender_never_overruns(steps in prop::collection::vec((0..5u8, 0..3_000usize), 1..60)) {
            let (mut now, mut window, mut tokens) = (Instant(0), 1_000, TokenBucket::new(400, 1_000));
            let mut no_tokens = TokenBucket::new(0, 0);
            let (mut sender, mut receiver, mut in_flight) = (Credit::new(500), Credit::new(500), Vec::new());
            for (operation, amount) in steps {
                match operation {
                    0 => in_flight.extend((0..amount).map_while(|_| sender.try_spend(3, 0).then(|| sender.issue_grant(now, 0, &mut no_tokens)))),
                    1 => in_flight.truncate(amount),
                    2 => for grant in in_flight.drain(..).rev() {
                        prop_assert_eq!(receiver.receive_amount(3).and(receiver.receive_grant(grant)), Ok(()));
                    },
                    3 => window = 3 + amount as u64,
                    _ => {
                        now = now + Duration::from_millis(amount as u64);
                        prop_assert_eq!(sender.receive_grant(receiver.issue_grant(now, window, &mut tokens)), Ok(()));
                    }
                }
            }
            // Credit returns even if every frame in flight is lost.
            prop_assert_eq!(receiver.receive_grant(sender.issue_grant(now, 0, &mut no_tokens)), Ok(()));
            now = now + Duration::from_secs(1);
            prop_assert_eq!(sender.receive_grant(receiver.issue_grant(now, window, &mut tokens)), Ok(()));
            prop_assert!(sender.try_spend(3, 0));
        }
    }

    #[test]
    fn detects_a_flood_that_understates_what_it_spent() {
        let mut receiver = Credit::new(500);
        assert_eq!((0..5_000).filter(|_| receiver.receive_amount(1).is_ok()).count(), 500);
        assert_eq!(receiver.receive_grant(Grant { spent: 501, granted: 0 }), Err(CreditOverrun));
    }
}
