//! Non-blocking UDP sockets that share one port, with segmentation and receive offload.
//!
//! Invariant: only the first socket binds without `SO_REUSEPORT`, so a second process fails to bind.
//! Rationale: the kernel delivers a packet to the socket connected to its source, which gives each member
//! its own receive queue. A reply leaves from the local address at which the peer's packets arrive.

use std::{
    io::{self, IoSlice},
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
};

use nix::{
    errno::Errno,
    getsockopt_impl, libc, setsockopt_impl, sockopt_impl,
    sys::socket::{
        self, AddressFamily, ControlMessage, MsgFlags, SockFlag, SockType, SockaddrStorage, getsockopt,
        setsockopt, sockopt,
    },
};

use crate::{read_batch::ReadBatch, route::Route};

sockopt_impl!(IpMtuDiscover, SetOnly, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::c_int);
sockopt_impl!(Ipv6MtuDiscover, SetOnly, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::c_int);
sockopt_impl!(Ipv6Mtu, GetOnly, libc::IPPROTO_IPV6, libc::IPV6_MTU, libc::c_int);

/// The kernel's limit for one segmented send.
pub(crate) const MAX_SEGMENTS: usize = 64;
/// A batch has fewer reads while those of the socket are large, so that the members' turns are about equal.
const BATCH_BYTES: usize = 128 * 1024;

#[derive(Debug)]
pub(crate) struct Socket {
    socket: UdpSocket,
    /// `None` for the listen socket.
    route: Option<Route>,
    /// The kernel's cumulative count of receive queue overflows, as last reported.
    overflow_count: u32,
    /// The largest read of the last batch.
    recent_read_bytes: usize,
}

enum SourceInfo {
    V4(libc::in_pktinfo),
    V6(libc::in6_pktinfo),
}

impl Socket {
    pub fn listen(address: SocketAddr, buffer_bytes: usize) -> io::Result<Self> {
        let socket = create_socket(address, buffer_bytes)?;
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(address))?;
        setsockopt(&socket, sockopt::ReusePort, &true)?;
        match address {
            SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        Ok(Self { socket, route: None, overflow_count: 0, recent_read_bytes: 0 })
    }

