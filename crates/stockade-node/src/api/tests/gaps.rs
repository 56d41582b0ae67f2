//! Reads of a log with gaps, compared with the whole log.

use std::ops::RangeInclusive;

use stockade_client::{ClientError, Lookup};
use stockade_proto::{self as proto, ErrorCode};

use super::*;

const LAST_HEIGHT: u64 = 20;
/// The timestamps of consecutive blocks differ by the longest lifetime, so an expiry selects at most two blocks.
fn get_timestamp_ms(height: u64) -> u64 {
    height * Parameters::default().max_lifetime_ms
}

/// The block at `height` delivers only this message, at index `height - 1`.
fn create_message(server: &TestServer, height: u64) -> Message {
    Message::new(server.epochs.get_group_id(), &[], get_timestamp_ms(height) + 1, &height.to_be_bytes())
        .unwrap()
}

/// Returns a server that has restored a snapshot at the end of each of `gaps`.
async fn start_server(gaps: &[RangeInclusive<u64>], uncertified_heights: &[u64]) -> TestServer {
    let server = TestServer::start(ApiConfig::default());
    for height in 1..=LAST_HEIGHT {
        let (message, mut replica) = (create_message(&server, height), server.lock_replica());
        replica.admitted.push(message);
        replica.timestamp_ms = get_timestamp_ms(height);
        replica.is_storing = gaps.iter().all(|gap| !gap.contains(&height));
        replica.deliver_block(!uncertified_heights.contains(&height));
        if gaps.iter().any(|gap| *gap.end() == height) {
            let checkpoint = Checkpoint { height, replay_from_height: height + 1, state: Default::default() };
            replica.writer.install_checkpoint(checkpoint.into(), Vec::new(), height);
        }
    }
    call_until_status(&server, &format!("GET /v1/blocks/{LAST_HEIGHT}"), "", 200).await;
    server
}

/// Heights 5 and 6 have no certificate, and no successor with one.
async fn start_server_with_two_gaps() -> TestServer {
    start_server(&[7..=9, 15..=16], &[3, 5, 6]).await
}

/// Returns the last height of the readable run with `height`, or else the next held height.
fn classify_height(height: u64) -> Result<u64, u64> {
    match height {
        1..=4 => Ok(4),
        5..=9 => Err(10),
        10..=14 => Ok(14),
        15..=16 => Err(17),
        _ => Ok(LAST_HEIGHT),
    }
}

#[tokio::test]
async fn status_lists_the_held_ranges() {
    let server = start_server_with_two_gaps().await;
    let (status, expected) = (server.call_json("GET /v1/status", "").await.1, [[1, 6], [10, 14], [17, 20]]);
    assert_eq!(
        json!([status["held_ranges"], status["damaged_ranges"], status["first_index"]]),
        json!([expected, [], 16])
    );
    let response = server.create_stub().get_status(proto::StatusRequest {}).await.unwrap().into_inner();
    assert_eq!(response.held_ranges, expected.map(|[first, last]| proto::HeightRange { first, last }));
    assert_eq!(server.create_client().read_status(REPLICA).await.unwrap().held_ranges.count_heights(), 15);
}

#[tokio::test]
async fn each_range_is_served_up_to_its_last_certificate_and_a_gap_names_the_next_index() {
    let server = start_server_with_two_gaps().await;
    for height in 1..=LAST_HEIGHT {
        let (message, index) = (create_message(&server, height), height - 1);
        let get = async |path: String| server.call_json(&format!("GET {path}"), "").await.1;
        let page = get(format!("/v1/messages?from_index={index}&proofs=true")).await;
        let lookup =
            get(format!("/v1/messages/{}?expires_at_ms={}", message.get_id(), message.get_expiry_ms())).await;
        let block = get(format!("/v1/blocks/{height}")).await;
        let body = json!({"payload": encode_base64(&message.get_payload()), "nonce": "", "expires_at_ms": message.get_expiry_ms()});
        let retry = server.call_json("POST /v1/messages", &body.to_string()).await.1;
        match classify_height(height) {
            Ok(last_height) => {
                let messages = page["messages"].as_array().unwrap();
                assert!((height..=last_height).contains(&page["next_index"].as_u64().unwrap()), "{page}");
                for (expected_height, reply) in
                    (height..).zip(messages).chain([(height, &lookup), (height, &retry)])
                {
                    let expected_id = create_message(&server, expected_height).get_id();
                    assert_eq!(server.verify_reply(reply).inclusion.message_id, expected_id);
                }
                assert_eq!(block["height"], height);
            }
            Err(next_height) => {
                for reply in [&page, &block] {
                    let error = &reply["error"];
                    let expected = json!(["pruned", next_height, next_height - 1]);
                    assert_eq!(json!([error["code"], error["first_height"], error["first_index"]]), expected);
                }
                for reply in [lookup, retry] {
                    assert_eq!(reply["error"]["code"], "pruned", "height={height}: {reply}");
                }
            }
        }
    }
}

