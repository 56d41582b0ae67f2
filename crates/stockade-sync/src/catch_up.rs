//! The component that a replica calls: it routes frames, requests and inputs to the parts of this crate.
//!
//! Invariant: a height that a peer merely claims starts a request for a certificate and nothing else.
//! Memory: that of the parts, and a claim and two quotas per member.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, TokenBucket, Urgency};
use stockade_types::{
    BlockHeader, Channel, CheckpointHead, EpochChain, EpochChainError, EpochProof, FinalBlock,
    HistoryRequest, Instant, MAX_MEMBERS, MemberSet, RecoveryId, ReplicaId, encode,
};

use crate::tuning::catch_up::{
    BEHIND_MARGIN, EPOCH_PROOF_DELAY, EPOCH_PROOFS_PER_S, HISTORY_LINGER, MAX_CAUGHT_UP_LAG_BLOCKS,
    MAX_LIVE_LAG_BLOCKS, MIN_SNAPSHOT_PERIOD_MS, NOMINAL_BLOCK_INTERVAL_MS,
    ON_DEMAND_SNAPSHOT_INTERVAL_BLOCKS, SIGNATURE_CHECK_BURST, SIGNATURE_CHECKS_PER_S,
    SLOW_BLOCK_INTERVAL_MS,
};
use crate::tuning::state_sync::HISTORY_TIMEOUT;
use crate::{
    DamagedBlock, GroupSpace, HistorySync, ServiceInput, ServiceOutput, SnapshotSource, SyncBlocker,
    SyncContext, SyncEvent, SyncFrame, SyncRequest, SyncResponse, SyncStatus, SyncedBlock,
    history::Reconciler,
    recovery_claims::RecoveryClaims,
    recovery_notices::RecoveryNotices,
    service::{ArtifactPool, Certifier, DivergenceMonitor},
    state_sync::StateSync,
};

#[derive(Debug)]
struct Peer {
    /// The peer's claim of its delivered height and epoch.
    height: u64,
    epoch: u64,
    signature_quota: TokenBucket,
    epoch_proof_quota: TokenBucket,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            height: 0,
            epoch: 0,
            signature_quota: TokenBucket::new(SIGNATURE_CHECKS_PER_S, SIGNATURE_CHECK_BURST),
            epoch_proof_quota: TokenBucket::new(EPOCH_PROOFS_PER_S, EPOCH_PROOFS_PER_S),
        }
    }
}

/// Fetches what a replica lacks outside the live data path.
///
/// The replica passes inputs to the `handle_*`, `record_*` and `reset_*` methods. At least every 50 ms it calls
/// [`Self::run_tick`]. In each step it delivers the blocks of [`Self::poll_block`], gives
/// [`Self::collect_needs`] to its fetcher, and calls [`Self::send_frames`]. It drains [`Self::poll_event`] after
/// every call that takes `&mut self` and a [`SyncContext`], before it changes that context.
#[derive(Debug)]
pub struct CatchUp {
    replica: ReplicaId,
    /// Indexed by replica id.
    peers: Vec<Peer>,
    linked: MemberSet,
    recoveries: RecoveryClaims,
    notices: RecoveryNotices,
    /// See [`stockade_types::RecoveredState::unreplayed_headers`].
    unreplayed_headers: Vec<BlockHeader>,
    /// Of [`stockade_types::RecoveredState::unreplayed_checkpoints`].
    unreplayed_heads: Vec<CheckpointHead>,
    /// The highest height that any linked peer claims, and that `f + 1` of them claim.
    highest_claim: u64,
    vouched_claim: u64,
    /// The delivered height, and since when a peer has claimed a higher one.
    behind_since: Option<(u64, Instant)>,
    is_catching_up: bool,
    history_until: Instant,
    /// `None` while no history is requested, which frees the buffers.
    history: Option<HistorySync>,
    reconciler: Reconciler,
    snapshot_interval_blocks: Option<u64>,
    /// Whether a linked peer claims a height below a record that this replica and `q - 1` peers have lost.
    is_snapshot_demanded: bool,
    /// See [`Self::set_departing_members`].
    departing_members: MemberSet,
    /// See [`ServiceInput::LostMembers`].
    lost_members: MemberSet,
    /// See [`ServiceInput::Scrub`].
    is_scrub_pending: bool,
    /// See [`Self::with_recovery_snapshots`].
    recovery_snapshots: Vec<SnapshotSource>,
    /// See [`Self::request_covering_snapshot`].
    has_download_failed: bool,
    certifier: Certifier,
    group_space: GroupSpace,
    state_sync: StateSync,
    artifacts: ArtifactPool,
    divergence: DivergenceMonitor,
    /// As last passed to the driver.
    status: SyncStatus,
    events: VecDeque<SyncEvent>,
}

