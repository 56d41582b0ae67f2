//! Batches: the signed, hash-chained elements of a lane.
//!
//! Invariant: a [`Batch`] value is well formed and its digest was computed from its content. Its signature is
//! not checked on decoding, because a batch that is named by its digest needs none.
//! Encoding: [`BatchHeader`], signature, body.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, FORMAT_VERSION, LaneId, LaneTip, MAX_MESSAGE_BYTES, Membership, Message, MessageError, SecretKey,
    Signature, Statement, UnhashedMessage, encode, parameters::BULK_WINDOW_BYTES,
};

/// Encoded size of the header and the signature.
pub const BATCH_PREFIX_BYTES: usize = 60 + 64;
/// Upper bound on a batch's body. A batch of this size fits a protected frame.
pub const MAX_BATCH_BODY_BYTES: usize = 60 << 10;
/// A message with a longer encoding travels as fragments in the bulk lane.
pub const MAX_INLINE_MESSAGE_BYTES: usize = 32 << 10;
/// Fixed charge per batch, which covers its header, its signature and its table entries.
pub const BATCH_CHARGE_BYTES: u64 = 512;
/// Minimum charge per message, which covers hashing and deduplication.
pub const MIN_MESSAGE_CHARGE_BYTES: u64 = 256;
/// Minimum charge per governance record, which covers its signature checks.
pub const MIN_RECORD_CHARGE_BYTES: u64 = 16 << 10;
const _: () = assert!(
    (MAX_MESSAGE_BYTES + MAX_MESSAGE_BYTES.div_ceil(MAX_BATCH_BODY_BYTES) * BATCH_CHARGE_BYTES as usize)
        < BULK_WINDOW_BYTES as usize
);
const _: () = assert!(BATCH_PREFIX_BYTES + MAX_BATCH_BODY_BYTES < crate::MAX_PROTECTED_FRAME_BYTES);

/// What a batch's body contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchKind {
    /// Concatenated messages. Main lane only.
    Messages,
    /// One governance record. A correct member uses the bulk lane only while its main lane has a gap.
    Record,
    /// A part of a large message that the next batch continues. Bulk lane only.
    Fragment,
    /// The last part of a large message. Bulk lane only.
    LastFragment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub format_version: u16,
    pub lane: LaneId,
    pub kind: BatchKind,
    /// The owner's [`crate::Member::incarnation`].
    #[borsh(serialize_with = "write_incarnation", deserialize_with = "read_incarnation")]
    pub incarnation: u64,
    /// Drawn at each start of the owner's process, because a start from a stale disk cannot know which sequences an
    /// earlier one has signed. Release 0.1 wrote 0.
    pub start_id: u32,
    /// 1 for a lane's first batch. Sequence numbers continue across incarnations.
    pub sequence: u64,
    /// Charged bytes of the lane up to and including this batch.
    pub offset: u64,
    /// Digest of the previous batch, or zero for the first.
    pub parent: Digest,
}

/// The statement that a lane's owner signs for each batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BatchStatement {
    pub lane: LaneId,
    #[borsh(serialize_with = "write_incarnation", deserialize_with = "read_incarnation")]
    pub incarnation: u64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub start_id: u32,
    pub sequence: u64,
    pub digest: Digest,
}

/// What a verifier needs, beside a tip and the membership, to check that the lane's owner signed the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipSignature {
    pub start_id: u32,
    pub signature: Signature,
}

/// An incarnation is encoded in 32 bits. With the `start_id` that follows, those are the 64 bits of release 0.1.
fn write_incarnation(incarnation: &u64, writer: &mut impl io::Write) -> io::Result<()> {
    BorshSerialize::serialize(&u32::try_from(*incarnation).unwrap_or(u32::MAX), writer)
}

