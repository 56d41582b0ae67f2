//! Sends and receives adverts, and serves requests.
//!
//! Invariant: a peer is sent the current advert of each changed slot, so nothing queues. Adverts of unknown kinds,
//! beyond a kind's limits or beyond the peer's advert quota are dropped without blame.

use bytes::Bytes;
use stockade_gossip::TokenBucket;
use stockade_types::{Channel, Digest, Instant, MemberSet, ReplicaId};

use super::{ArtifactPool, fetching::is_urgent};
use crate::{
    CatchUpFrame, MAX_ARTIFACT_KINDS, MIN_ARTIFACT_CHARGE_BYTES, SlotId,
    protocol::ArtifactContent,
    tuning::artifact_exchange::{
        FRAME_INTERVAL, MAX_ADVERTS_PER_FRAME, RELAY_FRAME_INTERVAL, RESTATE_INTERVAL, RESTATE_TIMEOUT,
        SERVING_FACTOR,
    },
};

impl ArtifactPool {
    /// Returns whether the pool has nothing to do, because no kind was ever registered.
    pub fn is_unused(&self) -> bool {
        self.kinds.as_slice().is_empty() && self.version == 0
    }

    /// The peer's own artifacts outlive its link, so that a crash or a reconnect does not retract them.
    pub fn reset_link(&mut self, now: Instant, peer: ReplicaId, is_connected: bool) {
        self.connected = if is_connected { self.connected.with(peer) } else { self.connected.without(peer) };
        let state = self.peers.entry(peer).or_default();
        (state.subscribed_kinds, state.subscribed_at) = (Vec::new(), None);
        state.restating_since = is_connected.then_some(now);
        self.remove_adverts(peer, |id, _| id.origin != peer);
    }

    fn remove_adverts(&mut self, peer: ReplicaId, is_removed: impl Fn(&SlotId, Instant) -> bool) {
        let mut ids = Vec::new();
        for (id, slot) in &mut self.slots {
            let Some(&(_, received_at)) = slot.adverts.get(&peer) else { continue };
            if is_removed(id, received_at) {
                slot.adverts.remove(&peer);
            }
            ids.push(*id);
        }
        ids.into_iter().for_each(|id| self.update_slot(id));
    }

    pub fn handle_subscription(&mut self, now: Instant, peer: ReplicaId, kinds: &[u16]) {
        let state = self.peers.entry(peer).or_default();
        state.subscribed_kinds = kinds.iter().copied().take(MAX_ARTIFACT_KINDS).collect();
        (state.sent_version, state.restating_since) = (0, Some(now));
    }

    pub fn handle_adverts(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        adverts: &[(SlotId, Option<ArtifactContent>)],
    ) {
        if !self.peers.entry(peer).or_default().advert_quota.try_consume(now, adverts.len() as u64) {
            return;
        }
        for &(id, content) in adverts {
            if !self.members.contains(id.origin) || self.kinds.check_artifact(id.kind, id.slot, 0).is_err() {
                continue;
            }
            let slot = self.slots.entry(id).or_default();
            let is_allowed = |content: &ArtifactContent| {
                self.kinds.check_artifact(id.kind, id.slot, content.size_bytes as usize).is_ok()
            };
            match content.filter(is_allowed) {
                Some(content) => slot.adverts.insert(peer, (content, now)),
                None => slot.adverts.remove(&peer),
            };
            slot.superseded.take_if(|_| peer == id.origin);
            self.update_slot(id);
        }
    }

    /// Passes each due frame to `send_frame`, which returns whether the peer's frame credit allowed it.
    pub fn send_adverts(
        &mut self,
        now: Instant,
        mut send_frame: impl FnMut(ReplicaId, CatchUpFrame) -> bool,
    ) {
        let mut restated = Vec::new();
        for (&peer, state) in self.peers.iter_mut().filter(|(peer, _)| self.connected.contains(**peer)) {
            restated.extend(
                state.restating_since.take_if(|at| now - *at >= RESTATE_TIMEOUT).map(|at| (peer, at)),
            );
            if state.subscribed_at.is_none_or(|at| now - at >= RESTATE_INTERVAL) {
                let kinds = self.kinds.as_slice().iter().map(|kind| kind.id);
                if !send_frame(peer, CatchUpFrame::Subscription(kinds.collect())) {
                    continue;
                }
                (state.subscribed_at, state.sent_version) = (Some(now), 0);
            }
            let is_urgent = state.has_backlog || state.sent_version < self.own_version;
            let interval = if is_urgent { FRAME_INTERVAL } else { RELAY_FRAME_INTERVAL };
            if state.sent_version == self.version || now - state.sent_at < interval {
                continue;
            }
            let changes: Vec<_> = (self.changes.range(state.sent_version + 1..))
                .filter(|(_, id)| id.origin != peer && state.subscribed_kinds.contains(&id.kind))
                .take(MAX_ADVERTS_PER_FRAME)
                .collect();
            let adverts = changes.iter().map(|&(_, id)| (*id, self.slots[id].advertised));
            if changes.is_empty() || send_frame(peer, CatchUpFrame::Adverts(adverts.collect())) {
                let last_of_full_frame = changes.get(MAX_ADVERTS_PER_FRAME - 1);
                state.has_backlog = last_of_full_frame.is_some();
                state.sent_version = last_of_full_frame.map_or(self.version, |(version, _)| **version);
                state.sent_at = if changes.is_empty() { state.sent_at } else { now };
            }
        }
        for (peer, since) in restated {
            self.remove_adverts(peer, |_, received_at| received_at < since);
        }
    }

    /// Returns `None` if the replica lacks the artifact or `peer` has spent its quota.
    pub fn serve_artifact(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        id: SlotId,
        digest: Digest,
    ) -> Option<(Channel, Bytes)> {
        let kind = self.kinds.check_artifact(id.kind, id.slot, 0).ok()?;
        let (content, body) = self.slots.get(&id)?.accepted.as_ref()?;
        let quota = self.peers.entry(peer).or_default().serving_quotas.entry(kind.id).or_insert_with(|| {
            TokenBucket::new(SERVING_FACTOR * kind.bytes_per_s, SERVING_FACTOR * kind.get_burst_bytes())
        });
        let is_served = (content.digest == digest || id.origin == self.replica)
            && quota.try_consume(now, MIN_ARTIFACT_CHARGE_BYTES.max(body.len() as u64));
        let channel = if is_urgent(&kind, content) { Channel::Repair } else { Channel::Bulk };
        is_served.then(|| (channel, body.clone()))
    }

    pub(super) fn get_holders(&self, id: SlotId, content: ArtifactContent) -> MemberSet {
        self.slots
            .get(&id)
            .map_or(MemberSet::EMPTY, |slot| slot.get_holders(id.origin, content, self.connected))
    }
}
