//! Retention: a block that an honest host can read disappears only by pruning or by injected damage. A host prunes only if
//! it is no archive, the block is older than the retention period, and a snapshot on its disk covers the block. Only a message that
//! has not expired keeps a checkpoint from allowing that.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{Checkpoint, FinalBlock, HeightRanges};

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

/// Checks that the replay of `checkpoint`, below which pruning stops, starts at the oldest block with a live message.
pub(super) fn check_replay_height(
    host: HostId,
    checkpoint: &Checkpoint,
    blocks: &[Arc<FinalBlock>],
) -> Result<(), Violation> {
    let Checkpoint { height, replay_from_height, .. } = *checkpoint;
    let to_second = |time_ms| time_ms / 1_000;
    let blocks = &blocks[..height as usize];
    let block_time_s = blocks.last().map_or(0, |block| to_second(block.header.timestamp_ms));
    let has_live_message = |block: &&Arc<FinalBlock>| {
        block.messages.iter().any(|message| to_second(message.expires_at_ms) >= block_time_s)
    };
    let expected = blocks.iter().find(has_live_message).map_or(height + 1, |block| block.header.height);
    require!(
        replay_from_height == expected,
        Liveness,
        "the checkpoint of host {host} at height {height} has replay_from_height {replay_from_height}, not {expected}"
    );
    Ok(())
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
