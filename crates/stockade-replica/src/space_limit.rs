//! Holds every lane to the share of a limited one while `f + 1` members state that their disk space is low.
//!
//! Invariant: after [`ENFORCEMENT_DELAY`] in [`GroupSpace::Enforced`], a leader that orders more than a window and that
//! share from any lane is suspected. So the reserves last until snapshots are confirmed and blocks expire, even if
//! hostile members keep sending.
//! Rationale: the group has no quorum without those members, and one of them is correct.
//! Memory: one offset per lane.

use std::time::Duration;

use stockade_consensus::{LIMITED_BYTES_PER_S, Orderer};
use stockade_sync::GroupSpace;
use stockade_types::{Instant, LaneId, MemberSet, Membership, ReplicaId};

/// The leader orders what was admitted before the members began to reply busy.
const DRAIN_DURATION: Duration = Duration::from_secs(1);
/// The leader may have learned of the low space later than a voter.
const ENFORCEMENT_DELAY: Duration = DRAIN_DURATION.saturating_mul(2);

/// The proposed offsets from which a leader's use of the share is measured.
struct Baseline {
    /// The epoch and the view.
    position: (u64, u64),
    measured_at: Instant,
    offsets: Vec<(LaneId, u64)>,
}

#[derive(Default)]
pub(crate) struct SpaceLimit {
    low_since: Option<Instant>,
    enforced_since: Option<Instant>,
    baseline: Option<Baseline>,
    /// All members or none. A voter excuses delays from the start, before the leader limits the lanes.
    pub limited_members: MemberSet,
    /// The leader, if it has exceeded the share.
    pub exceeding_members: MemberSet,
}

impl SpaceLimit {
    pub fn is_space_low(&self) -> bool {
        self.low_since.is_some()
    }

    /// A replica that lags cannot tell when the blocks that it sees were proposed.
    pub fn update_limits(
        &mut self,
        now: Instant,
        (id, membership): (ReplicaId, &Membership),
        orderer: &Orderer,
        group_space: GroupSpace,
        is_lagging: bool,
    ) {
        if group_space == GroupSpace::Sufficient {
            return *self = Self::default();
        }
        let (duration, leader) = (now - *self.low_since.get_or_insert(now), orderer.get_leader(membership));
        let is_unlimited = leader == id && (duration < DRAIN_DURATION || group_space < GroupSpace::Limited);
        self.limited_members = if is_unlimited { MemberSet::EMPTY } else { membership.members };
        self.exceeding_members = MemberSet::EMPTY;
        self.enforced_since =
            self.enforced_since.or(Some(now)).filter(|_| group_space == GroupSpace::Enforced);
        if self.enforced_since.is_none_or(|since| now - since < ENFORCEMENT_DELAY) || !orderer.has_anchor() {
            return self.baseline = None;
        }
        let position = (membership.epoch.number, orderer.get_view());
        self.baseline.take_if(|baseline| is_lagging || baseline.position != position);
        let get_offset = |lane| orderer.get_proposed_tip(lane).offset;
        let Baseline { measured_at, offsets, .. } = self.baseline.get_or_insert_with(|| {
            let lanes = membership.members.iter().flat_map(LaneId::both_of);
            Baseline {
                position,
                measured_at: now,
                offsets: lanes.map(|lane| (lane, get_offset(lane))).collect(),
            }
        });
        let share_bytes =
            ((now - *measured_at + ENFORCEMENT_DELAY).as_secs_f64() * LIMITED_BYTES_PER_S as f64) as u64;
        let parameters = &membership.epoch.parameters;
        if offsets.iter().any(|&(lane, offset)| {
            get_offset(lane) > offset + share_bytes + parameters.get_window_bytes(lane)
        }) {
            self.exceeding_members.insert(leader);
        }
    }
}
