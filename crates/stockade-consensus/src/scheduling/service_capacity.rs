//! Derives the capacity of the group's services from what the members state.
//!
//! Invariants:
//! - `f` members can neither raise a derived capacity above that of a correct member's service, nor lower it below
//!   [`MIN_RATE_PERCENT`] of that.
//! - Whatever they tell to whom, each correct member's `guaranteed` capacity is at most each correct leader's `enforced`
//!   one, and that is at most each correct member's `tolerated` one. So the members state what they derive, in two rounds.
//! - Once `f + 1` correct members state a limit, none of the three exceeds it, even if the leader is among the liars.
//! - A provisional estimate limits the group only while `f + 1` measured ones do not refute it.
//!
//! Memory: constant.

use std::{cmp::Reverse, time::Duration};

use stockade_types::{MemberSet, Thresholds};

use crate::select_largest;

/// The group follows its slowest service down to this part of the rate that a quorum sustains. Services of nearly equal
/// speed thus all keep up.
const MIN_RATE_PERCENT: u64 = 80;

/// The load that a service accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServiceCapacity {
    /// The reciprocal of its rate, or 0 for no limit.
    pub message_time_ns: u32,
    /// How long an admitted message may wait for it, in tenths of a second.
    pub max_wait_ds: u8,
}

/// That of a member without a service.
impl Default for ServiceCapacity {
    fn default() -> Self {
        Self { message_time_ns: 0, max_wait_ds: u8::MAX }
    }
}

impl ServiceCapacity {
    pub fn is_limited(self) -> bool {
        self.message_time_ns > 0
    }

    pub fn get_max_wait(self) -> Duration {
        Duration::from_millis(100 * u64::from(self.max_wait_ds))
    }

    /// Returns the number of messages that take `duration`, which is infinite without a limit.
    pub fn count_messages(self, duration: Duration) -> f64 {
        if self.is_limited() {
            duration.as_nanos() as f64 / f64::from(self.message_time_ns)
        } else {
            f64::INFINITY
        }
    }

    fn min(self, other: Self) -> Self {
        Self::select_lowest([self, other].into_iter(), 1)
    }

    pub(super) fn max(self, other: Self) -> Self {
        Self::select_lowest([self, other].into_iter(), 2)
    }

    /// Returns the `rank`-th lowest rate and wait, counting from 1.
    fn select_lowest(capacities: impl Iterator<Item = Self> + Clone, rank: usize) -> Self {
        let message_time_ns =
            select_largest(capacities.clone().map(|capacity| capacity.message_time_ns), rank);
        let max_wait_ds = select_largest(capacities.map(|capacity| Reverse(capacity.max_wait_ds)), rank);
        message_time_ns.zip(max_wait_ds).map_or_else(
            Self::default,
            |(message_time_ns, Reverse(max_wait_ds))| Self { message_time_ns, max_wait_ds },
        )
    }
}

/// What a replica knows about its own service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceEstimate {
    pub capacity: ServiceCapacity,
    /// Whether the service is not measuring the current load: it is stopped or unresponsive, or has applied no message.
    pub is_provisional: bool,
    /// The time per message in the blocks that it has completed, or 0 without a message.
    pub measured_time_ns: u32,
}

/// Keeps a provisional estimate in step with the running services, which have applied the block that it may be stuck in.
#[derive(Debug, Default)]
pub(super) struct EstimateCorrector {
    /// The highest time of the `f + 1`-th fastest running service since the own estimate was last not provisional.
    base_time_ns: u32,
}

