//! Ordinary HTTP/2 clients keep the replies of their calls.

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use stockade_proto as proto;

use super::*;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const END_STREAM_AND_HEADERS: u8 = 5;

pub fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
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
        let (prefix, _flags, id) = (
            stream.read_u32().await.unwrap(),
            stream.read_u8().await.unwrap(),
            stream.read_u32().await.unwrap(),
        );
        let (kind, mut payload) = (prefix as u8, vec![0; prefix as usize >> 8]);
        stream.read_exact(&mut payload).await.unwrap();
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

/// The receive windows of 64 connections equal the limit.
#[tokio::test]
async fn connection_whose_window_does_not_fit_gets_busy() {
    let server = TestServer::start(ApiConfig {
        client_max_in_flight_bytes: SMALL_LIMIT_BYTES,
        ..ApiConfig::default()
    });
    let mut stubs: Vec<_> = (0..100).map(|_| server.create_stub()).collect();
    let mut refusals = Vec::new();
    for stub in &mut stubs {
        refusals.extend(stub.get_status(proto::StatusRequest::default()).await.err());
    }
    refusals.iter().for_each(assert_is_busy);
    assert!((36..50).contains(&refusals.len()), "refusal_count = {}", refusals.len());
    // The admitted connections keep capacity for more streams.
    let get_status = async |_| stubs[0].clone().get_status(proto::StatusRequest::default()).await.unwrap();
    join_all((0..16).map(get_status)).await;
}

/// The windows of 56 connections leave capacity for fewer than 200 streams.
#[tokio::test]
#[should_panic(expected = "the call ended without busy")]
async fn burst_of_calls_whose_streams_do_not_fit_gets_busy() {
    let server = TestServer::start(ApiConfig {
        client_max_in_flight_bytes: SMALL_LIMIT_BYTES,
        ..ApiConfig::default()
    });
    let mut stubs: Vec<_> = (0..56).map(|_| server.create_stub()).collect();
    for stub in &mut stubs {
        stub.get_status(proto::StatusRequest::default()).await.unwrap();
    }
    server.lock_replica().is_delivering = false;
    let submit = async |_| stubs[0].clone().submit(proto::Submission::default()).await.err();
    let mut calls: FuturesUnordered<_> = (0..500).map(submit).collect();
    assert_is_busy(&calls.next().await.flatten().expect("no block is delivered"));
}
