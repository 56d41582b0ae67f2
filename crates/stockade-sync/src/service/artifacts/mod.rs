//! Gossips a service's artifacts: each member overwrites its own slots, and the others fetch what it advertises.
//!
//! Invariants:
//! - A slot's content is what its origin states on the authenticated link or, without such an advert, what `f + 1`
//!   members received from it. Artifacts therefore need no signature, and nobody can write another's slot.
//! - A replica advertises another member's artifact only while the origin advertises it and the service has
//!   accepted it, so a retraction cannot be kept alive by relays.
//! - Every fetch is charged to the origin's quota for the kind, and every response to the requester's.
//!
//! Memory: per slot, an accepted artifact, one in validation, and one advert per member.

mod exchange;
mod fetching;
mod origin_state;
mod peer_state;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use stockade_types::{Digest, Instant, MemberSet, ReplicaId};

use super::{ArtifactKinds, ArtifactVerdict, ServiceOutput, SlotId};
use crate::{protocol::ArtifactContent, tuning::artifact_validation::DEFER_DELAY};
use origin_state::OriginState;
use peer_state::PeerState;

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Idle,
    /// In its origin's queue, or being fetched.
    Scheduled,
    Validating(ArtifactContent, Bytes),
    Deferred(ArtifactContent, Bytes),
}

#[derive(Debug, Default)]
struct Slot {
    /// Each with its time of arrival.
    adverts: BTreeMap<ReplicaId, (ArtifactContent, Instant)>,
    /// What the slot should hold, according to `adverts`.
    target: Option<ArtifactContent>,
    stage: Stage,
    accepted: Option<(ArtifactContent, Bytes)>,
    rejected: Option<ArtifactContent>,
    /// The origin answered a request for this content with a newer one, whose advert is still in flight.
    superseded: Option<ArtifactContent>,
    /// This replica's own advert, and its key in `changes`.
    advertised: Option<ArtifactContent>,
    version: u64,
}

impl Slot {
    fn get_accepted_content(&self) -> Option<ArtifactContent> {
        self.accepted.as_ref().map(|(content, _)| *content)
    }

    fn get_needed_content(&self) -> Option<ArtifactContent> {
        self.target
            .filter(|_| ![self.get_accepted_content(), self.rejected, self.superseded].contains(&self.target))
    }

    /// Returns the members of `connected` that can answer a request for `content`.
    fn get_holders(&self, origin: ReplicaId, content: ArtifactContent, connected: MemberSet) -> MemberSet {
        let holders = self.adverts.iter().filter(|(peer, advert)| advert.0 == content || **peer == origin);
        holders.map(|(&peer, _)| peer).collect::<MemberSet>() & connected
    }

    /// A learner's or former member's advert is not among those of `relays`.
    fn find_attested_content(&self, relays: MemberSet, threshold: usize) -> Option<ArtifactContent> {
        let mut counts = BTreeMap::new();
        let mut relayed =
            self.adverts.iter().filter(|(peer, _)| relays.contains(**peer)).map(|(_, advert)| advert.0);
        relayed
            .find(|content| *counts.entry(*content).and_modify(|count| *count += 1).or_insert(1) >= threshold)
    }
}

#[derive(Debug)]
pub(crate) struct ArtifactPool {
    replica: ReplicaId,
    kinds: ArtifactKinds,
    /// The other members, and `f + 1`.
    members: MemberSet,
    threshold: usize,
    connected: MemberSet,
    slots: BTreeMap<SlotId, Slot>,
    /// Every slot that this replica has advertised, by the version of its last change.
    changes: BTreeMap<u64, SlotId>,
    version: u64,
    /// The version of the last change of an own slot.
    own_version: u64,
    peers: BTreeMap<ReplicaId, PeerState>,
    origins: BTreeMap<ReplicaId, OriginState>,
    deferred: VecDeque<(Instant, SlotId)>,
    pub outputs: Vec<ServiceOutput>,
}

