//! Remembers the messages that a late replica has refused, so that it admits them when they return.
//!
//! Rationale: the refusal sends a client to a faster entry. One that returns knows no other, and a hostile leader must
//! not be able to deny it service.
//! Memory: the fingerprints of at most twice [`GENERATION_SIZE`] messages.

use std::collections::BTreeSet;

use stockade_types::Digest;

/// Covers the time to a retry at the highest load of one entry.
const GENERATION_SIZE: usize = 1 << 13;

#[derive(Debug, Default)]
pub(crate) struct RedirectedMessages {
    newer: BTreeSet<u64>,
    older: BTreeSet<u64>,
}

impl RedirectedMessages {
    /// Records an offer of the message `id`, and returns whether it is the first one.
    pub fn record_offer(&mut self, id: Digest) -> bool {
        if self.newer.len() >= GENERATION_SIZE {
            self.older = std::mem::take(&mut self.newer);
        }
        let fingerprint = u64::from_le_bytes(std::array::from_fn(|index| id.0[index]));
        !self.older.contains(&fingerprint) && self.newer.insert(fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remembers_every_message_of_the_last_generation() {
        let to_id = |index: usize| Digest(std::array::from_fn(|byte| (index << 16).to_le_bytes()[byte % 8]));
        let mut messages = RedirectedMessages::default();
        assert!((0..3 * GENERATION_SIZE - 1).all(|index| messages.record_offer(to_id(index))));
        assert!((GENERATION_SIZE..3 * GENERATION_SIZE - 1).all(|index| !messages.record_offer(to_id(index))));
        assert!(messages.record_offer(to_id(0)));
    }
}
