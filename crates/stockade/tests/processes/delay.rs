//! UDP relays that delay a group's peer traffic.

use std::{
    net::UdpSocket,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use crate::harness::{Group, REPLICA_COUNT};

impl Group {
    /// `get_delay_ms` returns the one-way delay from a sender to a receiver.
    pub fn start_with_delay(get_delay_ms: fn(usize, usize) -> u64) -> Self {
        let relays: Arc<[_]> = (0..REPLICA_COUNT).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        let addresses: Vec<_> = relays.iter().map(|relay| relay.local_addr().unwrap().to_string()).collect();
        let mut group = Self::initialize(&format!("--advertised-peer-addresses {}", addresses.join(",")));
        let first_port = group.base_port + REPLICA_COUNT as u16;
        for receiver in 0..REPLICA_COUNT {
            // A datagram leaves through its sender's relay, so that it comes from the sender's advertised address.
            let links: [_; REPLICA_COUNT] = std::array::from_fn(|sender| {
                let ((link, datagrams), relays) = (mpsc::channel::<(Instant, Vec<u8>)>(), relays.clone());
                let delay = Duration::from_millis(get_delay_ms(sender, receiver));
                thread::spawn(move || {
                    for (sent_at, datagram) in datagrams {
                        thread::sleep(delay.saturating_sub(sent_at.elapsed()));
                        relays[sender]
                            .send_to(&datagram, ("127.0.0.1", first_port + receiver as u16))
                            .unwrap();
                    }
                });
                link
            });
            let relays = relays.clone();
            thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok((length, source)) = relays[receiver].recv_from(&mut buffer) {
                    if let Some(link) = links.get(usize::from(source.port().wrapping_sub(first_port))) {
                        link.send((Instant::now(), buffer[..length].into())).unwrap();
                    }
                }
            });
        }
        group.start_all();
        group
    }
}
