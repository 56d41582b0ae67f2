//! What a strategy can see and do.
//!
//! Memory: the frames that strategies delay, for as long as they delay them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use stockade_replica::{
    Output, Replica,
    wire::{Artifact, BatchRange, Control, Frame, PeerState, Status},
};
use stockade_types::{
    Channel, Digest, FinalBlock, Instant, LaneId, LaneTip, MAX_DATAGRAM_FRAME_BYTES, MemberSet, Membership,
    Message, Now, ReplicaId, SecretKey,
};

use super::link::Link;

/// Request ids from here on belong to strategies. The replica never sees their responses.
pub(super) const FIRST_STRATEGY_REQUEST_ID: u64 = 1 << 62;

/// Honest members still hold this many final blocks in memory.
const RECENT_BLOCK_COUNT: u64 = 8;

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

pub(super) enum Delayed {
    Frame(Box<Outgoing>),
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
    pub position: PeerState,
    /// The newest final tip of each lane that has one.
    pub final_tips: BTreeMap<LaneId, LaneTip>,
    /// The height, the digest and the lane ranges of the largest of the newest final blocks.
    pub recent_block: Option<(u64, Digest, Vec<BatchRange>)>,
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
            return self.delay_item(peer, delay, Delayed::Frame(Box::new(outgoing)));
        }
        let Some(link) = self.links.get_mut(&peer) else { return };
        if link.charge_frame(&mut frame) {
            self.send_encoded(peer, channel, frame.encode());
        } else if matches!(frame, Frame::Control { body: Control::Status(_), .. }) {
            let grants = Frame::Credit(link.to_header());
            self.send_encoded(peer, Channel::Datagram, grants.encode());
        }
    }

    /// Sends a further frame. With `within_quota`, it is sent only if credit remains for the replica's own frames.
    /// Returns whether it was sent.
    pub fn inject_frame(&mut self, peer: ReplicaId, mut frame: Frame, within_quota: bool) -> bool {
        let Some(link) =
            self.links.get_mut(&peer).filter(|link| !within_quota || link.has_spare_credit(&frame))
        else {
            return false;
        };
        link.charge_frame(&mut frame);
        let channel = match &frame {
            Frame::Control { body: Control::Status(_), .. } => Channel::Datagram,
            Frame::Control { .. } | Frame::Request { .. } | Frame::Credit(_) => Channel::Control,
            Frame::Symbol(symbol) if symbol.frame.len() <= MAX_DATAGRAM_FRAME_BYTES => Channel::Datagram,
            Frame::Batch(_) | Frame::OverdueBatch(_) | Frame::Symbol(_) => Channel::Batch,
            Frame::Response { .. } => Channel::Repair,
        };
        self.send_encoded(peer, channel, frame.encode());
        true
    }

    pub fn send_encoded(&mut self, peer: ReplicaId, channel: Channel, frame: Bytes) {
        self.outputs.push_back(Output::Send { peer, channel, frame });
    }

    /// Sends within the quota, and returns whether that was possible.
    pub fn send_control(&mut self, peer: ReplicaId, body: Control) -> bool {
        self.inject_frame(peer, Frame::Control { credit: Default::default(), body }, true)
    }

    /// Like [`Self::send_control`].
    pub fn send_request(&mut self, peer: ReplicaId, artifact: Artifact) -> bool {
        let request_id = FIRST_STRATEGY_REQUEST_ID + self.take_number();
        self.inject_frame(peer, Frame::Request { credit: Default::default(), request_id, artifact }, true)
    }

    pub fn record_final_block(&mut self, block: &FinalBlock) {
        let ranges: Vec<_> = (block.header.cut.iter())
            .map(|&tip| {
                let previous = self.final_tips.insert(tip.lane, tip).unwrap_or(LaneTip::empty(tip.lane));
                BatchRange {
                    tip,
                    previous_sequence: previous.sequence,
                    stated_bytes: tip.offset.saturating_sub(previous.offset),
                }
            })
            .collect();
        let get_bytes = |ranges: &[BatchRange]| ranges.iter().map(|range| range.stated_bytes).sum::<u64>();
        let is_replaced = self.recent_block.as_ref().is_none_or(|(height, _, recent)| {
            height + RECENT_BLOCK_COUNT < block.header.height || get_bytes(recent) <= get_bytes(&ranges)
        });
        if is_replaced {
            self.recent_block = Some((block.header.height, block.summary.block, ranges));
        }
    }

    /// Submits a valid message with the longest lifetime to the own lanes. Returns whether it was admitted.
    pub fn submit_filler(&mut self, payload: &[u8]) -> bool {
        let lifetime_ms = self.membership.epoch.parameters.max_lifetime_ms / 6 * 5;
        let nonce: [u8; 16] = self.rng.random();
        Message::new(self.membership.group_id, &nonce, self.now.unix_ms + lifetime_ms, payload)
            .is_ok_and(|message| self.replica.submit_filler(self.now, message))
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