#[tokio::test]
async fn unsaved_message_is_expired_only_if_one_range_covers_its_lifetime() {
    let server = start_server_with_two_gaps().await;
    for height in 1..LAST_HEIGHT {
        let target =
            format!("GET /v1/messages/{}?expires_at_ms={}", Digest::ZERO, get_timestamp_ms(height) + 1);
        let reply = server.call_json(&target, "").await.1;
        // Only `height` can deliver it, and its neighbors show that.
        match matches!(height, 1..=5 | 11..=13 | 18..) {
            true => assert_eq!(reply["status"], "expired", "height={height}: {reply}"),
            false => assert_eq!(reply["error"]["code"], "pruned", "height={height}: {reply}"),
        }
    }
    let reply = server.call_json(&format!("GET /v1/messages/{}", Digest::ZERO), "").await.1;
    assert_eq!(reply["error"]["code"], "pruned");
}

#[tokio::test]
async fn subscription_and_ids_end_at_a_gap() {
    let server = start_server_with_two_gaps().await;
    for (from_index, end_index, next_held_index) in [(0, 4, "9"), (9, 14, "16")] {
        let request = proto::ReadRequest { from_index, ..Default::default() };
        let (mut pages, mut next_index) =
            (server.create_stub().subscribe(request).await.unwrap().into_inner(), from_index);
        let error = loop {
            match pages.message().await.map(Option::unwrap) {
                Ok(page) => {
                    assert_eq!(page.first_index, next_index);
                    next_index += page.sections.len() as u64;
                }
                Err(error) => break error,
            }
        };
        assert_eq!((next_index, ErrorCode::from_status(&error)), (end_index, ErrorCode::Pruned));
        assert_eq!(error.metadata().get("stockade-first-index").unwrap(), next_held_index);
    }
    let client = server.create_client();
    let expected: Vec<_> = (10..=14).map(|height| create_message(&server, height).get_id()).collect();
    assert_eq!(client.read_message_ids(REPLICA, 9).await.unwrap(), expected);
    assert!(client.read_message_ids(REPLICA, 14).await.is_err());
}

/// No member has the whole log, each other height has one holder, and every member lacks height 17.
#[tokio::test]
async fn client_reads_the_union_of_the_members_ranges() {
    let gaps = [vec![5..=17], vec![1..=4, 9..=17], vec![1..=8, 13..=17], vec![1..=12, 17..=17]];
    let servers = futures_util::future::join_all(gaps.iter().map(|gaps| start_server(gaps, &[]))).await;
    let addresses = servers
        .iter()
        .enumerate()
        .map(|(index, server)| (ReplicaId::from_index(index), server.address.to_string()));
    let config = ClientConfig { api_addresses: addresses.collect(), ..ClientConfig::default() };
    let client = Client::new(servers[0].epochs.clone(), config);
    let (mut subscription, mut received) = (client.subscribe(0), Vec::new());
    let error = loop {
        match subscription.receive_messages().await {
            Ok(messages) => received.extend(messages.into_iter().map(|entry| entry.message)),
            Err(error) => break error,
        }
    };
    assert!(matches!(error, ClientError::Pruned(_)), "{error}");
    assert_eq!(received, (1..=16).map(|height| create_message(&servers[0], height)).collect::<Vec<_>>());
    for (index, message) in (0..).zip(received) {
        assert_eq!(client.read_messages(index, 1).await.unwrap()[0].message, message);
        let lookup = client.lookup_message(message.get_id(), Some(message.get_expiry_ms())).await.unwrap();
        assert!(matches!(lookup, Lookup::Saved(receipt) if receipt.inclusion.index == index));
    }
    assert!(matches!(client.read_messages(16, 1).await, Err(ClientError::Pruned(_))));
}
