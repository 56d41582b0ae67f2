//! Remembers the results that a follower should have copied, and has not.
//!
//! Invariant: an index is reported only if it has been retained, known to have a result, and missing for [`COPY_TIMEOUT`],
//! and is reported within twice that time. It stays reported after the sources have pruned it, and after a restart.
//! `f` members cannot cause a report, and an upstream only while it states the result.
//! Memory: five sets of about [`MAX_RANGES`] ranges.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use stockade_recovery::replace_file;
use stockade_types::{HeightRanges, is_bug_planted};

use super::Results;
use crate::service::{HeldResults, lock};

/// The sources are polled every 2 s, and unrequested results are copied every 4 s.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
/// The lowest ones are kept, since the sources prune those first.
const MAX_RANGES: usize = 1_024;
/// Below the data directory: a JSON list of inclusive ranges of indexes.
const FILE_NAME: &str = "missing-results.json";

/// The indexes for which the sources state that each has a stored result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StatedResults {
    /// By `f + 1` members.
    pub member_indexes: HeightRanges,
    /// By a configured upstream.
    pub upstream_indexes: HeightRanges,
}

#[derive(Default)]
pub(super) struct MissingResults {
    stated: StatedResults,
    has_service: bool,
    /// A correct member has stored or signed these results, and the follower lacks them.
    existing_indexes: HeightRanges,
    /// Missing since `sampled_at`.
    candidate_indexes: HeightRanges,
    sampled_at: Option<Instant>,
    overdue_indexes: HeightRanges,
    path: PathBuf,
    /// The content of the file.
    written_indexes: HeightRanges,
}

impl MissingResults {
    pub fn read_from(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let indexes =
            fs::read(&path).and_then(|content| Ok(serde_json::from_slice::<HeightRanges>(&content)?));
        let indexes = indexes.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(path = %path.display(), %error, "cannot read which results the follower has missed");
            }
            HeightRanges::default()
        });
        Self {
            existing_indexes: indexes.clone(),
            candidate_indexes: indexes.clone(),
            overdue_indexes: indexes.clone(),
            written_indexes: indexes,
            path,
            ..Self::default()
        }
    }

    /// `retained_indexes` are those of the unexpired messages in the log. Returns the overdue ones.
    fn update_overdue_indexes(
        &mut self,
        now: Instant,
        retained_indexes: Range<u64>,
        held: &HeldResults,
    ) -> HeightRanges {
        // The own service may still compute the results from `next_index` on.
        let end_index = if self.has_service { held.next_index.unwrap_or(0) } else { retained_indexes.end };
        let expected = end_index.checked_sub(1).map(|last_index| retained_indexes.start..=last_index);
        let expected_indexes = HeightRanges::from_iter(expected).compute_difference(&held.unlisted_ranges);
        if is_bug_planted("follower_forgets_lost_results") {
            self.existing_indexes = HeightRanges::default();
        }
        let [member_indexes, upstream_indexes] = [&self.stated.member_indexes, &self.stated.upstream_indexes]
            .map(|indexes| {
                indexes.compute_intersection(&expected_indexes).compute_difference(&held.index_ranges)
            });
        let mut existing =
            self.existing_indexes.compute_difference(&held.index_ranges).compute_union(&member_indexes);
        existing = existing.compute_intersection(&(retained_indexes.start..=u64::MAX).into());
        self.existing_indexes = existing.iter_ranges().take(MAX_RANGES).collect();
        let missing_indexes = self.existing_indexes.compute_union(&upstream_indexes);
        if self.sampled_at.is_none_or(|sampled_at| now >= sampled_at + COPY_TIMEOUT) {
            self.overdue_indexes = std::mem::replace(&mut self.candidate_indexes, missing_indexes.clone());
            self.sampled_at = Some(now);
        }
        self.candidate_indexes = self.candidate_indexes.compute_intersection(&missing_indexes);
        self.overdue_indexes = self.overdue_indexes.compute_intersection(&missing_indexes);
        self.overdue_indexes.clone()
    }

    /// Returns what the file should have, if that differs. A start removes the copied indexes from a longer list.
    fn find_unwritten_indexes(&self) -> Option<HeightRanges> {
        let indexes = self.overdue_indexes.compute_intersection(&self.existing_indexes);
        let has_grown = !indexes.compute_difference(&self.written_indexes).is_empty();
        (has_grown || indexes.is_empty() != self.written_indexes.is_empty()).then_some(indexes)
    }
}

