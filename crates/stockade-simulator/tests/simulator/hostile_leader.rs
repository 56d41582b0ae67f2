//! Proposals with unavailable or invalid bodies, forked lanes and invalid times. Host 0 leads, under the control of the
//! script. A header that is valid gets prepare votes, and only a valid body gets commit votes.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_consensus::{Phase, Vote};
use stockade_replica::wire::{Control, Frame, Status};
use stockade_simulator::{
    Config, Fault, FrameKind, RetentionConfig, Simulation, Violation,
    adversaries::{Context, LeaderBlock, Outgoing, Strategy, create_slice_frames, edit_frame},
};
use stockade_types::{
    BATCH_PREFIX_BYTES, Batch, BatchContent, BlockHeader, Digest, FORMAT_VERSION, Instant, LaneId, LaneTip,
    MemberSet, Message, ReplicaId, Signature,
};

use crate::script::*;

const YEAR_2100_MS: u64 = 4_102_444_800_000;

struct Leader {
    simulation: Simulation,
    frames: FrameLog,
    head: BlockHeader,
    /// The final tip of its main lane.
    tip: LaneTip,
}

impl Leader {
    fn take_over(config: Config) -> Result<Self, Violation> {
        let mut simulation = start_group(config)?;
        simulation.mark_hostile(0);
        let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
            sender != 0 || (is_passive_frame(frame) && !matches!(frame, Frame::Response { .. }))
        });
        Ok(Self {
            head: get_final_header(&simulation),
            tip: get_main_tip(&simulation, 0),
            simulation,
            frames,
        })
    }

    fn seal_batch(&self, parent: LaneTip, content: BatchContent) -> Batch {
        Batch::seal(self.head.group_id, self.simulation.get_key(0), 0, parent, content)
    }

    /// Returns a chain above the final tip of the main lane, with one message of each size.
    fn seal_chain(&mut self, payload_sizes: impl IntoIterator<Item = usize>) -> Vec<Batch> {
        seal_chain(&mut self.simulation, 0, self.tip, payload_sizes)
    }

    fn create_block(&self, parent: &BlockHeader, batch: &Batch) -> BlockHeader {
        create_child(parent, 0, &[(batch.to_tip(), batch.charge_bytes)])
    }

    /// Sends the blocks, each with its body, and returns whether an honest member prepares the last one.
    fn propose_chain(&mut self, chain: &[(&BlockHeader, &[&Batch])]) -> Result<bool, Violation> {
        chain.iter().for_each(|(header, batches)| broadcast_block(&mut self.simulation, 0, header, batches));
        self.simulation.run_for(Duration::from_millis(300))?;
        Ok(self.frames.is_prepared(0, chain.last().unwrap().0))
    }

    fn is_final(&self, header: &BlockHeader) -> bool {
        self.simulation.get_blocks().iter().any(|block| block.header == *header)
    }

    /// Asserts that the group recovers, and that no honest member ever votes to commit `header`.
    fn assert_abandoned(mut self, header: &BlockHeader) -> TestResult {
        self.simulation.verify_recovery()?;
        assert!(!self.frames.is_committed(0, header) && !self.is_final(header));
        Ok(())
    }

    fn wait_for_disconnection(&mut self) -> TestResult {
        self.simulation.run_until(TIMEOUT, |simulation| is_disconnected(simulation, 1, 0))
    }
}

#[test]
fn rejects_a_large_message_whose_first_fragment_nobody_holds() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let create_fragment = |is_last| BatchContent::Fragment { bytes: Bytes::from_static(&[1; 1000]), is_last };
    let first = leader.seal_batch(LaneTip::empty(LaneId(1)), create_fragment(false));
    let last = leader.seal_batch(first.to_tip(), create_fragment(true));
    let header = create_child(&leader.head, 0, &[(last.to_tip(), last.header.offset)]);
    assert!(leader.propose_chain(&[(&header, &[&last])])?);
    leader.assert_abandoned(&header)
}

