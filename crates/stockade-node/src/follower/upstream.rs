//! What the tasks of a follower share with each other and with its event loop.
//!
//! Memory: [`MAX_QUEUED_INPUTS`] blocks, and as many reports.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rand::seq::SliceRandom;
use stockade_client::{
    Client, ClientError, Inventory, LogEnd, ReplicaFailure, VerifiedBlock, proto::InventoryRequest,
};
use stockade_consensus::LedgerState;
use stockade_results::ResultClaims;
use stockade_storage::Reader;
use stockade_sync::StoredHistory;
use stockade_types::{
    Checkpoint, DeliverySummary, HistoryItem, Instant, MAX_MEMBERS, MemberSet, READ_LEASE_DURATION,
    ReplicaId, ResultPeers, ResultRequest,
};
use tokio::sync::{Mutex, mpsc, oneshot, watch};

use super::FollowerConfig;
use crate::{
    driver::Clock,
    notifier::Notifier,
    service::StatedResults,
    service::{ServiceHost, SnapshotStore},
};

const MAX_QUEUED_INPUTS: usize = 8;

/// Verified data. The event loop takes it in order, and only while the disk keeps up.
pub enum LogInput {
    /// Requests the state after all earlier inputs.
    GetState(oneshot::Sender<Box<LedgerState>>),
    /// Continues that state.
    Block(Box<VerifiedBlock>),
    /// The number is the epoch of the next block.
    Snapshot(Checkpoint, u64),
    /// Prove the next blocks.
    Items(Vec<HistoryItem>),
}

/// The event loop takes these at any time.
pub enum Report {
    /// `token` is that of the newest read barrier at `started_at`.
    Confirmation {
        token: u64,
        started_at: Instant,
        result: Result<LogEnd, ClientError>,
    },
    /// The stream of new blocks has a new source.
    Source(String),
    /// Why the newest source was replaced, or no snapshot could be downloaded.
    Failure(String),
    /// Why no snapshot could be downloaded for the service.
    ServiceSnapshotFailure(String),
    /// A certified block does not follow the log.
    Conflict {
        height: u64,
    },
    /// Verified items below the head, or repairs, which a full disk needs too. Their sender bounds the unstored ones.
    Items(Vec<HistoryItem>),
    /// Answered once all earlier [`Self::Items`] are readable.
    Flush(oneshot::Sender<()>),
    ResultClaims(ResultClaims, ResultPeers),
    StatedResults(StatedResults),
    ResultResponse {
        holder: ReplicaId,
        request: ResultRequest,
        body: Bytes,
    },
}

pub struct Inputs {
    pub log: mpsc::Receiver<LogInput>,
    pub reports: mpsc::Receiver<Report>,
}

pub struct Upstream {
    pub client: Client,
    addresses: Vec<String>,
    pub clock: Clock,
    pub reader: Reader,
    /// Locked during a download.
    pub snapshot_store: Mutex<Arc<SnapshotStore>>,
    pub notifier: Notifier,
    log_inputs: mpsc::Sender<LogInput>,
    reports: mpsc::Sender<Report>,
    /// The start of the newest confirmation that the event loop has accepted, and its block.
    pub confirmation: watch::Sender<Option<(Instant, Option<DeliverySummary>)>>,
    pub barrier_token: watch::Sender<u64>,
    /// The newest one of each source that answers.
    pub inventories: watch::Sender<BTreeMap<ReplicaId, Arc<Inventory>>>,
    /// What the sources are asked to keep.
    pub pins: watch::Sender<InventoryRequest>,
    /// The snapshot that is being downloaded.
    pub download_height: watch::Sender<Option<u64>>,
    /// Its `expired_height` is not above the first block that the service replays.
    pub stored_history: watch::Sender<StoredHistory>,
    /// The lowest height whose results the follower lacks, although `f + 1` members have them and they are not new.
    pub awaited_result_height: watch::Sender<Option<u64>>,
    pub is_archive: bool,
    pub needed_snapshot_height: watch::Sender<Option<u64>>,
    pub result_needs: watch::Sender<Vec<(ResultRequest, MemberSet)>>,
}

