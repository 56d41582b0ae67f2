//! The code generated from `proto/stockade/v1/stockade.proto`, and the limits that both ends share.

use bytes::Bytes;
use stockade_types::{Digest, MAX_PAYLOAD_BYTES};

tonic::include_proto!("stockade.v1");

/// Encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
/// Request header with the hex id of the group that the client expects.
pub const GROUP_ID_HEADER: &str = "stockade-group-id";
/// Trailer with [`ErrorCode::get_name`] of a failed call.
pub const ERROR_CODE_HEADER: &str = "stockade-error-code";
pub const MAX_REQUEST_BYTES: usize = MAX_PAYLOAD_BYTES + (64 << 10);
/// The default limit of gRPC libraries.
pub const MAX_RESPONSE_BYTES: usize = 4 << 20;
pub const MAX_BATCH_SUBMISSIONS: usize = 4096;

impl ErrorCode {
    /// Returns the name used in JSON and in [`ERROR_CODE_HEADER`].
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unspecified => "unspecified",
            Self::Busy => "busy",
            Self::Unavailable => "unavailable",
            Self::Invalid => "invalid",
            Self::TooLarge => "too_large",
            Self::Expired => "expired",
            Self::Pruned => "pruned",
            Self::OutcomeUnknown => "outcome_unknown",
            Self::NotFound => "not_found",
            Self::GroupMismatch => "group_mismatch",
        }
    }

    /// Returns the code of a failed call; [`Self::Unspecified`] for a transport failure.
    pub fn from_status(status: &tonic::Status) -> Self {
        let name = status.metadata().get(ERROR_CODE_HEADER).and_then(|value| value.to_str().ok());
        name.and_then(|name| Self::from_str_name(&format!("ERROR_CODE_{}", name.to_ascii_uppercase())))
            .unwrap_or_default()
    }
}

pub fn encode_digests(digests: &[Digest]) -> Bytes {
    digests.iter().map(|digest| digest.0).collect::<Vec<_>>().into_flattened().into()
}

/// Ignores a trailing partial digest.
pub fn decode_digests(bytes: &[u8]) -> impl Iterator<Item = Digest> {
    bytes.as_chunks().0.iter().copied().map(Digest)
}
