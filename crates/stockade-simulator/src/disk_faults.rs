//! Damaged and full disks.
//!
//! Invariant: corruption affects only blocks that a start does not replay, since the simulated start cannot set its log back.

use std::time::Duration;

use fastrand::Rng;
use stockade_replica::{Input, StorageInput};
use stockade_types::{HistoryReader, ReplicaId};

use crate::{
    Fault, HostId, MembershipChange, Scenario, Simulation,
    damage::{DamageCause, Item},
};

/// The scenarios of 10^9 seeds from this one have retention, archives, corrupted blocks and full disks.
pub const FIRST_DISK_FAULT_SEED: u64 = 1_000_000_000;
/// Space is counted in blocks.
const RESERVE_BLOCKS: u64 = 16;
const READ_ERROR_BLOCK_COUNT: usize = 20;

#[derive(Clone, Debug)]
pub enum DiskFault {
    /// Corrupts the records of up to `block_count` consecutive blocks, or else one batch of each, until they are repaired.
    /// `position` selects the first block, from 0.0 for the oldest to 1.0 for the newest that a start does not replay.
    CorruptBlocks { position: f64, block_count: usize, is_record: bool },
    /// Leaves space for this many more blocks, until the heal.
    LimitSpace { free_block_count: u64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Space {
    /// At least twice the reserve is free.
    #[default]
    Spare,
    Sufficient,
    Low,
    /// The driver appends nothing.
    Exhausted,
}

impl Simulation {
    pub(crate) fn apply_disk_fault(&mut self, host: HostId, fault: DiskFault) {
        let disk = &mut self.hosts[host].disk;
        match fault {
            DiskFault::CorruptBlocks { position, block_count, is_record } => {
                let held_ranges = disk.get_held_ranges();
                let heights = held_ranges.iter_ranges().flatten();
                let replay_height = disk.get_replay_height();
                let heights: Vec<_> = heights.take_while(|&height| height < replay_height).collect();
                let first_index = (position * heights.len().saturating_sub(1) as f64) as usize;
                for &height in heights.iter().skip(first_index).take(block_count) {
                    let batch = disk.read_final_block(height).and_then(|block| block.batches.last().copied());
                    let item =
                        if is_record { Some(Item::Record) } else { batch.map(|tip| Item::Batch(tip.digest)) };
                    if let Some(item) = item {
                        disk.damage.damage_item(height, item, DamageCause::Corruption);
                        self.checkers.retention.record_damage(host, height);
                    }
                }
            }
            DiskFault::LimitSpace { free_block_count } => {
                disk.max_block_count = Some(disk.get_held_ranges().count_heights() + free_block_count);
            }
        }
    }

    /// Handles [`Fault::ReportDamage`].
    pub(crate) fn fail_newest_reads(&mut self, host: HostId) {
        let disk = &mut self.hosts[host].disk;
        for height in (disk.get_first_height()..=disk.get_height()).rev().take(READ_ERROR_BLOCK_COUNT) {
            disk.damage.damage_item(height, Item::Record, DamageCause::ReadError);
            disk.damage.record_finding(height);
            self.checkers.retention.record_damage(host, height);
        }
        self.report_history(host);
    }

    /// Measures the free space of a running host, and tells its replica about a change.
    pub(crate) fn update_space(&mut self, host_id: HostId) -> Space {
        let host = &mut self.hosts[host_id];
        let count_free_blocks =
            |max_count: u64| max_count.saturating_sub(host.disk.get_held_ranges().count_heights());
        let space = match host.disk.max_block_count.map(count_free_blocks) {
            Some(free_count) if free_count < RESERVE_BLOCKS / 8 => Space::Exhausted,
            Some(free_count) if free_count < RESERVE_BLOCKS => Space::Low,
            Some(free_count) if free_count < 2 * RESERVE_BLOCKS => Space::Sufficient,
            _ => Space::Spare,
        };
        let process = host.process.as_mut().expect("the host has a process");
        if std::mem::replace(&mut process.space, space) != space {
            self.push_input(host_id, Input::SpaceLow(space >= Space::Low));
            self.push_storage_input(host_id, StorageInput::SpareSpace(space == Space::Spare));
        }
        space
    }
}

impl Scenario {
    /// Makes one or two members archives, and may replace one of them with a learner. The disk faults have no budget.
    pub(crate) fn add_disk_faults(&mut self, rng: &mut Rng) {
        let member_count = self.config.member_count;
        self.config.archives = (0..rng.usize(1..=2)).map(|_| rng.usize(..member_count)).collect();
        let archive = self.config.archives[0];
        for _ in 0..rng.usize(..8) {
            let host = if rng.bool() { archive } else { rng.usize(..member_count) };
            // Few positions, so that several hosts lose the same blocks.
            let (position, block_count) = (f64::from(rng.u8(..=4)) / 4.0, [1, 1, 3, 40][rng.usize(..4)]);
            let fault = DiskFault::CorruptBlocks { position, block_count, is_record: rng.bool() };
            let time = self.heal_time - self.draw_time(rng) / 2;
            self.faults.push((time, Fault::Disk { host, fault }));
        }
        for _ in 0..rng.usize(..3) {
            let (host, fault) =
                (rng.usize(..member_count), DiskFault::LimitSpace { free_block_count: rng.u64(..100) });
            self.faults.push((self.draw_time(rng), Fault::Disk { host, fault }));
        }
        let has_change = self.faults.iter().any(|(_, fault)| matches!(fault, Fault::ChangeMembership(_)));
        if rng.bool() && !has_change && self.faulty_members.iter().all(|&(host, _)| host != archive) {
            self.config.archives.push(member_count + self.config.twins.len());
            let [learners, removed] = [member_count, archive].map(|index| vec![ReplicaId::from_index(index)]);
            let time = self.heal_time - Duration::from_millis(rng.u64(1..4000));
            self.faults
                .push((time, Fault::ChangeMembership(MembershipChange::AddLearners { learners, removed })));
        }
    }
}
