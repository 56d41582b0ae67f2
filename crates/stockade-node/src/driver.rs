//! The event loop: one thread that connects a [`Protocol`] to the transport, storage and the API.
//!
//! Invariant: the loop never waits for a disk or a client. When storage or the API falls behind, it refuses
//! submissions and takes no other input, which peers cannot distinguish from a paused process.
//! Memory: the bounds of the storage and API queues, plus the output of one iteration.

use std::{
    collections::BTreeMap,
    sync::mpsc,
    time::{self, Duration},
};

use stockade_replica::{
    Admission, BusyCause, Input, Output, PathState, Protocol, create_recovery_notification,
};
use stockade_storage::{BACK_PRESSURE_BYTES, StorageEvent, Writer};
use stockade_transport::{Event, PeerConfig, ReadDeferral, Transport};
use stockade_types::{EpochChain, Instant, Member, Now, PublicKey, ReplicaId};

use crate::{
    DriverHandle, NodeError, NodeEvent, NodeStatus, Submission,
    health_monitor::HealthMonitor,
    history_server::HistoryServer,
    latency::{Stage, StageLatencies},
    node_status::{Timestamp, get_boot_time, get_unix_ms},
    notifier::Notification,
    service::ServiceHost,
    status_log::StatusLog,
};

const NODE_STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// A drain waits for status updates.
const DRAINING_NODE_STATUS_INTERVAL: Duration = Duration::from_millis(30);
const BACK_PRESSURE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const FULL_DISK_POLL_INTERVAL: Duration = Duration::from_millis(10);
const BACK_PRESSURE_RETRY_AFTER: Duration = Duration::from_millis(100);
/// A peer is read at the base quota for this long after its last violation.
const THROTTLE_DURATION: Duration = Duration::from_secs(600);
/// Each one may have a lookup thread.
const MAX_EARLIER_ADDRESSES: usize = 3;

/// Why the event loop has ended without an error.
pub(crate) enum LoopEnd {
    Stop,
    /// The replica continues its log only after a new start.
    Restart,
}

/// Maps the operating system's clocks to the protocol's.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// A boot time, so that a suspended machine counts as paused and loses its read lease.
    pub origin: Duration,
}

impl Clock {
    pub fn get_now(self) -> Now {
        Now { instant: Instant(0) + get_boot_time().saturating_sub(self.origin), unix_ms: get_unix_ms() }
    }

    fn to_timestamp(self, now: Now) -> Timestamp {
        Timestamp { boot_time: self.to_boot_time(now.instant), unix_ms: now.unix_ms }
    }

    fn to_boot_time(self, instant: Instant) -> Duration {
        self.origin + (instant - Instant(0))
    }

    fn to_system_instant(self, instant: Instant) -> time::Instant {
        time::Instant::now() + self.to_boot_time(instant).saturating_sub(get_boot_time())
    }
}

pub(crate) struct Driver<P> {
    pub protocol: P,
    pub clock: Clock,
    pub transport: Transport,
    /// Dropped before `writer`, so that the service stops while the data directory is locked.
    pub service: ServiceHost,
    pub writer: Writer,
    pub history: HistoryServer,
    pub inspector: crate::disk_inspector::DiskInspector,
    pub api: DriverHandle,
    pub notifications: mpsc::Receiver<Notification>,
    pub epochs: EpochChain,
    pub latencies: StageLatencies,
    pub state: DriverState,
}

#[derive(Default)]
pub(crate) struct DriverState {
    peers: Vec<Member>,
    throttle_expiries: BTreeMap<ReplicaId, Instant>,
    /// The largest of any epoch, because the log holds entries from all of them.
    max_frame_bytes: usize,
    is_space_low: bool,
    is_space_exhausted: bool,
    is_history_abandoned: bool,
    /// When the protocol last ran its timers.
    progressed_at: Now,
    /// The height of the last node status, and when a status first had it.
    delivered: (u64, Now),
    health: HealthMonitor,
    node_status_deadline: Instant,
    status_log: StatusLog,
}

