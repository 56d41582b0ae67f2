//! What a replica keeps per member. Quotas belong to the member and survive reconnects; credit belongs to the link.
//!
//! Memory: about 20 KiB per connected member.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::{AdvertTable, FrameCredit, TokenBucket};
use stockade_types::{Instant, LaneId, LaneTip, Thresholds};

use crate::wire::{NewestStatements, Position, get_advert_identity};

/// Signature checks that a member can cause outside the quorums that the replica needs anyway.
const SIGNATURE_CHECKS_PER_S: u64 = 100;
const SIGNATURE_CHECK_BURST: u64 = 400;
/// Charged bytes of pushed batches that are decoded and then not stored.
const DISCARDED_BYTES_PER_S: u64 = 1_000_000;
const DISCARDED_BURST_BYTES: u64 = 4_000_000;
/// Bytes of responses with unordered or recent batches, and of lanes that are relayed under a standing request.
pub(crate) const REPAIR_BYTES_PER_S: u64 = 4_000_000;
const REPAIR_BURST_BYTES: u64 = 4_000_000;
/// The part of that quota that does not depend on the other members' requests: this rate for `f` members together.
const ASSURED_RESPONSE_BYTES_PER_S: u64 = 13_000_000;
const ASSURED_RESPONSE_BURST_BYTES: u64 = 200_000;
const RELAY_PARITY_BURST_BYTES: u64 = 200_000;
/// Bytes of proposals that are relayed under a standing request.
const RELAY_BYTES_PER_S: u64 = 200_000;
/// A peer that has sent no status for this long does not count as responsive.
const RESPONSIVE_TIMEOUT: Duration = Duration::from_millis(400);
/// Assumed until the transport has measured the link.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A larger measurement is treated as this value, so that a peer cannot inflate timeouts without bound.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// The base round trip rises by this much per measurement, so that it follows a longer route.
const BASE_ROUND_TRIP_RISE: Duration = Duration::from_micros(500);
/// A link whose round trip exceeds its base by more than this has a standing queue.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// A link counts as lossy for this long after a lost frame.
const LOSSY_DURATION: Duration = Duration::from_secs(10);
/// A link with 1% loss passes this many frames in one case of twenty. An idle link needs 30 s for them.
const MIN_LOSSLESS_FRAMES: u64 = 300;

/// Returns the rate of responses that each member is assured of at each holder.
pub(crate) fn get_assured_response_rate(thresholds: Thresholds) -> u64 {
    (ASSURED_RESPONSE_BYTES_PER_S / thresholds.max_faulty.max(1) as u64).min(REPAIR_BYTES_PER_S)
}

/// The peer's standing request for one lane.
#[derive(Debug, Default)]
pub(crate) struct StandingRequest {
    pub limit_offset: u64,
    pub sent_sequence: u64,
    /// The highest sequence that the peer advertised or that is final.
    pub settled_sequence: u64,
    /// Since when sent batches have been outstanding without `settled_sequence` advancing.
    pub waiting_since: Instant,
    /// The highest sequence that was sent only as datagrams.
    pub unreliable_sequence: u64,
}

#[derive(Debug)]
pub(crate) struct Link {
    pub adverts: AdvertTable,
    pub credit: FrameCredit,
    /// The highest offset that this link was ever granted, per lane.
    pub granted_offsets: BTreeMap<LaneId, u64>,
    pub requests_proposals: bool,
    /// Whether a status on this link has named the peer as the leader, which requests every main lane from it.
    pub has_led: bool,
    /// At most [`crate::wire::MAX_LANE_CREDITS`] entries.
    pub standing_requests: BTreeMap<LaneId, StandingRequest>,
    pub status_serial: u64,
    /// The outbox version at each of the last three statuses sent, newest first.
    pub sent_versions: [u64; 3],
    pub status_sent_at: Instant,
    /// When the last report, view start or query was sent.
    pub repeated_at: Option<Instant>,
    missing_frame_count: u64,
    /// `status_serial` when a loss was last detected.
    loss_serial: u64,
}