#[test]
fn names_an_invalid_body_as_the_cause_of_the_view_change() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let content = BatchContent::Fragment { bytes: Bytes::from_static(&[1; 1000]), is_last: false };
    let fragment = leader.seal_batch(LaneTip::empty(LaneId(1)), content);
    let header = leader.create_block(&leader.head, &fragment);
    broadcast_block(&mut leader.simulation, 0, &header, &[&fragment]);
    leader.simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().view > 0)?;
    let cause = leader.simulation.get_status(1).unwrap().view_change_cause;
    assert_eq!(cause.as_deref(), Some("the leader proposed an invalid block"));
    Ok(())
}

#[test]
fn rejects_a_block_that_ends_inside_a_large_message() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let content = BatchContent::Fragment { bytes: Bytes::from_static(&[1; 1000]), is_last: false };
    let fragment = leader.seal_batch(LaneTip::empty(LaneId(1)), content);
    let header = leader.create_block(&leader.head, &fragment);
    assert!(leader.propose_chain(&[(&header, &[&fragment])])?);
    leader.assert_abandoned(&header)
}

#[test]
fn rejects_a_held_fork_on_top_of_a_tip_that_nobody_holds() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let (unheld, fork) = (leader.seal_chain([16]), leader.seal_chain([16, 16]));
    let first = leader.create_block(&leader.head, &unheld[0]);
    let mut block = LeaderBlock::new(
        leader.simulation.get_epochs().get_newest(),
        leader.simulation.get_key(0),
        0,
        first.clone(),
        &[&unheld[0]],
    );
    block.batches = vec![fork[0].encoding.clone()];
    inject_block(&mut leader.simulation, 0, &block, to_member_set(1..4));
    let second = leader.create_block(&first, &fork[1]);
    assert!(leader.propose_chain(&[(&second, &[&fork[0], &fork[1]])])?);
    leader.assert_abandoned(&second)
}

#[test]
fn delivers_the_fork_that_the_header_names_from_a_body_with_two_forks() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let (named, fork) = (leader.seal_chain([16]).remove(0), leader.seal_chain([16]).remove(0));
    leader.propose_chain(&[(&leader.create_block(&leader.head, &named), &[&fork, &named, &fork])])?;
    assert_eq!(
        leader.simulation.get_blocks()[leader.head.height as usize].messages[0].id,
        named.messages[0].get_id()
    );
    leader.simulation.verify_recovery().map(drop)
}

/// The owner states one batch to the members and has another with its sequence proposed.
#[test]
fn proves_the_fault_of_an_owner_whose_proposed_batch_contradicts_its_statement() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let chain = leader.seal_chain([16, 16]);
    let fork = seal_chain(&mut leader.simulation, 0, chain[0].to_tip(), [16]);
    for batch in &chain {
        let status = Status { batch: Some((batch.to_statement(), batch.signature)), ..Status::default() };
        broadcast_frame(&mut leader.simulation, 0, &create_control_frame(Control::Status(status)));
    }
    let first = leader.create_block(&leader.head, &chain[0]);
    leader.propose_chain(&[(&first, &[&chain[0]]), (&leader.create_block(&first, &fork[0]), &[&fork[0]])])?;
    leader.wait_for_disconnection()
}

#[test]
fn rejects_a_timestamp_in_the_year_2100_or_before_the_parent() -> TestResult {
    for is_in_future in [true, false] {
        let mut leader = Leader::take_over(create_idle_config(4))?;
        let timestamp_ms = if is_in_future { YEAR_2100_MS } else { leader.head.timestamp_ms - 1 };
        let header = BlockHeader { timestamp_ms, ..create_child(&leader.head, 0, &[]) };
        assert!(!leader.propose_chain(&[(&header, &[])])?);
        leader.assert_abandoned(&header)?;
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
    let batch = leader.seal_batch(leader.tip, BatchContent::Messages(messages.into()));
    assert!(leader.propose_chain(&[(&leader.create_block(&leader.head, &batch), &[&batch])])?);
    let status = leader.simulation.get_status(1).unwrap();
    assert_eq!((status.message_count, status.live_message_count), (1, 1));
    leader
        .simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().live_message_count == 0)
}

