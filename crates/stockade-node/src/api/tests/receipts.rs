use stockade_client::{Lookup, SubmitOptions, proto};

use super::*;

const SUBMIT: &str = "POST /v1/messages";

#[tokio::test]
async fn retry_returns_the_original_receipt_even_after_the_expiry() {
    let server = TestServer::start(ApiConfig::default());
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.1["index"], 0);
    let body = create_body(b"hello", 1, 5000);
    let (status, reply) = server.call_json(SUBMIT, &body).await;
    let expected_id = Message::new(server.epochs.get_group_id(), &[1], 5000, b"hello").unwrap().get_id();
    assert_eq!((status, server.verify_reply(&reply).inclusion.message_id), (200, expected_id));
    assert_eq!(server.call_json(SUBMIT, &body).await, (200, reply.clone()));

    server.lock_replica().timestamp_ms = 5001;
    server.lock_replica().deliver_block(true);
    assert_eq!(server.call_json(SUBMIT, &body).await, (200, reply));
    let (status, unsaved) = server.call_json(SUBMIT, &create_body(b"hello", 2, 5000)).await;
    assert_eq!((status, &unsaved["error"]["code"]), (410, &json!("expired")));
}

#[tokio::test]
async fn retry_gets_its_receipt_if_the_replica_names_its_index_before_the_delivery() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let body = create_body(b"", 1, LATE_EXPIRY_MS);
    let _submission = server.send_request(1, SUBMIT, &body).await;
    wait_until(|| !server.lock_replica().admitted.is_empty()).await;
    server.lock_replica().refusal = Some(Admission::Duplicate { index: 0 });
    let retry = server.send_request(1, SUBMIT, &body).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    server.lock_replica().deliver_block(true);
    let (status, _, reply) = read_response(retry).await;
    assert_eq!((status, &reply["index"]), (200, &json!(0)), "{reply}");
}

#[tokio::test]
async fn admitted_message_expires_only_when_block_time_passes_its_expiry() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let id = Message::new(server.epochs.get_group_id(), &[1], 5000, b"").unwrap().get_id();
    let get_state = async |query: &str| {
        server.call_json(&format!("GET /v1/messages/{id}{query}"), "").await.1["status"].take()
    };
    assert_eq!(get_state("?expires_at_ms=5000").await, "unknown");
    let submission = server.send_request(1, SUBMIT, &create_body(b"", 1, 5000)).await;
    wait_until(|| server.lock_replica().admitted.pop().is_some()).await;
    server.lock_replica().timestamp_ms = 5000;
    server.lock_replica().deliver_block(true);
    assert_eq!(get_state("?expires_at_ms=5000").await, "pending");

    server.lock_replica().timestamp_ms = 5001;
    server.lock_replica().deliver_block(true);
    assert_eq!(read_response(submission).await.0, 410);
    assert_eq!(get_state("").await, "expired");
}

