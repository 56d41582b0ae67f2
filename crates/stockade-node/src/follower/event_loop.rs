//! Connects a [`Follower`] to the upstream tasks, storage, the service and the API.
//!
//! Invariant: it takes no block while storage or the API is behind, and passes a read barrier only after the status that
//! reflects its confirmation. The service gets only synced blocks, so a recovery that abandons one of its blocks also
//! contradicts the stored log.
//! Memory: the bounds of the storage and API queues.

use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc},
    time::Duration,
};

use stockade_client::LogEnd;
use stockade_replica::{Follower, Output, Protocol, ResultGroup, ServiceOutput, StartError};
use stockade_results::ResultClaims;
use stockade_storage::{BACK_PRESSURE_BYTES, StorageEvent, Writer};
use stockade_sync::StoredHistory;
use stockade_types::{DeliverySummary, HeightRanges, ReceiptError, ResultPeers, is_bug_planted};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use super::{
    FollowerStatus,
    health::StorageMonitor,
    upstream::{Inputs, LogInput, Report, Upstream},
};
use crate::{
    DriverHandle, NodeError, NodeEvent, NodeStatus,
    driver::LoopEnd,
    health::Health,
    node_status::Timestamp,
    notifier::Notification,
    service::{HeldResults, ServiceHost, ServiceState},
};

const NODE_STATUS_INTERVAL: Duration = Duration::from_millis(200);
const BACK_PRESSURE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// While every source fails, each round would otherwise log each failure again.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// In block time. Results that no client requests are copied about every 4 s.
const RESULT_COPY_DELAY_MS: u64 = 10_000;
/// A stop waits this long for the results of the newest blocks.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

pub struct EventLoop {
    follower: Follower,
    /// Dropped before `writer`, so that the service stops while the data directory is locked.
    service: ServiceHost,
    writer: Writer,
    api: DriverHandle,
    upstream: Arc<Upstream>,
    status: FollowerStatus,
    health: Health,
    storage_monitor: StorageMonitor,
    result_claims: ResultClaims,
    result_peers: ResultPeers,
    /// The indexes whose results `f + 1` members state to have.
    stated_indexes: HeightRanges,
    /// The height of the restored snapshot, until the log has reached the group's.
    restored_height: Option<u64>,
    is_space_low: bool,
    /// The service needs expired blocks, since no source has supplied a snapshot for it.
    is_service_replaying: bool,
    delivered_at: Timestamp,
    /// The newest delivered block that no requested sync covers, and the newest that the running sync does.
    unsynced_block: Option<DeliverySummary>,
    syncing_block: Option<DeliverySummary>,
    status_deadline: Instant,
    next_failure_log_at: Instant,
}

fn replace_if_changed<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| (*current != value).then(|| *current = value).is_some());
}

/// The returned receiver can be awaited. The thread ends with the last sender.
fn forward_notifications(
    notifications: mpsc::Receiver<Notification>,
) -> std::io::Result<tokio::sync::mpsc::UnboundedReceiver<Notification>> {
    let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
    let forward =
        move || notifications.into_iter().try_for_each(|notification| sender.send(notification).ok());
    std::thread::Builder::new().name("notifications".into()).spawn(forward).map(|_| receiver)
}

impl EventLoop {
    pub fn new(
        follower: Follower,
        (service, writer, api): (ServiceHost, Writer, DriverHandle),
        upstream: Arc<Upstream>,
    ) -> Self {
        let has_configured_upstreams = !upstream.client.list_followers().is_empty();
        let status = FollowerStatus { has_configured_upstreams, ..FollowerStatus::default() };
        Self {
            follower,
            service,
            writer,
            api,
            upstream,
            status,
            health: Health::default(),
            storage_monitor: StorageMonitor::default(),
            result_claims: ResultClaims::new(),
            result_peers: ResultPeers::default(),
            stated_indexes: HeightRanges::default(),
            restored_height: None,
            is_space_low: false,
            is_service_replaying: false,
            delivered_at: Timestamp::now(),
            unsynced_block: None,
            syncing_block: None,
            status_deadline: Instant::now(),
            next_failure_log_at: Instant::now(),
        }
    }

