//! What a replica keeps of results beyond their pruning, so that it can sign them for whoever still has them.
//!
//! Invariant: a kept root is that of a stored result which has a certificate or was still undisputed at its pruning, or
//! `f + 1` members have stated it. It counts only while no withdrawal and no recovery has reached its height.
//! Rationale: an archive's certificate is worthless once its keys are retired, and an archive whose service was down has
//! none. The roots of single blocks take as much space as their summaries, and are deleted like those. The statement of
//! each window stays, and suffices for a holder that has all results of that window.
//! Memory: that of two [`RecordStore`]s, and the roots of one window per call.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::{BlockResults, Digest, EpochChain, HeightRanges, ResultStatement, is_bug_planted};

use crate::{
    ResultProver, ResultStore,
    certificates::{SPAN_BLOCKS, WINDOW_BLOCKS, get_window, iter_windows},
    files::{self, FileKind},
    records::{Record, RecordStore},
};

/// The heights of one file of statements, and of one comparison with the peers.
pub(crate) const PAGE_BLOCKS: u64 = WINDOW_BLOCKS * if cfg!(test) { 2 } else { 2_048 };

/// Blocks of one window.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct KeptRoots {
    signing_id: Digest,
    blocks: Vec<BlockResults>,
}

impl Record for KeptRoots {
    const FILE_KIND: FileKind = FileKind::Roots;
    const SPAN_BLOCKS: u64 = SPAN_BLOCKS;

    fn find_heights(&self) -> Option<RangeInclusive<u64>> {
        Some(self.blocks.first()?.height..=self.blocks.last()?.height)
    }

    fn supersedes(&self, other: &Self) -> bool {
        self == other
    }
}

/// The statement of the blocks with results in the window from `first_height`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct KeptStatement {
    first_height: u64,
    signing_id: Digest,
    /// The number of the window's withdrawn heights, which the statement omits.
    withdrawn_count: u16,
    statement: ResultStatement,
}

impl Record for KeptStatement {
    const FILE_KIND: FileKind = FileKind::Statements;
    const SPAN_BLOCKS: u64 = PAGE_BLOCKS;

    fn find_heights(&self) -> Option<RangeInclusive<u64>> {
        Some(get_window(self.first_height))
    }

    fn supersedes(&self, other: &Self) -> bool {
        let get_key = |kept: &Self| (kept.first_height, kept.signing_id, kept.withdrawn_count);
        get_key(self) == get_key(other) && self.statement.block_count >= other.statement.block_count
    }
}

fn count_withdrawn_heights(withdrawn_heights: &HeightRanges, height: u64) -> u16 {
    withdrawn_heights.compute_intersection(&get_window(height).into()).count_heights() as u16
}

pub(crate) struct RootStore {
    roots: RecordStore<KeptRoots>,
    statements: RecordStore<KeptStatement>,
    compared_height_path: PathBuf,
}

