//! Names the heaviest clients, and the limits behind `busy`. Both are each member's own claim.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use stockade_node::{ClientLoad, HeaviestClients};
use stockade_types::ReplicaId;

use super::Views;
use crate::output::{escape_text, format_ids};

const MAX_LISTED_CLIENTS: usize = 5;
const MAX_LISTED_CAUSES: usize = 3;
const MAX_NAME_CHARACTERS: usize = 80;

/// The sum over the members that list a client among their heaviest.
#[derive(Debug, Default, Serialize)]
pub(super) struct GroupClientLoad {
    pub client: String,
    pub bytes_per_s: u64,
    pub busy_per_s: u64,
    pub replicas: Vec<ReplicaId>,
}

impl GroupClientLoad {
    /// `verb` is "writes" or "reads".
    pub fn format_line(&self, verb: &str, busy_causes: &BTreeMap<ReplicaId, Vec<String>>) -> String {
        let Self { client, bytes_per_s, busy_per_s, replicas } = self;
        let causes = replicas.iter().filter_map(|replica| busy_causes.get(replica)?.first());
        let causes = Vec::from_iter(BTreeSet::from_iter(causes.map(String::as_str))).join(", ");
        let refusals = match (busy_per_s, causes.as_str()) {
            (0, _) => String::new(),
            (_, "") => format!(", and gets {busy_per_s} busy replies/s"),
            _ => format!(", and gets {busy_per_s} busy replies/s ({causes})"),
        };
        format!("{client} {verb} {bytes_per_s} bytes/s at replicas {}{refusals}", format_ids(replicas))
    }
}

fn shorten_name(name: &str) -> String {
    escape_text(&name.chars().take(MAX_NAME_CHARACTERS).collect::<String>())
}

/// Returns the heaviest first.
pub(super) fn list_heaviest(
    views: &Views,
    select: fn(&HeaviestClients) -> &[ClientLoad],
) -> Vec<GroupClientLoad> {
    let mut totals = BTreeMap::<String, GroupClientLoad>::new();
    for (&replica, view) in views {
        for load in select(&view.clients).iter().take(MAX_LISTED_CLIENTS) {
            let client = shorten_name(&load.client);
            let total =
                totals.entry(client.clone()).or_insert(GroupClientLoad { client, ..Default::default() });
            total.bytes_per_s = total.bytes_per_s.saturating_add(load.bytes_per_s);
            total.busy_per_s = total.busy_per_s.saturating_add(load.busy_per_s);
            total.replicas.push(replica);
            total.replicas.dedup();
        }
    }
    let mut totals: Vec<_> = totals.into_values().collect();
    // Otherwise one member could fill the list with invented clients.
    let mut listed_counts = BTreeMap::<ReplicaId, usize>::new();
    totals.sort_by_key(|total| std::cmp::Reverse(total.bytes_per_s));
    totals.retain(|total| match total.replicas[..] {
        [replica] => *listed_counts.entry(replica).and_modify(|count| *count += 1).or_insert(1) <= 2,
        _ => true,
    });
    totals.truncate(MAX_LISTED_CLIENTS);
    totals
}

/// Returns the causes of each member's busy replies between the two views, the most frequent first.
///
/// A writer's `busy_per_s` covers a longer past, and a client library pauses its excess after a refusal. So a member
/// that lists a refused writer and has refused nothing since `before` gets the cause of its last refusal.
pub(super) fn list_busy_causes(before: &Views, after: &Views) -> BTreeMap<ReplicaId, Vec<String>> {
    let causes = after.iter().filter_map(|(&replica, new)| {
        let old = &before.get(&replica).unwrap_or(new).busy_counts;
        let mut increases: Vec<_> = (new.busy_counts.iter())
            .map(|(cause, count)| (count.saturating_sub(old.get(cause).copied().unwrap_or(0)), cause))
            .filter(|&(increase, _)| increase > 0)
            .collect();
        increases.sort_unstable();
        let last_cause = new.clients.last_busy_cause.as_ref().filter(|_| increases.is_empty());
        let causes = increases.iter().rev().take(MAX_LISTED_CAUSES).map(|&(_, cause)| cause);
        let names: Vec<_> = causes.chain(last_cause).map(|cause| shorten_name(cause)).collect();
        (!names.is_empty()).then_some((replica, names))
    });
    causes.collect()
}
