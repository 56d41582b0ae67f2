//! What a strategy can see and do.
//!
//! Invariant: control frames get their serial numbers when they leave, so a strategy may drop, delay or add frames
//! without looking like a lossy link, and overruns credit only if it chooses to.
//! Memory: the frames that strategies delay, for as long as they delay them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use stockade_gossip::{AdvertTable, CreditHeader, FRAME_BURST};
use stockade_replica::{
    Admission, Output, Protocol, Replica,
    wire::{Artifact, Control, Frame, Position, Status},
};
use stockade_types::{
    Channel, Instant, LaneId, LaneTip, MemberSet, Membership, Message, Now, ReplicaId, SecretKey,
};

/// Request ids from here on belong to strategies. The replica never sees their responses.
pub(super) const FIRST_STRATEGY_REQUEST_ID: u64 = 1 << 62;
/// Frame credit that a strategy within its quota leaves to the replica.
const RESERVED_FRAME_CREDIT: u64 = 300;

/// A frame that is about to be sent after `delay`.
#[derive(Clone, Debug)]
pub(super) struct Outgoing {
    pub peer: ReplicaId,
    pub channel: Channel,
    pub frame: Frame,
    pub delay: Duration,
}

impl Outgoing {
    pub fn get_status_mut(&mut self) -> Option<&mut Status> {
        match &mut self.frame {
            Frame::Control { body: Control::Status(status), .. } => Some(status),
            _ => None,
        }
    }
}

pub(super) struct Link {
    pub adverts: AdvertTable,
    /// The newest status sent, without votes and adverts.
    pub status: Status,
    /// The last header sent.
    pub credit: CreditHeader,
    /// The highest serial number that the peer has granted.
    pub serial_limit: u64,
}

impl Link {
    pub fn new(link_key: [u8; 16]) -> Self {
        Self {
            adverts: AdvertTable::new(link_key),
            status: Status::default(),
            credit: CreditHeader { serial: 0, granted: FRAME_BURST },
            serial_limit: FRAME_BURST,
        }
    }
}

pub(super) enum Delayed {
    Frame(Outgoing),
    Output(Output),
}

pub(super) struct Context {
    pub now: Now,
    pub id: ReplicaId,
    pub key: SecretKey,
    pub replica: Replica,
    pub membership: Arc<Membership>,
    /// All hostile members, this one included.
    pub colluders: MemberSet,
    /// The current targets of the strategy that is being called.
    pub targets: MemberSet,
    /// The replica's true position.
    pub position: Position,
    /// The newest final tip of each lane that has one.
    pub final_tips: BTreeMap<LaneId, LaneTip>,
    pub rng: Xoshiro256PlusPlus,
    pub links: BTreeMap<ReplicaId, Link>,
    pub outputs: VecDeque<Output>,
    /// Keyed by the time of release and a unique number; each value names its peer.
    pub delayed: BTreeMap<(Instant, u64), (ReplicaId, Delayed)>,
    pub next_number: u64,
}

impl Context {
    pub fn get_leader(&self) -> ReplicaId {
        self.membership.get_leader(self.position.view)
    }

    pub fn is_leader_hostile(&self) -> bool {
        self.colluders.contains(self.get_leader())
    }

    pub fn get_honest_members(&self) -> MemberSet {
        self.membership.members - self.colluders
    }

    pub fn get_linked_targets(&self) -> Vec<ReplicaId> {
        self.targets.iter().filter(|target| self.links.contains_key(target)).collect()
    }

    pub fn has_spare_credit(&self, peer: ReplicaId) -> bool {
        self.links
            .get(&peer)
            .is_some_and(|link| link.credit.serial + RESERVED_FRAME_CREDIT < link.serial_limit)
    }

    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub fn delay_item(&mut self, peer: ReplicaId, delay: Duration, item: Delayed) {
        let key = (self.now.instant + delay, self.take_number());
        self.delayed.insert(key, (peer, item));
    }

    pub fn send_frame(&mut self, outgoing: Outgoing) {
        let Outgoing { peer, channel, mut frame, delay } = outgoing;
        if !delay.is_zero() {
            let outgoing = Outgoing { peer, channel, frame, delay: Duration::ZERO };
            return self.delay_item(peer, delay, Delayed::Frame(outgoing));
        }
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.credit.serial += u64::from(matches!(frame, Frame::Control { .. }));
        if let Frame::Control { credit, .. } | Frame::Credit(credit) = &mut frame {
            link.credit.granted = link.credit.granted.max(credit.granted);
            *credit = link.credit;
        }
        self.send_encoded(peer, channel, frame.encode());
    }

    pub fn send_encoded(&mut self, peer: ReplicaId, channel: Channel, frame: Bytes) {
        self.outputs.push_back(Output::Send { peer, channel, frame });
    }

    pub fn send_control(&mut self, peer: ReplicaId, body: Control) {
        let channel = if matches!(body, Control::Status(_)) { Channel::Datagram } else { Channel::Control };
        let frame = Frame::Control { credit: CreditHeader { serial: 0, granted: 0 }, body };
        self.send_frame(Outgoing { peer, channel, frame, delay: Duration::ZERO });
    }

    pub fn send_request(&mut self, peer: ReplicaId, artifact: Artifact) {
        let request_id = FIRST_STRATEGY_REQUEST_ID + self.take_number();
        self.send_control(peer, Control::Request { request_id, artifact });
    }

    /// Submits a valid message with the longest lifetime to the own lanes. Returns whether it was admitted.
    pub fn submit_filler(&mut self, payload: &[u8]) -> bool {
        let lifetime_ms = self.membership.epoch.parameters.max_lifetime_ms / 6 * 5;
        let nonce: [u8; 16] = self.rng.random();
        Message::new(self.membership.group_id, &nonce, self.now.unix_ms + lifetime_ms, payload)
            .is_ok_and(|message| self.replica.submit_message(self.now, message) == Admission::Admitted)
    }
}

/// Converts a rate into the number of events that are due at each wake-up.
#[derive(Debug, Default)]
pub(super) struct Pacer {
    updated_at: Option<Instant>,
    fraction: f64,
}

impl Pacer {
    /// A longer gap between two calls is not made up for, so an overloaded adversary reports a lower rate.
    const MAX_GAP: Duration = Duration::from_millis(100);

    pub fn take_due_count(&mut self, now: Instant, rate_per_s: f64) -> usize {
        let gap = (now - self.updated_at.replace(now).unwrap_or(now)).min(Self::MAX_GAP);
        let due = self.fraction + gap.as_secs_f64() * rate_per_s;
        self.fraction = due.fract();
        due as usize
    }
}
