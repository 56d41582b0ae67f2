//! What a replica keeps of results beyond their pruning, so that it can sign them for whoever still has them.
//!
//! Invariant: a kept root is that of a stored result which has a certificate or was still undisputed at its pruning, or
//! `f + 1` members have stated it. It counts only while no withdrawal and no recovery has reached its height.
//! Rationale: an archive's certificate is worthless once its keys are retired, and an archive whose service was down has
//! none. The roots of single blocks take as much space as their summaries, and are deleted like those. The statement of
//! each window stays, and suffices for a holder that has all results of that window.
//! Memory: that of two [`RecordStore`]s, and the roots of one window per call.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::{BlockResults, Digest, HeightRanges, ResultStatement};

use crate::{
    certificates::{SPAN_BLOCKS, WINDOW_BLOCKS, get_window},
    files::{self, FileKind},
    records::{Record, RecordStore},
};

/// The heights of one file of statements, and of one comparison with the peers.
pub(crate) const PAGE_BLOCKS: u64 = WINDOW_BLOCKS * if cfg!(test) { 2 } else { 2_048 };

/// Blocks of one window.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeptRoots {
    pub signing_id: Digest,
    pub blocks: Vec<BlockResults>,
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
pub(crate) struct KeptStatement {
    pub first_height: u64,
    pub signing_id: Digest,
    /// The number of the window's withdrawn heights, which the statement omits.
    pub withdrawn_count: u16,
    pub statement: ResultStatement,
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

pub(crate) fn count_withdrawn_heights(withdrawn_heights: &HeightRanges, height: u64) -> u16 {
    withdrawn_heights.compute_intersection(&get_window(height).into()).count_heights() as u16
}

pub(crate) struct RootStore {
    pub roots: RecordStore<KeptRoots>,
    pub statements: RecordStore<KeptStatement>,
    /// See [`crate::ResultStore::set_pinned_heights`].
    pub pinned_heights: Mutex<HeightRanges>,
    /// The files of roots that the last pruning has left for pinned heights, and those heights.
    pub pinned_spans: Mutex<(Vec<RangeInclusive<u64>>, HeightRanges)>,
    /// By first height: a digest of the inputs of [`crate::valid_roots::ValidRoots::compute_page_digest`], and its result.
    pub page_digests: Mutex<BTreeMap<u64, (Digest, Digest)>>,
    compared_height_path: PathBuf,
}

impl RootStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            roots: RecordStore::open(directory)?,
            statements: RecordStore::open(directory)?,
            pinned_heights: Mutex::default(),
            pinned_spans: Mutex::default(),
            page_digests: Mutex::default(),
            compared_height_path: directory.join("compared.height"),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.roots.get_used_bytes() + self.statements.get_used_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.roots.is_empty() && self.statements.is_empty()
    }

    /// Returns the damaged files, relative to the data directory.
    pub fn list_damaged_files(&self) -> io::Result<BTreeSet<String>> {
        Ok(self
            .roots
            .list_damaged_files()?
            .into_iter()
            .chain(self.statements.list_damaged_files()?)
            .collect())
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
            let records = source.roots.list_records(&heights)?.into_iter().filter_map(remove_withdrawn);
            self.roots.add_records(&Vec::from_iter(records))?;
        }
        for heights in source.statements.list_spans() {
            let mut records = source.statements.list_records(&heights)?;
            records.retain(|kept| {
                kept.withdrawn_count == count_withdrawn_heights(withdrawn_heights, kept.first_height)
            });
            self.statements.add_records(&records)?;
        }
        Ok(())
    }
}
