//! The frames on a link. The transport negotiates their version and authenticates their sender.
//!
//! A frame is one tag byte and a Borsh body. Batches, symbols and responses end with raw bytes, which are not copied.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use stockade_types::{encode, read_varint, write_varint};

use crate::{CreditHeader, Grant, Symbol, coding::SYMBOL_TAG};

const CONTROL_TAG: u8 = 0;
const BATCH_TAG: u8 = 1;
const RESPONSE_TAG: u8 = 2;
const REQUEST_TAG: u8 = 3;
const CREDIT_TAG: u8 = 4;
const OVERDUE_BATCH_TAG: u8 = 6;
/// A control frame whose credit header has only the serial number.
const SERIAL_CONTROL_TAG: u8 = 7;

#[derive(BorshSerialize, BorshDeserialize)]
struct Serial(#[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] u64);

impl CreditHeader {
    /// Returns a header that grants nothing.
    pub fn from_serial(serial: u64) -> Self {
        Self { frames: Grant { spent: serial, granted: 0 }, ..Self::default() }
    }

    fn is_serial_only(&self) -> bool {
        *self == Self::from_serial(self.frames.spent)
    }
}

/// `C` is the user's control message, which carries its adverts, and `A` names what can be requested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame<C, A> {
    /// Spends frame credit.
    Control { credit: CreditHeader, body: C },
    /// An encoded batch, from its owner to the leader. Spends batch credit, or fragment credit for a bulk lane.
    Batch(Bytes),
    /// `body` is `None` if the holder lacks the artifact or the requester's quota is spent.
    Response { request_id: u64, body: Option<Bytes> },
    /// Spends request credit.
    Request { credit: CreditHeader, request_id: u64, artifact: A },
    /// Sent instead of a control frame by a member that has no frame credit.
    Credit(CreditHeader),
    /// From a body's source to a relay, or from that relay to the other members. Spends symbol credit.
    Symbol(Symbol),
    /// Batches that the leader omits, from their owner to every member and from those to the leader. Spends batch credit.
    OverdueBatch(Bytes),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("frame is malformed")]
pub struct MalformedFrame;

impl<C: BorshSerialize, A: BorshSerialize> Frame<C, A> {
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Control { credit, body } if credit.is_serial_only() => {
                encode(&(SERIAL_CONTROL_TAG, Serial(credit.frames.spent), body))
            }
            Self::Control { credit, body } => encode(&(CONTROL_TAG, credit, body)),
            Self::Batch(encoding) => [&[BATCH_TAG], &encoding[..]].concat(),
            Self::Response { request_id, body } => {
                [&encode(&(RESPONSE_TAG, request_id, body.is_some())), body.as_deref().unwrap_or_default()]
                    .concat()
            }
            Self::Request { credit, request_id, artifact } => {
                encode(&(REQUEST_TAG, credit, request_id, artifact))
            }
            Self::Credit(credit) => encode(&(CREDIT_TAG, credit)),
            Self::Symbol(symbol) => return symbol.frame.clone(),
            Self::OverdueBatch(encoding) => [&[OVERDUE_BATCH_TAG], &encoding[..]].concat(),
        }
        .into()
    }
}

impl<C: BorshDeserialize, A: BorshDeserialize> Frame<C, A> {
    pub fn decode(frame: Bytes) -> Result<Self, MalformedFrame> {
        Self::read_frame(frame).ok_or(MalformedFrame)
    }

    fn read_frame(mut frame: Bytes) -> Option<Self> {
        if frame.first() == Some(&SYMBOL_TAG) {
            return Symbol::decode(frame).map(Self::Symbol);
        }
        match frame.try_get_u8().ok()? {
            CONTROL_TAG => (borsh::from_slice::<(CreditHeader, C)>(&frame).ok())
                .filter(|(credit, _)| !credit.is_serial_only())
                .map(|(credit, body)| Self::Control { credit, body }),
            SERIAL_CONTROL_TAG => (borsh::from_slice(&frame).ok()).map(|(Serial(serial), body)| {
                Self::Control { credit: CreditHeader::from_serial(serial), body }
            }),
            BATCH_TAG => Some(Self::Batch(frame)),
            RESPONSE_TAG => match (frame.try_get_u64_le().ok()?, frame.try_get_u8().ok()?) {
                (request_id, 0) if frame.is_empty() => Some(Self::Response { request_id, body: None }),
                (request_id, 1) => Some(Self::Response { request_id, body: Some(frame) }),
                _ => None,
            },
            REQUEST_TAG => (borsh::from_slice(&frame).ok())
                .map(|(credit, request_id, artifact)| Self::Request { credit, request_id, artifact }),
            CREDIT_TAG => borsh::from_slice(&frame).ok().map(Self::Credit),
            OVERDUE_BATCH_TAG => Some(Self::OverdueBatch(frame)),
            _ => None,
        }
    }
}
