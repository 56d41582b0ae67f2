//! Recoveries from backups and a disk with random ranges, certificates, damage and edits, compared with a model.
//!
//! The recovered log must equal the union of the blocks that the backups and the disk prove together.

use std::{collections::BTreeSet, sync::Arc};

use stockade_types::*;

use super::fixture::*;
use crate::*;

const BLOCK_COUNT: u64 = 16;
/// The member to which the plan is applied. It signs nothing.
const ARCHIVE_INDEX: usize = 3;

/// A change that a hostile member makes to one record of its backup. The record's checksum stays valid.
#[derive(Clone, Copy, Debug)]
enum Edit {
    Payload,
    Expiry,
    MessageLocation,
    Certificate,
    /// The record also lists the batch of the preceding block.
    LaneRange,
}

const EDITS: [Edit; 5] =
    [Edit::Payload, Edit::Expiry, Edit::MessageLocation, Edit::Certificate, Edit::LaneRange];

impl Edit {
    fn apply(self, fixture: &Fixture, chain: &[TestBlock], entry: &mut TestBlock) {
        let (block, height) = (Arc::make_mut(&mut entry.block), entry.batches[0].header.sequence as usize);
        match self {
            Self::Payload => {
                let payloads = Vec::from_iter((0..height).map(|index| format!("forged-{index}")));
                let payloads = Vec::from_iter(payloads.iter().map(|payload| (0, payload.as_str())));
                let forged = fixture.build_message_chain(&payloads).remove(height - 1);
                *block = FinalBlock { certificate: block.certificate.take(), ..(*forged.block).clone() };
                entry.batches = forged.batches;
            }
            Self::Expiry => block.messages[0].expires_at_ms += 1,
            Self::MessageLocation => block.messages[0].entry_index += 1,
            Self::Certificate => {
                let mut certificate = (**chain[height - 1].block.certificate.as_ref().unwrap()).clone();
                certificate.signatures[0].signature.0[0] ^= 1;
                block.certificate = Some(certificate.into());
            }
            Self::LaneRange if height > 1 => {
                entry.batches.insert(0, chain[height - 2].batches[0].clone());
                block.batches.insert(0, entry.batches[0].to_tip());
                block.messages[0].batch_index = 1;
            }
            Self::LaneRange => {}
        }
    }
}

/// What one backup or disk stores.
#[derive(Clone, Debug, Default)]
struct BackupLayout {
    /// The log also has the heights from 1 to this one, below a gap.
    earlier_height: u64,
    first_height: u64,
    stored_height: u64,
    /// Of the checkpoint and a certified snapshot. A pruned log starts at that block.
    snapshot_height: Option<u64>,
    certified_heights: BTreeSet<u64>,
    damaged_records: BTreeSet<u64>,
    damaged_batches: BTreeSet<u64>,
    edit: Option<(u64, Edit)>,
}

impl BackupLayout {
    fn list_heights(&self) -> impl Iterator<Item = u64> + use<> {
        (1..=self.earlier_height).chain(self.first_height..=self.stored_height)
    }

    fn has_record(&self, height: u64) -> bool {
        self.list_heights().any(|held| held == height) && !self.damaged_records.contains(&height)
    }

    fn copy_block(&self, fixture: &Fixture, chain: &[TestBlock], height: u64) -> TestBlock {
        let TestBlock { block, batches } = &chain[height as usize - 1];
        let certificate = block.certificate.clone().filter(|_| self.certified_heights.contains(&height));
        let block = Arc::new(FinalBlock { certificate, ..(**block).clone() });
        let mut entry = TestBlock { block, batches: batches.clone() };
        if let Some((_, edit)) = self.edit.filter(|&(edited_height, _)| edited_height == height) {
            edit.apply(fixture, chain, &mut entry);
        }
        entry
    }

