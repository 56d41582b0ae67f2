//! Exhaustive search of the production `Voter` together with bodies, final blocks, restarts and the report rule.
//!
//! As in the voting model, the Byzantine member leads every view, two honest votes make a certificate, and the views
//! run in order. Blocks come from a fixed tree. A member holds only the bodies that the rules oblige it to hold.
//! - Agreement: all blocks with a commit certificate lie on one chain.
//! - Durability: each of them is held by two honest members when its certificate forms.
//! - Accountability: no honest member signs two prepares for one height of a view, although a power loss makes it forget
//!   those that were only reserved.
//! - Liveness: at the start of each view, an honest leader can finalize a block while the Byzantine member is silent.

use super::{
    search::{Model, ModelReport, search_states},
    voter_table::{BlockIndex, BlockSet, Rank, VoterId, VoterInput, VoterTable},
};

const HONEST_COUNT: usize = 3;
/// Upper bound on [`AvailabilityBounds::view_count`].
pub const MAX_AVAILABILITY_VIEW_COUNT: u8 = 4;

#[derive(Clone, Debug)]
pub struct AvailabilityBounds {
    /// The parent of block 1, of block 2 and so on. Block 0 is the epoch's base.
    pub parents: Vec<u8>,
    pub view_count: u8,
    /// In the first views of this number, members commit on adverts without holding bodies, as release 0.1 did.
    pub legacy_view_count: u8,
    /// A member prepares no new block that is higher than this above its final block.
    pub pipeline_bound: u8,
    /// The heights that a prepare reserves. With 0, every prepare is synced before it is sent.
    pub reserved_height_count: u8,
}

/// The removal of one rule that the voter's caller must follow. Each must produce a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum AvailabilityWeakening {
    /// A member commit-votes the ancestors of a certificate that it does not record.
    CommitBelowUnavailable,
    /// A member commit-votes the anchor on the certificate of an earlier view.
    CommitAnchorWithoutPrepare,
    /// At the upgrade, a member forgets a `prepared` whose bodies it lacks.
    ForgetPreparedAtUpgrade,
    /// A member records a certificate, and commit-votes, without the bodies.
    RecordWithoutBodies,
    /// A member drops its unfinalized bodies when it enters a view.
    DropBodiesAtViewChange,
    /// A leader counts only the reports whose chains it can hold.
    RequireEveryReportedChain,
    /// The anchor is not prepared again, so only a child can commit it.
    NoAnchorPrepare,
    /// Reports and view starts carry no commit certificate.
    NoCertificateTransfer,
    /// Batches cannot be fetched by digest, so a body must come whole from one member.
    WholeBodiesOnly,
    /// A start ignores the heights that its signing state reserves.
    IgnoreReservation,
}

use AvailabilityWeakening::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    voter: VoterId,
    final_block: BlockIndex,
    bodies: BlockSet,
    /// Of the current view, like `commit_votes`.
    prepare_votes: BlockSet,
    commit_votes: BlockSet,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct State {
    members: [Member; HONEST_COUNT],
    view: u8,
    /// The lowest certificate that ranks at least as high as a quorum's reports for this view.
    lowest_anchor: Rank,
    /// By view. Certificates below `lowest_anchor` are left out.
    prepared_blocks: [BlockSet; MAX_AVAILABILITY_VIEW_COUNT as usize],
    committed_blocks: BlockSet,
    /// Prepared in a legacy view: each batch has an honest holder, but no member need hold the whole body.
    scattered_bodies: BlockSet,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Input { member: usize, input: VoterInput },
    Finalize { member: usize, block: BlockIndex },
    EnterNextView,
}

struct AvailabilityModel {
    bounds: AvailabilityBounds,
    weakening: Option<AvailabilityWeakening>,
    voters: VoterTable,
}

/// Explores every state within `bounds`, or stops at the first violation.
///
/// # Panics
/// If `bounds` has more than 15 blocks or [`MAX_AVAILABILITY_VIEW_COUNT`] views, or a parent after its child.
pub fn check_availability_model(
    bounds: AvailabilityBounds,
    weakening: Option<AvailabilityWeakening>,
) -> ModelReport {
    let is_tree = bounds.parents.len() < BlockSet::BITS as usize
        && (0..).zip(&bounds.parents).all(|(index, &parent)| parent <= index);
    assert!(is_tree && bounds.view_count <= MAX_AVAILABILITY_VIEW_COUNT, "{bounds:?} is invalid");
    search_states(
        AvailabilityModel {
            voters: VoterTable::new(&bounds.parents, bounds.reserved_height_count.into()),
            bounds,
            weakening,
        },
        State::default(),
    )
}

/// Returns the blocks that are in at least two of the sets.
fn intersect_quorum([first, second, third]: [BlockSet; HONEST_COUNT]) -> BlockSet {
    first & second | first & third | second & third
}

impl Model for AvailabilityModel {
    type State = State;
    type Action = Action;

    fn to_canonical(state: &State) -> State {
        let mut canonical = *state;
        canonical.members.sort_unstable();
        canonical
    }

