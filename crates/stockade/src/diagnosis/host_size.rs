//! Finds the members whose hosts are too small for the group's parameters and load, and says what to change.
//!
//! Each measurement is a member's claim about itself, so a change of the parameters is advised only if `f + 1` make it.

use serde::Serialize;
use stockade_node::EventLoopLoad;
use stockade_types::{Membership, ReplicaId};

use super::Views;

use crate::output::format_ids;

/// A longer interval adds more delay than it saves work.
const MAX_ADVISED_BLOCK_INTERVAL_MS: u64 = 160;

#[derive(Debug, Serialize)]
pub(super) struct SmallHost {
    pub replica: ReplicaId,
    #[serde(flatten)]
    load: EventLoopLoad,
}

fn is_short_of_cores(load: &EventLoopLoad) -> bool {
    load.waiting_share > load.running_share / 2.0
}

/// A member that is catching up runs for all the time that it gets, so only its waiting counts.
pub(super) fn list_small_hosts(membership: &Membership, views: &Views, group_height: u64) -> Vec<SmallHost> {
    let hosts = views.iter().filter_map(|(&replica, view)| {
        let is_catching_up = !view.status.is_ready && view.status.height < group_height;
        // A longer interval lowers the load below saturation, and so would hide its own cause.
        let is_slowed = view.status.block_interval_ms > membership.epoch.parameters.block_interval_ms;
        let load = view.event_loop.filter(|load| match is_short_of_cores(load) {
            // Every member states the group's interval, whether or not its own host needs it.
            true => {
                load.is_saturated()
                    || (is_slowed && !load.sustains_shorter_interval(view.status.block_interval_ms))
            }
            false => load.is_saturated() && !is_catching_up,
        })?;
        Some(SmallHost { replica, load })
    });
    hosts.collect()
}

pub(super) fn list_replicas(hosts: &[SmallHost]) -> Vec<ReplicaId> {
    hosts.iter().map(|host| host.replica).collect()
}

/// Returns one line per host, then the parameters to propose if many hosts are too small.
pub(super) fn list_advice(
    membership: &Membership,
    hosts: &[SmallHost],
    ordered_bytes_per_s: u64,
) -> Vec<String> {
    let describe_host = |SmallHost { replica, load }: &SmallHost| {
        let remedy = match is_short_of_cores(load) {
            true => "add cores, raise its CPU quota, or move other processes off its host",
            false => "one core is the limit, so give it a faster one or less load",
        };
        format!("replica {replica}: {load}; {remedy}")
    };
    let mut lines: Vec<_> = hosts.iter().map(describe_host).collect();
    if hosts.len() >= membership.thresholds.one_honest {
        let parameters = &membership.epoch.parameters;
        let (interval_ms, capacity) = (parameters.block_interval_ms, parameters.capacity_bytes_per_s);
        let advised_interval_ms = (2 * interval_ms).min(MAX_ADVISED_BLOCK_INTERVAL_MS);
        lines.push(match advised_interval_ms > interval_ms {
            true => format!(
                "to reduce the work for votes and syncs at replicas {}, raise block_interval_ms from {interval_ms}: \
                 stockade member propose --config config.toml --parameter block_interval_ms={advised_interval_ms}",
                format_ids(&list_replicas(hosts))
            ),
            false => format!(
                "block_interval_ms is already {interval_ms}, so lower capacity_bytes_per_s from {capacity} to less than \
                 the {ordered_bytes_per_s} that are ordered now; clients then get `busy` for the excess"
            ),
        });
    }
    lines
}
