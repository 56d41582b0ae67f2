//! Loads the TLS files, and derives a client's role from the authority that issued its certificate.

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_client::{ClientTlsConfig, TlsCertificate, TlsIdentity};
use stockade_types::read_text_file;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        RootCertStore, ServerConfig,
        crypto::ring,
        pki_types::{
            CertificateDer, PrivateKeyDer, UnixTime,
            pem::{self, PemObject, SectionKind},
        },
        server::{WebPkiClientVerifier, danger::ClientCertVerifier},
        sign::CertifiedKey,
    },
};
use x509_parser::{prelude::FromDer, x509::SubjectPublicKeyInfo};

use super::{
    config::{ApiConfig, ServeError, TlsConfig},
    role::ClientRole,
};

/// About 27,000 denied certificates.
const MAX_PEM_FILE_BYTES: u64 = 16 << 20;
const DENIED_KEYS_SETTING: &str = "denied_client_keys_file";

/// The content of the TLS files at one time.
pub struct TlsContext {
    pub acceptor: TlsAcceptor,
    /// In descending order of role. Empty if clients need no certificate.
    verifiers: Vec<(ClientRole, Arc<dyn ClientCertVerifier>)>,
    /// The values of the field subjectPublicKey.
    denied_keys: BTreeSet<Vec<u8>>,
    /// The earliest expiry in the server's certificate chain, and in a follower's client chain, as Unix time.
    pub expires_at_ms: u64,
}

fn describe_failure<E: fmt::Display>(name: &'static str, path: &Path) -> impl Fn(E) -> ServeError {
    move |cause| ServeError::Tls { name, path: path.to_owned(), cause: cause.to_string() }
}

/// Each of several concatenated files may have a byte order mark, which would hide its first item.
fn read_pem_text(name: &'static str, path: &Path) -> Result<String, ServeError> {
    let text = read_text_file(path, MAX_PEM_FILE_BYTES).map_err(describe_failure(name, path))?;
    match text.contains('\0') {
        true => Err(describe_failure(name, path)("it contains NUL bytes, as UTF-16 does; save it as UTF-8")),
        false => Ok(text.replace('\u{feff}', "")),
    }
}

/// Returns at least one item.
fn read_pem_items<T: PemObject>(name: &'static str, path: &Path) -> Result<Vec<T>, ServeError> {
    decode_pem_items(name, path, &read_pem_text(name, path)?)
}

fn decode_pem_items<T: PemObject>(name: &'static str, path: &Path, text: &str) -> Result<Vec<T>, ServeError> {
    let items: Result<Vec<T>, _> = T::pem_slice_iter(text.as_bytes()).collect();
    // The library's other errors quote lines of the file, which may hold a key.
    match items {
        Ok(items) if !items.is_empty() => Ok(items),
        Ok(_) => Err(describe_failure(name, path)(pem::Error::NoItemsFound)),
        Err(_) => Err(describe_failure(name, path)("the PEM encoding is malformed")),
    }
}

fn decode_certificate_key(encoding: &[u8]) -> Option<Vec<u8>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(encoding).ok()?;
    Some(certificate.public_key().subject_public_key.data.to_vec())
}

/// An item that is not understood is an error, since its client would keep its access.
fn decode_denied_keys(path: &Path, text: &str) -> Result<BTreeSet<Vec<u8>>, ServeError> {
    let name = DENIED_KEYS_SETTING;
    if text.lines().map(str::trim).all(|line| line.is_empty() || line.starts_with('#')) {
        return Ok(BTreeSet::new());
    }
    let items = decode_pem_items::<(SectionKind, Vec<u8>)>(name, path, text)?;
    let decode_key = |(kind, encoding): &(SectionKind, Vec<u8>)| match kind {
        SectionKind::Certificate => decode_certificate_key(encoding),
        SectionKind::PublicKey => {
            Some(SubjectPublicKeyInfo::from_der(encoding).ok()?.1.subject_public_key.data.to_vec())
        }
        _ => None,
    };
    let keys: Option<BTreeSet<_>> = items.iter().map(decode_key).collect();
    // The library skips items of unknown kinds.
    keys.filter(|_| items.len() == text.matches("-----BEGIN ").count())
        .ok_or_else(|| describe_failure(name, path)("an item is not a valid PUBLIC KEY or CERTIFICATE"))
}

