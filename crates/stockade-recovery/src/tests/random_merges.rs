//! Merges of backups with random extents, certificates and damage, compared with a model of what they prove together.

use std::{collections::BTreeSet, sync::Arc};

use stockade_types::*;

use super::fixture::*;
use crate::*;

const BLOCK_COUNT: u64 = 12;

/// What one backup stores.
#[derive(Debug)]
struct BackupLayout {
    first_height: u64,
    stored_height: u64,
    /// Of the checkpoint and a certified snapshot. A pruned log starts at that block.
    snapshot_height: Option<u64>,
    certified_heights: BTreeSet<u64>,
    damaged_records: BTreeSet<u64>,
    damaged_batches: BTreeSet<u64>,
}

impl BackupLayout {
    fn has_record(&self, height: u64) -> bool {
        (self.first_height..=self.stored_height).contains(&height) && !self.damaged_records.contains(&height)
    }

    fn write_backup(&self, fixture: &Fixture, index: usize, chain: &[TestBlock]) {
        let copy_block = |TestBlock { block, batches }: &TestBlock| {
            let certificate =
                block.certificate.clone().filter(|_| self.certified_heights.contains(&block.header.height));
            TestBlock {
                block: Arc::new(FinalBlock { certificate, ..(**block).clone() }),
                batches: batches.clone(),
            }
        };
        let stored = &chain[self.first_height as usize - 1..self.stored_height as usize];
        let mut records = list_records(&Vec::from_iter(stored.iter().map(copy_block)), &[]);
        let (storage, directory) = (fixture.get_member(index).storage, fixture.get_backup_directory(index));
        let writer = stockade_storage::open(&storage, drop).unwrap().writer;
        let snapshot_chain = self.snapshot_height.map(|height| &chain[..height as usize]);
        match snapshot_chain.map(|chain| Arc::new(fixture.create_checkpoint(chain))) {
            Some(checkpoint) if self.first_height > 1 => {
                writer.install_checkpoint(checkpoint, Vec::new(), self.first_height - 1);
            }
            checkpoint => records.extend(checkpoint.map(LogRecord::Checkpoint)),
        }
        records.into_iter().for_each(|record| writer.append(record));
        writer.sync(0, None);
        drop(writer);
        create_backup(&storage, &directory).unwrap();
        if let Some(chain) = snapshot_chain {
            fixture.certify_snapshot(&fixture.write_snapshot(&directory, chain), 2);
        }
        fixture.delete_disk(index);
        // Earlier releases wrote no summary copies.
        std::fs::remove_file(directory.join("summaries")).unwrap();
        for &height in &self.damaged_records {
            damage_pattern(&directory, &encode(&chain[height as usize - 1].block.summary));
        }
        for &height in &self.damaged_batches {
            damage_pattern(&directory, &chain[height as usize - 1].batches[0].encoding);
        }
    }
}

/// Returns two or three layouts, of which about half are pruned.
fn generate_layouts(seed: u64) -> Vec<BackupLayout> {
    let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let mut draw_integer = |min: u64, max: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        min + (state >> 33) % (max + 1 - min)
    };
    let generate_layout = |_| {
        let first_height = if draw_integer(0, 1) == 0 { 1 } else { draw_integer(2, 9) };
        let stored_height = draw_integer(first_height + 2, BLOCK_COUNT + 2).min(BLOCK_COUNT);
        let snapshot_height = match first_height {
            1 => (draw_integer(0, 1) == 0).then(|| draw_integer(1, stored_height)),
            _ => Some(first_height),
        };
        let mut draw_heights = |mean_interval| -> BTreeSet<u64> {
            (first_height..=stored_height).filter(|_| draw_integer(1, mean_interval) == 1).collect()
        };
        BackupLayout {
            first_height,
            stored_height,
            snapshot_height,
            certified_heights: draw_heights(3).into_iter().chain([stored_height]).collect(),
            damaged_records: draw_heights(5),
            damaged_batches: draw_heights(10),
        }
    };
    (0..2 + seed % 2).map(generate_layout).collect()
}

