//! One forwarding thread. It owns a share of the destinations: their sockets' input, links and downlink queues.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io::{IoSlice, IoSliceMut},
    os::fd::{AsFd, AsRawFd},
    sync::{Arc, atomic::Ordering, mpsc},
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::{
        socket::{ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, sendmsg},
        time::{TimeSpec, TimeValLike},
    },
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    EmulatorSecond, LinkRule, MAX_UDP_PAYLOAD_BYTES, PairTraffic, SharedState, link::convert_ms_to_ns,
};
use crate::clock::{NS_PER_S, get_unix_ns};

/// Datagrams per socket and pass. One datagram holds all the packets of a sender's segmented send.
const BATCH_LENGTH: usize = 64;
const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Packets per segmented send, so that they fit one datagram.
const MAX_SEGMENT_COUNT: usize = 44;
/// Sleep between two passes that found no full batch.
const TICK: Duration = Duration::from_micros(300);
/// A second's statistics are reported this long after its end, when its packets have been read.
const REPORT_DELAY_NS: u64 = 200_000_000;

#[derive(Clone, Default)]
struct Link {
    delay_ns: u64,
    is_blocked: bool,
    last_arrival_ns: u64,
    /// Packets in flight, with their arrival times, in ascending order.
    packets: VecDeque<(u64, Bytes)>,
    /// Payload bytes and packets, indexed by the parity of the second in which the kernel received them.
    traffic: [(u64, u64); 2],
}

struct Destination {
    endpoint: usize,
    /// Indexed by source endpoint.
    links: Vec<Link>,
    downlink_idle_at_ns: u64,
    /// In the order of `due_ns`.
    downlink_queue: VecDeque<Packet>,
}

struct Packet {
    due_ns: u64,
    source: usize,
    /// Index into [`Worker::destinations`].
    destination: usize,
    payload: Bytes,
}

