//! View changes with a hostile new leader or hostile suspicions.

use std::{sync::Arc, time::Duration};

use stockade_consensus::{BlockId, BlockStore, MAX_STORED_BLOCKS, NewView, Phase, Report, ReportStatement};
use stockade_replica::wire::{Control, Frame, Status};
use stockade_simulator::{
    Config, Fault, Simulation, Violation,
    adversaries::{find_strategy, sign_proposal, sign_vote},
};
use stockade_types::{
    BlockHeader, BlockRef, FORMAT_VERSION, PrepareCertificate, PrepareStatement, testing::TestGroup,
};

use crate::script::*;

const HOSTILE_LEADER: usize = 2;

/// Host 1 led view 1 and alone delivered `saved`, then crashed. Hosts 0 and 3 have reported for view 2.
struct Handover {
    simulation: Simulation,
    frames: FrameLog,
    parent: BlockHeader,
    saved: BlockHeader,
    reports: [Report; 2],
}

impl Handover {
    fn set_up() -> Result<Self, Violation> {
        let mut simulation = start_group(create_idle_config(4))?;
        simulation.mark_hostile(HOSTILE_LEADER);
        simulation.apply_fault(Fault::Pause(0))?;
        simulation.run_until(TIMEOUT, |simulation| get_final_header(simulation).view == 1)?;
        simulation.apply_fault(Fault::Resume(0))?;
        simulation.run_for(Duration::from_millis(1500))?;
        let parent = get_final_header(&simulation);
        let frames = FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
            Frame::Response { .. } => false,
            _ if sender == HOSTILE_LEADER => is_passive_frame(frame),
            _ => receiver == 1 || !has_vote(frame, |phase, _| phase == Phase::Commit),
        });
        simulation.run_until(TIMEOUT, |simulation| get_final_header(simulation) != parent)?;
        simulation.apply_fault(Fault::Crash(1))?;
        let find_report = |host| {
            frames.find_frame(|sender, frame| match frame {
                Frame::Control { body: Control::Report(report), .. } if sender == host => {
                    Some(report.clone())
                }
                _ => None,
            })
        };
        simulation.run_until(TIMEOUT, |_| find_report(0).and(find_report(3)).is_some())?;
        let reports = [0, 3].map(|host| find_report(host).unwrap());
        for (host, report) in [0, 3].into_iter().zip(&reports) {
            assert_eq!((report.view, simulation.get_status(host).unwrap().height), (2, parent.height));
        }
        Ok(Self { saved: get_final_header(&simulation), simulation, frames, parent, reports })
    }

    /// Starts view 2 on `prepared`, proposes `chain`, and returns whether an honest member prepared any of it.
    fn propose_chain(
        &mut self,
        prepared: Option<Arc<PrepareCertificate>>,
        chain: &[BlockHeader],
    ) -> Result<bool, Violation> {
        let key = self.simulation.get_key(HOSTILE_LEADER).clone();
        let own_statement = ReportStatement { epoch: 0, view: 2, prepared: None };
        let mut reports =
            vec![(to_replica(HOSTILE_LEADER), None, key.sign_statement(self.saved.group_id, &own_statement))];
        for (host, report) in [0, 3].into_iter().zip(&self.reports) {
            reports.push((to_replica(host), report.to_statement().prepared, report.signature));
        }
        let new_view = Control::NewView(Arc::new(NewView { view: 2, epoch: 0, reports, prepared }));
        // The proposals go first, because an invalid view start makes the voters ignore its sender.
        chain.iter().for_each(|header| broadcast_block(&mut self.simulation, HOSTILE_LEADER, header, &[]));
        broadcast_frame(&mut self.simulation, HOSTILE_LEADER, &create_control_frame(new_view));
        self.simulation.run_for(Duration::from_millis(300))?;
        let is_prepared = chain.iter().any(|header| self.frames.is_prepared(HOSTILE_LEADER, header));
        self.simulation.set_frame_filter(|_| true);
        self.simulation.verify_recovery()?;
        Ok(is_prepared)
    }

    /// Returns three blocks of which the first is a sibling of the saved block.
    fn create_fork(&self) -> Vec<BlockHeader> {
        let sibling = create_child(&self.parent, 2, &[]);
        std::iter::successors(Some(sibling), |parent| Some(create_child(parent, 2, &[]))).take(3).collect()
    }
}

#[test]
fn prepares_a_child_of_the_highest_reported_block() -> TestResult {
    let mut handover = Handover::set_up()?;
    let child = create_child(&handover.saved, 2, &[]);
    assert!(handover.propose_chain(handover.reports[0].prepared.clone(), &[child])?);
    Ok(())
}

#[test]
fn rejects_a_sibling_of_a_saved_block_after_a_valid_view_start() -> TestResult {
    let mut handover = Handover::set_up()?;
    assert!(!handover.propose_chain(handover.reports[0].prepared.clone(), &handover.create_fork())?);
    Ok(())
}

#[test]
fn rejects_a_view_start_that_omits_the_reported_certificate() -> TestResult {
    let mut handover = Handover::set_up()?;
    assert!(!handover.propose_chain(None, &handover.create_fork())?);
    Ok(())
}

#[test]
fn rejects_a_view_start_on_a_higher_certificate_of_an_older_view() -> TestResult {
    let mut handover = Handover::set_up()?;
    let fork = handover.create_fork();
    let block = BlockRef { epoch: 0, view: 0, height: fork[1].height, digest: fork[1].compute_digest() };
    let signatures = [0, 2, 3].map(|host| {
        (
            to_replica(host),
            handover.simulation.get_key(host).sign_statement(fork[1].group_id, &PrepareStatement { block }),
        )
    });
    let hidden = PrepareCertificate { block, signatures: signatures.into() };
    assert!(!handover.propose_chain(Some(Arc::new(hidden)), &fork)?);
    Ok(())
}