fn read_incarnation(reader: &mut impl io::Read) -> io::Result<u64> {
    u32::deserialize_reader(reader).map(u64::from)
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

impl Statement for BatchStatement {
    const DOMAIN: &'static str = "stockade/batch";
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("batch header is malformed")]
    MalformedHeader,
    #[error("batch format_version {0} is not {FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("batch body of {0} bytes exceeds the limit of {MAX_BATCH_BODY_BYTES} bytes")]
    BodyTooLarge(usize),
    #[error("batch kind {kind:?} is not allowed in lane {}", lane.0)]
    WrongLane { kind: BatchKind, lane: LaneId },
    #[error("batch sequence {sequence} or offset {offset} is out of range")]
    OutOfRange { sequence: u64, offset: u64 },
    #[error(transparent)]
    Message(#[from] MessageError),
}

/// The body of a batch that is about to be signed.
#[derive(Debug)]
pub enum BatchContent {
    Messages(Vec<Message>),
    Record(Bytes),
    Fragment { bytes: Bytes, is_last: bool },
}

#[derive(Debug, PartialEq, Eq)]
pub struct Batch {
    pub header: BatchHeader,
    pub signature: Signature,
    pub digest: Digest,
    /// What this batch adds to the lane's offset.
    pub charge_bytes: u64,
    /// Empty unless the kind is [`BatchKind::Messages`].
    pub messages: Vec<Message>,
    /// The whole encoded batch.
    pub encoding: Bytes,
}

/// Returns what `message` adds to the offset of a main lane.
pub fn get_message_charge(message: &Message) -> u64 {
    (message.get_encoding().len() as u64).max(MIN_MESSAGE_CHARGE_BYTES)
}

fn compute_charge(kind: BatchKind, body_length: usize, messages: &[Message]) -> u64 {
    BATCH_CHARGE_BYTES
        + match kind {
            BatchKind::Messages => messages.iter().map(get_message_charge).sum(),
            BatchKind::Record => (body_length as u64).max(MIN_RECORD_CHARGE_BYTES),
            BatchKind::Fragment | BatchKind::LastFragment => body_length as u64,
        }
}

/// Hashes the header, then the message ids or else the body, so that each payload is hashed only once.
fn compute_digest(header: &BatchHeader, body: &[u8], messages: &[Message]) -> Digest {
    let message_ids: Vec<[u8; 32]> = messages.iter().map(|message| message.get_id().0).collect();
    let content = if header.kind == BatchKind::Messages { message_ids.as_flattened() } else { body };
    Digest::of_parts("stockade/batch-digest", [encode(header).as_slice(), content])
}

impl Batch {
    /// Like [`Self::seal_with_start_id`], with a `start_id` of 0.
    pub fn seal(
        signing_id: Digest,
        key: &SecretKey,
        incarnation: u64,
        parent: LaneTip,
        content: BatchContent,
    ) -> Self {
        Self::seal_with_start_id(signing_id, key, incarnation, 0, parent, content)
    }

    /// Creates and signs the batch that follows `parent`. The body must not exceed [`MAX_BATCH_BODY_BYTES`].
    pub fn seal_with_start_id(
        signing_id: Digest,
        key: &SecretKey,
        incarnation: u64,
        start_id: u32,
        parent: LaneTip,
        content: BatchContent,
    ) -> Self {
        let (kind, opaque_body, messages) = match content {
            BatchContent::Messages(messages) => (BatchKind::Messages, Bytes::new(), messages),
            BatchContent::Record(bytes) => (BatchKind::Record, bytes, Vec::new()),
            BatchContent::Fragment { bytes, is_last: false } => (BatchKind::Fragment, bytes, Vec::new()),
            BatchContent::Fragment { bytes, is_last: true } => (BatchKind::LastFragment, bytes, Vec::new()),
        };
        let charge_bytes = compute_charge(kind, opaque_body.len(), &messages);
        let header = BatchHeader {
            format_version: FORMAT_VERSION,
            lane: parent.lane,
            kind,
            incarnation,
            start_id,
            sequence: parent.sequence + 1,
            offset: parent.offset + charge_bytes,
            parent: parent.digest,
        };
        let digest = compute_digest(&header, &opaque_body, &messages);
        let statement =
            BatchStatement { lane: header.lane, incarnation, start_id, sequence: header.sequence, digest };
        let signature = key.sign_statement(signing_id, &statement);
        let prefix = encode(&(header, signature));
        let message_encodings = messages.iter().map(|message| message.get_encoding().as_ref());
        let parts: Vec<&[u8]> =
            [prefix.as_slice(), &opaque_body].into_iter().chain(message_encodings).collect();
        Self { header, signature, digest, charge_bytes, encoding: parts.concat().into(), messages }
    }

    pub fn decode(group_id: Digest, encoding: Bytes) -> Result<Self, BatchError> {
        let header = Self::decode_header(&encoding)?;
        let signature = borsh::from_slice(&encoding[BATCH_PREFIX_BYTES - 64..BATCH_PREFIX_BYTES])
            .map_err(|_| BatchError::MalformedHeader)?;
        let mut unread_body = encoding.slice(BATCH_PREFIX_BYTES..);
        let mut messages = Vec::new();
        while header.kind == BatchKind::Messages && !unread_body.is_empty() {
            messages.push(UnhashedMessage::split_from(&mut unread_body)?);
        }
        let messages = Message::from_unhashed(group_id, messages);
        let body = &encoding[BATCH_PREFIX_BYTES..];
        let charge_bytes = compute_charge(header.kind, body.len(), &messages);
        if header.offset < charge_bytes {
            return Err(BatchError::OutOfRange { sequence: header.sequence, offset: header.offset });
        }
        Ok(Self {
            digest: compute_digest(&header, body, &messages),
            header,
            signature,
            charge_bytes,
            messages,
            encoding,
        })
    }

    /// Validates everything that needs no hashing, so that a duplicate can be dropped cheaply.
    pub fn decode_header(encoding: &[u8]) -> Result<BatchHeader, BatchError> {
        let (mut prefix, body) =
            encoding.split_at_checked(BATCH_PREFIX_BYTES).ok_or(BatchError::MalformedHeader)?;
        let header = BatchHeader::deserialize(&mut prefix).map_err(|_| BatchError::MalformedHeader)?;
        let BatchHeader { format_version, lane, kind, sequence, offset, .. } = header;
        if format_version != FORMAT_VERSION {
            Err(BatchError::UnsupportedVersion(format_version))
        } else if body.len() > MAX_BATCH_BODY_BYTES {
            Err(BatchError::BodyTooLarge(body.len()))
        } else if kind != BatchKind::Record
            && lane.is_bulk() != matches!(kind, BatchKind::Fragment | BatchKind::LastFragment)
        {
            Err(BatchError::WrongLane { kind, lane })
        } else if sequence == 0 || sequence.max(offset) > i64::MAX as u64 {
            Err(BatchError::OutOfRange { sequence, offset })
        } else {
            Ok(header)
        }
    }

    pub fn get_body(&self) -> Bytes {
        self.encoding.slice(BATCH_PREFIX_BYTES..)
    }

    pub fn to_tip(&self) -> LaneTip {
        let BatchHeader { lane, sequence, offset, .. } = self.header;
        LaneTip { lane, sequence, offset, digest: self.digest }
    }

    /// Returns the tip that this batch extends.
    pub fn to_parent_tip(&self) -> LaneTip {
        let BatchHeader { lane, sequence, offset, parent, .. } = self.header;
        LaneTip { lane, sequence: sequence - 1, offset: offset - self.charge_bytes, digest: parent }
    }

    pub fn to_statement(&self) -> BatchStatement {
        let BatchHeader { lane, incarnation, start_id, sequence, .. } = self.header;
        BatchStatement { lane, incarnation, start_id, sequence, digest: self.digest }
    }

    pub fn to_tip_signature(&self) -> TipSignature {
        TipSignature { start_id: self.header.start_id, signature: self.signature }
    }

    pub fn verify_signature(&self, membership: &Membership) -> bool {
        membership.verify_statement(self.header.lane.get_owner(), &self.to_statement(), &self.signature)
    }

    /// Returns whether a block may name this batch as a tip: it does not end inside a large message.
    pub fn is_message_boundary(&self) -> bool {
        self.header.kind != BatchKind::Fragment
    }
}

/// Decodes the large message whose fragments are `fragments`, in order. `None` if they are not one message.
pub fn assemble_message(group_id: Digest, fragments: &[Arc<Batch>]) -> Option<Message> {
    let bodies: Vec<&[u8]> =
        fragments.iter().map(|fragment| &fragment.encoding[BATCH_PREFIX_BYTES..]).collect();
    let mut encoding = Bytes::from(bodies.concat());
    Message::split_from(group_id, &mut encoding).ok().filter(|_| encoding.is_empty())
}
