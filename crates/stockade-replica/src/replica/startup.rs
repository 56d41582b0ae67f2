//! Builds a replica from its configuration and its stored log.

use std::{collections::BTreeMap, sync::Arc};

use stockade_accountability::{Governance, Reporter};
use stockade_consensus::{BlockStore, Lane, Ledger, LedgerState, VoteTable, Voter};
use stockade_gossip::{Fetcher, TokenBucket};
use stockade_types::{
    Batch, Checkpoint, Digest, EpochChain, EpochChainError, FinalBlock, MAX_MEMBERS, MemberSet, Now,
    Proposal, RecoveredState, encode,
};

use super::{Replica, admission::OwnLanes, rejoin::RejoinState, views::ViewState};
use crate::{Output, ReplicaConfig, Role, group_clock::GroupClock, peer::Peer, pipeline::Pipeline};

/// Version of the encoding of [`Checkpoint::state`].
const CHECKPOINT_VERSION: u16 = 1;
/// Each certificate has only a quorum's signatures, so it takes several to expose any member's stale backup.
const RESTORED_CERTIFICATE_COUNT: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the stored epochs do not match the group file: {0}")]
    Epochs(#[from] EpochChainError),
    #[error("the checkpoint at height {0} is malformed or has an unsupported version")]
    Checkpoint(u64),
    #[error("the stored block at height {height} does not follow the block at height {previous_height}")]
    LogGap { height: u64, previous_height: u64 },
}

/// The checkpoint of a snapshot ends with the deduplication table.
pub(super) fn decode_checkpoint(checkpoint: &Checkpoint) -> Result<(Ledger, Governance), StartError> {
    let mut unread = &checkpoint.state[..];
    match borsh::BorshDeserialize::deserialize(&mut unread) {
        Ok((CHECKPOINT_VERSION, state, governance)) => Ledger::restore(state, unread).zip(Some(governance)),
        _ => None,
    }
    .ok_or(StartError::Checkpoint(checkpoint.height))
}

