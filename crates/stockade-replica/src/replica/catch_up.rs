//! Connects [`stockade_sync::CatchUp`] to the replica's ledger, links and outputs.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_consensus::VoteTable;
use stockade_gossip::Outcome;
use stockade_sync::{ServiceInput, ServiceOutput, SyncEvent, SyncRequest, SyncResponse};
use stockade_types::{Channel, Checkpoint, FinalBlock, LogRecord, ReplicaId};

use super::{Replica, fetching::Need, startup::decode_checkpoint};
use crate::{
    Output,
    pipeline::Pipeline,
    wire::{Artifact, Control, Frame},
};

/// A restart replays at most this many blocks beyond those that the deduplication table needs.
const CHECKPOINT_INTERVAL_BLOCKS: u64 = 512;
/// A bounded step keeps the event loop responsive during a long catch-up.
const MAX_SYNCED_BLOCKS_PER_STEP: usize = 64;

/// Borrows the fields individually, so that `catch_up` can be borrowed mutably.
macro_rules! get_sync_context {
    ($replica:expr) => {
        &stockade_sync::SyncContext {
            now: $replica.now.instant,
            key: &$replica.config.key,
            position: stockade_sync::HistoryPosition {
                height: $replica.ledger.get_head().height,
                digest: $replica.ledger.get_head().digest,
                lane_tips: &$replica.ledger.get_state().lane_tips,
                epochs: &$replica.config.epochs,
            },
            delivered_epochs: &$replica.epochs,
            signing_epoch: $replica.voter.get_state().epoch,
            peers: $replica.peer_set,
            round_trip: $replica.timing.round_trip + $replica.timing.noise / 2,
        }
    };
}

impl Replica {
    pub(super) fn is_lagging(&self) -> bool {
        self.catch_up.is_lagging(get_sync_context!(self))
    }

    pub(super) fn tick_catch_up(&mut self) {
        self.catch_up.run_tick(get_sync_context!(self));
        self.handle_sync_events();
    }

    pub(super) fn handle_service_input(&mut self, input: ServiceInput) {
        self.catch_up.handle_input(get_sync_context!(self), input);
        self.handle_sync_events();
    }

    pub(super) fn handle_sync_response(
        &mut self,
        peer: ReplicaId,
        request: SyncRequest,
        body: Bytes,
    ) -> Outcome {
        let outcome = self.catch_up.handle_response(get_sync_context!(self), peer, request, body);
        self.handle_sync_events();
        outcome
    }

    pub(super) fn serve_sync_request(&mut self, peer: ReplicaId, request_id: u64, request: SyncRequest) {
        match self.catch_up.serve_request(get_sync_context!(self), peer, request) {
            SyncResponse::Stored => {
                self.outputs.push_back(Output::ServeHistory { peer, request_id, request })
            }
            SyncResponse::Ready { channel, body } => {
                self.send_frame(peer, channel, Frame::Response { request_id, body }.encode())
            }
        }
    }

    pub(super) fn apply_synced_blocks(&mut self) {
        for _ in 0..MAX_SYNCED_BLOCKS_PER_STEP {
            let Some(block) = self.catch_up.poll_block(get_sync_context!(self)) else { return };
            self.finalize_synced_block(block);
        }
        self.is_due(self.now.instant + Duration::from_micros(1));
    }

    /// Also sends the component's due frames.
    pub(super) fn collect_sync_needs(&mut self) -> Vec<Need> {
        let needs = self.catch_up.collect_needs(get_sync_context!(self));
        self.handle_sync_events();
        let now = self.now.instant;
        self.catch_up.send_frames(now, |peer, frame| {
            let link = self.peers[peer.to_index()].link.as_mut();
            let Some(credit) = link.and_then(|link| link.credit.spend_credit(now)) else { return false };
            let frame = Frame::Control { credit, body: Control::Service(frame) }.encode();
            self.outputs.push_back(Output::Send { peer, channel: Channel::Control, frame });
            true
        });
        let to_artifact = |request| match request {
            SyncRequest::History(request) => Artifact::History(request),
            request => Artifact::Service(request),
        };
        needs.into_iter().map(|(request, spec)| (to_artifact(request), spec)).collect()
    }

    fn handle_sync_events(&mut self) {
        while let Some(event) = self.catch_up.poll_event() {
            match event {
                SyncEvent::Service(output) => self.outputs.push_back(Output::Service(output)),
                SyncEvent::Repaired(block) => self.outputs.push_back(Output::Repair(block)),
                SyncEvent::EpochProof(proof) => {
                    self.config.epochs.append_proof(proof).expect("the proof extends the known chain");
                    self.update_peer_set();
                }
                SyncEvent::Restored { checkpoint, epoch } => self.restore_snapshot(checkpoint, epoch),
            }
        }
    }

    /// Called after each final block.
    pub(super) fn append_due_checkpoint(&mut self, block: &FinalBlock, parent_timestamp_ms: u64) {
        let is_snapshot_due = self.catch_up.is_snapshot_due(block, parent_timestamp_ms);
        // Entries that came from a snapshot cannot be rebuilt from stored blocks, so its checkpoint stays the newest.
        if (is_snapshot_due || block.header.height.is_multiple_of(CHECKPOINT_INTERVAL_BLOCKS))
            && !self.ledger.has_restored_entries()
        {
            let checkpoint = Arc::new(self.create_checkpoint());
            self.outputs.push_back(Output::Append(LogRecord::Checkpoint(checkpoint.clone())));
            if is_snapshot_due {
                self.outputs.push_back(Output::Service(ServiceOutput::CreateSnapshot(checkpoint)));
            }
        }
    }

    fn restore_snapshot(&mut self, checkpoint: Checkpoint, epoch: u64) {
        let (ledger, governance) = match decode_checkpoint(&checkpoint) {
            Ok(state) => state,
            Err(error) => return tracing::error!(%error, "cannot restore the snapshot"),
        };
        let (height, first_index) = (checkpoint.height, ledger.get_head().message_count);
        (self.ledger, self.governance) = (ledger, Arc::new(governance));
        for proof in self.config.epochs.get_proofs().iter().filter(|proof| proof.epoch.number <= epoch) {
            self.epochs.append_proof(proof.clone()).expect("the known chain extends the delivered one");
        }
        let (checkpoint, epoch_proofs) = (Arc::new(checkpoint), self.epochs.get_proofs().to_vec());
        let output = ServiceOutput::InstallCheckpoint { checkpoint, epoch_proofs, first_index };
        self.outputs.extend([Output::Service(output), Output::SetEpochs(self.epochs.clone())]);

        for (lane, &tip) in self.lanes.iter_mut().zip(&self.ledger.get_state().lane_tips) {
            if lane.get_final_tip() != tip {
                lane.finalize_tip(tip);
            }
        }
        (self.recent_batches, self.fetching) = Default::default();
        self.blocks.prune_below(height);
        self.votes.prune_below(VoteTable::get_lowest_height(height));
        self.certificates.retain(|&certified_height, _| certified_height > height);
        self.pipeline = Pipeline::new(&self.ledger);
        self.suspicion.record_progress(self.now.instant);
        if epoch > self.membership.epoch.number {
            self.enter_epoch();
        } else {
            self.update_peer_set();
        }
    }
}