async fn wait_for_answer<T>(answer: oneshot::Receiver<T>) -> T {
    match answer.await {
        Ok(answer) => answer,
        // The process is stopping.
        Err(_) => std::future::pending().await,
    }
}

impl Upstream {
    pub fn new(
        client: Client,
        config: &FollowerConfig,
        clock: Clock,
        reader: Reader,
        service: &ServiceHost,
        notifier: &Notifier,
    ) -> (Arc<Self>, Inputs) {
        let ((log_inputs, log), (report_sender, reports)) =
            (mpsc::channel(MAX_QUEUED_INPUTS), mpsc::channel(MAX_QUEUED_INPUTS));
        let upstream = Self {
            client,
            addresses: config.upstreams.clone(),
            clock,
            reader,
            snapshot_store: Mutex::new(service.get_snapshot_store()),
            notifier: notifier.clone(),
            log_inputs,
            reports: report_sender,
            confirmation: Default::default(),
            barrier_token: Default::default(),
            inventories: Default::default(),
            pins: watch::Sender::new(InventoryRequest { caller_id: rand::random(), ..Default::default() }),
            download_height: Default::default(),
            stored_history: watch::Sender::new(service.describe_history()),
            awaited_result_height: Default::default(),
            is_archive: config.settings.snapshots.retention_s.is_none(),
            needed_snapshot_height: Default::default(),
            result_needs: Default::default(),
        };
        (Arc::new(upstream), Inputs { log, reports })
    }

    /// The receivers are dropped only together with the tasks.
    pub async fn send_input(&self, input: LogInput) {
        self.log_inputs.send(input).await.ok();
    }

    pub async fn send_report(&self, report: Report) {
        self.reports.send(report).await.ok();
    }

    /// Returns the state after all earlier inputs.
    pub async fn fetch_state(&self) -> Box<LedgerState> {
        let (reply, answer) = oneshot::channel();
        self.send_input(LogInput::GetState(reply)).await;
        wait_for_answer(answer).await
    }

    /// Returns once all earlier [`Report::Items`] are readable.
    pub async fn flush_items(&self) {
        let (reply, answer) = oneshot::channel();
        self.send_report(Report::Flush(reply)).await;
        wait_for_answer(answer).await
    }

    /// Returns whether a quorum has recently confirmed the client's epochs. Keys that a later epoch has retired could
    /// otherwise certify anything.
    pub fn is_confirmed(&self) -> bool {
        let started_at = self.confirmation.borrow().map(|(started_at, _)| started_at);
        started_at.is_some_and(|started_at| self.clock.get_now().instant < started_at + READ_LEASE_DURATION)
    }

    pub async fn wait_for_confirmation(&self) {
        let mut confirmations = self.confirmation.subscribe();
        while !self.is_confirmed() {
            confirmations.changed().await.expect("`self` owns the sender");
        }
    }

    pub fn get_confirmed_block(&self) -> Option<DeliverySummary> {
        self.confirmation.borrow().and_then(|(_, block)| block)
    }

    /// Returns the source behind each holder id. The reconcilers and the fetcher name holders by member ids, so each
    /// configured upstream gets an id that no member has.
    pub fn list_holders(&self) -> BTreeMap<ReplicaId, ReplicaId> {
        let members = self.client.get_epochs().get_newest().members;
        let unused_ids =
            (0..MAX_MEMBERS).rev().map(ReplicaId::from_index).filter(|&id| !members.contains(id));
        unused_ids
            .zip(self.client.list_followers())
            .chain(members.iter().map(|member| (member, member)))
            .collect()
    }

    /// Returns the configured upstreams in order, and then the members in random order.
    pub fn list_sources(&self) -> Vec<ReplicaId> {
        let mut members = Vec::from_iter(self.client.get_epochs().get_newest().members.iter());
        members.shuffle(&mut rand::rng());
        [self.client.list_followers(), members].concat()
    }

    pub fn describe_source(&self, source: ReplicaId) -> String {
        source.to_follower_index().map_or(format!("member {source}"), |index| self.addresses[index].clone())
    }

    pub fn describe_failure(&self, failure: &ReplicaFailure) -> String {
        format!("{}: {}", self.describe_source(failure.replica), failure.detail)
    }
}
