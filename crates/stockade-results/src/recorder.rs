//! Decides what the results of an applied block do to the store.
//!
//! Invariant: the results of a block are stored at most once. A later execution of that block is only compared with
//! them, and rewrites their bytes only if it has the same root and they are damaged.

use std::{fs::File, io, sync::Arc};

use stockade_types::{BlockResults, DeliverySummary, ResultChain, ResultHeads, is_bug_planted};

use crate::{ResultBuffer, ResultStore, entry::Entry};

/// A power loss takes only results of this many newest applied blocks.
pub const MAX_UNSYNCED_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recording {
    /// The results are stored, or equal to the stored ones, or belong to a gap or a withdrawn block.
    Accepted,
    /// The service gave no results, or not one per message, and has given none before.
    NoResults,
    /// The stored results of the block have another root.
    Mismatch,
}

pub struct ResultRecorder {
    store: Arc<ResultStore>,
    /// After the last block that was recorded.
    chain: ResultChain,
    /// Of the oldest entry that was appended since the last sync that the recorder knows of.
    unsynced_height: Option<u64>,
}

impl ResultRecorder {
    pub fn new(store: Arc<ResultStore>) -> Self {
        Self { store, chain: ResultChain::default(), unsynced_height: None }
    }

    /// Returns the height of the last recorded block.
    pub fn get_height(&self) -> u64 {
        self.chain.height
    }

    /// Returns the heads after that block.
    pub fn get_heads(&self) -> ResultHeads {
        self.chain.heads
    }

    /// Call it when the service's state no longer follows from the recorded blocks.
    pub fn reset_chain(&mut self) {
        self.chain = ResultChain::default();
    }

    /// Records any block of the log, in any order. `read_summary` returns the log's summary at a height, if it
    /// is readable. A failed call can be repeated.
    pub fn record_block(
        &mut self,
        (block, epoch): (&DeliverySummary, u64),
        results: &ResultBuffer,
        read_summary: impl Fn(u64) -> Option<DeliverySummary>,
    ) -> io::Result<Recording> {
        let previous = match self.chain.height + 1 == block.height {
            true => self.chain,
            false => self.load_chain(block.height - 1, &read_summary)?,
        };
        let root = results.compute_root();
        let chain = previous.append_block(block, root);
        let store = self.store.clone();
        let (_entries, is_withdrawn) = (store.entry_lock.lock(), store.is_withdrawn(block.height));
        let stored = if block.message_count > 0 && !is_withdrawn { store.find_entry(block)? } else { None };
        match &stored {
            // A service without results contradicts none that came from a peer or a backup.
            Some(stored) if root.is_none() && stored.segment.is_inserted() => {}
            Some(stored) if root != Some(stored.entry.root) && !is_bug_planted("replay_is_not_compared") => {
                self.reset_chain();
                return Ok(Recording::Mismatch);
            }
            Some(stored) if !stored.has_intact_body() => {
                results.write_body(stored.entry.root, &stored.segment.file, stored.entry.body_offset)?;
                stored.segment.sync_data()?;
                tracing::info!(height = block.height, "repaired the stored results of a block");
            }
            None if root.is_some() => self.delete_abandoned_results(block.height, epoch, read_summary)?,
            _ => {}
        }
        let is_new = stored.is_none() && block.height > store.get_last_height() && !is_withdrawn;
        if let Some(root) = root.filter(|_| is_new) {
            let block_results = BlockResults::new(block, root);
            let entry =
                Entry::new(chain, epoch, block_results, block.message_count, results.get_content_bytes());
            store.appended.append_entry(entry, |file, offset| results.write_body(root, file, offset))?;
            self.unsynced_height.get_or_insert(block.height);
        }
        self.limit_unsynced_blocks(block.height)?;
        self.chain = chain;
        Ok(if root.is_none() && block.message_count > 0 { Recording::NoResults } else { Recording::Accepted })
    }

    /// Durably stores the results of a block that [`Self::record_block`] has accepted as part of a gap.
    pub fn insert_block(&self, block: &DeliverySummary, results: &ResultBuffer) -> io::Result<()> {
        let Some(root) = results.compute_root() else { return Ok(()) };
        if self.store.is_withdrawn(block.height) || self.store.find_entry(block)?.is_some() {
            return Ok(());
        }
        let chain =
            ResultChain { height: block.height, end_index: block.get_end_index(), ..ResultChain::default() };
        let entry = Entry::new(
            chain,
            0,
            BlockResults::new(block, root),
            block.message_count,
            results.get_content_bytes(),
        );
        let write_body = |file: &File, offset| results.write_body(root, file, offset);
        self.store.insert_blocks(vec![(entry, write_body)]).map(drop)
    }

    /// Returns the state after the newest stored block up to `height`, or the default if that is not of this log.
    fn load_chain(
        &self,
        height: u64,
        read_summary: impl Fn(u64) -> Option<DeliverySummary>,
    ) -> io::Result<ResultChain> {
        // The heads of a later entry can include withdrawn results.
        let withdrawn_height = self.store.list_withdrawn_heights().get_first_height();
        let entry = self.store.appended.find_last_entry(height)?.filter(|entry| {
            withdrawn_height.is_none_or(|withdrawn_height| entry.get_height() < withdrawn_height)
                && read_summary(entry.get_height()).map(|block| block.compute_digest())
                    == Some(entry.summary_digest)
        });
        Ok(entry.map(|entry| entry.chain).unwrap_or_default())
    }

    /// Deletes the newest entries from `height` on while they are certainly of another history, so that they do not
    /// keep the block at `height`, of `epoch`, from being stored. Abandoned entries below a valid one are harmless.
    fn delete_abandoned_results(
        &self,
        height: u64,
        epoch: u64,
        read_summary: impl Fn(u64) -> Option<DeliverySummary>,
    ) -> io::Result<()> {
        while self.store.get_last_height() >= height
            && let Some(last) = self.store.appended.find_last_entry(u64::MAX)?
        {
            let is_contradicted = |block: DeliverySummary| block.compute_digest() != last.summary_digest;
            // A recovery starts an epoch, whose number the abandoned history may have used too.
            let first_height = if last.epoch < epoch {
                height
            } else if read_summary(last.get_height()).is_some_and(is_contradicted) {
                last.get_height()
            } else {
                break;
            };
            tracing::warn!(first_height, "deleting the results of blocks that a recovery has abandoned");
            self.store.appended.truncate_results(first_height)?;
        }
        Ok(())
    }

    /// Syncs if the block after `height` would exceed [`MAX_UNSYNCED_BLOCKS`].
    fn limit_unsynced_blocks(&mut self, height: u64) -> io::Result<()> {
        let durable_height = self.store.get_durable_height();
        self.unsynced_height =
            (self.unsynced_height.filter(|_| durable_height < self.store.get_last_height()))
                .map(|unsynced_height| unsynced_height.max(durable_height + 1));
        if self
            .unsynced_height
            .is_some_and(|unsynced_height| height + 1 >= unsynced_height + MAX_UNSYNCED_BLOCKS)
        {
            self.store.sync_results()?;
            self.unsynced_height = None;
        }
        Ok(())
    }
}
