//! Batches with invalid signatures, sent to the honest leader (host 0). The script controls the lanes of host 3.

use std::time::Duration;

use bytes::Bytes;
use stockade_replica::wire::Frame;
use stockade_simulator::{Simulation, Violation};
use stockade_types::{Batch, BatchContent, LaneId, LaneTip};

use crate::script::*;

const OWNER: usize = 3;

fn take_over_lanes() -> Result<Simulation, Violation> {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(OWNER);
    FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != OWNER || !matches!(frame, Frame::Batch(_))
    });
    Ok(simulation)
}

/// Returns the first batch of `lane`, with one new message, signed with the key of `signer`.
fn seal_first_batch(simulation: &mut Simulation, lane: LaneId, signer: usize) -> Batch {
    let message = simulation.create_message(16, LIFETIME);
    let content = match lane.is_bulk() {
        true => BatchContent::Fragment { bytes: Bytes::clone(message.get_encoding()), is_last: true },
        false => BatchContent::Messages(vec![message]),
    };
    let group_id = simulation.get_epochs().get_group_id();
    Batch::seal(group_id, simulation.get_key(signer), 0, LaneTip::empty(lane), content)
}

fn push_batch(simulation: &mut Simulation, batch: &Batch, receivers: &[usize]) {
    for &receiver in receivers {
        simulation.inject_frame(OWNER, receiver, Frame::Batch(batch.encoding.clone()).encode());
    }
}

fn assert_leader_stays(mut simulation: Simulation) -> TestResult {
    simulation.run_for(Duration::from_secs(15))?;
    save_message(&mut simulation, 1)?;
    assert_eq!(simulation.get_status(1).unwrap().view, 0);
    Ok(())
}

#[test]
fn keeps_a_leader_that_alone_holds_a_batch_with_an_invalid_signature() -> TestResult {
    let mut simulation = take_over_lanes()?;
    let batch = seal_first_batch(&mut simulation, LaneId::main_of(to_replica(OWNER)), 0);
    push_batch(&mut simulation, &batch, &[0]);
    assert_leader_stays(simulation)
}

/// The two forks yield no proof, and the voters see a quorum hold a tip that the leader does not propose.
#[test]
fn keeps_a_leader_that_holds_a_fork_with_an_invalid_signature() -> TestResult {
    for lane in LaneId::both_of(to_replica(OWNER)) {
        let mut simulation = take_over_lanes()?;
        let [invalid, valid] = [0, OWNER].map(|signer| seal_first_batch(&mut simulation, lane, signer));
        push_batch(&mut simulation, &invalid, &[0]);
        push_batch(&mut simulation, &valid, &[1, 2]);
        // The owner's replica gets the batch from a holder's adverts, and completes the quorum.
        assert_leader_stays(simulation)?;
    }
    Ok(())
}
