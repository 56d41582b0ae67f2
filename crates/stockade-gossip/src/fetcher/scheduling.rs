//! One scheduling pass: it runs the timers, then assigns holders to the needs that lack a request.
//!
//! Invariant: a holder that is not proven is asked only if every proven one is busy, or as a *probe*: an additional
//! request on which the need does not wait. Background requests go to every holder that is not in backoff, but to
//! an unproven one only one at a time.
//! Cost: O(requests + needs), plus O(members) for each need that lacks a request.

use std::time::Duration;

use stockade_types::{Instant, MemberSet, ReplicaId};

use super::{
    FetchSpec, Fetcher, HolderCounters, URGENCY_COUNT, Urgency, holder::Tier, latency::is_bulk, need::Need,
    request::Request,
};
use crate::tuning::*;

/// Allows duplicate requests for the smallest urgent needs, up to [`MIN_BULK_BYTES`] in total. More would keep a
/// replica that is behind there.
fn mark_duplicable_needs<'a>(needs: impl Iterator<Item = &'a mut Need>) {
    let mut urgent_needs: Vec<_> = needs.filter(|need| need.spec.urgency != Urgency::Background).collect();
    urgent_needs.sort_unstable_by_key(|need| (need.spec.urgency, need.spec.expected_bytes, need.priority));
    let mut total_bytes = 0;
    for need in urgent_needs {
        total_bytes += need.spec.expected_bytes;
        need.is_duplicable = total_bytes <= MIN_BULK_BYTES;
    }
}

impl<K: Ord + Clone> Fetcher<K> {
    pub(super) fn schedule_requests(&mut self, now: Instant) {
        let mut active_bytes = self.run_timers(now);
        let round_trips = self.connected.iter().map(|peer| self.holders[peer.to_index()].round_trip);
        self.latency.set_round_trips(round_trips.collect());

        let mut needs = std::mem::take(&mut self.needs);
        mark_duplicable_needs(needs.values_mut());
        let is_congested = self.is_congested();
        let is_deferred =
            |need: &Need| is_congested && (need.spec.urgency == Urgency::Early || !need.asked.is_empty());
        let mut lacking_needs: Vec<_> =
            needs.iter_mut().filter(|(_, need)| need.lacks_request() && !is_deferred(need)).collect();
        lacking_needs.sort_unstable_by_key(|(_, need)| (need.spec.urgency, need.priority));
        let mut is_budget_exhausted = [false; URGENCY_COUNT];
        let need_deadline = lacking_needs
            .into_iter()
            .filter_map(|(key, need)| {
                let index = need.spec.urgency as usize;
                // Smaller, later needs must not overtake a need that waits for the budget. A completed or
                // overdue request frees the budget, and both start a pass.
                is_budget_exhausted[index] |= !self.has_budget(&need.spec, active_bytes[index]);
                (!is_budget_exhausted[index])
                    .then(|| self.serve_need(now, key, need, is_congested, &mut active_bytes[index]))?
            })
            .min();
        self.needs = needs;

        let requests = self.connected.iter().flat_map(|peer| &self.holders[peer.to_index()].requests);
        self.deadline = requests.map(Request::get_deadline).chain(need_deadline).min();
    }

    /// Returns whether most peers have an overdue request. The faulty ones are too few to cause that, so the delay is
    /// this replica's own, and a hedge or an early fetch would lengthen it.
    fn is_congested(&self) -> bool {
        let is_late = |peer: &ReplicaId| self.holders[peer.to_index()].has_overdue_request();
        self.connected.iter().filter(is_late).count() > self.connected.len() / 2
    }

