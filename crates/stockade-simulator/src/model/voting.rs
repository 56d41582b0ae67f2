//! The state of the three honest members, and the rules as transitions.

use super::{
    Bounds, MAX_HEIGHT, Weakening,
    block::{Block, CLOSING_VARIANT},
};

const HONEST_COUNT: usize = 3;

/// A prepare certificate. The default stands for none, and names the epoch's base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Prepared {
    view: u8,
    block: Block,
}

impl Prepared {
    fn get_rank(self, weakening: Option<Weakening>) -> (u8, u8) {
        let (view, height) = (self.view, self.block.get_height());
        if weakening == Some(Weakening::RankByHeight) { (height, view) } else { (view, height) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    highest_prepared: Prepared,
    /// The other fields belong to the current view.
    anchor: Option<Block>,
    last_prepare_height: u8,
    /// The newest prepare vote at each height from 1.
    prepares: [Block; MAX_HEIGHT as usize],
    /// The voter has commit-voted these blocks and their ancestors. Indexed like `prepares`.
    commits: [Block; MAX_HEIGHT as usize],
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Action {
    /// Adopts an anchor from a quorum of reports, or from a certificate of the current view.
    SetAnchor {
        voter: usize,
        block: Block,
    },
    Prepare {
        voter: usize,
        block: Block,
    },
    /// Records the block's prepare certificate, and commit-votes the block and its ancestors.
    Commit {
        voter: usize,
        block: Block,
    },
    LoseDisk {
        voter: usize,
    },
    EnterNextView,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct State {
    view: u8,
    voters: [Voter; HONEST_COUNT],
    /// The certificates of earlier views that are the highest of some quorum's reports for this view. Sorted.
    view_starts: Vec<Prepared>,
    /// The blocks with a prepare certificate of this view. Sorted.
    prepared_blocks: Vec<Block>,
    final_block: Block,
    /// The block on which the next epoch starts.
    next_base: Option<Block>,
    has_lost_disk: bool,
}

/// Returns the honest votes that a certificate needs besides the Byzantine one.
fn get_honest_quorum(weakening: Option<Weakening>) -> usize {
    if weakening == Some(Weakening::SmallQuorum) { 1 } else { 2 }
}

impl State {
    pub fn new() -> Self {
        Self {
            view: 0,
            voters: [Voter { anchor: Some(Block::BASE), ..Voter::default() }; HONEST_COUNT],
            view_starts: vec![Prepared::default()],
            prepared_blocks: Vec::new(),
            final_block: Block::BASE,
            next_base: None,
            has_lost_disk: false,
        }
    }

    pub fn to_canonical(&self) -> Self {
        let mut canonical = self.clone();
        canonical.voters.sort_unstable();
        canonical
    }

    pub fn list_actions(&self, bounds: Bounds, weakening: Option<Weakening>) -> Vec<Action> {
        let mut actions = Vec::new();
        if self.view + 1 < bounds.view_count {
            actions.push(Action::EnterNextView);
        }
        let mut proposals = Vec::new();
        self.collect_proposals(Block::BASE, bounds, weakening, &mut proposals);
        let committed_blocks = self.list_committed_blocks(weakening);
        for (voter, state) in self.voters.iter().enumerate() {
            let is_high_enough = |block: Block| {
                state.anchor.is_none_or(|anchor| anchor.get_height() <= block.get_height())
                    || weakening == Some(Weakening::LowerCertificate)
            };
            let commits = self.prepared_blocks.iter().filter(|&&block| {
                Prepared { view: self.view, block }.get_rank(None) > state.highest_prepared.get_rank(None)
            });
            actions.extend(commits.map(|&block| Action::Commit { voter, block }));
            let certified =
                self.prepared_blocks.iter().chain(&committed_blocks).filter(|&&block| is_high_enough(block));
            let reported =
                self.view_starts.iter().map(|start| &start.block).filter(|_| state.anchor.is_none());
            actions.extend(certified.chain(reported).map(|&block| Action::SetAnchor { voter, block }));
            if let Some(anchor) = state.anchor {
                let descendants =
                    proposals.iter().copied().filter(|block| block.extends_block(anchor) && *block != anchor);
                let is_reproposable = anchor.get_origin().is_some_and(|(view, _)| view < self.view);
                let blocks = descendants.chain(is_reproposable.then_some(anchor));
                let blocks = blocks.filter(|block| block.get_height() > state.last_prepare_height);
                actions.extend(blocks.map(|block| Action::Prepare { voter, block }));
            }
            if weakening == Some(Weakening::VoteAfterDiskLoss) && !self.has_lost_disk {
                actions.push(Action::LoseDisk { voter });
            }
        }
        actions
    }

    /// Collects the valid descendants of `parent` whose header has the current view.
    ///
    /// An older block that no remaining state refers to is equivalent to a new one, and so is variant 1 to variant 0
    /// while nobody has voted on the latter. Both are left out.
    fn collect_proposals(
        &self,
        parent: Block,
        bounds: Bounds,
        weakening: Option<Weakening>,
        proposals: &mut Vec<Block>,
    ) {
        let is_closed = parent.is_closing() && weakening != Some(Weakening::ChildOfClosingBlock);
        if parent.get_height() == bounds.max_height || is_closed {
            return;
        }
        for view in 0..=self.view {
            for variant in 0..=CLOSING_VARIANT {
                let child = parent.create_child(view, variant);
                let is_included = if view < self.view {
                    let known_blocks = self.view_starts.iter().map(|start| start.block);
                    known_blocks.chain([self.final_block]).any(|block| block.extends_block(child))
                } else {
                    let mut votes = self.voters.iter().flat_map(|voter| voter.prepares);
                    variant != 1 || votes.any(|block| block.extends_block(parent.create_child(view, 0)))
                };
                if is_included {
                    proposals.extend((view == self.view).then_some(child));
                    self.collect_proposals(child, bounds, weakening, proposals);
                }
            }
        }
    }

    /// Returns the blocks with a commit certificate of this view.
    fn list_committed_blocks(&self, weakening: Option<Weakening>) -> Vec<Block> {
        let mut blocks: Vec<_> = self.prepared_blocks.iter().flat_map(|block| block.list_chain()).collect();
        blocks.sort_unstable();
        blocks.dedup();
        blocks.retain(|&block| {
            let has_voted = |voter: &&Voter| voter.commits.iter().any(|commit| commit.extends_block(block));
            self.voters.iter().filter(has_voted).count() >= get_honest_quorum(weakening)
        });
        blocks
    }

    /// Returns the successor, or a description of the violation that it contains.
    pub fn apply_action(&self, action: Action, weakening: Option<Weakening>) -> Result<Self, String> {
        let mut next = self.clone();
        match action {
            Action::SetAnchor { voter, block } => next.voters[voter].anchor = Some(block),
            Action::Prepare { voter, block } => next.prepare_block(voter, block, weakening)?,
            Action::Commit { voter, block } => next.commit_block(voter, block, weakening)?,
            Action::LoseDisk { voter } => {
                let Voter { prepares, commits, .. } = self.voters[voter];
                next.voters[voter] = Voter { prepares, commits, ..Voter::default() };
                next.has_lost_disk = true;
            }
            Action::EnterNextView => next.enter_next_view(weakening),
        }
        match next.next_base {
            Some(base) if !base.extends_block(next.final_block) => {
                Err(format!("the next epoch starts on {base:?}, but {:?} is final", next.final_block))
            }
            _ => Ok(next),
        }
    }

    fn prepare_block(
        &mut self,
        voter: usize,
        block: Block,
        weakening: Option<Weakening>,
    ) -> Result<(), String> {
        let state = &mut self.voters[voter];
        let index = usize::from(block.get_height() - 1);
        (state.prepares[index], state.last_prepare_height) = (block, block.get_height());
        if weakening != Some(Weakening::FixedAnchor) {
            state.anchor = Some(block);
        }
        if self.voters.iter().filter(|voter| voter.prepares[index] == block).count()
            >= get_honest_quorum(weakening)
            && let Err(position) = self.prepared_blocks.binary_search(&block)
        {
            self.prepared_blocks.insert(position, block);
            if weakening == Some(Weakening::EarlyEpochStart) {
                self.start_next_epoch(block)?;
            }
        }
        Ok(())
    }

    fn commit_block(
        &mut self,
        voter: usize,
        block: Block,
        weakening: Option<Weakening>,
    ) -> Result<(), String> {
        let state = &mut self.voters[voter];
        state.commits[usize::from(block.get_height() - 1)] = block;
        if weakening != Some(Weakening::UnrecordedCommit) {
            state.highest_prepared = Prepared { view: self.view, block };
        }
        if state.anchor.is_none_or(|anchor| anchor.get_height() <= block.get_height()) {
            state.anchor = Some(block);
        }
        // A vote for a block implies the votes for its ancestors; dropping them merges equivalent states.
        for commit in
            state.commits.iter_mut().filter(|commit| **commit != block && block.extends_block(**commit))
        {
            *commit = Block::BASE;
        }
        for committed in self.list_committed_blocks(weakening) {
            if committed.extends_block(self.final_block) {
                self.final_block = committed;
            } else if !self.final_block.extends_block(committed) {
                return Err(format!("both {:?} and {committed:?} are final", self.final_block));
            }
            self.start_next_epoch(committed)?;
        }
        Ok(())
    }

    fn start_next_epoch(&mut self, block: Block) -> Result<(), String> {
        match block.is_closing().then(|| self.next_base.replace(block)).flatten() {
            Some(base) if base != block => {
                Err(format!("the next epoch starts on both {base:?} and {block:?}"))
            }
            _ => Ok(()),
        }
    }

    /// Every honest member reports. The leader picks any quorum of reports, and any certificate as its own report.
    fn enter_next_view(&mut self, weakening: Option<Weakening>) {
        let mut ranks = self.voters.map(|voter| voter.highest_prepared.get_rank(weakening));
        ranks.sort_unstable();
        let lowest_rank = match weakening {
            Some(Weakening::UncheckedViewChange) => (0, 0),
            Some(Weakening::FewReports) => ranks[0],
            _ => ranks[get_honest_quorum(weakening) - 1],
        };
        self.view_starts
            .extend(self.prepared_blocks.drain(..).map(|block| Prepared { view: self.view, block }));
        self.view_starts.retain(|start| start.get_rank(weakening) >= lowest_rank);
        self.voters =
            self.voters.map(|voter| Voter { highest_prepared: voter.highest_prepared, ..Voter::default() });
        self.view += 1;
    }
}
