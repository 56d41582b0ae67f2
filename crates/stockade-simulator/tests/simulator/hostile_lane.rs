//! Batches with invalid signatures, sent to the honest leader (host 0). The script controls the lanes of host 6.

use std::time::Duration;

use bytes::Bytes;
use stockade_replica::wire::{Control, Frame};
use stockade_simulator::{Simulation, Violation};
use stockade_types::{
    BATCH_PREFIX_BYTES, Batch, BatchContent, Change, ChangeProposal, LaneId, LaneTip, Parameters, Record,
};

use crate::script::*;

const OWNER: usize = 6;

fn take_over_lanes() -> Result<Simulation, Violation> {
    let mut simulation = start_group(create_idle_config(7))?;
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
    assert_eq!(simulation.get_blocks().iter().map(|block| block.header.view).max(), Some(0));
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
        push_batch(&mut simulation, &valid, &[1, 2, 3, 4, 5]);

        simulation.run_until(TIMEOUT, |simulation| {
            simulation.get_blocks().iter().any(|block| block.header.cut.contains(&valid.to_tip()))
        })?;
        assert_leader_stays(simulation)?;
    }
    Ok(())
}

/// The leader can authenticate the lower batches only through the digests in the last one.
#[test]
fn keeps_a_leader_that_must_fetch_a_chain_with_one_valid_signature() -> TestResult {
    let mut simulation = take_over_lanes()?;
    let group_id = simulation.get_epochs().get_group_id();
    let mut tip = LaneTip::empty(LaneId::main_of(to_replica(OWNER)));
    for signer in [OWNER; 14].into_iter().chain([0, OWNER, OWNER]) {
        let batch =
            Batch::seal(group_id, simulation.get_key(signer), 0, tip, BatchContent::Messages(Vec::new()));
        push_batch(&mut simulation, &batch, &[1, 2, 3, 4, 5]);
        tip = batch.to_tip();
    }
    simulation.run_until(TIMEOUT, |simulation| get_final_header(simulation).cut.contains(&tip))?;
    assert_leader_stays(simulation)
}

/// Members vote on adverts, and a tip beyond the window can be part of a block that never executes.
#[test]
fn withdraws_adverts_beyond_a_window_that_operators_have_reduced() -> TestResult {
    let mut simulation = take_over_lanes()?;
    let (group_id, lane) = (simulation.get_epochs().get_group_id(), LaneId::main_of(to_replica(OWNER)));
    let mut tip = LaneTip::empty(lane);
    for _ in 0..20 {
        let content = BatchContent::Messages(vec![simulation.create_message(30_000, LIFETIME)]);
        let batch = Batch::seal(group_id, simulation.get_key(OWNER), 0, tip, content);
        push_batch(&mut simulation, &batch, &[1]);
        tip = batch.to_tip();
    }
    let parameters = Parameters { lane_window_bytes: 512 << 10, ..create_idle_config(7).parameters };
    let changes = vec![Change::SetParameters { parameters }];
    let proposal = ChangeProposal {
        base_epoch: 0,
        proposer: to_replica(0),
        created_at_ms: simulation.get_unix_ms(),
        changes,
    };
    for host in 0..5 {
        let approval =
            Record::create_approval(simulation.get_key(host), group_id, to_replica(host), proposal.clone());
        simulation.submit_record(host, &approval).unwrap();
        simulation.run_for(Duration::from_millis(400))?;
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().epoch == 1)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_secs(1))?;
    let is_advertised = |sequence| {
        frames.has_frame(|_, frame| {
            matches!(frame, Frame::Control { body: Control::Status(status), .. }
                if status.adverts.iter().any(|advert| (advert.slot, advert.sequence) == (lane.0, sequence)))
        })
    };
    assert_eq!((is_advertised(17), is_advertised(20)), (true, false));
    Ok(())
}

/// A digest does not cover the signature, so a holder can alter the signature of an honest member's batch.
#[test]
fn keeps_a_leader_that_fetched_a_batch_with_an_altered_signature() -> TestResult {
    let mut config = create_idle_config(4);
    let alter_signature = create_editor(|_, _, mut frame| {
        if let Frame::Response { body: Some(body), .. } = &mut frame {
            // The lengths of the sequence and of its first batch precede that batch.
            let mut bytes = body.to_vec();
            bytes[8 + BATCH_PREFIX_BYTES - 64] ^= 1;
            *body = bytes.into();
        }
        vec![frame]
    });
    config.adversaries.insert(3, alter_signature);
    let mut simulation = start_group(config)?;
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        receiver != 0 || sender == 3 || !matches!(frame, Frame::Batch(_) | Frame::Response { .. })
    });
    save_message(&mut simulation, 1)?;
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}
