//! Decides whether a learner without retention may replace the departing members, whose blocks and results may be the only copies.
//!
//! Invariant: it is promoted only after its scrub, and once no departing member claims or can supply an item that it lacks.
//! No timeout distinguishes a paused member from a lost one, so only the operator ends the wait for a silent member.
//! Memory: the released heights, which the driver bounds.

use stockade_types::{HeightRanges, MemberSet, is_bug_planted};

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
    awaited_result_height: Option<u64>,
    /// The own service computes the results above this height. `None` without a service.
    last_required_height: Option<u64>,
    /// See [`crate::ServiceInput::ReleasedResults`].
    pub released_results: (MemberSet, HeightRanges),
}

impl Promotion {
    pub fn get_awaited_members(&self) -> MemberSet {
        self.departing_members - self.lost_members
    }

    pub fn awaits_results(&self) -> bool {
        self.awaited_result_height.is_some()
    }

    pub fn set_awaited_result_height(&mut self, height: Option<u64>, delivered_height: u64) {
        // The driver inspects new blocks only at intervals, so the required height must not follow the head.
        let was_awaited = std::mem::replace(&mut self.awaited_result_height, height).is_some();
        if was_awaited || self.departing_members.is_empty() || self.last_required_height.is_none() {
            self.last_required_height = Some(delivered_height);
        }
    }

    fn find_result_blocker(&self, peers: &PeerInventory, reconciler: &Reconciler) -> Option<CatchUpBlocker> {
        let awaited_members = self.get_awaited_members();
        let Some(last_height) = self.last_required_height else {
            // A member that has stated nothing may have results if most others have.
            let stating_peers = peers.get_stating_peers();
            let mut holders = peers.select_peers(|inventory| !inventory.result_indexes.is_empty());
            if 2 * holders.len() > stating_peers.len() {
                holders = holders | (awaited_members - stating_peers);
            }
            return (awaited_members & holders).iter().next().map(CatchUpBlocker::NoService);
        };
        let mut heights = reconciler.get_readable_ranges().compute_intersection(&(1..=last_height).into());
        if self.released_results.0 == awaited_members {
            heights = heights.compute_difference(&self.released_results.1);
        }
        let unreleased_height =
            heights.get_last_height().filter(|_| !is_bug_planted("promotion_drops_sole_result"));
        let unlinked_member =
            unreleased_height.and((awaited_members - peers.get_linked_peers()).iter().next());
        (self.awaited_result_height.map(CatchUpBlocker::Results))
            .or(unlinked_member.map(CatchUpBlocker::UnlinkedDepartingMember))
            .or(unreleased_height.map(CatchUpBlocker::Results))
    }

    pub fn find_blocker(&self, peers: &PeerInventory, reconciler: &Reconciler) -> Option<CatchUpBlocker> {
        let awaited_members = self.get_awaited_members();
        if awaited_members.is_empty() || is_bug_planted("promotion_drops_sole_copy") {
            return None;
        }
        let scrub = self.is_scrub_pending.then_some(CatchUpBlocker::Scrub);
        let results = self.find_result_blocker(peers, reconciler);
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
        let find_unreadable_block = |member| {
            let inventory = peers.get_inventory(member).filter(|inventory| inventory.has_failed_read)?;
            let height = inventory.damaged_ranges.compute_intersection(&missing_ranges).get_first_height()?;
            (!is_bug_planted("promotion_drops_unreadable_block"))
                .then_some(CatchUpBlocker::Unreadable { member, height })
        };
        (unlinked_member.map(CatchUpBlocker::UnlinkedDepartingMember))
            .or(scrub)
            .or_else(|| awaited_members.iter().find_map(find_unverifiable_block))
            .or(may_supply.then_some(CatchUpBlocker::Repair(missing_height)))
            .or(results)
            .or_else(|| awaited_members.iter().find_map(find_unreadable_block))
    }
}
