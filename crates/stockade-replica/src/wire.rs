//! The frames that replicas exchange. The transport negotiates their version and authenticates their sender.
//!
//! A frame is one tag byte and a Borsh body. Batches, shards and responses end with raw bytes, which are never copied.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use stockade_consensus::{NewView, Report, Vote};
use stockade_gossip::{Advert, CreditHeader};
use stockade_types::{
    BatchStatement, CommitStatement, Digest, HistoryRequest, LaneId, LaneTip, MemberSet, PrepareStatement,
    Proposal, ReplicaId, Signature, encode,
};

pub use crate::erasure::{MAX_RUN_BYTES, Manifest, compute_shard_digest, encode_shards};

/// Upper bound on the lanes for which a status grants credit: the receiver's own two, and those it should relay.
pub const MAX_LANE_CREDITS: usize = 6;
/// Upper bound on the votes of a status.
pub const MAX_STATUS_VOTES: usize = 6;

/// What a suspicion rests on, which decides how other members count it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SuspicionKind {
    /// The suspicions of other members.
    #[default]
    Indirect,
    /// A silence that is about to reach the timeout. It counts only for a member whose own timeout has passed.
    Early,
    /// The sender's commit latency. Members that cannot measure their own may join.
    SlowCommits,
    /// The leader's own conduct toward the sender. All members may join.
    Accusation,
}

/// A replica's position and its opinion of the leader. Each status replaces the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub epoch: u64,
    pub view: u64,
    /// Height of the newest delivered block.
    pub height: u64,
    /// The sender's wall clock.
    pub clock_ms: u64,
    pub is_voter: bool,
    /// The sender is about to stop, and asks not to lead.
    pub is_draining: bool,
    /// Whether the sender has verified the start of `view`.
    pub has_anchor: bool,
    /// The sender has irrevocably voted to leave every view below this one.
    pub next_view: u64,
    /// The sender suspects the leader of every view below this one. Retractable.
    pub suspected_until: u64,
    pub suspicion_kind: SuspicionKind,
    /// The round trip within which the sender reaches a quorum.
    pub quorum_round_trip_ms: u16,
    pub leader_round_trip_ms: u16,
    /// The recent peak of the sender's own delays in syncs and wake-ups.
    pub noise_ms: u8,
    /// Whether the sender gets so few votes that one lost vote delays its certificates.
    pub lacks_spare_votes: bool,
    /// If false, the sender's adverts wait for its next vote.
    pub are_adverts_prompt: bool,
    /// The members whose lanes recently delayed the sender's votes.
    pub late_lanes: MemberSet,
    /// The members whose main lane keeps delaying the sender's votes.
    pub obstructing_lanes: MemberSet,
}

/// The cumulative state that a replica sends to each peer in datagrams.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub position: Position,
    /// Standing requests: the receiver may send each lane's batches up to this offset.
    pub lane_credits: Vec<(LaneId, u64)>,
    /// A standing request: the receiver may relay the leader's proposals.
    pub requests_proposals: bool,
    /// The sender's own votes in `position.view`.
    pub votes: Vec<Vote>,
    /// The sender has synced each of these tips and all its unordered ancestors. The slot is the lane id.
    pub adverts: Vec<Advert>,
}

/// Returns what the tag of a lane advert covers.
pub fn get_advert_identity(tip: &LaneTip) -> [u8; 48] {
    let mut identity = [0; 48];
    identity[..8].copy_from_slice(&tip.sequence.to_le_bytes());
    identity[8..16].copy_from_slice(&tip.offset.to_le_bytes());
    identity[16..].copy_from_slice(&tip.digest.0);
    identity
}

/// What a request asks for. A holder may answer with only the first elements of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Artifact {
    /// A proposal and its ancestors, `count` in all, in descending order: a `Vec<Proposal>`.
    Proposals {
        height: u64,
        digest: Digest,
        count: u8,
    },
    /// Encoded batches from `last` down to `first`: a `Vec<Bytes>`. Without `digest`, the owner's signature of the
    /// last batch authenticates them.
    Batches {
        lane: LaneId,
        first: u64,
        last: u64,
        digest: Option<Digest>,
    },
    History(HistoryRequest),
    Service(crate::SyncRequest),
}

/// The newest statements that a replica holds from one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewestStatements {
    pub prepare: Option<(PrepareStatement, Signature)>,
    pub commit: Option<(CommitStatement, Signature)>,
    /// Of the main lane and of the bulk lane.
    pub batches: [Option<(BatchStatement, Signature)>; 2],
}

