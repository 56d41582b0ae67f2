//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) in both directions.
//!
//! Invariant: a handshake succeeds only with the holder of one expected key, in the same group and with the
//! same wire version. Resumption is off, so every link proves possession of the key.

use std::sync::{Arc, Mutex, PoisonError};

use quinn_proto::rustls::{
    self, CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ClientHello, NoServerSessionStorage, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
};

use crate::TransportConfig;

/// DER encodings of RFC 8410, up to the 32 key bytes.
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The same in every release. The wire version and the group id follow it.
const ALPN_PREFIX: &[u8] = b"stockade/1/";

pub(crate) struct Identity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    alpn: Vec<u8>,
}

impl Identity {
    pub fn new(config: &TransportConfig) -> Self {
        // The provider is deprecated for lacking post-quantum algorithms; member keys are Ed25519 in any case.
        #[allow(deprecated)]
        let provider = CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        };
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &config.secret_key].concat());
        let signing_key = ring::sign::any_eddsa_type(&private_key).expect("any 32 bytes are an Ed25519 seed");
        let public_key = signing_key.public_key().expect("an Ed25519 key has a public key").to_vec();
        Self {
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key)),
            alpn: [ALPN_PREFIX, &config.wire_version.to_be_bytes(), &config.group_id].concat(),
        }
    }

    fn create_verifier(&self, public_key: &[u8; 32]) -> Arc<KeyVerifier> {
        Arc::new(KeyVerifier {
            expected_key: [PUBLIC_KEY_PREFIX, public_key].concat(),
            algorithms: self.provider.signature_verification_algorithms,
        })
    }

    /// Returns the configuration that dials only `public_key`.
    pub fn create_client_config(&self, public_key: &[u8; 32]) -> rustls::ClientConfig {
        let mut client = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .dangerous()
            .with_custom_certificate_verifier(self.create_verifier(public_key))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        client.alpn_protocols = vec![self.alpn.clone()];
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        client
    }

    /// Returns the configuration that accepts only `public_key`.
    pub fn create_server_config(
        &self,
        public_key: &[u8; 32],
        offered_version: Arc<OfferedVersion>,
    ) -> rustls::ServerConfig {
        let resolver = KeyResolver { key: self.key.clone(), alpn: self.alpn.clone(), offered_version };
        let mut server = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .with_client_cert_verifier(self.create_verifier(public_key))
            .with_cert_resolver(Arc::new(resolver));
        server.alpn_protocols = vec![self.alpn.clone()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server
    }
}

/// The wire version of a dial that named this group but another version. The dialer is not authenticated.
#[derive(Debug, Default)]
pub(crate) struct OfferedVersion(Mutex<Option<u32>>);

impl OfferedVersion {
    pub fn take_version(&self) -> Option<u32> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// Presents the member key. rustls shows it the dialer's ALPN, which the error of a mismatch does not contain.
#[derive(Debug)]
struct KeyResolver {
    key: Arc<CertifiedKey>,
    alpn: Vec<u8>,
    offered_version: Arc<OfferedVersion>,
}

/// Returns the wire version and the group id.
fn parse_alpn(alpn: &[u8]) -> Option<(u32, &[u8])> {
    let (version, group_id) = alpn.strip_prefix(ALPN_PREFIX)?.split_first_chunk()?;
    Some((u32::from_be_bytes(*version), group_id))
}

impl ResolvesServerCert for KeyResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (own_version, own_group_id) = parse_alpn(&self.alpn)?;
        let offer = hello.alpn().and_then(|mut protocols| parse_alpn(protocols.next()?));
        let offer = offer.filter(|(version, group_id)| *version != own_version && *group_id == own_group_id);
        *self.offered_version.0.lock().unwrap_or_else(PoisonError::into_inner) =
            offer.map(|(version, _)| version);
        Some(self.key.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct KeyVerifier {
    expected_key: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    fn verify_key(&self, key: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        if **key == *self.expected_key { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let key = self.expected_key.as_slice().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_key(key).map(|()| ClientCertVerified::assertion())
    }
}
