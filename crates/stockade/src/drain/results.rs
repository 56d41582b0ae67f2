//! Decides, window by window, about the results that the members' lists of indexes do not show to be copied.
//!
//! Invariant: a result is dispensable only if enough members answer that they have it, or if the answers of all show that
//! it can never get a proof. A member that does not answer may have it or not.
//! Memory: one window of answers per member, and the ranges of the unprovable results.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use stockade_client::Client;
use stockade_node::{BlockHolding, HeldHistory};
use stockade_results::{ResultHolding, decide_denial};
use stockade_types::{HeightRanges, MemberSet, ReplicaId, ResultRequest};
use tokio::task::JoinSet;

use crate::sole_ranges::{
    get_min_result_copies, is_result_holder, list_covered_indexes, list_needed_results,
};

/// The caller then checks its timeout and its signals, and continues.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(2);

/// It is valid for one drain.
#[derive(Default)]
pub struct ResultCheck {
    /// The inspected indexes without a needed result.
    dispensable_indexes: HeightRanges,
    /// The replica has these results, but at most `f` members can sign them.
    pub unprovable_indexes: HeightRanges,
}

/// What the members have stated in one round.
pub struct MemberCopies<'a> {
    pub client: &'a Client,
    /// `None` if the replica is no longer a member.
    pub own_id: Option<ReplicaId>,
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
        let (min_copy_count, started_at) = (get_min_result_copies(copies.client), Instant::now());
        let candidates = list_needed_results(history, copies.histories.values(), min_copy_count);
        loop {
            let needed = candidates.compute_difference(&self.dispensable_indexes);
            let first_index = needed.get_first_height().filter(|_| started_at.elapsed() < MAX_CHECK_DURATION);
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
        for BlockHolding { height, indexes, holding } in blocks {
            let indexes = indexes.start..=indexes.end - 1;
            let get_answer = |member| {
                let answers: Option<&Vec<_>> = holdings.get(&member);
                answers.map_or(ResultHolding::Unknown, |answers| answers[(height - first.height) as usize])
            };
            let has_copy = |(holder, covered): &&(_, HeightRanges)| {
                get_answer(*holder).has_results() || covered.contains_range(indexes.clone())
            };
            let is_stored = holding.has_results() || *holding == ResultHolding::Unknown;
            if is_stored && holders.iter().filter(has_copy).count() < get_min_result_copies(copies.client) {
                let answers = copies.others.iter().map(|member| (Some(member), get_answer(member)));
                let answers = Vec::from_iter(answers.chain([(copies.own_id, *holding)]));
                if decide_denial(&membership, *holding, &answers).is_none() {
                    continue;
                }
                self.unprovable_indexes.insert_range(indexes.clone());
            }
            self.dispensable_indexes.insert_range(indexes);
        }
    }
}
