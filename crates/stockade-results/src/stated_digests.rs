//! The digests of its kept statements and roots that each member orders in its own lane.
//!
//! Rationale: a signature has no date, so it proves nothing once its key is retired, and one surviving disk cannot supply
//! `f + 1` reports. A final block stays provable under any later keys, and shows whose lane had the entry in its epoch.
//! Invariant: a copy adopts a statement or a root only if the entries of `f + 1` lanes in one epoch cover it. Delivery
//! ignores such an entry, as it does in every release.
//! Memory: 32 bytes per page, and two sets of at most [`MAX_RANGES`] ranges per member.

use std::{collections::BTreeMap, io, ops::RangeInclusive, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, HeightRanges, ReplicaId, ResultStatement, encode, is_bug_planted};

use crate::{
    RESULT_DIRECTORY, ResultStore, TargetLog,
    certificates::{get_window, iter_windows},
    copy::SEGMENT_BYTES,
    roots::{PAGE_BLOCKS, RootStore},
    valid_roots::ValidRoots,
    withdrawal::Withdrawals,
};

/// Its first byte is the tag of no [`stockade_types::Record`].
const ENTRY_PREFIX: &[u8] = b"stockade/kept-results";
/// Members whose statements differ in one window disagree about only that part of the log.
const MAX_PART_COUNT: u64 = if cfg!(test) { 2 } else { 64 };
const MAX_RANGES: usize = 2 * MAX_PART_COUNT as usize;

/// Covers the heights up to `last_height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StatedDigests {
    pub last_height: u64,
    /// Of the statements in each of [`iter_parts`].
    pub part_digests: Vec<Digest>,
    /// Of the roots in [`get_partial_window`].
    pub partial_statement: ResultStatement,
}

/// Returns the heights up to `last_height` of the window that ends above it. They can be empty.
fn get_partial_window(last_height: u64) -> RangeInclusive<u64> {
    *get_window(last_height + 1).start()..=last_height
}

/// Divides the whole windows up to `last_height` into runs of equally many pages.
fn iter_parts(last_height: u64) -> impl Iterator<Item = RangeInclusive<u64>> {
    let end_height = get_partial_window(last_height).start() - 1;
    let part_blocks = PAGE_BLOCKS * end_height.div_ceil(PAGE_BLOCKS * MAX_PART_COUNT).next_power_of_two();
    (0..end_height.div_ceil(part_blocks))
        .map(move |index| index * part_blocks + 1..=end_height.min((index + 1) * part_blocks))
}

impl StatedDigests {
    /// `last_height` is at most that of the log.
    pub fn compute(valid: &ValidRoots, last_height: u64) -> io::Result<Self> {
        let compute_part_digest = |part: RangeInclusive<u64>| {
            let pages = (part.clone().step_by(PAGE_BLOCKS as usize))
                .map(|first_height| first_height..=(first_height + PAGE_BLOCKS - 1).min(*part.end()));
            let digests =
                pages.map(|page| valid.compute_page_digest(&page)).collect::<io::Result<Vec<_>>>()?;
            Ok(Digest::of_value("stockade/statement-pages", &digests))
        };
        Ok(Self {
            last_height,
            part_digests: iter_parts(last_height).map(compute_part_digest).collect::<io::Result<_>>()?,
            partial_statement: ResultStatement::from_blocks(
                &valid.list_blocks(&get_partial_window(last_height))?,
            ),
        })
    }

    pub fn encode_entry(&self) -> Vec<u8> {
        [ENTRY_PREFIX, &encode(self)].concat()
    }

    fn decode_entry(entry: &[u8]) -> Option<Self> {
        borsh::from_slice(entry.strip_prefix(ENTRY_PREFIX)?).ok()
    }
}

/// Returns whether `entry` of [`stockade_types::FinalBlock::records`] is one for [`adopt_stated_roots`].
pub fn is_digest_entry(entry: &[u8]) -> bool {
    entry.starts_with(ENTRY_PREFIX)
}

/// An entry of a final block.
#[derive(Clone, Debug)]
pub struct OrderedEntry {
    pub epoch: u64,
    pub height: u64,
    /// Of the lane.
    pub owner: ReplicaId,
    pub content: Vec<u8>,
}

/// The heights at which a source agrees with some entries.
#[derive(Default)]
struct Coverage {
    /// Whole windows, for which it has the same statements.
    statement_heights: HeightRanges,
    /// It has the same roots.
    root_heights: HeightRanges,
    /// The heights that are of either kind.
    heights: HeightRanges,
}

