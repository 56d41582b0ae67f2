//! Connects the result reconciler, which verifies every response, to the client API of the sources.
//!
//! The reconciler names holders by member ids, so each configured upstream gets an id that no member has. Those
//! supply the results and stored certificates first, and the members supply fresh signatures.
//! Memory: one inventory per source, and one call per need.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use stockade_results::ResultClaims;
use stockade_types::{
    HeightRanges, MAX_MEMBERS, MemberSet, Membership, ReplicaId, ResultPeers, ResultRequest,
};
use tokio::task::{AbortHandle, JoinSet};

use super::upstream::{Report, Upstream};
use crate::service::StatedResults;

const CLAIM_INTERVAL: Duration = Duration::from_secs(2);
/// Per source.
const MAX_CLAIMED_RANGES: usize = 1_024;

/// Returns the source behind each holder id.
fn list_holders(upstream: &Upstream) -> BTreeMap<ReplicaId, ReplicaId> {
    let members = upstream.client.get_epochs().get_newest().members;
    let unused_ids = (0..MAX_MEMBERS).rev().map(ReplicaId::from_index).filter(|&id| !members.contains(id));
    unused_ids
        .zip(upstream.client.list_followers())
        .chain(members.iter().map(|member| (member, member)))
        .collect()
}

pub async fn exchange_results(upstream: Arc<Upstream>) {
    tokio::join!(poll_claims(&upstream), send_requests(&upstream));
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

/// A source that does not answer loses its claim, so that no round of signatures waits for it.
async fn poll_claims(upstream: &Upstream) {
    let (mut claims, mut peers, mut stored_indexes) =
        (ResultClaims::new(), ResultPeers::default(), BTreeMap::new());
    loop {
        upstream.wait_for_confirmation().await;
        let (pause, holders) = (tokio::time::sleep(CLAIM_INTERVAL), list_holders(upstream));
        let membership = upstream.client.get_epochs().get_newest().clone();
        let holder_ids: MemberSet = holders.keys().copied().collect();
        claims.retain(|&holder, _| holder_ids.contains(holder));
        stored_indexes.retain(|&holder, _| holder_ids.contains(holder));
        (peers.linked, peers.upstreams) = (peers.linked & holder_ids, holder_ids - membership.members);
        upstream.send_report(Report::ResultClaims(claims.clone(), peers)).await;
        let fetch_claim = async |(holder, source)| (holder, upstream.client.get_inventory(source).await);
        let mut calls = FuturesUnordered::from_iter(holders.into_iter().map(fetch_claim));
        while let Some((holder, inventory)) = calls.next().await {
            let (previous_claim, previous_peers) = (claims.remove(&holder), peers);
            (peers.linked, peers.pruning) = (peers.linked.without(holder), peers.pruning.without(holder));
            stored_indexes.remove(&holder);
            if let Ok(mut inventory) = inventory {
                peers.linked.insert(holder);
                if !inventory.keeps_all_results {
                    peers.pruning.insert(holder);
                }
                let stored = inventory.stored_result_indexes.iter_ranges().take(MAX_CLAIMED_RANGES);
                stored_indexes.insert(holder, stored.collect());
                inventory.result_indexes.merge_smallest_gaps(MAX_CLAIMED_RANGES);
                claims.extend(
                    (!inventory.result_indexes.is_empty()).then_some((holder, inventory.result_indexes)),
                );
            }
            if claims.get(&holder) != previous_claim.as_ref() || peers != previous_peers {
                upstream.send_report(Report::ResultClaims(claims.clone(), peers)).await;
            }
        }
        upstream.send_report(Report::StatedResults(combine_statements(&membership, &stored_indexes))).await;
        pause.await;
    }
}

/// Keeps one call open per need. A failed call yields an empty response, after which the reconciler asks another holder.
async fn send_requests(upstream: &Upstream) {
    let (mut need_updates, mut calls) = (upstream.result_needs.subscribe(), JoinSet::new());
    let mut open_calls = BTreeMap::<ResultRequest, (ReplicaId, AbortHandle)>::new();
    loop {
        tokio::select! {
            Ok(()) = need_updates.changed() => {}
            Some(call) = calls.join_next() => {
                let Ok((holder, request, body)) = call else { continue };
                open_calls.remove(&request);
                upstream.send_report(Report::ResultResponse { holder, request, body }).await;
                continue;
            }
        }
        let (needs, sources) = (need_updates.borrow_and_update().clone(), list_holders(upstream));
        let is_needed =
            |request: &_, holder| needs.iter().any(|need| need.0 == *request && need.1.contains(holder));
        open_calls
            .extract_if(.., |request, (holder, _)| !is_needed(request, *holder))
            .for_each(|(_, (_, call))| call.abort());
        for (request, holders) in needs {
            if let Entry::Vacant(entry) = open_calls.entry(request)
                && let Some(holder) = choose_holder(holders, &sources)
            {
                let (client, source) = (upstream.client.clone(), sources[&holder]);
                let call = async move {
                    (holder, request, client.get_result_part(source, request).await.unwrap_or_default())
                };
                entry.insert((holder, calls.spawn(call)));
            }
        }
    }
}

fn choose_holder(holders: MemberSet, sources: &BTreeMap<ReplicaId, ReplicaId>) -> Option<ReplicaId> {
    let known = || holders.iter().filter(|holder| sources.contains_key(holder));
    let upstreams = known().filter(|holder| sources[holder] != *holder);
    upstreams.min_by_key(|holder| sources[holder]).or_else(|| known().choose(&mut rand::rng()))
}

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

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
