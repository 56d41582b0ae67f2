//! What the parts of the reconciler read, and the bounds that they share.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{HeightRanges, Instant, ReplicaId};

pub(super) const MAX_RANGES: usize = 1_024;

/// Before each pass.
pub(super) const SCRUB_DELAY: Duration = Duration::from_secs(600);

/// The indexes whose results each linked member claims. A member that has only kept roots claims `u64::MAX`.
pub type ResultClaims = BTreeMap<ReplicaId, HeightRanges>;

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
    /// Whether `claims` rests on the statements of a quorum.
    pub has_quorum_claims: bool,
    /// No results are fetched then.
    pub is_space_low: bool,
}
