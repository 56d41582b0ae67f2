//! Releases a member's share of the deduplication table to its clients.
//!
//! Each future second has a token bucket. Its *room* is the share less the entries that live until then, and becomes
//! tokens evenly over the time that remains. A message takes a token from every second in which it is live.
//!
//! Invariants:
//! - Tokens never exceed the room, so delivery accepts every admitted message unless other lanes fill the pool while it waits.
//! - Every second with room gains tokens, so no mix of lifetimes stops admission while the table has room.
//! - The heaviest client leaves an eighth of a burst in every second, and that part is refilled first.
//!
//! Memory: one number per second of `max_lifetime_ms`.

use std::time::Duration;

use stockade_types::{Epoch, Instant, MAX_MEMBERS, ReplicaId};

use super::{BUCKET_MS, BURST_DIVISOR, DedupTable, Share, TableShares};
use crate::Ledger;

/// The fraction of a burst that the heaviest client may not take.
const LIGHT_CLIENT_DIVISOR: f64 = 8.0;
/// Beyond its projected share, a member is released this fraction of its part of the entries that are still free.
const OVERDRAFT_DIVISOR: f64 = 8.0;
/// The time in which a member's pace decays to 1/e.
const PACE_AVERAGING_TIME: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct TableAllowance {
    /// By second, from the current one on, which also stands for the entries that block time has not expired yet.
    tokens: Vec<f64>,
    first_bucket: u64,
    updated_at: Instant,
    burst_count: f64,
    /// The lowest `burst_count` of about the last `max_lifetime_ms`.
    low_burst_count: Option<f64>,
    max_unordered_count: u64,
    /// Per member, the entries that it would hold if it continued at its recent rate and lifetimes.
    paces: [f64; MAX_MEMBERS],
    /// [`DedupTable::entry_seconds`] at the last update.
    entry_seconds: Option<[u64; MAX_MEMBERS]>,
}

impl Default for TableAllowance {
    fn default() -> Self {
        Self {
            tokens: Vec::new(),
            first_bucket: 0,
            updated_at: Instant::default(),
            burst_count: 0.0,
            low_burst_count: None,
            max_unordered_count: 0,
            paces: [0.0; MAX_MEMBERS],
            entry_seconds: None,
        }
    }
}

/// Returns the entries of `share` that are to be released beside `used_count`, of which `light_count` are withheld.
fn compute_room(share: &Share, used_count: f64, light_count: f64) -> f64 {
    let (current_count, projected_count) = (share.current_count as f64, share.projected_count as f64);
    // The projection is only a forecast, so it lowers the rate but does not stop it.
    let free_count = (current_count - used_count - light_count).max(0.0);
    let overdraft = free_count * projected_count / current_count.max(1.0) / OVERDRAFT_DIVISOR;
    let room = (projected_count - used_count).max(light_count + overdraft);
    room.min(share.max_count as f64 - used_count).max(0.0)
}

