//! Faults and operator actions. Each is a no-op where it does not apply, so any sequence of them is valid.

use std::time::Duration;

use bytes::Bytes;
use stockade_consensus::Phase;
use stockade_replica::{
    Input,
    wire::{Control, Frame},
};
use stockade_types::{MAX_MEMBERS, MemberSet, ReplicaId};

use crate::{Disk, HostId, MembershipChange, Simulation, SlowHost, Violation, clients::RetryPolicy};

#[derive(Clone, Debug)]
pub enum Fault {
    /// Stops the host without closing its links, and loses unsynced writes.
    Crash(HostId),
    Restart(HostId),
    /// Crashes the host for good.
    Destroy(HostId),
    /// The host reads nothing until it resumes, and then reads everything at once.
    Pause(HostId),
    Resume(HostId),
    /// Crashes the host and replaces its disk with an empty, uninitialized one.
    EraseDisk(HostId),
    /// Crashes the host and destroys both copies of its signing state.
    EraseSigningState(HostId),
    /// Copies the host's disk, as a snapshot of a running machine would.
    BackUpDisk(HostId),
    /// Crashes the host and rolls its device back to the backup. It may then contradict what it forgot unless `is_exposed`, which
    /// asserts that enough peers remember its newer signatures.
    RestoreDisk {
        host: HostId,
        is_exposed: bool,
    },
    /// Crashes the host and restores its backup as a file copy, which a start detects.
    RestoreFileCopy(HostId),
    /// Makes the newest records of the host unreadable until they are repaired, the host restarts, or the heal. Its replica
    /// learns of it at once.
    ReportDamage(HostId),
    Disk {
        host: HostId,
        fault: crate::DiskFault,
    },
    SetDraining {
        host: HostId,
        is_draining: bool,
    },
    /// A client asks for a negative answer.
    RequestBarrier {
        host: HostId,
        token: u64,
    },
    SetSpaceLow {
        host: HostId,
        is_low: bool,
    },
    SetClockOffset {
        host: HostId,
        offset_ms: i64,
    },
    /// Makes the host pay for its sends and receives. A heal does not end it.
    SetSlowHost {
        host: HostId,
        slow_host: SlowHost,
    },
    /// Drops all packets between these hosts and the others.
    Partition(Vec<HostId>),
    /// Drops all packets from `senders` to `receivers`.
    BlockPaths {
        senders: Vec<HostId>,
        receivers: Vec<HostId>,
    },
    /// Drops the frames of one kind to `receivers`, while the links stay up.
    DropFrames {
        kind: FrameKind,
        receivers: Vec<HostId>,
    },
    /// Ends all of `Partition`, `BlockPaths` and `DropFrames`.
    UnblockPaths,
    /// Submits many messages at once.
    SubmitBurst {
        entry: HostId,
        message_count: usize,
        payload_bytes: usize,
    },
    /// Closes a link at one end.
    ResetLink {
        host: HostId,
        peer: HostId,
    },
    Degrade {
        loss_probability: f64,
        jitter: Duration,
    },
    /// Links the second twin of `host` to `second_peers`, and `host` to all other members.
    SplitTwins {
        host: HostId,
        second_peers: MemberSet,
    },
    /// After earlier changes, the operators of all honest members approve `change` until it takes effect.
    ChangeMembership(MembershipChange),
    /// Ends every partition, pause, crash, degradation, read error, low disk space and clock offset above 2 s.
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// A status with a prepare vote.
    Prepare,
    /// A status with a commit vote, or a response that could replace one.
    Commit,
    Proposal,
    Symbol,
    Batch,
    Response,
    /// A report or the start of a view.
    ViewChange,
}

impl FrameKind {
    pub(crate) const ALL: [Self; 7] = [
        Self::Prepare,
        Self::Commit,
        Self::Proposal,
        Self::Symbol,
        Self::Batch,
        Self::Response,
        Self::ViewChange,
    ];

