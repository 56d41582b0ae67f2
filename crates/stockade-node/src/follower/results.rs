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
use stockade_types::{MAX_MEMBERS, MemberSet, ReplicaId, ResultRequest};
use tokio::task::{AbortHandle, JoinSet};

use super::{
    absent_results::{AbsentResults, MAX_CLAIMED_RANGES},
    upstream::{Report, Upstream},
};

const CLAIM_INTERVAL: Duration = Duration::from_secs(2);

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

/// A source that does not answer loses its claim, so that no round of signatures waits for it.
async fn poll_claims(upstream: &Upstream) {
    let (mut claims, mut statements, mut reported) =
        (ResultClaims::new(), BTreeMap::new(), AbsentResults::default());
    loop {
        upstream.wait_for_confirmation().await;
        let (pause, holders) = (tokio::time::sleep(CLAIM_INTERVAL), list_holders(upstream));
        claims.retain(|holder, _| holders.contains_key(holder));
        let fetch_claim = async |(holder, source)| (holder, upstream.client.get_inventory(source).await);
        let mut calls = FuturesUnordered::from_iter(holders.into_iter().map(fetch_claim));
        while let Some((holder, inventory)) = calls.next().await {
            statements
                .insert(holder, inventory.as_ref().map(AbsentResults::from_inventory).unwrap_or_default());
            let claim = inventory
                .ok()
                .map(|inventory| inventory.result_indexes)
                .filter(|indexes| !indexes.is_empty());
            let previous = claims.remove(&holder);
            claims.extend(claim.map(|mut indexes| {
                indexes.merge_smallest_gaps(MAX_CLAIMED_RANGES);
                (holder, indexes)
            }));
            if claims.get(&holder) != previous.as_ref() {
                upstream.send_report(Report::ResultClaims(claims.clone())).await;
            }
            let absent = AbsentResults::from_statements(
                upstream.client.get_epochs().get_newest(),
                &claims,
                &statements,
            );
            if absent != reported {
                reported.clone_from(&absent);
                upstream.send_report(Report::AbsentResults(absent)).await;
            }
        }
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
    fn only_a_quorum_of_members_without_a_contrary_claim_denies_a_result() {
        let to_statement = |(holder, resultless_end, passed_end): (usize, u64, u64)| {
            let (resultless_indexes, passed_indexes) = ((0..=resultless_end).into(), (0..=passed_end).into());
            (ReplicaId::from_index(holder), AbsentResults { resultless_indexes, passed_indexes })
        };
        let statements =
            [(0, u64::MAX, u64::MAX), (1, 20, 30), (2, 10, 40), (MAX_MEMBERS - 1, u64::MAX, u64::MAX)];
        let claims = [(ReplicaId::from_index(3), (0..=4).into())].into();
        assert_eq!(
            AbsentResults::from_statements(
                &TestGroup::new(4).membership,
                &claims,
                &statements.map(to_statement).into()
            ),
            AbsentResults { resultless_indexes: (5..=10).into(), passed_indexes: (5..=30).into() }
        );
    }
}
