//! The code generated from `stockade.proto` and `replication.proto`, and the limits that both ends share.

mod block_item;
mod codec;
mod transcript;

pub use block_item::{BlockItem, MAX_STREAMED_PROOF_SUMMARIES};
use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{self, DecodeContext, WireType};
use stockade_types::{Digest, MAX_PAYLOAD_BYTES};
pub use transcript::{
    AnswerSigner, AnswerStatement, NONCE_HEADER, SIGNATURE_HEADER, SIGNER_HEADER, Transcript,
};

tonic::include_proto!("stockade.v1");

/// Encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
/// Request header with the hex id of the group that the client expects.
pub const GROUP_ID_HEADER: &str = "stockade-group-id";
/// With the value 1, it asks for heartbeats on a submission stream. A replica that sends them repeats it.
pub const HEARTBEAT_HEADER: &str = "stockade-heartbeat";
/// The longest time between two result batches of such a stream, while a submission has no result.
pub const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);
/// Trailer with [`ErrorCode::get_name`] of a failed call.
pub const ERROR_CODE_HEADER: &str = "stockade-error-code";
pub const MAX_REQUEST_BYTES: usize = MAX_PAYLOAD_BYTES + (64 << 10);
/// The default limit of gRPC libraries.
pub const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// In one [`PinnedDigests`].
pub const MAX_PINNED_DIGESTS: usize = 64;
/// The highest `descendant_count` that `GetBlockRange` serves.
pub const MAX_DESCENDANT_COUNT: u32 = 1024;
pub const MAX_BATCH_SUBMISSIONS: usize = 4096;
/// Of a [`ResultsRequest`].
pub const MAX_RESULT_INDEXES: usize = 8192;
/// The most messages in one page.
pub const MAX_PAGE_MESSAGES: usize = 8192;

/// Not generated, because 2 MiB of empty submissions would decode to about 100 MB.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SubmissionBatch {
    /// Decoding stops at [`MAX_BATCH_SUBMISSIONS`] + 1 entries.
    pub submissions: Vec<Submission>,
}

impl prost::Message for SubmissionBatch {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        encoding::message::encode_repeated(1, &self.submissions, buffer);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), prost::DecodeError> {
        if tag == 1 && self.submissions.len() <= MAX_BATCH_SUBMISSIONS {
            encoding::message::merge_repeated(wire_type, &mut self.submissions, buffer, context)
        } else {
            encoding::skip_field(wire_type, tag, buffer, context)
        }
    }

    fn encoded_len(&self) -> usize {
        encoding::message::encoded_len_repeated(1, &self.submissions)
    }

    fn clear(&mut self) {
        self.submissions.clear();
    }
}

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
            Self::Forbidden => "forbidden",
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