/// The frames that spend frame credit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Control {
    Status(Status),
    Request {
        request_id: u64,
        artifact: Artifact,
    },
    Report(Report),
    NewView(Arc<NewView>),
    /// Asks for the newest statements that the receiver holds from the sender.
    Query {
        nonce: Digest,
    },
    Answer {
        nonce: Digest,
        epoch: u64,
        statements: Box<NewestStatements>,
    },
    /// A governance record for the receiver's lane, from a member that cannot use its own.
    Record(Bytes),
    /// A member's vote for a block that did not become final, for comparison with the receiver's copy.
    Dissent {
        epoch: u64,
        view: u64,
        signer: ReplicaId,
        vote: Vote,
    },
    Service(crate::SyncFrame),
    /// The certificate of the block that closed the sender's previous epoch.
    Closing(Arc<stockade_types::Certificate>),
    /// The newest blocks up to the prepared block of the report or view start that follows.
    Ancestors(Vec<Arc<Proposal>>),
}

/// One erasure-coded part of the run of a lane's batches that ends at `end_offset`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub lane: LaneId,
    pub end_offset: u64,
    /// Present from the owner to a relay, and absent from a relay to the other members.
    pub manifest: Option<Arc<Manifest>>,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Control {
        credit: CreditHeader,
        body: Control,
    },
    /// An encoded batch, sent under a standing request.
    Batch(Bytes),
    /// `body` is `None` if the holder lacks the artifact or the requester's quota is spent.
    Response {
        request_id: u64,
        body: Option<Bytes>,
    },
    Proposal(Arc<Proposal>),
    /// Sent instead of a status by a replica that has no frame credit.
    Credit(CreditHeader),
    Shard(Shard),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("frame is malformed")]
pub struct MalformedFrame;

impl Frame {
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Control { credit, body } => encode(&(0u8, credit, body)),
            Self::Batch(encoding) => [&[1], &encoding[..]].concat(),
            Self::Response { request_id, body } => {
                [&encode(&(2u8, request_id, body.is_some())), body.as_deref().unwrap_or_default()].concat()
            }
            Self::Proposal(proposal) => encode(&(3u8, proposal)),
            Self::Credit(credit) => encode(&(4u8, credit)),
            Self::Shard(Shard { lane, end_offset, manifest, bytes }) => {
                [&encode(&(5u8, lane, end_offset, manifest)), &bytes[..]].concat()
            }
        }
        .into()
    }

    pub fn decode(frame: Bytes) -> Result<Self, MalformedFrame> {
        Self::read_frame(frame).map_err(|_| MalformedFrame)
    }

    fn read_frame(mut frame: Bytes) -> std::io::Result<Self> {
        let invalid = || Err(std::io::ErrorKind::InvalidData.into());
        match frame.try_get_u8()? {
            0 => match borsh::from_slice(&frame)? {
                (_, Control::Status(status)) if !status.is_within_limits(frame.len()) => invalid(),
                (credit, body) => Ok(Self::Control { credit, body }),
            },
            1 => Ok(Self::Batch(frame)),
            2 => match (frame.try_get_u64_le()?, frame.try_get_u8()?) {
                (request_id, 0) if frame.is_empty() => Ok(Self::Response { request_id, body: None }),
                (request_id, 1) => Ok(Self::Response { request_id, body: Some(frame) }),
                _ => invalid(),
            },
            3 => Ok(Self::Proposal(borsh::from_slice(&frame)?)),
            4 => Ok(Self::Credit(borsh::from_slice(&frame)?)),
            5 if frame.len() as u64 <= MAX_RUN_BYTES => {
                let mut unread = &frame[..];
                let (lane, end_offset, manifest) = BorshDeserialize::deserialize(&mut unread)?;
                Ok(Self::Shard(Shard { lane, end_offset, manifest, bytes: frame.slice_ref(unread) }))
            }
            _ => invalid(),
        }
    }
}

impl Status {
    fn is_within_limits(&self, encoded_bytes: usize) -> bool {
        encoded_bytes < stockade_types::MAX_DATAGRAM_FRAME_BYTES
            && self.votes.len() <= MAX_STATUS_VOTES
            && self.lane_credits.len() <= MAX_LANE_CREDITS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members with equal versions blame each other for a frame that does not decode.
    #[test]
    fn status_size_changes_only_with_the_format_version() {
        assert_eq!((stockade_types::FORMAT_VERSION, encode(&Status::default()).len()), (1, 104));
    }
}
