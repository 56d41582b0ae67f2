//! One peer's requests and its delivery record.
//!
//! Invariant: request ids, the rank and the request rate belong to the member and survive a reconnect.
//! Memory: the slots of each urgency, plus [`MAX_EXPIRED_REQUESTS`].

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, MemberSet};

use super::{
    FetchSpec, HolderCounters, ResponseError, URGENCY_COUNT, Urgency, latency::LatencyModel, request::Request,
};
use crate::{TokenBucket, tuning::*};

/// Timed-out requests whose ids are remembered, one per slot. A response to an older one is always `Late`.
const MAX_EXPIRED_REQUESTS: usize = URGENCY_COUNT * SLOTS_PER_HOLDER;

/// In descending order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// It has delivered since its last failure.
    Proven,
    Untested,
    /// Its backoff has ended, and it has not delivered since.
    Probation,
    /// It is in backoff or has an overdue request.
    Failing,
    Demoted,
}

#[derive(Debug)]
pub(super) struct Holder<K> {
    pub round_trip: Duration,
    pub counters: HolderCounters,
    /// The requests that occupy a slot, in the order of sending.
    pub requests: Vec<Request<K>>,
    expired_requests: VecDeque<Request<K>>,
    /// Below this id, an id that is in neither list may still be unanswered.
    first_tracked_id: u64,
    request_rate: TokenBucket,
    pub request_credit: u64,
    /// Smoothed response times, indexed by `is_bulk`.
    response_times: [Duration; 2],
    /// When the last delivery was recorded.
    measured_at: Instant,
    is_proven: bool,
    /// The length of the last backoff, or zero without a failure.
    backoff: Duration,
    backoff_until: Instant,
    next_probe_at: Instant,
}

impl<K: Clone> Holder<K> {
    pub fn new() -> Self {
        Self {
            // Until the transport reports a round trip, a response may take as long as a queue does.
            round_trip: TARGET_QUEUE_DELAY,
            counters: HolderCounters::default(),
            requests: Vec::new(),
            expired_requests: VecDeque::new(),
            first_tracked_id: 1,
            request_rate: TokenBucket::new(MAX_REQUESTS_PER_S, MAX_REQUEST_BURST),
            request_credit: u64::MAX,
            response_times: [Duration::ZERO; 2],
            measured_at: Instant::default(),
            is_proven: false,
            backoff: Duration::ZERO,
            backoff_until: Instant::default(),
            next_probe_at: Instant::default(),
        }
    }

    /// Forgets the measurements, and keeps the requests, whose responses may still arrive.
    pub fn reset_rank(&mut self) {
        (self.is_proven, self.backoff) = (false, Duration::ZERO);
        self.response_times = [Duration::ZERO; 2];
        self.backoff_until = Instant::default();
    }

    pub fn get_tier(&self, now: Instant) -> Tier {
        if now < self.backoff_until || self.has_overdue_request() {
            Tier::Failing
        } else if self.is_proven {
            Tier::Proven
        } else if self.backoff.is_zero() {
            Tier::Untested
        } else {
            Tier::Probation
        }
    }

    /// Returns the expected response time under the present load. A random margin spreads the load over similar holders.
    pub fn draw_cost(&self, now: Instant, is_bulk: bool, random: &mut fastrand::Rng) -> Duration {
        let measured_time = if self.has_failed() {
            REQUEST_TIMEOUT + self.get_decayed_backoff(now)
        } else {
            self.response_times[usize::from(is_bulk)].max(self.round_trip)
        };
        let response_time = measured_time + RESPONSE_MARGIN.mul_f64(random.f64());
        response_time.mul_f64(1.0 + self.get_requested_bytes() as f64 / MIN_BULK_BYTES as f64)
    }

    /// Returns whether the holder has not delivered in time since its last failure.
    pub fn has_failed(&self) -> bool {
        !self.is_proven && !self.backoff.is_zero()
    }

    pub fn get_requested_bytes(&self) -> u64 {
        self.requests.iter().map(|request| request.expected_bytes).sum()
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        self.requests.is_empty()
            && now >= self.backoff_until.max(self.next_probe_at)
            && (!self.is_proven || now - self.measured_at > MAX_BACKOFF)
    }

    /// The interval bounds what a holder costs that answers every probe without delivering or failing.
    pub fn record_probe(&mut self, now: Instant) {
        self.next_probe_at = now + REQUEST_TIMEOUT;
    }

    /// Postpones the timers of the bulk requests that were sent at `sent_at` or later and are not yet overdue.
    pub fn postpone_bulk_timers(&mut self, sent_at: Instant, until: Instant) {
        for request in &mut self.requests {
            if request.is_bulk && !request.is_overdue && request.sent_at >= sent_at {
                request.overdue_at = request.overdue_at.max(until);
                request.stalled_at = request.stalled_at.max(until);
            }
        }
    }

    /// A timer that was set while nothing arrived, or before the size of a usual queue was known, would let a withholder
    /// keep a chunk for up to [`MAX_BACKOFF`] after the others have begun to deliver.
    pub fn shorten_background_timers(&mut self, now: Instant, latency: &LatencyModel) {
        for request in self.requests.iter_mut().filter(|request| request.urgency == Urgency::Background) {
            let (urgency, expected_bytes) = (request.urgency, request.expected_bytes);
            let spec =
                FetchSpec { holders: MemberSet::EMPTY, fallback: MemberSet::EMPTY, urgency, expected_bytes };
            let hedge_delay = latency.get_hedge_delay(self.round_trip, &spec, request.queued_bytes);
            request.overdue_at = request.overdue_at.min(now + hedge_delay);
        }
    }