pub(super) struct Worker<'a> {
    shared: &'a SharedState,
    destinations: Vec<Destination>,
    applied_rules: Arc<Vec<LinkRule>>,
    /// The arrival time, destination and source of the first packet of each link that has one. An entry is stale
    /// if its link's first packet has another time.
    arrivals: BinaryHeap<Reverse<(u64, u32, u32)>>,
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
                downlink_queue: VecDeque::new(),
            });
        Self {
            shared,
            destinations: destinations.collect(),
            applied_rules: Arc::default(),
            arrivals: BinaryHeap::new(),
            random: SmallRng::seed_from_u64(config.seed.wrapping_add(worker_index as u64)),
            statistics: EmulatorSecond::default(),
        }
    }

    pub(super) fn forward_packets(mut self, reports: &mpsc::Sender<EmulatorSecond>) -> anyhow::Result<()> {
        let sockets = &self.shared.sockets;
        let mut poll_fds: Vec<_> = (self.destinations.iter())
            .map(|destination| PollFd::new(sockets[destination.endpoint].as_fd(), PollFlags::POLLIN))
            .collect();
        let mut control_buffer = nix::cmsg_space!(TimeSpec, i32);
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        loop {
            let is_idle = self.arrivals.is_empty()
                && self.destinations.iter().all(|destination| destination.downlink_queue.is_empty());
            let timeout = if is_idle { PollTimeout::from(50u8) } else { PollTimeout::ZERO };
            match poll(&mut poll_fds, timeout) {
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
            self.apply_rules();
            let mut has_backlog = false;
            for (destination, _) in poll_fds.iter().enumerate().filter(|(_, fd)| fd.any() == Some(true)) {
                has_backlog |=
                    self.receive_batch(destination, &mut control_buffer, &mut buffer)? == BATCH_LENGTH;
            }
            self.send_due_packets();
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
        control_buffer: &mut [u8],
        buffer: &mut [u8],
    ) -> anyhow::Result<usize> {
        let socket = self.shared.sockets[self.destinations[destination].endpoint].as_raw_fd();
        for datagram_count in 0..BATCH_LENGTH {
            let mut slices = [IoSliceMut::new(buffer)];
            let datagram =
                match recvmsg::<SockaddrIn>(socket, &mut slices, Some(control_buffer), MsgFlags::empty()) {
                    Err(Errno::EAGAIN) => return Ok(datagram_count),
                    result => result?,
                };
            let (mut sent_ns, mut segment_bytes) = (None, datagram.bytes);
            for message in datagram.cmsgs()? {
                match message {
                    ControlMessageOwned::ScmTimestampns(time) => {
                        sent_ns = Some(time.num_nanoseconds() as u64)
                    }
                    ControlMessageOwned::UdpGroSegments(size_bytes) => segment_bytes = size_bytes as usize,
                    _ => {}
                }
            }
            let sent_ns = sent_ns.context("a datagram has no receive timestamp")?;
            let source =
                datagram.address.and_then(|address| self.shared.endpoint_by_listen_port.get(&address.port()));
            if segment_bytes > MAX_UDP_PAYLOAD_BYTES {
                self.statistics.oversized_count += 1;
            } else if let Some(&source) = source {
                let mut packets = Bytes::copy_from_slice(datagram.iovs().next().unwrap_or_default());
                while packets.len() > segment_bytes {
                    self.schedule_packet(source, destination, sent_ns, packets.split_to(segment_bytes));
                }
                self.schedule_packet(source, destination, sent_ns, packets);
            }
        }
        Ok(BATCH_LENGTH)
    }

    fn schedule_packet(&mut self, source: usize, destination: usize, sent_ns: u64, payload: Bytes) {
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
        for payload in std::iter::repeat_n(payload, 1 + usize::from(network.duplicate_count)) {
            let mut arrival_ns = link.last_arrival_ns;
            let mut index = link.packets.len();
            if network.reordering_ms > 0.0 {
                arrival_ns += self.random.random_range(0..=convert_ms_to_ns(network.reordering_ms));
                index = link.packets.partition_point(|packet| packet.0 <= arrival_ns);
            }
            if index == 0 {
                self.arrivals.push(Reverse((arrival_ns, destination as u32, source as u32)));
            }
            link.packets.insert(index, (arrival_ns, payload));
        }
    }

    /// Moves the packets that have crossed their link into their destination's downlink queue.
    fn queue_arrived_packets(&mut self, now_ns: u64) {
        while let Some(&Reverse((arrival_ns, destination, source))) =
            self.arrivals.peek().filter(|first| first.0.0 <= now_ns)
        {
            self.arrivals.pop();
            let Destination { links, downlink_idle_at_ns, downlink_queue, .. } =
                &mut self.destinations[destination as usize];
            let packets = &mut links[source as usize].packets;
            let Some((_, payload)) = packets.pop_front_if(|packet| packet.0 == arrival_ns) else { continue };
            self.arrivals.extend(packets.front().map(|next| Reverse((next.0, destination, source))));
            match self.shared.config.network.get_departure_ns(*downlink_idle_at_ns, arrival_ns, payload.len())
            {
                Some(due_ns) => {
                    *downlink_idle_at_ns = due_ns;
                    downlink_queue.push_back(Packet {
                        due_ns,
                        source: source as usize,
                        destination: destination as usize,
                        payload,
                    });
                }
                None => self.statistics.queue_drop_count += 1,
            }
        }
    }

    fn send_due_packets(&mut self) {
        let now_ns = get_unix_ns();
        self.queue_arrived_packets(now_ns);
        let mut due_packets = Vec::new();
        for Destination { downlink_queue, .. } in &mut self.destinations {
            due_packets
                .extend(std::iter::from_fn(|| downlink_queue.pop_front_if(|packet| packet.due_ns <= now_ns)));
        }
        // The sort is stable, so each pair keeps its order.
        due_packets.sort_by_key(|packet| (packet.destination, packet.source));
        let mut remaining = due_packets.as_slice();
        while !remaining.is_empty() {
            let (segments, rest) = remaining.split_at(count_segments(remaining));
            self.send_segments(segments);
            remaining = rest;
        }
    }

    /// Sends packets of one pair in one system call. The kernel splits them unless the receiver has receive offload.
    fn send_segments(&mut self, packets: &[Packet]) {
        let first = &packets[0];
        let endpoint = &self.shared.config.endpoints[self.destinations[first.destination].endpoint];
        let address = SockaddrIn::new(127, 0, 0, 1, endpoint.listen_port);
        let slices: Vec<_> = packets.iter().map(|packet| IoSlice::new(&packet.payload)).collect();
        let segment_bytes = first.payload.len() as u16;
        let control = (packets.len() > 1).then_some(ControlMessage::UdpGsoSegments(&segment_bytes));
        let socket = self.shared.sockets[first.source].as_raw_fd();
        if sendmsg(socket, &slices, control.as_slice(), MsgFlags::empty(), Some(&address)).is_err() {
            self.statistics.kernel_drop_count += packets.len() as u64;
        }
        let sent_ns = get_unix_ns();
        for packet in packets {
            self.statistics.lateness.record_us(sent_ns.saturating_sub(packet.due_ns) / 1000);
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

/// Returns how many leading packets form one segmented send: one pair, and one size except for a shorter last packet.
fn count_segments(packets: &[Packet]) -> usize {
    let (first, segment_bytes) = (&packets[0], packets[0].payload.len());
    let is_continued = |[previous, next]: &&[Packet; 2]| {
        (next.source, next.destination) == (first.source, first.destination)
            && previous.payload.len() == segment_bytes
            && (1..=segment_bytes).contains(&next.payload.len())
    };
    1 + packets.array_windows().take(MAX_SEGMENT_COUNT - 1).take_while(is_continued).count()
}
