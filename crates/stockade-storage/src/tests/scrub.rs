//! The scrub, and the findings that survive a restart.

use std::{sync::Arc, time::Duration};

use stockade_types::{HeightRanges, encode};

use super::{fixture::*, history::History};
use crate::{
    StorageConfig,
    appender::Appender,
    block_store::BlockStore,
    disk::Disk,
    recovery::recover_log,
    scrub::{AutomaticRate, SCRUB_PAUSE, Scrub},
};

/// Opens the log without its threads. Dropping the result is a crash.
fn recover_blocks(config: &StorageConfig) -> (Arc<BlockStore>, Appender) {
    let blocks = Arc::new(BlockStore::open(Disk::open(config).unwrap()).unwrap());
    let (_, _, appender) = recover_log(&blocks, config).unwrap();
    (blocks, appender)
}

/// Damages a batch of the first block from `height` on that has one, and returns its height.
fn damage_batch(config: &StorageConfig, history: &History, height: u64) -> u64 {
    let height = (height..).find(|&height| !history.get_block(height).batches.is_empty()).unwrap();
    damage_pattern(&config.directory, &history.get_block(height).batches[0].encoding);
    height
}

#[test]
fn reads_every_block_although_each_process_reads_only_a_few() {
    let (history, directory) = (History::generate(2, 200), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let mut expected_heights = Vec::new();
    // The second round damages blocks that the first pass has read.
    for heights in [[60, 170], [5, 120]] {
        expected_heights.extend(heights.map(|height| damage_batch(&config, &history, height)));
        for _ in 0..40 {
            let (blocks, _) = recover_blocks(&config);
            let mut scrub = Scrub::new(&blocks);
            scrub.verify_next_blocks(&blocks, 64 << 10, &|| false);
            assert!(!scrub.has_read_initial_blocks());
        }
        let damaged_ranges = recover_blocks(&config).0.findings.get_damaged_ranges();
        assert_eq!(damaged_ranges, expected_heights.iter().copied().collect());
    }
}

#[test]
fn finishes_the_first_scrub_only_after_the_blocks_below_the_stored_position() {
    let (history, directory) = (History::generate(2, 100), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let (blocks, _) = recover_blocks(&config);
    Scrub::new(&blocks).verify_next_blocks(&blocks, 256 << 10, &|| false);
    let damaged_height = damage_batch(&config, &history, 3);
    let mut scrub = Scrub::new(&blocks);
    scrub.verify_next_blocks(&blocks, 1 << 30, &|| false);
    assert!(!scrub.has_read_initial_blocks() && blocks.findings.get_damaged_ranges().is_empty());
    scrub.verify_next_blocks(&blocks, 1 << 30, &|| false);
    assert!(scrub.has_read_initial_blocks() && blocks.findings.is_damaged(damaged_height));

    let later_height = damage_batch(&config, &history, 50);
    scrub.verify_next_blocks(&blocks, 1 << 30, &|| false);
    assert!(!blocks.findings.is_damaged(later_height), "the next pass starts without a pause");
    scrub.last_read_time -= 2 * SCRUB_PAUSE;
    scrub.verify_next_blocks(&blocks, 1 << 30, &|| false);
    assert!(blocks.findings.is_damaged(later_height));
}

#[test]
fn lists_all_damage_although_more_than_1024_blocks_are_never_repaired() {
    let (history, directory) = (History::generate(2, 1200), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let batch_height = damage_batch(&config, &history, 1160);
    damage_pattern(directory.path(), &encode(&history.get_block(1150).block.summary));
    let segments = recover_blocks(&config).0.segments.list_segments();
    let lost_count = segments.partition_point(|segment| segment.previous_height < 1100);
    for path in &list_paths(&directory.path().join("log"))[..lost_count] {
        mutate_file(path, |content| content.fill(0xAA));
    }
    let (blocks, _) = recover_blocks(&config);
    Scrub::new(&blocks).verify_next_blocks(&blocks, 1 << 30, &|| false);

    let fixture = Fixture::open(&config).unwrap();
    let damaged_ranges = fixture.reader.get_damaged_ranges();
    assert!(damaged_ranges.contains_range(1..=1100), "{damaged_ranges}");
    assert!(fixture.list_damaged_heights().ends_with(&[1150, batch_height]), "{damaged_ranges}");
    fixture.repair_listed_blocks(&history);
    fixture.check_all_reads(&history);
}

#[test]
fn remembers_damage_that_a_read_has_found_and_drops_a_finding_that_is_outdated() {
    let (history, directory) = (History::generate(2, 100), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let damaged_height = damage_batch(&config, &history, 20);
    let fixture = Fixture::open(&config).unwrap();
    assert_eq!(fixture.reader.find_missing_batches(damaged_height), Ok(vec![0]));
    // A read has failed, although the block is intact.
    fixture.reader.get_blocks().report_damage(70);
    drop(fixture);

    let (blocks, _) = recover_blocks(&config);
    assert_eq!(blocks.findings.get_damaged_ranges(), HeightRanges::from_iter([damaged_height, 70]));
    Scrub::new(&blocks).verify_next_blocks(&blocks, 64 << 10, &|| false);
    assert_eq!(blocks.findings.get_damaged_ranges(), HeightRanges::from_iter([damaged_height]));
}

#[test]
fn automatic_rate_reads_what_was_appended_since_the_previous_step() {
    let (history, directory) = (History::generate(2, 100), create_directory());
    let config = create_config(directory.path(), &history);
    let (blocks, mut appender) = recover_blocks(&config);
    let mut rate = AutomaticRate::new(&blocks);
    history.records.iter().for_each(|record| appender.append_record(record.clone()).unwrap());
    appender.sync_records(None).unwrap();
    let mut scrub = Scrub::new(&blocks);
    scrub.verify_next_blocks(&blocks, rate.compute_budget_bytes(&blocks, Duration::ZERO), &|| false);
    assert!(scrub.has_read_initial_blocks());
    assert_eq!(rate.compute_budget_bytes(&blocks, Duration::ZERO), 0);
    assert!(rate.compute_budget_bytes(&blocks, Duration::from_secs(1)) > 4 << 20);
}

#[test]
fn read_that_began_before_a_repair_does_not_list_the_repaired_block() {
    let (history, directory) = (History::generate(2, 100), create_directory());
    let config = create_config(directory.path(), &history);
    drop(Fixture::create_filled(&config, &history));
    let damaged_height = damage_batch(&config, &history, 20);
    let fixture = Fixture::open(&config).unwrap();
    let blocks = fixture.reader.get_blocks();
    let replaced_record = blocks.read_block(damaged_height).unwrap();
    assert!(blocks.read_batch(&replaced_record, 0).is_err());
    assert_eq!(fixture.list_damaged_heights(), [damaged_height]);
    fixture.repair_listed_blocks(&history);

    assert!(blocks.read_batch(&replaced_record, 0).is_err());
    assert_eq!(blocks.verify_batches(&replaced_record), [0]);
    assert_eq!(fixture.list_damaged_heights(), [0u64; 0]);
}