    pub fn has_free_slot(&self, urgency: Urgency, expected_bytes: u64, max_bytes: u64) -> bool {
        let (used_slots, used_bytes) = (self.requests.iter().filter(|request| request.urgency == urgency))
            .fold((0, 0), |(slots, bytes), request| (slots + 1, bytes + request.expected_bytes));
        // Chunks at a holder that may not deliver would block the delivery of the chunks after them.
        let is_on_trial = urgency == Urgency::Background && (!self.is_proven || self.has_overdue_request());
        used_slots == 0
            || (!is_on_trial
                && used_slots < SLOTS_PER_HOLDER
                && used_bytes + expected_bytes <= max_bytes.min(MAX_HOLDER_BYTES))
    }

    /// Lower urgencies leave enough tokens to fill the slots of blocking requests.
    pub fn has_request_token(&mut self, now: Instant, urgency: Urgency) -> bool {
        let reserved_count = if urgency == Urgency::Blocking { 0 } else { SLOTS_PER_HOLDER as u64 };
        self.request_rate.get_available(now).min(self.request_credit) > reserved_count
    }

    /// Charges one request to the holder and returns its id.
    pub fn allocate_request_id(&mut self, now: Instant) -> u64 {
        self.request_rate.consume_with_debt(now, 1);
        self.request_credit -= 1;
        self.counters.request_count += 1;
        self.counters.request_count
    }

    pub fn match_response(&mut self, id: u64, is_needed: impl Fn(&K) -> bool) -> Result<K, ResponseError> {
        let is_expired = self.requests.iter().all(|request| request.id != id);
        match self.requests.iter_mut().chain(&mut self.expired_requests).find(|request| request.id == id) {
            Some(request) if request.is_answered => Err(ResponseError::Unrequested),
            Some(request) => {
                request.is_answered = true;
                (!is_expired || is_needed(&request.key))
                    .then(|| request.key.clone())
                    .ok_or(ResponseError::Late)
            }
            None if (1..self.first_tracked_id).contains(&id) => Err(ResponseError::Late),
            None => Err(ResponseError::Unrequested),
        }
    }

    pub fn remove_request(&mut self, id: u64) -> Option<Request<K>> {
        match self.requests.iter().position(|request| request.id == id) {
            Some(index) => Some(self.requests.remove(index)),
            None => self.expired_requests.remove(self.expired_requests.iter().position(|old| old.id == id)?),
        }
    }

    /// Frees the slot of one request that has timed out, and returns its key.
    pub fn expire_request(&mut self, now: Instant) -> Option<K> {
        let request =
            self.requests.remove(self.requests.iter().position(|request| now >= request.get_expiry())?);
        let key = request.key.clone();
        if !request.is_answered {
            self.record_stall(now, request.is_paced);
        }
        self.expired_requests.push_back(request);
        if self.expired_requests.len() > MAX_EXPIRED_REQUESTS {
            self.first_tracked_id = self.first_tracked_id.max(self.expired_requests.pop_front()?.id + 1);
        }
        Some(key)
    }

    /// Forgets every request because the link has ended, and returns those that occupied a slot.
    pub fn abandon_requests(&mut self, now: Instant) -> Vec<Request<K>> {
        if self.requests.iter().any(|request| !request.is_answered) {
            self.record_failure(now);
        }
        self.first_tracked_id = self.counters.request_count + 1;
        self.expired_requests.clear();
        std::mem::take(&mut self.requests)
    }

    pub fn record_delivery(&mut self, now: Instant, request: &Request<K>) {
        self.counters.delivered_count += 1;
        let sample = (now - request.sent_at).min(REQUEST_TIMEOUT);
        if !self.is_proven || now - self.measured_at > MAX_BACKOFF {
            self.response_times = [Duration::ZERO; 2];
        }
        let average = &mut self.response_times[usize::from(request.is_bulk)];
        *average = if average.is_zero() { sample } else { (*average + sample) / 2 };
        self.measured_at = now;
        if now <= request.stalled_at {
            self.is_proven = now >= self.backoff_until;
        } else if now < request.get_expiry() {
            self.record_stall(now, request.is_paced);
        }
    }

    fn record_stall(&mut self, now: Instant, is_paced: bool) {
        self.counters.stalled_request_count += u64::from(!is_paced);
        self.counters.paced_stall_count += u64::from(is_paced);
        self.record_failure(now);
    }

    /// Starts a backoff of twice the previous length. Failures during a backoff count once: one outage causes many.
    pub fn record_failure(&mut self, now: Instant) {
        self.is_proven = false;
        if now >= self.backoff_until {
            self.backoff = (2 * self.get_decayed_backoff(now)).clamp(STREAM_TIMEOUT, MAX_BACKOFF);
            self.backoff_until = now + self.backoff;
        }
    }

    /// Returns the last backoff, halved for each [`MAX_BACKOFF`] since its end.
    fn get_decayed_backoff(&self, now: Instant) -> Duration {
        let halving_count = (now - self.backoff_until).div_duration_f64(MAX_BACKOFF) as u32;
        self.backoff / 2u32.saturating_pow(halving_count)
    }

    pub fn has_overdue_request(&self) -> bool {
        self.requests.iter().any(|request| request.is_overdue)
    }
}
