//! Offers of overdue chains that are too large to be sent unrequested. Host 0 leads seven members with round trips of
//! 100 ms, and host 6 owns the chains. All times are simulated.

use std::time::Duration;

use stockade_replica::wire::{Control, Frame, OverdueAnswer, list_batches};
use stockade_simulator::{Fault, HostId, Simulation, Violation, adversaries::create_overdue_frame};
use stockade_types::Batch;

use crate::script::*;

const OWNER: HostId = 6;
const PAYLOAD_BYTES: usize = 30_000;

fn is_offer(frame: &Frame) -> bool {
    matches!(frame, Frame::Control { body: Control::OverdueOffer(_), .. })
}

fn is_answer(frame: &Frame) -> bool {
    matches!(frame, Frame::Control { body: Control::OverdueAnswer { .. }, .. })
}

fn has_owner_batch(frame: &Frame) -> bool {
    let is_owned = |encoding: &bytes::Bytes| {
        Batch::decode_header(encoding).is_ok_and(|header| header.lane.get_owner() == to_replica(OWNER))
    };
    list_batches(frame).iter().any(is_owned)
}

fn count_relaying_members(frames: &FrameLog) -> usize {
    (1..OWNER)
        .filter(|&host| frames.has_frame(|sender, frame| sender == host && has_owner_batch(frame)))
        .count()
}

fn has_omission_suspicion(simulation: &Simulation) -> bool {
    let get_suspicion = |host| simulation.get_status(host).unwrap().suspicion;
    let omission = stockade_consensus::Cause::OmittedLane.to_string();
    (1..OWNER).any(|host| get_suspicion(host).as_ref() == Some(&omission))
}

/// Starts a group in which the script controls the owner's lane. The frames that match `is_lost` do not arrive.
fn start_with_hostile_owner(is_lost: fn(&Frame) -> bool) -> Result<(Simulation, FrameLog), Violation> {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    simulation.mark_hostile(OWNER);
    let frames = FrameLog::install(&mut simulation, move |sender, _, frame| {
        !is_lost(frame) && (sender != OWNER || is_passive_frame(frame))
    });
    Ok((simulation, frames))
}

/// Shows the owner's next batch to every member but the leader.
fn show_next_batch(simulation: &mut Simulation) -> Vec<Batch> {
    let tip = get_main_tip(simulation, OWNER);
    let chain = seal_chain(simulation, OWNER, tip, [PAYLOAD_BYTES]);
    (1..OWNER).for_each(|host| simulation.inject_frame(OWNER, host, create_overdue_frame(&chain).encode()));
    chain
}

/// Runs load for 3 s, in which the leader runs in one of `pause_period_steps` steps of 50 ms.
fn run_without_omission(simulation: &mut Simulation, pause_period_steps: usize) -> TestResult {
    for step in 0..300 {
        let is_running = (step / 5) % pause_period_steps == 0;
        simulation.apply_fault(if is_running { Fault::Resume(0) } else { Fault::Pause(0) })?;
        offer_payload(simulation, 1, 16);
        simulation.run_for(Duration::from_millis(10))?;
        assert!(!has_omission_suspicion(simulation), "step={step}");
    }
    Ok(())
}

#[test]
fn leader_requests_one_copy_of_a_chain_that_its_owner_withholds() -> TestResult {
    for pause_period_steps in [1, 3] {
        let (mut simulation, frames) = start_with_hostile_owner(|_| false)?;
        let chain = show_next_batch(&mut simulation);
        run_without_omission(&mut simulation, pause_period_steps)?;
        assert_eq!(get_main_tip(&simulation, OWNER), chain[0].to_tip());
        assert_eq!(count_relaying_members(&frames), 1, "pause_period_steps={pause_period_steps}");
    }
    Ok(())
}

#[test]
fn suspects_no_leader_whose_offers_or_answers_are_lost() -> TestResult {
    for is_lost in [is_offer, is_answer] {
        let (mut simulation, _) = start_with_hostile_owner(is_lost)?;
        let chain = show_next_batch(&mut simulation);
        run_without_omission(&mut simulation, 1)?;
        assert_eq!(get_main_tip(&simulation, OWNER), chain[0].to_tip());
    }
    Ok(())
}

