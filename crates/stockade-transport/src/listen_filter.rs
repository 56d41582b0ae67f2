//! Divides the listen socket among its sources, with a socket filter.
//!
//! A packet belongs to the member that it names if it has that member's [`DialTag`], or comes from the address of a
//! connection that was dialed, tagged or authenticated. Each member has a quota, and all other packets share one.
//! Invariant: the kernel drops the packets of an exhausted quota before they are queued, so they displace no others.
//! No filter is attached while every quota is available.
//! Memory: one rule per member.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, SocketAddr},
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX, BPF_MEM,
    BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_ST, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef};
use stockade_types::ReplicaId;

use crate::{
    Limits,
    dial_tag::{DIAL_TAG_OFFSET, DialTag, LONG_HEADER_SENDER_OFFSET},
    quic::{LONG_HEADER_BIT, SHORT_HEADER_SENDER_OFFSET},
    quota::ReadQuota,
    read_batch::Received,
    socket::Socket,
};

/// A filter's offsets count from the UDP header.
const UDP_HEADER_BYTES: usize = 8;
const IP_HEADER_OFFSET: u32 = SKF_NET_OFF as u32;
/// The scratch memory holds the source's IPv6 or IPv4-mapped address, its port, the bytes at the tag's offset, and its hash.
const PORT_INDEX: u32 = 4;
const TAG_INDEX: u32 = 5;
const HASH_INDEX: u32 = 7;
/// Two odd factors per word of an address. They are random, so a stranger cannot choose an address with a member's hash.
static HASH_FACTORS: LazyLock<[[u32; 2]; 5]> = LazyLock::new(|| {
    let state = RandomState::new();
    std::array::from_fn(|word| [0, 1].map(|round| state.hash_one((word, round)) as u32 | 1))
});
/// The kernel compiles a program for each change of the filter, so this bounds what a flooding source costs.
const MIN_PAUSE: Duration = Duration::from_millis(500);

/// What one source may send to the listen socket.
pub(crate) struct ListenQuota {
    pub read_quota: ReadQuota,
    /// Set while the filter drops the source's packets.
    resume_at: Option<Instant>,
}

impl ListenQuota {
    pub fn new(limits: &Limits, now: Instant) -> Self {
        Self { read_quota: ReadQuota::new(limits, true, now), resume_at: None }
    }

    pub fn charge_read(&mut self, received: &Received) {
        self.read_quota.charge_packets(received.get_packet_count(), received.size_bytes);
    }

    /// Pauses or resumes the source, and returns the end of its pause.
    pub fn poll_resume_time(&mut self, now: Instant) -> Option<Instant> {
        if self.resume_at.is_none_or(|time| time <= now) {
            let quota = &mut self.read_quota;
            self.resume_at =
                (!quota.is_available(now)).then(|| quota.get_resume_time(now).max(now + MIN_PAUSE));
        }
        self.resume_at
    }

    pub fn is_admitted(&self) -> bool {
        self.resume_at.is_none()
    }
}

#[derive(PartialEq, Eq)]
pub(crate) struct MemberRule {
    pub id: ReplicaId,
    pub tag: DialTag,
    pub addresses: Vec<SocketAddr>,
    pub is_admitted: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) struct FilterRules {
    pub members: Vec<MemberRule>,
    pub admits_others: bool,
}

#[derive(Default)]
pub(crate) struct ListenFilter {
    attached_rules: Option<FilterRules>,
}

impl ListenFilter {
    /// `None` admits every packet. So does the socket after an error.
    pub fn apply_rules(&mut self, socket: &Socket, rules: Option<FilterRules>) -> io::Result<()> {
        if rules == self.attached_rules {
            return Ok(());
        }
        match &rules {
            None => SockRef::from(socket).detach_filter()?,
            Some(rules) => {
                let program = compile_rules(rules);
                if SockRef::from(socket).attach_filter(&program).is_err() {
                    // During a replacement, both programs count toward `net.core.optmem_max`.
                    self.apply_rules(socket, None)?;
                    SockRef::from(socket).attach_filter(&program)?;
                }
            }
        }
        self.attached_rules = rules;
        Ok(())
    }
}

fn create_statement(code: u32, operand: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, operand)
}

/// Skips `skipped_count` instructions unless `comparison` holds. No block has 256, since a member has three addresses at most.
fn create_guard(comparison: u32, operand: u32, skipped_count: usize) -> SockFilter {
    SockFilter::new((BPF_JMP | comparison) as u16, 0, skipped_count as u8, operand)
}

fn create_verdict(is_admitted: bool) -> SockFilter {
    create_statement(BPF_RET, if is_admitted { u32::MAX } else { 0 })
}

/// The kernel drops a packet that ends before the loaded bytes.
fn create_load(size: u32, offset: u32) -> SockFilter {
    create_statement(BPF_LD | BPF_ABS | size, offset)
}

fn create_payload_load(size: u32, offset: usize) -> SockFilter {
    create_load(size, (UDP_HEADER_BYTES + offset) as u32)
}