/// An owner that finds an unknown final batch in its lane concludes that its disk is stale, and stops voting.
#[test]
fn rejects_batches_that_the_leader_invents_in_honest_lanes() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let batches = [1, 2, 3].map(|owner| {
        leader.seal_batch(get_main_tip(&leader.simulation, owner), BatchContent::Messages(Vec::new()))
    });
    let header =
        create_child(&leader.head, 0, &batches.each_ref().map(|batch| (batch.to_tip(), batch.charge_bytes)));
    let child = create_child(&header, 0, &[]);
    assert!(!leader.propose_chain(&[(&header, &batches.each_ref()), (&child, &[])])?);
    leader.simulation.verify_recovery()?;
    assert!(!leader.frames.is_prepared(0, &header));
    assert_eq!(get_epoch_number(&leader.simulation), 0);
    Ok(())
}

#[test]
fn prepares_no_closing_block_whose_epoch_the_log_does_not_justify() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let header = BlockHeader {
        format_version: FORMAT_VERSION,
        next_epoch: Some(Digest([1; 32])),
        ..create_child(&leader.head, 0, &[])
    };
    assert!(!leader.propose_chain(&[(&header, &[])])?);
    leader.simulation.verify_recovery()?;
    assert!(!leader.frames.is_prepared(0, &header));
    assert_eq!(get_epoch_number(&leader.simulation), 0);
    Ok(())
}

/// The second block's offset is within one window of the first block's, but its batches exceed the window.
#[test]
fn rejects_a_fork_whose_range_exceeds_the_window() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.lane_window_bytes = 512 << 10;
    let mut leader = Leader::take_over(config)?;
    let fork = leader.seal_chain([30_000]).remove(0);
    let chain = leader.seal_chain([16].into_iter().chain([30_000; 18]));
    let (first, tip) = (leader.create_block(&leader.head, &fork), chain[18].to_tip());
    let second = create_child(&first, 0, &[(tip, tip.offset - fork.header.offset)]);
    assert!(leader.propose_chain(&[(&first, &[&fork]), (&second, &Vec::from_iter(&chain))])?);
    leader.assert_abandoned(&second)
}

/// The group's capacity is charged by offset, so a batch that understates its offset would be ordered for free.
#[test]
fn rejects_a_batch_that_understates_its_offset() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let first = leader.seal_chain([30_000]).remove(0);
    let second = seal_chain(
        &mut leader.simulation,
        0,
        LaneTip { offset: leader.tip.offset, ..first.to_tip() },
        [31_000],
    )
    .remove(0);
    let parent = leader.create_block(&leader.head, &first);
    let child = create_child(&parent, 0, &[(second.to_tip(), second.header.offset - first.header.offset)]);
    leader.propose_chain(&[(&parent, &[&first]), (&child, &[&second])])?;
    assert!(leader.is_final(&parent));
    leader.assert_abandoned(&child)
}

/// Without a proof, the leader could make the voters verify and store any number of proposals.
#[test]
fn proves_the_fault_of_a_leader_that_hides_its_equivocation_behind_an_invalid_vote() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let first = create_child(&leader.head, 0, &[]);
    let (height, signature) = (first.height, Signature([0; 64]));
    let vote = Vote { phase: Phase::Prepare, height, digest: Digest::ZERO, summary: None, signature };
    let status = Status { votes: vec![vote], ..Status::default() };
    broadcast_frame(&mut leader.simulation, 0, &create_control_frame(Control::Status(status)));
    let second = BlockHeader { timestamp_ms: first.timestamp_ms + 1, ..first.clone() };
    leader.propose_chain(&[(&first, &[]), (&second, &[])])?;
    leader.wait_for_disconnection()
}

