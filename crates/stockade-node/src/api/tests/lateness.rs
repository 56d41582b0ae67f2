//! A replica tells its clients that they should prefer other members, and that their stream is alive.

use futures_util::stream;
use stockade_proto as proto;
use stockade_replica::Timeliness;

use super::*;

fn create_batch() -> proto::SubmissionBatch {
    let nonce = Some(rand::random::<[u8; 8]>().to_vec().into());
    let submission = proto::Submission { nonce, expires_at_ms: Some(LATE_EXPIRY_MS), ..Default::default() };
    proto::SubmissionBatch { submissions: vec![submission] }
}

#[tokio::test]
async fn replies_and_the_timely_probe_show_that_the_replica_is_avoided() {
    let server = TestServer::start(ApiConfig::default());
    for (timeliness, is_late) in
        [(Timeliness::Timely, false), (Timeliness::Late, false), (Timeliness::Avoided, true)]
    {
        server.lock_replica().timeliness = timeliness;
        server.lock_replica().set_ready(true);
        assert_eq!(server.call_json("POST /v1/messages", r#"{"payload": ""}"#).await.1["is_late"], is_late);
        let mut stub = server.create_stub();
        assert_eq!(stub.submit(proto::Submission::default()).await.unwrap().get_ref().is_late, is_late);
        let mut results = stub.submit_stream(stream::iter([create_batch()])).await.unwrap().into_inner();
        assert_eq!(results.message().await.unwrap().unwrap().is_late, is_late);
        assert_eq!(server.call_json("GET /readyz", "").await.0, 200);
        assert_eq!(server.call_json("GET /readyz?timely=1", "").await.0, if is_late { 503 } else { 200 });
    }
    assert_eq!(server.call_json("GET /readyz?timely=1", "").await.1["error"]["cause"], "late");
    assert_eq!(server.call_json("GET /readyz?timely=yes", "").await.0, 400);
    server.lock_replica().refusal = Some(Admission::Unavailable);
    assert_eq!(server.call_json("POST /v1/messages", r#"{"payload": ""}"#).await.1["error"]["is_late"], true);
    let status = server.create_stub().submit(proto::Submission::default()).await.unwrap_err();
    assert_eq!(status.metadata().get("stockade-is-late").unwrap(), "true");
}

#[tokio::test]
async fn stream_has_heartbeats_only_on_request_and_while_a_result_is_pending() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let open_stream = || futures_util::StreamExt::chain(stream::iter([create_batch()]), stream::pending());
    let mut plain = server.create_stub().submit_stream(open_stream()).await.unwrap().into_inner();
    let mut request = tonic::Request::new(open_stream());
    request.metadata_mut().insert(proto::HEARTBEAT_HEADER, "1".parse().unwrap());
    let response = server.create_stub().submit_stream(request).await.unwrap();
    assert!(response.metadata().contains_key(proto::HEARTBEAT_HEADER));
    let mut results = response.into_inner();
    for _ in 0..2 {
        assert_eq!(results.message().await.unwrap(), Some(proto::ResultBatch::default()));
    }
    server.lock_replica().deliver_block(true);
    assert_eq!(plain.message().await.unwrap().unwrap().saved.len(), 1);
    while results.message().await.unwrap().unwrap().saved.is_empty() {}
    assert!(tokio::time::timeout(2 * proto::HEARTBEAT_INTERVAL, results.message()).await.is_err());
}
