//! Remembers the messages that a late replica has refused, so that it admits them when they return.
//!
//! Rationale: the refusal sends a client to a faster entry. One that returns knows no other, and a hostile leader must
//! not be able to deny it service.
//! Memory: [`SLOT_COUNT`] fingerprints, allocated at the first refusal. A collision costs one further refusal.

use stockade_types::Digest;

/// Covers the time to a retry at the highest load of one entry.
const SLOT_COUNT: usize = 1 << 14;

#[derive(Debug, Default)]
pub(crate) struct RedirectedMessages {
    fingerprints: Vec<u64>,
}

impl RedirectedMessages {
    /// Records an offer of the message `id`, and returns whether it is the first one.
    pub fn record_offer(&mut self, id: Digest) -> bool {
        let fingerprint = u64::from_le_bytes(std::array::from_fn(|index| id.0[index]));
        self.fingerprints.resize(SLOT_COUNT, 0);
        std::mem::replace(&mut self.fingerprints[fingerprint as usize % SLOT_COUNT], fingerprint)
            != fingerprint
    }
}