    fn write_log(&self, fixture: &Fixture, index: usize, chain: &[TestBlock]) {
        let writer = stockade_storage::open(&fixture.get_member(index).storage, drop).unwrap().writer;
        let checkpoint =
            self.snapshot_height.map(|height| Arc::new(fixture.create_checkpoint(&chain[..height as usize])));
        for height in self.list_heights() {
            if height == self.first_height && height > 1 {
                writer.install_checkpoint(checkpoint.clone().unwrap(), Vec::new(), height - 1);
            }
            let records = list_records(&[self.copy_block(fixture, chain, height)], &[]);
            records.into_iter().for_each(|record| writer.append(record));
        }
        if let Some(checkpoint) = checkpoint.filter(|_| self.first_height == 1) {
            writer.append(LogRecord::Checkpoint(checkpoint));
        }
    }

    fn add_snapshot_and_damage(&self, fixture: &Fixture, directory: &std::path::Path, chain: &[TestBlock]) {
        if let Some(height) = self.snapshot_height {
            fixture.certify_snapshot(&fixture.write_snapshot(directory, &chain[..height as usize]), 2);
        }
        // Storage format version 1 has no summary copies.
        std::fs::remove_file(directory.join("summaries")).unwrap();
        for &height in &self.damaged_records {
            damage_pattern(directory, &encode(&chain[height as usize - 1].block.summary));
        }
        for &height in &self.damaged_batches {
            damage_pattern(directory, &chain[height as usize - 1].batches[0].encoding);
        }
    }

    fn write_backup(&self, fixture: &Fixture, index: usize, chain: &[TestBlock]) {
        self.write_log(fixture, index, chain);
        let directory = fixture.get_backup_directory(index);
        create_backup(&fixture.get_member(index).storage, &directory).unwrap();
        fixture.delete_disk(index);
        self.add_snapshot_and_damage(fixture, &directory, chain);
    }
}

struct Generator(u64);

impl Generator {
    fn new(seed: u64) -> Self {
        Self(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15))
    }

    fn draw_integer(&mut self, min: u64, max: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        min + (self.0 >> 33) % (max + 1 - min)
    }

    fn draw_heights(&mut self, layout: &BackupLayout, mean_interval: u64) -> BTreeSet<u64> {
        layout.list_heights().filter(|_| self.draw_integer(1, mean_interval) == 1).collect()
    }

    /// About half of the layouts are pruned, and half of those have a gap.
    fn draw_layout(&mut self, max_height: u64) -> BackupLayout {
        let is_pruned = max_height > 2 && self.draw_integer(0, 1) == 1;
        let first_height = if is_pruned { self.draw_integer(2, max_height - 1) } else { 1 };
        let stored_height = self.draw_integer(first_height + 1, first_height + 11).min(max_height);
        let snapshot_height = match first_height {
            1 => (self.draw_integer(0, 1) == 0).then(|| self.draw_integer(1, stored_height)),
            _ => Some(first_height),
        };
        let earlier_height = self.draw_integer(0, 1) * self.draw_integer(0, first_height.saturating_sub(2));
        let layout = BackupLayout {
            earlier_height,
            first_height,
            stored_height,
            snapshot_height,
            ..Default::default()
        };
        BackupLayout {
            certified_heights: self.draw_heights(&layout, 3).into_iter().chain([stored_height]).collect(),
            damaged_records: self.draw_heights(&layout, 5),
            damaged_batches: self.draw_heights(&layout, 10),
            ..layout
        }
    }

    fn draw_layouts(&mut self) -> Vec<BackupLayout> {
        (0..self.draw_integer(2, 3)).map(|_| self.draw_layout(BLOCK_COUNT)).collect()
    }
}

/// Returns the newest certified height that `layouts` reach through consecutive records from `first_height`.
fn find_certified_height(layouts: &[BackupLayout], first_height: u64) -> Option<u64> {
    let list_holders = |height| layouts.iter().filter(move |layout| layout.has_record(height));
    let heights = (first_height..).take_while(|&height| list_holders(height).next().is_some());
    heights
        .filter(|height| list_holders(*height).any(|layout| layout.certified_heights.contains(height)))
        .last()
}

