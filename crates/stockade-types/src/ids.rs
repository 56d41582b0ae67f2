//! Member and lane identifiers, member sets, thresholds and channels.

use std::{fmt, io, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::is_bug_planted;

/// Upper bound on the members of a group. Every member's [`ReplicaId`] is below it.
pub const MAX_MEMBERS: usize = 128;

/// Identifies a member. It is stable across epochs, so the ids of an epoch need not be dense.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize,
)]
#[serde(try_from = "u64")]
pub struct ReplicaId(u8);

/// A replica id was not below [`MAX_MEMBERS`].
#[derive(Debug, thiserror::Error)]
#[error("replica id {0} is not below the limit {MAX_MEMBERS}")]
pub struct ReplicaIdError(pub u64);

impl ReplicaId {
    /// Converts a locally chosen index. Use `try_from` for external input.
    ///
    /// # Panics
    /// If `index` is not below [`MAX_MEMBERS`].
    pub const fn from_index(index: usize) -> Self {
        assert!(index < MAX_MEMBERS, "replica index is not below MAX_MEMBERS");
        Self(index as u8)
    }

    pub const fn to_index(self) -> usize {
        self.0 as usize
    }

    /// Returns the id under which a client calls the follower at `index` of its configuration, if there is one for it.
    /// It is never a member's, decodes from no input, and must not enter a [`MemberSet`].
    pub fn from_follower_index(index: usize) -> Option<Self> {
        u8::try_from(MAX_MEMBERS.checked_add(index)?).ok().map(Self)
    }

    pub const fn to_follower_index(self) -> Option<usize> {
        self.to_index().checked_sub(MAX_MEMBERS)
    }
}

impl TryFrom<u64> for ReplicaId {
    type Error = ReplicaIdError;

    fn try_from(value: u64) -> Result<Self, ReplicaIdError> {
        if value < MAX_MEMBERS as u64 { Ok(Self(value as u8)) } else { Err(ReplicaIdError(value)) }
    }
}

impl BorshDeserialize for ReplicaId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u64::from(u8::deserialize_reader(reader)?)).map_err(io::Error::other)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies a lane: `2 * owner` is the owner's main lane and `2 * owner + 1` its bulk lane.
///
/// The bulk lane carries fragments of large messages, so that small messages never wait for them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct LaneId(pub u8);

/// Number of distinct [`LaneId`] values.
pub const MAX_LANES: usize = 2 * MAX_MEMBERS;

impl LaneId {
    pub const fn main_of(owner: ReplicaId) -> Self {
        Self(2 * owner.0)
    }

    pub const fn bulk_of(owner: ReplicaId) -> Self {
        Self(2 * owner.0 + 1)
    }

    /// Returns the main lane and the bulk lane of `owner`.
    pub const fn both_of(owner: ReplicaId) -> [Self; 2] {
        [Self::main_of(owner), Self::bulk_of(owner)]
    }

    pub const fn get_owner(self) -> ReplicaId {
        ReplicaId(self.0 / 2)
    }

    pub const fn is_bulk(self) -> bool {
        self.0 % 2 == 1
    }

    pub const fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// A set of members, iterated in ascending order of id.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberSet(u128);

impl MemberSet {
    pub const EMPTY: Self = Self(0);

    /// Returns whether `member` was absent.
    pub fn insert(&mut self, member: ReplicaId) -> bool {
        let was_absent = !self.contains(member);
        self.0 |= 1 << member.0;
        was_absent
    }

    pub fn remove(&mut self, member: ReplicaId) {
        self.0 &= !(1 << member.0);
    }

    #[must_use]
    pub fn with(mut self, member: ReplicaId) -> Self {
        self.insert(member);
        self
    }

    #[must_use]
    pub fn without(mut self, member: ReplicaId) -> Self {
        self.remove(member);
        self
    }

