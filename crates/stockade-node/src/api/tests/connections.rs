//! Idle connections exclude nobody, monitoring always gets through, and a timeout loses no reply.

use stockade_proto as proto;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use super::{
    http2::{
        ACK, END_STREAM_AND_HEADERS, GOAWAY, HEADERS, PING, PREFACE, SETTINGS, encode_frame, read_frame,
    },
    *,
};

const MONITORING_PATHS: [&str; 6] = ["/livez", "/readyz", "/v1/status", "/v1/samples", "/metrics", "/"];

/// Returns the status of a GET that leaves the connection open.
async fn get_on_connection(stream: &mut TcpStream, path: &str) -> u16 {
    stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    let head = String::from_utf8(head).unwrap();
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    stream.read_exact(&mut vec![0; length.parse().unwrap()]).await.unwrap();
    head[9..12].parse().unwrap()
}

async fn assert_monitoring_is_served(server: &TestServer) {
    for path in MONITORING_PATHS {
        assert_eq!(get_on_connection(&mut server.connect_from(1).await, path).await, 200, "{path}");
    }
    server.create_stub().get_status(proto::StatusRequest {}).await.unwrap();
    HealthClient::new(server.create_channel()).check(HealthCheckRequest::default()).await.unwrap();
}

fn create_stub_from(server: &TestServer, host: u8) -> StockadeClient<Channel> {
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    StockadeClient::new(endpoint.local_address(Some([127, 0, 0, host].into())).connect_lazy())
}

#[tokio::test]
async fn new_client_displaces_an_idle_connection_and_no_active_one() {
    let server = TestServer::start(ApiConfig { max_connections: 8, ..ApiConfig::default() });
    let (mut idle_connections, mut streams) = (Vec::new(), Vec::new());
    for host in 2..6 {
        streams.push(
            create_stub_from(&server, host).submit_stream(futures_util::stream::pending()).await.unwrap(),
        );
        idle_connections.push(server.connect_from(host + 4).await);
        assert_eq!(get_on_connection(idle_connections.last_mut().unwrap(), "/v1/epochs").await, 200);
    }
    tokio::time::sleep(Duration::from_millis(2_100)).await;
    for host in 10..14 {
        streams.push(
            create_stub_from(&server, host).submit_stream(futures_util::stream::pending()).await.unwrap(),
        );
    }
    for mut connection in idle_connections {
        assert_eq!(connection.read(&mut [0]).await.unwrap(), 0);
    }
    assert_eq!(server.call_json("GET /v1/epochs", "").await.0, 429);
    assert_monitoring_is_served(&server).await;
    let ends = streams.iter_mut().map(|stream| Box::pin(stream.get_mut().message()));
    let end = tokio::time::timeout(Duration::from_secs(3), futures_util::future::select_all(ends)).await;
    assert!(end.is_err(), "an active connection was displaced");
}

#[tokio::test]
async fn monitoring_is_served_while_its_address_has_exhausted_every_limit() {
    let config = ApiConfig {
        client_max_connections: 6,
        client_max_in_flight_bytes: 4 << 20,
        client_max_unsent_bytes: 4 << 20,
        ..ApiConfig::default()
    };
    let server = TestServer::start(config);
    let body = create_body(&vec![0; MAX_PAYLOAD_BYTES], 0, LATE_EXPIRY_MS);
    assert_eq!(server.call_json("POST /v1/messages", &body).await.0, 200);
    let mut connections = Vec::new();
    while server.call_json("GET /v1/epochs", "").await.0 == 200 {
        connections.push(server.send_request(1, "GET /v1/messages", "").await);
        connections.last().unwrap().peek(&mut [0]).await.unwrap();
    }
    let (mut stub, mut streams) = (server.create_stub(), Vec::new());
    while let Ok(stream) = stub.submit_stream(futures_util::stream::pending()).await {
        streams.push(stream);
    }
    assert_monitoring_is_served(&server).await;
    for _ in 0..6 {
        connections.push(server.connect_from(1).await);
    }
    assert_monitoring_is_served(&server).await;
}

/// The overhead of their streams is twice `max_in_flight_bytes`.
#[tokio::test]
async fn idle_submission_streams_use_no_shared_limit() {
    let limit_bytes = 4 << 20;
    let server = TestServer::start(ApiConfig {
        max_in_flight_bytes: limit_bytes,
        client_max_in_flight_bytes: limit_bytes,
        ..ApiConfig::default()
    });
    crate::descriptors::limit_connections(2_000, 4).unwrap();
    let mut streams = Vec::new();
    for _ in 0..1_000 {
        streams.push(server.create_stub().submit_stream(futures_util::stream::pending()).await.unwrap());
    }
    let submission = proto::Submission { payload: vec![0; MAX_PAYLOAD_BYTES].into(), ..Default::default() };
    server.create_stub().submit(submission).await.unwrap();
}

