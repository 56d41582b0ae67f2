use bytes::Bytes;
use http_body_util::{BodyExt, StreamBody};
use stockade_client::{ClientError, ErrorCode, SubmitOptions, proto};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};
use tower::ServiceExt;

use super::*;

#[tokio::test]
async fn bad_json_requests_get_the_documented_error() {
    let server = TestServer::start(ApiConfig::default());
    let oversized_payload = create_body(&vec![0; MAX_PAYLOAD_BYTES + 1], 0, LATE_EXPIRY_MS);
    let long_nonce = json!({"payload": "", "nonce": encode_base64(&[0; 33])}).to_string();
    for (target, body, expected_status, expected_code, expected_text) in [
        ("POST /v1/messages", "{", 400, "invalid", "EOF"),
        ("POST /v1/messages", r#"["aGk="]"#, 400, "invalid", "object"),
        ("POST /v1/messages", r#"{"payload": "?"}"#, 400, "invalid", "payload is not base64"),
        ("POST /v1/messages", r#"{"payload": "-_8="}"#, 400, "invalid", "URL-safe"),
        ("POST /v1/messages", r#"{"payload": "", "expires_at": 1}"#, 400, "invalid", "`expires_at`"),
        ("POST /v1/messages", r#"{"payload": "", "expires_at_ms": -1}"#, 400, "invalid", "expires_at_ms"),
        ("POST /v1/messages", &long_nonce, 400, "invalid", "nonce of 33 bytes"),
        ("POST /v1/messages", &oversized_payload, 413, "too_large", "2097153"),
        ("POST /v1/messages", &" ".repeat(4 << 20), 413, "too_large", "4194304"),
        ("POST /v1/records", r#"{"record": "AA=="}"#, 400, "invalid", "forged"),
        ("GET /v1/messages?from=1", "", 400, "invalid", "\"from\""),
        ("GET /v1/messages?limit=0", "", 400, "invalid", "limit must be a positive"),
        ("GET /v1/messages/abc", "", 400, "invalid", "message_id must be 64"),
        ("GET /v1/blocks/9", "", 404, "not_found", "height 9"),
        ("GET /v2/status", "", 404, "not_found", "/v2/status"),
        ("DELETE /v1/messages", "", 405, "invalid", "DELETE"),
    ] {
        let (status, reply) = server.call_json(target, body).await;
        assert_eq!(
            (status, &reply["error"]["code"]),
            (expected_status, &json!(expected_code)),
            "{target} {reply}"
        );
        assert!(reply["error"]["message"].as_str().unwrap().contains(expected_text), "{target} {reply}");
    }
    assert_eq!(
        server.call_json("POST /v1/messages", "\u{feff}{\"payload\": \"aG\\r\\nk\"}\r\n").await.1["index"],
        0
    );
    assert_eq!(server.call_json("GET /v1/messages", "").await.1["messages"][0]["payload"], "aGk=");
    assert_eq!(server.call_json("POST /v1/records", r#"{"record": "dmFsaWQ="}"#).await.0, 200);

    server.lock_replica().refusal = Some(Admission::Busy {
        cause: stockade_replica::BusyCause::LaneRate,
        retry_after: Duration::from_millis(1500),
    });
    let (status, head, reply) =
        read_response(server.send_request(1, "POST /v1/messages", r#"{"payload": ""}"#).await).await;
    assert_eq!(
        (status, head.contains("retry-after: 2\r\n"), &reply["error"]["code"]),
        (429, true, &json!("busy"))
    );
}

/// Sends `chunks` as separate frames, and returns the call's error code and the size of its response.
async fn call_raw(server: &TestServer, method: &str, chunks: Vec<Vec<u8>>) -> (ErrorCode, usize) {
    let frames =
        chunks.into_iter().map(|chunk| Ok::<_, tonic::Status>(hyper::body::Frame::data(Bytes::from(chunk))));
    let request = hyper::Request::post(format!("/stockade.v1.Stockade/{method}"))
        .header("content-type", "application/grpc")
        .body(tonic::body::Body::new(StreamBody::new(futures_util::stream::iter(frames))));
    let (head, body) = server.create_channel().oneshot(request.unwrap()).await.unwrap().into_parts();
    let body = body.collect().await.unwrap();
    let status = tonic::Status::from_header_map(body.trailers().unwrap_or(&head.headers)).unwrap();
    (ErrorCode::from_status(&status), body.to_bytes().len())
}

#[tokio::test]
async fn bad_grpc_requests_get_an_error_code() {
    let server = TestServer::start(ApiConfig::default());
    for method in ["Submit", "SubmitStream"] {
        for (body, expected) in [
            (&[0, 0, 0, 0, 2, 0xff, 0xff][..], ErrorCode::Invalid),
            (&[0, 0, 0, 0, 9, 1], ErrorCode::Invalid),
            (&[0, 1, 0, 0, 0], ErrorCode::TooLarge),
        ] {
            assert_eq!(call_raw(&server, method, vec![body.into()]).await.0, expected, "{method} {body:?}");
        }
    }
    assert_eq!(call_raw(&server, "Absent", Vec::new()).await.0, ErrorCode::NotFound);
    let empty_submissions = [&[0, 0, 0x20, 0, 0][..], &[0x0a, 0].repeat(1 << 20)].concat();
    assert_eq!(call_raw(&server, "SubmitStream", vec![empty_submissions]).await.0, ErrorCode::TooLarge);

    let other_group = Client::new(
        TestGroup::with_parameters(4, Parameters { block_interval_ms: 7, ..Default::default() }).epochs,
        server.create_client_config(),
    );
    let result =
        other_group.submit_message(other_group.create_message(b"").unwrap(), SubmitOptions::default()).await;
    assert!(matches!(result, Err(ClientError::GroupMismatch(_))), "{result:?}");
    assert!(matches!(other_group.subscribe(0).receive_messages().await, Err(ClientError::GroupMismatch(_))));
}

#[tokio::test]
async fn stream_messages_are_reassembled_from_any_frame_size() {
    let server = TestServer::start(ApiConfig::default());
    for frame_bytes in 1..30 {
        let mut body = vec![0; 5];
        for nonce in 0..3 {
            let nonce = Some(vec![frame_bytes as u8, nonce].into());
            let submissions =
                vec![proto::Submission { nonce, expires_at_ms: Some(LATE_EXPIRY_MS), ..Default::default() }];
            let encoding = prost::Message::encode_to_vec(&proto::SubmissionBatch { submissions });
            body.extend([0, 0, 0, 0, encoding.len() as u8].into_iter().chain(encoding));
        }
        let (code, response_bytes) =
            call_raw(&server, "SubmitStream", body.chunks(frame_bytes).map(Vec::from).collect()).await;
        assert_eq!((code, response_bytes > 0), (ErrorCode::Unspecified, true));
        assert_eq!(server.lock_replica().indexes.len(), 3 * frame_bytes);
    }
}

#[tokio::test]
async fn unary_submission_health_and_reflection_work() {
    let server = TestServer::start(ApiConfig::default());
    let submission = proto::Submission { payload: "hello".into(), ..Default::default() };
    let response = server.create_stub().submit(submission).await.unwrap().into_inner();
    let receipt: Receipt = borsh::from_slice(&response.receipt).unwrap();
    receipt.verify(&server.epochs).unwrap();
    let message =
        Message::new(server.epochs.get_group_id(), &response.nonce, response.expires_at_ms, b"hello")
            .unwrap();
    assert_eq!(receipt.inclusion.message_id, message.get_id());

    let mut health = HealthClient::new(server.create_channel())
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    while health.message().await.unwrap().unwrap().status() != ServingStatus::Serving {}
    server.lock_replica().set_ready(false);
    assert_eq!(health.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);

    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut reflection = ServerReflectionClient::new(server.create_channel());
    let mut responses =
        reflection.server_reflection_info(futures_util::stream::iter([request])).await.unwrap().into_inner();
    assert!(format!("{:?}", responses.message().await).contains("stockade.v1.Stockade"));
}