/// The leader's copy has the offered sequence, so only its signature shows that the chain must be requested.
#[test]
fn suspects_no_leader_that_holds_the_offered_sequence_with_an_invalid_signature() -> TestResult {
    let (mut simulation, _) = start_with_hostile_owner(|_| false)?;
    let tip = get_main_tip(&simulation, OWNER);
    let forgery = seal_chain(&mut simulation, 0, tip, [PAYLOAD_BYTES]);
    let chain = show_next_batch(&mut simulation);
    simulation.run_for(Duration::from_millis(50))?;
    inject_batches(&mut simulation, OWNER, 0, &forgery);
    run_without_omission(&mut simulation, 1)?;
    assert_eq!(get_main_tip(&simulation, OWNER), chain[0].to_tip());
    Ok(())
}

/// Host 1 offers each chain before any other member, and never sends it.
#[test]
fn leader_stops_waiting_for_a_colluder_that_ignores_its_requests() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    [1, OWNER].into_iter().for_each(|host| simulation.mark_hostile(host));
    for round in 0..3 {
        let frames = FrameLog::install(&mut simulation, |sender, _, frame| match sender {
            1 => !has_owner_batch(frame) && !is_offer(frame),
            OWNER => get_status_mut(frame).map(|status| status.batch = None).is_some(),
            _ => true,
        });
        let tip = get_main_tip(&simulation, OWNER);
        let chain = seal_chain(&mut simulation, OWNER, tip, [PAYLOAD_BYTES]);
        let offer = Control::OverdueOffer(vec![(to_replica(OWNER), chain[0].header.sequence)]);
        (2..OWNER)
            .for_each(|host| simulation.inject_frame(OWNER, host, create_overdue_frame(&chain).encode()));
        for step in 0..30 {
            simulation.inject_frame(1, 0, create_control_frame(offer.clone()).encode());
            offer_payload(&mut simulation, 2, 16);
            simulation.run_for(Duration::from_millis(50))?;
            assert!(!has_omission_suspicion(&simulation), "round={round} step={step}");
        }
        assert_eq!(get_main_tip(&simulation, OWNER), chain[0].to_tip());
        assert!(round == 0 || count_relaying_members(&frames) == 1, "round={round}");
    }
    Ok(())
}

/// The leader gets no batch of the honest owner, and `edit_answer` decides what it answers. The run lasts 2 s.
#[test]
fn replaces_a_censoring_leader_whatever_it_answers() -> TestResult {
    let request_chain = |_: &mut OverdueAnswer| {};
    let claim_chain = |answer: &mut OverdueAnswer| answer.held.push((to_replica(OWNER), u64::MAX));
    let ignore_offer = |answer: &mut OverdueAnswer| *answer = OverdueAnswer::default();
    for (index, edit_answer) in [request_chain, claim_chain, ignore_offer].into_iter().enumerate() {
        let mut simulation = start_steady_group(create_wide_area_config(7))?;
        simulation.mark_hostile(0);
        simulation.set_frame_filter(move |envelope| {
            let mut frame = Frame::decode(envelope.frame.clone()).unwrap();
            if let Frame::Control { body: Control::OverdueAnswer { answer, .. }, .. } = &mut frame {
                edit_answer(answer);
            }
            envelope.frame = frame.encode();
            envelope.receiver != 0 || !has_owner_batch(&frame)
        });
        let request_index = submit_payload(&mut simulation, OWNER, PAYLOAD_BYTES);
        for _ in 0..100 {
            offer_payload(&mut simulation, 1, 16);
            simulation.run_for(Duration::from_millis(20))?;
        }
        let latency = simulation.get_completion(request_index).map(|completion| completion.latency);
        assert!(latency.is_some() && get_highest_view(&simulation) > 0, "index={index} latency={latency:?}");
    }
    Ok(())
}

/// Fragments form no overdue chain, so only their owner suspects the leader.
#[test]
#[should_panic(expected = "the large message is not saved within 20 s")]
fn replaces_a_leader_that_omits_only_the_large_messages_of_one_member() {
    let mut simulation = start_steady_group(create_wide_area_config(7)).unwrap();
    simulation.mark_hostile(0);
    simulation.set_frame_filter(|envelope| {
        let batches = list_batches(&Frame::decode(envelope.frame.clone()).unwrap());
        let is_fragment = |encoding: &bytes::Bytes| {
            Batch::decode_header(encoding).is_ok_and(|header| header.lane.is_bulk())
        };
        envelope.receiver != 0 || !batches.iter().any(is_fragment)
    });
    let request_index = submit_payload(&mut simulation, OWNER, 500_000);
    for _ in 0..200 {
        offer_payload(&mut simulation, 1, 16);
        simulation.run_for(Duration::from_millis(100)).unwrap();
    }
    assert!(simulation.get_completion(request_index).is_some(), "the large message is not saved within 20 s");
}