/// Returns the certified height of a plan.
fn compute_last_height(layouts: &[BackupLayout]) -> u64 {
    let start_heights = layouts.iter().filter_map(|layout| layout.snapshot_height).chain([0]);
    // The state after a block needs the certificate of that block or of a later one.
    let first_heights = start_heights.flat_map(|height| [height, height + 1]);
    first_heights.filter_map(|height| find_certified_height(layouts, height)).max().unwrap_or(0)
}

/// Returns the heights up to `last_height` that are whole in one of `layouts`, and that they prove together.
fn compute_provable_heights(layouts: &[BackupLayout], last_height: u64) -> HeightRanges {
    let is_provable = |height: &u64| {
        layouts.iter().any(|layout| layout.has_record(*height) && !layout.damaged_batches.contains(height))
            && find_certified_height(layouts, *height).is_some()
    };
    (1..=last_height).filter(is_provable).collect()
}

/// Recovers the archive, and returns the plan's certified height and the heights whose messages the archive has.
fn recover_archive(
    fixture: &Fixture,
    layouts: &[BackupLayout],
    disk: Option<&BackupLayout>,
) -> Result<(u64, HeightRanges), RecoveryError> {
    let (chain, epochs) = (fixture.build_expiring_chain(BLOCK_COUNT), &fixture.group.epochs);
    let (mut backups, mut stateless_backups) = (Vec::new(), Vec::new());
    for (index, layout) in layouts.iter().enumerate() {
        layout.write_backup(fixture, index, &chain);
        match OpenedBackup::open(&fixture.get_backup_directory(index), epochs)? {
            OpenedBackup::Usable(backup) => backups.push(backup),
            OpenedBackup::Stateless(backup) => stateless_backups.push(backup),
        }
    }
    backups.extend(merge_with_stateless_backups(
        &backups,
        &stateless_backups,
        epochs,
        &fixture.get_backup_directory(9),
    )?);
    if backups.is_empty() {
        return Ok(Default::default());
    }
    let (plan, backup) = create_plan(&backups, fixture.create_plan_options(&[]), create_no_changes)?;
    let mut recovery = Recovery::resume(backup, plan)?;
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup)?;
    let archive = LocalMember { retention_s: None, ..fixture.get_member(ARCHIVE_INDEX) };
    if let Some(disk) = disk {
        disk.write_log(fixture, ARCHIVE_INDEX, &chain);
        disk.add_snapshot_and_damage(fixture, &archive.storage.directory, &chain);
    }
    apply_plan(&recovery, backup, &archive)?;
    let (reader, last_height) =
        (locked_disk::LockedDisk::open(&archive.storage)?.storage.reader, backup.certified_height);
    assert_eq!(
        reader.get_certified_height(),
        last_height + 2,
        "the archive does not start at the closing block"
    );
    let is_readable = |&height: &u64| {
        let (messages, expected) =
            (reader.read_messages(height, 0..usize::MAX, usize::MAX), &chain[height as usize - 1]);
        let is_true = |messages: &Vec<Message>| *messages == expected.batches[0].messages;
        assert!(messages.iter().all(is_true), "height {height} has a false message");
        messages.is_ok()
            && reader.read_block(height).unwrap().messages[0].expires_at_ms
                == expected.block.messages[0].expires_at_ms
    };
    Ok((last_height, (1..=last_height).filter(is_readable).collect()))
}

fn create_fixture() -> Fixture {
    Fixture { header_version: RULES_VERSION, ..Fixture::new() }
}