fn get_max_frame_bytes(epochs: &EpochChain) -> usize {
    let later_epochs = epochs.get_proofs().iter().map(|proof| &proof.epoch);
    let all_epochs = later_epochs.chain([&epochs.get_genesis().epoch]);
    all_epochs.map(|epoch| epoch.parameters.get_max_frame_bytes()).fold(0, usize::max)
}

impl<P: Protocol> Driver<P> {
    /// Runs until a stop request or a failure of storage or the API.
    pub fn run_event_loop(mut self) -> Result<LoopEnd, NodeError> {
        self.state.progressed_at = self.clock.get_now();
        self.state.max_frame_bytes = get_max_frame_bytes(&self.epochs);
        loop {
            if self.state.is_history_abandoned {
                return Err(NodeError::HistoryAbandoned);
            }
            let now = self.clock.get_now();
            // Link changes come first, so that no frame meant for one link is sent on the next.
            while let Some(event) = self.transport.poll_event() {
                self.handle_transport_event(now, event);
            }
            self.transport.answer_notices(|notice| self.protocol.handle_notice(notice));
            if let Some(duration) = self.transport.get_backlog_duration() {
                self.protocol.handle_input(now, Input::Backlog(duration));
            }
            while let Ok(notification) = self.notifications.try_recv() {
                match notification {
                    // A restart would cancel the stop that follows a drain.
                    Notification::Storage(StorageEvent::CheckpointRepaired)
                        if !self.protocol.get_status(now).is_draining =>
                    {
                        return Ok(LoopEnd::Restart);
                    }
                    Notification::Storage(event) => self.handle_storage_event(now, event)?,
                    Notification::History(response) => {
                        self.history.send_response(&mut self.transport, response)
                    }
                    Notification::Service(notification) => self.service.handle_notification(
                        now,
                        notification,
                        (&mut self.protocol, &self.writer, &self.api),
                    ),
                    Notification::GroupFile(epochs) => {
                        self.protocol.handle_input(now, Input::GroupFile(epochs))
                    }
                    Notification::Drain(is_draining) => {
                        self.protocol.handle_input(now, Input::Drain(is_draining));
                        self.state.node_status_deadline = now.instant;
                    }
                    Notification::Stop(result) => return result.map(|()| LoopEnd::Stop),
                }
            }
            if self.writer.get_queued_bytes() > BACK_PRESSURE_BYTES || self.api.is_event_queue_full() {
                self.wait_for_queues(now);
                continue;
            }
            self.handle_submissions(now, self.get_refusal(now));
            if let Some(token) = self.api.take_barrier_request() {
                self.protocol.handle_input(now, Input::ReadBarrier { token });
            }
            self.protocol.make_progress(now);
            if !self.state.is_space_exhausted {
                self.state.progressed_at = now;
            }
            self.execute_outputs(now);
            let history_deadline =
                self.history.start_reads(now.instant, &self.transport, self.state.max_frame_bytes);
            self.transport.flush(time::Instant::now());
            if now.instant >= self.state.node_status_deadline {
                self.publish_node_status(now);
                self.release_throttled_peers(now);
            }
            let deadline = self.protocol.get_deadline().min(self.state.node_status_deadline);
            let deadline = history_deadline.map_or(deadline, |history| history.min(deadline));
            self.wait_for_input(deadline);
        }
    }

    fn wait_for_input(&mut self, deadline: Instant) {
        let plan = self.protocol.get_read_plan();
        let deadline = plan.quorum_due_at.map_or(deadline, |due_at| due_at.min(deadline));
        // A service must see a message before the seal, so it needs the message at once.
        let has_service = self.service.has_service();
        self.api.defer_wakeups(self.protocol.has_unsealed_messages() && !has_service);
        let deferral = plan.deferral.map(|(leader, until)| ReadDeferral {
            until: self.clock.to_system_instant(until),
            urgent_peer: leader,
            defers_wakeups: plan.may_defer_submissions && !has_service,
        });
        self.transport.wait_with_deferral(self.clock.to_system_instant(deadline), deferral);
    }