impl Link {
    pub fn new(now: Instant, link_key: [u8; 16]) -> Self {
        Self {
            adverts: AdvertTable::new(link_key),
            credit: FrameCredit::new(now),
            granted_offsets: BTreeMap::new(),
            requests_proposals: false,
            has_led: false,
            standing_requests: BTreeMap::new(),
            status_serial: 0,
            sent_versions: [0; 3],
            status_sent_at: now,
            repeated_at: None,
            missing_frame_count: 0,
            loss_serial: 0,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub link: Option<Box<Link>>,
    pub round_trip: Duration,
    /// The round trip without queueing.
    pub base_round_trip: Duration,
    pub position: Position,
    pub heard_at: Option<Instant>,
    /// While the link loses frames, votes are repeated sooner and the leader's path gets parity.
    pub lossy_until: Instant,
    /// The same, without the loss that is inferred from other links, which colluders can fake.
    pub measured_loss_until: Instant,
    /// The peer's votes are missing or too late for any quorum, so no certificate waits for what is sent to it.
    pub is_late_voter: bool,
    /// The peer did something that no correct member does.
    pub is_hostile: bool,
    pub statements: NewestStatements,
    pub signature_budget: TokenBucket,
    /// For reports, view starts, closing certificates and answers. It is separate because hostile lanes can spend
    /// `signature_budget` of an honest member that relays them.
    pub consensus_budget: TokenBucket,
    pub discard_budget: TokenBucket,
    pub repair_budget: TokenBucket,
    pub assured_response_budget: TokenBucket,
    pub relay_budget: TokenBucket,
    /// The part of `repair_budget` that relayed batches may spend as datagrams, which the transport does not pace.
    pub relay_parity_budget: TokenBucket,
    pub rejected_frame_count: u64,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            link: None,
            round_trip: INITIAL_ROUND_TRIP,
            base_round_trip: MAX_ROUND_TRIP,
            position: Position::default(),
            heard_at: None,
            lossy_until: Instant::default(),
            measured_loss_until: Instant::default(),
            is_late_voter: false,
            is_hostile: false,
            statements: NewestStatements::default(),
            signature_budget: TokenBucket::new(SIGNATURE_CHECKS_PER_S, SIGNATURE_CHECK_BURST),
            consensus_budget: TokenBucket::new(SIGNATURE_CHECKS_PER_S, SIGNATURE_CHECK_BURST),
            discard_budget: TokenBucket::new(DISCARDED_BYTES_PER_S, DISCARDED_BURST_BYTES),
            repair_budget: TokenBucket::new(REPAIR_BYTES_PER_S, REPAIR_BURST_BYTES),
            assured_response_budget: TokenBucket::new(0, ASSURED_RESPONSE_BURST_BYTES),
            relay_budget: TokenBucket::new(RELAY_BYTES_PER_S, RELAY_BYTES_PER_S),
            relay_parity_budget: TokenBucket::new(0, RELAY_PARITY_BURST_BYTES),
            rejected_frame_count: 0,
        }
    }
}

impl Peer {
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_ROUND_TRIP);
        self.base_round_trip = self.round_trip.min(self.base_round_trip + BASE_ROUND_TRIP_RISE);
    }

    /// Returns the least time between two statuses, which is zero unless the link has a standing queue.
    ///
    /// The transport does not pace datagrams, so without this they would keep an overloaded peer's queue full. A
    /// status carries all votes and adverts since the previous one, so nothing is lost.
    pub fn get_min_status_interval(&self) -> Duration {
        self.round_trip.saturating_sub(self.base_round_trip + CONGESTED_QUEUE_DELAY) / 2
    }

    pub fn is_congested(&self) -> bool {
        self.round_trip > self.base_round_trip + CONGESTED_QUEUE_DELAY
    }

    /// On a congested link parity and copies would cause more loss, and no certificate waits for a late voter.
    fn allows_redundancy(&self) -> bool {
        !self.is_congested() && !self.is_late_voter
    }

    /// Returns whether parity and copies are worth their packets.
    pub fn needs_redundancy(&self, now: Instant) -> bool {
        self.is_lossy(now) && self.allows_redundancy()
    }

    /// Batches also get parity until enough frames have arrived without loss, or a burst on an idle link would have none.
    pub fn needs_batch_parity(&self, now: Instant) -> bool {
        let is_unmeasured = self
            .link
            .as_ref()
            .is_some_and(|link| link.status_serial - link.loss_serial < MIN_LOSSLESS_FRAMES);
        (is_unmeasured || self.is_lossy(now)) && self.allows_redundancy()
    }

    pub fn is_heard_within(&self, now: Instant, timeout: Duration) -> bool {
        self.link.is_some() && self.heard_at.is_some_and(|heard_at| now - heard_at < timeout)
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        self.is_heard_within(now, RESPONSIVE_TIMEOUT)
    }

    /// Returns whether the link has lost a frame since the last call.
    pub fn detect_loss(&mut self, now: Instant) -> bool {
        let Some(link) = &mut self.link else { return false };
        let has_lost_frame = link.credit.get_missing_count() > link.missing_frame_count;
        if has_lost_frame {
            (link.missing_frame_count, link.loss_serial) =
                (link.credit.get_missing_count(), link.status_serial);
            self.lossy_until = now + LOSSY_DURATION;
            self.measured_loss_until = self.lossy_until;
        }
        has_lost_frame
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        now < self.lossy_until
    }

    /// Returns whether votes are repeated to this peer in datagrams of their own.
    pub fn needs_repeats(&self, now: Instant) -> bool {
        self.needs_redundancy(now) && self.position.lacks_spare_votes
    }

    pub fn has_advertised(&self, tip: &LaneTip) -> bool {
        self.link
            .as_ref()
            .is_some_and(|link| link.adverts.has_advert(tip.lane.0, tip.sequence, &get_advert_identity(tip)))
    }

    /// Returns the highest sequence that the peer advertised for the lane of `final_tip`, or 0.
    pub fn get_advertised_sequence(&self, final_tip: &LaneTip) -> u64 {
        self.link
            .as_ref()
            .map_or(0, |link| link.adverts.get_newest_sequence(final_tip.lane.0, final_tip.sequence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standing_queue_spaces_statuses_and_stops_redundancy_until_it_is_the_base() {
        let (now, mut peer) = (Instant(0), Peer { lossy_until: Instant(1), ..Peer::default() });
        peer.set_round_trip(Duration::from_millis(300));
        assert!(peer.needs_redundancy(now) && peer.get_min_status_interval().is_zero());
        peer.set_round_trip(Duration::from_millis(400));
        assert!(!peer.needs_redundancy(now) && peer.get_min_status_interval() > Duration::from_millis(30));
        (0..200).for_each(|_| peer.set_round_trip(Duration::from_millis(400)));
        assert!(peer.needs_redundancy(now) && peer.get_min_status_interval().is_zero());
    }
}
