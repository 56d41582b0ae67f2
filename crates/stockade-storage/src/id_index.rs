//! The index from message id to message index: a log-structured merge tree that is derived from the final blocks.
//!
//! Each run, and the in-memory table of the newest blocks, covers a range of heights completely. A damaged run is
//! deleted, and any uncovered range is indexed again from the log.
//! Invariant: a lookup answers [`IdLookup::Absent`] only if intact runs and the table cover every held height
//! that can deliver the message, and [`IdLookup::Found`] only after comparing the whole id with the block's.
//! Memory: two tables of [`TABLE_ENTRIES`] entries plus one block, and O(log messages) runs per intact range.

use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use stockade_types::{Digest, HeightRanges, is_bug_planted};

use crate::{
    DiskUsage, ReadError, StorageError,
    block_store::BlockStore,
    disk,
    id_run::{IdEntry, Run, RunBuilder, RunCursor, RunError, RunFiles, RunShape},
};

/// A table becomes a run at this many entries or at [`TABLE_BLOCKS`] blocks, which bounds the work after a start.
const TABLE_ENTRIES: u64 = if cfg!(test) { 64 } else { 1 << 16 };
const TABLE_BLOCKS: u64 = 4096;
const TABLE_BUCKET_BITS: u32 = 8;
/// Number of adjacent runs that one merge combines.
const MERGE_WIDTH: usize = 8;
/// Time that a lookup may spend on indexing new blocks.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdLookup {
    Found {
        height: u64,
        index: u64,
    },
    /// No held block delivers the message. The log has no gap in `first_height..=final_height`, and may have one below.
    Absent {
        first_height: u64,
        final_height: u64,
    },
    /// Part of the history is damaged or not yet indexed. Retry later.
    Incomplete,
}

/// The entries of a range of heights, in buckets by the highest bits of the key.
struct Table {
    shape: RunShape,
    buckets: Vec<Vec<IdEntry>>,
}

fn get_bucket_index(key: u64) -> usize {
    (key >> (64 - TABLE_BUCKET_BITS)) as usize
}

impl Table {
    fn new(first_height: u64) -> Self {
        let shape = RunShape { heights: first_height..first_height, entry_count: 0 };
        Self { shape, buckets: vec![Vec::new(); 1 << TABLE_BUCKET_BITS] }
    }

    fn is_full(&self) -> bool {
        let RunShape { heights, entry_count } = &self.shape;
        *entry_count >= TABLE_ENTRIES || heights.end - heights.start >= TABLE_BLOCKS
    }
}

pub struct IdIndex {
    blocks: Arc<BlockStore>,
    directory: PathBuf,
    files: Arc<RunFiles>,
    /// Covers the heights after the last run. Locked before `runs`.
    table: Mutex<Table>,
    /// Disjoint, in ascending order of height.
    runs: Mutex<Vec<Arc<Run>>>,
}

