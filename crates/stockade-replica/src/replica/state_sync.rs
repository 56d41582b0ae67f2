//! Replaces the replica's state with a certified snapshot when its peers have pruned the blocks that it needs.
//!
//! Invariants: only a snapshot that `f + 1` members of the newest known epoch have signed is restored. Restoring
//! deletes the stored blocks, so a replica that keeps the complete history never does it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_consensus::VoteTable;
use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{Checkpoint, Digest, EpochProof, Instant, MemberSet};

use super::{Replica, startup::decode_checkpoint};
use crate::{Output, ServiceOutput, ServiceRequest, pipeline::Pipeline, service::Download};

/// Peers that have not pruned get this long to supply the next block.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// A download without a delivery for this long gives way to a newer snapshot and to history requests.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct StateSync {
    pub has_retention: bool,
    /// Verified chunks that the driver has not written yet.
    pub unwritten_count: usize,
    /// The final height, and since when `f + 1` peers have claimed that its successor is pruned.
    pruned_since: Option<(u64, Instant)>,
    is_stalled: bool,
    download: Option<Download>,
}

impl StateSync {
    pub fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.download.as_mut().filter(|download| download.id.digest == digest)
    }

    pub fn cancel_download(&mut self) {
        (self.download, self.pruned_since, self.is_stalled) = (None, None, false);
    }

    /// History requests pause meanwhile, since each refusal lowers the rank of a correct holder.
    pub fn is_downloading(&self, now: Instant) -> bool {
        let download = self.download.as_ref();
        download
            .is_some_and(|download| download.get_waiting_since().is_none_or(|at| now - at < DOWNLOAD_TIMEOUT))
    }
}

impl Replica {
    pub(super) fn select_snapshot(&mut self) {
        let (now, height) = (self.now.instant, self.ledger.get_head().height);
        let newest = self.config.epochs.get_newest();
        let (certifier, sync) = (&self.service.certifier, &mut self.service.sync);
        let threshold = newest.thresholds.one_honest;
        if certifier.count_pruned(height + 1) < threshold
            || sync.pruned_since.is_some_and(|since| since.0 != height)
        {
            return sync.cancel_download();
        }
        if now - sync.pruned_since.get_or_insert((height, now)).1 < HISTORY_TIMEOUT {
            return;
        }
        let was_stalled = std::mem::replace(&mut sync.is_stalled, true);
        if !sync.has_retention && height > 0 && certifier.get_first_height() <= 1 {
            if !was_stalled {
                tracing::error!(
                    height,
                    "peers have pruned the next block, and restoring a snapshot would delete this replica's complete \
                     history; set snapshots.retention_s, or move the data directory away"
                );
            }
            return;
        }
        let candidates: Vec<_> =
            certifier.list_certified_offers(threshold).filter(|id| id.height > height).collect();
        let is_kept = sync.download.as_ref().is_some_and(|download| {
            candidates.first() == Some(&download.id)
                || (candidates.contains(&download.id) && sync.is_downloading(now))
        });
        if !is_kept {
            sync.download = candidates.first().map(|&id| {
                tracing::info!(height = id.height, digest = %id.digest, "downloading a certified snapshot");
                Download::new(now, id)
            });
        }
        if sync.download.as_mut().is_some_and(|download| download.take_completion(newest.epoch.number)) {
            self.push_service_output(ServiceOutput::FinishDownload);
        }
    }

    pub(super) fn collect_state_sync_needs(&self) -> Vec<(ServiceRequest, FetchSpec)> {
        let sync = &self.service.sync;
        let mut needs = sync.download.as_ref().map_or(Vec::new(), |download| {
            download.get_needs(self.service.certifier.get_holders(download.id), sync.unwritten_count)
        });
        if sync.is_stalled {
            let epoch = self.config.epochs.get_newest().epoch.number + 1;
            let holders: MemberSet =
                self.peer_set.iter().filter(|&peer| self.get_peer(peer).position.epoch >= epoch).collect();
            let spec = FetchSpec {
                holders,
                fallback: MemberSet::EMPTY,
                urgency: Urgency::Blocking,
                expected_bytes: 8_000,
            };
            needs.extend((!holders.is_empty()).then_some((ServiceRequest::EpochProof { epoch }, spec)));
        }
        needs
    }

    pub(super) fn accept_epoch_proof(&mut self, epoch: u64, body: &[u8]) -> Outcome {
        let proof = borsh::from_slice::<EpochProof>(body).ok().filter(|proof| proof.epoch.number == epoch);
        let is_new = epoch > self.config.epochs.get_newest().epoch.number;
        if proof.is_none_or(|proof| self.config.epochs.append_proof(Arc::new(proof)).is_err()) {
            // A correct peer may send an epoch of a newer format version.
            return Outcome::Missing;
        }
        if is_new {
            self.update_peer_set();
        }
        Outcome::Delivered
    }

    pub(super) fn accept_snapshot_part(
        &mut self,
        digest: Digest,
        chunk_index: Option<u32>,
        body: Bytes,
    ) -> Outcome {
        let Some(download) = self.service.sync.find_download(digest) else { return Outcome::Missing };
        let (outcome, output) = download.handle_response(self.now.instant, chunk_index, body);
        self.service.sync.unwritten_count +=
            usize::from(matches!(output, Some(ServiceOutput::StoreChunk { .. })));
        self.outputs.extend(output.map(Output::Service));
        outcome
    }

    pub(super) fn restore_snapshot(&mut self, digest: Digest, state: Bytes) {
        let Some(download) = self.service.sync.download.take_if(|download| download.id.digest == digest)
        else {
            return;
        };
        let Some(manifest) =
            download.manifest.filter(|manifest| manifest.height > self.ledger.get_head().height)
        else {
            return;
        };
        self.service.sync.cancel_download();
        let checkpoint =
            Checkpoint { height: manifest.height, replay_from_height: manifest.height + 1, state };
        let (ledger, governance) = match decode_checkpoint(&checkpoint) {
            Ok(state) => state,
            Err(error) => return tracing::error!(%error, "cannot restore the snapshot"),
        };
        let (height, first_index) = (checkpoint.height, ledger.get_head().message_count);
        (self.ledger, self.governance) = (ledger, Arc::new(governance));
        for proof in
            self.config.epochs.get_proofs().iter().filter(|proof| proof.epoch.number <= manifest.epoch)
        {
            self.epochs.append_proof(proof.clone()).expect("the known chain extends the delivered one");
        }
        let (checkpoint, epoch_proofs) = (Arc::new(checkpoint), self.epochs.get_proofs().to_vec());
        self.push_service_output(ServiceOutput::InstallCheckpoint { checkpoint, epoch_proofs, first_index });
        self.outputs.push_back(Output::SetEpochs(self.epochs.clone()));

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
        if manifest.epoch > self.membership.epoch.number {
            self.enter_epoch();
        } else {
            self.update_peer_set();
        }
        let duration_ms = (self.now.instant - download.started_at).as_millis() as u64;
        tracing::info!(height, size_bytes = manifest.get_total_bytes(), duration_ms, "restored a snapshot");
    }
}