    fn get_refusal(&self, now: Now) -> Option<Admission> {
        let full_disk =
            Admission::Busy { cause: BusyCause::DiskSpace, retry_after: BACK_PRESSURE_RETRY_AFTER };
        if self.state.is_space_exhausted { Some(full_disk) } else { self.state.health.get_refusal(now) }
    }

    fn wait_for_queues(&mut self, now: Now) {
        // A refusal is itself an event, so submissions stay in their own bounded queue while that one is full.
        if !self.api.is_event_queue_full() {
            self.handle_submissions(
                now,
                Some(Admission::Busy { cause: BusyCause::HostQueue, retry_after: BACK_PRESSURE_RETRY_AFTER }),
            );
        }
        self.transport.flush(time::Instant::now());
        if now.instant >= self.state.node_status_deadline {
            self.publish_node_status(now);
        }
        if self.state.is_space_exhausted {
            return std::thread::sleep(FULL_DISK_POLL_INTERVAL);
        }
        self.state.status_log.log_back_pressure(now, self.writer.get_queued_bytes());
        std::thread::sleep(BACK_PRESSURE_POLL_INTERVAL);
    }

    fn handle_storage_event(&mut self, now: Now, event: StorageEvent) -> Result<(), NodeError> {
        match event {
            StorageEvent::Synced { token } => {
                if let Some(started_at) = self.state.health.sync_started_at.take() {
                    self.latencies.record_latency(Stage::Sync, now.instant - started_at);
                }
                self.protocol.handle_input(now, Input::Synced { token });
            }
            StorageEvent::SpaceLow(is_space_low) => {
                self.state.is_space_low = is_space_low;
                self.state.node_status_deadline = now.instant;
                self.protocol.handle_input(now, Input::SpaceLow(is_space_low));
            }
            StorageEvent::SpaceExhausted(is_exhausted) => {
                self.state.is_space_exhausted = is_exhausted;
                self.protocol.handle_input(now, Input::SpaceExhausted(is_exhausted));
                if is_exhausted {
                    tracing::error!(
                        "the disk is full or max_disk_bytes is reached; paused until space is available"
                    );
                }
            }
            StorageEvent::CheckpointRepaired => {}
            StorageEvent::Failed(error) => return Err(NodeError::StorageFailed(error)),
        }
        Ok(())
    }

    fn handle_transport_event(&mut self, now: Now, event: Event) {
        if let Event::Connected { peer, .. } | Event::Disconnected { peer } = event {
            self.history.reset_link(peer);
        }
        let input = match event {
            Event::Connected { peer, public_key, .. } => {
                Input::Connected { peer, public_key: PublicKey(public_key) }
            }
            Event::Disconnected { peer } => Input::Disconnected { peer },
            Event::RoundTrip { peer, rtt } => Input::RoundTrip { peer, round_trip: rtt },
            Event::Frame { peer, bytes, .. } => Input::Frame { peer, frame: bytes },
        };
        self.protocol.handle_input(now, input);
    }

    fn handle_submissions(&mut self, now: Now, refusal: Option<Admission>) {
        self.service.release_deferred_messages(now, refusal.is_none(), (&mut self.protocol, &self.api));
        for submission in self.api.take_submissions() {
            match submission {
                Submission::Messages { token, messages, precedence }
                    if refusal.is_none() && self.service.has_service() =>
                {
                    self.service.screen_messages(
                        now,
                        token,
                        messages,
                        precedence,
                        (&mut self.protocol, &self.api),
                    );
                }
                Submission::Messages { token, messages, precedence } => {
                    let admissions = messages.into_iter().map(|message| {
                        let id = message.get_id();
                        let Some(refusal) = refusal else {
                            return (id, self.protocol.submit_message(now, message, precedence));
                        };
                        // A replica that waits for its disk soon has no quorum, but `refusal` states the cause.
                        let answer = self.protocol.find_refusal(now, &message);
                        (id, answer.filter(|answer| *answer != Admission::Unavailable).unwrap_or(refusal))
                    });
                    self.api.push_event(NodeEvent::Admissions { token, admissions: admissions.collect() });
                }
                Submission::Record { record, reply } => {
                    // The send fails if the client has disconnected, which does not retract the record.
                    reply.send(self.protocol.submit_record(now, record)).ok();
                }
            }
        }
    }