    fn list_actions(&self, state: &State) -> Vec<Action> {
        if state.view == self.bounds.view_count {
            return Vec::new();
        }
        let mut actions = vec![Action::EnterNextView];
        for (index, member) in state.members.iter().enumerate() {
            let inputs = self.list_inputs(state, member).into_iter();
            actions.extend(inputs.map(|input| Action::Input { member: index, input }));
            let unfinalized = state.committed_blocks & !self.voters.tree.get_chain(member.final_block);
            actions.extend(
                self.voters
                    .tree
                    .list_blocks(unfinalized)
                    .map(|block| Action::Finalize { member: index, block }),
            );
        }
        actions
    }

    fn apply_action(&mut self, state: &State, action: Action) -> Result<State, String> {
        let mut next = *state;
        match action {
            Action::Input { member, input } => {
                self.apply_input(&mut next.members[member], input, self.is_legacy(state));
                self.check_prepares(&next.members[member])?;
                self.form_certificates(&mut next)?;
            }
            Action::Finalize { member, block } => {
                let (member, tree) = (&mut next.members[member], &self.voters.tree);
                // A final block supersedes the bodies of a fork.
                let is_extended =
                    tree.get_chain(self.voters.get_state(member.voter).prepared.block) >> block & 1 == 1;
                member.bodies = tree.get_chain(block) | if is_extended { member.bodies } else { 0 };
                member.final_block = block;
            }
            Action::EnterNextView => {
                self.enter_next_view(&mut next);
                if !self.is_legacy(&next) {
                    self.check_liveness(&next)?;
                }
            }
        }
        Ok(next)
    }
}

impl AvailabilityModel {
    fn is_legacy(&self, state: &State) -> bool {
        state.view < self.bounds.legacy_view_count
    }

