//! Retention: a block that an honest host can read disappears only by pruning or by injected damage. A host prunes only if
//! it is no archive, the block is older than the retention period, and a snapshot on its disk covers the block.

use std::collections::BTreeMap;

use stockade_types::HeightRanges;

use super::require;
use crate::{HostId, Simulation, Violation, fault::BENIGN_CLOCK_OFFSET_MS};

#[derive(Default)]
pub(crate) struct RetentionChecker {
    /// The heights that each host could read at its last check, without those that a fault has taken since.
    readable_heights: BTreeMap<HostId, HeightRanges>,
    /// Of all hosts.
    pub damaged_heights: HeightRanges,
}

impl RetentionChecker {
    pub fn record_damage(&mut self, host: HostId, height: u64) {
        self.readable_heights.entry(host).or_default().remove_range(height..=height);
        self.damaged_heights.insert_range(height..=height);
    }

    /// A power loss takes unsynced blocks, and a replacement of the disk takes all.
    pub fn record_loss_above(&mut self, host: HostId, height: u64) {
        self.readable_heights.entry(host).or_default().remove_range(height + 1..=u64::MAX);
    }
}

impl Simulation {
    /// Call it before and after anything but an appended block changes the disk of `host`.
    pub(crate) fn check_retention(&mut self, host: HostId) -> Result<(), Violation> {
        let readable = self.hosts[host].disk.get_readable_ranges();
        let previous =
            self.checkers.retention.readable_heights.insert(host, readable.clone()).unwrap_or_default();
        let lost = previous.compute_difference(&readable);
        let Some(height) = lost.get_last_height().filter(|_| self.hosts[host].is_honest) else {
            return Ok(());
        };
        let retention = self.get_retention(host);
        require!(retention.is_some(), Durability, "the archive at host {host} has lost the heights {lost:?}");
        let blocks = self.get_blocks();
        // A host with a full disk advances block time by itself, from a block whose time can be ahead of the true one.
        let newest_ms = blocks.last().map_or(0, |block| block.header.timestamp_ms);
        let now_ms = newest_ms.max(self.get_unix_ms() + BENIGN_CLOCK_OFFSET_MS as u64);
        let age_ms = now_ms - blocks[height as usize - 1].header.timestamp_ms;
        require!(
            retention.is_some_and(|retention| u128::from(age_ms) >= retention.duration.as_millis()),
            Durability,
            "host {host} has lost the heights {lost:?}, of which the last is only {age_ms} ms old"
        );
        require!(
            self.list_snapshot_heights(host).last() >= Some(&height),
            Durability,
            "host {host} has lost the heights {lost:?}, which none of its snapshots covers"
        );
        Ok(())
    }
}
