//! Few clients, and clients without the role `write`, cannot take the capacity of the others.

use stockade_client::{SubmitOptions, proto};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use super::{
    http2::{ACK, HEADERS, PING, PREFACE, SETTINGS, encode_frame, read_frame},
    *,
};

#[tokio::test]
async fn reflection_quotes_no_large_request() {
    let server = TestServer::start(ApiConfig::default());
    let name = "x".repeat(4096);
    for (host, request) in [
        (name.clone(), MessageRequest::ListServices(String::new())),
        (String::new(), MessageRequest::FileContainingSymbol(name)),
    ] {
        let requests =
            futures_util::stream::iter([ServerReflectionRequest { host, message_request: Some(request) }]);
        let mut client = ServerReflectionClient::new(server.create_channel());
        let reply = client.server_reflection_info(requests).await.unwrap().into_inner().message().await;
        assert!(!format!("{reply:?}").contains("xxxx"));
    }
}

#[tokio::test]
async fn stalled_subscribers_of_several_addresses_leave_the_reserve() {
    let server = TestServer::start(ApiConfig::default());
    let client = server.create_client();
    let submit =
        |_| client.submit_message(client.create_message(&[0; 30_000]).unwrap(), SubmitOptions::default());
    futures_util::future::try_join_all((0..100).map(submit)).await.unwrap();
    let mut subscriptions = Vec::new();
    for host in 2..8 {
        let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
        let endpoint =
            endpoint.local_address(Some([127, 0, 0, host].into())).initial_stream_window_size(1024);
        let mut stub = StockadeClient::new(endpoint.connect_lazy());
        for _ in 0..8 {
            subscriptions.push(stub.subscribe(proto::ReadRequest::default()).await.unwrap());
        }
        // These reads wait for those of the subscriptions.
        for _ in 0..4 {
            read_response(server.send_request(host, &format!("GET /v1/messages/{}", Digest::ZERO), "").await)
                .await;
        }
    }
    for target in ["GET /v1/messages", "GET /v1/epochs", "GET /v1/status"] {
        assert_eq!(server.call_json(target, "").await.0, 200, "{target}");
    }
}

#[tokio::test]
async fn burst_of_small_batches_does_not_end_the_stream() {
    let server = TestServer::start(ApiConfig::default());
    let head = b"\x83\x86\x04\x22/stockade.v1.Stockade/SubmitStream\x0f\x10\x10application/grpc";
    let mut bytes = [PREFACE.to_vec(), encode_frame(4, 0, 0, &[]), encode_frame(1, 4, 1, head)].concat();
    for tag in 0..2000u16 {
        let submission = proto::Submission {
            nonce: Some(tag.to_be_bytes().to_vec().into()),
            expires_at_ms: Some(LATE_EXPIRY_MS),
            tag: tag.into(),
            ..Default::default()
        };
        let batch = prost::Message::encode_to_vec(&proto::SubmissionBatch { submissions: vec![submission] });
        bytes.extend(encode_frame(0, 0, 1, &[&[0, 0, 0, 0, batch.len() as u8], &batch[..]].concat()));
    }
    let mut stream = server.connect_from(1).await;
    stream.write_all(&bytes).await.unwrap();
    tokio::spawn(async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await });
    wait_until(|| server.lock_replica().indexes.len() == 2000).await;
}

#[tokio::test]
async fn idle_uploads_of_two_addresses_do_not_exclude_a_large_message() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 600_000, ..ApiConfig::default() });
    let head = b"POST /v1/messages HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1000000\r\n\r\n";
    let mut uploads = Vec::new();
    for host in [2, 3].repeat(12) {
        let mut stream = server.connect_from(host).await;
        stream.write_all(head).await.unwrap();
        // The server answers after it has charged or refused the declared length.
        stream.read_u8().await.unwrap();
        uploads.push(stream);
    }
    let submission = proto::Submission { payload: vec![0; 2_000_000].into(), ..Default::default() };
    if let Err(status) = server.create_stub().submit(submission).await {
        assert!(status.message().contains("max_in_flight_bytes"), "{status}");
        panic!("idle uploads exclude a large message");
    }
}

