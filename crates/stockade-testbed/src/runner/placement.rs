//! Decides each member's addresses, and which members run on this host.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{bail, ensure};

use super::{FleetOptions, RunOptions};
use crate::{
    ports::{PortPair, reserve_ports},
    scenario::{FaultKind, GroupLayout, Scenario},
};

pub(super) struct MemberPlacement {
    pub peer_address: String,
    pub api_address: String,
    /// For both peers (UDP) and clients (TCP). `None` if the member runs on another host.
    pub listen_address: Option<SocketAddr>,
    /// The emulator's port for the member, or 0.
    pub advertised_port: u16,
}

pub(super) struct GroupPlacement {
    pub index: usize,
    pub layout: GroupLayout,
    /// Indexed by replica id.
    pub members: Vec<MemberPlacement>,
    /// The emulator's endpoint index of replica 0; the other members follow.
    pub first_endpoint: usize,
}

/// Returns the groups that have a member on this host, and the reservations of their ports.
pub(super) fn assign_hosts(
    scenario: &Scenario,
    options: &RunOptions,
) -> anyhow::Result<(Vec<GroupPlacement>, Vec<PortPair>)> {
    if let Some(fleet) = &options.fleet {
        return Ok((assign_fleet_hosts(scenario, fleet, options.base_port)?, Vec::new()));
    }
    let ports = reserve_ports(
        options.base_port,
        (0..scenario.groups).map(|group| scenario.get_member_count(group)).sum(),
    )?;
    let (mut groups, mut first_endpoint) = (Vec::new(), 0);
    for index in 0..scenario.groups {
        let member_count = scenario.get_member_count(index);
        let members = ports[first_endpoint..][..member_count].iter().map(|pair| {
            let peer_port = if scenario.network.emulated { pair.advertised_port } else { pair.listen_port };
            MemberPlacement {
                peer_address: format!("127.0.0.1:{peer_port}"),
                api_address: format!("127.0.0.1:{}", pair.listen_port),
                listen_address: Some((Ipv4Addr::LOCALHOST, pair.listen_port).into()),
                advertised_port: pair.advertised_port,
            }
        });
        let layout = GroupLayout::new(scenario, index, None)?;
        groups.push(GroupPlacement { index, layout, members: members.collect(), first_endpoint });
        first_endpoint += member_count;
    }
    Ok((groups, ports))
}

fn assign_fleet_hosts(
    scenario: &Scenario,
    fleet: &FleetOptions,
    base_port: u16,
) -> anyhow::Result<Vec<GroupPlacement>> {
    ensure!(
        fleet.inventory.hosts.iter().any(|host| host.name == fleet.host),
        "host {} is not in the inventory",
        fleet.host
    );
    ensure!(scenario.load.preload_bytes == 0, "load.preload_bytes is not supported with an inventory");
    if let Some(fault) = scenario
        .faults
        .iter()
        .find(|fault| matches!(fault.kind, FaultKind::Partition { .. } | FaultKind::Delay { .. }))
    {
        bail!(
            "a run with an inventory has no emulator for the {} at {} s; apply it with other tools and mark it with kind \"external\"",
            fault.get_kind_name(),
            fault.start_s
        );
    }
    let mut groups = Vec::new();
    for (index, assignments) in fleet.inventory.assign_members(scenario, base_port)?.into_iter().enumerate() {
        if assignments.iter().all(|member| member.host.name != fleet.host) {
            continue;
        }
        let locations =
            assignments.iter().map(|member| (member.host.region.clone(), member.host.name.clone()));
        let members = assignments.iter().map(|member| {
            let address = format!("{}:{}", member.host.address, member.port);
            let listen_ip = member.host.address.parse().unwrap_or(Ipv4Addr::UNSPECIFIED);
            MemberPlacement {
                peer_address: address.clone(),
                api_address: address,
                listen_address: (member.host.name == fleet.host).then(|| (listen_ip, member.port).into()),
                advertised_port: 0,
            }
        });
        let layout = GroupLayout::new(scenario, index, Some(locations.collect()))?;
        groups.push(GroupPlacement { index, layout, members: members.collect(), first_endpoint: 0 });
    }
    Ok(groups)
}
