//! A results directory: the appended segments, the inserted ones, the certificates, the kept roots and the withdrawn heights.
//!
//! Invariant: all entries of one block have the same root, so it does not matter which is read.
//! Memory: that of the parts.

use std::{
    fs::File,
    io,
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use stockade_types::{DeliverySummary, HeightRanges, is_bug_planted};

use crate::{
    RESULT_DIRECTORY,
    appended::{AppendedSegments, StoredIndexes},
    certificates::{CertificateStore, CertifiedBlocks},
    entry::Entry,
    inserted::InsertedSegments,
    records::IntactRecords,
    roots::RootStore,
    segment::StoredBlock,
    withdrawal::Withdrawals,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ResultLookup<T = Vec<u8>> {
    Found(T),
    /// The result is written, and can be read after [`ResultStore::sync_results`].
    Unsynced,
    /// The store has no results of this block.
    Missing,
    /// See [`ResultStore::withdraw_results`] and [`ResultStore::suspend_results`].
    Withdrawn,
    Damaged,
}

impl<T> ResultLookup<T> {
    /// Applies `read` to what was found. If it returns `None`, that is damaged.
    pub(crate) fn read_found<U>(self, read: impl FnOnce(T) -> Option<U>) -> ResultLookup<U> {
        match self {
            Self::Found(found) => read(found).map_or(ResultLookup::Damaged, ResultLookup::Found),
            Self::Unsynced => ResultLookup::Unsynced,
            Self::Missing => ResultLookup::Missing,
            Self::Withdrawn => ResultLookup::Withdrawn,
            Self::Damaged => ResultLookup::Damaged,
        }
    }
}

/// Any thread may read, sync and prune. One thread appends, through a [`crate::ResultRecorder`].
pub struct ResultStore {
    data_directory: PathBuf,
    pub(crate) directory: PathBuf,
    pub(crate) appended: AppendedSegments,
    inserted: InsertedSegments,
    certificates: CertificateStore,
    pub(crate) roots: RootStore,
    pub(crate) withdrawals: Mutex<Withdrawals>,
    pruned_height: AtomicU64,
    /// Held from the search for a block's entries until one is added.
    pub(crate) entry_lock: Mutex<()>,
    /// Held while inserted segments, certificates, roots or withdrawals change.
    pub(crate) insertion_lock: Mutex<()>,
    /// Held while a slot of the resultless blocks is read or written.
    pub(crate) resultless_lock: Mutex<()>,
    /// Held from the read of such a slot until its new content is written.
    pub(crate) resultless_update_lock: Mutex<()>,
}

impl ResultStore {
    /// The caller holds the lock of `data_directory`. `segment_bytes` is the unit of pruning.
    pub fn open(data_directory: &Path, segment_bytes: u64) -> io::Result<Self> {
        let directory = data_directory.join(RESULT_DIRECTORY);
        if directory.is_dir() {
            stockade_types::create_private_directory(&directory)?;
        }
        Ok(Self {
            appended: AppendedSegments::open(&directory, segment_bytes)?,
            inserted: InsertedSegments::open(&directory)?,
            certificates: CertificateStore::open(&directory)?,
            roots: RootStore::open(&directory)?,
            withdrawals: Withdrawals::read_from(&directory)?.into(),
            pruned_height: AtomicU64::default(),
            entry_lock: Mutex::default(),
            insertion_lock: Mutex::default(),
            resultless_lock: Mutex::default(),
            resultless_update_lock: Mutex::default(),
            data_directory: data_directory.to_owned(),
            directory,
        })
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.appended.get_used_bytes()
            + self.inserted.get_used_bytes()
            + self.certificates.get_used_bytes()
            + self.roots.get_used_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.get_last_height() == 0 && self.inserted.is_empty() && !self.has_roots()
    }

    /// Returns whether it keeps roots or statements, with which a member signs results that it no longer has.
    pub fn has_roots(&self) -> bool {
        !self.roots.is_empty()
    }

    /// Sets the heights whose roots are never pruned, and are fetched if they are missing. See [`stockade_types::GapPins`].
    pub fn set_pinned_heights(&self, heights: HeightRanges) {
        *self.roots.pinned_heights.lock() = heights;
    }

    /// Returns the greatest height at which results are appended, or 0.
    pub fn get_last_height(&self) -> u64 {
        self.appended.get_last_height()
    }

    /// Like [`Self::get_last_height`], for appended and inserted results.
    pub fn find_highest_height(&self) -> io::Result<u64> {
        for heights in self.inserted.list_spans().into_iter().rev() {
            if let Some(block) = self.inserted.list_blocks(heights, false)?.pop() {
                return Ok(self.get_last_height().max(block.entry.get_height()));
            }
        }
        Ok(self.get_last_height())
    }

    /// Returns the height up to which the appended results are durable.
    pub fn get_durable_height(&self) -> u64 {
        self.appended.get_durable_height()
    }

    /// Returns the greatest argument of [`Self::prune_below`] in this process.
    pub fn get_pruned_height(&self) -> u64 {
        self.pruned_height.load(Ordering::Relaxed)
    }

    /// Makes every appended result durable. It costs nothing if they all are.
    pub fn sync_results(&self) -> io::Result<()> {
        self.appended.sync_results()
    }

    /// Returns [`StoredIndexes::listed`] of [`Self::describe_stored_indexes`].
    pub fn list_stored_indexes(&self, max_run_count: usize) -> io::Result<HeightRanges> {
        Ok(self.describe_stored_indexes(max_run_count)?.listed)
    }

    /// Returns the indexes whose results are stored and not withdrawn. Of the appended ones, it lists the newest
    /// `max_run_count` runs without a gap. It costs one lookup per run, so it finds no damage within a run.
    /// Suspended results are unlisted.
    pub fn describe_stored_indexes(&self, max_run_count: usize) -> io::Result<StoredIndexes> {
        let withdrawals = self.withdrawals.lock().clone();
        let mut indexes = self.describe_indexes_except(max_run_count, &withdrawals.compute_union())?;
        if !withdrawals.suspended.is_empty() {
            let superset =
                self.describe_indexes_except(max_run_count, &withdrawals.permanent)?.compute_superset();
            indexes.unlisted = superset.compute_difference(&indexes.listed);
        }
        Ok(indexes)
    }

    fn describe_indexes_except(
        &self,
        max_run_count: usize,
        withdrawn: &HeightRanges,
    ) -> io::Result<StoredIndexes> {
        let mut inserted = self.inserted.list_indexes();
        for heights in withdrawn.iter_ranges() {
            let blocks = self.inserted.list_blocks(heights, false)?;
            blocks.iter().for_each(|block| inserted.remove_range(block.entry.get_indexes()));
        }
        let StoredIndexes { listed, unlisted } = self.appended.list_indexes(max_run_count, withdrawn)?;
        Ok(StoredIndexes { listed: listed.compute_union(&inserted), unlisted })
    }

    /// Returns the failed sync after which nothing more is stored until the store is opened again.
    pub fn find_sync_failure(&self) -> Option<String> {
        self.appended.find_failure()
    }

    /// Returns the entries at `heights`, of any history. Inserted ones come first, since they replace damaged ones.
    pub(crate) fn list_entries(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<StoredBlock>> {
        let mut blocks = self.inserted.list_blocks(heights.clone(), true)?;
        blocks.extend(self.appended.list_blocks(heights)?);
        Ok(blocks)
    }

    /// Returns the entry of `block`, also if it is withdrawn or not durable.
    pub(crate) fn find_entry(&self, block: &DeliverySummary) -> io::Result<Option<StoredBlock>> {
        let summary_digest = block.compute_digest();
        Ok(self.list_entries(block.height..=block.height)?.into_iter().find(|stored| {
            stored.entry.summary_digest == summary_digest || is_bug_planted("abandoned_result_is_served")
        }))
    }

    fn is_durable(&self, block: &StoredBlock) -> bool {
        block.segment.is_inserted()
            || block.entry.get_height() <= self.get_durable_height()
            || is_bug_planted("unsynced_result_is_served")
    }

    /// Returns the entry of `block`, which is in the caller's log, if its results may be served.
    pub(crate) fn find_block(&self, block: &DeliverySummary) -> io::Result<ResultLookup<StoredBlock>> {
        if self.is_withdrawn(block.height) {
            return Ok(ResultLookup::Withdrawn);
        }
        Ok(match self.find_entry(block)? {
            None => ResultLookup::Missing,
            Some(stored) if !self.is_durable(&stored) => ResultLookup::Unsynced,
            Some(stored) => ResultLookup::Found(stored),
        })
    }

    /// Returns the entries at `heights` whose results may be served, in ascending order and one per height.
    /// `is_in_log` tells those of the caller's log from abandoned ones.
    pub(crate) fn list_blocks(
        &self,
        heights: RangeInclusive<u64>,
        is_in_log: impl Fn(&Entry) -> bool,
    ) -> io::Result<Vec<StoredBlock>> {
        let mut blocks = self.list_entries(heights)?;
        blocks.retain(|block| {
            self.is_durable(block) && !self.is_withdrawn(block.entry.get_height()) && is_in_log(&block.entry)
        });
        blocks.sort_by_key(|block| block.entry.get_height());
        blocks.dedup_by_key(|block| block.entry.get_height());
        Ok(blocks)
    }

    /// Returns the result of the message at `index`, which `block` of the caller's log delivers.
    pub fn read_result(&self, block: &DeliverySummary, index: u64) -> io::Result<ResultLookup> {
        Ok(self.read_results(block, index..index + 1, 0)?.read_found(|mut results| results.pop()))
    }

    /// Returns the results at `indexes`, which `block` of the caller's log delivers. They end after the one with which
    /// they reach `max_bytes`.
    pub fn read_results(
        &self,
        block: &DeliverySummary,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> io::Result<ResultLookup<Vec<Vec<u8>>>> {
        if indexes.is_empty() || indexes.start < block.first_index || indexes.end > block.get_end_index() {
            return Ok(ResultLookup::Missing);
        }
        let get_position = |index: u64| (index - block.first_index) as u32;
        let positions = get_position(indexes.start)..get_position(indexes.end);
        Ok(self.find_block(block)?.read_found(|stored| stored.read_results(positions, max_bytes)))
    }

    /// Durably adds results in any order of height, unless that would change those that a block already has. `blocks` are
    /// in ascending order, and each function writes a body to a file at an offset. Returns how many were added.
    pub(crate) fn insert_blocks<W: FnOnce(&File, u64) -> io::Result<()>>(
        &self,
        blocks: Vec<(Entry, W)>,
    ) -> io::Result<usize> {
        let _insertion = self.insertion_lock.lock();
        let mut staged = self.inserted.stage_blocks(blocks)?;
        let _entries = self.entry_lock.lock();
        let mut conflicting_heights = HeightRanges::default();
        for entry in staged.iter().map(|block| block.get_entry()) {
            let height = entry.get_height();
            let conflicts = |stored: &StoredBlock| {
                stored.entry.summary_digest == entry.summary_digest && stored.entry.root != entry.root
            };
            if self.list_entries(height..=height)?.iter().any(conflicts)
                && !is_bug_planted("inserted_result_replaces_a_stored_one")
            {
                conflicting_heights.insert_range(height..=height);
            }
        }
        staged.retain(|block| !conflicting_heights.contains_height(block.get_entry().get_height()));
        self.inserted.commit_blocks(&staged).map(|()| staged.len())
    }

    /// Returns whether a backup's `entry` would add or repair results, without hiding any.
    pub(crate) fn lacks_entry(&self, entry: &Entry) -> io::Result<bool> {
        let stored = self.list_entries(entry.get_height()..=entry.get_height())?;
        let is_sufficient = |stored: &StoredBlock| match stored.entry.summary_digest == entry.summary_digest {
            true => stored.entry.root != entry.root || stored.has_intact_body(),
            // Without the log, nothing shows which of the two is abandoned.
            false => stored.segment.is_inserted(),
        };
        Ok(!stored.iter().any(is_sufficient))
    }

    /// Returns the intact certificates with a block from the first to the last of `heights`, which lie in one window.
    pub(crate) fn read_certificates(
        &self,
        heights: &RangeInclusive<u64>,
    ) -> io::Result<IntactRecords<CertifiedBlocks>> {
        self.certificates.read_records(heights)
    }

    /// Like [`Self::read_certificates`], for a caller that draws no conclusion from a missing certificate.
    pub(crate) fn list_certificates(
        &self,
        heights: &RangeInclusive<u64>,
    ) -> io::Result<Vec<Arc<CertifiedBlocks>>> {
        Ok(self.read_certificates(heights)?.records)
    }

    /// Durably adds well-formed certificates of one window, or of one file of another store.
    pub(crate) fn add_certificates(&self, certificates: &[Arc<CertifiedBlocks>]) -> io::Result<()> {
        let _insertion = self.insertion_lock.lock();
        self.certificates.add_records(certificates)
    }

    /// Stores `certified` in place of a certificate of the same statement with fewer signatures, if there is one.
    pub(crate) fn replace_certificate(&self, certified: &CertifiedBlocks) -> io::Result<()> {
        let stored = self.list_certificates(&certified.get_heights())?;
        match stored.iter().any(|stored| stored.certificate.statement == certified.certificate.statement) {
            true => self.add_certificates(&[certified.clone().into()]),
            false => Ok(()),
        }
    }

    /// Frees results below `height`: the inserted ones, and the appended segments that have no others, except the newest.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        self.appended.prune_below(height)?;
        if height > self.get_pruned_height() {
            let _insertion = self.insertion_lock.lock();
            self.inserted.prune_below(height)?;
            // The results of a segment that is only partly expired are still served, and need their proofs.
            self.certificates.prune_below(height.min(self.appended.get_first_height().unwrap_or(height)))?;
            self.pruned_height.fetch_max(height, Ordering::Relaxed);
        }
        Ok(())
    }
}
