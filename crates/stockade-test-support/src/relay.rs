//! A loopback link emulator. Each replica advertises one of its sockets, and its packets arrive from there.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::IoSliceMut,
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg};

#[derive(Clone, Default)]
pub struct Conditions {
    pub one_way_delay: Duration,
    /// Returns the additional one-way delay from a sender to a receiver, by their indexes.
    pub get_pair_delay_ms: Option<fn(usize, usize) -> u64>,
    /// Each packet takes up to this much longer, independently, so packets are reordered.
    pub reordering_jitter: Duration,
    /// Further copies of each packet.
    pub duplicate_count: usize,
    pub loss_probability: f64,
    /// The packets of a segmented send arrive as one, which fails authentication.
    pub corrupts_segmented_sends: bool,
    /// A segmented send with a larger total is dropped. The packets of the others arrive singly.
    pub max_segmented_send_bytes: Option<usize>,
    /// Larger packets are dropped.
    pub max_payload_bytes: Option<usize>,
    /// Rate of each replica's uplink, which has a queue of 300 ms.
    pub uplink_bytes_per_s: Option<f64>,
}

pub struct RelayState {
    pub conditions: Conditions,
    pub replica_addresses: Vec<SocketAddr>,
    /// If set, receives the index of the source and the bytes of every packet.
    pub recorded_packets: Option<Vec<(usize, Vec<u8>)>>,
    /// Delivered at once, as if they came from the first replica index and went to the second.
    pub injected_packets: Vec<(usize, usize, Vec<u8>)>,
    is_stopped: bool,
}

pub struct Relay {
    pub advertised_addresses: Vec<SocketAddr>,
    state: Arc<Mutex<RelayState>>,
    thread: Option<JoinHandle<()>>,
}

impl Relay {
    pub fn start(replica_addresses: Vec<SocketAddr>, conditions: Conditions) -> Self {
        let sockets: Vec<UdpSocket> =
            replica_addresses.iter().map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        for socket in &sockets {
            socket.set_nonblocking(true).unwrap();
            nix::sys::socket::setsockopt(socket, nix::sys::socket::sockopt::RcvBuf, &(4 << 20)).unwrap();
        }
        let advertised_addresses = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let state = Arc::new(Mutex::new(RelayState {
            conditions,
            replica_addresses,
            recorded_packets: None,
            injected_packets: Vec::new(),
            is_stopped: false,
        }));
        let thread_state = state.clone();
        Self {
            advertised_addresses,
            state,
            thread: Some(thread::spawn(move || forward_packets(&sockets, &thread_state))),
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, RelayState> {
        self.state.lock().unwrap()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.lock_state().is_stopped = true;
        self.thread.take().unwrap().join().unwrap();
    }
}

/// Returns the total size, the segment size and the source of the next send.
fn receive_send(socket: &UdpSocket, buffer: &mut [u8]) -> Option<(usize, usize, SocketAddr)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(i32));
    let message =
        recvmsg::<SockaddrIn>(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty()).ok()?;
    let segment_bytes = match message.cmsgs().unwrap().next() {
        Some(ControlMessageOwned::UdpGroSegments(size_bytes)) => size_bytes as usize,
        _ => message.bytes,
    };
    Some((message.bytes, segment_bytes, message.address?.into()))
}

fn forward_packets(sockets: &[UdpSocket], state: &Mutex<RelayState>) {
    let mut delayed_packets = BinaryHeap::new();
    let mut uplink_idle_at = vec![Instant::now(); sockets.len()];
    let mut buffer = vec![0; 1 << 16];
    let mut random_state = 0x9e37_79b9_7f4a_7c15_u64;
    let mut packet_count = 0u64;
    loop {
        let (conditions, addresses) = match &*state.lock().unwrap() {
            RelayState { is_stopped: true, .. } => return,
            state => (state.conditions.clone(), state.replica_addresses.clone()),
        };
        for (source_index, destination_index, packet) in state.lock().unwrap().injected_packets.drain(..) {
            sockets[source_index].send_to(&packet, addresses[destination_index]).unwrap();
        }
        for (destination_index, socket) in sockets.iter().enumerate() {
            if conditions.corrupts_segmented_sends || conditions.max_segmented_send_bytes.is_some() {
                nix::sys::socket::setsockopt(socket, nix::sys::socket::sockopt::UdpGroSegment, &true)
                    .unwrap();
            }
            for _ in 0..64 {
                let Some((size_bytes, segment_bytes, source)) = receive_send(socket, &mut buffer) else {
                    break;
                };
                let Some(source_index) = addresses.iter().position(|address| *address == source) else {
                    continue;
                };
                if let Some(packets) = &mut state.lock().unwrap().recorded_packets {
                    packets.push((source_index, buffer[..size_bytes].to_vec()));
                }
                random_state =
                    random_state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let now = Instant::now();
                let idle_at = &mut uplink_idle_at[source_index];
                if ((random_state >> 32) as f64) < conditions.loss_probability * 2f64.powi(32)
                    || conditions.max_payload_bytes.is_some_and(|limit_bytes| size_bytes > limit_bytes)
                    || conditions
                        .max_segmented_send_bytes
                        .is_some_and(|limit_bytes| segment_bytes < size_bytes && size_bytes > limit_bytes)
                    || *idle_at > now + Duration::from_millis(300)
                {
                    continue;
                }
                let transmission_s =
                    conditions.uplink_bytes_per_s.map_or(0.0, |rate| size_bytes as f64 / rate);
                *idle_at = now.max(*idle_at) + Duration::from_secs_f64(transmission_s);
                let route = (source_index, addresses[destination_index]);
                let jitter = conditions.reordering_jitter * u32::from((random_state >> 32) as u8) / 256;
                let pair_delay_ms = conditions
                    .get_pair_delay_ms
                    .map_or(0, |get_delay_ms| get_delay_ms(source_index, destination_index));
                let due_at =
                    *idle_at + conditions.one_way_delay + Duration::from_millis(pair_delay_ms) + jitter;
                let packet_bytes =
                    if conditions.corrupts_segmented_sends { size_bytes } else { segment_bytes };
                for packet in buffer[..size_bytes].chunks(packet_bytes.max(1)) {
                    packet_count += 1;
                    let entry = Reverse((due_at, packet_count, route, packet.to_vec()));
                    delayed_packets.extend(std::iter::repeat_n(entry, 1 + conditions.duplicate_count));
                }
            }
        }
        let now = Instant::now();
        while delayed_packets.peek().is_some_and(|Reverse((due_at, ..))| *due_at <= now) {
            let Reverse((_, _, (source_index, destination), packet)) = delayed_packets.pop().unwrap();
            let _ = sockets[source_index].send_to(&packet, destination);
        }
        thread::sleep(Duration::from_micros(100));
    }
}
