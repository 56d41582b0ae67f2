//! The component that a replica calls: it routes frames, requests and inputs to the parts of this crate.
//!
//! Invariant: it holds no policy. [`choose_plan`] selects the mode, and each other decision has its own component.
//! Memory: that of the parts.

mod inputs;
mod reports;
mod requests;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

use stockade_types::{
    BlockHeader, CheckpointHead, FinalBlock, HeightRanges, Instant, Member, MemberSet, Now, RecoveryId,
    ReplicaId, is_bug_planted,
};

use crate::tuning::plan::MAX_LIVE_LAG_BLOCKS;
use crate::{
    BlockClock, CatchUpContext, CatchUpEvent, CatchUpFrame, CatchUpStatus, FetchedBlock, GroupSpace,
    HistoryFetcher, PeerInventory, ServiceOutput, SnapshotPolicy, SnapshotSource,
    epochs::EpochFetcher,
    follower::FollowerSnapshots,
    gap_pins::{GapPinner, PinContext},
    gap_priority::{GapPriority, GapSample},
    gap_wait::{GapProgress, GapWait},
    history::{Links, Reconciler},
    history_pin::HistoryPin,
    inventory_sender::InventorySender,
    plan::{LocalLog, Mode, Offers, choose_plan},
    promotion::Promotion,
    replay::Replay,
    replay_rate::{HeightSample, ReplayRate},
    service::{ArtifactPool, Certifier, DivergenceMonitor, Downloader, ResultExchange, SnapshotSchedule},
};

/// The driver's newest reports, other than the stored blocks.
#[derive(Debug)]
struct DriverState {
    has_retention: bool,
    is_space_low: bool,
    has_failed_read: bool,
    /// See [`crate::StorageInput::SpareSpace`].
    has_spare_space: bool,
    /// See [`crate::ServiceInput::FirstNeededHeight`]. `None` without a service.
    first_service_height: Option<u64>,
}

/// Fetches what a replica lacks outside the live data path.
///
/// The replica passes inputs to the `handle_*`, `record_*` and `reset_*` methods. At least every 50 ms it calls
/// [`Self::run_tick`]. In each step it delivers the blocks of [`Self::poll_block`], gives
/// [`Self::collect_needs`] to its fetcher, and calls [`Self::send_frames`]. It drains [`Self::poll_event`] after
/// every call that takes `&mut self` and a [`CatchUpContext`], before it changes that context.
#[derive(Debug)]
pub struct CatchUp {
    replica: ReplicaId,
    driver: DriverState,
    peers: PeerInventory,
    inventory_sender: InventorySender,
    mode: Mode,
    /// The height of the restored snapshot, until the replica is live.
    restored_height: Option<u64>,
    replay: Replay,
    replay_rate: ReplayRate,
    downloader: Downloader,
    reconciler: Reconciler,
    gap_wait: GapWait,
    gap_priority: GapPriority,
    history_pin: HistoryPin,
    gap_pinner: GapPinner,
    block_clock: BlockClock,
    /// See [`Self::record_head_time`].
    head_age: Duration,
    follower_snapshots: FollowerSnapshots,
    promotion: Promotion,
    /// Those of the delivered log.
    learners: Vec<Member>,
    epochs: EpochFetcher,
    schedule: SnapshotSchedule,
    certifier: Certifier,
    group_space: GroupSpace,
    artifacts: ArtifactPool,
    divergence: DivergenceMonitor,
    results: ResultExchange,
    /// As last passed to the driver.
    prunable_height: u64,
    status: CatchUpStatus,
    events: VecDeque<CatchUpEvent>,
}

