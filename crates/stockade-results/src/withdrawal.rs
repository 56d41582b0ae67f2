//! The heights whose stored results are neither served, signed, compared nor replaced.
//!
//! Invariant: a withdrawal is permanent. A suspension has the same effect, but denies nothing, and lasts until the
//! reconciler has confirmed or withdrawn each block. A crash leaves a height suspended, never unmarked.
//! Memory: one range per run of such blocks.

use std::{fs, io, ops::RangeInclusive, path::Path};

use stockade_types::{HeightRanges, is_bug_planted};

use crate::{
    Contradiction, FINDINGS_FILE, ResultProver, ResultStore, SignerGoal, certificates::iter_windows, files,
};

const WITHDRAWAL_SUFFIX: &str = ".withdrawn";
const SUSPENSION_SUFFIX: &str = ".suspended";

#[derive(Clone)]
pub(crate) struct Withdrawals {
    pub permanent: HeightRanges,
    /// It has none of `permanent`.
    pub suspended: HeightRanges,
}

fn list_ranges(directory: &Path, suffix: &str) -> io::Result<Vec<RangeInclusive<u64>>> {
    let parse_heights = |stem: &String| {
        let (first, last) = stem.split_once('-')?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    Ok(files::list_stems(directory, suffix)?.iter().filter_map(parse_heights).collect())
}

fn format_name(heights: &RangeInclusive<u64>, suffix: &str) -> String {
    format!("{}-{}{suffix}", heights.start(), heights.end())
}

impl Withdrawals {
    pub fn read_from(directory: &Path) -> io::Result<Self> {
        // A running replica withdraws a height before it ends the suspension.
        let suspended = HeightRanges::from_iter(list_ranges(directory, SUSPENSION_SUFFIX)?);
        let permanent = HeightRanges::from_iter(list_ranges(directory, WITHDRAWAL_SUFFIX)?);
        Ok(Self { suspended: suspended.compute_difference(&permanent), permanent })
    }

    /// Adds the heights of the [`Contradiction`] that the replica has stored in `data_directory`.
    pub fn suspend_contradicted_heights(&mut self, data_directory: &Path) -> io::Result<()> {
        #[derive(serde::Deserialize)]
        struct Findings {
            contradiction: Option<Contradiction>,
        }
        let findings: Findings = match fs::read(data_directory.join(FINDINGS_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => serde_json::from_slice(&result?)?,
        };
        self.suspended.extend(findings.contradiction.map(|found| found.first_height..=found.last_height));
        self.suspended = self.suspended.compute_difference(&self.permanent);
        Ok(())
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.permanent.contains_height(height) || self.suspended.contains_height(height)
    }

    pub fn compute_union(&self) -> HeightRanges {
        self.permanent.compute_union(&self.suspended)
    }
}

impl ResultStore {
    /// Returns whether the results at `height` are withdrawn or suspended.
    pub fn is_withdrawn(&self, height: u64) -> bool {
        self.withdrawals.lock().contains_height(height)
    }

    pub fn is_suspended(&self, height: u64) -> bool {
        self.withdrawals.lock().suspended.contains_height(height)
    }

    /// Includes the suspended ones.
    pub(crate) fn list_withdrawn_heights(&self) -> HeightRanges {
        self.withdrawals.lock().compute_union()
    }

    pub(crate) fn list_suspended_heights(&self) -> HeightRanges {
        self.withdrawals.lock().suspended.clone()
    }

    /// Permanently stops serving and comparing the stored results from `first_height` on, and returns their heights. No
    /// other results take their place. Later blocks are stored as usual.
    pub fn withdraw_results(&self, first_height: u64) -> io::Result<RangeInclusive<u64>> {
        let heights = first_height..=self.find_highest_height()?;
        self.withdraw_heights(&heights.clone().into()).map(|()| heights)
    }

    /// Like [`Self::withdraw_results`], but the results that the other members confirm are served again.
    pub fn suspend_results(&self, first_height: u64) -> io::Result<RangeInclusive<u64>> {
        let heights = first_height..=self.find_highest_height()?;
        self.suspend_heights(&heights.clone().into()).map(|()| heights)
    }

    pub(crate) fn withdraw_heights(&self, heights: &HeightRanges) -> io::Result<()> {
        let _insertion = self.insertion_lock.lock();
        for range in heights.iter_ranges() {
            files::create_file(
                &self.directory,
                &self.directory.join(format_name(&range, WITHDRAWAL_SUFFIX)),
            )?;
            let mut withdrawals = self.withdrawals.lock();
            withdrawals.suspended.remove_range(range.clone());
            withdrawals.permanent.insert_range(range);
        }
        self.write_suspension(self.list_suspended_heights())
    }

    pub(crate) fn suspend_heights(&self, heights: &HeightRanges) -> io::Result<()> {
        let _insertion = self.insertion_lock.lock();
        let Withdrawals { permanent, suspended } = self.withdrawals.lock().clone();
        self.write_suspension(suspended.compute_union(&heights.compute_difference(&permanent)))
    }

    pub(crate) fn end_suspension(&self, heights: &HeightRanges) -> io::Result<()> {
        let _insertion = self.insertion_lock.lock();
        self.write_suspension(self.list_suspended_heights().compute_difference(heights))
    }

    /// The caller holds `insertion_lock`.
    fn write_suspension(&self, suspended: HeightRanges) -> io::Result<()> {
        let get_path = |range: &_| self.directory.join(format_name(range, SUSPENSION_SUFFIX));
        let stored = list_ranges(&self.directory, SUSPENSION_SUFFIX)?;
        for range in suspended.iter_ranges().filter(|range| !stored.contains(range)) {
            files::create_file(&self.directory, &get_path(&range))?;
        }
        for range in
            stored.iter().filter(|&range| suspended.find_range(*range.start()).as_ref() != Some(range))
        {
            files::delete_file(&get_path(range))?;
        }
        self.withdrawals.lock().suspended = suspended;
        Ok(())
    }
}

impl ResultProver {
    /// Suspends the stored results from `first_height` on that lack a quorum's certificate, and returns their heights.
    pub fn suspend_unconfirmed_results(&self, first_height: u64) -> io::Result<HeightRanges> {
        self.store.sync_results()?;
        let (mut suspended_heights, mut run_start) = (HeightRanges::default(), None);
        for window in iter_windows(first_height..=self.store.find_highest_height()?) {
            let heights = first_height.max(*window.start())..=*window.end();
            let unconfirmed_heights = self.list_uncertified_heights(heights.clone(), SignerGoal::Quorum)?;
            for height in self.list_own_blocks(heights)?.iter().map(|block| block.entry.get_height()) {
                if unconfirmed_heights.contains_height(height)
                    || is_bug_planted("confirmed_results_are_withdrawn")
                {
                    suspended_heights.insert_range(*run_start.get_or_insert(height)..=height);
                } else {
                    run_start = None;
                }
            }
        }
        self.store.suspend_heights(&suspended_heights).map(|()| suspended_heights)
    }
}
