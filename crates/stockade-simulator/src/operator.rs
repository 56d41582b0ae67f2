//! Operators who carry out membership changes, one at a time, and submit their approvals until each takes effect.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use stockade_accountability::{PROPOSAL_INTERVAL_MS, apply_changes};
use stockade_replica::RecordRejection;
use stockade_types::{Change, ChangeProposal, Digest, Parameters, Record, ReplicaId, SecretKey, encode};

use crate::{Fault, HostId, Simulation, Violation, event::Event};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The log's writer syncs a final block after this time, even if the replica requests no sync.
const MAX_UNSYNCED_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub enum MembershipChange {
    /// Starts a new host on an initialized disk.
    Add(ReplicaId),
    Remove(Vec<ReplicaId>),
    /// Starts a new host on an initialized disk for each learner. One epoch adds them and removes the others.
    AddLearners {
        learners: Vec<ReplicaId>,
        removed: Vec<ReplicaId>,
    },
    /// Starts a new host with a new key on an initialized disk. The old host keeps running.
    Replace(ReplicaId),
    /// Once the change has taken effect, destroys the old host and starts one with a new key on an initialized disk.
    Rekey(ReplicaId),
    /// The member keeps its host, and rejoins by itself.
    Reinstate(ReplicaId),
    SetParameters(Parameters),
}

#[derive(Default)]
pub(crate) struct Operators {
    /// The first entry is in progress if there is a `proposal`.
    changes: VecDeque<MembershipChange>,
    proposal: Option<ChangeProposal>,
    /// The key that the change in progress introduces, if it does.
    new_key: Option<SecretKey>,
    is_retry_scheduled: bool,
    /// The earliest `created_at_ms` with which the group lets a proposal replace the previous one.
    next_created_at_ms: u64,
    /// The hosts that a reinstatement has made rejoin.
    pub rejoining_hosts: BTreeSet<HostId>,
}

impl Simulation {
    pub(crate) fn change_membership(&mut self, change: MembershipChange) -> Result<(), Violation> {
        self.operators.changes.push_back(change);
        self.drive_changes()
    }

    /// Handles [`Event::OperatorRetry`].
    pub(crate) fn retry_changes(&mut self) -> Result<(), Violation> {
        self.operators.is_retry_scheduled = false;
        self.drive_changes()
    }

    fn drive_changes(&mut self) -> Result<(), Violation> {
        if self.operators.proposal.is_some() && self.get_pending_proposal().is_none() {
            if self.can_finish_change() {
                self.finish_change()?;
            } else {
                self.schedule_background_syncs();
            }
        }
        let Some(change) = self.operators.changes.front().cloned() else { return Ok(()) };
        if self.operators.proposal.is_none() && self.can_start_change(&change) {
            self.start_change(change)?;
        }
        if !std::mem::replace(&mut self.operators.is_retry_scheduled, true) {
            self.events.schedule_event(self.events.now + RETRY_INTERVAL, Event::OperatorRetry);
        }
        self.submit_approvals();
        Ok(())
    }

    /// Returns the key, the peer address and the API address of the next host.
    fn create_next_identity(&self) -> (SecretKey, [String; 2]) {
        let key = SecretKey::from_seed(Digest::of_value("stockade/simulated-key", &self.hosts.len()).0);
        (key, [4000, 3000].map(|port| format!("127.0.0.1:{}", port + self.hosts.len())))
    }

    fn retire_members(&mut self, replicas: Vec<ReplicaId>) -> Vec<Change> {
        let retired_members = &mut self.checkers.accountability.retired_members;
        *retired_members = *retired_members | replicas.iter().copied().collect();
        replicas.into_iter().map(|replica| Change::Remove { replica }).collect()
    }

    /// A reinstated member does not vote until it has rejoined, so `stockade member` refuses to sign a reinstatement that
    /// leaves no quorum beside such members. The operators therefore reinstate one member at a time.
    fn can_start_change(&self, change: &MembershipChange) -> bool {
        let &MembershipChange::Reinstate(replica) = change else { return true };
        let epoch = &self.get_epochs().get_newest().epoch;
        let has_rejoined =
            |replica| epoch.get_member(replica).is_some_and(|member| member.rejoin_nonce.is_some());
        self.get_honest_members().into_iter().all(|host| {
            let other = self.hosts[host].replica;
            other == replica || !self.operators.rejoining_hosts.contains(&host) || has_rejoined(other)
        })
    }

    fn start_change(&mut self, change: MembershipChange) -> Result<(), Violation> {
        let (key, [peer_address, api_address]) = self.create_next_identity();
        let public_key = key.get_public_key();
        let changes = match change {
            MembershipChange::Add(replica) => {
                self.add_host(replica, key)?;
                vec![Change::Add { replica, public_key, peer_address, api_address }]
            }
            MembershipChange::Replace(replica) => {
                self.add_host(replica, key)?;
                vec![Change::Replace { replica, public_key, peer_address, api_address }]
            }
            MembershipChange::Rekey(replica) => {
                self.operators.new_key = Some(key);
                vec![Change::Rekey { replica, public_key }]
            }
            MembershipChange::Remove(replicas) => self.retire_members(replicas),
            MembershipChange::AddLearners { learners, removed } => {
                let mut changes = Vec::new();
                for replica in learners {
                    let (key, [peer_address, api_address]) = self.create_next_identity();
                    changes.push(Change::AddLearner {
                        replica,
                        public_key: key.get_public_key(),
                        peer_address,
                        api_address,
                    });
                    self.add_host(replica, key)?;
                }
                changes.extend(self.retire_members(removed));
                changes
            }
            MembershipChange::Reinstate(replica) => {
                let hosts = (0..self.hosts.len()).filter(|&host| self.hosts[host].replica == replica);
                self.operators.rejoining_hosts.extend(hosts);
                vec![Change::Reinstate { replica }]
            }
            MembershipChange::SetParameters(parameters) => vec![Change::SetParameters { parameters }],
        };
        let created_at_ms = self.get_unix_ms().max(self.operators.next_created_at_ms);
        self.operators.next_created_at_ms = created_at_ms + PROPOSAL_INTERVAL_MS;
        self.operators.proposal = Some(ChangeProposal {
            base_epoch: self.get_epochs().get_newest().epoch.number,
            proposer: self.hosts[self.get_honest_members()[0]].replica,
            created_at_ms,
            changes,
        });
        Ok(())
    }