/// No backup is made of `disk`, so it proves a block of a backup only if the backups have proven that block.
fn check_recovery(layouts: &[BackupLayout], disk: Option<&BackupLayout>) -> Result<(), String> {
    let (last_height, heights) =
        recover_archive(&create_fixture(), layouts, disk).map_err(|error| error.to_string())?;
    let expected_height = compute_last_height(layouts);
    let (disks, logs) = (Vec::from_iter(disk.cloned()), Vec::from_iter(layouts.iter().chain(disk).cloned()));
    let min_heights = compute_provable_heights(layouts, last_height)
        .compute_union(&compute_provable_heights(&disks, last_height));
    let lost_heights = min_heights.compute_difference(&heights);
    // A log that is extended in place also keeps its unproven blocks.
    let own_heights = disks.iter().flat_map(BackupLayout::list_heights).collect();
    let max_heights = compute_provable_heights(&logs, last_height).compute_union(&own_heights);
    let unproven_heights = heights.compute_difference(&max_heights);
    (last_height == expected_height && lost_heights.is_empty() && unproven_heights.is_empty()).then_some(()).ok_or(format!(
        "last_height={last_height}, expected {expected_height}; lost {lost_heights}; unproven {unproven_heights}"
    ))
}

/// An edit must cost no block of the other backups, unless the plan fails and names the edited backup.
fn check_edited_recovery(layouts: &[BackupLayout], edited_index: usize) -> Result<(), String> {
    let fixture = create_fixture();
    let honest_layouts = Vec::from_iter(layouts.iter().filter(|layout| layout.edit.is_none()).cloned());
    let edited_directory = fixture.get_backup_directory(edited_index);
    match recover_archive(&fixture, layouts, None) {
        Ok((last_height, heights)) => {
            let lost_heights =
                compute_provable_heights(&honest_layouts, last_height).compute_difference(&heights);
            let is_complete = last_height >= compute_last_height(&honest_layouts) && lost_heights.is_empty();
            is_complete.then_some(()).ok_or(format!("last_height={last_height}; lost {lost_heights}"))
        }
        Err(RecoveryError::InvalidBackup { directory, .. }) if directory == edited_directory => Ok(()),
        Err(RecoveryError::RefutedBackup { directories, .. }) if directories == [edited_directory] => Ok(()),
        Err(error) => Err(error.to_string()),
    }
}

