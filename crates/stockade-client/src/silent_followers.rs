//! Remembers the followers that leave reads unanswered, so that each further read does not wait for them again.
//!
//! Rationale: a read that a member answers cancels its call to the follower, so a call counts from its start.
//! Memory: one time per configured follower.

use std::collections::BTreeMap;

use stockade_types::ReplicaId;
use tokio::time::Instant;

use crate::{query::HEDGE_DELAY, subscription::FOLLOWER_RETRY_DELAY};

/// The start of each follower's first call since its last answer.
#[derive(Default)]
pub(crate) struct SilentFollowers(BTreeMap<ReplicaId, Instant>);

impl SilentFollowers {
    pub fn record_call(&mut self, follower: ReplicaId) {
        self.0.retain(|_, called_at| called_at.elapsed() < FOLLOWER_RETRY_DELAY);
        self.0.entry(follower).or_insert_with(Instant::now);
    }

    pub fn record_answer(&mut self, follower: ReplicaId) {
        self.0.remove(&follower);
    }

    pub fn is_silent(&self, follower: ReplicaId) -> bool {
        self.0
            .get(&follower)
            .is_some_and(|called_at| (HEDGE_DELAY..FOLLOWER_RETRY_DELAY).contains(&called_at.elapsed()))
    }
}
