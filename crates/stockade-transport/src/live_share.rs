//! Lets a member that catches up receive history in place of the slices that it is not sent, at once or later.
//!
//! Invariant: a member's urgent bytes and its history outside the base rate together stay within the urgent bytes of a
//! typical link, so a member gains no bandwidth by pretending to lag or to be down.
//! Rationale: the catch-up budget and the background pacers yield to the group's load, and all lagging members share them.
//! The slices of `n - f` members carry more than the payload, so this share alone keeps pace with any load, and what a
//! member has saved while it was away closes its gap. Measurements: `journal/catch-up-rate.md` and
//! `journal/flood-prices.md`.

use std::time::Duration;

/// The time constant with which saved bytes lapse. It bounds them to this much of a typical link's traffic.
const SAVED_BYTES_DECAY: Duration = Duration::from_secs(600);

/// It belongs to the member, and also accrues without a link.
#[derive(Debug, Default)]
pub(crate) struct LiveShare {
    /// The urgent bytes that the member was sent in the current round.
    pub round_bytes: usize,
    /// The history that may be sent outside the budgets and the pacers.
    pub credit_bytes: usize,
    /// The history that may be sent outside the base rate, but within the catch-up budget and the pacers.
    pub saved_bytes: usize,
}

impl LiveShare {
    /// Credit beyond the link's `queued_bytes` of history is saved, so that no unpaced burst can accrue.
    pub fn finish_round(&mut self, duration: Duration, typical_bytes: usize, queued_bytes: usize) {
        let sent_bytes = std::mem::take(&mut self.round_bytes);
        let kept_bytes = self.saved_bytes as f64 / duration.div_duration_f64(SAVED_BYTES_DECAY).exp();
        let unused_bytes = self.credit_bytes + typical_bytes;
        self.credit_bytes = unused_bytes.saturating_sub(sent_bytes).min(queued_bytes);
        self.saved_bytes =
            (kept_bytes as usize + unused_bytes - self.credit_bytes).saturating_sub(sent_bytes);
    }
}

/// Returns the highest of `round_bytes` after a third is excluded. Neither faulty members nor the leader, whose link
/// carries batches, can then raise it, and lagging members cannot lower it.
pub(crate) fn select_typical_bytes(mut round_bytes: Vec<usize>) -> usize {
    round_bytes.sort_unstable_by_key(|&bytes| std::cmp::Reverse(bytes));
    round_bytes.get(round_bytes.len() / 3).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_millis(25);

    /// Returns the saved megabytes after `duration_s` in which a typical link was sent 200 kB/s.
    fn save_for(duration_s: usize, sent_bytes_per_s: [usize; 2]) -> usize {
        let mut share = LiveShare::default();
        for index in 0..duration_s * 40 {
            share.round_bytes = sent_bytes_per_s[index % 2] / 40;
            share.finish_round(ROUND, 5_000, 0);
        }
        assert_eq!(share.credit_bytes, 0);
        share.saved_bytes / 1_000_000
    }

    #[test]
    fn absent_member_saves_what_it_was_not_sent_up_to_ten_minutes() {
        assert_eq!([120, 6_000].map(|duration_s| save_for(duration_s, [0, 0])), [21, 119]);
    }

    #[test]
    fn member_that_gets_its_slices_in_other_rounds_saves_nothing() {
        assert_eq!(save_for(600, [0, 400_000]), 0);
    }
}
