//! The table of pending submissions, and the budget for hedging them.
//!
//! Invariant: a tag is not reused while a late result may still name it, because it contains the generation of
//! its slot. Slots replace a hash table, whose cache misses were the largest cost per message.
//! Memory: one slot per message at the peak of pending messages.

use std::time::Duration;

use stockade_types::{MAX_INLINE_MESSAGE_BYTES, MemberSet, ReplicaId};
use tokio::time::Instant;

use crate::{refusals::Refusals, submission::Submission};

pub(crate) struct Pending {
    pub submission: Submission,
    pub tag: u64,
    pub submitted_at: Instant,
    /// Replicas that have the message and have not answered.
    pub outstanding: MemberSet,
    pub first_entry: Option<ReplicaId>,
    pub last_attempt: Option<(ReplicaId, Instant)>,
    /// Replicas whose receipt was overdue while the group saved later messages.
    pub suspects: MemberSet,
    pub attempt_count: u32,
    pub refusals: Refusals,
}

impl Pending {
    /// Returns whether no correct replica can have admitted the message.
    pub fn is_unadmitted(&self) -> bool {
        self.outstanding.is_empty() && !self.refusals.may_be_admitted()
    }

    pub fn is_small(&self) -> bool {
        self.submission.message.get_encoding().len() <= MAX_INLINE_MESSAGE_BYTES
    }
}

#[derive(Default)]
pub(crate) struct PendingTable {
    slots: Vec<Option<Pending>>,
    /// Parallel to `slots`: the current tag and the tick of its timer. Most timers are stale, and checking them
    /// touches only this small array.
    timers: Vec<(u64, u64)>,
    free_tags: Vec<u64>,
}

const GENERATION_STEP: u64 = 1 << 32;

fn get_slot_index(tag: u64) -> usize {
    (tag % GENERATION_STEP) as usize
}

impl PendingTable {
    /// Returns the number of allocated tags.
    pub fn get_count(&self) -> usize {
        self.slots.len() - self.free_tags.len()
    }

    pub fn allocate_tag(&mut self) -> u64 {
        self.free_tags.pop().unwrap_or_else(|| {
            let tag = self.slots.len() as u64;
            self.slots.push(None);
            self.timers.push((tag, 0));
            tag
        })
    }

    /// The submission must have been taken.
    pub fn release_tag(&mut self, tag: u64) {
        let next_tag = tag.wrapping_add(GENERATION_STEP);
        self.timers[get_slot_index(tag)] = (next_tag, 0);
        self.free_tags.push(next_tag);
    }

    /// Returns `None` if the submission has completed. The caller stores it again or releases its tag.
    pub fn take_pending(&mut self, tag: u64) -> Option<Pending> {
        self.slots[get_slot_index(tag)].take_if(|pending| pending.tag == tag)
    }

    pub fn store_pending(&mut self, pending: Pending) {
        let slot_index = get_slot_index(pending.tag);
        self.slots[slot_index] = Some(pending);
    }

    /// Makes the tag's earlier timers stale.
    pub fn set_timer(&mut self, tag: u64, tick: u64) {
        self.timers[get_slot_index(tag)] = (tag, tick);
    }

    pub fn has_timer(&self, tag: u64, tick: u64) -> bool {
        self.timers[get_slot_index(tag)] == (tag, tick)
    }

    pub fn take_if_due(&mut self, tag: u64, tick: u64) -> Option<Pending> {
        self.has_timer(tag, tick).then(|| self.take_pending(tag))?
    }
}

/// Limits hedges to a small share of the saved messages. An overload or a view change delays every receipt, and hedging
/// them all would add load exactly when the group has none to spare.
///
/// The budget follows the client's own load, so that many small clients together hedge no more than a large one.
pub(crate) struct HedgeBudget {
    balance: f64,
    /// A moving average.
    submissions_per_s: f64,
    refilled_at: Instant,
}

impl HedgeBudget {
    const PER_RECEIPT: f64 = 0.02;
    const INITIAL_BALANCE: f64 = 1000.0;
    /// A hedge without evidence that the group is saving messages costs this many ordinary ones.
    const BLIND_COST: f64 = 8.0;
    /// The balance grows until it holds the refill of this time.
    const CAPACITY_S: f64 = 25.0;
    /// Blind hedges leave the refill of this time for the others.
    const RESERVE_S: f64 = 2.5;
    const AVERAGING_S: f64 = 2.0;

    pub fn new(now: Instant) -> Self {
        Self { balance: Self::INITIAL_BALANCE, submissions_per_s: 0.0, refilled_at: now }
    }

    fn get_refill_per_s(&self) -> f64 {
        (self.submissions_per_s / 10.0).clamp(10.0, 400.0)
    }

    pub fn record_submission(&mut self) {
        self.submissions_per_s += 1.0 / Self::AVERAGING_S;
    }

    pub fn refill_balance(&mut self, now: Instant, receipt_count: usize) {
        let elapsed: Duration = now - std::mem::replace(&mut self.refilled_at, now);
        self.submissions_per_s *= (-elapsed.as_secs_f64() / Self::AVERAGING_S).exp();
        let refill_per_s = self.get_refill_per_s();
        let earned = elapsed.as_secs_f64() * refill_per_s + receipt_count as f64 * Self::PER_RECEIPT;
        // A balance above the capacity stays, because the messages of an earlier burst may still need it.
        self.balance = (self.balance + earned).min(self.balance.max(refill_per_s * Self::CAPACITY_S));
    }

    pub fn try_consume(&mut self, is_blind: bool) -> bool {
        let (cost, reserve) =
            if is_blind { (Self::BLIND_COST, self.get_refill_per_s() * Self::RESERVE_S) } else { (1.0, 0.0) };
        let is_available = self.balance >= cost + reserve;
        if is_available {
            self.balance -= cost;
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the hedges of one minute in which every message is overdue.
    fn count_hedges(submissions_per_s: u64) -> usize {
        let start = Instant::now();
        let mut budget = HedgeBudget::new(start);
        let try_hedge = |index: &u64| {
            budget.refill_balance(start + Duration::from_micros(index * 1_000_000 / submissions_per_s), 0);
            budget.record_submission();
            budget.try_consume(false)
        };
        (0..60 * submissions_per_s).filter(try_hedge).count()
    }

    #[test]
    fn sustained_hedges_are_a_tenth_of_the_load_of_small_and_large_clients() {
        assert!((1_500..1_700).contains(&count_hedges(100)));
        assert!((23_000..25_100).contains(&count_hedges(4_000)));
    }
}
