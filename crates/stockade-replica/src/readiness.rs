//! Decides whether the replica may admit messages and give negative answers.
//!
//! Invariant: a ready replica has delivered every block that was final anywhere when it last started, resumed,
//! ended a stall or regained its quorum. The evidence is an own batch that was sealed after that moment and is final: its block extends
//! all of those. Claims of peers would not do, since they may be as stale as the replica.
//! Rationale: a peer counts only by echoing a recent stamp of this replica, so frames that were queued during a pause
//! prove nothing.

use std::time::Duration;

use stockade_consensus::select_largest;
use stockade_types::{Instant, MAX_MEMBERS, ReplicaId, is_bug_planted};

use crate::{
    KeyState, Role, UnreadyCause,
    group::Group,
    lag::{MAX_LIVE_LAG, MAX_READY_LAG, OwnLag, get_max_ready_lag},
    tuning::*,
};

/// The blocks that end a longer stall may be old ones. The node reports `no_progress` after the same time.
const MAX_DELIVERY_GAP: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Readiness {
    /// Until when each peer's newest echo counts; indexed by replica id.
    echo_expiries: [Instant; MAX_MEMBERS],
    quorum_until: Instant,
    /// The group's round trip, which even the newest echo has taken.
    round_trip: Duration,
    /// The sequence of the own main lane that must be final. `None` while the replica lags or has no quorum.
    barrier_sequence: Option<u64>,
    /// The final height, and when it last changed.
    progress: (u64, Instant),
    has_caught_up: bool,
    /// Whether it has caught up at any time since it last had no quorum or was no voter.
    has_been_ready: bool,
    lag: OwnLag,
}

impl Readiness {
    pub fn new() -> Self {
        let never = Instant::default();
        Self {
            echo_expiries: [never; MAX_MEMBERS],
            quorum_until: never,
            round_trip: Duration::ZERO,
            barrier_sequence: None,
            progress: (0, never),
            has_caught_up: false,
            has_been_ready: false,
            lag: OwnLag::default(),
        }
    }

    /// `link_round_trip` extends only the echoes of `peer`. A hostile peer gains nothing by inflating it, since it
    /// could send current echoes instead.
    pub fn record_echo(&mut self, now: Instant, peer: ReplicaId, age: Duration, link_round_trip: Duration) {
        let expiry = &mut self.echo_expiries[peer.to_index()];
        *expiry = (QUORUM_TIMEOUT + self.round_trip.max(link_round_trip))
            .checked_sub(age)
            .map_or(*expiry, |remainder| (now + remainder).max(*expiry));
    }

    /// `unsigned_sequence` is the lowest one of the own main lane that no start has signed, or `None` unless the replica is
    /// a voter.
    pub fn update_barrier(
        &mut self,
        group: &Group,
        final_height: u64,
        group_height: u64,
        unsigned_sequence: Option<u64>,
    ) {
        let voters = group.peers.select_members(|peer| peer.is_linked && peer.position.is_voter);
        let expiries = voters.iter().map(|voter| self.echo_expiries[voter.to_index()]);
        // The group's estimate is limited, and a correct member has measured at least the value of this rank.
        let round_trips = voters.iter().filter_map(|voter| group.peers[voter].unlimited_round_trip);
        let round_trip = select_largest(round_trips, group.membership.thresholds.one_honest);
        self.round_trip = group.timing.round_trip.max(round_trip.unwrap_or_default());
        let mut has_lapsed = group.now.instant >= self.quorum_until;
        self.has_been_ready =
            (self.has_been_ready || self.has_caught_up) && !has_lapsed && unsigned_sequence.is_some();
        if final_height != self.progress.0 {
            has_lapsed |= self.is_stalled(group.now.instant);
            self.progress = (final_height, group.now.instant);
        }
        self.quorum_until =
            select_largest(expiries, group.membership.thresholds.quorum - 1).unwrap_or_default();
        self.lag.update_heights(group.now.instant, final_height, group_height);
        let is_behind = self.lag.get_duration(group.now.instant) > MAX_READY_LAG
            || group_height.saturating_sub(final_height) > get_max_ready_lag(group);
        let is_eligible = group.now.instant < self.quorum_until && !is_behind;
        self.barrier_sequence = (unsigned_sequence.filter(|_| is_eligible)).map(|unsigned_sequence| {
            self.barrier_sequence.filter(|_| !has_lapsed).unwrap_or(unsigned_sequence)
        });
    }

    /// Returns whether correct members may be sending this replica no slices, although it is ready. They see a lag
    /// that is longer by a round trip.
    pub fn may_be_skipped(&self, now: Instant) -> bool {
        self.lag.get_duration(now) > MAX_LIVE_LAG / 2
    }

    pub fn has_been_ready(&self) -> bool {
        self.has_been_ready
    }

    /// Returns whether no block was delivered for [`MAX_DELIVERY_GAP`]. A quorum can be responsive and unable to vote.
    pub fn is_stalled(&self, now: Instant) -> bool {
        now - self.progress.1 > MAX_DELIVERY_GAP
    }

    /// Returns the sequence of the own main lane that must be sealed, if the replica is a voter with a quorum.
    pub fn get_barrier_sequence(&self) -> Option<u64> {
        self.barrier_sequence
    }

    /// `is_complete` tells that the replica has the retained history, and does not abstain from prepares.
    pub fn record_progress(&mut self, now: Instant, final_sequence: u64, is_complete: bool) {
        // A returning replica gets no slices until its lag is small, so it would find its own batches late.
        self.has_caught_up = is_complete
            && (self.has_been_ready || !self.may_be_skipped(now))
            && self
                .barrier_sequence
                .is_some_and(|barrier| final_sequence >= barrier || is_bug_planted("ready_without_barrier"));
    }

    /// Returns `None` if the replica is ready at `now`, which may be long after its rules last ran.
    pub fn get_unready_cause(&self, group: &Group, now: Instant) -> Option<UnreadyCause> {
        let causes = [
            (UnreadyCause::NotVoter, group.role != Role::Voter || group.get_key_state() != KeyState::Listed),
            (UnreadyCause::Draining, group.is_draining),
            (UnreadyCause::NoQuorum, now >= self.quorum_until),
            (UnreadyCause::CatchingUp, !self.has_caught_up),
        ];
        causes.into_iter().find_map(|(cause, applies)| applies.then_some(cause))
    }
}