/// The uploads lack only their last byte, and those of gRPC streams may use more of the limit.
#[tokio::test]
async fn nearly_complete_batches_of_four_addresses_do_not_exclude_a_large_message() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 600_000, ..ApiConfig::default() });
    let mut clients = Vec::new();
    for host in [2, 3, 4, 5].repeat(6) {
        let mut client = RawClient::connect(&server, host).await;
        client.open_stream(1).await;
        let batch = [&[0], &1_000_000u32.to_be_bytes()[..], &[0; 999_999]].concat();
        for chunk in batch.chunks(16_000) {
            client.send_frame(DATA, 0, 1, chunk).await;
        }
        client.wait_for_ping().await;
        clients.push(client);
    }
    let submission = proto::Submission { payload: vec![0; 2_000_000].into(), ..Default::default() };
    server.create_stub().submit(submission).await.unwrap();
}

/// Each stream has declared a large batch, and its handler is not polled, so only closing its connection releases that.
#[tokio::test]
async fn unread_streams_of_two_addresses_do_not_exclude_large_messages() {
    let config = ApiConfig { request_timeout_ms: 600_000, send_timeout_ms: 600_000, ..ApiConfig::default() };
    let server = TestServer::start(config);
    let mut clients = Vec::new();
    server.lock_replica().is_delivering = false;
    for (tag, host) in [2, 3].repeat(8).into_iter().enumerate() {
        let mut client = RawClient::connect(&server, host).await;
        client.open_stream(1).await;
        let submission = proto::Submission {
            nonce: Some(vec![tag as u8].into()),
            expires_at_ms: Some(LATE_EXPIRY_MS),
            ..Default::default()
        };
        client.send_submission(1, submission).await;
        client.send_frame(DATA, 0, 1, &[&[0], &1_100_000u32.to_be_bytes()[..], &[0]].concat()).await;
        client.wait_for_ping().await;
        clients.push(client);
    }
    wait_until(|| server.lock_replica().admitted.len() == 16).await;
    server.lock_replica().deliver_block(true);
    server.lock_replica().is_delivering = true;
    for byte in 0..20 {
        let submission = proto::Submission { payload: vec![byte; 2_000_000].into(), ..Default::default() };
        server.create_stub().submit(submission).await.unwrap();
    }
    let wait_for_closure = |mut client: RawClient| {
        Box::pin(async move { tokio::io::copy(&mut client.0, &mut tokio::io::sink()).await })
    };
    let _ = futures_util::future::select_all(clients.into_iter().map(wait_for_closure)).await;
}

#[tokio::test]
async fn waiting_reads_of_two_addresses_do_not_exclude_a_large_message() {
    let server = TestServer::start(ApiConfig::default());
    let mut watches = Vec::new();
    for host in [2, 3].repeat(2) {
        let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
        let channel = endpoint.local_address(Some([127, 0, 0, host].into())).connect_lazy();
        let mut client = tonic_health::pb::health_client::HealthClient::new(channel);
        for _ in 0..700 {
            watches.extend(client.watch(tonic_health::pb::HealthCheckRequest::default()).await);
        }
    }
    let submission = proto::Submission { payload: vec![0; 2_000_000].into(), ..Default::default() };
    server.create_stub().submit(submission).await.unwrap();
    let read_error = |watch: tonic::Response<tonic::Streaming<_>>| async move {
        let mut stream = watch.into_inner();
        loop {
            if let Err(status) = stream.message().await.map(Option::unwrap) {
                return status;
            }
        }
    };
    let mut errors = futures_util::stream::FuturesUnordered::from_iter(watches.into_iter().map(read_error));
    let status = futures_util::StreamExt::next(&mut errors).await.unwrap();
    assert_eq!(status.code(), tonic::Code::ResourceExhausted, "{status}");
}

const DATA: u8 = 0;
const WINDOW_UPDATE: u8 = 8;

