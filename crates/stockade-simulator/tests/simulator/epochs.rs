//! Epoch changes with a hostile leader, a lagging replica and retired keys.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use stockade_consensus::Phase;
use stockade_replica::{
    Admission, CatchUpRequest,
    wire::{Artifact, Control, Frame},
};
use stockade_simulator::{Config, Fault, MembershipChange, Simulation, adversaries::LeaderBlock};
use stockade_types::{
    BlockHeader, BlockProof, BlockRef, Change, Digest, Epoch, EpochChainError, EpochProof, FORMAT_VERSION,
    HistoryRequest, Parameters, encode, testing::TestGroup,
};

use crate::script::*;

fn change_membership(simulation: &mut Simulation, change: MembershipChange) -> TestResult {
    simulation.apply_fault(Fault::ChangeMembership(change))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_pending_proposal().is_none())
}

#[test]
fn prepares_no_child_of_a_closing_block_in_its_epoch() -> TestResult {
    let child = Rc::<RefCell<Option<BlockHeader>>>::default();
    let mut config = Config::new(4, 0);
    let proposed_child = child.clone();
    let extend_closing_block = create_editor(move |context, _, frame| {
        let Some(closing) = get_proposal(&frame).filter(|proposal| proposal.header.next_epoch.is_some())
        else {
            return vec![frame];
        };
        let header = create_child(&closing.header, closing.view, &[]);
        proposed_child.replace(Some(header.clone()));
        let block = LeaderBlock::new(
            context.identity.epochs.get_newest(),
            &context.identity.key,
            closing.view,
            header,
            &[],
        );
        vec![create_control_frame(Control::Proposal(block.signed)), frame]
    });
    config.adversaries.insert(0, extend_closing_block);
    let mut simulation = start_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    change_membership(&mut simulation, MembershipChange::Add(to_replica(4)))?;
    simulation.verify_recovery()?;
    assert!(!frames.is_prepared(0, &child.take().expect("the hostile leader proposed the closing block")));
    Ok(())
}

/// At 10 members, a start needs answers from 6 peers. Only 5 are left when the replica returns.
#[test]
fn catches_up_and_votes_after_the_group_shrank_below_the_old_quorum() -> TestResult {
    let mut simulation = start_group(Config::new(10, 0))?;
    simulation.apply_fault(Fault::Crash(1))?;
    change_membership(&mut simulation, MembershipChange::Remove((7..10).map(to_replica).collect()))?;
    save_message(&mut simulation, 2)?;
    (6..10).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    simulation.verify_recovery()?;
    // Now every quorum includes host 1.
    simulation.apply_fault(Fault::Destroy(5))?;
    save_message(&mut simulation, 1).map(drop)
}

#[test]
fn rejects_a_branch_of_the_epoch_chain_signed_by_retired_keys() -> TestResult {
    let config = create_idle_config(4);
    let retired = TestGroup::with_parameters(4, config.parameters.clone());
    let mut simulation = start_group(config)?;
    for host in 0..3 {
        change_membership(&mut simulation, MembershipChange::Replace(to_replica(host)))?;
        simulation.verify_recovery()?;
    }
    let genesis = &retired.membership;
    let epoch = Epoch { number: 1, previous: genesis.epoch_digest, ..genesis.epoch.clone() };
    let first_header = simulation.get_blocks()[0].header.clone();
    let closing_header = BlockHeader {
        format_version: FORMAT_VERSION,
        next_epoch: Some(epoch.compute_digest()),
        ..first_header
    };
    let block = BlockRef { epoch: 0, view: 0, height: 1, digest: closing_header.compute_digest() };
    let proof = Arc::new(EpochProof {
        closing_header,
        certificate: retired.create_certificate(block, Digest::ZERO),
        epoch,
    });
    assert_eq!(retired.epochs.clone().append_proof(proof.clone()), Ok(()));
    assert_eq!(simulation.get_epochs().clone().append_proof(proof.clone()), Err(EpochChainError::Branch(1)));

    // A new member, whose group file has the real chain, asks a hostile member for the first block.
    simulation.mark_hostile(3);
    let new_host = 7;
    let request_id = Rc::<RefCell<Option<u64>>>::default();
    let seen_request_id = request_id.clone();
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        let Frame::Request { request_id, artifact, .. } = frame else {
            return true;
        };
        if (sender, receiver, &*artifact)
            == (new_host, 3, &Artifact::CatchUp(HistoryRequest::Headers { first_height: 1 }.into()))
        {
            seen_request_id.replace(Some(*request_id));
        }
        sender != new_host
    });
    change_membership(&mut simulation, MembershipChange::Add(to_replica(4)))?;
    simulation.run_until(TIMEOUT, |_| request_id.borrow().is_some())?;
    let body = Some(encode(&(vec![&proof.closing_header], &proof.certificate)).into());
    simulation.inject_frame(
        3,
        new_host,
        Frame::Response { request_id: request_id.take().unwrap(), body }.encode(),
    );
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery()?;
    assert!(simulation.get_throttled().contains(to_replica(3)));
    Ok(())
}