impl Results {
    pub fn record_stated_results(&self, stated: StatedResults, has_service: bool) {
        if let Some(mut missing) = self.missing_results.as_ref().map(lock) {
            (missing.stated, missing.has_service) = (stated, has_service);
        }
    }

    /// `f + 1` members have signed the results at `indexes`.
    pub(super) fn record_unobtained_results(&self, indexes: &HeightRanges) {
        self.missing_results
            .iter()
            .for_each(|missing| lock(missing).existing_indexes.extend(indexes.iter_ranges()));
    }

    /// Blocks on the disk.
    pub(super) fn update_missing_results(&self) -> io::Result<()> {
        let Some(missing) = &self.missing_results else { return Ok(()) };
        let held = self.get_held_results();
        let first_index = self.reader.get_lowest_index().max(held.expired_end_index);
        let retained_indexes = first_index..self.reader.get_message_count();
        let mut state = lock(missing);
        let overdue_indexes = state.update_overdue_indexes(Instant::now(), retained_indexes, &held);
        let (path, unwritten_indexes) = (state.path.clone(), state.find_unwritten_indexes());
        drop(state);
        let outcome = unwritten_indexes.map_or(Ok(()), |indexes| {
            replace_file(&path, &mut &serde_json::to_vec(&indexes)?[..]).map_err(io::Error::other)?;
            lock(missing).written_indexes = indexes;
            Ok(())
        });
        lock(&self.held_results).missing_ranges = overdue_indexes;
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update_indexes(
        missing: &mut MissingResults,
        now: Instant,
        retained_indexes: Range<u64>,
        index_ranges: HeightRanges,
    ) -> String {
        let held = HeldResults { index_ranges, ..HeldResults::default() };
        missing.update_overdue_indexes(now, retained_indexes, &held).to_string()
    }

    #[test]
    fn reports_only_what_has_been_missing_for_the_timeout_and_a_correct_source_states() {
        let stated = StatedResults { member_indexes: (30..=59).into(), upstream_indexes: (10..=19).into() };
        let (mut missing, started_at) =
            (MissingResults { stated, ..MissingResults::default() }, Instant::now());
        for (time_s, end_index, stored_indexes, expected) in [
            (0, 50, 20..=39, "none"),
            (9, 100, 20..=39, "none"),
            (10, 100, 20..=39, "10 to 19, 40 to 49"),
            (20, 100, 20..=39, "10 to 19, 40 to 59"),
            (21, 100, 10..=59, "none"),
        ] {
            let now = started_at + Duration::from_secs(time_s);
            assert_eq!(update_indexes(&mut missing, now, 0..end_index, stored_indexes.into()), expected);
        }
    }

    #[test]
    fn reports_a_result_that_the_members_have_pruned_until_it_expires() {
        let stated = StatedResults { member_indexes: (30..=59).into(), upstream_indexes: (10..=19).into() };
        let (mut missing, now) = (MissingResults { stated, ..MissingResults::default() }, Instant::now());
        assert_eq!(update_indexes(&mut missing, now, 0..60, (50..=59).into()), "none");
        missing.stated = StatedResults::default();
        assert_eq!(update_indexes(&mut missing, now + COPY_TIMEOUT, 0..60, (50..=59).into()), "30 to 49");
        assert_eq!(missing.find_unwritten_indexes(), Some((30..=49).into()));
        assert_eq!(update_indexes(&mut missing, now + COPY_TIMEOUT, 60..60, (50..=59).into()), "none");
    }
}
