use stockade_client::{ErrorCode, SubmitOptions, proto};

use super::*;

const SUBMIT: &str = "POST /v1/messages";

#[tokio::test]
async fn connection_limit_applies_per_client() {
    let server = TestServer::start(ApiConfig { client_max_connections: 2, ..ApiConfig::default() });
    let idle_connections = [server.connect_from(1).await, server.connect_from(1).await];
    let (status, reply) = server.call_json("GET /v1/epochs", "").await;
    assert_eq!((status, reply.to_string().contains("client_max_connections = 2")), (429, true));
    assert_eq!(read_response(server.send_request(2, "GET /v1/epochs", "").await).await.0, 200);
    drop(idle_connections);
    call_until_status(&server, "GET /v1/epochs", "", 200).await;
}

#[tokio::test]
async fn incomplete_headers_and_bodies_time_out() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 500, ..ApiConfig::default() });
    let [mut no_headers, mut no_body] = [server.connect_from(1).await, server.connect_from(1).await];
    no_headers.write_all(b"GET /v1/status HTTP/1.1\r\n").await.unwrap();
    no_body.write_all(b"POST /v1/messages HTTP/1.1\r\ncontent-length: 9\r\n\r\n{").await.unwrap();
    assert_eq!(no_headers.read(&mut [0]).await.unwrap(), 0);
    let (status, _, reply) = read_response(no_body).await;
    assert_eq!((status, reply.to_string().contains("request_timeout_ms = 500")), (429, true));
}

#[tokio::test]
async fn upload_that_makes_progress_may_exceed_the_request_timeout() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 1_000, ..ApiConfig::default() });
    let body = create_body(&vec![0; MAX_PAYLOAD_BYTES], 0, LATE_EXPIRY_MS);
    let mut upload = start_upload(&server, 1, body.len()).await.unwrap();
    for part in body.as_bytes().chunks(body.len().div_ceil(8)) {
        upload.write_all(part).await.unwrap();
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    assert_eq!(read_response(upload).await.0, 200);
}

