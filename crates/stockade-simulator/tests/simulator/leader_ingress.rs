//! The bytes of batches that a leader receives beside filler. All times are simulated.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use stockade_replica::wire::{Control, Frame, list_batches};
use stockade_simulator::{Fault, HostId, Simulation, Violation};
use stockade_types::Batch;

use crate::script::*;

const MEMBER_COUNT: usize = 22;
const FIRST_FILLER: HostId = MEMBER_COUNT - (MEMBER_COUNT - 1) / 3;
const STEP: Duration = Duration::from_millis(50);

/// Bytes of batches that were sent to host 0.
#[derive(Debug, Default)]
struct IngressBytes {
    /// The first copy of each batch, from any sender.
    distinct: usize,
    /// Further copies in batch frames.
    resent: usize,
    /// Further copies in overdue frames, of honest lanes and of filler lanes.
    relayed: [usize; 2],
}

/// Removes votes and suspicions from a filler's frame, as the testbed does. Returns whether the frame is sent.
fn withhold_votes(frame: &mut Frame) -> bool {
    if let Some(status) = get_status_mut(frame) {
        status.votes.clear();
        (status.position.next_view, status.position.suspected_until, status.position.is_late) = (0, 0, false);
    }
    !matches!(frame, Frame::Control { body: Control::Report(_), .. })
}

fn install_ingress_counter(simulation: &mut Simulation) -> Rc<RefCell<IngressBytes>> {
    let ingress = Rc::<RefCell<IngressBytes>>::default();
    let (shared_ingress, mut seen_batches) = (ingress.clone(), BTreeSet::new());
    simulation.set_frame_filter(move |envelope| {
        let mut frame = Frame::decode(envelope.frame.clone()).unwrap();
        for encoding in list_batches(&frame).into_iter().filter(|_| envelope.receiver == 0) {
            let Ok(header) = Batch::decode_header(&encoding) else { continue };
            let mut ingress = shared_ingress.borrow_mut();
            if seen_batches.insert((header.lane, header.sequence)) {
                ingress.distinct += encoding.len();
            } else if matches!(frame, Frame::Batch(_)) {
                ingress.resent += encoding.len();
            } else {
                ingress.relayed[usize::from(header.lane.get_owner().to_index() >= FIRST_FILLER)] +=
                    encoding.len();
            }
        }
        let is_sent = envelope.sender < FIRST_FILLER || withhold_votes(&mut frame);
        envelope.frame = frame.encode();
        is_sent
    });
    ingress
}

/// Runs honest load and filler for 4 s, in which the leader runs in one of `pause_period_steps` steps. Returns its ingress
/// after the first second, in which the fillers fill their windows.
fn measure_ingress(pause_period_steps: usize) -> Result<IngressBytes, Violation> {
    let mut config = create_wide_area_config(MEMBER_COUNT);
    (config.parameters.block_interval_ms, config.tick) = (100, Duration::from_millis(10));
    config.network.round_trip = Duration::from_millis(30)..=Duration::from_millis(120);
    let mut simulation = start_steady_group(config)?;
    (FIRST_FILLER..MEMBER_COUNT).for_each(|host| simulation.mark_hostile(host));
    let ingress = install_ingress_counter(&mut simulation);
    for step in 0..80 {
        if step % 20 == 0 {
            (0..MEMBER_COUNT / 5).for_each(|host| simulation.report_cpu_wait(host, 0.8));
        }
        if step == 20 {
            ingress.take();
        }
        simulation.apply_fault(if step % pause_period_steps == 0 {
            Fault::Resume(0)
        } else {
            Fault::Pause(0)
        })?;
        for host in 1..FIRST_FILLER {
            offer_payload(&mut simulation, host, 1_500);
        }
        for host in (FIRST_FILLER..MEMBER_COUNT).flat_map(|host| [host; 3]) {
            offer_payload(&mut simulation, host, 30_000);
        }
        simulation.run_for(STEP)?;
    }
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(ingress.take())
}

#[track_caller]
fn assert_bounded_duplicates(ingress: &IngressBytes) {
    let duplicate_bytes = ingress.resent + ingress.relayed.iter().sum::<usize>();
    assert!(ingress.distinct > 1_000_000, "too little load: {ingress:?}");
    assert!(duplicate_bytes <= ingress.distinct, "duplicate bytes exceed distinct bytes: {ingress:?}");
}

#[test]
fn punctual_leader_receives_at_most_twice_the_distinct_batch_bytes() -> TestResult {
    assert_bounded_duplicates(&measure_ingress(1)?);
    Ok(())
}

/// The leader is paused for 400 of every 450 ms, so it proposes about two blocks per second.
#[test]
fn slow_leader_receives_at_most_twice_the_distinct_batch_bytes() -> TestResult {
    assert_bounded_duplicates(&measure_ingress(9)?);
    Ok(())
}