#[tokio::test]
async fn idle_http2_connection_ends_with_a_graceful_goaway() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 400, ..ApiConfig::default() });
    let mut stream = server.connect_from(1).await;
    stream.write_all(&[PREFACE, &encode_frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
    let payload = loop {
        if let (GOAWAY, _, payload) = read_frame(&mut stream).await {
            break payload;
        }
    };
    assert_eq!(payload, [0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0], "the last stream id and the error code");
    // The ping that follows it is never acknowledged.
    stream.read_to_end(&mut Vec::new()).await.unwrap();
}

/// Returns a connection that has got its first GOAWAY, and the payload of the ping whose acknowledgement causes the last one.
async fn wait_for_closing_ping(server: &TestServer) -> (TcpStream, Vec<u8>) {
    let mut stream = server.connect_from(1).await;
    stream.write_all(&[PREFACE, &encode_frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
    loop {
        if let (PING, _, payload) = read_frame(&mut stream).await {
            return (stream, payload);
        }
    }
}

/// An idle connection gets the same GOAWAY frames as one near `client_max_in_flight_bytes`.
#[tokio::test]
#[should_panic(expected = "the call got no reply")]
async fn call_that_crosses_the_last_goaway_gets_a_reply() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 3_000, ..ApiConfig::default() });
    let (mut stream, payload) = wait_for_closing_ping(&server).await;
    let call = encode_frame(HEADERS, END_STREAM_AND_HEADERS, 1, b"\x82\x86\x04\x06/livez");
    stream.write_all(&[encode_frame(PING, ACK, 0, &payload), call].concat()).await.unwrap();
    let mut replies = Vec::new();
    stream.read_to_end(&mut replies).await.unwrap();
    let mut unread = &replies[..];
    while !unread.is_empty() {
        if let (HEADERS, 1, _) = read_frame(&mut unread).await {
            return;
        }
    }
    panic!("the call got no reply");
}

/// A closed socket answers data with a TCP reset, which discards the replies that the client has not received.
#[tokio::test]
async fn frames_that_cross_the_last_goaway_cause_no_tcp_reset() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 3_000, ..ApiConfig::default() });
    let (mut stream, payload) = wait_for_closing_ping(&server).await;
    stream.write_all(&encode_frame(PING, ACK, 0, &payload)).await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    let mut write_frame = async || {
        tokio::time::sleep(Duration::from_millis(20)).await;
        stream.write_all(&encode_frame(PING, 0, 0, &payload)).await
    };
    for _ in 0..3 {
        write_frame().await.expect("the replica has reset the connection");
    }
    // `request_timeout_ms` still ends a connection that its client never closes.
    while write_frame().await.is_ok() {}
}

#[tokio::test]
async fn idle_timeout_is_independent_of_the_send_timeout() {
    let config = ApiConfig {
        request_timeout_ms: 400,
        send_timeout_ms: 400,
        idle_timeout_ms: 4_000,
        ..ApiConfig::default()
    };
    let server = TestServer::start(config);
    let mut stream = server.connect_from(1).await;
    for _ in 0..2 {
        assert_eq!(get_on_connection(&mut stream, "/v1/epochs").await, 200);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

/// The server shares the test's thread, so it accepts nothing while the clients connect.
#[tokio::test]
async fn listen_queue_holds_a_burst_of_connections() {
    let server = TestServer::start(ApiConfig::default());
    assert_eq!(server.call_json("GET /livez", "").await.0, 200);
    let connect = |_| std::net::TcpStream::connect_timeout(&server.address, Duration::from_secs(5));
    assert_eq!((0..400).map_while(|index| connect(index).ok()).collect::<Vec<_>>().len(), 400);
}

#[tokio::test]
async fn unread_response_is_cancelled_without_the_other_calls_of_its_connection() {
    let config = ApiConfig {
        max_unsent_bytes: 4 << 20,
        request_timeout_ms: 1_000,
        submit_timeout_ms: 50_000,
        ..ApiConfig::default()
    };
    let server = TestServer::start(config);
    let body = create_body(&vec![0; MAX_PAYLOAD_BYTES], 0, LATE_EXPIRY_MS);
    assert_eq!(server.call_json("POST /v1/messages", &body).await.0, 200);
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    let channel = endpoint.initial_stream_window_size(1024).connect_lazy();
    let mut raw_client = tonic::client::Grpc::new(channel.clone());
    raw_client.ready().await.unwrap();
    let (request, path) = (tonic::Request::new(proto::ReadRequest::default()), "/stockade.v1.Stockade/Read");
    let codec = tonic_prost::ProstCodec::<_, proto::Page>::default();
    let mut unread = raw_client.server_streaming(request, path.parse().unwrap(), codec).await.unwrap();
    server.lock_replica().is_delivering = false;
    let mut stub = StockadeClient::new(channel);
    let read_beside = async {
        for _ in 0..10 {
            assert_eq!(read_response(server.send_request(2, "GET /v1/messages", "").await).await.0, 200);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        assert!(
            unread.get_mut().message().await.is_err(),
            "the response that blocks others is not cancelled"
        );
        wait_until(|| server.lock_replica().admitted.len() == 1).await;
        server.lock_replica().deliver_block(true);
    };
    tokio::join!(stub.submit(proto::Submission::default()), read_beside).0.unwrap();
}
