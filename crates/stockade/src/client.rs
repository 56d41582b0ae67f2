//! Options and the runtime of the commands that call a group's API.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use stockade_client::{Client, ClientConfig, ClientTlsConfig, TlsCertificate, TlsIdentity};
use stockade_types::{GroupFile, ReplicaId, is_advertisable};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_rustls::rustls::{
    RootCertStore,
    crypto::ring,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use crate::options::{GroupOption, read_input};

/// Keeps the connections of a large fleet within the default limit of 1,024 file descriptors.
pub const MAX_CONCURRENT_GROUPS: usize = 12;
const MAX_PEM_BYTES: usize = 4 << 20;
/// A client's work is mostly on one task, so more threads only add wake-ups.
const WORKER_THREAD_COUNT: usize = 4;
/// For the tasks that are still running when a command ends.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "TLS")]
pub struct TlsOptions {
    /// Connect with TLS, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE", env = "STOCKADE_TLS_CA_FILE")]
    pub tls_ca_file: Option<PathBuf>,
    /// PEM certificate with which this client authenticates
    #[arg(long, value_name = "FILE", env = "STOCKADE_TLS_CERTIFICATE_FILE")]
    pub tls_certificate_file: Option<PathBuf>,
    /// PEM private key of --tls-certificate-file
    #[arg(long, value_name = "FILE", env = "STOCKADE_TLS_KEY_FILE")]
    pub tls_key_file: Option<PathBuf>,
}

/// The errors of the PEM parser are omitted, since they quote lines of the file, which may hold a key.
fn decode_certificates(
    option: &str,
    path: &Path,
    text: &str,
) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Option<Vec<_>> =
        CertificateDer::pem_slice_iter(text.as_bytes()).map(Result::ok).collect();
    let is_valid = |encoding: &CertificateDer| RootCertStore::empty().add(encoding.clone()).is_ok();
    (certificates.filter(|certificates| certificates.iter().any(is_valid)))
        .with_context(|| format!("{option} {} holds no valid PEM certificate", path.display()))
}

/// The TLS library reads these files only for a connection, whose failure would be attributed to the replica.
fn check_identity(
    (certificate_path, certificate): (&Path, &str),
    (key_path, key): (&Path, &str),
) -> anyhow::Result<()> {
    let chain = decode_certificates("--tls-certificate-file", certificate_path, certificate)?;
    let (certificate_path, key_path) = (certificate_path.display(), key_path.display());
    let key = (PrivateKeyDer::from_pem_slice(key.as_bytes()).ok())
        .with_context(|| format!("--tls-key-file {key_path} holds no unencrypted PEM private key"))?;
    #[allow(deprecated, reason = "the client library uses the same provider")]
    let provider = ring::default_provider();
    CertifiedKey::from_der(chain, key, &provider).map(drop).with_context(|| {
        format!("--tls-key-file {key_path} is not usable with --tls-certificate-file {certificate_path}")
    })
}

impl TlsOptions {
    pub fn to_client_config(&self) -> anyhow::Result<ClientConfig> {
        let read_pem = |path: &PathBuf| {
            read_input(path, MAX_PEM_BYTES)
                .map(|bytes| String::from_utf8_lossy(&bytes).replace('\u{feff}', ""))
        };
        let identity = match (&self.tls_certificate_file, &self.tls_key_file) {
            (None, None) => None,
            (Some(certificate_path), Some(key_path)) => {
                let (certificate, key) = (read_pem(certificate_path)?, read_pem(key_path)?);
                check_identity((certificate_path, &certificate), (key_path, &key))?;
                Some(TlsIdentity::from_pem(certificate, key))
            }
            _ => bail!("--tls-certificate-file and --tls-key-file must be set together"),
        };
        let Some(ca_path) = &self.tls_ca_file else {
            ensure!(identity.is_none(), "--tls-certificate-file needs --tls-ca-file");
            return Ok(ClientConfig::default());
        };
        let authorities = read_pem(ca_path)?;
        decode_certificates("--tls-ca-file", ca_path, &authorities)?;
        let tls = ClientTlsConfig::new().ca_certificate(TlsCertificate::from_pem(authorities));
        let tls = identity.into_iter().fold(tls, ClientTlsConfig::identity);
        Ok(ClientConfig { tls: Some(tls), ..ClientConfig::default() })
    }
}

/// Put it last in a command's arguments: the help heading of its TLS options applies to those that follow.
#[derive(clap::Args)]
pub struct ClientOptions {
    #[command(flatten)]
    pub group: GroupOption,
    #[command(flatten)]
    pub tls: TlsOptions,
}

impl ClientOptions {
    /// Call it inside [`block_on`].
    pub fn create_client(&self, adjust_config: impl FnOnce(&mut ClientConfig)) -> anyhow::Result<Client> {
        let mut config = self.tls.to_client_config()?;
        adjust_config(&mut config);
        Ok(Client::new(self.group.read_epochs()?, config))
    }
}

/// Runs `query` with a client of each group file, and returns the results in the order of `paths`.
pub async fn query_groups<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    paths: &[PathBuf],
    config: &ClientConfig,
    query: impl Fn(PathBuf, Client) -> F,
) -> anyhow::Result<Vec<T>> {
    let mut results = Vec::new();
    for paths in paths.chunks(MAX_CONCURRENT_GROUPS) {
        let mut queries = Vec::new();
        for path in paths {
            let client = Client::new(GroupFile::read_from(path)?.epochs, config.clone());
            queries.push(tokio::spawn(query(path.clone(), client)));
        }
        for query in queries {
            results.push(query.await?);
        }
    }
    Ok(results)
}

pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build();
    let runtime = runtime.context("cannot start the client's threads")?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for name lookups, which cannot be cancelled.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Checks the value of `--replica`.
pub fn check_member(client: &Client, replica: Option<ReplicaId>) -> anyhow::Result<()> {
    let epochs = client.get_epochs();
    let membership = epochs.get_newest();
    let Some(replica) = replica else { return Ok(()) };
    ensure!(
        membership.members.contains(replica),
        "--replica {replica} is not a member of epoch {}",
        membership.epoch.number
    );
    Ok(())
}

/// Returns the `host:port` of `url`, which is the value of `option`. Its scheme is optional, and must agree with `has_tls`.
pub fn parse_api_url(option: &str, url: &str, has_tls: bool) -> anyhow::Result<String> {
    let (scheme, address) = url.split_once("://").map_or((None, url), |(scheme, rest)| (Some(scheme), rest));
    let (address, expected_scheme) = (address.trim_end_matches('/'), if has_tls { "https" } else { "http" });
    ensure!(
        scheme.is_none_or(|scheme| scheme.eq_ignore_ascii_case(expected_scheme)),
        "{option} {url} must start with {expected_scheme}://, because --tls-ca-file is {}",
        if has_tls { "set" } else { "not set" }
    );
    ensure!(is_advertisable(address), "{option} {url} is not {expected_scheme}://HOST:PORT");
    Ok(address.into())
}

/// Parses a positive number of seconds, up to a year.
pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.001..=31_536_000.0).contains(&seconds), "expected 0.001 to 31536000 seconds");
    Ok(Duration::from_secs_f64(seconds))
}

/// Receives SIGINT, SIGTERM and SIGHUP, which no longer end the process once it exists.
pub struct StopSignals([Signal; 3]);

impl StopSignals {
    pub fn install() -> anyhow::Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ]))
    }

    pub async fn wait_for_signal(&mut self) {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}