    pub fn connect(mut local: SocketAddr, route: Route, buffer_bytes: usize) -> io::Result<Self> {
        local.set_ip(route.local_ip.unwrap_or(local.ip()));
        if let (SocketAddr::V6(local), SocketAddr::V6(remote)) = (&mut local, route.remote) {
            local.set_scope_id(local.scope_id().max(remote.scope_id()));
        }
        let socket = create_socket(local, buffer_bytes)?;
        setsockopt(&socket, sockopt::ReusePort, &true)?;
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(local))?;
        socket.connect(route.remote)?;
        let route = Route { local_ip: Some(socket.local_addr()?.ip()), ..route };
        Ok(Self { socket, route: Some(route), overflow_count: 0, recent_read_bytes: 0 })
    }

    /// Limits the kernel's receive queue to `queue_bytes`, which include its overhead per packet.
    pub fn set_receive_queue_bytes(&self, queue_bytes: usize) -> io::Result<()> {
        // Linux doubles the value.
        Ok(setsockopt(&self.socket, sockopt::RcvBuf, &(queue_bytes / 2))?)
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn serves_route(&self, route: Route) -> bool {
        self.route.is_some_and(|own| own == Route { local_ip: route.local_ip.or(own.local_ip), ..route })
    }

    /// Returns the largest UDP payload of the route to the connected address.
    pub fn get_route_payload_bytes(&self) -> Option<u16> {
        let payload_bytes = match self.route?.remote {
            SocketAddr::V4(_) => getsockopt(&self.socket, sockopt::IpMtu).ok()? - 28,
            SocketAddr::V6(_) => getsockopt(&self.socket, Ipv6Mtu).ok()? - 48,
        };
        Some(u16::try_from(payload_bytes).unwrap_or(u16::MAX))
    }

    /// Sends one packet, or several of `segment_bytes`. A failure is a packet loss, which QUIC handles.
    pub fn send(&self, route: Route, packets: &[u8], segment_bytes: Option<usize>) {
        match (self.send_once(route, packets, segment_bytes), segment_bytes) {
            // The error belongs to an earlier packet, and this one was not sent.
            (Err(Errno::ECONNREFUSED), _) => drop(self.send_once(route, packets, segment_bytes)),
            // Some kernels, devices and tunnels cannot segment.
            (Err(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE), Some(segment_bytes)) => {
                packets.chunks(segment_bytes).for_each(|packet| self.send(route, packet, None));
            }
            _ => {}
        }
    }

    fn send_once(&self, route: Route, packets: &[u8], segment_bytes: Option<usize>) -> nix::Result<usize> {
        let (descriptor, buffers) = (self.socket.as_raw_fd(), [IoSlice::new(packets)]);
        let segment_bytes = segment_bytes.map(|size_bytes| size_bytes as u16);
        let segmentation = segment_bytes.as_ref().map(ControlMessage::UdpGsoSegments);
        if self.route.is_some() {
            return socket::sendmsg::<()>(
                descriptor,
                &buffers,
                segmentation.as_slice(),
                MsgFlags::empty(),
                None,
            );
        }
        let source = match route.local_ip {
            None => None,
            Some(IpAddr::V4(ip)) => {
                let address = libc::in_addr { s_addr: ip.to_bits().to_be() };
                let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
                Some(SourceInfo::V4(info))
            }
            Some(IpAddr::V6(ip)) => {
                let address = libc::in6_addr { s6_addr: ip.octets() };
                Some(SourceInfo::V6(libc::in6_pktinfo { ipi6_addr: address, ipi6_ifindex: 0 }))
            }
        };
        let source = source.as_ref().map(|source| match source {
            SourceInfo::V4(info) => ControlMessage::Ipv4PacketInfo(info),
            SourceInfo::V6(info) => ControlMessage::Ipv6PacketInfo(info),
        });
        let control: Vec<_> = segmentation.into_iter().chain(source).collect();
        let destination = SockaddrStorage::from(route.remote);
        socket::sendmsg(descriptor, &buffers, &control, MsgFlags::empty(), Some(&destination))
    }

    /// Replaces the content of `batch` by the oldest reads, in one system call. An ICMP error leaves it empty.
    ///
    /// Returns whether the queue may hold more.
    pub fn receive_batch(&mut self, batch: &mut ReadBatch) -> bool {
        let max_count = (BATCH_BYTES / self.recent_read_bytes.max(1)).max(2);
        let local_ip = self.route.and_then(|route| route.local_ip);
        let has_more =
            batch.receive_reads(self.socket.as_fd(), max_count, local_ip, &mut self.overflow_count);
        self.recent_read_bytes =
            batch.list_reads().map(|(received, _)| received.size_bytes).max().unwrap_or(0);
        has_more
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn create_socket(address: SocketAddr, buffer_bytes: usize) -> io::Result<UdpSocket> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let socket = socket::socket(family, SockType::Datagram, flags, None)?;
    setsockopt(&socket, sockopt::RcvBuf, &buffer_bytes)?;
    setsockopt(&socket, sockopt::SndBuf, &buffer_bytes)?;
    // Without receive offload, a read returns one packet.
    let _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
    setsockopt(&socket, sockopt::RxqOvfl, &1)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    // MTU probes must be dropped, not fragmented.
    setsockopt(&socket, IpMtuDiscover, &libc::IP_PMTUDISC_PROBE)?;
    if address.is_ipv6() {
        setsockopt(&socket, Ipv6MtuDiscover, &libc::IPV6_PMTUDISC_PROBE)?;
    }
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    sockopt_impl!(NoChecksum, SetOnly, libc::SOL_SOCKET, libc::SO_NO_CHECK, bool);

    #[test]
    fn packets_leave_one_by_one_if_the_kernel_refuses_to_segment() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let route = Route { local_ip: None, remote: receiver.local_addr().unwrap() };
        let sender = Socket::listen("127.0.0.1:0".parse().unwrap(), 1 << 17).unwrap();
        setsockopt(&sender, NoChecksum, &true).unwrap();
        assert_eq!(sender.send_once(route, &[0; 250], Some(100)), Err(Errno::EINVAL));
        sender.send(route, &[0; 250], Some(100));
        assert_eq!([(); 3].map(|()| receiver.recv(&mut [0; 300]).unwrap()), [100, 100, 50]);
    }
}
