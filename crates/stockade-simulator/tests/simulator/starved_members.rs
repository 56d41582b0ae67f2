//! Members that the leader denies its blocks: what the others send them, and what they report about them.

use std::time::Duration;

use stockade_consensus::Phase;
use stockade_gossip::decode_body;
use stockade_replica::wire::{BlockBody, Frame};
use stockade_simulator::{
    Config, HostId, Simulation, Violation,
    adversaries::{create_overdue_frame, find_strategy},
};
use stockade_types::{Batch, Reason, Record, Signature};

use crate::script::*;

fn is_recoded_symbol(frame: &Frame) -> bool {
    matches!(frame, Frame::Symbol(symbol) if symbol.body.is_recoded())
}

/// Host 1 gets no proposal or prepare vote from the leader, and none of the leader's symbols from any member.
fn starve_member(simulation: &mut Simulation) -> FrameLog {
    FrameLog::install(simulation, |sender, receiver, frame| {
        if let Some(status) = get_status_mut(frame).filter(|_| (sender, receiver) == (0, 1)) {
            status.votes.retain(|vote| vote.phase == Phase::Commit);
        }
        let is_denied = if get_proposal(frame).is_some() { sender == 0 } else { is_block_frame(frame) };
        receiver != 1 || !is_denied || is_recoded_symbol(frame)
    })
}

#[test]
fn starved_member_needs_no_request_and_waits_no_round_trip() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let normal_latency = run_load(&mut simulation, &[1], 4_000, 25)?;
    starve_member(&mut simulation);
    run_load(&mut simulation, &[1], 4_000, 15)?;
    let frames = starve_member(&mut simulation);
    let latency = run_load(&mut simulation, &[1], 4_000, 200)?;
    assert!(!frames.has_frame(|_, frame| is_repair_request(frame)));
    assert!(latency < normal_latency + Duration::from_millis(40), "{latency:?} against {normal_latency:?}");
    Ok(())
}

/// Such a host requests no recoded slices, because it cannot tell withheld symbols from those that it has dropped.
#[test]
#[should_panic(expected = "p99 exceeds 1.2 times the baseline")]
fn starved_member_that_is_short_of_cpu_stays_within_the_bound() {
    let mut simulation = start_steady_group(create_wide_area_config(4)).unwrap();
    simulation.report_cpu_wait(1, 0.5);
    let measure_latency =
        |simulation: &mut Simulation| measure_p99(simulation, &[1], Duration::from_secs(2), |_| {}).unwrap();
    let baseline = measure_latency(&mut simulation);
    starve_member(&mut simulation);
    run_load(&mut simulation, &[1], 4_000, 25).unwrap();
    assert_within_bound(measure_latency(&mut simulation), baseline);
}

#[test]
fn clients_avoid_a_starved_member_that_is_short_of_cpu() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    simulation.report_cpu_wait(1, 0.5);
    let measure_latency =
        |simulation: &mut Simulation| measure_p99(simulation, &[2, 3], Duration::from_secs(2), |_| {});
    let baseline = measure_latency(&mut simulation)?;
    starve_member(&mut simulation);
    for _ in 0..25 {
        offer_payload(&mut simulation, 1, 4_000);
        simulation.run_for(Duration::from_millis(40))?;
    }
    assert!(simulation.get_status(1).unwrap().timeliness.is_avoided());
    assert_within_bound(measure_latency(&mut simulation)?, baseline);
    Ok(())
}

/// Proposals are relayed on a stream and slices as datagrams, so the slices can arrive first.
#[test]
fn starved_member_keeps_a_recoded_body_that_arrives_before_its_proposal() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.network.jitter = Duration::from_millis(10);
    let mut simulation = start_steady_group(config)?;
    starve_member(&mut simulation);
    run_load(&mut simulation, &[1], 4_000, 40)?;
    let frames = starve_member(&mut simulation);
    run_load(&mut simulation, &[1], 4_000, 200)?;
    assert!(frames.has_frame(|_, frame| is_recoded_symbol(frame)));
    assert!(!frames.has_frame(|_, frame| is_repair_request(frame)));
    Ok(())
}

/// A leader can give each member other signatures, and slices of different bytes do not combine.
#[test]
fn recoded_bodies_hold_no_signatures() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let frames = starve_member(&mut simulation);
    run_load(&mut simulation, &[2], 100, 25)?;
    let group_id = get_final_header(&simulation).group_id;
    let decode_symbol = |frame| match frame {
        Frame::Symbol(symbol) if symbol.body.is_recoded() => BlockBody::decode(decode_body(&[&symbol])?),
        _ => None,
    };
    let batches: Vec<_> =
        frames.list_frames().into_iter().filter_map(decode_symbol).flat_map(|body| body.batches).collect();
    assert!(!batches.is_empty());
    assert!(
        batches
            .into_iter()
            .all(|batch| Batch::decode(group_id, batch).unwrap().signature == Signature([0; 64]))
    );
    Ok(())
}