impl Replica {
    /// Starts from stored state. `replay` yields the final blocks from the checkpoint's `replay_from_height`, or
    /// from height 1 if there is no checkpoint.
    pub fn start(
        now: Now,
        mut config: ReplicaConfig,
        recovered: RecoveredState,
        replay: impl Iterator<Item = Arc<FinalBlock>>,
    ) -> Result<Self, StartError> {
        let group_id = config.epochs.get_group_id();
        let genesis = config.epochs.get_genesis().clone();
        let (mut ledger, governance) = match &recovered.checkpoint {
            Some(checkpoint) => decode_checkpoint(checkpoint)?,
            None => (Ledger::new(LedgerState::from_group_id(group_id)), Governance::new(&genesis)),
        };
        let mut epochs = EpochChain::from_genesis(genesis.epoch.clone()).map_err(EpochChainError::from)?;
        for proof in recovered
            .epoch_proofs
            .iter()
            .filter(|proof| proof.closing_header.height <= ledger.get_head().height)
        {
            epochs.append_proof(proof.clone())?;
        }
        let mut governance = Arc::new(governance);
        let mut newest_certificates = std::collections::VecDeque::new();
        for block in replay {
            let (height, previous) = (block.header.height, ledger.get_head());
            if height > previous.height {
                if (height, block.header.parent) != (previous.height + 1, previous.digest) {
                    return Err(StartError::LogGap { height, previous_height: previous.height });
                }
                if let Some(proof) = block.to_epoch_proof() {
                    epochs.append_proof(Arc::new(proof))?;
                }
                Governance::apply_block(&mut governance, &epochs, &block.header, &block.records);
            }
            ledger.replay_block(&block);
            newest_certificates.extend(block.certificate.clone());
            if newest_certificates.len() > RESTORED_CERTIFICATE_COUNT {
                newest_certificates.pop_front();
            }
        }
        for proof in epochs.get_proofs() {
            config.epochs.append_proof(proof.clone())?;
        }

        let rejoin = RejoinState::new(
            Digest::of_value("stockade/start-nonce", &config.seed),
            recovered.signing_state.clone(),
        );
        let membership = epochs.get_newest().clone();
        let mut replica = Self {
            id: config.replica,
            now,
            deadline: now.instant,
            ticked_at: now.instant,
            outputs: [Output::SetEpochs(epochs.clone())].into(),
            epochs,
            governance,
            lanes: ledger.get_state().lane_tips.iter().map(|&tip| Lane::new(tip)).collect(),
            recent_batches: Default::default(),
            peers: (0..MAX_MEMBERS).map(|_| Peer::default()).collect(),
            peer_set: MemberSet::EMPTY,
            timing: Default::default(),
            group_clock: GroupClock::new(now, ledger.get_head().timestamp_ms),
            outbox: Default::default(),
            fetcher: Fetcher::new(u64::from_le_bytes(std::array::from_fn(|index| config.seed[index]))),
            reporter: Reporter::default(),
            role: Role::Recovering,
            is_ready: false,
            is_draining: false,
            voter: Voter::new(
                group_id,
                config.key.clone(),
                recovered.signing_state.clone().unwrap_or_default(),
            ),
            votes: VoteTable::default(),
            previous_view_votes: VoteTable::default(),
            blocks: BlockStore::default(),
            pipeline: Pipeline::new(&ledger),
            certificates: BTreeMap::new(),
            own_lanes: OwnLanes::new(&config, &membership),
            complaints: Default::default(),
            dispersal: Default::default(),
            reassembly: Default::default(),
            durability: Default::default(),
            fetching: Default::default(),
            lane_watch: Default::default(),
            proposer: Default::default(),
            catch_up: stockade_sync::CatchUp::new(config.replica),
            backup_push: Default::default(),
            proposal_relays: Default::default(),
            leader_delay: Default::default(),
            succession: Default::default(),
            suspicion: Default::default(),
            views: ViewState::default(),
            repeated_at: now.instant,
            prompt_adverts_until: now.instant,
            occasional_requests: TokenBucket::new(4, 8),
            shared_response_budget: super::serving::create_shared_budget(),
            relaying_until: now.instant,
            push_due_at: now.instant,
            spare_votes: Default::default(),
            rejoin,
            ledger,
            membership,
            config,
        };
        replica.voter.enter_epoch(replica.membership.epoch.number);
        if recovered.signing_state.is_none() {
            replica.discard_signing_state();
        }
        replica.reset_view_state();
        replica.update_peer_set();
        newest_certificates.iter().for_each(|certificate| replica.record_certificate_statements(certificate));
        replica.record_prepared_statements();
        replica.restore_batches(recovered.batches);
        replica.restore_proposals(recovered.proposals);
        Ok(replica)
    }

    /// A crash can leave an own batch in the log that the signing state does not cover. It was never sent, and its
    /// sequence is signed again, so only the ancestors of the signed tips are restored to the own lanes.
    fn restore_batches(&mut self, batches: Vec<Arc<Batch>>) {
        let (own_batches, other_batches): (Vec<_>, Vec<_>) =
            batches.into_iter().partition(|batch| batch.header.lane.get_owner() == self.id);
        let own_batches: BTreeMap<_, _> =
            own_batches.into_iter().map(|batch| (batch.digest, batch)).collect();
        let signed_batches = self.voter.get_state().lane_tips.clone().into_iter().flat_map(|tip| {
            std::iter::successors(own_batches.get(&tip.digest), |child| own_batches.get(&child.header.parent))
        });
        for batch in signed_batches.cloned().chain(other_batches) {
            // The log does not say who sent a batch, so an invalid signature cannot count against its owner.
            self.lane_watch.record_fetched_batch(batch.header);
            self.restore_batch(batch);
        }
    }

    /// Skips an own proposal that the signing state does not cover, for the same reason.
    fn restore_proposals(&mut self, proposals: Vec<Arc<Proposal>>) {
        for proposal in proposals {
            let is_uncovered = self.membership.get_leader(proposal.view) == self.id
                && Some(proposal.to_block_ref()) > self.voter.get_state().last_prepare;
            if proposal.header.epoch == self.membership.epoch.number && !is_uncovered {
                self.store_proposal(proposal);
            }
        }
    }

    pub(super) fn create_checkpoint(&self) -> Checkpoint {
        let state = encode(&(CHECKPOINT_VERSION, self.ledger.get_state(), self.governance.as_ref()));
        Checkpoint {
            height: self.ledger.get_head().height,
            replay_from_height: self.ledger.get_replay_height(),
            state: state.into(),
        }
    }
}
