//! The production [`Voter`] as a finite automaton over a fixed tree of blocks.
//!
//! Rationale: the search applies the same input to the same voter state millions of times, so each transition runs
//! the real code, with real signatures, only once.

use std::{collections::HashMap, sync::Arc};

use stockade_consensus::{BlockId, BlockStore, NewView, Voter};
use stockade_types::{
    BlockHeader, BlockRef, Digest, FORMAT_VERSION, PrepareCertificate, SecretKey, SigningState,
};

use crate::adversaries::sign_proposal;

/// Index in a [`BlockTree`]. Block 0 is the epoch's base.
pub(super) type BlockIndex = u8;
/// One bit per block, by index.
pub(super) type BlockSet = u16;
/// Index of a state of the voter.
pub(super) type VoterId = u32;

/// A prepare certificate, in the order of its rank. The default stands for none, and names the base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Rank {
    pub view: u8,
    pub height: u8,
    pub block: BlockIndex,
}

pub(super) struct BlockTree {
    ids: Vec<BlockId>,
    parents: Vec<BlockIndex>,
    store: BlockStore,
}

impl BlockTree {
    /// `parents[i]` is the parent of block `i + 1`, and is at most `i`.
    pub fn new(parents: &[BlockIndex], key: &SecretKey) -> Self {
        let base = BlockId { height: 1, digest: Digest([1; 32]) };
        let mut tree =
            Self { ids: vec![base], parents: [&[0], parents].concat(), store: BlockStore::default() };
        for &parent in parents {
            let parent = tree.ids[usize::from(parent)];
            let header = BlockHeader {
                format_version: FORMAT_VERSION,
                group_id: Digest::ZERO,
                epoch: 0,
                view: 0,
                height: parent.height + 1,
                parent: parent.digest,
                timestamp_ms: tree.ids.len() as u64,
                backlog_bytes: 0,
                cut: Vec::new(),
                next_epoch: None,
            };
            let proposal = sign_proposal(key, 0, header);
            tree.ids.push(proposal.to_block_ref().into());
            tree.store.insert_proposal(proposal, |_| true);
        }
        tree
    }

    pub fn list_blocks(&self, blocks: BlockSet) -> impl Iterator<Item = BlockIndex> + use<> {
        (1..self.ids.len() as BlockIndex).filter(move |block| blocks >> block & 1 == 1)
    }

    pub fn get_height(&self, block: BlockIndex) -> u8 {
        (self.ids[usize::from(block)].height - self.ids[0].height) as u8
    }

    /// Returns `block` and its ancestors above the base.
    pub fn get_chain(&self, block: BlockIndex) -> BlockSet {
        if block == 0 { 0 } else { 1 << block | self.get_chain(self.parents[usize::from(block)]) }
    }

    pub fn to_rank(&self, view: u8, block: BlockIndex) -> Rank {
        Rank { view, height: self.get_height(block), block }
    }

    fn find_index(&self, block: BlockId) -> BlockIndex {
        self.ids.iter().position(|&id| id == block).unwrap_or(0) as BlockIndex
    }

    /// The voter does not verify certificates, so this one has no signatures.
    fn create_certificate(&self, rank: Rank) -> Option<Arc<PrepareCertificate>> {
        let BlockId { height, digest } = self.ids[usize::from(rank.block)];
        let block = BlockRef { epoch: 0, view: rank.view.into(), height, digest };
        (rank.block != 0).then(|| Arc::new(PrepareCertificate { block, signatures: Vec::new() }))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum VoterInput {
    EnterNextView,
    /// A valid view start that names this certificate.
    StartView(Rank),
    /// A proposal, with the voter's final block.
    Prepare {
        block: BlockIndex,
        final_block: BlockIndex,
    },
    /// A certificate of the current view, with or without its bodies.
    ObserveCertificate(BlockIndex),
    /// A certificate of the current view that the caller treats as available.
    RecordCertificate(BlockIndex),
    /// Restarts from the durable state, like `Restart` after a sync.
    LosePower,
    Restart,
    /// Restarts without `prepared`.
    ForgetPrepared,
    /// Restarts from the durable state without `reserved_height`.
    ForgetReservation,
}

/// Everything that determines the voter's further behavior, and the commit votes that it would sign now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct VoterState {
    view: u8,
    pub prepared: Rank,
    pub anchor: Option<BlockIndex>,
    /// In the current view; 0 if there is none.
    pub last_prepare: BlockIndex,
    pub commit_votes: BlockSet,
    forgotten_height: u8,
    /// The last prepare of the durable state, if it is of the current view.
    durable_prepare: BlockIndex,
}

pub(super) struct VoterTable {
    pub tree: BlockTree,
    key: SecretKey,
    reserved_height_count: u64,
    /// Each with its durable state.
    voters: Vec<(Voter, SigningState, VoterState)>,
    ids: HashMap<VoterState, VoterId>,
    transitions: HashMap<(VoterId, VoterInput), VoterId>,
}

impl VoterTable {
    /// The initial voter has the id 0.
    pub fn new(parents: &[BlockIndex], reserved_height_count: u64) -> Self {
        let key = SecretKey::from_seed([1; 32]);
        let (tree, voter) =
            (BlockTree::new(parents, &key), Voter::new(Digest::ZERO, key.clone(), SigningState::default()));
        let mut table = Self {
            tree,
            key,
            reserved_height_count,
            voters: Vec::new(),
            ids: HashMap::new(),
            transitions: HashMap::new(),
        };
        table.insert_voter(voter, SigningState::default());
        table
    }