fn check_seeds(check_seed: impl Fn(&mut Generator) -> Result<(), String>) {
    let read_variable =
        |name, default: u64| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (first_seed, seed_count) =
        (read_variable("MERGE_FIRST_SEED", 0), read_variable("MERGE_SEED_COUNT", 40));
    let find_failure =
        |seed| check_seed(&mut Generator::new(seed)).err().map(|error| format!("seed={seed}: {error}"));
    let failures: Vec<_> = (first_seed..first_seed + seed_count).filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn recovery_equals_the_union_of_the_provable_blocks_of_random_backups() {
    check_seeds(|generator| {
        let layouts = generator.draw_layouts();
        check_recovery(&layouts, None).map_err(|error| format!("{error}: {layouts:?}"))
    });
}

#[test]
fn recovery_also_keeps_the_provable_blocks_of_a_random_disk() {
    check_seeds(|generator| {
        let layouts = generator.draw_layouts();
        let last_height = compute_last_height(&layouts);
        let disk = (last_height > 0).then(|| generator.draw_layout(last_height));
        check_recovery(&layouts, disk.as_ref())
            .map_err(|error| format!("{error}: {layouts:?}, disk={disk:?}"))
    });
}

#[test]
fn edited_backup_is_named_or_costs_no_block_of_the_others() {
    check_seeds(|generator| {
        let mut layouts = generator.draw_layouts();
        let index = generator.draw_integer(0, layouts.len() as u64 - 1) as usize;
        let heights = Vec::from_iter(layouts[index].list_heights());
        let height = heights[generator.draw_integer(0, heights.len() as u64 - 1) as usize];
        layouts[index].edit =
            Some((height, EDITS[generator.draw_integer(0, EDITS.len() as u64 - 1) as usize]));
        layouts[index].damaged_records.remove(&height);
        layouts[index].damaged_batches.retain(|&damaged| damaged != height && damaged + 1 != height);
        check_edited_recovery(&layouts, index).map_err(|error| format!("{error}: {layouts:?}"))
    });
}

/// Checks backups with the given stored heights, snapshot height and damaged records. Every third block has a certificate.
fn check_damaged_records(
    backups: &[(std::ops::RangeInclusive<u64>, Option<u64>, &[u64])],
    expected_height: u64,
) {
    let layouts =
        Vec::from_iter(backups.iter().map(|(heights, snapshot_height, damaged_records)| BackupLayout {
            first_height: *heights.start(),
            stored_height: *heights.end(),
            snapshot_height: *snapshot_height,
            certified_heights: (3..=BLOCK_COUNT).step_by(3).collect(),
            damaged_records: damaged_records.iter().copied().collect(),
            ..BackupLayout::default()
        }));
    assert_eq!(compute_last_height(&layouts), expected_height);
    check_recovery(&layouts, None).unwrap();
}

#[test]
fn merges_a_backup_that_overlaps_the_longest_only_above_its_damage() {
    check_damaged_records(&[(1..=9, None, &[4]), (8..=12, Some(8), &[])], 12);
}

#[test]
fn merges_a_backup_that_ends_directly_below_the_longest() {
    check_damaged_records(&[(1..=6, None, &[]), (7..=12, Some(7), &[])], 12);
}

#[test]
fn merges_a_backup_that_only_a_third_links_to_the_longest() {
    check_damaged_records(&[(1..=6, None, &[]), (5..=9, Some(5), &[]), (9..=12, Some(9), &[])], 12);
}

#[test]
fn merges_a_pruned_backup_whose_damage_directly_follows_its_snapshot() {
    check_damaged_records(&[(1..=6, None, &[]), (4..=12, Some(4), &[5])], 12);
}

#[test]
fn merges_pruned_backups_of_which_none_reaches_a_certificate_alone() {
    check_damaged_records(&[(4..=12, Some(4), &[6]), (4..=12, Some(4), &[5])], 12);
}

#[test]
fn continues_above_a_lost_block_from_a_snapshot_that_needs_a_block_of_another_backup() {
    check_damaged_records(&[(1..=12, None, &[4]), (1..=12, Some(7), &[4, 8])], 12);
}

#[test]
fn keeps_the_checkpoint_of_a_merged_backup_with_blocks_above_a_gap() {
    check_damaged_records(&[(1..=6, None, &[4]), (6..=12, Some(6), &[7])], 6);
}

#[test]
fn uses_a_backup_whose_damage_separates_its_checkpoint_from_the_next_certificate() {
    check_damaged_records(&[(1..=12, Some(7), &[8])], 6);
}

/// The merge verifies no more blocks than the longest backup does, since each certified block lacks its batch.
#[test]
fn keeps_the_blocks_that_only_the_damaged_blocks_of_another_backup_prove() {
    let longest = BackupLayout {
        earlier_height: 8,
        first_height: 10,
        stored_height: 13,
        snapshot_height: Some(10),
        certified_heights: [1, 13].into(),
        damaged_records: [4, 6, 7].into(),
        ..BackupLayout::default()
    };
    let other = BackupLayout {
        first_height: 1,
        stored_height: 6,
        certified_heights: [4, 6].into(),
        damaged_batches: [4, 6].into(),
        ..BackupLayout::default()
    };
    check_recovery(&[longest, other], None).unwrap();
}

#[test]
fn reports_a_damaged_last_record_but_refuses_a_truncated_one() {
    let fixture = Fixture::new();
    let chain = fixture.build_expiring_chain(3);
    let directory = fixture.write_disk(0, list_records(&chain, &[]), None).directory;
    let summary = encode(&chain[2].block.summary);
    let path = damage_pattern(&directory, &summary);
    let report = fixture.open_backup(0).verify().unwrap();
    assert_eq!((report.certified_height, report.is_end_unread), (2, true));

    let content = std::fs::read(&path).unwrap();
    let offset = content.windows(summary.len() - 1).position(|window| window == &summary[1..]).unwrap();
    std::fs::write(path, &content[..offset]).unwrap();
    let error = Backup::open(&directory, &fixture.group.epochs).err().unwrap();
    assert!(error.to_string().contains("files are missing"), "{error}");
}