impl CatchUp {
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            peers: (0..MAX_MEMBERS).map(|_| Peer::default()).collect(),
            linked: MemberSet::EMPTY,
            recoveries: RecoveryClaims::new(),
            notices: RecoveryNotices::default(),
            unreplayed_headers: Vec::new(),
            unreplayed_heads: Vec::new(),
            highest_claim: 0,
            vouched_claim: 0,
            behind_since: None,
            is_catching_up: false,
            history_until: Instant::default(),
            history: None,
            reconciler: Reconciler::default(),
            snapshot_interval_blocks: None,
            is_snapshot_demanded: false,
            departing_members: MemberSet::EMPTY,
            lost_members: MemberSet::EMPTY,
            is_scrub_pending: false,
            recovery_snapshots: Vec::new(),
            has_download_failed: false,
            certifier: Certifier::default(),
            group_space: GroupSpace::Sufficient,
            state_sync: StateSync::default(),
            artifacts: ArtifactPool::new(replica),
            divergence: DivergenceMonitor::default(),
            status: SyncStatus::default(),
            events: VecDeque::new(),
        }
    }

    /// Refuses every epoch proof that contradicts one of `unreplayed_headers` or `unreplayed_heads`, as for a delivered block.
    pub fn with_unreplayed_headers(
        self,
        unreplayed_headers: Vec<BlockHeader>,
        unreplayed_heads: Vec<CheckpointHead>,
    ) -> Self {
        Self { unreplayed_headers, unreplayed_heads, ..self }
    }

    /// Sets the states after a recovery's last two blocks. While the log ends there, they become snapshots.
    /// A recovered log can exceed the disk limit and lack the two snapshots that allow pruning, and no block would follow.
    /// They are taken regardless of space, because a service may pass both heights before the peers state theirs.
    pub fn with_recovery_snapshots(mut self, recovery_snapshots: Vec<SnapshotSource>) -> Self {
        self.certifier.set_recovery_height(recovery_snapshots.last().map(|source| source.height));
        Self { recovery_snapshots, ..self }
    }

    fn create_recovery_snapshots(&mut self, context: &SyncContext) {
        if self.recovery_snapshots.last().is_some_and(|source| source.height != context.position.height) {
            self.recovery_snapshots.clear();
        }
        if self.snapshot_interval_blocks.is_some() {
            let sources = self
                .recovery_snapshots
                .drain(..)
                .filter(|source| !self.certifier.has_snapshot_at(source.height));
            self.events.extend(
                sources.map(|source| SyncEvent::Service(ServiceOutput::CreateSnapshot(source.into()))),
            );
        }
    }

    /// No backup of a pruned log can be verified without a snapshot, so a replica that takes none downloads one. Such a replica
    /// has no service. It does not repeat a download that its disk has failed to store.
    fn request_covering_snapshot(&mut self) {
        if self.snapshot_interval_blocks.is_none() {
            let height = self.reconciler.get_first_height().saturating_sub(1);
            let is_needed =
                height > 0 && !self.has_download_failed && !self.certifier.has_snapshot_from(height);
            self.state_sync.set_service_height(is_needed.then_some(height));
        }
    }

    /// Fails if `proof` does not extend `epochs`, or shows that a recovery abandoned the replica's log.
    fn append_epoch_proof(
        &self,
        epochs: &mut EpochChain,
        proof: Arc<EpochProof>,
        context: &SyncContext,
    ) -> Result<(), EpochChainError> {
        epochs.append_proof(proof)?;
        self.unreplayed_headers.iter().try_for_each(|header| epochs.check_header(header))?;
        self.unreplayed_heads.iter().try_for_each(|head| epochs.check_checkpoint_head(head))?;
        Ok(epochs.check_log_end(
            context.delivered_epochs,
            context.position.height,
            context.position.digest,
        )?)
    }

    /// Returns a height that a correct member has reached, as of the last tick.
    pub fn get_group_height(&self) -> u64 {
        self.vouched_claim.max(self.get_certified_height())
    }

    /// Returns the greatest height that a fetched certificate has proven final, or 0.
    pub fn get_certified_height(&self) -> u64 {
        self.history.as_ref().map_or(0, HistorySync::get_certified_height)
    }

    /// Returns whether the replica is too far behind for the live data path, or is not in the newest epoch.
    pub fn is_lagging(&self, context: &SyncContext) -> bool {
        let epoch = context.delivered_epochs.get_newest().epoch.number;
        self.get_group_height() > context.position.height + MAX_LIVE_LAG_BLOCKS
            || epoch != context.signing_epoch
            || epoch != context.position.epochs.get_newest().epoch.number
    }

    /// Returns whether the last [`Self::collect_needs`] was fetching whole blocks, so that live repairs should pause.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    /// Returns until when history is, or was last, requested.
    pub fn get_history_deadline(&self) -> Instant {
        self.history_until
    }

    /// Returns `false` while the replica lacks blocks that the group retains. It may vote, but must not be ready.
    pub fn has_retained_history(&self) -> bool {
        self.state_sync.get_blocker().is_none()
            && self.is_backfill_complete()
            && self.find_promotion_blocker().is_none()
    }

    /// Sets the members that this replica's promotion removes; none unless it is a learner.
    pub fn set_departing_members(&mut self, members: MemberSet) {
        self.departing_members = members;
    }

    /// A learner without retention also needs each block that a departing member claims, since that copy may be the only
    /// one. It does not wait for a record that is also damaged at a remaining member, which keeps the blocks below it.
    fn is_backfill_complete(&self) -> bool {
        let height = self.reconciler.get_first_height().saturating_sub(1);
        if self.departing_members.is_empty() || height == 0 || self.state_sync.has_retention() {
            return self.reconciler.is_complete();
        }
        let holders = self.certifier.get_availability(height).get_all_holders();
        let intact_holders = self.certifier.get_record_availability(height).get_all_holders();
        let has_damaged_remaining_holder = !(holders - intact_holders - self.departing_members).is_empty();
        let awaited_holders = if has_damaged_remaining_holder { intact_holders } else { holders };
        self.reconciler.is_complete() && (awaited_holders & self.departing_members).is_empty()
    }

    /// A departing member without an inventory may be the only archive. No timeout distinguishes a paused member from a lost
    /// one, so a learner without retention that lacks a block waits for it, unless the operator has declared it lost.
    /// A stored block counts only if it is intact, which the scrub determines.
    fn find_promotion_blocker(&self) -> Option<SyncBlocker> {
        let awaited_members = self.departing_members - self.lost_members;
        if awaited_members.is_empty() || self.state_sync.has_retention() {
            return None;
        }
        let availability = self.certifier.get_availability(1);
        let lacks_blocks =
            self.reconciler.get_first_height() > 1 || !self.reconciler.get_damaged_ranges().is_empty();
        let unlinked_member =
            (awaited_members - availability.holders - availability.non_holders).iter().next();
        let repairable_height = self.reconciler.find_repairable_height(&self.certifier, awaited_members);
        (unlinked_member.filter(|_| lacks_blocks).map(SyncBlocker::UnlinkedDepartingMember))
            .or(self.is_scrub_pending.then_some(SyncBlocker::Scrub))
            .or(repairable_height.map(SyncBlocker::Repair))
    }

    /// Returns whether `f + 1` members state that their disk space is low, as of the last tick.
    pub fn is_group_space_low(&self) -> bool {
        self.group_space >= GroupSpace::Low
    }

    /// Returns how widely that is known.
    pub fn get_group_space(&self) -> GroupSpace {
        self.group_space
    }

    /// Returns whether the replica should output [`crate::ServiceOutput::CreateSnapshot`] for `block`, which it has
    /// just made final.
    pub fn is_snapshot_due(&self, block: &FinalBlock, parent_timestamp_ms: u64) -> bool {
        let demanded_interval = self.is_snapshot_demanded.then_some(ON_DEMAND_SNAPSHOT_INTERVAL_BLOCKS);
        let Some(interval_blocks) = self.snapshot_interval_blocks.or(demanded_interval) else { return false };
        let (height, timestamp_ms) = (block.header.height, block.header.timestamp_ms);
        let period_ms = interval_blocks.saturating_mul(NOMINAL_BLOCK_INTERVAL_MS).max(MIN_SNAPSHOT_PERIOD_MS);
        let ends_period = height > 1
            && timestamp_ms / period_ms > parent_timestamp_ms / period_ms
            && timestamp_ms - parent_timestamp_ms >= SLOW_BLOCK_INTERVAL_MS;
        // A snapshot that the group has already replaced is of no use, unless a peer waits for its certificate.
        let needs_signature = self.certifier.needs_signature_at(height);
        let lag_blocks = self.get_group_height().saturating_sub(height);
        (height.is_multiple_of(interval_blocks) && (needs_signature || lag_blocks < interval_blocks))
            || (ends_period && (needs_signature || lag_blocks <= MAX_LIVE_LAG_BLOCKS))
    }

    /// Starts a new link with `peer`, or ends the current one.
    pub fn reset_link(&mut self, now: Instant, peer: ReplicaId, is_connected: bool) {
        self.linked = if is_connected { self.linked.with(peer) } else { self.linked.without(peer) };
        self.recoveries.record_claim(peer, None);
        self.certifier.reset_link(peer);
        self.artifacts.reset_link(now, peer, is_connected);
    }

    /// Forgets what belongs to the previous key or incarnation of `peer`.
    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.peers[peer.to_index()] = Peer::default();
        self.history.iter_mut().for_each(HistorySync::reset_record);
        self.reconciler.reset_member(peer);
        self.divergence.reset_member(peer);
    }

    /// Records the delivered height and epoch that `peer` has stated.
    pub fn record_claim(&mut self, peer: ReplicaId, height: u64, epoch: u64) {
        let state = &mut self.peers[peer.to_index()];
        (state.height, state.epoch) = (height, epoch);
    }

    /// Records the newest recovery that `peer` has stated to know.
    pub fn record_last_recovery(&mut self, peer: ReplicaId, recovery: Option<RecoveryId>) {
        self.recoveries.record_claim(peer, recovery);
    }

    /// Returns the value of [`Self::record_last_recovery`] on the current link.
    pub fn get_last_recovery(&self, peer: ReplicaId) -> Option<RecoveryId> {
        self.recoveries.get_claim(peer)
    }

    /// Returns the notice that asks a member without a link whether a recovery has abandoned the log.
    pub fn create_dial_notice(&self, context: &SyncContext) -> Option<Vec<u8>> {
        RecoveryNotices::create_query(context, self.replica)
    }

    /// Handles a notice, which anyone may have sent, and returns the reply.
    pub fn handle_notice(&mut self, context: &SyncContext, notice: &[u8]) -> Option<Vec<u8>> {
        self.notices.handle_notice(context, self.replica, notice)
    }

    /// Returns whether `f + 1` members have stated that an epoch after the newest known one lacks this replica's key.
    pub fn is_key_removed(&self, context: &SyncContext) -> bool {
        self.notices.is_key_removed(context)
    }

    /// Sets what the replica states about its own disk.
    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.certifier.set_space_low(is_space_low);
    }

    /// Replaces the list of stored blocks that cannot be read.
    pub fn set_damaged_blocks(&mut self, blocks: &[DamagedBlock]) {
        self.reconciler.set_damaged_blocks(blocks);
        self.certifier.set_damaged_blocks(blocks);
    }

    /// No frame is blamable.
    pub fn handle_frame(&mut self, now: Instant, peer: ReplicaId, frame: SyncFrame) {
        match frame {
            SyncFrame::Inventory(inventory) => self.certifier.handle_inventory(peer, inventory),
            SyncFrame::Subscription(kinds) => self.artifacts.handle_subscription(now, peer, &kinds),
            SyncFrame::Adverts(adverts) => self.artifacts.handle_adverts(now, peer, &adverts),
            SyncFrame::StateSamples(samples) => self.divergence.handle_samples(peer, &samples),
        }
    }

    pub fn handle_input(&mut self, context: &SyncContext, input: ServiceInput) {
        let now = context.now;
        match input {
            ServiceInput::ConfigureSnapshots { interval_blocks, has_retention } => {
                self.snapshot_interval_blocks = interval_blocks;
                self.state_sync.set_retention(has_retention);
                self.certifier.set_takes_snapshots(interval_blocks.is_some());
            }
            ServiceInput::StoredHistory(stored) => {
                self.reconciler.set_stored_history(stored);
                // At a start, this input follows the stored snapshots and precedes the service's first block.
                self.create_recovery_snapshots(context);
            }
            ServiceInput::LostMembers(members) => self.lost_members = members,
            ServiceInput::Scrub { is_pending, damaged_heights } => {
                self.reconciler.set_damaged_heights(damaged_heights);
                self.is_scrub_pending = is_pending;
            }
            ServiceInput::ServiceConfigured => self.state_sync.record_service(),
            ServiceInput::NeedSnapshot(height) => self.state_sync.set_service_height(height),
            ServiceInput::StateSample(sample) => self.divergence.add_sample(sample, context.peers),
            ServiceInput::ServiceReset => self.divergence.reset_service(),
            ServiceInput::ServiceDiverged { height } => self.divergence.restore_divergence(height),
            ServiceInput::SnapshotStored(id) => self.certifier.add_snapshot(id),
            ServiceInput::StandingLoaded(standing) => self.certifier.load_standing(standing),
            ServiceInput::DownloadOpened { digest, missing_chunks } => {
                self.state_sync.set_missing_chunks(now, digest, missing_chunks);
            }
            ServiceInput::ChunkStored => self.state_sync.record_stored_chunk(),
            ServiceInput::DownloadFinished { digest, replica_state } => {
                if let Some((checkpoint, epoch)) =
                    self.state_sync.finish_download(context, digest, replica_state)
                {
                    self.history = None;
                    self.reconciler.record_restore(checkpoint.height);
                    self.events.push_back(SyncEvent::Restored { checkpoint, epoch });
                }
            }
            ServiceInput::DownloadLacksSpace => {
                if matches!(self.state_sync.get_blocker(), Some(SyncBlocker::Download(_))) {
                    let outputs = self.certifier.release_older_snapshots();
                    self.events.extend(outputs.into_iter().map(SyncEvent::Service));
                }
            }
            ServiceInput::DownloadFailed => {
                self.has_download_failed = true;
                self.state_sync.cancel_download();
            }
            ServiceInput::RegisterKinds(kinds) => self.artifacts.register_kinds(kinds),
            ServiceInput::Publish { kind, slot, body } => self.artifacts.publish_artifact(kind, slot, body),
            ServiceInput::Verdict { slot, digest, verdict } => {
                self.artifacts.handle_verdict(now, slot, digest, verdict);
            }
        }
    }

    /// Charges `peer`'s own quotas for what is served from memory.
    pub fn serve_request(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
    ) -> SyncResponse {
        let response = match request {
            SyncRequest::EpochProof { epoch } => {
                let proofs = context.position.epochs.get_proofs();
                let proof = epoch.checked_sub(1).and_then(|index| proofs.get(usize::try_from(index).ok()?));
                let quota = &mut self.peers[peer.to_index()].epoch_proof_quota;
                let proof = proof.filter(|_| quota.try_consume(context.now, 1));
                proof.map(|proof| (Channel::Repair, encode(proof).into()))
            }
            SyncRequest::Artifact { slot, digest } => {
                self.artifacts.serve_artifact(context.now, peer, slot, digest)
            }
            _ => return SyncResponse::Stored,
        };
        let (channel, body) = response.unzip();
        SyncResponse::Ready { channel: channel.unwrap_or(Channel::Control), body }
    }

    /// Verifies the body of a response. [`Outcome::Invalid`] is blamable: no correct peer causes it.
    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: Bytes,
    ) -> Outcome {
        let (now, position) = (context.now, &context.position);
        match request {
            SyncRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) => {
                let (outcome, output) = self.state_sync.handle_response(now, digest, chunk_index, body);
                self.events.extend(output.map(SyncEvent::Service));
                outcome
            }
            SyncRequest::History(history_request) => (self.history.as_mut())
                .and_then(|history| history.handle_loss_response(position, peer, history_request, &body))
                .or_else(|| self.reconciler.handle_response(context, peer, request, &body))
                .or_else(|| {
                    Some(self.history.as_mut()?.handle_response(position, peer, history_request, body))
                })
                .unwrap_or(Outcome::Missing),
            SyncRequest::EpochProof { epoch } => self.accept_epoch_proof(context, peer, epoch, &body),
            SyncRequest::Artifact { slot, digest } => {
                self.artifacts.handle_response(now, peer, slot, digest, body)
            }
            _ => self.reconciler.handle_response(context, peer, request, &body).unwrap_or(Outcome::Missing),
        }
    }

    fn accept_epoch_proof(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        epoch: u64,
        body: &[u8],
    ) -> Outcome {
        let mut epochs = context.position.epochs.clone();
        let is_new = epoch > epochs.get_newest().epoch.number;
        let proof =
            borsh::from_slice::<Arc<EpochProof>>(body).ok().filter(|proof| proof.epoch.number == epoch);
        // A correct peer may send an epoch of a newer format version, so a failure is not blamable.
        let Some(proof) = proof else { return Outcome::Missing };
        if let Err(error) = self.append_epoch_proof(&mut epochs, proof.clone(), context) {
            if !matches!(error, EpochChainError::Epoch(_)) {
                self.recoveries.record_contradiction(peer);
            }
            return Outcome::Missing;
        }
        self.events.extend(is_new.then_some(SyncEvent::EpochProof(proof)));
        Outcome::Delivered
    }

    /// Accepts the epochs of `other` that follow the known ones, up to the first that contradicts them or the log.
    /// A replica whose peers have all changed their keys or addresses can learn them from no link.
    pub fn extend_epochs(&mut self, context: &SyncContext, other: &EpochChain) {
        let mut epochs = context.position.epochs.clone();
        for proof in other.get_proofs().iter().skip(epochs.get_proofs().len()) {
            if let Err(error) = self.append_epoch_proof(&mut epochs, proof.clone(), context) {
                return tracing::warn!(%error, "the group file contradicts this replica's epochs or log");
            }
            self.events.push_back(SyncEvent::EpochProof(proof.clone()));
        }
    }

    fn list_height_claims(&self, context: &SyncContext) -> Vec<(ReplicaId, u64)> {
        (self.linked & context.peers).iter().map(|peer| (peer, self.peers[peer.to_index()].height)).collect()
    }

    /// Runs the rules that scan all peers.
    pub fn run_tick(&mut self, context: &SyncContext) {
        let (now, newest) = (context.now, context.position.epochs.get_newest());
        let mut heights: Vec<_> =
            self.list_height_claims(context).iter().map(|&(_, height)| height).collect();
        heights.sort_unstable_by_key(|&height| std::cmp::Reverse(height));
        self.highest_claim = heights.first().copied().unwrap_or(0);
        self.vouched_claim = heights.get(newest.thresholds.max_faulty).copied().unwrap_or(0);
        let lost_height = (self.certifier.find_lost_record_height(newest.thresholds.quorum))
            .min(self.certifier.get_last_damaged_record_height());
        // Unlike `context.peers`, this includes the learners.
        let linked = self.linked - context.former_members;
        self.is_snapshot_demanded =
            linked.iter().any(|peer| self.peers[peer.to_index()].height < lost_height);

        let is_log_contradicted = self.history.as_ref().is_some_and(HistorySync::is_log_contradicted);
        if self.recoveries.is_history_abandoned(context, is_log_contradicted)
            || self.notices.is_history_abandoned(context)
        {
            self.events.push_back(SyncEvent::HistoryAbandoned);
        }

        let first_confirmed_height = self.reconciler.get_first_confirmed_height();
        self.certifier.set_first_height(first_confirmed_height);
        self.certifier.set_unconfirmed_count(first_confirmed_height - self.reconciler.get_first_height());
        let charge_check = |peer: ReplicaId| self.peers[peer.to_index()].signature_quota.try_consume(now, 1);
        let outputs = self.certifier.update_certificates(newest, (self.replica, context.key), charge_check);
        self.state_sync.set_group_height(self.vouched_claim);
        self.request_covering_snapshot();
        let output = self.state_sync.select_snapshot(context, &self.certifier, &self.reconciler);
        self.group_space = self.certifier.update_group_space(newest, self.replica);
        self.events.extend(outputs.into_iter().chain(output).map(SyncEvent::Service));
        self.create_recovery_snapshots(context);
        self.divergence.compare_samples(context.peers, newest.thresholds);
        let status = self.build_status(context, newest.thresholds.one_honest);
        if status != self.status {
            self.status = status.clone();
            self.events.push_back(SyncEvent::Service(ServiceOutput::Status(status)));
        }
    }

    /// Returns the undamaged peers that claim every block from this replica's first one to the last that any peer has pruned.
    /// Without links to a quorum, as after a removal, the pruned range is unknown, so the peer must claim the whole log.
    fn find_archive_peers(&self, context: &SyncContext) -> MemberSet {
        let has_quorum = self.linked.len() + 1 >= context.position.epochs.get_newest().thresholds.quorum;
        let availability = self.certifier.get_availability(self.reconciler.get_first_height());
        // Two replicas without snapshots or pruned blocks exchange no inventories.
        let holders = if self.certifier.is_unused() {
            self.linked - availability.pruners
        } else {
            availability.get_all_holders()
        };
        (holders - self.certifier.get_damaged_peers(self.reconciler.get_first_height()))
            .iter()
            .filter(|peer| {
                let next_height = self.peers[peer.to_index()].height.saturating_add(1);
                (has_quorum || next_height > context.position.height)
                    && self.certifier.get_availability(next_height).pruners.is_empty()
            })
            .collect()
    }

    fn build_status(&self, context: &SyncContext, threshold: usize) -> SyncStatus {
        let first_height = (!self.is_backfill_complete()).then(|| self.reconciler.get_first_height());
        let count_missing_blocks = |first_height: u64| {
            first_height.saturating_sub(self.certifier.find_group_first_height(threshold).unwrap_or(1))
        };
        SyncStatus {
            blocker: (self.state_sync.get_blocker())
                .or(first_height.map(SyncBlocker::Backfill))
                .or(self.find_promotion_blocker()),
            missing_retained_block_count: first_height.map_or(0, count_missing_blocks),
            archive_peers: (!self.state_sync.has_retention()).then(|| self.find_archive_peers(context)),
            certified_snapshots: self.certifier.list_restorable(),
            disputed_snapshot_height: self.certifier.get_disputed_height(),
            diverged_height: self.divergence.get_diverged_height(),
        }
    }

    /// Returns the block after the delivered one if it is complete. The replica must then deliver it.
    pub fn poll_block(&mut self, context: &SyncContext) -> Option<SyncedBlock> {
        self.history.as_mut()?.poll_block(&context.position)
    }

    /// See [`HistorySync::reject_certificate`].
    pub fn reject_certificate(&mut self, context: &SyncContext) {
        self.history.iter_mut().for_each(|history| history.reject_certificate(&context.position));
    }

    pub fn poll_event(&mut self) -> Option<SyncEvent> {
        self.events.extend(self.artifacts.outputs.drain(..).map(SyncEvent::Service));
        self.events.pop_front().or_else(|| self.reconciler.poll_event())
    }

    /// Returns every request that should be in flight now, most urgent first within each urgency.
    pub fn collect_needs(&mut self, context: &SyncContext) -> Vec<(SyncRequest, FetchSpec)> {
        let now = context.now;
        let mut history_needs = self.collect_history_needs(context);
        history_needs.extend(self.state_sync.get_needs(&self.certifier));
        let mut needs: Vec<_> =
            history_needs.into_iter().map(|(request, spec)| (request.into(), spec)).collect();
        needs.extend(self.collect_epoch_proof_need(context));
        needs.extend(self.reconciler.collect_needs(
            context,
            &self.certifier,
            self.linked,
            self.is_catching_up,
        ));
        if !self.artifacts.is_unused() {
            self.artifacts
                .set_members(context.peers, context.position.epochs.get_newest().thresholds.one_honest);
            self.artifacts.repeat_deferred_validations(now);
            needs.extend(self.artifacts.collect_needs(now));
        }
        needs
    }

    fn collect_history_needs(&mut self, context: &SyncContext) -> Vec<(HistoryRequest, FetchSpec)> {
        let (now, height) = (context.now, context.position.height);
        self.is_catching_up = self.is_lagging(context)
            || (self.is_catching_up && self.get_group_height() > height + MAX_CAUGHT_UP_LAG_BLOCKS);
        let since = self.behind_since.filter(|since| since.0 == height).unwrap_or((height, now));
        self.behind_since = (self.highest_claim > height).then_some(since);
        let timeout = 2 * context.round_trip + BEHIND_MARGIN;
        if self.is_catching_up || self.behind_since.is_some_and(|(_, since)| now - since > timeout) {
            self.history_until = now + HISTORY_LINGER;
        }
        if now >= self.history_until {
            self.history = None;
        }
        let needs_inventories =
            now < self.history_until && self.state_sync.needs_inventories(height, &self.reconciler);
        let awaited_peers = self.certifier.request_inventories(needs_inventories, self.linked);
        let holders = self.state_sync.is_replacing_log(now).then(|| self.state_sync.get_replay_holders());
        if now >= self.history_until || holders == Some(MemberSet::EMPTY) {
            return Vec::new();
        }
        // Any number of former members may lie, so their claims end at a height that a proof shows to be final.
        let closing_height =
            context.position.epochs.get_proofs().last().map_or(0, |proof| proof.closing_header.height);
        let mut claims = self.list_height_claims(context);
        claims.extend(
            (self.linked & context.former_members)
                .iter()
                .map(|peer| (peer, self.peers[peer.to_index()].height.min(closing_height))),
        );
        let excluded_peers =
            self.state_sync.select_excluded_peers(context, since.1, &self.certifier, &self.reconciler);
        claims.retain(|&(peer, _)| (holders.unwrap_or(self.linked) - excluded_peers).contains(peer));
        claims.retain(|&(peer, _)| !awaited_peers.contains(peer) || now - since.1 >= HISTORY_TIMEOUT);
        self.history.get_or_insert_default().get_needs(&context.position, &claims)
    }

    /// A proof verifies by itself, so one peer suffices: the others may have keys that only the proof names.
    fn collect_epoch_proof_need(&self, context: &SyncContext) -> Option<(SyncRequest, FetchSpec)> {
        let is_behind = self.behind_since.is_some_and(|(_, since)| context.now - since >= EPOCH_PROOF_DELAY);
        let epoch = context.position.epochs.get_newest().epoch.number + 1;
        let is_holder = |peer: &ReplicaId| is_behind && self.peers[peer.to_index()].epoch >= epoch;
        let holders =
            self.recoveries.select_proof_holders(context) | context.peers.iter().filter(is_holder).collect();
        let spec = FetchSpec {
            holders,
            fallback: MemberSet::EMPTY,
            urgency: Urgency::Blocking,
            expected_bytes: 8_000,
        };
        (!holders.is_empty()).then_some((SyncRequest::EpochProof { epoch }, spec))
    }

    /// Passes each due frame to `send_frame`, which returns whether the peer's frame credit allowed it.
    pub fn send_frames(&mut self, now: Instant, mut send_frame: impl FnMut(ReplicaId, SyncFrame) -> bool) {
        for peer in self.certifier.get_uninformed(now, self.linked).iter() {
            if send_frame(peer, SyncFrame::Inventory(self.certifier.create_inventory())) {
                self.certifier.mark_informed(peer);
            }
        }
        for peer in (self.divergence.uninformed & self.linked).iter() {
            if send_frame(peer, SyncFrame::StateSamples(self.divergence.list_newest_samples())) {
                self.divergence.uninformed.remove(peer);
            }
        }
        if !self.artifacts.is_unused() {
            self.artifacts.send_adverts(now, send_frame);
        }
    }
}
