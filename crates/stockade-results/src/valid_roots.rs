//! Reads and adds the kept roots of the current history.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use parking_lot::Mutex;
use stockade_types::{
    BlockResults, Digest, EpochChain, HeightRanges, ResultStatement, get_window_start, is_bug_planted,
};

use crate::{
    ResultStore,
    certificates::{get_window, iter_windows},
    roots::{KeptRoots, KeptStatement, PAGE_BLOCKS, RootStore, count_withdrawn_heights},
};

/// The kept roots and statements that belong to the history of `signing_id`.
pub(crate) struct ValidRoots<'a> {
    store: &'a RootStore,
    insertion_lock: &'a Mutex<()>,
    pub signing_id: Digest,
    /// By signing id, the last height that no later recovery can have replaced.
    last_heights: BTreeMap<Digest, u64>,
    withdrawn_heights: HeightRanges,
}

impl<'a> ValidRoots<'a> {
    pub fn new(store: &'a ResultStore, epochs: &EpochChain) -> Self {
        Self::from_parts(&store.roots, &store.insertion_lock, store.list_withdrawn_heights(), epochs)
    }

    pub fn from_parts(
        store: &'a RootStore,
        insertion_lock: &'a Mutex<()>,
        withdrawn_heights: HeightRanges,
        epochs: &EpochChain,
    ) -> Self {
        let (signing_id, last_heights) = (epochs.get_newest().signing_id, epochs.list_last_kept_heights());
        Self { store, insertion_lock, signing_id, last_heights, withdrawn_heights }
    }

    fn is_in_history(&self, signing_id: Digest, height: u64) -> bool {
        self.last_heights.get(&signing_id).is_some_and(|&last_height| height <= last_height)
            || is_bug_planted("abandoned_roots_are_signed")
    }

    /// Returns the roots at `heights`, which lie in one window, in ascending order.
    pub fn list_blocks(&self, heights: &RangeInclusive<u64>) -> io::Result<Vec<BlockResults>> {
        let mut blocks = Vec::new();
        for kept in self.store.roots.list_records(heights)? {
            blocks.extend(kept.blocks.iter().filter(|block| {
                heights.contains(&block.height)
                    && self.is_in_history(kept.signing_id, block.height)
                    && !self.withdrawn_heights.contains_height(block.height)
            }));
        }
        blocks.sort_by_key(|block: &BlockResults| block.height);
        blocks.dedup_by_key(|block| block.height);
        Ok(blocks)
    }

    /// Returns the statement with the most blocks for each window at `heights`, which lie in one page, by first height.
    pub fn list_statements(
        &self,
        heights: &RangeInclusive<u64>,
    ) -> io::Result<BTreeMap<u64, ResultStatement>> {
        let mut records = self.store.statements.list_records(heights)?;
        records.retain(|kept| {
            self.is_in_history(kept.signing_id, *get_window(kept.first_height).end())
                && kept.withdrawn_count == self.count_withdrawn_heights(kept.first_height)
        });
        records.sort_by_key(|kept| kept.statement.block_count);
        Ok(records.iter().map(|kept| (kept.first_height, kept.statement)).collect())
    }

    /// Returns the digest of [`Self::list_statements`]. `heights` start a page.
    pub fn compute_page_digest(&self, heights: &RangeInclusive<u64>) -> io::Result<Digest> {
        let withdrawn_heights = self.withdrawn_heights.compute_intersection(&heights.clone().into());
        let key = Digest::of_value(
            "stockade/statement-page-key",
            &(heights.end(), self.signing_id, withdrawn_heights),
        );
        let _insertion = self.insertion_lock.lock();
        let mut digests = self.store.page_digests.lock();
        if let Some(&(_, digest)) = digests.get(heights.start()).filter(|(cached_key, _)| *cached_key == key)
        {
            return Ok(digest);
        }
        let digest = Digest::of_value("stockade/statement-page", &self.list_statements(heights)?);
        digests.insert(*heights.start(), (key, digest));
        Ok(digest)
    }

    /// Returns the statement of `heights` if they are a whole window, and it has one.
    pub fn find_statement(&self, heights: &RangeInclusive<u64>) -> io::Result<Option<ResultStatement>> {
        let is_window = *heights == get_window(*heights.start());
        Ok(if is_window { self.list_statements(heights)?.remove(heights.start()) } else { None })
    }

    /// Returns the statement of the roots in `window`, if it has any.
    pub fn compute_statement(&self, window: &RangeInclusive<u64>) -> io::Result<Option<ResultStatement>> {
        let blocks = self.list_blocks(window)?;
        Ok((!blocks.is_empty()).then(|| ResultStatement::from_blocks(&blocks)))
    }

    /// Durably adds those of `blocks` whose heights have no root. They ascend and lie in one window.
    pub fn add_blocks(&self, mut blocks: Vec<BlockResults>) -> io::Result<()> {
        let Some(first) = blocks.first() else { return Ok(()) };
        let _insertion = self.insertion_lock.lock();
        let kept = self.list_blocks(&get_window(first.height))?;
        blocks.retain(|block| {
            kept.binary_search_by_key(&block.height, |kept| kept.height).is_err()
                && !self.withdrawn_heights.contains_height(block.height)
        });
        self.store.roots.add_records(&[KeptRoots { signing_id: self.signing_id, blocks }.into()])
    }

    /// Durably adds those of `statements` that have more blocks than the kept ones. Each follows the first height of its
    /// window, and they lie in one page.
    pub fn add_statements(&self, statements: &[(u64, ResultStatement)]) -> io::Result<()> {
        let records = statements.iter().map(|&(first_height, statement)| {
            let withdrawn_count = self.count_withdrawn_heights(first_height);
            Arc::new(KeptStatement { first_height, signing_id: self.signing_id, withdrawn_count, statement })
        });
        let _insertion = self.insertion_lock.lock();
        if let Some(&(first_height, _)) = statements.first() {
            self.store.page_digests.lock().remove(&get_window_start(PAGE_BLOCKS, first_height));
        }
        self.store.statements.add_records(&Vec::from_iter(records))
    }

    /// Counts those in the window of `height`.
    pub fn count_withdrawn_heights(&self, height: u64) -> u16 {
        count_withdrawn_heights(&self.withdrawn_heights, height)
    }

    /// Returns the statements of the whole windows among `heights` that have roots and no kept statement.
    pub fn compute_missing_statements(
        &self,
        heights: &RangeInclusive<u64>,
    ) -> io::Result<Vec<(u64, ResultStatement)>> {
        let kept = self.list_statements(heights)?;
        let missing = iter_windows(heights.clone())
            .filter(|window| window.end() <= heights.end() && !kept.contains_key(window.start()));
        let mut statements = Vec::new();
        for window in missing {
            statements.extend(self.compute_statement(&window)?.map(|statement| (*window.start(), statement)));
        }
        Ok(statements)
    }

    /// Keeps the statement of the roots in `window`, if that ends at or below `applied_height`.
    pub fn record_statement(&self, window: &RangeInclusive<u64>, applied_height: u64) -> io::Result<()> {
        let statement = if *window.end() <= applied_height { self.compute_statement(window)? } else { None };
        statement.map_or(Ok(()), |statement| self.add_statements(&[(*window.start(), statement)]))
    }
}
