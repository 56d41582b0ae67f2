//! Tools for scripted executions.

use std::{cell::RefCell, rc::Rc, time::Duration};

use stockade_consensus::Phase;
use stockade_gossip::CreditHeader;
use stockade_replica::{
    ReplicaStatus,
    wire::{Control, Frame, Status},
};
use stockade_simulator::{
    Config, HostId, Simulation, Violation,
    adversaries::{Context, Outgoing, Strategy, StrategyFactory},
};
use stockade_types::{Batch, BatchContent, BlockHeader, Digest, LaneTip, ReplicaId};

pub type TestResult = Result<(), Violation>;

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const LIFETIME: Duration = Duration::from_secs(100);

pub fn to_replica(host: HostId) -> ReplicaId {
    ReplicaId::from_index(host)
}

/// Returns a configuration without load, in which the leader proposes one empty block per second.
pub fn create_idle_config(member_count: usize) -> Config {
    let mut config = Config::new(member_count, 0);
    config.load.messages_per_s = 0.0;
    config
}

/// Returns an idle configuration with round trips of 100 ms and a block interval of 40 ms.
pub fn create_wide_area_config(member_count: usize) -> Config {
    let mut config = create_idle_config(member_count);
    config.parameters.block_interval_ms = 40;
    config.network.round_trip = Duration::from_millis(100)..=Duration::from_millis(100);
    config
}

/// Starts a simulation and runs until every host is ready and has delivered the same second block or a later one.
pub fn start_group(config: Config) -> Result<Simulation, Violation> {
    let member_count = config.member_count;
    let mut simulation = Simulation::start(config)?;
    simulation.run_until(TIMEOUT, |simulation| {
        let height = simulation.get_blocks().len().max(2) as u64;
        (0..member_count).all(|host| {
            simulation.get_status(host).is_some_and(|status| status.is_ready && status.height == height)
        })
    })?;
    Ok(simulation)
}

/// Like [`start_group`], and runs past the period in which links count as lossy and no lane is reported.
pub fn start_steady_group(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_secs(5))?;
    Ok(simulation)
}

/// Submits a new message to `entry` and returns the index of the request.
pub fn submit_payload(simulation: &mut Simulation, entry: HostId, payload_bytes: usize) -> usize {
    let message = simulation.create_message(payload_bytes, LIFETIME);
    simulation.submit_message(entry, message)
}

/// Submits a new message to `entry` and returns the time until its receipt.
pub fn measure_save_latency(simulation: &mut Simulation, entry: HostId) -> Result<Duration, Violation> {
    let request_index = submit_payload(simulation, entry, 16);
    wait_for_index(simulation, request_index)?;
    Ok(simulation.get_completion(request_index).unwrap().latency)
}

/// Submits a new message to `entry` and returns its index.
pub fn save_message(simulation: &mut Simulation, entry: HostId) -> Result<u64, Violation> {
    let request_index = submit_payload(simulation, entry, 16);
    wait_for_index(simulation, request_index)
}

pub fn wait_for_index(simulation: &mut Simulation, request_index: usize) -> Result<u64, Violation> {
    simulation.run_until(TIMEOUT, |simulation| simulation.get_completion(request_index).is_some())?;
    Ok(simulation.get_completion(request_index).unwrap().index)
}

/// Runs until `condition` holds for every honest member.
pub fn wait_for_honest_members(
    simulation: &mut Simulation,
    condition: impl Fn(ReplicaStatus) -> bool,
) -> TestResult {
    simulation.run_until(TIMEOUT, |simulation| {
        let mut hosts = simulation.get_honest_members().into_iter();
        hosts.all(|host| simulation.get_status(host).is_some_and(&condition))
    })
}

pub fn get_epoch_number(simulation: &Simulation) -> u64 {
    simulation.get_epochs().get_newest().epoch.number
}

/// Returns a valid child of `parent` in `view` for the default block interval of [`Config::new`]. Each tip in `cut`
/// comes with the bytes that it adds to its lane.
pub fn create_child(parent: &BlockHeader, view: u64, cut: &[(LaneTip, u64)]) -> BlockHeader {
    BlockHeader {
        view,
        height: parent.height + 1,
        parent: parent.compute_digest(),
        timestamp_ms: parent.timestamp_ms + 100,
        backlog_bytes: cut.iter().map(|(_, added_bytes)| added_bytes).sum(),
        cut: cut.iter().map(|(tip, _)| *tip).collect(),
        next_epoch: None,
        ..parent.clone()
    }
}

pub fn get_final_header(simulation: &Simulation) -> BlockHeader {
    simulation.get_blocks().last().unwrap().header.clone()
}

/// Wraps `body` with a credit header that is valid on any link.
pub fn create_control_frame(body: Control) -> Frame {
    Frame::Control { credit: CreditHeader { serial: 0, granted: 0 }, body }
}

pub fn broadcast_frame(simulation: &mut Simulation, sender: HostId, frame: &Frame) {
    for receiver in simulation.get_honest_members() {
        simulation.inject_frame(sender, receiver, frame.encode());
    }
}

/// Returns the frames of `batch_count` batches of 25 kB that extend `tip`, and advances `tip`.
pub fn seal_burst(simulation: &mut Simulation, tip: &mut LaneTip, batch_count: usize) -> Vec<Frame> {
    seal_batches(simulation, tip, batch_count, 25_000)
}

