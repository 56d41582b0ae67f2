//! Reserves loopback ports against concurrent tests, in any process, checkout or language.
//!
//! Invariant: a range of ports belongs to the process that has bound the abstract Unix socket named after its first
//! port. The range therefore stays reserved while its replicas are down, and the kernel releases it when the test
//! ends. Abstract sockets and ports have the same scope, the network namespace. The Python package
//! `stockade_test_support` uses the same ranges and names.

use std::{
    hash::{BuildHasher, RandomState},
    net::{Ipv4Addr, TcpListener, UdpSocket},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

/// The number of consecutive ports in a reservation.
pub const RESERVED_PORT_COUNT: u16 = 16;
/// The ranges lie above the fixed ports of the compatibility fixtures, and below the testbed's and the kernel's
/// ephemeral ports, which any outgoing connection can take.
const FIRST_PORT: u16 = 10_000;
const RANGE_COUNT: u16 = 312;

/// [`RESERVED_PORT_COUNT`] consecutive ports, for TCP and UDP, that no other test uses until this value is dropped.
pub struct PortReservation {
    base_port: u16,
    _lock: UnixDatagram,
}

impl PortReservation {
    /// Reserves a free range. The search starts at a random range, so that a late datagram or connection of a
    /// finished test rarely reaches the next one.
    pub fn reserve_ports() -> Self {
        let first_index = RandomState::new().hash_one(()) as u16 % RANGE_COUNT;
        (first_index..first_index + RANGE_COUNT)
            .find_map(|index| Self::reserve_range(FIRST_PORT + index % RANGE_COUNT * RESERVED_PORT_COUNT))
            .unwrap_or_else(|| panic!("all {RANGE_COUNT} port ranges from {FIRST_PORT} are in use"))
    }

    fn reserve_range(base_port: u16) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("stockade-test-ports-{base_port}")).unwrap();
        let _lock = UnixDatagram::bind_addr(&name).ok()?;
        // Another program, or a replica that outlived its test, may hold a port without the lock.
        let is_free = |port| {
            let address = (Ipv4Addr::LOCALHOST, port);
            TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
        };
        (base_port..base_port + RESERVED_PORT_COUNT).all(is_free).then_some(Self { base_port, _lock })
    }

    /// Returns the first port of the range.
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    /// Returns the first port of the range, which stays reserved until this process ends.
    pub fn into_base_port(self) -> u16 {
        std::mem::ManuallyDrop::new(self).base_port
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_range_is_refused_while_its_ports_are_unbound() {
        let reservation = PortReservation::reserve_ports();
        assert!(PortReservation::reserve_range(reservation.get_base_port()).is_none());
    }

    #[test]
    fn range_with_a_bound_port_is_refused() {
        let reservation = PortReservation::reserve_ports();
        let base_port = reservation.get_base_port();
        let _socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, base_port + RESERVED_PORT_COUNT - 1)).unwrap();
        drop(reservation);
        assert!(PortReservation::reserve_range(base_port).is_none());
    }
}
