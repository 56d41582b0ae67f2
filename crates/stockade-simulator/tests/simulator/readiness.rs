//! What a ready replica has delivered.

use std::time::Duration;

use stockade_simulator::{Fault, FrameKind, Violation};

use crate::script::*;

/// The first blocks after a stall may be old ones, which do not show that the replica is current.
#[test]
fn replica_is_ready_after_a_stall_only_with_a_new_own_batch() -> Result<(), Violation> {
    let mut simulation = start_group(create_wide_area_config(4))?;
    for kind in [FrameKind::Proposal, FrameKind::Symbol, FrameKind::Response, FrameKind::Batch] {
        simulation.apply_fault(Fault::DropFrames { kind, receivers: (0..4).collect() })?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    let height = simulation.get_status(3).unwrap().height;
    simulation.run_for(Duration::from_secs(6))?;
    let status = simulation.get_status(3).unwrap();
    assert!(status.is_ready && status.height == height, "the group is stalled with a quorum");
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().height > status.height)?;
    simulation.run_for(Duration::from_millis(50))?;
    assert!(!simulation.get_status(3).unwrap().is_ready);
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().is_ready)
}

/// Without a round trip after the question, a partition looks like silence. So readiness can be outdated, and
/// negative answers wait for a read barrier instead.
#[test]
fn replica_that_is_cut_off_stays_ready_for_under_three_seconds() -> Result<(), Violation> {
    let mut simulation = start_group(create_wide_area_config(4))?;
    simulation.apply_fault(Fault::Partition(vec![3]))?;
    let deadline = simulation.get_elapsed() + Duration::from_secs(3);
    let index = save_message(&mut simulation, 1)?;
    let status = simulation.get_status(3).unwrap();
    assert!(status.is_ready && status.message_count <= index, "{status:?}");
    simulation.run_for(deadline - simulation.get_elapsed())?;
    let status = simulation.get_status(3).unwrap();
    assert!(!status.is_ready && status.message_count <= index, "{status:?}");
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().is_ready)?;
    assert!(simulation.get_status(3).unwrap().message_count > index);
    Ok(())
}
