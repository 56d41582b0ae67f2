//! View changes whose prepared chains are unavailable, superseded, too long for a child, or left by release 0.1.

use std::{sync::Arc, time::Duration};

use stockade_consensus::{NewView, Phase, Report, ReportStatement};
use stockade_replica::wire::{Control, Frame, Status};
use stockade_simulator::{
    Fault, FrameKind, HostId, Simulation, Violation,
    adversaries::{LeaderBlock, sign_proposal, sign_vote},
};
use stockade_types::{
    Batch, BatchContent, BlockHeader, BlockRef, LaneId, LaneTip, LogRecord, Message, PrepareCertificate,
    PrepareStatement,
};

use crate::script::*;

fn to_block_ref(header: &BlockHeader) -> BlockRef {
    BlockRef { epoch: 0, view: header.view, height: header.height, digest: header.compute_digest() }
}

/// Returns the certificate that the prepare votes of `signers` for `header` form.
fn create_certificate(
    simulation: &Simulation,
    header: &BlockHeader,
    signers: [HostId; 3],
) -> Arc<PrepareCertificate> {
    let block = to_block_ref(header);
    let sign_prepare = |host| {
        (
            to_replica(host),
            simulation.get_key(host).sign_statement(header.group_id, &PrepareStatement { block }),
        )
    };
    Arc::new(PrepareCertificate { block, signatures: signers.map(sign_prepare).into() })
}

fn create_report(
    simulation: &Simulation,
    host: HostId,
    view: u64,
    prepared: Option<Arc<PrepareCertificate>>,
) -> Report {
    let statement =
        ReportStatement { epoch: 0, view, prepared: prepared.as_ref().map(|certificate| certificate.block) };
    let signature =
        simulation.get_key(host).sign_statement(simulation.get_epochs().get_group_id(), &statement);
    Report { epoch: 0, view, prepared, signature }
}

/// Starts four members of which the script leads as host 0. Only its proposals reach the members directly.
fn take_over_leader() -> Result<(Simulation, FrameLog), Violation> {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(0);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 0 || (is_passive_frame(frame) && !matches!(frame, Frame::Response { .. }))
    });
    Ok((simulation, frames))
}

/// Returns a child of `parent` in view 0 that orders one new batch of host 0 above `tip`.
fn create_block(simulation: &mut Simulation, parent: &BlockHeader, tip: LaneTip) -> LeaderBlock {
    let batch = seal_chain(simulation, 0, tip, [16]).remove(0);
    let header = create_child(parent, 0, &[(batch.to_tip(), batch.charge_bytes)]);
    LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(0), 0, header, &[&batch])
}

fn broadcast_proposal(simulation: &mut Simulation, block: &LeaderBlock) {
    broadcast_frame(simulation, 0, &create_control_frame(Control::Proposal(block.signed.clone())));
}

fn is_final(simulation: &Simulation, header: &BlockHeader) -> bool {
    simulation.get_blocks().iter().any(|block| block.header == *header)
}

/// Every member prepares a block whose body nobody gets, and the old leader reports its certificate.
#[test]
fn starts_a_view_without_the_chain_of_the_highest_report() -> TestResult {
    let (mut simulation, frames) = take_over_leader()?;
    let (head, tip) = (get_final_header(&simulation), get_main_tip(&simulation, 0));
    let block = create_block(&mut simulation, &head, tip);
    broadcast_proposal(&mut simulation, &block);
    simulation.run_until(TIMEOUT, |_| frames.is_prepared(0, block.get_header()))?;
    let report = create_report(
        &simulation,
        0,
        1,
        Some(create_certificate(&simulation, block.get_header(), [0, 1, 2])),
    );
    simulation.inject_frame(0, 1, create_control_frame(Control::Report(report)).encode());
    simulation.apply_fault(Fault::Destroy(0))?;
    save_message(&mut simulation, 2)?;
    assert!(get_highest_view(&simulation) == 1 && !is_final(&simulation, block.get_header()));
    Ok(())
}

