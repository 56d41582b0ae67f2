//! Decides whether a learner without retention may replace the departing members, whose blocks and results may be the only copies.
//!
//! Invariant: it is promoted only after its scrub, and once no departing member claims or can supply an item that it lacks.
//! No timeout distinguishes a paused member from a lost one, so only the operator ends the wait for a silent member.
//! Memory: constant.

use stockade_types::{MemberSet, is_bug_planted};

use crate::{CatchUpBlocker, PeerInventory, history::Reconciler};

#[derive(Debug, Default)]
pub(crate) struct Promotion {
    /// The members that the promotion removes; none unless the replica is a learner.
    pub departing_members: MemberSet,
    /// See [`crate::SnapshotSettings::lost_members`].
    pub lost_members: MemberSet,
    /// A stored block counts only if it is intact, which the scrub determines.
    pub is_scrub_pending: bool,
    /// See [`crate::ServiceInput::AwaitedResultHeight`].
    pub awaited_result_height: Option<u64>,
}

impl Promotion {
    pub fn find_blocker(&self, peers: &PeerInventory, reconciler: &Reconciler) -> Option<CatchUpBlocker> {
        let awaited_members = self.departing_members - self.lost_members;
        if awaited_members.is_empty() || is_bug_planted("promotion_drops_sole_copy") {
            return None;
        }
        let scrub = self.is_scrub_pending.then_some(CatchUpBlocker::Scrub);
        let results = self.awaited_result_height.map(CatchUpBlocker::Results);
        let missing_ranges = reconciler.get_missing_ranges();
        let Some(missing_height) = missing_ranges.get_first_height() else { return scrub.or(results) };
        let unlinked_member = (awaited_members - peers.get_stating_peers()).iter().next();
        let may_supply = awaited_members.iter().any(|member| {
            // A read that has failed without being listed as damage can succeed later.
            let claimed = peers.get_exact_ranges(member).compute_intersection(&missing_ranges);
            !claimed.is_empty() || !reconciler.has_exhausted(member, peers)
        });
        let find_unverifiable_block = |member| {
            let height = reconciler.get_unverifiable_ranges(member).get_last_height()?;
            Some(CatchUpBlocker::Unverifiable { member, height })
        };
        (unlinked_member.map(CatchUpBlocker::UnlinkedDepartingMember))
            .or(scrub)
            .or_else(|| awaited_members.iter().find_map(find_unverifiable_block))
            .or(may_supply.then_some(CatchUpBlocker::Repair(missing_height)))
            .or(results)
    }
}
