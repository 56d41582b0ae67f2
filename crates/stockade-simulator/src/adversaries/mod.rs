//! Hostile members: a correct replica with a real key, behind a strategy that rewrites its traffic.

mod censor_lanes;
mod complain_falsely;
mod corrupt_frames;
mod corrupt_slices;
mod delay_frames;
mod equivocate;
mod forge_lanes;
mod fork_lane;
mod invalid_bodies;
mod invalid_proposals;
mod leader_block;
mod misstate_position;
mod replay_frames;
mod select_peers;
mod starve_members;
mod withhold_data;

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use stockade_accountability::Governance;
use stockade_consensus::{Phase, Vote};
use stockade_replica::{
    Admission, Input, Output, Precedence, Protocol, RecordRejection, Replica, ReplicaStatus,
    wire::{Control, Frame},
};
use stockade_types::{
    Batch, BlockHeader, BlockRef, Channel, CommitStatement, Digest, EpochChain, Instant, LaneId, LaneTip,
    MemberSet, Message, Now, PrepareStatement, Proposal, ReplicaId, SecretKey, encode,
};

pub use self::leader_block::{LeaderBlock, create_slice_frames};

/// Creates the strategy anew for each start of its host.
pub type StrategyFactory = Rc<dyn Fn() -> Box<dyn Strategy>>;
type NamedStrategy = (&'static str, fn() -> Box<dyn Strategy>);

/// The strategies that random scenarios draw from.
pub const STRATEGIES: &[NamedStrategy] = &[
    ("censor-lanes", create_strategy::<censor_lanes::CensorLanes>),
    ("complain-falsely", create_strategy::<complain_falsely::ComplainFalsely>),
    ("corrupt-frames", create_strategy::<corrupt_frames::CorruptFrames>),
    ("corrupt-slices", create_strategy::<corrupt_slices::CorruptSlices>),
    ("delay-frames", create_strategy::<delay_frames::DelayFrames>),
    ("equivocate", create_strategy::<equivocate::Equivocate>),
    ("forge-lanes", create_strategy::<forge_lanes::ForgeLanes>),
    ("fork-lane", create_strategy::<fork_lane::ForkLane>),
    ("invalid-bodies", create_strategy::<invalid_bodies::InvalidBodies>),
    ("invalid-proposals", create_strategy::<invalid_proposals::InvalidProposals>),
    ("misstate-position", create_strategy::<misstate_position::MisstatePosition>),
    ("replay-frames", create_strategy::<replay_frames::ReplayFrames>),
    ("select-peers", create_strategy::<select_peers::SelectPeers>),
    ("starve-members", create_strategy::<starve_members::StarveMembers>),
    ("withhold-data", create_strategy::<withhold_data::WithholdData>),
];

fn create_strategy<S: Strategy + Default + 'static>() -> Box<dyn Strategy> {
    Box::<S>::default()
}

/// Returns the strategy of that name in [`STRATEGIES`].
pub fn find_strategy(name: &str) -> Option<StrategyFactory> {
    STRATEGIES
        .iter()
        .find(|strategy| strategy.0 == name)
        .map(|strategy| Rc::new(strategy.1) as StrategyFactory)
}

/// Applies `edit` to the decoded `frame`. A malformed frame is returned unchanged.
pub fn edit_frame(frame: Bytes, edit: impl FnOnce(&mut Frame)) -> Bytes {
    let Ok(mut decoded) = Frame::decode(frame.clone()) else { return frame };
    edit(&mut decoded);
    decoded.encode()
}

/// Wraps `body` with a credit header that is valid on any link. Its serial number is below that of every status.
pub fn create_control_frame(body: Control) -> Frame {
    Frame::Control { credit: Default::default(), body }
}

pub fn create_overdue_frame(batches: &[Batch]) -> Frame {
    Frame::OverdueBatch(encode(&batches.iter().map(|batch| &batch.encoding).collect::<Vec<_>>()).into())
}

pub fn sign_proposal(key: &SecretKey, view: u64, header: BlockHeader) -> Arc<Proposal> {
    let block =
        BlockRef { epoch: header.epoch, view, height: header.height, digest: header.compute_digest() };
    let signature = key.sign_statement(header.group_id, &PrepareStatement { block });
    Arc::new(Proposal { view, header, signature, digest: block.digest })
}

pub fn sign_vote(
    key: &SecretKey,
    group_id: Digest,
    phase: Phase,
    block: BlockRef,
    summary: Option<Digest>,
) -> Vote {
    let signature = match phase {
        Phase::Prepare => key.sign_statement(group_id, &PrepareStatement { block }),
        Phase::Commit => key.sign_statement(group_id, &CommitStatement { block, summary }),
    };
    Vote { phase, height: block.height, digest: block.digest, summary, signature }
}

/// A frame for `peer`.
#[derive(Clone, Debug)]
pub struct Outgoing {
    pub peer: ReplicaId,
    pub channel: Channel,
    pub frame: Bytes,
}

pub struct Identity {
    pub replica: ReplicaId,
    pub key: SecretKey,
    pub epochs: EpochChain,
    /// All hostile members, this one included.
    pub colluders: MemberSet,
    /// The same for all colluders.
    pub coalition_seed: u64,
    pub rng: fastrand::Rng,
}

/// What a strategy can see and do.
pub struct Context {
    pub now: Now,
    pub identity: Identity,
    pub replica: Replica,
    /// As of the start of the current wake-up.
    pub status: ReplicaStatus,
    /// The tips of the blocks that were delivered since the start.
    final_tips: BTreeMap<LaneId, LaneTip>,
    outputs: VecDeque<Output>,
}