#[test]
fn sends_no_recoded_slices_while_the_load_may_fill_the_links() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.adversaries.insert(3, create_status_editor(|_, status| status.position.is_starved = true));
    let mut simulation = start_steady_group(config)?;
    for is_heavy in [false, true] {
        let request_index = submit_payload(&mut simulation, 1, if is_heavy { 2_000_000 } else { 100 });
        wait_for_index(&mut simulation, request_index)?;
        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        run_load(&mut simulation, &[1], 100, 5)?;
        assert_eq!(frames.has_frame(|_, frame| is_recoded_symbol(frame)), !is_heavy);
    }
    Ok(())
}

/// Once every voter has prepared the block, no further slice is on its way.
#[test]
fn requests_a_lost_body_before_the_slice_timeout() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let normal_latency = measure_save_latency(&mut simulation, 1)?;
    simulation.run_for(Duration::from_millis(900))?;
    FrameLog::install(&mut simulation, |_, receiver, frame| {
        receiver != 1 || !matches!(frame, Frame::Symbol(_))
    });
    let latency = measure_save_latency(&mut simulation, 1)?;
    assert!(latency < normal_latency + Duration::from_millis(90), "{latency:?} against {normal_latency:?}");
    Ok(())
}

#[test]
fn leader_gets_few_copies_of_a_large_overdue_batch() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(10))?;
    simulation.mark_hostile(9);
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 9 || is_passive_frame(frame));
    let tip = get_main_tip(&simulation, 9);
    let chain = seal_chain(&mut simulation, 9, tip, [28_000; 2]);
    (1..9).for_each(|receiver| simulation.inject_frame(9, receiver, create_overdue_frame(&chain).encode()));
    simulation.run_for(Duration::from_secs(1))?;
    let copy_count =
        frames.list_frames().iter().filter(|frame| matches!(frame, Frame::OverdueBatch(_))).count();
    assert_eq!(get_main_tip(&simulation, 9), chain[1].to_tip());
    assert!(copy_count <= 3, "copy_count={copy_count}");
    Ok(())
}

fn is_reported(simulation: &Simulation, host: HostId, reason: Reason) -> bool {
    let mut records = simulation.get_blocks().iter().flat_map(|block| &block.records);
    records.any(|(_, record)| {
        matches!(Record::decode(record), Ok(Record::Complaint(complaint))
            if (complaint.statement.accused, complaint.statement.reason) == (to_replica(host), reason))
    })
}

/// Runs a group of four for about 700 blocks.
fn run_many_blocks(
    mut config: Config,
    set_up: impl FnOnce(&mut Simulation),
) -> Result<Simulation, Violation> {
    (config.parameters.block_interval_ms, config.load.messages_per_s) = (10, 200.0);
    let mut simulation = start_steady_group(config)?;
    set_up(&mut simulation);
    simulation.run_for(Duration::from_secs(8))?;
    Ok(simulation)
}

#[test]
fn reports_a_member_that_casts_no_votes_unless_it_is_catching_up() -> TestResult {
    for is_catching_up in [false, true] {
        let mut config = create_idle_config(4);
        let withhold_votes = create_status_editor(move |_, status| {
            status.votes.clear();
            status.position.height *= u64::from(!is_catching_up);
        });
        config.adversaries.insert(3, withhold_votes);
        let simulation = run_many_blocks(config, |_| {})?;
        assert_eq!(is_reported(&simulation, 3, Reason::MissingVotes), !is_catching_up);
    }
    Ok(())
}

/// Host 3 gets its blocks only as history, after their certificates.
#[test]
fn reports_no_member_that_gets_every_block_after_its_certificate() -> TestResult {
    let simulation = run_many_blocks(create_idle_config(4), |simulation| {
        FrameLog::install(simulation, |sender, receiver, frame| {
            !(receiver == 3 && is_block_frame(frame) || sender == 3 && is_repair_request(frame))
        });
    })?;
    assert!(!is_reported(&simulation, 3, Reason::MissingVotes));
    Ok(())
}

#[test]
fn reports_lacking_symbols_only_while_the_load_is_light() -> TestResult {
    for payload_bytes in [4_000, 2_000_000] {
        let mut config = create_wide_area_config(4);
        config.adversaries.insert(3, find_strategy("withhold-data").unwrap());
        let mut simulation = start_group(config)?;
        for _ in 0..6 {
            submit_payload(&mut simulation, 1, payload_bytes);
            simulation.run_for(Duration::from_millis(900))?;
        }
        assert_eq!(is_reported(&simulation, 3, Reason::PartialAdverts), payload_bytes == 4_000);
    }
    Ok(())
}
