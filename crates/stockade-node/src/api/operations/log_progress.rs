//! How far the log has advanced, and whether it holds everything that the group had saved when a request arrived.
//!
//! Invariant: only the replica's read barrier shows that the log is complete, and only its read lease that no recovery had
//! abandoned the log when the request arrived. Timers can only refuse.
//! Memory: nothing besides the waiting request, which is charged to its client.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use stockade_proto::ErrorCode;
use stockade_replica::Role;
use stockade_storage::Reader;
use stockade_types::{DeliverySummary, FinalBlock, READ_LEASE_DURATION, is_bug_planted};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{NodeHandle, NodeStatus, api::limits::ApiError, mutex::lock, node_status::get_boot_time};

/// How often a waiting request checks whether its barrier can still pass.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How long a request waits for a block that is due: one that other members have, or one that lacks a certificate.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read without a lease fails once the lease has not advanced for this long, which spans several statuses and status updates.
const LEASE_RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// What a read needs besides the replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// The read lease, and for a negative answer a read barrier.
    Confirmed,
    /// Nothing.
    Stale,
}

impl ReadMode {
    pub fn from_allow_stale(allow_stale: bool) -> Self {
        if allow_stale { Self::Stale } else { Self::Confirmed }
    }
}

#[derive(Clone, Copy, Default)]
struct PassedBarrier {
    token: u64,
    height: u64,
}

/// The newest certified block.
#[derive(Clone, Copy)]
pub struct Head {
    pub height: u64,
    pub message_count: u64,
}

/// All that reads know about the source of the stored blocks.
pub struct LogProgress {
    node: NodeHandle,
    submit_timeout_ms: u64,
    head: watch::Sender<Head>,
    /// Follows `head` while it has receivers. The thread that sends receipts then wakes one task, and not every subscriber.
    relayed_head: watch::Sender<Head>,
    relay_demand: Notify,
    /// Of the newest block that was delivered since the start.
    delivered: Mutex<Option<DeliverySummary>>,
    passed_barrier: watch::Sender<PassedBarrier>,
}

impl LogProgress {
    pub fn new(node: NodeHandle, reader: &Reader, submit_timeout_ms: u64) -> Self {
        let height = reader.get_certified_height();
        let message_count = reader.read_block(height).map_or(0, |block| block.summary.get_end_index());
        Self {
            node,
            submit_timeout_ms,
            head: watch::Sender::new(Head { height, message_count }),
            relayed_head: watch::Sender::new(Head { height, message_count }),
            relay_demand: Notify::new(),
            delivered: Mutex::default(),
            passed_barrier: watch::Sender::default(),
        }
    }

    pub fn record_delivery(&self, block: &FinalBlock) {
        *lock(&self.delivered) = Some(block.summary);
        if block.certificate.is_some() {
            self.head.send_replace(Head {
                height: block.summary.height,
                message_count: block.summary.get_end_index(),
            });
        }
    }

    pub fn record_barrier(&self, token: u64, height: u64) {
        self.passed_barrier.send_replace(PassedBarrier { token, height });
    }

    pub fn get_node_status(&self) -> Arc<NodeStatus> {
        self.node.get_node_status()
    }

    pub fn get_delivered_summary(&self) -> Option<DeliverySummary> {
        *lock(&self.delivered)
    }

    pub fn get_delivered_height(&self) -> u64 {
        self.get_delivered_summary().map_or(0, |summary| summary.height).max(self.head.borrow().height)
    }

    pub fn subscribe_to_head(&self) -> watch::Receiver<Head> {
        self.head.subscribe()
    }

    /// Like [`Self::subscribe_to_head`], but its value can be older. It needs [`Self::relay_heads`].
    pub fn subscribe_to_relayed_head(&self) -> watch::Receiver<Head> {
        let receiver = self.relayed_head.subscribe();
        self.relay_demand.notify_one();
        receiver
    }

    pub async fn relay_heads(self: Arc<Self>) {
        let mut heads = self.head.subscribe();
        loop {
            self.relay_demand.notified().await;
            heads.changed().await.expect("`self` owns the sender");
            self.relayed_head.send_replace(*heads.borrow_and_update());
            if self.relayed_head.receiver_count() > 0 {
                self.relay_demand.notify_one();
            }
        }
    }

