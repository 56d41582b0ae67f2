//! Routes what the links, the disk and the service report.

use bytes::Bytes;
use stockade_types::{Checkpoint, Digest, EpochChain, Instant, RecoveryId, ReplicaId, is_bug_planted};

use super::CatchUp;
use crate::{
    CatchUpContext, CatchUpEvent, CatchUpFrame, HistoryFetcher, Inventory, ServiceInput, ServiceOutput,
    SnapshotPolicy, StorageInput, StoredHistory,
    gap_wait::GapWait,
    inventory::PeerHead,
    plan::{BlockedReason, Mode},
    recovery_notices::RecoveryNotices,
    replay_rate::ReplayRate,
    service::MAX_SENT_SIGNATURES,
};

impl CatchUp {
    /// Starts a new link with `peer`, or ends the current one.
    pub fn reset_link(&mut self, now: Instant, peer: ReplicaId, is_connected: bool) {
        self.peers.reset_link(peer, is_connected);
        self.inventory_sender.reset_link(peer);
        self.gap_pinner.statements.reset_link(peer);
        self.epochs.recoveries.record_claim(peer, None);
        self.certifier.record_inventory_change(peer);
        self.artifacts.reset_link(now, peer, is_connected);
    }

    /// Forgets what belongs to the previous key or incarnation of `peer`.
    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.peers.set_head(peer, PeerHead::default());
        self.epochs.reset_member(peer);
        self.certifier.reset_member(peer);
        self.reconciler.reset_member(peer);
        self.replay.history.iter_mut().for_each(HistoryFetcher::reset_record);
        self.divergence.reset_member(peer);
    }

    /// Records the delivered height and epoch that `peer` has stated.
    pub fn record_claim(&mut self, peer: ReplicaId, height: u64, epoch: u64) {
        self.peers.set_head(peer, PeerHead { height, epoch });
    }

    /// Records the newest recovery that `peer` has stated to know.
    pub fn record_last_recovery(&mut self, peer: ReplicaId, recovery: Option<RecoveryId>) {
        self.epochs.recoveries.record_claim(peer, recovery);
    }

    /// Returns the notice that asks a member without a link whether a recovery has abandoned the log.
    pub fn create_dial_notice(&self, context: &CatchUpContext) -> Option<Vec<u8>> {
        RecoveryNotices::create_query(context, self.replica)
    }

    /// Handles a notice, which anyone may have sent, and returns the reply.
    pub fn handle_notice(&mut self, context: &CatchUpContext, notice: &[u8]) -> Option<Vec<u8>> {
        self.epochs.notices.handle_notice(context, self.replica, notice)
    }

    /// Accepts the epochs of `other` that follow the known ones, up to the first that contradicts them or the log.
    /// A replica whose peers have all changed their keys or addresses can learn them from no link.
    pub fn extend_epochs(&mut self, context: &CatchUpContext, other: &EpochChain) {
        self.events
            .extend(self.epochs.list_new_proofs(context, other).into_iter().map(CatchUpEvent::EpochProof));
    }

    /// Sets what the replica states about its own disk.
    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.driver.is_space_low = is_space_low;
    }

    /// No frame is blamable. The inventory of a learner goes to [`Self::handle_learner_inventory`] instead.
    pub fn handle_frame(&mut self, now: Instant, peer: ReplicaId, frame: CatchUpFrame) {
        match frame {
            CatchUpFrame::Inventory(inventory) => {
                self.history_pin.record_statement(inventory.first_needed_height);
                self.peers.set_inventory(peer, inventory);
                self.certifier.record_inventory_change(peer);
            }
            CatchUpFrame::PinnedWindows { signing_id, windows } => {
                self.gap_pinner.statements.handle_windows(peer, signing_id, windows)
            }
            CatchUpFrame::Subscription(kinds) => self.artifacts.handle_subscription(now, peer, &kinds),
            CatchUpFrame::Adverts(adverts) => self.artifacts.handle_adverts(now, peer, &adverts),
            CatchUpFrame::StateSamples(samples, group_runtime) => {
                self.divergence.handle_samples(peer, &samples, group_runtime)
            }
            CatchUpFrame::ResultSignatures(_) if self.driver.first_service_height.is_none() => {}
            CatchUpFrame::ResultSignatures(mut signatures) => {
                signatures.truncate(MAX_SENT_SIGNATURES);
                self.push_outputs([ServiceOutput::ResultSignatures { peer, signatures }]);
            }
        }
    }

    /// Records only the snapshot and the blocks that the learner needs: the claims of `f + 1` inventories must include a correct member's.
    pub fn handle_learner_inventory(&mut self, peer: ReplicaId, inventory: &Inventory) {
        self.peers.set_snapshot_use(peer, inventory.snapshot_use);
        self.history_pin.record_statement(inventory.first_needed_height);
    }

    pub fn handle_storage_input(&mut self, context: &CatchUpContext, input: StorageInput) {
        match input {
            StorageInput::Settings(settings) => {
                let has_service =
                    matches!(settings.policy, SnapshotPolicy::Configured { has_service: true, .. });
                self.schedule.policy = settings.policy;
                self.promotion.lost_members = settings.lost_members;
                self.driver.has_retention = settings.has_retention;
                self.driver.first_service_height = has_service.then_some(1);
            }
            StorageInput::History(stored) => {
                if self.reconciler.get_stored_history().is_none() {
                    self.restore_pins(context.now, &stored);
                }
                self.reconciler.set_stored_history(stored);
                // At a start, this input follows the stored snapshots and precedes the service's first block.
                self.create_recovery_snapshots(context);
            }
            StorageInput::Scrub { is_pending } => self.promotion.is_scrub_pending = is_pending,
            StorageInput::Pins(pins) => self.gap_pinner.handle_stored_pins(&pins, context.position.height),
            StorageInput::ReadFailed => self.driver.has_failed_read = true,
            StorageInput::Report(report) => self.reconciler.handle_report(context.position.epochs, report),
            StorageInput::SpareSpace(has_spare_space) => self.driver.has_spare_space = has_spare_space,
            StorageInput::FollowerNeeds(needs) => {
                self.history_pin.record_follower_needs(context.now, &needs);
                self.follower_snapshots.record_statements(context.now, needs.snapshot_heights);
            }
            StorageInput::SnapshotInProgress(height) => self.certifier.set_written_height(height),
            StorageInput::SnapshotStored { id, size_bytes, certification } => {
                self.certifier.add_snapshot(id, size_bytes, certification);
            }
            StorageInput::DownloadOpened { digest, missing_chunks } => {
                self.downloader.set_missing_chunks(context.now, digest, missing_chunks);
            }
            StorageInput::ChunkStored => self.downloader.record_stored_chunk(),
            StorageInput::DownloadFinished { digest, replica_state } => {
                self.finish_download(context, digest, replica_state);
            }
            StorageInput::DownloadFailed { needs_older_space } => {
                self.fail_download(context.now, needs_older_space)
            }
        }
    }

    /// The previous process may have kept blocks and a snapshot for peers, whose statements have yet to arrive.
    fn restore_pins(&mut self, now: Instant, stored: &StoredHistory) {
        if !is_bug_planted("restart_ends_pins") {
            self.history_pin.restore_statement(now, stored);
            self.follower_snapshots
                .record_statements(now, self.certifier.find_surplus_height().into_iter().collect());
        }
    }

    /// Restores the snapshot if the log still waits for it.
    fn finish_download(&mut self, context: &CatchUpContext, digest: Digest, state: Bytes) {
        let Some(download) = self.downloader.finish_download(digest) else { return };
        let (now, height) = (context.now, download.id.height);
        let is_awaited = self.mode.get_snapshot() == Some(download.id) && height > context.position.height;
        let Some(manifest) = download.manifest.filter(|_| is_awaited) else { return };
        let duration_ms = (now - download.started_at).as_millis() as u64;
        tracing::info!(height, size_bytes = manifest.get_total_bytes(), duration_ms, "restored a snapshot");
        self.mode.enter_mode(Mode::Replay { height, since: now });
        self.restored_height = Some(height);
        self.replay.history = None;
        self.replay_rate = ReplayRate::Unmeasured;
        self.reconciler.record_restore(height);
        self.gap_wait = GapWait::NoGap;
        let checkpoint = Checkpoint { height, replay_from_height: height + 1, state };
        self.events.push_back(CatchUpEvent::Restored { checkpoint, epoch: manifest.epoch });
    }

    fn fail_download(&mut self, now: Instant, needs_older_space: bool) {
        self.downloader.record_failure();
        let Some(id) = self.mode.get_snapshot() else { return };
        self.mode
            .enter_mode(Mode::Blocked(BlockedReason::DownloadFailed { height: id.height, failed_at: now }));
        if needs_older_space {
            let outputs = self.certifier.release_older_snapshots();
            self.push_outputs(outputs);
        }
    }

    pub fn handle_input(&mut self, context: &CatchUpContext, input: ServiceInput) {
        match input {
            ServiceInput::FirstNeededHeight(height) => {
                self.driver.first_service_height = Some(height);
                self.reconciler.set_service_height(height);
            }
            ServiceInput::AwaitedResultHeight(height) => {
                self.promotion.set_awaited_result_height(height, context.position.height)
            }
            ServiceInput::ReleasedResults { departing_members, heights } => {
                self.promotion.released_results = (departing_members, heights)
            }
            ServiceInput::NeedSnapshot(height) => self.downloader.service_height = height,
            ServiceInput::StateSample(sample) => self.divergence.add_sample(sample, context.peers),
            ServiceInput::ServiceReset => self.divergence.reset_service(context.peers),
            ServiceInput::ResultsLoaded { last_height } => self.divergence.restore_agreement(last_height),
            ServiceInput::ServiceDiverged { height, refuted_height } => {
                self.divergence.restore_divergence(height, refuted_height)
            }
            ServiceInput::ResultIndexes(indexes) => self.results.own_indexes = indexes,
            ServiceInput::ResultSignature { height, signature } => {
                self.results.queue_signature(context.now, height, signature)
            }
            // The replica passes it to its own lane.
            ServiceInput::ResultDigests(_) => {}
            ServiceInput::ResultNeeds(needs) => self.results.needs = needs,
            ServiceInput::RegisterKinds(kinds) => self.artifacts.register_kinds(kinds),
            ServiceInput::Publish { kind, slot, body } => self.artifacts.publish_artifact(kind, slot, body),
            ServiceInput::Verdict { slot, digest, verdict } => {
                self.artifacts.handle_verdict(context.now, slot, digest, verdict);
            }
        }
    }
}