impl RootStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            roots: RecordStore::open(directory)?,
            statements: RecordStore::open(directory)?,
            compared_height_path: directory.join("compared.height"),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.roots.get_used_bytes() + self.statements.get_used_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.roots.is_empty() && self.statements.is_empty()
    }

    /// Returns the height up to which the statements were compared with the peers', or 0 if that is unknown.
    pub fn read_compared_height(&self) -> u64 {
        let bytes = fs::read(&self.compared_height_path).unwrap_or_default();
        files::decode_record(&bytes, 0).map_or(0, |(height, _)| height)
    }

    /// It needs no sync, since a lost write only repeats a comparison.
    pub fn write_compared_height(&self, height: u64) -> io::Result<()> {
        match self.is_empty() {
            true => Ok(()),
            false => fs::write(&self.compared_height_path, files::encode_record(&height, 0)),
        }
    }

    /// Adds the records of the trusted `source`, except those with its `withdrawn_heights`.
    pub fn copy_records(&self, source: &Self, withdrawn_heights: &HeightRanges) -> io::Result<()> {
        for heights in source.roots.list_spans() {
            let remove_withdrawn = |kept: Arc<KeptRoots>| {
                let mut blocks = kept.blocks.clone();
                blocks.retain(|block| !withdrawn_heights.contains_height(block.height));
                (!blocks.is_empty()).then(|| Arc::new(KeptRoots { signing_id: kept.signing_id, blocks }))
            };
            let records = source.roots.list_records(&heights).into_iter().filter_map(remove_withdrawn);
            self.roots.add_records(&Vec::from_iter(records))?;
        }
        for heights in source.statements.list_spans() {
            let mut records = source.statements.list_records(&heights);
            records.retain(|kept| {
                kept.withdrawn_count == count_withdrawn_heights(withdrawn_heights, kept.first_height)
            });
            self.statements.add_records(&records)?;
        }
        Ok(())
    }
}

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
        let signing_id = epochs.get_newest().signing_id;
        let mut last_heights = BTreeMap::new();
        for (number, proof) in (0..).zip(epochs.get_proofs()) {
            // These are the heights at which `EpochChain::check_block` compares a block's digest.
            let kept_heights = proof.epoch.kept_blocks.iter().map(|block| block.height);
            let first_height = kept_heights.fold(proof.closing_header.height.saturating_sub(1), u64::min);
            let closed_id = epochs.get_membership(number).map(|membership| membership.signing_id);
            last_heights.extend(closed_id.map(|closed_id| (closed_id, first_height.saturating_sub(1))));
        }
        last_heights.insert(signing_id, u64::MAX);
        let (insertion_lock, withdrawn_heights) = (&store.insertion_lock, store.list_withdrawn_heights());
        Self { store: &store.roots, insertion_lock, signing_id, last_heights, withdrawn_heights }
    }

    fn is_in_history(&self, signing_id: Digest, height: u64) -> bool {
        self.last_heights.get(&signing_id).is_some_and(|&last_height| height <= last_height)
            || is_bug_planted("abandoned_roots_are_signed")
    }

    /// Returns the roots at `heights`, which lie in one window, in ascending order.
    pub fn list_blocks(&self, heights: &RangeInclusive<u64>) -> Vec<BlockResults> {
        let mut blocks = Vec::new();
        for kept in self.store.roots.list_records(heights) {
            blocks.extend(kept.blocks.iter().filter(|block| {
                heights.contains(&block.height)
                    && self.is_in_history(kept.signing_id, block.height)
                    && !self.withdrawn_heights.contains_height(block.height)
            }));
        }
        blocks.sort_by_key(|block: &BlockResults| block.height);
        blocks.dedup_by_key(|block| block.height);
        blocks
    }

    /// Returns the statement with the most blocks for each window at `heights`, which lie in one page, by first height.
    pub fn list_statements(&self, heights: &RangeInclusive<u64>) -> BTreeMap<u64, ResultStatement> {
        let mut records = self.store.statements.list_records(heights);
        records.retain(|kept| {
            self.is_in_history(kept.signing_id, *get_window(kept.first_height).end())
                && kept.withdrawn_count == self.count_withdrawn_heights(kept.first_height)
        });
        records.sort_by_key(|kept| kept.statement.block_count);
        records.iter().map(|kept| (kept.first_height, kept.statement)).collect()
    }

    /// Returns the statement of `heights` if they are a whole window, and it has one.
    pub fn find_statement(&self, heights: &RangeInclusive<u64>) -> Option<ResultStatement> {
        let is_window = *heights == get_window(*heights.start());
        is_window.then(|| self.list_statements(heights).remove(heights.start()))?
    }

    /// Returns the statement of the roots in `window`, if it has any.
    pub fn compute_statement(&self, window: &RangeInclusive<u64>) -> Option<ResultStatement> {
        let blocks = self.list_blocks(window);
        (!blocks.is_empty()).then(|| ResultStatement::from_blocks(&blocks))
    }

    /// Durably adds those of `blocks` whose heights have no root. They ascend and lie in one window.
    pub fn add_blocks(&self, mut blocks: Vec<BlockResults>) -> io::Result<()> {
        let Some(first) = blocks.first() else { return Ok(()) };
        let _insertion = self.insertion_lock.lock();
        let kept = self.list_blocks(&get_window(first.height));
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
        self.store.statements.add_records(&Vec::from_iter(records))
    }

    /// Counts those in the window of `height`.
    pub fn count_withdrawn_heights(&self, height: u64) -> u16 {
        count_withdrawn_heights(&self.withdrawn_heights, height)
    }

    /// Returns the statements of the whole windows among `heights` that have roots and no kept statement.
    pub fn compute_missing_statements(&self, heights: &RangeInclusive<u64>) -> Vec<(u64, ResultStatement)> {
        let kept = self.list_statements(heights);
        let missing = iter_windows(heights.clone())
            .filter(|window| window.end() <= heights.end() && !kept.contains_key(window.start()));
        missing.filter_map(|window| Some((*window.start(), self.compute_statement(&window)?))).collect()
    }

    /// Keeps the statement of the roots in `window`, if that ends at or below `applied_height`.
    pub fn record_statement(&self, window: &RangeInclusive<u64>, applied_height: u64) -> io::Result<()> {
        let statement = (*window.end() <= applied_height).then(|| self.compute_statement(window)).flatten();
        statement.map_or(Ok(()), |statement| self.add_statements(&[(*window.start(), statement)]))
    }
}

