//! What the tasks of a follower share with each other and with its event loop.
//!
//! Memory: [`MAX_QUEUED_INPUTS`] blocks, and as many reports.

use std::sync::Arc;

use bytes::Bytes;
use rand::seq::SliceRandom;
use stockade_client::{Client, ClientError, LogEnd, ReplicaFailure, VerifiedBlock};
use stockade_consensus::LedgerState;
use stockade_results::ResultClaims;
use stockade_storage::Reader;
use stockade_types::{
    Checkpoint, HeightRanges, HistoryItem, Instant, MemberSet, READ_LEASE_DURATION, ReplicaId, ResultPeers,
    ResultRequest,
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
    Items(Vec<HistoryItem>),
    /// Answered once all earlier items are readable.
    Flush(oneshot::Sender<()>),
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
    /// The start of the newest confirmation that the event loop has accepted, and its height.
    pub confirmation: watch::Sender<Option<(Instant, u64)>>,
    pub barrier_token: watch::Sender<u64>,
    /// The missing and damaged heights that the follower retains.
    pub needed_heights: watch::Sender<HeightRanges>,
    /// See [`super::pruning_race`].
    pub is_head_paused: watch::Sender<bool>,
    pub needed_snapshot_height: watch::Sender<Option<u64>>,
    pub result_needs: watch::Sender<Vec<(ResultRequest, MemberSet)>>,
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
            needed_heights: Default::default(),
            is_head_paused: Default::default(),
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

    /// Returns the event loop's answer to the input that `create_input` returns.
    pub async fn ask_event_loop<T>(&self, create_input: fn(oneshot::Sender<T>) -> LogInput) -> T {
        let (reply, answer) = oneshot::channel();
        self.send_input(create_input(reply)).await;
        match answer.await {
            Ok(answer) => answer,
            // The process is stopping.
            Err(_) => std::future::pending().await,
        }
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

    pub fn get_confirmed_height(&self) -> u64 {
        self.confirmation.borrow().map_or(0, |(_, height)| height)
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
