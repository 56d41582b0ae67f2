//! Operators who approve a membership change and submit their approvals until it takes effect.

use std::time::Duration;

use stockade_types::{Change, ChangeProposal, Digest, MIN_MEMBERS, Record, ReplicaId, SecretKey, encode};

use stockade_replica::RecordRejection;

use crate::{HostId, Simulation, Violation, event::Event};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub enum MembershipChange {
    /// Starts a new host on an initialized disk.
    Add(ReplicaId),
    Remove(Vec<ReplicaId>),
    /// Starts a new host with a new key on an initialized disk. The old host keeps running.
    Replace(ReplicaId),
}

impl Simulation {
    pub(crate) fn change_membership(&mut self, change: MembershipChange) -> Result<(), Violation> {
        let key = SecretKey::from_seed(Digest::of_value("stockade/simulated-key", &self.hosts.len()).0);
        let public_key = key.get_public_key();
        let [peer_address, api_address] =
            [4000, 3000].map(|port| format!("127.0.0.1:{}", port + self.hosts.len()));
        let changes = match change {
            MembershipChange::Add(replica) => {
                self.add_host(replica, key)?;
                vec![Change::Add { replica, public_key, peer_address, api_address }]
            }
            MembershipChange::Replace(replica) => {
                self.add_host(replica, key)?;
                vec![Change::Replace { replica, public_key, peer_address, api_address }]
            }
            MembershipChange::Remove(replicas) => {
                replicas
                    .iter()
                    .for_each(|&replica| _ = self.checkers.accountability.retired_members.insert(replica));
                replicas.into_iter().map(|replica| Change::Remove { replica }).collect()
            }
        };
        self.pending_proposal = Some(ChangeProposal {
            base_epoch: self.get_epochs().get_newest().epoch.number,
            proposer: self.hosts[self.get_honest_members()[0]].replica,
            created_at_ms: self.get_unix_ms(),
            changes,
        });
        self.submit_approvals();
        Ok(())
    }

    pub(crate) fn submit_approvals(&mut self) {
        let Some(mut proposal) = self.get_pending_proposal().cloned() else { return };
        // Only the proposer's own approval opens a proposal, so another operator takes over if its host is lost.
        let hosts = self
            .get_honest_members()
            .into_iter()
            .filter(|host| !self.checkers.hosts_with_lost_data.contains(host));
        let operators: Vec<_> = hosts.map(|host| self.hosts[host].replica).collect();
        if !operators.contains(&proposal.proposer) {
            proposal.proposer = operators[0];
            self.pending_proposal = Some(proposal.clone());
        }
        self.events.schedule_event(self.events.now + RETRY_INTERVAL, Event::OperatorRetry);
        let group_id = self.get_epochs().get_group_id();
        for host in self.get_honest_members() {
            if self.hosts[host].is_running() {
                let (key, approver) = (&self.hosts[host].key, self.hosts[host].replica);
                let result = self
                    .submit_record(host, &Record::create_approval(key, group_id, approver, proposal.clone()));
                tracing::debug!("{}: host {host} approves: {result:?}", self.get_time_label());
            }
        }
    }

    /// Submits `record` as the operator of `host`, which must be running.
    pub fn submit_record(&mut self, host: HostId, record: &Record) -> Result<(), RecordRejection> {
        self.schedule_wake(host, self.events.now);
        let now = self.hosts[host].read_clocks(self.events.now);
        self.get_protocol_mut(host).submit_record(now, encode(record).into())
    }

    /// Returns the operators' proposal until the newest epoch reflects it.
    pub fn get_pending_proposal(&self) -> Option<&ChangeProposal> {
        let epoch = &self.get_epochs().get_newest().epoch;
        self.pending_proposal.as_ref().filter(|proposal| {
            proposal.changes.iter().any(|change| match change {
                Change::Add { replica, .. } => epoch.get_member(*replica).is_none(),
                Change::Replace { replica, public_key, .. } => {
                    epoch.get_member(*replica).is_some_and(|member| member.public_key != *public_key)
                }
                // An automatic removal can make the group too small for another.
                Change::Remove { replica } => {
                    epoch.get_member(*replica).is_some() && epoch.members.len() > MIN_MEMBERS
                }
                _ => false,
            })
        })
    }
}
