//! What the router and the handlers pass to each other as extensions.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::stream;
use tonic::{Request, Status};

use crate::api::limits::{BodyMeter, ClientQuota, MessageReader};

/// The body of a submission stream, which bypasses the gRPC library as a request extension.
pub type StreamInput = Arc<Mutex<MessageReader>>;
/// The pages of a subscription, which bypass the gRPC library as a response extension, because its encoder would
/// keep the buffer of the largest page for the life of the stream.
pub type StreamOutput = Arc<Mutex<PageStream>>;
pub type PageStream = stream::BoxStream<'static, Result<Bytes, Status>>;

#[derive(Clone)]
pub struct Caller {
    pub client: Arc<ClientQuota>,
    pub meter: BodyMeter,
}

/// Returns `message` with its gRPC prefix, for a [`PageStream`].
pub fn encode_stream_message(message: &impl prost::Message) -> Bytes {
    let length = message.encoded_len();
    let mut encoding = Vec::with_capacity(5 + length);
    encoding.push(0);
    encoding.extend((length as u32).to_be_bytes());
    message.encode(&mut encoding).expect("a Vec grows as needed");
    encoding.into()
}

/// The request stays charged until the caller is dropped.
pub fn split_request<T>(request: Request<T>) -> (Caller, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("the router inserts the caller"), message)
}
