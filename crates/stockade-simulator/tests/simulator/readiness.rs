//! What a ready replica has delivered.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{Config, Fault, FrameKind, Simulation, Violation};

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

/// A member that lags gets no slices, so it would find its own batches late and clients would avoid it.
#[test]
fn returning_replica_is_unready_while_it_receives_blocks_one_second_late() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.load.messages_per_s = 50.0;
    let mut simulation = start_steady_group(config)?;
    simulation.apply_fault(Fault::Partition(vec![3]))?;
    simulation.run_for(Duration::from_secs(4))?;
    assert!(!simulation.get_status(3).unwrap().is_ready);
    let withheld_frames = Rc::<RefCell<Vec<_>>>::default();
    let filter_frames = withheld_frames.clone();
    simulation.set_frame_filter(move |envelope| {
        let mut frame = Frame::decode(envelope.frame.clone()).unwrap();
        let is_delayed = envelope.receiver == 3 && get_status_mut(&mut frame).is_none();
        filter_frames.borrow_mut().extend(is_delayed.then(|| (envelope.sender, envelope.frame.clone())));
        !is_delayed
    });
    simulation.apply_fault(Fault::UnblockPaths)?;
    let (partition_height, mut delayed_frames) = (simulation.get_blocks().len() as u64, VecDeque::new());
    for time_ms in (0..12_000).step_by(10) {
        simulation.run_for(Duration::from_millis(10))?;
        delayed_frames.extend(withheld_frames.take().into_iter().map(|frame| (time_ms + 1_000, frame)));
        while let Some((_, (sender, frame))) = delayed_frames.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            simulation.misattribute_frame(sender, 3, frame);
        }
        assert!(!simulation.get_status(3).unwrap().is_ready, "host 3 is ready at time_ms={time_ms}");
    }
    assert!(simulation.get_status(3).unwrap().height > partition_height, "host 3 has not fetched its gap");
    simulation.set_frame_filter(|_| true);
    delayed_frames
        .into_iter()
        .for_each(|(_, (sender, frame))| simulation.misattribute_frame(sender, 3, frame));
    simulation.run_until(Duration::from_secs(5), |simulation| simulation.get_status(3).unwrap().is_ready)
}

/// Returns a group whose host 3 has round trips of `round_trip_ms`, before any host is ready.
fn start_with_distant_host(config: Config, round_trip_ms: u64) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(config)?;
    (0..3).for_each(|peer| simulation.set_round_trip(peer, 3, Duration::from_millis(round_trip_ms)));
    Ok(simulation)
}

/// The lag counts from the arrival of the peers' heights, so its limit of 320 ms does not limit the round trip.
#[test]
fn replica_with_a_round_trip_above_the_lag_limit_is_ready_after_a_start_and_a_partition() -> TestResult {
    for (round_trip_ms, messages_per_s) in [(330, 50.0), (700, 50.0), (2_000, 0.0)] {
        let mut config = create_wide_area_config(4);
        config.load.messages_per_s = messages_per_s;
        let mut simulation = start_with_distant_host(config, round_trip_ms)?;
        wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
        simulation.apply_fault(Fault::Partition(vec![3]))?;
        simulation.run_for(Duration::from_secs(6))?;
        assert!(!simulation.get_status(3).unwrap().is_ready, "round_trip_ms={round_trip_ms}");
        simulation.apply_fault(Fault::UnblockPaths)?;
        wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "host 3 is not ready after 30 s")]
fn replica_on_a_lossy_round_trip_of_two_seconds_becomes_ready_under_light_load() {
    let mut config = create_wide_area_config(4);
    (config.load.messages_per_s, config.network.loss_probability) = (50.0, 0.03);
    let mut simulation = start_with_distant_host(config, 2_000).unwrap();
    simulation.run_for(Duration::from_secs(30)).unwrap();
    assert!(simulation.get_status(3).unwrap().is_ready, "host 3 is not ready after 30 s");
}
