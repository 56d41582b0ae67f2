//! Reads a whole results directory, and states what it holds and what damage has taken from it.
//!
//! Invariant: it only reads, so the directory's replica may run. A record that is still being written, a pruned file and
//! a result that has no proof yet are no damage.
//! Memory: the entries of one segment, the records of one file, and the ranges of the result.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stockade_types::{HeightRanges, is_bug_planted};

use crate::{
    RESULT_DIRECTORY,
    certificates::CertificateStore,
    entry::Entry,
    files::{self, FileKind},
    inserted::InsertedSegments,
    records::IntactRecords,
    roots::RootStore,
    segment::{Segment, StoredBlock},
    withdrawal::Withdrawals,
};

/// What damage or missing files have taken from a results directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ResultLoss {
    /// The messages whose results are lost. The range of a damaged entry extends to the next intact one, or to `u64::MAX`.
    pub result_indexes: HeightRanges,
    /// The messages whose results are intact, and whose proofs are lost.
    pub proof_indexes: HeightRanges,
    /// The damaged files of roots and statements, relative to the data directory.
    pub root_files: BTreeSet<String>,
}

impl ResultLoss {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add_loss(&mut self, other: &Self) {
        self.result_indexes.extend(other.result_indexes.iter_ranges());
        self.proof_indexes.extend(other.proof_indexes.iter_ranges());
        self.root_files.extend(other.root_files.iter().cloned());
    }

    /// Removes the results and proofs that another directory has.
    pub fn remove_held_results(&mut self, held: &ResultIndexes) {
        self.result_indexes = self.result_indexes.compute_difference(&held.stored);
        self.proof_indexes = self.proof_indexes.compute_difference(&held.proven);
    }
}

/// The messages whose results are intact and not withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ResultIndexes {
    pub stored: HeightRanges,
    /// Those of `stored` that an intact certificate lists. Its signatures are not verified.
    pub proven: HeightRanges,
}

/// The result of [`inspect_results`].
#[derive(Clone, Debug, Default)]
pub struct ResultInspection {
    pub indexes: ResultIndexes,
    /// The messages whose results are intact but suspended, and so are not in `indexes`.
    pub suspended_indexes: HeightRanges,
    /// The part of the loss that the directory itself shows.
    pub loss: ResultLoss,
    /// The number of blocks whose entries or results fail their checksums.
    pub damaged_block_count: u64,
    /// Of the intact results.
    pub size_bytes: u64,
}

/// Tells proven results from unproven ones, and from those whose proofs are damaged.
pub(crate) struct ProofCheck {
    certificates: CertificateStore,
    pub proven_indexes: HeightRanges,
    damaged_indexes: HeightRanges,
}

impl ProofCheck {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let (proven_indexes, damaged_indexes) = Default::default();
        Ok(Self { certificates: CertificateStore::open(directory)?, proven_indexes, damaged_indexes })
    }

    pub fn check_entry(&mut self, entry: &Entry) -> io::Result<()> {
        let block = entry.to_block_results();
        let IntactRecords { records, is_damaged } =
            self.certificates.read_records(&(block.height..=block.height))?;
        if records.iter().any(|certified| certified.blocks.binary_search(&block).is_ok()) {
            self.proven_indexes.insert_range(entry.get_indexes());
        } else if is_damaged && !is_bug_planted("damaged_proofs_count_as_absent") {
            self.damaged_indexes.insert_range(entry.get_indexes());
        }
        Ok(())
    }

    pub fn list_lost_indexes(&self) -> HeightRanges {
        self.damaged_indexes.compute_difference(&self.proven_indexes)
    }
}

