//! Computes how many members can stop while the group still saves messages.
//!
//! A member commits on a quorum of prepare votes, so the margin depends on who receives whose votes. The group saves
//! messages while it has a *core* of at least a quorum, in which each member receives a quorum of the core's votes.
//!
//! Invariant: if the claims are true, such a core remains after any [`VoteGraph::count_spare_votes`] members have
//! stopped. A member's claim decides only whether that member is in the core, so a false one changes the result by at
//! most one.
//! Memory: one set per member.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stockade_types::{MemberSet, ReplicaId};

/// The members whose votes each voter does not receive. A voter without an entry receives all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteGraph(BTreeMap<ReplicaId, Vec<ReplicaId>>);

impl FromIterator<(ReplicaId, Vec<ReplicaId>)> for VoteGraph {
    fn from_iter<I: IntoIterator<Item = (ReplicaId, Vec<ReplicaId>)>>(claims: I) -> Self {
        Self(claims.into_iter().filter(|(_, missing_voters)| !missing_voters.is_empty()).collect())
    }
}

impl VoteGraph {
    /// Returns the `voters` whose votes `receiver` does not receive.
    pub fn select_missing_voters(&self, receiver: ReplicaId, voters: MemberSet) -> MemberSet {
        self.0.get(&receiver).into_iter().flatten().copied().collect::<MemberSet>() & voters
    }

    /// Returns the `voters` that do not receive the votes of all others.
    pub fn select_partly_linked(&self, voters: MemberSet) -> MemberSet {
        voters.iter().filter(|&voter| !self.select_missing_voters(voter, voters).is_empty()).collect()
    }

    /// Returns the votes beyond `quorum` that each member of the best core of `voters` receives. It is negative if they
    /// cannot save a message.
    pub fn count_spare_votes(&self, voters: MemberSet, quorum: usize) -> i64 {
        let get_claim = |voter| (voter, self.select_missing_voters(voter, voters));
        let claims: Vec<_> = voters.iter().map(get_claim).collect();
        let (mut core, mut best_count) = (voters, 0);
        // Removing the member with the fewest votes never removes a member of a better core.
        while core.len() > best_count {
            let core_claims = claims.iter().filter(|(voter, _)| core.contains(*voter));
            let counts = core_claims.map(|&(voter, missing_voters)| ((core - missing_voters).len(), voter));
            let Some((vote_count, voter)) = counts.min() else { break };
            best_count = best_count.max(vote_count);
            core.remove(voter);
        }
        best_count as i64 - quorum as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER_COUNT: usize = 7;
    const QUORUM: usize = 5;

    fn to_set(mask: u64) -> MemberSet {
        (0..MEMBER_COUNT).filter(|index| mask >> index & 1 == 1).map(ReplicaId::from_index).collect()
    }

    fn create_graph(get_missing_mask: impl Fn(usize) -> u64) -> VoteGraph {
        let get_claim =
            |index| (ReplicaId::from_index(index), to_set(get_missing_mask(index)).iter().collect());
        (0..MEMBER_COUNT).map(get_claim).collect()
    }

    /// Follows one block through the two phases of votes.
    fn can_finalize_block(graph: &VoteGraph, voters: MemberSet) -> bool {
        let select_receivers = |senders: MemberSet| -> MemberSet {
            let has_quorum =
                |&voter: &ReplicaId| (senders - graph.select_missing_voters(voter, senders)).len() >= QUORUM;
            voters.iter().filter(has_quorum).collect()
        };
        !select_receivers(select_receivers(voters)).is_empty()
    }

    #[test]
    fn two_zones_without_a_link_leave_no_spare_vote() {
        let graph = create_graph(|index| [0x60, 0x60, 0, 0, 0, 0x03, 0x03][index]);
        assert_eq!(graph.count_spare_votes(to_set(0x7f), QUORUM), 0);
        assert_eq!(graph.select_partly_linked(to_set(0x7f)), to_set(0x63));
    }

    #[test]
    fn margin_of_a_complete_graph_is_the_voters_beyond_the_quorum() {
        for mask in 0..1 << MEMBER_COUNT {
            let voters = to_set(mask);
            assert_eq!(
                VoteGraph::default().count_spare_votes(voters, QUORUM),
                voters.len() as i64 - QUORUM as i64
            );
        }
    }

    #[test]
    fn blocks_become_final_after_any_spare_members_have_stopped() {
        let mut margin_counts = BTreeMap::<i64, u32>::new();
        for seed in 0..4_000 {
            let digest = stockade_types::Digest::of_value::<u64>("vote graph", &seed).0;
            // Each vote is missing with a probability between 1/4 and 1/32.
            let get_mask = |index: usize| {
                digest
                    .iter()
                    .skip(index)
                    .step_by(6)
                    .take(2 + seed as usize % 4)
                    .fold(u64::MAX, |mask, &byte| mask & u64::from(byte))
            };
            let graph = create_graph(|index| get_mask(index) & !(1 << index));
            let spare_count = graph.count_spare_votes(to_set(0x7f), QUORUM);
            *margin_counts.entry(spare_count).or_default() += 1;
            for voters in (0..1 << MEMBER_COUNT).map(to_set) {
                if (MEMBER_COUNT - voters.len()) as i64 <= spare_count {
                    assert!(can_finalize_block(&graph, voters), "seed={seed}, {graph:?}, voters={voters:?}");
                }
            }
            let lying_graph =
                create_graph(|index| if index == 0 { 0 } else { get_mask(index) & !(1 << index) });
            assert!(lying_graph.count_spare_votes(to_set(0x7f), QUORUM) <= spare_count + 1, "seed={seed}");
        }
        assert!((-1..=2).all(|margin| margin_counts.contains_key(&margin)), "{margin_counts:?}");
    }
}
