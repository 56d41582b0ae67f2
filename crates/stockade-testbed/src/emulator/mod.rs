//! A UDP link emulator that needs no privileges.
//!
//! Replica K listens on port L_K and is advertised at the emulator's port E_K. A packet from L_A to E_B leaves
//! from E_A to L_B after A's uplink queue, the link's delay and B's downlink queue.
//!
//! Invariant: a packet is never forwarded early, and packets of one directed pair stay in order.
//! Rationale: delays count from the kernel's receive timestamp, so the threads poll on a tick, senders never pay
//! for a wake-up, and the measured lateness includes the time spent in the socket.
//! Memory: per endpoint, its bandwidth times the sum of the delay and both queue limits.

mod link;
mod process;
mod statistics;
mod worker;

use std::{
    collections::HashMap,
    io::{BufRead, Write},
    net::{Ipv4Addr, UdpSocket},
    sync::{Arc, RwLock, atomic::AtomicU64, mpsc},
    thread,
};

use anyhow::Context;
use nix::sys::socket::{setsockopt, sockopt};
use serde::{Deserialize, Serialize};
use thread_priority::{
    RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, set_thread_priority_and_policy,
    thread_native_id,
};

pub use link::{LinkRule, Network};
pub use process::EmulatorProcess;
pub use statistics::{EmulatorSecond, PairTraffic};

/// UDP payload of an IPv4 packet at MTU 1500. Larger datagrams are dropped.
pub const MAX_UDP_PAYLOAD_BYTES: usize = 1472;
/// Requested size of each receive buffer. Linux caps it at `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    pub listen_port: u16,
    pub advertised_port: u16,
    /// Index into [`Network::regions`].
    pub region: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmulatorConfig {
    pub seed: u64,
    pub thread_count: usize,
    /// Statistics are binned into seconds that count from this time.
    pub origin_unix_ms: u64,
    pub network: Network,
    pub endpoints: Vec<Endpoint>,
}

/// The state that all workers use. Vectors are indexed by endpoint.
struct SharedState {
    config: EmulatorConfig,
    sockets: Vec<UdpSocket>,
    endpoint_by_listen_port: HashMap<u16, usize>,
    uplink_idle_at_ns: Vec<AtomicU64>,
    rules: RwLock<Arc<Vec<LinkRule>>>,
}

fn bind_socket(port: u16) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))
        .with_context(|| format!("cannot bind advertised_port {port}"))?;
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
    Ok(socket)
}

/// Runs the emulator until standard input ends.
///
/// The first input line is an [`EmulatorConfig`], and each further line is the complete list of [`LinkRule`]s in
/// force. The output is an empty line once all ports are bound, then one [`EmulatorSecond`] per second. All are JSON.
pub fn serve_standard_streams() -> anyhow::Result<()> {
    // Linux divides processor time among sessions first, so the workers do not queue behind the replicas' threads.
    nix::unistd::setsid().context("cannot start a session")?;
    let mut lines = std::io::stdin().lock().lines();
    let config: EmulatorConfig =
        serde_json::from_str(&lines.next().context("standard input has no configuration line")??)?;
    // The replicas vote in bursts that occupy every core, which delays threads of equal priority by milliseconds.
    // Without the privilege the emulator still works, and its measured lateness decides whether a run is valid.
    if config.thread_count > 2 {
        let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
        set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, policy).ok();
    }
    let endpoints = &config.endpoints;
    let shared = Arc::new(SharedState {
        sockets: endpoints
            .iter()
            .map(|endpoint| bind_socket(endpoint.advertised_port))
            .collect::<Result<_, _>>()?,
        endpoint_by_listen_port: endpoints.iter().map(|endpoint| endpoint.listen_port).zip(0..).collect(),
        uplink_idle_at_ns: endpoints.iter().map(|_| AtomicU64::new(0)).collect(),
        rules: RwLock::default(),
        config,
    });
    writeln!(std::io::stdout())?;
    let (sender, receiver) = mpsc::channel();
    for worker_index in 0..shared.config.thread_count {
        let (shared, sender) = (shared.clone(), sender.clone());
        spawn_essential_thread(move || worker::Worker::new(&shared, worker_index).forward_packets(&sender));
    }
    let config = shared.config.clone();
    spawn_essential_thread(move || statistics::print_seconds(&config, &receiver));
    for line in lines {
        *shared.rules.write().expect("no thread panics with the lock") =
            serde_json::from_str::<Vec<_>>(&line?)?.into();
    }
    Ok(())
}

/// Ends the process if `body` fails, so that a broken emulator is not mistaken for a lossy network.
fn spawn_essential_thread(body: impl FnOnce() -> anyhow::Result<()> + Send + 'static) {
    thread::spawn(|| {
        if let Err(error) = body() {
            eprintln!("emulator failed: {error:#}");
            std::process::exit(1);
        }
    });
}
