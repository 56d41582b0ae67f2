//! What [`crate::CatchUp`] exchanges with its replica and with peers.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{
    Channel, Checkpoint, Digest, EpochChain, EpochProof, HistoryItem, HistoryRequest, Instant, MemberSet,
    PinnedWindow, ResultRequest, SecretKey, Signature,
};

use crate::{
    BlockRequest, DiskQuery, GroupRuntime, HistoryPosition, Inventory, ServiceOutput, SlotId, StateSample,
};

/// The replica's state, which may advance between any two calls.
#[derive(Clone, Copy, Debug)]
pub struct CatchUpContext<'a> {
    pub now: Instant,
    pub key: &'a SecretKey,
    /// The delivered block, and the newest known epoch chain.
    pub position: HistoryPosition<'a>,
    /// The epochs of the delivered log.
    pub delivered_epochs: &'a EpochChain,
    /// The epoch of the signing state. It exceeds the delivered one after damage has set the log back.
    pub signing_epoch: u64,
    /// The other members that the replica keeps links with.
    pub peers: MemberSet,
    /// Linked replicas that the newest known epoch has dropped. They only supply the blocks before it.
    pub former_members: MemberSet,
    /// The round trip within which the replica reaches a quorum.
    pub round_trip: Duration,
}

/// Sent on the control stream, under frame credit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CatchUpFrame {
    Inventory(Inventory),
    /// The artifact kinds that the sender fetches. It restates all of its adverts after this frame, and so does the
    /// receiver.
    Subscription(Vec<u16>),
    /// Each entry overwrites the sender's advert for the slot.
    Adverts(Vec<(SlotId, Option<ArtifactContent>)>),
    /// The newest digests of the state of the sender's service, and the runtime that a quorum had last. They replace the
    /// previous ones.
    StateSamples(Vec<StateSample>, Option<GroupRuntime>),
    /// The sender's signatures of the results of single blocks, by height. It is sent as a datagram.
    ResultSignatures(Vec<(u64, Signature)>),
    /// See [`stockade_types::GapPins`]. The windows ascend, and replace the previous ones.
    PinnedWindows {
        signing_id: Option<Digest>,
        windows: Vec<(u64, PinnedWindow)>,
    },
}

/// The key of a need, and the body of the request for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum CatchUpRequest {
    History(HistoryRequest),
    /// The [`EpochProof`] of `epoch`, for a replica that cannot fetch the closing block.
    EpochProof {
        epoch: u64,
    },
    /// The slot's origin answers with its current artifact, even if that has another digest.
    Artifact {
        slot: SlotId,
        digest: Digest,
    },
    /// Stored blocks below the requester's head.
    Blocks(BlockRequest),
    /// Stored results of the service, or signatures of them.
    Results(ResultRequest),
    /// The summaries of the pinned window that ends at `last_height`.
    PinnedSummaries {
        last_height: u64,
    },
}

impl CatchUpRequest {
    /// Returns whether the holder answers from its disk, at a rate that its own configuration limits.
    pub fn is_paced(self) -> bool {
        matches!(self, Self::History(_) | Self::Blocks(_) | Self::Results(_) | Self::PinnedSummaries { .. })
    }
}

impl From<HistoryRequest> for CatchUpRequest {
    fn from(request: HistoryRequest) -> Self {
        Self::History(request)
    }
}

/// How the replica answers a peer's request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CatchUpResponse {
    /// The driver reads the response from storage, with [`crate::build_history_response`].
    Stored,
    /// `body` is `None` if the replica lacks the data or the peer's quota is spent.
    Ready { channel: Channel, body: Option<Bytes> },
}

#[derive(Clone, Debug)]
pub enum CatchUpEvent {
    /// For the driver.
    Service(ServiceOutput),
    /// For the driver. The items are verified.
    StoreItems(Vec<HistoryItem>),
    /// For the driver.
    QueryDisk(DiskQuery),
    /// A verified proof of the epoch after the newest known one. The replica appends it to its known chain, and
    /// links to that epoch's members.
    EpochProof(Arc<EpochProof>),
    /// A certified snapshot above the delivered height. The replica continues from `checkpoint` in `epoch`, which it
    /// knows, and outputs [`ServiceOutput::InstallCheckpoint`].
    Restored { checkpoint: Checkpoint, epoch: u64 },
    /// A recovery has abandoned the replica's log or known epochs. Repeated at each tick.
    HistoryAbandoned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ArtifactContent {
    pub digest: Digest,
    pub size_bytes: u32,
}

impl ArtifactContent {
    pub fn from_body(body: &[u8]) -> Self {
        Self { digest: Digest::of_parts("stockade/artifact", [body]), size_bytes: body.len() as u32 }
    }
}