    pub async fn run_until_stopped(
        &mut self,
        mut inputs: Inputs,
        notifications: mpsc::Receiver<Notification>,
    ) -> Result<LoopEnd, NodeError> {
        // The service must know the stored snapshots before its first block.
        for notification in notifications.try_iter() {
            if let ControlFlow::Break(end) = self.handle_notification(notification)? {
                return Ok(end);
            }
        }
        let mut notifications = forward_notifications(notifications)?;
        // It takes no further block once a stop waits for the results.
        let mut result_fetch: Option<(Instant, oneshot::Receiver<()>)> = None;
        loop {
            if let Some((deadline, completion)) = &mut result_fetch
                && (Instant::now() >= *deadline
                    || completion.try_recv() != Err(oneshot::error::TryRecvError::Empty))
            {
                return Ok(LoopEnd::Stop);
            }
            self.execute_outputs();
            if Instant::now() >= self.status_deadline {
                self.publish_status();
            }
            let is_congested =
                self.writer.get_queued_bytes() > BACK_PRESSURE_BYTES || self.api.is_event_queue_full();
            let deadline = if is_congested || result_fetch.is_some() {
                Instant::now() + BACK_PRESSURE_POLL_INTERVAL
            } else {
                self.status_deadline
            };
            tokio::select! {
                biased;
                Some(notification) = notifications.recv() => {
                    if let ControlFlow::Break(end) = self.handle_notification(notification)? {
                        if result_fetch.is_some() {
                            return Ok(LoopEnd::Stop);
                        } else if matches!(end, LoopEnd::Restart) || self.result_claims.is_empty() || !self.upstream.is_confirmed() {
                            return Ok(end);
                        }
                        let height = self.follower.get_ledger_state().head.height;
                        result_fetch = Some((Instant::now() + STOP_TIMEOUT, self.service.fetch_newest_results(height)?));
                    }
                }
                Some(report) = inputs.reports.recv() => self.handle_report(report)?,
                token = self.api.wait_for_barrier_request() => replace_if_changed(&self.upstream.barrier_token, token),
                Some(input) = inputs.log.recv(), if !is_congested && !self.is_space_low && result_fetch.is_none() => self.handle_input(input)?,
                () = tokio::time::sleep_until(deadline) => {}
            }
        }
    }

    fn handle_notification(&mut self, notification: Notification) -> Result<ControlFlow<LoopEnd>, NodeError> {
        match notification {
            Notification::Stop(result) => return result.map(|()| ControlFlow::Break(LoopEnd::Stop)),
            Notification::Storage(StorageEvent::CheckpointRepaired) => {
                if !is_bug_planted("follower_ignores_repaired_checkpoint") {
                    return Ok(ControlFlow::Break(LoopEnd::Restart));
                }
            }
            Notification::Storage(StorageEvent::Failed(error)) => return Err(error.into()),
            Notification::Storage(StorageEvent::SpaceLow(is_space_low)) => self.is_space_low = is_space_low,
            Notification::Storage(StorageEvent::Synced { token }) => {
                if let Some(block) = self.syncing_block.take_if(|block| block.height == token) {
                    self.service.record_delivery(&block);
                }
            }
            Notification::GroupFile(epochs) => {
                if let Err(error) = self.upstream.client.append_epochs(&epochs) {
                    tracing::warn!(%error, "ignoring the changed group file");
                }
            }
            Notification::Service(notification) => {
                let now = self.upstream.clock.get_now();
                self.service.handle_notification(
                    now,
                    notification,
                    (&mut self.follower, &self.writer, &self.api),
                );
                if let Some(needs) = self.follower.take_result_needs() {
                    self.upstream.result_needs.send_replace(needs);
                }
            }
            // A follower takes no block from `SpaceLow` on, serves no peer, and has no role to drain.
            Notification::Storage(StorageEvent::SpaceExhausted(_))
            | Notification::History(_)
            | Notification::Drain(_) => {}
        }
        Ok(ControlFlow::Continue(()))
    }

    fn handle_input(&mut self, input: LogInput) -> Result<(), NodeError> {
        match input {
            LogInput::GetState(reply) => drop(reply.send(self.follower.get_ledger_state().clone().into())),
            LogInput::Block(block) => self.follower.append_block(block.record, block.batches)?,
            LogInput::Snapshot(checkpoint, epoch) => {
                let (height, previous_height) =
                    (checkpoint.height, self.follower.get_ledger_state().head.height);
                self.follower.restore_snapshot(checkpoint, epoch, &self.upstream.client.get_epochs())?;
                (self.unsynced_block, self.syncing_block, self.restored_height) = (None, None, Some(height));
                tracing::warn!(
                    previous_height,
                    height,
                    "continuing from a snapshot, since the next block is pruned"
                );
            }
            LogInput::Items(items) => self.writer.store_items(items),
        }
        Ok(())
    }