    /// Marks overdue requests and expires old ones. Returns the bytes of the others, indexed by urgency.
    fn run_timers(&mut self, now: Instant) -> [u64; URGENCY_COUNT] {
        let mut active_bytes = [0; URGENCY_COUNT];
        for peer in self.connected.iter() {
            let holder = &mut self.holders[peer.to_index()];
            for request in holder.requests.iter_mut().filter(|request| !request.is_overdue) {
                request.is_overdue = now >= request.overdue_at;
                if !request.is_overdue {
                    active_bytes[request.urgency as usize] += request.expected_bytes;
                    continue;
                }
                if request.urgency == Urgency::Background {
                    self.latency.record_background_overdue(now, request.sent_at);
                }
                if let Some(need) = self.needs.get_mut(&request.key) {
                    holder.counters.hedged_request_count += u64::from(need.awaited.contains(peer));
                    need.record_overdue(peer);
                }
            }
            while let Some(key) = holder.expire_request(now) {
                if let Some(need) = self.needs.get_mut(&key) {
                    need.record_refusal(now, peer);
                }
            }
        }
        active_bytes
    }

    fn has_budget(&self, spec: &FetchSpec, active_bytes: u64) -> bool {
        let limit_bytes = match spec.urgency {
            Urgency::Background => self.latency.background_window_bytes,
            Urgency::Blocking | Urgency::Early => MAX_WINDOW_BYTES,
        };
        active_bytes == 0 || active_bytes + spec.expected_bytes <= limit_bytes
    }

    /// Sends the requests that `need` lacks. Returns when to try again, if only time can enable one.
    fn serve_need(
        &mut self,
        now: Instant,
        key: &K,
        need: &mut Need,
        is_congested: bool,
        active_bytes: &mut u64,
    ) -> Option<Instant> {
        let mut is_served_by_proven_holder = false;
        while need.lacks_request() && self.has_budget(&need.spec, *active_bytes) {
            let unasked = ((need.spec.holders | need.spec.fallback) & self.connected) - need.asked;
            if unasked.is_empty() {
                return None;
            }
            if (unasked - need.refused).is_empty() {
                if now < need.retry_at {
                    return Some(need.retry_at);
                }
                need.clear_refusals();
            }
            let Some(peer) = self.select_holder(now, need, unasked - need.refused) else {
                // The remaining candidates may be busy for as long as they stall, so refusals also expire here.
                if !need.refused.is_empty() && now >= need.retry_at {
                    need.clear_refusals();
                }
                return Some(now + BUSY_RETRY_DELAY);
            };
            let tier = self.get_tier(now, peer);
            is_served_by_proven_holder |= tier == Tier::Proven;
            self.send_request(now, peer, key, need, active_bytes);
            // Chunks are used in order, so a withholder would stop all of them each time that its backoff ends.
            let is_proven = |holder| self.get_tier(now, holder) == Tier::Proven;
            if need.spec.urgency == Urgency::Background
                && tier == Tier::Probation
                && (unasked & need.spec.holders).iter().any(is_proven)
            {
                continue;
            }
            // One holder that mostly stalls is asked beside the others. Its rare responses cost little as duplicates.
            let HolderCounters { stalled_request_count, paced_stall_count, delivered_count, .. } =
                self.get_counters(peer);
            if need.spec.urgency == Urgency::Blocking
                && need.asked.len() == 1
                && stalled_request_count + paced_stall_count > delivered_count
                && !is_congested
            {
                continue;
            }
            need.awaited.insert(peer);
            if is_congested {
                return None;
            }
        }
        if is_served_by_proven_holder
            && !is_bulk(&need.spec)
            && self.has_budget(&need.spec, *active_bytes)
            && let Some(peer) = self.select_probe(now, need)
        {
            self.holders[peer.to_index()].record_probe(now);
            self.send_request(now, peer, key, need, active_bytes);
        }
        None
    }

    fn get_tier(&self, now: Instant, peer: ReplicaId) -> Tier {
        if self.demoted.contains(peer) { Tier::Demoted } else { self.holders[peer.to_index()].get_tier(now) }
    }

