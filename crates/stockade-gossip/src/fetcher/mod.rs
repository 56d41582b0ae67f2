//! Decides which holder to ask for which artifact, and when to ask another.
//!
//! Invariants:
//! - Holders are ranked by measured delivery only. Neither advert order nor a reconnect changes a rank.
//! - A peer's responses change only its own requests and its own rank.
//! - A peer that answers each request at most once never causes [`ResponseError::Unrequested`].
//! - Each urgency has its own slots and bytes, so a lower urgency cannot starve a higher one.
//!
//! A request becomes *overdue* after about one round trip. It then stops counting for its need and for the
//! replica-wide budget, so another holder is asked, but it keeps its holder's slot until [`REQUEST_TIMEOUT`].
//!
//! Memory: [`MAX_NEEDS_PER_URGENCY`] needs per urgency, and a constant number of requests per member.
//! `journal/fetching.md` and `journal/tuning-constants.md` have the measurements.

mod holder;
mod interface;
mod latency;
mod need;
mod request;
mod scheduling;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use stockade_types::{Instant, MAX_MEMBERS, MemberSet, ReplicaId};

use self::{holder::Holder, latency::LatencyModel, need::Need, request::Request};
use crate::tuning::{MAX_NEEDS_PER_URGENCY, REQUEST_TIMEOUT};
use interface::URGENCY_COUNT;
pub use interface::{FetchSpec, HolderCounters, ResponseError, Urgency};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Delivered,
    /// A quick refusal: the next holder is asked at once, and this one again later.
    Missing,
    Invalid,
}

/// Schedules requests for artifacts that are named by keys of type `K`.
///
/// On each tick, call [`Self::set_needs`] and drain [`Self::poll_request`]. For each response, call
/// [`Self::match_response`], verify the body, and call [`Self::record_outcome`].
#[derive(Debug)]
pub struct Fetcher<K> {
    needs: BTreeMap<K, Need>,
    /// Counts the calls of `set_needs`, to find the needs that a call has not restated.
    generation: u64,
    /// Indexed by replica id.
    holders: Vec<Holder<K>>,
    connected: MemberSet,
    demoted: MemberSet,
    is_paced: fn(&K) -> bool,
    latency: LatencyModel,
    outbox: VecDeque<(ReplicaId, u64, K)>,
    deadline: Option<Instant>,
    newest_now: Instant,
    random: fastrand::Rng,
}