#[test]
fn enters_the_next_epoch_without_commit_votes_or_history_responses() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    let closing_digest = RefCell::new(None);
    FrameLog::install(&mut simulation, move |_, receiver, frame| {
        if let Some(proposal) = get_proposal(frame)
            && proposal.header.next_epoch.is_some()
        {
            closing_digest.replace(Some(proposal.digest));
        }
        let Some(closing) = *closing_digest.borrow() else { return true };
        let has_closing_commit = has_vote(frame, |phase, digest| (phase, digest) == (Phase::Commit, closing));
        receiver != 3 || !(has_closing_commit || matches!(frame, Frame::Response { .. }))
    });
    change_membership(&mut simulation, MembershipChange::Add(to_replica(4)))?;
    simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(3).is_some_and(|status| status.epoch == 1))
}

/// The next leader has to fetch the cut's batches, and host 2 fetches the block after their owner is gone.
#[test]
fn orders_a_removed_members_lane_in_a_closing_block_that_is_proposed_again() -> TestResult {
    let has_lane: Vec<_> = (0..4).map(remove_member_across_view_change).collect::<Result<_, _>>()?;
    assert!(has_lane.contains(&true), "no closing block had a tip of the removed member");
    Ok(())
}

/// Returns whether the closing block has a tip of the removed member, which depends on the arrival times of the load.
fn remove_member_across_view_change(seed: u64) -> Result<bool, stockade_simulator::Violation> {
    let mut config = Config::new(7, seed);
    (config.load.messages_per_s, config.load.zipf_exponent) = (50.0, 5.0);
    let mut simulation = start_group(config)?;
    simulation.apply_fault(Fault::Crash(2))?;
    let closing_digest = RefCell::new(None);
    FrameLog::install(&mut simulation, move |_, receiver, frame| match frame {
        _ if let Some(proposal) =
            get_proposal(frame).filter(|proposal| proposal.header.next_epoch.is_some()) =>
        {
            closing_digest.replace((proposal.view == 0).then_some(proposal.digest));
            true
        }
        Frame::Symbol(_) => receiver != 3,
        _ => !has_vote(frame, |phase, digest| {
            phase == Phase::Commit && Some(digest) == *closing_digest.borrow()
        }),
    });
    change_membership(&mut simulation, MembershipChange::Remove([to_replica(6)].into_iter().collect()))?;
    let closing = simulation.get_blocks().iter().find(|block| block.next_epoch.is_some()).unwrap().clone();
    assert_eq!((closing.header.view, closing.certificate.as_ref().unwrap().block.view), (0, 3));
    simulation.set_frame_filter(|_| true);
    simulation.apply_fault(Fault::Destroy(6))?;
    (0..2).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    simulation.verify_recovery()?;
    Ok(closing.header.cut.iter().any(|tip| tip.lane.get_owner() == to_replica(6)))
}

