//! Decides, window by window, about the results that the members' lists of indexes do not show to be copied.
//!
//! Invariant: a result is dispensable only if `f + 1` members answer that they keep it, or if another archive supplies it and
//! `f + 1` members can sign it, or if the answers of all show that it can never get a proof. A member that does not answer may
//! have it or not.
//! Memory: one window of answers per member, one response, and the ranges of the unprovable results.

use std::collections::BTreeMap;

use stockade_client::Client;
use stockade_node::{BlockHolding, HeldHistory};
use stockade_results::{ResultHolding, decide_denial};
use stockade_types::{Digest, HeightRanges, MemberSet, ReplicaId, ResultRequest};
use tokio::task::JoinSet;

use crate::sole_ranges::{
    get_min_result_copies, is_result_holder, list_covered_indexes, list_needed_results,
};

/// It is valid for one drain.
#[derive(Default)]
pub struct ResultCheck {
    /// The inspected indexes without a needed result.
    dispensable_indexes: HeightRanges,
    /// The replica has these results, but at most `f` members can sign them.
    pub unprovable_indexes: HeightRanges,
    /// The number of blocks that were found to be dispensable.
    pub dispensable_block_count: u64,
}

/// What the members have stated in one round.
pub struct MemberCopies<'a> {
    pub client: &'a Client,
    /// `None` if the replica is no longer a member.
    pub own_id: Option<ReplicaId>,
    /// Its only follower is this replica's API, which it reaches also after a removal.
    pub own_client: &'a Client,
    pub others: MemberSet,
    pub histories: &'a BTreeMap<ReplicaId, HeldHistory>,
}

impl MemberCopies<'_> {
    /// Returns an answer per height for each member whose status has arrived.
    async fn fetch_holdings(
        &self,
        first_height: u64,
        last_height: u64,
    ) -> BTreeMap<ReplicaId, Vec<ResultHolding>> {
        let start_fetch = |&holder: &ReplicaId| {
            let (client, request) =
                (self.client.clone(), ResultRequest::Holdings { first_height, last_height, holder });
            async move {
                let body = client.get_result_part(holder, request).await.unwrap_or_default();
                (holder, ResultHolding::decode_response(&body, &(first_height..=last_height)))
            }
        };
        JoinSet::from_iter(self.histories.keys().map(start_fetch)).join_all().await.into_iter().collect()
    }

    /// Returns a digest of the results of each of `blocks` that `holder` supplies completely, until its first failure.
    async fn fetch_result_digests(
        (client, holder): (&Client, ReplicaId),
        blocks: &[&BlockHolding],
    ) -> BTreeMap<u64, Digest> {
        let (mut digests, mut remaining) = (BTreeMap::new(), blocks);
        let (mut first_position, mut digest) = (0, Digest::ZERO);
        while let Some((first, last)) = remaining.first().zip(remaining.last()) {
            let position = (remaining.len(), first_position);
            let request = ResultRequest::Results {
                first_height: first.height,
                last_height: last.height,
                first_position,
            };
            let body = client.get_result_part(holder, request).await.unwrap_or_default();
            for (height, results) in borsh::from_slice::<Vec<(u64, Vec<Vec<u8>>)>>(&body).unwrap_or_default()
            {
                let Some(index) = remaining.iter().position(|block| block.height == height) else { continue };
                if index > 0 {
                    (remaining, first_position, digest) = (&remaining[index..], 0, Digest::ZERO);
                }
                digest = results.iter().fold(digest, |digest, result| {
                    Digest::of_value("stockade/drained-results", &(digest, result))
                });
                first_position = first_position.saturating_add(results.len() as u32);
                if u64::from(first_position) >= remaining[0].indexes.end - remaining[0].indexes.start {
                    digests.insert(height, digest);
                    (remaining, first_position, digest) = (&remaining[1..], 0, Digest::ZERO);
                }
            }
            if (remaining.len(), first_position) == position {
                break;
            }
        }
        digests
    }

    /// Returns the heights of those of `blocks` for which one of `archives` supplies the same results as this replica.
    async fn list_supplied_heights(
        &self,
        archives: MemberSet,
        mut blocks: Vec<&BlockHolding>,
    ) -> HeightRanges {
        let (mut heights, Some(own_source)) =
            (HeightRanges::default(), self.own_client.list_followers().pop())
        else {
            return HeightRanges::default();
        };
        let own_digests = Self::fetch_result_digests((self.own_client, own_source), &blocks).await;
        for archive in archives.iter() {
            for (height, digest) in Self::fetch_result_digests((self.client, archive), &blocks).await {
                if own_digests.get(&height) == Some(&digest) {
                    heights.insert_range(height..=height);
                }
            }
            blocks.retain(|block| !heights.contains_height(block.height));
        }
        heights
    }
}

