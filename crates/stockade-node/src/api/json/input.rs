//! Parses query parameters and request bodies.

use std::{borrow::Cow, fmt::Display, time::Duration};

use base64::{DecodeError, Engine, engine::general_purpose::STANDARD_PAD_INDIFFERENT};
use http_body_util::BodyExt;
use hyper::{Version, body::Incoming, header, http::request::Parts};
use serde::Deserialize;
use stockade_proto::ErrorCode;
use stockade_types::MAX_PAYLOAD_BYTES;

use crate::api::{
    limits::{ApiError, RequestBody, WAITER_PERCENT},
    operations::{ReadMode, TextValue, parse_value},
};

/// The base64 of the largest payload, with space for escapes.
const MAX_BODY_BYTES: usize = 3 << 20;
/// The rest of a refused body is discarded for this long.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

pub fn decode_base64(name: &str, text: &str) -> Result<Vec<u8>, ApiError> {
    // The `base64` command wraps its output.
    let text =
        if text.contains('\n') { Cow::Owned(text.replace(['\r', '\n'], "")) } else { Cow::Borrowed(text) };
    STANDARD_PAD_INDIFFERENT.decode(&*text).map_err(|error| match error {
        DecodeError::InvalidByte(offset, b'-' | b'_') => ApiError::invalid(format!(
            "{name} is not standard base64: offset {offset} has a symbol of the URL-safe alphabet; use + and / \
             instead of - and _"
        )),
        _ => ApiError::invalid(format!("{name} is not base64: {error}")),
    })
}

/// The query parameters of a request, checked against those that its route accepts.
pub struct Query<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Query<'a> {
    pub fn parse_query(query: &'a str, accepted_names: &[&str]) -> Result<Self, ApiError> {
        let mut pairs: Vec<(Cow<str>, _)> = Vec::new();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if !accepted_names.contains(&&*name) || pairs.iter().any(|pair| pair.0 == name) {
                let message = format!(
                    "query parameter {name:?} is unknown or repeated; this route accepts {accepted_names:?}"
                );
                return Err(ApiError::invalid(message));
            }
            pairs.push((name, value));
        }
        Ok(Self(pairs))
    }

    pub fn get_read_mode(&self) -> Result<ReadMode, ApiError> {
        Ok(ReadMode::from_allow_stale(self.get_value("allow_stale")?.unwrap_or(false)))
    }

    pub fn get_value<T: TextValue>(&self, name: &str) -> Result<Option<T>, ApiError> {
        self.0.iter().find(|pair| pair.0 == name).map(|(_, text)| parse_value(name, text)).transpose()
    }
}

/// An HTTP/1 client that is still sending cannot read a refusal.
pub async fn discard_body(head: &Parts, mut body: Incoming) {
    if head.version != Version::HTTP_2 && !head.headers.contains_key(header::EXPECT) {
        let read_frames = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = tokio::time::timeout(DISCARD_TIMEOUT, read_frames).await;
    }
}

pub async fn read_body(body: &mut Option<RequestBody>) -> Result<Vec<u8>, ApiError> {
    let Some(body) = body else { return Ok(Vec::new()) };
    let mut bytes = Vec::new();
    loop {
        let size_bytes = body.control.get_remaining_bytes().saturating_add(bytes.len() as u64);
        if size_bytes > MAX_BODY_BYTES as u64 {
            let message = format!(
                "the request body of at least {size_bytes} bytes exceeds the limit of {MAX_BODY_BYTES} bytes; a payload \
                 has at most {MAX_PAYLOAD_BYTES} bytes"
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        body.meter.reserve_bytes(size_bytes as usize, WAITER_PERCENT)?;
        bytes.reserve(size_bytes as usize - bytes.len());
        let Some(frame) = body.frame().await else { return Ok(bytes) };
        let frame = frame.map_err(|status| ApiError::from_decoder_status(&status))?;
        bytes.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
    }
}

pub fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let describe = |cause: &dyn Display| ApiError::invalid(format!("the JSON body is not valid: {cause}"));
    if body.trim_ascii_start().first() != Some(&b'{') {
        return Err(describe(&"expected an object"));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| describe(&error))?;
    deserializer.end().map(|()| value).map_err(|error| describe(&error))
}
