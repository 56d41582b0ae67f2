//! Block headers and proposals. A block carries no payload: it names one new tip for each lane that advanced.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, LaneId, Signature, read_varint, write_varint};

/// The `format_version` of a header whose block is executed under this release's rules. Earlier releases refuse it, so
/// their blocks keep their results. A closing header keeps [`crate::FORMAT_VERSION`], because clients decode it, and
/// its block has the rules of its parent.
/// Version 3 only adds the approvals of [extended parameters](crate::Parameters::is_extended) to version 2.
pub const RULES_VERSION: u16 = 3;
/// The first version whose rules of delivery and governance differ from those of [`crate::FORMAT_VERSION`].
pub const RULES_VERSION_2: u16 = 2;

/// Names a batch and, through the hash chain, its ancestors.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct LaneTip {
    pub lane: LaneId,
    pub sequence: u64,
    /// Charged bytes of the lane up to and including the batch.
    pub offset: u64,
    pub digest: Digest,
}

impl LaneTip {
    /// Returns the tip of a lane that has no batch.
    pub const fn empty(lane: LaneId) -> Self {
        Self { lane, sequence: 0, offset: 0, digest: Digest::ZERO }
    }
}

/// The first block has height 1, and its parent is the group id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockHeader {
    pub format_version: u16,
    pub group_id: Digest,
    pub epoch: u64,
    /// The view in which the block was first proposed.
    pub view: u64,
    pub height: u64,
    pub parent: Digest,
    pub timestamp_ms: u64,
    /// Level of the leaky bucket that enforces the group's capacity, after this block.
    pub backlog_bytes: u64,
    /// The new tips, in ascending order of lane. Each orders its ancestors above the lane's previous sequence.
    pub cut: Vec<LaneTip>,
    /// Digest of the next epoch if this block closes its epoch. Such a block has no child in its own epoch.
    pub next_epoch: Option<Digest>,
}

impl BlockHeader {
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/block", self)
    }

    /// Returns whether the header includes [`RULES_VERSION_2`], which then applies to its block and to all later ones.
    pub fn states_version_2_rules(&self) -> bool {
        (RULES_VERSION_2..=RULES_VERSION).contains(&self.format_version)
    }

    /// Returns whether a correct leader of this release may create the header.
    pub fn is_proposable(&self) -> bool {
        self.next_epoch.is_some() || self.format_version == RULES_VERSION
    }
}

/// What a vote refers to. The derived order ranks certificates: by epoch, then view, then height.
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
pub struct BlockRef {
    pub epoch: u64,
    /// The view of the vote. It exceeds the header's view only when a closing block is proposed again.
    pub view: u64,
    pub height: u64,
    pub digest: Digest,
}

/// A header with the prepare signature of the leader of `view`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Proposal {
    pub view: u64,
    pub header: BlockHeader,
    pub signature: Signature,
    /// Digest of `header`; computed, not encoded.
    #[borsh(skip)]
    pub digest: Digest,
}

impl Proposal {
    pub fn to_block_ref(&self) -> BlockRef {
        BlockRef {
            epoch: self.header.epoch,
            view: self.view,
            height: self.header.height,
            digest: self.digest,
        }
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (view, header, signature) = <(u64, BlockHeader, Signature)>::deserialize_reader(reader)?;
        Ok(Self { view, digest: header.compute_digest(), header, signature })
    }
}

/// A tip in a frame.
#[derive(BorshSerialize, BorshDeserialize)]
struct CompactTip(
    LaneId,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] u64,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] u64,
    Digest,
);

/// Encodes `proposal` for a frame, in which the sequence and the offset of each tip are varints.
pub fn write_compact_proposal(proposal: &Arc<Proposal>, writer: &mut impl io::Write) -> io::Result<()> {
    let to_compact = |tip: &LaneTip| CompactTip(tip.lane, tip.sequence, tip.offset, tip.digest);
    let cut: Vec<_> = proposal.header.cut.iter().map(to_compact).collect();
    let header = BlockHeader { cut: Vec::new(), ..proposal.header };
    BorshSerialize::serialize(&(proposal.view, header, proposal.signature, cut), writer)
}

pub fn read_compact_proposal(reader: &mut impl io::Read) -> io::Result<Arc<Proposal>> {
    let (view, header, signature, cut) =
        <(u64, BlockHeader, Signature, Vec<CompactTip>)>::deserialize_reader(reader)?;
    if !header.cut.is_empty() {
        let message = format!("the header of a compact proposal has {} tips; expected 0", header.cut.len());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let to_tip = |CompactTip(lane, sequence, offset, digest)| LaneTip { lane, sequence, offset, digest };
    let header = BlockHeader { cut: cut.into_iter().map(to_tip).collect(), ..header };
    Ok(Arc::new(Proposal { view, digest: header.compute_digest(), header, signature }))
}
