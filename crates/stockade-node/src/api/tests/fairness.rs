//! When the replica must refuse, it refuses the heaviest clients, and names them.

use stockade_proto::{self as proto, ErrorCode};
use stockade_replica::BusyCause;

use super::{
    access::{create_tls_stub, start_with_roles},
    *,
};
use crate::ClientPolicy;

const SUBMIT: &str = "POST /v1/messages";
const EMPTY_MESSAGE: &str = r#"{"payload": ""}"#;

fn create_batch(message_count: u64, payload_bytes: usize) -> proto::SubmissionBatch {
    let create_submission = |tag| proto::Submission {
        payload: vec![0; payload_bytes].into(),
        nonce: Some(rand::random::<[u8; 8]>().to_vec().into()),
        expires_at_ms: Some(LATE_EXPIRY_MS),
        tag,
        ..Default::default()
    };
    proto::SubmissionBatch { submissions: (0..message_count).map(create_submission).collect() }
}

/// Returns the first result of the batch.
async fn submit_batch(
    stub: &mut StockadeClient<Channel>,
    batch: proto::SubmissionBatch,
) -> proto::ResultBatch {
    let mut results = stub.submit_stream(futures_util::stream::iter([batch])).await.unwrap().into_inner();
    results.message().await.unwrap().unwrap()
}

/// The greedy client has 127.0.0.1, and the light one saves one message of `light_payload_bytes` beside it.
async fn check_greedy_client_is_refused(cause: BusyCause, payload_bytes: usize, light_payload_bytes: usize) {
    let server = TestServer::start(ApiConfig::default());
    let create_light_body = |nonce| create_body(&vec![0; light_payload_bytes], nonce, LATE_EXPIRY_MS);
    assert_eq!(read_response(server.send_request(2, SUBMIT, &create_light_body(0)).await).await.0, 200);
    assert!(
        submit_batch(&mut server.create_stub(), create_batch(50, payload_bytes)).await.refusals.is_empty()
    );
    server.lock_replica().is_delivering = false;
    server.lock_replica().limit = Some((32, cause));
    for expected_tags in [28..40, 0..40] {
        let mut refusal =
            submit_batch(&mut server.create_stub(), create_batch(40, payload_bytes)).await.refusals.remove(0);
        refusal.tags.sort_unstable();
        assert_eq!((refusal.code(), &*refusal.cause), (ErrorCode::Busy, cause.get_name()));
        assert_eq!(refusal.tags, expected_tags.collect::<Vec<_>>());
    }
    let request = server.send_request(2, SUBMIT, &create_light_body(1)).await;
    wait_until(|| server.lock_replica().admitted.len() == 29).await;
    server.lock_replica().deliver_block(true);
    assert_eq!(read_response(request).await.0, 200);
}

#[tokio::test]
async fn flooding_client_leaves_part_of_the_lane_window_to_others() {
    check_greedy_client_is_refused(BusyCause::LaneWindow, 20_000, 0).await;
}

#[tokio::test]
async fn client_that_fills_the_bulk_lane_leaves_capacity_for_others() {
    check_greedy_client_is_refused(BusyCause::BulkRate, 40_000, 40_000).await;
}

#[tokio::test]
async fn client_that_fills_the_deduplication_table_leaves_capacity_for_others() {
    check_greedy_client_is_refused(BusyCause::DeduplicationTable, 0, 0).await;
}

