//! Every route that returns a part of the log needs the read lease, or `allow_stale`.

use futures_util::future::join_all;
use stockade_proto::{self as proto, ErrorCode};

use super::*;

/// Returns a server without a lease, the body of its only message, and the reply to that.
async fn start_server_without_lease() -> (TestServer, String, Value) {
    let (server, body) = (TestServer::start(ApiConfig::default()), create_body(b"saved", 1, LATE_EXPIRY_MS));
    let reply = call_until_status(&server, "POST /v1/messages", &body, 200).await;
    server.lock_replica().lease_lag = 2 * READ_LEASE_DURATION;
    server.lock_replica().set_ready(false);
    server.lock_replica().is_paused = true;
    (server, body, reply)
}

#[tokio::test]
async fn json_reads_need_a_lease_or_allow_stale() {
    let (server, _, reply) = start_server_without_lease().await;
    let lookup = format!("GET /v1/messages/{}?", reply["message_id"].as_str().unwrap());
    let unknown_lookup = format!("GET /v1/messages/{}?", Digest::ZERO);
    let cases = [
        ("GET /v1/messages?proofs=true&", "", 200, "/next_index", json!(1)),
        ("GET /v1/messages?from_index=1&", "", 200, "/messages", json!([])),
        (&lookup, "", 200, "/receipt", reply["receipt"].clone()),
        (&unknown_lookup, "", 200, "/status", json!("unknown")),
        ("GET /v1/blocks/1?", "", 200, "/height", json!(1)),
        ("GET /v1/blocks/2?", "", 404, "/error/code", json!("not_found")),
    ];
    let check_case =
        async |(target, body, expected_status, pointer, expected): &(&str, &str, u16, &str, Value)| {
            for suffix in ["", "allow_stale=false"] {
                let (status, reply) = server.call_json(&format!("{target}{suffix}"), body).await;
                assert_eq!((status, &reply["error"]["code"]), (503, &json!("unavailable")), "{target}");
                assert!(
                    reply["error"]["message"].as_str().unwrap().contains("allow_stale"),
                    "{target}: {reply}"
                );
            }
            let (status, reply) = server.call_json(&format!("{target}allow_stale=true"), body).await;
            assert_eq!(
                (status, reply.pointer(pointer)),
                (*expected_status, Some(expected)),
                "{target}: {reply}"
            );
        };
    join_all(cases.iter().map(check_case)).await;
    for path in ["/v1/status", "/v1/epochs", "/v1/evidence", "/v1/proposals"] {
        assert_eq!(server.call_json(&format!("GET {path}"), "").await.0, 200, "{path}");
    }
    assert_eq!(server.call_json("GET /v1/messages?allow_stale=yes", "").await.0, 400);
}

#[tokio::test]
async fn grpc_reads_need_a_lease_or_allow_stale() {
    let (server, _, reply) = start_server_without_lease().await;
    let message_id = proto::encode_digests(&[reply["message_id"].as_str().unwrap().parse().unwrap()]);
    for allow_stale in [false, true] {
        let (request, height) = (proto::ReadRequest { allow_stale, ..Default::default() }, 1);
        let lookup =
            proto::LookupRequest { message_id: message_id.clone(), allow_stale, ..Default::default() };
        let range =
            proto::BlockRangeRequest { height, descendant_count: 1, allow_stale, allow_uncertified: true };
        let errors: [_; 6] = tokio::join!(
            async { server.create_stub().read(request).await.err() },
            async { server.create_stub().read_ids(request).await.err() },
            async {
                server.create_stub().subscribe(request).await.unwrap().into_inner().message().await.err()
            },
            async { server.create_stub().lookup(lookup).await.err() },
            async { server.create_stub().get_block(proto::BlockRequest { height, allow_stale }).await.err() },
            async { server.create_stub().get_block_range(range).await.err() },
        )
        .into();
        for error in errors {
            let refusal =
                error.map(|error| (ErrorCode::from_status(&error), error.message().contains("allow_stale")));
            assert_eq!(refusal, (!allow_stale).then_some((ErrorCode::Unavailable, true)));
        }
    }
}

#[tokio::test]
async fn retry_of_a_saved_message_gets_no_receipt_without_a_lease() {
    let (server, body, reply) = start_server_without_lease().await;
    let (status, refusal) = server.call_json("POST /v1/messages", &body).await;
    assert_eq!((status, &refusal["error"]["code"]), (503, &json!("unavailable")));
    server.lock_replica().lease_lag = Duration::ZERO;
    server.lock_replica().is_paused = false;
    assert_eq!(server.call_json("POST /v1/messages", &body).await.1["receipt"], reply["receipt"]);
}

#[tokio::test]
async fn open_subscription_sends_no_message_after_the_lease_has_ended() {
    let server = TestServer::start(ApiConfig::default());
    let mut pages = server.create_stub().subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
    assert!(pages.message().await.unwrap().unwrap().sections.is_empty());
    {
        let mut replica = server.lock_replica();
        (replica.lease_lag, replica.is_paused) = (2 * READ_LEASE_DURATION, true);
        replica.set_ready(true);
        replica.admitted.push(Message::new(server.epochs.get_group_id(), &[], LATE_EXPIRY_MS, b"").unwrap());
        replica.deliver_block(true);
    }
    assert!(pages.message().await.unwrap_err().message().contains("allow_stale"));
}

/// Each node status has a lease that ended 2 s earlier, as at a round trip of 7 s.
#[tokio::test]
async fn read_waits_for_a_lease_that_advances_behind_the_clock() {
    let (server, ..) = start_server_without_lease().await;
    server.lock_replica().lease_lag = READ_LEASE_DURATION + Duration::from_secs(2);
    server.lock_replica().is_paused = false;
    assert_eq!(server.call_json("GET /v1/messages", "").await.1["next_index"], 1);
}
