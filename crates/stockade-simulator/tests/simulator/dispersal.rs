//! Erasure-coded dispersal of large messages and of a busy main lane.

use std::{cell::RefCell, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{Envelope, HostId, Simulation, Violation};
use stockade_types::MAX_PAYLOAD_BYTES;

use crate::script::*;

const MEMBER_COUNT: usize = 10;
const OWNER: HostId = 4;
/// The first `f` relays after the leader, whose shards are plain data.
const FAULTY_RELAYS: [HostId; 3] = [1, 2, 3];

fn start_dispersing_group(uplink_bytes_per_s: u64) -> Result<Simulation, Violation> {
    let mut config = create_idle_config(MEMBER_COUNT);
    config.network.uplink_bytes_per_s = Some(uplink_bytes_per_s);
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_secs(1))?;
    Ok(simulation)
}

/// Drops the shards that `is_dropped` selects. Returns the frames that are sent from now on, dropped ones included.
fn record_frames(
    simulation: &mut Simulation,
    is_dropped: impl Fn(&Envelope) -> bool + 'static,
) -> Rc<RefCell<Vec<Envelope>>> {
    let envelopes = Rc::new(RefCell::new(Vec::new()));
    let recorded = envelopes.clone();
    simulation.set_frame_filter(move |envelope| {
        recorded.borrow_mut().push(envelope.clone());
        !(matches!(Frame::decode(envelope.frame.clone()), Ok(Frame::Shard(_))) && is_dropped(envelope))
    });
    envelopes
}

fn count_sent_bytes(envelopes: &RefCell<Vec<Envelope>>, sender: HostId) -> usize {
    envelopes
        .borrow()
        .iter()
        .filter(|envelope| envelope.sender == sender)
        .map(|envelope| envelope.frame.len())
        .sum()
}

fn submit_payload(simulation: &mut Simulation, payload_bytes: usize) -> usize {
    let message = simulation.create_message(payload_bytes, Duration::from_secs(20));
    simulation.submit_message(OWNER, message)
}

fn count_rejected_frames(simulation: &Simulation) -> u64 {
    let peers =
        (0..MEMBER_COUNT).filter_map(|host| simulation.get_status(host)).flat_map(|status| status.peers);
    peers.map(|peer| peer.rejected_frame_count).sum()
}

#[test]
fn large_message_costs_each_member_two_copies_although_relays_withhold_or_corrupt() -> TestResult {
    let mut simulation = start_dispersing_group(37_500_000)?;
    let envelopes = record_frames(&mut simulation, |envelope| FAULTY_RELAYS.contains(&envelope.sender));
    let request_index = submit_payload(&mut simulation, MAX_PAYLOAD_BYTES);
    let (mut inspected_count, mut corrupted_count) = (0, 0);
    while simulation.get_completion(request_index).is_none() && simulation.get_elapsed() < TIMEOUT {
        simulation.run_for(Duration::from_millis(1))?;
        let new_envelopes = envelopes.borrow()[inspected_count..].to_vec();
        inspected_count += new_envelopes.len();
        for envelope in new_envelopes.into_iter().filter(|envelope| envelope.sender == FAULTY_RELAYS[0]) {
            if let Ok(Frame::Shard(mut shard)) = Frame::decode(envelope.frame) {
                shard.bytes = shard.bytes.iter().map(|byte| byte ^ 1).collect();
                simulation.inject_frame(envelope.sender, envelope.receiver, Frame::Shard(shard).encode());
                corrupted_count += 1;
            }
        }
    }
    assert!(simulation.get_completion(request_index).is_some() && corrupted_count > 0);
    for host in (0..MEMBER_COUNT).filter(|&host| host != FAULTY_RELAYS[0]) {
        assert!(count_sent_bytes(&envelopes, host) < 2 * MAX_PAYLOAD_BYTES, "host {host}");
    }
    assert_eq!(count_rejected_frames(&simulation), 0);
    Ok(())
}

#[test]
fn owner_pushes_directly_if_no_shard_is_forwarded() -> TestResult {
    let mut simulation = start_dispersing_group(37_500_000)?;
    let envelopes = record_frames(&mut simulation, |envelope| envelope.sender != OWNER);
    let request_index = submit_payload(&mut simulation, 1 << 20);
    wait_for_index(&mut simulation, request_index)?;
    assert!(count_sent_bytes(&envelopes, 0) > 1 << 20);
    assert!(count_sent_bytes(&envelopes, OWNER) > (MEMBER_COUNT - 1) << 20);
    assert_eq!(count_rejected_frames(&simulation), 0);
    Ok(())
}

#[test]
fn repeated_manifest_is_not_forwarded_again() -> TestResult {
    let mut simulation = start_dispersing_group(37_500_000)?;
    let envelopes = record_frames(&mut simulation, |envelope| envelope.sender != OWNER);
    submit_payload(&mut simulation, 400_000);
    simulation.run_for(Duration::from_millis(100))?;
    assert!(count_sent_bytes(&envelopes, 1) > 400_000);
    for envelope in envelopes.take().into_iter().filter(|envelope| envelope.sender == OWNER) {
        if matches!(Frame::decode(envelope.frame.clone()), Ok(Frame::Shard(_))) {
            simulation.inject_frame(OWNER, envelope.receiver, envelope.frame);
        }
    }
    simulation.run_for(Duration::from_millis(100))?;
    assert!(count_sent_bytes(&envelopes, 1) < 40_000);
    Ok(())
}

#[test]
fn main_lane_carries_more_than_its_owner_could_push_to_every_member() -> TestResult {
    const UPLINK_BYTES_PER_S: u64 = 10_000_000;
    let mut simulation = start_dispersing_group(UPLINK_BYTES_PER_S)?;
    let envelopes = record_frames(&mut simulation, |_| false);
    // 1.6 MB/s for 3 s, of which direct pushes would take 14.4 MB/s.
    let mut request_indexes = Vec::new();
    for _ in 0..300 {
        request_indexes.push(submit_payload(&mut simulation, 16_000));
        simulation.run_for(Duration::from_millis(10))?;
    }
    request_indexes.into_iter().try_for_each(|index| wait_for_index(&mut simulation, index).map(drop))?;
    assert!(count_sent_bytes(&envelopes, OWNER) < 2 * UPLINK_BYTES_PER_S as usize);
    assert_eq!(count_rejected_frames(&simulation), 0);
    Ok(())
}