    pub(crate) fn matches_frame(self, frame: &Bytes) -> bool {
        match (self, Frame::decode(frame.clone())) {
            (Self::Prepare | Self::Commit, Ok(Frame::Control { body: Control::Status(status), .. })) => {
                status.votes.iter().any(|vote| (vote.phase == Phase::Commit) == (self == Self::Commit))
            }
            (Self::Proposal, Ok(Frame::Control { body: Control::Proposal(_), .. }))
            | (Self::Prepare, Ok(Frame::Control { body: Control::PrepareCertificate(_), .. }))
            | (Self::Commit, Ok(Frame::Control { body: Control::Certificate(_), .. }))
            | (Self::Symbol, Ok(Frame::Symbol(_)))
            | (Self::Batch, Ok(Frame::Batch(_) | Frame::OverdueBatch(_)))
            | (Self::Response | Self::Commit, Ok(Frame::Response { .. }))
            | (Self::ViewChange, Ok(Frame::Control { body: Control::Report(_) | Control::NewView(_), .. })) => {
                true
            }
            _ => false,
        }
    }
}

/// Clock offsets up to this size must cost nothing, so a heal keeps them.
pub(crate) const BENIGN_CLOCK_OFFSET_MS: i64 = 2000;

impl Simulation {
    pub fn apply_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        tracing::info!("{}: {fault:?}", self.get_time_label());
        match fault {
            Fault::Crash(host) => self.crash_host(host),
            Fault::Restart(host) => self.restart_host(host)?,
            Fault::Destroy(host) => {
                self.crash_host(host);
                self.hosts[host].is_destroyed = true;
            }
            Fault::Pause(host) => self.set_paused(host, true),
            Fault::Resume(host) => self.set_paused(host, false),
            Fault::EraseDisk(host) => self.replace_disk(host, Disk::default()),
            Fault::EraseSigningState(host) => {
                let mut disk = self.hosts[host].disk.clone();
                disk.lose_power(&mut self.rng);
                disk.signing_state = None;
                self.replace_disk(host, disk);
            }
            Fault::BackUpDisk(host) => {
                let mut backup = self.hosts[host].disk.clone();
                backup.lose_power(&mut self.rng);
                self.hosts[host].backup = Some(backup);
            }
            Fault::RestoreDisk { host, is_exposed } => {
                if let Some(backup) = self.hosts[host].backup.clone() {
                    self.replace_disk(host, backup);
                    if !is_exposed {
                        let next_epoch = self.get_epochs().get_newest().epoch.number + 1;
                        let host = &mut self.hosts[host];
                        host.is_honest = false;
                        host.first_blameless_incarnation = host.first_blameless_incarnation.max(next_epoch);
                    }
                }
            }
            Fault::RestoreFileCopy(host) => {
                if let Some(mut backup) = self.hosts[host].backup.clone() {
                    backup.copied_progress =
                        backup.signing_state.as_ref().map(|state| state.compute_progress_digest());
                    self.replace_disk(host, backup);
                }
            }
            Fault::ReportDamage(host) => self.fail_newest_reads(host),
            Fault::Disk { host, fault } => self.apply_disk_fault(host, fault),
            Fault::SetDraining { host, is_draining } => self.push_input(host, Input::Drain(is_draining)),
            Fault::RequestBarrier { host, token } => {
                self.checkers.barriers.record_request(host, token);
                self.push_input(host, Input::ReadBarrier { token })
            }
            Fault::SetSpaceLow { host, is_low } => self.push_input(host, Input::SpaceLow(is_low)),
            Fault::SetClockOffset { host, offset_ms } => self.hosts[host].clock_offset_ms = offset_ms,
            Fault::SetSlowHost { host, slow_host } => self.hosts[host].cpu.slow_host = Some(slow_host),
            Fault::Partition(side) => {
                let others: Vec<_> = (0..self.hosts.len()).filter(|host| !side.contains(host)).collect();
                self.block_paths(&side, &others);
                self.block_paths(&others, &side);
            }
            Fault::BlockPaths { senders, receivers } => self.block_paths(&senders, &receivers),
            Fault::DropFrames { kind, receivers } => {
                self.network.dropped_frames.extend(receivers.into_iter().map(|receiver| (receiver, kind)))
            }
            Fault::UnblockPaths => self.unblock_paths(),
            Fault::SubmitBurst { entry, message_count, payload_bytes } => {
                for _ in 0..message_count {
                    let message = self.create_message(payload_bytes, self.get_default_lifetime());
                    self.start_request(entry, message, RetryPolicy::AtEachHost);
                }
            }
            Fault::ResetLink { host, peer } => self.close_link(host, peer),
            Fault::Degrade { loss_probability, jitter } => {
                self.network.config.loss_probability = loss_probability;
                self.network.config.jitter = jitter;
            }
            Fault::SplitTwins { host, second_peers } => {
                let twin_index = self.config.twins.iter().position(|&twin| twin == host);
                if let Some(second) = twin_index.map(|index| self.config.member_count + index) {
                    let all_replicas: MemberSet = (0..MAX_MEMBERS).map(ReplicaId::from_index).collect();
                    self.hosts[host].excluded_peers = second_peers;
                    self.hosts[second].excluded_peers = all_replicas - second_peers;
                }
            }
            Fault::ChangeMembership(change) => self.change_membership(change)?,
            Fault::Heal => self.heal_faults()?,
        }
        Ok(())
    }

    fn crash_host(&mut self, host: HostId) {
        self.hosts[host].process = None;
        self.hosts[host].disk.lose_power(&mut self.rng);
        self.checkers.retention.record_loss_above(host, self.hosts[host].disk.get_height());
        self.network.paths[host].iter_mut().for_each(|path| _ = path.replace_link(None));
        self.clients.disconnect_host(host);
    }

    fn restart_host(&mut self, host: HostId) -> Result<(), Violation> {
        if self.hosts[host].process.is_none() && !self.hosts[host].is_destroyed {
            self.start_process(host)?;
        }
        Ok(())
    }

    fn replace_disk(&mut self, host: HostId, disk: Disk) {
        self.crash_host(host);
        let lost_disk = std::mem::replace(&mut self.hosts[host].disk, disk);
        self.checkers.retention.record_loss_above(host, 0);
        self.checkers.lost_disks.entry(host).or_default().push(lost_disk);
    }

    fn set_paused(&mut self, host: HostId, is_paused: bool) {
        if let Some(process) = &mut self.hosts[host].process {
            process.is_paused = is_paused;
            self.schedule_wake(host, self.events.now);
        }
    }

    fn block_paths(&mut self, senders: &[HostId], receivers: &[HostId]) {
        for &sender in senders {
            receivers.iter().for_each(|&receiver| self.network.paths[sender][receiver].is_blocked = true);
        }
    }

    fn unblock_paths(&mut self) {
        self.network.dropped_frames.clear();
        self.network.paths.iter_mut().flatten().for_each(|path| path.is_blocked = false);
    }

    fn heal_faults(&mut self) -> Result<(), Violation> {
        self.unblock_paths();
        self.network.config = self.config.network.clone();
        for host in 0..self.hosts.len() {
            if self.hosts[host].clock_offset_ms.abs() > BENIGN_CLOCK_OFFSET_MS {
                self.hosts[host].clock_offset_ms = 0;
            }
            self.hosts[host].disk.damage.end_read_errors();
            self.hosts[host].disk.max_block_count = None;
            self.set_paused(host, false);
            self.push_input(host, Input::SpaceLow(false));
            self.push_input(host, Input::Drain(false));
            self.restart_host(host)?;
        }
        Ok(())
    }
}
