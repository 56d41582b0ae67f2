//! Loads the TLS configuration.

use std::{fmt, path::Path, sync::Arc};

use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        RootCertStore, ServerConfig,
        crypto::ring,
        pki_types::{
            CertificateDer, PrivateKeyDer,
            pem::{self, PemObject},
        },
        server::WebPkiClientVerifier,
    },
};

use super::{ServeError, TlsConfig};

fn describe_failure<E: fmt::Display>(name: &'static str, path: &Path) -> impl Fn(E) -> ServeError {
    move |cause| ServeError::Tls { name, path: path.to_owned(), cause: cause.to_string() }
}

/// Returns at least one item. A byte order mark is ignored.
fn read_pem_items<T: PemObject>(name: &'static str, path: &Path) -> Result<Vec<T>, ServeError> {
    let text = std::fs::read_to_string(path).map_err(describe_failure(name, path))?;
    let items: Result<Vec<T>, _> =
        T::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect();
    let items =
        items.and_then(|items| if items.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(items) });
    items.map_err(describe_failure(name, path))
}

impl TlsConfig {
    pub(super) fn create_acceptor(&self) -> Result<TlsAcceptor, ServeError> {
        #[allow(deprecated, reason = "the peer transport uses the same provider")]
        let provider = Arc::new(ring::default_provider());
        let verifier = match &self.client_ca_file {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                for certificate in read_pem_items("client_ca_file", path)? {
                    roots.add(certificate).map_err(describe_failure("client_ca_file", path))?;
                }
                let builder = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
                builder.build().map_err(describe_failure("client_ca_file", path))?
            }
        };
        let chain = read_pem_items::<CertificateDer>("certificate_file", &self.certificate_file)?;
        let key = read_pem_items::<PrivateKeyDer>("key_file", &self.key_file)?.swap_remove(0);
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_client_cert_verifier(verifier).with_single_cert(chain, key))
            .map_err(describe_failure("key_file", &self.key_file))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }
}
