//! Proposals with unavailable data, forked lanes and invalid times. Host 0 leads, under the control of the script.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_consensus::{Phase, Vote};
use stockade_replica::wire::{Artifact, Control, Frame, Status};
use stockade_simulator::{
    Config, Fault, Simulation, Violation,
    adversaries::{Context, Outgoing, Strategy, edit_frame, sign_proposal},
};
use stockade_types::{
    Batch, BatchContent, BlockHeader, Digest, Instant, LaneId, LaneTip, MemberSet, Message, ReplicaId,
    Signature, encode,
};

use crate::script::*;

const YEAR_2100_MS: u64 = 4_102_444_800_000;

struct Leader {
    simulation: Simulation,
    frames: FrameLog,
    head: BlockHeader,
}

impl Leader {
    fn take_over(config: Config) -> Result<Self, Violation> {
        let mut simulation = start_group(config)?;
        simulation.mark_hostile(0);
        let frames =
            FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
        Ok(Self { head: get_final_header(&simulation), simulation, frames })
    }

    fn seal_batch(&self, parent: LaneTip, content: BatchContent) -> Batch {
        Batch::seal(self.head.group_id, self.simulation.get_key(0), 0, parent, content)
    }

    /// Returns a batch of the main lane with one new message.
    fn seal_message(&mut self, parent: Option<&Batch>) -> Batch {
        let message = self.simulation.create_message(16, LIFETIME);
        let parent = parent.map_or(LaneTip::empty(LaneId(0)), Batch::to_tip);
        self.seal_batch(parent, BatchContent::Messages(vec![message]))
    }

    fn send_batch(&mut self, batch: &Batch) {
        broadcast_frame(&mut self.simulation, 0, &Frame::Batch(batch.encoding.clone()));
    }

    /// Returns whether an honest member prepares any block of `chain`.
    fn propose_chain(&mut self, chain: &[BlockHeader]) -> Result<bool, Violation> {
        chain.iter().for_each(|header| self.send_proposal(header));
        self.simulation.run_for(Duration::from_millis(300))?;
        Ok(chain.iter().any(|header| self.frames.is_prepared(0, header)))
    }

    fn create_block(&self, parent: &BlockHeader, batch: &Batch) -> BlockHeader {
        create_child(parent, 0, &[(batch.to_tip(), batch.charge_bytes)])
    }
}

#[test]
fn rejects_a_large_message_whose_first_fragment_nobody_holds() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let create_fragment = |is_last| BatchContent::Fragment { bytes: Bytes::from_static(&[1; 1000]), is_last };
    let first = leader.seal_batch(LaneTip::empty(LaneId(1)), create_fragment(false));
    let last = leader.seal_batch(first.to_tip(), create_fragment(true));
    leader.send_batch(&last);
    assert!(!leader.propose_chain(&[create_child(
        &leader.head,
        0,
        &[(last.to_tip(), last.header.offset)]
    )])?);
    leader.simulation.verify_recovery().map(drop)
}

#[test]
fn rejects_a_held_fork_on_top_of_a_tip_that_nobody_holds() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let (unheld, fork) = (leader.seal_message(None), leader.seal_message(None));
    let fork_child = leader.seal_message(Some(&fork));
    leader.send_batch(&fork);
    leader.send_batch(&fork_child);
    let first = leader.create_block(&leader.head, &unheld);
    let second = leader.create_block(&first, &fork_child);
    assert!(!leader.propose_chain(&[first, second])?);
    leader.simulation.verify_recovery().map(drop)
}

#[test]
fn keeps_an_advertised_batch_after_seeing_a_second_fork() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let (advertised, fork) = (leader.seal_message(None), leader.seal_message(None));
    leader.send_batch(&advertised);
    leader.simulation.run_for(Duration::from_millis(100))?;
    leader.send_batch(&fork);
    assert!(leader.propose_chain(&[leader.create_block(&leader.head, &advertised)])?);
    assert_eq!(
        leader.simulation.get_blocks()[leader.head.height as usize].messages[0].id,
        advertised.messages[0].get_id()
    );
    leader.simulation.verify_recovery()?;
    leader.simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_protocol(1).unwrap().get_governance().get_disconnected().contains(to_replica(0))
    })
}

#[test]
fn rejects_a_timestamp_in_the_year_2100_or_before_the_parent() -> TestResult {
    for is_in_future in [true, false] {
        let mut leader = Leader::take_over(create_idle_config(4))?;
        let timestamp_ms = if is_in_future { YEAR_2100_MS } else { leader.head.timestamp_ms - 1 };
        assert!(
            !leader.propose_chain(&[BlockHeader { timestamp_ms, ..create_child(&leader.head, 0, &[]) }])?
        );
        leader.simulation.verify_recovery()?;
    }
    Ok(())
}

