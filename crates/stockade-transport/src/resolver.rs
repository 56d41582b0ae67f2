//! Resolves a member's `host:port` without blocking the event loop.
//!
//! Invariant: at most one lookup thread per address, so a slow name delays only its own member.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
};

pub(crate) struct Resolver {
    address: String,
    /// The last successful result, used while a lookup runs or fails.
    resolved_addresses: Vec<SocketAddr>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    attempt_count: usize,
}

impl Resolver {
    pub fn new(address: String) -> Self {
        Self { address, resolved_addresses: Vec::new(), lookup: None, attempt_count: 0 }
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the address for the next attempt, or `None` until the first lookup ends. Starts another lookup.
    pub fn select_address(&mut self, local_address: SocketAddr) -> io::Result<Option<SocketAddr>> {
        if let Ok(literal) = self.address.parse() {
            self.resolved_addresses = vec![literal];
        } else {
            if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
                match lookup.join().unwrap_or_else(|_| Err(io::Error::other("the lookup thread panicked"))) {
                    Ok(addresses) => self.resolved_addresses = addresses,
                    Err(error) if self.resolved_addresses.is_empty() => return Err(error),
                    Err(_) => {}
                }
            }
            if self.lookup.is_none() {
                let address = self.address.clone();
                let resolve = move || Ok(address.to_socket_addrs()?.collect());
                self.lookup = Some(thread::Builder::new().name("resolver".into()).spawn(resolve)?);
            }
            if self.resolved_addresses.is_empty() {
                return Ok(None);
            }
        }
        let reachable_addresses: Vec<SocketAddr> = self
            .resolved_addresses
            .iter()
            .filter_map(|address| convert_family(*address, local_address))
            .collect();
        if reachable_addresses.is_empty() {
            return Err(io::Error::other(format!(
                "it is IPv6, but the listen address {local_address} is IPv4"
            )));
        }
        self.attempt_count += 1;
        Ok(Some(reachable_addresses[(self.attempt_count - 1) % reachable_addresses.len()]))
    }
}

/// Returns `address` as a socket bound to `local_address` reports it.
fn convert_family(address: SocketAddr, local_address: SocketAddr) -> Option<SocketAddr> {
    match (address, local_address) {
        (SocketAddr::V4(address), SocketAddr::V6(_)) => {
            Some((address.ip().to_ipv6_mapped(), address.port()).into())
        }
        (SocketAddr::V6(_), SocketAddr::V4(_)) => None,
        _ => Some(address),
    }
}