#[tokio::test]
async fn pruned_history_never_yields_expired_for_a_lifetime_that_it_does_not_cover() {
    let server = TestServer::start(ApiConfig::default());
    let body = create_body(b"old", 0, 5000);
    assert_eq!(server.call_json(SUBMIT, &body).await.0, 200);
    server.lock_replica().timestamp_ms = 6000;
    for nonce in 0..120 {
        assert_eq!(server.call_json(SUBMIT, &create_body(&[0; 30_000], nonce, LATE_EXPIRY_MS)).await.0, 200);
    }
    {
        let replica = server.lock_replica();
        let checkpoint = Checkpoint { height: 121, replay_from_height: 121, state: Default::default() };
        replica.writer.append(LogRecord::Checkpoint(checkpoint.into()));
        replica.writer.sync(0, None);
        replica.writer.prune_below(120);
    }
    let error = loop {
        if let (410, mut reply) = server.call_json("GET /v1/messages?limit=1", "").await {
            break reply["error"].take();
        }
    };
    assert_eq!(error["code"], "pruned");
    let first_page =
        server.call_json(&format!("GET /v1/messages?from_index={}", error["first_index"]), "").await.1;
    assert_eq!(first_page["messages"][0]["index"], error["first_index"]);
    assert_eq!(server.call_json(SUBMIT, &body).await.1["error"]["code"], "pruned");

    let id = Message::new(server.epochs.get_group_id(), &[0], 5000, b"old").unwrap().get_id();
    let lookup = async |query: &str| server.call_json(&format!("GET /v1/messages/{id}{query}"), "").await.1;
    assert_eq!(lookup("").await["error"]["code"], "pruned");
    assert_eq!(lookup("?expires_at_ms=5000").await["error"]["code"], "pruned");
    assert_eq!(lookup("?expires_at_ms=7000").await["status"], "unknown");

    // A retry that the replica has not judged yet does not make the message pending.
    server.lock_replica().is_judging = false;
    let retry = server.send_request(1, SUBMIT, &body).await;
    for _ in 0..5 {
        assert_eq!(lookup("").await["error"]["code"], "pruned");
    }
    server.lock_replica().is_judging = true;
    assert_eq!(read_response(retry).await.2["error"]["code"], "pruned");

    // A replica that is not caught up may still fetch those blocks.
    server.lock_replica().set_ready(false);
    assert_eq!(lookup("?expires_at_ms=5000").await["error"]["code"], "unavailable");
    for path in ["/v1/messages?limit=1", "/v1/blocks/1"] {
        assert_eq!(server.call_json(&format!("GET {path}"), "").await.0, 503, "{path}");
    }
    assert_eq!(server.call_json(SUBMIT, &body).await.1["error"]["code"], "outcome_unknown");
}

#[tokio::test]
async fn uncertified_block_is_served_only_after_a_descendant_is_certified() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let body = create_body(b"", 1, LATE_EXPIRY_MS);
    let submission = server.send_request(1, SUBMIT, &body).await;
    wait_until(|| !server.lock_replica().admitted.is_empty()).await;
    server.lock_replica().deliver_block(false);
    server.lock_replica().deliver_block(false);
    let retry = server.send_request(1, SUBMIT, &body).await;
    for target in ["GET /v1/messages", "GET /v1/blocks/1"] {
        // The API learns of the delivery asynchronously.
        call_until_status(&server, target, "", 503).await;
    }
    server.lock_replica().deliver_block(true);
    let replies = [read_response(submission).await.2, read_response(retry).await.2];
    let page = server.call_json("GET /v1/messages?proofs=true", "").await.1;
    for reply in replies.iter().chain([&page["messages"][0]]) {
        assert_eq!(server.verify_reply(reply).proof.summaries.len(), 3);
    }
}

/// Skips 10 blocks as a snapshot restore does, and delivers a certified block.
fn restore_snapshot(replica: &mut MockReplica) {
    let summary = replica.summary.as_mut().unwrap();
    summary.height += 10;
    let (height, first_index) = (summary.height, summary.get_end_index());
    let checkpoint = Checkpoint { height, replay_from_height: height + 1, state: Default::default() };
    replica.writer.install_checkpoint(checkpoint.into(), Vec::new(), first_index);
    replica.deliver_block(true);
}

#[tokio::test]
async fn uncertified_block_below_a_restored_snapshot_yields_no_receipt() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let submission = server.send_request(1, SUBMIT, &create_body(b"", 1, LATE_EXPIRY_MS)).await;
    wait_until(|| !server.lock_replica().admitted.is_empty()).await;
    server.lock_replica().deliver_block(false);
    restore_snapshot(&mut server.lock_replica());
    let (status, _, reply) = read_response(submission).await;
    assert_eq!((status, &reply["error"]["code"]), (504, &json!("outcome_unknown")));
}

