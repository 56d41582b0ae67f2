//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) in both directions.
//!
//! Invariant: a handshake succeeds only with the holder of one expected key, in the same group and with the
//! same protocol version. Resumption is off, so every link proves possession of the key.

use std::sync::Arc;

use quinn_proto::{
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
    rustls::{
        self, CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
        client::{
            AlwaysResolvesClientRawPublicKeys, Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        },
        crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key},
        pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
        server::{
            AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
            danger::{ClientCertVerified, ClientCertVerifier},
        },
        sign::CertifiedKey,
    },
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
            alpn: [ALPN_PREFIX, &config.protocol_version.to_be_bytes(), &config.group_id].concat(),
        }
    }

    /// Returns the configurations that dial and accept only `public_key`.
    pub fn create_tls_configs(
        &self,
        public_key: &[u8; 32],
    ) -> (Arc<QuicClientConfig>, Arc<QuicServerConfig>) {
        let verifier = Arc::new(KeyVerifier {
            expected_key: [PUBLIC_KEY_PREFIX, public_key].concat(),
            algorithms: self.provider.signature_verification_algorithms,
        });
        let mut client = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        client.alpn_protocols = vec![self.alpn.clone()];
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        server.alpn_protocols = vec![self.alpn.clone()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        (
            Arc::new(client.try_into().expect("the provider has QUIC's initial suite")),
            Arc::new(server.try_into().expect("the provider has QUIC's initial suite")),
        )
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
