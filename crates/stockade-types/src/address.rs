//! The syntax of advertised addresses.

use std::net::SocketAddr;

/// Returns whether `address` is `host:port` with a routable host and a nonzero port.
pub fn is_advertisable(address: &str) -> bool {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return address.port() != 0 && !address.ip().is_unspecified();
    }
    address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_host_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        !host.is_empty() && is_host_name && port.parse::<u16>().is_ok_and(|port| port != 0)
    })
}
