//! Few clients, and clients without the role `write`, cannot take the capacity of the others.

use stockade_client::{SubmitOptions, proto};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use super::{
    http2::{PREFACE, encode_frame},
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
#[should_panic(expected = "idle uploads exclude a large message")]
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