impl CatchUp {
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            driver: DriverState {
                has_retention: false,
                is_space_low: false,
                has_failed_read: false,
                has_spare_space: true,
                first_service_height: None,
            },
            peers: PeerInventory::default(),
            inventory_sender: InventorySender::default(),
            mode: Mode::Live,
            restored_height: None,
            replay: Replay::default(),
            replay_rate: ReplayRate::Unmeasured,
            downloader: Downloader::default(),
            reconciler: Reconciler::new(Links::Authenticated),
            gap_wait: GapWait::NoGap,
            gap_priority: GapPriority::default(),
            history_pin: HistoryPin::default(),
            gap_pinner: GapPinner::default(),
            block_clock: BlockClock::default(),
            head_age: Duration::MAX,
            follower_snapshots: FollowerSnapshots::default(),
            promotion: Promotion::default(),
            learners: Vec::new(),
            epochs: EpochFetcher::new(),
            schedule: SnapshotSchedule::default(),
            certifier: Certifier::default(),
            group_space: GroupSpace::Sufficient,
            artifacts: ArtifactPool::new(replica),
            divergence: DivergenceMonitor::default(),
            results: ResultExchange::default(),
            prunable_height: 0,
            status: CatchUpStatus::default(),
            events: VecDeque::new(),
        }
    }

    /// Refuses every epoch proof that contradicts one of `headers` or `heads`, as for a delivered block.
    pub fn with_unreplayed_headers(mut self, headers: Vec<BlockHeader>, heads: Vec<CheckpointHead>) -> Self {
        (self.epochs.unreplayed_headers, self.epochs.unreplayed_heads) = (headers, heads);
        self
    }

    /// Sets the states after a recovery's last two blocks. While the log ends there, they become snapshots.
    /// A recovered log can exceed the disk limit and lack the two snapshots that allow pruning, and no block would follow.
    /// They are taken regardless of space, because a service may pass both heights before the peers state theirs.
    pub fn with_recovery_snapshots(mut self, recovery_snapshots: Vec<SnapshotSource>) -> Self {
        self.certifier.set_recovery_height(recovery_snapshots.last().map(|source| source.height));
        self.schedule.recovery_snapshots = recovery_snapshots;
        self
    }

    /// Returns a height that a correct member has reached, as of the last tick.
    pub fn get_group_height(&self) -> u64 {
        self.replay.get_group_height()
    }

    /// Returns the greatest height that a fetched certificate has proven final, or 0.
    pub fn get_certified_height(&self) -> u64 {
        self.replay.get_certified_height()
    }

    /// Returns whether the replica is too far behind for the live data path, or is not in the newest epoch.
    pub fn is_lagging(&self, context: &CatchUpContext) -> bool {
        let epoch = context.delivered_epochs.get_newest().epoch.number;
        self.get_group_height() > context.position.height + MAX_LIVE_LAG_BLOCKS
            || epoch != context.signing_epoch
            || epoch != context.position.epochs.get_newest().epoch.number
    }

    /// Returns whether the last [`Self::collect_needs`] was fetching whole blocks, so that live repairs should pause.
    pub fn is_catching_up(&self) -> bool {
        self.mode != Mode::Live
    }

    /// Returns whether the links are needed for newer blocks, so that the gaps wait. The mode alone does not tell that: a
    /// distant learner has no live data path, and stays a few blocks behind in a replay.
    fn is_backfill_paused(&self, context: &CatchUpContext) -> bool {
        self.is_lagging(context) && !matches!(self.mode, Mode::Blocked(_)) && !self.gap_priority.has_priority
    }

    /// Returns `false` while the replica lacks blocks that the group retains, as of the last tick. It may vote, but must
    /// not be ready.
    pub fn has_retained_history(&self) -> bool {
        self.status.blocker.is_none()
    }

    /// Sets the members that this replica's promotion removes; none unless it is a learner.
    pub fn set_departing_members(&mut self, members: MemberSet) {
        if std::mem::replace(&mut self.promotion.departing_members, members) != members {
            self.publish_status(CatchUpStatus { blocker: self.find_blocker(), ..self.status.clone() });
        }
    }

    /// Sets the learners that the delivered log has approved.
    pub fn set_learners(&mut self, learners: Vec<Member>) {
        self.learners = learners;
    }

    /// Returns the learners that `f + 1` members of the delivered epoch state, while the own disk is too full to deliver
    /// their approval. An archive must serve them, or else nobody can replace it.
    pub fn find_stated_learners(&self, context: &CatchUpContext) -> Option<Vec<Member>> {
        let membership = context.delivered_epochs.get_newest();
        let statements = || {
            let inventories = self.peers.iter_inventories().filter(|&(peer, inventory)| {
                !inventory.learners.is_empty()
                    && membership.members.contains(peer)
                    && self.peers.get_head(peer).epoch == membership.epoch.number
            });
            inventories.map(|(_, inventory)| &inventory.learners)
        };
        let is_agreed = |learners: &&Vec<Member>| {
            statements().filter(|other| other == learners).count() >= membership.thresholds.one_honest
        };
        (self.driver.is_space_low && !is_bug_planted("full_archive_ignores_stated_learners"))
            .then(|| statements().find(is_agreed).cloned())?
    }

    /// Returns whether `f + 1` members state that their disk space is low, as of the last tick.
    pub fn is_group_space_low(&self) -> bool {
        self.group_space >= GroupSpace::Low
    }

    /// Returns how widely that is known.
    pub fn get_group_space(&self) -> GroupSpace {
        self.group_space
    }

    /// Returns whether the replica should output [`ServiceOutput::CreateSnapshot`] for `block`, which it has just made
    /// final.
    pub fn is_snapshot_due(&self, block: &FinalBlock, parent_timestamp_ms: u64) -> bool {
        self.schedule.is_snapshot_due(block, parent_timestamp_ms, self.get_group_height(), &self.certifier)
    }

    /// Returns the value of [`Self::record_last_recovery`] on the current link.
    pub fn get_last_recovery(&self, peer: ReplicaId) -> Option<RecoveryId> {
        self.epochs.recoveries.get_claim(peer)
    }

    /// Returns whether `f + 1` members have stated that an epoch after the newest known one lacks this replica's key.
    pub fn is_key_removed(&self, context: &CatchUpContext) -> bool {
        self.epochs.notices.is_key_removed(context)
    }

    /// Returns the block after the delivered one if it is complete. The replica must then deliver it.
    pub fn poll_block(&mut self, context: &CatchUpContext) -> Option<FetchedBlock> {
        self.replay.history.as_mut()?.poll_block(&context.position)
    }

    /// See [`HistoryFetcher::supply_bodies`].
    pub fn supply_bodies<'a>(
        &mut self,
        context: &CatchUpContext,
        bodies: impl Iterator<Item = (u64, &'a [std::sync::Arc<stockade_types::Batch>])>,
    ) {
        if let Some(history) = &mut self.replay.history {
            history.supply_bodies(&context.position, bodies);
        }
    }

    /// See [`HistoryFetcher::reject_certificate`].
    pub fn reject_certificate(&mut self, context: &CatchUpContext) {
        self.replay.history.iter_mut().for_each(|history| history.reject_certificate(&context.position));
    }

    /// Returns when the signatures of results have waited `max_delay` for a packet to share, if any are unsent.
    pub fn get_result_signature_deadline(&self, max_delay: Duration) -> Option<Instant> {
        self.results.get_signature_deadline(max_delay)
    }

    /// Returns those signatures, which the replica sends to every peer.
    pub fn take_result_signatures(&mut self) -> CatchUpFrame {
        CatchUpFrame::ResultSignatures(self.results.take_signatures())
    }

    pub fn poll_event(&mut self) -> Option<CatchUpEvent> {
        self.events.extend(self.artifacts.outputs.drain(..).map(CatchUpEvent::Service));
        self.events.pop_front().or_else(|| self.reconciler.poll_event())
    }

    fn push_outputs(&mut self, outputs: impl IntoIterator<Item = ServiceOutput>) {
        self.events.extend(outputs.into_iter().map(CatchUpEvent::Service));
    }

    /// Runs the rules that scan all peers.
    pub fn run_tick(&mut self, context: &CatchUpContext) {
        self.replay.update_claims(context, &self.peers);
        let is_log_contradicted =
            self.replay.history.as_ref().is_some_and(HistoryFetcher::is_log_contradicted);
        if self.epochs.is_history_abandoned(context, is_log_contradicted) {
            self.events.push_back(CatchUpEvent::HistoryAbandoned);
        }
        self.update_snapshots(context);
        self.update_plan(context);
        self.update_gap_wait(context);
        self.update_gap_priority(context);
        self.update_gap_pins(context);
        self.history_pin
            .expire_statements(context.now, (context.peers - self.peers.get_linked_peers()).is_empty());
        self.divergence.compare_samples(context.peers, context.position.epochs.get_newest().thresholds);
        self.publish_reports(context);
        if self.driver.first_service_height.is_some() {
            let departing = (!self.driver.has_retention).then(|| self.promotion.get_awaited_members());
            let is_paused = self.is_backfill_paused(context);
            let group =
                self.results.update_group(context, &self.peers, departing.unwrap_or_default(), is_paused);
            self.push_outputs(group.map(|group| ServiceOutput::ResultGroup(group.into())));
        }
    }

    /// Records the timestamp of the delivered block, for a [`Self::run_tick`] at `now`.
    pub fn record_head_time(&mut self, now: Now, timestamp_ms: u64) {
        self.head_age = self.block_clock.measure_age((now.instant, now.unix_ms), timestamp_ms);
    }

    fn update_gap_pins(&mut self, context: &CatchUpContext) {
        let newest = context.position.epochs.get_newest();
        let pin_context = PinContext {
            now: context.now,
            replica: self.replica,
            peers: &self.peers,
            members: context.peers,
            epochs: context.position.epochs,
            epoch_digest: Some(newest.epoch_digest)
                .filter(|&digest| digest == context.delivered_epochs.get_newest().epoch_digest),
            height: context.position.height,
            group_height: self.get_group_height(),
            // A tick without a new value confirms no epoch.
            head_age: std::mem::replace(&mut self.head_age, Duration::MAX),
            has_retention: self.driver.has_retention,
        };
        let output = self.gap_pinner.run_tick(pin_context, || self.reconciler.get_readable_ranges());
        self.push_outputs(output);
    }

    fn update_snapshots(&mut self, context: &CatchUpContext) {
        let newest = context.position.epochs.get_newest();
        self.follower_snapshots.state_use(context.now, &self.certifier, &mut self.peers);
        let is_releasing = self.history_pin.is_releasing_space(context.now, self.driver.has_spare_space);
        let (signer, has_spare_space) =
            ((self.replica, context.key), self.driver.has_spare_space || is_releasing);
        let outputs =
            self.certifier.update_snapshots(context.now, &self.peers, newest, signer, has_spare_space);
        self.push_outputs(outputs);
        let output = self.schedule.inherit_interval(&self.peers, newest, self.replica);
        self.push_outputs(output);
        self.create_recovery_snapshots(context);

        let unavailable = self.peers.find_unavailable_heights(1, newest.thresholds.quorum - 1);
        let lost_height =
            self.reconciler.get_damaged_ranges().compute_intersection(&unavailable).get_last_height();
        // Unlike `context.peers`, this includes the learners.
        let mut heights = self.peers.list_heights(self.peers.get_linked_peers() - context.former_members);
        self.schedule.is_snapshot_demanded = heights.any(|(_, height)| Some(height) < lost_height);
    }

    fn create_recovery_snapshots(&mut self, context: &CatchUpContext) {
        let outputs = self.schedule.take_recovery_snapshots(context.position.height, &self.certifier);
        self.push_outputs(outputs);
    }

    fn get_offers(&self, context: &CatchUpContext) -> Offers<'_> {
        Offers {
            peers: &self.peers,
            snapshots: self.certifier.get_certified_offers(),
            progressing_download: self.downloader.get_progressing_snapshot(context.now),
            one_honest: context.position.epochs.get_newest().thresholds.one_honest,
        }
    }

    /// Enters the next mode, and downloads its snapshot, or else one that the service or a backup needs.
    fn update_plan(&mut self, context: &CatchUpContext) {
        let (height, group_height) = (context.position.height, self.get_group_height());
        let snapshot_height = self.certifier.get_certified_offers().first().map_or(0, |id| id.height);
        let sample = HeightSample { taken_at: context.now, height, group_height };
        self.replay_rate = self.replay_rate.choose_next_state(sample, snapshot_height);
        let log = LocalLog {
            height,
            group_height,
            replay_rate: self.replay_rate,
            has_retention: self.driver.has_retention,
            is_lagging: self.is_lagging(context),
            is_group_stalled: self.gap_priority.is_group_stalled,
            needs_snapshot_to_prune: self.reconciler.get_stored_history().is_some_and(|stored| {
                stored.is_space_low
                    && stored.expired_height > stored.first_height.max(self.certifier.get_prunable_height())
            }),
        };
        let offers = self.get_offers(context);
        let mode = choose_plan(context.now, self.mode, log, &offers);
        let snapshot = mode.get_snapshot().or_else(|| {
            offers.select_snapshot(self.downloader.service_height.or_else(|| self.find_uncovered_height())?)
        });
        self.mode.enter_mode(mode);
        self.restored_height.take_if(|_| mode == Mode::Live);
        let newest_epoch = context.position.epochs.get_newest().epoch.number;
        let output = self.downloader.set_snapshot(context.now, snapshot, newest_epoch);
        self.push_outputs(output);
    }

    /// No backup of a log with a gap can be verified without a snapshot, so a replica that takes none downloads one of at
    /// least this height. It does not repeat a download that its disk has failed to store.
    fn find_uncovered_height(&self) -> Option<u64> {
        let height = self.reconciler.get_first_height().saturating_sub(1);
        let is_downloadable = self.schedule.policy == SnapshotPolicy::None && !self.downloader.has_failed;
        (height > 0 && is_downloadable && !self.certifier.has_snapshot_from(height)).then_some(height)
    }

    fn update_gap_priority(&mut self, context: &CatchUpContext) {
        let missing = self.reconciler.get_missing_ranges();
        let one_honest = context.position.epochs.get_newest().thresholds.one_honest;
        let is_expiring = !self.driver.has_retention
            && !missing.is_empty()
            && self.reconciler.find_expiring_height(&self.peers, one_honest).is_some();
        let (missing_block_count, group_height) = (missing.count_heights(), self.get_group_height());
        let sample = GapSample { taken_at: context.now, missing_block_count, group_height };
        self.gap_priority.update_priority(is_expiring.then_some(sample));
    }

    fn update_gap_wait(&mut self, context: &CatchUpContext) {
        let (gaps, stating_peers) = (self.list_gaps(), self.peers.get_stating_peers());
        let is_exhausted =
            |&peer: &ReplicaId| !gaps.is_empty() && self.reconciler.has_exhausted(peer, &self.peers);
        let progress = GapProgress {
            gaps: &gaps,
            linked: self.peers.get_linked_peers() & context.peers,
            exhausted_peers: stating_peers.iter().filter(is_exhausted).collect(),
            verified_bytes: self.reconciler.get_verified_bytes(),
            is_paused: self.is_backfill_paused(context),
        };
        let thresholds = context.position.epochs.get_newest().thresholds;
        self.gap_wait = self.gap_wait.choose_next_state(context.now, progress, &self.peers, thresholds);
    }

    /// Returns the required heights that the log lacks, without the damaged ones.
    fn list_gaps(&self) -> HeightRanges {
        self.reconciler.get_missing_ranges().compute_difference(&self.reconciler.get_damaged_ranges())
    }
}