/// Host 3 alone records a certificate in view 0. View 1 finalizes a fork, which host 3 learns from history. Its report
/// then names a chain that nobody can hold, and without host 0 every view start needs that report.
#[test]
fn starts_a_view_with_a_report_that_a_final_block_supersedes() -> TestResult {
    let (mut simulation, _) = take_over_leader()?;
    let (head, tip) = (get_final_header(&simulation), get_main_tip(&simulation, 0));
    let first = create_block(&mut simulation, &head, tip);
    let mut header = first.get_header().clone();
    // Host 3 forwards and answers nothing, and gets no vote of a later view.
    FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
        Frame::Symbol(_) | Frame::Response { .. } | Frame::Control { body: Control::Report(_), .. }
            if sender == 3 =>
        {
            false
        }
        Frame::Response { .. } if sender == 0 => false,
        Frame::Control { body: Control::Status(status), .. } if receiver == 3 && status.position.view > 0 => {
            status.votes.clear();
            true
        }
        _ => true,
    });
    simulation.apply_fault(Fault::Pause(0))?;
    broadcast_proposal(&mut simulation, &first);
    inject_block(&mut simulation, 0, &first, to_member_set([3]));
    for _ in 0..20 {
        header = BlockHeader { timestamp_ms: header.timestamp_ms + 94, ..create_child(&header, 0, &[]) };
        broadcast_block(&mut simulation, 0, &header, &[]);
        simulation.run_for(Duration::from_millis(1))?;
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().view == 1)?;
    let report = create_report(&simulation, 0, 1, None);
    simulation.inject_frame(0, 1, create_control_frame(Control::Report(report)).encode());
    simulation.apply_fault(Fault::Resume(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().height > head.height)?;
    let prepared = simulation.get_disk(3).signing_state.as_ref().unwrap().prepared.clone().unwrap().block;
    assert!(prepared.view == 0 && prepared.height > simulation.get_blocks().len() as u64, "{prepared:?}");
    assert!(!is_final(&simulation, first.get_header()));
    simulation.apply_fault(Fault::Destroy(0))?;
    simulation.apply_fault(Fault::Crash(1))?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery().map(drop)
}

/// No commit vote of view 0 arrives, so the pipeline fills. Its top can have no child in view 1.
#[test]
fn commits_an_anchor_that_fills_the_pipeline() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.block_interval_ms = 5;
    let mut simulation = start_group(config)?;
    simulation.mark_hostile(0);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        if let Some(status) = get_status_mut(frame).filter(|status| status.position.view == 0) {
            status.votes.retain(|vote| vote.phase == Phase::Prepare);
        }
        sender != 0
    });
    let mut header = get_final_header(&simulation);
    for _ in 0..40 {
        header = BlockHeader { timestamp_ms: header.timestamp_ms + 5, ..create_child(&header, 0, &[]) };
        broadcast_block(&mut simulation, 0, &header, &[]);
    }
    simulation.run_until(TIMEOUT, |simulation| is_final(simulation, &header))?;
    let certificate = simulation.get_blocks()[header.height as usize - 1].certificate.clone();
    assert!(certificate.unwrap().block.view > 0);
    assert!(frames.has_frame(|_, frame| {
        get_proposal(frame).is_some_and(|proposal| proposal.header == header && proposal.view > 0)
    }));
    save_message(&mut simulation, 2).map(drop)
}

/// One member alone has the anchor's commit certificate, so it votes for the anchor no more. Host 0 is silent.
#[test]
fn progresses_when_one_member_alone_has_finalized_the_anchor() -> TestResult {
    for finalizer in 1..4 {
        let mut simulation = start_steady_group(create_idle_config(4))?;
        let receivers = (0..4).filter(|&host| host != finalizer).collect();
        simulation.apply_fault(Fault::DropFrames { kind: FrameKind::Commit, receivers })?;
        save_message(&mut simulation, finalizer)?;
        simulation.apply_fault(Fault::Destroy(0))?;
        wait_for_honest_members(&mut simulation, |status| status.view > 0)?;
        assert!(simulation.verify_recovery()? < Duration::from_secs(2));
    }
    Ok(())
}

