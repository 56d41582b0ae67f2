//! Archives, gaps, unreadable blocks, full disks and slow downloads.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{
    Config, DiskFault, FIRST_DISK_FAULT_SEED, Fault, HostId, Invariant, MembershipChange, RetentionConfig,
    Simulation, Violation, sweep_seeds,
};

use crate::script::*;

/// Hosts 2 and 3 can be archives. A snapshot is due every 0.8 s.
fn create_config(archives: &[HostId], service_bytes: usize) -> Config {
    let mut config = Config::new(4, 0);
    config.parameters.max_lifetime_ms = 10_000;
    config.retention = Some(RetentionConfig {
        snapshot_interval_blocks: 8,
        duration: Duration::from_secs(2),
        service_bytes,
    });
    Config { archives: archives.into(), ..config }
}

fn run_until_pruned(simulation: &mut Simulation, height: u64) -> TestResult {
    simulation.run_until(2 * TIMEOUT, |simulation| {
        (0..2).all(|host| simulation.get_disk(host).get_first_height() > height)
    })
}

/// Returns a group that has pruned the next block of host 3, which is down, and that host's height.
fn start_group_with_outdated_host(config: Config) -> Result<(Simulation, u64), Violation> {
    let mut simulation = start_group(config)?;
    run_until_pruned(&mut simulation, 20)?;
    simulation.apply_fault(Fault::Crash(3))?;
    let height = simulation.get_disk(3).get_height();
    run_until_pruned(&mut simulation, height + 20)?;
    Ok((simulation, height))
}

#[test]
fn passes_the_first_seeds_with_disk_faults() {
    let seeds = FIRST_DISK_FAULT_SEED..FIRST_DISK_FAULT_SEED + 8;
    let report = sweep_seeds(seeds, 2, 1, |seed, violation| eprintln!("seed {seed}: {violation}"));
    assert_eq!((report.passed_count, report.failed_seeds), (8, Vec::new()));
    assert!(report.seeds_with_restored_snapshot > 0);
}

#[test]
fn outdated_archive_votes_and_keeps_its_blocks_and_another_archive_fills_its_gap() -> TestResult {
    for (archives, expected_range_count) in [(&[3][..], 2), (&[2, 3], 1)] {
        let (mut simulation, height) = start_group_with_outdated_host(create_config(archives, 0))?;
        simulation.verify_recovery()?;
        let readable = simulation.get_disk(3).get_readable_ranges();
        assert!(readable.contains_range(1..=height), "readable={readable:?}");
        assert_eq!(readable.count_ranges(), expected_range_count, "readable={readable:?}");
    }
    Ok(())
}

#[test]
fn detects_a_restore_that_deletes_the_blocks_of_an_archive() -> TestResult {
    let mut config = create_config(&[3], 0);
    config.disk.deletes_blocks_at_restore = true;
    let violation = start_group_with_outdated_host(config)?.0.verify_recovery().unwrap_err();
    assert_eq!(violation.invariant, Invariant::Durability);
    assert!(violation.message.contains("the archive at host 3 has lost"), "{violation}");
    Ok(())
}

#[test]
fn empty_archive_fetches_the_blocks_below_a_corrupted_record_of_the_only_other_one() -> TestResult {
    let mut simulation = start_group(create_config(&[2, 3], 0))?;
    run_until_pruned(&mut simulation, 40)?;
    let fault = DiskFault::CorruptBlocks { position: 0.5, block_count: 3, is_record: true };
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.apply_fault(Fault::Disk { host: 2, fault })?;
    simulation.verify_recovery()?;
    let (lost, readable) =
        (simulation.get_disk(2).get_damaged_ranges(), simulation.get_disk(3).get_readable_ranges());
    assert_eq!(lost.count_heights(), 3);
    assert!(lost.compute_union(&readable).contains_range(1..=60), "lost={lost:?}, readable={readable:?}");
    Ok(())
}

/// Only the archives have the next block of host 3, and its disk has no space for the replay.
#[test]
fn host_with_a_full_disk_restores_a_snapshot_and_prunes_the_blocks_below_it() -> TestResult {
    let mut simulation = start_group(create_config(&[1, 2], 0))?;
    simulation.apply_fault(Fault::Crash(3))?;
    simulation.run_until(2 * TIMEOUT, |simulation| simulation.get_disk(0).get_first_height() > 300)?;
    simulation
        .apply_fault(Fault::Disk { host: 3, fault: DiskFault::LimitSpace { free_block_count: 180 } })?;
    simulation.apply_fault(Fault::Restart(3))?;
    simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(3).is_some_and(|status| status.is_ready))?;
    simulation.run_for(TIMEOUT)?;
    assert!(simulation.get_disk(3).get_height() + 2 >= simulation.get_disk(0).get_height());
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    Ok(())
}

/// The three holders need at least 3.3 s for the snapshot, in which they take four more.
#[test]
fn restores_one_snapshot_whose_download_takes_several_intervals() -> TestResult {
    let mut config = create_config(&[], 10_000_000);
    config.network.uplink_bytes_per_s = Some(1_000_000);
    let (mut simulation, _) = start_group_with_outdated_host(config)?;
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    assert!((0..3).all(|host| simulation.list_snapshot_heights(host).len() <= 3), "a pin outlasts its use");
    Ok(())
}