impl IdIndex {
    pub fn open(blocks: Arc<BlockStore>) -> Result<Self, StorageError> {
        let directory = blocks.disk.directory.join("ids");
        let (mut stored_runs, files) = (Vec::new(), Arc::default());
        for name in disk::list_files(&directory)? {
            stored_runs.extend(Run::open(&blocks.disk, &files, &directory, &name)?);
        }
        // A crash during a merge leaves the inputs beside the output.
        stored_runs.sort_by_key(|run| (run.shape.heights.start, u64::MAX - run.shape.heights.end));
        let (mut runs, mut end_height) = (Vec::new(), 1);
        for run in stored_runs {
            if run.shape.heights.start < end_height || !run.is_shape_intact() {
                run.delete_file();
            } else {
                end_height = run.shape.heights.end;
                runs.push(Arc::new(run));
            }
        }
        Ok(Self {
            blocks,
            directory,
            files,
            table: Mutex::new(Table::new(end_height)),
            runs: Mutex::new(runs),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.runs.lock().iter().map(|run| run.file_bytes).sum()
    }

    fn compute_key(&self, message_id: Digest) -> u64 {
        self.blocks.disk.compute_checksum(0, &message_id.0)
    }

    /// Adds the next block to `table`. Writes the table as a run if it is then full, or if the block is unreadable
    /// and has to be left uncovered. After an error, the table's heights are uncovered.
    fn index_next_block(&self, table: &mut Table) -> Result<(), StorageError> {
        let height = table.shape.heights.end;
        match self.blocks.read_uncached_block(height) {
            Ok(stored) => {
                for (message, index) in stored.block.messages.iter().zip(stored.block.summary.first_index..) {
                    let key = self.compute_key(message.id);
                    table.buckets[get_bucket_index(key)].push((key, index));
                }
                table.shape.entry_count += stored.block.messages.len() as u64;
                table.shape.heights.end += 1;
                if table.is_full() { self.write_table(table, height + 1) } else { Ok(()) }
            }
            Err(ReadError::Pruned { first_height, .. }) => self.write_table(table, first_height),
            Err(_) => self.write_table(table, height + 1),
        }
    }

    /// Turns `table` into a run, and restarts it at `next_height`.
    fn write_table(&self, table: &mut Table, next_height: u64) -> Result<(), StorageError> {
        let Table { shape, buckets } = std::mem::replace(table, Table::new(next_height));
        if shape.heights.is_empty() {
            return Ok(());
        }
        let mut builder = RunBuilder::create(&self.blocks.disk, &self.directory, shape)?;
        for mut bucket in buckets {
            bucket.sort_unstable_by_key(|&(key, _)| key);
            bucket.into_iter().try_for_each(|entry| builder.add_entry(entry))?;
        }
        builder.write_last_pages()?;
        self.replace_runs(&[], Some(builder.into_run(&self.files)?));
        Ok(())
    }

    fn replace_runs(&self, old_runs: &[Arc<Run>], new_run: Option<Run>) {
        let mut runs = self.runs.lock();
        let is_old = |run: &mut Arc<Run>| old_runs.iter().any(|old_run| Arc::ptr_eq(old_run, run));
        let removed_runs: Vec<_> = runs.extract_if(.., is_old).collect();
        runs.extend(new_run.map(Arc::new));
        runs.sort_by_key(|run| run.shape.heights.start);
        drop(runs);
        removed_runs.iter().for_each(|run| run.delete_file());
    }

    fn is_listed(&self, run: &Arc<Run>) -> bool {
        self.runs.lock().iter().any(|listed| Arc::ptr_eq(listed, run))
    }

    fn discard_damaged_run(&self, run: &Arc<Run>, error: &RunError) {
        if matches!(error, RunError::Unavailable) {
            return;
        }
        tracing::warn!(heights = ?run.shape.heights, "run of the message id index is damaged and is rebuilt");
        self.replace_runs(std::slice::from_ref(run), None);
    }

    /// Indexes the blocks up to `final_height` until `should_stop` returns `true`, and returns the locked table.
    fn advance_table(&self, final_height: u64, should_stop: &dyn Fn() -> bool) -> MutexGuard<'_, Table> {
        let mut table = self.table.lock();
        while table.shape.heights.end <= final_height && !should_stop() {
            if let Err(error) = self.index_next_block(&mut table) {
                tracing::warn!(%error, "cannot extend the message id index");
                break;
            }
            MutexGuard::bump(&mut table);
        }
        table
    }

    pub fn index_new_blocks(&self, should_stop: &dyn Fn() -> bool) {
        drop(self.advance_table(self.blocks.get_extent().final_height, should_stop));
    }

    /// See [`crate::Reader::find_recent_message`].
    pub fn find_message(
        &self,
        message_id: Digest,
        is_later: &dyn Fn(u64) -> bool,
        is_expired: &dyn Fn(u64) -> bool,
    ) -> IdLookup {
        let (key, extent) = (self.compute_key(message_id), self.blocks.get_extent());
        let final_height = extent.final_height;
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let table = self.advance_table(final_height, &|| Instant::now() > deadline);
        let matches = table.buckets[get_bucket_index(key)].iter().filter(|entry| entry.0 == key);
        let mut indexes: Vec<u64> = matches.map(|entry| entry.1).collect();
        let (table_heights, runs) = (table.shape.heights.clone(), self.runs.lock().clone());
        drop(table);

        let mut is_complete = table_heights.end > final_height;
        let mut unread_runs = runs.iter().rev();
        loop {
            for index in indexes.drain(..) {
                match self.read_message_id(index) {
                    Ok((height, id)) if id == Some(message_id) => return IdLookup::Found { height, index },
                    // A run lists an index beyond the final height if damage has set the log back.
                    Err(ReadError::Damaged { .. } | ReadError::NotFinal { .. }) => is_complete = false,
                    Ok(_) | Err(ReadError::Pruned { .. }) => {}
                }
            }
            let Some(run) = unread_runs.next() else { break };
            match run.find_key(key, &mut indexes) {
                Ok(()) => {}
                // A merge or pruning has replaced the run during the search.
                Err(RunError::Deleted) if !self.is_listed(run) => {
                    return self.find_message(message_id, is_later, is_expired);
                }
                Err(error) => {
                    self.discard_damaged_run(run, &error);
                    is_complete = false;
                }
            }
        }
        // Blocks that were pruned or stored during the search were not searched.
        let first_height =
            extent.get_head_start().height.max(self.blocks.get_extent().get_head_start().height);
        let held_ranges =
            extent.get_final_ranges().compute_intersection(&self.blocks.get_extent().get_final_ranges());
        let newest_gap = find_uncovered_ranges(&runs, held_ranges, table_heights.start.min(final_height + 1))
            .into_iter()
            .rfind(|heights| !is_expired(heights.start.saturating_sub(1)));
        if is_complete && newest_gap.is_none_or(|heights| is_later(heights.end)) {
            IdLookup::Absent { first_height, final_height }
        } else {
            IdLookup::Incomplete
        }
    }

    fn read_message_id(&self, index: u64) -> Result<(u64, Option<Digest>), ReadError> {
        let height = self.blocks.find_height(index)?;
        let block = &self.blocks.read_block(height)?.block;
        let offset = index.wrapping_sub(block.summary.first_index) as usize;
        Ok((height, block.messages.get(offset).map(|message| message.id)))
    }

    pub fn delete_pruned_runs(&self) {
        let (first_height, runs) =
            (self.blocks.get_extent().get_lowest_start().height, self.runs.lock().clone());
        self.replace_runs(&runs[..runs.partition_point(|run| run.shape.heights.end <= first_height)], None);
    }

    /// Indexes uncovered heights and merges runs. Only one thread calls it. `get_usage` is the disk's current state.
    pub fn maintain_runs(
        &self,
        should_stop: &dyn Fn() -> bool,
        get_usage: &dyn Fn() -> DiskUsage,
    ) -> Result<(), StorageError> {
        let extent = self.blocks.get_extent();
        let table = self.table.lock();
        let (end_height, runs) = (table.shape.heights.start, self.runs.lock().clone());
        drop(table);
        for heights in find_uncovered_ranges(&runs, extent.get_final_ranges(), end_height) {
            let mut table = Table::new(heights.start);
            while table.shape.heights.end < heights.end && !should_stop() {
                self.index_next_block(&mut table)?;
                if table.shape.heights.is_empty() {
                    self.merge_all_runs(should_stop, get_usage)?;
                }
            }
            self.write_table(&mut table, heights.end)?;
        }
        self.merge_all_runs(should_stop, get_usage)
    }

    /// A merge writes a copy of its inputs, which must not take the reserve: unmerged runs only slow the lookups. It
    /// leaves as much again for the log, and stops if space becomes low anyway.
    fn merge_all_runs(
        &self,
        should_stop: &dyn Fn() -> bool,
        get_usage: &dyn Fn() -> DiskUsage,
    ) -> Result<(), StorageError> {
        let should_stop = &|| should_stop() || get_usage().is_space_low;
        while !should_stop() {
            let (runs, headroom_bytes) = (self.runs.lock().clone(), get_usage().headroom_bytes);
            let has_space = |inputs: &[Arc<Run>]| {
                inputs.iter().map(|run| run.file_bytes).sum::<u64>() <= headroom_bytes / 2
                    || is_bug_planted("merge_takes_the_reserve")
            };
            let Some(inputs) =
                runs.windows(MERGE_WIDTH).find(|inputs| is_mergeable(inputs) && has_space(inputs))
            else {
                break;
            };
            self.merge_runs(inputs, should_stop)?;
            // An input that cannot be opened now waits for the next call.
            if inputs.iter().all(|input| self.is_listed(input)) {
                break;
            }
        }
        Ok(())
    }

    fn merge_runs(&self, inputs: &[Arc<Run>], should_stop: &dyn Fn() -> bool) -> Result<(), StorageError> {
        let heights = inputs[0].shape.heights.start..inputs[MERGE_WIDTH - 1].shape.heights.end;
        let entry_count = inputs.iter().map(|run| run.shape.entry_count).sum();
        let mut builder =
            RunBuilder::create(&self.blocks.disk, &self.directory, RunShape { heights, entry_count })?;
        let mut cursors: Vec<_> = inputs.iter().map(|run| RunCursor::new(run)).collect();
        // The next entry of each input as key and index in one integer; the maximum marks an exhausted input.
        let mut heads = [u128::MAX; MERGE_WIDTH];
        let mut read_head = |input_index: usize| {
            let entry = cursors[input_index].read_entry();
            let entry =
                entry.inspect_err(|error| self.discard_damaged_run(&inputs[input_index], error)).ok()?;
            Some(entry.map_or(u128::MAX, |(key, index)| u128::from(key) << 64 | u128::from(index)))
        };
        for (input_index, head) in heads.iter_mut().enumerate() {
            let Some(first_head) = read_head(input_index) else { return Ok(()) };
            *head = first_head;
        }
        for merged_count in 0..entry_count {
            let input_index = (0..MERGE_WIDTH).min_by_key(|&index| heads[index]).unwrap_or(0);
            builder.add_entry(((heads[input_index] >> 64) as u64, heads[input_index] as u64))?;
            let Some(next_head) = read_head(input_index) else { return Ok(()) };
            heads[input_index] = next_head;
            if merged_count % TABLE_ENTRIES == 0 && should_stop() {
                return Ok(());
            }
            // Small syncs keep a large merge from delaying the log's syncs.
            if (merged_count + 1) % (1 << 18) == 0 {
                builder.sync_content()?;
            }
        }
        builder.write_last_pages()?;
        builder.sync_content()?;
        self.replace_runs(inputs, Some(builder.into_run(&self.files)?));
        Ok(())
    }
}

/// Runs are merged when they are contiguous and the result is at least five times the largest, which bounds how
/// often an entry is rewritten.
fn is_mergeable(runs: &[Arc<Run>]) -> bool {
    let sizes = runs.iter().map(|run| run.shape.entry_count.max(TABLE_ENTRIES));
    runs.windows(2).all(|pair| pair[0].shape.heights.end == pair[1].shape.heights.start)
        && sizes.clone().max().is_some_and(|largest| 5 * largest <= sizes.sum())
}

/// Returns the `held_ranges` below `end_height` that no run covers.
fn find_uncovered_ranges(
    runs: &[Arc<Run>],
    mut held_ranges: HeightRanges,
    end_height: u64,
) -> Vec<Range<u64>> {
    held_ranges.remove_range(end_height..=u64::MAX);
    for Range { start, end } in runs.iter().map(|run| run.shape.heights.clone()) {
        held_ranges.remove_range(start..=end.saturating_sub(1));
    }
    held_ranges.iter_ranges().map(|heights| *heights.start()..heights.end() + 1).collect()
}
