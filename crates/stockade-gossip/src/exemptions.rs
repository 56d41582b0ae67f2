//! The members that get whole bodies from the leader, and neither forward slices nor receive any.
//!
//! The leader gives each such member a *slot*. A body states how many slots it exempts, and a whole copy states its slot.
//!
//! Invariants:
//! - A body is coded without the exempt members' slices, so `f` relays that withhold theirs still cause no request.
//! - A relay omits only a member that itself states a slot, which it does only while whole bodies arrive.
//! - The leader's whole copies stay within [`Limits::whole_bytes_per_s`], so a rising load exempts fewer slots.
//!
//! Memory: [`get_max_exempt_count`] slots, and one stated slot per member.

use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::{Limits, TokenBucket, tuning::*};

/// The member that a leader has given a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotHolder {
    pub member: ReplicaId,
    /// The member also gets its slice, which ends its exemption without a gap.
    pub is_revoked: bool,
}

#[derive(Debug)]
pub(crate) struct Exemptions {
    /// Indexed by slot, while this member leads.
    pub holders: Vec<Option<SlotHolder>>,
    whole_bytes: TokenBucket,
    /// The recent bytes per second of the own bodies that can have copies, and when the last one was coded.
    body_rate: (f64, Instant),
    /// The slots that other members state for the current leader.
    pub stated_slots: Vec<(ReplicaId, u8)>,
    pub is_host_full: bool,
    /// The slot of the newest whole body, and when that was restored.
    own_slot: Option<(u8, Instant)>,
    /// When the leader last sent a slice although its body exempted the own slot.
    revoked_at: Option<Instant>,
}

impl Exemptions {
    pub fn new() -> Self {
        Self {
            holders: Vec::new(),
            whole_bytes: TokenBucket::new(0, WHOLE_WINDOW_BYTES),
            body_rate: (0.0, Instant::default()),
            stated_slots: Vec::new(),
            is_host_full: false,
            own_slot: None,
            revoked_at: None,
        }
    }

    pub fn change_leader(&mut self) {
        *self = Self { is_host_full: self.is_host_full, ..Self::new() };
    }

    /// Every block waits for the leader, so a full one spends less on the others.
    fn get_budget_per_s(&self, limits: &Limits) -> u64 {
        limits.whole_bytes_per_s >> u8::from(self.is_host_full)
    }

    fn get_body_rate(&self, now: Instant) -> f64 {
        let (bytes_per_s, measured_at) = self.body_rate;
        bytes_per_s / (1.0 + (now - measured_at).div_duration_f64(STREAM_TIMEOUT))
    }

    /// Returns the number of slots whose copies the budget covers at the recent load.
    pub fn count_affordable_slots(&self, now: Instant, limits: &Limits) -> usize {
        (self.get_budget_per_s(limits) as f64 / self.get_body_rate(now).max(1.0)) as usize
    }

    /// Returns the first slots for which the budget has a copy of `body_bytes`, and charges it.
    pub fn take_slots(
        &mut self,
        now: Instant,
        body_bytes: usize,
        limits: &Limits,
    ) -> Vec<Option<SlotHolder>> {
        if body_bytes > MAX_PACKET_BODY_BYTES {
            return Vec::new();
        }
        self.body_rate = (self.get_body_rate(now) + body_bytes as f64 / STREAM_TIMEOUT.as_secs_f64(), now);
        let rate_per_s = self.get_budget_per_s(limits);
        self.whole_bytes.set_limit(
            now,
            rate_per_s,
            (rate_per_s as f64 * MAX_CREDITED_ROUND_TRIP.as_secs_f64()) as u64,
        );
        let has_budget =
            |holder: &&Option<_>| holder.is_none() || self.whole_bytes.try_consume(now, body_bytes as u64);
        let mut slots: Vec<_> = self.holders.iter().take_while(has_budget).copied().collect();
        while slots.pop_if(|holder| holder.is_none()).is_some() {}
        slots
    }

    /// Returns the members that state a whole copy of a body that exempts `exempt_count` slots.
    pub fn select_exempt_members(&self, exempt_count: u8) -> MemberSet {
        self.stated_slots.iter().filter(|(_, slot)| *slot < exempt_count).map(|(member, _)| *member).collect()
    }

    /// The copies continue for a round trip after the host has ceased to be full.
    pub fn accepts_whole_bodies(&self) -> bool {
        self.is_host_full || self.own_slot.is_some()
    }

    pub fn record_whole_body(&mut self, now: Instant, slot: u8) {
        self.own_slot = Some((slot, now));
    }

    /// Records a slice from the leader, of a body that exempts `exempt_count` slots.
    pub fn record_slice(&mut self, now: Instant, exempt_count: u8) {
        if self.own_slot.is_some_and(|(slot, _)| slot < exempt_count) {
            self.revoked_at = Some(now);
        }
    }

    pub fn get_own_slot(&self, now: Instant) -> Option<u8> {
        let (slot, restored_at) = self.own_slot.filter(|_| self.is_host_full)?;
        // A copy leaves together with the slice that revokes it.
        let is_revoked = self.revoked_at.is_some_and(|revoked_at| restored_at < revoked_at + GRANT_MARGIN);
        (now - restored_at < EXEMPTION_TIMEOUT && !is_revoked).then_some(slot)
    }
}
