//! Relays and leaders that withhold, corrupt or selectively send slices. All times are simulated.

use std::{cell::RefCell, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{
    Config, Fault, FrameKind, HostId, Simulation, Violation,
    adversaries::{StrategyFactory, find_strategy},
};
use stockade_types::{MemberSet, Reason, Record};

use crate::script::*;

const MEMBER_COUNT: usize = 7;
const COLLUDERS: [HostId; 2] = [1, 2];

/// What the honest members have sent.
#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    frame_count: usize,
    size_bytes: usize,
    request_count: usize,
}

fn record_traffic(simulation: &mut Simulation) -> Rc<RefCell<Traffic>> {
    let traffic = Rc::<RefCell<Traffic>>::default();
    let shared = traffic.clone();
    simulation.set_frame_filter(move |envelope| {
        if !COLLUDERS.contains(&envelope.sender) {
            let mut traffic = shared.borrow_mut();
            traffic.frame_count += 1;
            traffic.size_bytes += envelope.frame.len();
            traffic.request_count +=
                usize::from(matches!(Frame::decode(envelope.frame.clone()), Ok(Frame::Request { .. })));
        }
        true
    });
    traffic
}

fn create_config(strategy: Option<StrategyFactory>, colluders: [HostId; 2]) -> Config {
    let mut config = create_wide_area_config(MEMBER_COUNT);
    config
        .adversaries
        .extend(strategy.iter().flat_map(|strategy| colluders.map(|host| (host, strategy.clone()))));
    config
}

fn measure_traffic(strategy: Option<StrategyFactory>) -> Result<(Traffic, Duration), Violation> {
    let mut simulation = start_steady_group(create_config(strategy, COLLUDERS))?;
    let traffic = record_traffic(&mut simulation);
    let latency = run_load(&mut simulation, &[0, 3, 4, 5, 6], 4_000, 50)?;
    assert_eq!(get_highest_view(&simulation), 0);
    Ok((traffic.take(), latency))
}

#[test]
fn withholding_corrupting_or_selectively_forwarding_slices_causes_no_repair_and_no_extra_send() -> TestResult
{
    let (expected, expected_latency) = measure_traffic(None)?;
    let forward_selectively = create_editor(|_, peer, frame| match frame {
        Frame::Symbol(_) if peer.to_index() > 4 => Vec::new(),
        _ => vec![frame],
    });
    let strategies = [
        ("withhold", find_strategy("withhold-data").unwrap()),
        ("corrupt", find_strategy("corrupt-slices").unwrap()),
        ("forward selectively", forward_selectively),
    ];
    for (name, strategy) in strategies {
        let (traffic, latency) = measure_traffic(Some(strategy))?;
        // The margin covers the different phases of the runs' cadences.
        assert!(
            traffic.request_count == 0
                && traffic.frame_count <= expected.frame_count * 102 / 100
                && traffic.size_bytes <= expected.size_bytes * 102 / 100
                && latency <= expected_latency * 110 / 100,
            "{name}: {traffic:?} and {latency:?}, against {expected:?} and {expected_latency:?}"
        );
    }
    Ok(())
}

#[test]
fn large_message_costs_each_member_under_three_copies_although_relays_withhold_or_corrupt() -> TestResult {
    const PAYLOAD_BYTES: usize = 2_000_000;
    let mut config = create_config(find_strategy("withhold-data"), COLLUDERS);
    config.adversaries.insert(COLLUDERS[0], find_strategy("corrupt-slices").unwrap());
    let mut simulation = start_steady_group(config)?;
    let traffic = record_traffic(&mut simulation);
    let request_index = submit_payload(&mut simulation, 3, PAYLOAD_BYTES);
    wait_for_index(&mut simulation, request_index)?;
    let (traffic, latency) = (traffic.take(), simulation.get_completion(request_index).unwrap().latency);
    assert!(
        traffic.request_count == 0
            && traffic.size_bytes < 5 * 3 * PAYLOAD_BYTES
            && latency < Duration::from_millis(900),
        "{traffic:?} in {latency:?}"
    );
    Ok(())
}

/// Returns the members that honest members have reported for `reason`.
fn get_reported_members(simulation: &Simulation, colluders: [HostId; 2], reason: Reason) -> MemberSet {
    let records = simulation.get_blocks().iter().flat_map(|block| &block.records);
    let statements = records.filter_map(|(_, record)| match Record::decode(record) {
        Ok(Record::Complaint(complaint)) => Some(complaint.statement),
        _ => None,
    });
    let statements = statements
        .filter(|statement| statement.reason == reason && !colluders.contains(&statement.accuser.to_index()));
    statements.map(|statement| statement.accused).collect()
}

#[test]
fn demotes_relays_that_claim_to_forward_slices_and_withhold_them() -> TestResult {
    let mut simulation = start_steady_group(create_config(find_strategy("withhold-data"), COLLUDERS))?;
    run_load(&mut simulation, &[3], 4_000, 150)?;
    assert_eq!(simulation.get_protocol(3).unwrap().get_governance().get_demoted(), to_member_set(COLLUDERS));
    Ok(())
}

