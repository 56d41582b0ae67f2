//! The service's stored results, and the thread that syncs, signs, counts and prunes them.
//!
//! Invariant: neither the event loop nor a receipt waits for this thread, and a result is answered or signed only once it
//! is durable.
//! Memory: [`MAX_STATED_RUNS`] ranges, [`MAX_UNSIGNED_BLOCKS`] summaries, and the bounds of the parts.

mod fetch_queue;
mod fetching;
mod missing;
mod reads;
mod recent_proofs;
mod start;
mod waiting;

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_replica::{ResultGroup, ServiceInput};
use stockade_results::{
    FAILED_RESPONSE, LogPosition, MAX_RESPONSE_BYTES, ResultProver, ResultStore, SignerGoal, StoredIndexes,
};
use stockade_storage::Reader;
use stockade_types::{DeliverySummary, HeightRanges, ReplicaId, ResultRequest, Signature, is_bug_planted};
use tokio::sync::watch;

pub(super) use self::waiting::ProofBarrier;
pub(crate) use self::{
    missing::StatedResults,
    reads::{ResultQuery, ResultSection, ResultState},
};
use super::{HeldResults, ProofNeed, ServiceState, lock, progress::Progress};
use crate::{
    NodeError,
    notifier::{Notification, Notifier},
};
use fetch_queue::{FetchEvent, FetchQueue, PeerState};
use missing::MissingResults;
use recent_proofs::RecentProofs;

/// Of pruning, and of the listing of the stored results.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A service that is further behind the log signs its blocks only on request, since the peers have their proofs.
const MAX_UNSIGNED_BLOCKS: usize = 64;
/// A new block waits this long for the signatures of a quorum, which save each client a check of similar duration.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(250);
/// The newest segment is never pruned, so it is small beside `max_disk_bytes`.
const MIN_SEGMENT_COUNT: u64 = 16;
/// Each costs a lookup per [`MAINTENANCE_INTERVAL`]. The results below more gaps are claimed as one range.
const MAX_STATED_RUNS: usize = 256;

enum Request {
    Sync,
    Stop,
}

pub(super) struct Results {
    pub store: Arc<ResultStore>,
    pub prover: Arc<ResultProver>,
    pub reader: Reader,
    progress: Arc<Progress>,
    notifier: Notifier,
    pub data_directory: PathBuf,
    /// Marked after each applied block and each sync.
    pub changes: watch::Sender<()>,
    /// Marked when signatures or results that a client awaits may have arrived from the peers.
    pub arrivals: watch::Sender<()>,
    /// `None` at a member.
    missing_results: Option<Mutex<MissingResults>>,
    /// The log may be pruned below this height, though it frees only whole segments.
    prunable_height: AtomicU64,
    expired_height: AtomicU64,
    /// The end index of the last recorded block.
    next_index: Mutex<Option<u64>>,
    held_results: Mutex<HeldResults>,
    /// The recorded blocks that await their sync and signature, oldest first.
    unsigned_blocks: Mutex<VecDeque<DeliverySummary>>,
    /// The blocks that were recorded within [`QUORUM_TIMEOUT`], and when, oldest first.
    new_blocks: Mutex<VecDeque<(DeliverySummary, Instant)>>,
    /// The end index of the newest of those that has its signatures.
    signed_end_index: watch::Sender<u64>,
    /// The indexes whose results `f + 1` linked members claim, so that a correct one may have them.
    claimed_indexes: Mutex<HeightRanges>,
    /// Whether a quorum of linked members has results.
    is_quorum_expected: AtomicBool,
    /// See [`ResultGroup::has_quorum_claims`].
    has_quorum_claims: AtomicBool,
    /// See [`Self::record_skipped_height`].
    skipped_height: AtomicU64,
    /// See [`stockade_results::ResultReconciler::get_compared_height`].
    compared_height: AtomicU64,
    /// The number of pruned blocks that keep their roots, as they keep their summaries.
    pruned_root_count: u64,
    /// [`Self::prepare_pruning`] has passed the heights below this one.
    kept_root_height: AtomicU64,
    /// Readiness does not wait for their results.
    settled_heights: Mutex<HeightRanges>,
    /// At a follower: the results from before its start, which the members may have withdrawn since. At most one range
    /// per two windows.
    uncompared_heights: Mutex<HeightRanges>,
    /// One of those, for whose comparison a read waits. Waiting reads set it again.
    demanded_comparison: Mutex<Option<u64>>,
    /// At a follower: the newest epoch, and the start of the newest round in which a quorum has confirmed it.
    pub confirmed_epoch: Mutex<Option<(u64, Instant)>>,
    /// See [`stockade_results::ResultReconciler::repeat_digest_entry`].
    pub has_new_snapshot: AtomicBool,
    requests: mpsc::SyncSender<Request>,
    pub fetch_queue: FetchQueue,
}

