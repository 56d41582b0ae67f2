//! Connects snapshots and artifacts to the replica's links, quotas and fetcher.

use std::sync::Arc;

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Channel, HistoryRequest, LogRecord, ReplicaId, encode};

use super::{Replica, state_sync::StateSync};
use crate::{
    Output, ServiceFrame, ServiceInput, ServiceOutput, ServiceRequest,
    service::{ArtifactPool, Certifier},
    wire::{Artifact, Control, Frame},
};

/// A restart replays at most this many blocks beyond those that the deduplication table needs.
const CHECKPOINT_INTERVAL_BLOCKS: u64 = 512;
/// Charged to the requester's repair quota for an epoch proof.
const EPOCH_PROOF_CHARGE_BYTES: u64 = 32_000;

pub(super) struct ServiceState {
    snapshot_interval_blocks: Option<u64>,
    pub certifier: Certifier,
    pub sync: StateSync,
    artifacts: ArtifactPool,
}

impl ServiceState {
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            snapshot_interval_blocks: None,
            certifier: Certifier::default(),
            sync: StateSync::default(),
            artifacts: ArtifactPool::new(replica),
        }
    }
}

impl Replica {
    pub(super) fn push_service_output(&mut self, output: ServiceOutput) {
        self.outputs.push_back(Output::Service(output));
    }

    pub(super) fn handle_service_input(&mut self, input: ServiceInput) {
        let (now, service) = (self.now.instant, &mut self.service);
        match input {
            ServiceInput::ConfigureSnapshots { interval_blocks, has_retention } => {
                (service.snapshot_interval_blocks, service.sync.has_retention) =
                    (interval_blocks, has_retention);
            }
            ServiceInput::FirstHeight(height) => service.certifier.set_first_height(height),
            ServiceInput::SnapshotStored(id) => service.certifier.add_snapshot(id),
            ServiceInput::DownloadOpened { digest, missing_chunks } => {
                if let Some(download) = service.sync.find_download(digest) {
                    download.set_missing_chunks(now, missing_chunks);
                }
            }
            ServiceInput::ChunkStored => {
                service.sync.unwritten_count = service.sync.unwritten_count.saturating_sub(1)
            }
            ServiceInput::DownloadFinished { digest, replica_state } => {
                self.restore_snapshot(digest, replica_state)
            }
            ServiceInput::DownloadFailed => service.sync.cancel_download(),
            ServiceInput::RegisterKinds(kinds) => service.artifacts.register_kinds(kinds),
            ServiceInput::Publish { kind, slot, body } => {
                service.artifacts.publish_artifact(kind, slot, body)
            }
            ServiceInput::Verdict { slot, digest, verdict } => {
                service.artifacts.handle_verdict(now, slot, digest, verdict);
            }
        }
    }

    pub(super) fn reset_service_link(&mut self, peer: ReplicaId, is_connected: bool) {
        self.service.certifier.reset_link(peer);
        self.service.artifacts.reset_link(self.now.instant, peer, is_connected);
    }

    pub(super) fn handle_service_frame(&mut self, peer: ReplicaId, frame: ServiceFrame) {
        let (now, service) = (self.now.instant, &mut self.service);
        match frame {
            ServiceFrame::Inventory(inventory) => service.certifier.handle_inventory(peer, inventory),
            ServiceFrame::Subscription(kinds) => service.artifacts.handle_subscription(now, peer, &kinds),
            ServiceFrame::Adverts(adverts) => service.artifacts.handle_adverts(now, peer, &adverts),
        }
    }

    /// Called after each final block.
    pub(super) fn append_due_checkpoint(&mut self) {
        let height = self.ledger.get_head().height;
        // A snapshot that the group has already replaced is of no use.
        let is_snapshot_due = self.service.snapshot_interval_blocks.is_some_and(|interval_blocks| {
            height.is_multiple_of(interval_blocks) && self.get_group_height() < height + interval_blocks
        });
        // Entries that came from a snapshot cannot be rebuilt from stored blocks, so its checkpoint stays the newest.
        if (is_snapshot_due || height.is_multiple_of(CHECKPOINT_INTERVAL_BLOCKS))
            && !self.ledger.has_restored_entries()
        {
            let checkpoint = Arc::new(self.create_checkpoint());
            self.outputs.push_back(Output::Append(LogRecord::Checkpoint(checkpoint.clone())));
            if is_snapshot_due {
                self.push_service_output(ServiceOutput::CreateSnapshot(checkpoint));
            }
        }
    }

