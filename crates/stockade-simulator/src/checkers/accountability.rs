//! No honest replica blames, throttles, disconnects or removes an honest one.
//!
//! Statistical complaints and demotions are allowed: a slow or partitioned honest member earns them.

use std::collections::BTreeMap;

use stockade_replica::Output;
use stockade_types::{
    BatchKind, Class, EpochChain, LogRecord, MemberSet, Membership, PublicKey, Record, ReplicaId,
};

use super::require;
use crate::{HostId, Violation, driver::Host};

#[derive(Default)]
pub(crate) struct AccountabilityChecker {
    /// The members that operators have asked to remove.
    pub retired_members: MemberSet,
    /// The newest epoch in each host's log.
    host_epochs: BTreeMap<HostId, u64>,
}

/// Returns whether every host that has ever used the id `replica` is honest.
fn is_honest(hosts: &[Host], replica: ReplicaId) -> bool {
    hosts.iter().filter(|host| host.replica == replica).all(|host| host.is_honest)
}

fn get_public_key(membership: &Membership, replica: ReplicaId) -> Option<PublicKey> {
    membership.epoch.get_member(replica).map(|member| member.public_key)
}

impl AccountabilityChecker {
    pub fn check_output(
        &mut self,
        hosts: &[Host],
        host: HostId,
        epochs: &EpochChain,
        output: &Output,
    ) -> Result<(), Violation> {
        let replica = hosts[host].replica;
        match output {
            Output::Throttle { peer } => {
                require!(
                    !is_honest(hosts, *peer),
                    Accountability,
                    "host {host} throttled honest replica {peer}"
                );
            }
            Output::Append(LogRecord::Batch(batch))
                if batch.header.kind == BatchKind::Record && batch.header.lane.get_owner() == replica =>
            {
                let record = Record::decode(&batch.get_body());
                let accused = match &record {
                    Ok(Record::Proof(proof)) => Some(proof.get_culprit()),
                    Ok(Record::Complaint(complaint)) => Some(complaint.statement)
                        .filter(|statement| {
                            statement.class == Class::Blamable && is_honest(hosts, statement.accuser)
                        })
                        .map(|statement| statement.accused),
                    _ => None,
                };
                require!(
                    !accused.is_some_and(|accused| is_honest(hosts, accused)),
                    Accountability,
                    "host {host} published {record:?} about an honest replica"
                );
            }
            Output::Append(LogRecord::Final(block)) => {
                if let Some(next_epoch) = &block.next_epoch
                    && let Some(closed) = epochs.get_membership(block.header.epoch)
                {
                    let removed = closed.members - next_epoch.get_member_set() - self.retired_members;
                    let victim = removed.iter().find(|&member| is_honest(hosts, member));
                    require!(
                        victim.is_none(),
                        Accountability,
                        "epoch {} removes honest {victim:?}",
                        next_epoch.number
                    );
                }
            }
            Output::SetEpochs(epochs) => _ = self.host_epochs.insert(host, epochs.get_newest().epoch.number),
            Output::SetPeers(peers) => {
                // A host may know any epoch, so only the members of all epochs since its own must be peers.
                let own_epoch = self.host_epochs.get(&host).copied().unwrap_or(0);
                let memberships = || (own_epoch..).map_while(|epoch| epochs.get_membership(epoch));
                let is_member = |host: &Host| {
                    memberships()
                        .all(|membership| get_public_key(membership, host.replica) == Some(host.public_key))
                };
                let victim = hosts.iter().find(|other| {
                    other.replica != replica
                        && is_honest(hosts, other.replica)
                        && is_member(other)
                        && !peers.iter().any(|peer| peer.replica == other.replica)
                });
                require!(
                    victim.is_none() || !is_member(&hosts[host]),
                    Accountability,
                    "host {host} disconnected honest {:?}",
                    victim.map(|victim| victim.replica)
                );
            }
            _ => {}
        }
        Ok(())
    }
}