impl<K: Ord + Clone> Fetcher<K> {
    pub fn new(seed: u64) -> Self {
        Self {
            needs: BTreeMap::new(),
            generation: 0,
            holders: (0..MAX_MEMBERS).map(|_| Holder::new()).collect(),
            connected: MemberSet::EMPTY,
            demoted: MemberSet::EMPTY,
            is_paced: |_| false,
            latency: LatencyModel::new(),
            outbox: VecDeque::new(),
            deadline: None,
            newest_now: Instant::default(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// `is_paced` selects the keys whose responses a correct holder delays by its own rate limit.
    pub fn set_paced_keys(&mut self, is_paced: fn(&K) -> bool) {
        self.is_paced = is_paced;
    }

    /// Replaces the set of needs. Within one urgency, earlier needs are served first. A repeated key gets the
    /// union of its holders and its highest urgency.
    pub fn set_needs(&mut self, now: Instant, needs: impl IntoIterator<Item = (K, FetchSpec)>) {
        self.newest_now = now;
        self.generation += 1;
        let mut need_counts = [0; URGENCY_COUNT];
        for (priority, (key, spec)) in needs.into_iter().enumerate() {
            let need_count = &mut need_counts[spec.urgency as usize];
            if *need_count < MAX_NEEDS_PER_URGENCY {
                *need_count += 1;
                self.needs.entry(key).or_insert_with(Need::new).restate_spec(self.generation, priority, spec);
            }
        }
        let mut is_changed = false;
        self.needs.retain(|_, need| {
            is_changed |= need.apply_restated_spec();
            need.generation == self.generation
        });
        if is_changed {
            self.request_scheduling();
        }
    }

    /// Returns the next request to send: the peer, the request id and the key.
    pub fn poll_request(&mut self, now: Instant) -> Option<(ReplicaId, u64, K)> {
        self.newest_now = now;
        if self.outbox.is_empty() && self.deadline.is_some_and(|deadline| deadline <= now) {
            self.schedule_requests(now);
        }
        self.outbox.pop_front()
    }

    /// Returns the key of the request that a response answers. Call it before decoding the body.
    ///
    /// A response after the timeout is accepted if its key is still needed, so a slow link makes progress.
    pub fn match_response(&mut self, peer: ReplicaId, request_id: u64) -> Result<K, ResponseError> {
        self.holders[peer.to_index()].match_response(request_id, |key| self.needs.contains_key(key))
    }

    /// Completes a request. `Delivered` also ends the need, until `set_needs` states it again.
    pub fn record_outcome(&mut self, now: Instant, peer: ReplicaId, request_id: u64, outcome: Outcome) {
        self.newest_now = now;
        let holder = &mut self.holders[peer.to_index()];
        let Some(request) = holder.remove_request(request_id) else { return };
        let is_needed = self.needs.contains_key(&request.key);
        match outcome {
            Outcome::Delivered => {
                holder.record_delivery(now, &request);
                if request.is_bulk {
                    let until = self.latency.record_bulk_delivery(now, &request);
                    for peer in self.connected.iter() {
                        self.holders[peer.to_index()].postpone_bulk_timers(request.sent_at, until);
                        self.holders[peer.to_index()].shorten_background_timers(now, &self.latency);
                    }
                }
                self.needs.remove(&request.key);
            }
            // A correct holder may drop an artifact that is obsolete, and a fallback promised nothing.
            Outcome::Missing if !(request.was_advertised && is_needed) && now <= request.stalled_at => {}
            Outcome::Missing | Outcome::Invalid => holder.record_failure(now),
        }
        self.release_request(now, peer, &request);
        self.request_scheduling();
    }

    pub fn is_needed(&self, key: &K) -> bool {
        self.needs.contains_key(key)
    }

    /// Starts a new link, which replaces any earlier one. Only connected peers are asked.
    pub fn handle_connected(&mut self, peer: ReplicaId) {
        self.handle_disconnected(peer);
        self.connected.insert(peer);
    }

    /// Reassigns the peer's requests. Dropping a link with unanswered requests counts as a failure.
    pub fn handle_disconnected(&mut self, peer: ReplicaId) {
        self.connected.remove(peer);
        self.outbox.retain(|(recipient, ..)| *recipient != peer);
        for request in self.holders[peer.to_index()].abandon_requests(self.newest_now) {
            self.release_request(self.newest_now, peer, &request);
        }
        self.request_scheduling();
    }

    pub fn set_round_trip(&mut self, peer: ReplicaId, round_trip: Duration) {
        self.holders[peer.to_index()].round_trip = round_trip.min(REQUEST_TIMEOUT);
    }

    /// States how many more requests each connected peer allows. Without a call, only the request rate limits them.
    pub fn set_request_credit(&mut self, get_credit: impl Fn(ReplicaId) -> u64) {
        if !self.needs.is_empty() {
            self.connected
                .iter()
                .for_each(|peer| self.holders[peer.to_index()].request_credit = get_credit(peer));
        }
    }

    /// Forgets the rank of the previous holder of `peer`'s id.
    pub fn reset_rank(&mut self, peer: ReplicaId) {
        self.holders[peer.to_index()].reset_rank();
    }

    /// Sets the members that are the last choice whatever they deliver.
    pub fn set_demoted(&mut self, demoted: MemberSet) {
        self.demoted = demoted;
    }

    /// Returns when [`Self::poll_request`] is next due if nothing else happens.
    pub fn get_deadline(&self) -> Option<Instant> {
        if self.outbox.is_empty() { self.deadline } else { Some(self.newest_now) }
    }

    pub fn get_counters(&self, peer: ReplicaId) -> HolderCounters {
        self.holders[peer.to_index()].counters
    }

    fn request_scheduling(&mut self) {
        if !self.needs.is_empty() {
            self.deadline = Some(self.newest_now);
        }
    }

    /// Tells the need of `request`, if it still exists, that `peer` did not deliver.
    fn release_request(&mut self, now: Instant, peer: ReplicaId, request: &Request<K>) {
        if let Some(need) = self.needs.get_mut(&request.key) {
            need.record_refusal(now, peer);
        }
    }
}