    fn is_weakened(&self, weakening: AvailabilityWeakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn list_inputs(&self, state: &State, member: &Member) -> Vec<VoterInput> {
        let (tree, voter, final_block) =
            (&self.voters.tree, self.voters.get_state(member.voter), member.final_block);
        let mut inputs = vec![VoterInput::Restart, VoterInput::LosePower];
        inputs.extend(self.is_weakened(IgnoreReservation).then_some(VoterInput::ForgetReservation));
        let ranks = (0..state.view).flat_map(|view| {
            tree.list_blocks(state.prepared_blocks[usize::from(view)])
                .map(move |block| tree.to_rank(view, block))
        });
        inputs.extend(
            ranks
                .chain([Rank::default()])
                .filter(|&rank| rank >= state.lowest_anchor)
                .map(VoterInput::StartView),
        );
        let max_height = tree.get_height(final_block) + self.bounds.pipeline_bound;
        let proposals = tree.list_blocks(BlockSet::MAX).filter(|&block| {
            self.is_legacy(state) || tree.get_height(block) <= max_height || Some(block) == voter.anchor
        });
        inputs.extend(proposals.map(|block| VoterInput::Prepare { block, final_block }));
        for block in tree.list_blocks(state.prepared_blocks[usize::from(state.view)]) {
            inputs.push(VoterInput::ObserveCertificate(block));
            let extends_final_block = tree.get_chain(final_block) & !tree.get_chain(block) == 0;
            inputs.extend(extends_final_block.then_some(VoterInput::RecordCertificate(block)));
        }
        inputs
    }

    /// The member sends every vote that its voter is willing to sign.
    fn apply_input(&mut self, member: &mut Member, input: VoterInput, is_legacy: bool) {
        let previous = self.voters.get_state(member.voter);
        member.voter = self.voters.apply_input(member.voter, input);
        let (voter, tree) = (self.voters.get_state(member.voter), &self.voters.tree);
        member.prepare_votes |= 1 << voter.last_prepare & !1;
        member.commit_votes |= voter.commit_votes;
        let unsafe_votes = match input {
            VoterInput::ObserveCertificate(block) if self.is_weakened(CommitBelowUnavailable) => {
                tree.get_chain(block) & !(1 << block)
            }
            VoterInput::StartView(rank)
                if self.is_weakened(CommitAnchorWithoutPrepare) && previous.anchor.is_none() =>
            {
                tree.get_chain(rank.block)
            }
            _ => 0,
        };
        if voter.prepared != previous.prepared && !is_legacy && !self.is_weakened(RecordWithoutBodies) {
            member.bodies = tree.get_chain(voter.prepared.block) | tree.get_chain(member.final_block);
        }
        member.commit_votes |= unsafe_votes;
        member.bodies |= unsafe_votes;
    }

    fn check_prepares(&self, member: &Member) -> Result<(), String> {
        let (tree, mut heights) = (&self.voters.tree, 0_u16);
        for block in tree.list_blocks(member.prepare_votes) {
            let height = tree.get_height(block);
            if heights >> height & 1 == 1 {
                return Err(format!("accountability: an honest member has two prepares at height {height}"));
            }
            heights |= 1 << height;
        }
        Ok(())
    }

    fn form_certificates(&self, state: &mut State) -> Result<(), String> {
        let tree = &self.voters.tree;
        let prepared_blocks = intersect_quorum(state.members.map(|member| member.prepare_votes));
        state.prepared_blocks[usize::from(state.view)] = prepared_blocks;
        if self.is_legacy(state) {
            tree.list_blocks(prepared_blocks)
                .for_each(|block| state.scattered_bodies |= tree.get_chain(block));
        }
        let new_blocks =
            intersect_quorum(state.members.map(|member| member.commit_votes)) & !state.committed_blocks;
        state.committed_blocks |= new_blocks;
        let blocks = || tree.list_blocks(state.committed_blocks);
        let highest = blocks().max_by_key(|&block| tree.get_height(block)).unwrap_or(0);
        if let Some(block) = blocks().find(|block| tree.get_chain(highest) >> block & 1 == 0) {
            return Err(format!("agreement: both block {block} and block {highest} are final"));
        }
        let durable_blocks =
            intersect_quorum(state.members.map(|member| member.bodies)) | state.scattered_bodies;
        match tree.list_blocks(new_blocks & !durable_blocks).next() {
            Some(block) => {
                Err(format!("durability: block {block} is final, but fewer than two honest members hold it"))
            }
            None => Ok(()),
        }
    }

    fn enter_next_view(&mut self, state: &mut State) {
        state.view += 1;
        for member in &mut state.members {
            let prepared_chain =
                self.voters.tree.get_chain(self.voters.get_state(member.voter).prepared.block);
            let is_upgrade = state.view == self.bounds.legacy_view_count;
            if self.is_weakened(ForgetPreparedAtUpgrade) && is_upgrade && prepared_chain & !member.bodies != 0
            {
                member.voter = self.voters.apply_input(member.voter, VoterInput::ForgetPrepared);
            }
            if self.is_weakened(DropBodiesAtViewChange) {
                member.bodies = self.voters.tree.get_chain(member.final_block);
            }
            member.voter = self.voters.apply_input(member.voter, VoterInput::EnterNextView);
            (member.prepare_votes, member.commit_votes) = (0, 0);
        }
        state.lowest_anchor = self.list_reports(state)[1];
        for (view, blocks) in (0..).zip(&mut state.prepared_blocks) {
            let tree = &self.voters.tree;
            let usable =
                tree.list_blocks(*blocks).filter(|&block| tree.to_rank(view, block) >= state.lowest_anchor);
            *blocks = usable.map(|block| 1 << block).sum();
        }
    }

    /// Returns the honest reports in ascending order, for a state in which the view has just been entered.
    fn list_reports(&self, state: &State) -> [Rank; HONEST_COUNT] {
        let mut reports = state.members.map(|member| self.voters.get_state(member.voter).prepared);
        reports.sort_unstable();
        reports
    }

    /// Runs one synchronous view with an honest leader, which needs the votes of all three honest members.
    fn check_liveness(&mut self, state: &State) -> Result<(), String> {
        let (tree, reports) = (&self.voters.tree, self.list_reports(state));
        let mut final_blocks = state.members.map(|member| member.final_block);
        let highest_final = final_blocks.into_iter().max_by_key(|&block| tree.get_height(block)).unwrap_or(0);
        if !self.is_weakened(NoCertificateTransfer) {
            final_blocks.fill(highest_final);
        }
        let scattered_bodies = if self.is_weakened(WholeBodiesOnly) { 0 } else { state.scattered_bodies };
        let bodies = state.members.iter().fold(scattered_bodies, |bodies, member| bodies | member.bodies);
        // A block at or below the final height has an empty chain.
        let is_obtainable = |report: &Rank| {
            let (chain, final_chain) = (tree.get_chain(report.block), tree.get_chain(highest_final));
            report.height <= tree.get_height(highest_final)
                || (final_chain & !chain == 0 && chain & !bodies == 0)
        };
        let anchor = reports[HONEST_COUNT - 1];
        let needed_reports =
            if self.is_weakened(RequireEveryReportedChain) { &reports[..] } else { &[anchor] };
        if let Some(report) = needed_reports.iter().find(|report| !is_obtainable(report)) {
            return Err(format!("liveness: no honest leader can obtain the chain of {report:?}"));
        }
        let lowest_final_height =
            final_blocks.map(|block| tree.get_height(block)).into_iter().min().unwrap_or(0);
        if anchor.height.max(tree.get_height(highest_final))
            < lowest_final_height + self.bounds.pipeline_bound
        {
            return Ok(());
        }
        // No child is within the bound of every member, so the anchor itself must become final.
        let is_anchor_proposed =
            anchor.height > tree.get_height(highest_final) && !self.is_weakened(NoAnchorPrepare);
        let commits_anchor = |(mut member, final_block): (Member, BlockIndex)| {
            let block = anchor.block;
            for input in [
                VoterInput::StartView(anchor),
                VoterInput::Prepare { block, final_block },
                VoterInput::RecordCertificate(block),
            ] {
                self.apply_input(&mut member, input, false);
            }
            (member.prepare_votes & member.commit_votes) >> block & 1 == 1
        };
        if is_anchor_proposed && state.members.into_iter().zip(final_blocks).all(commits_anchor) {
            Ok(())
        } else {
            Err(format!("liveness: neither {anchor:?} nor a child gets the votes of all honest members"))
        }
    }
}
