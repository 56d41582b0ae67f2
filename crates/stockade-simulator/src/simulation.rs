//! The event loop, and the interface for scripted executions.
//!
//! Invariant: the same [`Config`] and the same calls give the same execution and the same trace digest.

use std::{
    collections::BTreeMap,
    fmt::Write,
    hash::{DefaultHasher, Hasher},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::{Input, Protocol, ReplicaStatus};
use stockade_types::{
    EpochChain, FinalBlock, Instant, LogRecord, MemberSet, ReplicaId, SecretKey, SigningState,
    testing::TestGroup,
};

use crate::{
    Config, Disk, Envelope, Fault, HostId, Invariant, Violation,
    checkers::{Checkers, check_proven_faults},
    clients::Clients,
    cpu::{CPU_REPORT_INTERVAL, Cpu, CpuUsage},
    driver::{Counters, Host, START_UNIX_MS},
    event::{Event, EventQueue},
    network::Network,
    operator::Operators,
};

/// Interval at which [`Simulation::run_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const INSPECTION_INTERVAL: Duration = Duration::from_millis(500);
/// The newest blocks that [`Simulation::discard_old_blocks`] keeps, for hostile hosts that lag and for the checkers.
const KEPT_BLOCK_COUNT: u64 = 64;

type FrameFilter = Box<dyn FnMut(&mut Envelope) -> bool>;

pub struct Simulation {
    pub(crate) config: Config,
    pub(crate) rng: fastrand::Rng,
    pub(crate) events: EventQueue,
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    pub(crate) checkers: Checkers,
    pub(crate) frame_filter: Option<FrameFilter>,
    pub(crate) operators: Operators,
    /// How often any host has throttled each member.
    pub(crate) throttle_counts: BTreeMap<ReplicaId, u64>,
    pub(crate) trace_hasher: DefaultHasher,
}

impl Simulation {
    /// Starts every member on an initialized disk, with the keys of [`TestGroup`].
    pub fn start(config: Config) -> Result<Self, Violation> {
        let group = TestGroup::with_parameters(config.member_count, config.parameters.clone());
        let mut rng = fastrand::Rng::with_seed(config.seed);
        let mut simulation = Self {
            events: EventQueue::default(),
            hosts: Vec::new(),
            network: Network::new(config.network.clone(), rng.fork()),
            clients: Clients::new(rng.fork()),
            checkers: Checkers::new(group.epochs),
            frame_filter: None,
            operators: Operators::default(),
            throttle_counts: BTreeMap::new(),
            trace_hasher: DefaultHasher::new(),
            rng,
            config: config.clone(),
        };
        for index in (0..config.member_count).chain(config.twins.iter().copied()) {
            let host = simulation.add_host(ReplicaId::from_index(index), group.keys[index].clone())?;
            if config.adversaries.contains_key(&index)
                || config.wrappers.contains_key(&index)
                || config.twins.contains(&index)
            {
                simulation.mark_hostile(host);
            }
        }
        for &host in &config.twins {
            let second_peers = (0..config.member_count).filter(|_| simulation.rng.bool());
            let second_peers = second_peers.map(ReplicaId::from_index).collect();
            simulation.apply_fault(Fault::SplitTwins { host, second_peers })?;
        }
        simulation.events.schedule_event(Instant(1), Event::LinkTick);
        simulation.events.schedule_event(Instant(1), Event::Inspection);
        simulation.events.schedule_event(Instant(1), Event::NewMessage);
        simulation.events.schedule_event(Instant(0) + CPU_REPORT_INTERVAL, Event::CpuReport);
        Ok(simulation)
    }

    /// Starts an honest host on an initialized disk, with a group file that has every epoch so far.
    pub fn add_host(&mut self, replica: ReplicaId, key: SecretKey) -> Result<HostId, Violation> {
        self.network.add_host();
        self.hosts.push(Host {
            replica,
            public_key: key.get_public_key(),
            key,
            epochs: self.get_epochs().clone(),
            is_honest: true,
            first_blameless_incarnation: 0,
            is_destroyed: false,
            excluded_peers: MemberSet::EMPTY,
            clock_offset_ms: 0,
            disk: Disk::create_initialized(),
            backup: None,
            process: None,
            start_count: 0,
            counters: Counters::default(),
            cpu: Cpu::new(self.config.seed, self.hosts.len()),
        });
        let host = self.hosts.len() - 1;
        self.start_process(host)?;
        Ok(host)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let limit = self.events.now + duration;
        while let Some(event) = self.events.pop_event(limit) {
            self.handle_event(event).map_err(|violation| self.add_context(violation))?;
        }
        Ok(())
    }

    /// Runs until `condition` holds. Exceeding `timeout` violates liveness.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.events.now + timeout;
        while !condition(self) {
            if self.events.now >= deadline {
                let message = format!("the condition did not hold within the timeout of {timeout:?}");
                return Err(self.add_context(Violation::new(Invariant::Liveness, message)));
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Wake { host } => self.wake_host(host)?,
            Event::SyncDone { host, start_count } => self.complete_sync(host, start_count),
            Event::BackgroundSync { host, start_count, record_count } => {
                self.complete_background_sync(host, start_count, record_count)
            }
            Event::Datagram { sender, receiver, link, frame, send_count } => {
                let cpu = &mut self.hosts[receiver].cpu;
                let read_at = cpu.queue_receive(self.events.now, false, send_count, frame.len());
                self.deliver_frame_at(read_at, sender, receiver, link, frame)
            }
            Event::FrameRead { sender, receiver, link, frame } => {
                self.deliver_frame(sender, receiver, link, frame)
            }
            Event::StreamReady { sender, receiver, channel } => {
                self.deliver_stream(sender, receiver, channel)
            }
            Event::HandshakeDone { first, second } => self.complete_handshake(first, second),
            Event::LinkTick => self.handle_link_tick(),
            Event::CpuReport => self.report_cpu_waits(),
            Event::Inspection => self.inspect_hosts()?,
            Event::NewMessage => self.generate_message(),
            Event::OperatorRetry => self.retry_changes()?,
            Event::Retry { request_index } => self.retry_request(request_index),
            Event::Fault(fault) => self.apply_fault(*fault)?,
        }
        Ok(())
    }

    /// Scrubs and prunes each running host, and checks the state that no output shows.
    fn inspect_hosts(&mut self) -> Result<(), Violation> {
        self.events.schedule_event(self.events.now + INSPECTION_INTERVAL, Event::Inspection);
        for host in 0..self.hosts.len() {
            if self.hosts[host].is_running() {
                let disk = &mut self.hosts[host].disk;
                disk.damage.advance_scrub(disk.get_height());
                self.prune_history(host)?;
                if let Some(status) = self.get_status(host).filter(|_| self.hosts[host].is_honest) {
                    check_proven_faults(&self.hosts, host, self.get_epochs(), &status)?;
                }
            }
        }
        Ok(())
    }

    /// Frees the blocks that every honest host has stored, so that the disks' memory does not grow with the length of the
    /// run. Afterwards no host may restart, and a request for such a block gets nothing.
    pub fn discard_old_blocks(&mut self) {
        let honest_hosts = self.hosts.iter().filter(|host| host.is_honest);
        let height = honest_hosts.map(|host| host.disk.get_height()).min().unwrap_or(0);
        for host in &mut self.hosts {
            host.disk
                .discard_blocks_through(height.min(host.disk.get_height()).saturating_sub(KEPT_BLOCK_COUNT));
        }
    }

    pub fn schedule_fault(&mut self, delay: Duration, fault: Fault) {
        self.events.schedule_event(self.events.now + delay, Event::Fault(Box::new(fault)));
    }

    pub fn set_round_trip(&mut self, first: HostId, second: HostId, round_trip: Duration) {
        self.network.paths[first][second].round_trip = round_trip;
        self.network.paths[second][first].round_trip = round_trip;
    }

    /// Sets the duration of every host's later syncs.
    pub fn set_sync_latency(&mut self, sync_latency: std::ops::RangeInclusive<Duration>) {
        self.config.disk.sync_latency = sync_latency;
    }

    /// Shows every frame to `filter` as it is sent, which may edit it, and drops those for which it returns `false`.
    pub fn set_frame_filter(&mut self, filter: impl FnMut(&mut Envelope) -> bool + 'static) {
        self.frame_filter = Some(Box::new(filter));
    }

    /// Returns the newest read barrier that has passed at `host`, or 0.
    pub fn get_passed_token(&self, host: HostId) -> u64 {
        self.checkers.barriers.passed_tokens.get(&host).copied().unwrap_or(0)
    }

    /// Makes `receiver` read `frame` on its link to `sender` at once. `sender` no longer counts as honest.
    pub fn inject_frame(&mut self, sender: HostId, receiver: HostId, frame: Bytes) {
        self.mark_hostile(sender);
        self.misattribute_frame(sender, receiver, frame);
    }

    /// Like [`Self::inject_frame`], but `sender` still counts as honest: a planted driver bug that tests the checkers.
    pub fn misattribute_frame(&mut self, sender: HostId, receiver: HostId, frame: Bytes) {
        if self.network.paths[receiver][sender].link.is_some() {
            self.push_input(receiver, Input::Frame { peer: self.hosts[sender].replica, frame });
        }
    }

    /// Tells the replica of `host` the load that its service accepts.
    pub fn report_service_capacity(&mut self, host: HostId, estimate: stockade_replica::ServiceEstimate) {
        self.push_input(host, Input::ServiceCapacity(estimate));
    }

    /// Tells the replica of `host` that its event loop has waited for a core for `waiting_share` of the last second.
    pub fn report_cpu_wait(&mut self, host: HostId, waiting_share: f64) {
        self.push_input(host, Input::CpuWait(waiting_share));
    }

    fn report_cpu_waits(&mut self) {
        self.events.schedule_event(self.events.now + CPU_REPORT_INTERVAL, Event::CpuReport);
        for host in 0..self.hosts.len() {
            let waiting_share = self.hosts[host].cpu.measure_waiting_share(self.events.now);
            if let Some(waiting_share) = waiting_share.filter(|_| self.hosts[host].is_running()) {
                self.report_cpu_wait(host, waiting_share);
            }
        }
    }

    pub fn get_cpu_usage(&self, host: HostId) -> CpuUsage {
        self.hosts[host].cpu.get_usage(self.events.now)
    }

    /// Exempts `host` from the checkers, because the script uses its key.
    pub fn mark_hostile(&mut self, host: HostId) {
        self.hosts[host].is_honest = false;
        self.hosts[host].first_blameless_incarnation = u64::MAX;
    }

    pub fn get_elapsed(&self) -> Duration {
        self.events.now - Instant(0)
    }

    /// Returns the wall-clock time of a host without a clock offset.
    pub fn get_unix_ms(&self) -> u64 {
        START_UNIX_MS + self.events.now.0 / 1000
    }

    pub(crate) fn get_time_label(&self) -> String {
        format!("{:.4}s", self.get_elapsed().as_secs_f64())
    }

    /// Returns the epochs that any honest host has delivered.
    pub fn get_epochs(&self) -> &EpochChain {
        &self.checkers.history.epochs
    }

    /// Returns the blocks that any honest host has delivered, from height 1.
    pub fn get_blocks(&self) -> &[Arc<FinalBlock>] {
        &self.checkers.history.blocks
    }

    pub fn get_key(&self, host: HostId) -> &SecretKey {
        &self.hosts[host].key
    }

    pub fn get_disk(&self, host: HostId) -> &Disk {
        &self.hosts[host].disk
    }

    /// Tells the checkers about the first final block, which a script has written to the disk of `host`.
    pub fn record_first_block(&mut self, host: HostId, block: &Arc<FinalBlock>) -> Result<(), Violation> {
        self.checkers.history.record_block(host, self.events.now, block)?;
        let membership = self.checkers.history.get_membership(block)?;
        self.checkers.delivery.record_block(membership, &self.hosts[host].disk, block)
    }

    /// Appends `records` to the disk of a host that is down, and syncs them with `signing_state`.
    pub fn write_disk(&mut self, host: HostId, records: Vec<LogRecord>, signing_state: SigningState) {
        let disk = &mut self.hosts[host].disk;
        records.into_iter().for_each(|record| disk.append_record(record));
        disk.start_sync(0, Some(signing_state));
        disk.complete_sync();
    }

    /// Returns the members that some host has throttled.
    pub fn get_throttled(&self) -> MemberSet {
        self.throttle_counts.keys().copied().collect()
    }

    pub fn get_throttle_count(&self, member: ReplicaId) -> u64 {
        self.throttle_counts.get(&member).copied().unwrap_or(0)
    }

    /// Returns `None` while `host` is down.
    pub fn get_protocol(&self, host: HostId) -> Option<&dyn Protocol> {
        self.hosts[host].process.as_ref().map(|process| process.protocol.as_ref())
    }

    /// Returns `None` while `host` is down.
    pub fn get_status(&self, host: HostId) -> Option<ReplicaStatus> {
        Some(self.get_protocol(host)?.get_status(self.hosts[host].read_clocks(self.events.now)))
    }

    /// Returns for how long `host` keeps its read lease without further input; zero while it is down.
    pub fn get_lease_remainder(&self, host: HostId) -> Duration {
        let now = self.hosts[host].read_clocks(self.events.now);
        self.get_status(host).map_or(Duration::ZERO, |status| status.read_lease_expiry - now.instant)
    }

    /// Returns a hash of every frame sent and block delivered so far, with their times.
    pub fn get_trace_digest(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Returns one line of state per host.
    pub fn describe_hosts(&self) -> String {
        let mut text = String::new();
        for (index, host) in self.hosts.iter().enumerate() {
            let state = self.get_status(index).map_or("down".into(), |status| {
                let links: MemberSet =
                    status.peers.iter().filter(|peer| peer.is_connected).map(|peer| peer.replica).collect();
                let ReplicaStatus { role, is_ready, epoch, view, leader, height, certified_height, .. } =
                    status;
                format!(
                    "{role:?} is_ready={is_ready} epoch={epoch} view={view} leader={leader} height={height} \
                     certified_height={certified_height} unordered_bytes={} links={links:?} suspicion={:?}",
                    status.unordered_bytes, status.suspicion
                )
            });
            let honesty = if host.is_honest { "" } else { ", hostile" };
            let _ = writeln!(text, "  host {index} (replica {}{honesty}): {state}", host.replica);
        }
        text
    }

    pub(crate) fn add_context(&self, violation: Violation) -> Violation {
        let context =
            format!(" (seed {}, at {})\n{}", self.config.seed, self.get_time_label(), self.describe_hosts());
        Violation { context, ..violation }
    }
}
