//! One peer's requests and its delivery record.
//!
//! Invariant: request ids, the rank and the request rate belong to the member and survive a reconnect.
//! Memory: the slots of each urgency, plus [`MAX_EXPIRED_REQUESTS`].

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use super::{HolderCounters, MAX_REQUEST_BURST, MAX_REQUESTS_PER_S, REQUEST_TIMEOUT, ResponseError, Urgency};
use crate::TokenBucket;

/// Assumed until the transport reports a round trip.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Indexed by failure level minus one.
const BACKOFFS: [Duration; 4] =
    [Duration::from_millis(500), Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(24)];
/// The failure level falls by one for each such period without a failure.
const LEVEL_DECAY_PERIOD: Duration = Duration::from_secs(60);
/// A failure older than this does not affect standing requests. With the timeout, it stays below 30 s.
const FAILURE_MEMORY: Duration = Duration::from_secs(27);
/// An older response time is measured again, and is then replaced instead of averaged.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(20);
/// Bounds what a holder costs that answers every probe without delivering or failing.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Added to each response time, so that differences of a few milliseconds do not concentrate the load.
const COST_OFFSET: Duration = Duration::from_millis(20);
/// With 1% loss, a fifth of the responses behind this many bytes wait for a retransmission.
const MIN_BUSY_BYTES: u64 = 32_000;
/// A holder may refuse more than this at once.
const MIN_OVERLOADED_BYTES: u64 = 200_000;
/// Timed-out requests whose ids are remembered. A response to an older one is always `Late`.
const MAX_EXPIRED_REQUESTS: usize = 64;

/// In descending order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// It has delivered since its last failure.
    Proven,
    Untested,
    /// It has large responses to send first.
    Busy,
    /// Its backoff has ended, and it has not delivered since.
    Probation,
    Overloaded,
    /// It is in backoff or has an overdue request.
    Failing,
    Demoted,
}

#[derive(Debug)]
pub(super) struct Request<K> {
    pub id: u64,
    pub key: K,
    pub urgency: Urgency,
    pub expected_bytes: u64,
    /// The expected bytes of this response and of those that the holder had to send first.
    pub queued_bytes: u64,
    /// Whether the response is subject to the queueing delay of large transfers.
    pub is_bulk: bool,
    pub was_advertised: bool,
    pub sent_at: Instant,
    pub overdue_at: Instant,
    /// A later response counts as a stall.
    pub stalled_at: Instant,
    pub is_overdue: bool,
    pub is_answered: bool,
}

impl<K> Request<K> {
    pub fn get_deadline(&self) -> Instant {
        if self.is_overdue { self.get_expiry() } else { self.overdue_at }
    }

    fn get_expiry(&self) -> Instant {
        (self.sent_at + REQUEST_TIMEOUT).max(self.stalled_at)
    }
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
    /// Smoothed response times, indexed by `is_bulk`.
    response_times: [Duration; 2],
    /// When the last delivery was recorded.
    measured_at: Instant,
    is_proven: bool,
    failure_level: usize,
    failed_at: Instant,
    backoff_until: Instant,
    next_probe_at: Instant,
}

impl<K: Clone> Holder<K> {
    pub fn new() -> Self {
        Self {
            round_trip: INITIAL_ROUND_TRIP,
            counters: HolderCounters::default(),
            requests: Vec::new(),
            expired_requests: VecDeque::new(),
            first_tracked_id: 1,
            request_rate: TokenBucket::new(MAX_REQUESTS_PER_S, MAX_REQUEST_BURST),
            response_times: [Duration::ZERO; 2],
            measured_at: Instant::default(),
            is_proven: false,
            failure_level: 0,
            failed_at: Instant::default(),
            backoff_until: Instant::default(),
            next_probe_at: Instant::default(),
        }
    }

    /// Forgets the measurements, and keeps the requests, whose responses may still arrive.
    pub fn reset_rank(&mut self) {
        (self.is_proven, self.failure_level) = (false, 0);
        self.response_times = [Duration::ZERO; 2];
        self.backoff_until = Instant::default();
    }

    pub fn get_tier(&self, now: Instant) -> Tier {
        if now < self.backoff_until || self.has_overdue_request() {
            Tier::Failing
        } else if self.is_proven {
            Tier::Proven
        } else if self.failure_level == 0 {
            Tier::Untested
        } else {
            Tier::Probation
        }
    }