impl HeldResults {
    /// Includes the future results while the service's results are stored. Peers ask only a member with a claim, so kept
    /// roots give it that of `u64::MAX`.
    pub(crate) fn list_claimed_indexes(&self) -> HeightRanges {
        let stored =
            StoredIndexes { listed: self.index_ranges.clone(), unlisted: self.unlisted_ranges.clone() };
        let mut indexes = stored.compute_superset();
        if let Some(last_index) = indexes
            .get_last_height()
            .filter(|&last_index| Some(last_index.saturating_add(1)) >= self.next_index)
        {
            indexes.insert_range(last_index..=u64::MAX);
        }
        indexes.extend(self.has_roots.then_some(u64::MAX..=u64::MAX));
        indexes
    }
}

impl Results {
    fn run_until_stopped(&self, requests: &mpsc::Receiver<Request>, mut stated_indexes: HeightRanges) {
        let (mut is_failing, mut is_stopped, mut maintenance_due_at) = (false, false, Instant::now());
        let mut recent_proofs = RecentProofs::default();
        loop {
            let mut outcome = self.sign_new_blocks();
            if let Some(cause) = outcome.is_err().then(|| self.store.find_sync_failure()).flatten() {
                return self
                    .notifier
                    .send_notification(Notification::Stop(Err(NodeError::ResultSyncFailed(cause))));
            }
            if is_stopped || Instant::now() >= maintenance_due_at {
                outcome = outcome.and(recent_proofs.store_due_proofs(self, is_stopped));
            }
            if Instant::now() >= maintenance_due_at {
                outcome = outcome
                    .and(self.prune_store())
                    .and(self.update_held_results())
                    .and(self.update_missing_results());
                self.state_indexes(&mut stated_indexes);
                maintenance_due_at = Instant::now() + MAINTENANCE_INTERVAL;
            }
            if let (Err(error), false) = (&outcome, is_failing) {
                tracing::error!(%error, "cannot sync, prove, prune or list the service's results");
            }
            if is_stopped {
                return;
            }
            is_failing = outcome.is_err();
            let timeout = maintenance_due_at.saturating_duration_since(Instant::now());
            is_stopped = matches!(requests.recv_timeout(timeout), Ok(Request::Stop));
        }
    }

    /// One sync covers all blocks that were recorded during the previous one.
    fn sign_new_blocks(&self) -> io::Result<()> {
        let blocks = std::mem::take(&mut *lock(&self.unsigned_blocks));
        self.store.sync_results()?;
        for block in blocks.iter().filter(|_| !self.progress.is_disputed()) {
            if let Some((signer, signature)) = self.prover.get_signer().zip(self.prover.sign_block(block)?) {
                let height = block.height;
                self.add_signatures(signer, [(height, signature)]);
                if self.prover.await_quorum(height) {
                    self.announce_signatures(height);
                }
                self.notifier.send_service_input(ServiceInput::ResultSignature { height, signature });
            }
        }
        self.changes.send_replace(());
        Ok(())
    }

    /// Tells the peers which results they can fetch. While the service's results are stored, that rarely changes.
    fn state_indexes(&self, stated_indexes: &mut HeightRanges) {
        let indexes = lock(&self.held_results).list_claimed_indexes();
        if indexes != *stated_indexes {
            stated_indexes.clone_from(&indexes);
            self.notifier.send_service_input(ServiceInput::ResultIndexes(indexes));
        }
    }

    fn prune_store(&self) -> io::Result<()> {
        // The log can still fetch each unexpired block, which is every block at an archive, and pruned results are never fetched.
        let expired_height = match is_bug_planted("results_are_pruned_before_the_backfill") {
            true => u64::MAX,
            false => self.expired_height.load(Ordering::Relaxed),
        };
        let mut height = self.reader.get_lowest_height().min(expired_height);
        // Large results of small messages can fill the disk before the log has a segment to delete.
        let mut root_count = self.pruned_root_count;
        if self.reader.get_disk_usage().is_space_low {
            (height, root_count) = (height.max(self.prunable_height.load(Ordering::Relaxed)), 0);
        }
        // In this order, the heights of a new pin are among one of the two.
        let root_height = height.saturating_sub(root_count).min(self.reader.get_first_pinnable_height());
        self.store.set_pinned_heights(self.reader.get_pins().list_heights());
        let outcome = self.store.prune_below(height).and(self.prover.prune_roots_below(root_height));
        self.reader.set_result_bytes(self.store.get_used_bytes());
        outcome
    }