impl Context {
    pub fn send_frame(&mut self, Outgoing { peer, channel, frame }: Outgoing) {
        self.outputs.push_back(Output::Send { peer, channel, frame });
    }

    pub fn send_frames(&mut self, frames: impl IntoIterator<Item = Outgoing>) {
        frames.into_iter().for_each(|outgoing| self.send_frame(outgoing));
    }

    pub fn get_members(&self) -> MemberSet {
        self.identity.epochs.get_newest().members
    }

    pub fn get_final_tip(&self, lane: LaneId) -> LaneTip {
        self.final_tips.get(&lane).copied().unwrap_or(LaneTip::empty(lane))
    }

    /// Returns a generator that gives every colluder in the same epoch and view the same values.
    pub fn create_coalition_rng(&self) -> fastrand::Rng {
        fastrand::Rng::with_seed(
            self.identity.coalition_seed ^ self.status.epoch << 48 ^ self.status.view << 24,
        )
    }

    pub fn get_honest_members(&self) -> MemberSet {
        self.get_members() - self.identity.colluders
    }

    /// Returns each honest member with probability one half.
    pub fn draw_victims(&mut self) -> MemberSet {
        self.get_honest_members().iter().filter(|_| self.identity.rng.bool()).collect()
    }
}

/// The default of each method is correct behavior.
pub trait Strategy {
    /// Returns what the replica gets to see of `frame`.
    fn filter_input(&mut self, _context: &mut Context, _peer: ReplicaId, frame: Bytes) -> Option<Bytes> {
        Some(frame)
    }

    /// Returns whether a request for history is answered.
    fn serves_history(&self) -> bool {
        true
    }

    /// Sends any frames in place of `outgoing`.
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        context.send_frame(outgoing);
    }

    /// Returns whether it has sent other frames in place of the proposal and the slices of the replica's own block.
    fn rewrite_block(&mut self, _context: &mut Context, _block: &LeaderBlock) -> bool {
        false
    }

    /// Runs at each wake-up, before the replica does.
    fn make_progress(&mut self, _context: &mut Context) {}
}

pub(crate) struct Adversary {
    context: Context,
    strategy: Box<dyn Strategy>,
}

impl Adversary {
    pub fn new(now: Now, replica: Replica, identity: Identity, strategy: Box<dyn Strategy>) -> Self {
        let (status, final_tips, outputs) = (replica.get_status(now), BTreeMap::new(), VecDeque::new());
        Self { context: Context { now, identity, replica, status, final_tips, outputs }, strategy }
    }

    /// Offers `frames`, which hold at most one own block, to the strategy.
    fn rewrite_frames(&mut self, frames: Vec<Outgoing>) {
        let (leader, context) = (self.context.identity.replica, &mut self.context);
        let decoded: Vec<_> = frames.iter().map(decode_own_frame).collect();
        let block = LeaderBlock::from_frames(leader, &decoded);
        let is_replaced = block.is_some_and(|block| self.strategy.rewrite_block(context, &block));
        for (outgoing, frame) in frames.into_iter().zip(decoded) {
            if !(is_replaced
                && matches!(frame, Frame::Control { body: Control::Proposal(_), .. } | Frame::Symbol(_)))
            {
                self.strategy.rewrite_frame(context, outgoing);
            }
        }
    }
}

fn decode_own_frame(outgoing: &Outgoing) -> Frame {
    Frame::decode(outgoing.frame.clone()).expect("a correct replica's frame decodes")
}

impl Protocol for Adversary {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        self.context.now = now;
        if let Input::Frame { peer, frame } = &mut input {
            let Some(filtered) = self.strategy.filter_input(&mut self.context, *peer, frame.clone()) else {
                return;
            };
            *frame = filtered;
        }
        self.context.replica.handle_input(now, input);
    }

    fn submit_message(&mut self, now: Now, message: Message, precedence: Precedence) -> Admission {
        self.context.replica.submit_message(now, message, precedence)
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.context.replica.submit_record(now, record)
    }

    fn make_progress(&mut self, now: Now) {
        let context = &mut self.context;
        (context.now, context.status) = (now, context.replica.get_status(now));
        self.strategy.make_progress(context);
        context.replica.make_progress(now);
        let (mut frames, mut proposed_digest) = (Vec::new(), None);
        while let Some(output) = self.context.replica.poll_output() {
            match &output {
                Output::SetEpochs(epochs) => self.context.identity.epochs = epochs.clone(),
                Output::Deliver(delivered) => self
                    .context
                    .final_tips
                    .extend(delivered.block.header.cut.iter().map(|tip| (tip.lane, *tip))),
                _ => {}
            }
            match output {
                Output::Send { peer, channel, frame } => {
                    let outgoing = Outgoing { peer, channel, frame };
                    if let Frame::Control { body: Control::Proposal(signed), .. } =
                        decode_own_frame(&outgoing)
                        && proposed_digest.replace(signed.proposal.digest) != Some(signed.proposal.digest)
                    {
                        self.rewrite_frames(std::mem::take(&mut frames));
                    }
                    frames.push(outgoing);
                }
                Output::ServeHistory { .. } if !self.strategy.serves_history() => {}
                other => self.context.outputs.push_back(other),
            }
        }
        self.rewrite_frames(frames);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    fn get_deadline(&self) -> Instant {
        self.context.replica.get_deadline()
    }

    fn get_governance(&self) -> &Arc<Governance> {
        self.context.replica.get_governance()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.context.replica.get_status(now)
    }
}