impl EstimateCorrector {
    /// Raises a provisional rate by as much as the running services have become faster, and at most to the rate of the
    /// `f + 1`-th fastest, which is at most a correct one's. A short fault of a slow service thus lifts no limit.
    pub fn correct_estimate(
        &mut self,
        mut estimate: ServiceEstimate,
        peer_statements: &[ServiceStatement],
        thresholds: Thresholds,
    ) -> ServiceEstimate {
        let running_times_ns = (peer_statements.iter())
            .filter(|statement| !statement.is_provisional && statement.own.is_limited())
            .map(|statement| statement.own.message_time_ns);
        let Some(Reverse(time_ns)) =
            select_largest(running_times_ns.clone().map(Reverse), thresholds.one_honest)
        else {
            return estimate;
        };
        if !estimate.is_provisional {
            self.base_time_ns = time_ns;
            return estimate;
        }
        self.base_time_ns = self.base_time_ns.max(time_ns);
        let scaled_time_ns =
            u64::from(estimate.measured_time_ns) * u64::from(time_ns) / u64::from(self.base_time_ns);
        // The measurement stays while a running service is as slow.
        let shared_time_ns = estimate.measured_time_ns.min(running_times_ns.max().unwrap_or(0));
        let max_time_ns = time_ns.max(scaled_time_ns as u32).max(shared_time_ns);
        estimate.capacity.message_time_ns = estimate.capacity.message_time_ns.min(max_time_ns);
        estimate
    }
}

/// What a member states about the services.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceStatement {
    pub own: ServiceCapacity,
    /// See [`ServiceEstimate::is_provisional`].
    pub is_provisional: bool,
    /// What it derives from all members' `own`.
    pub derived: ServiceCapacity,
    /// The lower of that and the `f + 1`-th lowest `derived`.
    pub group: ServiceCapacity,
    /// The members that exceed their shares, by its own count of their messages.
    pub excused_members: MemberSet,
}

impl ServiceStatement {
    /// Returns a statement that excuses no member.
    pub(super) fn derive(
        estimate: ServiceEstimate,
        peer_statements: &[Self],
        thresholds: Thresholds,
    ) -> Self {
        let ServiceEstimate { capacity: own, is_provisional, .. } = estimate;
        let capacities = peer_statements.iter().map(|statement| statement.own).chain([own]);
        let mut derived = ServiceCapacity::select_lowest(capacities.clone(), thresholds.one_honest);
        let max_time_ns = u64::from(derived.message_time_ns) * 100 / MIN_RATE_PERCENT;
        let slowest_time_ns = ServiceCapacity::select_lowest(capacities, 1).message_time_ns;
        derived.message_time_ns = u64::from(slowest_time_ns).min(max_time_ns) as u32;
        let capacities = peer_statements.iter().map(|statement| statement.derived).chain([derived]);
        let group = ServiceCapacity::select_lowest(capacities, thresholds.one_honest).min(derived);
        Self { own, is_provisional, derived, group, excused_members: MemberSet::EMPTY }
    }

    pub(super) fn is_limited(self) -> bool {
        self.own.is_limited() || self.group.is_limited()
    }
}

/// The capacity of the group's services, for three purposes.
#[derive(Clone, Copy, Debug)]
pub(super) struct GroupCapacities {
    /// A member admits messages by it, and a leader must order them.
    pub guaranteed: ServiceCapacity,
    /// A correct leader holds the lanes to it.
    pub enforced: ServiceCapacity,
    /// A member suspects a leader that exceeds it.
    pub tolerated: ServiceCapacity,
}