/// Host 1 gets a body with valid signatures, and the others the same batches with every signature altered.
#[test]
fn signatures_inside_a_body_do_not_split_the_verdict() -> TestResult {
    let mut leader = Leader::take_over(create_idle_config(4))?;
    let chain = leader.seal_chain([16, 16]);
    let header =
        create_child(&leader.head, 0, &[(chain[1].to_tip(), chain[1].header.offset - leader.tip.offset)]);
    let mut block = LeaderBlock::new(
        leader.simulation.get_epochs().get_newest(),
        leader.simulation.get_key(0),
        0,
        header.clone(),
        &Vec::from_iter(&chain),
    );
    inject_block(&mut leader.simulation, 0, &block, to_member_set([1]));
    for encoding in &mut block.batches {
        let mut bytes = encoding.to_vec();
        bytes[BATCH_PREFIX_BYTES - 64] ^= 1;
        *encoding = bytes.into();
    }
    inject_block(&mut leader.simulation, 0, &block, to_member_set([2, 3]));
    leader.simulation.run_for(Duration::from_millis(100))?;
    assert!(leader.is_final(&header));
    leader.simulation.verify_recovery().map(drop)
}

/// Each member gets the slice of another commitment, or all get symbols that are no codeword. The accountability
/// checker fails if a member blames a relay for them.
#[test]
fn blames_no_relay_for_different_commitments_or_a_non_codeword() -> TestResult {
    for is_codeword in [true, false] {
        let mut leader = Leader::take_over(create_idle_config(7))?;
        let (batch, members) = (leader.seal_chain([20_000]).remove(0), to_member_set(0..7));
        let header = leader.create_block(&leader.head, &batch);
        let mut block = LeaderBlock::new(
            leader.simulation.get_epochs().get_newest(),
            leader.simulation.get_key(0),
            0,
            header.clone(),
            &[&batch],
        );
        for host in 1..7 {
            block.batches.extend(is_codeword.then(|| Bytes::from_static(&[0; 64])));
            let encode_body =
                if is_codeword { LeaderBlock::encode_body } else { LeaderBlock::encode_non_codeword };
            let mut frames = create_slice_frames(
                &encode_body(&block, to_replica(0), members),
                members,
                to_member_set([host]),
            );
            frames.push(block.create_proposal_frame(to_replica(host)));
            inject_frames(&mut leader.simulation, 0, frames);
        }
        leader.simulation.run_for(Duration::from_millis(100))?;
        assert!(leader.frames.is_prepared(0, &header));
        leader.assert_abandoned(&header)?;
    }
    Ok(())
}

/// The leader proposes 200 blocks above one whose body nobody gets, as fast as block time allows.
#[test]
fn voters_bound_the_blocks_above_an_unavailable_one() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.block_interval_ms = 5;
    let mut leader = Leader::take_over(config)?;
    let batch = leader.seal_chain([16]).remove(0);
    let mut header = leader.create_block(&leader.head, &batch);
    let block = LeaderBlock::new(
        leader.simulation.get_epochs().get_newest(),
        leader.simulation.get_key(0),
        0,
        header.clone(),
        &[&batch],
    );
    broadcast_frame(&mut leader.simulation, 0, &create_control_frame(Control::Proposal(block.signed)));
    for _ in 0..200 {
        header = BlockHeader { timestamp_ms: header.timestamp_ms + 5, ..create_child(&header, 0, &[]) };
        broadcast_block(&mut leader.simulation, 0, &header, &[]);
        leader.simulation.run_for(Duration::from_millis(2))?;
    }
    let has_prepared = |depth: u64| {
        leader.frames.has_status(|sender, status| {
            sender != 0 && status.votes.iter().any(|vote| vote.height >= leader.head.height + depth)
        })
    };
    assert!(has_prepared(32) && !has_prepared(65));
    assert!(leader.simulation.verify_recovery()? < Duration::from_secs(3));
    Ok(())
}

