//! One forwarding thread. It owns a share of the destinations: their sockets' input, links and downlink queues.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{IoSlice, IoSliceMut},
    os::fd::{AsFd, AsRawFd},
    sync::{Arc, atomic::Ordering, mpsc},
    time::Duration,
};

use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::{
        socket::{ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmmsg},
        time::{TimeSpec, TimeValLike},
    },
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    EmulatorSecond, LinkRule, MAX_UDP_PAYLOAD_BYTES, PairTraffic, SharedState, link::convert_ms_to_ns,
};
use crate::clock::{NS_PER_S, get_unix_ns};

/// Packets per system call.
const BATCH_LENGTH: usize = 64;
/// Sleep between two passes that found no full batch.
const TICK: Duration = Duration::from_micros(150);
/// A second's statistics are reported this long after its end, when its packets have been read.
const REPORT_DELAY_NS: u64 = 200_000_000;

#[derive(Clone, Default)]
struct Link {
    delay_ns: u64,
    is_blocked: bool,
    last_arrival_ns: u64,
    /// Payload bytes and packets, indexed by the parity of the second in which the kernel received them.
    traffic: [(u64, u64); 2],
}

struct Destination {
    endpoint: usize,
    /// Indexed by source endpoint.
    links: Vec<Link>,
    downlink_idle_at_ns: u64,
}

/// Ordered by `due_ns`, which increases strictly within one directed pair.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due_ns: u64,
    has_passed_downlink: bool,
    source: usize,
    /// Index into [`Worker::destinations`].
    destination: usize,
    payload: Box<[u8]>,
}

pub(super) struct Worker<'a> {
    shared: &'a SharedState,
    destinations: Vec<Destination>,
    applied_rules: Arc<Vec<LinkRule>>,
    packets: BinaryHeap<Reverse<Packet>>,
    random: SmallRng,
    statistics: EmulatorSecond,
}

impl<'a> Worker<'a> {
    pub(super) fn new(shared: &'a SharedState, worker_index: usize) -> Self {
        let config = &shared.config;
        let destinations =
            (worker_index..config.endpoints.len()).step_by(config.thread_count).map(|endpoint| Destination {
                endpoint,
                links: vec![Link::default(); config.endpoints.len()],
                downlink_idle_at_ns: 0,
            });
        Self {
            shared,
            destinations: destinations.collect(),
            applied_rules: Arc::default(),
            packets: BinaryHeap::new(),
            random: SmallRng::seed_from_u64(config.seed.wrapping_add(worker_index as u64)),
            statistics: EmulatorSecond::default(),
        }
    }

