//! Relays of a lane that skips host 1. The script controls the main lane of host 6, and host 0 leads.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{HostId, Simulation, Violation};
use stockade_types::{Channel, LaneId, LaneTip};

use crate::script::*;

const OWNER: HostId = 6;

/// Gives the lane's first batch to `receivers`, runs until every honest member has delivered it, and returns its tip.
fn deliver_first_batch(simulation: &mut Simulation, receivers: &[HostId]) -> Result<LaneTip, Violation> {
    let mut tip = LaneTip::empty(LaneId::main_of(to_replica(OWNER)));
    let batch = seal_batches(simulation, &mut tip, 1, 1_000);
    inject_frames(simulation, OWNER, receivers, &batch);
    wait_for_honest_members(simulation, |status| status.message_count == 1)?;
    Ok(tip)
}

/// Runs for 150 ms, and returns the hosts other than the owner from which host 1 requests the lane in that time.
fn list_relays(simulation: &mut Simulation) -> Result<Vec<HostId>, Violation> {
    let (relay_sender, relays) = std::sync::mpsc::channel();
    FrameLog::install(simulation, move |sender, receiver, frame| {
        let is_request = get_status_mut(&mut frame.clone()).is_some_and(|status| {
            status.lane_credits.iter().any(|credit| credit.0 == LaneId::main_of(to_replica(OWNER)))
        });
        if is_request && sender == 1 && receiver != OWNER {
            _ = relay_sender.send(receiver);
        }
        true
    });
    simulation.run_for(Duration::from_millis(150))?;
    let mut relays: Vec<_> = relays.try_iter().collect();
    relays.sort_unstable();
    relays.dedup();
    Ok(relays)
}

/// The owner also skips host 2, which fetches the batch and is then the only holder whose response reaches host 1.
#[test]
fn chooses_relays_among_the_members_that_advertised_before_the_request() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
        Frame::Response { .. } => receiver != 1 || sender == 2,
        _ => !is_lane_push(frame, OWNER),
    });
    let early_holders = [3, 4, 5];
    deliver_first_batch(&mut simulation, &early_holders)?;
    let relays = list_relays(&mut simulation)?;
    assert!(
        relays.len() == 2 && relays.iter().all(|relay| early_holders.contains(relay)),
        "relays={relays:?}"
    );
    Ok(())
}

/// `get_max_relayed_bytes` is about 1.1 MB in this group, and the bursts have 0.8 MB and 1.6 MB.
#[test]
fn lane_above_the_relay_quota_is_neither_relayed_nor_requested_from_relays() -> TestResult {
    for (batch_count, expected_relay_count) in [(32, 2), (64, 0)] {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        let receivers = [0, 2, 3, 4, 5];
        let mut tip = deliver_first_batch(&mut simulation, &receivers)?;
        assert_eq!(list_relays(&mut simulation)?.len(), 2);
        simulation.run_for(Duration::from_millis(100))?;

        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        let burst = seal_burst(&mut simulation, &mut tip, batch_count);
        inject_frames(&mut simulation, OWNER, &receivers, &burst);
        // Its advert reaches the relays only after they have decided whether to relay.
        inject_frames(&mut simulation, OWNER, &[1], &burst);
        simulation.run_for(Duration::from_millis(100))?;
        let has_relayed =
            |host: &HostId| frames.has_frame(|sender, frame| sender == *host && is_lane_push(frame, OWNER));
        assert_eq!((2..OWNER).filter(has_relayed).count(), expected_relay_count, "batch_count={batch_count}");
        assert_eq!(list_relays(&mut simulation)?.len(), expected_relay_count, "batch_count={batch_count}");
    }
    Ok(())
}

#[test]
fn large_batches_have_one_relay_that_adds_parity_on_a_lossy_link() -> TestResult {
    for (is_lossy, expected_channel) in [(false, Channel::Repair), (true, Channel::Protected)] {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        FrameLog::install(&mut simulation, move |sender, _, frame| {
            !(is_lossy
                && sender == 1
                && matches!(frame, Frame::Control { credit, .. } if credit.serial % 10 == 0))
        });
        simulation.run_for(Duration::from_secs(3))?;
        let (mut tip, receivers) = (LaneTip::empty(LaneId::main_of(to_replica(OWNER))), [0, 2, 3, 4, 5]);
        let batches = seal_burst(&mut simulation, &mut tip, 2);
        inject_frames(&mut simulation, OWNER, &receivers, &batches[..1]);
        wait_for_honest_members(&mut simulation, |status| status.message_count == 1)?;
        let relays = list_relays(&mut simulation)?;
        assert_eq!(relays.len(), 1, "is_lossy={is_lossy}");

        let ((push_sender, pushes), encoding) = (std::sync::mpsc::channel(), batches[1].encode());
        simulation.set_frame_filter(move |envelope| {
            if envelope.sender != 0 && envelope.receiver == 1 && envelope.frame == encoding {
                _ = push_sender.send((envelope.sender, envelope.channel));
            }
            true
        });
        inject_frames(&mut simulation, OWNER, &receivers, &batches[1..]);
        simulation.run_for(Duration::from_millis(100))?;
        assert_eq!(Vec::from_iter(pushes.try_iter()), [(relays[0], expected_channel)], "is_lossy={is_lossy}");
    }
    Ok(())
}