/// Each start counts its forwarded symbols from zero, so the count is lower at each of several watches in a row.
#[test]
fn reports_no_member_that_restarts_once_per_watch_interval() -> TestResult {
    let mut simulation = start_steady_group(create_config(None, COLLUDERS))?;
    simulation.set_message_rate(100.0);
    for _ in 0..12 {
        [Fault::Crash(6), Fault::Restart(6)]
            .into_iter()
            .try_for_each(|fault| simulation.apply_fault(fault))?;
        simulation.run_for(Duration::from_millis(1_100))?;
    }
    assert_eq!(get_reported_members(&simulation, COLLUDERS, Reason::PartialAdverts), MemberSet::EMPTY);
    Ok(())
}

/// The leader also gives hosts 5 and 6 slices of bodies that do not exist, for which the other relays grant no credit.
#[test]
fn reports_no_member_that_the_leader_gives_surplus_slices() -> TestResult {
    let surplus =
        stockade_gossip::CodedBody::encode(to_replica(0), MEMBER_COUNT - 1, vec![0; 100_000]).unwrap();
    let slice = surplus.symbols[..surplus.symbols[0].layout.slice_length].to_vec();
    let add_surplus = create_editor(move |context, peer, frame| {
        let is_victim = context.identity.replica == to_replica(0) && peer >= to_replica(5);
        let symbols = slice.iter().filter(|_| is_victim && get_proposal(&frame).is_some());
        let symbols = Vec::from_iter(symbols.cloned().map(Frame::Symbol));
        [frame].into_iter().chain(symbols).collect()
    });
    let mut simulation = start_steady_group(create_config(Some(add_surplus), [0, 1]))?;
    run_load(&mut simulation, &[3], 100, 600)?;
    assert!(simulation.get_throttled().is_empty(), "the leader exceeded its credit");
    assert_eq!(get_highest_view(&simulation), 0);
    assert_eq!(get_reported_members(&simulation, [0, 1], Reason::PartialAdverts), MemberSet::EMPTY);
    Ok(())
}

/// The leader gives host 6 its proposals but no slice, so that host 6 votes and forwards nothing.
#[test]
fn reports_no_member_that_the_leader_gives_no_slice() -> TestResult {
    let skip_victim = create_editor(|context, peer, frame| match frame {
        Frame::Symbol(_) if (context.identity.replica, peer) == (to_replica(0), to_replica(6)) => Vec::new(),
        _ => vec![frame],
    });
    let mut simulation = start_steady_group(create_config(Some(skip_victim), [0, 1]))?;
    run_load(&mut simulation, &[3], 4_000, 150)?;
    assert_eq!(get_reported_members(&simulation, [0, 1], Reason::PartialAdverts), MemberSet::EMPTY);
    Ok(())
}

/// Hosts 5 and 6 get no proposal and no slice from the colluders, so every block is final before they can vote.
#[test]
fn reports_no_member_whose_votes_the_leader_prevents() -> TestResult {
    let starve_victims = create_editor(|_, peer, mut frame| {
        get_status_mut(&mut frame).into_iter().for_each(|status| status.position.suspected_until = 0);
        if peer.to_index() >= 5 && is_block_frame(&frame) { Vec::new() } else { vec![frame] }
    });
    let mut simulation = start_steady_group(create_config(Some(starve_victims), [0, 1]))?;
    // Without a body from any holder, the victims get each block only as history.
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        !(sender >= 5 && is_repair_request(frame) || receiver >= 5 && matches!(frame, Frame::Symbol(_)))
    });
    run_load(&mut simulation, &[3, 5, 6], 200, 500)?;
    assert_eq!(simulation.get_status(3).unwrap().view, 0);
    assert_eq!(get_reported_members(&simulation, [0, 1], Reason::MissingVotes), MemberSet::EMPTY);
    Ok(())
}

/// The leader withholds the slices of hosts 4 to 6, and its colluder relays only to the hosts up to 4. Those certify
/// on time, while hosts 5 and 6 must fetch every body before they can issue receipts.
fn start_selective_leader() -> Result<Simulation, Violation> {
    let starve_victims = create_editor(|context, peer, mut frame| {
        let first_victim = if context.identity.replica == context.status.leader { 4 } else { 5 };
        get_status_mut(&mut frame).into_iter().for_each(|status| status.position.suspected_until = 0);
        match frame {
            Frame::Symbol(_) if peer.to_index() >= first_victim => Vec::new(),
            _ => vec![frame],
        }
    });
    start_steady_group(create_config(Some(starve_victims), [0, 2]))
}

/// To the others, its `f` victims look like colluders that accuse an honest leader.
#[test]
#[should_panic(expected = "the starving leader was not replaced")]
fn replaces_a_leader_that_chooses_who_can_decode() {
    let mut simulation = start_selective_leader().unwrap();
    run_load(&mut simulation, &[3, 4, 5, 6], 4_000, 125).unwrap();
    let leader = simulation.get_status(6).unwrap().leader.to_index();
    assert!(![0, 2].contains(&leader), "the starving leader was not replaced");
}

