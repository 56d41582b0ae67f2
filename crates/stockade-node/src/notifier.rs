//! How other threads pass their results to the event loop, and wake it.

use std::{
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::{ServiceInput, StorageInput};
use stockade_storage::StorageEvent;
use stockade_transport::Waker;
use stockade_types::ReplicaId;

use crate::{NodeError, latency::StageLatencies, service::ServiceNotification};

/// Input from other threads. Each source has a bounded number outstanding.
pub(crate) enum Notification {
    Storage(StorageEvent),
    History(HistoryResponse),
    Service(ServiceNotification),
    GroupFile(stockade_types::EpochChain),
    Drain(bool),
    Stop(Result<(), NodeError>),
}

#[derive(Clone)]
pub(crate) struct Notifier {
    pub sender: mpsc::Sender<Notification>,
    /// Set once the transport exists; the loop reads earlier notifications in its first iteration.
    pub waker: Arc<OnceLock<Waker>>,
    pub latencies: StageLatencies,
}

impl Notifier {
    pub fn send_notification(&self, notification: Notification) {
        if self.sender.send(notification).is_ok()
            && let Some(waker) = self.waker.get()
        {
            waker.wake();
        }
    }
}

pub(crate) struct HistoryResponse {
    pub thread_index: usize,
    pub peer: ReplicaId,
    pub link_number: u64,
    pub frame: Bytes,
    pub cost: Duration,
}

impl Notifier {
    pub(crate) fn send_storage_input(&self, input: StorageInput) {
        self.send_notification(Notification::Service(ServiceNotification::Storage(input)));
    }

    pub(super) fn send_service_input(&self, input: ServiceInput) {
        self.send_notification(Notification::Service(ServiceNotification::Input(input)));
    }
}
