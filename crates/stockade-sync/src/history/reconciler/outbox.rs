//! The disk queries and other events that the reconciler has yet to return.

use stockade_types::HistoryItem;

use super::{
    disk::{DiskQuery, DiskReport, Inspection, LocalBlocks},
    wire::Purpose,
};
use crate::{
    CatchUpEvent,
    tuning::reconciler::{MAX_UNSTORED_BYTES, MIN_BLOCK_CHARGE_BYTES},
};

#[derive(Debug, Default)]
pub(super) struct Outbox {
    items: Vec<HistoryItem>,
    inspections: Vec<Inspection>,
    /// The charges of the items that no report has acknowledged.
    unstored_bytes: u64,
    /// The part of `unstored_bytes` that precedes the outstanding query.
    queried_bytes: Option<u64>,
    /// See [`super::Reconciler::get_verified_bytes`].
    pub verified_bytes: u64,
}

impl Outbox {
    pub fn has_capacity(&self) -> bool {
        self.unstored_bytes < MAX_UNSTORED_BYTES
    }

    /// `new_bytes` is the size of the records and batches among `items` that the disk lacks.
    pub fn push_items(&mut self, purpose: Purpose, items: Vec<HistoryItem>, new_bytes: u64) {
        let charge_bytes = if items.is_empty() { 0 } else { new_bytes.max(MIN_BLOCK_CHARGE_BYTES) };
        self.unstored_bytes += charge_bytes;
        if new_bytes > 0 && purpose != Purpose::Confirmation {
            self.verified_bytes += charge_bytes;
        }
        self.items.extend(items);
    }

    pub fn push_inspection(&mut self, inspection: Inspection) {
        self.inspections.push(inspection);
    }

    pub fn poll_event(&mut self) -> Option<CatchUpEvent> {
        if !self.items.is_empty() {
            return Some(CatchUpEvent::StoreItems(std::mem::take(&mut self.items)));
        }
        (self.queried_bytes.is_none() && (self.unstored_bytes > 0 || !self.inspections.is_empty())).then(
            || {
                self.queried_bytes = Some(self.unstored_bytes);
                CatchUpEvent::QueryDisk(DiskQuery(std::mem::take(&mut self.inspections)))
            },
        )
    }

    pub fn handle_report(&mut self, report: DiskReport) -> Vec<LocalBlocks> {
        self.unstored_bytes -= self.queried_bytes.take().unwrap_or(0);
        report.0
    }
}
