//! Non-blocking UDP sockets that share one port, with segmentation and receive offload.
//!
//! Invariant: only the first socket binds without `SO_REUSEPORT`, so a second process fails to bind.
//! Rationale: the kernel delivers a packet to the socket connected to its source, which gives each member
//! its own receive queue.

use std::{
    io::{self, IoSlice, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    time::{Duration, Instant, SystemTime},
};

use nix::{
    errno::Errno,
    getsockopt_impl, libc, setsockopt_impl, sockopt_impl,
    sys::socket::{
        self, AddressFamily, ControlMessage, ControlMessageOwned, MsgFlags, SockFlag, SockType,
        SockaddrStorage, getsockopt, setsockopt, sockopt,
    },
};

sockopt_impl!(IpMtuDiscover, SetOnly, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::c_int);
sockopt_impl!(Ipv6MtuDiscover, SetOnly, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::c_int);
sockopt_impl!(Ipv6Mtu, GetOnly, libc::IPPROTO_IPV6, libc::IPV6_MTU, libc::c_int);

/// The kernel's limit for one segmented send.
pub(crate) const MAX_SEGMENTS: usize = 64;

#[derive(Debug)]
pub(crate) struct Socket {
    socket: UdpSocket,
    remote_address: Option<SocketAddr>,
    /// The kernel's cumulative count of receive queue overflows, as last reported.
    overflow_count: u32,
}

/// Packets of one source, each `segment_bytes` long except the last.
pub(crate) struct Received {
    pub source: SocketAddr,
    /// When the kernel received them.
    pub arrived_at: Instant,
    pub size_bytes: usize,
    pub segment_bytes: usize,
    pub new_overflow_count: u32,
}

impl Socket {
    pub fn listen(address: SocketAddr, buffer_bytes: usize) -> io::Result<Self> {
        let socket = create_socket(address, buffer_bytes)?;
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(address))?;
        setsockopt(&socket, sockopt::ReusePort, &true)?;
        Ok(Self { socket, remote_address: None, overflow_count: 0 })
    }

    pub fn connect(local: SocketAddr, remote: SocketAddr, buffer_bytes: usize) -> io::Result<Self> {
        let socket = create_socket(local, buffer_bytes)?;
        setsockopt(&socket, sockopt::ReusePort, &true)?;
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(local))?;
        socket.connect(remote)?;
        Ok(Self { socket, remote_address: Some(remote), overflow_count: 0 })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn is_connected_to(&self, address: SocketAddr) -> bool {
        self.remote_address == Some(address)
    }

    /// Returns the largest UDP payload of the route to the connected address.
    pub fn get_route_payload_bytes(&self) -> Option<u16> {
        let payload_bytes = match self.remote_address? {
            SocketAddr::V4(_) => getsockopt(&self.socket, sockopt::IpMtu).ok()? - 28,
            SocketAddr::V6(_) => getsockopt(&self.socket, Ipv6Mtu).ok()? - 48,
        };
        Some(u16::try_from(payload_bytes).unwrap_or(u16::MAX))
    }

    /// Sends one packet, or several of `segment_bytes`. A failure is a packet loss, which QUIC handles.
    pub fn send(&self, destination: SocketAddr, packets: &[u8], segment_bytes: Option<usize>) {
        let send_once = || {
            let descriptor = self.socket.as_raw_fd();
            let address = (!self.is_connected_to(destination)).then(|| SockaddrStorage::from(destination));
            if address.is_none() && segment_bytes.is_none() {
                return socket::send(descriptor, packets, MsgFlags::empty());
            }
            let segment_bytes = segment_bytes.map(|size_bytes| size_bytes as u16);
            let control = segment_bytes.as_ref().map(ControlMessage::UdpGsoSegments);
            let buffers = [IoSlice::new(packets)];
            socket::sendmsg(descriptor, &buffers, control.as_slice(), MsgFlags::empty(), address.as_ref())
        };
        match (send_once(), segment_bytes) {
            // The error belongs to an earlier packet, and this one was not sent.
            (Err(Errno::ECONNREFUSED), _) => drop(send_once()),
            // Before Linux 6.11, segmentation needs a device with checksum offload.
            (Err(Errno::EIO), Some(segment_bytes)) => {
                packets.chunks(segment_bytes).for_each(|packet| self.send(destination, packet, None));
            }
            _ => {}
        }
    }

    /// Returns `None` if the queue is empty, or held an ICMP error.
    pub fn receive(&mut self, buffer: &mut [u8]) -> Option<Received> {
        #[repr(align(8))]
        struct ControlBuffer([u8; 160]);

        let mut control = ControlBuffer([0; 160]);
        let mut buffers = [IoSliceMut::new(buffer)];
        let descriptor = self.socket.as_raw_fd();
        let message = socket::recvmsg::<SockaddrStorage>(
            descriptor,
            &mut buffers,
            Some(&mut control.0),
            MsgFlags::empty(),
        )
        .ok()?;
        let address = message.address?;
        let source = match address.as_sockaddr_in() {
            Some(address) => SocketAddr::from(*address),
            None => SocketAddr::from(*address.as_sockaddr_in6()?),
        };
        let mut segment_bytes = message.bytes;
        let mut new_overflow_count = 0;
        let mut age = Duration::ZERO;
        for control_message in message.cmsgs().into_iter().flatten() {
            match control_message {
                ControlMessageOwned::UdpGroSegments(size_bytes) => segment_bytes = size_bytes as usize,
                ControlMessageOwned::ScmTimestampns(time) => {
                    age = (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().unwrap_or_default();
                }
                ControlMessageOwned::RxqOvfl(count) => {
                    new_overflow_count = count.wrapping_sub(self.overflow_count);
                    self.overflow_count = count;
                }
                _ => {}
            }
        }
        let now = Instant::now();
        Some(Received {
            source,
            arrived_at: now.checked_sub(age).unwrap_or(now),
            size_bytes: message.bytes,
            segment_bytes: segment_bytes.max(1),
            new_overflow_count,
        })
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
    setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
    setsockopt(&socket, sockopt::RxqOvfl, &1)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    // MTU probes must be dropped, not fragmented.
    setsockopt(&socket, IpMtuDiscover, &libc::IP_PMTUDISC_PROBE)?;
    if address.is_ipv6() {
        setsockopt(&socket, Ipv6MtuDiscover, &libc::IPV6_PMTUDISC_PROBE)?;
    }
    Ok(socket.into())
}