    /// Until another correct member has stored the new epoch, the old key may be needed to close the previous one again.
    /// Destroying its host would then be one fault more than `f`.
    fn can_finish_change(&self) -> bool {
        let Some(&MembershipChange::Rekey(replica)) = self.operators.changes.front() else { return true };
        let epoch = self.get_epochs().get_newest().epoch.number;
        let mut hosts = self.get_honest_members().into_iter().map(|host| &self.hosts[host]);
        hosts.any(|host| host.replica != replica && host.disk.is_epoch_synced(epoch))
    }

    /// Models the writer's background sync of the newest closing block, which no vote syncs while the new epoch lacks
    /// a quorum. It is modeled only while the operators wait for it, so a power loss can drop any other unsynced block.
    fn schedule_background_syncs(&mut self) {
        let epoch = self.get_epochs().get_newest().epoch.number;
        for host in self.get_honest_members() {
            if let Some(record_index) = self.hosts[host].disk.find_closing_record(epoch)
                && self.hosts[host].is_running()
            {
                let (start_count, record_count) = (self.hosts[host].start_count, record_index + 1);
                let event = Event::BackgroundSync { host, start_count, record_count };
                self.events.schedule_event(self.events.now + MAX_UNSYNCED_DURATION, event);
            }
        }
    }

    /// Handles [`Event::BackgroundSync`].
    pub(crate) fn complete_background_sync(&mut self, host: HostId, start_count: u64, record_count: usize) {
        let host = &mut self.hosts[host];
        if host.start_count == start_count && host.is_running() && !self.config.disk.acknowledges_without_sync
        {
            host.disk.sync_records(record_count);
        }
    }

    fn finish_change(&mut self) -> Result<(), Violation> {
        self.operators.proposal = None;
        let (change, new_key) = (self.operators.changes.pop_front(), self.operators.new_key.take());
        match (change, new_key) {
            (Some(MembershipChange::Rekey(replica)), Some(key)) => {
                for host in 0..self.hosts.len() {
                    if self.hosts[host].replica == replica && self.hosts[host].is_honest {
                        self.apply_fault(Fault::Destroy(host))?;
                    }
                }
                self.add_host(replica, key)?;
            }
            // A member that was removed has no link to learn the new epoch from, so it gets a new group file.
            (Some(MembershipChange::Reinstate(replica)), _) => {
                for host in 0..self.hosts.len() {
                    if self.hosts[host].replica == replica && self.hosts[host].is_running() {
                        self.hosts[host].epochs = self.get_epochs().clone();
                        self.apply_fault(Fault::Crash(host))?;
                        self.apply_fault(Fault::Restart(host))?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn submit_approvals(&mut self) {
        let Some(mut proposal) = self.get_pending_proposal().cloned() else { return };
        // Only the proposer's own approval opens a proposal, so another operator takes over if its host is lost.
        let hosts =
            self.get_honest_members().into_iter().filter(|host| !self.checkers.lost_disks.contains_key(host));
        let operators: Vec<_> = hosts.map(|host| self.hosts[host].replica).collect();
        if !operators.contains(&proposal.proposer) {
            proposal.proposer = operators[0];
            self.operators.proposal = Some(proposal.clone());
        }
        // A removal cancels the proposal.
        let epochs = self.get_epochs();
        if epochs
            .get_membership(proposal.base_epoch)
            .is_some_and(|base| base.members != epochs.get_newest().members)
        {
            proposal.base_epoch = epochs.get_newest().epoch.number;
            proposal.created_at_ms = self.get_unix_ms().max(self.operators.next_created_at_ms);
            self.operators.next_created_at_ms = proposal.created_at_ms + PROPOSAL_INTERVAL_MS;
            self.operators.proposal = Some(proposal.clone());
        }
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

    /// Returns the oldest change that the operators have not finished.
    pub(crate) fn get_pending_change(&self) -> Option<&MembershipChange> {
        self.operators.changes.front()
    }

    /// Returns the operators' proposal until it has taken effect, or an automatic removal has made it invalid.
    pub fn get_pending_proposal(&self) -> Option<&ChangeProposal> {
        let (epochs, proposal) = (self.get_epochs(), self.operators.proposal.as_ref()?);
        let is_reinstated = |change: &Change| {
            let Change::Reinstate { replica } = *change else { return false };
            let memberships = (proposal.base_epoch + 1..).map_while(|epoch| epochs.get_membership(epoch));
            let mut members = memberships.filter_map(|membership| membership.epoch.get_member(replica));
            members.any(|member| member.incarnation > proposal.base_epoch && member.rejoin_nonce.is_none())
        };
        let is_applicable = apply_changes(epochs, epochs.get_newest(), &proposal.changes).is_ok();
        (is_applicable && !proposal.changes.iter().any(is_reinstated)).then_some(proposal)
    }
}