    fn select_holder(&mut self, now: Instant, need: &Need, candidates: MemberSet) -> Option<ReplicaId> {
        let FetchSpec { mut holders, urgency, expected_bytes, .. } = need.spec;
        // Chunks are used in order, so they must not all queue at the first holders that answer. Half of the holders can fill the window.
        let max_bytes = match urgency {
            Urgency::Background => {
                2 * self.latency.background_window_bytes / (holders & self.connected).len().max(1) as u64
            }
            Urgency::Blocking | Urgency::Early => MAX_HOLDER_BYTES,
        };
        // A background need has one request, so it would otherwise wait for each failed advertiser in turn.
        if urgency == Urgency::Background && need.overdue_count > 0 {
            holders = holders.iter().filter(|peer| !self.holders[peer.to_index()].has_failed()).collect();
        }
        let is_awaiting_advertiser = !(need.awaited & holders).is_empty();
        let mut has_trusted_candidate = false;
        let mut ranking = Vec::with_capacity(candidates.len());
        for peer in candidates.iter() {
            let is_busy = self.holders[peer.to_index()].get_requested_bytes() >= MIN_BULK_BYTES;
            let tier = match self.get_tier(now, peer) {
                // These holders are tested with one request at a time.
                Tier::Untested | Tier::Probation if urgency == Urgency::Background => Tier::Proven,
                // Every replica has the same few proven holders at first, and would overload them.
                Tier::Proven if is_busy && urgency != Urgency::Background => Tier::Untested,
                tier => tier,
            };
            let is_trusted = tier <= Tier::Untested;
            has_trusted_candidate |= is_trusted && holders.contains(peer);
            // One request goes to an advertiser even if all of them have failed before, since nobody else may
            // have the artifact. The others go to fallbacks, since all of those advertisers may be lying.
            let is_first_choice = holders.contains(peer) && (is_trusted || !is_awaiting_advertiser);
            let group = (!is_first_choice, !is_trusted, !holders.contains(peer));
            let holder = &mut self.holders[peer.to_index()];
            if holder.has_free_slot(urgency, expected_bytes, max_bytes)
                && holder.has_request_token(now, urgency)
            {
                let cost = holder.draw_cost(now, is_bulk(&need.spec), &mut self.random);
                ranking.push((group, tier, cost, peer));
            }
        }
        let (_, tier, .., peer) = ranking.into_iter().min()?;
        let should_wait = urgency == Urgency::Background && has_trusted_candidate && tier > Tier::Untested;
        (!should_wait).then_some(peer)
    }

    fn select_probe(&mut self, now: Instant, need: &Need) -> Option<ReplicaId> {
        let candidates = (need.spec.holders & self.connected) - need.asked - need.refused - self.demoted;
        let due_peers: Vec<_> = (candidates.iter())
            .filter(|peer| {
                let holder = &mut self.holders[peer.to_index()];
                holder.is_probe_due(now) && holder.has_request_token(now, need.spec.urgency)
            })
            .collect();
        self.random.choice(due_peers)
    }

    fn send_request(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        key: &K,
        need: &mut Need,
        active_bytes: &mut u64,
    ) {
        let FetchSpec { holders, urgency, expected_bytes, .. } = need.spec;
        let holder = &mut self.holders[peer.to_index()];
        let id = holder.allocate_request_id(now);
        // A hedge that would delay other responses waits for one retransmission.
        let retransmission_delay = if urgency == Urgency::Background || need.is_duplicable {
            Duration::ZERO
        } else {
            self.latency.cap_round_trip(holder.round_trip)
        };
        let timely_requests = holder.requests.iter().filter(|request| !request.is_overdue);
        let queued_bytes =
            expected_bytes + timely_requests.map(|request| request.expected_bytes).sum::<u64>();
        let hedge_delay = self.latency.get_hedge_delay(holder.round_trip, &need.spec, queued_bytes);
        holder.requests.push(Request {
            id,
            key: key.clone(),
            urgency,
            expected_bytes,
            queued_bytes,
            is_bulk: is_bulk(&need.spec),
            is_paced: (self.is_paced)(key),
            was_advertised: holders.contains(peer),
            sent_at: now,
            overdue_at: now + retransmission_delay + hedge_delay,
            stalled_at: now
                + retransmission_delay
                + self.latency.get_stall_delay(holder.round_trip, &need.spec, queued_bytes),
            is_overdue: false,
            is_answered: false,
        });
        need.asked.insert(peer);
        *active_bytes += expected_bytes;
        self.outbox.push_back((peer, id, key.clone()));
    }
}