    pub fn get_state(&self, id: VoterId) -> VoterState {
        self.voters[id as usize].2
    }

    pub fn apply_input(&mut self, id: VoterId, input: VoterInput) -> VoterId {
        if let Some(&next_id) = self.transitions.get(&(id, input)) {
            return next_id;
        }
        let ((mut voter, durable_state, VoterState { view, .. }), tree) =
            (self.voters[id as usize].clone(), &self.tree);
        let create_certificate =
            |block| tree.create_certificate(tree.to_rank(view, block)).expect("block is not the base");
        let restart_voter = |state| Voter::new(Digest::ZERO, self.key.clone(), state);
        match input {
            VoterInput::EnterNextView => _ = voter.enter_view(u64::from(view) + 1),
            VoterInput::StartView(rank) => {
                let prepared = tree.create_certificate(rank);
                voter.observe_new_view(&NewView {
                    view: view.into(),
                    epoch: 0,
                    reports: Vec::new(),
                    prepared,
                });
            }
            VoterInput::Prepare { block, final_block } => {
                let parent = tree.parents[usize::from(block)];
                let [block, parent, final_block] =
                    [block, parent, final_block].map(|index| tree.ids[usize::from(index)]);
                voter.sign_prepare(block, parent.digest, final_block, &tree.store);
            }
            VoterInput::ObserveCertificate(block) => {
                voter.observe_certified_block(create_certificate(block).block)
            }
            VoterInput::RecordCertificate(block) => {
                voter.observe_prepare_certificate(create_certificate(block))
            }
            VoterInput::LosePower => voter = restart_voter(durable_state.clone()),
            VoterInput::Restart => voter = restart_voter(voter.get_state().clone()),
            VoterInput::ForgetReservation => {
                voter = restart_voter(SigningState { reserved_height: 0, ..durable_state.clone() })
            }
            VoterInput::ForgetPrepared => {
                voter = restart_voter(SigningState { prepared: None, ..voter.get_state().clone() })
            }
        }
        // Like the outbox, the model syncs the state unless its only change is a prepare that the durable one reserves.
        let state = voter.get_state();
        let is_reserved = state.last_prepare.is_some_and(|block| durable_state.reserves_prepare(block))
            && (state.view, &state.prepared) == (durable_state.view, &durable_state.prepared)
            && input != VoterInput::Restart;
        let durable_state = if is_reserved { durable_state } else { state.clone() };
        let next_id = self.insert_voter(voter, durable_state);
        self.transitions.insert((id, input), next_id);
        next_id
    }

    fn insert_voter(&mut self, mut voter: Voter, durable_state: SigningState) -> VoterId {
        voter.set_reserved_height_count(self.reserved_height_count);
        let tree = &self.tree;
        let prepared = voter.get_state().prepared.as_ref().map(|certificate| certificate.block);
        let is_committed = |&block: &BlockIndex| {
            voter.sign_commit(tree.ids[usize::from(block)], None, &tree.store).is_some()
        };
        let state = VoterState {
            view: voter.get_view() as u8,
            prepared: prepared.map_or(Rank::default(), |block| {
                tree.to_rank(block.view as u8, tree.find_index(block.into()))
            }),
            anchor: voter.get_anchor(tree.ids[0]).map(|anchor| tree.find_index(anchor)),
            last_prepare: voter.get_last_prepare_in_view().map_or(0, |block| tree.find_index(block.into())),
            commit_votes: tree.list_blocks(BlockSet::MAX).filter(is_committed).map(|block| 1 << block).sum(),
            forgotten_height: voter.get_forgotten_height() as u8,
            durable_prepare: (durable_state.last_prepare.filter(|block| block.view == voter.get_view()))
                .map_or(0, |block| tree.find_index(block.into())),
        };
        *self.ids.entry(state).or_insert_with(|| {
            self.voters.push((voter, durable_state, state));
            self.voters.len() as VoterId - 1
        })
    }
}
