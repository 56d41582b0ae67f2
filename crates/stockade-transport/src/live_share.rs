//! Lets a member that catches up receive history in place of the slices that it is not sent.
//!
//! Invariant: a link's urgent bytes and its history outside the budgets together stay within the urgent bytes of a
//! typical link, so a member gains no bandwidth by pretending to lag.
//! Rationale: the catch-up budget and the background pacers yield to the group's load, and all lagging members share them.
//! The slices of `n - f` members carry more than the payload, so this share alone keeps pace with any load, and the
//! budget only has to close the gap. Measurements: `journal/catch-up-rate.md`.

#[derive(Debug, Default)]
pub(crate) struct LiveShare {
    /// The urgent bytes that the link has sent in the current round.
    pub round_bytes: usize,
    /// The history that the link may send outside the budgets.
    pub credit_bytes: usize,
}

impl LiveShare {
    /// Credit beyond the link's `queued_bytes` of history lapses, so that no burst can be saved up.
    pub fn finish_round(&mut self, typical_bytes: usize, queued_bytes: usize) {
        let sent_bytes = std::mem::take(&mut self.round_bytes);
        self.credit_bytes = (self.credit_bytes + typical_bytes).saturating_sub(sent_bytes).min(queued_bytes);
    }
}

/// Returns the highest of `round_bytes` after a third is excluded. Neither faulty members nor the leader, whose link
/// carries batches, can then raise it, and lagging members cannot lower it.
pub(crate) fn select_typical_bytes(mut round_bytes: Vec<usize>) -> usize {
    round_bytes.sort_unstable_by_key(|&bytes| std::cmp::Reverse(bytes));
    round_bytes.get(round_bytes.len() / 3).copied().unwrap_or(0)
}