    pub fn contains(self, member: ReplicaId) -> bool {
        (self.0 >> member.0) & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = ReplicaId> {
        let mut remaining_bits = self.0;
        std::iter::from_fn(move || {
            let lowest_member =
                (remaining_bits != 0).then(|| ReplicaId(remaining_bits.trailing_zeros() as u8))?;
            remaining_bits &= remaining_bits - 1;
            Some(lowest_member)
        })
    }
}

/// Bit `i` stands for replica `i`.
impl From<u128> for MemberSet {
    fn from(bits: u128) -> Self {
        Self(bits)
    }
}

impl From<MemberSet> for u128 {
    fn from(members: MemberSet) -> Self {
        members.0
    }
}

impl FromIterator<ReplicaId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(members: I) -> Self {
        members.into_iter().fold(Self::EMPTY, Self::with)
    }
}

impl ops::BitOr for MemberSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl ops::BitAnd for MemberSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl ops::Sub for MemberSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(|member| member.0)).finish()
    }
}

/// Vote and complaint thresholds of one membership size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Thresholds {
    /// `n`.
    pub member_count: usize,
    /// `f = (n - 1) / 3`: the faulty members that the group tolerates.
    pub max_faulty: usize,
    /// `f + 1`: the smallest set that contains an honest member.
    pub one_honest: usize,
    /// `n / 2 + 1`.
    pub majority: usize,
    /// `q = 2n / 3 + 1`.
    pub quorum: usize,
    /// `c = n / 3 + 1`.
    pub complaint: usize,
}

impl Thresholds {
    pub fn from_member_count(member_count: usize) -> Self {
        let max_faulty = member_count.saturating_sub(1) / 3;
        Self {
            member_count,
            max_faulty,
            one_honest: max_faulty + 1,
            majority: member_count / 2 + 1,
            quorum: if is_bug_planted("quorum_of_half") {
                member_count / 2
            } else {
                2 * member_count / 3 + 1
            },
            complaint: member_count / 3 + 1,
        }
    }
}

/// Version of the packets and frames between replicas. Replicas with different versions refuse the link.
/// Signed and stored data have their own version.
pub const WIRE_VERSION: u32 = 6;
/// The UDP payload that every path must carry, and that of an MTU of 1,500, which no datagram packet exceeds.
pub const MIN_PACKET_BYTES: usize = 1200;
pub const MAX_PACKET_BYTES: usize = 1472;
/// What a datagram packet needs besides its frames, and what it needs for each frame.
pub const PACKET_OVERHEAD_BYTES: usize = 24;
pub const RECORD_HEADER_BYTES: usize = 2;
/// Largest frame on [`Channel::Datagram`].
pub const MAX_DATAGRAM_FRAME_BYTES: usize = MAX_PACKET_BYTES - PACKET_OVERHEAD_BYTES - RECORD_HEADER_BYTES;
/// Largest frame on [`Channel::Duplicated`] and [`Channel::Cumulative`]. It fits a packet on every path.
pub const MAX_DUPLICATED_FRAME_BYTES: usize = 1120;
/// The most consecutive packets that carry such a frame.
pub const MAX_COPY_COUNT: usize = 3;
/// A datagram frame of this size is limited by bytes, and a smaller one by `peer_datagrams_per_s`.
pub const MIN_LARGE_DATAGRAM_BYTES: usize = 512;
/// Largest frame on [`Channel::Protected`].
pub const MAX_PROTECTED_FRAME_BYTES: usize = 64 * 1024;

/// How a frame travels to a peer. The streams are in descending order of priority.
///
/// A frame arrives whole, at most once, and only on the connection for which it was sent. Any frame may be
/// dropped: the stream channels drop frames when their queue is full or the connection ends. The unreliable frames
/// for one peer between two flushes leave in one segmented send, if they fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Unreliable: the symbols of a slice. Waits for the uplink, in order with [`Self::Protected`]. A frame that
    /// exceeds the path's MTU takes two packets, and arrives as a protected one.
    Datagram,
    /// Like [`Self::Datagram`], as which it arrives, but it is in two or three packets and never waits: prepare votes.
    Duplicated,
    /// Like [`Self::Duplicated`], with one copy on a link without loss: commit votes. For a frame whose loss delays
    /// only its receiver, and only until the next such frame.
    Cumulative,
    /// Unreliable datagrams with parity shards: proposals, and batches to the leader.
    Protected,
    /// Ordered stream: requests, certificates and view changes.
    Control,
    /// Ordered stream: slices and batches that are too large for datagrams.
    Batch,
    /// Ordered stream: responses to requests.
    Repair,
    /// Ordered stream: fragments of large messages, and service artifacts.
    Bulk,
    /// Ordered stream: history and snapshots.
    Sync,
}
