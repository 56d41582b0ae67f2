//! Decides whether a configured follower may retain history that the members have pruned.
//!
//! Invariant: history is `pruned` only if every configured follower has also stated that it lacks it, because any
//! follower can be an archive. A follower's answers can thus turn `pruned` into `unavailable`, and establish nothing.
//! Memory: one failure per follower.

use std::collections::BTreeSet;

use stockade_types::ReplicaId;

use crate::{ErrorCode, FailureKind, Failures, ReplicaFailure, group::Group};

/// What the followers have answered without a proof, to one query or for one index of a subscription.
#[derive(Default)]
pub(crate) struct FollowerAnswers {
    /// The followers that have answered `pruned`, or made a negative claim.
    lacking_followers: BTreeSet<ReplicaId>,
    failures: Failures,
}

impl FollowerAnswers {
    pub fn record_claim(&mut self, follower: ReplicaId) {
        self.lacking_followers.insert(follower);
    }

    pub fn record_failure(&mut self, failure: ReplicaFailure) {
        tracing::debug!(%failure, "a follower has failed");
        if failure.get_code() == ErrorCode::Pruned {
            self.record_claim(failure.replica);
        } else {
            self.failures.record_failure(failure);
        }
    }

    pub fn is_possible_archive(&self, follower: ReplicaId) -> bool {
        !self.lacking_followers.contains(&follower)
    }

    /// Returns a failure for each follower that may retain the history, or `None` if none may.
    pub fn find_archive_failures(&self, group: &Group) -> Option<Failures> {
        let describe_failure = |(follower, address)| {
            let (kind, cause) = (self.failures.get_failure(follower))
                .map_or((FailureKind::Unconfirmed, "no answer"), |failure| (failure.kind, &*failure.detail));
            let detail =
                format!("follower {address} may retain history that the members have pruned: {cause}");
            ReplicaFailure::new(follower, kind, detail)
        };
        let followers = group.list_followers().into_iter().zip(&group.config.followers);
        let failures: Failures = followers
            .filter(|&(follower, _)| self.is_possible_archive(follower))
            .map(describe_failure)
            .collect();
        Some(failures).filter(|failures| failures.iter().len() > 0)
    }
}
