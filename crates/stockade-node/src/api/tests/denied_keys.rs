//! What a denied key can still do.

use std::fs;

use tokio_rustls::{
    TlsConnector,
    rustls::{self, RootCertStore, crypto::ring, pki_types::PrivateKeyDer},
};

use super::*;
use crate::TlsConfig;

/// A server whose only client has the server's own self-signed certificate.
struct Fixture {
    server: TestServer,
    tls: TlsConfig,
    certificate_pem: String,
    connector: TlsConnector,
    _directory: tempfile::TempDir,
}

impl Fixture {
    fn start() -> Self {
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let (directory, certificate_pem) = (tempfile::tempdir().unwrap(), identity.cert.pem());
        let write_file = |name: &str, text: &str| {
            fs::write(directory.path().join(name), text).unwrap();
            directory.path().join(name)
        };
        let tls = TlsConfig {
            certificate_file: write_file("server.pem", &certificate_pem),
            key_file: write_file("server.key", &identity.signing_key.serialize_pem()),
            client_ca_file: Some(write_file("writers.pem", &certificate_pem)),
            denied_client_keys_file: Some(write_file("denied.pem", "")),
            ..TlsConfig::default()
        };
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
        #[allow(deprecated, reason = "the server uses the same provider")]
        let client_config = rustls::ClientConfig::builder_with_provider(Arc::new(ring::default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![identity.cert.der().clone()], key)
            .unwrap();
        let config =
            ApiConfig { tls: Some(tls.clone()), request_timeout_ms: 600_000, ..ApiConfig::default() };
        let (server, connector) = (TestServer::start(config), Arc::new(client_config).into());
        Self { server, tls, certificate_pem, connector, _directory: directory }
    }

    /// Returns whether the file is usable.
    fn reload_denied_keys(&self, content: &[u8]) -> bool {
        fs::write(self.tls.denied_client_keys_file.as_ref().unwrap(), content).unwrap();
        let sender = self.server.tls.as_ref().unwrap();
        self.tls.load_context().map(|context| sender.send_replace(context.into())).is_ok()
    }

    /// Sends the request with the end of the handshake. Returns the status, unless the server closes the connection first.
    async fn send_request(&self, stream: TcpStream, target: &str, body: &str) -> Option<u16> {
        stream.set_nodelay(true).unwrap();
        let mut stream = self.connector.connect("localhost".try_into().unwrap(), stream).await.ok()?;
        let request =
            format!("{target} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).await.ok()?;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.ok()?;
        String::from_utf8_lossy(&status_line[9..]).parse().ok()
    }

    async fn fetch_status(&self, target: &str, body: &str) -> u16 {
        self.send_request(self.server.connect_from(1).await, target, body).await.unwrap()
    }
}

#[tokio::test]
async fn denied_key_cannot_read_the_probes() {
    let fixture = Fixture::start();
    assert!(fixture.reload_denied_keys(fixture.certificate_pem.as_bytes()));
    assert_eq!(fixture.fetch_status("GET /v1/epochs", "").await, 403);
    assert_eq!(fixture.fetch_status("GET /livez", "").await, 403, "the denied key reads a probe");
}

#[tokio::test]
async fn denied_key_in_utf16_takes_effect_or_is_refused() {
    let fixture = Fixture::start();
    let mut content = rcgen::generate_simple_self_signed(["other".into()]).unwrap().cert.pem().into_bytes();
    content.extend(fixture.certificate_pem.encode_utf16().flat_map(u16::to_le_bytes));
    if fixture.reload_denied_keys(&content) {
        assert_eq!(fixture.fetch_status("GET /v1/epochs", "").await, 403, "the entry in UTF-16 is ignored");
    }
}

#[tokio::test]
async fn denied_key_cannot_submit_on_connections_that_were_accepted_before_the_reload() {
    let (fixture, mut streams) = (Fixture::start(), Vec::new());
    for _ in 0..64 {
        streams.push(fixture.server.connect_from(1).await);
    }
    // The server accepts connections in order.
    assert_eq!(fixture.fetch_status("GET /v1/epochs", "").await, 200);
    assert!(fixture.reload_denied_keys(fixture.certificate_pem.as_bytes()));
    for (nonce, stream) in (0..).zip(streams) {
        fixture
            .send_request(stream, "POST /v1/messages", &create_body(b"denied", nonce, LATE_EXPIRY_MS))
            .await;
    }
    assert!(fixture.reload_denied_keys(b""));
    assert_eq!(
        fixture.fetch_status("POST /v1/messages", &create_body(b"last", 0, LATE_EXPIRY_MS)).await,
        200
    );
    let message_count = fixture.server.lock_replica().indexes.len();
    assert_eq!(message_count, 1, "the denied key has saved messages");
}
