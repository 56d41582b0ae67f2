//! Connects the result reconciler, which verifies every response, to the client API of the sources.
//!
//! The configured upstreams supply the results and stored certificates first, and the members supply fresh signatures.
//! Memory: one claim per source, and one [`SourceFetcher`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_gossip::Outcome;
use stockade_results::ResultClaims;
use stockade_sync::{CatchUpRequest, create_result_need};
use stockade_types::{HeightRanges, MemberSet, Membership, ReplicaId, ResultPeers};

use super::{
    source_fetcher::SourceFetcher,
    upstream::{Report, Upstream},
};
use crate::service::StatedResults;

/// The inventories of one poll are combined together.
const MIN_CLAIM_INTERVAL: Duration = Duration::from_millis(50);
/// Per source.
const MAX_CLAIMED_RANGES: usize = 1_024;

pub async fn exchange_results(upstream: Arc<Upstream>) {
    tokio::join!(report_claims(&upstream), send_requests(&upstream));
}

/// Returns the indexes that `f + 1` members, and that any upstream, state to have stored.
fn combine_statements(
    membership: &Membership,
    stored_indexes: &BTreeMap<ReplicaId, HeightRanges>,
) -> StatedResults {
    let list_ranges = |is_member: bool| {
        let selected = stored_indexes
            .iter()
            .filter(move |(holder, _)| membership.members.contains(**holder) == is_member);
        selected.flat_map(|(_, indexes)| indexes.iter_ranges())
    };
    StatedResults {
        member_indexes: HeightRanges::from_overlaps(list_ranges(true), membership.thresholds.one_honest),
        upstream_indexes: list_ranges(false).collect(),
    }
}

async fn report_claims(upstream: &Upstream) {
    let (mut updates, mut reported) = (upstream.inventories.subscribe(), None);
    loop {
        upstream.wait_for_confirmation().await;
        let (inventories, holders) = (updates.borrow_and_update().clone(), upstream.list_holders());
        let membership = upstream.client.get_epochs().get_newest().clone();
        let upstreams = holders.keys().copied().collect::<MemberSet>() - membership.members;
        let (mut claims, mut peers, mut stored_indexes) =
            (ResultClaims::new(), ResultPeers { upstreams, ..ResultPeers::default() }, BTreeMap::new());
        for (holder, source) in holders {
            let Some(inventory) = inventories.get(&source) else { continue };
            peers.linked.insert(holder);
            if !inventory.keeps_all_results {
                peers.pruning.insert(holder);
            }
            stored_indexes.insert(
                holder,
                inventory.stored_result_indexes.iter_ranges().take(MAX_CLAIMED_RANGES).collect(),
            );
            let mut claim = inventory.result_indexes.clone();
            claim.merge_smallest_gaps(MAX_CLAIMED_RANGES);
            claims.extend((!claim.is_empty()).then_some((holder, claim)));
        }
        if reported.replace((claims.clone(), peers)) != reported {
            upstream.send_report(Report::ResultClaims(claims, peers)).await;
        }
        upstream.send_report(Report::StatedResults(combine_statements(&membership, &stored_indexes))).await;
        tokio::time::sleep(MIN_CLAIM_INTERVAL).await;
        updates.changed().await.expect("`upstream` owns the sender");
    }
}

/// Each need gets one response. A failed call yields an empty one, after which the reconciler asks another holder.
async fn send_requests(upstream: &Arc<Upstream>) {
    let (mut need_updates, mut fetcher) =
        (upstream.result_needs.subscribe(), SourceFetcher::new(upstream.clone()));
    let mut needs = Vec::new();
    loop {
        tokio::select! {
            Ok(()) = need_updates.changed() => needs = need_updates.borrow_and_update().clone(),
            response = fetcher.receive_response() => {
                let holder = response.holder;
                let index = needs.iter().position(|need| CatchUpRequest::Results(need.0) == response.request && need.1.contains(holder));
                let is_delivered = index.is_some() && response.body.is_some();
                fetcher.record_outcome(&response, if is_delivered { Outcome::Delivered } else { Outcome::Missing });
                if let Some((request, _)) = index.map(|index| needs.remove(index)) {
                    let body = response.body.unwrap_or_default();
                    upstream.send_report(Report::ResultResponse { holder, request, body }).await;
                }
            }
        }
        fetcher.set_needs(needs.iter().copied().map(create_result_need));
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{MAX_MEMBERS, testing::TestGroup};

    use super::*;

    #[test]
    fn f_members_cannot_state_that_a_result_exists() {
        let statements = [(0, 0..=u64::MAX), (1, 30..=59), (MAX_MEMBERS - 1, 10..=19)];
        let statements = statements.map(|(holder, indexes)| (ReplicaId::from_index(holder), indexes.into()));
        assert_eq!(
            combine_statements(&TestGroup::new(4).membership, &statements.into()),
            StatedResults { member_indexes: (30..=59).into(), upstream_indexes: (10..=19).into() }
        );
    }
}
