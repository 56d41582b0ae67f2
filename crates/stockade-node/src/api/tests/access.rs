//! TLS, client roles and requests from web pages.

use std::path::{Path, PathBuf};

use stockade_client::proto::{self, ErrorCode};
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use super::*;
use crate::TlsConfig;

/// The PEM of a self-signed certificate and of its key.
type Pem = (String, String);

fn create_identity() -> Pem {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    (identity.cert.pem(), identity.signing_key.serialize_pem())
}

fn write_pem(directory: &Path, name: &str, pem: &str) -> PathBuf {
    std::fs::write(directory.join(name), format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
    name.into()
}

pub fn create_tls_stub(server: &TestServer, own: &Pem, client: Option<&Pem>) -> StockadeClient<Channel> {
    StockadeClient::new(create_tls_channel(server, own, client))
}

fn create_tls_channel(server: &TestServer, own: &Pem, client: Option<&Pem>) -> Channel {
    let mut tls =
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&own.0)).domain_name("localhost");
    if let Some((certificate, key)) = client {
        tls = tls.identity(Identity::from_pem(certificate, key));
    }
    let endpoint = Endpoint::from_shared(format!("https://{}", server.address)).unwrap();
    endpoint.tls_config(tls).unwrap().connect_lazy()
}

/// Returns the errors of a status request, a read and a submission.
async fn probe_access(stub: &mut StockadeClient<Channel>) -> [Option<ErrorCode>; 3] {
    let errors = [
        stub.get_status(proto::StatusRequest {}).await.err(),
        stub.read(proto::ReadRequest::default()).await.err(),
        stub.submit(proto::Submission::default()).await.err(),
    ];
    errors.map(|error| error.as_ref().map(ErrorCode::from_status))
}

#[tokio::test]
async fn issuer_of_the_client_certificate_decides_its_role() {
    let [own, writer, reader, monitor, untrusted] = [(); 5].map(|()| create_identity());
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, pem: &str| write_pem(directory.path(), name, pem);
    let tls = TlsConfig {
        certificate_file: write_file("server.pem", &own.0),
        key_file: write_file("server.key", &own.1),
        client_ca_file: Some(write_file("writers.pem", &writer.0)),
        read_client_ca_file: Some(write_file("readers.pem", &reader.0)),
        monitor_client_ca_file: Some(write_file("monitors.pem", &monitor.0)),
        denied_client_keys_file: None,
    };
    let mut config = ApiConfig { tls: Some(tls), ..ApiConfig::default() };
    config.resolve_paths(directory.path());
    let server = TestServer::start(config.clone());
    let (forbidden, disconnected) = (Some(ErrorCode::Forbidden), [Some(ErrorCode::Unspecified); 3]);
    for (client, expected) in [
        (Some(&writer), [None; 3]),
        (Some(&reader), [None, None, forbidden]),
        (Some(&monitor), [None, forbidden, forbidden]),
        (Some(&untrusted), disconnected),
        (None, disconnected),
    ] {
        assert_eq!(probe_access(&mut create_tls_stub(&server, &own, client)).await, expected);
    }
    assert_eq!(probe_access(&mut server.create_stub()).await, disconnected);

    let mut stub = create_tls_stub(&server, &own, Some(&writer));
    let mut subscription = stub.subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();
    write_file("writers.pem", &untrusted.0);
    server.tls.as_ref().unwrap().send_replace(config.tls.as_ref().unwrap().load_context().unwrap().into());
    let wait_for_disconnect = async { while subscription.message().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_disconnect).await.unwrap();
    assert_eq!(probe_access(&mut stub).await, disconnected);

    write_file("server.key", &writer.1);
    let error = config.check_tls_files().unwrap_err();
    assert!(error.to_string().contains("key_file"), "{error}");
}