impl ResultProver {
    /// Keeps the roots of the stored results in `window` that have a certificate. Returns whether any results are stored.
    pub(crate) fn keep_roots(&self, valid: &ValidRoots, window: &RangeInclusive<u64>) -> io::Result<bool> {
        let (certificates, stored) =
            (self.store.list_certificates(window), self.list_own_blocks(window.clone())?);
        let certified = stored.iter().map(|stored| stored.entry.to_block_results()).filter(|block| {
            certificates.iter().any(|certified| certified.blocks.binary_search(block).is_ok())
                || is_bug_planted("unproven_roots_are_kept")
        });
        valid.add_blocks(certified.collect()).map(|()| !stored.is_empty())
    }

    /// Keeps the roots of all stored results at `heights`, before the log prunes those blocks. Some can still lack a
    /// certificate, as after a recovery, and the member must remain able to sign them. The caller's service is not disputed.
    pub fn keep_pruned_roots(&self, heights: RangeInclusive<u64>) -> io::Result<()> {
        let Some(valid) = self.get_valid_roots().filter(|_| !self.store.is_empty()) else { return Ok(()) };
        for window in iter_windows(heights.clone()) {
            let kept = valid.list_blocks(&window);
            let is_lacking = |height| {
                heights.contains(&height) && kept.binary_search_by_key(&height, |block| block.height).is_err()
            };
            let stored = self.select_own_blocks(window.clone(), is_lacking)?;
            valid.add_blocks(stored.iter().map(|stored| stored.entry.to_block_results()).collect())?;
            valid.record_statement(&window, *heights.end())?;
        }
        Ok(())
    }

    /// Frees the roots of single blocks below `height`, which is at most the store's pruned height. Their windows keep
    /// their statements.
    pub fn prune_roots_below(&self, height: u64) -> io::Result<()> {
        let spans = self.store.roots.roots.list_spans_below(height);
        let Some(valid) = (!spans.is_empty()).then(|| self.get_valid_roots()).flatten() else {
            return Ok(());
        };
        for window in spans.into_iter().flat_map(iter_windows) {
            valid.record_statement(&window, height)?;
        }
        let _insertion = self.store.insertion_lock.lock();
        self.store.roots.roots.prune_below(height)
    }
}
