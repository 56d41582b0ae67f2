//! Commit votes that pass through the leader, and certificates that are fetched.

use std::{cell::RefCell, collections::BTreeSet, ops::Range, rc::Rc, sync::Arc, time::Duration};

use stockade_consensus::Phase;
use stockade_replica::wire::{CertificateRequest, Control, Frame};
use stockade_simulator::{FIRST_FULL_HOST_SEED, Fault, HostId, Simulation, Violation, sweep_seeds};
use stockade_types::{BlockRef, PrepareCertificate, Signature};

use crate::script::*;

const INTERVAL: Duration = Duration::from_millis(120);
const DURATION: Duration = Duration::from_secs(6);

/// Starts seven members, whose last `silent_count` stop, with round trips of 100 ms.
fn start_paced_group(interval: Duration, silent_count: usize) -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(7);
    config.parameters.block_interval_ms = interval.as_millis() as u64;
    config.load.messages_per_s = 100.0;
    config.load.uses_hostile_entries = false;
    let mut simulation = start_steady_group(config)?;
    (7 - silent_count..7).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    simulation.run_for(Duration::from_secs(2))?;
    Ok(simulation)
}

/// Makes `hosts` full, after a queue that the longer round trips stand for. They ask for no longer interval than [`INTERVAL`].
fn fill_hosts(simulation: &mut Simulation, hosts: Range<HostId>) -> TestResult {
    for round_trip_ms in [160, 100] {
        for (host, peer) in hosts.clone().flat_map(|host| (0..7).map(move |peer| (host, peer))) {
            simulation.set_round_trip(host, peer, Duration::from_millis(round_trip_ms));
        }
        simulation.run_for(Duration::from_secs(1))?;
    }
    hosts.for_each(|host| simulation.report_cpu_wait(host, 0.301));
    simulation.run_for(Duration::from_secs(2))
}

/// Returns the p99 of messages to `entry`, and the sends and receives of each host per block.
fn measure_blocks(
    simulation: &mut Simulation,
    entry: HostId,
) -> Result<(Duration, Vec<[f64; 2]>), Violation> {
    let count_packets = |simulation: &Simulation, host| {
        let usage = simulation.get_cpu_usage(host);
        [usage.send_count as f64, usage.receive_count as f64]
    };
    let height = simulation.get_blocks().len();
    let before: Vec<_> = (0..7).map(|host| count_packets(simulation, host)).collect();
    let p99 = measure_p99(simulation, &[entry], DURATION, |_| {})?;
    let block_count = (simulation.get_blocks().len() - height) as f64;
    let counts = (0..7).map(|host| {
        let after = count_packets(simulation, host);
        [0, 1].map(|index| (after[index] - before[host][index]) / block_count)
    });
    Ok((p99, counts.collect()))
}

fn is_request(frame: &Frame) -> bool {
    matches!(frame, Frame::Control { body: Control::CertificateRequest(_), .. })
}

#[test]
fn full_hosts_exchange_one_send_per_peer_and_block_at_the_cost_of_one_hop() -> TestResult {
    let mut simulation = start_paced_group(INTERVAL, 0)?;
    let (baseline, direct_counts) = measure_blocks(&mut simulation, 1)?;
    fill_hosts(&mut simulation, 0..7)?;
    let log = FrameLog::install(&mut simulation, |_, _, _| true);
    let (p99, counts) = measure_blocks(&mut simulation, 1)?;
    // One per other follower, two with the leader, and up to three own batches.
    assert!(
        counts[2].iter().all(|&count| count < 10.0) && direct_counts[2][1] > 12.0,
        "{counts:?}, {direct_counts:?}"
    );
    assert!(counts[0][0] < 12.5, "{counts:?}");
    assert!(p99 < baseline + Duration::from_millis(80), "{p99:?} against {baseline:?}");
    assert!(!log.has_frame(|_, frame| is_request(frame)));
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn full_hosts_without_a_queue_vote_all_to_all() -> TestResult {
    let mut simulation = start_paced_group(INTERVAL, 0)?;
    (0..7).for_each(|host| simulation.report_cpu_wait(host, 0.9));
    let log = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_secs(2))?;
    assert!(log.has_status(|_, status| status.position.is_host_full));
    assert!(!log.has_frame(|_, frame| is_certificate(frame)));
    Ok(())
}