    /// Fails unless the replica can save a message now.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        let node_status = self.node.get_node_status();
        let health = node_status.get_health();
        health
            .problem
            .as_ref()
            .map_or(Ok(()), |problem| Err(ApiError::from_problem(ErrorCode::Unavailable, problem)))
    }

    /// Returns an estimate of the group's height, if the replica is caught up.
    pub fn get_complete_height(&self) -> Result<u64, ApiError> {
        let node_status = self.node.get_node_status();
        node_status.get_complete_height().ok_or_else(|| ApiError::from_unready_status(&node_status))
    }

    /// Returns once `height` is delivered and certified, or after [`CERTIFICATE_TIMEOUT`].
    pub async fn wait_for_head(&self, height: u64) {
        let mut head = self.head.subscribe();
        let _ = tokio::time::timeout(CERTIFICATE_TIMEOUT, head.wait_for(|head| head.height >= height)).await;
    }

    /// Like [`Self::wait_for_head`], for the block of the message at `index`.
    pub async fn wait_for_index(&self, index: u64) {
        let mut head = self.head.subscribe();
        let _ =
            tokio::time::timeout(CERTIFICATE_TIMEOUT, head.wait_for(|head| head.message_count > index)).await;
    }

    /// Succeeds once the lease covers the time of this call. After a round trip that is longer than the lease, that time
    /// is already past, which only delays the read.
    pub async fn wait_for_lease(&self, mode: ReadMode) -> Result<(), ApiError> {
        let (arrived_at, mut expiry) = (get_boot_time(), self.get_node_status().read_lease_expiry);
        let (started_at, mut renewed_at) = (Instant::now(), Instant::now());
        while mode == ReadMode::Confirmed && expiry <= arrived_at && !is_bug_planted("read_without_lease") {
            if renewed_at.elapsed() >= LEASE_RENEWAL_TIMEOUT
                || started_at.elapsed() >= Duration::from_millis(self.submit_timeout_ms)
            {
                let message = format!(
                    "the replica has no read lease: no quorum has confirmed it within {READ_LEASE_DURATION:?}; a read with \
                     allow_stale=true (--allow-stale) returns its own log, which a recovery may have abandoned"
                );
                let details = self.check_ready().err().map(|error| error.details).unwrap_or_default();
                return Err(ApiError { details, ..ApiError::new(ErrorCode::Unavailable, message) });
            }
            tokio::time::sleep(LEASE_CHECK_INTERVAL).await;
            let new_expiry = self.get_node_status().read_lease_expiry;
            if new_expiry > expiry {
                (expiry, renewed_at) = (new_expiry, Instant::now());
            }
        }
        Ok(())
    }

    /// Returns the height at which the log ends for a read in `mode`.
    pub async fn wait_for_log_end(&self, mode: ReadMode) -> Result<u64, ApiError> {
        match mode {
            ReadMode::Confirmed => self.wait_for_complete_log().await,
            ReadMode::Stale => Ok(self.get_delivered_height()),
        }
    }

    /// Returns a certified height that covers every receipt that any replica had issued before this call.
    pub async fn wait_for_complete_log(&self) -> Result<u64, ApiError> {
        self.wait_for_barrier(|node_status| node_status.get_complete_height().is_some()).await
    }

    /// Like [`Self::wait_for_complete_log`], and also waits until the service has applied that height.
    pub async fn wait_for_current_state(&self) -> Result<u64, ApiError> {
        let height = self.wait_for_complete_log().await?;
        let gateway = self.node.get_node_status().service.gateway.clone();
        if let Some(gateway) = gateway {
            gateway.wait_for_height(height).await?;
        }
        Ok(height)
    }

    /// Succeeds once the node status has epoch `number`, or every epoch that had started before this call. Unlike other
    /// negative answers, this needs no old history, and works during a drain.
    pub async fn wait_for_epoch_if_started(&self, number: u64) -> Result<(), ApiError> {
        let has_epoch = || self.node.get_node_status().epochs.get_newest().epoch.number >= number;
        let is_eligible = |node_status: &NodeStatus| {
            matches!(node_status.status.role, Role::Voter | Role::Follower) && node_status.is_delivering()
        };
        if !has_epoch()
            && let Err(error) = self.wait_for_barrier(is_eligible).await
            && !has_epoch()
        {
            return Err(error);
        }
        Ok(())
    }

    async fn wait_for_barrier(&self, is_eligible: fn(&NodeStatus) -> bool) -> Result<u64, ApiError> {
        let wait_for_refusal = async {
            let (started_at, timeout_ms) = (Instant::now(), self.submit_timeout_ms);
            while started_at.elapsed() < Duration::from_millis(timeout_ms) {
                if let Some(node_status) =
                    Some(self.node.get_node_status()).filter(|node_status| !is_eligible(node_status))
                {
                    return ApiError::from_unready_status(&node_status);
                }
                tokio::time::sleep(STATUS_CHECK_INTERVAL).await;
            }
            let message = format!(
                "the group has not confirmed the replica's log within submit_timeout_ms = {timeout_ms}"
            );
            ApiError::new(ErrorCode::Unavailable, message)
        };
        let wait_for_block = async {
            let (token, mut barriers) = (self.node.request_barrier(), self.passed_barrier.subscribe());
            let height = barriers
                .wait_for(|passed| passed.token >= token)
                .await
                .expect("`self` owns the sender")
                .height;
            self.head
                .subscribe()
                .wait_for(|head| head.height >= height)
                .await
                .expect("`self` owns the sender");
            height
        };
        tokio::select! {
            biased;
            error = wait_for_refusal => Err(error),
            height = wait_for_block => Ok(height),
        }
    }
}