#[tokio::test]
async fn web_pages_can_neither_post_nor_read_through_a_rebound_name() {
    let server = TestServer::start(ApiConfig::default());
    for (target, header, expected_status) in [
        ("POST /v1/messages", "origin: https://page.example", 403),
        ("POST /v1/messages", "origin: null", 403),
        ("POST /v1/records", "origin: https://page.example", 403),
        ("GET /v1/messages", "host: page.example:7000", 403),
        ("GET /v1/messages", "host: LocalHost:7000", 200),
        ("GET /v1/messages", "host: [::1]:7000", 200),
        ("POST /v1/messages", "host: 127.0.0.1:7000", 200),
    ] {
        let body = r#"{"payload": ""}"#;
        let head =
            format!("{target} HTTP/1.1\r\n{header}\r\nconnection: close\r\ncontent-length: {}", body.len());
        let mut stream = server.connect_from(1).await;
        stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        assert_eq!(read_response(stream).await.0, expected_status, "{target} with {header}");
    }
    assert_eq!(server.lock_replica().indexes.len(), 1);
}

#[tokio::test]
async fn web_pages_cannot_make_grpc_calls() {
    let server = TestServer::start(ApiConfig::default());
    for header in ["origin: https://page.example", "host: page.example:7000"] {
        let request = format!(
            "POST /stockade.v1.Stockade/Submit HTTP/1.1\r\n{header}\r\ncontent-type: application/grpc\r\n\
             connection: close\r\ncontent-length: 5\r\n\r\n\0\0\0\0\0"
        );
        let (mut stream, mut response) = (server.connect_from(1).await, Vec::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_end(&mut response).await.unwrap();
        assert!(String::from_utf8_lossy(&response).contains("stockade-error-code: forbidden"), "{header}");
    }
    assert!(server.lock_replica().indexes.is_empty());
}

#[tokio::test]
async fn connection_ends_when_its_client_certificate_expires() {
    let (own, key) = (create_identity(), rcgen::KeyPair::generate().unwrap());
    let mut parameters = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    let lifetime = Duration::from_secs(8);
    parameters.not_after =
        rcgen::date_time_ymd(1970, 1, 1) + std::time::UNIX_EPOCH.elapsed().unwrap() + lifetime;
    let writer = (parameters.self_signed(&key).unwrap().pem(), key.serialize_pem());
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, pem: &str| directory.path().join(write_pem(directory.path(), name, pem));
    let tls = TlsConfig {
        certificate_file: write_file("server.pem", &own.0),
        key_file: write_file("server.key", &own.1),
        client_ca_file: Some(write_file("writers.pem", &writer.0)),
        ..TlsConfig::default()
    };
    let server = TestServer::start(ApiConfig { tls: Some(tls), ..ApiConfig::default() });
    let mut stub = create_tls_stub(&server, &own, Some(&writer));
    let mut results = stub.submit_stream(futures_util::stream::pending()).await.unwrap().into_inner();
    let end = tokio::time::timeout(lifetime + Duration::from_secs(30), results.message()).await;
    assert!(matches!(end, Ok(Err(_))), "{end:?}");
    assert!(stub.submit(proto::Submission::default()).await.is_err());
}

/// Returns a server with the identities of itself, of a writer and of a monitor.
pub fn start_with_roles(config: ApiConfig) -> (TestServer, [Pem; 3]) {
    let [own, writer, monitor] = [(); 3].map(|()| create_identity());
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, pem: &str| directory.path().join(write_pem(directory.path(), name, pem));
    let tls = TlsConfig {
        certificate_file: write_file("server.pem", &own.0),
        key_file: write_file("server.key", &own.1),
        client_ca_file: Some(write_file("writers.pem", &writer.0)),
        read_client_ca_file: None,
        monitor_client_ca_file: Some(write_file("monitors.pem", &monitor.0)),
        denied_client_keys_file: None,
    };
    (TestServer::start(ApiConfig { tls: Some(tls), ..config }), [own, writer, monitor])
}

#[tokio::test]
async fn connections_without_a_certificate_do_not_exclude_a_client() {
    let config = ApiConfig { max_connections: 32, request_timeout_ms: 600_000, ..ApiConfig::default() };
    let (server, [own, writer, _]) = start_with_roles(config);
    let _connections = futures_util::future::join_all((2..34).map(|host| server.connect_from(host))).await;
    assert_eq!(probe_access(&mut create_tls_stub(&server, &own, Some(&writer))).await, [None; 3]);
}

#[tokio::test]
async fn requests_of_a_monitor_take_no_capacity_from_submissions() {
    use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
    let (server, [own, writer, monitor]) =
        start_with_roles(ApiConfig { max_in_flight_bytes: 4 << 20, ..ApiConfig::default() });
    let (mut health, mut calls) =
        (HealthClient::new(create_tls_channel(&server, &own, Some(&monitor))), Vec::new());
    let refusal = loop {
        match health.watch(HealthCheckRequest::default()).await {
            Ok(call) => calls.push(call),
            Err(status) => break status,
        }
    };
    assert!(refusal.message().contains("limit max_in_flight_bytes"), "{refusal}");
    let mut stub = create_tls_stub(&server, &own, Some(&writer));
    assert_eq!(probe_access(&mut stub).await, [None; 3]);
    // The reserve covers only requests of up to 1/64 of the limit.
    let submission = proto::Submission { payload: vec![0; 200_000].into(), ..Default::default() };
    stub.submit(submission).await.unwrap();
}

#[tokio::test]
async fn connection_limit_applies_to_the_certificate_and_not_to_its_address() {
    let config = ApiConfig { client_max_connections: 2, ..ApiConfig::default() };
    let (server, [own, writer, monitor]) = start_with_roles(config);
    let mut stubs = Vec::new();
    for (client, expected) in [
        (&monitor, None),
        (&monitor, None),
        (&writer, None),
        (&writer, None),
        (&writer, Some(ErrorCode::Busy)),
    ] {
        let mut stub = create_tls_stub(&server, &own, Some(client));
        let error = stub.get_epochs(proto::EpochsRequest::default()).await.err();
        assert_eq!(error.as_ref().map(ErrorCode::from_status), expected);
        stubs.push(stub);
    }
}

#[tokio::test]
async fn denied_key_loses_its_open_and_new_connections() {
    let [own, first, second, third] = [(); 4].map(|()| create_identity());
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, pem: &str| directory.path().join(write_pem(directory.path(), name, pem));
    let tls = TlsConfig {
        certificate_file: write_file("server.pem", &own.0),
        key_file: write_file("server.key", &own.1),
        client_ca_file: Some(write_file("writers.pem", &[&*first.0, &second.0, &third.0].join("\u{feff}"))),
        denied_client_keys_file: Some(write_file("denied.pem", "")),
        ..TlsConfig::default()
    };
    let server = TestServer::start(ApiConfig { tls: Some(tls.clone()), ..ApiConfig::default() });
    let mut stub = create_tls_stub(&server, &own, Some(&first));
    let mut subscription = stub.subscribe(proto::ReadRequest::default()).await.unwrap().into_inner();

    let second_key = rcgen::KeyPair::from_pem(&second.1).unwrap().public_key_pem();
    write_file("denied.pem", &[&*first.0, &second_key].join("\u{feff}"));
    server.tls.as_ref().unwrap().send_replace(tls.load_context().unwrap().into());
    let wait_for_disconnect = async { while subscription.message().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_disconnect).await.unwrap();
    let forbidden = Some(ErrorCode::Forbidden);
    for (client, expected) in [(&first, forbidden), (&second, forbidden), (&third, None)] {
        let result = create_tls_stub(&server, &own, Some(client)).submit(proto::Submission::default()).await;
        assert_eq!(result.err().as_ref().map(ErrorCode::from_status), expected);
    }

    let unknown_item = second_key.replace("PUBLIC KEY", "RSA PUBLIC KEY");
    for text in ["host7".into(), first.1, first.0 + &unknown_item] {
        write_file("denied.pem", &text);
        let error = tls.load_context().err().expect("the file is not usable");
        assert!(error.to_string().contains("denied_client_keys_file"), "{error}");
    }
}

#[tokio::test]
async fn streaming_call_cannot_outlive_a_closed_http1_connection() {
    let server = TestServer::start(ApiConfig::default());
    let request = "POST /grpc.health.v1.Health/Watch HTTP/1.1\r\nhost: localhost\r\n\
                   content-type: application/grpc\r\ncontent-length: 5\r\n\r\n\0\0\0\0\0";
    let (mut stream, mut response) = (server.connect_from(1).await, Vec::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let read_response = tokio::time::timeout(Duration::from_secs(30), stream.read_to_end(&mut response));
    read_response.await.expect("the replica closes the connection").unwrap();
}