/// The history has a cut entry that is larger than the new window allows.
#[test]
fn fetches_blocks_from_before_operators_lowered_the_lane_window() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters = Parameters {
        block_interval_ms: 500,
        provisioned_bytes_per_s: 32_000_000,
        ..Parameters::for_new_group()
    };
    let parameters = Parameters { lane_window_bytes: 512 << 10, ..config.parameters.clone() };
    let mut simulation = start_group(config)?;
    let tip = get_main_tip(&simulation, 3);
    let batches = seal_chain(&mut simulation, 3, tip, [30_000; 120]);
    inject_backlog(&mut simulation, 3, 0, &batches)?;
    simulation.run_until(TIMEOUT, |simulation| get_main_tip(simulation, 3) == batches[119].to_tip())?;
    assert!(simulation.get_blocks().iter().any(|block| block.batches.len() >= 120));
    change_membership(&mut simulation, MembershipChange::SetParameters(parameters))?;
    change_membership(&mut simulation, MembershipChange::Replace(to_replica(3)))?;
    simulation.verify_recovery().map(drop)
}

#[test]
fn new_leader_orders_its_own_backlog_beyond_a_lowered_window() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters = Parameters::for_new_group();
    let parameters = Parameters { lane_window_bytes: 512 << 10, ..config.parameters.clone() };
    let mut simulation = start_steady_group(config)?;
    submit_approvals(
        &mut simulation,
        Change::SetLeaderOrder { leader_order: [0, 3].map(to_replica).to_vec() },
    )?;
    wait_for_honest_members(&mut simulation, |status| status.epoch == 1 && status.is_ready)?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 3 || !matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_))
    });
    for _ in 0..25 {
        assert_eq!(offer_payload(&mut simulation, 3, 30_000), Admission::Admitted);
    }
    submit_approvals(&mut simulation, Change::SetParameters { parameters })?;
    wait_for_honest_members(&mut simulation, |status| status.epoch == 2)?;
    assert_eq!(simulation.get_status(3).unwrap().message_count, 0);
    simulation.apply_fault(Fault::Crash(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().message_count == 25)
}

fn is_epoch_proof_request(frame: &Frame) -> bool {
    matches!(frame, Frame::Request { artifact: Artifact::CatchUp(CatchUpRequest::EpochProof { .. }), .. })
}

/// Only host 3 gets the commit votes. It gives the proof to host 2, which lacks the block, and nothing to the others.
#[test]
fn closing_block_becomes_final_when_only_a_member_without_it_gets_the_proof() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(3);
    let closing_digest = RefCell::new(None);
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        if let Some(proposal) = get_proposal(frame).filter(|proposal| proposal.header.next_epoch.is_some()) {
            closing_digest.replace(Some(proposal.digest));
        }
        let Some(closing) = *closing_digest.borrow() else { return true };
        if let Some(status) = get_status_mut(frame).filter(|_| receiver != 3) {
            status.votes.retain(|vote| (vote.phase, vote.digest) != (Phase::Commit, closing));
        }
        match frame {
            Frame::Request { .. } if receiver == 3 => sender == 2 && is_epoch_proof_request(frame),
            Frame::Control { body: Control::Certificate(_), .. } => sender != 3,
            _ if sender == 2 => !is_repair_request(frame),
            Frame::Control { body: Control::Proposal(signed), .. } => {
                receiver != 2 || signed.proposal.digest != closing
            }
            Frame::Symbol(_) => receiver != 2,
            _ => true,
        }
    });
    let parameters = Parameters { max_lifetime_ms: 150_000, ..create_idle_config(4).parameters };
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::SetParameters(parameters)))?;
    wait_for_honest_members(&mut simulation, |status| status.epoch == 1)
}

#[test]
fn learners_fetch_the_last_blocks_from_the_members_that_they_replace() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    let is_closing = RefCell::new(false);
    FrameLog::install(&mut simulation, move |_, _, frame| {
        *is_closing.borrow_mut() |=
            get_proposal(frame).is_some_and(|proposal| proposal.header.next_epoch.is_some());
        !*is_closing.borrow() || is_epoch_proof_request(frame) || !matches!(frame, Frame::Request { .. })
    });
    let [removed, learners] = [0..4, 4..8].map(|hosts| hosts.map(to_replica).collect());
    change_membership(&mut simulation, MembershipChange::AddLearners { learners, removed })?;
    simulation.run_for(Duration::from_secs(3))?;
    assert!((4..8).all(|host| simulation.get_status(host).unwrap().epoch == 0));
    simulation.set_frame_filter(|_| true);
    wait_for_honest_members(&mut simulation, |status| status.is_ready && status.epoch == 1)?;
    save_message(&mut simulation, 4).map(drop)
}