impl GroupCapacities {
    /// `absent_count` members are down or starting. They count as faulty, so the others that state no limit cannot lift it.
    pub fn derive(
        own: ServiceStatement,
        peer_statements: &[ServiceStatement],
        absent_count: usize,
        thresholds: Thresholds,
    ) -> Self {
        let statements = peer_statements.iter().chain([&own]);
        let select_capacity =
            |rank| ServiceCapacity::select_lowest(statements.clone().map(|statement| statement.group), rank);
        let guaranteed = select_capacity(thresholds.one_honest);
        // `f + 1` correct members of this quorum have stated the same to every correct member.
        let select_quorum_capacity = |get_capacity: fn(&ServiceStatement) -> ServiceCapacity| {
            ServiceCapacity::select_lowest(statements.clone().map(get_capacity), thresholds.quorum)
        };
        Self {
            // At most `f` services are still protected from their own members' clients.
            guaranteed: if guaranteed.is_limited() { guaranteed } else { own.own },
            enforced: select_capacity(
                thresholds.quorum.saturating_sub(absent_count).max(thresholds.one_honest),
            ),
            tolerated: select_quorum_capacity(|statement| statement.derived)
                .min(select_quorum_capacity(|statement| statement.own)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_capacity(random: &mut fastrand::Rng) -> ServiceCapacity {
        match random.u8(..4) {
            0 => ServiceCapacity::default(),
            1 => ServiceCapacity { message_time_ns: u32::MAX, max_wait_ds: 0 },
            _ => ServiceCapacity { message_time_ns: random.u32(1..10_000), max_wait_ds: random.u8(..100) },
        }
    }

    /// Returns what `receiver` hears: the correct members' statements, and its own draw of the others'.
    fn list_heard_statements(
        random: &mut fastrand::Rng,
        correct: &[ServiceStatement],
        receiver: usize,
        hostile_count: usize,
    ) -> Vec<ServiceStatement> {
        let draw_statement = |_| ServiceStatement {
            own: draw_capacity(random),
            derived: draw_capacity(random),
            group: draw_capacity(random),
            ..Default::default()
        };
        let hostile: Vec<_> = (0..hostile_count).map(draw_statement).collect();
        [&correct[..receiver], &correct[receiver + 1..], &hostile].concat()
    }

    fn is_at_most(lower: ServiceCapacity, higher: ServiceCapacity) -> bool {
        lower.message_time_ns >= higher.message_time_ns && lower.max_wait_ds <= higher.max_wait_ds
    }

    #[test]
    fn liars_keep_the_capacities_ordered_and_within_the_correct_ones() {
        let random = &mut fastrand::Rng::with_seed(1);
        for member_count in (1..=13).cycle().take(5_000) {
            let thresholds = Thresholds::from_member_count(member_count);
            let hostile_count = thresholds.max_faulty;
            let create_statement = |_| {
                let own =
                    ServiceCapacity { message_time_ns: random.u32(1..10_000), max_wait_ds: random.u8(..100) };
                ServiceStatement { own, ..ServiceStatement::default() }
            };
            let mut correct: Vec<_> = (hostile_count..member_count).map(create_statement).collect();
            // The liars tell a member the same `own` in both rounds, so its `derived` has settled after the first.
            let first_seed = random.u64(..);
            for index in (0..correct.len()).chain(0..correct.len()) {
                let random = &mut fastrand::Rng::with_seed(first_seed ^ index as u64);
                let heard = list_heard_statements(random, &correct, index, hostile_count);
                let estimate = ServiceEstimate { capacity: correct[index].own, ..Default::default() };
                correct[index] = ServiceStatement::derive(estimate, &heard, thresholds);
            }
            let derive_capacities = |index| {
                let heard = list_heard_statements(random, &correct, index, hostile_count);
                let absent_count = random.usize(..=hostile_count);
                GroupCapacities::derive(
                    correct[index],
                    &heard[..heard.len() - absent_count],
                    absent_count,
                    thresholds,
                )
            };
            let capacities: Vec<_> = (0..correct.len()).map(derive_capacities).collect();
            let select_correct =
                |rank| ServiceCapacity::select_lowest(correct.iter().map(|statement| statement.own), rank);
            let mut lowest = select_correct(1);
            lowest.message_time_ns = lowest.message_time_ns * 100 / MIN_RATE_PERCENT as u32;
            for (leader, member) in
                capacities.iter().flat_map(|leader| capacities.iter().map(move |member| (leader, member)))
            {
                assert!(is_at_most(lowest, member.guaranteed), "{correct:?}: {member:?}");
                assert!(is_at_most(member.guaranteed, leader.enforced), "{member:?}, {leader:?}");
                assert!(
                    is_at_most(member.tolerated, select_correct(thresholds.one_honest)),
                    "{correct:?}: {member:?}"
                );
                assert!(is_at_most(leader.enforced, member.tolerated), "{leader:?}, {member:?}");
            }
        }
    }
}
