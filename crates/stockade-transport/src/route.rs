//! The addresses of a packet.

use std::net::{IpAddr, SocketAddr};

/// The two ends of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    /// `None` leaves the choice to the listen address, or to the kernel if that is a wildcard.
    pub local_ip: Option<IpAddr>,
    pub remote: SocketAddr,
}