/// Every quorum has a full host.
#[test]
fn full_hosts_add_no_hop_for_the_others() -> TestResult {
    let mut simulation = start_paced_group(INTERVAL, 0)?;
    let (baseline, direct_counts) = measure_blocks(&mut simulation, 1)?;
    fill_hosts(&mut simulation, 4..7)?;
    let (p99, counts) = measure_blocks(&mut simulation, 1)?;
    assert!(p99 < baseline + Duration::from_millis(5), "{p99:?} against {baseline:?}");
    assert!(counts[6][1] < 10.0, "{counts:?}");
    assert!(counts[0][0] < direct_counts[0][0] + 0.5, "{counts:?} against {direct_counts:?}");
    Ok(())
}

/// The leader takes the claims of the last `claim_count` members for true.
#[test]
fn leader_sends_certificates_to_all_only_if_every_quorum_has_an_overloaded_host() -> TestResult {
    for (claim_count, silent_count, expected) in [(2, 0, 2), (3, 0, 6), (3, 2, 4)] {
        let mut simulation = start_paced_group(INTERVAL, silent_count)?;
        let receivers = Rc::new(RefCell::new(BTreeSet::new()));
        let filter_receivers = receivers.clone();
        FrameLog::install(&mut simulation, move |sender, receiver, frame| {
            if let Some(status) = get_status_mut(frame).filter(|_| sender >= 7 - claim_count && receiver == 0)
            {
                (status.position.uses_collector, status.position.requested_pace_ms) = (true, u8::MAX);
            }
            if is_certificate(frame) && receiver < 7 - silent_count {
                filter_receivers.borrow_mut().insert(receiver);
            }
            true
        });
        simulation.run_for(Duration::from_secs(1))?;
        assert_eq!(
            receivers.borrow().len(),
            expected,
            "claim_count={claim_count}, silent_count={silent_count}"
        );
    }
    Ok(())
}

#[test]
fn leader_that_withholds_certificates_costs_at_most_an_interval() -> TestResult {
    let mut simulation = start_paced_group(INTERVAL, 2)?;
    fill_hosts(&mut simulation, 0..5)?;
    let (baseline, _) = measure_blocks(&mut simulation, 1)?;
    FrameLog::install(&mut simulation, |_, _, frame| !is_certificate(frame));
    let (p99, _) = measure_blocks(&mut simulation, 1)?;
    assert!(p99 < baseline + INTERVAL, "{p99:?} against {baseline:?}");
    Ok(())
}

/// The link drops everything for 350 ms of every second.
#[test]
fn stalled_link_does_not_stop_a_group_that_needs_every_vote() -> TestResult {
    for (sender, receiver) in [(2, 3), (2, 0)] {
        let mut simulation = start_paced_group(Duration::from_millis(40), 2)?;
        (1..5).for_each(|host| simulation.set_round_trip(host, host % 4 + 1, Duration::from_millis(20)));
        simulation.set_round_trip(0, 4, Duration::from_millis(20));
        let baseline = measure_p99(&mut simulation, &[1], DURATION, |_| {})?;
        let is_stalled = Rc::new(RefCell::new(false));
        let filter_state = is_stalled.clone();
        FrameLog::install(&mut simulation, move |from, to, _| {
            !(*filter_state.borrow() && (from, to) == (sender, receiver))
        });
        let p99 = measure_p99(&mut simulation, &[1], DURATION, |simulation| {
            *is_stalled.borrow_mut() = simulation.get_elapsed().subsec_millis() < 350;
        })?;
        assert!(
            p99 < baseline + Duration::from_millis(150),
            "{sender} to {receiver}: {p99:?} against {baseline:?}"
        );
    }
    Ok(())
}