/// Returns a Unix time; `u64::MAX` for an empty chain.
pub fn find_earliest_expiry_ms(chain: &[CertificateDer<'_>]) -> Result<u64, x509_parser::error::X509Error> {
    chain.iter().try_fold(u64::MAX, |earliest_ms, encoding| {
        let (_, certificate) = x509_parser::parse_x509_certificate(encoding)?;
        Ok(earliest_ms.min(certificate.validity().not_after.timestamp().max(0) as u64 * 1000))
    })
}

/// Returns the first common name of a certificate's subject.
pub fn find_common_name(encoding: &CertificateDer<'_>) -> Option<String> {
    let (_, certificate) = x509_parser::parse_x509_certificate(encoding).ok()?;
    certificate.subject().iter_common_name().next()?.as_str().ok().map(str::to_owned)
}

impl ApiConfig {
    /// Loads the TLS files as a start does.
    pub fn check_tls_files(&self) -> Result<(), ServeError> {
        self.tls.iter().try_for_each(|tls| tls.load_context().map(drop))
    }
}

impl TlsConfig {
    /// Returns the text of a valid `denied_client_keys_file`.
    pub fn read_denied_keys_file(path: &Path) -> Result<String, ServeError> {
        let text = read_pem_text(DENIED_KEYS_SETTING, path)?;
        decode_denied_keys(path, &text).map(|_| text)
    }

    /// Returns whether the `denied_client_keys_file` at `path` has `public_key`, the value of a subjectPublicKey.
    pub fn is_key_denied(path: &Path, public_key: &[u8]) -> Result<bool, ServeError> {
        Ok(decode_denied_keys(path, &read_pem_text(DENIED_KEYS_SETTING, path)?)?.contains(public_key))
    }

    pub(crate) fn load_context(&self) -> Result<TlsContext, ServeError> {
        #[allow(deprecated, reason = "the peer transport uses the same provider")]
        let provider = Arc::new(ring::default_provider());
        let (mut verifiers, mut all_roots) = (Vec::new(), RootCertStore::empty());
        let mut handshake_verifier = WebPkiClientVerifier::no_client_auth();
        for (role, name, path) in [
            (ClientRole::Write, "client_ca_file", &self.client_ca_file),
            (ClientRole::Read, "read_client_ca_file", &self.read_client_ca_file),
            (ClientRole::Monitor, "monitor_client_ca_file", &self.monitor_client_ca_file),
        ] {
            let Some(path) = path else { continue };
            for certificate in read_pem_items(name, path)? {
                all_roots.add(certificate).map_err(describe_failure(name, path))?;
            }
            // Each role's verifier also accepts the higher roles, so the last one accepts every client.
            let builder =
                WebPkiClientVerifier::builder_with_provider(all_roots.clone().into(), provider.clone());
            handshake_verifier = builder.build().map_err(describe_failure(name, path))?;
            verifiers.push((role, handshake_verifier.clone()));
        }
        let denied_keys = match &self.denied_client_keys_file {
            Some(path) if verifiers.is_empty() => {
                let cause = "without client_ca_file or another authority, clients present no key";
                return Err(describe_failure(DENIED_KEYS_SETTING, path)(cause));
            }
            Some(path) => decode_denied_keys(path, &read_pem_text(DENIED_KEYS_SETTING, path)?)?,
            None => BTreeSet::new(),
        };
        let chain = read_pem_items::<CertificateDer>("certificate_file", &self.certificate_file)?;
        let expires_at_ms = find_earliest_expiry_ms(&chain)
            .map_err(describe_failure("certificate_file", &self.certificate_file))?;
        let key = read_pem_items::<PrivateKeyDer>("key_file", &self.key_file)?.swap_remove(0);
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_client_cert_verifier(handshake_verifier).with_single_cert(chain, key)
            })
            .map_err(describe_failure("key_file", &self.key_file))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(TlsContext { acceptor: Arc::new(config).into(), verifiers, denied_keys, expires_at_ms })
    }
}

/// The PEM files with which a follower calls its upstreams and the members.
#[derive(Clone, Debug)]
pub struct UpstreamTlsConfig {
    pub ca_file: PathBuf,
    /// The client certificate's file, and its private key's.
    pub identity_files: Option<(PathBuf, PathBuf)>,
}

impl UpstreamTlsConfig {
    /// Also returns the earliest expiry in the client's certificate chain, as [`find_earliest_expiry_ms`] does.
    pub(crate) fn load_client_config(&self) -> Result<(ClientTlsConfig, u64), ServeError> {
        let authorities = read_pem_text("--tls-ca-file", &self.ca_file)?;
        decode_pem_items::<CertificateDer>("--tls-ca-file", &self.ca_file, &authorities)?;
        let config = ClientTlsConfig::new().ca_certificate(TlsCertificate::from_pem(authorities));
        let Some((chain_path, key_path)) = &self.identity_files else { return Ok((config, u64::MAX)) };
        let (chain_name, key_name) = ("--tls-certificate-file", "--tls-key-file");
        let (chain_text, key_text) =
            (read_pem_text(chain_name, chain_path)?, read_pem_text(key_name, key_path)?);
        let chain = decode_pem_items::<CertificateDer>(chain_name, chain_path, &chain_text)?;
        let expires_at_ms =
            find_earliest_expiry_ms(&chain).map_err(describe_failure(chain_name, chain_path))?;
        let key = decode_pem_items::<PrivateKeyDer>(key_name, key_path, &key_text)?.swap_remove(0);
        #[allow(deprecated, reason = "the peer transport uses the same provider")]
        CertifiedKey::from_der(chain, key, &ring::default_provider())
            .map_err(describe_failure(key_name, key_path))?;
        Ok((config.identity(TlsIdentity::from_pem(chain_text, key_text)), expires_at_ms))
    }
}

impl TlsContext {
    /// Returns the highest role of a client that has completed the handshake with `chain`, or `None` if no
    /// authority of this context issued it or one of its keys is denied.
    pub fn find_role(&self, chain: &[CertificateDer<'_>]) -> Option<ClientRole> {
        if self.verifiers.is_empty() {
            return Some(ClientRole::Write);
        }
        let (certificate, intermediates) = chain.split_first()?;
        let is_denied = |encoding: &CertificateDer<'_>| {
            decode_certificate_key(encoding).is_none_or(|key| self.denied_keys.contains(&key))
        };
        if !self.denied_keys.is_empty() && chain.iter().any(is_denied) {
            return None;
        }
        let mut verifiers = self.verifiers.iter();
        verifiers
            .find(|(_, verifier)| {
                verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).is_ok()
            })
            .map(|(role, _)| *role)
    }
}
