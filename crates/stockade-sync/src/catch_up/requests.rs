//! Collects the parts' requests, routes the responses, and answers the peers' requests.

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Channel, HistoryRequest, ReplicaId};

use super::CatchUp;
use crate::{CatchUpContext, CatchUpEvent, CatchUpRequest, CatchUpResponse, ServiceOutput};

impl CatchUp {
    /// Returns every request that should be in flight now, most urgent first within each urgency.
    pub fn collect_needs(&mut self, context: &CatchUpContext) -> Vec<(CatchUpRequest, FetchSpec)> {
        self.update_plan(context);
        let (linked, is_live) = (self.peers.get_linked_peers(), !self.is_catching_up());
        let excluded_peers = match self.gap_priority.has_priority && self.is_lagging(context) {
            true => linked,
            false => {
                self.mode.select_excluded_peers(context.position.height, &self.get_offers(context), linked)
            }
        };
        let mut history_needs = self.replay.collect_needs(context, &self.peers, is_live, excluded_peers);
        history_needs.extend(self.downloader.get_needs(&self.peers));
        let mut needs: Vec<_> =
            history_needs.into_iter().map(|(request, spec)| (request.into(), spec)).collect();
        needs.extend(self.epochs.collect_need(context, &self.peers, self.replay.get_behind_since()));
        let is_paused = self.is_backfill_paused(context);
        needs.extend_from_slice(self.reconciler.collect_needs(
            (context.now, context.position.epochs),
            (&self.peers, linked & (context.peers | context.former_members)),
            is_paused,
        ));
        needs.extend(self.results.collect_needs());
        needs.extend(self.gap_pinner.collect_needs());
        if !self.artifacts.is_unused() {
            self.artifacts
                .set_members(context.peers, context.position.epochs.get_newest().thresholds.one_honest);
            self.artifacts.repeat_deferred_validations(context.now);
            needs.extend(self.artifacts.collect_needs(context.now));
        }
        needs
    }

    /// Verifies the body of a response. [`Outcome::Invalid`] is blamable: no correct peer causes it.
    pub fn handle_response(
        &mut self,
        context: &CatchUpContext,
        peer: ReplicaId,
        request: CatchUpRequest,
        body: Bytes,
    ) -> Outcome {
        let (now, position) = (context.now, &context.position);
        match request {
            CatchUpRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) => {
                let (outcome, output) = self.downloader.handle_response(now, digest, chunk_index, body);
                self.push_outputs(output);
                outcome
            }
            CatchUpRequest::History(request) => {
                self.replay.history.as_mut().map_or(Outcome::Missing, |history| {
                    (history.handle_loss_response(position, peer, request, &body))
                        .unwrap_or_else(|| history.handle_response(position, peer, request, body))
                })
            }
            CatchUpRequest::Blocks(request) => {
                self.reconciler.handle_response((now, position.epochs), peer, request, &body)
            }
            CatchUpRequest::Results(request) if self.results.complete_need(peer, request) => {
                self.push_outputs([ServiceOutput::ResultResponse { peer, request, body }]);
                Outcome::Delivered
            }
            CatchUpRequest::Results(_) => Outcome::Missing,
            CatchUpRequest::PinnedSummaries { last_height } => {
                self.gap_pinner.handle_response(last_height, &body)
            }
            CatchUpRequest::EpochProof { epoch } => {
                let (outcome, proof) = self.epochs.handle_response(context, peer, epoch, &body);
                self.events.extend(proof.map(CatchUpEvent::EpochProof));
                outcome
            }
            CatchUpRequest::Artifact { slot, digest } => {
                self.artifacts.handle_response(now, peer, slot, digest, body)
            }
        }
    }

    /// Charges `peer`'s own quotas for what is served from memory.
    pub fn serve_request(
        &mut self,
        context: &CatchUpContext,
        peer: ReplicaId,
        request: CatchUpRequest,
    ) -> CatchUpResponse {
        let response = match request {
            CatchUpRequest::EpochProof { epoch } => {
                self.epochs.serve_proof(context, peer, epoch).map(|body| (Channel::Repair, body))
            }
            CatchUpRequest::Artifact { slot, digest } => {
                self.artifacts.serve_artifact(context.now, peer, slot, digest)
            }
            CatchUpRequest::History(_)
            | CatchUpRequest::Blocks(_)
            | CatchUpRequest::Results(_)
            | CatchUpRequest::PinnedSummaries { .. } => {
                return CatchUpResponse::Stored;
            }
        };
        let (channel, body) = response.unzip();
        CatchUpResponse::Ready { channel: channel.unwrap_or(Channel::Control), body }
    }
}