impl TableAllowance {
    /// Adds the tokens that `owner` has earned until `start_ms`, under each of the `epochs` that may order its messages.
    pub fn update_tokens<'a>(
        &mut self,
        (now, start_ms): (Instant, u64),
        ledger: &Ledger,
        (owner, unordered_count): (ReplicaId, u64),
        epochs: impl Iterator<Item = &'a Epoch>,
    ) {
        let shares: Vec<_> = epochs.map(TableShares::from_epoch).collect();
        self.update_from_table((now, start_ms), ledger.get_table(), (owner, unordered_count), &shares);
    }

    fn update_from_table(
        &mut self,
        (now, start_ms): (Instant, u64),
        table: &DedupTable,
        (owner, unordered_count): (ReplicaId, u64),
        shares: &[TableShares],
    ) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        self.update_paces(table, elapsed_s);
        self.advance_seconds(start_ms, shares.iter().map(|shares| shares.max_lifetime_ms).max().unwrap_or(0));
        let share = shares.iter().map(|shares| table.compute_share(owner, shares, &self.paces));
        let share = share.reduce(Share::select_lower).unwrap_or_default();
        self.max_unordered_count = share.max_unordered_count;
        let burst_count = share.projected_count.div_ceil(BURST_DIVISOR) as f64;
        let burst_loss = self.set_burst_count(burst_count, elapsed_s);
        let light_count = burst_count / LIGHT_CLIENT_DIVISOR;

        let mut remaining_ms = BUCKET_MS - start_ms % BUCKET_MS;
        for (tokens, live_count) in
            self.tokens.iter_mut().zip(table.iter_live_counts(owner, self.first_bucket))
        {
            let room = compute_room(&share, (live_count + unordered_count) as f64, light_count);
            let kept = (*tokens - burst_loss).max(tokens.min(light_count)).min(room);
            let released = (room - kept) * elapsed_s / (elapsed_s + remaining_ms as f64 / 1e3);
            // A burst leaves half of the room for the time until this second.
            *tokens = (kept + released).min(burst_count).min(room.midpoint(light_count).ceil());
            remaining_ms += BUCKET_MS;
        }
    }

    /// Returns the tokens that each second loses, so that a burst that began under a larger share counts against the
    /// smaller one. A share that oscillates causes that loss only once.
    fn set_burst_count(&mut self, burst_count: f64, elapsed_s: f64) -> f64 {
        let low_count = self.low_burst_count.unwrap_or(burst_count);
        let recovered = (burst_count - low_count) * elapsed_s / (elapsed_s + self.tokens.len() as f64);
        (self.burst_count, self.low_burst_count) =
            (burst_count, Some(burst_count.min(low_count + recovered)));
        (low_count - burst_count).max(0.0)
    }

    fn update_paces(&mut self, table: &DedupTable, elapsed_s: f64) {
        let averaging_time_s = PACE_AVERAGING_TIME.as_secs_f64();
        let previous = self.entry_seconds.replace(table.entry_seconds).unwrap_or(table.entry_seconds);
        for ((pace, total), previous) in self.paces.iter_mut().zip(table.entry_seconds).zip(previous) {
            let added = total.saturating_sub(previous) as f64;
            *pace = (*pace * averaging_time_s + added) / (averaging_time_s + elapsed_s);
        }
    }

    /// If the clock was set back, the tokens stay with their distance from it.
    fn advance_seconds(&mut self, start_ms: u64, max_lifetime_ms: u64) {
        let previous_bucket = std::mem::replace(&mut self.first_bucket, start_ms / BUCKET_MS);
        let passed_count = self.first_bucket.saturating_sub(previous_bucket).min(self.tokens.len() as u64);
        self.tokens.drain(..passed_count as usize);
        self.tokens.resize((max_lifetime_ms / BUCKET_MS) as usize + 2, f64::INFINITY);
    }

    /// Takes the tokens for a message beside `unordered_count` others, and returns whether they were available.
    /// `precedence` is 0 for the heaviest client, and 1 for one without usage.
    pub fn try_admit_message(&mut self, expires_at_ms: u64, precedence: f64, unordered_count: u64) -> bool {
        let get_withheld = |limit: f64| (limit * (1.0 - precedence) / LIGHT_CLIENT_DIVISOR).floor();
        let second_count = (expires_at_ms / BUCKET_MS).saturating_sub(self.first_bucket) + 1;
        let second_count = second_count.min(self.tokens.len() as u64) as usize;
        let (tokens, min_tokens) = (&mut self.tokens[..second_count], get_withheld(self.burst_count) + 1.0);
        let max_unordered_count =
            self.max_unordered_count - get_withheld(self.max_unordered_count as f64) as u64;
        let is_admitted =
            unordered_count < max_unordered_count && tokens.iter().rev().all(|&count| count >= min_tokens);
        if is_admitted {
            tokens.iter_mut().for_each(|count| *count -= 1.0);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests;
