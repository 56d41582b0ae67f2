//! What members tell a draining replica, so that it knows whether they can save messages without it.
//!
//! Memory: one claim per member.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::group::Group;

const SEND_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CLAIM_AGE: Duration = Duration::from_secs(1);

/// A member's own claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Availability {
    /// The members whose statuses it receives.
    pub heard_members: MemberSet,
    /// It admits nothing because its service is not current.
    pub has_service_outage: bool,
}

#[derive(Debug, Default)]
pub(crate) struct AvailabilityExchange {
    pub has_service_outage: bool,
    sent_at: Option<Instant>,
    claims: BTreeMap<ReplicaId, (Availability, Instant)>,
}

impl AvailabilityExchange {
    /// Returns the own claim and the draining members, if it is due to them.
    pub fn take_due_claim(&mut self, group: &Group) -> Option<(Availability, MemberSet)> {
        let now = group.now.instant;
        if self.sent_at.is_some_and(|sent_at| now - sent_at < SEND_INTERVAL) {
            return None;
        }
        self.sent_at = Some(now);
        let heard_members = group.peers.select_members(|peer| {
            peer.is_linked && peer.heard_at.is_some_and(|heard_at| now - heard_at <= MAX_CLAIM_AGE)
        });
        let draining = group.peers.select_members(|peer| peer.position.is_draining) & heard_members;
        Some((Availability { heard_members, has_service_outage: self.has_service_outage }, draining))
    }

    pub fn record_claim(&mut self, now: Instant, peer: ReplicaId, claim: Availability) {
        self.claims.insert(peer, (claim, now));
    }

    pub fn get_recent_claim(&self, now: Instant, peer: ReplicaId) -> Option<Availability> {
        let (claim, received_at) = self.claims.get(&peer)?;
        (now - *received_at <= MAX_CLAIM_AGE).then_some(*claim)
    }
}
