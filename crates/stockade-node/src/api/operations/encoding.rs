//! The text forms of values, which both encodings use in documents, errors and headers.

use std::{num::NonZeroUsize, str::FromStr};

use base64::{Engine, engine::general_purpose::STANDARD};
use serde::Serialize;
use stockade_types::Digest;

use crate::api::limits::ApiError;

pub fn encode_base64(bytes: &[u8]) -> String {
    STANDARD.encode(bytes)
}

pub fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("API documents have string keys")
}

/// A type that a path, a query or a header can contain.
pub trait TextValue: FromStr {
    const EXPECTED: &str;
}

impl TextValue for Digest {
    const EXPECTED: &str = "64 hexadecimal digits";
}

impl TextValue for u64 {
    const EXPECTED: &str = "an integer from 0 to 2^64 - 1";
}

impl TextValue for NonZeroUsize {
    const EXPECTED: &str = "a positive integer";
}

impl TextValue for bool {
    const EXPECTED: &str = "true or false";
}

pub fn parse_value<T: TextValue>(name: &str, text: &str) -> Result<T, ApiError> {
    let value = text.to_ascii_lowercase().parse();
    value.map_err(|_| ApiError::invalid(format!("{name} must be {}, but is {text:?}", T::EXPECTED)))
}
