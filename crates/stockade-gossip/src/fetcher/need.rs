//! The state of one needed artifact: which peers are being asked, and which have refused.
//!
//! Invariant: a peer that refused is asked again only after a delay, and only once no other candidate is left.

use std::time::Duration;

use stockade_types::{Instant, MemberSet, ReplicaId};

use super::{FetchSpec, Urgency};
use crate::tuning::{MIN_WINDOW_BYTES, RESPONSE_MARGIN, STREAM_TIMEOUT};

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
    /// The awaited requests that became overdue, and those that were refused, since `refused` was cleared.
    pub overdue_count: usize,
    refusal_count: usize,
    /// Whether a second request costs so few bytes that it delays no other response.
    pub is_duplicable: bool,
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
            retry_delay: RESPONSE_MARGIN,
            overdue_count: 0,
            refusal_count: 0,
            is_duplicable: false,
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
            // Sizes come from unverified adverts, and no artifact is larger.
            self.restated_spec =
                FetchSpec { expected_bytes: spec.expected_bytes.min(MIN_WINDOW_BYTES), ..spec };
        }
    }

    /// Returns whether the specification changed.
    pub fn apply_restated_spec(&mut self) -> bool {
        // A fallback that refused and now advertises the artifact has received it since.
        self.refused = self.refused - (self.restated_spec.holders - self.spec.holders);
        std::mem::replace(&mut self.spec, self.restated_spec) != self.restated_spec
    }

    /// Returns whether another peer should be asked. The width grows by about one with each failed round.
    pub fn lacks_request(&self) -> bool {
        // Refusals may show spent quotas, which large duplicates would spend further.
        let failure_count = self.overdue_count + if self.is_duplicable { self.refusal_count } else { 0 };
        let width = match self.spec.urgency {
            Urgency::Background => 1,
            urgency => (2 * failure_count)
                .isqrt()
                .max(1 + usize::from(urgency == Urgency::Blocking && self.is_duplicable)),
        };
        self.awaited.len() < width
    }

    pub fn record_overdue(&mut self, peer: ReplicaId) {
        self.overdue_count += usize::from(self.awaited.contains(peer));
        self.awaited.remove(peer);
    }

    pub fn record_refusal(&mut self, now: Instant, peer: ReplicaId) {
        self.refusal_count += usize::from(self.awaited.contains(peer));
        self.awaited.remove(peer);
        self.asked.remove(peer);
        if self.refused.is_empty() {
            self.retry_at = now + self.retry_delay;
        }
        self.refused.insert(peer);
    }

    pub fn clear_refusals(&mut self) {
        (self.refused, self.overdue_count, self.refusal_count) = (MemberSet::EMPTY, 0, 0);
        self.retry_delay = (self.retry_delay * 2).min(STREAM_TIMEOUT);
    }
}
