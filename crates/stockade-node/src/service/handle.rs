//! The service's calls into its replica: artifacts, and stopping.
//!
//! Invariant: both directions keep only the newest state of each slot, so neither side can make the other queue.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use stockade_replica::{ArtifactKinds, ServiceInput};
use tokio::sync::watch;

use super::{ArtifactError, ArtifactKind, ServiceNotification, SlotId, lock};
use crate::notifier::{Notification, Notifier};

#[derive(Default)]
struct Requests {
    kinds: ArtifactKinds,
    are_kinds_changed: bool,
    /// `None` until the replica starts.
    max_bytes_per_member: Option<u64>,
    /// By kind and slot.
    publications: BTreeMap<(u16, u16), Option<Bytes>>,
    /// The artifacts that a replica has taken, for one that starts again.
    published: BTreeMap<(u16, u16), Option<Bytes>>,
    is_stop_requested: bool,
    notifier: Option<Notifier>,
    is_notified: bool,
}

impl Requests {
    fn notify_event_loop(&mut self) {
        let Some(notifier) = &self.notifier else { return };
        if self.is_stop_requested {
            notifier.send_notification(Notification::Stop(Ok(())));
        } else if !std::mem::replace(&mut self.is_notified, true) {
            notifier.send_notification(Notification::Service(ServiceNotification::Requests));
        }
    }
}

#[derive(Default)]
struct ArtifactTable {
    /// The newest change of each slot, by kind and version.
    changes: BTreeMap<(u16, u64), ArtifactEvent>,
    versions: BTreeMap<SlotId, u64>,
    version: u64,
    is_closed: bool,
}

/// The new state of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArtifactEvent {
    pub slot: SlotId,
    /// `None` if the artifact was retracted or replaced by a rejected one, or its origin has left the group.
    pub body: Option<Bytes>,
}

/// Create it before the application, which may keep a clone, and pass it to one call of [`crate::run_service`].
/// No method blocks, and all work before the replica has started.
#[derive(Clone, Default)]
pub struct ServiceHandle {
    requests: Arc<Mutex<Requests>>,
    table: watch::Sender<ArtifactTable>,
}

impl ServiceHandle {
    /// Replaces the artifact kinds. If they differ from the registered ones, every artifact is dropped. Kinds for
    /// which `max_memory_bytes` has no space are refused, or make the start fail.
    pub fn register_artifact_kinds(&self, kinds: Vec<ArtifactKind>) -> Result<(), ArtifactError> {
        let (kinds, mut requests) = (ArtifactKinds::new(kinds)?, lock(&self.requests));
        requests.max_bytes_per_member.map_or(Ok(()), |max_bytes| kinds.check_memory(max_bytes))?;
        if requests.kinds != kinds {
            (requests.kinds, requests.are_kinds_changed) = (kinds, true);
            requests.publications.clear();
            requests.published.clear();
            requests.notify_event_loop();
        }
        Ok(())
    }

    /// Overwrites one of this replica's slots. Members that have not fetched the previous artifact never get it.
    pub fn publish_artifact(&self, kind: u16, slot: u16, body: Bytes) -> Result<(), ArtifactError> {
        self.write_slot(kind, slot, Some(body))
    }

    pub fn retract_artifact(&self, kind: u16, slot: u16) -> Result<(), ArtifactError> {
        self.write_slot(kind, slot, None)
    }

    fn write_slot(&self, kind: u16, slot: u16, body: Option<Bytes>) -> Result<(), ArtifactError> {
        let mut requests = lock(&self.requests);
        requests.kinds.check_artifact(kind, slot, body.as_ref().map_or(0, Bytes::len))?;
        requests.publications.insert((kind, slot), body);
        requests.notify_event_loop();
        Ok(())
    }

    /// Yields the accepted artifacts of `kind` from all members, this one included, and then each change.
    pub fn subscribe_artifacts(&self, kind: u16) -> Result<ArtifactSubscription, ArtifactError> {
        lock(&self.requests).kinds.check_artifact(kind, 0, 0)?;
        Ok(ArtifactSubscription { table: self.table.subscribe(), kind, version: 0 })
    }

    /// Makes [`crate::run_service`] return.
    pub fn stop_node(&self) {
        let mut requests = lock(&self.requests);
        requests.is_stop_requested = true;
        requests.notify_event_loop();
    }

