//! A block that is being merged from fetched items.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{Digest, FinalBlock, is_bug_planted};

use crate::stored_block::StoredBlock;

#[derive(Clone, Copy)]
pub(crate) enum TargetLog {
    Main,
    Earlier,
}

/// A block whose record is not yet written.
pub struct PendingBlock {
    pub(crate) stored: StoredBlock,
    /// The index of each batch that has no intact copy. Such a batch keeps its location, since its read may only have failed.
    pub(crate) missing_batches: BTreeMap<Digest, usize>,
    pub(crate) log: TargetLog,
    /// Whether `stored` differs from the readable record.
    pub(crate) is_changed: bool,
}

/// Returns the record that replaces `local` once `fetched` has arrived.
pub fn merge_records(local: &Arc<FinalBlock>, fetched: &Arc<FinalBlock>) -> Arc<FinalBlock> {
    let certificate = local.certificate.as_ref().or(fetched.certificate.as_ref());
    let record = if fetched.is_unconfirmed()
        && !local.is_unconfirmed()
        && !is_bug_planted("unconfirmed_record_replaces_confirmed")
    {
        local
    } else {
        fetched
    };
    if record.certificate.is_some() || certificate.is_none() {
        return record.clone();
    }
    Arc::new(FinalBlock { certificate: certificate.cloned(), ..FinalBlock::clone(record) })
}
