//! Negative answers need fresh evidence from a replica that has caught up.

use stockade_client::proto;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use super::*;

const SUBMIT: &str = "POST /v1/messages";

async fn assert_negative_answers_are_withheld(server: &TestServer) {
    let lookup = format!("/v1/messages/{}", Digest::ZERO);
    for path in ["/v1/messages?from_index=9", "/v1/blocks/9", &lookup] {
        let (status, reply) = server.call_json(&format!("GET {path}"), "").await;
        assert_eq!(status, 503, "{path}: {reply}");
    }
    let request = stockade_client::proto::ReadRequest { from_index: 9, ..Default::default() };
    assert_eq!(server.create_stub().read(request).await.unwrap_err().code(), tonic::Code::Unavailable);
    assert_eq!(server.create_stub().read_ids(request).await.unwrap_err().code(), tonic::Code::Unavailable);
}

#[tokio::test]
async fn outdated_node_status_supports_no_negative_answer_and_no_readiness() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_paused = true;
    let reply = call_until_status(&server, "GET /readyz", "", 503).await;
    assert_eq!(reply["error"]["cause"], "unresponsive");
    assert_negative_answers_are_withheld(&server).await;
    let status = server.call_json("GET /v1/status", "").await.1;
    assert_eq!(json!([status["is_ready"], status["problem"]["cause"]]), json!([false, "unresponsive"]));
    let health =
        HealthClient::new(server.create_channel()).check(HealthCheckRequest::default()).await.unwrap();
    assert_eq!(health.metadata().get("stockade-cause").unwrap(), "unresponsive");
}

#[tokio::test]
async fn unresponsive_replica_states_the_last_load_of_its_event_loop() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_paused = true;
    let mut node_status = create_node_status(&TestGroup::new(4), true);
    node_status.health.event_loop = Some(crate::EventLoopLoad { running_share: 0.125, waiting_share: 0.875 });
    node_status.observed_at.unix_ms -= 5_000;
    server.lock_replica().driver.set_node_status(node_status);
    let status = server.call_json("GET /v1/status", "").await.1;
    assert_eq!(status["problem"]["cause"], "unresponsive");
    assert_eq!(status["event_loop"], json!({"running_share": 0.125, "waiting_share": 0.875}));
}

#[tokio::test]
async fn negative_answer_needs_the_height_that_other_members_report() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_paused = true;
    let mut node_status = create_node_status(&TestGroup::new(4), true);
    node_status.status.group_height = 1;
    server.lock_replica().driver.set_node_status(node_status);
    assert_eq!(server.call_json("GET /v1/messages", "").await.0, 503);

    server.lock_replica().deliver_block(true);
    server.lock_replica().is_paused = false;
    call_until_status(&server, "GET /v1/messages", "", 200).await;
}

#[tokio::test]
async fn state_dependent_rejections_need_a_replica_that_has_caught_up() {
    let server = TestServer::start(ApiConfig::default());
    let (saved, unsaved) = (create_body(b"", 1, LATE_EXPIRY_MS), create_body(b"", 2, LATE_EXPIRY_MS));
    assert_eq!(server.call_json(SUBMIT, &saved).await.0, 200);
    server.lock_replica().refusal = Some(Admission::ExpiryTooFar { max_ahead: Duration::from_secs(1) });
    for rejection in [None, Some("replay".to_owned())] {
        server.lock_replica().rejection = rejection;
        for (is_ready, expected_status) in [(false, 503), (true, 400)] {
            server.lock_replica().set_ready(is_ready);
            assert_eq!(server.call_json(SUBMIT, &saved).await.0, 200);
            assert_eq!(server.call_json(SUBMIT, &unsaved).await.0, expected_status);
            assert_eq!(
                server.call_json("POST /v1/records", r#"{"record": "AA=="}"#).await.0,
                expected_status
            );
        }
    }
}

/// A member that cannot send may hold the only certificate of a block, and have issued its receipts.
#[test]
fn replica_without_a_recent_block_has_no_complete_height() {
    let mut node_status = create_node_status(&TestGroup::new(4), true);
    assert_eq!(node_status.get_complete_height(), Some(0));
    node_status.delivered_at.unix_ms -= 3_000;
    assert_eq!(node_status.get_complete_height(), None);
}

#[tokio::test]
async fn ready_replica_that_is_cut_off_gives_no_negative_answer() {
    let server = TestServer::start(ApiConfig { submit_timeout_ms: 400, ..ApiConfig::default() });
    server.lock_replica().is_passing_barriers = false;
    let mut pages = server.create_stub().subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
    assert_negative_answers_are_withheld(&server).await;
    let request = proto::EpochsRequest { from_epoch: 1, is_confirmation_required: true };
    assert_eq!(server.create_stub().get_epochs(request).await.unwrap_err().code(), tonic::Code::Unavailable);
    assert_eq!(server.call_json("POST /v1/records", r#"{"record": "AA=="}"#).await.0, 503);
    call_until_status(&server, SUBMIT, &create_body(b"", 1, LATE_EXPIRY_MS), 200).await;
    assert_eq!(
        pages.message().await.unwrap().unwrap().sections.len(),
        1,
        "no empty page precedes the message"
    );
}

#[tokio::test]
async fn read_includes_the_blocks_that_arrive_before_its_barrier() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_passing_barriers = false;
    let request = server.send_request(1, "GET /v1/messages", "").await;
    let token = server.wait_for_barrier_request().await;
    let message = Message::new(server.epochs.get_group_id(), &[], LATE_EXPIRY_MS, b"").unwrap();
    server.lock_replica().admitted.push(message);
    server.lock_replica().deliver_block(true);
    server.lock_replica().driver.push_event(NodeEvent::ReadBarrier { token, height: 1 });
    assert_eq!(read_response(request).await.2["next_index"], 1);
}

#[tokio::test]
async fn replica_without_blocks_ends_idle_subscriptions_and_denies_no_epoch() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_paused = true;
    let mut pages = server.create_stub().subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
    let end = tokio::time::timeout(Duration::from_secs(30), pages.message()).await.expect("the stream ends");
    assert_eq!(end.unwrap_err().code(), tonic::Code::Unavailable);
    assert_eq!(server.call_json("GET /v1/epochs?from_epoch=1", "").await.0, 503);
    assert_eq!(server.call_json("GET /v1/epochs", "").await.0, 200);
}

/// The barrier can reveal a later epoch, or a block that changes the service's verdict.
#[tokio::test]
async fn rejected_message_is_judged_again_after_its_barrier() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_passing_barriers = false;
    for (nonce, rejection) in [(1, None), (2, Some("no funds".to_owned()))] {
        server.lock_replica().refusal = Some(Admission::ExpiryTooFar { max_ahead: Duration::from_secs(1) });
        server.lock_replica().rejection = rejection;
        let request = server.send_request(1, SUBMIT, &create_body(b"", nonce, LATE_EXPIRY_MS)).await;
        let token = server.wait_for_barrier_request().await;
        server.lock_replica().refusal = None;
        server.lock_replica().rejection = None;
        server.lock_replica().driver.push_event(NodeEvent::ReadBarrier { token, height: 0 });
        assert_eq!(read_response(request).await.0, 200);
    }
}
