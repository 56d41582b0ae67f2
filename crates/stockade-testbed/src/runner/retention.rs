//! Checks that a ready replica holds every message of the retention period.
//!
//! Invariant: the times come from certified receipts and the runner's clock, and never from the checked replica.
//! Memory: one entry per block in which this host has a receipt, if the scenario sets `retention_s`.

use std::collections::BTreeMap;

use serde::Serialize;
use stockade_client::SavedMessage;
use stockade_types::{MemberSet, ReplicaId};

use crate::{
    clock::get_unix_ms,
    scenario::{FaultKind, GroupLayout, Scenario},
};

/// The start of the part of a replica's log that has no gap, and the time after the replica had stated it.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct LogStart {
    pub first_index: u64,
    pub unix_ms: u64,
}

impl LogStart {
    pub fn new(first_index: u64) -> Self {
        Self { first_index, unix_ms: get_unix_ms() }
    }
}

#[derive(Default)]
pub(super) struct RetentionCheck {
    /// The least age of a pruned block by the runner's clock. `None` if no replica prunes.
    pub min_age_ms: Option<i64>,
    /// The members that never prune.
    pub archives: MemberSet,
    /// By the first index of each block.
    timestamps_ms: BTreeMap<u64, u64>,
    /// Each is reported once.
    reported_replicas: MemberSet,
}

impl RetentionCheck {
    pub fn new(scenario: &Scenario, layout: &GroupLayout) -> anyhow::Result<Self> {
        let Some(retention_s) = scenario.get_retention_s() else {
            return Ok(Self { archives: layout.members, ..Self::default() });
        };
        // A replica's clock, and with it the block time, is ahead by at most this.
        let offsets_s = scenario.faults.iter().map(|fault| match fault.kind {
            FaultKind::ClockOffset { offset_s } => offset_s,
            _ => 0.0,
        });
        Ok(Self {
            min_age_ms: Some(((retention_s as f64 - offsets_s.fold(0.0, f64::max)) * 1000.0) as i64),
            archives: layout.select_initially(&scenario.archives)?,
            ..Self::default()
        })
    }

    pub fn record_message(&mut self, saved: &SavedMessage) {
        if self.min_age_ms.is_some() {
            let summary = &saved.to_receipt().proof.summaries[0];
            self.timestamps_ms.insert(summary.first_index, summary.timestamp_ms);
        }
    }

    /// Returns the violation, unless `replica` has had one.
    pub fn check_start(&mut self, replica: ReplicaId, start: LogStart) -> Option<String> {
        let (min_age_ms, first_index) = (self.min_age_ms?, start.first_index);
        let (index, &timestamp_ms) = self.timestamps_ms.range(..first_index).next_back()?;
        let age_ms = start.unix_ms as i64 - timestamp_ms as i64;
        if age_ms >= min_age_ms || self.reported_replicas.contains(replica) {
            return None;
        }
        self.reported_replicas.insert(replica);
        Some(format!(
            "replica {replica} has first_index {first_index}, but index {index} is only {age_ms} ms old; \
             expected at least {min_age_ms} ms"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_start_below_the_retention_period() {
        let text = "config.snapshots.retention_s = 10\n\
            faults = [{ kind = 'clock_offset', start_s = 1, targets = 0, offset_s = 2 }]";
        let scenario = Scenario::from_toml(text, &[]).unwrap();
        let mut check =
            RetentionCheck::new(&scenario, &GroupLayout::new(&scenario, 0, None).unwrap()).unwrap();
        check.timestamps_ms = [(0, 1_000), (5, 2_000), (9, 3_000)].into();
        let mut check_start = |first_index, unix_ms| {
            check.check_start(ReplicaId::from_index(1), LogStart { first_index, unix_ms })
        };
        assert_eq!([check_start(0, 0), check_start(5, 9_000), check_start(9, 10_000)], [None, None, None]);
        assert!(check_start(9, 9_999).unwrap().contains("index 5 is only 7999 ms old"));
    }
}