pub fn seal_batches(
    simulation: &mut Simulation,
    tip: &mut LaneTip,
    batch_count: usize,
    payload_bytes: usize,
) -> Vec<Frame> {
    let (group_id, owner) = (simulation.get_epochs().get_group_id(), tip.lane.get_owner().to_index());
    let seal_batch = |_| {
        let content = BatchContent::Messages(vec![simulation.create_message(payload_bytes, LIFETIME)]);
        let batch = Batch::seal(group_id, simulation.get_key(owner), 0, *tip, content);
        *tip = batch.to_tip();
        Frame::Batch(batch.encoding)
    };
    (0..batch_count).map(seal_batch).collect()
}

pub fn inject_frames(simulation: &mut Simulation, sender: HostId, receivers: &[HostId], frames: &[Frame]) {
    for &receiver in receivers {
        frames.iter().for_each(|frame| simulation.inject_frame(sender, receiver, frame.encode()));
    }
}

pub fn get_status_mut(frame: &mut Frame) -> Option<&mut Status> {
    match frame {
        Frame::Control { body: Control::Status(status), .. } => Some(status),
        _ => None,
    }
}

pub fn has_vote(frame: &Frame, is_match: impl Fn(Phase, Digest) -> bool) -> bool {
    matches!(frame, Frame::Control { body: Control::Status(status), .. }
        if status.votes.iter().any(|vote| is_match(vote.phase, vote.digest)))
}

/// Returns whether `frame` is a pushed batch or shard of a lane of `owner`.
pub fn is_lane_push(frame: &Frame, owner: HostId) -> bool {
    let lane = match frame {
        Frame::Batch(encoding) => Batch::decode_header(encoding).unwrap().lane,
        Frame::Shard(shard) => shard.lane,
        _ => return false,
    };
    lane.get_owner() == to_replica(owner)
}

/// Every frame sent since its creation, with its sender.
pub struct FrameLog(Rc<RefCell<Vec<(HostId, Frame)>>>);

impl FrameLog {
    /// Replaces the frame filter with `is_forwarded`, which gets the sender, the receiver and the frame.
    pub fn install(
        simulation: &mut Simulation,
        mut is_forwarded: impl FnMut(HostId, HostId, &Frame) -> bool + 'static,
    ) -> Self {
        let frames = Rc::<RefCell<Vec<_>>>::default();
        let log = Self(frames.clone());
        simulation.set_frame_filter(move |envelope| {
            let frame = Frame::decode(envelope.frame.clone()).unwrap();
            frames.borrow_mut().push((envelope.sender, frame.clone()));
            is_forwarded(envelope.sender, envelope.receiver, &frame)
        });
        log
    }

    pub fn find_frame<T>(&self, select: impl Fn(HostId, &Frame) -> Option<T>) -> Option<T> {
        self.0.borrow().iter().find_map(|(sender, frame)| select(*sender, frame))
    }

    pub fn list_frames(&self) -> Vec<Frame> {
        self.0.borrow().iter().map(|(_, frame)| frame.clone()).collect()
    }

    pub fn has_frame(&self, is_match: impl Fn(HostId, &Frame) -> bool) -> bool {
        self.0.borrow().iter().any(|(sender, frame)| is_match(*sender, frame))
    }

    pub fn has_status(&self, is_match: impl Fn(HostId, &Status) -> bool) -> bool {
        self.has_frame(|sender, frame| {
            matches!(frame, Frame::Control { body: Control::Status(status), .. } if is_match(sender, status))
        })
    }

    /// Returns whether a host other than `leader` has prepared `header`.
    pub fn is_prepared(&self, leader: HostId, header: &BlockHeader) -> bool {
        let expected = (Phase::Prepare, header.compute_digest());
        self.has_frame(|sender, frame| {
            sender != leader && has_vote(frame, |phase, digest| (phase, digest) == expected)
        })
    }
}

struct FrameEditor<F>(F);

impl<F: Fn(&Context, ReplicaId, Frame) -> Vec<Frame>> Strategy for FrameEditor<F> {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        for frame in self.0(context, outgoing.peer, Frame::decode(outgoing.frame.clone()).unwrap()) {
            context.send_frame(Outgoing { frame: frame.encode(), ..outgoing });
        }
    }
}

/// Returns a strategy that sends the result of `edit` in place of each frame.
pub fn create_editor(
    edit: impl Fn(&Context, ReplicaId, Frame) -> Vec<Frame> + Clone + 'static,
) -> StrategyFactory {
    Rc::new(move || Box::new(FrameEditor(edit.clone())))
}

/// Returns a strategy that applies `edit`, which also gets the receiver, to each status.
pub fn create_status_editor(edit: impl Fn(HostId, &mut Status) + Clone + 'static) -> StrategyFactory {
    create_editor(move |_, peer, mut frame| {
        get_status_mut(&mut frame).into_iter().for_each(|status| edit(peer.to_index(), status));
        vec![frame]
    })
}

/// Returns `false` for the frames with which a replica leads or votes, so that a script can take its place.
pub fn is_passive_frame(frame: &Frame) -> bool {
    !matches!(frame, Frame::Proposal(_) | Frame::Batch(_) | Frame::Control { body: Control::NewView(_), .. })
        && !has_vote(frame, |_, _| true)
}