#[test]
fn progresses_after_attackers_draw_one_leave_vote_and_go_silent() -> TestResult {
    let mut config = Config::new(4, 0);
    let suspect_toward_one = create_editor(|_, peer, mut frame| {
        if let Some(status) = get_status_mut(&mut frame) {
            (status.position.suspected_until, status.position.next_view) =
                (u64::from(peer == to_replica(1)), 0);
        }
        vec![frame]
    });
    config.adversaries.insert(3, suspect_toward_one);
    let mut simulation = start_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    let has_left = |host| {
        frames.has_frame(|sender, frame| {
            sender == host
                && get_status_mut(&mut frame.clone()).is_some_and(|status| status.position.next_view > 0)
        })
    };
    simulation.apply_fault(Fault::BlockPaths { senders: vec![0], receivers: vec![1, 2] })?;
    simulation.run_until(TIMEOUT, |_| has_left(1))?;
    simulation.apply_fault(Fault::Destroy(3))?;
    assert!(!has_left(0) && !has_left(2));
    simulation.verify_recovery().map(drop)
}

#[test]
fn replaces_a_leader_that_omits_honest_lanes() -> TestResult {
    let mut config = Config::new(7, 0);
    config.adversaries.extend([0, 1].map(|host| (host, find_strategy("censor-lanes").unwrap())));
    let mut simulation = start_group(config)?;
    save_message(&mut simulation, 5)?;
    save_message(&mut simulation, 6)?;
    assert!(simulation.get_status(6).unwrap().leader > to_replica(1));
    Ok(())
}

#[test]
fn keeps_the_leader_while_lanes_wait_for_capacity() -> TestResult {
    let mut config = Config::new(4, 0);
    (config.parameters.capacity_bytes_per_s, config.load.payload_bytes) = (1_000_000, 30_000);
    let mut simulation = start_group(config)?;
    for entry in [1, 2] {
        simulation.apply_fault(Fault::SubmitBurst { entry, message_count: 1, payload_bytes: 2_000_000 })?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    simulation.set_message_rate(0.0);
    simulation.verify_recovery()?;
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}

#[test]
fn rejects_the_timestamp_of_a_leader_with_a_wrong_clock_that_attackers_endorse() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    let find_proposal = || frames.find_frame(|_, frame| get_proposal(frame).cloned());
    simulation.apply_fault(Fault::SetClockOffset { host: 0, offset_ms: 365 * 24 * 3_600_000 })?;
    simulation.run_until(TIMEOUT, |_| find_proposal().is_some())?;
    let proposal = find_proposal().unwrap();
    let vote = sign_vote(
        simulation.get_key(3),
        proposal.header.group_id,
        Phase::Prepare,
        proposal.to_block_ref(),
        None,
    );
    let status = Control::Status(Status { votes: vec![vote], ..Status::default() });
    for receiver in 0..3 {
        simulation.inject_frame(3, receiver, create_control_frame(status.clone()).encode());
    }
    simulation.verify_recovery()?;
    assert!(!frames.is_prepared(0, &proposal.header));
    Ok(())
}

/// Each view prepares nothing and leaves its proposals behind, until they fill the block store.
#[test]
fn fetches_the_prepared_chain_into_a_full_block_store() {
    let group = TestGroup::new(4);
    let genesis = BlockId { height: 0, digest: group.membership.group_id };
    let create_proposal = |view, parent: BlockId| {
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: genesis.digest,
            epoch: 0,
            view,
            height: parent.height + 1,
            parent: parent.digest,
            timestamp_ms: 0,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch: None,
        };
        sign_proposal(&group.keys[0], view, header)
    };
    let parent = create_proposal(0, genesis);
    let prepared = create_proposal(0, parent.to_block_ref().into());
    let prepared_id = prepared.to_block_ref().into();
    let abandoned = |views: std::ops::Range<usize>| views.map(|view| create_proposal(view as u64, genesis));
    let mut blocks = BlockStore::default();
    for proposal in abandoned(1..MAX_STORED_BLOCKS + 1).chain([prepared, parent]).chain(abandoned(2000..2010))
    {
        blocks.insert_proposal(proposal, |block| block == prepared_id);
    }
    assert_eq!(blocks.resolve_path(genesis, prepared_id).unwrap().len(), 2);
}

/// A member that passes on the leader's reports with a certificate of its own choice would split the voters.
#[test]
fn ignores_a_view_start_from_a_member_that_does_not_lead_the_view() -> TestResult {
    for (sender, expected_view) in [(3, 0), (1, 1)] {
        let mut simulation = start_group(create_idle_config(4))?;
        let (group_id, statement) =
            (simulation.get_epochs().get_group_id(), ReportStatement { epoch: 0, view: 1, prepared: None });
        let reports = [0, 1, 3].map(|host| {
            (to_replica(host), None, simulation.get_key(host).sign_statement(group_id, &statement))
        });
        let new_view = NewView { view: 1, epoch: 0, reports: reports.into(), prepared: None };
        simulation.inject_frame(sender, 2, create_control_frame(Control::NewView(new_view.into())).encode());
        simulation.run_for(Duration::from_millis(10))?;
        assert_eq!(simulation.get_status(2).unwrap().view, expected_view);
    }
    Ok(())
}
