//! Finds the results that a follower should have copied, and has not.
//!
//! Invariant: an index is reported only if it has been retained, claimed and missing for [`COPY_TIMEOUT`], and is reported
//! within twice that time. `f` members cannot cause a report.
//! Memory: four sets, which the claims and the stored results bound.

use std::time::Duration;

use stockade_results::ResultClaims;
use stockade_types::{HeightRanges, Instant, Membership};

/// The claims are polled every 2 s, and unrequested results are copied every 4 s.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct MissingResults {
    member_indexes: HeightRanges,
    upstream_indexes: HeightRanges,
    /// Missing since `sampled_at`.
    candidate_indexes: HeightRanges,
    sampled_at: Instant,
    overdue_indexes: HeightRanges,
}

impl MissingResults {
    /// A holder that is no member is a configured upstream.
    pub fn set_claims(&mut self, membership: &Membership, claims: &ResultClaims) {
        let list_ranges = |is_member: bool| {
            let claims =
                claims.iter().filter(move |(holder, _)| membership.members.contains(**holder) == is_member);
            claims.flat_map(|(_, indexes)| indexes.iter_ranges())
        };
        self.member_indexes =
            HeightRanges::from_overlaps(list_ranges(true), membership.thresholds.one_honest);
        self.upstream_indexes = list_ranges(false).collect();
    }

    /// Returns the overdue ones of `retained_indexes`.
    pub fn update_overdue_indexes(
        &mut self,
        now: Instant,
        retained_indexes: &HeightRanges,
        stored_indexes: &HeightRanges,
    ) -> HeightRanges {
        // A follower claims all future results, also after the service has ceased to give any.
        let passed_indexes = HeightRanges::from(0..=stored_indexes.get_last_height().unwrap_or(0));
        let missing_indexes = (self.upstream_indexes.compute_intersection(&passed_indexes))
            .compute_union(&self.member_indexes)
            .compute_intersection(retained_indexes)
            .compute_difference(stored_indexes);
        if now >= self.sampled_at + COPY_TIMEOUT {
            self.overdue_indexes = std::mem::replace(&mut self.candidate_indexes, missing_indexes.clone());
            self.sampled_at = now;
        }
        self.candidate_indexes = self.candidate_indexes.compute_intersection(&missing_indexes);
        self.overdue_indexes = self.overdue_indexes.compute_intersection(&missing_indexes);
        self.overdue_indexes.clone()
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{MAX_MEMBERS, ReplicaId, testing::TestGroup};

    use super::*;

    #[test]
    fn reports_only_what_has_been_missing_for_the_timeout_and_a_correct_source_claims() {
        let claims = [(0, 0..=u64::MAX), (1, 30..=59), (MAX_MEMBERS - 1, 10..=u64::MAX)];
        let claims = claims.map(|(holder, indexes)| (ReplicaId::from_index(holder), indexes.into())).into();
        let mut missing = MissingResults::default();
        missing.set_claims(&TestGroup::new(4).membership, &claims);
        let mut update_indexes = |time_s, last_index: u64, stored_indexes: HeightRanges| {
            let now = Instant::default() + Duration::from_secs(time_s);
            Vec::from_iter(
                missing.update_overdue_indexes(now, &(0..=last_index).into(), &stored_indexes).iter_ranges(),
            )
        };
        assert_eq!(update_indexes(100, 49, (20..=39).into()), []);
        assert_eq!(update_indexes(109, 99, (20..=39).into()), []);
        assert_eq!(update_indexes(110, 99, (20..=39).into()), [10..=19, 40..=49]);
        assert_eq!(update_indexes(120, 99, (20..=39).into()), [10..=19, 40..=59]);
        assert_eq!(update_indexes(121, 99, (10..=59).into()), []);
    }
}