/// Host 1 alone can decode a block with a long fork of the leader's lane, and is the only one to report it.
#[test]
fn recovers_within_seconds_from_a_long_fork_that_one_member_holds() -> TestResult {
    let mut leader = Leader::take_over(create_wide_area_config(4))?;
    let (proposed, other) = (leader.seal_chain([0; 1_000]), leader.seal_chain([0; 200]));
    (2..4).for_each(|receiver| inject_batches(&mut leader.simulation, 0, receiver, &other));
    let tip = proposed[999].to_tip();
    let header = create_child(&leader.head, 0, &[(tip, tip.offset - leader.tip.offset)]);
    let block = LeaderBlock::new(
        leader.simulation.get_epochs().get_newest(),
        leader.simulation.get_key(0),
        0,
        header.clone(),
        &Vec::from_iter(&proposed),
    );
    leader.simulation.apply_fault(Fault::DropFrames { kind: FrameKind::Symbol, receivers: vec![2, 3] })?;
    let members = to_member_set(0..4);
    inject_block(&mut leader.simulation, 0, &block, members);
    leader.simulation.run_until(TIMEOUT, |_| leader.frames.is_committed(0, &header))?;
    leader.simulation.apply_fault(Fault::Destroy(0))?;
    assert!(leader.simulation.verify_recovery()? < Duration::from_secs(3));
    assert!(leader.is_final(&header));
    Ok(())
}

/// Sends its proposals at once, but their slices late, and ignores every suspicion.
struct DelaySlices {
    max_delay: Duration,
    delayed: VecDeque<(Instant, Outgoing)>,
}

impl Strategy for DelaySlices {
    fn filter_input(&mut self, _: &mut Context, _: ReplicaId, frame: Bytes) -> Option<Bytes> {
        Some(edit_frame(frame, |frame| {
            get_status_mut(frame).into_iter().for_each(|status| status.position.suspected_until = 0);
        }))
    }

    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let mut frame = Frame::decode(outgoing.frame.clone()).unwrap();
        if let Some(status) = get_status_mut(&mut frame) {
            (status.position.suspected_until, status.position.next_view, status.position.is_late) =
                Default::default();
        }
        let now = context.now.instant;
        if matches!(frame, Frame::Symbol(_) | Frame::Response { .. }) && now > Instant(3_000_000) {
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
    let create_strategy = move || Box::new(DelaySlices { max_delay, delayed: VecDeque::new() }) as _;
    config.adversaries.insert(0, Rc::new(create_strategy));
    Simulation::start(config)
}

/// A draining member seals no batches, so it can time only the blocks.
#[test]
fn replaces_a_leader_with_slow_commits_while_one_honest_member_seals_no_batches() -> TestResult {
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
fn replaces_a_leader_that_keeps_proposing_blocks_that_nobody_holds_yet() -> TestResult {
    let mut simulation = start_delaying_leader(Duration::from_millis(1_400))?;
    simulation.run_for(Duration::from_secs(20))?;
    let message = simulation.create_message(16, LIFETIME);
    let request_index = simulation.submit_message(1, message);
    wait_for_index(&mut simulation, request_index)?;
    let latency = simulation.get_completion(request_index).unwrap().latency;
    assert_ne!(simulation.get_status(1).unwrap().leader, to_replica(0), "the latency is {latency:?}");
    Ok(())
}

#[test]
fn block_with_a_future_timestamp_is_not_executed_and_does_not_stop_pruning() -> TestResult {
    let (mut config, duration) = (create_idle_config(4), Duration::from_secs(12));
    config.parameters.max_lifetime_ms = 10_000;
    config.retention = Some(RetentionConfig { snapshot_interval_blocks: 8, duration, service_bytes: 0 });
    let mut leader = Leader::take_over(config)?;
    let lead = Duration::from_secs(365 * 86_400);
    let message = leader.simulation.create_message(16, lead + Duration::from_secs(5));
    let batch = leader.seal_batch(leader.tip, BatchContent::Messages(vec![message]));
    let timestamp_ms = leader.head.timestamp_ms + lead.as_millis() as u64;
    let header = BlockHeader { timestamp_ms, ..leader.create_block(&leader.head, &batch) };
    assert!(!leader.propose_chain(&[(&header, &[&batch])])?);
    let live_message_count = leader.simulation.get_status(1).unwrap().live_message_count;
    leader.simulation.run_until(4 * TIMEOUT, |simulation| {
        (1..4).all(|host| simulation.get_disk(host).get_first_height() > header.height + 10)
    })?;
    assert_eq!(live_message_count, 0);
    leader.assert_abandoned(&header)
}
