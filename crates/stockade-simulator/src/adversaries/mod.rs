//! Hostile members: a correct replica with a real key, behind a strategy that rewrites its traffic.

mod censor_lanes;
mod complain_falsely;
mod corrupt_frames;
mod delay_frames;
mod equivocate;
mod fork_lane;
mod invalid_proposals;
mod misstate_position;
mod replay_frames;
mod select_peers;
mod withhold_data;

use std::{collections::VecDeque, rc::Rc, sync::Arc};

use bytes::Bytes;
use stockade_accountability::Governance;
use stockade_consensus::{Phase, Vote};
use stockade_replica::{
    Admission, Input, Output, Protocol, RecordRejection, Replica, ReplicaStatus, wire::Frame,
};
use stockade_types::{
    BlockHeader, BlockRef, Channel, CommitStatement, Digest, EpochChain, Instant, MemberSet, Message, Now,
    PrepareStatement, Proposal, ReplicaId, SecretKey,
};

/// Creates the strategy anew for each start of its host.
pub type StrategyFactory = Rc<dyn Fn() -> Box<dyn Strategy>>;
type NamedStrategy = (&'static str, fn() -> Box<dyn Strategy>);

/// The strategies that random scenarios draw from.
pub const STRATEGIES: &[NamedStrategy] = &[
    ("censor-lanes", create_strategy::<censor_lanes::CensorLanes>),
    ("complain-falsely", create_strategy::<complain_falsely::ComplainFalsely>),
    ("corrupt-frames", create_strategy::<corrupt_frames::CorruptFrames>),
    ("delay-frames", create_strategy::<delay_frames::DelayFrames>),
    ("equivocate", create_strategy::<equivocate::Equivocate>),
    ("fork-lane", create_strategy::<fork_lane::ForkLane>),
    ("invalid-proposals", create_strategy::<invalid_proposals::InvalidProposals>),
    ("misstate-position", create_strategy::<misstate_position::MisstatePosition>),
    ("replay-frames", create_strategy::<replay_frames::ReplayFrames>),
    ("select-peers", create_strategy::<select_peers::SelectPeers>),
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
    pub rng: fastrand::Rng,
}

/// What a strategy can see and do.
pub struct Context {
    pub now: Now,
    pub identity: Identity,
    pub replica: Replica,
    outputs: VecDeque<Output>,
}

impl Context {
    pub fn send_frame(&mut self, Outgoing { peer, channel, frame }: Outgoing) {
        self.outputs.push_back(Output::Send { peer, channel, frame });
    }

    pub fn get_honest_members(&self) -> MemberSet {
        self.identity.epochs.get_newest().members - self.identity.colluders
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

    /// Runs at each wake-up, before the replica does.
    fn make_progress(&mut self, _context: &mut Context) {}
}

pub(crate) struct Adversary {
    context: Context,
    strategy: Box<dyn Strategy>,
}

impl Adversary {
    pub fn new(replica: Replica, identity: Identity, strategy: Box<dyn Strategy>) -> Self {
        Self {
            context: Context { now: Now::default(), identity, replica, outputs: VecDeque::new() },
            strategy,
        }
    }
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

    fn submit_message(&mut self, now: Now, message: Message) -> Admission {
        self.context.replica.submit_message(now, message)
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.context.replica.submit_record(now, record)
    }

    fn make_progress(&mut self, now: Now) {
        let context = &mut self.context;
        context.now = now;
        self.strategy.make_progress(context);
        context.replica.make_progress(now);
        while let Some(output) = context.replica.poll_output() {
            if let Output::SetEpochs(epochs) = &output {
                context.identity.epochs = epochs.clone();
            }
            match output {
                Output::Send { peer, channel, frame } => {
                    self.strategy.rewrite_frame(context, Outgoing { peer, channel, frame });
                }
                Output::ServeHistory { .. } if !self.strategy.serves_history() => {}
                other => context.outputs.push_back(other),
            }
        }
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