#[test]
fn bounds_deduplication_state_under_messages_with_the_maximum_expiry() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.max_lifetime_ms = 10_000;
    let mut leader = Leader::take_over(config)?;
    let latest_expiry_ms = create_child(&leader.head, 0, &[]).timestamp_ms + 10_000;
    let messages = [latest_expiry_ms, latest_expiry_ms + 1, u64::MAX]
        .map(|expires_at_ms| Message::new(leader.head.group_id, b"", expires_at_ms, b"payload").unwrap());
    let batch = leader.seal_batch(LaneTip::empty(LaneId(0)), BatchContent::Messages(messages.into()));
    leader.send_batch(&batch);
    assert!(leader.propose_chain(&[leader.create_block(&leader.head, &batch)])?);
    let status = leader.simulation.get_status(1).unwrap();
    assert_eq!((status.message_count, status.live_message_count), (1, 1));
    leader
        .simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().live_message_count == 0)
}

impl Leader {
    /// Answers the honest members' requests for `batches`, one batch per response, for one second.
    fn serve_batches(&mut self, batches: &[&Batch]) -> TestResult {
        let requests = Rc::<RefCell<Vec<_>>>::default();
        let observed = requests.clone();
        self.frames = FrameLog::install(&mut self.simulation, move |sender, receiver, frame| {
            if let (0, Frame::Control { body: Control::Request { request_id, artifact }, .. }) =
                (receiver, frame)
            {
                observed.borrow_mut().push((sender, *request_id, *artifact));
                return false;
            }
            sender != 0 || is_passive_frame(frame)
        });
        for _ in 0..100 {
            self.simulation.run_for(Duration::from_millis(10))?;
            for (requester, request_id, artifact) in requests.take() {
                let Artifact::Batches { digest, .. } = artifact else { continue };
                let batch = batches.iter().find(|batch| Some(batch.digest) == digest);
                let body = batch.map(|batch| encode(&vec![&batch.encoding]).into());
                self.simulation.inject_frame(0, requester, Frame::Response { request_id, body }.encode());
            }
        }
        Ok(())
    }

    fn send_proposal(&mut self, header: &BlockHeader) {
        let proposal = sign_proposal(self.simulation.get_key(0), 0, header.clone());
        broadcast_frame(&mut self.simulation, 0, &Frame::Proposal(proposal));
    }

    /// Returns a chain of batches with one message of each size.
    fn seal_chain(&mut self, payload_sizes: impl IntoIterator<Item = usize>) -> Vec<Batch> {
        let mut chain: Vec<Batch> = Vec::new();
        for payload_bytes in payload_sizes {
            let message = self.simulation.create_message(payload_bytes, LIFETIME);
            let parent = chain.last().map_or(LaneTip::empty(LaneId(0)), Batch::to_tip);
            chain.push(self.seal_batch(parent, BatchContent::Messages(vec![message])));
        }
        chain
    }
}

/// An owner that finds an unknown final batch in its lane concludes that its disk is stale, and stops voting.
#[test]
fn rejects_batches_that_the_leader_invents_in_honest_lanes() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let batches = [1, 2, 3].map(|owner| {
        leader.seal_batch(
            LaneTip::empty(LaneId::main_of(to_replica(owner))),
            BatchContent::Messages(Vec::new()),
        )
    });
    let header =
        create_child(&leader.head, 0, &batches.each_ref().map(|batch| (batch.to_tip(), batch.charge_bytes)));
    leader.send_proposal(&header);
    leader.serve_batches(&batches.each_ref())?;
    leader.simulation.verify_recovery()?;
    assert!(!leader.frames.is_prepared(0, &header));
    assert_eq!(get_epoch_number(&leader.simulation), 0);
    Ok(())
}

/// The second block's offset is within one window of the first block's, but its batches exceed the window, so it
/// can never be executed. With a prepare certificate it would be the anchor of every later view.
#[test]
fn rejects_a_fork_whose_range_exceeds_the_window() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.lane_window_bytes = 512 << 10;
    let mut leader = Leader::take_over(config)?;
    let fork = leader.seal_chain([30_000]).remove(0);
    let chain = leader.seal_chain([16].into_iter().chain([30_000; 18]));
    let (tip, pushed) = chain.split_last().unwrap();
    pushed.iter().for_each(|batch| leader.send_batch(batch));
    let first = leader.create_block(&leader.head, &fork);
    let second = create_child(&first, 0, &[(tip.to_tip(), tip.header.offset - fork.header.offset)]);
    leader.send_proposal(&first);
    leader.send_proposal(&second);
    leader.serve_batches(&[&fork, tip])?;
    leader.simulation.verify_recovery()?;
    assert!(!leader.frames.is_prepared(0, &second));
    Ok(())
}