/// Sends the head of an upload, and returns its connection if the server asks for the body.
async fn start_upload(server: &TestServer, host: u8, size_bytes: usize) -> Option<TcpStream> {
    let mut upload = server.connect_from(host).await;
    let headers = format!("connection: close\r\nexpect: 100-continue\r\ncontent-length: {size_bytes}");
    upload.write_all(format!("{SUBMIT} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
    let mut start = [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()];
    upload.read_exact(&mut start).await.unwrap();
    assert!(matches!(&start[9..12], b"100" | b"429"), "{start:?}");
    (&start[9..12] == b"100").then_some(upload)
}

#[tokio::test]
async fn upload_is_refused_at_its_start_or_not_at_all() {
    let server = TestServer::start(ApiConfig { request_timeout_ms: 600_000, ..ApiConfig::default() });
    let body = create_body(&vec![0; MAX_PAYLOAD_BYTES], 0, LATE_EXPIRY_MS);
    let mut uploads = Vec::new();
    for _ in 0..20 {
        uploads.extend(start_upload(&server, 1, body.len()).await);
    }
    assert_eq!(uploads.len(), 4);
    for mut upload in uploads {
        upload.write_all(body.as_bytes()).await.unwrap();
        assert_eq!(read_response(upload).await.0, 200);
    }
}

#[tokio::test]
async fn few_clients_cannot_exhaust_a_limit_of_the_replica() {
    let config = ApiConfig {
        max_connections: 128,
        client_max_connections: 64,
        request_timeout_ms: 600_000,
        ..ApiConfig::default()
    };
    let (server, mut connections) = (TestServer::start(config), Vec::new());
    for host in 2..6 {
        for size_bytes in [3 << 20, 1 << 20, 100_000, 10_000] {
            while let Some(upload) = start_upload(&server, host, size_bytes).await {
                connections.push(upload);
            }
        }
        for _ in 0..64 {
            connections.push(server.connect_from(host).await);
        }
    }
    assert_eq!(server.call_json(SUBMIT, &create_body(&[0; 100_000], 0, LATE_EXPIRY_MS)).await.0, 200);
}

#[tokio::test]
async fn every_connection_beyond_the_limit_gets_a_reply() {
    let config = ApiConfig { client_max_connections: 1, request_timeout_ms: 600_000, ..ApiConfig::default() };
    let server = TestServer::start(config);
    let _admitted = server.connect_from(1).await;
    let mut _idle_connections = Vec::new();
    for _ in 0..70 {
        _idle_connections.push(server.connect_from(1).await);
    }
    let calls = (0..200).map(async |_| server.call_json("GET /v1/epochs", "").await.0);
    assert_eq!(futures_util::future::join_all(calls).await, [429; 200]);
}

#[tokio::test]
async fn dropped_message_is_answered_before_the_timeout_with_its_cause() {
    let server = TestServer::start(ApiConfig::default());
    server.lock_replica().is_delivering = false;
    let request = server.send_request(1, SUBMIT, r#"{"payload": ""}"#).await;
    wait_until(|| server.lock_replica().admitted.len() == 1).await;
    let message_ids = vec![server.lock_replica().admitted[0].get_id()];
    let cause = stockade_replica::DropCause::DeduplicationFull;
    server.lock_replica().driver.push_event(NodeEvent::Dropped { cause, message_ids });
    let error = &read_response(request).await.2["error"];
    assert_eq!((&error["code"], &error["cause"]), (&json!("outcome_unknown"), &json!("deduplication_full")));
}

#[tokio::test]
async fn withdrawal_refuses_the_admitted_copies_of_a_message_but_not_one_that_is_saved_later() {
    use stockade_replica::{BusyCause, DropCause};
    let body = format!(r#"{{"payload": "", "nonce": "AA==", "expires_at_ms": {LATE_EXPIRY_MS}}}"#);
    for (cause, expected_error) in [
        (DropCause::Withdrawn(BusyCause::LaneStalled), json!(["busy", "lane_stalled", 1_000])),
        (DropCause::WithdrawnWithoutQuorum, json!(["unavailable", "no_quorum", 1_000])),
    ] {
        let server = TestServer::start(ApiConfig::default());
        server.lock_replica().is_delivering = false;
        let requests =
            [server.send_request(1, SUBMIT, &body).await, server.send_request(1, SUBMIT, &body).await];
        wait_until(|| server.lock_replica().admitted.len() == 2).await;
        // The third copy has its waiter, and reaches the replica only after the withdrawal.
        server.lock_replica().is_judging = false;
        let late_request = server.send_request(1, SUBMIT, &body).await;
        let mut submissions = Vec::new();
        wait_until(|| {
            submissions.extend(server.lock_replica().driver.take_submissions());
            !submissions.is_empty()
        })
        .await;
        let message = std::mem::take(&mut server.lock_replica().admitted).remove(0);
        let message_ids = vec![message.get_id()];
        server.lock_replica().driver.push_event(NodeEvent::Dropped { cause, message_ids });
        for request in requests {
            let error = &read_response(request).await.2["error"];
            assert_eq!(json!([error["code"], error["cause"], error["retry_after_ms"]]), expected_error);
        }
        server.lock_replica().admitted.push(message);
        server.lock_replica().is_delivering = true;
        assert_eq!(read_response(late_request).await.0, 200);
    }
}

#[tokio::test]
async fn subscriber_receives_pages_beside_stalled_ones_of_its_address() {
    let server = TestServer::start(ApiConfig::default());
    let client = server.create_client();
    let submit =
        |_| client.submit_message(client.create_message(&[0; 30_000]).unwrap(), SubmitOptions::default());
    futures_util::future::try_join_all((0..100).map(submit)).await.unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    let mut reading_stub = StockadeClient::new(endpoint.connect_lazy());
    let mut stalled_stub = StockadeClient::new(endpoint.initial_stream_window_size(1024).connect_lazy());
    let mut subscriptions = Vec::new();
    for _ in 0..16 {
        subscriptions.push(stalled_stub.subscribe(proto::ReadRequest::default()).await.unwrap());
    }
    for _ in 0..300 {
        let mut pages = reading_stub.subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
        let page = tokio::time::timeout(Duration::from_secs(5), pages.message()).await;
        assert!(page.expect("stalled subscribers starve a reading one").unwrap().is_some());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn stalled_subscribers_receive_every_message_after_their_pages_were_evicted() {
    let server = TestServer::start(ApiConfig::default());
    let client = server.create_client();
    let submit =
        |_| client.submit_message(client.create_message(&[7; 30_000]).unwrap(), SubmitOptions::default());
    futures_util::future::try_join_all((0..50).map(submit)).await.unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    let mut stub = StockadeClient::new(endpoint.initial_stream_window_size(1 << 16).connect_lazy());
    let mut subscriptions = Vec::new();
    for _ in 0..10 {
        subscriptions.push(stub.subscribe(proto::ReadRequest::default()).await.unwrap().into_inner());
    }
    // The last subscription has capacity only after an eviction.
    for mut pages in subscriptions.into_iter().rev() {
        let mut next_index = 0;
        while next_index < 50 {
            let page = tokio::time::timeout(Duration::from_secs(30), pages.message()).await;
            let page = page.unwrap().unwrap().unwrap();
            assert_eq!(page.first_index, next_index);
            for message in page.sections.iter().flat_map(|section| &section.messages) {
                assert!(message.payload[..] == [7; 30_000]);
                next_index += 1;
            }
        }
    }
}

#[tokio::test]
async fn stalled_subscribers_block_no_read_and_stalled_reads_only_those_of_their_client() {
    let config =
        ApiConfig { client_max_unsent_bytes: 4 << 20, client_max_subscriptions: 8, ..ApiConfig::default() };
    let server = TestServer::start(config);
    let client = server.create_client();
    let submit =
        |_| client.submit_message(client.create_message(&[0; 30_000]).unwrap(), SubmitOptions::default());
    futures_util::future::try_join_all((0..100).map(submit)).await.unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    let channel = endpoint.initial_stream_window_size(1024).connect_lazy();
    let mut stub = StockadeClient::new(channel.clone());
    let mut subscriptions = Vec::new();
    for _ in 0..8 {
        subscriptions.push(stub.subscribe(proto::ReadRequest::default()).await.unwrap());
    }
    assert_eq!(
        ErrorCode::from_status(&stub.subscribe(proto::ReadRequest::default()).await.unwrap_err()),
        ErrorCode::Busy
    );
    for _ in 0..50 {
        assert_eq!(server.call_json("GET /v1/messages?limit=1", "").await.0, 200);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let (mut raw_client, mut reads) = (tonic::client::Grpc::new(channel), Vec::new());
    while server.call_json("GET /v1/messages?limit=1", "").await.0 == 200 {
        assert!(reads.len() < 5, "5 unread pages exceed client_max_unsent_bytes");
        raw_client.ready().await.unwrap();
        let (request, path) =
            (tonic::Request::new(proto::ReadRequest::default()), "/stockade.v1.Stockade/Read");
        let codec = tonic_prost::ProstCodec::<_, proto::Page>::default();
        reads.push(raw_client.server_streaming(request, path.parse().unwrap(), codec).await);
    }
    let reply = call_until_status(&server, "GET /v1/messages?limit=1", "", 429).await;
    assert!(reply.to_string().contains("client_max_unsent_bytes"), "{reply}");
    assert_eq!(read_response(server.send_request(2, "GET /v1/messages", "").await).await.0, 200);
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.0, 200);
    drop(reads);
    let pages =
        subscriptions.into_iter().map(async |pages| pages.into_inner().message().await.unwrap().unwrap());
    let pages = tokio::time::timeout(Duration::from_secs(120), futures_util::future::join_all(pages)).await;
    let pages = pages.expect("sent pages did not release their unsent bytes");
    assert!(pages.iter().all(|page| !page.sections.is_empty()));
    // Each subscription is cancelled with an unsent page. Together those pages exceed `client_max_unsent_bytes`.
    let resubscribe = async {
        let mut page_count = 0;
        while page_count < 8 {
            if let Ok(pages) = stub.subscribe(proto::ReadRequest::default()).await {
                assert!(!pages.into_inner().message().await.unwrap().unwrap().sections.is_empty());
                page_count += 1;
            }
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(120), resubscribe).await;
    result.expect("cancelled subscriptions did not release their unsent bytes");
    call_until_status(&server, "GET /v1/messages?limit=1", "", 200).await;
}

#[tokio::test]
async fn half_closed_connection_gets_its_receipt() {
    let server = TestServer::start(ApiConfig::default());
    let mut stream = server.send_request(1, SUBMIT, r#"{"payload": ""}"#).await;
    stream.shutdown().await.unwrap();
    server.verify_reply(&read_response(stream).await.2);
}

const READ_FIRST_MESSAGE: &str = "GET /v1/messages?limit=1";

async fn start_server_with_largest_message(config: ApiConfig) -> TestServer {
    let server = TestServer::start(config);
    let body = create_body(&vec![0; MAX_PAYLOAD_BYTES], 0, LATE_EXPIRY_MS);
    assert_eq!(server.call_json(SUBMIT, &body).await.0, 200);
    server
}

#[tokio::test]
async fn response_that_is_being_read_may_exceed_the_idle_timeout() {
    let config = ApiConfig {
        request_timeout_ms: 3_000,
        idle_timeout_ms: 3_000,
        send_timeout_ms: 3_000,
        ..ApiConfig::default()
    };
    let server = start_server_with_largest_message(config).await;
    let mut connection = server.send_request(1, READ_FIRST_MESSAGE, "").await;
    let mut response = Vec::new();
    while (&mut connection).take(32 << 10).read_to_end(&mut response).await.unwrap() > 0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let response = String::from_utf8(response).unwrap();
    let page: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(page["messages"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn client_reads_a_large_message_beside_unread_pages_of_other_clients() {
    let server = start_server_with_largest_message(ApiConfig::default()).await;
    let mut stalled_connections = Vec::new();
    for host in 2..10 {
        let connection = server.send_request(host, READ_FIRST_MESSAGE, "").await;
        connection.peek(&mut [0]).await.unwrap();
        stalled_connections.push(connection);
    }
    for _ in 0..15 {
        match server.call_json(READ_FIRST_MESSAGE, "").await.0 {
            200 => return,
            status => assert_eq!(status, 429),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("unread pages block the read of another client");
}

#[tokio::test]
async fn unread_page_is_kept_while_no_request_is_refused() {
    let config = ApiConfig { request_timeout_ms: 3_000, ..ApiConfig::default() };
    let server = start_server_with_largest_message(config).await;
    let connection = server.send_request(2, READ_FIRST_MESSAGE, "").await;
    connection.peek(&mut [0]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(read_response(connection).await.2["messages"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn client_reads_a_large_message_beside_slowly_read_pages_of_other_clients() {
    let server = start_server_with_largest_message(ApiConfig::default()).await;
    let mut slow_connections = Vec::new();
    for host in 2..6 {
        let connection = server.send_request(host, READ_FIRST_MESSAGE, "").await;
        connection.peek(&mut [0]).await.unwrap();
        // A buffer that the kernel enlarges would take the whole response.
        socket2::SockRef::from(&connection).set_recv_buffer_size(128 << 10).unwrap();
        slow_connections.push(connection);
    }
    for _ in 0..15 {
        for connection in &mut slow_connections {
            connection.read_exact(&mut vec![0; 128 << 10]).await.unwrap();
        }
        match server.call_json(READ_FIRST_MESSAGE, "").await.0 {
            200 => return,
            status => assert_eq!(status, 429),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("slowly read pages block the read of another client");
}

#[tokio::test]
async fn client_reads_a_large_message_while_unsent_pages_of_others_fill_the_limit() {
    let server =
        start_server_with_largest_message(ApiConfig { max_unsent_bytes: 4 << 20, ..ApiConfig::default() })
            .await;
    let slow_connection = server.send_request(2, READ_FIRST_MESSAGE, "").await;
    socket2::SockRef::from(&slow_connection).set_recv_buffer_size(64 << 10).unwrap();
    slow_connection.peek(&mut [0]).await.unwrap();
    let (status, _) = server.call_json(READ_FIRST_MESSAGE, "").await;
    assert_ne!(status, 429, "the unsent part of a page blocks the read of another client");
    assert_eq!(status, 200);
}

#[tokio::test]
async fn large_message_is_read_and_subscribed_to_beside_twenty_slow_readers() {
    let server = TestServer::start(ApiConfig::default());
    let payload: Vec<u8> = (0..MAX_PAYLOAD_BYTES).map(|index| (index % 251) as u8).collect();
    assert_eq!(server.call_json(SUBMIT, &create_body(&payload, 0, LATE_EXPIRY_MS)).await.0, 200);
    let mut slow_connections = Vec::new();
    for host in 2..22 {
        slow_connections.push(server.send_request(host, READ_FIRST_MESSAGE, "").await);
        slow_connections.last().unwrap().peek(&mut [0]).await.unwrap();
    }
    let mut stub = server.create_stub();
    let page = stub.read(proto::ReadRequest::default()).await.unwrap().into_inner();
    assert!(page.sections[0].messages[0].payload == payload);
    let mut pages = stub.subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
    assert!(pages.message().await.unwrap().unwrap() == page);
    for connection in slow_connections {
        let (status, _, page) = read_response(connection).await;
        assert!(
            status == 200 && page["messages"][0]["payload"] == encode_base64(&payload),
            "status {status}"
        );
    }
}

#[tokio::test]
#[should_panic(expected = "unread responses block the read of another client")]
async fn client_reads_a_large_message_beside_hundreds_of_unread_pages() {
    let config = ApiConfig { max_unsent_bytes: 4 << 20, send_timeout_ms: 3_600_000, ..ApiConfig::default() };
    let server = start_server_with_largest_message(config).await;
    let mut stalled_connections = Vec::new();
    for _ in 0..8 {
        for host in 2..66 {
            stalled_connections.push(server.send_request(host, READ_FIRST_MESSAGE, "").await);
            stalled_connections.last().unwrap().peek(&mut [0]).await.unwrap();
        }
        // The windows of unread pages are evicted after a second, but not the chunks that the HTTP library holds.
        tokio::time::sleep(Duration::from_millis(1_500)).await;
        let (status, _) = server.call_json(READ_FIRST_MESSAGE, "").await;
        assert_ne!(status, 429, "unread responses block the read of another client");
        assert_eq!(status, 200);
    }
}

#[tokio::test]
async fn queued_reads_end_as_unavailable_while_storage_lacks_a_delivered_block() {
    let server = TestServer::start(ApiConfig::default());
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.0, 200);
    server.lock_replica().is_storing = false;
    assert_eq!(server.call_json(SUBMIT, r#"{"payload": ""}"#).await.0, 200);
    let reads = futures_util::future::join_all((0..100).map(|_| server.call_json("GET /v1/blocks/1", "")));
    let replies = tokio::time::timeout(Duration::from_secs(30), reads).await.expect("reads stay queued");
    assert!(replies.iter().all(|(status, _)| *status == 503), "{replies:?}");
}

/// `client_max_reads = 0` has the effect of reads that hold every permit while they block in the disk.
#[tokio::test]
async fn read_without_a_permit_ends_after_the_read_timeout() {
    let server = TestServer::start(ApiConfig { client_max_reads: 0, ..ApiConfig::default() });
    let body = create_body(b"", 1, LATE_EXPIRY_MS);
    assert_eq!(server.call_json(SUBMIT, &body).await.0, 200);
    let calls =
        async { tokio::join!(server.call_json("GET /v1/blocks/1", ""), server.call_json(SUBMIT, &body)) };
    let ((_, read_reply), (_, retry_reply)) =
        tokio::time::timeout(Duration::from_secs(60), calls).await.expect("the reads have no timeout");
    for (reply, expected_code) in [(read_reply, "unavailable"), (retry_reply, "outcome_unknown")] {
        assert_eq!(reply["error"]["code"], expected_code, "{reply}");
        assert!(reply.to_string().contains("storage has not completed the read within 10s"), "{reply}");
    }
}

#[tokio::test]
async fn record_without_a_verdict_ends_as_outcome_unknown() {
    let server = TestServer::start(ApiConfig { submit_timeout_ms: 400, ..ApiConfig::default() });
    server.lock_replica().is_judging = false;
    let call = server.call_json("POST /v1/records", r#"{"record": "AA=="}"#);
    let (_, reply) =
        tokio::time::timeout(Duration::from_secs(30), call).await.expect("the record gets no reply");
    assert_eq!(reply["error"]["code"], "outcome_unknown");
}
