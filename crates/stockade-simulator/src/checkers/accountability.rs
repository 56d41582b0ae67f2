//! No honest replica blames, proves faulty, throttles, disconnects or removes an honest one.
//!
//! Honesty belongs to a key and an incarnation, not to an id, so the successor of a hostile member is protected.
//! Statistical complaints and demotions are allowed: a slow or partitioned honest member earns them.

use std::collections::BTreeMap;

use stockade_replica::{Output, ReplicaStatus};
use stockade_types::{
    BatchKind, Class, EpochChain, LogRecord, Member, MemberSet, Membership, PublicKey, Record, ReplicaId,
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

/// Returns whether every host with the key of `member` is honest in that incarnation.
fn is_blameless(hosts: &[Host], member: &Member) -> bool {
    let mut key_holders = hosts.iter().filter(|host| host.public_key == member.public_key);
    key_holders.all(|host| member.incarnation >= host.first_blameless_incarnation)
}

/// Returns whether `replica` is a blameless member of `epoch`.
fn is_blameless_in(hosts: &[Host], epochs: &EpochChain, epoch: u64, replica: ReplicaId) -> bool {
    let member = epochs.get_membership(epoch).and_then(|membership| membership.epoch.get_member(replica));
    member.is_some_and(|member| is_blameless(hosts, member))
}

/// Returns whether `host` links to a blameless member under the id `replica`.
fn is_blameless_peer(hosts: &[Host], host: HostId, replica: ReplicaId) -> bool {
    let mut peers = hosts[host].process.iter().flat_map(|process| &process.peers);
    peers.any(|member| member.replica == replica && is_blameless(hosts, member))
}

fn get_public_key(membership: &Membership, replica: ReplicaId) -> Option<PublicKey> {
    membership.epoch.get_member(replica).map(|member| member.public_key)
}

/// Checks the verdicts that `host` has reached by itself or from its log, whether or not it has published them.
pub(crate) fn check_proven_faults(
    hosts: &[Host],
    host: HostId,
    epochs: &EpochChain,
    status: &ReplicaStatus,
) -> Result<(), Violation> {
    let process = hosts[host].process.as_ref();
    let disconnected =
        process.map_or(MemberSet::EMPTY, |process| process.protocol.get_governance().get_disconnected());
    // A host that is behind links to the keys of the newest epoch that it knows, and may blame either key.
    let proven_faulty =
        status.peers.iter().filter(|peer| peer.has_violated_protocol).map(|peer| peer.replica);
    let proven_faulty = proven_faulty.filter(|&replica| is_blameless_peer(hosts, host, replica));
    let victim = proven_faulty
        .chain(disconnected.iter())
        .find(|&replica| is_blameless_in(hosts, epochs, status.epoch, replica));
    require!(victim.is_none(), Accountability, "host {host} has a proven fault of honest {victim:?}");
    Ok(())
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
                    !is_blameless_peer(hosts, host, *peer),
                    Accountability,
                    "host {host} throttled honest replica {peer}"
                );
            }
            Output::Append(LogRecord::Batch(batch))
                if batch.header.kind == BatchKind::Record && batch.header.lane.get_owner() == replica =>
            {
                let record = Record::decode(&batch.get_body());
                let accused = match &record {
                    Ok(Record::Proof(proof)) => Some((proof.get_epoch(), proof.get_culprit())),
                    Ok(Record::Complaint(complaint)) => Some(complaint.statement)
                        .filter(|statement| {
                            statement.class == Class::Blamable
                                && is_blameless_in(hosts, epochs, statement.epoch, statement.accuser)
                        })
                        .map(|statement| (statement.epoch, statement.accused)),
                    _ => None,
                };
                require!(
                    !accused.is_some_and(|(epoch, accused)| is_blameless_in(hosts, epochs, epoch, accused)),
                    Accountability,
                    "host {host} published {record:?} about an honest replica"
                );
            }
            Output::Append(LogRecord::Final(block)) => {
                if let Some(next_epoch) = &block.next_epoch
                    && let Some(closed) = epochs.get_membership(block.header.epoch)
                {
                    let removed = closed.members - next_epoch.get_member_set() - self.retired_members;
                    let victim = removed
                        .iter()
                        .find(|&member| is_blameless_in(hosts, epochs, block.header.epoch, member));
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
                        && other.is_honest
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
