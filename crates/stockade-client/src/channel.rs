//! The gRPC channel to one member.
//!
//! Invariant: every step of a connection has a timeout, and no response header can make the gRPC library panic.

use std::time::Duration;

use http_body_util::BodyExt;
use tonic::{
    body::Body,
    codegen::http::Response,
    transport::{Channel, ClientTlsConfig, Endpoint, Error},
};
use tower::util::MapResponse;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A ping waits behind up to one receive window of an upload, which is 1 MiB, on an uplink that hedges share.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);
/// The maximum of HTTP/2, so that paused subscriptions do not block other calls. The stream windows bound the memory.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Only a whole frame postpones the next ping, whose answer can wait behind a page.
const MAX_FRAME_BYTES: u32 = 64 << 10;
/// The API never sends this header, and tonic panics if its value is not base64.
const STATUS_DETAILS_HEADER: &str = "grpc-status-details-bin";

pub(crate) type MemberChannel = MapResponse<Channel, fn(Response<Body>) -> Response<Body>>;

/// Returns a channel that connects on first use and reconnects after a failure.
pub(crate) fn create_channel(address: &str, tls: Option<&ClientTlsConfig>) -> Result<MemberChannel, Error> {
    let endpoint = match tls {
        Some(tls) => Endpoint::from_shared(format!("https://{address}"))?
            .tls_config(tls.clone().timeout(KEEP_ALIVE_INTERVAL))?,
        None => Endpoint::from_shared(format!("http://{address}"))?,
    };
    let endpoint = endpoint
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .initial_stream_window_size(4 << 20)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    #[cfg(feature = "testing")]
    if crate::testing::is_memory_address(address) {
        let channel = endpoint.connect_with_connector_lazy(crate::testing::create_connector(address.into()));
        return Ok(MapResponse::new(channel, remove_status_details));
    }
    Ok(MapResponse::new(endpoint.connect_lazy(), remove_status_details))
}

fn remove_status_details(mut response: Response<Body>) -> Response<Body> {
    response.headers_mut().remove(STATUS_DETAILS_HEADER);
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                trailers.remove(STATUS_DETAILS_HEADER);
            }
            frame
        }))
    })
}