#[tokio::test]
async fn admitted_message_is_not_pending_if_a_restored_snapshot_may_cover_it() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    server.lock_replica().deliver_block(true);
    let id = Message::new(server.epochs.get_group_id(), &[1], LATE_EXPIRY_MS, b"").unwrap().get_id();
    let _submission = server.send_request(1, SUBMIT, &create_body(b"", 1, LATE_EXPIRY_MS)).await;
    wait_until(|| server.lock_replica().admitted.pop().is_some()).await;
    restore_snapshot(&mut server.lock_replica());
    server.lock_replica().is_delivering = true;
    server.verify_reply(&server.call_json(SUBMIT, &create_body(b"", 2, LATE_EXPIRY_MS)).await.1);
    let reply = server.call_json(&format!("GET /v1/messages/{id}"), "").await.1;
    assert_eq!(reply["error"]["code"], "pruned", "{reply}");
}

#[tokio::test]
async fn lookup_is_not_pending_if_a_snapshot_is_restored_during_its_barrier() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    server.lock_replica().is_passing_barriers = false;
    server.lock_replica().deliver_block(true);
    let id = Message::new(server.epochs.get_group_id(), &[1], LATE_EXPIRY_MS, b"").unwrap().get_id();
    let _submission = server.send_request(1, SUBMIT, &create_body(b"", 1, LATE_EXPIRY_MS)).await;
    wait_until(|| server.lock_replica().admitted.pop().is_some()).await;
    // The receipt of a later message shows that the API has handled the admission.
    server.lock_replica().is_delivering = true;
    server.verify_reply(&server.call_json(SUBMIT, &create_body(b"", 2, LATE_EXPIRY_MS)).await.1);

    let lookup = server.send_request(1, &format!("GET /v1/messages/{id}"), "").await;
    let token = server.wait_for_barrier_request().await;
    restore_snapshot(&mut server.lock_replica());
    let height = server.lock_replica().certified_height;
    server.lock_replica().driver.push_event(NodeEvent::ReadBarrier { token, height });
    server.lock_replica().is_passing_barriers = true;
    let reply = read_response(lookup).await.2;
    assert_eq!(reply["error"]["code"], "pruned", "{reply}");

    // A message that is admitted after the restore cannot be in a skipped block.
    server.lock_replica().is_delivering = false;
    let id = Message::new(server.epochs.get_group_id(), &[3], LATE_EXPIRY_MS, b"").unwrap().get_id();
    let _submission = server.send_request(1, SUBMIT, &create_body(b"", 3, LATE_EXPIRY_MS)).await;
    let reply = call_until_status(&server, &format!("GET /v1/messages/{id}"), "", 200).await;
    assert_eq!(reply["status"], "pending");
}