#[test]
fn learner_without_signing_state_votes_in_the_epoch_that_adds_it() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Destroy(3))?;
    let change = MembershipChange::AddLearners { learners: vec![to_replica(4)], removed: Vec::new() };
    for fault in [Fault::ChangeMembership(change), Fault::EraseDisk(4), Fault::Restart(4)] {
        simulation.apply_fault(fault)?;
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(4).unwrap().is_ready)?;
    save_message(&mut simulation, 4)?;
    assert_eq!(get_epoch_number(&simulation), 1);
    Ok(())
}

/// No start gets every answer, so each member declines to lead in the views that it may have led before.
#[test]
fn pending_epoch_closes_after_a_restart_of_all_members_but_one() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    FrameLog::install(&mut simulation, |_, _, frame| {
        get_proposal(frame).is_none_or(|proposal| proposal.header.next_epoch.is_none())
    });
    let parameters = Parameters { max_lifetime_ms: 150_000, ..create_idle_config(4).parameters };
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::SetParameters(parameters)))?;
    let has_pending_epoch = |simulation: &Simulation, host| {
        simulation.get_protocol(host).unwrap().get_governance().get_pending_epoch().is_some()
    };
    simulation.run_until(TIMEOUT, |simulation| (0..4).all(|host| has_pending_epoch(simulation, host)))?;
    FrameLog::install(&mut simulation, |_, _, frame| is_passive_frame(frame) && !is_repair_request(frame));
    simulation.run_for(Duration::from_secs(2))?;
    simulation.apply_fault(Fault::Destroy(3))?;
    (0..3).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    (0..3).try_for_each(|host| simulation.apply_fault(Fault::Restart(host)))?;
    assert!((0..3).all(|host| has_pending_epoch(&simulation, host)));
    simulation.set_frame_filter(|_| true);
    wait_for_honest_members(&mut simulation, |status| status.is_ready && status.epoch == 1)
}

#[test]
fn closed_epochs_keys_cannot_abort_a_catch_up_with_a_false_summary() -> TestResult {
    let config = Config::new(4, 0);
    let retired = TestGroup::with_parameters(4, config.parameters.clone());
    let mut simulation = start_group(config)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > 40)?;
    change_membership(&mut simulation, MembershipChange::Replace(to_replica(3)))?;
    simulation.verify_recovery()?;
    let is_forged = Rc::<RefCell<bool>>::default();
    let has_forged = is_forged.clone();
    FrameLog::install(&mut simulation, move |_, _, frame| {
        if let Frame::Response { body: Some(body), .. } = frame
            && let Ok((headers, mut proof)) = borsh::from_slice::<(Vec<BlockHeader>, BlockProof)>(body)
            && proof.certificate.block.epoch == 0
        {
            let block = BlockRef { view: u64::MAX, ..proof.certificate.block };
            let summary = proof.summaries.last_mut().unwrap();
            summary.root = Digest([1; 32]);
            proof.certificate = retired.create_certificate(block, summary.compute_digest());
            *body = encode(&(headers, proof)).into();
            is_forged.replace(true);
        }
        true
    });
    change_membership(&mut simulation, MembershipChange::Add(to_replica(4)))?;
    simulation.verify_recovery()?;
    assert!(has_forged.take());
    Ok(())
}

/// The new epoch has no quorum until the new key runs, so only a background sync may store the closing block.
#[test]
fn resumes_after_a_key_rotation_while_f_other_members_are_down() -> TestResult {
    for destroyed_host in 0..4 {
        for rekeyed_host in (0..4).filter(|&host| host != destroyed_host) {
            let mut simulation = start_steady_group(create_idle_config(4))?;
            simulation.apply_fault(Fault::Destroy(destroyed_host))?;
            change_membership(&mut simulation, MembershipChange::Rekey(to_replica(rekeyed_host)))?;
            simulation.verify_recovery()?;
            assert_eq!(get_epoch_number(&simulation), 1);
        }
    }
    Ok(())
}