    /// Returns 0 for a holder that has no recent failure or has delivered since its backoff.
    pub fn get_recent_failure_level(&self, now: Instant) -> usize {
        if self.is_proven || now - self.failed_at > FAILURE_MEMORY {
            usize::from(self.has_overdue_request())
        } else {
            self.failure_level
        }
    }

    /// Returns the expected response time under the present load, times a random factor from 1 to 1.5.
    pub fn draw_cost(&self, urgency: Urgency, is_bulk: bool, random: &mut fastrand::Rng) -> Duration {
        let response_time = self.response_times[usize::from(is_bulk)].max(self.round_trip) + COST_OFFSET;
        let base_load = if urgency == Urgency::Background { 1 } else { 4 };
        response_time * (base_load + self.requests.len() as u32) * random.u32(1024..1536) / (base_load * 1024)
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        self.requests.is_empty()
            && now >= self.backoff_until.max(self.next_probe_at)
            && (!self.is_proven || now - self.measured_at > MEASUREMENT_LIFETIME)
    }

    pub fn record_probe(&mut self, now: Instant) {
        self.next_probe_at = now + MIN_PROBE_INTERVAL;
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

    /// Returns the best tier that the requested responses allow. A further one waits for them and their retransmissions.
    pub fn get_load_tier(&self) -> Tier {
        let urgent_requests = self.requests.iter().filter(|request| request.urgency != Urgency::Background);
        match urgent_requests.map(|request| request.expected_bytes).sum::<u64>() {
            ..MIN_BUSY_BYTES => Tier::Proven,
            MIN_BUSY_BYTES..MIN_OVERLOADED_BYTES => Tier::Busy,
            _ => Tier::Overloaded,
        }
    }

    pub fn has_free_slot(&self, urgency: Urgency, expected_bytes: u64) -> bool {
        let limits = urgency.get_limits();
        let (used_slots, used_bytes) = (self.requests.iter().filter(|request| request.urgency == urgency))
            .fold((0, 0), |(slots, bytes), request| (slots + 1, bytes + request.expected_bytes));
        // Chunks at a holder that may not deliver would block the delivery of the chunks after them.
        let is_on_trial = urgency == Urgency::Background && (!self.is_proven || self.has_overdue_request());
        used_slots == 0
            || (!is_on_trial
                && used_slots < limits.slots_per_holder
                && used_bytes + expected_bytes <= limits.bytes_per_holder)
    }

    pub fn has_request_token(&mut self, now: Instant, urgency: Urgency) -> bool {
        self.request_rate.get_available(now) > urgency.get_limits().reserved_requests
    }

    /// Charges one request to the holder and returns its id.
    pub fn allocate_request_id(&mut self, now: Instant) -> u64 {
        self.request_rate.consume_with_debt(now, 1);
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
            self.record_stall(now);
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
        if !self.is_proven || now - self.measured_at > MEASUREMENT_LIFETIME {
            self.response_times = [Duration::ZERO; 2];
        }
        // The average rises faster than it falls, so alternating fast and slow responses rank as slow.
        let average = &mut self.response_times[usize::from(request.is_bulk)];
        *average = match *average {
            Duration::ZERO => sample,
            previous if sample > previous => (previous + sample) / 2,
            previous => (previous * 3 + sample) / 4,
        };
        self.measured_at = now;
        if now <= request.stalled_at {
            self.is_proven = now >= self.backoff_until;
        } else if now < request.get_expiry() {
            self.record_stall(now);
        }
    }

    pub fn record_stall(&mut self, now: Instant) {
        self.counters.stalled_request_count += 1;
        self.record_failure(now);
    }

    /// Starts a backoff. Failures during a backoff count once, since one outage fails many requests.
    pub fn record_failure(&mut self, now: Instant) {
        self.is_proven = false;
        if now >= self.backoff_until {
            let decay = (now - self.failed_at).as_secs() / LEVEL_DECAY_PERIOD.as_secs();
            self.failure_level = (self.failure_level.saturating_sub(decay as usize) + 1).min(BACKOFFS.len());
            self.backoff_until = now + BACKOFFS[self.failure_level - 1];
        }
        self.failed_at = now;
    }

    pub fn has_overdue_request(&self) -> bool {
        self.requests.iter().any(|request| request.is_overdue)
    }
}
