//! Receives several reads of a socket in one system call, into buffers that all sockets share.
//!
//! Rationale: `nix::recvmmsg` cannot reuse its headers, because the kernel shortens their lengths. Its five allocations
//! per call cost a fifth of the call. Memory: only the pages that reads have filled are resident.

use std::{
    net::{IpAddr, SocketAddr, SocketAddrV6},
    os::fd::{AsRawFd, BorrowedFd},
    time::{Duration, Instant, SystemTime},
};

use nix::libc;

use crate::route::Route;

/// Without receive offload a read is one packet, and a slice has about twenty.
const MAX_BATCH_READS: usize = 24;
/// The largest read, and an offset that keeps the starts of the reads in different cache sets.
const READ_BYTES: usize = (1 << 16) + 1536;
const CONTROL_BYTES: usize = 160;

/// Packets of one source, each `segment_bytes` long except the last.
pub(crate) struct Received {
    pub route: Route,
    /// When the kernel received them.
    pub arrived_at: Instant,
    pub size_bytes: usize,
    pub segment_bytes: usize,
    pub new_overflow_count: u32,
}

impl Received {
    pub fn get_packet_count(&self) -> usize {
        self.size_bytes.div_ceil(self.segment_bytes).max(1)
    }
}

/// What the kernel writes beside the packets of one read.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
struct Metadata {
    control: [u8; CONTROL_BYTES],
    address: [u8; size_of::<libc::sockaddr_in6>()],
}

pub(crate) struct ReadBatch {
    buffer: Box<[u8]>,
    metadata: Box<[Metadata; MAX_BATCH_READS]>,
    /// `None` for a read without a source address.
    reads: Vec<Option<Received>>,
}

fn read_field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// Parses a `sockaddr_in` or a `sockaddr_in6`.
fn parse_address(bytes: &[u8]) -> Option<SocketAddr> {
    let port = u16::from_be_bytes(read_field(bytes, 2)?);
    match u16::from_ne_bytes(read_field(bytes, 0)?).into() {
        libc::AF_INET => Some((read_field::<4>(bytes, 4)?, port).into()),
        libc::AF_INET6 => {
            let [flow_label, scope_id] =
                [read_field(bytes, 4)?, read_field(bytes, 24)?].map(u32::from_ne_bytes);
            Some(SocketAddrV6::new(read_field::<16>(bytes, 8)?.into(), port, flow_label, scope_id).into())
        }
        _ => None,
    }
}

/// Splits the next `cmsghdr` off `control`, and returns its level and type, and its data.
fn split_control_message<'a>(control: &mut &'a [u8]) -> Option<([libc::c_int; 2], &'a [u8])> {
    const WORD_BYTES: usize = size_of::<usize>();
    let size_bytes = usize::from_ne_bytes(read_field(control, 0)?);
    let kind = [read_field(control, WORD_BYTES)?, read_field(control, WORD_BYTES + 4)?];
    let data = control.get(size_of::<libc::cmsghdr>()..size_bytes)?;
    *control = control.get(size_bytes.next_multiple_of(WORD_BYTES)..).unwrap_or_default();
    Some((kind.map(libc::c_int::from_ne_bytes), data))
}

/// Parses a `timespec`, whose two fields have 32 or 64 bits.
fn parse_time(data: &[u8]) -> Option<SystemTime> {
    let (seconds, nanoseconds) = data.split_at(data.len() / 2);
    let [seconds, nanoseconds] = [seconds, nanoseconds].map(|field| {
        (read_field(field, 0).map(u64::from_ne_bytes))
            .or(read_field(field, 0).map(u32::from_ne_bytes).map(u64::from))
    });
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds?) + Duration::from_nanos(nanoseconds?))
}

impl ReadBatch {
    pub fn new() -> Self {
        Self {
            buffer: vec![0; MAX_BATCH_READS * READ_BYTES].into(),
            metadata: Box::new([Metadata { control: [0; _], address: [0; _] }; _]),
            reads: Vec::new(),
        }
    }

    pub fn list_reads(&mut self) -> impl Iterator<Item = (&mut Received, &mut [u8])> {
        self.reads.iter_mut().zip(self.buffer.chunks_mut(READ_BYTES)).filter_map(|(received, buffer)| {
            let received = received.as_mut()?;
            let size_bytes = received.size_bytes;
            Some((received, &mut buffer[..size_bytes]))
        })
    }

