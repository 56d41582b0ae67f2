//! Reserves ports so that concurrent runs on one machine do not collide.
//!
//! Invariant: a pair of ports belongs to the process that listens on TCP at the odd one, so it stays reserved while
//! its replica is down, and the kernel releases it when the runner ends.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

/// Below the kernel's ephemeral ports, which any outgoing connection can take.
pub const DEFAULT_BASE_PORT: u16 = 15_000;
const PAIR_COUNT: u16 = 650;

pub struct PortPair {
    /// The replica's UDP port for peers and its TCP port for clients.
    pub listen_port: u16,
    /// The emulator's UDP port for the replica.
    pub advertised_port: u16,
    _reservation: TcpListener,
}

/// Reserves `count` pairs among the 1,300 ports from `base_port`.
pub fn reserve_ports(base_port: u16, count: usize) -> anyhow::Result<Vec<PortPair>> {
    let reserve_pair = |pair_index: u16| {
        let listen_port = base_port.checked_add(2 * pair_index)?;
        let advertised_port = listen_port.checked_add(1)?;
        let _reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, advertised_port)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, listen_port)).ok()?;
        UdpSocket::bind((Ipv4Addr::LOCALHOST, listen_port)).ok()?;
        UdpSocket::bind((Ipv4Addr::LOCALHOST, advertised_port)).ok()?;
        Some(PortPair { listen_port, advertised_port, _reservation })
    };
    let pairs: Vec<_> = (0..PAIR_COUNT).filter_map(reserve_pair).take(count).collect();
    anyhow::ensure!(
        pairs.len() == count,
        "{count} replicas need a pair of ports each, but only {} pairs are free from base_port {base_port}",
        pairs.len()
    );
    Ok(pairs)
}
