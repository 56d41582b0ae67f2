//! A host inventory, and the placement of a scenario's replicas that every host derives from it.
//!
//! Invariant: the members of a group are on distinct hosts, and in each region in proportion to its hosts. Within a
//! region, each replica goes to the host with the least estimated CPU load, the largest groups first.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use stockade_types::{MAX_TOML_FILE_BYTES, read_text_file};

use crate::scenario::Scenario;

/// A replica's CPU use is about proportional to this plus its group's member count.
const FIXED_REPLICA_COST: usize = 14;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    /// An IPv4 address or a host name, by which the other hosts reach it.
    pub address: String,
    pub region: String,
}

#[derive(Clone, Debug)]
pub struct Inventory {
    pub hosts: Vec<Host>,
}

/// Where one member runs.
#[derive(Clone, Debug)]
pub struct Assignment {
    pub host: Host,
    /// UDP for peers, and TCP for clients.
    pub port: u16,
}

impl Inventory {
    pub fn read_from(path: &Path) -> anyhow::Result<Self> {
        let read_inventory = || Self::from_text(&read_text_file(path, MAX_TOML_FILE_BYTES)?);
        read_inventory().with_context(|| format!("inventory {}", path.display()))
    }

    /// Parses lines of `NAME [ADDRESS [REGION]]`. A `#` starts a comment.
    pub fn from_text(text: &str) -> anyhow::Result<Self> {
        let (mut hosts, mut seen) = (Vec::new(), BTreeSet::new());
        for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
            let fields: Vec<_> = line.split('#').next().unwrap_or_default().split_whitespace().collect();
            let (name, address, region) = match fields[..] {
                [] => continue,
                [name] => (name, name, "main"),
                [name, address] => (name, address, "main"),
                [name, address, region] => (name, address, region),
                _ => bail!("line {number} has {} fields; expected NAME [ADDRESS [REGION]]", fields.len()),
            };
            for (field, value) in [("name", name), ("address", address)] {
                ensure!(
                    value.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
                    "line {number}: {field} {value:?} has a character other than letters, digits, '.', '-' and '_'"
                );
                ensure!(
                    seen.insert((field, value.to_ascii_lowercase())),
                    "line {number}: {field} {value} is repeated"
                );
            }
            hosts.push(Host { name: name.into(), address: address.into(), region: region.into() });
        }
        Ok(Self { hosts })
    }

    /// Returns the assignment of each member of each group. Consecutive members are in different regions.
    pub fn assign_members(
        &self,
        scenario: &Scenario,
        base_port: u16,
    ) -> anyhow::Result<Vec<Vec<Assignment>>> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        self.hosts.iter().for_each(|host| regions.entry(&host.region).or_default().push(host));
        let mut random = Xoshiro256PlusPlus::from_seed(scenario.derive_seed("placement", 0, 0));
        let mut ranked_hosts = Vec::new();
        for hosts in regions.values_mut() {
            hosts.sort_by_key(|host| &host.name);
            hosts.shuffle(&mut random);
            // The rank spreads each region evenly over the order, whatever its size.
            ranked_hosts
                .extend(hosts.iter().enumerate().map(|(index, &host)| ((index << 20) / hosts.len(), host)));
        }
        ranked_hosts.sort_by_key(|&(rank, _)| rank);
        let hosts: Vec<_> = ranked_hosts.into_iter().map(|(_, host)| host).collect();
        let mut next_regions = hosts.iter().map(|host| &host.region).cycle();
        let (mut costs, mut ports) = (vec![0; hosts.len()], vec![base_port..=u16::MAX; hosts.len()]);
        let mut groups = vec![Vec::<Assignment>::new(); scenario.groups];
        let mut group_order: Vec<_> = (0..scenario.groups).collect();
        group_order.sort_by_key(|&group| Reverse(scenario.get_member_count(group)));
        for group in group_order {
            let (member_count, host_count) = (scenario.get_member_count(group), hosts.len());
            let mut is_used = vec![false; host_count];
            for region in next_regions.by_ref().take(member_count) {
                let index = (0..host_count)
                    .filter(|&index| !is_used[index] && hosts[index].region == *region)
                    .min_by_key(|&index| costs[index]);
                let Some(index) = index else { break };
                let port = ports[index]
                    .next()
                    .with_context(|| format!("base_port {base_port} leaves too few ports"))?;
                groups[group].push(Assignment { host: hosts[index].clone(), port });
                costs[index] += FIXED_REPLICA_COST + member_count;
                is_used[index] = true;
            }
            ensure!(
                groups[group].len() == member_count,
                "group {group} needs {member_count} distinct hosts, but the inventory has {host_count}"
            );
        }
        Ok(groups)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_hosts_between_the_smaller_groups() {
        let text: String = (0..53).map(|index| format!("h{index}\n")).collect();
        let scenario = Scenario::from_toml("groups = 3\nreplicas = [13, 40, 13]", &[]).unwrap();
        let groups = Inventory::from_text(&text).unwrap().assign_members(&scenario, 9000).unwrap();
        let list_hosts =
            |group: usize| groups[group].iter().map(|member| &member.host.name).collect::<BTreeSet<_>>();
        assert_eq!(list_hosts(0), list_hosts(2));
        assert!(list_hosts(0).is_disjoint(&list_hosts(1)));
    }

    #[test]
    fn spreads_each_group_over_distinct_hosts_and_all_regions() {
        let text: String =
            (0..45).map(|index| format!("h{index} 10.0.0.{index} r{}\r\n", index / 15)).collect();
        let scenario = Scenario::from_toml("groups = 9\nreplicas = [13, 40]", &[]).unwrap();
        let groups = Inventory::from_text(&text).unwrap().assign_members(&scenario, 9000).unwrap();
        let addresses: BTreeSet<_> =
            groups.iter().flatten().map(|member| (&member.host.name, member.port)).collect();
        assert_eq!(addresses.len(), 5 * 13 + 4 * 40);
        assert!(addresses.iter().all(|&(_, port)| port < 9007));
        for members in &groups {
            assert_eq!(
                members.iter().map(|member| &member.host.name).collect::<BTreeSet<_>>().len(),
                members.len()
            );
            assert!(
                members.iter().filter(|member| member.host.region == "r1").count()
                    <= members.len().div_ceil(3)
            );
        }
        assert!(
            Inventory::from_text("a\nA b").unwrap_err().to_string().contains("line 2: name A is repeated")
        );
    }
}
