//! When the batches that host 1 pushes to host 2 get parity.

use std::{cell::RefCell, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{Simulation, Violation};
use stockade_types::Channel;

use crate::script::*;

/// The traffic between hosts 1 and 2.
#[derive(Default)]
struct LinkLog {
    /// The channel of each batch from host 1.
    batch_channels: Vec<Channel>,
    /// The serial of the newest control frame from host 2.
    serial: u64,
}

/// Replaces the frame filter with one that drops the control frames from host 2 whose serial satisfies `is_lost`.
fn install_link_log(simulation: &mut Simulation, is_lost: fn(u64) -> bool) -> Rc<RefCell<LinkLog>> {
    let log = Rc::<RefCell<LinkLog>>::default();
    let shared_log = log.clone();
    simulation.set_frame_filter(move |envelope| {
        let mut log = shared_log.borrow_mut();
        match (envelope.sender, envelope.receiver, Frame::decode(envelope.frame.clone()).unwrap()) {
            (1, 2, Frame::Batch(_)) => log.batch_channels.push(envelope.channel),
            (2, 1, Frame::Control { credit, .. }) => {
                log.serial = log.serial.max(credit.serial);
                return !is_lost(credit.serial);
            }
            _ => {}
        }
        true
    });
    log
}

#[test]
fn batches_on_an_idle_link_get_parity_until_300_frames_have_arrived_without_loss() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    let log = install_link_log(&mut simulation, |serial| serial == 380);
    for (serial, expected) in
        [(280, Channel::Protected), (350, Channel::Batch), (660, Channel::Protected), (780, Channel::Batch)]
    {
        simulation.run_until(2 * TIMEOUT, |_| log.borrow().serial >= serial)?;
        log.borrow_mut().batch_channels.clear();
        save_message(&mut simulation, 1)?;
        assert_eq!(log.borrow().batch_channels, [expected], "serial={serial}");
    }
    Ok(())
}

/// Submits 4.3 MB/s to each of hosts 1 and 3, and returns the rate at which the group saved payload bytes.
fn run_busy_lanes(simulation: &mut Simulation, duration_ms: usize) -> Result<usize, Violation> {
    let (payload_bytes, initial_count) = (30_000, simulation.get_completion_count());
    for _ in 0..duration_ms / 7 {
        for entry in [1, 3] {
            submit_payload(simulation, entry, payload_bytes);
        }
        simulation.run_for(Duration::from_millis(7))?;
    }
    Ok((simulation.get_completion_count() - initial_count) * payload_bytes / duration_ms * 1_000)
}

#[test]
fn busy_lane_keeps_parity_on_a_lossy_link_while_the_group_orders_over_6_mb_per_s() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let log = install_link_log(&mut simulation, |serial| serial % 100 == 99);
    // The group's rate is a moving average.
    run_busy_lanes(&mut simulation, 2_000)?;
    log.borrow_mut().batch_channels.clear();
    let bytes_per_s = run_busy_lanes(&mut simulation, 400)?;
    assert!(bytes_per_s > 7_000_000, "bytes_per_s={bytes_per_s}");
    log.borrow_mut().batch_channels.dedup();
    assert_eq!(log.borrow().batch_channels, [Channel::Protected]);
    Ok(())
}
