//! The results that an upstream has stated it lacks.

use std::collections::BTreeMap;

use stockade_client::Inventory;
use stockade_results::ResultClaims;
use stockade_types::{HeightRanges, Membership, ReplicaId};

use crate::service::exclude_claimed_indexes;

/// More than a correct source states.
pub(super) const MAX_CLAIMED_RANGES: usize = 1_024;

/// The messages whose results a source will not add to its claim.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AbsentResults {
    /// Its service gave no results for them.
    pub resultless_indexes: HeightRanges,
    /// Its service has applied or skipped them. They include `resultless_indexes`.
    pub passed_indexes: HeightRanges,
}

impl AbsentResults {
    pub fn from_inventory(inventory: &Inventory) -> Self {
        let resultless_indexes: HeightRanges =
            inventory.resultless_indexes.iter_ranges().rev().take(MAX_CLAIMED_RANGES).collect();
        let mut passed_indexes = resultless_indexes.clone();
        passed_indexes.extend(inventory.passed_end_index.checked_sub(1).map(|last_index| 0..=last_index));
        Self { resultless_indexes, passed_indexes }
    }

    /// Returns what a quorum states and no source claims. Too few members then remain to sign a result.
    pub fn from_statements(
        membership: &Membership,
        claims: &ResultClaims,
        statements: &BTreeMap<ReplicaId, Self>,
    ) -> Self {
        let select_indexes = |get_indexes: fn(&Self) -> &HeightRanges| {
            let stated =
                membership.members.iter().filter_map(|member| statements.get(&member)).map(get_indexes);
            let indexes = HeightRanges::from_overlaps(
                stated.flat_map(HeightRanges::iter_ranges),
                membership.thresholds.quorum,
            );
            exclude_claimed_indexes(&indexes, claims)
        };
        Self {
            resultless_indexes: select_indexes(|absent| &absent.resultless_indexes),
            passed_indexes: select_indexes(|absent| &absent.passed_indexes),
        }
    }
}