/// An HTTP/2 client that grants its streams no window.
struct RawClient(TcpStream);

impl RawClient {
    async fn connect(server: &TestServer, host: u8) -> Self {
        let mut client = Self(server.connect_from(host).await);
        client.0.set_nodelay(true).unwrap();
        client.0.write_all(PREFACE).await.unwrap();
        client.send_frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]).await;
        client.wait_for_ping().await;
        client.send_frame(SETTINGS, ACK, 0, &[]).await;
        client
    }

    async fn send_frame(&mut self, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
        self.0.write_all(&encode_frame(kind, flags, stream_id, payload)).await.unwrap();
    }

    async fn open_stream(&mut self, stream_id: u32) {
        let head = b"\x83\x86\x04\x22/stockade.v1.Stockade/SubmitStream\x0f\x10\x10application/grpc";
        self.send_frame(HEADERS, 4, stream_id, head).await;
        self.wait_for_frame(HEADERS, stream_id).await;
    }

    async fn wait_for_frame(&mut self, expected_kind: u8, expected_id: u32) {
        loop {
            let (kind, stream_id, _) = read_frame(&mut self.0).await;
            if (kind, stream_id) == (expected_kind, expected_id) {
                return;
            }
        }
    }

    async fn wait_for_ping(&mut self) {
        self.send_frame(PING, 0, 0, &[0; 8]).await;
        self.wait_for_frame(PING, 0).await;
    }

    /// Submits a message without a nonce, which is refused at once.
    async fn send_invalid_batch(&mut self, stream_id: u32, payload_bytes: usize) {
        let submission = proto::Submission { payload: vec![0; payload_bytes].into(), ..Default::default() };
        self.send_submission(stream_id, submission).await;
    }

    async fn send_submission(&mut self, stream_id: u32, submission: proto::Submission) {
        let batch = prost::Message::encode_to_vec(&proto::SubmissionBatch { submissions: vec![submission] });
        let frame = [&[0], &(batch.len() as u32).to_be_bytes()[..], &batch].concat();
        self.send_frame(DATA, 0, stream_id, &frame).await;
    }

    /// Opens stream 1, whose results wait for a window.
    async fn open_unread_stream(&mut self) {
        self.open_stream(1).await;
        for _ in 0..20 {
            self.send_invalid_batch(1, 0).await;
            self.wait_for_ping().await;
        }
    }

    async fn grant_window(&mut self, stream_id: u32) {
        self.send_frame(WINDOW_UPDATE, 0, stream_id, &(1u32 << 30).to_be_bytes()).await;
    }
}

#[tokio::test]
async fn stream_uploads_beyond_the_limit_beside_an_unread_stream() {
    let config = ApiConfig {
        client_max_in_flight_bytes: 4 << 20,
        request_timeout_ms: 600_000,
        ..ApiConfig::default()
    };
    let server = TestServer::start(config);
    let mut client = RawClient::connect(&server, 1).await;
    client.open_unread_stream().await;
    client.open_stream(3).await;
    client.grant_window(0).await;
    client.grant_window(3).await;
    for _ in 0..1000 {
        client.send_invalid_batch(3, 16_000).await;
        client.wait_for_frame(DATA, 3).await;
    }
    client.grant_window(1).await;
    client.wait_for_frame(DATA, 1).await;
}

#[tokio::test]
async fn unread_stream_that_pins_the_limit_is_ended_alone() {
    let config =
        ApiConfig { client_max_in_flight_bytes: 4 << 20, request_timeout_ms: 2_000, ..ApiConfig::default() };
    let server = TestServer::start(config);
    let mut client = RawClient::connect(&server, 1).await;
    client.open_unread_stream().await;
    for _ in 0..300 {
        client.send_invalid_batch(1, 0).await;
        client.send_frame(0x77, 0, 0, &[0; 16_000]).await;
    }
    client.grant_window(1).await;
    client.wait_for_frame(DATA, 1).await;
    client.wait_for_frame(HEADERS, 1).await;
    client.open_stream(3).await;
}
