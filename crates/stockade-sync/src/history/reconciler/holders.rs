//! How long the reconciler waits for each peer, and how many unprovable records it takes from it.
//!
//! Invariants:
//! - A peer's debt is the time for which it was awaited, less the time that its data is worth at [`MIN_BYTES_PER_S`]. A peer
//!   whose debt reaches its timeout is suspended, so a silent or slow one delays the others by a bounded part of the time.
//! - Each suspension doubles the timeout, so a slow correct holder eventually gets the time that it needs. A pass that
//!   obtains an item resets the timeouts, so a silent peer costs the next pass little.
//!
//! Memory: one entry per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::TokenBucket;
use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::tuning::reconciler::{
    INITIAL_TIMEOUT, MAX_TIMEOUT, MIN_BYTES_PER_S, SUSPENSION_FACTOR, UNPROVEN_BLOCK_BURST,
    UNPROVEN_BLOCK_INTERVAL_S,
};

#[derive(Debug)]
struct Holder {
    timeout: Duration,
    debt: Duration,
    /// In the current pass. Of two unconfirmed records, that of the holder with less is tried first.
    total_wait: Duration,
    suspended_until: Instant,
    /// In seconds.
    unproven_block_quota: TokenBucket,
}

impl Default for Holder {
    fn default() -> Self {
        Self {
            timeout: INITIAL_TIMEOUT,
            debt: Duration::ZERO,
            total_wait: Duration::ZERO,
            suspended_until: Instant::default(),
            unproven_block_quota: TokenBucket::new(1, UNPROVEN_BLOCK_BURST * UNPROVEN_BLOCK_INTERVAL_S),
        }
    }
}

/// The peers for which the next block to store waits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Wait {
    #[default]
    None,
    ForAll(MemberSet),
    ForAny(MemberSet),
}

#[derive(Debug, Default)]
pub(super) struct Holders {
    holders: BTreeMap<ReplicaId, Holder>,
    wait: Wait,
    now: Instant,
}

impl Holders {
    pub fn start_pass(&mut self) {
        for holder in self.holders.values_mut() {
            (holder.debt, holder.total_wait, holder.suspended_until) = Default::default();
        }
    }

    pub fn reset_timeouts(&mut self) {
        self.holders.values_mut().for_each(|holder| holder.timeout = INITIAL_TIMEOUT);
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.holders.remove(&peer);
    }

    pub fn set_wait(&mut self, wait: Wait) {
        self.wait = wait;
    }

    /// Charges the time since the last call to the awaited peers, and returns all suspended peers.
    pub fn charge_wait(&mut self, now: Instant) -> MemberSet {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        let (peers, share) = match std::mem::take(&mut self.wait) {
            Wait::None => (MemberSet::EMPTY, elapsed),
            Wait::ForAll(peers) => (peers, elapsed),
            Wait::ForAny(peers) => (peers, elapsed / peers.len().max(1) as u32),
        };
        for peer in peers.iter() {
            let holder = self.holders.entry(peer).or_default();
            holder.total_wait += share;
            holder.debt += share;
            if holder.debt >= holder.timeout {
                holder.debt = Duration::ZERO;
                holder.suspended_until = now + holder.timeout * SUSPENSION_FACTOR;
                holder.timeout = MAX_TIMEOUT.min(holder.timeout * 2);
            }
        }
        self.holders
            .iter()
            .filter(|(_, holder)| now < holder.suspended_until)
            .map(|(&peer, _)| peer)
            .collect()
    }

    pub fn credit_bytes(&mut self, peer: ReplicaId, size_bytes: u64) {
        let holder = self.holders.entry(peer).or_default();
        holder.debt =
            holder.debt.saturating_sub(Duration::from_micros(size_bytes * 1_000_000 / MIN_BYTES_PER_S));
    }

    pub fn get_total_wait(&self, peer: ReplicaId) -> Duration {
        self.holders.get(&peer).map_or(Duration::ZERO, |holder| holder.total_wait)
    }

    /// Returns whether the quota of `peer` allows one more record whose lanes' starts cannot be proven.
    pub fn charge_unproven_block(&mut self, peer: ReplicaId) -> bool {
        let quota = &mut self.holders.entry(peer).or_default().unproven_block_quota;
        quota.try_consume(self.now, UNPROVEN_BLOCK_INTERVAL_S)
    }
}
