//! The state of one needed artifact: which peers are being asked, and which have refused.
//!
//! Invariant: a peer that refused is asked again only after a delay, and only once no other candidate is left.

use std::time::Duration;

use stockade_types::{Instant, MemberSet, ReplicaId};

use super::{FetchSpec, Urgency};

/// Bound on the requests of one need that are neither overdue nor probes.
const MAX_PARALLEL_REQUESTS: usize = 4;
const MAX_SMALL_BYTES: u64 = 8_000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);
/// Sizes come from unverified adverts, so one need is charged at most this much.
const MAX_EXPECTED_BYTES: u64 = 4 << 20;

#[derive(Debug)]
pub(super) struct Need {
    pub spec: FetchSpec,
    restated_spec: FetchSpec,
    pub generation: u64,
    /// Position in the caller's list.
    pub priority: usize,
    /// Peers with an outstanding request.
    pub asked: MemberSet,
    /// The subset of `asked` from which a timely response is still expected. It excludes probes.
    pub awaited: MemberSet,
    pub refused: MemberSet,
    /// When `refused` may be cleared.
    pub retry_at: Instant,
    retry_delay: Duration,
    /// Awaited requests that became overdue or were refused.
    failure_count: usize,
    /// The refusals among them. They show spent quotas, which duplicates would spend further.
    refusal_count: usize,
}

impl Need {
    pub fn new() -> Self {
        let spec = FetchSpec {
            holders: MemberSet::EMPTY,
            fallback: MemberSet::EMPTY,
            urgency: Urgency::Background,
            expected_bytes: 0,
        };
        Self {
            spec,
            restated_spec: spec,
            generation: 0,
            priority: 0,
            asked: MemberSet::EMPTY,
            awaited: MemberSet::EMPTY,
            refused: MemberSet::EMPTY,
            retry_at: Instant::default(),
            retry_delay: MIN_RETRY_DELAY,
            failure_count: 0,
            refusal_count: 0,
        }
    }

    pub fn restate_spec(&mut self, generation: u64, priority: usize, spec: FetchSpec) {
        if self.generation == generation {
            let merged = &mut self.restated_spec;
            merged.holders = merged.holders | spec.holders;
            merged.fallback = merged.fallback | spec.fallback;
            merged.urgency = merged.urgency.min(spec.urgency);
        } else {
            (self.generation, self.priority) = (generation, priority);
            self.restated_spec =
                FetchSpec { expected_bytes: spec.expected_bytes.min(MAX_EXPECTED_BYTES), ..spec };
        }
    }

    /// Returns whether the specification changed.
    pub fn apply_restated_spec(&mut self) -> bool {
        // A fallback that refused and now advertises the artifact has received it since.
        self.refused = self.refused - (self.restated_spec.holders - self.spec.holders);
        std::mem::replace(&mut self.spec, self.restated_spec) != self.restated_spec
    }

    /// Returns whether another peer should be asked. The width grows with each failed round.
    pub fn lacks_request(&self) -> bool {
        let width = match self.spec.urgency {
            Urgency::Blocking => self.failure_count.clamp(2, MAX_PARALLEL_REQUESTS),
            Urgency::Early => self.failure_count.clamp(1, MAX_PARALLEL_REQUESTS),
            Urgency::Background => 1,
        };
        self.awaited.len() < width
    }

    /// Returns whether a further request would repeat a large one to a holder that may well deliver.
    pub fn is_duplicate_optional(&self) -> bool {
        !self.awaited.is_empty() && self.failure_count - self.refusal_count <= 1 && !self.is_small()
    }

    pub fn is_small(&self) -> bool {
        self.spec.expected_bytes <= MAX_SMALL_BYTES
    }

    pub fn record_overdue(&mut self, peer: ReplicaId) {
        self.failure_count += usize::from(self.awaited.contains(peer));
        self.awaited.remove(peer);
    }

    pub fn record_refusal(&mut self, now: Instant, peer: ReplicaId) {
        self.refusal_count += usize::from(self.awaited.contains(peer));
        self.record_overdue(peer);
        self.asked.remove(peer);
        if self.refused.is_empty() {
            self.retry_at = now + self.retry_delay;
        }
        self.refused.insert(peer);
    }

    pub fn clear_refusals(&mut self) {
        self.refused = MemberSet::EMPTY;
        self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
    }
}