    pub(super) fn limit_artifact_bytes(&self, max_bytes_per_member: u64) -> Result<(), ArtifactError> {
        let mut requests = lock(&self.requests);
        requests.max_bytes_per_member = Some(max_bytes_per_member);
        requests.kinds.check_memory(max_bytes_per_member)
    }

    pub(super) fn connect_event_loop(&self, notifier: Notifier) {
        let mut requests = lock(&self.requests);
        // A replica that starts again has forgotten what the previous one took.
        if requests.notifier.replace(notifier).is_some() {
            let newer_publications = std::mem::take(&mut requests.publications);
            requests.publications = std::mem::take(&mut requests.published);
            requests.publications.extend(newer_publications);
            (requests.are_kinds_changed, requests.is_notified) = (true, false);
        }
        requests.notify_event_loop();
    }

    pub(super) fn take_inputs(&self) -> Vec<ServiceInput> {
        let mut requests = lock(&self.requests);
        requests.is_notified = false;
        let kinds = std::mem::take(&mut requests.are_kinds_changed).then(|| requests.kinds.clone());
        let publications = std::mem::take(&mut requests.publications);
        requests.published.extend(publications.clone());
        (kinds.map(ServiceInput::RegisterKinds).into_iter())
            .chain(publications.into_iter().map(|((kind, slot), body)| ServiceInput::Publish {
                kind,
                slot,
                body,
            }))
            .collect()
    }

    pub(super) fn record_change(&self, event: ArtifactEvent) {
        self.table.send_modify(|table| {
            table.version += 1;
            if let Some(version) = table.versions.insert(event.slot, table.version) {
                table.changes.remove(&(event.slot.kind, version));
            }
            table.changes.insert((event.slot.kind, table.version), event);
        });
    }

    pub(crate) fn close_subscriptions(&self) {
        self.table.send_modify(|table| table.is_closed = true);
    }
}

/// A reader that is slower than the publishers gets only the newest state of each slot.
pub struct ArtifactSubscription {
    table: watch::Receiver<ArtifactTable>,
    kind: u16,
    version: u64,
}

impl ArtifactSubscription {
    /// Returns the next change, if there is one now.
    pub fn poll_event(&mut self) -> Option<ArtifactEvent> {
        let table = self.table.borrow_and_update();
        let unread = (self.kind, self.version + 1)..=(self.kind, u64::MAX);
        let (&(_, version), event) = table.changes.range(unread).next()?;
        self.version = version;
        Some(event.clone())
    }

    /// Waits for the next change, on any executor. Returns `None` once the replica has stopped. Cancel-safe.
    pub async fn receive_event(&mut self) -> Option<ArtifactEvent> {
        loop {
            if let Some(event) = self.poll_event() {
                return Some(event);
            }
            if self.table.borrow().is_closed {
                return None;
            }
            self.table.changed().await.ok()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::ArtifactPriority;

    #[test]
    fn gives_the_kinds_and_the_newest_artifacts_to_a_replica_that_starts_again() {
        let handle = ServiceHandle::default();
        let start_replica = || {
            let (sender, notifications) = std::sync::mpsc::channel();
            handle.connect_event_loop(Notifier {
                sender,
                waker: Arc::default(),
                latencies: Default::default(),
            });
            assert!(notifications.try_recv().is_ok(), "the replica is not notified");
            let to_publication = |input| match input {
                ServiceInput::Publish { slot, body, .. } => Some((slot, body.unwrap())),
                _ => None,
            };
            handle.take_inputs().into_iter().map(to_publication).collect::<Vec<_>>()
        };
        let kind = ArtifactKind {
            id: 1,
            max_bytes: 10,
            slot_count: 2,
            priority: ArtifactPriority::Low,
            bytes_per_s: 1024,
        };
        handle.register_artifact_kinds(vec![kind]).unwrap();
        (0..2).for_each(|slot| handle.publish_artifact(1, slot, "old".into()).unwrap());
        assert_eq!(start_replica(), [None, Some((0, "old".into())), Some((1, "old".into()))]);
        handle.publish_artifact(1, 1, "new".into()).unwrap();
        assert_eq!(start_replica(), [None, Some((0, "old".into())), Some((1, "new".into()))]);
    }
}
