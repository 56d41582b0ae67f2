use stockade_client::{ErrorCode, SubmitOptions, proto};

use super::*;

const SUBMIT: &str = "POST /v1/messages";

#[tokio::test]
async fn connection_limit_applies_per_client() {
    let server = TestServer::start(ApiConfig { client_max_connections: 2, ..ApiConfig::default() });
    let idle_connections = [server.connect_from(1).await, server.connect_from(1).await];
    let (status, reply) = server.call_json("GET /v1/status", "").await;
    assert_eq!((status, reply.to_string().contains("client_max_connections = 2")), (429, true));
    assert_eq!(read_response(server.send_request(2, "GET /v1/status", "").await).await.0, 200);
    drop(idle_connections);
    call_until_status(&server, "GET /v1/status", "", 200).await;
}

#[tokio::test]
async fn incomplete_headers_and_bodies_time_out() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 500, ..ApiConfig::default() });
    let [mut no_headers, mut no_body] = [server.connect_from(1).await, server.connect_from(1).await];
    no_headers.write_all(b"GET /v1/status HTTP/1.1\r\n").await.unwrap();
    no_body.write_all(b"POST /v1/messages HTTP/1.1\r\ncontent-length: 9\r\n\r\n{").await.unwrap();
    assert_eq!(no_headers.read(&mut [0]).await.unwrap(), 0);
    let (status, _, reply) = read_response(no_body).await;
    assert_eq!((status, reply.to_string().contains("request_timeout_ms = 500")), (400, true));
}

#[tokio::test]
async fn unfinished_uploads_exhaust_only_their_own_client() {
    let server = TestServer::start(ApiConfig { client_max_in_flight_bytes: 4 << 20, ..ApiConfig::default() });
    let mut uploads = Vec::new();
    for _ in 0..2 {
        let mut upload = server.connect_from(1).await;
        upload.write_all(b"POST /v1/messages HTTP/1.1\r\ncontent-length: 3000000\r\n\r\n").await.unwrap();
        upload.write_all(&vec![b' '; 1_900_000]).await.unwrap();
        uploads.push(upload);
    }
    let reply = call_until_status(&server, SUBMIT, r#"{"payload": ""}"#, 429).await;
    assert!(reply.to_string().contains("client_max_in_flight_bytes"), "{reply}");
    assert_eq!(read_response(server.send_request(2, SUBMIT, r#"{"payload": ""}"#).await).await.0, 200);
    drop(uploads);
    call_until_status(&server, SUBMIT, r#"{"payload": ""}"#, 200).await;
}

#[tokio::test]
async fn flooding_client_leaves_part_of_the_lane_window_to_others() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let first = server.send_request(2, SUBMIT, r#"{"payload": ""}"#).await;
    wait_until(|| server.lock_replica().admitted.len() == 1).await;
    let create_submission = |tag: u64| proto::Submission {
        payload: vec![0; 20_000].into(),
        nonce: Some(vec![tag as u8].into()),
        expires_at_ms: Some(LATE_EXPIRY_MS),
        tag,
    };
    let batch = proto::SubmissionBatch { submissions: (0..105).map(create_submission).collect() };
    let mut results =
        server.create_stub().submit_stream(futures_util::stream::iter([batch])).await.unwrap().into_inner();
    let refusal = results.message().await.unwrap().unwrap().refusals.remove(0);
    // 79 messages fill three quarters of the 2 MiB window.
    assert_eq!((refusal.code(), refusal.tags), (ErrorCode::Busy, (79..105).collect()));
    let second = server.send_request(2, SUBMIT, r#"{"payload": ""}"#).await;
    wait_until(|| server.lock_replica().admitted.len() == 81).await;
    server.lock_replica().deliver_block(true);
    assert_eq!([read_response(first).await.0, read_response(second).await.0], [200, 200]);
}

#[tokio::test]
async fn stalled_subscribers_block_only_their_own_reads() {
    let config =
        ApiConfig { client_max_unsent_bytes: 4 << 20, client_max_subscriptions: 8, ..ApiConfig::default() };
    let server = TestServer::start(config);
    let client = server.create_client();
    let submit =
        |_| client.submit_message(client.create_message(&[0; 30_000]).unwrap(), SubmitOptions::default());
    futures_util::future::try_join_all((0..100).map(submit)).await.unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    let mut stub = StockadeClient::new(endpoint.initial_stream_window_size(1024).connect_lazy());
    let mut subscriptions = Vec::new();
    for _ in 0..8 {
        subscriptions.push(stub.subscribe(proto::ReadRequest::default()).await.unwrap());
    }
    assert_eq!(
        ErrorCode::from_status(&stub.subscribe(proto::ReadRequest::default()).await.unwrap_err()),
        ErrorCode::Busy
    );
    let reply = call_until_status(&server, "GET /v1/messages?limit=1", "", 429).await;
    assert!(reply.to_string().contains("client_max_unsent_bytes"), "{reply}");
    assert_eq!(read_response(server.send_request(2, "GET /v1/messages", "").await).await.0, 200);
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.0, 200);
    drop(subscriptions);
    call_until_status(&server, "GET /v1/messages?limit=1", "", 200).await;
}
