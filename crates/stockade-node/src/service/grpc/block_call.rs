//! `ApplyBlock`, whose response has no size limit and is therefore decoded as it arrives.
//!
//! Memory: one result, and [`MAX_OTHER_BYTES`] of the other fields.

use std::io::{self, Read};

use bytes::{Buf, BufMut, Bytes};
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Request, header};
use prost::{
    Message,
    encoding::{WireType, decode_key, decode_varint, encode_varint},
};
use tokio::runtime::Runtime;
use tonic::{Code, Status, body::Body, transport::Channel};
use tower::ServiceExt;

use super::proto;
use crate::service::{MAX_RESULT_BYTES, ServiceError};

const RESULTS_FIELD_NUMBER: u32 = 1;
const MAX_OTHER_BYTES: u64 = 4 << 20;
/// The compression flag and the length that precede a gRPC message.
const PREFIX_BYTES: usize = 5;

/// Returns the response without its results, which it passes to `push_result`.
pub(super) fn call_apply_block(
    runtime: &Runtime,
    channel: Channel,
    block: &proto::ServiceBlock,
    push_result: &mut dyn FnMut(&[u8]) -> io::Result<()>,
) -> Result<proto::ApplyBlockResponse, ServiceError> {
    let mut encoding = Vec::with_capacity(PREFIX_BYTES + block.encoded_len());
    encoding.put_u8(0);
    encoding.put_u32(block.encoded_len().try_into()?);
    block.encode(&mut encoding)?;
    let request = Request::post("/stockade.v1.Application/ApplyBlock")
        .version(hyper::Version::HTTP_2)
        .header(header::CONTENT_TYPE, "application/grpc")
        .header(header::TE, "trailers")
        .body(Body::new(Full::new(Bytes::from(encoding))))?;
    let (head, body) = runtime.block_on(channel.oneshot(request))?.into_parts();
    // A response without a message has its status in the headers.
    let mut reader = BodyReader { runtime, body, unread: Bytes::new(), trailers: head.headers };
    let response = decode_response(&mut reader, push_result);
    io::copy(&mut reader, &mut io::sink())?;
    match Status::from_header_map(&reader.trailers) {
        Some(status) if status.code() == Code::Ok => {
            response.map_err(|cause| format!("ApplyBlockResponse is malformed: {cause}").into())
        }
        Some(status) => Err(describe_status(status).into()),
        None => Err(format!("the response has HTTP status {} and no grpc-status", head.status).into()),
    }
}

struct BodyReader<'a> {
    runtime: &'a Runtime,
    body: Body,
    unread: Bytes,
    trailers: HeaderMap,
}

impl Read for BodyReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty()
            && let Some(frame) = self.runtime.block_on(self.body.frame())
        {
            match frame.map_err(|status| io::Error::other(describe_status(status)))?.into_data() {
                Ok(data) => self.unread = data,
                Err(frame) => self.trailers = frame.into_trailers().unwrap_or_default(),
            }
        }
        (&mut self.unread).reader().read(buffer)
    }
}

fn read_varint(reader: &mut impl Read) -> Result<u64, ServiceError> {
    let mut encoding = [0; 10];
    for byte in &mut encoding {
        reader.read_exact(std::slice::from_mut(byte))?;
        if *byte < 0x80 {
            break;
        }
    }
    Ok(decode_varint(&mut &encoding[..])?)
}

/// Consumes `size_bytes`, and returns the first `max_bytes` of them.
fn read_truncated(reader: &mut impl Read, size_bytes: u64, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size_bytes.min(max_bytes) as usize];
    reader.read_exact(&mut bytes)?;
    let skipped_bytes = size_bytes.saturating_sub(max_bytes);
    if skipped_bytes > 0 && io::copy(&mut reader.take(skipped_bytes), &mut io::sink())? < skipped_bytes {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(bytes)
}

fn decode_response(
    reader: &mut impl Read,
    push_result: &mut dyn FnMut(&[u8]) -> io::Result<()>,
) -> Result<proto::ApplyBlockResponse, ServiceError> {
    let mut prefix = [0; PREFIX_BYTES];
    reader.read_exact(&mut prefix)?;
    let [0, length @ ..] = prefix else { return Err("it is compressed".into()) };
    let mut reader = reader.take(u32::from_be_bytes(length).into());
    let mut other_fields = Vec::new();
    while reader.limit() > 0 {
        let field_offset = other_fields.len();
        encode_varint(read_varint(&mut reader)?, &mut other_fields);
        let size_bytes = match decode_key(&mut &other_fields[field_offset..])? {
            (RESULTS_FIELD_NUMBER, WireType::LengthDelimited) => {
                other_fields.truncate(field_offset);
                let size_bytes = read_varint(&mut reader)?;
                push_result(&read_truncated(&mut reader, size_bytes, MAX_RESULT_BYTES as u64 + 1)?)?;
                continue;
            }
            (_, wire_type @ (WireType::Varint | WireType::LengthDelimited)) => {
                let value = read_varint(&mut reader)?;
                encode_varint(value, &mut other_fields);
                if wire_type == WireType::Varint { 0 } else { value }
            }
            (_, WireType::SixtyFourBit) => 8,
            (_, WireType::ThirtyTwoBit) => 4,
            (_, WireType::StartGroup | WireType::EndGroup) => 0,
        };
        if size_bytes.saturating_add(other_fields.len() as u64) > MAX_OTHER_BYTES {
            return Err(format!("the fields other than `results` exceed {MAX_OTHER_BYTES} bytes").into());
        }
        other_fields.extend(read_truncated(&mut reader, size_bytes, size_bytes)?);
    }
    Ok(proto::ApplyBlockResponse::decode(Bytes::from(other_fields))?)
}

pub(super) fn describe_status(status: Status) -> String {
    format!("gRPC status {:?}: {}", status.code(), status.message())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_response(results: Vec<Bytes>) -> proto::ApplyBlockResponse {
        proto::ApplyBlockResponse { results, state_digest: "digest".into(), reported_replicas: vec![3, 127] }
    }

    fn decode_whole_response(mut message: &[u8]) -> Result<proto::ApplyBlockResponse, ServiceError> {
        let mut results = Vec::new();
        let response = decode_response(&mut message, &mut |result| {
            results.push(Bytes::copy_from_slice(result));
            Ok(())
        })?;
        Ok(proto::ApplyBlockResponse { results, ..response })
    }

    fn add_prefix(encoding: &[u8]) -> Vec<u8> {
        [&[0][..], &(encoding.len() as u32).to_be_bytes(), encoding].concat()
    }

    #[test]
    fn decodes_a_response_with_unknown_fields_and_refuses_a_truncated_one() {
        let response = create_response(vec![Bytes::new(), vec![7; 200].into()]);
        let unknown_fields = [0x20, 0x81, 1, 0x29, 1, 2, 3, 4, 5, 6, 7, 8, 0x35, 1, 2, 3, 4, 0x3a, 1, 9];
        let message = add_prefix(&[&unknown_fields[..], &response.encode_to_vec()].concat());
        assert_eq!(decode_whole_response(&message).unwrap(), response);
        for size_bytes in 0..message.len() {
            assert!(decode_whole_response(&message[..size_bytes]).is_err(), "size_bytes={size_bytes}");
        }
    }

    #[test]
    fn keeps_all_results_and_the_other_fields_of_a_large_response() {
        let results: Vec<Bytes> = (0..300).map(|index| vec![index as u8; MAX_RESULT_BYTES].into()).collect();
        let message = add_prefix(&create_response(results.clone()).encode_to_vec());
        assert!(decode_whole_response(&message).unwrap() == create_response(results));
    }
}
