//! Connection setup, idle timeouts and the arrival of frames.
//!
//! Invariant: a host has at most one link per peer key, and its `Connected` and `Disconnected` inputs alternate.
//! Each end of a link times out by itself, so the two ends can disagree for seconds.

use std::time::Duration;

use bytes::Bytes;
use stockade_replica::{Input, PathState};
use stockade_types::{Channel, Instant, MAX_PACKET_BYTES};

use crate::{HostId, Simulation, event::Event, network::CHANNELS};

const LINK_TICK: Duration = Duration::from_millis(250);
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

impl Simulation {
    pub(crate) fn handle_link_tick(&mut self) {
        let now = self.events.now;
        self.events.schedule_event(now + LINK_TICK, Event::LinkTick);
        for host in 0..self.hosts.len() {
            for peer in 0..self.hosts.len() {
                if host != peer && self.hosts[host].is_running() {
                    self.maintain_link(host, peer);
                }
            }
            if self.hosts[host].is_running() {
                self.report_paths(host);
            }
        }
    }

    /// States the configured loss at once, whereas the transport takes a few seconds to measure it.
    fn report_paths(&mut self, host: HostId) {
        let loss_percent = (100.0 * self.network.config.loss_probability).round() as u8;
        self.network.has_been_lossy |= loss_percent > 1;
        if !self.network.has_been_lossy {
            return;
        }
        let linked = self.network.paths[host].iter().zip(&self.hosts).filter(|(path, _)| path.link.is_some());
        let paths = linked.map(|(_, peer)| PathState {
            peer: peer.replica,
            udp_payload_bytes: MAX_PACKET_BYTES,
            loss_percent,
        });
        self.push_input(host, Input::Paths(paths.collect()));
    }

    fn maintain_link(&mut self, host: HostId, peer: HostId) {
        let now = self.events.now;
        let is_reachable = self.is_reachable(host, peer);
        let peer_link = self.network.paths[peer][host].link;
        let path = &mut self.network.paths[host][peer];
        if path.link.is_some() && path.link == peer_link && is_reachable {
            path.last_acknowledgement = now;
            let input = Input::RoundTrip { peer: self.hosts[peer].replica, round_trip: path.round_trip };
            self.push_input(host, input);
            // Retransmits what a partition held back.
            CHANNELS.into_iter().for_each(|channel| self.deliver_stream(peer, host, channel));
            return;
        }
        if now - path.last_acknowledgement > IDLE_TIMEOUT {
            self.close_link(host, peer);
        }
        if is_reachable && host < peer && !self.network.paths[host][peer].is_connecting {
            self.network.paths[host][peer].is_connecting = true;
            let duration = self.network.draw_handshake_duration(host, peer);
            self.events.schedule_event(now + duration, Event::HandshakeDone { first: host, second: peer });
        }
    }

    /// Returns whether both hosts run, accept each other's key, and can exchange packets in both directions.
    fn is_reachable(&self, first: HostId, second: HostId) -> bool {
        [(first, second), (second, first)].into_iter().all(|(host, peer)| {
            self.hosts[host].is_running()
                && self.hosts[host].accepts_peer(&self.hosts[peer])
                && self.is_assigned_twin(host, peer)
                && !self.network.paths[host][peer].is_blocked
        })
    }

    /// Returns `false` if `peer` talks to the other twin of `host`. Among twins, first and second hosts pair up.
    fn is_assigned_twin(&self, host: HostId, peer: HostId) -> bool {
        let get_generation = |host: HostId| {
            let second_hosts = self.config.member_count..self.config.member_count + self.config.twins.len();
            (self.config.twins.contains(&host) || second_hosts.contains(&host))
                .then(|| second_hosts.contains(&host))
        };
        match (get_generation(host), get_generation(peer)) {
            (Some(generation), Some(peer_generation)) => generation == peer_generation,
            _ => !self.hosts[host].excluded_peers.contains(self.hosts[peer].replica),
        }
    }

    /// Gives two hosts a new link at once, if they can reach each other.
    pub fn complete_handshake(&mut self, first: HostId, second: HostId) {
        self.network.paths[first][second].is_connecting = false;
        if !self.is_reachable(first, second) {
            return;
        }
        self.network.link_count += 1;
        let link = self.network.link_count;
        tracing::debug!("{}: hosts {first} and {second} are connected", self.get_time_label());
        for (host, peer_host) in [(first, second), (second, first)] {
            let (peer, public_key) = (self.hosts[peer_host].replica, self.hosts[peer_host].public_key);
            if let Some(previous_host) = self.find_linked_host(host, peer) {
                self.close_link(host, previous_host);
            }
            let path = &mut self.network.paths[host][peer_host];
            path.replace_link(Some(link));
            path.last_acknowledgement = self.events.now;
            let round_trip = path.round_trip;
            self.push_input(host, Input::Connected { peer, public_key });
            self.push_input(host, Input::RoundTrip { peer, round_trip });
        }
    }

    pub(crate) fn find_linked_host(&self, host: HostId, peer: stockade_types::ReplicaId) -> Option<HostId> {
        let paths = &self.network.paths[host];
        (0..paths.len()).find(|&other| self.hosts[other].replica == peer && paths[other].link.is_some())
    }

    /// Ends the link at `host` only.
    pub(crate) fn close_link(&mut self, host: HostId, peer: HostId) {
        if self.network.paths[host][peer].replace_link(None).is_some() {
            tracing::debug!("{}: host {host} lost its link to host {peer}", self.get_time_label());
            self.push_input(host, Input::Disconnected { peer: self.hosts[peer].replica });
        }
    }

    pub(crate) fn deliver_frame(&mut self, sender: HostId, receiver: HostId, link: u64, frame: Bytes) {
        if self.network.paths[receiver][sender].link == Some(link) {
            self.push_input(receiver, Input::Frame { peer: self.hosts[sender].replica, frame });
        }
    }

    pub(crate) fn deliver_stream(&mut self, sender: HostId, receiver: HostId, channel: Channel) {
        let Some(link) = self.network.paths[sender][receiver].link else { return };
        while let Some((frame, send_count)) =
            self.network.paths[sender][receiver].pop_frame(self.events.now, channel)
        {
            let cpu = &mut self.hosts[receiver].cpu;
            let read_at = cpu.queue_receive(self.events.now, true, send_count, frame.len());
            self.deliver_frame_at(read_at, sender, receiver, link, frame);
        }
    }

    pub(crate) fn deliver_frame_at(
        &mut self,
        read_at: Option<Instant>,
        sender: HostId,
        receiver: HostId,
        link: u64,
        frame: Bytes,
    ) {
        match read_at {
            Some(time) if time == self.events.now => self.deliver_frame(sender, receiver, link, frame),
            Some(time) => {
                self.events.schedule_event(time, Event::FrameRead { sender, receiver, link, frame })
            }
            None => {}
        }
    }
}