/// Returns the highest latency for each phase of the load, which has the 40 ms period of the blocks.
fn measure_phase_latencies(mut simulation: Simulation, step_ms: usize) -> Result<Vec<Duration>, Violation> {
    let measure_latency = |phase_ms: u64| {
        let current_phase_ms = simulation.get_elapsed().as_millis() as u64 % 40;
        simulation.run_for(Duration::from_millis((40 + phase_ms - current_phase_ms) % 40))?;
        run_load(&mut simulation, &[3, 4, 5, 6], 4_000, 25)
    };
    (0..40).step_by(step_ms).map(measure_latency).collect()
}

fn measure_victim_latencies(step_ms: usize) -> Result<Vec<Duration>, Violation> {
    let mut simulation = start_selective_leader()?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_load(&mut simulation, &[3, 4, 5, 6], 4_000, 75)?;
    assert!(frames.has_status(|sender, status| sender > 4 && status.position.is_starved));
    measure_phase_latencies(simulation, step_ms)
}

const VICTIM_LATENCY_LIMIT: Duration = Duration::from_millis(290);

#[test]
fn leader_that_chooses_who_can_decode_does_not_keep_delaying_its_victims() -> TestResult {
    let latencies = measure_victim_latencies(5)?;
    let mut honest_group = start_steady_group(create_config(None, COLLUDERS))?;
    run_load(&mut honest_group, &[3, 4, 5, 6], 4_000, 75)?;
    let honest_latency = measure_phase_latencies(honest_group, 5)?.into_iter().max().unwrap();
    assert!(
        latencies.iter().all(|&latency| latency <= honest_latency * 110 / 100)
            && latencies.iter().sum::<Duration>() < VICTIM_LATENCY_LIMIT * latencies.len() as u32,
        "latencies={latencies:?}, honest_latency={honest_latency:?}"
    );
    Ok(())
}

/// An honest group stays just below the limit at every phase.
#[test]
#[should_panic(expected = "a victim's latency exceeds the limit")]
fn victims_of_a_leader_that_chooses_who_can_decode_stay_below_290_ms_at_every_phase() {
    let latency = measure_victim_latencies(1).unwrap().into_iter().max().unwrap();
    assert!(latency < VICTIM_LATENCY_LIMIT, "a victim's latency exceeds the limit: latency={latency:?}");
}

/// At light load no next block repeats a lost vote or proposal, and with `f` silent every one of them is needed.
#[test]
fn lost_votes_and_proposals_cost_no_idle_interval() -> TestResult {
    for kind in [FrameKind::Prepare, FrameKind::Commit, FrameKind::Proposal] {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        simulation.apply_fault(Fault::Destroy(3))?;
        simulation.apply_fault(Fault::DropFrames { kind, receivers: vec![1] })?;
        simulation.schedule_fault(Duration::from_millis(200), Fault::UnblockPaths);
        let latency = measure_save_latency(&mut simulation, 1)?;
        assert!(latency < Duration::from_millis(400), "kind={kind:?}, latency={latency:?}");
    }
    Ok(())
}

/// Host 2 misses the fragments that travel ahead of a large message's block, and every quorum needs host 2.
#[test]
fn repairs_a_large_message_within_the_view_at_a_low_capacity() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 1_000_000;
    let mut simulation = start_steady_group(config)?;
    simulation.apply_fault(Fault::Destroy(3))?;
    let request_index = submit_payload(&mut simulation, 1, 1_000_000);
    simulation.apply_fault(Fault::DropFrames { kind: FrameKind::Symbol, receivers: vec![2] })?;
    simulation.schedule_fault(Duration::from_millis(500), Fault::UnblockPaths);
    wait_for_index(&mut simulation, request_index)?;
    assert_eq!(simulation.get_status(1).unwrap().view, 0);
    Ok(())
}

/// Every honest slice is needed, so the spare symbols must follow the loss.
#[test]
fn three_percent_loss_beside_f_silent_members_causes_few_repairs_and_no_view_change() -> TestResult {
    let mut config = create_wide_area_config(13);
    config.network.loss_probability = 0.03;
    let mut simulation = start_steady_group(config)?;
    (9..13).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_load(&mut simulation, &[1, 2, 3, 4, 5], 9_000, 150)?;
    let repair_count = frames.list_frames().iter().filter(|frame| is_repair_request(frame)).count();
    assert!(repair_count <= 2 && get_highest_view(&simulation) == 0, "repair_count={repair_count}");
    Ok(())
}

/// The leader codes for the loss of its own paths, which lose nothing here.
#[test]
#[should_panic(expected = "blocks need repairs")]
fn five_percent_loss_between_followers_beside_f_silent_members_causes_few_repairs() {
    let mut simulation = start_steady_group(create_wide_area_config(13)).unwrap();
    (9..13).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host))).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let frames = FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        sender == 0 || receiver == 0 || !matches!(frame, Frame::Symbol(_)) || random.f64() >= 0.05
    });
    run_load(&mut simulation, &[1, 2, 3, 4, 5], 9_000, 150).unwrap();
    let repair_count = frames.list_frames().iter().filter(|frame| is_repair_request(frame)).count();
    assert!(repair_count <= 2, "blocks need repairs: repair_count={repair_count}");
}