    fn update_held_results(&self) -> io::Result<()> {
        // In this order, the ranges have every stored result below `next_index`.
        let next_index = *lock(&self.next_index);
        let held_indexes: HeightRanges = (self.reader.get_lowest_index()..=u64::MAX).into();
        // After a failed read, the replica may have any result.
        let stored = (self.store.describe_stored_indexes(MAX_STATED_RUNS))
            .inspect_err(|_| lock(&self.held_results).unlisted_ranges.clone_from(&held_indexes))?;
        let expired_block = self.reader.read_block(self.expired_height.load(Ordering::Relaxed));
        let mut held_results = lock(&self.held_results);
        let expired_end_index =
            expired_block.map_or(held_results.expired_end_index, |block| block.summary.get_end_index());
        *held_results = HeldResults {
            index_ranges: stored.listed.compute_intersection(&held_indexes),
            unlisted_ranges: stored.unlisted.compute_intersection(&held_indexes),
            missing_ranges: std::mem::take(&mut held_results.missing_ranges),
            expired_end_index,
            next_index,
            has_roots: self.store.has_roots(),
        };
        Ok(())
    }

    pub fn get_held_results(&self) -> HeldResults {
        lock(&self.held_results).clone()
    }

    pub fn get_expired_height(&self) -> u64 {
        self.expired_height.load(Ordering::Relaxed)
    }

    pub fn set_expired_height(&self, height: u64) {
        self.expired_height.store(height, Ordering::Relaxed);
    }

    pub fn set_next_index(&self, index: Option<u64>) {
        *lock(&self.next_index) = index;
    }

    pub fn request_sync(&self) {
        // A request that is already queued has the same effect.
        self.requests.try_send(Request::Sync).ok();
    }

    /// Syncs and signs the results of `block`, which the recorder has accepted.
    pub fn queue_signature(&self, block: &DeliverySummary) {
        if block.height + MAX_UNSIGNED_BLOCKS as u64 > self.progress.get_delivered_height() {
            let mut blocks = lock(&self.unsigned_blocks);
            if blocks.len() == MAX_UNSIGNED_BLOCKS {
                blocks.pop_front();
            }
            blocks.push_back(*block);
            drop(blocks);
            let mut new_blocks = lock(&self.new_blocks);
            new_blocks.retain(|(_, recorded_at)| recorded_at.elapsed() < QUORUM_TIMEOUT);
            new_blocks.push_back((*block, Instant::now()));
            self.request_sync();
        }
    }

    /// Returns once the result at `index` is likely to have a proof, without a read. A read for each of the steps before
    /// that would cost more than the one that succeeds.
    pub async fn wait_for_new_signatures(&self, index: u64) {
        let is_unapplied = lock(&self.next_index).is_some_and(|next_index| index >= next_index);
        let contains_index =
            |block: &DeliverySummary| (block.first_index..block.get_end_index()).contains(&index);
        let recorded_at =
            lock(&self.new_blocks).iter().find(|(block, _)| contains_index(block)).map(|block| block.1);
        if let Some(started_at) = recorded_at.or(is_unapplied.then(Instant::now))
            && self.is_quorum_expected.load(Ordering::Relaxed)
            && *self.signed_end_index.borrow() > 0
        {
            let (mut end_indexes, deadline) =
                (self.signed_end_index.subscribe(), started_at + QUORUM_TIMEOUT);
            _ = tokio::time::timeout_at(
                deadline.into(),
                end_indexes.wait_for(|&end_index| end_index > index),
            )
            .await;
        }
    }

    fn announce_signatures(&self, height: u64) {
        let block =
            lock(&self.new_blocks).iter().map(|(block, _)| *block).find(|block| block.height == height);
        if let Some(block) = block {
            self.signed_end_index.send_modify(|end_index| *end_index = block.get_end_index().max(*end_index));
        }
        self.arrivals.send_replace(());
    }

    fn choose_signer_goal(&self, height: u64, proof_need: ProofNeed) -> SignerGoal {
        let is_new = |block: &(DeliverySummary, Instant)| {
            block.0.height == height && block.1.elapsed() < QUORUM_TIMEOUT
        };
        match self.is_quorum_expected.load(Ordering::Relaxed) && lock(&self.new_blocks).iter().any(is_new) {
            true if proof_need == ProofNeed::Unverified => SignerGoal::UnverifiedQuorum,
            true => SignerGoal::Quorum,
            false => SignerGoal::OneHonest,
        }
    }