fn compile_branch(
    comparison: u32,
    operand: u32,
    mut if_true: Vec<SockFilter>,
    if_false: Vec<SockFilter>,
) -> impl Iterator<Item = SockFilter> {
    if_true.push(create_statement(BPF_JMP | BPF_JA, if_false.len() as u32));
    [create_guard(comparison, operand, if_true.len())].into_iter().chain(if_true).chain(if_false)
}

/// Stores the results of `loads` in the scratch memory, from `first_index` on.
fn compile_stores<const N: usize>(first_index: u32, loads: [SockFilter; N]) -> Vec<SockFilter> {
    (first_index..).zip(loads).flat_map(|(index, load)| [load, create_statement(BPF_ST, index)]).collect()
}

/// Returns the value by which the filter compares a source address, so that each address takes one instruction.
/// It has 31 bits, because the kernel needs a second instruction for a larger operand.
pub(crate) fn hash_address(address: SocketAddr) -> u32 {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let octets = ip.octets();
    let words = octets.as_chunks().0.iter().copied().map(u32::from_be_bytes).chain([address.port().into()]);
    let mix_word = |hash: u32, (word, factors): (u32, &[u32; 2])| {
        factors.iter().fold(hash ^ word, |hash, &factor| {
            let product = hash.wrapping_mul(factor);
            product ^ (product >> 16)
        })
    };
    words.zip(HASH_FACTORS.iter()).fold(0, mix_word) >> 1
}

/// Computes [`hash_address`] of the source in the scratch memory.
fn compile_address_hash() -> Vec<SockFilter> {
    let copy_to_x = || create_statement(BPF_MISC | BPF_TAX, 0);
    let xor_with_x = || create_statement(BPF_ALU | BPF_XOR | BPF_X, 0);
    let mut program = vec![create_statement(BPF_LD | BPF_IMM, 0)];
    for (index, factors) in (0..).zip(HASH_FACTORS.iter()) {
        program.extend([create_statement(BPF_LDX | BPF_MEM, index), xor_with_x()]);
        for &factor in factors {
            program.extend([create_statement(BPF_ALU | BPF_MUL, factor), copy_to_x()]);
            program.extend([create_statement(BPF_ALU | BPF_RSH, 16), xor_with_x()]);
        }
    }
    program.extend([create_statement(BPF_ALU | BPF_RSH, 1), create_statement(BPF_ST, HASH_INDEX)]);
    program
}

/// Ends the program with the member's verdict if the source's address or tag matches, and else with `admits_others`.
fn compile_member_rule(member: &MemberRule, admits_others: bool) -> Vec<SockFilter> {
    let load_word = |index| create_statement(BPF_LD | BPF_MEM, index);
    let tag = u64::from_be_bytes(member.tag.0);
    let tag_check = [
        load_word(TAG_INDEX),
        create_guard(BPF_JEQ, (tag >> 32) as u32, 3),
        load_word(TAG_INDEX + 1),
        create_guard(BPF_JEQ, tag as u32, 1),
    ];
    let mut block = vec![load_word(HASH_INDEX)];
    for (later_count, &address) in member.addresses.iter().enumerate().rev() {
        let skipped_count = (later_count + tag_check.len()) as u8;
        block.push(SockFilter::new((BPF_JMP | BPF_JEQ) as u16, skipped_count, 0, hash_address(address)));
    }
    block.extend(tag_check);
    block.extend([member.is_admitted, admits_others].map(create_verdict));
    block
}