    pub(super) fn forward_packets(mut self, reports: &mpsc::Sender<EmulatorSecond>) -> anyhow::Result<()> {
        let sockets = &self.shared.sockets;
        let mut poll_fds: Vec<_> = (self.destinations.iter())
            .map(|destination| PollFd::new(sockets[destination.endpoint].as_fd(), PollFlags::POLLIN))
            .collect();
        let mut receive_headers = MultiHeaders::preallocate(BATCH_LENGTH, Some(nix::cmsg_space!(TimeSpec)));
        let mut send_headers = MultiHeaders::preallocate(BATCH_LENGTH, None);
        let mut buffers = vec![[0; MAX_UDP_PAYLOAD_BYTES]; BATCH_LENGTH];
        loop {
            let timeout = if self.packets.is_empty() { PollTimeout::from(50u8) } else { PollTimeout::ZERO };
            match poll(&mut poll_fds, timeout) {
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
            self.apply_rules();
            let mut has_backlog = false;
            for (destination, _) in poll_fds.iter().enumerate().filter(|(_, fd)| fd.any() == Some(true)) {
                has_backlog |=
                    self.receive_batch(destination, &mut receive_headers, &mut buffers)? == BATCH_LENGTH;
            }
            self.send_due_packets(&mut send_headers);
            while self.get_second(get_unix_ns() - REPORT_DELAY_NS) > self.statistics.second {
                reports.send(self.finish_second())?;
            }
            if !has_backlog {
                std::thread::sleep(TICK);
            }
        }
    }

    fn get_second(&self, unix_ns: u64) -> u64 {
        unix_ns.saturating_sub(self.shared.config.origin_unix_ms * 1_000_000) / NS_PER_S
    }

    fn apply_rules(&mut self) {
        let rules = self.shared.rules.read().expect("no thread panics with the lock").clone();
        if Arc::ptr_eq(&rules, &self.applied_rules) {
            return;
        }
        let config = &self.shared.config;
        for Destination { endpoint, links, .. } in &mut self.destinations {
            for (link, source) in links.iter_mut().zip(&config.endpoints) {
                let delay_ms = config.network.get_delay_ms(source.region, config.endpoints[*endpoint].region);
                (link.delay_ns, link.is_blocked) = (convert_ms_to_ns(delay_ms), false);
            }
            for rule in rules.iter().filter(|rule| rule.destinations.contains(endpoint)) {
                for &source in &rule.sources {
                    links[source].delay_ns += convert_ms_to_ns(rule.added_delay_ms);
                    links[source].is_blocked |= rule.is_blocked;
                }
            }
        }
        self.applied_rules = rules;
    }

    /// Returns the number of datagrams read.
    fn receive_batch(
        &mut self,
        destination: usize,
        headers: &mut MultiHeaders<SockaddrIn>,
        buffers: &mut [[u8; MAX_UDP_PAYLOAD_BYTES]],
    ) -> anyhow::Result<usize> {
        let socket = self.shared.sockets[self.destinations[destination].endpoint].as_raw_fd();
        let mut slices: Vec<_> = buffers.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
        let datagrams = match recvmmsg(socket, headers, &mut slices, MsgFlags::MSG_DONTWAIT, None) {
            Err(Errno::EAGAIN) => return Ok(0),
            result => result?,
        };
        let mut datagram_count = 0;
        for datagram in datagrams {
            datagram_count += 1;
            let Some(ControlMessageOwned::ScmTimestampns(timestamp)) = datagram.cmsgs()?.next() else {
                anyhow::bail!("a datagram has no receive timestamp");
            };
            let source =
                datagram.address.and_then(|address| self.shared.endpoint_by_listen_port.get(&address.port()));
            if datagram.flags.contains(MsgFlags::MSG_TRUNC) {
                self.statistics.oversized_count += 1;
            } else if let Some(&source) = source {
                let payload = datagram.iovs().next().unwrap_or_default();
                self.schedule_packet(source, destination, timestamp.num_nanoseconds() as u64, payload);
            }
        }
        Ok(datagram_count)
    }

    fn schedule_packet(&mut self, source: usize, destination: usize, sent_ns: u64, payload: &[u8]) {
        let (network, parity) = (&self.shared.config.network, self.get_second(sent_ns) as usize % 2);
        let link = &mut self.destinations[destination].links[source];
        link.traffic[parity].0 += payload.len() as u64;
        link.traffic[parity].1 += 1;
        let mut departure_ns = None;
        let _ = self.shared.uplink_idle_at_ns[source].try_update(
            Ordering::Relaxed,
            Ordering::Relaxed,
            |idle_at_ns| {
                departure_ns = network.get_departure_ns(idle_at_ns, sent_ns, payload.len());
                departure_ns
            },
        );
        let Some(departure_ns) = departure_ns else {
            self.statistics.queue_drop_count += 1;
            return;
        };
        if link.is_blocked || self.random.random_bool(network.loss_percent / 100.0) {
            return;
        }
        let jitter_ns = self.random.random_range(0..=convert_ms_to_ns(network.jitter_ms));
        link.last_arrival_ns = (departure_ns + link.delay_ns + jitter_ns).max(link.last_arrival_ns + 1);
        let due_ns = link.last_arrival_ns;
        self.packets.push(Reverse(Packet {
            due_ns,
            has_passed_downlink: false,
            source,
            destination,
            payload: payload.into(),
        }));
    }

    fn send_due_packets(&mut self, headers: &mut MultiHeaders<SockaddrIn>) {
        let (now_ns, config) = (get_unix_ns(), &self.shared.config);
        let mut due_packets = Vec::new();
        while self.packets.peek().is_some_and(|Reverse(packet)| packet.due_ns <= now_ns) {
            let Reverse(mut packet) = self.packets.pop().expect("the heap is not empty");
            if packet.has_passed_downlink {
                due_packets.push(packet);
                continue;
            }
            let idle_at_ns = &mut self.destinations[packet.destination].downlink_idle_at_ns;
            match config.network.get_departure_ns(*idle_at_ns, packet.due_ns, packet.payload.len()) {
                Some(departure_ns) => {
                    (*idle_at_ns, packet.due_ns, packet.has_passed_downlink) =
                        (departure_ns, departure_ns, true);
                    self.packets.push(Reverse(packet));
                }
                None => self.statistics.queue_drop_count += 1,
            }
        }
        // The sort is stable, so each pair keeps its order.
        due_packets.sort_by_key(|packet| packet.source);
        let groups = due_packets.chunk_by(|first, second| first.source == second.source);
        for batch in groups.flat_map(|group| group.chunks(BATCH_LENGTH)) {
            let slices: Vec<_> = batch.iter().map(|packet| [IoSlice::new(&packet.payload)]).collect();
            let addresses: Vec<_> = (batch.iter())
                .map(|packet| config.endpoints[self.destinations[packet.destination].endpoint].listen_port)
                .map(|port| Some(SockaddrIn::new(127, 0, 0, 1, port)))
                .collect();
            let socket = self.shared.sockets[batch[0].source].as_raw_fd();
            let sent_count = sendmmsg(socket, headers, &slices, addresses, [], MsgFlags::empty())
                .map_or(0, Iterator::count);
            self.statistics.kernel_drop_count += (batch.len() - sent_count) as u64;
            let sent_ns = get_unix_ns();
            for packet in batch {
                self.statistics.lateness.record_us(sent_ns.saturating_sub(packet.due_ns) / 1000);
            }
        }
    }

    fn finish_second(&mut self) -> EmulatorSecond {
        let next = EmulatorSecond { second: self.statistics.second + 1, ..EmulatorSecond::default() };
        let mut finished = std::mem::replace(&mut self.statistics, next);
        for Destination { endpoint, links, .. } in &mut self.destinations {
            for (source, link) in links.iter_mut().enumerate() {
                let (payload_bytes, packet_count) =
                    std::mem::take(&mut link.traffic[finished.second as usize % 2]);
                if packet_count > 0 {
                    finished.pairs.push(PairTraffic {
                        source,
                        destination: *endpoint,
                        payload_bytes,
                        packet_count,
                    });
                }
            }
        }
        finished
    }
}
