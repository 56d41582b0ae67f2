//! The measurements from which a replica derives its timeouts.
//!
//! Invariant: `f` members cannot raise an estimate above the largest value of an honest member, except
//! [`Timing::voter_round_trip`], which they can raise by half.
//! Memory: the blocks that became final within [`ARRIVAL_MARGIN`].

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use stockade_types::{Instant, MAX_BATCH_BODY_BYTES, Parameters, Thresholds};

use crate::{Peer, Peers, Position, get_max_payload_bytes, select_largest, tuning::*};

/// The highest recent value, which halves when none reaches it for [`PEAK_LIFETIME`].
#[derive(Debug, Default)]
struct Peak {
    value: Duration,
    set_at: Instant,
}

impl Peak {
    fn record_value(&mut self, now: Instant, value: Duration) {
        if now - self.set_at >= PEAK_LIFETIME {
            (self.value, self.set_at) = (self.value / 2, now);
        }
        if value >= self.value {
            (self.value, self.set_at) = (value, now);
        }
    }
}

/// Each public value is the larger of this replica's own and that of the worst third of the group.
#[derive(Debug, Default)]
pub struct Timing {
    /// The round trip, without queueing, within which a member reaches a quorum of responsive members.
    pub round_trip: Duration,
    /// The same for members whose votes arrive in time. It is higher when nearby members answer but do not vote.
    pub voter_round_trip: Duration,
    /// The same without a limit. It only keeps the leader from taking distant voters for slow hosts.
    pub pacing_round_trip: Duration,
    /// The recent peak of a host's own delays: syncs, unread input, late wake-ups, and queues that all its links share.
    pub processing_delay: Duration,
    /// The time that frames queue on links.
    pub queue_delay: Duration,
    own_round_trip: Duration,
    own_voter_round_trip: Peak,
    own_processing_delay: Peak,
    group_processing_delay: Duration,
    final_blocks: VecDeque<(Instant, u64)>,
}

fn to_ms(duration: Duration) -> u16 {
    duration.as_millis().try_into().unwrap_or(u16::MAX)
}

impl Timing {
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.own_processing_delay.record_value(now, delay.min(MAX_PROCESSING_DELAY));
        self.processing_delay = self.own_processing_delay.value.max(self.group_processing_delay);
    }

    /// Records a block that became final through this replica's own certificate.
    pub fn record_certified_block(&mut self, now: Instant, height: u64) {
        self.final_blocks.push_back((now, height));
    }

    pub fn update_estimates(&mut self, now: Instant, peers: &Peers, thresholds: Thresholds) {
        let responsive = || peers.iter().filter(|peer| peer.is_responsive(now));
        let get_quorum_round_trip = |min_commit_height: u64| {
            let voters = responsive().filter(|peer| peer.commit_height >= min_commit_height);
            select_largest(voters.map(|peer| Reverse(peer.base_round_trip)), thresholds.quorum - 1)
                .map(|nearest| nearest.0)
        };
        let get_group_value = |get_value: fn(&Peer) -> Duration| {
            select_largest(responsive().map(get_value), thresholds.one_honest).unwrap_or_default()
        };
        self.own_round_trip = get_quorum_round_trip(0).unwrap_or(self.own_round_trip);
        let settled =
            std::iter::from_fn(|| self.final_blocks.pop_front_if(|block| now - block.0 >= ARRIVAL_MARGIN));
        if let Some(round_trip) = settled.last().and_then(|(_, height)| get_quorum_round_trip(height)) {
            self.own_voter_round_trip.record_value(now, round_trip);
        }
        self.round_trip =
            get_group_value(|peer| Duration::from_millis(peer.position.quorum_round_trip_ms.into()))
                .max(self.own_round_trip);
        self.pacing_round_trip =
            get_group_value(|peer| Duration::from_millis(peer.position.voter_round_trip_ms.into()))
                .max(self.own_voter_round_trip.value)
                .max(self.round_trip);
        self.voter_round_trip = self.pacing_round_trip.min(self.round_trip * 3 / 2 + ARRIVAL_MARGIN);
        self.group_processing_delay =
            get_group_value(|peer| Duration::from_millis(peer.position.processing_delay_ms.into()));
        self.queue_delay = get_group_value(|peer| peer.round_trip.saturating_sub(peer.base_round_trip));
        // A delay on nearly every link is this host's, wherever its queue is.
        let link_delays =
            responsive().map(|peer| Reverse(peer.status_round_trip.saturating_sub(peer.base_round_trip)));
        self.record_delay(
            now,
            select_largest(link_delays, thresholds.one_honest).map_or(Duration::ZERO, |delay| delay.0),
        );
    }

    /// Returns a position with this replica's own measurements.
    pub fn to_position(&self) -> Position {
        Position {
            quorum_round_trip_ms: to_ms(self.own_round_trip),
            voter_round_trip_ms: to_ms(self.own_voter_round_trip.value),
            processing_delay_ms: self.own_processing_delay.value.as_millis().try_into().unwrap_or(u8::MAX),
            ..Position::default()
        }
    }
}

/// Returns the time that one hop of a body of `body_bytes` is allowed for its transfer and processing.
pub(crate) fn get_transfer_time(body_bytes: u64, parameters: &Parameters) -> Duration {
    // The rest of a large message has travelled with earlier blocks.
    let body_bytes = body_bytes.min(get_max_payload_bytes(parameters) + MAX_BATCH_BODY_BYTES as u64);
    Duration::from_secs_f64(
        body_bytes as f64 / parameters.capacity_bytes_per_s.min(MAX_PROCESSING_BYTES_PER_S) as f64,
    )
}
