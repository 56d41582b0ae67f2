//! Ordered links with a fixed delay. Responses also queue for their sender's uplink, and those to the reconciler then for a
//! limited downlink, which stands for what the newest blocks leave of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use stockade_types::{Instant, ReplicaId};

use crate::{CatchUpFrame, CatchUpRequest};

pub const DELAY: Duration = Duration::from_millis(20);
const DEFAULT_BYTES_PER_S: u64 = 10_000_000;

pub enum Payload {
    Head(u64),
    Frame(CatchUpFrame),
    Request(u64, CatchUpRequest),
    Response(u64, Option<Bytes>),
}

pub struct Packet {
    pub sender: ReplicaId,
    pub recipient: ReplicaId,
    pub payload: Payload,
}

#[derive(Default)]
pub struct Network {
    /// With their arrival times, in the order of sending.
    packets: Vec<(Instant, Packet)>,
    bytes_per_s: BTreeMap<ReplicaId, u64>,
    /// By sender and recipient: when the last response has left.
    idle_times: BTreeMap<(ReplicaId, ReplicaId), Instant>,
    /// By recipient: the bytes per second, and when the last response has passed.
    downlinks: BTreeMap<ReplicaId, (u64, Instant)>,
    /// The senders and ids of the reconcilers' unanswered requests.
    reconciler_requests: BTreeSet<(ReplicaId, u64)>,
}

impl Network {
    pub fn set_uplink(&mut self, sender: ReplicaId, bytes_per_s: u64) {
        self.bytes_per_s.insert(sender, bytes_per_s);
    }

    pub fn set_downlink(&mut self, recipient: ReplicaId, bytes_per_s: u64) {
        self.downlinks.insert(recipient, (bytes_per_s, Instant::default()));
    }

    pub fn send_packet(&mut self, now: Instant, sender: ReplicaId, recipient: ReplicaId, payload: Payload) {
        let mut sent_at = now;
        if let Payload::Request(request_id, CatchUpRequest::Blocks(_)) = payload {
            self.reconciler_requests.insert((sender, request_id));
        } else if let Payload::Response(request_id, Some(body)) = &payload {
            let bytes_per_s = self.bytes_per_s.get(&sender).copied().unwrap_or(DEFAULT_BYTES_PER_S);
            let idle_at = self.idle_times.entry((sender, recipient)).or_default();
            *idle_at = now.max(*idle_at) + Duration::from_micros(body.len() as u64 * 1_000_000 / bytes_per_s);
            sent_at = *idle_at;
            if let Some((bytes_per_s, idle_at)) = self.downlinks.get_mut(&recipient)
                && self.reconciler_requests.remove(&(recipient, *request_id))
            {
                *idle_at = sent_at.max(*idle_at)
                    + Duration::from_micros(body.len() as u64 * 1_000_000 / *bytes_per_s);
                sent_at = *idle_at;
            }
        }
        self.packets.push((sent_at + DELAY, Packet { sender, recipient, payload }));
    }

    pub fn take_due_packets(&mut self, now: Instant) -> Vec<Packet> {
        self.packets.extract_if(.., |(arrival, _)| *arrival <= now).map(|(_, packet)| packet).collect()
    }

    pub fn drop_packets(&mut self, replica: ReplicaId) {
        self.packets.retain(|(_, packet)| packet.sender != replica && packet.recipient != replica);
        self.idle_times.retain(|&(sender, recipient), _| sender != replica && recipient != replica);
        self.reconciler_requests.retain(|&(sender, _)| sender != replica);
        self.downlinks.entry(replica).and_modify(|(_, idle_at)| *idle_at = Instant::default());
    }
}