    fn execute_outputs(&mut self, now: Now) {
        while let Some(output) = self.protocol.poll_output() {
            self.execute_output(now, output);
        }
        self.service.resume_applier();
    }

    fn execute_output(&mut self, now: Now, output: Output) {
        match output {
            Output::Send { peer, channel, frame } => {
                self.transport.send_frame(peer, channel, frame);
            }
            Output::Service(output) => self.service.execute_output(output, &self.writer),
            Output::StoreItems(items) => self.writer.store_items(items),
            Output::QueryDisk(query) => self.inspector.queue_query(query, &self.writer),
            Output::Append(record) => {
                self.writer.append(record);
            }
            Output::Sync { token, signing_state } => {
                self.state.health.sync_started_at = Some(now.instant);
                self.writer.sync(token, signing_state);
            }
            Output::ServeHistory { peer, request_id, request } => {
                self.history.queue_request(peer, request_id, request)
            }
            Output::Deliver(block) => {
                // A later sample would count this wait as voting.
                for latency in self.protocol.take_proposal_latencies() {
                    self.latencies.record_latency(Stage::ToLeader, latency);
                }
                self.service.record_delivery(&block.block.summary);
                self.api.push_event(NodeEvent::Delivered(block));
            }
            Output::Dropped { cause, message_ids } => {
                self.api.push_event(NodeEvent::Dropped { cause, message_ids })
            }
            Output::SetEpochs(epochs) => {
                // The group file may list epochs that the delivered log has not reached.
                self.state.max_frame_bytes = (self.state.max_frame_bytes)
                    .max(get_max_frame_bytes(&self.epochs))
                    .max(get_max_frame_bytes(&epochs));
                self.transport.raise_max_frame_bytes(self.state.max_frame_bytes);
                let block_interval_ms = epochs.get_newest().epoch.parameters.block_interval_ms;
                self.transport.set_block_interval(Duration::from_millis(block_interval_ms));
                self.service.set_epochs(&epochs);
                self.epochs = epochs;
                self.publish_node_status(now);
            }
            Output::ReadBarrier { token, height } => {
                self.api.push_event(NodeEvent::ReadBarrier { token, height })
            }
            Output::HistoryAbandoned => self.state.is_history_abandoned = true,
            Output::SetPeers(peers) => self.set_peers(peers),
            Output::Throttle { peer } => {
                if self.state.throttle_expiries.insert(peer, now.instant + THROTTLE_DURATION).is_none() {
                    tracing::warn!(%peer, "peer violated the protocol and is read at the base quota");
                    self.transport.set_throttled(peer, true);
                }
            }
        }
    }

    fn set_peers(&mut self, peers: Vec<Member>) {
        let configs = peers.iter().map(|member| PeerConfig {
            id: member.replica,
            public_key: member.public_key.0,
            address: member.peer_address.clone(),
        });
        self.transport.set_dial_notice(self.protocol.create_dial_notice());
        let (recovery_notification, addresses) = create_recovery_notification(&self.epochs);
        self.transport.set_recovery_notification(recovery_notification, &addresses);
        self.transport.set_peers(&configs.collect::<Vec<_>>());
        for member in &peers {
            self.transport
                .set_earlier_addresses(member.replica, &list_earlier_addresses(&self.epochs, member));
        }
        // A member that replaces another does not inherit its throttle.
        for previous in &self.state.peers {
            if !peers.iter().any(|member| member.public_key == previous.public_key)
                && self.state.throttle_expiries.remove(&previous.replica).is_some()
            {
                self.transport.set_throttled(previous.replica, false);
            }
        }
        self.state.peers = peers;
    }

    fn release_throttled_peers(&mut self, now: Now) {
        for (peer, _) in self.state.throttle_expiries.extract_if(.., |_, expiry| *expiry <= now.instant) {
            self.transport.set_throttled(peer, false);
        }
    }