impl ResultCheck {
    /// Returns a superset of the indexes whose results too few members have. It is empty once none is needed.
    /// `list_own_blocks` answers [`stockade_node::AdminRequest::ListResults`].
    pub async fn list_needed_results(
        &mut self,
        history: &HeldHistory,
        copies: &MemberCopies<'_>,
        list_own_blocks: impl Fn(u64) -> Option<Vec<BlockHolding>>,
    ) -> HeightRanges {
        let min_copy_count = get_min_result_copies(copies.client);
        let candidates = list_needed_results(history, copies.histories.values(), min_copy_count);
        loop {
            let needed = candidates.compute_difference(&self.dispensable_indexes);
            let first_index = needed.get_first_height();
            let blocks = first_index.and_then(&list_own_blocks).unwrap_or_default();
            self.check_window(history, copies, &blocks).await;
            if first_index.is_none_or(|index| !self.dispensable_indexes.contains_height(index)) {
                return candidates.compute_difference(&self.dispensable_indexes);
            }
        }
    }

    async fn check_window(
        &mut self,
        history: &HeldHistory,
        copies: &MemberCopies<'_>,
        blocks: &[BlockHolding],
    ) {
        let Some((first, last)) = blocks.first().zip(blocks.last()) else { return };
        let holdings = copies.fetch_holdings(first.height, last.height).await;
        let membership = copies.client.get_epochs().get_newest().clone();
        let holders = copies.histories.iter().filter(|(_, other)| is_result_holder(other, history));
        let holders =
            Vec::from_iter(holders.map(|(&holder, other)| (holder, list_covered_indexes(other, history))));
        let find_answer = |member, height: u64| {
            let answers: Option<&Vec<_>> = holdings.get(&member);
            answers.map_or(ResultHolding::Unknown, |answers| answers[(height - first.height) as usize])
        };
        let mut needed_blocks = Vec::new();
        for block @ BlockHolding { height, indexes, holding } in blocks {
            let indexes = indexes.start..=indexes.end - 1;
            let get_answer = |member| find_answer(member, *height);
            let has_copy = |(holder, covered): &&(_, HeightRanges)| {
                get_answer(*holder).has_results() || covered.contains_range(indexes.clone())
            };
            let is_stored = holding.has_results() || *holding == ResultHolding::Unknown;
            if is_stored && holders.iter().filter(has_copy).count() < get_min_result_copies(copies.client) {
                let answers = copies.others.iter().map(|member| (Some(member), get_answer(member)));
                let answers = Vec::from_iter(answers.chain([(copies.own_id, *holding)]));
                if decide_denial(&membership, *holding, &answers).is_none() {
                    needed_blocks.push(block);
                    continue;
                }
                self.unprovable_indexes.insert_range(indexes.clone());
            }
            self.release_block(block);
        }

        // A pruning member keeps the root of a result, and signs it for the remaining archive.
        let can_sign = |(&member, other): (&ReplicaId, &HeldHistory), height| {
            let answer = find_answer(member, height);
            let has_root = answer == ResultHolding::Root && other.retention_s.is_some();
            other.is_ready && !other.is_draining && (answer.has_results() || has_root)
        };
        needed_blocks.retain(|block| {
            let signer_count =
                copies.histories.iter().filter(|&member| can_sign(member, block.height)).count();
            history.retention_s.is_none() && signer_count >= get_min_result_copies(copies.client)
        });
        let archives = holders.iter().map(|(holder, _)| *holder).collect();
        let supplied_heights = copies.list_supplied_heights(archives, needed_blocks.clone()).await;
        needed_blocks.retain(|block| supplied_heights.contains_height(block.height));
        needed_blocks.into_iter().for_each(|block| self.release_block(block));
    }

    fn release_block(&mut self, BlockHolding { indexes, .. }: &BlockHolding) {
        self.dispensable_block_count += u64::from(!self.dispensable_indexes.contains_height(indexes.start));
        self.dispensable_indexes.insert_range(indexes.start..=indexes.end - 1);
    }
}
