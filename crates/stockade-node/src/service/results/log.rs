//! The log as the prover of results reads it.
//!
//! Invariant: a final block never changes within a process, so a cached summary is the stored one.
//! Memory: [`MAX_CACHED_SUMMARIES`] summaries.

use std::{collections::BTreeMap, sync::Mutex};

use stockade_results::ResultLog;
use stockade_storage::Reader;
use stockade_types::{DeliverySummary, Digest};

use crate::service::lock;

/// Every peer asks for a signature of the newest blocks, which would otherwise read their records once per peer.
const MAX_CACHED_SUMMARIES: usize = 1_024;

pub(super) struct StoredLog {
    reader: Reader,
    summaries: Mutex<BTreeMap<u64, DeliverySummary>>,
}

impl StoredLog {
    pub fn new(reader: Reader) -> Self {
        Self { reader, summaries: Mutex::default() }
    }
}

impl ResultLog for StoredLog {
    fn read_summary(&self, height: u64) -> Option<DeliverySummary> {
        if let Some(&summary) = lock(&self.summaries).get(&height) {
            return Some(summary);
        }
        let summary = self.reader.read_block(height).ok()?.summary;
        let mut summaries = lock(&self.summaries);
        summaries.insert(height, summary);
        if summaries.len() > MAX_CACHED_SUMMARIES {
            summaries.pop_first();
        }
        Some(summary)
    }

    fn read_message_ids(&self, height: u64) -> Option<Vec<Digest>> {
        Some(self.reader.read_block(height).ok()?.messages.iter().map(|message| message.id).collect())
    }
}