/// The link between hosts 2 and 3 fails. Host 5 is nearest to all, and shows only them its commit votes.
#[test]
fn useless_answers_of_the_nearest_member_do_not_end_the_repair_of_votes() -> TestResult {
    let mut simulation = start_paced_group(Duration::from_millis(40), 1)?;
    simulation.mark_hostile(5);
    (0..5).for_each(|host| simulation.set_round_trip(host, 5, Duration::from_millis(10)));
    simulation.run_for(Duration::from_secs(2))?;
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        if let Frame::Control { body, .. } = frame
            && sender == 5
        {
            match body {
                Control::Certificate(certificate) => Arc::make_mut(certificate).block.height = 1,
                Control::PrepareCertificate(certificate) => Arc::make_mut(certificate).block.height = 1,
                Control::Status(status) if [2, 3].contains(&receiver) => {
                    status.votes.retain(|vote| vote.phase == Phase::Commit)
                }
                Control::Status(status) => status.votes.clear(),
                _ => {}
            }
        }
        ![(2, 3), (3, 2)].contains(&(sender, receiver))
    });
    for second in 0..6 {
        let height = simulation.get_blocks().len();
        simulation.run_for(Duration::from_secs(1))?;
        assert!(simulation.get_blocks().len() > height, "no block is final in second {second}");
    }
    Ok(())
}

#[test]
fn forged_prepare_certificate_is_blamed_and_causes_no_commit_vote() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.mark_hostile(0);
    let log = FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
    simulation.run_for(Duration::from_millis(200))?;
    let header = create_child(&get_final_header(&simulation), 0, &[]);
    let (epochs, key) = (simulation.get_epochs(), simulation.get_key(0));
    let block =
        stockade_simulator::adversaries::LeaderBlock::new(epochs.get_newest(), key, 0, header.clone(), &[]);
    inject_block(&mut simulation, 0, &block, to_member_set([1]));
    let block = BlockRef { epoch: 0, view: 0, height: header.height, digest: header.compute_digest() };
    let signatures = [0, 2, 3].map(|host| (to_replica(host), Signature([1; 64]))).into();
    let certificate = Control::PrepareCertificate(PrepareCertificate { block, signatures }.into());
    simulation.inject_frame(0, 1, create_control_frame(certificate).encode());
    simulation.run_for(Duration::from_millis(10))?;
    assert!(log.is_prepared(0, &header) && !log.is_committed(0, &header));
    assert!(simulation.get_status(1).unwrap().peers[0].has_violated_protocol);
    Ok(())
}

#[test]
fn answers_to_certificate_requests_have_a_quota() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.mark_hostile(3);
    let log = FrameLog::install(&mut simulation, |_, _, _| true);
    let request = CertificateRequest { epoch: 0, view: 0, prepared_height: 0, certified_height: 0 };
    for _ in 0..100 {
        simulation.inject_frame(3, 1, create_control_frame(Control::CertificateRequest(request)).encode());
        simulation.run_for(Duration::from_millis(10))?;
    }
    let answer_count = log.list_frames().iter().filter(|frame| is_certificate(frame)).count();
    assert!((1..=20).contains(&answer_count), "answer_count={answer_count}");
    Ok(())
}

#[test]
fn passes_the_first_seeds_with_full_hosts() {
    let seeds = FIRST_FULL_HOST_SEED..FIRST_FULL_HOST_SEED + 12;
    let report = sweep_seeds(seeds, 2, 1, |seed, violation| eprintln!("seed {seed}: {violation}"));
    assert_eq!((report.passed_count, report.failed_seeds), (12, Vec::new()));
}