/// The group's capacity is charged by offset, so a batch that understates its offset would be ordered for free.
#[test]
fn rejects_a_batch_that_understates_its_offset() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let first = leader.seal_chain([30_000]).remove(0);
    let message = leader.simulation.create_message(31_000, LIFETIME);
    let second =
        leader.seal_batch(LaneTip { offset: 0, ..first.to_tip() }, BatchContent::Messages(vec![message]));
    leader.send_batch(&first);
    leader.send_batch(&second);
    let parent = leader.create_block(&leader.head, &first);

    let added_bytes = second.header.offset - first.header.offset;
    let child = create_child(&parent, 0, &[(second.to_tip(), added_bytes)]);
    assert!(leader.propose_chain(&[parent, child.clone()])?);
    assert!(!leader.frames.is_prepared(0, &child));
    leader.simulation.verify_recovery().map(drop)
}

/// Without a proof, the leader could make the voters verify and store any number of proposals.
#[test]
fn convicts_a_leader_that_hides_its_equivocation_behind_an_invalid_vote() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let first = create_child(&leader.head, 0, &[]);
    let vote = Vote {
        phase: Phase::Prepare,
        height: first.height,
        digest: Digest::ZERO,
        summary: None,
        signature: Signature([0; 64]),
    };
    let status = Status { votes: vec![vote], ..Status::default() };
    broadcast_frame(&mut leader.simulation, 0, &create_control_frame(Control::Status(status)));
    leader.propose_chain(&[first.clone(), BlockHeader { timestamp_ms: first.timestamp_ms + 1, ..first }])?;
    leader.simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_protocol(1).unwrap().get_governance().get_disconnected().contains(to_replica(0))
    })
}

/// Proposes its own batches at once, but sends them late, and ignores every suspicion and report of a late lane.
struct DelayOwnBatches {
    max_delay: Duration,
    delayed: VecDeque<(Instant, Outgoing)>,
}

impl Strategy for DelayOwnBatches {
    fn filter_input(&mut self, _: &mut Context, _: ReplicaId, frame: Bytes) -> Option<Bytes> {
        Some(edit_frame(frame, |frame| {
            get_status_mut(frame).into_iter().for_each(|status| {
                (status.position.late_lanes, status.position.suspected_until) = (MemberSet::EMPTY, 0)
            });
        }))
    }

    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let mut frame = Frame::decode(outgoing.frame.clone()).unwrap();
        if let Some(status) = get_status_mut(&mut frame) {
            (status.position.suspected_until, status.position.next_view, status.position.suspicion_kind) =
                Default::default();
        }
        let now = context.now.instant;
        if matches!(frame, Frame::Batch(_) | Frame::Response { .. }) && now > Instant(3_000_000) {
            // The delay grows in steps, each of which is below the progress timeout.
            let delay = Duration::from_micros(2 * (now.0 - 3_000_000)).min(self.max_delay);
            self.delayed.push_back((now + delay, outgoing));
        } else {
            context.send_frame(Outgoing { frame: frame.encode(), ..outgoing });
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        while let Some((_, outgoing)) = self.delayed.pop_front_if(|delayed| delayed.0 <= context.now.instant)
        {
            context.send_frame(outgoing);
        }
    }
}

fn start_delaying_leader(max_delay: Duration) -> Result<Simulation, Violation> {
    let mut config = Config::new(4, 0);
    (config.parameters.block_interval_ms, config.load.zipf_exponent) = (40, 3.0);
    config.network.round_trip = Duration::from_millis(100)..=Duration::from_millis(100);
    let create_strategy = move || Box::new(DelayOwnBatches { max_delay, delayed: VecDeque::new() }) as _;
    config.adversaries.insert(0, Rc::new(create_strategy));
    Simulation::start(config)
}

/// A draining member seals no batches, so it measures nothing, like one whose lane has to wait by the rules.
#[test]
fn replaces_a_leader_with_slow_commits_that_one_honest_member_cannot_measure() -> TestResult {
    let mut simulation = start_delaying_leader(Duration::from_millis(400))?;
    simulation.apply_fault(Fault::SetDraining { host: 2, is_draining: true })?;
    simulation.run_until(Duration::from_secs(10), |simulation| {
        simulation.get_status(1).unwrap().leader != to_replica(0)
    })?;
    // Complaints about its lane would end its view later, and it could avoid them.
    assert_eq!(simulation.get_protocol(1).unwrap().get_governance().get_demoted(), MemberSet::EMPTY);
    Ok(())
}

/// Certificates still arrive regularly, and once the voters' pipelines are full they excuse slow commits.
#[test]
fn replaces_a_leader_that_keeps_proposing_batches_that_nobody_holds_yet() -> TestResult {
    let mut simulation = start_delaying_leader(Duration::from_millis(1_400))?;
    simulation.run_for(Duration::from_secs(20))?;
    let message = simulation.create_message(16, LIFETIME);
    let request_index = simulation.submit_message(1, message);
    wait_for_index(&mut simulation, request_index)?;
    let latency = simulation.get_completion(request_index).unwrap().latency;
    assert_ne!(simulation.get_status(1).unwrap().leader, to_replica(0), "the latency is {latency:?}");
    Ok(())
}
