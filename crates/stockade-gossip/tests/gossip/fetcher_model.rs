//! Checks random operations against a naive model that keeps every request that was ever sent.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::{
    FetchSpec, Fetcher, MAX_HOLDER_BYTES, MAX_REQUEST_BURST, MAX_REQUESTS_PER_S, Outcome, REQUEST_TIMEOUT,
    ResponseError, SLOTS_PER_HOLDER, Urgency,
};
use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::fetcher::{at_ms, create_fetcher, create_set, drain_requests};

const PEER_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
struct SentRequest {
    peer: ReplicaId,
    id: u64,
    key: u32,
    spec: FetchSpec,
    sent_at: Instant,
    is_answered: bool,
    is_link_ended: bool,
}

impl SentRequest {
    fn occupies_slot(&self, now: Instant) -> bool {
        !self.is_answered && !self.is_link_ended && now - self.sent_at < REQUEST_TIMEOUT
    }
}

struct Model {
    fetcher: Fetcher<u32>,
    random: fastrand::Rng,
    time_ms: u64,
    connected: MemberSet,
    needs: BTreeMap<u32, FetchSpec>,
    requests: Vec<SentRequest>,
}

impl Model {
    fn draw_set(&mut self) -> MemberSet {
        create_set(0..PEER_COUNT).iter().filter(|_| self.random.bool()).collect()
    }

    fn poll_requests(&mut self) {
        let now = at_ms(self.time_ms);
        for (peer, id, key) in drain_requests(&mut self.fetcher, self.time_ms) {
            let spec = self.needs[&key];
            assert!(((spec.holders | spec.fallback) & self.connected).contains(peer));
            assert!(self.requests.iter().all(|request| (request.peer, request.id) != (peer, id)));
            let (is_answered, is_link_ended) = (false, false);
            self.requests.push(SentRequest { peer, id, key, spec, sent_at: now, is_answered, is_link_ended });

            let to_peer = self.requests.iter().filter(|request| request.peer == peer);
            let recent_count =
                to_peer.clone().filter(|old| now - old.sent_at <= Duration::from_secs(1)).count();
            assert!(recent_count as u64 <= MAX_REQUEST_BURST + MAX_REQUESTS_PER_S);
            let sizes: Vec<_> = to_peer
                .filter(|request| request.spec.urgency == spec.urgency && request.occupies_slot(now))
                .map(|request| request.spec.expected_bytes)
                .collect();
            assert!(sizes.len() <= SLOTS_PER_HOLDER);
            assert!(sizes.len() == 1 || sizes.iter().sum::<u64>() <= MAX_HOLDER_BYTES);
        }
        assert!(self.fetcher.get_deadline().is_none_or(|deadline| deadline > now));
    }

    fn answer_request(&mut self, index: usize, outcome: Outcome) {
        let (request, now) = (self.requests[index], at_ms(self.time_ms));
        match self.fetcher.match_response(request.peer, request.id) {
            Ok(key) => {
                assert!(key == request.key && !request.is_answered && !request.is_link_ended);
                self.fetcher.record_outcome(now, request.peer, request.id, outcome);
                if outcome == Outcome::Delivered {
                    self.needs.remove(&key);
                }
            }
            Err(ResponseError::Late) => assert!(!request.occupies_slot(now)),
            Err(ResponseError::Unrequested) => assert!(request.is_answered),
        }
        self.requests[index].is_answered = true;
    }

    fn apply_random_operation(&mut self) {
        let peer = ReplicaId::from_index(self.random.usize(0..PEER_COUNT));
        match self.random.u8(0..100) {
            0..30 => {
                let spec = FetchSpec {
                    holders: self.draw_set(),
                    fallback: self.draw_set(),
                    urgency: [Urgency::Blocking, Urgency::Early, Urgency::Background]
                        [self.random.usize(0..3)],
                    expected_bytes: 1 << self.random.u8(0..22),
                };
                self.needs.insert(self.random.u32(0..60), spec);
            }
            30..35 => drop(self.needs.remove(&self.random.u32(0..60))),
            35..75 if !self.requests.is_empty() => {
                let max_age = if self.random.bool() { 20 } else { usize::MAX };
                let index =
                    self.random.usize(self.requests.len().saturating_sub(max_age)..self.requests.len());
                let outcome =
                    [Outcome::Delivered, Outcome::Missing, Outcome::Invalid][self.random.usize(0..3)];
                self.answer_request(index, outcome);
            }
            75 => {
                self.requests.iter_mut().for_each(|request| request.is_link_ended |= request.peer == peer);
                if self.connected.insert(peer) || self.random.bool() {
                    self.fetcher.handle_connected(peer);
                } else {
                    self.connected.remove(peer);
                    self.fetcher.handle_disconnected(peer);
                }
            }
            76 => self.fetcher.set_round_trip(peer, Duration::from_millis(1 << self.random.u8(0..14))),
            77 => self.fetcher.set_demoted(MemberSet::EMPTY.with(peer)),
            79 => self.time_ms += self.random.u64(0..5000),
            _ => self.time_ms += self.random.u64(0..50),
        }
        self.fetcher.set_needs(at_ms(self.time_ms), self.needs.clone());
        self.poll_requests();
    }
}

#[test]
fn keeps_its_limits_and_then_completes_from_one_correct_holder() {
    for seed in 0..40 {
        println!("seed={seed}");
        let mut model = Model {
            fetcher: create_fetcher(seed, PEER_COUNT),
            random: fastrand::Rng::with_seed(seed),
            time_ms: 0,
            connected: create_set(0..PEER_COUNT),
            needs: BTreeMap::new(),
            requests: Vec::new(),
        };
        (0..1500).for_each(|_| model.apply_random_operation());

        // Only deadlines advance the time from here on, so a missed wake-up fails the test.
        let correct_peer = ReplicaId::from_index(0);
        if model.connected.insert(correct_peer) {
            model.fetcher.handle_connected(correct_peer);
        }
        let (end_ms, mut answered_count) = (model.time_ms + 30_000, model.requests.len());
        model.needs.values_mut().for_each(|spec| spec.fallback = spec.fallback.with(correct_peer));
        model.fetcher.set_needs(at_ms(model.time_ms), model.needs.clone());
        let mut step_count = 0;
        while !model.needs.is_empty() {
            step_count += 1;
            model.time_ms = model.time_ms.max(model.fetcher.get_deadline().unwrap().0.div_ceil(1000));
            assert!(model.time_ms < end_ms && step_count < 100_000, "unserved needs: {:?}", model.needs);
            model.poll_requests();
            for index in std::mem::replace(&mut answered_count, model.requests.len())..model.requests.len() {
                if model.requests[index].peer == correct_peer {
                    model.answer_request(index, Outcome::Delivered);
                }
            }
        }
    }
}
