//! Ordinary HTTP/2 clients keep the replies of their calls.

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use stockade_proto as proto;

use super::*;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
const END_HEADERS: u8 = 4;
pub const ACK: u8 = 1;
pub const END_STREAM_AND_HEADERS: u8 = 5;

pub fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// Returns the kind, the stream id and the payload.
pub async fn read_frame(stream: &mut (impl tokio::io::AsyncRead + Unpin)) -> (u8, u32, Vec<u8>) {
    let (prefix, _flags) = (stream.read_u32().await.unwrap(), stream.read_u8().await.unwrap());
    let (stream_id, mut payload) = (stream.read_u32().await.unwrap(), vec![0; prefix as usize >> 8]);
    stream.read_exact(&mut payload).await.unwrap();
    (prefix as u8, stream_id, payload)
}

/// A paused replica finds the requests and their cancellations together in its socket.
#[tokio::test]
async fn cancelled_calls_do_not_end_their_connection() {
    let server = TestServer::start(ApiConfig::default());
    let request = |id| encode_frame(HEADERS, END_STREAM_AND_HEADERS, id, b"\x82\x86\x04\x06/livez");
    let cancel = |id| encode_frame(RST_STREAM, 0, id, &[0, 0, 0, 8]);
    let (ids, last_id) = (|start| (start..start + 2_000).step_by(2), 4_001);
    let frames = (ids(1).map(request).chain(ids(1).map(cancel)))
        .chain(ids(2_001).flat_map(|id| [request(id), cancel(id)]))
        .chain([request(last_id)]);
    let mut stream = server.connect_from(1).await;
    let bytes = [PREFACE.to_vec(), encode_frame(SETTINGS, 0, 0, &[])].into_iter().chain(frames).flatten();
    stream.write_all(&bytes.collect::<Vec<_>>()).await.unwrap();
    loop {
        let (kind, id, payload) = read_frame(&mut stream).await;
        assert_ne!(kind, GOAWAY, "{}", String::from_utf8_lossy(&payload));
        if id == last_id {
            return assert_eq!(kind, HEADERS);
        }
    }
}

/// The stream tables of all channels together exceed `client_max_in_flight_bytes` twice.
#[tokio::test]
async fn earlier_bursts_on_other_connections_cost_no_reply() {
    let server = TestServer::start(ApiConfig { client_max_in_flight_bytes: 4 << 20, ..ApiConfig::default() });
    server.lock_replica().is_delivering = false;
    let stubs: Vec<_> = (0..25).map(|_| server.create_stub()).collect();
    for stub in stubs.iter().chain(&stubs[..2]) {
        let submit = async |_| stub.clone().submit(proto::Submission::default()).await.map(drop);
        let calls = async { join_all((0..100).map(submit)).await.into_iter().collect::<Result<(), _>>() };
        let deliver_block = async {
            wait_until(|| server.lock_replica().admitted.len() == 100).await;
            server.lock_replica().deliver_block(true);
            Ok(())
        };
        tokio::try_join!(calls, deliver_block).unwrap();
    }
}

const SMALL_LIMIT_BYTES: usize = 4 << 20;

/// Fails unless `status` is the API's `busy`.
fn assert_is_busy(status: &tonic::Status) {
    assert_eq!(status.code(), tonic::Code::ResourceExhausted, "the call ended without busy: {status}");
}

/// The receive windows of 64 connections equal the limit, but only received bytes are charged.
#[tokio::test]
async fn idle_receive_windows_leave_capacity_for_streams() {
    let server = TestServer::start(ApiConfig {
        client_max_in_flight_bytes: SMALL_LIMIT_BYTES,
        ..ApiConfig::default()
    });
    let mut stubs: Vec<_> = (0..100).map(|_| server.create_stub()).collect();
    for stub in &mut stubs {
        stub.get_epochs(proto::EpochsRequest::default()).await.unwrap();
    }
    let get_epochs = async |_| stubs[0].clone().get_epochs(proto::EpochsRequest::default()).await.unwrap();
    join_all((0..100).map(get_epochs)).await;
}

/// The streams of the calls are seven times the limit.
#[tokio::test]
async fn burst_of_calls_whose_streams_do_not_fit_gets_busy() {
    let server = TestServer::start(ApiConfig {
        client_max_in_flight_bytes: SMALL_LIMIT_BYTES,
        submit_timeout_ms: 50_000,
        ..ApiConfig::default()
    });
    let mut stubs: Vec<_> = (0..20).map(|_| server.create_stub()).collect();
    for stub in &mut stubs {
        stub.get_status(proto::StatusRequest::default()).await.unwrap();
    }
    server.lock_replica().is_delivering = false;
    let submit =
        async |index: usize| stubs[index % 20].clone().submit(proto::Submission::default()).await.err();
    let mut calls: FuturesUnordered<_> = (0..10_000).map(submit).collect();
    assert_is_busy(&calls.next().await.flatten().expect("no block is delivered"));
    server.lock_replica().is_delivering = true;
    let failures: Vec<_> = calls.collect().await;
    // A graceful GOAWAY can cross calls, which the replica then never sees. This gRPC library does not repeat them.
    let has_crossed_goaway = |status: &&tonic::Status| {
        ["GoAway(b\"\", NO_ERROR", "Error(Canceled"].iter().any(|text| format!("{status:?}").contains(text))
    };
    failures.iter().flatten().filter(|status| !has_crossed_goaway(status)).for_each(assert_is_busy);
    let saved_count = failures.iter().filter(|failure| failure.is_none()).count();
    assert_eq!(server.lock_replica().indexes.len(), saved_count, "a saved message lost its reply");
    assert!(saved_count > 0);
}

/// The library counts the small DATA frames of the 2,048 refused streams that it retains, and takes those of the others for
/// protocol errors.
#[tokio::test]
async fn late_frames_of_refused_requests_do_not_end_their_connection() {
    let server = TestServer::start(ApiConfig::default());
    let (mut reader, mut writer) = server.connect_from(1).await.into_split();
    writer.write_all(&[PREFACE, &encode_frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
    let (ids, last_id) = ((1..8_000).step_by(2), 8_001);
    for id in ids.clone() {
        let head = b"\x83\x86\x04\x04/x/y\x0f\x10\x10application/grpc";
        writer.write_all(&encode_frame(HEADERS, END_HEADERS, id, head)).await.unwrap();
        while !matches!(read_frame(&mut reader).await, (RST_STREAM, reset_id, _) if reset_id == id) {}
    }
    let probe = encode_frame(HEADERS, END_STREAM_AND_HEADERS, last_id, b"\x82\x86\x04\x06/livez");
    let frames: Vec<_> = ids.flat_map(|id| encode_frame(DATA, 0, id, &[0])).chain(probe).collect();
    writer.write_all(&frames).await.unwrap();
    loop {
        let (kind, id, payload) = read_frame(&mut reader).await;
        assert_ne!(kind, GOAWAY, "{}", String::from_utf8_lossy(&payload));
        if id == last_id {
            return assert_eq!(kind, HEADERS);
        }
    }
}
