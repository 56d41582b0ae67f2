//! The gRPC channel to one member.
//!
//! Invariant: every step of a connection has a timeout, and no response header can make the gRPC library panic.

use std::{io, sync::Arc, time::Duration};

use http_body_util::BodyExt;
use hyper_util::{
    client::legacy::connect::{HttpConnector, dns::Name},
    rt::TokioIo,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::lookup_host,
    time::timeout,
};
use tokio_util::io::InspectReader;
use tonic::{
    body::Body,
    codegen::http::Response,
    transport::{Channel, ClientTlsConfig, Endpoint, Error, Uri},
};
use tower::{Service, ServiceExt, service_fn, util::MapResponse};

use crate::activity::ChannelActivity;

/// The resolver's default is 5 s for each of up to three servers.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(16);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const TLS_TIMEOUT: Duration = Duration::from_secs(5);
/// From the end of the name lookup.
pub(crate) const MAX_HANDSHAKE_TIME: Duration = CONNECT_TIMEOUT.saturating_add(TLS_TIMEOUT);
/// Pings are sent only during a call. The replica's own pings keep an idle connection open in a NAT.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A ping waits behind up to one receive window of an upload, which is 1 MiB, on an uplink that hedges share.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);
/// Exceeds the largest page, so that one arrives in a round trip.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// The maximum of HTTP/2, so that paused subscriptions do not block other calls. The stream windows bound the memory.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Only a whole frame postpones the next ping, whose answer can wait behind a page.
const MAX_FRAME_BYTES: u32 = 64 << 10;
/// The API never sends this header, and tonic panics if its value is not base64.
const STATUS_DETAILS_HEADER: &str = "grpc-status-details-bin";

pub(crate) type MemberChannel = MapResponse<Channel, fn(Response<Body>) -> Response<Body>>;

/// Returns a channel that connects on first use and reconnects after a failure.
pub(crate) fn create_channel(
    address: &str,
    tls: Option<&ClientTlsConfig>,
    activity: Arc<ChannelActivity>,
) -> Result<MemberChannel, Error> {
    let endpoint = match tls {
        Some(tls) => Endpoint::from_shared(format!("https://{address}"))?
            .tls_config(tls.clone().timeout(TLS_TIMEOUT))?,
        None => Endpoint::from_shared(format!("http://{address}"))?,
    };
    let endpoint = endpoint
        .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    #[cfg(feature = "testing")]
    if crate::testing::is_memory_address(address) {
        return Ok(connect_lazily(&endpoint, crate::testing::create_connector(address.into()), activity));
    }
    let lookup_activity = activity.clone();
    let resolver = service_fn(move |name: Name| {
        let activity = lookup_activity.clone();
        async move {
            let result =
                activity.time_lookup(timeout(LOOKUP_TIMEOUT, lookup_host((name.to_string(), 0)))).await;
            result
                .map_err(|_| io::Error::other(format!("the lookup of {name} exceeds {LOOKUP_TIMEOUT:?}")))?
        }
    });
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    Ok(connect_lazily(&endpoint, connector, activity))
}

fn connect_lazily<Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    endpoint: &Endpoint,
    connector: impl Service<
        Uri,
        Response = TokioIo<Stream>,
        Error: std::error::Error + Send + Sync + 'static,
        Future: Send,
    > + Send
    + 'static,
    activity: Arc<ChannelActivity>,
) -> MemberChannel {
    let connector = connector.map_response(move |stream: TokioIo<Stream>| {
        let activity = activity.clone();
        let record_received = move |bytes: &[u8]| activity.record_received(bytes.len());
        TokioIo::new(InspectReader::new(stream.into_inner(), record_received))
    });
    MapResponse::new(endpoint.connect_with_connector_lazy(connector), remove_status_details)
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