#[tokio::test]
async fn certificate_beyond_its_rate_gets_busy_and_is_named() {
    // The common name of the test's certificates.
    let name = "rcgen self signed cert";
    let policy = ClientPolicy { max_messages_per_s: Some(10), ..ClientPolicy::default() };
    let (server, [own, writer, _]) =
        start_with_roles(ApiConfig { clients: [(name.into(), policy)].into(), ..ApiConfig::default() });
    let mut stub = create_tls_stub(&server, &own, Some(&writer));
    let refusal = submit_batch(&mut stub, create_batch(30, 1_000)).await.refusals.remove(0);
    assert_eq!((&*refusal.cause, refusal.tags), ("client_rate", (10..30).collect()));
    assert_eq!(refusal.message, format!("the client {name:?} exceeds its max_messages_per_s = 10"));
    let status = loop {
        let status: Value =
            serde_json::from_str(&stub.get_status(proto::StatusRequest {}).await.unwrap().get_ref().json)
                .unwrap();
        if status["heaviest_writers"] != json!([]) {
            break status;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    assert_eq!(status["heaviest_writers"][0]["client"], name);
    assert_eq!(status["busy_counts"], json!({"client_rate": 20}));
}

#[tokio::test]
async fn only_a_trusted_proxy_names_the_client() {
    let policy = ClientPolicy { max_messages_per_s: Some(1), max_bytes_per_s: Some(1), weight: 1 };
    let server = TestServer::start(ApiConfig {
        trusted_proxies: vec![[127, 0, 0, 2].into()],
        clients: [("192.0.2.7".into(), policy)].into(),
        ..ApiConfig::default()
    });
    let submit = async |host, addresses: &str| {
        let mut stream = server.connect_from(host).await;
        let headers = format!(
            "connection: close\r\nx-forwarded-for: {addresses}\r\ncontent-length: {}",
            EMPTY_MESSAGE.len()
        );
        stream
            .write_all(format!("{SUBMIT} HTTP/1.1\r\n{headers}\r\n\r\n{EMPTY_MESSAGE}").as_bytes())
            .await
            .unwrap();
        read_response(stream).await.0
    };
    for (host, addresses, expected_status) in [
        (2, "192.0.2.7", 200),
        (2, "192.0.2.8, 192.0.2.7", 429),
        (2, "192.0.2.7, 192.0.2.8", 200),
        (2, "unknown", 200),
        (3, "192.0.2.7", 200),
    ] {
        assert_eq!(submit(host, addresses).await, expected_status, "host {host}: {addresses}");
    }
}

#[tokio::test]
async fn rate_applies_to_a_forwarded_address_in_any_notation() {
    for (client, forwarded) in [
        ("192.0.2.7", "192.0.2.7:51000"),
        ("192.0.2.7", "é, 192.0.2.7"),
        ("::ffff:192.0.2.7", "192.0.2.7"),
        ("2001:db8::/64", "[2001:db8::7]:51000"),
        ("2001:DB8:0::/64", "[2001:db8::7]"),
        ("2001:db8::7", "2001:db8::7"),
    ] {
        let policy = ClientPolicy { max_messages_per_s: None, max_bytes_per_s: Some(1), weight: 1 };
        let server = TestServer::start(ApiConfig {
            trusted_proxies: vec![[127, 0, 0, 2].into()],
            clients: [(client.into(), policy)].into(),
            ..ApiConfig::default()
        });
        let request = format!(
            "{SUBMIT} HTTP/1.1\r\nconnection: close\r\nx-forwarded-for: {forwarded}\r\n\
             content-length: {}\r\n\r\n{EMPTY_MESSAGE}",
            EMPTY_MESSAGE.len()
        );
        let mut statuses = Vec::new();
        for _ in 0..2 {
            let mut stream = server.connect_from(2).await;
            stream.write_all(request.as_bytes()).await.unwrap();
            statuses.push(read_response(stream).await.0);
        }
        assert_eq!(statuses, [200, 429], "client={client} forwarded={forwarded}");
    }
}

#[test]
fn different_policies_for_one_prefix_are_rejected() {
    let text = r#"clients = { "2001:db8::7" = { weight = 2 }, "2001:db8::8" = { weight = 3 } }"#;
    let message = toml::from_str::<ApiConfig>(text).unwrap().validate().unwrap_err().to_string();
    assert!(message.ends_with("are both the client 2001:db8::/64"), "{message}");
}

#[test]
fn zero_weight_or_rate_is_rejected() {
    let config: ApiConfig = toml::from_str("[clients.billing]\nmax_bytes_per_s = 0").unwrap();
    let message = config.validate().unwrap_err().to_string();
    assert_eq!(message, r#"api.clients."billing".max_bytes_per_s is 0, but must be positive"#);
}

#[tokio::test]
async fn refused_submission_of_a_second_client_does_not_raise_the_precedence_of_a_flood() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    server.lock_replica().limit = Some((0, BusyCause::BulkRate));
    let body = create_body(&vec![0; 2_000_000], 0, LATE_EXPIRY_MS);
    assert_eq!(read_response(server.send_request(2, SUBMIT, &body).await).await.0, 429);
    // The heaviest client gets seven eighths of the limit.
    server.lock_replica().limit = Some((32, BusyCause::BulkRate));
    let refusal = submit_batch(&mut server.create_stub(), create_batch(33, 40_000)).await.refusals.remove(0);
    assert_eq!(refusal.tags.len(), 5);
}