    fn publish_node_status(&mut self, now: Now) {
        let get_link = |peer: &Member| Some((peer.replica, self.transport.get_peer_stats(peer.replica)?));
        let status = self.protocol.get_status(now);
        if status.height != self.state.delivered.0 {
            self.state.delivered = (status.height, self.state.progressed_at);
        }
        let mut node_status = NodeStatus {
            read_lease_expiry: self.clock.to_boot_time(status.read_lease_expiry),
            status,
            delivered_at: self.clock.to_timestamp(self.state.delivered.1),
            epochs: self.epochs.clone(),
            governance: self.protocol.get_governance().clone(),
            links: self.state.peers.iter().filter_map(get_link).collect(),
            is_space_low: self.state.is_space_low || self.state.is_space_exhausted,
            damaged_block_count: self.service.count_damaged_blocks(),
            observed_at: self.clock.to_timestamp(self.state.progressed_at),
            health: Default::default(),
            service: self.service.refresh_status(now, &mut self.protocol),
        };
        let paths = node_status.links.iter().filter(|(_, link)| link.is_connected);
        let paths = paths.map(|(peer, link)| PathState {
            peer: *peer,
            udp_payload_bytes: link.udp_payload_bytes.into(),
            loss_percent: link.loss_percent,
        });
        self.protocol.handle_input(now, Input::Paths(paths.collect()));
        self.protocol
            .handle_input(now, Input::ServiceOutage(node_status.service.is_service_current == Some(false)));
        node_status.health = self.state.health.assess_health(now, &node_status);
        node_status.health.load_reading = self.state.health.load_meter.newest_reading.clone();
        if let Some(waiting_share) = self.state.health.load_meter.get_new_waiting_share(now.instant) {
            self.protocol.handle_input(now, Input::CpuWait(waiting_share));
        }
        self.transport.set_dial_notice(self.protocol.create_dial_notice());
        self.transport.adapt_tick(Duration::from_millis(node_status.status.block_interval_ms));
        self.state.status_log.log_changes(now, &node_status);
        let interval =
            if node_status.status.is_draining { DRAINING_NODE_STATUS_INTERVAL } else { NODE_STATUS_INTERVAL };
        self.api.set_node_status(node_status);
        self.state.node_status_deadline = now.instant + interval;
    }
}

/// Returns the other peer addresses that the key of `member` has had and that no member has now, newest first.
fn list_earlier_addresses<'a>(epochs: &'a EpochChain, member: &Member) -> Vec<&'a str> {
    let memberships =
        (0..=epochs.get_newest().epoch.number).rev().filter_map(|number| epochs.get_membership(number));
    let mut addresses = Vec::new();
    for earlier in memberships.filter_map(|membership| membership.epoch.get_member(member.replica)) {
        let address = earlier.peer_address.as_str();
        if earlier.public_key == member.public_key
            && address != member.peer_address
            && addresses.len() < MAX_EARLIER_ADDRESSES
            && !addresses.contains(&address)
            && epochs
                .get_newest()
                .epoch
                .members
                .iter()
                .all(|other| other.replica == member.replica || other.peer_address != address)
        {
            addresses.push(address);
        }
    }
    addresses
}

#[cfg(test)]
mod tests {
    use stockade_types::{testing::TestGroup, *};

    #[test]
    fn frame_limit_covers_the_entries_of_earlier_epochs() {
        let group =
            TestGroup::with_parameters(4, Parameters { lane_window_bytes: 16 << 20, ..Default::default() });
        let (genesis, group_id) = (&group.membership.epoch, group.membership.group_id);
        let parameters = Parameters { lane_window_bytes: 1 << 20, ..genesis.parameters };
        let epoch = Epoch { number: 1, previous: group_id, parameters, ..genesis.clone() };
        let mut epochs = group.epochs.clone();
        epochs.append_proof(group.create_epoch_proof(epoch).into()).unwrap();
        assert!(super::get_max_frame_bytes(&epochs) > 16 << 20);
    }
}