    fn handle_report(&mut self, report: Report) -> Result<(), NodeError> {
        match report {
            Report::Confirmation { token, started_at, result: Ok(LogEnd { epochs, summary }) } => {
                let (epoch, age) =
                    (epochs.get_newest().epoch.number, self.upstream.clock.get_now().instant - started_at);
                self.follower.record_confirmation(started_at, epochs, summary)?;
                self.service.record_confirmed_epoch(epoch, std::time::Instant::now() - age);
                let height = summary.map_or(0, |summary| summary.height);
                self.upstream.confirmation.send_replace(Some((started_at, summary)));
                self.status.confirmation_error = None;
                self.publish_result_group();
                self.publish_status();
                self.api.push_event(NodeEvent::ReadBarrier { token, height });
            }
            Report::Confirmation { result: Err(error), .. } => {
                self.status.confirmation_error = Some(error.to_string())
            }
            Report::Source(source) => {
                if self.status.upstream.as_ref() != Some(&source) {
                    tracing::info!(upstream = source, "following");
                }
                self.status.upstream = Some(source);
            }
            Report::Failure(cause) => {
                if Instant::now() >= self.next_failure_log_at {
                    self.next_failure_log_at = Instant::now() + FAILURE_LOG_INTERVAL;
                    tracing::warn!(cause, "a source has failed");
                }
                (self.status.upstream_error, self.status.is_upstream_error_current) = (Some(cause), true);
                self.status.upstream_failure_count += 1;
            }
            Report::ServiceSnapshotFailure(cause) => {
                self.is_service_replaying = true;
                self.handle_report(Report::Failure(format!("the service needs a snapshot, and {cause}")))?;
            }
            Report::Conflict { height } => {
                let epoch = self.follower.get_delivered_epochs().get_newest().epoch.number;
                return Err(StartError::AbandonedLog(ReceiptError::AbandonedBlock {
                    height: height - 1,
                    epoch,
                })
                .into());
            }
            Report::Items(items) => self.writer.store_items(items),
            Report::Flush(reply) => self.writer.notify_when_stored(move || _ = reply.send(())),
            Report::ResultClaims(claims, peers) => {
                (self.result_claims, self.result_peers) = (claims, peers);
                self.publish_result_group();
            }
            Report::StatedResults(stated) => {
                self.stated_indexes.clone_from(&stated.member_indexes);
                self.service.record_stated_results(stated);
            }
            // Without a confirmation, the reconciler may not know which keys are retired.
            Report::ResultResponse { .. } if !self.upstream.is_confirmed() => {}
            Report::ResultResponse { holder, request, body } => self
                .service
                .execute_output(ServiceOutput::ResultResponse { peer: holder, request, body }, &self.writer),
        }
        Ok(())
    }

    fn publish_result_group(&mut self) {
        let (known_epochs, claims) = (self.upstream.client.get_epochs(), self.result_claims.clone());
        let group = ResultGroup {
            signing_id: known_epochs.get_newest().signing_id,
            known_epochs,
            claims,
            peers: self.result_peers,
            has_quorum_claims: true,
        };
        self.service.execute_output(ServiceOutput::ResultGroup(group.into()), &self.writer);
    }

    fn execute_outputs(&mut self) {
        while let Some(output) = self.follower.poll_output() {
            match output {
                Output::Append(record) => self.writer.append(record),
                Output::Service(output) => self.service.execute_output(output, &self.writer),
                Output::SetEpochs(epochs) => {
                    self.service.set_epochs(&epochs);
                    self.publish_result_group();
                    self.publish_status();
                }
                Output::Deliver(block) => {
                    self.delivered_at = Timestamp::now();
                    self.status.is_upstream_error_current = false;
                    self.unsynced_block = self.service.has_service().then_some(block.block.summary);
                    self.api.push_event(NodeEvent::Delivered(block));
                }
                _ => {}
            }
        }
        if let Some(block) = self.unsynced_block.take_if(|_| self.syncing_block.is_none()) {
            self.writer.sync(block.height, None);
            self.syncing_block = Some(block);
        }
        self.service.resume_applier();
    }