/// The highest certificate is ahead of the bodies, because the leader withholds the newest body.
#[test]
fn commits_the_held_blocks_below_an_unavailable_certificate() -> TestResult {
    let (mut simulation, frames) = take_over_leader()?;
    let (head, tip) = (get_final_header(&simulation), get_main_tip(&simulation, 0));
    let held = create_block(&mut simulation, &head, tip);
    let unavailable = create_block(&mut simulation, held.get_header(), held.get_header().cut[0]);
    [&held, &unavailable].into_iter().for_each(|block| broadcast_proposal(&mut simulation, block));
    simulation.run_for(Duration::from_millis(30))?;
    assert!(frames.is_prepared(0, unavailable.get_header()) && !frames.is_committed(0, held.get_header()));
    inject_block(&mut simulation, 0, &held, to_member_set(1..4));
    simulation.run_for(Duration::from_millis(50))?;
    assert!(is_final(&simulation, held.get_header()));
    simulation.verify_recovery()?;
    assert!(!frames.is_committed(0, unavailable.get_header()));
    Ok(())
}

/// Hostile host 1 starts view 1 on a block that no honest member holds, and has it prepared again.
#[test]
fn skips_an_unavailable_anchor_of_a_hostile_leader() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(1);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        !matches!(frame, Frame::Symbol(_) | Frame::Response { .. })
            && (sender != 1 || is_passive_frame(frame))
    });
    submit_payload(&mut simulation, 0, 16);
    let find_header = || {
        frames.find_frame(|_, frame| {
            Some(get_proposal(frame)?.header.clone()).filter(|header| !header.cut.is_empty())
        })
    };
    simulation.run_until(TIMEOUT, |_| find_header().is_some_and(|header| frames.is_prepared(0, &header)))?;
    simulation.apply_fault(Fault::Pause(0))?;
    let find_report = |host| {
        frames.find_frame(|sender, frame| match frame {
            Frame::Control { body: Control::Report(report), .. } if sender == host => Some(report.clone()),
            _ => None,
        })
    };
    simulation.run_until(TIMEOUT, |_| find_report(2).and(find_report(3)).is_some())?;
    let header = find_header().unwrap();
    let reports = [create_report(&simulation, 1, 1, None), find_report(2).unwrap(), find_report(3).unwrap()];
    let reports = (1..)
        .zip(reports)
        .map(|(host, report)| (to_replica(host), report.to_statement().prepared, report.signature));
    let prepared = Some(create_certificate(&simulation, &header, [0, 2, 3]));
    let new_view = NewView { view: 1, epoch: 0, reports: reports.collect(), prepared };
    broadcast_frame(&mut simulation, 1, &create_control_frame(Control::NewView(new_view.into())));
    let block =
        LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(1), 1, header.clone(), &[]);
    broadcast_frame(&mut simulation, 1, &create_control_frame(Control::Proposal(block.signed)));
    let vote = sign_vote(
        simulation.get_key(1),
        header.group_id,
        Phase::Commit,
        BlockRef { view: 1, ..to_block_ref(&header) },
        None,
    );
    let mut status = Status { votes: vec![vote], ..Status::default() };
    status.position.view = 1;
    broadcast_frame(&mut simulation, 1, &create_control_frame(Control::Status(status)));
    simulation.run_for(Duration::from_millis(100))?;
    let has_voted = |phase| {
        frames.has_status(|sender, status| {
            sender > 1 && status.position.view == 1 && status.votes.iter().any(|vote| vote.phase == phase)
        })
    };
    assert!(has_voted(Phase::Prepare) && !has_voted(Phase::Commit));
    simulation.apply_fault(Fault::Destroy(1))?;
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery().map(drop)
}

