//! Asks members for their unsigned roots of stored blocks, and counts the answers.
//!
//! Invariant: each member counts once per block. Silence, an invalid answer and a pruned or unapplied block count for nothing.
//! Memory: one root per member for each block of one window.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use stockade_types::{
    BlockResults, Digest, Instant, MemberSet, ReplicaId, ResultRequest, ResultStatement, Thresholds,
};

use crate::{ResultProver, stored_roots::StoredRoots};

const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// Between two rounds about the same undecided blocks.
pub(super) const RECHECK_DELAY: Duration = Duration::from_secs(1);

/// What the other members have stated about one stored block.
pub(super) struct Tally {
    pub own: BlockResults,
    pub equal_count: usize,
    pub absent_count: usize,
    /// The part of `absent_count` that has withdrawn or suspended the block's results.
    pub withdrawn_count: usize,
    /// The part of that which has withdrawn the own root for good.
    pub withdrawn_equal_count: usize,
    pub other_root_counts: BTreeMap<Digest, usize>,
}

impl Tally {
    pub fn count_other_roots(&self) -> usize {
        self.other_root_counts.values().sum()
    }
}

pub(super) struct RootRound {
    /// They lie in one window.
    pub heights: RangeInclusive<u64>,
    known_root: Digest,
    /// In ascending order of height.
    pub tallies: Vec<Tally>,
    pub thresholds: Thresholds,
    pub is_follower: bool,
    pub awaited: MemberSet,
    pub deadline: Instant,
}

impl RootRound {
    /// Asks `peers` about `blocks`, which are among `known_blocks`.
    pub fn new(
        prover: &ResultProver,
        (heights, known_blocks): (RangeInclusive<u64>, &[BlockResults]),
        blocks: &[BlockResults],
        peers: MemberSet,
        now: Instant,
    ) -> Self {
        let create_tally = |&own| Tally {
            own,
            equal_count: 0,
            absent_count: 0,
            withdrawn_count: 0,
            withdrawn_equal_count: 0,
            other_root_counts: BTreeMap::new(),
        };
        Self {
            heights,
            known_root: ResultStatement::from_blocks(known_blocks).root,
            tallies: blocks.iter().map(create_tally).collect(),
            thresholds: prover.get_epochs().get_newest().thresholds,
            is_follower: prover.get_signer().is_none(),
            awaited: peers
                .iter()
                .filter(|&peer| !blocks.is_empty() && Some(peer) != prover.get_signer())
                .collect(),
            deadline: now + ROUND_TIMEOUT,
        }
    }

    fn get_request(&self, holder: ReplicaId) -> ResultRequest {
        let (first_height, last_height) = self.heights.clone().into_inner();
        ResultRequest::StoredRoots { first_height, last_height, known_root: self.known_root, holder }
    }

    pub fn list_needs(&self) -> impl Iterator<Item = (ResultRequest, MemberSet)> {
        self.awaited.iter().map(|holder| (self.get_request(holder), MemberSet::EMPTY.with(holder)))
    }

    pub fn handle_response(&mut self, peer: ReplicaId, request: ResultRequest, body: &[u8]) {
        if !self.awaited.contains(peer) || self.get_request(peer) != request {
            return;
        }
        self.awaited.remove(peer);
        let Ok(stated) = borsh::from_slice::<StoredRoots>(body) else { return };
        for tally in &mut self.tallies {
            match stated.find_block(tally.own) {
                Some(block) if block == tally.own => tally.equal_count += 1,
                Some(block) if block.summary_digest == tally.own.summary_digest => {
                    *tally.other_root_counts.entry(block.root).or_default() += 1
                }
                _ if stated.is_absent(tally.own.height) => {
                    tally.absent_count += 1;
                    tally.withdrawn_count += usize::from(stated.is_withdrawn(tally.own.height));
                    tally.withdrawn_equal_count += usize::from(stated.has_withdrawn_block(tally.own));
                }
                _ => {}
            }
        }
    }

    /// Returns whether a quorum, which may include this replica, has the own root or explicitly none.
    pub fn is_settled(&self, tally: &Tally) -> bool {
        tally.equal_count + tally.absent_count + usize::from(!self.is_follower) >= self.thresholds.quorum
    }
}