    fn find_awaited_result_height(&self, held: &HeldResults) -> Option<u64> {
        let (reader, head) = (&self.upstream.reader, &self.follower.get_ledger_state().head);
        let indexes =
            self.stated_indexes.compute_difference(&held.index_ranges.compute_union(&held.unlisted_ranges));
        let index = indexes.get_first_height().filter(|_| self.upstream.is_archive)?;
        // The reconciler pins a block that is not held.
        let block = reader.read_block(reader.find_height(index).ok()?).ok()?;
        (block.header.timestamp_ms + RESULT_COPY_DELAY_MS < head.timestamp_ms).then_some(block.header.height)
    }

    fn publish_status(&mut self) {
        let (clock, reader) = (self.upstream.clock, &self.upstream.reader);
        let (now, final_height) = (clock.get_now(), reader.get_final_height());
        let mut service = self.service.refresh_status(now, &mut self.follower);
        // Only a reset ends a divergence, and the service then needs other blocks.
        let is_diverged = service.service_state == Some(ServiceState::Diverged)
            && !is_bug_planted("diverged_replay_stops_pruning");
        let height = service
            .service_applied_height
            .filter(|_| !is_diverged)
            .map_or(u64::MAX, |height| height.saturating_add(1));
        self.is_service_replaying &= height < service.expired_height;
        let first_height = if self.is_service_replaying { height } else { service.expired_height.max(1) };
        let retained_heights = HeightRanges::from(first_height..=final_height);
        self.status.missing_ranges = retained_heights.compute_difference(&reader.get_held_ranges());
        service.missing_retained_block_count = self.status.missing_ranges.count_heights();
        if let Some(held) = &service.held_results {
            self.status.missing_result_ranges.clone_from(&held.missing_ranges);
        }
        let expired_height = first_height.min(service.expired_height);
        self.upstream
            .stored_history
            .send_replace(StoredHistory { expired_height, ..self.service.describe_history() });
        let result_height =
            service.held_results.as_ref().and_then(|held| self.find_awaited_result_height(held));
        self.upstream.awaited_result_height.send_replace(result_height);
        replace_if_changed(&self.upstream.needed_snapshot_height, self.follower.get_needed_snapshot_height());
        // A record that the service needs and only one holder has supplied is confirmed by a replay from height 1.
        let height =
            if reader.get_unconfirmed_ranges().find_next_height(height).is_some() { 1 } else { height };
        let height = height.min(self.service.get_first_replayed_height());
        let height = height.min(self.follower.get_pinned_height().unwrap_or(u64::MAX));
        self.service.execute_output(ServiceOutput::AllowPruning { height }, &self.writer);
        if self.is_space_low {
            // Its checkpoint is appended only after the status below has told the API that entries are restored.
            self.follower.release_expired_blocks(now.instant, service.expired_height.min(height));
        }

        let (status, epochs) = (self.follower.get_status(now), self.follower.get_delivered_epochs().clone());
        self.restored_height.take_if(|_| status.is_ready);
        let snapshot_height = self.upstream.download_height.borrow().or(self.restored_height);
        self.upstream.pins.send_if_modified(|pins| {
            std::mem::replace(&mut pins.snapshot_height, snapshot_height) != snapshot_height
        });
        let mut node_status = NodeStatus {
            read_lease_expiry: clock.origin + (status.read_lease_expiry - Default::default()),
            delivered_at: self.delivered_at,
            is_space_low: self.is_space_low,
            damaged_block_count: self.service.count_damaged_blocks(),
            service,
            ..NodeStatus::new(status, epochs, self.follower.get_governance().clone())
        };
        let stall = self.storage_monitor.find_stall(now.instant, node_status.status.height, final_height);
        let (cause, warnings) =
            (self.status.find_cause(&node_status, stall), self.status.list_warnings(&node_status));
        let mut health =
            self.health.create_successor(now, cause, warnings, "the follower serves the current log");
        health.follower = Some(self.status.clone());
        match (&health.problem, health.get_cause() != self.health.get_cause()) {
            (Some(problem), true) => tracing::warn!("not ready: {}", problem.message),
            (None, true) => tracing::info!(height = node_status.status.height, "ready"),
            _ => {}
        }
        (node_status.health, self.health) = (health.clone(), health);
        self.api.set_node_status(node_status);
        self.status_deadline = Instant::now() + NODE_STATUS_INTERVAL;
    }
}
