//! Answers the replica's questions about its own stored blocks. The event loop must not read the disk itself.
//!
//! Invariant: a query is answered only after the items that were stored before it are readable.
//! Memory: one query and one report, since the replica waits for each answer.

use std::{io, sync::mpsc};

use stockade_replica::{DiskQuery, StorageInput};
use stockade_storage::{Reader, Writer};

use crate::notifier::Notifier;

pub(crate) struct DiskInspector {
    queries: mpsc::Sender<DiskQuery>,
}

impl DiskInspector {
    /// Starts the thread, which ends when the inspector is dropped.
    pub fn start(reader: Reader, notifier: Notifier) -> io::Result<Self> {
        let (queries, receiver) = mpsc::channel::<DiskQuery>();
        std::thread::Builder::new().name("disk-inspector".into()).spawn(move || {
            for query in receiver {
                notifier.send_storage_input(StorageInput::Report(query.read_report(&reader)));
            }
        })?;
        Ok(Self { queries })
    }

    pub fn queue_query(&self, query: DiskQuery, writer: &Writer) {
        let queries = self.queries.clone();
        writer.notify_when_stored(move || _ = queries.send(query));
    }
}