/// Verifies every checksum of the results in `data_directory`.
pub fn inspect_results(data_directory: &Path) -> io::Result<ResultInspection> {
    let directory = data_directory.join(RESULT_DIRECTORY);
    let (mut proofs, withdrawn_heights) =
        (ProofCheck::open(&directory)?, Withdrawals::read_from(&directory)?);
    let (mut stored, mut damage, mut size_bytes) = (HeightRanges::default(), BodyDamage::default(), 0);
    let mut suspended_indexes = HeightRanges::default();
    let entry_loss = visit_segments(&directory, |blocks| {
        for block in &blocks {
            let height = block.entry.get_height();
            if withdrawn_heights.suspended.contains_height(height) {
                suspended_indexes.extend(block.has_intact_body().then(|| block.entry.get_indexes()));
            } else if !withdrawn_heights.contains_height(height) && damage.check_body(block) {
                size_bytes += block.entry.get_body_bytes();
                stored.insert_range(block.entry.get_indexes());
                proofs.check_entry(&block.entry)?;
            }
        }
        Ok(())
    })?;
    let loss = ResultLoss {
        result_indexes: entry_loss.indexes.compute_union(&damage.indexes),
        proof_indexes: proofs.list_lost_indexes(),
        root_files: RootStore::open(&directory)?.list_damaged_files()?,
    };
    let [stored, proven] =
        [stored, proofs.proven_indexes].map(|indexes| indexes.compute_difference(&damage.indexes));
    Ok(ResultInspection {
        indexes: ResultIndexes { stored, proven },
        suspended_indexes,
        loss,
        damaged_block_count: damage.heights.count_heights() + entry_loss.slot_count,
        size_bytes,
    })
}

/// The blocks whose last visited entry has damaged results. An inserted entry comes later, and replaces a damaged one.
#[derive(Default)]
pub(crate) struct BodyDamage {
    pub heights: HeightRanges,
    pub indexes: HeightRanges,
}

impl BodyDamage {
    /// Returns whether the results of `block` are intact.
    pub fn check_body(&mut self, block: &StoredBlock) -> bool {
        let (height, is_intact) = (block.entry.get_height(), block.has_intact_body());
        let update_ranges = if is_intact { HeightRanges::remove_range } else { HeightRanges::insert_range };
        update_ranges(&mut self.heights, height..=height);
        update_ranges(&mut self.indexes, block.entry.get_indexes());
        is_intact
    }
}

/// The entries that a directory once had.
#[derive(Default)]
pub(crate) struct EntryLoss {
    /// No intact entry has these messages.
    pub indexes: HeightRanges,
    /// The number of damaged slots in the appended segments.
    pub slot_count: u64,
}

/// Passes the intact entries of each appended segment in order, and then those of each inserted one.
pub(crate) fn visit_segments(
    directory: &Path,
    mut visit_blocks: impl FnMut(Vec<StoredBlock>) -> io::Result<()>,
) -> io::Result<EntryLoss> {
    let mut loss = EntryLoss::default();
    // The end index of the previous entry, and whether a damaged slot follows it.
    let (mut end_index, mut has_damaged_slot) = (None, false);
    for first_height in files::list_heights(directory, FileKind::Appended)? {
        let segment = match Segment::open(directory, FileKind::Appended, first_height, false) {
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                (end_index, has_damaged_slot) = (None, false);
                continue;
            }
            result => Arc::new(result?),
        };
        let mut blocks = Vec::new();
        for entry in segment.read_written_slots() {
            let Some(entry) = entry else {
                (loss.slot_count, has_damaged_slot) = (loss.slot_count + 1, true);
                continue;
            };
            // The run of an entry also reveals a missing file, except below the first entry, where pruning deletes them.
            let first_lost_index = match std::mem::take(&mut has_damaged_slot) {
                true => {
                    end_index.or(Some(entry.run_start.index.min(entry.get_first_index().saturating_sub(1))))
                }
                false => end_index.map(|end_index| entry.run_start.index.max(end_index)),
            };
            let lost = first_lost_index.zip(entry.get_first_index().checked_sub(1));
            loss.indexes.extend(lost.map(|(first, last)| first..=last));
            end_index = Some(entry.chain.end_index);
            blocks.push(StoredBlock { segment: segment.clone(), entry });
        }
        visit_blocks(blocks)?;
    }
    loss.indexes.extend(has_damaged_slot.then(|| end_index.unwrap_or(0)..=u64::MAX));
    let inserted = InsertedSegments::open(directory)?;
    for heights in inserted.list_spans() {
        let blocks = inserted.list_blocks(heights.clone(), false)?;
        loss.indexes.extend(inserted.list_lost_indexes(*heights.start(), &blocks)?.iter_ranges());
        blocks.iter().for_each(|block| loss.indexes.remove_range(block.entry.get_indexes()));
        visit_blocks(blocks)?;
    }
    Ok(loss)
}
