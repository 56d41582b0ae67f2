//! The configuration of one epoch: members, keys, addresses, parameters and leader order.

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Digest, FORMAT_VERSION, MemberSet, Parameters, PublicKey, ReplicaId, encode,
    epoch_error::EpochError,
    epoch_format::{EXTENDED_EPOCH_VERSION, MAX_NAME_BYTES, MIN_MEMBERS, RECOVERED_EPOCH_VERSION},
};

/// Upper bound on [`Epoch::kept_blocks`]. It exceeds the depth of a voter's pipeline, below which a prepared chain is final.
pub const MAX_KEPT_BLOCKS: usize = 256;
/// Its first byte is the tag of no [`crate::Record`].
const KEPT_BLOCKS_PREFIX: &[u8] = b"stockade/kept-blocks";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub replica: ReplicaId,
    pub public_key: PublicKey,
    /// Advertised UDP `host:port` for peers.
    pub peer_address: String,
    /// Advertised TCP `host:port` for clients.
    pub api_address: String,
    /// Number of the epoch in which the member last joined or rejoined. Its batches carry this value.
    #[serde(default)]
    pub incarnation: u64,
    /// Nonce of the rejoin request that started this incarnation, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejoin_nonce: Option<Digest>,
}

/// A block that a recovery has appended without a certificate. The lost history may have certified another at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptBlock {
    pub height: u64,
    pub digest: Digest,
}

impl KeptBlock {
    /// Returns the body of the record batch in which a recovery's block states `blocks`.
    pub fn encode_entry(blocks: &[Self]) -> Vec<u8> {
        [KEPT_BLOCKS_PREFIX, &encode(&blocks)].concat()
    }

    /// Returns `None` unless `entry` is a result of [`Self::encode_entry`] with at most [`MAX_KEPT_BLOCKS`] blocks.
    pub fn decode_entry(entry: &[u8]) -> Option<Vec<Self>> {
        let blocks: Vec<Self> = borsh::from_slice(entry.strip_prefix(KEPT_BLOCKS_PREFIX)?).ok()?;
        (blocks.len() <= MAX_KEPT_BLOCKS).then_some(blocks)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    pub format_version: u16,
    pub name: String,
    /// 0 for the first epoch, whose digest is the group id.
    pub number: u64,
    /// Digest of the previous epoch. In epoch 0 it is a random value that makes the group id unique.
    pub previous: Digest,
    /// The leader of view `v` is `leader_order[v % leader_order.len()]`.
    pub leader_order: Vec<ReplicaId>,
    pub parameters: Parameters,
    /// In ascending order of `replica`.
    pub members: Vec<Member>,
    /// Empty unless a recovery starts this epoch. It is encoded from [`RECOVERED_EPOCH_VERSION`] on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_blocks: Vec<KeptBlock>,
}

impl BorshSerialize for Epoch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { format_version, name, number, previous, leader_order, parameters, members, kept_blocks } =
            self;
        let base_values = parameters.get_base_values();
        borsh::to_writer(
            &mut *writer,
            &(format_version, name, number, previous, leader_order, base_values, members),
        )?;
        if matches!(*format_version, RECOVERED_EPOCH_VERSION | EXTENDED_EPOCH_VERSION) {
            borsh::to_writer(&mut *writer, kept_blocks)?;
        }
        if *format_version == EXTENDED_EPOCH_VERSION {
            borsh::to_writer(writer, &parameters.get_extended_values())?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Epoch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (format_version, name, number, previous, leader_order, base_values, members) =
            BorshDeserialize::deserialize_reader(reader)?;
        let kept_blocks = match format_version {
            RECOVERED_EPOCH_VERSION | EXTENDED_EPOCH_VERSION => Vec::deserialize_reader(reader)?,
            _ => Vec::new(),
        };
        let parameters =
            Parameters::read_values(base_values, format_version == EXTENDED_EPOCH_VERSION, reader)?;
        Ok(Self { format_version, name, number, previous, leader_order, parameters, members, kept_blocks })
    }
}

impl Epoch {
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/epoch", self)
    }

    /// Replaces the parameters, and raises `format_version` if they need that.
    pub fn set_parameters(&mut self, parameters: Parameters) {
        self.format_version = self.format_version.max(parameters.get_min_epoch_version());
        self.parameters = parameters;
    }

    /// Makes this the epoch that a recovery starts, whose version changes the signing id.
    pub fn mark_recovered(&mut self, kept_blocks: Vec<KeptBlock>) {
        self.format_version = self.format_version.max(RECOVERED_EPOCH_VERSION);
        self.kept_blocks = kept_blocks;
    }

    pub fn get_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.replica == replica)
    }

    pub fn get_member_set(&self) -> MemberSet {
        self.members.iter().map(|member| member.replica).collect()
    }

    /// Fails if more than `tolerated_count` members have a key of small order.
    ///
    /// Whatever creates a group or adds a key passes 0. An adopted epoch may have such keys, since format version 1
    /// accepts them; each counts as a faulty member.
    pub fn check_key_orders(&self, tolerated_count: usize) -> Result<(), EpochError> {
        let mut members = self.members.iter().filter(|member| member.public_key.has_small_order());
        members.nth(tolerated_count).map_or(Ok(()), |&Member { replica, public_key, .. }| {
            Err(EpochError::SmallOrderKey { replica, public_key })
        })
    }

    /// Checks everything except the keys' encoding, which [`crate::Membership::new`] checks.
    pub(crate) fn validate(&self) -> Result<(), EpochError> {
        if !(FORMAT_VERSION..=EXTENDED_EPOCH_VERSION).contains(&self.format_version) {
            return Err(EpochError::UnsupportedVersion(self.format_version));
        }
        // The digest of an earlier version does not cover the extended parameters.
        if self.format_version < self.parameters.get_min_epoch_version() {
            return Err(EpochError::ExtendedParameters(self.format_version));
        }
        // The digest of version 1 does not cover `kept_blocks`.
        let maximum = if self.format_version >= RECOVERED_EPOCH_VERSION { MAX_KEPT_BLOCKS as u64 } else { 0 };
        let value = self.kept_blocks.len() as u64;
        if value > maximum {
            return Err(EpochError::OutOfRange { name: "length of kept_blocks", value, minimum: 0, maximum });
        }
        if self.members.len() < MIN_MEMBERS {
            return Err(EpochError::TooFewMembers(self.members.len()));
        }
        if let Some(pair) = self.members.windows(2).find(|pair| pair[0].replica >= pair[1].replica) {
            return Err(EpochError::MemberOrder(pair[1].replica));
        }
        let mut public_keys = BTreeSet::new();
        if let Some(member) = self.members.iter().find(|member| !public_keys.insert(member.public_key)) {
            return Err(EpochError::DuplicateKey(member.replica));
        }
        let addresses = self.members.iter().flat_map(|member| [&member.peer_address, &member.api_address]);
        if let Some(name) = addresses.chain([&self.name]).find(|name| name.len() > MAX_NAME_BYTES) {
            return Err(EpochError::NameTooLong(name.len()));
        }
        let (members, mut leaders) = (self.get_member_set(), MemberSet::EMPTY);
        if let Some(&leader) =
            self.leader_order.iter().find(|&&id| !members.contains(id) || !leaders.insert(id))
        {
            return Err(EpochError::InvalidLeader(leader));
        }
        let max_faulty = crate::Thresholds::from_member_count(members.len()).max_faulty;
        if leaders.len() <= max_faulty {
            return Err(EpochError::TooFewLeaders { length: leaders.len(), max_faulty });
        }
        self.parameters.validate()
    }
}
