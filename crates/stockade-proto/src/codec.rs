//! The codec of all calls, which counts a message's fields before it decodes them.
//!
//! Invariant: a decoded message has at most `MAX_FIELDS` strings and nested messages.
//! Rationale: an empty nested message takes 2 bytes on the wire, and over 200 in memory.

use std::{any::TypeId, marker::PhantomData};

use bytes::Buf;
use prost::{
    Message,
    encoding::{self, DecodeContext, WireType},
};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder},
};
use tonic_prost::{ProstDecoder, ProstEncoder};

use crate::{MAX_RESULT_INDEXES, Page, ResultsResponse};

/// Twice as many as the largest correct message has, in which each result is of another block.
const MAX_FIELDS: usize = 16 * MAX_RESULT_INDEXES;

/// Returns the length-delimited fields of `message`, including those within the nested messages that the tags of
/// `path` lead to. Returns `None` if it is malformed.
fn count_fields(mut message: &[u8], path: &[u32]) -> Option<usize> {
    let mut field_count = 0;
    while !message.is_empty() && field_count <= MAX_FIELDS {
        let (tag, wire_type) = encoding::decode_key(&mut message).ok()?;
        if wire_type != WireType::LengthDelimited {
            encoding::skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok()?;
            continue;
        }
        let length = usize::try_from(encoding::decode_varint(&mut message).ok()?).ok()?;
        let value = message.split_off(..length)?;
        field_count += 1 + if path.first() == Some(&tag) { count_fields(value, &path[1..])? } else { 0 };
    }
    Some(field_count)
}

fn check_field_count<T: 'static>(message: &[u8]) -> Result<(), Status> {
    let path: &[u32] = match TypeId::of::<T>() {
        // `sections`, and their `results`.
        id if id == TypeId::of::<Page>() => &[2, 4],
        // `blocks`.
        id if id == TypeId::of::<ResultsResponse>() => &[1],
        _ => &[],
    };
    // The decoder rejects a malformed message too, but only after the fields that precede the error.
    match count_fields(message, path) {
        Some(..=MAX_FIELDS) => Ok(()),
        Some(_) => Err(Status::internal(format!("the Protobuf message has more than {MAX_FIELDS} fields"))),
        None => Err(Status::internal("failed to decode Protobuf message: a key or a length is invalid")),
    }
}

pub struct BoundedCodec<Encoded, Decoded>(PhantomData<(Encoded, Decoded)>);

impl<Encoded, Decoded> Default for BoundedCodec<Encoded, Decoded> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Encoded: Message + 'static, Decoded: Message + Default + 'static> Codec
    for BoundedCodec<Encoded, Decoded>
{
    type Encode = Encoded;
    type Decode = Decoded;
    type Encoder = ProstEncoder<Encoded>;
    type Decoder = BoundedDecoder<Decoded>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self::Decoder {
        BoundedDecoder(ProstDecoder::default())
    }
}

pub struct BoundedDecoder<T>(ProstDecoder<T>);

impl<T: Message + Default + 'static> Decoder for BoundedDecoder<T> {
    type Item = T;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<T>, Status> {
        // The buffer is contiguous.
        check_field_count::<T>(buffer.chunk())?;
        self.0.decode(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockResults, PageSection, ResultBatch};

    fn is_accepted<T: Message + 'static>(message: T) -> bool {
        check_field_count::<T>(&message.encode_to_vec()).is_ok()
    }

    #[test]
    fn refuses_too_many_fields_at_each_depth() {
        for (count, expected) in [(MAX_FIELDS - 2, true), (MAX_FIELDS + 1, false)] {
            let block = BlockResults { results: vec![Default::default(); count], ..Default::default() };
            let create_page = |sections| Page { sections, ..Default::default() };
            let outcomes = [
                is_accepted(create_page(vec![Default::default(); count])),
                is_accepted(create_page(vec![PageSection {
                    messages: vec![Default::default(); count],
                    ..Default::default()
                }])),
                is_accepted(create_page(vec![PageSection {
                    results: Some(block.clone()),
                    ..Default::default()
                }])),
                is_accepted(ResultsResponse { blocks: vec![block] }),
                is_accepted(ResultBatch { refusals: vec![Default::default(); count], ..Default::default() }),
            ];
            assert_eq!(outcomes, [expected; 5], "count={count}");
        }
    }
}
