//! What the parts of the reconciler read, and the bounds that they share.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{HeightRanges, Instant, ReplicaId, ResultPeers, is_bug_planted};

use crate::LogPosition;

pub(super) const MAX_RANGES: usize = 1_024;

/// Before each pass.
pub(super) const SCRUB_DELAY: Duration = Duration::from_secs(600);

/// Includes the indexes whose results each linked member has. A member that has only kept roots claims `u64::MAX`.
pub type ResultClaims = BTreeMap<ReplicaId, HeightRanges>;

/// The newest final block of a member's log, or the newest confirmation of a follower's epochs by a quorum.
#[derive(Clone, Copy)]
pub struct FinalHead {
    pub epoch: u64,
    /// From the block's timestamp, or from the start of the confirmation, to [`ReconcilerContext::now`].
    pub age: Duration,
}

/// The replica's state, which may change between any two calls.
#[derive(Clone, Copy)]
pub struct ReconcilerContext<'a> {
    pub now: Instant,
    /// The heights whose blocks the log has, and whose results the replica keeps.
    pub held_heights: &'a HeightRanges,
    /// The service has applied or skipped the blocks up to this height, in this process or an earlier one.
    pub applied_height: u64,
    /// This process has not seen the results up to this height. Readiness waits until
    /// [`super::ResultReconciler::get_compared_height`] has reached it.
    pub skipped_height: u64,
    /// The held heights that readiness waits for, until [`super::ResultReconciler::take_settled_heights`] has returned them.
    pub awaited_heights: &'a HeightRanges,
    pub claims: &'a ResultClaims,
    pub peers: ResultPeers,
    /// Whether `claims` rests on the statements of a quorum.
    pub has_quorum_claims: bool,
    /// No results are fetched then.
    pub is_space_low: bool,
    pub final_head: Option<FinalHead>,
}

impl ReconcilerContext<'_> {
    /// Returns whether any window can need a background job.
    pub(super) fn has_peers_to_ask(&self) -> bool {
        !self.claims.is_empty() || (!self.peers.departing.is_empty() && self.has_quorum_claims)
    }

    pub(super) fn get_position(&self) -> LogPosition<'_> {
        LogPosition { held_heights: self.held_heights, applied_height: self.applied_height }
    }

    /// Returns whether `f + 1` signatures of `epoch` that had arrived by `received_at` include that of a correct member,
    /// because the log shows that the epoch had not closed then. Fewer than a quorum's signatures count only after that.
    ///
    /// Rationale: a replica that has missed the next epoch would count a retired key beside the hostile members. Its own
    /// signature of their results names no epoch, so it could not be revoked. A follower would serve them.
    pub(super) fn confirms_epoch(&self, epoch: u64, received_at: Instant) -> bool {
        self.final_head.is_some_and(|head| head.epoch <= epoch && received_at + head.age < self.now)
            || is_bug_planted("results_of_an_unconfirmed_epoch")
    }
}