#[tokio::test]
async fn timeout_names_the_generated_inputs_for_a_retry() {
    let server = TestServer::start(ApiConfig { submit_timeout_ms: 400, ..ApiConfig::default() });
    server.lock_replica().is_delivering = false;
    let (status, reply) = server.call_json(SUBMIT, r#"{"payload": "aGk="}"#).await;
    let error = &reply["error"];
    assert_eq!((status, &error["code"]), (504, &json!("outcome_unknown")));
    server.lock_replica().deliver_block(true);
    let retry = json!({"payload": "aGk=", "nonce": error["nonce"], "expires_at_ms": error["expires_at_ms"]});
    let reply = server.call_json(SUBMIT, &retry.to_string()).await.1;
    assert_eq!((&reply["message_id"], &reply["index"]), (&error["message_id"], &json!(0)));
}

#[tokio::test]
async fn replica_that_is_not_ready_answers_only_what_it_can_prove() {
    let server = TestServer::start(ApiConfig::default());
    let id =
        server.call_json(SUBMIT, r#"{"payload": ""}"#).await.1["message_id"].as_str().unwrap().to_owned();
    {
        let mut replica = server.lock_replica();
        replica.set_ready(false);
        replica.refusal = Some(Admission::Unavailable);
    }
    for path in ["/livez", "/v1/status", "/v1/messages", "/v1/blocks/1", &format!("/v1/messages/{id}")] {
        assert_eq!(server.call_json(&format!("GET {path}"), "").await.0, 200, "{path}");
    }
    for path in
        ["/readyz", "/v1/messages?from_index=1", "/v1/blocks/2", &format!("/v1/messages/{}", Digest::ZERO)]
    {
        assert_eq!(server.call_json(&format!("GET {path}"), "").await.0, 503, "{path}");
    }
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.0, 503);
}

#[tokio::test]
async fn client_verifies_streamed_receipts_pages_and_lookups() {
    let server = TestServer::start(ApiConfig::default());
    let client = server.create_client();
    let mut log = BTreeMap::new();
    for round in 0..3 {
        let messages: Vec<_> =
            (0..150).map(|size| client.create_message(&vec![round; size * 100]).unwrap()).collect();
        // Every message is submitted four times, and the earlier rounds again.
        let submit = |message: Message| {
            (
                message.clone(),
                client.submit_message(message, SubmitOptions { entry: None, duplicate_count: 1 }),
            )
        };
        let submissions: Vec<_> =
            messages.iter().chain(&messages).chain(log.values()).cloned().map(submit).collect();
        for (message, result) in submissions {
            let receipt = result.await.unwrap().to_receipt();
            receipt.inclusion.verify(&receipt.proof.summaries[0]).unwrap();
            assert_eq!(*log.entry(receipt.inclusion.index).or_insert(message.clone()), message);
        }
        server.lock_replica().deliver_block(false);
    }
    let expected: Vec<_> = log.into_values().collect();
    assert_eq!(expected.len(), 450);

    let (mut subscription, mut received) = (client.subscribe(7), Vec::new());
    while subscription.get_next_index() < 450 {
        received
            .extend(subscription.receive_messages().await.unwrap().into_iter().map(|entry| entry.message));
    }
    assert_eq!(received, expected[7..]);
    let saved = client
        .submit_message(client.create_message(b"live").unwrap(), SubmitOptions::default())
        .await
        .unwrap();
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message.get_id(), saved.message_id);

    let page = client.read_messages(148, 5).await.unwrap();
    assert_eq!(page.into_iter().map(|entry| entry.message).collect::<Vec<_>>(), expected[148..153]);
    assert_eq!(client.read_messages(451, 0).await, Ok(Vec::new()));
    assert_eq!(
        client.read_message_ids(REPLICA, 449).await,
        Ok(vec![expected[449].get_id(), saved.message_id])
    );
    assert_eq!(client.lookup_message(saved.message_id, None).await, Ok(Lookup::Saved(saved.to_receipt())));
    assert_eq!(client.get_block(saved.height).await.unwrap().unwrap().0.height, saved.height);
    assert_eq!(client.get_status(REPLICA).await.unwrap()["message_count"], 451);
}

#[tokio::test]
async fn stream_sends_one_proof_per_block_and_survives_an_invalid_submission() {
    let server = TestServer::start(ApiConfig::default());
    let create_submission = |tag: u64| proto::Submission {
        wait_for_result: false,
        payload: vec![0; 9000].into(),
        nonce: (tag != 5).then(|| vec![tag as u8].into()),
        expires_at_ms: Some(LATE_EXPIRY_MS),
        tag,
    };
    let batch = proto::SubmissionBatch { submissions: (0..100).map(create_submission).collect() };
    let mut stream =
        server.create_stub().submit_stream(futures_util::stream::iter([batch])).await.unwrap().into_inner();
    let (mut saved, mut refusals) = (Vec::new(), Vec::new());
    while let Some(results) = stream.message().await.unwrap() {
        saved.extend(results.saved);
        refusals.extend(results.refusals);
    }
    assert_eq!((saved.len(), saved[0].tags.len(), saved[0].siblings.len()), (1, 99, 0));
    assert_eq!(
        (refusals.len(), &refusals[0].tags, refusals[0].code()),
        (1, &vec![5], proto::ErrorCode::Invalid)
    );
}
