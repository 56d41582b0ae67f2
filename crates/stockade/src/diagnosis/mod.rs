//! `peers`, `doctor` and `group suggest-leaders`: what the members of a group observe about each other.
//!
//! Invariant: each member is one witness, whatever its reply contains, and a conclusion about another member needs
//! `f + 1` witnesses, so at least one is honest. Text from a member is escaped before it reaches the terminal.

mod clients;
mod doctor;
mod events;
mod fillers;
mod findings;
mod group;
mod host_size;
mod leader_order;
mod peers;
mod progress;
#[cfg(test)]
pub mod tests;
mod text;
mod verdict;

use std::{collections::BTreeMap, time::Duration};

pub use doctor::{DoctorArguments, run_doctor};
pub use leader_order::{SuggestLeadersArguments, run_suggest_leaders};
pub use peers::{PeersArguments, run_peers};
use serde::Deserialize;
use stockade_accountability::{ComplaintTally, MemberState, MemberStatus, SanctionSummary};
use stockade_client::Client;
use stockade_node::{Event, EventLoopLoad, HeaviestClients, Problem};
use stockade_replica::{PeerStatus, ReplicaStatus};
use stockade_types::ReplicaId;
pub use verdict::{Causes, Verdict};

use crate::{output::escape_text, status::query_current_members};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// One member's reply to `GET /v1/status`. Every field is that member's claim.
#[derive(Clone, Deserialize)]
struct View {
    #[serde(flatten)]
    status: ReplicaStatus,
    members: Vec<MemberStatus>,
    links: Vec<LinkCounters>,
    complaints: Vec<ComplaintTally>,
    sanctions: Vec<SanctionSummary>,
    is_space_low: bool,
    damaged_block_count: u64,
    problem: Option<Problem>,
    warnings: Vec<String>,
    busy_count: u64,
    #[serde(default)]
    busy_counts: BTreeMap<String, u64>,
    #[serde(flatten)]
    clients: HeaviestClients,
    event_loop: Option<EventLoopLoad>,
    retention_s: Option<u64>,
    /// `None` if the member takes no snapshots.
    effective_interval_blocks: Option<u64>,
    has_service: bool,
    events: Vec<Event>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct LinkCounters {
    replica: u64,
    sent_bytes: u64,
    received_bytes: u64,
    quota_drop_count: u64,
    read_pause_count: u64,
}

impl View {
    fn find_peer(&self, replica: ReplicaId) -> Option<&PeerStatus> {
        self.status.peers.iter().find(|peer| peer.replica == replica)
    }

    fn get_ordered_bytes(&self, replica: ReplicaId) -> Option<u64> {
        match replica == self.status.replica {
            true => Some(self.status.ordered_bytes),
            false => Some(self.find_peer(replica)?.ordered_bytes),
        }
    }

    fn get_link(&self, replica: ReplicaId) -> LinkCounters {
        self.links.iter().find(|link| link.replica == replica.to_index() as u64).copied().unwrap_or_default()
    }

    fn find_state(&self, replica: ReplicaId) -> Option<MemberState> {
        self.members.iter().find(|member| member.replica == replica).map(|member| member.state)
    }
}

/// By the member that was asked.
type Views = BTreeMap<ReplicaId, View>;

/// Returns the members' views, and the error of each member that gave none.
async fn collect_views(client: &Client) -> (Views, BTreeMap<ReplicaId, String>) {
    let (mut views, mut errors) = (Views::new(), BTreeMap::new());
    for member in query_current_members(client).await {
        let parse_view =
            || serde_json::from_value(member.status).map_err(|error| escape_text(&error.to_string()));
        match member.error.map_or_else(parse_view, Err) {
            Ok(view) => drop(views.insert(member.replica, view)),
            Err(error) => drop(errors.insert(member.replica, error)),
        }
    }
    (views, errors)
}

/// Returns the largest value that `witness_count` of `values` reach.
fn select_attested<T: Ord>(values: impl Iterator<Item = T>, witness_count: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(witness_count - 1)
}

/// Returns the most frequent of `values`, if it occurs `witness_count` times.
fn select_agreed<T: PartialEq + Clone>(values: impl Iterator<Item = T>, witness_count: usize) -> Option<T> {
    let values: Vec<_> = values.collect();
    let count_equal = |value: &&T| values.iter().filter(|other| other == value).count();
    values.iter().max_by_key(count_equal).filter(|value| count_equal(value) >= witness_count).cloned()
}
