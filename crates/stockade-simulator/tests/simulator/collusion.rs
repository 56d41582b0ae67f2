//! Colluders that show different adverts, suspicions and leave votes to different members.

use std::{cell::Cell, rc::Rc, time::Duration};

use stockade_replica::wire::{Control, Frame, SuspicionKind};
use stockade_simulator::{Simulation, Violation};
use stockade_types::{Batch, BatchContent, LaneId, LaneTip};

use crate::script::*;

fn get_view(simulation: &Simulation) -> u64 {
    simulation.get_status(1).unwrap().view
}

/// A hostile leader claims to drain toward `f + 1` members, and only host 1 sees the colluders complete the quorum of
/// suspicions. After the retraction, that one leave vote lets the colluders name any view up to its target.
#[test]
fn reaches_an_honest_leader_while_colluders_pass_leadership_among_themselves() -> TestResult {
    const COLLUDERS: [usize; 2] = [0, 3];
    const PHASE_DURATION: Duration = Duration::from_millis(150);
    // Whether the colluders claim to drain, and their leave vote.
    let script = Rc::new(Cell::new(None::<(bool, u64)>));
    let editor_script = script.clone();
    let editor = create_editor(move |_, peer, mut frame| {
        let Some((is_draining, next_view)) = editor_script.get() else { return vec![frame] };
        if let Some(status) = get_status_mut(&mut frame) {
            let position = &mut status.position;
            position.is_draining = is_draining && [1, 2, 4].contains(&peer.to_index());
            position.suspected_until = if peer == to_replica(1) { u64::MAX } else { 0 };
            (position.suspicion_kind, position.next_view) = (SuspicionKind::Indirect, next_view);
            status.votes.clear();
        }
        let is_leading =
            matches!(frame, Frame::Proposal(_) | Frame::Control { body: Control::NewView(_), .. });
        if is_leading { Vec::new() } else { vec![frame] }
    });
    let mut config = create_idle_config(7);
    config.adversaries.extend(COLLUDERS.map(|host| (host, editor.clone())));
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_millis(1_100))?;
    let is_hostile_view = |view: u64| COLLUDERS.contains(&(view as usize % 7));
    for turn_index in 0.. {
        let view = get_view(&simulation);
        if !is_hostile_view(view) {
            break;
        }
        assert!(turn_index < 10, "the colluders have led every view that was entered, up to view {view}");
        let next_view = (view + 1..).find(|&view| is_hostile_view(view)).unwrap();
        for phase in [(true, view), (false, view), (false, next_view)] {
            script.set(Some(phase));
            simulation.run_for(PHASE_DURATION)?;
        }
    }
    save_message(&mut simulation, 1).map(drop)
}

/// Starts four members with a round trip of 100 ms. Host 3 sends the leader no adverts, and suspects nobody.
fn start_with_hidden_adverts(skips_leader: bool) -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(4);
    let hide_from_leader = create_editor(move |_, peer, mut frame| {
        let is_leader = peer == to_replica(0);
        if let Some(status) = get_status_mut(&mut frame) {
            status.adverts.retain(|_| !is_leader);
            (status.position.suspected_until, status.position.next_view) = (0, 0);
        }
        let is_dropped =
            skips_leader && is_leader && matches!(frame, Frame::Batch(_) | Frame::Response { .. });
        if is_dropped { Vec::new() } else { vec![frame] }
    });
    config.adversaries.insert(3, hide_from_leader);
    start_steady_group(config)
}

/// Returns whether an honest member accuses the leader before a block orders the lane of host 3 up to `offset`.
fn is_leader_accused(mut simulation: Simulation, offset: u64) -> Result<bool, Violation> {
    let is_accused = Rc::new(Cell::new(false));
    let filter_result = is_accused.clone();
    simulation.set_frame_filter(move |envelope| {
        if let Ok(Frame::Control { body: Control::Status(status), .. }) =
            Frame::decode(envelope.frame.clone())
        {
            let is_accusing =
                envelope.sender != 3 && status.position.suspicion_kind == SuspicionKind::Accusation;
            filter_result.set(filter_result.get() || is_accusing);
        }
        true
    });
    simulation.run_until(TIMEOUT, |simulation| {
        let mut tips = simulation.get_blocks().iter().flat_map(|block| &block.header.cut);
        tips.any(|tip| tip.lane == LaneId::main_of(to_replica(3)) && tip.offset >= offset)
    })?;
    Ok(is_accused.get())
}

/// The followers see every member advertise the burst, while the leader waits for host 3 to fetch it.
#[test]
fn keeps_a_leader_that_delays_a_burst_by_the_rules() -> TestResult {
    for (message_count, skips_leader) in [(10, true), (55, false), (55, true)] {
        let mut simulation = start_with_hidden_adverts(skips_leader)?;
        for _ in 0..message_count {
            let message = simulation.create_message(30_000, LIFETIME);
            simulation.submit_message(3, message);
        }
        let is_accused = is_leader_accused(simulation, message_count * 30_000)?;
        assert!(!is_accused, "message_count={message_count}, skips_leader={skips_leader}");
    }
    Ok(())
}

/// The adverts name only the last batch, so the leader can propose none before it has fetched them all.
#[test]
fn keeps_a_leader_that_must_fetch_a_long_chain_of_empty_batches() -> TestResult {
    let mut simulation = start_with_hidden_adverts(true)?;
    let group_id = simulation.get_epochs().get_group_id();
    let mut tip = LaneTip::empty(LaneId::main_of(to_replica(3)));
    for _ in 0..1_000 {
        let batch = Batch::seal(group_id, simulation.get_key(3), 0, tip, BatchContent::Messages(Vec::new()));
        for receiver in [1, 2] {
            simulation.inject_frame(3, receiver, Frame::Batch(batch.encoding.clone()).encode());
        }
        tip = batch.to_tip();
    }
    assert!(!is_leader_accused(simulation, tip.offset)?);
    Ok(())
}