impl ArtifactPool {
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            kinds: ArtifactKinds::default(),
            members: MemberSet::EMPTY,
            threshold: usize::MAX,
            connected: MemberSet::EMPTY,
            slots: BTreeMap::new(),
            changes: BTreeMap::new(),
            version: 0,
            own_version: 0,
            peers: BTreeMap::new(),
            origins: BTreeMap::new(),
            deferred: VecDeque::new(),
            outputs: Vec::new(),
        }
    }

    pub fn register_kinds(&mut self, kinds: ArtifactKinds) {
        if self.kinds != kinds {
            self.kinds = kinds;
            self.remove_slots(|_| true);
            self.origins.clear();
            self.deferred.clear();
            self.peers.values_mut().for_each(PeerState::reset_kinds);
        }
    }

    /// Drops the artifacts of members that have left `members`.
    pub fn set_members(&mut self, members: MemberSet, threshold: usize) {
        let (departed, is_changed) = (self.members - members, self.members != members);
        if !(members - self.members).is_empty() {
            // The adverts of an added member were dropped while it was a learner.
            self.peers.values_mut().for_each(PeerState::renew_subscription);
        }
        (self.members, self.threshold) = (members, threshold);
        if is_changed {
            self.remove_slots(|id| departed.contains(id.origin));
            self.origins.retain(|origin, _| members.contains(*origin));
            let ids: Vec<_> = self.slots.keys().copied().filter(|id| id.origin != self.replica).collect();
            ids.into_iter().for_each(|id| self.update_slot(id));
        }
    }

    fn remove_slots(&mut self, is_removed: impl Fn(&SlotId) -> bool) {
        for (id, slot) in self.slots.extract_if(.., |id, _| is_removed(id)) {
            self.changes.remove(&slot.version);
            if slot.accepted.is_some() {
                self.outputs.push(ServiceOutput::ArtifactChanged { slot: id, body: None });
            }
        }
    }

    /// Ignores an artifact that its kind does not allow; the caller has checked it against the kinds that it knows.
    pub fn publish_artifact(&mut self, kind: u16, slot: u16, body: Option<Bytes>) {
        if self.kinds.check_artifact(kind, slot, body.as_ref().map_or(0, Bytes::len)).is_ok() {
            let id = SlotId { kind, origin: self.replica, slot };
            self.slots.entry(id).or_default();
            let artifact = body.map(|body| (ArtifactContent::from_body(&body), body));
            let content = artifact.as_ref().map(|(content, _)| *content);
            self.set_accepted(id, artifact);
            self.set_advertised(id, content);
            self.own_version = self.version;
        }
    }

    fn set_accepted(&mut self, id: SlotId, artifact: Option<(ArtifactContent, Bytes)>) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        if slot.get_accepted_content() != artifact.as_ref().map(|(content, _)| *content) {
            let body = artifact.as_ref().map(|(_, body)| body.clone());
            self.outputs.push(ServiceOutput::ArtifactChanged { slot: id, body });
            slot.accepted = artifact;
        }
    }

    fn set_advertised(&mut self, id: SlotId, content: Option<ArtifactContent>) {
        if let Some(slot) = self.slots.get_mut(&id).filter(|slot| slot.advertised != content) {
            self.changes.remove(&slot.version);
            self.version += 1;
            (slot.advertised, slot.version) = (content, self.version);
            self.changes.insert(self.version, id);
        }
    }

    /// Derives the target, the own advert and the need of another member's slot from its adverts.
    fn update_slot(&mut self, id: SlotId) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        let stated = slot.adverts.get(&id.origin).map(|advert| advert.0);
        // Relays advertise nothing during an overwrite, and the last advert of a lost link may be older than theirs.
        slot.target = (stated.filter(|_| self.connected.contains(id.origin)))
            .or_else(|| slot.find_attested_content(self.members.without(id.origin), self.threshold))
            .or(stated.and(slot.get_accepted_content()))
            .or(stated);
        let is_obsolete = slot.target.is_none() || slot.target == slot.rejected;
        let relayed = slot.get_accepted_content().filter(|content| Some(*content) == stated);
        let is_fetchable = |content| !slot.get_holders(id.origin, content, self.connected).is_empty();
        if matches!(slot.stage, Stage::Idle) && slot.get_needed_content().is_some_and(is_fetchable) {
            slot.stage = Stage::Scheduled;
            self.queue_fetch(id);
        }
        if is_obsolete {
            self.set_accepted(id, None);
        }
        self.set_advertised(id, relayed);
    }

    fn start_validation(&mut self, id: SlotId, content: ArtifactContent, body: Bytes) {
        if let Some(slot) = self.slots.get_mut(&id) {
            slot.stage = Stage::Validating(content, body.clone());
            self.outputs.push(ServiceOutput::ValidateArtifact { slot: id, digest: content.digest, body });
        }
    }

    pub fn handle_verdict(&mut self, now: Instant, id: SlotId, digest: Digest, verdict: ArtifactVerdict) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        let (content, body) = match &slot.stage {
            Stage::Validating(content, body) if content.digest == digest => (*content, body.clone()),
            _ => return,
        };
        slot.stage = Stage::Idle;
        match verdict {
            ArtifactVerdict::Accept if slot.target.is_some() => self.set_accepted(id, Some((content, body))),
            ArtifactVerdict::Accept => {}
            ArtifactVerdict::Reject => slot.rejected = Some(content),
            ArtifactVerdict::Defer => {
                slot.stage = Stage::Deferred(content, body);
                self.deferred.push_back((now + DEFER_DELAY, id));
            }
        }
        self.update_slot(id);
    }

    pub fn repeat_deferred_validations(&mut self, now: Instant) {
        while let Some((_, id)) = self.deferred.pop_front_if(|(due_at, _)| *due_at <= now) {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            match std::mem::take(&mut slot.stage) {
                Stage::Deferred(content, body) if slot.target == Some(content) => {
                    self.start_validation(id, content, body);
                }
                Stage::Deferred(..) => self.update_slot(id),
                stage => slot.stage = stage,
            }
        }
    }
}