    pub fn add_signatures(&self, peer: ReplicaId, signatures: impl IntoIterator<Item = (u64, Signature)>) {
        for (height, signature) in signatures {
            if self.prover.add_signature(self.progress.get_delivered_height(), peer, height, signature) {
                self.announce_signatures(height);
            }
        }
    }

    pub fn set_group(
        &self,
        ResultGroup { known_epochs, signing_id, claims, peers, has_quorum_claims }: ResultGroup,
    ) {
        self.prover.set_epochs(&known_epochs, signing_id);
        // The group's first results precede all claims.
        let is_quorum_expected =
            claims.is_empty() || claims.len() + 1 >= known_epochs.get_newest().thresholds.quorum;
        self.is_quorum_expected.store(is_quorum_expected, Ordering::Relaxed);
        let one_honest = known_epochs.get_newest().thresholds.one_honest;
        *lock(&self.claimed_indexes) =
            HeightRanges::from_overlaps(claims.values().flat_map(HeightRanges::iter_ranges), one_honest);
        self.fetch_queue.set_peers(PeerState { claims, peers, has_quorum_claims });
        self.has_quorum_claims.store(has_quorum_claims, Ordering::Relaxed);
    }

    pub fn handle_response(&self, peer: ReplicaId, request: ResultRequest, body: Bytes) {
        // The reconciler ignores a larger body, which must not occupy memory while it is queued.
        let body = if body.len() <= MAX_RESPONSE_BYTES { body } else { Bytes::new() };
        self.fetch_queue.send_event(FetchEvent::Response { peer, request, body });
    }

    /// Blocks on the disk. A replica whose service is disputed signs nothing, and passes on no proof of contradicted results.
    pub fn serve_request(&self, request: ResultRequest) -> Vec<u8> {
        let is_refused = match request {
            ResultRequest::Signature { .. } | ResultRequest::Roots { .. } => self.progress.is_disputed(),
            ResultRequest::Certificates { last_height, .. } => {
                self.progress.has_contradiction_up_to(last_height)
            }
            _ => false,
        };
        let body = (!is_refused)
            .then(|| self.use_position(|position| self.prover.serve_request(request, position)).ok());
        // The requester would repeat a request that gets no body.
        body.flatten().unwrap_or_else(|| FAILED_RESPONSE.into())
    }

    fn use_position<T>(&self, use_position: impl FnOnce(LogPosition) -> T) -> T {
        // A service that is not attached may still apply or repeat a block below its last reported height.
        let is_attached =
            || self.progress.find_outage().is_none_or(|outage| outage.state == ServiceState::Lagging);
        let applied_height =
            is_attached().then(|| self.progress.get_applied_height()).filter(|_| is_attached());
        use_position(LogPosition {
            held_heights: &self.list_kept_heights(),
            applied_height: applied_height.unwrap_or(0),
        })
    }

    /// The results are synced once more.
    pub fn stop_threads(&self) {
        self.fetch_queue.send_event(FetchEvent::Stop);
        self.requests.send(Request::Stop).ok();
    }

    /// Blocks on the disk, and keeps the roots of the results at `heights`. Returns whether the log may now prune those
    /// blocks, which it may after a failure only while space is low.
    pub fn prepare_pruning(&self, heights: Range<u64>) -> bool {
        if self.prover.get_signer().is_none() {
            return true;
        } else if !self.prover.has_signing_id() {
            return false;
        }
        let first_height = heights.start.max(self.kept_root_height.load(Ordering::Relaxed));
        let is_diverged = self.progress.is_disputed()
            || self.progress.find_outage().is_some_and(|outage| outage.state == ServiceState::Diverged);
        if !is_diverged && let Err(error) = self.prover.keep_pruned_roots(first_height..=heights.end - 1) {
            tracing::error!(%error, "cannot keep the roots of the results that are pruned");
            if !self.reader.get_disk_usage().is_space_low
                && !is_bug_planted("results_are_pruned_without_their_roots")
            {
                return false;
            }
        }
        self.kept_root_height.fetch_max(heights.end, Ordering::Relaxed);
        true
    }

    pub fn allow_pruning(&self, height: u64) {
        self.prunable_height.fetch_max(height, Ordering::Relaxed);
    }

    /// After a failure, a read of the block's results asks the peers. So does every read at a follower, whose service
    /// may omit results that the members give.
    pub fn record_resultless_block(&self, block: &DeliverySummary) {
        if self.prover.get_signer().is_some()
            && let Err(error) = self.prover.record_resultless_block(block)
        {
            tracing::debug!(height = block.height, %error, "cannot record that a block has no results");
        }
    }
}