/// A hostile leader leaves more decoded bodies at the next height than a member keeps. The next view's anchor has a
/// body of several responses, which only host 3 holds.
#[test]
fn fetches_an_anchor_although_abandoned_bodies_fill_the_store() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.capacity_bytes_per_s = 4_000_000;
    let mut simulation = start_steady_group(config)?;
    let height = simulation.get_blocks().len() as u64;
    wait_for_honest_members(&mut simulation, |status| status.height > height)?;
    simulation.mark_hostile(0);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| match frame {
        _ if sender == 0 => false,
        Frame::Symbol(_) | Frame::Response { .. } => false,
        Frame::Control { body: Control::Status(status), .. } => {
            status.votes.retain(|vote| vote.phase == Phase::Prepare);
            true
        }
        _ => true,
    });
    let (head, group_id) = (get_final_header(&simulation), simulation.get_epochs().get_group_id());
    let tips = LaneId::both_of(to_replica(0)).map(|lane| get_final_tip(&simulation, lane));
    let chains = tips.map(|tip| seal_chain(&mut simulation, 0, tip, [30_000; 8]));
    let cut =
        [0, 1].map(|index| (chains[index][7].to_tip(), chains[index][7].header.offset - tips[index].offset));
    let parent = create_child(&head, 0, &[]);
    let anchor = create_child(&parent, 0, &cut);
    broadcast_block(&mut simulation, 0, &parent, &[]);
    let block = LeaderBlock::new(
        simulation.get_epochs().get_newest(),
        simulation.get_key(0),
        0,
        anchor.clone(),
        &Vec::from_iter(chains.iter().flatten()),
    );
    broadcast_proposal(&mut simulation, &block);
    inject_block(&mut simulation, 0, &block, to_member_set([3]));
    simulation.run_until(TIMEOUT, |_| frames.is_committed(0, &anchor))?;
    // Each of these bodies is charged 6 MB for 300 kB.
    let messages = vec![Message::new(group_id, b"", 0, b"").unwrap(); 4_500];
    for index in 0..6 {
        let batches: Vec<_> = (0..5)
            .map(|offset| {
                let parent = LaneTip { offset: 8 * index + offset, ..tips[0] };
                Batch::seal(
                    group_id,
                    simulation.get_key(0),
                    0,
                    parent,
                    BatchContent::Messages(messages.clone()),
                )
            })
            .collect();
        let header =
            BlockHeader { timestamp_ms: index, ..create_child(&head, 0, &[(batches[0].to_tip(), 0)]) };
        broadcast_block(&mut simulation, 0, &header, &Vec::from_iter(&batches));
    }
    simulation.run_for(Duration::from_millis(10))?;
    simulation.apply_fault(Fault::Destroy(0))?;
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery()?;
    assert!(is_final(&simulation, &anchor));
    Ok(())
}

/// Release 0.1 let members commit on adverts, and checked only some batch signatures. Here every member has prepared
/// and commit-voted a block, each lacks another of its batches, and the batch of hostile host 0 has no valid signature.
#[test]
fn finalizes_a_prepared_block_of_release_0_1_whose_body_no_member_holds() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.run_for(Duration::from_millis(100))?;
    simulation.mark_hostile(0);
    simulation.apply_fault(Fault::Destroy(0))?;
    (1..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    let seal_batch = |(owner, signer)| {
        let tip = get_main_tip(&simulation, owner);
        Arc::new(seal_chain(&mut simulation, signer, tip, [16]).remove(0))
    };
    let batches = [(0, 1), (1, 1), (2, 2), (3, 3)].map(seal_batch);
    let header = create_child(
        &get_final_header(&simulation),
        0,
        &batches.each_ref().map(|batch| (batch.to_tip(), batch.charge_bytes)),
    );
    let (proposal, prepared) = (
        sign_proposal(simulation.get_key(0), 0, header.clone()),
        create_certificate(&simulation, &header, [1, 2, 3]),
    );
    for host in 1..4 {
        let mut state = simulation.get_disk(host).signing_state.clone().unwrap();
        (state.last_prepare, state.prepared, state.lane_tips[0]) =
            (Some(prepared.block), Some(prepared.clone()), batches[host].to_tip());
        let held = (0..4)
            .filter(|&owner| owner != host % 3 + 1)
            .map(|owner| LogRecord::Batch(batches[owner].clone()));
        simulation.write_disk(host, held.chain([LogRecord::Proposal(proposal.clone())]).collect(), state);
    }
    simulation.verify_recovery()?;
    assert!(is_final(&simulation, &header) && get_epoch_number(&simulation) == 0);
    Ok(())
}
