//! Colluders that show different suspicions and leave votes to different members, or censor a lane.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_replica::{
    CatchUpFrame,
    wire::{Control, Frame, list_batches},
};
use stockade_simulator::{
    Fault, Simulation, Violation,
    adversaries::{Context, Strategy},
};
use stockade_types::{Batch, ReplicaId};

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
            (position.is_late, position.next_view) = (false, next_view);
            status.votes.clear();
        }
        let is_leading =
            is_block_frame(&frame) || matches!(frame, Frame::Control { body: Control::NewView(_), .. });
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

const VICTIM: usize = 6;

/// After 2 s, ignores the victim's batches, except overdue ones if so configured.
struct CensorVictim {
    orders_overdue_batches: bool,
}

impl Strategy for CensorVictim {
    fn filter_input(&mut self, context: &mut Context, _: ReplicaId, frame: Bytes) -> Option<Bytes> {
        let decoded = Frame::decode(frame.clone()).unwrap();
        let is_censored =
            |encoding: &Bytes| Batch::decode_header(encoding).unwrap().lane.get_owner() == to_replica(VICTIM);
        let is_exempt = context.now.instant.0 < 2_000_000
            || (self.orders_overdue_batches && matches!(decoded, Frame::OverdueBatch(_)));
        (is_exempt || !list_batches(&decoded).iter().any(is_censored)).then_some(frame)
    }
}

fn start_censoring_leader(orders_overdue_batches: bool) -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(7);
    config.adversaries.insert(0, Rc::new(move || Box::new(CensorVictim { orders_overdue_batches })));
    start_steady_group(config)
}

#[test]
fn replaces_a_leader_that_censors_one_lane() -> TestResult {
    let mut simulation = start_censoring_leader(false)?;
    simulation.set_message_rate(20.0);
    let latency = measure_save_latency(&mut simulation, VICTIM)?;
    assert!(latency < Duration::from_secs(5) && get_view(&simulation) > 0, "latency={latency:?}");
    Ok(())
}

/// The leader orders only what the other members would otherwise suspect it for.
#[test]
fn lane_keeps_its_rate_under_a_leader_that_orders_only_its_overdue_batches() -> TestResult {
    let mut simulation = start_censoring_leader(true)?;
    simulation.set_message_rate(20.0);
    let mut request_indexes = Vec::new();
    for _ in 0..200 {
        request_indexes.push(submit_payload_with_retry(&mut simulation, VICTIM, 512));
        simulation.run_for(Duration::from_millis(40))?;
    }
    request_indexes.push(submit_payload_with_retry(&mut simulation, VICTIM, 16));
    assert!(simulation.get_status(VICTIM).unwrap().timeliness.is_avoided());
    for request_index in request_indexes {
        wait_for_index(&mut simulation, request_index)?;
        let latency = simulation.get_completion(request_index).unwrap().latency;
        assert!(latency < Duration::from_secs(2), "latency={latency:?}");
    }
    Ok(())
}

/// Host 3 has space, so hosts 0, 2 and 3 could go on. Its claim equals that of a correct member with little space.
#[test]
fn f_false_claims_of_low_space_delay_messages_only_while_a_correct_disk_is_low() {
    let mut config = create_idle_config(4);
    let claim_low_space = |_: &Context, _, mut frame| {
        if let Frame::Control { body: Control::CatchUp(CatchUpFrame::Inventory(inventory)), .. } = &mut frame
        {
            inventory.is_space_low = true;
        }
        vec![frame]
    };
    config.retention = Some(stockade_simulator::RetentionConfig {
        snapshot_interval_blocks: 8,
        duration: Duration::from_secs(3_600),
        service_bytes: 1_000,
    });
    config.adversaries.insert(3, create_editor(claim_low_space));
    let mut simulation = start_steady_group(config).unwrap();
    simulation.run_for(Duration::from_secs(10)).unwrap();
    save_message(&mut simulation, 0).unwrap();
    simulation.apply_fault(Fault::SetSpaceLow { host: 1, is_low: true }).unwrap();
    simulation.run_for(Duration::from_secs(3)).unwrap();
    let request_index = submit_payload(&mut simulation, 0, 16);
    let height = simulation.get_blocks().len();
    simulation.run_for(Duration::from_secs(20)).unwrap();
    assert!(simulation.get_completion(request_index).is_none() && simulation.get_blocks().len() > height);
    simulation.apply_fault(Fault::SetSpaceLow { host: 1, is_low: false }).unwrap();
    assert_eq!(wait_for_index(&mut simulation, request_index).unwrap(), 1);
}
