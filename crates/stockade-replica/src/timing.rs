//! The measurements from which the replica derives its timeouts.
//!
//! Invariant: `f` members cannot raise an estimate above the largest value of an honest member.

use std::time::Duration;

use stockade_consensus::select_largest;
use stockade_types::{Instant, MemberSet, Membership};

use crate::peer::Peer;

const NOISE_HALF_LIFE: Duration = Duration::from_secs(1);
const MAX_NOISE: Duration = Duration::from_secs(1);
/// The duration of a backlog overstates how long each frame waits, so it counts only up to this.
const MAX_BACKLOG_NOISE: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Timing {
    /// The round trip within which this replica reaches a quorum.
    pub own_round_trip: Duration,
    /// The larger of `own_round_trip` and the same value of the worst-placed third of the group.
    pub round_trip: Duration,
    /// The recent peak of this machine's own delays: syncs, unread input, and wake-ups after their deadline.
    pub own_noise: Duration,
    /// The larger of `own_noise` and the same value of the slowest third of the group.
    pub noise: Duration,
    /// The time that frames queue on the links to the worst third of the group.
    pub queue_delay: Duration,
    group_noise: Duration,
    noise_set_at: Instant,
}

impl Timing {
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        if now - self.noise_set_at >= NOISE_HALF_LIFE {
            (self.own_noise, self.noise_set_at) = (self.own_noise / 2, now);
        }
        if delay > self.own_noise {
            (self.own_noise, self.noise_set_at) = (delay.min(MAX_NOISE), now);
        }
        self.noise = self.own_noise.max(self.group_noise);
    }

    /// A batch that seems lost or late may be unread. Fetching it again would add to the backlog.
    pub fn record_backlog(&mut self, now: Instant, duration: Duration) {
        self.record_delay(now, duration.min(MAX_BACKLOG_NOISE));
    }

    pub fn update_round_trips(
        &mut self,
        now: Instant,
        peers: &[Peer],
        members: MemberSet,
        membership: &Membership,
    ) {
        let responsive =
            || members.iter().map(|member| &peers[member.to_index()]).filter(|peer| peer.is_responsive(now));
        let nearest_first = responsive().map(|peer| std::cmp::Reverse(peer.round_trip));
        if let Some(round_trip) = select_largest(nearest_first, membership.thresholds.quorum - 1) {
            self.own_round_trip = round_trip.0;
        }
        let reported_ms = select_largest(
            responsive().map(|peer| peer.position.quorum_round_trip_ms),
            membership.thresholds.one_honest,
        );
        let noise_ms =
            select_largest(responsive().map(|peer| peer.position.noise_ms), membership.thresholds.one_honest);
        let queue_delays = responsive().map(|peer| peer.round_trip.saturating_sub(peer.base_round_trip));
        self.queue_delay = select_largest(queue_delays, membership.thresholds.one_honest).unwrap_or_default();
        self.group_noise = Duration::from_millis(noise_ms.unwrap_or(0).into());
        self.round_trip = self.own_round_trip.max(Duration::from_millis(reported_ms.unwrap_or(0).into()));
    }
}