/// A learner follows the log by history requests, so at this distance it is never within two blocks of the group.
#[test]
fn distant_learner_fetches_the_blocks_of_the_archive_that_it_replaces() -> TestResult {
    let mut config = create_config(&[3, 4], 0);
    config.parameters.block_interval_ms = 25;
    config.load.messages_per_s = 60.0;
    config.network.round_trip = Duration::from_millis(200)..=Duration::from_millis(200);
    let mut simulation = start_group(config)?;
    run_until_pruned(&mut simulation, 100)?;
    let change =
        MembershipChange::AddLearners { learners: vec![to_replica(4)], removed: vec![to_replica(3)] };
    simulation.apply_fault(Fault::ChangeMembership(change))?;
    simulation.verify_recovery()?;
    assert!(simulation.get_disk(4).get_readable_ranges().contains_range(1..=100));
    Ok(())
}

/// Returns a group in which only host 3, an archive, has the first `block_count` blocks.
fn start_group_with_sole_archive(block_count: u64, retention: Duration) -> Result<Simulation, Violation> {
    let mut config = create_config(&[3, 4], 0);
    (config.parameters.block_interval_ms, config.load.messages_per_s) = (25, 60.0);
    config.retention.iter_mut().for_each(|config| config.duration = retention);
    let mut simulation = start_group(config)?;
    simulation.run_until(10 * TIMEOUT, |simulation| {
        (0..3).all(|host| simulation.get_disk(host).get_first_height() > block_count)
    })?;
    Ok(simulation)
}

const FILL_ARCHIVE: Fault = Fault::Disk { host: 3, fault: DiskFault::LimitSpace { free_block_count: 0 } };

fn replace_archive(simulation: &mut Simulation) -> TestResult {
    let change =
        MembershipChange::AddLearners { learners: vec![to_replica(4)], removed: vec![to_replica(3)] };
    simulation.apply_fault(Fault::ChangeMembership(change))
}

/// It would forward them once it has space again.
#[test]
fn member_with_a_full_disk_keeps_no_slices() -> TestResult {
    let mut simulation = start_group(create_config(&[3], 0))?;
    simulation.apply_fault(FILL_ARCHIVE)?;
    simulation.run_for(Duration::from_secs(1))?;
    let log = FrameLog::install(&mut simulation, |_, receiver, frame| {
        receiver != 3 || !matches!(frame, Frame::Symbol(_))
    });
    simulation.run_for(Duration::from_millis(300))?;
    simulation
        .apply_fault(Fault::Disk { host: 3, fault: DiskFault::LimitSpace { free_block_count: 1_000 } })?;
    simulation.run_for(Duration::from_secs(1))?;
    assert!(log.has_status(|sender, _| sender == 3));
    assert!(!log.has_frame(|sender, frame| sender == 3 && matches!(frame, Frame::Symbol(_))));
    Ok(())
}

/// Its inventory alone would grant credit only every 10 s.
#[test]
fn archive_with_a_full_disk_serves_its_history_to_its_learner() -> TestResult {
    let mut simulation = start_group_with_sole_archive(1_500, Duration::from_secs(2))?;
    replace_archive(&mut simulation)?;
    simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(4).is_some_and(|status| status.height > 0))?;
    simulation.apply_fault(FILL_ARCHIVE)?;
    assert!(!simulation.get_disk(4).get_readable_ranges().contains_height(1_000));
    simulation.run_until(Duration::from_secs(9), |simulation| {
        simulation.get_disk(4).get_readable_ranges().contains_range(1..=1_500)
    })
}

#[test]
fn learner_replaces_an_archive_whose_disk_was_full_before_its_approval() {
    let mut simulation = start_group_with_sole_archive(20, Duration::from_secs(30)).unwrap();
    simulation.apply_fault(FILL_ARCHIVE).unwrap();
    simulation.run_for(Duration::from_secs(1)).unwrap();
    replace_archive(&mut simulation).unwrap();
    simulation.run_for(Duration::from_secs(20)).unwrap();
    assert!(simulation.get_status(4).is_some_and(|status| status.height > 0), "the learner has not started");
    assert!(simulation.get_disk(4).get_readable_ranges().contains_height(1));
}

/// Only the summaries that the others keep of their pruned blocks connect the archive's blocks to their epoch's end.
#[test]
fn learner_fetches_the_blocks_below_a_gap_in_which_their_epoch_closed() -> TestResult {
    let mut simulation = start_group(create_config(&[3, 4], 0))?;
    run_until_pruned(&mut simulation, 20)?;
    simulation.apply_fault(Fault::Crash(3))?;
    let height = simulation.get_disk(3).get_height();
    run_until_pruned(&mut simulation, height)?;
    let mut parameters = simulation.get_epochs().get_newest().epoch.parameters.clone();
    parameters.lane_window_bytes /= 2;
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::SetParameters(parameters)))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_epochs().get_newest().epoch.number == 1)?;
    let closing_height = simulation.get_blocks().len() as u64;
    run_until_pruned(&mut simulation, closing_height + 20)?;
    let change =
        MembershipChange::AddLearners { learners: vec![to_replica(4)], removed: vec![to_replica(3)] };
    simulation.apply_fault(Fault::ChangeMembership(change))?;
    simulation.verify_recovery()?;
    assert!(simulation.get_disk(4).get_readable_ranges().contains_range(1..=height));
    Ok(())
}