/// Returns the least certified height of a plan, and the heights that it must have intact. Returns `None` if no record
/// links some of the logs, so that they could be of different histories.
fn compute_expected_log(layouts: &[BackupLayout]) -> Option<(u64, Vec<u64>)> {
    let has_digest =
        |index: usize, height| (height..=height + 1).any(|height| layouts[index].has_record(height));
    let is_linked = |&(left, right): &(usize, usize)| {
        (1..=BLOCK_COUNT).any(|height| has_digest(left, height) && has_digest(right, height))
    };
    let pairs = (0..layouts.len()).flat_map(|left| (0..left).map(move |right| (left, right)));
    (pairs.filter(is_linked).count() >= layouts.len() - 1).then_some(())?;

    let list_holders = |height| layouts.iter().filter(move |layout| layout.has_record(height));
    let find_certified_height = |first_height: u64| {
        let heights = (first_height..).take_while(|&height| list_holders(height).next().is_some());
        heights
            .filter(|height| list_holders(*height).any(|layout| layout.certified_heights.contains(height)))
            .last()
    };
    let start_heights = layouts.iter().filter_map(|layout| layout.snapshot_height).chain([0]);
    let last_height = start_heights.filter_map(|height| find_certified_height(height + 1)).max().unwrap_or(0);
    let is_provable = |height: &u64| {
        list_holders(*height).any(|layout| !layout.damaged_batches.contains(height))
            && find_certified_height(*height).is_some()
    };
    Some((last_height, (1..=last_height).filter(is_provable).collect()))
}

fn check_merge(
    layouts: &[BackupLayout],
    (last_height, intact_heights): (u64, Vec<u64>),
) -> Result<(), String> {
    let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
    let (chain, epochs) = (fixture.build_expiring_chain(BLOCK_COUNT), &fixture.group.epochs);
    let (mut backups, mut stateless_backups) = (Vec::new(), Vec::new());
    for (index, layout) in layouts.iter().enumerate() {
        layout.write_backup(&fixture, index, &chain);
        match OpenedBackup::open(&fixture.get_backup_directory(index), epochs).unwrap() {
            OpenedBackup::Usable(backup) => backups.push(backup),
            OpenedBackup::Stateless(backup) => stateless_backups.push(backup),
        }
    }
    let merged =
        merge_with_stateless_backups(&backups, &stateless_backups, epochs, &fixture.get_backup_directory(9));
    backups.extend(merged.map_err(|error| error.to_string())?);
    if last_height == 0 {
        return Ok(());
    }
    select_backup(&backups).map_err(|error| error.to_string())?;
    let (mut recovery, backup) = fixture.plan_recovery(&backups, 0);
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).map_err(|error| error.to_string())?;
    apply_plan(&recovery, backup, &fixture.get_member(3)).map_err(|error| error.to_string())?;
    let reader = stockade_storage::open(&fixture.get_member(3).storage, drop).unwrap().reader;
    let is_lost = |&height: &u64| {
        let messages = reader.read_messages(height, 0..usize::MAX, usize::MAX);
        !messages.is_ok_and(|messages| messages == chain[height as usize - 1].batches[0].messages)
    };
    let (height, lost_heights) = (
        backup.get_certified_height().min(reader.get_certified_height()),
        Vec::from_iter(intact_heights.into_iter().filter(is_lost)),
    );
    (height >= last_height && lost_heights.is_empty())
        .then_some(())
        .ok_or(format!("certified_height={height}, expected {last_height}; lost_heights={lost_heights:?}"))
}

#[test]
fn merge_keeps_every_provable_intact_block_of_randomly_damaged_backups() {
    let read_variable =
        |name, default: u64| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (first_seed, seed_count) =
        (read_variable("MERGE_FIRST_SEED", 0), read_variable("MERGE_SEED_COUNT", 40));
    let check_seed = |seed| {
        let layouts = generate_layouts(seed);
        let result = check_merge(&layouts, compute_expected_log(&layouts)?);
        Some(result.map_err(|error| format!("seed={seed}: {error}: {layouts:?}")))
    };
    let results: Vec<_> = (first_seed..first_seed + seed_count).filter_map(check_seed).collect();
    assert!(results.len() as u64 > seed_count / 2, "only {} seeds have linked logs", results.len());
    let failures: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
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
            damaged_batches: BTreeSet::new(),
        }));
    let expected = compute_expected_log(&layouts).unwrap();
    assert_eq!(expected.0, expected_height);
    check_merge(&layouts, expected).unwrap();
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
    check_damaged_records(&[(1..=6, None, &[4]), (6..=12, Some(6), &[7])], 3);
}

#[test]
fn uses_a_backup_whose_damage_separates_its_checkpoint_from_the_next_certificate() {
    check_damaged_records(&[(1..=12, Some(7), &[8])], 6);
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