    /// Fills the buffers, and yields the lengths of each read's packets, address and control messages.
    #[expect(
        unsafe_code,
        reason = "no library receives a batch with its control messages without allocating"
    )]
    fn call_kernel(
        &mut self,
        socket: BorrowedFd,
        max_count: usize,
    ) -> impl Iterator<Item = [usize; 3]> + use<> {
        // SAFETY: both are C structures of integers and pointers, for which zero is valid.
        let (mut headers, mut vectors): ([libc::mmsghdr; MAX_BATCH_READS], [libc::iovec; MAX_BATCH_READS]) =
            unsafe { std::mem::zeroed() };
        let buffers = self.buffer.chunks_mut(READ_BYTES).zip(self.metadata.iter_mut());
        for ((header, vector), (buffer, metadata)) in headers.iter_mut().zip(&mut vectors).zip(buffers) {
            *vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
            let (header, Metadata { control, address }) = (&mut header.msg_hdr, metadata);
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            (header.msg_name, header.msg_namelen) = (address.as_mut_ptr().cast(), address.len() as _);
            (header.msg_control, header.msg_controllen) = (control.as_mut_ptr().cast(), control.len() as _);
        }
        let max_count = max_count.min(MAX_BATCH_READS) as _;
        // SAFETY: `headers` has `max_count` entries or more. Each points to distinct buffers of the stated lengths, which
        // outlive the call.
        let count = unsafe {
            libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), max_count, 0, std::ptr::null_mut())
        };
        (0..count.max(0) as usize).map(move |index| {
            let libc::mmsghdr { msg_len, msg_hdr } = &headers[index];
            [*msg_len as _, msg_hdr.msg_namelen as _, msg_hdr.msg_controllen as _]
        })
    }

    /// Replaces the content by the oldest reads of `socket`, at most `max_count`. An ICMP error leaves it empty.
    /// `overflow_count` is the kernel's cumulative count, as last reported.
    ///
    /// Returns whether the queue may hold more.
    pub fn receive_reads(
        &mut self,
        socket: BorrowedFd,
        max_count: usize,
        local_ip: Option<IpAddr>,
        overflow_count: &mut u32,
    ) -> bool {
        let lengths = self.call_kernel(socket, max_count);
        // In this order, a preemption between the two calls cannot date a packet before its arrival.
        let (system_time, now) = (SystemTime::now(), Instant::now());
        let describe_read =
            |([size_bytes, address_bytes, control_bytes], metadata): ([usize; 3], &Metadata)| {
                let mut route =
                    Route { local_ip, remote: parse_address(metadata.address.get(..address_bytes)?)? };
                let (mut segment_bytes, mut new_overflow_count, mut age) = (size_bytes, 0, Duration::ZERO);
                let mut control = metadata.control.get(..control_bytes)?;
                while let Some((kind, data)) = split_control_message(&mut control) {
                    match kind {
                        [libc::SOL_UDP, libc::UDP_GRO] => {
                            segment_bytes = u32::from_ne_bytes(read_field(data, 0)?) as usize
                        }
                        [libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS] => {
                            age = system_time.duration_since(parse_time(data)?).unwrap_or_default()
                        }
                        [libc::IPPROTO_IP, libc::IP_PKTINFO] => {
                            let offset = std::mem::offset_of!(libc::in_pktinfo, ipi_addr);
                            route.local_ip = Some(read_field::<4>(data, offset)?.into());
                        }
                        [libc::IPPROTO_IPV6, libc::IPV6_PKTINFO] => {
                            route.local_ip = Some(read_field::<16>(data, 0)?.into())
                        }
                        [libc::SOL_SOCKET, libc::SO_RXQ_OVFL] => {
                            let count = u32::from_ne_bytes(read_field(data, 0)?);
                            new_overflow_count = count.wrapping_sub(std::mem::replace(overflow_count, count));
                        }
                        _ => {}
                    }
                }
                let arrived_at = now.checked_sub(age).unwrap_or(now);
                Some(Received {
                    route,
                    arrived_at,
                    size_bytes,
                    segment_bytes: segment_bytes.max(1),
                    new_overflow_count,
                })
            };
        self.reads.clear();
        self.reads.extend(lengths.zip(self.metadata.iter()).map(describe_read));
        self.reads.len() == max_count.min(MAX_BATCH_READS)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::socket::Socket;

    /// The single packet comes first, so the next read needs more control bytes than the same header last had.
    #[test]
    fn reads_have_their_route_time_and_segments_for_both_address_families() {
        for (listen_address, ip) in [("0.0.0.0:0", "127.0.0.2"), ("[::]:0", "::1")] {
            let mut receiver = Socket::listen(listen_address.parse().unwrap(), 1 << 17).unwrap();
            let ip: IpAddr = ip.parse().unwrap();
            let route =
                Route { local_ip: None, remote: (ip, receiver.get_local_address().unwrap().port()).into() };
            let (sender, mut batch) = (Socket::listen((ip, 0).into(), 1 << 17).unwrap(), ReadBatch::new());
            for (size_bytes, segment_bytes) in [(70, None), (250, Some(100))] {
                let (packets, sent_at) = (Vec::from_iter(0..size_bytes), Instant::now());
                sender.send(route, &packets, segment_bytes);
                while receiver.receive_batch(&mut batch) || batch.reads.is_empty() {
                    assert!(sent_at.elapsed() < Duration::from_secs(60), "no packet arrived at {ip}");
                }
                let (received, content) = batch.list_reads().next().unwrap();
                assert_eq!(content, packets);
                assert_eq!(
                    received.route,
                    Route { local_ip: Some(ip), remote: sender.get_local_address().unwrap() }
                );
                assert_eq!(received.segment_bytes, segment_bytes.unwrap_or(packets.len()));
                assert!((sent_at..=Instant::now()).contains(&received.arrived_at));
            }
        }
    }

    #[test]
    fn overflows_are_reported_once() {
        let mut receiver = Socket::listen("127.0.0.1:0".parse().unwrap(), 1 << 12).unwrap();
        let (sender, mut batch) = (UdpSocket::bind("127.0.0.1:0").unwrap(), ReadBatch::new());
        let (mut read_count, mut overflow_count) = (0, 0);
        for send_count in [100, 1, 1] {
            (0..send_count)
                .for_each(|_| _ = sender.send_to(&[0; 1000], receiver.get_local_address().unwrap()));
            receiver.receive_batch(&mut batch);
            for (received, _) in batch.list_reads() {
                (read_count, overflow_count) = (read_count + 1, overflow_count + received.new_overflow_count);
            }
        }
        assert!(overflow_count > 0 && read_count + overflow_count == 102, "{read_count} + {overflow_count}");
    }
}
