//! Turns advertised artifacts into needs, within their origin's quota, and verifies the responses.
//!
//! Invariant: an origin occupies at most [`MAX_FETCHES_PER_URGENCY`] needs of each urgency, and no artifact is
//! fetched at the urgency of a vote.

use std::collections::VecDeque;

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, TokenBucket, Urgency};
use stockade_types::{Digest, Instant, MemberSet, ReplicaId};

use super::{
    ArtifactPool, Stage,
    origin_state::{Fetch, OriginState},
};
use crate::{
    ArtifactKind, ArtifactPriority, CatchUpRequest, MIN_ARTIFACT_CHARGE_BYTES, SlotId,
    protocol::ArtifactContent,
    tuning::artifact_fetching::{FETCH_TIMEOUT, MAX_FETCHES_PER_URGENCY, MAX_URGENT_BYTES},
};

pub(super) fn is_urgent(kind: &ArtifactKind, content: &ArtifactContent) -> bool {
    kind.priority == ArtifactPriority::High && content.size_bytes <= MAX_URGENT_BYTES
}

impl ArtifactPool {
    pub(super) fn queue_fetch(&mut self, id: SlotId) {
        let Ok(kind) = self.kinds.check_artifact(id.kind, id.slot, 0) else { return };
        let queue = self.origins.entry(id.origin).or_default().queues.entry((kind.priority, kind.id));
        let create_queue = || (TokenBucket::new(kind.bytes_per_s, kind.get_burst_bytes()), VecDeque::new());
        queue.or_insert_with(create_queue).1.push_back(id);
    }

    fn end_fetch(&mut self, id: SlotId) {
        if let Some(slot) = self.slots.get_mut(&id) {
            slot.stage = Stage::Idle;
        }
        self.update_slot(id);
    }

    /// Starts the fetches that the quotas allow, and returns all that are in progress.
    pub fn collect_needs(&mut self, now: Instant) -> Vec<(CatchUpRequest, FetchSpec)> {
        let (mut origins, mut ended, mut needs) = (std::mem::take(&mut self.origins), Vec::new(), Vec::new());
        for OriginState { queues, fetches } in origins.values_mut() {
            let is_over = |fetch: &mut Fetch| {
                now - fetch.started_at >= FETCH_TIMEOUT
                    || self.slots[&fetch.id].get_needed_content().is_none()
                    || self.get_holders(fetch.id, fetch.content).is_empty()
            };
            ended.extend(fetches.extract_if(.., is_over).map(|fetch| fetch.id));
            for (quota, queue) in queues.values_mut() {
                while let Some(&id) = queue.front() {
                    let kind = self.kinds.check_artifact(id.kind, id.slot, 0);
                    if let (Ok(kind), Some(content)) = (kind, self.slots[&id].get_needed_content()) {
                        let urgency =
                            if is_urgent(&kind, &content) { Urgency::Early } else { Urgency::Background };
                        if fetches.iter().filter(|fetch| fetch.urgency == urgency).count()
                            >= MAX_FETCHES_PER_URGENCY
                            || !quota
                                .try_consume(now, MIN_ARTIFACT_CHARGE_BYTES.max(content.size_bytes.into()))
                        {
                            break;
                        }
                        fetches.push(Fetch { id, content, urgency, started_at: now });
                    } else {
                        ended.push(id);
                    }
                    queue.pop_front();
                }
            }
            for &Fetch { id, content, urgency, .. } in fetches.iter() {
                let (holders, expected_bytes) = (self.get_holders(id, content), content.size_bytes.into());
                let spec = FetchSpec { holders, fallback: MemberSet::EMPTY, urgency, expected_bytes };
                let priority = self.kinds.check_artifact(id.kind, id.slot, 0).map(|kind| kind.priority).ok();
                needs.push((priority, (CatchUpRequest::Artifact { slot: id, digest: content.digest }, spec)));
            }
        }
        self.origins = origins;
        ended.into_iter().for_each(|id| self.end_fetch(id));
        needs.sort_by_key(|(priority, _)| *priority);
        needs.into_iter().map(|(_, need)| need).collect()
    }

    /// [`Outcome::Invalid`] is blamable: a correct relay computed the digest itself, and serves a body only for a
    /// request with that digest, whatever the origin did. Only the origin may answer with newer content.
    pub fn handle_response(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        id: SlotId,
        digest: Digest,
        body: Bytes,
    ) -> Outcome {
        let content = ArtifactContent::from_body(&body);
        if content.digest != digest && peer != id.origin {
            return Outcome::Invalid;
        }
        let (Ok(kind), Some(origin), Some(slot)) = (
            self.kinds.check_artifact(id.kind, id.slot, body.len()),
            self.origins.get_mut(&id.origin),
            self.slots.get_mut(&id),
        ) else {
            return Outcome::Missing;
        };
        let is_answered = |fetch: &mut Fetch| (fetch.id, fetch.content.digest) == (id, digest);
        let Some(fetch) = origin.fetches.extract_if(.., is_answered).next() else {
            return Outcome::Delivered;
        };
        if let Some((quota, _)) = origin.queues.get_mut(&(kind.priority, kind.id)) {
            let charged_bytes = MIN_ARTIFACT_CHARGE_BYTES.max(fetch.content.size_bytes.into());
            quota.consume_with_debt(now, (body.len() as u64).saturating_sub(charged_bytes));
        }
        // An advert that has overtaken the response may restate the requested content, and no other one would follow.
        let awaits_advert = slot.adverts.get(&id.origin).is_none_or(|advert| advert.1 <= fetch.started_at);
        slot.superseded = Some(fetch.content).filter(|requested| *requested != content && awaits_advert);
        if [slot.get_accepted_content(), slot.rejected].contains(&Some(content)) {
            self.end_fetch(id);
        } else {
            // The frame may share a larger receive buffer, which the artifact must not keep allocated.
            self.start_validation(id, content, Bytes::copy_from_slice(&body));
        }
        Outcome::Delivered
    }
}