    pub(super) fn exchange_snapshot_signatures(&mut self) {
        let now = self.now.instant;
        let outputs = self.service.certifier.update_certificates(
            self.config.epochs.get_newest(),
            (self.id, &self.config.key),
            |peer| self.peers[peer.to_index()].signature_budget.try_consume(now, 1),
        );
        self.outputs.extend(outputs.into_iter().map(Output::Service));
        for peer in self.service.certifier.get_uninformed(now, self.peer_set).iter() {
            if self.get_peer(peer).link.is_some() {
                let inventory = ServiceFrame::Inventory(self.service.certifier.create_inventory());
                if self.send_control(peer, Control::Service(inventory)) {
                    self.service.certifier.mark_informed(peer);
                }
            }
        }
    }

    /// Sends due adverts, and returns what state sync and the artifact pool need.
    pub(super) fn collect_service_needs(&mut self) -> impl Iterator<Item = (Artifact, FetchSpec)> + use<> {
        let (now, mut needs) = (self.now.instant, self.collect_state_sync_needs());
        if !self.service.artifacts.is_unused() || !self.service.artifacts.outputs.is_empty() {
            let mut artifacts = std::mem::replace(&mut self.service.artifacts, ArtifactPool::new(self.id));
            artifacts.set_members(self.peer_set, self.config.epochs.get_newest().thresholds.one_honest);
            artifacts.repeat_deferred_validations(now);
            artifacts.send_adverts(now, |peer, frame| self.send_control(peer, Control::Service(frame)));
            needs.extend(artifacts.collect_needs(now));
            self.outputs.extend(artifacts.outputs.drain(..).map(Output::Service));
            self.service.artifacts = artifacts;
        }
        needs.into_iter().map(|(request, spec)| (Artifact::Service(request), spec))
    }

    pub(super) fn serve_service_request(
        &mut self,
        peer: ReplicaId,
        request_id: u64,
        request: ServiceRequest,
    ) {
        let now = self.now.instant;
        let response = match request {
            ServiceRequest::SnapshotPart { digest, chunk_index } => {
                let request = HistoryRequest::SnapshotPart { digest, chunk_index };
                return self.outputs.push_back(Output::ServeHistory { peer, request_id, request });
            }
            ServiceRequest::EpochProof { epoch } => {
                let proof =
                    epoch.checked_sub(1).and_then(|index| self.epochs.get_proofs().get(index as usize));
                let quota = &mut self.peers[peer.to_index()].repair_budget;
                let proof = proof.filter(|_| quota.try_consume(now, EPOCH_PROOF_CHARGE_BYTES));
                proof.map(|proof| (Channel::Repair, encode(proof).into()))
            }
            ServiceRequest::Artifact { slot, digest } => {
                self.service.artifacts.serve_artifact(now, peer, slot, digest)
            }
        };
        let (channel, body) = response.unzip();
        self.send_frame(
            peer,
            channel.unwrap_or(Channel::Control),
            Frame::Response { request_id, body }.encode(),
        );
    }

    pub(super) fn handle_service_response(
        &mut self,
        peer: ReplicaId,
        request: ServiceRequest,
        body: Bytes,
    ) -> Outcome {
        match request {
            ServiceRequest::EpochProof { epoch } => self.accept_epoch_proof(epoch, &body),
            ServiceRequest::SnapshotPart { digest, chunk_index } => {
                self.accept_snapshot_part(digest, chunk_index, body)
            }
            ServiceRequest::Artifact { slot, digest } => {
                self.service.artifacts.handle_response(self.now.instant, peer, slot, digest, body)
            }
        }
    }
}