impl Coverage {
    fn add_entry(&mut self, stated: &StatedDigests, own: &StatedDigests) {
        let digests = stated.part_digests.iter().zip(&own.part_digests);
        let parts = iter_parts(own.last_height).zip(digests).filter(|(_, (stated, own))| stated == own);
        self.statement_heights.extend(parts.map(|(heights, _)| heights));
        if stated.partial_statement == own.partial_statement && self.root_heights.count_ranges() < MAX_RANGES
        {
            self.root_heights.insert_range(get_partial_window(own.last_height));
        }
        self.heights = self.statement_heights.compute_union(&self.root_heights);
    }

    /// Adds the heights that at least `min_count` of `others` have.
    fn add_overlaps(&mut self, others: &BTreeMap<ReplicaId, Self>, min_count: usize) {
        let find_overlaps = |get_heights: fn(&Self) -> &HeightRanges| {
            HeightRanges::from_overlaps(
                others.values().map(get_heights).flat_map(HeightRanges::iter_ranges),
                min_count,
            )
        };
        self.statement_heights.extend(find_overlaps(|other| &other.statement_heights).iter_ranges());
        self.root_heights.extend(find_overlaps(|other| &other.root_heights).iter_ranges());
        self.heights.extend(find_overlaps(|other| &other.heights).iter_ranges());
    }
}

/// Returns what the entries of `f + 1` lanes cover.
fn find_coverage(
    source: &ValidRoots,
    log: TargetLog,
    entries: impl Iterator<Item = OrderedEntry>,
) -> io::Result<Coverage> {
    let (mut coverage, mut by_owner, mut counted_epoch) = (Coverage::default(), BTreeMap::new(), None);
    for OrderedEntry { epoch, height, owner, content } in entries {
        let stated = StatedDigests::decode_entry(&content).filter(|stated| stated.last_height < height);
        let Some((stated, membership)) = stated.zip(log.epochs.get_membership(epoch)) else { continue };
        // Each epoch can have `f` other hostile members.
        if counted_epoch.replace(epoch) != Some(epoch) && !is_bug_planted("stated_digests_of_several_epochs")
        {
            by_owner.clear();
        }
        let own = StatedDigests::compute(source, stated.last_height)?;
        by_owner.entry(owner).or_insert_with(Coverage::default).add_entry(&stated, &own);
        let required =
            membership.thresholds.one_honest - usize::from(is_bug_planted("stated_digests_of_f_lanes"));
        coverage.add_overlaps(&by_owner, required);
        // The remaining entries are of no later block.
        if coverage.heights.contains_range(1..=height) {
            break;
        }
    }
    Ok(coverage)
}

/// Durably adds the statements and roots of an untrusted source that `f + 1` members have stated. `entries` are of final
/// blocks of `log`, in descending order of height. [`crate::copy_proven_results`] then accepts the results of those roots.
pub fn adopt_stated_roots(
    source_data_directory: &Path,
    target_data_directory: &Path,
    log: TargetLog,
    entries: impl Iterator<Item = OrderedEntry>,
) -> io::Result<()> {
    let directory = source_data_directory.join(RESULT_DIRECTORY);
    let (source_roots, unused_lock) = (RootStore::open(&directory)?, Default::default());
    if source_roots.is_empty() {
        return Ok(());
    }
    let withdrawn_heights = Withdrawals::read_from(&directory)?.compute_union();
    let source = ValidRoots::from_parts(&source_roots, &unused_lock, withdrawn_heights, log.epochs);
    let coverage = find_coverage(&source, log, entries)?;
    let store = ResultStore::open(target_data_directory, SEGMENT_BYTES)?;
    let target = ValidRoots::new(&store, log.epochs);
    for page in source_roots.statements.list_spans() {
        let mut statements = Vec::from_iter(source.list_statements(&page)?);
        // The statement can have another result for a height that the target has withdrawn.
        statements.retain(|&(first_height, _)| {
            coverage.statement_heights.contains_range(get_window(first_height))
                && target.count_withdrawn_heights(first_height) == 0
        });
        target.add_statements(&statements)?;
    }
    let spans =
        source_roots.roots.list_spans().into_iter().filter(|span| *span.end() >= log.first_root_height);
    for window in spans.flat_map(iter_windows) {
        let (mut blocks, statement) = (source.list_blocks(&window)?, source.find_statement(&window)?);
        // An equal statement says nothing about roots from which it does not follow.
        let heights = match statement == Some(ResultStatement::from_blocks(&blocks))
            || is_bug_planted("stated_statement_covers_any_roots")
        {
            true => &coverage.heights,
            false => &coverage.root_heights,
        };
        blocks.retain(|block| heights.contains_height(block.height));
        target.add_blocks(blocks)?;
    }
    Ok(())
}