fn compile_rules(rules: &FilterRules) -> Vec<SockFilter> {
    let load_constant = |value| create_statement(BPF_LD | BPF_IMM, value);
    let load_ip_word = |offset| create_load(BPF_W, IP_HEADER_OFFSET + offset);
    let mut program = vec![create_load(BPF_B, IP_HEADER_OFFSET), create_statement(BPF_ALU | BPF_RSH, 4)];
    program.extend(compile_branch(
        BPF_JEQ,
        4,
        compile_stores(0, [load_constant(0), load_constant(0), load_constant(0xffff), load_ip_word(12)]),
        compile_stores(0, [8, 12, 16, 20].map(load_ip_word)),
    ));
    program.extend(compile_stores(PORT_INDEX, [create_load(BPF_H, 0)]));
    program.extend(compile_address_hash());
    let tag_loads = [0, 4].map(|offset| create_payload_load(BPF_W, DIAL_TAG_OFFSET + offset));
    program.extend(compile_stores(TAG_INDEX, tag_loads));
    program.push(create_payload_load(BPF_B, 0));
    program.extend(compile_branch(
        BPF_JSET,
        LONG_HEADER_BIT.into(),
        vec![create_payload_load(BPF_B, LONG_HEADER_SENDER_OFFSET)],
        vec![create_payload_load(BPF_B, SHORT_HEADER_SENDER_OFFSET)],
    ));
    for member in rules.members.iter().filter(|member| member.is_admitted != rules.admits_others) {
        let block = compile_member_rule(member, rules.admits_others);
        program.push(create_guard(BPF_JEQ, member.id.to_index() as u32, block.len()));
        program.extend(block);
    }
    program.push(create_verdict(rules.admits_others));
    program
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::read_batch::ReadBatch;

    /// Returns the indexes of the `packets` that `socket` receives. It must admit the last one.
    fn list_admitted(socket: &mut Socket, packets: &[(&UdpSocket, Vec<u8>)]) -> Vec<usize> {
        let port = socket.get_local_address().unwrap().port();
        for (index, (source, packet)) in packets.iter().enumerate() {
            let destination = (source.local_addr().unwrap().ip(), port);
            source.send_to(&[packet, &[index as u8][..]].concat(), destination).unwrap();
        }
        let (mut batch, mut indexes) = (ReadBatch::new(), Vec::new());
        let deadline = Instant::now() + Duration::from_secs(60);
        while !indexes.contains(&(packets.len() - 1)) {
            assert!(Instant::now() < deadline, "the last packet was dropped, indexes={indexes:?}");
            socket.receive_batch(&mut batch);
            indexes.extend(batch.list_reads().map(|(_, packet)| usize::from(packet[packet.len() - 1])));
        }
        indexes
    }

    fn create_dial(sender: u8, tag: [u8; 8]) -> Vec<u8> {
        [&[0xc0, 0, 0, 0, 1, 16, sender][..], &tag].concat()
    }

    fn create_short_packet(sender: u8) -> Vec<u8> {
        [&[0x40, sender][..], &[0; 20]].concat()
    }

    fn create_rule(index: u8, addresses: Vec<SocketAddr>, is_admitted: bool) -> MemberRule {
        MemberRule {
            id: ReplicaId::from_index(index.into()),
            tag: DialTag([index; 8]),
            addresses,
            is_admitted,
        }
    }

    #[test]
    fn selects_a_members_packets_by_tag_or_address() {
        for (listen_ip, source_ip) in [("0.0.0.0", "127.0.0.1"), ("::", "127.0.0.1"), ("::", "::1")] {
            if listen_ip == "::" && UdpSocket::bind("[::1]:0").is_err() {
                continue;
            }
            let mut socket = Socket::listen(SocketAddr::new(listen_ip.parse().unwrap(), 0), 1 << 17).unwrap();
            let [member, stranger] = [(); 2].map(|()| UdpSocket::bind((source_ip, 0)).unwrap());
            let packets = [
                (&stranger, create_dial(1, [1; 8])),
                (&member, create_dial(1, [0; 8])),
                (&member, create_short_packet(1)),
                (&stranger, create_dial(1, [1, 1, 1, 1, 1, 1, 1, 0])),
                (&stranger, create_dial(1, [2; 8])),
                (&stranger, create_short_packet(1)),
                (&member, create_short_packet(3)),
                (&stranger, create_dial(2, [2; 8])),
            ];
            let mut filter = ListenFilter::default();
            for (admits_others, expected) in [(false, &[0, 1, 2, 7][..]), (true, &[3, 4, 5, 6, 7])] {
                let members = vec![
                    create_rule(1, vec![member.local_addr().unwrap()], !admits_others),
                    create_rule(2, Vec::new(), true),
                ];
                filter.apply_rules(&socket, Some(FilterRules { members, admits_others })).unwrap();
                assert_eq!(list_admitted(&mut socket, &packets), expected, "{source_ip} to {listen_ip}");
            }
            filter.apply_rules(&socket, None).unwrap();
            assert_eq!(list_admitted(&mut socket, &packets).len(), packets.len());
        }
    }

    #[test]
    fn attaches_the_filter_of_the_largest_group() {
        let socket = Socket::listen("127.0.0.1:0".parse().unwrap(), 1 << 17).unwrap();
        let addresses = vec![socket.get_local_address().unwrap(); 3];
        let indexes = 1..stockade_types::MAX_MEMBERS;
        let members = indexes.map(|index| create_rule(index as u8, addresses.clone(), true)).collect();
        let rules = FilterRules { members, admits_others: false };
        ListenFilter::default().apply_rules(&socket, Some(rules)).expect("the kernel refuses the filter");
    }

    #[test]
    fn refused_program_leaves_no_earlier_one_attached() {
        let mut socket = Socket::listen("127.0.0.1:0".parse().unwrap(), 1 << 17).unwrap();
        let (stranger, mut filter) = (UdpSocket::bind("127.0.0.1:0").unwrap(), ListenFilter::default());
        // 1,000 rules exceed the kernel's limit of 4,096 instructions.
        for (rule_count, expected) in [(1, true), (1_000, false)] {
            let members = (0..rule_count).map(|_| create_rule(1, Vec::new(), true)).collect();
            let result = filter.apply_rules(&socket, Some(FilterRules { members, admits_others: false }));
            assert_eq!(result.is_ok(), expected);
        }
        assert_eq!(list_admitted(&mut socket, &[(&stranger, create_short_packet(1))]), [0]);
    }
}
